//! A rate limit.

use std::time::Duration;

use crate::Time;
use crate::transport::context::Context;

/// The budget of this time can be spent at once.
const BURST_DURATION: Duration = Duration::from_millis(8);

#[derive(Default)]
pub(super) struct Budget {
    /// The time at which all that was spent is within the rate.
    repaid_at: Time,
}

impl Budget {
    /// Returns whether something may be spent now, and otherwise requests a poll for when it may.
    pub fn check_availability(&self, context: &mut Context) -> bool {
        context.check_deadline(Time(self.repaid_at.0.saturating_sub(BURST_DURATION.as_nanos() as u64)))
    }

    pub fn spend_bytes(&mut self, now: Time, byte_count: usize, bytes_per_second: u64) {
        let duration = Duration::from_nanos(byte_count as u64 * 1_000_000_000 / bytes_per_second);
        self.repaid_at = self.repaid_at.max(now) + duration;
    }
}
