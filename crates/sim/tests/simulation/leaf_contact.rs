//! What a late datagram, or the absence of any, proves about a leaf and its generation.

use ordercast_checker::End;
use ordercast_core::status::Event;
use ordercast_sim::{Fault, Filter, Impairment, LinkRule, Parameters, Trigger, get_host_name};
use ordercast_wire::event::NoticeReason;

use crate::support::{BLOCKED, LoadedCluster, MILLISECOND, SECOND, build_ring_parameters};

/// That acknowledgement would be the stream's only sample of the round trip, by which the upstream extends its timeouts.
#[test]
fn late_first_acknowledgement_does_not_resume_a_crashed_leaf() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(4, 3));
    let leaf = loaded.leaves[0];
    let delay = Impairment::Delay { probability: 1.0, min: 500 * MILLISECOND, max: 500 * MILLISECOND };
    let cluster = &mut loaded.simulation.cluster;
    let crash = cluster.inject_fault(Fault::Crash(vec![leaf]));
    loaded.simulation.run_for(SECOND);
    let cluster = &mut loaded.simulation.cluster;
    cluster.inject_fault(Fault::Links(vec![LinkRule::impair_outbound(&[leaf], Filter::Kind("StreamUp"), delay)]));
    cluster.heal_fault(crash);
    loaded.simulation.run_until_trigger(Trigger::Datagram("StreamUp"), SECOND).expect("the leaf is admitted");
    loaded.run_fault(Fault::Crash(vec![leaf]), 2 * SECOND);
    let resumption = Event::Resumption { daemon: get_host_name(leaf) };
    assert!(loaded.simulation.cluster.events.iter().all(|reported| reported.event != resumption));
    loaded.finish_run();
}

/// The upstream can take several suspicion timeouts to suspend such a leaf, and only then does the leaf move.
#[test]
fn leaf_that_reaches_a_ring_with_a_quorum_waits_for_its_removal() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(9, 3));
    let leaf = loaded.leaves[0];
    loaded.run_fault(
        Fault::Links(vec![LinkRule::impair_inbound(&[leaf], Filter::Kind("StreamDown"), BLOCKED)]),
        11 * SECOND,
    );
    let outcome = loaded.finish_run();
    let connections = outcome.report.analysis.get_connections().iter();
    let first_connection =
        connections.filter(|each| each.daemon_name == get_host_name(leaf)).min_by_key(|each| each.open_ns);
    assert_eq!(first_connection.unwrap().end, End::Notice(NoticeReason::DaemonRemoved));
}

/// Bug 417. A leaf needs longer than these values of `removal_timeout` to leave its upstream.
#[test]
fn short_removal_timeout_disconnects_no_leaf_of_a_faulty_upstream() {
    for (seed, removal_timeout_ms) in (0..8).flat_map(|seed| [(seed, 200), (seed, 300)]) {
        let mut parameters = Parameters { seed, ..build_ring_parameters(12, 3) };
        parameters.settings.removal_timeout = removal_timeout_ms * MILLISECOND;
        let mut loaded = LoadedCluster::start_default(parameters);
        let upstream = loaded.simulation.cluster.get_upstream(*loaded.leaves.last().unwrap()).unwrap();
        let rule = LinkRule::impair_outbound(&[upstream], Filter::Kind("StreamDown"), BLOCKED);
        loaded.run_fault(Fault::Links(vec![rule]), 3 * SECOND);
        assert!(loaded.finish_run().list_disconnected_hosts().iter().all(|&host| host == upstream));
    }
}
