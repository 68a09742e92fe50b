//! What the clients saw, against the faults.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use ordercast::NoticeReason;

use super::Run;
use super::run::{Connection, REMOVAL_TIMEOUT_MS};
use super::stops::find_cluster_stop;
use crate::history::{Ending, Fault};
use crate::promise::{Violation, build_violation};
use crate::scenario::Action;

/// This long after the last fault, every connection and send is accepted, and completes within the same time.
pub const LIVENESS_TIMEOUT_MS: u32 = 3000;
/// This long after its start, the degradation of one daemon no longer affects the others.
pub const CONTAINMENT_TIMEOUT_MS: u32 = 1000;
/// The documented 13 s for a silent daemon, and 2 s for the agent's polling.
const REPORT_TIMEOUT_MS: u32 = 15_000;
/// A daemon that has had no fault for this long has resumed, so its next fault starts a new `removal_timeout`.
const RESUMPTION_TIMEOUT_MS: u32 = 2000;
/// How much earlier than `removal_timeout` a fault can end and still cause a removal.
const REMOVAL_MARGIN_MS: u32 = 1000;

/// Whether faults without a resumption between them have cut `daemon` off for `removal_timeout`, recently and by `time_ms`.
fn has_long_isolation(run: &Run, daemon: u32, time_ms: u32) -> bool {
    let faults = run.list_daemon_faults(daemon, time_ms.saturating_sub(REPORT_TIMEOUT_MS), time_ms);
    let isolating =
        faults.filter(|fault| !matches!(fault.action, Action::Kill | Action::Stop) && !fault.action.is_degradation());
    let intervals: BTreeSet<_> = isolating.map(|fault| (fault.scheduled_ms, fault.end_ms.min(time_ms))).collect();
    let mut merged = intervals.first().copied().unwrap_or_default();
    intervals.into_iter().any(|(start_ms, end_ms)| {
        let has_resumed = start_ms > merged.1 + RESUMPTION_TIMEOUT_MS;
        merged = if has_resumed { (start_ms, end_ms) } else { (merged.0, merged.1.max(end_ms)) };
        merged.1 + REMOVAL_MARGIN_MS >= merged.0 + REMOVAL_TIMEOUT_MS
    })
}

/// Whether `daemon` can have been without a quorum for `removal_timeout` at `time_ms`.
pub fn may_lack_quorum(run: &Run, daemon: u32, time_ms: u32) -> bool {
    // The generation outlasts a short outage in which every daemon keeps its state.
    let may_end_generation = |fault: &Fault| {
        let is_recent = fault.scheduled_ms <= time_ms
            && run.has_outage(fault.scheduled_ms, fault.end_ms)
            && fault.end_ms + 2 * REPORT_TIMEOUT_MS >= time_ms;
        is_recent
            && (matches!(fault.action, Action::Kill | Action::Stop) || has_long_isolation(run, fault.daemon, time_ms))
    };
    has_long_isolation(run, daemon, time_ms)
        || (run.has_outage(time_ms, time_ms)
            && run.list_all_faults().any(may_end_generation)
            && find_cluster_stop(run, time_ms).is_none())
}

fn is_ending_explained(run: &Run, connection: &Connection, ending: Ending) -> bool {
    let faults = || {
        run.list_daemon_faults(
            connection.daemon,
            connection.end_ms.saturating_sub(REPORT_TIMEOUT_MS),
            connection.end_ms,
        )
    };
    match ending {
        Ending::Survived | Ending::Closed => true,
        Ending::Notice(NoticeReason::SlowReader) => connection.is_slow_reader,
        Ending::Notice(NoticeReason::DaemonStopped) => faults().any(|fault| fault.action == Action::Stop),
        Ending::DaemonLost => faults().any(|fault| fault.action == Action::Kill),
        Ending::Notice(NoticeReason::DaemonRemoved | NoticeReason::NoQuorum) | Ending::DaemonSilent => {
            may_lack_quorum(run, connection.daemon, connection.end_ms)
        }
        Ending::Notice(NoticeReason::ProtocolViolation) | Ending::LibraryError => false,
    }
}

/// Every disconnect has a cause, and every lasting failure of a daemon ends its connections.
pub fn check_endings(run: &Run, violations: &mut Vec<Violation>) {
    for (id, connection) in &run.connections {
        let Connection { daemon, start_ms, end_ms, ending, .. } = *connection;
        let description = || {
            format!("connection {id} on daemon {daemon}, open from {start_ms} to {end_ms} ms, ended with {ending:?}")
        };
        if ending.is_some_and(|ending| !is_ending_explained(run, connection, ending)) {
            violations.push(build_violation!(DisconnectCause, "{}", description()));
        }
        let mut faults = run.faults.iter().filter(|fault| fault.daemon == daemon && start_ms < fault.scheduled_ms);
        let unreported = faults.find(|fault| match fault.action {
            Action::Kill | Action::Stop => {
                end_ms > fault.start_ms + REPORT_TIMEOUT_MS || ending == Some(Ending::Survived)
            }
            action if action.is_degradation() => false,
            _ => end_ms.min(fault.end_ms) > fault.start_ms + REPORT_TIMEOUT_MS && run.is_complete(fault),
        });
        if let Some(fault) = unreported {
            violations.push(build_violation!(FailureIsReported, "{}, despite {fault:?}", description()));
        }
    }
}

/// Checks the messages that are both sent and delivered while a daemon is certainly cut off.
pub fn check_isolated_daemons(run: &Run, violations: &mut Vec<Violation>) {
    let mut messages: Vec<_> =
        run.sends.iter().filter_map(|(id, send)| Some((id, send, run.deliveries.get(id)?))).collect();
    messages.sort_by_key(|(_, send, _)| send.time_ms);
    let error_ms = run.scenario.clock_error_ms;
    for fault in run
        .faults
        .iter()
        .filter(|fault| fault.action != Action::Stop && !fault.action.is_degradation() && run.is_complete(fault))
    {
        // The targets of a partition reach each other, so it is complete only while it is in force on all of them.
        let parts = || run.faults.iter().filter(|other| other.scheduled_ms == fault.scheduled_ms);
        let start_ms = parts().map(|part| part.start_ms).max().unwrap_or(0) + error_ms;
        let end_ms = parts().map(|part| part.end_ms).min().unwrap_or(0).saturating_sub(error_ms);
        let is_minority = 2 * (parts().count() as u32) < run.scenario.daemon_count && !run.has_outage(start_ms, end_ms);
        let first_index = messages.partition_point(|(_, send, _)| send.time_ms <= start_ms);
        for (id, send, delivered) in messages[first_index..].iter().take_while(|(_, send, _)| send.time_ms < end_ms) {
            if run.events[&delivered.slot].1 >= end_ms {
                continue;
            }
            let (generation, position) = delivered.slot;
            let mut states =
                run.daemon_states.range((generation, fault.daemon, 0)..(generation, fault.daemon, position));
            if send.is_safe
                && fault.action != Action::DropOutbound
                && states.next_back().is_some_and(|(_, &is_active)| is_active)
            {
                violations.push(build_violation!(
                    SafeDelivery,
                    "{id:?} at {:?} did not wait for {fault:?}",
                    delivered.slot
                ));
            }
            let is_target = |connection| run.connections[&connection].daemon == fault.daemon;
            let has_left = fault.action != Action::DropInbound && is_target(id.sender);
            let has_entered = fault.action != Action::DropOutbound
                && delivered.recipients.iter().any(|&(recipient, time_ms)| time_ms < end_ms && is_target(recipient));
            if is_minority && (has_left || has_entered) {
                violations.push(build_violation!(MinorityIsSilent, "{id:?}, {send:?}, was delivered during {fault:?}"));
            }
        }
    }
}

pub fn check_liveness(run: &Run, violations: &mut Vec<Violation>) {
    let fault_intervals = run.list_all_faults().map(|fault| (fault.scheduled_ms, fault.end_ms));
    let intervals: BTreeSet<_> = fault_intervals.chain(run.outages.iter().copied()).collect();
    let is_undisturbed = |start_ms: u32, end_ms: u32| {
        intervals.iter().all(|interval| interval.0 > end_ms || interval.1 + LIVENESS_TIMEOUT_MS < start_ms)
    };
    for (time_ms, totals) in &run.totals {
        if totals.refused_count > 0 && is_undisturbed(time_ms.saturating_sub(1000), *time_ms) {
            violations.push(build_violation!(
                Liveness,
                "{} refusals in the second before {time_ms} ms",
                totals.refused_count
            ));
        }
    }
    let mut previous_end_ms = HashMap::new();
    for (_, connection) in run.sort_connections() {
        let Connection { client, start_ms, end_ms, .. } = *connection;
        let Some(closed_ms) = previous_end_ms.insert(client, end_ms) else { continue };
        // A name is free once its disconnect is ordered, which waits behind the initial joins of all clients.
        let first_ms = closed_ms.max(run.scenario.get_load_start_ms());
        let mut attempt_times_ms = (first_ms..start_ms.saturating_sub(LIVENESS_TIMEOUT_MS)).step_by(100);
        if attempt_times_ms.any(|time_ms| is_undisturbed(time_ms, time_ms + LIVENESS_TIMEOUT_MS)) {
            violations.push(build_violation!(
                Liveness,
                "client {client} had no connection from {closed_ms} to {start_ms} ms"
            ));
        }
    }
    for (id, send) in &run.sends {
        let deadline_ms = send.time_ms + LIVENESS_TIMEOUT_MS;
        let mut recipients = run.deliveries.get(id).into_iter().flat_map(|delivered| &delivered.recipients);
        let late = recipients
            .find(|(recipient, time_ms)| *time_ms > deadline_ms && !run.connections[recipient].is_slow_reader);
        if let Some((recipient, time_ms)) = late.filter(|_| is_undisturbed(send.time_ms, deadline_ms)) {
            violations.push(build_violation!(Liveness, "{id:?}, {send:?}, reached {recipient} at {time_ms} ms"));
        }
    }
}

/// The consequences of one fault, from its start until 1.5 s after its end.
#[derive(Debug)]
pub struct Consequences {
    pub suspended_daemons: Vec<u32>,
    pub reformation_count: u64,
    /// Whether no other fault was in force in that interval, or had just ended.
    pub is_alone: bool,
}

impl Run {
    /// Returns the parts of each fault, external ones included, by its scheduled start.
    pub fn group_faults(&self) -> BTreeMap<u32, Vec<&Fault>> {
        let mut faults: BTreeMap<_, Vec<_>> = BTreeMap::new();
        self.list_all_faults().for_each(|fault| faults.entry(fault.scheduled_ms).or_default().push(fault));
        faults
    }

    pub fn find_consequences(&self, fault: &Fault) -> Consequences {
        let interval = fault.scheduled_ms.saturating_sub(self.scenario.clock_error_ms)..fault.end_ms + 1500;
        let suspensions = self.suspensions.iter().filter(|(_, time_ms)| interval.contains(time_ms));
        let epochs: Vec<_> = self.ring_epochs.iter().collect();
        let changes = epochs.windows(2).filter(|pair| pair[0].0.0 == pair[1].0.0 && interval.contains(pair[1].1));
        let mut others = self.list_all_faults().filter(|other| other.scheduled_ms != fault.scheduled_ms);
        Consequences {
            suspended_daemons: suspensions.map(|(&(_, daemon), _)| daemon).collect(),
            reformation_count: changes.map(|pair| pair[1].0.1 - pair[0].0.1).sum(),
            is_alone: others.all(|other| other.scheduled_ms > interval.end || other.end_ms + 1500 < interval.start)
                && !self.has_outage(interval.start, interval.end),
        }
    }
}

/// A pause of one daemon suspends only that daemon, once, and causes at most two reformations, or none for a leaf.
pub fn check_pauses(run: &Run, violations: &mut Vec<Violation>) {
    for parts in run.group_faults().values() {
        let [fault @ Fault { action: Action::Pause, .. }] = parts[..] else { continue };
        let consequences = run.find_consequences(fault);
        let is_contained = [&[][..], &[fault.daemon]].contains(&&consequences.suspended_daemons[..])
            && consequences.reformation_count <= if fault.is_ring_member { 2 } else { 0 };
        if consequences.is_alone && !is_contained {
            violations.push(build_violation!(PauseIsContained, "{fault:?} caused {consequences:?}"));
        }
    }
}

/// From [`CONTAINMENT_TIMEOUT_MS`] into the degradation of one daemon, the others' sends are accepted, and reach the
/// others within the same time.
pub fn check_degradations(run: &Run, violations: &mut Vec<Violation>) {
    for parts in run.group_faults().values() {
        let [fault] = parts[..] else { continue };
        if !fault.action.is_degradation() || !run.find_consequences(fault).is_alone {
            continue;
        }
        let interval = fault.start_ms + CONTAINMENT_TIMEOUT_MS..fault.end_ms;
        let is_other = |id: &u64| run.connections[id].daemon != fault.daemon && !run.connections[id].is_slow_reader;
        let sends = run.sends.iter().filter(|(id, send)| interval.contains(&send.time_ms) && is_other(&id.sender));
        let mut affected = sends.filter(|(id, send)| {
            let mut recipients = run.deliveries.get(id).into_iter().flat_map(|delivered| &delivered.recipients);
            !send.is_accepted
                || recipients.any(|(id, time_ms)| *time_ms > send.time_ms + CONTAINMENT_TIMEOUT_MS && is_other(id))
        });
        if let Some((id, send)) = affected.next() {
            let further_count = affected.count();
            violations.push(build_violation!(
                DegradationIsContained,
                "{id:?}, {send:?}, and {further_count} further sends were refused or late during {fault:?}"
            ));
        }
    }
}
