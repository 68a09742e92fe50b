//! The figures of a run, and their text.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use ordercast_core::metrics::{ClusterPathTotals, DurationHistogram, PathReport};
use ordercast_core::status::{Counters, Event, Role};
use serde::Serialize;

use super::clients::ClientTotals;
use super::cluster::ModelCluster;
use super::cpu::Thread;
use super::host::HostUsage;
use super::resumption::ResumptionReport;
use super::timeline::Timeline;

/// The budgets of the data path, for `workloads/torvane.toml`. See `docs/internals/host-model.md`.
const MAX_FOLLOWER_BATCH_RATE: f64 = 5000.0;
const MAX_HOP_COUNT: f64 = 12.0;
const MAX_UNRECEIVED_MESSAGE_NS: f64 = 250.0;
const MAX_FETCH_PERCENT: f64 = 0.1;

/// Rates are per second of the measured interval.
#[derive(Clone, Debug, Serialize)]
pub struct LoadReport {
    pub accepted_rate: f64,
    pub refused_rate: f64,
    pub ordered_rate: f64,
    /// Of the sends that were accepted. Churn and faults make the two differ slightly.
    pub delivery_count: u64,
    pub expected_delivery_count: u64,
    pub disconnect_count: u64,
    pub agreed_ms: LatencyQuantiles,
    pub safe_ms: LatencyQuantiles,
    #[serde(flatten)]
    pub path: PathReport,
    pub ring_member: RoleUsage,
    pub replica: RoleUsage,
    pub leaf: RoleUsage,
    pub push_rate: f64,
    pub fetch_rate: f64,
    pub bypass_rate: f64,
    /// Datagrams of channels.
    pub retransmission_rate: f64,
    /// Packets that a full queue has dropped.
    pub drop_rate: f64,
    pub cross_zone_mbit_s: f64,
    /// The mean time from a packet's send until its recipient reads it.
    pub transit_ms: f64,
    /// The ring members' CPU time on the simulating machine for each item that they have applied. It is the only figure
    /// that differs between two runs with the same inputs.
    pub real_member_item_ns: f64,
    /// The cluster's events since the start of the load, by kind and reason.
    pub event_counts: BTreeMap<String, u64>,
    pub resumption: ResumptionReport,
    /// From the start of the load until its end.
    pub timeline: Timeline,
}

/// From the scheduled time of an accepted send to each delivery, in milliseconds. Zero without samples.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct LatencyQuantiles {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

/// The median and the maximum over the hosts that had one role at both ends of the interval.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct RoleUsage {
    pub host_count: usize,
    pub batch_rate: [f64; 2],
    /// A batch of over 64 KB counts once for each such part.
    pub received_batch_rate: [f64; 2],
    pub sent_mbit_s: [f64; 2],
    pub received_mbit_s: [f64; 2],
    pub daemon_cores: [f64; 2],
    pub tunnel_cores: [f64; 2],
    pub kernel_cores: [f64; 2],
    pub client_cores: [f64; 2],
    pub steal_cores: [f64; 2],
}

impl LoadReport {
    pub(super) fn new(cluster: &ModelCluster, usages: &[HostUsage], ordered_count: u64, timeline: Timeline) -> Self {
        let interval = &cluster.environment.measured_interval;
        let duration_s = (interval.end - interval.start).as_secs_f64();
        let client_totals = || cluster.hosts.iter().map(|host| &host.clients.totals);
        let sum_clients = |get_count: fn(&ClientTotals) -> u64| client_totals().map(get_count).sum::<u64>();
        let compute_rate = |get_count: fn(&Counters) -> u64| sum_counter(usages.iter(), get_count) as f64 / duration_s;
        let sum_usages = |get_value: fn(&HostUsage) -> u64| usages.iter().map(get_value).sum::<u64>() as f64;
        let [agreed_ms, safe_ms] = [0, 1].map(|index| {
            let mut latencies = DurationHistogram::default();
            client_totals().for_each(|totals| latencies.add_samples(&totals.latencies[index].get_histogram()));
            LatencyQuantiles::new(&latencies)
        });
        let mut path = ClusterPathTotals::default();
        usages.iter().for_each(|usage| path.add_daemon(usage.role, &usage.path));
        let members = usages.iter().filter(|usage| usage.role == Some(Role::RingMember));
        let real_member_time: Duration = members.clone().map(|usage| usage.real_time).sum();
        let member_item_count = sum_counter(members, |counters| counters.applied_item_count);
        Self {
            accepted_rate: sum_clients(|totals| totals.accepted_count) as f64 / duration_s,
            refused_rate: sum_clients(|totals| totals.refused_count) as f64 / duration_s,
            ordered_rate: ordered_count as f64 / duration_s,
            delivery_count: sum_clients(|totals| totals.delivery_count),
            expected_delivery_count: sum_clients(|totals| totals.expected_delivery_count),
            disconnect_count: sum_clients(|totals| totals.disconnect_count),
            agreed_ms,
            safe_ms,
            path: path.build_report(),
            ring_member: RoleUsage::new(usages, Role::RingMember, duration_s),
            replica: RoleUsage::new(usages, Role::Replica, duration_s),
            leaf: RoleUsage::new(usages, Role::Leaf, duration_s),
            push_rate: compute_rate(|counters| counters.payload_push_count),
            fetch_rate: compute_rate(|counters| counters.payload_fetch_count),
            bypass_rate: compute_rate(|counters| counters.backup_bypass_count),
            retransmission_rate: compute_rate(|counters| counters.channel_retransmission_count),
            drop_rate: sum_usages(|usage| usage.interface.drop_count) / duration_s,
            cross_zone_mbit_s: sum_usages(|usage| usage.interface.cross_zone_bytes) * 8e-6 / duration_s,
            transit_ms: sum_usages(|usage| usage.interface.transit_time.as_micros() as u64)
                / sum_usages(|usage| usage.interface.read_count).max(1.0)
                / 1e3,
            real_member_item_ns: real_member_time.as_nanos() as f64 / member_item_count.max(1) as f64,
            event_counts: count_events(cluster),
            resumption: ResumptionReport::from_hosts(cluster.hosts.iter().map(|host| &host.clients.resumptions)),
            timeline,
        }
    }
}

/// Returns the sum of a counter's increases.
fn sum_counter<'a>(usages: impl Iterator<Item = &'a HostUsage>, get_count: fn(&Counters) -> u64) -> u64 {
    usages.filter_map(|usage| usage.counters.as_ref()).map(|[start, end]| get_count(end) - get_count(start)).sum()
}

fn count_events(cluster: &ModelCluster) -> BTreeMap<String, u64> {
    let environment = &cluster.environment;
    let observer = environment.select_observer();
    let mut counts = BTreeMap::new();
    for (_, event) in
        cluster.hosts[observer].output_state.events.iter().filter(|(time, _)| *time >= environment.load_start)
    {
        let description = match event {
            Event::Reformation { reason, .. } => format!("reformation ({reason:?})"),
            Event::Suspension { reason, .. } => format!("suspension ({reason:?})"),
            Event::Demotion { reason, .. } => format!("demotion ({reason:?})"),
            Event::Removal { reason, .. } => format!("removal ({reason:?})"),
            Event::QuorumChange { has_quorum: false } => "loss of the quorum".to_owned(),
            _ => continue,
        };
        *counts.entry(description).or_default() += 1;
    }
    counts
}

impl LatencyQuantiles {
    fn new(latencies: &DurationHistogram) -> Self {
        let compute_ms = |quantile| latencies.get_quantile(quantile).unwrap_or_default().as_secs_f64() * 1e3;
        Self { p50: compute_ms(0.5), p99: compute_ms(0.99), p999: compute_ms(0.999), max: compute_ms(1.0) }
    }
}

impl RoleUsage {
    fn new(usages: &[HostUsage], role: Role, duration_s: f64) -> Self {
        let usages = Vec::from_iter(usages.iter().filter(|usage| usage.role == Some(role)));
        let summarize_rates = |get_total: &dyn Fn(&HostUsage) -> f64| {
            let mut rates = Vec::from_iter(usages.iter().map(|usage| get_total(usage) / duration_s));
            rates.sort_by(f64::total_cmp);
            [rates.get(rates.len() / 2), rates.last()].map(|rate| rate.copied().unwrap_or(0.0))
        };
        let summarize_cores =
            |thread: Thread| summarize_rates(&|usage| usage.cpu.work_times[thread as usize].as_secs_f64());
        Self {
            host_count: usages.len(),
            batch_rate: summarize_rates(&|usage| usage.path.batch_counts.values().sum::<u64>() as f64),
            received_batch_rate: summarize_rates(&|usage| usage.interface.read_count as f64),
            sent_mbit_s: summarize_rates(&|usage| usage.interface.sent_bytes as f64 * 8e-6),
            received_mbit_s: summarize_rates(&|usage| usage.interface.received_bytes as f64 * 8e-6),
            daemon_cores: summarize_cores(Thread::Daemon),
            tunnel_cores: summarize_cores(Thread::Tunnel),
            kernel_cores: summarize_rates(&|usage| usage.cpu.kernel_time.as_secs_f64()),
            client_cores: summarize_cores(Thread::Clients),
            steal_cores: summarize_rates(&|usage| usage.cpu.steal_time.as_secs_f64()),
        }
    }
}

impl Display for LoadReport {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        self.write_totals(output)?;
        if self.resumption.connection_count > 0 {
            writeln!(output, "{}", self.resumption)?;
        }
        write!(output, "{}", self.path)?;
        self.write_roles(output)?;
        self.write_budgets(output)
    }
}

impl LoadReport {
    fn write_totals(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let Self { accepted_rate, refused_rate, ordered_rate, delivery_count, expected_delivery_count, .. } = self;
        writeln!(output, "sends/s: {accepted_rate:.0} accepted, {refused_rate:.0} refused, {ordered_rate:.0} ordered")?;
        let disconnect_count = self.disconnect_count;
        writeln!(
            output,
            "{delivery_count} deliveries of about {expected_delivery_count}, {disconnect_count} disconnects"
        )?;
        for (description, count) in &self.event_counts {
            writeln!(output, "{count} x {description}")?;
        }
        writeln!(output, "\n{:<26} {:>12} {:>12} {:>12} {:>12}", "latency, ms", "p50", "p99", "p99.9", "max")?;
        for (name, LatencyQuantiles { p50, p99, p999, max }) in [("agreed", self.agreed_ms), ("safe", self.safe_ms)] {
            writeln!(output, "{name:<26} {p50:>12.1} {p99:>12.1} {p999:>12.1} {max:>12.1}")?;
        }
        Ok(())
    }

    fn write_roles(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let roles = [&self.ring_member, &self.replica, &self.leaf];
        let [members, replicas, leaves] = [("ring members", 0), ("replicas", 1), ("leaves", 2)]
            .map(|(name, index)| format!("{} {name}", roles[index].host_count));
        writeln!(output, "\n{:<20} {members:>16} {replicas:>16} {leaves:>16}", "median / max host")?;
        for (name, digit_count, values) in [
            ("batches/s out", 0, roles.map(|usage| usage.batch_rate)),
            ("batches/s in", 0, roles.map(|usage| usage.received_batch_rate)),
            ("Mbit/s out", 0, roles.map(|usage| usage.sent_mbit_s)),
            ("Mbit/s in", 0, roles.map(|usage| usage.received_mbit_s)),
            ("cores: daemon", 2, roles.map(|usage| usage.daemon_cores)),
            ("cores: tunnel", 2, roles.map(|usage| usage.tunnel_cores)),
            ("cores: kernel", 2, roles.map(|usage| usage.kernel_cores)),
            ("cores: clients", 2, roles.map(|usage| usage.client_cores)),
            ("cores: steal", 2, roles.map(|usage| usage.steal_cores)),
        ] {
            let [member, replica, leaf] =
                values.map(|[median, max]| format!("{median:.digit_count$} / {max:.digit_count$}"));
            writeln!(output, "{name:<20} {member:>16} {replica:>16} {leaf:>16}")?;
        }
        let Self { push_rate, fetch_rate, bypass_rate, retransmission_rate, drop_rate, .. } = self;
        writeln!(
            output,
            "\nper second: {push_rate:.0} pushes, {fetch_rate:.0} fetches, {bypass_rate:.0} bypasses, \
             {retransmission_rate:.0} retransmitted datagrams, {drop_rate:.0} dropped packets"
        )?;
        writeln!(output, "mean transit {:.2} ms, {:.0} Mbit/s between zones", self.transit_ms, self.cross_zone_mbit_s)
    }

    fn write_budgets(&self, output: &mut Formatter<'_>) -> fmt::Result {
        writeln!(output, "\n{:<52} {:>10} {:>10}", "budget", "value", "limit")?;
        for (name, value, limit) in [
            ("batches/s of the busiest follower", self.path.max_follower_batch_rate, MAX_FOLLOWER_BATCH_RATE),
            ("hops: agreed p50 / mean transit", self.agreed_ms.p50 / self.transit_ms, MAX_HOP_COUNT),
            (
                "real ns per item on a ring member, all work included",
                self.real_member_item_ns,
                MAX_UNRECEIVED_MESSAGE_NS,
            ),
            ("fetches, % of the pushes", 100.0 * self.fetch_rate / self.push_rate.max(1.0), MAX_FETCH_PERCENT),
        ] {
            writeln!(
                output,
                "{name:<52} {value:>10.2} {limit:>10.2}  {}",
                if value <= limit { "met" } else { "missed" }
            )?;
        }
        Ok(())
    }
}
