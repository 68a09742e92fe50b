//! A daemon's part in the replication: as a learner, a follower, a member, or a former one that still serves the log and
//! its payloads.
//!
//! | Stage | Entered when |
//! | --- | --- |
//! | `None` | The incarnation starts, or a learner or follower loses its role |
//! | `Learner` | A transfer of the replicated state begins |
//! | `Follower` | A learner has the whole state, and gets a feed |
//! | `Member` | The daemon founds a generation, or a decision includes a follower or a learner with the whole state |
//! | `Retired` | A decision omits a member, or it learns of a later epoch |
//!
//! Invariant: no transfer returns an incarnation to an epoch in which it has voted.

mod digest_check;
mod echo_history;
mod follower;
mod incremental_drop;
pub(crate) mod item_recovery;
mod keepalive;
mod late_acks;
mod lease;
mod lease_expiry;
mod member;
mod meter;
pub(crate) mod origin_exchange;
mod requests;
mod safe_offers;
mod submitted_records;
mod succession;
mod transfer;
mod upstream;

use std::net::SocketAddr;

use crate::Time;
use crate::controller::failure_detector::{LatenessMeter, ProgressTracker};
use crate::format::checked_frame::read_checked_frame;
use crate::format::datagram::{ChannelHeader, Control, EntryHeader, Identity, Kind, Malformed, RingMessage};
use crate::format::descriptor::PayloadId;
use crate::format::dynamic_settings::DynamicSettings;
use crate::format::host_list::HostList;
use crate::format::item_index::ItemIndex;
use crate::format::messages::item_recovery::ItemRequest;
use crate::format::messages::safe_offer::{SafeOffer, SafeReceipt};
use crate::format::messages::transfer::get_first_transfer_number;
use crate::format::record::ControlRecord;
use crate::format::ring_config::{Peer, RingConfig};
use crate::format::status::ReformationReason;
use crate::format::timeouts::Timeouts;
use crate::history::HistoryStore;
use crate::replica::item_recovery::read_chunk;
use crate::replication::payload::{PayloadExchange, PayloadStore};
use crate::replication::stream::ItemStore;
use crate::ring::reformation::{Broadcast, Reformation, Witness};
use crate::ring::{Circulation, Ring};
use crate::sequencer::{GenerationSettings, Sequencer, Spread};
use crate::transport::channel::Channel;
use crate::transport::context::Context;
use follower::Follower;
use incremental_drop::IncrementalDrop;
use keepalive::Keepalives;
use lease::NewVoters;
pub(crate) use lease::estimate_voter_wait;
pub(crate) use member::Member;
use succession::Succession;
use transfer::Learner;
pub(crate) use upstream::Upstream;

/// The result of applying the log: what a snapshot contains.
pub(crate) struct ReplicatedState {
    pub sequencer: Sequencer,
    pub store: ItemStore,
    pub applied_seq: u64,
    /// The applied bytes of the entry after `applied_seq`.
    entry_offset: usize,
    new_voters: NewVoters,
    /// The snapshot's stall times, until an upstream takes them over.
    progress_tracker: ProgressTracker,
    /// Whether a record or an entry on this replica has differed from its checksum. No further record is applied.
    has_corrupt_record: bool,
}

impl ReplicatedState {
    fn new(sequencer: Sequencer, applied_seq: u64, entry_offset: usize, new_voters: NewVoters) -> Self {
        let (store, progress_tracker) = Default::default();
        Self { sequencer, store, applied_seq, entry_offset, new_voters, progress_tracker, has_corrupt_record: false }
    }

    /// Applies committed records until they and their items amount to `budget_bytes`, and shows the items of each entry to `visit_items`.
    fn apply_entries(
        &mut self,
        context: &mut Context,
        ring: &Ring,
        budget_bytes: usize,
        mut visit_items: impl FnMut(&mut Context, &Sequencer, &ItemIndex),
    ) {
        let mut work_bytes = 0;
        while self.applied_seq < ring.get_deliverable_seq() && work_bytes < budget_bytes && !self.has_corrupt_record {
            let entry = ring.log.get_entry(self.applied_seq + 1).expect("an entry is kept until it is applied");
            let Ok(entry) = &read_checked_frame(entry).map(|records| entry.slice_ref(records)) else {
                self.has_corrupt_record = true;
                break;
            };
            if self.entry_offset == 0 {
                self.sequencer.prefetch_state(entry);
            }
            while self.entry_offset < entry.len()
                && work_bytes + self.sequencer.effects.items.estimate_work_bytes() < budget_bytes
            {
                let (record_bytes, result) = self.sequencer.apply_record(entry, self.entry_offset);
                context.counters.malformed_datagram_count += u64::from(result.is_err());
                context.counters.applied_record_count += 1;
                self.entry_offset += record_bytes;
                work_bytes += record_bytes + self.sequencer.take_lookup_count();
            }
            work_bytes += self.sequencer.effects.items.estimate_work_bytes();
            context.counters.applied_item_count += self.sequencer.effects.items.count_items() as u64;
            visit_items(context, &self.sequencer, &self.sequencer.effects.items);
            self.sequencer.effects.inline_messages.clear();
            self.store.push_items(self.sequencer.effects.items.take_items());
            if self.entry_offset >= entry.len() {
                (self.applied_seq, self.entry_offset) = (self.applied_seq + 1, 0);
            }
        }
        if cfg!(debug_assertions) && !self.sequencer.effects.changes.is_empty() {
            self.sequencer.assert_invariants();
        }
        for (slot, is_resumed) in std::mem::take(&mut self.sequencer.effects.new_voters) {
            self.new_voters.add_voter(context, &self.sequencer, slot, is_resumed);
        }
        for slot in std::mem::take(&mut self.sequencer.effects.raised_slots) {
            self.new_voters.restart_wait(context, &self.sequencer, slot);
        }
        if self.applied_seq < ring.get_deliverable_seq() && !self.has_corrupt_record {
            context.wake_now();
        }
    }

    fn release_items(&mut self, context: &mut Context, has_payload: impl Fn(PayloadId) -> bool) {
        if self.store.release_items(&self.sequencer, has_payload) {
            context.wake_now();
        }
    }
}

/// What a former member needs to answer a coordinator.
struct Voter {
    reformation: Reformation,
    circulation: Circulation,
}

#[derive(Default)]
enum Stage {
    #[default]
    None,
    Learner(Box<Learner>),
    Follower(Box<Follower>),
    Member(Box<Member>),
    /// Members of the next epoch may need this log's entries up to the cut.
    Retired {
        ring: Box<Ring>,
        since: Time,
        /// Present until this daemon has the decision that removed it. The others may need its vote to repeat that.
        voter: Option<Box<Voter>>,
        /// Present until a later ring is known to work.
        succession: Option<Succession>,
    },
}

/// Belongs to one incarnation.
pub(crate) struct Replica {
    incarnation: u64,
    stage: Stage,
    /// A transfer with a lower number is stale. Loading it would return this daemon to an epoch in which it has voted.
    min_transfer_number: u64,
    /// The last decision that this daemon has made as a coordinator, until every member has been sent it.
    announcement: Option<Broadcast>,
    /// Likewise for the feed that makes a learner a follower.
    min_feed_number: u64,
    /// The payloads of this daemon's last term as a replica, and when no daemon can need them any more.
    former_exchange: Option<(PayloadExchange, Time)>,
    /// This daemon's part of the history, while no upstream has it.
    history_store: HistoryStore,
    pub lateness_meter: LatenessMeter,
    keepalives: Keepalives,
    pub witness: Witness,
    incremental_drop: IncrementalDrop,
}

impl Replica {
    pub fn new(incarnation: u64) -> Self {
        Self {
            incarnation,
            stage: Stage::None,
            min_transfer_number: 0,
            announcement: None,
            min_feed_number: 0,
            former_exchange: None,
            history_store: HistoryStore::default(),
            lateness_meter: LatenessMeter::default(),
            keepalives: Keepalives::default(),
            witness: Witness::default(),
            incremental_drop: IncrementalDrop::default(),
        }
    }

    /// Starts a generation whose ring is this daemon alone.
    pub fn found_generation(
        &mut self,
        context: &mut Context,
        generation: u64,
        identity: Identity,
        hosts: HostList,
        protocol_version: u8,
    ) {
        let counter = context.config.initial_counter;
        let members = vec![Peer { incarnation: identity.incarnation, address: identity.address }];
        let config = RingConfig {
            generation,
            epoch: 1,
            cut_seq: counter,
            members,
            retired: Vec::new(),
            link_reporter: None,
            witness: None,
            reason: ReformationReason::Founding,
        };
        let mut sequencer = Sequencer::new(generation, counter, hosts).with_hash_seed(context.config.hash_seed);
        sequencer.settings = GenerationSettings::new(DynamicSettings { protocol_version, ..identity.proposal.target });
        sequencer.confirmation_rounds.commit_copies = context.config.settings.commit_copies;
        sequencer.replicas.spread = Spread::new(context.config.settings.ring_size);
        sequencer.set_previous_hosts(&context.config.previous_hosts);
        sequencer.apply_control(ControlRecord::Admit(identity));
        let mut ring = Ring::new(context.now, RingConfig { epoch: 0, ..config.clone() }, counter);
        ring.install_config(context, config, self.incarnation);
        self.min_transfer_number = get_first_transfer_number(2);
        let replicated = ReplicatedState::new(sequencer, counter, 0, NewVoters::default());
        let upstream = self.create_upstream(context, replicated);
        self.stage = Stage::Member(Box::new(Member::new(context, ring, upstream)));
    }

    fn create_upstream(&mut self, context: &mut Context, replicated: ReplicatedState) -> Upstream {
        let mut exchange = PayloadExchange::new(replicated.sequencer.generation);
        if let Some((former, expires_at)) = self.former_exchange.take() {
            exchange.inherit_state(former, expires_at);
        }
        Upstream::new(context, self.incarnation, replicated, exchange, std::mem::take(&mut self.history_store))
    }

    fn discard_upstream(&mut self, context: &Context, mut upstream: Upstream) {
        self.lateness_meter.clear_samples();
        upstream.exchange.end_term();
        self.history_store =
            upstream.recorder.into_store(context, upstream.replicated.sequencer.position, &upstream.exchange.store);
        self.incremental_drop.add_state(Some(upstream.replicated.sequencer), upstream.replicated.store);
        self.former_exchange = Some((upstream.exchange, context.now + 2 * context.get_absence_limit()));
    }

    /// Ends this incarnation's use of its part of the history, and returns that.
    pub fn take_history_store(&mut self, context: &Context) -> HistoryStore {
        let stage = std::mem::take(&mut self.stage);
        self.end_stage(context, stage);
        std::mem::take(&mut self.history_store).cancel_backfill()
    }

    /// Postpones the expiry of the payloads of this daemon's last term, because their handover continues.
    pub fn keep_former_payloads(&mut self, context: &Context) {
        if let Some((_, expires_at)) = &mut self.former_exchange {
            *expires_at = (*expires_at).max(context.now + context.get_absence_limit());
        }
    }

    /// Postpones the expiry of the payloads of all earlier terms, while the history's backfill lacks their positions.
    fn keep_backfill_payloads(&mut self, context: &Context) {
        let Some(time) = self.get_history_store().compute_backfill_extension(context) else { return };
        if let Some((_, expires_at)) = &mut self.former_exchange {
            *expires_at = time.max(*expires_at);
        } else if let Some(upstream) = self.get_upstream_mut() {
            upstream.exchange.store.keep_inherited_payloads(time);
        }
    }

    pub fn has_payload(&self, id: PayloadId) -> bool {
        let exchange = self.get_upstream().map(|upstream| &upstream.exchange);
        let exchange = exchange.or(self.former_exchange.as_ref().map(|(exchange, _)| exchange));
        exchange.is_some_and(|exchange| exchange.store.get_payload(id).is_some())
    }

    /// Whether this incarnation has done something as a replica that this process has not.
    pub fn is_rolled_back(&self) -> bool {
        self.get_member().is_some_and(Member::is_rolled_back)
            || self.get_upstream().is_some_and(|upstream| upstream.has_ack_of_unsent_data)
    }

    /// Whether this daemon is a replica in contact with a working ring.
    pub fn is_working(&self, context: &Context) -> bool {
        match &self.stage {
            Stage::Follower(follower) => follower.is_working(context),
            Stage::Member(member) => member.is_working(context),
            _ => false,
        }
    }

    /// Whether this daemon has left the ring, and the next one may still need it.
    pub fn is_awaiting_successor(&self) -> bool {
        matches!(self.stage, Stage::Retired { succession: Some(_), .. })
    }

    pub fn get_member(&self) -> Option<&Member> {
        match &self.stage {
            Stage::Member(member) => Some(member),
            _ => None,
        }
    }

    pub fn get_member_mut(&mut self) -> Option<&mut Member> {
        match &mut self.stage {
            Stage::Member(member) => Some(member),
            _ => None,
        }
    }

    pub fn get_upstream(&self) -> Option<&Upstream> {
        match &self.stage {
            Stage::Follower(follower) => Some(&follower.upstream),
            Stage::Member(member) => Some(&member.upstream),
            _ => None,
        }
    }

    pub fn get_upstream_mut(&mut self) -> Option<&mut Upstream> {
        match &mut self.stage {
            Stage::Follower(follower) => Some(&mut follower.upstream),
            Stage::Member(member) => Some(&mut member.upstream),
            _ => None,
        }
    }

    pub fn get_history_store(&self) -> &HistoryStore {
        self.get_upstream().map_or(&self.history_store, |upstream| &upstream.recorder.store)
    }

    /// Also returns a replica's sequencer, the payloads, and the ring that has replaced a former member's.
    pub fn get_history_store_mut(&mut self) -> (&mut HistoryStore, Option<&Sequencer>, Option<&PayloadStore>, &[Peer]) {
        let former_payloads = self.former_exchange.as_ref().map(|(exchange, _)| &exchange.store);
        let upstream = match &mut self.stage {
            Stage::Follower(follower) => &mut follower.upstream,
            Stage::Member(member) => &mut member.upstream,
            Stage::Retired { ring, .. } => {
                return (&mut self.history_store, None, former_payloads, &ring.config.members);
            }
            _ => return (&mut self.history_store, None, former_payloads, &[]),
        };
        (&mut upstream.recorder.store, Some(&upstream.replicated.sequencer), Some(&upstream.exchange.store), &[])
    }

    fn get_ring_mut(&mut self) -> Option<&mut Ring> {
        match &mut self.stage {
            Stage::None => None,
            Stage::Learner(learner) => learner.ring.as_mut(),
            Stage::Follower(follower) => Some(&mut follower.ring),
            Stage::Member(member) => Some(&mut member.ring),
            Stage::Retired { ring, .. } => Some(ring),
        }
    }

    pub fn handle_entry(
        &mut self,
        context: &mut Context,
        source: SocketAddr,
        header: &EntryHeader,
        data: &[u8],
    ) -> Result<(), Malformed> {
        self.get_ring_mut().map_or(Ok(()), |ring| ring.handle_entry(context, source, header, data))
    }

    pub fn handle_ring_message(
        &mut self,
        context: &mut Context,
        source: SocketAddr,
        (generation, epoch): (u64, u32),
        sender_index: usize,
        message: RingMessage,
    ) {
        // A promise must show a stall of this process that has just ended.
        if matches!(message, RingMessage::Reformation(_)) {
            self.poll_pings(context);
        }
        let Some(ring) = self.get_ring_mut() else { return };
        if let RingMessage::Stall(stall) = message {
            ring.stalls.record_stall(context, stall);
        }
        if !ring.check_epoch(context, source, generation, epoch, false) {
            return;
        }
        if let RingMessage::RepairRequest(entries) = message {
            ring.handle_repair_request(context, source, &entries);
        } else if let Stage::Member(member) = &mut self.stage {
            if matches!(message, RingMessage::RotationQuery) && member.circulation.summary.is_some() {
                context.send_control(source, &member.ring.wrap_message(RingMessage::RotationReply));
            }
            member.handle_message(context, sender_index, message);
        } else if let (Stage::Retired { succession, voter: None, .. }, RingMessage::RotationReply) =
            (&mut self.stage, &message)
        {
            *succession = None;
        } else if let Stage::Retired { ring, voter: Some(voter), .. } = &mut self.stage
            && let RingMessage::Reformation(message) = message
        {
            voter.reformation.handle_message(context, ring, &voter.circulation, sender_index, message);
        }
    }

    pub fn handle_item_request(&mut self, context: &mut Context, source: SocketAddr, request: ItemRequest) {
        if self.is_working(context) || self.is_rolled_back() {
            return;
        }
        let (ring, upstream) = match &mut self.stage {
            Stage::Follower(follower) => (&follower.ring, &mut follower.upstream),
            Stage::Member(member) => {
                member.record_delivered_item(&request);
                (&member.ring, &mut member.upstream)
            }
            _ => return,
        };
        // A member that found a later ring in its stream would conclude that this ring has excluded it.
        if request.member_epoch.is_some_and(|epoch| epoch < ring.config.epoch) {
            context.send_control(source, &Control::Decided(ring.config.clone()));
        } else if let Some(chunk) = read_chunk(&upstream.replicated, &mut upstream.exchange, request.cursor) {
            context.send_control(source, &Control::ItemChunk(chunk));
        }
    }

    pub fn handle_safe_receipt(&mut self, context: &mut Context, receipt: SafeReceipt) {
        if let Stage::Follower(follower) = &mut self.stage {
            follower.safe_offers.handle_receipt(context, receipt);
        }
        if let Some(upstream) = self.get_upstream_mut()
            && let Some(record) = upstream.replicated.sequencer.build_payload_ack(&receipt)
        {
            upstream.control_records.push_record(record);
        }
        context.wake_now();
    }

    /// See [`SafeOffers::poll_own_offer`](safe_offers::SafeOffers::poll_own_offer).
    #[inline]
    pub fn poll_own_offer(&mut self, context: &mut Context, held_id: u64) -> Option<(SafeOffer, Vec<SocketAddr>)> {
        let Stage::Follower(follower) = &mut self.stage else { return None };
        follower.safe_offers.poll_own_offer(context, &follower.upstream, &follower.ring.config, held_id)
    }

    pub fn handle_decision(&mut self, context: &mut Context, config: RingConfig) {
        let incarnation = self.incarnation;
        let Some(ring) = self.get_ring_mut() else { return };
        if config.generation != ring.config.generation || config.epoch < ring.config.epoch || !config.is_valid() {
            return;
        }
        let is_known = config.epoch == ring.config.epoch;
        // An epoch has one decision, and no decision discards a committed entry.
        let is_consistent = if is_known { config == ring.config } else { config.cut_seq >= ring.commit_seq };
        context.counters.malformed_datagram_count += u64::from(!is_consistent);
        if is_known || !is_consistent {
            return;
        }
        let (epoch, is_planned) = (config.epoch, config.reason != ReformationReason::TokenTimeout);
        ring.install_config(context, config, incarnation);
        let is_member = ring.index.is_some();
        // The fault that has ended the last epoch may have made this replica late. A planned change affects only members.
        if is_member || !is_planned {
            self.lateness_meter.clear_samples();
        }
        self.min_transfer_number =
            self.min_transfer_number.max(get_first_transfer_number(epoch + u32::from(is_member)));
        self.stage = match std::mem::take(&mut self.stage) {
            Stage::Member(mut member) if is_member => {
                member.begin_epoch(context);
                Stage::Member(member)
            }
            Stage::Follower(follower) if is_member => {
                let Follower { ring, upstream, .. } = *follower;
                Stage::Member(Box::new(Member::new(context, ring, upstream)))
            }
            stage @ Stage::Follower(_) => stage,
            Stage::Learner(mut learner) if is_member => match learner.take_replica() {
                Some((ring, replicated)) => {
                    let upstream = self.create_upstream(context, replicated);
                    Stage::Member(Box::new(Member::new(context, ring, upstream)))
                }
                // Another transfer has replaced the one that was ready. The ring will exclude this daemon as silent.
                None => self.end_stage(context, Stage::Learner(learner)),
            },
            Stage::Learner(mut learner) => match learner.continue_learning(context) {
                true => Stage::Learner(learner),
                false => self.end_stage(context, Stage::Learner(learner)),
            },
            stage => self.end_stage(context, stage),
        };
        // A daemon that retired two epochs behind is still a member of the one that it missed.
        if let Stage::Retired { ring, voter, .. } = &mut self.stage {
            *voter = ring.index.map(|index| {
                let circulation = Circulation::new(context.now, ring, index, None);
                Box::new(Voter { reformation: Reformation::new(context, index), circulation })
            });
        }
        context.wake_now();
    }

    /// Discards the state of a replica or learner, and returns the stage that follows.
    fn end_stage(&mut self, context: &Context, stage: Stage) -> Stage {
        match stage {
            Stage::Member(member) => {
                self.discard_upstream(context, member.upstream);
                let voter = Voter { reformation: member.reformation, circulation: member.circulation };
                Stage::Retired {
                    ring: Box::new(member.ring),
                    since: context.now,
                    voter: Some(Box::new(voter)),
                    succession: Some(Succession::default()),
                }
            }
            Stage::Follower(follower) => {
                self.discard_upstream(context, follower.upstream);
                Stage::None
            }
            Stage::Learner(learner) => {
                learner.discard_state(&mut self.incremental_drop);
                Stage::None
            }
            stage => stage,
        }
    }

    fn replace_stage(&mut self, context: &Context, stage: Stage) {
        let previous_stage = std::mem::replace(&mut self.stage, stage);
        self.end_stage(context, previous_stage);
    }

    /// Ends a membership before `epoch`. The daemons that could have sent the decision may no longer have a log.
    pub fn retire_before(&mut self, context: &Context, epoch: u32) {
        if self.get_member().is_some_and(|member| member.ring.config.epoch < epoch) {
            let stage = std::mem::take(&mut self.stage);
            self.stage = self.end_stage(context, stage);
            self.end_succession();
        }
    }

    /// Notes that a later ring works.
    pub fn end_succession(&mut self) {
        if let Stage::Retired { succession, .. } = &mut self.stage {
            *succession = None;
        }
    }

    /// Notes that another replica serves this daemon under attachment `number`.
    pub fn handle_attachment(&mut self, context: &Context, number: u64) {
        self.min_feed_number = self.min_feed_number.max(number);
        if matches!(&self.stage, Stage::Follower(follower) if follower.first_number < number) {
            self.replace_stage(context, Stage::None);
        }
    }

    /// Handles a datagram of any channel but a stream.
    pub fn handle_channel_datagram(
        &mut self,
        context: &mut Context,
        source: SocketAddr,
        header: &ChannelHeader,
        body: &[u8],
    ) -> Result<(), Malformed> {
        match (header.kind, self.get_upstream_mut()) {
            (Kind::Link, Some(upstream)) => upstream.exchange.handle_datagram(context, source, header, body),
            (Kind::Link, None) => (self.former_exchange.as_mut())
                .map_or(Ok(()), |(exchange, _)| exchange.handle_datagram(context, source, header, body)),
            (Kind::FeedUp, upstream) => {
                upstream.map_or(Ok(()), |upstream| upstream.handle_feed_datagram(context, source, header, body))
            }
            (Kind::FeedDown, _) => self.handle_feed(context, source, header, body),
            _ => self.handle_transfer(context, source, header, body),
        }
    }

    fn handle_feed(
        &mut self,
        context: &mut Context,
        source: SocketAddr,
        header: &ChannelHeader,
        body: &[u8],
    ) -> Result<(), Malformed> {
        let number = header.number.get();
        if number >= self.min_feed_number
            && let Stage::Learner(learner) = &mut self.stage
            && let Some((ring, replicated)) = learner.take_replica()
        {
            let upstream = self.create_upstream(context, replicated);
            self.stage = Stage::Follower(Box::new(Follower::new(ring, upstream, source, number)));
        }
        let Stage::Follower(follower) = &mut self.stage else {
            // The feeder then demotes this daemon, and does not suspend it as silent.
            if !body.is_empty() {
                Channel::new(Kind::FeedUp, source, self.incarnation, number).send_heartbeat(context);
            }
            return Ok(());
        };
        self.min_feed_number = self.min_feed_number.max(number.saturating_add(1));
        follower.handle_datagram(context, source, header, body)
    }

    fn handle_transfer(
        &mut self,
        context: &mut Context,
        source: SocketAddr,
        header: &ChannelHeader,
        body: &[u8],
    ) -> Result<(), Malformed> {
        if header.kind == Kind::TransferUp {
            return self
                .get_member_mut()
                .map_or(Ok(()), |member| member.planner.handle_transfer_ack(context, header, body));
        }
        let number = header.number.get();
        // The leader may not have applied the record that has made this daemon a follower. A second state in the same term
        // would lack its payloads, and would start its streams and links again under their old numbers.
        let is_follower = matches!(self.stage, Stage::Follower(_));
        if header.incarnation == self.incarnation && number >= self.min_transfer_number && !is_follower {
            self.min_transfer_number = number.saturating_add(1);
            let learner = Learner::new(source, self.incarnation, number, context.config.hash_seed);
            self.replace_stage(context, Stage::Learner(Box::new(learner)));
        }
        match &mut self.stage {
            Stage::Learner(learner) if learner.channel.is_addressed_by(header) => {
                learner.channel.handle_datagram(context, header, body)
            }
            _ => Ok(()),
        }
    }

    fn poll_pings(&mut self, context: &mut Context) {
        let has_feed_gap = matches!(&self.stage, Stage::Follower(follower) if follower.has_feed_gap(context));
        let (ring, upstream) = match &mut self.stage {
            Stage::Follower(follower) => (&mut follower.ring, &follower.upstream),
            Stage::Member(member) => (&mut member.ring, &member.upstream),
            _ => return,
        };
        self.keepalives.poll_keepalive(context, &upstream.replicated.sequencer, self.incarnation);
        if !self.lateness_meter.poll_pings(context, ring, &upstream.replicated.sequencer, has_feed_gap) {
            return;
        }
        ring.recent_rounds = self.lateness_meter.measure_recent_rounds(context);
        if let Some(lateness) = self.lateness_meter.poll_report(context) {
            let incarnation = self.incarnation;
            let leader = ring.config.members[0];
            match &mut self.stage {
                Stage::Member(member) if leader.incarnation == incarnation => {
                    member.handle_lateness_report(incarnation, lateness)
                }
                _ => context.send_control(leader.address, &Control::LatenessReport { incarnation, lateness }),
            }
        }
        // A full transmit queue would drop nearly every report that follows the pings.
        self.lateness_meter.send_pings(context);
    }

    pub fn poll_output(&mut self, context: &mut Context) {
        let has_ended = match &mut self.stage {
            Stage::None => false,
            Stage::Learner(learner) => {
                // A stalled ring can complete the promotion until its members give up, which is after one such limit.
                let expires_at = learner.channel.heard_at.unwrap_or_default() + 2 * context.get_absence_limit();
                match learner.poll_output(context) {
                    Ok(None) => context.check_deadline(expires_at),
                    Ok(Some(config)) => {
                        self.handle_decision(context, config);
                        false
                    }
                    Err(Malformed) => true,
                }
            }
            Stage::Follower(follower) => match follower.poll_output(context) {
                Ok(None) => follower.has_ended(),
                Ok(Some(config)) => {
                    self.handle_decision(context, config);
                    false
                }
                Err(Malformed) => {
                    context.counters.malformed_datagram_count += 1;
                    true
                }
            },
            Stage::Member(member) => {
                if let Some(decision) = member.poll_output(context) {
                    self.announcement = Some(member.announce_decision(context.now, &decision));
                    self.handle_decision(context, decision);
                }
                false
            }
            Stage::Retired { ring, since, voter, succession } => {
                succession.iter_mut().for_each(|succession| succession.poll_query(context, ring));
                if context.now - *since < context.get_duration(Timeouts::MIN_SILENCE_LIMIT) {
                    ring.report_own_stall(context);
                }
                if let Some(voter) = voter {
                    ring.poll_repair(context, voter.circulation.get_rotation_time());
                    voter.reformation.poll_acceptance(context, ring, &voter.circulation);
                }
                context.check_deadline(*since + context.get_absence_limit())
            }
        };
        if has_ended {
            self.replace_stage(context, Stage::None);
        }
        self.poll_pings(context);
        self.keep_backfill_payloads(context);
        self.announcement.take_if(|announcement| announcement.poll_output(context));
        if let Some((exchange, _)) = &mut self.former_exchange {
            exchange.receive_messages(context, None);
            exchange.send_messages(context);
        }
        // A learner's exchange can already have links of its next term.
        if !matches!(self.stage, Stage::Learner(_))
            && let Some((exchange, _)) =
                self.former_exchange.take_if(|(_, expires_at)| context.check_deadline(*expires_at))
        {
            self.incremental_drop.add_payloads(exchange);
        }
        self.incremental_drop.free_values(context);
    }
}
