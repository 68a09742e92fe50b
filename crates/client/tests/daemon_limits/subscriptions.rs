//! The capability `subscriptions`, as a client that follows the protocol page sees it.

use std::ops::Range;

use ordercast::wire::cursor::Cursor;
use ordercast::wire::handshake::capability;
use ordercast::wire::subscription::{Prefix, Start, Target};

use crate::raw_client::get_counter;
use crate::session::*;
use crate::support::*;

fn list_failures(daemon: &TestDaemon) -> serde_json::Value {
    let reply = ordercast::query_daemon(&daemon.socket_path, br#""metrics""#, TIMEOUT).unwrap();
    serde_json::from_slice::<serde_json::Value>(&reply).unwrap()["metrics"]["clients"]["resumption_failure_counts"]
        .take()
}

#[test]
fn subscriber_gets_each_message_of_its_targets_once_between_its_subscription_events() {
    let daemon = TestDaemon::start("");
    let mut session = Session::connect(&daemon);
    session.send_message("truck/1", "before");
    let targets = [Target::Prefix(build_prefix("truck/")), Target::Group("truck/1"), Target::Prefix(build_prefix("t"))];
    session.subscribe_targets(Start::Now, &targets);
    session.subscribe_targets(Start::Now, &targets);
    ["truck/1", "truck/2", "depot/1", "t"].into_iter().for_each(|group| session.send_message(group, group));
    ["t", "t", "truck/"].into_iter().for_each(|prefix| session.unsubscribe_prefix(build_prefix(prefix)));
    ["truck/2", "truck/1"].into_iter().for_each(|group| session.send_message(group, group));
    let expected_events = [
        "subscribed truck/",
        "subscribed t",
        "join truck/1",
        "message truck/1",
        "message truck/2",
        "message t",
        "unsubscribed t",
        "unsubscribed truck/",
        "message truck/1",
    ];
    assert_eq!(session.read_events(expected_events.len()), expected_events);
    assert_eq!(session.flush_requests(), [""; 0]);
}

#[test]
fn subscription_with_several_records_is_one_request() {
    let daemon = TestDaemon::start("");
    let (mut session, groups) = (Session::connect(&daemon), Vec::from_iter((0..2500).map(|index| format!("g{index}"))));
    session.subscribe_targets(Start::Now, &Vec::from_iter(groups.iter().map(|group| Target::Group(group))));
    assert_eq!(session.read_events(groups.len()), Vec::from_iter(groups.iter().map(|group| format!("join {group}"))));
    session.flush_requests();
    let (predecessor, mut successor) = (session.identity, Session::connect(&daemon));
    drop(session);
    successor.query_outcome(predecessor);
    assert_eq!(successor.read_events(1), ["outcome 1 0"]);
}

#[test]
fn each_target_is_refused_by_itself() {
    let daemon =
        TestDaemon::start("limits.max_membership_count = 1\naccess = [{ join = ['open/', '@'], send = [''] }]");
    let mut session = Session::connect(&daemon);
    let groups = ["open/1", "secret", "@a", "open/2"].map(Target::Group);
    let prefixes = ["", "open", "open/", "open/a"].map(|prefix| Target::Prefix(build_prefix(prefix)));
    session.subscribe_targets(Start::Now, &[groups, prefixes].concat());
    ["secret", "opening", "open/3"].into_iter().for_each(|group| session.send_message(group, group));
    let expected_events = [
        "invalid_group_name @a",
        "membership_limit open/2",
        "access_denied secret",
        "access_denied *",
        "access_denied open*",
        "subscribed open/",
        "subscribed open/a",
        "join open/1",
        "message open/3",
    ];
    assert_eq!(session.read_events(expected_events.len()), expected_events);
}

#[test]
fn prefixes_beyond_the_limits_are_refused() {
    let daemon = TestDaemon::start("");
    let mut session = Session::connect(&daemon);
    let shards = (1..=33).map(|shard_count| Target::Prefix(Prefix { shard_count, ..build_prefix("a") }));
    session.subscribe_targets(Start::Now, &Vec::from_iter(shards));
    assert_eq!(session.read_events(33), [&["membership_limit a*"][..], &["subscribed a"; 32]].concat());
    let shards = (0..4096 - 31).map(|shard_index| Prefix { prefix: "b", shard_index, shard_count: 5000 });
    session.subscribe_targets(Start::Now, &Vec::from_iter(shards.map(Target::Prefix)));
    let mut events = session.read_events(4096 - 31);
    events.retain(|event| event != "subscribed b");
    assert_eq!(events, ["membership_limit b*"]);
    let shards = (0..4097).map(|shard_index| Target::Prefix(Prefix { prefix: "c", shard_index, shard_count: 5000 }));
    let mut session = Session::connect(&daemon);
    session.subscribe_targets(Start::Oldest, &Vec::from_iter(shards));
    assert_eq!(session.read_events(2), ["membership_limit c*", "subscribed c"]);
}

#[test]
fn unusable_cursor_is_reported_and_counted_and_the_live_events_follow() {
    let daemon = TestDaemon::start("limits.history_ms = 0");
    let (cursor @ Cursor { generation, position }, _sender) = fill_history(&daemon, 1, 1);
    for (cursor, reason) in [
        (Cursor { generation: !generation, position }, "other_generation"),
        (Cursor { generation, position: u64::MAX }, "future_position"),
        (cursor, "expired"),
    ] {
        let mut session = Session::connect(&daemon);
        session.subscribe_targets(Start::After(cursor), &[Target::Group(reason), Target::Prefix(build_prefix("g"))]);
        session.send_message("g", "live");
        let (gap, view) = (format!("history_unavailable {reason}"), format!("join {reason}"));
        assert_eq!(session.read_events(4), [&gap, "subscribed g", &view, "message live"]);
    }
    assert_eq!(list_failures(&daemon), serde_json::json!({"expired": 1, "future_position": 1, "other_generation": 1}));
}

#[test]
fn frame_without_its_capability_and_late_replay_are_violations() {
    let daemon = TestDaemon::start("");
    let connect = |capabilities| Session::read_welcome(write_hello(&daemon, capabilities, 0), capabilities);
    let mut sessions = [capability::GRANT, CAPABILITIES & !capability::RESENDING, CAPABILITIES].map(connect);
    sessions[0].subscribe_targets(Start::Now, &[]);
    sessions[1].query_outcome(sessions[2].identity);
    sessions[2].join_group("g");
    assert_eq!(sessions[2].read_events(1), ["join g"]);
    sessions[2].subscribe_targets(Start::Oldest, &[]);
    sessions.iter_mut().for_each(|session| assert_eq!(session.read_events(1), ["Notice(ProtocolViolation)"]));
}

/// Returns a daemon's cursor before `message_count` messages of `payload_bytes` to `g`, and their sender.
fn fill_history(daemon: &TestDaemon, message_count: usize, payload_bytes: usize) -> (Cursor, Session) {
    let mut sender = Session::connect(daemon);
    sender.subscribe_targets(Start::Now, &[Target::Group("other")]);
    assert_eq!(sender.read_events(1), ["join other"]);
    let cursor = Cursor { generation: sender.identity.generation, position: sender.position };
    send_numbers(&mut sender, 0..message_count, payload_bytes);
    (cursor, sender)
}

fn send_numbers(sender: &mut Session, numbers: Range<usize>, payload_bytes: usize) {
    numbers.for_each(|number| sender.send_message("g", &format!("{number:<payload_bytes$}")));
    sender.flush_requests();
}

#[test]
fn replay_has_the_described_frames_and_precedes_the_later_requests() {
    let daemon = TestDaemon::start("");
    let (cursor, _sender) = fill_history(&daemon, 2, 1);
    for start in [Start::After(cursor), Start::Oldest] {
        let mut reader = Session::connect(&daemon);
        reader.subscribe_targets(start, &[Target::Group("g"), Target::Prefix(build_prefix("p"))]);
        reader.join_group("later");
        let events = std::iter::repeat_with(|| reader.read_frame()).flatten();
        let mut events = Vec::from_iter(events.take_while(|event| event != "join later"));
        assert_eq!(events[..2], ["subscribed p", "progress replaying"]);
        events.retain(|event| event != "progress replaying");
        assert_eq!(events[1..], ["replayed 0", "replayed 1", "progress live", "join g"]);
    }
    assert_eq!(list_failures(&daemon), serde_json::json!({}));
}

#[test]
fn replay_far_above_the_receive_limit_waits_for_its_reader_and_meets_the_live_events() {
    let daemon = TestDaemon::start("");
    let (cursor, mut sender) = fill_history(&daemon, 1000, 4000);
    let mut reader = Session::read_welcome(write_hello(&daemon, CAPABILITIES, 256 << 10), CAPABILITIES);
    reader.subscribe_targets(Start::After(cursor), &[Target::Prefix(build_prefix("g"))]);
    let mut events = reader.read_events(2);
    // The reader gains 90 messages in each step, and reads none while the sender waits.
    for first_number in (1000..1100).step_by(10) {
        send_numbers(&mut sender, first_number..first_number + 10, 4000);
        assert!(daemon.list_clients().iter().all(|client| client["queued_bytes"].as_u64() < Some(256 << 10)));
        events.extend(reader.read_events(100));
    }
    events.extend(reader.read_events(99));
    reader.flush_requests();
    send_numbers(&mut sender, 1100..1101, 1);
    events.extend(reader.read_events(1));
    assert_eq!([&events[0], &events[1], &events[1101]], ["subscribed g", "replayed 0", "message 1100"]);
    assert!(events[1..].iter().map(|event| event.split_once(' ').unwrap().1.parse::<usize>().unwrap()).eq(0..1101));
}

/// Returns a reader that has stalled after the first of 1,000 replayed messages, with 24 MB of live ones behind those.
fn stall_replay(extra_config: &str) -> (TestDaemon, Session) {
    let daemon = TestDaemon::start(&format!("limits.receive_budget_bytes = {}\n{extra_config}", 16 << 20));
    let (cursor, mut sender) = fill_history(&daemon, 1000, 4000);
    let mut reader = Session::read_welcome(write_hello(&daemon, CAPABILITIES, 256 << 10), CAPABILITIES);
    reader.subscribe_targets(Start::After(cursor), &[Target::Group("g")]);
    assert_eq!(reader.read_events(1), ["replayed 0"]);
    reader.send_message("other", "joined");
    assert_eq!(sender.read_events(1), ["message joined"]);
    (1000..7000).step_by(100).for_each(|number| send_numbers(&mut sender, number..number + 100, 4000));
    assert_eq!(get_counter(&daemon, "clients", "slow_reader_count"), 0);
    (daemon, reader)
}

fn list_expected_events(replayed_count: usize) -> Vec<String> {
    let replayed = (1..replayed_count).map(|number| format!("replayed {number}"));
    let gap = (replayed_count < 1000).then(|| "history_unavailable expired".to_owned());
    let live = (1000..7000).map(|number| format!("message {number}"));
    replayed.chain(gap).chain(["join g".to_owned()]).chain(live).collect()
}

#[test]
fn reader_that_stalls_in_its_replay_gets_live_events_beyond_the_receive_budget() {
    let (daemon, mut reader) = stall_replay("");
    let expected_events = list_expected_events(1000);
    assert!(reader.read_events(expected_events.len()) == expected_events);
    wait_until(|| get_counter(&daemon, "clients", "receive_memory_bytes") < 64 << 10);
}

#[test]
fn reader_that_stalls_beyond_the_pool_and_the_history_is_disconnected_without_a_gap() {
    let (daemon, mut reader) = stall_replay(&format!("limits.history_bytes = {}", 8 << 20));
    let events = std::iter::repeat_with(|| reader.read_events(1)).flatten();
    let events = Vec::from_iter(events.take_while(|event| event != "Notice(SlowReader)"));
    let expected_events = list_expected_events(1 + events.iter().filter(|event| event.starts_with("replayed")).count());
    assert!(events.len() < expected_events.len() && expected_events.starts_with(&events));
    assert!(events.last().is_some_and(|event| event.starts_with("message")), "the held frames are missing");
    wait_until(|| get_counter(&daemon, "clients", "receive_memory_bytes") < 64 << 10);
}
