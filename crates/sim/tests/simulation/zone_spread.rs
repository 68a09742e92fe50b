//! Hosts without labels, in zones that are contiguous in address order (bug 2001). A host's index is its rank in that order.

use std::ops::Range;

use ordercast_core::status::Role;
use ordercast_sim::{Fault, Filter, HostIndex, LinkRule, Parameters, Simulation, WorkloadParameters};

use crate::support::{
    BLOCKED, LoadedCluster, MILLISECOND, SECOND, build_parameters, build_ring_parameters, disable_followers,
    has_all_replicas,
};

fn list_zones(zone_sizes: &[usize]) -> Vec<Range<HostIndex>> {
    let get_start = |index: usize| zone_sizes[..index].iter().sum();
    (0..zone_sizes.len()).map(|index| get_start(index)..get_start(index + 1)).collect()
}

/// Starts the zones one after another, so that the first quorum lacks the last of them.
fn start_zones(parameters: Parameters, zones: &[Range<HostIndex>]) -> Simulation {
    let mut simulation = Simulation::new(parameters);
    for zone in zones {
        zone.clone().for_each(|host| simulation.cluster.start_daemon(host));
        simulation.run_for(SECOND);
    }
    simulation.wait_until_spread();
    simulation.wait_until("the followers are complete", 10 * SECOND, has_all_replicas);
    simulation
}

fn load_lightly(simulation: Simulation) -> LoadedCluster {
    let client_count = simulation.cluster.parameters.host_count;
    let workload = WorkloadParameters { mean_interval: 10 * MILLISECOND, ..WorkloadParameters::new(client_count) };
    LoadedCluster::load_simulation(simulation, workload)
}

fn count_max_members_in_zone(ring: &[HostIndex], zone_size: usize) -> usize {
    let count_members =
        |&start: &HostIndex| ring.iter().filter(|host| (start..start + zone_size).contains(host)).count();
    ring.iter().map(count_members).max().unwrap()
}

fn assert_zone_failure_is_tolerated(simulation: Simulation, zone: Range<HostIndex>) {
    let mut loaded = load_lightly(simulation);
    let hosts = Vec::from_iter(zone);
    loaded.simulation.cluster.inject_fault(Fault::PowerLoss(hosts.clone()));
    loaded.finish_run().assert_only_affected(&hosts);
}

#[test]
fn failure_of_any_minority_zone_disconnects_only_its_own_clients() {
    for zone_sizes in [&[8, 8, 8][..], &[6, 11, 6], &[10, 1, 10]] {
        let zones = list_zones(zone_sizes);
        for zone in &zones {
            let simulation = start_zones(build_parameters(zone_sizes.iter().sum()), &zones);
            assert_zone_failure_is_tolerated(simulation, zone.clone());
        }
    }
}

/// Each zone has 3 ring members, 15 followers and 12 leaves.
#[test]
fn failure_of_a_zone_with_followers_refuses_nothing_and_costs_at_most_1_s() {
    for (failure_domain_count, hosts) in [(0, Vec::from_iter(0..30)), (3, Vec::from_iter((0..90).step_by(3)))] {
        let mut parameters = Parameters { failure_domain_count, ..build_parameters(90) };
        parameters.tuning.replica_count = Some(54);
        let simulation = start_zones(parameters, &list_zones(&[90]));
        let mut loaded = LoadedCluster::load_simulation(simulation, WorkloadParameters::new(180));
        loaded.simulation.cluster.inject_fault(Fault::PowerLoss(hosts.clone()));
        loaded.simulation.run_for(SECOND);
        assert_eq!(loaded.simulation.cluster.get_send_counts().refused, 0);
        let outcome = loaded.finish_run();
        outcome.assert_only_affected(&hosts);
        outcome.assert_max_wait(&hosts, SECOND);
    }
}

#[test]
fn zone_lacks_commit_copies_consecutive_members_of_a_large_ring() {
    let zones = list_zones(&[5, 5, 5]);
    let mut parameters = build_ring_parameters(15, 15);
    parameters.settings.commit_copies = 3;
    assert_zone_failure_is_tolerated(start_zones(parameters, &zones), zones[1].clone());
}

#[test]
fn hosts_that_start_one_by_one_cause_few_reformations() {
    for is_reversed in [false, true] {
        let mut simulation = Simulation::new(disable_followers(build_parameters(60)));
        for index in 0..60 {
            simulation.cluster.start_daemon(if is_reversed { 59 - index } else { index });
            simulation.run_for(if index < 30 { MILLISECOND } else { 200 * MILLISECOND });
        }
        simulation.wait_until_spread();
        let ring = simulation.cluster.list_ring_members();
        assert_eq!(count_max_members_in_zone(&ring, 29), 4, "ring = {ring:?}");
        // The founding, the first promotions, and one respread each time that half of the absent hosts have arrived.
        let ring_epoch = simulation.cluster.get_status(0).ring_epoch;
        assert!(ring_epoch <= 8, "ring_epoch = {ring_epoch}");
    }
}

/// The first, the middle and the last host have no replacement that tolerates as large a zone.
#[test]
fn pause_of_each_member_causes_at_most_two_reformations() {
    for host_count in [11, 21] {
        let mut simulation = start_zones(build_parameters(host_count), &list_zones(&[host_count]));
        for member in simulation.cluster.list_ring_members() {
            let first_epoch = simulation.cluster.get_status(member).ring_epoch;
            let pause = simulation.cluster.inject_fault(Fault::Pause(vec![member]));
            simulation.run_for(2 * SECOND);
            simulation.cluster.heal_fault(pause);
            simulation.run_for(2 * SECOND);
            let status = simulation.cluster.get_status(member);
            assert!(status.is_ring_complete && !status.is_ring_uneven, "{status:?}");
            assert_eq!(status.ring_epoch - first_epoch, 2, "host_count = {host_count}, member = {member}");
        }
    }
}

#[test]
fn ring_returns_to_a_zone_after_its_pause() {
    let zones = list_zones(&[8, 8, 8]);
    let mut simulation = start_zones(build_parameters(24), &zones);
    let pause = simulation.cluster.inject_fault(Fault::Pause(zones[2].clone().collect()));
    simulation.run_for(3 * SECOND);
    simulation.cluster.heal_fault(pause);
    simulation.wait_until_spread();
    assert_zone_failure_is_tolerated(simulation, zones[0].clone());
}

#[test]
fn respread_ends_without_a_host_that_cannot_be_promoted() {
    let mut simulation = Simulation::new(disable_followers(build_parameters(21)));
    let rule = LinkRule::impair_inbound(&[20], Filter::Kind("TransferDown"), BLOCKED);
    simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    simulation.start_cluster(21);
    let ring = simulation.cluster.list_ring_members();
    assert!(!ring.contains(&20) && count_max_members_in_zone(&ring, 9) == 4, "ring = {ring:?}");
}

#[test]
fn followers_move_to_a_zone_that_starts_late() {
    let zones = list_zones(&[16, 16, 16]);
    let mut parameters = build_ring_parameters(48, 3);
    parameters.tuning.replica_count = Some(21);
    let mut simulation = start_zones(parameters, &zones);
    simulation.run_for(SECOND);
    let followers = simulation.cluster.list_hosts_with_role(Role::Replica);
    assert_eq!(followers.len(), 18);
    for zone in zones {
        assert!(followers.iter().filter(|host| zone.contains(host)).count() >= 3, "followers = {followers:?}");
    }
    simulation.run_for(3 * SECOND);
    assert_eq!(simulation.cluster.list_hosts_with_role(Role::Replica), followers);
}
