//! Reloads of the host list, and what `wait` and `reload` report about them.

use std::fs;

use nix::sys::signal::Signal;
use nix::sys::stat::Mode;
use ordercast_daemon::admin::State;
use ordercast_daemon::config::{HostEntry, LogLevel};

use crate::support::{Outcome, TIMEOUT, TestCluster, build_command, run_command, wait_until};

fn run_short_wait(cluster: &TestCluster, index: usize) -> Outcome {
    run_command(&mut cluster.build_command(index, &["wait", "--timeout", "300ms"]), b"")
}

#[test]
fn wait_fails_after_a_refused_reload() {
    let mut cluster = TestCluster::start(3, &[]);
    let config = cluster.read_config(0);
    cluster.edit_config(0, |config| config.hosts.truncate(1));
    cluster.send_signal(0, Signal::SIGHUP).unwrap();
    cluster.wait_for_status(0, "the refusal", |report| report.reload_error.is_some());
    run_short_wait(&cluster, 0).expect_failure(&["refused its last reload", "hosts"]);

    cluster.write_config(&config);
    cluster.send_signal(0, Signal::SIGHUP).unwrap();
    cluster.run_command(0, &["wait"], b"");
}

#[test]
fn wait_fails_while_a_reload_is_in_progress() {
    let mut cluster = TestCluster::start(1, &[]);
    let path = cluster.get_config_path(0);
    let text = fs::read(&path).unwrap();
    // Opening a FIFO blocks the reload, as a slow DNS server does.
    fs::remove_file(&path).unwrap();
    nix::unistd::mkfifo(&path, Mode::S_IRWXU).unwrap();
    cluster.send_signal(0, Signal::SIGHUP).unwrap();
    run_short_wait(&cluster, 0).expect_failure(&["reloading"]);

    fs::write(&path, text).unwrap();
    cluster.run_command(0, &["wait"], b"");
}

#[test]
fn wait_fails_on_every_host_until_the_cluster_adopts_a_list_and_names_the_blocking_host() {
    let mut cluster = TestCluster::start(4, &["ring_size=3"]);
    let retire_last_host = |cluster: &mut TestCluster, index| {
        cluster.edit_config(index, |config| config.hosts.truncate(3));
        cluster.send_signal(index, Signal::SIGHUP).unwrap();
    };
    cluster.stop_daemon(3);
    (0..2).for_each(|index| retire_last_host(&mut cluster, index));
    for (index, expected_count, expected_text) in [(0, 1, "other names on daemon-3"), (2, 2, "daemon-1")] {
        cluster.wait_for_status(index, "both proposals", |report| {
            let mismatch = report.status.host_list_mismatch.as_ref();
            report.status.is_ring_complete && mismatch.is_some_and(|mismatch| mismatch.daemon_count == expected_count)
        });
        run_short_wait(&cluster, index).expect_failure(&[expected_text]);
    }

    retire_last_host(&mut cluster, 2);
    for index in [2, 0] {
        cluster.run_command(index, &["wait"], b"");
        assert_eq!(cluster.query_status(index).unwrap().status.configured_daemon_count, 3);
    }
}

#[test]
fn daemon_that_missed_two_changes_adopts_the_clusters_list_from_one_early_reload() {
    let mut cluster = TestCluster::start(5, &["ring_size=3", "removal_timeout_ms=60000"]);
    cluster.send_signal(0, Signal::SIGSTOP).unwrap();
    for host_count in [4, 3] {
        for index in 1..5 {
            cluster.edit_config(index, |config| config.hosts.truncate(host_count));
            // A retired host keeps running as a non-voter.
            cluster.send_signal(index, Signal::SIGHUP).unwrap();
        }
        (1..5).for_each(|index| _ = cluster.run_command(index, &["wait"], b""));
    }
    // The daemon handles this signal while it still knows only the list of five.
    cluster.edit_config(0, |config| config.hosts.truncate(3));
    cluster.send_signal(0, Signal::SIGHUP).unwrap();
    cluster.send_signal(0, Signal::SIGCONT).unwrap();
    cluster.wait_for_status(0, "the cluster's list", |report| {
        let status = &report.status;
        report.reload_error.is_none() && status.is_host_list_current && status.configured_daemon_count == 3
    });
    cluster.run_command(1, &["wait", "--daemons", "5"], b"");
}

#[test]
fn one_reload_retires_or_adds_many_hosts_under_load() {
    let mut cluster = TestCluster::start(7, &["ring_size=3"]);
    let all_hosts = cluster.read_config(0).hosts;
    let load = cluster.start_load();
    for (previous_count, host_count) in [(7, 2), (2, 7)] {
        for index in 0..7 {
            cluster.edit_config(index, |config| {
                config.hosts = all_hosts[..host_count].to_vec();
                config.previous_hosts = all_hosts[..previous_count].to_vec();
            });
            cluster.send_signal(index, Signal::SIGHUP).unwrap();
        }
        for index in 0..7 {
            cluster.run_command(index, &["wait"], b"");
            assert_eq!(cluster.query_status(index).unwrap().status.configured_daemon_count, host_count);
        }
        load.wait_for_progress();
    }
    assert_eq!(load.stop_and_check(), 7);
}

#[test]
fn reload_command_returns_the_daemons_verdict() {
    let cluster = TestCluster::start(3, &[]);
    let config = cluster.read_config(0);
    let run_reload = || run_command(build_command(&["reload", "--config"]).arg(cluster.get_config_path(0)), b"");
    // `check-config` accepts this file.
    cluster.edit_config(0, |config| config.hosts.truncate(1));
    run_reload().expect_failure(&["refused the reload", "removes 2", "previous_hosts"]);
    cluster.write_config(&config);
    run_reload().expect_success();
    fs::write(cluster.get_config_path(0), "ring_sise = 3").unwrap();
    run_reload().expect_failure(&["daemon-1.toml", "ring_sise"]);
    run_command(&mut cluster.build_command(0, &["reload"]), b"").expect_failure(&["refused the reload", "ring_sise"]);
}

#[test]
fn log_level_changes_by_reload() {
    let mut cluster = TestCluster::start(1, &["log_level=error"]);
    for log_level in [LogLevel::Info, LogLevel::Warn, LogLevel::Debug] {
        cluster.edit_config(0, |config| config.log_level = log_level);
        cluster.run_command(0, &["reload"], b"");
    }
    cluster.stop_daemon(0);
    let log = cluster.read_log(0);
    assert_eq!(log.matches("configuration reloaded").count(), 2, "{log}");
    assert!(!log.contains("daemon started") && !log.contains("at a restart"), "{log}");
}

#[test]
fn non_voters_do_not_count_as_missing_hosts() {
    let mut cluster = TestCluster::start(4, &["ring_size=3"]);
    for index in 0..4 {
        cluster.edit_config(index, |config| config.hosts.truncate(3));
        cluster.run_command(index, &["reload"], b"");
    }
    cluster.run_command(0, &["wait", "--daemons", "4"], b"");
    cluster.stop_daemon(2);
    cluster.wait_for_status(0, "the removal", |report| {
        (report.status.state, report.status.active_daemon_count) == (State::Active, 3)
    });
    run_command(&mut cluster.build_command(0, &["wait", "--daemons", "3", "--timeout", "1s"]), b"").expect_failure(&[]);
    wait_until("the count of hosts", || cluster.query_metrics(0).active_host_count == 2);
}

/// Bug 730. Without a common key, no refusal tells the daemon which list the cluster uses.
#[test]
#[should_panic(expected = "restart this daemon instead")]
fn daemon_that_has_missed_a_change_of_hosts_and_of_the_key_accepts_the_current_files() {
    let mut cluster = TestCluster::start(5, &["removal_timeout_ms=3000"]);
    ordercast_daemon::create_key_file(&cluster.directory.path().join("next.key")).unwrap();
    for index in 0..5 {
        cluster.edit_config(index, |config| {
            config.key_file = Some("next.key".into());
            config.hosts.truncate(3);
        });
    }
    for index in [0, 1, 3, 4] {
        cluster.send_signal(index, Signal::SIGKILL).unwrap();
        cluster.wait_for_exit(index, TIMEOUT).unwrap();
    }
    cluster.wait_for_status(2, "the end of the generation", |report| report.status.state == State::Searching);
    [0, 1].into_iter().for_each(|index| cluster.restart_daemon(index).unwrap());
    cluster.wait_for_status(0, "a quorum", |report| report.status.state == State::Active);
    cluster.run_command(2, &["reload"], b"");
}

#[test]
fn wait_names_the_added_hosts_that_have_not_started() {
    let cluster = TestCluster::start(2, &[]);
    let build_host = |number| HostEntry {
        name: Some(format!("added-{number}")),
        address: format!("127.2.0.{number}"),
        ..cluster.read_config(0).hosts[0].clone()
    };
    let added_hosts = Vec::from_iter((1..=3).map(build_host));
    for index in 0..2 {
        cluster.edit_config(index, |config| {
            config.previous_hosts = config.hosts.clone();
            config.hosts.extend(added_hosts.clone());
        });
        cluster.run_command(index, &["reload"], b"");
    }
    run_short_wait(&cluster, 0).expect_failure(&["absent hosts", "added-1", "added-3"]);
}

#[test]
fn hosts_asks_the_retired_host_that_has_missed_its_reload() {
    let cluster = TestCluster::start(4, &[]);
    for index in 0..3 {
        cluster.edit_config(index, |config| config.hosts.truncate(3));
        cluster.run_command(index, &["reload"], b"");
    }
    wait_until("the report of daemon-4", || {
        let output = cluster.run_command(0, &["hosts"], b"");
        output.lines().any(|line| line.contains("daemon-4") && line.contains("other host list"))
    });
}

/// Only the last host has the list without it, so it can still be promoted.
fn begin_retirement_of_labelled_host(default_label: Option<&str>) -> TestCluster {
    let cluster = TestCluster::start(4, &[]);
    cluster.edit_config(3, |config| {
        (config.failure_domain, config.hosts[3].failure_domain) =
            (default_label.map(Into::into), Some("rack-a".into()));
    });
    cluster.run_command(3, &["reload"], b"");
    cluster.edit_config(3, |config| config.address = config.hosts.pop().map(|host| host.address));
    cluster.run_command(3, &["reload"], b"");
    cluster
}

#[test]
fn host_keeps_its_failure_domain_during_its_retirement() {
    let cluster = begin_retirement_of_labelled_host(None);
    assert_eq!(cluster.query_status(3).unwrap().status.failure_domain, "rack-a");
}

#[test]
fn retirement_does_not_replace_the_label_of_an_entry_with_the_default() {
    let cluster = begin_retirement_of_labelled_host(Some("default"));
    assert_eq!(cluster.query_status(3).unwrap().status.failure_domain, "rack-a");
}

fn restart_labelled_host_during_its_retirement() -> TestCluster {
    let mut cluster = begin_retirement_of_labelled_host(None);
    cluster.stop_daemon(3);
    cluster.restart_daemon(3).unwrap();
    cluster.wait_for_status(3, "the admission", |report| report.status.state == State::Active);
    cluster
}

#[test]
fn status_has_the_failure_domain_of_a_host_that_restarts_during_its_retirement() {
    let cluster = restart_labelled_host_during_its_retirement();
    assert_eq!(cluster.query_status(3).unwrap().status.failure_domain, "rack-a", "the restarted host has no label");
    cluster.run_command(3, &["reload"], b"");
    assert_eq!(cluster.query_status(3).unwrap().status.failure_domain, "rack-a", "the reload has deleted the label");
}

#[test]
fn restored_entry_without_a_label_replaces_the_inherited_one() {
    let cluster = restart_labelled_host_during_its_retirement();
    assert_eq!(cluster.query_status(3).unwrap().status.failure_domain, "rack-a");
    let hosts = cluster.read_config(0).hosts;
    cluster.edit_config(3, |config| (config.hosts, config.address) = (hosts, None));
    cluster.run_command(3, &["reload"], b"");
    cluster.wait_for_status(3, "the entry's label", |report| report.status.failure_domain.is_empty());
}

#[test]
fn wait_fails_if_its_timeout_ends_before_a_restarted_daemon_counts_for_quorum() {
    let mut cluster = TestCluster::start(5, &["ring_size=3"]);
    cluster.stop_daemon(4);
    cluster.stop_daemon(3);
    (0..4).for_each(|index| cluster.edit_config(index, |config| config.suspicion_timeout_ms = 5000));
    (0..3).for_each(|index| _ = cluster.run_command(index, &["reload"], b""));
    cluster.wait_for_status(0, "the raise", |report| report.status.settings.suspicion_timeout.as_secs() == 5);
    cluster.restart_daemon(3).unwrap();
    wait_until("the obstacle", || {
        let outcome = run_short_wait(&cluster, 3);
        outcome.expect_failure(&[]);
        outcome.stderr.contains("counts for quorum only after")
    });
}
