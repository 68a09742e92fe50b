//! The mechanics of the model. `journal/host-model.md` compares its results with real hosts.

use std::path::Path;
use std::time::Duration;

use fastrand::Rng;
use ordercast_core::Time;
use ordercast_core::status::Role;
use ordercast_workload::overrides::Override;
use ordercast_workload::workload::Workload;

use super::cpu::{Cpu, Thread};
use super::steal_bursts::StealBursts;
use super::{HostProfile, LoadOptions, LoadReport, record_load, replay_load, run_load};

fn parse_overrides(overrides: &[&str]) -> Vec<Override> {
    overrides.iter().map(|text| text.parse().unwrap()).collect()
}

fn load_profile(name: &str, overrides: &[&str]) -> HostProfile {
    HostProfile::load_preset(name, &parse_overrides(overrides)).unwrap()
}

/// Has 3 ring members, 6 followers and 3 leaves, and 2,000 sends/s for half a second.
fn build_options(profile: HostProfile, workload_overrides: &[&str]) -> LoadOptions {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/small.toml");
    let defaults = ["daemon_count=12", "message_rate=2000", "membership_change_rate=0", "fault=[]", "slow_reader=[]"];
    let overrides = parse_overrides(&[&defaults[..], &["warmup_s=0.2", "duration_s=0.5"], workload_overrides].concat());
    let workload = Workload::load(&path, &overrides).unwrap();
    let drain_timeout = Duration::from_secs(30);
    LoadOptions {
        workload,
        profile,
        ring_size: Some(3),
        replica_count: Some(9),
        drain_timeout,
        is_checked: true,
        resuming_host_count: 0,
    }
}

fn run_on_threads(options: &LoadOptions, thread_count: usize) -> LoadReport {
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
    pool.install(|| run_load(options, &|_, _| {})).unwrap()
}

/// Runs on hosts that have no cost but those in `profile_overrides`.
fn run_with_costs(profile_overrides: &[&str]) -> LoadReport {
    run_on_threads(&build_options(load_profile("delay-only", profile_overrides), &[]), 1)
}

fn assert_near(name: &str, actual: f64, expected: f64, tolerance: f64) {
    assert!((actual - expected).abs() <= tolerance * expected, "{name} is {actual}, and not near {expected}");
}

fn run_job(cpu: &mut Cpu, thread: Thread, cost_ns: f64) -> [u64; 2] {
    let start = cpu.begin_job(thread, Time(0), Time::NEVER).unwrap();
    [start.0, cpu.run_work(cost_ns).0]
}

#[test]
fn job_waits_for_its_thread_and_for_a_core() {
    let mut cpu = Cpu::new(&load_profile("delay-only", &["cpu.core_count=2"]).cpu, Rng::with_seed(1));
    assert_eq!(run_job(&mut cpu, Thread::Daemon, 100.0), [0, 100]);
    assert_eq!(run_job(&mut cpu, Thread::Tunnel, 40.0), [0, 40]);
    assert_eq!(run_job(&mut cpu, Thread::Clients, 10.0), [40, 50]);
    assert_eq!(cpu.begin_job(Thread::Daemon, Time(0), Time(100)), None);
    assert_eq!(run_job(&mut cpu, Thread::Daemon, 5.0), [100, 105]);
    assert_eq!(cpu.usage.work_times, [40, 105, 10].map(Duration::from_nanos));
}

#[test]
fn kernel_work_occupies_a_core_but_not_its_thread() {
    let mut cpu = Cpu::new(&load_profile("delay-only", &["cpu.core_count=2"]).cpu, Rng::with_seed(1));
    assert_eq!(run_job(&mut cpu, Thread::Tunnel, 10.0), [0, 10]);
    cpu.run_kernel_work(20.0);
    assert_eq!(run_job(&mut cpu, Thread::Tunnel, 50.0), [10, 60]);
    assert_eq!(run_job(&mut cpu, Thread::Daemon, 5.0), [30, 35]);
}

#[test]
fn speeds_span_the_speed_ratio() {
    let (profile, mut rng) = (load_profile("delay-only", &["cpu.speed_ratio=2"]), Rng::with_seed(1));
    let mut times =
        Vec::from_iter((0..1000).map(|_| run_job(&mut Cpu::new(&profile.cpu, rng.fork()), Thread::Daemon, 1e6)[1]));
    times.sort_unstable();
    assert_near("the median time", times[500] as f64, 1e6, 0.05);
    assert_near("the ratio", times[999] as f64 / times[0] as f64, 2.0, 0.02);
}

#[test]
fn stalls_add_the_steal_ratio_to_the_work() {
    let overrides = ["cpu.steal_ratio=0.25", "cpu.min_stall_us=50", "cpu.max_stall_us=5000"];
    let mut cpu = Cpu::new(&load_profile("delay-only", &overrides).cpu, Rng::with_seed(1));
    let times = Vec::from_iter((0..1_000_000).map(|_| run_job(&mut cpu, Thread::Daemon, 1e4)));
    assert_near("the steal time", cpu.usage.steal_time.as_secs_f64(), 2.5, 0.05);
    assert_near("the longest job", times.iter().map(|[start, end]| end - start).max().unwrap() as f64, 5e6, 0.1);
}

#[test]
fn bursts_add_their_steal_ratio_from_their_start_until_their_end() {
    let overrides = ["cpu.burst_gap_s=1", "cpu.burst_duration_s=2", "cpu.max_burst_rise_s=0.5"];
    let mut bursts = StealBursts::new(&load_profile("bursts", &overrides).cpu, Rng::with_seed(1));
    assert_eq!(bursts.compute_stall_increase(Time(1)), [0.0; 2]);
    bursts.schedule_burst(Time(1));
    let start = bursts.get_start();
    let ratios = [0, 500, 999, 3000].map(|ms| bursts.compute_stall_increase(start + Duration::from_millis(ms))[0]);
    assert!(matches!(ratios, [0.0, 1.5..=3.0, peak, 0.0] if peak == ratios[1]), "{ratios:?}");
}

#[test]
fn invalid_profile_names_the_key() {
    for (name, change, expected) in [
        ("fast", "cpu.core_count=1", "\"fast\" is not one of"),
        ("cloud", "cpu.core_count=0", "cpu.core_count is 0"),
        ("cloud", "daemon.byte_ns=-1", "daemon.byte_ns is -1"),
        ("measured", "daemon.bit_ns=1", "bit_ns"),
        ("measured", "network.cross_zone_delay_us=1", "network.cross_zone_delay_us is 1"),
    ] {
        let message = format!("{:#}", HostProfile::load_preset(name, &parse_overrides(&[change])).unwrap_err());
        assert!(message.contains(expected), "{message:?} does not contain {expected:?}");
    }
}

#[test]
fn result_does_not_depend_on_the_thread_count() {
    let options = build_options(load_profile("measured", &["network.loss_percent=1"]), &["membership_change_rate=100"]);
    let [first, second] = [1, 3].map(|thread_count| run_on_threads(&options, thread_count));
    assert!(first.retransmission_rate > 0.0);
    let format_figures = |report| format!("{:?}", LoadReport { real_member_item_ns: 0.0, ..report });
    assert_eq!(format_figures(first), format_figures(second));
}

#[test]
fn replay_sends_the_recorded_bytes_only_with_the_recorded_options() {
    let options = build_options(load_profile("cloud", &[]), &["membership_change_rate=100"]);
    let (_, recording) = record_load(&options, &|_, _| {}).unwrap();
    for role in [Role::RingMember, Role::Replica] {
        assert!(!replay_load(&options, &recording, role, &|_, _| {}).unwrap().has_diverged, "role = {role:?}");
    }
    let other_options = LoadOptions { profile: load_profile("cloud", &["daemon.iteration_ns=90000"]), ..options };
    assert!(replay_load(&other_options, &recording, Role::Replica, &|_, _| {}).unwrap().has_diverged);
}

#[test]
fn stages_are_between_their_round_trips_and_the_latency() {
    let report = run_with_costs(&["network.zone_delay_us=2000", "network.cross_zone_delay_us=2000"]);
    assert_eq!(report.delivery_count, report.expected_delivery_count);
    assert_near("transit_ms", report.transit_ms, 2.0, 0.02);
    for name in ["backups", "ordering", "commit", "safe_round"] {
        assert!((4.0..report.safe_ms.p50).contains(&report.path.stage_ms[name].p50), "{name}: {report}");
    }
    assert!(report.path.stage_ms["stream"].p99 >= 4.0, "{report}");
}

#[test]
fn cores_are_the_product_of_the_work_and_its_cost() {
    let report = run_with_costs(&["daemon.applied_item_ns=100000", "client.event_ns=10000"]);
    assert!(report.replica.daemon_cores[0] > 100e-6 * report.ordered_rate, "{report}");
    assert!(report.replica.daemon_cores[0] < 200e-6 * report.ordered_rate, "{report}");
    assert!(report.leaf.daemon_cores[1] < 0.01, "{report}");
    let delivery_rate = report.delivery_count as f64 / 0.5 / 12.0;
    assert_near("the clients' cores", report.replica.client_cores[0], 10e-6 * delivery_rate, 0.3);

    let report = run_with_costs(&["daemon.sent_packet_ns=20000"]);
    assert_near("the daemon's cores", report.replica.daemon_cores[0], 20e-6 * report.replica.batch_rate[0], 0.1);
}

#[test]
fn packet_passes_the_tunnels_of_both_hosts() {
    let report = run_with_costs(&["tunnel.packet_ns=50000"]);
    assert!(report.transit_ms >= 2.0 + 2.0 * 0.05, "{report}");

    let report = run_with_costs(&["tunnel.byte_ns=10", "tunnel.kernel_byte_ns=20"]);
    let byte_rate = (report.replica.sent_mbit_s[0] + report.replica.received_mbit_s[0]) * 1e6 / 8.0;
    assert_near("the tunnel's cores", report.replica.tunnel_cores[0], 10e-9 * byte_rate, 0.2);
    assert_near("the kernel's cores", report.replica.kernel_cores[0], 20e-9 * byte_rate, 0.2);
}

/// The payloads alone are more than all uplinks together carry, so no data path could order them in time.
#[test]
fn weak_uplinks_limit_the_rate_and_cause_backpressure() {
    let profile = load_profile("delay-only", &["network.weak_uplink_share=1", "network.weak_uplink_mbit_s=40"]);
    let load = ["message_rate=40000", "payload_bytes=[{min=2000, max=2000, weight=1}]"];
    let options = LoadOptions { is_checked: false, drain_timeout: Duration::ZERO, ..build_options(profile, &load) };
    let report = run_on_threads(&options, 1);
    assert!(report.ordered_rate < 12.0 * 40e6 / 8.0 / 2000.0, "{report}");
    for usage in [&report.ring_member, &report.replica, &report.leaf] {
        // One packet of 64 KB can begin before the interval.
        assert!(usage.sent_mbit_s[1] <= 40.0 + 1.1, "{report}");
    }
    let mut shares = report.path.backpressure_share.values().flat_map(|shares| shares.values());
    assert!(shares.any(|&share| share > 0.1), "{report}");
}

#[test]
fn faults_affect_only_their_targets() {
    for (action, is_disconnecting) in [("pause", false), ("partition", false), ("kill", true)] {
        let fault = format!("fault=[{{at_s=0.05, action='{action}', target='replica', duration_s=0.4}}]");
        let report = run_on_threads(&build_options(load_profile("measured", &[]), &[&fault]), 1);
        assert!(report.event_counts.contains_key("suspension (Silent)"), "{action}: {report}");
        assert_eq!(report.disconnect_count > 0, is_disconnecting, "{action}: {report}");
    }
}

#[test]
fn resuming_clients_get_the_messages_of_the_warm_up() {
    let options = LoadOptions { is_checked: false, ..build_options(load_profile("cloud", &[]), &[]) };
    let resumption = run_load(&LoadOptions { resuming_host_count: 2, ..options }, &|_, _| {}).unwrap().resumption;
    assert!(resumption.connection_count > 0 && resumption.durations.len() == resumption.connection_count);
    assert!(resumption.replayed_count > 0 && resumption.history_unavailable_count == 0, "{resumption}");
}
