//! A ring member with a bad link leaves the ring, and no healthy daemon is excluded or suspended in its stead.

use std::collections::BTreeSet;
use std::time::Duration;

use ordercast_sim::{Fault, Filter, HostIndex, HostSet, Impairment, LinkRule, Parameters, Trigger, WorkloadParameters};
use ordercast_wire::request::Service;

use crate::support::{BLOCKED, LoadedCluster, MILLISECOND, SECOND, build_parameters, build_ring_parameters};

#[test]
fn lossy_ring_member_leaves_the_ring_and_stays_out() {
    let mut loaded = LoadedCluster::start_default(build_parameters(30));
    let member = loaded.ring[2];
    let rules = LinkRule::impair_inbound(&[member], Filter::All, Impairment::Loss(0.15)).add_reverse_direction();
    loaded.run_fault(Fault::Links(rules), 15 * SECOND);
    assert!(!loaded.simulation.cluster.list_ring_members().contains(&member));
    let outcome = loaded.finish_run();
    assert_eq!(outcome.list_blamed_hosts(), BTreeSet::from([member]));
    outcome.assert_max_reformations(2);
    outcome.assert_no_disconnect();
}

/// The partitions end before, during and after the reformation that they cause.
#[test]
fn brief_partition_of_a_member_demotes_no_other_member() {
    for seed in 0..48 {
        let mut loaded = LoadedCluster::start_default(Parameters { seed, ..build_parameters(3) });
        let member = loaded.ring[seed as usize % 3];
        loaded.run_fault(Fault::Partition(vec![member]), 100 * MILLISECOND + MILLISECOND / 2 * seed as u32);
        loaded.finish_run().assert_only_affected(&[member]);
    }
}

/// Each pause ends during the reformation that it causes.
#[test]
fn member_that_pauses_periodically_leaves_the_ring() {
    for seed in 0..4 {
        let mut loaded = LoadedCluster::start_default(Parameters { seed, ..build_parameters(10) });
        let member = loaded.ring[seed as usize];
        for _ in 0..10 {
            loaded.run_fault(Fault::Pause(vec![member]), 115 * MILLISECOND);
            loaded.simulation.run_for(200 * MILLISECOND);
        }
        let outcome = loaded.finish_run();
        assert_eq!(outcome.list_blamed_hosts(), BTreeSet::from([member]));
        outcome.assert_max_reformations(3);
    }
}

#[test]
fn degraded_host_cannot_blame_healthy_ones() {
    let delay = Impairment::Delay { probability: 1.0, min: Duration::ZERO, max: 3 * SECOND };
    for impairment in [Impairment::Loss(0.8), delay] {
        // With seed 8 the degraded host once coordinated a reformation, and excluded a member whose promises it lost.
        for (index, seed) in [(0, 0), (5, 0), (10, 0), (5, 8)] {
            let mut loaded = LoadedCluster::start_default(Parameters { seed, ..build_parameters(15) });
            let host = loaded.get_host(index);
            loaded
                .run_fault(Fault::Links(vec![LinkRule::impair_inbound(&[host], Filter::All, impairment)]), 6 * SECOND);
            let outcome = loaded.finish_run();
            outcome.assert_only_affected(&[host]);
            outcome.assert_max_reformations(2);
            outcome.assert_max_wait(&[host], SECOND);
        }
    }
}

#[test]
fn lossy_member_leaves_although_it_has_just_received_the_token() {
    assert_member_with_the_token_leaves("Ping");
}

/// Bug 670.
#[test]
#[should_panic(expected = "the member is still on the ring")]
fn member_that_loses_only_prepares_leaves_although_it_has_just_received_the_token() {
    assert_member_with_the_token_leaves("Prepare");
}

/// The token reaches the lossy member after the pre-vote, and before its predecessor promises.
fn assert_member_with_the_token_leaves(lost_kind: &'static str) {
    for seed in 0..4 {
        let mut loaded = LoadedCluster::start_default(Parameters { seed, ..build_parameters(9) });
        let (member, simulation) = (loaded.ring[4], &mut loaded.simulation);
        let [token_loss, prepare_loss, _] = [
            LinkRule::impair_inbound(&[member], Filter::Kind("Token"), BLOCKED),
            LinkRule::impair_all(Filter::Kind("Prepare"), BLOCKED),
            LinkRule::impair_inbound(&[member], Filter::Kind(lost_kind), Impairment::Loss(0.8)),
        ]
        .map(|rule| simulation.cluster.inject_fault(Fault::Noise(vec![rule])));
        let epoch = simulation.cluster.get_status(member).ring_epoch;
        simulation.run_until_trigger(Trigger::Datagram("PreVote"), SECOND).expect("the token times out");
        simulation.run_for(MILLISECOND);
        simulation.cluster.heal_fault(token_loss);
        simulation.run_for(22 * MILLISECOND);
        simulation.cluster.heal_fault(prepare_loss);
        simulation.wait_until("the ring has reformed", SECOND, |cluster| cluster.get_status(member).ring_epoch > epoch);
        assert!(
            !simulation.cluster.list_ring_members().contains(&member),
            "seed {seed}: the member is still on the ring"
        );
        simulation.cluster.heal_all_faults();
        loaded.finish_run().assert_only_affected(&[member]);
    }
}

/// One member loses every token that it sends until the ring reforms, and `ping_loss` of its pings. Returns that member,
/// and the excluded or suspended hosts.
fn lose_outbound_tokens(ping_loss: f64) -> (HostIndex, BTreeSet<HostIndex>) {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(7, 5));
    let (member, simulation) = (loaded.ring[2], &mut loaded.simulation);
    let rules = [("Token", BLOCKED), ("Ping", Impairment::Loss(ping_loss))]
        .map(|(kind, loss)| LinkRule::impair_outbound(&[member], Filter::Kind(kind), loss));
    let epoch = simulation.cluster.get_status(member).ring_epoch;
    let loss = simulation.cluster.inject_fault(Fault::Links(rules.into()));
    simulation.wait_until("a member has left the ring", 2 * SECOND, |cluster| {
        (0..7).map(|host| cluster.get_status(host)).any(|status| status.ring_epoch > epoch && status.ring.len() < 5)
    });
    simulation.cluster.heal_fault(loss);
    (member, loaded.finish_run().list_blamed_hosts())
}

/// The open rest of bug 2205.
#[test]
#[should_panic(expected = "a healthy member was excluded")]
fn member_that_loses_its_tokens_and_no_ping_does_not_blame_its_successor() {
    let (member, blamed_hosts) = lose_outbound_tokens(0.5);
    assert_eq!(blamed_hosts, BTreeSet::from([member]), "the control has failed");
    let (member, blamed_hosts) = lose_outbound_tokens(0.0);
    assert_eq!(blamed_hosts, BTreeSet::from([member]), "a healthy member was excluded");
}

#[test]
fn lossy_ring_member_does_not_blame_its_leaves_or_its_neighbors() {
    let run_case = |(loss, is_inbound): (f64, bool)| {
        // Each seed after 0 once had a healthy daemon suspended or excluded.
        for seed in [0, 1, 5, 7, 9, 15, 20, 45] {
            println!("loss = {loss}, is_inbound = {is_inbound}, seed = {seed}");
            let mut loaded = LoadedCluster::start_default(Parameters { seed, ..build_ring_parameters(60, 5) });
            let member = loaded.ring[2];
            let rule = LinkRule::impair_inbound(&[member], Filter::All, Impairment::Loss(loss));
            loaded.run_fault(Fault::Links(vec![if is_inbound { rule } else { rule.reverse_direction() }]), 2 * SECOND);
            let outcome = loaded.finish_run();
            outcome.assert_only_affected(&[member]);
            outcome.assert_no_disconnect();
        }
    };
    std::thread::scope(|scope| {
        for case in [(0.15, false), (0.5, false), (0.8, true), (0.8, false)] {
            scope.spawn(move || run_case(case));
        }
    });
}

#[test]
fn member_that_loses_datagrams_in_either_direction_leaves_the_ring_promptly() {
    let cases = [(0.15, false, true), (0.5, false, true), (0.15, true, false), (0.15, true, true)];
    for (loss, is_inbound, is_outbound) in cases {
        for index in [0, 1, 8] {
            let workload = WorkloadParameters { mean_interval: MILLISECOND / 10, ..WorkloadParameters::new(24) };
            let mut loaded = LoadedCluster::start_workload(build_parameters(12), workload);
            let member = loaded.ring[index];
            let rule = LinkRule::impair_inbound(&[member], Filter::All, Impairment::Loss(loss));
            let rules = [is_inbound.then(|| rule.clone()), is_outbound.then(|| rule.reverse_direction())];
            loaded.simulation.cluster.inject_fault(Fault::Links(rules.into_iter().flatten().collect()));
            let duration = loaded
                .simulation
                .wait_until("the member has left", SECOND, |cluster| !cluster.list_ring_members().contains(&member));
            println!("loss = {loss}, is_inbound = {is_inbound}, is_outbound = {is_outbound}: {duration:.0?}");
            loaded.finish_run().assert_only_affected(&[member]);
        }
    }
}

#[test]
fn loss_on_every_link_demotes_no_member_when_it_ends() {
    for seed in 0..4 {
        let mut loaded = LoadedCluster::start_default(Parameters { seed, ..build_parameters(12) });
        let rule = LinkRule::impair_all(Filter::Kind("Entry"), Impairment::Loss(0.2));
        loaded.run_fault(Fault::Noise(vec![rule]), SECOND);
        // From now on only one member sends, so it receives almost nothing that would renew its samples.
        loaded.simulation.get_workload_mut().mean_interval = 100 * SECOND;
        let sender = loaded.simulation.cluster.connect_client(loaded.ring[4], "sender").unwrap();
        for _ in 0..10 {
            assert!(loaded.simulation.cluster.send_message(sender, Service::Agreed, &["nobody"], 200_000));
            loaded.simulation.run_for(100 * MILLISECOND);
        }
        loaded.finish_run().assert_max_reformations(0);
    }
}

#[test]
fn member_that_cannot_pass_the_token_does_not_exclude_every_successor() {
    let mut loaded = LoadedCluster::start_default(build_parameters(9));
    let (member, successor) = (loaded.ring[2], loaded.ring[3]);
    let rule = LinkRule::impair_outbound(&[member], Filter::Kind("Token"), BLOCKED);
    loaded.run_fault(Fault::Links(vec![rule]), 3 * SECOND);
    loaded.finish_run().assert_only_affected(&[member, successor]);
}

#[test]
fn coordinator_does_not_take_late_answers_for_its_own_loss() {
    for seed in 0..12 {
        let mut loaded = LoadedCluster::start_default(Parameters { seed, ..build_ring_parameters(4, 3) });
        let (member, successor) = (loaded.ring[0], loaded.ring[1]);
        let delay = Impairment::Delay { probability: 1.0, min: 30 * MILLISECOND, max: 30 * MILLISECOND };
        loaded
            .simulation
            .cluster
            .inject_fault(Fault::Noise(vec![LinkRule::impair_all(Filter::Kind("Promised"), delay)]));
        let rule = LinkRule::impair_pair(member, successor, Filter::Kind("Token"), BLOCKED);
        loaded.run_fault(Fault::Links(vec![rule]), SECOND / 2);
        loaded.finish_run().assert_only_affected(&[successor]);
    }
}

#[test]
fn members_that_cannot_send_entries_leave_the_ring() {
    let cases = [&[0][..], &[4], &[2, 3, 6]].into_iter().flat_map(|indexes| [(indexes, false), (indexes, true)]);
    for (indexes, is_two_way) in cases {
        let mut loaded = LoadedCluster::start_default(build_parameters(9));
        let hosts = Vec::from_iter(indexes.iter().map(|&index| loaded.ring[index]));
        let rule = LinkRule::impair_outbound(&hosts, Filter::LargerThan(1200), BLOCKED);
        let outbound = loaded.simulation.cluster.inject_fault(Fault::Links(vec![rule.clone()]));
        // By then the members hold entries of their own that the others lack.
        loaded.simulation.run_for(20 * MILLISECOND);
        loaded.run_fault(Fault::Links(Vec::from_iter(is_two_way.then(|| rule.reverse_direction()))), 3 * SECOND);
        loaded.simulation.cluster.heal_fault(outbound);
        let outcome = loaded.finish_run();
        outcome.assert_only_affected(&hosts);
        outcome.assert_no_disconnect();
        outcome.assert_max_wait(&hosts, SECOND);
    }
}

#[test]
fn sole_holders_of_entries_leave_the_ring_without_a_suspension() {
    // In the first case, `recipient` gets its last entries after the probe. With its lower `aru`, it stays on the ring.
    for (sender_index, recipient_index, demoted_count) in [(4, 0, 1), (4, 0, 2), (0, 4, 2), (2, 3, 2), (3, 2, 2)] {
        let mut loaded = LoadedCluster::start_default(build_parameters(12));
        let (sender, recipient) = (loaded.ring[sender_index], loaded.ring[recipient_index]);
        // Only `recipient` gets the entries of `sender`, and no member can fetch them from it. Both answer every
        // `Prepare`, so the loss probe identifies neither.
        let entry_rule = LinkRule::impair_outbound(&[sender], Filter::Kind("Entry"), BLOCKED);
        let mut rules = vec![
            LinkRule { destinations: HostSet::Except(vec![recipient]), ..entry_rule },
            LinkRule::impair_inbound(&[recipient], Filter::Kind("RepairRequest"), BLOCKED),
        ];
        if demoted_count == 1 {
            let delay = Impairment::Delay { probability: 1.0, min: 5 * MILLISECOND, max: 5 * MILLISECOND };
            rules.push(LinkRule::impair_inbound(&[recipient], Filter::Kind("Entry"), delay));
        }
        loaded.run_fault(Fault::Links(rules), 2 * SECOND);
        let outcome = loaded.finish_run();
        let expected_hosts = BTreeSet::from_iter([sender, recipient].into_iter().take(demoted_count));
        assert_eq!(outcome.list_blamed_hosts(), expected_hosts);
        assert_eq!(outcome.count_suspensions(), 0, "sender = {sender}, recipient = {recipient}");
        outcome.assert_max_reformations(2);
        outcome.assert_no_disconnect();
        outcome.assert_max_wait(&[], 500 * MILLISECOND);
    }
}

/// Without the sole holder, the ring's majority would need the member that receives no entry.
#[test]
fn sole_holder_stays_on_a_ring_that_needs_it() {
    let mut parameters = build_ring_parameters(12, 3);
    parameters.settings.commit_copies = 2;
    let mut loaded = LoadedCluster::start_default(parameters);
    let [blocked_member, recipient, holder] = loaded.ring[..] else { panic!("the ring is {:?}", loaded.ring) };
    let entries = Filter::Kind("Entry");
    loaded.simulation.cluster.inject_fault(Fault::Links(vec![LinkRule::impair_inbound(
        &[blocked_member],
        entries,
        BLOCKED,
    )]));
    loaded.simulation.run_for(50 * MILLISECOND);
    let gap_rule = LinkRule::impair_pair(holder, recipient, entries, BLOCKED);
    let gap = loaded.simulation.cluster.inject_fault(Fault::Noise(vec![gap_rule]));
    loaded.simulation.run_until_trigger(Trigger::Datagram("Accept"), SECOND).expect("a reformation is under way");
    loaded.simulation.cluster.heal_fault(gap);
    let outcome = loaded.finish_run();
    outcome.assert_only_affected(&[blocked_member]);
    outcome.assert_max_wait(&[blocked_member], 600 * MILLISECOND);
}

/// The round trip is 96 ms, so only the delayed replies to the loss probe take longer than `suspicion_timeout`.
#[test]
fn broken_link_on_a_ring_with_long_round_trips_demotes_only_the_successor() {
    for seed in 0..3 {
        let mut parameters = Parameters { seed, ..build_ring_parameters(6, 5) };
        parameters.network.delay = 48 * MILLISECOND;
        let mut loaded = LoadedCluster::start_default(parameters);
        let (member, successor) = (loaded.ring[2], loaded.ring[3]);
        let delay = Impairment::Delay { probability: 1.0, min: 10 * MILLISECOND, max: 10 * MILLISECOND };
        let sources = HostSet::Only(loaded.ring[..2].to_vec());
        let reply_rule = LinkRule { sources, ..LinkRule::impair_all(Filter::Kind("Promised"), delay) };
        loaded.simulation.cluster.inject_fault(Fault::Noise(vec![reply_rule]));
        let token_rule = LinkRule::impair_pair(member, successor, Filter::Kind("Token"), BLOCKED);
        loaded.run_fault(Fault::Links(vec![token_rule]), 5 * SECOND);
        assert_eq!(loaded.finish_run().list_blamed_hosts(), BTreeSet::from([successor]), "seed = {seed}");
    }
}

#[test]
fn member_whose_repair_succeeds_during_the_loss_probe_stays_on_the_ring() {
    for seed in 0..3 {
        let mut loaded = LoadedCluster::start_default(Parameters { seed, ..build_parameters(12) });
        let (sole_holders, simulation) = ([loaded.ring[2], loaded.ring[3]], &mut loaded.simulation);
        // The probe repeats `Prepare`, so this delay leaves time for a repair between a promise and the probe's replies.
        let delay = Impairment::Delay { probability: 1.0, min: 50 * MILLISECOND, max: 50 * MILLISECOND };
        simulation.cluster.inject_fault(Fault::Noise(vec![LinkRule::impair_all(Filter::Kind("Prepare"), delay)]));
        let entry_rule = LinkRule::impair_outbound(&sole_holders, Filter::Kind("Entry"), BLOCKED);
        let entry_fault = simulation.cluster.inject_fault(Fault::Links(vec![entry_rule]));
        simulation.run_until_trigger(Trigger::Datagram("Promised"), SECOND).expect("a reformation is under way");
        simulation.cluster.heal_fault(entry_fault);
        simulation.run_until_trigger(Trigger::Datagram("Accept"), SECOND).expect("the probe ends");
        simulation.cluster.heal_all_faults();
        loaded.finish_run().assert_only_affected(&sole_holders);
    }
}

/// Bug 1300. The stall raises the silence limit to about 300 ms, and the leader's heartbeats still arrive.
#[test]
fn leader_that_receives_nothing_after_a_stall_costs_only_one_raised_silence_limit() {
    for seed in 4..8 {
        let mut loaded = LoadedCluster::start_default(Parameters { seed, ..build_parameters(10) });
        let leader = loaded.ring[0];
        loaded.run_fault(Fault::Pause(vec![leader]), 98 * MILLISECOND);
        loaded.simulation.run_for(1600 * MILLISECOND);
        assert_eq!(loaded.simulation.cluster.list_ring_members(), loaded.ring);
        loaded.simulation.get_workload_mut().safe_probability = 0.0;
        loaded.simulation.run_for(50 * MILLISECOND);
        loaded.run_fault(Fault::Links(vec![LinkRule::impair_inbound(&[leader], Filter::All, BLOCKED)]), SECOND);
        loaded.finish_run().assert_max_wait(&[leader], 450 * MILLISECOND);
    }
}
