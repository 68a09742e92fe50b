//! A connection that reconnects and rejoins, reports each gap, and takes part in leader elections.

#[cfg(feature = "tokio")]
mod asynchronous;
mod close;
mod connector;
mod election;
mod elections;
mod memberships;
mod read_ahead;
mod requests;
mod resumption;

use std::io;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

#[cfg(feature = "tokio")]
pub use asynchronous::AsyncReconnectingConnection;
use connector::{Connector, draw_random_id};
use elections::{Elections, read_clock};
use memberships::Memberships;
use read_ahead::ReadAhead;
pub use requests::DEFAULT_LEASE;
use resumption::Resumption;
use rustix::event::{PollFd, PollFlags};
use rustix::io::Errno;

use crate::fork::ProcessToken;
use crate::poller::convert_duration;
use crate::send_log::SendLog;
use crate::views::Views;
use crate::{
    ConnectOptions, Connection, Cursor, Error, Event, EventRef, Member, NoticeReason, RejectReason, Result, Start,
    Target, example,
};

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
    ///
    /// With [`resume`](ConnectOptions::resume), it misses only views and direct messages, and `unknown_sends` is empty.
    ConnectionLost { cause: Error, unknown_sends: Range<u64> },
    /// The cluster does not remember which sends of an earlier connection it has ordered, so they are not resent.
    /// Of the sends with an id in `unknown_sends`, a prefix is delivered. Only a resuming connection gets this.
    OutcomeUnknown { unknown_sends: Range<u64> },
    /// An attempt to connect failed, for another reason than the previous attempt. The attempts continue.
    ConnectFailed { cause: Error },
    /// This connection leads `election`. `token` exceeds the fencing token of every earlier term.
    Elected { election: String, token: u64 },
    /// The term with `token` has ended. The connection remains a candidate, unless it has left the election.
    Deposed { election: String, token: u64 },
}

/// A connection that reconnects and rejoins its groups during its receive calls. Only with
/// [`resume`](ConnectOptions::resume) does it replay and resend messages.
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
    /// That of the latest connection.
    generation: u64,
    /// The members as of the last received event. While there is a connection, that holds them, for its `get_members`.
    views: Option<Box<Views>>,
    /// The connection id in the last received `Connected`.
    received_connection_id: u64,
    sends: SendLog,
    resumption: Option<Resumption>,
    read_ahead: ReadAhead,
    elections: Elections,
}

impl ReconnectingConnection {
    /// Returns at once, without a connection. The daemon need not be running.
    pub fn new(socket_path: impl Into<PathBuf>, options: ConnectOptions) -> Result<Self> {
        Self::create_connection(Some(socket_path.into()), options)
    }

    /// Like [`ReconnectingConnection::new`], with [`get_default_socket_path`](crate::get_default_socket_path). It reads
    /// the environment once, and looks at each attempt for the directory that a service's first start creates.
    pub fn with_default_socket(options: ConnectOptions) -> Result<Self> {
        Self::create_connection(None, options)
    }

    fn create_connection(socket_path: Option<PathBuf>, options: ConnectOptions) -> Result<Self> {
        Ok(Self {
            owner: ProcessToken::new()?,
            generation: 0,
            views: options.tracks_views.then(Box::default),
            received_connection_id: 0,
            sends: SendLog::new(options.resumes),
            resumption: options.resumes.then(draw_random_id).transpose()?.map(Resumption::new),
            read_ahead: ReadAhead::default(),
            connector: Connector::new(socket_path, options)?,
            connection: None,
            reported_failure: None,
            is_wakeup_set: false,
            is_descriptor_exported: AtomicBool::new(false),
            memberships: Memberships::default(),
            has_unsent_change: false,
            has_reported_end: false,
            elections: Elections::default(),
        })
    }

    /// Returns the current connection, for its name and its id.
    pub fn get_connection(&self) -> Option<&Connection> {
        self.connection.as_ref()
    }

    /// Like [`Connection::get_members`]. Returns `None` from a received `ConnectionLost` until the next own join view.
    pub fn get_members(&self, group: &str) -> Option<impl ExactSizeIterator<Item = &Member> + use<'_>> {
        self.connection.as_ref().map_or(&self.views, |connection| &connection.views).as_ref()?.get_members(group)
    }

    /// Like [`Connection::get_cursor`], for the events of the connection of the last received `Connected`.
    pub fn get_cursor(&self, position: u64) -> Cursor {
        Cursor {
            generation: self.read_ahead.get_first_entry().map_or(self.generation, |entry| entry.generation),
            position,
        }
    }

    /// Like [`Connection::get_last_cursor`]. With [`resume`](ConnectOptions::resume), it outlasts each connection.
    pub fn get_last_cursor(&self) -> Option<Cursor> {
        self.read_ahead.get_first_entry().map_or_else(|| self.get_stream_cursor(), |entry| entry.cursor)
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
            self.wait_for_descriptor(timeout.map(|timeout| timeout.saturating_sub(elapsed)))?;
        }
    }

    /// Like [`ReconnectingConnection::receive`], but returns `None` instead of waiting.
    pub fn try_receive(&mut self) -> Result<Option<ReconnectingEvent>> {
        self.owner.require_owner()?;
        if self.resumption.is_some()
            && let Some(event) = self.reconnect_behind_events()?
        {
            return Ok(Some(event));
        }
        let event = match self.read_ahead.take_event()? {
            None => self.poll_event()?,
            event => event,
        };
        Ok(event.inspect(|event| self.update_views(event)))
    }

    fn update_views(&mut self, received_event: &ReconnectingEvent) {
        let views = self.connection.as_mut().map_or(&mut self.views, |connection| &mut connection.views);
        let Some(views) = views.as_deref_mut() else { return };
        match received_event {
            ReconnectingEvent::Received(Event::View(view)) => views.apply_owned_view(view, self.received_connection_id),
            ReconnectingEvent::Connected { member } => self.received_connection_id = member.connection_id,
            ReconnectingEvent::ConnectionLost { .. } => *views = Views::default(),
            _ => {}
        }
    }

    /// Fails only if `timeout` is zero, so that the caller has one more attempt after a wait.
    fn wait_for_descriptor(&self, timeout: Option<Duration>) -> Result<()> {
        if timeout == Some(Duration::ZERO) {
            return Err(Error::Timeout);
        }
        let mut descriptors = [PollFd::new(&self.connector, PollFlags::IN)];
        match rustix::event::poll(&mut descriptors, timeout.map(convert_duration).as_ref()) {
            Ok(_) | Err(Errno::INTR) => Ok(()),
            Err(error) => Err(io::Error::from(error).into()),
        }
    }

    /// Returns the cursor after the events that the application has received or that a request has read ahead.
    fn get_stream_cursor(&self) -> Option<Cursor> {
        let cursor = self.connection.as_ref().and_then(Connection::get_last_cursor);
        match self.resumption.as_ref().map(|resumption| resumption.start) {
            Some(Start::After(start)) => cursor.or(Some(start)),
            _ => cursor,
        }
    }

    fn poll_event(&mut self) -> Result<Option<ReconnectingEvent>> {
        for _ in 0..MAX_CONSUMED_EVENT_COUNT {
            if let Some(connection) = &mut self.connection {
                self.elections.scan_if_due(connection);
            }
            if let Some(event) = self.elections.events.pop_front() {
                return Ok(Some(event));
            }
            let Some(connection) = &mut self.connection else { return self.poll_connector() };
            let own_id = connection.get_connection_id();
            let result = match connection.try_receive_ref() {
                Ok(Some(EventRef::Outcome(outcome))) => {
                    let result = self.sends.handle_outcome(outcome);
                    let _ = self.submit_pending_joins(false);
                    match result {
                        Ok(0) => continue,
                        Ok(count) => return Err(Error::SendsDenied { count }),
                        Err(unknown_sends) => return Ok(Some(ReconnectingEvent::OutcomeUnknown { unknown_sends })),
                    }
                }
                result => result.and_then(|event| Ok(event.map(Event::try_from).transpose()?)),
            };
            match result {
                Ok(Some(event)) => {
                    connection.release_events();
                    if !self.handle_event(&event, own_id) {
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

    /// Returns whether `event` is not for the application.
    fn handle_event(&mut self, event: &Event, own_id: u64) -> bool {
        if let Event::Message(message) = event {
            if self.resumption.as_ref().is_some_and(|resumption| resumption.is_ignored_message(message)) {
                return true;
            }
        } else {
            if let (Event::Progress { .. }, Some(resumption)) = (event, &mut self.resumption) {
                resumption.handle_progress();
            }
            if let Some((target, is_refused)) = self.memberships.handle_event(event, own_id) {
                if let (Target::Group(group), true) = (&target, is_refused) {
                    self.elections.remove_election(group);
                }
                self.resumption.iter_mut().for_each(|resumption| resumption.handle_removal(&target));
            }
            let _ = self.submit_pending_joins(false);
        }
        self.elections.handle_event(event, own_id, self.memberships.is_superseded_view(event))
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
        let Some(mut connection) = self.connection.take() else { return Ok(()) };
        self.views = connection.views.take();
        self.sends.discard_confirmed_sends(&connection);
        // The daemon counts a denial before it confirms the send, so this covers every discarded send.
        let result = connection.check_denials();
        let unknown_sends = self.sends.handle_end(&connection);
        if let Some(resumption) = &mut self.resumption {
            let receives_own_messages = self.connector.options.receives_own_messages;
            resumption.handle_end(&connection, &self.memberships, receives_own_messages);
        }
        self.elections.withdraw_candidacies();
        self.elections.events.push_back(ReconnectingEvent::ConnectionLost { cause, unknown_sends });
        self.connector.discard_connection(connection);
        result
    }

    fn poll_connector(&mut self) -> Result<Option<ReconnectingEvent>> {
        match self.connector.poll_attempt() {
            None => Ok(None),
            Some(Ok(mut connection)) => {
                self.memberships.start_rejoin();
                let open_connection = |resumption: &mut Resumption| {
                    resumption.open_connection(&mut connection, &mut self.memberships, &self.sends)
                };
                // A receive reports the end of the connection.
                if let Some(Err(error)) = self.resumption.as_mut().map(open_connection)
                    && !error.is_ending()
                {
                    self.connector.discard_connection(connection);
                    return Err(error);
                }
                (connection.views, connection.updates_views) = (self.views.take(), false);
                self.generation = connection.get_cursor(0).generation;
                self.read_ahead.max_event_bytes = Some(connection.get_max_read_ahead_bytes());
                self.read_ahead.is_connection_closing = false;
                let (connection_id, name) = (connection.get_connection_id(), connection.get_name().to_owned());
                (self.connection, self.reported_failure, self.has_unsent_change) = (Some(connection), None, false);
                self.has_reported_end = false;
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
