//! The listening socket, its file, and its behaviour at the descriptor limit.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use nix::errno::Errno;
use nix::sys::epoll::{Epoll, EpollEvent, EpollFlags};
use nix::sys::socket::{self, AddressFamily, Backlog, MsgFlags, Shutdown, SockFlag, SockType, UnixAddr};
use ordercast_core::{ConnectError, Time};
use ordercast_shm::DaemonChannel;
use ordercast_wire::handshake::{Answer, RejectReason};

use super::client_socket::ClientSocket;
use super::connection::ConnectionState;
use super::{ClientServer, LISTENER_TOKEN};

/// How long the listener is ignored after `accept` has failed.
const BACKOFF_INTERVAL: Duration = Duration::from_millis(100);
/// Most waiting connections that are rejected before each back-off.
const MAX_REJECTION_COUNT: u64 = 64;

pub struct Listener {
    socket: UnixListener,
    path: PathBuf,
    mode: u32,
    /// The device and inode of the socket file.
    file_id: (u64, u64),
    /// Closed to accept and reject a connection when no other descriptor is free.
    reserved_descriptor: Option<OwnedFd>,
    resume_at: Time,
}

fn create_socket() -> nix::Result<OwnedFd> {
    socket::socket(AddressFamily::Unix, SockType::Stream, SockFlag::SOCK_CLOEXEC | SockFlag::SOCK_NONBLOCK, None)
}

fn read_file_id(path: &Path) -> io::Result<(u64, u64)> {
    fs::symlink_metadata(path).map(|metadata| (metadata.dev(), metadata.ino()))
}

/// An empty socket has room for `frame`, so this fails only if the client has left.
fn send_rejection(stream: &ClientSocket, frame: &[u8]) {
    let _ = socket::send(stream.as_raw_fd(), frame, MsgFlags::MSG_NOSIGNAL);
}

/// Removes the socket file of a process that no longer listens. Any other file is an error.
fn remove_stale_socket(path: &Path, address: &UnixAddr) -> io::Result<()> {
    if !fs::symlink_metadata(path)?.file_type().is_socket() {
        return Err(io::Error::new(ErrorKind::AlreadyExists, "the file exists and is not a socket"));
    }
    match socket::connect(create_socket()?.as_raw_fd(), address) {
        Err(Errno::ECONNREFUSED) => fs::remove_file(path),
        Ok(()) | Err(Errno::EAGAIN) => Err(io::Error::new(ErrorKind::AddrInUse, "another daemon is listening on it")),
        Err(error) => Err(error.into()),
    }
}

impl Listener {
    pub fn bind(path: &Path, mode: u32, epoll: &Epoll) -> io::Result<Self> {
        let (socket, address) = (create_socket()?, UnixAddr::new(path)?);
        let mut result = socket::bind(socket.as_raw_fd(), &address);
        if result == Err(Errno::EADDRINUSE) {
            remove_stale_socket(path, &address)?;
            result = socket::bind(socket.as_raw_fd(), &address);
        }
        result?;
        // Nobody can connect before `listen`, so the file's initial mode gives no access.
        fs::set_permissions(path, Permissions::from_mode(mode))?;
        socket::listen(&socket, Backlog::MAXALLOWABLE)?;
        epoll.add(&socket, EpollEvent::new(EpollFlags::EPOLLIN, LISTENER_TOKEN))?;
        Ok(Self {
            socket: socket.into(),
            path: path.to_owned(),
            mode,
            file_id: read_file_id(path)?,
            reserved_descriptor: Some(create_socket()?),
            resume_at: Time::NEVER,
        })
    }

    fn has_own_file(&self) -> bool {
        read_file_id(&self.path).is_ok_and(|file_id| file_id == self.file_id)
    }

    /// Binds the path again if its file was deleted or replaced, and then returns the previous listener.
    /// Fails if no client can connect.
    fn repair_socket(&mut self, epoll: &Epoll) -> anyhow::Result<Option<Self>> {
        // A handshake opens a stream and a channel.
        let stream = create_socket().map_err(io::Error::from);
        stream.and_then(|_stream| DaemonChannel::new(0, 0)).context("no descriptor is available for a new client")?;
        if self.has_own_file() {
            return Ok(None);
        }
        let listener = Self::bind(&self.path, self.mode, epoll)
            .with_context(|| format!("cannot restore the socket file {:?}", self.path))?;
        // Closing would neither end the registration nor refuse connections: other threads have the descriptor too.
        _ = epoll.delete(&self.socket);
        _ = socket::shutdown(self.socket.as_raw_fd(), Shutdown::Both);
        tracing::warn!(socket_path = %self.path.display(), "restored the socket file, which was deleted or replaced");
        Ok(Some(std::mem::replace(self, listener)))
    }

    /// Returns a non-blocking stream, or `None` if no connection is waiting.
    pub fn accept_stream(&self) -> io::Result<Option<ClientSocket>> {
        match self.socket.accept() {
            Ok((stream, _)) => ClientSocket::new(stream).map(Some),
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::ConnectionAborted) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Sends `frame` to at most `max_count` connections of the accept backlog, and returns their number.
    fn reject_waiting_connections(&mut self, frame: &[u8], max_count: u64) -> u64 {
        self.reserved_descriptor = None;
        let mut rejection_count = 0;
        while rejection_count < max_count
            && let Ok(Some(stream)) = self.accept_stream()
        {
            send_rejection(&stream, frame);
            rejection_count += 1;
        }
        rejection_count
    }

    /// Rejects waiting connections with `error` as the cause, and backs off. Returns how many it rejected.
    pub fn reject_and_back_off(&mut self, error: &io::Error, epoll: &Epoll, now: Time) -> u64 {
        let message = format!("the daemon cannot accept a connection: {error}");
        let frame = Answer::Reject { reason: RejectReason::ResourceLimit, message: &message }.encode();
        let rejection_count = self.reject_waiting_connections(&frame, MAX_REJECTION_COUNT);
        self.reserved_descriptor = create_socket().ok();
        self.set_interest(epoll, EpollFlags::empty());
        self.resume_at = now + BACKOFF_INTERVAL;
        rejection_count
    }

    /// Ends a back-off that has expired. Returns the time at which one will.
    pub fn resume_if_due(&mut self, epoll: &Epoll, now: Time) -> Time {
        if now >= self.resume_at {
            self.set_interest(epoll, EpollFlags::EPOLLIN);
            self.resume_at = Time::NEVER;
        }
        self.resume_at
    }

    fn set_interest(&self, epoll: &Epoll, flags: EpollFlags) {
        epoll.modify(&self.socket, &mut EpollEvent::new(flags, LISTENER_TOKEN)).expect("the listener is registered");
    }
}

impl ClientServer {
    /// Restores the listening socket if necessary. The error says why no new client can connect.
    pub fn repair_listener(&mut self) -> anyhow::Result<()> {
        let Some(previous_listener) = self.listener.repair_socket(&self.epoll)? else { return Ok(()) };
        // Closing it with an accept backlog would close the descriptors that those clients have passed, which can block.
        while let Ok(Some(stream)) = previous_listener.accept_stream() {
            self.add_connection(stream);
        }
        Ok(())
    }
}

/// Removes the socket file, and rejects every connection that still awaits its first answer.
impl Drop for ClientServer {
    fn drop(&mut self) {
        // The path may belong to a successor by now.
        if self.listener.has_own_file() {
            let _ = fs::remove_file(&self.listener.path);
        }
        // After this the accept backlog cannot grow.
        _ = socket::shutdown(self.listener.socket.as_raw_fd(), Shutdown::Both);
        let frame =
            Answer::Reject { reason: RejectReason::Stopping, message: &ConnectError::Stopping.to_string() }.encode();
        self.listener.reject_waiting_connections(&frame, u64::MAX);
        for (_, connection) in &self.connections {
            if matches!(connection.phase, ConnectionState::Handshake | ConnectionState::Query { .. }) {
                send_rejection(&connection.stream, &frame);
            }
        }
        if let Some(administrator) = &self.last_administrator {
            administrator.wait_for_exit_as_init();
        }
    }
}
