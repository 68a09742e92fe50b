//! The end-to-end checksum of a message. See `journal/bug-116-diverged-replica.md`.
//!
//! The origin appends the CRC of the sender and the content when it accepts a send. Records, payloads and items carry it
//! as the end of the message's body, and a recipient daemon verifies and removes it just before the delivery.

use crate::format::datagram::Malformed;

type MessageChecksum = [u8; 4];

/// `parts` are the encoded `Member` and the encoded `Content`, split anywhere.
///
/// A CRC over bytes that end with their own CRC does not depend on them, so a plain one would disable the checksum of every
/// enclosing record. Here both the result and its XOR with the CRC are bijections of that CRC.
#[inline]
pub(crate) fn compute_message_checksum(parts: &[&[u8]]) -> MessageChecksum {
    let mut hasher = crc32fast::Hasher::new();
    parts.iter().for_each(|part| hasher.update(part));
    let crc = hasher.finalize();
    (crc.rotate_left(16) ^ (crc & 0xffff)).to_le_bytes()
}

/// Splits the `body` of a message into what a client receives and its checksum.
#[inline]
pub(crate) fn split_message_checksum(body: &[u8]) -> Result<(&[u8], &MessageChecksum), Malformed> {
    body.split_last_chunk().ok_or(Malformed)
}

/// Whether `body` ends with the [`compute_message_checksum`] of its other bytes.
#[inline]
pub(crate) fn is_message_checksum_valid(body: &[u8]) -> bool {
    split_message_checksum(body).is_ok_and(|(message, checksum)| compute_message_checksum(&[message]) == *checksum)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn content_changes_the_checksum_and_an_enclosing_crc() {
        let (checksums, enclosing_crcs): (BTreeSet<_>, BTreeSet<_>) = (0..=u16::MAX)
            .map(|value| {
                let content = value.to_le_bytes();
                let checksum = compute_message_checksum(&[b"sender", &content]);
                (checksum, crc32fast::hash(&[&b"header sender"[..], &content, &checksum].concat()))
            })
            .unzip();
        assert_eq!([checksums.len(), enclosing_crcs.len()], [1 << 16; 2]);
    }
}
