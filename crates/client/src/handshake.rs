//! The blocking exchange of a socket's first frames.

use std::io::{self, ErrorKind, IoSliceMut, Read};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use ordercast_shm::DESCRIPTOR_COUNT;
use ordercast_wire::DecodeError;
use ordercast_wire::frame::{LENGTH_BYTES, peek_frame, peek_frame_size};
use ordercast_wire::handshake::{
    Answer, Hello, MAX_OPENING_FRAME_BYTES, Opening, REPLY_FRAME, WELCOME_FRAME, capability, check_client_name,
};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendFlags, SocketAddrUnix};

use crate::channel::Channel;
use crate::fork::ProcessSocket;
use crate::{ConnectOptions, Connection, Error, Result, example};

/// Sends one admin query to the daemon at `socket_path` and returns its reply. Both are JSON. It registers no client.
///
#[doc = example!(r##"
let reply = query_daemon(socket_path, br#""clients""#, std::time::Duration::from_secs(10))?;
assert!(reply.starts_with(br#"{"clients":"#));
"##)]
pub fn query_daemon(socket_path: impl AsRef<Path>, query_json: &[u8], timeout: Duration) -> Result<Vec<u8>> {
    let exchange = exchange_frames(socket_path.as_ref(), Opening::Query(query_json), timeout)?;
    match decode_answer(&exchange.answer_frame)? {
        Answer::Reply(body) => Ok(body.to_vec()),
        _ => Err(DecodeError::UnexpectedFrame(WELCOME_FRAME).into()),
    }
}

pub fn register_client(socket_path: &Path, options: &ConnectOptions) -> Result<Connection> {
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
    let exchange = exchange_frames(socket_path, Opening::Hello(hello), options.timeout)?;
    let Answer::Welcome(welcome) = decode_answer(&exchange.answer_frame)? else {
        return Err(DecodeError::UnexpectedFrame(REPLY_FRAME).into());
    };
    let channel = Channel::new(exchange.stream, options.transport, exchange.descriptors, &welcome)?;
    Ok(Connection::new(channel, &welcome, options.tracks_views))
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

fn exchange_frames(socket_path: &Path, opening: Opening, timeout: Duration) -> Result<Exchange> {
    let mut frame = Vec::new();
    match opening {
        Opening::Hello(hello) => hello.write_with_capabilities(capability::DENIALS, &mut frame),
        Opening::Query(_) => opening.write(&mut frame),
    }
    if frame.len() > MAX_OPENING_FRAME_BYTES {
        let message = format!("the query has {} bytes, expected at most {MAX_OPENING_FRAME_BYTES}", frame.len());
        return Err(Error::InvalidArgument(message));
    }
    let exchange = open_socket(socket_path, timeout).and_then(|stream| {
        write_opening(&stream, &frame)?;
        read_answer(stream)
    });
    exchange.map_err(|cause| match cause.kind() {
        ErrorKind::WouldBlock => Error::Timeout,
        ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset => Error::DaemonLost,
        _ => Error::Connect { path: socket_path.to_owned(), cause },
    })
}

fn open_socket(socket_path: &Path, timeout: Duration) -> io::Result<ProcessSocket> {
    let stream = ProcessSocket::new()?;
    // The write timeout also bounds `connect`, which blocks while the listener's backlog is full.
    let timeout = Some(timeout.max(Duration::from_millis(1)));
    stream.set_write_timeout(timeout)?;
    stream.set_read_timeout(timeout)?;
    let address = SocketAddrUnix::new(socket_path)?;
    retry_on_intr(|| rustix::net::connect(&*stream, &address))?;
    Ok(stream)
}

fn write_opening(stream: &UnixStream, mut frame: &[u8]) -> io::Result<()> {
    while !frame.is_empty() {
        match retry_on_intr(|| rustix::net::send(stream, frame, SendFlags::NOSIGNAL)) {
            // A daemon at its descriptor limit rejects and closes without reading. Its answer is still readable.
            Err(Errno::PIPE | Errno::CONNRESET) => break,
            result => frame = &frame[result?..],
        }
    }
    Ok(())
}

/// Reads exactly one frame, and the descriptors that accompany its first byte.
fn read_answer(socket: ProcessSocket) -> io::Result<Exchange> {
    let mut stream: &UnixStream = &socket;
    let mut answer_frame = vec![0; LENGTH_BYTES];
    let mut control_bytes = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(DESCRIPTOR_COUNT))];
    let mut control = RecvAncillaryBuffer::new(&mut control_bytes);
    let received = retry_on_intr(|| {
        rustix::net::recvmsg(stream, &mut [IoSliceMut::new(&mut answer_frame)], &mut control, RecvFlags::CMSG_CLOEXEC)
    })?;
    let mut descriptors = Vec::new();
    for message in control.drain() {
        if let RecvAncillaryMessage::ScmRights(rights) = message {
            descriptors.extend(rights);
        }
    }
    stream.read_exact(&mut answer_frame[received.bytes..])?;
    let frame_bytes = peek_frame_size(&answer_frame).expect("the prefix is complete");
    stream.take((frame_bytes - LENGTH_BYTES) as u64).read_to_end(&mut answer_frame)?;
    peek_frame(&answer_frame).ok_or(ErrorKind::UnexpectedEof)?;
    Ok(Exchange { stream: socket, answer_frame, descriptors })
}
