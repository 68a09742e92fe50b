//! Random CPU speeds that change during a run, so that the leader exchanges roles while faults occur.

use std::time::Duration;

use fastrand::Rng;
use ordercast_core::Time;

use crate::HostIndex;
use crate::random::{draw_duration, draw_weighted};

/// The regression seeds are below this one, and keep their course with equal speeds.
pub const FIRST_SEED_WITH_SPEEDS: u64 = 100_000_000;

const FASTEST_TIME: Duration = Duration::from_micros(5);
/// A daemon averages its samples over 10 s, so only a large factor takes effect within one run.
const FACTOR_WEIGHTS: [(u32, u32); 4] = [(5, 1), (2, 2), (2, 8), (1, 64)];

/// The modulus is odd, so that it is independent of the kind of run.
pub(crate) fn has_random_speeds(seed: u64) -> bool {
    seed >= FIRST_SEED_WITH_SPEEDS && seed.is_multiple_of(3)
}

/// Returns the `CpuSample::reference_time` of `host` at `now`. It changes at a period of 1 to 6 s.
pub(crate) fn draw_reference_time(seed: u64, host: HostIndex, now: Time) -> Duration {
    let rng = &mut Rng::with_seed(seed ^ (host as u64) << 32);
    let period = draw_duration(rng, Duration::from_secs(1), Duration::from_secs(6));
    let period_index = now.0 / period.as_nanos() as u64;
    FASTEST_TIME * draw_weighted(&mut Rng::with_seed(rng.u64(..) ^ period_index), &FACTOR_WEIGHTS)
}
