//! `send` and `listen`.

mod signals;

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use nix::sys::signal::Signal;
use ordercast::limits::MAX_PAYLOAD_BYTES;
use ordercast::{ConnectOptions, Connection, Cursor, Event, Service};
use ordercast_daemon::admin::State;
use serde_json::{Value, json};

use crate::support::{Process, TIMEOUT, TestCluster, run_command, wait_for_value, wait_until};

/// Removes `position` and `cursor` from each event, after checking that they agree and increase within one generation.
fn remove_positions(mut events: Vec<Value>) -> Vec<Value> {
    let parse_cursor = |text: &Value| text.as_str().unwrap().parse::<Cursor>().unwrap();
    let generation = parse_cursor(&events[0]["cursor"]).generation;
    for event in &mut events {
        let cursor = parse_cursor(&event.as_object_mut().unwrap().remove("cursor").unwrap());
        assert_eq!(cursor, Cursor { generation, position: event["position"].as_u64().unwrap() });
    }
    let remove_position = |event: &mut Value| event.as_object_mut().unwrap().remove("position")?.as_u64();
    let positions: Vec<_> = events.iter_mut().map(remove_position).map(Option::unwrap).collect();
    assert!(positions.is_sorted_by(|left, right| left < right), "{positions:?}");
    events
}

fn list_payloads(events: &[Value]) -> Vec<&str> {
    events.iter().filter_map(|event| event["payload"].as_str()).collect()
}

#[test]
fn listen_prints_joins_messages_and_leaves_as_json() {
    let cluster = TestCluster::start(3, &[]);
    let listener = cluster.start_listener(1, &["--json", "--name", "c1", "depot/7"]);
    let other_listener = cluster.start_listener(2, &["--name", "c2", "depot/7"]);
    cluster.run_command(0, &["send", "--name", "c3", "depot/7", "audit"], b"text\n\n\xff\x00\n");
    cluster.run_command(0, &["send", "--name", "c4", "--safe", "depot/7"], b"no line break");
    drop(other_listener);

    let groups = ["depot/7", "audit"];
    let expected_events = [
        json!({"type": "membership", "group": "depot/7", "joined": ["c1@daemon-2"], "left": [], "cause": "join",
            "members": ["c1@daemon-2"]}),
        json!({"type": "membership", "group": "depot/7", "joined": ["c2@daemon-3"], "left": [], "cause": "join"}),
        json!({"type": "message", "is_replayed": false, "sender": "c3@daemon-1", "groups": groups, "service": "agreed", "payload": "text"}),
        json!({"type": "message", "is_replayed": false, "sender": "c3@daemon-1", "groups": groups, "service": "agreed", "payload": ""}),
        json!({"type": "message", "is_replayed": false, "sender": "c3@daemon-1", "groups": groups, "service": "agreed",
            "payload_base64": "/wA="}),
        json!({"type": "message", "is_replayed": false, "sender": "c4@daemon-1", "groups": ["depot/7"], "service": "safe",
            "payload": "no line break"}),
        json!({"type": "membership", "group": "depot/7", "joined": [], "left": ["c2@daemon-3"], "cause": "disconnect"}),
    ];
    wait_until("the leave", || listener.read_stdout().contains("\"disconnect\""));
    // Busy cores can cause a suspension at any time.
    let mut events = listener.wait_for_json_lines(expected_events.len());
    events.retain(|event| event["cause"] != "suspended" && event["cause"] != "resumed");
    assert_eq!(remove_positions(events), expected_events);
}

#[test]
fn listen_escapes_names_and_payloads() {
    let cluster = TestCluster::start(1, &[]);
    let listener = cluster.start_listener(0, &["--name", "a\tb", "x\ny"]);
    let mut connection = ordercast::ConnectOptions::new().name("\x1b[2J").connect(cluster.get_socket_path(0)).unwrap();
    connection.send(Service::Agreed, &["x\ny", "z"], b"{\"a\":\t1}\n\xff").unwrap();

    let lines = listener.wait_for_lines(2);
    let fields: Vec<Vec<_>> = lines.iter().map(|line| line.split('\t').skip(1).collect()).collect();
    assert_eq!(fields[0], [r"x\ny", "join", r"a\tb@daemon-1 (members: a\tb@daemon-1)"]);
    assert_eq!(fields[1], [r"x\ny, z", "agreed", r"\u{1b}[2J@daemon-1", r#"{"a":\t1}\n\xff"#]);
}

#[test]
fn concurrent_senders_that_are_refused_reach_all_listeners_in_one_order() {
    const LINE_COUNT: usize = 20_000;
    let cluster = TestCluster::start(3, &["ring_size=1", "limits.send_buffer_bytes=16384"]);
    let listeners = [0, 2].map(|index| cluster.start_listener(index, &["--json", "g"]));
    let format_lines = |sender: usize| (0..LINE_COUNT).map(move |index| format!("{sender} {index}"));
    std::thread::scope(|scope| {
        for sender in [1, 2] {
            let input = format_lines(sender).collect::<Vec<_>>().join("\n");
            let mut command = cluster.build_command(sender, &["send", "g"]);
            scope.spawn(move || run_command(&mut command, input.as_bytes()).expect_success());
        }
    });
    cluster.run_command(0, &["send", "g"], b"end");

    let [first_events, second_events] = listeners.each_ref().map(|listener| {
        wait_until("the last message", || listener.read_stdout().contains("\"end\""));
        listener.wait_for_json_lines(2 * LINE_COUNT)
    });
    let payloads = list_payloads(&first_events);
    assert!(payloads == list_payloads(&second_events));
    for sender in [1, 2] {
        let prefix = format!("{sender} ");
        assert!(payloads.iter().copied().filter(|payload| payload.starts_with(&prefix)).eq(format_lines(sender)));
    }
    assert!((1..3).any(|index| cluster.query_metrics(index).clients.refused_count > 0));
}

#[test]
fn send_stops_at_a_line_over_the_limit_after_ordering_the_earlier_lines() {
    let cluster = TestCluster::start(2, &[]);
    let listener = cluster.start_listener(1, &["--json", "g"]);
    let longest_line = "x".repeat(MAX_PAYLOAD_BYTES);
    let input = format!("first\r\n{longest_line}\n{longest_line}y\nlater\n");
    run_command(&mut cluster.build_command(0, &["send", "g"]), input.as_bytes()).expect_failure(&[
        "line 3",
        "1048576",
        "2 messages sent",
    ]);
    cluster.run_command(0, &["send", "g"], b"end\n");

    wait_until("the last message", || listener.read_stdout().contains("\"end\""));
    assert!(list_payloads(&listener.wait_for_json_lines(4)) == ["first", &longest_line, "end"]);
}

#[test]
fn send_delivers_a_line_before_its_input_ends() {
    let cluster = TestCluster::start(1, &[]);
    let listener = cluster.start_listener(0, &["--json", "g"]);
    let mut sender = Process::start(cluster.build_command(0, &["send", "g"]).stdin(Stdio::piped()));
    let mut input = sender.child.stdin.take().unwrap();
    input.write_all(b"first\n").unwrap();
    assert_eq!(list_payloads(&listener.wait_for_json_lines(2)), ["first"]);
    drop(input);
    sender.wait_for_exit().expect_success();
}

#[test]
fn send_fails_if_its_messages_are_never_ordered() {
    let mut cluster = TestCluster::start(3, &["removal_timeout_ms=3000"]);
    let listener = cluster.start_listener(0, &["--json", "g"]);
    let mut sender = Process::start(cluster.build_command(0, &["send", "g"]).stdin(Stdio::piped()));
    let mut input = sender.child.stdin.take().unwrap();
    input.write_all(b"first\n").unwrap();
    wait_until("the first message", || listener.read_stdout().contains("first"));
    cluster.pause_daemons(&[1, 2]).unwrap();
    input.write_all(b"second\n").unwrap();
    drop(input);
    sender.wait_for_exit().expect_failure(&["no_quorum"]);
}

#[test]
fn listen_prints_the_notice_and_fails_when_its_daemon_ends() {
    for (signal, expected_reason) in [(Signal::SIGTERM, "daemon_stopped"), (Signal::SIGKILL, "daemon_lost")] {
        let mut cluster = TestCluster::start(1, &[]);
        let mut listener = cluster.start_listener(0, &["--json", "g"]);
        cluster.send_signal(0, signal).unwrap();
        listener.wait_for_exit().expect_failure(&["the daemon"]);
        let events = listener.wait_for_json_lines(2);
        assert_eq!(events.last().unwrap(), &json!({"type": "disconnect", "reason": expected_reason}));
    }
}

#[test]
fn slow_listener_prints_a_gap_free_prefix_and_the_notice() {
    const LINE_COUNT: usize = 5000;
    let cluster = TestCluster::start(1, &[]);
    let mut listener = cluster.start_listener(0, &["--json", "--receive-limit", "262144", "g"]);
    listener.send_signal(Signal::SIGSTOP);
    let lines: Vec<_> = (0..LINE_COUNT).map(|index| format!("{index:01000}")).collect();
    cluster.run_command(0, &["send", "g"], lines.join("\n").as_bytes());
    wait_until("the eviction", || cluster.run_command(0, &["clients", "--json"], b"").find("262144").is_none());
    listener.send_signal(Signal::SIGCONT);

    listener.wait_for_exit().expect_failure(&["slow_reader"]);
    let events = listener.wait_for_json_lines(2);
    assert_eq!(events.last().unwrap(), &json!({"type": "disconnect", "reason": "slow_reader"}));
    let payloads = list_payloads(&events);
    assert!((1..LINE_COUNT).contains(&payloads.len()));
    assert!(payloads == lines[..payloads.len()]);
}

#[test]
fn listen_exits_quietly_when_its_output_is_closed() {
    let cluster = TestCluster::start(1, &[]);
    for is_idle in [true, false] {
        let mut listener =
            Process::start_with_stdout(&mut cluster.build_command(0, &["listen", "g"]), |_| Stdio::piped());
        let mut output = BufReader::new(listener.child.stdout.take().unwrap());
        assert_ne!(output.read_line(&mut String::new()).unwrap(), 0);
        drop(output);
        if !is_idle {
            let mut connection = Connection::connect(cluster.get_socket_path(0)).unwrap();
            connection.send(Service::Agreed, &["g"], b"text").unwrap();
            connection.flush(Some(TIMEOUT)).unwrap();
        }
        let outcome = listener.wait_for_exit();
        assert_eq!(outcome.stderr, "");
        outcome.expect_success();
    }
}

#[test]
fn arguments_past_a_limit_are_refused_with_the_limit() {
    let cluster = TestCluster::start(1, &["limits.max_membership_count=1"]);
    let run = |arguments: &[&str]| run_command(&mut cluster.build_command(0, arguments), b"text\n");
    let long_name = "x".repeat(256);
    run(&["send", &long_name]).expect_failure(&["no line was sent", "256", "255"]);
    run(&[&["send"], &["g"; 65][..]].concat()).expect_failure(&["65", "64"]);
    run(&["send", "--name", &long_name[..65], "g"]).expect_failure(&["64"]);
    run(&["listen", &long_name]).expect_failure(&["256", "255"]);
    run(&["listen", "@direct"]).expect_failure(&["cannot join", "@direct"]);
    run(&["listen", "first", "second"]).expect_failure(&["cannot join", "second"]);
}

/// The departure takes about 60 steps, and the member's last group is in the last one.
#[test]
fn new_connection_follows_the_last_departure_of_its_name() {
    const GROUP_COUNT: usize = 30_000;
    let mut cluster = TestCluster::start(3, &[]);
    let last_group = format!("truck/{GROUP_COUNT:05}");
    let mut observer = Connection::connect(cluster.get_socket_path(0)).unwrap();
    observer.join(&last_group).unwrap();
    observer.flush(Some(TIMEOUT)).unwrap();
    let (options, socket_path) = (ConnectOptions::new().name("depot"), cluster.get_socket_path(2));
    let mut member = options.connect(&socket_path).unwrap();
    for is_crash in [false, true] {
        for number in 1..=GROUP_COUNT {
            member.wait_until_sendable(Some(TIMEOUT)).unwrap();
            member.join(&format!("truck/{number:05}")).unwrap();
        }
        member.flush(Some(TIMEOUT)).unwrap();
        if is_crash {
            cluster.send_signal(2, Signal::SIGKILL).unwrap();
            cluster.wait_for_exit(2, TIMEOUT).unwrap();
            cluster.restart_daemon(2).unwrap();
            cluster.wait_for_status(2, "a serving daemon", |report| {
                report.status.state == State::Active && report.faults.is_empty()
            });
            let table_bytes = cluster.query_metrics(0).protocol.group_table_bytes;
            assert!(table_bytes < 5_000_000, "the daemon reports no fault at group_table_bytes = {table_bytes}");
        }
        drop(member);
        member = wait_for_value("a connection", || options.connect(&socket_path).ok());
        member.send_blocking(Service::Agreed, &[&last_group], b"online", Some(TIMEOUT)).unwrap();
        while !matches!(observer.receive(Some(TIMEOUT)).unwrap(), Event::Message(_)) {}
        let member_count = observer.get_members(&last_group).unwrap().len();
        assert_eq!(member_count, 1, "the message precedes the departure, is_crash = {is_crash}");
    }
}
