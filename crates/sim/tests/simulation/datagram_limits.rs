//! Paths that lose every datagram above some size, and faults that must not be taken for that.

use std::time::Duration;

use ordercast_core::DatagramLimit;
use ordercast_core::status::{Event, Role};
use ordercast_sim::{Cluster, Fault, Filter, Impairment, LinkRule, Parameters, Simulation, WorkloadParameters};
use ordercast_wire::request::Service;

use crate::support::{
    BLOCKED, LoadedCluster, MILLISECOND, SECOND, build_parameters, build_ring_parameters, disable_followers,
};

fn has_max_bytes(cluster: &Cluster, max_bytes: Option<u16>) -> bool {
    let expected_limit = DatagramLimit { max_bytes, allows_offload: true };
    cluster.iterate_nodes().all(|node| node.get_status().datagram_limit == expected_limit)
}

/// Bug 1056.
#[test]
fn daemon_whose_full_datagrams_are_lost_keeps_its_clients_until_the_repair() {
    for (seed, role) in (0..).zip([Role::RingMember, Role::Replica, Role::Leaf]) {
        for (is_inbound, path_bytes, max_bytes) in [(true, 1200, 1184), (false, 1000, 544)] {
            let mut parameters = Parameters { seed, ..build_ring_parameters(8, 3) };
            parameters.tuning.replica_count = Some(6);
            let workload = WorkloadParameters { mean_interval: 10 * MILLISECOND, ..WorkloadParameters::new(16) };
            let mut loaded = LoadedCluster::start_workload(parameters, workload);
            let simulation = &mut loaded.simulation;
            let host = simulation.cluster.list_hosts_with_role(role)[0];
            let rule = LinkRule::impair_inbound(&[host], Filter::LargerThan(path_bytes), BLOCKED);
            let rule = if is_inbound { rule } else { rule.reverse_direction() };
            let fault = simulation.cluster.inject_fault(Fault::Links(vec![rule]));
            simulation.wait_until("the size is lower", 3 * SECOND, |cluster| has_max_bytes(cluster, Some(max_bytes)));
            simulation.run_for(12 * SECOND);
            assert!(has_max_bytes(&simulation.cluster, Some(max_bytes)), "the size has risen before the repair");
            assert_eq!(simulation.cluster.get_status(host).active_daemon_count, 8);
            simulation.cluster.heal_fault(fault);
            simulation.wait_until("the size is restored", 8 * SECOND, |cluster| has_max_bytes(cluster, None));
            let outcome = loaded.finish_run();
            outcome.assert_no_disconnect();
            outcome.assert_only_affected(&[host]);
        }
    }
}

/// An entry of the former size blocks the log, so no record can lower the size.
#[test]
fn ring_orders_again_after_every_path_begins_to_lose_full_datagrams() {
    for (seed, host_count, configured_bytes, path_bytes) in
        [(0, 3, 1400, 1300), (1, 3, 60_000, 600), (2, 12, 1400, 600), (3, 12, 8900, 1400), (4, 2, 1400, 1300)]
    {
        let mut parameters = Parameters { seed, ..build_parameters(host_count) };
        parameters.settings.max_datagram_bytes = configured_bytes;
        let mut workload = WorkloadParameters { mean_interval: 10 * MILLISECOND, ..WorkloadParameters::new(12) };
        workload.max_payload_bytes = 20_000;
        let mut loaded = LoadedCluster::start_workload(parameters, workload);
        let rule = LinkRule::impair_all(Filter::LargerThan(path_bytes), BLOCKED);
        loaded.simulation.cluster.inject_fault(Fault::Links(vec![rule]));
        loaded.simulation.run_for(12 * SECOND);
        let outcome = loaded.finish_without_healing();
        outcome.assert_no_disconnect();
        outcome.assert_max_wait(&[], 6 * SECOND);
    }
}

#[test]
fn size_is_restored_after_the_removal_of_the_daemon_with_the_faulty_path() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(5, 3));
    let (leaf, simulation) = (loaded.leaves[0], &mut loaded.simulation);
    let rules = LinkRule::impair_inbound(&[leaf], Filter::LargerThan(1200), BLOCKED).add_reverse_direction();
    simulation.cluster.inject_fault(Fault::Links(rules));
    simulation.wait_until("the size is lower", 3 * SECOND, |cluster| has_max_bytes(cluster, Some(1184)));
    simulation.get_workload_mut().mean_interval = 20 * MILLISECOND;
    simulation.cluster.inject_fault(Fault::Crash(vec![leaf]));
    simulation.wait_until("the size is restored", 12 * SECOND, |cluster| has_max_bytes(cluster, None));
}

#[test]
fn slow_cpus_random_loss_and_full_queues_lower_no_limit() {
    for seed in 0..9 {
        let mut simulation = Simulation::form_cluster(Parameters { seed, ..build_ring_parameters(5, 3) });
        let cluster = &mut simulation.cluster;
        let leaf = cluster.list_hosts_with_role(Role::Leaf)[0];
        let clients = [cluster.list_ring_members()[0], leaf].map(|host| cluster.connect_client(host, "c").unwrap());
        clients.iter().for_each(|&client| cluster.join_group(client, "g0"));
        simulation.run_for(SECOND);
        let impair_leaf = |impairment| {
            Fault::Links(LinkRule::impair_inbound(&[leaf], Filter::All, impairment).add_reverse_direction())
        };
        simulation.cluster.inject_fault(match seed % 3 {
            0 => Fault::SlowCpu(vec![leaf], 150 * MILLISECOND),
            1 => impair_leaf(Impairment::Loss(0.3)),
            _ => impair_leaf(Impairment::RateLimit { kilobits_per_second: 2000, queue_bytes: 4000 }),
        });
        for &client in clients.iter().cycle().take(400) {
            simulation.cluster.send_message(client, Service::Agreed, &["g0"], 8000);
            simulation.run_for(20 * MILLISECOND);
        }
        let report = simulation.finish_run();
        assert!(report.datagram_counts.contains_key("LimitProbe"), "no path was measured with seed = {seed}");
        let event = report.events.iter().find(|reported| matches!(reported.event, Event::PathLimit { .. }));
        assert_eq!(event.map(|reported| &reported.event), None, "seed = {seed}");
    }
}

/// Returns the longest wait of a message after every path was limited to `path_bytes`.
fn measure_stall(path_bytes: usize) -> Duration {
    let workload = WorkloadParameters { mean_interval: 10 * MILLISECOND, ..WorkloadParameters::new(10) };
    let mut loaded = LoadedCluster::start_workload(disable_followers(build_ring_parameters(5, 3)), workload);
    let rule = LinkRule::impair_all(Filter::LargerThan(path_bytes), BLOCKED);
    loaded.simulation.cluster.inject_fault(Fault::Links(vec![rule]));
    loaded.simulation.run_for(4 * SECOND);
    loaded.finish_without_healing().get_max_wait(&[])
}

/// An open rest of bug 1056. The search refutes one size after the other.
#[test]
#[should_panic(expected = "a message has waited")]
fn search_for_the_smallest_size_delays_no_message_by_1_s() {
    assert!(measure_stall(1300) < SECOND, "the control has failed");
    let max_wait = measure_stall(600);
    assert!(max_wait < SECOND, "a message has waited {max_wait:?}");
}

/// An open rest of bug 1056.
#[test]
#[should_panic(expected = "one faulty path has lowered the size of all daemons")]
fn faulty_path_to_one_leaf_keeps_the_size_of_other_daemons() {
    let mut loaded = LoadedCluster::start_default(disable_followers(build_ring_parameters(5, 3)));
    let ([faulty_leaf, other_leaf], simulation) = ([loaded.leaves[0], loaded.leaves[1]], &mut loaded.simulation);
    assert!(has_max_bytes(&simulation.cluster, None));
    let rule = LinkRule::impair_inbound(&[faulty_leaf], Filter::LargerThan(1200), BLOCKED);
    simulation.cluster.inject_fault(Fault::Links(vec![rule]));
    simulation.run_for(3 * SECOND);
    let status = simulation.cluster.get_status(other_leaf);
    assert_eq!(status.active_daemon_count, 5, "the faulty leaf is not served");
    assert_eq!(status.datagram_limit.max_bytes, None, "one faulty path has lowered the size of all daemons");
}
