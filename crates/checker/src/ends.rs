//! Checks that each connection ended explicitly and for a cause (P6, P9.1, P10.2), and that removals name that cause.

use hashbrown::HashSet;
use ordercast_wire::event::{NoticeReason, ViewCause};

use crate::faults::FaultIndex;
use crate::history::{History, NEVER};
use crate::violation::Findings;
use crate::{End, FaultKind, Predicate, Summary};

pub(crate) fn check_ends(history: &History, faults: &FaultIndex, summary: &mut Summary, findings: &mut Findings) {
    let survivors = history.infos.iter().zip(&history.connections).filter(|(info, _)| info.is_survivor());
    let surviving_generations: HashSet<u32> = survivors.map(|(_, connection)| connection.generation).collect();
    summary.connection_count = history.infos.len() as u64;
    for (index, info) in history.infos.iter().enumerate() {
        let is_disconnect = !matches!(info.end, End::Drained | End::DrainTimeout | End::Closed);
        summary.survivor_count += u64::from(info.is_survivor());
        summary.disconnect_count += u64::from(is_disconnect);
        let has_generation_ended = !surviving_generations.contains(&history.connections[index].generation);
        if let Some((predicate, problem)) = find_end_problem(history, faults, index, has_generation_ended) {
            summary.unexpected_disconnect_count += u64::from(is_disconnect);
            findings.add_violation(predicate, &[info.connection_id], &[], || {
                format!("{info} ended with {:?} at {} ns, but {problem}", info.end, info.end_ns)
            });
        }
        check_removals(history, faults, index, findings);
    }
}

fn find_end_problem(
    history: &History,
    faults: &FaultIndex,
    index: usize,
    has_generation_ended: bool,
) -> Option<(Predicate, &'static str)> {
    let (info, daemon_key) = (&history.infos[index], history.connections[index].daemon_key);
    // A client can observe a fault before the fault's start is recorded.
    let lifetime = info.open_ns..info.end_ns.saturating_add(faults.scenario.recovery_timeout_ns);
    // Only a slow reader can learn of its end more than the documented 2 × `removal_timeout` after the cause.
    let max_delay_ns = if info.is_slow_reader { NEVER } else { faults.scenario.removal_timeout_ns.saturating_mul(2) };
    let cause_period = info.open_ns.max(info.end_ns.saturating_sub(max_delay_ns))..lifetime.end;
    let list_faults = || faults.list_faults(daemon_key, lifetime.clone());
    let has_fault = |kind| list_faults().any(|fault| fault.kind == kind && fault.end_ns >= info.open_ns);
    let has_long_outage = || faults.has_long_outage(daemon_key, cause_period.clone());
    let find_notice_problem = |reason| match reason {
        NoticeReason::SlowReader => (!info.is_slow_reader).then_some(("P6.4", "it was not a slow reader")),
        NoticeReason::ProtocolViolation => Some(("P6.4", "it sent only valid frames")),
        NoticeReason::DaemonStopped => (!has_fault(FaultKind::Stop)).then_some(("P6.4", "its daemon was not stopped")),
        NoticeReason::DaemonRemoved
            if [FaultKind::Restore, FaultKind::Divergence, FaultKind::PayloadLoss].into_iter().any(has_fault) =>
        {
            None
        }
        NoticeReason::DaemonRemoved | NoticeReason::NoQuorum => {
            if has_long_outage() || has_generation_ended && faults.may_lose_ring(cause_period.clone()) {
                None
            } else if list_faults().next().is_some() {
                Some(("P10.2", "its daemon returned within removal_timeout"))
            } else {
                Some(("P6.4", "no fault explains it"))
            }
        }
    };
    let connection = &history.connections[index];
    let has_started_replay = connection.subscriber.as_ref().is_some_and(|subscriber| subscriber.is_replaying());
    match info.end {
        End::Closed => None,
        End::Notice(NoticeReason::DaemonStopped | NoticeReason::DaemonRemoved | NoticeReason::NoQuorum)
            if has_started_replay =>
        {
            Some(("P6.1", "the end of its replay has discarded events, so the notice must be slow_reader"))
        }
        // It replaces one of these notices, which needs its own cause.
        End::Notice(NoticeReason::SlowReader) if !info.is_slow_reader && !connection.is_live() => {
            let has_cause = |reason| find_notice_problem(reason).is_none();
            (!has_cause(NoticeReason::DaemonStopped) && !has_cause(NoticeReason::DaemonRemoved))
                .then_some(("P6.4", "it was not a slow reader, and no fault explains the end of its replay"))
        }
        End::Notice(reason) => find_notice_problem(reason),
        End::Drained => {
            let (open_ns, clock_error_ns) = (info.open_ns, faults.scenario.clock_error_ns);
            let certain_lifetime =
                open_ns.saturating_add(clock_error_ns + 1)..info.end_ns.saturating_sub(clock_error_ns);
            let has_exited =
                list_faults().any(|fault| fault.ends_process() && certain_lifetime.contains(&fault.start_ns));
            has_exited.then_some(("P9.1", "its daemon crashed or stopped"))
        }
        End::DrainTimeout if list_faults().any(|fault| fault.end_ns == NEVER) => {
            Some(("P6.3", "it got no error although its daemon failed permanently"))
        }
        End::DrainTimeout => Some(("P10.4", "every open connection must reach the final marker")),
        End::InvalidFrame => Some(("P6.1", "a daemon must send only complete, valid frames")),
        End::ConnectionLost | End::DaemonSilent if has_fault(FaultKind::Kill) => None,
        End::ConnectionLost if has_fault(FaultKind::Restore) => None,
        End::ConnectionLost if info.is_slow_reader => Some(("P6.2", "a slow reader must get its notice")),
        End::ConnectionLost => Some(("P6.1", "it got no notice and its daemon did not crash")),
        End::DaemonSilent => {
            (!has_fault(FaultKind::Pause) || !has_long_outage()).then_some(("P6.4", "its daemon had no long pause"))
        }
    }
}

/// Checks the cause of each view that removes the connection without a request (P8.5).
fn check_removals(history: &History, faults: &FaultIndex, index: usize, findings: &mut Findings) {
    let (info, connection) = (&history.infos[index], &history.connections[index]);
    for view in connection.changing_views.iter().map(|&view_index| &history.views[view_index]) {
        let period = info.open_ns..view.first_receive_ns.saturating_add(faults.scenario.recovery_timeout_ns);
        let mut own_faults = faults.list_faults(connection.daemon_key, period.clone());
        let is_valid = match view.cause {
            ViewCause::Join | ViewCause::Leave | ViewCause::Suspended | ViewCause::Resumed => true,
            // A survivor closes its connection after the drain.
            _ if info.is_survivor() => view.cause == ViewCause::Disconnect && view.position >= connection.end_position,
            ViewCause::Disconnect => {
                !matches!(info.end, End::Notice(NoticeReason::SlowReader)) && (info.end != End::ConnectionLost)
            }
            ViewCause::SlowReader => info.is_slow_reader || info.end == End::Notice(NoticeReason::SlowReader),
            ViewCause::DaemonStopped => own_faults.any(|fault| fault.kind == FaultKind::Stop),
            ViewCause::DaemonFailed => own_faults.next().is_some() || faults.has_overrun(period),
        };
        if !is_valid {
            findings.add_violation("P8.5", &[info.connection_id, view.receiver_id], &[], || {
                format!("{} removes {info}, which ended with {:?}", history.describe_view(view), info.end)
            });
        }
    }
}
