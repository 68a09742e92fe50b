//! A first-in, first-out queue of one client's events, whose memory follows its size.

use std::collections::VecDeque;

use ordercast_wire::frame::peek_frame;

use crate::format::datagram::append_encoded;

/// No entry spans two blocks, so only a block with one frame is larger.
const BLOCK_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Entry<'a> {
    pub position: u64,
    /// `None` for a *kept position*: a message that the history must provide.
    pub frame: Option<&'a [u8]>,
}

/// Each entry is a varint, and then its frame. The varint has the distance from the previous entry's position, and in
/// its lowest bit whether a frame follows.
#[derive(Default)]
pub(super) struct EventQueue {
    blocks: VecDeque<Vec<u8>>,
    /// The start of the first entry in the first block.
    offset: usize,
    byte_count: usize,
    /// The positions of the last removed entry, and of the last added one.
    popped_position: u64,
    pushed_position: u64,
}

impl EventQueue {
    pub fn get_size(&self) -> usize {
        self.byte_count
    }

    pub fn is_empty(&self) -> bool {
        self.byte_count == 0
    }

    /// A frame with a lower position than its predecessor gets that one's.
    pub fn push_entry(&mut self, Entry { position, frame }: Entry) {
        assert!(frame.is_some() || position > self.pushed_position, "the kept position {position} does not ascend");
        let (distance, bytes) = (position.saturating_sub(self.pushed_position), frame.unwrap_or_default());
        if self.blocks.back().is_none_or(|block| block.len() + bytes.len() >= BLOCK_BYTES) {
            self.blocks.back_mut().into_iter().for_each(Vec::shrink_to_fit);
            self.blocks.push_back(Vec::new());
        }
        let block = self.blocks.back_mut().expect("the queue has a block");
        let previous_bytes = block.len();
        append_encoded(block, &(distance << 1 | u64::from(frame.is_some())));
        block.extend_from_slice(bytes);
        self.byte_count += block.len() - previous_bytes;
        self.pushed_position += distance;
    }

    /// Returns the first entry and its size.
    fn decode_entry(&self) -> Option<(Entry<'_>, usize)> {
        let bytes = &self.blocks.front()?[self.offset..];
        let (tag, rest) = postcard::take_from_bytes::<u64>(bytes).expect("an entry starts with a varint");
        let frame = (tag & 1 == 1).then(|| peek_frame(rest).expect("the frame is complete"));
        let entry = Entry { position: self.popped_position + (tag >> 1), frame };
        Some((entry, bytes.len() - rest.len() + frame.map_or(0, <[u8]>::len)))
    }

    pub fn peek_entry(&self) -> Option<Entry<'_>> {
        self.decode_entry().map(|(entry, _)| entry)
    }

    pub fn pop_entry(&mut self) {
        let (Entry { position, .. }, entry_bytes) = self.decode_entry().expect("the queue has an entry");
        (self.popped_position, self.offset) = (position, self.offset + entry_bytes);
        self.byte_count -= entry_bytes;
        if self.offset == self.blocks[0].len() {
            self.blocks.pop_front();
            self.offset = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use ordercast_wire::frame::write_frame;

    use super::*;

    #[test]
    fn entries_keep_their_order_across_blocks_and_free_them() {
        let frames = [0, 100, BLOCK_BYTES / 2, 3 * BLOCK_BYTES].map(|body_bytes| {
            let mut frame = Vec::new();
            write_frame(&mut frame, 1, |body| body.resize(body.len() + body_bytes, 7));
            frame
        });
        let build_entry = |index: usize| Entry {
            position: (1 << 40) + (index * index) as u64,
            frame: frames.get(index % 7).map(Vec::as_slice),
        };
        let mut queue = EventQueue::default();
        (0..100).for_each(|index| queue.push_entry(build_entry(index)));
        for index in 0..100 {
            assert_eq!(queue.peek_entry(), Some(build_entry(index)));
            queue.pop_entry();
        }
        assert_eq!((queue.peek_entry(), queue.get_size(), queue.blocks.len()), (None, 0, 0));
    }

    #[test]
    fn adjacent_kept_positions_take_one_byte_each() {
        let mut queue = EventQueue::default();
        (1..=100_000).for_each(|position| queue.push_entry(Entry { position, frame: None }));
        assert_eq!(queue.get_size(), 100_000);
    }
}
