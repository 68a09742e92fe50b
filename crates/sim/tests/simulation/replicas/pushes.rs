//! A payload has a copy outside its holders before it has a position, so their crash with its origin removes nobody.

use ordercast_sim::{Fault, Filter, HostIndex, HostSet, LinkRule, Parameters, Simulation};

use super::holders::add_local_recipient;
use super::setup::{
    Client, GROUP, LINK, MICROSECOND, ReplicaCluster, SUSPENSION_TIME, assert_delivery_count, build_delay,
    build_replica_parameters, list_waits,
};
use crate::support::{BLOCKED, MILLISECOND, SECOND};

/// Cuts the power of all holders at several moments while a client of the first one sends.
fn crash_holders_under_load(add_recipient: impl Fn(&mut ReplicaCluster) -> Client) {
    for step_index in 0..8 {
        let mut cluster = ReplicaCluster::start_default();
        let recipient = add_recipient(&mut cluster);
        cluster.sender = cluster.connect_client(cluster.holders[0], "origin");
        let (sender, holders) = (cluster.sender, cluster.holders.clone());
        for _ in 0..300 + step_index {
            cluster.send_agreed_messages(1, 200);
            cluster.run_for(200 * MICROSECOND);
        }
        cluster.inject_fault(Fault::PowerLoss(holders.clone()));
        cluster.run_for(SUSPENSION_TIME);
        let outcome = cluster.finish_run();
        assert_eq!(Vec::from_iter(outcome.report.lost_payload_hosts.iter().copied()), [] as [HostIndex; 0]);
        assert!(!outcome.list_disconnected_hosts().contains(&recipient.host));
        assert!(list_waits(&outcome, sender, recipient).len() > 100);
    }
}

/// The pushes take longer than the descriptors.
#[test]
fn extra_replica_has_the_payload_whose_push_is_late() {
    crash_holders_under_load(|cluster| {
        let recipient = cluster.add_remote_recipient();
        cluster.impair_links(LinkRule::impair_inbound(&[recipient.upstream], LINK, build_delay(4 * MILLISECOND)));
        recipient
    });
}

#[test]
fn extra_replica_has_the_payload_for_a_leaf_of_a_holder() {
    crash_holders_under_load(|cluster| {
        let recipient = add_local_recipient(cluster);
        let delay = build_delay(2 * MILLISECOND);
        cluster.impair_links(LinkRule::impair_inbound(&cluster.holders, Filter::Kind("FeedDown"), delay));
        recipient
    });
}

#[test]
fn extra_replica_has_the_payload_that_a_push_has_not_delivered() {
    crash_holders_under_load(|cluster| {
        let recipient = cluster.add_remote_recipient();
        for holder in cluster.holders.clone() {
            cluster.impair_links(LinkRule::impair_pair(holder, recipient.upstream, LINK, BLOCKED));
        }
        recipient
    });
}

/// The holders answer long before any other replica.
#[test]
fn descriptor_waits_for_the_extra_replica() {
    crash_holders_under_load(|cluster| {
        let recipient = cluster.add_remote_recipient();
        let other_hosts = Vec::from_iter((0..24).filter(|host| !cluster.holders.contains(host)));
        cluster.impair_links(LinkRule::impair_inbound(&other_hosts, LINK, build_delay(4 * MILLISECOND)));
        recipient
    });
}

/// The 12 followers are in 2 domains, and a group has 3. Only the sender's upstream reaches the other domain.
#[test]
fn pushes_stay_within_their_failure_domain() {
    let mut parameters = Parameters { failure_domain_count: 2, ..build_replica_parameters() };
    parameters.tuning.replica_count = Some(15);
    let mut cluster = ReplicaCluster::start_cluster(Simulation::new(parameters));
    let (sender, followers) = (cluster.sender, cluster.followers.clone());
    let recipients = Vec::from_iter(followers.iter().map(|&host| cluster.add_recipient(host)));
    let list_domain = |domain| Vec::from_iter((0..24).filter(|&host| host % 2 == domain && host != sender.upstream));
    let rule = LinkRule::impair_outbound(&list_domain(0), LINK, BLOCKED);
    let rules = LinkRule { destinations: HostSet::Only(list_domain(1)), ..rule }.add_reverse_direction();
    cluster.inject_fault(Fault::Noise(rules));
    cluster.send_agreed_messages(1, 1000);
    cluster.run_for(100 * MILLISECOND);
    assert_eq!(followers.iter().map(|&host| cluster.get_counters(host).payload_fetch_count).sum::<u64>(), 0);
    let outcome = cluster.finish_run();
    recipients.into_iter().for_each(|recipient| assert_delivery_count(&outcome, sender, recipient, 1));
}

#[test]
fn silent_recipient_delays_other_messages_little() {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, leaves) = (cluster.sender, cluster.list_remote_leaves());
    let [recipient, other_recipient] = [leaves[0], leaves[leaves.len() - 1]].map(|leaf| cluster.add_recipient(leaf));
    assert_ne!(recipient.upstream, other_recipient.upstream);
    cluster.inject_fault(Fault::Pause(vec![other_recipient.upstream]));
    for _ in 0..80 {
        cluster.send_agreed_messages(1, 1000);
        cluster.run_for(MILLISECOND);
    }
    let waits = list_waits(&cluster.finish_run(), sender, recipient);
    assert!(waits.len() == 80 && waits.iter().all(|&wait| wait < 15 * MILLISECOND), "waits = {waits:?}");
}

/// The open rest of bug 104. The join is ordered after the pushes, and before the message. The holders, one of which is
/// the origin, then lose power at several moments.
#[test]
#[should_panic(expected = "the recipient's daemon was removed")]
fn loss_of_the_holders_keeps_a_recipient_that_joins_after_the_push() {
    for step_index in 0..40 {
        let mut cluster = ReplicaCluster::start_default();
        let recipient = cluster.connect_client(*cluster.list_remote_leaves().last().unwrap(), "recipient");
        cluster.sender = cluster.connect_client(cluster.holders[0], "origin");
        cluster.impair_links(LinkRule::impair_inbound(&[cluster.sender.host], LINK, build_delay(30 * MILLISECOND)));
        cluster.send_agreed_messages(1, 1000);
        cluster.run_for(2 * MILLISECOND);
        cluster.simulation.cluster.join_group(recipient.connection, GROUP);
        cluster.run_for(28 * MILLISECOND + step_index * 250 * MICROSECOND);
        cluster.inject_fault(Fault::PowerLoss(cluster.holders.clone()));
        cluster.run_for(12 * SECOND);
        let is_removed = cluster.finish_run().report.lost_payload_hosts.contains(&recipient.host);
        assert!(!is_removed, "the recipient's daemon was removed at step_index {step_index}");
    }
}
