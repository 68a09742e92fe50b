//! Daemons that have the key, but must not be admitted.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::thread;
use std::time::Duration;

use nix::sys::signal::Signal;
use ordercast_daemon::admin::{Query, Reply, State, StatusReport, query_daemon};
use ordercast_daemon::config::{ConfigFile, HostEntry};

use crate::support::{
    Load, Process, TIMEOUT, TestCluster, assert_contains, build_command, fetch_page, run_command, wait_for_value,
    wait_until,
};

/// A daemon with the key of a [`TestCluster`], and another `hosts`.
struct ExtraDaemon {
    process: Process,
    socket_path: PathBuf,
}

impl ExtraDaemon {
    fn start(cluster: &TestCluster, hosts: &[HostEntry], own_index: usize) -> Self {
        let socket_path = cluster.directory.path().join(format!("extra-{own_index}.sock"));
        let config = ConfigFile {
            name: hosts[own_index].name.clone(),
            hosts: hosts.to_vec(),
            socket_path: Some(socket_path.clone()),
            ..cluster.read_config(0)
        };
        let config_path = socket_path.with_extension("toml");
        std::fs::write(&config_path, config.format_toml().unwrap()).unwrap();
        Self { process: Process::start_daemon(&config_path), socket_path }
    }

    fn query_status(&self) -> StatusReport {
        wait_for_value("the status", || match query_daemon(&self.socket_path, &Query::Status, TIMEOUT) {
            Ok(Reply::Status(report)) => Some(*report),
            _ => None,
        })
    }

    /// Waits until the log, `status` and `/healthz` all show a refusal for `reason`.
    #[track_caller]
    fn expect_refusal(&self, reason: &str) {
        self.process.wait_for_stderr(&format!("another daemon refused this daemon: {reason}"));
        let status_text = run_command(build_command(&["status", "--socket"]).arg(&self.socket_path), b"");
        assert_contains(&status_text.expect_success(), &["searching", "admission:", "refused by daemon-", reason]);
        let (status_code, body) = fetch_page(self.query_status().metrics_address.unwrap(), "/healthz");
        assert_eq!(status_code, 503);
        assert_contains(&body, &["searching\n", "refused by daemon-", reason]);
    }
}

/// Returns an entry with the port of `entry`, which a daemon of this test has reserved, on another loopback address.
fn build_entry(entry: &HostEntry, name: &str) -> HostEntry {
    let port = entry.address.parse::<SocketAddr>().unwrap().port();
    HostEntry { name: Some(name.to_owned()), address: format!("127.0.77.1:{port}"), failure_domain: None }
}

/// Waits until the log, `status` and `/healthz` of the daemon at `index` show that it has refused `name` for `reason`.
#[track_caller]
fn expect_sent_refusal(cluster: &TestCluster, index: usize, name: &str, reason: &str) {
    wait_until("the log line", || cluster.read_log(index).contains(&format!("refused another daemon: {reason}")));
    let refusal = format!("refused {name} at 127.0.77.1");
    wait_until("the status", || cluster.run_command(index, &["status"], b"").contains(&refusal));
    wait_until("a healthy state with the refusal", || {
        let (status_code, body) = fetch_page(cluster.query_status(index).unwrap().metrics_address.unwrap(), "/healthz");
        status_code == 200 && body.starts_with("active\n") && body.contains(&refusal) && body.contains(reason)
    });
}

#[test]
fn retired_hosts_neither_join_nor_found_a_cluster() {
    assert_retired_hosts_are_refused(&TestCluster::start(3, &[]));
}

#[test]
fn host_with_a_pending_move_vetoes_retired_hosts() {
    let cluster = TestCluster::start(3, &[]);
    for index in 0..3 {
        cluster.edit_config(index, |config| {
            config.hosts[2].address = config.hosts[2].address.replacen("127.0.", "127.1.", 1)
        });
        cluster.run_command(index, &["reload"], b"");
    }
    wait_until("the second socket", || cluster.read_log(2).contains("receiving at the new address"));
    assert_retired_hosts_are_refused(&cluster);
}

fn assert_retired_hosts_are_refused(cluster: &TestCluster) {
    let hosts = cluster.read_config(0).hosts;
    let old_hosts = [build_entry(&hosts[0], "a-retired"), build_entry(&hosts[1], "b-retired"), hosts[2].clone()];
    let retired_daemons = [0, 1].map(|index| ExtraDaemon::start(cluster, &old_hosts, index));
    for (daemon, name) in retired_daemons.iter().zip(["a-retired", "b-retired"]) {
        daemon.expect_refusal("hosts lists another cluster");
        expect_sent_refusal(cluster, 2, name, "hosts lists another cluster");
    }
    // Ten times as long as a founding takes.
    thread::sleep(Duration::from_secs(2));
    assert!(retired_daemons.iter().all(|daemon| daemon.query_status().status.state == State::Searching));
    assert_eq!(cluster.query_status(0).unwrap().status.daemons.len(), 3);
}

#[test]
fn daemon_ignores_the_cluster_that_has_reused_a_listed_address() {
    let cluster = TestCluster::start(3, &[]);
    let hosts = cluster.read_config(0).hosts;
    let dead_host = HostEntry { name: Some("other-3".to_owned()), ..hosts[2].clone() };
    let other_hosts = [build_entry(&hosts[0], "other-1"), build_entry(&hosts[1], "other-2"), dead_host];
    let first_daemon = ExtraDaemon::start(&cluster, &other_hosts, 0);
    first_daemon.expect_refusal("hosts lists another cluster");
    expect_sent_refusal(&cluster, 2, "other-1", "hosts lists another cluster");

    let _second_daemon = ExtraDaemon::start(&cluster, &other_hosts, 1);
    wait_until("the second cluster", || first_daemon.query_status().status.state == State::Active);
    assert_eq!(first_daemon.query_status().status.daemons.len(), 2);
    assert_eq!(cluster.query_status(0).unwrap().status.daemons.len(), 3);
}

#[test]
fn second_daemon_with_the_same_name_does_not_take_over_during_a_pause() {
    let mut cluster = TestCluster::start(3, &[]);
    let load = cluster.start_load();
    let mut hosts = cluster.read_config(0).hosts;
    hosts[2] = build_entry(&hosts[2], "daemon-3");
    let clone = ExtraDaemon::start(&cluster, &hosts, 2);
    clone.expect_refusal("two running daemons have the same name");
    (0..3).for_each(|index| expect_sent_refusal(&cluster, index, "daemon-3", "two running daemons have the same name"));

    cluster.send_signal(2, Signal::SIGSTOP).unwrap();
    cluster.wait_for_status(0, "the suspension", |report| report.status.active_daemon_count == 2);
    thread::sleep(Duration::from_millis(500));
    cluster.send_signal(2, Signal::SIGCONT).unwrap();
    load.wait_for_progress();
    assert_eq!(clone.query_status().status.state, State::Searching);
    assert_eq!(load.stop_and_check(), 3);
}

#[test]
fn daemon_that_restarts_with_a_lower_timeout_waits_for_the_lease_of_its_previous_process() {
    check_restart_with_lower_timeout(false);
}

/// Bug 110.
#[test]
fn daemon_that_reboots_with_a_lower_timeout_waits_for_the_lease_of_its_previous_process() {
    check_restart_with_lower_timeout(true);
}

/// The reload raises the lease to 13 times 20 s.
fn check_restart_with_lower_timeout(is_reboot: bool) {
    let mut cluster = TestCluster::start(1, &["removal_timeout_ms=600000"]);
    cluster.edit_config(0, |config| config.suspicion_timeout_ms = 20_000);
    cluster.run_command(0, &["reload"], b"");
    cluster.send_signal(0, Signal::SIGKILL).unwrap();
    cluster.wait_for_exit(0, TIMEOUT).unwrap();
    if is_reboot {
        std::fs::remove_file(format!("{}.lease", cluster.get_socket_path(0).display())).unwrap();
    }
    cluster.edit_config(0, |config| config.suspicion_timeout_ms = 100);
    cluster.restart_daemon(0).unwrap();
    wait_until("the warning in the log", || cluster.read_log(0).contains("wait_ms=260000"));
    cluster.wait_for_status(0, "an uptime of 1 s", |report| report.uptime_ms >= 1000);
    assert_eq!(cluster.query_status(0).unwrap().status.state, State::Searching);
}

/// `removal_timeout_ms` outlasts the test, so that only the first generation can serve the client.
#[test]
fn restart_of_a_majority_keeps_the_clients_of_the_other_daemon() {
    let mut cluster = TestCluster::start(3, &["ring_size=1", "commit_copies=1", "removal_timeout_ms=600000"]);
    let statuses = [0, 1, 2].map(|index| cluster.query_status(index).unwrap().status);
    let (members, leaves): (Vec<_>, Vec<_>) =
        (0..3).partition(|&index| statuses[0].ring.contains(&statuses[index].name));
    let load = Load::start([cluster.get_socket_path(members[0])]);
    for &index in &leaves {
        cluster.send_signal(index, Signal::SIGKILL).unwrap();
        cluster.wait_for_exit(index, TIMEOUT).unwrap();
    }
    cluster.restart_daemon(leaves[0]).unwrap();
    cluster.wait_for_status(leaves[0], "a quorum", |report| report.status.state == State::Active);
    load.wait_for_progress();
    assert_eq!(load.stop_and_check(), 1);
}

/// A directory in place of the file makes the removal fail, also for root.
#[test]
fn daemon_that_cannot_remove_its_generation_file_exits_before_it_joins_another_generation() {
    let mut cluster = TestCluster::start(3, &["removal_timeout_ms=3000"]);
    let mut path = cluster.get_socket_path(0);
    path.as_mut_os_string().push(".generation");
    std::fs::remove_file(&path).unwrap();
    std::fs::create_dir(&path).unwrap();
    [1, 2].into_iter().for_each(|index| cluster.send_signal(index, Signal::SIGKILL).unwrap());
    assert_eq!(cluster.wait_for_exit(0, TIMEOUT).unwrap().code(), Some(1));
    assert_contains(&cluster.read_log(0), &["cannot remove", path.to_str().unwrap()]);
}

#[test]
fn daemon_restores_its_deleted_generation_and_lease_files() {
    let cluster = TestCluster::start(3, &[]);
    for extension in [".generation", ".lease"] {
        let mut path = cluster.get_socket_path(0);
        path.as_mut_os_string().push(extension);
        let text = std::fs::read_to_string(&path).unwrap();
        std::fs::remove_file(&path).unwrap();
        wait_until("the file is restored", || std::fs::read_to_string(&path).is_ok_and(|restored| restored == text));
    }
}

/// Bug 725. The two other daemons report the veto, and cannot tell it from one against an outdated list and key.
#[test]
#[should_panic(expected = "the majority has founded no cluster")]
fn cluster_starts_although_a_listed_host_serves_another_one_with_another_key() {
    let mut cluster = TestCluster::start(3, &[]);
    for index in 0..3 {
        cluster.send_signal(index, Signal::SIGKILL).unwrap();
        cluster.wait_for_exit(index, TIMEOUT).unwrap();
    }
    ordercast_daemon::create_key_file(&cluster.directory.path().join("other.key")).unwrap();
    cluster.edit_config(2, |config| {
        config.key_file = Some("other.key".into());
        config.hosts.drain(..2);
    });
    cluster.restart_daemon(2).unwrap();
    cluster.wait_for_status(2, "a cluster of one", |report| report.status.state == State::Active);
    // The first host by name has the veto before the second one completes a majority.
    cluster.restart_daemon(0).unwrap();
    cluster.wait_for_status(0, "a running daemon", |_| true);
    wait_until("answers of daemon-3", || cluster.query_metrics(0).network.authentication_failure_count >= 4);
    cluster.restart_daemon(1).unwrap();
    for index in 0..2 {
        cluster.wait_for_status(index, "the veto", |report| {
            report.status.refusals.iter().any(|refusal| refusal.daemon == "daemon-3")
        });
    }
    cluster.wait_for_status(1, "an uptime of 1 s", |report| report.uptime_ms >= 1000);
    assert_eq!(cluster.query_status(0).unwrap().status.state, State::Active, "the majority has founded no cluster");
}

/// Bug 1325. `removal_timeout_ms` outlasts the test, so that the daemon keeps its generation.
#[test]
fn daemon_without_contact_reports_the_other_states_as_unknown() {
    let mut cluster = TestCluster::start(3, &["removal_timeout_ms=600000"]);
    let metrics_address = cluster.query_status(0).unwrap().metrics_address.unwrap();
    assert_contains(&fetch_page(metrics_address, "/metrics").1, &["ordercast_active_hosts 3"]);
    [1, 2].into_iter().for_each(|index| cluster.send_signal(index, Signal::SIGKILL).unwrap());
    cluster.wait_for_status(0, "the loss of the quorum", |report| report.status.state == State::NoQuorum);
    let report = cluster.query_status(0).unwrap();
    assert!(report.status.is_outdated && report.status.daemons.is_empty() && report.absent_hosts.is_empty());
    assert_contains(&cluster.run_command(0, &["status"], b""), &["unknown, 3 configured"]);
    assert!(!fetch_page(metrics_address, "/metrics").1.contains("ordercast_active_hosts"));
}
