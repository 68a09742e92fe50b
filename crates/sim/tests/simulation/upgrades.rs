//! Upgrades to a build with another protocol version. A daemon that gets an encoding outside its range counts it as
//! malformed, which fails the run.

use ordercast_core::status::{Event, RefusalReason, Role, State};
use ordercast_core::{NEXT_BUILD_VERSIONS, SUPPORTED_VERSIONS, VersionRange};
use ordercast_sim::{Cluster, Fault, FaultId, HostIndex, Parameters, Simulation, WorkloadParameters};

use crate::support::{LoadedCluster, MILLISECOND, SECOND, build_ring_parameters};

const OLD_VERSION: u8 = NEXT_BUILD_VERSIONS.min;
const NEXT_VERSION: u8 = NEXT_BUILD_VERSIONS.max;
const HOST_COUNT: usize = 9;

/// 3 ring members, 3 followers and 3 leaves.
fn build_upgrade_parameters(seed: u64, versions: VersionRange) -> Parameters {
    let mut parameters = Parameters { seed, ..build_ring_parameters(HOST_COUNT, 3) };
    (parameters.settings.commit_copies, parameters.settings.removal_timeout) = (2, 3 * SECOND);
    (parameters.settings.protocol_version, parameters.tuning.supported_versions) = (OLD_VERSION, versions);
    parameters.tuning.replica_count = Some(6);
    parameters
}

/// The host's next process has this build, and `OLD_VERSION` as the `protocol_version` in its file.
fn install_build(cluster: &mut Cluster, host: HostIndex, versions: VersionRange) {
    let config = cluster.get_config_mut(host);
    (config.tuning.supported_versions, config.settings.protocol_version) = (versions, OLD_VERSION);
}

fn propose_next_version(cluster: &mut Cluster, host: HostIndex) {
    cluster.reload_settings(host, |config| config.settings.protocol_version = NEXT_VERSION).unwrap();
}

fn has_version(cluster: &Cluster, hosts: &[HostIndex], version: u8) -> bool {
    let mut statuses = hosts.iter().map(|&host| Some(cluster.get_node(host)?.get_status()));
    statuses.all(|status| {
        status.is_some_and(|each| each.state == State::Active && each.settings.protocol_version == version)
    })
}

fn wait_for_version(simulation: &mut Simulation, hosts: &[HostIndex], version: u8) {
    simulation.wait_until("the daemons use the version", 30 * SECOND, |cluster| has_version(cluster, hosts, version));
}

fn stop_daemon(simulation: &mut Simulation, host: HostIndex) -> FaultId {
    let stop = simulation.cluster.inject_fault(Fault::Stop(vec![host]));
    simulation.wait_until("the daemon exits", 30 * SECOND, |cluster| cluster.get_node(host).is_none());
    stop
}

#[test]
fn rolling_upgrade_suspends_nobody() {
    let mut loaded = LoadedCluster::start_default(build_upgrade_parameters(0, SUPPORTED_VERSIONS));
    let hosts = Vec::from_iter(0..HOST_COUNT);
    for (host, versions) in hosts.iter().map(|&host| (host, NEXT_BUILD_VERSIONS)).chain([(0, SUPPORTED_VERSIONS)]) {
        let stop = stop_daemon(&mut loaded.simulation, host);
        install_build(&mut loaded.simulation.cluster, host, versions);
        loaded.simulation.cluster.heal_fault(stop);
        loaded.simulation.wait_until_formed();
    }
    assert_eq!(loaded.finish_run().count_suspensions(), 0);
}

/// The two other daemons are the only quorum during each restart.
#[test]
fn restarts_that_wait_until_each_daemon_counts_for_quorum_delay_no_send() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(3, 3));
    for host in [1, 2] {
        let simulation = &mut loaded.simulation;
        let stop = stop_daemon(simulation, host);
        simulation.run_for(200 * MILLISECOND);
        simulation.cluster.heal_fault(stop);
        simulation.wait_until_formed();
        simulation.run_for(simulation.cluster.get_status(host).voter_wait_ms as u32 * MILLISECOND);
    }
    loaded.finish_run().assert_max_wait(&[1, 2], 30 * MILLISECOND);
}

#[test]
fn raise_under_load_delays_and_disconnects_nobody() {
    let mut loaded = LoadedCluster::start_default(build_upgrade_parameters(0, NEXT_BUILD_VERSIONS));
    let hosts = Vec::from_iter(0..HOST_COUNT);
    for &host in &hosts {
        assert!(has_version(&loaded.simulation.cluster, &hosts, OLD_VERSION));
        propose_next_version(&mut loaded.simulation.cluster, host);
        loaded.simulation.run_for(100 * MILLISECOND);
    }
    assert!(has_version(&loaded.simulation.cluster, &hosts, NEXT_VERSION));
    let outcome = loaded.finish_run();
    outcome.assert_only_affected(&[]);
    outcome.assert_max_reformations(0);
    outcome.assert_max_wait(&[], 30 * MILLISECOND);
}

#[test]
fn suspended_daemon_with_the_old_build_blocks_the_raise_and_resumes() {
    let mut simulation = Simulation::new(build_upgrade_parameters(0, NEXT_BUILD_VERSIONS));
    let (old_host, next_hosts) = (HOST_COUNT - 1, Vec::from_iter(0..HOST_COUNT - 1));
    install_build(&mut simulation.cluster, old_host, SUPPORTED_VERSIONS);
    simulation.start_cluster(HOST_COUNT);
    let mut loaded = LoadedCluster::load_simulation(simulation, WorkloadParameters::new(2 * HOST_COUNT));
    let pause = loaded.simulation.cluster.inject_fault(Fault::Pause(vec![old_host]));
    loaded.simulation.run_for(SECOND);
    next_hosts.iter().for_each(|&host| propose_next_version(&mut loaded.simulation.cluster, host));
    loaded.simulation.run_for(SECOND);
    loaded.simulation.cluster.heal_fault(pause);
    wait_for_version(&mut loaded.simulation, &[0, old_host], OLD_VERSION);
    loaded.finish_run().assert_no_disconnect();
}

#[test]
fn old_build_that_was_absent_during_the_raise_is_refused_on_both_sides() {
    let mut simulation = Simulation::new(build_upgrade_parameters(0, NEXT_BUILD_VERSIONS));
    let (old_host, next_hosts) = (HOST_COUNT - 1, Vec::from_iter(0..HOST_COUNT - 1));
    simulation.start_cluster(old_host);
    next_hosts.iter().for_each(|&host| propose_next_version(&mut simulation.cluster, host));
    wait_for_version(&mut simulation, &next_hosts, NEXT_VERSION);
    install_build(&mut simulation.cluster, old_host, SUPPORTED_VERSIONS);
    simulation.cluster.start_daemon(old_host);
    simulation.run_for(SECOND);
    assert_eq!(simulation.cluster.get_status(old_host).state, State::Searching);
    for host in [0, old_host] {
        assert_eq!(simulation.cluster.get_status(host).refusals[0].reason, RefusalReason::UnsupportedVersion);
        let mut events = simulation.cluster.events.iter().filter(|reported| reported.host == host);
        assert!(
            events
                .any(|each| matches!(&each.event, Event::ConfigMismatch { field, .. } if field == "protocol_version"))
        );
    }
    // The next build needs no change of its file to join.
    install_build(&mut simulation.cluster, old_host, NEXT_BUILD_VERSIONS);
    simulation.cluster.restart_daemons(&[old_host]);
    wait_for_version(&mut simulation, &[old_host], NEXT_VERSION);
    simulation.finish_run();
}

/// The last proposal and the old build's admission are in flight together. Either can be ordered first.
#[test]
fn admission_that_races_with_the_raise_blocks_it_or_is_refused() {
    let mut outcomes = std::collections::BTreeSet::new();
    for (last_host, delay_us) in (0..HOST_COUNT - 1).cycle().zip((0..2400).step_by(50)) {
        let mut simulation = Simulation::new(build_upgrade_parameters(0, NEXT_BUILD_VERSIONS));
        let old_host = HOST_COUNT - 1;
        simulation.start_cluster(old_host);
        (0..old_host)
            .filter(|&host| host != last_host)
            .for_each(|host| propose_next_version(&mut simulation.cluster, host));
        simulation.run_for(1500 * MILLISECOND);
        install_build(&mut simulation.cluster, old_host, SUPPORTED_VERSIONS);
        simulation.cluster.start_daemon(old_host);
        simulation.run_for(std::time::Duration::from_micros(delay_us));
        propose_next_version(&mut simulation.cluster, last_host);
        simulation.run_for(300 * MILLISECOND);
        let status = simulation.cluster.get_status(0);
        let is_raised = status.settings.protocol_version == NEXT_VERSION;
        assert_eq!(status.daemons.len(), if is_raised { old_host } else { HOST_COUNT }, "delay_us = {delay_us}");
        outcomes.insert(is_raised);
    }
    assert_eq!(outcomes.len(), 2, "the delays cover only one order");
}

#[test]
fn cold_start_uses_the_version_of_the_majority_of_files() {
    for (next_hosts, expected_version) in
        [(0..4, OLD_VERSION), (5..9, OLD_VERSION), (0..5, NEXT_VERSION), (4..9, NEXT_VERSION)]
    {
        let mut simulation = Simulation::new(build_upgrade_parameters(0, SUPPORTED_VERSIONS));
        for host in next_hosts.clone() {
            install_build(&mut simulation.cluster, host, NEXT_BUILD_VERSIONS);
            propose_next_version(&mut simulation.cluster, host);
        }
        (0..HOST_COUNT).for_each(|host| simulation.cluster.start_daemon(host));
        let admitted_hosts = Vec::from_iter(if expected_version == OLD_VERSION { 0..HOST_COUNT } else { next_hosts });
        wait_for_version(&mut simulation, &admitted_hosts, expected_version);
        simulation.run_for(2 * SECOND);
        assert_eq!(simulation.cluster.get_status(admitted_hosts[0]).daemons.len(), admitted_hosts.len());
    }
}

/// The host's next process has this build, and allows a founding in its highest version, as without `protocol_version`.
fn install_unpinned_build(cluster: &mut Cluster, host: HostIndex, versions: VersionRange) {
    install_build(cluster, host, versions);
    cluster.get_config_mut(host).tuning.max_founding_version = versions.max;
}

#[test]
fn cold_start_without_the_key_uses_the_highest_version_that_every_running_host_allows() {
    let hosts = Vec::from_iter(0..HOST_COUNT);
    for (old_host, expected_version) in [(None, NEXT_VERSION), (Some(0), OLD_VERSION), (Some(8), OLD_VERSION)] {
        let mut simulation = Simulation::new(build_upgrade_parameters(0, NEXT_BUILD_VERSIONS));
        hosts.iter().for_each(|&host| install_unpinned_build(&mut simulation.cluster, host, NEXT_BUILD_VERSIONS));
        if let Some(host) = old_host {
            let config = simulation.cluster.get_config_mut(host);
            (config.tuning.supported_versions, config.tuning.max_founding_version) = (SUPPORTED_VERSIONS, 0);
        }
        simulation.start_cluster(HOST_COUNT);
        wait_for_version(&mut simulation, &hosts, expected_version);
        LoadedCluster::load_simulation(simulation, WorkloadParameters::new(2 * HOST_COUNT)).finish_run();
    }
}

#[test]
fn upgraded_cluster_keeps_its_version_after_the_loss_of_the_ring() {
    let mut simulation = Simulation::new(build_upgrade_parameters(0, NEXT_BUILD_VERSIONS));
    simulation.start_cluster(HOST_COUNT);
    let hosts = Vec::from_iter(0..HOST_COUNT);
    for &host in &hosts {
        simulation.cluster.reload_settings(host, |config| config.tuning.max_founding_version = NEXT_VERSION).unwrap();
    }
    let is_member = |&host: &HostIndex| simulation.cluster.get_status(host).role == Role::RingMember;
    let (members, survivors): (Vec<_>, Vec<_>) = hosts.iter().copied().partition(is_member);
    let generation = simulation.cluster.get_status(0).generation;
    simulation.cluster.inject_fault(Fault::Crash(members));
    simulation.wait_until("a new generation has all survivors", 30 * SECOND, |cluster| {
        let mut statuses = survivors.iter().map(|&host| cluster.get_status(host));
        statuses.all(|status| status.state == State::Active && status.generation != generation)
    });
    assert!(has_version(&simulation.cluster, &survivors, OLD_VERSION));
}

/// Bug 4324. The founder has restarted, and so only its voters know the version.
#[test]
fn founder_keeps_the_last_version_of_its_voters() {
    let mut simulation = Simulation::new(build_upgrade_parameters(0, NEXT_BUILD_VERSIONS));
    let hosts = Vec::from_iter(0..HOST_COUNT);
    hosts.iter().for_each(|&host| install_unpinned_build(&mut simulation.cluster, host, NEXT_BUILD_VERSIONS));
    (4..HOST_COUNT).for_each(|host| simulation.cluster.get_config_mut(host).tuning.last_protocol_version = OLD_VERSION);
    simulation.start_cluster(HOST_COUNT);
    wait_for_version(&mut simulation, &hosts, OLD_VERSION);
}

/// Bug 4461.
#[test]
fn key_of_the_founder_alone_does_not_raise_the_version() {
    let mut simulation = Simulation::new(build_upgrade_parameters(0, NEXT_BUILD_VERSIONS));
    let hosts = Vec::from_iter(0..HOST_COUNT);
    for &host in &hosts {
        install_unpinned_build(&mut simulation.cluster, host, NEXT_BUILD_VERSIONS);
        simulation.cluster.get_config_mut(host).tuning.last_protocol_version = OLD_VERSION;
    }
    propose_next_version(&mut simulation.cluster, 0);
    simulation.start_cluster(HOST_COUNT);
    wait_for_version(&mut simulation, &hosts, OLD_VERSION);
    LoadedCluster::load_simulation(simulation, WorkloadParameters::new(2 * HOST_COUNT)).finish_run();
}

/// Bugs 4462 and 4702. The outdated hosts allow only the earlier version.
#[test]
fn restarted_majority_keeps_its_version_beside_an_outdated_minority() {
    for (outdated_count, expected_version) in [(1, NEXT_VERSION), (HOST_COUNT / 2 + 1, OLD_VERSION)] {
        let mut simulation = Simulation::new(build_upgrade_parameters(0, NEXT_BUILD_VERSIONS));
        for host in 0..HOST_COUNT - outdated_count {
            install_unpinned_build(&mut simulation.cluster, host, NEXT_BUILD_VERSIONS);
            simulation.cluster.get_config_mut(host).tuning.last_protocol_version = NEXT_VERSION;
        }
        simulation.start_cluster(HOST_COUNT);
        wait_for_version(&mut simulation, &Vec::from_iter(0..HOST_COUNT), expected_version);
    }
}

/// Bug 4951. No host has a state file.
#[test]
fn one_outdated_file_does_not_lower_the_version_of_the_other_files() {
    let mut simulation = Simulation::new(build_upgrade_parameters(0, NEXT_BUILD_VERSIONS));
    (0..HOST_COUNT - 1).for_each(|host| propose_next_version(&mut simulation.cluster, host));
    simulation.start_cluster(HOST_COUNT);
    wait_for_version(&mut simulation, &Vec::from_iter(0..HOST_COUNT), NEXT_VERSION);
}

/// Starts every host, and returns the generation's version. Only `outdated_host` has missed the raise.
fn start_beside_outdated_host(outdated_host: HostIndex) -> u8 {
    let mut simulation = Simulation::new(build_upgrade_parameters(0, NEXT_BUILD_VERSIONS));
    for host in 0..HOST_COUNT {
        let config = simulation.cluster.get_config_mut(host);
        let version = if host == outdated_host { OLD_VERSION } else { NEXT_VERSION };
        (config.settings.protocol_version, config.tuning.max_founding_version) = (version, version);
        config.tuning.last_protocol_version = version;
    }
    simulation.start_cluster(HOST_COUNT);
    simulation.run_for(SECOND);
    simulation.cluster.get_status(1).settings.protocol_version
}

/// The open rest of bug 4702. Host 0 is the founder.
#[test]
#[should_panic(expected = "one outdated host has lowered the version")]
fn restarted_majority_keeps_its_version_beside_an_outdated_founder() {
    assert_eq!(start_beside_outdated_host(HOST_COUNT - 1), NEXT_VERSION);
    assert_eq!(start_beside_outdated_host(0), NEXT_VERSION, "one outdated host has lowered the version");
}

/// Bug 4323. Neither version has a majority of the files.
#[test]
fn cold_start_in_the_middle_of_a_raise_founds_a_cluster() {
    for raised_hosts in [0..4, 4..8] {
        let mut simulation = Simulation::new(build_upgrade_parameters(0, NEXT_BUILD_VERSIONS));
        raised_hosts.for_each(|host| propose_next_version(&mut simulation.cluster, host));
        simulation.start_cluster(8);
        simulation.finish_run();
    }
}

/// Injects a random fault on a few hosts, and returns it after a random time.
fn inject_random_fault(simulation: &mut Simulation, rng: &mut fastrand::Rng) -> FaultId {
    let host_count = rng.choice([1, 1, 1, 2, 4]).unwrap();
    let hosts = rng.choose_multiple(0..HOST_COUNT, host_count);
    let build_fault = rng.choice([Fault::Pause, Fault::Partition, Fault::Crash]).unwrap();
    let fault = simulation.cluster.inject_fault(build_fault(hosts));
    simulation.run_for(rng.u32(0..300) * MILLISECOND);
    fault
}

/// Upgrades each host, rolls two back and upgrades them again, and raises the version, with a fault beside each step.
fn upgrade_under_faults(seed: u64) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let workload = WorkloadParameters { mean_interval: 5 * MILLISECOND, ..WorkloadParameters::new(2 * HOST_COUNT) };
    let mut loaded = LoadedCluster::start_workload(build_upgrade_parameters(seed, SUPPORTED_VERSIONS), workload);
    let (simulation, mut hosts) = (&mut loaded.simulation, Vec::from_iter(0..HOST_COUNT));
    rng.shuffle(&mut hosts);
    let rollbacks = hosts[..2].iter().map(|&host| (host, SUPPORTED_VERSIONS));
    let upgrade_host = |&host: &HostIndex| (host, NEXT_BUILD_VERSIONS);
    for (host, versions) in hosts.iter().map(upgrade_host).chain(rollbacks).chain(hosts[..2].iter().map(upgrade_host)) {
        let stop = if rng.bool() {
            stop_daemon(simulation, host)
        } else {
            simulation.cluster.inject_fault(Fault::Crash(vec![host]))
        };
        install_build(&mut simulation.cluster, host, versions);
        let fault = inject_random_fault(simulation, &mut rng);
        simulation.cluster.heal_fault(stop);
        simulation.run_for(rng.u32(0..300) * MILLISECOND);
        simulation.cluster.heal_fault(fault);
        wait_for_version(simulation, &hosts, OLD_VERSION);
    }
    rng.shuffle(&mut hosts);
    for &host in &hosts {
        propose_next_version(&mut simulation.cluster, host);
        // The last fault often starts between the raise and its delivery to some daemons.
        simulation.run_for(rng.u32(0..40) * MILLISECOND / 10);
        let fault = inject_random_fault(simulation, &mut rng);
        simulation.cluster.heal_fault(fault);
    }
    wait_for_version(simulation, &hosts, NEXT_VERSION);
    let fault = inject_random_fault(simulation, &mut rng);
    simulation.cluster.heal_fault(fault);
    loaded.finish_run();
}

#[test]
fn upgrade_under_random_faults_keeps_every_guarantee() {
    for seed in 0..10 {
        println!("seed = {seed}");
        upgrade_under_faults(seed);
    }
}
