//! Event frames that pass through a queue in parts. See `journal/large-fan-out.md`.

use std::io::Read;
use std::sync::atomic::Ordering::Relaxed;

use ordercast_wire::buffer::{ByteQueue, ReadOutcome};
use ordercast_wire::frame::{HEADER_BYTES, peek_frame, peek_frame_size, write_header};
use ordercast_wire::session::FRAGMENT_FRAME;

use crate::mapping::RETAINED_DATA_BYTES;
use crate::queue::{QueueError, QueueReader};
use crate::{EventSender, word};

/// In an empty queue, a fragment fills the pages that are never released.
const BODY_BYTES: usize = RETAINED_DATA_BYTES - HEADER_BYTES;

impl EventSender {
    /// Whether the client reassembles fragments, and a frame of `frame_bytes` has more than one.
    pub fn can_fragment(&self, frame_bytes: usize) -> bool {
        frame_bytes > RETAINED_DATA_BYTES && self.queue.get_word(word::ACCEPTS_FRAGMENTS).load(Relaxed) != 0
    }

    /// Whether a frame of `frame_bytes` needs more than the retained pages even in an empty queue.
    pub fn needs_whole_frame(&self, frame_bytes: usize) -> bool {
        frame_bytes > RETAINED_DATA_BYTES && !self.can_fragment(frame_bytes)
    }

    /// Whether the next frame of `frame_bytes`, or a fragment of it, fits in the pages that are never released.
    pub fn has_retained_space(&mut self, frame_bytes: usize, is_fragment: bool) -> bool {
        self.queue.has_retained_space(if is_fragment { RETAINED_DATA_BYTES } else { frame_bytes })
    }

    /// Pushes the fragment of `frame` at `offset`, and returns the size of its body. `limit_bytes` applies once, at
    /// the first fragment, to the whole frame.
    pub fn push_fragment(&mut self, frame: &[u8], offset: usize, limit_bytes: usize) -> Result<usize, QueueError> {
        let body = &frame[offset..frame.len().min(offset + BODY_BYTES)];
        let limit_bytes = if offset == 0 { limit_bytes.saturating_sub(frame.len() - body.len()) } else { usize::MAX };
        let mut header = Vec::new();
        write_header(&mut header, FRAGMENT_FRAME, body.len());
        self.queue.push(&header, body, limit_bytes).map(|()| body.len())
    }
}

/// Reads an event queue, and joins its fragments.
#[derive(Debug)]
pub struct EventReceiver {
    pub queue: QueueReader,
    /// At most one frame, which is incomplete while its fragments arrive, or the frames of one read from a backlog file.
    assembly: ByteQueue,
    /// Whether a fragment has arrived since the last `release_idle_memory`.
    is_active: bool,
}

impl EventReceiver {
    pub fn new(queue: QueueReader) -> Self {
        queue.get_word(word::ACCEPTS_FRAGMENTS).store(1, Relaxed);
        Self { queue, assembly: ByteQueue::default(), is_active: false }
    }

    /// Whether a whole frame is available. If not, the daemon signals its next frame or fragment.
    #[inline]
    pub fn poll_frame(&mut self) -> bool {
        while peek_frame(self.assembly.get_bytes()).is_none() {
            if !self.queue.poll_frame() {
                return false;
            } else if self.queue.peek_frame_type() != Ok(FRAGMENT_FRAME) || self.append_fragment().is_err() {
                // `take_frame` reports the error.
                break;
            }
        }
        true
    }

    /// Continues the frames of an ended queue with those of `backlog_file`. Returns whether a whole frame is available.
    pub fn read_backlog(&mut self, mut backlog_file: impl Read) -> bool {
        while peek_frame(self.assembly.get_bytes()).is_none()
            && self.assembly.read_from(&mut backlog_file, BODY_BYTES) == ReadOutcome::LimitReached
        {}
        peek_frame(self.assembly.get_bytes()).is_some()
    }

    /// Returns the next frame. [`EventReceiver::poll_frame`] must have returned true.
    #[inline]
    pub fn take_frame(&mut self) -> Result<&[u8], QueueError> {
        match peek_frame(self.assembly.get_bytes()).map(<[u8]>::len) {
            Some(frame_bytes) => Ok(self.assembly.consume(frame_bytes)),
            None => self.queue.borrow_frame(),
        }
    }

    /// Frees the buffer if no fragment has arrived since the previous call.
    pub fn release_idle_memory(&mut self) {
        if !std::mem::take(&mut self.is_active) {
            self.assembly.shrink();
        }
    }

    #[cold]
    fn append_fragment(&mut self) -> Result<(), QueueError> {
        let body = &self.queue.borrow_frame()?[HEADER_BYTES..];
        let frame = self.assembly.get_tail();
        if frame.is_empty() {
            frame.reserve_exact(peek_frame_size(body).unwrap_or(0));
        }
        frame.extend_from_slice(body);
        self.queue.release_frames();
        self.is_active = true;
        Ok(())
    }
}
