//! What clients see when a follower fails or stops, and that a degraded follower or member loses its role.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ordercast_core::status::Role;
use ordercast_sim::{
    Cluster, Fault, Filter, HostIndex, Impairment, LinkCapacity, LinkRule, Simulation, parse_host_name,
};

use crate::support::{
    BLOCKED, LoadedCluster, MILLISECOND, Outcome, SECOND, block_links, build_parameters, build_ring_parameters,
    build_uniform_loss,
};

const HOST_COUNT: usize = 90;
/// The 9 members feed 36 followers, of which 5 relay to one more each.
const REPLICA_COUNT: usize = 50;

/// A follower's position in the tree of feeds.
#[derive(Clone, Copy, Debug, PartialEq)]
enum FeedPosition {
    Direct,
    Relay,
    Relayed,
}

const FEED_POSITIONS: [FeedPosition; 3] = [FeedPosition::Direct, FeedPosition::Relay, FeedPosition::Relayed];

fn start_cluster() -> LoadedCluster {
    let mut parameters = build_parameters(HOST_COUNT);
    parameters.tuning.replica_count = Some(REPLICA_COUNT);
    LoadedCluster::start_default(parameters)
}

/// Returns the upstream of each leaf.
fn list_upstreams(cluster: &Cluster) -> BTreeMap<HostIndex, HostIndex> {
    let leaves = cluster.list_hosts_with_role(Role::Leaf).into_iter();
    leaves.filter_map(|leaf| Some((leaf, cluster.get_upstream(leaf)?))).collect()
}

/// Returns a follower at `position`, with leaves if any such follower has them.
fn find_follower(loaded: &LoadedCluster, position: FeedPosition) -> HostIndex {
    let feeders = loaded.simulation.cluster.list_feeders();
    assert_eq!(feeders.len(), REPLICA_COUNT - loaded.ring.len());
    let get_position = |follower| match () {
        _ if !loaded.ring.contains(&feeders[follower]) => FeedPosition::Relayed,
        _ if feeders.values().any(|feeder| feeder == follower) => FeedPosition::Relay,
        _ => FeedPosition::Direct,
    };
    let upstreams = list_upstreams(&loaded.simulation.cluster);
    let followers = feeders.keys().filter(|follower| get_position(*follower) == position);
    *followers.max_by_key(|&follower| upstreams.values().filter(|&each| each == follower).count()).unwrap()
}

/// Runs until `host` is no replica, and another daemon has taken its role.
fn wait_until_replaced(loaded: &mut LoadedCluster, host: HostIndex, timeout: Duration) {
    let observer = *loaded.ring.iter().find(|&&member| member != host).unwrap();
    let duration = loaded.simulation.wait_until("the replica is replaced", timeout, |cluster| {
        let status = cluster.get_status(observer);
        let mut replicas = status.daemons.iter().filter(|daemon| daemon.role != Role::Leaf);
        status.replica_count == REPLICA_COUNT && replicas.all(|daemon| parse_host_name(&daemon.name) != host)
    });
    println!("d{host} was replaced after {duration:.0?}");
}

#[track_caller]
fn assert_only_blamed(outcome: &Outcome, host: HostIndex) {
    outcome.assert_only_affected(&[host]);
    let demoted = outcome.list_demoted_hosts();
    assert!(demoted.iter().all(|&each| each == host), "a fault on d{host} demoted {demoted:?}");
}

fn assert_follower_fault(build_fault: fn(Vec<HostIndex>) -> Fault, max_wait: Duration) {
    for position in FEED_POSITIONS {
        let mut loaded = start_cluster();
        let follower = find_follower(&loaded, position);
        println!("d{follower} is {position:?}");
        loaded.simulation.cluster.inject_fault(build_fault(vec![follower]));
        wait_until_replaced(&mut loaded, follower, SECOND);
        let outcome = loaded.finish_run();
        assert_only_blamed(&outcome, follower);
        outcome.assert_max_reformations(0);
        outcome.assert_max_wait(&[follower], max_wait);
    }
}

#[test]
fn pause_of_a_follower_costs_at_most_300_ms() {
    assert_follower_fault(Fault::Pause, 300 * MILLISECOND);
}

#[test]
fn crash_of_a_follower_costs_at_most_300_ms() {
    assert_follower_fault(Fault::Crash, 300 * MILLISECOND);
}

#[test]
fn partition_of_a_follower_costs_at_most_300_ms() {
    assert_follower_fault(Fault::Partition, 300 * MILLISECOND);
}

#[test]
fn follower_that_receives_nothing_costs_at_most_300_ms() {
    let build_fault = |hosts: Vec<_>| Fault::Links(vec![LinkRule::impair_inbound(&hosts, Filter::All, BLOCKED)]);
    assert_follower_fault(build_fault, 300 * MILLISECOND);
}

#[test]
fn stop_of_a_follower_costs_at_most_100_ms() {
    assert_follower_fault(Fault::Stop, 100 * MILLISECOND);
}

#[test]
fn stopping_follower_hands_its_leaves_over_before_it_exits() {
    let mut loaded = start_cluster();
    let follower = find_follower(&loaded, FeedPosition::Direct);
    let has_leaves = |cluster: &Cluster| list_upstreams(cluster).values().any(|&upstream| upstream == follower);
    assert!(has_leaves(&loaded.simulation.cluster));
    loaded.simulation.cluster.inject_fault(Fault::Stop(vec![follower]));
    loaded.simulation.wait_until("the leaves have moved", SECOND, |cluster| !has_leaves(cluster));
    assert!(loaded.simulation.cluster.list_hosts_with_role(Role::Replica).contains(&follower));
    assert_only_blamed(&loaded.finish_run(), follower);
}

/// The 20 followers have two or three leaves each.
#[test]
fn replacement_of_a_follower_moves_no_leaf_of_another() {
    let mut parameters = build_ring_parameters(73, 3);
    parameters.tuning.replica_count = Some(23);
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.wait_until_replicated(23);
    let previous_upstreams = list_upstreams(&simulation.cluster);
    let follower = *previous_upstreams.values().next().unwrap();
    simulation.cluster.inject_fault(Fault::Crash(vec![follower]));
    simulation.run_for(SECOND);
    assert_eq!(simulation.cluster.list_hosts_with_role(Role::Replica).len(), 20);
    for (leaf, upstream) in list_upstreams(&simulation.cluster) {
        assert!([follower, upstream].contains(&previous_upstreams[&leaf]), "d{leaf} has moved to d{upstream}");
    }
}

/// The 3 members feed 12 relays, which feed the other 28 followers.
fn start_cluster_with_relays() -> LoadedCluster {
    let mut parameters = build_ring_parameters(70, 3);
    parameters.tuning.replica_count = Some(43);
    LoadedCluster::start_default(parameters)
}

/// One of them gets the relay's member. It is as late as the others, and may have failed too.
#[test]
fn followers_of_a_failed_relay_do_not_feed_each_other() {
    let mut loaded = start_cluster_with_relays();
    let feeders = loaded.simulation.cluster.list_feeders();
    let list_fed = |relay| Vec::from_iter(feeders.keys().copied().filter(|follower| feeders[follower] == relay));
    let relay = *feeders.keys().max_by_key(|&&relay| list_fed(relay).len()).unwrap();
    let orphans = list_fed(relay);
    loaded.simulation.cluster.inject_fault(Fault::Crash(vec![relay]));
    loaded.simulation.run_for(300 * MILLISECOND);
    let next_feeders = loaded.simulation.cluster.list_feeders();
    let orphan_feeders = Vec::from_iter(orphans.iter().map(|orphan| next_feeders[orphan]));
    assert!(
        orphans.len() > 1 && orphan_feeders.iter().all(|feeder| *feeder != relay && !orphans.contains(feeder)),
        "orphans = {orphans:?}, orphan_feeders = {orphan_feeders:?}"
    );
    assert_only_blamed(&loaded.finish_run(), relay);
}

#[test]
fn leaves_that_return_from_a_long_partition_move_to_no_ring_member() {
    let mut loaded = start_cluster_with_relays();
    let previous_upstreams = Vec::from_iter(list_upstreams(&loaded.simulation.cluster).into_iter().take(10));
    let leaves = Vec::from_iter(previous_upstreams.iter().map(|&(leaf, _)| leaf));
    let cluster = &mut loaded.simulation.cluster;
    let partition = cluster.inject_fault(Fault::Partition(leaves.clone()));
    // Otherwise a heartbeat of the previous upstream can precede the leaf's request.
    previous_upstreams.iter().for_each(|&(leaf, upstream)| _ = cluster.inject_fault(block_links(leaf, &[upstream])));
    loaded.simulation.run_for(1500 * MILLISECOND);
    loaded.simulation.cluster.heal_fault(partition);
    loaded.simulation.run_for(500 * MILLISECOND);
    for (leaf, previous_upstream) in previous_upstreams {
        let upstream = loaded.simulation.cluster.get_upstream(leaf).unwrap();
        assert!(upstream != previous_upstream && !loaded.ring.contains(&upstream), "d{leaf} has upstream d{upstream}");
    }
    loaded.finish_run().assert_no_disconnect();
}

#[test]
fn leaf_that_reaches_no_follower_moves_to_a_ring_member() {
    let mut loaded = start_cluster_with_relays();
    let leaf = *list_upstreams(&loaded.simulation.cluster).keys().next().unwrap();
    let followers = loaded.simulation.cluster.list_hosts_with_role(Role::Replica);
    loaded.simulation.cluster.inject_fault(block_links(leaf, &followers));
    loaded.simulation.wait_until("a ring member serves the leaf", 2 * SECOND, |cluster| {
        cluster.get_upstream(leaf).is_some_and(|upstream| loaded.ring.contains(&upstream))
    });
    loaded.finish_run().assert_no_disconnect();
}

fn build_delay_fault(host: HostIndex) -> Fault {
    let delay = Impairment::Delay { probability: 1.0, min: 35 * MILLISECOND, max: 35 * MILLISECOND };
    Fault::Links(vec![LinkRule::impair_outbound(&[host], Filter::All, delay)])
}

fn build_inbound_loss(host: HostIndex) -> Fault {
    Fault::Links(vec![LinkRule::impair_inbound(&[host], Filter::All, Impairment::Loss(0.15))])
}

fn build_outbound_loss(host: HostIndex) -> Fault {
    Fault::Links(vec![LinkRule::impair_outbound(&[host], Filter::All, Impairment::Loss(0.15))])
}

fn build_cpu_limit(host: HostIndex) -> Fault {
    Fault::SlowCpu(vec![host], 20 * MILLISECOND)
}

/// `position` is `None` for a ring member.
fn assert_loss_of_role(position: Option<FeedPosition>, build_fault: impl Fn(HostIndex) -> Fault) {
    let mut loaded = start_cluster();
    let host = position.map_or(loaded.ring[4], |position| find_follower(&loaded, position));
    println!("{:?} on {position:?}", build_fault(host));
    loaded.simulation.cluster.inject_fault(build_fault(host));
    wait_until_replaced(&mut loaded, host, SECOND);
    loaded.simulation.cluster.heal_all_faults();
    let outcome = loaded.finish_run();
    outcome.assert_no_disconnect();
    assert_only_blamed(&outcome, host);
}

#[test]
fn slow_replica_loses_its_role() {
    FEED_POSITIONS
        .map(Some)
        .into_iter()
        .chain([None])
        .for_each(|position| assert_loss_of_role(position, build_delay_fault));
}

#[test]
fn lossy_replica_loses_its_role() {
    for position in [Some(FeedPosition::Relay), None] {
        assert_loss_of_role(position, build_inbound_loss);
        assert_loss_of_role(position, build_outbound_loss);
    }
}

#[test]
fn replica_with_a_cpu_limit_loses_its_role() {
    [Some(FeedPosition::Relay), None].into_iter().for_each(|position| assert_loss_of_role(position, build_cpu_limit));
}

#[test]
fn replica_with_a_full_link_loses_its_role() {
    let capacity = LinkCapacity { bytes_per_microsecond: 1, transmit_queue_bytes: 64 << 10 };
    for position in [Some(FeedPosition::Relay), None] {
        assert_loss_of_role(position, |host| Fault::SlowLink(vec![host], capacity));
    }
}

#[test]
fn loss_on_every_link_demotes_no_follower() {
    for probability in [0.003, 0.02] {
        let mut loaded = start_cluster();
        loaded.run_fault(build_uniform_loss(Filter::All, probability), 5 * SECOND);
        assert_eq!(loaded.finish_run().list_demoted_hosts(), BTreeSet::new(), "probability = {probability}");
    }
}
