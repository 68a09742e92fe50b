//! Replays and tails while some daemons are paused or cut off, although none of those fails.

use std::thread;
use std::time::Duration;

use nix::sys::signal::Signal;
use ordercast::{Connection, Error, Event, NoticeReason, Service, Start, Target, ViewCause};
use ordercast_daemon::admin::{Direction, PeerFilter, Query, Role, ShaperRule};

use crate::support::{TIMEOUT, TestCluster, receive_until_end, select_daemons, wait_until};

const MESSAGE_COUNT: usize = 2000;
/// It exceeds the time after which a replay with conclusive evidence gets its verdict.
const FAULT_DURATION: Duration = Duration::from_secs(3);

/// The daemon at `index` exchanges no datagram with `peers`.
fn block_peers(cluster: &TestCluster, index: usize, peers: PeerFilter) {
    let rule = ShaperRule { direction: Direction::Both, peers, loss_percent: 100.0 };
    cluster.query_daemon(index, &Query::SetShaperRules(vec![rule])).unwrap();
}

fn unblock_peers(cluster: &TestCluster, index: usize) {
    block_peers(cluster, index, PeerFilter::Only(Vec::new()));
}

/// Returns a cluster of 3 ring members, 6 followers and 3 leaves, in which no fault of a test causes a removal.
fn start_with_followers() -> TestCluster {
    let roles = ["ring_size=3", "replica_count=9", "shaper.loss_percent=0"];
    TestCluster::start(12, &[&roles[..], &["removal_timeout_ms=60000", "limits.history_ms=600000"]].concat())
}

fn send_messages(sender: &mut Connection, message_count: usize) {
    for _ in 0..message_count {
        sender.send_blocking(Service::Agreed, &["g"], &[0; 300], Some(TIMEOUT)).unwrap();
    }
}

/// Returns the two followers with the largest histories.
fn find_holders(cluster: &TestCluster) -> Vec<usize> {
    let mut followers = select_daemons(cluster, Role::Replica, 6, &[]);
    followers.sort_by_cached_key(|&index| cluster.query_metrics(index).protocol.history_bytes);
    followers.split_off(4)
}

/// Replays from the oldest position, calls `end_fault` after [`FAULT_DURATION`], and counts the messages.
fn replay_during_fault(cluster: &mut TestCluster, index: usize, end_fault: impl FnOnce(&mut TestCluster)) -> usize {
    let mut reader = Connection::connect(cluster.get_socket_path(index)).unwrap();
    reader.subscribe(Start::Oldest, &[Target::Group("g".into())]).unwrap();
    thread::sleep(FAULT_DURATION);
    end_fault(cluster);
    let events = std::iter::repeat_with(|| reader.receive(Some(TIMEOUT)).unwrap());
    events.take_while(|event| !matches!(event, Event::View(_))).filter(|each| matches!(each, Event::Message(_))).count()
}

/// Bug 4360. The holders have payloads whose positions they do not get.
#[test]
fn replay_has_every_message_if_the_holders_reach_no_ring_member() {
    let mut cluster = start_with_followers();
    let leaves = select_daemons(&cluster, Role::Leaf, 2, &[]);
    let mut sender = Connection::connect(cluster.get_socket_path(leaves[0])).unwrap();
    send_messages(&mut sender, MESSAGE_COUNT / 2);
    sender.flush(Some(TIMEOUT)).unwrap();
    let (holders, members) = (find_holders(&cluster), select_daemons(&cluster, Role::RingMember, 3, &[]));
    let peers = PeerFilter::Only(members.iter().map(|&index| cluster.get_address(index)).collect());
    let rule = ShaperRule { direction: Direction::Inbound, peers, loss_percent: 100.0 };
    for &index in &holders {
        cluster.query_daemon(index, &Query::SetShaperRules(vec![rule.clone()])).unwrap();
    }
    send_messages(&mut sender, MESSAGE_COUNT / 2);
    sender.flush(Some(TIMEOUT)).unwrap();
    let end_fault = |cluster: &mut TestCluster| holders.iter().for_each(|&index| unblock_peers(cluster, index));
    assert_eq!(replay_during_fault(&mut cluster, leaves[1], end_fault), MESSAGE_COUNT);
}

/// Bug 4361.
#[test]
fn replay_waits_for_paused_holders_beside_a_member_without_history() {
    let mut cluster = start_with_followers();
    cluster.edit_config(0, |config| config.limits.history_bytes = 0);
    wait_until("a generation with daemon-1 in its ring", || {
        cluster.run_command(0, &["stop", "--cluster"], b"");
        cluster.get_local_indices().into_iter().for_each(|index| _ = cluster.wait_for_exit(index, TIMEOUT).unwrap());
        cluster.get_local_indices().into_iter().for_each(|index| cluster.restart_daemon(index).unwrap());
        cluster.wait_until_formed(TIMEOUT).unwrap();
        cluster.query_metrics(0).role == Role::RingMember
    });
    let leaves = select_daemons(&cluster, Role::Leaf, 2, &[]);
    let mut sender = Connection::connect(cluster.get_socket_path(leaves[0])).unwrap();
    send_messages(&mut sender, MESSAGE_COUNT);
    sender.send_blocking(Service::Safe, &["other"], b"text", Some(TIMEOUT)).unwrap();
    sender.flush(Some(TIMEOUT)).unwrap();
    let holders = find_holders(&cluster);
    cluster.pause_daemons(&holders).unwrap();
    let end_fault = |cluster: &mut TestCluster| {
        holders.iter().for_each(|&index| cluster.send_signal(index, Signal::SIGCONT).unwrap())
    };
    assert_eq!(replay_during_fault(&mut cluster, leaves[1], end_fault), MESSAGE_COUNT);
}

/// Returns the message counts of the clients of a running and a paused leaf, unless the ring has suspended the latter.
fn lose_ring_during_pause() -> Option<[usize; 2]> {
    let timeouts = ["suspicion_timeout_ms=300", "removal_timeout_ms=5000", "shaper.loss_percent=0"];
    let mut cluster = TestCluster::start(7, &[&timeouts[..], &["ring_size=3", "replica_count=3"]].concat());
    let (members, leaves) =
        (select_daemons(&cluster, Role::RingMember, 2, &[]), select_daemons(&cluster, Role::Leaf, 2, &[]));
    let [mut running_client, mut paused_client] = [leaves[0], leaves[1]].map(|index| {
        let mut client = Connection::connect(cluster.get_socket_path(index)).unwrap();
        client.join("g").unwrap();
        client.flush(Some(TIMEOUT)).unwrap();
        client
    });
    block_peers(&cluster, leaves[1], PeerFilter::All);
    cluster.pause_daemons(&leaves[1..]).unwrap();
    running_client.send_blocking(Service::Safe, &["g"], b"text", Some(TIMEOUT)).unwrap();
    thread::sleep(Duration::from_millis(50));
    members.iter().for_each(|&index| cluster.send_signal(index, Signal::SIGKILL).unwrap());
    for &index in &members {
        cluster.wait_for_exit(index, TIMEOUT).unwrap();
        cluster.restart_daemon(index).unwrap();
    }
    let events = Vec::from_iter(std::iter::from_fn(|| running_client.receive(Some(TIMEOUT)).ok()));
    let is_suspended =
        events.iter().any(|event| matches!(event, Event::View(view) if view.cause == ViewCause::Suspended));
    let running_count = events.iter().filter(|event| matches!(event, Event::Message(_))).count();
    wait_until("the next generation", || {
        cluster.query_status(leaves[0]).is_ok_and(|each| each.status.active_daemon_count == 6)
    });
    cluster.send_signal(leaves[1], Signal::SIGCONT).unwrap();
    unblock_peers(&cluster, leaves[1]);
    let (paused_count, error) = receive_until_end(&mut paused_client);
    (!is_suspended && running_count > 0).then(|| {
        assert!(matches!(error, Error::Disconnected(NoticeReason::NoQuorum)), "{error:?}");
        [running_count, paused_count]
    })
}

/// Bug 4341. The ring must be lost after it has distributed the message, and before it suspends the paused leaf.
#[test]
fn paused_survivor_delivers_the_same_tail() {
    let message_counts = (0..5).find_map(|_| lose_ring_during_pause());
    assert_eq!(message_counts, Some([1, 1]));
}
