//! The capability `resending`, as a client that follows the protocol page sees it.

use ordercast::wire::handshake::capability;
use ordercast::wire::predecessor::Predecessor;
use ordercast::wire::subscription::Start;

use crate::session::*;
use crate::support::*;

#[test]
fn outcome_counts_ordered_and_refused_requests_and_can_be_queried_again() {
    let daemon = TestDaemon::start("access = [{ join = ['open'], send = ['open'] }]");
    let (mut session, mut successor) = (Session::connect(&daemon), Session::connect(&daemon));
    session.subscribe_targets(Start::Now, &[]);
    ["open", "secret", "open", "secret"].into_iter().for_each(|group| session.send_message(group, ""));
    ["secret", "open"].into_iter().for_each(|group| session.join_group(group));
    session.flush_requests();
    session.send_message("open", "");
    let predecessor = session.identity;
    drop(session);
    for _ in 0..2 {
        successor.query_outcome(predecessor);
        assert_eq!(successor.read_events(1), ["outcome 8 2"]);
    }
}

#[test]
fn query_ends_an_open_predecessor_only_if_that_has_the_capability() {
    let daemon = TestDaemon::start("");
    let (mut session, mut successor) = (Session::connect(&daemon), Session::connect(&daemon));
    let mut other = Session::read_welcome(write_hello(&daemon, capability::GRANT, 0), capability::GRANT);
    let foreign = Predecessor { generation: !session.identity.generation, ..session.identity };
    for predecessor in [other.identity, foreign, Predecessor { connection_id: 0, ..session.identity }] {
        successor.query_outcome(predecessor);
        assert_eq!(successor.read_events(1), ["outcome unknown"]);
    }
    for each in [&mut session, &mut other] {
        each.send_message("g", "");
        assert_eq!(each.flush_requests(), [""; 0]);
    }
    successor.query_outcome(session.identity);
    assert_eq!(successor.read_events(1), ["outcome 1 0"]);
    assert_eq!(session.read_events(1), ["Notice(ProtocolViolation)"]);
}

#[test]
fn query_on_another_daemon_waits_for_the_end_and_a_second_one_is_a_violation() {
    let daemons = create_pair_configs("").map(|config| TestDaemon::start(&config));
    let [mut session, mut successor, mut repeater] = [0, 1, 1].map(|index| Session::connect(&daemons[index]));
    successor.query_outcome(session.identity);
    successor.join_group("g");
    assert_eq!(successor.read_events(1), ["join g"]);
    (0..2).for_each(|_| repeater.query_outcome(session.identity));
    assert_eq!(repeater.read_events(1), ["Notice(ProtocolViolation)"]);
    session.send_message("g", "last");
    drop(session);
    assert_eq!(successor.read_events(2), ["message last", "outcome 1 0"]);
}

#[test]
fn welcome_waits_for_the_registration_and_a_closed_hello_leaves_no_client() {
    let (daemon, peer_directory) = TestDaemon::start_without_quorum("limits.max_client_count = 1");
    let get_rejection_count = || crate::raw_client::get_counter(&daemon, "clients", "rejected_connection_count");
    let closed_stream = write_hello(&daemon, CAPABILITIES, 0);
    let _rejected_stream = write_hello(&daemon, CAPABILITIES, 0);
    wait_until(|| get_rejection_count() == 1);
    assert!(daemon.list_clients().is_empty());
    drop(closed_stream);
    // Each query takes an iteration of the daemon, the first of which sees the close.
    daemon.list_clients();
    let stream = write_hello(&daemon, CAPABILITIES, 0);
    let _peer = TestDaemon::start_in_directory(peer_directory);
    let mut session = Session::read_welcome(stream, CAPABILITIES);
    session.join_group("g");
    assert_eq!(session.read_events(1), ["join g"]);
}
