//! What clients see when daemons pause, crash, stop, are partitioned or are overloaded, in the default configuration.

use ordercast_checker::End;
use ordercast_core::status::{Event, Role, State};
use ordercast_sim::{Cluster, Fault, Filter, HostIndex, LinkRule, Parameters, Simulation, Trigger, WorkloadParameters};
use ordercast_wire::request::Service;

use crate::support::{
    BLOCKED, LoadedCluster, MILLISECOND, Outcome, SECOND, build_parameters, build_ring_parameters, disable_followers,
    get_wait,
};

const HOST_COUNT: usize = 30;

/// Returns the parameters for a number of hosts.
type BuildParameters = fn(usize) -> Parameters;

/// Declares each function as three tests: with the automatic `replica_count`, which makes each of [`HOST_COUNT`] daemons a
/// replica, with followers that serve leaves, and without followers.
macro_rules! test_each_topology {
    ($($name:ident),* $(,)?) => {
        mod with_followers {
            $(#[test] fn $name() { super::$name(super::build_parameters) })*
        }
        mod with_followers_and_leaves {
            $(#[test] fn $name() { super::$name(super::build_leaf_parameters) })*
        }
        mod without_followers {
            $(#[test] fn $name() { super::$name(|host_count| super::disable_followers(super::build_parameters(host_count))) })*
        }
    };
}

test_each_topology!(
    leaf_failure_delays_only_safe_messages,
    ring_member_failure_costs_at_most_300_ms_and_two_reformations,
    graceful_stop_loses_no_send_and_costs_at_most_100_ms,
    four_crashes_disconnect_only_their_own_clients,
    crash_of_a_failure_domain_disconnects_only_its_own_clients,
    partitioned_minority_orders_nothing_and_loses_nothing,
    leaves_that_fail_and_return_together_share_their_views,
    large_payloads_do_not_prolong_the_failure_of_ring_members,
    idle_leaf_gets_few_heartbeats_and_is_suspended_within_two_timeouts,
    minority_with_the_whole_ring_stops_ordering,
    loss_of_the_ring_majority_gives_notices_and_a_new_generation,
    churn_and_reconnects_cause_no_reformation
);

/// Makes two fifths of the daemons leaves.
fn build_leaf_parameters(host_count: usize) -> Parameters {
    let mut parameters = build_parameters(host_count);
    parameters.tuning.replica_count = Some(host_count / 5 * 3);
    parameters
}

fn start_cluster(build_parameters: BuildParameters) -> LoadedCluster {
    start_workload(build_parameters, WorkloadParameters::new(2 * HOST_COUNT))
}

/// The result's `leaves` lists the followers last.
fn start_workload(build_parameters: BuildParameters, workload: WorkloadParameters) -> LoadedCluster {
    let mut loaded = LoadedCluster::start_workload(build_parameters(HOST_COUNT), workload);
    let followers = loaded.simulation.cluster.list_hosts_with_role(Role::Replica);
    loaded.leaves.sort_by_key(|host| followers.contains(host));
    if (1..loaded.leaves.len()).contains(&followers.len()) {
        // The leaves have just moved to the followers, and a new path has a longer silence limit.
        loaded.simulation.run_for(500 * MILLISECOND);
    }
    loaded
}

/// Pauses `host` for 2 s, and asserts that its clients stay connected and are current within 1 s.
fn run_pause(mut loaded: LoadedCluster, host: HostIndex) -> Outcome {
    loaded.run_fault(Fault::Pause(vec![host]), 2 * SECOND);
    let deadline = loaded.simulation.cluster.get_time() + SECOND;
    loaded.simulation.run_for(SECOND);
    let outcome = loaded.finish_run();
    outcome.assert_no_disconnect();
    outcome.assert_only_affected(&[host]);
    assert_eq!(outcome.count_suspensions(), 1);
    for (sample, _) in outcome.list_deliveries() {
        let is_current = sample.delivery_ns <= Some(deadline.0) || get_wait(&sample) < 50 * MILLISECOND;
        assert!(is_current, "{sample:?} is late, more than 1 s after d{host} resumed");
    }
    outcome
}

fn run_crash(mut loaded: LoadedCluster, hosts: &[HostIndex]) -> Outcome {
    loaded.run_fault(Fault::Crash(hosts.to_vec()), 2 * SECOND);
    let outcome = loaded.finish_run();
    outcome.assert_only_affected(hosts);
    outcome
}

fn leaf_failure_delays_only_safe_messages(build_parameters: BuildParameters) {
    for (safe_probability, max_wait) in [(0.0, 15 * MILLISECOND), (0.05, 300 * MILLISECOND)] {
        for is_crash in [false, true] {
            let workload = WorkloadParameters { safe_probability, ..WorkloadParameters::new(2 * HOST_COUNT) };
            let loaded = start_workload(build_parameters, workload);
            let leaf = loaded.leaves[5];
            let outcome = if is_crash { run_crash(loaded, &[leaf]) } else { run_pause(loaded, leaf) };
            outcome.assert_max_reformations(0);
            outcome.assert_max_wait(&[leaf], max_wait);
        }
    }
}

fn ring_member_failure_costs_at_most_300_ms_and_two_reformations(build_parameters: BuildParameters) {
    for index in [0, 1, 4, 8] {
        for is_crash in [false, true] {
            let loaded = start_cluster(build_parameters);
            let member = loaded.ring[index];
            let outcome = if is_crash { run_crash(loaded, &[member]) } else { run_pause(loaded, member) };
            outcome.assert_max_reformations(2);
            outcome.assert_max_wait(&[member], 300 * MILLISECOND);
        }
    }
}

#[test]
fn ring_member_pause_among_400_daemons_suspends_none_of_its_leaves() {
    for parameters in [build_parameters(400), disable_followers(build_parameters(400))] {
        let loaded = LoadedCluster::start_default(parameters);
        let member = loaded.ring[3];
        let outcome = run_pause(loaded, member);
        outcome.assert_max_reformations(2);
        outcome.assert_max_wait(&[member], 300 * MILLISECOND);
    }
}

#[test]
fn retention_limit_removes_a_leaf_only_after_it_has_stalled() {
    for (pause, is_removal_expected) in [(300 * MILLISECOND, false), (2 * SECOND, true)] {
        let mut parameters = build_ring_parameters(5, 3);
        // The leaf's items exceed this before its suspension.
        parameters.tuning.retention_bytes = 8 << 10;
        let mut loaded = LoadedCluster::start_default(parameters);
        let leaf = loaded.leaves[0];
        loaded.run_fault(Fault::Pause(vec![leaf]), pause);
        let outcome = loaded.finish_run();
        assert_eq!(outcome.count_suspensions(), 1);
        outcome.assert_only_affected(&[leaf]);
        assert_eq!(outcome.list_disconnected_hosts().contains(&leaf), is_removal_expected, "pause = {pause:?}");
    }
}

#[test]
fn retention_limit_bounds_the_memory_for_a_paused_leaf_under_load() {
    let mut parameters = build_ring_parameters(5, 3);
    parameters.tuning.retention_bytes = 8 << 20;
    // Every daemon receives 16 MB/s, so without a removal the pause would retain 64 MB.
    let workload = WorkloadParameters {
        group_count: 1,
        join_or_leave_probability: 0.0,
        min_payload_bytes: 8000,
        max_payload_bytes: 8000,
        ..WorkloadParameters::new(5)
    };
    let mut loaded = LoadedCluster::start_workload(parameters, workload);
    let (leaf, mut peak_bytes) = (loaded.leaves[0], 0);
    loaded.simulation.cluster.inject_fault(Fault::Pause(vec![leaf]));
    for _ in 0..400 {
        loaded.simulation.run_for(10 * MILLISECOND);
        let nodes = loaded.simulation.cluster.iterate_nodes();
        peak_bytes = nodes.map(|node| node.get_counters().retained_bytes).fold(peak_bytes, u64::max);
    }
    println!("retained_bytes reached {peak_bytes}");
    assert!((8 << 20..16 << 20).contains(&peak_bytes), "retained_bytes reached {peak_bytes}");
    assert_eq!(loaded.finish_run().list_disconnected_hosts(), [leaf].into());
}

fn graceful_stop_loses_no_send_and_costs_at_most_100_ms(build_parameters: BuildParameters) {
    for index in [0, 4, 12] {
        let mut loaded = start_cluster(build_parameters);
        let host = loaded.get_host(index);
        let cluster = &mut loaded.simulation.cluster;
        let sender = cluster.connect_client(host, "sender").unwrap();
        for service in [Service::Agreed, Service::Safe].repeat(50) {
            assert!(cluster.send_message(sender, service, &["g0"], 2000));
        }
        loaded.run_fault(Fault::Stop(vec![host]), SECOND);
        assert_eq!(loaded.simulation.cluster.get_unconfirmed_count(sender), 0);
        let outcome = loaded.finish_run();
        outcome.assert_only_affected(&[host]);
        outcome.assert_max_wait(&[host], 100 * MILLISECOND);
    }
}

#[test]
fn joining_daemon_replaces_a_contact_that_has_failed() {
    let mut loaded = LoadedCluster::start_default(build_parameters(12));
    let host = loaded.leaves[0];
    loaded.simulation.cluster.restart_daemons(&[host]);
    let [_, contact] = loaded.simulation.run_until_trigger(Trigger::Datagram("Join"), SECOND).expect("it asks to join");
    loaded.simulation.cluster.inject_fault(Fault::Crash(vec![contact]));
    let is_active = |cluster: &Cluster| cluster.get_status(host).state == State::Active;
    loaded.simulation.wait_until("the daemon is admitted", 300 * MILLISECOND, is_active);
    loaded.finish_run().assert_only_affected(&[host, contact]);
}

#[test]
fn rolling_restart_disconnects_each_client_once() {
    for host_count in [3, 12] {
        let mut loaded = LoadedCluster::start_default(build_parameters(host_count));
        for host in 0..host_count {
            loaded.run_fault(Fault::Stop(vec![host]), 300 * MILLISECOND);
            loaded.simulation.wait_until_formed();
            loaded.simulation.run_for(100 * MILLISECOND);
        }
        let outcome = loaded.finish_run();
        assert_eq!(outcome.report.analysis.summary.generation_count, 1);
        assert_eq!(outcome.report.analysis.summary.disconnect_count, 2 * host_count as u64);
    }
}

fn four_crashes_disconnect_only_their_own_clients(build_parameters: BuildParameters) {
    for indexes in [[0, 1, 2, 3], [5, 6, 7, 8], [0, 2, 4, 6], [7, 8, 0, 15]] {
        let loaded = start_cluster(build_parameters);
        let hosts = indexes.map(|index| loaded.get_host(index));
        run_crash(loaded, &hosts).assert_max_wait(&hosts, 500 * MILLISECOND);
    }
}

fn crash_of_a_failure_domain_disconnects_only_its_own_clients(build_parameters: BuildParameters) {
    for domain in 0..3 {
        let parameters = Parameters { failure_domain_count: 3, ..build_parameters(HOST_COUNT) };
        // The first domain starts early, so that the initial ring is not spread.
        let mut simulation = Simulation::new(parameters);
        for host in (0..3).flat_map(|domain| (domain..HOST_COUNT).step_by(3)) {
            simulation.cluster.start_daemon(host);
            simulation.run_for(50 * MILLISECOND);
        }
        simulation.wait_until_formed();
        simulation.run_for(2 * SECOND);
        let loaded = LoadedCluster::load_simulation(simulation, WorkloadParameters::new(2 * HOST_COUNT));
        let hosts = Vec::from_iter((domain..HOST_COUNT).step_by(3));
        run_crash(loaded, &hosts).assert_max_wait(&hosts, 500 * MILLISECOND);
    }
}

fn partitioned_minority_orders_nothing_and_loses_nothing(build_parameters: BuildParameters) {
    for direction in 0..3 {
        let mut loaded = start_cluster(build_parameters);
        let minority = [&loaded.ring[..4], &loaded.leaves[..8]].concat();
        let inbound = LinkRule::impair_inbound(&minority, Filter::All, BLOCKED);
        let fault = match direction {
            0 => Fault::Partition(minority.clone()),
            1 => Fault::Links(vec![inbound]),
            _ => Fault::Links(vec![inbound.reverse_direction()]),
        };
        let cluster = &mut loaded.simulation.cluster;
        let fault = cluster.inject_fault(fault);
        let senders = Vec::from_iter(minority.iter().map(|&host| cluster.connect_client(host, "sender").unwrap()));
        senders.iter().for_each(|&sender| assert!(cluster.send_message(sender, Service::Agreed, &["g0"], 100)));
        loaded.simulation.run_for(3 * SECOND);
        senders.iter().for_each(|&sender| assert_eq!(loaded.simulation.cluster.count_unordered_requests(sender), 1));
        loaded.simulation.cluster.heal_fault(fault);
        let outcome = loaded.finish_run();
        outcome.assert_no_disconnect();
        outcome.assert_max_wait(&minority, 500 * MILLISECOND);
    }
}

fn leaves_that_fail_and_return_together_share_their_views(build_parameters: BuildParameters) {
    let mut loaded = start_cluster(build_parameters);
    let (observer, leaves) = (loaded.ring[0], loaded.leaves[..12].to_vec());
    loaded.run_fault(Fault::Partition(leaves.clone()), SECOND);
    let outcome = loaded.finish_run();
    outcome.assert_max_wait(&leaves, 130 * MILLISECOND);
    let is_suspension = |event: &Event| matches!(event, Event::Suspension { .. });
    let is_resumption = |event: &Event| matches!(event, Event::Resumption { .. });
    for is_match in [is_suspension, is_resumption] {
        let events = outcome.list_events().filter(|reported| reported.host == observer && is_match(&reported.event));
        let times = Vec::from_iter(events.map(|reported| reported.time));
        assert_eq!(times, vec![times[0]; leaves.len()]);
    }
}

fn large_payloads_do_not_prolong_the_failure_of_ring_members(build_parameters: BuildParameters) {
    for (member_count, max_wait) in [(1, 300 * MILLISECOND), (4, 500 * MILLISECOND)] {
        let workload =
            WorkloadParameters { large_payload_probability: 0.02, ..WorkloadParameters::new(2 * HOST_COUNT) };
        let mut loaded = start_workload(build_parameters, workload);
        loaded.simulation.run_for(SECOND);
        let minority = [&loaded.ring[..member_count], &loaded.leaves[..member_count - 1]].concat();
        loaded.run_fault(Fault::Partition(minority.clone()), 2 * SECOND);
        let outcome = loaded.finish_run();
        outcome.assert_only_affected(&minority);
        outcome.assert_max_wait(&minority, max_wait);
    }
}

fn idle_leaf_gets_few_heartbeats_and_is_suspended_within_two_timeouts(build_parameters: BuildParameters) {
    let mut simulation = Simulation::form_cluster(build_parameters(HOST_COUNT));
    simulation.run_for(10 * SECOND);
    let ring = simulation.cluster.list_ring_members();
    let hosts = [Role::Leaf, Role::Replica].map(|role| simulation.cluster.list_hosts_with_role(role));
    let leaf = hosts.concat()[0];
    simulation.cluster.inject_fault(Fault::Pause(vec![leaf]));
    let is_suspended = |cluster: &Cluster| cluster.get_status(ring[0]).active_daemon_count < HOST_COUNT;
    simulation.wait_until("the leaf is suspended", 200 * MILLISECOND, is_suspended);
    let datagram_count = simulation.finish_run().datagram_counts["StreamDown"];
    assert!(datagram_count < 10 * 16 * (HOST_COUNT - ring.len()) as u64, "{datagram_count} datagrams in 10 s");
}

fn minority_with_the_whole_ring_stops_ordering(build_parameters: BuildParameters) {
    let mut loaded = start_cluster(build_parameters);
    let ring = loaded.ring.clone();
    loaded.simulation.cluster.inject_fault(Fault::Partition(ring.clone()));
    loaded.simulation.run_for(500 * MILLISECOND);
    let sender = loaded.simulation.cluster.connect_client(ring[0], "sender").unwrap();
    assert!(loaded.simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 100));
    loaded.simulation.run_for(13 * SECOND);
    assert_eq!(loaded.simulation.cluster.count_unordered_requests(sender), 1);
    assert!(!loaded.simulation.cluster.is_open(sender), "a client without a quorum gets a notice");
    assert_eq!(loaded.finish_run().report.analysis.summary.generation_count, 2);
}

fn loss_of_the_ring_majority_gives_notices_and_a_new_generation(build_parameters: BuildParameters) {
    let mut loaded = start_cluster(build_parameters);
    let hosts = loaded.ring[..5].to_vec();
    let crash_time = loaded.simulation.cluster.get_time();
    loaded.simulation.cluster.inject_fault(Fault::Crash(hosts.clone()));
    loaded.simulation.run_for(SECOND);
    let recovery_time = SECOND + loaded.simulation.wait_until_formed();
    assert!(recovery_time < 13 * SECOND, "the new generation took {recovery_time:?}");
    loaded.simulation.run_for(SECOND);
    let outcome = loaded.finish_without_healing();
    assert_eq!(outcome.report.analysis.summary.generation_count, 2);
    let connections = outcome.report.analysis.get_connections().iter();
    let old_connections = connections.filter(|connection| connection.open_ns <= crash_time.0);
    let notice_count = old_connections.filter(|connection| matches!(connection.end, End::Notice(_))).count();
    assert_eq!(notice_count, 2 * (HOST_COUNT - hosts.len()));
}

fn churn_and_reconnects_cause_no_reformation(build_parameters: BuildParameters) {
    let workload = WorkloadParameters {
        join_or_leave_probability: 0.7,
        mean_interval: 30 * MILLISECOND / 1000,
        ..WorkloadParameters::new(3000)
    };
    let mut loaded = start_workload(build_parameters, workload);
    loaded.simulation.reconnect_all_clients();
    let outcome = loaded.finish_run();
    outcome.assert_max_reformations(0);
    outcome.assert_only_affected(&[]);
    outcome.assert_max_wait(&[], 100 * MILLISECOND);
}

#[test]
fn overload_ends_in_refusals_without_a_loss_of_throughput() {
    let mut parameters = build_parameters(15);
    parameters.network.bytes_per_microsecond = 60;
    parameters.tuning.send_buffer_bytes = 256 << 10;
    let workload = WorkloadParameters { min_payload_bytes: 2000, ..WorkloadParameters::new(30) };
    let mut loaded = LoadedCluster::start_workload(parameters, workload);
    // Each step lasts 1 s. The links saturate between the first rate and the second.
    let rates = [5_000, 30_000, 120_000, 2_000, 2_000];
    for rate in rates {
        loaded.simulation.get_workload_mut().mean_interval = SECOND / rate;
        loaded.simulation.run_for(SECOND);
    }
    let outcome = loaded.finish_run();
    outcome.assert_max_reformations(0);
    outcome.assert_only_affected(&[]);
    assert!(outcome.report.analysis.summary.refused_count > 60_000);
    let get_step = |time_ns: u64| (time_ns - outcome.start.0) as usize / SECOND.as_nanos() as usize;
    let mut delivery_counts = [0; 8];
    for (sample, _) in outcome.list_deliveries() {
        delivery_counts[get_step(sample.delivery_ns.unwrap())] += 1;
        assert!(get_step(sample.send_ns) < rates.len() || get_wait(&sample) < 30 * MILLISECOND, "{sample:?} is late");
    }
    assert!(delivery_counts[2] * 10 >= delivery_counts[1] * 9, "deliveries in each second: {delivery_counts:?}");
}

#[test]
fn host_list_changes_one_host_at_a_time() {
    let mut loaded = LoadedCluster::start_default(Parameters { configured_host_count: 3, ..build_parameters(5) });
    for configured_hosts in [&[0, 1, 2, 3][..], &[0, 1, 2, 3, 4], &[1, 2, 3, 4], &[2, 3, 4]] {
        for host in 0..5 {
            loaded.simulation.cluster.set_host_list(host, configured_hosts);
            loaded.simulation.run_for(20 * MILLISECOND);
        }
        loaded.simulation.wait_until("the cluster adopts the list", SECOND, |cluster| {
            (0..5).all(|host| cluster.get_status(host).is_host_list_current)
        });
    }
    for host in [0, 1] {
        loaded.simulation.cluster.inject_fault(Fault::Stop(vec![host]));
        loaded.simulation.run_for(SECOND);
    }
    let outcome = loaded.finish_without_healing();
    assert_eq!(outcome.count_events(|event| matches!(event, Event::HostListChange { .. })), 4);
    outcome.assert_only_affected(&[0, 1]);
}

#[test]
fn idle_daemon_accepts_a_burst_after_a_host_list_change() {
    let mut simulation = Simulation::form_cluster(Parameters { configured_host_count: 3, ..build_parameters(4) });
    (0..4).for_each(|host| simulation.cluster.set_host_list(host, &[0, 1, 2, 3]));
    simulation.run_for(2 * SECOND);
    let sender = simulation.cluster.connect_client(1, "sender").unwrap();
    (0..20).for_each(|_| assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 100_000)));
    simulation.finish_run();
}

/// Tests the check: `Noise` is not exported, so it stands for a bug that disconnects clients of the next generation.
#[test]
fn lost_ring_explains_no_later_disconnect_in_the_next_generation() {
    for seed in 0..4 {
        let panic = std::panic::catch_unwind(|| disconnect_leaf_after_lost_ring(seed)).expect_err("the check passed");
        let message = panic.downcast_ref::<String>().expect("the check's message is formatted");
        assert!(message.contains("no fault explains it"), "seed {seed}: {message}");
    }
}

fn disconnect_leaf_after_lost_ring(seed: u64) {
    let mut parameters = Parameters { seed, ..build_ring_parameters(15, 3) };
    parameters.settings.removal_timeout = 3 * SECOND;
    let mut loaded = LoadedCluster::start_default(parameters);
    loaded.run_fault(Fault::Crash(loaded.ring[..2].to_vec()), MILLISECOND);
    loaded.simulation.run_for(15 * SECOND);
    let ring = loaded.simulation.cluster.list_ring_members();
    let leaf = *loaded.leaves.iter().find(|host| !ring.contains(host)).expect("most hosts are leaves");
    let rules = LinkRule::impair_inbound(&[leaf], Filter::All, BLOCKED).add_reverse_direction();
    loaded.run_fault(Fault::Noise(rules), 4 * SECOND);
    loaded.finish_run();
}
