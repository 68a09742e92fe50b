//! The live events behind a replay: the pool, the refills of kept positions, and the pace of their release.

use std::time::Duration;

use ordercast_checker::End;
use ordercast_sim::{Cluster, Fault, Filter, LinkRule, Parameters, Simulation};
use ordercast_wire::cursor::Cursor;
use ordercast_wire::event::NoticeReason;
use ordercast_wire::request::Service;
use ordercast_wire::subscription::{HistoryGap, Prefix, Start, SubscriptionRequest, Target};

use super::setup::{Client, GROUP, ReplicaCluster, build_replica_parameters};
use super::subscriptions::{ALL_GROUPS, obtain_cursor, send_for, subscribe_target, wait_for_replay_end};
use crate::support::{BLOCKED, MILLISECOND, SECOND};

const POOL_BYTES: usize = 100_000;
const RECEIVE_LIMIT_BYTES: usize = 32 << 10;

/// Returns a cursor that precedes 1 MB of messages.
fn start_cluster(history_duration: Duration) -> (ReplicaCluster, Cursor) {
    let mut parameters = Parameters { receive_budget_bytes: Some(4 * POOL_BYTES), ..build_replica_parameters() };
    parameters.tuning.history_duration = history_duration;
    let mut cluster = ReplicaCluster::start_cluster(Simulation::new(parameters));
    let cursor = obtain_cursor(&mut cluster, 50 * MILLISECOND);
    send_for(&mut cluster, SECOND);
    (cluster, cursor)
}

/// The checker accepts a notice `slow_reader` only if the reader `is_too_slow`.
fn add_reader(cluster: &mut ReplicaCluster, name: &str, (bytes_per_second, is_too_slow): (u64, bool)) -> Client {
    let (host, simulation) = (cluster.list_remote_leaves()[0], &mut cluster.simulation.cluster);
    let connection = simulation.connect_with_options(host, name, true, is_too_slow).unwrap();
    simulation.set_read_rate(connection, RECEIVE_LIMIT_BYTES, bytes_per_second);
    Client { connection, host, upstream: simulation.get_upstream(host).unwrap() }
}

fn get_max_held_bytes(cluster: &ReplicaCluster, reader: Client) -> usize {
    cluster.simulation.cluster.get_max_held_bytes(reader.connection)
}

fn get_replayed_count(cluster: &ReplicaCluster, reader: Client) -> usize {
    cluster.simulation.cluster.get_replay_extent(reader.connection).1
}

/// Bug 3001. Each of the readers would hold about 0.7 MB as frames.
#[test]
fn readers_that_share_a_full_pool_get_every_message_and_become_current() {
    let (mut cluster, cursor) = start_cluster(60 * SECOND);
    let readers = ["a", "b", "c"].map(|name| add_reader(&mut cluster, name, (1_500_000, false)));
    readers
        .iter()
        .for_each(|&reader| subscribe_target(&mut cluster, reader, Start::After(cursor), Target::Group(GROUP)));
    send_for(&mut cluster, 4 * SECOND);
    let held_bytes: usize = readers.iter().map(|&reader| get_max_held_bytes(&cluster, reader)).sum();
    assert!((POOL_BYTES..2 * POOL_BYTES).contains(&held_bytes), "held_bytes = {held_bytes}");
    assert_eq!(readers.map(|reader| cluster.simulation.cluster.get_held_bytes(reader.connection)), [0; 3]);
    assert_eq!(readers.map(|reader| get_replayed_count(&cluster, reader)), [500; 3]);
    cluster.finish_run();
}

/// The checker requires each message of a target from its join to its leave, and no other one.
#[test]
fn refill_follows_the_changes_of_the_targets() {
    let (mut cluster, cursor) = start_cluster(60 * SECOND);
    let reader = add_reader(&mut cluster, "reader", (400_000, false));
    subscribe_target(&mut cluster, reader, Start::After(cursor), Target::Group(GROUP));
    let prefix = Prefix { prefix: "p", shard_index: 0, shard_count: 1 };
    let address = cluster.simulation.cluster.get_direct_address(reader.connection);
    for step in 0..12 {
        let (simulation, connection) = (&mut cluster.simulation.cluster, reader.connection);
        let targets = vec![Target::Prefix(prefix)];
        match step % 4 {
            0 => simulation.join_group(connection, "later"),
            1 => simulation
                .request_subscription(connection, &SubscriptionRequest::Subscribe { start: Start::Now, targets }),
            2 => simulation.leave_group(connection, "later"),
            _ => simulation.request_subscription(connection, &SubscriptionRequest::Unsubscribe(prefix)),
        }
        for groups in [&["later"][..], &["p1"], &["p2", "later"], &[&address, GROUP]] {
            for (sender, service) in [(cluster.sender, Service::Safe), (reader, Service::Agreed)] {
                assert!(cluster.simulation.cluster.send_message(sender.connection, service, groups, 100));
            }
        }
        send_for(&mut cluster, 100 * MILLISECOND);
    }
    assert!(get_max_held_bytes(&cluster, reader) < 2 * POOL_BYTES);
    cluster.run_for(6 * SECOND);
    assert_eq!(cluster.simulation.cluster.get_held_bytes(reader.connection), 0);
    cluster.finish_run();
}

/// The reader pauses until its cursor has expired, and the messages after its join have not.
#[test]
fn kept_positions_are_refilled_after_history_unavailable() {
    let (mut cluster, cursor) = start_cluster(4 * SECOND);
    cluster.run_for(2500 * MILLISECOND);
    let reader = add_reader(&mut cluster, "reader", (4000, false));
    subscribe_target(&mut cluster, reader, Start::After(cursor), Target::Group(GROUP));
    // Its pages discard the paused reader's round.
    let other_reader = add_reader(&mut cluster, "other", (1 << 30, false));
    cluster.run_for(200 * MILLISECOND);
    subscribe_target(&mut cluster, other_reader, Start::After(cursor), Target::Group(GROUP));
    cluster.run_for(1500 * MILLISECOND);
    send_for(&mut cluster, SECOND);
    cluster.simulation.cluster.set_read_rate(reader.connection, RECEIVE_LIMIT_BYTES, 10_000_000);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.simulation.cluster.get_replay_end(reader.connection), Some(Err(HistoryGap::Expired)));
    assert!(get_max_held_bytes(&cluster, reader) < 2 * POOL_BYTES);
    cluster.finish_run();
}

fn assert_eviction(cluster: ReplicaCluster, reader: Client) {
    assert!(!cluster.simulation.cluster.is_open(reader.connection), "the reader is still connected");
    let outcome = cluster.finish_run();
    let info = outcome.report.analysis.get_connections().iter().find(|info| info.client_name == "reader").unwrap();
    assert_eq!(info.end, End::Notice(NoticeReason::SlowReader));
}

#[test]
fn expired_kept_position_ends_the_stream_without_a_later_event() {
    let (mut cluster, cursor) = start_cluster(3 * SECOND);
    let reader = add_reader(&mut cluster, "reader", (500_000, true));
    subscribe_target(&mut cluster, reader, Start::After(cursor), Target::Group(GROUP));
    send_for(&mut cluster, 9 * SECOND);
    assert_eq!(cluster.simulation.cluster.get_replay_end(reader.connection), Some(Ok(())));
    assert_eviction(cluster, reader);
}

#[test]
fn reader_may_pause_its_replay_for_history_ms() {
    let (mut cluster, cursor) = start_cluster(12 * SECOND);
    let reader = add_reader(&mut cluster, "reader", (1_000_000, true));
    cluster.simulation.cluster.stall_reader(reader.connection);
    subscribe_target(&mut cluster, reader, Start::After(cursor), Target::Group(GROUP));
    cluster.run_for(11 * SECOND);
    assert!(cluster.simulation.cluster.is_open(reader.connection));
    cluster.run_for(2 * SECOND);
    assert_eviction(cluster, reader);
}

/// Bugs 2470 and 2483.
#[test]
fn request_behind_a_slow_replay_is_ordered_at_once() {
    for target in [Target::Group(GROUP), ALL_GROUPS] {
        let (mut cluster, cursor) = start_cluster(60 * SECOND);
        let reader = add_reader(&mut cluster, "reader", (200_000, false));
        subscribe_target(&mut cluster, reader, Start::After(cursor), target);
        cluster.run_for(100 * MILLISECOND);
        let is_deferred = cluster.simulation.cluster.get_unconfirmed_count(reader.connection) > 0;
        assert_eq!(is_deferred, target == ALL_GROUPS);
        assert!(cluster.simulation.cluster.send_message(reader.connection, Service::Agreed, &[GROUP], 100));
        let wait = cluster.wait_until_ordered(reader);
        assert!(wait < 20 * MILLISECOND, "the send was confirmed after {wait:?}");
        assert_eq!(cluster.simulation.cluster.get_replay_end(reader.connection), None);
        cluster.run_for(6 * SECOND);
        cluster.finish_run();
    }
}

/// Bug 3009.
#[test]
fn deferred_subscriptions_leave_the_send_buffer_when_it_is_nearly_full() {
    let mut parameters = build_replica_parameters();
    parameters.tuning.send_buffer_bytes = 64 << 10;
    let mut cluster = ReplicaCluster::start_cluster(Simulation::new(parameters));
    let start = Start::After(obtain_cursor(&mut cluster, 50 * MILLISECOND));
    send_for(&mut cluster, SECOND);
    let names = Vec::from_iter((0..300).map(|index| format!("{index:0100}")));
    let targets = Vec::from_iter(names.iter().map(|name| Target::Group(name)).chain([ALL_GROUPS]));
    let readers = ["a", "b"].map(|name| add_reader(&mut cluster, name, (200_000, false)));
    for reader in readers {
        let request = SubscriptionRequest::Subscribe { start, targets: targets.clone() };
        cluster.simulation.cluster.request_subscription(reader.connection, &request);
    }
    cluster.run_for(100 * MILLISECOND);
    assert_eq!(cluster.get_counters(readers[0].host).send_buffer_bytes, 0);
    cluster.run_for(6 * SECOND);
    cluster.finish_run();
}

fn subscribe_groups(cluster: &mut ReplicaCluster, reader: Client, start: Start, group_count: usize) {
    let names = Vec::from_iter((1..group_count).map(|index| format!("truck/{index}")));
    let targets = names.iter().map(|name| Target::Group(name)).chain([Target::Group(GROUP)]).collect();
    let request = SubscriptionRequest::Subscribe { start, targets };
    cluster.simulation.cluster.request_subscription(reader.connection, &request);
}

/// Bug 3009.
#[test]
fn each_record_of_a_subscription_frees_its_part_of_the_send_buffer() {
    let mut cluster = ReplicaCluster::start_default();
    let reader = add_reader(&mut cluster, "reader", (1 << 30, false));
    subscribe_groups(&mut cluster, reader, Start::Now, 8000);
    let get_buffer_bytes = |cluster: &Cluster| cluster.get_node(reader.host).unwrap().get_counters().send_buffer_bytes;
    let cost_bytes = get_buffer_bytes(&cluster.simulation.cluster);
    cluster.simulation.wait_until("half is free", SECOND, |each| get_buffer_bytes(each) <= cost_bytes / 2);
    assert!(get_buffer_bytes(&cluster.simulation.cluster) > 0, "the last record has freed everything");
    cluster.wait_until_ordered(reader);
    assert_eq!(get_buffer_bytes(&cluster.simulation.cluster), 0);
    cluster.finish_run();
}

/// Bug 2709. The views have about 100 kB.
#[test]
fn join_views_follow_the_pace_of_their_reader() {
    let mut cluster = ReplicaCluster::start_default();
    let start = Start::After(obtain_cursor(&mut cluster, 50 * MILLISECOND));
    let reader = add_reader(&mut cluster, "reader", (50_000, false));
    subscribe_groups(&mut cluster, reader, start, 1000);
    for _ in 0..300 {
        cluster.run_for(10 * MILLISECOND);
        assert!(cluster.simulation.cluster.count_unread_bytes(reader.connection) <= RECEIVE_LIMIT_BYTES / 2);
    }
    assert_eq!(cluster.simulation.cluster.get_held_bytes(reader.connection), 0);
    cluster.finish_run();
}

/// Bug 3010.
#[test]
fn targets_of_a_stalled_replay_count_against_the_budget() {
    let (mut cluster, cursor) = start_cluster(60 * SECOND);
    let reader = add_reader(&mut cluster, "reader", (1_000_000, false));
    cluster.simulation.cluster.stall_reader(reader.connection);
    let targets = (0..1000).map(|shard_index| Target::Prefix(Prefix { prefix: "", shard_index, shard_count: 1000 }));
    let request = SubscriptionRequest::Subscribe { start: Start::After(cursor), targets: targets.collect() };
    cluster.simulation.cluster.request_subscription(reader.connection, &request);
    cluster.run_for(100 * MILLISECOND);
    let held_bytes = cluster.simulation.cluster.get_held_bytes(reader.connection);
    assert!(held_bytes > 250_000, "held_bytes = {held_bytes}");
    cluster.simulation.cluster.close_connection(reader.connection);
    cluster.finish_run();
}

/// Bug 3001. The replays start together, and each reader's limit alone would allow all of its 1 MB.
#[test]
fn first_pages_of_many_replays_fit_the_budget() {
    const BUDGET_BYTES: usize = 8 << 20;
    let parameters = Parameters { receive_budget_bytes: Some(BUDGET_BYTES), ..build_replica_parameters() };
    let mut cluster = ReplicaCluster::start_cluster(Simulation::new(parameters));
    let start = Start::After(obtain_cursor(&mut cluster, 50 * MILLISECOND));
    send_for(&mut cluster, SECOND);
    let readers = Vec::from_iter((0..16).map(|index| add_reader(&mut cluster, &format!("r{index}"), (1, false))));
    for &reader in &readers {
        cluster.simulation.cluster.set_read_rate(reader.connection, 8 << 20, 500_000);
        subscribe_groups(&mut cluster, reader, start, 1);
    }
    for _ in 0..300 {
        cluster.run_for(10 * MILLISECOND);
        let simulation = &cluster.simulation.cluster;
        let measure_reader =
            |each: &Client| simulation.count_unread_bytes(each.connection) + simulation.get_held_bytes(each.connection);
        let total_bytes: usize = readers.iter().map(measure_reader).sum();
        assert!(total_bytes < BUDGET_BYTES / 2, "total_bytes = {total_bytes}");
    }
    cluster.finish_run();
}

/// Two replays of one daemon start at the oldest position, and messages are lost between their requests. Asserts that the
/// later one completes, and that the earlier one gets the messages from before its request. Returns the earlier one's end.
fn replay_the_oldest_across_a_loss() -> Result<(), HistoryGap> {
    let mut cluster = ReplicaCluster::start_default();
    let (leaf, holders) = (cluster.list_remote_leaves()[0], cluster.holders.clone());
    let other_sender = cluster.connect_client(leaf, "other");
    let other_holders = cluster.find_holders(other_sender);
    assert!(other_holders.iter().all(|holder| !holders.contains(holder)));
    // The replay with the lower key starts the search.
    let [later, earlier] = ["later", "earlier"].map(|name| cluster.connect_client(cluster.ring[0], name));
    let message_count = send_for(&mut cluster, 20 * MILLISECOND);
    cluster.run_for(50 * MILLISECOND);
    let fault = cluster.impair_links(LinkRule::impair_all(Filter::Kind("History"), BLOCKED));
    subscribe_target(&mut cluster, earlier, Start::Oldest, Target::Group(GROUP));
    send_for(&mut cluster, 50 * MILLISECOND);
    assert!(cluster.simulation.cluster.send_message(other_sender.connection, Service::Agreed, &["lost"], 1000));
    send_for(&mut cluster, 50 * MILLISECOND);
    cluster.inject_fault(Fault::Crash(other_holders));
    cluster.run_for(11 * SECOND);
    send_for(&mut cluster, 50 * MILLISECOND);
    subscribe_target(&mut cluster, later, Start::Oldest, Target::Group(GROUP));
    send_for(&mut cluster, 50 * MILLISECOND);
    cluster.heal_fault(fault);
    let [later_end, earlier_end] = [later, earlier].map(|reader| wait_for_replay_end(&mut cluster, reader));
    assert_eq!(later_end, Ok(()));
    assert!(get_replayed_count(&cluster, earlier) >= message_count);
    cluster.finish_run();
    earlier_end
}

#[test]
fn loss_after_the_request_hides_no_message_from_a_replay_of_the_oldest() {
    let replay_end = replay_the_oldest_across_a_loss();
    assert!(matches!(replay_end, Ok(()) | Err(HistoryGap::Lost)), "{replay_end:?}");
}

/// Bug 5030.
#[test]
#[should_panic(expected = "the replay ends with Err(Lost)")]
fn loss_after_the_request_ends_no_replay_of_the_oldest() {
    let replay_end = replay_the_oldest_across_a_loss();
    assert!(replay_end.is_ok(), "the replay ends with {replay_end:?}");
}
