//! While jitter raises the silence limit, the daemons of a silent follower move before that limit.

use ordercast_core::status::{Event, Role};
use ordercast_sim::{Cluster, Fault, HostIndex, StallPattern};

use crate::support::{LoadedCluster, MILLISECOND, SECOND, build_ring_parameters, raise_protocol_version};

/// The 3 members feed 12 relays, which feed the other 12 followers. Short stalls of all leaves cause the jitter.
fn start_cluster(protocol_version: u8) -> LoadedCluster {
    let mut parameters = build_ring_parameters(72, 3);
    (parameters.tuning.replica_count, parameters.settings.protocol_version) = (Some(27), protocol_version);
    let mut loaded = LoadedCluster::start_default(parameters);
    let leaves = loaded.simulation.cluster.list_hosts_with_role(Role::Leaf);
    let pattern = StallPattern {
        run_time: 50 * MILLISECOND..=200 * MILLISECOND,
        stall_time: 25 * MILLISECOND..=35 * MILLISECOND,
    };
    loaded.simulation.cluster.inject_fault(Fault::Stalls(leaves, pattern));
    loaded.simulation.run_for(500 * MILLISECOND);
    loaded
}

/// Returns the followers that `follower` feeds, and its leaves.
fn list_dependents(cluster: &Cluster, follower: HostIndex) -> [Vec<HostIndex>; 2] {
    let fed = cluster.list_feeders().into_iter().filter_map(|(host, feeder)| (feeder == follower).then_some(host));
    let leaves = cluster.list_hosts_with_role(Role::Leaf).into_iter();
    [fed.collect(), leaves.filter(|&leaf| cluster.get_upstream(leaf) == Some(follower)).collect()]
}

fn list_relays_with_leaves(cluster: &Cluster) -> Vec<HostIndex> {
    let followers = cluster.list_hosts_with_role(Role::Replica).into_iter();
    followers.filter(|&host| list_dependents(cluster, host).iter().all(|hosts| !hosts.is_empty())).collect()
}

#[test]
fn short_pause_of_a_relay_moves_its_daemons_from_version_9_and_costs_no_role() {
    let mut loaded = start_cluster(8);
    // A pause raises that follower's limits, so each version has another.
    for (protocol_version, relay) in [8, 9].into_iter().zip(list_relays_with_leaves(&loaded.simulation.cluster)) {
        raise_protocol_version(&mut loaded.simulation, protocol_version);
        let dependents = list_dependents(&loaded.simulation.cluster, relay);
        loaded.run_fault(Fault::Pause(vec![relay]), 140 * MILLISECOND);
        loaded.simulation.run_for(SECOND);
        let expected = if protocol_version == 8 { dependents } else { Default::default() };
        assert_eq!(list_dependents(&loaded.simulation.cluster, relay), expected, "at version {protocol_version}");
    }
    assert_eq!(loaded.simulation.cluster.get_status(0).settings.protocol_version, 9);
    let outcome = loaded.finish_run();
    outcome.assert_only_affected(&[]);
    assert_eq!(outcome.count_events(|event| matches!(event, Event::Demotion { .. })), 0);
}

/// Without the early move, each detection begins only at the end of the previous one.
#[test]
fn daemons_that_crash_with_their_relay_are_detected_beside_it() {
    let mut loaded = start_cluster(9);
    let relay = list_relays_with_leaves(&loaded.simulation.cluster)[0];
    let [fed, leaves] = list_dependents(&loaded.simulation.cluster, relay);
    let hosts = vec![relay, fed[0], leaves[0]];
    loaded.simulation.cluster.inject_fault(Fault::Crash(hosts.clone()));
    let outcome = loaded.finish_run();
    outcome.assert_only_affected(&hosts);
    let is_suspension = |event: &Event| matches!(event, Event::Suspension { .. });
    let times = Vec::from_iter(outcome.list_events().filter(|each| is_suspension(&each.event)).map(|each| each.time));
    let span = *times.iter().max().unwrap() - *times.iter().min().unwrap();
    assert!(span < 150 * MILLISECOND, "the suspensions span {span:?}");
}
