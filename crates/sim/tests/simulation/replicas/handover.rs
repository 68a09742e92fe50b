//! Stops, retirements and replacements of holders. The sender's daemon crashes first, so that only replicas have copies.

use ordercast_core::Node;
use ordercast_core::status::Role;
use ordercast_sim::{Cluster, Fault, FaultId, Filter, HostIndex, LinkCapacity, LinkRule, Simulation};
use ordercast_wire::request::Service;

use super::setup::{
    Client, LINK, REPLICA_COUNT, ReplicaCluster, SUSPENSION_TIME, assert_delivery_count, build_delay,
    build_replica_parameters,
};
use crate::support::{BLOCKED, MILLISECOND, SECOND};

/// The hosts of the failure domain `a`, which are a minority.
const DOMAIN_HOSTS: std::ops::Range<HostIndex> = 0..10;

/// Ordered messages for a paused leaf.
struct Backlog {
    cluster: ReplicaCluster,
    recipient: Client,
    pause: FaultId,
    message_count: usize,
    /// The replicas that have their payloads.
    payload_hosts: Vec<HostIndex>,
}

impl Backlog {
    fn order_messages(mut cluster: ReplicaCluster, message_count: usize) -> Self {
        let recipient = cluster.add_recipient(*cluster.leaves.last().unwrap());
        let pause = cluster.inject_fault(Fault::Pause(vec![recipient.host]));
        cluster.run_for(SUSPENSION_TIME);
        for _ in 0..message_count {
            cluster.send_agreed_messages(1, 16_000);
            cluster.run_for(MILLISECOND);
        }
        cluster.wait_until_ordered(cluster.sender);
        cluster.run_for(100 * MILLISECOND);
        cluster.inject_fault(Fault::PowerLoss(vec![cluster.sender.host]));
        let payload_hosts = cluster.simulation.cluster.list_payload_hosts();
        assert!(!payload_hosts.is_empty(), "the payloads are in the log");
        Self { cluster, recipient, pause, message_count, payload_hosts }
    }

    fn wait_until_exited(&mut self, hosts: &[HostIndex]) -> std::time::Duration {
        self.wait_until_exited_within(hosts, 30 * SECOND)
    }

    fn wait_until_exited_within(&mut self, hosts: &[HostIndex], timeout: std::time::Duration) -> std::time::Duration {
        let has_exited = |cluster: &Cluster| hosts.iter().all(|&host| cluster.get_node(host).is_none());
        self.cluster.simulation.wait_until("the hosts have exited", timeout, has_exited)
    }

    /// Asserts that all of `hosts` run, and that each holder waits for the handover. A majority also waits for the
    /// recipient's acknowledgement of the stop, so the delivery alone does not show that.
    #[track_caller]
    fn list_handover_progress(&self, hosts: &[HostIndex]) -> Vec<u64> {
        let cluster = &self.cluster.simulation.cluster;
        let running_hosts = cluster.list_running_hosts();
        assert!(hosts.iter().all(|host| running_hosts.contains(host)), "only {running_hosts:?} of {hosts:?} run");
        Vec::from_iter(self.cluster.holders.iter().map(|&host| {
            let progress = cluster.get_node(host).and_then(Node::get_handover_progress);
            progress.unwrap_or_else(|| panic!("d{host} does not wait for the handover"))
        }))
    }

    /// Starts `hosts` once `stop` has ended all of them, and asserts the delivery.
    #[track_caller]
    fn restart_after_exit(mut self, hosts: &[HostIndex], stop: FaultId) {
        self.wait_until_exited(hosts);
        self.cluster.heal_fault(stop);
        self.assert_delivery();
    }

    /// Asserts that other replicas have the payloads after 5 s. A majority's stop waits for the recipient, so the former
    /// holders crash before that resumes.
    #[track_caller]
    fn assert_delivery_from_new_holders(mut self, hosts: &[HostIndex], stop: FaultId) {
        self.cluster.run_for(5 * SECOND);
        let holders = self.cluster.simulation.cluster.list_payload_hosts();
        assert!(holders.iter().any(|host| !hosts.contains(host)), "only stopping hosts have payloads: {holders:?}");
        self.cluster.inject_fault(Fault::PowerLoss(self.payload_hosts.clone()));
        self.cluster.heal_fault(self.pause);
        self.restart_after_exit(hosts, stop);
    }

    #[track_caller]
    fn assert_delivery(mut self) {
        let sender = self.cluster.sender;
        self.cluster.heal_fault(self.pause);
        let outcome = self.cluster.finish_without_healing();
        assert_delivery_count(&outcome, sender, self.recipient, self.message_count);
    }
}

/// The holders need over 10 s to send 20 MB to each of the new ones.
#[test]
fn stop_lasts_while_the_copying_advances() {
    let mut backlog = Backlog::order_messages(ReplicaCluster::start_default(), 1250);
    let hosts = backlog.payload_hosts.clone();
    let capacity = LinkCapacity { bytes_per_microsecond: 5, transmit_queue_bytes: 256 << 10 };
    backlog.cluster.inject_fault(Fault::SlowLink(hosts.clone(), capacity));
    backlog.cluster.inject_fault(Fault::Stop(hosts.clone()));
    backlog.cluster.run_for(3 * SECOND);
    backlog.cluster.heal_fault(backlog.pause);
    backlog.wait_until_exited(&hosts);
    backlog.assert_delivery();
}

#[test]
fn stop_ends_once_the_new_holders_have_confirmed() {
    let mut backlog = Backlog::order_messages(ReplicaCluster::start_default(), 20);
    let hosts = backlog.payload_hosts.clone();
    backlog.cluster.inject_fault(Fault::Stop(hosts.clone()));
    let wait = backlog.wait_until_exited(&hosts);
    assert!(wait < 1500 * MILLISECOND, "wait = {wait:?}");
    backlog.assert_delivery();
}

/// The recipient's own wait for the payloads keeps it admitted for longer than `removal_timeout`.
#[test]
fn stop_ends_after_removal_timeout_without_progress() {
    let mut backlog = Backlog::order_messages(ReplicaCluster::start_default(), 20);
    let hosts = backlog.payload_hosts.clone();
    let others = Vec::from_iter((0..24).filter(|host| !hosts.contains(host)));
    backlog.cluster.impair_links(LinkRule::impair_inbound(&others, LINK, BLOCKED));
    backlog.cluster.inject_fault(Fault::Stop(hosts.clone()));
    backlog.cluster.run_for(SECOND);
    backlog.cluster.heal_fault(backlog.pause);
    let wait = SECOND + backlog.wait_until_exited(&hosts);
    assert!((10 * SECOND..13 * SECOND).contains(&wait), "wait = {wait:?}");
}

/// Crashes a follower whose backups have a payload of its client, and stops those backups 0.5 s later.
/// With `is_descriptor_lost`, that message has no position at the crash.
fn assert_backups_stop_within_3_s(is_descriptor_lost: bool) {
    let mut cluster = ReplicaCluster::start_default();
    cluster.sender = cluster.connect_client(cluster.holders[0], "follower_sender");
    let (follower, backups) = (cluster.sender.host, cluster.find_holders(cluster.sender).split_off(1));
    if is_descriptor_lost {
        cluster.impair_links(LinkRule::impair_outbound(&[follower], Filter::Kind("FeedUp"), BLOCKED));
    }
    cluster.send_agreed_messages(1, 1000);
    cluster.run_for(20 * MILLISECOND);
    assert_eq!(cluster.simulation.cluster.is_flushed(cluster.sender.connection), !is_descriptor_lost);
    cluster.inject_fault(Fault::PowerLoss(vec![follower]));
    cluster.run_for(500 * MILLISECOND);
    cluster.inject_fault(Fault::Stop(backups.clone()));
    let has_exited = |cluster: &Cluster| backups.iter().all(|&host| cluster.get_node(host).is_none());
    let stop_duration = cluster.simulation.wait_until("the backups have exited", 13 * SECOND, has_exited);
    cluster.finish_run();
    assert!(stop_duration < 3 * SECOND, "stop_duration = {stop_duration:?} exceeds 3 s");
}

#[test]
fn stop_does_not_wait_for_a_crashed_follower_whose_messages_are_ordered() {
    assert_backups_stop_within_3_s(false);
}

/// Bug 1305. The log can order the message until its origin is removed.
#[test]
#[should_panic(expected = "exceeds 3 s")]
fn stop_does_not_wait_for_a_crashed_follower_with_an_unordered_message() {
    assert_backups_stop_within_3_s(true);
}

#[test]
fn stop_of_all_followers_hands_the_payloads_over() {
    let mut backlog = Backlog::order_messages(ReplicaCluster::start_default(), 20);
    let followers = backlog.cluster.followers.clone();
    backlog.cluster.inject_fault(Fault::Stop(followers.clone()));
    backlog.wait_until_exited(&followers);
    backlog.assert_delivery();
}

fn restart_majority(includes_ring: bool) {
    let backlog = Backlog::order_messages(ReplicaCluster::start_default(), 1250);
    let ReplicaCluster { ring, followers, leaves, .. } = &backlog.cluster;
    let hosts = [&followers[..], &leaves[1..3], if includes_ring { &ring[..] } else { &leaves[3..6] }].concat();
    restart_together(backlog, hosts);
}

/// Stops `hosts`, and starts them once all have exited. The copying takes longer than a majority's stop otherwise does.
fn restart_together(mut backlog: Backlog, hosts: Vec<HostIndex>) {
    let capacity = LinkCapacity { bytes_per_microsecond: 5, transmit_queue_bytes: 256 << 10 };
    backlog.cluster.inject_fault(Fault::SlowLink(backlog.payload_hosts.clone(), capacity));
    let stop = backlog.cluster.inject_fault(Fault::Stop(hosts.clone()));
    backlog.cluster.run_for(SECOND);
    backlog.list_handover_progress(&hosts);
    backlog.cluster.run_for(2 * SECOND);
    backlog.cluster.heal_fault(backlog.pause);
    backlog.restart_after_exit(&hosts, stop);
}

#[test]
fn restart_of_a_majority_hands_the_payloads_over() {
    restart_majority(false);
}

#[test]
fn restart_of_a_majority_with_every_replica_hands_the_payloads_over() {
    restart_majority(true);
}

#[test]
fn replicas_without_payloads_keep_the_quorum_for_the_handover_of_a_majority() {
    let mut parameters = build_replica_parameters();
    parameters.tuning.replica_count = Some(20);
    let backlog = Backlog::order_messages(ReplicaCluster::start_cluster(Simulation::new(parameters)), 600);
    let hosts = [&backlog.cluster.followers[..], &backlog.cluster.ring[..]].concat();
    restart_together(backlog, hosts);
}

/// The hosts from index `eligible_count` on are `leaf_only`.
fn start_with_leaf_only_hosts(eligible_count: usize) -> ReplicaCluster {
    let mut simulation = Simulation::new(build_replica_parameters());
    (eligible_count..24).for_each(|host| simulation.cluster.get_config_mut(host).tuning.is_leaf_only = true);
    ReplicaCluster::start_cluster(simulation)
}

/// Delays the datagrams to one follower without payloads, as the copying does behind a slow downlink. Returns that
/// follower, and a majority that includes every other eligible host.
fn delay_remaining_follower(backlog: &mut Backlog) -> (HostIndex, Vec<HostIndex>) {
    let ReplicaCluster { followers, leaves, .. } = &backlog.cluster;
    let follower = *followers.iter().rfind(|host| !backlog.payload_hosts.contains(host)).unwrap();
    let hosts = Vec::from_iter((0..REPLICA_COUNT).filter(|&host| host != follower).chain(leaves[1..4].to_vec()));
    backlog.cluster.impair_links(LinkRule::impair_inbound(&[follower], Filter::All, build_delay(8 * MILLISECOND)));
    (follower, hosts)
}

/// Causes the traffic that the replicas' scores need, for at most 2 s. Returns whether `follower` has become a leaf.
fn run_until_demoted(cluster: &mut ReplicaCluster, follower: HostIndex) -> bool {
    let client = cluster.connect_client(cluster.leaves[4], "traffic");
    (0..400).any(|_| {
        assert!(cluster.simulation.cluster.send_message(client.connection, Service::Agreed, &["empty"], 100));
        cluster.run_for(5 * MILLISECOND);
        cluster.simulation.cluster.list_hosts_with_role(Role::Leaf).contains(&follower)
    })
}

#[test]
fn last_holder_is_not_demoted_as_slow() {
    let mut backlog = Backlog::order_messages(start_with_leaf_only_hosts(REPLICA_COUNT), 200);
    let (follower, hosts) = delay_remaining_follower(&mut backlog);
    let stop = backlog.cluster.inject_fault(Fault::Stop(hosts.clone()));
    assert!(!run_until_demoted(&mut backlog.cluster, follower), "d{follower} was demoted");
    backlog.assert_delivery_from_new_holders(&hosts, stop);
}

#[test]
fn backoff_leaves_no_handover_without_a_holder() {
    let mut backlog = Backlog::order_messages(start_with_leaf_only_hosts(REPLICA_COUNT), 200);
    let (follower, hosts) = delay_remaining_follower(&mut backlog);
    assert!(run_until_demoted(&mut backlog.cluster, follower), "d{follower} was not demoted");
    let stop = backlog.cluster.inject_fault(Fault::Stop(hosts.clone()));
    backlog.assert_delivery_from_new_holders(&hosts, stop);
}

/// Stops `hosts`, which leave no daemon that can be a holder. The recipient resumes after `pause_duration`, and its
/// catch-up takes longer than `removal_timeout`.
/// `copy_duration` is the time for which the daemons then hand over the history, if their stop ends the quorum.
fn restart_during_catch_up(
    mut backlog: Backlog,
    hosts: &[HostIndex],
    pause_duration: std::time::Duration,
    copy_duration: std::time::Duration,
) {
    let capacity = LinkCapacity { bytes_per_microsecond: 2, transmit_queue_bytes: 64 << 10 };
    backlog.cluster.inject_fault(Fault::SlowLink(backlog.cluster.followers.clone(), capacity));
    let stop = backlog.cluster.inject_fault(Fault::Stop(hosts.to_vec()));
    backlog.cluster.run_for(pause_duration);
    backlog.cluster.heal_fault(backlog.pause);
    let initial_progress = backlog.list_handover_progress(hosts);
    backlog.cluster.run_for(3 * SECOND);
    assert_ne!(backlog.list_handover_progress(hosts), initial_progress, "the catch-up does not count as progress");
    let wait = 3 * SECOND + backlog.wait_until_exited_within(hosts, 30 * SECOND + copy_duration) - copy_duration;
    backlog.restart_after_exit(hosts, stop);
    assert!(wait > 13 * SECOND, "the catch-up is too short for this test: wait = {wait:?}");
}

#[test]
fn stop_of_all_eligible_hosts_waits_for_a_suspended_recipient() {
    let backlog = Backlog::order_messages(start_with_leaf_only_hosts(REPLICA_COUNT), 2000);
    let hosts = Vec::from_iter((0..REPLICA_COUNT).chain(backlog.cluster.leaves[1..4].to_vec()));
    restart_during_catch_up(backlog, &hosts, 3 * SECOND, 10 * SECOND);
}

#[test]
fn stop_of_all_active_daemons_waits_for_a_recipient_that_catches_up() {
    let backlog = Backlog::order_messages(ReplicaCluster::start_default(), 2000);
    let absent_hosts = [backlog.recipient.host, backlog.cluster.sender.host];
    let hosts = Vec::from_iter((0..24).filter(|host| !absent_hosts.contains(host)));
    restart_during_catch_up(backlog, &hosts, SECOND, 10 * SECOND);
}

/// Only the paused recipient and the crashed sender get no signal. The stop waits for those two, until the one has caught
/// up and the other is removed.
#[test]
fn stop_of_a_cluster_waits_for_no_new_holder() {
    let mut backlog = Backlog::order_messages(start_with_leaf_only_hosts(REPLICA_COUNT), 20);
    let absent_hosts = [backlog.recipient.host, backlog.cluster.sender.host];
    let hosts = Vec::from_iter((0..24).filter(|host| !absent_hosts.contains(host)));
    let stop = backlog.cluster.inject_fault(Fault::Stop(hosts.clone()));
    backlog.cluster.run_for(6 * SECOND);
    backlog.cluster.heal_fault(backlog.pause);
    let is_sender_removed = |cluster: &Cluster| cluster.get_status(absent_hosts[0]).daemons.len() < 24;
    backlog.cluster.simulation.wait_until("the sender's daemon is removed", 5 * SECOND, is_sender_removed);
    let wait = backlog.wait_until_exited(&hosts);
    assert!(wait < 5 * SECOND, "wait = {wait:?}");
    backlog.restart_after_exit(&hosts, stop);
}

#[test]
fn stop_of_a_cluster_waits_for_a_paused_recipient_only_until_its_removal() {
    let mut backlog = Backlog::order_messages(ReplicaCluster::start_default(), 20);
    let absent_hosts = [backlog.recipient.host, backlog.cluster.sender.host];
    let hosts = Vec::from_iter((0..24).filter(|host| !absent_hosts.contains(host)));
    backlog.cluster.inject_fault(Fault::Stop(hosts.clone()));
    let wait = backlog.wait_until_exited(&hosts);
    assert!((9 * SECOND..12 * SECOND).contains(&wait), "wait = {wait:?}");
}

#[test]
fn retired_holders_hand_their_payloads_over() {
    let mut backlog = Backlog::order_messages(ReplicaCluster::start_default(), 20);
    let hosts = backlog.payload_hosts.clone();
    let listed_hosts = Vec::from_iter((0..24).filter(|host| !hosts.contains(host)));
    for host in 0..24 {
        backlog.cluster.simulation.cluster.change_hosts(host, &listed_hosts, &Vec::from_iter(0..24)).unwrap();
    }
    backlog.cluster.run_for(2 * SECOND);
    backlog.cluster.inject_fault(Fault::PowerLoss(hosts));
    backlog.assert_delivery();
}

/// The lower default of `replica_count` demotes the followers before their handover has ended.
#[test]
fn status_waits_for_retired_holders_that_are_no_longer_replicas() {
    let mut simulation = Simulation::new(build_replica_parameters());
    for host in 0..24 {
        let tuning = &mut simulation.cluster.get_config_mut(host).tuning;
        (tuning.replica_count, tuning.is_leaf_only) = (None, host >= REPLICA_COUNT);
    }
    let mut backlog = Backlog::order_messages(ReplicaCluster::start_cluster(simulation), 200);
    let hosts = backlog.cluster.followers.clone();
    let listed_hosts = Vec::from_iter((0..24).filter(|host| !hosts.contains(host)));
    let capacity = LinkCapacity { bytes_per_microsecond: 5, transmit_queue_bytes: 256 << 10 };
    backlog.cluster.inject_fault(Fault::SlowLink(hosts.clone(), capacity));
    let observer = backlog.cluster.ring[0];
    for host in 0..24 {
        backlog.cluster.simulation.cluster.change_hosts(host, &listed_hosts, &Vec::from_iter(0..24)).unwrap();
    }
    backlog.cluster.simulation.wait_until("the status allows the next step", 8 * SECOND, |cluster| {
        let status = cluster.get_status(observer);
        status.is_host_list_current && status.retired_replicas.is_empty() && !status.has_retired_holder
    });
    backlog.cluster.inject_fault(Fault::PowerLoss(hosts));
    backlog.assert_delivery();
}

/// Only 14 hosts can be replicas, and those include [`DOMAIN_HOSTS`]. `first_host_count` hosts start before the others.
fn start_with_minority_domain(first_host_count: usize) -> ReplicaCluster {
    let mut simulation = Simulation::new(build_replica_parameters());
    for host in 0..24 {
        let config = simulation.cluster.get_config_mut(host);
        config.failure_domain = if DOMAIN_HOSTS.contains(&host) { "a".into() } else { format!("b{host}") };
        config.tuning.is_leaf_only = host >= 14;
    }
    simulation.start_cluster(first_host_count);
    simulation.wait_until_replicated(REPLICA_COUNT);
    let mut cluster = ReplicaCluster::start_cluster(simulation);
    let members = cluster.ring.iter().filter(|host| DOMAIN_HOSTS.contains(host));
    assert!(members.count() <= 1, "ring = {:?}", cluster.ring);
    cluster.sender = cluster.connect_client(14, "sender");
    cluster
}

#[test]
fn minority_domain_that_started_first_lacks_a_copy() {
    let mut backlog = Backlog::order_messages(start_with_minority_domain(13), 20);
    backlog.cluster.inject_fault(Fault::PowerLoss(DOMAIN_HOSTS.collect()));
    backlog.assert_delivery();
}

#[test]
fn replacement_leaves_a_copy_outside_a_minority_domain() {
    let mut backlog = Backlog::order_messages(start_with_minority_domain(24), 20);
    let hosts = Vec::from_iter(backlog.payload_hosts.iter().copied().filter(|host| !DOMAIN_HOSTS.contains(host)));
    let stop = backlog.cluster.inject_fault(Fault::Stop(hosts.clone()));
    backlog.wait_until_exited(&hosts);
    backlog.cluster.heal_fault(stop);
    backlog.cluster.run_for(3 * SECOND);
    let members = backlog.cluster.simulation.cluster.list_hosts_with_role(Role::RingMember);
    assert!(members.iter().filter(|host| DOMAIN_HOSTS.contains(host)).count() <= 1, "members = {members:?}");
    backlog.cluster.inject_fault(Fault::PowerLoss(DOMAIN_HOSTS.collect()));
    backlog.assert_delivery();
}
