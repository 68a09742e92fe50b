//! What `stop --cluster` reports about daemons that fail before its join of `$daemons`, or after its notice.

use std::fs;
use std::io::{Read, Write};
use std::os::unix::fs::symlink;
use std::os::unix::net::{UnixDatagram, UnixListener, UnixStream};
use std::thread;
use std::time::Duration;

use nix::sys::signal::Signal;
use ordercast::{ConnectOptions, Connection, Error, Event, NoticeReason, Service, Start, Target, Transport};
use ordercast_daemon::admin::State;

use crate::support::{Process, TIMEOUT, TestCluster, assert_contains, build_command, receive_until_end, run_command};

const BACKLOG_COUNT: usize = 250;

fn start_with_non_voter() -> (TestCluster, Process) {
    let cluster = TestCluster::start(5, &["removal_timeout_ms=5000"]);
    let mut config = cluster.read_config(0);
    config.name = Some("non-voter".to_owned());
    config.address = Some(config.hosts[0].address.replace("127.0.0.1", "127.0.77.1"));
    config.socket_path = Some(cluster.directory.path().join("non-voter.sock"));
    let non_voter = Process::start_daemon(&cluster.write_config(&config));
    wait_for_daemon_count(&cluster, 6);
    (cluster, non_voter)
}

fn wait_for_daemon_count(cluster: &TestCluster, count: usize) {
    cluster.wait_for_status(0, &format!("{count} daemons"), |report| report.status.daemons.len() == count);
}

fn read_frame(stream: &mut UnixStream) -> Vec<u8> {
    let mut frame = vec![0; 4];
    stream.read_exact(&mut frame).unwrap();
    frame.resize(4 + u32::from_le_bytes(frame[..].try_into().unwrap()) as usize, 0);
    stream.read_exact(&mut frame[4..]).unwrap();
    frame
}

/// Bug 2808. The command's first query gets a reply from before the removals, and its later connections reach the daemon.
#[test]
fn cluster_stop_fails_for_daemons_that_are_removed_between_its_status_and_its_join() {
    let (mut cluster, non_voter) = start_with_non_voter();
    let proxy_path = cluster.directory.path().join("proxy.sock");
    let proxy = UnixListener::bind(&proxy_path).unwrap();
    let start_command = |arguments: &[&str]| Process::start(build_command(arguments).arg("--socket").arg(&proxy_path));
    let _status_command = start_command(&["status"]);
    let mut daemon_stream = UnixStream::connect(cluster.get_socket_path(0)).unwrap();
    daemon_stream.write_all(&read_frame(&mut proxy.accept().unwrap().0)).unwrap();
    let status_reply = read_frame(&mut daemon_stream);

    cluster.stop_daemon(3);
    cluster.pause_daemons(&[4]).unwrap();
    non_voter.send_signal(Signal::SIGSTOP);
    wait_for_daemon_count(&cluster, 3);
    let mut command = start_command(&["stop", "--cluster"]);
    let mut command_stream = proxy.accept().unwrap().0;
    read_frame(&mut command_stream);
    fs::remove_file(&proxy_path).unwrap();
    symlink(cluster.get_socket_path(0), &proxy_path).unwrap();
    command_stream.write_all(&status_reply).unwrap();
    drop(command_stream);
    let outcome = command.wait_for_exit();
    outcome.expect_failure(&["removed as failed", "daemon-5", "non-voter"]);
    assert!(!outcome.stderr.contains("daemon-4"), "{}", outcome.stderr);
}

/// Bug 2808.
#[test]
fn cluster_stop_names_a_non_voter_that_has_failed_before_it() {
    let (cluster, non_voter) = start_with_non_voter();
    non_voter.send_signal(Signal::SIGSTOP);
    wait_for_daemon_count(&cluster, 5);
    let outcome = run_command(&mut cluster.build_command(0, &["stop", "--cluster"]), b"");
    assert_contains(&outcome.stderr, &["get no request: non-voter"]);
    outcome.expect_success();
}

/// Also returns a reader whose backlog fits no file, and the sender, which is a client of daemon-1.
fn start_with_backlog(
    reader_index: usize,
    is_subscriber: bool,
    settings: &[&str],
) -> (TestCluster, Connection, Connection) {
    let common_settings = ["removal_timeout_ms=5000", "limits.receive_budget_bytes=25165824"];
    let cluster = TestCluster::start(3, &[&common_settings, settings].concat());
    let options = ConnectOptions::new().transport(Transport::Socket).receive_limit_bytes(32 << 20);
    let mut reader = options.connect(cluster.get_socket_path(reader_index)).unwrap();
    if is_subscriber {
        reader.subscribe(Start::Now, &[Target::Group("g".into())]).unwrap();
    } else {
        reader.join("g").unwrap();
    }
    reader.flush(Some(TIMEOUT)).unwrap();
    let mut sender = Connection::connect(cluster.get_socket_path(0)).unwrap();
    for _ in 0..BACKLOG_COUNT {
        sender.send_blocking(Service::Safe, &["g"], &[0; 64 << 10], Some(TIMEOUT)).unwrap();
    }
    sender.flush(Some(TIMEOUT)).unwrap();
    (cluster, reader, sender)
}

/// Starts the command on daemon-1, and returns once a daemon waits for its client's backlog.
fn start_stop_with_backlog(reader_index: usize) -> (TestCluster, Connection, Process) {
    let (cluster, reader, mut sender) = start_with_backlog(reader_index, false, &[]);
    let command = Process::start(&mut cluster.build_command(0, &["stop", "--cluster"]));
    assert!(matches!(sender.receive(Some(TIMEOUT)), Err(Error::Disconnected(NoticeReason::DaemonStopped))));
    // The daemon answers this only after it has written the other notices, which include the command's.
    cluster.query_status(0).unwrap();
    (cluster, reader, command)
}

/// Bug 4044.
#[test]
fn cluster_stop_waits_for_the_backlog_of_another_daemon() {
    let (_cluster, mut reader, mut command) = start_stop_with_backlog(2);
    // This exceeds `removal_timeout`.
    thread::sleep(Duration::from_secs(6));
    assert_eq!(command.child.try_wait().unwrap(), None);
    let events = std::iter::from_fn(|| reader.receive(Some(TIMEOUT)).ok());
    assert_eq!(events.filter(|event| matches!(event, Event::Message(_))).count(), BACKLOG_COUNT);
    command.wait_for_exit().expect_success();
}

/// Bug 4044. The command either sees the removal, or loses the ring with that daemon, or loses its own daemon.
#[test]
fn cluster_stop_fails_if_a_daemon_crashes_with_a_backlog() {
    for index in [0, 2] {
        let (mut cluster, _reader, mut command) = start_stop_with_backlog(index);
        cluster.send_signal(index, Signal::SIGKILL).unwrap();
        let outcome = command.wait_for_exit();
        let is_named = outcome.stderr.contains("may be lost: daemon-3");
        outcome.expect_failure(if is_named { &[] } else { &["is unknown"] });
    }
}

/// Bug 4044. The earlier signal shortens that daemon's wait for its client from 60 s to a quarter of `history_ms`.
#[test]
fn cluster_stop_fails_if_a_stalled_client_loses_its_backlog() {
    let (mut cluster, mut reader, _sender) = start_with_backlog(2, true, &["limits.history_ms=40000"]);
    cluster.send_signal(2, Signal::SIGTERM).unwrap();
    cluster.wait_for_status(2, "the stop", |report| report.status.state == State::Stopping);
    let outcome = run_command(&mut cluster.build_command(0, &["stop", "--cluster"]), b"");
    outcome.expect_failure(&["got slow_reader", "logs name them: daemon-3"]);
    assert!(!outcome.stderr.contains("removed as failed"), "{}", outcome.stderr);
    let (_, error) = receive_until_end(&mut reader);
    assert!(matches!(error, Error::Disconnected(NoticeReason::SlowReader)), "{error:?}");
}

/// The paused daemon delays the barrier, so no client has a notice at the crash.
#[test]
fn cluster_stop_fails_if_a_daemon_crashes_before_the_notices() {
    for crashed_index in [0, 2] {
        let mut cluster = TestCluster::start(7, &["removal_timeout_ms=5000"]);
        let mut readers = [1, crashed_index].map(|index| Connection::connect(cluster.get_socket_path(index)).unwrap());
        for reader in &mut readers {
            reader.join("g").unwrap();
            reader.flush(Some(TIMEOUT)).unwrap();
        }
        readers[1].send_blocking(Service::Safe, &["g"], b"flushed", Some(TIMEOUT)).unwrap();
        readers[1].flush(Some(TIMEOUT)).unwrap();
        cluster.pause_daemons(&[6]).unwrap();
        let mut command = Process::start(&mut cluster.build_command(0, &["stop", "--cluster"]));
        for index in [1, crashed_index] {
            cluster.wait_for_status(index, "the stop", |report| report.status.state == State::Stopping);
        }
        cluster.send_signal(crashed_index, Signal::SIGKILL).unwrap();
        cluster.send_signal(6, Signal::SIGCONT).unwrap();
        let expected_text = if crashed_index == 0 { "may not have stopped" } else { "may be lost: daemon-3" };
        command.wait_for_exit().expect_failure(&[expected_text]);
        let [survivor_end, crashed_end] = readers.each_mut().map(receive_until_end);
        assert!(matches!(survivor_end, (1, Error::Disconnected(NoticeReason::DaemonStopped))), "{survivor_end:?}");
        assert!(!matches!(crashed_end.1, Error::Disconnected(_)), "{crashed_end:?}");
        for index in (0..7).filter(|&index| index != crashed_index) {
            assert!(cluster.wait_for_exit(index, TIMEOUT).unwrap().success());
        }
    }
}

/// Bug 4120.
#[test]
fn cluster_stop_notifies_systemd() {
    let mut cluster = TestCluster::start(5, &[]);
    cluster.stop_daemon(2);
    let notify_path = cluster.directory.path().join("notify.sock");
    let notify_socket = UnixDatagram::bind(&notify_path).unwrap();
    let mut command = build_command(&["daemon", "--config"]);
    let mut daemon = Process::start(command.arg(cluster.get_config_path(2)).env("NOTIFY_SOCKET", &notify_path));
    cluster.run_command(2, &["wait", "--daemons", "5"], b"");
    // The stop waits for this daemon, so the other one cannot exit before its notification.
    cluster.pause_daemons(&[1]).unwrap();
    let mut stop_command = Process::start(&mut cluster.build_command(0, &["stop", "--cluster"]));
    notify_socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut buffer = [0; 1024];
    while !buffer.starts_with(b"STOPPING=1") {
        notify_socket.recv(&mut buffer).expect("the daemon sends STOPPING=1");
    }
    cluster.send_signal(1, Signal::SIGCONT).unwrap();
    stop_command.wait_for_exit().expect_success();
    daemon.wait_for_exit().expect_success();
}
