//! A ring member: it connects the token, the log, the sequencer and the streams.

use std::net::SocketAddr;

use super::lease::QuorumLease;
use super::lease_expiry::LeaseExpiry;
use super::upstream::Upstream;
use crate::controller::failure_detector::StateChangeBatcher;
use crate::controller::placement::{LeaderState, Planner, select_spare_host};
use crate::controller::stop_coordinator::StopCoordinator;
use crate::format::datagram::{Control, RingMessage};
use crate::format::messages::item_recovery::ItemRequest;
use crate::format::messages::load::{Load, QueueDelay};
use crate::format::messages::log::AckFloor;
use crate::format::messages::probes::LatenessReport;
use crate::format::messages::token::Token;
use crate::format::record::{ControlRecord, build_entry};
use crate::format::ring_config::RingConfig;
use crate::format::timeouts::Timeouts;
use crate::ring::reformation::{Broadcast, MIN_FAULT_TOLERANT_COUNT, Reformation};
use crate::ring::{Circulation, Forwarding, Ring, RingConditions, get_max_entry_bytes};
use crate::sequencer::Change;
use crate::transport::context::Context;
use crate::{InputDeferral, Time};

/// A member that holds more unapplied or uncommitted entries stops the admission of client records.
const MAX_LOG_BYTES: usize = 48 << 20;

/// The usual size of one visit's control records.
const CONTROL_RECORD_BYTES: usize = 512;

pub(crate) struct Member {
    pub ring: Ring,
    pub upstream: Upstream,
    pub planner: Planner,
    pub(super) circulation: Circulation,
    pub(super) reformation: Reformation,
    forwarding: Forwarding,
    batcher: StateChangeBatcher,
    lease: QuorumLease,
    lease_expiry: LeaseExpiry,
    stop_coordinator: StopCoordinator,

    /// The token's `pinned_seq` at the last visit.
    pinned_seq: Option<u64>,
    visit_count: u64,
    /// When a visit has last written control records of the upstream.
    control_written_at: Time,
    /// The `visit_count` that proves a complete rotation since the last stall. A lost ring can still pass the token once.
    min_working_visit_count: u64,
    /// The real time of the last poll.
    polled_at: Option<Time>,
    /// The highest position of this epoch that a daemon has reported as delivered, while the ring did not work.
    delivered_position: u64,
}

/// Returns the floor of the acknowledgements that wait for the token, if it lets the log release a safe message.
fn compute_ack_floor(upstream: &Upstream) -> Option<AckFloor> {
    let sequencer = &upstream.replicated.sequencer;
    let awaited_position = *sequencer.safe.get_awaited_positions()?.start();
    let own_acks = upstream.streams.as_slice().iter().map(|stream| {
        (stream.attachment.slot, stream.acked_position, stream.channel.watermark.consumed_position.get())
    });
    // A floor must not get ahead of the `consumed_position` in the log, by which a restored daemon detects its rollback.
    let acks = own_acks.chain(upstream.feeds.iterate_acks()).filter(|&(slot, position, consumed_position)| {
        consumed_position <= position
            && !sequencer.suspended_daemons.contains(slot)
            && sequencer.acked_positions.get(usize::from(slot)).is_some_and(|&ordered| ordered < consumed_position)
    });
    AckFloor::from_acks(acks.map(|(slot, _, consumed_position)| (slot, consumed_position)))
        .filter(|floor| floor.position >= awaited_position)
}

impl Member {
    pub fn is_leader_with_lease(&self, context: &Context) -> bool {
        self.ring.index == Some(0) && self.lease.is_unexpired(context)
    }

    pub(super) fn new(context: &mut Context, ring: Ring, upstream: Upstream) -> Self {
        let index = ring.index.expect("the ring lists this daemon");
        Self {
            circulation: Circulation::new(context.now, &ring, index, None),
            reformation: Reformation::new(context, index),
            forwarding: Forwarding::default(),
            batcher: StateChangeBatcher::default(),
            lease: QuorumLease::new(upstream.streams.is_lease_lapsed),
            lease_expiry: LeaseExpiry::default(),
            stop_coordinator: StopCoordinator::default(),
            planner: Planner::default(),
            pinned_seq: None,
            visit_count: 0,
            control_written_at: Time(0),
            min_working_visit_count: 0,
            polled_at: None,
            delivered_position: 0,
            ring,
            upstream,
        }
    }

    pub(super) fn begin_epoch(&mut self, context: &mut Context) {
        let index = self.ring.index.expect("the ring lists this daemon");
        self.circulation = Circulation::new(context.now, &self.ring, index, Some(&self.circulation));
        self.reformation = Reformation::new(context, index);
        self.forwarding = Forwarding::default();
        (self.delivered_position, self.min_working_visit_count) = (0, 0);
        self.planner.begin_epoch(context, &self.ring.config, &mut self.upstream.replicated.sequencer);
        self.lease.begin_epoch();
    }

    /// Whether the token has moved recently enough for this member to offer its services.
    pub fn is_working(&self, context: &Context) -> bool {
        self.visit_count >= self.min_working_visit_count
            && context.now - self.ring.progress_at < self.get_stall_limit(context)
    }

    fn get_stall_limit(&self, context: &Context) -> std::time::Duration {
        5 * self.circulation.get_token_timeout(context)
    }

    /// Whether this incarnation has passed a token, or sent an item, that this process has not. Its log and its votes
    /// are then out of date.
    pub fn is_rolled_back(&self) -> bool {
        self.upstream.has_ack_of_unsent_data || self.ring.known_hop > self.circulation.get_max_hop()
    }

    pub(super) fn handle_message(&mut self, context: &mut Context, sender_index: usize, message: RingMessage) {
        let is_from_member = sender_index < self.ring.get_member_count();
        if !(is_from_member || matches!(message, RingMessage::Reformation(_))) || self.is_rolled_back() {
            return;
        }
        match message {
            RingMessage::Token(token) => {
                self.circulation.handle_token(context, &mut self.ring, token, self.reformation.is_token_stopped())
            }
            RingMessage::Progress { hop, commit_seq, aru } => {
                self.ring.handle_progress(context.now, hop, commit_seq);
                self.ring.handle_acknowledgement(context.now, sender_index, aru);
            }
            RingMessage::ForwardedRecords(records) => self.forwarding.handle_records(sender_index, records),
            RingMessage::TokenRequest => self.circulation.handle_token_request(),
            RingMessage::Reformation(message) => {
                self.reformation.handle_message(context, &mut self.ring, &self.circulation, sender_index, message);
            }
            RingMessage::RepairRequest(_) | RingMessage::Stall(_) | RingMessage::EpochQuery => {}
            RingMessage::RotationQuery | RingMessage::RotationReply => {}
        }
    }

    pub fn handle_lateness_report(&mut self, incarnation: u64, lateness: LatenessReport) {
        if let Some(slot) = self.upstream.replicated.sequencer.find_slot(incarnation) {
            self.planner.slow_replicas.record_report(slot, lateness);
        }
    }

    pub fn handle_check_answer(&mut self, now: Time, number: u64, peer: Option<SocketAddr>) {
        self.planner.checks.handle_answer(now, number, peer);
    }

    /// Restarts the backoff before a promotion of `incarnation`.
    pub fn delay_promotion(&mut self, now: Time, incarnation: u64) {
        if let Some(slot) = self.upstream.replicated.sequencer.find_slot(incarnation) {
            self.planner.demotions.record_demotion(now, slot, false);
        }
    }

    pub(super) fn record_delivered_item(&mut self, request: &ItemRequest) {
        // The sequencer's table shows that the daemon is in this generation.
        let slot = self.upstream.replicated.sequencer.find_slot(request.cursor.incarnation);
        if request.item_epoch == self.ring.config.epoch && slot.is_some() {
            self.delivered_position = self.delivered_position.max(request.cursor.position);
        }
    }

    /// An epoch has one entry for each `seq`. If a daemon has an item beyond the applied entries, the next is committed.
    fn infer_commit(&mut self, context: &mut Context) {
        let replicated = &self.upstream.replicated;
        if replicated.sequencer.position < self.delivered_position && replicated.applied_seq == self.ring.commit_seq {
            self.ring.handle_progress(context.now, 0, replicated.applied_seq + 1);
            context.wake_now();
        }
    }

    /// Returns the next ring if this member has just decided it.
    pub(super) fn poll_output(&mut self, context: &mut Context) -> Option<RingConfig> {
        self.ring.report_own_stall(context);
        self.circulation.poll_entries(context, &self.ring);
        // No poll sees the stall during a pause, and the queued datagrams then count as progress.
        if let Some(polled_at) = self.polled_at.replace(context.get_real_time())
            && self.ring.config.members.len() > 1
            && context.get_real_time() - polled_at >= self.get_stall_limit(context)
        {
            self.min_working_visit_count = self.visit_count + 2;
        }
        // Their records can join this visit.
        self.upstream.feeds.receive_messages(context);
        self.circulation.poll_retransmission(context, &mut self.ring);
        if !self.reformation.is_token_stopped() {
            self.visit_token(context);
            self.circulation.poll_acknowledgement(context, &mut self.ring);
        }
        self.ring.poll_repair(context, self.circulation.get_rotation_time());
        let config = &self.ring.config;
        self.ring.spare_host = (self.reformation.is_in_progress() && config.members.len() == MIN_FAULT_TOLERANT_COUNT)
            .then(|| select_spare_host(&self.upstream.replicated.sequencer, config, &config.members))
            .flatten();
        if let Some(decision) = self.reformation.poll_decision(context, &mut self.ring, &self.circulation) {
            return Some(decision);
        }
        let conditions = self.circulation.get_conditions(context);
        if self.is_working(context) {
            let Upstream { streams, replicated, .. } = &mut self.upstream;
            streams.is_lease_lapsed = self.lease.has_lapsed(context, &replicated.sequencer, &self.ring);
            self.upstream.feed_followers(context, &self.ring, &conditions, self.visit_count);
        }
        self.apply_entries(context);
        self.infer_commit(context);
        self.upstream.poll_intake(context, &conditions);
        self.forward_records(context);
        // A member without a working ring stays silent, so that its leaves look for another.
        if self.is_working(context) {
            self.upstream.serve_daemons(context, &conditions);
        } else if self.visit_count >= self.min_working_visit_count {
            self.min_working_visit_count = self.visit_count + 2;
        }
        self.upstream.exchange.send_messages(context);
        if self.ring.index == Some(0) && !self.reformation.is_in_progress() {
            let Upstream { replicated, leaf_detector, control_records, .. } = &mut self.upstream;
            let mut leader = LeaderState {
                sequencer: &mut replicated.sequencer,
                store: &replicated.store,
                control_records,
                progress_tracker: &mut leaf_detector.progress_tracker,
                applied_seq: replicated.applied_seq,
                entry_offset: replicated.entry_offset,
                list_new_voter_times: &|context| replicated.new_voters.list_remaining_times(context),
            };
            let plan = self.planner.poll_plan(context, &self.ring, &mut leader, &mut self.circulation);
            if let Some(plan) = plan {
                self.reformation.begin_planned(context, &self.ring, plan);
            }
        }
        self.poll_stops(context);
        let pinned_seq = self.planner.get_pinned_seq().or(self.pinned_seq);
        let has_followers = !self.upstream.replicated.sequencer.replicas.followers.is_empty();
        self.ring.trim_log(self.get_stable_seq().min(pinned_seq.unwrap_or(u64::MAX)), has_followers);
        if !self.reformation.is_token_stopped() && self.circulation.is_possibly_idle() && self.has_work() {
            self.circulation.request_token(context, &self.ring);
        }
        if self.upstream.streams.as_slice().len() == 1
            && !has_followers
            && !self.reformation.is_in_progress()
            && let Some(idle_time) = self.circulation.get_idle_time(context, &self.ring)
        {
            let until = context.now + idle_time;
            context.deferral = InputDeferral { requests_until: until, datagrams_until: until, is_token_distant: true };
        }
        None
    }

    fn poll_stops(&mut self, context: &mut Context) {
        let sequencer = &self.upstream.replicated.sequencer;
        let record = self.stop_coordinator.poll_record(context, sequencer, self.planner.get_transfer_progress_time());
        if let Some(record) = record.filter(|_| self.ring.index == Some(0)) {
            self.upstream.control_records.queue_request(record);
            context.wake_now();
        }
    }

    /// Addresses `decision` to the next ring in token order, and then to the members that it excludes.
    pub(super) fn announce_decision(&self, now: Time, decision: &RingConfig) -> Broadcast {
        let excluded = self.ring.config.members.iter().filter(|peer| !decision.members.contains(peer));
        let recipients =
            decision.members.iter().chain(excluded).filter(|peer| peer.incarnation != self.upstream.incarnation);
        let destinations = recipients.map(|peer| peer.address).collect();
        Broadcast::new(now, decision, Control::Decided(decision.clone()), destinations)
    }

    /// No member needs the entries up to this one from this log.
    fn get_stable_seq(&self) -> u64 {
        self.circulation.summary.map_or(0, |summary| summary.min_progress.0).min(self.upstream.replicated.applied_seq)
    }

    /// The entries that are kept only for learners do not count.
    fn is_log_full(&self) -> bool {
        let log = &self.ring.log;
        log.byte_count > MAX_LOG_BYTES && log.count_bytes_after(self.get_stable_seq()) > MAX_LOG_BYTES
    }

    /// Whether this member needs the token to keep moving.
    fn has_work(&self) -> bool {
        self.upstream.has_control_records() || self.has_records()
    }

    fn has_records(&self) -> bool {
        self.upstream.has_records() || self.forwarding.get_record_bytes() > 0
    }

    fn forward_records(&mut self, context: &mut Context) {
        if self.reformation.is_token_stopped() {
            return;
        }
        self.forwarding.poll_records(context, &self.ring, &self.circulation, |context, budget_bytes, output| {
            // Without followers the records contain the payloads, whose further copies would fill the members' links.
            if !self.upstream.replicated.sequencer.replicas.followers.is_empty() {
                self.upstream.take_records(context, budget_bytes, false, |record| output.extend_from_slice(record));
            }
            compute_ack_floor(&self.upstream)
        });
    }

    fn visit_token(&mut self, context: &mut Context) {
        assert!(!self.reformation.is_token_stopped(), "a member that has promised must commit no further entry");
        if !self.circulation.has_token() {
            return;
        }
        let Some(budget_bytes) =
            self.circulation.begin_visit(context, &self.ring, self.has_work(), self.upstream.get_record_bytes())
        else {
            return;
        };
        self.visit_count += 1;
        let max_entry_bytes = get_max_entry_bytes(context);
        let expected_bytes = self.upstream.get_record_bytes().min(budget_bytes) + CONTROL_RECORD_BYTES;
        let mut entries: Vec<Vec<u8>> = Vec::new();
        let mut add_record = |record: &[u8]| match entries.last_mut() {
            Some(entry) if entry.len() + record.len() <= max_entry_bytes => entry.extend_from_slice(record),
            _ => {
                let mut entry = Vec::with_capacity(expected_bytes.min(max_entry_bytes));
                entry.extend_from_slice(record);
                entries.push(entry);
            }
        };
        let conditions = self.circulation.get_conditions(context);
        let records = self.take_control_records(context, &conditions);
        for record in records {
            add_record(&record.encode());
        }
        let lease_state = &mut self.circulation.get_token_mut().lease;
        let has_lease = self.lease.visit_token(context, &mut self.upstream, &self.ring, lease_state);
        if has_lease && self.ring.index == Some(0) {
            let leases = self.upstream.replicated.sequencer.iterate_absent_leases();
            self.lease_expiry.poll_record(context.now, leases).inspect(|record| add_record(&record.encode()));
        }
        let is_bulk_paused = self.circulation.summary.is_some_and(|summary| summary.load.is_delivery_behind);
        let (index, token) = (self.ring.index.expect("the ring lists this daemon"), self.circulation.get_token_mut());
        let budget_bytes =
            self.forwarding.visit_token(token, index, if has_lease { budget_bytes } else { 0 }, &mut add_record);
        self.upstream.replicated.has_corrupt_record |= self.forwarding.has_corrupt_record;
        self.upstream.take_records(context, budget_bytes, is_bulk_paused, add_record);
        let entries = entries.iter().map(|records| build_entry(records)).collect();
        // No other replica can take a member's part in each rotation, so its lag counts twice.
        let apply_lag = self.upstream.get_apply_lag(context.now).saturating_sub(conditions.rotation_time);
        let member_delays = [context.measure_queue_delay(2 * apply_lag), QueueDelay::default()];
        let log_load = Load { member_delays, memory_percent: 100 * u8::from(self.is_log_full()), ..Load::default() };
        let (load, is_behind) =
            (self.upstream.measure_load(context, &conditions).merge(log_load), log_load.has_backlog());
        let is_busy = self.has_records() || !self.circulation.get_token_mut().change_requests.due.is_empty();
        // Entries that this token has just committed are no backlog. Counting them would blame this member for a commit
        // that another one has delayed.
        let progress_seq = if self.upstream.has_unapplied_entries() {
            self.upstream.replicated.applied_seq
        } else {
            self.ring.log.aru
        };
        let learners = self.update_learners();
        let entry_seqs = self.circulation.pass_token(context, &mut self.ring, entries, progress_seq, load, is_busy);
        self.upstream.meter.observe_visit(context, entry_seqs.clone(), self.upstream.has_records(), is_behind);
        self.ring.send_entries(context, &learners, entry_seqs);
    }

    /// Adds this member's requests for changes of state to the token. The leader writes those that are due.
    fn take_control_records(&mut self, context: &mut Context, conditions: &RingConditions) -> Vec<ControlRecord> {
        let change_requests = self.upstream.assess_daemons(context, conditions);
        self.circulation.get_token_mut().change_requests.merge(change_requests);
        // An entry costs a datagram to every replica, so periodic records wait for one that is needed anyway.
        let can_defer = context.now - self.control_written_at < context.get_duration(Timeouts::UNAWAITED_INTERVAL)
            && !self.has_work()
            && self.upstream.control_records.can_defer_acks(&self.upstream.replicated.sequencer);
        let mut records = if can_defer { Vec::new() } else { self.upstream.take_control_records(context.now) };
        if !records.is_empty() {
            self.control_written_at = context.now;
        }
        if self.ring.index == Some(0) {
            let mut requests = std::mem::take(&mut self.circulation.get_token_mut().change_requests);
            let (sequencer, pings) = (&self.upstream.replicated.sequencer, &self.planner.slow_replicas);
            self.planner.follower_demotions.apply_budget(context, sequencer, (conditions, pings), &mut requests);
            records.extend(self.batcher.build_records(context, sequencer, conditions, requests));
        }
        records
    }

    /// Returns the addresses of the learners in the token, which the leader first replaces with its own.
    fn update_learners(&mut self) -> Vec<SocketAddr> {
        let Token { learners, pinned_seq, .. } = self.circulation.get_token_mut();
        if self.ring.index == Some(0) {
            (*learners, *pinned_seq) = (self.planner.list_learner_slots(), self.planner.get_pinned_seq());
        }
        self.pinned_seq = *pinned_seq;
        learners
            .iter()
            .filter_map(|&slot| Some(self.upstream.replicated.sequencer.find_daemon(slot)?.identity.address))
            .collect()
    }

    fn apply_entries(&mut self, context: &mut Context) {
        for change in self.upstream.apply_entries(context, &self.ring) {
            match change {
                Change::Demoted { slot, is_slow } => {
                    self.planner.demotions.record_demotion(context.now, slot, is_slow);
                    let daemon_count = self.upstream.replicated.sequencer.iterate_daemons().count();
                    self.planner.demotions.reset_common_backoffs(context.now, daemon_count);
                }
                Change::Removed { incarnation, address, .. } if self.ring.index == Some(0) => {
                    context.send_control(address, &Control::Removed { incarnation, has_ring_rotated: false });
                }
                Change::RingChanged => self.batcher = StateChangeBatcher::default(),
                _ => {}
            }
        }
    }
}
