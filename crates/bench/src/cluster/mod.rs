//! Daemon processes on this host, for `ordercast cluster`, `ordercast bench` and process-level tests.

pub mod command;
mod options;
mod ports;
mod queries;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::net::SocketAddr;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::PathBuf;
use std::process::{Command, ExitStatus, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use nix::fcntl::{Flock, FlockArg};
use nix::sys::signal::Signal;
use ordercast_daemon::{Config, ConfigSource, generate_key};
use ordercast_wire::limits::MAX_DAEMON_COUNT;
use rustix::process::geteuid;

use self::options::KEY_FILE_NAME;
pub use self::options::{ClusterOptions, Placement, format_daemon_name, parse_daemon_name};
use self::ports::{PortReservation, reserve_ports};
pub use self::queries::{has_stable_membership, query_metrics};
use crate::interrupt::{POLL_INTERVAL, wait_until};
use crate::process::{Process, raise_descriptor_limit};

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
        let directory_file = File::open(directory)?;
        // Its owner could replace the configuration files and the key, or redirect the logs with symbolic links.
        let owner_id = directory_file.metadata()?.uid();
        ensure!(owner_id == geteuid().as_raw(), "the directory {directory:?} belongs to another user, uid {owner_id}");
        let _directory_lock = Flock::lock(directory_file, FlockArg::LockExclusiveNonblock)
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

    /// Selects the program for the following restarts.
    pub fn set_executable(&mut self, executable: impl Into<PathBuf>) {
        self.options.executable = executable.into();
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
        self.config.node.hosts[index].address.expect("a local cluster lists IP addresses")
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
