//! A daemon that is restored from a memory snapshot loses nothing silently, and starts again as a new incarnation.

use std::time::Duration;

use ordercast_core::DATAGRAM_KINDS;
use ordercast_core::status::Event;
use ordercast_sim::{
    Cluster, ConnectionIndex, Fault, Filter, HostIndex, LinkCapacity, LinkRule, Parameters, Simulation, Snapshot,
    Trigger,
};
use ordercast_wire::request::Service;

use crate::support::{BLOCKED, MILLISECOND, SECOND, build_parameters, build_ring_parameters, disable_followers};

const HOST_COUNT: usize = 5;
/// The connections that `build_simulation` opens. Both are members of `g0`.
const RESTORED_CLIENT: ConnectionIndex = 0;
const OTHER_CLIENT: ConnectionIndex = 1;
/// Before the cluster has noticed, after the suspension, and after the removal.
const DOWNTIMES: [Duration; 3] = [Duration::ZERO, SECOND, Duration::from_secs(12)];
/// Indexes into the three ring members, followed by the leaves.
const LEADER: usize = 0;
const MEMBER: usize = 2;
const LEAF: usize = 3;

fn select_host(cluster: &Cluster, role_index: usize) -> HostIndex {
    let ring = cluster.list_ring_members();
    let leaves = (0..HOST_COUNT).filter(|host| !ring.contains(host));
    ring.iter().copied().chain(leaves).nth(role_index).unwrap()
}

fn build_simulation(ring_size: usize, role_index: usize) -> (Simulation, HostIndex) {
    let mut parameters = build_ring_parameters(HOST_COUNT, ring_size);
    parameters.settings.commit_copies = ring_size.div_ceil(2);
    let mut simulation = Simulation::form_cluster(parameters);
    let [host, other_host] = [role_index, HOST_COUNT - 1].map(|index| select_host(&simulation.cluster, index));
    for (host, expected_index) in [(host, RESTORED_CLIENT), (other_host, OTHER_CLIENT)] {
        assert_eq!(simulation.cluster.connect_client(host, "client"), Ok(expected_index));
        simulation.cluster.join_group(expected_index, "g0");
    }
    simulation.run_for(2 * SECOND);
    (simulation, host)
}

fn take_snapshot(role_index: usize) -> (Simulation, Snapshot, HostIndex) {
    let (simulation, snapshot) = Simulation::take_snapshot(|| build_simulation(3, role_index));
    let host = select_host(&simulation.cluster, role_index);
    (simulation, snapshot, host)
}

fn send_messages(cluster: &mut Cluster, sender: ConnectionIndex, count: usize) {
    (0..count).for_each(|_| assert!(cluster.send_message(sender, Service::Agreed, &["g0"], 100)));
}

/// The history check finds a gap, a lost message and a repeated connection id.
fn expect_notice_and_new_incarnation(mut simulation: Simulation, host: HostIndex) {
    simulation.wait_until("the client has a notice", SECOND, |cluster| !cluster.is_open(RESTORED_CLIENT));
    simulation.wait_until_formed();
    let sender = simulation.cluster.connect_client(host, "client").unwrap();
    send_messages(&mut simulation.cluster, sender, 40);
    assert!(simulation.cluster.is_open(OTHER_CLIENT));
    simulation.finish_run();
}

#[test]
fn restored_daemon_that_has_lost_deliveries_gives_a_notice() {
    for role_index in [LEADER, MEMBER, LEAF] {
        for downtime in DOWNTIMES {
            let (mut simulation, snapshot, host) = take_snapshot(role_index);
            send_messages(&mut simulation.cluster, OTHER_CLIENT, 20);
            simulation.run_for(SECOND);
            simulation.restore_snapshot(snapshot, downtime);
            send_messages(&mut simulation.cluster, OTHER_CLIENT, 20);
            expect_notice_and_new_incarnation(simulation, host);
        }
    }
}

/// The restored daemon submits before it has heard from the cluster, and its records have the sizes of the lost ones.
#[test]
fn records_of_a_restored_daemon_do_not_continue_those_of_its_lost_past() {
    for role_index in [LEADER, MEMBER, LEAF] {
        for downtime in DOWNTIMES {
            let (mut simulation, snapshot, host) = take_snapshot(role_index);
            let lost_sender = simulation.cluster.connect_client(host, "absent").unwrap();
            send_messages(&mut simulation.cluster, lost_sender, 20);
            simulation.run_for(SECOND);
            simulation.restore_snapshot(snapshot, downtime);
            send_messages(&mut simulation.cluster, RESTORED_CLIENT, 40);
            expect_notice_and_new_incarnation(simulation, host);
        }
    }
}

/// The lost past has acknowledged nothing, and has sent as many records and bytes, so only the checksum differs.
#[test]
fn confirmation_of_a_lost_request_confirms_no_other_request() {
    for downtime in [Duration::ZERO, SECOND] {
        let (mut simulation, snapshot, host) = take_snapshot(LEAF);
        let rule = LinkRule::impair_inbound(&[host], Filter::All, BLOCKED);
        let loss = simulation.cluster.inject_fault(Fault::Links(vec![rule]));
        simulation.cluster.send_unrecorded_message(RESTORED_CLIENT, &[0; 100]);
        simulation.run_for(10 * MILLISECOND);
        simulation.restore_snapshot(snapshot, downtime);
        simulation.cluster.heal_fault(loss);
        assert!(simulation.cluster.send_message(RESTORED_CLIENT, Service::Agreed, &["unrecorded"], 100));
        let is_rollback = |event: &Event| *event == Event::StateRollback;
        assert_eq!(simulation.run_until_trigger(Trigger::Event(is_rollback), SECOND), Some([host; 2]));
        assert_eq!(simulation.cluster.count_unordered_requests(RESTORED_CLIENT), 1);
        expect_notice_and_new_incarnation(simulation, host);
    }
}

/// The upstream has only the first datagram of the lost past's record, and takes the others from the restored daemon.
#[test]
fn restored_daemon_does_not_complete_a_partial_record() {
    let (mut simulation, snapshot, host) = take_snapshot(LEAF);
    simulation.cluster.join_group(OTHER_CLIENT, "unrecorded");
    simulation.run_for(SECOND);
    let capacity = LinkCapacity { bytes_per_microsecond: 1, transmit_queue_bytes: 1 << 20 };
    let slow_link = simulation.cluster.inject_fault(Fault::SlowLink(vec![host], capacity));
    simulation.cluster.send_unrecorded_message(RESTORED_CLIENT, &[0; 3000]);
    simulation.run_for(2 * MILLISECOND);
    simulation.cluster.heal_fault(slow_link);
    simulation.restore_snapshot(snapshot, Duration::ZERO);
    assert!(simulation.cluster.send_message(RESTORED_CLIENT, Service::Agreed, &["unrecorded"], 3000));
    expect_notice_and_new_incarnation(simulation, host);
}

/// No other member can show this one a later hop.
#[test]
fn restored_ring_of_one_gives_a_notice_when_a_leaf_has_more_items() {
    let (mut simulation, snapshot) = Simulation::take_snapshot(|| build_simulation(1, LEADER));
    let host = select_host(&simulation.cluster, LEADER);
    send_messages(&mut simulation.cluster, OTHER_CLIENT, 20);
    simulation.run_for(SECOND);
    simulation.restore_snapshot(snapshot, SECOND);
    let is_rollback = |event: &Event| *event == Event::StateRollback;
    assert_eq!(simulation.run_until_trigger(Trigger::Event(is_rollback), 200 * MILLISECOND), Some([host; 2]));
    assert!(!simulation.cluster.is_open(RESTORED_CLIENT));
    simulation.run_for(12 * SECOND);
    simulation.finish_run();
}

/// No item and no record has been lost, but the member may have forgotten its votes.
#[test]
fn restored_ring_member_that_has_missed_its_own_token_visits_leaves_the_ring() {
    // After a pause, it reads the token and the decision that excludes it in one iteration.
    for (role_index, pause) in [(LEADER, Duration::ZERO), (MEMBER, Duration::ZERO), (MEMBER, SECOND)] {
        let (mut simulation, snapshot, host) = take_snapshot(role_index);
        simulation.run_for(SECOND);
        simulation.restore_snapshot(snapshot, Duration::ZERO);
        simulation.cluster.parameters.read_budget = usize::MAX;
        let fault = simulation.cluster.inject_fault(Fault::Pause(vec![host]));
        simulation.run_for(pause);
        simulation.cluster.heal_fault(fault);
        simulation.wait_until("the client has a notice", 50 * MILLISECOND, |cluster| !cluster.is_open(RESTORED_CLIENT));
        expect_notice_and_new_incarnation(simulation, host);
    }
}

/// The member reads its leaf's acknowledgement and a ballot in one iteration. It gets no token that shows a later hop.
#[test]
fn restored_ring_member_makes_no_promise_after_a_leaf_has_acknowledged_lost_items() {
    let (mut simulation, snapshot) = Simulation::take_snapshot(|| {
        let mut parameters = disable_followers(build_ring_parameters(HOST_COUNT, 3));
        parameters.settings.commit_copies = 2;
        let mut simulation = Simulation::form_cluster(parameters);
        simulation.run_for(SECOND);
        let cluster = &mut simulation.cluster;
        let leaf = select_host(cluster, LEAF);
        let host = cluster.get_upstream(leaf).unwrap();
        assert_eq!(
            [host, leaf].map(|host| cluster.connect_client(host, "client")),
            [RESTORED_CLIENT, OTHER_CLIENT].map(Ok)
        );
        cluster.join_group(OTHER_CLIENT, "g0");
        simulation.run_for(SECOND);
        (simulation, host)
    });
    let host = simulation.cluster.get_upstream(select_host(&simulation.cluster, LEAF)).unwrap();
    send_messages(&mut simulation.cluster, OTHER_CLIENT, 20);
    simulation.run_for(SECOND);
    let blocked_kinds = DATAGRAM_KINDS.iter().filter(|kind| !["StreamUp", "PreVote", "Prepare"].contains(kind));
    let rules = blocked_kinds.map(|kind| LinkRule::impair_inbound(&[host], Filter::Kind(kind), BLOCKED));
    let loss = simulation.cluster.inject_fault(Fault::Links(rules.collect()));
    simulation.run_for(MILLISECOND);
    simulation.restore_snapshot(snapshot, Duration::ZERO);
    simulation.cluster.parameters.read_budget = usize::MAX;
    let pause = simulation.cluster.inject_fault(Fault::Pause(vec![host]));
    // The datagram of this request has the leaf's acknowledgement.
    send_messages(&mut simulation.cluster, OTHER_CLIENT, 1);
    simulation.run_for(SECOND);
    [pause, loss].into_iter().for_each(|fault| simulation.cluster.heal_fault(fault));
    let promise = simulation.run_until_trigger(Trigger::Datagram("Promised"), 10 * MILLISECOND);
    assert_eq!(promise, None, "the restored member d{host} has voted with an outdated log");
    expect_notice_and_new_incarnation(simulation, host);
}

#[test]
fn restore_without_a_lost_past_is_a_pause() {
    for role_index in [LEADER, MEMBER, LEAF] {
        let (mut simulation, snapshot, _) = take_snapshot(role_index);
        simulation.restore_snapshot(snapshot, SECOND);
        [RESTORED_CLIENT, OTHER_CLIENT]
            .into_iter()
            .for_each(|sender| send_messages(&mut simulation.cluster, sender, 20));
        simulation.run_for(3 * SECOND);
        assert!(simulation.cluster.is_open(RESTORED_CLIENT));
        simulation.finish_run();
    }
}

#[derive(Default)]
struct RestoreSchedule {
    /// The daemon is restored 200 ms and this long after its restart.
    founding_time: Duration,
    /// Of the new generation, from the restore.
    pause: Duration,
    is_leaf_only: bool,
    /// Whether the old generation pauses until the restore, and so suspends nobody.
    is_old_ring_paused: bool,
}

fn run_restore_into_old_generation(schedule: RestoreSchedule) {
    let RestoreSchedule { founding_time, pause, is_leaf_only, is_old_ring_paused } = schedule;
    let (mut simulation, snapshot) = Simulation::take_snapshot(|| {
        let mut parameters = build_ring_parameters(HOST_COUNT, 3);
        parameters.settings.commit_copies = 2;
        let mut simulation = Simulation::form_cluster(parameters);
        simulation.run_for(2 * SECOND);
        let host = select_host(&simulation.cluster, 4);
        (simulation, host)
    });
    let ring = simulation.cluster.list_ring_members();
    let [other_leaf, host] = [3, 4].map(|index| select_host(&simulation.cluster, index));
    let (old_hosts, new_hosts) = (vec![ring[0], ring[1]], vec![ring[2], other_leaf]);
    let partition = simulation.cluster.inject_fault(Fault::Partition(old_hosts.clone()));
    let old_sender = simulation.cluster.connect_client(ring[0], "sender").unwrap();
    let old_pause = is_old_ring_paused.then(|| simulation.cluster.inject_fault(Fault::Pause(old_hosts)));
    simulation.cluster.get_config_mut(host).tuning.is_leaf_only = is_leaf_only;
    simulation.cluster.restart_daemons(&[ring[2], other_leaf, host]);
    simulation.run_for(founding_time);
    let senders = [old_sender, simulation.cluster.connect_client(other_leaf, "sender").unwrap()];
    let run_senders = |simulation: &mut Simulation, senders: &[ConnectionIndex], duration: Duration| {
        for _ in 0..duration.as_millis() / 5 {
            senders
                .iter()
                .for_each(|&sender| _ = simulation.cluster.send_message(sender, Service::Agreed, &["empty"], 10));
            simulation.run_for(5 * MILLISECOND);
        }
    };
    run_senders(&mut simulation, &senders[usize::from(is_old_ring_paused)..], 200 * MILLISECOND);
    let pause_fault = simulation.cluster.inject_fault(Fault::Pause(new_hosts.clone()));
    simulation.cluster.heal_fault(partition);
    simulation.cluster.inject_fault(Fault::Partition(new_hosts));
    simulation.restore_snapshot(snapshot, Duration::ZERO);
    old_pause.into_iter().for_each(|fault| simulation.cluster.heal_fault(fault));
    run_senders(&mut simulation, &senders[..1], pause);
    simulation.cluster.heal_fault(pause_fault);
    for _ in 0..10 {
        run_senders(&mut simulation, &senders, 200 * MILLISECOND);
    }
}

/// The other generation still has a lease on the daemon, so the one that resumes it must wait.
#[test]
fn daemon_restored_into_its_old_generation_does_not_count_for_both() {
    for pause_ms in [0, 200, 500] {
        let (founding_time, pause) = (4 * SECOND, pause_ms * MILLISECOND);
        run_restore_into_old_generation(RestoreSchedule { founding_time, pause, ..Default::default() });
    }
}

/// The old generation counts the daemon at once, so the new one must not count the echoes from before its wait has ended.
#[test]
fn daemon_restored_after_a_short_absence_does_not_count_for_both() {
    for (founding_ms, pause_ms) in [(500, 800), (500, 1000), (600, 800), (600, 1000)] {
        let (founding_time, pause) = (founding_ms * MILLISECOND, pause_ms * MILLISECOND);
        run_restore_into_old_generation(RestoreSchedule {
            founding_time,
            pause,
            is_leaf_only: true,
            ..Default::default()
        });
    }
}

#[test]
fn daemon_restored_during_a_pause_of_its_old_ring_does_not_count_for_both() {
    for pause_ms in [300, 500, 700] {
        let (founding_time, pause) = (2 * SECOND, pause_ms * MILLISECOND);
        run_restore_into_old_generation(RestoreSchedule {
            founding_time,
            pause,
            is_leaf_only: true,
            is_old_ring_paused: true,
        });
    }
}

/// Bug 862. The old generation cannot distinguish the restore from a pause of the daemon.
#[test]
#[should_panic(expected = "P10.1")]
fn restored_leaf_does_not_revive_a_replaced_generation() {
    let (mut simulation, snapshot, host) = take_snapshot(LEAF);
    let (ring, other_leaf) = (simulation.cluster.list_ring_members(), select_host(&simulation.cluster, 4));
    let partition = simulation.cluster.inject_fault(Fault::Partition(ring[..2].to_vec()));
    simulation.cluster.restart_daemons(&[ring[2], other_leaf, host]);
    simulation.run_for(SECOND);
    let new_sender = simulation.cluster.connect_client(other_leaf, "sender").unwrap();
    send_messages(&mut simulation.cluster, new_sender, 1);
    simulation
        .wait_until("the message is flushed", 2 * SECOND, |cluster| cluster.get_unconfirmed_count(new_sender) == 0);
    simulation.cluster.heal_fault(partition);
    simulation.cluster.inject_fault(Fault::Partition(vec![ring[2], other_leaf]));
    simulation.restore_snapshot(snapshot, Duration::ZERO);
    let old_sender = simulation.cluster.connect_client(ring[0], "sender").unwrap();
    send_messages(&mut simulation.cluster, old_sender, 1);
    simulation.run_for(3 * SECOND);
    let is_ordered =
        simulation.cluster.is_open(old_sender) && simulation.cluster.count_unordered_requests(old_sender) == 0;
    assert!(!is_ordered, "the replaced generation has ordered a request");
}

/// The restored member has forgotten an epoch, and is a majority of the previous one with the stale member, which is cut
/// off `partition_delay` after the snapshot.
fn assert_stale_member_gets_notice(seed: u64, partition_delay: Duration) {
    let (mut simulation, snapshot) = Simulation::take_snapshot(|| {
        let mut simulation = Simulation::form_cluster(Parameters { seed, ..build_ring_parameters(3, 3) });
        for host in [0, 1] {
            let client = simulation.cluster.connect_client(host, "client").unwrap();
            simulation.cluster.join_group(client, "g0");
        }
        simulation.run_for(2 * SECOND);
        (simulation, 2)
    });
    let (sender, stale_client) = (0, 1);
    simulation.run_for(partition_delay);
    let partition = simulation.cluster.inject_fault(Fault::Partition(vec![1]));
    simulation.run_for(500 * MILLISECOND);
    send_messages(&mut simulation.cluster, sender, 1);
    simulation.wait_until("the message is flushed", SECOND, |cluster| cluster.get_unconfirmed_count(sender) == 0);
    simulation.cluster.inject_fault(Fault::PowerLoss(vec![0]));
    simulation.restore_snapshot(snapshot, Duration::ZERO);
    simulation.cluster.heal_fault(partition);
    simulation.run_for(25 * SECOND);
    // No running daemon has the message.
    assert!(!simulation.cluster.is_open(stale_client), "stale_client has missed a message without a notice");
}

#[test]
fn restored_member_causes_no_gap_at_a_stale_member_that_has_seen_a_later_token() {
    (0..16).for_each(|seed| assert_stale_member_gets_notice(seed, (60 + 7 * seed as u32) * MILLISECOND));
}

/// Bug 111. No running daemon has seen anything that the restored member did after the snapshot.
#[test]
#[should_panic(expected = "missed a message without a notice")]
fn restored_member_causes_no_gap_at_a_member_that_was_cut_off_at_the_snapshot() {
    assert_stale_member_gets_notice(0, Duration::ZERO);
}

const WITNESS: usize = 2;

/// Returns a ring of two with one client on each member, and a snapshot of its witness.
fn take_witness_snapshot(seed: u64) -> (Simulation, Snapshot) {
    let (simulation, snapshot) = Simulation::take_snapshot(|| {
        let mut simulation = Simulation::new(Parameters { seed, ..build_parameters(3) });
        simulation.cluster.get_config_mut(WITNESS).tuning.is_leaf_only = true;
        simulation.start_cluster(3);
        for host in 0..WITNESS {
            let client = simulation.cluster.connect_client(host, "client").unwrap();
            simulation.cluster.join_group(client, "g0");
        }
        simulation.run_for(2 * SECOND + 7 * seed as u32 * MILLISECOND);
        (simulation, WITNESS)
    });
    assert_eq!(simulation.cluster.list_ring_members().len(), 2);
    (simulation, snapshot)
}

/// In a ring of two, one member reforms with the witness, flushes a message and loses power. The witness is then restored
/// from a snapshot that precedes the partition by `snapshot_age`, or else restarted, and reaches the other member.
fn assert_stale_member_of_two_gets_notice(seed: u64, snapshot_age: Option<Duration>) {
    let (mut simulation, snapshot) = take_witness_snapshot(seed);
    let (sender_host, stale_host) = (seed as usize % 2, 1 - seed as usize % 2);
    let (sender, stale_client) = (sender_host, stale_host);
    simulation.run_for(snapshot_age.unwrap_or(SECOND));
    let partition = simulation.cluster.inject_fault(Fault::Partition(vec![stale_host]));
    simulation.run_for(500 * MILLISECOND);
    send_messages(&mut simulation.cluster, sender, 1);
    simulation.wait_until("the message is flushed", 2 * SECOND, |cluster| cluster.get_unconfirmed_count(sender) == 0);
    assert!(simulation.cluster.is_open(sender) && simulation.cluster.is_open(stale_client));
    simulation.cluster.inject_fault(Fault::PowerLoss(vec![sender_host]));
    match snapshot_age {
        Some(_) => simulation.restore_snapshot(snapshot, Duration::ZERO),
        None => simulation.cluster.restart_daemons(&[WITNESS]),
    }
    simulation.cluster.heal_fault(partition);
    simulation.run_for(25 * SECOND);
    // No running daemon has the message.
    assert!(!simulation.cluster.is_open(stale_client), "stale_client has missed a message without a notice");
}

#[test]
fn restarted_witness_causes_no_gap_at_a_stale_member() {
    assert_stale_member_of_two_gets_notice(0, None);
}

#[test]
fn restored_witness_causes_no_gap_at_a_stale_member() {
    assert_stale_member_of_two_gets_notice(0, Some(SECOND));
    (0..16).for_each(|seed| assert_stale_member_of_two_gets_notice(seed, Some(80 * MILLISECOND)));
}

/// Bug 863. No running daemon has seen anything that the witness did after the snapshot.
#[test]
#[should_panic(expected = "missed a message without a notice")]
fn restored_witness_causes_no_gap_at_a_member_that_was_cut_off_at_the_snapshot() {
    assert_stale_member_of_two_gets_notice(0, Some(Duration::ZERO));
}

#[test]
fn witness_that_was_restored_beside_a_working_ring_votes_again() {
    for seed in 0..8 {
        let (mut simulation, snapshot) = take_witness_snapshot(seed);
        simulation.run_for(SECOND);
        simulation.restore_snapshot(snapshot, Duration::ZERO);
        simulation.run_for(300 * MILLISECOND);
        let survivor = seed as usize % 2;
        simulation.cluster.inject_fault(Fault::PowerLoss(vec![1 - survivor]));
        send_messages(&mut simulation.cluster, survivor, 1);
        simulation.run_for(3 * SECOND);
        assert!(simulation.cluster.is_open(survivor), "seed {seed}");
        assert_eq!(simulation.cluster.get_unconfirmed_count(survivor), 0, "seed {seed}");
    }
}
