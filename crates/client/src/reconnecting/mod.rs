//! A connection that reconnects and rejoins, reports each gap, and takes part in leader elections.

#[cfg(feature = "tokio")]
mod asynchronous;
mod close;
mod connector;
mod election;
mod elections;
mod memberships;
mod requests;

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

#[cfg(feature = "tokio")]
pub use asynchronous::AsyncReconnectingConnection;
use connector::Connector;
use elections::{Elections, read_clock};
use memberships::Memberships;
pub use requests::DEFAULT_LEASE;
use rustix::event::{PollFd, PollFlags};
use rustix::io::Errno;

use crate::fork::ProcessToken;
use crate::poller::convert_duration;
use crate::{ConnectOptions, Connection, Error, Event, Member, NoticeReason, RejectReason, Result, example};

/// One call consumes at most this many events of elections, so that its caller can check a timeout.
const MAX_CONSUMED_EVENT_COUNT: usize = 4096;

/// An item of a [`ReconnectingConnection`]'s event stream.
#[derive(Debug)]
#[non_exhaustive]
pub enum ReconnectingEvent {
    /// A new connection is open, as `member`. Each group starts again with the connection's own join view.
    Connected { member: Member },
    /// The next event of the current connection.
    Received(Event),
    /// The connection has ended. The application misses each group's events from here until its next own join view.
    /// Of the sends with an id in `unknown_sends`, a prefix is delivered. Every earlier send is ordered or denied.
    ConnectionLost { cause: Error, unknown_sends: Range<u64> },
    /// An attempt to connect failed, for another reason than the previous attempt. The attempts continue.
    ConnectFailed { cause: Error },
    /// This connection leads `election`. `token` exceeds the fencing token of every earlier term.
    Elected { election: String, token: u64 },
    /// The term with `token` has ended. The connection remains a candidate, unless it has left the election.
    Deposed { election: String, token: u64 },
}

/// A connection that reconnects and rejoins its groups during its receive calls. It never resends a message.
///
#[doc = example!(r#"
let mut connection = ReconnectingConnection::new(socket_path, ConnectOptions::new())?;
connection.join("depot/7")?;
loop {
    match connection.receive(None)? {
        ReconnectingEvent::Connected { .. } => _ = connection.send(Service::Agreed, &["depot/7"], b"ready")?,
        ReconnectingEvent::ConnectionLost { cause, unknown_sends } => println!("{cause}: {unknown_sends:?}"),
        ReconnectingEvent::Received(Event::Message(_)) => break,
        _ => {}
    }
}
"#)]
#[derive(Debug)]
pub struct ReconnectingConnection {
    owner: ProcessToken,
    connector: Connector,
    connection: Option<Connection>,
    /// The text of the last `ConnectFailed` event since the last connection.
    reported_failure: Option<String>,
    /// Whether the connector's timer is set for an election, or has expired for one.
    is_wakeup_set: bool,
    /// Whether the application has the descriptor, which signals the refill of a socket.
    is_descriptor_exported: AtomicBool,
    memberships: Memberships,
    /// Whether the current connection has ended before it accepted a join or leave, which no flush can then confirm.
    has_unsent_change: bool,
    /// Whether a call has failed with `NotConnected` since the last connection was opened.
    has_reported_end: bool,
    next_send_id: u64,
    /// For each of the latest sends that is not known to be ordered, the connection's total request cost after it.
    /// The send window bounds their number.
    unconfirmed_offsets: VecDeque<u64>,
    elections: Elections,
}

impl ReconnectingConnection {
    /// Returns at once, without a connection. The daemon need not be running.
    pub fn new(socket_path: impl Into<PathBuf>, options: ConnectOptions) -> Result<Self> {
        Ok(Self {
            owner: ProcessToken::new()?,
            connector: Connector::new(socket_path.into(), options)?,
            connection: None,
            reported_failure: None,
            is_wakeup_set: false,
            is_descriptor_exported: AtomicBool::new(false),
            memberships: Memberships::default(),
            has_unsent_change: false,
            has_reported_end: false,
            next_send_id: 0,
            unconfirmed_offsets: VecDeque::new(),
            elections: Elections::default(),
        })
    }

    /// Returns the current connection, for its name, its id and the members of its groups.
    pub fn get_connection(&self) -> Option<&Connection> {
        self.connection.as_ref()
    }

    /// Returns a descriptor for `poll`, `select` or `epoll`, which is the same for all connections.
    /// When it is readable, call [`ReconnectingConnection::try_receive`] until that returns `None`.
    pub fn get_descriptor(&self) -> BorrowedFd<'_> {
        self.is_descriptor_exported.store(true, Ordering::Relaxed);
        self.connector.as_fd()
    }

    /// Waits for the next event, for at most `timeout`.
    ///
    /// # Errors
    /// [`Error::Timeout`], or an error that no retry can resolve, such as an invalid client name.
    /// [`Error::InvalidArgument`] for each claim or renewal whose lease exceeds the cluster's `max_lease_ms`.
    /// [`Error::SendDenied`] for each denied message, an election's included. The connection stays open.
    /// [`Error::SendsDenied`] before `ConnectionLost`, for the denials that the end of the connection has discarded.
    pub fn receive(&mut self, timeout: Option<Duration>) -> Result<ReconnectingEvent> {
        let mut start = None;
        loop {
            if let Some(event) = self.try_receive()? {
                return Ok(event);
            }
            let elapsed = start.get_or_insert_with(Instant::now).elapsed();
            let remaining_time = timeout.map(|timeout| timeout.saturating_sub(elapsed));
            if remaining_time == Some(Duration::ZERO) {
                return Err(Error::Timeout);
            }
            let mut descriptors = [PollFd::new(&self.connector, PollFlags::IN)];
            match rustix::event::poll(&mut descriptors, remaining_time.map(convert_duration).as_ref()) {
                Ok(_) | Err(Errno::INTR) => {}
                Err(error) => return Err(io::Error::from(error).into()),
            }
        }
    }

    /// Like [`ReconnectingConnection::receive`], but returns `None` instead of waiting.
    pub fn try_receive(&mut self) -> Result<Option<ReconnectingEvent>> {
        self.owner.require_owner()?;
        for _ in 0..MAX_CONSUMED_EVENT_COUNT {
            if let Some(connection) = &mut self.connection {
                self.elections.scan_if_due(connection);
            }
            if let Some(event) = self.elections.events.pop_front() {
                return Ok(Some(event));
            }
            let Some(connection) = &mut self.connection else { return self.poll_connector() };
            let own_id = connection.get_connection_id();
            match connection.try_receive() {
                Ok(Some(event)) => {
                    if !matches!(event, Event::Message(_)) {
                        if let Some(refused_group) = self.memberships.handle_event(&event, own_id) {
                            self.elections.remove_election(refused_group);
                        }
                        let _ = self.submit_pending_joins(false);
                    }
                    if !self.elections.handle_event(&event, own_id, self.memberships.is_superseded_view(&event)) {
                        return Ok(Some(ReconnectingEvent::Received(event)));
                    }
                }
                Ok(None) if !*self.is_descriptor_exported.get_mut() && connection.wait_for_refill() => {}
                Ok(None) if self.elections.has_deferred_claim => self.elections.scan_elections(connection, true),
                Ok(None) => {
                    // After a refusal the descriptor signals when to retry, and after any other error the ending.
                    let _ = self.submit_pending_joins(false);
                    self.set_wakeup(self.elections.get_deadline());
                    return Ok(None);
                }
                Err(Error::SendDenied { send_index, group }) => {
                    let max_lease_ms = connection.get_exceeded_max_lease_ms();
                    self.elections.handle_denial(&group);
                    self.set_wakeup(self.elections.get_deadline());
                    return Err(match max_lease_ms {
                        Some(limit) => Error::InvalidArgument(format!(
                            "the lease in {group:?} exceeds the cluster's max_lease_ms = {limit}"
                        )),
                        None => Error::SendDenied { send_index, group },
                    });
                }
                Err(cause) => self.record_loss(cause)?,
            }
        }
        self.set_wakeup(Some(Duration::ZERO));
        Ok(self.elections.events.pop_front())
    }

    fn set_wakeup(&mut self, deadline: Option<Duration>) {
        if self.connection.is_some() && (deadline.is_some() || self.is_wakeup_set) {
            self.connector.set_wakeup_delay(deadline.map(|deadline| deadline.saturating_sub(read_clock())));
            self.is_wakeup_set = deadline.is_some();
        }
    }

    /// Fails with the denials that no call has reported. The connector's retry timer then signals `ConnectionLost`.
    fn record_loss(&mut self, cause: Error) -> Result<()> {
        if matches!(cause, Error::Disconnected(NoticeReason::SlowReader)) {
            self.memberships.handle_overflow();
        }
        self.discard_confirmed_offsets();
        let unknown_sends = self.next_send_id - self.unconfirmed_offsets.len() as u64..self.next_send_id;
        self.unconfirmed_offsets.clear();
        self.elections.withdraw_candidacies();
        self.elections.events.push_back(ReconnectingEvent::ConnectionLost { cause, unknown_sends });
        let Some(mut connection) = self.connection.take() else { return Ok(()) };
        // The daemon counts a denial before it confirms the send, so this covers every send before `unknown_sends`.
        let result = connection.check_denials();
        self.connector.discard_connection(connection);
        result
    }

    fn poll_connector(&mut self) -> Result<Option<ReconnectingEvent>> {
        match self.connector.poll_attempt() {
            None => Ok(None),
            Some(Ok(connection)) => {
                let (connection_id, name) = (connection.get_connection_id(), connection.get_name().to_owned());
                (self.connection, self.reported_failure, self.has_unsent_change) = (Some(connection), None, false);
                self.has_reported_end = false;
                self.memberships.start_rejoin();
                let _ = self.submit_pending_joins(false);
                Ok(Some(ReconnectingEvent::Connected { member: Member { connection_id, is_suspended: false, name } }))
            }
            Some(Err(
                error @ (Error::InvalidArgument(_)
                | Error::Rejected {
                    reason: RejectReason::UnsupportedVersion | RejectReason::InvalidName, ..
                }),
            )) => Err(error),
            Some(Err(cause)) => {
                let previous_failure = self.reported_failure.replace(cause.to_string());
                Ok((previous_failure != self.reported_failure).then_some(ReconnectingEvent::ConnectFailed { cause }))
            }
        }
    }
}
