//! Two generations never order at the same time, however slowly the old one notices that it has lost its daemons.

use std::time::Duration;

use ordercast_core::Time;
use ordercast_core::status::{Event, Role, State};
use ordercast_sim::{
    Cluster, ConnectionIndex, Fault, Filter, HostIndex, HostSet, Impairment, LinkRule, Parameters, Simulation, Trigger,
    WorkloadParameters, get_host_name,
};
use ordercast_wire::request::Service;

use crate::support::{BLOCKED, LoadedCluster, MILLISECOND, SECOND, build_parameters, build_ring_parameters};

/// Returns how long a message that is sent now on `host` waits for its position, and for its confirmation.
fn measure_ordering_delay(simulation: &mut Simulation, host: HostIndex) -> [Duration; 2] {
    let sender = simulation.cluster.connect_client(host, "sender").unwrap();
    assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 100));
    let is_ordered = |cluster: &Cluster| cluster.count_unordered_requests(sender) == 0;
    let ordering_delay = simulation.wait_until("the message is ordered", 2 * SECOND, is_ordered);
    let timeout = (2 * SECOND).saturating_sub(ordering_delay);
    let round_delay = simulation.wait_until("the message is confirmed", timeout, |cluster| cluster.is_flushed(sender));
    [ordering_delay, ordering_delay + round_delay]
}

/// Connects a client to each of `hosts`, which sends every 10 ms for `duration`. Returns the connections.
pub fn send_periodically(simulation: &mut Simulation, hosts: &[HostIndex], duration: Duration) -> Vec<ConnectionIndex> {
    let senders = Vec::from_iter(hosts.iter().map(|&host| simulation.cluster.connect_client(host, "sender").unwrap()));
    for _ in 0..duration.as_millis() / 10 {
        // Messages for absent daemons would stop a ring by backpressure, so the group has no member.
        senders.iter().for_each(|&sender| _ = simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 10));
        simulation.run_for(10 * MILLISECOND);
    }
    senders
}

/// Adds `step_count` times 10 ms to each hop of the present ring, too gradually for a token timeout.
fn slow_down_token(simulation: &mut Simulation, step_count: usize) {
    let delay = Impairment::Delay { probability: 1.0, min: 10 * MILLISECOND, max: 10 * MILLISECOND };
    let rule = LinkRule {
        sources: HostSet::Only(simulation.cluster.list_ring_members()),
        ..LinkRule::impair_all(Filter::Kind("Token"), delay)
    };
    for _ in 0..step_count {
        simulation.cluster.inject_fault(Fault::Links(vec![rule.clone()]));
        simulation.run_for(3 * SECOND);
    }
}

#[test]
fn restarted_majority_waits_for_a_slow_ring() {
    (0..300).step_by(50).for_each(|offset_ms| restart_leaves_of_slow_ring(offset_ms * MILLISECOND));
}

/// `offset` selects the token's position at the restart.
fn restart_leaves_of_slow_ring(offset: Duration) {
    let mut simulation = Simulation::form_cluster(build_ring_parameters(11, 5));
    let ring = simulation.cluster.list_ring_members();
    let leaves = Vec::from_iter((0..11).filter(|host| !ring.contains(host)));
    slow_down_token(&mut simulation, 6);
    simulation.run_for(offset);
    let cluster = &mut simulation.cluster;
    cluster.inject_fault(Fault::Partition(ring.clone()));
    cluster.restart_daemons(&leaves);
    let senders = send_periodically(&mut simulation, &[&ring[..], &leaves].concat(), 2 * SECOND);
    let get_generation = |host| simulation.cluster.get_status(host).generation.expect("the daemon is admitted");
    assert_ne!(get_generation(ring[0]), get_generation(leaves[0]));
    assert!(simulation.cluster.get_unconfirmed_count(senders[ring.len()]) < 10, "the new generation does not order");
    simulation.finish_run();
}

#[test]
fn generation_with_every_host_waits_for_a_ring_of_unlisted_daemons() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(6, 1));
    let unlisted_host = loaded.ring[0];
    // A member that `hosts` ceases to list stays on the ring until its replacement has a snapshot.
    let rule = LinkRule::impair_all(Filter::Kind("TransferDown"), BLOCKED);
    let transfer_fault = loaded.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    (0..6).for_each(|host| loaded.simulation.cluster.set_host_list(host, &loaded.leaves));
    loaded.simulation.run_for(2 * SECOND);
    let status = loaded.simulation.cluster.get_status(unlisted_host);
    assert_eq!((status.ring, status.configured_daemon_count), (vec![get_host_name(unlisted_host)], 5));
    loaded.simulation.cluster.inject_fault(Fault::Partition(vec![unlisted_host]));
    loaded.simulation.cluster.heal_fault(transfer_fault);
    loaded.run_fault(Fault::Crash(loaded.leaves.clone()), Duration::ZERO);
    loaded.run_fault(Fault::Pause(vec![unlisted_host]), 800 * MILLISECOND);
    assert_eq!(loaded.finish_run().report.analysis.summary.generation_count, 2);
}

/// The ring never learns of the new list, in which every host is present without it.
#[test]
fn generation_with_every_host_waits_for_a_ring_of_the_host_that_it_has_retired() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(6, 1));
    let (retired_host, leaves) = (loaded.ring[0], loaded.leaves.clone());
    let cluster = &mut loaded.simulation.cluster;
    cluster.inject_fault(Fault::Partition(vec![retired_host]));
    let pause = cluster.inject_fault(Fault::Pause(vec![retired_host]));
    leaves.iter().for_each(|&host| cluster.set_host_list(host, &leaves));
    cluster.restart_daemons(&leaves);
    let senders = send_periodically(&mut loaded.simulation, &leaves, 800 * MILLISECOND);
    assert!(loaded.simulation.cluster.get_unconfirmed_count(senders[0]) < 10, "the new generation does not order");
    loaded.simulation.cluster.heal_fault(pause);
    loaded.simulation.run_for(SECOND);
    loaded.simulation.cluster.set_host_list(retired_host, &leaves);
    assert_eq!(loaded.finish_run().report.analysis.summary.generation_count, 2);
}

/// The quorum never lapses: the restarted daemon is admitted before the other one fails.
#[test]
fn quorum_that_depends_on_a_restarted_daemon_waits_for_other_leases() {
    let mut parameters = build_ring_parameters(3, 1);
    parameters.settings.commit_copies = 1;
    let mut loaded = LoadedCluster::start_default(parameters);
    loaded.run_fault(Fault::Crash(vec![loaded.leaves[0]]), 200 * MILLISECOND);
    loaded.simulation.wait_until_formed();
    loaded.simulation.cluster.inject_fault(Fault::Crash(vec![loaded.leaves[1]]));
    loaded.simulation.run_for(200 * MILLISECOND);
    for delay in measure_ordering_delay(&mut loaded.simulation, loaded.ring[0]).map(|delay| 200 * MILLISECOND + delay) {
        assert!((1150 * MILLISECOND..1300 * MILLISECOND).contains(&delay), "{delay:?} passed since the admission");
    }
    loaded.finish_run();
}

#[test]
fn generation_with_every_host_waits_400_ms() {
    let mut simulation = Simulation::form_cluster(build_parameters(3));
    let formed_at = simulation.cluster.get_time();
    for delay in measure_ordering_delay(&mut simulation, 0) {
        assert!(formed_at + delay > Time(0) + 400 * MILLISECOND && delay < 500 * MILLISECOND, "{delay:?}");
    }
}

#[test]
fn promoted_members_continue_the_wait_of_a_failed_founder() {
    let mut simulation = Simulation::new(build_ring_parameters(9, 5));
    (0..7).for_each(|host| simulation.cluster.start_daemon(host));
    simulation.wait_until("the ring is complete", SECOND / 2, |cluster| {
        (0..7).all(|host| cluster.get_status(host).state == State::Active) && cluster.list_ring_members().len() == 5
    });
    let founder = simulation.cluster.list_ring_members()[0];
    simulation.cluster.inject_fault(Fault::Crash(vec![founder]));
    let ordered_at = simulation.cluster.get_time() + measure_ordering_delay(&mut simulation, (founder + 1) % 7)[0];
    assert!(ordered_at > Time(0) + 1200 * MILLISECOND, "it was ordered at {ordered_at:?}");
}

#[test]
fn ring_that_is_too_slow_for_the_lease_reports_it() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(9, 9));
    slow_down_token(&mut loaded.simulation, 9);
    loaded.simulation.run_for(3 * SECOND);
    // The lapse outlasts `removal_timeout`, so it ends one generation. Each of the two reports it once.
    let outcome = loaded.finish_run();
    let is_abandonment = |event: &Event| matches!(event, Event::GenerationAbandoned { .. });
    assert_eq!(outcome.count_events(is_abandonment), 1);
    let abandoned_at = outcome.list_events().find(|reported| is_abandonment(&reported.event)).unwrap().time;
    let reports = outcome.list_events().filter(|reported| matches!(reported.event, Event::SlowRing { .. }));
    assert_eq!(Vec::from_iter(reports.map(|reported| reported.time < abandoned_at)), [true, false]);
}

/// The decision and the first token wait in the learner's socket, so the lease in that token is older than it seems.
#[test]
fn member_that_learns_its_promotion_late_inherits_no_expired_lease() {
    let mut parameters = build_ring_parameters(7, 2);
    parameters.settings.commit_copies = 1;
    let mut simulation = Simulation::new(parameters);
    simulation.start_cluster(5);
    simulation.run_for(2 * SECOND);
    let [leader, stopped] = simulation.cluster.list_ring_members()[..] else {
        unreachable!("the ring has two members")
    };
    let stop = simulation.cluster.inject_fault(Fault::Stop(vec![stopped]));
    let [_, learner] = simulation.run_until_trigger(Trigger::Datagram("TransferDown"), SECOND).expect("a transfer");
    while simulation.run_until_trigger(Trigger::Datagram("Decided"), SECOND).expect("a decision")[1] != learner {}
    let learner_pause = simulation.cluster.inject_fault(Fault::Pause(vec![learner]));
    simulation.run_for(5 * MILLISECOND);
    let cluster = &mut simulation.cluster;
    // The other leaf now belongs to the learner, and has not heard of this epoch. It is a voter of both generations.
    let is_current = |host: &HostIndex| cluster.get_status(*host).ring_epoch == cluster.get_status(leader).ring_epoch;
    let mut leaves = (0..5).filter(|host| ![leader, stopped, learner].contains(host));
    let kept_leaf = leaves.find(is_current).expect("the leader keeps a leaf");
    let minority = [leader, learner, kept_leaf];
    let majority = Vec::from_iter((0..7).filter(|host| !minority.contains(host)));
    let pause = cluster.inject_fault(Fault::Pause(vec![leader, kept_leaf]));
    cluster.inject_fault(Fault::Partition(minority.to_vec()));
    cluster.heal_fault(stop);
    // With generation files, a founding that needs the two new hosts would wait for the end of the first generation.
    cluster.reboot_hosts(&majority);
    let senders = send_periodically(&mut simulation, &majority, 2 * SECOND);
    assert!(simulation.cluster.get_unconfirmed_count(senders[0]) < 10, "the new generation does not order");
    [pause, learner_pause].into_iter().for_each(|fault| simulation.cluster.heal_fault(fault));
    send_periodically(&mut simulation, &minority, SECOND);
    simulation.finish_run();
}

/// The leaf's last acknowledgements arrive after it has restarted and joined another generation.
#[test]
fn leaf_that_is_resumed_on_late_datagrams_restores_no_quorum() {
    let mut parameters = build_ring_parameters(3, 1);
    parameters.settings.commit_copies = 1;
    let mut simulation = Simulation::new(parameters);
    simulation.start_cluster(2);
    simulation.run_for(2 * SECOND);
    let (member, majority) = (0, [1, 2]);
    assert_eq!(simulation.cluster.list_ring_members(), [member]);
    let delay = Impairment::Delay { probability: 1.0, min: 3 * SECOND, max: 3 * SECOND };
    simulation.cluster.inject_fault(Fault::Links(vec![LinkRule::impair_inbound(&[member], Filter::All, delay)]));
    simulation.run_for(SECOND);
    simulation.cluster.inject_fault(Fault::Partition(vec![member]));
    // With the leaf's generation file, a founding that needs the new host would wait for the end of the first generation.
    let crash = simulation.cluster.inject_fault(Fault::Crash(majority.to_vec()));
    simulation.cluster.get_config_mut(1).tuning.inherited_presence = None;
    simulation.cluster.heal_fault(crash);
    let senders = send_periodically(&mut simulation, &[0, 1, 2], 4 * SECOND);
    assert!(simulation.cluster.get_unconfirmed_count(senders[1]) < 10, "the new generation does not order");
    assert!(simulation.cluster.events.iter().any(|reported| matches!(reported.event, Event::Resumption { .. })));
    simulation.finish_run();
}

/// The simulator's check for two ordering components decides this test.
#[test]
fn ring_that_resumes_beside_a_new_generation_orders_nothing() {
    for ring_size in [1, 3] {
        for extra_ms in (0..900).step_by(100) {
            let mut parameters = build_ring_parameters(9, ring_size);
            (parameters.settings.removal_timeout, parameters.settings.commit_copies) = (SECOND, ring_size.div_ceil(2));
            let mut loaded = LoadedCluster::start_default(parameters);
            loaded.run_fault(Fault::Pause(loaded.ring.clone()), (900 + extra_ms) * MILLISECOND);
            loaded.finish_run();
        }
    }
}

#[test]
fn ring_that_resumes_into_a_reformation_orders_nothing() {
    for seed in 0..12 {
        let mut parameters = Parameters { seed, ..build_ring_parameters(5, 3) };
        (parameters.settings.removal_timeout, parameters.settings.commit_copies) = (SECOND, 2);
        let mut loaded = LoadedCluster::start_default(parameters);
        let crashed = loaded.ring.remove(1 + seed as usize % 2);
        loaded.run_fault(Fault::Crash(vec![crashed]), 300 * MILLISECOND);
        loaded.simulation.run_until_trigger(Trigger::Datagram("Prepare"), SECOND).expect("a promotion starts");
        loaded.run_fault(Fault::Pause(loaded.ring.clone()), 2 * SECOND);
        loaded.finish_run();
    }
}

#[test]
fn leader_without_leaves_orders_nothing_in_the_first_rotation_of_an_epoch() {
    (50..100).step_by(10).for_each(|delay_ms| reform_resumed_ring(3, delay_ms * MILLISECOND));
}

#[test]
fn leader_that_takes_over_every_leaf_does_not_count_them_as_verified() {
    (50..100).step_by(10).for_each(|delay_ms| reform_resumed_ring(2, delay_ms * MILLISECOND));
}

/// Resumes a ring beside a new generation, and breaks the link to its last member after `delay`. The leader has no leaf
/// to verify, so its own lease is valid again before the other members suspend their leaves.
fn reform_resumed_ring(ring_size: usize, delay: Duration) {
    let host_count = 2 * ring_size + 1;
    let mut parameters =
        Parameters { failure_domain_count: ring_size - 1, ..build_ring_parameters(host_count, ring_size) };
    (parameters.settings.removal_timeout, parameters.settings.commit_copies) = (SECOND, 2);
    let mut simulation = Simulation::new(parameters);
    simulation.cluster.get_config_mut(0).failure_domain = "leader".into();
    simulation.start_cluster(host_count);
    let mut loaded = LoadedCluster::load_simulation(simulation, WorkloadParameters::new(2 * host_count));
    // A restarted leaf gets an upstream in its own failure domain.
    for leaf in loaded.leaves.clone() {
        loaded.simulation.cluster.restart_daemons(&[leaf]);
        loaded.simulation.run_for(SECOND);
    }
    let get_upstream = |&leaf: &HostIndex| loaded.simulation.cluster.get_status(leaf).upstream;
    assert!(loaded.ring[0] == 0 && loaded.leaves.iter().all(|leaf| get_upstream(leaf) != Some(get_host_name(0))));
    loaded.run_fault(Fault::Pause(loaded.ring.clone()), 3 * SECOND);
    loaded.simulation.run_for(delay);
    let [.., sender, receiver] = loaded.ring[..] else { unreachable!("the ring has two or more members") };
    let rule = LinkRule::impair_pair(sender, receiver, Filter::Kind("Token"), BLOCKED);
    loaded.run_fault(Fault::Links(vec![rule]), 200 * MILLISECOND);
    assert_eq!(loaded.finish_run().report.analysis.summary.generation_count, 2);
}

#[test]
fn restarted_majority_orders_nothing_until_the_partitioned_ring_has_stopped() {
    for pause_ms in (0..800).step_by(50) {
        let mut parameters = build_ring_parameters(9, 3);
        parameters.settings.removal_timeout = 2 * SECOND;
        let mut loaded = LoadedCluster::start_default(parameters);
        loaded.simulation.cluster.inject_fault(Fault::Partition(loaded.ring.clone()));
        loaded.run_fault(Fault::Crash(loaded.leaves.clone()), Duration::ZERO);
        loaded.run_fault(Fault::Pause(loaded.ring.clone()), pause_ms * MILLISECOND);
        assert_eq!(loaded.finish_run().report.analysis.summary.generation_count, 2);
    }
}

#[test]
fn stale_datagrams_do_not_renew_the_quorum_of_a_resumed_ring() {
    let mut parameters = build_ring_parameters(9, 3);
    parameters.settings.removal_timeout = SECOND;
    let mut loaded = LoadedCluster::start_default(parameters);
    loaded.run_fault(Fault::Pause(loaded.ring.clone()), 2 * SECOND);
    for _ in 0..20 {
        loaded.simulation.cluster.replay_datagrams(&loaded.ring);
        loaded.simulation.run_for(20 * MILLISECOND);
    }
    assert_eq!(loaded.finish_run().report.analysis.summary.generation_count, 2);
}

/// The members have no leaves, and every follower answers. Only the leaves' own echoes are missing.
#[test]
fn replicas_that_resume_beside_a_new_generation_order_nothing() {
    for pause_ms in (400..2000).step_by(400) {
        let mut parameters = build_ring_parameters(21, 3);
        (parameters.settings.commit_copies, parameters.tuning.replica_count) = (2, Some(10));
        let mut simulation = Simulation::form_cluster(parameters);
        simulation.wait_until_replicated(10);
        simulation.run_for(2 * SECOND);
        let leaves = simulation.cluster.list_hosts_with_role(Role::Leaf);
        let replicas = Vec::from_iter((0..21).filter(|host| !leaves.contains(host)));
        simulation.cluster.inject_fault(Fault::Partition(replicas.clone()));
        let pause = simulation.cluster.inject_fault(Fault::Pause(replicas.clone()));
        simulation.cluster.restart_daemons(&leaves);
        let senders = send_periodically(&mut simulation, &leaves[..1], pause_ms * MILLISECOND);
        simulation.cluster.heal_fault(pause);
        send_periodically(&mut simulation, &replicas, 2 * SECOND);
        assert_eq!(simulation.cluster.get_unconfirmed_count(senders[0]), 0, "the new generation does not order");
        simulation.finish_run();
    }
}
