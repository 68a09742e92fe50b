//! When a replay may report a gap, or start after the oldest stored message.

use ordercast_sim::HostSet;

use super::*;

/// Affects the history's datagrams to `hosts`.
fn build_inbound_fault(hosts: &[HostIndex], impairment: Impairment) -> Fault {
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

/// Bug 4100. The former holders answer at once after their pause, but lack their last messages until the backfill.
#[test]
fn search_waits_for_the_backfill_of_former_holders() {
    let mut cluster = HistoryCluster::start_default(build_follower_parameters());
    let (followers, members) = (cluster.list_hosts(Role::Replica), cluster.list_hosts(Role::RingMember));
    let leaf = cluster.list_hosts(Role::Leaf)[0];
    let rule = LinkRule::impair_inbound(&followers, Filter::Kind("History"), Impairment::Loss(1.0));
    let rule = LinkRule { sources: HostSet::Only(members), ..rule };
    let loss = cluster.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    suspend_followers(&mut cluster, Fault::Pause, 600 * MILLISECOND);
    let replay = cluster.start_replay(leaf, None, ALL_GROUPS);
    cluster.simulation.run_for(300 * MILLISECOND);
    cluster.simulation.cluster.heal_fault(loss);
    let result = cluster.wait_for_results(&[replay])[0];
    assert!(result.gap.is_none() && result.start_position <= cluster.cursor, "{result:?}");
    cluster.simulation.finish_run();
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
