//! A rate limit, and the measured rate that one can follow.

use std::time::Duration;

use crate::Time;
use crate::transport::context::Context;

/// The budget of this time can be spent at once.
const BURST_DURATION: Duration = Duration::from_millis(8);

/// A [`RateMeter`] averages over at least this time.
const RATE_INTERVAL: Duration = Duration::from_secs(1);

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

/// The recent growth of a counter of bytes.
#[derive(Default)]
pub(super) struct RateMeter {
    /// The start of the present interval, and the counter at that time.
    start: (Time, u64),
    /// The bytes per second of the last two intervals.
    rates: [u64; 2],
}

impl RateMeter {
    #[inline]
    pub fn record_total(&mut self, now: Time, total_bytes: u64) {
        let (started_at, start_bytes) = self.start;
        if now - started_at >= RATE_INTERVAL {
            let rate = total_bytes.saturating_sub(start_bytes) as f64 / (now - started_at).as_secs_f64();
            *self = Self { start: (now, total_bytes), rates: [self.rates[1], rate as u64] };
        }
    }

    pub fn get_rate(&self) -> u64 {
        self.rates[0].max(self.rates[1])
    }
}
