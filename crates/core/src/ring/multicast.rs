//! A member's check of whether multicast reaches it.

use crate::Time;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// A repair outweighs this many first transmissions, so a loss of over a third is a failure.
const REPAIR_WEIGHT: u32 = 2;
/// A burst of repairs is forgotten after this many first transmissions.
const MAX_EXCESS: u32 = 64;

#[derive(Default)]
pub(super) struct MulticastCheck {
    excess: u32,
    /// The first and the last repair since `excess` was zero.
    repair_times: (Time, Time),
}

impl MulticastCheck {
    #[inline]
    pub fn record_fragment(&mut self, now: Time, is_repair: bool) {
        if is_repair {
            self.repair_times = (if self.excess == 0 { now } else { self.repair_times.0 }, now);
            self.excess = (self.excess + REPAIR_WEIGHT).min(MAX_EXCESS);
        } else {
            self.excess = self.excess.saturating_sub(1);
        }
    }

    pub fn has_failed(&self, context: &Context) -> bool {
        let duration = self.repair_times.1 - self.repair_times.0;
        self.excess > MAX_EXCESS / 2 && duration > context.get_duration(Timeouts::MULTICAST_FAILURE_PERIOD)
    }
}
