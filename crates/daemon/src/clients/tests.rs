//! Interleavings that a test cannot produce from outside. `crates/client/tests` covers the rest of this module.

mod allowed_lag;
mod backlog_file;
mod excused_bytes;
mod fixture;
mod held_events;
mod held_hellos;
mod receive_window;
mod receiving;
mod slow_readers;
mod subscriptions;
mod writing;

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use ordercast_core::status::State;
use ordercast_core::{Node, Time};
use ordercast_wire::handshake::{Answer, Hello, Opening, RejectReason, Transport};

use self::fixture::{DiscardedOutput, Fixture, found_generation};
use super::{ClientLimits, ClientServer, ConnectionState};
use crate::ConfigSource;

#[test]
fn hello_that_is_read_before_the_hangup_of_its_predecessor_waits_for_the_name() {
    let directory = tempfile::tempdir().unwrap();
    let socket_path = directory.path().join("daemon.sock");
    let config = ConfigSource { socket_path: Some(socket_path.clone()), ..Default::default() }.load_config().unwrap();
    let mut clients = ClientServer::bind(config.get_client_options(), Time(0)).unwrap();
    let mut node = Node::new(config.node, 1, Time(0));
    found_generation(&mut node);
    let mut frame = Vec::new();
    let hello = Hello { transport: Transport::Socket, receives_own_messages: true, receive_limit_bytes: 0, name: "n" };
    Opening::Hello(hello).write(&mut frame);

    let [mut first, mut second] = [(); 2].map(|()| UnixStream::connect(&socket_path).unwrap());
    first.write_all(&frame).unwrap();
    clients.poll_input(Time(0), &mut node);
    assert_eq!(
        [clients.connections[0].phase, clients.connections[1].phase],
        [ConnectionState::Session, ConnectionState::Handshake]
    );

    // Unlike a close, this also takes effect while another test's child process has inherited the descriptor.
    first.shutdown(std::net::Shutdown::Both).unwrap();
    second.write_all(&frame).unwrap();
    clients.connections[1].is_socket_readable = true;
    clients.serve_connection(1, &mut node);
    assert_eq!(clients.connections[1].phase, ConnectionState::Handshake);
    assert!(clients.connections[0].disconnect_cause.is_some());
}

/// Bug 1314.
#[test]
fn stop_submits_no_request_beyond_the_send_buffer() {
    let mut fixture = Fixture::new(ClientLimits::default());
    let count_bytes = |clients: &ClientServer| -> u64 {
        clients.connections.iter().map(|(_, connection)| connection.credit.get_unconfirmed_bytes()).sum()
    };
    let mut senders = fixture.connect_readers(Transport::SharedMemory, 10);
    for sender in &mut senders {
        while sender.connection.send(ordercast::Service::Agreed, &["g"], &[0; 100_000]).is_ok() {}
    }
    fixture.run_iterations(Duration::ZERO);
    let full_bytes = count_bytes(&fixture.clients);
    fixture.clients.begin_stop(&mut fixture.node);
    assert_eq!(count_bytes(&fixture.clients), full_bytes, "the stop has overfilled the send buffer");

    // The node orders the whole send buffer before `ClientServer` can refill it.
    let mut now = Time(0) + Duration::from_secs(5);
    while now < Time(0) + Duration::from_secs(8) {
        now = fixture.node.poll_output(now, &mut DiscardedOutput).min(now + Duration::from_millis(10));
    }
    assert!(!fixture.node.has_pending_requests());
    assert_eq!(fixture.node.get_state(), State::Stopping, "the stop has ended although requests are queued");
}

#[test]
fn exit_rejects_incomplete_handshakes_and_the_accept_backlog() {
    let mut fixture = Fixture::new(ClientLimits::default());
    let socket_path = fixture.clients.options.socket_path.clone();
    let accepted_stream = UnixStream::connect(&socket_path).unwrap();
    fixture.run_iterations(Duration::ZERO);
    let waiting_stream = UnixStream::connect(&socket_path).unwrap();
    drop(fixture.clients);
    for mut stream in [accepted_stream, waiting_stream] {
        let mut frame = Vec::new();
        stream.read_to_end(&mut frame).unwrap();
        let answer = Answer::decode(&frame);
        assert!(matches!(answer, Ok(Answer::Reject { reason: RejectReason::Stopping, .. })), "{answer:?}");
    }
    assert!(!socket_path.exists());
}
