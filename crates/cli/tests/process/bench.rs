//! `bench`: its faults, its verdict, its cleanup and its runs over several hosts.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{Process, assert_contains, build_command, wait_for_value, wait_until};

const WORKLOAD: &str = r#"
seed = 1
daemon_count = 6
client_count = 30
message_rate = 500
membership_change_rate = 20
warmup_s = 0.2
duration_s = 1
payload_bytes = [{ min = 8, max = 2000, weight = 1 }]
network = { one_way_delay_us = 50, jitter_us = 10, loss_percent = 0.1 }

[[group_class]]
name = "depot"
group_count = 4
member_count = { min = 8, max = 8 }
traffic_share = 1
churn_share = 1
zipf_exponent = 0
safe_share = 0.2
"#;

/// On a busy machine, the default lets a scheduling delay cause a reformation that no fault explains.
const LONG_SUSPICION_TIMEOUT: &str = "suspicion_timeout_ms=1000";

struct Bench(TempDir);

impl Bench {
    fn new() -> Self {
        let bench = Self(TempDir::new().unwrap());
        fs::write(bench.get_path("workload.toml"), WORKLOAD).unwrap();
        bench
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = build_command(&[&["bench", "--report", "report.json"], arguments].concat());
        command.current_dir(self.0.path()).env("TMPDIR", self.0.path());
        command
    }

    fn start_run(&self, arguments: &[&str]) -> Process {
        Process::start(&mut self.build_command(
            &[&["workload.toml", "--ring-size", "3", "--daemon-set", LONG_SUSPICION_TIMEOUT], arguments].concat(),
        ))
    }

    fn read_report(&self) -> Value {
        serde_json::from_slice(&fs::read(self.get_path("report.json")).unwrap()).unwrap()
    }
}

fn read_children(process: &Process) -> Vec<i32> {
    let pid = process.child.id();
    let text = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap();
    text.split_whitespace().map(|pid| pid.parse().unwrap()).collect()
}

fn is_running(pid: i32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}

fn get_count(value: &Value) -> u64 {
    value.as_u64().unwrap()
}

#[test]
fn report_has_every_key_that_scripts_use() {
    let bench = Bench::new();
    let arguments = ["workload.toml", "--ring-size", "all", "--seed", "3", "--daemon-set", LONG_SUSPICION_TIMEOUT];
    Process::start(&mut bench.build_command(&arguments)).wait_for_exit().expect_success();
    let report = bench.read_report();
    assert_eq!((&report["violation_count"], &report["unexpected_disconnect_count"]), (&0.into(), &0.into()));
    assert_eq!((&report["ring_size"], &report["workload"]["seed"]), (&6.into(), &3.into()));
    let latency_paths = ["agreed", "safe", "join"]
        .into_iter()
        .flat_map(|kind| ["p50", "p99", "p999", "max"].map(|quantile| format!("/latency_ms/{kind}/{quantile}")));
    let other_paths = "/refused_count /latency_ms/targeted /token_rotation_ms/p50 /token_rotation_ms/p99 \
        /token_rotation_ms/max /token_hold_us/p50 /token_hold_us/p99 /token_hold_us/max /reformation_count \
        /suspension_count /disconnect_count /daemon_cpu_cores /generator_cpu_cores /max_daemon_rss_mib /formation_ms \
        /initial_join_ms /max_daemon_sent_mbit_s /max_daemon_received_mbit_s /max_daemon_cpu_cores \
        /max_follower_batch_rate /stage_ms/commit/p50 /stage_ms/commit/p99 /backpressure_share/ring_member";
    for path in latency_paths.chain(other_paths.split_whitespace().map(str::to_owned)) {
        assert!(report.pointer(&path).is_some(), "the report lacks {path}");
    }
}

#[test]
fn report_has_every_stage_and_the_batches_of_the_followers() {
    let bench = Bench::new();
    let arguments =
        ["workload.toml", "--ring-size", "3", "--replica-count", "5", "--daemon-set", LONG_SUSPICION_TIMEOUT];
    let outcome = Process::start(&mut bench.build_command(&arguments)).wait_for_exit();
    assert_contains(&outcome.stdout, &["stage, ms", "payload_wait", "busiest follower"]);
    outcome.expect_success();
    let report = bench.read_report();
    let stages = "origin_queue to_upstream intake backups ordering commit safe_round payload_wait stream_queue \
        stream delivery_queue to_client";
    for stage in stages.split_whitespace() {
        assert!(report["stage_ms"][stage]["p99"].is_f64(), "{stage} is not in {}", report["stage_ms"]);
    }
    let rates = report["batch_rate"]["replica"].as_object().unwrap();
    assert!(["link", "feed_up", "acknowledgement"].iter().all(|&kind| rates.contains_key(kind)), "{rates:?}");
    let mean_rate: f64 = rates.values().map(|rate| rate.as_f64().unwrap()).sum();
    assert!(report["max_follower_batch_rate"].as_f64().unwrap() >= 0.999 * mean_rate, "the mean is {mean_rate}");
}

#[test]
fn each_eligible_recipient_gives_one_sample() {
    let bench = Bench::new();
    bench.start_run(&["--set", "membership_change_rate=0", "--transport", "socket"]).wait_for_exit().expect_success();
    let report = bench.read_report();
    let sample_counts = ["agreed", "safe"].map(|service| get_count(&report["latency_ms"][service]["sample_count"]));
    assert!(sample_counts.iter().all(|&count| count > 0), "{sample_counts:?}");
    assert_eq!(sample_counts.iter().sum::<u64>(), 8 * get_count(&report["sent_count"]));
    assert_eq!(get_count(&report["delivered_count"]), 8 * get_count(&report["sent_count"]));
}

/// Returns the report of a run on `peer` with packet loss, or `None` if this machine cannot run it.
#[cfg(feature = "peers")]
fn run_peer(peer: &str, program: &str) -> Option<Value> {
    let can_run = |program: &str, arguments: &[&str]| {
        Command::new(program).args(arguments).output().is_ok_and(|output| output.status.success())
    };
    if !can_run(program, &["-v"]) || !can_run("unshare", &["--net", "--mount", "nft", "list", "tables"]) {
        eprintln!("skipped --peer {peer}, which needs root, {program} and nft");
        return None;
    }
    let bench = Bench::new();
    let mut command = bench.build_command(&["workload.toml", "--peer", peer]);
    let settings = [
        "daemon_count=4",
        "client_count=4",
        "group_class.0.member_count={min=3,max=3}",
        "group_class.0.safe_share=0",
        "membership_change_rate=0",
        "network={one_way_delay_us=0,jitter_us=0,loss_percent=0.1}",
    ];
    command.args(settings.map(|setting| format!("--set={setting}")));
    Process::start(&mut command).wait_for_exit().expect_success();
    Some(bench.read_report())
}

#[cfg(feature = "peers")]
#[test]
fn installed_peers_deliver_the_same_schedule() {
    let peers = [("corosync", "corosync"), ("jetstream", "nats-server"), ("nats", "nats-server")];
    for report in peers.into_iter().filter_map(|(peer, program)| run_peer(peer, program)) {
        let (latency, send_count) =
            (&report["latency_ms"]["agreed"], get_count(&report["send_lag_ms"]["sample_count"]));
        assert!(send_count > 400, "{report}");
        assert_eq!((get_count(&latency["sample_count"]), get_count(&latency["infinite_count"])), (3 * send_count, 0));
    }
}

#[cfg(feature = "peers")]
#[test]
fn peer_refuses_a_workload_that_it_cannot_run() {
    let bench = Bench::new();
    let outcome = Process::start(&mut bench.build_command(&["workload.toml", "--peer", "nats"])).wait_for_exit();
    outcome.expect_failure(&["membership_change_rate", "network.one_way_delay_us", "safe_share"]);
}

#[test]
fn every_action_runs_and_only_ended_connections_are_disconnects() {
    let bench = Bench::new();
    let faults = "fault=[
        { at_s = 0.1, action = 'partition', target = 'leaf', duration_s = 0.3 },
        { at_s = 0.5, action = 'loss', target = 'previous', loss_percent = 20, duration_s = 0.3 },
        { at_s = 0.9, action = 'pause', target = 'previous', duration_s = 0.3 },
        { at_s = 1.3, action = 'kill_clients', count = 5, duration_s = 0.1 },
        { at_s = 2.5, action = 'kill', target = 'previous' },
        { at_s = 2.7, action = 'stop', target = 'leaf', duration_s = 0.2 },
    ]";
    let arguments = ["--set", "duration_s=3", "--set", faults, "--daemon-set", "removal_timeout_ms=5000"];
    bench.start_run(&arguments).wait_for_exit().expect_success();
    let report = bench.read_report();
    assert_eq!(report["faults"].as_array().unwrap().len(), 6);
    assert_eq!(report["disconnect_count"], 10);
    assert!(get_count(&report["omitted_count"]) > 0);
    assert!(get_count(&report["latency_ms"]["targeted"]["infinite_count"]) > 0);
    assert_eq!(report["latency_ms"]["agreed"]["infinite_count"], 0);
}

#[test]
fn small_workload_passes_with_replicas_outside_the_ring() {
    let bench = Bench::new();
    let workload = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/small.toml");
    // The kill lasts until after the stop, which could otherwise select that daemon before its clients have reconnected.
    let faults = "fault=[
        { at_s = 0.5, action = 'pause', target = 'replica', duration_s = 0.5 },
        { at_s = 1.5, action = 'kill', target = 'replica', duration_s = 2.5 },
        { at_s = 3.5, action = 'stop', target = 'leaf', duration_s = 0.5 },
    ]";
    let mut command = bench.build_command(&[workload, "--ring-size", "3", "--replica-count", "10"]);
    // The slow readers would not reach their limit at this rate.
    for setting in ["message_rate=1000", "warmup_s=0.5", "duration_s=5", "slow_reader=[]", faults] {
        command.args(["--set", setting]);
    }
    Process::start(command.args(["--daemon-set", LONG_SUSPICION_TIMEOUT])).wait_for_exit().expect_success();
    let report = bench.read_report();
    let count_targets = |fault: &Value| ["ring_member_count", "replica_count"].map(|key| get_count(&fault[key]));
    assert_eq!(
        Vec::from_iter(report["faults"].as_array().unwrap().iter().map(count_targets)),
        [[0, 1], [0, 1], [0, 0]]
    );
    assert!(get_count(&report["roles"]["replica"]["process_count"]) >= 5, "{}", report["roles"]);
    // Only the 50 clients of each restarted daemon are disconnected.
    assert_eq!(
        (&report["disconnect_count"], &report["latency_ms"]["agreed"]["infinite_count"]),
        (&100.into(), &0.into())
    );
}

#[test]
fn fault_targets_a_ring_member_while_there_is_no_quorum() {
    let bench = Bench::new();
    let faults = "fault=[
        { at_s = 0.1, action = 'partition', count = 3, ring_member_count = 1, duration_s = 4.5 },
        { at_s = 4.2, action = 'pause', target = 'token_holder', duration_s = 0.1 },
    ]";
    bench.start_run(&["--set", "duration_s=5", "--set", faults]).wait_for_exit().expect_success();
    assert_eq!(bench.read_report()["faults"][1]["ring_member_count"], 1);
}

#[test]
fn fault_with_too_few_candidates_is_a_failure_in_the_report() {
    let bench = Bench::new();
    let faults = "fault=[{ at_s = 0.1, action = 'pause', target = 'token_holder', count = 4, duration_s = 0.1 }]";
    bench.start_run(&["--set", faults]).wait_for_exit().expect_failure(&["it needs 4 ring members"]);
    assert_eq!(bench.read_report()["violation_count"], 1);
}

#[test]
fn verdict_states_the_refusals() {
    let bench = Bench::new();
    // The paused daemon's clients fill their windows.
    let faults = "fault=[{ at_s = 0, action = 'pause', target = 'leaf', duration_s = 0.8 }]";
    let payloads = "payload_bytes=[{ min = 500000, max = 500000, weight = 1 }]";
    let outcome = bench.start_run(&["--set", faults, "--set", payloads, "--set", "client_count=12"]).wait_for_exit();
    let refused_count = get_count(&bench.read_report()["refused_count"]);
    assert_contains(&outcome.stdout, &["PASS WITH REFUSALS", &format!("but {refused_count} sends")]);
}

#[test]
fn crash_that_is_not_in_the_workload_fails_the_run() {
    let bench = Bench::new();
    let arguments = ["--directory", "run", "--set", "duration_s=4", "--daemon-set", "removal_timeout_ms=2000"];
    let mut process = bench.start_run(&arguments);
    process.wait_for_stderr("clients joined");
    let pid = wait_for_value("the pid file", || fs::read_to_string(bench.get_path("run/daemon-2.pid")).ok());
    kill(Pid::from_raw(pid.trim().parse().unwrap()), Signal::SIGKILL).unwrap();
    let outcome = process.wait_for_exit();
    outcome.expect_failure(&["daemon-2 exited"]);
    assert_contains(&outcome.stdout, &["FAIL", "P6.1"]);
    assert_eq!(bench.read_report()["unexpected_disconnect_count"], 5);
}

#[test]
fn slow_reader_without_its_notice_fails_the_run() {
    let bench = Bench::new();
    let readers =
        "slow_reader=[{ class = 'depot', client_count = 1, read_rate_factor = 0, receive_limit_bytes = 30000000 }]";
    let outcome = bench.start_run(&["--set", readers]).wait_for_exit();
    assert_eq!(outcome.status.code(), Some(1));
    assert_contains(&outcome.stdout, &["received no notice"]);
    let log_directory = outcome.stderr.split_once("logs are in \"").unwrap().1.trim_end().trim_end_matches('"');
    assert!(bench.get_path(log_directory).join("daemon-1.log").exists());
    assert_eq!(bench.read_report()["violation_count"], 1);
}

#[test]
fn no_process_outlives_an_interrupted_or_killed_run() {
    for signal in [Signal::SIGINT, Signal::SIGKILL] {
        let bench = Bench::new();
        let arguments =
            ["--directory", "run", "--set", "duration_s=600", "--set", "fault=[{ at_s = 0, action = 'pause' }]"];
        let mut process = bench.start_run(&arguments);
        process.wait_for_stderr("fault starts");
        let children = read_children(&process);
        assert_eq!(children.len(), 7);
        process.send_signal(signal);
        assert!(!process.wait_for_exit().status.success());
        wait_until("the children to exit", || !children.iter().copied().any(is_running));
    }
}

/// Runs two hosts on loopback addresses that depend on the process id, so that concurrent test runs do not collide.
/// Returns the standard error of host 0.
fn run_two_hosts(bench: &Bench, test_index: u8, arguments: &[&str]) -> String {
    let [_, _, high, low] = std::process::id().to_be_bytes();
    let addresses = [1, 2].map(|host| format!("127.{high}.{low}.{}", 10 * test_index + host));
    let hosts = addresses.join(",");
    let processes = ["1", "0"].map(|index| {
        let host_arguments = ["--hosts", &hosts, "--host-index", index, "--directory", index];
        bench.start_run(&[&host_arguments, arguments].concat())
    });
    let [_, first_stderr] = processes.map(|mut process| {
        let outcome = process.wait_for_exit();
        let stderr = outcome.stderr.clone();
        outcome.expect_success();
        stderr
    });
    first_stderr
}

#[test]
fn first_host_reports_on_all_hosts() {
    let bench = Bench::new();
    let stderr = run_two_hosts(
        &bench,
        1,
        &["--set", "fault=[{ at_s = 0.2, action = 'kill', target = 'leaf', duration_s = 0.3 }]"],
    );
    let report = bench.read_report();
    assert_eq!(report["hosts"].as_array().unwrap().len(), 2);
    let totals = format!("{} sends accepted, {} refused", report["sent_count"], report["refused_count"]);
    assert!(stderr.contains(&totals) && stderr.contains("unchecked agreed"), "{stderr}");
    assert_contains(&stderr, &["stage, ms", "to_client", "batches/s"]);
    assert_eq!((&report["history"]["survivor_count"], &report["disconnect_count"]), (&30.into(), &5.into()));
    let [same_host, all] = [&report["latency_ms"]["same_host"], &report["latency_ms"]]
        .map(|set| get_count(&set["agreed"]["sample_count"]));
    assert!(0 < same_host && same_host < all, "{same_host} of {all}");
    let get_number = |path: &str| report.pointer(path).and_then(Value::as_f64).unwrap();
    // The run lasts 1 s, and the busiest of its 6 daemons is between the mean and the total.
    for (max_path, total) in [
        ("/max_daemon_sent_mbit_s", get_number("/counters/network.sent_bytes") * 8e-6),
        ("/max_daemon_received_mbit_s", get_number("/counters/network.received_bytes") * 8e-6),
        ("/max_daemon_cpu_cores", get_number("/daemon_cpu_cores")),
    ] {
        assert!(
            (total / 6.0..total).contains(&get_number(max_path)),
            "{max_path}: {} of {total}",
            get_number(max_path)
        );
    }
}

#[test]
fn merge_needs_the_directory_of_every_host() {
    let bench = Bench::new();
    run_two_hosts(&bench, 2, &["--no-collect"]);
    let merge = |arguments: &[&str]| Process::start(&mut bench.build_command(arguments)).wait_for_exit();
    merge(&["--merge", "0"]).expect_failure(&["hosts [1] are missing"]);
    merge(&["--merge", "0", "1"]).expect_success();
    assert_eq!(bench.read_report()["history"]["survivor_count"], 30);
    assert!(!bench.get_path("0/host-1.result").exists());
}

#[test]
fn resuming_clients_miss_nothing_in_a_rolling_restart_and_a_crash() {
    for replica_count in ["3", "5"] {
        let bench = Bench::new();
        let faults = "fault=[{at_s=0.1, action='stop', target='next', duration_s=0.2, repeat={count=6, interval_s=1}}, \
            {at_s=6.1, action='kill', target='next', duration_s=0.3}, {at_s=6.2, action='kill_clients', count=5, duration_s=0.3}]";
        let settings = ["resuming_client_share=1", "prefix_shard_count=2", "duration_s=7", faults]
            .map(|setting| ["--set", setting]);
        // A long `suspicion_timeout` would lengthen each restart.
        let arguments = ["workload.toml", "--ring-size", "3", "--replica-count", replica_count];
        Process::start(&mut bench.build_command(&[&arguments, settings.as_flattened()].concat()))
            .wait_for_exit()
            .expect_success();
        let report = bench.read_report();
        assert!(get_count(&report["replayed_count"]) > 0 && get_count(&report["disconnect_count"]) >= 30);
        assert_eq!(report["history_unavailable_count"], 0);
    }
}
