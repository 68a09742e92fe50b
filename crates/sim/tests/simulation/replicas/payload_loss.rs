//! Every holder of a payload fails or pauses at once. Only the daemons that need a payload without a copy are removed.

use std::collections::BTreeSet;
use std::time::Duration;

use ordercast_checker::End;
use ordercast_core::status::{Event, RemovalReason, Role, State, SuspensionReason};
use ordercast_sim::{Fault, FaultId, Filter, HostIndex, LinkRule, Parameters, Simulation, StallPattern, get_host_name};
use ordercast_wire::event::NoticeReason;
use ordercast_wire::request::Service;

use super::holders::{MESSAGE_COUNT, add_local_recipient, expect_retained_messages, retain_messages};
use super::setup::{
    Client, GROUP, LINK, REPLICA_COUNT, ReplicaCluster, SUSPENSION_TIME, assert_delivery_count,
    build_replica_parameters, list_waits,
};
use crate::support::{BLOCKED, MILLISECOND, Outcome, SECOND};

/// Orders a message of the first holder that no other daemon has, and then injects `build_fault` on them.
fn fail_holders(cluster: &mut ReplicaCluster, build_fault: impl FnOnce(Vec<HostIndex>) -> Fault) -> (Client, FaultId) {
    let origin = cluster.connect_client(cluster.holders[0], "origin");
    let payload_loss = cluster.block_payloads(&Vec::from_iter((0..24).filter(|host| !cluster.holders.contains(host))));
    assert!(cluster.simulation.cluster.send_message(origin.connection, Service::Agreed, &[GROUP], 1000));
    // Its confirmation can wait for the suspension of the recipients.
    let has_position = |cluster: &ordercast_sim::Cluster| cluster.count_unordered_requests(origin.connection) == 0;
    cluster.simulation.wait_until("the message has a position", 8 * SECOND, has_position);
    // The pushes have been sent, and no holder can repeat them.
    cluster.run_for(20 * MILLISECOND);
    let fault = cluster.inject_fault(build_fault(cluster.holders.clone()));
    cluster.heal_fault(payload_loss);
    (origin, fault)
}

/// Connects a recipient to each daemon that no holder serves. They are a majority, and include every ring member.
fn add_majority_recipients(cluster: &mut ReplicaCluster) -> Vec<Client> {
    let followers = cluster.followers.iter().filter(|host| !cluster.holders.contains(host));
    let hosts = [cluster.ring.clone(), followers.copied().collect(), cluster.list_remote_leaves()].concat();
    assert!(hosts.len() > 12, "hosts = {hosts:?}");
    hosts.into_iter().map(|host| cluster.add_recipient(host)).collect()
}

fn wait_until_disconnected(cluster: &mut ReplicaCluster, client: Client, timeout: Duration) -> Duration {
    cluster.simulation.wait_until("the client has a notice", timeout, |cluster| !cluster.is_open(client.connection))
}

/// Asserts that a safe message of the sender, which needs the quorum and the lease, is ordered within 1 s.
#[track_caller]
fn assert_ordering(cluster: &mut ReplicaCluster) {
    assert!(cluster.simulation.cluster.send_message(cluster.sender.connection, Service::Safe, &["empty"], 100));
    let wait = cluster.wait_until_ordered(cluster.sender);
    assert!(wait < SECOND, "wait = {wait:?}");
}

fn get_end(outcome: &Outcome, client: Client, client_name: &str) -> End {
    let mut connections = outcome.report.analysis.get_connections().iter();
    connections
        .find(|each| each.daemon_name == get_host_name(client.host) && each.client_name == client_name)
        .unwrap()
        .end
}

/// The recipient needs a message of which no copy remains, and gets a notice instead of the later messages.
fn lose_every_holder(select_host: impl Fn(&ReplicaCluster) -> HostIndex) {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, recipient) = (cluster.sender, cluster.add_recipient(select_host(&cluster)));
    cluster.send_agreed_messages(1, 1000);
    cluster.run_for(50 * MILLISECOND);
    fail_holders(&mut cluster, Fault::PowerLoss);
    let holders = cluster.holders.clone();
    let other_host = *cluster.list_remote_leaves().iter().rfind(|&&leaf| leaf != recipient.host).unwrap();
    let other_recipient = cluster.add_recipient(other_host);
    for _ in 0..12 {
        cluster.send_message(Service::Safe, 1000);
        cluster.send_agreed_messages(1, 1000);
        cluster.run_for(SECOND);
    }
    assert!(!cluster.simulation.cluster.is_open(recipient.connection), "the recipient has no notice");
    let outcome = cluster.finish_without_healing();
    outcome.assert_only_affected(&[&holders[..], &[recipient.host]].concat());
    let daemon = get_host_name(recipient.host);
    let suspension = Event::Suspension { daemon: daemon.clone(), reason: SuspensionReason::PayloadUnavailable };
    let removal = Event::Removal { daemon, reason: RemovalReason::PayloadLost };
    assert_eq!([suspension, removal].map(|expected| outcome.count_events(|event| *event == expected)), [1, 1]);
    assert_eq!(get_end(&outcome, recipient, "recipient"), End::Notice(NoticeReason::DaemonRemoved));
    assert_delivery_count(&outcome, sender, recipient, 1);
    let waits = list_waits(&outcome, sender, other_recipient);
    assert!(waits.len() == 24 && waits.iter().all(|&wait| wait < 2 * SECOND), "waits = {waits:?}");
}

#[test]
fn loss_of_every_holder_removes_only_the_leaf_that_needs_the_payload() {
    lose_every_holder(|cluster| cluster.list_remote_leaves()[0]);
}

#[test]
fn loss_of_every_holder_removes_only_the_follower_that_needs_the_payload() {
    lose_every_holder(|cluster| *cluster.followers.iter().find(|host| !cluster.holders.contains(host)).unwrap());
}

#[test]
fn loss_of_every_holder_removes_only_the_ring_member_that_needs_the_payload() {
    (0..3).for_each(|index| lose_every_holder(|cluster| cluster.ring[index]));
}

#[test]
fn loss_of_a_payload_that_most_daemons_need_keeps_the_generation() {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, recipients) = (cluster.sender, add_majority_recipients(&mut cluster));
    let (origin, _) = fail_holders(&mut cluster, Fault::PowerLoss);
    cluster.send_agreed_messages(1, 1000);
    cluster.run_for(5 * SECOND);
    assert_ordering(&mut cluster);
    cluster.run_for(17 * SECOND);
    let outcome = cluster.finish_without_healing();
    assert_eq!(get_end(&outcome, sender, "sender"), End::Drained);
    assert_eq!(outcome.report.lost_payload_hosts, BTreeSet::from_iter(recipients.iter().map(|each| each.host)));
    for recipient in recipients {
        assert_eq!(get_end(&outcome, recipient, "recipient"), End::Notice(NoticeReason::DaemonRemoved));
        [origin, sender].into_iter().for_each(|client| assert_delivery_count(&outcome, client, recipient, 0));
    }
}

/// No leaf can be promoted, and the followers that can are lost with the payload.
#[test]
fn ring_whose_members_all_need_a_lost_payload_gives_notices() {
    let mut simulation = Simulation::new(build_replica_parameters());
    (REPLICA_COUNT..24).for_each(|host| simulation.cluster.get_config_mut(host).tuning.is_leaf_only = true);
    let mut cluster = ReplicaCluster::start_cluster(simulation);
    let recipients = Vec::from_iter(cluster.ring.clone().into_iter().map(|member| cluster.add_recipient(member)));
    let followers = cluster.followers.clone();
    fail_holders(&mut cluster, |_| Fault::PowerLoss(followers));
    recipients.into_iter().for_each(|recipient| _ = wait_until_disconnected(&mut cluster, recipient, 20 * SECOND));
    let sender = cluster.sender;
    assert_eq!(get_end(&cluster.finish_run(), sender, "sender"), End::Drained);
}

#[test]
fn pause_of_every_holder_keeps_the_quorum_and_the_lease_and_removes_nobody() {
    let mut cluster = ReplicaCluster::start_default();
    let recipients = add_majority_recipients(&mut cluster);
    let (origin, pause) = fail_holders(&mut cluster, Fault::Pause);
    cluster.run_for(5 * SECOND);
    assert_ordering(&mut cluster);
    cluster.run_for(4500 * MILLISECOND);
    cluster.heal_fault(pause);
    // The resumption of a daemon that has always counted starts no wait for other leases.
    for _ in 0..20 {
        cluster.run_for(100 * MILLISECOND);
        assert_ordering(&mut cluster);
    }
    let outcome = cluster.finish_run();
    outcome.assert_no_disconnect();
    assert_eq!(outcome.count_events(|event| matches!(event, Event::QuorumChange { .. })), 0);
    recipients.into_iter().for_each(|recipient| assert_delivery_count(&outcome, origin, recipient, 1));
}

/// Makes the recipients wait for a payload, and then pauses every leaf but the sender's, and enough followers that no
/// majority runs.
fn pause_majority(cluster: &mut ReplicaCluster) {
    fail_holders(cluster, Fault::Pause);
    cluster.run_for(5 * SECOND);
    let sender = cluster.sender;
    let mut leaves = cluster.simulation.cluster.list_hosts_with_role(Role::Leaf);
    leaves.retain(|host| *host != sender.host && !cluster.holders.contains(host));
    let mut followers = cluster.simulation.cluster.list_hosts_with_role(Role::Replica);
    let sender_hosts = [Some(sender.host), cluster.simulation.cluster.get_upstream(sender.host)];
    followers.retain(|host| !sender_hosts.contains(&Some(*host)) && !cluster.holders.contains(host));
    leaves.extend(followers.into_iter().take(12usize.saturating_sub(leaves.len() + cluster.holders.len())));
    assert!(leaves.len() + cluster.holders.len() >= 12, "leaves = {leaves:?}");
    cluster.inject_fault(Fault::Pause(leaves));
}

fn expect_no_confirmation_by_minority(mut cluster: ReplicaCluster) {
    pause_majority(&mut cluster);
    let sender = cluster.sender;
    cluster.simulation.cluster.join_group(sender.connection, "empty");
    cluster.run_for(50 * MILLISECOND);
    assert_eq!(cluster.simulation.cluster.count_unordered_requests(sender.connection), 0, "the join has no position");
    assert!(!cluster.simulation.cluster.is_flushed(sender.connection), "a minority has confirmed the join");
}

#[test]
fn waiting_minority_does_not_count_for_a_confirmation() {
    let mut cluster = ReplicaCluster::start_default();
    cluster.list_remote_leaves().into_iter().take(6).for_each(|leaf| _ = cluster.add_recipient(leaf));
    expect_no_confirmation_by_minority(cluster);
}

/// The paused daemons could have founded another generation.
#[test]
fn waiting_majority_does_not_count_for_a_confirmation() {
    let mut cluster = ReplicaCluster::start_default();
    add_majority_recipients(&mut cluster);
    expect_no_confirmation_by_minority(cluster);
}

#[test]
fn waiting_majority_does_not_count_for_the_release_of_a_safe_message() {
    let mut cluster = ReplicaCluster::start_default();
    add_majority_recipients(&mut cluster);
    pause_majority(&mut cluster);
    let sender = cluster.sender.connection;
    assert!(cluster.simulation.cluster.send_message(sender, Service::Safe, &["empty"], 100));
    cluster.run_for(50 * MILLISECOND);
    assert_eq!(cluster.simulation.cluster.get_unconfirmed_count(sender), 1, "a minority has released the message");
}

#[test]
fn waiting_majority_that_answers_confirms_requests() {
    let mut cluster = ReplicaCluster::start_default();
    add_majority_recipients(&mut cluster);
    fail_holders(&mut cluster, Fault::Pause);
    cluster.run_for(3 * SECOND);
    let sender = cluster.sender.connection;
    for service in [Service::Agreed, Service::Safe] {
        assert!(cluster.simulation.cluster.send_message(sender, service, &["empty"], 100));
        cluster.simulation.wait_until("the send is confirmed", 50 * MILLISECOND, |cluster| cluster.is_flushed(sender));
    }
}

/// The recipient makes no progress for 27 s, although no pause is as long as `removal_timeout`.
#[test]
fn pauses_of_a_recipient_and_of_the_holders_do_not_add_up() {
    let (mut cluster, recipient, recipient_pause) = retain_messages();
    cluster.run_for(8 * SECOND);
    let holder_pause = cluster.inject_fault(Fault::Pause(cluster.holders.clone()));
    cluster.run_for(500 * MILLISECOND);
    cluster.heal_fault(recipient_pause);
    cluster.run_for(8 * SECOND);
    let recipient_pause = cluster.inject_fault(Fault::Pause(vec![recipient.host]));
    cluster.run_for(SECOND);
    cluster.heal_fault(holder_pause);
    cluster.run_for(8 * SECOND);
    let holders = cluster.holders.clone();
    expect_retained_messages(cluster, recipient, recipient_pause, &holders);
}

#[test]
fn payload_is_lost_as_soon_as_the_last_holder_is_removed() {
    let mut cluster = ReplicaCluster::start_default();
    let recipient = cluster.add_remote_recipient();
    let (_, crash) = fail_holders(&mut cluster, |holders| Fault::PowerLoss(holders[1..].to_vec()));
    let last_crash = cluster.inject_fault(Fault::PowerLoss(vec![cluster.holders[0]]));
    cluster.run_for(SECOND);
    cluster.heal_fault(crash);
    cluster.run_for(3 * SECOND);
    assert!(cluster.simulation.cluster.is_open(recipient.connection), "a suspended holder may still return");
    cluster.heal_fault(last_crash);
    wait_until_disconnected(&mut cluster, recipient, SECOND);
    assert_eq!(cluster.finish_run().report.lost_payload_hosts, BTreeSet::from([recipient.host]));
}

#[test]
fn wait_for_holders_whose_links_are_broken_is_bounded() {
    let mut cluster = ReplicaCluster::start_default();
    // A leaf would move from one upstream to the next, until it reaches a holder.
    let recipient = cluster.add_recipient(cluster.ring[0]);
    fail_holders(&mut cluster, |holders| Fault::Links(vec![LinkRule::impair_outbound(&holders, LINK, BLOCKED)]));
    let wait = wait_until_disconnected(&mut cluster, recipient, 23 * SECOND);
    assert!(wait > 20 * SECOND, "wait = {wait:?}");
    cluster.finish_run();
}

/// The item that ends the quorum waits behind the missing payload.
#[test]
fn waiting_daemons_that_crash_end_the_quorum_and_the_others_give_notices() {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, recipients) = (cluster.sender, add_majority_recipients(&mut cluster));
    let active_leaf = add_local_recipient(&mut cluster);
    // The holders remain admitted, so the payload is never declared lost.
    fail_holders(&mut cluster, |holders| Fault::Links(vec![LinkRule::impair_outbound(&holders, LINK, BLOCKED)]));
    cluster.run_for(2 * SECOND);
    let ring = cluster.simulation.cluster.list_ring_members();
    let (members, others): (Vec<_>, Vec<_>) = recipients.into_iter().partition(|each| ring.contains(&each.host));
    let (waiting_leaf, crashed) = others.split_first().unwrap();
    let crashed_hosts = Vec::from_iter(crashed.iter().chain([&active_leaf]).map(|each| each.host));
    assert!(crashed_hosts.len() >= 12 && !members.is_empty(), "crashed_hosts = {crashed_hosts:?}");
    cluster.inject_fault(Fault::PowerLoss(crashed_hosts));
    cluster.run_for(2 * SECOND);
    let survivors = [&members[..], &[*waiting_leaf, sender]].concat();
    assert!(survivors.iter().all(|each| cluster.simulation.cluster.get_status(each.host).state == State::NoQuorum));
    cluster.run_for(9 * SECOND);
    assert!(survivors.iter().all(|each| !cluster.simulation.cluster.is_open(each.connection)));
    cluster.finish_run();
}

/// The log lacks the recipient's acknowledgement, so its next upstream starts before the message.
#[test]
fn leaf_that_has_the_message_does_not_need_its_lost_payload() {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, recipient) = (cluster.sender, add_local_recipient(&mut cluster));
    cluster.impair_links(LinkRule::impair_pair(recipient.host, recipient.upstream, Filter::All, BLOCKED));
    cluster.send_agreed_messages(1, 1000);
    cluster.run_for(20 * MILLISECOND);
    let holders = cluster.holders.clone();
    cluster.inject_fault(Fault::PowerLoss(holders.clone()));
    cluster.run_for(12 * SECOND);
    let outcome = cluster.finish_run();
    outcome.assert_only_affected(&holders);
    assert_delivery_count(&outcome, sender, recipient, 1);
}

/// Destroys the holders of ordered messages whose origin has not learned their positions, and pauses that for `pause_time`.
fn recover_from_origin(pause_time: Duration) -> (Outcome, Vec<HostIndex>) {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, recipient) = (cluster.sender, cluster.add_remote_recipient());
    cluster.impair_links(LinkRule::impair_pair(sender.upstream, sender.host, Filter::All, BLOCKED));
    let payload_loss = cluster.block_payloads(&[recipient.upstream]);
    cluster.send_agreed_messages(3, 1000);
    cluster.send_agreed_messages(1, 20_000);
    cluster.run_for(30 * MILLISECOND);
    let pause = cluster.inject_fault(Fault::Pause(vec![sender.host]));
    let holders = cluster.holders.clone();
    let crash = cluster.inject_fault(Fault::PowerLoss(holders.clone()));
    cluster.heal_fault(payload_loss);
    cluster.heal_fault(crash);
    cluster.run_for(pause_time);
    cluster.heal_fault(pause);
    let outcome = cluster.finish_run();
    assert_delivery_count(&outcome, sender, recipient, 4);
    (outcome, holders)
}

#[test]
fn origin_that_submits_its_messages_again_replaces_their_holders() {
    let (outcome, holders) = recover_from_origin(Duration::ZERO);
    outcome.assert_only_affected(&holders);
}

/// The origin is a recipient, so its new stream waits for the payloads and confirms none of its records.
#[test]
fn resubmission_supplies_the_payloads_of_an_origin_that_no_fetch_reaches() {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, recipient) = (cluster.sender, cluster.add_recipient(cluster.sender.host));
    cluster.impair_links(LinkRule::impair_pair(sender.upstream, sender.host, Filter::All, BLOCKED));
    cluster.block_payloads(&[sender.host]);
    // The origin stays a leaf.
    cluster.impair_links(LinkRule::impair_inbound(&[sender.host], Filter::Kind("TransferDown"), BLOCKED));
    cluster.send_agreed_messages(3, 1000);
    cluster.send_agreed_messages(1, 20_000);
    cluster.run_for(30 * MILLISECOND);
    cluster.inject_fault(Fault::PowerLoss(cluster.simulation.cluster.list_payload_hosts()));
    cluster.run_for(2 * SECOND);
    let waits = list_waits(&cluster.finish_run(), sender, recipient);
    assert!(waits.len() == 4 && waits.iter().all(|&wait| wait < SECOND), "waits = {waits:?}");
}

#[test]
fn payload_is_not_lost_while_its_origin_is_paused() {
    recover_from_origin(5 * SECOND).0.assert_no_disconnect();
}

/// The recipient is cut off, because the socket of a paused one would keep the messages.
#[test]
fn former_replica_that_was_no_holder_supplies_the_last_copy() {
    let mut cluster = ReplicaCluster::start_default();
    let recipient = add_local_recipient(&mut cluster);
    let replica = cluster.add_recipient(*cluster.list_remote_leaves().last().unwrap()).upstream;
    let partition = cluster.inject_fault(Fault::Partition(vec![recipient.host]));
    cluster.send_agreed_messages(MESSAGE_COUNT, 5000);
    cluster.run_for(SUSPENSION_TIME);
    demote_replica(&mut cluster, replica);
    let mut failing_hosts = cluster.simulation.cluster.list_payload_hosts();
    failing_hosts.retain(|&host| host != replica);
    failing_hosts.push(cluster.sender.host);
    cluster.inject_fault(Fault::PowerLoss(failing_hosts.clone()));
    cluster.run_for(SECOND);
    expect_retained_messages(cluster, recipient, partition, &[failing_hosts, vec![replica]].concat());
}

/// Makes `replica` a leaf, and prevents its next promotion.
fn demote_replica(cluster: &mut ReplicaCluster, replica: HostIndex) {
    cluster.impair_links(LinkRule::impair_outbound(&[replica], Filter::Kind("FeedUp"), BLOCKED));
    cluster.simulation.wait_until("the replica is a leaf", 2 * SECOND, |cluster| {
        cluster.list_hosts_with_role(Role::Leaf).contains(&replica)
    });
    cluster.impair_links(LinkRule::impair_inbound(&[replica], Filter::Kind("TransferDown"), BLOCKED));
}

/// The upstream of another recipient has had a push, and may since have become a leaf.
#[test]
fn loss_of_every_holder_removes_no_daemon_while_another_replica_has_a_copy() {
    for is_demoted in [false, true] {
        let mut cluster = ReplicaCluster::start_default();
        let recipient = add_local_recipient(&mut cluster);
        let replica = cluster.add_recipient(*cluster.list_remote_leaves().last().unwrap()).upstream;
        let pause = cluster.inject_fault(Fault::Pause(vec![recipient.host]));
        cluster.send_agreed_messages(MESSAGE_COUNT, 5000);
        cluster.run_for(SUSPENSION_TIME);
        if is_demoted {
            demote_replica(&mut cluster, replica);
        }
        let holders = cluster.holders.clone();
        cluster.inject_fault(Fault::PowerLoss([&holders[..], &[cluster.sender.host]].concat()));
        cluster.run_for(SECOND);
        let affected_hosts = [&holders[..], &[replica][..usize::from(is_demoted)]].concat();
        expect_retained_messages(cluster, recipient, pause, &affected_hosts);
    }
}

/// Each request would make the holder send the payload once more after its pause.
#[test]
fn paused_holders_get_no_further_requests() {
    let (mut cluster, recipient, recipient_pause) = retain_messages();
    let holders = cluster.holders.clone();
    let holder_pause = cluster.inject_fault(Fault::Pause(holders.clone()));
    cluster.heal_fault(recipient_pause);
    cluster.run_for(8 * SECOND);
    cluster.heal_fault(holder_pause);
    let count_sent_bytes = |cluster: &ReplicaCluster| -> u64 {
        holders.iter().map(|&holder| cluster.simulation.cluster.get_link_usage(holder).sent_bytes).sum()
    };
    let initial_bytes = count_sent_bytes(&cluster);
    cluster.run_for(500 * MILLISECOND);
    let copy_count = (count_sent_bytes(&cluster) - initial_bytes) / (5000 * MESSAGE_COUNT as u64);
    assert!(copy_count < 15, "copy_count = {copy_count}");
    expect_retained_messages(cluster, recipient, recipient_pause, &holders);
}

/// Bug 1620. Without pings, the throttled member stays on the ring, as it does if no daemon can replace it.
#[test]
fn recipient_without_its_payload_is_suspended_although_a_throttled_member_keeps_stalling_the_ring() {
    (0..7).for_each(assert_payload_wait_ends_during_stalls);
}

fn assert_payload_wait_ends_during_stalls(seed: u64) {
    println!("seed = {seed}");
    let mut parameters = Parameters { seed, ..build_replica_parameters() };
    (parameters.network.delay, parameters.network.jitter) = (MILLISECOND / 50, MILLISECOND / 200);
    let mut cluster = ReplicaCluster::start_cluster(Simulation::new(parameters));
    cluster.add_remote_recipient();
    let member = cluster.simulation.cluster.list_ring_members()[1];
    cluster.impair_links(LinkRule::impair_all(Filter::Kind("Ping"), BLOCKED));
    fail_holders(&mut cluster, Fault::Pause);
    cluster.inject_fault(Fault::Stalls(vec![member], StallPattern::from_cpu_quota(20)));
    assert!(cluster.simulation.cluster.send_message(cluster.sender.connection, Service::Safe, &["empty"], 100));
    // These sends keep the token rotating between the stalls.
    let busy_sender = cluster.connect_client(cluster.ring[0], "busy");
    for _ in 0..4000 {
        if cluster.simulation.cluster.get_unconfirmed_count(cluster.sender.connection) == 0 {
            return;
        }
        assert!(cluster.simulation.cluster.send_message(busy_sender.connection, Service::Agreed, &["empty"], 10));
        cluster.run_for(MILLISECOND);
    }
    assert_eq!(
        cluster.simulation.cluster.get_unconfirmed_count(cluster.sender.connection),
        0,
        "the safe message waits"
    );
}
