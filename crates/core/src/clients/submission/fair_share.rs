//! Divides a nearly full send buffer among the connections that use it. See `journal/fair-share.md`.

use super::send_buffer_limit::SendBufferLimit;

/// The part of the buffer that only connections within their share can use.
const RESERVE_DIVISOR: usize = 8;
/// With less than a few requests for each connection, all of them cause the overload. Admitting one more request from
/// each would only multiply the backlog.
const MIN_SHARE_BYTES: usize = 2 << 10;

/// What competes for the send buffer.
pub(super) struct SendBufferUsage {
    /// The cost of the requests in the buffer.
    pub pending_bytes: usize,
    /// The requests of closed connections that have yet to enter it.
    pub waiting_bytes: usize,
    /// The connections with a request in it.
    pub sender_count: usize,
}

/// Returns `None` while the buffer has space for every connection. Otherwise returns the unordered bytes that each may have.
#[inline]
pub(super) fn compute_fair_share(
    buffer_limit: &SendBufferLimit,
    capacity_bytes: usize,
    usage: SendBufferUsage,
) -> Option<usize> {
    // The request that crosses the threshold is likely to be as large as an earlier one, and must not take the reserve.
    let reserve_bytes = (capacity_bytes / RESERVE_DIVISOR + buffer_limit.get_largest_cost()).min(capacity_bytes / 2);
    let threshold_bytes = buffer_limit.get_limit(capacity_bytes).min(capacity_bytes - reserve_bytes);
    (usage.pending_bytes > threshold_bytes).then(|| {
        // All shares together stay below the threshold, so a request that exceeds a share does not starve.
        let share_bytes = threshold_bytes / (usage.sender_count + 1);
        let is_over_limit = usage.pending_bytes + usage.waiting_bytes > capacity_bytes;
        if is_over_limit || share_bytes < MIN_SHARE_BYTES { 0 } else { share_bytes }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_share(
        buffer_limit: &SendBufferLimit,
        [pending_bytes, waiting_bytes, sender_count]: [usize; 3],
    ) -> Option<usize> {
        compute_fair_share(buffer_limit, 800_000, SendBufferUsage { pending_bytes, waiting_bytes, sender_count })
    }

    #[test]
    fn shares_apply_between_the_threshold_and_the_capacity() {
        let demands = [[700_000, 0, 4], [700_001, 0, 4], [800_001, 0, 4], [700_001, 100_000, 4], [700_001, 0, 400]];
        let shares = demands.map(|usage| compute_share(&SendBufferLimit::default(), usage));
        assert_eq!(shares, [None, Some(140_000), Some(0), Some(0), Some(0)]);
    }

    #[test]
    fn large_request_lowers_the_threshold_to_at_most_half() {
        let mut buffer_limit = SendBufferLimit::default();
        buffer_limit.add_request(200_000);
        assert_eq!(compute_share(&buffer_limit, [500_001, 0, 1]), Some(250_000));
        buffer_limit.add_request(700_000);
        assert_eq!([400_000, 400_001].map(|bytes| compute_share(&buffer_limit, [bytes, 0, 1])), [None, Some(200_000)]);
    }
}
