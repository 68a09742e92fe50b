//! The views that remove ended connections, and the views after the drain.

use std::collections::HashSet;

use ordercast::{NoticeReason, ViewCause};

use super::Run;
use super::run::REMOVAL_TIMEOUT_MS;
use crate::history::{DAEMONS_GROUP, Ending, Fault};
use crate::monitor::compute_member_digest;
use crate::promise::{Violation, build_violation};
use crate::scenario::Action;

/// Whether faults have separated the majority of the ring or of the daemons from the rest for `removal_timeout`.
fn is_ring_cut_off(run: &Run, time_ms: u32) -> bool {
    const SLACK_MS: u32 = 500;
    let is_lasting = |fault: &&Fault| {
        let interval = fault.scheduled_ms + REMOVAL_TIMEOUT_MS - SLACK_MS..=fault.end_ms + SLACK_MS;
        !fault.action.is_degradation() && interval.contains(&time_ms)
    };
    let faults: Vec<_> = run.faults.iter().filter(is_lasting).collect();
    let member_count = faults.iter().filter(|fault| fault.is_ring_member).count() as u32;
    2 * member_count > run.scenario.ring_size || 2 * faults.len() as u32 > run.scenario.daemon_count
}

pub fn check_removals(run: &Run, violations: &mut Vec<Violation>) {
    let mut removed = HashSet::new();
    for (slot, view) in run.list_removals() {
        let time_ms = run.events[&slot].1;
        for (id, connection) in view.changed.iter().filter_map(|id| run.connections.get_key_value(id)) {
            let mut faults = run.list_daemon_faults(connection.daemon, connection.start_ms, u32::MAX - 1);
            // A failure or stop of the daemon can be ordered before the connection's own end.
            let is_cause_possible = match (view.cause, connection.ending) {
                (_, Some(Ending::Survived)) => false,
                (ViewCause::SlowReader, _) => connection.is_slow_reader,
                (ViewCause::Disconnect, Some(Ending::Notice(NoticeReason::SlowReader))) => false,
                (ViewCause::Disconnect, _) => true,
                // A ring that is cut off from most daemons removes them, although they have no fault of their own.
                (ViewCause::DaemonFailed, _) if is_ring_cut_off(run, time_ms) => true,
                (ViewCause::DaemonStopped, _) => faults.any(|fault| fault.action == Action::Stop),
                _ => faults.next().is_some(),
            };
            let problem = if !removed.insert((id, view.group)) {
                "a second time"
            } else if run.list_send_slots(*id).next_back().is_some_and(|last| last.1 > slot.1) {
                "before its last message"
            } else if !is_cause_possible {
                "with the wrong cause"
            } else {
                continue;
            };
            let ending = connection.ending;
            violations.push(build_violation!(Removal, "{slot:?} removes {id} ({ending:?}) {problem}: {view:?}"));
        }
    }
}

/// After the drain, each view lists exactly the open connections that have joined.
pub fn check_final_views(run: &Run, violations: &mut Vec<Violation>) {
    for ((_, group), memberships) in run.memberships.iter().filter(|((_, group), _)| *group != DAEMONS_GROUP) {
        let open: Vec<_> =
            memberships.iter().filter(|membership| run.get_last_position(membership) == u64::MAX).collect();
        let members: Vec<_> = open.iter().map(|membership| membership.connection).collect();
        let expected_digest = compute_member_digest(&members);
        if let Some(membership) = open.iter().find(|membership| membership.member_digest != expected_digest) {
            violations.push(build_violation!(
                Removal,
                "the last view of group {group} is not {members:?} for {membership:?}"
            ));
        }
    }
}
