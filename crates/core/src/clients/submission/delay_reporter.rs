//! Decides when a daemon reports that its sends are delayed. See `journal/bug-924-lossy-origin-evicts-reader.md`.
//!
//! Delayed sends arrive in a burst, which every reader's daemon must excuse. A report is one of the
//! origin's records, so in every stream it precedes the sends that were accepted after it.

use std::time::Duration;

use crate::Time;

/// A shorter delay is not reported. It does not scale with `suspicion_timeout`, because the receive limits do not.
const MIN_DELAY: Duration = Duration::from_millis(500);
/// A delay ends no sooner than this after its last measurement, which bounds the rate of reports.
const MIN_RECOVERY_TIME: Duration = Duration::from_secs(1);
/// Every daemon gets each report, so a smaller backlog causes none. 400 such backlogs fit the default receive limit.
const MIN_BACKLOG_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct DelayReporter {
    /// At least the longest wait of the present delay, or 0 without one. It doubles that wait, so few reports follow it.
    delay_ms: u32,
    /// The value of the last report.
    reported_ms: u32,
    min_end: Time,
    /// Until then a backlog prolongs the delay: further sends have waited in the clients' queues, and for windows.
    max_end: Time,
}

impl DelayReporter {
    /// `delay` is how long the oldest unordered request has waited, and `pending_bytes` the cost of all of them.
    pub fn record_delay(&mut self, now: Time, delay: Duration, pending_bytes: usize) {
        if delay >= MIN_DELAY {
            self.min_end = now + MIN_RECOVERY_TIME;
            self.max_end = self.max_end.max(now + delay);
            if delay.as_millis() > self.delay_ms.into() {
                self.delay_ms = (2 * delay).as_millis().try_into().unwrap_or(u32::MAX);
            }
        }
        let is_prolonged = pending_bytes >= MIN_BACKLOG_BYTES && now < self.max_end;
        if now >= self.min_end && !is_prolonged {
            self.delay_ms = 0;
        }
    }

    /// Returns the value of the report that is due, if any.
    #[inline]
    pub fn take_report(&mut self, pending_bytes: usize) -> Option<u32> {
        let is_significant = self.reported_ms > 0 || pending_bytes >= MIN_BACKLOG_BYTES;
        if self.delay_ms == self.reported_ms || !is_significant {
            return None;
        }
        self.reported_ms = self.delay_ms;
        Some(self.delay_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_is_reported_at_each_doubling_and_ends_with_its_backlog_or_after_its_own_length() {
        let mut reporter = DelayReporter::default();
        for (now_ms, delay_ms, pending_bytes, expected_report) in [
            (0, 499, 1 << 20, None),
            (1000, 1000, 1000, None),
            (2000, 2000, 1 << 20, Some(2000)),
            (2001, 2001, 1 << 20, Some(4002)),
            (4000, 4000, 1 << 20, None),
            (5000, 5000, 1 << 20, Some(10_000)),
            (5999, 0, 0, None),
            (7000, 0, 1 << 20, None),
            (7001, 0, 0, Some(0)),
            (7002, 0, 1 << 20, None),
            (20_000, 3000, 1 << 20, Some(6000)),
            (23_000, 0, 1 << 20, Some(0)),
        ] {
            let now = Time(0) + Duration::from_millis(now_ms);
            reporter.record_delay(now, Duration::from_millis(delay_ms), pending_bytes);
            assert_eq!(reporter.take_report(pending_bytes), expected_report, "now_ms = {now_ms}");
        }
    }
}
