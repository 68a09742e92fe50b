//! Decides when a daemon lowers its send buffer limit. See `journal/bursts.md`.

use crate::format::record::MAX_BODY_BYTES;

/// Under overload, a large buffer would only prolong the recovery.
const CONGESTED_BUFFER_DIVISOR: usize = 32;
/// The backlog's part of the limit falls by the ordered bytes divided by this. A slower sender is not refused.
const DRAIN_DIVISOR: usize = 16;

#[derive(Default)]
pub(crate) struct SendBufferLimit {
    /// Present while the oldest unordered request is older than [`Timeouts::MAX_BACKLOG_AGE`](crate::format::timeouts::Timeouts).
    /// It starts as the backlog of that time, which may then only shrink.
    backlog_bytes: Option<usize>,
    /// The sorted costs of the unordered requests above [`MAX_BODY_BYTES`]. The send buffer bounds their number.
    large_costs: Vec<usize>,
}

impl SendBufferLimit {
    pub fn set_congestion(&mut self, is_congested: bool, pending_bytes: usize) {
        self.backlog_bytes = is_congested.then(|| self.backlog_bytes.unwrap_or(pending_bytes));
    }

    pub fn get_limit(&self, send_buffer_bytes: usize) -> usize {
        let Some(backlog_bytes) = self.backlog_bytes else { return send_buffer_bytes };
        // One large message is no overload, although a safe one can take that long to reach every daemon.
        send_buffer_bytes.min(send_buffer_bytes / CONGESTED_BUFFER_DIVISOR + backlog_bytes.max(self.get_largest_cost()))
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
        if let Some(backlog_bytes) = &mut self.backlog_bytes {
            *backlog_bytes = backlog_bytes.saturating_sub(cost_bytes / DRAIN_DIVISOR);
        }
        if let Ok(index) = self.large_costs.binary_search(&cost_bytes) {
            self.large_costs.remove(index);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lower_limit_exempts_only_the_largest_request() {
        let mut buffer_limit = SendBufferLimit { backlog_bytes: Some(0), ..SendBufferLimit::default() };
        [50_000, 200, 90_000, 90_000].into_iter().for_each(|cost_bytes| buffer_limit.add_request(cost_bytes));
        assert_eq!(buffer_limit.get_limit(64_000), 64_000);
        let limits = [90_000, 90_000, 50_000].map(|cost_bytes| {
            buffer_limit.remove_request(cost_bytes);
            buffer_limit.get_limit(320_000)
        });
        assert_eq!(limits, [100_000, 60_000, 10_000]);
    }
}
