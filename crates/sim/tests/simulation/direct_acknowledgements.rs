//! The time and the datagrams that direct acknowledgements need for a commit. `log_safety.rs` has their safety rules.

use std::time::Duration;

use ordercast_sim::WorkloadParameters;
use ordercast_wire::request::Service;

use crate::support::{LoadedCluster, MILLISECOND, Outcome, build_parameters, get_wait};

/// Runs agreed messages on a ring of 9, without leaves.
fn run_ring(delay: Duration, mean_interval: Duration) -> Outcome {
    let mut parameters = build_parameters(9);
    (parameters.network.delay, parameters.network.jitter) = (delay, delay / 100);
    let workload = WorkloadParameters {
        mean_interval,
        safe_probability: 0.0,
        join_or_leave_probability: 0.0,
        max_payload_bytes: 50,
        ..WorkloadParameters::new(18)
    };
    LoadedCluster::start_workload(parameters, workload).finish_run()
}

/// A message waits up to 9 hops for the token. Consecutive holders would need 5 more to commit it on every member.
#[test]
fn every_member_commits_an_entry_after_two_hops() {
    let delay = 2 * MILLISECOND;
    for mean_interval in [MILLISECOND / 10, 10 * MILLISECOND] {
        let deliveries = run_ring(delay, mean_interval).list_deliveries();
        let agreed = deliveries.iter().filter(|(sample, _)| sample.service == Service::Agreed);
        let max_wait = agreed.map(|(sample, _)| get_wait(sample)).max().expect("a message was delivered");
        assert!(max_wait <= delay * 23 / 2, "mean_interval {mean_interval:?}: a message waited {max_wait:?}");
    }
}

#[test]
fn three_members_acknowledge_each_visit_and_none_if_hops_are_short() {
    for (delay, max_progress_count) in [(2 * MILLISECOND, 3 * 8), (MILLISECOND / 5, 1)] {
        let counts = run_ring(delay, MILLISECOND / 20).report.datagram_counts;
        assert!(counts["Progress"] <= max_progress_count * counts["Token"], "delay {delay:?}: {counts:?}");
    }
}
