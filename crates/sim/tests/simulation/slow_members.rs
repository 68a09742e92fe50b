//! Ring members that delay all that they send, as a host without enough CPU time does.

use std::time::Duration;

use ordercast_sim::{Fault, Filter, HostIndex, Impairment, LinkRule, Parameters, WorkloadParameters};

use crate::support::{LoadedCluster, MILLISECOND, SECOND, build_ring_parameters, disable_followers};

const HOST_COUNT: usize = 25;
const TOPOLOGIES: [fn(Parameters) -> Parameters; 2] = [disable_followers, std::convert::identity];
const TOKEN_AND_STREAMS: [Filter; 2] = [Filter::Kind("Token"), Filter::Kind("StreamDown")];

/// Starts a ring of 5, under 24 MB/s that reach few leaves.
fn start_cluster(set_topology: fn(Parameters) -> Parameters) -> LoadedCluster {
    let mut parameters = set_topology(build_ring_parameters(HOST_COUNT, 5));
    (parameters.settings.commit_copies, parameters.settings.max_datagram_bytes) = (3, 8900);
    let workload = WorkloadParameters {
        group_count: 50,
        safe_probability: 0.0,
        min_payload_bytes: 12_000,
        max_payload_bytes: 12_000,
        ..WorkloadParameters::new(HOST_COUNT)
    };
    let mut loaded = LoadedCluster::start_workload(parameters, workload);
    loaded.simulation.run_for(SECOND);
    loaded
}

/// Delays the datagrams of `member` that match one of `filters` by 35 ms.
fn build_slowdown(member: HostIndex, filters: &[Filter]) -> Fault {
    let impairment = Impairment::Delay { probability: 1.0, min: 35 * MILLISECOND, max: 35 * MILLISECOND };
    Fault::Noise(filters.iter().map(|&filter| LinkRule::impair_outbound(&[member], filter, impairment)).collect())
}

fn wait_until_replaced(loaded: &mut LoadedCluster, member: HostIndex, timeout: Duration) -> Duration {
    let duration = loaded.simulation.wait_until("the member is replaced", timeout, |cluster| {
        let ring = cluster.list_ring_members();
        ring.len() == 5 && !ring.contains(&member)
    });
    println!("d{member} was replaced after {duration:.1?}");
    duration
}

#[test]
fn slow_member_or_leader_is_replaced_within_1_s() {
    assert_member_is_replaced(&[Filter::All], SECOND);
}

/// Bug 670.
#[test]
#[should_panic(expected = "until the member is replaced")]
fn member_or_leader_that_delays_only_its_token_and_streams_is_replaced_within_6_s() {
    assert_member_is_replaced(&TOKEN_AND_STREAMS, 6 * SECOND);
}

fn assert_member_is_replaced(filters: &[Filter], timeout: Duration) {
    for (set_topology, index) in TOPOLOGIES.into_iter().flat_map(|each| [(each, 0), (each, 2)]) {
        let mut loaded = start_cluster(set_topology);
        let member = loaded.ring[index];
        loaded.simulation.cluster.inject_fault(build_slowdown(member, filters));
        wait_until_replaced(&mut loaded, member, timeout);
        loaded.simulation.run_for(2 * SECOND);
        let outcome = loaded.finish_run();
        outcome.assert_max_reformations(1);
        outcome.assert_only_affected(&[member]);
        outcome.assert_no_disconnect();
        assert_eq!(outcome.count_suspensions(), 0);
    }
}

#[test]
fn replacements_back_off_if_every_candidate_is_slow() {
    TOPOLOGIES.into_iter().for_each(|each| assert_replacements_back_off(start_cluster(each), &[Filter::All]));
}

/// Bug 670.
#[test]
#[should_panic(expected = "until the member is replaced")]
fn replacements_back_off_if_every_candidate_delays_only_its_token_and_streams() {
    TOPOLOGIES.into_iter().for_each(|each| assert_replacements_back_off(start_cluster(each), &TOKEN_AND_STREAMS));
}

fn assert_replacements_back_off(mut loaded: LoadedCluster, filters: &[Filter]) {
    let (mut member, mut durations, mut slow_members) = (loaded.ring[2], Vec::new(), Vec::new());
    for _ in 0..7 {
        let ring = loaded.simulation.cluster.list_ring_members();
        let slowdown = loaded.simulation.cluster.inject_fault(build_slowdown(member, filters));
        slow_members.push(member);
        durations.push(wait_until_replaced(&mut loaded, member, 20 * SECOND));
        loaded.simulation.cluster.heal_fault(slowdown);
        // A delay that precedes a stream's first round trip would count as the length of its path.
        loaded.simulation.run_for(200 * MILLISECOND);
        let mut members = loaded.simulation.cluster.list_ring_members().into_iter();
        member = members.find(|host| !ring.contains(host)).expect("a leaf was promoted");
    }
    assert!(durations[5] > 7 * SECOND && durations[6] > 15 * SECOND, "{durations:?}");
    let outcome = loaded.finish_run();
    outcome.assert_max_reformations(7);
    outcome.assert_only_affected(&slow_members);
    outcome.assert_no_disconnect();
    assert_eq!(outcome.count_suspensions(), 0);
}
