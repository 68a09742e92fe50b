//! Daemons whose wall clock steps, or whose host is suspended.

use std::fs;
use std::path::PathBuf;
use std::time::SystemTime;

use nix::sys::signal::Signal;
use nix::sys::wait::{WaitPidFlag, waitpid};
use nix::unistd::Pid;
use ordercast::{Connection, Service};
use ordercast_daemon::admin::{Event, Role, State, StatusReport};

use crate::support::{Process, TIMEOUT, TestCluster, build_command, wait_until};

const HOUR_SECONDS: i64 = 3600;

/// Starts daemons whose clocks the test can shift.
struct ShiftedClocks {
    directory: PathBuf,
}

impl ShiftedClocks {
    fn new(cluster: &TestCluster) -> Self {
        let directory = cluster.directory.path().to_owned();
        cluster.compile_library("clock_offset", include_str!("clock_offset.c"));
        let clocks = Self { directory };
        clocks.set_offset_hours(0, 0);
        clocks
    }

    fn set_offset_hours(&self, wall_clock_hours: i64, boot_time_hours: i64) {
        let offsets = [wall_clock_hours, boot_time_hours].map(|hours| (hours * HOUR_SECONDS).to_ne_bytes());
        fs::write(self.directory.join("new_offsets"), offsets.concat()).unwrap();
        fs::rename(self.directory.join("new_offsets"), self.directory.join("offsets")).unwrap();
    }

    fn start_daemon(&self, cluster: &TestCluster, index: usize) -> Process {
        let mut command = build_command(&["daemon", "--config"]);
        command.arg(cluster.get_config_path(index));
        command.env("LD_PRELOAD", self.directory.join("clock_offset.so"));
        Process::start(command.env("CLOCK_OFFSET_FILE", self.directory.join("offsets")))
    }
}

fn has_event(report: &StatusReport, condition: impl Fn(&Event) -> bool) -> bool {
    report.recent_events.iter().any(|recent| condition(&recent.event))
}

/// Returns by how many hours the time of the daemon's last log line is ahead of the real time.
fn read_log_offset_hours(daemon: &Process) -> i64 {
    let log = daemon.read_stderr();
    let time_text = log.rsplit_once("time=").unwrap().1.split(' ').next().unwrap();
    let get_seconds = |time: SystemTime| time.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_secs_f64();
    let offset_seconds = get_seconds(humantime::parse_rfc3339(time_text).unwrap()) - get_seconds(SystemTime::now());
    (offset_seconds / HOUR_SECONDS as f64).round() as i64
}

/// Two of three daemons step their wall clock. No timeout may fire early after the step forward, or late after the
/// step backward, and a daemon that restarts in its own past is admitted as a new incarnation.
#[test]
fn wall_clock_step_moves_no_timeout() {
    // The long suspicion_timeout rules out a suspension because of busy cores.
    let mut cluster = TestCluster::start(3, &["suspicion_timeout_ms=3000", "removal_timeout_ms=30000"]);
    let clocks = ShiftedClocks::new(&cluster);
    let start_daemon = |cluster: &TestCluster, index: usize| {
        let daemon = clocks.start_daemon(cluster, index);
        cluster.run_command(index, &["wait"], b"");
        daemon
    };
    let step_clock = |daemon: &Process, hours: i64| {
        clocks.set_offset_hours(hours, 0);
        // A reload writes a log line, whose time shows that the step has reached the process.
        daemon.send_signal(Signal::SIGHUP);
        wait_until("a log line with the new time", || read_log_offset_hours(daemon) == hours);
    };

    let mut daemons = [0, 1].map(|index| {
        cluster.stop_daemon(index);
        start_daemon(&cluster, index)
    });
    cluster.run_command(0, &["wait", "--daemons", "3"], b"");
    let load = cluster.start_load();
    let read_stability = |cluster: &TestCluster| {
        let status = cluster.query_status(0).unwrap().status;
        (status.generation, status.ring_epoch, cluster.query_metrics(0).protocol.suspension_count)
    };
    let stability = read_stability(&cluster);
    for hours in [1, -1] {
        step_clock(&daemons[0], hours);
        load.wait_for_progress();
        assert_eq!(read_stability(&cluster), stability, "a timeout fired after the step to {hours} hours");
    }

    cluster.pause_daemons(&[2]).unwrap();
    cluster.wait_for_status(0, "the suspension of the paused daemon", |report| {
        has_event(report, |event| matches!(event, Event::Suspension { daemon, .. } if daemon == "daemon-3"))
    });
    cluster.send_signal(2, Signal::SIGCONT).unwrap();
    cluster.run_command(0, &["wait"], b"");

    daemons[0].send_signal(Signal::SIGTERM);
    daemons[0].wait_for_exit().expect_success();
    daemons[0] = start_daemon(&cluster, 0);
    load.wait_for_progress();
    assert!(read_stability(&cluster).1 > stability.1);
    assert_eq!(load.stop_and_check(), 4);
}

/// A suspend advances `CLOCK_BOOTTIME` and the wall clock, but not `CLOCK_MONOTONIC`. The leaves of a suspended ring may
/// have joined another generation meanwhile, so it must order nothing until they have answered again.
#[test]
fn ring_of_a_suspended_host_orders_nothing_until_its_leaves_answer() {
    expire_lease_of_ring(1);
}

/// A hypervisor can omit a pause from `CLOCK_BOOTTIME`, and correct only the wall clock.
#[test]
fn ring_whose_wall_clock_alone_shows_a_pause_orders_nothing_until_its_leaves_answer() {
    expire_lease_of_ring(0);
}

/// Advances the wall clock by an hour, and `CLOCK_BOOTTIME` by `boot_time_hours`.
fn expire_lease_of_ring(boot_time_hours: i64) {
    // The ring takes this long to suspend its silent leaves, and would order the message until then.
    let mut cluster = TestCluster::start(3, &["ring_size=1", "suspicion_timeout_ms=1000", "removal_timeout_ms=60000"]);
    for index in 0..3 {
        cluster.send_signal(index, Signal::SIGKILL).unwrap();
        cluster.wait_for_exit(index, TIMEOUT).unwrap();
    }
    let clocks = ShiftedClocks::new(&cluster);
    let daemons = [0, 1, 2].map(|index| clocks.start_daemon(&cluster, index));
    cluster.run_command(0, &["wait", "--daemons", "3"], b"");
    let (member_indices, leaf_indices): (Vec<_>, Vec<_>) =
        (0..3).partition(|&index| cluster.query_status(index).unwrap().status.role == Role::RingMember);
    let mut connection = Connection::connect(cluster.get_socket_path(member_indices[0])).unwrap();
    connection.send(Service::Agreed, &["g"], b"before").unwrap();
    connection.flush(Some(TIMEOUT)).unwrap();

    for &index in &leaf_indices {
        daemons[index].send_signal(Signal::SIGSTOP);
        waitpid(Pid::from_raw(daemons[index].child.id() as i32), Some(WaitPidFlag::WUNTRACED)).unwrap();
    }
    clocks.set_offset_hours(1, boot_time_hours);
    connection.send(Service::Agreed, &["g"], b"after").unwrap();
    cluster
        .wait_for_status(member_indices[0], "the loss of the quorum", |report| report.status.state == State::NoQuorum);
    assert!(!connection.is_flushed().unwrap(), "the ring ordered a message on an expired lease");

    leaf_indices.iter().for_each(|&index| daemons[index].send_signal(Signal::SIGCONT));
    connection.flush(Some(TIMEOUT)).unwrap();
}
