//! A reconnecting connection for tokio tasks.

use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::time::Duration;

use crate::registration::Registration;
use crate::{ConnectOptions, Error, ReconnectingConnection, ReconnectingEvent, Result, Service, example};

/// A [`ReconnectingConnection`] whose waiting methods are `async` and cancellation safe.
///
#[doc = example!(async r#"
let mut connection = AsyncReconnectingConnection::new(socket_path, ConnectOptions::new())?;
connection.get_inner().join_election("dispatch", DEFAULT_LEASE)?;
while !matches!(connection.receive().await?, ReconnectingEvent::Elected { .. }) {}
"#)]
#[derive(Debug)]
pub struct AsyncReconnectingConnection {
    /// Has its own copy of the descriptor, because `get_inner` allows the replacement of `inner`.
    registration: Registration<OwnedFd>,
    inner: ReconnectingConnection,
    /// Whether a receive has taken an edge of the descriptor, and may have left its causes in the connection's poller.
    /// An expired liveness timer there causes no further edge.
    has_unconsumed_edge: bool,
}

impl AsyncReconnectingConnection {
    /// Like [`ReconnectingConnection::new`]. It needs a tokio runtime.
    pub fn new(socket_path: impl Into<PathBuf>, options: ConnectOptions) -> Result<Self> {
        Self::register_connection(ReconnectingConnection::new(socket_path, options)?)
    }

    /// Like [`ReconnectingConnection::with_default_socket`]. It needs a tokio runtime.
    pub fn with_default_socket(options: ConnectOptions) -> Result<Self> {
        Self::register_connection(ReconnectingConnection::with_default_socket(options)?)
    }

    fn register_connection(inner: ReconnectingConnection) -> Result<Self> {
        #[allow(unsafe_code)]
        // SAFETY: The registration owns the descriptor.
        let registration = unsafe { Registration::new(inner.get_descriptor().try_clone_to_owned()?) }?;
        Ok(Self { registration, inner, has_unconsumed_edge: false })
    }

    /// Returns the connection, for the methods that do not wait, such as `join` and `get_fencing_token`.
    pub fn get_inner(&mut self) -> &mut ReconnectingConnection {
        &mut self.inner
    }

    /// Like [`ReconnectingConnection::receive`].
    pub async fn receive(&mut self) -> Result<ReconnectingEvent> {
        tokio::task::coop::consume_budget().await;
        loop {
            if let Some(event) = self.inner.try_receive()? {
                return Ok(event);
            }
            self.registration.wait_for_edge().await?;
            self.has_unconsumed_edge = true;
        }
    }

    /// Like [`ReconnectingConnection::send_blocking`].
    pub async fn send(&mut self, service: Service, groups: &[impl AsRef<str>], payload: &[u8]) -> Result<u64> {
        tokio::task::coop::consume_budget().await;
        loop {
            match self.inner.send(service, groups, payload) {
                Err(Error::Refused(_)) => self.wait_for_credit().await?,
                result => return result,
            }
        }
    }

    /// Like [`ReconnectingConnection::flush`].
    pub async fn flush(&mut self) -> Result<()> {
        while !self.inner.is_flushed()? {
            self.wait_for_credit().await?;
        }
        Ok(())
    }

    /// Like [`ReconnectingConnection::close`]. Dropping the future disconnects at once.
    pub async fn close(mut self) -> Result<()> {
        let has_report = self.inner.prepare_close()?;
        while has_report && !self.inner.poll_close()? {
            self.wait_for_credit().await?;
        }
        Ok(())
    }

    async fn wait_for_credit(&mut self) -> Result<()> {
        if self.inner.needs_read_ahead() {
            self.registration.wait_for_edge().await?;
            self.has_unconsumed_edge = true;
            return Ok(());
        }
        if !std::mem::take(&mut self.has_unconsumed_edge) {
            self.registration.wait_for_edge().await?;
        }
        self.inner.connection.as_mut().ok_or(Error::NotConnected)?.consume_edges(Some(Duration::ZERO))
    }
}
