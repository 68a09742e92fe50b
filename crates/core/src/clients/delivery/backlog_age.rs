//! How long the received items wait until the daemon handles them. A queue that is never empty can still be short.

use std::time::Duration;

use crate::Time;

/// Measures the wait of one byte at a time, the *checkpoint*.
#[derive(Default)]
pub(super) struct BacklogAge {
    /// The wait of the previous checkpoint, or that of the present one if it is longer.
    pub age: Duration,
    /// The unhandled bytes up to the checkpoint, and when that was the last received byte.
    remaining_bytes: usize,
    received_at: Time,
}

impl BacklogAge {
    #[inline]
    pub fn record_poll(&mut self, now: Time, handled_bytes: usize, unhandled_bytes: usize) {
        let wait = if self.remaining_bytes == 0 { Duration::ZERO } else { now - self.received_at };
        self.remaining_bytes = self.remaining_bytes.saturating_sub(handled_bytes).min(unhandled_bytes);
        if self.remaining_bytes == 0 {
            *self = Self { age: wait, remaining_bytes: unhandled_bytes, received_at: now };
        }
        self.age = self.age.max(wait);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn age_is_the_wait_of_an_item_and_not_the_duration_of_the_backlog() {
        let mut backlog = BacklogAge::default();
        for (unhandled_bytes, first_ms, expected_ms) in [(100, 0, 10), (3000, 2000, 300)] {
            for time_ms in first_ms..first_ms + 2000 {
                backlog.record_poll(Time(0) + Duration::from_millis(time_ms), 10, unhandled_bytes);
            }
            assert_eq!(backlog.age, Duration::from_millis(expected_ms));
        }
    }
}
