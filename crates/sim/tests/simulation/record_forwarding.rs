//! With followers and long hops, a token holder also orders the records of the other members.

use ordercast_sim::{Fault, Filter, Impairment, LinkRule, WorkloadParameters};
use ordercast_wire::request::Service;

use crate::support::{LoadedCluster, MILLISECOND, SECOND, build_parameters, build_uniform_loss, get_wait};

/// Starts a ring of 9 with 3 followers, and hops of 2 ms.
fn start_cluster() -> LoadedCluster {
    let mut parameters = build_parameters(12);
    (parameters.network.delay, parameters.tuning.replica_count) = (2 * MILLISECOND, Some(12));
    let workload = WorkloadParameters { safe_probability: 0.0, ..WorkloadParameters::new(24) };
    let mut simulation = ordercast_sim::Simulation::form_cluster(parameters);
    simulation.run_for(2 * SECOND);
    LoadedCluster::load_simulation(simulation, workload)
}

/// Between members, the backups take up to 3 hops, and the commit 2. The sender's own visit would be up to 9 hops away.
#[test]
fn record_waits_at_most_four_hops_for_a_token_holder() {
    let loaded = start_cluster();
    let ring = loaded.ring.clone();
    let deliveries = loaded.finish_run().list_deliveries();
    let included = deliveries
        .iter()
        .filter(|(sample, hosts)| sample.service == Service::Agreed && hosts.iter().all(|host| ring.contains(host)));
    let max_wait = included.map(|(sample, _)| get_wait(sample)).max().expect("a message was delivered");
    assert!(max_wait <= 19 * MILLISECOND, "a message waited {max_wait:?}");
}

#[test]
fn lost_late_and_repeated_messages_lose_no_record_across_a_reformation() {
    let mut loaded = start_cluster();
    let filter = Filter::Kind("ForwardedRecords");
    let delay = Impairment::Delay { probability: 0.3, min: MILLISECOND, max: 50 * MILLISECOND };
    let duplication = Impairment::Duplication { probability: 0.3, max_delay: 50 * MILLISECOND };
    let rules = [delay, duplication].map(|impairment| LinkRule::impair_all(filter, impairment));
    loaded.simulation.cluster.inject_fault(Fault::Noise(rules.into()));
    loaded.simulation.cluster.inject_fault(build_uniform_loss(filter, 0.3));
    loaded.simulation.run_for(SECOND);
    let crashed = loaded.ring[4];
    loaded.simulation.cluster.inject_fault(Fault::Crash(vec![crashed]));
    let outcome = loaded.finish_run();
    assert!(outcome.report.datagram_counts["ForwardedRecords"] > 100);
    outcome.assert_only_affected(&[crashed]);
}
