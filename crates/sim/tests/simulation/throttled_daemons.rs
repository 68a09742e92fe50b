//! The notice timeout of daemons whose processes are paused for most of the time.

use ordercast_sim::{Fault, Simulation, StallPattern};

use crate::support::{MILLISECOND, SECOND, build_parameters};

/// Bug 1504.
#[test]
fn throttled_daemon_that_is_cut_off_gives_its_notice_after_removal_timeout() {
    let mut simulation = Simulation::form_cluster(build_parameters(3));
    let client = simulation.cluster.connect_client(0, "client").unwrap();
    simulation.run_for(SECOND);
    simulation.cluster.inject_fault(Fault::Partition(vec![0]));
    let (run_time, stall_time) = (100 * MILLISECOND, 500 * MILLISECOND);
    let pattern = StallPattern { run_time: run_time..=run_time, stall_time: stall_time..=stall_time };
    simulation.cluster.inject_fault(Fault::Stalls(vec![0], pattern));
    let delay = simulation.wait_until("the client has a notice", 15 * SECOND, |cluster| !cluster.is_open(client));
    assert!(delay > simulation.cluster.parameters.settings.removal_timeout, "delay = {delay:?}");
}

/// One daemon resumes 5 s before the others, and is without a quorum meanwhile.
#[test]
fn clients_stay_connected_through_a_long_pause_of_all_daemons() {
    let mut simulation = Simulation::form_cluster(build_parameters(3));
    let clients = [0, 1, 2].map(|host| simulation.cluster.connect_client(host, "client").unwrap());
    simulation.run_for(2 * SECOND);
    let pauses = [vec![0], vec![1, 2]].map(|hosts| simulation.cluster.inject_fault(Fault::Pause(hosts)));
    simulation.run_for(30 * SECOND);
    for pause in pauses {
        simulation.cluster.heal_fault(pause);
        simulation.run_for(5 * SECOND);
    }
    assert!(clients.iter().all(|&client| simulation.cluster.is_open(client)), "a client was disconnected");
    simulation.finish_run();
}
