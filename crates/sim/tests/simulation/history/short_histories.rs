//! One daemon's limits are no evidence that the messages of unreachable holders have expired (bug 4361),
//! and a real expiry causes no wait.

mod random_limits;

use super::verdicts::{assert_replays_outlast_fault, build_inbound_fault};
use super::*;

/// Starts a cluster in which the ring member 0 has these limits, and runs it until that has discarded some messages.
fn start_cluster(history_bytes: usize, history_duration: Duration) -> HistoryCluster {
    let mut simulation = Simulation::new(build_follower_parameters());
    let tuning = &mut simulation.cluster.get_config_mut(0).tuning;
    (tuning.history_bytes, tuning.history_duration) = (history_bytes, history_duration);
    let mut cluster = HistoryCluster::start_hosts(simulation);
    cluster.simulation.run_for(2 * SECOND);
    assert!(cluster.list_hosts(Role::RingMember).contains(&0));
    cluster
}

fn assert_replays_wait_for_followers(mut cluster: HistoryCluster) {
    let (followers, leaf) = (cluster.list_hosts(Role::Replica), cluster.list_hosts(Role::Leaf).pop().unwrap());
    let loss = cluster.simulation.cluster.inject_fault(build_inbound_fault(&followers, Impairment::Loss(1.0)));
    assert_replays_outlast_fault(cluster, leaf, loss, 3 * SECOND);
}

#[test]
fn replay_waits_for_holders_beside_a_short_history() {
    for history_duration in [MILLISECOND, SECOND] {
        assert_replays_wait_for_followers(start_cluster(1 << 20, history_duration));
    }
}

#[test]
fn replay_waits_for_holders_after_the_exit_of_a_short_history() {
    for (history_bytes, history_duration) in [(0, 60 * SECOND), (1 << 20, MILLISECOND)] {
        let mut cluster = start_cluster(history_bytes, history_duration);
        cluster.restart_gracefully(&[0]);
        assert_replays_wait_for_followers(cluster);
    }
}

/// With equal limits, the expiry explains the start of the history, so the replay needs no answer from a silent daemon.
#[test]
fn replay_from_the_oldest_position_does_not_wait_for_one_silent_daemon() {
    assert_no_wait_for_one_silent_daemon(9);
}

/// Bug 4903. The reader is a leaf, which has discarded nothing.
#[test]
fn replay_from_the_oldest_position_does_not_wait_for_one_silent_daemon_at_version_8() {
    assert_no_wait_for_one_silent_daemon(8);
}

fn assert_no_wait_for_one_silent_daemon(protocol_version: u8) {
    let mut parameters = build_follower_parameters();
    (parameters.settings.protocol_version, parameters.tuning.history_duration) = (protocol_version, 4 * SECOND);
    let mut cluster = HistoryCluster::start_default(parameters);
    cluster.simulation.run_for(5 * SECOND);
    let leaf = cluster.list_hosts(Role::Leaf)[0];
    for host in (0..18).filter(|&host| host != leaf) {
        let loss = cluster.simulation.cluster.inject_fault(build_inbound_fault(&[host], Impairment::Loss(1.0)));
        let replay = cluster.start_replay(leaf, None, &["g0"]);
        cluster.simulation.run_for(700 * MILLISECOND);
        let result = get_replay_result(&cluster.simulation.cluster, replay);
        assert!(result.is_some_and(|each| each.gap.is_none() && each.message_count > 0), "d{host}: {result:?}");
        cluster.simulation.cluster.heal_fault(loss);
        cluster.simulation.cluster.close_connection(replay);
        // The next replay would otherwise use this survey, and wait for the timeouts of its reads.
        cluster.simulation.run_for(2 * SECOND);
    }
    cluster.simulation.finish_run();
}

/// Bug 4563. Many clients resume long after their cursors have expired, while the stores discard what their rounds read.
#[test]
fn seeds_with_expired_cursors_get_a_timely_verdict() {
    for seed in [50064, 31070359] {
        ordercast_sim::run_history_faults(seed, ordercast_sim::TraceLevel::default());
    }
}

/// Bug 4621. A crash, or 30% loss, delays a replay from the oldest position for seconds, in which its first result expires.
#[test]
fn seeds_with_a_delayed_oldest_position_get_no_false_gap() {
    for seed in [476_042, 476_088, 4_843_041] {
        ordercast_sim::run_history_faults(seed, ordercast_sim::TraceLevel::default());
    }
}
