//! Ring members whose outbound link is slower than the others', under a load that fills it.

use std::time::Duration;

use ordercast_core::Time;
use ordercast_core::status::Event;
use ordercast_sim::{Fault, FaultId, HostIndex, LinkCapacity, WorkloadParameters};

use crate::support::{LoadedCluster, MILLISECOND, SECOND, build_parameters};

/// A ring of 9 with 8 leaves on each member.
const HOST_COUNT: usize = 81;
/// 2,000 Mbit/s.
const FAST_LINK: LinkCapacity = LinkCapacity { bytes_per_microsecond: 250, transmit_queue_bytes: 4 << 20 };
/// 950 Mbit/s, with a queue of 70 ms.
const SLOW_LINK: LinkCapacity = LinkCapacity { bytes_per_microsecond: 119, transmit_queue_bytes: 8 << 20 };
/// 950 Mbit/s, with a queue of 26 ms.
const SLOW_SHALLOW_LINK: LinkCapacity = LinkCapacity { transmit_queue_bytes: 3 << 20, ..SLOW_LINK };

/// Sends per second that [`FAST_LINK`] carries with 8 leaves, but [`SLOW_LINK`] does not.
const SEND_RATE: u32 = 14_000;

/// What happened during one interval of a run.
#[derive(Debug)]
struct Interval {
    refused_count: u64,
    /// How many leaves end the interval with another upstream than they began it with.
    moved_count: usize,
    /// For each member of the initial ring, at the end of the interval.
    leaf_counts: Vec<usize>,
}

impl LoadedCluster {
    /// Starts [`SEND_RATE`] sends of 4,000 bytes per second, on links of [`FAST_LINK`]. A message reaches about 15 leaves.
    fn start_on_fast_links() -> Self {
        let mut loaded = Self::start_with_groups(12);
        loaded.set_send_rate(SEND_RATE);
        assert_eq!(loaded.run_interval(SECOND).refused_count, 0, "links of FAST_LINK must carry SEND_RATE");
        loaded
    }

    /// Starts 100 sends per second. Each client joins up to two of `group_count` groups.
    fn start_with_groups(group_count: usize) -> Self {
        let mut parameters = build_parameters(HOST_COUNT);
        parameters.settings.max_datagram_bytes = 8900;
        (parameters.network.delay, parameters.network.jitter) = (MILLISECOND / 2, MILLISECOND / 2);
        parameters.network.bytes_per_microsecond = FAST_LINK.bytes_per_microsecond;
        parameters.network.transmit_queue_bytes = FAST_LINK.transmit_queue_bytes;
        let workload = WorkloadParameters {
            group_count,
            join_or_leave_probability: 0.0,
            extra_destination_probability: 0.0,
            min_payload_bytes: 4000,
            max_payload_bytes: 4000,
            mean_interval: 10 * MILLISECOND,
            ..WorkloadParameters::new(HOST_COUNT)
        };
        Self::start_workload(parameters, workload)
    }

    fn set_send_rate(&mut self, send_rate: u32) {
        self.simulation.get_workload_mut().mean_interval = SECOND / send_rate;
    }

    /// Gives `capacity` to the members at `indexes` of the ring.
    fn slow_down_members(&mut self, indexes: &[usize], capacity: LinkCapacity) -> FaultId {
        let hosts = indexes.iter().map(|&index| self.ring[index]).collect();
        self.simulation.cluster.inject_fault(Fault::SlowLink(hosts, capacity))
    }

    fn list_upstreams(&self) -> Vec<Option<HostIndex>> {
        self.leaves.iter().map(|&leaf| self.simulation.cluster.get_upstream(leaf)).collect()
    }

    /// Runs for `duration`, and prints the rates of that interval.
    fn run_interval(&mut self, duration: Duration) -> Interval {
        let take_sample = |loaded: &Self| {
            let cluster = &loaded.simulation.cluster;
            let usages = Vec::from_iter(loaded.ring.iter().map(|&member| cluster.get_link_usage(member)));
            (cluster.get_send_counts(), usages, loaded.list_upstreams())
        };
        let (start_counts, start_usages, start_upstreams) = take_sample(self);
        self.simulation.run_for(duration);
        let (counts, usages, upstreams) = take_sample(self);

        let count_leaves = |&member| upstreams.iter().filter(|&&upstream| upstream == Some(member)).count();
        let interval = Interval {
            refused_count: counts.refused - start_counts.refused,
            moved_count: start_upstreams.iter().zip(&upstreams).filter(|(before, after)| before != after).count(),
            leaf_counts: self.ring.iter().map(count_leaves).collect(),
        };
        let to_mbit_per_second = |byte_count: u64| byte_count * 8 / duration.as_micros() as u64;
        let usages = start_usages.iter().zip(&usages);
        let sent = usages.clone().map(|(start, end)| to_mbit_per_second(end.sent_bytes - start.sent_bytes));
        let dropped = usages.map(|(start, end)| end.dropped_bytes - start.dropped_bytes).sum();
        println!(
            "{:?}: {:.0} accepted/s, Mbit/s sent {:?} and dropped {}, {interval:?}",
            self.simulation.cluster.get_time(),
            (counts.accepted - start_counts.accepted) as f64 / duration.as_secs_f64(),
            Vec::from_iter(sent),
            to_mbit_per_second(dropped),
        );
        interval
    }

    /// Runs until a whole second has no refusal and no move, and returns that second.
    fn wait_until_relieved(&mut self) -> Interval {
        // The send buffers absorb the first second.
        self.run_interval(SECOND);
        let mut intervals = (0..6).map(|_| self.run_interval(SECOND));
        intervals.find(|each| (each.refused_count, each.moved_count) == (0, 0)).expect("7 s suffice for the moves")
    }

    fn count_share_changes(&self) -> usize {
        let events = self.simulation.cluster.events.iter();
        events.filter(|reported| matches!(reported.event, Event::LeafShareChange { .. })).count()
    }

    /// Checks the history, and that the ring has not changed and no daemon was suspended.
    fn finish_without_blame(mut self) {
        self.set_send_rate(100);
        let outcome = self.finish_run();
        outcome.assert_max_reformations(0);
        outcome.assert_only_affected(&[]);
    }
}

fn assert_slow_members_are_relieved(indexes: &[usize], capacity: LinkCapacity) {
    let mut loaded = LoadedCluster::start_on_fast_links();
    loaded.slow_down_members(indexes, capacity);
    let Interval { leaf_counts, .. } = loaded.wait_until_relieved();
    for (index, &leaf_count) in leaf_counts.iter().enumerate() {
        let expected_counts = if indexes.contains(&index) { 2..8 } else { 8..11 };
        assert!(expected_counts.contains(&leaf_count), "member {index} of {leaf_counts:?}");
    }
    loaded.finish_without_blame();
}

#[test]
fn slow_member_is_relieved() {
    assert_slow_members_are_relieved(&[4], SLOW_LINK);
}

#[test]
fn slow_leader_is_relieved() {
    assert_slow_members_are_relieved(&[0], SLOW_LINK);
}

#[test]
fn two_slow_members_are_relieved() {
    assert_slow_members_are_relieved(&[2, 6], SLOW_LINK);
}

#[test]
fn slow_member_with_a_shallow_queue_is_relieved() {
    assert_slow_members_are_relieved(&[3], SLOW_SHALLOW_LINK);
}

#[test]
fn overload_of_equal_links_moves_no_leaf() {
    // Every leaf receives every message, so each member sends 290 bytes per microsecond for 8,000 sends per second.
    let mut loaded = LoadedCluster::start_with_groups(1);
    loaded.set_send_rate(12_000);
    assert!(loaded.run_interval(3 * SECOND).refused_count > 0, "the load must exceed FAST_LINK");
    assert_eq!(loaded.count_share_changes(), 0);
    loaded.finish_without_blame();
}

#[test]
fn pause_of_a_member_or_a_leaf_changes_no_share() {
    let mut loaded = LoadedCluster::start_on_fast_links();
    let (member, leaf) = (loaded.ring[4], loaded.leaves[0]);
    for (host, duration) in [(member, 70 * MILLISECOND), (leaf, 500 * MILLISECOND), (member, 500 * MILLISECOND)] {
        loaded.run_fault(Fault::Pause(vec![host]), duration);
        loaded.run_interval(1500 * MILLISECOND);
        assert_eq!(loaded.count_share_changes(), 0, "after a pause of d{host} for {duration:?}");
    }
    loaded.set_send_rate(100);
    loaded.finish_run().assert_only_affected(&[member, leaf]);
}

#[test]
fn leaves_return_one_by_one_when_the_link_recovers() {
    let mut loaded = LoadedCluster::start_on_fast_links();
    let slow_link = loaded.slow_down_members(&[4], SLOW_LINK);
    loaded.wait_until_relieved();
    loaded.simulation.cluster.heal_fault(slow_link);
    loaded.set_send_rate(100);
    // The share rises by an eighth every 10 s. Many leaves at once would overload a link that is still slow.
    let intervals = Vec::from_iter((0..15).map(|_| loaded.run_interval(5 * SECOND)));
    assert!(intervals.iter().all(|interval| interval.moved_count <= 1), "{intervals:?}");
    assert_eq!(intervals[14].leaf_counts, [8; 9]);
    loaded.finish_without_blame();
}

#[test]
#[ignore = "a minute under load takes about two minutes to simulate"]
fn link_that_stays_slow_causes_few_moves_and_no_further_refusal() {
    let mut loaded = LoadedCluster::start_on_fast_links();
    loaded.slow_down_members(&[4], SLOW_LINK);
    loaded.wait_until_relieved();
    let intervals = Vec::from_iter((0..60).map(|_| loaded.run_interval(SECOND)));
    assert_eq!(intervals.iter().map(|interval| interval.refused_count).sum::<u64>(), 0);
    // Every 10 s one leaf may return, and move away again.
    assert!(intervals.iter().map(|interval| interval.moved_count).sum::<usize>() <= 12, "{intervals:?}");
    loaded.finish_without_blame();
}

#[test]
fn quorum_that_depends_on_moved_leaves_waits_for_their_lease() {
    let mut loaded = LoadedCluster::start_on_fast_links();
    let upstreams = loaded.list_upstreams();
    loaded.slow_down_members(&[4], SLOW_LINK);
    while loaded.list_upstreams() == upstreams {
        assert!(loaded.simulation.cluster.get_time() < Time(0) + 5 * SECOND, "no leaf has moved");
        loaded.simulation.run_for(MILLISECOND);
    }
    let moved_at = loaded.simulation.cluster.get_time();
    loaded.set_send_rate(100);
    loaded.simulation.cluster.heal_all_faults();
    // The 41 hosts that remain are a majority only with the moved leaves.
    let other_leaves = loaded.leaves.iter().zip(upstreams).filter(|(_, upstream)| *upstream != Some(loaded.ring[4]));
    let crashed_leaves = other_leaves.map(|(&leaf, _)| leaf).take(HOST_COUNT / 2).collect();
    loaded.simulation.cluster.inject_fault(Fault::Crash(crashed_leaves));
    let member = loaded.ring[0];
    loaded.simulation.wait_until("the crashed leaves are suspended", SECOND, |cluster| {
        cluster.get_status(member).active_daemon_count == HOST_COUNT / 2 + 1
    });
    loaded.simulation.run_for(50 * MILLISECOND);
    let cluster = &mut loaded.simulation.cluster;
    let sender = cluster.connect_client(member, "sender").unwrap();
    cluster.leave_group(sender, "empty");
    loaded
        .simulation
        .wait_until("the request is ordered", 2 * SECOND, |cluster| cluster.get_unconfirmed_count(sender) == 0);
    let wait = loaded.simulation.cluster.get_time() - moved_at;
    assert!((1200 * MILLISECOND..1600 * MILLISECOND).contains(&wait), "a request was ordered {wait:?} after the move");
    loaded.finish_run();
}
