//! A ring member whose link reorders datagrams leaves the ring. No member does if the cause is elsewhere, or everywhere.

use std::time::Duration;

use ordercast_sim::{Fault, Filter, Impairment, LinkRule, Parameters, WorkloadParameters};

use crate::support::{LoadedCluster, MILLISECOND, SECOND, build_ring_parameters};

const HOST_COUNT: usize = 17;

fn start_cluster(seed: u64, ring_size: usize, send_rate: u32) -> LoadedCluster {
    println!("seed = {seed}, ring_size = {ring_size}, send_rate = {send_rate}");
    let mut parameters = Parameters { seed, ..build_ring_parameters(HOST_COUNT, ring_size) };
    parameters.network.delay = 3 * MILLISECOND / 2;
    let workload = WorkloadParameters { mean_interval: SECOND / send_rate, ..WorkloadParameters::new(2 * HOST_COUNT) };
    LoadedCluster::start_workload(parameters, workload)
}

fn build_random_delay(max_ms: u32) -> Impairment {
    Impairment::Delay { probability: 0.8, min: Duration::ZERO, max: max_ms * MILLISECOND }
}

fn assert_member_leaves(mut loaded: LoadedCluster, index: usize, is_two_way: bool) {
    let member = loaded.ring[index];
    let rule = LinkRule::impair_outbound(&[member], Filter::All, build_random_delay(165));
    loaded.run_fault(Fault::Links(if is_two_way { rule.add_reverse_direction() } else { vec![rule] }), 4 * SECOND);
    assert!(!loaded.simulation.cluster.list_ring_members().contains(&member), "d{member} is still a ring member");
    let outcome = loaded.finish_run();
    outcome.assert_only_affected(&[member]);
    outcome.assert_no_disconnect();
    outcome.assert_max_reformations(2);
    outcome.assert_max_wait(&[member], 2 * SECOND);
    // As a leaf, the daemon can still delay safe messages, and must then stay suspended.
    assert!(outcome.count_suspensions() <= 1, "d{member} was suspended repeatedly");
}

#[test]
fn member_or_leader_with_random_outbound_delays_becomes_a_leaf() {
    for (ring_size, index, send_rate) in [(5, 2, 4000), (5, 2, 1000), (5, 0, 4000), (3, 2, 4000), (3, 0, 1000)] {
        for seed in 0..4 {
            assert_member_leaves(start_cluster(seed, ring_size, send_rate), index, false);
        }
    }
}

#[test]
fn member_with_random_delays_in_both_directions_leaves_the_ring() {
    for seed in 0..4 {
        assert_member_leaves(start_cluster(seed, 5, 4000), 2, true);
    }
}

#[test]
fn random_delays_on_every_link_demote_no_member() {
    for ring_size in [3, 5] {
        for seed in 0..4 {
            let mut loaded = start_cluster(seed, ring_size, 2000);
            loaded.run_fault(Fault::Noise(vec![LinkRule::impair_all(Filter::All, build_random_delay(80))]), 3 * SECOND);
            loaded.finish_run().assert_max_reformations(0);
        }
    }
}

#[test]
fn random_delays_at_all_leaves_of_a_member_do_not_demote_it() {
    for seed in 0..4 {
        let mut loaded = start_cluster(seed, 5, 1000);
        let is_served = |leaf: &_| loaded.simulation.cluster.get_upstream(*leaf) == Some(loaded.ring[2]);
        let leaves = Vec::from_iter(loaded.leaves.iter().copied().filter(is_served));
        let rule = LinkRule::impair_inbound(&leaves, Filter::All, build_random_delay(165));
        loaded.run_fault(Fault::Links(vec![rule]), 3 * SECOND);
        let outcome = loaded.finish_run();
        outcome.assert_max_reformations(0);
        outcome.assert_only_affected(&leaves);
    }
}

#[test]
fn leaves_with_random_inbound_delays_keep_up() {
    for seed in 0..4 {
        let mut loaded = start_cluster(seed, 5, 4000);
        let leaves = loaded.leaves[..3].to_vec();
        let rule = LinkRule::impair_inbound(&leaves, Filter::All, build_random_delay(60));
        loaded.run_fault(Fault::Noise(vec![rule]), 3 * SECOND);
        let outcome = loaded.finish_run();
        // They delay safe messages, so each can be suspended once. Their own clients wait no longer for that.
        assert!(outcome.count_suspensions() <= leaves.len());
        outcome.assert_only_affected(&leaves);
        outcome.assert_no_disconnect();
        outcome.assert_max_wait(&[], 300 * MILLISECOND);
    }
}

#[test]
fn random_delays_at_its_successor_and_one_leaf_do_not_demote_a_member() {
    for ring_size in [5, 9] {
        for seed in 0..4 {
            let mut loaded = start_cluster(seed, ring_size, 4000);
            let is_served = |leaf: &_| loaded.simulation.cluster.get_upstream(*leaf) == Some(loaded.ring[1]);
            let hosts = [loaded.ring[2], loaded.leaves.iter().copied().find(is_served).expect("the member has a leaf")];
            let rule = LinkRule::impair_inbound(&hosts, Filter::All, build_random_delay(165));
            loaded.run_fault(Fault::Links(vec![rule]), 3 * SECOND);
            loaded.finish_run().assert_only_affected(&hosts);
        }
    }
}
