//! The capability `subscriptions`, as a client that follows the protocol page sees it.

use ordercast::wire::cursor::Cursor;
use ordercast::wire::handshake::capability;
use ordercast::wire::subscription::{Prefix, Start, Target};

use crate::session::*;
use crate::support::*;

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
}

#[test]
fn foreign_cursor_is_reported_and_the_live_events_follow() {
    let daemon = TestDaemon::start("");
    let mut session = Session::connect(&daemon);
    let cursor = Cursor { generation: !session.identity.generation, position: 1 };
    session.subscribe_targets(Start::After(cursor), &[Target::Group("g"), Target::Prefix(build_prefix("p"))]);
    session.send_message("g", "live");
    assert_eq!(
        session.read_events(4),
        ["history_unavailable other_generation", "subscribed p", "join g", "message live"]
    );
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
