//! The direction from the daemon to a client, on either transport.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;

use nix::errno::Errno;
use nix::sys::socket::{self, MsgFlags};
use ordercast_shm::{ClosedEventQueue, EventSender};
use ordercast_wire::buffer::ByteQueue;
use ordercast_wire::event::NoticeReason;
use ordercast_wire::frame::{peek_frame, peek_frame_size};
use ordercast_wire::session::{ControlFrame, Credit, FRAGMENT_BYTES};

use super::backlog_file;
use super::receive_budget::ReceiveCharge;
use super::receive_window::ReceiveWindow;
use super::shared_frames::DeferredFrames;
use super::socket_buffer::{open_notice_space, resize_buffer};

/// The events in a socket's backlog. Further ones are deferred, so that no growth or release copies more than this.
pub const MAX_BACKLOG_BYTES: usize = 2 * FRAGMENT_BYTES + (1 << 10);

pub enum Output {
    Socket(Box<SocketOutput>),
    Queue(EventSender),
    /// Discards every frame. It has the queue until that becomes a closed buffer.
    Closed(Option<Box<ClosedEventQueue>>),
}

impl Output {
    /// Skips a socket's unsent events. The caller then closes the output.
    pub fn send_notice(&mut self, stream: &UnixStream, credit: Credit, reason: NoticeReason) {
        match self {
            Self::Socket(output) => output.write_notice(stream, credit, reason),
            Self::Queue(events) => events.send_notice(reason),
            Self::Closed(_) => {}
        }
    }

    pub fn close(&mut self) {
        *self = match std::mem::replace(self, Self::Closed(None)) {
            Self::Socket(_) => Self::Closed(None),
            Self::Queue(events) => Self::Closed(Some(Box::new(events.into()))),
            closed @ Self::Closed(_) => closed,
        };
    }

    /// Makes the next flush send a credit frame. Returns false if the transport has none.
    pub fn request_credit_frame(&mut self) -> bool {
        let Self::Socket(output) = self else { return false };
        output.is_credit_due = true;
        true
    }

    pub fn is_closed(&self) -> bool {
        matches!(self, Self::Closed(_))
    }

    pub fn get_queued_bytes(&mut self) -> usize {
        match self {
            Self::Socket(output) => output.get_backlog_bytes(),
            Self::Queue(events) => events.queue.get_queued_bytes(),
            Self::Closed(_) => 0,
        }
    }

    /// Returns the memory that the output occupies beyond a small fixed amount, without the socket's buffer.
    #[inline]
    pub fn get_charge(&self) -> ReceiveCharge {
        let (kernel_bytes, heap_bytes) = match self {
            Self::Socket(output) => {
                (0, output.backlog.get_capacity().saturating_sub(ByteQueue::RETAINED_BYTES) + output.answer_bytes)
            }
            Self::Queue(events) => (events.queue.get_resident_bytes(), 0),
            Self::Closed(queue) => (queue.as_ref().map_or(0, |queue| queue.get_resident_bytes()), 0),
        };
        ReceiveCharge { kernel_bytes, heap_bytes }
    }

    /// Frees the memory of an earlier burst, unless the output is still busy.
    pub fn release_idle_memory(&mut self) {
        match self {
            Self::Socket(output) if output.backlog.get_bytes().is_empty() => output.backlog.shrink(),
            Self::Queue(events) => events.queue.release_idle_pages(),
            Self::Socket(_) | Self::Closed(_) => {}
        }
    }

    /// Frees all memory that holds no unread frame.
    pub fn release_unused_memory(&mut self) {
        match self {
            Self::Socket(output) => output.backlog.shrink(),
            Self::Queue(events) => events.queue.release_unused_pages(),
            Self::Closed(_) => {}
        }
    }
}

/// The frames that the kernel's socket buffer has not taken.
#[derive(Default)]
pub struct SocketOutput {
    backlog: ByteQueue,
    /// The parts of an answer that follow `backlog`, and their total size. Copying or freeing the list of a million groups at
    /// once would get the daemon suspended.
    answer_chunks: VecDeque<Vec<u8>>,
    answer_bytes: usize,
    /// The bytes at the front of `backlog` that complete a partly written frame.
    partial_frame_bytes: usize,
    /// The bytes of `backlog` up to the end of the last credit frame.
    credit_end_bytes: usize,
    /// The same for the last event frame or fragment.
    event_end_bytes: usize,
    /// The value in the last credit frame.
    reported_credit: Credit,
    is_credit_due: bool,
    /// The client waits until this much is confirmed.
    pub flush_bytes: u64,
    /// The value for the next credit frame.
    pub is_daemon_full: bool,
    /// Whether the socket is registered for `EPOLLOUT`. It is not otherwise, since every read would cause an event.
    pub awaits_socket_space: bool,
    /// The value in the last backlog frame. `None` unless the client has announced the capability `BACKLOG`.
    pub reported_backlog: Option<bool>,
    /// The result of [`SocketOutput::write_backlog_file`]. The notice carries its descriptor.
    pub backlog_file: Option<File>,
    /// The bytes that the socket has taken after the welcome frame.
    written_bytes: u64,
    /// `None` unless the client has announced the capability `RECEIVE_WINDOW`.
    pub window: Option<ReceiveWindow>,
}

/// Appends a short event frame, or the fragment of a long one at `offset`. Returns how many of its bytes it took.
fn write_event_part(output: &mut Vec<u8>, frame: &[u8], offset: usize) -> usize {
    let part = &frame[offset..frame.len().min(offset + FRAGMENT_BYTES)];
    if part.len() == frame.len() {
        output.extend_from_slice(frame);
    } else {
        ControlFrame::Fragment(part).write(output);
    }
    part.len()
}

impl SocketOutput {
    /// Sets the connection's first frame, without a limit, fragments or a copy.
    pub fn push_answer(&mut self, chunks: VecDeque<Vec<u8>>) {
        (self.answer_bytes, self.answer_chunks) = (chunks.iter().map(Vec::len).sum(), chunks);
    }

    /// Appends a credit frame that refuses sends to the `welcome` frame, so that the client reads both at once.
    pub fn append_initial_refusal(&mut self, welcome: &mut Vec<u8>) {
        (self.is_daemon_full, self.reported_credit.is_daemon_full) = (true, true);
        ControlFrame::Credit(self.reported_credit).write(welcome);
    }

    /// Applies [`write_event_part`] to the backlog.
    pub fn push_event_part(&mut self, frame: &[u8], offset: usize) -> usize {
        let byte_count = write_event_part(self.backlog.get_tail(), frame, offset);
        self.event_end_bytes = self.backlog.get_size();
        byte_count
    }

    /// Writes the events that [`SocketOutput::write_notice`] skips, then `deferred`, and then the notice `reason`.
    ///
    /// That notice replaces the socket's `SlowReader`, which thus remains for a client that loses the file.
    pub fn write_backlog_file(
        &self,
        writer: &mut impl Write,
        deferred: &DeferredFrames,
        reason: NoticeReason,
    ) -> io::Result<()> {
        let (mut buffer, mut frames) = (Vec::new(), &self.backlog.get_bytes()[self.partial_frame_bytes..]);
        while let Some(frame) = peek_frame(frames) {
            if matches!(ControlFrame::decode(frame), Ok(None | Some(ControlFrame::Fragment(_)))) {
                writer.write_all(frame)?;
            }
            frames = &frames[frame.len()..];
        }
        for (frame, mut offset) in deferred.iterate_frames() {
            while offset < frame.len() {
                offset += write_event_part(&mut buffer, frame, offset);
                writer.write_all(&buffer)?;
                buffer.clear();
            }
        }
        ControlFrame::Notice(reason).write(&mut buffer);
        writer.write_all(&buffer)
    }

    /// Whether [`SocketOutput::write_notice`] would skip an event.
    pub fn has_unsent_events(&self) -> bool {
        self.event_end_bytes > self.partial_frame_bytes
    }

    /// Appends a credit frame if the client needs one, unless the backlog already has one.
    pub fn push_credit_if_due(&mut self, credit: Credit, send_window_bytes: usize) {
        let unreported_bytes = credit.confirmed_bytes - self.reported_credit.confirmed_bytes;
        let is_due = self.is_credit_due
            || self.is_daemon_full != self.reported_credit.is_daemon_full
            || unreported_bytes > send_window_bytes as u64 / 4
            || (unreported_bytes > 0 && self.reported_credit.confirmed_bytes < self.flush_bytes);
        if is_due && self.credit_end_bytes == 0 {
            self.reported_credit = Credit { is_daemon_full: self.is_daemon_full, ..credit };
            ControlFrame::Credit(self.reported_credit).write(self.backlog.get_tail());
            self.credit_end_bytes = self.backlog.get_bytes().len();
            self.is_credit_due = false;
        }
    }

    #[inline]
    pub fn get_backlog_bytes(&self) -> usize {
        self.backlog.get_size() + self.answer_bytes
    }

    /// Returns the offset in the stream at which the next frame would start.
    #[inline]
    pub fn get_stream_bytes(&self) -> u64 {
        self.written_bytes + self.backlog.get_size() as u64
    }

    pub fn has_backlog(&self) -> bool {
        self.get_backlog_bytes() > 0
    }

    /// Writes as much as the socket takes. Fails if the client no longer reads.
    pub fn write_backlog(&mut self, stream: &UnixStream) -> nix::Result<()> {
        self.write_frames(stream, usize::MAX)?;
        while self.backlog.get_size() == 0
            && let Some(chunk) = self.answer_chunks.pop_front()
        {
            self.answer_bytes -= chunk.len();
            (self.partial_frame_bytes, self.backlog) = (chunk.len(), chunk.into());
            self.write_frames(stream, usize::MAX)?;
        }
        Ok(())
    }

    /// Lets a client that has emptied its socket know whether more frames follow at once. Call it after each write.
    ///
    /// A full socket cannot take the backlog frame, so its last frame stays incomplete, which has the same meaning.
    pub fn report_backlog(&mut self, stream: &UnixStream, has_deferred: bool, extra_bytes: usize) -> nix::Result<()> {
        if self.reported_backlog.is_none() {
            return Ok(());
        }
        if !self.has_backlog() && (!has_deferred || self.window.as_ref().is_some_and(|window| window.is_blocking)) {
            self.push_backlog_frame(has_deferred);
            self.write_backlog(stream)?;
        }
        if self.has_backlog() {
            self.push_backlog_frame(true);
            if self.partial_frame_bytes == 0 {
                open_notice_space(stream)?;
                self.write_frames(stream, 1)?;
                resize_buffer(stream, extra_bytes)?;
            }
        }
        Ok(())
    }

    fn push_backlog_frame(&mut self, has_backlog: bool) {
        if self.reported_backlog.replace(has_backlog) != Some(has_backlog) {
            ControlFrame::Backlog(has_backlog).write(self.backlog.get_tail());
        }
    }

    fn write_frames(&mut self, stream: &UnixStream, max_bytes: usize) -> nix::Result<()> {
        let bytes = self.backlog.get_bytes();
        if bytes.is_empty() {
            return Ok(());
        }
        let offered_bytes = &bytes[..bytes.len().min(max_bytes)];
        let written_bytes = match socket::send(stream.as_raw_fd(), offered_bytes, MsgFlags::MSG_NOSIGNAL) {
            Err(Errno::EAGAIN | Errno::ENOBUFS | Errno::ENOMEM) => 0,
            result => result?,
        };
        let mut frame_end = if written_bytes == bytes.len() { written_bytes } else { self.partial_frame_bytes };
        while frame_end < written_bytes {
            frame_end += peek_frame_size(&bytes[frame_end..]).expect("the backlog consists of whole frames");
        }
        self.partial_frame_bytes = frame_end - written_bytes;
        self.credit_end_bytes = self.credit_end_bytes.saturating_sub(written_bytes);
        self.event_end_bytes = self.event_end_bytes.saturating_sub(written_bytes);
        self.backlog.consume(written_bytes);
        self.written_bytes += written_bytes as u64;
        Ok(())
    }

    /// Completes the partly written frame, skips the others, and writes the notice into the reserved space.
    /// The kernel keeps it for the client, even after the daemon has exited.
    fn write_notice(&mut self, stream: &UnixStream, credit: Credit, reason: NoticeReason) {
        self.backlog.truncate(self.partial_frame_bytes);
        ControlFrame::Credit(credit).write(self.backlog.get_tail());
        ControlFrame::Notice(reason).write(self.backlog.get_tail());
        // These fail only if the client has left.
        let _ = open_notice_space(stream);
        if let Some(file) = &self.backlog_file {
            self.backlog.consume(backlog_file::send_descriptor(stream, file, self.backlog.get_bytes()));
            self.partial_frame_bytes = self.backlog.get_size();
        }
        let _ = self.write_backlog(stream);
    }
}
