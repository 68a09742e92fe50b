//! Connections that resume after a gap or read a prefix, for the time that their replays take and their effect on the other clients.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use ordercast_core::{ClientKey, Node, Time};
use ordercast_wire::event::ViewCause;
use ordercast_wire::subscription::{Start, SubscriptionEvent, Target};
use serde::Serialize;

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct ResumptionReport {
    pub connection_count: usize,
    pub replayed_count: u64,
    pub history_unavailable_count: usize,
    pub slow_reader_count: usize,
    /// From the host's first attempt to the live events, of each connection that has reached those. Ascending.
    pub durations: Vec<Duration>,
}

/// One host's resuming connections. No latency includes their events.
#[derive(Default)]
pub(super) struct Resumptions {
    /// The start of each duration, until its connection is current.
    start_times: BTreeMap<ClientKey, Option<Time>>,
    /// The prefix subscribers that the node has evicted, and still knows.
    pub evicted_keys: Vec<ClientKey>,
    report: ResumptionReport,
}

impl Resumptions {
    /// No other connection of `node` has `key`.
    pub fn resume_client(&mut self, now: Time, node: &mut Node, key: ClientKey, start: Start, targets: &[Target]) {
        node.connect_client(key, &format!("resumed{key}"), true).expect("the daemon is active");
        self.subscribe_client(now, node, key, start, targets);
    }

    /// The connection with `key` is new.
    pub fn subscribe_client(&mut self, now: Time, node: &mut Node, key: ClientKey, start: Start, targets: &[Target]) {
        let refusals = node.subscribe_targets(key, start, targets, 0).expect("it is the connection's first request");
        assert!(refusals.is_empty(), "the workload is within the limits on joins");
        self.start_times.insert(key, Some(now));
        self.report.connection_count += 1;
    }

    pub fn disconnect_evicted_clients(&mut self, node: &mut Node) {
        for key in self.evicted_keys.drain(..).filter(|key| self.start_times.remove(key).is_some()) {
            node.disconnect_client(key, ViewCause::SlowReader);
            self.report.slow_reader_count += 1;
        }
    }

    pub fn is_idle(&self) -> bool {
        self.report.durations.len() == self.report.connection_count
    }

    pub fn receive_frame(&mut self, now: Time, key: ClientKey, frame: &[u8]) {
        let Some(start_time @ &mut Some(started_at)) = self.start_times.get_mut(&key) else { return };
        match SubscriptionEvent::decode(frame) {
            Ok(SubscriptionEvent::Replayed(_)) => self.report.replayed_count += 1,
            Ok(SubscriptionEvent::HistoryUnavailable(_)) => self.report.history_unavailable_count += 1,
            Ok(SubscriptionEvent::Progress { is_replaying: false, .. }) => {
                *start_time = None;
                self.report.durations.push(now - started_at);
            }
            _ => {}
        }
    }
}

impl ResumptionReport {
    pub(super) fn from_hosts<'a>(hosts: impl Iterator<Item = &'a Resumptions>) -> Self {
        let mut total = Self::default();
        for Resumptions { report, .. } in hosts {
            total.connection_count += report.connection_count;
            total.replayed_count += report.replayed_count;
            total.history_unavailable_count += report.history_unavailable_count;
            total.slow_reader_count += report.slow_reader_count;
            total.durations.extend_from_slice(&report.durations);
        }
        total.durations.sort_unstable();
        total
    }
}

impl fmt::Display for ResumptionReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { connection_count, replayed_count, history_unavailable_count, slow_reader_count, durations } = self;
        let [median, max] =
            [durations.get(durations.len() / 2), durations.last()].map(|each| each.copied().unwrap_or_default());
        write!(
            formatter,
            "resumed: {} of {connection_count} are current, after a median of {median:.2?} and at most {max:.2?}; \
             {replayed_count} replayed, {history_unavailable_count} history_unavailable, {slow_reader_count} slow_reader",
            durations.len()
        )
    }
}
