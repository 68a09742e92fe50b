//! The one controller for the intervals between a daemon's batches, on all of its channels. See `journal/link-clock.md`.
//!
//! A batch has a fixed cost in both daemons, both kernels and the network. Wherever that capacity is scarce, it shows as a
//! queueing delay in the channels' round trips, and larger batches then save more time than they wait.
//! On a host whose cores are all busy, the queue forms in the processes with a lower priority instead. The daemon then
//! waits for a core longer than it runs, which is the second signal. See `journal/cpu-contention.md`.
//!
//! Invariant: a daemon that stays within its budget of batches sends at once, whatever those signals show. Only a backlog
//! of unapplied entries paces its streams even then.

use std::time::Duration;

use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;
use crate::{CpuSample, Time};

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
/// The `contention` at which the base interval reaches half of [`Timeouts::MAX_BATCH_DELAY`], and the budget is halved.
const MAX_CONTENTION: f32 = 3.0;
/// A shorter run time in one sample counts as this, so that a few waits of an idle daemon are no contention.
const MIN_SAMPLE_RUN_TIME: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(crate) struct BatchPacer {
    /// The typical queueing delay of the channels beyond the normal one. A multiple of it would sustain itself, because
    /// it includes the time to process a batch.
    path_interval: Duration,
    /// The base interval for the backlog of unapplied entries, which no round trip shows.
    backlog_interval: Duration,
    last_sample: Option<CpuSample>,
    /// The recent ratio of the thread's run-queue time to its run time.
    contention: f32,
    /// The base interval for that, and what it adds to [`BUDGET_SPACING`]. Both are zero up to a `contention` of 1.
    contention_interval: Duration,
    contention_spacing: Duration,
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

    pub fn record_cpu_sample(&mut self, sample: CpuSample, suspicion_timeout: Duration) {
        let previous = self.last_sample.replace(sample).unwrap_or(sample);
        let run_time = sample.run_time.saturating_sub(previous.run_time).max(MIN_SAMPLE_RUN_TIME);
        let wait_time = sample.run_queue_time.saturating_sub(previous.run_queue_time);
        let ratio = wait_time.div_duration_f32(run_time).min(MAX_CONTENTION);
        // Longer intervals lower the ratio, so a fast decay would oscillate.
        self.contention = ratio.max((ratio + 3.0 * self.contention) / 4.0);
        let share = (self.contention - 1.0).max(0.0) / (MAX_CONTENTION - 1.0);
        self.contention_interval = Timeouts::MAX_BATCH_DELAY.scale_to(suspicion_timeout).mul_f32(share / 2.0);
        self.contention_spacing = BUDGET_SPACING.mul_f32(share);
    }

    #[inline]
    pub fn record_batches(&mut self, now: Time, batch_count: usize) {
        let budget_clock = self.budget_clock.max(now) + (BUDGET_SPACING + self.contention_spacing) * batch_count as u32;
        self.budget_clock =
            budget_clock.min(now + EXCESS_PER_INTERVAL * MAX_BASE_INTERVAL.max(self.contention_interval));
    }

    /// The least time between two polls of a follower. On a virtual machine, a wake-up costs as much as a batch, and
    /// batches that leave together wake the network's threads once.
    #[inline]
    pub fn get_wake_up_interval(&self) -> Duration {
        let max_interval = MAX_WAKE_UP_INTERVAL.max(self.contention_interval / 2);
        self.base_interval.saturating_sub(MIN_PACED_INTERVAL).min(max_interval)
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
        self.base_interval =
            self.path_interval.max(self.backlog_interval).max(self.contention_interval).min(budget_interval);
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
        scale_interval(self.batch_pacer.base_interval, batch_cost).min(self.get_duration(Timeouts::MAX_BATCH_DELAY))
    }

    /// The least interval of a stream's batches during a backlog of unapplied entries. It ignores the budget, and can
    /// exceed [`Timeouts::MAX_BATCH_DELAY`], because that backlog delays all daemons and ends in refusals.
    #[inline]
    pub fn get_backlog_interval(&self, batch_cost: usize) -> Duration {
        let max_interval = self.get_duration(Timeouts::MAX_BATCH_DELAY) * 3 / 2;
        scale_interval(self.batch_pacer.backlog_interval, batch_cost).min(max_interval)
    }
}

#[inline]
fn scale_interval(base_interval: Duration, batch_cost: usize) -> Duration {
    Duration::from_nanos((base_interval.as_nanos() as f32 * (batch_cost as f32).sqrt()) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs one second for each ratio of run-queue time to run time, without a queue on any path. Returns the base interval.
    fn measure_base_interval(batch_rate: u32, wait_ratios: &[f32]) -> Duration {
        let (mut pacer, mut sample, mut now) = (BatchPacer::default(), CpuSample::default(), Time(0));
        let (run_time, suspicion_timeout) = (Duration::from_millis(200), Duration::from_millis(100));
        pacer.record_cpu_sample(sample, suspicion_timeout);
        for &wait_ratio in wait_ratios {
            sample.run_time += run_time;
            sample.run_queue_time += run_time.mul_f32(wait_ratio);
            pacer.record_cpu_sample(sample, suspicion_timeout);
            for _ in 0..batch_rate {
                now = now + Duration::from_secs(1) / batch_rate;
                pacer.record_batches(now, 1);
                pacer.update_interval(now, Duration::ZERO);
            }
        }
        pacer.base_interval
    }

    #[test]
    fn daemon_that_mostly_waits_for_a_core_lengthens_its_intervals() {
        assert!(measure_base_interval(2500, &[4.0]) > MAX_BASE_INTERVAL);
        assert_eq!(measure_base_interval(5000, &[0.9]), Duration::ZERO);
    }

    #[test]
    fn daemon_with_few_batches_sends_at_once_despite_contention() {
        assert!(measure_base_interval(1000, &[4.0]) < Duration::from_micros(100));
    }

    #[test]
    fn intervals_end_after_the_contention() {
        assert_eq!(measure_base_interval(5000, &[4.0, 0.2, 0.2, 0.2, 0.2, 0.2]), Duration::ZERO);
    }
}
