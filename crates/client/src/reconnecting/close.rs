//! The orderly end of a reconnecting connection.

use std::time::{Duration, Instant};

use super::resumption::Resumption;
use crate::{Connection, Error, ReconnectingConnection, ReconnectingEvent, Refusal, Result};

impl ReconnectingConnection {
    /// Like [`Connection::close`](crate::Connection::close), for the sends whose ids no received `ConnectionLost` has
    /// listed. It ends every term. [`Error::NotConnected`](crate::Error::NotConnected) also reports a connection's end.
    ///
    /// With [`resume`](crate::ConnectOptions::resume), it reconnects and resends until every send is ordered.
    pub fn close(mut self, timeout: Option<Duration>) -> Result<()> {
        if !self.prepare_close()? {
            return Ok(());
        }
        let (start, mut is_expired) = (Instant::now(), false);
        while !self.poll_close()? {
            if is_expired {
                return Err(Error::Timeout);
            }
            let remaining_time = timeout.map(|timeout| timeout.saturating_sub(start.elapsed()));
            is_expired = remaining_time == Some(Duration::ZERO);
            match self.needs_read_ahead() {
                true => self.wait_for_descriptor(remaining_time)?,
                false => self.connection.as_mut().ok_or(Error::NotConnected)?.consume_edges(remaining_time)?,
            }
        }
        Ok(())
    }

    /// Whether `close` may disconnect.
    pub(super) fn poll_close(&mut self) -> Result<bool> {
        let is_confirmed = if self.resumption.is_some() {
            if !self.needs_read_ahead() {
                self.connection.iter_mut().for_each(Connection::discard_events);
            }
            match self.run_request(|connection, sends| connection.poll_last_confirmation(sends.get_awaited_bytes())) {
                Err(Error::Refused(refusal)) => refusal == Refusal::Reconnecting && self.sends.is_empty(),
                result => self.read_ahead.collect_denials(result)?,
            }
        } else {
            let awaited_bytes = self.sends.get_awaited_bytes();
            self.connection.as_mut().map_or(Ok(true), |connection| connection.poll_last_confirmation(awaited_bytes))?
        };
        if is_confirmed {
            self.read_ahead.check_denials()?;
        }
        Ok(is_confirmed)
    }

    /// Returns whether there can be something to report.
    /// Fails with the cause of an unreceived `ConnectionLost` that has unknown sends.
    pub(super) fn prepare_close(&mut self) -> Result<bool> {
        if self.has_reported_end || self.owner.is_inherited() {
            return Ok(false);
        }
        for event in self.elections.events.drain(..) {
            if let ReconnectingEvent::ConnectionLost { cause, unknown_sends } = event
                && !unknown_sends.is_empty()
            {
                return Err(cause);
            }
        }
        // A later connection only has to send.
        (self.memberships, self.elections, self.read_ahead.is_discarding) =
            (Default::default(), Default::default(), true);
        self.resumption.iter_mut().for_each(Resumption::forget_targets);
        Ok(true)
    }
}
