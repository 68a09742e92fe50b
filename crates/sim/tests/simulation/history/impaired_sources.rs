//! Reads from sources with lossy or slow links.

use ordercast_core::status::Event;
use ordercast_wire::request::Service;

use super::*;

const PAYLOAD_BYTES: usize = 10_000;
const SLOW_LINK: Impairment = Impairment::RateLimit { kilobits_per_second: 800, queue_bytes: 64 << 10 };

/// Returns a cluster in which each of `sender_count` leaves has sent `message_count` messages.
fn start_filled_cluster(sender_count: usize, message_count: usize) -> HistoryCluster {
    let mut parameters = build_follower_parameters();
    (parameters.settings.max_datagram_bytes, parameters.tuning.history_duration) = (1400, 300 * SECOND);
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.wait_until("the followers are complete", 10 * SECOND, has_all_replicas);
    let leaves = simulation.cluster.list_hosts_with_role(Role::Leaf);
    let connect_sender = |&host| simulation.cluster.connect_client(host, &format!("sender{host}")).unwrap();
    let senders = Vec::from_iter(leaves[..sender_count].iter().map(connect_sender));
    simulation.run_for(SECOND);
    let cursor = simulation.cluster.get_status(0).position;
    for _ in 0..message_count {
        for &sender in &senders {
            assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g"], PAYLOAD_BYTES));
        }
        simulation.run_for(2 * MILLISECOND);
    }
    simulation.run_for(SECOND);
    HistoryCluster { simulation, cursor, reader_count: 0 }
}

/// Lists the followers that store at least `message_count` messages.
fn list_holders(cluster: &HistoryCluster, message_count: usize) -> Vec<HostIndex> {
    let mut hosts = cluster.list_hosts(Role::Replica);
    hosts.retain(|&host| cluster.get_counters(host).history_bytes as usize >= message_count * PAYLOAD_BYTES);
    hosts
}

fn impair_uplink(cluster: &mut HistoryCluster, host: HostIndex, impairment: Impairment) {
    let rule = LinkRule::impair_outbound(&[host], Filter::Kind("History"), impairment);
    cluster.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
}

#[track_caller]
fn finish_with_replay(mut cluster: HistoryCluster, expected_count: usize) {
    let result = cluster.run_replay(cluster.list_hosts(Role::Leaf)[1], Some(cluster.cursor), &["g"]);
    assert_eq!((result.gap, result.message_count), (None, expected_count));
    cluster.simulation.finish_run();
}

/// Bug 4364. The impaired holder's share of the messages is 2 MB.
#[test]
fn healthy_holders_serve_the_share_of_an_impaired_one() {
    for impairment in [Impairment::Loss(0.1), Impairment::Loss(0.2), SLOW_LINK] {
        let mut cluster = start_filled_cluster(1, 600);
        let holder = list_holders(&cluster, 600)[1];
        impair_uplink(&mut cluster, holder, impairment);
        let result = cluster.run_replay(cluster.list_hosts(Role::Leaf)[1], Some(cluster.cursor), &["g"]);
        assert_eq!((result.gap, result.message_count), (None, 600));
        let sent_bytes = cluster.get_counters(holder).history_sent_bytes;
        assert!(sent_bytes < 1_000_000, "sent_bytes = {sent_bytes} with {impairment:?}");
        cluster.simulation.finish_run();
    }
}

/// Only one holder of the last sender's messages answers. Those of the other senders' messages are faster.
#[test]
fn slow_holder_serves_the_messages_that_no_other_has() {
    let mut cluster = start_filled_cluster(6, 20);
    let initial_bytes = Vec::from_iter((0..18).map(|host| cluster.get_counters(host).history_bytes));
    let sender = cluster.simulation.cluster.connect_client(cluster.list_hosts(Role::Leaf)[0], "last").unwrap();
    for _ in 0..20 {
        assert!(cluster.simulation.cluster.send_message(sender, Service::Agreed, &["g"], PAYLOAD_BYTES));
        cluster.simulation.run_for(2 * MILLISECOND);
    }
    cluster.simulation.run_for(SECOND);
    let mut holders = cluster.list_hosts(Role::Replica);
    holders.retain(|&host| cluster.get_counters(host).history_bytes > initial_bytes[host] + 90_000);
    assert_eq!(holders.len(), COMMIT_COPIES);
    for (host, impairment) in holders.into_iter().zip([SLOW_LINK, Impairment::Loss(1.0), Impairment::Loss(1.0)]) {
        impair_uplink(&mut cluster, host, impairment);
    }
    finish_with_replay(cluster, 140);
}

/// Bug 4362. All stops prefer the leaf that has just restarted.
#[test]
fn concurrent_stops_share_the_window_of_a_lossy_target() {
    let mut cluster = start_filled_cluster(1, 150);
    cluster.simulation.run_for(17 * SECOND);
    let target = cluster.list_hosts(Role::Leaf).pop().unwrap();
    cluster.restart_gracefully(&[target]);
    let holders = list_holders(&cluster, 150);
    let rule = LinkRule::impair_inbound(&[target], Filter::Kind("History"), Impairment::Loss(0.07));
    cluster.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    let stop = cluster.simulation.cluster.inject_fault(Fault::Stop(holders.clone()));
    let have_exited = |cluster: &Cluster| holders.iter().all(|&host| cluster.get_node(host).is_none());
    cluster.simulation.wait_until("the daemons have exited", 23 * SECOND, have_exited);
    let mut events = cluster.simulation.cluster.events.iter();
    assert!(!events.any(|reported| matches!(reported.event, Event::HistoryAbandonment { .. })));
    cluster.simulation.cluster.heal_fault(stop);
    cluster.simulation.wait_until_formed();
    finish_with_replay(cluster, 150);
}

/// Bug 4582. On this path, a read from each of the eight silent sources takes at least 3.2 s to time out.
#[test]
fn sources_that_fall_silent_together_cost_one_timeout() {
    let mut cluster = start_filled_cluster(1, 100);
    let (holders, reader) = (list_holders(&cluster, 100), cluster.list_hosts(Role::Leaf)[1]);
    let delay = Impairment::Delay { probability: 1.0, min: 50 * MILLISECOND, max: 50 * MILLISECOND };
    cluster.simulation.cluster.inject_fault(super::verdicts::build_inbound_fault(&[reader], delay));
    let replay = cluster.start_replay(reader, Some(cluster.cursor), &["g"]);
    cluster.simulation.run_for(40 * MILLISECOND);
    let mut silent_hosts = cluster.list_hosts(Role::Replica);
    silent_hosts.retain(|&host| host != holders[0]);
    cluster.simulation.cluster.inject_fault(super::verdicts::build_inbound_fault(&silent_hosts, Impairment::Loss(1.0)));
    let has_ended = |cluster: &Cluster| cluster.get_replay_end(replay).is_some();
    cluster.simulation.wait_until("the replay has ended", 12 * SECOND, has_ended);
    assert_eq!(cluster.wait_for_results(&[replay])[0].message_count, 100);
    cluster.simulation.finish_run();
}

/// Replays 10 MB at 2% loss to clients that pause within each round, and returns the bytes that the sources have sent.
/// The first `stalled_count` clients read nothing.
fn replay_on_lossy_path(reader_count: u64, stalled_count: u64) -> u64 {
    let mut cluster = start_filled_cluster(1, 1000);
    let host = cluster.list_hosts(Role::Leaf)[1];
    let delay = Impairment::Delay { probability: 1.0, min: 4 * MILLISECOND, max: 4 * MILLISECOND };
    for impairment in [delay, Impairment::Loss(0.02)] {
        cluster.simulation.cluster.inject_fault(super::verdicts::build_inbound_fault(&[host], impairment));
    }
    let replays = Vec::from_iter((0..reader_count).map(|index| {
        let replay = cluster.start_replay(host, Some(cluster.cursor), &["g"]);
        let bytes_per_second = if index < stalled_count { 1 } else { (20 + 2 * index) * 1_000_000 };
        cluster.simulation.cluster.set_replay_pace(replay, 512 << 10, bytes_per_second);
        replay
    }));
    let results = cluster.wait_for_results(&replays[stalled_count as usize..]);
    assert!(results.iter().all(|result| result.message_count == 1000), "{results:?}");
    (0..18).map(|host| cluster.get_counters(host).history_sent_bytes).sum()
}

/// Bug 4602.
#[test]
fn readers_with_small_pages_share_the_rounds_of_a_lossy_path() {
    let (single_bytes, shared_bytes) = (replay_on_lossy_path(1, 0), replay_on_lossy_path(4, 0));
    assert!(shared_bytes < 3 * single_bytes / 2, "single_bytes = {single_bytes}, shared_bytes = {shared_bytes}");
}

#[test]
fn stalled_reader_does_not_block_the_rounds_of_a_lossy_path() {
    replay_on_lossy_path(2, 1);
}
