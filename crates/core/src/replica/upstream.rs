//! What every replica does, on the ring or not: it applies the committed log and serves the streams of its daemons.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use ordercast_wire::frame::peek_frame;

use super::ReplicatedState;
use super::digest_check::DigestCheck;
use super::meter::ReplicaMeter;
use super::submitted_records::SubmittedRecords;
use crate::Time;
use crate::controller::control_record_queue::ControlRecordQueue;
use crate::controller::failure_detector::LeafFailureDetector;
use crate::format::datagram::{ChannelHeader, Control, Malformed};
use crate::format::dynamic_settings::TimeoutRaise;
use crate::format::messages::change_requests::ChangeRequests;
use crate::format::messages::load::Load;
use crate::format::messages::probes::RoundQuery;
use crate::format::record::{Attachment, ControlRecord, StopReport, is_record_corrupt};
use crate::format::timeouts::Timeouts;
use crate::history::{HistoryStore, Recorder};
use crate::replication::feed::{FeedStatus, Feeds};
use crate::replication::payload::PayloadExchange;
use crate::replication::stream::{AwaitedPayload, DaemonStream, Streams};
use crate::ring::{Ring, RingConditions};
use crate::sequencer::{Change, DEPARTURE_STEP_INTERVAL};
use crate::transport::channel::Channel;
use crate::transport::context::Context;
use crate::transport::founder_load::is_loaded_founder;

/// The records and items that one poll handles, so that the token waits little.
const MAX_APPLIED_BYTES_PER_POLL: usize = 256 << 10;
/// A follower has no token, and a busy one would fall behind. See `journal/slowest-percent.md`.
const MAX_FOLLOWER_APPLIED_BYTES_PER_POLL: usize = 1536 << 10;

pub(crate) struct Upstream {
    pub replicated: ReplicatedState,
    pub incarnation: u64,
    pub streams: Streams,
    pub leaf_detector: LeafFailureDetector,
    pub control_records: ControlRecordQueue,
    pub(super) digest_check: DigestCheck,
    pub feeds: Feeds,
    pub exchange: PayloadExchange,
    pub(super) recorder: Recorder,
    pub(super) meter: ReplicaMeter,
    submitted: SubmittedRecords,
    /// The last two lease rounds that this replica has learned, the latest first.
    lease_rounds: [u64; 2],
    /// Counts those rounds. It stands for the latest one in the streams' headers.
    stream_round: u16,
    /// Whether a daemon has acknowledged data that only another process of this incarnation can have sent.
    pub(super) has_ack_of_unsent_data: bool,
    /// `(seq, time)`: the unapplied entries up to `seq` were deliverable at that time. At most one for each entry.
    deliverable_times: VecDeque<(u64, Time)>,
    /// When the leader next requests [`ControlRecord::ContinueDepartures`].
    departure_step_at: Time,
    /// When the leader requests [`ControlRecord::ProposeTail`].
    tail_proposal_at: Option<Time>,
    /// The [`DaemonStream::abandoned_payload`] of each stream that the last poll has closed. That poll can have set it.
    applied_abandonments: Vec<(String, AwaitedPayload)>,
}

impl Upstream {
    /// `replicated` may already list this daemon as a replica.
    pub(super) fn new(
        context: &mut Context,
        incarnation: u64,
        mut replicated: ReplicatedState,
        exchange: PayloadExchange,
        history_store: HistoryStore,
    ) -> Self {
        context.detector_clock.begin_visits(context.now);
        replicated.store.archive.own_incarnation = Some(incarnation);
        let mut progress_tracker = std::mem::take(&mut replicated.progress_tracker);
        progress_tracker.update_progress(context.now, &replicated.sequencer);
        let mut upstream = Self {
            exchange,
            recorder: Recorder::new(context.now, history_store, &replicated.sequencer, incarnation),
            digest_check: DigestCheck::default(),
            feeds: Feeds::default(),
            meter: ReplicaMeter::default(),
            submitted: SubmittedRecords::default(),
            lease_rounds: [0; 2],
            stream_round: 1,
            replicated,
            incarnation,
            streams: Streams::default(),
            leaf_detector: LeafFailureDetector::new(context.now, progress_tracker),
            control_records: ControlRecordQueue::default(),
            has_ack_of_unsent_data: false,
            applied_abandonments: Vec::new(),
            deliverable_times: VecDeque::new(),
            departure_step_at: context.now,
            tail_proposal_at: None,
        };
        let attachments =
            Vec::from_iter(upstream.replicated.sequencer.iterate_daemons().map(|(slot, _)| Change::Attached(slot)));
        attachments.iter().chain([&Change::ReplicasChanged]).for_each(|change| upstream.apply_change(context, change));
        upstream
    }

    pub fn handle_stream_datagram(
        &mut self,
        context: &mut Context,
        header: &ChannelHeader,
        body: &[u8],
    ) -> Result<(), Malformed> {
        let sequencer = &self.replicated.sequencer;
        match sequencer.find_slot(header.incarnation.get()).and_then(|slot| self.streams.find_stream(slot)) {
            Some(stream) if stream.channel.is_addressed_by(header) => {
                self.has_ack_of_unsent_data |= stream.channel.acknowledges_unsent_data(header);
                if self.has_ack_of_unsent_data { Ok(()) } else { stream.channel.handle_datagram(context, header, body) }
            }
            _ => Ok(()),
        }
    }

    pub(super) fn handle_feed_datagram(
        &mut self,
        context: &mut Context,
        source: SocketAddr,
        header: &ChannelHeader,
        body: &[u8],
    ) -> Result<(), Malformed> {
        let Some(channel) = self.feeds.find_channel(source, header) else { return Ok(()) };
        self.has_ack_of_unsent_data |= channel.acknowledges_unsent_data(header);
        channel.handle_datagram(context, header, body)
    }

    /// See [`PayloadExchange::get_handover_progress`].
    pub fn get_handover_progress(&self) -> Option<u64> {
        self.exchange.get_handover_progress(&self.replicated.sequencer)
    }

    /// See [`DaemonStream::abandoned_payload`].
    pub fn iterate_abandoned_payloads(&self) -> impl Iterator<Item = (&str, AwaitedPayload)> {
        let pending = self.streams.as_slice().iter().filter_map(|stream| stream.abandoned_payload.as_ref());
        pending.chain(&self.applied_abandonments).map(|(name, payload)| (name.as_str(), *payload))
    }

    /// For tests: changes the stored payloads, the messages in the intake and in retained items, and the last
    /// submitted record.
    pub fn corrupt_payloads(&mut self) {
        self.exchange.store.corrupt_payloads();
        self.exchange.intake.corrupt_group_names();
        self.replicated.store.archive.corrupt_messages();
        self.submitted.corrupt_last_record();
    }

    pub fn count_payloads(&self) -> usize {
        self.exchange.store.count_payloads()
    }

    /// The size of the items that some daemon has not acknowledged, and of the payloads without an item.
    pub fn get_retained_bytes(&self) -> usize {
        self.replicated.store.archive.get_byte_count()
            + self.replicated.store.estimate_recent_bytes(self.exchange.store.estimate_ordered_bytes())
            + self.exchange.store.unordered_bytes
    }

    pub fn handle_stop_report(&mut self, report: StopReport) {
        if self.replicated.sequencer.is_new_stop_report(report) {
            self.control_records.queue_stop_report(report);
        }
    }

    pub fn handle_timeout_raise(&mut self, raise: TimeoutRaise) {
        if self.replicated.sequencer.find_raising_slot(raise).is_some() {
            self.control_records.queue_timeout_raise(raise);
        }
    }

    pub fn request_generation_end(&mut self) {
        self.control_records.queue_generation_end();
    }

    pub fn handle_round_reply(&mut self, RoundQuery { incarnation, position }: RoundQuery) {
        let sequencer = &self.replicated.sequencer;
        if sequencer.confirmation_rounds.get_awaited_position() == Some(position)
            && let Some(slot) = sequencer.find_slot(incarnation)
        {
            self.control_records.queue_round_reply(position, slot);
        }
    }

    /// The other replicas then remove daemons that this one keeps, so its further items have wrong positions.
    pub fn has_diverged(&self) -> bool {
        self.replicated.sequencer.find_divergence(self.incarnation).is_some()
    }

    /// The upstream's end of this daemon's own stream.
    pub fn get_local_channel(&mut self) -> Option<&mut Channel> {
        if self.has_diverged() {
            return None;
        }
        let stream = self.streams.find_stream(self.replicated.sequencer.find_slot(self.incarnation)?)?;
        stream.is_local.then_some(&mut stream.channel)
    }

    /// Applies a bounded part of the committed log, and returns the changes that the caller may also have to act on.
    pub(super) fn apply_entries(&mut self, context: &mut Context, ring: &Ring) -> Vec<Change> {
        let now = context.now;
        self.exchange.receive_messages(context, Some(&self.replicated.sequencer));
        if ring.index.is_some() {
            self.recorder.open_log_shard(now, self.replicated.sequencer.position);
        }
        let budget_bytes =
            if ring.index.is_some() { MAX_APPLIED_BYTES_PER_POLL } else { MAX_FOLLOWER_APPLIED_BYTES_PER_POLL };
        self.replicated.apply_entries(context, ring, budget_bytes, |context, sequencer, items| {
            self.exchange.handle_items(context, sequencer, items, &mut self.streams);
            self.recorder.record_items(context, sequencer, items, &self.exchange.store)
        });
        self.replicated.release_items(context, |id| self.exchange.store.contains_payload(id));
        let (applied_seq, deliverable_seq) = (self.replicated.applied_seq, ring.get_deliverable_seq());
        self.deliverable_times.drain(..self.deliverable_times.partition_point(|&(seq, _)| seq <= applied_seq));
        if self.deliverable_times.back().map_or(applied_seq, |&(seq, _)| seq) < deliverable_seq {
            self.deliverable_times.push_back((deliverable_seq, now));
        }
        self.streams.is_loaded_founder = is_loaded_founder(context, ring.config.epoch, || {
            self.replicated.sequencer.iterate_daemons().count() + self.control_records.count_admissions()
        });
        let changes = std::mem::take(&mut self.replicated.sequencer.effects.changes);
        self.applied_abandonments.clear();
        changes.iter().for_each(|change| self.apply_change(context, change));
        if changes.iter().any(|change| matches!(change, Change::ReplicasChanged)) {
            self.control_records.repeat_acks(now, &self.replicated.sequencer, &mut self.streams);
        }
        let ReplicatedState { sequencer, store, .. } = &mut self.replicated;
        self.submitted.update_records(sequencer, self.incarnation, &self.streams.served);
        self.digest_check.update_records(context, sequencer, self.incarnation, ring.index == Some(0));
        if ring.index == Some(0)
            && sequencer.has_departures()
            && context.check_interval(&mut self.departure_step_at, DEPARTURE_STEP_INTERVAL)
        {
            self.control_records.queue_request(ControlRecord::ContinueDepartures);
        }
        if ring.index == Some(0) && sequencer.is_collecting_tail_votes() {
            let delay = context.get_duration(Timeouts::TAIL_VOTE_WAIT).min(context.get_absence_limit() / 4);
            if context.check_interval(self.tail_proposal_at.get_or_insert(now + delay), delay) {
                self.control_records.queue_request(ControlRecord::ProposeTail);
            }
        } else {
            self.tail_proposal_at = None;
        }
        self.exchange.free_payloads(&mut store.archive.freed_payloads);
        self.streams.update_positions(context, sequencer, store, &mut self.exchange);
        if let Some(report) = self.exchange.poll_timers(context, sequencer, store) {
            self.control_records.queue_request(ControlRecord::ReportHandover(report));
        }
        changes
    }

    fn apply_change(&mut self, context: &mut Context, change: &Change) {
        let sequencer = &self.replicated.sequencer;
        if let Change::Removed { slot, .. } = *change {
            let stream = self.streams.find_stream(slot);
            self.applied_abandonments.extend(stream.and_then(|stream| stream.abandoned_payload.take()));
        }
        match *change {
            Change::Attached(slot)
                if sequencer.find_daemon(slot).is_some_and(|daemon| daemon.upstream == self.incarnation) =>
            {
                let mut stream = DaemonStream::new(context.now, sequencer, slot);
                stream.channel.lease_round = self.stream_round;
                self.streams.insert_stream(stream);
            }
            // The fetches for a daemon that has moved would compete with those of its new upstream.
            Change::Attached(slot) if self.streams.remove_stream(slot) && !self.streams.has_backlog() => {
                self.exchange.cancel_stream_fetches();
            }
            Change::Removed { slot, incarnation, address } if self.streams.remove_stream(slot) => {
                context.send_control(address, &Control::Removed { incarnation, has_ring_rotated: false });
            }
            Change::ReplicasChanged => {
                self.feeds.update_followers(context.now, sequencer, self.incarnation);
                context.wake_now();
                self.exchange.update_replicas(context, sequencer, sequencer.find_slot(self.incarnation));
            }
            _ => {}
        }
    }

    /// Sends the committed entries to the followers. It precedes [`Self::apply_entries`], so that no follower waits for
    /// this replica's work on them. See [`FeedStatus::visit_count`].
    pub(super) fn feed_followers(
        &mut self,
        context: &mut Context,
        ring: &Ring,
        conditions: &RingConditions,
        visit_count: u64,
    ) {
        let (lease_round, is_lease_lapsed) = (self.lease_rounds[0], self.streams.is_lease_lapsed);
        let status = FeedStatus { conditions: *conditions, visit_count, lease_round, is_lease_lapsed };
        self.feeds.send_messages(context, ring, self.replicated.applied_seq, &status);
    }

    /// Sends the batches and heartbeats that are due.
    pub(super) fn serve_daemons(&mut self, context: &mut Context, conditions: &RingConditions) {
        let (position, load) = (self.replicated.sequencer.position, conditions.load.unwrap_or_default());
        self.streams.as_mut_slice().iter_mut().for_each(|stream| stream.assess_lag_growth(context, position, &load));
        if !self.has_diverged() {
            self.streams.send_batches(context, self.get_apply_lag(context.now));
        }
        self.control_records.poll_confirmation_round(
            context,
            &self.replicated.sequencer,
            &self.streams,
            conditions.has_learners,
        );
        let removal = self.leaf_detector.poll_timers(
            context,
            &self.replicated.sequencer,
            &mut self.replicated.store,
            &mut self.streams,
            conditions,
            &mut self.exchange.store,
        );
        removal.into_iter().for_each(|record| self.control_records.push_record(record));
        self.meter.observe_log(context, &self.replicated);
        self.meter.observe_load(context, load, |context| {
            self.leaf_detector.measure_load(
                context,
                &self.replicated.sequencer,
                &self.streams,
                &self.replicated.store,
                &self.exchange.store,
            )
        });
    }

    /// Whether client records pass through the intake. Otherwise they go from the streams to the log as they are.
    fn uses_intake(&self) -> bool {
        !self.replicated.sequencer.replicas.followers.is_empty() || !self.exchange.intake.is_empty()
    }

    pub(super) fn poll_intake(&mut self, context: &mut Context, conditions: &RingConditions) {
        self.exchange.recover_payloads(context, &self.replicated.sequencer, &mut self.streams);
        self.streams.dense_pacer.update_share(context, &self.replicated.sequencer, conditions);
        if self.uses_intake() {
            let load = conditions.load.unwrap_or_default();
            self.exchange.poll_intake(context, &self.replicated.sequencer, &mut self.streams, load);
        }
    }

    /// The size of the client records that wait for the log.
    pub(super) fn get_record_bytes(&self) -> usize {
        let new_bytes = if self.uses_intake() {
            self.exchange.intake.released.get_size() + self.feeds.get_record_bytes()
        } else {
            self.streams.get_record_bytes()
        };
        self.submitted.get_lost_bytes() + new_bytes
    }

    pub(super) fn has_records(&self) -> bool {
        if self.uses_intake() {
            self.get_record_bytes() > 0
        } else {
            self.submitted.get_lost_bytes() > 0 || self.streams.has_records()
        }
    }

    /// Passes client records to `add_record` until they amount to `budget_bytes`. See [`Streams::take_records`].
    ///
    /// A corrupt record stops this replica, because in the log it would stop every replica.
    pub(super) fn take_records(
        &mut self,
        context: &mut Context,
        budget_bytes: usize,
        is_bulk_paused: bool,
        mut add_record: impl FnMut(&[u8]),
    ) {
        let mut has_corrupt_record = false;
        self.take_unverified_records(context, budget_bytes, is_bulk_paused, |record| {
            if is_record_corrupt(record) { has_corrupt_record = true } else { add_record(record) }
        });
        self.replicated.has_corrupt_record |= has_corrupt_record;
    }

    fn take_unverified_records(
        &mut self,
        context: &mut Context,
        budget_bytes: usize,
        is_bulk_paused: bool,
        mut add_record: impl FnMut(&[u8]),
    ) {
        let mut taken_bytes = 0;
        while taken_bytes < budget_bytes
            && let Some(record) = self.submitted.take_lost_record()
        {
            add_record(record);
            taken_bytes += record.len();
        }
        if !self.uses_intake() {
            let (sequencer, budget_bytes) = (&self.replicated.sequencer, budget_bytes.saturating_sub(taken_bytes));
            self.streams.take_records(context, sequencer, budget_bytes, is_bulk_paused, |record| {
                self.submitted.add_record(record);
                add_record(record)
            });
            return;
        }
        let released = &mut self.exchange.intake.released;
        while taken_bytes < budget_bytes {
            let own_record = peek_frame(released.get_bytes()).inspect(|record| self.submitted.add_record(record));
            let own_bytes = own_record.inspect(|record| add_record(record)).map_or(0, <[u8]>::len);
            released.discard(own_bytes);
            match own_bytes + self.feeds.take_record(&mut add_record).unwrap_or(0) {
                0 => break,
                record_bytes => taken_bytes += record_bytes,
            }
        }
    }

    pub(super) fn set_lease_round(&mut self, round: u64) {
        if round != self.lease_rounds[0] {
            (self.lease_rounds, self.stream_round) = ([round, self.lease_rounds[0]], self.stream_round.wrapping_add(1));
            self.streams.as_mut_slice().iter_mut().for_each(|stream| stream.channel.lease_round = self.stream_round);
        }
    }

    /// Iterates over the daemons that depend on this replica, each with the last lease round that it has echoed.
    pub(super) fn iterate_echoes(&self) -> impl Iterator<Item = (Attachment, u64)> {
        let own_echoes = self.streams.as_slice().iter().filter_map(|stream| {
            let age = if stream.is_local { 0 } else { self.stream_round.wrapping_sub(stream.channel.echoed_round?) };
            Some((stream.attachment, *self.lease_rounds.get(usize::from(age))?))
        });
        own_echoes.chain(self.feeds.iterate_echoes())
    }

    pub fn has_unapplied_entries(&self) -> bool {
        !self.deliverable_times.is_empty()
    }

    /// How long the oldest unapplied entry has been deliverable.
    pub(super) fn get_apply_lag(&self, now: Time) -> Duration {
        self.deliverable_times.front().map_or(Duration::ZERO, |&(_, since)| now - since)
    }

    /// Whether a control record cannot wait for the next periodic one.
    pub(super) fn has_control_records(&self) -> bool {
        let sequencer = &self.replicated.sequencer;
        self.control_records.has_records(sequencer, &self.streams)
            || self.control_records.has_urgent_acks(sequencer, &self.streams)
            || self.feeds.has_control_records(sequencer)
            || self.control_records.has_urgent_round_ack(sequencer, self.feeds.iterate_acks())
    }

    pub(super) fn take_control_records(&mut self, now: Time) -> Vec<ControlRecord> {
        let mut records = self.control_records.take_records(now, &self.replicated.sequencer, &mut self.streams);
        records.extend(self.feeds.take_control_records());
        records.extend(self.digest_check.take_records());
        records
    }

    /// Runs each time that the ring has made progress.
    pub(super) fn assess_daemons(&mut self, context: &mut Context, conditions: &RingConditions) -> ChangeRequests {
        let normal_interval = context.get_duration(Timeouts::STATUS_INTERVAL);
        context.detector_clock.record_visit(context.now, normal_interval, conditions.get_max_visit_interval(context));
        let min_limit = self.streams.get_timer_factor() * context.get_duration(Timeouts::MIN_SILENCE_LIMIT);
        let conditions = &RingConditions { silence_limit: conditions.silence_limit.max(min_limit), ..*conditions };
        let mut requests = self.leaf_detector.assess_daemons(
            context,
            &self.replicated.sequencer,
            &mut self.streams,
            conditions,
            &mut self.control_records,
        );
        let is_link_busy = self.leaf_detector.is_link_busy(context);
        requests.merge(self.feeds.assess_followers(context, &self.replicated.sequencer, conditions, is_link_busy));
        let failures = self.feeds.list_failures(context, &self.replicated.sequencer, conditions);
        for record in failures.into_iter().chain(self.feeds.build_relief(&self.replicated.sequencer)) {
            self.control_records.queue_request(record);
        }
        requests
    }

    pub(super) fn measure_load(&self, context: &Context, conditions: &RingConditions) -> Load {
        let ReplicatedState { sequencer, store, .. } = &self.replicated;
        let mut load = self.leaf_detector.measure_load(context, sequencer, &self.streams, store, &self.exchange.store);
        load.dense_upstream_count = self.streams.dense_pacer.is_active(context).into();
        load.has_intake = !self.replicated.sequencer.replicas.followers.is_empty();
        load.merge(self.feeds.measure_load(context, conditions))
    }
}
