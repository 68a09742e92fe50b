//! Changes of several hosts, and daemons that miss a change. The simulator checks P10.1 at every ordered request.

use std::ops::Range;
use std::time::Duration;

use ordercast_core::status::{RefusalReason, State};
use ordercast_core::{Config, HostChangeError};
use ordercast_sim::{Cluster, Fault, HostIndex, Parameters, Simulation, WorkloadParameters};
use ordercast_wire::request::Service;

use crate::support::{LoadedCluster, MILLISECOND, SECOND, build_parameters, build_ring_parameters};

fn list_hosts(range: Range<HostIndex>) -> Vec<HostIndex> {
    range.collect()
}

/// Forms a cluster of the first `configured_host_count` hosts. The others are down.
fn form_partial_cluster(parameters: Parameters, configured_host_count: usize) -> Simulation {
    let mut simulation = Simulation::new(Parameters { configured_host_count, ..parameters });
    simulation.start_cluster(configured_host_count);
    simulation
}

fn wait_for_adoption(simulation: &mut Simulation, hosts: &[HostIndex], host_count: usize) {
    let has_adopted = |cluster: &Cluster, host| {
        let status = cluster.get_status(host);
        status.state == State::Active && status.is_host_list_current && status.configured_daemon_count == host_count
    };
    simulation.wait_until("the cluster adopts the list", 30 * SECOND, |cluster| {
        hosts.iter().all(|&host| has_adopted(cluster, host))
    });
}

/// Sends on each of `hosts` for 4 s, and returns whether its last messages were ordered.
fn check_ordering<const N: usize>(simulation: &mut Simulation, hosts: [HostIndex; N]) -> [bool; N] {
    let name = format!("sender-{}", simulation.cluster.get_time().0);
    let senders = hosts.map(|host| simulation.cluster.connect_client(host, &name).unwrap());
    for _ in 0..200 {
        senders.iter().for_each(|&sender| _ = simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 10));
        simulation.run_for(20 * MILLISECOND);
    }
    let results = senders.map(|sender| simulation.cluster.count_unordered_requests(sender) < 10);
    assert_eq!(senders.map(|sender| simulation.cluster.get_unconfirmed_count(sender) < 10), results, "confirmations");
    senders.into_iter().for_each(|sender| simulation.cluster.close_connection(sender));
    results
}

#[test]
fn one_reload_adds_retires_or_replaces_many_hosts_without_a_disconnect() {
    let mut loaded = LoadedCluster::start_default(Parameters { configured_host_count: 3, ..build_parameters(12) });
    let all_hosts = list_hosts(0..12);
    for [previous_hosts, hosts] in [[0..3, 0..9], [0..9, 0..3], [0..3, 7..12]].map(|ranges| ranges.map(list_hosts)) {
        for &host in &all_hosts {
            loaded.simulation.cluster.change_hosts(host, &hosts, &previous_hosts).unwrap();
            loaded.simulation.run_for(20 * MILLISECOND);
        }
        wait_for_adoption(&mut loaded.simulation, &all_hosts, hosts.len());
        all_hosts.iter().for_each(|&host| loaded.simulation.cluster.set_host_list(host, &hosts));
    }
    loaded.finish_run().assert_only_affected(&[]);
}

#[test]
fn change_of_several_names_needs_the_clusters_list_as_previous_hosts() {
    let mut simulation = Simulation::form_cluster(build_parameters(5));
    let cluster = &mut simulation.cluster;
    let expected = || Err(HostChangeError::SeveralNames { added: Vec::new(), removed_count: 2, host_count: 5 });
    assert_eq!(cluster.change_hosts(0, &[0, 1, 2], &[]), expected());
    assert_eq!(cluster.change_hosts(0, &[0, 1, 2], &[0, 1, 2, 3]), expected());
    assert_eq!(cluster.change_hosts(0, &[0, 1, 2], &[4, 3, 2, 1, 0]), Ok(()));
    simulation.run_for(SECOND);
    // The other daemons have not reloaded, so `previous_hosts` must stay.
    assert_eq!(simulation.cluster.change_hosts(0, &[0, 1, 2], &[]), expected());
    assert_eq!(simulation.cluster.change_hosts(0, &[1, 2, 3, 4], &[]), Err(HostChangeError::PendingChange));
    assert_eq!(simulation.cluster.change_hosts(0, &[0, 1, 2, 3, 4], &[]), Ok(()));
    simulation.finish_run();
}

#[test]
fn added_hosts_order_nothing_while_they_are_cut_off_from_the_previous_ones() {
    let mut simulation = form_partial_cluster(build_parameters(9), 3);
    let (previous_hosts, hosts) = (list_hosts(0..3), list_hosts(0..9));
    let partition = simulation.cluster.inject_fault(Fault::Partition(vec![0, 1]));
    for &host in &hosts {
        simulation.cluster.change_hosts(host, &hosts, &previous_hosts).unwrap();
    }
    simulation.cluster.restart_daemons(&hosts[2..]);
    assert_eq!(check_ordering(&mut simulation, [0, 5]), [true, false]);
    simulation.cluster.heal_fault(partition);
    wait_for_adoption(&mut simulation, &hosts, 9);
    simulation.finish_run();
}

#[test]
fn remaining_hosts_order_nothing_while_they_are_cut_off_from_the_retired_ones() {
    let mut simulation = Simulation::form_cluster(build_parameters(9));
    let (previous_hosts, hosts) = (list_hosts(0..9), list_hosts(0..3));
    let partition = simulation.cluster.inject_fault(Fault::Partition(hosts.clone()));
    for &host in &hosts {
        simulation.cluster.change_hosts(host, &hosts, &previous_hosts).unwrap();
    }
    simulation.cluster.restart_daemons(&hosts);
    assert_eq!(check_ordering(&mut simulation, [0, 5]), [false, true]);
    simulation.cluster.heal_fault(partition);
    (3..9).for_each(|host| simulation.cluster.change_hosts(host, &hosts, &previous_hosts).unwrap());
    wait_for_adoption(&mut simulation, &previous_hosts, 3);
    simulation.finish_run();
}

#[test]
fn cold_start_during_a_change_needs_the_previous_majority_only_once() {
    let mut simulation = form_partial_cluster(build_parameters(9), 3);
    let (previous_hosts, hosts) = (list_hosts(0..3), list_hosts(0..9));
    for &host in &hosts {
        simulation.cluster.change_hosts(host, &hosts, &previous_hosts).unwrap();
    }
    simulation.cluster.restart_daemons(&hosts);
    simulation.wait_until_formed();
    assert_eq!(check_ordering(&mut simulation, [5]), [true]);
    simulation.cluster.inject_fault(Fault::Crash(previous_hosts));
    assert_eq!(check_ordering(&mut simulation, [5]), [true]);
    simulation.finish_run();
}

/// Host 0 is paused with the ring of the first generation, while the second one grows from 3 to 5 hosts.
#[test]
fn restarted_daemon_gives_no_quorum_to_a_generation_with_an_outdated_list() {
    let mut simulation = form_partial_cluster(build_ring_parameters(5, 1), 3);
    assert_eq!(simulation.cluster.list_ring_members(), [0]);
    let pause = simulation.cluster.inject_fault(Fault::Pause(vec![0]));
    simulation.cluster.restart_daemons(&[1, 2]);
    simulation.run_for(5 * SECOND);
    for host_count in [4, 5] {
        let hosts = list_hosts(0..host_count);
        hosts[1..].iter().for_each(|&host| simulation.cluster.set_host_list(host, &hosts));
        simulation.cluster.restart_daemons(&[host_count - 1]);
        wait_for_adoption(&mut simulation, &hosts[1..], host_count);
    }
    assert_eq!(simulation.cluster.list_ring_members().len(), 1);
    let leaf = if simulation.cluster.get_upstream(1).is_some() { 1 } else { 2 };
    simulation.cluster.inject_fault(Fault::Partition(vec![0, leaf]));
    simulation.cluster.restart_daemons(&[leaf]);
    simulation.cluster.heal_fault(pause);
    assert_eq!(check_ordering(&mut simulation, [0, 4]), [false, true]);
}

#[test]
fn daemon_that_missed_changes_accepts_the_clusters_list_and_the_next_change() {
    for (missed_host_counts, next_host_count) in [(&[6][..], 5), (&[6, 5], 5), (&[6, 5], 4)] {
        let mut loaded = LoadedCluster::start_default(build_parameters(7));
        let (simulation, other_hosts) = (&mut loaded.simulation, list_hosts(1..7));
        let pause = simulation.cluster.inject_fault(Fault::Pause(vec![0]));
        for &host_count in missed_host_counts {
            other_hosts.iter().for_each(|&host| simulation.cluster.set_host_list(host, &list_hosts(0..host_count)));
            wait_for_adoption(simulation, &other_hosts, host_count);
        }
        simulation.cluster.heal_fault(pause);
        simulation.wait_until_formed();
        simulation.run_for(SECOND);
        (0..7).for_each(|host| simulation.cluster.set_host_list(host, &list_hosts(0..next_host_count)));
        wait_for_adoption(simulation, &list_hosts(0..7), next_host_count);
        loaded.finish_run().assert_no_disconnect();
    }
}

#[test]
fn daemon_that_was_down_during_a_large_change_accepts_the_list_of_those_that_refuse_it() {
    let mut simulation = Simulation::form_cluster(build_parameters(9));
    let (previous_hosts, hosts) = (list_hosts(0..9), list_hosts(0..4));
    let crash = simulation.cluster.inject_fault(Fault::Crash(vec![0]));
    (1..9).for_each(|host| simulation.cluster.change_hosts(host, &hosts, &previous_hosts).unwrap());
    wait_for_adoption(&mut simulation, &previous_hosts[1..], 4);
    (1..9).for_each(|host| simulation.cluster.set_host_list(host, &hosts));
    simulation.cluster.heal_fault(crash);
    simulation.run_for(SECOND);
    assert_eq!(simulation.cluster.get_status(0).state, State::Searching);
    simulation.cluster.set_host_list(0, &hosts);
    wait_for_adoption(&mut simulation, &previous_hosts, 4);
    simulation.finish_run();
}

#[test]
fn retired_hosts_count_for_a_cold_start_during_their_retirement() {
    let mut simulation = Simulation::form_cluster(build_parameters(9));
    let (previous_hosts, hosts) = (list_hosts(0..9), list_hosts(0..3));
    let crash = simulation.cluster.inject_fault(Fault::Crash(previous_hosts.clone()));
    (0..9).for_each(|host| simulation.cluster.change_hosts(host, &hosts, &previous_hosts).unwrap());
    simulation.cluster.heal_fault(crash);
    wait_for_adoption(&mut simulation, &previous_hosts, 3);
    assert_eq!(check_ordering(&mut simulation, [0]), [true]);
    simulation.finish_run();
}

#[test]
fn generation_orders_nothing_if_the_previous_hosts_leave_right_after_their_founding_votes() {
    let mut simulation = Simulation::new(build_parameters(9));
    let (previous_hosts, hosts) = (list_hosts(6..9), list_hosts(0..9));
    for &host in &hosts {
        simulation.cluster.change_hosts(host, &hosts, &previous_hosts).unwrap();
        simulation.cluster.start_daemon(host);
    }
    simulation.wait_until("a generation is founded", SECOND, |cluster| cluster.get_status(0).generation.is_some());
    simulation.cluster.inject_fault(Fault::Partition(previous_hosts));
    assert_eq!(check_ordering(&mut simulation, [0]), [false]);
    simulation.finish_run();
}

/// Deploys a random list to one host after another, with a partition, a pause or restarts after each.
fn change_hosts_under_faults(seed: u64) {
    const HOST_COUNT: usize = 9;
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut draw_hosts = |count: Range<usize>| {
        let mut hosts = list_hosts(0..HOST_COUNT);
        rng.shuffle(&mut hosts);
        hosts.truncate(rng.usize(count));
        hosts
    };
    let (hosts, previous_hosts) = (draw_hosts(1..HOST_COUNT + 1), list_hosts(0..1 + seed as usize % HOST_COUNT));
    let mut parameters = Parameters { seed, ..build_ring_parameters(HOST_COUNT, 3) };
    parameters.settings.removal_timeout = 2 * SECOND;
    let mut simulation = form_partial_cluster(parameters, previous_hosts.len());
    simulation.start_workload(WorkloadParameters { mean_interval: 10 * MILLISECOND, ..WorkloadParameters::new(18) });
    let mut faults = Vec::new();
    for (step, host) in draw_hosts(HOST_COUNT..HOST_COUNT + 1).into_iter().enumerate() {
        let cluster = &mut simulation.cluster;
        cluster.change_hosts(host, &hosts, &previous_hosts).unwrap();
        cluster.start_daemon(host);
        if step % 3 == 0 {
            faults.drain(..).for_each(|fault| cluster.heal_fault(fault));
            // The partition between the two lists is the most likely to let both order.
            let isolated_hosts = if seed.is_multiple_of(2) { hosts.clone() } else { draw_hosts(1..HOST_COUNT) };
            faults.push(cluster.inject_fault(Fault::Partition(isolated_hosts)));
            faults.push(cluster.inject_fault(Fault::Pause(draw_hosts(0..2))));
        }
        let running_hosts = cluster.list_running_hosts();
        cluster
            .restart_daemons(&Vec::from_iter(draw_hosts(0..5).into_iter().filter(|host| running_hosts.contains(host))));
        simulation.run_for(draw_hosts(0..HOST_COUNT).len() as u32 * 300 * MILLISECOND);
    }
    simulation.cluster.heal_all_faults();
    wait_for_adoption(&mut simulation, &list_hosts(0..HOST_COUNT), hosts.len());
    simulation.finish_run();
}

#[test]
fn random_changes_under_partitions_and_restarts_let_one_generation_order() {
    for seed in 0..36 {
        println!("seed = {seed}");
        change_hosts_under_faults(seed);
    }
}

#[test]
fn ring_spreads_over_reloaded_failure_domains_and_survives_the_loss_of_one() {
    let mut loaded = LoadedCluster::start_default(build_parameters(15));
    let hosts = Vec::from_iter((0..15).map(|index| loaded.get_host(index)));
    for (index, &host) in hosts.iter().enumerate() {
        let set_label = |config: &mut Config| config.failure_domain = format!("rack-{}", index / 5);
        loaded.simulation.cluster.reload_settings(host, set_label).unwrap();
    }
    loaded.simulation.wait_until("the ring has three members in the first rack", 10 * SECOND, |cluster| {
        cluster.list_ring_members().iter().filter(|host| hosts[..5].contains(host)).count() == 3
    });
    loaded.simulation.cluster.inject_fault(Fault::Crash(hosts[..5].to_vec()));
    loaded.simulation.run_for(12 * SECOND);
    assert!(loaded.finish_run().list_disconnected_hosts().iter().all(|host| hosts[..5].contains(host)));
}

#[test]
fn ring_is_not_complete_while_retired_hosts_fill_it() {
    let mut simulation = Simulation::form_cluster(build_ring_parameters(6, 3));
    let (all_hosts, retired_hosts) = (list_hosts(0..6), simulation.cluster.list_ring_members());
    let listed_hosts = Vec::from_iter(all_hosts.iter().copied().filter(|host| !retired_hosts.contains(host)));
    all_hosts.iter().for_each(|&host| simulation.cluster.change_hosts(host, &listed_hosts, &all_hosts).unwrap());
    simulation.wait_until("the status allows the next step", 10 * SECOND, |cluster| {
        let status = cluster.get_status(listed_hosts[0]);
        status.is_host_list_current && status.is_ring_complete
    });
    assert_eq!(simulation.cluster.get_status(listed_hosts[0]).retired_replicas, [""; 0]);
    assert!(simulation.cluster.list_ring_members().iter().all(|host| listed_hosts.contains(host)));
}

#[test]
fn daemon_that_has_never_seen_a_quorum_accepts_any_list() {
    let mut simulation = Simulation::new(Parameters { configured_host_count: 5, ..build_parameters(7) });
    simulation.cluster.start_daemon(0);
    simulation.run_for(SECOND);
    assert_eq!(simulation.cluster.change_hosts(0, &list_hosts(0..7), &[]), Ok(()));
}

/// The returning host has never had `previous_hosts`, and its list is the target of the undo.
#[test]
fn host_that_has_missed_a_change_founds_no_generation_during_the_undo() {
    let (old_list, new_list) = (list_hosts(0..3), list_hosts(0..7));
    for (outdated_host, other_host) in [(0, 1), (1, 0)] {
        let mut simulation = form_partial_cluster(build_parameters(7), 3);
        let crash = simulation.cluster.inject_fault(Fault::Crash(vec![outdated_host]));
        let running_hosts = [vec![other_host], list_hosts(2..7)].concat();
        for &host in &running_hosts {
            simulation.cluster.change_hosts(host, &new_list, &old_list).unwrap();
            simulation.cluster.start_daemon(host);
        }
        wait_for_adoption(&mut simulation, &running_hosts, 7);
        simulation.run_for(3 * SECOND);
        simulation.cluster.inject_fault(Fault::Partition(vec![0, 1]));
        simulation.run_for(SECOND);
        running_hosts.iter().for_each(|&host| simulation.cluster.change_hosts(host, &old_list, &new_list).unwrap());
        simulation.cluster.heal_fault(crash);
        simulation.run_for(15 * SECOND);
        assert_eq!(check_ordering(&mut simulation, [other_host, 2]), [false, true]);
    }
}

#[test]
fn cold_start_succeeds_if_only_the_first_host_has_deleted_previous_hosts() {
    let mut simulation = Simulation::new(build_parameters(5));
    (1..5).for_each(|host| simulation.cluster.change_hosts(host, &list_hosts(0..5), &list_hosts(0..3)).unwrap());
    (0..5).for_each(|host| simulation.cluster.start_daemon(host));
    simulation.wait_until("the cluster is formed", 5 * SECOND, Cluster::is_formed);
}

/// No host of the daemon's list is left to tell it which list the cluster uses.
#[test]
fn daemon_that_has_missed_the_retirement_of_all_its_peers_accepts_the_current_list() {
    let mut simulation = form_partial_cluster(build_parameters(5), 3);
    let partition = simulation.cluster.inject_fault(Fault::Partition(vec![2]));
    simulation.run_for(12 * SECOND);
    for host in [0, 1, 3, 4] {
        simulation.cluster.change_hosts(host, &list_hosts(2..5), &list_hosts(0..3)).unwrap();
        simulation.cluster.start_daemon(host);
    }
    wait_for_adoption(&mut simulation, &[3, 4], 3);
    simulation.run_for(3 * SECOND);
    simulation.cluster.inject_fault(Fault::Stop(vec![0, 1]));
    simulation.run_for(3 * SECOND);
    simulation.cluster.heal_fault(partition);
    simulation.run_for(SECOND);
    assert!(simulation.cluster.change_hosts(2, &list_hosts(2..5), &[]).is_err());
    simulation.cluster.prepare_reload(2);
    simulation.run_for(50 * MILLISECOND);
    assert!(simulation.cluster.change_hosts(2, &[1, 3], &[]).is_err(), "only the cluster's list is confirmed");
    assert_eq!(simulation.cluster.change_hosts(2, &list_hosts(2..5), &[]), Ok(()));
    wait_for_adoption(&mut simulation, &[2, 3, 4], 3);
}

/// The cluster adopts a raise before its withdrawal if every other daemon has proposed it meanwhile.
#[test]
fn daemon_accepts_the_clusters_timeout_only_if_its_own_raise_was_not_adopted() {
    for is_adopted in [false, true] {
        let mut simulation = Simulation::form_cluster(build_parameters(3));
        let raise_timeout = |config: &mut Config| config.settings.suspicion_timeout *= 2;
        simulation.cluster.reload_settings(0, raise_timeout).unwrap();
        simulation.run_for(SECOND);
        assert!(simulation.cluster.reload_settings(0, |config| config.settings.suspicion_timeout /= 2).is_err());
        if is_adopted {
            let partition = simulation.cluster.inject_fault(Fault::Partition(vec![0]));
            [1, 2].into_iter().for_each(|host| simulation.cluster.reload_settings(host, raise_timeout).unwrap());
            simulation.run_for(SECOND);
            simulation.cluster.prepare_reload(0);
            simulation.cluster.heal_fault(partition);
        }
        for _ in 0..20 {
            assert!(!is_adopted || simulation.cluster.reload_settings(0, |_| {}).is_err());
            simulation.cluster.prepare_reload(0);
            simulation.run_for(50 * MILLISECOND);
        }
        assert_eq!(simulation.cluster.reload_settings(0, |_| {}).is_err(), is_adopted);
        simulation.finish_run();
    }
}

/// The cluster refuses the daemon for its timeout, and not for its list.
#[test]
fn daemon_that_has_missed_a_change_of_hosts_and_a_higher_timeout_accepts_the_current_file() {
    let mut simulation = form_partial_cluster(build_parameters(7), 5);
    let partition = simulation.cluster.inject_fault(Fault::Partition(vec![4]));
    simulation.run_for(12 * SECOND);
    let (other_hosts, raise_timeout) =
        ([0, 1, 2, 3, 5, 6], |config: &mut Config| config.settings.suspicion_timeout *= 2);
    for host in other_hosts {
        simulation.cluster.change_hosts(host, &list_hosts(0..7), &list_hosts(0..5)).unwrap();
        simulation.cluster.reload_settings(host, raise_timeout).unwrap();
        simulation.cluster.start_daemon(host);
    }
    wait_for_adoption(&mut simulation, &other_hosts, 7);
    simulation.run_for(3 * SECOND);
    simulation.cluster.heal_fault(partition);
    simulation.run_for(SECOND);
    let refusals = simulation.cluster.get_status(4).refusals;
    assert!(!refusals.is_empty() && refusals.iter().all(|refusal| refusal.reason == RefusalReason::OtherSettings));
    assert_eq!(simulation.cluster.change_hosts(4, &list_hosts(0..7), &[]), Ok(()));
    simulation.cluster.reload_settings(4, raise_timeout).unwrap();
    wait_for_adoption(&mut simulation, &list_hosts(0..7), 7);
}

#[test]
fn ring_is_complete_without_a_leaf_only_host() {
    let mut simulation = Simulation::new(build_parameters(5));
    simulation.cluster.get_config_mut(4).tuning.is_leaf_only = true;
    (0..5).for_each(|host| simulation.cluster.start_daemon(host));
    simulation.wait_until("every daemon reports a complete ring of four", 10 * SECOND, |cluster| {
        (0..5)
            .map(|host| cluster.get_status(host))
            .all(|status| (status.count_active_hosts(), status.ring.len(), status.is_ring_complete) == (5, 4, true))
    });
}

#[test]
fn ring_is_uneven_until_a_returned_failure_domain_has_a_member() {
    let mut simulation = Simulation::form_cluster(Parameters { failure_domain_count: 3, ..build_parameters(15) });
    let rack = Vec::from_iter((0..15).filter(|host| host % 3 == 2));
    let fault = simulation.cluster.inject_fault(Fault::Stop(rack.clone()));
    simulation.run_for(5 * SECOND);
    simulation.cluster.heal_fault(fault);
    simulation.wait_until("the status allows the next step", 20 * SECOND, |cluster| {
        let status = cluster.get_status(0);
        status.count_active_hosts() == 15 && status.is_ring_complete && !status.is_ring_uneven
    });
    let ring = simulation.cluster.list_ring_members();
    assert!((0..3).all(|domain| 2 * ring.iter().filter(|&host| host % 3 == domain).count() < ring.len()), "{ring:?}");
}

#[test]
fn host_that_restarts_during_its_retirement_keeps_its_failure_domain() {
    for seed in 0..3 {
        let parameters = Parameters { seed, failure_domain_count: 3, ..build_ring_parameters(12, 5) };
        let mut simulation = Simulation::form_cluster(parameters);
        simulation.run_for(3 * SECOND);
        let count_members = |ring: &[HostIndex], domain| ring.iter().filter(|&host| host % 3 == domain).count();
        let ring = simulation.cluster.list_ring_members();
        let retired = (0..12).find(|host| !ring.contains(host) && count_members(&ring, host % 3) == 2).unwrap();
        let fault = simulation.cluster.inject_fault(Fault::Stop(vec![retired]));
        simulation.run_for(SECOND);
        let config = simulation.cluster.get_config_mut(retired);
        config.hosts.remove(retired);
        config.failure_domain.clear();
        simulation.cluster.heal_fault(fault);
        simulation.run_for(3 * SECOND);
        let member = ring.into_iter().find(|host| host % 3 != retired % 3).unwrap();
        simulation.cluster.inject_fault(Fault::Stop(vec![member]));
        simulation.run_for(3 * SECOND);
        let ring = simulation.cluster.list_ring_members();
        assert_eq!((ring.len(), count_members(&ring, retired % 3)), (5, 2), "seed {seed}: {ring:?}");
    }
}

#[test]
fn voter_wait_of_a_remaining_host_lasts_until_the_added_hosts_count_for_quorum() {
    let mut simulation = form_partial_cluster(build_parameters(7), 3);
    (3..7).for_each(|host| simulation.cluster.start_daemon(host));
    simulation.run_for(5 * SECOND);
    let (old_list, new_list) = (list_hosts(0..3), list_hosts(0..7));
    new_list.iter().for_each(|&host| simulation.cluster.change_hosts(host, &new_list, &old_list).unwrap());
    simulation.cluster.inject_fault(Fault::Crash(vec![6]));
    wait_for_adoption(&mut simulation, &[0], 7);
    simulation.run_for((simulation.cluster.get_status(0).voter_wait_ms as u32 + 200) * MILLISECOND);
    let sender = simulation.cluster.connect_client(0, "sender").unwrap();
    for _ in 0..20 {
        assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 10));
        simulation.run_for(100 * MILLISECOND);
        assert_eq!(simulation.cluster.get_unconfirmed_count(sender), 0, "the ordering has paused after voter_wait_ms");
    }
}

/// Its other files can prevent the admission, after which it would accept the value too.
#[test]
fn daemon_that_has_never_seen_a_quorum_accepts_a_lower_timeout_after_one_lease() {
    let mut parameters = build_parameters(3);
    parameters.settings.suspicion_timeout *= 2;
    let mut simulation = Simulation::new(parameters);
    simulation.cluster.start_daemon(0);
    let lower_timeout = |config: &mut Config| config.settings.suspicion_timeout = 100 * MILLISECOND;
    simulation.run_for(simulation.cluster.get_node(0).unwrap().get_lease_limit() - 100 * MILLISECOND);
    assert!(simulation.cluster.reload_settings(0, lower_timeout).is_err());
    simulation.cluster.prepare_reload_without_admission(0);
    assert!(simulation.cluster.reload_settings(0, lower_timeout).is_err(), "a lease can remain");
    simulation.run_for(SECOND);
    simulation.cluster.prepare_reload_without_admission(0);
    assert_eq!(simulation.cluster.reload_settings(0, lower_timeout), Ok(()));
}

#[test]
fn voter_wait_covers_an_added_host_that_starts_after_the_adoption() {
    let mut simulation = form_partial_cluster(build_parameters(6), 5);
    simulation.cluster.inject_fault(Fault::Crash(vec![4]));
    [0, 1, 2, 3, 5].into_iter().for_each(|host| simulation.cluster.set_host_list(host, &list_hosts(0..6)));
    wait_for_adoption(&mut simulation, &[0], 6);
    simulation.run_for(5 * SECOND);
    simulation.cluster.start_daemon(5);
    wait_for_adoption(&mut simulation, &[5], 6);
    simulation.run_for(10 * MILLISECOND);
    let [own_wait_ms, other_wait_ms] = [5, 0].map(|host| simulation.cluster.get_status(host).voter_wait_ms);
    // Each estimate is that of the last poll, which is up to one heartbeat interval old.
    assert!(own_wait_ms > 1000 && other_wait_ms + 50 >= own_wait_ms, "d0 waits {other_wait_ms} of {own_wait_ms} ms");
}

/// The hosts reload a longer list, and their largest minority crashes after `crash_delay`. The added ones start 1 s later.
fn assert_crash_before_start_disconnects_nobody([previous_count, host_count]: [usize; 2], crash_delay: Duration) {
    let mut simulation = form_partial_cluster(build_parameters(host_count), previous_count);
    let client = simulation.cluster.connect_client(0, "client").unwrap();
    let (previous_hosts, hosts) = (list_hosts(0..previous_count), list_hosts(0..host_count));
    hosts.iter().for_each(|&host| simulation.cluster.change_hosts(host, &hosts, &previous_hosts).unwrap());
    simulation.run_for(crash_delay);
    simulation.cluster.inject_fault(Fault::Crash(list_hosts(previous_count / 2 + 1..previous_count)));
    simulation.run_for(SECOND);
    (previous_count..host_count).for_each(|host| simulation.cluster.start_daemon(host));
    simulation.run_for(3 * SECOND);
    assert_eq!(simulation.cluster.get_status(0).configured_daemon_count, host_count);
    simulation.run_for(8 * SECOND);
    assert!(simulation.cluster.is_open(client), "the client was disconnected");
    simulation.finish_run();
}

/// Bug 1322.
#[test]
fn crash_between_a_reload_and_the_start_of_the_added_hosts_disconnects_nobody() {
    for host_counts in [[3, 4], [3, 5], [5, 6]] {
        assert_crash_before_start_disconnects_nobody(host_counts, 9 * SECOND);
    }
}

/// Bug 1322. The cluster has adopted the list, and no majority can witness the admission of the added host.
#[test]
#[should_panic(expected = "the client was disconnected")]
fn crash_before_a_late_start_of_the_added_host_disconnects_nobody() {
    assert_crash_before_start_disconnects_nobody([3, 4], 12 * SECOND);
}

/// Bug 1412.
#[test]
fn list_without_the_crashed_hosts_is_adopted_at_once() {
    let mut simulation = form_partial_cluster(build_parameters(8), 7);
    simulation.cluster.inject_fault(Fault::Crash(list_hosts(4..7)));
    simulation.run_for(2 * SECOND);
    (0..4).for_each(|host| simulation.cluster.change_hosts(host, &[0, 1, 2, 3, 7], &list_hosts(0..7)).unwrap());
    simulation.wait_until("the cluster adopts the list", SECOND, |cluster| cluster.get_status(0).is_host_list_current);
}

/// Bug 1413.
#[test]
fn restart_does_not_extend_the_wait_for_an_added_host() {
    let mut simulation = form_partial_cluster(build_parameters(4), 3);
    (0..3).for_each(|host| simulation.cluster.set_host_list(host, &list_hosts(0..4)));
    simulation.run_for(7 * SECOND);
    simulation.cluster.restart_daemons(&[2]);
    simulation
        .wait_until("the cluster adopts the list", 5 * SECOND, |cluster| cluster.get_status(0).is_host_list_current);
}

/// Bug 1430. Host 3 replaces host 2, whose pause begins after the reloads or includes them.
#[test]
fn pause_of_a_retiring_host_does_not_end_the_wait_for_an_added_host() {
    for is_paused_at_reload in [false, true] {
        let mut simulation = form_partial_cluster(build_parameters(4), 3);
        let client = simulation.cluster.connect_client(0, "client").unwrap();
        let reload_hosts = |cluster: &mut Cluster| {
            (0..4).for_each(|host| cluster.change_hosts(host, &[0, 1, 3], &[0, 1, 2]).unwrap());
        };
        if !is_paused_at_reload {
            reload_hosts(&mut simulation.cluster);
        }
        simulation.run_for(SECOND);
        let pause = simulation.cluster.inject_fault(Fault::Pause(vec![2]));
        simulation.wait_until("d2 is suspended", SECOND, |cluster| cluster.get_status(0).active_daemon_count == 2);
        if is_paused_at_reload {
            reload_hosts(&mut simulation.cluster);
        }
        simulation.run_for(500 * MILLISECOND);
        simulation.cluster.heal_fault(pause);
        simulation.run_for(3 * SECOND);
        simulation.cluster.inject_fault(Fault::Crash(vec![1]));
        simulation.run_for(SECOND);
        simulation.cluster.start_daemon(3);
        simulation.run_for(11 * SECOND);
        assert!(simulation.cluster.is_open(client), "disconnected with is_paused_at_reload = {is_paused_at_reload}");
        wait_for_adoption(&mut simulation, &[0, 3], 3);
        simulation.finish_run();
    }
}

/// Bugs 1412 and 1430. The crashed hosts are still suspended at the adoption.
#[test]
fn crash_of_the_retiring_hosts_ends_the_wait_for_an_added_host() {
    let mut simulation = form_partial_cluster(build_parameters(8), 7);
    (0..7).for_each(|host| simulation.cluster.change_hosts(host, &[0, 1, 2, 3, 7], &list_hosts(0..7)).unwrap());
    simulation.run_for(SECOND);
    assert!(!simulation.cluster.get_status(0).is_host_list_current);
    simulation.cluster.inject_fault(Fault::Crash(list_hosts(4..7)));
    simulation
        .wait_until("the cluster adopts the list", 2 * SECOND, |cluster| cluster.get_status(0).is_host_list_current);
}

/// Bug 1611. Hosts 3 and 4 replace hosts 1 and 2, which crash before host 4 has started.
#[test]
fn crashed_retiring_host_does_not_defer_a_list_with_an_active_added_host() {
    let mut simulation = form_partial_cluster(build_parameters(5), 3);
    let client = simulation.cluster.connect_client(0, "client").unwrap();
    simulation.cluster.inject_fault(Fault::Crash(vec![1]));
    simulation.run_for(SECOND);
    [0, 2, 3].into_iter().for_each(|host| simulation.cluster.change_hosts(host, &[0, 3, 4], &[0, 1, 2]).unwrap());
    simulation.cluster.start_daemon(3);
    simulation.run_for(4 * SECOND);
    simulation.cluster.inject_fault(Fault::Crash(vec![2]));
    simulation.run_for(13 * SECOND);
    assert!(simulation.cluster.is_open(client), "the client was disconnected");
}

/// Hosts 3 and 4 replace hosts 1 and 2. Host 3 starts and crashes before host 4 starts. Returns whether a client stays.
fn replace_hosts_in_turn(is_retiring_host_paused: bool) -> bool {
    let mut simulation = form_partial_cluster(build_parameters(5), 3);
    let client = simulation.cluster.connect_client(0, "client").unwrap();
    (0..5).for_each(|host| simulation.cluster.change_hosts(host, &[0, 3, 4], &[0, 1, 2]).unwrap());
    simulation.cluster.start_daemon(3);
    simulation.run_for(2 * SECOND);
    assert!(!simulation.cluster.get_status(0).is_host_list_current, "the adoption is not deferred");
    let pause = is_retiring_host_paused.then(|| simulation.cluster.inject_fault(Fault::Pause(vec![2])));
    simulation.run_for(600 * MILLISECOND);
    pause.into_iter().for_each(|pause| simulation.cluster.heal_fault(pause));
    simulation.run_for(3 * SECOND);
    simulation.cluster.inject_fault(Fault::Crash(vec![3]));
    simulation.run_for(SECOND);
    simulation.cluster.start_daemon(4);
    simulation.run_for(13 * SECOND);
    simulation.cluster.is_open(client)
}

/// The open rest of bug 1611.
#[test]
#[should_panic(expected = "the client was disconnected")]
fn pause_of_a_retiring_host_between_the_starts_of_two_added_ones_disconnects_nobody() {
    assert!(replace_hosts_in_turn(false), "the control has failed");
    assert!(replace_hosts_in_turn(true), "the client was disconnected");
}

/// Returns the time until a cluster of `host_count` hosts uses a list with one more, which is not running.
fn measure_addition_of_absent_host(host_count: usize) -> Duration {
    let mut simulation = form_partial_cluster(build_parameters(host_count + 1), host_count);
    (0..host_count).for_each(|host| simulation.cluster.set_host_list(host, &list_hosts(0..host_count + 1)));
    let has_adopted = |cluster: &Cluster| cluster.get_status(0).configured_daemon_count > host_count;
    simulation.wait_until("the cluster adopts the list", 15 * SECOND, has_adopted)
}

/// Bug 1634, which is open. Both new lists tolerate the failure of 9 running hosts.
#[test]
#[should_panic(expected = "the adoption was deferred")]
fn large_cluster_adopts_a_list_with_an_absent_host_at_once() {
    assert!(measure_addition_of_absent_host(20) < 2 * SECOND, "the control has failed");
    let duration = measure_addition_of_absent_host(21);
    assert!(duration < 2 * SECOND, "the adoption was deferred for {duration:?}");
}

/// Hosts 4 to 6 retire and host 7 is added, but has not started. Returns whether a client outlasts two crashes.
fn crash_hosts_during_deferral(paused_hosts: &[HostIndex]) -> bool {
    let mut simulation = form_partial_cluster(build_parameters(8), 7);
    let client = simulation.cluster.connect_client(0, "client").unwrap();
    (0..8).for_each(|host| simulation.cluster.change_hosts(host, &[0, 1, 2, 3, 7], &list_hosts(0..7)).unwrap());
    simulation.run_for(SECOND);
    let pause = simulation.cluster.inject_fault(Fault::Pause(paused_hosts.to_vec()));
    simulation.run_for(600 * MILLISECOND);
    simulation.cluster.heal_fault(pause);
    simulation.run_for(4 * SECOND);
    simulation.cluster.inject_fault(Fault::Crash(vec![2, 3]));
    simulation.run_for(SECOND);
    simulation.cluster.start_daemon(7);
    simulation.run_for(13 * SECOND);
    simulation.cluster.is_open(client)
}

/// The open rest of bug 1430.
#[test]
#[should_panic(expected = "the client was disconnected")]
fn pause_of_all_retiring_hosts_does_not_end_the_wait_for_an_added_host() {
    assert!(crash_hosts_during_deferral(&[6]), "the control has failed");
    assert!(crash_hosts_during_deferral(&[4, 5, 6]), "the client was disconnected");
}

/// Restarts `restarted_hosts` after host 5 has reloaded a list without itself, and returns its label in the generation.
fn restart_during_retirement(restarted_hosts: &[HostIndex]) -> String {
    let mut simulation = Simulation::form_cluster(Parameters { failure_domain_count: 3, ..build_parameters(6) });
    let stop = simulation.cluster.inject_fault(Fault::Stop(restarted_hosts.to_vec()));
    simulation.run_for(3 * SECOND);
    let config = simulation.cluster.get_config_mut(5);
    config.hosts.remove(5);
    config.failure_domain.clear();
    simulation.cluster.heal_fault(stop);
    simulation.wait_until("host 5 is active", 15 * SECOND, |cluster| cluster.get_status(5).state == State::Active);
    simulation.run_for(SECOND);
    simulation.cluster.get_status(5).failure_domain
}

/// The open rest of bug 1029.
#[test]
#[should_panic(expected = "the host has lost its failure domain")]
fn retiring_host_keeps_its_failure_domain_in_a_new_generation() {
    let failure_domain = restart_during_retirement(&[5]);
    assert_ne!(failure_domain, "", "the control has failed");
    assert_eq!(restart_during_retirement(&list_hosts(0..6)), failure_domain, "the host has lost its failure domain");
}
