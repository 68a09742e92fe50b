//! What clients write, with the interleavings and clocks that a test cannot produce from outside.

use std::io::{IoSlice, Write};
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use nix::sys::socket::{ControlMessage, MsgFlags, sendmsg};
use ordercast::{ConnectOptions, ReconnectingConnection, ReconnectingEvent, Service};
use ordercast_wire::event::NoticeReason;
use ordercast_wire::frame::write_header;
use ordercast_wire::handshake::{Hello, Opening, Transport};
use ordercast_wire::request::Request;
use ordercast_wire::session::{ClientFrame, SEND_FRAME};
use socket2::SockRef;

use super::fixture::{Fixture, TRANSPORTS};
use crate::clients::ClientLimits;

const LINGER_TIMEOUT: Duration = Duration::from_secs(30);

fn connect_writer(fixture: &mut Fixture, transport: Transport) -> UnixStream {
    let (mut stream, mut frame) = (UnixStream::connect(&fixture.clients.options.socket_path).unwrap(), Vec::new());
    let hello = Hello { transport, receives_own_messages: true, receive_limit_bytes: 0, name: "" };
    Opening::Hello(hello).write(&mut frame);
    stream.write_all(&frame).unwrap();
    fixture.run_iterations(Duration::ZERO);
    stream
}

#[test]
fn pause_of_the_daemon_does_not_count_against_an_incomplete_frame() {
    let mut fixture = Fixture::new(ClientLimits { request_budget_bytes: 1, ..ClientLimits::default() });
    let mut frame_start = Vec::new();
    write_header(&mut frame_start, SEND_FRAME, 1 << 20);
    frame_start.resize(100_000, 0);
    let streams = [(); 2].map(|()| connect_writer(&mut fixture, Transport::Socket));
    for mut stream in &streams {
        stream.write_all(&frame_start).unwrap();
        fixture.run_iterations(Duration::ZERO);
    }
    fixture.run_iterations(Duration::from_secs(9));
    assert_eq!(fixture.clients.get_counters().protocol_violation_count, 0);
    (0..5).for_each(|_| fixture.run_iterations(Duration::from_secs(1)));
    assert_eq!(fixture.clients.get_counters().protocol_violation_count, 1);
}

/// Attaches the only descriptor of a TCP socket to one byte. Its close blocks for `LINGER_TIMEOUT`, or until `server` ends.
fn pass_lingering_socket(stream: &UnixStream, server: &TcpListener) {
    let mut passed_stream = TcpStream::connect(server.local_addr().unwrap()).unwrap();
    passed_stream.set_nonblocking(true).unwrap();
    while passed_stream.write(&[0; 1 << 16]).is_ok() {}
    SockRef::from(&passed_stream).set_linger(Some(LINGER_TIMEOUT)).unwrap();
    let control = [ControlMessage::ScmRights(&[passed_stream.as_raw_fd()])];
    sendmsg::<()>(stream.as_raw_fd(), &[IoSlice::new(&[0])], &control, MsgFlags::empty(), None).unwrap();
}

#[test]
fn passed_descriptor_ends_only_its_connection() {
    let mut fixture = Fixture::new(ClientLimits::default());
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let [mut session, queue_session] = TRANSPORTS.map(|transport| connect_writer(&mut fixture, transport));
    let handshake = UnixStream::connect(&fixture.clients.options.socket_path).unwrap();
    let mut frame = Vec::new();
    ClientFrame::Request(Request::Join("g")).write(&mut frame);
    session.write_all(&frame).unwrap();
    for stream in [&session, &queue_session, &handshake] {
        pass_lingering_socket(stream, &server);
    }
    let start = Instant::now();
    fixture.run_iterations(Duration::ZERO);
    let counters = fixture.clients.get_counters();
    assert!(start.elapsed() < LINGER_TIMEOUT, "the event loop has closed a passed descriptor");
    assert_eq!((counters.protocol_violation_count, counters.rejected_connection_count), (2, 1));
    assert!(fixture.clients.connections.is_empty());
    assert!(fixture.node.has_pending_requests(), "the join before the descriptor was accepted");
}

#[test]
fn repair_of_the_socket_file_keeps_the_accept_backlog() {
    let mut fixture = Fixture::new(ClientLimits::default());
    let (server, socket_path) =
        (TcpListener::bind("127.0.0.1:0").unwrap(), fixture.clients.options.socket_path.clone());
    let streams = [(); 2].map(|()| UnixStream::connect(&socket_path).unwrap());
    pass_lingering_socket(&streams[0], &server);
    std::fs::remove_file(socket_path).unwrap();
    let start = Instant::now();
    fixture.clients.repair_listener().unwrap();
    fixture.run_iterations(Duration::ZERO);
    assert!(start.elapsed() < LINGER_TIMEOUT, "the event loop has closed a passed descriptor");
    assert_eq!((fixture.clients.get_counters().rejected_connection_count, fixture.clients.connections.len()), (1, 1));
}

#[test]
fn request_has_the_access_rules_of_its_acceptance() {
    for transport in TRANSPORTS {
        let mut fixture = Fixture::new(ClientLimits::default());
        let mut connection = fixture.connect_reader(transport).connection;
        for (send_count, next_rules) in [(1, Some(Vec::new())), (2, None), (4, Some(Vec::new())), (8, None)] {
            (0..send_count).for_each(|_| connection.send(Service::Agreed, &["g"], b"").unwrap());
            fixture.clients.set_access_rules(next_rules);
        }
        fixture.run_iterations(Duration::ZERO);
        let counters = fixture.clients.get_counters();
        assert_eq!((counters.sent_count, counters.denied_send_count), (1 + 4, 2 + 8), "{transport}");
    }
}

#[test]
fn send_that_is_denied_after_an_eviction_stays_unknown() {
    let mut fixture = Fixture::new(ClientLimits::default());
    fixture.clients.set_access_rules(Some(Vec::new()));
    let mut client = ReconnectingConnection::new(&fixture.clients.options.socket_path, ConnectOptions::new()).unwrap();
    while !matches!(client.try_receive().unwrap(), Some(ReconnectingEvent::Connected { .. })) {
        fixture.run_iterations(Duration::ZERO);
        std::thread::yield_now();
    }
    let key = *fixture.clients.sessions.values().next().unwrap();
    // Each message takes a time slice, so the second keeps the session until the loss of the quorum.
    (0..2).for_each(|_| _ = client.send(Service::Agreed, &["g"], &[0; 64 << 10]).unwrap());
    fixture.clients.evict_client(key, NoticeReason::SlowReader);
    fixture.clients.serve_session(key, &mut fixture.node, false);
    assert_eq!(fixture.clients.get_counters().denied_send_count, 1);
    fixture.clients.end_client(key, NoticeReason::NoQuorum);
    match client.try_receive() {
        Ok(Some(ReconnectingEvent::ConnectionLost { unknown_sends, .. })) => assert_eq!(unknown_sends, 0..2),
        result => panic!("try_receive returned {result:?}, expected ConnectionLost"),
    }
}
