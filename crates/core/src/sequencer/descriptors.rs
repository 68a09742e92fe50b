//! Orders the messages whose payloads are outside the log.

use bytes::Bytes;
use ordercast_wire::frame::HEADER_BYTES;

use super::Sequencer;
use super::groups::ConnectionKey;
use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::datagram::Malformed;
use crate::format::descriptor::{Descriptor, DescriptorList, Holders, PayloadId, PayloadRef};
use crate::format::item::ORDERED_ITEM;
use crate::format::record::RecordType;
use crate::format::routing::{Route, iterate_frames};

/// Consecutive records are applied together until they have this many descriptors.
const RUN_DESCRIPTOR_COUNT: usize = 48;

impl Sequencer {
    /// Applies the consecutive records of descriptors at the start of `records`, or the first few, and returns their size.
    ///
    /// No descriptor changes a group. So all of them are routed first, and the cache misses of those lookups overlap.
    pub(super) fn apply_descriptor_records(&mut self, records: &[u8]) -> (usize, Result<(), Malformed>) {
        let (mut list, mut byte_count, mut result) =
            (DescriptorList::with_capacity(2 * RUN_DESCRIPTOR_COUNT), 0, Ok(()));
        for (record_type, body) in iterate_frames(records) {
            let is_full = list.iterate_descriptors().len() >= RUN_DESCRIPTOR_COUNT;
            if record_type != RecordType::Descriptors as u8 || is_full || result.is_err() {
                break;
            }
            byte_count += HEADER_BYTES + body.len();
            result = list.decode_record(body);
        }
        let hashes = Vec::from_iter(list.iterate_descriptors().map(|each| self.groups.hash_name(each.split_names().0)));
        self.prefetch_groups(&hashes);
        self.prefetch_request_counts(&list);
        let route_names = |(descriptor, &hash): (Descriptor, _)| self.route_names(hash, descriptor.names);
        let mut all_destinations = Vec::from_iter(list.iterate_descriptors().zip(&hashes).map(route_names)).into_iter();
        for (holders, descriptors) in list.iterate_records() {
            let previous_position = self.position;
            for (descriptor, destinations) in descriptors.zip(&mut all_destinations) {
                self.apply_descriptor(holders, descriptor, destinations);
            }
            if self.position > previous_position {
                self.record_holders(holders);
            }
        }
        (byte_count, result)
    }

    /// Accepts `descriptor` in place of the origin's next records, or drops it as it would drop those.
    #[inline]
    fn apply_descriptor(&mut self, holders: &Holders, descriptor: Descriptor, destinations: DaemonSet) {
        let Descriptor { origin, seq_offset, fragment_count, connection_offset, byte_count, names, .. } = descriptor;
        let [previous_checksum, checksum] = descriptor.checksums.map(u32::from_le_bytes);
        if !self.has_quorum || self.find_daemon_at(origin, holders.position).is_none() {
            return;
        }
        let daemon = self.get_daemon_mut(origin);
        let first_seq = daemon.identity.first_origin_seq.wrapping_add(seq_offset);
        // An earlier submission can have left the message's first fragments in the log.
        if (first_seq, previous_checksum)
            != daemon.partial_start.unwrap_or((daemon.next_origin_seq, daemon.origin_checksum))
        {
            return;
        }
        let origin_seq = first_seq.wrapping_add(fragment_count.into());
        (daemon.next_origin_seq, daemon.origin_checksum) = (origin_seq.wrapping_add(1), checksum);
        daemon.descriptor_end_seq = daemon.next_origin_seq;
        if daemon.partial_start.take().is_some() {
            daemon.partial_body = Vec::new();
        }
        let connection_id = daemon.identity.first_connection_id.wrapping_add(connection_offset);
        let id = PayloadId { incarnation: daemon.identity.incarnation, origin_seq, checksum };
        if self.safe.has_waiting_records(origin, connection_id) {
            let payload = PayloadRef { id, byte_count, holders: holders.clone() };
            self.safe.defer_descriptor(origin, connection_id, payload, Bytes::copy_from_slice(names));
        } else {
            debug_assert!(
                destinations.iterate_slots().eq(self.route_message(Route::from_names(0, names)).iterate_slots()),
                "a message's destinations are not those of its groups at its position"
            );
            self.order_payload((origin, connection_id), (id, byte_count), holders, destinations);
        }
    }

    pub(super) fn order_descriptor(&mut self, origin: Slot, connection_id: u64, payload: PayloadRef, names: &[u8]) {
        let destinations = self.route_message(Route::from_names(connection_id, names));
        self.order_payload((origin, connection_id), (payload.id, payload.byte_count), &payload.holders, destinations);
        self.record_holders(&payload.holders);
    }

    /// Gives the message with the id and the size in `payload` its position, even if it has no recipient.
    #[inline(always)]
    fn order_payload(
        &mut self,
        (origin, connection_id): ConnectionKey,
        payload: (PayloadId, u32),
        holders: &Holders,
        destinations: DaemonSet,
    ) {
        self.confirmation_rounds.record_request(origin);
        self.outcomes.count_request(connection_id);
        // A message that reaches its origin also confirms the request.
        let reaches_origin = destinations.contains(origin);
        self.position += 1;
        self.last_message_position = self.position;
        self.effects.items.push_payload(self.position, destinations, payload, holders);
        if !reaches_origin {
            self.emit_item(ORDERED_ITEM, &[connection_id], Bytes::new(), DaemonSet::from_slot(origin));
        }
    }

    /// Returns the incarnation of the replica to try after the upstream of `slot`, which cannot get a payload.
    pub fn select_next_upstream(&self, slot: Slot) -> u64 {
        let (order, upstream_slot) = (&self.replicas.holders.order, self.get_daemon(slot).upstream_slot);
        let next_slot = order.iter().skip_while(|&&holder| holder != upstream_slot).nth(1).or(order.first());
        self.get_daemon(next_slot.copied().unwrap_or(upstream_slot)).identity.incarnation
    }

    /// Whether a later item can refer to `id`. `known_position` is one at which its origin was admitted.
    ///
    /// Only the log decides this: a descriptor can return after any delay, and in any later epoch.
    pub fn can_order_payload(&self, id: PayloadId, known_position: u64) -> bool {
        match self.find_slot(id.incarnation) {
            Some(slot) => id.origin_seq >= self.get_daemon(slot).next_origin_seq || self.safe.is_payload_waiting(id),
            None => self.position < known_position,
        }
    }
}
