//! The recent stalls of the members' processes. While hosts stall, a member's silence is probably a stall too.

use std::time::Duration;

use super::Ring;
use crate::Time;
use crate::format::datagram::RingMessage;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// A member reports to all others, which would be too many datagrams in a larger ring.
const MAX_MEMBER_COUNT: usize = 32;

/// It outlasts epochs, so that one general stall does not exclude one member after another.
#[derive(Default)]
pub(crate) struct MemberStalls {
    /// The longest stall that counts, and until when.
    longest: (Duration, Time),
    /// [`Context::paused`] at the last poll.
    paused: Option<Duration>,
}

impl MemberStalls {
    /// A longer `stall` than [`Timeouts::MAX_STALL`] was a failure, which says nothing about other members.
    pub fn record_stall(&mut self, context: &Context, stall: Duration) {
        if stall < context.get_duration(Timeouts::MAX_STALL) && 3 * stall >= self.get_min_limit(context) {
            self.longest = (stall, context.now + context.get_duration(Timeouts::MEMBER_STALL_LIFETIME));
        }
    }

    pub fn get_longest_stall(&self, now: Time) -> Duration {
        self.longest.0 * u32::from(now < self.longest.1)
    }

    /// Returns the least silence after which a member is excluded.
    pub fn get_min_limit(&self, context: &Context) -> Duration {
        (3 * self.get_longest_stall(context.now)).min(context.get_duration(Timeouts::MAX_STALL))
    }
}

impl Ring {
    /// Tells the members if this process has stalled since the last call, even if they have excluded it for that.
    pub fn report_own_stall(&mut self, context: &mut Context) {
        let previous_paused = self.stalls.paused.replace(context.paused).unwrap_or(context.paused);
        let stall = context.paused - previous_paused + context.get_duration(Timeouts::MAX_POLL_DELAY);
        if stall > context.get_duration(Timeouts::MIN_MEMBER_STALL) && self.get_member_count() <= MAX_MEMBER_COUNT {
            self.stalls.record_stall(context, stall);
            self.broadcast_message(context, RingMessage::Stall(stall));
        }
    }
}
