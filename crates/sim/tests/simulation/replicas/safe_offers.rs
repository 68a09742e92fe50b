//! A second follower exchanges safe payloads and their acknowledgements with a daemon whose stream is late.

use std::time::Duration;

use fastrand::Rng;
use ordercast_core::status::Event;
use ordercast_sim::{Fault, Filter, HostIndex, Impairment, LinkRule, Simulation, WorkloadParameters};
use ordercast_wire::request::Service;

use super::setup::{Client, ReplicaCluster, assert_stable_roles, build_delay, build_replica_parameters, list_waits};
use crate::support::{BLOCKED, MILLISECOND, SECOND};

/// Shorter than any silence limit.
const FAULT_TIME: Duration = Duration::from_millis(80);
const SEED_COUNT: u64 = 4;
const STREAM_DOWN: Filter = Filter::Kind("StreamDown");
const STREAM_UP: Filter = Filter::Kind("StreamUp");

/// Sends a safe message of `byte_count` bytes to `group` while the rules of `build_rules` apply, and returns whether a
/// client on a ring member has it before they end. `build_rules` gets a leaf with a member of the agreed messages' group.
fn is_released_during_fault(
    mut cluster: ReplicaCluster,
    (group, byte_count): (&str, usize),
    build_rules: impl FnOnce(Client) -> Vec<LinkRule>,
) -> bool {
    let (leaf, recipient) = (cluster.add_remote_recipient(), cluster.connect_client(cluster.ring[0], "safe"));
    cluster.simulation.cluster.join_group(recipient.connection, group);
    cluster.run_for(30 * MILLISECOND);
    cluster.inject_fault(Fault::Noise(build_rules(leaf)));
    cluster.send_agreed_messages(1, 100);
    assert!(cluster.simulation.cluster.send_message(cluster.sender.connection, Service::Safe, &[group], byte_count));
    cluster.run_for(FAULT_TIME);
    let (sender, outcome) = (cluster.sender, cluster.finish_run());
    assert_stable_roles(&outcome);
    list_waits(&outcome, sender, recipient)[0] < FAULT_TIME
}

fn block_stream(leaf: Client) -> Vec<LinkRule> {
    vec![LinkRule::impair_pair(leaf.upstream, leaf.host, STREAM_DOWN, BLOCKED)]
}

fn is_released_with_defaults(build_rules: impl FnOnce(Client) -> Vec<LinkRule>) -> bool {
    is_released_during_fault(ReplicaCluster::start_default(), ("safe", 3000), build_rules)
}

#[test]
fn release_does_not_wait_for_a_late_stream() {
    assert!(is_released_with_defaults(block_stream));
}

#[test]
fn release_does_not_wait_for_an_upstream_that_gets_no_acknowledgement() {
    assert!(is_released_with_defaults(|leaf| vec![LinkRule::impair_pair(
        leaf.host,
        leaf.upstream,
        STREAM_UP,
        BLOCKED
    )]));
}

#[test]
fn release_does_not_wait_for_the_push_of_an_earlier_agreed_message() {
    let block_pushes = |leaf: Client| {
        let rules =
            [Filter::Kind("Link"), STREAM_UP].map(|each| LinkRule::impair_inbound(&[leaf.upstream], each, BLOCKED));
        rules.to_vec()
    };
    assert!(is_released_with_defaults(block_pushes));
}

/// The offers without payloads arrive, and are answered.
#[test]
fn release_waits_for_a_daemon_that_gets_the_payload_on_no_path() {
    assert!(!is_released_with_defaults(|leaf| {
        let offer_loss = LinkRule::impair_inbound(&[leaf.host], Filter::Kind("ControlFragment"), BLOCKED);
        [block_stream(leaf), vec![offer_loss]].concat()
    }));
}

#[test]
fn message_of_an_election_waits_for_every_stream() {
    assert!(!is_released_during_fault(ReplicaCluster::start_default(), ("leader#election", 100), block_stream));
}

/// Bug 4520. A tail would select the recipients without that join.
#[test]
fn payload_overtakes_no_join_of_its_own_group() {
    for (group, expected) in [("safe", false), ("other", true)] {
        let mut cluster = ReplicaCluster::start_default();
        let client = cluster.connect_client(cluster.list_remote_leaves()[0], "joining");
        let recipient = cluster.connect_client(cluster.ring[0], "safe");
        cluster.simulation.cluster.join_group(recipient.connection, "safe");
        cluster.run_for(30 * MILLISECOND);
        cluster.inject_fault(Fault::Noise(block_stream(client)));
        cluster.simulation.cluster.join_group(client.connection, group);
        cluster.run_for(10 * MILLISECOND);
        assert!(cluster.simulation.cluster.send_message(cluster.sender.connection, Service::Safe, &["safe"], 100));
        cluster.run_for(FAULT_TIME - 10 * MILLISECOND);
        let (sender, outcome) = (cluster.sender, cluster.finish_run());
        assert_eq!(list_waits(&outcome, sender, recipient)[0] < FAULT_TIME - 10 * MILLISECOND, expected, "{group}");
    }
}

#[test]
fn offers_begin_with_protocol_version_9() {
    let start_cluster = || {
        let mut parameters = build_replica_parameters();
        parameters.settings.protocol_version = 8;
        ReplicaCluster::start_cluster(Simulation::new(parameters))
    };
    assert!(!is_released_during_fault(start_cluster(), ("safe", 100), block_stream));
    let mut cluster = start_cluster();
    for host in cluster.simulation.cluster.list_running_hosts() {
        cluster.simulation.cluster.reload_settings(host, |config| config.settings.protocol_version = 9).unwrap();
    }
    cluster.run_for(SECOND);
    assert!(is_released_during_fault(cluster, ("safe", 100), block_stream));
}

/// No supplier reaches the follower, whose own stream waits for a push.
#[test]
fn late_follower_takes_the_payload_from_its_own_log() {
    let mut cluster = ReplicaCluster::start_default();
    let follower = cluster.simulation.cluster.get_upstream(cluster.list_remote_leaves()[0]).unwrap();
    cluster.add_recipient(follower);
    assert!(is_released_during_fault(cluster, ("safe", 100), |_| {
        [Filter::Kind("Link"), STREAM_DOWN]
            .map(|filter| LinkRule::impair_inbound(&[follower], filter, BLOCKED))
            .to_vec()
    }));
}

/// Starts a workload, and delays and loses the streams of three leaves, and the offers to them. Returns those leaves.
fn start_late_leaves(seed: u64) -> (ReplicaCluster, Vec<HostIndex>) {
    let (mut parameters, mut rng) = (build_replica_parameters(), Rng::with_seed(seed));
    (parameters.seed, parameters.settings.removal_timeout) = (seed, 3 * SECOND);
    let mut cluster = ReplicaCluster::start_cluster(Simulation::new(parameters));
    cluster.simulation.start_workload(WorkloadParameters {
        group_count: 8,
        mean_interval: MILLISECOND,
        safe_probability: 0.5,
        max_payload_bytes: 300,
        ..WorkloadParameters::new(48)
    });
    cluster.run_for(100 * MILLISECOND);
    let leaves = rng.choose_multiple(cluster.leaves.iter().copied(), 3);
    for &leaf in &leaves {
        let upstream = cluster.simulation.cluster.get_upstream(leaf).expect("the leaf is attached");
        let delay = build_delay(rng.u32(20..90) * MILLISECOND);
        cluster.impair_links(LinkRule::impair_pair(upstream, leaf, STREAM_DOWN, delay));
    }
    for impairment in [Impairment::Loss(0.02), Impairment::Duplication { probability: 0.2, max_delay: SECOND / 5 }] {
        cluster.impair_links(LinkRule::impair_inbound(&leaves, STREAM_DOWN, impairment));
    }
    cluster.run_for(rng.u32(50..150) * MILLISECOND);
    (cluster, leaves)
}

#[test]
fn survivors_with_offered_payloads_deliver_the_same_tail() {
    let count_tail_deliveries = |seed| {
        let (mut cluster, _) = start_late_leaves(seed);
        let lost_at = cluster.simulation.cluster.get_time();
        cluster.simulation.cluster.heal_all_faults();
        // No survivor then has the items that the late leaves lack.
        let lost_hosts = [&cluster.ring[..], &cluster.followers[..8]].concat();
        cluster.inject_fault(Fault::PowerLoss(lost_hosts.clone()));
        cluster.simulation.get_workload_mut().mean_interval *= 100;
        cluster.run_for(6 * SECOND);
        let mut survivors = cluster.simulation.cluster.list_running_hosts();
        for reported in cluster.simulation.cluster.events.iter().filter(|each| !lost_hosts.contains(&each.host)) {
            if let Event::Suspension { daemon, .. } = &reported.event {
                survivors.retain(|&host| ordercast_sim::get_host_name(host) != *daemon);
            }
        }
        cluster.simulation.expect_safe_agreement(lost_at, &survivors);
        cluster.finish_run().report.analysis.summary.tail_delivery_count
    };
    assert!((0..SEED_COUNT).map(count_tail_deliveries).sum::<u64>() > 0);
}

/// The crash changes the membership while offers are in transit, and its replacement loads a snapshot.
#[test]
fn offers_lose_no_message_across_changes_and_promotions() {
    for seed in 0..SEED_COUNT {
        let (mut cluster, leaves) = start_late_leaves(seed);
        let follower = cluster.followers[seed as usize % cluster.followers.len()];
        let crash = cluster.inject_fault(Fault::Crash(vec![follower]));
        cluster.run_for(SECOND / 2);
        cluster.heal_fault(crash);
        cluster.run_for(SECOND);
        let outcome = cluster.finish_run();
        assert!(outcome.list_disconnected_hosts().iter().all(|&host| host == follower), "late leaves = {leaves:?}");
    }
}
