//! The congestion control of a daemon's reads. It yields to the ordering, because any queue on a path shrinks it.

use std::time::Duration;

use super::budget::Budget;
use crate::Time;

/// The limit of the entries in one reply.
pub(super) const MAX_PAGE_BYTES: usize = 32 << 10;
const MIN_WINDOW_BYTES: usize = 1 << 10;
const INITIAL_WINDOW_BYTES: usize = 16 << 10;
const MAX_WINDOW_BYTES: usize = 16 * MAX_PAGE_BYTES;
/// The window halves if every reply of one interval was later than this. One stalled peer thus has no effect.
const TARGET_DELAY: Duration = Duration::from_millis(5);
const INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct Window {
    /// The limit of the `max_bytes` of all unanswered requests together.
    pub byte_count: usize,
    pub budget: Budget,
    pub bytes_per_second: u64,
    interval_end: Time,
    /// Within the present interval, the least delay on a path and the least that includes the wait at the server.
    min_delays: Option<[Duration; 2]>,
}

impl Window {
    pub fn new(bytes_per_second: u64) -> Self {
        let (budget, byte_count) = (Budget::default(), INITIAL_WINDOW_BYTES);
        Self { byte_count, budget, bytes_per_second, interval_end: Time(0), min_delays: None }
    }

    /// A small window is divided too, so that a loss or a stalled peer blocks only a part of it.
    pub fn get_page_bytes(&self) -> usize {
        (self.byte_count / 2).clamp(MIN_WINDOW_BYTES, MAX_PAGE_BYTES)
    }

    /// `path_delay` is the round trip above that path's shortest, without the `queue_delay` at the server.
    pub fn record_reply(&mut self, now: Time, page_bytes: usize, path_delay: Duration, queue_delay: Duration) {
        let [min_path_delay, min_delay] = self.min_delays.unwrap_or([Duration::MAX; 2]);
        let delays = [min_path_delay.min(path_delay), min_delay.min(path_delay + queue_delay)];
        self.min_delays = Some(delays);
        if path_delay + queue_delay <= TARGET_DELAY {
            self.byte_count = MAX_WINDOW_BYTES.min(self.byte_count + page_bytes / 2);
        }
        if now >= self.interval_end {
            (self.interval_end, self.min_delays) = (now + INTERVAL, None);
            // Small pages would only add to the work of a busy server.
            let min_bytes = if delays[0] > TARGET_DELAY { MIN_WINDOW_BYTES } else { 2 * MAX_PAGE_BYTES };
            if delays[1] > TARGET_DELAY {
                self.byte_count = self.byte_count.min(min_bytes.max(self.byte_count / 2));
            }
        }
    }

    pub fn record_timeout(&mut self) {
        self.byte_count = MIN_WINDOW_BYTES.max(self.byte_count / 4 * 3);
    }
}
