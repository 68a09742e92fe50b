//! Network conditions that have stalled or split other group communication systems in production.

use ordercast_core::Settings;
use ordercast_core::status::{Event, ReformationReason, RemovalReason, State, SuspensionReason};
use ordercast_sim::{
    Fault, Filter, Impairment, LinkRule, MULTICAST_ADDRESS, Parameters, Simulation, Trigger, WorkloadParameters,
    get_host_name,
};
use ordercast_wire::request::Service;

use crate::support::{
    ABOVE_SMALLEST_SIZE, BLOCKED, LoadedCluster, MILLISECOND, SECOND, build_parameters, build_ring_parameters,
    build_uniform_loss, get_wait,
};

/// About 50 MB/s, in bursts that fill a token visit.
fn build_burst_workload(client_count: usize) -> WorkloadParameters {
    WorkloadParameters {
        mean_interval: 4 * MILLISECOND,
        max_burst_length: 400,
        min_payload_bytes: 2000,
        ..WorkloadParameters::new(client_count)
    }
}

#[test]
fn entries_that_arrive_900_ms_after_the_token_cause_bounded_repair() {
    delay_entries(&[3, 40]);
}

/// Bug 1186.
#[test]
fn late_entries_on_a_flat_ring_of_400_cause_bounded_repair() {
    delay_entries(&[400]);
}

fn count_entry_retransmissions(simulation: &Simulation) -> u64 {
    simulation.cluster.iterate_nodes().map(|node| node.get_counters().entry_retransmission_count).sum()
}

fn delay_entries(host_counts: &[usize]) {
    for &host_count in host_counts {
        let mut parameters = build_ring_parameters(host_count, Settings::FLAT_RING);
        parameters.settings.commit_copies = (host_count / 2 + 1).min(5);
        parameters.network.delay = 50 * MILLISECOND / 1000;
        let workload = WorkloadParameters { mean_interval: 5 * MILLISECOND, ..WorkloadParameters::new(host_count) };
        let mut loaded = LoadedCluster::start_workload(parameters, workload);
        // Learners fetch their first entries by repair.
        let formation_count = count_entry_retransmissions(&loaded.simulation);
        let member = loaded.ring[1];
        let delay = Impairment::Delay { probability: 1.0, min: 900 * MILLISECOND, max: 900 * MILLISECOND };
        loaded.run_fault(
            Fault::Links(vec![LinkRule::impair_inbound(&[member], Filter::Kind("Entry"), delay)]),
            3 * SECOND,
        );
        let retransmission_count = count_entry_retransmissions(&loaded.simulation) - formation_count;
        let outcome = loaded.finish_run();
        outcome.assert_only_affected(&[member]);
        outcome.assert_no_disconnect();
        outcome.assert_max_wait(&[member], SECOND);
        assert!(retransmission_count < 20_000, "{retransmission_count} retransmissions for 600 messages");
    }
}

#[test]
fn tail_drop_of_bursts_causes_no_reformation() {
    let mut parameters = build_ring_parameters(9, 9);
    parameters.network.transmit_queue_bytes = 300 << 10;
    let outcome = LoadedCluster::start_workload(parameters, build_burst_workload(18)).finish_run();
    assert!(outcome.report.datagram_counts.contains_key("RepairRequest"), "the queue dropped no entry");
    outcome.assert_max_reformations(0);
    outcome.assert_only_affected(&[]);
    outcome.assert_max_wait(&[], 100 * MILLISECOND);
}

#[test]
fn lost_tokens_are_resent_within_a_few_round_trips() {
    let mut loaded = LoadedCluster::start_default(build_parameters(12));
    loaded.run_fault(build_uniform_loss(Filter::Kind("Token"), 0.01), 5 * SECOND);
    let outcome = loaded.finish_run();
    outcome.assert_max_reformations(0);
    outcome.assert_max_wait(&[], 25 * MILLISECOND);
}

#[test]
fn mtu_black_hole_excludes_the_daemon_with_a_diagnostic() {
    for (is_member, is_inbound) in [(false, true), (true, true), (false, false), (true, false)] {
        let mut loaded = LoadedCluster::start_default(build_parameters(12));
        let host = if is_member { loaded.ring[4] } else { loaded.leaves[1] };
        let rule = LinkRule::impair_inbound(&[host], Filter::LargerThan(1200), BLOCKED);
        loaded.run_fault(Fault::Links(vec![if is_inbound { rule } else { rule.reverse_direction() }]), 5 * SECOND);
        let outcome = loaded.finish_run();
        let diagnostic_count = outcome.count_events(|event| {
            matches!(
                event,
                Event::Suspension { reason: SuspensionReason::LargeDatagramsLost, .. }
                    | Event::Reformation { reason: ReformationReason::PacketLoss, .. }
            )
        });
        assert!(diagnostic_count > 0, "no event names the loss of large datagrams");
        outcome.assert_only_affected(&[host]);
        outcome.assert_max_reformations(2);
        outcome.assert_max_wait(&[host], SECOND);
    }
}

#[test]
fn leaf_with_an_unrepairable_gap_resumes_under_another_upstream() {
    for leaf_index in 0..3 {
        let mut parameters = build_parameters(12);
        parameters.settings.removal_timeout = 2 * SECOND;
        // Small items keep arriving behind the gap, so the upstream is never silent. One of them suspends the leaf.
        let workload = WorkloadParameters {
            mean_interval: 5 * MILLISECOND,
            max_payload_bytes: 100,
            ..WorkloadParameters::new(24)
        };
        let mut loaded = LoadedCluster::start_workload(parameters, workload);
        let (leaf, cluster) = (loaded.leaves[leaf_index], &mut loaded.simulation.cluster);
        let upstream = cluster.get_upstream(leaf).unwrap();
        let rule = LinkRule::impair_pair(upstream, leaf, ABOVE_SMALLEST_SIZE, BLOCKED);
        cluster.inject_fault(Fault::Links(vec![rule]));
        // Every daemon gets the payload of a safe message.
        let sender = cluster.connect_client(upstream, "sender").unwrap();
        assert!(cluster.send_message(sender, Service::Safe, &["nobody"], 2000));
        loaded.simulation.run_for(4 * SECOND);
        let next_upstream = loaded.simulation.cluster.get_upstream(leaf);
        let state = loaded.simulation.cluster.get_status(leaf).state;
        let outcome = loaded.finish_run();
        outcome.assert_no_disconnect();
        assert_ne!(next_upstream, Some(upstream));
        assert_eq!((state, outcome.count_suspensions()), (State::Active, 1));
        outcome.assert_only_affected(&[leaf]);
        outcome.assert_max_reformations(0);
        outcome.assert_max_wait(&[], SECOND);
    }
}

#[test]
fn expired_multicast_subscription_falls_back_to_unicast() {
    for blocks_all in [false, true] {
        let mut parameters = build_parameters(12);
        parameters.tuning.multicast_address = Some(MULTICAST_ADDRESS);
        let mut loaded = LoadedCluster::start_default(parameters);
        let rule = match blocks_all {
            true => LinkRule::impair_all(Filter::Multicast, BLOCKED),
            false => LinkRule::impair_inbound(&[loaded.ring[3]], Filter::Multicast, BLOCKED),
        };
        loaded.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
        loaded.simulation.run_for(4 * SECOND);
        let outcome = loaded.finish_without_healing();
        assert!(outcome.count_events(|event| matches!(event, Event::MulticastFallback)) > 0);
        outcome.assert_only_affected(&[]);
        outcome.assert_max_wait(&[], 300 * MILLISECOND);
    }
}

#[test]
fn blocked_pair_settles_with_at_most_one_of_them_excluded() {
    for (host_count, distance, is_two_way) in
        [(12, 1, false), (12, 1, true), (12, 4, false), (12, 4, true), (5, 1, true), (3, 1, false), (3, 1, true)]
    {
        let workload = WorkloadParameters { mean_interval: 2 * MILLISECOND, ..WorkloadParameters::new(2 * host_count) };
        let mut loaded = LoadedCluster::start_workload(build_parameters(host_count), workload);
        let pair = [loaded.ring[1], loaded.ring[1 + distance]];
        let rule = LinkRule::impair_pair(pair[0], pair[1], Filter::All, BLOCKED);
        let rules = if is_two_way { rule.add_reverse_direction() } else { vec![rule] };
        loaded.run_fault(Fault::Links(rules), 20 * SECOND);
        let ring = loaded.simulation.cluster.list_ring_members();
        assert!(pair.iter().any(|host| ring.contains(host)), "both of {pair:?} are excluded from {ring:?}");
        let mut outcome = loaded.finish_run();
        outcome.assert_only_affected(&pair);
        outcome.assert_no_disconnect();
        outcome.assert_max_wait(&pair, 500 * MILLISECOND);
        // Without a spare daemon the cluster retries the excluded one, at doubling intervals from 0.5 s.
        // After 10 s each of the pair gets at most one more attempt in the next 10 s.
        // In all, each has at most 5 attempts, and each attempt is a promotion and an exclusion.
        outcome.assert_max_reformations(if host_count > 9 { 2 } else { 1 + 2 * 5 * 2 });
        outcome.start = outcome.start + 10 * SECOND;
        outcome.report.events.retain(|reported| reported.time < outcome.start + 10 * SECOND);
        outcome.assert_max_reformations(4);
    }
}

#[test]
fn repair_reaches_a_member_that_cannot_hear_its_successor() {
    let mut loaded = LoadedCluster::start_default(build_parameters(12));
    let pair = [loaded.ring[3], loaded.ring[4]];
    loaded.simulation.cluster.inject_fault(build_uniform_loss(Filter::All, 0.01));
    loaded.run_fault(Fault::Links(vec![LinkRule::impair_pair(pair[1], pair[0], Filter::All, BLOCKED)]), 5 * SECOND);
    let outcome = loaded.finish_run();
    outcome.assert_only_affected(&pair);
    outcome.assert_no_disconnect();
    outcome.assert_max_wait(&pair, 300 * MILLISECOND);
}

#[test]
fn window_adapts_to_a_small_receive_buffer() {
    // Fast links and slow readers, so that a burst fills the buffer.
    let mut parameters = Parameters { iteration_time: 200 * MILLISECOND / 1000, ..build_ring_parameters(9, 9) };
    parameters.network.bytes_per_microsecond = 12_500;
    let mut simulation = Simulation::new(parameters);
    simulation.cluster.get_config_mut(4).tuning.receive_buffer_bytes = 104 << 10;
    simulation.start_cluster(9);
    let outcome = LoadedCluster::load_simulation(simulation, build_burst_workload(18)).finish_run();
    outcome.assert_max_reformations(0);
    outcome.assert_only_affected(&[]);
    let get_count = |kind| outcome.report.datagram_counts.get(kind).copied().unwrap_or(0);
    assert!(get_count("RepairRequest") * 1000 < get_count("Entry"), "{:?}", outcome.report.datagram_counts);
}

#[test]
fn leaf_that_receives_nothing_delays_safe_messages_like_a_silent_one() {
    let mut loaded = LoadedCluster::start_default(build_parameters(12));
    let leaf = loaded.leaves[1];
    loaded.run_fault(Fault::Links(vec![LinkRule::impair_inbound(&[leaf], Filter::All, BLOCKED)]), SECOND);
    let outcome = loaded.finish_run();
    outcome.assert_only_affected(&[leaf]);
    outcome.assert_max_wait(&[leaf], 130 * MILLISECOND);
}

#[test]
fn lost_tokens_do_not_lengthen_the_retransmission_timeout() {
    let mut loaded = LoadedCluster::start_default(build_parameters(12));
    let rule = LinkRule::impair_all(Filter::Kind("Token"), Impairment::Loss(0.3));
    loaded.run_fault(Fault::Noise(vec![rule]), 3 * SECOND);
    let outcome = loaded.finish_run();
    outcome.assert_max_reformations(0);
    let mut waits = Vec::from_iter(outcome.list_deliveries().iter().map(|(sample, _)| get_wait(sample)));
    waits.sort_unstable();
    let median = waits[waits.len() / 2];
    println!("median wait: {median:.1?}");
    assert!(median < 12 * MILLISECOND, "the median wait is {median:?}");
}

#[test]
fn changes_of_upstream_do_not_postpone_the_removal_of_a_leaf_that_none_can_serve() {
    let mut loaded = LoadedCluster::start_default(build_parameters(12));
    let leaf = loaded.leaves[1];
    let removal_timeout = loaded.simulation.cluster.parameters.settings.removal_timeout;
    let rule = LinkRule::impair_inbound(&[leaf], ABOVE_SMALLEST_SIZE, BLOCKED);
    loaded.simulation.cluster.inject_fault(Fault::Links(vec![rule]));
    let deadline = loaded.simulation.cluster.get_time() + removal_timeout + SECOND;
    for _ in 0..5 {
        let upstream = loaded.simulation.cluster.get_upstream(leaf);
        loaded.simulation.wait_until("the upstream changes", SECOND, |cluster| cluster.get_upstream(leaf) != upstream);
    }
    let removal = Event::Removal { daemon: get_host_name(leaf), reason: RemovalReason::RemovalTimeout };
    loaded.simulation.wait_until("the leaf is removed", deadline - loaded.simulation.cluster.get_time(), |cluster| {
        cluster.events.iter().any(|reported| reported.event == removal)
    });
    loaded.finish_run().assert_only_affected(&[leaf]);
}

#[test]
fn leaf_whose_records_miss_its_upstream_resumes_under_another() {
    let mut loaded = LoadedCluster::start_default(build_parameters(12));
    let leaf = loaded.leaves[1];
    let upstream = loaded.simulation.cluster.get_upstream(leaf).expect("a leaf has an upstream");
    let rule = LinkRule::impair_pair(leaf, upstream, ABOVE_SMALLEST_SIZE, BLOCKED);
    loaded.simulation.cluster.inject_fault(Fault::Links(vec![rule]));
    loaded.simulation.wait_until("the leaf is active under another upstream", 3 * SECOND, |cluster| {
        cluster.get_upstream(leaf) != Some(upstream) && cluster.get_status(leaf).state == State::Active
    });
    let outcome = loaded.finish_without_healing();
    outcome.assert_no_disconnect();
    assert_eq!(outcome.count_suspensions(), 1);
}

fn assert_leaf_without_records_is_suspended_once(removal_timeout_s: u32, filter: Filter) {
    for delay in [MILLISECOND / 5, 5 * MILLISECOND] {
        let mut parameters = build_parameters(12);
        (parameters.network.delay, parameters.settings.removal_timeout) = (delay, removal_timeout_s * SECOND);
        let mut loaded = LoadedCluster::start_default(parameters);
        let leaf = loaded.leaves[1];
        let rule = LinkRule::impair_outbound(&[leaf], filter, BLOCKED);
        loaded.run_fault(Fault::Links(vec![rule]), 15 * SECOND);
        let outcome = loaded.finish_run();
        outcome.assert_no_disconnect();
        assert_eq!(outcome.count_suspensions(), 1);
    }
}

#[test]
fn leaf_whose_records_miss_every_upstream_stays_suspended() {
    assert_leaf_without_records_is_suspended_once(16, ABOVE_SMALLEST_SIZE);
}

/// Bug 1056.
#[test]
fn leaf_whose_full_datagrams_are_lost_keeps_its_clients_beyond_removal_timeout() {
    assert_leaf_without_records_is_suspended_once(10, Filter::LargerThan(1200));
}

/// The delay makes the path count as queueing, so the probe after a timeout is short enough to pass.
#[test]
fn short_probes_do_not_hide_a_path_that_loses_full_segments() {
    for is_uplink in [false, true] {
        let mut parameters = build_ring_parameters(12, 5);
        parameters.settings.max_datagram_bytes = 8900;
        let workload =
            WorkloadParameters { min_payload_bytes: 6000, max_payload_bytes: 12_000, ..WorkloadParameters::new(24) };
        let mut loaded = LoadedCluster::start_workload(parameters, workload);
        let (leaf, simulation) = (loaded.leaves[0], &mut loaded.simulation);
        let upstream = simulation.cluster.get_upstream(leaf).unwrap();
        let (source, destination) = if is_uplink { (leaf, upstream) } else { (upstream, leaf) };
        let delay = Impairment::Delay { probability: 1.0, min: 15 * MILLISECOND, max: 15 * MILLISECOND };
        let delay_rule = LinkRule::impair_pair(source, destination, Filter::All, delay);
        simulation.cluster.inject_fault(Fault::Noise(vec![delay_rule]));
        simulation.run_for(200 * MILLISECOND);
        let loss_rule = LinkRule::impair_pair(source, destination, Filter::LargerThan(4000), BLOCKED);
        simulation.cluster.inject_fault(Fault::Links(vec![loss_rule]));
        simulation.wait_until("the sender uses smaller datagrams", 2 * SECOND, |cluster| {
            cluster.get_status(source).datagram_limit.max_bytes.is_some()
        });
        // The lower size alone must serve the leaf, so the path still loses full segments during the drain.
        simulation.run_for(SECOND);
        let outcome = loaded.finish_without_healing();
        outcome.assert_no_disconnect();
        outcome.assert_only_affected(&[leaf]);
    }
}

/// Every token is retransmitted on these paths, so the members have no round-trip sample.
#[test]
fn ring_with_long_round_trips_reforms_after_a_crash() {
    for (ring_size, round_trip_ms) in [(3, 40), (3, 80), (3, 120), (5, 60), (9, 40), (9, 60)] {
        for seed in 0..6 {
            println!("ring_size = {ring_size}, round_trip_ms = {round_trip_ms}, seed = {seed}");
            let mut parameters = Parameters { seed, ..build_ring_parameters(ring_size + 2, ring_size) };
            parameters.network.delay = round_trip_ms * MILLISECOND / 2;
            let mut loaded = LoadedCluster::start_default(parameters);
            let member = loaded.ring[seed as usize % 3];
            loaded.run_fault(Fault::Crash(vec![member]), 3 * SECOND);
            assert!(!loaded.simulation.cluster.list_ring_members().contains(&member));
            loaded.finish_run().assert_only_affected(&[member]);
        }
    }
}

/// The pause makes the path count as queueing. Nearly every batch then loses a segment, so it gives no round-trip sample.
#[test]
fn lossy_leaf_catches_up_after_a_brief_pause() {
    let measure_max_wait = |seed| {
        let mut loaded = LoadedCluster::start_default(Parameters { seed, ..build_ring_parameters(4, 3) });
        let leaf = loaded.leaves[0];
        let rule = LinkRule::impair_inbound(&[leaf], Filter::All, Impairment::Loss(0.25));
        loaded.simulation.cluster.inject_fault(Fault::Links(vec![rule]));
        let workload = loaded.simulation.get_workload_mut();
        (workload.min_payload_bytes, workload.max_payload_bytes) = (6000, 6000);
        loaded.run_fault(Fault::Pause(vec![leaf]), 70 * MILLISECOND);
        loaded.finish_run().get_max_wait(&[])
    };
    let mut max_waits = Vec::from_iter((0..5).map(measure_max_wait));
    max_waits.sort_unstable();
    assert!(max_waits[2] < 300 * MILLISECOND, "the median of {max_waits:?} is not below 300 ms");
}

#[test]
fn leaf_of_a_crashed_member_stays_active_while_its_data_is_late_during_the_replacement() {
    for seed in 0..3 {
        let mut loaded = LoadedCluster::start_default(Parameters { seed, ..build_ring_parameters(12, 3) });
        let (member, simulation) = (loaded.ring[1], &mut loaded.simulation);
        let mut moved_leaves = loaded.leaves.clone();
        moved_leaves.retain(|&leaf| simulation.cluster.get_upstream(leaf) == Some(member));
        simulation.cluster.inject_fault(Fault::Crash(vec![member]));
        // While the transfer lasts, each leaf has a burst allowance of 400 ms, beyond the lag limit of about 400 ms.
        let transfer_fault = simulation.cluster.inject_fault(build_uniform_loss(Filter::Kind("TransferDown"), 1.0));
        let [_, learner] =
            simulation.run_until_trigger(Trigger::Datagram("TransferDown"), SECOND).expect("a transfer starts");
        let leaf = moved_leaves.into_iter().find(|&leaf| leaf != learner).expect("the member had 3 leaves");
        let rule = LinkRule::impair_inbound(&[leaf], Filter::LargerThan(1200), BLOCKED);
        loaded.run_fault(Fault::Links(vec![rule]), 550 * MILLISECOND);
        loaded.simulation.cluster.heal_fault(transfer_fault);
        loaded.finish_run().assert_only_affected(&[member]);
    }
}
