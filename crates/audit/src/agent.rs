//! Everything that runs on one host. Agents share only the scenario, the start time and the clock.

use std::path::PathBuf;
use std::thread;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::clock::Synchronizer;
use crate::daemons::Daemons;
use crate::history::{Record, Recorder};
use crate::scenario::Scenario;
use crate::{faults, load};

const FLUSH_INTERVAL_MS: u32 = 250;

#[derive(Clone, Debug)]
pub struct Agent {
    pub scenario: Scenario,
    pub host_index: usize,
    /// An agent that starts later, as after a power loss, joins the run in progress.
    pub start: SystemTime,
    /// The `ordercast` executable.
    pub executable: PathBuf,
    pub key_file: Option<PathBuf>,
    /// Receives the history, and the daemons' configurations, sockets and logs.
    pub directory: PathBuf,
}

impl Agent {
    pub(crate) fn get_daemon_path(&self, daemon: u32, extension: &str) -> PathBuf {
        self.directory.join(format!("d{daemon}.{extension}"))
    }

    /// Runs the host's daemons, clients and faults until the end of the drain.
    pub fn run_scenario(&self) -> Result<()> {
        ensure!(self.host_index < self.scenario.hosts.len(), "host_index {} is not in hosts", self.host_index);
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
        std::fs::create_dir_all(&self.directory).with_context(|| format!("cannot create {:?}", self.directory))?;
        let recorder = &Recorder::create_file(&self.directory, self.host_index, self.start)?;
        let start_exchange = |port| Synchronizer::start_exchange(&self.scenario, recorder, self.host_index, port);
        let synchronizer = self.scenario.clock_port.map(start_exchange).transpose()?;
        let daemons = &Daemons::start_all(self, recorder)?;
        thread::scope(|scope| {
            scope.spawn(|| synchronizer.as_ref().map(Synchronizer::run_until_end));
            let threads = [
                scope.spawn(|| load::run_clients(self, recorder)),
                scope.spawn(|| faults::run_schedule(self, recorder, daemons)),
                scope.spawn(|| daemons.sample_until_end()),
                scope.spawn(|| daemons.watch_ring_until_end()),
            ];
            while !threads.iter().all(|thread| thread.is_finished()) {
                recorder.sleep_until(recorder.get_time_ms() + FLUSH_INTERVAL_MS);
                recorder.flush_records()?;
            }
            threads.into_iter().try_for_each(|thread| thread.join().expect("no thread panics"))
        })?;
        recorder.append_record(Record::Finish);
        recorder.flush_records()
    }
}
