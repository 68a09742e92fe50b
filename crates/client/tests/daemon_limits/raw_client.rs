//! Clients without the library, and the daemon's counters.

use std::fs::File;
use std::io::IoSliceMut;
use std::mem::MaybeUninit;
use std::os::unix::net::UnixStream;

use ordercast::wire::event::Member;
use ordercast::wire::frame::{peek_frame, write_frame};
use ordercast::wire::handshake::Answer;
use ordercast::wire::request::Content;
use ordercast::wire::session::SEND_FRAME;
use ordercast::{RejectReason, Service, Transport, query_daemon};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags};

use crate::support::*;

pub struct RawClient {
    pub stream: UnixStream,
    pub event_file: Option<File>,
    pub direct_address: String,
    /// What the first read has returned after the welcome frame.
    pub following_bytes: Vec<u8>,
}

impl RawClient {
    pub fn connect(daemon: &TestDaemon, transport: Transport) -> Result<Self, RejectReason> {
        let stream = UnixStream::connect(&daemon.socket_path).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        // A rejection can precede the hello frame.
        let _ = std::io::Write::write_all(&mut &stream, &encode_hello(transport, ""));
        let (mut bytes, mut control_bytes) = ([0; 512], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(5))]);
        let mut control = RecvAncillaryBuffer::new(&mut control_bytes);
        let buffers = &mut [IoSliceMut::new(&mut bytes)];
        let byte_count = rustix::net::recvmsg(&stream, buffers, &mut control, RecvFlags::empty()).unwrap().bytes;
        let event_file = match control.drain().next() {
            Some(RecvAncillaryMessage::ScmRights(mut rights)) => rights.next().map(File::from),
            _ => None,
        };
        let frame = peek_frame(&bytes[..byte_count]).unwrap();
        match Answer::decode(frame).unwrap() {
            Answer::Welcome(welcome) => {
                let member = Member { connection_id: welcome.connection_id, is_suspended: false, name: welcome.name };
                let following_bytes = bytes[frame.len()..byte_count].to_vec();
                Ok(Self { stream, event_file, direct_address: member.format_direct_address(), following_bytes })
            }
            Answer::Reject { reason, .. } => Err(reason),
            answer => panic!("the answer to a hello is {answer:?}"),
        }
    }
}

pub fn encode_send(group: &str, payload: &[u8]) -> Vec<u8> {
    let mut frame = Vec::new();
    write_frame(&mut frame, SEND_FRAME, |output| Content::write(output, Service::Agreed, &[group], payload));
    frame
}

/// `section` is `clients` or `protocol`.
pub fn get_counter(daemon: &TestDaemon, section: &str, name: &str) -> u64 {
    let reply = query_daemon(&daemon.socket_path, br#""metrics""#, TIMEOUT).unwrap();
    serde_json::from_slice::<serde_json::Value>(&reply).unwrap()["metrics"][section][name].as_u64().unwrap()
}
