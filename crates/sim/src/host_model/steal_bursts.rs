//! Periods in which a hypervisor gives a host far less CPU time. They start at random, whatever the host's role.

use std::time::Duration;

use fastrand::Rng;
use ordercast_core::Time;
use ordercast_workload::random::draw_exponential;

use super::profile::CpuProfile;

/// The intensity of a burst is uniform between this and 1.
const MIN_INTENSITY: f64 = 0.5;

/// One host's present or next burst.
pub(super) struct StealBursts {
    profile: CpuProfile,
    start: Time,
    end: Time,
    /// The time from `start` in which the intensity rises to `peak_intensity`.
    rise_time: Duration,
    peak_intensity: f64,
    rng: Rng,
}

impl StealBursts {
    pub fn new(profile: &CpuProfile, rng: Rng) -> Self {
        let (start, end) = (Time::NEVER, Time::NEVER);
        Self { profile: profile.clone(), start, end, rise_time: Duration::ZERO, peak_intensity: 0.0, rng }
    }

    /// Draws the first burst after `time`.
    pub fn schedule_burst(&mut self, time: Time) {
        let CpuProfile { burst_gap_s, burst_duration_s, max_burst_rise_s, .. } = self.profile;
        if burst_gap_s > 0.0 {
            self.start = time + Duration::from_secs_f64(burst_gap_s * draw_exponential(&mut self.rng));
            self.end = self.start + Duration::from_secs_f64(burst_duration_s * (0.5 + self.rng.f64()));
            self.rise_time = Duration::from_secs_f64(max_burst_rise_s * self.rng.f64());
            self.peak_intensity = MIN_INTENSITY + (1.0 - MIN_INTENSITY) * self.rng.f64();
        }
    }

    pub fn get_start(&self) -> Time {
        self.start
    }

    /// Returns the further steal ratio at `now`, and the further probability of a stall at a wake-up.
    #[inline]
    pub fn compute_stall_increase(&mut self, now: Time) -> [f64; 2] {
        if now >= self.end {
            self.schedule_burst(now);
        }
        if now <= self.start {
            return [0.0; 2];
        }
        let intensity = self.peak_intensity * (now - self.start).div_duration_f64(self.rise_time).min(1.0);
        [self.profile.burst_steal_ratio, self.profile.burst_wake_up_stall_probability].map(|peak| peak * intensity)
    }
}
