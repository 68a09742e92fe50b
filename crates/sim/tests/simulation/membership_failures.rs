//! Starts, restarts, pauses and counter values that have broken the membership of other systems in production.

use std::time::Duration;

use ordercast_core::Settings;
use ordercast_core::status::{Event, RemovalReason, State};
use ordercast_sim::{Fault, Filter, Impairment, LinkRule, Parameters, Simulation, Trigger, WorkloadParameters};

use crate::support::{BLOCKED, LoadedCluster, MILLISECOND, Outcome, SECOND, build_parameters, build_ring_parameters};

fn build_light_workload(client_count: usize) -> WorkloadParameters {
    WorkloadParameters { mean_interval: 10 * MILLISECOND, ..WorkloadParameters::new(client_count) }
}

#[test]
fn hundred_pauses_cost_one_suspension_each_and_no_memory() {
    for (host_count, pause_count, pause) in [(11, 100, 2 * SECOND), (3, 30, 2 * SECOND), (11, 6, 10 * SECOND)] {
        let mut loaded = LoadedCluster::start_workload(build_parameters(host_count), build_light_workload(host_count));
        let host = loaded.ring[0];
        for _ in 0..pause_count {
            // While the host is on the ring, the first pause strikes it with the token.
            while loaded.simulation.run_until_trigger(Trigger::Datagram("Token"), SECOND).is_some_and(
                |[_, receiver]| receiver != host && loaded.simulation.cluster.list_ring_members().contains(&host),
            ) {}
            loaded.run_fault(Fault::Pause(vec![host]), pause);
            loaded.simulation.run_for(500 * MILLISECOND);
        }
        loaded.simulation.wait_until_formed();
        for node in loaded.simulation.cluster.iterate_nodes() {
            let counters = node.get_counters();
            // A log keeps a tail of 2 MiB.
            assert!(counters.log_bytes <= 2 << 20 && counters.retained_bytes < 64 << 10, "{counters:?}");
        }
        let outcome = loaded.finish_run();
        outcome.assert_only_affected(&[host]);
        assert!(outcome.count_suspensions() <= pause_count);
        assert!(outcome.count_events(|event| matches!(event, Event::Removal { .. })) <= pause_count);
        outcome.assert_max_reformations(if host_count > 9 { 2 } else { 2 * pause_count });
        outcome.assert_max_wait(&[host], 300 * MILLISECOND);
        if pause < Settings::default().removal_timeout {
            outcome.assert_no_disconnect();
        }
    }
}

#[test]
fn promotion_backoff_expires_while_a_daemon_is_healthy() {
    let mut simulation = Simulation::form_cluster(build_parameters(3));
    for _ in 0..5 {
        let pause = simulation.cluster.inject_fault(Fault::Pause(vec![1]));
        simulation.run_for(300 * MILLISECOND);
        simulation.cluster.heal_fault(pause);
        simulation.run_for(SECOND);
        assert_eq!(simulation.cluster.list_ring_members().len(), 3);
        simulation.run_for(150 * SECOND);
    }
    simulation.finish_run();
}

#[test]
fn member_that_never_receives_a_decision_becomes_a_leaf() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(5, 3));
    let member = loaded.ring[1];
    let rule = LinkRule::impair_inbound(&[member], Filter::Kind("Decided"), BLOCKED);
    loaded.simulation.cluster.inject_fault(Fault::Links(vec![rule]));
    loaded.run_fault(Fault::Pause(vec![member]), 300 * MILLISECOND);
    loaded.finish_without_healing().assert_no_disconnect();
}

#[test]
fn four_hundred_daemons_form_one_ring_quickly() {
    for spread in [Duration::ZERO, 30 * SECOND] {
        let mut simulation = Simulation::new(build_parameters(400));
        simulation.start_workload(build_light_workload(400));
        for index in 0..400 {
            let host = index * 171 % 400;
            simulation.cluster.start_daemon(host);
            let client = simulation.cluster.connect_client(host, "early").unwrap();
            simulation.cluster.join_group(client, "early");
            simulation.run_for(spread / 400);
        }
        let formation_time = simulation.wait_until_formed();
        assert!(formation_time < 2 * SECOND, "formation took {formation_time:?} after the last start");
        let outcome = Outcome { report: simulation.finish_run(), start: Default::default() };
        assert_eq!(outcome.report.analysis.summary.generation_count, 1);
        outcome.assert_max_reformations(9);
        assert_eq!(outcome.count_suspensions(), 0);
        let datagram_count: u64 = outcome.report.datagram_counts.values().sum();
        let rate = datagram_count * 1_000_000_000 / outcome.report.end_time.0 / 400;
        assert!(rate < 2000, "each daemon sent {rate} datagrams per second: {:?}", outcome.report.datagram_counts);
    }
}

/// The founder serves 399 leaves until it has promoted others. Its queue holds up to 0.4 s.
#[test]
fn four_hundred_daemons_form_on_hosts_that_send_few_datagrams() {
    for (seed, datagram_rate) in [(0, 20_000), (1, 20_000), (2, 12_000), (3, 12_000)] {
        let mut parameters = Parameters { seed, ..build_parameters(400) };
        let network = &mut parameters.network;
        (network.delay, network.jitter, network.min_datagram_time) = (MILLISECOND, MILLISECOND, SECOND / datagram_rate);
        (network.bytes_per_microsecond, network.transmit_queue_bytes) = (40, 16 << 20);
        let mut simulation = Simulation::new(parameters);
        (0..400).for_each(|host| simulation.cluster.start_daemon(host));
        let formation_time = simulation.wait_until_formed();
        simulation.finish_run();
        println!("{formation_time:?} at {datagram_rate} datagrams per second");
        assert!(
            formation_time < 5 * SECOND,
            "formation took {formation_time:?} at {datagram_rate} datagrams per second"
        );
    }
}

#[test]
fn reformation_handles_a_full_window_of_missing_entries() {
    let mut parameters = build_ring_parameters(9, 9);
    parameters.settings.max_datagram_bytes = 512;
    let workload = WorkloadParameters { min_payload_bytes: 2000, ..WorkloadParameters::new(18) };
    let mut loaded = LoadedCluster::start_workload(parameters, workload);
    let senders = [loaded.ring[1], loaded.ring[2], loaded.ring[6]];
    let loss = LinkRule::impair_all(Filter::Kind("Entry"), Impairment::Loss(0.5));
    let loss = loaded.simulation.cluster.inject_fault(Fault::Noise(vec![loss]));
    loaded.simulation.get_workload_mut().max_burst_length = 400;
    loaded.simulation.run_for(30 * MILLISECOND);
    loaded.simulation.get_workload_mut().max_burst_length = 1;
    loaded.run_fault(Fault::PowerLoss(senders.to_vec()), 300 * MILLISECOND);
    loaded.simulation.cluster.heal_fault(loss);
    let outcome = loaded.finish_run();
    assert_eq!(outcome.list_disconnected_hosts(), senders.into());
}

#[test]
fn restarted_daemon_replaces_its_old_incarnation_despite_stale_datagrams() {
    for index in [0, 4, 10] {
        let mut loaded = LoadedCluster::start_default(build_parameters(12));
        let host = loaded.get_host(index);
        let late_copies = Impairment::Duplication { probability: 0.2, max_delay: SECOND };
        let rules = LinkRule::impair_inbound(&[host], Filter::All, late_copies).add_reverse_direction();
        loaded.run_fault(Fault::Noise(rules), 300 * MILLISECOND);
        loaded.run_fault(Fault::Crash(vec![host]), 10 * MILLISECOND);
        for _ in 0..20 {
            loaded.simulation.cluster.replay_datagrams(&[host]);
            loaded.simulation.run_for(50 * MILLISECOND);
        }
        assert!(loaded.simulation.cluster.is_formed());
        let outcome = loaded.finish_run();
        assert_eq!(outcome.count_events(|event| matches!(event, Event::Removal { .. })), 1);
        assert_eq!(
            outcome.count_events(|event| matches!(event, Event::Removal { reason: RemovalReason::Restart, .. })),
            1
        );
        outcome.assert_only_affected(&[host]);
    }
}

#[test]
fn daemon_with_other_settings_is_rejected_with_the_field_name() {
    type Change = fn(&mut Settings);
    let changes: [(&str, Change); 4] = [
        ("ring_size", |settings| settings.ring_size = 7),
        ("commit_copies", |settings| settings.commit_copies = 3),
        ("suspicion_timeout", |settings| settings.suspicion_timeout /= 2),
        ("mtu", |settings| settings.max_datagram_bytes = 1200),
    ];
    for (expected_field, change_settings) in changes {
        let mut simulation = Simulation::new(build_parameters(5));
        simulation.start_cluster(4);
        let mut loaded = LoadedCluster::load_simulation(simulation, build_light_workload(4));
        change_settings(&mut loaded.simulation.cluster.get_config_mut(4).settings);
        loaded.simulation.cluster.start_daemon(4);
        loaded.simulation.run_for(2 * SECOND);
        assert_eq!(loaded.simulation.cluster.get_status(4).state, State::Searching);
        loaded.simulation.cluster.inject_fault(Fault::Crash(vec![4]));
        let outcome = loaded.finish_without_healing();
        outcome.assert_max_reformations(0);
        let mut own_events = outcome.list_events().filter(|reported| reported.host == 4);
        assert!(
            own_events.any(
                |each| matches!(&each.event, Event::ConfigMismatch { field, .. } if field.starts_with(expected_field))
            ),
            "the daemon reported no mismatch of {expected_field}"
        );
    }
}

#[test]
fn crash_of_a_joiner_during_any_exchange_leaves_no_state() {
    for step_count in (1..60).step_by(3) {
        let mut parameters = build_parameters(5);
        parameters.settings.removal_timeout = SECOND;
        let mut simulation = Simulation::new(parameters);
        simulation.start_cluster(4);
        let mut loaded = LoadedCluster::load_simulation(simulation, build_light_workload(200));
        loaded.simulation.cluster.start_daemon(4);
        let client = loaded.simulation.cluster.connect_client(4, "joiner").unwrap();
        loaded.simulation.cluster.join_group(client, "g0");
        loaded.simulation.run_for(MILLISECOND * step_count * step_count / 20);
        loaded.simulation.cluster.inject_fault(Fault::Crash(vec![4]));
        loaded.simulation.run_for(200 * MILLISECOND);
        // The drain requires that no daemon lists the joiner, and the checker that no view lists its client.
        loaded.finish_without_healing().assert_only_affected(&[4]);
    }
}

#[test]
fn concurrent_joins_block_no_sender_while_one_daemon_is_slow() {
    let mut parameters = build_parameters(12);
    parameters.configured_host_count = 5;
    parameters.tuning.send_buffer_bytes = 64 << 10;
    let mut simulation = Simulation::new(parameters);
    simulation.start_cluster(5);
    let mut loaded = LoadedCluster::load_simulation(simulation, WorkloadParameters::new(24));
    loaded.simulation.cluster.inject_fault(Fault::SlowCpu(vec![2], 20 * MILLISECOND));
    for host in 5..12 {
        loaded.simulation.cluster.start_daemon(host);
        loaded.simulation.run_for(3 * MILLISECOND);
    }
    let outcome = loaded.finish_run();
    outcome.assert_no_disconnect();
    outcome.assert_max_wait(&[2], SECOND);
    for host in 0..12 {
        let events = outcome.list_events().filter(|reported| reported.host == host);
        let epochs = events.filter_map(|reported| match reported.event {
            Event::Reformation { ring_epoch, .. } => Some(ring_epoch),
            _ => None,
        });
        assert!(epochs.is_sorted_by(|earlier, later| earlier < later), "d{host} applied rings out of order");
    }
}

/// The counters have 64 bits. At a billion increments per second, 2^62 of them take 146 years.
#[test]
fn counters_cross_powers_of_two_under_loss() {
    for exponent in [16, 31, 32, 62] {
        let limit = 1u64 << exponent;
        let mut loaded =
            LoadedCluster::start_default(Parameters { initial_counter: limit - 2500, ..build_parameters(12) });
        assert!(loaded.simulation.cluster.get_status(0).position < limit);
        let loss = LinkRule::impair_all(Filter::All, Impairment::Loss(0.01));
        loaded.run_fault(Fault::Noise(vec![loss]), 3 * SECOND);
        assert!(loaded.simulation.cluster.get_status(0).position > limit);
        let outcome = loaded.finish_run();
        outcome.assert_only_affected(&[]);
        outcome.assert_max_wait(&[], 100 * MILLISECOND);
    }
}
