//! Holders that fail, stop or are demoted while a suspended daemon needs their payloads.

use ordercast_core::status::Role;
use ordercast_sim::{Fault, FaultId, Filter, HostIndex, LinkRule, WorkloadParameters};
use ordercast_wire::request::Service;

use super::setup::{COMMIT_COPIES, Client, LINK, ReplicaCluster, SUSPENSION_TIME, assert_delivery_count, build_delay};
use crate::support::{BLOCKED, MILLISECOND, SECOND};

pub const MESSAGE_COUNT: usize = 20;

/// Orders messages for a paused leaf of the sender's upstream, and crashes the sender's daemon. Only the holders and
/// two extra replicas then have their payloads, and `holders` includes those.
pub fn retain_messages() -> (ReplicaCluster, Client, FaultId) {
    let mut cluster = ReplicaCluster::start_default();
    let recipient = add_local_recipient(&mut cluster);
    let pause = cluster.inject_fault(Fault::Pause(vec![recipient.host]));
    cluster.run_for(SUSPENSION_TIME);
    cluster.send_agreed_messages(MESSAGE_COUNT, 5000);
    cluster.wait_until_ordered(cluster.sender);
    cluster.run_for(100 * MILLISECOND);
    let mut extra_hosts = cluster.simulation.cluster.list_payload_hosts();
    assert_eq!(extra_hosts.len(), cluster.holders.len() + 2);
    extra_hosts.retain(|host| !cluster.holders.contains(host));
    assert_eq!(extra_hosts.len(), 2);
    cluster.holders.extend(extra_hosts);
    cluster.inject_fault(Fault::Crash(vec![cluster.sender.host]));
    (cluster, recipient, pause)
}

/// Connects a recipient on another leaf of one of the holders.
pub fn add_local_recipient(cluster: &mut ReplicaCluster) -> Client {
    let remote_leaves = cluster.list_remote_leaves();
    let leaf = cluster.leaves[1..].iter().find(|leaf| !remote_leaves.contains(leaf)).unwrap();
    cluster.add_recipient(*leaf)
}

pub fn expect_retained_messages(
    mut cluster: ReplicaCluster,
    recipient: Client,
    pause: FaultId,
    failed_hosts: &[HostIndex],
) {
    let sender = cluster.sender;
    cluster.heal_fault(pause);
    let outcome = cluster.finish_without_healing();
    outcome.assert_only_affected(&[failed_hosts, &[recipient.host, sender.host]].concat());
    assert!(!outcome.list_disconnected_hosts().contains(&recipient.host));
    assert_delivery_count(&outcome, sender, recipient, MESSAGE_COUNT);
}

#[test]
fn failed_holders_and_their_replacements_are_replaced() {
    let (mut cluster, recipient, pause) = retain_messages();
    let mut failed_hosts = Vec::new();
    for _ in 0..6 {
        let mut holders = cluster.simulation.cluster.list_payload_hosts();
        assert!(holders.len() >= COMMIT_COPIES, "only {holders:?} store the payloads");
        holders.sort_by_key(|holder| !cluster.holders.contains(holder));
        holders.retain(|&holder| holder != cluster.sender.host && !cluster.ring.contains(&holder));
        failed_hosts.push(holders[0]);
        cluster.inject_fault(Fault::PowerLoss(vec![holders[0]]));
        cluster.run_for(SECOND);
    }
    expect_retained_messages(cluster, recipient, pause, &failed_hosts);
}

#[test]
fn holders_that_stop_together_hand_their_payloads_over() {
    let (mut cluster, recipient, pause) = retain_messages();
    let holders = cluster.holders.clone();
    // Otherwise the recipient's next upstream would fetch the payloads during even the shortest stop.
    let payload_loss = cluster.impair_links(LinkRule::impair_outbound(&holders, LINK, BLOCKED));
    cluster.inject_fault(Fault::Stop(holders.clone()));
    cluster.run_for(700 * MILLISECOND);
    cluster.heal_fault(payload_loss);
    cluster.simulation.wait_until("the holders have exited", 5 * SECOND, |cluster| {
        holders.iter().all(|&holder| cluster.get_node(holder).is_none())
    });
    expect_retained_messages(cluster, recipient, pause, &holders);
}

/// The descriptor has no item until the holders could have left, because a safe message precedes it.
#[test]
fn holders_that_stop_together_wait_for_an_unordered_payload() {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, recipient) = (cluster.sender, add_local_recipient(&mut cluster));
    // This daemon holds back safe messages until its upstream has the payload of its own message.
    let blocker = cluster.connect_client(cluster.list_remote_leaves()[0], "blocker");
    cluster.simulation.cluster.join_group(blocker.connection, "blocker");
    cluster.wait_until_ordered(blocker);
    let is_unrelated = |host: &&HostIndex| !cluster.holders.contains(host) && **host != blocker.upstream;
    let mut candidates = Vec::from_iter(cluster.followers.iter().filter(is_unrelated).copied());
    let other_sender = loop {
        let candidate = cluster.connect_client(candidates.pop().unwrap(), "other");
        if !cluster.find_holders(candidate).contains(&blocker.upstream) {
            break candidate;
        }
    };
    let payload_loss = cluster.block_payloads(&[blocker.upstream]);
    assert!(cluster.simulation.cluster.send_message(other_sender.connection, Service::Agreed, &["blocker"], 1000));
    cluster.wait_until_ordered(other_sender);
    cluster.send_message(Service::Safe, 1000);
    cluster.send_agreed_messages(1, 1000);
    cluster.run_for(10 * MILLISECOND);
    assert_eq!(cluster.simulation.cluster.count_unordered_requests(sender.connection), 2);
    // The origin would submit its copy to its next upstream.
    cluster.inject_fault(Fault::PowerLoss(vec![sender.host]));
    let holders = cluster.holders.clone();
    cluster.inject_fault(Fault::Stop(holders.clone()));
    cluster.run_for(300 * MILLISECOND);
    assert_eq!(cluster.simulation.cluster.list_payload_hosts().iter().filter(|host| holders.contains(host)).count(), 3);
    cluster.heal_fault(payload_loss);
    let outcome = cluster.finish_without_healing();
    outcome.assert_only_affected(&[&holders[..], &[blocker.host, sender.host]].concat());
    assert_delivery_count(&outcome, sender, recipient, 2);
}

#[test]
fn holders_that_are_demoted_together_still_answer_fetches() {
    let (mut cluster, recipient, pause) = retain_messages();
    let holders = cluster.holders.clone();
    let feed_loss = cluster.impair_links(LinkRule::impair_outbound(&holders, Filter::Kind("FeedUp"), BLOCKED));
    cluster.simulation.wait_until("the holders are leaves", 2 * SECOND, |cluster| {
        holders.iter().all(|holder| cluster.list_hosts_with_role(Role::Leaf).contains(holder))
    });
    cluster.heal_fault(feed_loss);
    expect_retained_messages(cluster, recipient, pause, &holders);
}

/// A stop under load must not take the whole timeout of the handover.
#[test]
fn follower_under_load_stops_quickly() {
    let mut cluster = ReplicaCluster::start_default();
    cluster.simulation.start_workload(WorkloadParameters::new(48));
    cluster.impair_links(LinkRule::impair_all(Filter::All, build_delay(MILLISECOND)));
    cluster.run_for(500 * MILLISECOND);
    let follower = cluster.holders[0];
    cluster.inject_fault(Fault::Stop(vec![follower]));
    cluster.simulation.wait_until("it has exited", 500 * MILLISECOND, |cluster| cluster.get_node(follower).is_none());
    cluster.finish_run().assert_only_affected(&[follower]);
}
