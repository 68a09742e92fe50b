//! The requests of a reconnecting connection.

use std::ops::Range;
use std::time::{Duration, Instant};

use ordercast_wire::lease::{GROUP_SUFFIX, MAX_LEASE, MIN_LEASE};

use super::resumption::Resumption;
use crate::connection::check_targets;
use crate::send_log::SendLog;
use crate::waiter::{FlushTarget, Waiter};
use crate::{Connection, Error, Prefix, ReconnectingConnection, Refusal, Result, Service, Start, Target, example};

/// A lease of 0.9 s, which outlasts a ring member's failure under load at the default `suspicion_timeout`.
/// Any `max_lease_ms` allows it.
pub const DEFAULT_LEASE: Duration = ordercast_wire::lease::DEFAULT_LEASE;

impl ReconnectingConnection {
    /// Like [`Connection::send`]. Returns the send's id, which counts from 0 across all connections.
    ///
    /// From the end of a connection until the next `Connected` event, it returns [`Error::NotConnected`].
    /// With [`resume`](crate::ConnectOptions::resume), it continues to connect, and returns [`Refusal::Reconnecting`].
    pub fn send(&mut self, service: Service, groups: &[impl AsRef<str>], payload: &[u8]) -> Result<u64> {
        // An election attributes each own message and each denial in its group to its pending lease message.
        groups.iter().try_for_each(|group| check_application_group(group.as_ref()).map(drop))?;
        self.run_request(|connection, sends| sends.send_message(connection, service, groups, payload))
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
    /// connection, where the retry has its own result, unless the connection resumes.
    pub fn wait_until_sendable(&mut self, timeout: Option<Duration>) -> Result<()> {
        if self.resumption.is_some() {
            let check_sendable = |connection: &mut Connection, _: &mut SendLog| {
                connection.is_sendable()?.then_some(()).ok_or(Error::Refused(Refusal::SendWindowFull))
            };
            return self.retry_refusals(timeout, |this| this.run_request(check_sendable));
        }
        match self.connection.as_mut().map_or(Ok(()), |connection| connection.wait_until_sendable(timeout)) {
            Err(error) if error.is_ending() => Ok(()),
            result => result,
        }
    }

    /// Like [`Connection::is_flushed`], for the requests that [`ReconnectingConnection::flush`] covers.
    pub fn is_flushed(&mut self) -> Result<bool> {
        match self.run_flush(Connection::is_flushed) {
            Err(Error::Refused(_)) => Ok(false),
            result => result,
        }
    }

    /// Like [`Connection::poll_flush`]. Without `resume`, it fails once the connection of `target` has been replaced.
    #[doc(hidden)]
    pub fn poll_flush(&mut self, target: &mut Option<FlushTarget>) -> Result<bool> {
        let connection_id = self.connection.as_ref().map(Connection::get_connection_id);
        if self.resumption.is_none() && target.is_some_and(|target| Some(target.connection_id) != connection_id) {
            return Err(Error::NotConnected);
        }
        let poll_connection = |connection: &mut Connection| {
            target.take_if(|target| target.connection_id != connection.get_connection_id());
            connection.poll_flush(target)
        };
        match self.run_flush(poll_connection) {
            Err(Error::Refused(_)) => Ok(false),
            result => result,
        }
    }

    /// Returns the ids that a call has last reported as an unknown outcome.
    #[doc(hidden)]
    pub fn get_last_unknown_sends(&self) -> Range<u64> {
        self.sends.last_unknown_sends.clone()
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
        self.needs_read_ahead()
            || self.connection.as_mut().is_none_or(|connection| connection.is_sendable().unwrap_or(true))
    }

    /// Like [`Connection::flush`], for the requests of the current connection. It does not cover earlier `unknown_sends`.
    ///
    /// With [`resume`](crate::ConnectOptions::resume), it covers every request, and waits for as many connections as that takes.
    pub fn flush(&mut self, timeout: Option<Duration>) -> Result<()> {
        let start = Instant::now();
        let flush_connection = |connection: &mut Connection| {
            connection.flush(timeout.map(|timeout| timeout.saturating_sub(start.elapsed()))).map(|()| true)
        };
        self.retry_refusals(timeout, |this| this.run_flush(flush_connection)).map(drop)
    }

    /// Joins `group` on the current connection, if there is one, and on every later one, until the daemon refuses that.
    pub fn join(&mut self, group: &str) -> Result<()> {
        self.change_membership(&check_application_group(group)?.into(), true)
    }

    /// Leaves `group`, and does not join it on later connections.
    pub fn leave(&mut self, group: &str) -> Result<()> {
        self.change_membership(&check_application_group(group)?.into(), false)
    }

    /// Like [`ReconnectingConnection::join`], for groups and prefixes. After a refusal, repeat the call.
    ///
    /// A `start` in the past needs [`resume`](crate::ConnectOptions::resume), and must be the connection's first call.
    /// It also applies to the other joins before the first connection.
    ///
    #[doc = example!(r#"
let mut connection = ReconnectingConnection::new(socket_path, ConnectOptions::new().resume(true))?;
connection.subscribe(Start::Now, &["depot/7".into(), Prefix::new("truck/").into()])?;
while !matches!(connection.receive(None)?, ReconnectingEvent::Received(Event::View(_))) {}
println!("a successor can continue after {}", connection.get_last_cursor().unwrap());
"#)]
    pub fn subscribe(&mut self, start: Start, targets: &[Target]) -> Result<()> {
        check_targets(targets)?;
        for target in targets {
            if let Target::Group(group) = target {
                check_application_group(group)?;
            }
        }
        let is_first_call = self.connection.is_none() && !self.memberships.has_targets();
        match &mut self.resumption {
            Some(resumption) if start == Start::Now => resumption.reserve_joins(targets, &self.memberships)?,
            Some(resumption) if is_first_call && resumption.start == Start::Now => resumption.start = start,
            None if start == Start::Now => {}
            _ => {
                let message = format!("start is {start:?}, which needs the option resume, and must be the first call");
                return Err(Error::InvalidArgument(message));
            }
        }
        targets.iter().try_for_each(|target| self.change_membership(target, true))
    }

    /// Like [`ReconnectingConnection::leave`], for a prefix.
    pub fn unsubscribe(&mut self, prefix: &Prefix) -> Result<()> {
        self.change_membership(&prefix.clone().into(), false)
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
        self.change_membership(&group.as_str().into(), true)?;
        self.elections.add_election(group, lease)
    }

    /// Ends the candidacy and any term in the election `name`. A successor need not wait for the lease.
    pub fn leave_election(&mut self, name: &str) -> Result<()> {
        let group = format!("{name}{GROUP_SUFFIX}");
        self.change_membership(&group.as_str().into(), false)?;
        self.elections.remove_election(&group);
        // The descriptor must signal the `Deposed` event.
        self.set_wakeup(Some(Duration::ZERO));
        Ok(())
    }

    /// Returns the fencing token if this connection leads the election `name` now. It reads the clock, so it is
    /// correct even if the `Deposed` event has not been received.
    pub fn get_fencing_token(&self, name: &str) -> Option<u64> {
        let connection = self.connection.as_ref().filter(|connection| connection.is_open())?;
        self.elections.get_token(&format!("{name}{GROUP_SUFFIX}")).filter(|_| !connection.has_hangup())
    }

    /// With `resume`, it also resends.
    pub(super) fn submit_pending_joins(&mut self, is_before_request: bool) -> Result<(&mut Connection, &mut SendLog)> {
        self.owner.require_owner()?;
        let connection = self.connection.as_mut().filter(|_| !self.has_unsent_change).ok_or(Error::NotConnected)?;
        if let Some(resumption) = &mut self.resumption {
            resumption.submit_requests(connection, &mut self.sends)?;
        }
        while let Some(group) = self.memberships.get_due_join(is_before_request) {
            connection.change_target(group, true)?;
            let group = self.memberships.pending_joins.pop().expect("a join is due");
            self.memberships.record_join(group);
        }
        match self.memberships.pending_joins.is_empty() {
            true => Ok((connection, &mut self.sends)),
            false if connection.is_open() => Err(Error::ReceiveBufferFull),
            false => Err(Error::NotConnected),
        }
    }

    fn change_membership(&mut self, group: &Target, is_join: bool) -> Result<()> {
        group.check_limits()?;
        self.owner.require_owner()?;
        // The daemon can refuse a repeated join although the connection stays a member.
        if is_join && self.memberships.is_joined(group) {
            return Ok(());
        }
        if self.resumption.as_ref().is_some_and(Resumption::is_change_queue_full) {
            self.run_request(|_, _| Ok(()))?;
        }
        if let Some(resumption) = &mut self.resumption {
            if is_join {
                resumption.reserve_joins(std::slice::from_ref(group), &self.memberships)?;
            } else if !self.memberships.has_target(group) {
                return Ok(());
            }
            resumption.record_change(group, is_join, self.sends.get_next_send_id(), self.connection.is_some());
            // After a refusal the descriptor signals, and the next call retries.
            let _ = self.submit_pending_joins(true);
        } else {
            let result =
                self.submit_pending_joins(true).and_then(|(connection, _)| connection.change_target(group, is_join));
            match result.map_err(replace_ending) {
                Ok(()) => {}
                Err(Error::NotConnected) => self.has_unsent_change = true,
                Err(error) => return Err(error),
            }
        }
        if is_join && self.connection.is_some() {
            self.memberships.record_join(group.clone());
        }
        self.memberships.record_change(group, is_join);
        Ok(())
    }

    /// Runs `request` after the pending joins, so that a send follows the joins that the application made before it.
    pub(super) fn run_request<T>(
        &mut self,
        mut request: impl FnMut(&mut Connection, &mut SendLog) -> Result<T>,
    ) -> Result<T> {
        loop {
            if self.needs_read_ahead() {
                self.restore_connection()?;
            }
            match self.submit_pending_joins(true).and_then(|(connection, sends)| request(connection, sends)) {
                Err(error) if error.is_ending() && self.resumption.is_some() => {
                    self.read_ahead.is_connection_closing = true
                }
                Err(Error::Refused(Refusal::Reconnecting)) if self.needs_read_ahead() => {}
                result => return result.map_err(|error| self.record_error(error)),
            }
        }
    }

    /// `flush` returns whether the connection has confirmed its requests. Without any, no connection is needed.
    pub(super) fn run_flush(&mut self, mut flush: impl FnMut(&mut Connection) -> Result<bool>) -> Result<bool> {
        let is_flushed = match self.run_request(|connection, _| flush(connection)) {
            Err(Error::Refused(Refusal::Reconnecting))
                if self.sends.is_empty()
                    && !self.is_awaiting_cursor()
                    && self.resumption.as_ref().is_none_or(|each| !each.has_targets(&self.memberships)) =>
            {
                true
            }
            result => self.read_ahead.collect_denials(result)?,
        };
        if is_flushed {
            self.read_ahead.check_denials()?;
        }
        Ok(is_flushed)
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
            let remaining_time = timeout.map(|timeout| timeout.saturating_sub(elapsed));
            if self.needs_read_ahead() {
                self.wait_for_descriptor(remaining_time)?;
                continue;
            }
            match self.connection.as_mut().ok_or(Error::NotConnected)?.wait_until_sendable(remaining_time) {
                Err(error) if error.is_ending() && self.resumption.is_some() => {}
                result => result.map_err(|error| self.record_error(error))?,
            }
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
