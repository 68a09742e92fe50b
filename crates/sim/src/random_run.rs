//! Draws a whole run from one seed: the configuration, the workload and the faults.

use std::time::Duration;

use fastrand::Rng;
use ordercast_core::{Settings, Tuning};

use crate::quorum_faults::run_quorum_faults;
use crate::random::{draw_chance, draw_duration, draw_element, draw_log_duration, draw_log_uniform, draw_weighted};
use crate::random_faults::FaultSchedule;
use crate::reformation_faults::run_reformation_faults;
use crate::{MULTICAST_ADDRESS, NetworkParameters, Parameters, Report, Simulation, TraceLevel, WorkloadParameters};

const MICROSECOND: Duration = Duration::from_micros(1);
const MILLISECOND: Duration = Duration::from_millis(1);

/// Prints the command that replays a seed, if it is dropped during a panic.
struct ReplayHint(u64);

impl Drop for ReplayHint {
    fn drop(&mut self) {
        if std::thread::panicking() {
            let command = "cargo run --profile simulation -p ordercast-sim --example campaign --";
            eprintln!("seed {0} failed; replay it with: {command} --first {0} --trace events", self.0);
        }
    }
}

/// Runs the simulation that `seed` determines.
///
/// # Panics
/// If the run violates a guarantee, or a node panics.
pub fn run_seed(seed: u64, trace_level: TraceLevel) -> Report {
    let _hint = ReplayHint(seed);
    let rng = &mut Rng::with_seed(seed);
    let parameters = Parameters { seed: rng.u64(..), trace_level, ..draw_parameters(rng) };
    let crowd_size = if seed % 16 == 11 { rng.usize(33..=80) } else { 0 };
    if matches!(seed % 32, 1 | 13) {
        return run_two_generations(rng, parameters);
    }
    if draw_chance(rng, 0.4) {
        return run_reformations(rng, parameters, crowd_size);
    }
    let workload = draw_workload(rng, &parameters, crowd_size);
    let mut schedule = FaultSchedule::new(&parameters, rng.fork());
    let mut simulation = Simulation::new(parameters);
    schedule.inject_noise(&mut simulation.cluster);
    if draw_chance(rng, 0.1) {
        let host = rng.usize(..simulation.cluster.hosts.len());
        // `Scenario::may_exceed_retention` derives from the common value.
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
fn run_reformations(rng: &mut Rng, mut parameters: Parameters, crowd_size: usize) -> Report {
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
        ..draw_workload(rng, &parameters, crowd_size)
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
    let max_gap = draw_element(rng, &[Duration::ZERO, MILLISECOND, 4 * suspicion_timeout]) / host_count as u32;
    let mut hosts = Vec::from_iter(0..host_count);
    rng.shuffle(&mut hosts);
    for host in hosts {
        simulation.cluster.start_daemon(host);
        simulation.run_for(draw_duration(rng, Duration::ZERO, max_gap));
    }
}

fn draw_parameters(rng: &mut Rng) -> Parameters {
    let sizes = [(40, (1, 2)), (550, (3, 5)), (300, (6, 9)), (95, (10, 20)), (13, (21, 80)), (2, (81, 450))];
    let (min_count, max_count) = draw_weighted(rng, &sizes);
    let host_count = rng.usize(min_count..=max_count).min(400);
    let unlisted_count = if draw_chance(rng, 0.15) { rng.usize(..=host_count / 2).min(host_count - 1) } else { 0 };
    let settings = draw_settings(rng, host_count);
    let ring_length = settings.ring_size.min(host_count) as u32;
    // A rotation, and a round trip, must be well below `suspicion_timeout`.
    let max_delay = settings.suspicion_timeout / (4 * ring_length.clamp(5, 50));
    let delay = draw_log_duration(rng, (max_delay / 8).min(100 * MICROSECOND), max_delay);
    let just_below = |limit: u64, rng: &mut Rng| limit - draw_log_uniform(rng, 1, 2000);
    let initial_counters = [0, 0, just_below(1 << 31, rng), just_below(1 << 32, rng), just_below(1 << 62, rng)];
    Parameters {
        configured_host_count: host_count - unlisted_count,
        failure_domain_count: draw_element(rng, &[0, 0, 0, 2, 3, 5]),
        tuning: draw_tuning(rng),
        initial_counter: draw_element(rng, &initial_counters),
        network: NetworkParameters {
            delay,
            jitter: delay / draw_element(rng, &[1, 4, 100]),
            bytes_per_microsecond: draw_element(rng, &[125, 1250, 1250, 3000, 12500]),
            transmit_queue_bytes: draw_weighted(rng, &[(8, 64 << 20), (1, 1 << 20), (1, 256 << 10)]),
        },
        iteration_time: draw_log_duration(rng, 2 * MICROSECOND, 40 * MICROSECOND),
        read_budget: draw_element(rng, &[4, 32, 256]),
        defers_input: rng.bool(),
        settings,
        ..Parameters::new(host_count)
    }
}

fn draw_settings(rng: &mut Rng, host_count: usize) -> Settings {
    let flat_weight = if host_count <= 20 { 20 } else { 5 };
    let ring_sizes =
        [(3, 1), (3, 2), (25, 3), (7, 4), (22, 5), (4, 6), (6, 7), (10, 9), (flat_weight, Settings::FLAT_RING)];
    let ring_size = draw_weighted(rng, &ring_sizes);
    let ring_length = ring_size.min(host_count);
    let commit_copies = match rng.u8(..4) {
        0 => rng.usize(1..=ring_length.min(9)),
        1 => 2.min(ring_size),
        _ => (ring_length / 2 + 1).min(5),
    };
    let default = Settings::default();
    let suspicion_timeout = match rng.bool() || host_count > 20 {
        true => default.suspicion_timeout,
        false => draw_duration(rng, 20 * MILLISECOND, 200 * MILLISECOND),
    };
    let removal_timeout =
        if draw_chance(rng, 0.02) { default.removal_timeout } else { suspicion_timeout * rng.u32(8..=16) };
    let max_datagram_bytes = draw_weighted(rng, &[(2, 512), (5, 1400), (2, 8900), (1, 60_000)]);
    Settings { ring_size, commit_copies, suspicion_timeout, removal_timeout, max_datagram_bytes }
}

fn draw_tuning(rng: &mut Rng) -> Tuning {
    let default = Tuning::default();
    let mut draw_limit = |default: usize, min: u64| match draw_chance(rng, 0.25) {
        true => draw_log_uniform(rng, min, default as u64 / 4) as usize,
        false => default,
    };
    Tuning {
        send_buffer_bytes: draw_limit(default.send_buffer_bytes, 2 << 10),
        retention_bytes: draw_limit(default.retention_bytes, 32 << 10),
        max_membership_count: draw_limit(default.max_membership_count, 64),
        receive_buffer_bytes: draw_limit(default.receive_buffer_bytes, 100 << 10),
        stream_batch_spacing: default.stream_batch_spacing * draw_element(rng, &[0, 1, 1, 8]),
        is_accelerated: draw_chance(rng, 0.8),
        multicast_address: draw_chance(rng, 0.2).then_some(MULTICAST_ADDRESS),
    }
}

fn draw_workload(rng: &mut Rng, parameters: &Parameters, crowd_size: usize) -> WorkloadParameters {
    let host_count = parameters.host_count;
    let client_count = rng.usize(host_count..=host_count + 12);
    let operations_per_timeout = draw_log_uniform(rng, 4, 128) as u32;
    let is_heavy = draw_chance(rng, 0.15) && host_count <= 20;
    WorkloadParameters {
        client_count,
        group_count: rng.usize(1..=client_count / 4 + 4),
        initial_group_count: rng.usize(..=3),
        mean_interval: parameters.settings.suspicion_timeout / operations_per_timeout
            * draw_weighted(rng, &[(7, 1), (1, 50)]),
        join_or_leave_probability: draw_element(rng, &[0.02, 0.1, 0.5]),
        disconnect_probability: draw_element(rng, &[0.0, 0.01, 0.1]),
        max_burst_length: draw_element(rng, &[1, 4, 512 / u64::from(operations_per_timeout)]),
        safe_probability: draw_element(rng, &[0.0, 0.05, 0.3, 0.9]),
        extra_destination_probability: draw_element(rng, &[0.05, 0.4]),
        min_payload_bytes: 4,
        max_payload_bytes: if is_heavy { 30_000 } else { draw_element(rng, &[100, 3000]) },
        large_payload_probability: if draw_chance(rng, 0.15) && host_count <= 80 { 0.002 } else { 0.0 },
        crowd_size,
    }
}
