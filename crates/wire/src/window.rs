//! The frame and the limits of [`capability::RECEIVE_WINDOW`](crate::handshake::capability::RECEIVE_WINDOW).
//!
//! A library that waits for a credit must buffer the events before it. The window bounds those, so that the library can
//! always continue to read. See `journal/receive-window.md`.

use crate::frame::{split_frame, write_frame};
use crate::reader::{DecodeError, Reader};

pub const WINDOW_FRAME: u8 = 0x0a;

/// A client writes a [`Window`] whenever its `consumed_bytes` has grown by this much.
pub const WINDOW_UPDATE_BYTES: u64 = 256 << 10;
/// The window has this, and outside a replay the receive limit and the enlargement of the socket's buffer. It covers the
/// consumed bytes that are not reported yet, and a message of the largest size.
pub const WINDOW_MARGIN_BYTES: usize = 3 << 19;

/// Returns a size that the unreceived messages within a window never reach.
pub fn compute_max_buffered_bytes(receive_limit_bytes: usize) -> usize {
    2 * receive_limit_bytes + (5 << 20)
}

/// Moves the start of a connection's receive window. It has no cost, and is no request.
///
/// A frame that repeats the previous value reports a *missed refill*: the application has found no event while the daemon
/// had announced more, and has not waited for those.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Window {
    /// The bytes that the client has read after the welcome frame, less those of the events that it still buffers.
    pub consumed_bytes: u64,
}

impl Window {
    /// Appends a complete frame.
    pub fn write(&self, output: &mut Vec<u8>) {
        write_frame(output, WINDOW_FRAME, |output| output.extend_from_slice(&self.consumed_bytes.to_le_bytes()));
    }

    /// Decodes a complete frame.
    #[inline]
    pub fn decode(frame: &[u8]) -> Result<Self, DecodeError> {
        match split_frame(frame)? {
            (WINDOW_FRAME, body) => Ok(Self { consumed_bytes: Reader(body).read_u64()? }),
            (frame_type, _) => Err(DecodeError::UnexpectedFrame(frame_type)),
        }
    }
}
