//! Two generations that hosts with different lists have founded during a partition. One ends once the partition has healed.

use std::ops::Range;

use ordercast_core::status::{Event, State};
use ordercast_sim::{Fault, FaultId, HostIndex, Parameters, Simulation};

use crate::cluster_identity::{configure_cluster, start_daemons, wait_for_cluster};
use crate::support::{SECOND, block_links, build_parameters, build_ring_parameters};

/// The running hosts of one side, and the hosts that they list.
struct Side {
    hosts: Vec<HostIndex>,
    listed_hosts: Vec<HostIndex>,
}

impl Side {
    fn new(hosts: Range<HostIndex>, listed_hosts: Range<HostIndex>) -> Self {
        Self { hosts: hosts.collect(), listed_hosts: listed_hosts.collect() }
    }
}

/// Returns the partition, once each side has a quorum.
fn found_two_generations(simulation: &mut Simulation, sides: [&Side; 2]) -> FaultId {
    let partition = simulation.cluster.inject_fault(Fault::Partition(sides[0].hosts.clone()));
    for Side { hosts, listed_hosts } in sides {
        configure_cluster(&mut simulation.cluster, hosts, listed_hosts, listed_hosts);
        start_daemons(simulation, hosts);
    }
    sides.iter().for_each(|side| wait_for_cluster(simulation, &side.hosts, 4 * SECOND));
    simulation.run_for(2 * SECOND);
    partition
}

/// Heals `partition`, and requires that only the clients of `loser` get a notice, all within 2 s.
fn expect_end_of_generation(simulation: &mut Simulation, partition: FaultId, loser: &Side, winner: &Side) {
    let [ended_clients, kept_clients] = [loser, winner].map(|side| {
        Vec::from_iter(side.hosts.iter().map(|&host| simulation.cluster.connect_client(host, "client").unwrap()))
    });
    let generation = simulation.cluster.get_status(winner.hosts[0]).generation;
    simulation.cluster.heal_fault(partition);
    simulation.wait_until("every client of one side has a notice", 2 * SECOND, |cluster| {
        ended_clients.iter().all(|&client| !cluster.is_open(client))
    });
    simulation.run_for(15 * SECOND);
    assert!(kept_clients.iter().all(|&client| simulation.cluster.is_open(client)), "both generations have ended");
    assert_eq!(simulation.cluster.get_status(winner.hosts[0]).generation, generation);
}

fn count_admissions(simulation: &Simulation, hosts: &[HostIndex]) -> usize {
    let events = simulation.cluster.events.iter().filter(|reported| hosts.contains(&reported.host));
    events.filter(|reported| matches!(reported.event, Event::Admission { .. })).count()
}

#[test]
fn generation_with_the_shorter_list_ends_and_its_daemons_join_the_other() {
    for (seed, loser, winner) in [
        (0, Side::new(0..2, 0..3), Side::new(2..5, 0..5)),
        // The shorter list has no running host of the other side.
        (1, Side::new(0..2, 0..3), Side::new(3..9, 0..9)),
        // The longer list lacks two hosts of the other side.
        (2, Side::new(0..4, 0..6), Side::new(6..14, 2..14)),
        // A probe's sample has only a part of either list.
        (3, Side::new(0..17, 0..33), Side::new(17..40, 0..40)),
    ] {
        let mut simulation = Simulation::new(Parameters { seed, ..build_parameters(winner.hosts.last().unwrap() + 1) });
        let partition = found_two_generations(&mut simulation, [&loser, &winner]);
        expect_end_of_generation(&mut simulation, partition, &loser, &winner);
        wait_for_cluster(&mut simulation, &[&winner.hosts[..], &loser.hosts].concat(), SECOND);
    }
}

#[test]
fn one_generation_remains_if_the_lists_have_equal_lengths() {
    for seed in 0..4 {
        let mut simulation = Simulation::new(Parameters { seed, ..build_parameters(7) });
        let partition = found_two_generations(&mut simulation, [&Side::new(0..3, 0..5), &Side::new(3..7, 2..7)]);
        let generations = [0, 3].map(|host| simulation.cluster.get_status(host).generation);
        simulation.cluster.heal_fault(partition);
        wait_for_cluster(&mut simulation, &[0, 1, 2, 3, 4, 5, 6], 4 * SECOND);
        assert!(generations.contains(&simulation.cluster.get_status(0).generation), "both generations have ended");
    }
}

#[test]
fn generation_ends_if_the_other_reaches_only_one_of_its_leaves() {
    let (loser, winner) = (Side::new(0..4, 0..5), Side::new(5..11, 0..11));
    let mut simulation = Simulation::new(build_ring_parameters(11, 3));
    let partition = found_two_generations(&mut simulation, [&loser, &winner]);
    let members = Vec::from_iter(loser.hosts.iter().filter(|&&host| simulation.cluster.get_upstream(host).is_none()));
    assert_eq!(members.len(), 3);
    for &host in members {
        simulation.cluster.inject_fault(block_links(host, &winner.hosts));
    }
    expect_end_of_generation(&mut simulation, partition, &loser, &winner);
}

/// They have a confirmed list, and no host in it can veto them.
#[test]
fn superseded_daemons_that_are_refused_found_no_further_generation() {
    let (loser, winner) = (Side::new(0..2, 0..3), Side::new(3..9, 0..9));
    let mut simulation = Simulation::new(build_parameters(9));
    loser.hosts.iter().for_each(|&host| simulation.cluster.get_config_mut(host).settings.ring_size = 7);
    let partition = found_two_generations(&mut simulation, [&loser, &winner]);
    let admission_count = count_admissions(&simulation, &loser.hosts);
    expect_end_of_generation(&mut simulation, partition, &loser, &winner);
    assert_eq!(count_admissions(&simulation, &loser.hosts), admission_count);
    assert!(loser.hosts.iter().all(|&host| simulation.cluster.get_status(host).state == State::Searching));
}

/// The longer list has only a minority of the other.
#[test]
fn generation_of_another_cluster_continues() {
    let (first, second) = (Side::new(0..3, 0..3), Side::new(3..7, 2..7));
    let mut simulation = Simulation::new(build_parameters(7));
    let partition = found_two_generations(&mut simulation, [&first, &second]);
    let admission_count = count_admissions(&simulation, &[0, 1, 2, 3, 4, 5, 6]);
    simulation.cluster.heal_fault(partition);
    simulation.run_for(5 * SECOND);
    [first, second].iter().for_each(|side| wait_for_cluster(&mut simulation, &side.hosts, SECOND));
    assert_eq!(count_admissions(&simulation, &[0, 1, 2, 3, 4, 5, 6]), admission_count);
}

/// Bug 2472. The resumed ring still has a quorum in its table, and host 6 is absent from that.
#[test]
fn ring_that_resumes_without_a_lease_does_not_end_the_generation_that_has_replaced_it() {
    for seed in 0..20 {
        let mut simulation = Simulation::new(Parameters { seed, ..build_ring_parameters(7, 3) });
        simulation.start_cluster(6);
        simulation.run_for(SECOND + seed as u32 * SECOND / 20);
        let ring = simulation.cluster.list_ring_members();
        let other_hosts = Vec::from_iter((0..7).filter(|host| !ring.contains(host)));
        let pause = simulation.cluster.inject_fault(Fault::Pause(ring));
        simulation.cluster.restart_daemons(&other_hosts[..3]);
        simulation.cluster.start_daemon(6);
        wait_for_cluster(&mut simulation, &other_hosts, 15 * SECOND);
        simulation.run_for(2 * SECOND);
        let client = simulation.cluster.connect_client(6, "client").unwrap();
        simulation.cluster.heal_fault(pause);
        simulation.run_for(3 * SECOND);
        assert!(simulation.cluster.is_open(client), "with seed {seed}, the new generation has ended");
        simulation.finish_run();
    }
}
