//! Prefixes, replays and outcomes in a cluster with followers.

use std::time::Duration;

use ordercast_core::status::{Event, RemovalReason, Role};
use ordercast_sim::{Fault, Filter, HostIndex, LinkRule, Simulation};
use ordercast_wire::cursor::Cursor;
use ordercast_wire::predecessor::Outcome;
use ordercast_wire::request::Service;
use ordercast_wire::subscription::{HistoryGap, Prefix, Start, SubscriptionRequest, Target};

use super::setup::{Client, GROUP, ReplicaCluster, assert_delivery_count};
use crate::support::{BLOCKED, MILLISECOND, SECOND, build_parameters};

pub const ALL_GROUPS: Target = Target::Prefix(Prefix { prefix: "", shard_index: 0, shard_count: 1 });
const GROUP_PREFIX: Target = Target::Prefix(Prefix { prefix: GROUP, shard_index: 0, shard_count: 1 });
const RECEIVE_LIMIT_BYTES: usize = 128 << 10;

pub fn subscribe_target(cluster: &mut ReplicaCluster, client: Client, start: Start, target: Target) {
    let request = SubscriptionRequest::Subscribe { start, targets: vec![target] };
    cluster.simulation.cluster.request_subscription(client.connection, &request);
}

fn add_subscriber(cluster: &mut ReplicaCluster, name: &str, start: Start, target: Target) -> Client {
    let client = cluster.connect_client(cluster.list_remote_leaves()[0], name);
    subscribe_target(cluster, client, start, target);
    client
}

/// Returns the last cursor of a client that has been a member of `GROUP` for `duration`.
pub fn obtain_cursor(cluster: &mut ReplicaCluster, duration: Duration) -> Cursor {
    let client = add_subscriber(cluster, "earlier", Start::Now, Target::Group(GROUP));
    cluster.run_for(duration);
    cluster.simulation.cluster.close_connection(client.connection);
    cluster.simulation.cluster.get_cursor(client.connection).unwrap()
}

pub fn wait_for_replay_end(cluster: &mut ReplicaCluster, client: Client) -> Result<(), HistoryGap> {
    cluster
        .simulation
        .wait_until("the replay has ended", 20 * SECOND, |each| each.get_replay_end(client.connection).is_some());
    cluster.simulation.cluster.get_replay_end(client.connection).unwrap()
}

/// Sends 1 MB/s, and returns the number of messages.
pub fn send_for(cluster: &mut ReplicaCluster, duration: Duration) -> usize {
    for _ in 0..duration.as_millis() / 2 {
        cluster.send_agreed_messages(1, 2000);
        cluster.run_for(2 * MILLISECOND);
    }
    duration.as_millis() as usize / 2
}

pub fn connect_resender(cluster: &mut ReplicaCluster, host: HostIndex, name: &str, uid: u32) -> Client {
    let client = cluster.connect_client(host, name);
    cluster.simulation.cluster.register_connection(client.connection, uid);
    cluster.simulation.wait_until("the registration", 5 * SECOND, |each| each.is_registered(client.connection));
    client
}

pub fn wait_for_outcome(cluster: &mut ReplicaCluster, client: Client) -> Outcome {
    cluster.simulation.wait_until("the outcome", 20 * SECOND, |each| each.get_outcome(client.connection).is_some());
    cluster.simulation.cluster.get_outcome(client.connection).unwrap()
}

#[test]
fn pushes_predict_the_subscribers_of_a_prefix() {
    let mut cluster = ReplicaCluster::start_default();
    let subscriber = add_subscriber(&mut cluster, "subscriber", Start::Now, ALL_GROUPS);
    cluster.run_for(50 * MILLISECOND);
    let message_count = send_for(&mut cluster, 200 * MILLISECOND);
    cluster.run_for(100 * MILLISECOND);
    assert_eq!(cluster.get_counters(subscriber.upstream).payload_fetch_count, 0);
    let sender = cluster.sender;
    assert_delivery_count(&cluster.finish_run(), sender, subscriber, message_count);
}

/// A replica without either table would differ in its digest, and start again.
#[test]
fn new_replicas_get_the_prefixes_and_the_request_counts_in_their_snapshots() {
    let mut cluster = ReplicaCluster::start_default();
    let subscriber = add_subscriber(&mut cluster, "subscriber", Start::Now, ALL_GROUPS);
    cluster.sender = connect_resender(&mut cluster, subscriber.host, "resender", 0);
    let (sender, mut message_count) = (cluster.sender, 0);
    let followers = cluster.simulation.cluster.list_hosts_with_role(Role::Replica);
    for &host in &followers[..3] {
        cluster.inject_fault(Fault::Stop(vec![host]));
        message_count += send_for(&mut cluster, 500 * MILLISECOND);
    }
    let new_followers = cluster.simulation.cluster.list_hosts_with_role(Role::Replica);
    let host = new_followers.into_iter().find(|host| !followers.contains(host)).expect("a leaf is promoted");
    let successor = connect_resender(&mut cluster, host, "successor", 0);
    cluster.simulation.cluster.close_connection(sender.connection);
    cluster.simulation.cluster.query_outcome(successor.connection, sender.connection);
    let expected_outcome = Outcome::Known { request_count: message_count as u64, denied_send_count: 0 };
    assert_eq!(wait_for_outcome(&mut cluster, successor), expected_outcome);
    assert_delivery_count(&cluster.finish_run(), sender, subscriber, message_count);
}

/// Bug 2360. A set of daemons is a bitmap from 9 slots on, and the digest covers that representation.
#[test]
fn new_replica_does_not_diverge_after_a_prefix_has_lost_its_ninth_daemon() {
    let mut cluster = ReplicaCluster::start_default();
    let subscribers = Vec::from_iter((0..9).map(|host| cluster.connect_client(host, "subscriber")));
    subscribers.iter().for_each(|&subscriber| subscribe_target(&mut cluster, subscriber, Start::Now, ALL_GROUPS));
    cluster.run_for(100 * MILLISECOND);
    cluster.simulation.cluster.close_connection(subscribers[8].connection);
    let followers = cluster.simulation.cluster.list_hosts_with_role(Role::Replica);
    let stopped_host = *followers.iter().find(|&&host| host > 8).expect("a follower has no subscriber");
    cluster.inject_fault(Fault::Stop(vec![stopped_host]));
    send_for(&mut cluster, SECOND);
    let new_followers = cluster.simulation.cluster.list_hosts_with_role(Role::Replica);
    assert!(new_followers.iter().any(|host| !followers.contains(host)), "no new follower has kept its role");
    let is_divergence = |event: &Event| matches!(event, Event::Removal { reason: RemovalReason::Diverged, .. });
    assert_eq!(cluster.finish_run().count_events(is_divergence), 0);
}

/// A join at the start would hold about 0.7 MB. Bug 2361: the first part of the gap has no message of the group.
#[test]
fn subscriber_of_a_prefix_joins_once_it_is_nearly_current() {
    let mut cluster = ReplicaCluster::start_default();
    let cursor = obtain_cursor(&mut cluster, 50 * MILLISECOND);
    for _ in 0..100 {
        (0..100).for_each(|_| {
            assert!(cluster.simulation.cluster.send_message(cluster.sender.connection, Service::Agreed, &["other"], 10))
        });
        cluster.run_for(5 * MILLISECOND);
    }
    let mut message_count = send_for(&mut cluster, SECOND);
    let reader = add_subscriber(&mut cluster, "reader", Start::After(cursor), GROUP_PREFIX);
    cluster.simulation.cluster.set_replay_pace(reader.connection, RECEIVE_LIMIT_BYTES, 1_500_000);
    message_count += send_for(&mut cluster, SECOND);
    assert_eq!(
        cluster.simulation.cluster.get_replay_end(reader.connection),
        None,
        "the replay ignores the reader's pace"
    );
    message_count += send_for(&mut cluster, 3 * SECOND);
    assert_eq!(cluster.simulation.cluster.get_replay_end(reader.connection), Some(Ok(())));
    let held_bytes = cluster.simulation.cluster.get_max_held_bytes(reader.connection);
    assert!((1..=RECEIVE_LIMIT_BYTES / 2).contains(&held_bytes), "held_bytes = {held_bytes}");
    let summary = cluster.finish_run().report.analysis.summary;
    assert!(summary.replayed_count > 1000 && summary.delivery_count > message_count as u64, "{summary:?}");
}

#[test]
fn sends_behind_a_replay_do_not_keep_the_send_buffer_full() {
    let mut cluster = ReplicaCluster::start_default();
    let cursor = obtain_cursor(&mut cluster, 50 * MILLISECOND);
    send_for(&mut cluster, SECOND);
    let reader = add_subscriber(&mut cluster, "reader", Start::After(cursor), Target::Group(GROUP));
    cluster.simulation.cluster.set_replay_pace(reader.connection, RECEIVE_LIMIT_BYTES, 500_000);
    cluster.run_for(100 * MILLISECOND);
    while cluster.simulation.cluster.send_message(reader.connection, Service::Agreed, &["other"], 10_000) {}
    let wait = cluster.wait_until_ordered(reader);
    assert!(wait < SECOND, "the sends were confirmed after {wait:?}");
    cluster.finish_run();
}

#[test]
fn position_query_of_an_idle_subscriber_is_no_discarded_request() {
    let mut cluster = ReplicaCluster::start_default();
    let subscriber = add_subscriber(&mut cluster, "subscriber", Start::Now, ALL_GROUPS);
    cluster.wait_until_ordered(subscriber);
    cluster.inject_fault(Fault::Partition(vec![subscriber.host]));
    cluster.simulation.wait_until("the notice", 20 * SECOND, |each| !each.is_open(subscriber.connection));
    assert_eq!(cluster.get_counters(subscriber.host).discarded_request_count, 0);
    cluster.finish_run();
}

/// Without a history, the replay starts at the daemon's present position. The checker requires ascending positions.
#[test]
fn direct_message_before_the_start_of_the_history_precedes_the_replay() {
    let mut parameters = build_parameters(3);
    parameters.tuning.history_bytes = 0;
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.run_for(SECOND);
    let reader = simulation.cluster.connect_client(0, "reader").unwrap();
    let address = simulation.cluster.get_direct_address(reader);
    assert!(simulation.cluster.send_message(reader, Service::Agreed, &[&address], 100));
    let request = SubscriptionRequest::Subscribe { start: Start::Oldest, targets: vec![ALL_GROUPS] };
    simulation.cluster.request_subscription(reader, &request);
    simulation.wait_until("the replay has ended", 5 * SECOND, |cluster| cluster.get_replay_end(reader) == Some(Ok(())));
    simulation.finish_run();
}

/// With five hosts and no safe message, no item reaches a daemon whose groups are quiet.
#[test]
fn cursor_of_a_quiet_group_outlasts_the_history() {
    let mut parameters = build_parameters(5);
    parameters.tuning.history_duration = 4 * SECOND;
    let mut simulation = Simulation::form_cluster(parameters);
    let [sender, reader, successor] = [0, 1, 2].map(|host| simulation.cluster.connect_client(host, "client").unwrap());
    let build_request = |start| SubscriptionRequest::Subscribe { start, targets: vec![Target::Group("quiet")] };
    simulation.cluster.request_subscription(reader, &build_request(Start::Now));
    for _ in 0..100 {
        assert!(simulation.cluster.send_message(sender, Service::Agreed, &["busy"], 100));
        simulation.run_for(100 * MILLISECOND);
    }
    let cursor = simulation.cluster.get_cursor(reader).unwrap();
    simulation.cluster.request_subscription(successor, &build_request(Start::After(cursor)));
    simulation.wait_until("the replay has ended", 5 * SECOND, |cluster| cluster.get_replay_end(successor).is_some());
    assert_eq!(simulation.cluster.get_replay_end(successor), Some(Ok(())));
    simulation.finish_run();
}

#[test]
fn cursor_is_in_the_future_only_beyond_the_position_of_the_cluster() {
    let mut cluster = ReplicaCluster::start_default();
    let lagging_host = cluster.list_remote_leaves()[1];
    let fault =
        cluster.inject_fault(Fault::Links(vec![LinkRule::impair_inbound(&[lagging_host], Filter::All, BLOCKED)]));
    let cursor = obtain_cursor(&mut cluster, 50 * MILLISECOND);
    let reader = cluster.connect_client(lagging_host, "reader");
    subscribe_target(&mut cluster, reader, Start::After(cursor), ALL_GROUPS);
    cluster.run_for(20 * MILLISECOND);
    cluster.heal_fault(fault);
    assert_eq!(wait_for_replay_end(&mut cluster, reader), Ok(()));
    let future_cursor = Cursor { position: cursor.position + 1_000_000, ..cursor };
    let reader = add_subscriber(&mut cluster, "future", Start::After(future_cursor), ALL_GROUPS);
    assert_eq!(wait_for_replay_end(&mut cluster, reader), Err(HistoryGap::FuturePosition));
    cluster.finish_run();
}

/// The daemon crashes after three requests that it has not seen ordered, and two that it could not submit.
#[test]
fn outcome_is_exact_after_a_crash_with_or_without_a_restart_and_unknown_to_another_uid() {
    for is_restarted in [true, false] {
        let mut cluster = ReplicaCluster::start_default();
        let [host, other_host] = [0, 1].map(|index| cluster.list_remote_leaves()[index]);
        let [sender, idle] = ["sender", "idle"].map(|name| connect_resender(&mut cluster, host, name, 7));
        let stranger = connect_resender(&mut cluster, other_host, "stranger", 8);
        cluster.simulation.cluster.query_outcome(stranger.connection, sender.connection);
        assert_eq!(wait_for_outcome(&mut cluster, stranger), Outcome::Unknown);
        cluster.sender = sender;
        let inbound_fault = cluster.impair_links(LinkRule::impair_inbound(&[host], Filter::All, BLOCKED));
        cluster.send_agreed_messages(3, 100);
        cluster.run_for(30 * MILLISECOND);
        assert_eq!(cluster.simulation.cluster.get_unconfirmed_count(sender.connection), 3);
        cluster.send_agreed_messages(2, 100);
        let crash = cluster.inject_fault(Fault::PowerLoss(vec![host]));
        cluster.heal_fault(inbound_fault);
        if is_restarted {
            cluster.heal_fault(crash);
            cluster.simulation.wait_until("the restart", 5 * SECOND, |each| each.can_bind_connections(host));
        }
        for (predecessor, request_count) in [(sender, 3), (idle, 0)] {
            let name = format!("successor{request_count}");
            let successor = connect_resender(&mut cluster, if is_restarted { host } else { other_host }, &name, 7);
            cluster.simulation.cluster.query_outcome(successor.connection, predecessor.connection);
            assert_eq!(
                wait_for_outcome(&mut cluster, successor),
                Outcome::Known { request_count, denied_send_count: 0 }
            );
        }
        cluster.finish_run();
    }
}
