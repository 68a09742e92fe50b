//! The clocks. Only [`read_clock`] drives timeouts, so a step of the wall clock has no effect on them.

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
