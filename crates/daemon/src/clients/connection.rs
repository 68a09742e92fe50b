//! The state of one connection.
//!
//! It starts in `Handshake`, its first frame selects `Query` or `Session`, and each state can lead to `Ended`.
//!
//! Invariant: it never returns to an earlier state, and only a `Session` submits requests to the node.

use std::io::{ErrorKind, Read};
use std::net::Shutdown;
use std::os::fd::AsFd;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use ordercast_core::Time;
use ordercast_wire::buffer::ReadOutcome;
use ordercast_wire::event::{NoticeReason, ViewCause};
use ordercast_wire::session::Credit;
use rustix::io::ioctl_fionread;

use super::client_socket::ClientSocket;
use super::credit::RequestCredit;
use super::denials::AccessState;
use super::input::{Input, InputError};
use super::output::Output;
use super::owner_process::OwnerProcess;
use super::reader_lag::DeliveryClock;
use super::receive_budget::ReceiveCharge;
use super::receive_queue::ReceiveQueue;
use super::request_budget::RequestCharge;
use super::socket_buffer::{has_unread_bytes, resize_buffer};
use super::subscriptions::Registration;

/// No library can refuse requests faster than one per this many nanoseconds.
const MIN_REFUSAL_INTERVAL_NS: u128 = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConnectionState {
    /// The first frame is incomplete, or waits for a quorum, the release of its client name or its registration.
    Handshake,
    /// The event loop has yet to answer.
    Query { serial_number: u64 },
    /// The node knows the connection.
    Session,
    /// Only the last output remains.
    Ended,
}

/// The fields that a delivery uses come first, so that they share cache lines.
#[repr(C)]
pub struct Connection {
    pub output: Output,
    pub receive_charge: ReceiveCharge,
    /// The bytes by which the socket's buffer is enlarged.
    pub extra_socket_bytes: usize,
    pub is_flush_queued: bool,
    /// Whether `credit.confirmed_bytes` has changed since the last flush.
    pub has_new_confirmation: bool,
    /// Whether the next flush must wake a shared-memory client, whatever it publishes.
    pub is_wakeup_due: bool,
    /// Whether the rule for slow readers no longer applies. See `Output::begin_drain`.
    pub is_draining: bool,
    /// Present while the node knows a connection in `ConnectionState::Handshake`.
    pub registration: Option<Registration>,
    pub receive_queue: ReceiveQueue,

    /// The notice, while events in the daemon precede it.
    pub notice: Option<NoticeReason>,
    /// Whether the client has announced the capability `BACKLOG_FILE`.
    pub accepts_backlog_file: bool,
    /// Whether it has announced `RECEIVE_WINDOW` for a socket. The window itself ends with the output.
    pub accepts_window_frames: bool,
    /// The last request for `extra_socket_bytes`. The kernel can grant less, and the request is then not repeated.
    pub requested_socket_bytes: usize,
    /// When the client last made space in its blocked socket.
    pub read_at: Option<Time>,
    pub is_copy_queued: bool,
    pub is_removal_queued: bool,
    pub is_in_run_queue: bool,
    pub is_in_blocked_queue: bool,
    pub is_read_wait_queued: bool,
    /// Whether the next request waits for a confirmation, because the client ignores its send window.
    pub is_throttled: bool,
    /// Whether the socket may have unread bytes, or an unread end.
    pub is_socket_readable: bool,
    /// Whether the client can add no more requests.
    pub is_input_closed: bool,
    /// If set, the session ends with this cause once its remaining requests are submitted.
    pub disconnect_cause: Option<ViewCause>,
    pub credit: RequestCredit,
    pub sent_count: u64,
    pub input: Input,
    pub access: AccessState,
    /// Whether the access rules do not apply to a join of `$daemons`.
    pub is_daemon_group_allowed: bool,
    pub request_charge: RequestCharge,
    /// Whether other requests waited outside the send buffer, or shares applied, when the connection began.
    pub is_opened_in_backlog: bool,
    pub phase: ConnectionState,
    pub stream: ClientSocket,
    /// Present if the client has announced the capability `SINGLE_PROCESS`. Its exit counts as a hangup.
    pub owner_process: Option<OwnerProcess>,
    /// When any phase but `Session` times out.
    pub deadline: Time,
    /// The connection's entry in the schedule's timers.
    pub timer: Time,
    pub name: String,
    pub connection_id: u64,
    pub accepted_at: Time,
    /// The highest plausible count that the client has reported.
    refused_count: u64,
}

impl Connection {
    pub fn new(stream: ClientSocket, now: Time, deadline: Time) -> Self {
        Self {
            output: Output::Socket(Box::default()),
            receive_charge: ReceiveCharge::default(),
            extra_socket_bytes: 0,
            is_flush_queued: false,
            has_new_confirmation: false,
            is_wakeup_due: false,
            is_draining: false,
            registration: None,
            receive_queue: ReceiveQueue::new(0, DeliveryClock::default()),
            notice: None,
            accepts_backlog_file: false,
            accepts_window_frames: false,
            requested_socket_bytes: 0,
            read_at: None,
            is_copy_queued: false,
            is_removal_queued: false,
            is_in_run_queue: false,
            is_in_blocked_queue: false,
            is_read_wait_queued: false,
            is_throttled: false,
            is_socket_readable: true,
            is_input_closed: false,
            disconnect_cause: None,
            credit: RequestCredit::default(),
            sent_count: 0,
            input: Input::Socket(Default::default()),
            access: AccessState::default(),
            is_daemon_group_allowed: false,
            request_charge: RequestCharge::default(),
            is_opened_in_backlog: false,
            phase: ConnectionState::Handshake,
            stream,
            owner_process: None,
            deadline,
            timer: Time::NEVER,
            name: String::new(),
            connection_id: 0,
            accepted_at: now,
            refused_count: 0,
        }
    }

    /// Returns the values for a credit frame, except `is_daemon_full`.
    pub fn get_credit(&self) -> Credit {
        let (confirmed_bytes, denied_send_count) = (self.credit.confirmed_bytes, self.access.denied_send_count);
        Credit { confirmed_bytes, is_daemon_full: false, denied_send_count }
    }

    /// Returns the bytes of unread events, without those in the kernel's socket buffer.
    pub fn get_queued_bytes(&mut self) -> usize {
        self.output.get_queued_bytes() + self.receive_queue.deferred.get_byte_count()
    }

    /// Whether a notice that is sent now would follow an incomplete stream.
    pub fn has_unsent_events(&self) -> bool {
        self.receive_queue.deferred.get_byte_count() > 0
            || matches!(&self.output, Output::Socket(output) if output.has_unsent_events())
    }

    /// Ignores a report that would lower or saturate the daemon's counter, on which alerts depend.
    pub fn update_refused_count(&mut self, now: Time) -> u64 {
        let reported_count = match &self.input {
            Input::Socket(input) => input.refused_count,
            Input::Queue(requests) => requests.get_refused_count(),
        };
        if u128::from(reported_count) <= (now - self.accepted_at).as_nanos() / MIN_REFUSAL_INTERVAL_NS {
            self.refused_count = self.refused_count.max(reported_count);
        }
        self.refused_count
    }

    /// Returns the memory of the requests that remain in a closed input, after freeing that of the others.
    #[cold]
    pub fn measure_closed_input(&mut self) -> usize {
        match &mut self.input {
            Input::Socket(_) => self.count_accepted_bytes(),
            Input::Queue(requests) => requests.queue.release_read_pages(),
        }
    }

    /// Returns the bytes that the client has written and that are not yet submitted.
    pub fn count_accepted_bytes(&mut self) -> usize {
        match &mut self.input {
            Input::Socket(input) => input.buffer.get_size() + ioctl_fionread(&self.stream).unwrap_or(0) as usize,
            Input::Queue(requests) => requests.queue.count_unread_bytes(),
        }
    }

    /// Reads the socket once, and returns whether it has reached the end of the stream.
    pub fn read_socket(&mut self, max_bytes: usize) -> Result<bool, InputError> {
        let outcome = match &mut self.input {
            Input::Socket(input) => input.buffer.read_from(&mut self.stream, max_bytes),
            Input::Queue(_) => match self.stream.read(&mut [0]) {
                Ok(1) => return Err(InputError::UnexpectedSocketData),
                Err(error) if error.kind() == ErrorKind::WouldBlock => ReadOutcome::WouldBlock,
                _ => ReadOutcome::Ended,
            },
        };
        self.is_socket_readable = outcome == ReadOutcome::LimitReached;
        Ok(outcome == ReadOutcome::Ended)
    }

    /// Asks the kernel whether the client has closed its socket, without waiting for the epoll event.
    pub fn is_hangup_pending(&self) -> bool {
        poll(&mut [PollFd::new(self.stream.as_fd(), PollFlags::empty())], PollTimeout::ZERO) == Ok(1)
    }

    /// Atomically separates the accepted requests, which stay readable, from later ones, which fail in the client.
    pub fn close_input(&mut self) {
        if std::mem::replace(&mut self.is_input_closed, true) {
            return;
        }
        match &mut self.input {
            Input::Socket(_) => {
                // It cannot fail on a connected Unix socket.
                let _ = self.stream.shutdown(Shutdown::Read);
                self.is_socket_readable = true;
            }
            Input::Queue(requests) => requests.queue.close(),
        }
    }

    pub fn handle_hangup(&mut self) {
        self.close_input();
        self.disconnect_cause.get_or_insert(ViewCause::Disconnect);
        self.output.close();
        self.close_output();
    }

    /// Ends the event stream. Unsent events still need flushes, a backlog file, or else [`Connection::close_output`].
    pub fn end_stream(&mut self, reason: NoticeReason) {
        self.close_input();
        // A closed output no longer reports denials, so a denied send would count as ordered.
        if let (Input::Queue(requests), Output::Queue(_)) = (&mut self.input, &self.output) {
            requests.confirm(self.credit.confirmed_bytes);
        }
        self.notice.get_or_insert(reason);
        self.send_notice_if_due();
    }

    pub fn send_notice_if_due(&mut self) {
        if self.notice.is_some() && !self.has_unsent_events() {
            self.close_output();
        }
    }

    /// Sends the notice, if there is one. It becomes `SlowReader` if that discards events, so that no client takes an
    /// incomplete stream for a complete one.
    pub fn close_output(&mut self) {
        if self.has_unsent_events() && self.notice.is_some_and(|reason| reason != NoticeReason::ProtocolViolation) {
            self.notice = Some(NoticeReason::SlowReader);
        }
        self.receive_queue.deferred.discard_frames();
        self.receive_queue.held_bytes = 0;
        if let Some(reason) = self.notice.take() {
            let credit = self.get_credit();
            self.output.send_notice(&self.stream, credit, reason);
        }
        self.output.close();
    }

    pub fn release_idle_memory(&mut self) {
        if let Input::Socket(input) = &mut self.input
            && input.buffer.get_bytes().is_empty()
        {
            input.buffer.shrink();
        }
        self.receive_queue.deferred.release_idle_memory();
        self.output.release_idle_memory();
        self.release_socket_buffer();
    }

    /// Returns an enlarged socket buffer to its base size if the client has read it.
    pub fn release_socket_buffer(&mut self) {
        if self.extra_socket_bytes > 0
            && !self.receive_queue.deferred.is_blocked()
            && resize_buffer(&self.stream, 0).is_ok()
        {
            if has_unread_bytes(&self.stream) {
                // It has just succeeded with another size.
                let _ = resize_buffer(&self.stream, self.extra_socket_bytes);
            } else {
                (self.extra_socket_bytes, self.requested_socket_bytes) = (0, 0);
            }
        }
    }

    /// Updates `receive_charge`, and `total` by the same amounts.
    #[inline]
    pub fn update_charge(&mut self, total: &mut ReceiveCharge) {
        let mut charge = self.output.get_charge();
        charge.kernel_bytes += self.extra_socket_bytes;
        charge.heap_bytes += self.receive_queue.deferred.get_memory_bytes() + self.receive_queue.held_bytes;
        let previous = std::mem::replace(&mut self.receive_charge, charge);
        total.kernel_bytes = total.kernel_bytes + charge.kernel_bytes - previous.kernel_bytes;
        total.heap_bytes = total.heap_bytes + charge.heap_bytes - previous.heap_bytes;
    }
}
