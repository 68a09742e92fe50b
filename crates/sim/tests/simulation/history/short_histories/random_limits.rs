//! Silent daemons may delay a replay, but must not change its result (bugs 4361, 4621, 4622 and 4900). The reference is a
//! second replay, which every daemon answers.

use std::collections::BTreeMap;

use ordercast_wire::request::Service;

use super::*;

const DURATIONS: [Duration; 3] = [Duration::from_secs(8), Duration::from_secs(2), Duration::from_millis(300)];
const SIZES: [usize; 4] = [64 << 20, 3 << 20, 1 << 20, 0];
/// The holders of one message discard it at different times, by the length of a segment.
const REFERENCE_DELAY: Duration = Duration::from_millis(600);

/// Starts a cluster whose hosts have the `history_duration` and `history_bytes` in `limits`.
fn start_cluster(mut parameters: Parameters, limits: &[(Duration, usize)]) -> HistoryCluster {
    parameters.tuning.history_duration = limits.iter().map(|&(duration, _)| duration).min().unwrap();
    let mut simulation = Simulation::new(parameters);
    for (host, &limit) in limits.iter().enumerate() {
        let tuning = &mut simulation.cluster.get_config_mut(host).tuning;
        (tuning.history_duration, tuning.history_bytes) = limit;
    }
    simulation.start_cluster(limits.len());
    let workload =
        WorkloadParameters { min_payload_bytes: 2000, max_payload_bytes: 6000, ..WorkloadParameters::new(36) };
    HistoryCluster::run_workload(simulation, workload)
}

/// Sends up to `max_bytes` in total, of which each host has a random share.
fn send_uneven_traffic(cluster: &mut HistoryCluster, rng: &mut fastrand::Rng, max_bytes: usize) {
    const PAYLOAD_BYTES: usize = 10_000;
    let simulation = &mut cluster.simulation;
    let mut senders = Vec::new();
    for host in simulation.cluster.list_running_hosts() {
        let sender = simulation.cluster.connect_client(host, &format!("uneven{}", rng.u32(..))).unwrap();
        senders.extend(std::iter::repeat_n(sender, rng.usize(1..5).pow(2)));
    }
    for _ in 0..rng.usize(max_bytes / 2..max_bytes) / PAYLOAD_BYTES {
        simulation.cluster.send_message(*rng.choice(&senders).unwrap(), Service::Agreed, &["uneven"], PAYLOAD_BYTES);
        simulation.run_for(MILLISECOND);
    }
}

/// Returns the host that stores the latest message without another copy, if there is such a message.
fn find_sole_owner(cluster: &Cluster) -> Option<HostIndex> {
    let mut owners = BTreeMap::<_, Vec<_>>::new();
    for host in cluster.list_running_hosts() {
        for [position, _] in cluster.get_node(host).unwrap().list_history_messages() {
            owners.entry(position).or_default().push(host);
        }
    }
    owners.into_values().rfind(|hosts| hosts.len() == 1).map(|hosts| hosts[0])
}

/// Returns the last position that a nearly full store can withhold. It counts its oldest eighth in segments of unequal sizes.
fn find_withheld_position(cluster: &HistoryCluster, limits: &[(Duration, usize)]) -> Option<u64> {
    let is_nearly_full =
        |&host: &HostIndex| 4 * cluster.get_counters(host).history_bytes as usize >= 3 * limits[host].1;
    let quartiles = (0..limits.len()).filter(is_nearly_full).filter_map(|host| {
        let mut messages = cluster.simulation.cluster.get_node(host)?.list_history_messages();
        messages.sort_unstable();
        messages.get(messages.len() / 4).map(|&[position, _]| position)
    });
    quartiles.max()
}

/// If `is_uneven`, all limits are equal, the holder groups can overlap, and uneven traffic fills the stores.
fn run_random_limits(seed: u64, protocol_version: u8, is_uneven: bool) {
    let rng = &mut fastrand::Rng::with_seed(seed);
    let mut parameters = if rng.bool() { build_parameters(rng.usize(3..=5)) } else { build_follower_parameters() };
    (parameters.seed, parameters.settings.protocol_version) = (seed, protocol_version);
    parameters.settings.commit_copies = rng.usize(2..=parameters.settings.commit_copies.max(2));
    let host_count = parameters.host_count;
    if is_uneven && host_count > 12 {
        parameters.tuning.replica_count = Some(rng.usize(7..=12) as _);
    }
    let max_limit = (DURATIONS[0], SIZES[if is_uneven { 1 } else { rng.usize(..2) }]);
    // At version 8, no inventory states the limits.
    let short_count = if is_uneven || protocol_version == 8 || rng.bool() { 0 } else { rng.usize(1..host_count) };
    let mut limits = vec![max_limit; host_count];
    for host in rng.choose_multiple(0..host_count, short_count) {
        limits[host] = (rng.choice(DURATIONS).unwrap(), rng.choice(SIZES).unwrap().min(max_limit.1));
    }
    let mut cluster = start_cluster(parameters, &limits);
    cluster.simulation.run_for(rng.u32(1..10) * SECOND);
    for _ in 0..4 {
        let restart_count = rng.usize(..3);
        for host in rng.choose_multiple(0..host_count, restart_count) {
            cluster.restart_gracefully(&[host]);
        }
        if is_uneven {
            send_uneven_traffic(&mut cluster, rng, host_count.min(8) * max_limit.1);
            cluster.simulation.run_for(SECOND);
        }
        // No rule can consider limits that only silent daemons have.
        let witnesses = Vec::from_iter((0..host_count).filter(|&host| limits[host] == max_limit));
        let (reader, witness) = (rng.usize(..host_count), rng.choice(witnesses).unwrap());
        let lister = rng.choice(cluster.list_hosts(Role::RingMember)).unwrap();
        let others = (0..host_count).filter(|host| ![reader, witness, lister].contains(host));
        let silent_count = if rng.bool() { 1 } else { rng.usize(1..host_count) };
        let sole_owner = find_sole_owner(&cluster.simulation.cluster).filter(|&host| is_uneven && host != reader);
        let silent_hosts = sole_owner.map_or_else(|| rng.choose_multiple(others, silent_count), |host| vec![host]);
        let context = format!("seed {seed}, reader d{reader}, silent_hosts = {silent_hosts:?}, limits = {limits:?}");

        let fault = cluster.simulation.cluster.inject_fault(build_inbound_fault(&silent_hosts, Impairment::Loss(1.0)));
        let cursor = rng.u64(cluster.cursor..cluster.simulation.cluster.get_status(reader).position);
        let replays = [None, Some(cursor)].map(|after| cluster.start_replay(reader, after, &["g0"]));
        cluster.simulation.run_for(1600 * MILLISECOND);
        let early_result = get_replay_result(&cluster.simulation.cluster, replays[0]);
        if short_count == 0 && silent_hosts.len() == 1 && !is_uneven {
            assert!(early_result.is_some_and(|each| each.gap.is_none()), "{context}: {early_result:?}");
        }
        cluster.simulation.cluster.heal_fault(fault);
        let results = cluster.wait_for_results(&replays);
        let sum_copied_bytes = |cluster: &HistoryCluster| {
            (0..host_count).map(|host| cluster.get_counters(host).history_copied_bytes).sum::<u64>()
        };
        let (copied_bytes, withheld_position) = (sum_copied_bytes(&cluster), find_withheld_position(&cluster, &limits));
        cluster.simulation.run_for(REFERENCE_DELAY);

        let references = [None, Some(cursor)].map(|after| cluster.start_replay(reader, after, &["g0"]));
        let expected = cluster.wait_for_results(&references);
        let context = format!("{context}: results = {results:?}, expected = {expected:?}");
        // Even if every daemon answers, a replay omits the oldest eighth of a full store, which can move to another later.
        let may_have_moved = early_result.is_none()
            && sum_copied_bytes(&cluster) > copied_bytes
            && withheld_position.is_some_and(|position| results[0].start_position <= position);
        let is_complete = results[0].start_position <= expected[0].start_position;
        assert!(is_complete || results[0].gap.is_some() || may_have_moved, "the replay omits messages: {context}");
        assert!(results[1].gap.is_none() || expected[1].gap.is_some(), "{context}");
        assert!(results.iter().chain(&expected).all(|each| each.gap != Some(HistoryGap::Lost)), "{context}");
        replays.into_iter().chain(references).for_each(|each| cluster.simulation.cluster.close_connection(each));
        cluster.simulation.run_for(2 * SECOND);
    }
    cluster.simulation.finish_run();
}

/// The last two seeds have a message whose only holder with a long history is silent.
#[test]
fn silent_daemons_do_not_change_the_result_under_random_limits_and_restarts() {
    (0..6).chain([221, 229]).for_each(|seed| run_random_limits(seed, 9, false));
}

/// Bug 4903.
#[test]
fn silent_daemons_do_not_change_the_result_at_version_8() {
    (0..3).for_each(|seed| run_random_limits(seed, 8, false));
}

/// Bug 4900, which is open.
#[test]
#[should_panic(expected = "the replay omits messages")]
fn silent_daemons_do_not_change_the_result_under_uneven_traffic() {
    for (seed, protocol_version) in [(7, 9), (7, 8)] {
        run_random_limits(seed, protocol_version, true);
    }
}

/// Bug 5005.
#[test]
fn crashed_daemon_does_not_fail_a_replay_of_full_stores() {
    for protocol_version in [8, 9] {
        let mut parameters = build_ring_parameters(5, 3);
        (parameters.settings.protocol_version, parameters.tuning.replica_count) = (protocol_version, Some(5));
        let mut cluster = start_cluster(parameters, &[(300 * SECOND, SIZES[2]); 5]);
        cluster.simulation.run_for(3 * SECOND);
        assert!((0..5).any(|host| cluster.get_counters(host).history_eviction_count > 0));
        let follower = cluster.list_hosts(Role::Replica).pop().unwrap();
        cluster.simulation.cluster.inject_fault(Fault::Crash(vec![follower]));
        cluster.simulation.run_for(SECOND);
        let replays = [None, Some(cluster.cursor)].map(|after| cluster.start_replay(0, after, &["g0"]));
        let results = cluster.wait_for_results(&replays);
        assert_eq!([results[0].gap, results[1].gap], [None, Some(HistoryGap::Expired)], "{results:?}");
    }
}

/// Bug 5005. The crashed leaf has stored no message, so the history is complete.
#[test]
fn replay_of_full_stores_from_the_oldest_position_survives_the_crash_of_a_leaf() {
    let mut parameters = build_ring_parameters(7, 3);
    parameters.tuning.replica_count = Some(5);
    let mut cluster = start_cluster(parameters, &[(300 * SECOND, SIZES[2]); 7]);
    cluster.simulation.run_for(3 * SECOND);
    assert!((0..7).any(|host| cluster.get_counters(host).history_eviction_count > 0));
    let leaf = cluster.list_hosts(Role::Leaf).pop().unwrap();
    assert_eq!(cluster.get_counters(leaf).history_bytes, 0);
    assert_eq!(cluster.run_replay(0, None, &["g0"]).gap, None);
    cluster.simulation.cluster.inject_fault(Fault::Crash(vec![leaf]));
    cluster.simulation.run_for(2 * SECOND);
    let result = cluster.run_replay(0, None, &["g0"]);
    assert!(result.gap.is_none() && result.message_count > 0, "the replay has the gap {:?}", result.gap);
}

/// The rest of bug 4361, which is open. The reader cannot tell this cluster from one with equal limits.
#[test]
#[should_panic(expected = "omits stored messages")]
fn replay_waits_for_silent_daemons_whose_limits_exceed_all_others() {
    let limits = [2, 60, 60].map(|seconds| (seconds * SECOND, SIZES[0]));
    let mut cluster = start_cluster(build_parameters(3), &limits);
    cluster.simulation.run_for(4 * SECOND);
    let fault = cluster.simulation.cluster.inject_fault(build_inbound_fault(&[1, 2], Impairment::Loss(1.0)));
    let replay = cluster.start_replay(0, None, &["g0"]);
    cluster.simulation.run_for(3 * SECOND);
    cluster.simulation.cluster.heal_fault(fault);
    let result = cluster.wait_for_results(&[replay])[0];
    assert!(result.gap.is_some() || result.start_position <= cluster.cursor, "{result:?} omits stored messages");
}

/// Bug 4621. Only a leaf without messages has the highest limits, so the replay waits for the silent ring member.
#[test]
fn replay_reports_the_messages_that_expire_while_it_waits() {
    let limits = [4, 4, 60, 4].map(|seconds| (seconds * SECOND, SIZES[0]));
    let mut cluster = start_cluster(disable_followers(build_ring_parameters(4, 3)), &limits);
    assert_eq!(cluster.list_hosts(Role::Leaf), [2]);
    cluster.simulation.run_for(5 * SECOND);
    let fault = cluster.simulation.cluster.inject_fault(build_inbound_fault(&[1], Impairment::Loss(1.0)));
    let replay = cluster.start_replay(0, None, &["g0"]);
    cluster.simulation.run_for(3 * SECOND);
    cluster.simulation.cluster.heal_fault(fault);
    assert_eq!(cluster.wait_for_results(&[replay])[0].gap, Some(HistoryGap::Expired));
    cluster.simulation.finish_run();
}
