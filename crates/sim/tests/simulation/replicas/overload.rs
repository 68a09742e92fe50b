//! Senders or recipients exceed what the links carry. See `journal/local-flow-control.md`.

use std::time::Duration;

use ordercast_core::status::{DemotionReason, Event, Role};
use ordercast_sim::{ConnectionIndex, Fault, Filter, Impairment, LinkRule, Simulation, WorkloadParameters};
use ordercast_wire::request::Service;

use super::setup::{
    GROUP, LINK, ReplicaCluster, assert_stable_roles, build_delay, build_replica_parameters, list_waits,
};
use crate::support::{MILLISECOND, SECOND};

const MESSAGE_BYTES: usize = 4000;
/// In sends per second: about the most that leaves no backlog, and three quarters of that.
const HIGHEST_RATE: u64 = 1200;
const USUAL_RATE: u64 = 900;
const INTERVAL: Duration = Duration::from_millis(250);

/// Each host has a client that sends to each group in turn. A group has three members, on links of 40 Mbit/s.
struct Senders {
    cluster: ReplicaCluster,
    connections: Vec<ConnectionIndex>,
    send_count: usize,
}

impl Senders {
    fn start_cluster() -> Self {
        let mut parameters = build_replica_parameters();
        parameters.network.bytes_per_microsecond = 5;
        parameters.settings.max_datagram_bytes = 8900;
        let mut cluster = ReplicaCluster::start_cluster(Simulation::new(parameters));
        let host_count = cluster.simulation.cluster.parameters.host_count;
        let connections = Vec::from_iter((0..host_count).map(|host| cluster.connect_client(host, "load").connection));
        for (index, &connection) in connections.iter().enumerate() {
            for offset in [0, 5, 11] {
                cluster.simulation.cluster.join_group(connection, &format!("load{}", (index + offset) % host_count));
            }
        }
        cluster.run_for(100 * MILLISECOND);
        Self { cluster, connections, send_count: 0 }
    }

    fn count_ordered_sends(&self) -> u64 {
        let cluster = &self.cluster.simulation.cluster;
        let unordered_count: usize = self.connections.iter().map(|&each| cluster.count_unordered_requests(each)).sum();
        cluster.get_send_counts().accepted - unordered_count as u64
    }

    /// Offers `rate` sends per second, and returns the ordered rate in each of `interval_count` intervals.
    fn offer_load(&mut self, rate: u64, interval_count: usize) -> Vec<u64> {
        let intervals_per_second = SECOND.div_duration_f64(INTERVAL) as u64;
        let run_interval = |_| {
            let initial_count = self.count_ordered_sends();
            for _ in 0..rate / intervals_per_second {
                let (round, index) =
                    (self.send_count / self.connections.len(), self.send_count % self.connections.len());
                let group = format!("load{}", (round + 7 * index) % self.connections.len());
                let cluster = &mut self.cluster.simulation.cluster;
                cluster.send_message(self.connections[index], Service::Agreed, &[&group], MESSAGE_BYTES);
                self.send_count += 1;
                self.cluster.run_for(SECOND / rate as u32);
            }
            (self.count_ordered_sends() - initial_count) * intervals_per_second
        };
        let rates = Vec::from_iter((0..interval_count).map(run_interval));
        println!("{rate} sends/s offered, {rates:?} ordered, {:?}", self.cluster.simulation.cluster.get_send_counts());
        rates
    }
}

#[test]
fn twice_the_highest_rate_keeps_that_rate_and_admits_the_usual_load_afterwards() {
    let mut senders = Senders::start_cluster();
    let rates = senders.offer_load(HIGHEST_RATE, 8);
    assert!(rates[7] >= HIGHEST_RATE * 9 / 10, "the links do not carry HIGHEST_RATE: {rates:?}");
    let rates = senders.offer_load(2 * HIGHEST_RATE, 40);
    assert!(rates.iter().sum::<u64>() / 40 >= HIGHEST_RATE * 9 / 10, "rates = {rates:?}");
    assert!(rates[4..].iter().all(|&rate| rate <= HIGHEST_RATE * 5 / 3), "a backlog left as a burst: {rates:?}");
    let initial_count = senders.cluster.simulation.cluster.get_send_counts().refused;
    senders.offer_load(USUAL_RATE, 24);
    // The send buffers are full at first, and the simulated clients have no fair share.
    let refused_count = senders.cluster.simulation.cluster.get_send_counts().refused - initial_count;
    assert!(refused_count < 6 * USUAL_RATE / 20, "{refused_count} sends were refused in the 6 s after the overload");
    let outcome = senders.cluster.finish_run();
    assert_eq!(outcome.count_events(|event| matches!(event, Event::Suspension { .. })), 0);
}

/// Its lag reaches about 0.5 s, which is too short for a suspension.
#[test]
fn leaf_that_lags_behind_its_downlink_delays_no_other_recipient() {
    let mut cluster = ReplicaCluster::start_default();
    let remote_leaves = cluster.list_remote_leaves();
    let [lagging, other] = [0, 1].map(|index| cluster.add_recipient(remote_leaves[index]));
    let limit = Impairment::RateLimit { kilobits_per_second: 20_000, queue_bytes: 1 << 20 };
    let fault = cluster.impair_links(LinkRule::impair_inbound(&[lagging.host], Filter::All, limit));
    for _ in 0..1200 {
        assert!(cluster.simulation.cluster.send_message(cluster.sender.connection, Service::Agreed, &[GROUP], 4000));
        cluster.run_for(MILLISECOND);
    }
    cluster.heal_fault(fault);
    let (sender, outcome) = (cluster.sender, cluster.finish_run());
    let [lagging_wait, other_wait] = [lagging, other].map(|each| list_waits(&outcome, sender, each).into_iter().max());
    assert!(lagging_wait > Some(300 * MILLISECOND), "lagging_wait = {lagging_wait:?}");
    assert!(other_wait < Some(20 * MILLISECOND), "other_wait = {other_wait:?}");
    assert_stable_roles(&outcome);
}

#[test]
fn pushes_that_are_queued_on_a_live_link_are_not_fetched() {
    let mut cluster = ReplicaCluster::start_default();
    let recipient = cluster.add_remote_recipient();
    let limit = Impairment::RateLimit { kilobits_per_second: 20_000, queue_bytes: 1 << 20 };
    cluster.impair_links(LinkRule::impair_inbound(&[recipient.upstream], LINK, limit));
    cluster.send_agreed_messages(100, 4000);
    cluster.run_for(300 * MILLISECOND);
    assert_eq!(cluster.get_counters(recipient.upstream).payload_fetch_count, 0);
    let sender = cluster.sender;
    let max_wait = list_waits(&cluster.finish_run(), sender, recipient).into_iter().max();
    assert!(max_wait > Some(100 * MILLISECOND), "the pushes were not queued: max_wait = {max_wait:?}");
}

/// Bug 2240. The delay of the feeds rises in steps that are too small for a silence.
#[test]
fn lag_of_all_followers_demotes_none_after_a_late_report_or_a_reformation() {
    let mut cluster = ReplicaCluster::start_default();
    cluster.simulation.start_workload(WorkloadParameters { safe_probability: 0.0, ..WorkloadParameters::new(24) });
    for _ in 0..13 {
        cluster.impair_links(LinkRule::impair_all(Filter::Kind("FeedDown"), build_delay(50 * MILLISECOND)));
        cluster.run_for(200 * MILLISECOND);
    }
    cluster.run_for(SECOND);
    let followers = cluster.followers.clone();
    assert_eq!(cluster.simulation.cluster.list_hosts_with_role(Role::Replica), followers);
    cluster.inject_fault(Fault::PowerLoss(vec![cluster.ring[2]]));
    cluster.run_for(400 * MILLISECOND);
    let is_lagging = |event: &Event| matches!(event, Event::Demotion { reason: DemotionReason::Lagging, .. });
    assert_eq!(cluster.finish_run().count_events(is_lagging), 0);
}
