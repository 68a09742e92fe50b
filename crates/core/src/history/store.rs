//! The segments that one daemon has, within its limits of time and memory. It keeps them when it loses its role.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::backfill::Backfill;
use super::positions::PositionIndex;
use super::released::ReleasedSegments;
use super::segment::{Entry, Segment};
use crate::Time;
use crate::base::time::SignedTime;
use crate::format::messages::history::{Expiry, Limit, Shard, Span};
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// The messages of a segment differ in age by at most `history_duration` divided by this.
const SEGMENTS_PER_DURATION: u32 = 16;
/// The [`PositionIndex`] takes at most the limit divided by this.
const INDEX_DIVISOR: usize = 4;
/// The segments that one poll frees.
const MAX_DISCARD_COUNT: usize = 64;
/// An inventory lists at most this many spans of each shard, the latest ones. A handover to nearly full stores scatters
/// a shard, and the others are never read. This allows for every second segment of the default `history_bytes`.
const MAX_SPAN_COUNT: usize = 1024;
/// A replay from the oldest position omits what expires within this time, so that it can begin before that.
const MAX_EXPIRY_MARGIN: Duration = Duration::from_secs(2);

#[derive(Default)]
struct SegmentList {
    /// Not empty. Their spans ascend and are disjoint.
    segments: VecDeque<Segment>,
    /// Whether the recorder extends the last one.
    is_open: bool,
}

#[derive(Default)]
pub(crate) struct HistoryStore {
    lists: BTreeMap<Shard, SegmentList>,
    memory_bytes: usize,
    released: ReleasedSegments,
    /// The end of the latest segment that has moved to another daemon.
    pub(super) released_position: u64,
    /// That of the last discarded segment of an open shard, for the next segment. The allocator would return its pages
    /// to the kernel. `memory_bytes` omits it.
    spare_buffer: Vec<u8>,
    /// The result of the last [`Self::enforce_limits`]. `None` until then.
    limit_bytes: Option<usize>,
    /// When the recording began, or the last discarded message was applied.
    start_time: Option<SignedTime>,
    /// No segment expires earlier.
    expires_at: Time,
    /// See [`Inventory::expired_position`](crate::format::messages::history::Inventory::expired_position).
    pub(super) expired_position: u64,
    /// The last messages that this store has discarded for `history_duration`, and for `history_bytes`.
    aged_position: u64,
    evicted_position: u64,
    /// The total of the bodies that the recorder has appended.
    pub(super) recorded_bytes: u64,
    /// Present on a ring member.
    pub(super) positions: Option<PositionIndex>,
    pub(super) backfill: Option<Backfill>,
}

impl SegmentList {
    /// Returns the first segment, unless that is open and has no message.
    fn find_discardable(&self) -> Option<&Segment> {
        self.segments.front().filter(|first| !(self.is_open && self.segments.len() == 1 && first.rows.is_empty()))
    }

    fn iterate_spans(&self) -> impl DoubleEndedIterator<Item = Span> + '_ {
        self.segments.iter().enumerate().map(|(index, segment)| {
            match self.is_open && index + 1 == self.segments.len() {
                true => Span { through: u64::MAX, ..segment.span },
                false => segment.span,
            }
        })
    }
}

impl HistoryStore {
    pub fn get_memory_bytes(&self) -> usize {
        self.get_needed_bytes() + self.released.memory_bytes
    }

    /// Omits the released segments, which yield their memory on demand.
    fn get_needed_bytes(&self) -> usize {
        self.memory_bytes + self.positions.as_ref().map_or(0, |positions| positions.memory_bytes)
    }

    /// Prepares the store for another incarnation. That has none of the backfill's payloads, and another daemon can get
    /// the backfill's slot.
    pub fn cancel_backfill(self) -> Self {
        Self { backfill: None, ..self }
    }

    /// See [`Backfill::compute_extension`].
    #[inline]
    pub fn compute_backfill_extension(&self, context: &Context) -> Option<Time> {
        self.backfill.as_ref()?.compute_extension(context)
    }

    pub(super) fn get_free_bytes(&self) -> usize {
        self.limit_bytes.unwrap_or(0).saturating_sub(self.get_needed_bytes())
    }

    #[inline]
    pub(super) fn is_enabled(&self) -> bool {
        self.limit_bytes != Some(0)
    }

    /// Returns how far back this daemon's part of the history reaches, unless it has none.
    pub fn measure_reach(&self, now: Time, max_duration: Duration) -> Option<Duration> {
        let start_time = self.start_time.filter(|_| !self.lists.is_empty())?;
        Some(if self.is_enabled() { max_duration.min(now - start_time) } else { Duration::ZERO })
    }

    /// Likewise, if this daemon has evicted messages. Otherwise, that only states how long it has been a replica.
    pub(super) fn measure_limited_reach(&self, context: &Context) -> Option<Duration> {
        let reach = self.measure_reach(context.now, context.config.tuning.history_duration);
        reach.filter(|_| context.counters.history_eviction_count > 0)
    }

    /// Notes that the messages since `time` are being added.
    fn extend_reach(&mut self, time: SignedTime) {
        self.start_time =
            Some(self.start_time.filter(|_| !self.lists.is_empty()).map_or(time, |start| start.min(time)));
    }

    /// Starts to record `shard` after the message at `position`.
    pub(super) fn open_shard(&mut self, now: Time, shard: Shard, position: u64) {
        self.extend_reach(now.into());
        let list = self.lists.entry(shard).or_default();
        debug_assert!(!list.is_open);
        // A copy from another daemon can be ahead of this replica's log.
        let later_segments = list.segments.drain(list.segments.partition_point(|each| each.span.after < position)..);
        self.memory_bytes -= later_segments.map(|segment| segment.get_memory_bytes()).sum::<usize>();
        list.segments
            .back_mut()
            .filter(|last| last.span.through > position)
            .into_iter()
            .for_each(|last| last.truncate_span(position));
        list.segments.push_back(Segment::new(now, position));
        self.memory_bytes += size_of::<Segment>();
        list.is_open = true;
    }

    /// Ends the recording of `shard` at the position of the last [`Self::extend_shard`].
    pub(super) fn close_shard(&mut self, shard: Shard) {
        let list = self.lists.get_mut(&shard).expect("the shard is open");
        (list.is_open, self.expires_at) = (false, Time(0));
        self.spare_buffer = Vec::new();
        let mut last = list.segments.pop_back().expect("a list is not empty");
        self.memory_bytes -= last.get_memory_bytes();
        if !last.span.is_empty() {
            last.shrink_capacity();
            self.memory_bytes += last.get_memory_bytes();
            list.segments.push_back(last);
        } else if list.segments.is_empty() {
            self.lists.remove(&shard);
        }
    }

    #[inline]
    fn get_open_segment(&mut self, shard: Shard) -> &mut Segment {
        self.lists.get_mut(&shard).and_then(|list| list.segments.back_mut()).expect("the shard is open")
    }

    /// States that the open `shard` has all of its messages up to `position`.
    #[inline]
    pub(super) fn extend_shard(&mut self, now: Time, shard: Shard, position: u64, last_message_position: u64) {
        let segment = self.get_open_segment(shard);
        (segment.span.through, segment.last_message_position) = (position, Some(last_message_position));
        if segment.rows.is_empty() {
            segment.times = [now.into(); 2];
        }
    }

    /// Leaves the message at `position` out of the spans of the open `shard`.
    pub(super) fn skip_message(&mut self, now: Time, shard: Shard, position: u64, previous_position: u64) {
        if self.get_open_segment(shard).rows.is_empty() {
            *self.get_open_segment(shard) = Segment::new(now, position);
        } else {
            self.extend_shard(now, shard, position - 1, previous_position);
            self.close_shard(shard);
            self.open_shard(now, shard, position);
        }
    }

    /// Appends the next message of the open `shard`.
    #[inline]
    pub(super) fn push_entry(&mut self, context: &Context, shard: Shard, entry: Entry) {
        let (now, duration) = (context.now, context.config.tuning.history_duration);
        let segments = &mut self.lists.get_mut(&shard).expect("the shard is open").segments;
        let mut segment = segments.back_mut().expect("a list is not empty");
        self.memory_bytes -= segment.get_memory_bytes();
        if let Some(last_position) = segment.rows.last().map(|row| row.position)
            && (!segment.has_space_for(&context.config.tuning, entry.body)
                || (now - segment.times[0]) * SEGMENTS_PER_DURATION > duration)
        {
            let mut next = Segment::new(now, last_position);
            next.reserve_like(segment, std::mem::take(&mut self.spare_buffer));
            segment.truncate_span(last_position);
            segment.shrink_capacity();
            self.memory_bytes += segment.get_memory_bytes();
            segments.push_back(next);
            segment = segments.back_mut().expect("it was just added");
        }
        if segment.rows.is_empty() {
            (segment.times[0], self.expires_at) = (now.into(), self.expires_at.min(now + duration));
        }
        segment.times[1] = now.into();
        self.recorded_bytes += entry.body.len() as u64;
        segment.push_entry(entry);
        self.memory_bytes += segment.get_memory_bytes();
    }

    /// Adds a copy from another daemon, unless its span overlaps a stored one.
    pub(super) fn insert_segment(&mut self, shard: Shard, mut segment: Segment) {
        if self.find_gap(shard, segment.span) == Some(segment.span) {
            segment.shrink_capacity();
            self.extend_reach(segment.times[0]);
            (self.memory_bytes, self.expires_at) = (self.memory_bytes + segment.get_memory_bytes(), Time(0));
            let segments = &mut self.lists.entry(shard).or_default().segments;
            segments.insert(segments.partition_point(|each| each.span.after < segment.span.after), segment);
        }
    }

    /// Returns the first part of `span` that `shard` lacks, and that its recorder will not add.
    pub(super) fn find_gap(&self, shard: Shard, mut span: Span) -> Option<Span> {
        for stored in self.lists.get(&shard).into_iter().flat_map(SegmentList::iterate_spans) {
            if stored.after > span.after {
                span.through = span.through.min(stored.after);
                break;
            }
            span.after = span.after.max(stored.through);
        }
        (!span.is_empty()).then_some(span)
    }

    /// Whether the recorder of `shard` has yet to reach `position`.
    pub(super) fn is_behind(&self, shard: Shard, position: u64) -> bool {
        let open_segment = self.lists.get(&shard).filter(|list| list.is_open).and_then(|list| list.segments.back());
        open_segment.is_some_and(|segment| segment.span.through < position)
    }

    /// Iterates over the segments of `shard` that end after `position`.
    pub(super) fn iterate_after(&self, shard: Shard, position: u64) -> impl Iterator<Item = &Segment> {
        let segments = self.lists.get(&shard).into_iter().map(|list| &list.segments);
        segments
            .flat_map(move |segments| segments.range(segments.partition_point(|each| each.span.through <= position)..))
    }

    /// Iterates over consecutive segments of `shard`, released ones too, from the one that has the position after `position`.
    pub(super) fn iterate_readable(&self, shard: Shard, position: u64) -> impl Iterator<Item = &Segment> {
        let find_segment = move |after: u64| {
            let stored = self.iterate_after(shard, after).next().filter(|segment| segment.span.after <= after);
            stored.or_else(|| self.released.find_segment(shard, after + 1))
        };
        std::iter::successors(find_segment(position), move |segment| find_segment(segment.span.through))
    }

    /// Lists the oldest complete segments with messages in the holders' shards, at most `max_count`, the oldest first.
    pub(super) fn list_oldest_segments(&self, max_count: usize) -> Vec<(Shard, &Segment)> {
        let lists = self.lists.iter().filter(|&(&shard, _)| shard != Shard::Log);
        let mut segments = Vec::from_iter(lists.flat_map(|(&shard, list)| {
            let complete = list.segments.range(..list.segments.len() - usize::from(list.is_open));
            complete.filter(|segment| !segment.rows.is_empty()).take(max_count).map(move |segment| (shard, segment))
        }));
        segments.sort_by_key(|(_, segment)| segment.times[1]);
        segments.truncate(max_count);
        segments
    }

    /// Stops listing the complete segment with `span`, which another daemon has. That is no expiry.
    pub(super) fn release_segment(&mut self, context: &Context, shard: Shard, span: Span) {
        let Some(list) = self.lists.get_mut(&shard) else { return };
        let mut complete = list.segments.range(..list.segments.len() - usize::from(list.is_open));
        if let Some(segment) = complete.position(|each| each.span == span).and_then(|index| list.segments.remove(index))
        {
            self.memory_bytes -= segment.get_memory_bytes();
            self.released_position = self.released_position.max(span.through);
            self.released.push_segment(context, shard, segment);
            self.lists.retain(|_, list| !list.segments.is_empty());
        }
    }

    pub(super) fn iterate_segments(&self) -> impl Iterator<Item = (Shard, &Segment)> {
        self.lists.iter().flat_map(|(&shard, list)| list.segments.iter().map(move |segment| (shard, segment)))
    }

    /// Lists the spans, of which adjacent ones are merged.
    pub(super) fn list_spans(&self) -> Vec<(Shard, Span)> {
        let mut spans: Vec<(Shard, Span)> = Vec::new();
        for (&shard, list) in &self.lists {
            let first_index = spans.len();
            for span in list.iterate_spans().rev() {
                let is_full = spans.len() == first_index + MAX_SPAN_COUNT;
                match spans[first_index..].last_mut() {
                    Some((_, later)) if later.after == span.through => later.after = span.after,
                    _ if is_full => break,
                    _ => spans.push((shard, span)),
                }
            }
        }
        spans
    }

    /// See [`Inventory::expiring_position`](crate::format::messages::history::Inventory::expiring_position).
    pub(super) fn find_expiring_position(&self, context: &Context) -> u64 {
        self.find_position_near_max_age(context).max(self.find_position_near_eviction())
    }

    pub(super) fn describe_expiry(&self, context: &Context) -> Expiry {
        let tuning = &context.config.tuning;
        if tuning.history_duration.is_zero() || tuning.history_bytes == 0 {
            let limit = Limit { value: 0, position: self.expired_position };
            return Expiry { age_ms: limit, bytes: limit };
        }
        Expiry {
            age_ms: Limit {
                value: tuning.history_duration.as_millis() as u64,
                position: self.aged_position.max(self.find_position_near_max_age(context)),
            },
            bytes: Limit {
                value: tuning.history_bytes as u64,
                position: self.evicted_position.max(self.find_position_near_eviction()),
            },
        }
    }

    fn find_position_near_max_age(&self, context: &Context) -> u64 {
        let duration = context.config.tuning.history_duration;
        let max_age = duration - MAX_EXPIRY_MARGIN.min(duration / 8);
        self.find_last_position(|segment| context.now - segment.times[1] >= max_age)
    }

    /// Returns the last position in the oldest eighth of a nearly full store, or else 0.
    fn find_position_near_eviction(&self) -> u64 {
        // The eviction follows the age in all shards together, so a shard that has started recently loses nothing.
        let kept_time = (8 * self.get_free_bytes() < self.memory_bytes).then(|| {
            let mut times = Vec::from_iter(self.iterate_segments().map(|(_, segment)| segment.times[1]));
            let index = times.len() / 8;
            *times.select_nth_unstable(index).1
        });
        self.find_last_position(|segment| Some(segment.times[1]) < kept_time)
    }

    /// Returns the last position in the segments for which `is_expiring` holds. Those are a prefix of each shard.
    fn find_last_position(&self, is_expiring: impl Fn(&Segment) -> bool + Copy) -> u64 {
        let find_position = |list: &SegmentList| {
            let expiring = list.segments.range(..list.segments.partition_point(is_expiring));
            expiring.rev().find_map(|segment| Some(segment.rows.last()?.position))
        };
        self.lists.values().filter_map(find_position).max().unwrap_or(0)
    }

    /// Discards the segments that are too old, and then the oldest ones until the rest and `reserved_bytes` fit
    /// `history_bytes`.
    #[inline]
    pub(super) fn enforce_limits(
        &mut self,
        context: &mut Context,
        sequencer: Option<&Sequencer>,
        reserved_bytes: usize,
    ) {
        let tuning = &context.config.tuning;
        let limit_bytes =
            if tuning.history_duration.is_zero() { 0 } else { tuning.history_bytes.saturating_sub(reserved_bytes) };
        self.limit_bytes = Some(limit_bytes);
        if let Some((positions, sequencer)) = self.positions.as_mut().zip(sequencer) {
            positions.discard_runs(context, sequencer, limit_bytes / INDEX_DIVISOR);
        }
        self.released.discard_segments(context, self.get_free_bytes());
        if context.check_deadline(self.expires_at) || self.get_needed_bytes() > limit_bytes {
            self.discard_segments(context, limit_bytes);
        }
    }

    fn discard_segments(&mut self, context: &mut Context, limit_bytes: usize) {
        for _ in 0..MAX_DISCARD_COUNT {
            let candidates =
                self.lists.iter().filter_map(|(&shard, list)| Some((list.find_discardable()?.times[1], shard)));
            let Some((time, shard)) = candidates.min() else {
                self.expires_at = Time::NEVER;
                return;
            };
            self.expires_at = time + context.config.tuning.history_duration;
            if !context.check_deadline(self.expires_at) && self.get_needed_bytes() <= limit_bytes {
                return;
            }
            context.counters.history_eviction_count += u64::from(context.now < self.expires_at && limit_bytes > 0);
            let position = self.discard_first_segment(context.now, shard);
            let last_position =
                if context.now < self.expires_at { &mut self.evicted_position } else { &mut self.aged_position };
            *last_position = position.max(*last_position);
        }
        context.wake_now();
    }

    /// Returns the position of the segment's last message, or 0.
    fn discard_first_segment(&mut self, now: Time, shard: Shard) -> u64 {
        let list = self.lists.get_mut(&shard).expect("the shard has a segment");
        let first = list.segments.pop_front().expect("a list is not empty");
        let last_position = first.rows.last().map(|row| row.position);
        self.memory_bytes -= first.get_memory_bytes();
        self.start_time = self.start_time.max(last_position.map(|_| first.times[1]));
        // A span can end long after its last message, whose age a copy of its rest has too.
        self.expired_position = self.expired_position.max(last_position.unwrap_or(0));
        let is_open = list.is_open;
        match last_position.filter(|_| is_open) {
            _ if !list.segments.is_empty() => {}
            Some(position) => {
                let mut rest = Segment::new(now, position);
                (rest.span.through, rest.last_message_position) = (first.span.through, first.last_message_position);
                self.memory_bytes += rest.get_memory_bytes();
                list.segments.push_back(rest);
            }
            None => _ = self.lists.remove(&shard),
        }
        if is_open {
            self.spare_buffer = first.into_buffer();
        }
        last_position.unwrap_or(0)
    }

    /// For tests: the position of each stored message, and that of the message before it in any shard.
    pub fn list_messages(&self) -> Vec<[u64; 2]> {
        let rows = self.iterate_segments().flat_map(|(_, segment)| &segment.rows);
        rows.map(|row| [row.position, row.previous_position]).collect()
    }

    /// For tests: `expired_position`, and the end of the latest span.
    pub fn get_position_range(&self) -> [u64; 2] {
        let ends = self.lists.values().filter_map(|list| Some(list.segments.back()?.span.through));
        [self.expired_position, ends.max().unwrap_or(0)]
    }

    /// For tests: changes every stored message.
    pub fn corrupt_messages(&mut self) {
        self.lists.values_mut().flat_map(|list| &mut list.segments).for_each(Segment::corrupt_bodies);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::segment::SEGMENT_BYTES;
    use crate::transcript::Environment;

    /// Returns a segment with one message, whose time is its `position`.
    fn build_segment(position: u64) -> Segment {
        let mut segment = Segment::new(Time(position), position - 1);
        segment.push_entry(Entry { position, previous_position: position - 1, holders: &[], body: b"body" });
        segment.span.through = position;
        segment
    }

    /// Returns a full store, with one segment for each message.
    fn build_store(messages: impl Iterator<Item = (Shard, u64)>) -> HistoryStore {
        let mut store = HistoryStore::default();
        messages.for_each(|(shard, position)| store.insert_segment(shard, build_segment(position)));
        store
    }

    /// Bug 2480.
    #[test]
    fn full_store_reuses_the_buffer_of_its_oldest_segment() {
        let (mut environment, mut store) = (Environment::default(), HistoryStore::default());
        environment.config.tuning.history_bytes = 4 * SEGMENT_BYTES;
        let (context, body) = (&mut environment.create_context(), vec![0; SEGMENT_BYTES]);
        store.open_shard(context.now, Shard::Log, 0);
        for position in 1..=8 {
            let spare_address = (store.spare_buffer.capacity() > 0).then_some(store.spare_buffer.as_ptr());
            assert_eq!(spare_address.is_some(), position > 4, "position = {position}");
            let entry = Entry { position, previous_position: position - 1, holders: &[], body: &body };
            store.push_entry(context, Shard::Log, entry);
            let address = store.get_open_segment(Shard::Log).get_entry(0).body.as_ptr();
            assert!(spare_address.is_none_or(|each| each == address) && store.spare_buffer.capacity() == 0);
            store.enforce_limits(context, None, 0);
        }
        store.close_shard(Shard::Log);
        assert_eq!(store.spare_buffer.capacity(), 0);
    }

    /// Bug 4561. The host has booted 1 s ago, and gets copies with ages of 3 and 2 s.
    #[test]
    fn copies_from_before_the_origin_of_the_clock_keep_their_ages() {
        let (now, mut store) = (Time(0) + Duration::from_secs(1), HistoryStore::default());
        for (position, age_s) in [(1, 3), (2, 2)] {
            let mut segment = build_segment(position);
            segment.times = [SignedTime::from_age(now, Duration::from_secs(age_s)); 2];
            store.insert_segment(Shard::Holder(2 - position as u16), segment);
        }
        let mut environment = Environment::default();
        environment.config.tuning.history_duration = Duration::from_secs(3);
        let context = &mut environment.create_context();
        context.now = now;
        store.enforce_limits(context, None, 0);
        assert_eq!(store.list_messages(), [[2, 1]]);
    }

    /// Bug 4562.
    #[test]
    fn expiry_of_a_segment_without_messages_leaves_the_expired_position() {
        let (mut environment, mut store) = (Environment::default(), HistoryStore::default());
        let mut segment = Segment::new(Time(0), 1);
        segment.span.through = 100;
        [build_segment(1), segment].into_iter().for_each(|each| store.insert_segment(Shard::Log, each));
        let context = &mut environment.create_context();
        context.now = Time(1) + context.config.tuning.history_duration;
        store.enforce_limits(context, None, 0);
        assert_eq!((store.list_spans().len(), store.expired_position), (0, 1));
    }

    /// Bug 3003.
    #[test]
    fn released_segment_is_readable_until_its_memory_is_needed() {
        let (mut environment, mut store) =
            (Environment::default(), build_store((1..=3).map(|each| (Shard::Log, each))));
        environment.config.tuning.history_bytes = store.get_memory_bytes();
        let context = &mut environment.create_context();
        store.enforce_limits(context, None, 0);
        store.release_segment(context, Shard::Log, Span { after: 0, through: 1 });
        store.enforce_limits(context, None, 0);
        assert_eq!(store.list_spans(), [(Shard::Log, Span { after: 1, through: 3 })]);
        assert_eq!(store.iterate_readable(Shard::Log, 0).count(), 3);
        store.insert_segment(Shard::Log, build_segment(4));
        store.enforce_limits(context, None, 0);
        assert_eq!([0, 1].map(|position| store.iterate_readable(Shard::Log, position).count()), [0, 3]);
        assert_eq!((store.expired_position, store.get_free_bytes()), (0, 0));
    }

    /// Bug 4101.
    #[test]
    fn recent_shard_of_a_full_store_is_not_about_to_expire() {
        let store = build_store((1..=80).map(|position| (Shard::Holder((position > 64).into()), position)));
        assert_eq!(store.find_position_near_eviction(), 10);
    }

    /// Bug 4102.
    #[test]
    fn inventory_lists_every_span_of_a_scattered_shard() {
        let store = build_store((1..=1000).map(|index| (Shard::Holder(0), 2 * index)));
        assert_eq!(store.list_spans().len(), 1000);
    }
}
