//! With followers and long hops, a token holder also orders the records of the other members.

use ordercast_sim::{Fault, Filter, Impairment, LinkRule, Parameters, WorkloadParameters};
use ordercast_wire::request::Service;

use crate::support::{LoadedCluster, MILLISECOND, SECOND, build_parameters, build_uniform_loss, get_wait};

/// Starts a ring of 9 with 3 followers, and hops of 2 ms.
fn start_cluster(seed: u64, safe_probability: f64) -> LoadedCluster {
    let mut parameters = Parameters { seed, ..build_parameters(12) };
    (parameters.network.delay, parameters.tuning.replica_count) = (2 * MILLISECOND, Some(12));
    let workload = WorkloadParameters { safe_probability, ..WorkloadParameters::new(24) };
    let mut simulation = ordercast_sim::Simulation::form_cluster(parameters);
    simulation.run_for(2 * SECOND);
    LoadedCluster::load_simulation(simulation, workload)
}

fn assert_wait_limits(service: Service, [p50_ms, p99_ms, max_ms]: [u32; 3]) {
    for seed in 0..8 {
        let loaded = start_cluster(seed, if service == Service::Safe { 0.2 } else { 0.0 });
        let ring = loaded.ring.clone();
        let deliveries = loaded.finish_run().list_deliveries();
        let included = deliveries
            .iter()
            .filter(|(sample, hosts)| sample.service == service && hosts.iter().all(|host| ring.contains(host)));
        let mut waits = Vec::from_iter(included.map(|(sample, _)| get_wait(sample)));
        waits.sort_unstable();
        let [p50, p99, max] = [50, 99, 100].map(|percent| waits[(waits.len() - 1) * percent / 100]);
        println!("seed {seed}: p50 = {p50:.1?}, p99 = {p99:.1?}, max = {max:.1?}");
        assert!(p50 <= p50_ms * MILLISECOND, "seed {seed}: the median wait is {p50:?}");
        assert!(p99 <= p99_ms * MILLISECOND, "seed {seed}: the p99 is {p99:?}");
        // A record that arrives just after the token needs a second holder.
        assert!(max <= max_ms * MILLISECOND, "seed {seed}: a message waited {max:?}");
    }
}

/// Between members, the batch interval is 1 hop, the backups take 2, and the commit takes 2. With 4 hops to a token
/// holder that is 9 at worst. The sender's own visit would be up to 9 hops away.
#[test]
fn record_waits_about_four_hops_for_a_token_holder() {
    assert_wait_limits(Service::Agreed, [13, 18, 24]);
}

/// With the own visit of every member, the acknowledgements would take a whole rotation of 18 ms.
#[test]
fn acknowledgements_of_a_safe_message_do_not_wait_for_a_rotation() {
    assert_wait_limits(Service::Safe, [28, 36, 40]);
}

#[test]
fn lost_late_and_repeated_messages_lose_no_record_across_a_reformation() {
    let mut loaded = start_cluster(0, 0.0);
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
