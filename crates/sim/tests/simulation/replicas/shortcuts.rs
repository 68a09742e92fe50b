//! A follower behind a relay also sends its records and acknowledgements straight to the relay's member.
//! Late acknowledgements go to all members.

use std::time::Duration;

use ordercast_sim::{Fault, Filter, HostIndex, HostSet, Impairment, LinkRule, Simulation, WorkloadParameters};
use ordercast_wire::request::Service;

use super::setup::{GROUP, ReplicaCluster, assert_stable_roles, build_delay, build_replica_parameters, list_waits};
use crate::support::{MILLISECOND, SECOND, get_wait};

/// Starts 3 members and 18 followers, of which 6 have a relay.
fn start_cluster(seed: u64) -> ReplicaCluster {
    let mut parameters = build_replica_parameters();
    (parameters.seed, parameters.tuning.replica_count) = (seed, Some(21));
    ReplicaCluster::start_cluster(Simulation::new(parameters))
}

/// Impairs what the followers submit to `feeders`.
fn impair_submissions(cluster: &mut ReplicaCluster, feeders: Vec<HostIndex>, impairment: Impairment) {
    let rule = LinkRule::impair_outbound(&cluster.followers, Filter::Kind("FeedUp"), impairment);
    cluster.impair_links(LinkRule { destinations: HostSet::Only(feeders), ..rule });
}

#[test]
fn late_relay_delays_neither_agreed_nor_safe_messages() {
    let mut cluster = start_cluster(0);
    cluster.add_recipient(cluster.ring[0]);
    let senders =
        Vec::from_iter(cluster.followers.clone().into_iter().map(|host| cluster.connect_client(host, "each")));
    // A member accepts the shortcuts of a follower once the relay has carried one of its records.
    for sender in &senders {
        assert!(cluster.simulation.cluster.send_message(sender.connection, Service::Agreed, &["empty"], 100));
    }
    cluster.run_for(20 * MILLISECOND);
    let followers = cluster.followers.clone();
    impair_submissions(&mut cluster, followers, build_delay(15 * MILLISECOND));
    for service in [Service::Agreed, Service::Safe] {
        for sender in &senders {
            assert!(cluster.simulation.cluster.send_message(sender.connection, service, &[GROUP], 100));
            cluster.run_for(10 * MILLISECOND);
        }
    }
    let outcome = cluster.finish_run();
    assert_stable_roles(&outcome);
    let waits = Vec::from_iter(outcome.list_deliveries().iter().map(|(sample, _)| get_wait(sample)));
    assert!(waits.len() >= 2 * senders.len() && waits.iter().all(|&wait| wait < 12 * MILLISECOND), "waits = {waits:?}");
}

/// A leaf acknowledges 20 ms after the others, and its upstream's datagrams to one ring member take 20 ms more.
#[test]
fn late_acknowledgement_reaches_the_log_through_any_member_and_no_release_precedes_it() {
    let delay = 20 * MILLISECOND;
    let run_safe_round = |delayed_member_index: Option<usize>| {
        let mut parameters = build_replica_parameters();
        parameters.network.delay = MILLISECOND;
        let mut cluster = ReplicaCluster::start_cluster(Simulation::new(parameters));
        let (recipient, leaf) = (cluster.add_recipient(cluster.ring[0]), cluster.list_remote_leaves()[0]);
        let upstream = cluster.simulation.cluster.get_upstream(leaf).expect("the leaf is attached");
        cluster.impair_links(LinkRule::impair_pair(upstream, leaf, Filter::Kind("StreamDown"), build_delay(delay)));
        if let Some(member) = delayed_member_index.map(|index| cluster.ring[index]) {
            cluster.impair_links(LinkRule::impair_pair(upstream, member, Filter::Kind("FeedUp"), build_delay(delay)));
        }
        cluster.send_message(Service::Safe, 100);
        cluster.run_for(100 * MILLISECOND);
        let (sender, outcome) = (cluster.sender, cluster.finish_run());
        assert_stable_roles(&outcome);
        list_waits(&outcome, sender, recipient)[0]
    };
    let [direct_wait, waits @ ..] = [None, Some(0), Some(1), Some(2)].map(run_safe_round);
    let is_expected = |wait: &Duration| (delay..direct_wait + delay / 4).contains(wait);
    assert!(direct_wait > delay && waits.iter().all(is_expected), "direct_wait = {direct_wait:?}, waits = {waits:?}");
}

/// The history check requires each message once, and in its sender's order.
#[test]
fn lost_late_and_repeated_shortcuts_lose_no_record_across_changes_of_feeder_and_ring() {
    for seed in 0..6 {
        let mut cluster = start_cluster(seed);
        cluster.simulation.start_workload(WorkloadParameters::new(24));
        let (ring, followers) = (cluster.ring.clone(), cluster.followers.clone());
        let delay = Impairment::Delay { probability: 0.2, min: MILLISECOND, max: 10 * MILLISECOND };
        let duplication = Impairment::Duplication { probability: 0.2, max_delay: 400 * MILLISECOND };
        for impairment in [delay, duplication, Impairment::Loss(0.1)] {
            impair_submissions(&mut cluster, ring.clone(), impairment);
        }
        impair_submissions(&mut cluster, followers.clone(), build_delay(5 * MILLISECOND));
        let failing_hosts = [followers[seed as usize], ring[seed as usize % 3]];
        for (host, build_fault) in failing_hosts.into_iter().zip([Fault::PowerLoss, Fault::Stop]) {
            cluster.run_for(SECOND / 2);
            cluster.inject_fault(build_fault(vec![host]));
        }
        cluster.run_for(SECOND);
        let outcome = cluster.finish_run();
        outcome.assert_only_affected(&failing_hosts);
        outcome.assert_max_wait(&failing_hosts, 600 * MILLISECOND);
    }
}
