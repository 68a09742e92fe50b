//! Random runs of an operator's procedures under faults: restarts, stops, changes of the host list and reloads.
//!
//! A run is a series of *episodes*. Each starts from a formed cluster, has at most one fault, and has a *probe* client
//! on every daemon. `checks` compares the probes' histories with what the episode's procedure promises.

mod checks;
mod deployments;
mod disturbance;
mod episode;
mod stops;

use std::time::Duration;

use fastrand::Rng;
use ordercast_core::Settings;

use self::checks::EpisodeRecord;
use self::stops::StopScope;
use crate::host_speeds::has_random_speeds;
use crate::protocol_versions::select_protocol_version;
use crate::random::{draw_chance, draw_element, draw_log_duration, draw_subset, draw_weighted};
use crate::random_faults::FaultSchedule;
use crate::random_run::ReplayHint;
use crate::subscribers::get_subscriber_count;
use crate::{HostIndex, Parameters, Report, Simulation, TraceLevel, WorkloadParameters};

#[derive(Clone, Copy)]
enum Procedure {
    RollingRestart,
    Stop(StopScope),
    HostListChange,
    Reload,
}

const PROCEDURE_WEIGHTS: [(u32, Procedure); 6] = [
    (2, Procedure::RollingRestart),
    (3, Procedure::Stop(StopScope::Minority)),
    (5, Procedure::Stop(StopScope::Majority)),
    (3, Procedure::Stop(StopScope::Cluster)),
    (2, Procedure::HostListChange),
    (1, Procedure::Reload),
];

struct Operator {
    rng: Rng,
    simulation: Simulation,
    /// The `hosts` that the cluster has adopted.
    listed_hosts: Vec<HostIndex>,
    /// The probability that an episode has a fault.
    fault_probability: f64,
    records: Vec<EpisodeRecord>,
}

/// Runs the procedures that `seed` determines.
///
/// # Panics
/// If the run violates a guarantee, or a node panics.
pub fn run_operations(seed: u64, trace_level: TraceLevel) -> Report {
    let _hint = ReplayHint { seed, options: " --operations" };
    run_procedures(seed, trace_level, false)
}

pub(crate) fn run_procedures(seed: u64, trace_level: TraceLevel, has_eligible_non_voters: bool) -> Report {
    let mut operator = Operator::start_cluster(seed, trace_level, has_eligible_non_voters);
    for _ in 0..operator.rng.usize(1..=3) {
        match draw_weighted(&mut operator.rng, &PROCEDURE_WEIGHTS) {
            Procedure::RollingRestart => operator.restart_hosts_in_turn(),
            Procedure::Stop(scope) => operator.stop_random_hosts(scope),
            Procedure::HostListChange => operator.change_host_list(),
            Procedure::Reload => operator.change_settings(),
        }
    }
    let report = operator.simulation.finish_run();
    checks::check_episodes(&operator.records, &report.analysis);
    report
}

impl Operator {
    fn start_cluster(seed: u64, trace_level: TraceLevel, has_eligible_non_voters: bool) -> Self {
        let mut rng = Rng::with_seed(seed);
        let mut parameters =
            Parameters { trace_level, has_random_speeds: has_random_speeds(seed), ..draw_parameters(&mut rng) };
        parameters.subscriber_count = get_subscriber_count(seed);
        select_protocol_version(seed, &mut parameters);
        if has_eligible_non_voters {
            parameters.host_count += rng.usize(1..=8);
            parameters.tuning.is_replica_eligible = true;
            parameters.tuning.replica_count = Some(parameters.host_count - rng.usize(..=1));
        }
        let Parameters { host_count, configured_host_count, .. } = parameters;
        let workload = WorkloadParameters {
            mean_interval: parameters.settings.suspicion_timeout / draw_element(&mut rng, &[1, 4, 4, 30]),
            disconnect_probability: draw_element(&mut rng, &[0.0, 0.02]),
            safe_probability: draw_element(&mut rng, &[0.0, 0.05, 0.5]),
            ..WorkloadParameters::new(host_count + 2)
        };
        let mut noise = FaultSchedule::new(&parameters, rng.fork());
        let mut simulation = Simulation::new(parameters);
        if draw_chance(&mut rng, 0.3) {
            noise.inject_noise(&mut simulation.cluster);
        }
        let listed_hosts = Vec::from_iter(0..configured_host_count);
        // After a change of the list, every list of three hosts still has one that can be a ring member.
        let leaf_only_count = draw_weighted(&mut rng, &[(8, 0), (1, 1), (1, 2)]).min(configured_host_count - 1);
        for host in draw_subset(&mut rng, &listed_hosts, leaf_only_count) {
            simulation.cluster.get_config_mut(host).tuning.is_leaf_only = true;
        }
        simulation.start_cluster(host_count);
        simulation.start_workload(workload);
        let fault_probability = draw_element(&mut rng, &[0.0, 0.5, 1.0]);
        Self { rng, simulation, listed_hosts, fault_probability, records: Vec::new() }
    }

    fn get_settings(&self) -> &Settings {
        &self.simulation.cluster.parameters.settings
    }

    fn list_all_hosts(&self) -> Vec<HostIndex> {
        (0..self.simulation.cluster.hosts.len()).collect()
    }
}

fn draw_parameters(rng: &mut Rng) -> Parameters {
    let (min_count, max_count) = draw_weighted(rng, &[(1, (1, 2)), (10, (3, 5)), (8, (6, 12)), (2, (13, 24))]);
    let host_count = rng.usize(min_count..=max_count);
    let mut parameters = Parameters { seed: rng.u64(..), ..Parameters::new(host_count) };
    parameters.configured_host_count -= draw_weighted(rng, &[(4, 0), (1, host_count / 3)]);
    parameters.failure_domain_count = draw_element(rng, &[0, 0, 3]);
    let ring_size = draw_weighted(rng, &[(1, 1), (1, 2), (8, 3), (4, 5), (4, 9)]);
    let follower_count = draw_element(rng, &[0, 0, 2, host_count]);
    parameters.tuning.replica_count = Some(ring_size + follower_count);
    let settings = &mut parameters.settings;
    settings.ring_size = ring_size;
    settings.commit_copies = ring_size / 2 + 1;
    // A majority's restart takes 22 suspicion timeouts until its removal, and a lease of 13 after its return.
    settings.removal_timeout = settings.suspicion_timeout * rng.u32(50..=70);
    let network = &mut parameters.network;
    network.delay = draw_log_duration(rng, Duration::from_micros(100), Duration::from_millis(2));
    network.jitter = network.delay / 2;
    network.bytes_per_microsecond = draw_element(rng, &[125, 1250]);
    parameters
}
