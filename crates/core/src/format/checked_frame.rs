//! Typed messages on a channel between two replicas.
//!
//! Each has a checksum, because a process that is restored from a memory snapshot can complete a frame that its lost
//! past began.

use ordercast_wire::frame::{HEADER_BYTES, split_frame, write_frame};
use serde::{Deserialize, Serialize};

use crate::format::datagram::Malformed;

/// What [`write_checked_frame`] adds to a body.
pub(crate) const CHECKED_FRAME_OVERHEAD_BYTES: usize = HEADER_BYTES + size_of::<u32>();

/// Appends a frame with the body that `write_body` appends, and its CRC.
pub(crate) fn write_checked_frame(output: &mut Vec<u8>, write_body: impl FnOnce(&mut Vec<u8>)) {
    write_frame(output, 0, |output| {
        let start = output.len();
        write_body(output);
        let checksum = crc32fast::hash(&output[start..]);
        output.extend_from_slice(&checksum.to_le_bytes());
    });
}

/// Returns the body of `frame`, unless it differs from its CRC.
pub(crate) fn read_checked_frame(frame: &[u8]) -> Result<&[u8], Malformed> {
    let (body, checksum) = split_frame(frame)?.1.split_last_chunk().ok_or(Malformed)?;
    if crc32fast::hash(body) == u32::from_le_bytes(*checksum) { Ok(body) } else { Err(Malformed) }
}

pub(crate) fn write_message(output: &mut Vec<u8>, message: &impl Serialize) {
    write_checked_frame(output, |output| crate::format::datagram::append_encoded(output, message));
}

pub(crate) fn decode_message<'a, M: Deserialize<'a>>(frame: &'a [u8]) -> Result<M, Malformed> {
    Ok(postcard::from_bytes(read_checked_frame(frame)?)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frame_that_two_writers_have_written_is_rejected() {
        let [mut first, mut second] = [Vec::new(), Vec::new()];
        write_message(&mut first, &"load 42 assigned");
        write_message(&mut second, &"load 43 rejected");
        assert_eq!(decode_message(&first), Ok("load 42 assigned"));
        let spliced = [&first[..14], &second[14..]].concat();
        assert_eq!(decode_message::<&str>(&spliced), Err(Malformed));
    }
}
