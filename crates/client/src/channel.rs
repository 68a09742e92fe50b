//! The operations that both transports provide, and the end of a connection.

use std::io;
use std::net::Shutdown;
use std::os::fd::{AsFd, OwnedFd};
use std::time::{Duration, Instant};

use ordercast_shm::queue::QueueError;
use ordercast_shm::{ClientChannel, DESCRIPTOR_COUNT, Wakeup};
use ordercast_wire::event::NoticeReason;
use ordercast_wire::handshake::{Grant, Welcome, capability};
use ordercast_wire::session::{Credit, EventRef, SendDenial};
use rustix::event::PollFlags;

use crate::backlog_file::{BacklogFile, SocketReader};
use crate::error::Ending;
use crate::fork::ProcessSocket;
use crate::liveness::Liveness;
use crate::refill::RefillPolicy;
use crate::socket::{SocketChannel, is_writable, poll_socket};
use crate::views::Views;
use crate::{Error, RawDescriptors, Refusal, Result, Transport};

/// A request examines the socket for the daemon's exit, unless one has done so this recently.
const HANGUP_CHECK_INTERVAL: Duration = Duration::from_micros(100);
/// One call discards at most this many events, so that its caller can check a timeout.
const MAX_DISCARDED_EVENT_COUNT: usize = 4096;

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "a box would add a cache miss to each shared-memory receive")]
enum Carrier {
    SharedMemory(ClientChannel),
    Socket(Box<SocketChannel>),
}

#[derive(Debug)]
pub struct Channel {
    carrier: Carrier,
    stream: ProcessSocket,
    /// The events that follow those of a shared-memory queue.
    backlog_file: BacklogFile,
    queue_refill_policy: RefillPolicy,
    liveness: Liveness,
    next_hangup_check_at: Instant,
    /// An ending that the library detected. The events that arrived before it remain readable.
    ending: Option<Ending>,
    /// The error that a receive has returned. No event follows it.
    final_ending: Option<Ending>,
    /// Whether a request or a flush has failed because of the ending.
    has_failed_request: bool,
    /// Whether the previous `poll_event` found an event. The daemon is then alive, and the clock need not be read.
    has_recent_event: bool,
    refused_count: u64,
    /// The denied sends that receives have reported, and those that a receive or a flush has.
    received_denial_count: u64,
    pub reported_denial_count: u64,
    /// The limit that has caused the last received denial, unless the access rules have.
    pub exceeded_max_lease_ms: Option<u32>,
}

impl Channel {
    pub fn new(
        stream: ProcessSocket,
        transport: Transport,
        descriptors: Vec<OwnedFd>,
        welcome: &Welcome,
        grant: Grant,
    ) -> Result<Self> {
        stream.set_nonblocking(true)?;
        let carrier = match transport {
            Transport::Socket => {
                let has_window = grant.capabilities & capability::RECEIVE_WINDOW != 0;
                Carrier::Socket(Box::new(SocketChannel::new(welcome, has_window)?))
            }
            Transport::SharedMemory => {
                let descriptor_count = descriptors.len();
                let descriptors = descriptors.try_into().map_err(|_received_descriptors| {
                    let advice = match stream.try_clone() {
                        Ok(_) => "the sandbox has not passed the others, so",
                        Err(_) => "raise this process's descriptor limit, or",
                    };
                    io::Error::other(format!(
                        "received {descriptor_count} of {DESCRIPTOR_COUNT} shared-memory descriptors: \
                         {advice} use Transport::Socket"
                    ))
                })?;
                Carrier::SharedMemory(ClientChannel::new(descriptors)?)
            }
        };
        let liveness = Liveness::new(Duration::from_millis(welcome.silence_timeout_ms.into()), Instant::now());
        Ok(Self {
            carrier,
            stream,
            backlog_file: BacklogFile::Absent,
            queue_refill_policy: RefillPolicy::default(),
            liveness,
            next_hangup_check_at: Instant::now(),
            ending: None,
            final_ending: None,
            has_failed_request: false,
            has_recent_event: false,
            refused_count: 0,
            received_denial_count: 0,
            reported_denial_count: 0,
            exceeded_max_lease_ms: None,
        })
    }

    /// Precedes every access to the socket, the queues or the poller, all of which a child shares with its parent.
    #[inline]
    pub fn require_owner(&self) -> Result<()> {
        self.stream.owner.require_owner()
    }

    pub fn get_wakeup(&self) -> &Wakeup {
        match &self.carrier {
            Carrier::SharedMemory(memory) => memory.get_wakeup(),
            Carrier::Socket(socket) => &socket.wakeup,
        }
    }

    pub fn get_raw_descriptors(&self) -> RawDescriptors<'_> {
        RawDescriptors { event: self.get_wakeup().as_fd(), socket: self.stream.as_fd() }
    }

    pub fn get_check_interval(&self) -> Duration {
        self.liveness.get_check_interval()
    }

    #[inline]
    pub fn prefetch_requests(&self) {
        if let Carrier::SharedMemory(memory) = &self.carrier {
            memory.prefetch_requests();
        }
    }

    #[inline]
    pub fn prefetch_events(&self) {
        if let Carrier::SharedMemory(memory) = &self.carrier {
            memory.prefetch_events();
        }
    }

    /// Whether an event is available. Fails after the last event of a connection that has ended.
    #[inline]
    pub fn poll_event(&mut self) -> Result<bool> {
        self.require_owner()?;
        if let Some(ending) = self.final_ending {
            return Err(ending.into());
        }
        if self.poll_frame() {
            self.has_recent_event = true;
            return Ok(true);
        }
        if !std::mem::take(&mut self.has_recent_event) {
            self.sample_liveness(Instant::now());
        }
        let Some(ending) = self.get_ending() else { return Ok(false) };
        // The daemon may have published its last events between the two checks above.
        if self.poll_remaining_frame(ending) {
            return Ok(true);
        }
        let is_file_lost = matches!(self.backlog_file, BacklogFile::Discarded);
        let ending = if is_file_lost { Ending::Notice(NoticeReason::SlowReader) } else { ending };
        self.end_connection(ending);
        self.final_ending = Some(ending);
        Err(ending.into())
    }

    /// See [`SocketChannel::wait_for_refill`]. A queue needs refills once the daemon is short of memory.
    pub fn wait_for_refill(&mut self, has_event_loop: bool) -> bool {
        match &mut self.carrier {
            Carrier::SharedMemory(memory) => {
                memory.is_refill_due()
                    && self
                        .queue_refill_policy
                        .wait_for_refill(has_event_loop, |timeout| memory.wait_for_refill(timeout))
            }
            Carrier::Socket(socket) => socket.wait_for_refill(&self.stream, has_event_loop),
        }
    }

    /// Returns the next event, after applying it to `views`. [`Channel::poll_event`] must have returned true.
    #[inline]
    pub fn take_event(&mut self, views: Option<&mut Views>, connection_id: u64) -> Result<EventRef<'_>> {
        let frame = match &mut self.carrier {
            Carrier::SharedMemory(memory) => {
                self.queue_refill_policy.record_taken_event();
                memory.take_frame().map_err(Ending::InvalidQueue)
            }
            Carrier::Socket(socket) => Ok(socket.take_frame()),
        };
        if let Ok(Ok(SendDenial { send_index, max_lease_ms, group })) = frame.map(SendDenial::decode) {
            self.exceeded_max_lease_ms = max_lease_ms;
            self.received_denial_count += 1;
            self.reported_denial_count = self.reported_denial_count.max(self.received_denial_count);
            return Err(Error::SendDenied { send_index, group: group.into() });
        }
        let event = frame.and_then(|frame| {
            let event = EventRef::decode(frame).map_err(Ending::InvalidFrame)?;
            if let (Some(views), EventRef::View(view)) = (views, &event) {
                views.apply_view(view, connection_id).map_err(Ending::InvalidFrame)?;
            }
            Ok(event)
        });
        event.map_err(|ending| {
            (self.ending, self.final_ending) = (Some(ending), Some(ending));
            let _ = self.stream.shutdown(Shutdown::Both);
            ending.into()
        })
    }

    /// Makes the events that were taken cease to count against the receive limit.
    #[inline]
    pub fn release_events(&mut self) {
        if let Carrier::SharedMemory(memory) = &mut self.carrier {
            memory.release_frames();
        }
    }

    /// Discards the available events, and signals the wakeup if some remain. Their denials stay unreported.
    pub fn discard_events(&mut self) {
        for _ in 0..MAX_DISCARDED_EVENT_COUNT {
            if !self.poll_frame() {
                return self.release_events();
            }
            let result = match &mut self.carrier {
                Carrier::SharedMemory(memory) => memory.take_frame(),
                Carrier::Socket(socket) => Ok(socket.take_frame()),
            };
            if let Err(error) = result {
                return self.end_connection(Ending::InvalidQueue(error));
            }
        }
        self.get_wakeup().signal();
    }

    /// Returns `error`, with which a request or a flush fails.
    pub fn record_error(&mut self, error: Error) -> Error {
        self.has_failed_request |= error.is_ending();
        error
    }

    /// Whether a call has failed because of the ending.
    pub fn has_reported_end(&self) -> bool {
        self.has_failed_request || self.final_ending.is_some()
    }

    /// Returns the ending, whether or not events precede it. A notice takes precedence over the hang-up after it.
    #[inline]
    pub fn get_ending(&self) -> Option<Ending> {
        let reported_ending = match &self.carrier {
            Carrier::SharedMemory(memory) => {
                memory.get_notice().map(|notice| notice.map_or_else(Ending::InvalidFrame, Ending::Notice))
            }
            Carrier::Socket(socket) => socket.ending,
        };
        match self.ending {
            None | Some(Ending::Lost) => reported_ending.or(self.ending),
            ending => ending,
        }
    }

    /// Does the periodic work that a request needs. Fails if the connection has ended.
    #[inline]
    pub fn prepare_request(&mut self) -> Result<()> {
        self.require_owner()?;
        let now = Instant::now();
        if let Carrier::Socket(socket) = &mut self.carrier {
            socket.read_credit_if_due(&self.stream, now);
        } else if now >= self.next_hangup_check_at {
            // Unlike a socket, a queue accepts a request after its reader has exited.
            self.next_hangup_check_at = now + HANGUP_CHECK_INTERVAL;
            self.check_socket();
        }
        self.sample_liveness(now);
        let Some(ending) = self.get_ending() else { return Ok(()) };
        // An application that stopped at the final error would skip the remaining events.
        let has_events = self.final_ending.is_none() && self.poll_remaining_frame(ending);
        Err(self.record_error(if has_events { Error::Closing } else { ending.into() }))
    }

    #[inline]
    pub fn send_frame(&mut self, head: &[u8], tail: &[u8]) -> Result<()> {
        match &mut self.carrier {
            Carrier::SharedMemory(memory) => memory.send_frame(head, tail).map_err(|error| match error {
                QueueError::Closed => Error::Closing,
                error => Error::Io(io::Error::other(error)),
            }),
            Carrier::Socket(socket) => socket.send_frame(&self.stream, &mut self.liveness, head, tail),
        }
    }

    #[inline]
    pub fn get_credit(&self) -> Credit {
        match &self.carrier {
            Carrier::SharedMemory(memory) => memory.get_credit(),
            Carrier::Socket(socket) => socket.credit,
        }
    }

    /// Whether the transport itself would refuse a frame.
    pub fn is_write_blocked(&self) -> bool {
        !self.is_shared_memory() && !is_writable(&self.stream)
    }

    /// Asks for an edge once `confirmed_bytes` of `sent_bytes` are confirmed, and updates the credit.
    pub fn watch_confirmations(&mut self, confirmed_bytes: u64, sent_bytes: u64) -> Result<()> {
        match &mut self.carrier {
            Carrier::SharedMemory(memory) => memory.request_confirmation_wakeup(confirmed_bytes),
            Carrier::Socket(socket) => {
                socket.request_credit(&self.stream, &mut self.liveness, sent_bytes, self.refused_count);
                socket.read_credit(&self.stream, confirmed_bytes)?;
            }
        }
        Ok(())
    }

    /// Asks for an edge once the daemon's send buffer has space, and updates the credit.
    pub fn watch_buffer_space(&mut self) -> Result<()> {
        match &mut self.carrier {
            Carrier::SharedMemory(memory) => memory.request_buffer_space_wakeup(),
            Carrier::Socket(socket) => socket.read_credit(&self.stream, u64::MAX)?,
        }
        Ok(())
    }

    /// Fails if sends were denied that no call has reported.
    pub fn check_denials(&mut self) -> Result<()> {
        let count = self.get_credit().denied_send_count.saturating_sub(self.reported_denial_count);
        self.reported_denial_count += count;
        if count == 0 { Ok(()) } else { Err(Error::SendsDenied { count }) }
    }

    pub fn record_refusal(&mut self, refusal: Refusal) -> Error {
        self.refused_count += 1;
        if let Carrier::SharedMemory(memory) = &mut self.carrier {
            memory.set_refused_count(self.refused_count);
        }
        Error::Refused(refusal)
    }

    /// Examines the socket for the daemon's exit, or for its heartbeats.
    pub fn check_socket(&mut self) {
        if let Carrier::Socket(socket) = &mut self.carrier {
            socket.read_heartbeats(&self.stream);
        } else if self.has_hangup() {
            self.end_connection(Ending::Lost);
        }
    }

    /// Whether the daemon has closed the socket, even if unread bytes precede that.
    pub fn has_hangup(&self) -> bool {
        poll_socket(&self.stream, PollFlags::RDHUP, Duration::ZERO)
    }

    /// Returns the size of the unreceived events at which a socket is no longer read, or 0 for shared memory.
    pub fn get_max_buffered_bytes(&self) -> usize {
        match &self.carrier {
            Carrier::SharedMemory(_) => 0,
            Carrier::Socket(socket) => socket.max_buffered_bytes,
        }
    }

    pub fn is_shared_memory(&self) -> bool {
        matches!(self.carrier, Carrier::SharedMemory(_))
    }

    #[inline]
    pub fn sample_liveness(&mut self, now: Instant) {
        self.liveness.record_sample(now, self.get_progress_count());
        if self.liveness.is_check_due() {
            self.check_liveness(now);
        }
    }

    /// Ends the connection to a lost or silent daemon, and releases idle memory.
    pub fn check_liveness(&mut self, now: Instant) {
        match &mut self.carrier {
            Carrier::SharedMemory(memory) => memory.release_idle_memory(),
            Carrier::Socket(socket) => socket.shrink_buffers(),
        }
        self.liveness.record_sample(now, self.get_progress_count());
        self.liveness.record_check();
        // With a live daemon, shared memory needs no system call here.
        if self.liveness.is_heartbeat_late() || !self.is_shared_memory() {
            self.check_socket();
            self.liveness.record_sample(now, self.get_progress_count());
        }
        if let Some(ending) = self.get_ending().or(self.liveness.is_silent().then_some(Ending::Silent)) {
            self.end_connection(ending);
        }
    }

    #[inline]
    fn get_progress_count(&self) -> u64 {
        match &self.carrier {
            Carrier::SharedMemory(memory) => memory.get_heartbeat_count(),
            Carrier::Socket(socket) => socket.progress_count,
        }
    }

    #[inline]
    fn poll_frame(&mut self) -> bool {
        match &mut self.carrier {
            Carrier::SharedMemory(memory) => memory.poll_frame(),
            Carrier::Socket(socket) => socket.poll_frame(&self.stream),
        }
    }

    /// Like [`Channel::poll_frame`], after [`Channel::get_ending`] has returned `ending`.
    #[cold]
    fn poll_remaining_frame(&mut self, ending: Ending) -> bool {
        if self.poll_frame() {
            return true;
        }
        let (Carrier::SharedMemory(memory), Ending::Notice(_)) = (&mut self.carrier, ending) else { return false };
        // The daemon passes the file before it stores the notice. The bytes that carry it have no meaning.
        let _ = io::copy(&mut SocketReader(&self.stream, &mut self.backlog_file), &mut io::sink());
        let has_frame = memory.read_backlog(&mut self.backlog_file);
        if !has_frame && self.backlog_file.is_present() {
            self.backlog_file = BacklogFile::Absent;
        }
        has_frame
    }

    /// Closes the socket's two directions, so that a daemon that resumes releases the client's name and groups.
    fn end_connection(&mut self, ending: Ending) {
        if self.ending.is_none() {
            self.ending = Some(ending);
            let _ = self.stream.shutdown(Shutdown::Both);
        }
    }
}
