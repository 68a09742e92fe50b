//! A daemon that cannot serve clients repairs that, or reports it.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixListener;
use std::process::Command;

use ordercast::Connection;

use crate::support::{TestCluster, run_command, wait_until};

/// Waits for a response from `/healthz` that has each of `expected_parts`.
#[track_caller]
fn wait_for_health(address: SocketAddr, expected_parts: &[&str]) {
    wait_until(&format!("{expected_parts:?} from /healthz"), || {
        let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
        stream.write_all(b"GET /healthz HTTP/1.1\r\n\r\n").unwrap();
        stream.read_to_string(&mut response).unwrap();
        expected_parts.iter().all(|part| response.contains(part))
    });
}

fn start_one_daemon() -> (TestCluster, SocketAddr) {
    let cluster = TestCluster::start(1, &["metrics_address=127.0.0.1:0", "socket_mode=\"0640\""]);
    let address = cluster.query_status(0).unwrap().metrics_address.unwrap();
    (cluster, address)
}

#[test]
fn deleted_socket_file_is_restored_and_no_client_is_disconnected() {
    let (cluster, _) = start_one_daemon();
    let (listener, path) = (cluster.start_listener(0, &["g"]), cluster.get_socket_path(0));
    for line_count in [2, 3] {
        fs::remove_file(&path).unwrap();
        cluster.run_command(0, &["wait"], b"");
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o640);
        cluster.run_command(0, &["send", "g"], b"message");
        listener.wait_for_lines(line_count);
    }
}

#[test]
fn socket_path_that_another_process_has_taken_is_reported_and_restored_when_free() {
    let (cluster, address) = start_one_daemon();
    let other_path = cluster.directory.path().join("other.sock");
    let other_listener = UnixListener::bind(&other_path).unwrap();
    fs::rename(other_path, cluster.get_socket_path(0)).unwrap();
    wait_for_health(address, &["503", "cannot restore the socket file", "another daemon is listening"]);
    drop(other_listener);
    wait_for_health(address, &["200"]);
    cluster.run_command(0, &["wait"], b"");
}

#[test]
fn descriptor_exhaustion_is_reported() {
    let (cluster, address) = start_one_daemon();
    let process_id = cluster.query_status(0).unwrap().process_id.to_string();
    let set_limit = |limit: u32| {
        let mut command = Command::new("prlimit");
        run_command(command.args(["--pid", &process_id, &format!("--nofile={limit}:")]), b"").expect_success()
    };
    let connect = || Connection::connect(cluster.get_socket_path(0)).ok();
    set_limit(64);
    let connections = Vec::from_iter(std::iter::from_fn(connect));
    wait_for_health(address, &["503", "no descriptor is available"]);
    // Each limit leaves one more descriptor free, until a handshake has enough.
    let mut last_connection = None;
    for limit in 65.. {
        // The health check must run under this limit, so it first has to report that a connection is possible.
        set_limit(1024);
        wait_for_health(address, &["200"]);
        set_limit(limit);
        last_connection = connect();
        wait_for_health(address, &["503", "no descriptor is available"]);
        if last_connection.is_some() {
            break;
        }
    }
    drop((connections, last_connection));
    wait_for_health(address, &["200"]);
}
