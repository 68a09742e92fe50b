//! While the token is overdue, the members send each other heartbeats. A reformation then need not wait again for a
//! member that has sent none, and can wait longer for one that has. See `journal/failover.md`.

use super::ReformationMessage;
use crate::Time;
use crate::context::Context;
use crate::datagram::RingMessage;
use crate::ring::{Circulation, Ring};
use crate::timeouts::Timeouts;

/// Each member sends to all others, so a larger ring has no heartbeats.
pub(super) const MAX_MEMBER_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct Heartbeats {
    /// By member index, when its last heartbeat arrived.
    received_at: [Time; MAX_MEMBER_COUNT],
    send_at: Time,
}

impl Heartbeats {
    pub fn record_heartbeat(&mut self, now: Time, member_index: usize) {
        if let Some(received_at) = self.received_at.get_mut(member_index) {
            *received_at = now;
        }
    }

    pub fn poll_output(&mut self, context: &mut Context, ring: &Ring, circulation: &Circulation) {
        let start = ring.get_activity_time() + circulation.get_conditions(context).get_reformation_timeout() / 2;
        if ring.get_member_count() <= MAX_MEMBER_COUNT
            && context.check_deadline(start)
            && context.check_interval(&mut self.send_at, context.get_duration(Timeouts::HEARTBEAT_INTERVAL))
        {
            let longest_stall = ring.stalls.get_longest_stall(context.now);
            ring.broadcast_message(context, RingMessage::Reformation(ReformationMessage::Heartbeat(longest_stall)));
        }
    }

    /// Whether the ring has been inactive, and that member has sent no heartbeat, for a whole silence limit.
    pub fn is_member_silent(&self, context: &Context, ring: &Ring, member_index: usize) -> bool {
        ring.get_member_count() <= MAX_MEMBER_COUNT
            // This member's own link may have lost them.
            && !ring.recent_rounds.is_late()
            && context.now - self.received_at[member_index].max(ring.get_activity_time())
                >= context.get_duration(Timeouts::MIN_SILENCE_LIMIT).max(ring.stalls.get_min_limit(context))
    }
}
