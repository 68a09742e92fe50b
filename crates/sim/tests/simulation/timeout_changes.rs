//! Changes of the timeouts by reload. The simulator checks P10.1 at every ordered request.

use std::time::Duration;

use ordercast_core::status::{RefusalReason, State};
use ordercast_core::{Config, Settings, SettingsChangeError};
use ordercast_sim::{
    Cluster, Fault, Filter, HostIndex, Impairment, LinkRule, Parameters, Simulation, WorkloadParameters,
};
use ordercast_wire::request::Service;

use crate::quorum_lease::send_periodically;
use crate::support::{LoadedCluster, MILLISECOND, SECOND, build_parameters, build_ring_parameters};

const SHORT_TIMEOUT: Duration = Duration::from_millis(100);
const LONG_TIMEOUT: Duration = Duration::from_millis(500);

/// Writes `suspicion_timeout_ms` and `previous_suspicion_timeout_ms`, and reloads.
fn reload_timeout(
    cluster: &mut Cluster,
    host: HostIndex,
    [timeout, previous_timeout]: [Duration; 2],
) -> Result<(), SettingsChangeError> {
    cluster.reload_settings(host, |config: &mut Config| {
        (config.settings.suspicion_timeout, config.tuning.previous_suspicion_timeout) = (timeout, previous_timeout)
    })
}

fn wait_for_adoption(simulation: &mut Simulation, hosts: &[HostIndex], timeout: Duration) -> Duration {
    simulation.wait_until("the cluster adopts the timeout", 60 * SECOND, |cluster| {
        let mut statuses = hosts.iter().map(|&host| cluster.get_status(host));
        statuses.all(|status| status.has_current_settings && status.settings.suspicion_timeout == timeout)
    })
}

/// Forms 9 daemons with a ring of 3, and returns the members and the leaves.
fn form_small_ring(timeout: Duration) -> (Simulation, Vec<HostIndex>, Vec<HostIndex>) {
    let mut parameters = build_ring_parameters(9, 3);
    (parameters.settings.commit_copies, parameters.settings.suspicion_timeout) = (2, timeout);
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.run_for(15 * timeout);
    let ring = simulation.cluster.list_ring_members();
    let leaves = (0..9).filter(|host| !ring.contains(host)).collect();
    (simulation, ring, leaves)
}

/// Lets the leaves found a generation while the ring is paused, and resumes the ring after `pause_duration`. Returns
/// whether the leaves ordered messages in the end. With `is_pause_omitted`, only the members' wall clocks show the pause.
fn restart_leaves_beside_paused_ring(
    simulation: &mut Simulation,
    [ring, leaves]: [&[HostIndex]; 2],
    pause_duration: Duration,
    is_pause_omitted: bool,
) -> bool {
    simulation.cluster.inject_fault(Fault::Partition(ring.to_vec()));
    let pause = simulation.cluster.inject_fault(Fault::Pause(ring.to_vec()));
    simulation.cluster.restart_daemons(leaves);
    send_periodically(simulation, &leaves[..1], pause_duration);
    if is_pause_omitted {
        ring.iter().for_each(|&host| simulation.cluster.omit_pause(host, pause_duration, true));
    }
    simulation.cluster.heal_fault(pause);
    send_periodically(simulation, ring, SECOND);
    let sender = send_periodically(simulation, &leaves[1..2], 15 * LONG_TIMEOUT)[0];
    simulation.cluster.get_unconfirmed_count(sender) < 10
}

#[test]
fn reloads_under_load_suspend_and_disconnect_nobody() {
    for (host_count, ring_size, replica_count) in [(5, 5, 5), (12, 3, 3), (20, 5, 12)] {
        let mut parameters = build_ring_parameters(host_count, ring_size);
        (parameters.settings.commit_copies, parameters.tuning.replica_count) = (ring_size / 2 + 1, Some(replica_count));
        let mut loaded = LoadedCluster::start_default(parameters);
        change_timeouts_stepwise(&mut loaded.simulation);
        let outcome = loaded.finish_run();
        outcome.assert_only_affected(&[]);
        outcome.assert_max_reformations(0);
        outcome.assert_max_wait(&[], 100 * MILLISECOND);
    }
}

/// Timers of an idle cluster run for whole intervals of the earlier timeout.
#[test]
fn reloads_in_an_idle_cluster_suspend_nobody() {
    for seed in 0..8 {
        let mut parameters = Parameters { seed, ..build_ring_parameters(14, 5) };
        (parameters.settings.commit_copies, parameters.tuning.replica_count) = (3, Some(5 + 5 * (seed as usize % 2)));
        let workload = WorkloadParameters { mean_interval: 5 * SECOND, ..WorkloadParameters::new(4) };
        let mut loaded = LoadedCluster::start_workload(parameters, workload);
        change_timeouts_stepwise(&mut loaded.simulation);
        let outcome = loaded.finish_run();
        outcome.assert_only_affected(&[]);
        outcome.assert_max_reformations(0);
    }
}

fn change_timeouts_stepwise(simulation: &mut Simulation) {
    let hosts = simulation.cluster.list_running_hosts();
    for [timeout, previous_timeout] in [[4000, 100], [50, 4000], [100, 0]].map(|pair| pair.map(Duration::from_millis)) {
        for &host in &hosts {
            assert_ne!(simulation.cluster.get_status(0).settings.suspicion_timeout, timeout);
            simulation.cluster.get_config_mut(host).settings.removal_timeout = 100 * timeout;
            reload_timeout(&mut simulation.cluster, host, [timeout, previous_timeout]).unwrap();
            simulation.run_for(20 * MILLISECOND);
        }
        wait_for_adoption(simulation, &hosts, timeout);
        assert_eq!(simulation.cluster.get_status(0).settings.removal_timeout, 100 * timeout);
        hosts.iter().for_each(|&host| reload_timeout(&mut simulation.cluster, host, [timeout; 2]).unwrap());
        simulation.run_for(SECOND + timeout / 3);
    }
}

#[test]
fn failure_detection_follows_the_new_timeout() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(9, 5));
    let hosts = loaded.simulation.cluster.list_running_hosts();
    for (timeouts, expected_count) in [([LONG_TIMEOUT; 2], 0), ([SHORT_TIMEOUT, LONG_TIMEOUT], 1)] {
        // A leaf that has returned from a stall has a longer limit.
        let leaf = loaded.leaves.remove(0);
        hosts.iter().for_each(|&host| reload_timeout(&mut loaded.simulation.cluster, host, timeouts).unwrap());
        wait_for_adoption(&mut loaded.simulation, &hosts, timeouts[0]);
        loaded.run_fault(Fault::Pause(vec![leaf]), 300 * MILLISECOND);
        loaded.simulation.run_for(SECOND);
        let counters = loaded.simulation.cluster.get_node(loaded.ring[0]).unwrap().get_counters();
        assert_eq!(counters.suspension_count, expected_count, "suspicion_timeout = {:?}", timeouts[0]);
    }
    loaded.finish_run().assert_no_disconnect();
}

#[test]
fn decrease_needs_the_previous_timeout_until_the_cluster_has_completed_it() {
    let (mut simulation, ..) = form_small_ring(LONG_TIMEOUT);
    let hosts = simulation.cluster.list_running_hosts();
    let expected = || Err(SettingsChangeError { suspicion_timeout: SHORT_TIMEOUT, required_timeout: LONG_TIMEOUT });
    assert_eq!(reload_timeout(&mut simulation.cluster, 0, [SHORT_TIMEOUT; 2]), expected());
    assert_eq!(reload_timeout(&mut simulation.cluster, 0, [SHORT_TIMEOUT, 2 * SHORT_TIMEOUT]), expected());
    assert_eq!(reload_timeout(&mut simulation.cluster, 0, [SHORT_TIMEOUT, LONG_TIMEOUT]), Ok(()));
    simulation.run_for(SECOND);
    assert!(!simulation.cluster.get_status(0).has_current_settings);
    assert_eq!(reload_timeout(&mut simulation.cluster, 0, [SHORT_TIMEOUT; 2]), expected());
    hosts
        .iter()
        .for_each(|&host| reload_timeout(&mut simulation.cluster, host, [SHORT_TIMEOUT, LONG_TIMEOUT]).unwrap());
    wait_for_adoption(&mut simulation, &hosts, SHORT_TIMEOUT);
    assert_eq!(reload_timeout(&mut simulation.cluster, 0, [SHORT_TIMEOUT; 2]), Ok(()));
    simulation.finish_run();
}

/// The last proposal of the longer timeout is in flight, so the cluster adopts it after the revert.
#[test]
fn revert_of_a_pending_increase_is_a_decrease() {
    let mut simulation = Simulation::form_cluster(build_parameters(3));
    simulation.run_for(SECOND);
    (0..3).for_each(|host| reload_timeout(&mut simulation.cluster, host, [LONG_TIMEOUT; 2]).unwrap());
    assert!(reload_timeout(&mut simulation.cluster, 0, [SHORT_TIMEOUT; 2]).is_err());
    wait_for_adoption(&mut simulation, &[1, 2], LONG_TIMEOUT);
}

/// The ring holds a lease of the longer timeout, and the restarted majority has only the shorter one in its files.
#[test]
fn majority_that_restarts_during_a_decrease_waits_for_the_longer_lease() {
    for pause_duration in [2 * SECOND, 5 * SECOND] {
        let (mut simulation, ring, leaves) = form_small_ring(LONG_TIMEOUT);
        for &host in &leaves {
            reload_timeout(&mut simulation.cluster, host, [SHORT_TIMEOUT, LONG_TIMEOUT]).unwrap();
        }
        assert!(restart_leaves_beside_paused_ring(&mut simulation, [&ring, &leaves], pause_duration, false));
    }
}

/// An operator who saw the new generation report completion would delete the previous timeout, and could restart it.
#[test]
fn generation_that_is_founded_during_a_decrease_completes_it_after_the_longer_lease() {
    let (mut simulation, ring, leaves) = form_small_ring(LONG_TIMEOUT);
    simulation.cluster.inject_fault(Fault::Partition(ring.clone()));
    simulation.cluster.inject_fault(Fault::Pause(ring.clone()));
    leaves
        .iter()
        .for_each(|&host| reload_timeout(&mut simulation.cluster, host, [SHORT_TIMEOUT, LONG_TIMEOUT]).unwrap());
    simulation.cluster.restart_daemons(&leaves);
    let duration = wait_for_adoption(&mut simulation, &leaves[..1], SHORT_TIMEOUT);
    assert!(duration > 12 * LONG_TIMEOUT, "the decrease was complete after {duration:?}");
}

/// A ring that measures its own pause waits for its voters again. After an omitted pause, only the lease stops it.
#[test]
fn completed_decrease_leaves_no_longer_lease() {
    [false, true].into_iter().for_each(restart_leaves_after_decrease);
}

fn restart_leaves_after_decrease(is_pause_omitted: bool) {
    let (mut simulation, ring, leaves) = form_small_ring(LONG_TIMEOUT);
    (0..9).for_each(|host| reload_timeout(&mut simulation.cluster, host, [SHORT_TIMEOUT, LONG_TIMEOUT]).unwrap());
    wait_for_adoption(&mut simulation, &leaves, SHORT_TIMEOUT);
    leaves.iter().for_each(|&host| reload_timeout(&mut simulation.cluster, host, [SHORT_TIMEOUT; 2]).unwrap());
    assert!(restart_leaves_beside_paused_ring(&mut simulation, [&ring, &leaves], 2 * SECOND, is_pause_omitted));
}

/// A generation that has missed an increase gets its quorum back from a host that another one can count for longer.
#[test]
fn generation_with_a_shorter_timeout_waits_for_the_lease_on_a_host_with_a_longer_one() {
    let mut parameters = build_ring_parameters(4, 1);
    parameters.settings.commit_copies = 1;
    let mut simulation = Simulation::new(parameters);
    [1, 2, 3].into_iter().for_each(|host| simulation.cluster.start_daemon(host));
    simulation.wait_until_formed();
    simulation.run_for(20 * SHORT_TIMEOUT);
    assert_eq!(simulation.cluster.list_ring_members(), [1]);
    // Hosts 1 and 3 stay in the generation, which proves its continuity.
    let crash = simulation.cluster.inject_fault(Fault::Crash(vec![2]));
    reload_timeout(&mut simulation.cluster, 2, [LONG_TIMEOUT; 2]).unwrap();
    simulation.run_for(5 * SHORT_TIMEOUT);
    simulation.cluster.heal_fault(crash);
    let sender = simulation.cluster.connect_client(1, "sender").unwrap();
    simulation.wait_until("host 2 joins", SECOND, |cluster| cluster.get_upstream(2) == Some(1));
    assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 10));
    let is_ordered = |cluster: &Cluster| cluster.count_unordered_requests(sender) == 0;
    let delay = simulation.wait_until("the message is ordered", 20 * LONG_TIMEOUT, is_ordered);
    assert!(delay > 11 * LONG_TIMEOUT, "the message was ordered {delay:?} after the admission");
    assert_eq!(simulation.cluster.get_status(2).settings.suspicion_timeout, SHORT_TIMEOUT);
}

/// As above, but the other generation exists, so the host must not count for the replaced one at any time.
#[test]
fn replaced_generation_with_a_shorter_timeout_orders_nothing_with_a_host_of_its_successor() {
    let mut parameters = build_ring_parameters(3, 1);
    parameters.settings.commit_copies = 1;
    let mut simulation = Simulation::new(parameters);
    [1, 2].into_iter().for_each(|host| simulation.cluster.start_daemon(host));
    simulation.wait_until_formed();
    assert_eq!(simulation.cluster.list_ring_members(), [1]);
    // Host 1 keeps that generation through a pause, while hosts 0 and 2 found one with the longer timeout.
    let partition = simulation.cluster.inject_fault(Fault::Partition(vec![1]));
    let pause = simulation.cluster.inject_fault(Fault::Pause(vec![1]));
    [0, 2].into_iter().for_each(|host| reload_timeout(&mut simulation.cluster, host, [LONG_TIMEOUT; 2]).unwrap());
    simulation.cluster.restart_daemons(&[0, 2]);
    simulation.run_for(20 * LONG_TIMEOUT);
    assert_eq!(simulation.cluster.get_upstream(2), Some(0));
    simulation.cluster.inject_fault(Fault::Partition(vec![0]));
    [partition, pause].into_iter().for_each(|fault| simulation.cluster.heal_fault(fault));
    simulation.cluster.inject_fault(Fault::Pause(vec![0]));
    simulation.cluster.restart_daemons(&[2]);
    let sender = simulation.cluster.connect_client(1, "sender").unwrap();
    simulation.wait_until("host 2 joins", SECOND, |cluster| cluster.get_upstream(2) == Some(1));
    assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 10));
    simulation.wait_until("the sender has a notice", 40 * LONG_TIMEOUT, |cluster| !cluster.is_open(sender));
    assert_eq!(simulation.cluster.count_unordered_requests(sender), 1, "the replaced generation has ordered");
}

#[test]
fn daemon_with_a_far_longer_timeout_extends_only_its_own_wait() {
    let mut simulation = Simulation::form_cluster(build_ring_parameters(5, 3));
    simulation.run_for(2 * SECOND);
    let ring = simulation.cluster.list_ring_members();
    let leaves = Vec::from_iter((0..5).filter(|host| !ring.contains(host)));
    let settings = &mut simulation.cluster.get_config_mut(leaves[0]).settings;
    (settings.suspicion_timeout, settings.removal_timeout) = (10 * SECOND, 100 * SECOND);
    for host in [leaves[0], leaves[1], ring[1]] {
        simulation.cluster.restart_daemons(&[host]);
        simulation.wait_until_formed();
        simulation.run_for(2 * SECOND);
    }
    let sender = send_periodically(&mut simulation, &ring[..1], SECOND)[0];
    assert!(simulation.cluster.get_unconfirmed_count(sender) < 10, "the cluster does not order");
}

#[test]
fn suspended_daemon_blocks_an_increase_and_an_absent_one_is_refused_until_it_reloads() {
    let mut parameters = build_parameters(5);
    parameters.settings.removal_timeout = 3 * SECOND;
    let mut loaded = LoadedCluster::start_default(parameters);
    let (simulation, hosts) = (&mut loaded.simulation, [0, 1, 2, 3]);
    let crash = simulation.cluster.inject_fault(Fault::Crash(vec![4]));
    hosts.iter().for_each(|&host| reload_timeout(&mut simulation.cluster, host, [2 * SHORT_TIMEOUT; 2]).unwrap());
    simulation.run_for(2 * SECOND);
    assert_eq!(simulation.cluster.get_status(0).settings.suspicion_timeout, SHORT_TIMEOUT);
    wait_for_adoption(simulation, &hosts, 2 * SHORT_TIMEOUT);
    simulation.cluster.heal_fault(crash);
    simulation.run_for(SECOND);
    let status = simulation.cluster.get_status(4);
    assert_eq!((status.state, status.refusals[0].reason), (State::Searching, RefusalReason::OtherSettings));
    reload_timeout(&mut simulation.cluster, 4, [2 * SHORT_TIMEOUT; 2]).unwrap();
    wait_for_adoption(simulation, &[4], 2 * SHORT_TIMEOUT);
    loaded.finish_run();
}

/// Deploys another timeout to one host after another, with partitions, pauses and restarts in between.
fn change_timeout_under_faults(seed: u64) {
    const HOST_COUNT: usize = 7;
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut draw_hosts = |counts: std::ops::Range<usize>| {
        let mut hosts = Vec::from_iter(0..HOST_COUNT);
        rng.shuffle(&mut hosts);
        hosts.truncate(rng.usize(counts));
        hosts
    };
    let timeouts = [[SHORT_TIMEOUT, LONG_TIMEOUT], [LONG_TIMEOUT, SHORT_TIMEOUT]][seed as usize % 2];
    let mut parameters = Parameters { seed, ..build_ring_parameters(HOST_COUNT, 3) };
    (parameters.settings.commit_copies, parameters.settings.suspicion_timeout) = (2, timeouts[1]);
    let mut simulation = Simulation::form_cluster(parameters);
    // The checker's limits must hold for both timeouts.
    simulation.cluster.parameters.settings.suspicion_timeout = LONG_TIMEOUT;
    simulation.start_workload(WorkloadParameters { mean_interval: 20 * MILLISECOND, ..WorkloadParameters::new(14) });
    simulation.run_for(5 * timeouts[1]);
    let (hosts, mut faults) = (draw_hosts(HOST_COUNT..HOST_COUNT + 1), Vec::new());
    for (step, &host) in hosts.iter().enumerate() {
        let cluster = &mut simulation.cluster;
        reload_timeout(cluster, host, timeouts).unwrap();
        if step % 3 == seed as usize % 3 {
            faults.drain(..).for_each(|fault| cluster.heal_fault(fault));
            // The ring's side must keep its lease, and the other side needs restarts to found a generation.
            let isolated_hosts = if seed % 4 < 3 { hosts[step + 1..].to_vec() } else { draw_hosts(1..4) };
            faults.push(cluster.inject_fault(Fault::Partition(isolated_hosts.clone())));
            let pause = cluster.inject_fault(Fault::Pause(isolated_hosts));
            cluster.restart_daemons(&hosts[..=step]);
            simulation.run_for(draw_hosts(0..HOST_COUNT).len() as u32 * 600 * MILLISECOND);
            simulation.cluster.heal_fault(pause);
        }
        simulation.cluster.restart_daemons(&draw_hosts(0..2));
        simulation.run_for(draw_hosts(0..HOST_COUNT).len() as u32 * 200 * MILLISECOND);
    }
    simulation.cluster.heal_all_faults();
    wait_for_adoption(&mut simulation, &hosts, timeouts[0]);
    simulation.finish_run();
}

#[test]
fn random_changes_under_partitions_and_restarts_let_one_generation_order() {
    for seed in 0..12 {
        println!("seed = {seed}");
        change_timeout_under_faults(seed);
    }
}

/// Restarts the leaves without `previous_suspicion_timeout`. `get_stored_limit` gives the content of their lease files.
fn restart_leaves_with_lower_timeout(get_stored_limit: fn(&Config) -> Duration) {
    let (mut simulation, ring, leaves) = form_small_ring(LONG_TIMEOUT);
    let now = simulation.cluster.get_time();
    for &host in &leaves {
        let config = simulation.cluster.get_config_mut(host);
        config.tuning.inherited_lease_end = now + get_stored_limit(config);
        config.settings.suspicion_timeout = SHORT_TIMEOUT;
    }
    assert!(restart_leaves_beside_paused_ring(&mut simulation, [&ring, &leaves], 2 * SECOND, false));
}

#[test]
fn majority_that_restarts_with_a_lower_timeout_waits_for_the_inherited_lease() {
    restart_leaves_with_lower_timeout(Config::get_lease_limit);
}

/// Bug 110: a reboot deletes the lease files of a host without a persistent directory for their copies.
#[test]
#[should_panic(expected = "P10.1")]
fn majority_that_reboots_with_a_lower_timeout_waits_for_the_longer_lease() {
    restart_leaves_with_lower_timeout(|_| Duration::ZERO);
}

/// A process waits for the stored limit if that exceeds its own.
#[test]
fn lease_limit_of_a_flat_ring_depends_on_the_host_count() {
    for (host_count, expected_limit_ms) in [(5, 1300), (40, 1700)] {
        let mut simulation = Simulation::new(build_ring_parameters(host_count, Settings::FLAT_RING));
        assert_eq!(simulation.cluster.get_config_mut(0).get_lease_limit(), expected_limit_ms * MILLISECOND);
    }
}

#[test]
fn lease_limit_covers_the_longer_host_list_of_the_generation() {
    let mut simulation = Simulation::new(build_ring_parameters(16, Settings::FLAT_RING));
    simulation.start_cluster(15);
    simulation.cluster.get_config_mut(15).hosts.remove(0);
    simulation.cluster.start_daemon(15);
    simulation.run_for(3 * SECOND);
    assert_eq!(simulation.cluster.get_config_mut(15).get_lease_limit(), 1300 * MILLISECOND);
    assert_eq!(simulation.cluster.get_node(15).unwrap().get_lease_limit(), 1400 * MILLISECOND);
}

/// Returns a ring of 3 and its leaves after step 3 of a decrease from 1 s, whose lease exceeds `removal_timeout`.
fn complete_long_decrease() -> (Simulation, Vec<HostIndex>, Vec<HostIndex>) {
    let (mut simulation, ring, leaves) = form_small_ring(SECOND);
    let hosts = Vec::from_iter(0..9);
    hosts.iter().for_each(|&host| reload_timeout(&mut simulation.cluster, host, [SHORT_TIMEOUT, SECOND]).unwrap());
    wait_for_adoption(&mut simulation, &hosts, SHORT_TIMEOUT);
    simulation.run_for(3 * SECOND);
    (simulation, ring, leaves)
}

#[test]
fn resumed_daemons_do_not_wait_for_the_lease_of_a_completed_decrease() {
    let (mut simulation, ring, leaves) = complete_long_decrease();
    for hosts in leaves.chunks(3) {
        let pause = simulation.cluster.inject_fault(Fault::Pause(hosts.to_vec()));
        simulation.run_for(2 * SECOND);
        simulation.cluster.heal_fault(pause);
        simulation.run_for(500 * MILLISECOND);
    }
    let sender = send_periodically(&mut simulation, &ring[..1], 3 * SECOND)[0];
    assert!(simulation.cluster.get_unconfirmed_count(sender) < 10, "the cluster does not order");
    simulation.finish_run();
}

#[test]
fn resumed_daemon_keeps_its_clients_while_restarted_ones_wait_for_the_previous_lease() {
    let (mut simulation, _, leaves) = complete_long_decrease();
    simulation.cluster.restart_daemons(&leaves[1..]);
    simulation.run_for(500 * MILLISECOND);
    let sender = send_periodically(&mut simulation, &leaves[..1], 100 * MILLISECOND)[0];
    let pause = simulation.cluster.inject_fault(Fault::Pause(leaves[..1].to_vec()));
    simulation.run_for(500 * MILLISECOND);
    simulation.cluster.heal_fault(pause);
    simulation.run_for(14 * SECOND);
    assert!(simulation.cluster.is_open(sender), "the client was disconnected");
    assert_eq!(simulation.cluster.get_unconfirmed_count(sender), 0);
}

/// Adds 40 ms to every link in steps, so that a rotation of 9 members nearly equals the lease of `commit_copies = 1`.
fn start_slow_ring(seed: u64, host_count: usize) -> LoadedCluster {
    let mut parameters = Parameters { seed, ..build_parameters(host_count) };
    (parameters.settings.commit_copies, parameters.tuning.replica_count) = (1, Some(12));
    let mut loaded = LoadedCluster::start_default(parameters);
    loaded.simulation.get_workload_mut().mean_interval = SECOND;
    let delay = Impairment::Delay { probability: 1.0, min: MILLISECOND, max: MILLISECOND };
    for _ in 0..40 {
        loaded.simulation.cluster.inject_fault(Fault::Links(vec![LinkRule::impair_all(Filter::All, delay)]));
        loaded.simulation.run_for(100 * MILLISECOND);
    }
    loaded
}

/// Reloads each of `timeouts` on every host, 2 s apart, and requires that the clients' sends are ordered afterwards.
fn assert_reloads_repair_slow_ring(seed: u64, host_count: usize, timeouts: &[Duration]) {
    let (mut loaded, hosts) = (start_slow_ring(seed, host_count), Vec::from_iter(0..host_count));
    let senders = send_periodically(&mut loaded.simulation, &hosts, 100 * MILLISECOND);
    for &timeout in timeouts {
        for &host in &hosts {
            reload_timeout(&mut loaded.simulation.cluster, host, [timeout, Duration::ZERO]).unwrap();
        }
        for &sender in &senders {
            assert!(loaded.simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 10));
        }
        loaded.simulation.run_for(2 * SECOND);
    }
    loaded.simulation.run_for(18 * SECOND);
    let cluster = &loaded.simulation.cluster;
    let is_ordered = |&sender| cluster.is_open(sender) && cluster.get_unconfirmed_count(sender) == 0;
    assert!(senders.iter().all(is_ordered), "seed {seed}: the ring orders nothing after the reload");
    assert!(hosts.iter().all(|&host| cluster.get_status(host).has_current_settings), "seed {seed}");
    loaded.finish_run().assert_no_disconnect();
}

/// Bug 417.
#[test]
fn reload_of_a_longer_timeout_repairs_a_slow_ring() {
    (0..8).for_each(|seed| assert_reloads_repair_slow_ring(seed, 9, &[LONG_TIMEOUT]));
}

/// The first reload does not suffice, and its record still waits at the second. The cluster has followers and leaves.
#[test]
fn second_reload_of_a_longer_timeout_repairs_a_slow_ring() {
    (0..4).for_each(|seed| assert_reloads_repair_slow_ring(seed, 16, &[110 * MILLISECOND, LONG_TIMEOUT]));
}

/// Bug 417.
#[test]
fn clients_of_a_ring_that_stays_too_slow_get_a_notice() {
    for seed in 0..4 {
        let (mut loaded, hosts) = (start_slow_ring(seed, 16), Vec::from_iter(0..16));
        let senders = send_periodically(&mut loaded.simulation, &hosts, 100 * MILLISECOND);
        loaded.simulation.run_for(3 * SECOND);
        let cluster = &loaded.simulation.cluster;
        assert!(hosts.iter().all(|&host| cluster.get_status(host).state == State::NoQuorum), "seed {seed}");
        assert!(senders.iter().all(|&sender| cluster.is_open(sender)), "seed {seed}");
        loaded.simulation.wait_until("every client has a notice", 10 * SECOND, |cluster| {
            senders.iter().all(|&sender| !cluster.is_open(sender))
        });
    }
}
