//! One incarnation of a daemon, from its request for admission until it leaves the generation.

mod cpu_reports;
mod history;
mod origin_messages;
mod replacement_survey;
mod safe_receipts;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use crate::Time;
use crate::clients::delivery::{Delivery, ItemError};
use crate::clients::submission::ClientTable;
use crate::clients::uplink_meter::UplinkMeter;
use crate::controller::failure_detector::RecordStallDetector;
use crate::format::datagram::{ChannelHeader, Control, Identity, Kind, Malformed, ReattachRequest};
use crate::format::host_list::HostList;
use crate::format::messages::admission::{GenerationReply, JoinRequest};
use crate::format::messages::probes::CheckMessage;
use crate::format::status::{Event, ReformationReason};
use crate::format::timeouts::Timeouts;
use crate::history::History;
use crate::node::discovery::send_probe;
use crate::replica::Replica;
use crate::replica::item_recovery::{ItemRecovery, has_next_item};
use crate::sequencer::Sequencer;
use crate::transport::channel::Channel;
use crate::transport::context::Context;
use crate::transport::founder_load::back_off_request_interval;
use replacement_survey::ReplacementSurvey;

/// Hosts that are asked for another contact, in each interval in which the present one is silent.
const CONTACT_CANDIDATE_COUNT: usize = 3;
/// Requests for another upstream, after which a leaf asks to be served by any replica that hears it.
const MAX_ORDINARY_REQUEST_COUNT: u32 = 10;
/// With this size of unordered requests, a suspended replica treats its uplink as slow at first.
const MIN_BACKLOG_BYTES: usize = 64 << 10;
/// The limit of `Participant::other_generations`.
const MAX_OTHER_GENERATION_COUNT: usize = 64;

pub(crate) struct Participant {
    pub generation: u64,
    pub identity: Identity,
    join_request: JoinRequest,
    pub replica: Replica,
    pub delivery: Delivery,
    pub history: History,
    item_recovery: ItemRecovery,
    record_stall: RecordStallDetector,
    /// The channel to the upstream, once one has opened a stream.
    uplink: Option<Channel>,
    is_uplink_local: bool,
    uplink_meter: UplinkMeter,
    /// Whether the last datagram of the upstream has stated that this daemon is suspended.
    is_reported_suspended: bool,
    /// The replica that this incarnation asks for admission: first the one whose offer it answers.
    contact: SocketAddr,
    pub started_at: Time,
    /// When the last item arrived, or the last reply to a join.
    progress_at: Time,
    /// When a working upstream was last heard.
    pub heard_at: Time,
    /// When the last [`Control::Admitted`] arrived. A failure of the upstream alone is no loss of the quorum.
    pub confirmed_at: Time,
    request_at: Time,
    /// The earliest time of the next `OriginMessage::ExpediteRounds`.
    expedite_at: Time,
    /// The requests for another upstream since this daemon was last served.
    reattachment_request_count: u32,
    /// Whether `contact` has refused the request for admission.
    is_refused: bool,
    pub is_removed: bool,
    /// Whether this process is known to be behind its own past. It then consumes and submits nothing.
    is_rolled_back: bool,
    /// The generations whose [`Control::ActiveGeneration`] has ended this ring member's lease, latest first.
    other_generations: VecDeque<u64>,
    pub replacement_survey: ReplacementSurvey,
}

impl Participant {
    /// Creates an incarnation that asks `contact` for admission to `generation`.
    pub fn new(
        context: &mut Context,
        join_request: &JoinRequest,
        clients: &ClientTable,
        contact: SocketAddr,
        generation: u64,
        offer_position: u64,
    ) -> Self {
        let config = context.config;
        let identity = Identity {
            name: config.name.clone(),
            incarnation: context.random.u64(..),
            process_id: join_request.process_id,
            address: config.address,
            failure_domain: config.failure_domain.clone(),
            has_own_entry: config.has_own_entry(),
            hosts_digest: join_request.hosts_digest,
            first_origin_seq: clients.origin.first_seq,
            first_connection_id: clients.first_id,
            is_leaf_only: config.tuning.is_leaf_only,
            is_replica_eligible: config.tuning.is_replica_eligible
                && !config.tuning.is_leaf_only
                && !config.has_own_entry(),
            has_access_rules: config.tuning.has_access_rules,
            offer_position,
            highest_token: clients.highest_token,
            max_lease: config.tuning.max_lease.max(config.tuning.earlier_max_lease),
            tail_vote: Box::new(clients.tail.get_vote().clone()),
            presence_position: u64::MAX,
            proposal: join_request.proposal,
            datagram_limit: context.path_monitor.get_own_limit(),
        };
        Self {
            generation,
            replica: Replica::new(identity.incarnation),
            history: History::new(context.now, generation, identity.incarnation),
            identity,
            join_request: join_request.clone(),
            delivery: Delivery::new(HostList::new(&config.hosts), join_request.proposal),
            item_recovery: ItemRecovery::default(),
            record_stall: RecordStallDetector::default(),
            uplink: None,
            is_uplink_local: false,
            uplink_meter: UplinkMeter::default(),
            is_reported_suspended: false,
            contact,
            started_at: context.now,
            progress_at: context.now,
            heard_at: context.now,
            confirmed_at: Time(0),
            request_at: context.now,
            expedite_at: context.now,
            reattachment_request_count: 0,
            is_refused: false,
            is_removed: false,
            is_rolled_back: false,
            other_generations: VecDeque::new(),
            replacement_survey: ReplacementSurvey::new(context),
        }
    }

    pub fn found_generation(
        context: &mut Context,
        hosts: &HostList,
        join_request: &JoinRequest,
        clients: &ClientTable,
        protocol_version: u8,
    ) -> Self {
        let (address, generation) = (context.config.address, context.random.u64(..));
        let mut participant = Self::new(context, join_request, clients, address, generation, 0);
        participant.replica.found_generation(
            context,
            generation,
            participant.identity.clone(),
            hosts.clone(),
            protocol_version,
        );
        participant
    }

    pub fn is_admitted(&self) -> bool {
        self.uplink.is_some()
    }

    /// The item that suspends this daemon can wait behind a backlog, so the upstream's headers state it too.
    pub fn is_suspended(&self) -> bool {
        self.delivery.is_suspended || self.is_reported_suspended
    }

    /// Whether the stream has stated a quorum, and the upstream knows of no later loss of it.
    pub fn has_quorum(&self) -> bool {
        self.delivery.has_quorum() && self.uplink.as_ref().is_some_and(|uplink| !uplink.is_quorum_lost)
    }

    /// When to give up on a generation in which this incarnation has seen no quorum: the contact may have failed, and a
    /// generation that was founded at the same time as another stops growing before it has one. A leaf
    /// also gives up on a silent ring, because the founding of the next generation may need its vote.
    pub fn get_quorum_deadline(&self, context: &Context) -> Time {
        let growth_timeout = (context.config.settings.removal_timeout / 3)
            .clamp(context.get_duration(Timeouts::MIN_GROWTH_WAIT), context.get_duration(Timeouts::MAX_GROWTH_WAIT));
        let is_founding = self.delivery.ring.as_ref().is_none_or(|ring| ring.reason == ReformationReason::Founding);
        let deadline = self.started_at + context.get_duration(Timeouts::FIRST_QUORUM_WAIT);
        let silent_at = self.heard_at.max(self.confirmed_at) + context.get_duration(Timeouts::UPSTREAM_SILENCE);
        match () {
            _ if is_founding => deadline.min(self.progress_at + growth_timeout),
            _ if self.replica.get_upstream().is_none() => deadline.min(silent_at + growth_timeout),
            _ => deadline,
        }
    }

    /// Returns `None` unless a payload may depend on this former holder. The value changes while other replicas copy.
    pub fn get_handover_progress(&self) -> Option<u64> {
        match self.replica.get_upstream() {
            Some(upstream) => upstream.get_handover_progress(),
            None => self.delivery.handover_progress,
        }
    }

    /// Returns whether the generation has ended, and the replicas have had time to pass that item on.
    pub fn check_generation_end(&self, context: &mut Context) -> bool {
        // A removed host can be a former member, which waits for the reply to its `RotationQuery`.
        let has_peers = self.delivery.groups.count_daemons() > 1 || self.delivery.hosts.len() > 1;
        let delay = context.get_duration(Timeouts::UPSTREAM_SILENCE) * u32::from(has_peers);
        self.delivery.ended_at.is_some_and(|time| context.check_deadline(time + delay))
    }

    pub fn get_upstream_address(&self) -> Option<SocketAddr> {
        self.uplink.as_ref().filter(|_| !self.is_uplink_local).map(|uplink| uplink.peer)
    }

    /// Returns the upstream, or some ring member if this daemon or its upstream is a follower.
    fn find_member_address(&self) -> Option<SocketAddr> {
        let upstream = self.uplink.as_ref()?.peer;
        if !self.delivery.followers.iter().any(|&(_, address)| address == upstream) {
            return self.get_upstream_address();
        }
        let members = &self.delivery.ring.as_ref()?.members;
        members.get(self.identity.incarnation as usize % members.len().max(1)).map(|&(_, address)| address)
    }

    /// Switches to the upstream of attachment `number`, unless this daemon already follows that one or a later one.
    fn follow_attachment(
        &mut self,
        context: &mut Context,
        clients: &mut ClientTable,
        upstream: SocketAddr,
        number: u64,
        is_local: bool,
    ) {
        if self.uplink.as_ref().is_some_and(|uplink| uplink.number >= number) {
            return;
        }
        if !self.is_admitted() {
            context.output.report_event(Event::Admission { generation: self.generation });
        }
        let mut uplink = Channel::new(Kind::StreamUp, upstream, self.identity.incarnation, number);
        if let Some(previous) = &self.uplink {
            uplink.inherit_link_state(context, previous);
        }
        self.uplink = Some(uplink);
        (self.is_uplink_local, self.is_reported_suspended) = (is_local, false);
        if !is_local {
            self.replica.handle_attachment(context, number);
        }
        clients.origin.restart_submission();
    }

    pub fn handle_stream_datagram(
        &mut self,
        context: &mut Context,
        clients: &mut ClientTable,
        source: SocketAddr,
        header: &ChannelHeader,
        body: &[u8],
    ) -> Result<(), Malformed> {
        if header.incarnation != self.identity.incarnation {
            self.announce_generation(context, source);
            return Ok(());
        }
        self.is_rolled_back |= self.delivery.is_behind_watermark(clients, &header.watermark);
        let was_uplink_local = self.is_uplink_local;
        self.follow_attachment(context, clients, source, header.number.get(), false);
        let Some(uplink) =
            self.uplink.as_mut().filter(|uplink| uplink.is_addressed_by(header) && !self.is_uplink_local)
        else {
            return Ok(());
        };
        // No stream has measured a replica's link, and the copies of its backlog can have caused the suspension.
        if was_uplink_local && header.watermark.is_suspended != 0 && clients.pending_bytes >= MIN_BACKLOG_BYTES {
            uplink.sender.record_slow_link(context);
        }
        self.is_rolled_back |= uplink.acknowledges_unsent_data(header);
        if self.is_rolled_back {
            return Ok(());
        }
        (self.heard_at, self.is_reported_suspended) = (context.now, header.watermark.is_suspended != 0);
        if let Some(lag) = header.watermark.decode_lag() {
            context.output.report_stream_lag(context.get_real_time(), lag);
        }
        self.record_stall.record_watermark(header.watermark.next_origin_seq.get());
        uplink.handle_datagram(context, header, body)
    }

    /// A daemon without a working upstream repeats its request even if it lacks no item.
    fn is_item_exchange(&self, message: &Control) -> bool {
        match (message, self.replica.get_upstream()) {
            (Control::ItemRequest(request), Some(upstream)) => has_next_item(&upstream.replicated, request.cursor),
            _ => matches!(message, Control::ItemChunk(_)),
        }
    }

    pub fn handle_control(&mut self, context: &mut Context, source: SocketAddr, message: Control) {
        let is_contact_silent = self.is_contact_silent(context);
        if self.is_item_exchange(&message) {
            self.replacement_survey.exchanged_at = context.now;
        }
        // The members of a working ring without a quorum send no `Reattach`.
        if matches!(message, Control::ActiveGeneration(generation) if generation != self.generation)
            && !self.has_quorum()
        {
            context.send_control(source, &self.build_generation_query());
        }
        match (message, self.replica.get_member_mut()) {
            (Control::Ring { generation, .. }, _) if generation != self.generation => {
                self.announce_generation(context, source)
            }
            (Control::ActiveGeneration(generation), Some(_)) if generation != self.generation => {
                self.record_other_generation(context, generation)
            }
            (Control::ActiveGeneration(generation), None) if generation != self.generation => {
                if let Some(member) = self.find_member_address().filter(|_| self.replica.get_upstream().is_some()) {
                    context.send_control(member, &Control::ActiveGeneration(generation));
                }
            }
            (Control::Ring { generation, epoch, sender_index, message }, _) => {
                self.replica.handle_ring_message(context, source, (generation, epoch), sender_index.into(), message);
            }
            (Control::Decided(config), member) => {
                // The next epoch discards the evidence.
                self.is_rolled_back |= member.is_some_and(|member| member.is_rolled_back());
                self.replica.handle_decision(context, config);
            }
            (Control::PromotionCheck(CheckMessage::Answer { number, peer }), Some(member)) => {
                member.handle_check_answer(context.now, number, peer)
            }
            (Control::PromotionCheck(message), _) => message.send_replies(context, source, self.identity.incarnation),
            // A lease assumes that a ring cannot reform with the votes of unlisted daemons.
            (Control::Witness(request), _)
                if request.incarnation == self.identity.incarnation
                    && self.delivery.hosts.contains(&self.identity.name) =>
            {
                self.replica.witness.handle_request(context, source, self.generation, *request)
            }
            (Control::ItemRequest(request), _) if !self.is_rolled_back && !self.is_removed => {
                self.replica.handle_item_request(context, source, request)
            }
            (Control::ItemChunk(chunk), _) if !self.is_rolled_back => {
                let result = self.item_recovery.handle_chunk(
                    context,
                    &mut self.delivery,
                    self.identity.incarnation,
                    (source, chunk),
                );
                context.counters.malformed_datagram_count += u64::from(result.is_err());
                self.is_removed |= result.is_err();
            }
            (Control::Ping(ping), _) => self.replica.lateness_meter.handle_ping(context, source, ping),
            (Control::LatenessReport { incarnation, lateness }, Some(member)) => {
                member.handle_lateness_report(incarnation, lateness)
            }
            (Control::Shortcut(shortcut), Some(member)) if shortcut.generation == self.generation => {
                context.counters.malformed_datagram_count +=
                    u64::from(member.upstream.feeds.handle_shortcut(shortcut).is_err())
            }
            (Control::CpuReport { incarnation, metrics }, _) => self.handle_cpu_report(incarnation, metrics),
            (Control::Removed { incarnation, has_ring_rotated }, _) if incarnation == self.identity.incarnation => {
                self.is_removed = true;
                if has_ring_rotated {
                    self.replica.end_succession();
                }
            }
            (Control::Admitted { incarnation }, _) if incarnation == self.identity.incarnation => {
                self.confirmed_at = context.now
            }
            (Control::Stopping(report), _) => {
                self.replica.get_upstream_mut().into_iter().for_each(|upstream| upstream.handle_stop_report(report))
            }
            (Control::RaiseTimeout(raise), _) => {
                self.replica.get_upstream_mut().into_iter().for_each(|upstream| upstream.handle_timeout_raise(raise))
            }
            (
                Control::GenerationQuery { generation, incarnation, position }
                | Control::Reattach(ReattachRequest { generation, incarnation, position, is_forwarded: false, .. }),
                _,
            ) if generation != self.generation && self.delivery.can_announce_generation() && !self.is_rolled_back => {
                let reply = GenerationReply {
                    incarnation,
                    position,
                    sender: self.join_request.clone(),
                    generation: self.generation,
                    age: context.now - self.started_at,
                    max_age: context.get_lease_time() - self.replacement_survey.lease_started_at,
                    witnessed_hosts: self.delivery.witnessed_hosts.clone(),
                };
                context.send_control(source, &Control::OtherGeneration(Box::new(reply)))
            }
            (Control::OtherGeneration(reply), _)
                if reply.incarnation == self.identity.incarnation && self.delivery.has_seen_quorum =>
            {
                self.replacement_survey.record_reply(context, &self.delivery, source, *reply)
            }
            (Control::NonVoterQuery { incarnation }, _) if self.delivery.has_quorum() => {
                if let Some(upstream) = self.replica.get_upstream() {
                    let daemons = upstream.replicated.sequencer.iterate_daemons().map(|(_, daemon)| daemon);
                    let addresses =
                        daemons.filter(|each| !each.is_configured).map(|each| each.identity.address).collect();
                    context.send_control(source, &Control::NonVoterReply { incarnation, addresses })
                }
            }
            (Control::NonVoterReply { incarnation, addresses }, _) if incarnation == self.identity.incarnation => {
                self.replacement_survey.record_non_voters(context, addresses)
            }
            (Control::RoundQuery(query), _)
                if query.incarnation == self.identity.incarnation && !self.is_rolled_back && !self.is_removed =>
            {
                context.send_control(source, &Control::RoundReply(query))
            }
            (Control::SafeReceipt(receipt), _) => self.replica.handle_safe_receipt(context, receipt),
            (Control::RoundReply(query), _) => {
                self.replica.get_upstream_mut().into_iter().for_each(|upstream| upstream.handle_round_reply(query))
            }
            // The request keeps its identity, so another member can take it over without evicting an admission.
            (Control::Offer { generation, .. }, _) if generation == self.generation && is_contact_silent => {
                self.contact = source
            }
            (Control::Redirect(member), _) if is_contact_silent => self.probe_daemon(context, member),
            (Control::JoinReply { incarnation, is_refused }, _) if incarnation == self.identity.incarnation => {
                // On a large ring an admission takes several rotations, and a new attempt would evict this one.
                (self.is_refused, self.progress_at) = (self.is_refused || is_refused, context.now);
            }
            (Control::Reattach(request), member) if request.generation == self.generation => {
                // Only a request that arrives directly shows a working link.
                let sequencer = member.map(|member| &member.upstream.replicated.sequencer);
                let is_member = sequencer.is_some();
                let is_preferred = !request.is_forwarded
                    && (request.is_repeated || sequencer.is_some_and(Sequencer::are_members_upstreams));
                if is_member || (is_preferred && self.replica.is_working(context)) {
                    self.replica.handle_reattach(context, request, is_preferred);
                } else if let Some(member) = self.find_member_address().filter(|_| !request.is_forwarded) {
                    context.send_control(member, &Control::Reattach(ReattachRequest { is_forwarded: true, ..request }));
                }
            }
            _ => {}
        }
    }

    /// Ends the lease once for each generation. A renewal shows that it belongs to another cluster, or that it has lost a
    /// majority and cannot order again.
    fn record_other_generation(&mut self, context: &mut Context, generation: u64) {
        if !self.other_generations.contains(&generation) {
            self.other_generations.truncate(MAX_OTHER_GENERATION_COUNT - 1);
            self.other_generations.push_front(generation);
            context.expire_leases();
        }
    }

    fn build_generation_query(&self) -> Control {
        let (generation, incarnation) = (self.generation, self.identity.incarnation);
        Control::GenerationQuery { generation, incarnation, position: self.delivery.position }
    }

    /// Returns whether the generation was replaced, and no other daemon of it can supply or need an item any longer.
    pub fn poll_replacement(&mut self, context: &mut Context, available_at: Time) -> bool {
        let (query, survey, config) = (self.build_generation_query(), &mut self.replacement_survey, context.config);
        survey.record_contact(available_at);
        survey.send_queries(context, &self.delivery, self.identity.incarnation, &query);
        if !survey.is_replaced(config.hosts.len()) || self.delivery.position != self.delivery.get_consumed_position() {
            return false;
        }
        let host_names = config.hosts.iter().map(|host| host.name.as_str());
        let mut names = host_names.chain(self.delivery.groups.iterate_daemons().map(|(name, _)| name));
        let has_peer = names.any(|name| survey.may_remain(&config.name, name));
        context.check_deadline(self.progress_at + context.get_duration(Timeouts::UPSTREAM_SILENCE))
            && (!has_peer || context.check_deadline(survey.compute_deadline(context)))
    }

    pub fn is_rolled_back(&self) -> bool {
        self.is_rolled_back || self.replica.is_rolled_back()
    }

    /// Answers a replica that counts on an earlier incarnation of this daemon.
    pub fn announce_generation(&self, context: &mut Context, member: SocketAddr) {
        if self.delivery.can_announce_generation() {
            context.send_control(member, &Control::ActiveGeneration(self.generation));
        }
    }

    fn is_contact_silent(&self, context: &Context) -> bool {
        !self.is_admitted()
            && context.now - self.progress_at
                >= back_off_request_interval(context, context.get_duration(Timeouts::CONTACT_SILENCE), self.started_at)
    }

    fn probe_daemon(&self, context: &mut Context, address: SocketAddr) {
        send_probe(context, &self.join_request, &[address]);
    }

    /// Answers a searching daemon, if this one is in contact with a working ring.
    pub fn send_referral(&self, context: &mut Context, destination: SocketAddr, accepts_follower: bool) {
        let referral = match self.replica.get_upstream() {
            Some(upstream) if accepts_follower || self.replica.get_member().is_some() => {
                let (generation, position) = (self.generation, upstream.replicated.sequencer.position);
                self.replica.is_working(context).then_some(Control::Offer { generation, position })
            }
            _ => (if accepts_follower { self.get_upstream_address() } else { self.find_member_address() })
                .filter(|_| context.now - self.heard_at < context.get_duration(Timeouts::CONTACT_SILENCE))
                .map(Control::Redirect),
        };
        if let Some(referral) = referral.filter(|_| self.delivery.ended_at.is_none()) {
            context.send_control(destination, &referral);
        }
    }

    pub fn poll_output(&mut self, context: &mut Context, clients: &mut ClientTable) -> Result<(), ItemError> {
        if self.is_rolled_back() {
            // The lost past may have submitted the clients' requests, so the next incarnation must not.
            self.delivery.has_seen_quorum = true;
            if !std::mem::replace(&mut self.is_removed, true) {
                context.output.report_event(Event::StateRollback);
            }
            return Ok(());
        }
        self.submit_records(context, clients);
        if self.delivery.handover_progress.is_some() {
            self.replica.keep_former_payloads(context);
        }
        self.replica.poll_output(context);
        if !self.is_removed && self.replica.get_upstream_mut().is_some_and(|upstream| upstream.poll_divergence(context))
        {
            (self.is_removed, self.delivery.has_failed) = (true, true);
            return Ok(());
        }
        self.exchange_locally(context, clients);
        if let Some(uplink) = &mut self.uplink {
            let position = self.delivery.position;
            self.delivery.consume_items(context, clients, uplink, self.is_uplink_local)?;
            clients.poll_subscribers(context, &self.delivery, &mut self.history.replays, self.generation);
            let contact_at = self.replica.get_member().map_or(self.heard_at, |member| member.ring.progress_at);
            self.delivery.poll_founding(context, contact_at);
            if self.delivery.position > position {
                self.progress_at = context.now;
                // A member's stream is ahead of its log only if another member serves it, as a leaf.
                self.replica.retire_before(context, self.delivery.ring.as_ref().map_or(0, |ring| ring.epoch));
            }
        }
        self.answer_own_offer(context, clients);
        self.submit_records(context, clients);
        let delay = clients.origin.measure_delay(context);
        clients.record_send_delay(context.get_real_time(), delay);
        clients
            .buffer_limit
            .set_congestion(delay > context.get_duration(Timeouts::MAX_BACKLOG_AGE), clients.pending_bytes);
        if let Some(uplink) = self.uplink.as_mut().filter(|_| !self.is_uplink_local) {
            // Requests can share the acknowledgement of the next batch. Behind a backlog, they are not urgent either.
            let batch_interval = Duration::from_micros(uplink.received_pacing_us.into());
            context.deferral.requests_until = self.heard_at + 2 * batch_interval;
            if delay > context.get_duration(Timeouts::REQUEST_BACKLOG_AGE) && clients.pending_request_count > 0 {
                context.deferral.requests_until =
                    context.now + context.get_duration(Timeouts::REQUEST_BACKLOG_READ_INTERVAL).max(2 * batch_interval);
            }
            uplink.send_data(context);
            uplink.poll_timers(context);
            self.record_stall.record_upload(context, clients.origin.measure_upload(context.now, uplink));
        }
        let is_served = self.has_quorum()
            && !self.is_uplink_local
            && context.now - self.heard_at < context.config.settings.removal_timeout / 2;
        let has_receipt = self.uplink.as_ref().is_some_and(|uplink| clients.origin.check_receipt(uplink));
        self.is_removed |= self.record_stall.check_timeout(
            context,
            clients.origin.next_seq,
            self.is_reported_suspended,
            is_served && !has_receipt,
            self.delivery.settings.sent_proposal,
        );
        self.uplink.iter().for_each(|uplink| self.uplink_meter.observe_uplink(context, clients, uplink));
        self.poll_origin_requests(context, clients);
        self.poll_requests(context);
        let member_epoch = self.replica.get_member().map(|member| member.ring.config.epoch);
        self.item_recovery.poll_requests(
            context,
            &self.delivery,
            self.heard_at,
            (self.identity.incarnation, member_epoch),
        );
        Ok(())
    }

    fn submit_records(&mut self, context: &mut Context, clients: &mut ClientTable) {
        if let Some(uplink) =
            self.uplink.as_mut().filter(|_| self.delivery.has_quorum() && self.delivery.has_seen_quorum)
        {
            clients.origin.submit_records(uplink);
        }
        self.exchange_locally(context, clients);
    }

    /// A replica is its own upstream, through the same channel as a leaf's but without datagrams.
    fn exchange_locally(&mut self, context: &mut Context, clients: &mut ClientTable) {
        let is_working = self.replica.is_working(context);
        let Some(upstream) = self.replica.get_upstream_mut() else { return };
        let Some(number) = upstream.get_local_channel().map(|channel| channel.number) else { return };
        self.follow_attachment(context, clients, self.identity.address, number, true);
        let channel = self.replica.get_upstream_mut().and_then(|upstream| upstream.get_local_channel());
        if let (Some(channel), Some(uplink)) =
            (channel, self.uplink.as_mut().filter(|uplink| uplink.number == number && self.is_uplink_local))
        {
            if self.delivery.is_behind_watermark(clients, &channel.watermark) {
                self.is_rolled_back = true;
                return context.wake_now();
            }
            let get_offsets = |channel: &Channel| (channel.receiver.received_offset, channel.sender.consumed_offset);
            let previous_offsets = get_offsets(channel);
            uplink.exchange_locally(context.now, channel);
            if get_offsets(channel) != previous_offsets {
                context.wake_now();
            }
            if is_working {
                self.heard_at = context.now;
            }
        }
    }

    /// Asks for admission, or for another upstream while the present one is silent, has suspended this daemon, or
    /// cannot repair its stream.
    fn poll_requests(&mut self, context: &mut Context) {
        let generation = self.generation;
        if !self.is_admitted() {
            if self.replica.get_member().is_none()
                && context.check_interval(
                    &mut self.request_at,
                    back_off_request_interval(context, context.get_duration(Timeouts::JOIN_INTERVAL), self.started_at),
                )
            {
                // Waiting for the timer limits the rate of attempts, and lets an admission that is under way arrive.
                self.is_removed |= self.is_refused;
                if !self.is_removed {
                    let (identity, join_request) = (Box::new(self.identity.clone()), self.join_request.clone());
                    let settings = context.config.settings.clone();
                    context.send_control(self.contact, &Control::Join { generation, identity, join_request, settings });
                }
                if self.is_contact_silent(context) {
                    let hosts = context.random.choose_multiple(&context.config.hosts, CONTACT_CANDIDATE_COUNT);
                    hosts
                        .into_iter()
                        .filter_map(|host| host.address)
                        .for_each(|address| self.probe_daemon(context, address));
                }
            }
            return;
        }
        // The item that suspends this daemon can wait behind a gap that its upstream cannot fill.
        let is_stalled = self.uplink.as_ref().is_some_and(|uplink| {
            uplink.receiver.estimate_gap_age(context) > context.get_duration(Timeouts::MAX_STREAM_GAP_AGE)
        });
        let is_suspended = self.is_suspended();
        let is_transferring = self.uplink.as_ref().is_some_and(|uplink| uplink.is_transferring_slowly(context));
        let has_large_request = self.uplink.as_ref().is_some_and(|uplink| uplink.sender.has_large_request);
        let is_uploading = has_large_request && self.record_stall.is_upload_advancing(context);
        // An upstream holds its acknowledgement while a batch is arriving, and a move would repeat seconds of a slow upload.
        let silence_limit =
            if is_transferring && is_uploading { Timeouts::MAX_SILENCE_LIMIT } else { Timeouts::UPSTREAM_SILENCE };
        let silent_at = self.heard_at + context.get_duration(silence_limit);
        if (!is_suspended || is_uploading) && !is_stalled && !context.check_deadline(silent_at) {
            self.reattachment_request_count = 0;
            return;
        }
        if context.check_interval(&mut self.request_at, context.get_duration(Timeouts::REATTACHMENT_REQUEST_INTERVAL)) {
            // The ring that this daemon last knew may have been replaced. Any other daemon forwards the request.
            let member = self
                .delivery
                .ring
                .as_ref()
                .and_then(|ring| context.random.choice(&ring.members))
                .map(|(_, address)| *address);
            let host = context.random.choice(&context.config.hosts).and_then(|host| host.address);
            self.reattachment_request_count = self.reattachment_request_count.saturating_add(1);
            let is_repeated = self.reattachment_request_count > MAX_ORDINARY_REQUEST_COUNT;
            let followers = if is_repeated { &self.delivery.followers[..] } else { &[] };
            let follower = context.random.choice(followers).map(|&(_, address)| address);
            let is_behind = self.uplink.as_ref().is_some_and(|uplink| uplink.delivery_state.is_behind());
            let has_burst = self.uplink.as_ref().is_some_and(|uplink| uplink.has_recent_burst(context));
            // A shaper, or a few other datagrams on a slow link, interrupt the stream. A move would repeat a large item.
            let is_on_slow_link =
                is_transferring && context.now - self.heard_at < context.get_duration(Timeouts::MAX_SILENCE_LIMIT);
            let Identity { incarnation, address, .. } = self.identity;
            let request = Control::Reattach(ReattachRequest {
                generation,
                incarnation,
                address,
                position: self.delivery.position,
                attachment_number: self.uplink.as_ref().filter(|_| context.now < silent_at).map(|uplink| uplink.number),
                is_forwarded: false,
                is_repeated,
                is_transferring: is_on_slow_link || ((is_behind || has_burst) && context.now < silent_at),
            });
            context.broadcast_control(&member.into_iter().chain(host).chain(follower).collect::<Vec<_>>(), &request);
        }
    }
}
