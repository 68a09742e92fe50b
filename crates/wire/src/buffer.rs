//! A contiguous first-in, first-out byte buffer that reuses its allocation.

use std::io::{self, Read};

/// [`ByteQueue::discard`] frees a larger allocation once the queue is empty.
const MAX_IDLE_CAPACITY_BYTES: usize = 4 << 20;
/// [`ByteQueue::discard`] never shrinks an allocation up to this size.
const MAX_PERMANENT_CAPACITY_BYTES: usize = 64 << 10;
/// It shrinks a larger one after this many consecutive calls that find at most a quarter of it in use. Otherwise each
/// queue would keep the memory of its largest burst. See `journal/memory-retention.md`.
const SHRINK_DISCARD_COUNT: u32 = 1024;

/// Bytes that were appended and not yet consumed.
#[derive(Debug, Default)]
pub struct ByteQueue {
    bytes: Vec<u8>,
    start: usize,
    /// Counts towards [`SHRINK_DISCARD_COUNT`].
    underused_count: u32,
}

/// Why [`ByteQueue::read_from`] returned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadOutcome {
    /// It read `max_bytes`, and the source may have more.
    LimitReached,
    WouldBlock,
    /// The source reported its end or an error.
    Ended,
}

impl From<Vec<u8>> for ByteQueue {
    fn from(bytes: Vec<u8>) -> Self {
        Self { bytes, ..Self::default() }
    }
}

impl ByteQueue {
    /// The capacity that [`ByteQueue::shrink`] keeps.
    pub const RETAINED_BYTES: usize = 4 << 10;

    #[inline]
    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes[self.start..]
    }

    #[inline]
    pub fn get_size(&self) -> usize {
        self.bytes.len() - self.start
    }

    #[inline]
    pub fn get_capacity(&self) -> usize {
        self.bytes.capacity()
    }

    /// Removes the first `byte_count` bytes and returns them.
    #[inline]
    pub fn consume(&mut self, byte_count: usize) -> &[u8] {
        self.start += byte_count;
        &self.bytes[self.start - byte_count..self.start]
    }

    /// Removes the first `byte_count` bytes, and releases capacity that is no longer used.
    #[inline]
    pub fn discard(&mut self, byte_count: usize) {
        self.consume(byte_count);
        if self.get_size() == 0 && self.get_capacity() > MAX_IDLE_CAPACITY_BYTES {
            *self = Self::default();
        } else if self.get_capacity() > MAX_PERMANENT_CAPACITY_BYTES {
            let is_underused = self.get_size() + byte_count <= self.get_capacity() / 4;
            self.underused_count = if is_underused { self.underused_count.saturating_add(1) } else { 0 };
            // The second condition bounds the duration of the copy.
            if self.underused_count >= SHRINK_DISCARD_COUNT && self.get_size() <= MAX_PERMANENT_CAPACITY_BYTES {
                *self = self.get_bytes().to_vec().into();
            }
        }
    }

    /// Moves all bytes of `other` to the end, without a copy if this queue is empty.
    pub fn append_queue(&mut self, other: &mut Self) {
        if self.get_size() == 0 {
            std::mem::swap(self, other);
        } else {
            self.get_tail().extend_from_slice(other.get_bytes());
            other.discard(other.get_size());
        }
    }

    /// Copies `data` to `offset` from the front, and fills any gap before it with zeros.
    #[inline]
    pub fn write_at(&mut self, offset: usize, data: &[u8]) {
        let size = self.get_size();
        let bytes = self.get_tail();
        write_at(bytes, bytes.len() - size + offset, data);
    }

    /// Returns the vector to append to. The caller must not change its present contents.
    #[inline]
    pub fn get_tail(&mut self) -> &mut Vec<u8> {
        // Compacting only when half is consumed moves each byte at most once on average.
        if self.start > 0 && self.start >= self.get_size() {
            self.compact();
        }
        &mut self.bytes
    }

    /// Keeps only the first `byte_count` bytes.
    pub fn truncate(&mut self, byte_count: usize) {
        self.bytes.truncate(self.start + byte_count);
    }

    /// Releases unused capacity.
    pub fn shrink(&mut self) {
        self.compact();
        self.bytes.shrink_to(Self::RETAINED_BYTES);
    }

    /// Appends up to `max_bytes` from a non-blocking `source`.
    pub fn read_from(&mut self, source: impl Read, max_bytes: usize) -> ReadOutcome {
        let tail = self.get_tail();
        tail.reserve(Self::RETAINED_BYTES);
        match source.take(max_bytes as u64).read_to_end(tail) {
            Ok(byte_count) if byte_count == max_bytes => ReadOutcome::LimitReached,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => ReadOutcome::WouldBlock,
            Ok(_) | Err(_) => ReadOutcome::Ended,
        }
    }

    fn compact(&mut self) {
        self.bytes.drain(..self.start);
        self.start = 0;
    }
}

/// Copies `data` to `offset` in `bytes`, and fills any gap before it with zeros.
#[inline]
pub fn write_at(bytes: &mut Vec<u8>, offset: usize, data: &[u8]) {
    bytes.resize(bytes.len().max(offset), 0);
    let (overwritten, appended) = data.split_at(data.len().min(bytes.len() - offset));
    bytes[offset..offset + overwritten.len()].copy_from_slice(overwritten);
    bytes.extend_from_slice(appended);
}
