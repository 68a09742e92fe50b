//! The role of a follower: its failure as a relay, its demotion, and its promotion to the ring.

use ordercast_core::status::{DemotionReason, Event, Role};
use ordercast_sim::{Fault, Filter, Impairment, LinkRule, Simulation, Trigger, WorkloadParameters, get_host_name};
use ordercast_wire::request::Service;

use super::setup::{LINK, REPLICA_COUNT, ReplicaCluster, assert_stable_roles, build_delay, build_replica_parameters};
use crate::support::{BLOCKED, MILLISECOND, Outcome, SECOND, build_ring_parameters};

fn start_loaded_cluster(simulation: Simulation) -> ReplicaCluster {
    let mut cluster = ReplicaCluster::start_cluster(simulation);
    cluster.simulation.start_workload(WorkloadParameters::new(cluster.simulation.cluster.parameters.host_count));
    cluster.run_for(200 * MILLISECOND);
    cluster
}

/// The 3 members feed 12 followers, and 6 of those relay to the others.
#[test]
fn failure_of_a_relay_affects_no_other_daemon() {
    let mut parameters = build_replica_parameters();
    (parameters.host_count, parameters.configured_host_count, parameters.tuning.replica_count) = (30, 30, Some(21));
    for follower_index in (0..18).step_by(2) {
        let mut cluster = start_loaded_cluster(Simulation::new(parameters.clone()));
        let failing_hosts = vec![cluster.followers[follower_index]];
        let faults = [Fault::PowerLoss, Fault::Pause, Fault::Stop];
        cluster.inject_fault(faults[follower_index / 2 % 3](failing_hosts.clone()));
        cluster.run_for(SECOND);
        let outcome = cluster.finish_run();
        outcome.assert_only_affected(&failing_hosts);
        outcome.assert_max_reformations(0);
        outcome.assert_max_wait(&failing_hosts, 600 * MILLISECOND);
    }
}

#[test]
fn follower_replaces_a_ring_member_without_a_snapshot() {
    for member_index in 0..3 {
        let mut cluster = start_loaded_cluster(Simulation::new(build_replica_parameters()));
        let member = cluster.ring[member_index];
        cluster.impair_links(LinkRule::impair_all(Filter::Kind("TransferDown"), BLOCKED));
        cluster.inject_fault(Fault::PowerLoss(vec![member]));
        cluster.run_for(1500 * MILLISECOND);
        let ring = cluster.simulation.cluster.list_ring_members();
        assert_eq!(ring.iter().filter(|host| cluster.followers.contains(host)).count(), 1, "ring = {ring:?}");
        cluster.simulation.cluster.heal_all_faults();
        cluster.simulation.wait_until_replicated(REPLICA_COUNT);
        cluster.finish_run().assert_only_affected(&[member]);
    }
}

#[test]
fn follower_without_a_feed_is_replaced_and_its_leaves_are_not_suspended() {
    for kind in ["FeedDown", "FeedUp"] {
        let mut cluster = start_loaded_cluster(Simulation::new(build_replica_parameters()));
        let follower = cluster.sender.upstream;
        let rules = LinkRule::impair_inbound(&[follower], Filter::Kind(kind), BLOCKED).add_reverse_direction();
        cluster.inject_fault(Fault::Links(rules));
        cluster.run_for(2 * SECOND);
        assert_ne!(cluster.simulation.cluster.get_upstream(cluster.sender.host), Some(follower));
        let outcome = cluster.finish_run();
        outcome.assert_only_affected(&[follower]);
        outcome.assert_no_disconnect();
        outcome.assert_max_wait(&[follower], SECOND);
    }
}

/// Drops what a follower sends to the members and `filter` matches, and expects a demotion that `is_expected` accepts.
fn expect_demotion_after_loss(filter: Filter, is_expected: fn(DemotionReason) -> bool) {
    let mut cluster = start_loaded_cluster(Simulation::new(build_replica_parameters()));
    let follower = cluster.sender.upstream;
    for member in cluster.ring.clone() {
        cluster.impair_links(LinkRule::impair_pair(follower, member, filter, BLOCKED));
    }
    cluster.run_for(SECOND);
    let (outcome, name) = (cluster.finish_run(), get_host_name(follower));
    let is_demotion =
        |event: &Event| matches!(event, Event::Demotion { daemon, reason } if *daemon == name && is_expected(*reason));
    assert!(outcome.count_events(is_demotion) > 0);
    outcome.assert_only_affected(&[]);
}

/// The follower acknowledges its feed, but no datagram with a report reaches its feeder.
#[test]
fn follower_without_reports_is_demoted() {
    expect_demotion_after_loss(Filter::KindLargerThan("FeedUp", 80), |reason| reason == DemotionReason::Unresponsive);
}

/// Its pings to the members are lost too, so it can count as slow first.
#[test]
fn follower_that_reaches_the_members_only_with_short_datagrams_is_demoted() {
    expect_demotion_after_loss(Filter::LargerThan(80), |_| true);
}

/// Each follower answers and reports, but gets the log more slowly than the ring commits it. The first two use up the spare
/// replicas, so only its feeder's limit demotes the third.
#[test]
fn lagging_follower_is_demoted() {
    let mut simulation = Simulation::new(build_replica_parameters());
    (REPLICA_COUNT..24).for_each(|host| simulation.cluster.get_config_mut(host).tuning.is_leaf_only = true);
    let mut cluster = start_loaded_cluster(simulation);
    let followers = cluster.followers[..3].to_vec();
    for (&follower, step_count) in followers.iter().zip([4, 4, 20]) {
        for _ in 0..step_count {
            let rule = LinkRule::impair_inbound(&[follower], Filter::Kind("FeedDown"), build_delay(40 * MILLISECOND));
            cluster.inject_fault(Fault::Links(vec![rule]));
            cluster.run_for(100 * MILLISECOND);
        }
    }
    let outcome = cluster.finish_run();
    for (&follower, reason) in
        followers.iter().zip([DemotionReason::Slow, DemotionReason::Slow, DemotionReason::Lagging])
    {
        let demotion = Event::Demotion { daemon: get_host_name(follower), reason };
        assert!(outcome.count_events(|event| *event == demotion) > 0, "no {demotion:?}");
    }
    outcome.assert_only_affected(&followers);
}

#[test]
fn follower_that_loses_most_large_datagrams_is_demoted() {
    let mut cluster = start_loaded_cluster(Simulation::new(build_replica_parameters()));
    let follower = cluster.sender.upstream;
    let rule = LinkRule::impair_inbound(&[follower], Filter::LargerThan(1200), Impairment::Loss(0.9));
    cluster.simulation.get_workload_mut().safe_probability = 0.5;
    cluster.inject_fault(Fault::Links(vec![rule]));
    cluster.run_for(3 * SECOND);
    let outcome = cluster.finish_run();
    let demotion = Event::Demotion { daemon: get_host_name(follower), reason: DemotionReason::Slow };
    assert!(outcome.count_events(|event| *event == demotion) > 0);
    outcome.assert_only_affected(&[follower]);
}

#[test]
fn at_most_a_sixth_of_the_replicas_leave_as_slow_hosts_at_once() {
    assert_a_sixth_of_the_replicas_leave(Filter::All);
}

/// Bug 670.
#[test]
#[should_panic(expected = "followers = ")]
fn a_sixth_of_the_replicas_leave_if_only_their_links_are_late() {
    assert_a_sixth_of_the_replicas_leave(LINK);
}

fn assert_a_sixth_of_the_replicas_leave(filter: Filter) {
    let mut cluster = start_loaded_cluster(Simulation::new(build_replica_parameters()));
    let leaves = cluster.leaves.clone();
    cluster.impair_links(LinkRule::impair_inbound(&leaves, Filter::Kind("TransferDown"), BLOCKED));
    let late_hosts = Vec::from_iter(cluster.followers.iter().copied().take(3));
    cluster.impair_links(LinkRule::impair_inbound(&late_hosts, filter, build_delay(20 * MILLISECOND)));
    cluster.impair_links(LinkRule::impair_all(Filter::Kind("Token"), build_delay(10 * MILLISECOND)));
    cluster.run_for(2 * SECOND);
    let followers = cluster.simulation.cluster.list_hosts_with_role(Role::Replica);
    assert_eq!(followers.len(), cluster.followers.len() - REPLICA_COUNT / 6, "followers = {followers:?}");
    cluster.finish_run().assert_only_affected(&late_hosts);
}

#[test]
fn follower_is_demoted_only_if_its_host_is_far_later_than_the_others() {
    assert_only_a_later_follower_is_demoted(Filter::All);
}

/// Bug 670.
#[test]
#[should_panic(expected = "the follower was not demoted")]
fn follower_is_demoted_only_if_its_links_are_far_later_than_the_others() {
    assert_only_a_later_follower_is_demoted(LINK);
}

/// A delay on every host makes none of them slow.
fn assert_only_a_later_follower_is_demoted(filter: Filter) {
    for is_every_host_late in [false, true] {
        let mut cluster = start_loaded_cluster(Simulation::new(build_replica_parameters()));
        let follower = cluster.sender.upstream;
        let late_hosts = if is_every_host_late { cluster.followers.clone() } else { vec![follower] };
        cluster.impair_links(LinkRule::impair_inbound(&late_hosts, filter, build_delay(10 * MILLISECOND)));
        cluster.run_for(2 * SECOND);
        let outcome = cluster.finish_run();
        let demotion = Event::Demotion { daemon: get_host_name(follower), reason: DemotionReason::Slow };
        if is_every_host_late {
            assert_stable_roles(&outcome);
        } else {
            assert!(outcome.count_events(|event| *event == demotion) > 0, "the follower was not demoted");
            outcome.assert_only_affected(&[follower]);
        }
    }
}

#[test]
fn leaf_only_daemons_never_become_replicas() {
    let mut simulation = Simulation::new(build_replica_parameters());
    // The founder is among them, and exactly `REPLICA_COUNT` other daemons remain.
    let leaf_only_hosts = Vec::from_iter((0..24).step_by(2));
    leaf_only_hosts.iter().for_each(|&host| simulation.cluster.get_config_mut(host).tuning.is_leaf_only = true);
    let mut cluster = start_loaded_cluster(simulation);
    assert_eq!(cluster.leaves, leaf_only_hosts);
    let failing_hosts = vec![cluster.ring[0], cluster.followers[0]];
    cluster.inject_fault(Fault::PowerLoss(failing_hosts.clone()));
    let snapshot_hosts = cluster.simulation.run_until_trigger(Trigger::Datagram("TransferDown"), 3 * SECOND);
    assert_eq!(snapshot_hosts, None);
    assert_eq!(cluster.simulation.cluster.list_hosts_with_role(Role::Leaf), leaf_only_hosts);
    cluster.finish_run().assert_only_affected(&failing_hosts);
}

/// The leader selects a learner for the ring whose `AddFollowers` record is still on its way. That daemon then gets its
/// feed before the second snapshot. That needs a stop whose drain ends at that time, so the stop's lead varies.
#[test]
fn late_snapshot_does_not_replace_the_state_of_a_new_follower() {
    for stop_lead_ms in (0..180).step_by(3).chain((180..800).step_by(10)) {
        let stop_lead = stop_lead_ms as u32 * MILLISECOND;
        let mut parameters = build_ring_parameters(8, 3);
        (parameters.settings.commit_copies, parameters.tuning.replica_count) = (3, Some(8));
        parameters.network.delay = 5 * MILLISECOND;
        let mut simulation = Simulation::new(parameters);
        let snapshot_delay = LinkRule::impair_all(Filter::Kind("TransferDown"), build_delay(40 * MILLISECOND));
        // This lengthens the time from the leader's request until it has applied the record.
        let commit_delay = LinkRule::impair_all(Filter::Kind("Progress"), build_delay(15 * MILLISECOND));
        simulation.cluster.inject_fault(Fault::Noise(vec![snapshot_delay, commit_delay]));
        simulation.start_cluster(8);
        // The first learners become ready at a time that varies around that of the member's stop.
        let ack_loss = LinkRule::impair_all(Filter::Kind("TransferUp"), BLOCKED);
        let ack_loss = simulation.cluster.inject_fault(Fault::Noise(vec![ack_loss]));
        simulation.start_workload(WorkloadParameters { mean_interval: 10 * MILLISECOND, ..WorkloadParameters::new(8) });
        let (start, member) = (simulation.cluster.get_time(), simulation.cluster.list_ring_members()[1]);
        simulation.run_for((400 * MILLISECOND).saturating_sub(stop_lead));
        simulation.cluster.inject_fault(Fault::Stop(vec![member]));
        simulation.run_for(stop_lead);
        simulation.cluster.heal_fault(ack_loss);
        simulation.run_for(2 * SECOND);
        Outcome { report: simulation.finish_run(), start }.assert_only_affected(&[member]);
    }
}

/// A pause does not count toward the suspension of the followers, whose last reports must not renew the lease.
#[test]
fn paused_ring_orders_nothing_after_its_followers_have_founded_a_generation() {
    let mut parameters = build_ring_parameters(11, 5);
    parameters.tuning.replica_count = Some(11);
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.wait_until_replicated(11);
    simulation.run_for(SECOND);
    let [ring, followers] = [Role::RingMember, Role::Replica].map(|role| simulation.cluster.list_hosts_with_role(role));
    let old_sender = simulation.cluster.connect_client(ring[0], "sender").unwrap();
    let pause = simulation.cluster.inject_fault(Fault::Pause(ring.clone()));
    simulation.cluster.inject_fault(Fault::Partition(ring));
    simulation.cluster.restart_daemons(&followers);
    let new_sender = simulation.cluster.connect_client(followers[0], "sender").unwrap();
    assert!(simulation.cluster.send_message(new_sender, Service::Agreed, &["g0"], 10));
    simulation
        .wait_until("the new generation orders", 3 * SECOND, |cluster| cluster.get_unconfirmed_count(new_sender) == 0);
    simulation.cluster.heal_fault(pause);
    assert!(simulation.cluster.send_message(old_sender, Service::Agreed, &["g0"], 10));
    simulation.run_for(SECOND);
    assert_eq!(simulation.cluster.count_unordered_requests(old_sender), 1);
    simulation.finish_run();
}

/// The other replicas open their links of its new term before its feed arrives, while it still answers as a former replica.
#[test]
fn former_replica_keeps_the_links_of_its_next_term() {
    let mut parameters = build_replica_parameters();
    parameters.host_count = REPLICA_COUNT + 1;
    parameters.configured_host_count = parameters.host_count;
    let mut simulation = Simulation::new(parameters);
    simulation.cluster.get_config_mut(REPLICA_COUNT).tuning.is_leaf_only = true;
    let mut cluster = start_loaded_cluster(simulation);
    let follower = cluster.followers[4];
    let pause = cluster.inject_fault(Fault::Pause(vec![follower]));
    cluster.run_for(400 * MILLISECOND);
    cluster.heal_fault(pause);
    let rule = LinkRule::impair_inbound(&[follower], Filter::Kind("FeedDown"), build_delay(40 * MILLISECOND));
    let feed_delay = cluster.impair_links(rule);
    for role in [Role::Leaf, Role::Replica] {
        let goal = format!("d{follower} has the role {role:?}");
        cluster
            .simulation
            .wait_until(&goal, 3 * SECOND, |cluster| cluster.list_hosts_with_role(role).contains(&follower));
    }
    cluster.heal_fault(feed_delay);
    cluster.run_for(SECOND);
    let count_fetches = |cluster: &ReplicaCluster| -> u64 {
        (0..REPLICA_COUNT).map(|host| cluster.get_counters(host).payload_fetch_count).sum()
    };
    let previous_count = count_fetches(&cluster);
    cluster.run_for(SECOND);
    assert_eq!(count_fetches(&cluster), previous_count, "pushes do not arrive");
    cluster.finish_run().assert_only_affected(&[follower]);
}
