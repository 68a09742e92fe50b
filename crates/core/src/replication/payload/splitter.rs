//! Separates an origin's agreed messages from its other records, and joins the fragments of large ones.
//!
//! A safe message stays in the log: every replica needs it, and its loss would hold back every daemon.

use bytes::Bytes;
use ordercast_wire::frame::split_frame;

use super::links::Recipients;
use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::datagram::Malformed;
use crate::format::descriptor::{Descriptor, MAX_NAMES_BYTES, PayloadId};
use crate::format::record::{RecordType, read_checksums, split_origin_record};
use crate::format::routing::{Route, iterate_frames};
use crate::sequencer::Sequencer;

/// An agreed message that can leave the log.
pub(super) struct Message {
    pub id: PayloadId,
    /// The body of its record, or the concatenation of those of its fragments.
    pub payload: Bytes,
    /// The replicas that will probably need the payload, and have not been sent it before.
    pub recipients: Recipients,
    /// Without `names`, which are part of `payload`.
    descriptor: Descriptor<'static>,
}

impl Message {
    pub fn get_route(&self) -> Route<'_> {
        Route::decode(&self.payload).expect("the splitter has decoded the route")
    }

    pub fn get_descriptor(&self) -> Descriptor<'_> {
        Descriptor { names: self.get_route().get_encoded_names(), ..self.descriptor }
    }
}

/// Consecutive records of one origin.
pub(super) struct Submission {
    pub records: Bytes,
    /// The origin's incarnation, and the `origin_seq` of the last one.
    pub last_record: (u64, u64),
    /// Present if a descriptor can replace the records.
    pub message: Option<Message>,
}

impl Submission {
    pub fn get_origin(&self) -> u64 {
        self.last_record.0
    }
}

/// The fragments of one origin's message so far.
struct PartialMessage {
    incarnation: u64,
    next_seq: u64,
    records: Vec<u8>,
}

#[derive(Default)]
pub(super) struct Splitter {
    /// At most one for each daemon that this upstream serves.
    partial_messages: Vec<PartialMessage>,
}

impl Splitter {
    pub fn is_empty(&self) -> bool {
        self.partial_messages.is_empty()
    }

    /// Forgets the fragments of the daemons outside `served`.
    pub fn retain_served_origins(&mut self, sequencer: &Sequencer, served: &DaemonSet) {
        self.partial_messages
            .retain(|partial| sequencer.find_slot(partial.incarnation).is_some_and(|slot| served.contains(slot)));
    }

    /// Returns the submission that `record` completes.
    pub fn add_record(&mut self, sequencer: &Sequencer, record: &[u8]) -> Result<Option<Submission>, Malformed> {
        let (record_type, fields) = split_frame(record)?;
        let (record_type, (incarnation, origin_seq, _)) =
            (RecordType::decode(record_type)?, split_origin_record(fields)?);
        let index = self.partial_messages.iter().position(|partial| partial.incarnation == incarnation);
        // After a gap, the origin has either started again, or the sequencer has the earlier fragments.
        let partial = index
            .map(|index| self.partial_messages.swap_remove(index))
            .filter(|partial| partial.next_seq == origin_seq);
        let is_joining = partial.is_some() || record_type == RecordType::FirstFragment;
        let mut records = partial.map_or_else(Vec::new, |partial| partial.records);
        records.extend_from_slice(record);
        if record_type.is_fragment() && is_joining {
            self.partial_messages.push(PartialMessage { incarnation, next_seq: origin_seq + 1, records });
            return Ok(None);
        }
        let records = Bytes::from(records);
        let message = match sequencer.find_slot(incarnation) {
            Some(origin) if record_type == RecordType::Message => build_message(sequencer, origin, &records, record),
            _ => None,
        };
        Ok(Some(Submission { records, last_record: (incarnation, origin_seq), message }))
    }
}

/// Returns `None` for a message that stays in the log, and for the end of one whose fragments are there.
fn build_message(sequencer: &Sequencer, origin: Slot, records: &Bytes, last_record: &[u8]) -> Option<Message> {
    let mut fields = iterate_frames(records).filter_map(|(_, fields)| split_origin_record(fields).ok());
    let (incarnation, first_seq, first_body) = fields.next()?;
    let later_bodies = Vec::from_iter(fields.map(|(_, _, body)| body));
    let payload = match later_bodies[..] {
        [] => records.slice_ref(first_body),
        _ => [&[first_body], &later_bodies[..]].concat().concat().into(),
    };
    let route = Route::decode(&payload)
        .ok()
        .filter(|route| !route.is_safe && route.get_encoded_names().len() <= MAX_NAMES_BYTES)?;
    let checksums = [read_checksums(records).ok()?.previous, read_checksums(last_record).ok()?.current];
    let identity = &sequencer.get_daemon(origin).identity;
    let descriptor = Descriptor {
        origin,
        seq_offset: first_seq.wrapping_sub(identity.first_origin_seq),
        fragment_count: later_bodies.len() as u32,
        checksums: checksums.map(|checksum| checksum.to_bytes()),
        connection_offset: route.sender_id.wrapping_sub(identity.first_connection_id),
        byte_count: payload.len() as u32,
        names: &[],
    };
    let id = PayloadId { incarnation, origin_seq: first_seq + later_bodies.len() as u64, checksum: checksums[1].get() };
    Some(Message { id, payload, recipients: Recipients::new(), descriptor })
}
