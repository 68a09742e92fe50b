//! A policer limits one host's datagrams per second, to a fraction of the 1,600 that it uses as a leaf.

use ordercast_core::status::Role;
use ordercast_sim::{Fault, Filter, Impairment, LinkRule, Parameters, WorkloadParameters};

use crate::support::{LoadedCluster, SECOND, build_ring_parameters};

const HOST_COUNT: usize = 12;

/// Counts the policed datagrams from 1 s to 3 s after the policer's start, for each direction.
fn assert_backoff(role: Role, datagram_rate: u32, burst_count: u32) {
    for is_inbound in [true, false] {
        let mut parameters = Parameters { seed: datagram_rate.into(), ..build_ring_parameters(HOST_COUNT, 3) };
        (parameters.settings.commit_copies, parameters.tuning.replica_count) = (2, Some(7));
        let mut loaded = LoadedCluster::start_workload(parameters, WorkloadParameters::new(2 * HOST_COUNT));
        let simulation = &mut loaded.simulation;
        let host = *simulation.cluster.list_hosts_with_role(role).last().unwrap();
        let rule = LinkRule::impair_inbound(&[host], Filter::All, Impairment::Policer { datagram_rate, burst_count });
        simulation.cluster.inject_fault(Fault::Links(vec![if is_inbound { rule } else { rule.reverse_direction() }]));
        let [start, end] = [SECOND, 2 * SECOND].map(|duration| {
            simulation.run_for(duration);
            simulation.cluster.get_policer_counts()
        });
        let passed_count = end.passed_count - start.passed_count;
        let dropped_count = end.dropped_count - start.dropped_count;
        let description = format!("is_inbound = {is_inbound}: {passed_count} passed, {dropped_count} dropped");
        assert!(4 * dropped_count < passed_count, "over a fifth of the datagrams were dropped; {description}");
        assert!(passed_count > datagram_rate.into(), "under half of datagram_rate was used; {description}");
        loaded.finish_run().assert_no_disconnect();
    }
}

#[test]
fn leaf_behind_a_policer_with_a_short_burst_loses_under_a_fifth() {
    assert_backoff(Role::Leaf, 200, 5);
}

#[test]
fn leaf_behind_a_policer_with_a_long_burst_loses_under_a_fifth() {
    assert_backoff(Role::Leaf, 1000, 50);
}

#[test]
fn follower_behind_a_policer_loses_under_a_fifth() {
    assert_backoff(Role::Replica, 500, 5);
}
