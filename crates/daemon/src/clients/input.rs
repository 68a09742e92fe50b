//! The direction from a client to the daemon, on either transport.

use std::time::Duration;

use ordercast_core::ResumptionError;
use ordercast_shm::RequestReceiver;
use ordercast_shm::queue::QueueError;
use ordercast_wire::DecodeError;
use ordercast_wire::buffer::ByteQueue;
use ordercast_wire::frame::{peek_frame, peek_frame_size};
use ordercast_wire::session::MAX_REQUEST_FRAME_BYTES;
use ordercast_wire::window::Window;

/// A protocol violation.
#[derive(Debug, thiserror::Error)]
pub enum InputError {
    #[error("a frame has {frame_bytes} bytes, expected at most {max_frame_bytes}")]
    FrameTooLong { frame_bytes: usize, max_frame_bytes: usize },
    #[error("a shared-memory client wrote to its socket after the hello frame")]
    UnexpectedSocketData,
    #[error("the client attached descriptors to its bytes")]
    UnexpectedDescriptors,
    #[error("the client published {unwritten_bytes} bytes of unwritten pages while request_budget_bytes was exceeded")]
    UnwrittenPages { unwritten_bytes: usize },
    #[error("a frame stayed incomplete for {timeout:?} while request_budget_bytes was exceeded")]
    FrameStalled { timeout: Duration },
    #[error("the access rules deny a send to {group:?}, and the client has not announced the capability `denials`")]
    SendDenied { group: String },
    #[error("the connection was still open when the client {successor:?} named it in a PREDECESSOR")]
    OpenPredecessor { successor: String },
    #[error(transparent)]
    Resumption(#[from] ResumptionError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Queue(#[from] QueueError),
}

#[derive(Default)]
pub struct SocketInput {
    pub buffer: ByteQueue,
    /// From the client's last flush frame.
    pub refused_count: u64,
    /// The size of the first frames of `buffer` that [`SocketInput::scan_window_frames`] has examined.
    scanned_bytes: usize,
}

impl SocketInput {
    /// Returns the first frame once it is complete. An excessive length fails as soon as the prefix has arrived.
    pub fn peek_frame(&self, max_frame_bytes: usize) -> Result<Option<&[u8]>, InputError> {
        match peek_frame_size(self.buffer.get_bytes()) {
            Some(frame_bytes) if frame_bytes > max_frame_bytes => {
                Err(InputError::FrameTooLong { frame_bytes, max_frame_bytes })
            }
            _ => Ok(peek_frame(self.buffer.get_bytes())),
        }
    }

    /// Removes the frame that [`SocketInput::peek_frame`] has returned.
    pub fn take_frame(&mut self) -> &[u8] {
        let frame_bytes = peek_frame_size(self.buffer.get_bytes()).expect("a frame is available");
        self.scanned_bytes = self.scanned_bytes.saturating_sub(frame_bytes);
        self.buffer.consume(frame_bytes)
    }

    /// Passes the window frames that are complete since the last call to `handle_window`. They stay queued.
    pub fn scan_window_frames(&mut self, mut handle_window: impl FnMut(Window)) {
        while let Some(frame) = peek_frame(&self.buffer.get_bytes()[self.scanned_bytes..]) {
            if let Ok(window) = Window::decode(frame) {
                handle_window(window);
            }
            self.scanned_bytes += frame.len();
        }
    }
}

pub enum Input {
    Socket(SocketInput),
    Queue(RequestReceiver),
}

impl Input {
    /// Whether a frame is available. If not, the client's next one causes an epoll event.
    #[inline]
    pub fn poll_frame(&mut self) -> Result<bool, InputError> {
        match self {
            Self::Socket(input) => Ok(input.peek_frame(MAX_REQUEST_FRAME_BYTES)?.is_some()),
            Self::Queue(requests) => Ok(requests.queue.poll_frame()),
        }
    }

    /// Returns the size that the next frame states. `poll_frame` must have returned true.
    pub fn peek_frame_size(&mut self) -> Result<usize, InputError> {
        match self {
            Self::Socket(input) => Ok(peek_frame_size(input.buffer.get_bytes()).expect("a frame is available")),
            Self::Queue(requests) => Ok(requests.queue.peek_frame_size()?),
        }
    }

    /// Returns the next frame, from memory that the client cannot change. `poll_frame` must have returned true.
    #[inline]
    pub fn take_frame<'a>(&'a mut self, copy_buffer: &'a mut Vec<u8>) -> Result<&'a [u8], InputError> {
        match self {
            Self::Socket(input) => Ok(input.take_frame()),
            Self::Queue(requests) => {
                requests.queue.copy_frame(MAX_REQUEST_FRAME_BYTES, copy_buffer)?;
                Ok(copy_buffer)
            }
        }
    }
}
