//! Daemons that must stay out: those of another cluster with the same key, retired hosts, and duplicates.

use std::time::Duration;

use ordercast_core::Host;
use ordercast_core::status::{Event, Refusal, RefusalReason, State};
use ordercast_sim::{Cluster, Fault, HostIndex, Parameters, Simulation, get_host_name};

use crate::support::{MILLISECOND, SECOND, build_parameters};

fn build_simulation(host_count: usize, configured_host_count: usize, seed: u64) -> Simulation {
    Simulation::new(Parameters { seed, configured_host_count, ..build_parameters(host_count) })
}

/// Gives `hosts` a list of `listed_hosts`, which have the names `names` in it.
pub fn configure_cluster(cluster: &mut Cluster, hosts: &[HostIndex], listed_hosts: &[HostIndex], names: &[HostIndex]) {
    let build_host =
        |(&host, &name)| Host { name: get_host_name(name), address: Some(cluster.get_config_mut(host).address) };
    let list = Vec::from_iter(listed_hosts.iter().zip(names).map(build_host));
    for &host in hosts {
        let config = cluster.get_config_mut(host);
        config.name =
            list.iter().find(|entry| entry.address == Some(config.address)).expect("a listed host").name.clone();
        config.hosts = list.clone();
    }
}

pub fn start_daemons(simulation: &mut Simulation, hosts: &[HostIndex]) {
    hosts.iter().for_each(|&host| simulation.cluster.start_daemon(host));
}

/// Waits until `hosts`, and no others, are in one generation.
pub fn wait_for_cluster(simulation: &mut Simulation, hosts: &[HostIndex], timeout: Duration) {
    simulation.wait_until(&format!("{hosts:?} form a cluster"), timeout, |cluster| {
        let generation = cluster.get_status(hosts[0]).generation;
        hosts.iter().map(|&host| cluster.get_status(host)).all(|status| {
            (status.state, status.generation, status.active_daemon_count) == (State::Active, generation, hosts.len())
                && status.is_ring_complete
        })
    });
}

/// Asserts that `host` has reported such a refusal, and that its status shows it.
#[track_caller]
fn assert_refusal(cluster: &Cluster, host: HostIndex, is_received: bool, reason: RefusalReason) {
    let refusals = cluster.get_status(host).refusals;
    let refusal = refusals.iter().find(|refusal| (refusal.is_received, refusal.reason) == (is_received, reason));
    let event = Event::Refusal(refusal.unwrap_or_else(|| panic!("d{host} has no {reason:?} in {refusals:?}")).clone());
    assert!(cluster.events.iter().any(|reported| reported.host == host && reported.event == event));
}

fn count_admissions(cluster: &Cluster, host: HostIndex) -> usize {
    cluster.events.iter().filter(|each| each.host == host && matches!(each.event, Event::Admission { .. })).count()
}

fn run_fault(simulation: &mut Simulation, fault: Fault, duration: Duration) {
    let fault = simulation.cluster.inject_fault(fault);
    simulation.run_for(duration);
    simulation.cluster.heal_fault(fault);
}

/// The first cluster lists hosts 0 to 4. The address of host 2 now belongs to the second one.
const FIRST_CLUSTER: [HostIndex; 4] = [0, 1, 3, 4];
const SECOND_CLUSTER: [HostIndex; 5] = [5, 6, 2, 7, 8];

fn start_two_clusters(second_names: [HostIndex; 5], seed: u64) -> Simulation {
    let mut simulation = build_simulation(10, 5, seed);
    start_daemons(&mut simulation, &FIRST_CLUSTER);
    wait_for_cluster(&mut simulation, &FIRST_CLUSTER, 2 * SECOND);
    configure_cluster(&mut simulation.cluster, &SECOND_CLUSTER, &SECOND_CLUSTER, &second_names);
    start_daemons(&mut simulation, &SECOND_CLUSTER);
    wait_for_cluster(&mut simulation, &SECOND_CLUSTER, 2 * SECOND);
    simulation
}

#[test]
fn restarted_daemon_joins_only_its_own_cluster() {
    // The clusters have no name in common, only that of the reused address, or all.
    for second_names in [[5, 6, 9, 7, 8], SECOND_CLUSTER, [0, 1, 2, 3, 4]] {
        let mut simulation = start_two_clusters(second_names, 0);
        // For 300 ms, only the reused address answers.
        let partition = simulation.cluster.inject_fault(Fault::Partition(vec![0, 1, 3]));
        simulation.cluster.restart_daemons(&[4]);
        simulation.run_for(300 * MILLISECOND);
        assert_eq!(simulation.cluster.get_status(4).state, State::Searching);
        assert_refusal(&simulation.cluster, 4, true, RefusalReason::OtherCluster);
        assert_refusal(&simulation.cluster, 2, false, RefusalReason::OtherCluster);
        simulation.cluster.heal_fault(partition);
        wait_for_cluster(&mut simulation, &FIRST_CLUSTER, 5 * SECOND);
        wait_for_cluster(&mut simulation, &SECOND_CLUSTER, Duration::ZERO);
        simulation.run_for(12 * SECOND);
        assert!(simulation.cluster.iterate_nodes().all(|node| node.get_status().refusals.is_empty()));
    }
}

#[test]
fn cluster_starts_although_another_name_has_one_of_its_addresses() {
    for seed in 0..5 {
        let mut simulation = start_two_clusters([5, 6, 9, 7, 8], seed);
        simulation.cluster.restart_daemons(&FIRST_CLUSTER);
        wait_for_cluster(&mut simulation, &FIRST_CLUSTER, 2 * SECOND);
        wait_for_cluster(&mut simulation, &SECOND_CLUSTER, Duration::ZERO);
    }
}

#[test]
fn running_daemons_found_a_new_generation_although_a_listed_host_is_foreign() {
    let mut simulation = start_two_clusters(SECOND_CLUSTER, 0);
    run_fault(&mut simulation, Fault::Partition(vec![0, 1]), 12 * SECOND);
    wait_for_cluster(&mut simulation, &FIRST_CLUSTER, 5 * SECOND);
}

#[test]
fn retired_hosts_found_no_cluster_while_they_reach_a_running_one() {
    for seed in 0..10 {
        let (retired_hosts, current_hosts) = ([0, 1, 2, 3], [4, 5, 6]);
        let mut simulation = build_simulation(7, 5, seed);
        configure_cluster(&mut simulation.cluster, &current_hosts, &current_hosts, &current_hosts);
        start_daemons(&mut simulation, &current_hosts);
        wait_for_cluster(&mut simulation, &current_hosts, 2 * SECOND);
        start_daemons(&mut simulation, &retired_hosts);
        simulation.run_for(12 * SECOND);
        run_fault(&mut simulation, Fault::Pause(vec![4]), 2 * SECOND);
        simulation.run_for(SECOND);
        for host in retired_hosts {
            assert_eq!(count_admissions(&simulation.cluster, host), 0, "seed {seed}");
            assert_refusal(&simulation.cluster, host, true, RefusalReason::OtherCluster);
        }
        assert_refusal(&simulation.cluster, 4, false, RefusalReason::OtherCluster);
        // The veto ends with the daemon that gave it.
        simulation.cluster.inject_fault(Fault::Crash(vec![4]));
        wait_for_cluster(&mut simulation, &retired_hosts, 12 * SECOND);
    }
}

/// The running cluster lists host 2, which has an outdated file and completes the majority of the old list.
fn start_hosts_with_overlapping_list(ring_size: usize, seed: u64) -> Simulation {
    let mut simulation = build_simulation(7, 5, seed);
    configure_cluster(&mut simulation.cluster, &[3, 4, 5, 6], &[2, 3, 4, 5, 6], &[2, 3, 4, 5, 6]);
    (0..3).for_each(|host| simulation.cluster.get_config_mut(host).settings.ring_size = ring_size);
    start_daemons(&mut simulation, &[3, 4, 5, 6]);
    wait_for_cluster(&mut simulation, &[3, 4, 5, 6], 2 * SECOND);
    start_daemons(&mut simulation, &[0, 1, 2]);
    simulation
}

#[test]
fn retired_hosts_with_an_overlapping_list_join_as_non_voters() {
    for seed in 0..100 {
        let mut simulation = start_hosts_with_overlapping_list(9, seed);
        wait_for_cluster(&mut simulation, &[0, 1, 2, 3, 4, 5, 6], 2 * SECOND);
    }
}

#[test]
fn retired_hosts_with_other_settings_found_no_cluster() {
    let mut simulation = start_hosts_with_overlapping_list(7, 0);
    simulation.run_for(3 * SECOND);
    assert_eq!(count_admissions(&simulation.cluster, 0), 0);
    assert_refusal(&simulation.cluster, 0, true, RefusalReason::OtherSettings);
    assert_refusal(&simulation.cluster, 3, false, RefusalReason::OtherSettings);
}

const HOSTS: [HostIndex; 5] = [0, 1, 2, 3, 4];
const ORIGINAL: HostIndex = 4;
const CLONE: HostIndex = 5;

/// Forms a cluster of [`HOSTS`]. [`CLONE`] has the name of [`ORIGINAL`] and its own address, and does not run yet.
fn prepare_clone(ring_size: usize, seed: u64) -> Simulation {
    let mut parameters = Parameters { seed, configured_host_count: 5, ..build_parameters(6) };
    (parameters.settings.ring_size, parameters.settings.commit_copies) = (ring_size, 2);
    let mut simulation = Simulation::new(parameters);
    simulation.start_cluster(5);
    configure_cluster(&mut simulation.cluster, &[CLONE], &[0, 1, 2, 3, CLONE], &HOSTS);
    simulation
}

fn prepare_clone_with_same_address(ring_size: usize, seed: u64) -> Simulation {
    let mut simulation = prepare_clone(ring_size, seed);
    *simulation.cluster.get_config_mut(CLONE) = simulation.cluster.get_config_mut(ORIGINAL).clone();
    simulation
}

#[track_caller]
fn assert_original_remains(simulation: &mut Simulation) {
    wait_for_cluster(simulation, &HOSTS, 5 * SECOND);
    assert_eq!([ORIGINAL, CLONE].map(|host| count_admissions(&simulation.cluster, host)), [1, 0]);
}

#[test]
fn duplicate_name_is_reported_and_takes_over_neither_in_a_pause_nor_in_a_restart() {
    for ring_size in [3, 5] {
        let mut simulation = prepare_clone(ring_size, 0);
        simulation.cluster.start_daemon(CLONE);
        simulation.run_for(SECOND);
        for (host, is_received) in
            [(CLONE, true), (ORIGINAL, false), (simulation.cluster.list_ring_members()[0], false)]
        {
            assert_refusal(&simulation.cluster, host, is_received, RefusalReason::DuplicateName);
        }
        run_fault(&mut simulation, Fault::Pause(vec![ORIGINAL]), 5 * SECOND);
        assert_original_remains(&mut simulation);
        run_fault(&mut simulation, Fault::Stop(vec![ORIGINAL]), 15 * SECOND);
        wait_for_cluster(&mut simulation, &HOSTS, 5 * SECOND);
        assert_eq!(count_admissions(&simulation.cluster, CLONE), 0);
    }
}

#[test]
fn duplicate_name_that_starts_during_a_pause_does_not_take_over() {
    let mut simulation = prepare_clone(5, 0);
    let pause = simulation.cluster.inject_fault(Fault::Pause(vec![ORIGINAL]));
    simulation.cluster.start_daemon(CLONE);
    simulation.run_for(2 * SECOND);
    assert_refusal(&simulation.cluster, CLONE, true, RefusalReason::NameInUse);
    simulation.cluster.heal_fault(pause);
    assert_original_remains(&mut simulation);
}

#[test]
fn host_returns_at_another_address_at_once_if_listed_there_and_otherwise_after_its_removal() {
    for (is_listed, timeout) in [(true, 2 * SECOND), (false, 12 * SECOND)] {
        let mut simulation = prepare_clone(5, 0);
        simulation.cluster.inject_fault(Fault::Crash(vec![ORIGINAL]));
        if is_listed {
            let hosts = simulation.cluster.get_config_mut(CLONE).hosts.clone();
            (0..4).for_each(|host| simulation.cluster.reload_hosts(host, hosts.clone()).unwrap());
        }
        simulation.cluster.start_daemon(CLONE);
        wait_for_cluster(&mut simulation, &[0, 1, 2, 3, CLONE], timeout);
    }
}

#[test]
fn duplicate_address_is_reported_and_does_not_take_over_in_a_pause() {
    for (ring_size, name) in [(3, ORIGINAL), (5, ORIGINAL), (5, CLONE)] {
        let mut simulation = prepare_clone_with_same_address(ring_size, 0);
        simulation.cluster.get_config_mut(CLONE).name = get_host_name(name);
        simulation.cluster.start_daemon(CLONE);
        // No answer reaches the clone, so only the cluster can know that it is a duplicate.
        simulation.run_for(SECOND);
        for host in [ORIGINAL, simulation.cluster.list_ring_members()[0]] {
            assert_refusal(&simulation.cluster, host, false, RefusalReason::DuplicateAddress);
        }
        let pause = simulation.cluster.inject_fault(Fault::Pause(vec![ORIGINAL]));
        (0..4).for_each(|host| simulation.cluster.set_neighbor(host, ORIGINAL, CLONE));
        simulation.run_for(2 * SECOND);
        assert_refusal(&simulation.cluster, CLONE, true, RefusalReason::DuplicateAddress);
        (0..4).for_each(|host| simulation.cluster.set_neighbor(host, ORIGINAL, ORIGINAL));
        simulation.cluster.heal_fault(pause);
        simulation.run_for(3 * SECOND);
        assert_eq!(simulation.cluster.get_status(ORIGINAL).state, State::Active);
        assert!(!simulation.cluster.list_ring_members().contains(&ORIGINAL));
        simulation.cluster.inject_fault(Fault::Crash(vec![CLONE]));
        assert_original_remains(&mut simulation);
    }
}

/// No claim reaches the original, so the clone is admitted like a restarted daemon.
#[test]
fn clone_that_receives_every_datagram_is_reported_and_stays_off_the_ring() {
    for (ring_size, seed) in (0..30).flat_map(|seed| [(3, seed), (5, seed)]) {
        println!("ring_size = {ring_size}, seed = {seed}");
        let simulation = run_clone_with_all_traffic(ring_size, seed);
        assert_eq!(count_admissions(&simulation.cluster, CLONE), 1);
        let ring = simulation.cluster.list_ring_members();
        assert!(!ring.contains(&ORIGINAL), "the shared address is on the ring {ring:?}");
        for host in ring.into_iter().chain([CLONE]) {
            assert_refusal(&simulation.cluster, host, false, RefusalReason::DuplicateAddress);
        }
    }
}

#[test]
fn alternating_neighbor_entries_affect_no_other_host() {
    for seed in 0..40 {
        let mut simulation = prepare_clone_with_same_address(5, seed);
        let (start_time, mut random) = (simulation.cluster.get_time(), fastrand::Rng::with_seed(seed));
        simulation.cluster.start_daemon(CLONE);
        for _ in 0..10 {
            for host in 0..4 {
                simulation.cluster.set_neighbor(host, ORIGINAL, if random.bool() { ORIGINAL } else { CLONE });
            }
            simulation.run_for(2 * SECOND);
        }
        let events = simulation.cluster.events.iter().filter(|each| each.time > start_time && each.host < ORIGINAL);
        for reported in events {
            let is_affected = match &reported.event {
                Event::Suspension { daemon, .. } => *daemon != get_host_name(ORIGINAL),
                Event::QuorumChange { .. } | Event::GenerationAbandoned { .. } => true,
                _ => false,
            };
            assert!(!is_affected, "seed {seed}: {reported:?}");
        }
        simulation.cluster.inject_fault(Fault::Crash(vec![CLONE]));
        (0..4).for_each(|host| simulation.cluster.set_neighbor(host, ORIGINAL, ORIGINAL));
        wait_for_cluster(&mut simulation, &HOSTS, 45 * SECOND);
    }
}

fn run_clone_with_all_traffic(ring_size: usize, seed: u64) -> Simulation {
    let mut simulation = prepare_clone_with_same_address(ring_size, seed);
    // A leaf can redirect the clone to its own address, which its kernel does not route to another host.
    (0..4).chain([CLONE]).for_each(|host| simulation.cluster.set_neighbor(host, ORIGINAL, CLONE));
    simulation.cluster.start_daemon(CLONE);
    simulation.run_for(2 * SECOND);
    simulation
}

/// Bug 117: the clone is admitted once the original is suspended.
#[test]
#[should_panic(expected = "the clone has replaced a running daemon")]
fn clone_that_receives_every_datagram_is_not_admitted() {
    let simulation = run_clone_with_all_traffic(3, 0);
    assert_eq!(count_admissions(&simulation.cluster, CLONE), 0, "the clone has replaced a running daemon");
}

/// The reply from the reused address would otherwise prove that the second cluster has replaced the first.
#[test]
fn daemon_that_reaches_only_a_younger_cluster_with_equal_names_keeps_its_generation() {
    let mut simulation = build_simulation(5, 3, 0);
    start_daemons(&mut simulation, &[0, 1, 2]);
    wait_for_cluster(&mut simulation, &[0, 1, 2], 2 * SECOND);
    let generation = simulation.cluster.get_status(0).generation;
    simulation.cluster.inject_fault(Fault::Partition(vec![1]));
    configure_cluster(&mut simulation.cluster, &[4, 2], &[3, 4, 2], &[0, 1, 2]);
    // With the generation file of host 2, the founding would wait for the end of the first cluster.
    simulation.cluster.reboot_hosts(&[4, 2]);
    simulation.run_for(5 * SECOND);
    assert_eq!(simulation.cluster.get_status(2).state, State::Active);
    assert_eq!(simulation.cluster.get_status(0).generation, generation);
}

/// Bug 1401. The clusters have the same names, and share two addresses. Host 0 has resolved only those.
#[test]
fn daemon_with_unresolved_addresses_does_not_join_a_cluster_with_the_same_names() {
    let mut simulation = build_simulation(8, 5, 0);
    configure_cluster(&mut simulation.cluster, &[1, 5, 6, 7], &[0, 1, 5, 6, 7], &HOSTS);
    start_daemons(&mut simulation, &[1, 5, 6, 7]);
    wait_for_cluster(&mut simulation, &[1, 5, 6, 7], 2 * SECOND);
    simulation.cluster.get_config_mut(0).hosts[2..].iter_mut().for_each(|host| host.address = None);
    simulation.cluster.start_daemon(0);
    simulation.run_for(3 * SECOND);
    assert_eq!(count_admissions(&simulation.cluster, 0), 0, "d0 has joined the other cluster");
}

/// Bug 1323. Each host restarts under a new name, with the old names in `previous_hosts`. A reload refuses that file.
#[test]
#[should_panic(expected = "timed out waiting until [0, 1, 2] form a cluster")]
fn cluster_forms_after_restarts_with_new_names_at_the_same_addresses() {
    let mut simulation = build_simulation(6, 3, 0);
    simulation.start_cluster(3);
    for host in 0..3 {
        let config = simulation.cluster.get_config_mut(host);
        config.previous_hosts = config.hosts.clone();
        configure_cluster(&mut simulation.cluster, &[host], &[0, 1, 2], &[3, 4, 5]);
        simulation.cluster.restart_daemons(&[host]);
        simulation.run_for(3 * SECOND);
    }
    wait_for_cluster(&mut simulation, &[0, 1, 2], 30 * SECOND);
}

/// Host 3 starts before the other hosts' reloads. For 2 s, either it or the sole ring member has no address for the two leaves.
/// Returns the refusals of host 3 at that time, and asserts that the lookups end them.
fn add_host_during_slow_lookups(is_requester_unresolved: bool) -> Vec<Refusal> {
    let mut parameters = Parameters { configured_host_count: 3, ..build_parameters(4) };
    (parameters.settings.ring_size, parameters.settings.commit_copies) = (1, 1);
    let mut simulation = Simulation::new(parameters);
    simulation.start_cluster(3);
    simulation.cluster.set_host_list(3, &[0, 1, 2, 3]);
    let member = simulation.cluster.list_ring_members()[0];
    let host = if is_requester_unresolved { 3 } else { member };
    let resolved_hosts = simulation.cluster.get_config_mut(host).hosts.clone();
    let mut hosts = resolved_hosts.clone();
    (0..3).filter(|&index| index != member).for_each(|index| hosts[index].address = None);
    simulation.cluster.reload_hosts(host, hosts).unwrap();
    simulation.cluster.start_daemon(3);
    simulation.run_for(2 * SECOND);
    let refusals = simulation.cluster.get_status(3).refusals;
    simulation.cluster.reload_hosts(host, resolved_hosts).unwrap();
    wait_for_cluster(&mut simulation, &[0, 1, 2, 3], 2 * SECOND);
    assert!(simulation.cluster.get_status(3).refusals.is_empty(), "a refusal has outlasted the admission");
    refusals
}

/// Bug 1550.
#[test]
#[should_panic(expected = "reason: OtherCluster")]
fn added_host_with_unresolved_names_is_not_refused() {
    assert_eq!(add_host_during_slow_lookups(true), []);
}

/// Bug 1550.
#[test]
#[should_panic(expected = "reason: OtherCluster")]
fn ring_member_with_unresolved_names_does_not_refuse_an_added_host() {
    assert_eq!(add_host_during_slow_lookups(false), []);
}
