//! The longest recent time that a peer took to acknowledge data.

use std::time::Duration;

use crate::Time;

/// A delay decays linearly to zero within this time.
const LIFETIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct PeakDelay {
    delay: Duration,
    measured_at: Time,
}

impl PeakDelay {
    #[inline]
    pub fn record_delay(&mut self, now: Time, delay: Duration) {
        if delay >= self.get_delay(now) {
            *self = Self { delay: delay.min(LIFETIME), measured_at: now };
        }
    }

    #[inline]
    pub fn get_delay(&self, now: Time) -> Duration {
        let remaining_us = LIFETIME.saturating_sub(now - self.measured_at).as_micros() as u64;
        Duration::from_micros(self.delay.as_micros() as u64 * remaining_us / LIFETIME.as_micros() as u64)
    }
}
