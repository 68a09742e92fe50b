//! The streams from one replica to the daemons that it serves: fan-out, batching and the intake of records.

mod archive;
mod archive_usage;
mod daemon_stream;
mod dense_pacer;
mod lag_growth;
mod meter;
mod prefetch;
mod store;

use std::collections::VecDeque;
use std::time::Duration;

use ordercast_wire::frame::{peek_frame, split_frame};

use crate::Time;
use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::descriptor::{PayloadId, PayloadRef};
use crate::format::item_index::Item;
use crate::format::record::{MAX_RECORD_BYTES, RecordType, is_checksum_valid, split_origin_record};
use crate::format::routing::{Route, iterate_frames};
use crate::sequencer::{Daemon, JoinRun, Sequencer};
use crate::transport::context::Context;
use crate::transport::founder_load::compute_timer_factor;
pub(crate) use archive::Archive;
pub(crate) use archive_usage::PAYLOAD_ENTRY_BYTES;
pub use daemon_stream::AwaitedPayload;
use daemon_stream::Backlog;
pub(crate) use daemon_stream::DaemonStream;
#[cfg(test)]
pub(crate) use daemon_stream::tests::build_sequencer_and_store;
use dense_pacer::DensePacer;
pub(crate) use store::ItemStore;

/// Batches sent in one poll, so that the token waits little.
const MAX_BATCHES_PER_POLL: u32 = 6;
/// Bounds the search for a safe message in each poll.
const MAX_SCANNED_RECORD_COUNT: usize = 32;
/// A batch of this size is sent without waiting, so that pacing cannot fill a channel's congestion window.
const FULL_BATCH_BYTES: u64 = 256 << 10;
/// New batches wait while all streams together have this in flight. Their congestion windows add up to far more than the
/// member's transmit queue holds, and the token shares that queue. See `journal/flow-control.md`.
const MAX_QUEUED_BYTES: u64 = 1536 << 10;
/// How long that limit applies after a loss of many datagrams. Without such loss it would only hold back busy leaves.
const CONGESTION_LIFETIME: Duration = Duration::from_secs(30);
/// What a path holds besides, at 2 Gbit/s.
const PATH_BYTES_PER_ROUND_TRIP_US: u64 = 256;
/// What each estimated delivery counts against the ring's window. A join is tiny, but every member of its group gets one.
const DELIVERY_COST_BYTES: usize = 16;
/// Deliveries and fragments count this many times less against a daemon's quantum than against the window. Quanta follow the
/// bytes that have arrived, which understate both, and the daemon's later requests wait behind them.
const BULK_QUANTUM_DIVISOR: usize = 8;
/// That lengthens all quanta of a visit together by at most its budget divided by this. Daemons that keep sending large
/// messages would otherwise take most of each visit. See `journal/flow-control.md`.
const EXEMPT_BUDGET_DIVISOR: usize = 4;

/// The payloads outside the log.
pub(crate) trait PayloadSource {
    fn get_payload(&self, id: PayloadId) -> Option<&[u8]>;

    /// Starts to fetch `payload`, and returns whether it was neither present nor awaited.
    fn request_payload(&mut self, payload: &PayloadRef) -> bool;

    /// See [`AwaitedPayload::is_lost`].
    fn is_lost(&self, id: PayloadId) -> bool;
}

#[derive(Default)]
pub(crate) struct Streams {
    /// See [`founder_load`](crate::transport::founder_load).
    pub is_loaded_founder: bool,
    /// Whether the ring is too slow to renew its quorum lease. The daemons treat that as a loss of the quorum.
    pub is_lease_lapsed: bool,
    streams: Vec<DaemonStream>,
    /// For each slot in `served`, its index in `streams`.
    indexes: Vec<u16>,
    pub served: DaemonSet,
    /// Where the round-robin over batches continues.
    batch_cursor: usize,
    intake_cursor: usize,
    /// The time up to which the batches sent so far have used their `stream_batch_spacing`.
    batch_clock: Time,
    pub dense_pacer: DensePacer,
    /// Records that may have been ordered as descriptors, and were submitted again. The caller takes them in each poll.
    pub duplicate_records: Vec<u8>,
    /// The streams that lost a quantum at a record of a dense group, each at most once. They get it before the round-robin
    /// continues, which could otherwise reach the same few streams first at every visit.
    deferred_indexes: VecDeque<usize>,
}

impl Streams {
    pub fn as_slice(&self) -> &[DaemonStream] {
        &self.streams
    }

    pub fn as_mut_slice(&mut self) -> &mut [DaemonStream] {
        &mut self.streams
    }

    /// Returns by how much the timers of the streams are lengthened.
    #[inline]
    pub fn get_timer_factor(&self) -> u32 {
        if self.is_loaded_founder { compute_timer_factor(self.streams.len()) } else { 1 }
    }

    #[inline]
    pub fn find_stream(&mut self, slot: Slot) -> Option<&mut DaemonStream> {
        self.served.contains(slot).then(|| &mut self.streams[usize::from(self.indexes[usize::from(slot)])])
    }

    pub fn insert_stream(&mut self, stream: DaemonStream) {
        let slot = stream.attachment.slot;
        self.remove_stream(slot);
        self.indexes.resize(self.indexes.len().max(usize::from(slot) + 1), 0);
        self.indexes[usize::from(slot)] = self.streams.len() as u16;
        self.served.insert(slot);
        self.streams.push(stream);
    }

    /// Returns whether there was a stream.
    pub fn remove_stream(&mut self, slot: Slot) -> bool {
        if !self.served.contains(slot) {
            return false;
        }
        let index = self.indexes[usize::from(slot)];
        self.served.remove(slot);
        self.streams.swap_remove(index.into());
        self.deferred_indexes.clear();
        if let Some(moved) = self.streams.get(usize::from(index)) {
            self.indexes[usize::from(moved.attachment.slot)] = index;
        }
        true
    }

    /// Appends a new item to the streams of its destinations. `payload` is as in [`Item::write`], or `None` if it is missing.
    #[inline]
    pub fn fan_out_item(&mut self, now: Time, item: Item, payload: Option<&[u8]>) {
        for slot in item.destinations.iterate_intersection(&self.served) {
            let stream = &mut self.streams[usize::from(self.indexes[usize::from(slot)])];
            if stream.backlog.is_none() {
                match stream.channel.sender.reserve_frame().zip(payload) {
                    Some((output, payload)) => item.write(output, payload),
                    None => stream.backlog = Some(Backlog::new(now, item.position - 1)),
                }
            }
        }
    }

    /// Advances the streams that are catching up, and the acknowledged positions.
    pub fn update_positions(
        &mut self,
        context: &mut Context,
        sequencer: &Sequencer,
        store: &ItemStore,
        payloads: &mut impl PayloadSource,
    ) {
        for stream in &mut self.streams {
            stream.skip_acked_items(sequencer);
            if stream.catch_up(context.now, store, payloads) {
                context.wake_now();
            }
            let appended_position = stream.backlog.map_or(sequencer.position, |backlog| backlog.position);
            stream.meter.observe_items(context, sequencer.position, appended_position);
            stream.channel.is_quorum_lost = !sequencer.has_quorum || self.is_lease_lapsed;
            let is_suspended = sequencer.suspended_daemons.contains(stream.attachment.slot);
            stream.channel.watermark.is_suspended = if is_suspended { stream.encoded_lag } else { 0 };
            stream.update_acked_position(context, sequencer.position);
            assert!(stream.acked_position <= appended_position, "an acknowledgement has passed a missing item");
            sequencer.get_daemon(stream.attachment.slot).update_watermark(&mut stream.channel.watermark);
        }
    }

    /// Sends batches, round-robin and evenly spaced. All streams share one clock, because leaves that share a host would
    /// otherwise wait for each other's wake-ups.
    pub fn send_batches(&mut self, context: &mut Context, apply_lag: Duration) {
        let (now, stream_count) = (context.now, self.streams.len());
        context.batch_pacer.update_interval(now, apply_lag);
        let min_spacing = context.config.tuning.stream_batch_spacing * self.get_timer_factor();
        let interval = context.get_batch_interval(2 * stream_count).max(context.get_backlog_interval(2 * stream_count));
        let spacing = min_spacing.max(interval / stream_count.max(1) as u32);
        let burst = spacing * 2 * stream_count as u32;
        self.batch_clock = self.batch_clock.max(Time(now.0.saturating_sub(burst.as_nanos() as u64)));
        let is_paced = self.batch_clock + burst / 4 > now;
        let batch_interval = if is_paced { spacing * stream_count as u32 } else { Duration::ZERO };
        let (mut batch_count, timer_factor) = (0, self.get_timer_factor());
        let mut budget_bytes = self.compute_link_budget(context);
        for index in (self.batch_cursor.min(stream_count)..stream_count).chain(0..self.batch_cursor.min(stream_count)) {
            let stream = &mut self.streams[index];
            if stream.is_local {
                stream.meter.observe_channel(context, &stream.channel);
                continue;
            }
            stream.channel.set_pacing(batch_interval);
            let is_link_full = budget_bytes == 0 || stream.is_awaiting_first_answer();
            let sender = &mut stream.channel.sender;
            (sender.is_link_full, sender.timer_factor) = (is_link_full, timer_factor);
            let (sendable_bytes, sent_offset) = (sender.get_sendable_bytes(), sender.sent_offset);
            if sendable_bytes > 0 {
                if batch_count == MAX_BATCHES_PER_POLL {
                    // The polls of a backlog are long. Their unused spacing must not make the streams count as unpaced,
                    // because each leaf would then send every request at once.
                    if !apply_lag.is_zero() {
                        self.batch_clock = self.batch_clock.max(now);
                    }
                    context.wake_now();
                } else if self.batch_clock <= now {
                    stream.channel.send_data(context);
                    (self.batch_clock, self.batch_cursor) = (self.batch_clock + spacing, index + 1);
                    batch_count += 1;
                } else if sendable_bytes >= FULL_BATCH_BYTES
                    || stream.channel.sender.get_unconsumed_bytes() as u64 >= 2 * FULL_BATCH_BYTES
                {
                    stream.channel.send_data(context);
                    (batch_count, self.batch_cursor) = (batch_count + 1, index + 1);
                } else {
                    context.wake_at(self.batch_clock + spacing * (stream_count as u32 / 16));
                }
            }
            stream.channel.poll_timers(context);
            stream.meter.observe_channel(context, &stream.channel);
            budget_bytes = budget_bytes.saturating_sub(stream.channel.sender.sent_offset - sent_offset);
        }
    }

    /// All streams have the limit of the longest path. With a lower one, near leaves would wait for the distant ones.
    fn compute_max_queued_bytes(&self) -> u64 {
        let round_trips = self.streams.iter().map(|stream| stream.channel.sender.round_trip.get_min());
        MAX_QUEUED_BYTES + PATH_BYTES_PER_ROUND_TRIP_US * round_trips.max().unwrap_or_default().as_micros() as u64
    }

    /// Returns the bytes that all streams together may still send. There is a limit only after a queue has overflowed,
    /// and on a loaded founder.
    fn compute_link_budget(&self, context: &Context) -> u64 {
        let mut congestion_times = self.streams.iter().filter_map(|stream| stream.channel.sender.congested_at);
        if self.get_timer_factor() == 1
            && congestion_times.all(|congested_at| context.now - congested_at >= CONGESTION_LIFETIME)
        {
            return u64::MAX;
        }
        let queued_bytes = self.streams.iter().map(|stream| stream.get_queued_bytes(context)).sum();
        (self.compute_max_queued_bytes() / u64::from(self.get_timer_factor())).saturating_sub(queued_bytes)
    }

    /// Whether some stream takes its items from the store, and so can need a fetch.
    pub fn has_backlog(&self) -> bool {
        self.streams.iter().any(|stream| stream.backlog.is_some())
    }

    pub fn get_record_bytes(&self) -> usize {
        self.streams.iter().map(|stream| stream.channel.receiver.get_readable().len()).sum()
    }

    pub fn has_records(&self) -> bool {
        self.streams.iter().any(|stream| peek_frame(stream.channel.receiver.get_readable()).is_some())
    }

    /// Whether one of the first [`MAX_SCANNED_RECORD_COUNT`] waiting records is a safe message.
    pub fn has_safe_message(&self) -> bool {
        let records = self.streams.iter().flat_map(|stream| iterate_frames(stream.channel.receiver.get_readable()));
        records.take(MAX_SCANNED_RECORD_COUNT).any(|(record_type, fields)| {
            matches!(RecordType::decode(record_type), Ok(RecordType::Message))
                && split_origin_record(fields)
                    .is_ok_and(|(_, _, body)| Route::decode(body).is_ok_and(|route| route.is_safe))
        })
    }

    /// Returns the index of the stream to take records from.
    fn select_next_stream(&mut self, admits_dense_records: bool) -> usize {
        if admits_dense_records && let Some(index) = self.deferred_indexes.pop_front() {
            return index;
        }
        self.intake_cursor = (self.intake_cursor + 1) % self.streams.len();
        self.intake_cursor
    }

    /// Passes submitted records to `add_record` until their cost reaches `budget_bytes`, taking from each daemon in turn.
    /// With `is_bulk_paused`, a daemon's quantum ends before its first fragment or record of a dense group.
    /// Returns the part of the cost that is for deliveries.
    pub fn take_records(
        &mut self,
        context: &mut Context,
        sequencer: &Sequencer,
        budget_bytes: usize,
        is_bulk_paused: bool,
        mut add_record: impl FnMut(&[u8]),
    ) -> usize {
        let mut total_delivery_bytes = 0;
        let (mut cost_bytes, mut empty_count, mut join_run) = (0, 0, JoinRun::default());
        let backlog_bytes = self.get_record_bytes().max(1);
        let mut exempt_budget_bytes = budget_bytes / EXEMPT_BUDGET_DIVISOR;
        while cost_bytes < budget_bytes && empty_count < self.streams.len() {
            let index = self.select_next_stream(!is_bulk_paused && self.dense_pacer.can_admit(context));
            let DaemonStream { channel, attachment, .. } = &mut self.streams[index];
            let &Daemon { next_origin_seq, descriptor_end_seq, .. } = sequencer.get_daemon(attachment.slot);
            // Quanta in proportion to the backlogs drain all of them in the same time, as one FIFO would.
            let share_bytes = budget_bytes * channel.receiver.get_readable().len() / backlog_bytes;
            let mut quantum_bytes = share_bytes.clamp(1, MAX_RECORD_BYTES);
            let mut offset = 0;
            while let Some(record) = peek_frame(&channel.receiver.get_readable()[offset..])
                .filter(|_| quantum_bytes > 0 && cost_bytes < budget_bytes)
            {
                let fan_out = sequencer.estimate_fan_out(record, &mut join_run).unwrap_or_default();
                if fan_out.dense_count > 0 {
                    if is_bulk_paused || !self.dense_pacer.can_admit(context) {
                        if offset == 0 && !self.deferred_indexes.contains(&index) {
                            self.deferred_indexes.push_back(index);
                        }
                        break;
                    }
                    self.dense_pacer.record_admission(context, fan_out.dense_count);
                } else if is_bulk_paused && fan_out.is_fragment {
                    break;
                }
                offset += record.len();
                // An origin submits its whole backlog to a new upstream. The sequencer would drop these copies,
                // but only after they had used the ring's window.
                if let Some(origin_seq) = read_origin_seq(record).filter(|&origin_seq| origin_seq < next_origin_seq) {
                    if origin_seq < descriptor_end_seq && is_checksum_valid(record) {
                        self.duplicate_records.extend_from_slice(record);
                    }
                    continue;
                }
                let delivery_bytes = DELIVERY_COST_BYTES * fan_out.delivery_count;
                let (plain_bytes, bulk_bytes) = match () {
                    _ if fan_out.is_fragment => (0, record.len()),
                    // A longer quantum could use the pacer's whole burst, and leave none for the next daemon.
                    _ if fan_out.dense_count > 0 => (record.len() + delivery_bytes, 0),
                    _ => (record.len(), delivery_bytes),
                };
                cost_bytes += plain_bytes + bulk_bytes;
                total_delivery_bytes += delivery_bytes;
                let exempt_bytes = (bulk_bytes - bulk_bytes / BULK_QUANTUM_DIVISOR).min(exempt_budget_bytes);
                exempt_budget_bytes -= exempt_bytes;
                quantum_bytes = quantum_bytes.saturating_sub(plain_bytes + bulk_bytes - exempt_bytes);
                if !is_checksum_valid(record) {
                    channel.watermark.invalidate_incarnation();
                } else if record.len() <= MAX_RECORD_BYTES
                    && split_frame(record).is_ok_and(|(record_type, _)| {
                        RecordType::decode(record_type).is_ok_and(|each| !each.is_from_replica())
                    })
                {
                    add_record(record);
                } else {
                    context.counters.malformed_datagram_count += 1;
                }
            }
            channel.consume(context.now, offset);
            empty_count = if offset == 0 { empty_count + 1 } else { 0 };
        }
        total_delivery_bytes
    }
}

fn read_origin_seq(record: &[u8]) -> Option<u64> {
    let (_, origin_seq, _) = split_origin_record(split_frame(record).ok()?.1).ok()?;
    Some(origin_seq)
}
