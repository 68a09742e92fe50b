//! The storage of event frames that wait in the daemon: one copy of each frame, and a reference for each recipient.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::{Rc, Weak};

/// A frame starts with its length and its position, so a prefix of this size identifies it.
const IDENTIFYING_BYTES: usize = 4 << 10;
/// A [`SharedFrame`] with its reference counts.
const FRAME_OVERHEAD_BYTES: usize = size_of::<SharedFrame>() + 2 * size_of::<usize>();
/// References are stored in blocks of this length, so that a growing queue never copies them.
const BLOCK_LENGTH: usize = 128;
/// A block, and its entry in a queue that can have twice the capacity that it needs.
const BLOCK_BYTES: usize = BLOCK_LENGTH * size_of::<Rc<SharedFrame>>() + 2 * size_of::<Block>();

type Block = VecDeque<Rc<SharedFrame>>;

#[derive(Default)]
struct FrameTotals {
    memory_bytes: Cell<usize>,
    /// The memory of the frames with a `pending_count` above 0.
    pending_bytes: Cell<usize>,
    /// The sum of their `pending_count`.
    pending_reference_count: Cell<usize>,
}

pub struct SharedFrame {
    pub bytes: Box<[u8]>,
    totals: Rc<FrameTotals>,
    recipient_count: Cell<u32>,
    /// The recipients for which only the daemon delays the copy.
    pending_count: Cell<u32>,
}

impl SharedFrame {
    /// Returns the size of all recipients' copies.
    pub fn get_copy_bytes(&self) -> usize {
        self.recipient_count.get() as usize * self.bytes.len()
    }

    /// Includes the rounding to an allocator's size class, or to a page.
    fn get_memory_bytes(&self) -> usize {
        let granularity_bytes = (self.bytes.len().next_power_of_two() / 8).clamp(16, 4 << 10);
        FRAME_OVERHEAD_BYTES + self.bytes.len().next_multiple_of(granularity_bytes)
    }

    fn add_pending_recipient(&self) {
        self.totals.pending_reference_count.update(|count| count + 1);
        if self.pending_count.replace(self.pending_count.get() + 1) == 0 {
            self.totals.pending_bytes.update(|byte_count| byte_count + self.get_memory_bytes());
        }
    }

    fn remove_pending_recipient(&self) {
        self.totals.pending_reference_count.update(|count| count - 1);
        if self.pending_count.replace(self.pending_count.get() - 1) == 1 {
            self.totals.pending_bytes.update(|byte_count| byte_count - self.get_memory_bytes());
        }
    }
}

impl Drop for SharedFrame {
    fn drop(&mut self) {
        self.totals.memory_bytes.update(|byte_count| byte_count - self.get_memory_bytes());
    }
}

/// The frames of all connections.
#[derive(Default)]
pub struct SharedFrames {
    last_frame: Weak<SharedFrame>,
    totals: Rc<FrameTotals>,
    /// The references of closed connections. A group's slow readers end together, and can have millions.
    discarded_blocks: Vec<Block>,
}

impl SharedFrames {
    /// Excludes the references that connections still have.
    #[inline]
    pub fn get_memory_bytes(&self) -> usize {
        self.totals.memory_bytes.get() + self.discarded_blocks.len() * BLOCK_BYTES
    }

    /// Returns the memory of the frames that wait for the daemon, and not only for a reader.
    #[inline]
    pub fn get_pending_bytes(&self) -> usize {
        self.totals.pending_bytes.get()
    }

    /// Returns the memory of the references by which those frames wait for the daemon.
    #[inline]
    pub fn get_pending_reference_bytes(&self) -> usize {
        self.totals.pending_reference_count.get() * BLOCK_BYTES / BLOCK_LENGTH
    }

    /// Stores `frame`, unless the previous call has stored it for another recipient.
    pub fn share_frame(&mut self, frame: &[u8]) -> Rc<SharedFrame> {
        let prefix = &frame[..frame.len().min(IDENTIFYING_BYTES)];
        let shared_frame =
            self.last_frame.upgrade().filter(|last_frame| last_frame.bytes.starts_with(prefix)).unwrap_or_else(|| {
                let shared_frame = Rc::new(SharedFrame {
                    bytes: frame.into(),
                    totals: self.totals.clone(),
                    recipient_count: Cell::new(0),
                    pending_count: Cell::new(0),
                });
                self.totals.memory_bytes.update(|byte_count| byte_count + shared_frame.get_memory_bytes());
                self.last_frame = Rc::downgrade(&shared_frame);
                shared_frame
            });
        shared_frame.recipient_count.update(|count| count + 1);
        shared_frame
    }

    /// Takes the references of a queue after its [`DeferredFrames::discard_frames`].
    pub fn take_discarded_frames(&mut self, frames: &mut DeferredFrames) {
        self.discarded_blocks.extend(std::mem::take(&mut frames.blocks));
    }

    pub fn has_discarded_frames(&self) -> bool {
        !self.discarded_blocks.is_empty()
    }

    /// Frees one block of discarded references, and returns whether there was one.
    pub fn free_discarded_block(&mut self) -> bool {
        if self.discarded_blocks.len() == 1 {
            self.discarded_blocks.shrink_to_fit();
        }
        self.discarded_blocks.pop().is_some()
    }
}

/// One connection's deferred frames. They follow everything in its output.
#[derive(Default)]
#[repr(C)]
pub struct DeferredFrames {
    /// Bytes that are not yet copied.
    byte_count: usize,
    /// Whether the output takes no further frame until the client reads.
    is_blocked: bool,
    blocks: VecDeque<Block>,
    /// The bytes of the first frame that the output has taken as fragments.
    first_frame_offset: usize,
    frame_count: usize,
    /// The last frames, which were appended since the output was last blocked.
    pending_count: usize,
}

impl DeferredFrames {
    #[inline]
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn get_frame_count(&self) -> usize {
        self.frame_count
    }

    /// Returns the memory of the references.
    #[inline]
    pub fn get_memory_bytes(&self) -> usize {
        self.blocks.len() * BLOCK_BYTES
    }

    #[inline]
    pub fn is_blocked(&self) -> bool {
        self.is_blocked
    }

    /// The frames of a blocked output wait for its reader, so they stop counting as pending.
    pub fn set_blocked(&mut self, is_blocked: bool) {
        self.is_blocked = is_blocked;
        if is_blocked {
            let frames = self.blocks.iter().flatten().rev();
            frames.take(std::mem::take(&mut self.pending_count)).for_each(|frame| frame.remove_pending_recipient());
        }
    }

    /// Returns the first frame, and the offset of its bytes that are not yet copied.
    pub fn get_first_frame(&self) -> Option<(&SharedFrame, usize)> {
        Some((self.blocks.front()?.front()?, self.first_frame_offset))
    }

    /// Whether the output has taken only some fragments of the first frame.
    #[inline]
    pub fn has_partial_frame(&self) -> bool {
        self.first_frame_offset > 0
    }

    /// Returns each frame, and the offset of its bytes that are not yet copied.
    pub fn iterate_frames(&self) -> impl Iterator<Item = (&[u8], usize)> {
        let offsets = std::iter::once(self.first_frame_offset).chain(std::iter::repeat(0));
        self.blocks.iter().flatten().take(self.frame_count).map(|frame| &*frame.bytes).zip(offsets)
    }

    /// Returns the bytes of the first frame that are not yet copied.
    pub fn get_first_frame_bytes(&self) -> usize {
        self.get_first_frame().map_or(0, |(frame, offset)| frame.bytes.len() - offset)
    }

    pub fn push_frame(&mut self, frame: Rc<SharedFrame>) {
        if !self.is_blocked {
            frame.add_pending_recipient();
            self.pending_count += 1;
        }
        self.byte_count += frame.bytes.len();
        self.frame_count += 1;
        if self.blocks.back().is_none_or(|block| block.len() == BLOCK_LENGTH) {
            self.blocks.push_back(Block::with_capacity(BLOCK_LENGTH));
        }
        self.blocks.back_mut().expect("the last block has space").push_back(frame);
    }

    /// Removes `byte_count` bytes, which are at most the rest of the first frame.
    pub fn consume_bytes(&mut self, byte_count: usize) {
        self.byte_count -= byte_count;
        self.first_frame_offset += byte_count;
        if self.get_first_frame_bytes() > 0 {
            return;
        }
        let frame = self.blocks[0].pop_front().expect("no block is empty");
        if self.pending_count == self.frame_count {
            frame.remove_pending_recipient();
            self.pending_count -= 1;
        }
        (self.frame_count, self.first_frame_offset) = (self.frame_count - 1, 0);
        if self.blocks[0].is_empty() {
            self.blocks.pop_front();
        }
    }

    /// Empties the queue for good. Its memory stays until [`SharedFrames::take_discarded_frames`].
    pub fn discard_frames(&mut self) {
        self.set_blocked(true);
        (self.byte_count, self.frame_count, self.first_frame_offset) = (0, 0, 0);
    }

    pub fn release_idle_memory(&mut self) {
        self.blocks.shrink_to(2 * self.blocks.len());
    }
}
