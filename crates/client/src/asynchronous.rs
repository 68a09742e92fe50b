//! A connection for tokio tasks.

use std::io;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::path::Path;
use std::time::Duration;

use crate::fork::ProcessSocket;
use crate::handshake::register_client;
use crate::registration::Registration;
use crate::{ConnectOptions, Connection, Error, Event, EventRef, Prefix, Result, Service, Start, Target, example};

/// A [`Connection`] whose waiting methods are `async`.
///
/// All of them are cancellation safe: a dropped future has sent nothing and has consumed no event. Use
/// `tokio::time::timeout` for a timeout.
#[derive(Debug)]
pub struct AsyncConnection {
    /// Declared first, so that it is deregistered before `connection` closes the descriptor.
    registration: Registration<RawFd>,
    connection: Connection,
}

impl AsyncConnection {
    /// Connects to the daemon that listens at `socket_path`.
    ///
    #[doc = example!(async r#"
let connection = AsyncConnection::connect(socket_path, ConnectOptions::new().name("dispatch")).await?;
"#)]
    pub async fn connect(socket_path: impl AsRef<Path>, options: ConnectOptions) -> Result<Self> {
        let socket_path = socket_path.as_ref().to_owned();
        let convert_error = |cause| Error::Connect { path: socket_path.clone(), cause };
        // A blocking task cannot be cancelled.
        let (socket, socket_copy) = ProcessSocket::create_with_copy().map_err(convert_error)?;
        let handshake = tokio::task::spawn_blocking(move || register_client(&socket_path, &options, || Ok(socket)));
        let mut connection = handshake.await.map_err(io::Error::other)??;
        socket_copy.close_copy();
        let poller = connection.open_poller()?.as_fd().as_raw_fd();
        #[allow(unsafe_code)]
        // SAFETY: A connection keeps its poller open until it is dropped, and the field order drops it last.
        let registration = unsafe { Registration::new(poller) }?;
        Ok(Self { registration, connection })
    }

    /// Returns the connection, for its name, its id and the members of its groups.
    ///
    #[doc = example!(async r#"
assert!(connection.get_connection().get_members("depot/7").is_none());
"#)]
    pub fn get_connection(&self) -> &Connection {
        &self.connection
    }

    /// Like [`Connection::send`]: returns a refusal instead of waiting.
    ///
    #[doc = example!(async r#"
connection.try_send(Service::Agreed, &["depot/7"], b"text")?;
"#)]
    pub fn try_send(&mut self, service: Service, groups: &[impl AsRef<str>], payload: &[u8]) -> Result<()> {
        self.connection.send(service, groups, payload)
    }

    /// Like [`Connection::send_blocking`]: waits until the message is accepted.
    ///
    #[doc = example!(async r#"
connection.send(Service::Safe, &["depot/7"], b"text").await?;
"#)]
    pub async fn send(&mut self, service: Service, groups: &[impl AsRef<str>], payload: &[u8]) -> Result<()> {
        self.retry_refusals(|connection| connection.send(service, groups, payload)).await
    }

    /// Like [`Connection::join`], but waits until the request is accepted.
    ///
    #[doc = example!(async r#"
connection.join("depot/7").await?;
"#)]
    pub async fn join(&mut self, group: &str) -> Result<()> {
        self.retry_refusals(|connection| connection.join(group)).await
    }

    /// Like [`Connection::leave`], but waits until the request is accepted.
    ///
    #[doc = example!(async r#"
connection.leave("depot/7").await?;
"#)]
    pub async fn leave(&mut self, group: &str) -> Result<()> {
        self.retry_refusals(|connection| connection.leave(group)).await
    }

    /// Like [`Connection::subscribe`], but waits until the request is accepted.
    ///
    #[doc = example!(async r#"
connection.subscribe(Start::Now, &["depot/7".into(), Prefix::new("truck/").into()]).await?;
"#)]
    pub async fn subscribe(&mut self, start: Start, targets: &[Target]) -> Result<()> {
        self.retry_refusals(|connection| connection.subscribe(start, targets)).await
    }

    /// Like [`Connection::unsubscribe`], but waits until the request is accepted.
    ///
    #[doc = example!(async r#"
connection.unsubscribe(&Prefix::new("truck/")).await?;
"#)]
    pub async fn unsubscribe(&mut self, prefix: &Prefix) -> Result<()> {
        self.retry_refusals(|connection| connection.unsubscribe(prefix)).await
    }

    /// Like [`Connection::wait_until_sendable`].
    ///
    #[doc = example!(async r#"
connection.wait_until_sendable().await?;
"#)]
    pub async fn wait_until_sendable(&mut self) -> Result<()> {
        self.wait_until(Connection::is_sendable).await
    }

    /// Like [`Connection::flush`].
    ///
    #[doc = example!(async r#"
connection.send(Service::Agreed, &["depot/7"], b"last update").await?;
connection.flush().await?;
"#)]
    pub async fn flush(&mut self) -> Result<()> {
        self.wait_until(Connection::is_flushed).await
    }

    /// Like [`Connection::close`]. Dropping the future disconnects at once.
    ///
    #[doc = example!(async r#"
connection.send(Service::Agreed, &["depot/7"], b"last update").await?;
connection.close().await?;
"#)]
    pub async fn close(mut self) -> Result<()> {
        self.wait_until(Connection::poll_close).await
    }

    /// Like [`Connection::receive`].
    ///
    #[doc = example!(async r#"
connection.join("depot/7").await?;
assert!(matches!(connection.receive().await?, Event::View(_)));
"#)]
    pub async fn receive(&mut self) -> Result<Event> {
        self.wait_until(|connection| connection.poll_with_refills(true)).await?;
        self.connection.take_owned_event()
    }

    /// Like [`Connection::receive_ref`].
    ///
    #[doc = example!(async r#"
connection.join("depot/7").await?;
assert!(matches!(connection.receive_ref().await?, EventRef::View(view) if view.group == "depot/7"));
"#)]
    pub async fn receive_ref(&mut self) -> Result<EventRef<'_>> {
        self.wait_until(|connection| connection.poll_with_refills(true)).await?;
        self.connection.take_event()
    }

    async fn retry_refusals(&mut self, mut submit: impl FnMut(&mut Connection) -> Result<()>) -> Result<()> {
        self.wait_until(|connection| match submit(connection) {
            Err(Error::Refused(_)) => Ok(false),
            result => result.map(|()| true),
        })
        .await
    }

    async fn wait_until(&mut self, mut condition: impl FnMut(&mut Connection) -> Result<bool>) -> Result<()> {
        // A connection that is always ready must still let the thread's other tasks run.
        tokio::task::coop::consume_budget().await;
        while !condition(&mut self.connection)? {
            self.registration.wait_for_edge().await?;
            self.connection.consume_edges(Some(Duration::ZERO))?;
        }
        Ok(())
    }
}
