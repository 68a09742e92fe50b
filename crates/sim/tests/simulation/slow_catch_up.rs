//! A suspended leaf that receives its backlog slowly keeps its upstream and its clients.

use ordercast_sim::{Fault, Filter, Impairment, LinkRule, Parameters, WorkloadParameters};

use crate::support::{LoadedCluster, MILLISECOND, SECOND, build_ring_parameters};

/// After a partition of 1 s, a leaf at a round trip of 40 ms loses a quarter of its datagrams beyond `removal_timeout`.
fn assert_lossy_leaf_is_not_removed(workload: WorkloadParameters) {
    for seed in 0..4 {
        let mut parameters = Parameters { seed, ..build_ring_parameters(5, 3) };
        parameters.network.delay = 20 * MILLISECOND;
        let loss_duration = parameters.settings.removal_timeout + 5 * SECOND;
        let mut loaded = LoadedCluster::start_workload(parameters, workload.clone());
        let leaf = loaded.leaves[0];
        loaded.simulation.run_for(SECOND);
        loaded.run_fault(Fault::Partition(vec![leaf]), SECOND);
        let rule = LinkRule::impair_inbound(&[leaf], Filter::All, Impairment::Loss(0.25));
        loaded.run_fault(Fault::Links(vec![rule]), loss_duration);
        let outcome = loaded.finish_run();
        outcome.assert_only_affected(&[leaf]);
        outcome.assert_no_disconnect();
    }
}

#[test]
fn leaf_that_slowly_receives_many_messages_is_not_removed() {
    assert_lossy_leaf_is_not_removed(WorkloadParameters::new(10));
}

#[test]
fn leaf_that_slowly_receives_large_messages_is_not_removed() {
    let workload = WorkloadParameters::new(10);
    assert_lossy_leaf_is_not_removed(WorkloadParameters {
        mean_interval: SECOND / 10,
        large_payload_probability: 0.7,
        ..workload
    });
}
