//! An origin submits its records again through another upstream, and each message takes effect once.

use ordercast_core::status::Role;
use ordercast_sim::{Fault, Filter, LinkCapacity, LinkRule, Simulation, WorkloadParameters};
use ordercast_wire::limits::MAX_PAYLOAD_BYTES;
use ordercast_wire::request::Service;

use super::setup::{ReplicaCluster, assert_delivery_count, build_delay, build_replica_parameters};
use crate::support::{BLOCKED, MILLISECOND, Outcome, SECOND, build_ring_parameters};

/// The first submission is ordered, but the origin does not learn that before it has a new upstream.
#[test]
fn message_that_two_upstreams_submit_is_delivered_once() {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, recipient) = (cluster.sender, cluster.add_remote_recipient());
    cluster.impair_links(LinkRule::impair_pair(sender.upstream, sender.host, Filter::All, BLOCKED));
    cluster.send_agreed_messages(5, 1000);
    cluster.send_agreed_messages(1, 100_000);
    cluster.run_for(20 * MILLISECOND);
    cluster.inject_fault(Fault::PowerLoss(vec![sender.upstream]));
    cluster.wait_until_ordered(sender);
    assert_delivery_count(&cluster.finish_run(), sender, recipient, 6);
}

/// A reformation makes the origin submit again while its first descriptors still wait for their backups.
#[test]
fn descriptor_that_is_in_the_log_twice_is_accepted_once() {
    for delay_ms in [5, 20, 45] {
        let mut cluster = ReplicaCluster::start_default();
        let (sender, recipient) = (cluster.sender, cluster.add_remote_recipient());
        let delay = build_delay(delay_ms * MILLISECOND);
        cluster.impair_links(LinkRule::impair_outbound(&[sender.upstream], Filter::Kind("Link"), delay));
        cluster.inject_fault(Fault::Stop(vec![cluster.ring[1]]));
        for _ in 0..100 {
            cluster.send_agreed_messages(1, 20_000);
            cluster.run_for(3 * MILLISECOND);
        }
        let outcome = cluster.finish_run();
        assert!(outcome.count_reformations() > 0);
        assert_delivery_count(&outcome, sender, recipient, 100);
    }
}

/// The sender's link takes 100 ms for the large message.
fn send_large_message_slowly(cluster: &mut ReplicaCluster) {
    let capacity = LinkCapacity { bytes_per_microsecond: 10, transmit_queue_bytes: 4 << 20 };
    cluster.inject_fault(Fault::SlowLink(vec![cluster.sender.host], capacity));
    cluster.send_message(Service::Agreed, MAX_PAYLOAD_BYTES);
    cluster.send_agreed_messages(1, 1000);
}

#[test]
fn upstream_crashes_in_the_middle_of_a_large_message() {
    for step_index in 1..8 {
        let mut cluster = ReplicaCluster::start_default();
        let (sender, recipient) = (cluster.sender, cluster.add_remote_recipient());
        send_large_message_slowly(&mut cluster);
        cluster.run_for(17 * MILLISECOND * step_index);
        cluster.inject_fault(Fault::PowerLoss(vec![sender.upstream]));
        cluster.wait_until_ordered(sender);
        let outcome = cluster.finish_run();
        outcome.assert_only_affected(&[sender.upstream]);
        assert_delivery_count(&outcome, sender, recipient, 2);
    }
}

/// The only follower fails or returns while large messages are in transit, some of whose fragments are in the log.
#[test]
fn large_messages_cross_each_switch_between_payloads_in_and_outside_the_log() {
    for seed in 0..6 {
        let mut parameters = build_ring_parameters(9, 3);
        (parameters.seed, parameters.settings.commit_copies, parameters.tuning.replica_count) = (seed, 2, Some(4));
        let mut simulation = Simulation::form_cluster(parameters);
        simulation.wait_until_replicated(4);
        let (start, leaves) = (simulation.cluster.get_time(), simulation.cluster.list_hosts_with_role(Role::Leaf));
        let capacity = LinkCapacity { bytes_per_microsecond: 5, transmit_queue_bytes: 4 << 20 };
        simulation.cluster.inject_fault(Fault::SlowLink(leaves[2..].to_vec(), capacity));
        simulation.start_workload(WorkloadParameters {
            mean_interval: 6 * MILLISECOND,
            min_payload_bytes: 100_000,
            max_payload_bytes: 200_000,
            ..WorkloadParameters::new(9)
        });
        let mut failed_hosts = Vec::new();
        for _ in 0..4 {
            simulation.run_for(500 * MILLISECOND);
            let followers = simulation.cluster.list_hosts_with_role(Role::Replica);
            let crash = simulation.cluster.inject_fault(Fault::PowerLoss(followers.clone()));
            failed_hosts.extend(followers);
            simulation.run_for(300 * MILLISECOND);
            simulation.cluster.heal_fault(crash);
            simulation.wait_until_replicated(4);
        }
        let outcome = Outcome { report: simulation.finish_run(), start };
        assert!(outcome.list_disconnected_hosts().iter().all(|host| failed_hosts.contains(host)), "seed {seed}");
    }
}

/// The lost feed had accepted the records, and no new ring or upstream makes the origin submit them again.
#[test]
fn records_that_a_failed_relay_had_taken_are_submitted_again() {
    let mut parameters = build_replica_parameters();
    (parameters.settings.ring_size, parameters.settings.commit_copies) = (1, 1);
    // The member feeds 4 followers, which relay to the other 4.
    parameters.tuning.replica_count = Some(9);
    let followers = ReplicaCluster::start_cluster(Simulation::new(parameters.clone())).followers;
    for failing_host in followers {
        let mut cluster = ReplicaCluster::start_cluster(Simulation::new(parameters.clone()));
        let recipient = cluster.add_recipient(cluster.ring[0]);
        let hosts = cluster.followers.clone().into_iter().filter(|&host| host != failing_host);
        let senders = Vec::from_iter(hosts.map(|host| cluster.connect_client(host, "sender")));
        cluster.inject_fault(Fault::PowerLoss(vec![failing_host]));
        for &sender in &senders {
            cluster.sender = sender;
            cluster.send_agreed_messages(3, 1000);
        }
        cluster.run_for(SECOND);
        assert!(senders.iter().all(|sender| cluster.simulation.cluster.get_unconfirmed_count(sender.connection) == 0));
        let outcome = cluster.finish_run();
        outcome.assert_only_affected(&[failing_host]);
        outcome.assert_max_reformations(0);
        senders.iter().for_each(|&sender| assert_delivery_count(&outcome, sender, recipient, 3));
    }
}

/// A member orders the first fragments after the record that makes the sender a follower. That daemon has not applied them
/// when it submits the message again, so it builds a descriptor for all of it.
#[test]
fn descriptor_replaces_the_fragments_that_are_in_the_log() {
    for seed in 0..8 {
        let mut parameters = build_ring_parameters(9, 3);
        (parameters.seed, parameters.settings.commit_copies, parameters.tuning.replica_count) = (seed, 3, Some(9));
        // The first three hosts remain the ring when the others start.
        parameters.failure_domain_count = 3;
        let mut simulation = Simulation::new(parameters);
        (3..5).for_each(|host| simulation.cluster.get_config_mut(host).tuning.is_leaf_only = true);
        simulation.start_cluster(5);
        let snapshot_loss = LinkRule::impair_all(Filter::Kind("TransferDown"), BLOCKED);
        let snapshot_loss = simulation.cluster.inject_fault(Fault::Noise(vec![snapshot_loss]));
        // The members order further entries before they learn that one is committed, and large entries arrive last.
        let hosts = Vec::from_iter(5..9);
        let delay_kind = |(kind, delay)| LinkRule::impair_all(Filter::Kind(kind), build_delay(delay * MILLISECOND));
        let mut rules = Vec::from([("Token", 4), ("Entry", 4), ("Progress", 12)].map(delay_kind));
        rules.push(LinkRule::impair_inbound(&hosts, Filter::LargerThan(1000), build_delay(10 * MILLISECOND)));
        simulation.cluster.inject_fault(Fault::Noise(rules));
        // Nearly every token visit finds a part of a message.
        let capacity = LinkCapacity { bytes_per_microsecond: 10, transmit_queue_bytes: 4 << 20 };
        simulation.cluster.inject_fault(Fault::SlowLink(hosts.clone(), capacity));
        hosts.iter().for_each(|&host| simulation.cluster.start_daemon(host));
        let senders =
            Vec::from_iter(hosts.iter().map(|&host| simulation.cluster.connect_client(host, "sender").unwrap()));
        simulation.run_for(600 * MILLISECOND);
        simulation.cluster.heal_fault(snapshot_loss);
        for _ in 0..100 {
            if simulation.cluster.list_hosts_with_role(Role::Replica) == hosts {
                break;
            }
            assert!(senders.iter().all(|&sender| simulation.cluster.send_message(
                sender,
                Service::Agreed,
                &["empty"],
                50_000
            )));
            simulation.run_for(6 * MILLISECOND);
        }
        simulation.wait_until("every message is ordered", 2 * SECOND, |cluster| {
            senders.iter().all(|&sender| cluster.get_unconfirmed_count(sender) == 0)
        });
        simulation.finish_run();
    }
}
