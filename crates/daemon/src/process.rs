//! The entry points, and what belongs to the process: signals, resources and systemd's notifications.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::anyhow;
use nix::fcntl::{FcntlArg, fcntl};
use nix::sched::{CloneFlags, unshare};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{SigSet, Signal, kill};
use nix::unistd::{Pid, close};
use ordercast_core::status::Role;
use sd_notify::NotifyState;

use crate::address_wait::wait_for_addresses;
use crate::config::{Config, ConfigSource};
use crate::event_loop::{Controller, EventLoop};
use crate::ip_version::{load_start_config, monitor_ip_version};
use crate::logging::start_logging;
use crate::monitoring::{HttpServer, bind_metrics_listener};
use crate::reload_signal::ReloadSignal;
use crate::reload_wait::ReloadWait;
use crate::systemd::{notify_stopping, notify_systemd};

const DESCRIPTORS_PER_CLIENT: usize = 4;
const STOP_TIMEOUT_EXTENSION: Duration = Duration::from_secs(30);
const MEMORY_RELEASE_INTERVAL: Duration = Duration::from_secs(5);
const CATCH_UP_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Runs a daemon on the calling thread until SIGTERM or SIGINT, with logs on standard error. SIGHUP reloads.
///
/// Call it before starting any thread, so that all threads block these signals.
/// A leaf periodically calls `release_free_memory` on this thread.
pub fn run_daemon(source: ConfigSource, release_free_memory: fn()) -> anyhow::Result<()> {
    // While the configuration loads, a reload stays pending, and a stop signal ends the process at once.
    SigSet::from(Signal::SIGHUP).thread_block()?;
    // A client's queue that exceeds RLIMIT_FSIZE then fails with EFBIG, instead of ending the process.
    SigSet::from(Signal::SIGXFSZ).thread_block()?;
    let config = wait_for_addresses(&source)?;
    let stop_signals = Signal::SIGTERM | Signal::SIGINT;
    stop_signals.thread_block()?;
    let _log_guard = start_logging(config.file.log_level)?;
    raise_resource_limits();
    let max_client_count = config.file.limits.max_client_count;
    let (mut event_loop, _http_server, remote) = bind_daemon(source, config)?;

    // The thread below then tells systemd, as for any other stop.
    event_loop.notify_cluster_stop = || _ = kill(Pid::this(), Signal::SIGTERM);
    let controller = event_loop.get_controller();
    spawn_thread("stop", move || {
        if stop_signals.wait().is_ok() {
            notify_stopping();
            // The event loop ends a stop that makes no progress, so systemd must wait for as long as the loop responds.
            while controller.run_command(EventLoop::begin_stop).is_ok() {
                notify_systemd(&[NotifyState::ExtendTimeoutUsec(STOP_TIMEOUT_EXTENSION.as_micros() as u32)]);
                thread::sleep(STOP_TIMEOUT_EXTENSION / 6);
            }
        }
    })?;
    if !remote.initial_config.version_addresses.is_empty() {
        let (source, config) = (remote.source.clone(), remote.initial_config.clone());
        let controller = event_loop.get_controller();
        spawn_thread("ip-version", move || monitor_ip_version(&source, &config, &controller))?;
    }
    // A reload can block on DNS, so it has its own thread.
    let reload_signal = Arc::new(ReloadSignal::new()?);
    event_loop.set_reload_signal(Arc::clone(&reload_signal));
    spawn_thread("reload", move || while reload_signal.handle_next_signal(|| run_reload(&remote)).is_ok() {})?;
    if let Some(timeout) = sd_notify::watchdog_enabled() {
        let controller = event_loop.get_controller();
        spawn_thread("watchdog", move || {
            while controller.run_command(|_| ()).is_ok() {
                notify_systemd(&[NotifyState::Watchdog]);
                thread::sleep(timeout / 4);
            }
        })?;
    }
    let controller = event_loop.get_controller();
    spawn_thread("memory", move || {
        loop {
            thread::sleep(MEMORY_RELEASE_INTERVAL);
            _ = controller.run_command(move |event_loop| {
                // A replica soon reuses its free memory, and the release would delay other daemons.
                if event_loop.get_role() == Role::Leaf {
                    event_loop.compact_idle_sessions();
                    release_free_memory();
                }
            });
        }
    })?;
    // Readiness does not wait for a quorum: the first hosts of a cold start would time out.
    notify_systemd(&[NotifyState::Ready]);
    unshare_descriptor_table(max_client_count);
    event_loop.run_until_stopped()
}

fn run_reload(remote: &RemoteDaemon) {
    if let Ok(time) = NotifyState::monotonic_usec_now() {
        notify_systemd(&[NotifyState::Reloading, time]);
    }
    if let Err(error) = remote.reload_config() {
        tracing::error!(error = format!("{error:#}"), "reload refused; the previous configuration stays in use");
    }
    notify_systemd(&[NotifyState::Ready]);
}

/// Starts a daemon in a new thread, without signal handlers or log output. Returns once its sockets are bound.
pub fn start_daemon(source: ConfigSource) -> anyhow::Result<DaemonHandle> {
    let config = load_start_config(&source)?;
    let (sender, receiver) = mpsc::sync_channel(1);
    let thread = spawn_thread("daemon", move || {
        let (event_loop, _http_server, remote) = bind_daemon(source, config)?;
        _ = sender.send(remote);
        event_loop.run_until_stopped()
    })?;
    match receiver.recv() {
        Ok(remote) => Ok(DaemonHandle { remote, thread: Some(thread) }),
        Err(_) => Err(join_thread(thread).expect_err("the thread ends early only with an error")),
    }
}

/// A daemon that runs in a thread. Dropping the handle ends it at once, as a crash would.
pub struct DaemonHandle {
    remote: RemoteDaemon,
    thread: Option<JoinHandle<anyhow::Result<()>>>,
}

impl DaemonHandle {
    pub fn get_socket_path(&self) -> &Path {
        &self.remote.initial_config.socket_path
    }

    pub fn get_metrics_address(&self) -> Option<SocketAddr> {
        self.remote.metrics_address
    }

    /// Has the effect of SIGHUP, and returns its outcome.
    pub fn reload_config(&self) -> anyhow::Result<()> {
        self.remote.reload_config()
    }

    /// Has the effect of SIGTERM, and waits until the daemon has stopped.
    pub fn stop_daemon(mut self) -> anyhow::Result<()> {
        self.end_thread(EventLoop::begin_stop)
    }

    fn end_thread(&mut self, end_loop: fn(&mut EventLoop)) -> anyhow::Result<()> {
        // If the loop has already ended, the thread's result tells why.
        _ = self.remote.controller.run_command(end_loop);
        self.thread.take().map_or(Ok(()), join_thread)
    }
}

impl Drop for DaemonHandle {
    fn drop(&mut self) {
        _ = self.end_thread(EventLoop::abort_loop);
    }
}

/// A daemon as another thread sees it.
struct RemoteDaemon {
    source: ConfigSource,
    initial_config: Config,
    controller: Controller,
    metrics_address: Option<SocketAddr>,
}

impl RemoteDaemon {
    fn reload_config(&self) -> anyhow::Result<()> {
        let reload = self.source.reload_config(&self.initial_config);
        let reload = reload.and_then(|reload| self.wait_for_catch_up(&reload.0).map(|()| reload));
        self.controller.run_command(|event_loop| event_loop.apply_reload(reload))?
    }

    /// A daemon that has missed a change of the host list or the timeouts learns of it only when it catches up.
    /// The reload is in progress meanwhile, and its result is final.
    fn wait_for_catch_up(&self, config: &Config) -> anyhow::Result<()> {
        let (started_at, mut wait) = (Instant::now(), ReloadWait::default());
        loop {
            let config = config.clone();
            let (is_acceptable, metrics) = (self.controller)
                .run_command(move |event_loop| (event_loop.prepare_reload(&config), event_loop.get_metrics()))?;
            if is_acceptable || wait.has_ended(started_at.elapsed(), metrics.state, metrics.position)? {
                return Ok(());
            }
            thread::sleep(CATCH_UP_POLL_INTERVAL);
        }
    }
}

fn bind_daemon(source: ConfigSource, config: Config) -> anyhow::Result<(EventLoop, Option<HttpServer>, RemoteDaemon)> {
    let listener = bind_metrics_listener(&config)?;
    let metrics_address = listener.as_ref().map(|listener| listener.local_addr()).transpose()?;
    let event_loop = EventLoop::new(&config, metrics_address)?;
    let controller = event_loop.get_controller();
    let http_server = listener.map(|listener| HttpServer::start_server(listener, controller.clone())).transpose()?;
    Ok((event_loop, http_server, RemoteDaemon { source, initial_config: config, controller, metrics_address }))
}

fn spawn_thread<T: Send + 'static>(
    name: &str,
    body: impl FnOnce() -> T + Send + 'static,
) -> std::io::Result<JoinHandle<T>> {
    thread::Builder::new().name(name.to_owned()).spawn(body)
}

fn join_thread(thread: JoinHandle<anyhow::Result<()>>) -> anyhow::Result<()> {
    thread.join().map_err(|_| anyhow!("the daemon's thread panicked"))?
}

/// Gives the calling thread its own copy of the descriptor table. A descriptor that it opens later is unusable in the
/// threads that exist now, and the reverse, so calls into the event loop must not pass descriptors.
///
/// With a shared table, each system call changes the file's reference count, and each growth of the table waits for an
/// RCU grace period. See `journal/cache-misses.md`.
/// Docker's default seccomp profile denies the call. The shared table then grows once, before any client connects.
fn unshare_descriptor_table(max_client_count: usize) {
    if let Err(error) = unshare(CloneFlags::CLONE_FILES) {
        tracing::info!(%error, "cannot give the event loop its own descriptor table");
        let limit = getrlimit(Resource::RLIMIT_NOFILE).map_or(0, |(soft_limit, _)| soft_limit);
        let descriptor_count = limit.min(max_client_count.saturating_mul(DESCRIPTORS_PER_CLIENT) as u64);
        if let Ok(descriptor) = fcntl(std::io::stderr(), FcntlArg::F_DUPFD_CLOEXEC(descriptor_count as i32 - 1)) {
            _ = close(descriptor);
        }
    }
}

/// The usual soft limit is 1,024 descriptors. A client's queues count as files.
fn raise_resource_limits() {
    for resource in [Resource::RLIMIT_NOFILE, Resource::RLIMIT_FSIZE] {
        if let Err(error) = getrlimit(resource).and_then(|(_, hard_limit)| setrlimit(resource, hard_limit, hard_limit))
        {
            tracing::warn!(?resource, %error, "cannot raise a resource limit");
        }
    }
}
