//! A daemon that has had no quorum tells no client its direct address, and accepts no request.

use std::io::{Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use ordercast_wire::event::NoticeReason;
use ordercast_wire::frame::peek_frame;
use ordercast_wire::handshake::{Answer, Hello, Opening, RejectReason, Transport};
use ordercast_wire::request::Request;
use ordercast_wire::session::{ClientFrame, ControlFrame};

use super::fixture::{Fixture, found_generation};
use crate::clients::ClientLimits;

/// Also writes a join, although a client must wait for the welcome.
fn send_hello(fixture: &mut Fixture) -> UnixStream {
    let mut frames = Vec::new();
    let hello = Hello { transport: Transport::Socket, receives_own_messages: true, receive_limit_bytes: 0, name: "" };
    Opening::Hello(hello).write(&mut frames);
    ClientFrame::Request(Request::Join("g")).write(&mut frames);
    let mut stream = UnixStream::connect(&fixture.clients.options.socket_path).unwrap();
    stream.write_all(&frames).unwrap();
    stream.set_nonblocking(true).unwrap();
    fixture.run_iterations(Duration::ZERO);
    stream
}

fn read_frames(mut stream: &UnixStream) -> Vec<Vec<u8>> {
    let (mut bytes, mut frames) = (Vec::new(), Vec::new());
    // The read of an open socket ends with `WouldBlock`.
    _ = stream.read_to_end(&mut bytes);
    while let Some(frame) = peek_frame(&bytes).map(<[u8]>::to_vec) {
        bytes.drain(..frame.len());
        frames.push(frame);
    }
    frames
}

fn read_reject_reason(stream: &UnixStream) -> RejectReason {
    match Answer::decode(&read_frames(stream)[0]) {
        Ok(Answer::Reject { reason, .. }) => reason,
        answer => panic!("expected a rejection, got {answer:?}"),
    }
}

#[test]
fn welcome_waits_for_the_first_quorum() {
    let mut fixture = Fixture::create_searching(ClientLimits::default());
    let stream = send_hello(&mut fixture);
    fixture.run_iterations(Duration::from_millis(8999));
    assert!(read_frames(&stream).is_empty() && !fixture.node.has_pending_requests());
    found_generation(&mut fixture.node);
    fixture.run_iterations(Duration::ZERO);
    assert!(matches!(Answer::decode(&read_frames(&stream)[0]), Ok(Answer::Welcome(_))));
    assert!(fixture.node.has_pending_requests());
}

#[test]
fn hello_without_a_quorum_ends_in_a_notice() {
    for removal_seconds in [2, 10, 60] {
        let mut fixture = Fixture::create_searching(ClientLimits::default());
        fixture.clients.set_removal_timeout(Duration::from_secs(removal_seconds));
        let stream = send_hello(&mut fixture);
        fixture.run_iterations(Duration::from_millis(8999));
        assert!(read_frames(&stream).is_empty());
        fixture.run_iterations(Duration::from_millis(1));
        let frames = read_frames(&stream);
        assert!(matches!(Answer::decode(&frames[0]), Ok(Answer::Welcome(_))));
        let notice = ControlFrame::Notice(NoticeReason::NoQuorum);
        assert_eq!(ControlFrame::decode(frames.last().unwrap()), Ok(Some(notice)));
        assert!(!fixture.node.has_pending_requests() && fixture.clients.sessions.is_empty());
    }
}

#[test]
fn held_hellos_count_as_clients_until_their_hangup_or_the_stop() {
    let mut fixture = Fixture::create_searching(ClientLimits { max_client_count: 1, ..ClientLimits::default() });
    let [first, second] = [(); 2].map(|()| send_hello(&mut fixture));
    assert_eq!(read_reject_reason(&second), RejectReason::ClientLimit);
    first.shutdown(Shutdown::Both).unwrap();
    fixture.run_iterations(Duration::ZERO);
    let third = send_hello(&mut fixture);
    assert!(read_frames(&third).is_empty());
    fixture.node.begin_stop();
    fixture.run_iterations(Duration::ZERO);
    assert_eq!(read_reject_reason(&third), RejectReason::Stopping);
}
