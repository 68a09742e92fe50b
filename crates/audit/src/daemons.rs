//! One host's daemon processes: their configuration, their lifetime and their resource use.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::process::{Child, Command, Stdio};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::agent::Agent;
use crate::history::{Record, Recorder, Sample};
use crate::scenario::parse_daemon_name;

const SAMPLE_COUNT: u32 = 120;
pub const RING_POLL_INTERVAL_MS: u32 = 500;

#[derive(Default)]
pub struct Roles {
    pub generation: u64,
    pub epoch: u64,
    pub ring: Vec<u32>,
    /// The replicas outside the ring.
    pub replicas: Vec<u32>,
}

/// Dropping it kills the process.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}

pub struct Daemons<'a> {
    agent: &'a Agent,
    recorder: &'a Recorder,
    processes: BTreeMap<u32, Mutex<Option<Process>>>,
}

impl<'a> Daemons<'a> {
    pub fn start_all(agent: &'a Agent, recorder: &'a Recorder) -> Result<Self> {
        let scenario = &agent.scenario;
        let mut shared_config = format!("metrics_address = 'off'\nring_size = {}\nhosts = [\n", scenario.ring_size);
        for daemon in 0..scenario.daemon_count {
            let (address, host_index) = (scenario.get_daemon_address(daemon), scenario.get_host_index(daemon));
            writeln!(
                shared_config,
                "{{ name = 'd{daemon}', address = '{address}', failure_domain = '{host_index}' }},"
            )?;
        }
        shared_config += "]\n";
        if let Some(replica_count) = scenario.replica_count {
            writeln!(shared_config, "replica_count = {replica_count}")?;
        }
        if let Some(path) = &agent.key_file {
            writeln!(shared_config, "key_file = {}", toml::Value::try_from(std::path::absolute(path)?)?)?;
        }
        let processes = scenario.list_daemons(agent.host_index).map(|daemon| (daemon, Mutex::default())).collect();
        let daemons = Self { agent, recorder, processes };
        for &daemon in daemons.processes.keys() {
            let own_config = format!("name = 'd{daemon}'\nsocket_path = 'd{daemon}.sock'\n");
            fs::write(agent.get_daemon_path(daemon, "toml"), own_config + &shared_config + &scenario.daemon_config)?;
            daemons.start_daemon(daemon)?;
        }
        Ok(daemons)
    }

    fn lock_process(&self, daemon: u32) -> MutexGuard<'_, Option<Process>> {
        self.processes[&daemon].lock().expect("no holder panics")
    }

    pub fn start_daemon(&self, daemon: u32) -> Result<()> {
        let log = File::options().create(true).append(true).open(self.agent.get_daemon_path(daemon, "log"))?;
        let mut command = Command::new(&self.agent.executable);
        command.args(["daemon", "--config"]).arg(self.agent.get_daemon_path(daemon, "toml"));
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        let child = command.spawn().with_context(|| format!("cannot run {:?}", self.agent.executable))?;
        *self.lock_process(daemon) = Some(Process(child));
        Ok(())
    }

    pub fn get_process_id(&self, daemon: u32) -> Option<u32> {
        self.lock_process(daemon).as_ref().map(|process| process.0.id())
    }

    pub fn send_signal(&self, daemon: u32, signal: Signal) -> Result<()> {
        let process = self.lock_process(daemon);
        Ok(process.as_ref().map_or(Ok(()), |process| kill_process(Pid::from_child(&process.0), signal))?)
    }

    /// Sends `signal`, and keeps the sampler from reporting the exit. Returns the function that waits for it.
    pub fn end_daemon(&self, daemon: u32, signal: Signal) -> Result<impl FnOnce() -> Result<()>> {
        let process = self.lock_process(daemon).take();
        process.as_ref().map_or(Ok(()), |process| kill_process(Pid::from_child(&process.0), signal))?;
        Ok(move || {
            if let Some(mut process) = process.filter(|_| signal == Signal::TERM) {
                let is_success = process.0.wait()?.success();
                self.recorder.append_record(Record::Exit { daemon, was_requested: true, is_success });
            }
            Ok(())
        })
    }

    pub fn query_daemon(&self, daemon: u32, query: &Value, timeout: Duration) -> Result<Value> {
        let reply =
            ordercast::query_daemon(self.agent.get_daemon_path(daemon, "sock"), query.to_string().as_bytes(), timeout)?;
        let reply: Value = serde_json::from_slice(&reply)?;
        ensure!(reply.get("error").is_none(), "daemon {daemon} refused the query {query}: {reply}");
        Ok(reply)
    }

    /// Returns what an active daemon of this host knows, if one of the first three answers.
    pub fn query_roles(&self) -> Option<Roles> {
        let timeout = Duration::from_millis(200);
        let replies =
            self.processes.keys().take(3).flat_map(|&daemon| self.query_daemon(daemon, &json!("status"), timeout));
        let status = replies.map(|mut reply| reply["status"].take()).find(|status| status["state"] == "active")?;
        let parse_name = |name: &Value| parse_daemon_name(name.as_str()?);
        let replicas = status["daemons"].as_array()?.iter().filter(|daemon| daemon["role"] == "replica");
        Some(Roles {
            generation: status["generation"].as_u64()?,
            epoch: status["ring_epoch"].as_u64()?,
            ring: status["ring"].as_array()?.iter().filter_map(parse_name).collect(),
            replicas: replicas.filter_map(|daemon| parse_name(&daemon["name"])).collect(),
        })
    }

    pub fn watch_ring_until_end(&self) -> Result<()> {
        let mut previous = None;
        while self.recorder.get_time_ms() < self.agent.scenario.get_drain_end_ms() {
            if let Some(Roles { generation, epoch, ring, .. }) = self.query_roles()
                && previous.replace((generation, epoch)) != Some((generation, epoch))
            {
                self.recorder.append_record(Record::RingEpoch { generation, epoch, members: ring });
            }
            self.recorder.sleep_until(self.recorder.get_time_ms() + RING_POLL_INTERVAL_MS);
        }
        Ok(())
    }

    pub fn sample_until_end(&self) -> Result<()> {
        let scenario = &self.agent.scenario;
        let interval_ms = (scenario.load_s * 1000 / SAMPLE_COUNT).max(2000);
        let times_ms = (scenario.get_load_start_ms()..scenario.get_load_end_ms()).step_by(interval_ms as usize);
        for time_ms in times_ms.filter(|&time_ms| time_ms >= self.recorder.get_time_ms()) {
            self.recorder.sleep_until(time_ms);
            self.processes.keys().try_for_each(|&daemon| self.sample_daemon(daemon))?;
        }
        self.recorder.sleep_until(scenario.get_drain_end_ms() - 500);
        for &daemon in self.processes.keys() {
            self.sample_daemon(daemon)?;
            for path in self.get_process_id(daemon).map(list_writable_files).unwrap_or_default() {
                self.recorder.append_record(Record::WritableFile { daemon, path });
            }
        }
        Ok(())
    }

    fn sample_daemon(&self, daemon: u32) -> Result<()> {
        let mut process = self.lock_process(daemon);
        let Some(Process(child)) = &mut *process else { return Ok(()) };
        if let Some(status) = child.try_wait()? {
            self.recorder.append_record(Record::Exit { daemon, was_requested: false, is_success: status.success() });
            *process = None;
            return Ok(());
        }
        let process_id = child.id();
        drop(process);
        if let Some((rss_kib, descriptor_count)) = read_resource_use(process_id) {
            self.recorder.append_record(Record::Sample(Sample { daemon, process_id, rss_kib, descriptor_count }));
        }
        Ok(())
    }
}

/// Returns the resident KiB and the descriptor count, unless the process has exited.
fn read_resource_use(process_id: u32) -> Option<(u32, u32)> {
    let status = fs::read_to_string(format!("/proc/{process_id}/status")).ok()?;
    let rss_kib = status.split_once("VmRSS:")?.1.split_whitespace().next()?.parse().ok()?;
    Some((rss_kib, fs::read_dir(format!("/proc/{process_id}/fd")).ok()?.count() as u32))
}

/// Lists the regular files that the process has open for writing, except standard error and memfds.
fn list_writable_files(process_id: u32) -> Vec<String> {
    let entries = fs::read_dir(format!("/proc/{process_id}/fd")).into_iter().flatten().flatten();
    let writable_entries = entries.filter(|entry| {
        let is_writable = entry.metadata().is_ok_and(|link| link.permissions().mode() & 0o200 != 0);
        entry.file_name() != "2" && is_writable && entry.path().is_file()
    });
    let paths = writable_entries.flat_map(|entry| fs::read_link(entry.path())).map(|path| path.display().to_string());
    paths.filter(|path| !path.starts_with("/memfd:")).collect()
}
