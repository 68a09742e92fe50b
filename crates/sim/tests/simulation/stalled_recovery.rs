//! Recoveries that must end: a resumption, the refill of the ring, and the wait of a daemon whose records are lost.

use std::time::Duration;

use ordercast_core::status::{Event, RemovalReason, Role, State};
use ordercast_sim::{
    Cluster, Fault, Filter, Impairment, LinkCapacity, LinkRule, Parameters, Simulation, WorkloadParameters,
    get_host_name, parse_host_name,
};
use ordercast_wire::request::Service;

use crate::support::{
    ABOVE_SMALLEST_SIZE, BLOCKED, LoadedCluster, MILLISECOND, SECOND, build_parameters, build_ring_parameters,
    build_uniform_loss, disable_followers,
};

fn pause_until_resumed(loaded: &mut LoadedCluster, leaf: usize) -> Duration {
    loaded.run_fault(Fault::Pause(vec![leaf]), 600 * MILLISECOND);
    let observer = loaded.ring[0];
    loaded.simulation.wait_until("the leaf has resumed", 2 * SECOND, |cluster| {
        let status = cluster.get_status(observer);
        status.active_daemon_count == status.daemons.len()
    })
}

#[test]
fn leaf_that_has_often_paused_resumes_under_load_and_loss() {
    let mut parameters = build_ring_parameters(12, 3);
    (parameters.settings.commit_copies, parameters.tuning.replica_count) = (2, Some(9));
    let mut loaded = LoadedCluster::start_default(parameters);
    let leaf = loaded.simulation.cluster.list_hosts_with_role(Role::Leaf)[0];
    (0..5).for_each(|_| _ = pause_until_resumed(&mut loaded, leaf));
    loaded.simulation.cluster.inject_fault(build_uniform_loss(Filter::All, 0.02));
    loaded.simulation.get_workload_mut().mean_interval = MILLISECOND / 3;
    (0..2).for_each(|_| _ = pause_until_resumed(&mut loaded, leaf));
    loaded.finish_run().assert_no_disconnect();
}

/// The delay is below the threshold for an active leaf, and above three quarters of it.
#[test]
fn leaf_that_has_often_paused_need_not_be_more_punctual_than_an_active_one() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(4, 3));
    let leaf = loaded.leaves[0];
    (0..5).for_each(|_| _ = pause_until_resumed(&mut loaded, leaf));
    let delay = Impairment::Delay { probability: 1.0, min: 22 * MILLISECOND, max: 22 * MILLISECOND };
    loaded.simulation.cluster.inject_fault(Fault::Noise(vec![LinkRule::impair_inbound(&[leaf], Filter::All, delay)]));
    pause_until_resumed(&mut loaded, leaf);
    loaded.finish_run().assert_no_disconnect();
}

#[test]
fn backoff_before_a_resumption_decays() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(4, 3));
    let leaf = loaded.leaves[0];
    loaded.simulation.get_workload_mut().mean_interval = SECOND;
    let delays = Vec::from_iter((0..5).map(|_| pause_until_resumed(&mut loaded, leaf)));
    assert!(delays[4] > 600 * MILLISECOND, "delays = {delays:?}");
    loaded.simulation.run_for(370 * SECOND);
    let delay = pause_until_resumed(&mut loaded, leaf);
    assert!(delay < 200 * MILLISECOND, "delay = {delay:?}");
    loaded.finish_run().assert_no_disconnect();
}

/// The leaves are silent for 7 s. The ring stalls from 6.8 s to 10.8 s, while their upstreams keep running.
#[test]
fn stall_of_the_ring_removes_no_daemon_that_has_returned_in_time() {
    for replica_count in [9, 14] {
        let mut parameters = build_parameters(24);
        parameters.tuning.replica_count = Some(replica_count);
        let mut loaded = LoadedCluster::start_default(parameters);
        let (leaves, members) = (loaded.simulation.cluster.list_hosts_with_role(Role::Leaf), loaded.ring[4..].to_vec());
        let leaf_pause = loaded.simulation.cluster.inject_fault(Fault::Pause(leaves[..6].to_vec()));
        loaded.simulation.run_for(6800 * MILLISECOND);
        let ring_pause = loaded.simulation.cluster.inject_fault(Fault::Pause(members));
        loaded.simulation.run_for(200 * MILLISECOND);
        loaded.simulation.cluster.heal_fault(leaf_pause);
        loaded.simulation.run_for(3800 * MILLISECOND);
        loaded.simulation.cluster.heal_fault(ring_pause);
        loaded.simulation.run_for(2 * SECOND);
        loaded.finish_run().assert_no_disconnect();
    }
}

/// The leaves are silent for 8 s. At 7.5 s their upstream crashes, and the ring stalls for 3.5 s.
#[test]
fn new_upstream_after_a_stall_removes_no_returned_daemon_with_a_backlog() {
    for seed in 0..4 {
        let mut parameters = disable_followers(Parameters { seed, ..build_ring_parameters(13, 3) });
        // The first acknowledgement of a leaf then precedes its first checkpoint.
        parameters.network.bytes_per_microsecond = 125;
        let mut workload = WorkloadParameters { mean_interval: 10 * MILLISECOND, ..WorkloadParameters::new(26) };
        (workload.min_payload_bytes, workload.max_payload_bytes) = (20_000, 20_000);
        let mut loaded = LoadedCluster::start_workload(parameters, workload);
        let (ring, cluster) = (loaded.ring.clone(), &mut loaded.simulation.cluster);
        let leaves = loaded.leaves.iter().copied().filter(|&leaf| cluster.get_upstream(leaf) == Some(ring[1]));
        let leaf_pause = cluster.inject_fault(Fault::Pause(leaves.collect()));
        loaded.simulation.run_for(7500 * MILLISECOND);
        loaded.simulation.cluster.inject_fault(Fault::Crash(vec![ring[1]]));
        let ring_pause = loaded.simulation.cluster.inject_fault(Fault::Pause(vec![ring[2]]));
        loaded.simulation.run_for(500 * MILLISECOND);
        loaded.simulation.cluster.heal_fault(leaf_pause);
        loaded.simulation.run_for(3 * SECOND);
        loaded.simulation.cluster.heal_fault(ring_pause);
        loaded.simulation.run_for(3 * SECOND);
        let disconnected = loaded.finish_run().list_disconnected_hosts();
        assert!(disconnected.iter().all(|&host| host == ring[1]), "seed {seed}: {disconnected:?} were disconnected");
    }
}

#[test]
fn repeated_stalls_of_the_ring_postpone_a_removal_only_by_their_duration() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(5, 3));
    let (leaf, members) = (loaded.leaves[0], loaded.ring[1..].to_vec());
    loaded.simulation.cluster.inject_fault(Fault::Crash(vec![leaf]));
    for _ in 0..18 {
        loaded.run_fault(Fault::Pause(members.clone()), 300 * MILLISECOND);
        loaded.simulation.run_for(600 * MILLISECOND);
    }
    let removal = Event::Removal { daemon: get_host_name(leaf), reason: RemovalReason::RemovalTimeout };
    assert!(loaded.simulation.cluster.events.iter().any(|reported| reported.event == removal), "d{leaf} remains");
    loaded.finish_run();
}

#[test]
fn ring_refills_while_the_groups_change_faster_than_a_learner_loads_them() {
    const GROUP_COUNT: usize = 150;
    let mut simulation = Simulation::form_cluster(disable_followers(build_ring_parameters(3, 3)));
    simulation.run_for(SECOND);
    let ring = simulation.cluster.list_ring_members();
    let names = (0..200).map(|index| format!("{index:0>60}"));
    let clients = Vec::from_iter(names.map(|name| simulation.cluster.connect_client(ring[0], &name).unwrap()));
    for &client in &clients {
        (0..GROUP_COUNT).for_each(|index| simulation.cluster.join_group(client, &format!("g{index}")));
        simulation.wait_until("the joins are ordered", SECOND, |cluster| cluster.get_unconfirmed_count(client) == 0);
    }
    let capacity = LinkCapacity { bytes_per_microsecond: 13, transmit_queue_bytes: 2 << 20 };
    simulation.cluster.inject_fault(Fault::SlowLink(ring[..1].to_vec(), capacity));
    simulation.cluster.restart_daemons(&ring[2..]);
    let is_refilled = |cluster: &Cluster| cluster.get_node(ring[2]).unwrap().get_role() == Role::RingMember;
    for index in 0.. {
        assert!(index < 5000, "the ring is incomplete after 2.5 s");
        let (client, group) = (clients[0], format!("g{}", index % GROUP_COUNT));
        if (index / GROUP_COUNT).is_multiple_of(2) {
            simulation.cluster.leave_group(client, &group);
        } else {
            simulation.cluster.join_group(client, &group);
        }
        simulation.run_for(MILLISECOND / 2);
        if is_refilled(&simulation.cluster) {
            break;
        }
    }
}

#[test]
fn clients_of_a_daemon_whose_full_datagrams_are_lost_get_a_notice() {
    let mut simulation = Simulation::form_cluster(build_ring_parameters(5, 3));
    simulation.run_for(SECOND);
    let leaf = simulation.cluster.list_hosts_with_role(Role::Leaf)[0];
    let sender = simulation.cluster.connect_client(leaf, "sender").unwrap();
    let rule = LinkRule::impair_outbound(&[leaf], ABOVE_SMALLEST_SIZE, BLOCKED);
    simulation.cluster.inject_fault(Fault::Links(vec![rule]));
    assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 2000));
    let delay = simulation.wait_until("the sender has a notice", 15 * SECOND, |cluster| !cluster.is_open(sender));
    assert!(delay > 10 * SECOND, "delay = {delay:?}");
    simulation.wait_until("the daemon is active", SECOND, |cluster| cluster.get_status(leaf).state == State::Active);
    simulation.finish_run();
}

#[test]
fn member_that_loses_only_full_datagrams_is_replaced() {
    let parameters = build_ring_parameters(5, 3);
    let filter = Filter::LargerThan(parameters.settings.max_datagram_bytes - 1);
    let workload = WorkloadParameters { max_payload_bytes: 100, ..WorkloadParameters::new(10) };
    let mut loaded = LoadedCluster::start_workload(parameters, workload);
    let member = loaded.ring[1];
    loaded.simulation.cluster.inject_fault(Fault::Links(vec![LinkRule::impair_inbound(
        &[member],
        filter,
        Impairment::Loss(0.6),
    )]));
    let has_left = |cluster: &Cluster| !cluster.list_ring_members().contains(&member);
    loaded.simulation.wait_until("the member has left the ring", 2 * SECOND, has_left);
    loaded.finish_run().assert_no_disconnect();
}

#[test]
fn leaf_that_stops_during_a_stall_of_the_ring_is_reported_as_stopped() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(5, 3));
    let leaf = loaded.leaves[0];
    let upstream = loaded.simulation.cluster.get_upstream(leaf).unwrap();
    let other_member = *loaded.ring.iter().find(|&&member| member != upstream).unwrap();
    loaded.simulation.cluster.inject_fault(Fault::Stop(vec![leaf]));
    loaded.simulation.run_for(50 * MILLISECOND);
    let pause = loaded.simulation.cluster.inject_fault(Fault::Pause(vec![upstream]));
    loaded.run_fault(Fault::Pause(vec![other_member]), SECOND);
    loaded.simulation.run_for(SECOND);
    loaded.simulation.cluster.heal_fault(pause);
    loaded.simulation.run_for(2 * SECOND);
    let removal = Event::Removal { daemon: get_host_name(leaf), reason: RemovalReason::GracefulStop };
    assert_eq!(loaded.finish_run().count_events(|event| *event == removal), 1);
}

#[test]
fn rolling_restart_does_not_postpone_the_removal_of_a_crashed_daemon() {
    for seed in 0..8 {
        let mut loaded = LoadedCluster::start_default(Parameters { seed, ..build_ring_parameters(7, 3) });
        let crashed_host = loaded.leaves[3];
        let deadline = loaded.simulation.cluster.get_time() + 11 * SECOND;
        loaded.simulation.cluster.inject_fault(Fault::Crash(vec![crashed_host]));
        for member in loaded.ring.clone() {
            loaded.simulation.run_for(1500 * MILLISECOND);
            loaded.run_fault(Fault::Stop(vec![member]), SECOND);
        }
        loaded.simulation.run_for(deadline - loaded.simulation.cluster.get_time());
        let is_removed = loaded.simulation.cluster.events.iter().any(
            |reported| matches!(&reported.event, Event::Removal { daemon, .. } if parse_host_name(daemon) == crashed_host),
        );
        assert!(is_removed, "the crashed daemon was not removed within 11 s");
    }
}

/// Bug 902. The ring runs for 200 ms between its pauses, which is shorter than its wait for the leaves after each.
#[test]
fn suspended_daemon_keeps_its_clients_while_the_ring_orders_no_record() {
    for seed in 0..4 {
        let mut loaded = LoadedCluster::start_default(Parameters { seed, ..build_ring_parameters(7, 3) });
        loaded.simulation.get_workload_mut().mean_interval = 50 * MILLISECOND;
        let (leaf, cluster) = (loaded.leaves[0], &mut loaded.simulation.cluster);
        let sender = cluster.connect_client(leaf, "sender").unwrap();
        let partition = cluster.inject_fault(Fault::Partition(vec![leaf]));
        assert!(cluster.send_message(sender, Service::Agreed, &["g0"], 100));
        loaded.simulation.run_for(300 * MILLISECOND);
        for _ in 0..5 {
            let pause = loaded.simulation.cluster.inject_fault(Fault::Pause(loaded.ring.clone()));
            loaded.simulation.cluster.heal_fault(partition);
            loaded.simulation.run_for(3 * SECOND);
            loaded.simulation.cluster.heal_fault(pause);
            loaded.simulation.run_for(200 * MILLISECOND);
        }
        assert_eq!(loaded.simulation.cluster.count_unordered_requests(sender), 1, "seed {seed}");
        loaded.finish_run().assert_no_disconnect();
    }
}
