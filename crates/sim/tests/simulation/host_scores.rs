//! The roles go to the hosts with the best scores, within the spread over the failure domains, and then stay there.

use std::collections::BTreeSet;
use std::time::Duration;

use ordercast_core::status::Role;
use ordercast_sim::{
    Cluster, Fault, Filter, HostIndex, Impairment, LinkCapacity, LinkRule, Parameters, Simulation, StallPattern,
    WorkloadParameters, parse_host_name,
};

use crate::support::{LoadedCluster, MILLISECOND, Outcome, SECOND, build_ring_parameters, get_wait, has_all_replicas};

const HOST_COUNT: usize = 60;
const RING_SIZE: usize = 3;
/// The members feed 12 followers, of which 5 relay to one more each.
const REPLICA_COUNT: usize = 20;
const FAST_TIME: Duration = Duration::from_micros(5);
const SLOW_TIME: Duration = Duration::from_micros(15);

fn build_parameters(failure_domain_count: usize) -> Parameters {
    let mut parameters = Parameters { failure_domain_count, ..build_ring_parameters(HOST_COUNT, RING_SIZE) };
    parameters.settings.commit_copies = 2;
    parameters.tuning.replica_count = Some(REPLICA_COUNT);
    parameters
}

fn set_fast_hosts(cluster: &mut Cluster, is_fast: impl Fn(HostIndex) -> bool) {
    let get_time = |host| if is_fast(host) { FAST_TIME } else { SLOW_TIME };
    cluster.reference_times = (0..cluster.parameters.host_count).map(get_time).collect();
}

fn start_cluster(parameters: Parameters, is_fast: impl Fn(HostIndex) -> bool) -> Simulation {
    let host_count = parameters.host_count;
    let mut simulation = Simulation::new(parameters);
    set_fast_hosts(&mut simulation.cluster, is_fast);
    simulation.start_cluster(host_count);
    simulation.wait_until("the followers are complete", 10 * SECOND, has_all_replicas);
    simulation
}

fn build_workload(send_rate: u32) -> WorkloadParameters {
    WorkloadParameters {
        mean_interval: SECOND / send_rate,
        safe_probability: 0.0,
        ..WorkloadParameters::new(HOST_COUNT)
    }
}

fn list_replicas(cluster: &Cluster) -> BTreeSet<HostIndex> {
    [Role::RingMember, Role::Replica].into_iter().flat_map(|role| cluster.list_hosts_with_role(role)).collect()
}

fn wait_until_replicas_match(simulation: &mut Simulation, timeout: Duration, is_expected: impl Fn(HostIndex) -> bool) {
    let duration = simulation.wait_until("the roles are on the expected hosts", timeout, |cluster| {
        let replicas = list_replicas(cluster);
        replicas.len() == REPLICA_COUNT && replicas.into_iter().all(&is_expected)
    });
    println!("the roles have moved after {duration:.1?}");
}

/// An exchange that a respread undoes would be repeated.
fn run_until_ring_is_stable(simulation: &mut Simulation) {
    simulation.run_for(2 * SECOND);
    let ring_epoch = simulation.cluster.get_status(0).ring_epoch;
    simulation.run_for(8 * SECOND);
    assert_eq!(simulation.cluster.get_status(0).ring_epoch, ring_epoch);
}

/// Returns the p99 of the messages between other hosts than `excluded_hosts`, which were sent in `interval_ns`.
fn compute_p99(outcome: &Outcome, interval_ns: std::ops::Range<u64>, excluded_hosts: &[HostIndex]) -> Duration {
    let deliveries = outcome.list_deliveries().into_iter().filter(|(sample, hosts)| {
        interval_ns.contains(&sample.send_ns) && hosts.iter().all(|host| !excluded_hosts.contains(host))
    });
    let mut waits = Vec::from_iter(deliveries.map(|(sample, _)| get_wait(&sample)));
    waits.sort_unstable();
    waits[waits.len() * 99 / 100]
}

/// The founder is slow, so the leader changes too.
#[test]
fn roles_start_on_the_fast_hosts() {
    let is_fast = |host| host % 5 >= 3;
    let mut simulation = start_cluster(build_parameters(HOST_COUNT), is_fast);
    let slow_count = list_replicas(&simulation.cluster).into_iter().filter(|&host| !is_fast(host)).count();
    assert!(slow_count <= RING_SIZE, "{slow_count} slow hosts have a role at the start");
    wait_until_replicas_match(&mut simulation, 10 * SECOND, is_fast);
    let scores = simulation.cluster.iterate_nodes().map(|node| node.get_host_scores()).find(|each| !each.is_empty());
    for (name, score) in scores.unwrap() {
        assert_eq!(score, if is_fast(parse_host_name(&name)) { 33 } else { 100 }, "the score of {name}");
    }
}

#[test]
fn roles_follow_the_speeds_under_load_and_then_stay() {
    let simulation = start_cluster(build_parameters(HOST_COUNT), |_| true);
    let mut loaded = LoadedCluster::load_simulation(simulation, build_workload(300));
    let slow_hosts = Vec::from_iter(list_replicas(&loaded.simulation.cluster).into_iter().step_by(2));
    set_fast_hosts(&mut loaded.simulation.cluster, |host| !slow_hosts.contains(&host));
    wait_until_replicas_match(&mut loaded.simulation, 20 * SECOND, |host| !slow_hosts.contains(&host));
    let replicas = list_replicas(&loaded.simulation.cluster);
    loaded.simulation.run_for(3 * SECOND);
    assert_eq!(list_replicas(&loaded.simulation.cluster), replicas);
    let outcome = loaded.finish_run();
    outcome.assert_only_affected(&[]);
    outcome.assert_max_reformations(RING_SIZE);
    outcome.assert_max_wait(&[], 100 * MILLISECOND);
    assert!(outcome.list_demoted_hosts().iter().all(|host| slow_hosts.contains(host)));
}

/// Each exchange raises the required gain, so a factor of 2 moves only a part of the roles at once.
#[test]
fn member_and_followers_with_half_the_speed_lose_their_roles_under_load() {
    let simulation = start_cluster(build_parameters(HOST_COUNT), |_| true);
    let mut loaded = LoadedCluster::load_simulation(simulation, build_workload(100));
    let cluster = &mut loaded.simulation.cluster;
    let slow_hosts = [&loaded.ring[1..2], &cluster.list_hosts_with_role(Role::Replica)[..4]].concat();
    slow_hosts.iter().for_each(|&host| cluster.reference_times[host] = 2 * FAST_TIME);
    wait_until_replicas_match(&mut loaded.simulation, 30 * SECOND, |host| !slow_hosts.contains(&host));
    let outcome = loaded.finish_run();
    outcome.assert_only_affected(&[]);
    outcome.assert_max_reformations(1);
    assert_eq!(outcome.list_demoted_hosts(), BTreeSet::from_iter(slow_hosts[1..].to_vec()));
}

/// Bug 2367.
#[test]
fn steal_time_under_load_moves_a_follower_but_no_member() {
    let simulation = start_cluster(build_parameters(HOST_COUNT), |_| true);
    let mut loaded = LoadedCluster::load_simulation(simulation, build_workload(100));
    let cluster = &mut loaded.simulation.cluster;
    let follower = cluster.list_hosts_with_role(Role::Replica)[0];
    cluster.steal_time_hosts = vec![loaded.ring[1], follower];
    loaded.simulation.run_for(10 * SECOND);
    let outcome = loaded.finish_run();
    outcome.assert_max_reformations(0);
    assert_eq!(outcome.list_demoted_hosts(), BTreeSet::from([follower]));
}

/// Bug 4860. A hypervisor takes its steal time in stalls.
#[test]
fn stalls_move_a_member_only_if_its_steal_time_does_not_explain_them() {
    for has_steal_time in [false, true] {
        let simulation = start_cluster(build_parameters(HOST_COUNT), |_| true);
        let mut loaded = LoadedCluster::load_simulation(simulation, build_workload(100));
        let (cluster, member) = (&mut loaded.simulation.cluster, loaded.ring[1]);
        cluster.steal_time_hosts.extend(has_steal_time.then_some(member));
        let pattern = StallPattern {
            run_time: 140 * MILLISECOND..=140 * MILLISECOND,
            stall_time: 35 * MILLISECOND..=35 * MILLISECOND,
        };
        cluster.inject_fault(Fault::Stalls(vec![member], pattern));
        loaded.simulation.run_for(12 * SECOND);
        let is_member = loaded.simulation.cluster.list_ring_members().contains(&member);
        assert_eq!(is_member, has_steal_time, "has_steal_time = {has_steal_time}");
        loaded.finish_run().assert_max_reformations(usize::from(!has_steal_time));
    }
}

/// Bug 2367.
#[test]
fn short_pause_of_a_follower_suspends_nobody_if_all_hosts_have_jitter() {
    for pause_ms in [130, 170] {
        let mut parameters = build_parameters(HOST_COUNT);
        parameters.network.jitter = 12 * MILLISECOND;
        let mut loaded = LoadedCluster::load_simulation(start_cluster(parameters, |_| true), build_workload(1000));
        loaded.simulation.run_for(SECOND);
        let cluster = &mut loaded.simulation.cluster;
        let fault = cluster.inject_fault(Fault::Pause(cluster.list_hosts_with_role(Role::Replica)[..1].to_vec()));
        loaded.simulation.run_for(pause_ms * MILLISECOND);
        loaded.simulation.cluster.heal_fault(fault);
        loaded.simulation.run_for(SECOND);
        loaded.finish_run().assert_only_affected(&[]);
    }
}

/// Another third of the hosts is 1.6 times as fast as the others in each period.
#[test]
fn exchanges_subside_if_the_speeds_keep_changing() {
    let mut simulation = start_cluster(build_parameters(HOST_COUNT), |_| true);
    let exchange_counts = Vec::from_iter((0..6).map(|period| {
        let get_time = |host| if host % 3 == period % 3 { FAST_TIME } else { FAST_TIME.mul_f64(1.6) };
        simulation.cluster.reference_times = (0..HOST_COUNT).map(get_time).collect();
        let previous_replicas = list_replicas(&simulation.cluster);
        simulation.run_for(15 * SECOND);
        list_replicas(&simulation.cluster).difference(&previous_replicas).count()
    }));
    assert!(exchange_counts[0] > 0 && exchange_counts[2..].iter().all(|&count| count <= 3), "{exchange_counts:?}");
}

#[test]
fn slow_zone_keeps_its_share_of_the_roles() {
    let mut simulation = start_cluster(build_parameters(3), |host| host % 3 != 0);
    run_until_ring_is_stable(&mut simulation);
    let (ring, replicas) = (simulation.cluster.list_ring_members(), list_replicas(&simulation.cluster));
    assert_eq!(ring.iter().filter(|&host| host % 3 == 0).count(), 1, "ring = {ring:?}");
    assert!(replicas.iter().filter(|&host| host % 3 == 0).count() >= REPLICA_COUNT / 3, "replicas = {replicas:?}");
}

/// The fast hosts are contiguous in address order, and the ring could move one rank toward them.
#[test]
fn ring_without_labels_keeps_its_spread() {
    for host_count in [21, 80] {
        let mut parameters = build_parameters(0);
        (parameters.host_count, parameters.configured_host_count) = (host_count, host_count);
        let is_fast = |host| (1..host_count * 2 / 5).contains(&host) || host == host_count - 2;
        let mut simulation = start_cluster(parameters, is_fast);
        run_until_ring_is_stable(&mut simulation);
        let mut ring = simulation.cluster.list_ring_members();
        ring.sort_unstable();
        assert!(ring.windows(2).all(|pair| 100 * (pair[1] - pair[0]) >= 45 * host_count), "ring = {ring:?}");
        assert_eq!(ring.iter().any(|&host| is_fast(host)), host_count == 80, "ring = {ring:?}");
    }
}

#[test]
fn others_recover_within_10_s_if_a_tenth_of_the_hosts_stall() {
    let simulation = start_cluster(build_parameters(HOST_COUNT), |_| true);
    let mut loaded = LoadedCluster::load_simulation(simulation, build_workload(1000));
    let cluster = &loaded.simulation.cluster;
    let [followers, leaves] = [Role::Replica, Role::Leaf].map(|role| cluster.list_hosts_with_role(role));
    let stalling_hosts = [&loaded.ring[..1], &followers[..3], &leaves[..2]].concat();
    let start_ns = cluster.get_time().0;
    loaded.simulation.run_for(2 * SECOND);
    let pattern = StallPattern {
        run_time: 250 * MILLISECOND..=250 * MILLISECOND,
        stall_time: 50 * MILLISECOND..=50 * MILLISECOND,
    };
    for &host in &stalling_hosts {
        loaded.simulation.cluster.inject_fault(Fault::Stalls(vec![host], pattern.clone()));
        loaded.simulation.run_for(47 * MILLISECOND);
    }
    loaded.simulation.run_for(12 * SECOND);
    let outcome = loaded.finish_run();
    let [undisturbed, recovered] = [0, 12].map(|offset_s| {
        let first_ns = start_ns + offset_s * 1_000_000_000;
        compute_p99(&outcome, first_ns..first_ns + 2_000_000_000, &stalling_hosts)
    });
    assert!(recovered <= undisturbed.mul_f64(1.3), "the p99 has risen from {undisturbed:?} to {recovered:?}");
    outcome.assert_only_affected(&stalling_hosts);
    assert!(outcome.list_demoted_hosts().iter().all(|host| stalling_hosts.contains(host)));
}

/// Returns a cluster whose streams are most of each follower's traffic, and each host's rate in bytes per microsecond.
fn start_with_busy_streams() -> (LoadedCluster, Vec<u64>) {
    let mut parameters = build_parameters(HOST_COUNT);
    parameters.settings.max_datagram_bytes = 8900;
    let workload = WorkloadParameters {
        group_count: 3,
        join_or_leave_probability: 0.0,
        min_payload_bytes: 8000,
        max_payload_bytes: 8000,
        ..build_workload(1000)
    };
    let mut loaded = LoadedCluster::load_simulation(start_cluster(parameters, |_| true), workload);
    let list_sent_bytes =
        |cluster: &Cluster| Vec::from_iter((0..HOST_COUNT).map(|host| cluster.get_link_usage(host).sent_bytes));
    let start_bytes = list_sent_bytes(&loaded.simulation.cluster);
    loaded.simulation.run_for(SECOND);
    let end_bytes = list_sent_bytes(&loaded.simulation.cluster);
    (loaded, start_bytes.iter().zip(end_bytes).map(|(start, end)| (end - start) / 1_000_000).collect())
}

fn build_slow_link(hosts: Vec<HostIndex>, bytes_per_microsecond: u64) -> Fault {
    Fault::SlowLink(hosts, LinkCapacity { bytes_per_microsecond, transmit_queue_bytes: 90_000 * bytes_per_microsecond })
}

fn count_leaves(cluster: &Cluster, upstream: HostIndex) -> usize {
    (0..cluster.parameters.host_count).filter(|&host| cluster.get_upstream(host) == Some(upstream)).count()
}

#[test]
fn follower_whose_link_is_just_full_loses_its_leaves_and_keeps_its_role() {
    let (mut loaded, rates) = start_with_busy_streams();
    let cluster = &mut loaded.simulation.cluster;
    let followers = cluster.list_hosts_with_role(Role::Replica).into_iter();
    let follower = followers.max_by_key(|&host| (count_leaves(cluster, host), rates[host])).unwrap();
    cluster.inject_fault(build_slow_link(vec![follower], rates[follower]));
    loaded.simulation.wait_until("the leaves have moved", 3 * SECOND, |cluster| count_leaves(cluster, follower) == 0);
    loaded.simulation.run_for(3 * SECOND);
    assert_eq!(count_leaves(&loaded.simulation.cluster, follower), 0);
    let outcome = loaded.finish_run();
    outcome.assert_only_affected(&[]);
    assert_eq!(outcome.list_demoted_hosts(), BTreeSet::new());
}

#[test]
fn load_is_carried_within_5_s_if_a_quarter_of_the_uplinks_are_too_slow_for_a_follower() {
    let (mut loaded, rates) = start_with_busy_streams();
    let weak_hosts = Vec::from_iter((0..HOST_COUNT).step_by(4));
    let followers = loaded.simulation.cluster.list_hosts_with_role(Role::Replica);
    let mean_rate = followers.iter().map(|&host| rates[host]).sum::<u64>() / followers.len() as u64;
    loaded.simulation.cluster.inject_fault(build_slow_link(weak_hosts.clone(), mean_rate * 3 / 4));
    loaded.simulation.run_for(5 * SECOND);
    let start_ns = loaded.simulation.cluster.get_time().0;
    loaded.simulation.run_for(SECOND);
    assert_eq!(loaded.simulation.cluster.get_send_counts().refused, 0);
    let outcome = loaded.finish_run();
    let p99 = compute_p99(&outcome, start_ns..start_ns + 1_000_000_000, &[]);
    assert!(p99 < 100 * MILLISECOND, "a backlog remains: the p99 is {p99:?}");
    outcome.assert_only_affected(&weak_hosts);
    outcome.assert_no_disconnect();
    assert!(outcome.list_demoted_hosts().iter().all(|host| weak_hosts.contains(host)));
}

/// Some healthy replicas then have only slow peers.
#[test]
fn many_slow_followers_leave_together_and_no_healthy_one_leaves() {
    for seed in 0..4 {
        let parameters = Parameters { seed, ..build_parameters(HOST_COUNT) };
        let mut loaded = LoadedCluster::load_simulation(start_cluster(parameters, |_| true), build_workload(300));
        let cluster = &mut loaded.simulation.cluster;
        let slow_hosts = cluster.list_hosts_with_role(Role::Replica)[..8].to_vec();
        let delay = Impairment::Delay { probability: 1.0, min: 30 * MILLISECOND, max: 30 * MILLISECOND };
        cluster.inject_fault(Fault::Noise(vec![LinkRule::impair_outbound(&slow_hosts, Filter::All, delay)]));
        wait_until_replicas_match(&mut loaded.simulation, 5 * SECOND, |host| !slow_hosts.contains(&host));
        assert_eq!(loaded.finish_run().list_demoted_hosts(), BTreeSet::from_iter(slow_hosts), "seed = {seed}");
    }
}

/// The followers arrive in several rounds, and a share of the leaves is not a whole number.
#[test]
fn leaves_are_spread_over_all_followers() {
    let mut parameters = build_ring_parameters(HOST_COUNT + 30, 9);
    parameters.tuning.replica_count = Some(45);
    let mut simulation = start_cluster(parameters, |_| true);
    // The last round's leaves learn of their upstreams after the followers are complete.
    simulation.run_for(100 * MILLISECOND);
    let cluster = simulation.cluster;
    let followers = cluster.list_hosts_with_role(Role::Replica);
    let leaf_counts = Vec::from_iter(followers.iter().map(|&follower| count_leaves(&cluster, follower)));
    assert!(leaf_counts.iter().filter(|&&count| count == 0).count() <= 2, "leaf_counts = {leaf_counts:?}");
}

#[test]
fn feeds_stay_within_equal_zones() {
    let loaded = LoadedCluster::load_simulation(start_cluster(build_parameters(3), |_| true), build_workload(300));
    let feeders = loaded.simulation.cluster.list_feeders();
    assert_eq!(feeders.len(), REPLICA_COUNT - RING_SIZE);
    assert!(feeders.iter().all(|(follower, feeder)| follower % 3 == feeder % 3), "feeders = {feeders:?}");
}

/// Bug 2501. The ring has every listed host, as in the Helm chart.
#[test]
fn fastest_non_voters_become_the_followers() {
    let mut parameters = Parameters { configured_host_count: RING_SIZE, ..build_parameters(0) };
    parameters.tuning.is_replica_eligible = true;
    let is_fast = |host| host < RING_SIZE || host % 3 == 0;
    wait_until_replicas_match(&mut start_cluster(parameters, is_fast), 10 * SECOND, is_fast);
}
