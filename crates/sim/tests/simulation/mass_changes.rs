//! Many clients of one daemon join, leave or disconnect at once, or one client floods their group.

use ordercast_core::status::Role;
use ordercast_sim::{Cluster, Fault, Filter, HostIndex, Impairment, LinkRule, Simulation, WorkloadParameters};
use ordercast_wire::request::Service;

use crate::support::{LoadedCluster, MILLISECOND, Outcome, SECOND, build_ring_parameters};

const MEMBER_COUNT: usize = 600;
const GROUP: &str = "large";

/// Returns a cluster that orders requests, one of its leaves, and `MEMBER_COUNT` clients of that leaf.
fn connect_members() -> (Simulation, HostIndex, Vec<usize>) {
    let mut simulation = Simulation::form_cluster(build_ring_parameters(5, 3));
    simulation.run_for(SECOND);
    let ring = simulation.cluster.list_ring_members();
    let leaf = (0..5).find(|host| !ring.contains(host)).unwrap();
    let connect_member = |index| simulation.cluster.connect_client(leaf, &format!("member{index}")).unwrap();
    let members = (0..MEMBER_COUNT).map(connect_member).collect();
    (simulation, leaf, members)
}

fn count_waiting(cluster: &Cluster, connections: &[usize]) -> usize {
    connections.iter().filter(|&&connection| cluster.get_unconfirmed_count(connection) > 0).count()
}

#[test]
fn requests_of_another_client_overtake_a_mass_join_and_a_mass_leave() {
    let (mut simulation, leaf, members) = connect_members();
    let unrelated_client = simulation.cluster.connect_client(leaf, "unrelated").unwrap();
    for change_membership in [Cluster::join_group, Cluster::leave_group] {
        for &member in &members {
            // The history check requires each message at its position among its sender's changes.
            assert!(simulation.cluster.send_message(member, Service::Agreed, &["other"], 100));
            change_membership(&mut simulation.cluster, member, GROUP);
            assert!(simulation.cluster.send_message(member, Service::Agreed, &[GROUP], 100));
        }
        change_membership(&mut simulation.cluster, unrelated_client, "small");
        assert!(simulation.cluster.send_message(unrelated_client, Service::Agreed, &["small"], 100));
        simulation.wait_until("the unrelated client is served", SECOND, |cluster| {
            count_waiting(cluster, &[unrelated_client]) == 0
        });
        let waiting_count = count_waiting(&simulation.cluster, &members);
        assert!(
            waiting_count > MEMBER_COUNT / 2,
            "only {waiting_count} changes were ordered after the unrelated client's"
        );
        simulation.wait_until("all changes are ordered", 10 * SECOND, |cluster| count_waiting(cluster, &members) == 0);
    }
    simulation.finish_run();
}

#[test]
fn disconnects_follow_the_held_requests_of_their_connections() {
    let (mut simulation, leaf, members) = connect_members();
    let observer = simulation.cluster.connect_client((leaf + 1) % 5, "observer").unwrap();
    simulation.cluster.join_group(observer, GROUP);
    simulation.run_for(SECOND);
    for (member, service) in members.into_iter().zip([Service::Agreed, Service::Safe].into_iter().cycle()) {
        simulation.cluster.join_group(member, GROUP);
        assert!(simulation.cluster.send_message(member, service, &[GROUP], 100));
        simulation.cluster.close_connection(member);
    }
    simulation.run_for(SECOND);
    assert_eq!(simulation.cluster.get_node(leaf).unwrap().get_counters().send_buffer_bytes, 0);
    simulation.finish_run();
}

#[test]
fn mass_disconnect_causes_two_views() {
    let (mut simulation, leaf, members) = connect_members();
    let observer = simulation.cluster.connect_client(leaf, "observer").unwrap();
    members.iter().chain([&observer]).for_each(|&member| simulation.cluster.join_group(member, GROUP));
    simulation.run_for(SECOND);
    let initial_position = simulation.cluster.get_status(leaf).position;
    // The reverse of the join order, in which a view lists its members.
    members.iter().rev().for_each(|&member| simulation.cluster.close_connection(member));
    simulation.run_for(SECOND);
    // Each connection has one confirmation. The first has its own view, and the others share one.
    // One more item reports that the group is no longer dense.
    assert_eq!(simulation.cluster.get_status(leaf).position - initial_position, MEMBER_COUNT as u64 + 3);
    simulation.finish_run();
}

#[test]
fn message_of_another_client_overtakes_a_burst_to_a_dense_group() {
    const MESSAGE_COUNT: usize = 500;
    let (mut simulation, leaf, members) = connect_members();
    members.iter().for_each(|&member| simulation.cluster.join_group(member, GROUP));
    simulation.run_for(SECOND);
    // This daemon has no member. It learns the group's density first from the joins, and then at its admission.
    let host = (leaf + 1) % 5;
    for service in [Service::Agreed, Service::Safe] {
        let [sender, unrelated_client] =
            ["sender", "unrelated"].map(|name| simulation.cluster.connect_client(host, name).unwrap());
        (0..MESSAGE_COUNT).for_each(|_| assert!(simulation.cluster.send_message(sender, service, &[GROUP], 100)));
        assert!(simulation.cluster.send_message(unrelated_client, Service::Agreed, &["small"], 100));
        simulation.wait_until("the unrelated client is served", SECOND, |cluster| {
            count_waiting(cluster, &[unrelated_client]) == 0
        });
        let waiting_count = simulation.cluster.count_unordered_requests(sender);
        assert!(
            waiting_count > MESSAGE_COUNT / 2,
            "only {waiting_count} messages were ordered after the unrelated client's"
        );
        simulation.wait_until("all messages are ordered", SECOND, |cluster| count_waiting(cluster, &[sender]) == 0);
        simulation.run_for(SECOND);
        simulation.cluster.restart_daemons(&[host]);
        simulation.wait_until_formed();
    }
    simulation.finish_run();
}

#[test]
fn join_of_another_client_overtakes_a_series_of_joins() {
    const GROUP_COUNT: usize = 5000;
    let (mut simulation, _, members) = connect_members();
    (0..GROUP_COUNT).for_each(|index| simulation.cluster.join_group(members[0], &format!("group{index}")));
    simulation.cluster.join_group(members[1], "small");
    simulation
        .wait_until("the unrelated client is served", SECOND, |cluster| count_waiting(cluster, &members[1..]) == 0);
    let waiting_count = simulation.cluster.count_unordered_requests(members[0]);
    assert!(waiting_count > 0, "the unrelated client's join was ordered last");
    simulation.finish_run();
}

#[test]
fn large_messages_to_a_dense_group_are_ordered_singly_with_time_for_a_backlog_report() {
    const MESSAGE_COUNT: usize = 4;
    let (mut simulation, leaf, members) = connect_members();
    members.iter().for_each(|&member| simulation.cluster.join_group(member, GROUP));
    simulation.run_for(SECOND);
    let [sender, unrelated_client] =
        ["sender", "unrelated"].map(|name| simulation.cluster.connect_client((leaf + 1) % 5, name).unwrap());
    (0..MESSAGE_COUNT)
        .for_each(|_| assert!(simulation.cluster.send_message(sender, Service::Agreed, &[GROUP], 400_000)));
    assert!(simulation.cluster.send_message(unrelated_client, Service::Agreed, &["small"], 100));
    simulation.wait_until("the unrelated client is served", SECOND, |cluster| {
        count_waiting(cluster, &[unrelated_client]) == 0
    });
    // A real daemon takes about this long to receive a message and report that it is behind.
    simulation.run_for(7 * MILLISECOND);
    assert_eq!(simulation.cluster.count_unordered_requests(sender), MESSAGE_COUNT - 1);
    simulation.wait_until("all messages are ordered", SECOND, |cluster| count_waiting(cluster, &[sender]) == 0);
    simulation.finish_run();
}

/// A safe round takes 400 ms, and the leader would resume some of the paused leaves every 300 ms.
#[test]
fn series_of_resumptions_does_not_starve_safe_messages() {
    let mut parameters = build_ring_parameters(36, 3);
    parameters.tuning.replica_count = Some(12);
    let workload = WorkloadParameters { mean_interval: 10 * MILLISECOND, ..WorkloadParameters::new(72) };
    let mut loaded = LoadedCluster::start_workload(parameters, workload);
    let simulation = &mut loaded.simulation;
    let mut delayed_leaves = simulation.cluster.list_hosts_with_role(Role::Leaf);
    let paused_leaves = delayed_leaves.split_off(14);
    // A larger step would count as a silence.
    let delay = Impairment::Delay { probability: 1.0, min: 50 * MILLISECOND, max: 50 * MILLISECOND };
    for _ in 0..8 {
        let rule = LinkRule::impair_outbound(&delayed_leaves, Filter::Kind("StreamUp"), delay);
        simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
        simulation.run_for(300 * MILLISECOND);
    }
    let pause_leaf = |&leaf: &HostIndex| simulation.cluster.inject_fault(Fault::Pause(vec![leaf]));
    let pauses = Vec::from_iter(paused_leaves.iter().map(pause_leaf));
    simulation.run_for(2 * SECOND);
    let start = simulation.cluster.get_time();
    for pause in pauses {
        simulation.cluster.heal_fault(pause);
        simulation.run_for(300 * MILLISECOND);
    }
    let outcome = Outcome { start, ..loaded.finish_run() };
    outcome.assert_max_wait(&paused_leaves, 1500 * MILLISECOND);
}
