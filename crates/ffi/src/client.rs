//! The operations that a plain and a reconnecting connection have in common. Only `close` waits.

use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};
use std::time::Duration;

use ordercast::waiter::{FlushTarget, Waiter};
use ordercast::{
    Connection, Cursor, Error, Member, Prefix, ReconnectingConnection, ReconnectingEvent, Result, Service, Start,
    Target,
};

pub enum Client {
    Plain { connection: Box<Connection>, send_count: u64 },
    Reconnecting(Box<ReconnectingConnection>),
}

impl Client {
    pub fn get_connection(&self) -> Option<&Connection> {
        match self {
            Self::Plain { connection, .. } => Some(connection),
            Self::Reconnecting(connection) => connection.get_connection(),
        }
    }

    pub fn list_members(&self, group: &str) -> Vec<Member> {
        match self {
            Self::Plain { connection, .. } => connection.get_members(group).into_iter().flatten().cloned().collect(),
            Self::Reconnecting(connection) => connection.get_members(group).into_iter().flatten().cloned().collect(),
        }
    }

    pub fn get_cursor(&self, position: u64) -> Cursor {
        match self {
            Self::Plain { connection, .. } => connection.get_cursor(position),
            Self::Reconnecting(connection) => connection.get_cursor(position),
        }
    }

    pub fn get_last_cursor(&self) -> Option<Cursor> {
        match self {
            Self::Plain { connection, .. } => connection.get_last_cursor(),
            Self::Reconnecting(connection) => connection.get_last_cursor(),
        }
    }

    /// Whether a request waits for the next connection or for an outcome, which only the descriptor signals.
    pub fn is_restoring(&self) -> bool {
        matches!(self, Self::Reconnecting(connection) if connection.needs_read_ahead())
    }

    pub fn require_reconnecting(&mut self) -> Result<&mut ReconnectingConnection> {
        match self {
            Self::Plain { .. } => Err(Error::InvalidArgument("an election needs a reconnecting connection".into())),
            Self::Reconnecting(connection) => Ok(connection),
        }
    }

    /// It stays open until the client is dropped.
    pub fn get_descriptor(&mut self) -> Result<RawFd> {
        Ok(match self {
            Self::Plain { connection, .. } => connection.get_descriptor()?.as_raw_fd(),
            Self::Reconnecting(connection) => connection.get_descriptor().as_raw_fd(),
        })
    }

    /// Returns the send's id.
    pub fn try_send(&mut self, service: Service, groups: &[&str], payload: &[u8]) -> Result<u64> {
        match self {
            Self::Plain { connection, send_count } => {
                connection.send(service, groups, payload)?;
                *send_count += 1;
                Ok(*send_count - 1)
            }
            Self::Reconnecting(connection) => connection.send(service, groups, payload),
        }
    }

    pub fn try_join(&mut self, group: &str) -> Result<()> {
        match self {
            Self::Plain { connection, .. } => connection.join(group),
            Self::Reconnecting(connection) => connection.join(group),
        }
    }

    pub fn try_leave(&mut self, group: &str) -> Result<()> {
        match self {
            Self::Plain { connection, .. } => connection.leave(group),
            Self::Reconnecting(connection) => connection.leave(group),
        }
    }

    pub fn try_subscribe(&mut self, start: Start, targets: &[Target]) -> Result<()> {
        match self {
            Self::Plain { connection, .. } => connection.subscribe(start, targets),
            Self::Reconnecting(connection) => connection.subscribe(start, targets),
        }
    }

    pub fn try_unsubscribe(&mut self, prefix: &Prefix) -> Result<()> {
        match self {
            Self::Plain { connection, .. } => connection.unsubscribe(prefix),
            Self::Reconnecting(connection) => connection.unsubscribe(prefix),
        }
    }

    pub fn try_receive(&mut self) -> Result<Option<ReconnectingEvent>> {
        match self {
            Self::Plain { connection, .. } => Ok(connection.try_receive()?.map(ReconnectingEvent::Received)),
            Self::Reconnecting(connection) => connection.try_receive(),
        }
    }

    /// Whether a request can have another result than a refusal.
    pub fn is_sendable_or_ended(&mut self) -> bool {
        match self {
            Self::Plain { connection, .. } => connection.is_sendable().unwrap_or(true),
            Self::Reconnecting(connection) => connection.is_sendable_or_ended(),
        }
    }

    pub fn poll_flush(&mut self, target: &mut Option<FlushTarget>) -> Result<bool> {
        match self {
            Self::Plain { connection, .. } => connection.poll_flush(target),
            Self::Reconnecting(connection) => connection.poll_flush(target),
        }
    }

    /// Returns `None` unless the client resumes and has reported an unknown outcome.
    pub fn get_last_unknown_sends(&self) -> Option<Range<u64>> {
        match self {
            Self::Plain { .. } => None,
            Self::Reconnecting(connection) => Some(connection.get_last_unknown_sends()).filter(|ids| !ids.is_empty()),
        }
    }

    pub fn handle_edges(&mut self, waiter: &Waiter) {
        match self {
            Self::Plain { connection, .. } => connection.handle_edges(waiter),
            Self::Reconnecting(connection) => connection.handle_edges(waiter),
        }
    }

    pub fn close(self, timeout: Option<Duration>) -> Result<()> {
        match self {
            Self::Plain { connection, .. } => connection.close(timeout),
            Self::Reconnecting(connection) => connection.close(timeout),
        }
    }
}
