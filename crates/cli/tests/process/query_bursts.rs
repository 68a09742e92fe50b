//! Many queries at once.

use std::io::{Write, read_to_string};
use std::os::unix::net::UnixStream;

use nix::sys::signal::Signal;
use ordercast::wire::handshake::Opening;

use crate::support::{TIMEOUT, TestCluster, assert_contains};

/// Bug 4802.
#[test]
fn each_list_of_the_clients_takes_an_iteration_of_its_own() {
    const QUERY_COUNT: u64 = 100;
    let mut cluster = TestCluster::start(1, &["suspicion_timeout_ms=400"]);
    let mut request = Vec::new();
    Opening::Query(br#""clients""#).write(&mut request);
    let start_count = cluster.query_metrics(0).iteration_count;
    cluster.pause_daemons(&[0]).unwrap();
    let send_query = |_| {
        let mut stream = UnixStream::connect(cluster.get_socket_path(0)).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.write_all(&request).unwrap();
        stream
    };
    let streams = Vec::from_iter((0..QUERY_COUNT).map(send_query));
    cluster.send_signal(0, Signal::SIGCONT).unwrap();
    streams.into_iter().for_each(|stream| assert_contains(&read_to_string(stream).unwrap(), &[r#"{"clients":[]}"#]));
    let iteration_count = cluster.query_metrics(0).iteration_count - start_count;
    assert!(iteration_count >= QUERY_COUNT, "iteration_count = {iteration_count}");
}
