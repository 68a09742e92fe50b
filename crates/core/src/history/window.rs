//! The congestion control of a daemon's reads. It yields to the ordering, because any queue on a path shrinks it.

use std::time::Duration;

use super::budget::Budget;
use crate::Time;

/// The limit of the entries in one reply.
pub(super) const MAX_PAGE_BYTES: usize = 32 << 10;
const MIN_WINDOW_BYTES: usize = 1 << 10;
const INITIAL_WINDOW_BYTES: usize = 16 << 10;
const MAX_WINDOW_BYTES: usize = 16 * MAX_PAGE_BYTES;
/// The delay that the largest window may have. See [`Window::get_target_delay`].
const MIN_TARGET_DELAY: Duration = Duration::from_millis(4);
/// The window halves if every reply of one interval was late, so one stalled peer has no effect.
const MIN_INTERVAL: Duration = Duration::from_millis(20);
const MIN_INTERVAL_REPLY_COUNT: u32 = 4;

/// Returns how many pages must be in flight to read one in each millisecond, which is a daemon's highest rate.
pub(super) fn count_pages_in_flight(round_trip: Duration) -> u64 {
    (round_trip.as_millis() as u64 + 1).min((MAX_WINDOW_BYTES / MAX_PAGE_BYTES) as u64)
}

pub(super) struct Window {
    /// The limit of the `max_bytes` of all unanswered requests together.
    pub byte_count: usize,
    pub budget: Budget,
    pub bytes_per_second: u64,
    interval_end: Time,
    reply_count: u32,
    /// Within the present interval, the least delay on a path and the least that includes the wait at the server.
    min_delays: Option<[Duration; 2]>,
}

impl Window {
    pub fn new(bytes_per_second: u64) -> Self {
        let (budget, byte_count) = (Budget::default(), INITIAL_WINDOW_BYTES);
        Self { byte_count, budget, bytes_per_second, interval_end: Time(0), reply_count: 0, min_delays: None }
    }

    /// A small window is divided too, so that a loss or a stalled peer blocks only a part of it.
    pub fn get_page_bytes(&self) -> usize {
        (self.byte_count / 2).clamp(MIN_WINDOW_BYTES, MAX_PAGE_BYTES)
    }

    /// A small window tolerates a longer delay, because a busy host has one that no window can shorten. With a constant
    /// target, that would reduce the reads to one datagram for each round trip.
    fn get_target_delay(&self) -> Duration {
        MIN_TARGET_DELAY.mul_f64((MAX_WINDOW_BYTES as f64 / self.byte_count as f64).sqrt())
    }

    /// `path_delay` is the round trip above that path's shortest, without the `queue_delay` at the server.
    pub fn record_reply(&mut self, now: Time, page_bytes: usize, path_delay: Duration, queue_delay: Duration) {
        let [min_path_delay, min_delay] = self.min_delays.unwrap_or([Duration::MAX; 2]);
        let delays = [min_path_delay.min(path_delay), min_delay.min(path_delay + queue_delay)];
        (self.min_delays, self.reply_count) = (Some(delays), self.reply_count + 1);
        let target_delay = self.get_target_delay();
        if path_delay + queue_delay <= target_delay {
            self.byte_count = MAX_WINDOW_BYTES.min(self.byte_count + page_bytes / 2);
        }
        if now >= self.interval_end && self.reply_count >= MIN_INTERVAL_REPLY_COUNT {
            (self.interval_end, self.reply_count, self.min_delays) = (now + MIN_INTERVAL, 0, None);
            // Small pages would only add to the work of a busy server.
            let min_bytes = if delays[0] > target_delay { MIN_WINDOW_BYTES } else { 2 * MAX_PAGE_BYTES };
            if delays[1] > target_delay {
                self.byte_count = self.byte_count.min(min_bytes.max(self.byte_count / 2));
            }
        }
    }

    pub fn record_timeout(&mut self) {
        self.byte_count = MIN_WINDOW_BYTES.max(self.byte_count / 4 * 3);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the least and the greatest size in the steady state, if the path's delay is a function of that size.
    fn find_size_range(compute_delay: impl Fn(usize) -> Duration) -> [usize; 2] {
        let (mut window, mut now) = (Window::new(1), Time(0));
        let sizes = Vec::from_iter((0..2000).map(|_| {
            let (page_bytes, delay) = (window.get_page_bytes(), compute_delay(window.byte_count));
            now = now + delay * page_bytes as u32 / window.byte_count as u32;
            window.record_reply(now, page_bytes, delay, Duration::ZERO);
            window.byte_count
        }));
        [sizes[1000..].iter().min(), sizes[1000..].iter().max()].map(|size| *size.unwrap())
    }

    #[test]
    fn constant_delay_of_a_busy_host_leaves_a_useful_window() {
        let [min_bytes, _] = find_size_range(|_| Duration::from_millis(12));
        assert!(min_bytes >= 24 << 10, "min_bytes = {min_bytes}");
    }

    #[test]
    fn queue_of_a_slow_link_stays_short() {
        for (mbit_s, max_delay_ms) in [(1, 60), (16, 25), (500, 7)] {
            let compute_delay = |byte_count| Duration::from_micros(8 * byte_count as u64 / mbit_s);
            let [_, max_bytes] = find_size_range(compute_delay);
            assert!(compute_delay(max_bytes).as_millis() <= max_delay_ms, "{max_bytes} bytes at {mbit_s} Mbit/s");
        }
    }
}
