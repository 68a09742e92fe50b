//! Safe messages: the payload goes to every daemon at once, and the message takes its position when all active daemons
//! have acknowledged that. Only later records of the same connection wait behind it.
//!
//! A release also waits until they have acknowledged the last suspension, resumption or removal. The survivors of a lost
//! ring then know who holds each released message, which their [tail](crate::format::tail) needs.
//!
//! A silent daemon gets only the payloads for its own groups, so that it is not removed for the others. Invariant: each
//! daemon has been sent every unreleased payload before the change that makes it active, and before a join that makes it
//! a recipient.
//!
//! Nothing waits behind a claim, because its connection's renewals in other elections would expire there.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use bytes::Bytes;
use hashbrown::{HashMap, HashSet};
use ordercast_wire::lease::GROUP_SUFFIX;
use serde::{Deserialize, Serialize};

use super::Sequencer;
use super::elections::Elections;
use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::descriptor::{PayloadId, PayloadRef};
use crate::format::item::{CLAIM_RELEASE_ITEM, ClusterItem, ORDERED_ITEM, SAFE_PAYLOAD_ITEM};
use crate::format::messages::safe_offer::{SafeOffer, SafeReceipt};
use crate::format::record::{ControlRecord, RecordType};
use crate::format::routing::Route;
use crate::format::tail::{ActiveHosts, MembershipChange, SafePrefix, TAIL_EXCHANGE_VERSION};

#[derive(Serialize, Deserialize)]
struct UnreleasedMessage {
    /// The position of the payload's first item.
    id: u64,
    /// The position that every active daemon must acknowledge. It is later than `id` after an admission or a change.
    required_position: u64,
    origin: Slot,
    connection_id: u64,
    body: Bytes,
    /// The suspended daemons that have not been sent the payload.
    skipped_daemons: DaemonSet,
    /// Whether it is a claim without an entry in `waiting_records`. Its request is then already confirmed.
    is_detached: bool,
}

/// A connection's record behind one of its safe messages.
#[derive(Serialize, Deserialize)]
pub(crate) enum WaitingRecord {
    Inline(RecordType, Bytes),
    /// With the message's group names.
    Descriptor(PayloadRef, Bytes),
}

/// Each origin's send buffer bounds its share of these queues.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SafeMessages {
    /// Ascending in both `id` and `required_position`.
    unreleased: VecDeque<UnreleasedMessage>,
    /// For each connection and each of its unreleased messages, the records up to its next one.
    waiting_records: HashMap<(Slot, u64), VecDeque<Vec<WaitingRecord>>>,
    /// The payloads of the waiting descriptors.
    waiting_payloads: HashSet<PayloadId>,
    /// The position and the origin of each released message that some active daemon has not acknowledged. Ascending.
    unacknowledged: VecDeque<(u64, Slot)>,
    /// What follows from the claims among the safe messages.
    pub(super) elections: Elections,
    /// The position of the last [`MembershipChange`].
    change_position: u64,
    /// Whether that has stated a quorum.
    has_stated_quorum: bool,
    /// Ends with the last release.
    released: SafePrefix,
    /// The last payload of each daemon that holds more than its stream has acknowledged. It is empty before protocol
    /// version 9, whose snapshot has it.
    #[serde(skip)]
    pub(super) held_ids: BTreeMap<Slot, u64>,
}

/// The release of a claim implies that every active daemon has consumed the earlier item with its fencing token.
fn may_be_claim(body: &[u8]) -> bool {
    Route::decode(body).is_ok_and(|route| route.iterate_names().any(|name| name.ends_with(GROUP_SUFFIX.as_bytes())))
}

fn has_group(body: &[u8], group: &str) -> bool {
    Route::decode(body).is_ok_and(|route| route.iterate_names().any(|name| name == group.as_bytes()))
}

impl SafeMessages {
    #[inline]
    pub(super) fn has_waiting_records(&self, origin: Slot, connection_id: u64) -> bool {
        self.waiting_records.contains_key(&(origin, connection_id))
    }

    pub fn get_released_id(&self) -> u64 {
        self.released.id
    }

    /// Returns the id of the last unreleased message.
    pub fn get_last_id(&self) -> Option<u64> {
        self.unreleased.back().map(|message| message.id)
    }

    pub(super) fn is_payload_waiting(&self, id: PayloadId) -> bool {
        self.waiting_payloads.contains(&id)
    }

    /// Makes a [`ClusterItem::Acknowledged`] tell `origin` once every active daemon has its items up to `position`.
    pub(super) fn await_acknowledgements(&mut self, position: u64, origin: Slot) {
        self.unacknowledged.push_back((position, origin));
    }

    fn push_waiting_record(&mut self, origin: Slot, connection_id: u64, record: WaitingRecord) {
        let queue = self.waiting_records.get_mut(&(origin, connection_id));
        queue.and_then(VecDeque::back_mut).expect("a record waits only behind a safe message").push(record);
    }

    pub(super) fn defer_descriptor(&mut self, origin: Slot, connection_id: u64, payload: PayloadRef, names: Bytes) {
        self.waiting_payloads.insert(payload.id);
        self.push_waiting_record(origin, connection_id, WaitingRecord::Descriptor(payload, names));
    }

    /// Whether an admission or a change has restarted the wait of an unreleased message.
    pub fn is_awaiting_change(&self) -> bool {
        self.unreleased.front().is_some_and(|message| message.required_position > message.id)
    }

    /// The first and last position whose acknowledgement can release a message.
    pub fn get_awaited_positions(&self) -> Option<RangeInclusive<u64>> {
        Some(self.unreleased.front()?.required_position..=self.unreleased.back()?.required_position)
    }

    /// Likewise, with the positions whose acknowledgement confirms a released message to its sender.
    pub fn get_urgent_positions(&self) -> Option<RangeInclusive<u64>> {
        let released =
            self.unacknowledged.front().zip(self.unacknowledged.back()).map(|(first, last)| first.0..=last.0);
        let ranges = released.into_iter().chain(self.get_awaited_positions());
        ranges.reduce(|first, second| *first.start().min(second.start())..=*first.end().max(second.end()))
    }

    /// After a new join of `group`, the candidate would take an earlier claim for its pending one.
    pub(super) fn discard_claims(&mut self, origin: Slot, connection_id: u64, group: &str) {
        if group.ends_with(GROUP_SUFFIX) {
            self.unreleased.retain(|message| {
                let is_own_claim =
                    message.is_detached && (message.origin, message.connection_id) == (origin, connection_id);
                !(is_own_claim && has_group(&message.body, group))
            });
        }
    }

    pub(super) fn discard_origin(&mut self, slot: Slot, incarnation: u64) {
        self.unacknowledged.retain(|&(_, origin)| origin != slot);
        self.unreleased.retain(|message| message.origin != slot);
        self.waiting_records.retain(|(origin, _), _| *origin != slot);
        self.waiting_payloads.retain(|id| id.incarnation != incarnation);
    }
}

impl Sequencer {
    pub(super) fn defer_record(
        &mut self,
        origin: Slot,
        connection_id: u64,
        record_type: RecordType,
        body: Bytes,
        is_safe: bool,
    ) {
        if !is_safe {
            return self.safe.push_waiting_record(origin, connection_id, WaitingRecord::Inline(record_type, body));
        }
        self.safe.waiting_records.entry((origin, connection_id)).or_default().push_back(Vec::new());
        self.emit_safe_payload(origin, connection_id, body, false);
    }

    /// Confirms the request now, so that the connection's later requests can be ordered and confirmed before the release.
    pub(super) fn defer_claim(&mut self, origin: Slot, connection_id: u64, body: Bytes) {
        self.emit_safe_payload(origin, connection_id, body, true);
        self.confirmation_rounds.record_request(origin);
        self.outcomes.count_request(connection_id);
        self.emit_item(ORDERED_ITEM, &[connection_id], Bytes::new(), DaemonSet::from_slot(origin));
    }

    /// Does nothing if the sender's disconnect has overtaken the claim.
    fn release_claim(&mut self, origin: Slot, connection_id: u64, id: u64, body: &Bytes) {
        let Ok(route) = Route::decode(body) else { return };
        let Some(groups) = self.connections.get(&(origin, connection_id)) else { return };
        if route.iterate_names().flat_map(str::from_utf8).any(|name| groups.contains(name)) {
            let destinations = self.route_message(route);
            self.announce_inline_message(body);
            self.emit_item(CLAIM_RELEASE_ITEM, &[id], Bytes::new(), destinations);
        }
    }

    fn emit_safe_payload(&mut self, origin: Slot, connection_id: u64, body: Bytes, is_detached: bool) {
        self.confirm_membership_change();
        let id = self.position + 1;
        debug_assert!(self.safe.unreleased.back().is_none_or(|last| last.required_position < id));
        let skipped_daemons = self.select_skipped_daemons(&body);
        let mut destinations = self.all_daemons.clone();
        skipped_daemons.iterate_slots().for_each(|slot| destinations.remove(slot));
        self.safe.unreleased.push_back(UnreleasedMessage {
            id,
            required_position: id,
            origin,
            connection_id,
            body: body.clone(),
            skipped_daemons,
            is_detached,
        });
        self.emit_item(SAFE_PAYLOAD_ITEM, &[id, self.safe.unreleased[0].id], body, destinations);
    }

    /// A late daemon is not skipped: it is resumed once it is on time, which must be with an active daemon's traffic.
    fn select_skipped_daemons(&self, body: &[u8]) -> DaemonSet {
        if self.suspended_daemons.is_empty() {
            return DaemonSet::default();
        }
        let recipients = Route::decode(body).map(|route| self.route_message(route)).unwrap_or_default();
        let is_skipped = |&slot: &Slot| !recipients.contains(slot) && !self.get_daemon(slot).was_late;
        self.suspended_daemons.iterate_slots().filter(is_skipped).collect()
    }

    /// Sends every unreleased payload to a daemon that has just been admitted, and makes each release wait for it.
    pub(super) fn resend_safe_payloads(&mut self, slot: Slot) {
        for index in 0..self.safe.unreleased.len() {
            self.safe.unreleased[index].required_position = self.position + 1;
            self.resend_safe_payload(index, slot);
        }
    }

    /// Sends the payloads that have skipped `slot`: those for `group` before its join, or all before its resumption.
    pub(super) fn send_skipped_payloads(&mut self, slot: Slot, group: Option<&str>) {
        for index in 0..self.safe.unreleased.len() {
            let message = &self.safe.unreleased[index];
            if message.skipped_daemons.contains(slot) && group.is_none_or(|group| has_group(&message.body, group)) {
                self.resend_safe_payload(index, slot);
            }
        }
    }

    fn resend_safe_payload(&mut self, index: usize, slot: Slot) {
        let message = &mut self.safe.unreleased[index];
        message.skipped_daemons.remove(slot);
        let (id, body) = (message.id, message.body.clone());
        self.emit_item(SAFE_PAYLOAD_ITEM, &[id, self.safe.unreleased[0].id], body, DaemonSet::from_slot(slot));
    }

    /// Precedes the views of a change, and the end of a removed daemon's messages.
    pub(super) fn emit_membership_change(&mut self) {
        self.safe.change_position = self.position + 1;
        self.safe.has_stated_quorum = self.find_quorum_index(self.all_daemons.iterate_slots()).is_some();
        let mut discarded_ids = Vec::new();
        for message in &mut self.safe.unreleased {
            message.required_position = self.safe.change_position;
            if !self.all_daemons.contains(message.origin) {
                discarded_ids.push(message.id);
            }
        }
        self.emit_cluster_item(self.describe_membership_change(discarded_ids), None);
    }

    /// No release may follow a change that has stated no quorum.
    pub(super) fn emit_change_if_quorum_returned(&mut self) {
        if self.has_quorum && !self.safe.has_stated_quorum {
            self.emit_membership_change();
        }
    }

    /// Tells a daemon that has just been admitted of the last change, and of the releases since.
    pub(super) fn repeat_membership_change(&mut self, slot: Slot) {
        self.emit_cluster_item(self.describe_membership_change(Vec::new()), Some(slot));
    }

    /// Tells every daemon that all active ones have the last change. A survivor then recognizes a cut without that change
    /// as that of inactive daemons. Call it only for a safe message, because there is no tail otherwise.
    fn confirm_membership_change(&mut self) {
        let SafeMessages { change_position, has_stated_quorum, released, .. } = self.safe;
        if (released.change_position + 1..=self.acked_floor).contains(&change_position)
            && has_stated_quorum
            && (!self.suspended_daemons.is_empty()
                || self.removals.back().is_some_and(|removal| removal.position >= released.change_position))
            && self.get_settings().protocol_version >= TAIL_EXCHANGE_VERSION
        {
            self.safe.released.change_position = change_position;
            self.emit_cluster_item(self.describe_membership_change(Vec::new()), None);
        }
    }

    fn describe_membership_change(&self, discarded_ids: Vec<u64>) -> ClusterItem {
        let daemons = self.iterate_active_daemons().filter(|&(slot, _)| self.all_daemons.contains(slot));
        let indexes = daemons.filter_map(|(_, daemon)| self.hosts.find_index(&daemon.identity.name)).collect();
        ClusterItem::MembershipChange(MembershipChange {
            change_position: self.safe.change_position,
            active_hosts: self
                .safe
                .has_stated_quorum
                .then_some(ActiveHosts { hosts_digest: self.hosts.digest, indexes }),
            released: self.safe.released,
            discarded_ids,
        })
    }

    /// Tells the origins that every active daemon has their messages. Only then may a `flush` return: the failure of most
    /// ring members can destroy every copy of a release that has reached the origin alone.
    fn confirm_safe_messages(&mut self) {
        let count = self.safe.unacknowledged.partition_point(|&(position, _)| position <= self.acked_floor);
        if count > 0 {
            let origins = self.safe.unacknowledged.drain(..count).map(|(_, origin)| origin).collect();
            self.emit_cluster_item_to(ClusterItem::Acknowledged(self.acked_floor), origins);
        }
    }

    /// Whether an acknowledgement that advances from `previous_position` to `position` covers a further unreleased message,
    /// which most daemons have already acknowledged.
    pub fn has_late_ack(&self, previous_position: u64, position: u64) -> bool {
        let index = self.safe.unreleased.partition_point(|message| message.required_position <= previous_position);
        self.safe.unreleased.get(index).is_some_and(|&UnreleasedMessage { required_position, .. }| {
            let count_missing = || self.acked_positions.iter().filter(|&&acked| acked < required_position).count();
            required_position <= position && 2 * count_missing() < self.all_daemons.count_slots() as usize
        })
    }

    /// Returns the position up to which the log shows that the daemon in `slot` holds the safe payloads.
    pub fn get_held_position(&self, slot: Slot) -> u64 {
        self.acked_positions[usize::from(slot)].max(self.safe.held_ids.get(&slot).copied().unwrap_or(0))
    }

    /// Returns an offer for the daemon in `slot`, with the unreleased messages after `held_id`. They end at `max_bytes`, and
    /// before any that only a stream may deliver.
    pub fn build_safe_offer(&self, timestamp: u64, slot: Slot, held_id: u64, mut max_bytes: usize) -> SafeOffer {
        let SafeMessages { ref unreleased, change_position, released, .. } = self.safe;
        let (daemon, previous_id) = (self.get_daemon(slot), held_id.max(released.id));
        let messages = unreleased.range(unreleased.partition_point(|message| message.id <= previous_id)..);
        let payloads = messages.map_while(|UnreleasedMessage { id, body, .. }| {
            max_bytes = max_bytes.checked_sub(body.len())?;
            (!may_be_claim(body)).then(|| (*id, body.clone()))
        });
        SafeOffer {
            incarnation: daemon.identity.incarnation,
            timestamp,
            change_position,
            confirmed_position: released.change_position,
            consumed_position: daemon.consumed_position,
            previous_id,
            payloads: payloads.collect(),
        }
    }

    /// Returns the record for `receipt`, unless the log has that already. Its sender can be ahead of this replica's log.
    pub fn build_payload_ack(&self, receipt: &SafeReceipt) -> Option<ControlRecord> {
        let slot =
            self.find_slot(receipt.incarnation).filter(|&slot| self.get_held_position(slot) < receipt.held_id)?;
        Some(ControlRecord::AcknowledgePayloads(slot, receipt.held_id))
    }

    /// An `id` from the previous daemon in `slot` is below the first position of the present one.
    pub(super) fn record_held_payloads(&mut self, slot: Slot, id: u64) {
        if self.all_daemons.contains(slot) && self.get_held_position(slot) < id && id <= self.position {
            self.safe.held_ids.insert(slot, id);
        }
    }

    /// Returns the lowest [`Self::get_held_position`] of the active daemons. Only their streams can acknowledge a change.
    fn compute_held_floor(&mut self) -> u64 {
        self.safe.held_ids.retain(|&slot, id| *id > self.acked_positions[usize::from(slot)]);
        if self.safe.held_ids.is_empty() || self.acked_floor < self.safe.change_position {
            return self.acked_floor;
        }
        let mut floor = self.position;
        for (slot, &acked_position) in (0..).zip(&self.acked_positions) {
            if acked_position < floor && !self.suspended_daemons.contains(slot) {
                floor = floor.min(self.get_held_position(slot));
            }
        }
        floor
    }

    fn can_release_through(&self, position: u64) -> bool {
        self.has_quorum && self.safe.unreleased.front().is_some_and(|message| message.required_position <= position)
    }

    /// Whether every active daemon has a message that only the end of a confirmation round can release.
    pub(super) fn has_release_awaiting_round(&self) -> bool {
        self.can_release_through(self.acked_floor) && self.needs_round_before_release()
    }

    pub(super) fn release_safe_messages(&mut self) {
        if !self.safe.unreleased.is_empty() {
            self.confirm_membership_change();
        }
        self.confirm_safe_messages();
        let held_floor = self.compute_held_floor();
        if self.can_release_through(held_floor) && !self.needs_round_before_release() {
            self.release_safe_messages_through(held_floor);
        }
    }

    /// Releases the messages whose `required_position` is at most `position`.
    pub(super) fn release_safe_messages_through(&mut self, position: u64) {
        while self.can_release_through(position) {
            let Some(UnreleasedMessage { id, origin, connection_id, body, is_detached, .. }) =
                self.safe.unreleased.pop_front()
            else {
                break;
            };
            self.safe.released = SafePrefix { id, change_position: self.safe.change_position };
            if self.has_departures() {
                let names = Route::decode(&body).into_iter().flat_map(Route::iterate_names);
                names.flat_map(str::from_utf8).for_each(|name| self.complete_departures(name));
            }
            if is_detached {
                self.release_claim(origin, connection_id, id, &body);
                continue;
            }
            let queue = self
                .safe
                .waiting_records
                .get_mut(&(origin, connection_id))
                .expect("defer_record has created the queue");
            let waiting_records = queue.pop_front().unwrap_or_default();
            if queue.is_empty() {
                self.safe.waiting_records.remove(&(origin, connection_id));
            }
            // Origins validate their records, and every member skips a malformed one alike.
            let _ = self.order_record(origin, RecordType::Message, body, Some(id));
            self.safe.await_acknowledgements(self.position, origin);
            for record in waiting_records {
                match record {
                    WaitingRecord::Inline(record_type, body) => _ = self.order_record(origin, record_type, body, None),
                    WaitingRecord::Descriptor(payload, names) => {
                        self.safe.waiting_payloads.remove(&payload.id);
                        self.order_descriptor(origin, connection_id, payload, &names);
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests;
