//! A follower that is restored from a memory snapshot starts again, and misleads no other replica.

use std::time::Duration;

use ordercast_sim::{Fault, LinkCapacity, Simulation, Snapshot};
use ordercast_wire::request::Service;

use super::setup::{Client, GROUP, MICROSECOND, ReplicaCluster, assert_delivery_count};
use crate::support::{MILLISECOND, SECOND};

/// Returns the cluster, a member of [`GROUP`] on the sender's upstream, and one on a leaf of a backup.
fn build_cluster() -> (ReplicaCluster, [Client; 2]) {
    let mut cluster = ReplicaCluster::start_default();
    let backup = Some(cluster.holders[1]);
    let leaf = *cluster.leaves.iter().find(|&&leaf| cluster.simulation.cluster.get_upstream(leaf) == backup).unwrap();
    let clients = [cluster.holders[0], leaf].map(|host| cluster.add_recipient(host));
    (cluster, clients)
}

fn take_snapshot() -> (ReplicaCluster, [Client; 2], Snapshot) {
    let (mut cluster, clients) = build_cluster();
    let snapshot;
    (cluster.simulation, snapshot) = Simulation::take_snapshot(|| (build_cluster().0.simulation, clients[0].host));
    (cluster, clients, snapshot)
}

#[test]
fn restored_follower_gives_a_notice_and_its_leaves_lose_nothing() {
    for downtime in [Duration::ZERO, SECOND, 12 * SECOND] {
        let (mut cluster, [restored_client, recipient], snapshot) = take_snapshot();
        let sender = cluster.sender;
        cluster.send_agreed_messages(20, 1000);
        cluster.run_for(100 * MILLISECOND);
        cluster.simulation.restore_snapshot(snapshot, downtime);
        cluster.send_agreed_messages(20, 1000);
        assert!(cluster.simulation.cluster.send_message(restored_client.connection, Service::Agreed, &[GROUP], 50_000));
        cluster
            .simulation
            .wait_until("the client has a notice", SECOND, |cluster| !cluster.is_open(restored_client.connection));
        let outcome = cluster.finish_run();
        outcome.assert_only_affected(&[restored_client.host]);
        assert_delivery_count(&outcome, sender, recipient, 40);
    }
}

/// A backup has the first datagrams of the sender's payload, and the restored follower sends other bytes after them.
#[test]
fn restored_follower_does_not_complete_a_partial_payload() {
    for step_index in 1..20 {
        let (mut cluster, [restored_client, recipient], snapshot) = take_snapshot();
        let sender = cluster.sender;
        cluster.simulation.cluster.parameters.allows_malformed_input = true;
        let capacity = LinkCapacity { bytes_per_microsecond: 2, transmit_queue_bytes: 1 << 20 };
        let slow_link = cluster.inject_fault(Fault::SlowLink(vec![restored_client.host], capacity));
        cluster.send_agreed_messages(1, 5000);
        cluster.run_for(400 * MICROSECOND * step_index);
        cluster.heal_fault(slow_link);
        cluster.simulation.restore_snapshot(snapshot, Duration::ZERO);
        assert!(cluster.simulation.cluster.send_message(restored_client.connection, Service::Agreed, &["other"], 6000));
        cluster.wait_until_ordered(sender);
        let outcome = cluster.finish_run();
        outcome.assert_only_affected(&[restored_client.host]);
        assert_delivery_count(&outcome, sender, recipient, 1);
    }
}
