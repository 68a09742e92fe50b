//! Processes, clusters and load for the tests.

mod cluster;
mod load;
mod process;
mod prometheus;
mod routed_cluster;

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use ordercast::{Connection, Error, Event};

pub use cluster::{TestCluster, select_daemons};
pub use load::Load;
pub use process::{EXECUTABLE, Outcome, Process, build_command, run_command};
pub use prometheus::{Prometheus, RULES};
pub use routed_cluster::RoutedCluster;

/// Bounds every wait. It is long because the tests must pass on two busy cores.
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// Polls `get_value` until it returns a value.
#[track_caller]
pub fn wait_for_value<T>(description: &str, mut get_value: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = get_value() {
            return value;
        }
        assert!(Instant::now() < deadline, "timeout while waiting for {description}");
        thread::sleep(Duration::from_millis(10));
    }
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    wait_for_value(description, || condition().then_some(()));
}

/// Returns the number of the remaining messages, and the error that follows them.
pub fn receive_until_end(connection: &mut Connection) -> (usize, Error) {
    let mut message_count = 0;
    loop {
        match connection.receive(Some(TIMEOUT)) {
            Ok(event) => message_count += usize::from(matches!(event, Event::Message(_))),
            Err(error) => return (message_count, error),
        }
    }
}

/// Returns the status code and the body.
pub fn fetch_page(address: SocketAddr, path: &str) -> (u16, String) {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.set_read_timeout(Some(TIMEOUT)).unwrap();
    write!(stream, "GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n").unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head.split(' ').nth(1).unwrap().parse().unwrap(), body.to_owned())
}

#[track_caller]
pub fn assert_contains(text: &str, expected_parts: &[&str]) {
    for part in expected_parts {
        assert!(text.contains(part), "expected {part:?} in:\n{text}");
    }
}
