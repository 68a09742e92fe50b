//! The operations that a plain and a reconnecting connection have in common. A timeout of zero never waits.

use std::os::fd::{AsRawFd, RawFd};
use std::time::{Duration, Instant};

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

    /// Repeats `submit` while it is refused.
    pub fn retry_request<T>(
        &mut self,
        timeout: Option<Duration>,
        submit: impl Fn(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let mut first_refusal_at = None;
        loop {
            match submit(self) {
                Err(Error::Refused(_)) if timeout != Some(Duration::ZERO) => {}
                result => return result,
            }
            let elapsed = first_refusal_at.get_or_insert_with(Instant::now).elapsed();
            let remaining_time = timeout.map(|timeout| timeout.saturating_sub(elapsed));
            match self {
                Self::Plain { connection, .. } => connection.wait_until_sendable(remaining_time)?,
                Self::Reconnecting(connection) => connection.wait_until_sendable(remaining_time)?,
            }
        }
    }

    pub fn flush_requests(&mut self, timeout: Option<Duration>) -> Result<()> {
        // A wait signals the descriptor, so an event loop that flushed with a timeout of zero would never sleep.
        let is_flushed = match (self, timeout) {
            (Self::Plain { connection, .. }, Some(Duration::ZERO)) => connection.is_flushed()?,
            (Self::Reconnecting(connection), Some(Duration::ZERO)) => connection.is_flushed()?,
            (Self::Plain { connection, .. }, _) => return connection.flush(timeout),
            (Self::Reconnecting(connection), _) => return connection.flush(timeout),
        };
        if is_flushed { Ok(()) } else { Err(Error::Timeout) }
    }

    pub fn close(self, timeout: Option<Duration>) -> Result<()> {
        match self {
            Self::Plain { connection, .. } => connection.close(timeout),
            Self::Reconnecting(connection) => connection.close(timeout),
        }
    }
}
