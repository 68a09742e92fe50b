//! Draws the configuration, the network and the workload of a random run.

use std::time::Duration;

use fastrand::Rng;
use ordercast_core::{Settings, Tuning};

use crate::random::{draw_chance, draw_duration, draw_element, draw_log_duration, draw_log_uniform, draw_weighted};
use crate::{MULTICAST_ADDRESS, NetworkParameters, Parameters, WorkloadParameters};

const MICROSECOND: Duration = Duration::from_micros(1);
const MILLISECOND: Duration = Duration::from_millis(1);

pub(crate) fn draw_parameters(rng: &mut Rng) -> Parameters {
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
            min_datagram_time: Duration::ZERO,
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
    Settings { ring_size, commit_copies, suspicion_timeout, removal_timeout, max_datagram_bytes, ..default }
}

/// Half of the runs have the automatic number, and a quarter make nearly every daemon a replica.
pub(crate) fn draw_replica_count(rng: &mut Rng, host_count: usize) -> Option<usize> {
    let counts = [None, None, Some(host_count.clamp(12, 100)), Some(rng.usize(4..=host_count.clamp(7, 100)))];
    draw_element(rng, &counts)
}

pub(crate) fn draw_tuning(rng: &mut Rng) -> Tuning {
    let default = Tuning::default();
    let mut draw_limit = |default: usize, min: u64| match draw_chance(rng, 0.25) {
        true => draw_log_uniform(rng, min, default as u64 / 4) as usize,
        false => default,
    };
    Tuning {
        send_buffer_bytes: draw_limit(default.send_buffer_bytes, 2 << 10),
        retention_bytes: draw_limit(default.retention_bytes, 32 << 10),
        max_membership_count: draw_limit(default.max_membership_count, 64),
        max_group_table_bytes: default.max_group_table_bytes,
        receive_buffer_bytes: draw_limit(default.receive_buffer_bytes, 100 << 10),
        stream_batch_spacing: default.stream_batch_spacing * draw_element(rng, &[0, 1, 1, 8]),
        replica_count: default.replica_count,
        is_leaf_only: false,
        is_accelerated: draw_chance(rng, 0.8),
        multicast_address: draw_chance(rng, 0.2).then_some(MULTICAST_ADDRESS),
        ..Tuning::default()
    }
}

pub(crate) fn draw_workload(rng: &mut Rng, parameters: &Parameters, bulk_client_count: usize) -> WorkloadParameters {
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
        bulk_client_count,
    }
}
