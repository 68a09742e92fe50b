//! A host's cores. A job runs to its end on the core that is free first, and a hypervisor's stalls lengthen it.

use std::f64::consts::TAU;
use std::time::Duration;

use fastrand::Rng;
use ordercast_core::{CpuSample, Time};
use ordercast_workload::random::draw_exponential;

use super::profile::CpuProfile;
use super::steal_bursts::StealBursts;

/// The time of the daemon's fixed computation on a median host, and the range of a factor that varies between samples.
const REFERENCE_TIME: Duration = Duration::from_micros(5);
const REFERENCE_NOISE_RATIO: f64 = 1.3;
/// The standard deviation of the logarithm of a stall at a wake-up.
const WAKE_UP_STALL_SPREAD: f64 = 0.75;
/// The wake-ups before the start of a run, whose stalls are in the first sample of the steal time.
const BOOT_WAKE_UP_COUNT: f64 = 500.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Thread {
    Tunnel,
    Daemon,
    Clients,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct CpuUsage {
    /// By [`Thread`].
    pub work_times: [Duration; 3],
    pub kernel_time: Duration,
    pub steal_time: Duration,
}

pub(super) struct Cpu {
    pub usage: CpuUsage,
    pub bursts: StealBursts,
    /// The counters that the operating system would have. Unlike `usage`, they are never reset.
    totals: CpuSample,
    /// The start of the first pause of all threads, their length, and their period.
    pauses: (Time, Duration, Duration),
    /// The end of each core's last job.
    core_ends: Vec<Time>,
    /// The end of each thread's last job.
    thread_ends: [Time; 3],
    /// Of the present job.
    core_index: usize,
    thread: Thread,
    /// This host's time for some work, divided by that of a median host.
    cost_factor: f64,
    stalls: Stalls,
    wake_up_stalls: WakeUpStalls,
    rng: Rng,
}

/// Stalls arrive at a constant rate per unit of work, so an idle host has none. Their lengths have a Pareto distribution.
struct Stalls {
    min_ns: f64,
    max_ns: f64,
    mean_ns: f64,
    /// Outside a burst.
    steal_ratio: f64,
    mean_gap_ns: f64,
    /// The work until the next one.
    remaining_ns: f64,
    rng: Rng,
}

/// An idle virtual core must wait for a physical one.
struct WakeUpStalls {
    probability: f64,
    median_ns: f64,
    rng: Rng,
}

fn draw_normal_deviate(rng: &mut Rng) -> f64 {
    (2.0 * draw_exponential(rng)).sqrt() * (TAU * rng.f64()).cos()
}

impl WakeUpStalls {
    fn new(profile: &CpuProfile, mut rng: Rng) -> Self {
        let probability = profile.max_wake_up_stall_probability * rng.f64().powi(3);
        Self { probability, median_ns: profile.wake_up_stall_us * 1e3, rng }
    }

    #[inline]
    fn draw_stall_ns(&mut self, burst_probability: f64) -> f64 {
        if self.rng.f64() >= self.probability + burst_probability {
            return 0.0;
        }
        self.median_ns * (WAKE_UP_STALL_SPREAD * draw_normal_deviate(&mut self.rng)).exp()
    }
}

impl Stalls {
    fn new(profile: &CpuProfile, mut rng: Rng) -> Self {
        let steal_ratio = profile.steal_ratio * (profile.steal_spread * draw_normal_deviate(&mut rng)).exp();
        let [min_ns, max_ns] = [profile.min_stall_us, profile.max_stall_us].map(|time_us| time_us * 1e3);
        let mean_ns = (max_ns / min_ns).ln() / (1.0 / min_ns - 1.0 / max_ns);
        let mean_gap_ns = mean_ns / steal_ratio;
        let remaining_ns = mean_gap_ns * draw_exponential(&mut rng);
        Self { min_ns, max_ns, mean_ns, steal_ratio, mean_gap_ns, remaining_ns, rng }
    }

    /// The gaps are exponential, so a change of their mean can redraw the present one.
    #[inline]
    fn set_burst_ratio(&mut self, burst_ratio: f64) {
        let mean_gap_ns = self.mean_ns / (self.steal_ratio + burst_ratio);
        if mean_gap_ns != self.mean_gap_ns {
            self.mean_gap_ns = mean_gap_ns;
            self.remaining_ns = mean_gap_ns * draw_exponential(&mut self.rng);
        }
    }

    /// Returns the sum of the stalls during `work_ns`.
    #[inline]
    fn draw_stall_ns(&mut self, work_ns: f64) -> f64 {
        let mut stall_ns = 0.0;
        self.remaining_ns -= work_ns;
        while self.remaining_ns < 0.0 {
            self.remaining_ns += self.mean_gap_ns * draw_exponential(&mut self.rng);
            stall_ns += 1.0 / (1.0 / self.min_ns - self.rng.f64() * (1.0 / self.min_ns - 1.0 / self.max_ns));
        }
        stall_ns
    }
}

impl Cpu {
    pub fn new(profile: &CpuProfile, mut rng: Rng) -> Self {
        let wake_up_stalls = WakeUpStalls::new(profile, Rng::with_seed(!rng.get_seed()));
        let boot_steal_ns = BOOT_WAKE_UP_COUNT * wake_up_stalls.probability * wake_up_stalls.median_ns;
        Self {
            usage: CpuUsage::default(),
            bursts: StealBursts::new(profile, Rng::with_seed(rng.get_seed().swap_bytes())),
            totals: CpuSample { steal_time: Duration::from_nanos(boot_steal_ns as u64), ..CpuSample::default() },
            pauses: (Time::NEVER, Duration::ZERO, Duration::ZERO),
            core_ends: vec![Time(0); profile.core_count],
            thread_ends: [Time(0); 3],
            core_index: 0,
            thread: Thread::Daemon,
            cost_factor: profile.speed_ratio.powf(rng.f64() - 0.5),
            stalls: Stalls::new(profile, rng.fork()),
            wake_up_stalls,
            rng,
        }
    }

    pub fn read_sample(&mut self, now: Time) -> CpuSample {
        let noise = REFERENCE_NOISE_RATIO.powf(self.rng.f64() - 0.5);
        CpuSample {
            reference_time: REFERENCE_TIME.mul_f64(self.cost_factor * noise),
            uptime: now - Time(0),
            ..self.totals
        }
    }

    /// Starts the pauses of `profile` within one period after `now`. No counter shows them.
    pub fn begin_pauses(&mut self, now: Time, profile: &CpuProfile) {
        let [length, period] = [profile.pause_ms, profile.pause_period_ms].map(Duration::from_millis);
        self.pauses = (now + period.mul_f64(self.rng.f64()), length, period);
    }

    /// Returns the first time from `time` outside the pauses.
    #[inline]
    fn skip_pause(&self, time: Time) -> Time {
        let (first_start, length, period) = self.pauses;
        if time <= first_start {
            return time;
        }
        time + length.saturating_sub(Duration::from_nanos((time.0 - first_start.0) % period.as_nanos() as u64))
    }

    pub fn get_thread_end(&self, thread: Thread) -> Time {
        self.thread_ends[thread as usize]
    }

    /// Starts a job of `thread`, which has work from `ready_at`, unless it would not start before `deadline`. Returns its start.
    #[inline]
    pub fn begin_job(&mut self, thread: Thread, ready_at: Time, deadline: Time) -> Option<Time> {
        let (core_end, core_index) = self.core_ends.iter().copied().zip(0..).min().expect("core_count is positive");
        let runnable_at = ready_at.max(self.get_thread_end(thread));
        let start = self.skip_pause(runnable_at.max(core_end));
        if start >= deadline {
            return None;
        }
        if thread == Thread::Daemon {
            self.totals.run_queue_time += core_end - runnable_at;
        }
        let is_wake_up = ready_at > core_end.max(self.get_thread_end(thread));
        let [burst_ratio, burst_probability] = self.bursts.compute_stall_increase(start);
        self.stalls.set_burst_ratio(burst_ratio);
        let stall_ns = if is_wake_up { self.wake_up_stalls.draw_stall_ns(burst_probability) as u64 } else { 0 };
        self.record_steal(stall_ns);
        self.core_index = core_index;
        self.thread = thread;
        self.core_ends[core_index] = Time(start.0 + stall_ns);
        self.thread_ends[thread as usize] = start;
        Some(start)
    }

    /// Adds work to the present job, and returns when that is done.
    #[inline]
    pub fn run_work(&mut self, cost_ns: f64) -> Time {
        let work_time = self.occupy_core(cost_ns);
        self.usage.work_times[self.thread as usize] += work_time;
        if self.thread == Thread::Daemon {
            self.totals.run_time += work_time;
        }
        self.thread_ends[self.thread as usize] = self.core_ends[self.core_index];
        self.core_ends[self.core_index]
    }

    /// Ends the present job with work that its thread does not wait for.
    #[inline]
    pub fn run_kernel_work(&mut self, cost_ns: f64) {
        let work_time = self.occupy_core(cost_ns);
        self.usage.kernel_time += work_time;
    }

    /// Returns the time of the work on this host, without its stalls.
    #[inline]
    fn occupy_core(&mut self, cost_ns: f64) -> Duration {
        let work_ns = cost_ns * self.cost_factor;
        let stall_ns = self.stalls.draw_stall_ns(work_ns) as u64;
        self.record_steal(stall_ns);
        self.totals.busy_time += Duration::from_nanos(work_ns as u64);
        self.core_ends[self.core_index].0 += work_ns as u64 + stall_ns;
        Duration::from_nanos(work_ns as u64)
    }

    #[inline]
    fn record_steal(&mut self, stall_ns: u64) {
        self.usage.steal_time += Duration::from_nanos(stall_ns);
        self.totals.steal_time += Duration::from_nanos(stall_ns);
    }

    /// Delays the next job of the present thread by an exponential time, without occupying a core.
    pub fn delay_thread(&mut self, mean_ns: f64) {
        self.thread_ends[self.thread as usize].0 += (mean_ns * draw_exponential(&mut self.rng)) as u64;
    }
}
