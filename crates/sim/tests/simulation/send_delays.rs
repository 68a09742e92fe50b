//! A daemon reports that its sends are delayed, so that their burst disconnects no reader.

use std::collections::VecDeque;

use ordercast_core::status::Role;
use ordercast_sim::{Fault, Filter, HostIndex, Impairment, LinkRule, Simulation};
use ordercast_wire::request::Service;

use crate::support::{MILLISECOND, SECOND, build_ring_parameters};

const HOST_COUNT: usize = 6;

/// Returns an idle cluster and its leaves.
fn start_cluster() -> (Simulation, Vec<HostIndex>) {
    let mut parameters = build_ring_parameters(HOST_COUNT, 3);
    parameters.network.delay = MILLISECOND / 10;
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.run_for(SECOND);
    let leaves = simulation.cluster.list_hosts_with_role(Role::Leaf);
    (simulation, leaves)
}

fn build_uplink_loss(host: HostIndex, probability: f64) -> Fault {
    Fault::Links(vec![LinkRule::impair_outbound(&[host], Filter::All, Impairment::Loss(probability))])
}

#[test]
fn report_precedes_the_delayed_sends_except_those_of_the_first_half_second() {
    for loss_probability in [0.7, 0.72, 0.75, 0.78, 1.0] {
        let (mut simulation, leaves) = start_cluster();
        let origin = leaves[0];
        let sender = simulation.cluster.connect_client(origin, "sender").unwrap();
        let mut fault = Some(simulation.cluster.inject_fault(build_uplink_loss(origin, loss_probability)));
        let (mut send_times_ms, mut delayed_count, mut unreported_count) = (VecDeque::new(), 0, 0);
        let (mut max_wait_ms, mut max_reported_ms) = (0, 0);
        let count_informed_hosts = |simulation: &Simulation| {
            (0..HOST_COUNT).filter(|&host| !simulation.cluster.get_reported_send_delay(host, origin).is_zero()).count()
        };
        for now_ms in 0..9000 {
            if simulation.cluster.send_message(sender, Service::Agreed, &["g"], 1000) {
                send_times_ms.push_back(now_ms);
            }
            simulation.run_for(MILLISECOND);
            let ordered_count = send_times_ms.len() - simulation.cluster.count_unordered_requests(sender);
            let reported_ms = simulation.cluster.get_reported_send_delay(origin, origin).as_millis();
            for sent_ms in send_times_ms.drain(..ordered_count) {
                delayed_count += usize::from(now_ms - sent_ms > 500);
                unreported_count += usize::from(now_ms - sent_ms > 500 && reported_ms == 0);
                // A reader that is as fast as the sender falls behind by as much as the wait has fallen.
                max_wait_ms = max_wait_ms.max(now_ms - sent_ms);
                let lag_ms = max_wait_ms - (now_ms - sent_ms);
                max_reported_ms = max_reported_ms.max(reported_ms);
                assert!(lag_ms <= max_reported_ms + 510, "lag_ms = {lag_ms}, max_reported_ms = {max_reported_ms}");
            }
            fault.take_if(|_| now_ms == 6000).into_iter().for_each(|fault| simulation.cluster.heal_fault(fault));
            if now_ms == 6900 {
                assert_eq!(count_informed_hosts(&simulation), HOST_COUNT, "loss_probability = {loss_probability}");
            }
        }
        assert!(
            delayed_count > 3000 && unreported_count <= 510,
            "loss_probability = {loss_probability}: {unreported_count} of {delayed_count} delayed sends had no report"
        );
        assert_eq!(count_informed_hosts(&simulation), 0, "loss_probability = {loss_probability}");
        simulation.finish_run();
    }
}

#[test]
fn daemon_that_is_admitted_during_a_delay_gets_its_report() {
    let (mut simulation, leaves) = start_cluster();
    let (origin, restarted_host) = (leaves[0], leaves[1]);
    let crash = simulation.cluster.inject_fault(Fault::Crash(vec![restarted_host]));
    let sender = simulation.cluster.connect_client(origin, "sender").unwrap();
    let loss = simulation.cluster.inject_fault(build_uplink_loss(origin, 1.0));
    (0..100).for_each(|_| assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g"], 1000)));
    simulation.run_for(2 * SECOND);
    simulation.cluster.heal_fault(loss);
    simulation.wait_until("the report is ordered", 2 * SECOND, |cluster| {
        cluster.get_reported_send_delay(origin, origin) >= 2 * SECOND
    });
    simulation.cluster.heal_fault(crash);
    simulation.wait_until("the report is repeated", SECOND, |cluster| {
        cluster.get_reported_send_delay(restarted_host, origin) >= 2 * SECOND
    });
    simulation.finish_run();
}
