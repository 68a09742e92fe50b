//! Detects a slow link by the spacing of a stream's datagrams. See `journal/bug-993-slow-downlink-removes-leaf.md`.
//!
//! A receiver repeats its requests faster than such a link drains its queue, so full answers would fill it with duplicates.

use std::ops::Range;

use super::get_segment_bytes;
use crate::Time;
use crate::transport::context::Context;

/// A segment is *spaced* if it follows the previous one at less than this rate, 16 Mbit/s.
const MAX_BYTES_PER_MICROSECOND: u64 = 2;
/// A *run* is a series of spaced segments that each continue a batch. One with this weight shows a slow link.
const MIN_RUN_WEIGHT: u32 = 16;
/// Random loss rarely takes so many further segments of a batch, so a segment before them has [`LONG_TAIL_WEIGHT`].
const LONG_TAIL_SEGMENT_COUNT: u64 = 8;
/// Any other has the weight 1. One does not suffice, because a pause of either end causes that.
const LONG_TAIL_WEIGHT: u32 = MIN_RUN_WEIGHT / 2;
/// The limit of `SlowLinkDetector::spaced_surplus`.
const MAX_SPACED_SURPLUS: u32 = 8;
/// A *burst* is a series of one batch's segments that are not spaced, and have at least this size.
const MIN_BURST_BYTES: u64 = 16 << 10;
/// Heavy random loss hardly ever leaves a burst of this size.
const MIN_LONG_BURST_BYTES: u64 = 32 << 10;
/// The limit of `SlowLinkDetector::credit_bytes`. It lasts for a stall of 131 ms.
const MAX_CREDIT_BYTES: u64 = 256 << 10;

#[derive(Default)]
pub(super) struct SlowLinkDetector {
    /// From the end of the highest segment to the end of its batch.
    tail: Range<u64>,
    /// When the last new segment arrived, if further data was then outstanding.
    waiting_since: Option<Time>,
    /// By how much the recent segments exceed [`MAX_BYTES_PER_MICROSECOND`], over the time in which data was outstanding.
    /// A host's stalls also space segments, so nothing shows a slow link while some of this remains.
    credit_bytes: u64,
    run_weight: u32,
    /// By how many the recent spaced segments outnumber the others.
    spaced_surplus: u32,
    /// When the last new segment arrived, and the size of the series that it ends.
    last_series: (Time, u64),
    /// Whether the last new segment is spaced from a whole burst, after which data was outstanding.
    pub is_burst_spaced: bool,
}

impl SlowLinkDetector {
    /// Returns whether the new `segment`, of a batch that ends at `sent_offset`, shows a slow link. `has_gap` is whether
    /// any data is still outstanding. With `is_suspected`, the peer may send only short batches, so it suffices that most
    /// segments are spaced.
    pub fn record_segment(
        &mut self,
        context: &Context,
        segment: Range<u64>,
        sent_offset: u64,
        has_gap: bool,
        is_suspected: bool,
    ) -> bool {
        let (now, byte_count) = (context.now, segment.end - segment.start);
        let continues_batch = segment.start == self.tail.start && !self.tail.is_empty();
        let weight =
            if self.tail.end >= segment.end + LONG_TAIL_SEGMENT_COUNT * byte_count { LONG_TAIL_WEIGHT } else { 1 };
        if segment.end > self.tail.start {
            self.tail = segment.end..sent_offset;
        }
        self.update_burst(now, byte_count, continues_batch);
        let wait_bytes =
            self.waiting_since.map_or(0, |since| MAX_BYTES_PER_MICROSECOND * (now - since).as_micros() as u64);
        self.credit_bytes = (self.credit_bytes + byte_count).saturating_sub(wait_bytes).min(MAX_CREDIT_BYTES);
        let has_credit = self.credit_bytes > 0;
        self.is_burst_spaced &= !has_credit;
        let was_waiting = std::mem::replace(&mut self.waiting_since, has_gap.then_some(now)).is_some();
        // The delay of one read would make a short segment seem spaced.
        if !was_waiting || 2 * byte_count < get_segment_bytes(context) as u64 {
            return false;
        }
        let is_spaced = byte_count < wait_bytes;
        self.run_weight = if is_spaced && continues_batch { self.run_weight.saturating_add(weight) } else { 0 };
        self.spaced_surplus = if is_spaced {
            (self.spaced_surplus + 1).min(MAX_SPACED_SURPLUS)
        } else {
            self.spaced_surplus.saturating_sub(1)
        };
        !has_credit
            && (self.run_weight >= MIN_RUN_WEIGHT || (is_suspected && self.spaced_surplus == MAX_SPACED_SURPLUS))
    }

    /// With segmentation offload, a shaper passes up to 64 KiB at once. See `journal/bug-1103-shaper-passes-batches.md`.
    fn update_burst(&mut self, now: Time, byte_count: u64, continues_batch: bool) {
        let (arrived_at, series_bytes) = self.last_series;
        let interval_bytes = MAX_BYTES_PER_MICROSECOND * (now - arrived_at).as_micros() as u64;
        // A short queue drops whole batches, so the data after a burst can be a retransmission or a later batch.
        let follows_long_burst = self.waiting_since.is_some() && series_bytes >= MIN_LONG_BURST_BYTES;
        self.is_burst_spaced =
            (continues_batch || follows_long_burst) && (MIN_BURST_BYTES..interval_bytes).contains(&series_bytes);
        let continues_series = continues_batch && interval_bytes <= byte_count;
        self.last_series = (now, byte_count + if continues_series { series_bytes } else { 0 });
    }

    /// Whether the last new segment ends a burst.
    pub fn has_burst(&self) -> bool {
        self.last_series.1 >= MIN_BURST_BYTES
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::transcript::Environment;

    const BATCH_SEGMENT_COUNT: u64 = 24;

    /// Returns the time from the first segment until the detection. `get_gap` maps a segment's number to the time before it.
    fn measure_detection_time(segment_count: u64, get_gap: impl Fn(u64) -> Duration) -> Option<Duration> {
        let (mut environment, mut detector) = (Environment::default(), SlowLinkDetector::default());
        let (start, segment_bytes) = (environment.now, get_segment_bytes(&environment.create_context()) as u64);
        (0..segment_count).find_map(|number| {
            environment.now = environment.now + get_gap(number);
            let segment = number * segment_bytes..(number + 1) * segment_bytes;
            let sent_offset = (number + 1).next_multiple_of(BATCH_SEGMENT_COUNT) * segment_bytes;
            let has_gap = segment.end < sent_offset;
            let is_slow = detector.record_segment(&environment.create_context(), segment, sent_offset, has_gap, false);
            (is_slow || detector.is_burst_spaced).then_some(environment.now - start)
        })
    }

    #[test]
    fn stalls_of_a_host_show_no_slow_link() {
        // Every tenth batch has two stalls in a row, and one after a burst.
        let get_gap = |number| match number % (10 * BATCH_SEGMENT_COUNT) {
            218 | 219 | 236 => Duration::from_millis(20),
            _ => Duration::from_micros(10),
        };
        assert_eq!(measure_detection_time(2400, get_gap), None);
    }

    #[test]
    fn link_that_becomes_slow_is_detected_once_the_credit_is_used() {
        let get_gap = |number| Duration::from_millis(if number < 1000 { 0 } else { 10 });
        let detection_time = measure_detection_time(2400, get_gap).unwrap();
        assert!(detection_time < Duration::from_millis(200), "detection_time = {detection_time:?}");
    }
}
