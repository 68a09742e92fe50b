//! Splits a survey's messages into datagrams, and reassembles them.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;

use zerocopy::little_endian::{U16, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// The first byte of a chunk. No datagram of the protocol core starts with it.
pub const CHUNK_MARKER: u8 = 0xff;
/// Beyond either limit, the oldest incomplete message is dropped.
const MAX_PARTIAL_COUNT: usize = 256;
const MAX_PARTIAL_BYTES: usize = 4 << 20;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Header {
    marker: u8,
    /// Equal for equal content from one sender, so that the chunks of retransmissions combine.
    message_id: U64,
    index: U16,
    count: U16,
}

/// Calls `push_datagram` with the header and the body of each chunk.
pub fn write_chunks(
    message_id: u64,
    message: &[u8],
    max_datagram_bytes: usize,
    mut push_datagram: impl FnMut(&[u8], &[u8]),
) {
    let chunks = message.chunks(max_datagram_bytes - size_of::<Header>());
    let count = (chunks.len() as u16).into();
    for (index, chunk) in (0u16..).zip(chunks) {
        let header = Header { marker: CHUNK_MARKER, message_id: message_id.into(), index: index.into(), count };
        push_datagram(header.as_bytes(), chunk);
    }
}

struct PartialMessage {
    key: (SocketAddr, u64),
    chunks: BTreeMap<u16, Vec<u8>>,
    byte_count: usize,
}

#[derive(Default)]
pub struct Assembler {
    /// Least recently extended first.
    messages: VecDeque<PartialMessage>,
}

impl Assembler {
    /// Returns the message that `datagram` completes.
    pub fn add_chunk(&mut self, source: SocketAddr, datagram: &[u8]) -> Option<Vec<u8>> {
        let (header, chunk) = Header::ref_from_prefix(datagram).ok()?;
        let key = (source, header.message_id.get());
        let index = self.messages.iter().rposition(|message| message.key == key);
        let mut message = (index.and_then(|index| self.messages.remove(index))).unwrap_or(PartialMessage {
            key,
            chunks: BTreeMap::new(),
            byte_count: 0,
        });
        if message.chunks.insert(header.index.get(), chunk.to_vec()).is_none() {
            message.byte_count += datagram.len();
        }
        if message.chunks.len() >= header.count.get().into() {
            return Some(message.chunks.into_values().flatten().collect());
        }
        self.messages.push_back(message);
        while self.messages.len() > MAX_PARTIAL_COUNT
            || self.messages.iter().map(|message| message.byte_count).sum::<usize>() > MAX_PARTIAL_BYTES
        {
            self.messages.pop_front();
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chunks_of_retransmissions_combine_and_incomplete_messages_are_bounded() {
        let (source, message) = (([127, 0, 0, 1], 1).into(), Vec::from_iter(0..=255));
        let list_datagrams = |message_id| {
            let mut datagrams = Vec::new();
            write_chunks(message_id, &message, 113, |header, body| datagrams.push([header, body].concat()));
            datagrams
        };
        let mut assembler = Assembler::default();
        let results = [2, 0, 2, 1].map(|index| assembler.add_chunk(source, &list_datagrams(7)[index]));
        assert_eq!(results, [None, None, None, Some(message.clone())]);
        (0..1000).for_each(|message_id| assert_eq!(assembler.add_chunk(source, &list_datagrams(message_id)[0]), None));
        assert_eq!(assembler.messages.len(), MAX_PARTIAL_COUNT);
    }
}
