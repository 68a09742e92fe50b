//! A single-producer, single-consumer queue of contiguous frames in a memory file.
//!
//! Both sides count the bytes that they have passed. The writer restarts at offset zero whenever the queue is empty
//! or a frame does not fit before the end, and publishes the count at which it did so. A reader that keeps up
//! therefore reuses the cache lines that follow the header, however large the queue is.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};

use nix::fcntl::SealFlag;
use ordercast_wire::frame::{HEADER_BYTES, LENGTH_BYTES};

use crate::mapping::{self, Mapping, RETAINED_DATA_BYTES, count_occupied_bytes};

/// Total bytes that the writer has published, and `CLOSED_BIT`.
const WRITTEN_BYTES: usize = 0;
/// The value of the byte count at which the data last restarted at offset zero.
const REWIND_BYTES: usize = 1;
/// Total bytes that the reader has released.
const READ_BYTES: usize = 2;
/// Zero if the reader needs a wake-up for the next frame.
const IS_READER_AWAKE: usize = 3;
pub(crate) const FIRST_FREE_WORD: usize = 4;
/// Set by the reader. It shares a word with the count so that each frame is either before or after the close.
const CLOSED_BIT: u64 = 1 << 63;
/// The data that a prefetch covers.
const TYPICAL_FRAME_BYTES: usize = 448;
/// [`QueueWriter::release_idle_pages`] also frees the retained pages once in this many calls: about once per minute.
/// Otherwise each queue would keep those of its largest backlog. See `journal/memory-retention.md`.
const RETAINED_RELEASE_CALL_COUNT: u8 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QueueError {
    #[error("the shared-memory queue is full")]
    Full,
    #[error("the reader has closed the shared-memory queue")]
    Closed,
    #[error("the shared-memory queue is corrupt: {field} has the invalid value {value}")]
    Corrupt { field: &'static str, value: u64 },
    #[error("mapping the shared-memory queue failed: {0}")]
    Mapping(#[from] nix::Error),
}

/// Creates the file of an empty queue with at least `capacity_bytes`. It occupies memory only where it is written.
pub fn create_queue_file(name: &str, capacity_bytes: usize) -> io::Result<OwnedFd> {
    let file = mapping::create_file(name, capacity_bytes)?;
    mapping::add_seals(&file, SealFlag::F_SEAL_SEAL)?;
    Ok(file)
}

/// The producer. It tolerates any contents of the file.
#[derive(Debug)]
pub struct QueueWriter {
    mapping: Mapping,
    written_bytes: u64,
    published_bytes: u64,
    /// The last validated value of `READ_BYTES`.
    read_bytes: u64,
    rewind_bytes: u64,
    /// The offset at which the data before the last rewind ends.
    previous_end_offset: usize,
    /// The highest offset written since the queue was last empty at a `release_unused_pages`.
    highest_offset: usize,
    resident_bytes: usize,
    /// Whether a frame went beyond the retained pages since the last `release_idle_pages`.
    is_active: bool,
    /// Counts towards [`RETAINED_RELEASE_CALL_COUNT`].
    release_call_count: u8,
}

impl QueueWriter {
    pub fn new(file: impl AsFd) -> io::Result<Self> {
        Ok(Self {
            mapping: Mapping::new(file, true)?,
            written_bytes: 0,
            published_bytes: 0,
            read_bytes: 0,
            rewind_bytes: 0,
            previous_end_offset: 0,
            highest_offset: 0,
            resident_bytes: 0,
            is_active: false,
            release_call_count: 0,
        })
    }

    /// Appends the frame `head` + `tail`, unless other frames are queued and the total would exceed `limit_bytes`.
    /// The reader sees it after [`QueueWriter::publish`].
    #[inline]
    pub fn push(&mut self, head: &[u8], tail: &[u8], limit_bytes: usize) -> Result<(), QueueError> {
        let frame_bytes = head.len() + tail.len();
        // One load per batch suffices, and leaves the header's cache line to a busy reader.
        if self.written_bytes == self.published_bytes {
            self.load_read_bytes()?;
        }
        let offset = match self.find_offset(frame_bytes, limit_bytes) {
            Some(offset) => offset,
            None => {
                self.load_read_bytes()?;
                self.find_offset(frame_bytes, limit_bytes).ok_or(QueueError::Full)?
            }
        };
        let end_offset = offset + frame_bytes;
        if end_offset > RETAINED_DATA_BYTES {
            self.mapping.extend_to(end_offset)?;
            self.highest_offset = self.highest_offset.max(end_offset);
            self.resident_bytes = (self.resident_bytes + frame_bytes).min(self.highest_offset);
            self.is_active = true;
        }
        if offset == 0 {
            self.previous_end_offset = self.get_write_offset();
            self.rewind_bytes = self.written_bytes;
        }
        self.mapping.write(offset, head);
        self.mapping.write(offset + head.len(), tail);
        self.written_bytes += frame_bytes as u64;
        Ok(())
    }

    /// Makes the pushed frames visible. Returns whether the caller must wake the reader.
    /// After [`QueueError::Closed`], the reader never sees them.
    #[inline]
    pub fn publish(&mut self) -> Result<bool, QueueError> {
        let byte_count = self.written_bytes - self.published_bytes;
        if byte_count == 0 {
            return Ok(false);
        }
        self.published_bytes = self.written_bytes;
        self.get_word(REWIND_BYTES).store(self.rewind_bytes, Relaxed);
        if self.get_word(WRITTEN_BYTES).fetch_add(byte_count, SeqCst) & CLOSED_BIT != 0 {
            return Err(QueueError::Closed);
        }
        let is_reader_awake = self.get_word(IS_READER_AWAKE);
        Ok(is_reader_awake.load(SeqCst) == 0 && is_reader_awake.swap(1, SeqCst) == 0)
    }

    /// Starts to load the memory that the next frame uses if the queue is empty.
    #[inline]
    pub fn prefetch(&self) {
        self.mapping.prefetch(TYPICAL_FRAME_BYTES);
    }

    pub fn is_closed(&self) -> bool {
        self.get_word(WRITTEN_BYTES).load(Relaxed) & CLOSED_BIT != 0
    }

    /// Returns the bytes that the reader has not released.
    pub fn get_queued_bytes(&mut self) -> usize {
        // `push` reports a corrupt count. The previous count stays valid.
        let _ = self.load_read_bytes();
        (self.written_bytes - self.read_bytes) as usize
    }

    /// Returns an estimate from above of the memory that the queue occupies beyond its retained pages.
    #[inline]
    pub fn get_resident_bytes(&self) -> usize {
        self.resident_bytes
    }

    /// Whether pushing `frame_bytes` would leave [`QueueWriter::get_resident_bytes`] unchanged.
    pub(crate) fn has_retained_space(&mut self, frame_bytes: usize) -> bool {
        let offset = if self.get_queued_bytes() == 0 { 0 } else { self.get_write_offset() };
        offset + frame_bytes <= RETAINED_DATA_BYTES
    }

    /// Frees the pages that hold no queued frame.
    pub fn release_unused_pages(&mut self) {
        if self.resident_bytes == 0 {
            return;
        }
        let queued_bytes = self.get_queued_bytes();
        let (read_offset, write_offset) = (self.get_read_offset(), self.get_write_offset());
        let capacity = self.mapping.get_capacity();
        let remaining_bytes = if queued_bytes == 0 {
            self.mapping.release(0..capacity);
            self.highest_offset = 0;
            0
        } else if self.is_wrapped() {
            self.mapping.release(write_offset..read_offset);
            self.mapping.release(self.previous_end_offset..capacity);
            count_occupied_bytes(0..write_offset) + count_occupied_bytes(read_offset..self.previous_end_offset)
        } else {
            self.mapping.release(0..read_offset);
            self.mapping.release(write_offset..capacity);
            count_occupied_bytes(read_offset..write_offset)
        };
        // The daemon has checked the previous estimate against its budget, so a release must not raise it.
        self.resident_bytes = self.resident_bytes.min(remaining_bytes);
    }

    /// Frees unused pages if none was written since the previous call. A busy queue thus avoids page faults.
    pub fn release_idle_pages(&mut self) {
        if !std::mem::take(&mut self.is_active) {
            self.release_unused_pages();
        }
        self.release_call_count = self.release_call_count.saturating_add(1);
        if self.release_call_count >= RETAINED_RELEASE_CALL_COUNT && self.get_queued_bytes() == 0 {
            self.mapping.release_retained_pages();
            self.release_call_count = 0;
        }
    }

    #[inline]
    pub(crate) fn get_word(&self, index: usize) -> &AtomicU64 {
        self.mapping.get_word(index)
    }

    #[inline]
    fn load_read_bytes(&mut self) -> Result<(), QueueError> {
        let value = self.get_word(READ_BYTES).load(Acquire);
        if !(self.read_bytes..=self.published_bytes).contains(&value) {
            return Err(QueueError::Corrupt { field: "read_bytes", value });
        }
        self.read_bytes = value;
        Ok(())
    }

    #[inline]
    fn find_offset(&self, frame_bytes: usize, limit_bytes: usize) -> Option<usize> {
        let queued_bytes = (self.written_bytes - self.read_bytes) as usize;
        let capacity = self.mapping.get_capacity();
        if queued_bytes == 0 {
            return (frame_bytes <= capacity).then_some(0);
        }
        let (read_offset, write_offset) = (self.get_read_offset(), self.get_write_offset());
        if queued_bytes + frame_bytes > limit_bytes {
            None
        } else if self.is_wrapped() {
            (write_offset + frame_bytes <= read_offset).then_some(write_offset)
        } else if write_offset + frame_bytes <= capacity {
            Some(write_offset)
        } else {
            (frame_bytes <= read_offset).then_some(0)
        }
    }

    /// Whether the reader has not reached the last rewind.
    #[inline]
    fn is_wrapped(&self) -> bool {
        self.read_bytes < self.rewind_bytes
    }

    #[inline]
    fn get_write_offset(&self) -> usize {
        (self.written_bytes - self.rewind_bytes) as usize
    }

    #[inline]
    fn get_read_offset(&self) -> usize {
        if self.is_wrapped() {
            self.previous_end_offset - (self.rewind_bytes - self.read_bytes) as usize
        } else {
            (self.read_bytes - self.rewind_bytes) as usize
        }
    }
}

/// The consumer. It tolerates any contents of the file.
#[derive(Debug)]
pub struct QueueReader {
    mapping: Mapping,
    /// The last loaded values of `WRITTEN_BYTES` and `REWIND_BYTES`.
    written_bytes: u64,
    rewind_bytes: u64,
    read_bytes: u64,
    read_offset: usize,
    is_closed: bool,
    unwritten_bytes: usize,
}

impl QueueReader {
    pub fn new(file: impl AsFd) -> io::Result<Self> {
        let mapping = Mapping::new(file, true)?;
        Ok(Self {
            mapping,
            written_bytes: 0,
            rewind_bytes: 0,
            read_bytes: 0,
            read_offset: 0,
            is_closed: false,
            unwritten_bytes: 0,
        })
    }

    /// Whether a frame is available. If not, releases all frames and asks the writer for a wake-up.
    #[inline]
    pub fn poll_frame(&mut self) -> bool {
        if self.read_bytes != self.written_bytes || self.load_written_bytes() {
            return true;
        }
        self.release_frames();
        // Either the writer sees this store, or the following load sees the writer's frame.
        self.get_word(IS_READER_AWAKE).store(0, SeqCst);
        self.load_written_bytes()
    }

    /// Copies the next frame to `output`. [`QueueReader::poll_frame`] must have returned true.
    #[inline]
    pub fn copy_frame(&mut self, max_frame_bytes: usize, output: &mut Vec<u8>) -> Result<(), QueueError> {
        let (offset, frame_bytes) = self.advance(max_frame_bytes)?;
        let absent_parts = self.mapping.list_absent_parts(offset, frame_bytes);
        self.mapping.copy_to(offset, frame_bytes, output);
        // An absent page with data was only swapped out.
        let page_count =
            absent_parts.into_iter().filter(|part| output[part.clone()].iter().all(|&byte| byte == 0)).count();
        self.unwritten_bytes =
            self.mapping.get_capacity().min(self.unwritten_bytes + page_count * rustix::param::page_size());
        Ok(())
    }

    /// Returns the pages that [`QueueReader::copy_frame`] has allocated, because the writer had published them unwritten.
    /// The kernel charges them to the reader.
    #[inline]
    pub fn get_unwritten_bytes(&self) -> usize {
        self.unwritten_bytes
    }

    /// Returns the bytes that are published and not yet read, without asking for a wake-up.
    pub fn count_unread_bytes(&mut self) -> usize {
        self.load_written_bytes();
        self.written_bytes.wrapping_sub(self.read_bytes).min(self.mapping.get_capacity() as u64) as usize
    }

    /// Returns the total size of the frames that were returned so far.
    pub(crate) fn get_read_bytes(&self) -> u64 {
        self.read_bytes
    }

    /// Returns the size that the next frame states. [`QueueReader::poll_frame`] must have returned true.
    pub fn peek_frame_size(&mut self) -> Result<usize, QueueError> {
        let offset = self.locate_header()?;
        Ok(u32::from_le_bytes(self.mapping.read_prefix(offset)) as usize + LENGTH_BYTES)
    }

    /// Frees the pages of a closed queue that hold no unread frame. Returns an estimate of the memory of the others.
    pub fn release_read_pages(&mut self) -> usize {
        let capacity = self.mapping.get_capacity();
        let unread_bytes = self.count_unread_bytes();
        // The data restarts at offset 0 among the unread frames.
        if unread_bytes > 0 && self.read_bytes < self.rewind_bytes {
            return capacity;
        }
        let offset = if self.read_bytes == self.rewind_bytes { 0 } else { self.read_offset };
        self.mapping.release(0..offset);
        self.mapping.release(offset + unread_bytes..capacity);
        unread_bytes
    }

    /// Releases all earlier frames, and borrows the next one from a trusted writer.
    /// [`QueueReader::poll_frame`] must have returned true.
    #[inline]
    pub(crate) fn borrow_frame(&mut self) -> Result<&[u8], QueueError> {
        self.release_frames();
        let (offset, frame_bytes) = self.advance(usize::MAX)?;
        Ok(self.mapping.borrow(offset, frame_bytes))
    }

    /// Returns the type of the next frame from a trusted writer. [`QueueReader::poll_frame`] must have returned true.
    #[inline]
    pub(crate) fn peek_frame_type(&mut self) -> Result<u8, QueueError> {
        let offset = self.locate_header()?;
        Ok(self.mapping.borrow(offset, HEADER_BYTES)[LENGTH_BYTES])
    }

    /// Lets the writer reuse the space of the frames that were returned so far.
    #[inline]
    pub fn release_frames(&mut self) {
        self.get_word(READ_BYTES).store(self.read_bytes, Release);
    }

    /// Starts to load the memory of the next frame, if the queue was empty before it.
    #[inline]
    pub fn prefetch(&self) {
        self.mapping.prefetch(TYPICAL_FRAME_BYTES);
    }

    #[inline]
    pub fn prefetch_header(&self) {
        self.mapping.prefetch(0);
    }

    /// Makes every later `publish` fail. The frames of each successful one remain readable.
    pub fn close(&mut self) {
        if !self.is_closed {
            self.written_bytes = self.get_word(WRITTEN_BYTES).fetch_or(CLOSED_BIT, SeqCst) & !CLOSED_BIT;
            self.rewind_bytes = self.get_word(REWIND_BYTES).load(Relaxed);
            self.is_closed = true;
        }
    }

    #[inline]
    pub fn is_closed(&self) -> bool {
        self.is_closed
    }

    #[inline]
    pub(crate) fn get_word(&self, index: usize) -> &AtomicU64 {
        self.mapping.get_word(index)
    }

    /// Returns whether unread bytes are published.
    #[inline]
    fn load_written_bytes(&mut self) -> bool {
        if !self.is_closed {
            self.written_bytes = self.get_word(WRITTEN_BYTES).load(SeqCst);
            self.rewind_bytes = self.get_word(REWIND_BYTES).load(Relaxed);
        }
        self.read_bytes != self.written_bytes
    }

    /// Returns the offset of the next frame, whose header is then mapped.
    #[inline]
    fn locate_header(&mut self) -> Result<usize, QueueError> {
        let capacity = self.mapping.get_capacity();
        let offset = if self.read_bytes == self.rewind_bytes { 0 } else { self.read_offset };
        if self.written_bytes.wrapping_sub(self.read_bytes) > capacity as u64 || offset + HEADER_BYTES > capacity {
            return Err(QueueError::Corrupt { field: "written_bytes", value: self.written_bytes });
        }
        self.mapping.extend_to(offset + HEADER_BYTES)?;
        Ok(offset)
    }

    /// Validates the next frame, moves past it, and returns its offset and size.
    #[inline]
    fn advance(&mut self, max_frame_bytes: usize) -> Result<(usize, usize), QueueError> {
        let offset = self.locate_header()?;
        let length = u64::from(u32::from_le_bytes(self.mapping.read_prefix(offset)));
        let queued_bytes = self.written_bytes.wrapping_sub(self.read_bytes) as usize;
        let available_bytes = max_frame_bytes.min(self.mapping.get_capacity() - offset).min(queued_bytes);
        if length == 0 || length + LENGTH_BYTES as u64 > available_bytes as u64 {
            return Err(QueueError::Corrupt { field: "frame length", value: length });
        }
        let frame_bytes = length as usize + LENGTH_BYTES;
        self.mapping.extend_to(offset + frame_bytes)?;
        self.read_offset = offset + frame_bytes;
        self.read_bytes += frame_bytes as u64;
        Ok((offset, frame_bytes))
    }
}
