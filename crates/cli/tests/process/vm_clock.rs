//! A restore that the hypervisor reports. A regular file is the mock of its VMClock device.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

use nix::sys::signal::Signal;
use ordercast_daemon::admin::{Role, State};
use ordercast_wire::handshake::WELCOME_FRAME;

use crate::support::{Process, TIMEOUT, TestCluster, build_command, select_daemons, wait_for_value, wait_until};

/// A leaf of a ring of one, which runs with the mock. The other leaf has crashed, so the quorum needs it.
struct Setup {
    cluster: TestCluster,
    index: usize,
    device_path: PathBuf,
}

impl Setup {
    fn new() -> Self {
        let mut cluster = TestCluster::start(3, &["ring_size=1", "commit_copies=1", "removal_timeout_ms=600000"]);
        let leaves = select_daemons(&cluster, Role::Leaf, 2, &[]);
        for &index in &leaves {
            cluster.send_signal(index, Signal::SIGKILL).unwrap();
            cluster.wait_for_exit(index, TIMEOUT).unwrap();
        }
        let (device_path, mut page) = (cluster.directory.path().join("vmclock"), [0; 4096]);
        page[..4].copy_from_slice(b"VCLK");
        page[25] = 1;
        fs::write(&device_path, page).unwrap();
        Self { cluster, index: leaves[0], device_path }
    }

    fn start_daemon(&self) -> Process {
        let mut command = build_command(&["daemon", "--config"]);
        command.arg(self.cluster.get_config_path(self.index)).env("ORDERCAST_VMCLOCK_PATH", &self.device_path);
        Process::start(&mut command)
    }

    /// The generation file of the previous process names no counter, so the other leaf is needed once as a witness.
    fn start_active_daemon(&mut self) -> Process {
        let other_index = (0..3).find(|&index| index != self.index && self.cluster.query_status(index).is_err());
        let (other_index, daemon) = (other_index.unwrap(), self.start_daemon());
        self.cluster.restart_daemon(other_index).unwrap();
        self.cluster.run_command(self.index, &["wait", "--daemons", "3"], b"");
        self.cluster.run_command(self.index, &["send", "unused"], b"message\n");
        self.cluster.send_signal(other_index, Signal::SIGKILL).unwrap();
        daemon
    }

    fn change_counter(&self) {
        File::options().write(true).open(&self.device_path).unwrap().write_all_at(&[1], 104).unwrap();
    }
}

/// Bug 112: its connection would get an id that was used after the snapshot.
#[test]
fn restored_daemon_exits_before_it_admits_a_waiting_client() {
    let mut setup = Setup::new();
    let mut daemon = setup.start_active_daemon();
    daemon.send_signal(Signal::SIGSTOP);
    let is_stopped = |task: fs::DirEntry| {
        fs::read_to_string(task.path().join("status")).is_ok_and(|text| text.contains("(stopped)"))
    };
    wait_until("the pause", || {
        fs::read_dir(format!("/proc/{}/task", daemon.child.id())).unwrap().flatten().all(is_stopped)
    });
    let mut stream = UnixStream::connect(setup.cluster.get_socket_path(setup.index)).unwrap();
    // HELLO for the socket transport, with the name `c1`.
    stream.write_all(b"\x0e\0\0\0\x01\x01\0\0\0\0\x01\0\0\0\0\x02c1").unwrap();
    setup.change_counter();
    daemon.send_signal(Signal::SIGCONT);
    let mut header = [0; 5];
    stream.read_exact(&mut header).unwrap();
    assert_ne!(header[4], WELCOME_FRAME);
    daemon.wait_for_exit().expect_failure(&["restored from a snapshot"]);
}

/// Bug 862: the daemon can have been in a later generation since the snapshot.
#[test]
fn generation_file_restores_the_quorum_only_without_a_restore() {
    for is_restored in [false, true] {
        let mut setup = Setup::new();
        let mut daemon = setup.start_active_daemon();
        let file_path = format!("{}.generation", setup.cluster.get_socket_path(setup.index).display());
        let read_position = || fs::read_to_string(&file_path).ok()?.split(' ').nth(1).map(str::to_owned);
        let position = wait_for_value("the generation file", read_position);
        daemon.child.kill().unwrap();
        daemon.child.wait().unwrap();
        if is_restored {
            setup.change_counter();
        }
        let _daemon = setup.start_daemon();
        let expected_state = if is_restored { State::NoQuorum } else { State::Active };
        setup.cluster.wait_for_status(setup.index, "the admission", |report| report.status.state == expected_state);
        assert_eq!(wait_for_value("the new generation file", read_position) != position, is_restored);
    }
}

#[test]
fn device_without_the_counter_prevents_the_start() {
    let setup = Setup::new();
    File::options().write(true).open(&setup.device_path).unwrap().write_all_at(&[0], 25).unwrap();
    setup.start_daemon().wait_for_exit().expect_failure(&["ORDERCAST_VMCLOCK_PATH", "vm_generation_counter"]);
}
