//! What `stop --cluster` reports about daemons that have failed before its join of `$daemons`.

use std::fs;
use std::io::{Read, Write};
use std::os::unix::fs::symlink;
use std::os::unix::net::{UnixListener, UnixStream};

use nix::sys::signal::Signal;

use crate::support::{Process, TestCluster, assert_contains, build_command, run_command};

fn start_with_non_voter() -> (TestCluster, Process) {
    let cluster = TestCluster::start(5, &["removal_timeout_ms=5000"]);
    let mut config = cluster.read_config(0);
    config.name = Some("non-voter".to_owned());
    config.address = Some(config.hosts[0].address.replace("127.0.0.1", "127.0.77.1"));
    config.socket_path = Some(cluster.directory.path().join("non-voter.sock"));
    let non_voter = Process::start_daemon(&cluster.write_config(&config));
    wait_for_daemon_count(&cluster, 6);
    (cluster, non_voter)
}

fn wait_for_daemon_count(cluster: &TestCluster, count: usize) {
    cluster.wait_for_status(0, &format!("{count} daemons"), |report| report.status.daemons.len() == count);
}

fn read_frame(stream: &mut UnixStream) -> Vec<u8> {
    let mut frame = vec![0; 4];
    stream.read_exact(&mut frame).unwrap();
    frame.resize(4 + u32::from_le_bytes(frame[..].try_into().unwrap()) as usize, 0);
    stream.read_exact(&mut frame[4..]).unwrap();
    frame
}

/// Bug 2808. The command's first query gets a reply from before the removals, and its later connections reach the daemon.
#[test]
fn cluster_stop_fails_for_daemons_that_are_removed_between_its_status_and_its_join() {
    let (mut cluster, non_voter) = start_with_non_voter();
    let proxy_path = cluster.directory.path().join("proxy.sock");
    let proxy = UnixListener::bind(&proxy_path).unwrap();
    let start_command = |arguments: &[&str]| Process::start(build_command(arguments).arg("--socket").arg(&proxy_path));
    let _status_command = start_command(&["status"]);
    let mut daemon_stream = UnixStream::connect(cluster.get_socket_path(0)).unwrap();
    daemon_stream.write_all(&read_frame(&mut proxy.accept().unwrap().0)).unwrap();
    let status_reply = read_frame(&mut daemon_stream);

    cluster.stop_daemon(3);
    cluster.pause_daemons(&[4]).unwrap();
    non_voter.send_signal(Signal::SIGSTOP);
    wait_for_daemon_count(&cluster, 3);
    let mut command = start_command(&["stop", "--cluster"]);
    let mut command_stream = proxy.accept().unwrap().0;
    read_frame(&mut command_stream);
    fs::remove_file(&proxy_path).unwrap();
    symlink(cluster.get_socket_path(0), &proxy_path).unwrap();
    command_stream.write_all(&status_reply).unwrap();
    drop(command_stream);
    let outcome = command.wait_for_exit();
    outcome.expect_failure(&["removed as failed", "daemon-5", "non-voter"]);
    assert!(!outcome.stderr.contains("daemon-4"), "{}", outcome.stderr);
}

/// Bug 2808.
#[test]
fn cluster_stop_names_a_non_voter_that_has_failed_before_it() {
    let (cluster, non_voter) = start_with_non_voter();
    non_voter.send_signal(Signal::SIGSTOP);
    wait_for_daemon_count(&cluster, 5);
    let outcome = run_command(&mut cluster.build_command(0, &["stop", "--cluster"]), b"");
    assert_contains(&outcome.stderr, &["get no request: non-voter"]);
    outcome.expect_success();
}
