//! A late follower loses its role early, and the budget keeps that from spreading to the others.

use std::collections::BTreeSet;
use std::time::Duration;

use ordercast_core::status::Role;
use ordercast_sim::{Cluster, Fault, Filter, HostIndex, Impairment, LinkRule, Simulation, WorkloadParameters};

use crate::support::{LoadedCluster, MILLISECOND, SECOND, block_links, build_ring_parameters, has_all_replicas};

const HOST_COUNT: usize = 40;
/// The 5 members feed all 15 followers.
const REPLICA_COUNT: usize = 20;

fn load_simulation(simulation: Simulation) -> LoadedCluster {
    let workload = WorkloadParameters::new(simulation.cluster.parameters.host_count);
    let workload = WorkloadParameters { mean_interval: SECOND / 1000, ..workload };
    let mut loaded = LoadedCluster::load_simulation(simulation, workload);
    loaded.simulation.run_for(SECOND);
    loaded
}

fn start_cluster() -> LoadedCluster {
    let mut parameters = build_ring_parameters(HOST_COUNT, 5);
    parameters.tuning.replica_count = Some(REPLICA_COUNT);
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.wait_until("the followers are complete", 10 * SECOND, has_all_replicas);
    load_simulation(simulation)
}

fn list_followers(cluster: &Cluster) -> Vec<HostIndex> {
    cluster.list_hosts_with_role(Role::Replica)
}

fn has_leaves(cluster: &Cluster, follower: HostIndex) -> bool {
    cluster.list_hosts_with_role(Role::Leaf).into_iter().any(|leaf| cluster.get_upstream(leaf) == Some(follower))
}

fn build_delay_fault(hosts: &[HostIndex], delay: Duration) -> Fault {
    let impairment = Impairment::Delay { probability: 1.0, min: delay, max: delay };
    Fault::Links(vec![LinkRule::impair_outbound(hosts, Filter::All, impairment)])
}

fn wait_until_demoted(loaded: &mut LoadedCluster, follower: HostIndex, timeout: Duration) {
    let is_demoted = |cluster: &Cluster| !list_followers(cluster).contains(&follower);
    let duration = loaded.simulation.wait_until("the follower is a leaf", timeout, is_demoted);
    println!("d{follower} was demoted after {duration:.0?}");
}

/// Bug 2367. Its pings would have to be late for over 200 ms.
#[test]
fn follower_with_a_lasting_queue_is_demoted_within_150_ms() {
    let mut loaded = start_cluster();
    let follower = list_followers(&loaded.simulation.cluster)[3];
    loaded.simulation.cluster.inject_fault(build_delay_fault(&[follower], 45 * MILLISECOND));
    wait_until_demoted(&mut loaded, follower, 150 * MILLISECOND);
    loaded.simulation.run_for(SECOND);
    assert_eq!(loaded.finish_run().list_demoted_hosts(), BTreeSet::from([follower]));
}

#[test]
fn short_stalls_of_one_follower_or_of_all_demote_none() {
    let mut loaded = start_cluster();
    let followers = list_followers(&loaded.simulation.cluster);
    for hosts in [&followers[..1], &followers[1..4], &followers] {
        loaded.run_fault(Fault::Pause(hosts.to_vec()), 85 * MILLISECOND);
        loaded.simulation.run_for(SECOND);
    }
    assert_eq!(loaded.finish_run().list_demoted_hosts(), BTreeSet::new());
}

#[test]
fn queue_of_all_followers_or_of_one_leaf_demotes_no_follower() {
    for (role, host_count) in [(Role::Replica, REPLICA_COUNT), (Role::Leaf, 1)] {
        let mut loaded = start_cluster();
        let mut hosts = loaded.simulation.cluster.list_hosts_with_role(role);
        hosts.truncate(host_count);
        loaded.run_fault(build_delay_fault(&hosts, 45 * MILLISECOND), SECOND);
        assert_eq!(loaded.finish_run().list_demoted_hosts(), BTreeSet::new(), "role = {role:?}");
    }
}

/// Bug 2367. The delay stands for the queue of a catch-up.
#[test]
fn new_follower_is_not_demoted_for_its_catch_up() {
    // Only the pings show the first delay, and only the acknowledgements show the second.
    assert_new_follower_stays(30 * MILLISECOND, 22 * MILLISECOND, 570 * MILLISECOND);
    assert_new_follower_stays(600 * MILLISECOND, 45 * MILLISECOND, 150 * MILLISECOND);
}

/// The `delay` begins at that `age` of the follower.
fn assert_new_follower_stays(age: Duration, delay: Duration, duration: Duration) {
    let mut loaded = start_cluster();
    let followers = list_followers(&loaded.simulation.cluster);
    let find_successor = |cluster: &Cluster| list_followers(cluster).into_iter().find(|host| !followers.contains(host));
    loaded.simulation.cluster.inject_fault(Fault::Crash(vec![followers[0]]));
    loaded.simulation.wait_until("a leaf is promoted", SECOND, |cluster| find_successor(cluster).is_some());
    let successor = find_successor(&loaded.simulation.cluster).unwrap();
    loaded.simulation.run_for(age);
    loaded.run_fault(build_delay_fault(&[successor], delay), duration);
    loaded.simulation.run_for(2 * SECOND);
    assert_eq!(loaded.finish_run().list_demoted_hosts(), BTreeSet::new());
}

/// A sixth of the replicas are spare, so the others wait for promotions.
#[test]
fn many_late_followers_are_all_replaced_and_no_other() {
    let mut loaded = start_cluster();
    let late_followers = Vec::from_iter(list_followers(&loaded.simulation.cluster).into_iter().step_by(3));
    loaded.simulation.cluster.inject_fault(build_delay_fault(&late_followers, 35 * MILLISECOND));
    late_followers.iter().for_each(|&follower| wait_until_demoted(&mut loaded, follower, 2 * SECOND));
    loaded.simulation.run_for(SECOND);
    assert_eq!(loaded.finish_run().list_demoted_hosts(), BTreeSet::from_iter(late_followers));
}

/// Bug 2502.
#[test]
fn lossy_follower_is_demoted_beside_leaf_only_hosts() {
    let mut simulation = Simulation::new(build_ring_parameters(24, 5));
    (18..24).for_each(|host| simulation.cluster.get_config_mut(host).tuning.is_leaf_only = true);
    simulation.start_cluster(24);
    simulation.wait_until_replicated(18);
    let mut loaded = load_simulation(simulation);
    let follower = list_followers(&loaded.simulation.cluster)[0];
    let loss = LinkRule::impair_outbound(&[follower], Filter::All, Impairment::Loss(0.15));
    loaded.simulation.cluster.inject_fault(Fault::Links(vec![loss]));
    wait_until_demoted(&mut loaded, follower, 2 * SECOND);
    assert_eq!(loaded.finish_run().list_demoted_hosts(), BTreeSet::from([follower]));
}

/// The delay is too short for a demotion.
#[test]
fn weak_follower_gets_no_leaves_from_a_new_leader() {
    let mut loaded = start_cluster();
    let cluster = &mut loaded.simulation.cluster;
    let follower = list_followers(cluster).into_iter().rfind(|&follower| has_leaves(cluster, follower)).unwrap();
    let fault = cluster.inject_fault(build_delay_fault(&[follower], 3 * MILLISECOND));
    loaded.simulation.wait_until("the follower has no leaves", 2 * SECOND, |cluster| !has_leaves(cluster, follower));
    loaded.simulation.cluster.heal_fault(fault);
    loaded.simulation.run_for(SECOND);
    loaded.simulation.cluster.inject_fault(Fault::Crash(vec![loaded.ring[0]]));
    loaded.simulation.run_for(SECOND);
    // The leaves of these followers go to the least loaded ones.
    let cluster = &mut loaded.simulation.cluster;
    let upstreams = list_followers(cluster).into_iter().filter(|&other| has_leaves(cluster, other));
    cluster.inject_fault(Fault::Crash(upstreams.filter(|&other| other != follower).take(4).collect()));
    loaded.simulation.run_for(SECOND);
    let cluster = &loaded.simulation.cluster;
    assert!(list_followers(cluster).contains(&follower), "d{follower} has lost its role");
    assert!(!has_leaves(cluster, follower), "d{follower} has leaves again");
    loaded.finish_run();
}

#[test]
fn follower_whose_reports_never_reach_a_new_leader_is_demoted() {
    let mut loaded = start_cluster();
    let (cluster, members) = (&mut loaded.simulation.cluster, &loaded.ring);
    let (follower, feeder) = cluster.list_feeders().into_iter().rfind(|&(_, feeder)| feeder == members[3]).unwrap();
    let other_members = Vec::from_iter(members.iter().copied().filter(|&member| member != feeder));
    cluster.inject_fault(block_links(follower, &other_members));
    cluster.inject_fault(Fault::Crash(vec![members[0]]));
    wait_until_demoted(&mut loaded, follower, 2 * SECOND);
    assert!(loaded.finish_run().list_demoted_hosts().contains(&follower));
}
