//! The retention limit removes at once the suspended daemons whose removal frees the excess, and no others.

use std::collections::BTreeSet;

use ordercast_core::status::Role;
use ordercast_sim::{Fault, HostIndex, Parameters, Simulation};
use ordercast_wire::limits::DAEMON_GROUP;
use ordercast_wire::request::Service;

use super::setup::{Client, GROUP, ReplicaCluster, SUSPENSION_TIME, build_replica_parameters};
use crate::support::{MILLISECOND, SECOND, build_ring_parameters};

const RETENTION_BYTES: usize = 8 << 20;

#[test]
fn daemons_that_share_their_items_are_removed_together() {
    let mut cluster = start_cluster(build_replica_parameters());
    let (idle_client, hosts) = (cluster.connect_client(cluster.leaves[1], "idle"), cluster.leaves[2..].to_vec());
    hosts.iter().for_each(|&host| _ = cluster.add_recipient(host));
    cluster.inject_fault(Fault::Pause(cluster.leaves[1..].to_vec()));
    cluster.run_for(SUSPENSION_TIME);
    let mut peak_bytes = 0;
    for _ in 0..1000 {
        cluster.send_agreed_messages(2, 16_000);
        cluster.run_for(MILLISECOND);
        for host in [cluster.ring[0], cluster.holders[0]] {
            peak_bytes = peak_bytes.max(cluster.get_counters(host).retained_bytes as usize);
        }
    }
    assert!((RETENTION_BYTES..RETENTION_BYTES + (8 << 20)).contains(&peak_bytes), "peak_bytes = {peak_bytes}");
    let disconnected_hosts = cluster.finish_run().list_disconnected_hosts();
    assert_eq!(disconnected_hosts, BTreeSet::from_iter(hosts), "d{} needs no message", idle_client.host);
}

fn start_cluster(mut parameters: Parameters) -> ReplicaCluster {
    parameters.tuning.retention_bytes = RETENTION_BYTES;
    ReplicaCluster::start_cluster(Simulation::new(parameters))
}

fn add_member(cluster: &mut ReplicaCluster, host: HostIndex, group: &str) {
    let member = cluster.connect_client(host, group);
    cluster.simulation.cluster.join_group(member.connection, group);
    cluster.wait_until_ordered(member);
}

fn send_message(cluster: &mut ReplicaCluster, sender: Client, group: &str, byte_count: usize) {
    assert!(cluster.simulation.cluster.send_message(sender.connection, Service::Agreed, &[group], byte_count));
}

/// Pauses two daemons. The first misses one small message, and the second then misses twice the limit.
fn assert_only_larger_backlog_is_removed(mut cluster: ReplicaCluster) {
    let (sender, hosts) = (cluster.sender, [cluster.leaves[1], cluster.leaves[2]]);
    add_member(&mut cluster, hosts[0], "quiet");
    add_member(&mut cluster, hosts[1], "busy");
    cluster.inject_fault(Fault::Pause(vec![hosts[0]]));
    send_message(&mut cluster, sender, "quiet", 100);
    cluster.run_for(SUSPENSION_TIME);
    cluster.inject_fault(Fault::Pause(vec![hosts[1]]));
    cluster.run_for(SUSPENSION_TIME);
    for _ in 0..2 * RETENTION_BYTES / 16_000 {
        send_message(&mut cluster, sender, "busy", 16_000);
        cluster.run_for(MILLISECOND);
    }
    assert_eq!(cluster.finish_run().list_disconnected_hosts(), [hosts[1]].into());
}

/// Bug 2002.
#[test]
fn limit_of_a_replica_spares_an_older_and_smaller_backlog() {
    assert_only_larger_backlog_is_removed(start_cluster(build_replica_parameters()));
}

/// Bug 2002.
#[test]
fn limit_of_an_origin_spares_an_older_and_smaller_backlog() {
    let origin_host = ReplicaCluster::start_default().sender.host;
    let mut simulation = Simulation::new(build_replica_parameters());
    simulation.cluster.get_config_mut(origin_host).tuning.retention_bytes = 1 << 20;
    let mut cluster = ReplicaCluster::start_cluster(simulation);
    cluster.simulation.cluster.parameters.tuning.retention_bytes = 1 << 20;
    assert_only_larger_backlog_is_removed(cluster);
}

/// Bug 2002.
#[test]
fn safe_messages_of_other_groups_remove_no_daemon() {
    let mut cluster = start_cluster(build_replica_parameters());
    let (sender, paused_host) = (cluster.sender, cluster.leaves[1]);
    add_member(&mut cluster, paused_host, "quiet");
    cluster.inject_fault(Fault::Pause(vec![paused_host]));
    cluster.run_for(SUSPENSION_TIME);
    for _ in 0..3 * RETENTION_BYTES / 16_000 {
        assert!(cluster.simulation.cluster.send_message(sender.connection, Service::Safe, &["busy"], 16_000));
        cluster.run_for(2 * MILLISECOND);
    }
    let disconnected_hosts = cluster.finish_run().list_disconnected_hosts();
    assert!(disconnected_hosts.is_empty(), "the paused daemon needs none of these messages");
}

/// The daemon gets the payloads for `quiet` at once, those for `joined` at its join, and those for `other` at its
/// resumption. The audit verifies that it holds each one before the release.
#[test]
fn returning_daemon_gets_the_unreleased_safe_payloads_that_have_skipped_it() {
    let mut cluster = start_cluster(build_replica_parameters());
    let (sender, paused_host) = (cluster.sender, cluster.leaves[1]);
    add_member(&mut cluster, paused_host, "quiet");
    let observer = cluster.connect_client(cluster.leaves[2], "observer");
    for group in [DAEMON_GROUP, "other"] {
        cluster.simulation.cluster.join_group(observer.connection, group);
    }
    cluster.wait_until_ordered(observer);
    let joiner = cluster.connect_client(paused_host, "joiner");
    let pause = cluster.inject_fault(Fault::Pause(vec![paused_host]));
    cluster.run_for(SUSPENSION_TIME);
    for (index, group) in ["quiet", "joined", "other"].into_iter().cycle().take(3000).enumerate() {
        if index == 300 {
            cluster.heal_fault(pause);
            cluster.simulation.cluster.join_group(joiner.connection, "joined");
        }
        assert!(cluster.simulation.cluster.send_message(sender.connection, Service::Safe, &[group], 100));
        cluster.run_for(MILLISECOND / 10);
    }
    cluster.finish_run().assert_no_disconnect();
}

/// Bug 2002. One group of holders has three quarters of the limit for each of three senders, and the recipient's upstream
/// is pushed all of that.
#[test]
fn payloads_count_only_on_their_holders() {
    let mut cluster = start_cluster(build_replica_parameters());
    let mut senders = Vec::new();
    let mut holders = BTreeSet::new();
    for host in cluster.followers.clone() {
        let sender = cluster.connect_client(host, "origin");
        if !holders.contains(&host) {
            holders.extend(cluster.find_holders(sender));
            senders.push(sender);
        }
    }
    assert_eq!(senders.len(), 3);
    let recipient = cluster.add_recipient(cluster.leaves[1]);
    cluster.inject_fault(Fault::Pause(vec![recipient.host]));
    cluster.run_for(SUSPENSION_TIME);
    let mut peak_bytes = 0;
    for _ in 0..RETENTION_BYTES / 4 * 3 / 16_000 {
        senders.iter().for_each(|&sender| send_message(&mut cluster, sender, GROUP, 16_000));
        cluster.run_for(4 * MILLISECOND);
        let counters = cluster.simulation.cluster.iterate_nodes().map(|node| node.get_counters());
        peak_bytes = counters.map(|counters| counters.retained_bytes as usize).fold(peak_bytes, usize::max);
    }
    assert!(peak_bytes < RETENTION_BYTES + (8 << 20), "peak_bytes = {peak_bytes}");
    cluster.finish_run().assert_no_disconnect();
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

/// Bug 2200. The origin's queue has an entry of 64 bytes for each message, and doubles in one step.
#[test]
fn own_message_counts_with_the_entry_of_its_origin() {
    let mut cluster = ReplicaCluster::start_default();
    let (host, recipient) = (cluster.holders[0], cluster.add_remote_recipient());
    cluster.sender = cluster.connect_client(host, "origin");
    cluster.inject_fault(Fault::Pause(vec![recipient.host]));
    cluster.run_for(SUSPENSION_TIME);
    cluster.send_agreed_messages(1000, 100);
    cluster.run_for(SUSPENSION_TIME);
    let [own_bytes, backup_bytes] = [host, cluster.holders[1]].map(|host| cluster.get_counters(host).retained_bytes);
    assert!(own_bytes >= backup_bytes + 1000 * 2 * 64, "own_bytes = {own_bytes}, backup_bytes = {backup_bytes}");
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

/// The leaves of 18 followers send 160 MB while one leaf's acknowledgements are late. Each follower stores a fifth of that.
#[test]
fn lagging_leaf_does_not_stop_the_senders_for_payloads_that_no_replica_stores() {
    let mut parameters = build_ring_parameters(40, 3);
    (parameters.settings.commit_copies, parameters.tuning.replica_count) = (3, Some(21));
    (parameters.settings.suspicion_timeout, parameters.tuning.retention_bytes) = (SECOND, 128 << 20);
    parameters.settings.max_datagram_bytes = 8900;
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.wait_until_replicated(21);
    let leaves = simulation.cluster.list_hosts_with_role(Role::Leaf);
    let connections = Vec::from_iter(leaves.iter().map(|&leaf| simulation.cluster.connect_client(leaf, "c").unwrap()));
    simulation.cluster.join_group(connections[0], GROUP);
    simulation
        .wait_until("the join is ordered", 10 * SECOND, |cluster| cluster.get_unconfirmed_count(connections[0]) == 0);
    let pause = simulation.cluster.inject_fault(Fault::Pause(vec![leaves[0]]));
    assert!(simulation.cluster.send_message(connections[1], Service::Agreed, &[GROUP], 100));
    for _ in 0..600 {
        connections[1..]
            .iter()
            .for_each(|&each| _ = simulation.cluster.send_message(each, Service::Agreed, &["empty"], 15_000));
        simulation.run_for(MILLISECOND);
    }
    simulation.run_for(50 * MILLISECOND);
    let unordered_count: usize =
        connections.iter().map(|&each| simulation.cluster.count_unordered_requests(each)).sum();
    assert_eq!((unordered_count, simulation.cluster.get_send_counts().refused), (0, 0));
    simulation.cluster.heal_fault(pause);
    simulation.finish_run();
}
