//! The protocol's recent events and timings.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ordercast_core::Time;
use ordercast_core::metrics::DurationRecorder;
use ordercast_core::status::{DemotionReason, Event, Refusal, RemovalReason};
use tracing::{error, info, warn};

use super::activity::{Activity, ClientMeasurements};
use super::path::{PathMonitor, SNAPSHOT_INTERVAL};
use crate::admin::{RecentEvent, VariantName};

const MAX_RECENT_EVENT_COUNT: usize = 128;

#[derive(Default)]
pub struct History {
    pub token_rotation: DurationRecorder,
    pub token_hold: DurationRecorder,
    pub delivery_latency: DurationRecorder,
    pub loop_stalls: DurationRecorder,
    pub stream_lag: DurationRecorder,
    pub removal_counts: BTreeMap<String, u64>,
    pub client_measurements: ClientMeasurements,
    /// The older one first.
    activity_snapshots: [Activity; 2],
    pub path: PathMonitor,
    /// Client requests that have been ordered.
    pub confirmation_count: u64,
    /// The daemons that were removed, and can return at another address. `refresh_addresses` prunes it twice a second.
    pub removed_names: BTreeSet<String>,
    /// The daemons that were removed as failed, while a client awaits the outcome of a stop.
    pub failed_names: Option<BTreeSet<String>>,
    /// The daemons with an [`Event::BacklogLoss`] in that time.
    pub backlog_loss_names: BTreeSet<String>,
    recent_events: VecDeque<(Time, Event)>,
}

impl History {
    /// Logs the event, and keeps it for `status`.
    pub fn record_event(&mut self, now: Time, event: Event) {
        log_event(&event);
        if let Event::Removal { daemon, reason } = &event {
            *self.removal_counts.entry(VariantName(reason).to_string()).or_default() += 1;
            self.removed_names.insert(daemon.clone());
            if let Some(names) = self.failed_names.as_mut().filter(|_| *reason != RemovalReason::GracefulStop) {
                names.insert(daemon.clone());
            }
        }
        if let Event::BacklogLoss { daemon } = &event
            && self.failed_names.is_some()
        {
            self.backlog_loss_names.insert(daemon.clone());
        }
        // One change of `hosts` can demote dozens of followers, which must not displace the events of faults.
        if matches!(event, Event::Demotion { reason: DemotionReason::Retired | DemotionReason::Surplus, .. }) {
            return;
        }
        // A mismatch or a refusal recurs for as long as the peer runs, and must not displace the other events.
        if matches!(event, Event::ConfigMismatch { .. } | Event::Refusal(_)) {
            self.recent_events.retain(|(_, earlier)| *earlier != event);
        } else if matches!(event, Event::ClockSkew { .. }) {
            self.recent_events.retain(|(_, earlier)| !matches!(earlier, Event::ClockSkew { .. }));
        }
        if self.recent_events.len() == MAX_RECENT_EVENT_COUNT {
            self.recent_events.pop_front();
        }
        self.recent_events.push_back((now, event));
    }

    fn build_activity(&self, uptime: Duration, sent_count: u64) -> Activity {
        Activity {
            duration_ms: uptime.as_millis() as u64,
            sent_count,
            delivery_latency: self.delivery_latency.get_histogram(),
            loop_stalls: self.loop_stalls.get_histogram(),
            stream_lag: self.stream_lag.get_histogram(),
            data_path: Default::default(),
        }
    }

    pub fn update_snapshots(&mut self, uptime: Duration, sent_count: u64) {
        self.path.update_snapshots(uptime);
        if uptime >= Duration::from_millis(self.activity_snapshots[1].duration_ms) + SNAPSHOT_INTERVAL {
            self.activity_snapshots.swap(0, 1);
            self.activity_snapshots[1] = self.build_activity(uptime, sent_count);
        }
    }

    pub fn summarize_activity(&self, uptime: Duration, sent_count: u64, has_data_path: bool) -> Activity {
        let mut activity = self.build_activity(uptime, sent_count);
        activity.subtract_totals(&self.activity_snapshots[0]);
        if has_data_path {
            activity.data_path = self.path.summarize_recent_past(uptime);
        }
        activity
    }

    pub fn list_recent_events(&self, now: Time) -> Vec<RecentEvent> {
        let events = self.recent_events.iter().cloned();
        events.map(|(time, event)| RecentEvent { age_ms: (now - time).as_millis() as u64, event }).collect()
    }
}

/// Each kind has its own log statement, and so its own rate limit.
fn log_event(event: &Event) {
    match event {
        Event::Reformation { ring_epoch, reason, added, removed } => {
            info!(ring_epoch, reason = %VariantName(reason), added = added.join(","), removed = removed.join(","), "ring reformed");
        }
        Event::Suspension { daemon, reason } => warn!(daemon, reason = %VariantName(reason), "daemon suspended"),
        Event::Demotion { daemon, reason } => warn!(daemon, reason = %VariantName(reason), "replica demoted to a leaf"),
        Event::SlowReplica { daemon, score, threshold, delay_us, loss_permille } => {
            warn!(daemon, score, threshold, delay_us, loss_permille, "replica is too slow for its role")
        }
        Event::Resumption { daemon } => info!(daemon, "daemon resumed"),
        Event::Removal { daemon, reason } => info!(daemon, reason = %VariantName(reason), "daemon removed"),
        Event::Admission { generation } => {
            info!(generation = %format_args!("{generation:016x}"), "admitted to the cluster")
        }
        Event::GenerationAbandoned { generation, was_removed } => {
            warn!(generation = %format_args!("{generation:016x}"), was_removed, "left the generation, and searching for the cluster");
        }
        Event::StateRollback => {
            warn!(
                "this process is behind its own past, as after a restore of a memory snapshot; its clients get a notice"
            );
        }
        Event::StateDivergence => {
            error!("this replica's state differs from the ring's; its clients and those of its leaves get a notice");
        }
        Event::UpstreamDivergence => {
            error!("this daemon's events differ from the sequencer's checksum of them; its clients get a notice");
        }
        Event::ChecksumMismatch => {
            error!("a request or an event differs from its checksum; this daemon's clients get a notice");
        }
        Event::QuorumChange { has_quorum: true } => info!("a majority of hosts is active"),
        Event::QuorumChange { has_quorum: false } => warn!("no majority of hosts is active, so nothing is ordered"),
        Event::HostListChange { host_count } => info!(host_count, "the cluster adopted another host list"),
        Event::SettingsChange(settings) => info!(
            protocol_version = settings.protocol_version,
            suspicion_timeout_ms = settings.suspicion_timeout.as_millis() as u64,
            removal_timeout_ms = settings.removal_timeout.as_millis() as u64,
            "adopted the cluster's settings"
        ),
        Event::PathLimit { peer, limit } => warn!(%peer, "the path to another daemon passes {limit}"),
        Event::DatagramLimitChange(limit) => warn!("this daemon now sends {limit}"),
        Event::ConfigMismatch { peer, field, local_value, peer_value } => {
            error!(%peer, field, local_value, peer_value, "another daemon's configuration differs");
        }
        Event::Refusal(Refusal { is_received: true, daemon, address, reason }) => {
            error!(daemon, %address, reason = %VariantName(reason), "another daemon refused this daemon: {reason}");
        }
        Event::Refusal(Refusal { is_received: false, daemon, address, reason }) => {
            error!(daemon, %address, reason = %VariantName(reason), "refused another daemon: {reason}");
        }
        Event::MulticastFallback => {
            warn!("multicast does not arrive, so the ring uses unicast; check multicast routing and IGMP snooping");
        }
        Event::ClockSkew { behind, ahead, wait_s } => {
            error!(
                behind,
                ahead, wait_s, "elections wait because wall clocks differ; correct them or start more hosts"
            );
        }
        Event::HistoryAbandonment { first_position, last_position, message_count } => {
            warn!(first_position, last_position, message_count, "no other daemon has copied a part of the history");
        }
        Event::BacklogLoss { daemon } => warn!(daemon, "a stop has discarded the unread events of a client"),
        Event::SlowRing { lease_ms } => {
            error!(lease_ms, "the ring is too slow to renew its quorum lease; raise suspicion_timeout_ms");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recent_events_omit_the_demotions_of_a_host_change() {
        let mut history = History::default();
        let build_event = |reason| Event::Demotion { daemon: "d1".to_owned(), reason };
        for reason in [DemotionReason::Slow, DemotionReason::Retired, DemotionReason::Surplus] {
            history.record_event(Time(0), build_event(reason));
        }
        let events = history.list_recent_events(Time(0)).into_iter().map(|recent| recent.event);
        assert_eq!(Vec::from_iter(events), [build_event(DemotionReason::Slow)]);
    }
}
