//! Silent daemons may delay a replay, but must not change its result (bugs 4361, 4621 and 4622). The reference is a second
//! replay, which every daemon answers.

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

fn run_random_limits(seed: u64) {
    let rng = &mut fastrand::Rng::with_seed(seed);
    let mut parameters = if rng.bool() { build_parameters(rng.usize(3..=5)) } else { build_follower_parameters() };
    parameters.seed = seed;
    parameters.settings.commit_copies = rng.usize(2..=parameters.settings.commit_copies.max(2));
    let host_count = parameters.host_count;
    let max_limit = (DURATIONS[0], SIZES[rng.usize(..2)]);
    let short_count = if rng.bool() { 0 } else { rng.usize(1..host_count) };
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
        // No rule can consider limits that only silent daemons have.
        let witnesses = Vec::from_iter((0..host_count).filter(|&host| limits[host] == max_limit));
        let (reader, witness) = (rng.usize(..host_count), rng.choice(witnesses).unwrap());
        let lister = rng.choice(cluster.list_hosts(Role::RingMember)).unwrap();
        let others = (0..host_count).filter(|host| ![reader, witness, lister].contains(host));
        let silent_count = if rng.bool() { 1 } else { rng.usize(1..host_count) };
        let silent_hosts = rng.choose_multiple(others, silent_count);
        let context = format!("seed {seed}, reader d{reader}, silent_hosts = {silent_hosts:?}, limits = {limits:?}");

        let fault = cluster.simulation.cluster.inject_fault(build_inbound_fault(&silent_hosts, Impairment::Loss(1.0)));
        let cursor = rng.u64(cluster.cursor..cluster.simulation.cluster.get_status(reader).position);
        let replays = [None, Some(cursor)].map(|after| cluster.start_replay(reader, after, &["g0"]));
        cluster.simulation.run_for(1600 * MILLISECOND);
        let early_result = get_replay_result(&cluster.simulation.cluster, replays[0]);
        if short_count == 0 && silent_hosts.len() == 1 {
            assert!(early_result.is_some_and(|each| each.gap.is_none()), "{context}: {early_result:?}");
        }
        cluster.simulation.cluster.heal_fault(fault);
        let results = cluster.wait_for_results(&replays);
        let sum_copied_bytes = |cluster: &HistoryCluster| {
            (0..host_count).map(|host| cluster.get_counters(host).history_copied_bytes).sum::<u64>()
        };
        let copied_bytes = sum_copied_bytes(&cluster);
        cluster.simulation.run_for(REFERENCE_DELAY);

        let references = [None, Some(cursor)].map(|after| cluster.start_replay(reader, after, &["g0"]));
        let expected = cluster.wait_for_results(&references);
        let context = format!("{context}: results = {results:?}, expected = {expected:?}");
        // Even if every daemon answers, a replay omits the oldest eighth of a full store, which can move to another later.
        let may_have_moved = early_result.is_none() && sum_copied_bytes(&cluster) > copied_bytes;
        let is_complete = results[0].start_position <= expected[0].start_position;
        assert!(is_complete || results[0].gap.is_some() || may_have_moved, "{context}");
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
    (0..6).chain([221, 229]).for_each(run_random_limits);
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
