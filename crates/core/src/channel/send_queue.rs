//! The bytes that a channel has to send, addressed by their offsets in the stream.
//!
//! A large body stays in its log entry, so appending it to many streams copies nothing. See `journal/ring-member-threads.md`.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use ordercast_wire::buffer::ByteQueue;

#[derive(Clone)]
struct SharedPart {
    offset: u64,
    /// The number of copied bytes that precede it in the stream.
    copied_offset: u64,
    bytes: Bytes,
}

impl SharedPart {
    fn get_end_offset(&self) -> u64 {
        self.offset + self.bytes.len() as u64
    }
}

#[derive(Clone, Default)]
pub(crate) struct SendQueue {
    /// The bytes between the shared parts.
    copied: ByteQueue,
    discarded_copied_bytes: u64,
    shared: VecDeque<SharedPart>,
    /// The size of all shared parts, including the discarded ones.
    total_shared_bytes: u64,
}

impl SendQueue {
    #[inline]
    pub fn get_end_offset(&self) -> u64 {
        self.discarded_copied_bytes + self.copied.get_size() as u64 + self.total_shared_bytes
    }

    /// Returns the vector to append to. The caller must not change its present contents.
    #[inline]
    pub fn get_tail(&mut self) -> &mut Vec<u8> {
        self.copied.get_tail()
    }

    /// Appends a reference, which keeps the whole allocation of `bytes` alive.
    #[inline]
    pub fn push_shared(&mut self, bytes: Bytes) {
        let offset = self.get_end_offset();
        let copied_offset = offset - self.total_shared_bytes;
        self.total_shared_bytes += bytes.len() as u64;
        self.shared.push_back(SharedPart { offset, copied_offset, bytes });
    }

    /// Returns the indexes in `shared` and in `copied` of what lies at or after `offset`.
    fn locate_offset(&self, offset: u64) -> (usize, usize) {
        let shared_index = self.shared.partition_point(|part| part.get_end_offset() <= offset);
        let copied_offset = match self.shared.get(shared_index) {
            Some(part) => part.copied_offset - part.offset.saturating_sub(offset),
            None => offset - self.total_shared_bytes,
        };
        (shared_index, (copied_offset - self.discarded_copied_bytes) as usize)
    }

    pub fn discard_before(&mut self, offset: u64) {
        let (shared_index, copied_index) = self.locate_offset(offset);
        self.shared.drain(..shared_index);
        self.copied.discard(copied_index);
        self.discarded_copied_bytes += copied_index as u64;
    }

    /// Moves the bytes to `destination`. The queue must have no shared part.
    pub fn move_bytes(&mut self, destination: &mut ByteQueue) {
        assert!(self.shared.is_empty());
        self.discarded_copied_bytes += self.copied.get_size() as u64;
        destination.append_queue(&mut self.copied);
    }

    /// Iterates over slices whose concatenation is the bytes in `range`.
    #[inline]
    pub fn iterate_slices(&self, mut range: Range<u64>) -> impl Iterator<Item = &[u8]> {
        let (shared_index, copied_index) = self.locate_offset(range.start);
        let mut parts = self.shared.range(shared_index..).peekable();
        let mut copied = &self.copied.get_bytes()[copied_index..];
        std::iter::from_fn(move || {
            if range.is_empty() {
                return None;
            }
            let slice = match parts.next_if(|part| part.offset <= range.start) {
                Some(part) => &part.bytes[(range.start - part.offset) as usize..],
                None => copied.split_off(..parts.peek().map_or(copied.len(), |part| (part.offset - range.start) as usize))?,
            };
            let size = slice.len().min((range.end - range.start) as usize);
            range.start += size as u64;
            Some(&slice[..size])
        })
    }

    /// Returns a queue that has at least `range`.
    pub fn clone_range(&self, range: Range<u64>) -> Self {
        let (shared_start, copied_start) = self.locate_offset(range.start);
        let (mut shared_end, copied_end) = self.locate_offset(range.end);
        let mut end_offset = range.end;
        if let Some(part) = self.shared.get(shared_end).filter(|part| part.offset < range.end) {
            (shared_end, end_offset) = (shared_end + 1, part.get_end_offset());
        }
        Self {
            copied: self.copied.get_bytes()[copied_start..copied_end].to_vec().into(),
            discarded_copied_bytes: self.discarded_copied_bytes + copied_start as u64,
            shared: self.shared.range(shared_start..shared_end).cloned().collect(),
            total_shared_bytes: end_offset - self.discarded_copied_bytes - copied_end as u64,
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    proptest! {
        #[test]
        fn every_range_has_the_appended_bytes(
            steps in vec((vec(any::<u8>(), 0..20), any::<bool>(), any::<[Index; 3]>(), any::<bool>()), 0..40),
        ) {
            let (mut queue, mut stream, mut first_offset) = (SendQueue::default(), Vec::new(), 0);
            for (bytes, is_shared, indexes, discards) in steps {
                stream.extend_from_slice(&bytes);
                if is_shared {
                    queue.push_shared(bytes.into());
                } else {
                    queue.get_tail().extend(bytes);
                }
                prop_assert_eq!(queue.get_end_offset(), stream.len() as u64);
                let mut offsets = indexes.map(|index| first_offset + index.index(stream.len() - first_offset + 1));
                offsets.sort_unstable();
                if discards {
                    first_offset = offsets[0];
                    queue.discard_before(first_offset as u64);
                    prop_assert!(queue.shared.iter().all(|part| part.get_end_offset() > first_offset as u64));
                }
                let range = offsets[1] as u64..offsets[2] as u64;
                for queue in [&queue, &queue.clone_range(range.clone())] {
                    let bytes = Vec::from_iter(queue.iterate_slices(range.clone())).concat();
                    prop_assert_eq!(bytes, &stream[offsets[1]..offsets[2]]);
                }
            }
        }
    }
}
