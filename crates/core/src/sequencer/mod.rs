//! The deterministic state machine that every ring member runs on the committed log.
//!
//! It turns records into items, each with a position and a set of destination daemons. It reads no clock, and never
//! iterates over a hash map where the order matters.

mod descriptors;
mod elections;
mod export;
mod groups;
mod integrity;
mod leaves;
mod membership;
mod outcomes;
mod prefetch;
mod roles;
mod safe;
mod send_delays;
mod snapshot;
mod subscriptions;
mod tail;

use std::collections::VecDeque;
use std::net::SocketAddr;

use bytes::Bytes;
use hashbrown::HashMap;
use ordercast_wire::Reader;
use ordercast_wire::event::{MESSAGE_FRAME, ViewCause};
use ordercast_wire::frame::{HEADER_BYTES, peek_frame, split_frame};

use crate::base::daemon_set::{DaemonSet, Slot};
use crate::base::digest::Digest;
use crate::format::datagram::Malformed;
use crate::format::group_table::GroupTable;
use crate::format::host_list::HostList;
use crate::format::item::{CLUSTER_ITEM, ClusterItem, HostListUsers, ORDERED_ITEM, RingState, SAFE_RELEASE_ITEM};
use crate::format::item_index::ItemIndex;
use crate::format::readiness::Readiness;
use crate::format::record::{ControlRecord, RecordType, StateChange, read_checksums, split_origin_record};
use crate::format::routing::{Route, split_member};
use crate::format::status::{ReformationReason, RemovalReason};
use crate::format::version::append_versioned;
pub use elections::MAX_CLOCK_TOKEN;
use export::Export;
pub(crate) use groups::departures::DEPARTURE_STEP_INTERVAL;
use groups::departures::Departures;
pub(crate) use groups::fan_out::JoinRun;
pub(crate) use groups::large_groups::{DENSE_MEMBER_COUNT, LargeGroups, WIDE_MEMBER_COUNT};
pub(crate) use groups::{ConnectionKey, Group};
use groups::{Connections, GroupIndexes};
pub use integrity::corruption::Corruption;
use integrity::divergence::Checkpoints;
pub(crate) use integrity::divergence::Divergence;
pub(crate) use leaves::Leaves;
use membership::confirmation_rounds::ConfirmationRounds;
use membership::continuity::Continuity;
pub(crate) use membership::daemons::Daemon;
use membership::daemons::Removal;
pub(crate) use membership::quorum::NonVotingMembers;
pub(crate) use membership::settings::GenerationSettings;
use membership::stops::Stops;
use outcomes::Outcomes;
pub(crate) use roles::holders::Columns;
#[cfg(test)]
pub(crate) use roles::holders::HolderDomains;
pub(crate) use roles::label_counts::LabelCounts;
pub(crate) use roles::replicas::Feed;
use roles::replicas::Replicas;
pub(crate) use roles::spread::{HostOrder, Spread, SpreadState};
use safe::SafeMessages;
#[cfg(test)]
pub(crate) use safe::WaitingRecord;
use subscriptions::Subscriptions;
pub(crate) use tail::TailDecision;

/// A change that the ring member must act on, beyond forwarding items.
pub(crate) enum Change {
    /// The daemon has a new attachment.
    Attached(Slot),
    /// The daemon was suspended, or taken off the ring for a fault.
    Demoted {
        slot: Slot,
        is_slow: bool,
    },
    Removed {
        slot: Slot,
        incarnation: u64,
        address: SocketAddr,
    },
    RingChanged,
    /// The replicas, their feeds or the order of the holders.
    ReplicasChanged,
}

/// What the sequencer has produced since the ring member last took it.
#[derive(Default)]
pub(crate) struct Effects {
    pub items: ItemIndex,
    /// The position and the body of each message among `items` whose payload is in the log.
    pub inline_messages: Vec<(u64, Bytes)>,
    pub changes: Vec<Change>,
    /// The daemons that count for quorum from now on, each with whether only a resumption is the cause.
    pub new_voters: Vec<(Slot, bool)>,
    /// The daemons whose proposal a [`ControlRecord::RaiseTimeout`] has replaced.
    pub raised_slots: Vec<Slot>,
}

/// `snapshot.rs` defines its encoding, and that of [`Daemon`].
pub(crate) struct Sequencer {
    pub generation: u64,
    /// The position of the last item.
    pub position: u64,
    /// That of the last message.
    pub last_message_position: u64,
    pub settings: GenerationSettings,
    pub hosts: HostList,
    /// The founder's `previous_hosts`, until the generation has shown that no other can have a majority of that list.
    pub previous_hosts: Option<HostList>,
    host_list_users: Vec<HostListUsers>,
    pub has_quorum: bool,
    continuity: Continuity,
    /// The active daemons that count for quorum.
    pub voter_count: usize,
    pub non_voting_members: NonVotingMembers,
    readiness: Readiness,
    pub ring: RingState,
    /// The incarnations of `ring.members`.
    ring_members: Vec<u64>,
    daemons: Vec<Option<Daemon>>,
    slots_by_incarnation: HashMap<u64, Slot>,
    slots_by_name: HashMap<String, Slot>,
    all_daemons: DaemonSet,
    pub suspended_daemons: DaemonSet,
    /// Those of them that answer their upstreams, and are suspended only because a payload is or was missing.
    pub waiting_daemons: DaemonSet,
    /// For each slot, the position that its daemon has acknowledged, or `u64::MAX` if it is empty.
    pub acked_positions: Vec<u64>,
    /// For each slot, the value of the next [`ClusterItem::PositionSum`].
    position_sums: Vec<u64>,
    /// The lowest position that an active daemon has acknowledged.
    pub acked_floor: u64,
    /// That of the last cluster item that no ordinary request causes. Its acknowledgements can complete a change.
    pub change_position: u64,
    /// The number of the last attachment or feed.
    pub attachment_count: u64,
    pub replicas: Replicas,
    /// Whether the followers have changed within the present record.
    is_topology_stale: bool,
    /// The recently removed daemons, oldest first.
    removals: VecDeque<Removal>,
    /// The position of the latest removal that `removals` no longer lists.
    forgotten_removal_position: u64,
    /// A snapshot has them separately; see [`Export`].
    groups: GroupTable<Group>,
    /// A learner derives them from the groups.
    connections: Connections,
    group_indexes: GroupIndexes,
    departures: Departures,
    /// The slots whose members count as suspended. A removed daemon stays in it until its slot is reused.
    suspended_member_slots: DaemonSet,
    /// The cost of all memberships in `groups`.
    pub group_table_bytes: u64,
    /// The wrapping sum of the checksums of `groups`.
    group_table_checksum: u32,
    /// Whether an export has found a group that differs from its checksum.
    has_corrupt_group: bool,
    export: Option<Export>,
    large_groups: LargeGroups,
    subscriptions: Subscriptions,
    outcomes: Outcomes,
    leaves: Leaves,
    pub safe: SafeMessages,
    tail_decision: TailDecision,
    pub confirmation_rounds: ConfirmationRounds,
    pub stops: Stops,
    pub digest: Digest,
    pub checkpoints: Checkpoints,
    pub effects: Effects,
}

impl Sequencer {
    pub fn new(generation: u64, position: u64, hosts: HostList) -> Self {
        Self {
            generation,
            position,
            last_message_position: position,
            settings: GenerationSettings::default(),
            hosts,
            previous_hosts: None,
            host_list_users: Vec::new(),
            has_quorum: false,
            continuity: Continuity::default(),
            voter_count: 0,
            non_voting_members: NonVotingMembers::default(),
            readiness: Readiness::default(),
            ring: RingState { epoch: 0, reason: ReformationReason::Founding, members: Vec::new() },
            ring_members: Vec::new(),
            daemons: Vec::new(),
            slots_by_incarnation: HashMap::new(),
            slots_by_name: HashMap::new(),
            all_daemons: DaemonSet::default(),
            suspended_daemons: DaemonSet::default(),
            waiting_daemons: DaemonSet::default(),
            acked_positions: Vec::new(),
            position_sums: Vec::new(),
            acked_floor: position,
            change_position: position,
            attachment_count: 0,
            replicas: Replicas::default(),
            is_topology_stale: false,
            removals: VecDeque::new(),
            forgotten_removal_position: 0,
            groups: GroupTable::default(),
            connections: Connections::new(),
            group_indexes: GroupIndexes::default(),
            departures: Departures::default(),
            suspended_member_slots: DaemonSet::default(),
            group_table_bytes: 0,
            group_table_checksum: 0,
            has_corrupt_group: false,
            export: None,
            large_groups: LargeGroups::default(),
            subscriptions: Subscriptions::default(),
            outcomes: Outcomes::default(),
            leaves: Leaves::default(),
            safe: SafeMessages::default(),
            tail_decision: TailDecision::Idle,
            confirmation_rounds: ConfirmationRounds::default(),
            stops: Stops::default(),
            digest: Digest::default(),
            checkpoints: Checkpoints::default(),
            effects: Effects::default(),
        }
    }

    /// Applies the record at `offset` in `entry`, or several of descriptors, and returns their size. Every member skips a
    /// malformed one alike.
    pub fn apply_record(&mut self, entry: &Bytes, offset: usize) -> (usize, Result<(), Malformed>) {
        let (byte_count, result) = match peek_frame(&entry[offset..]) {
            Some(record) if record.get(HEADER_BYTES - 1) == Some(&(RecordType::Descriptors as u8)) => {
                self.apply_descriptor_records(&entry[offset..])
            }
            Some(record) => (record.len(), self.dispatch_record(entry, record)),
            None => (entry.len() - offset, Err(Malformed)),
        };
        if offset + byte_count == entry.len() {
            self.advance_confirmation_rounds();
        }
        self.record_new_items();
        (byte_count, result)
    }

    fn dispatch_record(&mut self, entry: &Bytes, frame: &[u8]) -> Result<(), Malformed> {
        let (record_type, record) = split_frame(frame)?;
        let record_type = RecordType::decode(record_type)?;
        if record_type == RecordType::Control {
            self.apply_control(postcard::from_bytes(record)?);
            return Ok(());
        }
        let (incarnation, origin_seq, body) = split_origin_record(record)?;
        let Some(origin) = self.find_slot(incarnation).filter(|_| self.has_quorum) else { return Ok(()) };
        let daemon = self.get_daemon_mut(origin);
        // This drops duplicates, and records behind one that was lost with an epoch. The upstream submits those again.
        let checksums = read_checksums(frame)?;
        if origin_seq != daemon.next_origin_seq || checksums.previous != daemon.origin_checksum {
            return Ok(());
        }
        daemon.origin_checksum = checksums.current.get();
        daemon.next_origin_seq = origin_seq.wrapping_add(1);
        if record_type.is_fragment() {
            daemon.partial_start.get_or_insert((origin_seq, checksums.previous.get()));
            daemon.partial_body.extend_from_slice(body);
            return Ok(());
        }
        let body = if daemon.partial_start.take().is_none() {
            entry.slice_ref(body)
        } else {
            daemon.partial_body.extend_from_slice(body);
            std::mem::take(&mut daemon.partial_body).into()
        };
        match record_type {
            RecordType::StopCluster => self.stop_cluster(),
            RecordType::Disconnect => self.remove_connections(origin, &body)?,
            RecordType::SettingsProposal => self.propose_settings(origin, postcard::from_bytes(&body)?),
            RecordType::SendDelay => self.set_send_delay(origin, Reader(&body).read_u32()?),
            RecordType::ClockReading => self.record_clock_reading(origin, Reader(&body).read_u64()?),
            RecordType::HostList => self.propose_hosts(origin, postcard::from_bytes(&body)?),
            _ => self.apply_client_record(origin, record_type, body)?,
        }
        Ok(())
    }

    pub fn apply_control(&mut self, record: ControlRecord) {
        match record {
            ControlRecord::Admit(identity) => self.admit_daemon(identity),
            ControlRecord::Acknowledge(positions) => self.record_acks(&positions),
            ControlRecord::AcknowledgeFloor(floor) => {
                self.record_acks(&Vec::from_iter(floor.iterate_acks().map(|(slot, each)| (slot, each, each))))
            }
            ControlRecord::AcknowledgePayloads(slot, id) => self.record_held_payloads(slot, id),
            ControlRecord::ChangeState(change, attachments) => {
                let is_for_active = matches!(change, StateChange::Suspend(_) | StateChange::Demote(_));
                let slots = attachments
                    .into_iter()
                    .filter(|&attachment| self.is_current(attachment))
                    .map(|attachment| attachment.slot);
                let slots = slots.filter(|&slot| is_for_active || self.suspended_daemons.contains(slot)).collect();
                match change {
                    StateChange::Remove(RemovalReason::PayloadLost) => self.remove_waiting_daemons(&slots),
                    _ => self.change_state(change, &slots),
                }
            }
            ControlRecord::Reattach(attachment, upstream) if self.is_current(attachment) => {
                self.reattach_daemon(attachment.slot, upstream)
            }
            ControlRecord::AddFollowers(attachments) => self.add_followers(&attachments),
            ControlRecord::SetWeakFollowers(slots) => self.set_weak_followers(slots),
            ControlRecord::RelieveFollowers(attachments) => self.relieve_followers(&attachments),
            ControlRecord::RingChange(change) => self.change_ring(change),
            ControlRecord::Checkpoint(number) => self.add_checkpoint(number),
            ControlRecord::ReportDigest(report) => self.compare_digest(report),
            ControlRecord::SettleSpread { host_count } => self.settle_spread(host_count),
            ControlRecord::DecayFailureCounts => self.decay_failure_counts(),
            ControlRecord::ExpireLeases { removal_number, elapsed } => {
                self.safe.elections.leases.expire_leases(removal_number, elapsed)
            }
            ControlRecord::ContinueDepartures => self.continue_departures(),
            ControlRecord::ProposeTail => self.propose_tail(),
            ControlRecord::ReportHandover(report) => self.record_handover_report(report),
            ControlRecord::ReportStop(report) => self.record_stop_report(report),
            ControlRecord::AdvanceStops(step) => self.advance_stops(step),
            ControlRecord::ReportRoundReplies(position, slots) => {
                self.confirmation_rounds.record_replies(position, &slots)
            }
            ControlRecord::ExpediteRounds => self.confirmation_rounds.demand_count += 1,
            ControlRecord::RaiseTimeout(raise) => self.raise_timeout(raise),
            ControlRecord::EndGeneration => self.end_generation(),
            _ => {}
        }
        if !self.stops.is_empty() {
            self.remove_closed_daemons();
        }
        self.release_safe_messages();
        self.commit_tail_if_accepted();
        self.complete_settings_change();
        self.record_new_items();
    }

    /// Orders a connection's record now, unless it is safe or must wait behind a safe message of that connection.
    fn apply_client_record(&mut self, origin: Slot, record_type: RecordType, body: Bytes) -> Result<(), Malformed> {
        let (connection_id, _) = split_member(&body)?;
        if record_type == RecordType::Claim {
            self.check_claim(origin, &body);
        }
        let record_type = match record_type {
            RecordType::Claim if self.safe.has_waiting_records(origin, connection_id) => RecordType::Message,
            RecordType::Claim => {
                self.defer_claim(origin, connection_id, body);
                return Ok(());
            }
            _ => record_type,
        };
        let is_safe = record_type == RecordType::Message && Route::decode(&body)?.is_safe;
        if is_safe || self.safe.has_waiting_records(origin, connection_id) {
            self.defer_record(origin, connection_id, record_type, body, is_safe);
            return Ok(());
        }
        self.order_record(origin, record_type, body, None)
    }

    /// Gives a connection's record its position. `safe_id` identifies the payload that the daemons already hold.
    fn order_record(
        &mut self,
        origin: Slot,
        record_type: RecordType,
        body: Bytes,
        safe_id: Option<u64>,
    ) -> Result<(), Malformed> {
        let (connection_id, mut reader) = split_member(&body)?;
        let encoded_member = &body[..body.len() - reader.0.len()];
        if record_type != RecordType::Connection
            || self.apply_connection_record((origin, connection_id), encoded_member, reader.0)?
        {
            self.confirmation_rounds.record_request(origin);
            self.outcomes.count_request(connection_id);
        }
        match record_type {
            RecordType::Connection => {}
            RecordType::Message => {
                let destinations = self.route_message(Route::decode(&body)?);
                // A message that reaches its origin also confirms the request.
                let reaches_origin = destinations.contains(origin);
                self.announce_inline_message(&body);
                match safe_id {
                    Some(safe_id) => self.emit_item(SAFE_RELEASE_ITEM, &[safe_id], Bytes::new(), destinations),
                    None => self.emit_item(MESSAGE_FRAME, &[], body, destinations),
                }
                if reaches_origin {
                    return Ok(());
                }
            }
            RecordType::Join => self.apply_join(origin, connection_id, encoded_member, reader)?,
            RecordType::Leave => {
                let name = reader.read_name("group name")?;
                self.safe.discard_claims(origin, connection_id, name);
                self.safe.elections.leases.remove_members(name, ViewCause::Leave, |key| key == (origin, connection_id));
                if let Ok(leave_id) = reader.read_u64() {
                    self.record_leave(leave_id);
                }
                self.leave_group(origin, connection_id, name);
            }
            _ => return Err(Malformed),
        }
        self.emit_item(ORDERED_ITEM, &[connection_id], Bytes::new(), DaemonSet::from_slot(origin));
        Ok(())
    }

    /// Precedes the item that gives the message with `body` its position.
    #[inline]
    fn announce_inline_message(&mut self, body: &Bytes) {
        self.last_message_position = self.position + 1;
        self.effects.inline_messages.push((self.last_message_position, body.clone()));
    }

    #[inline]
    fn emit_item(&mut self, item_type: u8, fields: &[u64], body: Bytes, destinations: DaemonSet) {
        self.position += 1;
        self.effects.items.push_frame(self.position, destinations, item_type, fields, body);
    }

    /// Emits to the daemon in `slot`, or else to every daemon.
    fn emit_cluster_item(&mut self, item: ClusterItem, slot: Option<Slot>) {
        self.emit_cluster_item_to(item, slot.map_or_else(|| self.all_daemons.clone(), DaemonSet::from_slot));
    }

    fn emit_cluster_item_to(&mut self, item: ClusterItem, destinations: DaemonSet) {
        let mut body = Vec::new();
        append_versioned(&mut body, self.get_settings().protocol_version, &item);
        self.emit_item(CLUSTER_ITEM, &[], body.into(), destinations);
        if !matches!(item, ClusterItem::RoundStart | ClusterItem::RoundEnd(_) | ClusterItem::Acknowledged(_)) {
            self.change_position = self.position;
        }
    }
}
