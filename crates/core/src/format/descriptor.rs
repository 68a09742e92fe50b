//! Descriptors: what the log holds of a message whose payload travels outside it. See `journal/replicas.md`.
//!
//! A [`RecordType::Descriptors`] record is the [`Holders`] of all its payloads, followed by the descriptors, and by a
//! checksum [like that of a message](crate::format::message_checksum).
//! Every replica receives each descriptor, so its encoding omits what the previous one in the record implies:
//!
//! | Field | Present |
//! | --- | --- |
//! | One byte: the flags, and above them the length of the prefix that the first name shares with the previous one | Always |
//! | [`Start`] | With [`HAS_START`] |
//! | `fragment_count` | With [`HAS_FRAGMENTS`] |
//! | The second checksum, `connection_offset`, `byte_count`, and the rest of the first name | Always |
//! | The other names | With [`HAS_OTHER_NAMES`] |

use std::ops::Range;

use ordercast_wire::reader::{Reader, write_name};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::base::daemon_set::Slot;
use crate::format::datagram::{Malformed, append_encoded};
use crate::format::message_checksum::{compute_message_checksum, split_message_checksum};
use crate::format::record::RecordType;

/// A message with more bytes of group names stays in the log.
pub(crate) const MAX_NAMES_BYTES: usize = 4 << 10;
/// A record ends with the descriptor that reaches this size.
const RECORD_BYTES: usize = 8 << 10;

/// Unset if the message directly follows the previous descriptor's among the records of the same origin.
const HAS_START: u8 = 1;
const HAS_FRAGMENTS: u8 = 2;
const HAS_OTHER_NAMES: u8 = 4;
const FLAG_COUNT: u8 = 3;
const MAX_SHARED_BYTES: usize = u8::MAX as usize >> FLAG_COUNT;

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
#[derive(Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holders {
    /// The slots in the record refer to the daemons at this position.
    pub position: u64,
    /// The first is usually the origin's upstream.
    pub slots: SmallVec<[Slot; 8]>,
}

impl Clone for Holders {
    /// The derived implementation would copy one slot at a time.
    #[inline]
    fn clone(&self) -> Self {
        Self { position: self.position, slots: SmallVec::from_slice(&self.slots) }
    }
}

/// What an item has instead of its payload.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PayloadRef {
    pub id: PayloadId,
    pub byte_count: u32,
    pub holders: Holders,
}

/// The numbers are offsets, whose encoding is short.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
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
    pub names: &'a [u8],
}

/// The `origin`, the `seq_offset` and the first of the `checksums` of a descriptor.
type Start = (Slot, u64, [u8; 4]);

impl<'a> Descriptor<'a> {
    /// Returns the start of the origin's next descriptor.
    #[inline]
    fn get_next_start(&self) -> Start {
        (self.origin, self.seq_offset.wrapping_add(u64::from(self.fragment_count) + 1), self.checksums[1])
    }

    /// Returns the first name, and the encoding of the others.
    #[inline]
    pub fn split_names(&self) -> (&'a [u8], &'a [u8]) {
        let mut reader = Reader(self.names);
        (reader.read_name_bytes().unwrap_or_default(), reader.0)
    }

    fn write_after(&self, previous: Option<&Self>, output: &mut Vec<u8>) {
        let (start, (name, other_names)) = ((self.origin, self.seq_offset, self.checksums[0]), self.split_names());
        let previous_name = previous.map_or(&[][..], |previous| previous.split_names().0);
        let shared_bytes =
            name.iter().zip(previous_name).take(MAX_SHARED_BYTES).take_while(|(own, other)| own == other).count();
        let flags_index = output.len();
        output.push((shared_bytes as u8) << FLAG_COUNT);
        if previous.map(Self::get_next_start) != Some(start) {
            output[flags_index] |= HAS_START;
            append_encoded(output, &start);
        }
        if self.fragment_count > 0 {
            output[flags_index] |= HAS_FRAGMENTS;
            append_encoded(output, &self.fragment_count);
        }
        append_encoded(output, &(self.checksums[1], self.connection_offset, self.byte_count));
        write_name(output, &name[shared_bytes..]);
        if !other_names.is_empty() {
            output[flags_index] |= HAS_OTHER_NAMES;
            append_encoded(output, &serde_bytes::Bytes::new(other_names));
        }
    }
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
            let (start, mut previous) = (output.len(), None);
            append_encoded(output, holders);
            for descriptor in descriptors.by_ref() {
                descriptor.write_after(previous.replace(descriptor).as_ref(), output);
                if output.len() >= start + RECORD_BYTES {
                    break;
                }
            }
            output.extend_from_slice(&compute_message_checksum(&[&output[start..]]));
        });
    }
}

/// Reads an integer in postcard's encoding. That library takes three times as long for one.
#[inline(always)]
fn read_varint<T: TryFrom<u64>>(reader: &mut Reader) -> Result<T, Malformed> {
    let (value, rest) = match *reader.0 {
        [low @ ..0x80, ref rest @ ..] => (low.into(), rest),
        [low, high @ ..0x80, ref rest @ ..] => (u64::from(low & 0x7f) | u64::from(high) << 7, rest),
        _ => read_long_varint(reader.0)?,
    };
    reader.0 = rest;
    T::try_from(value).map_err(|_| Malformed)
}

#[inline]
fn read_long_varint(bytes: &[u8]) -> Result<(u64, &[u8]), Malformed> {
    let mut value = 0;
    for (index, byte) in bytes.iter().take(10).enumerate() {
        value |= u64::from(byte & 0x7f) << (7 * index);
        if *byte < 0x80 {
            return Ok((value, &bytes[index + 1..]));
        }
    }
    Err(Malformed)
}

/// The decoded descriptors of several records.
pub(crate) struct DescriptorList {
    /// Each with the index of its first descriptor.
    records: Vec<(Holders, usize)>,
    /// Each without its names, and with their range in `names`.
    descriptors: Vec<(Descriptor<'static>, Range<usize>)>,
    names: Vec<u8>,
}

impl DescriptorList {
    pub fn with_capacity(descriptor_count: usize) -> Self {
        Self {
            records: Vec::with_capacity(descriptor_count / 4),
            descriptors: Vec::with_capacity(descriptor_count),
            names: Vec::with_capacity(16 * descriptor_count),
        }
    }

    /// Appends the descriptors in the `body` of a record, up to the first malformed one.
    #[inline]
    pub fn decode_record(&mut self, body: &[u8]) -> Result<(), Malformed> {
        let reader = &mut Reader(split_message_checksum(body)?.0);
        let mut holders = Holders { position: read_varint(reader)?, slots: SmallVec::new() };
        for _ in 0..read_varint::<usize>(reader)? {
            holders.slots.push(read_varint(reader)?);
        }
        self.records.push((holders, self.descriptors.len()));
        let (mut next_start, mut previous_name) = (None, 0..0);
        while let Ok(flags) = reader.read_u8() {
            let (origin, seq_offset, previous_checksum) = match flags & HAS_START {
                0 => next_start.ok_or(Malformed)?,
                _ => (read_varint(reader)?, read_varint(reader)?, reader.read_array()?),
            };
            let fragment_count = if flags & HAS_FRAGMENTS == 0 { 0 } else { read_varint(reader)? };
            let checksums = [previous_checksum, reader.read_array()?];
            let (connection_offset, byte_count) = (read_varint(reader)?, read_varint(reader)?);
            let (shared_bytes, suffix) = (usize::from(flags >> FLAG_COUNT), reader.read_name_bytes()?);
            let name_bytes = u8::try_from(shared_bytes + suffix.len()).ok();
            let names_start = self.names.len();
            self.names.push(name_bytes.filter(|_| shared_bytes <= previous_name.len()).ok_or(Malformed)?);
            self.names.extend_from_within(previous_name.start..previous_name.start + shared_bytes);
            self.names.extend_from_slice(suffix);
            previous_name = names_start + 1..self.names.len();
            if flags & HAS_OTHER_NAMES != 0 {
                let other_bytes = read_varint(reader)?;
                self.names.extend_from_slice(reader.read_bytes(other_bytes)?);
            }
            let descriptor =
                Descriptor { origin, seq_offset, fragment_count, checksums, connection_offset, byte_count, names: &[] };
            next_start = Some(descriptor.get_next_start());
            self.descriptors.push((descriptor, names_start..self.names.len()));
        }
        Ok(())
    }

    #[inline]
    fn iterate_range(&self, range: Range<usize>) -> impl ExactSizeIterator<Item = Descriptor<'_>> {
        let descriptors = self.descriptors[range].iter();
        descriptors.map(|(descriptor, names)| Descriptor { names: &self.names[names.clone()], ..*descriptor })
    }

    #[inline]
    pub fn iterate_descriptors(&self) -> impl ExactSizeIterator<Item = Descriptor<'_>> {
        self.iterate_range(0..self.descriptors.len())
    }

    #[inline]
    pub fn iterate_records(&self) -> impl Iterator<Item = (&Holders, impl Iterator<Item = Descriptor<'_>>)> {
        let ends = self.records.iter().skip(1).map(|&(_, start)| start).chain([self.descriptors.len()]);
        self.records.iter().zip(ends).map(|((holders, start), end)| (holders, self.iterate_range(*start..end)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::record::MAX_RECORD_BYTES;
    use crate::format::routing::iterate_frames;

    /// Returns the bodies of the records, after checking that they decode to `descriptors`.
    fn check_round_trip(descriptors: &[Descriptor]) -> Vec<Vec<u8>> {
        let (mut output, mut list) = (Vec::new(), DescriptorList::with_capacity(0));
        let holders = Holders { position: 9, slots: [1, 2].into_iter().collect() };
        write_descriptors(&mut output, &holders, descriptors.iter().copied());
        let bodies = Vec::from_iter(iterate_frames(&output).map(|(_, body)| body.to_vec()));
        bodies.iter().for_each(|body| list.decode_record(body).unwrap());
        assert!(list.iterate_records().all(|(each, _)| *each == holders));
        assert!(list.iterate_records().flat_map(|(_, descriptors)| descriptors).eq(descriptors.iter().copied()));
        bodies
    }

    #[test]
    fn descriptors_are_split_into_records_that_fit_an_entry() {
        let names = [7; MAX_NAMES_BYTES];
        let bodies = check_round_trip(&Vec::from_iter((0..50).map(|index| Descriptor {
            origin: 399,
            seq_offset: index,
            fragment_count: 0,
            checksums: [[1; 4], [2; 4]],
            connection_offset: u64::MAX,
            byte_count: 1 << 20,
            names: &names[..MAX_NAMES_BYTES >> (index % 8)],
        })));
        assert!(bodies.len() > 1 && bodies.iter().all(|body| body.len() < MAX_RECORD_BYTES));
    }

    #[test]
    fn descriptor_is_exact_after_any_predecessor() {
        let long_name = [255; 256];
        let name_lists: [&[u8]; 6] = [b"\x01t", b"\x03t/1", b"\x04t/12", b"\x03t/2\x01d", b"\x01d\x03t/2", &long_name];
        let mut rng = fastrand::Rng::with_seed(1);
        let bodies = check_round_trip(&Vec::from_iter((0..5000).map(|_| Descriptor {
            origin: rng.u16(..2),
            seq_offset: rng.u64(..3),
            fragment_count: rng.u32(..2),
            checksums: [[rng.u8(..2); 4], [rng.u8(..2); 4]],
            names: name_lists[rng.usize(..name_lists.len())],
            ..Descriptor::default()
        })));
        // A damaged record may decode or fail, but it causes no panic, and its first name is always complete.
        for _ in 0..2000 {
            let mut body = bodies[0][..200].to_vec();
            body[rng.usize(..200)] = rng.u8(..);
            let mut list = DescriptorList::with_capacity(0);
            _ = list.decode_record(&body);
            assert!(list.iterate_descriptors().all(|descriptor| Reader(descriptor.names).read_name_bytes().is_ok()));
        }
    }

    #[test]
    fn descriptor_omits_what_its_predecessor_implies() {
        let first = Descriptor {
            origin: 399,
            seq_offset: 1 << 20,
            connection_offset: 100,
            byte_count: 700,
            names: b"\x0btruck/12345",
            ..Descriptor::default()
        };
        let measure_bytes = |next| check_round_trip(&[first, next])[0].len() - check_round_trip(&[first])[0].len();
        let next = Descriptor { seq_offset: first.seq_offset + 1, names: b"\x0atruck/6789", ..first };
        assert_eq!((measure_bytes(next), measure_bytes(Descriptor { origin: 398, ..next })), (13, 22));
    }
}
