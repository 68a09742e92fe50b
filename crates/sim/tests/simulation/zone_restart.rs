//! Daemons restart together or repeatedly, and the leader refills the followers and respreads the ring (bugs 2261 and 2506).

use ordercast_core::status::Role;
use ordercast_sim::{
    Cluster, Fault, Filter, HostIndex, Impairment, LinkRule, Parameters, Simulation, WorkloadParameters,
};

use crate::support::{BLOCKED, LoadedCluster, MILLISECOND, Outcome, SECOND, build_ring_parameters, has_all_replicas};

const VERSIONS: [u8; 2] = [8, 9];

fn build_parameters(host_count: usize, ring_size: usize, replica_count: usize, version: u8) -> Parameters {
    let mut parameters = build_ring_parameters(host_count, ring_size);
    (parameters.tuning.replica_count, parameters.settings.protocol_version) = (Some(replica_count), version);
    parameters
}

fn build_light_workload(client_count: usize) -> WorkloadParameters {
    WorkloadParameters { mean_interval: 10 * MILLISECOND, ..WorkloadParameters::new(client_count) }
}

/// Returns a cluster whose safe round takes 400 ms, and 10 leaves that answer at once.
fn start_cluster_with_long_round(version: u8) -> (LoadedCluster, Vec<HostIndex>) {
    let mut loaded = LoadedCluster::start_workload(build_parameters(36, 3, 12, version), build_light_workload(72));
    let simulation = &mut loaded.simulation;
    let mut delayed_leaves = simulation.cluster.list_hosts_with_role(Role::Leaf);
    let prompt_leaves = delayed_leaves.split_off(14);
    // A larger step would count as a silence.
    let delay = Impairment::Delay { probability: 1.0, min: 50 * MILLISECOND, max: 50 * MILLISECOND };
    for _ in 0..8 {
        let rule = LinkRule::impair_outbound(&delayed_leaves, Filter::Kind("StreamUp"), delay);
        simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
        simulation.run_for(300 * MILLISECOND);
    }
    (loaded, prompt_leaves)
}

#[test]
fn series_of_admissions_does_not_starve_safe_messages() {
    for version in VERSIONS {
        let (mut loaded, leaves) = start_cluster_with_long_round(version);
        let simulation = &mut loaded.simulation;
        let crash_leaf = |&leaf: &HostIndex| simulation.cluster.inject_fault(Fault::Crash(vec![leaf]));
        let crashes = Vec::from_iter(leaves.iter().map(crash_leaf));
        simulation.run_for(2 * SECOND);
        let start = simulation.cluster.get_time();
        for crash in crashes {
            simulation.cluster.heal_fault(crash);
            simulation.run_for(300 * MILLISECOND);
        }
        simulation.wait_until("the last daemon is admitted after one round", SECOND, Cluster::is_formed);
        Outcome { start, ..loaded.finish_run() }.assert_max_wait(&leaves, 1500 * MILLISECOND);
    }
}

#[test]
fn daemon_that_restarts_in_a_loop_does_not_starve_safe_messages() {
    for version in VERSIONS {
        let (mut loaded, leaves) = start_cluster_with_long_round(version);
        let simulation = &mut loaded.simulation;
        let start = simulation.cluster.get_time();
        for _ in 0..100 {
            simulation.cluster.restart_daemons(&leaves[..1]);
            simulation.run_for(60 * MILLISECOND);
        }
        Outcome { start, ..loaded.finish_run() }.assert_max_wait(&leaves[..1], 2 * SECOND);
    }
}

fn count_members_by_zone(cluster: &Cluster) -> [usize; 3] {
    let ring = cluster.list_ring_members();
    [0, 1, 2].map(|zone| ring.iter().filter(|&&host| host % 3 == zone).count())
}

#[test]
fn restarted_zone_gets_followers_and_then_its_members_in_one_reformation() {
    for version in VERSIONS {
        let mut parameters = build_parameters(48, 9, 24, version);
        parameters.failure_domain_count = 3;
        let mut loaded = LoadedCluster::start_workload(parameters, build_light_workload(48));
        loaded.run_fault(Fault::Crash((2..48).step_by(3).collect()), 3 * SECOND);
        let simulation = &mut loaded.simulation;
        let start = simulation.cluster.get_time();
        let has_follower =
            |cluster: &Cluster| cluster.list_hosts_with_role(Role::Replica).iter().any(|host| host % 3 == 2);
        simulation.wait_until("the zone has a follower", 5 * SECOND, has_follower);
        assert_eq!(count_members_by_zone(&simulation.cluster)[2], 0);
        simulation.wait_until("the ring is even", SECOND, |cluster| count_members_by_zone(cluster) == [3; 3]);
        Outcome { start, ..loaded.finish_run() }.assert_max_reformations(1);
    }
}

#[test]
fn respread_waits_only_briefly_for_a_learner_that_never_becomes_a_follower() {
    let mut simulation = Simulation::new(build_parameters(13, 5, 13, 9));
    for (host, zone) in "aaaaaabbbbbbc".chars().enumerate() {
        simulation.cluster.get_config_mut(host).failure_domain = zone.into();
    }
    let delay = Impairment::Delay { probability: 1.0, min: 58 * MILLISECOND, max: 58 * MILLISECOND };
    simulation.cluster.inject_fault(Fault::Noise(vec![LinkRule::impair_inbound(&[12], Filter::All, delay)]));
    simulation.start_cluster(12);
    let mut loaded = LoadedCluster::load_simulation(simulation, build_light_workload(12));
    // Without that host, the generation orders the first join only after a lease.
    loaded.simulation.run_for(2 * SECOND);
    loaded.simulation.cluster.start_daemon(12);
    let is_member = |cluster: &Cluster| cluster.list_ring_members().contains(&12);
    loaded.simulation.wait_until("the ring survives each zone", 7 * SECOND, is_member);
    loaded.finish_run();
}

/// The learner has its snapshot before the reformation, and learns of that only from its transfer.
#[test]
fn transfer_to_a_new_follower_outlasts_a_planned_reformation_from_version_9() {
    for version in VERSIONS {
        let mut loaded = LoadedCluster::start_default(build_parameters(12, 5, 9, version));
        let simulation = &mut loaded.simulation;
        let leaves = simulation.cluster.list_hosts_with_role(Role::Leaf);
        let block_leaves = |filter| Fault::Noise(vec![LinkRule::impair_inbound(&leaves, filter, BLOCKED)]);
        let has_new_follower =
            |cluster: &Cluster| leaves.iter().any(|&leaf| cluster.get_node(leaf).unwrap().get_role() == Role::Replica);
        // The learner is not ready while its checkpoints are late.
        let delay = Impairment::Delay { probability: 1.0, min: 80 * MILLISECOND, max: 80 * MILLISECOND };
        let late_transfers = Fault::Noise(vec![LinkRule::impair_all(Filter::Kind("TransferDown"), delay)]);
        let late_transfers = simulation.cluster.inject_fault(late_transfers);
        let follower = simulation.cluster.list_hosts_with_role(Role::Replica)[0];
        simulation.cluster.inject_fault(Fault::Crash(vec![follower]));
        simulation.run_for(600 * MILLISECOND);
        let filters = [Filter::KindLargerThan("TransferDown", 500), Filter::Kind("Decided")];
        let losses = filters.map(|filter| simulation.cluster.inject_fault(block_leaves(filter)));
        simulation.cluster.inject_fault(Fault::Stop(vec![loaded.ring[2]]));
        simulation.wait_until("the member has left", SECOND, |cluster| {
            !cluster.list_ring_members().contains(&loaded.ring[2])
        });
        assert!(!has_new_follower(&simulation.cluster));
        simulation.cluster.heal_fault(late_transfers);
        simulation.run_for(500 * MILLISECOND);
        assert_eq!(has_new_follower(&simulation.cluster), version == 9);
        losses.into_iter().for_each(|loss| simulation.cluster.heal_fault(loss));
        simulation.wait_until("the followers are complete", 10 * SECOND, has_all_replicas);
        loaded.finish_run();
    }
}

/// Bug 2506. The first rack has no spare host, and the last reformation would follow the decay of the failure counts.
#[test]
fn pause_of_a_member_in_a_rack_without_a_spare_host_causes_two_reformations() {
    let mut simulation = Simulation::new(build_ring_parameters(12, 9));
    for (host, rack) in "aaabbbbccccc".chars().enumerate() {
        simulation.cluster.get_config_mut(host).failure_domain = rack.into();
    }
    simulation.start_cluster(12);
    simulation.run_for(5 * SECOND);
    let workload = WorkloadParameters { mean_interval: SECOND, ..WorkloadParameters::new(12) };
    let mut loaded = LoadedCluster::load_simulation(simulation, workload);
    assert!((0..3).all(|host| loaded.ring.contains(&host)));
    loaded.run_fault(Fault::Pause(vec![2]), 2 * SECOND);
    loaded.simulation.run_for(130 * SECOND);
    loaded.finish_run().assert_max_reformations(2);
}
