//! A replica whose sequencer differs from the majority stops, the daemons that it served get notices, and no other does.

use std::collections::BTreeSet;
use std::time::Duration;

use ordercast_core::Corruption;
use ordercast_core::status::{Event, Role};
use ordercast_sim::{Fault, Filter, HostIndex, Impairment, LinkRule, Simulation, Trigger, get_host_name};
use ordercast_wire::request::Service;

use crate::support::{BLOCKED, MILLISECOND, SECOND, build_ring_parameters};

#[derive(Clone, Copy, Debug)]
enum Target {
    Leader,
    Member,
    /// A follower that feeds another.
    Relay,
    /// A follower that a relay feeds.
    Follower,
}

/// Each host has one connection, whose index is that of the host, in the group `g0`.
struct Setup {
    simulation: Simulation,
    replica: HostIndex,
    leaves: Vec<HostIndex>,
    /// A ring member other than `replica`.
    sender: HostIndex,
}

impl Setup {
    /// With 19 replicas, 3 members feed 12 followers, of which 4 feed the others.
    fn start_cluster(target: Target, replica_count: usize, seed: u64) -> Self {
        let host_count = 2 * replica_count + 3;
        let mut parameters = build_ring_parameters(host_count, 3);
        (parameters.seed, parameters.settings.commit_copies) = (seed, 2);
        parameters.tuning.replica_count = Some(replica_count);
        let mut simulation = Simulation::form_cluster(parameters);
        simulation.wait_until("every replica follows the log", 10 * SECOND, |cluster| {
            cluster.iterate_nodes().filter(|node| node.get_role() != Role::Leaf).count() == replica_count
        });
        for host in 0..host_count {
            assert_eq!(simulation.cluster.connect_client(host, "client"), Ok(host));
            simulation.cluster.join_group(host, "g0");
        }
        simulation.run_for(2 * SECOND);
        let ring = simulation.cluster.list_ring_members();
        let mut find_relayed_feed = || {
            let feeds = std::iter::from_fn(|| simulation.run_until_trigger(Trigger::Datagram("FeedDown"), SECOND));
            feeds.take(1000).find(|[feeder, _]| !ring.contains(feeder)).expect("a follower feeds another")
        };
        let replica = match target {
            Target::Leader => ring[0],
            Target::Member => ring[2],
            Target::Relay => find_relayed_feed()[0],
            Target::Follower => find_relayed_feed()[1],
        };
        let cluster = &simulation.cluster;
        let leaves = Vec::from_iter((0..host_count).filter(|&host| cluster.get_upstream(host) == Some(replica)));
        Self { simulation, replica, leaves, sender: ring[1] }
    }

    fn corrupt_sequencer(&mut self, corruption: Corruption) {
        self.simulation.cluster.corrupt_sequencer(self.replica, &self.leaves, &corruption);
    }

    /// Makes the replica omit every message for one daemon that it serves.
    fn lose_memberships(&mut self) {
        let host = self.leaves.first().copied().unwrap_or(self.replica);
        self.corrupt_sequencer(Corruption::LostMemberships(get_host_name(host)));
    }

    fn send_messages(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / 5 {
            assert!(self.simulation.cluster.send_message(self.sender, Service::Agreed, &["g0"], 200));
            self.simulation.run_for(5 * MILLISECOND);
        }
    }

    #[track_caller]
    fn assert_notices(&self) {
        let cluster = &self.simulation.cluster;
        let disconnected =
            BTreeSet::from_iter((0..cluster.parameters.host_count).filter(|&host| !cluster.is_open(host)));
        assert_eq!(disconnected, BTreeSet::from_iter(self.leaves.iter().copied().chain([self.replica])));
    }

    /// The history check requires that every other client has received every message.
    fn finish_run(mut self) {
        self.send_messages(SECOND);
        self.assert_notices();
        self.simulation.finish_run();
    }
}

fn detect_omitted_messages(target: Target, replica_count: usize, has_leaves: bool) {
    for seed in 0..3 {
        let mut setup = Setup::start_cluster(target, replica_count, seed);
        assert_eq!(!setup.leaves.is_empty(), has_leaves);
        setup.lose_memberships();
        setup.send_messages(150 * MILLISECOND);
        setup.assert_notices();
        setup.finish_run();
    }
}

#[test]
fn diverged_leader_stops_with_its_leaves() {
    detect_omitted_messages(Target::Leader, 3, true);
    detect_omitted_messages(Target::Leader, 19, false);
}

#[test]
fn diverged_member_stops_with_its_leaves() {
    detect_omitted_messages(Target::Member, 3, true);
    detect_omitted_messages(Target::Member, 19, false);
}

#[test]
fn diverged_relay_stops_with_its_leaves_but_not_its_followers() {
    detect_omitted_messages(Target::Relay, 19, true);
}

#[test]
fn diverged_follower_stops_with_its_leaves() {
    detect_omitted_messages(Target::Follower, 19, true);
}

#[test]
fn divergence_that_changes_no_item_is_detected() {
    for (target, replica_count) in [(Target::Leader, 3), (Target::Relay, 19)] {
        let mut setup = Setup::start_cluster(target, replica_count, 0);
        setup.corrupt_sequencer(Corruption::SkippedAttachment);
        // The cluster is idle, so only the corrupted replica has a reason for a checkpoint.
        setup.simulation.run_for(SECOND / 2);
        setup.assert_notices();
        setup.finish_run();
    }
}

/// Bug 2360. The majority removes the first replica, which takes positions. The second has the same digest as the first,
/// so it removes nobody, while its own report is still on its way.
#[test]
fn replica_delivers_nothing_while_it_waits_for_its_own_report() {
    let mut setup = Setup::start_cluster(Target::Follower, 19, 0);
    let cluster = &mut setup.simulation.cluster;
    let (ring, feeders) = (cluster.list_ring_members(), cluster.list_feeders());
    let is_second = |&(host, feeder): &(&HostIndex, &HostIndex)| {
        ring.contains(feeder) && !feeders.values().any(|each| each == host)
    };
    let (&second_replica, _) = feeders.iter().find(is_second).expect("a member feeds a follower that relays nothing");
    let is_served = |&host: &HostIndex| cluster.get_upstream(host) == Some(second_replica);
    let second_leaves = Vec::from_iter((0..cluster.parameters.host_count).filter(is_served));
    let delay = Impairment::Delay { probability: 1.0, min: 40 * MILLISECOND, max: 40 * MILLISECOND };
    cluster.inject_fault(Fault::Noise(vec![LinkRule::impair_outbound(
        &[second_replica],
        Filter::Kind("FeedUp"),
        delay,
    )]));
    cluster.corrupt_sequencer(second_replica, &second_leaves, &Corruption::SkippedAttachment);
    setup.corrupt_sequencer(Corruption::SkippedAttachment);
    setup.leaves.extend([second_replica].into_iter().chain(second_leaves));
    setup.finish_run();
}

/// The clients of the replica's daemons receive wrong positions, which the history check would report.
#[test]
fn replica_with_other_positions_affects_only_its_leaves() {
    for (target, replica_count) in [(Target::Leader, 3), (Target::Member, 3), (Target::Relay, 19)] {
        let mut setup = Setup::start_cluster(target, replica_count, 0);
        setup.corrupt_sequencer(Corruption::SkippedPosition);
        setup.send_messages(SECOND);
        setup.simulation.wait_until_formed();
        setup.assert_notices();
        assert_eq!(setup.simulation.cluster.get_unconfirmed_count(setup.sender), 0);
    }
}

#[test]
fn replica_stops_by_itself_and_its_leaf_is_removed_although_both_miss_the_announcements() {
    for (target, replica_count) in [(Target::Leader, 3), (Target::Follower, 19)] {
        let mut setup = Setup::start_cluster(target, replica_count, 0);
        let rule = LinkRule::impair_all(Filter::Kind("Removed"), BLOCKED);
        let loss = setup.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
        setup.lose_memberships();
        setup.send_messages(SECOND);
        let events = setup.simulation.cluster.events.iter().filter(|each| each.event == Event::StateDivergence);
        assert_eq!(Vec::from_iter(events.map(|each| each.host)), [setup.replica]);
        setup.simulation.cluster.heal_fault(loss);
        setup.finish_run();
    }
}

/// The replica acknowledges the messages that it omits, and fails before a checkpoint reveals that.
fn crash_diverged_replica(target: Target, replica_count: usize, crash_delay: Duration) -> Setup {
    let mut setup = Setup::start_cluster(target, replica_count, 0);
    setup.lose_memberships();
    setup.send_messages(crash_delay);
    setup.simulation.cluster.inject_fault(Fault::PowerLoss(vec![setup.replica]));
    // The replica's other leaves have missed nothing, and stay connected.
    setup.leaves.truncate(1);
    setup.send_messages(SECOND);
    setup
}

#[test]
fn leaf_of_a_diverged_replica_that_crashes_gets_a_notice() {
    for (target, replica_count) in [(Target::Leader, 3), (Target::Member, 3), (Target::Follower, 19)] {
        let setup = crash_diverged_replica(target, replica_count, 40 * MILLISECOND);
        setup.assert_notices();
        let events = setup.simulation.cluster.events.iter().filter(|each| each.event == Event::UpstreamDivergence);
        assert_eq!(Vec::from_iter(events.map(|each| each.host)), setup.leaves, "target = {target:?}");
    }
    crash_diverged_replica(Target::Follower, 19, 30 * MILLISECOND).assert_notices();
}

/// The messages that were ordered between the crash and the move precede the sum of positions.
#[test]
#[should_panic(expected = "did not receive, although it was eligible")]
fn notice_precedes_every_message_after_the_gap() {
    crash_diverged_replica(Target::Follower, 19, 30 * MILLISECOND).finish_run();
}

/// Bug 116: a daemon delivers its upstream's items before a checkpoint has compared them.
#[test]
#[should_panic(expected = "but it was also delivered at position")]
fn diverged_replica_delivers_no_wrong_position_before_its_notice() {
    let mut setup = Setup::start_cluster(Target::Member, 3, 0);
    setup.corrupt_sequencer(Corruption::SkippedPosition);
    setup.finish_run();
}

#[test]
fn leaf_that_got_a_wrong_view_from_a_replica_that_crashes_gets_a_notice() {
    let mut setup = Setup::start_cluster(Target::Follower, 19, 0);
    setup.simulation.cluster.join_group(setup.sender, "g1");
    setup.simulation.run_for(SECOND);
    setup.corrupt_sequencer(Corruption::ChangedMemberName("g1".into()));
    // Only the member list of this leaf has the wrong name.
    setup.leaves.truncate(1);
    setup.simulation.cluster.join_group(setup.leaves[0], "g1");
    setup.simulation.run_for(40 * MILLISECOND);
    setup.simulation.cluster.inject_fault(Fault::PowerLoss(vec![setup.replica]));
    setup.simulation.run_for(SECOND);
    setup.assert_notices();
}

/// Stops a member of a ring of three, whose replacement is a copy of the leader, and corrupts the leader after `delay`.
/// No message needs the lost membership before the copy.
fn copy_diverged_leader(build_corruption: fn(String) -> Corruption, delay: Duration) -> Setup {
    let mut setup = Setup::start_cluster(Target::Leader, 3, 0);
    let healthy_member = setup.simulation.cluster.list_ring_members()[2];
    setup.simulation.cluster.inject_fault(Fault::Stop(vec![setup.sender]));
    setup.simulation.run_for(delay);
    setup.corrupt_sequencer(build_corruption(get_host_name(setup.leaves[0])));
    setup.simulation.run_for(3 * SECOND);
    setup.sender = healthy_member;
    setup
}

#[test]
fn leader_with_a_corrupt_group_stops_before_it_is_copied() {
    let mut setup = copy_diverged_leader(Corruption::LostMemberships, Duration::ZERO);
    setup.send_messages(SECOND);
    assert!(!setup.simulation.cluster.is_open(setup.leaves[0]), "the misled leaf's client is connected");
    assert!(setup.simulation.cluster.is_open(setup.sender));
    setup.simulation.finish_run();
}

/// The copy starts about 300 ms after the stop. With the longer delays, it is promoted before the next checkpoint, and
/// nothing shows which of the two older members has diverged.
#[test]
fn copy_of_a_diverged_leader_does_not_outvote_a_healthy_member() {
    for delay_ms in [0, 280, 300, 320] {
        let mut setup = copy_diverged_leader(Corruption::SpuriousLeaves, delay_ms * MILLISECOND);
        setup.simulation.run_for(15 * SECOND);
        assert!(!setup.simulation.cluster.is_open(setup.leaves[0]), "the misled leaf's client is connected");
        setup.simulation.cluster.heal_all_faults();
        setup.simulation.wait_until_formed();
    }
}

fn assert_healthy_member_keeps_its_client(delay: Duration) {
    let mut setup = copy_diverged_leader(Corruption::SpuriousLeaves, delay);
    setup.simulation.run_for(15 * SECOND);
    assert!(setup.simulation.cluster.is_open(setup.sender), "the healthy member's client has a notice");
}

#[test]
fn copy_of_a_leader_that_diverges_after_0_ms_disconnects_no_client_of_a_healthy_member() {
    assert_healthy_member_keeps_its_client(Duration::ZERO);
}

/// Bug 116. If nothing shows which member has diverged, both stop.
#[test]
#[should_panic(expected = "the healthy member's client has a notice")]
fn copy_of_a_leader_that_diverges_after_280_ms_disconnects_no_client_of_a_healthy_member() {
    assert_healthy_member_keeps_its_client(280 * MILLISECOND);
}

/// Bug 116.
#[test]
#[should_panic(expected = "the healthy member's client has a notice")]
fn copy_of_a_leader_that_diverges_after_300_ms_disconnects_no_client_of_a_healthy_member() {
    assert_healthy_member_keeps_its_client(300 * MILLISECOND);
}

/// Bug 116.
#[test]
#[should_panic(expected = "the healthy member's client has a notice")]
fn copy_of_a_leader_that_diverges_after_320_ms_disconnects_no_client_of_a_healthy_member() {
    assert_healthy_member_keeps_its_client(320 * MILLISECOND);
}
