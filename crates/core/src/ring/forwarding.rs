//! A member forwards its waiting records to a member that is about to hold the token, which orders them in its stead.
//! See `journal/record-forwarding.md`.
//!
//! Nothing is retransmitted. Each message repeats every record since the sender's last visit, and the sender orders
//! whatever is left at its next one. The token states how many of each member's records have been ordered.
//! A message also has the floor of the acknowledgements for which safe messages wait. Ordering that twice is harmless.

use std::collections::BTreeMap;

use ordercast_wire::buffer::ByteQueue;
use ordercast_wire::frame::peek_frame;

use super::{Circulation, Ring};
use crate::format::datagram::RingMessage;
use crate::format::messages::log::{AckFloor, ForwardedRecords, RecordPrefix};
use crate::format::messages::token::Token;
use crate::format::record::{ControlRecord, MAX_RECORD_BYTES, is_record_corrupt};
use crate::transport::context::Context;

/// Further records wait for the member's own visit. This bounds the size of a message.
const MAX_FORWARDED_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(crate) struct Forwarding {
    /// This member's records that it has forwarded, and does not know to be ordered.
    records: ByteQueue,
    /// Those before `records`.
    prefix: RecordPrefix,
    /// The hop whose holder was sent the last message.
    target_hop: u64,
    /// By member index, the last message since this member's last visit.
    received: BTreeMap<usize, ForwardedRecords>,
    /// Whether one of `records` has changed. The sender of a corrupt received record orders its own copy instead.
    pub has_corrupt_record: bool,
}

/// Ends at the first record that is incomplete, is corrupt or does not fit an entry.
fn iterate_records(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let record = peek_frame(bytes).filter(|each| each.len() <= MAX_RECORD_BYTES && !is_record_corrupt(each))?;
        bytes = &bytes[record.len()..];
        Some(record)
    })
}

fn get_ordered_prefix(token: &mut Token, member_index: usize) -> &mut RecordPrefix {
    token.ordered_prefixes.entry(member_index as u16).or_default()
}

impl Forwarding {
    pub fn get_record_bytes(&self) -> usize {
        self.records.get_size()
    }

    pub fn handle_records(&mut self, sender_index: usize, message: ForwardedRecords) {
        self.received.insert(sender_index, message);
    }

    /// Forwards records at most once in each hop. `take_records` appends them, until they amount to the given size, and
    /// returns the floor to forward.
    pub fn poll_records(
        &mut self,
        context: &mut Context,
        ring: &Ring,
        circulation: &Circulation,
        take_records: impl FnOnce(&mut Context, usize, &mut Vec<u8>) -> Option<AckFloor>,
    ) {
        let Some(hop) = circulation.select_forwarding_hop(context, ring).filter(|&hop| hop != self.target_hop) else {
            return;
        };
        let previous_bytes = self.records.get_size();
        let ack_floor =
            take_records(context, MAX_FORWARDED_BYTES.saturating_sub(previous_bytes), self.records.get_tail());
        if self.records.get_size() > previous_bytes || ack_floor.is_some() {
            self.target_hop = hop;
            let records = self.records.get_bytes().to_vec();
            let message = ForwardedRecords { preceding_count: self.prefix.record_count, records, ack_floor };
            // The member at `index` receives hop `index + 1` in the first rotation.
            let member_index = ((hop - 1) % ring.get_member_count() as u64) as usize;
            ring.send_message(context, member_index, RingMessage::ForwardedRecords(message));
        }
    }

    /// Passes the forwarded records that are not yet ordered to `add_record`: all of this member's, and then those of
    /// the others until they amount to `budget_bytes`. Returns the rest of that budget.
    pub fn visit_token(
        &mut self,
        token: &mut Token,
        own_index: usize,
        mut budget_bytes: usize,
        mut add_record: impl FnMut(&[u8]),
    ) -> usize {
        let received = std::mem::take(&mut self.received);
        let floors = received.values().filter_map(|message| message.ack_floor.as_ref());
        if let Some(floor) = AckFloor::from_acks(floors.flat_map(AckFloor::iterate_acks)) {
            add_record(&ControlRecord::AcknowledgeFloor(floor).encode());
        }
        if budget_bytes == 0 {
            return 0;
        }
        if self.records.get_size() > 0 {
            let ordered = get_ordered_prefix(token, own_index);
            let (mut byte_count, mut ordered_bytes) = (0, 0);
            for record in iterate_records(self.records.get_bytes()) {
                self.prefix.append_record(record);
                byte_count += record.len();
                if self.prefix == *ordered {
                    ordered_bytes = byte_count;
                }
            }
            self.has_corrupt_record |= byte_count < self.records.get_size();
            iterate_records(&self.records.get_bytes()[ordered_bytes..]).for_each(&mut add_record);
            budget_bytes = budget_bytes.saturating_sub(byte_count - ordered_bytes);
            self.records.discard(self.records.get_size());
            *ordered = self.prefix;
        }
        for (member_index, message) in received {
            let ordered = get_ordered_prefix(token, member_index);
            let Some(ordered_count) = ordered.record_count.checked_sub(message.preceding_count) else { continue };
            for record in iterate_records(&message.records).skip(ordered_count as usize) {
                if budget_bytes > 0 {
                    add_record(record);
                    ordered.append_record(record);
                    budget_bytes = budget_bytes.saturating_sub(record.len());
                }
            }
        }
        budget_bytes
    }
}

#[cfg(test)]
mod tests;
