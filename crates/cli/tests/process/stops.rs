//! Graceful stops that have sends left to order or deliver.

use std::os::unix::net::UnixDatagram;
use std::thread;
use std::time::Duration;

use nix::sys::signal::Signal;
use ordercast::limits::DAEMON_GROUP;
use ordercast::{ConnectOptions, Connection, Error, Event, NoticeReason, Service, Transport};
use ordercast_daemon::admin::{Query, State, query_daemon};

use crate::support::{Process, TIMEOUT, TestCluster, assert_contains, build_command, run_command};

fn connect_member(cluster: &TestCluster, index: usize, transport: Transport) -> Connection {
    let options = ConnectOptions::new().transport(transport).receive_limit_bytes(32 << 20);
    let mut connection = options.connect(cluster.get_socket_path(index)).unwrap();
    connection.join("g").unwrap();
    connection.flush(Some(TIMEOUT)).unwrap();
    connection
}

/// Returns the number of messages before the notice, and its reason. Sleeps for `delay` after each message.
fn receive_until_notice(connection: &mut Connection, delay: Duration) -> (usize, NoticeReason) {
    let mut message_count = 0;
    loop {
        match connection.receive(Some(TIMEOUT)) {
            Ok(Event::Message(_)) => message_count += 1,
            Ok(_) => {}
            Err(Error::Disconnected(reason)) => return (message_count, reason),
            Err(error) => panic!("expected a notice after {message_count} messages: {error}"),
        }
        thread::sleep(delay);
    }
}

#[test]
fn stop_of_every_daemon_delivers_the_accepted_sends() {
    const DAEMON_COUNT: usize = 5;
    const MESSAGE_COUNT: usize = 1000;
    let mut cluster = TestCluster::start(DAEMON_COUNT, &["ring_size=3", "suspicion_timeout_ms=500"]);
    let mut members =
        Vec::from_iter((0..DAEMON_COUNT).map(|index| connect_member(&cluster, index, Transport::SharedMemory)));
    // The sends stay in the client's queue until their daemon resumes, with the signal pending.
    cluster.pause_daemons(&[0]).unwrap();
    (0..MESSAGE_COUNT).for_each(|_| members[0].send(Service::Safe, &["g"], &[0; 1000]).unwrap());
    (0..DAEMON_COUNT).for_each(|index| cluster.send_signal(index, Signal::SIGTERM).unwrap());
    cluster.send_signal(0, Signal::SIGCONT).unwrap();
    for (index, member) in members.iter_mut().enumerate() {
        assert_eq!(receive_until_notice(member, Duration::ZERO), (MESSAGE_COUNT, NoticeReason::DaemonStopped));
        assert!(cluster.wait_for_exit(index, TIMEOUT).unwrap().success());
    }
}

/// The paused daemon learns of the stop only after the others' wait for a further signal would have ended.
#[test]
fn cluster_stop_delivers_the_sends_of_a_daemon_that_learns_of_it_late() {
    const DAEMON_COUNT: usize = 5;
    const MESSAGE_COUNT: usize = 1000;
    let mut cluster = TestCluster::start(DAEMON_COUNT, &["ring_size=3"]);
    let mut members =
        Vec::from_iter((0..DAEMON_COUNT).map(|index| connect_member(&cluster, index, Transport::SharedMemory)));
    cluster.pause_daemons(&[0]).unwrap();
    (0..MESSAGE_COUNT).for_each(|_| members[0].send(Service::Safe, &["g"], &[0; 1000]).unwrap());
    let mut command = Process::start(&mut cluster.build_command(1, &["stop", "--cluster"]));
    cluster.wait_for_status(2, "the stop", |report| report.status.state == State::Stopping);
    thread::sleep(Duration::from_secs(3));
    cluster.send_signal(0, Signal::SIGCONT).unwrap();
    let outcome = command.wait_for_exit();
    assert_eq!(outcome.stderr, "");
    outcome.expect_success();
    assert!(cluster.query_status(1).is_err(), "the command has returned before its daemon's exit");
    for (index, member) in members.iter_mut().enumerate() {
        assert_eq!(receive_until_notice(member, Duration::ZERO), (MESSAGE_COUNT, NoticeReason::DaemonStopped));
        assert!(cluster.wait_for_exit(index, TIMEOUT).unwrap().success());
    }
}

#[test]
fn cluster_stop_names_the_absent_hosts_and_fails_for_a_daemon_that_is_removed() {
    let mut cluster = TestCluster::start(5, &["removal_timeout_ms=5000"]);
    cluster.stop_daemon(4);
    cluster.wait_for_status(0, "the removal", |report| report.absent_hosts == ["daemon-5"]);
    cluster.pause_daemons(&[3]).unwrap();
    let outcome = run_command(&mut cluster.build_command(0, &["stop", "--cluster"]), b"");
    outcome.expect_failure(&["get no request: daemon-5", "removed as failed", "may be lost: daemon-4"]);
    (0..3).for_each(|index| assert!(cluster.wait_for_exit(index, TIMEOUT).unwrap().success()));
}

#[test]
fn cluster_stop_reports_its_outcome_under_rules_that_deny_everything() {
    let mut cluster = TestCluster::start(3, &["access=[]", "removal_timeout_ms=5000"]);
    cluster.pause_daemons(&[2]).unwrap();
    let outcome = run_command(&mut cluster.build_command(0, &["stop", "--cluster"]), b"");
    outcome.expect_failure(&["removed as failed", "may be lost: daemon-3"]);
    (0..2).for_each(|index| assert!(cluster.wait_for_exit(index, TIMEOUT).unwrap().success()));

    let cluster = TestCluster::start(3, &["access=[]"]);
    let outcome = run_command(&mut cluster.build_command(0, &["stop", "--cluster"]), b"");
    assert_eq!(outcome.stderr, "");
    outcome.expect_success();
}

#[test]
fn exemption_for_the_daemon_group_covers_one_join_of_one_connection() {
    let cluster = TestCluster::start(1, &["access=[]"]);
    let socket_path = cluster.get_socket_path(0);
    let [mut exempt, mut other] = [(); 2].map(|()| Connection::connect(&socket_path).unwrap());
    let allow_group = |connection_id| query_daemon(&socket_path, &Query::AllowDaemonGroup { connection_id }, TIMEOUT);
    assert_contains(&allow_group(0).unwrap_err().to_string(), &["connection_id 0"]);
    allow_group(exempt.get_connection_id()).unwrap();
    let join_group = |connection: &mut Connection, group| {
        connection.join(group).unwrap();
        connection.receive(Some(TIMEOUT)).unwrap()
    };
    assert!(matches!(join_group(&mut other, DAEMON_GROUP), Event::JoinRefused { .. }));
    assert!(matches!(join_group(&mut exempt, "g"), Event::JoinRefused { .. }));
    assert!(matches!(join_group(&mut exempt, DAEMON_GROUP), Event::View(_)));
    exempt.send(Service::Safe, &[DAEMON_GROUP], b"text").unwrap();
    assert!(matches!(exempt.receive(Some(TIMEOUT)), Err(Error::SendDenied { .. })));
}

#[test]
fn cluster_stop_needs_its_option_and_a_quorum() {
    let mut cluster = TestCluster::start(3, &[]);
    assert_eq!(run_command(&mut cluster.build_command(0, &["stop"]), b"").status.code(), Some(2));
    cluster.pause_daemons(&[1, 2]).unwrap();
    cluster.wait_for_status(0, "the loss of the quorum", |report| report.status.state == State::NoQuorum);
    run_command(&mut cluster.build_command(0, &["stop", "--cluster"]), b"").expect_failure(&["no_quorum"]);
    let error = query_daemon(&cluster.get_socket_path(0), &Query::StopCluster, TIMEOUT).unwrap_err();
    assert_contains(&error.to_string(), &["quorum"]);
}

/// Only root could run the command as another user, so a library changes the uid that the daemon reads for its clients.
#[test]
fn cluster_stop_is_refused_for_another_user() {
    const SOURCE: &str = "
        #define _GNU_SOURCE
        #include <sys/socket.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int getsockopt(int descriptor, int level, int name, void *value, socklen_t *size) {
            int result = syscall(SYS_getsockopt, descriptor, level, name, value, size);
            if (result == 0 && level == SOL_SOCKET && name == SO_PEERCRED) ((struct ucred *)value)->uid = geteuid() + 1;
            return result;
        }";
    let mut cluster = TestCluster::start(1, &[]);
    cluster.stop_daemon(0);
    let library_path = cluster.compile_library("other_user", SOURCE);
    let mut command = build_command(&["daemon", "--config"]);
    let _daemon = Process::start(command.arg(cluster.get_config_path(0)).env("LD_PRELOAD", library_path));
    cluster.run_command(0, &["wait"], b"");
    run_command(&mut cluster.build_command(0, &["stop", "--cluster"]), b"").expect_failure(&["neither root nor"]);
    let connection = Connection::connect(cluster.get_socket_path(0)).unwrap();
    for query in [Query::StopCluster, Query::AllowDaemonGroup { connection_id: connection.get_connection_id() }] {
        let error = query_daemon(&cluster.get_socket_path(0), &query, TIMEOUT).unwrap_err();
        assert_contains(&error.to_string(), &["neither root nor"]);
    }
    cluster.run_command(0, &["send", "--safe", "g"], b"text");
}

#[test]
fn stop_without_a_quorum_reports_its_discarded_sends() {
    let mut cluster = TestCluster::start(3, &["removal_timeout_ms=5000"]);
    let mut sender = connect_member(&cluster, 0, Transport::SharedMemory);
    cluster.pause_daemons(&[1, 2]).unwrap();
    (0..7).for_each(|_| sender.send(Service::Agreed, &["g"], b"text").unwrap());
    cluster.send_signal(0, Signal::SIGTERM).unwrap();
    assert_eq!(receive_until_notice(&mut sender, Duration::ZERO), (0, NoticeReason::NoQuorum));
    assert_eq!(cluster.wait_for_exit(0, TIMEOUT).unwrap().code(), Some(1));
    assert_contains(&cluster.read_log(0), &["request_count=7"]);
}

/// Queues twice the default `send_buffer_bytes` on the paused d0. Returns the senders, and the number of their accepted sends.
fn fill_request_queues(cluster: &mut TestCluster) -> (Vec<Connection>, usize) {
    let mut senders = Vec::from_iter(
        [Transport::Socket, Transport::SharedMemory]
            .repeat(10)
            .into_iter()
            .map(|transport| ConnectOptions::new().transport(transport).connect(cluster.get_socket_path(0)).unwrap()),
    );
    cluster.pause_daemons(&[0]).unwrap();
    let mut send_count = 0;
    for (index, sender) in senders.iter_mut().enumerate() {
        // The limit keeps a socket's frames within its kernel buffer, so each is complete.
        let max_count = if index % 2 == 0 { 20 } else { 400 };
        for service in [Service::Agreed, Service::Safe].into_iter().cycle().take(max_count) {
            sender.send(service, &["g"], &[0; 2000]).unwrap();
            send_count += 1;
        }
    }
    (senders, send_count)
}

/// Bug 1314. A daemon without peers exits as soon as no request remains.
#[test]
fn stop_delivers_queued_sends_that_exceed_the_send_buffer() {
    for daemon_count in [1, 3] {
        let mut cluster = TestCluster::start(daemon_count, &[]);
        let mut member = connect_member(&cluster, 0, Transport::SharedMemory);
        let (mut senders, send_count) = fill_request_queues(&mut cluster);
        // The requests of closed connections are accepted too.
        senders.truncate(16);
        cluster.send_signal(0, Signal::SIGTERM).unwrap();
        cluster.send_signal(0, Signal::SIGCONT).unwrap();
        assert_eq!(receive_until_notice(&mut member, Duration::ZERO), (send_count, NoticeReason::DaemonStopped));
        assert!(cluster.wait_for_exit(0, TIMEOUT).unwrap().success());
    }
}

/// Bug 1314.
#[test]
fn stop_without_a_quorum_counts_queued_sends_that_exceed_the_send_buffer() {
    let mut cluster = TestCluster::start(3, &["removal_timeout_ms=5000"]);
    let (mut senders, send_count) = fill_request_queues(&mut cluster);
    cluster.pause_daemons(&[1, 2]).unwrap();
    cluster.send_signal(0, Signal::SIGTERM).unwrap();
    cluster.send_signal(0, Signal::SIGCONT).unwrap();
    for sender in &mut senders {
        assert_eq!(receive_until_notice(sender, Duration::ZERO), (0, NoticeReason::NoQuorum));
    }
    assert_eq!(cluster.wait_for_exit(0, TIMEOUT).unwrap().code(), Some(1));
    assert_contains(&cluster.read_log(0), &[&format!("request_count={send_count}")]);
}

#[test]
fn stop_waits_for_a_socket_client_that_keeps_reading() {
    const MESSAGE_COUNT: usize = 250;
    let mut cluster = TestCluster::start(1, &[]);
    let mut reader = connect_member(&cluster, 0, Transport::Socket);
    let mut sender = Connection::connect(cluster.get_socket_path(0)).unwrap();
    for _ in 0..MESSAGE_COUNT {
        sender.send_blocking(Service::Agreed, &["g"], &[0; 64 << 10], Some(TIMEOUT)).unwrap();
    }
    cluster.send_signal(0, Signal::SIGTERM).unwrap();
    let outcome = receive_until_notice(&mut reader, Duration::from_millis(10));
    assert_eq!(outcome, (MESSAGE_COUNT, NoticeReason::DaemonStopped));
    assert!(cluster.wait_for_exit(0, TIMEOUT).unwrap().success());
}

/// Bug 1320. The reader's backlog fits no file, so the daemon cannot exit and start again.
#[test]
fn daemon_that_the_quorum_needs_waits_for_its_readers_before_it_leaves() {
    const MESSAGE_COUNT: usize = 250;
    let mut cluster = TestCluster::start(3, &["removal_timeout_ms=5000", "limits.receive_budget_bytes=25165824"]);
    cluster.stop_daemon(2);
    let mut reader = connect_member(&cluster, 1, Transport::Socket);
    let [mut sender, mut idle_client] =
        [0, 1].map(|index| Connection::connect(cluster.get_socket_path(index)).unwrap());
    for _ in 0..MESSAGE_COUNT {
        sender.send_blocking(Service::Agreed, &["g"], &[0; 64 << 10], Some(TIMEOUT)).unwrap();
    }
    sender.flush(Some(TIMEOUT)).unwrap();
    cluster.send_signal(1, Signal::SIGTERM).unwrap();
    assert_eq!(receive_until_notice(&mut idle_client, Duration::ZERO), (0, NoticeReason::DaemonStopped));
    // Neither daemon may time out while the reader has its 60 s.
    thread::sleep(Duration::from_secs(7));
    sender.send(Service::Safe, &["g"], b"text").unwrap();
    sender.flush(Some(TIMEOUT)).expect("the stopping daemon still counts for quorum");
    assert_eq!(receive_until_notice(&mut reader, Duration::ZERO), (MESSAGE_COUNT, NoticeReason::DaemonStopped));
    assert!(cluster.wait_for_exit(1, TIMEOUT).unwrap().success());
}

/// Bug 1320.
#[test]
fn majority_with_a_stalled_reader_restores_the_quorum_if_it_starts_after_the_last_exit() {
    let mut cluster = TestCluster::start(4, &["removal_timeout_ms=5000"]);
    let _stalled_reader = connect_member(&cluster, 1, Transport::Socket);
    let mut sender = Connection::connect(cluster.get_socket_path(0)).unwrap();
    for _ in 0..250 {
        sender.send_blocking(Service::Safe, &["g"], &[0; 64 << 10], Some(TIMEOUT)).unwrap();
    }
    sender.flush(Some(TIMEOUT)).unwrap();
    (1..4).for_each(|index| cluster.send_signal(index, Signal::SIGTERM).unwrap());
    (1..4).for_each(|index| _ = cluster.wait_for_exit(index, TIMEOUT).unwrap());
    (1..4).for_each(|index| cluster.restart_daemon(index).unwrap());
    let result = sender.send(Service::Safe, &["g"], b"text").and_then(|_| sender.flush(Some(TIMEOUT)));
    let is_disconnected = matches!(result, Err(Error::Disconnected(NoticeReason::NoQuorum)));
    assert!(!is_disconnected, "the running daemon's client was disconnected");
    result.unwrap();
}

#[test]
fn stop_extends_the_timeout_of_systemd() {
    let mut cluster = TestCluster::start(3, &[]);
    cluster.stop_daemon(0);
    let notify_path = cluster.directory.path().join("notify.sock");
    let notify_socket = UnixDatagram::bind(&notify_path).unwrap();
    notify_socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut command = build_command(&["daemon", "--config"]);
    let daemon = Process::start(command.arg(cluster.get_config_path(0)).env("NOTIFY_SOCKET", &notify_path));
    let receive_notification = || {
        let mut buffer = [0; 1024];
        let size = notify_socket.recv(&mut buffer).unwrap();
        String::from_utf8_lossy(&buffer[..size]).trim_end().to_owned()
    };
    assert_eq!(receive_notification(), "READY=1");
    let mut sender = connect_member(&cluster, 0, Transport::SharedMemory);
    cluster.pause_daemons(&[1, 2]).unwrap();
    sender.send(Service::Agreed, &["g"], b"text").unwrap();
    daemon.send_signal(Signal::SIGTERM);
    assert_eq!([receive_notification(), receive_notification()], ["STOPPING=1", "EXTEND_TIMEOUT_USEC=30000000"]);
}
