//! The graceful stop of a daemon.

use ordercast_wire::event::NoticeReason;

use crate::Time;
use crate::context::Context;
use crate::lifecycle::{Lifecycle, Phase};

#[derive(Default)]
pub(crate) struct Stop {
    started_at: Option<Time>,
    /// When the request for removal was queued, which is after every accepted request has a position.
    requested_at: Option<Time>,
}

impl Lifecycle {
    pub fn poll_stop(&mut self, context: &mut Context) {
        let (Some(stop), false) = (&mut self.stop, matches!(self.phase, Phase::Stopped)) else { return };
        let started_at = *stop.started_at.get_or_insert(context.now);
        let mut has_ended = context.check_deadline(started_at + context.config.settings.removal_timeout);
        let participant = match &self.phase {
            Phase::Participating(participant) => Some(participant),
            _ => None,
        };
        has_ended |= participant.is_some_and(|participant| participant.is_removed);
        if self.clients.pending_request_count == 0 {
            let requested_at = *stop.requested_at.get_or_insert_with(|| {
                self.clients.submit_stop();
                context.wake_now();
                context.now
            });
            let has_peers =
                participant.is_some_and(|participant| participant.delivery.groups.iterate_daemons().nth(1).is_some());
            has_ended |= !self.is_available
                || !has_peers
                || context.check_deadline(requested_at + 20 * context.get_suspicion_timeout());
        }
        if has_ended {
            self.clients.end_clients(context.output, NoticeReason::DaemonStopped);
            self.phase = Phase::Stopped;
        }
    }
}
