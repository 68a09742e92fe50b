//! A leaf fails while something else delays its upstream's verdict. See `journal/faults-at-full-load.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use ordercast_core::status::Role;
use ordercast_sim::{Cluster, Fault, Filter, HostIndex, LinkRule, Simulation, WorkloadParameters};

use super::setup::{COMMIT_COPIES, REPLICA_COUNT, ReplicaCluster, SUSPENSION_TIME, build_delay};
use crate::support::{BLOCKED, MILLISECOND, SECOND, build_ring_parameters};

fn start_loaded_cluster(host_count: usize) -> ReplicaCluster {
    let mut parameters = build_ring_parameters(host_count, 3);
    (parameters.settings.commit_copies, parameters.tuning.replica_count) = (COMMIT_COPIES, Some(REPLICA_COUNT));
    let mut cluster = ReplicaCluster::start_cluster(Simulation::new(parameters));
    let workload = WorkloadParameters {
        mean_interval: MILLISECOND / 5,
        safe_probability: 0.2,
        ..WorkloadParameters::new(host_count)
    };
    cluster.simulation.start_workload(workload);
    cluster.run_for(200 * MILLISECOND);
    cluster
}

/// Returns the leaves of each upstream. `excluded_hosts` have failed.
fn group_leaves(cluster: &Cluster, excluded_hosts: &[HostIndex]) -> BTreeMap<HostIndex, Vec<HostIndex>> {
    let mut leaves_by_upstream = BTreeMap::<_, Vec<_>>::new();
    for leaf in cluster.list_hosts_with_role(Role::Leaf).into_iter().filter(|leaf| !excluded_hosts.contains(leaf)) {
        leaves_by_upstream.entry(cluster.get_upstream(leaf).unwrap()).or_default().push(leaf);
    }
    leaves_by_upstream
}

/// Returns a leaf whose upstream has another one, and that upstream.
fn find_sharing_leaf(cluster: &ReplicaCluster) -> (HostIndex, HostIndex) {
    let mut upstreams = group_leaves(&cluster.simulation.cluster, &[]).into_iter();
    upstreams.find(|(_, leaves)| leaves.len() > 1).map(|(upstream, leaves)| (leaves[0], upstream)).unwrap()
}

fn wait_until_suspended(cluster: &mut ReplicaCluster, observer: HostIndex, suspended_count: usize) -> Duration {
    let active_count = cluster.simulation.cluster.parameters.host_count - suspended_count;
    cluster.simulation.wait_until("the daemons are suspended", SECOND, |cluster| {
        cluster.get_status(observer).active_daemon_count <= active_count
    })
}

#[test]
fn leaf_that_fails_with_a_member_is_suspended_within_the_silence_limit_after_it() {
    let mut cluster = start_loaded_cluster(24);
    let (leaf, upstream) = find_sharing_leaf(&cluster);
    let feeder = cluster.simulation.cluster.list_feeders()[&upstream];
    let member = *cluster.ring.iter().rfind(|&&member| member != feeder).unwrap();
    cluster.inject_fault(Fault::Partition(vec![leaf, member]));
    wait_until_suspended(&mut cluster, feeder, 1);
    let delay = wait_until_suspended(&mut cluster, feeder, 2);
    assert!(delay < 80 * MILLISECOND, "the leaf was suspended {delay:?} after the member");
    cluster.finish_run().assert_only_affected(&[leaf, member]);
}

#[test]
fn upstream_that_is_cut_off_during_a_reformation_suspends_no_leaf() {
    for outage_ms in [40, 60, 80, 100, 120, 135, 150, 170] {
        let mut cluster = start_loaded_cluster(24);
        let (leaf, upstream) = find_sharing_leaf(&cluster);
        let feeder = cluster.simulation.cluster.list_feeders()[&upstream];
        let member = *cluster.ring.iter().rfind(|&&member| member != feeder).unwrap();
        cluster.inject_fault(Fault::Partition(vec![member]));
        let outage = cluster.inject_fault(Fault::Partition(vec![upstream, leaf]));
        cluster.run_for(outage_ms * MILLISECOND);
        cluster.heal_fault(outage);
        cluster.run_for(SUSPENSION_TIME);
        cluster.finish_run().assert_only_affected(&[member, upstream, leaf]);
    }
}

#[test]
fn late_pings_do_not_postpone_a_suspension_while_another_leaf_answers() {
    let mut cluster = start_loaded_cluster(24);
    let (leaf, _) = find_sharing_leaf(&cluster);
    cluster.impair_links(LinkRule::impair_all(Filter::Kind("Ping"), build_delay(15 * MILLISECOND)));
    cluster.run_for(200 * MILLISECOND);
    cluster.inject_fault(Fault::Partition(vec![leaf]));
    let observer = cluster.ring[0];
    let delay = wait_until_suspended(&mut cluster, observer, 1);
    assert!(delay < 200 * MILLISECOND, "the leaf was suspended after {delay:?}");
    cluster.finish_run().assert_only_affected(&[leaf]);
}

/// Delays the leaf at `leaf_index` of each upstream that has several, while the replacements of three followers are added.
fn assert_late_leaves_stay(leaf_index: usize) {
    let mut cluster = start_loaded_cluster(39);
    let transfer_loss = cluster.impair_links(LinkRule::impair_all(Filter::Kind("TransferDown"), BLOCKED));
    let paused = cluster.followers[..3].to_vec();
    cluster.inject_fault(Fault::Pause(paused.clone()));
    cluster.run_for(SUSPENSION_TIME);
    let mut previous = group_leaves(&cluster.simulation.cluster, &paused);
    previous.retain(|_, leaves| leaves.len() > 1);
    let late_hosts = Vec::from_iter(previous.values().map(|leaves| leaves[leaf_index % leaves.len()]));
    cluster.impair_links(LinkRule::impair_outbound(&late_hosts, Filter::All, build_delay(15 * MILLISECOND)));
    cluster.run_for(50 * MILLISECOND);
    cluster.heal_fault(transfer_loss);
    let observer = cluster.ring[0];
    cluster.simulation.wait_until("the followers are replaced", 2 * SECOND, |cluster| {
        cluster.get_status(observer).replica_count == REPLICA_COUNT
    });
    cluster.run_for(50 * MILLISECOND);
    // A daemon reports no upstream during its own promotion, or until it has learned of its new upstream's role.
    cluster.simulation.wait_until("every leaf has an upstream", 100 * MILLISECOND, |cluster| {
        let mut leaves = cluster.list_hosts_with_role(Role::Leaf).into_iter();
        leaves.all(|leaf| paused.contains(&leaf) || cluster.get_upstream(leaf).is_some())
    });
    let mut moved = Vec::from_iter(group_leaves(&cluster.simulation.cluster, &paused).into_iter().flat_map(
        |(upstream, mut leaves)| {
            leaves.retain(|leaf| previous.iter().any(|(&other, leaves)| other != upstream && leaves.contains(leaf)));
            leaves
        },
    ));
    assert!(!moved.is_empty(), "no leaf has moved: previous = {previous:?}");
    moved.retain(|leaf| late_hosts.contains(leaf));
    assert_eq!(moved, [], "these late leaves have moved");
    cluster.finish_run().assert_only_affected(&paused);
}

/// A move would restart the measurement of its silence.
#[test]
fn leaf_that_delays_safe_messages_keeps_its_upstream_when_followers_are_added() {
    (0..3).for_each(assert_late_leaves_stay);
}
