//! Averages a daemon's [`CpuSample`]s and the stalls of its event loop, and schedules their report to the leader.

use std::net::SocketAddr;
use std::time::Duration;

use crate::transport::context::Context;
use crate::{CpuMetrics, CpuSample, Time};

/// The time constant of the averages.
const AVERAGING_TIME: Duration = Duration::from_secs(10);
/// The totals before the first sample count as at most this much work, so a host has a score before it has a load.
const MAX_INITIAL_WORK_S: f64 = 2.0;
/// Each wake-up can wait, so an idle host waits as if it had the work of this many cores. See `journal/host-scores.md`.
const IDLE_CORE_COUNT: f64 = 0.2;
/// A longer stall counts as this. It is a pause, which the failure detector handles.
pub(super) const MAX_STALL: Duration = Duration::from_millis(50);
/// The stalls of this many samples count, without those of the worst half. Only recurring ones thus move a role.
const STALL_SAMPLE_COUNT: usize = 8;
const IGNORED_STALL_SAMPLE_COUNT: usize = 4;
/// The leader receives about one report in this time, whatever the number of hosts.
const REPORT_SPACING: Duration = Duration::from_millis(4);

/// The moving ratio of two counters: a time of waiting, and a time of work.
#[derive(Default)]
struct WaitRatio {
    totals_s: Option<[f64; 2]>,
    sums_s: [f64; 2],
}

impl WaitRatio {
    /// `weight` is the part of the earlier samples that expires.
    fn record_totals(&mut self, weight: f64, uptime: Duration, wait_time: Duration, work_time: Duration) {
        let totals_s = [wait_time.as_secs_f64(), work_time.as_secs_f64() + IDLE_CORE_COUNT * uptime.as_secs_f64()];
        self.sums_s = match self.totals_s.replace(totals_s) {
            Some(previous_s) => {
                [0, 1].map(|index| (1.0 - weight) * self.sums_s[index] + (totals_s[index] - previous_s[index]).max(0.0))
            }
            None => totals_s.map(|total_s| total_s * MAX_INITIAL_WORK_S / totals_s[1].max(MAX_INITIAL_WORK_S)),
        };
    }

    /// The counters advance in ticks of 10 ms, so a ratio of small sums would be noise.
    fn get_permille(&self) -> u32 {
        (1000.0 * self.sums_s[0] / self.sums_s[1].max(MAX_INITIAL_WORK_S / 4.0)) as u32
    }
}

/// Belongs to the process. Its times include pauses.
#[derive(Default)]
pub(crate) struct CpuMeter {
    sampled_at: Option<Time>,
    sample_count: u32,
    reference_ns: f64,
    steal: WaitRatio,
    run_queue: WaitRatio,
    /// When the deferral of the inputs has ended after the last poll, and the deadline that this poll has returned.
    polled: Option<(Time, Time)>,
    /// The longest wait of a datagram since then.
    max_read_delay: Duration,
    /// The sum of the squares of the stalls since `sampled_at`, in seconds.
    squared_stall_sum: f64,
    /// The [`CpuMetrics::stall_us`] of the last samples, the latest first.
    stalls_us: [u32; STALL_SAMPLE_COUNT],
    /// The leader and the own incarnation in the last report, and when the next one is due.
    reported: Option<((SocketAddr, u64), Time)>,
    has_new_sample: bool,
}

impl CpuMeter {
    #[inline]
    pub fn record_read_delay(&mut self, delay: Duration) {
        self.max_read_delay = self.max_read_delay.max(delay);
    }

    /// The part of a read delay that precedes the previous call's `deferred_until` is no stall.
    #[inline]
    pub fn record_poll(&mut self, now: Time, deferred_until: Time, deadline: Time) {
        let read_delay = std::mem::take(&mut self.max_read_delay);
        let Some((readable_at, due_at)) = self.polled.replace((deferred_until, deadline)) else { return };
        let stall = read_delay.min(now - readable_at).max(now - due_at).min(MAX_STALL);
        self.squared_stall_sum += stall.as_secs_f64().powi(2);
    }

    pub fn record_sample(&mut self, now: Time, sample: CpuSample) {
        let elapsed = self.sampled_at.replace(now).map_or(AVERAGING_TIME, |sampled_at| now - sampled_at);
        self.sample_count = self.sample_count.saturating_add(1);
        let weight = elapsed.div_duration_f64(AVERAGING_TIME).min(1.0);
        let reference_weight = weight.max(1.0 / f64::from(self.sample_count));
        self.reference_ns += reference_weight * (sample.reference_time.as_nanos() as f64 - self.reference_ns);
        self.steal.record_totals(weight, sample.uptime, sample.steal_time, sample.busy_time);
        self.run_queue.record_totals(weight, sample.uptime, sample.run_queue_time, sample.run_time);
        let stall_s = std::mem::take(&mut self.squared_stall_sum) / 2.0 / elapsed.max(MAX_STALL).as_secs_f64();
        self.stalls_us.rotate_right(1);
        self.stalls_us[0] = (1e6 * stall_s) as u32;
        self.has_new_sample = true;
    }

    pub fn get_metrics(&self) -> Option<CpuMetrics> {
        let mut stalls_us = self.stalls_us;
        stalls_us.sort_unstable();
        self.sampled_at.map(|_| CpuMetrics {
            reference_ns: self.reference_ns as u32,
            steal_permille: self.steal.get_permille(),
            run_queue_permille: self.run_queue.get_permille(),
            stall_us: stalls_us[STALL_SAMPLE_COUNT - 1 - IGNORED_STALL_SAMPLE_COUNT],
        })
    }

    /// Returns a report if one is due. A new `leader` or `incarnation` needs one at once. It sets no timer, so it never
    /// wakes a daemon.
    #[inline]
    pub fn poll_report(
        &mut self,
        context: &Context,
        leader: SocketAddr,
        incarnation: u64,
        host_count: usize,
    ) -> Option<CpuMetrics> {
        let is_current = |(key, due_at)| key == (leader, incarnation) && (context.now < due_at || !self.has_new_sample);
        if self.sampled_at.is_none() || self.reported.is_some_and(is_current) {
            return None;
        }
        let due_at = context.now + REPORT_SPACING * host_count as u32;
        self.reported = Some(((leader, incarnation), due_at));
        self.has_new_sample = false;
        self.get_metrics()
    }
}
