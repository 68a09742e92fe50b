//! Expected failures. Each test asserts the correct behaviour, which an open bug violates. See `journal/bug-*.md`.

use std::time::Duration;

use ordercast_core::status::Role;
use ordercast_sim::{
    Fault, Filter, Impairment, LinkRule, Parameters, Simulation, StallPattern, TraceLevel, ViolationKind,
    WorkloadParameters, run_history_faults,
};
use ordercast_wire::request::Service;
use ordercast_wire::subscription::{Prefix, Start, SubscriptionRequest, Target};

use crate::support::{
    BLOCKED, LoadedCluster, MILLISECOND, SECOND, build_parameters, build_ring_parameters, disable_followers,
};

/// Starts a cluster for each of several seeds, so that a change of timing does not hide a bug.
fn start_clusters(parameters: Parameters) -> impl Iterator<Item = LoadedCluster> {
    (0..8).map(move |seed| LoadedCluster::start_default(Parameters { seed, ..parameters.clone() }))
}

/// Bug 419. The first daemons to stall cannot be distinguished from paused ones.
#[test]
#[should_panic(expected = "faults on {} suspended or excluded")]
fn stalls_of_every_host_suspend_no_daemon() {
    for mut loaded in start_clusters(build_parameters(12)) {
        let pattern =
            StallPattern { run_time: Duration::ZERO..=SECOND, stall_time: 50 * MILLISECOND..=200 * MILLISECOND };
        loaded.run_fault(Fault::Stalls(Vec::from_iter(0..12), pattern), 2 * SECOND);
        loaded.finish_run().assert_only_affected(&[]);
    }
}

/// Bug 419. A daemon that awaits a payload of the paused holders is suspended.
#[test]
#[should_panic(expected = "suspends another daemon")]
fn pause_of_holders_suspends_no_other_daemon() {
    let mut parameters = build_ring_parameters(24, 3);
    parameters.tuning.replica_count = Some(12);
    for mut loaded in start_clusters(parameters) {
        let followers = loaded.simulation.cluster.list_hosts_with_role(Role::Replica);
        let workload = loaded.simulation.get_workload_mut();
        (workload.mean_interval, workload.min_payload_bytes) = (MILLISECOND / 10, 2000);
        // The pushes to the ring are lost shortly before the pause.
        let loss = LinkRule::impair_inbound(&loaded.ring, Filter::Kind("Link"), BLOCKED);
        loaded.run_fault(Fault::Noise(vec![loss]), 60 * MILLISECOND);
        loaded.simulation.get_workload_mut().mean_interval = MILLISECOND;
        loaded.run_fault(Fault::Pause(followers.clone()), 2 * SECOND);
        loaded.finish_run().assert_only_affected(&followers);
    }
}

/// Bug 419. The failure detector measures the loss of pings only.
#[test]
#[should_panic(expected = "the lossy member is still on the ring")]
fn member_that_loses_half_of_its_entries_leaves_the_ring() {
    for mut loaded in start_clusters(build_parameters(12)) {
        let member = loaded.ring[4];
        let rule = LinkRule::impair_inbound(&[member], Filter::Kind("Entry"), Impairment::Loss(0.5));
        loaded.run_fault(Fault::Links(vec![rule]), 5 * SECOND);
        let ring = loaded.simulation.cluster.list_ring_members();
        assert!(!ring.contains(&member), "the lossy member is still on the ring");
    }
}

/// Bug 419. The round trip slightly exceeds `suspicion_timeout`.
#[test]
fn crash_at_a_long_round_trip_suspends_no_other_daemon() {
    let mut parameters = build_ring_parameters(20, 3);
    (parameters.network.delay, parameters.network.jitter) = (55 * MILLISECOND, 5 * MILLISECOND);
    for mut loaded in start_clusters(parameters) {
        let member = loaded.ring[1];
        loaded.run_fault(Fault::Crash(vec![member]), 5 * SECOND);
        loaded.finish_run().assert_only_affected(&[member]);
    }
}

/// Bug 670. The failure detector measures the delay of pings only.
#[test]
#[should_panic(expected = "the slow member is still on the ring")]
fn member_that_delays_only_its_token_and_streams_is_replaced_within_1_s() {
    for mut loaded in start_clusters(build_ring_parameters(10, 5)) {
        let member = loaded.ring[2];
        let delay = Impairment::Delay { probability: 1.0, min: 35 * MILLISECOND, max: 35 * MILLISECOND };
        let rules = ["Token", "StreamDown"].map(|kind| LinkRule::impair_outbound(&[member], Filter::Kind(kind), delay));
        loaded.run_fault(Fault::Noise(rules.into()), SECOND);
        let ring = loaded.simulation.cluster.list_ring_members();
        assert!(!ring.contains(&member), "the slow member is still on the ring");
    }
}

/// Bug 419. With followers, about one run in 36 takes longer.
#[test]
#[should_panic(expected = "timed out waiting until the leaf is suspended")]
fn lossy_leaf_is_suspended_within_1_s_with_any_seed() {
    for seed in 0..400 {
        let mut parameters = Parameters { seed, ..build_ring_parameters(18, 3) };
        (parameters.settings.commit_copies, parameters.tuning.replica_count) = (2, Some(9));
        parameters.network.delay = MILLISECOND;
        let mut workload = WorkloadParameters::new(36);
        (workload.min_payload_bytes, workload.max_payload_bytes, workload.safe_probability) = (6000, 6000, 0.5);
        let mut loaded = LoadedCluster::start_workload(parameters, workload);
        let leaf = *loaded.simulation.cluster.list_hosts_with_role(Role::Leaf).last().unwrap();
        let rules = LinkRule::impair_inbound(&[leaf], Filter::All, Impairment::Loss(0.15)).add_reverse_direction();
        loaded.simulation.cluster.inject_fault(Fault::Links(rules));
        loaded.simulation.wait_until("the leaf is suspended", SECOND, |cluster| {
            cluster.get_status(loaded.ring[0]).active_daemon_count < 18
        });
    }
}

/// A leaf uses 1,600 datagrams per second, and the policer has no queue. Requires that no client is disconnected and that half
/// of `datagram_rate` is used. Returns the passed and the dropped datagrams from 1 s to 3 s after the policer's start.
fn run_behind_policer(role: Role, seed: u64, (datagram_rate, burst_count): (u32, u32), is_inbound: bool) -> (u64, u64) {
    let mut parameters = Parameters { seed, ..build_ring_parameters(12, 3) };
    (parameters.settings.commit_copies, parameters.tuning.replica_count) = (2, Some(7));
    let mut loaded = LoadedCluster::start_default(parameters);
    let simulation = &mut loaded.simulation;
    let host = *simulation.cluster.list_hosts_with_role(role).last().unwrap();
    let rule = LinkRule::impair_inbound(&[host], Filter::All, Impairment::Policer { datagram_rate, burst_count });
    simulation.cluster.inject_fault(Fault::Links(vec![if is_inbound { rule } else { rule.reverse_direction() }]));
    let [start, end] = [SECOND, 2 * SECOND].map(|duration| {
        simulation.run_for(duration);
        simulation.cluster.get_policer_counts()
    });
    let (passed_count, dropped_count) =
        (end.passed_count - start.passed_count, end.dropped_count - start.dropped_count);
    let description = format!("passed_count = {passed_count}, dropped_count = {dropped_count}");
    assert!(passed_count > datagram_rate.into(), "under half of datagram_rate was used: {description}");
    loaded.finish_run().assert_no_disconnect();
    (passed_count, dropped_count)
}

#[test]
fn policer_disconnects_no_client_and_half_of_its_rate_is_used() {
    for (role, policer) in [(Role::Leaf, (200, 5)), (Role::Leaf, (1000, 50)), (Role::Replica, (500, 5))] {
        for is_inbound in [true, false] {
            println!("role = {role:?}, policer = {policer:?}, is_inbound = {is_inbound}");
            run_behind_policer(role, policer.0.into(), policer, is_inbound);
        }
    }
}

/// Bug 2191.
fn assert_backoff_from_policer(is_inbound: bool) {
    let (passed_count, dropped_count) = run_behind_policer(Role::Leaf, 0, (200, 5), is_inbound);
    assert!(
        4 * dropped_count < passed_count,
        "the policer dropped over a fifth: {dropped_count}, and passed {passed_count}"
    );
}

#[test]
#[should_panic(expected = "the policer dropped over a fifth")]
fn upstream_backs_off_from_a_policer_on_its_leaf() {
    assert_backoff_from_policer(true);
}

#[test]
#[should_panic(expected = "the policer dropped over a fifth")]
fn leaf_backs_off_from_a_policer_on_its_uplink() {
    assert_backoff_from_policer(false);
}

/// Bug 2473. The link of the subscriber's upstream, a ring member, is full, and that of its own host is not.
#[test]
#[should_panic(expected = "it was not a slow reader")]
fn slow_link_of_an_upstream_evicts_no_prefix_subscriber() {
    for mbit_s in [110, 80, 50] {
        let mut simulation = Simulation::form_cluster(disable_followers(build_ring_parameters(9, 3)));
        let cluster = &mut simulation.cluster;
        let leaf = cluster.list_hosts_with_role(Role::Leaf)[0];
        let upstream = cluster.get_upstream(leaf).unwrap();
        let member = cluster.list_ring_members().into_iter().find(|&host| host != upstream).unwrap();
        let [subscriber, sender] = [leaf, member].map(|host| cluster.connect_client(host, "client").unwrap());
        let targets = vec![Target::Prefix(Prefix { prefix: "", shard_index: 0, shard_count: 1 })];
        cluster.request_subscription(subscriber, &SubscriptionRequest::Subscribe { start: Start::Now, targets });
        simulation.run_for(SECOND);
        let impairment = Impairment::RateLimit { kilobits_per_second: 1000 * mbit_s, queue_bytes: 256 << 10 };
        let rule = LinkRule::impair_outbound(&[upstream], Filter::All, impairment);
        simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
        for _ in 0..3000 {
            simulation.cluster.send_message(sender, Service::Agreed, &["bulk"], 8000);
            simulation.run_for(MILLISECOND / 2);
        }
        simulation.finish_run();
    }
}

/// Each of `seeds` has shown a violation of one of `kinds`. There are several, so that a change of timing does not hide the bug.
fn assert_no_violation(kinds: &[ViolationKind], seeds: &[u64]) {
    for &seed in seeds {
        let violations = run_history_faults(seed, TraceLevel::Off).known_violations;
        if let Some(violation) = violations.iter().find(|violation| kinds.contains(&violation.kind)) {
            panic!("{violation}");
        }
    }
}

/// The open rest of bug 2906.
#[test]
#[should_panic(expected = "UnorderedSubscription: ")]
fn loss_of_the_ring_completes_a_replay_before_its_join() {
    assert_no_violation(&[ViolationKind::UnorderedSubscription], &[62, 60_040, 60_098]);
}

/// The open rest of bug 2801, in a loss of the ring. Each reader is blocked in a send.
#[test]
#[should_panic(expected = "DrainAtMemoryLimit: ")]
fn drain_beyond_its_memory_completes_the_replay_of_a_blocked_reader() {
    assert_no_violation(&[ViolationKind::DrainAtMemoryLimit], &[6413, 60_036, 6159, 6293]);
}

/// Bug 2204.
#[test]
fn graceful_restart_of_a_majority_keeps_the_history() {
    assert_no_violation(&[ViolationKind::LossInStopWithoutQuorum], &[115, 130, 168, 369, 4_840_225]);
}

const SLOW_REPLAY_KINDS: [ViolationKind; 2] = [ViolationKind::SlowReplay, ViolationKind::SlowPrefixReplay];

/// Bugs 2610 and 3008. The readers of a prefix in the seed 234 have an expected failure below.
#[test]
fn replays_of_one_dominant_origin_outrun_the_expiry() {
    assert_no_violation(&[ViolationKind::SlowReplay], &[234]);
    assert_no_violation(&SLOW_REPLAY_KINDS, &[252]);
}

/// Bug 4182.
#[test]
fn replays_that_join_at_once_outrun_the_expiry() {
    assert_no_violation(&SLOW_REPLAY_KINDS, &[1328, 1279]);
}

/// The open rest of bug 4182.
#[test]
#[should_panic(expected = "SlowPrefixReplay: ")]
fn every_replay_within_the_capacity_of_its_holders_outruns_the_expiry() {
    assert_no_violation(&[ViolationKind::SlowPrefixReplay], &[6353, 234, 6390]);
}

/// Bug 5031.
#[test]
#[should_panic(expected = "EvictedFastReader: ")]
fn fast_reader_catches_up_with_the_events_behind_its_replay() {
    run_history_faults(241, TraceLevel::Off);
}

/// Bug 5032.
#[test]
#[should_panic(expected = "OmittedHistory: ")]
fn replay_of_the_oldest_omits_nothing_in_a_loss_of_the_ring() {
    run_history_faults(9_300_089, TraceLevel::Off);
}
