//! `listen` with cursors and prefixes, and `--reconnect`.

use std::io::Write;
use std::process::Stdio;

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::support::{Process, TIMEOUT, TestCluster, assert_contains, build_command, run_command, wait_for_value};

/// Returns the messages of `listener`, once it has printed `last_payload`.
fn wait_for_messages(listener: &Process, last_payload: &str) -> Vec<Value> {
    wait_for_value(&format!("the message {last_payload:?}"), || {
        let messages =
            Vec::from_iter(listener.wait_for_json_lines(1).into_iter().filter(|event| event["type"] == "message"));
        messages.iter().any(|message| message["payload"] == last_payload).then_some(messages)
    })
}

fn list_values(events: &[Value], key: &str) -> Value {
    events.iter().map(|event| event[key].clone()).collect()
}

fn kill_daemon(cluster: &mut TestCluster, index: usize) {
    cluster.send_signal(index, Signal::SIGKILL).unwrap();
    cluster.wait_for_exit(index, TIMEOUT).unwrap();
}

#[test]
fn listener_continues_after_a_cursor_on_another_daemon() {
    let cluster = TestCluster::start(3, &[]);
    let first = cluster.start_listener(0, &["--json", "depot/7"]);
    cluster.run_command(1, &["send", "depot/7"], b"1\n2\n3\n");
    let messages = wait_for_messages(&first, "3");
    let cursor = messages[0]["cursor"].as_str().unwrap();
    let second = cluster.start_listener(2, &["--json", "--after", cursor, "depot/7"]);
    assert_eq!(list_values(&second.wait_for_json_lines(3), "type"), json!(["message", "message", "membership"]));
    cluster.run_command(1, &["send", "depot/7"], b"4\n");
    let resumed = wait_for_messages(&second, "4");
    assert_eq!(list_values(&resumed, "is_replayed"), json!([true, true, false]));
    assert_eq!(list_values(&resumed, "cursor"), list_values(&wait_for_messages(&first, "4")[1..], "cursor"));
    let text = cluster.start_listener(0, &["--oldest", "depot/7"]).wait_for_lines(1);
    assert_contains(&text[0], &["\tdepot/7\tagreed, replayed\t", "\t1"]);
}

#[test]
fn shards_of_a_prefix_divide_its_groups() {
    let cluster = TestCluster::start(1, &[]);
    let listeners =
        ["0/2", "1/2"].map(|shard| cluster.start_listener(0, &["--json", "--prefix", "truck/", "--shard", shard]));
    let groups = Vec::from_iter((0..8).map(|index| format!("truck/{index}")));
    for group in groups.iter().map(String::as_str).chain(["depot/1"]) {
        cluster.run_command(0, &["send", group], group.as_bytes());
    }
    cluster.run_command(0, &Vec::from_iter(["send"].into_iter().chain(groups.iter().map(String::as_str))), b"end");
    for (shard_index, listener) in (0..).zip(&listeners) {
        let shard = ordercast::Prefix::new("truck/").with_shard(shard_index, 2);
        let expected = groups.iter().map(String::as_str).filter(|group| shard.matches_group(group)).chain(["end"]);
        assert_eq!(list_values(&wait_for_messages(listener, "end"), "payload"), Value::from_iter(expected));
        let first = &listener.wait_for_json_lines(1)[0];
        assert_eq!(
            json!([first["type"], first["prefix"], first["shard_index"]]),
            json!(["subscribed", "truck/", shard_index])
        );
    }
}

#[test]
fn future_and_foreign_cursors_are_reported() {
    let cluster = TestCluster::start(1, &[]);
    let view = &cluster.start_listener(0, &["--json", "g"]).wait_for_json_lines(1)[0];
    let future_cursor = format!("{}000000", view["cursor"].as_str().unwrap());
    for (cursor, reason, text) in [
        (future_cursor.as_str(), "future_position", "has not reached the cursor's position"),
        ("0000000000000001-1", "other_generation", "another cluster"),
    ] {
        for extra_arguments in [&[][..], &["--reconnect"]] {
            let arguments = [&["listen", "--json", "--after", cursor, "g"], extra_arguments].concat();
            let outcome = run_command(&mut cluster.build_command(0, &arguments), b"");
            outcome.expect_failure(&[text]);
            assert_eq!(outcome.stdout, format!("{{\"type\":\"history_unavailable\",\"reason\":\"{reason}\"}}\n"));
        }
    }
}

#[test]
fn malformed_cursor_and_shard_are_invalid_arguments() {
    for (arguments, text) in [
        (&["--after", "17", "g"][..], "is not a cursor"),
        (&["--prefix", "t", "--shard", "2/2"], "expected INDEX/COUNT"),
        (&["--prefix", "t", "--shard", "1"], "expected INDEX/COUNT"),
        (&["--shard", "0/2", "g"], "--prefix"),
    ] {
        let outcome =
            run_command(&mut build_command(&[&["listen", "--socket", "absent.sock"], arguments].concat()), b"");
        assert_eq!(outcome.status.code(), Some(2));
        assert_contains(&outcome.stderr, &[text]);
    }
}

#[test]
fn reconnecting_commands_pass_each_line_once_through_a_crash_and_a_restart() {
    const LINE_COUNT: usize = 3000;
    let mut cluster = TestCluster::start(3, &[]);
    let listener = cluster.start_listener(0, &["--json", "--reconnect", "g"]);
    let mut sender = Process::start(cluster.build_command(0, &["send", "--reconnect", "g"]).stdin(Stdio::piped()));
    let mut input = sender.child.stdin.take().unwrap();
    let lines = Vec::from_iter((0..LINE_COUNT).map(|index| index.to_string()));
    for (step, chunk) in lines.chunks(LINE_COUNT / 3).enumerate() {
        writeln!(input, "{}", chunk[0]).unwrap();
        wait_for_messages(&listener, &chunk[0]);
        writeln!(input, "{}", chunk[1..].join("\n")).unwrap();
        match step {
            0 => kill_daemon(&mut cluster, 0),
            1 => cluster.stop_daemon(0),
            _ => break,
        }
        cluster.restart_daemon(0).unwrap();
    }
    drop(input);
    sender.wait_for_exit().expect_success();
    cluster.run_command(1, &["send", "g"], b"end");
    let expected = lines.iter().map(String::as_str).chain(["end"]);
    assert_eq!(list_values(&wait_for_messages(&listener, "end"), "payload"), Value::from_iter(expected));
    let losses =
        Vec::from_iter(listener.wait_for_json_lines(1).into_iter().filter(|event| event["type"] == "reconnecting"));
    assert_eq!(list_values(&losses, "reason"), json!(["daemon_lost", "daemon_stopped"]));
}

#[test]
fn reconnecting_commands_report_a_new_generation() {
    let mut cluster = TestCluster::start(1, &[]);
    let mut listener = cluster.start_listener(0, &["--json", "--reconnect", "g"]);
    let mut sender = Process::start(cluster.build_command(0, &["send", "--reconnect", "g"]).stdin(Stdio::piped()));
    let mut input = sender.child.stdin.take().unwrap();
    writeln!(input, "1").unwrap();
    wait_for_messages(&listener, "1");
    cluster.pause_daemons(&[0]).unwrap();
    // This exceeds the buffers of the pipe and of the command, which has thus sent a line when the write returns.
    input.write_all([&"x".repeat(9999), "\n"].concat().repeat(100).as_bytes()).unwrap();
    drop(input);
    kill_daemon(&mut cluster, 0);
    cluster.restart_daemon(0).unwrap();
    sender.wait_for_exit().expect_failure(&["no record of the previous connection", "a prefix of the lines"]);
    listener.wait_for_exit().expect_failure(&["from before a restart"]);
}
