//! The history and its replay. Each run's final check requires that a replay has exactly the messages of the live order.

mod bandwidth;
mod impaired_sources;
mod leaves;
mod moves;
mod short_histories;
mod verdicts;

use std::time::Duration;

use ordercast_core::status::{Counters, Role};
use ordercast_sim::{
    Cluster, ConnectionIndex, Fault, Filter, HostIndex, Impairment, LinkRule, Parameters, Simulation,
    WorkloadParameters,
};
use ordercast_wire::cursor::Cursor;
use ordercast_wire::subscription::{HistoryGap, Prefix, Start, SubscriptionRequest, Target};

use crate::support::{
    MILLISECOND, SECOND, build_parameters, build_ring_parameters, build_uniform_loss, disable_followers,
    has_all_replicas,
};

const COMMIT_COPIES: usize = 3;
const ALL_GROUPS: &[&str] = &["*"];

/// Returns 3 ring members, 9 followers and 6 leaves.
fn build_follower_parameters() -> Parameters {
    let mut parameters = build_ring_parameters(18, 3);
    parameters.settings.commit_copies = COMMIT_COPIES;
    parameters.tuning.replica_count = Some(12);
    parameters
}

#[derive(Clone, Copy, Debug)]
struct ReplayResult {
    start_position: u64,
    message_count: usize,
    gap: Option<HistoryGap>,
}

fn get_replay_result(cluster: &Cluster, connection: ConnectionIndex) -> Option<ReplayResult> {
    let (gap, (start_position, message_count)) =
        (cluster.get_replay_end(connection)?.err(), cluster.get_replay_extent(connection));
    Some(ReplayResult { start_position: start_position?, message_count, gap })
}

/// A cluster under a workload, and a position from before that.
struct HistoryCluster {
    simulation: Simulation,
    cursor: u64,
    reader_count: usize,
}

impl HistoryCluster {
    fn start_default(parameters: Parameters) -> Self {
        Self::start_workload(parameters, |_| {})
    }

    /// Runs the workload for 0.5 s at 2,000 operations/s, and then continues it at a tenth of that.
    fn start_workload(parameters: Parameters, change_workload: impl FnOnce(&mut WorkloadParameters)) -> Self {
        let mut workload = WorkloadParameters::new(2 * parameters.host_count.max(3));
        change_workload(&mut workload);
        Self::run_workload(Simulation::form_cluster(parameters), workload)
    }

    /// Like [`Self::start_default`], for a `simulation` of [`build_follower_parameters`] whose daemons have not started.
    fn start_hosts(mut simulation: Simulation) -> Self {
        simulation.start_cluster(18);
        Self::run_workload(simulation, WorkloadParameters::new(36))
    }

    fn run_workload(mut simulation: Simulation, workload: WorkloadParameters) -> Self {
        simulation.wait_until("the followers are complete", 10 * SECOND, has_all_replicas);
        simulation.run_for(SECOND);
        let cursor = simulation.cluster.get_status(0).position;
        simulation.start_workload(workload);
        simulation.run_for(500 * MILLISECOND);
        simulation.get_workload_mut().mean_interval *= 10;
        Self { simulation, cursor, reader_count: 0 }
    }

    fn list_hosts(&self, role: Role) -> Vec<HostIndex> {
        self.simulation.cluster.list_hosts_with_role(role)
    }

    fn get_counters(&self, host: HostIndex) -> Counters {
        self.simulation.cluster.get_node(host).expect("the daemon runs").get_counters()
    }

    /// Subscribes a new client after the position `after`, or from the oldest. Each of `patterns` is a group's name, or a
    /// prefix followed by `*`.
    fn start_replay(&mut self, host: HostIndex, after: Option<u64>, patterns: &[&str]) -> ConnectionIndex {
        let build_prefix = |prefix| Target::Prefix(Prefix { prefix, shard_index: 0, shard_count: 1 });
        let targets =
            patterns.iter().map(|each| each.strip_suffix('*').map_or(Target::Group(each), build_prefix)).collect();
        let (cluster, name) = (&mut self.simulation.cluster, format!("reader{}", self.reader_count));
        self.reader_count += 1;
        let generation = cluster.get_status(host).generation.expect("the daemon is admitted");
        let start = after.map_or(Start::Oldest, |position| Start::After(Cursor { generation, position }));
        let connection = cluster.connect_client(host, &name).expect("an active daemon accepts clients");
        cluster.request_subscription(connection, &SubscriptionRequest::Subscribe { start, targets });
        connection
    }

    fn wait_for_results(&mut self, replays: &[ConnectionIndex]) -> Vec<ReplayResult> {
        let list_results =
            |cluster: &Cluster| Option::<Vec<_>>::from_iter(replays.iter().map(|&id| get_replay_result(cluster, id)));
        self.simulation.wait_until("the replays have ended", 20 * SECOND, |cluster| list_results(cluster).is_some());
        list_results(&self.simulation.cluster).unwrap()
    }

    fn run_replay(&mut self, host: HostIndex, after: Option<u64>, patterns: &[&str]) -> ReplayResult {
        let replay = self.start_replay(host, after, patterns);
        self.wait_for_results(&[replay])[0]
    }

    /// Replays every group since the start of the workload.
    #[track_caller]
    fn assert_complete_history(&mut self, host: HostIndex) {
        let result = self.run_replay(host, Some(self.cursor), ALL_GROUPS);
        assert!(result.gap.is_none() && result.message_count > 500, "d{host}: {result:?}");
    }

    fn restart_gracefully(&mut self, hosts: &[HostIndex]) {
        let cluster = &mut self.simulation.cluster;
        let stop = cluster.inject_fault(Fault::Stop(hosts.to_vec()));
        let have_exited = |cluster: &Cluster| hosts.iter().all(|&host| cluster.get_node(host).is_none());
        self.simulation.wait_until("the daemons have exited", 5 * SECOND, have_exited);
        self.simulation.cluster.heal_fault(stop);
        self.simulation.wait_until_formed();
    }

    fn crash_daemons(&mut self, hosts: &[HostIndex]) {
        self.simulation.cluster.restart_daemons(hosts);
        self.simulation.run_for(100 * MILLISECOND);
        self.simulation.wait_until_formed();
    }
}

#[test]
fn every_role_replays_groups_and_prefixes() {
    let all_parameters =
        [build_parameters(1), disable_followers(build_ring_parameters(6, 3)), build_follower_parameters()];
    for parameters in all_parameters {
        let mut cluster = HistoryCluster::start_workload(parameters, |workload| {
            (workload.group_count, workload.large_payload_probability) = (14, 0.004);
        });
        let roles = [Role::RingMember, Role::Replica, Role::Leaf];
        for host in Vec::from_iter(roles.iter().filter_map(|&role| cluster.list_hosts(role).pop())) {
            let all_patterns: [&[&str]; 5] = [&["g1"], &["g1*"], &["g2", "g3", "g1*"], ALL_GROUPS, &["unused"]];
            let start_replay = |patterns| cluster.start_replay(host, Some(cluster.cursor), patterns);
            let replays = all_patterns.map(start_replay);
            let results = cluster.wait_for_results(&replays);
            assert!(results.iter().all(|result| result.gap.is_none()), "d{host}: {results:?}");
            let counts = Vec::from_iter(results.iter().map(|result| result.message_count));
            assert!(counts[0] > 30 && counts[..4].is_sorted_by(|a, b| a < b) && counts[4] == 0, "d{host}: {counts:?}");
        }
        cluster.simulation.finish_run();
    }
}

#[test]
fn steady_state_sends_no_datagram_for_the_history() {
    let cluster = HistoryCluster::start_default(build_follower_parameters());
    assert!(cluster.list_hosts(Role::Replica).iter().all(|&host| cluster.get_counters(host).history_bytes > 0));
    assert_eq!(cluster.simulation.finish_run().datagram_counts.get("History"), None);
}

#[test]
fn history_survives_a_rolling_restart() {
    let all_parameters =
        [build_parameters(3), disable_followers(build_ring_parameters(4, 1)), build_follower_parameters()];
    for parameters in all_parameters {
        let batch_size = parameters.host_count.div_ceil(6);
        let hosts = Vec::from_iter(0..parameters.host_count);
        let mut cluster = HistoryCluster::start_default(parameters);
        hosts.chunks(batch_size).for_each(|hosts| cluster.restart_gracefully(hosts));
        cluster.assert_complete_history(0);
        cluster.simulation.finish_run();
    }
}

/// The daemons that take the shards of one message must differ too.
#[test]
fn history_survives_crashes_after_a_rolling_restart() {
    let mut cluster = HistoryCluster::start_default(build_follower_parameters());
    (0..18).for_each(|host| cluster.restart_gracefully(&[host]));
    let mut hosts = Vec::from_iter(0..18);
    hosts.sort_by_key(|&host| std::cmp::Reverse(cluster.get_counters(host).history_bytes));
    hosts[..COMMIT_COPIES - 1].iter().for_each(|&host| cluster.crash_daemons(&[host]));
    cluster.assert_complete_history(hosts[0]);
    cluster.simulation.finish_run();
}

#[test]
fn history_survives_fewer_crashes_than_commit_copies() {
    for first_index in [0, 1, 4] {
        let mut cluster = HistoryCluster::start_default(build_follower_parameters());
        let (followers, leaf) = (cluster.list_hosts(Role::Replica), cluster.list_hosts(Role::Leaf)[0]);
        let crashed = Vec::from_iter(followers[first_index..].iter().copied().step_by(3).take(COMMIT_COPIES - 1));
        cluster.simulation.cluster.inject_fault(Fault::Crash(crashed));
        cluster.assert_complete_history(leaf);
        cluster.simulation.finish_run();
    }
}

#[test]
fn ring_members_fill_a_restarted_one() {
    let mut cluster = HistoryCluster::start_default(build_parameters(3));
    for host in 0..3 {
        cluster.crash_daemons(&[host]);
        cluster.simulation.run_for(2 * SECOND);
    }
    cluster.assert_complete_history(0);
    cluster.simulation.finish_run();
}

#[test]
fn demoted_followers_keep_their_history() {
    let mut cluster = HistoryCluster::start_default(build_follower_parameters());
    let followers = cluster.list_hosts(Role::Replica);
    for hosts in followers.chunks(2) {
        let pause = cluster.simulation.cluster.inject_fault(Fault::Pause(hosts.to_vec()));
        cluster.simulation.run_for(600 * MILLISECOND);
        cluster.simulation.cluster.heal_fault(pause);
        cluster.simulation.wait_until_formed();
    }
    assert!(followers.iter().filter(|host| cluster.list_hosts(Role::Leaf).contains(host)).count() >= COMMIT_COPIES);
    cluster.assert_complete_history(followers[0]);
    assert!((0..18).all(|host| cluster.get_counters(host).history_copied_bytes == 0));
    cluster.simulation.finish_run();
}

#[test]
fn loss_of_every_holder_is_reported_and_the_oldest_position_follows_it() {
    let mut cluster = HistoryCluster::start_default(build_follower_parameters());
    let (followers, leaf) = (cluster.list_hosts(Role::Replica), cluster.list_hosts(Role::Leaf)[0]);
    followers.chunks(2).for_each(|hosts| cluster.crash_daemons(hosts));
    cluster.simulation.run_for(SECOND);
    assert_eq!(cluster.run_replay(leaf, Some(cluster.cursor), &["g0"]).gap, Some(HistoryGap::Lost));
    let result = cluster.run_replay(leaf, None, ALL_GROUPS);
    assert!(result.gap.is_none() && result.start_position > cluster.cursor && result.message_count > 100, "{result:?}");
    cluster.simulation.finish_run();
}

#[test]
fn replay_waits_for_holders_that_do_not_answer() {
    let mut cluster = HistoryCluster::start_default(build_follower_parameters());
    let (followers, leaf) = (cluster.list_hosts(Role::Replica), cluster.list_hosts(Role::Leaf)[0]);
    let rule = LinkRule::impair_inbound(&followers, Filter::Kind("History"), Impairment::Loss(1.0));
    let fault = cluster.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    let replay = cluster.start_replay(leaf, Some(cluster.cursor), ALL_GROUPS);
    cluster.simulation.run_for(3 * SECOND);
    assert_eq!(cluster.simulation.cluster.get_replay_end(replay), None);
    cluster.simulation.cluster.heal_fault(fault);
    assert_eq!(cluster.wait_for_results(&[replay])[0].gap, None);
    cluster.simulation.finish_run();
}

#[test]
fn old_messages_expire_and_the_rest_stays() {
    for mut parameters in [build_parameters(1), build_follower_parameters()] {
        parameters.tuning.history_duration = 2 * SECOND;
        let host = parameters.host_count - 1;
        let mut cluster = HistoryCluster::start_default(parameters);
        cluster.simulation.run_for(2 * SECOND);
        let recent_position = cluster.simulation.cluster.get_status(host).position;
        cluster.simulation.run_for(1500 * MILLISECOND);
        assert_eq!(cluster.get_counters(0).history_reach_ms, Some(2000));
        assert_eq!(cluster.run_replay(host, Some(recent_position), ALL_GROUPS).gap, None);
        let result = cluster.run_replay(host, None, ALL_GROUPS);
        assert!(
            result.gap.is_none() && (cluster.cursor + 1..recent_position).contains(&result.start_position),
            "{result:?}"
        );
        assert_eq!(cluster.run_replay(host, Some(cluster.cursor), ALL_GROUPS).gap, Some(HistoryGap::Expired));
        cluster.simulation.finish_run();
    }
}

#[test]
fn quiet_cluster_keeps_a_cursor_valid_beyond_the_duration() {
    let mut parameters = build_follower_parameters();
    parameters.tuning.history_duration = SECOND;
    let mut cluster = HistoryCluster::start_default(parameters);
    cluster.simulation.get_workload_mut().mean_interval = Duration::from_secs(100_000);
    cluster.simulation.run_for(500 * MILLISECOND);
    let position = (0..18).map(|host| cluster.simulation.cluster.get_status(host).position).max();
    cluster.simulation.run_for(2 * SECOND);
    assert!((0..18).all(|host| cluster.get_counters(host).history_bytes < 1000));
    (0..18).for_each(|host| cluster.restart_gracefully(&[host]));
    assert_eq!(cluster.run_replay(0, position, ALL_GROUPS).gap, None);
    assert_eq!(cluster.run_replay(0, Some(cluster.cursor), ALL_GROUPS).gap, Some(HistoryGap::Expired));
    cluster.simulation.finish_run();
}

#[test]
fn history_stays_within_its_limit() {
    const LIMIT_BYTES: usize = 600 << 10;
    for (history_bytes, retention_bytes) in [(LIMIT_BYTES, 256 << 20), (LIMIT_BYTES, LIMIT_BYTES / 4), (0, 256 << 20)] {
        let mut parameters = build_parameters(3);
        (parameters.tuning.history_bytes, parameters.tuning.retention_bytes) = (history_bytes, retention_bytes);
        let mut cluster = HistoryCluster::start_workload(parameters, |workload| workload.min_payload_bytes = 1500);
        let max_bytes = history_bytes as u64;
        let counters = cluster.get_counters(0);
        assert!((max_bytes / 2..=max_bytes + 1000).contains(&counters.history_bytes), "{counters:?}");
        assert!(counters.history_reach_ms.unwrap() < 300 && (counters.history_eviction_count > 0) == (max_bytes > 0));
        assert_eq!(cluster.run_replay(0, Some(cluster.cursor), ALL_GROUPS).gap, Some(HistoryGap::Expired));
        let result = cluster.run_replay(0, None, ALL_GROUPS);
        // Without a history, the messages between the subscription and its join have expired too.
        let is_expected = match max_bytes {
            0 => result.message_count == 0 && matches!(result.gap, None | Some(HistoryGap::Expired)),
            _ => result.message_count > 100 && result.gap.is_none(),
        };
        assert!(is_expected, "{result:?} with max_bytes = {max_bytes}");
        cluster.simulation.finish_run();
    }
}

/// Bugs 2605, 3004 and 3300. The replicas retain most of `retention_bytes` for the crashed daemon.
#[test]
fn retention_for_a_crashed_daemon_discards_no_history() {
    const RETENTION_BYTES: usize = 4 << 20;
    let mut parameters = disable_followers(build_ring_parameters(5, 3));
    parameters.tuning.retention_bytes = RETENTION_BYTES;
    let mut cluster = HistoryCluster::start_workload(parameters, |workload| workload.min_payload_bytes = 1500);
    let (member, leaf) = (cluster.list_hosts(Role::RingMember)[0], cluster.list_hosts(Role::Leaf)[0]);
    let crash = cluster.simulation.cluster.inject_fault(Fault::Crash(vec![leaf]));
    cluster.simulation.get_workload_mut().mean_interval = MILLISECOND / 2;
    cluster.simulation.wait_until("the retention is nearly full", 8 * SECOND, |cluster| {
        cluster.get_node(member).unwrap().get_counters().retained_bytes > RETENTION_BYTES as u64 / 5 * 4
    });
    cluster.simulation.cluster.heal_fault(crash);
    cluster.simulation.wait_until_formed();
    cluster.assert_complete_history(leaf);
    assert_eq!(cluster.get_counters(member).history_eviction_count, 0);
    cluster.simulation.finish_run();
}

#[test]
fn corrupt_copies_are_read_from_other_holders() {
    let mut cluster = HistoryCluster::start_default(build_follower_parameters());
    let (member, follower) = (cluster.list_hosts(Role::RingMember)[0], cluster.list_hosts(Role::Replica)[0]);
    [member, follower].into_iter().for_each(|host| cluster.simulation.cluster.corrupt_history(host));
    cluster.assert_complete_history(member);
    cluster.simulation.finish_run();
}

#[test]
fn replay_tolerates_loss_and_reordering() {
    let mut cluster = HistoryCluster::start_default(build_follower_parameters());
    let delay = Impairment::Delay { probability: 0.3, min: Duration::ZERO, max: 5 * MILLISECOND };
    cluster.simulation.cluster.inject_fault(build_uniform_loss(Filter::Kind("History"), 0.1));
    cluster.simulation.cluster.inject_fault(Fault::Noise(vec![LinkRule::impair_all(Filter::Kind("History"), delay)]));
    cluster.assert_complete_history(cluster.list_hosts(Role::Leaf)[0]);
    cluster.simulation.finish_run();
}

#[test]
fn clients_of_one_daemon_share_their_reads() {
    let mut cluster = HistoryCluster::start_default(build_follower_parameters());
    let leaf = cluster.list_hosts(Role::Leaf)[0];
    let sum_sent_bytes =
        |cluster: &HistoryCluster| (0..18).map(|host| cluster.get_counters(host).history_sent_bytes).sum::<u64>();
    cluster.assert_complete_history(leaf);
    let single_bytes = sum_sent_bytes(&cluster);
    let replays =
        Vec::from_iter((0..50).map(|index| cluster.start_replay(leaf, Some(cluster.cursor + index), ALL_GROUPS)));
    assert!(cluster.wait_for_results(&replays).iter().all(|result| result.gap.is_none()));
    assert!(sum_sent_bytes(&cluster) < 3 * single_bytes);
    cluster.simulation.finish_run();
}

/// Replays run during stops, pauses, partitions and losses, and fewer crashes than `commit_copies`.
fn run_random_faults(seed: u64) {
    let rng = &mut fastrand::Rng::with_seed(seed);
    let mut parameters = match rng.u8(..4) {
        0 => disable_followers(build_ring_parameters(rng.usize(5..=8), 5)),
        _ => build_follower_parameters(),
    };
    (parameters.seed, parameters.settings.commit_copies) = (seed, COMMIT_COPIES);
    let (host_count, max_failure_count) = (parameters.host_count, parameters.get_tolerated_failure_count());
    let mut cluster = HistoryCluster::start_workload(parameters, |workload| workload.large_payload_probability = 0.001);
    let (mut replays, mut crash_count) = (Vec::new(), 0);
    for _ in 0..10 {
        let failure_count = rng.usize(1..=max_failure_count);
        let hosts = rng.choose_multiple(0..host_count, failure_count);
        let reader = rng.choose_multiple((0..host_count).filter(|host| !hosts.contains(host)), 1)[0];
        let patterns = rng.choice([ALL_GROUPS, &["g0"], &["g1*", "g2"]]).unwrap();
        replays.push(cluster.start_replay(reader, Some(cluster.cursor).filter(|_| rng.u8(..4) > 0), patterns));
        cluster.simulation.run_for(rng.u32(..20) * MILLISECOND);
        let fault = match rng.u8(..7) {
            0 if crash_count + 1 < COMMIT_COPIES => {
                crash_count += 1;
                Fault::Crash(hosts[..1].to_vec())
            }
            1 => Fault::Pause(hosts),
            2 => Fault::Partition(hosts),
            3 => build_uniform_loss(Filter::All, 0.03),
            _ => Fault::Stop(hosts),
        };
        let fault = cluster.simulation.cluster.inject_fault(fault);
        cluster.simulation.run_for(rng.u32(300..360) * MILLISECOND);
        replays.push(cluster.start_replay(reader, Some(cluster.cursor), patterns));
        cluster.simulation.run_for(rng.u32(..500) * MILLISECOND);
        cluster.simulation.cluster.heal_fault(fault);
        cluster.simulation.run_for(10 * MILLISECOND);
        cluster.simulation.wait_until_formed();
        let results = cluster.wait_for_results(&replays);
        assert!(results.iter().all(|each| each.gap.is_none() && each.message_count > 30), "seed {seed}: {results:?}");
        replays.drain(..).for_each(|connection| cluster.simulation.cluster.close_connection(connection));
    }
    cluster.simulation.finish_run();
}

#[test]
fn history_is_complete_under_random_tolerated_faults() {
    (0..3).for_each(run_random_faults);
}

/// Bug 2363.
#[test]
fn oldest_position_waits_only_for_holders_that_it_needs() {
    for silent_count in [1, 9] {
        let mut cluster = HistoryCluster::start_default(build_follower_parameters());
        let (followers, leaf) = (cluster.list_hosts(Role::Replica), cluster.list_hosts(Role::Leaf)[0]);
        let rule = LinkRule::impair_inbound(&followers[..silent_count], Filter::Kind("History"), Impairment::Loss(1.0));
        let fault = cluster.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
        let replay = cluster.start_replay(leaf, None, ALL_GROUPS);
        cluster.simulation.run_for(2 * SECOND);
        assert_eq!(cluster.simulation.cluster.get_replay_end(replay).is_some(), silent_count == 1);
        cluster.simulation.cluster.heal_fault(fault);
        let result = cluster.wait_for_results(&[replay])[0];
        assert!(result.gap.is_none() && result.start_position <= cluster.cursor, "{result:?}");
        cluster.simulation.finish_run();
    }
}

/// Bug 2363. The holders stay active, and have the history.
#[test]
fn oldest_position_reports_holders_that_stay_unreachable() {
    let mut cluster = HistoryCluster::start_default(build_follower_parameters());
    let (followers, leaf) = (cluster.list_hosts(Role::Replica), cluster.list_hosts(Role::Leaf)[0]);
    let rule = LinkRule::impair_inbound(&followers, Filter::Kind("History"), Impairment::Loss(1.0));
    let fault = cluster.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    let replay = cluster.start_replay(leaf, None, ALL_GROUPS);
    cluster.simulation.run_for(15 * SECOND);
    cluster.simulation.cluster.heal_fault(fault);
    let result = cluster.wait_for_results(&[replay])[0];
    assert!(result.gap.is_some() || result.start_position <= cluster.cursor, "{result:?} omits stored messages");
    cluster.simulation.finish_run();
}

/// Bug 2363. No page is read, because no message precedes the join.
#[test]
fn oldest_position_of_an_idle_cluster_ends_as_expired_if_its_holders_stay_unreachable() {
    let mut parameters = build_follower_parameters();
    parameters.tuning.history_duration = 20 * SECOND;
    let mut cluster = HistoryCluster::start_default(parameters);
    let (followers, leaf) = (cluster.list_hosts(Role::Replica), cluster.list_hosts(Role::Leaf)[0]);
    cluster.simulation.get_workload_mut().mean_interval = 100 * SECOND;
    cluster.simulation.run_for(SECOND);
    let rule = LinkRule::impair_inbound(&followers, Filter::Kind("History"), Impairment::Loss(1.0));
    let fault = cluster.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    let replay = cluster.start_replay(leaf, None, ALL_GROUPS);
    cluster.simulation.run_for(15 * SECOND);
    assert_eq!(cluster.simulation.cluster.get_replay_end(replay), None);
    cluster.simulation.wait_until("the replay ends", 8 * SECOND, |cluster| cluster.get_replay_end(replay).is_some());
    assert_eq!(cluster.simulation.cluster.get_replay_end(replay).unwrap().err(), Some(HistoryGap::Expired));
    cluster.simulation.cluster.heal_fault(fault);
    cluster.simulation.finish_run();
}

/// Injects the fault of all followers for `duration`, while their messages are in flight.
fn suspend_followers(cluster: &mut HistoryCluster, build_fault: fn(Vec<HostIndex>) -> Fault, duration: Duration) {
    cluster.simulation.get_workload_mut().mean_interval = MILLISECOND / 10;
    cluster.simulation.run_for(50 * MILLISECOND);
    let fault = cluster.simulation.cluster.inject_fault(build_fault(cluster.list_hosts(Role::Replica)));
    cluster.simulation.get_workload_mut().mean_interval = 5 * MILLISECOND;
    cluster.simulation.run_for(duration);
    cluster.simulation.cluster.heal_fault(fault);
    cluster.simulation.wait_until_formed();
}

/// Bug 2364. A suspended holder never applies the last items that list it.
#[test]
fn history_survives_a_pause_of_a_whole_holder_group() {
    let mut cluster = HistoryCluster::start_default(build_follower_parameters());
    suspend_followers(&mut cluster, Fault::Pause, 600 * MILLISECOND);
    cluster.assert_complete_history(0);
    cluster.simulation.finish_run();
}

/// Bug 2364. Some holders regain their role between the faults, and the restarts hand over what they have added.
#[test]
fn history_survives_repeated_suspensions_of_all_holders_and_a_rolling_restart() {
    for (seed, duration) in [(1, 400 * MILLISECOND), (2, 4 * SECOND)] {
        let mut cluster = HistoryCluster::start_default(Parameters { seed, ..build_follower_parameters() });
        for build_fault in [Fault::Partition, Fault::Pause, Fault::Pause] {
            suspend_followers(&mut cluster, build_fault, duration);
            cluster.simulation.wait_until("the followers are complete", 60 * SECOND, has_all_replicas);
        }
        (0..18).for_each(|host| cluster.restart_gracefully(&[host]));
        cluster.assert_complete_history(0);
        cluster.simulation.finish_run();
    }
}

/// Bug 2368. Busy hosts delay each datagram of the history, whatever the reader's window. The clients of a restarted daemon
/// arrive over 2 s, and together need all of the cluster's 0.8 MB/s.
#[test]
fn replays_on_busy_hosts_are_faster_than_the_expiry() {
    let mut parameters = build_follower_parameters();
    parameters.tuning.history_duration = 10 * SECOND;
    let mut cluster = HistoryCluster::start_workload(parameters, |workload| {
        (workload.group_count, workload.initial_group_count) = (50, 1);
        (workload.safe_probability, workload.min_payload_bytes) = (0.005, 1000);
    });
    cluster.simulation.get_workload_mut().mean_interval = 2 * MILLISECOND;
    let delay = Impairment::Delay { probability: 1.0, min: Duration::ZERO, max: 60 * MILLISECOND };
    cluster.simulation.cluster.inject_fault(Fault::Noise(vec![LinkRule::impair_all(Filter::Kind("History"), delay)]));
    cluster.simulation.run_for(3 * SECOND);
    let host = cluster.list_hosts(Role::Replica)[0];
    cluster.restart_gracefully(&[host]);
    let mut replays = Vec::new();
    for index in 0..50 {
        replays.push(cluster.start_replay(host, Some(cluster.cursor), &[&format!("g{index}")]));
        cluster.simulation.run_for(40 * MILLISECOND);
    }
    let results = cluster.wait_for_results(&replays);
    assert!(results.iter().all(|result| result.gap.is_none() && result.message_count > 30), "{results:?}");
    cluster.simulation.finish_run();
}

/// Bug 2368. One segment takes longer than the time after which a handover counts as stalled.
#[test]
fn handover_continues_on_a_slow_path() {
    let mut cluster = HistoryCluster::start_workload(build_follower_parameters(), |each| each.min_payload_bytes = 1500);
    let host = cluster.list_hosts(Role::Replica)[0];
    let limit = Impairment::RateLimit { kilobits_per_second: 1500, queue_bytes: 64 << 10 };
    let rule = LinkRule::impair_outbound(&[host], Filter::Kind("History"), limit);
    cluster.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    let stored_bytes = cluster.get_counters(host).history_bytes;
    cluster.simulation.cluster.inject_fault(Fault::Stop(vec![host]));
    cluster.simulation.wait_until("the daemon has exited", 12 * SECOND, |each| each.get_node(host).is_none());
    let nodes = cluster.simulation.cluster.iterate_nodes();
    let copied_bytes: u64 = nodes.map(|node| node.get_counters().history_copied_bytes).sum();
    assert!(stored_bytes > 400 << 10 && 2 * copied_bytes > stored_bytes, "{copied_bytes} of {stored_bytes} bytes");
    cluster.simulation.finish_run();
}
