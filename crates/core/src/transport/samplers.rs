//! Samplers for [`metrics`](crate::format::metrics). They only observe, and use the time of the poll: no clock read, no wake-up
//! and no work for each message.

use std::collections::VecDeque;
use std::time::Duration;

use super::context::Context;
use crate::Time;
use crate::format::metrics::{BackpressureReason, Stage};

/// The least time between two samples of one queue. It does not depend on the queue's delay, so long delays get their
/// share of the samples.
const STAGE_INTERVAL: Duration = Duration::from_millis(10);
/// Suffices for a delay of 10 s.
const MAX_PENDING_SAMPLE_COUNT: usize = 1024;
const BACKPRESSURE_INTERVAL: Duration = Duration::from_millis(2);

/// Samples the delay of a FIFO queue from two counters in one unit, such as offsets or positions: what has entered it,
/// and what has left it.
#[derive(Default)]
pub(crate) struct QueueSampler {
    entered_count: u64,
    sample_at: Time,
    /// Values of `entered_count` that have not left the queue, each with its time. Ascending.
    pending: VecDeque<(u64, Time)>,
}

impl QueueSampler {
    /// A value that is not higher than an earlier one has no effect.
    #[inline]
    pub fn record_entry(&mut self, now: Time, entered_count: u64) {
        if entered_count <= self.entered_count {
            return;
        }
        self.entered_count = entered_count;
        if now >= self.sample_at && self.pending.len() < MAX_PENDING_SAMPLE_COUNT {
            self.sample_at = now + STAGE_INTERVAL;
            self.pending.push_back((entered_count, now));
        }
    }

    #[inline]
    pub fn record_exit(&mut self, context: &mut Context, stage: Stage, left_count: u64) {
        while let Some(delay) = self.take_sample(context.now, left_count) {
            context.output.record_stage_delay(stage, delay);
        }
    }

    /// Call it in each poll that can have changed either counter.
    #[inline]
    pub fn observe_queue(&mut self, context: &mut Context, stage: Stage, entered_count: u64, left_count: u64) {
        self.record_entry(context.now, entered_count);
        self.record_exit(context, stage, left_count);
    }

    #[inline]
    fn take_sample(&mut self, now: Time, left_count: u64) -> Option<Duration> {
        let &(_, entered_at) = self.pending.front().filter(|&&(count, _)| count <= left_count)?;
        self.pending.pop_front();
        Some(now - entered_at)
    }
}

/// Measures for how long each of some conditions holds.
#[derive(Default)]
pub(crate) struct BackpressureSampler {
    sampled_at: Time,
    /// A bit for each condition that held at that time.
    active_mask: u32,
}

impl BackpressureSampler {
    /// Each call lists the same reasons in the same order. A condition counts from the sample that finds it until the next.
    #[inline]
    pub fn observe_conditions<const COUNT: usize>(
        &mut self,
        context: &mut Context,
        list_conditions: impl FnOnce(&Context) -> [(BackpressureReason, bool); COUNT],
    ) {
        let elapsed = context.now - self.sampled_at;
        if elapsed < BACKPRESSURE_INTERVAL {
            return;
        }
        self.sampled_at = context.now;
        let previous_mask = std::mem::take(&mut self.active_mask);
        for (index, (reason, is_active)) in list_conditions(context).into_iter().enumerate() {
            if previous_mask & (1 << index) != 0 {
                context.output.record_backpressure(reason, elapsed);
            }
            self.active_mask |= u32::from(is_active) << index;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND_NS: u64 = 1_000_000;

    #[test]
    fn stalled_queue_gets_one_sample_for_each_interval() {
        let mut sampler = QueueSampler::default();
        (0..30).for_each(|index| sampler.record_entry(Time(index * MILLISECOND_NS), index + 1));
        let mut take_delay_ms = |left_count| sampler.take_sample(Time(50 * MILLISECOND_NS), left_count);
        let delays = [0, 20, 20, 20, 30, 30].map(|left_count| take_delay_ms(left_count).map(|delay| delay.as_millis()));
        assert_eq!(delays, [None, Some(50), Some(40), None, Some(30), None]);
    }

    #[test]
    fn idle_queue_gets_no_sample_and_a_stalled_one_a_bounded_number() {
        let mut sampler = QueueSampler::default();
        (0..5000).for_each(|index| sampler.record_entry(Time(index * 10 * MILLISECOND_NS), 0));
        assert_eq!(sampler.pending.len(), 0);
        (0..5000).for_each(|index| sampler.record_entry(Time(index * 10 * MILLISECOND_NS), index));
        assert_eq!(sampler.pending.len(), MAX_PENDING_SAMPLE_COUNT);
    }
}
