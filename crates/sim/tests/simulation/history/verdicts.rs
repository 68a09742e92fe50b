//! When a replay may report a gap, or start after the oldest stored message.

use ordercast_sim::{FaultId, HostSet};

use super::*;

/// Affects the history's datagrams to `hosts`.
pub(super) fn build_inbound_fault(hosts: &[HostIndex], impairment: Impairment) -> Fault {
    Fault::Noise(vec![LinkRule::impair_inbound(hosts, Filter::Kind("History"), impairment)])
}

fn build_delay(delay: Duration) -> Impairment {
    Impairment::Delay { probability: 1.0, min: delay, max: delay }
}

/// The followers are unreachable for `silence`. Then they answer each survey during the round that follows it.
fn assert_replay_survives_late_answers(is_from_oldest: bool, silence: Duration) {
    let mut cluster = HistoryCluster::start_default(build_follower_parameters());
    let (followers, leaf) = (cluster.list_hosts(Role::Replica), cluster.list_hosts(Role::Leaf)[0]);
    let members = cluster.list_hosts(Role::RingMember);
    cluster.simulation.cluster.inject_fault(build_inbound_fault(&members, build_delay(40 * MILLISECOND)));
    for delay_ms in [170, 210, 250] {
        let loss = cluster.simulation.cluster.inject_fault(build_inbound_fault(&followers, Impairment::Loss(1.0)));
        let replay = cluster.start_replay(leaf, Some(cluster.cursor).filter(|_| !is_from_oldest), ALL_GROUPS);
        cluster.simulation.run_for(silence);
        cluster.simulation.cluster.heal_fault(loss);
        let delay = build_inbound_fault(&followers, build_delay(delay_ms * MILLISECOND));
        let delay = cluster.simulation.cluster.inject_fault(delay);
        cluster.simulation.run_for(2 * SECOND);
        cluster.simulation.cluster.heal_fault(delay);
        let result = cluster.wait_for_results(&[replay])[0];
        assert!(result.gap.is_none() && result.start_position <= cluster.cursor, "{result:?} at {delay_ms} ms");
        cluster.simulation.cluster.close_connection(replay);
        cluster.simulation.run_for(2 * SECOND);
    }
    cluster.simulation.finish_run();
}

/// Bug 2907.
#[test]
fn answer_during_a_search_does_not_make_its_result_final() {
    assert_replay_survives_late_answers(true, MILLISECOND);
}

/// Bug 2905.
#[test]
fn answer_during_a_round_does_not_make_its_failure_final() {
    assert_replay_survives_late_answers(false, 1500 * MILLISECOND);
}

/// Bug 2904.
#[test]
fn replay_waits_beyond_removal_timeout_for_admitted_holders() {
    let mut cluster = HistoryCluster::start_default(build_follower_parameters());
    let (followers, leaf) = (cluster.list_hosts(Role::Replica), cluster.list_hosts(Role::Leaf)[0]);
    let loss = cluster.simulation.cluster.inject_fault(build_inbound_fault(&followers, Impairment::Loss(1.0)));
    let replays = [None, Some(cluster.cursor)].map(|after| cluster.start_replay(leaf, after, &["g0"]));
    cluster.simulation.run_for(25 * SECOND);
    cluster.simulation.cluster.heal_fault(loss);
    cluster.simulation.run_for(2 * SECOND);
    for replay in replays {
        let result = get_replay_result(&cluster.simulation.cluster, replay);
        assert!(result.is_some_and(|each| each.gap.is_none() && each.start_position <= cluster.cursor), "{result:?}");
    }
    cluster.simulation.finish_run();
}

/// Pauses the followers, and returns a fault that keeps the ring members' positions from them.
fn suspend_followers_without_backfill(cluster: &mut HistoryCluster) -> FaultId {
    let (followers, members) = (cluster.list_hosts(Role::Replica), cluster.list_hosts(Role::RingMember));
    let rule = LinkRule::impair_inbound(&followers, Filter::Kind("History"), Impairment::Loss(1.0));
    let rule = LinkRule { sources: HostSet::Only(members), ..rule };
    let loss = cluster.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    suspend_followers(cluster, Fault::Pause, 600 * MILLISECOND);
    loss
}

/// Bug 4100. The former holders answer at once after their pause, but lack their last messages until the backfill.
#[test]
fn search_waits_for_the_backfill_of_former_holders() {
    let mut cluster = HistoryCluster::start_default(build_follower_parameters());
    let leaf = cluster.list_hosts(Role::Leaf)[0];
    let loss = suspend_followers_without_backfill(&mut cluster);
    let replay = cluster.start_replay(leaf, None, ALL_GROUPS);
    cluster.simulation.run_for(300 * MILLISECOND);
    cluster.simulation.cluster.heal_fault(loss);
    let result = cluster.wait_for_results(&[replay])[0];
    assert!(result.gap.is_none() && result.start_position <= cluster.cursor, "{result:?}");
    cluster.simulation.finish_run();
}

/// Starts a replay from the oldest position and one from the cursor, and heals `fault` after `duration`.
pub(super) fn assert_replays_outlast_fault(
    mut cluster: HistoryCluster,
    host: HostIndex,
    fault: FaultId,
    duration: Duration,
) {
    let replays = [None, Some(cluster.cursor)].map(|after| cluster.start_replay(host, after, ALL_GROUPS));
    cluster.simulation.run_for(duration);
    cluster.simulation.cluster.heal_fault(fault);
    for result in cluster.wait_for_results(&replays) {
        assert!(result.gap.is_none() && result.start_position <= cluster.cursor, "{result:?}");
    }
    cluster.simulation.finish_run();
}

/// Bug 4360. The former holders answer every survey, but get no positions from the ring members.
#[test]
fn pending_backfill_prevents_a_verdict() {
    for protocol_version in [8, 9] {
        let mut parameters = build_follower_parameters();
        parameters.settings.protocol_version = protocol_version;
        let mut cluster = HistoryCluster::start_default(parameters);
        let leaf = cluster.list_hosts(Role::Leaf)[0];
        let loss = suspend_followers_without_backfill(&mut cluster);
        assert_replays_outlast_fault(cluster, leaf, loss, 5 * SECOND);
    }
}

/// Bug 4361.
#[test]
fn replay_waits_for_holders_beside_a_member_without_history() {
    let mut simulation = Simulation::new(build_follower_parameters());
    simulation.cluster.get_config_mut(0).tuning.history_bytes = 0;
    let mut cluster = HistoryCluster::start_hosts(simulation);
    assert!(cluster.list_hosts(Role::RingMember).contains(&0));
    let (followers, leaf) = (cluster.list_hosts(Role::Replica), cluster.list_hosts(Role::Leaf)[0]);
    let loss = cluster.simulation.cluster.inject_fault(build_inbound_fault(&followers, Impairment::Loss(1.0)));
    assert_replays_outlast_fault(cluster, leaf, loss, 3 * SECOND);
}

/// Bug 3301. The replays whose cursors have not expired continue.
#[test]
fn expired_replays_fail_together() {
    for has_silent_daemon in [false, true] {
        let mut parameters = build_follower_parameters();
        parameters.tuning.history_duration = 4 * SECOND;
        let mut cluster = HistoryCluster::start_default(parameters);
        let leaves = cluster.list_hosts(Role::Leaf);
        cluster.simulation.run_for(5 * SECOND);
        let recent_position = cluster.simulation.cluster.get_status(leaves[0]).position;
        cluster.simulation.run_for(500 * MILLISECOND);
        cluster.simulation.cluster.inject_fault(build_inbound_fault(&leaves[..1], build_delay(10 * MILLISECOND)));
        if has_silent_daemon {
            cluster.simulation.cluster.inject_fault(build_inbound_fault(&leaves[1..2], Impairment::Loss(1.0)));
        }
        let positions = [cluster.cursor, recent_position].map(|position| position..position + 60);
        let [expired, recent] = positions
            .map(|range| Vec::from_iter(range.map(|after| cluster.start_replay(leaves[0], Some(after), &["g0"]))));
        cluster.simulation.run_for(if has_silent_daemon { 2500 } else { 1000 } * MILLISECOND);
        let get_end = |&replay: &ConnectionIndex| cluster.simulation.cluster.get_replay_end(replay).map(Result::err);
        assert_eq!(Vec::from_iter(expired.iter().map(get_end)), [Some(Some(HistoryGap::Expired)); 60]);
        assert!(cluster.wait_for_results(&recent).iter().all(|result| result.gap.is_none()));
        cluster.simulation.finish_run();
    }
}

/// Bug 4363, which is open. The members exit with the only positions of the paused holders' last payloads.
#[test]
#[should_panic(expected = "gap: Some(Lost)")]
fn history_survives_a_restart_of_the_ring_during_a_pause_of_the_holders() {
    let mut cluster = HistoryCluster::start_default(build_follower_parameters());
    let (followers, members) = (cluster.list_hosts(Role::Replica), cluster.list_hosts(Role::RingMember));
    // This keeps the backfill from running before the stops, as a longer pause would.
    let rule = LinkRule::impair_inbound(&followers, Filter::Kind("History"), Impairment::Loss(1.0));
    let loss = cluster.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    suspend_followers(&mut cluster, Fault::Pause, 600 * MILLISECOND);
    members.iter().for_each(|&member| cluster.restart_gracefully(&[member]));
    cluster.simulation.cluster.heal_fault(loss);
    cluster.assert_complete_history(members[0]);
    cluster.simulation.finish_run();
}

/// Bug 4400. The partition lasts over twice `removal_timeout`.
#[test]
fn history_survives_a_long_partition_between_former_holders_and_the_ring() {
    let mut cluster = HistoryCluster::start_default(build_follower_parameters());
    let loss = suspend_followers_without_backfill(&mut cluster);
    cluster.simulation.run_for(25 * SECOND);
    cluster.simulation.cluster.heal_fault(loss);
    cluster.assert_complete_history(0);
    cluster.simulation.finish_run();
}
