//! A stop of the cluster while a follower still has the payloads of its previous term.

use ordercast_core::status::Role;
use ordercast_sim::Fault;

use crate::support::{LoadedCluster, MILLISECOND, SECOND, build_ring_parameters, has_all_replicas};

/// Bug 4580.
#[test]
fn cluster_stop_does_not_wait_for_the_payloads_of_an_earlier_term() {
    let mut parameters = build_ring_parameters(9, 3);
    parameters.tuning.replica_count = Some(9);
    let mut loaded = LoadedCluster::start_default(parameters);
    let workload = loaded.simulation.get_workload_mut();
    (workload.min_payload_bytes, workload.max_payload_bytes) = (2000, 2000);
    loaded.simulation.run_for(SECOND);
    let follower = loaded.simulation.cluster.list_hosts_with_role(Role::Replica)[0];
    loaded.run_fault(Fault::Pause(vec![follower]), 400 * MILLISECOND);
    let simulation = &mut loaded.simulation;
    simulation.wait_until("the follower is a leaf", SECOND, |cluster| !has_all_replicas(cluster));
    simulation.wait_until("the follower has its role again", 8 * SECOND, has_all_replicas);

    simulation.cluster.request_cluster_stop(follower).unwrap();
    simulation.wait_until("every daemon has exited", 2 * SECOND, |cluster| cluster.list_running_hosts().is_empty());
    loaded.finish_run();
}

/// The rest of bug 4580. The stop follows the demotion so closely that no handover completes.
#[test]
fn cluster_stop_does_not_wait_for_the_handover_of_a_leaf() {
    for delay_ms in [0, 50, 100, 150, 200, 300] {
        let mut parameters = build_ring_parameters(9, 3);
        parameters.tuning.replica_count = Some(9);
        let mut loaded = LoadedCluster::start_default(parameters);
        let simulation = &mut loaded.simulation;
        let workload = simulation.get_workload_mut();
        (workload.min_payload_bytes, workload.max_payload_bytes) = (2000, 2000);
        simulation.run_for(SECOND);
        let [member, follower] =
            [Role::RingMember, Role::Replica].map(|role| simulation.cluster.list_hosts_with_role(role)[0]);
        let pause = simulation.cluster.inject_fault(Fault::Pause(vec![follower]));
        simulation.run_for(delay_ms * MILLISECOND);
        simulation.cluster.request_cluster_stop(member).unwrap();
        simulation.run_for(400 * MILLISECOND);
        simulation.cluster.heal_fault(pause);
        let description = format!("every daemon has exited, with delay_ms = {delay_ms}");
        simulation.wait_until(&description, 2 * SECOND, |cluster| cluster.list_running_hosts().is_empty());
        loaded.finish_run();
    }
}
