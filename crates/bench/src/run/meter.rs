//! Measures CPU time, memory, descriptors and the daemons' counters.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ordercast_daemon::admin::Metrics;
use serde_json::Value;

use crate::cluster::{LocalCluster, query_metrics};
use crate::host_result::{DaemonUsage, ResourceSample, Usage};
use crate::process::{Memory, Process};

const QUERY_THREAD_COUNT: usize = 4;
/// The metrics that are current values instead of totals.
const GAUGE_NAMES: [&str; 6] = [
    "protocol.send_buffer_bytes",
    "protocol.log_bytes",
    "protocol.retained_bytes",
    "network.receive_buffer_bytes",
    "clients.client_count",
    "clients.queued_bytes",
];

/// One daemon's totals over all its processes.
#[derive(Clone, Copy, Default)]
struct Totals {
    pid: u32,
    process_cpu_time: Duration,
    cpu_time: Duration,
    memory: Memory,
}

struct Snapshot {
    time: Instant,
    daemons: BTreeMap<usize, Totals>,
    generator_cpu_times: Vec<Duration>,
    host_cpu_times: HostCpuTimes,
    metrics: MetricsQueries,
}

/// Queries on other threads, because an overloaded cluster answers slowly and would delay the faults.
struct MetricsQueries(Vec<JoinHandle<Vec<(usize, Metrics)>>>);

impl MetricsQueries {
    fn start(socket_paths: &[(usize, PathBuf)]) -> Self {
        let query_daemons = |paths: Vec<(usize, PathBuf)>| {
            paths.iter().filter_map(|(index, path)| Some((*index, query_metrics(path).ok()?))).collect()
        };
        let chunks = socket_paths.chunks(socket_paths.len().div_ceil(QUERY_THREAD_COUNT).max(1)).map(<[_]>::to_vec);
        Self(chunks.map(|paths| thread::spawn(move || query_daemons(paths))).collect())
    }

    /// Omits the daemons that did not answer.
    fn wait_for_replies(self) -> BTreeMap<usize, Metrics> {
        self.0.into_iter().flat_map(|thread| thread.join().expect("a query does not panic")).collect()
    }
}

#[derive(Default)]
pub struct Meter {
    daemons: BTreeMap<usize, Totals>,
    start: Option<Snapshot>,
    series: Vec<ResourceSample>,
}

impl Meter {
    /// Updates the daemon's totals. Call it before ending the process, which discards its figures.
    pub fn read_daemon(&mut self, cluster: &LocalCluster, index: usize) {
        let totals = self.read_cpu_time(cluster, index);
        let memory = cluster.get_process(index).read_memory().unwrap_or_default();
        totals.memory = Memory { peak_rss_kib: memory.peak_rss_kib.max(totals.memory.peak_rss_kib), ..memory };
    }

    fn read_cpu_time(&mut self, cluster: &LocalCluster, index: usize) -> &mut Totals {
        let (process, totals) = (cluster.get_process(index), self.daemons.entry(index).or_default());
        if totals.pid != process.get_pid() {
            (totals.pid, totals.process_cpu_time) = (process.get_pid(), Duration::ZERO);
        }
        if let Some(cpu_time) = process.read_cpu_time() {
            totals.cpu_time += cpu_time.saturating_sub(totals.process_cpu_time);
            totals.process_cpu_time = cpu_time;
        }
        totals
    }

    /// Returns the CPU time of all daemons since their start.
    pub fn read_total_cpu_time(&mut self, cluster: &LocalCluster) -> Duration {
        cluster.get_local_indices().into_iter().map(|index| self.read_cpu_time(cluster, index).cpu_time).sum()
    }

    pub fn sample_resources(&mut self, cluster: &LocalCluster, at_s: f64) {
        let mut sample = ResourceSample { at_s, ..ResourceSample::default() };
        for index in cluster.get_local_indices() {
            self.read_daemon(cluster, index);
            let rss_mib = self.daemons[&index].memory.rss_kib as f64 / 1024.0;
            sample.daemon_count += usize::from(rss_mib > 0.0);
            sample.total_rss_mib += rss_mib;
            sample.max_rss_mib = sample.max_rss_mib.max(rss_mib);
            sample.descriptor_count += cluster.get_process(index).count_descriptors().unwrap_or_default();
        }
        self.series.push(sample);
    }

    /// `unresponsive_daemons` are not asked for their metrics.
    fn take_snapshot(
        &mut self,
        cluster: &LocalCluster,
        generators: &[Process],
        unresponsive_daemons: &[usize],
    ) -> Result<Snapshot> {
        let time = Instant::now();
        self.read_total_cpu_time(cluster);
        let generator_cpu_times =
            generators.iter().map(|process| process.read_cpu_time().unwrap_or_default()).collect();
        let host_cpu_times = read_host_cpu_times()?;
        let indices = cluster.get_local_indices().into_iter().filter(|index| !unresponsive_daemons.contains(index));
        let socket_paths: Vec<_> = indices.map(|index| (index, cluster.get_socket_path(index))).collect();
        let metrics = MetricsQueries::start(&socket_paths);
        Ok(Snapshot { time, daemons: self.daemons.clone(), generator_cpu_times, host_cpu_times, metrics })
    }

    pub fn start_interval(&mut self, cluster: &LocalCluster, generators: &[Process]) -> Result<()> {
        self.start = Some(self.take_snapshot(cluster, generators, &[])?);
        Ok(())
    }

    pub fn end_interval(
        &mut self,
        cluster: &LocalCluster,
        generators: &[Process],
        unresponsive_daemons: &[usize],
    ) -> Result<Usage> {
        let start = self.start.take().context("the measured interval has not started")?;
        let end = self.take_snapshot(cluster, generators, unresponsive_daemons)?;
        let convert_to_cores = |start_time: Duration, end_time: Duration| {
            end_time.saturating_sub(start_time).div_duration_f64(end.time - start.time)
        };
        let generator_cpu_times = start.generator_cpu_times.iter().zip(&end.generator_cpu_times);
        let mut usage = Usage {
            generator_cpu_cores: generator_cpu_times.map(|(start, end)| convert_to_cores(*start, *end)).collect(),
            generator_peak_rss_kib: generators
                .iter()
                .filter_map(|process| Some(process.read_memory()?.peak_rss_kib))
                .collect(),
            busy_cpu_cores: convert_to_cores(start.host_cpu_times.busy, end.host_cpu_times.busy),
            steal_cpu_cores: convert_to_cores(start.host_cpu_times.steal, end.host_cpu_times.steal),
            series: std::mem::take(&mut self.series),
            ..Usage::default()
        };
        let (start_metrics, end_metrics) = (start.metrics.wait_for_replies(), end.metrics.wait_for_replies());
        for (index, totals) in &end.daemons {
            self.read_daemon(cluster, *index);
            let mut daemon = DaemonUsage {
                cpu_cores: convert_to_cores(start.daemons[index].cpu_time, totals.cpu_time),
                memory: self.daemons[index].memory,
                ..DaemonUsage::default()
            };
            if let Some(mut metrics) = end_metrics.get(index).cloned() {
                (daemon.role, daemon.counters) = (Some(metrics.role), flatten_counters(&metrics)?);
                if let Some(earlier) = start_metrics.get(index).filter(|_| start.daemons[index].pid == totals.pid) {
                    daemon.is_steady = earlier.role == metrics.role;
                    metrics.token_rotation.subtract_samples(&earlier.token_rotation);
                    metrics.token_hold.subtract_samples(&earlier.token_hold);
                    metrics.data_path.subtract_totals(&earlier.data_path);
                    for (name, earlier_count) in flatten_counters(earlier)? {
                        daemon.counters.entry(name).and_modify(|count| *count = count.saturating_sub(earlier_count));
                    }
                }
                usage.token_rotation.add_samples(&metrics.token_rotation);
                usage.token_hold.add_samples(&metrics.token_hold);
                usage.data_path.add_daemon(daemon.role.filter(|_| daemon.is_steady), &metrics.data_path);
            }
            usage.daemons.push(daemon);
        }
        Ok(usage)
    }
}

/// Returns every total of `metrics` under its dotted name.
fn flatten_counters(metrics: &Metrics) -> Result<BTreeMap<String, u64>> {
    let document = serde_json::to_value(metrics)?;
    let mut counters = BTreeMap::from([("iteration_count".to_owned(), metrics.iteration_count)]);
    for section in ["protocol", "network", "clients"] {
        let fields = document.get(section).and_then(Value::as_object).into_iter().flatten();
        counters.extend(fields.filter_map(|(name, value)| Some((format!("{section}.{name}"), value.as_u64()?))));
    }
    counters.retain(|name, _| !GAUGE_NAMES.contains(&name.as_str()));
    Ok(counters)
}

/// Totals of all CPUs since boot.
struct HostCpuTimes {
    /// Not idle.
    busy: Duration,
    /// The part of `busy` for which a hypervisor ran something else.
    steal: Duration,
}

fn read_host_cpu_times() -> Result<HostCpuTimes> {
    let text = fs::read_to_string("/proc/stat")?;
    let fields = text.split_whitespace().skip(1).take(8).map(str::parse).collect::<Result<Vec<u64>, _>>()?;
    let [user, nice, system, _idle, _iowait, irq, softirq, steal] = fields[..] else {
        anyhow::bail!("/proc/stat has too few fields")
    };
    let convert_ticks = |count| Duration::from_secs_f64(count as f64 / rustix::param::clock_ticks_per_second() as f64);
    Ok(HostCpuTimes { busy: convert_ticks(user + nice + system + irq + softirq + steal), steal: convert_ticks(steal) })
}
