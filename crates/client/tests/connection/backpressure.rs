//! Refusals. A daemon without a quorum orders nothing, so its buffers fill deterministically.

use std::io::{self, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::thread;
use std::time::Duration;

use ordercast::wire::event::MESSAGE_FRAME;
use ordercast::wire::handshake::{Answer, Welcome};
use ordercast::wire::session::CREDIT_FRAME;
use ordercast::{ConnectOptions, Connection, Error, Refusal, Service, Transport};

use crate::support::*;

const SMALL_BUFFER: &str = "limits.send_buffer_bytes = 40000";
const SHORT_TIMEOUT: Option<Duration> = Some(Duration::from_millis(20));

/// Sends payloads 0, 1, and so on to `group`. Returns how many were accepted before the first refusal.
pub fn send_until_refused(connection: &mut Connection, group: &str) -> (u64, Refusal) {
    for index in 0..100_000 {
        match connection.send(Service::Agreed, &[group], &create_payload(index, 869)) {
            Err(Error::Refused(refusal)) => return (index, refusal),
            result => result.unwrap(),
        }
    }
    panic!("no send was refused");
}

#[test]
fn full_window_refuses_only_its_own_connection() {
    for_each_transport(|options| {
        let (daemon, peer_directory) = TestDaemon::start_without_quorum(SMALL_BUFFER);
        let mut sender = daemon.connect(&options);
        sender.join("g").unwrap();
        // The join costs 129 bytes of the 20,000, and each send costs 1,001.
        assert_eq!(send_until_refused(&mut sender, "g"), (20, Refusal::SendWindowFull));
        assert!(matches!(sender.join("other"), Err(Error::Refused(Refusal::SendWindowFull))));
        assert!(matches!(sender.wait_until_sendable(SHORT_TIMEOUT), Err(Error::Timeout)));
        assert!(matches!(sender.flush(SHORT_TIMEOUT), Err(Error::Timeout)));
        daemon.connect(&options).send(Service::Agreed, &["other"], b"").unwrap();

        let _peer = TestDaemon::start_in_directory(peer_directory);
        sender.wait_until_sendable(Some(TIMEOUT)).unwrap();
        sender.send(Service::Agreed, &["g"], b"after the refusal").unwrap();
        sender.flush(Some(TIMEOUT)).unwrap();
        (0..20).for_each(|index| assert_eq!(receive_message(&mut sender).payload, create_payload(index, 869)));
        assert_eq!(receive_message(&mut sender).payload, b"after the refusal");
        assert!(daemon.list_clients().iter().any(|client| client["refused_count"] == 2));
    });
}

#[test]
fn full_daemon_refuses_sends_and_keeps_those_of_exited_clients() {
    for_each_transport(|options| {
        let (daemon, peer_directory) = TestDaemon::start_without_quorum(SMALL_BUFFER);
        let mut receiver = daemon.connect(&options);
        receiver.join("g").unwrap();
        wait_until(|| daemon.list_clients()[0]["unordered_bytes"] != 0);
        let accepted_count: u64 = (0..6).map(|_| send_until_refused(&mut daemon.connect(&options), "g").0).sum();

        let mut late_sender = daemon.connect(&options);
        wait_until(|| !late_sender.is_sendable().unwrap());
        assert_eq!(send_until_refused(&mut late_sender, "g"), (0, Refusal::DaemonBufferFull));
        late_sender.join("other").unwrap();

        let _peer = TestDaemon::start_in_directory(peer_directory);
        (0..accepted_count).for_each(|_| assert_eq!(receive_message(&mut receiver).payload.len(), 869));
        late_sender.send_blocking(Service::Agreed, &["g"], b"last", Some(TIMEOUT)).unwrap();
        assert_eq!(receive_message(&mut receiver).payload, b"last");
    });
}

#[test]
fn competing_senders_all_finish_through_a_small_buffer() {
    for_each_transport(|options| {
        let daemon = TestDaemon::start(SMALL_BUFFER);
        let mut receiver = daemon.connect_member(&options.clone().receive_limit_bytes(64 << 20), "g");
        let mut next_indexes = std::collections::HashMap::new();
        thread::scope(|scope| {
            for mut sender in [(); 6].map(|()| daemon.connect(&options)) {
                scope.spawn(move || (0..2000).for_each(|index| send_payload(&mut sender, "g", index, 1000)));
            }
            for _ in 0..6 * 2000 {
                let message = receive_message(&mut receiver);
                let next_index = next_indexes.entry(message.sender.connection_id).or_insert(0);
                assert_eq!(message.payload, create_payload(*next_index, 1000));
                *next_index += 1;
            }
        });
    });
}

#[test]
fn socket_flush_does_not_buffer_events_without_bound() {
    let daemon = TestDaemon::start("");
    let options = ConnectOptions::new().transport(Transport::Socket).receive_limit_bytes(100_000);
    let mut connection = daemon.connect_member(&options, "g");
    let failed_index = (0..550).find(|&index| {
        send_payload(&mut connection, "g", index, 10_000);
        connection.flush(Some(TIMEOUT)).is_err_and(|error| matches!(error, Error::ReceiveBufferFull))
    });
    for index in 0..=failed_index.unwrap() {
        assert_eq!(receive_message(&mut connection).payload, create_payload(index, 10_000));
    }
    connection.flush(Some(TIMEOUT)).unwrap();
}

/// Returns a connection on the socket transport, and the other end of its socket.
fn connect_to_mock(silence_timeout_ms: u32) -> (Connection, UnixStream) {
    let directory = tempfile::tempdir().unwrap();
    let socket_path = directory.path().join("mock.sock");
    let listener = UnixListener::bind(&socket_path).unwrap();
    let attempt = thread::spawn(|| ConnectOptions::new().transport(Transport::Socket).connect(socket_path));
    let (mut stream, _) = listener.accept().unwrap();
    let welcome = Welcome {
        connection_id: 1,
        send_window_bytes: u32::MAX,
        receive_limit_bytes: 4096,
        silence_timeout_ms,
        name: "client@mock",
    };
    stream.write_all(&Answer::Welcome(welcome).encode()).unwrap();
    (attempt.join().unwrap().unwrap(), stream)
}

fn encode_credit(is_daemon_full: bool) -> [u8; 14] {
    [10, 0, 0, 0, CREDIT_FRAME, 0, 0, 0, 0, 0, 0, 0, 0, is_daemon_full.into()]
}

#[test]
fn unreceived_event_does_not_hide_a_full_daemon() {
    let (mut connection, mut stream) = connect_to_mock(600_000);
    for frame in [&[2, 0, 0, 0, MESSAGE_FRAME, 0][..], &encode_credit(true)] {
        connection.send(Service::Agreed, &["g"], b"").unwrap();
        stream.write_all(frame).unwrap();
        thread::sleep(Duration::from_millis(2));
    }
    assert!(matches!(connection.send(Service::Agreed, &["g"], b""), Err(Error::Refused(Refusal::DaemonBufferFull))));
}

#[test]
fn send_after_is_sendable_finds_space_in_the_socket() {
    let (mut connection, _stream) = connect_to_mock(600_000);
    while connection.is_sendable().unwrap() {
        connection.send(Service::Agreed, &["g"], &[0; 1000]).unwrap();
    }
}

#[test]
fn heartbeats_keep_a_partial_write_waiting() {
    let (mut connection, mut stream) = connect_to_mock(2000);
    thread::spawn(move || {
        for _ in 0..50 {
            thread::sleep(Duration::from_millis(50));
            stream.write_all(&encode_credit(false))?;
        }
        io::copy(&mut stream, &mut io::sink())
    });
    connection.send(Service::Agreed, &["g"], &vec![0; 1 << 20]).unwrap();
}
