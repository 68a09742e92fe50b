//! The survivors of a lost ring deliver the same messages before their notices.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ordercast_core::status::{Event, Role};
use ordercast_sim::{
    Fault, Filter, HostIndex, Impairment, LinkRule, Parameters, Simulation, Trigger, WorkloadParameters,
    parse_host_name,
};
use ordercast_wire::request::Service;

use crate::support::{BLOCKED, LoadedCluster, MILLISECOND, Outcome, SECOND, build_parameters, has_all_replicas};

fn build_loss_parameters(seed: u64, replica_count: usize) -> Parameters {
    let mut parameters = Parameters { seed, ..build_parameters(20) };
    (parameters.tuning.replica_count, parameters.settings.removal_timeout) = (Some(replica_count), 3 * SECOND);
    parameters
}

/// Returns how many messages each client named `client_name` has received, by host.
fn count_deliveries(outcome: &Outcome, client_name: &str) -> BTreeMap<HostIndex, usize> {
    let connections = outcome.report.analysis.get_connections();
    let selected = connections.iter().filter(|connection| connection.client_name == client_name);
    let mut counts = BTreeMap::from_iter(selected.map(|connection| (parse_host_name(&connection.daemon_name), 0)));
    for (sample, [_, host]) in outcome.list_deliveries() {
        if connections[sample.recipient_index].client_name == client_name {
            *counts.get_mut(&host).unwrap() += 1;
        }
    }
    counts
}

/// Crashes 5 of the 9 members while every daemon sends to one group, after `build_loss` has been in effect for 3 ms.
fn assert_survivors_agree(parameters: Parameters, message_bytes: usize, build_loss: impl Fn(&[HostIndex]) -> LinkRule) {
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.wait_until("the followers are complete", 10 * SECOND, has_all_replicas);
    let (start, ring) = (simulation.cluster.get_time(), simulation.cluster.list_ring_members());
    let clients = Vec::from_iter((0..20).map(|host| simulation.cluster.connect_client(host, "member").unwrap()));
    clients.iter().for_each(|&client| simulation.cluster.join_group(client, "g0"));
    simulation.run_for(SECOND);
    let (crashed, others) = ring.split_at(5);
    let mut loss = None;
    for index in 0..100 {
        if index == 70 {
            loss = Some(simulation.cluster.inject_fault(Fault::Noise(vec![build_loss(others)])));
        }
        let byte_count = if index % 25 == 0 { message_bytes } else { 100 };
        assert!(simulation.cluster.send_message(clients[index % 20], Service::Safe, &["g0"], byte_count));
        simulation.run_for(MILLISECOND / 10);
    }
    simulation.cluster.inject_fault(Fault::PowerLoss(crashed.to_vec()));
    simulation.cluster.heal_fault(loss.unwrap());
    simulation.run_for(5 * SECOND);
    let outcome = Outcome { report: simulation.finish_without_healing(), start };
    let mut counts = count_deliveries(&outcome, "member");
    counts.retain(|host, _| !crashed.contains(host));
    let distinct_counts = BTreeSet::from_iter(counts.values().copied());
    assert!(distinct_counts.len() == 1 && !distinct_counts.contains(&0), "deliveries by host = {counts:?}");
}

#[test]
fn survivors_deliver_the_same_safe_messages() {
    for (seed, replica_count) in [(0, 9), (1, 14), (2, 20)] {
        let build_loss = |_: &[HostIndex]| LinkRule::impair_inbound(&[3, 11, 17], Filter::Kind("StreamDown"), BLOCKED);
        assert_survivors_agree(build_loss_parameters(seed, replica_count), 30_000, build_loss);
    }
}

#[test]
fn surviving_members_learn_of_commits_from_the_leaves() {
    for seed in 0..3 {
        let build_loss = |others: &[HostIndex]| LinkRule::impair_inbound(others, Filter::Kind("Progress"), BLOCKED);
        assert_survivors_agree(build_loss_parameters(seed, 9), 100, build_loss);
    }
}

/// Every member that knows of the commit crashes, after a leaf has delivered the message.
#[test]
fn surviving_members_infer_a_commit_that_only_leaves_have_seen() {
    let parameters = build_loss_parameters(0, 9);
    let commit_copies = parameters.settings.commit_copies;
    let mut simulation = Simulation::form_cluster(parameters);
    let (start, ring) = (simulation.cluster.get_time(), simulation.cluster.list_ring_members());
    let clients = Vec::from_iter((0..20).map(|host| simulation.cluster.connect_client(host, "member").unwrap()));
    clients.iter().for_each(|&client| simulation.cluster.join_group(client, "g0"));
    simulation.run_for(SECOND);
    // The sender's entry is committed by the last of its holders.
    let committer = ring[commit_copies - 1];
    let rules = ring.iter().map(|&host| LinkRule::impair_pair(committer, host, Filter::All, BLOCKED));
    let position = simulation.cluster.get_status(committer).position;
    assert!(simulation.cluster.send_message(clients[ring[0]], Service::Agreed, &["g0"], 100));
    simulation.run_until_trigger(Trigger::Datagram("Entry"), SECOND).expect("the message has an entry");
    simulation.cluster.inject_fault(Fault::Noise(rules.collect()));
    simulation.run_for(5 * MILLISECOND);
    let has_applied = |&host: &HostIndex| simulation.cluster.get_status(host).position > position;
    let mut crashed = ring.clone();
    crashed.sort_by_key(|host| !has_applied(host));
    assert!(has_applied(&committer) && !crashed.split_off(5).iter().any(has_applied));
    simulation.cluster.inject_fault(Fault::PowerLoss(crashed.clone()));
    simulation.run_for(5 * SECOND);
    let counts = count_deliveries(&Outcome { report: simulation.finish_without_healing(), start }, "member");
    assert!(
        counts.iter().all(|(host, &count)| count == 1 || crashed.contains(host)),
        "deliveries by host = {counts:?}"
    );
}

/// No replica survives, so only the confirmation's delay can keep the promise.
#[test]
fn flushed_safe_message_has_reached_its_member_when_the_whole_ring_crashes() {
    let mut simulation = Simulation::form_cluster(build_loss_parameters(0, 9));
    let (start, ring) = (simulation.cluster.get_time(), simulation.cluster.list_ring_members());
    let leaves = simulation.cluster.list_hosts_with_role(Role::Leaf);
    let sender = simulation.cluster.connect_client(leaves[0], "sender").unwrap();
    let member = simulation.cluster.connect_client(leaves[1], "member").unwrap();
    simulation.cluster.join_group(member, "g0");
    simulation.run_for(SECOND);
    let delay = Impairment::Delay { probability: 1.0, min: 20 * MILLISECOND, max: 20 * MILLISECOND };
    let rule = LinkRule::impair_inbound(&leaves[1..2], Filter::Kind("StreamDown"), delay);
    simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    assert!(simulation.cluster.send_message(sender, Service::Safe, &["g0"], 100));
    simulation.wait_until("the message is flushed", SECOND, |cluster| cluster.get_unconfirmed_count(sender) == 0);
    simulation.cluster.inject_fault(Fault::PowerLoss(ring));
    simulation.run_for(5 * SECOND);
    let outcome = Outcome { report: simulation.finish_without_healing(), start };
    assert_eq!(count_deliveries(&outcome, "member"), [(leaves[1], 1)].into());
}

/// Crashes the whole ring when `observer` has delivered an unflushed safe message, and its release is on its way to a leaf.
fn assert_leaf_gets_delivered_message(select_observer: fn(&[HostIndex], &[HostIndex]) -> HostIndex) {
    let mut simulation = Simulation::form_cluster(build_loss_parameters(0, 9));
    let (start, ring) = (simulation.cluster.get_time(), simulation.cluster.list_ring_members());
    let leaves = simulation.cluster.list_hosts_with_role(Role::Leaf);
    let (observer, leaf) = (select_observer(&ring, &leaves), leaves[1]);
    let clients = [observer, leaf].map(|host| simulation.cluster.connect_client(host, "member").unwrap());
    clients.iter().for_each(|&client| simulation.cluster.join_group(client, "g0"));
    simulation.run_for(SECOND);
    let delay = Impairment::Delay { probability: 1.0, min: 20 * MILLISECOND, max: 20 * MILLISECOND };
    let rule = LinkRule::impair_inbound(&[leaf], Filter::Kind("StreamDown"), delay);
    simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    assert!(simulation.cluster.send_message(clients[0], Service::Safe, &["g0"], 100));
    // The payload reaches the leaf after 20 ms, and the release after 40 ms.
    simulation.run_for(35 * MILLISECOND);
    simulation.cluster.inject_fault(Fault::PowerLoss(ring));
    simulation.run_for(5 * SECOND);
    let counts = count_deliveries(&Outcome { report: simulation.finish_without_healing(), start }, "member");
    assert_eq!(counts[&observer], 1, "d{observer} has not delivered the message");
    assert_eq!(counts[&leaf], 1, "d{leaf} lacks a delivered safe message");
}

/// Bug 109. Only a replica can tell which items precede the release in a leaf's stream.
#[test]
fn leaves_deliver_the_same_safe_messages_when_the_whole_ring_crashes() {
    assert_leaf_gets_delivered_message(|_, leaves| leaves[0]);
}

/// Bug 109. No survivor knows of the release.
#[test]
fn leaf_delivers_a_safe_message_that_a_member_of_the_crashed_ring_has_delivered() {
    assert_leaf_gets_delivered_message(|ring, _| ring[0]);
}

#[test]
fn daemon_that_recovers_items_continues_its_stream_if_the_ring_returns() {
    let mut parameters = build_loss_parameters(0, 14);
    parameters.settings.removal_timeout = 10 * SECOND;
    let workload = WorkloadParameters { mean_interval: MILLISECOND / 5, ..WorkloadParameters::new(40) };
    let mut loaded = LoadedCluster::start_workload(parameters, workload);
    let (paused, leaves) = (loaded.ring[..5].to_vec(), loaded.simulation.cluster.list_hosts_with_role(Role::Leaf));
    let rule = LinkRule::impair_inbound(&leaves, Filter::Kind("StreamDown"), BLOCKED);
    let loss = loaded.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    loaded.simulation.run_for(30 * MILLISECOND);
    let get_position = |loaded: &LoadedCluster| loaded.simulation.cluster.get_status(leaves[0]).position;
    let position = get_position(&loaded);
    let pause = loaded.simulation.cluster.inject_fault(Fault::Pause(paused));
    loaded.simulation.get_workload_mut().mean_interval = 10 * MILLISECOND;
    loaded.simulation.run_for(3 * SECOND);
    assert!(get_position(&loaded) > position, "d{} has recovered no item", leaves[0]);
    [loss, pause].into_iter().for_each(|fault| loaded.simulation.cluster.heal_fault(fault));
    loaded.finish_run().assert_no_disconnect();
}

#[test]
fn crash_of_the_founder_before_the_first_promotion_disconnects_no_other_client() {
    let mut simulation = Simulation::new(build_parameters(3));
    (0..3).for_each(|host| simulation.cluster.start_daemon(host));
    let clients = [1, 2].map(|host| simulation.cluster.connect_client(host, "member").unwrap());
    clients.iter().for_each(|&client| simulation.cluster.join_group(client, "g0"));
    let is_quorum = |event: &Event| matches!(event, Event::QuorumChange { has_quorum: true });
    simulation.run_until_trigger(Trigger::Event(is_quorum), SECOND).expect("the cluster has a quorum");
    simulation.run_for(Duration::from_millis(2));
    assert_eq!(simulation.cluster.get_status(1).ring, ["d0"]);
    simulation.cluster.inject_fault(Fault::Crash(vec![0]));
    simulation.wait_until("the joins are ordered", 9 * SECOND, |cluster| {
        clients.iter().all(|&client| cluster.is_open(client) && cluster.get_unconfirmed_count(client) == 0)
    });
    simulation.finish_run();
}

/// Bug 902, seed 92500043. One hop of the token between the two survivors must not restart their `removal_timeout` of 10 s.
#[test]
fn late_token_hop_in_a_lost_ring_does_not_postpone_the_notices() {
    for (index, hop_delay) in [8 * SECOND, 5 * SECOND].into_iter().enumerate() {
        let mut parameters = build_parameters(6);
        (parameters.settings.ring_size, parameters.tuning.replica_count) = (4, Some(4));
        let mut simulation = Simulation::form_cluster(parameters);
        simulation.run_for(2 * SECOND);
        let ring = simulation.cluster.list_ring_members();
        let survivors = [ring[index], ring[index + 1]];
        let clients = survivors.map(|host| simulation.cluster.connect_client(host, "member").unwrap());
        clients.iter().for_each(|&client| simulation.cluster.join_group(client, "g0"));
        simulation.run_for(SECOND);
        let rule = LinkRule::impair_pair(survivors[0], survivors[1], Filter::Kind("Token"), BLOCKED);
        let token_loss = simulation.cluster.inject_fault(Fault::Links(vec![rule]));
        assert!(simulation.cluster.send_message(clients[0], Service::Agreed, &["g0"], 100));
        simulation.run_for(30 * MILLISECOND);
        simulation.cluster.inject_fault(Fault::PowerLoss((0..6).filter(|host| !survivors.contains(host)).collect()));
        simulation.run_for(hop_delay);
        simulation.cluster.heal_fault(token_loss);
        simulation.run_for(12 * SECOND - hop_delay);
        let has_open_client = clients.iter().any(|&client| simulation.cluster.is_open(client));
        assert!(!has_open_client, "a client has no notice after 12 s, with hop_delay = {hop_delay:?}");
    }
}

/// Returns a configuration with three ring members, two followers and two leaves.
fn build_follower_parameters() -> Parameters {
    let mut parameters = build_parameters(7);
    (parameters.settings.ring_size, parameters.tuning.replica_count) = (3, Some(5));
    parameters
}

/// Bug 902, seed 96000895. The slow rotation raises the token timeout, for several of which the streams continue.
#[test]
fn loss_of_a_slow_ring_gives_notices_within_two_removal_timeouts() {
    let mut parameters = build_follower_parameters();
    (parameters.settings.removal_timeout, parameters.network.delay) = (2 * SECOND, 30 * MILLISECOND);
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.wait_until("the followers are complete", 10 * SECOND, has_all_replicas);
    simulation.run_for(2 * SECOND);
    let crashed_hosts = simulation.cluster.list_ring_members()[1..].to_vec();
    let hosts = (0..7).filter(|host| !crashed_hosts.contains(host));
    let clients = Vec::from_iter(hosts.map(|host| simulation.cluster.connect_client(host, "client").unwrap()));
    simulation.cluster.inject_fault(Fault::PowerLoss(crashed_hosts));
    let delay = simulation.wait_until("every client has a notice", 10 * SECOND, |cluster| {
        clients.iter().all(|&client| !cluster.is_open(client))
    });
    println!("notice delay: {delay:?}");
    assert!(delay < 4 * SECOND, "the last notice came after {delay:?}");
}

/// Bug 1070. The member reads its queued datagrams before any poll has seen the stall.
#[test]
fn paused_survivor_of_a_lost_ring_does_not_postpone_the_notices() {
    for paused_index in 0..4 {
        let mut simulation = Simulation::form_cluster(build_parameters(9));
        simulation.run_for(2 * SECOND);
        let ring = simulation.cluster.list_ring_members();
        let client = simulation.cluster.connect_client(ring[(paused_index + 1) % 4], "member").unwrap();
        simulation.cluster.join_group(client, "g0");
        simulation.run_for(SECOND);
        let pause = simulation.cluster.inject_fault(Fault::Pause(vec![ring[paused_index]]));
        assert!(simulation.cluster.send_message(client, Service::Agreed, &["g0"], 100));
        simulation.run_for(20 * MILLISECOND);
        simulation.cluster.inject_fault(Fault::PowerLoss(ring[4..].to_vec()));
        simulation.run_for(8 * SECOND);
        simulation.cluster.heal_fault(pause);
        simulation.run_for(4 * SECOND);
        assert!(!simulation.cluster.is_open(client), "no notice after 12 s, with paused_index = {paused_index}");
    }
}

/// Bug 1100. The queued datagrams of the feed show no working ring.
#[test]
fn paused_follower_of_a_lost_ring_does_not_postpone_the_notices() {
    let mut simulation = Simulation::form_cluster(build_follower_parameters());
    simulation.run_for(2 * SECOND);
    let ring = simulation.cluster.list_ring_members();
    let follower = simulation.cluster.list_hosts_with_role(Role::Replica)[0];
    let hosts = (0..7).filter(|host| *host != follower && !ring[1..].contains(host));
    let clients = Vec::from_iter(hosts.map(|host| simulation.cluster.connect_client(host, "client").unwrap()));
    let pause = simulation.cluster.inject_fault(Fault::Pause(vec![follower]));
    simulation.run_for(20 * MILLISECOND);
    simulation.cluster.inject_fault(Fault::PowerLoss(ring[1..].to_vec()));
    simulation.run_for(8 * SECOND);
    simulation.cluster.heal_fault(pause);
    simulation.run_for(4 * SECOND);
    assert!(clients.iter().all(|&client| !simulation.cluster.is_open(client)), "a client has no notice after 12 s");
}

/// Bug 902, seed 96002559. The promotion completes after `removal_timeout`, just before the members would give up.
#[test]
fn learner_keeps_its_snapshot_while_a_stalled_ring_can_promote_it() {
    let mut parameters = build_parameters(3);
    parameters.settings.commit_copies = 1;
    let mut simulation = Simulation::new(parameters);
    simulation.start_cluster(2);
    let client = simulation.cluster.connect_client(0, "member").unwrap();
    simulation.cluster.join_group(client, "g0");
    simulation.run_for(2 * SECOND);
    let rule = LinkRule::impair_all(Filter::Kind("Accepted"), BLOCKED);
    let stall = simulation.cluster.inject_fault(Fault::Links(vec![rule]));
    simulation.cluster.start_daemon(2);
    simulation.run_for(10_250 * MILLISECOND);
    simulation.cluster.heal_fault(stall);
    simulation.run_for(12 * SECOND);
    assert!(simulation.cluster.is_open(client), "the promotion has ended the generation");
    simulation.finish_run();
}
