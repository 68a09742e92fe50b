//! Reloads of the host list, and what `wait` and `reload` report about them.

use std::fs;

use nix::sys::signal::Signal;
use nix::sys::stat::Mode;

use crate::support::{Outcome, TestCluster, run_command};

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
