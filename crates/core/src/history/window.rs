//! The congestion control of a daemon's reads. It yields to the ordering, because a queue that the reads cause shrinks it.
//!
//! Busy hosts add a delay that no window can shorten. Yielding to that would make a replay slower than the expiry. So a
//! delay counts as the reads' own only if halving the window shortens it.

use std::time::Duration;

use super::budget::Budget;
use crate::Time;
use crate::base::peak_delay::PeakDelay;

/// The limit of the entries in one reply.
pub(super) const MAX_PAGE_BYTES: usize = 32 << 10;
const MIN_WINDOW_BYTES: usize = 1 << 10;
const INITIAL_WINDOW_BYTES: usize = 16 << 10;
const MAX_WINDOW_BYTES: usize = 16 * MAX_PAGE_BYTES;
/// The delay that the largest window may cause. See [`Window::get_target_delay`].
const MIN_TARGET_DELAY: Duration = Duration::from_millis(4);
/// A step has this many replies or more, and only its least delay counts, so one stalled peer has no effect.
const MIN_STEP_REPLY_COUNT: u32 = 4;

/// Returns how many pages must be in flight to read four in each millisecond, which is a daemon's highest rate.
pub(super) fn count_pages_in_flight(round_trip: Duration) -> u64 {
    (round_trip.as_micros() as u64 / 250 + 1).min((MAX_WINDOW_BYTES / MAX_PAGE_BYTES) as u64)
}

/// Consecutive replies, until their pages amount to the window.
#[derive(Default)]
struct Step {
    page_bytes: usize,
    reply_count: u32,
    /// The least delay on a path, and the least wait at a server.
    min_delays: Option<[Duration; 2]>,
    /// The sums of the delays on the paths, and of the whole round trips.
    totals: [Duration; 2],
}

/// The result of the last step.
#[derive(Clone, Copy)]
enum Trend {
    Growing,
    /// Its least delay was above the target. The next step must confirm that.
    Late,
    /// The window has halved at this mean delay above the base, and this mean round trip.
    Halved {
        delay: Duration,
        round_trip: Duration,
    },
}

pub(super) struct Window {
    /// The limit of the `max_bytes` of all unanswered requests together.
    pub byte_count: usize,
    pub budget: Budget,
    pub bytes_per_second: u64,
    /// The part of the paths' mean delay that the reads do not cause.
    base_delay: Duration,
    /// The recent mean of the whole delay. It extends the timeouts, because a path's shortest round trip can be far below its usual one.
    pub mean_delay: Duration,
    /// The longest recent wait at any source. It extends the timeouts too, because a new read does not know its source's queue.
    pub peak_queue_delay: PeakDelay,
    step: Step,
    trend: Trend,
    /// The last late step. Only later requests show the effect of the present size.
    late_at: Time,
    /// The last timeout that has reduced the window.
    pub timeout_at: Time,
    /// Whether the last halving has shortened the delay. The window then grows slowly.
    is_near_capacity: bool,
}

impl Window {
    pub fn new(bytes_per_second: u64) -> Self {
        Self {
            byte_count: INITIAL_WINDOW_BYTES,
            budget: Budget::default(),
            bytes_per_second,
            base_delay: Duration::ZERO,
            mean_delay: Duration::ZERO,
            peak_queue_delay: PeakDelay::default(),
            step: Step::default(),
            trend: Trend::Growing,
            late_at: Time(0),
            timeout_at: Time(0),
            is_near_capacity: false,
        }
    }

    /// A small window is divided too, so that a loss or a stalled peer blocks only a part of it.
    pub fn get_page_bytes(&self) -> usize {
        (self.byte_count / 2).clamp(MIN_WINDOW_BYTES, MAX_PAGE_BYTES)
    }

    /// A small window may cause a longer delay, because on a slow link a few datagrams do.
    fn get_target_delay(&self) -> Duration {
        MIN_TARGET_DELAY.mul_f64((MAX_WINDOW_BYTES as f64 / self.byte_count as f64).sqrt())
    }

    /// The request has left at `sent_at`. `delays` are the round trip above that path's shortest without the wait at the
    /// server, and that wait.
    pub fn record_reply(&mut self, now: Time, sent_at: Time, page_bytes: usize, delays: [Duration; 2]) {
        self.mean_delay = (7 * self.mean_delay + delays[0]) / 8;
        self.peak_queue_delay.record_delay(now, delays[1]);
        if sent_at < self.late_at {
            return;
        }
        let step = &mut self.step;
        let min_delays = step.min_delays.map_or(delays, |min| [0, 1].map(|index| min[index].min(delays[index])));
        (step.page_bytes, step.reply_count) = (step.page_bytes + page_bytes, step.reply_count + 1);
        step.min_delays = Some(min_delays);
        step.totals = [step.totals[0] + delays[0], step.totals[1] + (now - sent_at).saturating_sub(delays[1])];
        if step.page_bytes >= self.byte_count && step.reply_count >= MIN_STEP_REPLY_COUNT {
            let means = step.totals.map(|total| total / step.reply_count);
            self.step = Step::default();
            let byte_count = self.compute_next_size(now, min_delays, means);
            self.byte_count = byte_count.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        }
    }

    fn compute_next_size(
        &mut self,
        now: Time,
        [path_delay, queue_delay]: [Duration; 2],
        [mean_delay, round_trip]: [Duration; 2],
    ) -> usize {
        let (target_delay, excess_delay) = (self.get_target_delay(), path_delay.saturating_sub(self.base_delay));
        let mean_excess = mean_delay.saturating_sub(self.base_delay);
        self.base_delay -= self.base_delay.saturating_sub(mean_delay) / 2;
        let previous_trend = std::mem::replace(&mut self.trend, Trend::Growing);
        if let Trend::Halved { delay: previous_delay, round_trip } = previous_trend {
            // On a full link, the round trip halves with the window until the queue is empty. Other delays fall less, by
            // chance or with the page's size.
            self.is_near_capacity =
                mean_excess <= previous_delay.saturating_sub(round_trip / 3).max(previous_delay / 4);
            if !self.is_near_capacity {
                self.base_delay += mean_excess.min(previous_delay);
                return 2 * self.byte_count;
            }
        }
        if excess_delay > target_delay {
            let is_confirmed = !matches!(previous_trend, Trend::Growing);
            (self.trend, self.late_at) =
                (if is_confirmed { Trend::Halved { delay: mean_excess, round_trip } } else { Trend::Late }, now);
            return self.byte_count >> u32::from(is_confirmed);
        }
        let grown_bytes = self.byte_count + self.byte_count / if self.is_near_capacity { 4 } else { 1 };
        // Many daemons share a server, so its queue always counts. Small pages would only add to its work.
        if queue_delay > target_delay {
            (self.byte_count / 2).max(2 * MAX_PAGE_BYTES).min(grown_bytes)
        } else {
            grown_bytes
        }
    }

    /// The requests that were in flight together count once, because one stall makes all of them time out.
    pub fn record_timeout(&mut self, now: Time, sent_at: Time) {
        if sent_at >= self.timeout_at {
            (self.byte_count, self.timeout_at) = (MIN_WINDOW_BYTES.max(self.byte_count / 4 * 3), now);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// Returns the sizes in the steady state, ascending. Each reply passes a link of `mbit_s`, and also has a delay from
    /// `draw_delay_ms`.
    fn list_sizes(mbit_s: u64, mut draw_delay_ms: impl FnMut() -> u64) -> Vec<usize> {
        let (mut window, mut now, mut link_free_at) = (Window::new(1), Time(0), Time(0));
        let mut replies = VecDeque::<(Time, Time, usize)>::new();
        let sizes = (0..4000).map(|_| {
            let page_bytes = window.get_page_bytes();
            while replies.iter().map(|reply| reply.2).sum::<usize>() + page_bytes <= window.byte_count {
                link_free_at = link_free_at.max(now) + Duration::from_micros(8 * page_bytes as u64 / mbit_s);
                replies.push_back((link_free_at + Duration::from_millis(draw_delay_ms()), now, page_bytes));
            }
            replies.make_contiguous().sort_unstable();
            let (arrived_at, sent_at, page_bytes) = replies.pop_front().unwrap();
            now = arrived_at;
            window.record_reply(now, sent_at, page_bytes, [now - sent_at, Duration::ZERO]);
            window.byte_count
        });
        let mut sizes = Vec::from_iter(sizes.skip(2000));
        sizes.sort_unstable();
        sizes
    }

    #[test]
    fn delay_of_busy_hosts_leaves_a_large_window() {
        let mut rng = fastrand::Rng::with_seed(1);
        for delays_ms in [12..=12, 100..=100, 0..=30, 20..=80] {
            let sizes = list_sizes(10_000, || rng.u64(delays_ms.clone()));
            let [min_bytes, median_bytes] = [sizes[0], sizes[sizes.len() / 2]];
            assert!(min_bytes >= 24 << 10 && median_bytes >= 200 << 10, "{min_bytes}, {median_bytes} at {delays_ms:?}");
        }
    }

    #[test]
    fn queue_of_a_slow_link_stays_short() {
        for (mbit_s, max_delay_ms) in [(1, 60), (16, 25), (500, 7)] {
            let max_bytes = *list_sizes(mbit_s, || 0).last().unwrap();
            assert!(8 * max_bytes as u64 / mbit_s / 1000 <= max_delay_ms, "{max_bytes} bytes at {mbit_s} Mbit/s");
        }
    }

    #[test]
    fn delay_of_busy_hosts_hides_no_queue_of_a_slow_link() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (mbit_s, max_delay_ms) in [(1, 120), (16, 100)] {
            let sizes = list_sizes(mbit_s, || rng.u64(0..=30));
            let byte_count = sizes[sizes.len() * 9 / 10];
            assert!(8 * byte_count as u64 / mbit_s / 1000 <= max_delay_ms, "{byte_count} bytes at {mbit_s} Mbit/s");
        }
    }
}
