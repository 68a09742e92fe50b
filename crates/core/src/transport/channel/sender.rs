//! The sending half of a channel: its buffer, congestion window and retransmission timer.

use std::ops::Range;
use std::time::Duration;

use ordercast_wire::buffer::ByteQueue;

use super::receiver::{Receiver, TAIL_FLAG};
use super::stall_window::StallWindow;
use super::unanswered_bytes::UnansweredBytes;
use crate::Time;
use crate::base::delay_estimator::DelayEstimator;
use crate::format::datagram::{Kind, Malformed, MissingRange};
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;
use crate::transport::path_monitor::SUSPECT_TRANSMISSION_COUNT;

const MIN_CONGESTION_WINDOW_BYTES: u64 = 16 << 10;
/// The least window on a slow link, whose queue can be smaller than the usual one.
const MIN_SLOW_LINK_WINDOW_BYTES: u64 = 8 << 10;
const INITIAL_CONGESTION_WINDOW_BYTES: u64 = 64 << 10;
/// A shaper can pass the first window at once, so a leaf's link must carry that and the next within `removal_timeout`.
const INITIAL_UPLINK_WINDOW_BYTES: u64 = 32 << 10;
const MAX_CONGESTION_WINDOW_BYTES: u64 = 1 << 20;
/// The limit while the path has a long queue. A deep queue drops nothing, but delays others.
const QUEUEING_CONGESTION_WINDOW_BYTES: u64 = 256 << 10;
/// After a queue has overflowed, a transfer's window grows by this fraction per round trip. At the usual rate it would
/// overflow the queue again at once, and the token shares that. See `journal/bug-1331-transfer-drops-token.md`.
const CONGESTED_GROWTH_DIVISOR: u64 = 32;
/// A smaller opening stays unused, because each tiny segment's acknowledgement would cause another tiny segment.
const MIN_WINDOW_OPENING_BYTES: u64 = 2 << 10;

const _: () = {
    assert!(super::MAX_UNACKED_BYTES < MIN_CONGESTION_WINDOW_BYTES, "a full window must cause an acknowledgement");
    assert!(MIN_WINDOW_OPENING_BYTES <= MIN_SLOW_LINK_WINDOW_BYTES, "an empty window must admit data");
    assert!(MAX_CONGESTION_WINDOW_BYTES <= super::receiver::MAX_AHEAD_BYTES, "the receiver must accept a full window");
};

/// Offsets satisfy `consumed_offset <= acked_offset <= sent_offset <= get_end_offset()`.
pub(crate) struct Sender {
    /// The bytes from `acked_offset`.
    queue: ByteQueue,
    window_bytes: usize,
    /// Whether this is one of many daemons that send to one peer.
    is_one_of_many: bool,
    /// Whether the rate of the data is given, so that a small window would only turn a delay into a growing lag.
    is_inelastic: bool,
    /// Whether the data is a snapshot, which fills any window for as long as it lasts.
    is_transfer: bool,
    /// Whether a long round trip counts as a queue on this daemon's link. A snapshot's first transmission alone can fill that.
    pub reports_queue_delay: bool,
    /// Whether the data is a leaf's records, and includes a request with fragments. On a slow link, repetitions and a long
    /// queue could keep that from ever arriving.
    pub has_large_request: bool,
    /// Until when the peer's report of a slow link applies.
    pub slow_until: Time,
    /// The peer has processed everything before this offset.
    pub consumed_offset: u64,
    pub acked_offset: u64,
    pub sent_offset: u64,
    congestion_window_bytes: u64,
    /// Present for a stream to a leaf.
    stall_window: Option<StallWindow>,
    /// The congestion window bounds these, and also the bytes from `acked_offset` to `sent_offset`.
    unanswered: UnansweredBytes,
    /// The marks that follow the last new data, and the last retransmission of the first gap.
    data_mark: u64,
    retransmission_mark: u64,
    /// `sent_offset` when the congestion window was last halved. The loss of earlier bytes does not halve it again.
    recovery_offset: u64,
    /// When that happened.
    pub congested_at: Option<Time>,
    /// Whether the last round-trip sample, or the delay of a later request, was far above the shortest round trip.
    is_queueing: bool,
    /// Whether new data must wait, because the link has too much in flight, or the peer has yet to answer.
    pub is_link_full: bool,
    /// Multiplies the retransmission timeout.
    pub timer_factor: u32,
    pub round_trip: DelayEstimator,
    /// Whether the acknowledgement of any `timed_batch` has arrived.
    has_timed_ack: bool,
    /// The offsets and send time of the batch whose acknowledgement gives the next round-trip sample.
    timed_batch: Option<(Range<u64>, Time)>,
    /// How much longer than the estimated round trip the peer may currently hold an acknowledgement.
    pub(super) peer_ack_delay: Duration,
    /// The part of a round trip that can be a wait for the peer's next batch, and so shows no queue.
    pub(super) peer_batch_interval: Duration,
    pub timeout_at: Time,
    timeout_count: u32,
    /// When the peer last requested missing ranges.
    pub loss_reported_at: Option<Time>,
    /// When such a request last reported no reordering.
    pub lost_at: Option<Time>,
    /// The end of the highest range that has been retransmitted.
    retransmitted_offset: u64,
    /// The consecutive requests whose first gap had been retransmitted before.
    repetition_count: u32,
    /// When `acked_offset` last advanced, or data was sent while none was in flight.
    advanced_at: Time,
}

impl Sender {
    pub fn new(window_bytes: usize, kind: Kind) -> Self {
        Self {
            queue: ByteQueue::default(),
            window_bytes,
            is_one_of_many: matches!(kind, Kind::StreamUp | Kind::Link),
            is_inelastic: kind == Kind::FeedDown,
            is_transfer: kind == Kind::TransferDown,
            reports_queue_delay: false,
            has_large_request: false,
            slow_until: Time(0),
            consumed_offset: 0,
            acked_offset: 0,
            sent_offset: 0,
            congestion_window_bytes: match kind {
                Kind::StreamUp => INITIAL_UPLINK_WINDOW_BYTES,
                _ => INITIAL_CONGESTION_WINDOW_BYTES,
            },
            stall_window: (kind == Kind::StreamDown).then(StallWindow::default),
            unanswered: UnansweredBytes::default(),
            data_mark: 0,
            retransmission_mark: 0,
            recovery_offset: 0,
            congested_at: None,
            is_queueing: false,
            is_link_full: false,
            timer_factor: 1,
            round_trip: DelayEstimator::default(),
            has_timed_ack: false,
            timed_batch: None,
            peer_ack_delay: Duration::ZERO,
            peer_batch_interval: Duration::ZERO,
            timeout_at: Time::NEVER,
            timeout_count: 0,
            loss_reported_at: None,
            lost_at: None,
            retransmitted_offset: 0,
            repetition_count: 0,
            advanced_at: Time(0),
        }
    }

    /// Whether to keep the link's queue short.
    fn is_queue_limited(&self, now: Time) -> bool {
        self.has_large_request || now < self.slow_until
    }

    /// Whether missing data is likelier to be in a queue than lost. It is then repeated only once its mark has returned.
    fn has_queue(&self, now: Time) -> bool {
        self.is_queueing || self.is_queue_limited(now)
    }

    /// The datagrams of `previous` can still be in the link's queue.
    pub(super) fn inherit_link_state(&mut self, context: &Context, previous: &Self) {
        self.unanswered = previous.unanswered;
        self.slow_until = previous.slow_until;
        if previous.is_queue_limited(context.now) {
            self.congestion_window_bytes = previous.congestion_window_bytes;
        }
        // The new upstream can report the slow link only once that queue has drained.
        if context.now < self.slow_until && self.unanswered.get_count() >= MIN_SLOW_LINK_WINDOW_BYTES / 2 {
            self.slow_until = context.now + context.get_duration(Timeouts::SLOW_LINK_LIFETIME);
        }
    }

    /// Returns the datagram's mark.
    #[inline]
    pub(super) fn record_datagram(&mut self, now: Time, datagram_bytes: usize) -> u16 {
        self.unanswered.record_datagram(now, datagram_bytes, self.get_window_bytes() - MIN_WINDOW_OPENING_BYTES)
    }

    /// Follows the datagrams of [`Self::take_unsent_range`].
    #[inline]
    pub(super) fn mark_data(&mut self) {
        self.data_mark = self.unanswered.get_next_mark();
    }

    /// Follows the retransmission of the first gap.
    pub(super) fn mark_retransmission(&mut self) {
        self.retransmission_mark = self.unanswered.get_next_mark();
    }

    #[inline]
    pub(super) fn record_answer(&mut self, returned_mark: u16, silence: Duration) {
        self.unanswered.record_answer(returned_mark, silence, self.get_window_bytes() - MIN_WINDOW_OPENING_BYTES);
    }

    /// The congestion window, or the [`StallWindow`] if that is larger.
    #[inline]
    fn get_window_bytes(&self) -> u64 {
        let stall_bytes = self.stall_window.as_ref().map_or(0, StallWindow::get_bytes);
        self.congestion_window_bytes.max(stall_bytes.min(MAX_CONGESTION_WINDOW_BYTES))
    }

    /// The part of the congestion window that no unanswered datagram occupies.
    #[inline]
    fn get_budget_bytes(&self) -> u64 {
        self.get_window_bytes().saturating_sub(self.unanswered.get_count())
    }

    /// Until then the channel sends nothing, unless its window opens.
    #[inline]
    pub(super) fn get_send_time(&self, context: &Context) -> Time {
        self.unanswered.get_send_time(|| context.get_duration(Timeouts::MAX_PROBE_INTERVAL))
    }

    /// Whether `received_offset` acknowledges further data while an answer is long overdue.
    pub(super) fn is_draining_long_queue(&self, context: &Context, received_offset: u64) -> bool {
        let max_delay = self.round_trip.get_min() + context.get_duration(Timeouts::LONG_QUEUE_DELAY);
        let waiting_since =
            self.timed_batch.as_ref().map_or(self.advanced_at, |(_, sent_at)| self.advanced_at.min(*sent_at));
        received_offset > self.acked_offset && context.now - waiting_since > max_delay
    }

    /// The first report starts with the least congestion window, because halving takes one round trip of a long queue.
    pub fn record_slow_link(&mut self, context: &Context) {
        if context.now >= self.slow_until {
            self.congestion_window_bytes = MIN_SLOW_LINK_WINDOW_BYTES;
        }
        self.stall_window.iter_mut().for_each(|window| window.record_congestion(context));
        self.slow_until = context.now + context.get_duration(Timeouts::SLOW_LINK_LIFETIME);
    }

    #[inline]
    pub fn get_end_offset(&self) -> u64 {
        self.acked_offset + self.queue.get_size() as u64
    }

    #[inline]
    pub fn get_unconsumed_bytes(&self) -> usize {
        (self.get_end_offset() - self.consumed_offset) as usize
    }

    #[inline]
    pub fn is_window_full(&self) -> bool {
        self.get_unconsumed_bytes() >= self.window_bytes
    }

    /// Returns the buffer to which the caller may append one frame, or `None` while the window is full.
    #[inline]
    pub fn reserve_frame(&mut self) -> Option<&mut Vec<u8>> {
        (!self.is_window_full()).then(|| self.queue.get_tail())
    }

    /// Like [`Self::reserve_frame`], for a caller that bounds the queue itself.
    #[inline]
    pub fn get_tail(&mut self) -> &mut Vec<u8> {
        self.queue.get_tail()
    }

    #[inline]
    pub fn get_sendable_bytes(&self) -> u64 {
        let unsent_bytes = self.get_end_offset() - self.sent_offset;
        let free_bytes = (self.acked_offset + self.get_window_bytes()).saturating_sub(self.sent_offset);
        let free_bytes = free_bytes.min(self.get_budget_bytes());
        if self.is_link_full {
            0
        } else if free_bytes < MIN_WINDOW_OPENING_BYTES {
            // One byte starts the timer, and its acknowledgement opens a window that other datagrams have filled.
            unsent_bytes.min((self.acked_offset == self.sent_offset).into())
        } else {
            unsent_bytes.min(free_bytes)
        }
    }

    /// Since when the peer has neither acknowledged data in flight nor requested it again.
    pub fn get_unanswered_since(&self) -> Option<Time> {
        (self.acked_offset < self.sent_offset).then(|| self.advanced_at.max(self.loss_reported_at.unwrap_or_default()))
    }

    /// Whether data is in flight that has been sent or probed often enough to suggest a limit of the path.
    pub(super) fn is_path_suspect(&self) -> bool {
        let is_repeated =
            self.acked_offset < self.retransmitted_offset && self.repetition_count >= SUSPECT_TRANSMISSION_COUNT;
        is_repeated || (self.acked_offset < self.sent_offset && self.timeout_count >= 2 * SUSPECT_TRANSMISSION_COUNT)
    }

    pub(super) fn get_bytes(&self, range: Range<u64>) -> &[u8] {
        &self.queue.get_bytes()[(range.start - self.acked_offset) as usize..(range.end - self.acked_offset) as usize]
    }

    pub(super) fn take_unsent_range(&mut self, context: &mut Context) -> Option<Range<u64>> {
        let range = self.sent_offset..self.sent_offset + self.get_sendable_bytes();
        if range.is_empty() {
            return None;
        }
        if self.acked_offset == self.sent_offset {
            self.advanced_at = context.now;
        }
        self.sent_offset = range.end;
        self.timed_batch.get_or_insert((range.clone(), context.now));
        self.restart_timer(context);
        Some(range)
    }

    pub(super) fn handle_ack(
        &mut self,
        context: &mut Context,
        received_offset: u64,
        unconsumed_bytes: u64,
    ) -> Result<(), Malformed> {
        let consumed_offset = received_offset.checked_sub(unconsumed_bytes).ok_or(Malformed)?;
        if received_offset > self.sent_offset {
            return Err(Malformed);
        }
        if received_offset <= self.acked_offset && consumed_offset <= self.consumed_offset {
            return Ok(());
        }
        let was_window_full = self.queue.get_size() as u64 > self.congestion_window_bytes;
        if received_offset > self.acked_offset {
            let acked_bytes = received_offset - self.acked_offset;
            if was_window_full {
                let max_bytes = if self.is_queueing && !self.is_inelastic {
                    QUEUEING_CONGESTION_WINDOW_BYTES
                } else {
                    MAX_CONGESTION_WINDOW_BYTES
                };
                let divisor =
                    if self.is_transfer && self.congested_at.is_some() { CONGESTED_GROWTH_DIVISOR } else { 2 };
                self.congestion_window_bytes = (self.congestion_window_bytes + acked_bytes / divisor).min(max_bytes);
            }
            self.queue.discard(acked_bytes as usize);
            (self.acked_offset, self.advanced_at) = (received_offset, context.now);
        }
        if let Some((_, sent_at)) = self.timed_batch.take_if(|(batch, _)| batch.end <= received_offset) {
            self.record_round_trip(context, context.now - sent_at);
            if self.reports_queue_delay {
                context.record_queue_delay(context.now - sent_at);
            }
            // The leaf's acknowledgements wait in the same queue, and a long one would get it moved.
            let max_delay =
                self.round_trip.get_min() + self.peer_ack_delay + context.get_duration(Timeouts::NORMAL_LAG);
            if self.is_queue_limited(context.now) && context.now - sent_at > max_delay && was_window_full {
                self.halve_congestion_window(context);
                // The receiver sees no spacing in a small window that a shaper passes at once.
                if context.now < self.slow_until {
                    self.record_slow_link(context);
                }
            }
            let normal_delay = self.round_trip.get_min() + 2 * self.peer_batch_interval;
            self.is_queueing = context.now - sent_at > normal_delay + context.get_duration(Timeouts::QUEUEING_DELAY);
        }
        let is_prompt = !was_window_full && !self.has_queue(context.now);
        self.stall_window.iter_mut().for_each(|window| window.record_ack(context, self.acked_offset, is_prompt));
        self.consumed_offset = self.consumed_offset.max(consumed_offset);
        self.timeout_count = 0;
        self.restart_timer(context);
        Ok(())
    }

    /// The shortest round trip extends the peer's timeouts. One late acknowledgement, which a peer that has since failed
    /// can have sent, must not set it, so a long first sample counts only if the next one confirms it.
    fn record_round_trip(&mut self, context: &Context, sample: Duration) {
        if std::mem::replace(&mut self.has_timed_ack, true)
            || sample < context.get_duration(Timeouts::MIN_SILENCE_LIMIT)
        {
            self.round_trip.record_sample(sample);
        }
    }

    fn restart_timer(&mut self, context: &Context) {
        assert!(self.consumed_offset <= self.acked_offset);
        assert!(self.acked_offset <= self.sent_offset);
        assert!(self.sent_offset <= self.get_end_offset());
        let mut max_interval = context.get_max_retry_interval();
        // The probes of hundreds of leaves would keep an overloaded upstream from recovering. One that works again sends
        // heartbeats, whose answers show it what is missing.
        if self.is_one_of_many || self.has_queue(context.now) {
            let stall_time = (context.now - self.advanced_at) * u32::from(self.is_one_of_many);
            let backoff = self.round_trip.get_mean().max(stall_time / 4);
            max_interval = backoff.clamp(max_interval, context.get_duration(Timeouts::MAX_PROBE_INTERVAL));
        }
        self.timeout_at = if self.acked_offset < self.sent_offset {
            context.now
                + self.timer_factor * self.round_trip.get_timeout(self.timeout_count, max_interval)
                + self.peer_ack_delay
        } else if self.consumed_offset < self.sent_offset {
            // The update that opens the window can be lost.
            context.now + max_interval
        } else {
            Time::NEVER
        };
    }

    /// After a timeout, returns the last segment in flight, whose arrival makes the peer request any other.
    /// The range is empty if only a window update is outstanding, or the segment could join a queue.
    pub(super) fn take_probe(&mut self, context: &Context, segment_bytes: usize) -> Option<Range<u64>> {
        if context.now < self.timeout_at {
            return None;
        }
        // The batch stays timed. A late acknowledgement is more common than a loss, and must raise the timeout.
        self.timeout_count += 1;
        self.restart_timer(context);
        let has_space = !self.has_queue(context.now) && self.get_budget_bytes() >= MIN_WINDOW_OPENING_BYTES;
        let probe_bytes = if has_space { segment_bytes as u64 } else { 0 };
        Some(self.sent_offset.saturating_sub(probe_bytes).max(self.acked_offset)..self.sent_offset)
    }

    /// Limits `ranges` to the bytes that can be lost, and to the congestion window.
    pub(super) fn select_retransmissions(
        &mut self,
        context: &Context,
        ranges: &[MissingRange],
        is_reordered: bool,
    ) -> Vec<Range<u64>> {
        // A full queue can drop part of every timed batch, so that only the delay of the request shows it.
        // Under random loss no batch gives a sample, so a prompt request for its bytes must clear `is_queueing`.
        let timed_batch = self.timed_batch.take();
        if let Some((batch, sent_at)) =
            timed_batch.clone().filter(|_| self.round_trip.has_sample() || self.is_queue_limited(context.now))
        {
            let (delay, min_round_trip) = (context.now - sent_at, self.round_trip.get_min());
            if delay > 2 * min_round_trip + context.get_duration(Timeouts::QUEUED_REQUEST_DELAY) {
                self.is_queueing = true;
            } else if delay < min_round_trip * 3 / 2 + context.get_duration(Timeouts::QUEUEING_DELAY)
                && ranges.last().is_some_and(|range| range.start.get() >= batch.start)
            {
                self.is_queueing = false;
            }
        }
        let mut selected: Vec<_> = ranges
            .iter()
            .map(|range| range.start.get().max(self.acked_offset)..(range.end.get() & !TAIL_FLAG).min(self.sent_offset))
            .filter(|range| !range.is_empty())
            .collect();
        // No later datagram has overtaken this tail, so jitter explains it too. That must not halve the window.
        let is_tail_in_transit = ranges.last().is_some_and(|range| range.end.get() >= TAIL_FLAG)
            && !self.unanswered.is_answered(self.data_mark);
        let max_scattered_bytes = self.congestion_window_bytes / 4;
        let has_queue = self.has_queue(context.now);
        selected.pop_if(|tail| is_tail_in_transit && (has_queue || tail.end - tail.start > max_scattered_bytes));
        if !is_reordered {
            self.lost_at = Some(context.now);
        }
        // Neither reordering nor scattered loss is congestion. A full queue drops a large part of the window.
        let lost_bytes = selected.iter().map(|range| range.end.saturating_sub(range.start.max(self.recovery_offset)));
        // A slow link's short queue drops single segments, and their requests prevent every round-trip sample.
        let has_slow_link_gap =
            context.now < self.slow_until && ranges.first().is_some_and(|range| range.end.get() < TAIL_FLAG);
        let max_lost_bytes = if has_slow_link_gap { 0 } else { max_scattered_bytes };
        if !is_reordered && lost_bytes.sum::<u64>() > max_lost_bytes {
            (self.recovery_offset, self.congested_at) = (self.sent_offset, Some(context.now));
            self.halve_congestion_window(context);
        }
        if has_queue && !self.unanswered.is_answered(self.retransmission_mark) {
            selected.iter_mut().for_each(|range| range.start = range.start.max(self.retransmitted_offset));
            selected.retain(|range| !range.is_empty());
        }
        if selected.is_empty() {
            self.timed_batch = timed_batch.filter(|(batch, _)| batch.start >= self.retransmitted_offset);
        }
        let mut budget_bytes = self.get_budget_bytes();
        selected.retain_mut(|range| {
            if budget_bytes < MIN_WINDOW_OPENING_BYTES {
                return false;
            }
            range.end = range.end.min(range.start + budget_bytes);
            budget_bytes -= range.end - range.start;
            true
        });
        if selected.first().is_some_and(|first| first.start == self.acked_offset) {
            self.record_repetition(context);
        }
        self.retransmitted_offset = selected.iter().map(|range| range.end).fold(self.retransmitted_offset, u64::max);
        selected
    }

    /// A queue that drops the retransmissions of the first gap too needs a smaller window. See
    /// `journal/stream-retransmission.md`.
    fn record_repetition(&mut self, context: &Context) {
        if self.acked_offset >= self.retransmitted_offset {
            self.repetition_count = 0;
            return;
        }
        self.repetition_count = self.repetition_count.saturating_add(1);
        let stall_time = context.now - self.advanced_at;
        if self.is_queueing && stall_time > 2 * (self.round_trip.get_min() + context.get_max_retry_interval()) {
            self.halve_congestion_window(context);
        }
    }

    fn halve_congestion_window(&mut self, context: &Context) {
        let now = context.now;
        self.stall_window.iter_mut().for_each(|window| window.record_congestion(context));
        self.congestion_window_bytes = (self.congestion_window_bytes / 2).max(self.get_min_window_bytes(now));
    }

    fn get_min_window_bytes(&self, now: Time) -> u64 {
        if now < self.slow_until { MIN_SLOW_LINK_WINDOW_BYTES } else { MIN_CONGESTION_WINDOW_BYTES }
    }

    pub(super) fn move_to_receiver(&mut self, receiver: &mut Receiver) {
        self.acked_offset = self.get_end_offset();
        self.sent_offset = self.acked_offset;
        receiver.append_queue(&mut self.queue);
        self.consumed_offset = receiver.consumed_offset;
    }
}
