//! Decides whether a receive waits for the frames that did not fit in its socket or queue.

use std::time::{Duration, Instant};

/// How long a receive that has emptied its socket or queue waits for frames that the daemon has announced.
pub const REFILL_TIMEOUT: Duration = Duration::from_millis(20);
pub const MAX_WAIT_BUDGET: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub struct RefillPolicy {
    /// When a receive in an event loop first returned instead of that wait, until the next event is taken.
    pub refill_skipped_at: Option<Instant>,
    /// For how long such receives wait nevertheless. A loop that returns late would get one refill per iteration.
    pub wait_budget: Duration,
}

impl RefillPolicy {
    /// Returns the result of `wait` for [`REFILL_TIMEOUT`], or false if an event loop must not wait.
    pub fn wait_for_refill(&mut self, has_event_loop: bool, wait: impl FnOnce(Duration) -> bool) -> bool {
        let start = Instant::now();
        if has_event_loop && self.wait_budget.is_zero() {
            self.refill_skipped_at.get_or_insert(start);
            return false;
        }
        let is_refilled = wait(REFILL_TIMEOUT);
        self.wait_budget = self.wait_budget.saturating_sub(start.elapsed());
        is_refilled
    }

    #[inline]
    pub fn record_taken_event(&mut self) {
        if let Some(delay) = self.refill_skipped_at.take().map(|time| time.elapsed())
            && delay >= REFILL_TIMEOUT
        {
            self.wait_budget = (delay / 4).min(MAX_WAIT_BUDGET);
        }
    }
}
