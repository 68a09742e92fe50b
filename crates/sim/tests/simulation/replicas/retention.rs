//! The retention limit removes at once the suspended daemons whose removal frees the excess, and no others.

use std::collections::BTreeSet;

use ordercast_sim::{Fault, Simulation};

use super::setup::{ReplicaCluster, SUSPENSION_TIME, build_replica_parameters};
use crate::support::MILLISECOND;

const RETENTION_BYTES: usize = 8 << 20;

#[test]
fn daemons_that_share_their_items_are_removed_together() {
    let mut parameters = build_replica_parameters();
    parameters.tuning.retention_bytes = RETENTION_BYTES;
    let mut cluster = ReplicaCluster::start_cluster(Simulation::new(parameters));
    let (idle_client, hosts) = (cluster.connect_client(cluster.leaves[1], "idle"), cluster.leaves[2..].to_vec());
    hosts.iter().for_each(|&host| _ = cluster.add_recipient(host));
    cluster.inject_fault(Fault::Pause(cluster.leaves[1..].to_vec()));
    cluster.run_for(SUSPENSION_TIME);
    let mut peak_bytes = 0;
    for _ in 0..1000 {
        cluster.send_agreed_messages(2, 16_000);
        cluster.run_for(MILLISECOND);
        peak_bytes = peak_bytes.max(cluster.get_counters(cluster.ring[0]).retained_bytes as usize);
    }
    assert!((RETENTION_BYTES..RETENTION_BYTES + (8 << 20)).contains(&peak_bytes), "peak_bytes = {peak_bytes}");
    let disconnected_hosts = cluster.finish_run().list_disconnected_hosts();
    assert_eq!(disconnected_hosts, BTreeSet::from_iter(hosts), "d{} needs no message", idle_client.host);
}

/// A holder's table has an entry for each payload, and doubles in one step.
#[test]
fn small_payload_counts_with_its_entry_in_the_table() {
    let mut cluster = ReplicaCluster::start_default();
    let recipient = cluster.add_remote_recipient();
    cluster.inject_fault(Fault::Pause(vec![recipient.host]));
    cluster.run_for(SUSPENSION_TIME);
    cluster.send_agreed_messages(1000, 100);
    cluster.run_for(SUSPENSION_TIME);
    let retained_bytes = cluster.get_counters(cluster.holders[0]).retained_bytes;
    assert!((450_000..700_000).contains(&retained_bytes), "retained_bytes = {retained_bytes}");
    cluster.finish_run().assert_no_disconnect();
}

#[test]
fn replica_with_a_sender_retains_at_most_the_limit() {
    let mut parameters = build_replica_parameters();
    parameters.tuning.retention_bytes = 2 * RETENTION_BYTES;
    let mut cluster = ReplicaCluster::start_cluster(Simulation::new(parameters));
    let (host, recipient) = (cluster.holders[0], cluster.add_remote_recipient());
    cluster.sender = cluster.connect_client(host, "origin");
    cluster.inject_fault(Fault::Pause(vec![recipient.host]));
    cluster.run_for(SUSPENSION_TIME);
    for _ in 0..950 {
        cluster.send_agreed_messages(1, 16_000);
        cluster.run_for(MILLISECOND);
    }
    let origin_bytes = cluster.simulation.cluster.get_node(host).unwrap().get_retained_message_bytes();
    let total_bytes = origin_bytes + cluster.get_counters(host).retained_bytes as usize;
    let max_bytes = 2 * RETENTION_BYTES + (8 << 20);
    assert!(total_bytes <= max_bytes, "the archive and the origin's copies exceed the limit: {total_bytes} bytes");
}
