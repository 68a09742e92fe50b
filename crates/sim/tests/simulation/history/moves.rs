//! One busy sender, whose holders move their oldest segments to other followers (bug 3003), and the spread of all copies.

use std::collections::{BTreeMap, BTreeSet};

use ordercast_sim::HostSet;
use ordercast_wire::request::Service;

use super::*;

const HISTORY_BYTES: usize = 4 << 20;
const PAYLOAD_BYTES: usize = 5000;
/// One message in this many is for the group `quiet`.
const QUIET_INTERVAL: usize = 200;
const DOMAIN_COUNT: usize = 3;

/// The 9 followers have space for about 1,900 messages of the sender, and its holders for 800.
struct BusyCluster {
    cluster: HistoryCluster,
    sender: ConnectionIndex,
    service: Service,
    message_count: usize,
}

fn build_busy_parameters(protocol_version: u8, failure_domain_count: usize) -> Parameters {
    let mut parameters = Parameters { failure_domain_count, ..build_follower_parameters() };
    (parameters.settings.protocol_version, parameters.tuning.history_bytes) = (protocol_version, HISTORY_BYTES);
    parameters.tuning.history_duration = 300 * SECOND;
    parameters
}

impl BusyCluster {
    fn start_cluster(parameters: Parameters) -> Self {
        let mut simulation = Simulation::form_cluster(parameters);
        simulation.wait_until("the followers are complete", 10 * SECOND, has_all_replicas);
        simulation.run_for(SECOND);
        let cursor = simulation.cluster.get_status(0).position;
        let follower = simulation.cluster.list_hosts_with_role(Role::Replica)[0];
        let sender = simulation.cluster.connect_client(follower, "sender").unwrap();
        Self {
            cluster: HistoryCluster { simulation, cursor, reader_count: 0 },
            sender,
            service: Service::Agreed,
            message_count: 0,
        }
    }

    /// Sends 1 MB/s.
    fn send_messages(&mut self, count: usize) {
        for _ in 0..count {
            let group = if self.message_count.is_multiple_of(QUIET_INTERVAL) { "quiet" } else { "busy" };
            assert!(self.cluster.simulation.cluster.send_message(self.sender, self.service, &[group], PAYLOAD_BYTES));
            self.cluster.simulation.run_for(5 * MILLISECOND);
            self.message_count += 1;
        }
    }

    /// Lists the daemons that store each message.
    fn list_owners(&self) -> BTreeMap<u64, BTreeSet<HostIndex>> {
        let (cluster, mut owners) = (&self.cluster.simulation.cluster, BTreeMap::<_, BTreeSet<_>>::new());
        for host in cluster.list_running_hosts() {
            for [position, _] in cluster.get_node(host).unwrap().list_history_messages() {
                owners.entry(position).or_default().insert(host);
            }
        }
        owners
    }

    fn list_first_owners(&self) -> Vec<HostIndex> {
        Vec::from_iter(self.list_owners().into_values().next().unwrap())
    }

    /// Requires that the owners of each message have `COMMIT_COPIES` distinct results of `get_key`.
    #[track_caller]
    fn assert_distinct_owners(&mut self, get_key: impl Fn(HostIndex) -> usize) {
        self.cluster.simulation.run_for(SECOND);
        let hosts = self.cluster.simulation.cluster.list_running_hosts();
        assert!(hosts.into_iter().all(|host| self.cluster.get_counters(host).history_eviction_count == 0));
        let owners = self.list_owners();
        assert_eq!(owners.len(), self.message_count);
        for (position, hosts) in owners {
            let keys = BTreeSet::from_iter(hosts.iter().copied().map(&get_key));
            assert!(keys.len() >= COMMIT_COPIES, "the message at position {position} is on the hosts {hosts:?}");
        }
    }

    #[track_caller]
    fn finish_with_complete_replay(mut self) {
        let result = self.cluster.run_replay(0, Some(self.cluster.cursor), ALL_GROUPS);
        assert_eq!((result.gap, result.message_count), (None, self.message_count));
        self.cluster.simulation.finish_run();
    }
}

/// Each round covers the segments that are moving, and the holders answer a survey later than their targets. At this
/// scale, several segments move between those answers. The moves continue until each replay has ended.
#[test]
fn replays_during_moves_have_every_message() {
    for protocol_version in [8, 9] {
        let mut parameters = build_busy_parameters(protocol_version, 0);
        parameters.tuning.history_scale_factor = 8;
        let mut busy = BusyCluster::start_cluster(parameters);
        busy.send_messages(600);
        let (holders, leaf) = (busy.list_first_owners(), busy.cluster.list_hosts(Role::Leaf)[0]);
        let delay = Impairment::Delay { probability: 1.0, min: 40 * MILLISECOND, max: 40 * MILLISECOND };
        let rule = LinkRule::impair_inbound(&holders, Filter::Kind("History"), delay);
        let rule = LinkRule { sources: HostSet::Only(vec![leaf]), ..rule };
        busy.cluster.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
        for index in 0..4 {
            let (min_count, after) =
                (busy.message_count / QUIET_INTERVAL, (index % 2 == 0).then_some(busy.cluster.cursor));
            let replay = busy.cluster.start_replay(leaf, after, &["quiet"]);
            busy.send_messages(240);
            let result = get_replay_result(&busy.cluster.simulation.cluster, replay);
            let is_complete = result.is_some_and(|result| result.gap.is_none() && result.message_count >= min_count);
            assert!(is_complete, "{result:?} at index {index}");
            assert!((0..18).all(|host| busy.cluster.get_counters(host).history_bytes <= HISTORY_BYTES as u64));
        }
        busy.assert_distinct_owners(|host| host);
        busy.finish_with_complete_replay();
    }
}

#[test]
fn moves_outlast_the_stop_and_the_silence_of_their_targets() {
    let mut busy = BusyCluster::start_cluster(build_busy_parameters(9, 0));
    busy.send_messages(900);
    let (targets, cluster) = (busy.list_first_owners(), &mut busy.cluster.simulation.cluster);
    assert!(targets.iter().all(|&host| cluster.get_node(host).unwrap().get_counters().history_copied_bytes > 0));
    let rule = LinkRule::impair_inbound(&targets[..1], Filter::Kind("History"), Impairment::Loss(1.0));
    let faults = [Fault::Noise(vec![rule]), Fault::Stop(targets[1..2].to_vec())].map(|each| cluster.inject_fault(each));
    // The free space of a holder must last until its offers time out.
    for _ in 0..8 {
        busy.send_messages(50);
        busy.cluster.simulation.run_for(250 * MILLISECOND);
    }
    faults.into_iter().for_each(|fault| busy.cluster.simulation.cluster.heal_fault(fault));
    busy.cluster.simulation.wait_until_formed();
    busy.assert_distinct_owners(|host| host);
    busy.finish_with_complete_replay();
}

#[test]
fn replay_reports_the_gap_once_all_followers_are_full() {
    let mut busy = BusyCluster::start_cluster(build_busy_parameters(9, 0));
    busy.send_messages(3000);
    let cursor = busy.cluster.cursor;
    assert!((0..18).all(|host| busy.cluster.get_counters(host).history_bytes <= HISTORY_BYTES as u64));
    assert_eq!(busy.cluster.run_replay(0, Some(cursor), &["quiet"]).gap, Some(HistoryGap::Expired));
    assert_eq!(busy.cluster.run_replay(0, None, &["quiet"]).gap, None);
    busy.cluster.simulation.finish_run();
}

/// Bug 4901, which is open. Each holder group in turn gets a burst that fits its stores, which the earlier groups have
/// used as targets.
#[test]
#[should_panic(expected = "has evictions")]
fn moves_cause_no_eviction_of_bursts_that_fit_their_holders() {
    const HOST_COUNT: usize = 11;
    for percent in [88, 92] {
        let mut parameters = build_ring_parameters(HOST_COUNT, 3);
        (parameters.settings.commit_copies, parameters.tuning.replica_count) = (2, Some(8));
        (parameters.tuning.history_bytes, parameters.tuning.history_duration) = (HISTORY_BYTES, 300 * SECOND);
        parameters.tuning.history_scale_factor = 4;
        let mut busy = BusyCluster::start_cluster(parameters);
        let mut senders = BTreeMap::new();
        for host in 0..HOST_COUNT {
            busy.sender = busy.cluster.simulation.cluster.connect_client(host, "origin").unwrap();
            busy.send_messages(1);
            busy.cluster.simulation.run_for(100 * MILLISECOND);
            senders.insert(busy.list_owners().into_values().next_back().unwrap(), busy.sender);
        }
        assert_eq!(BTreeSet::from_iter(senders.keys().flatten()).len(), 2 * senders.len(), "{senders:?}");
        // The moves prefer followers, so the groups of the ring members begin.
        let (members, mut senders) = (busy.cluster.list_hosts(Role::RingMember), Vec::from_iter(senders));
        senders.sort_by_key(|(holders, _)| !members.iter().any(|member| holders.contains(member)));
        for (_, sender) in senders {
            busy.sender = sender;
            busy.send_messages(HISTORY_BYTES * percent / 100 / (PAYLOAD_BYTES + 100));
        }
        let counters = (0..HOST_COUNT).map(|host| busy.cluster.get_counters(host));
        let stores = Vec::from_iter(counters.map(|each| (each.history_bytes, each.history_eviction_count)));
        assert!(
            stores.iter().all(|&(_, eviction_count)| eviction_count == 0),
            "percent = {percent} has evictions: {stores:?}"
        );
        busy.finish_with_complete_replay();
    }
}

/// The open rest of bug 3003: the log's shard does not move.
#[test]
#[should_panic(expected = "Some(Expired)")]
fn history_of_safe_messages_uses_the_space_of_the_followers() {
    let mut busy = BusyCluster::start_cluster(build_busy_parameters(9, 0));
    busy.service = Service::Safe;
    busy.send_messages(1000);
    busy.finish_with_complete_replay();
}

#[test]
fn moves_keep_the_copies_in_distinct_failure_domains() {
    let mut busy = BusyCluster::start_cluster(build_busy_parameters(9, DOMAIN_COUNT));
    busy.send_messages(1200);
    busy.assert_distinct_owners(|host| host % DOMAIN_COUNT);
    busy.finish_with_complete_replay();
}

/// Bug 2602. The owners stop one at a time, and then together.
#[test]
fn stops_keep_the_copies_in_distinct_failure_domains() {
    let mut busy = BusyCluster::start_cluster(build_busy_parameters(9, DOMAIN_COUNT));
    busy.send_messages(100);
    busy.assert_distinct_owners(|host| host % DOMAIN_COUNT);
    for range in [0..1, 1..2, 2..3, 0..3, 0..2] {
        let owners = busy.list_first_owners();
        busy.cluster.restart_gracefully(&owners[range]);
        busy.assert_distinct_owners(|host| host % DOMAIN_COUNT);
    }
    busy.finish_with_complete_replay();
}

/// Bug 2204. More daemons crash than a message has holders, each after the copies that follow the previous crash.
#[test]
fn copies_after_a_crash_keep_the_history_through_further_crashes() {
    for protocol_version in [8, 9] {
        let mut busy = BusyCluster::start_cluster(build_busy_parameters(protocol_version, 0));
        busy.send_messages(100);
        for _ in 0..=COMMIT_COPIES {
            let owners = busy.list_first_owners();
            assert_eq!(owners.len(), COMMIT_COPIES);
            busy.cluster.simulation.cluster.restart_daemons(&owners[..1]);
            busy.cluster.simulation.run_for(2 * SECOND);
            busy.cluster.simulation.wait_until_formed();
            busy.assert_distinct_owners(|host| host);
        }
        busy.finish_with_complete_replay();
    }
}

/// Bug 2204. The replays of the crashed daemon's clients need the whole rate of the other holders.
#[test]
fn copies_after_a_crash_wait_for_the_end_of_the_replays() {
    let mut busy = BusyCluster::start_cluster(build_busy_parameters(9, 0));
    busy.send_messages(100);
    let (owners, leaf) = (busy.list_first_owners(), busy.cluster.list_hosts(Role::Leaf)[0]);
    for index in 0..20 {
        assert_eq!(busy.cluster.run_replay(leaf, Some(busy.cluster.cursor), &["quiet"]).gap, None);
        if index == 0 {
            busy.cluster.simulation.cluster.restart_daemons(&owners[2..]);
        }
        busy.cluster.simulation.run_for(100 * MILLISECOND);
    }
    assert_eq!(busy.list_first_owners(), owners[..2]);
    busy.cluster.simulation.run_for(SECOND);
    busy.assert_distinct_owners(|host| host);
    busy.finish_with_complete_replay();
}

/// Bug 4743. Each stop changes the holders, so a segment has several sets of them, and every target has a related shard.
#[test]
fn scale_down_keeps_each_message_on_distinct_daemons() {
    for protocol_version in [8, 9] {
        let mut parameters = Parameters { configured_host_count: 3, ..build_ring_parameters(18, 3) };
        (parameters.settings.protocol_version, parameters.settings.commit_copies) = (protocol_version, COMMIT_COPIES);
        (parameters.tuning.replica_count, parameters.tuning.is_replica_eligible) = (Some(18), true);
        parameters.tuning.history_duration = 300 * SECOND;
        let mut busy = BusyCluster::start_cluster(parameters);
        let cluster = &mut busy.cluster.simulation.cluster;
        let senders = Vec::from_iter((0..6).map(|host| cluster.connect_client(host, "origin").unwrap()));
        for host in 6..18 {
            for &sender in &senders {
                busy.sender = sender;
                busy.send_messages(2);
            }
            let simulation = &mut busy.cluster.simulation;
            simulation.cluster.inject_fault(Fault::Stop(vec![host]));
            simulation.wait_until("the daemon has exited", 5 * SECOND, |cluster| cluster.get_node(host).is_none());
        }
        busy.assert_distinct_owners(|host| host);
        assert_eq!(busy.cluster.run_replay(0, Some(busy.cluster.cursor), ALL_GROUPS).message_count, busy.message_count);
    }
}

/// Sends 10 agreed messages, and then safe ones that fill `percentage` of the ring members' stores. Returns how many of the
/// former a replay from the oldest position has.
fn count_oldest_messages_beside_filled_stores(percentage: usize) -> usize {
    let mut busy = BusyCluster::start_cluster(build_busy_parameters(9, 0));
    for _ in 0..10 {
        assert!(busy.cluster.simulation.cluster.send_message(busy.sender, Service::Agreed, &["early"], 100));
    }
    busy.service = Service::Safe;
    busy.send_messages(HISTORY_BYTES * percentage / 100 / (PAYLOAD_BYTES + 100));
    busy.cluster.simulation.run_for(SECOND);
    assert!((0..18).all(|host| busy.cluster.get_counters(host).history_eviction_count == 0));
    assert_eq!(busy.cluster.run_replay(0, Some(busy.cluster.cursor), &["early"]).message_count, 10);
    let result = busy.cluster.run_replay(0, None, &["early"]);
    assert_eq!(result.gap, None);
    result.message_count
}

/// Bug 4902, which is open.
#[test]
#[should_panic(expected = "the replay has omitted stored messages")]
fn nearly_full_store_hides_no_message_of_another_store() {
    assert_eq!(count_oldest_messages_beside_filled_stores(78), 10);
    assert_eq!(count_oldest_messages_beside_filled_stores(92), 10, "the replay has omitted stored messages");
}
