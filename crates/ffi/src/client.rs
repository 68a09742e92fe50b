//! The operations that a plain and a reconnecting connection have in common. Only `close` waits.

use std::os::fd::{AsRawFd, RawFd};
use std::time::Duration;

use ordercast::waiter::{FlushTarget, Waiter};
use ordercast::{Connection, Error, ReconnectingConnection, ReconnectingEvent, Result, Service};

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
