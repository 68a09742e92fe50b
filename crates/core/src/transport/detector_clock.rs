//! The clock of every timer by which an upstream suspends, demotes, moves or removes another daemon.
//!
//! It counts only the time in which this process runs and the ring makes progress. During a stall of the ring, no daemon can
//! have an acknowledgement ordered, and this daemon may be the one that is cut off. [`Context::now`] already omits the
//! process's pauses, so a timer stores a plain [`Time`], and this clock subtracts the stalls since then.
//!
//! A silence is the exception: see [`Context::measure_silence`].
//!
//! Invariant: `stalls` are disjoint and in order. A stall is known only at its end, so the one in progress still counts.
//! Timers that decide something are therefore read just after [`DetectorClock::record_visit`].

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use crate::Time;
use crate::format::timeouts::Timeouts;
use crate::transport::channel::Channel;
use crate::transport::context::Context;

/// At the default `suspicion_timeout`, these span at least 200 s. A timer that is older counts the earlier stalls.
const MAX_STALL_COUNT: usize = 4096;

struct Stall {
    started_at: Time,
    ended_at: Time,
    /// The duration of all earlier stalls.
    previous_total: Duration,
}

#[derive(Default)]
pub(crate) struct DetectorClock {
    /// When the ring last made progress.
    visited_at: Time,
    stalls: VecDeque<Stall>,
    /// The duration of all stalls, and the end of the last one.
    total: Duration,
    stall_ended_at: Time,
    /// The latest period in which this upstream has had prompt answers from some leaf or follower that it serves.
    contact_period: Range<Time>,
}

impl DetectorClock {
    /// Notes that this daemon becomes an upstream. The time before that is no stall.
    pub fn begin_visits(&mut self, now: Time) {
        self.visited_at = now;
    }

    /// Notes that the ring has made progress. If the time since its last progress exceeds `max_interval`, all but the first
    /// `normal_interval` of it is a stall. The clock thus advances even if a stall follows every visit.
    pub fn record_visit(&mut self, now: Time, normal_interval: Duration, max_interval: Duration) {
        let visited_at = std::mem::replace(&mut self.visited_at, now);
        if now - visited_at > max_interval {
            let started_at = visited_at + normal_interval;
            if self.stalls.len() == MAX_STALL_COUNT {
                self.stalls.pop_front();
            }
            self.stalls.push_back(Stall { started_at, ended_at: now, previous_total: self.total });
            self.total += now - started_at;
            self.stall_ended_at = now;
        }
    }

    /// Returns the duration of the stalls after `time`.
    #[inline]
    fn sum_stalls_after(&self, time: Time) -> Duration {
        if time >= self.stall_ended_at {
            return Duration::ZERO;
        }
        let stall = &self.stalls[self.stalls.partition_point(|stall| stall.ended_at <= time)];
        self.total - stall.previous_total - (time - stall.started_at)
    }

    /// Returns the time from `start` to `end` without the stalls, or zero if `end` is earlier.
    #[inline]
    pub fn measure_interval(&self, start: Time, end: Time) -> Duration {
        (end - start).saturating_sub(self.sum_stalls_after(start).saturating_sub(self.sum_stalls_after(end)))
    }
}

impl Context<'_> {
    /// Returns the time since `start` on the [`DetectorClock`].
    #[inline]
    pub fn measure_detector_time(&self, start: Time) -> Duration {
        self.detector_clock.measure_interval(start, self.now)
    }

    /// Extends the contact period with the `channel` of a daemon that this upstream is serving.
    pub fn record_contact(&mut self, channel: &Channel) {
        let Some(heard_at) = channel.heard_at else { return };
        let answered_at = channel.sender.get_unanswered_since().map_or(heard_at, |since| since.min(heard_at));
        let max_gap = self.get_duration(Timeouts::MIN_RING_STALL);
        let period = &mut self.detector_clock.contact_period;
        if answered_at - period.end > max_gap {
            period.start = answered_at;
        }
        period.end = period.end.max(answered_at);
    }

    /// Returns for how long after `start` other daemons have kept answering this upstream.
    pub fn measure_contact_time(&self, start: Time) -> Duration {
        let period = &self.detector_clock.contact_period;
        period.end - start.max(period.start)
    }

    /// Returns the duration of a daemon's silence since `start`. A stall counts while other daemons have answered, because
    /// this upstream was not cut off then. The silence must also outlast the stall, which may have had the same cause.
    pub fn measure_silence(&self, start: Time) -> Duration {
        let detector_time = self.measure_detector_time(start);
        let has_outlasted_stall = detector_time > self.get_duration(Timeouts::MIN_RING_STALL);
        detector_time.max(self.measure_contact_time(start) * u32::from(has_outlasted_stall))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn convert_millis(time_ms: u64) -> Time {
        Time(0) + Duration::from_millis(time_ms)
    }

    #[test]
    fn interval_has_the_milliseconds_that_are_in_no_stall() {
        let mut clock = DetectorClock::default();
        clock.begin_visits(convert_millis(20));
        for visit_ms in [25, 35, 50, 55, 80, 100, 101] {
            clock.record_visit(convert_millis(visit_ms), Duration::from_millis(2), Duration::from_millis(10));
        }
        for (start_ms, end_ms) in (0..110).flat_map(|start_ms| (0..110).map(move |end_ms| (start_ms, end_ms))) {
            let expected_ms =
                (start_ms..end_ms).filter(|time_ms| !matches!(time_ms, 37..50 | 57..80 | 82..100)).count();
            let interval = clock.measure_interval(convert_millis(start_ms), convert_millis(end_ms));
            assert_eq!(interval.as_millis(), expected_ms as u128, "start_ms = {start_ms}, end_ms = {end_ms}");
        }
    }

    #[test]
    fn interval_includes_the_stalls_that_exceed_the_history() {
        let mut clock = DetectorClock::default();
        let end_ms = MAX_STALL_COUNT as u64 + 3;
        (1..=end_ms).for_each(|visit_ms| clock.record_visit(convert_millis(visit_ms), Duration::ZERO, Duration::ZERO));
        assert_eq!(clock.measure_interval(Time(0), convert_millis(end_ms)), Duration::from_millis(3));
    }
}
