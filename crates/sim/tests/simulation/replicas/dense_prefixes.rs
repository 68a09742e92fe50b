//! Bug 3006: a connection is paced for the prefixes that have many subscribers on one daemon.

use std::time::Duration;

use ordercast_sim::Simulation;
use ordercast_wire::request::Service;
use ordercast_wire::subscription::{Prefix, Start, SubscriptionRequest, Target};

use super::setup::{Client, ReplicaCluster, assert_delivery_count, build_replica_parameters};
use crate::support::{MILLISECOND, SECOND, raise_protocol_version};

const SUBSCRIBER_COUNT: usize = 64;
/// They count 416 ms, of which the pacer admits 200 ms at once, and the time since the idle daemon's last poll.
const BURST_COUNT: usize = 400;
const MESSAGE_BYTES: usize = 16_000;
const MIN_PACED_TIME: Duration = Duration::from_millis(100);

fn start_cluster(protocol_version: u8) -> (ReplicaCluster, Vec<Client>) {
    let mut parameters = build_replica_parameters();
    parameters.settings.protocol_version = protocol_version;
    parameters.tuning.send_buffer_bytes = 16 << 20;
    let mut cluster = ReplicaCluster::start_cluster(Simulation::new(parameters));
    let host = cluster.list_remote_leaves()[0];
    let add_subscriber = |index| {
        let client = cluster.connect_client(host, &format!("subscriber-{index}"));
        let targets = vec![Target::Prefix(Prefix { prefix: "region/", shard_index: 0, shard_count: 1 })];
        let request = SubscriptionRequest::Subscribe { start: Start::Now, targets };
        cluster.simulation.cluster.request_subscription(client.connection, &request);
        client
    };
    let subscribers = (0..SUBSCRIBER_COUNT).map(add_subscriber).collect();
    cluster.run_for(100 * MILLISECOND);
    (cluster, subscribers)
}

fn send_burst(cluster: &mut ReplicaCluster, sender: Client, group: &str) {
    for _ in 0..BURST_COUNT {
        assert!(cluster.simulation.cluster.send_message(sender.connection, Service::Agreed, &[group], MESSAGE_BYTES));
    }
}

fn is_burst_paced(cluster: &mut ReplicaCluster, sender: Client, group: &str) -> bool {
    cluster.run_for(SECOND / 2);
    send_burst(cluster, sender, group);
    cluster.wait_until_ordered(sender) >= MIN_PACED_TIME
}

#[test]
fn only_messages_to_a_dense_prefix_are_paced_until_its_subscribers_end() {
    let (mut cluster, subscribers) = start_cluster(9);
    let sender = cluster.sender;
    assert!(is_burst_paced(&mut cluster, sender, "region/1"));
    assert!(!is_burst_paced(&mut cluster, sender, "depot/1"));
    subscribers[1..].iter().for_each(|client| cluster.simulation.cluster.close_connection(client.connection));
    assert!(!is_burst_paced(&mut cluster, sender, "region/1"));
    cluster.finish_run().assert_no_disconnect();
}

#[test]
fn paced_connection_delays_no_other_and_loses_nothing_at_its_close() {
    let (mut cluster, subscribers) = start_cluster(9);
    let (sender, neighbor) = (cluster.sender, cluster.connect_client(cluster.sender.host, "neighbor"));
    send_burst(&mut cluster, sender, "region/1");
    assert!(cluster.simulation.cluster.send_message(neighbor.connection, Service::Agreed, &["region/1"], 100));
    cluster.wait_until_ordered(neighbor);
    assert!(!cluster.simulation.cluster.is_flushed(sender.connection));
    cluster.simulation.cluster.close_connection(sender.connection);
    cluster.run_for(SECOND);
    assert_delivery_count(&cluster.finish_run(), sender, subscribers[0], (BURST_COUNT + 1) * SUBSCRIBER_COUNT);
}

/// The restarted follower also rebuilds the counts from a snapshot, which the check of the digests covers.
#[test]
fn daemons_learn_the_dense_prefixes_at_the_raise_to_version_9_and_at_an_admission() {
    let (mut cluster, subscribers) = start_cluster(8);
    let sender = cluster.sender;
    assert!(!is_burst_paced(&mut cluster, sender, "region/1"));
    raise_protocol_version(&mut cluster.simulation, 9);
    assert!(is_burst_paced(&mut cluster, sender, "region/1"));
    let host = cluster.followers[0];
    cluster.simulation.cluster.restart_daemons(&[host]);
    cluster.simulation.wait_until_formed();
    cluster.run_for(2 * SECOND);
    let new_sender = cluster.connect_client(host, "new-sender");
    assert!(is_burst_paced(&mut cluster, new_sender, "region/1"));
    cluster.simulation.cluster.close_connection(subscribers[0].connection);
    cluster.finish_run();
}
