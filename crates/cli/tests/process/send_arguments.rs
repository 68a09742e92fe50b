//! The arguments of `ordercast send`: a text, a timeout, and destinations that are easy to mistake.

use std::io::Write;
use std::process::Stdio;

use crate::support::{Process, TestCluster, assert_contains, run_command};

#[test]
fn text_argument_is_sent_only_with_message_option() {
    let cluster = TestCluster::start(1, &[]);
    let listener = cluster.start_listener(0, &["--json", "a b"]);
    let run_send = |arguments: &[&str], input: &[u8]| {
        run_command(&mut cluster.build_command(0, &[&["send"], arguments].concat()), input)
    };
    run_send(&["depot/7", "load 42 assigned"], b"").expect_failure(&["load 42 assigned", "--message"]);
    let terminal = std::fs::File::open("/dev/ptmx").unwrap();
    let mut sender = Process::start(cluster.build_command(0, &["send", "depot/7", "load 42"]).stdin(terminal));
    sender.wait_for_exit().expect_failure(&["--message"]);

    run_send(&["g", "a b"], b"from a pipe\n").expect_success();
    let outcome = run_send(&["g", "--group", "a b", "-m", "-two\nlines"], b"not read\n");
    assert!(outcome.status.success() && outcome.stderr.is_empty(), "{}", outcome.stderr);
    let events = listener.wait_for_json_lines(3);
    assert_eq!([&events[1]["payload"], &events[2]["payload"]], ["from a pipe", "-two\nlines"]);
}

#[test]
fn member_is_reached_by_its_printed_address_and_its_name_is_reported() {
    let cluster = TestCluster::start(1, &[]);
    let listener = cluster.start_listener(0, &["--json", "--addresses", "--name", "truck-7", "g"]);
    let outcome = run_command(&mut cluster.build_command(0, &["send", "truck-7@daemon-1"]), b"by name");
    assert_contains(&outcome.stderr, &["truck-7@daemon-1", "--addresses"]);
    let join_view = listener.wait_for_json_lines(1).remove(0);
    cluster.run_command(0, &["send", join_view["members"][0].as_str().unwrap()], b"by address");
    assert_eq!(listener.wait_for_json_lines(2)[1]["payload"], "by address");
}

#[test]
fn timeout_ends_the_wait_for_ordering_and_for_a_paused_daemon() {
    let mut cluster = TestCluster::start(2, &["removal_timeout_ms=600000"]);
    let listener = cluster.start_listener(0, &["g"]);
    let mut sender = Process::start(cluster.build_command(0, &["send", "--timeout", "2s", "g"]).stdin(Stdio::piped()));
    let mut input = sender.child.stdin.take().unwrap();
    input.write_all(b"first\n").unwrap();
    listener.wait_for_lines(2);
    cluster.pause_daemons(&[1]).unwrap();
    input.write_all(b"second\n").unwrap();
    drop(input);
    sender.wait_for_exit().expect_failure(&["first 2 lines can still be ordered", "timeout"]);
    run_command(&mut cluster.build_command(1, &["send", "--timeout", "10ms", "g"]), b"").expect_failure(&["timeout"]);
}
