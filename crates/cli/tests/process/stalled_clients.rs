//! A restart while a client that takes no backlog file does not read.

use nix::sys::signal::Signal;
use ordercast::{ConnectOptions, Connection, Error, NoticeReason, Service, Transport};

use crate::support::{TIMEOUT, TestCluster, wait_until};

/// Bugs 2607 and 2806. The stalled client's backlog fits no file.
#[test]
fn stalled_client_does_not_expire_the_cursor_of_another() {
    let mut cluster = TestCluster::start(3, &["limits.history_ms=20000", "limits.receive_budget_bytes=25165824"]);
    let listener = cluster.start_listener(0, &["--reconnect", "depot"]);
    let options = ConnectOptions::new().transport(Transport::Socket).receive_limit_bytes(32 << 20);
    let mut stalled_client = options.connect(cluster.get_socket_path(0)).unwrap();
    stalled_client.join("reports").unwrap();
    stalled_client.flush(Some(TIMEOUT)).unwrap();
    let mut sender = Connection::connect(cluster.get_socket_path(1)).unwrap();
    for _ in 0..250 {
        sender.send_blocking(Service::Safe, &["reports"], &[0; 64 << 10], Some(TIMEOUT)).unwrap();
    }
    sender.flush(Some(TIMEOUT)).unwrap();
    cluster.send_signal(0, Signal::SIGTERM).unwrap();
    listener.wait_for_stderr("reconnecting");
    cluster.run_command(1, &["send", "depot"], b"during the restart");
    assert!(cluster.wait_for_exit(0, 2 * TIMEOUT).unwrap().success());
    cluster.restart_daemon(0).unwrap();
    wait_until("the missed message", || {
        assert!(!listener.read_stderr().contains("history"), "the replay has failed");
        listener.read_stdout().contains("during the restart")
    });
    let error = std::iter::repeat_with(|| stalled_client.receive(Some(TIMEOUT))).find_map(Result::err).unwrap();
    assert!(matches!(error, Error::Disconnected(NoticeReason::SlowReader)), "{error}");
}
