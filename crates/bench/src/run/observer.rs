//! Follows the replicas and the cluster's events through the status of one daemon at a time.

use ordercast_daemon::admin::{Event, Role, State, StatusReport};
use ordercast_workload::targets::Replicas;

use crate::clock::{Clock, MILLISECOND_NS};
use crate::cluster::{LocalCluster, parse_daemon_name};
use crate::fault_record::FaultRecord;
use crate::host_result::EventLog;

/// The rounding of an event's time between two reports of one daemon.
const SAME_DAEMON_TOLERANCE_NS: u64 = 3 * MILLISECOND_NS;
/// How much later one undisturbed daemon may see an event than another.
const OTHER_DAEMON_TOLERANCE_NS: u64 = 500 * MILLISECOND_NS;
const MAX_ATTEMPT_COUNT: usize = 3;

#[derive(Default)]
pub struct Observer {
    pub log: EventLog,
    /// The process id and start time of the daemon that answered last.
    source: Option<(u32, u64)>,
    /// The events in `log` below this index came from other daemons.
    source_event_index: usize,
    /// The current daemon's events before this time are in `log` already.
    source_horizon_ns: u64,
    last_poll_ns: u64,
    /// Those that a daemon reported last, also without a quorum.
    replicas: Replicas,
}

impl Observer {
    /// Records new events. Returns the replicas, unless no daemon on this host can tell.
    pub fn poll_cluster(&mut self, cluster: &LocalCluster, clock: Clock, faults: &[FaultRecord]) -> Option<Replicas> {
        let get_fault_end_ns = |index: usize| {
            let records = faults.iter().filter(|record| record.get_daemon_indices().contains(&index));
            records.map(|record| record.end_ns.unwrap_or(u64::MAX)).max()
        };
        let mut indices = cluster.get_local_indices();
        indices.retain(|&index| get_fault_end_ns(index) != Some(u64::MAX));
        // A leaf is preferred, because answering delays the token or other daemons' messages.
        let get_roles = |index| [&self.replicas.ring, &self.replicas.followers].map(|each| each.contains(&index));
        indices.sort_by_cached_key(|&index| (get_fault_end_ns(index), get_roles(index), usize::MAX - index));
        let mut reports = indices.iter().take(MAX_ATTEMPT_COUNT).filter_map(|&index| cluster.query_status(index).ok());
        let Some(report) = reports.next() else {
            self.log.missed_poll_count += 1;
            return None;
        };
        self.record_events(&report, clock.read_ns());
        if !report.status.ring.is_empty() {
            let followers = report.status.daemons.iter().filter(|daemon| daemon.role == Role::Replica);
            self.replicas = Replicas {
                leader: report.status.ring.first().and_then(|name| parse_daemon_name(name)),
                ring: report.status.ring.iter().filter_map(|name| parse_daemon_name(name)).collect(),
                followers: followers.filter_map(|daemon| parse_daemon_name(&daemon.name)).collect(),
            };
        }
        (report.status.state == State::Active).then(|| self.replicas.clone())
    }

    pub fn get_last_replicas(&self) -> Option<Replicas> {
        (!self.replicas.ring.is_empty()).then(|| self.replicas.clone())
    }

    fn record_events(&mut self, report: &StatusReport, now_ns: u64) {
        let process_start_ns = match self.source {
            Some((process_id, start_ns)) if process_id == report.process_id => start_ns,
            _ => {
                self.source_event_index = self.log.events.len();
                self.source_horizon_ns = self.last_poll_ns.saturating_sub(OTHER_DAEMON_TOLERANCE_NS);
                self.source.insert((report.process_id, now_ns.saturating_sub(report.uptime_ms * MILLISECOND_NS))).1
            }
        };
        self.last_poll_ns = now_ns;
        let known_count = self.log.events.len();
        for recent in &report.recent_events {
            let time_ns = process_start_ns + report.uptime_ms.saturating_sub(recent.age_ms) * MILLISECOND_NS;
            let is_equal = |(index, (other_ns, other)): (usize, &(u64, Event))| {
                let tolerance_ns =
                    if index < self.source_event_index { OTHER_DAEMON_TOLERANCE_NS } else { SAME_DAEMON_TOLERANCE_NS };
                time_ns.abs_diff(*other_ns) <= tolerance_ns && *other == recent.event
            };
            if time_ns >= self.source_horizon_ns && !self.log.events[..known_count].iter().enumerate().any(is_equal) {
                self.log.events.push((time_ns, recent.event.clone()));
            }
        }
    }
}
