//! The workloads with a hot origin and with distant hosts, on hosts whose CPUs set no limit.

use std::path::Path;
use std::time::Duration;

use ordercast_sim::host_model::{HostProfile, LoadOptions, run_load};
use ordercast_workload::overrides::Override;
use ordercast_workload::workload::Workload;

/// Runs `workloads/shapes/NAME.toml` with its own delay, and asserts that all sends are accepted and ordered at their rate.
fn assert_load_is_carried(name: &str, replica_count: Option<usize>, overrides: &[Override]) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../workloads/shapes/{name}.toml"));
    let workload = Workload::load(&path, overrides).unwrap();
    let delay_us = workload.network.one_way_delay_us as u32;
    let network = [
        Override::new("network.zone_delay_us", delay_us),
        Override::new("network.cross_zone_delay_us", delay_us),
        Override::new("daemon.wake_up_delay_ns", 300_000),
        // What a daemon can use with a `net.core.rmem_max` of 4 MiB.
        Override::new("network.receive_buffer_bytes", 2_800_000),
    ];
    let profile = HostProfile::load_preset("delay-only", &network).unwrap();
    let drain_timeout = Duration::from_secs(5);
    let options = LoadOptions {
        workload,
        profile,
        ring_size: None,
        replica_count,
        drain_timeout,
        is_checked: false,
        resuming_host_count: 0,
    };
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let report = pool.install(|| run_load(&options, &|_, _| {})).unwrap();
    assert_eq!(report.refused_rate, 0.0, "{report}");
    assert!(report.ordered_rate > 0.9 * options.workload.message_rate, "{report}");
    assert!(report.event_counts.is_empty(), "{report}");
}

#[test]
fn one_daemon_submits_60000_sends_per_second() {
    let overrides = [Override::new("warmup_s", 0), Override::new("duration_s", 0.6)];
    assert_load_is_carried("hot-origin", Some(27), &overrides);
}

#[test]
fn ring_with_a_round_trip_of_26_ms_orders_60000_sends_per_second() {
    assert_load_is_carried("regions", None, &[Override::new("warmup_s", 1.5), Override::new("duration_s", 1)]);
}

#[test]
fn ring_with_a_round_trip_of_60_ms_orders_30000_sends_per_second() {
    let overrides = [
        Override::new("network.one_way_delay_us", 30_000),
        Override::new("message_rate", 30_000),
        Override::new("warmup_s", 2),
        Override::new("duration_s", 2),
    ];
    assert_load_is_carried("regions", None, &overrides);
}
