//! The connection of `listen` and `send`: a plain one, or with `--reconnect` one that resumes.

use std::time::Duration;

use ordercast::{Connection, Error, ReconnectingConnection, Service, Start, Target};

use crate::escape::escape_message;
use crate::output::write_diagnostic;

#[allow(clippy::large_enum_variant, reason = "a command has only one")]
pub enum Client {
    Plain(Connection),
    Resuming(ReconnectingConnection),
}

impl Client {
    pub fn subscribe(&mut self, start: Start, targets: &[Target]) -> Result<(), Error> {
        match self {
            Self::Plain(connection) => retry_refusals(connection, |connection| connection.subscribe(start, targets)),
            Self::Resuming(connection) => connection.subscribe(start, targets),
        }
    }

    pub fn send_message(
        &mut self,
        service: Service,
        groups: &[String],
        payload: &[u8],
        timeout: Duration,
    ) -> Result<(), Error> {
        match self {
            Self::Plain(connection) => connection.send_blocking(service, groups, payload, Some(timeout)),
            Self::Resuming(connection) => connection.send_blocking(service, groups, payload, Some(timeout)).map(drop),
        }
    }

    pub fn flush_requests(&mut self, timeout: Duration) -> Result<(), Error> {
        match self {
            Self::Plain(connection) => connection.flush(Some(timeout)),
            Self::Resuming(connection) => connection.flush(Some(timeout)),
        }
    }
}

pub fn retry_refusals(
    connection: &mut Connection,
    request: impl Fn(&mut Connection) -> Result<(), Error>,
) -> Result<(), Error> {
    loop {
        match request(connection) {
            Err(Error::Refused(_)) => connection.wait_until_sendable(None)?,
            result => return result,
        }
    }
}

pub fn warn_about_reconnection(cause: &Error) {
    write_diagnostic(format!("warning: {}; reconnecting", escape_message(&cause.to_string())));
}
