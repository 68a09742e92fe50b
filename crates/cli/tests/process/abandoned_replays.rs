//! Stops and losses of the ring during a replay.

use std::thread;
use std::time::Duration;

use nix::sys::signal::Signal;
use ordercast::{
    ConnectOptions, Connection, Error, Event, NoticeReason, ReconnectingConnection, ReconnectingEvent, Service, Start,
    Target, Transport,
};
use ordercast_daemon::admin::State;

use crate::support::{Outcome, Process, TIMEOUT, TestCluster, run_command};

/// These messages exceed what a replay leaves unread.
const MESSAGE_COUNT: usize = 100;
const PAYLOAD_BYTES: usize = 60_000;
/// A drain can use under half of it, which is less than those messages.
const SMALL_BUDGET: &str = "limits.receive_budget_bytes=8388608";

fn start_cluster(settings: &[&str]) -> TestCluster {
    let cluster = TestCluster::start(3, &[&["removal_timeout_ms=5000"], settings].concat());
    let mut sender = Connection::connect(cluster.get_socket_path(0)).unwrap();
    for index in 0..MESSAGE_COUNT {
        sender.send_blocking(Service::Safe, &["g"], &[index as u8; PAYLOAD_BYTES], Some(TIMEOUT)).unwrap();
    }
    sender.flush(Some(TIMEOUT)).unwrap();
    cluster
}

/// Returns a client of daemon-2 that has received the first message of its replay.
fn start_replay(cluster: &TestCluster, name: &str, transport: Transport) -> Connection {
    let mut reader = ConnectOptions::new().name(name).transport(transport).connect(cluster.get_socket_path(1)).unwrap();
    reader.subscribe(Start::Oldest, &[Target::Group("g".into())]).unwrap();
    while !matches!(reader.receive(Some(TIMEOUT)).unwrap(), Event::Message(_)) {}
    reader
}

/// Returns the number of all messages of a client of [`start_replay`], and its notice.
fn receive_until_notice(reader: &mut Connection) -> (usize, NoticeReason) {
    let mut message_count = 1;
    loop {
        match reader.receive(Some(TIMEOUT)) {
            Ok(Event::Message(message)) => {
                assert_eq!(message.payload[0], message_count as u8);
                message_count += 1;
            }
            Ok(_) => {}
            Err(Error::Disconnected(reason)) => return (message_count, reason),
            Err(error) => panic!("expected a notice after {message_count} messages: {error}"),
        }
    }
}

/// Returns two readers that pause during their replays.
fn start_paused_readers(cluster: &TestCluster) -> [Connection; 2] {
    [("reader1", Transport::Socket), ("reader2", Transport::SharedMemory)]
        .map(|(name, transport)| start_replay(cluster, name, transport))
}

/// Returns the outcome of the command, and the results of two readers that pause until it has ended.
fn stop_cluster_during_replays(settings: &[&str]) -> (Outcome, [(usize, NoticeReason); 2]) {
    let cluster = start_cluster(settings);
    let mut readers = start_paused_readers(&cluster);
    let outcome = run_command(&mut cluster.build_command(0, &["stop", "--cluster"]), b"");
    (outcome, readers.each_mut().map(receive_until_notice))
}

/// Returns the results of two readers that pause until their daemon has ended their connections.
fn lose_ring_during_replays(settings: &[&str]) -> [(usize, NoticeReason); 2] {
    let mut cluster = start_cluster(settings);
    let mut observer = Connection::connect(cluster.get_socket_path(0)).unwrap();
    observer.join("other").unwrap();
    observer.flush(Some(TIMEOUT)).unwrap();
    let mut readers = start_paused_readers(&cluster);
    // A reader's message follows its join.
    for reader in &mut readers {
        reader.send_blocking(Service::Agreed, &["other"], b"joined", Some(TIMEOUT)).unwrap();
        while !matches!(observer.receive(Some(TIMEOUT)).unwrap(), Event::Message(_)) {}
    }
    cluster.pause_daemons(&[0, 2]).unwrap();
    cluster.wait_for_status(1, "the notices", |report| report.client_count == 0);
    readers.each_mut().map(receive_until_notice)
}

/// Bugs 2801 and 2901.
#[test]
fn cluster_stop_waits_for_a_replay_that_exceeds_the_receive_budget() {
    let cluster = start_cluster(&["removal_timeout_ms=30000", SMALL_BUDGET]);
    let mut reader = start_replay(&cluster, "reader", Transport::SharedMemory);
    let mut command = Process::start(&mut cluster.build_command(0, &["stop", "--cluster"]));
    cluster.wait_for_status(1, "the stop", |report| report.status.state == State::Stopping);
    thread::sleep(Duration::from_secs(2));
    assert_eq!(receive_until_notice(&mut reader), (MESSAGE_COUNT, NoticeReason::DaemonStopped));
    command.wait_for_exit().expect_success();
}

/// Bugs 2801 and 2901. The readers' own joins reach the limit of their daemon.
#[test]
fn cluster_stop_reports_abandoned_replays() {
    let (outcome, results) = stop_cluster_during_replays(&["limits.max_membership_count=2", SMALL_BUDGET]);
    assert_eq!(results.map(|(_, reason)| reason), [NoticeReason::SlowReader; 2]);
    outcome.expect_failure(&["slow_reader", "reader", "@daemon-2"]);
}

/// Bug 4501. The messages behind the paused reader's replay exceed `history_bytes`, so its drain cannot refill them.
#[test]
fn cluster_stop_reports_an_evicted_drain() {
    for version in ["protocol_version=8", "protocol_version=9"] {
        let cluster =
            start_cluster(&[version, "limits.receive_budget_bytes=67108864", "limits.history_bytes=33554432"]);
        let mut reader = start_replay(&cluster, "reader", Transport::Socket);
        reader.flush(Some(TIMEOUT)).unwrap();
        let mut sender = Connection::connect(cluster.get_socket_path(0)).unwrap();
        for _ in 0..12 * MESSAGE_COUNT {
            sender.send_blocking(Service::Agreed, &["g"], &[0; PAYLOAD_BYTES], Some(TIMEOUT)).unwrap();
        }
        sender.flush(Some(TIMEOUT)).unwrap();
        assert_eq!(cluster.query_metrics(1).clients.slow_reader_count, 0, "an eviction has preceded the stop");
        let outcome = run_command(&mut cluster.build_command(0, &["stop", "--cluster"]), b"");
        outcome.expect_failure(&["slow_reader", "daemon-2"]);
    }
}

/// Bugs 2801 and 2901.
#[test]
fn cluster_stop_completes_the_replays_of_paused_readers() {
    for version in ["protocol_version=8", "protocol_version=9"] {
        let (outcome, results) = stop_cluster_during_replays(&[version]);
        assert_eq!(results, [(MESSAGE_COUNT, NoticeReason::DaemonStopped); 2]);
        outcome.expect_success();
    }
}

/// Bug 2801.
#[test]
fn signals_to_all_daemons_complete_the_replays_of_paused_readers() {
    let mut cluster = start_cluster(&[]);
    let mut readers = start_paused_readers(&cluster);
    (0..3).for_each(|index| cluster.send_signal(index, Signal::SIGTERM).unwrap());
    (0..3).for_each(|index| cluster.stop_daemon(index));
    assert_eq!(readers.each_mut().map(receive_until_notice), [(MESSAGE_COUNT, NoticeReason::DaemonStopped); 2]);
}

/// Bug 2906.
#[test]
fn ring_loss_reports_an_abandoned_replay() {
    assert_eq!(lose_ring_during_replays(&[SMALL_BUDGET]).map(|(_, reason)| reason), [NoticeReason::SlowReader; 2]);
}

/// Bug 2906.
#[test]
fn ring_loss_completes_the_replays_of_paused_readers() {
    assert_eq!(lose_ring_during_replays(&[]), [(MESSAGE_COUNT, NoticeReason::NoQuorum); 2]);
}

/// Bug 4484. The running daemons keep the history, so this stop has no drain.
#[test]
fn resuming_client_continues_a_replay_that_a_restart_has_abandoned() {
    let mut cluster = start_cluster(&[]);
    let mut reader =
        ReconnectingConnection::new(cluster.get_socket_path(1), ConnectOptions::new().resume(true)).unwrap();
    reader.subscribe(Start::Oldest, &[Target::Group("g".into())]).unwrap();
    let (mut message_count, mut notices) = (0, Vec::new());
    while message_count < MESSAGE_COUNT {
        match reader.receive(Some(TIMEOUT)).unwrap() {
            ReconnectingEvent::Received(Event::Message(message)) => {
                assert_eq!(message.payload[0], message_count as u8);
                message_count += 1;
                if message_count == 1 {
                    cluster.stop_daemon(1);
                    cluster.restart_daemon(1).unwrap();
                }
            }
            ReconnectingEvent::ConnectionLost { cause: Error::Disconnected(reason), .. } => notices.push(reason),
            _ => {}
        }
    }
    assert_eq!(notices, [NoticeReason::SlowReader]);
}
