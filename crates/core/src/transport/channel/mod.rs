//! A reliable, flow-controlled byte stream in each direction between two daemons.
//!
//! The receiver requests missing ranges as soon as reordering cannot explain them. The sender's timer only covers the
//! loss of a whole batch or of its acknowledgement. The congestion window bounds all datagrams that the peer has not answered.

mod batch_clock;
mod echo_timer;
mod receiver;
mod sender;
mod slow_link;
mod stall_window;
#[cfg(test)]
mod tests;
mod unanswered_bytes;

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use zerocopy::{FromBytes, IntoBytes};

use crate::Time;
use crate::format::datagram::{ChannelBody, ChannelHeader, DeliveryState, Kind, Malformed, MissingRange};
use crate::format::restore_detection::Watermark;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;
use batch_clock::BatchClock;
use echo_timer::EchoTimer;
use receiver::Receiver;
use sender::Sender;
use slow_link::SlowLinkDetector;

/// The unconsumed bytes at which an upstream stops appending items, or a leader stops appending to a transfer.
const DOWN_WINDOW_BYTES: usize = 4 << 20;
/// The unconsumed bytes at which a leaf stops appending records.
const UP_WINDOW_BYTES: usize = 512 << 10;
/// A batch of this size is sent without waiting, because one send with segmentation offload carries little more.
const FULL_BATCH_BYTES: u64 = 48 << 10;
/// How long an upstream waits for items to carry its acknowledgement. Every record causes one within about this time.
const UPSTREAM_ACK_DELAY: Duration = Duration::from_millis(5);
/// It acknowledges this much at once, which is less than the smallest congestion window.
const MAX_UNACKED_BYTES: u64 = 15 << 10;
/// An upstream's reorder delay until it has measured the path. It exceeds the spacing of datagrams on a slow uplink, which
/// spurious requests would fill just when the leaf submits its backlog. See `journal/failure-detection.md`.
const INITIAL_UPLINK_REORDER_DELAY: Duration = Duration::from_millis(3);

pub(crate) struct Channel {
    pub peer: SocketAddr,
    /// See [`ChannelHeader::number`].
    pub number: u64,
    pub incarnation: u64,
    /// When the peer's last datagram arrived, if any has.
    pub heard_at: Option<Time>,
    /// See [`ChannelHeader::lease_round`].
    pub lease_round: u16,
    /// The last `lease_round` that the leaf has echoed while it was current. A stale datagram cannot change it.
    pub echoed_round: Option<u16>,
    /// The values of [`ChannelHeader::pacing_us`] to send, and in the peer's last datagram.
    pacing_us: u16,
    pub received_pacing_us: u16,
    /// See [`ChannelHeader::delivery_state`]. A leaf sends this value, and an upstream holds the last received one.
    pub delivery_state: DeliveryState,
    /// That field in the opposite direction.
    pub is_falling_behind: bool,
    /// See [`ChannelHeader::is_quorum_lost`]. An upstream sends this value, and a leaf holds the last received one.
    pub is_quorum_lost: bool,
    /// The value to send. Its `consumed_position` is at least the highest received one.
    pub watermark: Watermark,
    pub sender: Sender,
    pub receiver: Receiver,
    /// The kind of the datagrams that this end sends.
    kind: Kind,
    /// The last received [`ChannelHeader::mark`].
    peer_mark: u16,
    batch_clock: BatchClock,
    echo_timer: EchoTimer,
    slow_link: SlowLinkDetector,
    /// Until when the link from the peer counts as slow. Only a stream sets it.
    inbound_slow_until: Time,
    slow_link_report_at: Time,
    /// When the last burst arrived that was sent to a suspended daemon, or through a known slow link.
    burst_at: Option<Time>,
    ack_at: Time,
    /// The consumed offset that the peer was last told.
    advertised_offset: u64,
    /// Likewise the received offset.
    acked_offset: u64,
}

impl Channel {
    pub fn new(kind: Kind, peer: SocketAddr, incarnation: u64, number: u64) -> Self {
        let window_bytes = if kind == Kind::StreamUp { UP_WINDOW_BYTES } else { DOWN_WINDOW_BYTES };
        Self {
            peer,
            number,
            incarnation,
            heard_at: None,
            lease_round: 0,
            echoed_round: None,
            pacing_us: 0,
            received_pacing_us: 0,
            delivery_state: DeliveryState::Current,
            is_falling_behind: false,
            is_quorum_lost: false,
            watermark: Watermark::default(),
            sender: Sender::new(window_bytes, kind),
            receiver: Receiver::default(),
            kind,
            peer_mark: 0,
            batch_clock: BatchClock::default(),
            echo_timer: EchoTimer::default(),
            slow_link: SlowLinkDetector::default(),
            inbound_slow_until: Time(0),
            slow_link_report_at: Time(0),
            burst_at: None,
            ack_at: Time::NEVER,
            advertised_offset: 0,
            acked_offset: 0,
        }
    }

    /// Takes over what a leaf's `previous` uplink has measured of the link.
    pub fn inherit_link_state(&mut self, context: &Context, previous: &Self) {
        self.sender.inherit_link_state(context, &previous.sender);
        self.inbound_slow_until = previous.inbound_slow_until;
        self.burst_at = previous.burst_at;
    }

    /// Whether new data has recently passed a slow link, in either direction. The duplicates that precede the detection of
    /// that link can interrupt it for over a second.
    pub fn is_transferring_slowly(&self, context: &Context) -> bool {
        let slow_until = self.inbound_slow_until.max(self.sender.slow_until);
        slow_until - context.now > context.get_duration(Timeouts::SLOW_LINK_LIFETIME) - get_max_transfer_gap(context)
    }

    /// Whether a burst of new data has recently arrived. A shaper can pass nothing for a long time after one.
    pub fn has_recent_burst(&self, context: &Context) -> bool {
        self.burst_at.is_some_and(|time| context.now - time < get_max_transfer_gap(context))
    }

    pub fn is_addressed_by(&self, header: &ChannelHeader) -> bool {
        header.incarnation == self.incarnation && header.number == self.number
    }

    /// Only another process with the same incarnation can have sent such data, or an acknowledgement of unreceived data.
    pub fn acknowledges_unsent_data(&self, header: &ChannelHeader) -> bool {
        header.received_offset.get() > self.sender.sent_offset
            || (header.body == ChannelBody::Acknowledged && header.offset.get() > self.receiver.received_offset)
    }

    pub fn handle_datagram(
        &mut self,
        context: &mut Context,
        header: &ChannelHeader,
        body: &[u8],
    ) -> Result<(), Malformed> {
        let now = context.now;
        // An upstream sees no spacing in small batches that each pass a shaper at once.
        let is_suspended_leaf = self.kind == Kind::StreamUp && header.watermark.is_suspended != 0;
        let is_uplink_slow =
            is_suspended_leaf && self.sender.is_draining_long_queue(context, header.received_offset.get());
        self.sender.handle_ack(context, header.received_offset.get(), header.unconsumed_bytes.get().into())?;
        self.sender.record_answer(header.returned_mark.get(), now - self.heard_at.unwrap_or_default());
        self.peer_mark = header.mark.get();
        self.echo_timer.handle_header(context, header);
        self.heard_at = Some(now);
        self.watermark.raise_consumed_position(header.watermark.consumed_position.get());
        if self.kind == Kind::StreamUp {
            (self.lease_round, self.is_quorum_lost) = (header.lease_round.get(), header.is_quorum_lost);
            self.is_falling_behind = header.delivery_state.is_behind();
        } else if header.lease_round == self.lease_round {
            self.echoed_round = Some(self.lease_round);
        }
        self.received_pacing_us = header.pacing_us.get();
        if header.kind == Kind::StreamDown {
            self.sender.peer_ack_delay = Duration::from_micros(self.received_pacing_us.into());
        }
        if is_between_replicas(header.kind) {
            self.sender.peer_ack_delay = get_ack_delay(self.received_pacing_us);
            self.sender.peer_batch_interval = Duration::from_micros(self.received_pacing_us.into());
        }
        if header.kind == Kind::StreamUp {
            self.delivery_state = header.delivery_state;
        }
        let data = if header.body == ChannelBody::Data { body } else { &[] };
        let reorder_delay = match self.kind {
            Kind::StreamDown if !self.sender.round_trip.has_sample() => INITIAL_UPLINK_REORDER_DELAY,
            _ => self.sender.round_trip.get_reorder_delay(),
        };
        let is_new_stream_data = matches!(self.kind, Kind::StreamDown | Kind::StreamUp)
            && self.receiver.has_new_bytes(header.offset.get(), data);
        self.receiver.handle_data(now, reorder_delay, header.offset.get(), header.sent_bytes.get().into(), data)?;
        if is_new_stream_data {
            self.detect_slow_link(context, header, data.len());
        }
        if header.body == ChannelBody::SlowLinkRanges || is_uplink_slow {
            self.sender.record_slow_link(context);
        }
        match header.body {
            ChannelBody::Data if data.is_empty() => {}
            ChannelBody::Acknowledged => {}
            ChannelBody::SlowLinkRanges if body.is_empty() => {}
            ChannelBody::Data if data.len() > 1 => self.schedule_ack(now),
            // A single byte is a probe.
            ChannelBody::Data | ChannelBody::Heartbeat => self.ack_at = now,
            ChannelBody::MissingRanges | ChannelBody::ReorderedRanges | ChannelBody::SlowLinkRanges => {
                let ranges = <[MissingRange]>::ref_from_bytes(body).map_err(|_| Malformed)?;
                self.sender.loss_reported_at = Some(now);
                if header.received_offset.get() < self.sender.acked_offset {
                    self.send_acked_offset(context);
                }
                self.retransmit_ranges(context, ranges, header.body == ChannelBody::ReorderedRanges);
            }
        }
        Ok(())
    }

    /// Handles a stream's segment with new data, and reports a slow link to the peer.
    fn detect_slow_link(&mut self, context: &mut Context, header: &ChannelHeader, byte_count: usize) {
        let (now, offset) = (context.now, header.offset.get());
        let (segment, sent_offset) = (offset..offset + byte_count as u64, offset + u64::from(header.sent_bytes.get()));
        // A suspended leaf can have had the report from its previous upstream.
        let is_suspected = now < self.inbound_slow_until || self.watermark.is_suspended != 0;
        let is_slow =
            self.slow_link.record_segment(context, segment, sent_offset, self.receiver.has_gap(), is_suspected);
        // A pause of either end also spaces one burst, so that counts only during a suspension or on a known slow link.
        let counts_bursts = is_suspected || header.watermark.is_suspended != 0;
        if counts_bursts && self.slow_link.has_burst() {
            self.burst_at = Some(now);
        }
        let is_shaped = counts_bursts && self.slow_link.is_burst_spaced;
        // A window that fits one burst shows no spacing.
        let is_still_shaped =
            now < self.inbound_slow_until && header.watermark.is_suspended != 0 && self.slow_link.has_burst();
        if !is_slow && !is_shaped && !is_still_shaped {
            return;
        }
        self.inbound_slow_until = now + context.get_duration(Timeouts::SLOW_LINK_LIFETIME);
        if now >= self.slow_link_report_at {
            self.slow_link_report_at = now + context.get_duration(Timeouts::SLOW_LINK_REPORT_INTERVAL);
            self.send_without_data(context, ChannelBody::SlowLinkRanges, &[]);
        }
    }

    fn retransmit_ranges(&mut self, context: &mut Context, ranges: &[MissingRange], is_reordered: bool) {
        let mut budget_bytes = context.begin_retransmission(self.peer, self.sender.round_trip.get_min());
        if budget_bytes == 0 {
            return;
        }
        for range in self.sender.select_retransmissions(context, ranges, is_reordered) {
            let byte_count = (range.end - range.start).min(budget_bytes);
            if byte_count > 0 {
                context.counters.channel_retransmission_count +=
                    self.send_range(context, range.start..range.start + byte_count);
                context.record_retransmission(byte_count);
                budget_bytes -= byte_count;
                if range.start == self.sender.acked_offset {
                    self.sender.mark_retransmission();
                }
            }
        }
        self.check_path(context);
    }

    fn check_path(&self, context: &mut Context) {
        if self.sender.is_path_suspect() {
            context.suspect_path(self.peer);
        }
    }

    /// Marks the first `byte_count` readable bytes as processed, which opens the peer's window.
    pub fn consume(&mut self, now: Time, byte_count: usize) {
        if byte_count == 0 {
            return;
        }
        self.receiver.consume(byte_count);
        if self.receiver.consumed_offset - self.advertised_offset > UP_WINDOW_BYTES as u64 / 8 {
            self.ack_at = now;
        }
        self.schedule_ack(now);
    }

    /// Sets the value, and tells the upstream of a change.
    pub fn set_delivery_state(&mut self, now: Time, delivery_state: DeliveryState) {
        if std::mem::replace(&mut self.delivery_state, delivery_state) != delivery_state {
            self.schedule_ack(now);
        }
    }

    fn schedule_ack(&mut self, now: Time) {
        let delay = get_ack_delay(self.pacing_us);
        // A paced feed receives that much with each entry, and its feeder's window grows to cover the delay.
        let max_unacked_bytes =
            if self.kind == Kind::FeedUp && self.pacing_us > 0 { FULL_BATCH_BYTES } else { MAX_UNACKED_BYTES };
        let is_delayed = (self.kind == Kind::StreamDown || is_between_replicas(self.kind))
            && self.receiver.received_offset - self.acked_offset < max_unacked_bytes;
        self.ack_at = self.ack_at.min(if is_delayed { now + delay } else { now });
    }

    /// Sends new data, as far as the congestion window allows.
    pub fn send_data(&mut self, context: &mut Context) {
        if let Some(range) = self.sender.take_unsent_range(context) {
            self.send_range(context, range);
            self.sender.mark_data();
            self.batch_clock.record_batch(context.now);
        }
    }

    /// Sets [`ChannelHeader::pacing_us`].
    #[inline]
    pub fn set_pacing(&mut self, interval: Duration) {
        self.pacing_us = interval.as_micros().min(u16::MAX.into()) as u16;
    }

    /// The round trip that the peer's last batch has ended. Unlike the sender's estimate, it has no wait for an answer.
    pub fn get_last_round_trip(&self) -> Duration {
        self.echo_timer.last_round_trip
    }

    /// The earliest time at which new data can leave.
    pub fn get_batch_time(&self) -> Time {
        self.batch_clock.start_at
    }

    /// Sends a batch if one is due, and whatever the timers call for.
    #[inline]
    pub fn poll_batches(&mut self, context: &mut Context, interval: Duration) {
        self.set_pacing(interval);
        let (sendable_bytes, end_offset) = (self.sender.get_sendable_bytes(), self.sender.get_end_offset());
        let is_due = sendable_bytes > 0 && self.batch_clock.is_batch_due(context, interval, end_offset);
        if is_due || sendable_bytes >= FULL_BATCH_BYTES {
            self.send_data(context);
        }
        self.poll_timers(context);
    }

    pub fn send_heartbeat(&mut self, context: &mut Context) {
        self.send_without_data(context, ChannelBody::Heartbeat, &[]);
    }

    /// Sends the acknowledgements, requests and retransmissions that are due.
    #[inline]
    pub fn poll_timers(&mut self, context: &mut Context) {
        if context.check_deadline(self.get_deadline(context)) {
            self.handle_timeout(context);
            context.wake_at(self.get_deadline(context));
        }
    }

    #[inline]
    fn get_deadline(&self, context: &Context) -> Time {
        // The rest of a batch usually follows within microseconds, and one acknowledgement then covers all of it.
        let ack_at = if self.receiver.is_awaiting_batch() { Time::NEVER } else { self.ack_at };
        ack_at.min(self.sender.timeout_at).min(self.receiver.get_deadline()).max(self.sender.get_send_time(context))
    }

    fn handle_timeout(&mut self, context: &mut Context) {
        let is_link_slow = context.now < self.inbound_slow_until;
        let missing_ranges = self.receiver.take_missing_ranges(context, &self.sender.round_trip);
        if !missing_ranges.is_empty() {
            context.path_monitor.repair_request_count += 1;
            let has_reordering = std::mem::take(&mut self.receiver.has_reordering);
            let body_kind = match () {
                _ if has_reordering => ChannelBody::ReorderedRanges,
                _ if is_link_slow => ChannelBody::SlowLinkRanges,
                _ => ChannelBody::MissingRanges,
            };
            self.send_without_data(context, body_kind, missing_ranges.as_bytes());
        }
        match self.sender.take_probe(context, get_segment_bytes(context)) {
            // A heartbeat also makes the peer request what is missing.
            Some(range) if range.is_empty() || context.is_retransmission_limited() => self.send_heartbeat(context),
            Some(range) => context.counters.channel_retransmission_count += self.send_range(context, range),
            None => {}
        }
        self.check_path(context);
        if self.ack_at <= context.now {
            self.send_data(context);
        }
        if self.ack_at <= context.now {
            self.send_without_data(context, ChannelBody::Data, &[]);
        }
    }

    /// Exchanges all data and acknowledgements with the upstream's end, which is in the same process.
    pub fn exchange_locally(&mut self, now: Time, other: &mut Channel) {
        self.sender.move_to_receiver(&mut other.receiver);
        other.sender.move_to_receiver(&mut self.receiver);
        (other.delivery_state, self.is_quorum_lost) = (self.delivery_state, other.is_quorum_lost);
        self.is_falling_behind = other.is_falling_behind;
        other.watermark.raise_consumed_position(self.watermark.consumed_position.get());
        (self.heard_at, other.heard_at) = (Some(now), Some(now));
    }

    /// Returns the number of datagrams sent.
    fn send_range(&mut self, context: &mut Context, range: Range<u64>) -> u64 {
        let segment_bytes = get_segment_bytes(context);
        let mut header = self.build_header(context, ChannelBody::Data);
        self.begin_batch(context, (range.end - range.start) as usize);
        for offset in range.clone().step_by(segment_bytes) {
            let end_offset = range.end.min(offset + segment_bytes as u64);
            header.offset = offset.into();
            header.sent_bytes = ((self.sender.sent_offset - offset) as u32).into();
            header.mark = self.count_datagram(context.now, (end_offset - offset) as usize).into();
            context.output.push_datagram(header.as_bytes(), self.sender.get_bytes(offset..end_offset));
        }
        (range.end - range.start).div_ceil(segment_bytes as u64)
    }

    fn send_without_data(&mut self, context: &mut Context, body_kind: ChannelBody, body: &[u8]) {
        let mut header = self.build_header(context, body_kind);
        header.mark = self.count_datagram(context.now, body.len()).into();
        self.begin_batch(context, 0);
        context.output.push_datagram(header.as_bytes(), body);
    }

    /// Either the peer's request was delayed, or the peer is behind its own past and would repeat it forever.
    fn send_acked_offset(&mut self, context: &mut Context) {
        let mut header = self.build_header(context, ChannelBody::Acknowledged);
        header.offset = self.sender.acked_offset.into();
        header.sent_bytes = ((self.sender.sent_offset - self.sender.acked_offset) as u32).into();
        header.mark = self.count_datagram(context.now, 0).into();
        self.begin_batch(context, 0);
        context.output.push_datagram(header.as_bytes(), &[]);
    }

    /// Returns the mark of the next datagram.
    #[inline]
    fn count_datagram(&mut self, now: Time, body_bytes: usize) -> u16 {
        self.sender.record_datagram(now, size_of::<ChannelHeader>() + body_bytes)
    }

    fn begin_batch(&self, context: &mut Context, byte_count: usize) {
        context.batch_pacer.record_batches(context.now, 1);
        match self.kind {
            Kind::StreamDown => context.output.begin_stream_batch(self.peer, byte_count),
            _ => context.output.begin_datagrams(&[self.peer]),
        }
    }

    /// Builds a header without data. Every header acknowledges, so this also cancels the acknowledgement timer.
    fn build_header(&mut self, context: &Context, body: ChannelBody) -> ChannelHeader {
        let (timestamp, returned_timestamp) = self.echo_timer.build_timestamps(context);
        self.ack_at = Time::NEVER;
        self.advertised_offset = self.receiver.consumed_offset;
        self.acked_offset = self.receiver.received_offset;
        ChannelHeader {
            kind: self.kind,
            body,
            incarnation: self.incarnation.into(),
            number: self.number.into(),
            offset: self.sender.sent_offset.into(),
            sent_bytes: 0.into(),
            mark: 0.into(),
            returned_mark: self.peer_mark.into(),
            lease_round: self.lease_round.into(),
            received_offset: self.receiver.received_offset.into(),
            unconsumed_bytes: (self.receiver.get_readable().len() as u32).into(),
            timestamp: timestamp.into(),
            returned_timestamp: returned_timestamp.into(),
            pacing_us: self.pacing_us.into(),
            delivery_state: match self.kind {
                Kind::StreamDown if self.is_falling_behind => DeliveryState::Behind,
                Kind::StreamDown => DeliveryState::Current,
                _ => self.delivery_state,
            },
            is_quorum_lost: self.is_quorum_lost,
            watermark: self.watermark,
        }
    }
}

/// How long a transfer counts as running without new data. A leaf stays that long with an upstream that cannot hear it.
fn get_max_transfer_gap(context: &Context) -> Duration {
    (context.get_duration(Timeouts::SLOW_LINK_LIFETIME) / 2).min(context.get_absence_limit() / 3)
}

fn get_segment_bytes(context: &Context) -> usize {
    context.get_datagram_bytes() - size_of::<ChannelHeader>()
}

/// Such a channel usually has data in both directions, which carries the acknowledgements.
fn is_between_replicas(kind: Kind) -> bool {
    matches!(kind, Kind::FeedDown | Kind::FeedUp | Kind::Link)
}

/// An acknowledgement takes the waiting data along, so an early one would defeat the pacing of batches.
fn get_ack_delay(pacing_us: u16) -> Duration {
    UPSTREAM_ACK_DELAY + 2 * Duration::from_micros(pacing_us.into())
}
