//! The copies of the history that stopping daemons leave behind.

use ordercast_core::status::{Event, Role};
use ordercast_sim::{Cluster, Fault, Filter, HostIndex, Impairment, LinkRule, Parameters, Simulation};
use ordercast_wire::cursor::Cursor;
use ordercast_wire::request::Service;
use ordercast_wire::subscription::{Start, SubscriptionRequest, Target};

use crate::support::{
    MILLISECOND, SECOND, build_parameters, build_ring_parameters, build_uniform_loss, disable_followers,
    has_all_replicas,
};

const PAYLOAD_BYTES: usize = 10_000;

/// A cluster whose history has `message_count` messages of one sender after `cursor`.
struct FilledCluster {
    simulation: Simulation,
    cursor: Cursor,
    message_count: usize,
}

impl FilledCluster {
    fn start_cluster(mut parameters: Parameters, message_count: usize) -> Self {
        parameters.tuning.history_duration = 300 * SECOND;
        let mut simulation = Simulation::form_cluster(parameters);
        simulation.wait_until("the followers are complete", 10 * SECOND, has_all_replicas);
        Self::fill_history(simulation, message_count)
    }

    fn fill_history(mut simulation: Simulation, message_count: usize) -> Self {
        simulation.run_for(SECOND);
        let status = simulation.cluster.get_status(0);
        let cursor = Cursor { generation: status.generation.unwrap(), position: status.position };
        let sender = simulation.cluster.connect_client(0, "sender").unwrap();
        for _ in 0..message_count {
            assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g"], PAYLOAD_BYTES));
            simulation.run_for(MILLISECOND);
        }
        simulation.run_for(SECOND);
        Self { simulation, cursor, message_count }
    }

    fn restart_daemons(&mut self, hosts: &[HostIndex]) {
        let stop = self.simulation.cluster.inject_fault(Fault::Stop(hosts.to_vec()));
        let have_exited = |cluster: &Cluster| hosts.iter().all(|&host| cluster.get_node(host).is_none());
        self.simulation.wait_until("the daemons have exited", 23 * SECOND, have_exited);
        self.simulation.cluster.heal_fault(stop);
        self.simulation.wait_until_formed();
    }

    /// Lists the daemons that store most of the messages, the one with the most bytes last.
    fn list_storing_hosts(&self) -> Vec<HostIndex> {
        let cluster = &self.simulation.cluster;
        let get_bytes = |&host: &HostIndex| cluster.get_node(host).unwrap().get_counters().history_bytes as usize;
        let mut hosts = cluster.list_running_hosts();
        hosts.retain(|host| 2 * get_bytes(host) > self.message_count * PAYLOAD_BYTES);
        hosts.sort_by_key(get_bytes);
        hosts
    }

    fn count_abandoned_messages(&self) -> usize {
        let counts = self.simulation.cluster.events.iter().map(|reported| match reported.event {
            Event::HistoryAbandonment { message_count, .. } => message_count as usize,
            _ => 0,
        });
        counts.sum()
    }

    #[track_caller]
    fn finish_with_complete_replay(mut self) {
        let reader = self.simulation.cluster.connect_client(0, "reader").unwrap();
        let request =
            SubscriptionRequest::Subscribe { start: Start::After(self.cursor), targets: vec![Target::Group("g")] };
        self.simulation.cluster.request_subscription(reader, &request);
        self.simulation.wait_until("the replay has ended", 60 * SECOND, |each| each.get_replay_end(reader).is_some());
        let cluster = &self.simulation.cluster;
        let result = (cluster.get_replay_end(reader).unwrap().err(), cluster.get_replay_extent(reader).1);
        assert_eq!(result, (None, self.message_count));
        assert_eq!(self.count_abandoned_messages(), 0);
        self.simulation.finish_run();
    }

    /// Limits what `hosts` send of the history to 200 kB/s.
    fn build_slow_links(hosts: &[HostIndex]) -> Fault {
        let limit = Impairment::RateLimit { kilobits_per_second: 1600, queue_bytes: 64 << 10 };
        Fault::Noise(
            hosts.iter().map(|&host| LinkRule::impair_outbound(&[host], Filter::Kind("History"), limit)).collect(),
        )
    }
}

/// Bugs 2601 and 2800. One copy takes longer than `removal_timeout`, and with 400 messages longer than twice that.
#[test]
fn rolling_restart_keeps_a_history_that_one_stop_cannot_copy() {
    for (protocol_version, message_count) in [(8, 250), (9, 400)] {
        let mut parameters = build_parameters(3);
        // The factor keeps the background repair much slower than the links.
        (parameters.settings.protocol_version, parameters.tuning.history_scale_factor) = (protocol_version, 64);
        let mut cluster = FilledCluster::start_cluster(parameters, message_count);
        let slow_links = cluster.simulation.cluster.inject_fault(FilledCluster::build_slow_links(&[0, 1, 2]));
        (0..3).for_each(|host| cluster.restart_daemons(&[host]));
        cluster.simulation.cluster.heal_fault(slow_links);
        cluster.finish_with_complete_replay();
    }
}

/// Bug 4744. The store is full and reaches back 2 s, and its third copy would take 10 s.
#[test]
fn redundant_copies_delay_an_exit_by_less_than_the_reach() {
    let mut parameters = disable_followers(build_ring_parameters(5, 3));
    (parameters.settings.commit_copies, parameters.tuning.history_bytes) = (3, 4 << 20);
    let mut simulation = FilledCluster::start_cluster(parameters, 0).simulation;
    let members = simulation.cluster.list_ring_members();
    let sender = simulation.cluster.connect_client(members[0], "origin").unwrap();
    simulation.cluster.inject_fault(FilledCluster::build_slow_links(&members));
    for index in 0..800 {
        if index == 500 {
            simulation.cluster.inject_fault(Fault::Stop(vec![members[1]]));
        }
        assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g"], PAYLOAD_BYTES));
        simulation.run_for(5 * MILLISECOND);
    }
    assert!(simulation.cluster.get_node(members[1]).is_none(), "the daemon runs 1.5 s after its signal");
    simulation.finish_run();
}

/// Returns 3 hosts, of which only the first can be a replica while it runs.
fn start_beside_leaf_only_hosts(history_bytes: usize, message_count: usize) -> FilledCluster {
    let mut simulation = Simulation::new(build_parameters(3));
    for host in 1..3 {
        let tuning = &mut simulation.cluster.get_config_mut(host).tuning;
        (tuning.is_leaf_only, tuning.history_bytes) = (true, history_bytes);
    }
    simulation.start_cluster(3);
    FilledCluster::fill_history(simulation, message_count)
}

/// Bug 2804.
#[test]
fn leaf_only_successor_takes_the_history() {
    let mut cluster = start_beside_leaf_only_hosts(64 << 20, 100);
    (0..3).for_each(|_| cluster.restart_daemons(&[0]));
    cluster.finish_with_complete_replay();
}

/// Bug 2804.
#[test]
fn stop_reports_the_messages_that_no_daemon_takes() {
    let mut cluster = start_beside_leaf_only_hosts(0, 100);
    cluster.restart_daemons(&[0]);
    assert_eq!(cluster.count_abandoned_messages(), 100);
    cluster.simulation.finish_run();
}

/// Bug 2800.
#[test]
fn stop_reports_the_messages_that_it_cannot_copy_in_time() {
    let mut cluster = start_beside_leaf_only_hosts(64 << 20, 600);
    cluster.simulation.cluster.inject_fault(FilledCluster::build_slow_links(&[0]));
    cluster.restart_daemons(&[0]);
    assert!((200..500).contains(&cluster.count_abandoned_messages()), "{}", cluster.count_abandoned_messages());
    cluster.simulation.finish_run();
}

/// Returns 3 ring members, 9 followers and 6 leaves. The result's leaf has just restarted, so every stop prefers it.
fn start_with_recent_leaf(protocol_version: u8) -> (FilledCluster, HostIndex) {
    let mut parameters = build_ring_parameters(18, 3);
    (parameters.settings.commit_copies, parameters.settings.protocol_version) = (3, protocol_version);
    parameters.tuning.replica_count = Some(12);
    let mut cluster = FilledCluster::start_cluster(parameters, 500);
    cluster.simulation.run_for(17 * SECOND);
    let leaf = cluster.simulation.cluster.list_hosts_with_role(Role::Leaf).pop().unwrap();
    cluster.restart_daemons(&[leaf]);
    (cluster, leaf)
}

/// Bugs 2602 and 2805.
#[test]
fn concurrent_stops_leave_commit_copies_on_distinct_daemons() {
    for protocol_version in [8, 9] {
        let (mut cluster, _) = start_with_recent_leaf(protocol_version);
        let holders = cluster.list_storing_hosts();
        assert_eq!(holders.len(), 3);
        cluster.restart_daemons(&holders);
        for _ in 0..2 {
            let host = cluster.list_storing_hosts().pop().expect("a daemon stores the messages");
            cluster.simulation.cluster.restart_daemons(&[host]);
            cluster.simulation.run_for(100 * MILLISECOND);
            cluster.simulation.wait_until_formed();
        }
        cluster.finish_with_complete_replay();
    }
}

/// The survey succeeds, and then the leaves, which are the preferred targets, stop answering.
#[test]
fn stop_tries_every_target_for_its_last_copy() {
    let (mut cluster, leaf) = start_with_recent_leaf(9);
    let holder = cluster.list_storing_hosts()[0];
    cluster.simulation.cluster.inject_fault(Fault::Stop(vec![holder]));
    let has_copied = |each: &Cluster| each.get_node(leaf).unwrap().get_counters().history_copied_bytes > 0;
    cluster.simulation.wait_until("the copying has begun", 5 * SECOND, has_copied);
    let leaves = cluster.simulation.cluster.list_hosts_with_role(Role::Leaf);
    let silent_hosts = Vec::from_iter(leaves.into_iter().filter(|&host| host != holder));
    let rule = LinkRule::impair_inbound(&silent_hosts, Filter::Kind("History"), Impairment::Loss(1.0));
    let loss = cluster.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    cluster.simulation.wait_until("the daemon has exited", 10 * SECOND, |each| each.get_node(holder).is_none());
    cluster.simulation.cluster.heal_fault(loss);
    assert_eq!(cluster.list_storing_hosts().len(), 3);
    cluster.simulation.finish_run();
}

/// Bug 4043. The first two restarts lower `history_ms` below the age of the messages.
#[test]
fn stop_does_not_repeat_copies_that_expire_at_their_targets() {
    let mut cluster = FilledCluster::start_cluster(build_parameters(3), 1000);
    for host in 0..2 {
        cluster.simulation.cluster.get_config_mut(host).tuning.history_duration = 8 * SECOND;
        cluster.restart_daemons(&[host]);
    }
    // A new process's clock can start at zero, which limits the age of a copy.
    cluster.simulation.run_for(10 * SECOND);
    let sum_copied_bytes = |cluster: &Cluster| -> u64 {
        (0..2).map(|host| cluster.get_node(host).unwrap().get_counters().history_copied_bytes).sum()
    };
    let initial_bytes = sum_copied_bytes(&cluster.simulation.cluster);
    cluster.simulation.cluster.inject_fault(Fault::Stop(vec![2]));
    cluster.simulation.wait_until("the daemon has exited", 2 * SECOND, |each| each.get_node(2).is_none());
    let copied_bytes = sum_copied_bytes(&cluster.simulation.cluster) - initial_bytes;
    assert!(copied_bytes < 1000 * PAYLOAD_BYTES as u64, "{copied_bytes} bytes exceed one copy of the history");
    cluster.simulation.finish_run();
}

/// Bug 4040. Each daemon leaves its generation and returns to it, faster than the background repair.
#[test]
fn daemon_keeps_its_history_across_incarnations() {
    let mut parameters = build_parameters(3);
    parameters.tuning.history_scale_factor = 64;
    let mut cluster = FilledCluster::start_cluster(parameters, 300);
    for host in 0..3 {
        let partition = cluster.simulation.cluster.inject_fault(Fault::Partition(vec![host]));
        cluster.simulation.run_for(12 * SECOND);
        cluster.simulation.cluster.heal_fault(partition);
        cluster.simulation.wait_until_formed();
    }
    cluster.finish_with_complete_replay();
}

/// The 2 leaves accept no copy after 2.5 s without a quorum, and the copies take longer.
fn restart_majority(protocol_version: u8, are_leaves_leaf_only: bool) {
    let mut parameters = disable_followers(build_ring_parameters(5, 3));
    parameters.settings.protocol_version = protocol_version;
    let mut simulation = Simulation::new(parameters);
    (3..5).for_each(|host| simulation.cluster.get_config_mut(host).tuning.is_leaf_only = are_leaves_leaf_only);
    simulation.start_cluster(5);
    let mut cluster = FilledCluster::fill_history(simulation, 400);
    let members = cluster.simulation.cluster.list_ring_members();
    let leaves = cluster.simulation.cluster.list_hosts_with_role(Role::Leaf);
    let limit = Impairment::RateLimit { kilobits_per_second: 3200, queue_bytes: 64 << 10 };
    let rules = leaves.iter().map(|&leaf| LinkRule::impair_inbound(&[leaf], Filter::Kind("History"), limit));
    let slow_links = cluster.simulation.cluster.inject_fault(Fault::Noise(rules.collect()));
    cluster.restart_daemons(&members);
    cluster.simulation.cluster.heal_fault(slow_links);
    cluster.finish_with_complete_replay();
}

/// Bug 2204.
#[test]
fn restart_of_a_majority_keeps_the_history() {
    [8, 9].into_iter().for_each(|protocol_version| restart_majority(protocol_version, false));
}

/// Bug 2204. The `leaf_only` daemons become replicas only after the stopping members have left the ring.
#[test]
fn restart_of_a_majority_keeps_the_history_beside_leaf_only_hosts() {
    restart_majority(9, true);
}

/// An open rest of bug 2204.
#[test]
#[should_panic(expected = "Some(Lost)")]
fn restart_of_a_majority_keeps_the_history_beside_leaf_only_hosts_at_version_8() {
    restart_majority(8, true);
}

/// Restarts a leaf in the failure domain of one holder, and then the other holder. That domain then crashes.
fn crash_domain_after_restarts(protocol_version: u8) {
    let mut parameters = Parameters { failure_domain_count: 3, ..build_ring_parameters(18, 3) };
    (parameters.settings.commit_copies, parameters.settings.protocol_version) = (2, protocol_version);
    parameters.tuning.replica_count = Some(12);
    let mut cluster = FilledCluster::start_cluster(parameters, 100);
    let owners = cluster.list_storing_hosts();
    assert_ne!(owners[0] % 3, owners[1] % 3, "one domain has both holders");
    let domain = Vec::from_iter((owners[0] % 3..18).step_by(3));
    let leaves = cluster.simulation.cluster.list_hosts_with_role(Role::Leaf);
    cluster.simulation.run_for(17 * SECOND);
    cluster.restart_daemons(&[leaves.into_iter().find(|leaf| domain.contains(leaf)).unwrap()]);
    cluster.restart_daemons(&owners[1..]);
    assert_eq!(cluster.list_storing_hosts().len(), 2);
    cluster.simulation.cluster.restart_daemons(&domain);
    cluster.simulation.run_for(SECOND);
    cluster.simulation.wait_until_formed();
    cluster.finish_with_complete_replay();
}

/// Bug 2602.
#[test]
fn history_survives_the_crash_of_a_failure_domain_after_restarts() {
    crash_domain_after_restarts(9);
}

/// The open rest of bug 2602.
#[test]
#[should_panic(expected = "Some(Lost)")]
fn history_survives_the_crash_of_a_failure_domain_after_restarts_at_version_8() {
    crash_domain_after_restarts(8);
}

/// The open rest of bug 2204: a stopping leaf copies its history only after its removal has ended the quorum.
#[test]
#[should_panic(expected = "Some(Lost)")]
fn restart_of_a_majority_keeps_the_history_of_its_leaves() {
    let mut parameters = build_ring_parameters(12, 3);
    (parameters.tuning.replica_count, parameters.settings.commit_copies) = (Some(6), 2);
    let mut cluster = FilledCluster::start_cluster(parameters, 250);
    cluster.restart_daemons(&cluster.list_storing_hosts());
    let (owners, leaves) = (cluster.list_storing_hosts(), cluster.simulation.cluster.list_hosts_with_role(Role::Leaf));
    assert!(owners.iter().all(|host| leaves.contains(host)), "the owners {owners:?} must be leaves");
    let others = (1..12).filter(|host| !owners.contains(host));
    let majority = Vec::from_iter(owners.iter().copied().chain(others).take(7));
    let limit = Impairment::RateLimit { kilobits_per_second: 3200, queue_bytes: 64 << 10 };
    let rules = owners.iter().map(|&host| LinkRule::impair_outbound(&[host], Filter::Kind("History"), limit));
    let slow_links = cluster.simulation.cluster.inject_fault(Fault::Noise(rules.collect()));
    cluster.restart_daemons(&majority);
    cluster.simulation.cluster.heal_fault(slow_links);
    cluster.finish_with_complete_replay();
}

/// Bug 3003. The 9 followers have space for 36 MiB, and the 3 copies take 15 MB.
#[test]
fn history_of_one_busy_sender_uses_the_space_of_all_followers() {
    let mut parameters = build_ring_parameters(12, 3);
    parameters.settings.commit_copies = 3;
    (parameters.tuning.replica_count, parameters.tuning.history_bytes) = (Some(12), 4 << 20);
    FilledCluster::start_cluster(parameters, 500).finish_with_complete_replay();
}

/// Bug 4183, which is open. A ring of three takes a message while one member is cut off. The other two crash in turn, before
/// any copy to their replacements.
#[test]
#[should_panic(expected = "Some(Lost)")]
fn exclusion_of_a_member_costs_no_copy_of_the_history() {
    let mut parameters = disable_followers(build_ring_parameters(9, 3));
    parameters.settings.commit_copies = 3;
    let mut cluster = FilledCluster::start_cluster(parameters, 0);
    let simulation = &mut cluster.simulation;
    let members = simulation.cluster.list_ring_members();
    let sender = simulation.cluster.connect_client(members[1], "origin").unwrap();
    simulation.cluster.inject_fault(build_uniform_loss(Filter::Kind("History"), 1.0));
    simulation.cluster.inject_fault(Fault::Partition(vec![members[0]]));
    assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g"], PAYLOAD_BYTES));
    cluster.message_count += 1;
    for &member in &members[1..] {
        simulation.run_for(SECOND);
        simulation.cluster.inject_fault(Fault::PowerLoss(vec![member]));
    }
    simulation.run_for(SECOND);
    simulation.cluster.heal_all_faults();
    simulation.wait_until_formed();
    cluster.finish_with_complete_replay();
}

/// Bug 4362. Every stopping follower prefers the restarted leaf, whose one window the loss keeps small.
#[test]
fn concurrent_stops_keep_the_history_under_loss() {
    let mut parameters = build_ring_parameters(15, 3);
    parameters.tuning.replica_count = Some(9);
    let mut cluster = FilledCluster::start_cluster(parameters, 0);
    let (simulation, roles) = (&mut cluster.simulation, [Role::RingMember, Role::Replica, Role::Leaf]);
    let [members, followers, leaves] = roles.map(|role| simulation.cluster.list_hosts_with_role(role));
    for &host in members.iter().chain(&leaves) {
        let sender = simulation.cluster.connect_client(host, "origin").unwrap();
        for _ in 0..300 {
            assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g"], PAYLOAD_BYTES));
            simulation.run_for(MILLISECOND);
            cluster.message_count += 1;
        }
    }
    simulation.run_for(SECOND);
    cluster.restart_daemons(&leaves[1..2]);
    let loss = cluster.simulation.cluster.inject_fault(build_uniform_loss(Filter::Kind("History"), 0.05));
    cluster.restart_daemons(&followers);
    cluster.simulation.cluster.heal_fault(loss);
    cluster.finish_with_complete_replay();
}
