//! A descriptor is submitted only once `commit_copies` replicas hold its payload, and a late backup delays it little.

use std::collections::BTreeSet;

use ordercast_core::status::State;
use ordercast_sim::{Cluster, Fault, Filter, HostIndex, HostSet, LinkCapacity, LinkRule, Parameters, Simulation};
use ordercast_wire::limits::MAX_PAYLOAD_BYTES;
use ordercast_wire::request::Service;

use super::setup::{
    COMMIT_COPIES, Client, LINK, MICROSECOND, ReplicaCluster, SUSPENSION_TIME, assert_delivery_count,
    assert_stable_roles, build_delay, build_replica_parameters, list_waits,
};
use crate::support::{BLOCKED, MILLISECOND, SECOND};

/// Cuts the power of the selected hosts at each step from a burst of requests until its delivery.
fn crash_at_each_step(select_hosts: impl Fn(&ReplicaCluster, Client) -> Vec<HostIndex>) {
    for step_index in 0..24 {
        let mut cluster = ReplicaCluster::start_default();
        let (sender, recipient) = (cluster.sender, cluster.add_remote_recipient());
        cluster.send_agreed_messages(2, 1000);
        cluster.simulation.cluster.join_group(sender.connection, "other");
        cluster.send_message(Service::Agreed, 100_000);
        cluster.send_message(Service::Safe, 1000);
        cluster.send_message(Service::Agreed, 1000);
        cluster.run_for(300 * MICROSECOND * step_index);
        let hosts = select_hosts(&cluster, recipient);
        cluster.inject_fault(Fault::PowerLoss(hosts.clone()));
        cluster.wait_until_ordered(sender);
        let outcome = cluster.finish_without_healing();
        outcome.assert_only_affected(&hosts);
        assert_delivery_count(&outcome, sender, recipient, 5);
    }
}

#[test]
fn upstream_crashes_at_each_step() {
    crash_at_each_step(|cluster, _| vec![cluster.sender.upstream]);
}

#[test]
fn every_backup_crashes_at_each_step() {
    crash_at_each_step(|cluster, _| cluster.holders[1..].to_vec());
}

#[test]
fn upstream_and_a_backup_crash_at_each_step() {
    crash_at_each_step(|cluster, _| cluster.holders[..2].to_vec());
}

#[test]
fn upstreams_of_the_sender_and_the_recipient_crash_at_each_step() {
    crash_at_each_step(|cluster, recipient| vec![cluster.sender.upstream, recipient.upstream]);
}

#[test]
fn each_ring_member_crashes_at_each_step() {
    (0..3).for_each(|index| crash_at_each_step(|cluster, _| vec![cluster.ring[index]]));
}

/// Only one backup is reachable, so the payload must go into the log, or wait.
#[test]
fn message_with_too_few_backups_survives_the_replicas_that_have_it() {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, recipient) = (cluster.sender, cluster.add_remote_recipient());
    let failing_hosts = cluster.holders[..COMMIT_COPIES - 1].to_vec();
    cluster.impair_links(LinkRule::impair_outbound(&failing_hosts, LINK, BLOCKED));
    cluster.send_agreed_messages(1, 1000);
    cluster.wait_until_ordered(sender);
    cluster.inject_fault(Fault::PowerLoss(failing_hosts.clone()));
    let outcome = cluster.finish_run();
    outcome.assert_only_affected(&failing_hosts);
    assert_delivery_count(&outcome, sender, recipient, 1);
}

#[test]
fn late_backup_is_bypassed_without_a_change_of_roles() {
    for impairment in [BLOCKED, build_delay(80 * MILLISECOND)] {
        let mut cluster = ReplicaCluster::start_default();
        let (sender, recipient) = (cluster.sender, cluster.add_remote_recipient());
        cluster.impair_links(LinkRule::impair_inbound(&cluster.holders[1..2], LINK, impairment));
        for _ in 0..100 {
            cluster.send_agreed_messages(1, 1000);
            cluster.run_for(10 * MILLISECOND);
        }
        let bypass_count = cluster.get_counters(sender.upstream).backup_bypass_count;
        assert!((1..=10).contains(&bypass_count), "backup_bypass_count = {bypass_count}");
        let outcome = cluster.finish_run();
        assert_stable_roles(&outcome);
        let max_wait = list_waits(&outcome, sender, recipient).into_iter().max().unwrap();
        assert!(max_wait < 40 * MILLISECOND, "a message waited {max_wait:?}");
    }
}

/// Each replica is a recipient's upstream, so every column has pushes.
#[test]
fn silent_backup_delays_no_descriptor_and_causes_no_fetch() {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, silent_host) = (cluster.sender, cluster.holders[1]);
    let hosts = Vec::from_iter(cluster.followers.iter().copied().filter(|&host| host != silent_host));
    let recipients = Vec::from_iter(hosts.iter().map(|&host| cluster.add_recipient(host)));
    let measure_wait = |cluster: &mut ReplicaCluster| {
        cluster.send_agreed_messages(1, 1000);
        let has_position = |cluster: &Cluster| cluster.count_unordered_requests(sender.connection) == 0;
        let wait = cluster.simulation.wait_until("the message has a position", SECOND, has_position);
        cluster.run_for(100 * MILLISECOND);
        wait
    };
    let usual_wait = measure_wait(&mut cluster);
    cluster.block_payloads(&[silent_host]);
    let wait = measure_wait(&mut cluster);
    assert!(wait < usual_wait + 2 * MILLISECOND, "wait = {wait:?}, usual_wait = {usual_wait:?}");
    assert_eq!(cluster.get_counters(sender.upstream).backup_bypass_count, 1);
    assert_eq!(hosts.iter().map(|&host| cluster.get_counters(host).payload_fetch_count).sum::<u64>(), 0);
    let outcome = cluster.finish_run();
    recipients.into_iter().for_each(|recipient| assert_delivery_count(&outcome, sender, recipient, 2));
}

/// Bug 2130. The backup gets the batch after the item, and answers before it counts as late.
#[test]
fn backup_pushes_a_payload_that_it_gets_after_the_position() {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, late_host) = (cluster.sender, cluster.holders[1]);
    let hosts = Vec::from_iter(cluster.followers.iter().copied().filter(|&host| host != late_host));
    let recipients = Vec::from_iter(hosts.iter().map(|&host| cluster.add_recipient(host)));
    cluster.impair_links(LinkRule::impair_inbound(&[late_host], LINK, build_delay(4 * MILLISECOND)));
    cluster.send_agreed_messages(1, 1000);
    cluster.run_for(100 * MILLISECOND);
    assert_eq!(cluster.get_counters(sender.upstream).backup_bypass_count, 0);
    assert_eq!(hosts.iter().map(|&host| cluster.get_counters(host).payload_fetch_count).sum::<u64>(), 0);
    let outcome = cluster.finish_run();
    recipients.into_iter().for_each(|recipient| assert_delivery_count(&outcome, sender, recipient, 1));
}

#[test]
fn upstreams_use_few_fixed_sets_of_holders() {
    let mut cluster = ReplicaCluster::start_default();
    let mut holder_sets = BTreeSet::new();
    for follower in cluster.followers.clone() {
        let sender = cluster.connect_client(follower, "sender");
        let mut holders = cluster.find_holders(sender);
        holders.sort_unstable();
        holder_sets.insert(holders);
    }
    assert_eq!(holder_sets.len(), cluster.followers.len() / COMMIT_COPIES, "holder_sets = {holder_sets:?}");
}

/// The backups in the upstream's own domain answer long before the others.
#[test]
fn payload_survives_a_failure_domain_whose_links_were_slow() {
    let parameters = Parameters { failure_domain_count: 3, ..build_replica_parameters() };
    let mut cluster = ReplicaCluster::start_cluster(Simulation::new(parameters));
    let sender = cluster.sender;
    let domain_hosts = Vec::from_iter((0..24).filter(|host| host % 3 == sender.upstream % 3));
    let is_outside = |host| !domain_hosts.contains(&host);
    let is_served_outside = |&leaf: &HostIndex| is_outside(cluster.simulation.cluster.get_upstream(leaf).unwrap());
    let leaf = cluster.leaves.iter().copied().filter(|&leaf| is_outside(leaf)).find(is_served_outside).unwrap();
    let recipient = cluster.add_recipient(leaf);
    cluster.impair_links(LinkRule::impair_outbound(&domain_hosts, LINK, build_delay(2 * SECOND)));
    cluster.send_agreed_messages(1, 1000);
    cluster.wait_until_ordered(sender);
    cluster.inject_fault(Fault::PowerLoss(domain_hosts.clone()));
    let outcome = cluster.finish_without_healing();
    outcome.assert_only_affected(&domain_hosts);
    assert_delivery_count(&outcome, sender, recipient, 1);
}

/// Bug 2001. Likewise without labels: the zone has 5 of the 12 replicas, which are consecutive in address order.
#[test]
fn payload_survives_an_unlabeled_zone_whose_links_were_slow() {
    let mut cluster = ReplicaCluster::start_default();
    let sender = cluster.sender;
    let mut replicas = [&cluster.ring[..], &cluster.followers].concat();
    replicas.sort_unstable();
    let zone = replicas.windows(5).find(|zone| zone.contains(&sender.upstream)).unwrap();
    let failed_hosts = [zone, &[sender.host]].concat();
    let other_hosts = Vec::from_iter((0..24).filter(|host| !failed_hosts.contains(host)));
    let is_served_outside = |leaf: &HostIndex| !zone.contains(&cluster.simulation.cluster.get_upstream(*leaf).unwrap());
    let leaf = cluster.leaves.iter().copied().rfind(is_served_outside).unwrap();
    let recipient = cluster.add_recipient(leaf);
    let rule = LinkRule::impair_outbound(zone, LINK, build_delay(2 * SECOND));
    cluster.impair_links(LinkRule { destinations: HostSet::Only(other_hosts), ..rule });
    cluster.send_agreed_messages(1, 1000);
    cluster.wait_until_ordered(sender);
    cluster.inject_fault(Fault::PowerLoss(failed_hosts.clone()));
    let outcome = cluster.finish_without_healing();
    outcome.assert_only_affected(&failed_hosts);
    assert_delivery_count(&outcome, sender, recipient, 1);
}

/// The late backup of the first message must not let the sender's leave pass that message.
#[test]
fn inline_request_does_not_overtake_a_message_that_awaits_its_backups() {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, recipient) = (cluster.sender, cluster.add_remote_recipient());
    cluster.impair_links(LinkRule::impair_outbound(&[sender.upstream], LINK, build_delay(20 * MILLISECOND)));
    cluster.send_agreed_messages(1, 1000);
    cluster.run_for(5 * MILLISECOND);
    cluster.simulation.cluster.join_group(sender.connection, "other");
    cluster.run_for(5 * MILLISECOND);
    cluster.send_message(Service::Safe, 1000);
    let wait = cluster.wait_until_ordered(sender);
    assert!(wait < 100 * MILLISECOND, "the requests waited {wait:?}");
    let outcome = cluster.finish_run();
    assert_stable_roles(&outcome);
    assert_delivery_count(&outcome, sender, recipient, 2);
}

/// The paused recipient's messages outlive the upstream and the other backup, so a third replica must hold them.
#[test]
fn full_holder_is_not_counted_as_a_backup() {
    let full_host = ReplicaCluster::start_default().holders[2];
    let mut simulation = Simulation::new(build_replica_parameters());
    simulation.cluster.get_config_mut(full_host).tuning.retention_bytes = 50_000;
    let mut cluster = ReplicaCluster::start_cluster(simulation);
    assert_eq!(cluster.holders[2], full_host);
    // The first remote leaf's upstream, whose payloads are blocked below, would be the first substitute.
    let (sender, recipient) = (cluster.sender, cluster.add_recipient(*cluster.list_remote_leaves().last().unwrap()));
    let pause = cluster.inject_fault(Fault::Pause(vec![recipient.host]));
    cluster.run_for(SUSPENSION_TIME);
    let payload_loss = cluster.block_payloads(&[recipient.upstream]);
    // The descriptors wait for the ring, so their payloads stay unordered.
    let ring_delay = LinkRule::impair_outbound(&[sender.upstream], Filter::Kind("FeedUp"), BLOCKED);
    let ring_delay = cluster.impair_links(ring_delay);
    cluster.send_agreed_messages(40, 10_000);
    cluster.run_for(40 * MILLISECOND);
    let stored_count = cluster.get_counters(full_host).stored_payload_count;
    assert!((1..=6).contains(&stored_count), "the full holder has stored_payload_count = {stored_count}");
    // The messages are also delivered if `full_host` acknowledges refused payloads, so count the substitute copies.
    let spare_hosts = cluster.followers.iter().filter(|host| !cluster.holders.contains(host));
    let spare_counts = Vec::from_iter(spare_hosts.map(|&host| cluster.get_counters(host).stored_payload_count));
    assert!(stored_count + spare_counts.iter().sum::<u64>() >= 40, "spare_counts = {spare_counts:?}");
    // The ordered payloads exceed the limit of `full_host` too, and it would request the recipient's removal.
    let request_loss = cluster.impair_links(LinkRule::impair_outbound(&[full_host], Filter::Kind("FeedUp"), BLOCKED));
    cluster.heal_fault(ring_delay);
    cluster.wait_until_ordered(sender);
    let failing_hosts = cluster.holders[..2].to_vec();
    cluster.inject_fault(Fault::PowerLoss(failing_hosts.clone()));
    cluster.run_for(SUSPENSION_TIME);
    [pause, payload_loss, request_loss].into_iter().for_each(|fault| cluster.heal_fault(fault));
    let outcome = cluster.finish_without_healing();
    assert_eq!(Vec::from_iter(outcome.list_disconnected_hosts()), []);
    assert_delivery_count(&outcome, sender, recipient, 40);
}

/// Without a recipient there is no extra replica, whose copies would hide the missing ones.
#[test]
fn payload_that_a_full_holder_refuses_still_has_commit_copies_copies() {
    let full_host = ReplicaCluster::start_default().holders[2];
    let mut simulation = Simulation::new(build_replica_parameters());
    simulation.cluster.get_config_mut(full_host).tuning.retention_bytes = 50_000;
    let mut cluster = ReplicaCluster::start_cluster(simulation);
    cluster.impair_links(LinkRule::impair_outbound(&[cluster.sender.upstream], Filter::Kind("FeedUp"), BLOCKED));
    cluster.send_agreed_messages(40, 10_000);
    cluster.run_for(40 * MILLISECOND);
    // The intake's window limits how many payloads the upstream has taken.
    let count_payloads = |host| cluster.get_counters(host).stored_payload_count;
    let (payload_count, full_count) = (count_payloads(cluster.sender.upstream), count_payloads(full_host));
    assert!(payload_count >= 20 && full_count < 10, "payload_count = {payload_count}, full_count = {full_count}");
    let copy_count: u64 = cluster.followers.iter().copied().map(count_payloads).sum();
    assert!(copy_count >= payload_count * COMMIT_COPIES as u64, "{copy_count} copies of {payload_count} payloads");
    cluster.finish_run();
}

/// The backups are full after the first message, which waits for the ring.
#[test]
fn large_message_that_the_backups_refuse_does_not_wait_for_timeouts() {
    let mut parameters = build_replica_parameters();
    parameters.tuning.retention_bytes = 50_000;
    let mut cluster = ReplicaCluster::start_cluster(Simulation::new(parameters));
    let (sender, recipient) = (cluster.sender, cluster.add_remote_recipient());
    let ring_delay = cluster.impair_links(LinkRule::impair_all(Filter::Kind("Token"), BLOCKED));
    cluster.send_agreed_messages(1, 60_000);
    cluster.send_agreed_messages(1, MAX_PAYLOAD_BYTES);
    cluster.run_for(30 * MILLISECOND);
    cluster.heal_fault(ring_delay);
    let outcome = cluster.finish_run();
    let waits = list_waits(&outcome, sender, recipient);
    assert!(waits.len() == 2 && waits.iter().all(|&wait| wait < 300 * MILLISECOND), "waits = {waits:?}");
}

#[test]
fn full_holder_answers_fetches() {
    let full_host = ReplicaCluster::start_default().holders[2];
    let mut simulation = Simulation::new(build_replica_parameters());
    simulation.cluster.get_config_mut(full_host).tuning.retention_bytes = 50_000;
    let mut cluster = ReplicaCluster::start_cluster(simulation);
    let (sender, recipient) = (cluster.sender, cluster.add_remote_recipient());
    let payload_loss = cluster.block_payloads(&[recipient.upstream]);
    cluster.send_agreed_messages(1, 1000);
    cluster.wait_until_ordered(sender);
    // These include an extra replica, which could answer instead.
    let mut failing_hosts = cluster.simulation.cluster.list_payload_hosts();
    failing_hosts.retain(|&host| host != full_host);
    // The upstream fails with descriptors that no ring member has, whose payloads fill the holder.
    cluster.impair_links(LinkRule::impair_outbound(&[sender.upstream], Filter::Kind("FeedUp"), BLOCKED));
    cluster.send_agreed_messages(10, 10_000);
    cluster.run_for(10 * MILLISECOND);
    assert!(cluster.get_counters(full_host).retained_bytes >= 50_000);
    cluster.inject_fault(Fault::PowerLoss(failing_hosts));
    cluster.inject_fault(Fault::Pause(vec![sender.host]));
    cluster.heal_fault(payload_loss);
    cluster.run_for(SECOND);
    assert_eq!(cluster.simulation.cluster.get_status(recipient.host).state, State::Active);
    let outcome = cluster.finish_run();
    assert_delivery_count(&outcome, sender, recipient, 11);
    assert!(list_waits(&outcome, sender, recipient).into_iter().min().unwrap() < SECOND);
}

/// One copy takes 0.5 s on such a link, which is slightly slower than 20 Mbit/s.
#[test]
fn largest_message_crosses_slow_links() {
    let capacity = LinkCapacity { bytes_per_microsecond: 2, transmit_queue_bytes: 128 << 10 };
    for case_index in 0..4 {
        let mut cluster = ReplicaCluster::start_default();
        let (sender, recipient) = (cluster.sender, cluster.add_remote_recipient());
        let slow_hosts = [vec![sender.host], vec![sender.upstream], vec![recipient.upstream], Vec::from_iter(0..24)];
        cluster.inject_fault(Fault::SlowLink(slow_hosts[case_index].clone(), capacity));
        cluster.send_agreed_messages(1, MAX_PAYLOAD_BYTES);
        cluster.run_for(9 * SECOND);
        let outcome = cluster.finish_run();
        outcome.assert_no_disconnect();
        let waits = list_waits(&outcome, sender, recipient);
        assert!(waits[0] < 6 * SECOND, "waits = {waits:?} with slow links on {:?}", slow_hosts[case_index]);
    }
}

/// Each batch is first sent to backups that never answer. That wait must not count as the delay of an acknowledgement,
/// from which the next wait derives.
#[test]
fn repeated_bypasses_do_not_lengthen_the_wait_for_a_backup() {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, recipient) = (cluster.sender, cluster.add_remote_recipient());
    let is_blocked = |host: &HostIndex| ![sender.upstream, recipient.upstream].contains(host);
    let mut blocked_hosts = Vec::from_iter(cluster.followers.iter().copied().filter(is_blocked));
    blocked_hosts.retain(|&host| host != *cluster.followers.iter().rfind(|host| is_blocked(host)).unwrap());
    cluster.block_payloads(&blocked_hosts);
    for _ in 0..30 {
        cluster.send_agreed_messages(1, 1000);
        let wait = cluster.wait_until_ordered(sender);
        assert!(wait < 500 * MILLISECOND, "a message waited {wait:?}");
        // After this time, the upstream no longer avoids those backups.
        cluster.run_for(400 * MILLISECOND);
    }
    assert_delivery_count(&cluster.finish_run(), sender, recipient, 30);
}
