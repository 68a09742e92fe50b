//! Ring members whose outbound link is slower than the others', under a load that fills it.

use std::time::Duration;

use ordercast_core::Time;
use ordercast_core::status::Role;
use ordercast_sim::{
    Cluster, ConnectionIndex, Fault, FaultId, Filter, HostIndex, Impairment, LinkCapacity, LinkRule, NetworkParameters,
    Parameters, Trigger, WorkloadParameters,
};
use ordercast_wire::request::Service;

use crate::support::{
    LoadedCluster, MILLISECOND, Outcome, SECOND, build_member_loss, build_parameters, build_uniform_loss,
    disable_followers,
};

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
    /// At the transmit queues of all members, relative to the bytes that they sent.
    dropped_permille: u64,
    /// How many leaves end the interval with another upstream than they began it with.
    moved_count: usize,
}

fn build_fast_parameters(host_count: usize) -> Parameters {
    let mut parameters = build_parameters(host_count);
    parameters.settings.max_datagram_bytes = 8900;
    (parameters.network.delay, parameters.network.jitter) = (MILLISECOND / 2, MILLISECOND / 2);
    parameters.network.bytes_per_microsecond = FAST_LINK.bytes_per_microsecond;
    parameters.network.transmit_queue_bytes = FAST_LINK.transmit_queue_bytes;
    parameters
}

impl LoadedCluster {
    /// Starts [`SEND_RATE`] sends of 4,000 bytes per second, on links of [`FAST_LINK`]. A message reaches about 15 leaves.
    fn start_on_fast_links() -> Self {
        let mut loaded = Self::start_with_groups(disable_followers(build_fast_parameters(HOST_COUNT)), 12);
        loaded.set_send_rate(SEND_RATE);
        assert_eq!(loaded.run_interval(SECOND).refused_count, 0, "links of FAST_LINK must carry SEND_RATE");
        loaded
    }

    /// Starts 3,000 sends per second, on a ring of 5 with 8 followers and 14 leaves. Returns it with each host's
    /// transmit rate in bytes per microsecond.
    fn start_with_followers() -> (Self, Vec<u64>) {
        Self::start_in_failure_domains(0)
    }

    fn start_in_failure_domains(failure_domain_count: usize) -> (Self, Vec<u64>) {
        let mut parameters = Parameters { failure_domain_count, ..build_fast_parameters(27) };
        (parameters.settings.ring_size, parameters.settings.commit_copies) = (5, 3);
        parameters.tuning.replica_count = Some(13);
        let mut loaded = Self::start_with_groups(parameters, 2);
        loaded.simulation.wait_until_replicated(13);
        loaded.set_send_rate(3000);
        let list_sent_bytes = |loaded: &Self| {
            Vec::from_iter((0..27).map(|host| loaded.simulation.cluster.get_link_usage(host).sent_bytes))
        };
        let start_bytes = list_sent_bytes(&loaded);
        assert_eq!(loaded.run_interval(SECOND).refused_count, 0, "links of FAST_LINK must carry the load");
        let rates = list_sent_bytes(&loaded).into_iter().zip(start_bytes).map(|(end, start)| (end - start) / 1_000_000);
        (loaded, rates.collect())
    }

    /// Starts 100 sends per second. Each client joins up to two of `group_count` groups.
    fn start_with_groups(parameters: Parameters, group_count: usize) -> Self {
        let workload = WorkloadParameters {
            group_count,
            join_or_leave_probability: 0.0,
            extra_destination_probability: 0.0,
            min_payload_bytes: 4000,
            max_payload_bytes: 4000,
            mean_interval: 10 * MILLISECOND,
            ..WorkloadParameters::new(parameters.host_count)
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

    /// Whether a daemon's unordered requests show an overload, which causes refusals only after seconds.
    fn has_send_backlog(&self) -> bool {
        self.simulation.cluster.iterate_nodes().any(|node| node.get_counters().send_buffer_bytes > 256 << 10)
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

        let usages = start_usages.iter().zip(&usages);
        let sent_bytes = usages.clone().map(|(start, end)| end.sent_bytes - start.sent_bytes);
        let dropped_bytes: u64 = usages.map(|(start, end)| end.dropped_bytes - start.dropped_bytes).sum();
        let interval = Interval {
            dropped_permille: 1000 * dropped_bytes / sent_bytes.clone().sum::<u64>(),
            refused_count: counts.refused - start_counts.refused,
            moved_count: start_upstreams.iter().zip(&upstreams).filter(|(before, after)| before != after).count(),
        };
        println!(
            "{:?}: {:.0} accepted/s, Mbit/s sent {:?}, {interval:?}",
            self.simulation.cluster.get_time(),
            (counts.accepted - start_counts.accepted) as f64 / duration.as_secs_f64(),
            Vec::from_iter(sent_bytes.map(|byte_count| byte_count * 8 / duration.as_micros() as u64)),
        );
        interval
    }

    /// Runs until a whole second has no refusal and no move, and leaves no backlog.
    fn wait_until_relieved(&mut self) {
        // The send buffers absorb the first second.
        self.run_interval(SECOND);
        let is_relieved = (0..6).any(|_| {
            let interval = self.run_interval(SECOND);
            (interval.refused_count, interval.moved_count) == (0, 0) && !self.has_send_backlog()
        });
        assert!(is_relieved, "7 s suffice for the moves");
    }

    /// Checks the history, and that the ring has not changed and no daemon was suspended.
    fn finish_without_blame(self) {
        self.finish_with_demotions(&[]);
    }

    /// The same, except for the replacement of `slow_members`.
    fn finish_with_demotions(mut self, slow_members: &[HostIndex]) {
        self.set_send_rate(100);
        let outcome = self.finish_run();
        outcome.assert_max_reformations(2 * slow_members.len());
        outcome.assert_only_affected(slow_members);
        outcome.assert_no_disconnect();
        assert_eq!(outcome.count_suspensions(), 0);
    }
}

/// Returns the slow members, once a complete ring without them carries the load.
fn relieve_slow_members(loaded: &mut LoadedCluster, indexes: &[usize], capacity: LinkCapacity) -> Vec<HostIndex> {
    loaded.slow_down_members(indexes, capacity);
    loaded.wait_until_relieved();
    let slow_members = Vec::from_iter(indexes.iter().map(|&index| loaded.ring[index]));
    let ring = loaded.simulation.cluster.list_ring_members();
    assert!(ring.len() == 9 && slow_members.iter().all(|host| !ring.contains(host)), "{slow_members:?} of {ring:?}");
    slow_members
}

fn assert_slow_members_are_relieved(indexes: &[usize], capacity: LinkCapacity) {
    let mut loaded = LoadedCluster::start_on_fast_links();
    let slow_members = relieve_slow_members(&mut loaded, indexes, capacity);
    loaded.finish_with_demotions(&slow_members);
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
    let mut loaded = LoadedCluster::start_with_groups(disable_followers(build_fast_parameters(HOST_COUNT)), 1);
    loaded.set_send_rate(12_000);
    loaded.run_interval(3 * SECOND);
    assert!(loaded.has_send_backlog(), "the load must exceed FAST_LINK");
    loaded.finish_without_blame();
}

/// Returns a link with half of `bytes_per_microsecond`, and a queue of `queue_ms`.
fn build_halved_link(bytes_per_microsecond: u64, queue_ms: u64) -> LinkCapacity {
    let bytes_per_microsecond = bytes_per_microsecond / 2;
    LinkCapacity { bytes_per_microsecond, transmit_queue_bytes: 1000 * queue_ms * bytes_per_microsecond }
}

/// `select_hosts` gets the ring members, and the followers by descending transmit rate.
fn assert_slow_replicas_are_relieved(select_hosts: fn(&[HostIndex], &[HostIndex]) -> Vec<HostIndex>, queue_ms: u64) {
    let (mut loaded, rates) = LoadedCluster::start_with_followers();
    let cluster = &mut loaded.simulation.cluster;
    let mut followers = cluster.list_hosts_with_role(Role::Replica);
    followers.sort_by_key(|&host| std::cmp::Reverse(rates[host]));
    let slow_hosts = select_hosts(&cluster.list_ring_members(), &followers);
    for &host in &slow_hosts {
        cluster.inject_fault(Fault::SlowLink(vec![host], build_halved_link(rates[host], queue_ms)));
    }
    loaded.wait_until_relieved();
    let leaves = loaded.simulation.cluster.list_hosts_with_role(Role::Leaf);
    assert!(slow_hosts.iter().all(|host| leaves.contains(host)), "slow_hosts = {slow_hosts:?}, leaves = {leaves:?}");
    loaded.finish_with_demotions(&slow_hosts);
}

#[test]
fn slow_leader_with_followers_is_relieved() {
    assert_slow_replicas_are_relieved(|ring, _| vec![ring[0]], 70);
}

#[test]
fn two_slow_members_with_followers_are_relieved() {
    assert_slow_replicas_are_relieved(|ring, _| vec![ring[1], ring[3]], 70);
}

#[test]
fn slow_member_with_followers_and_a_shallow_queue_is_relieved() {
    assert_slow_replicas_are_relieved(|ring, _| vec![ring[2]], 26);
}

#[test]
fn slow_follower_is_relieved() {
    assert_slow_replicas_are_relieved(|_, followers| vec![followers[0]], 70);
}

#[test]
fn overload_of_equal_links_with_followers_blames_no_daemon() {
    let (mut loaded, rates) = LoadedCluster::start_with_followers();
    let capacity = build_halved_link(rates.iter().copied().max().unwrap(), 17);
    loaded.simulation.cluster.inject_fault(Fault::SlowLink((0..rates.len()).collect(), capacity));
    let interval = loaded.run_interval(3 * SECOND);
    assert!(loaded.has_send_backlog(), "the load must exceed {capacity:?}");
    assert_eq!(interval.moved_count, 0);
    loaded.finish_without_blame();
}

#[test]
fn pause_of_a_member_or_a_leaf_with_followers_demotes_no_other_member() {
    let (loaded, _) = LoadedCluster::start_with_followers();
    let leaf = loaded.simulation.cluster.list_hosts_with_role(Role::Leaf)[0];
    assert_pauses_affect_no_other_daemon(loaded, leaf);
}

#[test]
fn pause_of_a_member_or_a_leaf_demotes_no_other_member() {
    let loaded = LoadedCluster::start_on_fast_links();
    let leaf = loaded.leaves[10];
    assert_pauses_affect_no_other_daemon(loaded, leaf);
}

fn assert_pauses_affect_no_other_daemon(mut loaded: LoadedCluster, leaf: HostIndex) {
    let member = loaded.ring[4];
    for (host, duration) in [(member, 70 * MILLISECOND), (leaf, 500 * MILLISECOND), (member, 500 * MILLISECOND)] {
        loaded.run_fault(Fault::Pause(vec![host]), duration);
        loaded.run_interval(1500 * MILLISECOND);
    }
    loaded.set_send_rate(100);
    loaded.finish_run().assert_only_affected(&[member, leaf]);
}

#[test]
fn catch_up_that_fills_a_link_demotes_no_member() {
    let mut loaded = LoadedCluster::start_on_fast_links();
    // This leaf's client joins every group, which takes 450 Mbit/s. Its catch-up can fill a link for 0.7 s.
    let (member, leaf) = (loaded.ring[4], loaded.leaves[0]);
    for (host, duration) in [(member, 70 * MILLISECOND), (leaf, 500 * MILLISECOND), (member, 500 * MILLISECOND)] {
        loaded.run_fault(Fault::Pause(vec![host]), duration);
        loaded.run_interval(1500 * MILLISECOND);
    }
    loaded.set_send_rate(100);
    loaded.finish_run().assert_only_affected(&[member, leaf]);
}

#[test]
#[ignore = "a minute under load takes about two minutes to simulate"]
fn link_that_stays_slow_causes_no_further_move_or_refusal() {
    let mut loaded = LoadedCluster::start_on_fast_links();
    let slow_members = relieve_slow_members(&mut loaded, &[4], SLOW_LINK);
    let interval = loaded.run_interval(60 * SECOND);
    assert_eq!((interval.refused_count, interval.moved_count), (0, 0));
    loaded.finish_with_demotions(&slow_members);
}

/// A leaf echoes the lease rounds itself, through any upstream.
#[test]
fn quorum_that_depends_on_moved_leaves_does_not_wait() {
    let mut loaded = LoadedCluster::start_on_fast_links();
    let (slow_member, leaves) = (loaded.ring[4], loaded.leaves.clone());
    assert_moved_leaves_count_at_once(&mut loaded, (slow_member, SLOW_LINK), leaves);
    loaded.finish_run();
}

#[test]
fn quorum_that_depends_on_the_moved_leaves_of_a_follower_does_not_wait() {
    let (mut loaded, rates) = LoadedCluster::start_with_followers();
    let [followers, leaves] =
        [Role::Replica, Role::Leaf].map(|role| loaded.simulation.cluster.list_hosts_with_role(role));
    let upstreams = loaded.list_upstreams();
    let serving_followers = followers.iter().copied().filter(|&host| upstreams.contains(&Some(host)));
    let slow_follower = serving_followers.max_by_key(|&host| rates[host]).unwrap();
    let other_hosts = leaves.into_iter().chain(followers).filter(|&host| host != slow_follower).collect();
    assert_moved_leaves_count_at_once(
        &mut loaded,
        (slow_follower, build_halved_link(rates[slow_follower], 70)),
        other_hosts,
    );
    loaded.finish_run();
}

/// Once a leaf has left `slow_host`, it crashes the largest minority among the `candidates` that had other upstreams.
fn assert_moved_leaves_count_at_once(
    loaded: &mut LoadedCluster,
    (slow_host, capacity): (HostIndex, LinkCapacity),
    mut candidates: Vec<HostIndex>,
) {
    let (upstreams, host_count) = (loaded.list_upstreams(), loaded.simulation.cluster.parameters.host_count);
    candidates.retain(|&host| loaded.simulation.cluster.get_upstream(host) != Some(slow_host));
    loaded.simulation.cluster.inject_fault(Fault::SlowLink(vec![slow_host], capacity));
    while loaded.list_upstreams() == upstreams {
        assert!(loaded.simulation.cluster.get_time() < Time(0) + 5 * SECOND, "no leaf has moved");
        loaded.simulation.run_for(MILLISECOND);
    }
    loaded.set_send_rate(100);
    loaded.simulation.cluster.heal_all_faults();
    // The hosts that remain are a majority only with the moved leaves.
    loaded.simulation.cluster.inject_fault(Fault::Crash(candidates[..host_count / 2].to_vec()));
    let member = loaded.ring[0];
    loaded.simulation.wait_until("the crashed leaves are suspended", SECOND, |cluster| {
        cluster.get_status(member).active_daemon_count == host_count / 2 + 1
    });
    loaded.simulation.run_for(50 * MILLISECOND);
    let cluster = &mut loaded.simulation.cluster;
    let sender = cluster.connect_client(member, "sender").unwrap();
    cluster.leave_group(sender, "empty");
    let is_ordered = |cluster: &Cluster| cluster.get_unconfirmed_count(sender) == 0;
    loaded.simulation.wait_until("the request is ordered", 100 * MILLISECOND, is_ordered);
}

#[test]
fn large_visits_rarely_overflow_the_transmit_queue() {
    let mut parameters = build_fast_parameters(9);
    // The 8 copies of a visit of over 256 KiB exceed this.
    parameters.network.transmit_queue_bytes = 2 << 20;
    let mut loaded = LoadedCluster::start_with_groups(parameters, 1);
    loaded.set_send_rate(60_000);
    let interval = loaded.run_interval(2 * SECOND);
    assert!(interval.dropped_permille < 40, "{interval:?}");
    loaded.finish_without_blame();
}

#[test]
fn streams_rarely_overflow_the_transmit_queue_under_overload() {
    let mut loaded = LoadedCluster::start_on_fast_links();
    loaded.set_send_rate(30_000);
    let interval = loaded.run_interval(2 * SECOND);
    assert!(loaded.has_send_backlog() && interval.dropped_permille < 25, "{interval:?}");
    loaded.finish_without_blame();
}

#[test]
fn replicas_rarely_overflow_the_transmit_queue_under_overload() {
    let (mut loaded, rates) = LoadedCluster::start_with_followers();
    loaded.set_send_rate(30_000);
    let sum_usages = |cluster: &Cluster| {
        let usages = (0..rates.len()).map(|host| cluster.get_link_usage(host));
        usages.fold((0, 0), |(sent, dropped), usage| (sent + usage.sent_bytes, dropped + usage.dropped_bytes))
    };
    let (start_sent_bytes, start_dropped_bytes) = sum_usages(&loaded.simulation.cluster);
    loaded.run_interval(2 * SECOND);
    let (sent_bytes, dropped_bytes) = sum_usages(&loaded.simulation.cluster);
    let dropped_permille = 1000 * (dropped_bytes - start_dropped_bytes) / (sent_bytes - start_sent_bytes);
    assert!(loaded.has_send_backlog() && dropped_permille < 25, "dropped_permille = {dropped_permille}");
    loaded.finish_without_blame();
}

#[test]
fn distant_leaves_do_not_starve_near_ones_after_a_loss() {
    assert_near_leaves_are_served(disable_followers);
}

#[test]
fn distant_leaves_of_followers_do_not_starve_near_ones_after_a_loss() {
    assert_near_leaves_are_served(std::convert::identity);
}

fn assert_near_leaves_are_served(set_topology: fn(Parameters) -> Parameters) {
    let mut parameters = build_fast_parameters(39);
    (parameters.settings.ring_size, parameters.settings.commit_copies) = (3, 2);
    parameters.network = NetworkParameters::default();
    let mut loaded = LoadedCluster::start_with_groups(set_topology(parameters), 1);
    let distant_leaves = loaded.leaves[3..].to_vec();
    let delay = Impairment::Delay { probability: 1.0, min: 10 * MILLISECOND, max: 10 * MILLISECOND };
    let rules = LinkRule::impair_inbound(&distant_leaves, Filter::All, delay).add_reverse_direction();
    loaded.simulation.cluster.inject_fault(Fault::Noise(rules));
    // Only a new stream's shortest round trip includes the delay.
    for leaves in distant_leaves.chunks(11) {
        loaded.simulation.cluster.restart_daemons(leaves);
        loaded.simulation.run_for(2 * SECOND);
    }
    loaded.set_send_rate(4000);
    loaded.run_interval(SECOND);
    let start = loaded.simulation.cluster.get_time();
    loaded.run_fault(build_uniform_loss(Filter::Kind("StreamDown"), 1.0), 10 * MILLISECOND);
    let outcome = Outcome { start, ..loaded.finish_run() };
    outcome.assert_max_wait(&[], 150 * MILLISECOND);
    assert_eq!(outcome.count_suspensions(), 0);
}

#[test]
fn promotion_avoids_the_failure_domain_of_a_slow_member() {
    // One domain has no member, so two can supply the next one.
    let failure_domain_count = 10;
    for index in [1, 8] {
        let parameters = disable_followers(Parameters { failure_domain_count, ..build_fast_parameters(HOST_COUNT) });
        let mut loaded = LoadedCluster::start_with_groups(parameters, 12);
        loaded.set_send_rate(SEND_RATE);
        let slow_member = relieve_slow_members(&mut loaded, &[index], SLOW_LINK)[0];
        loaded.set_send_rate(100);
        let ring = loaded.simulation.cluster.list_ring_members();
        let is_in_slow_domain = |host: &HostIndex| host % failure_domain_count == slow_member % failure_domain_count;
        assert!(ring.len() == 9 && !ring.iter().any(is_in_slow_domain), "d{slow_member} left {ring:?}");
        loaded.finish_run().assert_only_affected(&[slow_member]);
    }
}

#[test]
fn promotion_of_a_follower_avoids_the_failure_domain_of_a_slow_member() {
    // One domain has no member, so two can supply the next one.
    let failure_domain_count = 6;
    for index in [1, 4] {
        let (mut loaded, rates) = LoadedCluster::start_in_failure_domains(failure_domain_count);
        let slow_member = loaded.ring[index];
        loaded.slow_down_members(&[index], build_halved_link(rates[slow_member], 70));
        loaded.wait_until_relieved();
        loaded.set_send_rate(100);
        let ring = loaded.simulation.cluster.list_ring_members();
        let is_in_slow_domain = |host: &HostIndex| host % failure_domain_count == slow_member % failure_domain_count;
        assert!(ring.len() == 5 && !ring.iter().any(is_in_slow_domain), "d{slow_member} left {ring:?}");
        loaded.finish_run().assert_only_affected(&[slow_member]);
    }
}

/// The payload goes to every daemon, which takes these links longer than a request may wait without congestion.
#[test]
fn large_safe_message_causes_no_refusal_for_other_clients() {
    (0..6).for_each(send_large_safe_message);
}

fn send_large_safe_message(seed: u64) {
    println!("seed = {seed}");
    let mut parameters = Parameters { seed, ..build_fast_parameters(HOST_COUNT) };
    parameters.network.bytes_per_microsecond = 20;
    let mut loaded = LoadedCluster::start_with_groups(parameters, 12);
    let (leaf, cluster) = (loaded.leaves[3], &mut loaded.simulation.cluster);
    let [large_sender, small_sender] = ["large", "small"].map(|name| cluster.connect_client(leaf, name).unwrap());
    assert!(cluster.send_message(large_sender, Service::Safe, &["empty"], 1 << 20));
    for _ in 0..40 {
        loaded.simulation.run_for(10 * MILLISECOND);
        loaded.simulation.cluster.send_message(small_sender, Service::Agreed, &["empty"], 1000);
    }
    let cluster = &loaded.simulation.cluster;
    assert_eq!(cluster.count_unordered_requests(large_sender), 1, "the large message must take over 400 ms");
    assert_eq!(cluster.get_send_counts().refused, 0);
    loaded.finish_without_blame();
}

/// A ring of 3 at a round trip of 6 ms, whose visits have several entries.
fn start_ring_of_three(seed: u64) -> LoadedCluster {
    let mut parameters = Parameters { seed, ..build_parameters(15) };
    (parameters.settings.ring_size, parameters.settings.commit_copies) = (3, 2);
    parameters.network.delay = 3 * MILLISECOND;
    let mut loaded = LoadedCluster::start_with_groups(parameters, 10);
    loaded.set_send_rate(5000);
    loaded
}

/// The copies that follow the token are dropped most, so one recipient loses far more than the other.
#[test]
fn tail_drop_is_not_blamed_on_a_recipient() {
    for seed in 0..3 {
        let mut loaded = start_ring_of_three(seed);
        let slow_member = loaded.ring[2];
        loaded.slow_down_members(&[2], LinkCapacity { bytes_per_microsecond: 30, transmit_queue_bytes: 700 << 10 });
        loaded.simulation.run_for(2 * SECOND);
        loaded.set_send_rate(100);
        loaded.finish_run().assert_only_affected(&[slow_member]);
    }
}

#[test]
fn ring_of_three_survives_a_crash_during_the_demotion_of_a_lossy_member() {
    for crashed_index in 0..3 {
        let mut loaded = start_ring_of_three(0);
        let (lossy_member, crashed_member) = (loaded.ring[2], loaded.ring[crashed_index]);
        loaded.simulation.cluster.inject_fault(Fault::Noise(build_member_loss(lossy_member)));
        loaded.simulation.run_until_trigger(Trigger::Datagram("Accepted"), SECOND).expect("a demotion is under way");
        loaded.simulation.cluster.inject_fault(Fault::Crash(vec![crashed_member]));
        loaded.set_send_rate(100);
        loaded.finish_run().assert_only_affected(&[lossy_member, crashed_member]);
    }
}

/// The slow member's promise waits 50 ms in its queue. Later, only its nearest successors have some of its entries.
#[test]
fn pause_beside_a_full_link_suspends_or_demotes_no_healthy_member() {
    for seed in [2, 11, 15] {
        let mut loaded = LoadedCluster::start_with_groups(Parameters { seed, ..build_fast_parameters(45) }, 1);
        let (slow_member, paused_member) = (loaded.ring[2], loaded.ring[7]);
        loaded.set_send_rate(3000);
        loaded.slow_down_members(&[2], LinkCapacity { bytes_per_microsecond: 20, transmit_queue_bytes: 1 << 20 });
        loaded.simulation.run_for(600 * MILLISECOND);
        loaded.run_fault(Fault::Pause(vec![paused_member]), 600 * MILLISECOND);
        loaded.simulation.run_for(1600 * MILLISECOND);
        loaded.set_send_rate(100);
        let outcome = loaded.finish_run();
        assert_eq!(outcome.count_suspensions(), 1);
        outcome.assert_only_affected(&[slow_member, paused_member]);
    }
}

#[test]
fn leaf_whose_data_is_delayed_on_a_busy_ring_stays_active() {
    let mut parameters = build_parameters(18);
    parameters.network.delay = 2 * MILLISECOND;
    let mut loaded = LoadedCluster::start_with_groups(parameters, 1);
    loaded.simulation.run_for(4 * SECOND);
    loaded.set_send_rate(10_000);
    loaded.simulation.run_for(300 * MILLISECOND);
    let delay = Impairment::Delay { probability: 1.0, min: 350 * MILLISECOND, max: 350 * MILLISECOND };
    let rule = LinkRule::impair_inbound(&loaded.leaves[..1], Filter::Kind("StreamDown"), delay);
    loaded.run_fault(Fault::Links(vec![rule]), 350 * MILLISECOND);
    loaded.finish_without_blame();
}

/// Overloads a ring of one for 2 s, requires that no daemon is blamed, and returns [`Interval::dropped_permille`].
fn overload_link_with_large_segments(seed: u64) -> u64 {
    let mut parameters = Parameters { seed, ..build_fast_parameters(17) };
    (parameters.settings.ring_size, parameters.settings.max_datagram_bytes) = (1, 60_000);
    (parameters.network.bytes_per_microsecond, parameters.network.transmit_queue_bytes) = (15, 1 << 20);
    let mut loaded = LoadedCluster::start_with_groups(parameters, 1);
    loaded.set_send_rate(400);
    let interval = loaded.run_interval(2 * SECOND);
    loaded.finish_without_blame();
    interval.dropped_permille
}

#[test]
fn full_link_with_large_segments_sends_more_than_it_drops() {
    let mut dropped_permilles = Vec::from_iter((0..15).map(overload_link_with_large_segments));
    dropped_permilles.sort_unstable();
    assert!(dropped_permilles[7] < 1000, "the median of {dropped_permilles:?} is too high");
}

/// Returns how long the requests that `submit_requests` makes on one leaf take, while every daemon has a backlog.
fn measure_wait_in_backlog(submit_requests: impl Fn(&mut Cluster, ConnectionIndex)) -> Duration {
    let mut parameters = build_parameters(90);
    (parameters.settings.ring_size, parameters.tuning.receive_buffer_bytes) = (3, 1 << 20);
    parameters.network.delay = 8 * MILLISECOND;
    let mut loaded = LoadedCluster::start_with_groups(parameters, 90);
    for index in 0..300 {
        let member = loaded.simulation.cluster.connect_client(index % 90, &format!("member{index}")).unwrap();
        loaded.simulation.cluster.join_group(member, "large");
    }
    loaded.simulation.run_for(SECOND);
    loaded.set_send_rate(12_000);
    loaded.simulation.run_for(SECOND / 2);
    loaded.set_send_rate(8000);
    let cluster = &mut loaded.simulation.cluster;
    let connection = cluster.connect_client(loaded.leaves[5], "late").unwrap();
    submit_requests(cluster, connection);
    let is_ordered = |cluster: &Cluster| cluster.get_unconfirmed_count(connection) == 0;
    let wait = loaded.simulation.wait_until("the requests are ordered", 10 * SECOND, is_ordered);
    println!("ordered after {wait:.0?}");
    loaded.finish_without_blame();
    wait
}

#[test]
fn large_message_is_not_starved_in_a_backlog() {
    let wait = measure_wait_in_backlog(|cluster, connection| {
        assert!(cluster.send_message(connection, Service::Agreed, &["empty"], 1 << 20));
    });
    assert!(wait < SECOND, "the message waited {wait:?}");
}

#[test]
fn membership_changes_are_not_starved_in_a_backlog() {
    let wait = measure_wait_in_backlog(|cluster, connection| {
        for _ in 0..125 {
            cluster.join_group(connection, "large");
            cluster.leave_group(connection, "large");
        }
    });
    assert!(wait < 3 * SECOND / 2, "the last leave waited {wait:?}");
}

#[test]
fn retransmissions_do_not_keep_a_link_full_after_an_overload() {
    overload_link_with_large_segments(235);
}
