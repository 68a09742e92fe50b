//! The clocks. Only [`read_clock`] drives timeouts, so a step of the wall clock has no effect on them.

use std::time::Duration;

use nix::time::{ClockId, clock_gettime};
use ordercast_core::Time;

/// Calls the C library, so that a test can replace the clocks with `LD_PRELOAD`.
#[inline]
fn read_nanoseconds(clock: ClockId) -> u64 {
    let time = clock_gettime(clock).expect("Linux has this clock");
    time.tv_sec() as u64 * 1_000_000_000 + time.tv_nsec() as u64
}

/// Unlike `CLOCK_MONOTONIC`, this clock counts a suspend of the host, during which the quorum lease must expire.
#[inline]
pub fn read_clock() -> Time {
    Time(read_nanoseconds(ClockId::CLOCK_BOOTTIME))
}

/// Returns nanoseconds since 1970, which is the unit of the kernel's receive timestamps.
#[inline]
pub fn read_wall_clock_ns() -> u64 {
    read_nanoseconds(ClockId::CLOCK_REALTIME)
}

/// Returns a random value that also differs between restores of one memory snapshot. A restored kernel repeats its
/// random bytes unless the hypervisor notifies it, but hardly reaches this call at the same nanosecond.
pub fn draw_unique_value() -> u64 {
    getrandom::u64().expect("the kernel provides random bytes") ^ read_clock().0 ^ read_wall_clock_ns().rotate_left(32)
}

/// Compares the wall clock with [`read_clock`]. A hypervisor can omit a pause from the latter, and then correct the former.
pub struct PauseDetector {
    /// The highest difference of the two clocks since the wall clock last stepped back.
    max_offset_ns: u64,
}

impl PauseDetector {
    /// The clocks are read at different times, so the difference varies. A larger decrease is a step of the wall clock.
    const MAX_JITTER_NS: i64 = 20_000_000;

    pub fn new(now: Time, wall_clock_ns: u64) -> Self {
        Self { max_offset_ns: wall_clock_ns.wrapping_sub(now.0) }
    }

    /// Returns how much further the wall clock has advanced than `now`, apart from what earlier calls have returned.
    #[inline]
    pub fn measure_omitted_time(&mut self, now: Time, wall_clock_ns: u64) -> Duration {
        let offset_ns = wall_clock_ns.wrapping_sub(now.0);
        let increase_ns = offset_ns.wrapping_sub(self.max_offset_ns) as i64;
        if !(-Self::MAX_JITTER_NS..=0).contains(&increase_ns) {
            self.max_offset_ns = offset_ns;
        }
        Duration::from_nanos(increase_ns.max(0) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn omitted_time_excludes_repeated_jitter_and_survives_a_step_back() {
        const MILLISECOND_NS: u64 = 1_000_000;
        let mut detector = PauseDetector::new(Time(0), 5000 * MILLISECOND_NS);
        // Each row has the monotonic clock, the wall clock and the expected result.
        let rows_ms =
            [(10, 5010, 0), (20, 5023, 3), (30, 5030, 0), (40, 5043, 0), (50, 7053, 2000), (60, 60, 0), (70, 570, 500)];
        for (now_ms, wall_clock_ms, expected_ms) in rows_ms {
            let omitted = detector.measure_omitted_time(Time(now_ms * MILLISECOND_NS), wall_clock_ms * MILLISECOND_NS);
            assert_eq!(omitted, Duration::from_millis(expected_ms), "now_ms = {now_ms}");
        }
    }
}
