//! Everything that one host has measured, apart from its histories. It is stored beside them.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use ordercast_daemon::admin::metrics::ClusterPathTotals;
use ordercast_daemon::admin::{DurationHistogram, Event, Role};
use serde::{Deserialize, Serialize};

use crate::channel::{read_message, write_message};
use crate::fault_record::FaultRecord;
use crate::generator::protocol::{Outcome, Transport};
use crate::process::Memory;
use crate::workload::Workload;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostResult {
    pub host_index: usize,
    pub run: RunParameters,
    pub conditions: HostConditions,
    pub formation_ms: f64,
    pub initial_join_ms: f64,
    pub faults: Vec<FaultRecord>,
    pub usage: Usage,
    pub events: EventLog,
    /// One for each generator, and so for each history file.
    pub outcomes: Vec<Outcome>,
    /// What went wrong that no history shows, such as a daemon that exited by itself.
    pub failures: Vec<String>,
}

/// Equal on all hosts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunParameters {
    pub workload: Workload,
    pub host_count: usize,
    pub load_start_ns: u64,
    /// At most `daemon_count`.
    pub ring_size: usize,
    pub commit_copies: usize,
    pub removal_timeout_ns: u64,
    pub retention_bytes: usize,
    pub daemon_overrides: Vec<String>,
}

impl RunParameters {
    pub fn get_measure_start_ns(&self) -> u64 {
        self.load_start_ns + self.workload.convert_to_load_time_us(0.0) * 1000
    }

    /// Returns the seconds from the end of the warm-up, to the millisecond.
    pub fn convert_to_at_s(&self, time_ns: u64) -> f64 {
        ((time_ns as f64 - self.get_measure_start_ns() as f64) / 1e6).round() / 1000.0
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostConditions {
    pub cpu_model: String,
    pub cpu_count: usize,
    pub daemon_count: usize,
    pub transport: Transport,
    pub generator_count: usize,
    pub generator_wake_interval_us: u64,
    /// `None` if the generators lacked the privilege to set it.
    pub generator_nice: Option<i32>,
    /// A bound on the difference between this host's recorded times and the clock of host 0.
    pub clock_error_ns: u64,
}

/// Resource use in the measured interval.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub daemons: Vec<DaemonUsage>,
    pub generator_cpu_cores: Vec<f64>,
    pub generator_peak_rss_kib: Vec<u64>,
    /// Of all processes on the host, unrelated ones included.
    pub busy_cpu_cores: f64,
    pub steal_cpu_cores: f64,
    pub token_rotation: DurationHistogram,
    pub token_hold: DurationHistogram,
    pub data_path: ClusterPathTotals,
    pub series: Vec<ResourceSample>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DaemonUsage {
    /// The role at the end. `None` if the daemon was not running then.
    pub role: Option<Role>,
    /// Whether one process had `role` at both ends of the interval.
    pub is_steady: bool,
    pub cpu_cores: f64,
    /// At the end. `peak_rss_kib` covers every process of this daemon since the start of the run.
    pub memory: Memory,
    /// The increase of each counter of the latest process.
    pub counters: BTreeMap<String, u64>,
}

/// The running daemons at one time.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ResourceSample {
    pub at_s: f64,
    pub daemon_count: usize,
    pub total_rss_mib: f64,
    pub max_rss_mib: f64,
    pub descriptor_count: usize,
}

/// The cluster's events, as one undisturbed daemon at a time reported them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EventLog {
    pub events: Vec<(u64, Event)>,
    /// Polls at which no daemon on this host could report.
    pub missed_poll_count: usize,
}

pub fn format_history_name(host_index: usize, generator_index: usize) -> String {
    format!("host-{host_index}-generator-{generator_index}.history")
}

/// Deletes the results and histories in `directory`.
pub fn remove_results(directory: &Path) -> Result<()> {
    for extension in ["result", "history"] {
        list_host_files(directory, extension)?.iter().try_for_each(fs::remove_file)?;
    }
    Ok(())
}

fn list_host_files(directory: &Path, extension: &str) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory).with_context(|| format!("cannot read the directory {directory:?}"))? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with("host-")
            && entry.path().extension() == Some(extension.as_ref())
        {
            paths.push(entry.path());
        }
    }
    Ok(paths)
}

impl HostResult {
    pub fn write_file(&self, directory: &Path) -> Result<()> {
        let path = directory.join(format!("host-{}.result", self.host_index));
        let write_result = || write_message(&mut File::create(&path)?, self);
        write_result().with_context(|| format!("cannot write {path:?}"))
    }

    /// Returns the results of all hosts of one run in index order, and the paths of their histories.
    pub fn read_directories(directories: &[PathBuf]) -> Result<(Vec<Self>, Vec<PathBuf>)> {
        let mut results: BTreeMap<usize, (Self, &Path)> = BTreeMap::new();
        for directory in directories {
            for path in list_host_files(directory, "result")? {
                let read_result = || read_message::<Self>(&mut File::open(&path)?);
                let result = read_result().with_context(|| format!("cannot read {path:?}"))?;
                let is_same_run = results.values().next().is_none_or(|(other, _)| other.run == result.run);
                ensure!(is_same_run, "{path:?} belongs to another run");
                results.insert(result.host_index, (result, directory));
            }
        }
        let (first, _) =
            results.values().next().with_context(|| format!("no host-I.result file in {directories:?}"))?;
        let missing: Vec<_> = (0..first.run.host_count).filter(|index| !results.contains_key(index)).collect();
        ensure!(missing.is_empty(), "the results of the hosts {missing:?} are missing");
        let history_paths = results.values().flat_map(|(result, directory)| {
            (0..result.outcomes.len()).map(|index| directory.join(format_history_name(result.host_index, index)))
        });
        let history_paths = history_paths.collect();
        Ok((results.into_values().map(|(result, _)| result).collect(), history_paths))
    }
}
