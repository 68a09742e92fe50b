//! The report's figures on CPU time, memory and the daemons' counters.

use std::collections::BTreeMap;

use ordercast_daemon::admin::metrics::{ClusterPathTotals, PathReport};
use ordercast_daemon::admin::{DurationHistogram, Role};
use serde::Serialize;

use crate::host_result::{DaemonUsage, HostResult, ResourceSample, Usage};

/// Every daemon counts these for the whole cluster, so they are not summed.
pub const REFORMATION_COUNTER: &str = "protocol.reformation_count";
pub const SUSPENSION_COUNTER: &str = "protocol.suspension_count";

#[derive(Debug, Serialize)]
pub struct Resources {
    pub token_rotation_ms: DurationQuantiles,
    pub token_hold_us: DurationQuantiles,
    pub daemon_cpu_cores: f64,
    pub generator_cpu_cores: f64,
    /// Of every process on the hosts. The rest of it is the coordinator, the kernel and unrelated processes.
    pub host_cpu_cores: f64,
    /// The part of `host_cpu_cores` that a hypervisor withheld.
    pub steal_cpu_cores: f64,
    pub max_daemon_rss_mib: f64,
    pub max_daemon_cpu_cores: f64,
    /// Of UDP payloads.
    pub max_daemon_sent_mbit_s: f64,
    pub max_daemon_received_mbit_s: f64,
    #[serde(flatten)]
    pub data_path: PathReport,
    pub roles: Roles,
    pub counters: BTreeMap<String, u64>,
    pub resource_series: Vec<ResourceSample>,
}

/// The daemons that had one role, and one process, at both ends of the measured interval.
#[derive(Debug, Serialize)]
pub struct Roles {
    pub ring_member: RoleUsage,
    pub replica: RoleUsage,
    pub leaf: RoleUsage,
    pub generator: RoleUsage,
}

#[derive(Debug, Default, Serialize)]
pub struct RoleUsage {
    pub process_count: usize,
    pub cpu_cores: Statistics,
    pub peak_rss_mib: Statistics,
    /// The part of the resident memory that is client queues, at the end.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub shared_rss_mib: Option<Statistics>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub counters: BTreeMap<String, u64>,
}

#[derive(Debug, Default, Serialize)]
pub struct Statistics {
    pub mean: f64,
    pub max: f64,
    pub total: f64,
}

#[derive(Debug, Serialize)]
pub struct DurationQuantiles {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
}

impl FromIterator<f64> for Statistics {
    fn from_iter<I: IntoIterator<Item = f64>>(values: I) -> Self {
        let (count, max, total) = values
            .into_iter()
            .fold((0, 0.0, 0.0), |(count, max, total), value| (count + 1, value.max(max), total + value));
        Self { mean: total / f64::from(count.max(1)), max, total }
    }
}

fn convert_to_mib(kib: u64) -> f64 {
    kib as f64 / 1024.0
}

impl Resources {
    pub fn new(results: &[HostResult]) -> Self {
        let usages = || results.iter().map(|result| &result.usage);
        let daemons: Vec<_> = usages().flat_map(|usage| &usage.daemons).collect();
        let generator = RoleUsage {
            process_count: results.iter().map(|result| result.outcomes.len()).sum(),
            cpu_cores: usages().flat_map(|usage| usage.generator_cpu_cores.iter().copied()).collect(),
            peak_rss_mib: usages()
                .flat_map(|usage| &usage.generator_peak_rss_kib)
                .map(|&kib| convert_to_mib(kib))
                .collect(),
            ..RoleUsage::default()
        };
        let compute_max_mbit_s =
            |name| find_max_counter(results, name) as f64 * 8.0 / 1e6 / results[0].run.workload.duration_s;
        let mut data_path = ClusterPathTotals::default();
        usages().for_each(|usage| data_path.add_totals(&usage.data_path));
        Self {
            token_rotation_ms: compute_quantiles(usages().map(|usage| &usage.token_rotation), 1e6),
            token_hold_us: compute_quantiles(usages().map(|usage| &usage.token_hold), 1e3),
            daemon_cpu_cores: daemons.iter().map(|daemon| daemon.cpu_cores).sum(),
            generator_cpu_cores: generator.cpu_cores.total,
            host_cpu_cores: usages().map(|usage| usage.busy_cpu_cores).sum(),
            steal_cpu_cores: usages().map(|usage| usage.steal_cpu_cores).sum(),
            max_daemon_rss_mib: convert_to_mib(
                daemons.iter().map(|daemon| daemon.memory.peak_rss_kib).max().unwrap_or(0),
            ),
            max_daemon_cpu_cores: daemons.iter().map(|daemon| daemon.cpu_cores).fold(0.0, f64::max),
            max_daemon_sent_mbit_s: compute_max_mbit_s("network.sent_bytes"),
            max_daemon_received_mbit_s: compute_max_mbit_s("network.received_bytes"),
            data_path: data_path.build_report(),
            roles: Roles {
                ring_member: summarize_role(&daemons, Role::RingMember),
                replica: summarize_role(&daemons, Role::Replica),
                leaf: summarize_role(&daemons, Role::Leaf),
                generator,
            },
            counters: sum_counters(&daemons),
            resource_series: merge_series(usages()),
        }
    }
}

/// Returns the largest increase of a counter on any daemon.
pub fn find_max_counter(results: &[HostResult], name: &str) -> u64 {
    let daemons = results.iter().flat_map(|result| &result.usage.daemons);
    daemons.filter_map(|daemon| daemon.counters.get(name).copied()).max().unwrap_or(0)
}

fn compute_quantiles<'a>(histograms: impl Iterator<Item = &'a DurationHistogram>, unit_ns: f64) -> DurationQuantiles {
    let mut total = DurationHistogram::default();
    histograms.for_each(|histogram| total.add_samples(histogram));
    let [p50, p99, max] =
        [0.5, 0.99, 1.0].map(|quantile| Some(total.get_quantile(quantile)?.as_nanos() as f64 / unit_ns));
    DurationQuantiles { p50, p99, max }
}

fn summarize_role(daemons: &[&DaemonUsage], role: Role) -> RoleUsage {
    let daemons: Vec<_> =
        daemons.iter().copied().filter(|daemon| daemon.is_steady && daemon.role == Some(role)).collect();
    RoleUsage {
        process_count: daemons.len(),
        cpu_cores: daemons.iter().map(|daemon| daemon.cpu_cores).collect(),
        peak_rss_mib: daemons.iter().map(|daemon| convert_to_mib(daemon.memory.peak_rss_kib)).collect(),
        shared_rss_mib: Some(daemons.iter().map(|daemon| convert_to_mib(daemon.memory.shared_kib)).collect()),
        counters: sum_counters(&daemons),
    }
}

fn sum_counters(daemons: &[&DaemonUsage]) -> BTreeMap<String, u64> {
    let mut totals: BTreeMap<String, u64> = BTreeMap::new();
    for (name, count) in daemons.iter().flat_map(|daemon| &daemon.counters) {
        *totals.entry(name.clone()).or_default() += count;
    }
    totals.retain(|name, _| name != REFORMATION_COUNTER && name != SUSPENSION_COUNTER);
    totals
}

fn merge_series<'a>(usages: impl Iterator<Item = &'a Usage>) -> Vec<ResourceSample> {
    let merge_samples = |(left, right): (ResourceSample, ResourceSample)| ResourceSample {
        at_s: left.at_s,
        daemon_count: left.daemon_count + right.daemon_count,
        total_rss_mib: left.total_rss_mib + right.total_rss_mib,
        max_rss_mib: left.max_rss_mib.max(right.max_rss_mib),
        descriptor_count: left.descriptor_count + right.descriptor_count,
    };
    let series = usages.map(|usage| usage.series.clone());
    series.reduce(|left, right| left.into_iter().zip(right).map(merge_samples).collect()).unwrap_or_default()
}
