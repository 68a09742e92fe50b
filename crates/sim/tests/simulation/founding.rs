//! A majority whose hosts reach each other founds a cluster, whatever the files, names and links of the others are.

use ordercast_core::status::{Event, State};
use ordercast_sim::{Fault, Filter, HostIndex, LinkRule, Parameters, Simulation};

use crate::cluster_identity::{configure_cluster, start_daemons, wait_for_cluster};
use crate::support::{
    BLOCKED, MILLISECOND, SECOND, block_links, build_parameters, build_ring_parameters, disable_followers,
};

fn build_simulation(host_count: usize, seed: u64) -> Simulation {
    Simulation::new(Parameters { seed, ..build_parameters(host_count) })
}

/// Starts every daemon, and waits until those of `hosts` are active, with a ring of several members.
fn expect_founding(simulation: &mut Simulation, hosts: &[HostIndex]) {
    start_daemons(simulation, &Vec::from_iter(0..simulation.cluster.parameters.host_count));
    simulation.wait_until(&format!("{hosts:?} are active"), 4 * SECOND, |cluster| {
        let mut statuses = hosts.iter().map(|&host| cluster.get_status(host));
        statuses.all(|status| status.state == State::Active && status.ring.len() >= 3)
    });
}

#[test]
fn searching_hosts_with_an_outdated_file_do_not_block_a_cold_start() {
    // The last case has a majority of the outdated list.
    for (outdated_count, listed_count, ring_size) in [(1, 8, 7), (1, 4, 9), (3, 4, 9)] {
        let mut simulation = build_simulation(9, 0);
        let [outdated_hosts, listed_hosts] = [outdated_count, listed_count].map(|count| Vec::from_iter(0..count));
        configure_cluster(&mut simulation.cluster, &outdated_hosts, &listed_hosts, &listed_hosts);
        simulation.cluster.get_config_mut(0).settings.ring_size = ring_size;
        expect_founding(&mut simulation, &Vec::from_iter(outdated_count..9));
    }
}

#[test]
fn host_without_resolved_names_refuses_nobody() {
    for unresolved_host in [0, 4] {
        let mut simulation = build_simulation(7, 0);
        let config = simulation.cluster.get_config_mut(unresolved_host);
        config.hosts.iter_mut().filter(|host| host.name != config.name).for_each(|host| host.address = None);
        expect_founding(&mut simulation, &Vec::from_iter((0..7).filter(|&host| host != unresolved_host)));
        assert!(simulation.cluster.events.iter().all(|reported| !matches!(reported.event, Event::Refusal(_))));
    }
}

#[test]
fn unresolved_names_do_not_reduce_the_default_replica_count() {
    let mut parameters = build_parameters(20);
    parameters.tuning.replica_count = None;
    let mut simulation = Simulation::new(parameters);
    (0..19).for_each(|host| simulation.cluster.get_config_mut(host).hosts[19].address = None);
    expect_founding(&mut simulation, &Vec::from_iter(0..20));
    simulation.wait_until("every host is a replica", 20 * SECOND, |cluster| cluster.get_status(0).replica_count == 20);
}

#[test]
fn first_hosts_with_few_links_do_not_block_a_cold_start() {
    // The first hosts reach each other and the next ones. The other hosts thus disagree on the first that answers.
    for (seed, faulty_count, reached_count) in [(0, 1, 1), (1, 1, 6), (2, 4, 3), (3, 8, 1)] {
        let mut simulation = build_simulation(21, seed);
        let unreached_hosts = Vec::from_iter(faulty_count + reached_count..21);
        (0..faulty_count).for_each(|host| _ = simulation.cluster.inject_fault(block_links(host, &unreached_hosts)));
        expect_founding(&mut simulation, &Vec::from_iter(faulty_count..21));
    }
}

#[test]
fn first_host_that_loses_large_datagrams_does_not_found() {
    let rule = LinkRule::impair_inbound(&[0], Filter::LargerThan(1390), BLOCKED);
    for rule in rule.add_reverse_direction() {
        let mut simulation = build_simulation(21, 0);
        simulation.cluster.inject_fault(Fault::Links(vec![rule]));
        expect_founding(&mut simulation, &Vec::from_iter(1..21));
        let first_admission =
            simulation.cluster.events.iter().find(|reported| matches!(reported.event, Event::Admission { .. }));
        assert_ne!(first_admission.unwrap().host, 0);
    }
}

#[test]
fn hosts_found_a_cluster_if_every_path_loses_large_datagrams() {
    let mut simulation = build_simulation(3, 0);
    simulation.cluster.inject_fault(Fault::Links(vec![LinkRule::impair_all(Filter::LargerThan(1390), BLOCKED)]));
    start_daemons(&mut simulation, &[0, 1, 2]);
    simulation.wait_until("every host is active", 4 * SECOND, |cluster| {
        (0..3).all(|host| cluster.get_status(host).state == State::Active)
    });
}

/// A learner's transfer has about 1,400 bytes, and arrives only if it does not fill a datagram.
#[test]
fn hosts_complete_their_ring_if_every_path_loses_full_jumbo_datagrams() {
    let mut simulation = build_simulation(3, 0);
    (0..3).for_each(|host| simulation.cluster.get_config_mut(host).settings.max_datagram_bytes = 8900);
    simulation.cluster.inject_fault(Fault::Links(vec![LinkRule::impair_all(Filter::LargerThan(8890), BLOCKED)]));
    expect_founding(&mut simulation, &[0, 1, 2]);
}

/// Bug 1056.
#[test]
fn ring_is_filled_if_every_path_loses_large_datagrams() {
    let mut simulation = build_simulation(3, 0);
    simulation.cluster.inject_fault(Fault::Links(vec![LinkRule::impair_all(Filter::LargerThan(1390), BLOCKED)]));
    expect_founding(&mut simulation, &[0, 1, 2]);
}

/// Each list has a majority of running hosts, and lists a majority of the other.
fn start_with_overlapping_lists(seed: u64) -> Simulation {
    let mut simulation = build_simulation(7, seed);
    configure_cluster(&mut simulation.cluster, &[0, 1, 2], &[0, 1, 2, 3, 4], &[0, 1, 2, 3, 4]);
    configure_cluster(&mut simulation.cluster, &[3, 4, 5, 6], &[2, 3, 4, 5, 6], &[2, 3, 4, 5, 6]);
    start_daemons(&mut simulation, &[0, 1, 2, 3, 4, 5, 6]);
    simulation
}

/// Bug 117: neither side can tell the other from hosts that are down.
#[test]
#[should_panic(expected = "both sides are active")]
fn hosts_with_overlapping_lists_found_one_cluster_during_a_partition() {
    let mut simulation = start_with_overlapping_lists(0);
    simulation.cluster.inject_fault(Fault::Partition(vec![0, 1, 2]));
    simulation.run_for(4 * SECOND);
    assert!(
        [0, 3].iter().any(|&host| simulation.cluster.get_status(host).state != State::Active),
        "both sides are active"
    );
}

#[test]
fn hosts_with_overlapping_lists_that_start_at_once_found_one_cluster() {
    for seed in 0..10 {
        let mut simulation = start_with_overlapping_lists(seed);
        simulation.wait_until("one generation has every daemon", 4 * SECOND, |cluster| {
            cluster.iterate_nodes().all(|node| node.get_status().active_daemon_count == 7)
        });
    }
}

#[test]
fn retired_hosts_that_start_with_the_current_ones_found_no_cluster() {
    let (retired_hosts, current_hosts) = ([0, 1, 2, 3], [4, 5, 6]);
    let mut simulation = build_simulation(7, 0);
    configure_cluster(&mut simulation.cluster, &retired_hosts, &[0, 1, 2, 3, 4], &[0, 1, 2, 3, 4]);
    configure_cluster(&mut simulation.cluster, &current_hosts, &current_hosts, &current_hosts);
    start_daemons(&mut simulation, &[0, 1, 2, 3, 4, 5, 6]);
    simulation.run_for(5 * SECOND);
    wait_for_cluster(&mut simulation, &current_hosts, SECOND);
    assert!(retired_hosts.iter().all(|&host| simulation.cluster.get_status(host).state == State::Searching));
}

#[test]
fn retired_hosts_found_no_cluster_while_the_current_one_has_no_quorum() {
    let (retired_hosts, current_hosts, old_list) = ([0, 1, 2, 3], [4, 5, 6, 7, 8], [0, 1, 2, 3, 4, 5]);
    let mut simulation = build_simulation(9, 0);
    configure_cluster(&mut simulation.cluster, &retired_hosts, &old_list, &old_list);
    configure_cluster(&mut simulation.cluster, &current_hosts, &current_hosts, &current_hosts);
    start_daemons(&mut simulation, &current_hosts);
    wait_for_cluster(&mut simulation, &current_hosts, 2 * SECOND);
    start_daemons(&mut simulation, &retired_hosts);
    simulation.cluster.inject_fault(Fault::Crash(vec![6, 7, 8]));
    simulation.run_for(25 * SECOND);
    assert!(simulation.cluster.iterate_nodes().all(|node| node.get_state() == State::Searching));
}

/// Starts two retired hosts at once, of which one cannot reach the running host in their list.
fn start_retired_hosts_with_a_broken_link(seed: u64) {
    let (retired_hosts, current_hosts) = ([0, 1], [2, 3, 4]);
    for unvetoed_host in retired_hosts {
        let mut simulation = build_simulation(5, seed);
        configure_cluster(&mut simulation.cluster, &retired_hosts, &[0, 1, 2], &[0, 1, 2]);
        configure_cluster(&mut simulation.cluster, &current_hosts, &current_hosts, &current_hosts);
        start_daemons(&mut simulation, &current_hosts);
        wait_for_cluster(&mut simulation, &current_hosts, 2 * SECOND);
        simulation.cluster.inject_fault(block_links(unvetoed_host, &[2]));
        start_daemons(&mut simulation, &retired_hosts);
        simulation.run_for(15 * SECOND);
        let states = retired_hosts.map(|host| simulation.cluster.get_status(host).state);
        assert_eq!(states, [State::Searching; 2], "the retired hosts have a cluster with seed = {seed}");
    }
}

#[test]
fn retired_host_with_a_veto_does_not_vote_for_one_without() {
    start_retired_hosts_with_a_broken_link(0);
}

#[test]
fn veto_outlasts_a_reload_during_a_pause_of_the_running_host() {
    let (retired_hosts, current_hosts) = ([0, 1], [2, 3, 4]);
    let mut simulation = build_simulation(5, 0);
    configure_cluster(&mut simulation.cluster, &retired_hosts, &[0, 1, 2], &[0, 1, 2]);
    configure_cluster(&mut simulation.cluster, &current_hosts, &current_hosts, &current_hosts);
    start_daemons(&mut simulation, &current_hosts);
    wait_for_cluster(&mut simulation, &current_hosts, 2 * SECOND);
    start_daemons(&mut simulation, &retired_hosts);
    simulation.run_for(3 * SECOND);
    simulation.cluster.inject_fault(Fault::Pause(vec![2]));
    simulation.run_for(SECOND / 10);
    for host in retired_hosts {
        let hosts = simulation.cluster.get_config_mut(host).hosts.clone();
        simulation.cluster.reload_hosts(host, hosts).unwrap();
    }
    simulation.run_for(3 * SECOND);
    assert_eq!(retired_hosts.map(|host| simulation.cluster.get_status(host).state), [State::Searching; 2]);
}

#[test]
fn new_machines_with_the_names_of_previous_hosts_are_no_majority_of_them() {
    for (replaced_count, expected_state) in [(1, State::Active), (2, State::Searching), (3, State::Searching)] {
        let mut simulation = build_simulation(3, 0);
        for host in 0..3 {
            let config = simulation.cluster.get_config_mut(host);
            config.previous_hosts = config.hosts.clone();
            config.previous_hosts[..replaced_count]
                .iter_mut()
                .for_each(|host| host.address.as_mut().unwrap().set_port(1));
        }
        start_daemons(&mut simulation, &[0, 1, 2]);
        simulation.run_for(3 * SECOND);
        assert_eq!([0, 1, 2].map(|host| simulation.cluster.get_status(host).state), [expected_state; 3]);
    }
}

/// A voter's one random probe in each round misses the running host with about 1 seed in 50.
#[test]
fn retired_host_asks_the_running_one_before_its_vote_takes_effect() {
    (0..1000).for_each(start_retired_hosts_with_a_broken_link);
}

/// Host 1 has missed its retirement, so its list is confirmed. Only it reaches the running host in that list.
#[test]
fn retired_host_with_a_confirmed_list_gives_no_majority_to_one_that_has_restarted() {
    let mut simulation = Simulation::new(Parameters { configured_host_count: 3, ..build_parameters(5) });
    let (old_list, current_hosts) = ([0, 1, 2], [2, 3, 4]);
    simulation.start_cluster(3);
    let partition = simulation.cluster.inject_fault(Fault::Partition(vec![1]));
    let crash = simulation.cluster.inject_fault(Fault::Crash(vec![0]));
    simulation.run_for(12 * SECOND);
    configure_cluster(&mut simulation.cluster, &current_hosts, &current_hosts, &current_hosts);
    simulation.cluster.restart_daemons(&[2]);
    start_daemons(&mut simulation, &[3, 4]);
    wait_for_cluster(&mut simulation, &current_hosts, 2 * SECOND);
    simulation.cluster.inject_fault(block_links(0, &[2]));
    configure_cluster(&mut simulation.cluster, &[0], &old_list, &old_list);
    [partition, crash].into_iter().for_each(|fault| simulation.cluster.heal_fault(fault));
    simulation.run_for(15 * SECOND);
    assert_eq!([0, 1].map(|host| simulation.cluster.get_status(host).state), [State::Searching; 2]);
}

/// Its process has seen a quorum use the old list, and then one use the new list.
#[test]
fn running_host_that_has_missed_a_change_does_not_block_a_cold_start() {
    let mut simulation = Simulation::new(Parameters { configured_host_count: 3, ..build_parameters(9) });
    let (all_hosts, current_hosts) = (Vec::from_iter(0..9), Vec::from_iter(1..9));
    simulation.start_cluster(3);
    let partition = simulation.cluster.inject_fault(Fault::Partition(vec![0]));
    configure_cluster(&mut simulation.cluster, &current_hosts, &all_hosts, &all_hosts);
    // With the generation files of two hosts, this founding would wait for the end of the first generation.
    simulation.cluster.reboot_hosts(&current_hosts);
    wait_for_cluster(&mut simulation, &current_hosts, 2 * SECOND);
    simulation.cluster.heal_fault(partition);
    wait_for_cluster(&mut simulation, &all_hosts, 15 * SECOND);
    let crash = simulation.cluster.inject_fault(Fault::Crash(current_hosts.clone()));
    simulation.run_for(12 * SECOND);
    simulation.cluster.heal_fault(crash);
    expect_founding(&mut simulation, &current_hosts);
}

/// A probe carries every second one of 62 entries. Those are racks 0 and 2 of 4.
#[test]
fn admission_depends_on_every_entry_of_a_long_list() {
    for (listed_racks, expected_state) in [(&[1, 2, 3][..], State::Active), (&[0], State::Searching)] {
        let mut simulation = build_simulation(62, 0);
        let mut sorted_hosts = Vec::from_iter(0..62);
        sorted_hosts.sort_by_key(HostIndex::to_string);
        let joining_host = sorted_hosts[3];
        let is_listed = |&(index, _): &(usize, HostIndex)| listed_racks.contains(&(index % 4));
        let hosts = Vec::from_iter(sorted_hosts.into_iter().enumerate().filter(is_listed).map(|(_, host)| host));
        let running_hosts = Vec::from_iter(hosts.iter().copied().filter(|&host| host != joining_host));
        configure_cluster(&mut simulation.cluster, &running_hosts, &hosts, &hosts);
        start_daemons(&mut simulation, &running_hosts);
        wait_for_cluster(&mut simulation, &running_hosts, 2 * SECOND);
        simulation.cluster.start_daemon(joining_host);
        simulation.run_for(SECOND);
        assert_eq!(simulation.cluster.get_status(joining_host).state, expected_state, "racks {listed_racks:?}");
    }
}

/// Returns 9 hosts whose `removal_timeout` is below the 3 s for which an incarnation waits for its first quorum, the 3
/// ring members, and the leaves. The leaves have lost power.
fn form_ring_without_leaves(seed: u64) -> (Simulation, Vec<HostIndex>, Vec<HostIndex>) {
    let mut parameters = Parameters { seed, ..disable_followers(build_ring_parameters(9, 3)) };
    parameters.settings.removal_timeout = 2400 * MILLISECOND;
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.run_for(SECOND);
    let ring = simulation.cluster.list_ring_members();
    let leaves = Vec::from_iter((0..9).filter(|host| !ring.contains(host)));
    simulation.cluster.inject_fault(Fault::PowerLoss(leaves.clone()));
    simulation.run_for(300 * MILLISECOND);
    (simulation, ring, leaves)
}

/// Requires that `hosts`, a bare majority, found a generation before the first of them gives its clients a notice.
fn expect_founding_before_notice(simulation: &mut Simulation, hosts: &[HostIndex]) {
    let clients = Vec::from_iter(hosts.iter().map(|&host| simulation.cluster.connect_client(host, "early").unwrap()));
    simulation.run_for(4 * SECOND);
    assert!(clients.iter().all(|&client| simulation.cluster.is_open(client)), "a notice precedes the founding");
    assert!(hosts.iter().all(|&host| simulation.cluster.get_status(host).state == State::Active));
}

#[test]
fn leaf_that_has_seen_no_quorum_leaves_a_lost_ring() {
    for seed in 0..4 {
        let (mut simulation, ring, leaves) = form_ring_without_leaves(seed);
        simulation.cluster.start_daemon(leaves[0]);
        simulation.wait_until("the leaf is admitted", 200 * MILLISECOND, |cluster| {
            cluster.get_status(leaves[0]).state == State::NoQuorum
        });
        simulation.cluster.inject_fault(Fault::PowerLoss(ring));
        start_daemons(&mut simulation, &leaves[1..5]);
        expect_founding_before_notice(&mut simulation, &leaves[..5]);
    }
}

/// The last member offers its generation until it notices that the token has stopped.
#[test]
fn member_of_a_lost_ring_does_not_retain_joining_daemons() {
    for seed in 0..4 {
        let (mut simulation, ring, leaves) = form_ring_without_leaves(seed);
        simulation.cluster.inject_fault(Fault::PowerLoss(ring[1..].to_vec()));
        start_daemons(&mut simulation, &leaves[..5]);
        expect_founding_before_notice(&mut simulation, &leaves[..5]);
    }
}
