//! Bug 2481. The copies of `Prepare` must not fill the receive queue of a promoted member that is still catching up.

use ordercast_core::status::Event;
use ordercast_sim::{Fault, Simulation, TraceLevel, Trigger, run_seed};

use crate::support::{MILLISECOND, SECOND, build_ring_parameters};

#[test]
fn promoted_member_gets_single_prepares_during_its_catch_up_time() {
    let mut parameters = build_ring_parameters(3, 3);
    parameters.network.delay = MILLISECOND;
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.run_for(SECOND);
    let member = simulation.cluster.list_ring_members()[2];
    simulation.cluster.restart_daemons(&[member]);
    let is_promotion = |event: &Event| matches!(event, Event::Reformation { added, .. } if !added.is_empty());
    simulation.run_until_trigger(Trigger::Event(is_promotion), 5 * SECOND).expect("the daemon is promoted");
    simulation.cluster.inject_fault(Fault::Pause(vec![member]));
    simulation.run_for(SECOND);
    assert_eq!(simulation.cluster.list_ring_members().len(), 2);
    let prepare_count = simulation.finish_run().datagram_counts["Prepare"];
    assert!(prepare_count < 300, "the coordinators sent {prepare_count} copies of Prepare");
}

/// The promoted member reads 940 datagrams per second.
#[test]
fn slow_daemon_that_stops_during_its_suspension_keeps_its_clients() {
    run_seed(8_400_007_952, TraceLevel::Off);
}
