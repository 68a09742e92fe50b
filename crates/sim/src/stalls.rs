//! Repeated stalls of a process, as under a CPU quota or on a busy hypervisor.

use std::ops::RangeInclusive;
use std::time::Duration;

use fastrand::Rng;
use ordercast_core::Time;

use crate::random::draw_duration;

/// A process runs for `run_time`, stalls for `stall_time`, and repeats that. Each time is uniform in its range.
#[derive(Clone, Debug)]
pub struct StallPattern {
    pub run_time: RangeInclusive<Duration>,
    pub stall_time: RangeInclusive<Duration>,
}

impl StallPattern {
    /// Returns the pattern of a busy process whose cgroup allows `percent` of each period of 100 ms.
    pub fn from_cpu_quota(percent: u64) -> Self {
        let [run_time, stall_time] = [percent, 100 - percent].map(Duration::from_millis);
        Self { run_time: run_time..=run_time, stall_time: stall_time..=stall_time }
    }
}

/// The stalls that one fault causes on one host.
pub(crate) struct StallSchedule {
    pub fault_index: usize,
    pattern: StallPattern,
    /// Of the present or the next stall.
    start: Time,
    end: Time,
    rng: Rng,
}

impl StallSchedule {
    pub fn new(fault_index: usize, pattern: StallPattern, now: Time, rng: Rng) -> Self {
        Self { fault_index, pattern, start: now, end: now, rng }
    }

    /// Returns the end of the stall that includes `now`, which must not decrease between calls.
    pub fn find_stall_end(&mut self, now: Time) -> Option<Time> {
        let StallPattern { run_time, stall_time } = &self.pattern;
        while self.end <= now {
            self.start = self.end + draw_duration(&mut self.rng, *run_time.start(), *run_time.end());
            self.end = self.start + draw_duration(&mut self.rng, *stall_time.start(), *stall_time.end());
        }
        (self.start <= now).then_some(self.end)
    }
}
