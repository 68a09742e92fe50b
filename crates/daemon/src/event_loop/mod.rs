//! The thread that drives the protocol. See `journal/event-loop.md`.
//!
//! One wake-up takes a `ppoll`, a `recvmmsg`, an `epoll_wait` for the clients and a `sendmmsg`, each of the last three
//! only if it may have work, and one write for each client that it wakes.

mod accepted_file;
mod addresses;
mod client_listing;
mod control;
mod cpu_sampler;
mod crash_marker;
mod diagnosis;
mod election_file;
mod generation_file;
mod group_listing;
mod iteration_meter;
mod lease_file;
mod limit_file;
mod maintenance;
mod operations;
mod output;
mod process_file;
mod restore;
mod scheduling;
mod stop_outcome;
mod token_file;
mod version_file;
mod vm_clock;

use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
pub(crate) use control::CallQueue;
pub use control::Controller;
use ordercast_core::status::{Role, State};
use ordercast_core::{InputDeferral, Node, Time};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;

use self::accepted_file::AcceptedFile;
use self::client_listing::ClientListings;
use self::crash_marker::CrashMarker;
use self::election_file::ElectionFile;
use self::generation_file::GenerationFile;
use self::group_listing::GroupListings;
use self::iteration_meter::IterationMeter;
use self::lease_file::LeaseFile;
use self::maintenance::Maintenance;
use self::output::NodeOutput;
use self::restore::RestoreGuard;
use self::scheduling::Priority;
use self::token_file::TokenFile;
use self::version_file::VersionFile;
use self::vm_clock::VmClock;
use crate::admin::{VariantName, get_build_info};
use crate::clients::{ClientServer, MAX_ITERATION_DELAY};
use crate::clock::read_clock;
use crate::config::Config;
use crate::monitoring::History;
use crate::network::{Network, Readable};
use crate::reload_signal::ReloadSignal;
use crate::resolver::Resolver;
use crate::survey::{CHUNK_MARKER, Surveys};
use process_file::ProcessFile;

/// One iteration stops reading after this many reads, or once it has handled this many bytes.
const MAX_READ_COUNT: usize = 8;
const MAX_READ_BYTES: usize = 512 << 10;
/// The sockets were checked at most `suspicion_timeout` divided by this before the time that `poll_output` gets.
const CHECK_AGE_DIVISOR: u32 = 20;

/// What ended a wait.
struct Readiness {
    network: Readable,
    pending_network: bool,
    clients: bool,
    calls: bool,
}

pub struct EventLoop {
    node: Node,
    network: Network,
    clients: ClientServer,
    calls: CallQueue,
    group_listings: GroupListings,
    client_listings: ClientListings,
    surveys: Surveys,
    history: History,
    priority: Priority,
    restore_guard: RestoreGuard,
    accepted_file: AcceptedFile,
    crash_marker: CrashMarker,
    lease_file: LeaseFile,
    election_file: ElectionFile,
    generation_file: GenerationFile,
    _process_file: Option<ProcessFile>,
    token_file: TokenFile,
    version_file: VersionFile,
    role: Role,
    node_deadline: Time,
    clients_deadline: Time,
    /// When the last iteration has ended its reads of datagrams.
    datagrams_read_at: Time,
    max_check_age: Duration,
    is_stopping: bool,
    /// Why the daemon began its stop by itself. It then exits with a failure, so that its supervisor starts it again.
    restart_cause: Option<String>,
    is_aborted: bool,
    /// When the wait for a client of `History::failed_names` ends, once the node has stopped.
    outcome_deadline: Option<Time>,
    iteration_count: u64,
    started_at: Time,
    metrics_address: Option<SocketAddr>,
    /// The configuration in use, with the current addresses.
    config: Config,
    /// Differs from `config.node.address` until the daemon has moved.
    configured_address: SocketAddr,
    /// Bound to `configured_address` until the daemon has moved there.
    pending_network: Option<Network>,
    resolver: Resolver,
    /// The keys whose values in the last reloaded file are not in use.
    restart_keys: Vec<String>,
    maintenance: Maintenance,
    reload_error: Option<String>,
    reload_signal: Option<Arc<ReloadSignal>>,
    /// Called when a stop of the cluster begins this daemon's stop.
    pub notify_cluster_stop: fn(),
}

impl EventLoop {
    /// Binds the UDP and client sockets. `metrics_address` is only reported.
    pub fn new(config: &Config, metrics_address: Option<SocketAddr>) -> anyhow::Result<Self> {
        let vm_clock = VmClock::from_environment()?;
        let network = Network::bind_sockets(config)?;
        let clients = ClientServer::bind(config.get_client_options(), read_clock())
            .with_context(|| format!("cannot listen at socket_path = {:?}", config.socket_path))?;
        let accepted_file = AcceptedFile::open(config)?;
        let mut node_config = config.node.clone();
        node_config.tuning.receive_buffer_bytes = network.get_usable_buffer_bytes();
        if config.file.hosts.is_empty() {
            // The kernel has selected the port.
            node_config.address = network.get_address();
            node_config.hosts[0].address = Some(network.get_address());
        }
        tracing::info!(
            name = node_config.name,
            version = get_build_info().version,
            build = get_build_info().build,
            protocol_versions = %get_build_info().protocol_versions,
            key_fingerprints = config.list_key_fingerprints().join(","),
            address = %node_config.address,
            socket_path = %config.socket_path.display(),
            metrics_address = metrics_address.map(tracing::field::display),
            host_count = node_config.hosts.len(),
            receive_buffer_bytes = network.get_counters().receive_buffer_bytes,
            "daemon started"
        );
        config.log_warnings();
        let now = read_clock();
        let copy_directory = limit_file::select_copy_directory();
        let lease_file = LeaseFile::open(&config.socket_path, &copy_directory, node_config.get_lease_limit(), now);
        let election_file = ElectionFile::open(&config.socket_path, &copy_directory, node_config.tuning.max_lease, now);
        node_config.tuning.earlier_max_lease = election_file.file.get_limit();
        // The writes can have waited for a disk.
        let now = read_clock();
        node_config.tuning.inherited_lease_end = lease_file.inherited_lease_end;
        let (generation_file, generation_record) = GenerationFile::open(config, vm_clock.as_ref())?;
        node_config.tuning.inherited_presence = generation_record;
        node_config.tuning.has_removed_record = generation_file.has_removed_record;
        let token_file = TokenFile::open(&config.socket_path);
        let process_id = version_file::draw_process_id();
        let process_file = ProcessFile::open(config, process_id, vm_clock.as_ref());
        node_config.tuning.ended_process_id = process_file.as_ref().and_then(|file| file.ended_process_id);
        let version_file = VersionFile::open(
            config,
            process_file.as_ref().and_then(|file| file.previous_id),
            generation_record.is_some(),
        );
        node_config.tuning.last_protocol_version = version_file.version;
        let mut node = Node::new(node_config.clone(), process_id, now);
        node.inherit_token(token_file.token);
        Ok(Self {
            network,
            clients,
            calls: CallQueue::new()?,
            group_listings: GroupListings::default(),
            client_listings: ClientListings::default(),
            surveys: Surveys::default(),
            history: History::default(),
            priority: Priority::new(config.file.tuning.ring_member_nice),
            restore_guard: RestoreGuard::new(now, vm_clock),
            accepted_file,
            crash_marker: CrashMarker::create_file(config),
            lease_file,
            election_file,
            generation_file,
            _process_file: process_file,
            token_file,
            version_file,
            role: Role::Leaf,
            node_deadline: now,
            clients_deadline: now,
            datagrams_read_at: now,
            max_check_age: node_config.settings.suspicion_timeout / CHECK_AGE_DIVISOR,
            is_stopping: false,
            restart_cause: None,
            is_aborted: false,
            outcome_deadline: None,
            iteration_count: 0,
            started_at: now,
            metrics_address,
            config: Config { node: node_config.clone(), ..config.clone() },
            configured_address: node_config.address,
            pending_network: None,
            resolver: Resolver::new(now, crate::config::Endpoint::resolve_candidates),
            restart_keys: Vec::new(),
            maintenance: Maintenance::default(),
            reload_error: None,
            reload_signal: None,
            notify_cluster_stop: || {},
            node,
        })
    }

    pub fn get_controller(&self) -> Controller {
        self.calls.get_controller()
    }

    /// Runs until a graceful stop has ended, or until [`Self::abort_loop`]. Fails if the stop has discarded requests.
    pub fn run_until_stopped(mut self) -> anyhow::Result<()> {
        scheduling::lower_timer_slack();
        let mut iteration_meter = IterationMeter::default();
        while !self.has_ended() {
            self.run_iteration().context("the event loop cannot wait for input")?;
            anyhow::ensure!(
                !self.restore_guard.is_restored(),
                "the daemon must start again: its host was restored from a snapshot"
            );
            self.generation_file.store_generation_record(self.node.get_presence())?;
            self.version_file.store_version(self.node.get_last_protocol_version());
            iteration_meter.end_iteration();
        }
        self.clients.log_disconnects();
        self.token_file.restore_file();
        if !self.is_aborted {
            self.crash_marker.remove_file();
        }
        if let Some(cause) = self.restart_cause {
            anyhow::bail!("the daemon must start again: {cause}");
        }
        let request_count = self.clients.count_discarded_requests(&self.node);
        if request_count > 0 {
            tracing::error!(request_count, "daemon stopped with accepted requests that it could not confirm");
            anyhow::bail!("the stop discarded {request_count} accepted requests, which may not have been delivered");
        }
        tracing::info!("daemon stopped");
        Ok(())
    }

    pub fn compact_idle_sessions(&mut self) {
        self.network.compact_idle_sessions();
    }

    fn has_ended(&mut self) -> bool {
        let has_stopped = self.is_stopping && self.node.get_state() == State::Stopped && self.clients.is_drained();
        self.is_aborted || (has_stopped && !self.poll_outcome_wait())
    }

    fn run_iteration(&mut self) -> rustix::io::Result<()> {
        self.iteration_count += 1;
        let wait_start = read_clock();
        let deferral = self.node.get_input_deferral();
        let ready = self.wait_for_input(wait_start, deferral)?;
        if ready.calls {
            self.calls.take_calls().into_iter().for_each(|call| call(self));
        }
        if wait_start >= self.maintenance.due_at {
            self.run_maintenance(wait_start);
        }
        if ready.pending_network {
            self.read_pending_network();
        }
        let (now, has_datagrams) = self.read_datagrams(ready.network, wait_start);
        let read_stall = self.measure_read_stall(now, deferral);
        let has_requests = ready.clients || now >= self.clients_deadline;
        if self.restore_guard.is_restored() {
            return Ok(());
        }
        if !(has_datagrams || has_requests || ready.calls || now >= self.node_deadline) {
            // The datagrams were rejected, or the shaper delays them.
            return Ok(());
        }
        let deadline = self.node_deadline.min(self.clients_deadline);
        let pause = self.clients.update_delivery_delay(now, deadline, self.node.get_state());
        if !pause.is_zero() {
            self.node.record_send_delay(now, pause);
        }
        let stall = read_stall.max(pause + MAX_ITERATION_DELAY);
        if stall > MAX_ITERATION_DELAY {
            self.history.loop_stalls.record_sample(stall);
        }
        if has_requests || deferral.requests_until > wait_start {
            self.node.set_time(now);
            // The id of a new connection depends on the result.
            self.restore_guard.check_clocks(now, &mut self.node);
            self.clients.poll_input(now, &mut self.node);
        }
        let Self { node, network, clients, history, restore_guard, token_file, .. } = self;
        restore_guard.check_clocks(now, node);
        self.node_deadline =
            node.poll_output(now, &mut NodeOutput { sender: &mut network.sender, clients, history, token_file });
        token_file.store_token();
        network.sender.flush_datagrams();
        restore_guard.renew_random_state(now, node, network);
        self.update_predecessor_fault();
        self.enforce_access_requirement();
        self.apply_timeouts();
        self.answer_queries();
        if self.node.is_stop_requested() && !self.is_stopping {
            (self.notify_cluster_stop)();
            self.begin_stop();
        }
        self.clients_deadline = self.clients.flush_output(now, &mut self.node);
        self.history.path.end_iteration(now);
        self.apply_role();
        Ok(())
    }

    /// Deferred datagrams count as ready, because the wait does not watch their sockets.
    fn wait_for_input(&self, now: Time, deferral: InputDeferral) -> rustix::io::Result<Readiness> {
        let deferral_ends =
            [deferral.requests_until, deferral.datagrams_until].into_iter().filter(|&until| until > now);
        let deadline = (deferral_ends.chain([self.maintenance.due_at]))
            .fold(self.node_deadline.min(self.clients_deadline).min(self.network.get_deadline()), Time::min);
        let sockets = &self.network.sockets;
        let multicast = sockets.multicast.as_ref().map_or(sockets.unicast.as_fd(), AsFd::as_fd);
        let pending = self.pending_network.as_ref().map_or(multicast, |network| network.sockets.unicast.as_fd());
        let mut entries = [self.calls.as_fd(), sockets.unicast.as_fd(), self.clients.as_fd(), multicast, pending]
            .map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN));
        let entry_count = match () {
            _ if deferral.datagrams_until > now => 1,
            // Only a leaf defers requests alone, and only a ring member has a multicast socket.
            _ if deferral.requests_until > now => 2,
            _ if self.pending_network.is_some() => 5,
            _ => 3 + usize::from(sockets.multicast.is_some()),
        };
        let timeout = Timespec::try_from(deadline - now).ok().filter(|_| deadline != Time::NEVER);
        match poll(&mut entries[..entry_count], timeout.as_ref()) {
            Ok(_) => {}
            Err(Errno::INTR) => {
                return Ok(Readiness { network: Readable::ALL, pending_network: true, clients: true, calls: true });
            }
            Err(error) => return Err(error),
        }
        let [calls, unicast, clients, multicast, pending_network] = entries.map(|entry| !entry.revents().is_empty());
        Ok(Readiness {
            network: if entry_count == 1 { Readable::ALL } else { Readable { unicast, multicast } },
            pending_network: pending_network || (entry_count <= 2 && self.pending_network.is_some()),
            clients,
            calls,
        })
    }

    /// Returns the time to pass to `poll_output`, and whether the node got a datagram.
    ///
    /// The process can be paused between any two calls. Timers must not expire while the datagrams that would reset
    /// them are unread, so this reads again whenever the last check of the sockets, at `checked_at`, is not recent.
    fn read_datagrams(&mut self, mut readable: Readable, mut checked_at: Time) -> (Time, bool) {
        let Self { node, network, clients, history, surveys, token_file, restore_guard, .. } = self;
        let (mut has_datagrams, mut handled_bytes) = (false, 0);
        let mut now = read_clock();
        for _ in 0..MAX_READ_COUNT {
            if now - checked_at > self.max_check_age {
                (readable, checked_at) = (Readable::ALL, now);
            } else if readable == Readable::NONE && now < network.get_deadline() {
                break;
            }
            readable = network.receive_datagrams(readable, |now, source, datagram, sender| {
                if restore_guard.is_restored() {
                    return;
                }
                has_datagrams = true;
                handled_bytes += datagram.len();
                if datagram.first() == Some(&CHUNK_MARKER) {
                    surveys.handle_chunk(source, datagram);
                } else {
                    node.handle_datagram(
                        now,
                        source,
                        datagram,
                        &mut NodeOutput { sender, clients, history, token_file },
                    );
                }
            });
            now = read_clock();
            if handled_bytes >= MAX_READ_BYTES {
                break;
            }
        }
        network.exchange_marks(node);
        (now, has_datagrams)
    }

    /// Returns how long a datagram has waited since the previous reads and `deferral`. That also shows a pause that ends
    /// before the next timer, which on a leaf is distant.
    fn measure_read_stall(&mut self, now: Time, deferral: InputDeferral) -> Duration {
        let readable_at = std::mem::replace(&mut self.datagrams_read_at, now).max(deferral.datagrams_until);
        let read_delay = self.network.take_read_delay().unwrap_or_default();
        self.node.record_read_delay(read_delay);
        read_delay.min(now - readable_at)
    }

    fn apply_role(&mut self) {
        let role = self.node.get_role();
        self.priority.set_raised(role != Role::Leaf && !self.node.get_input_deferral().is_token_distant);
        if role != self.role {
            self.role = role;
            tracing::info!(role = %VariantName(role), cpu = self.node.get_cpu_metrics().map(tracing::field::debug), "role changed");
            self.network.set_multicast_membership(role == Role::RingMember);
            self.network.sender.set_fan_out_enabled(role != Role::Leaf);
        }
    }
}
