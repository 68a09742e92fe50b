//! An upstream's end of the stream to one daemon.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::lag_growth::LagGrowth;
use super::meter::StreamMeter;
use super::prefetch::Prefetch;
use super::{ItemStore, PayloadSource};
use crate::Time;
use crate::base::daemon_set::Slot;
use crate::base::peak_delay::PeakDelay;
use crate::format::datagram::Kind;
use crate::format::descriptor::PayloadId;
use crate::format::record::Attachment;
use crate::sequencer::Sequencer;
use crate::transport::channel::Channel;
use crate::transport::context::Context;
use crate::transport::silence_history::SilenceHistory;

/// Stored items that one catch-up step examines.
const MAX_SCANNED_ITEM_COUNT: usize = 4096;

/// A daemon that has received this much has made progress, even if it has passed no checkpoint. Those can be megabytes
/// apart. See `journal/failure-detection.md`.
const MIN_PROGRESS_BYTES: u64 = 32 << 10;

/// A daemon that takes its items at this rate, 200 Mbit/s, is not late however many there are.
const MIN_BYTES_PER_MICROSECOND: u64 = 25;

/// See [`DaemonStream::is_awaiting_first_answer`].
const MAX_UNANSWERED_BYTES: usize = 8 << 10;

/// Once the daemon has consumed the channel up to `offset`, it has all of its items up to `position`.
struct Checkpoint {
    offset: u64,
    position: u64,
    created_at: Time,
    /// That time, plus the transfer time of the bytes that the daemon had yet to consume.
    due_at: Time,
}

/// The missing payload of a stream's next item.
#[derive(Clone, Copy, Debug)]
pub struct AwaitedPayload {
    pub id: PayloadId,
    /// Whether every daemon that could have a copy has answered that it has none.
    pub is_lost: bool,
    since: Time,
}

/// A stream that takes its items from the store, because it is new, its window was full or a payload was missing.
#[derive(Clone, Copy)]
pub(super) struct Backlog {
    /// The channel has every item up to this position.
    pub position: u64,
    /// About when the next item was ordered.
    pub since: Time,
    /// A position of the sequencer and its time, which becomes `since` once the stream has passed it.
    mark: Option<(u64, Time)>,
    /// Present while the next item lacks its payload.
    awaited_payload: Option<AwaitedPayload>,
    prefetch: Option<Prefetch>,
}

impl Backlog {
    pub fn new(now: Time, position: u64) -> Self {
        Self { position, since: now, mark: None, awaited_payload: None, prefetch: None }
    }

    /// A stream that keeps waiting briefly for payloads may never leave its backlog, although it keeps up.
    fn update_age(&mut self, now: Time, last_position: u64) {
        if let Some((_, marked_at)) = self.mark.take_if(|(position, _)| *position <= self.position) {
            self.since = marked_at;
        }
        self.mark.get_or_insert((last_position, now));
    }
}

pub(crate) struct DaemonStream {
    pub channel: Channel,
    pub attachment: Attachment,
    /// Whether the daemon is this replica itself.
    pub is_local: bool,
    pub(super) backlog: Option<Backlog>,
    pub(super) meter: StreamMeter,
    pub(super) lag_growth: LagGrowth,
    /// At most one for each frame in the channel's window.
    checkpoints: VecDeque<Checkpoint>,
    pub acked_position: u64,
    /// The last position that this member has put into the log, or found there.
    pub reported_position: u64,
    /// The channel's acknowledged offset at this member's last report.
    reported_offset: u64,
    /// When `acked_position` last passed an item.
    pub progress_at: Time,
    pub opened_at: Time,
    /// When it last lacked a payload, or was opened.
    blocked_at: Time,
    peak_delay: PeakDelay,
    /// The longest time by which a checkpoint was overdue, since the last [`Self::take_max_delay`].
    max_delay: Duration,
    pub silence_history: SilenceHistory,
    /// From the first to the last time that the daemon was late, unless that has ended.
    pub late_period: Option<Range<Time>>,
    /// Whether the daemon is late, and will be suspended at the end of its late period unless it recovers.
    pub is_suspension_expected: bool,
    /// When this upstream last requested a suspension for silence.
    pub silent_at: Option<Time>,
    /// Since when the daemon has answered and kept up.
    pub healthy_since: Option<Time>,
    /// Whether, at the last token visit, its records had long been requested without an answer.
    pub are_records_lost: bool,
    /// The `Watermark::is_suspended` that states the lag of the daemon, while that is suspended.
    pub encoded_lag: u8,
    /// The payload for which this upstream has requested the daemon's removal.
    pub abandoned_payload: Option<(String, AwaitedPayload)>,
}

impl DaemonStream {
    pub fn new(now: Time, sequencer: &Sequencer, slot: Slot) -> Self {
        let daemon = sequencer.get_daemon(slot);
        let position = sequencer.acked_positions[usize::from(slot)];
        Self {
            channel: Channel::new(
                Kind::StreamDown,
                daemon.identity.address,
                daemon.identity.incarnation,
                daemon.attachment_number,
            ),
            attachment: sequencer.get_attachment(slot),
            is_local: daemon.upstream == daemon.identity.incarnation,
            backlog: Some(Backlog::new(now, position)),
            meter: StreamMeter::default(),
            lag_growth: LagGrowth::default(),
            checkpoints: VecDeque::new(),
            acked_position: position,
            reported_position: position,
            reported_offset: 0,
            progress_at: now,
            opened_at: now,
            blocked_at: now,
            peak_delay: PeakDelay::default(),
            max_delay: Duration::ZERO,
            silence_history: SilenceHistory::default(),
            late_period: None,
            is_suspension_expected: false,
            silent_at: None,
            healthy_since: None,
            are_records_lost: false,
            encoded_lag: 1,
            abandoned_payload: None,
        }
    }

    /// Returns the position of the daemon's last item. One above `last_position` is either ahead of this replica's log, or
    /// that of `Watermark::invalidate_incarnation`.
    #[inline]
    fn get_consumed_position(&self, last_position: u64) -> Option<u64> {
        Some(self.channel.watermark.consumed_position.get()).filter(|&position| position <= last_position)
    }

    /// Skips the items that the previous upstream has delivered, whose payloads may be freed or lost. Its last
    /// acknowledgement can follow the move, or never reach the log.
    pub(super) fn skip_acked_items(&mut self, sequencer: &Sequencer) {
        let consumed_position = self.get_consumed_position(sequencer.position);
        let Some(backlog) = &mut self.backlog else { return };
        let position = sequencer.acked_positions[usize::from(self.attachment.slot)].max(consumed_position.unwrap_or(0));
        if backlog.position < position {
            (backlog.position, backlog.awaited_payload) = (position, None);
            backlog.prefetch = backlog.prefetch.map(|_| Prefetch::new(position));
        }
    }

    /// Appends items from the store. Returns whether the window has room for a further step.
    pub(super) fn catch_up(&mut self, now: Time, store: &ItemStore, payloads: &mut impl PayloadSource) -> bool {
        let (is_answering, is_suspended) = (self.is_answering(), self.channel.watermark.is_suspended != 0);
        let Some(backlog) = &mut self.backlog else { return false };
        for (scanned_count, item) in store.iterate_after(backlog.position).enumerate() {
            if scanned_count == MAX_SCANNED_ITEM_COUNT {
                return true;
            }
            if item.destinations.contains(self.attachment.slot) {
                let Some(output) = self.channel.sender.reserve_frame() else { return false };
                let id = item.get_payload_id();
                let Some(payload) = id.map_or(Some(&[][..]), |id| payloads.get_payload(id)) else {
                    let is_requested = is_answering || !is_suspended;
                    let since = backlog.awaited_payload.filter(|_| is_requested).map_or(now, |awaited| awaited.since);
                    backlog.awaited_payload = id.map(|id| AwaitedPayload { id, is_lost: payloads.is_lost(id), since });
                    self.blocked_at = now;
                    if is_requested && item.get_payload_ref().is_some_and(|payload| payloads.request_payload(&payload))
                    {
                        backlog.prefetch = Some(Prefetch::new(backlog.position));
                    }
                    return self.poll_prefetch(store, payloads);
                };
                item.write(output, payload);
                backlog.awaited_payload = None;
                backlog.prefetch.iter_mut().for_each(|prefetch| prefetch.record_progress(payload.len()));
            }
            backlog.position = item.position;
        }
        self.backlog = None;
        false
    }

    /// A daemon that has not answered this stream may have failed, or may have the items of its backlog.
    fn is_answering(&self) -> bool {
        self.is_local || self.channel.heard_at.is_some()
    }

    /// Returns whether a further step is due.
    fn poll_prefetch(&mut self, store: &ItemStore, payloads: &mut impl PayloadSource) -> bool {
        let is_answering = self.is_answering();
        let Some(Backlog { prefetch, .. }) = self.backlog.as_mut().filter(|_| is_answering) else { return false };
        if let Some(due) = prefetch.filter(Prefetch::is_step_due) {
            *prefetch = due.run_step(store, self.attachment.slot, payloads);
        }
        // Nobody waits for a suspended daemon, so it gets one step for each round trip, and leaves the rest of the CPU time.
        prefetch.take_if(|_| self.channel.watermark.is_suspended != 0);
        prefetch.is_some_and(|prefetch| prefetch.is_step_due())
    }

    /// Translates the channel's consumed offset into a position. `last_position` is the sequencer's.
    #[inline]
    pub(super) fn update_acked_position(&mut self, context: &Context, last_position: u64) {
        let now = context.now;
        if let Some(backlog) = &mut self.backlog {
            backlog.update_age(now, last_position);
        }
        let sender = &self.channel.sender;
        // A catch-up can need longer than `removal_timeout` to reach the next checkpoint, and each move discards those.
        if self.channel.watermark.is_suspended != 0 {
            self.acked_position = self.acked_position.max(self.get_consumed_position(last_position).unwrap_or(0));
        }
        let (offset, position) =
            (sender.get_end_offset(), self.backlog.map_or(last_position, |backlog| backlog.position));
        match self.checkpoints.back_mut() {
            Some(checkpoint) if checkpoint.offset == offset => checkpoint.position = position,
            _ if sender.consumed_offset < offset => {
                let due_at = now + Duration::from_micros((offset - sender.consumed_offset) / MIN_BYTES_PER_MICROSECOND);
                self.checkpoints.push_back(Checkpoint { offset, position, created_at: now, due_at })
            }
            _ => self.acked_position = self.acked_position.max(position),
        }
        while let Some(checkpoint) =
            self.checkpoints.front().filter(|checkpoint| checkpoint.offset <= sender.consumed_offset)
        {
            self.acked_position = self.acked_position.max(checkpoint.position);
            self.peak_delay.record_delay(now, context.measure_detector_time(checkpoint.created_at));
            self.max_delay = self.max_delay.max(context.measure_detector_time(checkpoint.due_at));
            self.progress_at = now;
            self.checkpoints.pop_front();
        }
    }

    pub fn has_unreported_progress(&self) -> bool {
        self.acked_position > self.reported_position
            || self.channel.sender.acked_offset - self.reported_offset >= MIN_PROGRESS_BYTES
    }

    /// Returns the position to put into the log.
    pub fn report_progress(&mut self) -> u64 {
        (self.reported_position, self.reported_offset) = (self.acked_position, self.channel.sender.acked_offset);
        self.acked_position
    }

    pub fn get_awaited_payload(&self) -> Option<AwaitedPayload> {
        self.backlog?.awaited_payload
    }

    /// How long the next item has lacked its payload.
    pub fn get_payload_wait(&self, context: &Context) -> Duration {
        self.get_awaited_payload().map_or(Duration::ZERO, |awaited| context.measure_detector_time(awaited.since))
    }

    /// How long the daemon has acknowledged nothing, although no payload was missing.
    pub fn measure_stall_time(&self, context: &Context) -> Duration {
        context.measure_detector_time(self.progress_at.max(self.blocked_at))
    }

    fn get_oldest_item_time(&self, now: Time) -> Time {
        let oldest_checkpoint = self.checkpoints.front().map_or(now, |checkpoint| checkpoint.created_at);
        self.backlog.map_or(oldest_checkpoint, |backlog| backlog.since.min(oldest_checkpoint))
    }

    /// The age of the oldest item that the daemon has not acknowledged.
    pub fn get_lag(&self, context: &Context) -> Duration {
        context.measure_detector_time(self.get_oldest_item_time(context.now))
    }

    /// Returns the longest time that an item has been overdue since the last call. A wait for a payload does not count.
    pub fn take_max_delay(&mut self, context: &Context) -> Duration {
        let due_at = self.checkpoints.front().map_or(context.now, |checkpoint| checkpoint.due_at);
        std::mem::take(&mut self.max_delay).max(context.measure_detector_time(due_at))
    }

    /// The longest recent acknowledgement delay.
    pub fn get_peak_delay(&self, now: Time) -> Duration {
        self.peak_delay.get_delay(now)
    }

    pub fn get_silence(&self, context: &Context) -> Duration {
        context.measure_silence(self.channel.heard_at.unwrap_or(self.opened_at))
    }

    /// Whether the daemon has acknowledged everything but the items of the last `max_lag`. A new stream's old items
    /// have recent checkpoints, so the daemon must also have passed one.
    pub fn is_current(&self, now: Time, max_lag: Duration) -> bool {
        self.backlog.is_none()
            && self
                .checkpoints
                .front()
                .is_none_or(|checkpoint| now - checkpoint.created_at <= max_lag && self.progress_at > self.opened_at)
    }

    /// The bytes in flight, unless the daemon has stopped answering. It must not hold back the other streams then.
    #[inline]
    pub(super) fn get_queued_bytes(&self, context: &Context) -> u64 {
        let sender = &self.channel.sender;
        let is_answering =
            sender.get_unanswered_since().is_some_and(|since| context.now - since < context.get_max_retry_interval());
        if is_answering { sender.sent_offset - sender.acked_offset } else { 0 }
    }

    /// Whether the backlog of a suspended daemon waits until that has answered a heartbeat. On a slow link, each move would
    /// otherwise queue a further window behind those of the previous upstreams.
    #[inline]
    pub(super) fn is_awaiting_first_answer(&self) -> bool {
        self.channel.heard_at.is_none()
            && self.channel.watermark.is_suspended != 0
            && self.channel.sender.get_unconsumed_bytes() > MAX_UNANSWERED_BYTES
    }

    pub fn is_window_full(&self) -> bool {
        self.channel.sender.is_window_full()
    }
}

#[cfg(test)]
pub(super) mod tests;
