//! A replica outside the ring: it gets the committed log from its feeder, and submits its records there.
//! If that is a relay, a copy of them goes straight to the relay's member.

use std::net::SocketAddr;
use std::time::Duration;

use ordercast_wire::frame::peek_frame;

use super::late_acks::LateAcks;
use super::safe_offers::SafeOffers;
use super::upstream::Upstream;
use crate::Time;
use crate::format::checked_frame::{decode_message, write_message};
use crate::format::datagram::{ChannelHeader, Control, Kind, Malformed};
use crate::format::messages::log::{RecordRun, Shortcut};
use crate::format::record::{ControlRecord, is_record_corrupt};
use crate::format::ring_config::RingConfig;
use crate::format::routing::iterate_records;
use crate::format::timeouts::Timeouts;
use crate::replication::feed::{DownMessage, FULL_RUN_BYTES, FeedReport, FeedStatus, RECORD_WINDOW_BYTES, UpMessage};
use crate::ring::Ring;
use crate::transport::channel::Channel;
use crate::transport::context::Context;

/// A follower reads no further entry while it has this many that are not applied.
const MAX_UNAPPLIED_ENTRY_COUNT: u64 = 256;
/// No shortcut is sent while the feed has this many unconsumed bytes. So the feed's congestion control bounds them too.
const MAX_SHORTCUT_BACKLOG_BYTES: usize = 16 << 10;
/// The arguments of [`Context::get_batch_interval`] for this follower's own client records, and for the rest of its feed.
const RECORD_BATCH_COST: usize = 2;
const FEED_BATCH_COST: usize = 6;

/// The follower's end of one feed.
struct Source {
    channel: Channel,
    /// The earliest time for own client records outside the channel's batches.
    records_due_at: Time,
    /// The total size of the client records in the channel, and of those that the feeder has taken.
    submitted_bytes: u64,
    taken_bytes: u64,
    /// Whether the feeder has sent a status.
    has_status: bool,
    /// The acknowledgement that proves a round trip since the last long pause. Queued datagrams show no working ring.
    min_acked_offset: u64,
}

impl Source {
    fn new(feeder: SocketAddr, incarnation: u64, number: u64, aru: u64) -> Self {
        let mut channel = Channel::new(Kind::FeedUp, feeder, incarnation, number);
        write_message(channel.sender.get_tail(), &UpMessage::Follow(aru));
        Self {
            channel,
            records_due_at: Time(0),
            submitted_bytes: 0,
            taken_bytes: 0,
            has_status: false,
            min_acked_offset: 0,
        }
    }

    fn write_run(&mut self, run: RecordRun) {
        if !run.records.is_empty() {
            self.submitted_bytes += run.records.len() as u64;
            write_message(self.channel.sender.get_tail(), &UpMessage::ClientRecords(run));
        }
    }

    /// The size of the client records that the feeder's window allows.
    fn count_free_bytes(&self) -> usize {
        (self.taken_bytes + RECORD_WINDOW_BYTES).saturating_sub(self.submitted_bytes) as usize
    }
}

pub(super) struct Follower {
    /// Its log has only committed entries.
    pub ring: Ring,
    pub upstream: Upstream,
    source: Source,
    late_acks: LateAcks,
    pub safe_offers: SafeOffers,
    /// The number of the first feed. A later attachment to another upstream ends this role.
    pub first_number: u64,
    pub status: FeedStatus,
    assessed_visit_count: Option<u64>,
    /// [`Context::paused`] at the last poll.
    paused: Option<Duration>,
}

impl Follower {
    pub fn new(mut ring: Ring, upstream: Upstream, feeder: SocketAddr, number: u64) -> Self {
        ring.end_learning();
        Self {
            source: Source::new(feeder, upstream.incarnation, number, ring.log.aru),
            late_acks: LateAcks::default(),
            safe_offers: SafeOffers::default(),
            first_number: number,
            status: FeedStatus::default(),
            assessed_visit_count: None,
            paused: None,
            ring,
            upstream,
        }
    }

    /// A feeder is silent while it has no working ring.
    pub fn is_working(&self, context: &Context) -> bool {
        let Source { channel, min_acked_offset, .. } = &self.source;
        channel.heard_at.is_none_or(|heard_at| context.now - heard_at < 2 * self.get_token_timeout(context))
            && channel.sender.acked_offset >= *min_acked_offset
            && !self.has_just_paused(context)
    }

    /// Whether missing data of the feed has been requested repeatedly.
    pub fn has_feed_gap(&self, context: &Context) -> bool {
        self.source.channel.receiver.estimate_gap_age(context) > context.get_duration(Timeouts::LATE_TOKEN)
    }

    fn get_token_timeout(&self, context: &Context) -> Duration {
        self.status.conditions.get_token_timeout().max(context.get_duration(Timeouts::MIN_SILENCE_LIMIT))
    }

    /// Whether a pause since the last poll was as long as one that a ring member counts as a stall.
    fn has_just_paused(&self, context: &Context) -> bool {
        self.paused.is_some_and(|paused| context.paused - paused >= 5 * self.get_token_timeout(context))
    }

    /// Whether the applied log has made this daemon a leaf again, or has removed it.
    pub fn has_ended(&self) -> bool {
        let sequencer = &self.upstream.replicated.sequencer;
        let is_replica =
            sequencer.find_slot(self.upstream.incarnation).is_some_and(|slot| sequencer.replicas.all.contains(slot));
        sequencer.attachment_count >= self.first_number && !is_replica
    }

    pub fn handle_datagram(
        &mut self,
        context: &mut Context,
        source: SocketAddr,
        header: &ChannelHeader,
        body: &[u8],
    ) -> Result<(), Malformed> {
        if header.number.get() > self.source.channel.number {
            self.source = Source::new(source, self.upstream.incarnation, header.number.get(), self.ring.log.aru);
            self.assessed_visit_count = None;
        }
        if !self.source.channel.is_addressed_by(header) {
            return Ok(());
        }
        self.upstream.has_ack_of_unsent_data |= self.source.channel.acknowledges_unsent_data(header);
        self.source.channel.handle_datagram(context, header, body)
    }

    /// Returns the next ring, if the feed has stated one. The caller installs it, and polls again.
    pub fn poll_output(&mut self, context: &mut Context) -> Result<Option<RingConfig>, Malformed> {
        if self.has_just_paused(context) {
            self.source.min_acked_offset = self.source.channel.sender.get_end_offset() + 1;
            self.assessed_visit_count = None;
        }
        self.paused = Some(context.paused);
        if let Some(config) = self.receive_messages(context)? {
            context.wake_now();
            return Ok(Some(config));
        }
        self.upstream.feeds.receive_messages(context);
        // A follower without a working ring stays silent, so that its leaves look for another upstream.
        let is_serving = self.is_working(context) && self.source.has_status;
        if is_serving {
            self.upstream.feed_followers(context, &self.ring, &self.status.conditions, self.status.visit_count);
        }
        if self.upstream.replicated.applied_seq < self.ring.get_deliverable_seq() {
            self.send_before_applying(context);
        }
        self.upstream.apply_entries(context, &self.ring);
        self.upstream.poll_intake(context, &self.status.conditions);
        if self.is_source_current() {
            self.send_late_acks(context);
            self.write_messages(context);
        }
        self.source.channel.poll_batches(context, context.get_batch_interval(FEED_BATCH_COST));
        self.upstream.exchange.send_urgent_messages(context);
        if is_serving {
            self.upstream.serve_daemons(context, &self.status.conditions);
            self.safe_offers.poll_output(context, &self.upstream, &self.ring.config);
        }
        self.upstream.exchange.send_messages(context);
        self.ring.trim_log(self.upstream.replicated.applied_seq, true);
        Ok(None)
    }

    /// Sends the backups, their answers and the released records. They do not depend on the new entries, whose items take
    /// most of a poll. See `journal/safe-round.md`.
    fn send_before_applying(&mut self, context: &mut Context) {
        let Upstream { replicated, exchange, streams, .. } = &mut self.upstream;
        exchange.receive_messages(context, Some(&replicated.sequencer));
        streams.update_positions(context, &replicated.sequencer, &replicated.store, exchange);
        self.upstream.poll_intake(context, &self.status.conditions);
        // A report without records waits for the new `applied_seq`.
        if self.upstream.exchange.intake.released.get_size() > 0 && self.is_source_current() {
            self.write_messages(context);
        }
        self.upstream.exchange.send_urgent_messages(context);
        context.output.flush_datagrams();
    }

    fn receive_messages(&mut self, context: &mut Context) -> Result<Option<RingConfig>, Malformed> {
        let Source { channel, taken_bytes, has_status, .. } = &mut self.source;
        while let Some(frame) = peek_frame(channel.receiver.get_readable()) {
            if self.ring.log.aru >= self.upstream.replicated.applied_seq + MAX_UNAPPLIED_ENTRY_COUNT {
                context.wake_now();
                break;
            }
            let mut next_config = None;
            match decode_message(frame)? {
                DownMessage::Config(config) => next_config = Some(config),
                DownMessage::Entry(seq, _) if seq > self.ring.log.aru + 1 => return Err(Malformed),
                DownMessage::Entry(seq, entry) => {
                    self.ring.log.insert_entry(context.now, seq, entry.to_vec().into());
                    self.ring.commit_seq = self.ring.commit_seq.max(seq);
                }
                DownMessage::Status(status, total_bytes) => {
                    (self.status, *taken_bytes, *has_status) = (status, total_bytes, true);
                    self.status.conditions.is_link_late = self.ring.recent_rounds.is_late();
                    self.status.conditions.ping_round_trip = self.ring.recent_rounds.min_round_trip;
                    self.upstream.set_lease_round(status.lease_round);
                    self.upstream.streams.is_lease_lapsed = status.is_lease_lapsed;
                }
            }
            channel.consume(context.now, frame.len());
            if next_config.is_some() {
                return Ok(next_config);
            }
        }
        Ok(None)
    }

    /// Whether the applied log assigns this feed. The upstream repeats its records only after a change of that.
    fn is_source_current(&self) -> bool {
        let sequencer = &self.upstream.replicated.sequencer;
        let feed = sequencer.find_slot(self.upstream.incarnation).and_then(|slot| sequencer.get_daemon(slot).feed);
        feed.is_some_and(|feed| feed.number == self.source.channel.number)
    }

    /// Records stay with the upstream until the feed may send, so that one message carries all of them.
    /// The intake has already batched its own, so those leave at once and take the rest along. A report follows each progress of the ring.
    fn write_messages(&mut self, context: &mut Context) {
        let is_report_due = self.source.has_status && self.assessed_visit_count != Some(self.status.visit_count);
        let has_records =
            self.upstream.has_control_records() || (self.source.count_free_bytes() > 0 && self.upstream.has_records());
        let is_urgent = has_records
            && self.upstream.exchange.intake.released.get_size() > 0
            && context.check_deadline(self.source.records_due_at);
        if !(has_records || is_report_due)
            || self.source.channel.sender.is_window_full()
            || !(is_urgent || context.check_deadline(self.source.channel.get_batch_time()))
        {
            return;
        }
        let report = is_report_due.then(|| self.build_report(context));
        let control_records = self.upstream.take_control_records(context.now);
        let mut run = self.take_own_run(context);
        let has_shortcut = self.send_shortcut(context, &run, &control_records);
        let output = self.source.channel.sender.get_tail();
        if !control_records.is_empty() {
            write_message(output, &UpMessage::ControlRecords(control_records));
        }
        report.into_iter().for_each(|report| write_message(output, &UpMessage::Report(report)));
        while !self.upstream.replicated.has_corrupt_record {
            let previous_bytes = self.source.submitted_bytes;
            self.source.write_run(run);
            self.relay_run();
            if self.source.submitted_bytes == previous_bytes {
                break;
            }
            run = self.take_own_run(context);
        }
        if is_urgent {
            self.source.records_due_at = context.now + context.get_batch_interval(RECORD_BATCH_COST);
            if !has_shortcut {
                self.source.channel.send_data(context);
            }
        }
    }

    fn send_late_acks(&mut self, context: &mut Context) {
        let channel = &self.source.channel;
        if channel.sender.get_unconsumed_bytes() < MAX_SHORTCUT_BACKLOG_BYTES {
            self.late_acks.poll_output(context, &self.upstream, (&self.ring, &self.status.conditions), channel.number);
        }
    }

    fn take_own_run(&mut self, context: &mut Context) -> RecordRun {
        let (budget_bytes, mut records) = (self.source.count_free_bytes().min(FULL_RUN_BYTES), Vec::new());
        self.upstream.take_records(context, budget_bytes, false, |record| records.extend_from_slice(record));
        let epoch = self.upstream.replicated.sequencer.ring.epoch;
        RecordRun { feed_number: self.source.channel.number, epoch, offset: self.source.submitted_bytes, records }
    }

    /// A corrupt record stops this replica, and not the member.
    fn relay_run(&mut self) {
        if self.source.count_free_bytes() == 0 {
            return;
        }
        match self.upstream.feeds.take_run() {
            Some(run) if iterate_records(&run.records).any(is_record_corrupt) => {
                self.upstream.replicated.has_corrupt_record = true
            }
            Some(run) => self.source.write_run(run),
            None => {}
        }
    }

    /// Returns the address of the ring member that feeds this follower's relay, if it has a relay.
    fn find_shortcut_address(&self) -> Option<SocketAddr> {
        let sequencer = &self.upstream.replicated.sequencer;
        let find_feeder = |incarnation| Some(sequencer.get_daemon(sequencer.find_slot(incarnation)?).feed?.feeder);
        let incarnation = find_feeder(find_feeder(self.upstream.incarnation)?)?;
        Some(self.ring.config.members.iter().find(|member| member.incarnation == incarnation)?.address)
    }

    /// Returns whether it has sent one.
    fn send_shortcut(&self, context: &mut Context, run: &RecordRun, control_records: &[ControlRecord]) -> bool {
        let sequencer = &self.upstream.replicated.sequencer;
        let mut acks = Vec::new();
        for record in control_records.iter().filter(|_| sequencer.safe.get_urgent_positions().is_some()) {
            if let ControlRecord::Acknowledge(record_acks) = record {
                acks.extend_from_slice(record_acks);
            }
        }
        if !(run.records.is_empty() && acks.is_empty())
            && self.source.channel.sender.get_unconsumed_bytes() + run.records.len() < MAX_SHORTCUT_BACKLOG_BYTES
            && let Some(address) = self.find_shortcut_address()
        {
            let shortcut = Shortcut { generation: sequencer.generation, run: run.clone(), acks };
            context.send_control(address, &Control::Shortcut(shortcut));
            return true;
        }
        false
    }

    fn build_report(&mut self, context: &mut Context) -> FeedReport {
        let FeedStatus { conditions, visit_count, .. } = &self.status;
        self.assessed_visit_count = Some(*visit_count);
        FeedReport {
            applied_seq: self.upstream.replicated.applied_seq,
            requests: self.upstream.assess_daemons(context, conditions),
            load: self.upstream.measure_load(context, conditions),
            echoes: self.upstream.iterate_echoes().collect(),
        }
    }
}
