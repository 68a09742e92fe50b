//! The procedures of `docs/operations.md`, under load.

use std::fs;

use nix::sys::signal::Signal;
use ordercast_daemon::admin::StatusReport;
use ordercast_daemon::generate_key;

use crate::support::{Load, TIMEOUT, TestCluster, assert_contains, run_command, wait_until};

fn restart_all_daemons(ring_size_setting: &str) {
    const DAEMON_COUNT: usize = 5;
    let mut cluster = TestCluster::start(DAEMON_COUNT, &[ring_size_setting]);
    let load = cluster.start_load();
    for index in 0..DAEMON_COUNT {
        cluster.stop_daemon(index);
        cluster.restart_daemon(index).unwrap();
        cluster.run_command(index, &["wait"], b"");
        load.wait_for_progress();
    }
    assert_eq!(load.stop_and_check(), 2 * DAEMON_COUNT);
}

#[test]
fn rolling_restart_with_leaves_loses_and_reorders_nothing() {
    restart_all_daemons("ring_size=3");
}

#[test]
fn rolling_restart_of_a_flat_ring_loses_and_reorders_nothing() {
    restart_all_daemons("ring_size=all");
}

#[test]
fn timeouts_change_by_reload_and_a_decrease_needs_the_previous_value() {
    let cluster = TestCluster::start(4, &["ring_size=3", "suspicion_timeout_ms=300"]);
    let load = cluster.start_load();
    let reload_timeouts = |suspicion_ms, previous_suspicion_ms, removal_ms| {
        let reload_daemon = |index| {
            cluster.edit_config(index, |config| {
                (config.suspicion_timeout_ms, config.removal_timeout_ms) = (suspicion_ms, removal_ms);
                config.previous_suspicion_timeout_ms = previous_suspicion_ms;
            });
            run_command(&mut cluster.build_command(index, &["reload"]), b"")
        };
        Vec::from_iter((0..4).map(reload_daemon))
    };
    let change_timeouts = |suspicion_ms, previous_suspicion_ms, removal_ms| {
        let outcomes = reload_timeouts(suspicion_ms, previous_suspicion_ms, removal_ms);
        outcomes.into_iter().for_each(|outcome| _ = outcome.expect_success());
        for index in 0..4 {
            cluster.run_command(index, &["wait"], b"");
            let expected = format!("suspicion_timeout_ms {suspicion_ms}, removal_timeout_ms {removal_ms}\n");
            assert_contains(&cluster.run_command(index, &["status"], b""), &[&expected]);
        }
        load.wait_for_progress();
    };
    change_timeouts(600, None, 120_000);
    for outcome in reload_timeouts(400, None, 20_000) {
        outcome.expect_failure(&["suspicion_timeout_ms = 400", "set previous_suspicion_timeout_ms = 600"]);
    }
    change_timeouts(400, Some(600), 20_000);
    change_timeouts(400, None, 20_000);
    assert_eq!(cluster.query_metrics(0).clients.rejected_connection_count, 0, "a reload counted as a rejection");
    assert_eq!(load.stop_and_check(), 4);
}

fn has_host_count(report: &StatusReport, host_count: usize) -> bool {
    report.status.is_host_list_current && report.status.configured_daemon_count == host_count
}

#[test]
fn hosts_are_retired_and_added_by_reload() {
    let mut cluster = TestCluster::start(5, &["ring_size=3"]);
    let all_hosts = cluster.read_config(0).hosts;
    let mut load = Load::start((0..3).map(|index| cluster.get_socket_path(index)));
    let set_host_count = |cluster: &mut TestCluster, host_count: usize, running_count: usize| {
        for index in 0..running_count {
            cluster.edit_config(index, |config| config.hosts = all_hosts[..host_count].to_vec());
            cluster.send_signal(index, Signal::SIGHUP).unwrap();
        }
        for index in 0..running_count {
            cluster.wait_for_status(index, "the new host list", |report| has_host_count(report, host_count));
        }
    };

    for host_count in [4, 3] {
        cluster.stop_daemon(host_count);
        set_host_count(&mut cluster, host_count, host_count);
        load.wait_for_progress();
    }
    // Two daemons are a quorum of the new list only.
    cluster.stop_daemon(2);
    (0..2).for_each(|index| load.wait_for_client_progress(index));
    cluster.restart_daemon(2).unwrap();
    load.wait_for_progress();

    set_host_count(&mut cluster, 4, 3);
    cluster.edit_config(3, |config| config.hosts = all_hosts[..4].to_vec());
    cluster.restart_daemon(3).unwrap();
    load.add_client(cluster.get_socket_path(3));
    load.wait_for_progress();
    cluster.wait_for_status(3, "the new host list", |report| has_host_count(report, 4));
    assert_eq!(load.stop_and_check(), 5);
}

#[test]
fn reload_refuses_an_invalid_file_and_a_change_of_two_hosts() {
    let mut cluster = TestCluster::start(3, &[]);
    let load = cluster.start_load();
    let config = cluster.read_config(0);

    cluster.edit_config(0, |config| config.hosts.truncate(1));
    cluster.send_signal(0, Signal::SIGHUP).unwrap();
    cluster.wait_for_status(0, "the refusal", |report| report.reload_error.is_some());
    assert_contains(&cluster.run_command(0, &["status"], b""), &["reload failed", "hosts", "3 configured"]);

    cluster.write_config(&config);
    cluster.send_signal(0, Signal::SIGHUP).unwrap();
    cluster.wait_for_status(0, "a successful reload", |report| report.reload_error.is_none());

    fs::write(cluster.get_config_path(0), "ring_sise = 3").unwrap();
    cluster.send_signal(0, Signal::SIGHUP).unwrap();
    cluster.wait_for_status(0, "the refusal", |report| report.reload_error.is_some());
    assert_contains(&cluster.run_command(0, &["status"], b""), &["daemon-1.toml", "ring_sise"]);

    load.wait_for_progress();
    assert_eq!(load.stop_and_check(), 3);
}

#[test]
fn key_rotation_by_reload_disconnects_nobody_and_retires_the_old_key() {
    let mut cluster = TestCluster::start(4, &["ring_size=3"]);
    let load = Load::start((0..3).map(|index| cluster.get_socket_path(index)));
    let key_path = cluster.directory.path().join("cluster.key");
    let (old_key, new_key) = (fs::read_to_string(&key_path).unwrap(), generate_key().unwrap() + "\n");

    for keys in [old_key.clone() + &new_key, new_key.clone() + &old_key, new_key] {
        fs::write(&key_path, keys).unwrap();
        for index in 0..4 {
            let count_reloads = |cluster: &TestCluster| cluster.read_log(index).matches("reloaded").count();
            let reload_count = count_reloads(&cluster);
            cluster.send_signal(index, Signal::SIGHUP).unwrap();
            wait_until("the reload", || count_reloads(&cluster) > reload_count);
            load.wait_for_progress();
        }
    }

    // A daemon that starts with only the new key is admitted, and one with only the old key is not.
    cluster.stop_daemon(3);
    cluster.restart_daemon(3).unwrap();
    cluster.wait_until_formed(TIMEOUT).unwrap();
    cluster.stop_daemon(3);
    let count_failures = |cluster: &TestCluster| -> u64 {
        (0..3).map(|index| cluster.query_metrics(index).network.authentication_failure_count).sum()
    };
    let failure_count = count_failures(&cluster);
    fs::write(&key_path, old_key).unwrap();
    cluster.restart_daemon(3).unwrap();
    wait_until("an authentication failure", || count_failures(&cluster) > failure_count);
    assert_eq!(cluster.query_status(0).unwrap().status.daemons.len(), 3);
    assert_eq!(load.stop_and_check(), 3);
}
