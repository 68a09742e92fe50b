//! New connections: acceptance, registration with the node, and admin queries.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use nix::sys::epoll::{EpollEvent, EpollFlags};
use nix::sys::socket::{ControlMessage, MsgFlags, sendmsg};
use ordercast_core::status::State;
use ordercast_core::{ClientKey, ConnectError, MAX_BIND_WAIT, Node, Time};
use ordercast_shm::DaemonChannel;
use ordercast_wire::DecodeError;
use ordercast_wire::event::{NoticeReason, ViewCause};
use ordercast_wire::handshake::{
    Answer, Grant, Hello, MAX_OPENING_FRAME_BYTES, Opening, RejectReason, Transport, Welcome, capability,
    check_client_name, encode_reply_header,
};

use super::administrator::require_administrator;
use super::client_socket::ClientSocket;
use super::connection::{Connection, ConnectionState};
use super::input::{Input, InputError};
use super::output::Output;
use super::owner_process::OwnerProcess;
use super::receive_queue::ReceiveQueue;
use super::request_budget::SMALL_FRAME_BYTES;
use super::socket_buffer::resize_buffer;
use super::{ClientServer, SETUP_COST_BYTES, WAKEUP_TOKEN_BIT};

pub const SOCKET_INTEREST: EpollFlags = EpollFlags::EPOLLIN.union(EpollFlags::EPOLLET);
/// `LEASE_DENIALS` and every lower bit.
const IMPLEMENTED_CAPABILITIES: u32 = capability::LEFT_TARGETS | (capability::LEFT_TARGETS - 1);
/// How long a client has to send its first frame, and how long a hello waits for its client name.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a client has to read a reply or a rejection.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
const NAME_RETRY_INTERVAL: Duration = Duration::from_millis(2);
/// Describes [`Node::has_departing_predecessor`].
pub const PREDECESSOR_FAULT: &str =
    "the clients of this daemon's previous incarnation have not yet left all their groups";
/// Most connections that one `poll_input` accepts.
pub const MAX_ACCEPT_COUNT: usize = 8;

/// An admin query that awaits [`ClientServer::send_reply`].
#[derive(Debug)]
pub struct Query {
    /// The client's JSON, not yet validated.
    pub body: Vec<u8>,
    key: ClientKey,
    serial_number: u64,
}

pub(super) struct Rejection(pub RejectReason, pub String);

impl From<InputError> for Rejection {
    fn from(error: InputError) -> Self {
        match error {
            InputError::Decode(DecodeError::UnsupportedVersion(_)) => {
                Self(RejectReason::UnsupportedVersion, error.to_string())
            }
            _ => Self(RejectReason::InvalidHandshake, format!("the first frame is invalid: {error}")),
        }
    }
}

impl From<io::Error> for Rejection {
    fn from(error: io::Error) -> Self {
        Self(RejectReason::ResourceLimit, format!("the daemon cannot set up the connection: {error}"))
    }
}

impl ClientServer {
    /// Returns the oldest unanswered query.
    pub fn take_query(&mut self) -> Option<Query> {
        self.queries.pop_front()
    }

    /// Whether the client of `query` is still connected.
    pub fn awaits_reply(&self, query: &Query) -> bool {
        let phase = ConnectionState::Query { serial_number: query.serial_number };
        self.connections.get(query.key).is_some_and(|connection| connection.phase == phase)
    }

    /// Returns the uid of the client of `query`, if that client administers the daemon.
    pub fn require_owner(&mut self, query: &Query) -> anyhow::Result<u32> {
        anyhow::ensure!(self.awaits_reply(query), "the client has left");
        let administrator = require_administrator(&self.connections[query.key].stream)?;
        Ok(self.last_administrator.insert(administrator).uid)
    }

    /// Sends the JSON `body` to the client of `query`, unless it has left, and closes the connection.
    pub fn send_reply(&mut self, query: Query, mut chunks: VecDeque<Vec<u8>>) {
        if self.awaits_reply(&query) {
            chunks.push_front(encode_reply_header(chunks.iter().map(Vec::len).sum()));
            self.send_last_answer(query.key, chunks);
        }
    }

    pub(super) fn accept_connections(&mut self) {
        for _ in 0..MAX_ACCEPT_COUNT {
            match self.listener.accept_stream() {
                Ok(Some(stream)) => self.add_connection(stream),
                Ok(None) => return,
                Err(error) => {
                    tracing::warn!(%error, client_count = self.sessions.len(), "cannot accept a client connection");
                    self.counters.accept_error_count += 1;
                    self.counters.rejected_connection_count +=
                        self.listener.reject_and_back_off(&error, &self.epoll, self.now);
                    return;
                }
            }
        }
    }

    pub(super) fn add_connection(&mut self, stream: ClientSocket) {
        let (deadline, max_count) = (self.now + HANDSHAKE_TIMEOUT, self.options.limits.get_max_connection_count());
        let key = self.connections.insert(Connection::new(stream, self.now, deadline));
        let connection = &mut self.connections[key];
        self.schedule.set_timer(key, connection, deadline);
        self.schedule.mark_runnable(key, connection);
        let event = EpollEvent::new(SOCKET_INTEREST, key as u64);
        if let Err(error) =
            resize_buffer(&connection.stream, 0).and_then(|()| self.epoll.add(&connection.stream, event))
        {
            self.reject_connection(key, io::Error::from(error).into());
        } else if self.connections.len() + self.closed_buffers.get_count() > max_count {
            let message = format!(
                "the daemon has {max_count} connections, the most that max_client_count allows; {} of them have ended, \
                 and their clients have yet to close them",
                self.closed_buffers.get_count()
            );
            self.reject_connection(key, Rejection(RejectReason::ResourceLimit, message));
        }
    }

    /// Gives a connection in `ConnectionState::Handshake` one time slice, and returns its cost.
    pub(super) fn continue_handshake(&mut self, key: ClientKey, node: &mut Node) -> usize {
        self.held_hellos.remove(&key);
        if self.connections[key].output.is_closed() {
            self.connections[key].phase = ConnectionState::Ended;
        } else if let Err(rejection) = self.handle_opening(key, node) {
            self.reject_connection(key, rejection);
        }
        if self.connections[key].phase == ConnectionState::Handshake {
            return 0;
        }
        self.cancel_registration(key, node);
        SETUP_COST_BYTES
    }

    /// Gives each held hello a time slice once `node` can bind or must reject its connection.
    pub(super) fn release_held_hellos(&mut self, node: &Node) {
        if !self.held_hellos.is_empty() && !must_hold_hellos(node) {
            for key in std::mem::take(&mut self.held_hellos) {
                self.schedule.mark_runnable(key, &mut self.connections[key]);
            }
        }
    }

    fn handle_opening(&mut self, key: ClientKey, node: &mut Node) -> Result<(), Rejection> {
        let has_space = self.has_request_space();
        let connection = &mut self.connections[key];
        let Input::Socket(input) = &connection.input else { unreachable!("a handshake uses the socket") };
        let max_bytes = if has_space { MAX_OPENING_FRAME_BYTES } else { SMALL_FRAME_BYTES };
        let read_bytes = max_bytes.saturating_sub(input.buffer.get_size());
        let is_ended = connection.is_socket_readable && read_bytes > 0 && connection.read_socket(read_bytes)?;
        if connection.stream.has_descriptors {
            return Err(InputError::UnexpectedDescriptors.into());
        }
        // The session has to read the end again.
        connection.is_socket_readable |= is_ended;
        let Input::Socket(input) = &connection.input else { unreachable!("a handshake uses the socket") };
        let Some(frame) = input.peek_frame(MAX_OPENING_FRAME_BYTES)?.map(<[u8]>::to_vec) else {
            if input.buffer.get_size() >= max_bytes {
                let message = "the daemon's read buffers exceed request_budget_bytes".to_owned();
                return Err(Rejection(RejectReason::ResourceLimit, message));
            } else if is_ended && input.buffer.get_size() == 0 {
                // `ordercast reload` and health checks connect without a request.
                connection.phase = ConnectionState::Ended;
            } else if is_ended {
                let message = "the connection ended within its first frame".to_owned();
                return Err(Rejection(RejectReason::InvalidHandshake, message));
            } else if self.now >= connection.deadline {
                let message = format!("the first frame was not complete within {HANDSHAKE_TIMEOUT:?}");
                return Err(Rejection(RejectReason::InvalidHandshake, message));
            }
            return Ok(());
        };
        match Opening::decode(&frame).map_err(InputError::from)? {
            Opening::Hello(hello) => {
                let capabilities = hello.read_capabilities(&frame);
                connection.access.accepts_denials = capabilities & capability::DENIALS != 0;
                connection.access.accepts_raised_claims = capabilities & capability::CLAIMS != 0;
                connection.access.accepts_lease_denials = capabilities & capability::LEASE_DENIALS != 0;
                connection.access.accepts_subscriptions = capabilities & capability::SUBSCRIPTIONS != 0;
                connection.access.accepts_tracked_leaves = capabilities & capability::LEFT_TARGETS != 0;
                connection.access.accepts_tail = capabilities & capability::TAIL != 0;
                connection.accepts_window_frames =
                    capabilities & capability::RECEIVE_WINDOW != 0 && hello.transport == Transport::Socket;
                if let Output::Socket(output) = &mut connection.output {
                    output.window = connection.accepts_window_frames.then(Default::default);
                    output.reported_backlog = (capabilities & capability::BACKLOG != 0).then_some(false);
                }
                connection.accepts_backlog_file = capabilities & capability::BACKLOG_FILE != 0;
                if capabilities & capability::SINGLE_PROCESS != 0 {
                    connection.owner_process = OwnerProcess::from_stream(&connection.stream);
                }
                self.register_client(key, hello, capabilities, node)
            }
            Opening::Query(body) => {
                self.serial_number += 1;
                connection.phase = ConnectionState::Query { serial_number: self.serial_number };
                connection.deadline = self.now + ANSWER_TIMEOUT;
                self.schedule.set_timer(key, connection, self.now + ANSWER_TIMEOUT);
                self.queries.push_back(Query { body: body.to_vec(), key, serial_number: self.serial_number });
                Ok(())
            }
        }
    }

    fn register_client(
        &mut self,
        key: ClientKey,
        hello: Hello,
        capabilities: u32,
        node: &mut Node,
    ) -> Result<(), Rejection> {
        if !hello.name.is_empty() {
            check_client_name(hello.name).map_err(|message| Rejection(RejectReason::InvalidName, message))?;
        }
        let hold_deadline = self.connections[key].accepted_at + MAX_BIND_WAIT;
        let has_name = self.connections[key].registration.is_some();
        if !has_name && must_hold_hellos(node) && self.now < hold_deadline {
            self.check_client_limit()?;
            self.held_hellos.insert(key);
            self.schedule.set_timer(key, &mut self.connections[key], hold_deadline);
            return Ok(());
        }
        if !has_name && !self.acquire_name(key, hello, node)? {
            let connection = &mut self.connections[key];
            if self.now >= connection.deadline {
                let message = match node.has_departing_predecessor() {
                    true => PREDECESSOR_FAULT.to_owned(),
                    false => format!("{} (client name {:?})", ConnectError::NameNotReleased, hello.name),
                };
                return Err(Rejection(RejectReason::NameNotReleased, message));
            }
            self.schedule.set_timer(key, connection, self.now + NAME_RETRY_INTERVAL);
            return Ok(());
        }
        let mut is_bound = node.can_bind_connections();
        if has_name || (is_bound && capabilities & capability::RESENDING != 0) {
            let Some(is_ordered) = self.poll_registration(key, node, hold_deadline)? else { return Ok(()) };
            is_bound &= is_ordered;
        }
        let (limits, share_bytes) = (&self.options.limits, self.get_fair_share(node));
        let connection = &mut self.connections[key];
        connection.is_opened_in_backlog = share_bytes.is_some() || self.request_budget.total.closed_bytes > 0;
        let receive_limit_bytes = match hello.receive_limit_bytes {
            0 => limits.receive_limit_bytes,
            requested_bytes => limits.max_receive_limit_bytes.min(requested_bytes as usize),
        };
        connection.receive_queue = ReceiveQueue::new(receive_limit_bytes, self.delivery_delay.get_clock());
        let grant = (capabilities & capability::GRANT != 0).then(|| Grant {
            capabilities: capabilities & IMPLEMENTED_CAPABILITIES,
            generation: node.get_bound_generation().filter(|_| is_bound).unwrap_or(0),
        });
        if let Err(rejection) = self.send_welcome(key, hello.transport, grant, share_bytes == Some(0)) {
            node.disconnect_client(key, ViewCause::Disconnect);
            return Err(rejection);
        }
        let connection = &mut self.connections[key];
        connection.phase = ConnectionState::Session;
        self.sessions.insert(connection.name.clone(), key);
        self.schedule.set_timer(key, connection, Time::NEVER);
        self.schedule.mark_runnable(key, connection);
        if !is_bound {
            // Every library knows this notice, whereas a new `RejectReason` would be a protocol error for released ones.
            node.disconnect_client(key, ViewCause::Disconnect);
            self.end_client(key, NoticeReason::NoQuorum);
        }
        Ok(())
    }

    fn check_client_limit(&self) -> Result<(), Rejection> {
        let max_client_count = self.options.limits.max_client_count;
        if self.sessions.len() + self.held_hellos.len() + self.registration_count >= max_client_count {
            let message = format!("the daemon has max_client_count = {max_client_count} clients");
            return Err(Rejection(RejectReason::ClientLimit, message));
        }
        Ok(())
    }

    /// Registers the client with the node. Returns false while the name belongs to a connection that is ending.
    fn acquire_name(&mut self, key: ClientKey, hello: Hello, node: &mut Node) -> Result<bool, Rejection> {
        if node.can_bind_connections() && must_hold_hellos(node) {
            // A connection of the previous incarnation may have had the name.
            return Ok(false);
        }
        if let Some(&previous_key) = self.sessions.get(hello.name) {
            let previous = &mut self.connections[previous_key];
            // A client that closes and reconnects can be ahead of the epoll event for its close.
            if previous.is_hangup_pending() {
                previous.handle_hangup();
                self.schedule.mark_runnable(previous_key, previous);
            }
            if previous.disconnect_cause.is_some() {
                return Ok(false);
            }
        }
        self.check_client_limit()?;
        let (closed_bytes, budget_bytes) =
            (self.request_budget.total.closed_bytes, self.options.limits.request_budget_bytes);
        if closed_bytes > budget_bytes {
            let message = format!(
                "closed connections have left {closed_bytes} bytes of unordered requests, above \
                 request_budget_bytes = {budget_bytes}"
            );
            return Err(Rejection(RejectReason::ResourceLimit, message));
        }
        loop {
            self.serial_number += 1;
            let name = if hello.name.is_empty() { format!("client-{}", self.serial_number) } else { hello.name.into() };
            return match node.connect_client(key, &name, hello.receives_own_messages) {
                Ok(connection_id) => {
                    let connection = &mut self.connections[key];
                    (connection.name, connection.connection_id) = (name, connection_id);
                    Ok(true)
                }
                Err(error @ ConnectError::Stopping) => Err(Rejection(RejectReason::Stopping, error.to_string())),
                Err(_) if hello.name.is_empty() => continue,
                Err(ConnectError::NameNotReleased) => Ok(false),
                Err(ConnectError::NameInUse) => {
                    Err(Rejection(RejectReason::NameInUse, format!("an open connection has the client name {name:?}")))
                }
            };
        }
    }

    /// Sets up the transport, and writes the welcome frame. After an error, the connection still uses the socket.
    fn send_welcome(
        &mut self,
        key: ClientKey,
        transport: Transport,
        grant: Option<Grant>,
        is_daemon_full: bool,
    ) -> Result<(), Rejection> {
        let connection = &mut self.connections[key];
        let send_window_bytes = self.options.limits.send_window_bytes;
        let mut welcome = Welcome {
            connection_id: connection.connection_id,
            send_window_bytes: send_window_bytes.try_into().unwrap_or(u32::MAX),
            receive_limit_bytes: connection.receive_queue.get_limit_bytes().try_into().unwrap_or(u32::MAX),
            silence_timeout_ms: self.options.get_silence_timeout().as_millis().try_into().unwrap_or(u32::MAX),
            name: &format!("{}@{}", connection.name, self.options.daemon_name),
        }
        .encode(grant);
        let Input::Socket(input) = &mut connection.input else { unreachable!("a handshake uses the socket") };
        input.take_frame();
        if transport == Transport::Socket {
            if let (true, Output::Socket(output)) = (is_daemon_full, &mut connection.output) {
                output.append_initial_refusal(&mut welcome);
            }
            return Ok(write_first_frame(&connection.stream, &welcome, &[])?);
        }
        if !input.buffer.get_bytes().is_empty() {
            return Err(InputError::UnexpectedSocketData.into());
        }
        let channel = DaemonChannel::new(connection.receive_queue.get_limit_bytes(), send_window_bytes)?;
        let event = EpollEvent::new(EpollFlags::EPOLLIN | EpollFlags::EPOLLET, key as u64 | WAKEUP_TOKEN_BIT);
        self.epoll.add(&channel.requests.wakeup, event).map_err(io::Error::from)?;
        let descriptors = channel.list_descriptors(&self.status_page).map(|descriptor| descriptor.as_raw_fd());
        write_first_frame(&connection.stream, &welcome, &[ControlMessage::ScmRights(&descriptors)])?;
        (connection.input, connection.output) = (Input::Queue(channel.requests), Output::Queue(channel.events));
        Ok(())
    }

    fn reject_connection(&mut self, key: ClientKey, Rejection(reason, message): Rejection) {
        tracing::warn!(%reason, detail = message, "rejected a client connection");
        self.counters.rejected_connection_count += 1;
        self.send_last_answer(key, [Answer::Reject { reason, message: &message }.encode()].into());
    }

    fn send_last_answer(&mut self, key: ClientKey, chunks: VecDeque<Vec<u8>>) {
        if let Output::Socket(output) = &mut self.connections[key].output {
            output.push_answer(chunks);
        }
        self.end_connection(key, ANSWER_TIMEOUT);
        self.flush_connection(key);
        self.check_receive_budget();
    }
}

fn must_hold_hellos(node: &Node) -> bool {
    (!node.can_bind_connections() || node.has_departing_predecessor())
        && !matches!(node.get_state(), State::Stopping | State::Stopped)
}

/// Writes a frame that is smaller than the smallest socket buffer to an empty socket, which takes all of it.
fn write_first_frame(stream: &UnixStream, frame: &[u8], control: &[ControlMessage]) -> io::Result<()> {
    sendmsg::<()>(stream.as_raw_fd(), &[IoSlice::new(frame)], control, MsgFlags::MSG_NOSIGNAL, None)?;
    Ok(())
}
