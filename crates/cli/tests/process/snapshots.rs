//! A daemon that is restored from a memory snapshot.

use std::fs;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use ordercast_daemon::admin::{Event, Role, State};

use crate::support::{Process, TestCluster, build_command, wait_for_value, wait_until};

/// A stopped copy of a daemon's process.
pub struct Snapshot(Pid);

impl Drop for Snapshot {
    fn drop(&mut self) {
        let _ = kill(self.0, Signal::SIGKILL);
    }
}

/// Restarts the daemon, takes a snapshot, lets the original send 20 MB, and replaces it with the snapshot.
pub fn restore_snapshot(cluster: &mut TestCluster, index: usize) -> Snapshot {
    let request_path = cluster.directory.path().join("snapshot_request");
    cluster.stop_daemon(index);
    let mut command = build_command(&["daemon", "--config"]);
    command.arg(cluster.get_config_path(index)).env("SNAPSHOT_REQUEST_FILE", &request_path);
    let library_path = cluster.compile_library("memory_snapshot", include_str!("memory_snapshot.c"));
    let mut original = Process::start(command.env("LD_PRELOAD", library_path));
    cluster.run_command(index, &["wait", "--daemons", &cluster.get_local_indices().len().to_string()], b"");

    fs::write(&request_path, "").unwrap();
    let read_pid = || fs::read_to_string(&request_path).ok()?.strip_suffix('\n')?.parse().ok();
    let snapshot = Snapshot(Pid::from_raw(wait_for_value("the snapshot's pid", read_pid)));
    let is_stopped = || fs::read_to_string(format!("/proc/{}/status", snapshot.0)).unwrap().contains("(stopped)");
    wait_until("the snapshot to stop", is_stopped);
    cluster.run_command(index, &["send", "unused"], format!("{}\n", "x".repeat(100_000)).repeat(200).as_bytes());
    original.child.kill().unwrap();
    original.child.wait().unwrap();

    kill(snapshot.0, Signal::SIGCONT).unwrap();
    snapshot
}

/// After the snapshot, the original seals more datagrams than the restored daemon could within `TIMEOUT`, so its peer
/// would reject the whole session as a replay.
#[test]
fn restored_daemon_starts_a_new_incarnation_and_session() {
    let mut cluster = TestCluster::start(3, &["ring_size=1", "suspicion_timeout_ms=1000", "removal_timeout_ms=60000"]);
    let index = (0..3).find(|&index| cluster.query_status(index).unwrap().status.role == Role::Leaf).unwrap();
    let listener = cluster.start_listener((index + 1) % 3, &["g"]);
    let _snapshot = restore_snapshot(&mut cluster, index);
    cluster.wait_for_status(index, "the restored daemon to notice and rejoin", |report| {
        report.recent_events.iter().any(|recent| recent.event == Event::StateRollback)
            && report.status.state == State::Active
    });
    let lines = String::from_iter((0..40).map(|number| format!("after {number}\n")));
    cluster.run_command(index, &["send", "g"], lines.as_bytes());
    listener.wait_for_lines(41);
    let output = listener.read_stdout();
    assert!(output.lines().skip(1).map(|line| line.rsplit('\t').next().unwrap()).eq(lines.lines()), "{output}");
}
