//! Failures known from other group communication systems that only a real process can show.

use std::os::unix::net::UnixStream;
use std::process::Command;
use std::time::Duration;

use ordercast::{ConnectOptions, Connection, Error, RejectReason};

use crate::support::{EXECUTABLE, Load, Process, TIMEOUT, TestCluster, wait_for_value};

#[test]
fn descriptor_exhaustion_refuses_new_clients_and_affects_no_other() {
    const DESCRIPTOR_LIMIT: usize = 64;
    let mut cluster = TestCluster::start(3, &[]);
    cluster.stop_daemon(0);
    let script = format!("ulimit -n {DESCRIPTOR_LIMIT} && exec \"$0\" daemon --config \"$1\"");
    let daemon = Process::start(Command::new("sh").args(["-c", &script, EXECUTABLE]).arg(cluster.get_config_path(0)));
    let socket_path = cluster.get_socket_path(0);
    let load = Load::start((0..3).map(|index| cluster.get_socket_path(index)));
    let initial_line_count = daemon.read_stderr().lines().count();

    let options = ConnectOptions::new().timeout(TIMEOUT);
    let (connections, errors): (Vec<_>, Vec<_>) =
        (0..500).map(|_| options.connect(&socket_path)).partition(Result::is_ok);
    assert!((1..DESCRIPTOR_LIMIT).contains(&connections.len()));
    for error in errors.into_iter().filter_map(Result::err) {
        assert!(matches!(&error, Error::Rejected { reason: RejectReason::ResourceLimit, .. }), "{error:?}");
    }
    // These never send a handshake, so the daemon cannot refuse them with a reply.
    let silent_streams: Vec<_> = (0..DESCRIPTOR_LIMIT).map(|_| UnixStream::connect(&socket_path).unwrap()).collect();
    load.wait_for_progress();

    drop((connections, silent_streams));
    let mut connection =
        wait_for_value("the daemon to accept clients again", || Connection::connect(&socket_path).ok());
    connection.join("g").unwrap();
    connection.receive(Some(TIMEOUT)).unwrap();
    assert!(cluster.query_metrics(0).clients.rejected_connection_count >= 400);
    let log = daemon.read_stderr();
    let uptime = Duration::from_millis(cluster.query_status(0).unwrap().uptime_ms);
    assert!(log.contains("Too many open files"), "{log}");
    let line_limit = initial_line_count + 100 + 10 * uptime.as_secs() as usize;
    assert!(log.lines().count() < line_limit, "the log is not rate-limited:\n{log}");
    assert_eq!(load.stop_and_check(), 3);
}
