//! A standard error that is full or stalled changes no outcome, and the log spells causes as the manual does.

use std::fs::File;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use crate::support::{TestCluster, assert_contains, build_command, wait_for_value, wait_until};

#[test]
fn failed_command_exits_although_nobody_reads_standard_error() {
    let (mut writer, _reader) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(&[0; 4096]).is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let mut command = build_command(&["daemon", "--config", "/nonexistent/ordercast.toml"]);
    let mut child = command.stderr(OwnedFd::from(writer)).spawn().unwrap();
    wait_for_value("the process to exit", || child.try_wait().unwrap());
    assert_eq!(child.wait().unwrap().code(), Some(1));
}

#[test]
fn send_succeeds_although_its_warning_cannot_be_written() {
    let cluster = TestCluster::start(1, &[]);
    let mut command = cluster.build_command(0, &["send", "--message", "text", "name@daemon"]);
    assert!(command.stderr(File::create("/dev/full").unwrap()).status().unwrap().success());
}

#[test]
fn log_spells_causes_as_status_does() {
    let mut cluster = TestCluster::start(3, &[]);
    cluster.stop_daemon(2);
    wait_until("the removal", || cluster.read_log(0).contains("daemon removed"));
    assert_contains(&cluster.read_log(0), &["reason=graceful_stop", "role=ring_member"]);
}
