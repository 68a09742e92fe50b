//! The one controller for the intervals between a daemon's batches, on all of its channels. See `journal/link-clock.md`.
//!
//! A batch has a fixed cost in both daemons, both kernels and the network. Wherever that capacity is scarce, it shows as a
//! queueing delay in the channels' round trips, and larger batches then save more time than they wait.
//!
//! Invariant: a daemon that stays within [`BUDGET_SPACING`] sends at once, whatever the cause of that delay.

use std::time::Duration;

use crate::Time;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// The mean time between two batches of any kind, 3,000 per second, above which longer intervals save little.
const BUDGET_SPACING: Duration = Duration::from_micros(333);
/// The excess over the budget, divided by this, limits the base interval.
const EXCESS_PER_INTERVAL: u32 = 16;
const MAX_BASE_INTERVAL: Duration = Duration::from_millis(4);
/// Below this base interval, a daemon has the capacity for each ping and each wake-up.
const MIN_PACED_INTERVAL: Duration = Duration::from_millis(1);
/// A message passes followers about six times, and waits half of this each time.
const MAX_WAKE_UP_INTERVAL: Duration = Duration::from_millis(1);
/// The queueing delay of a round trip between hosts that have idle CPUs.
const NORMAL_QUEUEING_DELAY: Duration = Duration::from_micros(100);
const PERCENTILE_STEP: Duration = Duration::from_micros(2);
/// A burst of entries takes about this long to apply.
const NORMAL_APPLY_LAG: Duration = Duration::from_millis(1);
const UPDATE_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct BatchPacer {
    /// The typical queueing delay of the channels beyond the normal one. A multiple of it would sustain itself, because
    /// it includes the time to process a batch.
    path_interval: Duration,
    /// The base interval for the backlog of unapplied entries, which no round trip shows.
    backlog_interval: Duration,
    /// The time up to which the batches sent so far have used the budget.
    budget_clock: Time,
    /// The interval of a step that costs one batch.
    base_interval: Duration,
    update_at: Time,
}

impl BatchPacer {
    /// The steps balance at the 60th percentile, so a minority of slow peers does not lengthen the others' intervals.
    #[inline]
    pub fn record_queueing_delay(&mut self, delay: Duration) {
        // Each end defers its input by half a wake-up interval on average. Counting that would sustain the intervals.
        let normal_delay = NORMAL_QUEUEING_DELAY + self.get_wake_up_interval();
        self.path_interval = match delay > normal_delay + self.path_interval {
            true => (self.path_interval + 3 * PERCENTILE_STEP).min(MAX_BASE_INTERVAL),
            false => self.path_interval.saturating_sub(2 * PERCENTILE_STEP),
        };
    }

    #[inline]
    pub fn record_batches(&mut self, now: Time, batch_count: usize) {
        let budget_clock = self.budget_clock.max(now) + BUDGET_SPACING * batch_count as u32;
        self.budget_clock = budget_clock.min(now + EXCESS_PER_INTERVAL * MAX_BASE_INTERVAL);
    }

    /// The least time between two polls of a follower. On a virtual machine, a wake-up costs as much as a batch, and
    /// batches that leave together wake the network's threads once.
    #[inline]
    pub fn get_wake_up_interval(&self) -> Duration {
        self.base_interval.saturating_sub(MIN_PACED_INTERVAL).min(MAX_WAKE_UP_INTERVAL)
    }

    /// `apply_lag` is how long the oldest unapplied entry has been deliverable.
    #[inline]
    pub fn update_interval(&mut self, now: Time, apply_lag: Duration) {
        if now < self.update_at {
            return;
        }
        self.update_at = now + UPDATE_INTERVAL;
        // A backlog comes in waves, so its effect decays slowly.
        let backlog_interval = (apply_lag.saturating_sub(NORMAL_APPLY_LAG) / 4).min(MAX_BASE_INTERVAL);
        self.backlog_interval = backlog_interval.max(self.backlog_interval * 31 / 32);
        let budget_interval = (self.budget_clock - now) / EXCESS_PER_INTERVAL;
        self.base_interval = self.path_interval.max(self.backlog_interval).min(budget_interval);
    }
}

impl Context<'_> {
    /// Whether this daemon's paths have a queue, and it exceeds its budget despite the intervals that this causes.
    pub fn exceeds_batch_budget(&self) -> bool {
        self.batch_pacer.base_interval >= MIN_PACED_INTERVAL
            && self.batch_pacer.budget_clock - self.now > EXCESS_PER_INTERVAL * MAX_BASE_INTERVAL * 3 / 4
    }

    /// The interval of a step that takes `batch_cost` batches to pass on all of its messages, with the answers.
    /// The square root minimizes the sum of all steps' waits for a given total of batches.
    #[inline]
    pub fn get_batch_interval(&self, batch_cost: usize) -> Duration {
        let interval_ns = self.batch_pacer.base_interval.as_nanos() as f32 * (batch_cost as f32).sqrt();
        Duration::from_nanos(interval_ns as u64).min(self.get_duration(Timeouts::MAX_BATCH_DELAY))
    }
}
