//! The orderly end of a connection.

use std::time::Duration;

use crate::{Connection, Error, Result, example};

impl Connection {
    /// Waits until every accepted send has its position in the order, for at most `timeout`, and disconnects.
    /// It discards the unreceived events, and disconnects after a failure too.
    ///
    /// # Errors
    /// [`Error::Timeout`] or the error that ended the connection, if the outcome of a send is unknown.
    /// [`Error::SendsDenied`] for denials that no call has reported.
    /// There is no error if an earlier call has reported the connection's end, or in a child of `fork`.
    ///
    #[doc = example!(r#"
connection.send(Service::Agreed, &["depot/7"], b"last update")?;
connection.close(Some(std::time::Duration::from_secs(15)))?;
"#)]
    pub fn close(mut self, timeout: Option<Duration>) -> Result<()> {
        self.wait_until(timeout, Self::poll_close)
    }

    /// Whether [`Connection::close`] may disconnect.
    pub(crate) fn poll_close(&mut self) -> Result<bool> {
        if self.channel.has_reported_end() {
            return Ok(true);
        }
        self.poll_last_confirmation(self.last_send_bytes)
    }

    pub(crate) fn discard_events(&mut self) {
        self.channel.discard_events();
    }

    /// Like [`Connection::poll_confirmation`], but discards events, which would otherwise exceed the receive limit.
    pub(crate) fn poll_last_confirmation(&mut self, awaited_bytes: u64) -> Result<bool> {
        if self.require_owner().is_err() {
            return Ok(true);
        }
        self.channel.discard_events();
        match self.poll_confirmation(awaited_bytes) {
            // The wakeup is signaled, because events remain.
            Err(Error::ReceiveBufferFull) => Ok(false),
            result => result,
        }
    }
}
