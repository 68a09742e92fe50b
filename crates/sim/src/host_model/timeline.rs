//! The course of a run in short intervals, which shows the phases of a wait after a fault.

use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use ordercast_core::Time;
use ordercast_core::metrics::Stage;
use ordercast_core::status::Event;
use serde::Serialize;

use super::cluster::ModelCluster;
use crate::get_host_name;

const ROW_DURATION: Duration = Duration::from_millis(50);
const SHOWN_STAGES: [(Stage, &str); 7] = [
    (Stage::ToUpstream, "uplink"),
    (Stage::Intake, "intake"),
    (Stage::Backups, "backups"),
    (Stage::Ordering, "order"),
    (Stage::SafeRound, "round"),
    (Stage::PayloadWait, "payload"),
    (Stage::Stream, "stream"),
];

/// The longest delays on one host since the last row.
#[derive(Default)]
pub(super) struct StagePeaks([Duration; SHOWN_STAGES.len()]);

impl StagePeaks {
    pub fn record_delay(&mut self, stage: Stage, delay: Duration) {
        if let Some(index) = SHOWN_STAGES.iter().position(|&(shown, _)| shown == stage) {
            self.0[index] = self.0[index].max(delay);
        }
    }
}

/// One interval. Its delays omit the hosts that a fault has targeted, and belong to the interval in which they end.
#[derive(Clone, Debug, Serialize)]
pub struct TimelineRow {
    /// The end of the interval, from the start of the measured one.
    pub time_s: f64,
    pub ordered_rate: f64,
    pub refused_rate: f64,
    pub fetch_rate: f64,
    /// The longest latency of an agreed and of a safe message.
    pub max_wait_ms: [f64; 2],
    /// For each of [`SHOWN_STAGES`], the median and the maximum of the hosts' longest delays.
    pub stage_ms: [[f64; 2]; SHOWN_STAGES.len()],
    pub events: Vec<String>,
    /// The suspensions, demotions and removals of daemons that no fault has targeted.
    pub bystander_event_count: usize,
}

#[derive(Clone, Debug, Default, Serialize)]
#[serde(transparent)]
pub struct Timeline {
    pub rows: Vec<TimelineRow>,
}

#[derive(Default)]
pub(super) struct TimelineRecorder {
    pub timeline: Timeline,
    /// The starts and ends of faults since the last row.
    pub fault_events: Vec<String>,
    row_start: Time,
    /// For each host at `row_start`: the ordered sends, the refused ones, and the fetches.
    host_counts: Vec<[u64; 3]>,
}

/// Returns the text of `event`, and the daemon that loses its role or its state in it.
fn describe_event(event: &Event) -> Option<(String, Option<&str>)> {
    Some(match event {
        Event::Reformation { reason, added, removed, .. } => {
            (format!("reformation ({reason:?}) +{added:?} -{removed:?}"), None)
        }
        Event::Suspension { daemon, reason } => (format!("suspension of {daemon} ({reason:?})"), Some(daemon)),
        Event::Demotion { daemon, reason } => (format!("demotion of {daemon} ({reason:?})"), Some(daemon)),
        Event::Removal { daemon, reason } => (format!("removal of {daemon} ({reason:?})"), Some(daemon)),
        Event::Resumption { daemon } => (format!("resumption of {daemon}"), None),
        Event::QuorumChange { has_quorum } => (format!("has_quorum = {has_quorum}"), None),
        _ => return None,
    })
}

impl TimelineRecorder {
    pub fn new(now: Time) -> Self {
        Self { row_start: now, ..Self::default() }
    }

    /// Ends a row if it has lasted for [`ROW_DURATION`].
    pub fn update_rows(&mut self, cluster: &mut ModelCluster) {
        if cluster.now - self.row_start < ROW_DURATION {
            return;
        }
        let [ordered_rate, refused_rate, fetch_rate] = self.take_rates(cluster);
        let ModelCluster { now, hosts, environment, .. } = cluster;
        let (mut max_waits, mut peaks) = ([Duration::ZERO; 2], Vec::new());
        for (index, host) in hosts.iter_mut().enumerate() {
            let waits = std::mem::take(&mut host.clients.totals.max_latencies);
            max_waits = [0, 1].map(|service| max_waits[service].max(waits[service]));
            if (self.row_start..*now).contains(&host.cpu.bursts.get_start()) {
                let role = host.get_role().map_or("no daemon".to_owned(), |role| format!("{role:?}"));
                self.fault_events.push(format!("steal time on {} ({role})", get_host_name(index)));
            }
            let stage_peaks = std::mem::take(&mut host.output_state.stage_peaks);
            peaks.extend((!environment.targeted_hosts.contains(&index)).then_some(stage_peaks.0));
        }
        let convert_to_ms = |delay: Duration| delay.as_secs_f64() * 1e3;
        let summarize_stage = |index: usize| {
            let mut delays = Vec::from_iter(peaks.iter().map(|peaks| peaks[index]).filter(|delay| !delay.is_zero()));
            delays.sort_unstable();
            [delays.get(delays.len() / 2), delays.last()].map(|delay| delay.copied().map_or(0.0, convert_to_ms))
        };
        let targeted_names = Vec::from_iter(environment.targeted_hosts.iter().copied().map(get_host_name));
        let (mut events, mut bystander_event_count) = (std::mem::take(&mut self.fault_events), 0);
        let observed = hosts[environment.select_observer()].output_state.events.iter();
        for (text, daemon) in observed.filter(|(time, _)| *time >= self.row_start).flat_map(|e| describe_event(&e.1)) {
            bystander_event_count += usize::from(daemon.is_some_and(|name| !targeted_names.iter().any(|t| t == name)));
            events.push(text);
        }
        self.timeline.rows.push(TimelineRow {
            time_s: (now.0 as f64 - environment.measured_interval.start.0 as f64) / 1e9,
            ordered_rate,
            refused_rate,
            fetch_rate,
            max_wait_ms: max_waits.map(convert_to_ms),
            stage_ms: std::array::from_fn(summarize_stage),
            events,
            bystander_event_count,
        });
        self.row_start = *now;
    }

    fn take_rates(&mut self, cluster: &ModelCluster) -> [f64; 3] {
        self.host_counts.resize(cluster.hosts.len(), [0; 3]);
        let mut totals = [0; 3];
        for (index, (host, previous)) in cluster.hosts.iter().zip(&mut self.host_counts).enumerate() {
            let clients = &host.clients.totals;
            let refused_count =
                if cluster.environment.targeted_hosts.contains(&index) { 0 } else { clients.refused_count };
            let fetch_count = host.daemon.as_ref().map_or(0, |daemon| daemon.counters.payload_fetch_count);
            let counts = [clients.ordered_send_count, refused_count, fetch_count];
            (0..3).for_each(|kind| totals[kind] += counts[kind].saturating_sub(previous[kind]));
            *previous = counts;
        }
        totals.map(|total| total as f64 / (cluster.now - self.row_start).as_secs_f64())
    }
}

impl Display for Timeline {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        write!(
            output,
            "\n{:>6} {:>7} {:>7} {:>7} {:>6} {:>6}",
            "s", "ordered", "refused", "fetches", "agreed", "safe"
        )?;
        SHOWN_STAGES.iter().try_for_each(|(_, name)| write!(output, " {name:>9}"))?;
        writeln!(output)?;
        for row in &self.rows {
            let TimelineRow { time_s, ordered_rate, refused_rate, fetch_rate, max_wait_ms: [agreed, safe], .. } = row;
            write!(output, "{time_s:>6.2} {ordered_rate:>7.0} {refused_rate:>7.0} {fetch_rate:>7.0}")?;
            write!(output, " {agreed:>6.0} {safe:>6.0}")?;
            row.stage_ms
                .iter()
                .try_for_each(|[median, max]| write!(output, " {:>9}", format!("{median:.0}/{max:.0}")))?;
            writeln!(output, "  {}", row.events.join("; "))?;
        }
        Ok(())
    }
}
