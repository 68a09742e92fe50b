//! Terminating signals during a write of `listen`. Bug 3105.

use std::io::{BufRead, BufReader, Read};
use std::os::unix::process::ExitStatusExt;
use std::process::{ChildStdout, Command, Stdio};

use nix::sys::signal::Signal;
use serde_json::Value;

use crate::support::{EXECUTABLE, Process, TestCluster};

/// It exceeds a pipe's capacity.
const PAYLOAD_BYTES: usize = 1 << 20;

/// Starts a listener through `env` with `env_option`, and returns once it has written a part of a message's line.
fn start_blocked_listener(cluster: &TestCluster, env_option: &str) -> (Process, BufReader<ChildStdout>) {
    let mut command = Command::new("env");
    command.args([env_option, EXECUTABLE, "listen", "--json", "g", "--socket"]).arg(cluster.get_socket_path(0));
    let mut listener = Process::start_with_stdout(&mut command, |_| Stdio::piped());
    let mut output = BufReader::new(listener.child.stdout.take().unwrap());
    output.read_line(&mut String::new()).unwrap();
    cluster.run_command(0, &["send", "g"], &[b'x'; PAYLOAD_BYTES]);
    assert!(!output.fill_buf().unwrap().is_empty());
    (listener, output)
}

#[test]
fn signal_ends_listen_after_the_current_line() {
    let cluster = TestCluster::start(1, &[]);
    for signal in [Signal::SIGTERM, Signal::SIGINT, Signal::SIGHUP] {
        let (mut listener, mut output) = start_blocked_listener(&cluster, "--default-signal");
        listener.send_signal(signal);
        let mut text = String::new();
        output.read_to_string(&mut text).unwrap();
        assert!(text.ends_with('\n'), "{signal} has truncated the line after {} bytes", text.len());
        let event: Value = serde_json::from_str(text.lines().next().unwrap()).unwrap();
        assert_eq!(event["payload"].as_str().unwrap().len(), PAYLOAD_BYTES);
        assert_eq!(listener.wait_for_exit().status.signal(), Some(signal as i32));
    }
}

#[test]
fn signal_ends_listen_with_a_stalled_output_also_after_an_ignored_signal() {
    let cluster = TestCluster::start(1, &[]);
    let (mut listener, _output) = start_blocked_listener(&cluster, "--ignore-signal=HUP");
    listener.send_signal(Signal::SIGHUP);
    listener.send_signal(Signal::SIGTERM);
    assert_eq!(listener.wait_for_exit().status.signal(), Some(Signal::SIGTERM as i32));
}
