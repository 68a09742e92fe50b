//! Every daemon's end of its stream: it turns items into client events.

mod backlog_age;
mod bulk_share;
mod groups;
mod prefix_load;
mod safe_payloads;
mod settings_exchange;
mod state_views;
mod stream_end;
mod subscriptions;
mod traffic;

use std::net::SocketAddr;

use ordercast_wire::Reader;
use ordercast_wire::buffer::ByteQueue;
use ordercast_wire::event::{MESSAGE_FRAME, NoticeReason, VIEW_FRAME};
use ordercast_wire::frame::{peek_frame, split_frame};
use smallvec::SmallVec;

use crate::clients::submission::ClientTable;
use crate::format::datagram::{DeliveryState, Malformed};
use crate::format::dynamic_settings::SettingsProposal;
use crate::format::host_list::HostList;
use crate::format::item::{
    CLAIM_RELEASE_ITEM, CLUSTER_ITEM, CONNECTION_ITEM, ClusterItem, DepartureUpdate, ItemFrame, JOIN_REFUSED_ITEM,
    MEMBER_LIST_ITEM, ORDERED_ITEM, QuorumState, RingState, SAFE_PAYLOAD_ITEM, SAFE_RELEASE_ITEM,
};
use crate::format::message_checksum::{compute_message_checksum, split_message_checksum};
use crate::format::messages::safe_offer::{SafeOffer, SafeReceipt};
use crate::format::prefix_table::PrefixTable;
use crate::format::readiness::Readiness;
use crate::format::record::{RecordType, StopPhase};
use crate::format::restore_detection::Watermark;
use crate::format::routing::{Route, iterate_frames};
use crate::format::status::{Event, ReformationReason, RemovalReason};
use crate::format::timeouts::Timeouts;
use crate::format::version::decode_versioned;
use crate::format::witnessed_hosts::WitnessedHosts;
use crate::ring::reformation::MIN_FAULT_TOLERANT_COUNT;
use crate::sequencer::LargeGroups;
use crate::transport::channel::Channel;
use crate::transport::context::Context;
use crate::{CopyBacklog, Time};
use backlog_age::BacklogAge;
use bulk_share::BulkShare;
use groups::Groups;
use safe_payloads::{SafePayloads, write_event};
use settings_exchange::SettingsExchange;
pub(crate) use traffic::Traffic;

/// One poll handles about this many small deliveries. The caller wakes a bounded number of clients after each poll,
/// so a lower value spends most of a backlog's time on wake-ups. See `journal/large-fan-out.md`.
const MAX_WORK_PER_POLL: usize = 16 << 10;
/// What an item counts, besides its deliveries.
const ITEM_WORK: usize = 8;
/// An item and each of its deliveries count once more for this many bytes.
const BYTES_PER_WORK_UNIT: usize = 256;
/// Groups and clients that one poll loads ahead of their deliveries.
const MAX_PREFETCH_COUNT: usize = 64;
/// The limit of [`Delivery::deferred_items`]. Beyond it, the daemon lags like any other.
const MAX_DEFERRED_BYTES: usize = 64 << 20;

/// Why a daemon cannot handle its next item.
pub(crate) enum ItemError {
    Malformed,
    ChecksumMismatch,
    /// A [`ClusterItem::PositionSum`] differs from the daemon's own.
    UpstreamDivergence,
}

impl<E: Into<Malformed>> From<E> for ItemError {
    fn from(_: E) -> Self {
        Self::Malformed
    }
}

impl ItemError {
    pub fn report_cause(self, context: &mut Context) {
        match self {
            Self::Malformed => context.counters.malformed_datagram_count += 1,
            Self::ChecksumMismatch => context.output.report_event(Event::ChecksumMismatch),
            Self::UpstreamDivergence => context.output.report_event(Event::UpstreamDivergence),
        }
    }
}

/// What one incarnation has learned from its stream.
#[derive(Default)]
pub(crate) struct Delivery {
    /// The position of the last item. A new upstream starts earlier, and the repeated items are skipped.
    pub position: u64,
    /// See [`ClusterItem::PositionSum`].
    position_sum: u64,
    /// Whether an item has failed. A stopping daemon is polled further, and must not continue after that gap.
    pub has_failed: bool,
    pub groups: Groups,
    pub quorum: Option<QuorumState>,
    /// The list that the generation uses for quorum. It is this daemon's own until an item states another.
    pub hosts: HostList,
    /// When the generation last admitted a daemon, or adopted a list with a further host.
    pub host_added_at: Option<Time>,
    /// Until then no record is submitted, so the clients are not yet bound to this generation.
    pub has_seen_quorum: bool,
    /// See [`DepartureUpdate::Predecessor`].
    pub has_departing_predecessor: bool,
    /// See [`AdmissionState::presence_position`](crate::format::item::AdmissionState::presence_position).
    pub presence_position: Option<u64>,
    pub witnessed_hosts: WitnessedHosts,
    /// See [`ClusterItem::InheritedFailureDomain`]. It applies until the daemon reports another label.
    pub inherited_failure_domain: Option<String>,
    /// The removals without a graceful stop, which hand over no history.
    pub failure_count: u64,
    /// When an item has stated that the generation has ended.
    pub ended_at: Option<Time>,
    /// Present while `has_seen_quorum` waits for a new generation's ring to tolerate a failure.
    founding_deadline: Option<Time>,
    pub is_suspended: bool,
    pub settings: SettingsExchange,
    pub ring: Option<RingState>,
    pub followers: Vec<(String, SocketAddr)>,
    /// The last phase that the stream has imposed on this daemon.
    pub stop_phase: StopPhase,
    /// Whether the stream has had a [`ClusterItem::DrainReplays`].
    pub is_drain_requested: bool,
    /// See [`ClusterItem::Handover`].
    pub handover_progress: Option<u64>,
    pub readiness: Readiness,
    /// The longest lease of an election that the cluster allows.
    pub max_lease: std::time::Duration,
    pub large_groups: LargeGroups,
    /// The `local_count` of each [`ClusterItem::DensePrefix`].
    pub dense_prefixes: PrefixTable<u32>,
    safe_payloads: SafePayloads,
    /// See [`ClusterItem::TailPeers`].
    tail_peers: Vec<SocketAddr>,
    frame_buffer: Vec<u8>,
    /// Items that are acknowledged but not handled. One suspension can cause a million views here, and the safe messages
    /// of other daemons must not wait for those.
    deferred_items: ByteQueue,
    /// The highest position that has been in `deferred_items`.
    deferred_position: u64,
    /// Since when every poll has left complete items.
    backlog_since: Option<Time>,
    backlog_age: BacklogAge,
    bulk_share: BulkShare,
}

impl Delivery {
    pub fn new(hosts: HostList, proposal: SettingsProposal) -> Self {
        Self { hosts, settings: SettingsExchange::new(proposal), ..Self::default() }
    }

    pub fn has_quorum(&self) -> bool {
        self.quorum.as_ref().is_some_and(|quorum| quorum.has_quorum)
    }

    /// A generation that has lost its quorum can need the daemons of the one that it has replaced.
    pub fn can_announce_generation(&self) -> bool {
        self.has_quorum() || !self.witnessed_hosts.is_empty()
    }

    /// Whether the cluster has seen this incarnation consume an item or create a record, and this process has not.
    pub fn is_behind_watermark(&self, clients: &ClientTable, watermark: &Watermark) -> bool {
        watermark.consumed_position.get() > self.get_consumed_position()
            || !clients.origin.has_created_records(watermark)
    }

    pub fn get_consumed_position(&self) -> u64 {
        self.position.max(self.deferred_position)
    }

    /// Returns the position of the last item, if the clients have been given every event up to that.
    #[inline]
    pub fn find_complete_position(&self) -> Option<u64> {
        (!self.has_failed && !self.groups.has_state_views()).then_some(self.position)
    }

    /// Returns the id of the last safe payload.
    pub fn get_held_id(&self) -> u64 {
        self.safe_payloads.get_held_id()
    }

    /// Stores the payloads of `offer`, and returns the answer. A process that is behind its own past has none.
    pub fn handle_safe_offer(&mut self, offer: &SafeOffer, awaits_stream: bool) -> Option<SafeReceipt> {
        let consumed_position = self.get_consumed_position();
        if self.has_failed || offer.consumed_position > consumed_position {
            return None;
        }
        let held_id = self.safe_payloads.store_offer(offer)?;
        let accepts_payloads = !awaits_stream && self.safe_payloads.has_offer_capacity();
        let SafeOffer { incarnation, timestamp, .. } = *offer;
        Some(SafeReceipt { incarnation, timestamp, held_id, consumed_position, accepts_payloads })
    }

    /// Queues `frame`, which must not skip an item, for [`Self::consume_items`].
    pub fn defer_item(&mut self, frame: &[u8]) -> Result<(), Malformed> {
        self.deferred_position = self.deferred_position.max(Reader(split_frame(frame)?.1).read_u64()?);
        self.deferred_items.get_tail().extend_from_slice(frame);
        Ok(())
    }

    /// Moves the complete items in `uplink` to `deferred_items`, until their size has reached `max_bytes`.
    fn defer_items(&mut self, now: Time, uplink: &mut Channel, max_bytes: usize) -> Result<(), Malformed> {
        let mut offset = 0;
        while let Some(frame) = peek_frame(&uplink.receiver.get_readable()[offset..])
            && self.deferred_items.get_size() < MAX_DEFERRED_BYTES
            && offset < max_bytes
        {
            self.defer_item(frame)?;
            offset += frame.len();
        }
        uplink.consume(now, offset);
        Ok(())
    }

    /// Handles a bounded prefix of `items`, and returns its size.
    fn handle_items(
        &mut self,
        context: &mut Context,
        clients: &mut ClientTable,
        items: &[u8],
    ) -> Result<usize, ItemError> {
        let (mut offset, mut work) = (0, 0);
        self.prefetch_recipients(context, items);
        loop {
            let frame = peek_frame(&items[offset..]).filter(|_| !self.groups.has_state_views());
            if (frame.is_none() && !self.groups.has_state_views())
                || context.output.get_copy_backlog() == CopyBacklog::Full
            {
                return Ok(offset);
            } else if work >= MAX_WORK_PER_POLL {
                context.wake_now();
                return Ok(offset);
            }
            offset += frame.map_or(0, <[u8]>::len);
            work += ITEM_WORK
                + match frame {
                    Some(frame) => {
                        let delivery_count =
                            self.handle_item(context, clients, frame).inspect_err(|_| self.has_failed = true)?;
                        let item_work = (1 + delivery_count) * (1 + frame.len() / BYTES_PER_WORK_UNIT);
                        let is_release = split_frame(frame)?.0 == SAFE_RELEASE_ITEM;
                        let frame = if is_release { &self.frame_buffer } else { frame };
                        self.bulk_share.record_item(&self.large_groups, frame, ITEM_WORK + item_work);
                        self.groups.prefix_load.record_item(ITEM_WORK + item_work);
                        item_work + self.groups.take_prefix_work()
                    }
                    None => self.groups.deliver_state_view(context.output, clients, &mut self.frame_buffer)?,
                };
        }
    }

    /// Handles the complete items in `uplink`. After an error, the incarnation cannot continue without a gap.
    pub fn consume_items(
        &mut self,
        context: &mut Context,
        clients: &mut ClientTable,
        uplink: &mut Channel,
        is_uplink_local: bool,
    ) -> Result<(), ItemError> {
        if self.has_failed {
            return Ok(());
        }
        if self.groups.has_state_views() {
            self.defer_items(context.now, uplink, usize::MAX)?;
        }
        if self.deferred_items.get_size() == 0 {
            let handled_bytes = self.handle_items(context, clients, uplink.receiver.get_readable())?;
            uplink.consume(context.now, handled_bytes);
            self.backlog_age.record_poll(context.now, handled_bytes, uplink.receiver.get_readable().len());
        } else {
            let mut items = std::mem::take(&mut self.deferred_items);
            let handled_bytes = self.handle_items(context, clients, items.get_bytes())?;
            items.discard(handled_bytes);
            if items.get_size() == 0 {
                context.wake_now();
            } else {
                self.deferred_items = items;
                // The deferred items are already acknowledged, so only further ones show progress and prevent a removal.
                if self.is_suspended {
                    self.defer_items(context.now, uplink, handled_bytes)?;
                }
            }
        }
        uplink.watermark.raise_consumed_position(self.get_consumed_position());
        clients.submit_due_requests(context);
        self.backlog_since =
            peek_frame(uplink.receiver.get_readable()).map(|_| self.backlog_since.unwrap_or(context.now));
        let is_late = self
            .backlog_since
            .is_some_and(|since| context.now - since > context.get_duration(Timeouts::MAX_DELIVERY_BACKLOG_AGE));
        let has_copy_backlog = context.output.get_copy_backlog() != CopyBacklog::Low;
        if has_copy_backlog {
            // The caller polls again only while it has copies left.
            context.wake_at(context.now + context.get_duration(Timeouts::COPY_BACKLOG_POLL_INTERVAL));
        }
        if self.backlog_since.is_none() && !has_copy_backlog {
            self.bulk_share = BulkShare::default();
        }
        // A suspended daemon has the backlog of its absence.
        let is_backlog_old = self.backlog_age.age >= context.get_duration(Timeouts::MAX_PREFIX_LAG);
        self.groups.prefix_load.record_backlog(
            context,
            self.backlog_since.is_some() && !self.is_suspended,
            is_backlog_old,
        );
        self.groups.prefix_load.evict_subscribers(context, uplink.is_falling_behind);
        // Without followers, a ring member receives every message whatever its prefixes.
        let has_full_log = is_uplink_local && self.followers.is_empty();
        let state = match () {
            _ if self.groups.prefix_load.is_dominant() && !has_full_log => DeliveryState::ForPrefixes,
            _ if !is_late && !has_copy_backlog => DeliveryState::Current,
            _ if self.bulk_share.is_bulk_the_cause() => DeliveryState::BehindWithBulk,
            _ => DeliveryState::Behind,
        };
        uplink.set_delivery_state(context.now, state);
        Ok(())
    }

    /// A founder's crash ends its generation. Until the ring has grown, the other daemons therefore submit nothing, so
    /// that their clients can continue in the next one. A new generation orders nothing before the deadline anyway.
    /// `contact_at` is when the ring was last known to work.
    pub fn poll_founding(&mut self, context: &Context, contact_at: Time) {
        let min_count = MIN_FAULT_TOLERANT_COUNT.min(context.config.settings.ring_size);
        let has_grown = self.ring.as_ref().is_some_and(|ring| ring.members.len() >= min_count);
        if self.founding_deadline.take_if(|deadline| has_grown || contact_at >= *deadline).is_some() {
            self.has_seen_quorum |= self.has_quorum();
        }
    }

    fn prefetch_recipients(&self, context: &mut Context, items: &[u8]) {
        let mut names = SmallVec::<[_; MAX_PREFETCH_COUNT]>::new();
        let mut safe_bodies = self.safe_payloads.iterate_bodies();
        for (item_type, body) in iterate_frames(items).take(2 * MAX_PREFETCH_COUNT) {
            let fields = body.get(size_of::<u64>()..).unwrap_or_default();
            let message = match item_type {
                MESSAGE_FRAME => Some(fields),
                SAFE_RELEASE_ITEM => Reader(fields)
                    .read_u64()
                    .ok()
                    .and_then(|id| safe_bodies.find(|&(stored_id, _)| stored_id >= id))
                    .map(|(_, body)| body),
                _ => None,
            };
            if let Some(route) = message.and_then(|message| Route::decode(message).ok()) {
                names.extend(route.iterate_names().take(MAX_PREFETCH_COUNT - names.len()));
            }
        }
        if names.len() > 1 {
            self.groups.prefetch_recipients(context.output, &names);
        }
    }

    /// Returns the number of deliveries.
    #[inline]
    fn handle_item(
        &mut self,
        context: &mut Context,
        clients: &mut ClientTable,
        frame: &[u8],
    ) -> Result<usize, ItemError> {
        let ItemFrame { item_type, position, body, checksum } =
            ItemFrame::decode(frame).map_err(|Malformed| ItemError::ChecksumMismatch)?;
        let mut reader = Reader(body);
        if position <= self.position {
            return Ok(0);
        }
        (self.position, clients.position, clients.origin.position) = (position, position, position);
        let previous_sum = self.position_sum;
        self.position_sum = previous_sum.wrapping_add(checksum);
        self.has_seen_quorum |= matches!(item_type, MESSAGE_FRAME | SAFE_RELEASE_ITEM);
        match item_type {
            MESSAGE_FRAME => {
                write_verified_message(position, reader.0, &mut self.frame_buffer)?;
                return Ok(self.groups.deliver_message(context.output, clients, &self.frame_buffer, true)?);
            }
            VIEW_FRAME => {
                let daemon_count = self.groups.count_daemons();
                write_event(VIEW_FRAME, position, body, &mut self.frame_buffer);
                let recipient_count = self.groups.deliver_view(context.output, clients, &self.frame_buffer)?;
                if self.groups.count_daemons() > daemon_count {
                    self.host_added_at = Some(context.now);
                    // Its resuming clients resend without a report of their delay.
                    self.groups.prefix_load.record_send_delay(context.now, context.get_absence_limit() / 2);
                }
                return Ok(recipient_count);
            }
            SAFE_RELEASE_ITEM | CLAIM_RELEASE_ITEM => {
                let body = self.safe_payloads.release_payload(reader.read_u64()?)?;
                write_verified_message(position, body, &mut self.frame_buffer)?;
                let confirms_request = item_type == SAFE_RELEASE_ITEM;
                let recipient_count =
                    self.groups.deliver_message(context.output, clients, &self.frame_buffer, confirms_request)?;
                return Ok((1 + recipient_count) * (1 + self.frame_buffer.len() / BYTES_PER_WORK_UNIT));
            }
            SAFE_PAYLOAD_ITEM => self.safe_payloads.store_payload(reader.read_u64()?, reader.read_u64()?, reader.0),
            ORDERED_ITEM => clients.confirm_request(context.output, reader.read_u64()?),
            JOIN_REFUSED_ITEM => clients.refuse_join(context, reader.read_u64()?, reader.read_text("group name")?),
            CONNECTION_ITEM => {
                let connection_id = reader.read_u64()?;
                self.handle_connection_item(context.output, clients, connection_id, postcard::from_bytes(reader.0)?)
            }
            MEMBER_LIST_ITEM => {
                let index = reader.read_u64()? as u32;
                self.safe_payloads.record_release(reader.read_u64()?);
                self.groups.insert_group(index, reader.read_name("group name")?, reader.0)
            }
            CLUSTER_ITEM => {
                let item = decode_versioned(reader.0, context.config.tuning.supported_versions)?;
                if matches!(item, ClusterItem::PositionSum(sum) if sum != previous_sum) {
                    return Err(ItemError::UpstreamDivergence);
                }
                self.handle_cluster_item(context, clients, item)
            }
            _ => return Err(ItemError::Malformed),
        }
        Ok(0)
    }

    fn handle_cluster_item(&mut self, context: &mut Context, clients: &mut ClientTable, item: ClusterItem) {
        match item {
            ClusterItem::Admission(state) => self.presence_position = Some(state.presence_position),
            ClusterItem::InheritedFailureDomain(label) => self.inherited_failure_domain = Some(label),
            ClusterItem::WitnessedHosts(indexes) => {
                self.witnessed_hosts.add_hosts(&self.hosts, &context.config.name, &indexes)
            }
            ClusterItem::Quorum(quorum) => {
                self.ended_at = self.ended_at.or(quorum.has_ended.then_some(context.now));
                if quorum.has_quorum != self.has_quorum() && self.stop_phase != StopPhase::Closing {
                    context.output.report_event(Event::QuorumChange { has_quorum: quorum.has_quorum });
                    clients.origin.restart_submission();
                }
                if self.quorum.as_ref().is_some_and(|previous| previous.hosts_digest != quorum.hosts_digest) {
                    context.output.report_event(Event::HostListChange { host_count: quorum.host_count });
                }
                self.has_seen_quorum |= quorum.has_quorum && self.ring.is_some() && self.founding_deadline.is_none();
                clients.needs_confirmation_round = quorum.needs_confirmation_round;
                self.quorum = Some(quorum);
            }
            ClusterItem::Settings(state) => self.settings.handle_state(context, state),
            ClusterItem::ProposalOrdered => self.settings.is_unconfirmed = false,
            ClusterItem::Readiness(readiness) => self.readiness = readiness,
            ClusterItem::Hosts(hosts) => {
                if self.groups.iterate_daemons().any(|(name, _)| hosts.contains(name) && !self.hosts.contains(name)) {
                    self.host_added_at = Some(context.now);
                }
                self.hosts = hosts;
            }
            ClusterItem::Ring(ring) => {
                if let Some(previous) = &self.ring {
                    let (added, removed) = (list_other_names(&ring, previous), list_other_names(previous, &ring));
                    context.counters.reformation_count += 1;
                    context.output.report_event(Event::Reformation {
                        ring_epoch: ring.epoch.into(),
                        reason: ring.reason,
                        added,
                        removed,
                    });
                } else if ring.reason == ReformationReason::Founding
                    && self.hosts.len() >= MIN_FAULT_TOLERANT_COUNT
                    && !context.config.tuning.is_leaf_only
                {
                    self.founding_deadline = Some(context.now + context.get_duration(Timeouts::FOUNDING_HOLD));
                }
                self.ring = Some(ring);
                // An admission states the quorum before the ring.
                self.has_seen_quorum |= self.has_quorum() && self.founding_deadline.is_none();
            }
            ClusterItem::LargeGroup { name, size } => _ = self.large_groups.set_size(&name, size),
            ClusterItem::DensePrefix { prefix, local_count } => self.dense_prefixes.update_value(&prefix, |count| {
                *count = local_count;
                local_count > 0
            }),
            ClusterItem::Elections { highest_token, max_lease } => {
                clients.highest_token = clients.highest_token.max(highest_token);
                context.output.record_fencing_token(clients.highest_token);
                self.max_lease = max_lease;
            }
            ClusterItem::ClockQuery => {
                let wall_clock_us = context.output.read_wall_clock_us();
                clients.origin.push_record(RecordType::ClockReading, &[&wall_clock_us.to_le_bytes()]);
                context.wake_now();
            }
            ClusterItem::ClockSkew { behind, ahead, wait_s } => {
                context.output.report_event(Event::ClockSkew { behind, ahead, wait_s });
            }
            ClusterItem::LongerLease { connection_id, body } => {
                if let Some(client) = clients.find_connection(connection_id).and_then(|connection| connection.client) {
                    write_event(MESSAGE_FRAME, self.position, &body, &mut self.frame_buffer);
                    clients.subscribers.deliver_event(context.output, client, &self.frame_buffer);
                }
            }
            ClusterItem::Followers(followers) => {
                clients.origin.retained.is_enabled |= !followers.is_empty();
                self.followers = followers;
            }
            ClusterItem::MembershipChange(change) => self.safe_payloads.apply_change(change, self.is_suspended),
            ClusterItem::TailProposal(cut) => clients.tail.handle_proposal(cut),
            ClusterItem::TailCommit(cut) => clients.tail.handle_commit(context.output, cut),
            ClusterItem::TailPeers(addresses) => self.tail_peers = addresses,
            ClusterItem::MemberStateChange(change) => self.groups.begin_state_views(change),
            ClusterItem::SendDelay { daemon, delay_ms } => {
                let delay = std::time::Duration::from_millis(delay_ms.into());
                self.groups.prefix_load.record_send_delay(context.now, delay);
                context.output.report_send_delay(&daemon, delay)
            }
            ClusterItem::PositionSum(_) => {}
            ClusterItem::RoundStart => clients.round_count += 1,
            ClusterItem::RoundEnd(position) => clients.end_confirmation_round(context.output, position),
            ClusterItem::Departure(DepartureUpdate::Incomplete(ids)) => clients.begin_departures(&ids),
            ClusterItem::Departure(DepartureUpdate::Complete(ids)) => clients.end_departures(&ids),
            ClusterItem::Departure(DepartureUpdate::Predecessor { is_departing }) => {
                self.has_departing_predecessor = is_departing
            }
            ClusterItem::Handover(progress) => self.handover_progress = progress,
            ClusterItem::Acknowledged(position) => clients.release_confirmations(context.output, position),
            ClusterItem::StopCluster => self.stop_phase = StopPhase::Draining,
            ClusterItem::DrainReplays => self.is_drain_requested = true,
            ClusterItem::StopBarrier => {
                self.stop_phase = StopPhase::Closing;
                for (client, connection_id) in Vec::from_iter(clients.iterate_clients()) {
                    clients.subscribers.report_progress(context.output, client, self.position);
                    let reason = clients.subscribers.select_notice(client, NoticeReason::DaemonStopped);
                    clients.detach_client(client);
                    self.groups.close_connection(connection_id);
                    context.output.end_client(client, reason);
                }
            }
            ClusterItem::Event(event) => {
                if let Event::Suspension { daemon, .. } | Event::Resumption { daemon } = &event
                    && *daemon == context.config.name
                {
                    self.is_suspended = matches!(event, Event::Suspension { .. });
                }
                self.failure_count +=
                    u64::from(matches!(event, Event::Removal { reason, .. } if reason != RemovalReason::GracefulStop));
                context.counters.suspension_count += u64::from(matches!(event, Event::Suspension { .. }));
                context.output.report_event(event);
            }
        }
    }
}

/// Replaces `frame` with the clients' frame of the message with `body`, and verifies that copy.
#[inline]
fn write_verified_message(position: u64, body: &[u8], frame: &mut Vec<u8>) -> Result<(), ItemError> {
    let (message, checksum) = split_message_checksum(body)?;
    write_event(MESSAGE_FRAME, position, message, frame);
    if compute_message_checksum(&[&frame[frame.len() - message.len()..]]) != *checksum {
        return Err(ItemError::ChecksumMismatch);
    }
    Ok(())
}

/// Lists the members of `ring` that `other` lacks.
fn list_other_names(ring: &RingState, other: &RingState) -> Vec<String> {
    let other_names: hashbrown::HashSet<_> = other.members.iter().map(|(name, _)| name).collect();
    ring.members.iter().map(|(name, _)| name).filter(|name| !other_names.contains(name)).cloned().collect()
}
