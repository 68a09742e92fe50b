//! Decides when a daemon lowers its send buffer limit. See `journal/flow-control.md`.

use std::time::Duration;

use crate::Time;
use crate::record::MAX_BODY_BYTES;

/// Under overload, a large buffer would only prolong the recovery.
const CONGESTED_BUFFER_DIVISOR: usize = 32;

#[derive(Default)]
pub(crate) struct SendBufferLimit {
    is_congested: bool,
    /// When the oldest request was last young, or the backlog last exceeded the lower limit.
    lower_limit_started_at: Time,
    /// The sorted costs of the unordered requests above [`MAX_BODY_BYTES`]. The send buffer bounds their number.
    large_costs: Vec<usize>,
}

impl SendBufferLimit {
    pub fn get_limit(&self, send_buffer_bytes: usize) -> usize {
        if !self.is_congested {
            return send_buffer_bytes;
        }
        // One large message is no overload, although a safe one can take that long to reach every daemon.
        send_buffer_bytes.min(send_buffer_bytes / CONGESTED_BUFFER_DIVISOR + self.get_largest_cost())
    }

    /// Returns 0 unless an unordered request is above [`MAX_BODY_BYTES`].
    #[inline]
    pub fn get_largest_cost(&self) -> usize {
        self.large_costs.last().copied().unwrap_or(0)
    }

    #[inline]
    pub fn add_request(&mut self, cost_bytes: usize) {
        if cost_bytes > MAX_BODY_BYTES {
            self.large_costs.insert(self.large_costs.partition_point(|&other| other <= cost_bytes), cost_bytes);
        }
    }

    #[inline]
    pub fn remove_request(&mut self, cost_bytes: usize) {
        if let Ok(index) = self.large_costs.binary_search(&cost_bytes) {
            self.large_costs.remove(index);
        }
    }

    /// `delay` is the age of the oldest unordered request, and `is_full` whether the backlog exceeds [`Self::get_limit`].
    pub fn record_backlog(&mut self, now: Time, suspicion_timeout: Duration, delay: Duration, is_full: bool) {
        // Longer than a reformation takes.
        let max_normal_delay = 3 * suspicion_timeout;
        if delay <= max_normal_delay || is_full {
            self.lower_limit_started_at = now;
        }
        // A backlog that stays below the lower limit is no overload. It is what a fault has left, and needs room for bursts.
        let is_draining = now - self.lower_limit_started_at > max_normal_delay && delay <= 10 * suspicion_timeout;
        self.is_congested = delay > max_normal_delay && !is_draining;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the limit of a 3,200-byte buffer after each `(now_ms, delay_ms, is_full)`.
    fn list_limits<const N: usize>(samples: [(u64, u64, bool); N]) -> [usize; N] {
        let (mut buffer_limit, suspicion_timeout) = (SendBufferLimit::default(), Duration::from_millis(100));
        samples.map(|(now_ms, delay_ms, is_full)| {
            let now = Time(0) + Duration::from_millis(now_ms);
            buffer_limit.record_backlog(now, suspicion_timeout, Duration::from_millis(delay_ms), is_full);
            buffer_limit.get_limit(3200)
        })
    }

    #[test]
    fn overload_keeps_the_lower_limit() {
        let samples = [(300, 300, false), (310, 310, false), (600, 500, true), (850, 500, false), (890, 500, true)];
        assert_eq!(list_limits(samples), [3200, 100, 100, 100, 100]);
    }

    #[test]
    fn lower_limit_exempts_only_the_largest_request() {
        let mut buffer_limit = SendBufferLimit { is_congested: true, ..SendBufferLimit::default() };
        [50_000, 200, 90_000, 90_000].into_iter().for_each(|cost_bytes| buffer_limit.add_request(cost_bytes));
        assert_eq!(buffer_limit.get_limit(64_000), 64_000);
        let limits = [90_000, 90_000, 50_000].map(|cost_bytes| {
            buffer_limit.remove_request(cost_bytes);
            buffer_limit.get_limit(320_000)
        });
        assert_eq!(limits, [100_000, 60_000, 10_000]);
    }

    #[test]
    fn draining_backlog_has_the_whole_buffer_until_it_is_old() {
        let samples =
            [(1000, 700, true), (1300, 650, false), (1301, 650, false), (1700, 1000, false), (1701, 1001, false)];
        assert_eq!(list_limits(samples), [100, 100, 3200, 3200, 100]);
    }
}
