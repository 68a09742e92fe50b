//! The orderly end of a reconnecting connection.

use std::time::Duration;

use crate::{ReconnectingConnection, ReconnectingEvent, Result};

impl ReconnectingConnection {
    /// Like [`Connection::close`](crate::Connection::close), for the sends whose ids no received `ConnectionLost` has
    /// listed. It ends every term. [`Error::NotConnected`](crate::Error::NotConnected) also reports a connection's end.
    pub fn close(mut self, timeout: Option<Duration>) -> Result<()> {
        let awaited_bytes = self.prepare_close()?;
        let Some((connection, awaited_bytes)) = self.connection.as_mut().zip(awaited_bytes) else { return Ok(()) };
        connection.wait_until(timeout, |connection| connection.poll_last_confirmation(awaited_bytes))
    }

    /// Returns the request cost that the current connection must confirm, or `None` if there is nothing to report.
    /// Fails with the cause of an unreceived `ConnectionLost` that has unknown sends.
    pub(super) fn prepare_close(&mut self) -> Result<Option<u64>> {
        if self.has_reported_end || self.owner.is_inherited() {
            return Ok(None);
        }
        for event in self.elections.events.drain(..) {
            if let ReconnectingEvent::ConnectionLost { cause, unknown_sends } = event
                && !unknown_sends.is_empty()
            {
                return Err(cause);
            }
        }
        Ok(Some(self.unconfirmed_offsets.back().copied().unwrap_or(0)))
    }
}
