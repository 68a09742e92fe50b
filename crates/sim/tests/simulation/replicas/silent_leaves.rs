//! A leaf fails while something else delays its upstream's verdict. See `journal/faults-at-full-load.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use ordercast_core::status::Role;
use ordercast_sim::{Cluster, Fault, Filter, HostIndex, LinkRule, WorkloadParameters};

use super::setup::{REPLICA_COUNT, ReplicaCluster, SUSPENSION_TIME, build_delay};
use crate::support::{BLOCKED, MILLISECOND, SECOND};

fn start_loaded_cluster() -> ReplicaCluster {
    let mut cluster = ReplicaCluster::start_default();
    let workload =
        WorkloadParameters { mean_interval: MILLISECOND / 5, safe_probability: 0.2, ..WorkloadParameters::new(24) };
    cluster.simulation.start_workload(workload);
    cluster.run_for(200 * MILLISECOND);
    cluster
}

/// Returns the first leaf of each upstream that has several, with that upstream. `excluded_hosts` have failed.
fn list_sharing_leaves(cluster: &Cluster, excluded_hosts: &[HostIndex]) -> Vec<(HostIndex, HostIndex)> {
    let mut leaves_by_upstream = BTreeMap::<_, Vec<_>>::new();
    for leaf in cluster.list_hosts_with_role(Role::Leaf).into_iter().filter(|leaf| !excluded_hosts.contains(leaf)) {
        leaves_by_upstream.entry(cluster.get_upstream(leaf).unwrap()).or_default().push(leaf);
    }
    let shared = leaves_by_upstream.into_iter().filter(|(_, leaves)| leaves.len() > 1);
    shared.map(|(upstream, leaves)| (leaves[0], upstream)).collect()
}

fn wait_until_suspended(cluster: &mut ReplicaCluster, observer: HostIndex, suspended_count: usize) -> Duration {
    let active_count = cluster.simulation.cluster.parameters.host_count - suspended_count;
    cluster.simulation.wait_until("the daemons are suspended", SECOND, |cluster| {
        cluster.get_status(observer).active_daemon_count <= active_count
    })
}

#[test]
fn leaf_that_fails_with_a_member_is_suspended_within_the_silence_limit_after_it() {
    let mut cluster = start_loaded_cluster();
    let (leaf, upstream) = list_sharing_leaves(&cluster.simulation.cluster, &[])[0];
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
    for outage_ms in [40, 60, 80, 100, 120] {
        let mut cluster = start_loaded_cluster();
        let (leaf, upstream) = list_sharing_leaves(&cluster.simulation.cluster, &[])[0];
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
    let mut cluster = start_loaded_cluster();
    let (leaf, _) = list_sharing_leaves(&cluster.simulation.cluster, &[])[0];
    cluster.impair_links(LinkRule::impair_all(Filter::Kind("Ping"), build_delay(15 * MILLISECOND)));
    cluster.run_for(200 * MILLISECOND);
    cluster.inject_fault(Fault::Partition(vec![leaf]));
    let observer = cluster.ring[0];
    let delay = wait_until_suspended(&mut cluster, observer, 1);
    assert!(delay < 200 * MILLISECOND, "the leaf was suspended after {delay:?}");
    cluster.finish_run().assert_only_affected(&[leaf]);
}

/// A move would restart the measurement of its silence.
#[test]
fn leaf_that_delays_safe_messages_keeps_its_upstream_when_followers_are_added() {
    let mut cluster = start_loaded_cluster();
    let transfer_loss = cluster.impair_links(LinkRule::impair_all(Filter::Kind("TransferDown"), BLOCKED));
    let crashed = cluster.followers[..3].to_vec();
    cluster.inject_fault(Fault::Crash(crashed.clone()));
    cluster.run_for(SUSPENSION_TIME);
    let leaves = list_sharing_leaves(&cluster.simulation.cluster, &crashed);
    let late_hosts = Vec::from_iter(leaves.iter().map(|&(leaf, _)| leaf));
    cluster.impair_links(LinkRule::impair_outbound(&late_hosts, Filter::All, build_delay(15 * MILLISECOND)));
    cluster.run_for(50 * MILLISECOND);
    cluster.heal_fault(transfer_loss);
    let observer = cluster.ring[0];
    cluster.simulation.wait_until("the followers are replaced", 2 * SECOND, |cluster| {
        cluster.get_status(observer).replica_count == REPLICA_COUNT
    });
    cluster.run_for(50 * MILLISECOND);
    let remaining = cluster.simulation.cluster.list_hosts_with_role(Role::Leaf);
    for (leaf, upstream) in leaves.into_iter().filter(|(leaf, _)| remaining.contains(leaf)) {
        assert_eq!(cluster.simulation.cluster.get_upstream(leaf), Some(upstream), "d{leaf} has moved");
    }
    cluster.finish_run().assert_only_affected(&crashed);
}
