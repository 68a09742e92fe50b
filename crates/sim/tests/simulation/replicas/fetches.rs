//! A payload that no push has brought is fetched, only the streams that need it wait, and every payload is freed.

use ordercast_core::status::State;
use ordercast_sim::{Fault, Filter, LinkCapacity, LinkRule, Trigger, WorkloadParameters};
use ordercast_wire::limits::MAX_PAYLOAD_BYTES;
use ordercast_wire::request::Service;

use super::setup::{
    COMMIT_COPIES, GROUP, LINK, REPLICA_COUNT, ReplicaCluster, SUSPENSION_TIME, assert_delivery_count,
    assert_stable_roles, build_delay, list_waits,
};
use crate::support::{BLOCKED, MILLISECOND, SECOND};

#[test]
fn pushes_make_fetches_unnecessary_and_every_payload_is_freed() {
    let mut cluster = ReplicaCluster::start_default();
    cluster
        .simulation
        .start_workload(WorkloadParameters { large_payload_probability: 0.002, ..WorkloadParameters::new(48) });
    cluster.run_for(SECOND);
    assert!(!cluster.simulation.cluster.list_payload_hosts().is_empty());
    assert_eq!((0..24).map(|host| cluster.get_counters(host).payload_fetch_count).sum::<u64>(), 0);
    // The drain requires that no replica stores a payload.
    assert_stable_roles(&cluster.finish_run());
}

/// Exactly one of the holders pushes to the recipient's upstream.
#[test]
fn late_or_lost_push_is_replaced_by_a_fetch() {
    for impairment in [BLOCKED, build_delay(300 * MILLISECOND)] {
        let mut fetch_counts = Vec::new();
        for holder_index in 0..COMMIT_COPIES {
            let mut cluster = ReplicaCluster::start_default();
            let (sender, recipient) = (cluster.sender, cluster.add_remote_recipient());
            let rule = LinkRule::impair_pair(cluster.holders[holder_index], recipient.upstream, LINK, impairment);
            let fault = cluster.impair_links(rule);
            cluster.send_agreed_messages(20, 1000);
            cluster.run_for(SECOND);
            fetch_counts.push(cluster.get_counters(recipient.upstream).payload_fetch_count);
            // The pushes now arrive after their items have been freed.
            cluster.heal_fault(fault);
            cluster.run_for(SECOND);
            assert_eq!(cluster.simulation.cluster.list_payload_hosts(), []);
            let outcome = cluster.finish_run();
            assert_stable_roles(&outcome);
            let waits = list_waits(&outcome, sender, recipient);
            assert!(waits.len() == 20 && waits.iter().all(|&wait| wait < 100 * MILLISECOND), "waits = {waits:?}");
        }
        assert_eq!(fetch_counts.iter().filter(|&&count| count >= 20).count(), 1, "fetch_counts = {fetch_counts:?}");
    }
}

/// The join is ordered after the upstream has chosen the recipients of its push, and before the message.
#[test]
fn recipient_that_joins_after_the_push_gets_the_message_without_a_fetch() {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, recipient) = (cluster.sender, cluster.connect_client(cluster.list_remote_leaves()[0], "recipient"));
    cluster.impair_links(LinkRule::impair_inbound(&[sender.upstream], LINK, build_delay(30 * MILLISECOND)));
    cluster.send_agreed_messages(1, 1000);
    cluster.run_for(2 * MILLISECOND);
    cluster.simulation.cluster.join_group(recipient.connection, GROUP);
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_counters(recipient.upstream).payload_fetch_count, 0);
    assert_delivery_count(&cluster.finish_run(), sender, recipient, 1);
}

#[test]
fn missing_payload_delays_only_the_streams_that_need_it() {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, recipient) = (cluster.sender, cluster.add_remote_recipient());
    let other_client = cluster.connect_client(recipient.upstream, "other");
    let payload_loss = cluster.block_payloads(&[recipient.upstream]);
    cluster.send_agreed_messages(1, 1000);
    cluster.wait_until_ordered(sender);
    cluster.simulation.cluster.join_group(other_client.connection, "other");
    let wait = cluster.wait_until_ordered(other_client);
    assert!(wait < 20 * MILLISECOND, "a join on the recipient's upstream waited {wait:?}");
    cluster.heal_fault(payload_loss);
    let outcome = cluster.finish_run();
    assert_stable_roles(&outcome);
    assert_delivery_count(&outcome, sender, recipient, 1);
}

/// Requires that the sender's last `expected_count` requests have no position, and that all others are confirmed.
#[track_caller]
fn assert_pending_count(cluster: &ReplicaCluster, expected_count: usize) {
    let (sender, cluster) = (cluster.sender.connection, &cluster.simulation.cluster);
    assert_eq!([cluster.count_unordered_requests(sender), cluster.get_unconfirmed_count(sender)], [expected_count; 2]);
}

/// The recipient's stream has no unacknowledged data meanwhile, like an idle one.
#[test]
fn stream_that_awaits_a_payload_acknowledges_no_later_item() {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, recipient) = (cluster.sender, cluster.add_remote_recipient());
    let payload_loss = cluster.block_payloads(&[recipient.upstream]);
    cluster.send_agreed_messages(1, 1000);
    cluster.send_message(Service::Safe, 1000);
    cluster.run_for(300 * MILLISECOND);
    assert_pending_count(&cluster, 1);
    // An extra replica has it instead of the recipient's upstream.
    assert_eq!(cluster.simulation.cluster.list_payload_hosts().len(), cluster.holders.len() + 1);
    cluster.heal_fault(payload_loss);
    let outcome = cluster.finish_run();
    assert_stable_roles(&outcome);
    assert_delivery_count(&outcome, sender, recipient, 2);
}

/// The upstream's feed works, so only the wait for the payload shows its fault.
#[test]
fn leaf_whose_upstream_cannot_fetch_moves_to_another() {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, recipient) = (cluster.sender, cluster.add_remote_recipient());
    cluster.block_payloads(&[recipient.upstream]);
    cluster.send_agreed_messages(5, 1000);
    cluster.run_for(12 * SECOND);
    let outcome = cluster.finish_run();
    outcome.assert_no_disconnect();
    let waits = list_waits(&outcome, sender, recipient);
    assert!(waits.len() == 5 && waits.iter().all(|&wait| wait < 3 * SECOND), "waits = {waits:?}");
}

/// The payload is in the log's future for much longer than any timer of its holders.
#[test]
fn holders_keep_a_payload_whose_descriptor_waits_behind_a_safe_message() {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, recipient) = (cluster.sender, cluster.add_remote_recipient());
    let payload_loss = cluster.block_payloads(&[recipient.upstream]);
    cluster.send_agreed_messages(1, 1000);
    cluster.send_message(Service::Safe, 1000);
    cluster.send_agreed_messages(1, 1000);
    cluster.run_for(300 * MILLISECOND);
    assert_pending_count(&cluster, 2);
    assert!(cluster.holders.iter().all(|&holder| cluster.get_counters(holder).stored_payload_count == 2));
    cluster.heal_fault(payload_loss);
    assert_delivery_count(&cluster.finish_run(), sender, recipient, 3);
}

#[test]
fn unordered_payloads_are_kept_until_their_origin_is_removed() {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, recipient) = (cluster.sender, cluster.add_remote_recipient());
    let feed_loss =
        cluster.impair_links(LinkRule::impair_outbound(&[sender.upstream], Filter::Kind("FeedUp"), BLOCKED));
    cluster.send_agreed_messages(3, 1000);
    cluster.run_for(10 * MILLISECOND);
    cluster.inject_fault(Fault::PowerLoss(vec![sender.host, sender.upstream]));
    cluster.heal_fault(feed_loss);
    cluster.run_for(8 * SECOND);
    assert!(cluster.holders[1..].iter().all(|&holder| cluster.get_counters(holder).stored_payload_count == 3));
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.simulation.cluster.list_payload_hosts(), []);
    assert_delivery_count(&cluster.finish_run(), sender, recipient, 0);
}

/// The backups get the payload before the log that admits its origin.
#[test]
fn backups_keep_the_payload_of_an_origin_that_they_do_not_know_yet() {
    let mut cluster = ReplicaCluster::start_default();
    let (host, recipient) = (cluster.sender.host, cluster.add_remote_recipient());
    let crash = cluster.inject_fault(Fault::Crash(vec![host]));
    cluster.run_for(11 * SECOND);
    let backups = cluster.holders[1..].to_vec();
    cluster.impair_links(LinkRule::impair_inbound(&backups, Filter::Kind("FeedDown"), build_delay(80 * MILLISECOND)));
    cluster.run_for(SECOND);
    cluster.heal_fault(crash);
    cluster.sender = cluster.connect_client(host, "sender");
    cluster.send_agreed_messages(1, 1000);
    cluster.block_payloads(&[recipient.upstream]);
    cluster.wait_until_ordered(cluster.sender);
    assert_eq!(cluster.simulation.cluster.get_upstream(host), Some(cluster.holders[0]));
    cluster.run_for(100 * MILLISECOND);
    assert!(backups.iter().all(|&backup| cluster.get_counters(backup).stored_payload_count == 1));
    let sender = cluster.sender;
    assert_delivery_count(&cluster.finish_run(), sender, recipient, 1);
}

/// The restarted daemon is a leaf, which ignores the unacknowledged data of its earlier process.
#[test]
fn link_to_a_restarted_replica_is_closed() {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, backup) = (cluster.sender, cluster.holders[1]);
    cluster.simulation.cluster.get_config_mut(backup).tuning.is_leaf_only = true;
    let crash = cluster.inject_fault(Fault::PowerLoss(vec![backup]));
    cluster.send_agreed_messages(1, 1000);
    cluster.wait_until_ordered(sender);
    cluster.run_for(SUSPENSION_TIME);
    cluster.heal_fault(crash);
    cluster.simulation.wait_until_replicated(REPLICA_COUNT);
    cluster.run_for(SECOND);
    let trigger = Trigger::Datagram("Link");
    assert_eq!(cluster.simulation.run_until_trigger(trigger, 5 * SECOND), None, "an idle cluster sent a Link datagram");
    cluster.finish_run();
}

/// The fetch takes longer than a stream may wait without a suspension. Each move of the leaf would start another one.
#[test]
fn leaf_stays_with_an_upstream_whose_fetch_is_only_slow() {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, recipient) = (cluster.sender, cluster.add_remote_recipient());
    let payload_loss = cluster.block_payloads(&[recipient.upstream]);
    cluster.send_agreed_messages(1, MAX_PAYLOAD_BYTES);
    cluster.wait_until_ordered(sender);
    let capacity = LinkCapacity { bytes_per_microsecond: 2, transmit_queue_bytes: 128 << 10 };
    cluster.inject_fault(Fault::SlowLink(cluster.holders.clone(), capacity));
    cluster.heal_fault(payload_loss);
    let position = cluster.simulation.cluster.get_status(recipient.host).position;
    cluster.simulation.wait_until("the leaf has the message", 2 * SECOND, |cluster| {
        cluster.get_status(recipient.host).position > position
    });
    let fetch_counts = Vec::from_iter((0..24).map(|host| cluster.get_counters(host).payload_fetch_count));
    let fetch_count = fetch_counts[recipient.upstream];
    assert!(fetch_count == 1 && fetch_counts.iter().sum::<u64>() <= 2, "fetch_counts = {fetch_counts:?}");
    assert_delivery_count(&cluster.finish_run(), sender, recipient, 1);
}

/// The recipient's stream holds back the release, so each admission repeats the safe payload.
#[test]
fn admissions_do_not_multiply_the_retained_bytes_of_a_safe_message() {
    let mut cluster = ReplicaCluster::start_default();
    let (sender, recipient) = (cluster.sender, cluster.add_remote_recipient());
    let hosts = Vec::from_iter(cluster.leaves[1..].iter().copied().filter(|&leaf| leaf != recipient.host).take(5));
    let crash = cluster.inject_fault(Fault::Crash(hosts.clone()));
    cluster.run_for(SUSPENSION_TIME);
    cluster.block_payloads(&[recipient.upstream]);
    cluster.send_agreed_messages(1, 1000);
    cluster.send_message(Service::Safe, MAX_PAYLOAD_BYTES);
    cluster.run_for(50 * MILLISECOND);
    cluster.heal_fault(crash);
    cluster.run_for(300 * MILLISECOND);
    assert!(hosts.iter().all(|&host| cluster.simulation.cluster.get_status(host).state == State::Active));
    assert_pending_count(&cluster, 1);
    let retained_bytes = cluster.get_counters(cluster.ring[0]).retained_bytes as usize;
    assert!((MAX_PAYLOAD_BYTES..2 * MAX_PAYLOAD_BYTES).contains(&retained_bytes), "retained_bytes = {retained_bytes}");
    assert_delivery_count(&cluster.finish_run(), sender, recipient, 2);
}

/// Such a link would request the data before that datagram indefinitely, or count the datagram as malformed.
#[test]
fn late_datagram_of_a_removed_replica_opens_no_link() {
    // Exactly one of the holders pushes to the recipient's upstream.
    // After an earlier message, the late datagrams acknowledge data that a new link has not sent, which also discards them.
    for (holder_index, earlier_count) in (0..COMMIT_COPIES).flat_map(|index| [(index, 0), (index, 1)]) {
        let mut cluster = ReplicaCluster::start_default();
        let (holder, recipient) = (cluster.holders[holder_index], cluster.add_remote_recipient());
        cluster.send_agreed_messages(earlier_count, 5000);
        cluster.run_for(100 * MILLISECOND);
        cluster.impair_links(LinkRule::impair_pair(holder, recipient.upstream, LINK, build_delay(12 * SECOND)));
        cluster.send_agreed_messages(50, 5000);
        cluster.wait_until_ordered(cluster.sender);
        cluster.inject_fault(Fault::Crash(vec![holder]));
        cluster.run_for(13 * SECOND);
        let hosts = cluster.simulation.run_until_trigger(Trigger::Datagram("Link"), 5 * SECOND);
        assert_eq!(hosts, None, "an idle cluster sent a Link datagram");
        cluster.finish_run();
    }
}
