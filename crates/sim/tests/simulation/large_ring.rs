//! Rings of many members, where a cost that grows with the square of their number can stop the ring.

use std::time::Duration;

use ordercast_core::status::Event;
use ordercast_sim::{Fault, Filter, Impairment, LinkRule, Parameters, Simulation, Trigger, WorkloadParameters};

use crate::support::{LoadedCluster, MILLISECOND, SECOND, build_ring_parameters, build_uniform_loss};

/// Each datagram can start a burst that drops all others too, so a storm of repair requests would sustain the loss.
#[test]
fn loss_that_grows_with_the_traffic_causes_no_repair_storm() {
    let mut parameters = build_ring_parameters(100, 100);
    parameters.network.delay = Duration::from_micros(100);
    let workload =
        WorkloadParameters { mean_interval: 45 * MILLISECOND, safe_probability: 0.9, ..WorkloadParameters::new(100) };
    let mut loaded = LoadedCluster::start_workload(parameters, workload);
    let impairment = Impairment::BurstLoss { probability: 0.005, max_duration: MILLISECOND };
    loaded.run_fault(Fault::Noise(vec![LinkRule::impair_all(Filter::All, impairment)]), SECOND);
    let outcome = loaded.finish_without_healing();
    let counts = &outcome.report.datagram_counts;
    assert!(counts["RepairRequest"] * 2 < counts["Entry"], "{counts:?}");
    outcome.assert_only_affected(&[]);
}

#[test]
fn first_rotation_of_a_large_ring_waits_for_no_deferred_input() {
    let mut parameters = build_ring_parameters(70, 70);
    parameters.network.delay = Duration::from_micros(50);
    let workload = WorkloadParameters { mean_interval: 10 * MILLISECOND, ..WorkloadParameters::new(70) };
    let mut loaded = LoadedCluster::start_workload(parameters, workload);
    loaded.simulation.run_for(50 * MILLISECOND);
    loaded.finish_without_healing().assert_max_wait(&[], 50 * MILLISECOND);
}

#[test]
fn founder_of_a_large_ring_keeps_its_leaves_during_their_transfers() {
    let mut parameters = build_ring_parameters(250, 250);
    (parameters.network.bytes_per_microsecond, parameters.network.delay) = (40, Duration::from_micros(50));
    let events = Simulation::form_cluster(parameters).cluster.events;
    assert_eq!(events.iter().filter(|reported| matches!(reported.event, Event::Suspension { .. })).count(), 0);
}

/// The proposal and the decision each list every member, so their copies add up to 3 times the transmit queue.
#[test]
fn large_ring_reforms_through_a_shallow_transmit_queue() {
    let mut parameters = build_ring_parameters(160, 160);
    (parameters.network.transmit_queue_bytes, parameters.network.delay) = (128 << 10, Duration::from_micros(50));
    let workload = WorkloadParameters { mean_interval: 50 * MILLISECOND, ..WorkloadParameters::new(4) };
    let mut loaded = LoadedCluster::start_workload(parameters, workload);
    let member = loaded.ring[7];
    loaded.simulation.cluster.inject_fault(Fault::Crash(vec![member]));
    loaded.simulation.wait_until("the ring has reformed", SECOND, |cluster| cluster.list_ring_members().len() == 159);
    loaded.finish_without_healing().assert_only_affected(&[member]);
}

/// Once a proposal is accepted, each promise repeats it in several fragments, so an attempt needs many retransmissions.
#[test]
fn coordinators_of_a_large_lossy_ring_stop_preempting_each_other() {
    for seed in 0..3 {
        let mut parameters = Parameters { seed, ..build_ring_parameters(130, 130) };
        (parameters.settings.max_datagram_bytes, parameters.network.delay) = (512, Duration::from_micros(50));
        let mut simulation = Simulation::form_cluster(parameters);
        let acceptance_loss = simulation.cluster.inject_fault(build_uniform_loss(Filter::Kind("Accepted"), 1.0));
        simulation.cluster.inject_fault(Fault::Crash(vec![7]));
        simulation.run_until_trigger(Trigger::Datagram("Accepted"), SECOND).expect("a voter accepts");
        simulation.run_for(50 * MILLISECOND);
        simulation.cluster.inject_fault(build_uniform_loss(Filter::All, 0.15));
        simulation.run_for(300 * MILLISECOND);
        simulation.cluster.heal_fault(acceptance_loss);
        simulation.wait_until("the ring has reformed", SECOND, |cluster| cluster.list_ring_members().len() == 129);
        simulation.finish_run();
    }
}
