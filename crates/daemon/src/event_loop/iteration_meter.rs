//! With `log_level = "debug"`, logs the CPU time of each second's longest iteration. The benchmark `measure_limits` reads it.

use std::time::Duration;

use ordercast_core::Time;
use rustix::time::{ClockId, clock_gettime};

use crate::clock::read_clock;

/// The rate limit of a log statement admits one line in this time.
const LOG_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct IterationMeter {
    /// The thread's CPU time at the end of the last iteration, if the meter was enabled then.
    cpu_time: Option<Duration>,
    max_iteration_time: Duration,
    log_at: Time,
}

impl IterationMeter {
    #[inline]
    pub fn end_iteration(&mut self) {
        if !tracing::event_enabled!(tracing::Level::DEBUG) {
            self.cpu_time = None;
            return;
        }
        let cpu_time: Duration = clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default();
        let iteration_time = cpu_time.saturating_sub(self.cpu_time.replace(cpu_time).unwrap_or(cpu_time));
        self.max_iteration_time = self.max_iteration_time.max(iteration_time);
        let now = read_clock();
        if now >= self.log_at {
            let cpu_time_us = std::mem::take(&mut self.max_iteration_time).as_micros() as u64;
            tracing::debug!(cpu_time_us, "longest iteration");
            self.log_at = now + LOG_INTERVAL;
        }
    }
}
