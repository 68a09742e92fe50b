//! Daemon processes on this host, for `ordercast cluster`, `ordercast bench` and process-level tests.

pub mod command;
mod options;
mod ports;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use nix::fcntl::{Flock, FlockArg};
use nix::sys::signal::Signal;
use ordercast_daemon::admin::{Metrics, Query, Reply, State, Status, StatusReport, query_daemon};
use ordercast_daemon::{Config, ConfigSource, generate_key};
use ordercast_wire::limits::MAX_DAEMON_COUNT;

use self::options::KEY_FILE_NAME;
pub use self::options::{ClusterOptions, Placement, format_daemon_name, parse_daemon_name};
use self::ports::{PortReservation, reserve_ports};
use crate::interrupt::{POLL_INTERVAL, wait_until};
use crate::process::{Process, raise_descriptor_limit};

const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_PARALLEL_QUERY_COUNT: usize = 64;
const LOG_TAIL_LINE_COUNT: usize = 8;

/// Running daemons, identified by their index from 0. Daemon I uses `DIRECTORY/daemon-(I+1).{toml,sock,pid,log}`.
///
/// The daemons are killed when this is dropped, or when the thread that started them ends.
pub struct LocalCluster {
    options: ClusterOptions,
    /// The latest process of each daemon on this host.
    processes: BTreeMap<usize, Process>,
    /// The configuration of the first daemon on this host.
    config: Config,
    start_time: Instant,
    _ports: Vec<PortReservation>,
    _directory_lock: Flock<File>,
}

impl LocalCluster {
    /// Writes the files and starts the processes, without waiting for them.
    pub fn start(options: ClusterOptions) -> Result<Self> {
        let (directory, daemon_count) = (&options.directory, options.daemon_count);
        ensure!(
            (1..=MAX_DAEMON_COUNT).contains(&daemon_count),
            "the daemon count is {daemon_count}, expected 1 to {MAX_DAEMON_COUNT}"
        );
        raise_descriptor_limit()?;
        fs::create_dir_all(directory).with_context(|| format!("cannot create the directory {directory:?}"))?;
        let _directory_lock = Flock::lock(File::open(directory)?, FlockArg::LockExclusiveNonblock)
            .map_err(|_| anyhow!("another cluster is running in the directory {directory:?}"))?;
        let _ports = reserve_ports(if options.placement.is_some() { 0 } else { daemon_count })?;
        let placement = match &options.placement {
            Some(placement) => placement.clone(),
            None => Placement {
                addresses: _ports.iter().map(|port| port.address).collect(),
                local_indices: (0..daemon_count).collect(),
                key: generate_key()?,
            },
        };
        let shared_text = options.build_shared_config(&placement.addresses)?.format_toml()?;
        write_files(&options, &placement, &shared_text).with_context(|| format!("cannot write to {directory:?}"))?;
        let first_index = *placement.local_indices.first().context("this host has no daemon")?;
        let config = ConfigSource::from_path(options.get_file_path(first_index, "toml")).load_config()?;
        let start_time = Instant::now();
        let mut cluster = Self { options, processes: BTreeMap::new(), config, start_time, _ports, _directory_lock };
        placement.local_indices.iter().try_for_each(|&index| cluster.restart_daemon(index))?;
        Ok(cluster)
    }

    /// Waits until every daemon is active, sees all others as active and has a complete ring.
    /// Returns the time since the first process was started.
    pub fn wait_until_formed(&mut self, timeout: Duration) -> Result<Duration> {
        let daemon_count = self.options.daemon_count;
        let is_formed = |status: &Status| has_stable_membership(status, daemon_count) && status.is_ring_complete;
        let result = self.wait_for_status(self.get_local_indices(), timeout, is_formed);
        result.context("the cluster did not form")?;
        Ok(self.start_time.elapsed())
    }

    /// Waits until each of the daemons has reported an expected status. Fails at once if one of them has exited.
    pub fn wait_for_status(
        &mut self,
        mut indices: Vec<usize>,
        timeout: Duration,
        is_expected: impl Fn(&Status) -> bool + Sync,
    ) -> Result<()> {
        let mut reason = String::new();
        let is_done = wait_until(timeout, || {
            if let Some((index, status)) = self.poll_exits()?.into_iter().find(|(index, _)| indices.contains(index)) {
                bail!("{}", self.describe_exit(index, status));
            }
            // One query at a time until it succeeds, so that the queries do not delay what they wait for.
            let mut batch_size = 1;
            while !indices.is_empty() {
                let batch = indices.split_off(indices.len().saturating_sub(batch_size));
                if let Err(error) = self.check_statuses(&batch, &is_expected) {
                    reason = format!("{error:#}");
                    indices.extend(batch);
                    return Ok(false);
                }
                batch_size = MAX_PARALLEL_QUERY_COUNT;
            }
            Ok(true)
        })?;
        ensure!(is_done, "after {timeout:?}, {reason}");
        Ok(())
    }

    /// Queries the daemons in parallel, because a member of a large ring takes up to 20 ms to answer.
    fn check_statuses(&self, indices: &[usize], is_expected: &(impl Fn(&Status) -> bool + Sync)) -> Result<()> {
        let check_status = |index| {
            let status = self.query_status(index)?.status;
            ensure!(is_expected(&status), describe_status(&status));
            Ok(())
        };
        thread::scope(|scope| {
            let threads: Vec<_> = indices.iter().map(|&index| scope.spawn(move || check_status(index))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("a query does not panic"))
        })
    }

    /// Starts a new process for the daemon, after killing the previous one if it still runs. The log is appended to.
    pub fn restart_daemon(&mut self, index: usize) -> Result<()> {
        self.processes.remove(&index);
        let log = File::options().create(true).append(true).open(self.get_log_path(index))?;
        let mut command = Command::new(&self.options.executable);
        command.args(["daemon", "--config"]).arg(self.get_config_path(index));
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let process = Process::spawn(&mut command, self.options.cpus)?;
        fs::write(self.options.get_file_path(index, "pid"), format!("{}\n", process.get_pid()))?;
        self.processes.insert(index, process);
        Ok(())
    }

    /// Has no effect on a daemon that has exited.
    pub fn send_signal(&mut self, index: usize, signal: Signal) -> Result<()> {
        self.get_process_mut(index)?.send_signal(signal)
    }

    /// Sends SIGSTOP to the daemons, and returns once it has taken effect.
    pub fn pause_daemons(&mut self, indices: &[usize]) -> Result<()> {
        indices.iter().try_for_each(|&index| self.send_signal(index, Signal::SIGSTOP))?;
        indices.iter().try_for_each(|&index| self.get_process_mut(index)?.wait_until_paused())
    }

    pub fn wait_for_exit(&mut self, index: usize, timeout: Duration) -> Result<ExitStatus> {
        let process = self.get_process_mut(index)?;
        wait_until(timeout, || Ok(process.poll_exit()?.is_some()))?;
        process.poll_exit()?.with_context(|| format!("{} did not exit within {timeout:?}", format_daemon_name(index)))
    }

    /// Returns every daemon whose latest process has exited.
    pub fn poll_exits(&mut self) -> Result<Vec<(usize, ExitStatus)>> {
        let mut exits = Vec::new();
        for (&index, process) in &mut self.processes {
            exits.extend(process.poll_exit()?.map(|status| (index, status)));
        }
        Ok(exits)
    }

    /// Sends SIGTERM to every daemon, and kills those that still run after `timeout`.
    pub fn stop_daemons(mut self, timeout: Duration) -> Result<()> {
        for process in self.processes.values_mut() {
            process.send_signal(Signal::SIGTERM)?;
            process.send_signal(Signal::SIGCONT)?;
        }
        let deadline = Instant::now() + timeout;
        while self.poll_exits()?.len() < self.processes.len() && Instant::now() < deadline {
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Returns the exit status and the last lines of the daemon's log.
    pub fn describe_exit(&self, index: usize, status: ExitStatus) -> String {
        let log = fs::read_to_string(self.get_log_path(index)).unwrap_or_else(|error| error.to_string());
        let lines: Vec<_> = log.lines().collect();
        let tail = lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n  ");
        format!("{} exited ({status}). Its log ends with:\n  {tail}", format_daemon_name(index))
    }

    /// Fails if the daemon does not answer, or answers with an error.
    pub fn query_daemon(&self, index: usize, query: &Query) -> Result<Reply> {
        let result = query_daemon(&self.get_socket_path(index), query, QUERY_TIMEOUT);
        result.with_context(|| format!("cannot query {}", format_daemon_name(index)))
    }

    pub fn query_status(&self, index: usize) -> Result<StatusReport> {
        match self.query_daemon(index, &Query::Status)? {
            Reply::Status(report) => Ok(*report),
            reply => bail!("expected a status, received {reply:?}"),
        }
    }

    pub fn query_metrics(&self, index: usize) -> Result<Metrics> {
        query_metrics(&self.get_socket_path(index))
            .with_context(|| format!("cannot query {}", format_daemon_name(index)))
    }

    pub fn get_local_indices(&self) -> Vec<usize> {
        self.processes.keys().copied().collect()
    }

    pub fn is_local(&self, index: usize) -> bool {
        self.processes.contains_key(&index)
    }

    /// Returns the configuration of the first daemon on this host.
    pub fn get_config(&self) -> &Config {
        &self.config
    }

    pub fn get_address(&self, index: usize) -> SocketAddr {
        self.config.node.hosts[index].address
    }

    pub fn get_socket_path(&self, index: usize) -> PathBuf {
        self.options.get_file_path(index, "sock")
    }

    pub fn get_config_path(&self, index: usize) -> PathBuf {
        self.options.get_file_path(index, "toml")
    }

    pub fn get_log_path(&self, index: usize) -> PathBuf {
        self.options.get_file_path(index, "log")
    }

    /// Returns the id of the daemon's latest process.
    pub fn get_pid(&self, index: usize) -> u32 {
        self.processes[&index].get_pid()
    }

    /// Returns the user and system time of the daemon's latest process, unless it is gone.
    pub fn read_cpu_time(&self, index: usize) -> Option<Duration> {
        self.processes[&index].read_cpu_time()
    }

    pub(crate) fn get_process(&self, index: usize) -> &Process {
        &self.processes[&index]
    }

    fn get_process_mut(&mut self, index: usize) -> Result<&mut Process> {
        self.processes.get_mut(&index).with_context(|| format!("{} is not on this host", format_daemon_name(index)))
    }
}

impl Drop for LocalCluster {
    /// Signals every process before `processes` waits for each, so that they exit in parallel. Errors are ignored:
    /// they mean that the process or the file is already gone.
    fn drop(&mut self) {
        for (&index, process) in &mut self.processes {
            let _ = process.send_signal(Signal::SIGKILL);
            let _ = fs::remove_file(self.options.get_file_path(index, "pid"));
            let _ = fs::remove_file(self.options.get_file_path(index, "sock"));
        }
    }
}

pub fn query_metrics(socket_path: &Path) -> Result<Metrics> {
    match query_daemon(socket_path, &Query::Metrics, QUERY_TIMEOUT)? {
        Reply::Metrics(metrics) => Ok(*metrics),
        reply => bail!("expected metrics, received {reply:?}"),
    }
}

/// Whether the daemon is active, and its cluster has exactly `daemon_count` daemons, all active.
pub fn has_stable_membership(status: &Status, daemon_count: usize) -> bool {
    status.state == State::Active && status.active_daemon_count == daemon_count && status.daemons.len() == daemon_count
}

fn describe_status(status: &Status) -> String {
    let Status { name, state, active_daemon_count, daemons, ring, .. } = status;
    let (daemon_count, ring_length) = (daemons.len(), ring.len());
    format!(
        "{name} is {state:?}, with {active_daemon_count} of {daemon_count} daemons active and a ring of {ring_length}"
    )
}

fn write_files(options: &ClusterOptions, placement: &Placement, shared_text: &str) -> Result<()> {
    let key_path = options.directory.join(KEY_FILE_NAME);
    // An existing file would keep its owner and mode. If it cannot be removed, `create_new` fails.
    _ = fs::remove_file(&key_path);
    let mut key_file = File::options().write(true).create_new(true).mode(0o600).open(key_path)?;
    writeln!(key_file, "{}", placement.key)?;
    for &index in &placement.local_indices {
        let name = format_daemon_name(index);
        let text = format!("name = \"{name}\"\nsocket_path = \"{name}.sock\"\n{shared_text}");
        fs::write(options.get_file_path(index, "toml"), text)?;
        File::create(options.get_file_path(index, "log"))?;
    }
    Ok(())
}
