//! Describes a run's faults to the checker, which requires that one of them explains each disconnect (P6.4).

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use ordercast_checker::{FaultKind, RetentionOverflow};
use ordercast_core::Time;
use ordercast_core::status::{Event, ReformationReason, RemovalReason, Role, State};

use crate::cluster::HostState;
use crate::faults::FaultRecord;
use crate::{Cluster, Fault, HostIndex, Impairment, LinkRule, get_host_name, parse_host_name};

/// The target for 400 daemons. See `journal/cold-start.md`.
const MAX_COLD_START_DURATION: Duration = Duration::from_secs(5);
/// In suspicion timeouts: how long the exclusion of a failed member may take. It is below every `removal_timeout`, so one
/// slow exclusion excuses no notice.
const MAX_EXCLUSION_TIMEOUT_COUNT: u32 = 7;
/// The sum of a mild fault's loss probabilities over its hosts.
const MAX_MILD_LOSS: f64 = 0.15;

/// More failures at one time than the ring of that time tolerates, which is less while it is incomplete.
pub(crate) struct Stall {
    /// Each failed member whose process still exists, and the indexes of its faults. A restarted daemon is no voter.
    returning_members: Vec<(Option<HostIndex>, Vec<usize>)>,
    /// How many must return until the ring tolerates the remaining failures.
    required_count: usize,
}

impl Cluster {
    /// Evaluates the latest fault against `ring`, which is empty if no daemon was active.
    pub(crate) fn find_stall(&self, ring: &[HostIndex]) -> Option<Stall> {
        if ring.is_empty() {
            return Some(Stall { returning_members: vec![(None, vec![self.faults.len() - 1])], required_count: 1 });
        }
        // The ring keeps working until every daemon has drained.
        if matches!(&self.faults.last()?.fault, Fault::Stop(hosts) if hosts.len() == self.hosts.len()) {
            return None;
        }
        let (mut returning_members, mut lost_count) = (Vec::new(), 0);
        for &host in ring {
            let records = self.faults.iter().enumerate().filter(|(_, record)| {
                record.hosts.contains(&host) && !record.is_mild(self.parameters.settings.suspicion_timeout)
            });
            // The ring still lists the previous incarnation of a daemon that has restarted.
            let state = self.get_node(host).map(|node| node.get_state());
            let is_ending = records.clone().any(|(_, record)| {
                record.fault.ends_process() && (record.end.is_none() || state == Some(State::Searching))
            });
            let other_faults = records.filter(|(_, record)| record.end.is_none() && !record.fault.ends_process());
            let indexes = Vec::from_iter(other_faults.map(|(index, _)| index));
            // A daemon that is paused or cut off during its graceful stop still votes when it returns.
            if is_ending && (indexes.is_empty() || state != Some(State::Stopping)) {
                lost_count += 1;
            } else if !indexes.is_empty() {
                returning_members.push((Some(host), indexes));
            }
        }
        let tolerated_count =
            ((ring.len().max(self.compute_min_ring_length()) - 1) / 2).min(self.parameters.settings.commit_copies - 1);
        let excess_count = (lost_count + returning_members.len()).saturating_sub(tolerated_count);
        (excess_count > 0).then_some(Stall { returning_members, required_count: excess_count })
    }

    /// A power loss also discards its hosts' datagrams. If no survivor knows their last decision, the ring before that
    /// must decide again, so the latest fault counts against it too.
    pub(crate) fn find_stall_of_previous_ring(&self) -> Option<Stall> {
        let ring = matches!(self.faults.last()?.fault, Fault::PowerLoss(_)).then(|| self.list_ring_members())?;
        self.find_stall(&ring)
    }

    /// Returns the length of the generation's longest ring, less one for each host with a fault before the latest one. A ring
    /// that has shrunk further must still tolerate what that one does. A change of `hosts` explains any length.
    fn compute_min_ring_length(&self) -> usize {
        let is_founding =
            |event: &Event| matches!(event, Event::Reformation { reason: ReformationReason::Founding, .. });
        let founding = self.events.iter().rfind(|reported| is_founding(&reported.event));
        let Some(founding) = founding.filter(|_| !self.has_reloaded_hosts) else { return 0 };
        let earlier_faults = &self.faults[..self.faults.len() - 1];
        let faulty_hosts = BTreeSet::from_iter(earlier_faults.iter().flat_map(|record| &record.hosts));
        let lengths =
            earlier_faults.iter().filter(|record| record.start > founding.time).map(|record| record.ring_length);
        lengths.max().unwrap_or(0).saturating_sub(faulty_hosts.len())
    }

    /// Returns a generation that cannot continue after `fault`, which is about to be injected.
    pub(crate) fn find_lost_generation(&self, fault: &Fault) -> Option<u64> {
        let (Fault::Crash(hosts) | Fault::PowerLoss(hosts)) = fault else { return None };
        let mut nodes = hosts.iter().filter_map(|&host| self.get_node(host));
        let status =
            nodes.find(|node| (node.get_role(), node.get_state()) == (Role::RingMember, State::Active))?.get_status();
        let lost_count = status.ring.iter().filter(|name| hosts.contains(&parse_host_name(name))).count();
        status.generation.filter(|_| 2 * lost_count >= status.ring.len())
    }

    /// Returns the hosts that waited a `removal_timeout` for the generation lost with `record`, and when the first left
    /// it, if an earlier generation has survived the run and had no quorum without them.
    fn find_waiting_majority(&self, record: &FaultRecord) -> Option<(Vec<HostIndex>, Time)> {
        let (generation, settings) = (record.lost_generation?, &self.parameters.settings);
        let deadline = record.start + settings.removal_timeout + settings.suspicion_timeout;
        let mut abandonments = self.events.iter().filter(|reported| {
            reported.event == Event::GenerationAbandoned { generation, was_removed: false }
                && reported.host < self.parameters.configured_host_count
                && reported.time >= record.start
        });
        let hosts = Vec::from_iter(BTreeSet::from_iter(abandonments.clone().map(|reported| reported.host)));
        let has_ended = self.iterate_nodes().all(|node| node.get_status().generation != Some(generation));
        let earlier_events = self.events.iter().filter(|reported| reported.time < record.start);
        let has_survivor = self
            .iterate_nodes()
            .filter_map(|node| node.get_status().generation)
            .any(|generation| earlier_events.clone().any(|reported| reported.event == Event::Admission { generation }));
        let blocks_quorum = 2 * hosts.len() >= self.parameters.configured_host_count;
        let first =
            abandonments.next().filter(|first| first.time < deadline && has_ended && has_survivor && blocks_quorum)?;
        Some((hosts, first.time))
    }

    /// Returns when enough voters had returned, or all that could. `index` is the fault that began the stall.
    fn compute_stall_end(&self, index: usize, stall: &Stall) -> Option<Time> {
        let start = self.faults[index].start;
        let get_fault_end = |&other_index: &usize| match self.faults[other_index] {
            // A member that was slow before has not stopped voting.
            FaultRecord { fault: Fault::SlowCpu(..), .. } if other_index != index => start,
            FaultRecord { end, .. } => end.unwrap_or(Time::NEVER),
        };
        let get_return_time = |indexes: &[usize]| indexes.iter().map(get_fault_end).fold(start, Time::max);
        let return_times = stall.returning_members.iter().map(|(host, indexes)| (*host, get_return_time(indexes)));
        let period = start..=return_times.clone().map(|(_, time)| time).max().unwrap_or(start);
        // A member that the ring has excluded meanwhile returns as a leaf.
        let voters = return_times.filter(|(host, _)| host.is_none_or(|host| !self.was_excluded(host, &period)));
        let mut return_times = Vec::from_iter(voters.map(|(_, time)| time));
        return_times.sort_unstable();
        let end = return_times.into_iter().take(stall.required_count).next_back().unwrap_or(start);
        (end != Time::NEVER).then_some(end)
    }

    fn was_excluded(&self, host: HostIndex, period: &RangeInclusive<Time>) -> bool {
        let name = get_host_name(host);
        let mut events = self.events.iter().filter(|reported| period.contains(&reported.time));
        events.any(|reported| matches!(&reported.event, Event::Reformation { removed, .. } if removed.contains(&name)))
    }

    /// Returns the time of the first quorum, if that is within its limit but too late for clients that connected at once.
    fn find_long_cold_start(&self) -> Option<Time> {
        let quorum =
            self.events.iter().find(|reported| matches!(reported.event, Event::QuorumChange { has_quorum: true }))?;
        let exempt_durations = self.parameters.settings.removal_timeout..MAX_COLD_START_DURATION;
        exempt_durations.contains(&(quorum.time - Time(0))).then_some(quorum.time)
    }

    /// Whether failed ring members were being excluded during all of `start..end`. No daemon is admitted meanwhile.
    fn is_token_stopped_throughout(&self, start: Time, end: Time) -> bool {
        // The faults are in the order of their starts.
        let exclusions = self.faults.iter().filter_map(|record| Some((record.start, self.find_exclusion(record)?)));
        exclusions.fold(start, |time, (from, until)| if from <= time { time.max(until) } else { time }) >= end
    }

    /// Returns when a token timeout excluded a host of `record`, if that was within [`MAX_EXCLUSION_TIMEOUT_COUNT`].
    fn find_exclusion(&self, record: &FaultRecord) -> Option<Time> {
        let deadline = record.start + MAX_EXCLUSION_TIMEOUT_COUNT * self.parameters.settings.suspicion_timeout;
        let mut events = self.events.iter().filter(|reported| (record.start..deadline).contains(&reported.time));
        events.find_map(|reported| match &reported.event {
            Event::Reformation { reason: ReformationReason::TokenTimeout, removed, .. } => {
                removed.iter().any(|name| record.hosts.contains(&parse_host_name(name))).then_some(reported.time)
            }
            _ => None,
        })
    }

    /// Returns when `host` left a generation that had been replaced before its pause ended at `resumed_at`. A daemon does not
    /// count its own pause, so it first waits a whole `removal_timeout` for that generation.
    fn find_late_abandonment(&self, host: HostIndex, resumed_at: Time) -> Option<Time> {
        let settings = &self.parameters.settings;
        let period = resumed_at..resumed_at + settings.removal_timeout + settings.suspicion_timeout;
        let (abandoned_at, generation) = self.events.iter().find_map(|reported| match reported.event {
            Event::GenerationAbandoned { generation, was_removed: false }
                if reported.host == host && period.contains(&reported.time) =>
            {
                Some((reported.time, generation))
            }
            _ => None,
        })?;
        let mut earlier_events = self.events.iter().filter(|reported| reported.time < resumed_at);
        let abandonment = Event::GenerationAbandoned { generation, was_removed: false };
        let has_successor = earlier_events.any(|reported| reported.event == abandonment)
            && earlier_events.any(|reported| {
                matches!(reported.event, Event::Reformation { reason: ReformationReason::Founding, .. })
            });
        has_successor.then_some(abandoned_at)
    }

    /// Whether another fault, which is not mild, was active between the start of the fault `index` and `until`.
    fn has_further_fault(&self, index: usize, until: Time) -> bool {
        self.faults.iter().enumerate().any(|(other_index, other)| {
            other_index != index
                && !other.is_mild(self.parameters.settings.suspicion_timeout)
                && other.start < until
                && other.end.is_none_or(|end| end >= self.faults[index].start)
        })
    }

    /// Returns each report of a removal for the retention limit.
    pub(crate) fn export_retention_overflows(&self) -> Vec<RetentionOverflow> {
        let overflows = self.events.iter().filter_map(|reported| match &reported.event {
            Event::Removal { daemon, reason: RemovalReason::RetentionLimit } => Some(RetentionOverflow {
                daemon_names: vec![daemon.clone()],
                period_ns: reported.time.0..reported.time.0,
            }),
            _ => None,
        });
        overflows.collect()
    }

    /// Returns the faults in the checker's terms.
    pub(crate) fn export_faults(&self) -> Vec<ordercast_checker::Fault> {
        let mut faults = Vec::new();
        let mut add_fault = |kind, hosts: &[HostIndex], start: Time, end: Option<Time>| {
            let daemon_names = hosts.iter().copied().map(get_host_name).collect();
            faults.push(ordercast_checker::Fault {
                kind,
                daemon_names,
                start_ns: start.0,
                end_ns: end.map(|end| end.0),
            });
        };
        for (host, HostState { start_times, .. }) in self.hosts.iter().enumerate() {
            if start_times.first() != Some(&Time(0)) {
                add_fault(FaultKind::Degraded, &[host], Time(0), start_times.first().copied());
            }
            for &start in start_times {
                let end = start + self.parameters.settings.removal_timeout;
                if self.is_token_stopped_throughout(start, end) {
                    add_fault(FaultKind::Degraded, &[host], start, Some(end));
                }
            }
        }
        if let Some(end) = self.find_long_cold_start() {
            add_fault(FaultKind::Degraded, &Vec::from_iter(0..self.hosts.len()), Time(0), Some(end));
        }
        // A ring member is replaced before its removal.
        for (host, requested_at) in [&self.list_payload_removals()[..], &self.payload_losses.timeouts].concat() {
            add_fault(
                FaultKind::PayloadLoss,
                &[host],
                requested_at,
                Some(requested_at + self.parameters.settings.removal_timeout),
            );
        }
        for (index, record) in self.faults.iter().enumerate() {
            let kind = match record.fault {
                _ if record.is_restore => FaultKind::Restore,
                _ if record.is_divergence => FaultKind::Divergence,
                _ if record.is_mild(self.parameters.settings.suspicion_timeout) => FaultKind::MildlyDegraded,
                Fault::Pause(_) => FaultKind::Pause,
                Fault::Crash(_) | Fault::PowerLoss(_) => FaultKind::Kill,
                Fault::Stop(_) => FaultKind::Stop,
                Fault::Partition(_) => FaultKind::Partition,
                Fault::SlowCpu(..) | Fault::Links(_) => FaultKind::Degraded,
                Fault::Noise(_) | Fault::SlowLink(..) | Fault::Stalls(..) => continue,
            };
            add_fault(kind, &record.hosts, record.start, record.end);
            if let (Fault::Pause(hosts), Some(end)) = (&record.fault, record.end) {
                for &host in hosts {
                    if let Some(abandoned_at) = self.find_late_abandonment(host, end) {
                        add_fault(FaultKind::Degraded, &[host], end, Some(abandoned_at));
                    }
                }
            }
            if let (Fault::Stop(hosts), Some(end)) = (&record.fault, record.end) {
                // The record ends when the schedule allows the restart, which further faults can delay beyond any timeout.
                for &host in hosts {
                    let restart = self.hosts[host].start_times.iter().copied().find(|&time| time >= end);
                    let is_late = |&time: &Time| time - end > self.parameters.settings.removal_timeout;
                    if let Some(time) = restart.filter(is_late).filter(|&time| self.has_further_fault(index, time)) {
                        add_fault(FaultKind::Stop, &[host], time, Some(time));
                    }
                }
            }
            if let Some((hosts, end)) = self.find_waiting_majority(record) {
                add_fault(FaultKind::Degraded, &hosts, record.start, Some(end));
            }
            if let Some(stall) = &record.stall {
                let end = self.compute_stall_end(index, stall);
                add_fault(FaultKind::Degraded, &Vec::from_iter(0..self.hosts.len()), record.start, end);
            }
        }
        faults
    }
}

impl FaultRecord {
    /// Whether the fault only duplicates datagrams, loses few, or delays a rotation by a quarter of `suspicion_timeout` at most.
    fn is_mild(&self, suspicion_timeout: Duration) -> bool {
        let is_short = |delay: Duration| 4 * self.hosts.len() as u32 * delay <= suspicion_timeout;
        let is_mild_rule = |rule: &LinkRule| match rule.impairment {
            Impairment::Duplication { .. } => true,
            Impairment::Loss(probability) => probability * self.hosts.len() as f64 <= MAX_MILD_LOSS,
            Impairment::Delay { max, .. } => is_short(max),
            Impairment::BurstLoss { .. }
            | Impairment::RateLimit { .. }
            | Impairment::BatchRateLimit { .. }
            | Impairment::Policer { .. } => false,
            Impairment::IdlePathDelay { delay, .. } => is_short(delay),
        };
        match &self.fault {
            Fault::SlowCpu(_, iteration_time) => is_short(4 * *iteration_time),
            Fault::Links(rules) => rules.iter().all(is_mild_rule),
            _ => false,
        }
    }
}

impl Fault {
    fn ends_process(&self) -> bool {
        matches!(self, Self::Crash(_) | Self::PowerLoss(_) | Self::Stop(_))
    }
}
