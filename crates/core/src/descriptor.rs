//! Descriptors: what the log holds of a message whose payload travels outside it. See `journal/replicas.md`.
//!
//! A [`RecordType::Descriptors`] record is the [`Holders`] of all its payloads, followed by the descriptors.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::daemon_set::Slot;
use crate::datagram::{Malformed, append_encoded};
use crate::record::RecordType;

/// A message with more bytes of group names stays in the log.
pub(crate) const MAX_NAMES_BYTES: usize = 4 << 10;
/// A record ends with the descriptor that reaches this size.
const RECORD_BYTES: usize = 8 << 10;

/// Names the body of an origin's message record. It is the same through every upstream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PayloadId {
    #[serde(with = "postcard::fixint::le")]
    pub incarnation: u64,
    /// That of the message's last record.
    pub origin_seq: u64,
    /// The origin's checksum after that record. A restored process reuses `origin_seq`, but not this.
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
}

/// The replicas that stored a payload before its descriptor was submitted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Holders {
    /// The slots in the record refer to the daemons at this position.
    pub position: u64,
    /// The first is usually the origin's upstream.
    pub slots: SmallVec<[Slot; 8]>,
}

/// What an item has instead of its payload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PayloadRef {
    pub id: PayloadId,
    pub byte_count: u32,
    pub holders: Holders,
}

/// Every replica receives each of these, so the numbers are offsets, whose encoding is short.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Descriptor<'a> {
    pub origin: Slot,
    /// The `origin_seq` of the message's first record, less the origin's `first_origin_seq`.
    pub seq_offset: u64,
    /// The records before the message's last.
    pub fragment_count: u32,
    /// The origin's checksum before the first record, and after the last.
    pub checksums: [[u8; 4]; 2],
    /// The sender's id, less the origin's `first_connection_id`.
    pub connection_offset: u64,
    pub byte_count: u32,
    /// The group names, as in the message.
    #[serde(with = "serde_bytes")]
    pub names: &'a [u8],
}

/// Appends the records that hold `descriptors`, in order.
pub(crate) fn write_descriptors<'a>(
    output: &mut Vec<u8>,
    holders: &Holders,
    descriptors: impl Iterator<Item = Descriptor<'a>>,
) {
    let mut descriptors = descriptors.peekable();
    while descriptors.peek().is_some() {
        ordercast_wire::frame::write_frame(output, RecordType::Descriptors as u8, |output| {
            let max_end = output.len() + RECORD_BYTES;
            append_encoded(output, holders);
            for descriptor in descriptors.by_ref() {
                append_encoded(output, &descriptor);
                if output.len() >= max_end {
                    break;
                }
            }
        });
    }
}

/// Decodes the body of a record. The iterator ends after an error.
#[inline]
pub(crate) fn decode_descriptors(
    body: &[u8],
) -> Result<(Holders, impl Iterator<Item = Result<Descriptor<'_>, Malformed>>), Malformed> {
    let (holders, mut rest) = postcard::take_from_bytes(body)?;
    let descriptors = std::iter::from_fn(move || {
        let result = (!rest.is_empty()).then(|| postcard::take_from_bytes(std::mem::take(&mut rest)))?;
        Some(result.map_err(Malformed::from).map(|(descriptor, tail)| {
            rest = tail;
            descriptor
        }))
    });
    Ok((holders, descriptors))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::MAX_RECORD_BYTES;
    use crate::routing::iterate_frames;

    #[test]
    fn descriptors_are_split_into_records_that_fit_an_entry() {
        let names = [7; MAX_NAMES_BYTES];
        let descriptors = Vec::from_iter((0..50).map(|index| Descriptor {
            origin: 399,
            seq_offset: index,
            fragment_count: 0,
            checksums: [[1; 4], [2; 4]],
            connection_offset: u64::MAX,
            byte_count: 1 << 20,
            names: &names[..MAX_NAMES_BYTES >> (index % 8)],
        }));
        let mut output = Vec::new();
        write_descriptors(
            &mut output,
            &Holders { position: 9, slots: [1, 2].into_iter().collect() },
            descriptors.iter().copied(),
        );
        let bodies = Vec::from_iter(iterate_frames(&output).map(|(_, body)| body));
        assert!(bodies.len() > 1 && bodies.iter().all(|body| body.len() < MAX_RECORD_BYTES));
        let decoded = bodies.iter().flat_map(|body| decode_descriptors(body).unwrap().1);
        assert_eq!(decoded.collect::<Result<Vec<_>, _>>(), Ok(descriptors));
    }
}
