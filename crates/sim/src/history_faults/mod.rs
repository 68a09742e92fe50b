//! Random runs that reach the limits of the history, with faults before and during replays.
//!
//! Every size and rate is that of a real cluster, divided by `Tuning::history_scale_factor`. The replays need less than the
//! holders can serve together, so a fast reader must catch up.

mod episodes;
mod readers;

use std::time::Duration;

use fastrand::Rng;
use ordercast_core::{Settings, Time, Tuning};
use ordercast_wire::cursor::Cursor;

use crate::random::{
    draw_chance, draw_duration, draw_element, draw_log_duration, draw_log_uniform, draw_subset, draw_weighted,
};
use crate::random_run::ReplayHint;
use crate::trace::trace;
use crate::{Cluster, Parameters, Report, Simulation, TraceLevel, WorkloadParameters};
use readers::{Load, Readers};

/// Between two actions of the readers and the dominant origin.
const STEP_INTERVAL: Duration = Duration::from_millis(10);
/// The unscaled rate of the workload, beside the dominant origin, and the mean size of its frames.
const BACKGROUND_BYTES_PER_SECOND: u64 = 1 << 20;
const BACKGROUND_FRAME_BYTES: u64 = 120;
/// What one holder can serve, unscaled.
const HOLDER_BYTES_PER_SECOND: u64 = 8 << 20;

struct HistoryRun {
    simulation: Simulation,
    readers: Readers,
    /// The cluster's position at earlier times. Ascending.
    cursors: Vec<(Time, Cursor)>,
    rng: Rng,
}

/// Runs the faults around replays that `seed` determines.
///
/// # Panics
/// If the run violates a guarantee, or a node panics. [`Report::known_violations`] has the violations of open bugs.
pub fn run_history_faults(seed: u64, trace_level: TraceLevel) -> Report {
    let _hint = ReplayHint { seed, options: " --history" };
    let mut rng = Rng::with_seed(seed);
    // Many readers of a moderate origin, or few of one that fills the history or exceeds every constant rate.
    let heavy_rate = draw_weighted(&mut rng, &[(15, None), (3, Some(6 << 20)), (2, Some(48 << 20))]);
    let mut parameters =
        Parameters { seed: rng.u64(..), trace_level, ..draw_parameters(&mut rng, heavy_rate.is_some()) };
    parameters.replay_pool_divisor = draw_element(&mut Rng::with_seed(!seed), &[1, 1, 32, 1024]);
    let load = draw_load(&mut rng, &parameters, heavy_rate);
    if draw_chance(&mut rng, 0.3) {
        // The items for one crashed daemon fill it before that is removed.
        let outage_bytes = load.total_bytes_per_second as f64 * parameters.settings.removal_timeout.as_secs_f64();
        parameters.tuning.retention_bytes = outage_bytes as usize / rng.usize(1..=4);
    }
    trace!(trace_level, Events, Time(0), "{load:?}");
    let simulation = start_cluster(&mut rng, parameters, &load);
    let readers = Readers::new(load, &simulation.cluster, rng.fork());
    let mut run = HistoryRun { simulation, readers, cursors: Vec::new(), rng };
    run.run_for_up_to(run.get_history_duration());
    for _ in 0..run.rng.usize(1..=3) {
        run.run_episode();
    }
    run.readers.is_draining = true;
    run.wait_until("every reader has its outcome", |run| run.readers.are_ready(&run.simulation.cluster));
    run.simulation.finish_run()
}

fn draw_parameters(rng: &mut Rng, is_heavy: bool) -> Parameters {
    let (ring_size, commit_copies) = draw_element(rng, &[(3, 2), (5, 3), (5, 3), (5, 5)]);
    let min_replica_count = ring_size + commit_copies;
    let is_small = draw_chance(rng, if is_heavy { 0.5 } else { 0.1 });
    let host_count = if is_small { ring_size } else { min_replica_count + rng.usize(2..=8) };
    let has_followers = !is_small && draw_chance(rng, 0.85);
    let replica_count = if has_followers { rng.usize(min_replica_count..=host_count) } else { ring_size };
    // The durations have the ratio of the defaults, and a full store takes the same share of them to copy.
    let (default, time_divisor) = (Tuning::default(), rng.u32(4..=6));
    let mut tuning = Tuning {
        history_scale_factor: draw_log_uniform(rng, if is_heavy { 192 } else { 32 }, 255) as u32,
        history_duration: default.history_duration / time_divisor,
        replica_count: Some(replica_count),
        ..default
    };
    let max_history_bytes = tuning.scale_size(default.history_bytes) / time_divisor as usize;
    tuning.history_bytes = max_history_bytes / if is_heavy { 1 } else { draw_element(rng, &[1, 1, 1, 4, 16]) };
    let removal_timeout = Settings::default().removal_timeout / time_divisor;
    let mut parameters = Parameters {
        settings: Settings { ring_size, commit_copies, removal_timeout, ..Settings::default() },
        receive_budget_bytes: Some(tuning.scale_size(draw_element(rng, &[512 << 20, 32 << 20, 8 << 20]))),
        tuning,
        ..Parameters::new(host_count)
    };
    parameters.network.delay = draw_log_duration(rng, Duration::from_micros(250), Duration::from_millis(2));
    parameters
}

fn draw_load(rng: &mut Rng, Parameters { settings, tuning, .. }: &Parameters, heavy_rate: Option<u64>) -> Load {
    let reader_count = if heavy_rate.is_some() { 1 } else { rng.usize(4..=16) };
    let capacity = HOLDER_BYTES_PER_SECOND * settings.commit_copies as u64;
    let dominant_rate = (capacity * draw_element(rng, &[1, 3, 6, 6]) / 10 / reader_count as u64).min(4 << 20);
    let dominant_rate = heavy_rate.unwrap_or(dominant_rate);
    Load {
        reader_count,
        group_count: draw_element(rng, &[4, 8, 48]),
        dominant_bytes_per_second: tuning.scale_rate(dominant_rate),
        total_bytes_per_second: tuning.scale_rate(dominant_rate + BACKGROUND_BYTES_PER_SECOND),
    }
}

fn start_cluster(rng: &mut Rng, parameters: Parameters, load: &Load) -> Simulation {
    let (host_count, replica_count) = (parameters.host_count, parameters.tuning.replica_count.unwrap_or_default());
    let ring_size = parameters.settings.ring_size;
    let message_rate = parameters.tuning.scale_rate(BACKGROUND_BYTES_PER_SECOND) / BACKGROUND_FRAME_BYTES;
    let mut simulation = Simulation::new(parameters);
    // In a cluster of no more hosts than its ring has, they shorten the ring.
    let max_leaf_only_count = host_count - if host_count == ring_size { 1 } else { replica_count };
    let leaf_only_count = draw_element(rng, &[0, 0, 1, 2]) * max_leaf_only_count / 2;
    for host in draw_subset(rng, &Vec::from_iter(0..host_count), leaf_only_count) {
        simulation.cluster.get_config_mut(host).tuning.is_leaf_only = true;
    }
    simulation.start_cluster(host_count);
    simulation.wait_until_replicated(replica_count.min(host_count - leaf_only_count));
    simulation.start_workload(WorkloadParameters {
        group_count: load.group_count,
        mean_interval: Duration::from_secs(1) / message_rate as u32,
        safe_probability: draw_element(rng, &[0.0, 0.05, 0.5]),
        min_payload_bytes: 8,
        max_payload_bytes: 200,
        ..WorkloadParameters::new(host_count)
    });
    simulation
}

impl HistoryRun {
    fn get_cluster(&mut self) -> &mut Cluster {
        &mut self.simulation.cluster
    }

    fn get_history_duration(&self) -> Duration {
        self.simulation.cluster.parameters.tuning.history_duration
    }

    fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.div_duration_f64(STEP_INTERVAL).ceil() as u32 {
            self.simulation.run_for(STEP_INTERVAL);
            let cluster = &mut self.simulation.cluster;
            self.readers.run_step(cluster);
            self.cursors.extend(self.readers.get_origin_cursor(cluster).map(|cursor| (cluster.now, cursor)));
        }
    }

    fn run_for_up_to(&mut self, max_duration: Duration) {
        let duration = draw_duration(&mut self.rng, Duration::ZERO, max_duration);
        self.run_for(duration);
    }

    /// Returns whether `condition` has held within `timeout`.
    fn run_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) -> bool {
        let deadline = self.simulation.cluster.now + timeout;
        while !condition(self) && self.simulation.cluster.now < deadline {
            self.run_for(3 * STEP_INTERVAL);
        }
        condition(self)
    }

    /// A stop of the cluster may wait for its replays as long as the history lasts.
    fn wait_until(&mut self, goal: &str, condition: impl Fn(&Self) -> bool) {
        let timeout = self.simulation.get_recovery_timeout() + self.get_history_duration();
        let has_held = self.run_until(timeout, condition);
        assert!(has_held, "timed out waiting until {goal}, after {timeout:?}\n{}", self.simulation.describe_daemons());
    }
}
