//! The exit status of a graceful stop, and the deliveries before a stop of every daemon.

use ordercast::NoticeReason;

use super::Run;
use super::failures::may_lack_quorum;
use super::run::REMOVAL_TIMEOUT_MS;
use crate::history::Ending;
use crate::promise::{Violation, build_violation};
use crate::scenario::Action;

/// Returns the scheduled start of a stop of every daemon, if no other fault was in force up to twice `removal_timeout`
/// before `time_ms`.
pub fn find_cluster_stop(run: &Run, time_ms: u32) -> Option<u32> {
    let faults = run.list_all_faults();
    let recent: Vec<_> = faults
        .filter(|fault| fault.scheduled_ms <= time_ms && fault.end_ms + 2 * REMOVAL_TIMEOUT_MS >= time_ms)
        .collect();
    let start_ms = recent.first()?.scheduled_ms;
    let is_one_stop = recent.iter().all(|fault| fault.action == Action::Stop && fault.scheduled_ms == start_ms);
    (is_one_stop && recent.len() as u32 == run.scenario.daemon_count).then_some(start_ms)
}

pub fn check_stops(run: &Run, violations: &mut Vec<Violation>) {
    for &(daemon, time_ms) in
        run.failed_stops.iter().filter(|&&(daemon, time_ms)| !may_lack_quorum(run, daemon, time_ms))
    {
        violations.push(build_violation!(DaemonExit, "daemon {daemon} failed its stop at {time_ms} ms, with a quorum"));
    }
    let error_ms = run.scenario.clock_error_ms;
    for (&sender, connection) in &run.connections {
        let (Some(stop_ms), Some(generation)) = (find_cluster_stop(run, connection.end_ms), connection.generation)
        else {
            continue;
        };
        for (id, send) in
            run.list_sends(sender).filter(|(_, send)| send.is_accepted && send.time_ms + error_ms < stop_ms)
        {
            let position = run.deliveries.get(id).map_or(u64::MAX, |delivered| delivered.slot.1);
            let mut memberships =
                send.groups.iter().flat_map(|&group| run.memberships.get(&(generation, group))).flatten();
            let missed = memberships.find(|membership| {
                let recipient = &run.connections[&membership.connection];
                recipient.ending == Some(Ending::Notice(NoticeReason::DaemonStopped))
                    && recipient.end_ms >= stop_ms
                    && membership.join_ms + error_ms < send.time_ms
                    && membership.leave_position.is_none()
                    && recipient.last_position < position
            });
            if let Some(missed) = missed {
                violations
                    .push(build_violation!(NoLoss, "{id:?}, {send:?}, did not reach {missed:?} before its notice"));
            }
        }
    }
}
