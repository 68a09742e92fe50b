//! Client names, connection limits and the socket file.

use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixListener;
use std::os::unix::thread::JoinHandleExt;
use std::time::{Duration, Instant};
use std::{fs, thread};

use ordercast::wire::handshake::Answer;
use ordercast::{ConnectOptions, Connection, Error, NoticeReason, RejectReason, Result, Transport};
use ordercast_daemon::{ConfigSource, start_daemon};

use crate::support::*;

#[track_caller]
fn get_reject_reason(result: Result<Connection>) -> RejectReason {
    match result {
        Err(Error::Rejected { reason, .. }) => reason,
        other => panic!("expected a rejection, got {other:?}"),
    }
}

#[test]
fn name_of_an_open_connection_is_rejected_and_never_generated() {
    for_each_transport(|options| {
        let daemon = TestDaemon::start("");
        let named_options = options.clone().name("client-3");
        let named = daemon.connect(&named_options);
        assert_eq!(get_reject_reason(named_options.connect(&daemon.socket_path)), RejectReason::NameInUse);
        assert!((0..5).all(|_| daemon.connect(&options).get_name() != named.get_name()));
    });
}

#[test]
fn immediate_reconnect_under_one_name_keeps_the_order_of_messages() {
    for_each_transport(|options| {
        let daemon = TestDaemon::start("");
        let mut receiver = daemon.connect_member(&options, "g");
        let options = options.name("reused");
        for first_index in (0..3000).step_by(30) {
            let mut sender = daemon.connect(&options);
            (first_index..first_index + 30).for_each(|index| send_payload(&mut sender, "g", index, 500));
        }
        (0..3000).for_each(|index| assert_eq!(receive_message(&mut receiver).payload, create_payload(index, 500)));
    });
}

#[test]
fn name_is_released_only_once_the_disconnect_is_ordered() {
    for_each_transport(|options| {
        let (daemon, peer_directory) = TestDaemon::start_without_quorum("");
        let options = options.name("reused");
        send_payload(&mut daemon.connect(&options), "g", 0, 8);
        assert_eq!(get_reject_reason(options.connect(&daemon.socket_path)), RejectReason::NameNotReleased);
        let _peer = TestDaemon::start_in_directory(peer_directory);
        wait_until(|| options.connect(&daemon.socket_path).is_ok());
    });
}

#[test]
fn connection_to_a_searching_daemon_begins_with_its_notice() {
    for_each_transport(|options| {
        let [config, _] = create_pair_configs("");
        let daemon = TestDaemon::start(&config);
        let start = Instant::now();
        let mut connection = daemon.connect(&options);
        assert!(start.elapsed() >= Duration::from_secs(9), "the client has an address before the first quorum");
        assert!(matches!(connection.receive(Some(TIMEOUT)), Err(Error::Disconnected(NoticeReason::NoQuorum))));
    });
}

#[test]
fn client_limit_rejects_clients_but_not_queries() {
    for_each_transport(|options| {
        let daemon = TestDaemon::start("limits.max_client_count = 1");
        let connection = daemon.connect(&options);
        assert_eq!(get_reject_reason(options.connect(&daemon.socket_path)), RejectReason::ClientLimit);
        assert_eq!(daemon.list_clients().len(), 1);
        drop(connection);
        wait_until(|| options.connect(&daemon.socket_path).is_ok());
    });
}

#[test]
fn invalid_first_frames_get_a_rejection() {
    let daemon = TestDaemon::start("");
    let mut future_hello = encode_hello(Transport::Socket, "");
    future_hello[5] = 2;
    let cases = [
        (future_hello, RejectReason::UnsupportedVersion),
        (encode_hello(Transport::Socket, "a@b"), RejectReason::InvalidName),
        (encode_hello(Transport::Socket, &"n".repeat(65)), RejectReason::InvalidName),
        ([encode_hello(Transport::SharedMemory, ""), vec![0]].concat(), RejectReason::InvalidHandshake),
        (b"GET / HTTP/1.1\r\n\r\n".to_vec(), RejectReason::InvalidHandshake),
        (vec![0, 0, 0, 0], RejectReason::InvalidHandshake),
        (vec![2, 0, 0, 0, 4, b'g'], RejectReason::InvalidHandshake),
        // This frame stays incomplete until the handshake timeout.
        (vec![9, 0], RejectReason::InvalidHandshake),
    ];
    for (bytes, expected_reason) in cases {
        let frame = read_raw_frame(&daemon.open_raw_socket(&bytes));
        let answer = Answer::decode(&frame);
        assert!(matches!(answer, Ok(Answer::Reject { reason, .. }) if reason == expected_reason), "{answer:?}");
    }
    assert!(daemon.list_clients().is_empty());
}

#[test]
fn connect_reports_a_missing_an_unresponsive_and_a_crashing_daemon() {
    let directory = tempfile::tempdir().unwrap();
    let socket_path = directory.path().join("mock.sock");
    assert!(matches!(Connection::connect(&socket_path), Err(Error::Connect { path, .. }) if path == socket_path));
    let listener = UnixListener::bind(&socket_path).unwrap();
    let options = ConnectOptions::new().timeout(Duration::from_millis(20));
    assert!(matches!(options.connect(&socket_path), Err(Error::Timeout)));
    thread::spawn(move || listener.incoming().take(2).count());
    assert!(matches!(options.timeout(TIMEOUT).connect(&socket_path), Err(Error::DaemonLost)));
}

#[test]
fn daemon_replaces_only_a_stale_socket_file() {
    let directory = tempfile::tempdir().unwrap();
    let (config_path, socket_path) = (directory.path().join("daemon.toml"), directory.path().join("daemon.sock"));
    fs::write(&config_path, "hosts = []\nsocket_path = 'daemon.sock'\nsocket_mode = '0600'\nmetrics_address = 'off'")
        .unwrap();
    let start = || start_daemon(ConfigSource::from_path(&config_path)).map_err(|error| format!("{error:#}"));

    fs::write(&socket_path, "user data").unwrap();
    assert!(start().err().unwrap().contains("is not a socket"));
    assert_eq!(fs::read(&socket_path).unwrap(), b"user data");
    fs::remove_file(&socket_path).unwrap();

    drop(UnixListener::bind(&socket_path).unwrap());
    let daemon = start().unwrap();
    assert_eq!(fs::metadata(&socket_path).unwrap().permissions().mode() & 0o777, 0o600);
    assert!(start().err().unwrap().contains("another daemon is listening"));
    Connection::connect(&socket_path).unwrap();
    daemon.stop_daemon().unwrap();
    assert!(!socket_path.exists());
}

#[test]
#[allow(unsafe_code)]
fn signals_do_not_restart_the_connect_timeout() {
    extern "C" fn ignore_signal(_: i32) {}
    let directory = tempfile::tempdir().unwrap();
    let socket_path = directory.path().join("mock.sock");
    let _listener = UnixListener::bind(&socket_path).unwrap();
    // SAFETY: The handler does nothing.
    unsafe { libc::signal(libc::SIGURG, ignore_signal as extern "C" fn(i32) as libc::sighandler_t) };
    let attempt = thread::spawn(|| ConnectOptions::new().timeout(Duration::from_millis(500)).connect(socket_path));
    wait_until(|| {
        // SAFETY: The thread has not been joined, so its id is valid.
        unsafe { libc::pthread_kill(attempt.as_pthread_t(), libc::SIGURG) };
        attempt.is_finished()
    });
    assert!(matches!(attempt.join().unwrap(), Err(Error::Timeout)));
}

#[test]
fn drop_of_a_reconnecting_connection_ends_its_handshake() {
    let directory = tempfile::tempdir().unwrap();
    let socket_path = directory.path().join("mock.sock");
    let listener = UnixListener::bind(&socket_path).unwrap();
    let options = ConnectOptions::new().timeout(10 * TIMEOUT);
    let mut connection = ordercast::ReconnectingConnection::new(socket_path, options).unwrap();
    listener.set_nonblocking(true).unwrap();
    let mut stream = None;
    wait_until(|| {
        assert!(connection.try_receive().unwrap().is_none());
        stream = listener.accept().ok();
        stream.is_some()
    });
    drop(connection);
    let (mut stream, _) = stream.unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    std::io::copy(&mut stream, &mut std::io::sink()).expect("the client closes its socket");
}
