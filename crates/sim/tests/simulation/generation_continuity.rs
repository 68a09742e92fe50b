//! A connection that stays open has missed nothing, neither in another generation nor before its daemon's admission.

use std::time::Duration;

use ordercast_core::status::{Event, State};
use ordercast_core::{MAX_BIND_WAIT, Node, Time};
use ordercast_sim::{Cluster, ConnectionIndex, Fault, FaultId, HostIndex, Parameters, Simulation, WorkloadParameters};
use ordercast_wire::request::Service;

use crate::quorum_lease::send_periodically;
use crate::support::{
    LoadedCluster, MILLISECOND, Outcome, SECOND, build_parameters, build_ring_parameters, disable_followers,
};

/// Returns a cluster of 11 hosts, 5 hosts that are a majority of its ring, and the other hosts.
fn form_two_sides() -> (Simulation, Vec<HostIndex>, Vec<HostIndex>) {
    let mut simulation = Simulation::form_cluster(build_parameters(11));
    simulation.run_for(SECOND);
    let minority = simulation.cluster.list_ring_members()[..5].to_vec();
    let majority = (0..11).filter(|host| !minority.contains(host)).collect();
    (simulation, minority, majority)
}

fn count_open_connections(cluster: &Cluster, connections: &[ConnectionIndex]) -> usize {
    connections.iter().filter(|&&connection| cluster.is_open(connection)).count()
}

/// `restart_hosts` moves one host from the newer generation to the replaced one.
fn assert_replaced_generation_ends(restart_hosts: fn(&mut Cluster, &[HostIndex])) {
    let (mut simulation, minority, majority) = form_two_sides();
    let old_senders = send_periodically(&mut simulation, &minority, 100 * MILLISECOND);
    let partition = simulation.cluster.inject_fault(Fault::Partition(minority.clone()));
    simulation.cluster.restart_daemons(&majority);
    let new_senders = send_periodically(&mut simulation, &majority, 2 * SECOND);
    assert!(simulation.cluster.get_unconfirmed_count(new_senders[0]) < 10, "the new generation does not order");
    simulation.cluster.heal_fault(partition);
    simulation.cluster.inject_fault(Fault::Partition([&minority[..], &majority[..1]].concat()));
    restart_hosts(&mut simulation.cluster, &majority[..1]);
    assert!(simulation.cluster.send_message(old_senders[0], Service::Agreed, &["g0"], 10));
    simulation.run_for(2 * SECOND);
    let [old_generation, joined_generation] =
        [minority[0], majority[0]].map(|host| simulation.cluster.get_status(host).generation);
    assert_eq!(joined_generation, old_generation);
    assert_eq!(simulation.cluster.count_unordered_requests(old_senders[0]), 1, "the replaced generation has ordered");
    simulation.run_for(7 * SECOND);
    assert_eq!(count_open_connections(&simulation.cluster, &old_senders), 0);
    simulation.finish_run();
}

#[test]
fn replaced_generation_does_not_order_again_after_a_restart() {
    assert_replaced_generation_ends(Cluster::restart_daemons);
}

#[test]
fn replaced_generation_does_not_order_again_after_a_reboot() {
    assert_replaced_generation_ends(Cluster::reboot_hosts);
}

/// Half of an even list is a majority of a list that differs by one name.
#[test]
fn generation_that_was_replaced_under_another_list_does_not_order_again() {
    let mut simulation = Simulation::form_cluster(build_ring_parameters(4, 3));
    simulation.run_for(SECOND);
    let first_half = simulation.cluster.list_ring_members()[..2].to_vec();
    let second_half = Vec::from_iter((0..4).filter(|host| !first_half.contains(host)));
    let old_senders = send_periodically(&mut simulation, &first_half, 100 * MILLISECOND);
    let partition = simulation.cluster.inject_fault(Fault::Partition(first_half.clone()));
    let all_hosts = simulation.cluster.get_config_mut(0).hosts.clone();
    second_half.iter().for_each(|&host| _ = simulation.cluster.get_config_mut(host).hosts.remove(first_half[1]));
    simulation.cluster.restart_daemons(&second_half);
    let new_senders = send_periodically(&mut simulation, &second_half, 3 * SECOND);
    assert!(simulation.cluster.get_unconfirmed_count(new_senders[0]) < 10, "the new generation does not order");
    second_half.iter().for_each(|&host| simulation.cluster.get_config_mut(host).hosts.clone_from(&all_hosts));
    simulation.cluster.heal_fault(partition);
    simulation.cluster.restart_daemons(&second_half);
    assert!(simulation.cluster.send_message(old_senders[0], Service::Agreed, &["g0"], 10));
    simulation.run_for(11 * SECOND);
    assert_eq!(count_open_connections(&simulation.cluster, &old_senders), 0);
    simulation.finish_run();
}

/// Crashes one of three hosts, then stops a second one and starts it again. Returns whether the third has kept its clients.
fn restart_second_of_three_hosts(is_reboot: bool) -> bool {
    let mut simulation = Simulation::form_cluster(build_parameters(3));
    simulation.run_for(SECOND);
    let senders = send_periodically(&mut simulation, &[0], SECOND);
    simulation.cluster.inject_fault(Fault::Crash(vec![2]));
    simulation.run_for(12 * SECOND);
    let stop = simulation.cluster.inject_fault(Fault::Stop(vec![1]));
    simulation.wait_until("the daemon has exited", 5 * SECOND, |cluster| cluster.get_node(1).is_none());
    if is_reboot {
        simulation.cluster.reboot_hosts(&[1]);
    }
    simulation.cluster.heal_fault(stop);
    assert!(simulation.cluster.send_message(senders[0], Service::Agreed, &["g0"], 10));
    simulation.run_for(3 * SECOND);
    let is_served = simulation.cluster.is_open(senders[0]) && simulation.cluster.get_unconfirmed_count(senders[0]) == 0;
    simulation.finish_run();
    is_served
}

#[test]
fn restart_while_one_of_three_hosts_is_down_keeps_the_generation() {
    assert!(restart_second_of_three_hosts(false), "the generation has not resumed");
}

/// Bug 740. The first host has the same inputs if the other two have meanwhile ordered in a generation of their own.
#[test]
#[should_panic(expected = "the generation has not resumed")]
fn reboot_while_one_of_three_hosts_is_down_keeps_the_generation() {
    assert!(restart_second_of_three_hosts(true), "the generation has not resumed");
}

#[test]
fn restart_of_a_majority_keeps_the_generation() {
    for build_fault in [Fault::Crash, Fault::Stop] {
        let mut loaded = LoadedCluster::start_default(build_ring_parameters(9, 3));
        let restarted_hosts = loaded.leaves[..5].to_vec();
        loaded.run_fault(build_fault(restarted_hosts.clone()), 100 * MILLISECOND);
        loaded.simulation.run_for(12 * SECOND);
        loaded.finish_run().assert_only_affected(&restarted_hosts);
    }
}

#[test]
fn absence_of_a_minority_with_one_restart_disconnects_only_the_restarted_daemon() {
    for (host_count, ring_size, is_graceful) in [(11, 5, false), (11, 9, true), (3, 3, true)] {
        let mut loaded = LoadedCluster::start_default(build_ring_parameters(host_count, ring_size));
        let absent_hosts = Vec::from_iter((host_count / 2 + 1..host_count).map(|index| loaded.get_host(index)));
        let restarted_host = loaded.get_host(host_count / 2);
        let partition = loaded.simulation.cluster.inject_fault(Fault::Partition(absent_hosts));
        loaded.simulation.run_for(500 * MILLISECOND);
        let build_fault = if is_graceful { Fault::Stop } else { Fault::Crash };
        loaded.run_fault(build_fault(vec![restarted_host]), 100 * MILLISECOND);
        loaded.simulation.run_for(4400 * MILLISECOND);
        loaded.simulation.cluster.heal_fault(partition);
        let outcome = loaded.finish_run();
        assert_eq!(outcome.list_disconnected_hosts(), [restarted_host].into(), "{host_count} hosts");
    }
}

#[test]
fn absence_of_a_minority_with_one_reboot_disconnects_only_the_rebooted_host() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(11, 5));
    let (rebooted_host, absent_hosts) = (loaded.leaves[0], loaded.leaves[1..].to_vec());
    let partition = loaded.simulation.cluster.inject_fault(Fault::Partition(absent_hosts));
    loaded.simulation.run_for(500 * MILLISECOND);
    loaded.run_fault(Fault::PowerLoss(vec![rebooted_host]), 100 * MILLISECOND);
    loaded.simulation.run_for(4400 * MILLISECOND);
    loaded.simulation.cluster.heal_fault(partition);
    assert_eq!(loaded.finish_run().list_disconnected_hosts(), [rebooted_host].into());
}

#[test]
fn reboot_of_a_majority_ends_the_generation_without_a_timeout() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(9, 3));
    let old_generation = loaded.simulation.cluster.get_status(loaded.ring[0]).generation;
    loaded.simulation.cluster.reboot_hosts(&loaded.leaves[..5]);
    loaded.simulation.wait_until("a new generation has every host", 2 * SECOND, |cluster| {
        cluster.is_formed() && cluster.get_status(0).generation != old_generation
    });
    assert_eq!(loaded.finish_run().list_disconnected_hosts().len(), 9);
}

#[test]
fn restarts_of_one_half_after_the_other_keep_the_generation() {
    restart_four_leaves_twice(8, Cluster::restart_daemons);
}

#[test]
fn reboots_of_one_minority_after_the_other_keep_the_generation() {
    restart_four_leaves_twice(9, Cluster::reboot_hosts);
}

/// Bug 740. The other half has the same inputs if the rebooted one has ordered under a list that differs by one name.
#[test]
#[should_panic(expected = "disconnected clients of")]
fn reboots_of_one_half_after_the_other_keep_the_generation() {
    restart_four_leaves_twice(8, Cluster::reboot_hosts);
}

fn restart_four_leaves_twice(host_count: usize, restart_hosts: fn(&mut Cluster, &[HostIndex])) {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(host_count, 3));
    let leaves = loaded.leaves.clone();
    for hosts in [&leaves[..4], &leaves[leaves.len() - 4..]] {
        restart_hosts(&mut loaded.simulation.cluster, hosts);
        loaded.simulation.run_for(2 * SECOND);
    }
    loaded.finish_run().assert_only_affected(&leaves);
}

/// The leaves exit before the ring members do.
#[test]
fn daemons_that_restart_during_a_stop_of_all_hosts_join_only_the_next_generation() {
    let mut simulation = Simulation::form_cluster(build_parameters(12));
    simulation.run_for(SECOND);
    let (generation, start) = (simulation.cluster.get_status(0).generation.unwrap(), simulation.cluster.get_time());
    let stop = simulation.cluster.inject_fault(Fault::Stop((0..12).collect()));
    simulation.cluster.heal_fault(stop);
    simulation.wait_until("a new generation has every host", 2 * SECOND, |cluster| {
        cluster.is_formed() && cluster.get_status(0).generation != Some(generation)
    });
    let mut events = simulation.cluster.events.iter().filter(|reported| reported.time > start);
    assert!(events.all(|reported| reported.event != Event::Admission { generation }));
}

/// The generation cannot first order the daemon's proposal, because that needs the quorum that it completes.
#[test]
fn daemon_that_restarts_with_another_list_restores_the_quorum() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(4, 1));
    let (absent_host, restarted_host) = (loaded.leaves[0], loaded.leaves[1]);
    let cluster = &mut loaded.simulation.cluster;
    cluster.inject_fault(Fault::Crash(vec![absent_host]));
    cluster.get_config_mut(restarted_host).hosts.remove(absent_host);
    cluster.restart_daemons(&[restarted_host]);
    let senders = send_periodically(&mut loaded.simulation, &loaded.ring, 3 * SECOND);
    assert!(loaded.simulation.cluster.get_unconfirmed_count(senders[0]) < 10, "the cluster does not order");
}

/// The sequencer then has the daemon's previous incarnation, or none.
#[test]
fn restarted_daemon_binds_connections_only_once_their_addresses_work() {
    for (service, downtime) in [(Service::Agreed, SECOND), (Service::Safe, SECOND), (Service::Agreed, 12 * SECOND)] {
        let mut loaded = LoadedCluster::start_workload(build_ring_parameters(5, 3), WorkloadParameters::new(1));
        let (host, sender_host) = (loaded.leaves[0], loaded.leaves[1]);
        let sender = loaded.simulation.cluster.connect_client(sender_host, "sender").unwrap();
        let previous_recipient = loaded.simulation.cluster.connect_client(host, "recipient").unwrap();
        loaded.run_fault(Fault::Crash(vec![host]), downtime);
        let cluster = &mut loaded.simulation.cluster;
        let partition = cluster.inject_fault(Fault::Partition(vec![host]));
        assert!(cluster.send_message(sender, service, &[&cluster.get_direct_address(previous_recipient)], 10));
        let simulation = &mut loaded.simulation;
        simulation.run_for(SECOND);
        assert!(!simulation.cluster.can_bind_connections(host));
        simulation.cluster.heal_fault(partition);
        let recipient = connect_earliest_client(simulation, host);
        let cluster = &mut simulation.cluster;
        assert!(cluster.send_message(sender, service, &[&cluster.get_direct_address(recipient)], 10));
        simulation.wait_until_formed();
        assert!(simulation.cluster.is_open(recipient));
        // The history check requires the delivery.
        loaded.finish_run();
    }
}

/// Connects a client at the first time at which a daemon answers its hello.
fn connect_earliest_client(simulation: &mut Simulation, host: HostIndex) -> ConnectionIndex {
    simulation.wait_until("the daemon can bind connections", 2 * SECOND, |cluster| cluster.can_bind_connections(host));
    simulation.cluster.connect_client(host, "client").unwrap()
}

#[test]
fn direct_message_of_a_generation_that_ends_before_the_delivery_ends_its_recipient() {
    let mut simulation = Simulation::new(build_ring_parameters(3, 1));
    simulation.start_cluster(2);
    let sender = connect_earliest_client(&mut simulation, 0);
    simulation.cluster.start_daemon(2);
    let recipient = connect_earliest_client(&mut simulation, 2);
    let cluster = &mut simulation.cluster;
    let partition = cluster.inject_fault(Fault::Partition(vec![2]));
    assert!(cluster.send_message(sender, Service::Agreed, &[&cluster.get_direct_address(recipient)], 10));
    simulation.wait_until("the message is ordered", 2 * SECOND, |cluster| cluster.get_unconfirmed_count(sender) == 0);
    simulation.cluster.restart_daemons(&[0, 1]);
    simulation.cluster.heal_fault(partition);
    simulation.wait_until_formed();
    assert!(!simulation.cluster.is_open(recipient), "the recipient has missed a message");
}

/// The other cluster consists of that daemon, which answers the crashed leaf's heartbeats.
#[test]
fn daemon_of_another_cluster_at_the_address_of_a_crashed_leaf_does_not_stop_the_ordering() {
    let mut parameters = build_ring_parameters(6, 3);
    parameters.configured_host_count = 5;
    let mut simulation = Simulation::new(parameters);
    simulation.start_cluster(5);
    simulation.run_for(SECOND);
    let ring = simulation.cluster.list_ring_members();
    let leaf = (0..5).find(|host| !ring.contains(host)).unwrap();
    let config = simulation.cluster.get_config_mut(leaf);
    config.hosts.retain(|host| host.name == config.name);
    simulation.cluster.restart_daemons(&[leaf]);
    simulation.run_for(SECOND);
    assert_eq!(simulation.cluster.get_status(leaf).state, State::Active);
    let senders = send_periodically(&mut simulation, &ring, SECOND);
    assert!(simulation.cluster.get_unconfirmed_count(senders[0]) < 10, "the cluster does not order");
}

/// The snapshot has a connection, which the lost past has then used.
#[test]
fn daemon_that_is_restored_to_before_its_admission_ends_its_connections() {
    let (mut simulation, snapshot) = Simulation::take_snapshot(|| {
        let mut simulation = Simulation::new(build_ring_parameters(5, 3));
        simulation.start_cluster(4);
        simulation.cluster.start_daemon(4);
        assert_eq!(simulation.cluster.connect_client(4, "client"), Ok(0));
        (simulation, 4)
    });
    simulation.cluster.send_unrecorded_message(0, b"add one pallet");
    simulation.wait_until("the message is ordered", 2 * SECOND, |cluster| cluster.get_unconfirmed_count(0) == 0);
    simulation.restore_snapshot(snapshot, SECOND);
    simulation.wait_until("the client has a notice", SECOND, |cluster| !cluster.is_open(0));
    assert!(simulation.cluster.events.iter().any(|reported| reported.event == Event::StateRollback));
    simulation.finish_run();
}

#[test]
fn daemon_that_is_restored_into_a_later_generation_ends_its_connections() {
    let (mut simulation, snapshot) = Simulation::take_snapshot(|| {
        let mut simulation = Simulation::new(build_ring_parameters(5, 3));
        simulation.start_cluster(4);
        simulation.cluster.start_daemon(4);
        assert_eq!(connect_earliest_client(&mut simulation, 4), 0);
        (simulation, 4)
    });
    simulation.cluster.send_unrecorded_message(0, b"add one pallet");
    simulation.wait_until("the message is ordered", 2 * SECOND, |cluster| cluster.get_unconfirmed_count(0) == 0);
    let generation = simulation.cluster.get_status(4).generation;
    simulation.cluster.restart_daemons(&[0, 1, 2, 3]);
    simulation.restore_snapshot(snapshot, SECOND);
    simulation.wait_until("the client has a notice", SECOND, |cluster| {
        assert!(!cluster.is_open(0) || cluster.get_status(4).generation == generation, "the connection has continued");
        !cluster.is_open(0)
    });
    simulation.finish_run();
}

/// Two nodes with one seed stand for a process and its snapshot. `report_gap` tells the second what its clocks show.
fn connect_after_restore(report_gap: fn(&mut Node)) {
    let config = Simulation::new(build_parameters(3)).cluster.get_config_mut(0).clone();
    let [mut original, mut restored] = [config.clone(), config].map(|config| Node::new(config, 7, Time(0)));
    let used_ids = Vec::from_iter((0..1000).map(|client| original.connect_client(client, &client.to_string(), false)));
    report_gap(&mut restored);
    assert!(!used_ids.contains(&restored.connect_client(0, "new", false)), "the connection id is reused");
}

#[test]
fn restored_daemon_reuses_no_connection_id_if_a_clock_shows_the_gap() {
    connect_after_restore(|node| node.set_time(Time(0) + SECOND));
    connect_after_restore(|node| node.record_omitted_time(SECOND));
}

#[test]
fn restored_daemon_reuses_no_connection_id_after_a_new_seed() {
    connect_after_restore(|node| node.set_seed(8));
}

/// Bug 112.
#[test]
#[should_panic(expected = "the connection id is reused")]
fn restored_daemon_reuses_no_connection_id_if_every_clock_omits_the_gap() {
    connect_after_restore(|_| {});
}

#[test]
fn daemon_that_pauses_while_a_majority_restarts_keeps_its_clients() {
    for (host_count, pause_duration) in [(3, 2 * SECOND), (5, 5 * SECOND), (3, 700 * MILLISECOND)] {
        let mut simulation = Simulation::form_cluster(build_parameters(host_count));
        simulation.run_for(SECOND);
        let senders = send_periodically(&mut simulation, &[0], SECOND);
        let stop = simulation.cluster.inject_fault(Fault::Stop((1..host_count).collect()));
        simulation.wait_until("the majority has exited", 5 * SECOND, |cluster| cluster.list_running_hosts() == [0]);
        let pause = simulation.cluster.inject_fault(Fault::Pause(vec![0]));
        simulation.cluster.heal_fault(stop);
        simulation.run_for(pause_duration);
        simulation.cluster.heal_fault(pause);
        simulation.run_for(15 * SECOND);
        assert!(simulation.cluster.is_open(senders[0]), "the paused daemon's client was disconnected");
        simulation.finish_run();
    }
}

/// Returns how long hosts 1 and 2 need for a quorum beside the dead host 0, if they start `downtime` after the stop of
/// `stopped_hosts`.
fn measure_founding_after_stop(stopped_hosts: &[usize], downtime: std::time::Duration) -> std::time::Duration {
    let mut simulation = Simulation::form_cluster(build_parameters(3));
    simulation.run_for(2 * SECOND);
    let stop = simulation.cluster.inject_fault(Fault::Stop(stopped_hosts.to_vec()));
    simulation.wait_until("the stopped daemons have exited", 5 * SECOND, |cluster| {
        stopped_hosts.iter().all(|&host| cluster.get_node(host).is_none())
    });
    simulation.cluster.inject_fault(Fault::Crash(vec![0]));
    simulation.run_for(downtime);
    simulation.cluster.heal_fault(stop);
    simulation.wait_until("a new generation has a quorum", 11 * SECOND, |cluster| cluster.can_bind_connections(1))
}

#[test]
fn founding_waits_for_a_silent_host_only_while_that_can_keep_the_previous_generation() {
    assert!(measure_founding_after_stop(&[1, 2], SECOND) > 8 * SECOND);
    assert!(measure_founding_after_stop(&[1, 2], 10 * SECOND) < SECOND);
    assert!(measure_founding_after_stop(&[0, 1, 2], SECOND) < SECOND);
}

/// Bug 1082.
#[test]
#[should_panic(expected = "the founding has waited")]
fn restarted_majority_does_not_wait_for_a_host_that_has_ended_too() {
    let duration = measure_founding_after_stop(&[1, 2], SECOND / 10);
    assert!(duration < 3 * SECOND, "the founding has waited {duration:?}");
}

/// Injects `build_fault` on a leaf of five hosts for `duration`, while the others found a new generation, and returns that
/// leaf. The other leaf stays down if `has_silent_host`.
fn replace_generation(
    seed: u64,
    build_fault: fn(Vec<HostIndex>) -> Fault,
    duration: Duration,
    has_silent_host: bool,
) -> (Simulation, HostIndex) {
    let parameters = Parameters { seed, ..build_ring_parameters(5, 3) };
    let LoadedCluster { mut simulation, ring, leaves, .. } = LoadedCluster::start_default(parameters);
    let fault = simulation.cluster.inject_fault(build_fault(vec![leaves[1]]));
    // Datagrams of the old generation are then queued for a paused leaf.
    simulation.run_for(50 * MILLISECOND);
    let crash = simulation.cluster.inject_fault(Fault::Crash(vec![leaves[0]]));
    simulation.cluster.restart_daemons(&ring);
    if !has_silent_host {
        simulation.cluster.heal_fault(crash);
    }
    simulation.run_for(duration);
    simulation.cluster.heal_fault(fault);
    (simulation, leaves[1])
}

fn assert_new_client_is_served((mut simulation, host): (Simulation, HostIndex), connection_delay: Duration) {
    simulation.run_for(connection_delay);
    let client = simulation.cluster.connect_client(host, "new").unwrap();
    simulation.run_for(15 * SECOND);
    assert!(simulation.cluster.is_open(client), "the new client was disconnected");
    simulation.finish_run();
}

#[test]
fn daemon_whose_generation_was_replaced_during_its_pause_serves_a_new_client() {
    (0..8).for_each(|seed| {
        assert_new_client_is_served(replace_generation(seed, Fault::Pause, 5 * SECOND, false), SECOND)
    });
}

/// The other daemons restart at the start of the pause, so no datagram of their old generation is queued.
#[test]
fn daemon_whose_generation_was_replaced_at_the_start_of_its_pause_serves_a_new_client() {
    for seed in 0..8 {
        let parameters = Parameters { seed, ..build_ring_parameters(5, 3) };
        let LoadedCluster { mut simulation, ring, leaves, .. } = LoadedCluster::start_default(parameters);
        let pause = simulation.cluster.inject_fault(Fault::Pause(vec![leaves[1]]));
        simulation.cluster.restart_daemons(&[&ring[..], &leaves[..1]].concat());
        simulation.run_for(5 * SECOND);
        simulation.cluster.heal_fault(pause);
        assert_new_client_is_served((simulation, leaves[1]), SECOND);
    }
}

/// Bug 417. The daemon has not yet learned of the replacement.
#[test]
#[should_panic(expected = "the new client was disconnected")]
fn client_that_connects_at_the_end_of_the_pause_outlasts_the_replaced_generation() {
    assert_new_client_is_served(replace_generation(0, Fault::Pause, 5 * SECOND, false), Duration::ZERO);
}

/// Bug 417. No generation can be founded without the paused hosts, which do not count their pause as a wait for the ring.
#[test]
#[should_panic(expected = "the new client was disconnected")]
fn client_that_connects_after_the_pause_outlasts_a_ring_that_was_lost_during_it() {
    let mut simulation = Simulation::form_cluster(build_parameters(4));
    simulation.run_for(SECOND);
    let pause = simulation.cluster.inject_fault(Fault::Pause(vec![0, 1]));
    simulation.cluster.restart_daemons(&[2, 3]);
    simulation.run_for(30 * SECOND);
    simulation.cluster.heal_fault(pause);
    assert_new_client_is_served((simulation, 0), 5 * SECOND);
}

/// Bug 417. The silent host could still supply items.
#[test]
#[should_panic(expected = "timed out waiting until the daemon can bind connections")]
fn hello_outlasts_the_wait_of_a_replaced_daemon_for_a_silent_host() {
    let mut parameters = build_parameters(5);
    parameters.settings.removal_timeout = 20 * SECOND;
    let mut simulation = Simulation::form_cluster(parameters);
    let pause = simulation.cluster.inject_fault(Fault::Pause(vec![0]));
    simulation.cluster.inject_fault(Fault::Crash(vec![1]));
    simulation.cluster.restart_daemons(&[2, 3, 4]);
    simulation.run_for(4 * SECOND);
    simulation.cluster.heal_fault(pause);
    simulation.run_for(700 * MILLISECOND);
    simulation.wait_until("the daemon can bind connections", MAX_BIND_WAIT, |cluster| cluster.can_bind_connections(0));
}

/// The silent host could still have or need items.
#[test]
fn daemon_of_a_replaced_generation_holds_hellos_while_it_waits_for_a_silent_host() {
    let (mut simulation, host) = replace_generation(0, Fault::Pause, 5 * SECOND, true);
    let generation = simulation.cluster.get_status(host).generation;
    simulation.run_for(500 * MILLISECOND);
    assert!(!simulation.cluster.can_bind_connections(host), "a new client would get a notice");
    simulation.run_for(4 * SECOND);
    assert_eq!(simulation.cluster.get_status(host).generation, generation);
    let client = connect_earliest_client(&mut simulation, host);
    simulation.run_for(11 * SECOND);
    assert!(simulation.cluster.is_open(client), "the new client was disconnected");
    simulation.finish_run();
}

/// Bug 902, seed 97000784. The daemon's timers omit most of each iteration.
#[test]
fn daemon_with_a_slow_cpu_leaves_a_replaced_generation_in_time() {
    let (mut simulation, host) = replace_generation(0, |hosts| Fault::SlowCpu(hosts, SECOND), 10 * SECOND, true);
    simulation.wait_until("the daemon is in the new generation", 3 * SECOND, |cluster| {
        cluster.iterate_nodes().all(|node| node.get_status().generation == cluster.get_status(host).generation)
    });
    simulation.finish_run();
}

/// The two paused ring members still state a quorum of their replaced generation.
#[test]
fn replies_from_a_replaced_generation_end_no_later_one() {
    let mut simulation = Simulation::form_cluster(build_ring_parameters(7, 3));
    simulation.run_for(SECOND);
    let old_hosts = simulation.cluster.list_ring_members()[..2].to_vec();
    let new_hosts = Vec::from_iter((0..7).filter(|host| !old_hosts.contains(host)));
    let pause = simulation.cluster.inject_fault(Fault::Pause(old_hosts.clone()));
    simulation.cluster.reboot_hosts(&new_hosts);
    simulation.run_for(3 * SECOND);
    let host = new_hosts[4];
    let client = simulation.cluster.connect_client(host, "client").unwrap();
    simulation.cluster.inject_fault(Fault::Partition([&old_hosts[..], &[host]].concat()));
    simulation.run_for(3 * SECOND);
    simulation.cluster.heal_fault(pause);
    simulation.run_for(3 * SECOND);
    assert!(simulation.cluster.is_open(client) && simulation.cluster.can_bind_connections(host));
    simulation.finish_run();
}

/// Host 0 pauses, and misses ten messages. 6 s later three hosts restart, and only host 1 can still supply them.
/// `resumption_delays` has the time from then until each of the two runs again.
fn assert_catch_up_precedes_notice(payload_bytes: usize, resumption_delays: [(HostIndex, Duration); 2]) {
    let mut parameters = build_parameters(5);
    parameters.network.delay = MILLISECOND;
    let mut simulation = Simulation::form_cluster(parameters);
    let [recipient, sender] = [0, 1].map(|host| simulation.cluster.connect_client(host, "client").unwrap());
    simulation.cluster.join_group(recipient, "g0");
    simulation.run_for(2 * SECOND);
    let start = simulation.cluster.get_time();
    let partition = simulation.cluster.inject_fault(Fault::Partition(vec![0]));
    let recipient_pause = simulation.cluster.inject_fault(Fault::Pause(vec![0]));
    for _ in 0..10 {
        assert!(simulation.cluster.send_message(sender, Service::Safe, &["g0"], payload_bytes));
        simulation.run_for(600 * MILLISECOND);
    }
    let pauses = [recipient_pause, simulation.cluster.inject_fault(Fault::Pause(vec![1]))];
    simulation.cluster.restart_daemons(&[2, 3, 4]);
    simulation.cluster.heal_fault(partition);
    let restarted_at = simulation.cluster.get_time();
    for (host, delay) in resumption_delays {
        simulation.run_for(restarted_at + delay - simulation.cluster.get_time());
        simulation.cluster.heal_fault(pauses[host]);
    }
    simulation.run_for(11 * SECOND);
    let deliveries = Outcome { report: simulation.finish_run(), start }.list_deliveries();
    let count = deliveries.iter().filter(|(sample, hosts)| *hosts == [1, 0] && sample.send_ns < restarted_at.0).count();
    assert_eq!(count, 10, "the notice has preceded a message");
}

/// Bug 1210.
#[test]
fn daemon_of_a_replaced_generation_waits_for_a_paused_supplier() {
    assert_catch_up_precedes_notice(200, [(0, 2500 * MILLISECOND), (1, 6 * SECOND)]);
}

#[test]
fn daemon_of_a_replaced_generation_completes_a_transfer_of_large_items() {
    assert_catch_up_precedes_notice(1_000_000, [(1, 9 * SECOND), (0, 9 * SECOND)]);
}

/// Bug 1301.
#[test]
fn two_daemons_of_a_replaced_generation_do_not_wait_for_each_other() {
    let mut simulation = Simulation::form_cluster(build_parameters(5));
    simulation.run_for(SECOND);
    let pause = simulation.cluster.inject_fault(Fault::Pause(vec![0, 1]));
    simulation.cluster.restart_daemons(&[2, 3, 4]);
    simulation.run_for(11 * SECOND);
    simulation.cluster.heal_fault(pause);
    simulation.wait_until("the new generation has every host", 4 * SECOND, |cluster| {
        cluster.get_status(2).active_daemon_count == 5
    });
}

/// Stops host 2, and then heals `fault`, which has kept host 0 out of the generation of hosts 1 and 2.
fn assert_quorum_is_restored(mut simulation: Simulation, fault: FaultId) {
    simulation.run_for(3 * SECOND);
    let client = connect_earliest_client(&mut simulation, 1);
    simulation.cluster.inject_fault(Fault::Stop(vec![2]));
    simulation.wait_until("the daemon has exited", 5 * SECOND, |cluster| cluster.get_node(2).is_none());
    simulation.cluster.heal_fault(fault);
    assert_request_is_confirmed(simulation, client);
}

fn assert_request_is_confirmed(mut simulation: Simulation, client: ConnectionIndex) {
    assert!(simulation.cluster.send_message(client, Service::Agreed, &["g0"], 10));
    simulation.run_for(12 * SECOND);
    assert!(simulation.cluster.is_open(client), "the quorum was not restored");
    assert_eq!(simulation.cluster.get_unconfirmed_count(client), 0);
    simulation.finish_run();
}

/// Bug 1211.
#[test]
fn daemon_of_a_replaced_generation_restores_the_quorum_of_the_next() {
    for build_fault in [Fault::Pause, Fault::Partition] {
        let mut simulation = Simulation::form_cluster(build_parameters(3));
        let fault = simulation.cluster.inject_fault(build_fault(vec![0]));
        simulation.cluster.restart_daemons(&[1, 2]);
        assert_quorum_is_restored(simulation, fault);
    }
}

/// Bug 1211. Hosts 0 and 1 have the same state if host 2 has been in their generations in the other order.
#[test]
#[should_panic(expected = "the quorum was not restored")]
fn daemon_of_a_replaced_generation_restores_the_quorum_beside_a_host_that_it_has_not_witnessed() {
    let mut simulation = Simulation::new(build_parameters(3));
    [0, 2].into_iter().for_each(|host| simulation.cluster.start_daemon(host));
    simulation.run_for(3 * SECOND);
    let pause = simulation.cluster.inject_fault(Fault::Pause(vec![0]));
    simulation.cluster.reboot_hosts(&[2]);
    simulation.cluster.start_daemon(1);
    assert_quorum_is_restored(simulation, pause);
}

/// Two ring members keep a working ring in the replaced generation, and two leaves have no replica of its state.
#[test]
fn members_or_leaves_of_a_replaced_generation_restore_the_quorum_of_the_next() {
    for has_old_ring in [true, false] {
        let mut simulation = Simulation::form_cluster(disable_followers(build_ring_parameters(5, 3)));
        simulation.run_for(SECOND);
        let ring = simulation.cluster.list_ring_members();
        let old_hosts = Vec::from_iter((0..5).filter(|host| ring.contains(host) == has_old_ring).take(2));
        let new_hosts = Vec::from_iter((0..5).filter(|host| !old_hosts.contains(host)));
        let pause = simulation.cluster.inject_fault(Fault::Pause(old_hosts));
        simulation.cluster.reboot_hosts(&new_hosts);
        simulation.run_for(5 * SECOND);
        let client = connect_earliest_client(&mut simulation, new_hosts[0]);
        simulation.cluster.inject_fault(Fault::Stop(new_hosts[1..].to_vec()));
        simulation.wait_until("two daemons have exited", 5 * SECOND, |cluster| cluster.list_running_hosts().len() == 3);
        simulation.cluster.heal_fault(pause);
        assert_request_is_confirmed(simulation, client);
    }
}

/// Hosts 0 and 1 each keep a ring without a quorum, and the generation of host 1 has ordered last.
#[test]
fn daemon_of_a_later_generation_restores_no_quorum_of_the_replaced_one() {
    let mut simulation = Simulation::form_cluster(build_ring_parameters(3, 1));
    let old_senders = send_periodically(&mut simulation, &[0], SECOND);
    let partition = simulation.cluster.inject_fault(Fault::Partition(vec![0]));
    simulation.cluster.restart_daemons(&[1, 2]);
    let new_senders = send_periodically(&mut simulation, &[1], 3 * SECOND);
    let stop = simulation.cluster.inject_fault(Fault::Stop(vec![2]));
    simulation.wait_until("the daemon has exited", 5 * SECOND, |cluster| cluster.get_node(2).is_none());
    assert!(simulation.cluster.send_message(old_senders[0], Service::Agreed, &["g0"], 10));
    simulation.cluster.heal_fault(partition);
    simulation.wait_until("the old client has a notice", 2 * SECOND, |cluster| !cluster.is_open(old_senders[0]));
    simulation.cluster.heal_fault(stop);
    assert_request_is_confirmed(simulation, new_senders[0]);
}

/// Host 0 was witnessed in the later generation, and then replies from the earlier one.
#[test]
fn reply_of_a_restored_daemon_ends_no_later_generation() {
    let (mut simulation, snapshot) = Simulation::take_snapshot(|| {
        let mut simulation = Simulation::form_cluster(build_parameters(3));
        simulation.run_for(SECOND);
        (simulation, 0)
    });
    simulation.cluster.restart_daemons(&[0, 1, 2]);
    simulation.run_for(3 * SECOND);
    let client = connect_earliest_client(&mut simulation, 1);
    simulation.cluster.inject_fault(Fault::Pause(vec![2]));
    simulation.restore_snapshot(snapshot, SECOND);
    simulation.run_for(5 * SECOND);
    assert!(simulation.cluster.is_open(client) && simulation.cluster.can_bind_connections(1));
}

/// Crashes one ring member of five hosts, and returns the time until the others have a ring without it.
fn measure_outage_after_crash_of_member(ring_size: usize) -> Duration {
    let mut simulation = Simulation::form_cluster(build_ring_parameters(5, ring_size));
    simulation.run_for(2 * SECOND);
    let member = simulation.cluster.list_ring_members()[0];
    simulation.cluster.inject_fault(Fault::Crash(vec![member]));
    simulation.wait_until("the other hosts have a ring", 15 * SECOND, |cluster| {
        let status = cluster.get_status((member + 1) % 5);
        status.state == State::Active && status.active_daemon_count == 4
    })
}

/// An open rest of bug 417.
#[test]
#[should_panic(expected = "the majority has waited")]
fn majority_does_not_wait_for_the_crashed_only_member_of_its_ring() {
    assert!(measure_outage_after_crash_of_member(3) < 3 * SECOND, "the control has failed");
    let duration = measure_outage_after_crash_of_member(1);
    assert!(duration < 3 * SECOND, "the majority has waited {duration:?}");
}
