//! Changes an entry or a message between replicas inside a datagram, and corrects its checksum so that it reaches the parsers.

use std::ops::Range;

use ordercast_wire::frame::{HEADER_BYTES, peek_frame};

const CHECKSUM_BYTES: usize = 4;

/// Iterates over the encodings of the messages that are complete in `datagram`. The checksum follows each.
fn find_messages(datagram: &[u8]) -> impl Iterator<Item = Range<usize>> {
    (0..datagram.len()).filter_map(|offset| {
        let frame = peek_frame(&datagram[offset..])?;
        let (encoded, checksum) = frame.get(HEADER_BYTES..)?.split_last_chunk::<CHECKSUM_BYTES>()?;
        let start = offset + HEADER_BYTES;
        (!encoded.is_empty() && crc32fast::hash(encoded).to_le_bytes() == *checksum)
            .then(|| start..start + encoded.len())
    })
}

pub fn has_message(datagram: &[u8]) -> bool {
    find_messages(datagram).next().is_some()
}

/// The message keeps its size, so that the offsets in its channel stay valid.
pub fn change_message(datagram: &mut [u8], message_index: usize, change_bytes: impl FnOnce(Vec<u8>) -> Vec<u8>) {
    let Some(range) = find_messages(datagram).take(message_index + 1).last() else { return };
    let mut encoded = change_bytes(datagram[range.clone()].to_vec());
    encoded.resize(range.len(), 0);
    datagram[range.end..][..CHECKSUM_BYTES].copy_from_slice(&crc32fast::hash(&encoded).to_le_bytes());
    datagram[range].copy_from_slice(&encoded);
}
