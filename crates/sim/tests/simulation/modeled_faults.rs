//! Faults on 48 modeled hosts, whose CPU time and links are limited. See `docs/internals/host-model.md`.

use std::path::Path;
use std::time::Duration;

use ordercast_sim::host_model::{HostProfile, LoadOptions, LoadReport, run_load};
use ordercast_workload::overrides::Override;
use ordercast_workload::workload::Workload;

/// A test of an open bug runs until a seed fails, so that a change of timing does not hide the bug.
const SEEDS: [u32; 6] = [2, 3, 4, 5, 6, 7];

fn parse_overrides(text: &str) -> Vec<Override> {
    text.split_whitespace().map(|each| each.parse().unwrap()).collect()
}

/// Both kinds of overrides are separated by spaces.
fn build_options(workload_name: &str, workload_overrides: &str, preset: &str, host_overrides: &str) -> LoadOptions {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads").join(workload_name);
    let overrides = parse_overrides(&format!("daemon_count=48 slow_reader=[] {workload_overrides}"));
    LoadOptions {
        workload: Workload::load(&path, &overrides).unwrap(),
        profile: HostProfile::load_preset(preset, &parse_overrides(host_overrides)).unwrap(),
        ring_size: Some(5),
        replica_count: Some(20),
        drain_timeout: Duration::ZERO,
        is_checked: false,
        resuming_host_count: 0,
    }
}

fn run_on_one_thread(options: &LoadOptions) -> LoadReport {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    pool.install(|| run_load(options, &|_, _| {})).unwrap()
}

/// Returns the longest wait that has ended after `start_s`, without the clients of the faults' targets.
fn find_max_wait_ms(report: &LoadReport, start_s: f64) -> f64 {
    let rows = report.timeline.rows.iter().filter(|row| row.time_s > start_s);
    rows.flat_map(|row| row.max_wait_ms).fold(0.0, f64::max)
}

const SMALL_GROUPS: &str = "client_count=480 membership_change_rate=0 message_rate=4000 \
    group_class.truck.group_count=500 group_class.depot.group_count=5 group_class.region.group_count=1 \
    group_class.region.member_count={min=100,max=100}";

#[test]
fn clients_of_a_restarted_daemon_rejoin_and_send_again() {
    for (action, event) in [("kill", "removal (Restart)"), ("stop", "reformation (GracefulStop)")] {
        let fault = format!("fault=[{{at_s=0.1,action='{action}',target='token_holder',count=2,duration_s=0.8}}]");
        let overrides = format!("{SMALL_GROUPS} warmup_s=0 duration_s=1.5 {fault}");
        let options = build_options("torvane.toml", &overrides, "cloud", "");
        let report =
            run_on_one_thread(&LoadOptions { is_checked: true, drain_timeout: Duration::from_secs(5), ..options });
        assert!(report.event_counts.contains_key(event), "{action}: {report}");
        assert_eq!(report.disconnect_count, 20, "{action}: {report}");
        // The two hosts have 4% of the recipients, and are absent for about 60% of the run.
        let missing_share = 1.0 - report.delivery_count as f64 / report.expected_delivery_count as f64;
        assert!(missing_share < 0.03, "{action}: {report}");
    }
}

/// Bug 2260. A replica sends about 29 Mbit/s, so the ratios are about those of 400 hosts.
#[test]
#[should_panic(expected = "the backlog remains after 5 s")]
fn cluster_recovers_from_a_quarter_of_weak_uplinks_within_5_s() {
    let links = "network.weak_uplink_share=0.25 network.weak_uplink_mbit_s=24 network.link_mbit_s=45 \
        network.link_queue_bytes=270000";
    for seed in SEEDS {
        let overrides = format!("{SMALL_GROUPS} seed={seed} warmup_s=0 duration_s=6 fault=[]");
        let report = run_on_one_thread(&build_options("torvane.toml", &overrides, "measured", links));
        let max_wait_ms = find_max_wait_ms(&report, 5.0);
        assert!(max_wait_ms < 2000.0, "the backlog remains after 5 s: seed = {seed}, max_wait_ms = {max_wait_ms}");
    }
}

/// Bug 2261. Higher costs compensate for the smaller groups and the shorter log.
#[test]
#[should_panic(expected = "the restart has delayed the other zones")]
fn restart_of_a_zone_delays_the_other_zones_by_under_2_s() {
    let costs = "daemon.applied_item_ns=7500 daemon.applied_record_ns=10000 daemon.delivery_ns=65000";
    for seed in SEEDS {
        let overrides = format!(
            "seed={seed} client_count=7200 message_rate=9000 membership_change_rate=0 warmup_s=0 duration_s=5 \
            group_class.truck.group_count=1200 group_class.depot.group_count=28 group_class.region.group_count=4 \
            fault.0.at_s=0.1 fault.0.duration_s=1.5"
        );
        let options = build_options("faults/failure-domain.toml", &overrides, "contended", costs);
        let report = run_on_one_thread(&LoadOptions { ring_size: Some(3), replica_count: Some(12), ..options });
        let max_wait_ms = find_max_wait_ms(&report, 1.6);
        assert!(
            max_wait_ms < 2000.0,
            "the restart has delayed the other zones: seed = {seed}, max_wait_ms = {max_wait_ms}"
        );
    }
}

/// A replica uses about 0.7 cores, and 2.5 to 4 times as much in a burst of steal time.
fn run_with_steal_time(seed: u32, has_member_bursts: bool) -> LoadReport {
    let overrides = format!("{SMALL_GROUPS} seed={seed} warmup_s=0 duration_s=5 fault=[]");
    let costs = format!("daemon.applied_item_ns=70000 cpu.burst_gap_s=40 cpu.has_member_bursts={has_member_bursts}");
    run_on_one_thread(&build_options("torvane.toml", &overrides, "bursts", &costs))
}

/// Bugs 420 and 2367. Without the rule for late followers, the mean is about 520 ms.
#[test]
fn steal_time_on_followers_leaves_the_full_rate_and_a_short_tail() {
    let reports = SEEDS.map(|seed| run_with_steal_time(seed, false));
    for report in &reports {
        assert!(report.refused_rate == 0.0 && report.ordered_rate > 0.97 * report.accepted_rate, "{report}");
    }
    let mean_p99_ms = reports.iter().map(|report| report.safe_ms.p99).sum::<f64>() / reports.len() as f64;
    assert!(mean_p99_ms < 350.0, "mean_p99_ms = {mean_p99_ms}");
}

/// Bug 2367.
#[test]
#[should_panic(expected = "a member's steal time has delayed the messages")]
fn steal_time_on_a_ring_member_delays_no_message_by_1_s() {
    for seed in SEEDS {
        let report = run_with_steal_time(seed, true);
        let mut events = report.timeline.rows.iter().flat_map(|row| &row.events);
        let max_wait_ms = find_max_wait_ms(&report, 0.0);
        assert!(
            max_wait_ms < 1000.0 || !events.any(|event| event.ends_with("(RingMember)")),
            "a member's steal time has delayed the messages: seed = {seed}, max_wait_ms = {max_wait_ms}"
        );
    }
}
