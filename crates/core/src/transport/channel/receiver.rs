//! The receiving half of a channel: reassembly and requests for missing ranges.

use std::ops::Range;
use std::time::Duration;

use ordercast_wire::buffer::ByteQueue;
use smallvec::SmallVec;

use crate::Time;
use crate::base::delay_estimator::{DelayEstimator, RequestMargin};
use crate::format::datagram::{Malformed, MissingRange};
use crate::transport::context::Context;

/// No sender has more bytes in flight.
pub(super) const MAX_AHEAD_BYTES: u64 = 2 << 20;
/// Set in the end of a requested range that no later byte has overtaken, and that can therefore be in a slow link's queue.
pub(super) const TAIL_FLAG: u64 = 1 << 63;
/// The sender's window plus the largest frame, a member list.
const MAX_BUFFERED_BYTES: usize = 256 << 20;
/// Data that would need more disjoint ranges is dropped and requested again.
const MAX_RANGE_COUNT: usize = 256;
/// As many as fit the smallest datagram.
const MAX_REQUESTED_RANGE_COUNT: usize = 27;

/// Acknowledgements wait as long as a gap can be reordering, so this is well below the sender's longest timeout.
const MAX_REQUEST_MARGIN: Duration = Duration::from_millis(10);

/// Offsets satisfy `consumed_offset <= received_offset <= sent_offset`.
pub(crate) struct Receiver {
    /// The bytes from `consumed_offset`, with zeros in the gaps.
    queue: ByteQueue,
    pub consumed_offset: u64,
    pub received_offset: u64,
    /// How far the peer is known to have sent.
    sent_offset: u64,
    /// The sorted, disjoint ranges that have arrived beyond `received_offset`.
    ranges: SmallVec<[Range<u64>; 4]>,
    /// Gaps before this offset have been requested.
    requested_offset: u64,
    /// When to request the gaps beyond `requested_offset`.
    request_at: Time,
    /// When to request all gaps again.
    retry_at: Time,
    /// Requests for the first gap since it last shrank.
    retry_count: u32,
    /// Until this time, the bytes after the last range count as still in transit.
    tail_expires_at: Time,
    request_margin: RequestMargin,
    /// Requests that no duplicate has yet shown to be spurious, since the last gap opened.
    request_count: u32,
    /// Whether, since the last request, a datagram has arrived that was overtaken before that request.
    pub(super) has_reordering: bool,
}

impl Default for Receiver {
    fn default() -> Self {
        Self {
            queue: ByteQueue::default(),
            consumed_offset: 0,
            received_offset: 0,
            sent_offset: 0,
            ranges: SmallVec::new(),
            requested_offset: 0,
            request_at: Time::NEVER,
            retry_at: Time::NEVER,
            retry_count: 0,
            tail_expires_at: Time(0),
            request_margin: RequestMargin::default(),
            request_count: 0,
            has_reordering: false,
        }
    }
}

impl Receiver {
    /// The contiguous bytes that have not been consumed.
    #[inline]
    pub fn get_readable(&self) -> &[u8] {
        &self.queue.get_bytes()[..(self.received_offset - self.consumed_offset) as usize]
    }

    #[inline]
    pub(super) fn has_gap(&self) -> bool {
        self.received_offset < self.sent_offset
    }

    #[inline]
    pub(super) fn has_new_bytes(&self, offset: u64, data: &[u8]) -> bool {
        !self.has_received(&(offset.max(self.received_offset)..offset.saturating_add(data.len() as u64)))
    }

    /// Estimates how long the first gap has been requested without an answer.
    pub fn estimate_gap_age(&self, context: &Context) -> Duration {
        context.get_max_retry_interval() * self.retry_count
    }

    pub(super) fn consume(&mut self, byte_count: usize) {
        self.consumed_offset += byte_count as u64;
        assert!(self.consumed_offset <= self.received_offset);
        self.queue.discard(byte_count);
    }

    pub(super) fn append_queue(&mut self, queue: &mut ByteQueue) {
        self.received_offset += queue.get_size() as u64;
        self.queue.append_queue(queue);
    }

    /// Whether there is a gap, and reordering can still explain every gap.
    #[inline]
    pub(super) fn is_awaiting_batch(&self) -> bool {
        self.request_at != Time::NEVER && self.retry_at == Time::NEVER
    }

    #[inline]
    pub(super) fn get_deadline(&self) -> Time {
        self.request_at.min(self.retry_at)
    }

    /// Stores `data` at `offset`, and notes that the peer has sent `sent_bytes` from there.
    pub(super) fn handle_data(
        &mut self,
        now: Time,
        reorder_delay: Duration,
        offset: u64,
        sent_bytes: u64,
        data: &[u8],
    ) -> Result<(), Malformed> {
        let sent_offset = offset.saturating_add(sent_bytes);
        if sent_offset > self.received_offset + MAX_AHEAD_BYTES
            || sent_bytes < data.len() as u64
            || self.queue.get_size() > MAX_BUFFERED_BYTES
        {
            return Err(Malformed);
        }
        let range = offset.max(self.received_offset)..offset + data.len() as u64;
        if self.request_count > 0 && !data.is_empty() && offset < self.requested_offset && self.has_received(&range) {
            self.request_count -= 1;
            self.request_margin.record_spurious_request();
        }
        let reorder_delay = reorder_delay + self.request_margin.get_delay().min(MAX_REQUEST_MARGIN);
        if sent_offset > self.sent_offset || range.end > self.get_highest_offset() {
            self.tail_expires_at = now + reorder_delay;
        }
        // A retransmission has the current `sent_offset` too, so neither loss nor a queue can cause this.
        self.has_reordering |= sent_offset < self.requested_offset;
        self.sent_offset = self.sent_offset.max(sent_offset);
        if !range.is_empty() && (range.start == self.received_offset || self.ranges.len() < MAX_RANGE_COUNT) {
            self.queue
                .write_at((range.start - self.consumed_offset) as usize, &data[(range.start - offset) as usize..]);
            self.insert_range(range);
            assert!(self.get_highest_offset() <= self.sent_offset);
            assert_eq!(self.get_highest_offset() - self.consumed_offset, self.queue.get_size() as u64);
        }
        if self.received_offset >= self.requested_offset {
            (self.retry_at, self.retry_count) = (Time::NEVER, 0);
        }
        if self.received_offset.max(self.requested_offset) >= self.sent_offset {
            self.request_at = Time::NEVER;
        } else {
            self.request_at = self.request_at.min(now + reorder_delay);
        }
        Ok(())
    }

    fn has_received(&self, range: &Range<u64>) -> bool {
        range.is_empty() || self.ranges.iter().any(|other| other.start <= range.start && range.end <= other.end)
    }

    fn get_highest_offset(&self) -> u64 {
        self.ranges.last().map_or(self.received_offset, |range| range.end)
    }

    fn insert_range(&mut self, mut range: Range<u64>) {
        assert!(self.received_offset <= range.start);
        debug_assert!(self.ranges.is_sorted_by(|first, second| first.end < second.start));
        let first = self.ranges.partition_point(|other| other.end < range.start);
        let end = self.ranges.partition_point(|other| other.start <= range.end);
        for other in self.ranges.drain(first..end) {
            range = range.start.min(other.start)..range.end.max(other.end);
        }
        if range.start == self.received_offset {
            (self.received_offset, self.retry_count) = (range.end, 0);
        } else {
            self.ranges.insert(first, range);
        }
    }

    /// Returns the gaps to request now, and restarts the timers. A gap after the last received byte has
    /// [`TAIL_FLAG`].
    pub(super) fn take_missing_ranges(&mut self, context: &Context, round_trip: &DelayEstimator) -> Vec<MissingRange> {
        let now = context.now;
        if now < self.get_deadline() {
            return Vec::new();
        }
        let is_retry = now >= self.retry_at;
        let start = if is_retry { self.received_offset } else { self.requested_offset };
        let end = if now >= self.tail_expires_at {
            self.sent_offset
        } else {
            self.get_highest_offset().max(self.requested_offset)
        };
        let gap_starts = [self.received_offset].into_iter().chain(self.ranges.iter().map(|range| range.end));
        let is_tail = end > start.max(self.get_highest_offset());
        let gap_ends = self.ranges.iter().map(|range| range.start).chain([if is_tail { end | TAIL_FLAG } else { end }]);
        let missing_ranges: Vec<_> = (gap_starts.zip(gap_ends))
            .map(|(gap_start, gap_end)| MissingRange { start: gap_start.max(start).into(), end: gap_end.into() })
            .filter(|range| range.start < range.end)
            .take(MAX_REQUESTED_RANGE_COUNT)
            .collect();
        if !missing_ranges.is_empty() {
            self.request_count = if self.retry_at == Time::NEVER { 1 } else { self.request_count.saturating_add(1) };
            self.request_margin.limit_delay(context.get_max_retry_interval() / 2);
            self.request_margin.record_request();
        }
        self.requested_offset = end;
        self.request_at = if end < self.sent_offset { self.tail_expires_at } else { Time::NEVER };
        if self.received_offset < end && (is_retry || self.retry_at == Time::NEVER) {
            let max_interval = context.get_max_retry_interval();
            let timeout = round_trip.get_timeout(self.retry_count, max_interval) + self.request_margin.get_delay();
            self.retry_at = now + timeout.min(max_interval);
            self.retry_count += 1;
        }
        missing_ranges
    }
}
