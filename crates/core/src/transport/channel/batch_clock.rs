//! Decides when a channel's next batch leaves.
//!
//! A batch has a *period* of half an interval, and leaves right after the first input within that, or else at its end.
//! So links in series follow the phase of the first one, and the links that one input feeds share a wake-up.
//!
//! Invariant: successive periods start at least one interval apart, unless the caller sends a batch before its period.

use std::time::Duration;

use crate::Time;
use crate::transport::context::Context;

#[derive(Default)]
pub(super) struct BatchClock {
    /// The start of the next batch's period.
    pub start_at: Time,
    interval: Duration,
    /// The end of the channel's data at the last poll before `start_at`.
    early_offset: u64,
}

impl BatchClock {
    /// The channel has unsent data up to `end_offset`.
    #[inline]
    pub fn is_batch_due(&mut self, context: &mut Context, interval: Duration, end_offset: u64) -> bool {
        self.interval = interval;
        if context.now < self.start_at {
            self.early_offset = end_offset;
        }
        end_offset > self.early_offset || context.check_deadline(self.start_at + interval / 2)
    }

    #[inline]
    pub fn record_batch(&mut self, now: Time) {
        self.start_at = (self.start_at + self.interval).clamp(now + self.interval / 2, now + self.interval);
    }
}
