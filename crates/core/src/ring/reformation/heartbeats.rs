//! While the token is overdue, the members send each other heartbeats. A reformation then need not wait again for a
//! member that has sent none, and can wait longer for one that has. See `journal/failover.md`.

use std::time::Duration;

use crate::Time;
use crate::format::datagram::RingMessage;
use crate::format::messages::reformation::ReformationMessage;
use crate::format::timeouts::Timeouts;
use crate::ring::{Circulation, Ring};
use crate::transport::context::Context;

/// Each member sends to all others, so a larger ring has no heartbeats.
pub(super) const MAX_MEMBER_COUNT: usize = 32;
/// In heartbeat intervals: a longer gap between two heartbeats can be a stall of their sender.
const MAX_GAP_COUNT: u32 = 3;

#[derive(Default)]
pub(super) struct Heartbeats {
    /// By member index, when its last heartbeat arrived.
    received_at: [Time; MAX_MEMBER_COUNT],
    /// By member index, since when they have arrived without a gap.
    continuous_since: [Time; MAX_MEMBER_COUNT],
    send_at: Time,
}

impl Heartbeats {
    pub fn record_heartbeat(&mut self, context: &Context, member_index: usize) {
        let max_gap = MAX_GAP_COUNT * context.get_duration(Timeouts::HEARTBEAT_INTERVAL);
        if let Some(received_at) = self.received_at.get_mut(member_index)
            && context.now - std::mem::replace(received_at, context.now) > max_gap
        {
            self.continuous_since[member_index] = context.now;
        }
    }

    /// Returns for how long after `start` that member had run without a stall when it sent its last heartbeat.
    pub fn get_running_time(&self, member_index: usize, start: Time) -> Duration {
        (self.received_at.get(member_index))
            .map_or(Duration::ZERO, |&received_at| received_at - self.continuous_since[member_index].max(start))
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
