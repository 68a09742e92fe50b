//! Helpers that the tests share.

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::{Duration, Instant};
use std::{process, thread};

use ordercast::wire::handshake::{Hello, Opening};
use ordercast::{ConnectOptions, Connection, Error, Event, Message, Service, Transport, View, query_daemon};

pub use crate::daemon::TestDaemon;

pub const TIMEOUT: Duration = Duration::from_secs(60);

/// Runs `test` once per transport. The thread's name identifies the transport of a failure.
pub fn for_each_transport(test: impl Fn(ConnectOptions) + Sync) {
    thread::scope(|scope| {
        for transport in [Transport::SharedMemory, Transport::Socket] {
            let options = ConnectOptions::new().transport(transport).timeout(TIMEOUT);
            thread::Builder::new().name(transport.to_string()).spawn_scoped(scope, || test(options)).unwrap();
        }
    });
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let start = Instant::now();
    while !condition() {
        assert!(start.elapsed() < TIMEOUT, "the condition did not hold within {TIMEOUT:?}");
        thread::sleep(Duration::from_millis(1));
    }
}

/// The configurations of the daemons `a` and `b`. Either alone has no quorum.
pub fn create_pair_configs(extra_config: &str) -> [String; 2] {
    static PAIR_COUNT: AtomicU8 = AtomicU8::new(1);
    // An address of its own per test and process avoids a race for free ports.
    let [low, middle, high, _] = process::id().to_le_bytes();
    let (address, port) = (format!("127.{middle}.{low}.{}", PAIR_COUNT.fetch_add(1, Ordering::Relaxed)), 21_000);
    let [port_a, port_b] = [0, 1].map(|index| port + 2 * u16::from(high) + index);
    let hosts = format!("[{{name='a',address='{address}:{port_a}'}},{{name='b',address='{address}:{port_b}'}}]");
    ["a", "b"].map(|name| format!("name = '{name}'\nhosts = {hosts}\nremoval_timeout_ms = 120000\n{extra_config}"))
}

impl TestDaemon {
    /// Returns a daemon that has lost its quorum, so that its requests stay unordered, and the directory of its crashed
    /// peer. [`Self::start_in_directory`] with that directory restores the quorum.
    pub fn start_without_quorum(extra_config: &str) -> (Self, tempfile::TempDir) {
        let [config, peer_config] = create_pair_configs(extra_config);
        let daemon = Self::start(&config);
        let peer = Self::start(&format!("leaf_only = true\n{peer_config}"));
        wait_until(|| daemon.has_state("active") && peer.has_state("active"));
        drop(peer.handle);
        wait_until(|| daemon.has_state("no_quorum"));
        (daemon, peer.directory)
    }

    pub fn has_state(&self, state: &str) -> bool {
        let reply = query_daemon(&self.socket_path, br#""status""#, TIMEOUT).unwrap();
        serde_json::from_slice::<serde_json::Value>(&reply).unwrap()["status"]["state"] == state
    }

    pub fn connect(&self, options: &ConnectOptions) -> Connection {
        options.connect(&self.socket_path).unwrap()
    }

    /// Returns a connection that has received its own join view of `group`.
    pub fn connect_member(&self, options: &ConnectOptions, group: &str) -> Connection {
        let mut connection = self.connect(options);
        connection.join(group).unwrap();
        assert!(!receive_view(&mut connection).snapshot.is_empty());
        connection
    }

    pub fn list_clients(&self) -> Vec<serde_json::Value> {
        let reply = query_daemon(&self.socket_path, br#""clients""#, TIMEOUT).unwrap();
        serde_json::from_slice::<serde_json::Value>(&reply).unwrap()["clients"].as_array().unwrap().clone()
    }

    /// Opens the socket and writes `bytes`, without the library.
    pub fn open_raw_socket(&self, bytes: &[u8]) -> UnixStream {
        let mut stream = UnixStream::connect(&self.socket_path).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.write_all(bytes).unwrap();
        stream
    }
}

pub fn encode_hello(transport: Transport, name: &str) -> Vec<u8> {
    let mut frame = Vec::new();
    Opening::Hello(Hello { transport, receives_own_messages: true, receive_limit_bytes: 0, name }).write(&mut frame);
    frame
}

pub fn read_raw_frame(mut stream: &UnixStream) -> Vec<u8> {
    let mut prefix = [0; 4];
    stream.read_exact(&mut prefix).unwrap();
    let mut frame = prefix.to_vec();
    stream.take(u32::from_le_bytes(prefix).into()).read_to_end(&mut frame).unwrap();
    frame
}

/// Returns a payload of at least eight bytes whose every byte depends on `index`.
pub fn create_payload(index: u64, byte_count: usize) -> Vec<u8> {
    let mut payload = index.to_le_bytes().to_vec();
    payload.extend((8..byte_count).map(|offset| (offset % 251) as u8 ^ index as u8));
    payload
}

pub fn send_payload(connection: &mut Connection, group: &str, index: u64, byte_count: usize) {
    connection.send_blocking(Service::Agreed, &[group], &create_payload(index, byte_count), Some(TIMEOUT)).unwrap();
}

#[track_caller]
pub fn receive_view(connection: &mut Connection) -> View {
    match connection.receive(Some(TIMEOUT)) {
        Ok(Event::View(view)) => view,
        other => panic!("expected a view, received {other:?}"),
    }
}

/// Returns the next message, and skips views.
#[track_caller]
pub fn receive_message(connection: &mut Connection) -> Message {
    loop {
        if let Event::Message(message) = connection.receive(Some(TIMEOUT)).unwrap() {
            return message;
        }
    }
}

/// Checks that the messages are `create_payload` of 0, 1, and so on. Returns their count and the final error.
pub fn receive_until_error(connection: &mut Connection, payload_bytes: usize) -> (u64, Error) {
    let mut message_count = 0;
    loop {
        match connection.receive(Some(TIMEOUT)) {
            Ok(Event::Message(message)) => {
                assert!(message.payload == create_payload(message_count, payload_bytes), "gap at {message_count}");
                message_count += 1;
            }
            Ok(_) => {}
            Err(error) => return (message_count, error),
        }
    }
}
