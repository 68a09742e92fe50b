//! Draws a whole run from one seed: the configuration, the workload and the faults.

use std::time::Duration;

use fastrand::Rng;
use ordercast_core::{Settings, Tuning};

use crate::founding_faults::run_founding_faults;
use crate::host_speeds::has_random_speeds;
use crate::operations::run_procedures;
use crate::protocol_versions::select_protocol_version;
use crate::quorum_faults::run_quorum_faults;
use crate::random::{draw_chance, draw_duration, draw_element};
use crate::random_faults::FaultSchedule;
use crate::random_parameters::{draw_parameters, draw_replica_count, draw_tuning, draw_workload};
use crate::reformation_faults::run_reformation_faults;
use crate::replica_faults::run_replica_faults;
use crate::slow_link_faults::run_slow_link_faults;
use crate::subscribers::get_subscriber_count;
use crate::{NetworkParameters, Parameters, Report, Simulation, TraceLevel, WorkloadParameters};

/// Prints the command that replays a seed, if it is dropped during a panic.
pub(crate) struct ReplayHint {
    pub seed: u64,
    /// The further options of that command, each after a space.
    pub options: &'static str,
}

impl Drop for ReplayHint {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let command = "cargo run --profile simulation -p ordercast-sim --example campaign --";
            let Self { seed, options } = self;
            eprintln!("seed {seed} failed; replay it with: {command}{options} --first {seed} --trace events");
        }
    }
}

/// Runs the simulation that `seed` determines.
///
/// # Panics
/// If the run violates a guarantee, or a node panics.
pub fn run_seed(seed: u64, trace_level: TraceLevel) -> Report {
    let _hint = ReplayHint { seed, options: "" };
    run_seed_with_bulk_clients(seed, seed % 16 == 11, trace_level)
}

/// Like [`run_seed`], but the caller decides whether one daemon has many clients.
pub fn run_seed_with_bulk_clients(seed: u64, has_bulk_clients: bool, trace_level: TraceLevel) -> Report {
    let rng = &mut Rng::with_seed(seed);
    let mut parameters = Parameters { seed: rng.u64(..), trace_level, ..draw_parameters(rng) };
    parameters.tuning.replica_count = draw_replica_count(&mut Rng::with_seed(!seed), parameters.host_count);
    parameters.has_random_speeds = has_random_speeds(seed);
    parameters.subscriber_count = get_subscriber_count(seed);
    select_protocol_version(seed, &mut parameters);
    let bulk_client_count = if has_bulk_clients { rng.usize(33..=80) } else { 0 };
    if matches!(seed % 32, 1 | 13) {
        return run_two_generations(rng, parameters);
    }
    if seed % 64 == 5 {
        return run_partial_links(rng, parameters);
    }
    if seed % 32 == 22 {
        return run_slow_links(rng, parameters);
    }
    if matches!(seed % 32, 15 | 30) {
        return run_replica_faults(rng, parameters);
    }
    if draw_chance(rng, 0.4) {
        return run_reformations(rng, parameters, bulk_client_count);
    }
    run_general_faults(rng, parameters, bulk_client_count)
}

/// Like [`run_seed`], but most daemons are non-voters that can be followers. Every third seed runs operations.
pub fn run_eligible_non_voters(seed: u64, trace_level: TraceLevel) -> Report {
    let _hint = ReplayHint { seed, options: " --non-voters" };
    let rng = &mut Rng::with_seed(seed);
    if seed.is_multiple_of(3) {
        return run_procedures(seed, trace_level, true);
    }
    let mut parameters = std::iter::repeat_with(|| draw_parameters(rng))
        .find(|parameters| parameters.host_count <= 9)
        .map(|parameters| Parameters { seed, trace_level, has_random_speeds: has_random_speeds(seed), ..parameters })
        .expect("the iterator is infinite");
    parameters.tuning.is_replica_eligible = true;
    select_protocol_version(seed, &mut parameters);
    if seed % 3 == 1 {
        return run_replica_faults(rng, parameters);
    }
    parameters.configured_host_count = parameters.host_count;
    parameters.host_count += rng.usize(1..=12);
    parameters.tuning.replica_count = Some(rng.usize(parameters.configured_host_count + 1..=parameters.host_count));
    run_general_faults(rng, parameters, 0)
}

fn run_general_faults(rng: &mut Rng, parameters: Parameters, bulk_client_count: usize) -> Report {
    let workload = draw_workload(rng, &parameters, bulk_client_count);
    let mut schedule = FaultSchedule::new(&parameters, rng.fork());
    let mut simulation = Simulation::new(parameters);
    schedule.inject_noise(&mut simulation.cluster);
    if draw_chance(rng, 0.1) {
        let host = rng.usize(..simulation.cluster.hosts.len());
        // `build_scenario` accepts a removal for the retention limit only if the common value is low.
        let tuning = &mut simulation.cluster.get_config_mut(host).tuning;
        *tuning = Tuning { retention_bytes: tuning.retention_bytes, ..draw_tuning(rng) };
    }

    let starts_early = draw_chance(rng, 0.3);
    if starts_early {
        simulation.start_workload(workload.clone());
    }
    start_daemons(rng, &mut simulation);
    if !starts_early || draw_chance(rng, 0.5) {
        simulation.wait_until_formed();
    }
    if !starts_early {
        // A new generation orders nothing at first.
        simulation.run_for(4 * simulation.cluster.parameters.settings.suspicion_timeout);
        simulation.start_workload(workload);
    }
    schedule.run_faults(&mut simulation);
    simulation.finish_run()
}

/// Runs a small ring with spare daemons, under small and frequent messages, so that some entry is always uncommitted.
fn run_reformations(rng: &mut Rng, mut parameters: Parameters, bulk_client_count: usize) -> Report {
    let (ring_size, commit_copies) = draw_element(rng, &[(3, 2), (3, 2), (3, 3), (4, 2), (5, 2), (5, 3), (7, 3)]);
    let suspicion_timeout = parameters.settings.suspicion_timeout;
    parameters.host_count = ring_size + rng.usize(..=4);
    parameters.configured_host_count = parameters.host_count;
    parameters.settings =
        Settings { ring_size, commit_copies, removal_timeout: 25 * suspicion_timeout, ..parameters.settings };
    parameters.network.delay = suspicion_timeout / rng.u32(40..200);
    parameters.network.jitter = parameters.network.delay / 2;
    let workload = WorkloadParameters {
        mean_interval: suspicion_timeout / rng.u32(20..100),
        max_burst_length: 1,
        max_payload_bytes: 700,
        large_payload_probability: 0.0,
        ..draw_workload(rng, &parameters, bulk_client_count)
    };
    let mut simulation = start_loaded_cluster(parameters, workload);
    run_reformation_faults(rng, &mut simulation);
    simulation.finish_run()
}

/// Runs a ring that is a minority of the listed hosts, under requests that show when each generation orders.
fn run_two_generations(rng: &mut Rng, mut parameters: Parameters) -> Report {
    let (ring_size, suspicion_timeout) = (draw_element(rng, &[1, 2, 3, 3, 5]), parameters.settings.suspicion_timeout);
    parameters.configured_host_count = 2 * ring_size + rng.usize(1..=4);
    parameters.host_count = parameters.configured_host_count + draw_element(rng, &[0, 0, 1, 4]);
    let (commit_copies, removal_timeout) = (ring_size / 2 + 1, suspicion_timeout * rng.u32(25..=40));
    parameters.settings = Settings { ring_size, commit_copies, removal_timeout, ..parameters.settings };
    parameters.network.delay = suspicion_timeout / rng.u32(40..1000);
    parameters.network.jitter = parameters.network.delay / 2;
    let workload = WorkloadParameters {
        mean_interval: suspicion_timeout / 30,
        max_payload_bytes: 100,
        safe_probability: draw_element(rng, &[0.0, 0.05]),
        ..WorkloadParameters::new(parameters.host_count)
    };
    let mut simulation = start_loaded_cluster(parameters, workload);
    run_quorum_faults(rng, &mut simulation);
    simulation.finish_run()
}

/// Runs a small cluster, with or without followers, whose first hosts often have broken links.
fn run_partial_links(rng: &mut Rng, mut parameters: Parameters) -> Report {
    let (ring_size, suspicion_timeout) = (draw_element(rng, &[3, 5, 9]), parameters.settings.suspicion_timeout);
    parameters.host_count = rng.usize(3..=24);
    parameters.configured_host_count = parameters.host_count;
    let (commit_copies, removal_timeout) = (ring_size / 2 + 1, suspicion_timeout * rng.u32(25..=40));
    parameters.settings = Settings { ring_size, commit_copies, removal_timeout, ..parameters.settings };
    parameters.tuning.replica_count = draw_replica_count(rng, parameters.host_count);
    parameters.network.delay = suspicion_timeout / rng.u32(40..1000);
    parameters.network.jitter = parameters.network.delay / 2;
    let workload =
        WorkloadParameters { mean_interval: suspicion_timeout / 10, ..WorkloadParameters::new(parameters.host_count) };
    let mut simulation = Simulation::new(parameters);
    simulation.start_workload(workload);
    run_founding_faults(rng, &mut simulation);
    simulation.finish_run()
}

/// Runs a ring with several leaves on each member, under a load that nearly fills its window.
fn run_slow_links(rng: &mut Rng, mut parameters: Parameters) -> Report {
    let (ring_size, suspicion_timeout) =
        (draw_element(rng, &[2, 3, 3, 3, 5, 9]), parameters.settings.suspicion_timeout);
    parameters.host_count = ring_size + rng.usize(3 * ring_size..=(8 * ring_size).min(36));
    parameters.configured_host_count = parameters.host_count - draw_element(rng, &[0, 0, 1, 3]);
    parameters.settings = Settings {
        ring_size,
        commit_copies: ring_size / 2 + 1,
        removal_timeout: suspicion_timeout * rng.u32(25..=40),
        max_datagram_bytes: draw_element(rng, &[1400, 8900, 8900, 60_000]),
        ..parameters.settings
    };
    let Tuning { stream_batch_spacing, is_accelerated, multicast_address, .. } = parameters.tuning;
    parameters.tuning = Tuning { stream_batch_spacing, is_accelerated, multicast_address, ..Tuning::default() };
    let delay = suspicion_timeout / (ring_size as u32 * rng.u32(5..=12));
    parameters.network = NetworkParameters { delay, jitter: delay / 10, ..NetworkParameters::default() };
    let workload = WorkloadParameters {
        // A message reaches one or two leaves of each member.
        group_count: 2 * parameters.host_count / ring_size / rng.usize(1..=2),
        mean_interval: suspicion_timeout / rng.u32(200..=300),
        disconnect_probability: draw_element(rng, &[0.0, 0.002]),
        safe_probability: draw_element(rng, &[0.0, 0.02, 0.1]),
        min_payload_bytes: 4000,
        max_payload_bytes: 24_000,
        ..WorkloadParameters::new(parameters.host_count)
    };
    let mut simulation = start_loaded_cluster(parameters, workload);
    run_slow_link_faults(rng, &mut simulation);
    simulation.finish_run()
}

fn start_loaded_cluster(parameters: Parameters, workload: WorkloadParameters) -> Simulation {
    let suspicion_timeout = parameters.settings.suspicion_timeout;
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.run_for(4 * suspicion_timeout);
    simulation.start_workload(workload);
    simulation.run_for(suspicion_timeout / 4);
    simulation
}

fn start_daemons(rng: &mut Rng, simulation: &mut Simulation) {
    let Parameters { host_count, settings: Settings { suspicion_timeout, .. }, .. } = simulation.cluster.parameters;
    let max_gap =
        draw_element(rng, &[Duration::ZERO, Duration::from_millis(1), 4 * suspicion_timeout]) / host_count as u32;
    let mut hosts = Vec::from_iter(0..host_count);
    rng.shuffle(&mut hosts);
    for host in hosts {
        simulation.cluster.start_daemon(host);
        simulation.run_for(draw_duration(rng, Duration::ZERO, max_gap));
    }
}
