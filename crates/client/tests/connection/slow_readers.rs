//! Receive limits: a gap-free prefix, then the notice, however late the client reads.

use ordercast::{ConnectOptions, Connection, Error, Event, NoticeReason, Transport, ViewCause};

use crate::support::*;

/// Sends and receives messages until a member is removed as a slow reader. Returns its id and the message count.
fn send_until_eviction(connection: &mut Connection, payload_bytes: usize) -> (u64, u64) {
    for index in 0..100_000 {
        send_payload(connection, "g", index, payload_bytes);
        loop {
            match connection.receive(Some(TIMEOUT)).unwrap() {
                Event::View(view) if view.cause == ViewCause::SlowReader => {
                    return (view.changed[0].connection_id, index + 1);
                }
                Event::Message(_) => break,
                _ => {}
            }
        }
    }
    panic!("no reader was evicted");
}

#[test]
fn slow_reader_gets_a_prefix_and_the_notice_after_the_daemon_is_gone() {
    // The larger payloads leave a partly written frame in a full socket.
    for payload_bytes in [1000, 30_000, 1 << 20] {
        for_each_transport(|options| {
            let daemon = TestDaemon::start("");
            let mut slow_reader = daemon.connect_member(&options.clone().receive_limit_bytes(100_000), "g");
            let (evicted_id, sent_count) =
                send_until_eviction(&mut daemon.connect_member(&options, "g"), payload_bytes);
            assert_eq!(evicted_id, slow_reader.get_connection_id());
            drop(daemon);
            let (received_count, error) = receive_until_error(&mut slow_reader, payload_bytes);
            assert!(matches!(error, Error::Disconnected(NoticeReason::SlowReader)), "{error:?}");
            assert!((90_000 / payload_bytes as u64..sent_count).contains(&received_count), "{received_count}");
            assert!(matches!(slow_reader.try_receive(), Err(Error::Disconnected(NoticeReason::SlowReader))));
            assert!(matches!(slow_reader.join("g"), Err(Error::Disconnected(NoticeReason::SlowReader))));
        });
    }
}

#[test]
fn burst_within_the_limit_disconnects_nobody() {
    for_each_transport(|options| {
        let daemon = TestDaemon::start("");
        let (mut reader, mut sender) = (daemon.connect_member(&options, "g"), daemon.connect(&options));
        for _ in 0..3 {
            (0..700).for_each(|index| send_payload(&mut sender, "g", index, 10_000));
            sender.flush(Some(TIMEOUT)).unwrap();
            (0..700).for_each(|index| assert!(receive_message(&mut reader).payload == create_payload(index, 10_000)));
        }
    });
}

#[test]
fn daemon_budget_evicts_the_client_with_the_most_unread_events() {
    for_each_transport(|options| {
        let daemon = TestDaemon::start("limits.receive_budget_bytes = 8388608");
        let options = options.receive_limit_bytes(64 << 20);
        let mut small_reader = daemon.connect_member(&options, "small");
        let mut large_reader = daemon.connect_member(&options, "g");
        let mut sender = daemon.connect_member(&options, "g");
        (0..100).for_each(|index| send_payload(&mut sender, "small", index, 10_000));
        let (evicted_id, sent_count) = send_until_eviction(&mut sender, 50_000);
        assert_eq!(evicted_id, large_reader.get_connection_id());
        assert!((120..200).contains(&sent_count), "{sent_count} messages of 50,000 bytes");
        let (_, error) = receive_until_error(&mut large_reader, 50_000);
        assert!(matches!(error, Error::Disconnected(NoticeReason::SlowReader)), "{error:?}");
        (0..100).for_each(|index| assert!(receive_message(&mut small_reader).payload == create_payload(index, 10_000)));
    });
}

#[test]
fn events_that_were_read_do_not_count_against_the_daemon_budget() {
    for_each_transport(|options| {
        let daemon = TestDaemon::start("limits.receive_budget_bytes = 8388608");
        let mut readers: Vec<_> = (0..30).map(|_| daemon.connect(&options)).collect();
        for reader in &mut readers {
            let address = reader.get_direct_address();
            send_payload(reader, &address, 0, 1 << 20);
            assert_eq!(receive_message(reader).payload.len(), 1 << 20);
            assert!(reader.try_receive().unwrap().is_none());
        }
        assert_eq!(daemon.list_clients().len(), readers.len());
    });
}

#[test]
fn large_frames_for_many_recipients_keep_their_order_through_a_graceful_stop() {
    for_each_transport(|options| {
        let daemon = TestDaemon::start("");
        let mut readers: Vec<_> = (0..12).map(|_| daemon.connect_member(&options, "g")).collect();
        let mut sender = daemon.connect(&options);
        let sizes = [200_000, 8, 5000, 5000, 100_000, 8];
        (0..).zip(sizes).for_each(|(index, size)| send_payload(&mut sender, "g", index, size));
        daemon.handle.stop_daemon().unwrap();
        for reader in &mut readers {
            for (index, size) in (0..).zip(sizes) {
                assert!(receive_message(reader).payload == create_payload(index, size), "message {index}");
            }
            assert!(matches!(receive_until_error(reader, 8), (0, Error::Disconnected(NoticeReason::DaemonStopped))));
        }
    });
}

#[test]
fn large_message_counts_once_against_the_daemon_budget_for_socket_readers() {
    let daemon = TestDaemon::start("limits.receive_budget_bytes = 16777216");
    let options = ConnectOptions::new().transport(Transport::Socket);
    let mut readers: Vec<_> = (0..20).map(|_| daemon.connect_member(&options, "g")).collect();
    let mut sender = daemon.connect(&options);
    (0..3).for_each(|index| send_payload(&mut sender, "g", index, 1 << 20));
    sender.flush(Some(TIMEOUT)).unwrap();
    for reader in &mut readers {
        (0..3).for_each(|index| assert!(receive_message(reader).payload == create_payload(index, 1 << 20)));
    }
}

#[test]
fn burst_of_large_messages_stays_shared_when_its_copies_would_exceed_the_daemon_budget() {
    let daemon = TestDaemon::start("limits.receive_budget_bytes = 67108864");
    let options = ConnectOptions::new();
    let mut readers: Vec<_> = (0..20).map(|_| daemon.connect_member(&options, "g")).collect();
    let mut sender = daemon.connect(&options);
    (0..7).for_each(|index| send_payload(&mut sender, "g", index, 1 << 20));
    sender.flush(Some(TIMEOUT)).unwrap();
    for reader in &mut readers {
        (0..7).for_each(|index| assert!(receive_message(reader).payload == create_payload(index, 1 << 20)));
    }
}

#[test]
fn large_message_whose_copies_exceed_the_daemon_budget_disconnects_nobody() {
    let daemon = TestDaemon::start("limits.receive_budget_bytes = 16777216");
    let mut readers: Vec<_> = (0..30).map(|_| daemon.connect_member(&ConnectOptions::new(), "g")).collect();
    let mut sender = daemon.connect(&ConnectOptions::new());
    let sizes = [1 << 20, 8, 700_001, 70_000];
    (0..).zip(sizes).for_each(|(index, size)| send_payload(&mut sender, "g", index, size));
    sender.flush(Some(TIMEOUT)).unwrap();
    for reader in &mut readers {
        for (index, size) in (0..).zip(sizes) {
            assert!(receive_message(reader).payload == create_payload(index, size), "message {index}");
        }
    }
}

#[test]
fn slow_reader_of_fragments_gets_whole_messages_and_the_notice() {
    let daemon = TestDaemon::start("limits.receive_budget_bytes = 16777216");
    let options = ConnectOptions::new().receive_limit_bytes(100_000);
    let mut readers: Vec<_> = (0..12).map(|_| daemon.connect_member(&options, "g")).collect();
    let (_, sent_count) = send_until_eviction(&mut daemon.connect_member(&ConnectOptions::new(), "g"), 1 << 20);
    wait_until(|| daemon.list_clients().is_empty());
    for reader in &mut readers {
        let (received_count, error) = receive_until_error(reader, 1 << 20);
        assert!(matches!(error, Error::Disconnected(NoticeReason::SlowReader)), "{error:?}");
        assert!(received_count < sent_count, "{received_count} of {sent_count}");
    }
}
