//! How long the ring takes to replace its failed members, when its links have little spare capacity.

use std::collections::BTreeSet;
use std::time::Duration;

use ordercast_core::Time;
use ordercast_core::status::Event;
use ordercast_sim::{
    Cluster, Fault, Filter, HostIndex, Impairment, LinkCapacity, LinkRule, Parameters, Simulation, Trigger,
    WorkloadParameters, parse_host_name,
};
use ordercast_wire::request::Service;

use crate::support::{
    BLOCKED, LoadedCluster, MILLISECOND, SECOND, build_entry_loss, build_member_loss, build_parameters,
    build_ring_parameters, build_uniform_loss, disable_followers,
};

const HOST_COUNT: usize = 40;

/// A log of 35 MB/s on links of 1 Gbit/s with a round trip of 4 ms. Each message goes to about 4 daemons.
fn start_busy_cluster(mut parameters: Parameters) -> LoadedCluster {
    parameters.network.bytes_per_microsecond = 125;
    (parameters.network.delay, parameters.network.jitter) = (3 * MILLISECOND / 2, MILLISECOND);
    let workload = WorkloadParameters {
        group_count: 400,
        initial_group_count: 5,
        mean_interval: SECOND / 4400,
        safe_probability: 0.005,
        extra_destination_probability: 0.0,
        min_payload_bytes: 8000,
        max_payload_bytes: 8000,
        ..WorkloadParameters::new(2 * HOST_COUNT)
    };
    let mut loaded = LoadedCluster::start_workload(parameters, workload);
    // The backlog of the generation's first 400 ms drains.
    loaded.simulation.run_for(SECOND);
    loaded
}

fn get_max_log_bytes(simulation: &Simulation) -> u64 {
    simulation.cluster.iterate_nodes().map(|node| node.get_counters().log_bytes).max().expect("a daemon runs")
}

#[test]
fn busy_ring_replaces_its_members_within_2_s() {
    for (seed, member_count, replica_count) in [(0, 1, None), (1, 3, None), (0, 1, Some(9)), (1, 3, Some(9))] {
        let mut parameters = Parameters { seed, ..build_parameters(HOST_COUNT) };
        parameters.tuning.replica_count = replica_count;
        let mut loaded = start_busy_cluster(parameters);
        let hosts = loaded.ring[3..3 + member_count].to_vec();
        loaded.simulation.cluster.inject_fault(Fault::Crash(hosts.clone()));
        let duration = loaded.simulation.wait_until("the ring is complete", 2 * SECOND, |cluster| {
            let ring = cluster.list_ring_members();
            ring.len() == 9 && hosts.iter().all(|host| !ring.contains(host))
        });
        let log_bytes = get_max_log_bytes(&loaded.simulation);
        println!("{member_count} members replaced in {duration:.0?}, with a log of {log_bytes} bytes");
        assert!(log_bytes < 24 << 20, "a member holds a log of {log_bytes} bytes");
        let outcome = loaded.finish_run();
        outcome.assert_only_affected(&hosts);
        outcome.assert_max_reformations(2);
    }
}

fn list_first_promoted_hosts(cluster: &Cluster, start: Time) -> Vec<HostIndex> {
    let promoted =
        cluster.events.iter().filter(|reported| reported.time > start).find_map(|reported| match &reported.event {
            Event::Reformation { added, .. } if !added.is_empty() => Some(added),
            _ => None,
        });
    promoted.into_iter().flatten().map(|name| parse_host_name(name)).collect()
}

/// Seven members cannot carry this log of 56 MB/s, so their transmit queues drop many of the learners' copies. The leader's
/// link has the longest queue.
#[test]
fn overloaded_ring_replaces_its_members_within_2_s() {
    let (host_count, group_count, send_interval) = (81, 9, SECOND / 14_000);
    // In the second case, the learners fall far behind before they can request a repair.
    for (seed, blocked_time, replica_count) in
        [(0, Duration::ZERO, Some(9)), (1, SECOND, Some(9)), (0, Duration::ZERO, None), (1, SECOND, None)]
    {
        let mut parameters = Parameters { seed, ..build_parameters(host_count) };
        parameters.tuning.replica_count = replica_count;
        (parameters.settings.max_datagram_bytes, parameters.tuning.receive_buffer_bytes) = (8900, 8 << 20);
        (parameters.network.delay, parameters.network.jitter) = (MILLISECOND, MILLISECOND / 2);
        (parameters.network.bytes_per_microsecond, parameters.network.transmit_queue_bytes) = (140, 2800 << 10);
        let workload = WorkloadParameters { mean_interval: 10 * MILLISECOND, ..WorkloadParameters::new(host_count) };
        let mut loaded = LoadedCluster::start_workload(parameters, workload);
        let (simulation, crashed) = (&mut loaded.simulation, &loaded.ring[3..5].to_vec());
        // The workload's monitors join all of its groups, which would load their upstreams more than the others.
        let connections = Vec::from_iter((0..host_count).filter(|host| !crashed.contains(host)).map(|host| {
            let connection = simulation.cluster.connect_client(host, "load").unwrap();
            simulation.cluster.join_group(connection, &format!("load{}", host % group_count));
            connection
        }));
        let mut sends = connections.iter().cycle().zip((0..group_count).cycle());
        let mut run_load = |simulation: &mut Simulation, duration: Duration| {
            for (&sender, group) in sends.by_ref().take(duration.div_duration_f64(send_interval) as usize) {
                simulation.cluster.send_message(sender, Service::Agreed, &[&format!("load{group}")], 4000);
                simulation.run_for(send_interval);
            }
        };
        let leader_link = LinkCapacity { bytes_per_microsecond: 115, transmit_queue_bytes: 8 << 20 };
        simulation.cluster.inject_fault(Fault::SlowLink(vec![loaded.ring[0]], leader_link));
        run_load(simulation, SECOND / 2);
        simulation.cluster.inject_fault(Fault::Crash(crashed.clone()));
        let crashed_at = simulation.cluster.get_time();
        let request_rule = LinkRule::impair_outbound(&loaded.leaves, Filter::Kind("RepairRequest"), BLOCKED);
        let request_fault = simulation.cluster.inject_fault(Fault::Noise(vec![request_rule]));
        run_load(simulation, blocked_time);
        let first_replacements = list_first_promoted_hosts(&simulation.cluster, crashed_at);
        simulation.cluster.heal_fault(request_fault);
        while simulation.cluster.list_ring_members().iter().filter(|host| !crashed.contains(host)).count() < 9 {
            assert!(simulation.cluster.get_time() - crashed_at < 2 * SECOND, "the ring is incomplete, seed = {seed}");
            run_load(simulation, 20 * MILLISECOND);
        }
        println!("replaced in {:.0?}", simulation.cluster.get_time() - crashed_at);
        let outcome = loaded.finish_run();
        if replica_count.is_some() || blocked_time.is_zero() {
            outcome.assert_only_affected(crashed);
            outcome.assert_max_reformations(2);
        } else {
            // A follower needs no repair until it is a member, so the first two are promoted and then stop the token.
            outcome.assert_only_affected(&[&crashed[..], &first_replacements].concat());
            assert_eq!(outcome.list_disconnected_hosts(), BTreeSet::from_iter(crashed.iter().copied()));
            outcome.assert_max_reformations(4);
        }
    }
}

/// Without a learner, the members keep 2 MiB of old entries, which is 20 ms of this log.
fn start_fast_log(parameters: Parameters) -> LoadedCluster {
    let workload = WorkloadParameters {
        group_count: 2000,
        mean_interval: SECOND / 12_000,
        safe_probability: 0.0,
        min_payload_bytes: 8000,
        max_payload_bytes: 8000,
        ..WorkloadParameters::new(20)
    };
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.run_for(SECOND / 2);
    LoadedCluster::load_simulation(simulation, workload)
}

#[test]
fn promoted_member_fetches_its_old_gaps_from_the_leader() {
    for seed in 0..2 {
        let mut loaded = start_fast_log(Parameters { seed, ..build_parameters(11) });
        let (members, learner) = (loaded.ring[4..7].to_vec(), loaded.leaves[0]);
        // The ready learner waits for a second one, until a graceful stop makes a reformation due.
        let transfer_rule = LinkRule::impair_inbound(&loaded.leaves[1..], Filter::Kind("TransferDown"), BLOCKED);
        loaded.simulation.cluster.inject_fault(Fault::Noise(vec![transfer_rule]));
        loaded.simulation.cluster.inject_fault(Fault::Crash(members[1..].to_vec()));
        loaded.simulation.run_until_trigger(Trigger::Datagram("Decided"), SECOND).expect("the ring reforms");
        // The transfer starts 310 ms after that. Beside two suspended daemons, the member gets its barrier after
        // 500 ms, which is 40 ms after the gaps begin.
        loaded.simulation.cluster.inject_fault(Fault::Stop(vec![members[0]]));
        loaded.simulation.run_for(460 * MILLISECOND);
        let gaps = loaded.simulation.cluster.inject_fault(Fault::Noise(vec![
            LinkRule::impair_inbound(&[learner], Filter::Kind("Entry"), Impairment::Loss(0.02)),
            LinkRule::impair_outbound(&[learner], Filter::Kind("RepairRequest"), BLOCKED),
        ]));
        loaded.simulation.run_for(35 * MILLISECOND);
        loaded.simulation.run_until_trigger(Trigger::Datagram("Accepted"), SECOND / 10).expect("a reformation starts");
        loaded.simulation.cluster.heal_fault(gaps);
        loaded.simulation.get_workload_mut().mean_interval = MILLISECOND;
        loaded.simulation.run_for(50 * MILLISECOND);
        assert_eq!(loaded.simulation.cluster.get_upstream(learner), None, "d{learner} has not applied its promotion");
        loaded.finish_run().assert_only_affected(&members);
    }
}

#[test]
fn learner_that_falls_behind_a_fast_lossy_log_catches_up() {
    let mut loaded = start_fast_log(build_parameters(10));
    let (member, learner) = (loaded.ring[4], loaded.leaves[0]);
    let cluster = &mut loaded.simulation.cluster;
    cluster.inject_fault(build_uniform_loss(Filter::All, 0.002));
    cluster.inject_fault(Fault::Crash(vec![member]));
    loaded.simulation.run_until_trigger(Trigger::Datagram("TransferUp"), SECOND).expect("a transfer starts");
    loaded.run_fault(Fault::Pause(vec![learner]), 70 * MILLISECOND);
    let is_promoted = |cluster: &Cluster| cluster.list_ring_members().contains(&learner);
    let duration = loaded.simulation.wait_until("the learner is a member", SECOND / 2, is_promoted);
    println!("promoted after {duration:.0?}");
    loaded.finish_without_healing().assert_only_affected(&[member]);
}

#[test]
fn member_that_is_slow_during_a_transfer_stays() {
    assert_slow_member_stays(disable_followers(build_parameters(HOST_COUNT)));
}

/// Followers replace the crashed members, and the transfers are those of new followers.
#[test]
fn member_that_is_slow_during_a_transfer_to_a_new_follower_stays() {
    let mut parameters = build_parameters(HOST_COUNT);
    parameters.tuning.replica_count = Some(14);
    assert_slow_member_stays(parameters);
}

fn assert_slow_member_stays(parameters: Parameters) {
    let mut loaded = start_busy_cluster(parameters);
    let hosts = loaded.ring[5..].to_vec();
    loaded.simulation.cluster.inject_fault(Fault::Crash(hosts.clone()));
    loaded.simulation.run_until_trigger(Trigger::Datagram("TransferDown"), SECOND).expect("a transfer starts");
    // The member misses a few entries, and cannot request them for longer than two token timeouts.
    let member = [loaded.ring[2]];
    let request_rule = LinkRule::impair_outbound(&member, Filter::Kind("RepairRequest"), BLOCKED);
    let request_fault = loaded.simulation.cluster.inject_fault(Fault::Links(vec![request_rule]));
    let transfer_rule = LinkRule::impair_all(Filter::Kind("TransferDown"), BLOCKED);
    let transfer_fault = loaded.simulation.cluster.inject_fault(Fault::Noise(vec![transfer_rule]));
    let entry_rule = LinkRule::impair_inbound(&member, Filter::Kind("Entry"), BLOCKED);
    loaded.run_fault(Fault::Links(vec![entry_rule]), 10 * MILLISECOND);
    loaded.simulation.run_for(450 * MILLISECOND);
    [request_fault, transfer_fault].into_iter().for_each(|fault| loaded.simulation.cluster.heal_fault(fault));
    loaded.finish_run().assert_only_affected(&hosts);
}

#[test]
fn replacement_avoids_the_failure_domain_of_the_failed_member() {
    let failure_domain_count = 6;
    for seed in 0..10 {
        let mut loaded =
            LoadedCluster::start_default(Parameters { seed, failure_domain_count, ..build_ring_parameters(24, 3) });
        let member = loaded.ring[1];
        loaded.run_fault(Fault::Pause(vec![member]), SECOND);
        let ring = loaded.simulation.cluster.list_ring_members();
        assert_eq!(ring.len(), 3);
        assert!(ring.iter().all(|host| host % failure_domain_count != member % failure_domain_count), "{ring:?}");
    }
}

#[test]
fn promoted_member_serves_the_items_that_were_retained_before_its_snapshot() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(9, 3));
    let leaf = loaded.leaves[0];
    let pause = loaded.simulation.cluster.inject_fault(Fault::Pause(vec![leaf]));
    loaded.simulation.run_for(SECOND);
    for member in loaded.ring.clone() {
        loaded.simulation.cluster.inject_fault(Fault::Crash(vec![member]));
        loaded.simulation.run_for(SECOND);
    }
    loaded.simulation.cluster.heal_fault(pause);
    assert!(!loaded.finish_run().list_disconnected_hosts().contains(&leaf));
}

#[test]
fn learner_that_gets_no_entry_from_one_member_is_promoted() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(4, 3));
    let rule = LinkRule::impair_pair(loaded.ring[1], loaded.leaves[0], Filter::Kind("Entry"), BLOCKED);
    loaded.simulation.cluster.inject_fault(Fault::Links(vec![rule]));
    loaded.simulation.cluster.inject_fault(Fault::Crash(vec![loaded.ring[2]]));
    let leaf = loaded.leaves[0];
    loaded.simulation.wait_until("the leaf is a member", SECOND, |cluster| cluster.list_ring_members().contains(&leaf));
    loaded.finish_run();
}

/// The reformation discards the entries that only one member holds, and must still add the learner.
#[test]
fn promotion_that_meets_a_failing_repair_keeps_its_learner() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(6, 5));
    let (observer, sole_holder, learner) = (loaded.ring[0], loaded.ring[2], loaded.leaves[0]);
    loaded.simulation.cluster.inject_fault(Fault::Crash(vec![loaded.ring[4]]));
    loaded.simulation.run_until_trigger(Trigger::Datagram("TransferDown"), SECOND).expect("a transfer starts");
    let epoch = loaded.simulation.cluster.get_status(observer).ring_epoch;
    let entry_rule = LinkRule::impair_outbound(&[sole_holder], Filter::Kind("Entry"), BLOCKED);
    loaded.simulation.cluster.inject_fault(Fault::Links(vec![entry_rule]));
    // The transfer waits until the members have requested the missing entry many times.
    loaded.run_fault(Fault::Noise(vec![LinkRule::impair_all(Filter::Kind("TransferUp"), BLOCKED)]), 80 * MILLISECOND);
    let has_reformed = |cluster: &Cluster| cluster.get_status(observer).ring_epoch > epoch;
    loaded.simulation.wait_until("the ring has reformed", 200 * MILLISECOND, has_reformed);
    let ring = loaded.simulation.cluster.list_ring_members();
    assert!(ring.contains(&learner) && !ring.contains(&sole_holder), "{ring:?} lacks d{learner} or has d{sole_holder}");
    loaded.finish_run();
}

/// Many repairs need several attempts, and a learner must make them within half a token timeout to count as ready.
#[test]
fn learner_catches_up_while_entries_are_lost_on_every_link() {
    for seed in 0..6 {
        let mut loaded = LoadedCluster::start_default(Parameters { seed, ..build_parameters(10) });
        let (member, learner) = (loaded.ring[4], loaded.leaves[0]);
        loaded.simulation.cluster.inject_fault(build_uniform_loss(Filter::Kind("Entry"), 0.3));
        loaded.simulation.cluster.inject_fault(Fault::Crash(vec![member]));
        loaded.simulation.run_until_trigger(Trigger::Datagram("TransferDown"), SECOND).expect("a transfer starts");
        loaded.run_fault(build_uniform_loss(Filter::Kind("TransferDown"), 1.0), 100 * MILLISECOND);
        let is_promoted = |cluster: &Cluster| cluster.list_ring_members().contains(&learner);
        let duration = loaded.simulation.wait_until("the learner is a member", SECOND / 2, is_promoted);
        println!("promoted after {duration:.0?}");
        loaded.finish_run().assert_only_affected(&[member]);
    }
}

/// A promoted member answers nothing until it has the entries up to the cut, which takes a busy host a while.
#[test]
fn members_that_start_late_after_their_promotion_stay() {
    for seed in 0..4 {
        let mut loaded = LoadedCluster::start_default(Parameters { seed, ..build_parameters(13) });
        let crashed = loaded.ring[5..].to_vec();
        loaded.simulation.cluster.inject_fault(Fault::Crash(crashed.clone()));
        for kind in ["TransferDown", "Accepted"] {
            loaded.simulation.run_until_trigger(Trigger::Datagram(kind), SECOND).expect("a promotion is under way");
        }
        loaded.run_fault(Fault::Pause(loaded.leaves.clone()), 180 * MILLISECOND);
        loaded.simulation.run_for(SECOND);
        loaded.finish_run().assert_only_affected(&crashed);
    }
}

/// The reformation that swaps them has the reason `PacketLoss`.
#[test]
fn replacement_of_a_lossy_member_is_not_suspended_while_it_fetches_its_gaps() {
    assert_replacement_is_not_suspended(build_member_loss);
}

/// Bug 670.
#[test]
#[should_panic(expected = "a transfer starts")]
fn replacement_of_a_member_that_loses_only_entries_is_not_suspended() {
    assert_replacement_is_not_suspended(build_entry_loss);
}

fn assert_replacement_is_not_suspended(build_loss: fn(HostIndex) -> Vec<LinkRule>) {
    let mut parameters = build_ring_parameters(12, 3);
    parameters.settings.commit_copies = 2;
    let workload = WorkloadParameters { mean_interval: MILLISECOND / 2, ..WorkloadParameters::new(24) };
    let mut loaded = LoadedCluster::start_workload(parameters, workload);
    loaded.simulation.cluster.inject_fault(Fault::Links(build_loss(loaded.ring[2])));
    loaded.simulation.run_until_trigger(Trigger::Datagram("TransferUp"), 3 * SECOND).expect("a transfer starts");
    loaded.simulation.run_for(5 * MILLISECOND);
    let gap_rule = LinkRule::impair_inbound(&loaded.leaves, Filter::Kind("Entry"), BLOCKED);
    loaded.run_fault(Fault::Links(vec![gap_rule]), 160 * MILLISECOND);
    assert_eq!(loaded.finish_run().count_suspensions(), 0);
}

fn start_flat_ring(member_count: usize) -> LoadedCluster {
    let mut parameters = build_ring_parameters(member_count, member_count);
    parameters.settings.commit_copies = 2;
    LoadedCluster::start_default(parameters)
}

#[test]
fn excluded_member_votes_until_it_has_the_decision() {
    assert_lost_decision_is_repeated(start_flat_ring(4), true);
}

#[test]
fn excluded_member_votes_until_it_has_the_decision_of_any_coordinator() {
    assert_lost_decision_is_repeated(start_flat_ring(4), false);
}

#[test]
fn excluded_member_votes_in_an_epoch_that_it_has_missed() {
    assert_lost_decision_is_repeated(start_ring_with_a_missed_epoch(), true);
}

#[test]
fn excluded_member_votes_in_an_epoch_that_it_has_missed_with_any_coordinator() {
    assert_lost_decision_is_repeated(start_ring_with_a_missed_epoch(), false);
}

fn start_ring_with_a_missed_epoch() -> LoadedCluster {
    let mut loaded = start_flat_ring(5);
    let (ring, cluster) = (loaded.ring.clone(), &mut loaded.simulation.cluster);
    let lost_decisions = LinkRule::impair_inbound(&ring[3..4], Filter::Kind("Decided"), BLOCKED);
    let links = cluster.inject_fault(Fault::Links(vec![lost_decisions]));
    cluster.inject_fault(Fault::Stop(vec![ring[4]]));
    let has_shrunk = |cluster: &Cluster| ring[..3].iter().all(|&host| cluster.get_status(host).ring.len() == 4);
    loaded.simulation.wait_until("three members have the decision", SECOND, has_shrunk);
    loaded.simulation.cluster.heal_fault(links);
    loaded
}

/// Excludes the fourth member. It learns of the new ring from its stream, but the decision is lost with its coordinator,
/// and the two others need its vote to repeat that.
fn assert_lost_decision_is_repeated(mut loaded: LoadedCluster, is_first_the_coordinator: bool) {
    let (ring, excluded) = (loaded.ring[..4].to_vec(), loaded.ring[3]);
    let cluster = &mut loaded.simulation.cluster;
    let epoch = cluster.get_status(ring[0]).ring_epoch;
    let has_reformed = |host| move |cluster: &Cluster| cluster.get_status(host).ring_epoch > epoch;
    let lost_decision = cluster.inject_fault(build_uniform_loss(Filter::Kind("Decided"), 1.0));
    // The first member becomes the upstream of the excluded one.
    let other_requests = LinkRule::impair_pair(ring[1], ring[2], Filter::Kind("PreVote"), BLOCKED);
    let faults = [
        Fault::Partition(vec![excluded]),
        Fault::Noise(Vec::from_iter(is_first_the_coordinator.then_some(other_requests))),
    ];
    let faults = faults.map(|fault| cluster.inject_fault(fault));
    let find_coordinator = |cluster: &Cluster| ring.iter().copied().find(|&host| has_reformed(host)(cluster));
    loaded.simulation.wait_until("a member has decided", SECOND, |cluster| find_coordinator(cluster).is_some());
    let coordinator = find_coordinator(&loaded.simulation.cluster).expect("a member has decided");
    assert!(coordinator == ring[0] || !is_first_the_coordinator, "d{coordinator} is the coordinator");
    let observer = if coordinator == ring[0] { ring[1] } else { ring[0] };
    let lost_requests = loaded.simulation.cluster.inject_fault(build_uniform_loss(Filter::Kind("PreVote"), 1.0));
    faults.into_iter().for_each(|fault| loaded.simulation.cluster.heal_fault(fault));
    if coordinator == ring[0] {
        loaded.simulation.wait_until("the stream shows the new ring", SECOND, has_reformed(excluded));
    } else {
        // The upstream lacks the decision too, so the excluded member still has the old ring at the crash.
        loaded.simulation.run_for(100 * MILLISECOND);
    }
    loaded.simulation.cluster.inject_fault(Fault::Crash(vec![coordinator]));
    [lost_decision, lost_requests].into_iter().for_each(|fault| loaded.simulation.cluster.heal_fault(fault));
    loaded.simulation.wait_until("the others have decided", SECOND, has_reformed(observer));
    let faulty_hosts = [&[coordinator], &loaded.ring[3..]].concat();
    loaded.finish_run().assert_only_affected(&faulty_hosts);
}

/// The faults act like a full transmit queue, which first delays every datagram and then also drops the entries.
#[test]
fn promotion_beside_a_queueing_link_demotes_no_sole_holder() {
    for seed in 0..3 {
        let mut loaded = LoadedCluster::start_default(Parameters { seed, ..build_ring_parameters(15, 5) });
        let (sole_holder, crashed_member, simulation) = (loaded.ring[2], loaded.ring[4], &mut loaded.simulation);
        simulation.cluster.inject_fault(Fault::Crash(vec![crashed_member]));
        simulation.run_until_trigger(Trigger::Datagram("TransferDown"), SECOND).expect("a transfer starts");
        // The transfer waits until the members have measured the queueing, and requested a missing entry many times.
        let transfer_fault = simulation.cluster.inject_fault(build_uniform_loss(Filter::Kind("TransferUp"), 1.0));
        let delay = Impairment::Delay { probability: 1.0, min: 20 * MILLISECOND, max: 20 * MILLISECOND };
        let delay_rule = LinkRule::impair_outbound(&[sole_holder], Filter::All, delay);
        simulation.cluster.inject_fault(Fault::Noise(vec![delay_rule]));
        simulation.run_for(200 * MILLISECOND);
        let entry_rule = LinkRule::impair_outbound(&[sole_holder], Filter::Kind("Entry"), BLOCKED);
        simulation.cluster.inject_fault(Fault::Noise(vec![entry_rule]));
        simulation.run_for(120 * MILLISECOND);
        simulation.cluster.heal_fault(transfer_fault);
        simulation.run_until_trigger(Trigger::Datagram("Accept"), SECOND).expect("a promotion is under way");
        simulation.cluster.heal_all_faults();
        loaded.finish_run().assert_only_affected(&[crashed_member]);
    }
}
