//! One client sends safe, wide or large messages as fast as its daemon accepts them. See `journal/floods.md`.

use std::time::Duration;

use ordercast_core::status::Role;
use ordercast_sim::{Cluster, Simulation, WorkloadParameters};
use ordercast_wire::request::Service;

use crate::support::{LoadedCluster, MILLISECOND, SECOND, build_ring_parameters, get_wait, has_all_replicas};

const HOST_COUNT: usize = 48;
const RING_SIZE: usize = 5;
/// Without and with followers.
const REPLICA_COUNTS: [usize; 2] = [RING_SIZE, 16];
/// Half of the default `send_buffer_bytes`, as in the client libraries.
const SEND_WINDOW_BYTES: usize = 2 << 20;

struct Flood {
    service: Service,
    group_count: usize,
    /// Of each group.
    member_count: usize,
    payload_bytes: usize,
    /// In one second.
    min_ordered_count: usize,
}

/// Asserts that the p99 of the other daemons' agreed messages at most doubles, and that the flood makes progress.
fn assert_flood_is_isolated(flood: Flood) {
    for replica_count in REPLICA_COUNTS {
        let mut parameters = build_ring_parameters(HOST_COUNT, RING_SIZE);
        parameters.tuning.replica_count = Some(replica_count);
        // 2 Gbit/s, and a round trip of 2 ms.
        (parameters.network.bytes_per_microsecond, parameters.network.delay) = (250, MILLISECOND);
        parameters.settings.max_datagram_bytes = 8900;
        let mut simulation = Simulation::form_cluster(parameters);
        simulation.wait_until("the followers are complete", 10 * SECOND, has_all_replicas);
        simulation.run_for(2 * SECOND);
        let groups = Vec::from_iter((0..flood.group_count).map(|index| format!("flood/{index}")));
        for index in 0..flood.group_count * flood.member_count {
            let member = simulation.cluster.connect_client(index % HOST_COUNT, &format!("member{index}")).unwrap();
            simulation.cluster.join_group(member, &groups[index % groups.len()]);
        }
        let groups = Vec::from_iter(groups.iter().map(String::as_str));
        let mut loaded = LoadedCluster::load_simulation(simulation, WorkloadParameters::new(HOST_COUNT));
        let simulation = &mut loaded.simulation;
        simulation.run_for(SECOND / 2);
        let host = *simulation.cluster.list_hosts_with_role(Role::Leaf).last().unwrap();
        let sender = simulation.cluster.connect_client(host, "flooder").unwrap();
        let window_count = SEND_WINDOW_BYTES / flood.payload_bytes.max(1000);
        let (flood_start, mut sent_count) = (simulation.cluster.get_time(), 0);
        for _ in 0..1000 {
            while simulation.cluster.get_unconfirmed_count(sender) < window_count {
                assert!(simulation.cluster.send_message(sender, flood.service, &groups, flood.payload_bytes));
                sent_count += 1;
            }
            simulation.run_for(MILLISECOND);
        }
        let ordered_count = sent_count - simulation.cluster.get_unconfirmed_count(sender);
        let outcome = loaded.finish_run();
        outcome.assert_only_affected(&[]);
        assert_eq!(outcome.report.analysis.summary.refused_count, 0);
        let deliveries = outcome.list_deliveries();
        let compute_p99 = |send_times: std::ops::Range<u64>| -> Duration {
            let samples = deliveries.iter().filter(|(sample, hosts)| {
                !hosts.contains(&host) && sample.service == Service::Agreed && send_times.contains(&sample.send_ns)
            });
            let mut waits = Vec::from_iter(samples.map(|(sample, _)| get_wait(sample)));
            waits.sort_unstable();
            waits[waits.len() * 99 / 100]
        };
        let (usual_p99, p99) = (compute_p99(0..flood_start.0), compute_p99(flood_start.0..(flood_start + SECOND).0));
        println!("{replica_count} replicas: p99 {usual_p99:?} and then {p99:?}, {ordered_count} flood messages");
        assert!(p99 <= 2 * usual_p99, "the p99 rose from {usual_p99:?} to {p99:?} with {replica_count} replicas");
        assert!(ordered_count >= flood.min_ordered_count, "only {ordered_count} messages of the flood were ordered");
    }
}

const SMALL_FLOOD: Flood =
    Flood { service: Service::Agreed, group_count: 1, member_count: 4, payload_bytes: 1000, min_ordered_count: 1000 };

#[test]
fn safe_flood_at_most_doubles_the_p99() {
    assert_flood_is_isolated(Flood { service: Service::Safe, ..SMALL_FLOOD });
}

#[test]
fn flood_to_64_groups_at_most_doubles_the_p99() {
    assert_flood_is_isolated(Flood { group_count: 64, ..SMALL_FLOOD });
}

#[test]
fn flood_to_a_wide_group_at_most_doubles_the_p99() {
    assert_flood_is_isolated(Flood { member_count: 5 * HOST_COUNT, ..SMALL_FLOOD });
}

#[test]
fn flood_of_1_mib_messages_at_most_doubles_the_p99() {
    assert_flood_is_isolated(Flood { payload_bytes: 1 << 20, min_ordered_count: 5, ..SMALL_FLOOD });
}

/// The open part of bug 212.
#[test]
#[should_panic(expected = "the p99 rose")]
fn safe_flood_of_1_mib_messages_at_most_doubles_the_p99() {
    let (service, payload_bytes) = (Service::Safe, 1 << 20);
    assert_flood_is_isolated(Flood { service, payload_bytes, min_ordered_count: 5, ..SMALL_FLOOD });
}

/// The simulator's deliveries take no time, so this checks the rate at which they are admitted.
#[test]
fn flood_to_groups_that_are_dense_only_together_is_paced_and_holds_back_only_its_sender() {
    let mut simulation = Simulation::form_cluster(build_ring_parameters(4, 3));
    let groups = Vec::from_iter((0..15).map(|index| format!("depot/{index}")));
    for index in 0..31 * groups.len() {
        let member = simulation.cluster.connect_client(0, &format!("member{index}")).unwrap();
        simulation.cluster.join_group(member, &groups[index % groups.len()]);
    }
    let groups = Vec::from_iter(groups.iter().map(String::as_str));
    let [sender, neighbor] = ["flooder", "neighbor"].map(|name| simulation.cluster.connect_client(1, name).unwrap());
    simulation.run_for(SECOND);
    (0..2000).for_each(|_| assert!(simulation.cluster.send_message(sender, Service::Agreed, &groups, 200)));
    assert!(simulation.cluster.send_message(neighbor, Service::Agreed, &["truck/1"], 200));
    simulation.run_for(100 * MILLISECOND);
    // At 150 ns per delivery, that time admits at most 1,434 messages.
    let ordered_count = 2000 - simulation.cluster.count_unordered_requests(sender);
    let confirmed_count = 2000 - simulation.cluster.get_unconfirmed_count(sender);
    assert!(ordered_count < 1500, "{ordered_count} messages were ordered");
    assert!(confirmed_count >= 200, "{confirmed_count} messages were confirmed");
    assert_eq!(simulation.cluster.get_unconfirmed_count(neighbor), 0);
    simulation.finish_run();
}

/// Each request also has a confirmation round, whose items are no traffic of other clients.
#[test]
fn exchange_of_1_mib_messages_is_not_paced_on_an_idle_cluster() {
    let mut simulation = Simulation::form_cluster(build_ring_parameters(5, 3));
    let clients = [3, 4].map(|host| (simulation.cluster.connect_client(host, "peer").unwrap(), format!("peer/{host}")));
    clients.iter().for_each(|(connection, group)| simulation.cluster.join_group(*connection, group));
    simulation.run_for(SECOND);
    for index in 0..30 {
        let (sender, group) = (clients[index % 2].0, &clients[1 - index % 2].1);
        assert!(simulation.cluster.send_message(sender, Service::Agreed, &[group], 1 << 20));
        let is_confirmed = |cluster: &Cluster| cluster.get_unconfirmed_count(sender) == 0;
        let wait = simulation.wait_until("the message is confirmed", SECOND, is_confirmed);
        assert!(wait < 30 * MILLISECOND, "message {index} waited {wait:?}");
    }
    simulation.finish_run();
}
