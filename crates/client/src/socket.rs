//! The socket transport.

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use ordercast_shm::{DESCRIPTOR_COUNT, Wakeup};
use ordercast_wire::DecodeError;
use ordercast_wire::buffer::{ByteQueue, ReadOutcome};
use ordercast_wire::frame::{peek_frame, peek_frame_size};
use ordercast_wire::handshake::Welcome;
use ordercast_wire::session::{ClientFrame, ControlFrame, Credit};
use ordercast_wire::window::{WINDOW_UPDATE_BYTES, Window, compute_max_buffered_bytes};
use rustix::event::{PollFd, PollFlags};
use rustix::io::Errno;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, RecvMsg, SendAncillaryBuffer, SendFlags};

use crate::backlog_file::{BacklogFile, SocketReader};
use crate::error::Ending;
use crate::liveness::Liveness;
use crate::poller::convert_duration;
use crate::refill::RefillPolicy;
use crate::{Error, NoticeReason, Refusal, Result};

const READ_BYTES: usize = 64 << 10;
/// This many reads take more than the daemon's socket buffer holds.
const BUFFER_READ_COUNT: usize = 10;
/// A sender that does not receive reads its credit this often.
const CREDIT_READ_INTERVAL: Duration = Duration::from_millis(1);
/// Only reads show a stopping daemon that the application still receives. So while events are buffered, a receive
/// replaces the taken ones this often. With more frequent reads, the buffer of a fast application would not shrink.
const PROGRESS_READ_INTERVAL: Duration = Duration::from_secs(1);
const MIN_PROGRESS_BYTES: usize = 4 << 10;

/// Returns whether `stream` has one of `flags`, a hang-up or an error within `timeout`. A signal ends the wait early.
pub fn poll_socket(stream: &UnixStream, flags: PollFlags, timeout: Duration) -> bool {
    rustix::event::poll(&mut [PollFd::new(stream, flags)], Some(&convert_duration(timeout))) == Ok(1)
}

pub fn is_writable(stream: &UnixStream) -> bool {
    poll_socket(stream, PollFlags::OUT, Duration::ZERO)
}

fn write_window(stream: &UnixStream, consumed_bytes: u64) -> Result<usize, Errno> {
    let mut frame = Vec::new();
    Window { consumed_bytes }.write(&mut frame);
    rustix::net::send(stream, &frame, SendFlags::NOSIGNAL)
}

/// Reads once, and appends the descriptors that accompany the bytes to `descriptors`.
pub fn read_with_descriptors(
    stream: &UnixStream,
    buffer: &mut [u8],
    descriptors: &mut Vec<OwnedFd>,
    flags: RecvFlags,
) -> Result<RecvMsg, Errno> {
    let mut control_bytes = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTOR_COUNT))];
    let mut control = RecvAncillaryBuffer::new(&mut control_bytes);
    let received =
        rustix::net::recvmsg(stream, &mut [IoSliceMut::new(buffer)], &mut control, flags | RecvFlags::CMSG_CLOEXEC)?;
    for message in control.drain() {
        if let RecvAncillaryMessage::ScmRights(rights) = message {
            descriptors.extend(rights);
        }
    }
    Ok(received)
}

#[derive(Debug)]
pub struct SocketChannel {
    backlog_file: BacklogFile,
    /// The notice, once it is read, while the frames of that file precede it.
    deferred_notice: Option<NoticeReason>,
    /// Bytes from the socket that do not yet form a frame.
    input: ByteQueue,
    /// Event frames. The last is incomplete while its fragments arrive.
    events: ByteQueue,
    /// The size of the frames that have left `events` since the last read.
    taken_bytes: usize,
    read_at: Instant,
    /// The value in the last backlog frame.
    has_backlog: bool,
    /// Whether the daemon has more bytes, and no wait for those has begun since the last read.
    is_refill_due: bool,
    refill_policy: RefillPolicy,
    /// Signals the events that a call other than a receive has taken out of the socket.
    pub wakeup: Wakeup,
    pub credit: Credit,
    pub ending: Option<Ending>,
    /// Increases with every sign of life from the daemon.
    pub progress_count: u64,
    credit_read_at: Instant,
    /// The total request cost that the last flush frame covered.
    flush_bytes: u64,
    /// Whether the socket has taken a frame since the last [`SocketChannel::read_heartbeats`].
    has_written: bool,
    /// A call that waits for a credit fails once `events` exceeds this.
    pub max_buffered_bytes: usize,
    /// The bytes that were read after the welcome frame.
    stream_bytes: u64,
    /// The consumed bytes at which the next window frame is due. `u64::MAX` without a receive window.
    next_window_bytes: u64,
}

impl SocketChannel {
    pub fn new(welcome: &Welcome, has_window: bool) -> io::Result<Self> {
        let limit_bytes = welcome.receive_limit_bytes as usize;
        Ok(Self {
            backlog_file: BacklogFile::Absent,
            deferred_notice: None,
            input: ByteQueue::default(),
            events: ByteQueue::default(),
            taken_bytes: 0,
            read_at: Instant::now(),
            has_backlog: false,
            is_refill_due: false,
            refill_policy: RefillPolicy::default(),
            wakeup: Wakeup::new()?,
            credit: Credit::default(),
            ending: None,
            progress_count: 0,
            credit_read_at: Instant::now(),
            flush_bytes: 0,
            has_written: false,
            max_buffered_bytes: if has_window { compute_max_buffered_bytes(limit_bytes) } else { limit_bytes },
            stream_bytes: 0,
            next_window_bytes: if has_window { WINDOW_UPDATE_BYTES } else { u64::MAX },
        })
    }

    /// Whether an event frame is available. If not, the socket had no more bytes.
    pub fn poll_frame(&mut self, stream: &UnixStream) -> bool {
        if self.taken_bytes >= MIN_PROGRESS_BYTES
            && self.has_frame()
            && self.read_at.elapsed() >= PROGRESS_READ_INTERVAL
        {
            self.read_frames(stream, self.taken_bytes.min(READ_BYTES));
        }
        while !self.has_frame() && self.read_frames(stream, READ_BYTES) {}
        self.write_window_if_due(stream);
        self.has_frame()
    }

    /// Returns whether the daemon has announced more bytes, and has then written some within [`REFILL_TIMEOUT`].
    pub fn wait_for_refill(&mut self, stream: &UnixStream, has_event_loop: bool) -> bool {
        let had_skipped = self.refill_policy.refill_skipped_at.is_some();
        let is_refilled = self.is_refill_due
            && self.refill_policy.wait_for_refill(has_event_loop, |timeout| {
                self.is_refill_due = false;
                poll_socket(stream, PollFlags::IN, timeout)
            });
        if !had_skipped && self.refill_policy.refill_skipped_at.is_some() && self.next_window_bytes != u64::MAX {
            // A repeated value reports the skipped wait, so that the waiting events do not count against the limit.
            // A full socket has requests that the daemon does not read, and an ended one needs no report.
            _ = write_window(stream, self.next_window_bytes - WINDOW_UPDATE_BYTES);
        }
        is_refilled
    }

    /// Returns the next event frame. [`SocketChannel::poll_frame`] must have returned true.
    pub fn take_frame(&mut self) -> &[u8] {
        self.refill_policy.record_taken_event();
        let frame_bytes = peek_frame_size(self.events.get_bytes()).expect("a frame is available");
        self.taken_bytes += frame_bytes;
        self.events.consume(frame_bytes)
    }

    /// Reads the newest credit, and keeps the events before it. Fails if they exceed `max_buffered_bytes`.
    ///
    /// A daemon with a backlog refills the socket during these reads. So they end after one buffer's worth, unless fewer
    /// than `awaited_bytes` are confirmed.
    pub fn read_credit(&mut self, stream: &UnixStream, awaited_bytes: u64) -> Result<()> {
        let had_frame = self.has_frame();
        let (mut is_readable, mut read_count) = (true, 0);
        while is_readable && !(self.has_frame() && self.events.get_bytes().len() > self.max_buffered_bytes) {
            read_count += 1;
            is_readable = self.read_frames(stream, READ_BYTES)
                && (read_count < BUFFER_READ_COUNT || !self.has_frame() || self.credit.confirmed_bytes < awaited_bytes);
        }
        if !had_frame && self.has_frame() {
            self.wakeup.signal();
        }
        if is_readable { Err(Error::ReceiveBufferFull) } else { Ok(()) }
    }

    /// Lets a sender learn that the daemon is full, without a read for each send.
    pub fn read_credit_if_due(&mut self, stream: &UnixStream, now: Instant) {
        if now - self.credit_read_at >= CREDIT_READ_INTERVAL {
            self.credit_read_at = now;
            // Only a request that has to wait fails at the receive limit.
            let _ = self.read_credit(stream, 0);
        }
    }

    /// Reads past unreceived events, because unread bytes do not show when the daemon wrote them.
    pub fn read_heartbeats(&mut self, stream: &UnixStream) {
        let has_written = std::mem::take(&mut self.has_written);
        // Beyond the receive limit, only a write that does not progress shows silence.
        if self.read_credit(stream, 0).is_err() && (has_written || is_writable(stream)) {
            self.progress_count += 1;
        }
    }

    /// Writes the frame `head` + `tail` to the kernel, entirely or not at all, so that it survives this process.
    ///
    /// After a partial write it waits for the daemon, which reads a whole send window ahead even when it is full.
    pub fn send_frame(&mut self, stream: &UnixStream, liveness: &mut Liveness, head: &[u8], tail: &[u8]) -> Result<()> {
        let mut slices = &mut [IoSlice::new(head), IoSlice::new(tail)][..];
        let mut is_started = false;
        while !slices.is_empty() {
            match rustix::net::sendmsg(stream, slices, &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL) {
                Ok(byte_count) => {
                    IoSlice::advance_slices(&mut slices, byte_count);
                    (is_started, self.has_written) = (true, true);
                }
                Err(Errno::PIPE | Errno::CONNRESET) => return Err(Error::Closing),
                Err(Errno::AGAIN) if !is_started => return Err(Error::Refused(Refusal::SendWindowFull)),
                Err(Errno::AGAIN) if self.wait_until_writable(stream, liveness) => {}
                Err(error) if !is_started => return Err(Error::Io(error.into())),
                Err(error) => {
                    // The daemon would take a later frame for the rest of this one.
                    let _ = stream.shutdown(Shutdown::Both);
                    let ending = if error == Errno::AGAIN { Ending::Silent } else { Ending::Lost };
                    return Err((*self.ending.get_or_insert(ending)).into());
                }
            }
        }
        Ok(())
    }

    /// Asks for a credit that covers `sent_bytes`. If the socket is full, its next edge causes another call.
    pub fn request_credit(
        &mut self,
        stream: &UnixStream,
        liveness: &mut Liveness,
        sent_bytes: u64,
        refused_count: u64,
    ) {
        if self.flush_bytes < sent_bytes {
            let mut frame = Vec::new();
            ClientFrame::Flush { refused_count }.write(&mut frame);
            if self.send_frame(stream, liveness, &frame, &[]).is_ok() {
                self.flush_bytes = sent_bytes;
            }
        }
    }

    pub fn shrink_buffers(&mut self) {
        self.input.shrink();
        self.events.shrink();
    }

    /// Returns false if the daemon neither reads nor writes for the silence timeout.
    fn wait_until_writable(&mut self, stream: &UnixStream, liveness: &mut Liveness) -> bool {
        // Beyond the receive limit no heartbeat is read, so the timeout starts with the blocked write.
        if self.read_credit(stream, 0).is_err() {
            self.progress_count += 1;
        }
        liveness.record_sample(Instant::now(), self.progress_count);
        while !poll_socket(stream, PollFlags::OUT, liveness.get_check_interval()) {
            let _ = self.read_credit(stream, 0);
            liveness.record_sample(Instant::now(), self.progress_count);
            if liveness.is_silent() {
                return false;
            }
        }
        self.progress_count += 1;
        true
    }

    /// No other frame may be partly written. The kernel does not split this one, and at a full socket it stays due.
    fn write_window_if_due(&mut self, stream: &UnixStream) {
        let consumed_bytes = self.stream_bytes - self.events.get_size() as u64;
        if consumed_bytes >= self.next_window_bytes {
            self.next_window_bytes = match write_window(stream, consumed_bytes) {
                Ok(_) => consumed_bytes + WINDOW_UPDATE_BYTES,
                Err(Errno::PIPE) => u64::MAX,
                Err(_) => self.next_window_bytes,
            };
        }
    }

    fn has_frame(&self) -> bool {
        peek_frame(self.events.get_bytes()).is_some()
    }

    /// Reads once, and returns whether the socket may have more.
    fn read_frames(&mut self, stream: &UnixStream, max_bytes: usize) -> bool {
        (self.taken_bytes, self.read_at) = (0, Instant::now());
        if self.ending.is_some() {
            return false;
        }
        let previous_bytes = self.input.get_bytes().len();
        let outcome = match self.deferred_notice {
            None => self.input.read_from(SocketReader(stream, &mut self.backlog_file), max_bytes),
            Some(_) => self.input.read_from(&mut self.backlog_file, max_bytes),
        };
        let has_read = self.input.get_bytes().len() > previous_bytes;
        self.progress_count += u64::from(has_read);
        self.stream_bytes += (self.input.get_size() - previous_bytes) as u64;
        if let Err(error) = self.sort_frames() {
            self.ending = Some(Ending::InvalidFrame(error));
        } else if let Some(Ending::Notice(reason)) = self.ending
            && self.backlog_file.is_present()
        {
            (self.ending, self.deferred_notice) = (None, Some(reason));
            return true;
        } else if outcome == ReadOutcome::Ended {
            self.backlog_file = BacklogFile::Absent;
            self.ending.get_or_insert(self.deferred_notice.map_or(Ending::Lost, Ending::Notice));
        }
        if has_read {
            self.is_refill_due = self.has_backlog || !self.input.get_bytes().is_empty();
        }
        outcome == ReadOutcome::LimitReached
    }

    /// Applies the control frames in `input`, and moves the event frames to `events`.
    fn sort_frames(&mut self) -> Result<(), DecodeError> {
        while let Some(frame_bytes) = peek_frame(self.input.get_bytes()).map(<[u8]>::len) {
            let frame = self.input.consume(frame_bytes);
            match ControlFrame::decode(frame)? {
                None => self.events.get_tail().extend_from_slice(frame),
                Some(ControlFrame::Fragment(bytes)) => self.events.get_tail().extend_from_slice(bytes),
                Some(ControlFrame::Backlog(has_backlog)) => self.has_backlog = has_backlog,
                Some(ControlFrame::Credit(credit)) => self.credit = credit,
                Some(ControlFrame::Notice(reason)) => self.ending = Some(Ending::Notice(reason)),
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::os::unix::fs::FileExt;

    use ordercast_wire::event::MESSAGE_FRAME;
    use ordercast_wire::frame::write_frame;

    use super::*;
    use crate::refill::{MAX_WAIT_BUDGET, REFILL_TIMEOUT};

    /// Also returns the client's and the daemon's end of a socket.
    fn create_channel() -> (SocketChannel, UnixStream, UnixStream) {
        let (stream, daemon_stream) = UnixStream::pair().unwrap();
        [&stream, &daemon_stream].iter().for_each(|each| each.set_nonblocking(true).unwrap());
        let welcome = Welcome {
            connection_id: 1,
            send_window_bytes: 1,
            receive_limit_bytes: 1 << 20,
            silence_timeout_ms: 20,
            name: "",
        };
        (SocketChannel::new(&welcome, false).unwrap(), stream, daemon_stream)
    }

    #[test]
    fn buffered_events_are_replaced_only_after_an_interval_and_by_their_own_size() {
        let (mut channel, stream, mut daemon_stream) = create_channel();
        let mut frame = Vec::new();
        write_frame(&mut frame, MESSAGE_FRAME, |body| body.extend([0; 20_000]));
        for _ in 0..2 {
            daemon_stream.write_all(&frame.repeat(6)).unwrap();
            channel.read_credit(&stream, 0).unwrap();
        }
        daemon_stream.write_all(&frame.repeat(6)).unwrap();
        let (later_time, earlier_time) =
            (Instant::now() + Duration::from_secs(3600), Instant::now() - PROGRESS_READ_INTERVAL);
        for (read_at, taken_count, expected_count) in [(earlier_time, 1, 12), (later_time, 5, 7), (earlier_time, 0, 10)]
        {
            channel.read_at = read_at;
            (0..taken_count).for_each(|_| _ = channel.take_frame());
            assert!(channel.poll_frame(&stream));
            assert_eq!(channel.events.get_bytes().len(), expected_count * frame.len());
        }
    }

    #[test]
    fn request_reads_past_one_socket_buffer_only_for_a_confirmation() {
        for (awaited_bytes, expected_count) in [(0, BUFFER_READ_COUNT), (1, 12)] {
            let (mut channel, stream, _) = create_channel();
            let (mut frame, file) = (Vec::new(), tempfile::tempfile().unwrap());
            write_frame(&mut frame, MESSAGE_FRAME, |body| body.resize(READ_BYTES, 0));
            // Like a socket that the daemon refills, a file never blocks.
            file.write_all_at(&frame.repeat(12), 0).unwrap();
            (channel.backlog_file, channel.deferred_notice) =
                (BacklogFile::Open(file), Some(NoticeReason::DaemonStopped));
            channel.read_credit(&stream, awaited_bytes).unwrap();
            assert_eq!(channel.events.get_bytes().len(), expected_count * frame.len());
        }
    }

    #[test]
    fn event_loop_waits_for_a_refill_only_within_the_budget_of_a_late_iteration() {
        let (mut channel, stream, mut daemon_stream) = create_channel();
        let mut frames = Vec::new();
        write_frame(&mut frames, MESSAGE_FRAME, |body| body.push(0));
        ControlFrame::Backlog(true).write(&mut frames);
        daemon_stream.write_all(&frames).unwrap();
        let mut run_receive = |channel: &mut SocketChannel| {
            assert!(channel.poll_frame(&stream));
            channel.take_frame();
            daemon_stream.write_all(&frames).unwrap();
            channel.wait_for_refill(&stream, true)
        };
        assert!(!run_receive(&mut channel));
        *channel.refill_policy.refill_skipped_at.as_mut().unwrap() -= Duration::from_secs(1);
        assert!(run_receive(&mut channel));
        assert!(channel.poll_frame(&stream));
        for _ in 0..MAX_WAIT_BUDGET.as_millis() / REFILL_TIMEOUT.as_millis() {
            channel.is_refill_due = true;
            assert!(!channel.wait_for_refill(&stream, true));
        }
        assert_eq!(channel.refill_policy.wait_budget, Duration::ZERO);
    }

    #[test]
    fn no_frame_follows_an_incomplete_one() {
        let (mut channel, stream, mut daemon_stream) = create_channel();
        let mut liveness = Liveness::new(Duration::from_millis(20), Instant::now());
        let result = channel.send_frame(&stream, &mut liveness, &[], &vec![0; 64 << 20]);
        assert!(matches!(result, Err(Error::DaemonSilent)), "{result:?}");
        let mut bytes = Vec::new();
        let _ = daemon_stream.read_to_end(&mut bytes);
        let written_bytes = bytes.len();
        channel.request_credit(&stream, &mut liveness, 1, 0);
        let _ = daemon_stream.read_to_end(&mut bytes);
        assert_eq!(bytes.len(), written_bytes);
    }
}
