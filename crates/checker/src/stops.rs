//! Checks that a graceful stop of every daemon loses nothing (P4.6), although no recipient survives it.

use ordercast_wire::event::{NoticeReason, ViewCause};

use crate::faults::{FaultEntry, FaultIndex, has_overlap};
use crate::history::{ConnectionInfo, History};
use crate::memberships::{Interval, Memberships};
use crate::violation::Findings;
use crate::{Analysis, End, FaultKind};

impl Analysis {
    /// Returns the cause of a view that has removed the connection without its request, if anybody has received one.
    pub fn find_removal_cause(&self, connection_index: usize) -> Option<ViewCause> {
        let views = self.history.connections[connection_index].changing_views.iter();
        let mut causes = views.map(|&view_index| self.history.views[view_index].cause);
        causes.find(|&cause| cause.is_removal() && cause != ViewCause::Leave)
    }
}

/// Returns the stop of every daemon that began while the connection was open, unless another fault can affect it.
fn find_cluster_stop<'a>(faults: &'a FaultIndex, info: &ConnectionInfo) -> Option<&'a FaultEntry> {
    let scenario = faults.scenario;
    let stop = faults.entries.iter().find(|fault| {
        fault.kind == FaultKind::Stop
            && fault.daemon_keys.len() == scenario.daemon_count
            && (info.open_ns..=info.end_ns).contains(&fault.start_ns)
    })?;
    let period = stop.start_ns.saturating_sub(scenario.removal_timeout_ns.saturating_mul(2))..info.end_ns;
    (faults.entries.iter().filter(|fault| has_overlap(&fault.impact, &period)).count() == 1).then_some(stop)
}

pub(crate) fn check_cluster_stops(
    history: &History,
    memberships: &Memberships,
    faults: &FaultIndex,
    findings: &mut Findings,
) {
    let clock_error_ns = faults.scenario.clock_error_ns;
    for (sender, info) in history.infos.iter().enumerate() {
        let Some(stop) = find_cluster_stop(faults, info) else { continue };
        if matches!(info.end, End::Notice(NoticeReason::NoQuorum | NoticeReason::DaemonRemoved)) {
            findings.add_violation("P4.6", &[info.connection_id], &[], || {
                format!("{info} ended with {:?}, although the only fault was a stop of every daemon", info.end)
            });
        }
        for (send_index, send) in history.sends[sender].iter().enumerate() {
            if send.is_refused || send.send_ns >= stop.impact.start {
                continue;
            }
            // `check_gaps` covers the positions before the end of each connection.
            let is_missed = |interval: &&Interval| {
                let recipient = &history.infos[interval.connection];
                recipient.end == End::Notice(NoticeReason::DaemonStopped)
                    && recipient.end_ns >= stop.start_ns
                    && interval.start_ns.saturating_add(clock_error_ns) < send.send_ns
                    && !interval.has_leave
                    && history.connections[interval.connection].is_live()
                    && send.get_position().is_none_or(|position| position >= interval.end_position)
            };
            if let Some(interval) = memberships.list_intervals(history, sender, send).find(is_missed) {
                let (recipient, id) = (&history.infos[interval.connection], history.get_message_id(sender, send_index));
                findings.add_violation("P4.6", &[recipient.connection_id, id.connection_id], &[id], || {
                    let message = history.describe_message(sender, send_index);
                    format!(
                        "{recipient} got its notice without {message}, which was accepted before every daemon stopped"
                    )
                });
            }
        }
    }
}
