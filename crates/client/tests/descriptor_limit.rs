//! A daemon without free descriptors. The limit applies to the whole process, so this test has its own.

#[path = "support/daemon.rs"]
mod daemon;

use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use ordercast::wire::handshake::{Answer, Hello, Opening};
use ordercast::{ConnectOptions, Event, RejectReason, Transport};
use rustix::net::{AddressFamily, SocketAddrUnix, SocketType};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const TIMEOUT: Option<Duration> = Some(Duration::from_secs(60));

#[test]
fn new_clients_are_rejected_and_existing_ones_continue() {
    let daemon = daemon::TestDaemon::start("");
    let options = ConnectOptions::new().timeout(TIMEOUT.unwrap());
    let mut existing = options.connect(&daemon.socket_path).unwrap();
    existing.get_descriptor().unwrap();
    // The daemon closes two files after its welcome. Their descriptors must be free before the fillers take the rest.
    existing.join("first").unwrap();
    existing.receive(TIMEOUT).unwrap();
    let create_socket = || rustix::net::socket(AddressFamily::UNIX, SocketType::STREAM, None);
    let streams: Vec<_> = (0..6).map(|_| UnixStream::from(create_socket().unwrap())).collect();
    setrlimit(Resource::Nofile, Rlimit { current: Some(128), ..getrlimit(Resource::Nofile) }).unwrap();
    let mut fillers: Vec<_> = std::iter::from_fn(|| create_socket().ok()).collect();

    let mut hello_frame = Vec::new();
    let transport = Transport::SharedMemory;
    Opening::Hello(Hello { transport, receives_own_messages: true, receive_limit_bytes: 0, name: "" })
        .write(&mut hello_frame);
    // The first attempts fail in `accept`, and the later ones while the daemon creates the queues.
    for (index, mut stream) in streams.iter().enumerate() {
        if index >= 3 {
            fillers.pop();
        }
        stream.set_read_timeout(TIMEOUT).unwrap();
        rustix::net::connect(stream, &SocketAddrUnix::new(&daemon.socket_path).unwrap()).unwrap();
        let _ = stream.write_all(&hello_frame);
        let mut frame = Vec::new();
        let _ = stream.read_to_end(&mut frame);
        assert!(matches!(Answer::decode(&frame), Ok(Answer::Reject { reason: RejectReason::ResourceLimit, .. })));
        existing.join(&format!("group-{index}")).unwrap();
        assert!(matches!(existing.receive(TIMEOUT), Ok(Event::View(_))));
    }
    drop(fillers);
    options.connect(&daemon.socket_path).unwrap();
    daemon.handle.stop_daemon().unwrap();
}
