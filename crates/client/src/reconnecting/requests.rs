//! The requests of a reconnecting connection.

use std::time::{Duration, Instant};

use ordercast_wire::lease::{GROUP_SUFFIX, MAX_LEASE, MIN_LEASE};

use crate::connection::check_joinable_group;
use crate::waiter::{FlushTarget, Waiter};
use crate::{Connection, Error, ReconnectingConnection, Result, Service, example};

/// A lease that outlasts a reformation of an idle ring at the default `suspicion_timeout`, and fails over within 0.5 s.
pub const DEFAULT_LEASE: Duration = Duration::from_millis(300);

impl ReconnectingConnection {
    /// Like [`Connection::send`]. Returns the send's id, which counts from 0 across all connections.
    ///
    /// From the end of a connection until the next `Connected` event, it returns [`Error::NotConnected`].
    pub fn send(&mut self, service: Service, groups: &[impl AsRef<str>], payload: &[u8]) -> Result<u64> {
        // An election attributes each own message and each denial in its group to its pending lease message.
        groups.iter().try_for_each(|group| check_application_group(group.as_ref()).map(drop))?;
        let sent_bytes = self.run_request(|connection| {
            connection.send(service, groups, payload)?;
            Ok(connection.get_sent_bytes())
        })?;
        self.discard_confirmed_offsets();
        self.unconfirmed_offsets.push_back(sent_bytes);
        self.next_send_id += 1;
        Ok(self.next_send_id - 1)
    }

    /// Like [`Connection::send_blocking`], with the result of [`ReconnectingConnection::send`].
    pub fn send_blocking(
        &mut self,
        service: Service,
        groups: &[impl AsRef<str>],
        payload: &[u8],
        timeout: Option<Duration>,
    ) -> Result<u64> {
        self.retry_refusals(timeout, |this| this.send(service, groups, payload))
    }

    /// Like [`Connection::wait_until_sendable`], for a retry of any refused request. It also returns `Ok` without an open
    /// connection, where the retry has its own result.
    pub fn wait_until_sendable(&mut self, timeout: Option<Duration>) -> Result<()> {
        match self.connection.as_mut().map_or(Ok(()), |connection| connection.wait_until_sendable(timeout)) {
            Err(error) if error.is_ending() => Ok(()),
            result => result,
        }
    }

    /// Like [`Connection::is_flushed`], for the requests of the current connection.
    pub fn is_flushed(&mut self) -> Result<bool> {
        self.poll_flush(&mut None)
    }

    /// Like [`Connection::poll_flush`]. It fails once the connection of `target` has been replaced.
    #[doc(hidden)]
    pub fn poll_flush(&mut self, target: &mut Option<FlushTarget>) -> Result<bool> {
        let connection_id = self.connection.as_ref().map(Connection::get_connection_id);
        if target.is_some_and(|target| Some(target.connection_id) != connection_id) {
            return Err(Error::NotConnected);
        }
        match self.run_request(|connection| connection.poll_flush(target)) {
            Err(Error::Refused(_)) => Ok(false),
            result => result,
        }
    }

    #[doc(hidden)]
    pub fn handle_edges(&mut self, waiter: &Waiter) {
        if let Some(connection) = &mut self.connection {
            connection.handle_edges(waiter);
        }
    }

    /// Whether [`ReconnectingConnection::wait_until_sendable`] would return at once.
    #[doc(hidden)]
    pub fn is_sendable_or_ended(&mut self) -> bool {
        self.connection.as_mut().is_none_or(|connection| connection.is_sendable().unwrap_or(true))
    }

    /// Like [`Connection::flush`], for the requests of the current connection. It does not cover earlier `unknown_sends`.
    pub fn flush(&mut self, timeout: Option<Duration>) -> Result<()> {
        self.retry_refusals(timeout, |this| this.run_request(|connection| connection.flush(timeout)))
    }

    /// Joins `group` on the current connection, if there is one, and on every later one, until the daemon refuses that.
    pub fn join(&mut self, group: &str) -> Result<()> {
        self.change_membership(check_application_group(group)?, true)
    }

    /// Leaves `group`, and does not join it on later connections.
    pub fn leave(&mut self, group: &str) -> Result<()> {
        self.change_membership(check_application_group(group)?, false)
    }

    /// Becomes a candidate in the election `name`. `lease` must not exceed the cluster's `max_lease_ms`.
    ///
    /// Only receive calls renew the lease, so a leader that stops receiving is replaced.
    ///
    #[doc = example!(r#"
let mut connection = ReconnectingConnection::new(socket_path, ConnectOptions::new())?;
connection.join_election("dispatch", DEFAULT_LEASE)?;
while connection.get_fencing_token("dispatch").is_none() {
    connection.receive(None)?;
}
"#)]
    pub fn join_election(&mut self, name: &str, lease: Duration) -> Result<()> {
        if !(MIN_LEASE..=MAX_LEASE).contains(&lease) {
            return Err(Error::InvalidArgument(format!("lease is {lease:?}, expected {MIN_LEASE:?} to {MAX_LEASE:?}")));
        }
        if !self.connector.options.receives_own_messages {
            return Err(Error::InvalidArgument("receive_own_messages is false, but an election needs true".into()));
        }
        let group = format!("{name}{GROUP_SUFFIX}");
        self.change_membership(&group, true)?;
        self.elections.add_election(group, lease);
        Ok(())
    }

    /// Ends the candidacy and any term in the election `name`. A successor need not wait for the lease.
    pub fn leave_election(&mut self, name: &str) -> Result<()> {
        let group = format!("{name}{GROUP_SUFFIX}");
        self.change_membership(&group, false)?;
        self.elections.remove_election(&group);
        // The descriptor must signal the `Deposed` event.
        self.set_wakeup(Some(Duration::ZERO));
        Ok(())
    }

    /// Returns the fencing token if this connection leads the election `name` now. It reads the clock, so it is
    /// correct even if the `Deposed` event has not been received.
    pub fn get_fencing_token(&self, name: &str) -> Option<u64> {
        self.connection.as_ref().filter(|connection| connection.is_open())?;
        self.elections.get_token(&format!("{name}{GROUP_SUFFIX}"))
    }

    pub(super) fn discard_confirmed_offsets(&mut self) {
        let confirmed_bytes = self.connection.as_ref().map_or(0, Connection::get_confirmed_bytes);
        while self.unconfirmed_offsets.front().is_some_and(|&offset| offset <= confirmed_bytes) {
            self.unconfirmed_offsets.pop_front();
        }
    }

    pub(super) fn submit_pending_joins(&mut self, is_before_request: bool) -> Result<&mut Connection> {
        self.owner.require_owner()?;
        let connection = self.connection.as_mut().filter(|_| !self.has_unsent_change).ok_or(Error::NotConnected)?;
        while let Some(group) = self.memberships.get_due_join(is_before_request) {
            connection.join(group)?;
            let group = self.memberships.pending_joins.pop().expect("a join is due");
            self.memberships.record_join(group);
        }
        match self.memberships.pending_joins.is_empty() {
            true => Ok(connection),
            false if connection.is_open() => Err(Error::ReceiveBufferFull),
            false => Err(Error::NotConnected),
        }
    }

    fn change_membership(&mut self, group: &str, is_join: bool) -> Result<()> {
        check_joinable_group(group)?;
        // The daemon can refuse a repeated join although the connection stays a member.
        if is_join && self.memberships.is_joined(group) {
            return self.owner.require_owner();
        }
        let request =
            |connection: &mut Connection| if is_join { connection.join(group) } else { connection.leave(group) };
        match self.submit_pending_joins(true).and_then(request).map_err(replace_ending) {
            Ok(()) => {}
            Err(Error::NotConnected) => self.has_unsent_change = true,
            Err(error) => return Err(error),
        }
        if is_join && self.connection.is_some() {
            self.memberships.record_join(group.to_owned());
        }
        self.memberships.record_change(group, is_join);
        Ok(())
    }

    /// Runs `request` after the pending joins, so that a send follows the joins that the application made before it.
    fn run_request<T>(&mut self, request: impl FnOnce(&mut Connection) -> Result<T>) -> Result<T> {
        self.submit_pending_joins(true).and_then(request).map_err(|error| self.record_error(error))
    }

    /// Returns the error with which a send or a flush fails.
    fn record_error(&mut self, error: Error) -> Error {
        let error = replace_ending(error);
        self.has_reported_end |= matches!(error, Error::NotConnected);
        error
    }

    fn retry_refusals<T>(
        &mut self,
        timeout: Option<Duration>,
        mut submit: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let mut first_refusal_at = None;
        loop {
            match submit(self) {
                Err(Error::Refused(_)) => {}
                result => return result,
            }
            let elapsed = first_refusal_at.get_or_insert_with(Instant::now).elapsed();
            let connection = self.connection.as_mut().ok_or(Error::NotConnected)?;
            connection
                .wait_until_sendable(timeout.map(|timeout| timeout.saturating_sub(elapsed)))
                .map_err(|error| self.record_error(error))?;
        }
    }
}

/// The `ConnectionLost` event has the cause, in its position in the stream.
fn replace_ending(error: Error) -> Error {
    if error.is_ending() { Error::NotConnected } else { error }
}

fn check_application_group(group: &str) -> Result<&str> {
    if group.ends_with(GROUP_SUFFIX) {
        return Err(Error::InvalidArgument(format!("group {group:?} ends with {GROUP_SUFFIX:?}, which is reserved")));
    }
    Ok(group)
}
