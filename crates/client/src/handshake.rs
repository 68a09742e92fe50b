//! The blocking exchange of a socket's first frames.

use std::io::{self, ErrorKind, Read};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::{Duration, Instant};

use ordercast_wire::DecodeError;
use ordercast_wire::frame::{LENGTH_BYTES, peek_frame, peek_frame_size};
use ordercast_wire::handshake::{
    Answer, Grant, Hello, MAX_OPENING_FRAME_BYTES, Opening, REPLY_FRAME, WELCOME_FRAME, capability, check_client_name,
};
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendFlags, SocketAddrUnix};

use crate::channel::Channel;
use crate::fork::ProcessSocket;
use crate::socket::read_with_descriptors;
use crate::{ConnectOptions, Connection, Error, NoticeReason, Result, example};

/// Sends one admin query to the daemon at `socket_path` and returns its reply. Both are JSON. It registers no client.
///
#[doc = example!(r##"
let reply = query_daemon(socket_path, br#""clients""#, std::time::Duration::from_secs(10))?;
assert!(reply.starts_with(br#"{"clients":"#));
"##)]
pub fn query_daemon(socket_path: impl AsRef<Path>, query_json: &[u8], timeout: Duration) -> Result<Vec<u8>> {
    let mut frame = Vec::new();
    Opening::Query(query_json).write(&mut frame);
    let exchange = exchange_frames(socket_path.as_ref(), &frame, timeout, ProcessSocket::new)?;
    match decode_answer(&exchange.answer_frame)? {
        Answer::Reply(body) => Ok(body.to_vec()),
        _ => Err(DecodeError::UnexpectedFrame(WELCOME_FRAME).into()),
    }
}

pub fn register_client(
    socket_path: &Path,
    options: &ConnectOptions,
    create_socket: impl FnOnce() -> io::Result<ProcessSocket>,
) -> Result<Connection> {
    options.name.as_deref().map_or(Ok(()), check_client_name).map_err(Error::InvalidArgument)?;
    if options.receive_limit_bytes == Some(0) {
        return Err(Error::InvalidArgument("receive_limit_bytes is 0, expected at least 1".into()));
    }
    let hello = Hello {
        transport: options.transport,
        receives_own_messages: options.receives_own_messages,
        receive_limit_bytes: options.receive_limit_bytes.unwrap_or(0).try_into().unwrap_or(u32::MAX),
        name: options.name.as_deref().unwrap_or(""),
    };
    let mut frame = Vec::new();
    hello.write_with_capabilities(options.capabilities, &mut frame);
    let exchange = exchange_frames(socket_path, &frame, options.timeout, create_socket)?;
    let Answer::Welcome(welcome) = decode_answer(&exchange.answer_frame)? else {
        return Err(DecodeError::UnexpectedFrame(REPLY_FRAME).into());
    };
    let grant = welcome.read_grant(&exchange.answer_frame).unwrap_or(Grant { capabilities: 0, generation: 0 });
    let channel = Channel::new(exchange.stream, options.transport, exchange.descriptors, &welcome, grant)?;
    // The notice follows. No successor could learn the outcome of a send that preceded it.
    if grant.capabilities & capability::RESENDING != 0 && grant.generation == 0 {
        return Err(Error::Disconnected(NoticeReason::NoQuorum));
    }
    Ok(Connection::new(channel, &welcome, grant, options.tracks_views))
}

struct Exchange {
    stream: ProcessSocket,
    answer_frame: Vec<u8>,
    descriptors: Vec<OwnedFd>,
}

fn decode_answer(frame: &[u8]) -> Result<Answer<'_>> {
    match Answer::decode(frame)? {
        Answer::Reject { reason, message } => Err(Error::Rejected { reason, message: message.to_owned() }),
        answer => Ok(answer),
    }
}

fn exchange_frames(
    socket_path: &Path,
    frame: &[u8],
    timeout: Duration,
    create_socket: impl FnOnce() -> io::Result<ProcessSocket>,
) -> Result<Exchange> {
    if frame.len() > MAX_OPENING_FRAME_BYTES {
        let message = format!("the query has {} bytes, expected at most {MAX_OPENING_FRAME_BYTES}", frame.len());
        return Err(Error::InvalidArgument(message));
    }
    let exchange = create_socket().and_then(|stream| {
        let mut socket = TimedSocket { stream: &stream, start: Instant::now(), timeout };
        let address = SocketAddrUnix::new(socket_path)?;
        // The write timeout also bounds `connect`, which blocks while the listener's backlog is full.
        socket.run_call(|stream| rustix::net::connect(stream, &address))?;
        write_opening(&socket, frame)?;
        let (answer_frame, descriptors) = read_answer(&mut socket)?;
        Ok(Exchange { stream, answer_frame, descriptors })
    });
    exchange.map_err(|cause| match cause.kind() {
        ErrorKind::WouldBlock => Error::Timeout,
        ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset => Error::DaemonLost,
        _ => Error::Connect { path: socket_path.to_owned(), cause },
    })
}

/// A blocking socket whose system calls share one timeout.
struct TimedSocket<'a> {
    stream: &'a UnixStream,
    start: Instant,
    timeout: Duration,
}

impl TimedSocket<'_> {
    /// Repeats `call` after a signal, with the remaining time.
    fn run_call<T>(&self, mut call: impl FnMut(&UnixStream) -> Result<T, Errno>) -> io::Result<T> {
        loop {
            let remaining_time = self.timeout.saturating_sub(self.start.elapsed());
            let timeout = Some(remaining_time.max(Duration::from_millis(1)));
            self.stream.set_write_timeout(timeout)?;
            self.stream.set_read_timeout(timeout)?;
            match call(self.stream) {
                Err(Errno::INTR) if remaining_time.is_zero() => return Err(ErrorKind::WouldBlock.into()),
                Err(Errno::INTR) => {}
                result => return Ok(result?),
            }
        }
    }
}

impl Read for TimedSocket<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.run_call(|stream| rustix::io::read(stream, &mut *buffer))
    }
}

fn write_opening(socket: &TimedSocket, mut frame: &[u8]) -> io::Result<()> {
    while !frame.is_empty() {
        match socket.run_call(|stream| rustix::net::send(stream, frame, SendFlags::NOSIGNAL)) {
            // A daemon at its descriptor limit rejects and closes without reading. Its answer is still readable.
            Err(error) if matches!(error.kind(), ErrorKind::BrokenPipe | ErrorKind::ConnectionReset) => break,
            result => frame = &frame[result?..],
        }
    }
    Ok(())
}

/// Reads exactly one frame, and the descriptors that accompany its first byte.
fn read_answer(socket: &mut TimedSocket) -> io::Result<(Vec<u8>, Vec<OwnedFd>)> {
    let mut answer_frame = vec![0; LENGTH_BYTES];
    let mut descriptors = Vec::new();
    let byte_count = socket
        .run_call(|stream| read_with_descriptors(stream, &mut answer_frame, &mut descriptors, RecvFlags::empty()))?
        .bytes;
    socket.read_exact(&mut answer_frame[byte_count..])?;
    let frame_bytes = peek_frame_size(&answer_frame).expect("the prefix is complete");
    socket.take((frame_bytes - LENGTH_BYTES) as u64).read_to_end(&mut answer_frame)?;
    peek_frame(&answer_frame).ok_or(ErrorKind::UnexpectedEof)?;
    Ok((answer_frame, descriptors))
}
