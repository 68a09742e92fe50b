//! The events that a client receives after its daemon's exit.

use std::time::Duration;

use ordercast::{Error, NoticeReason, Transport};

use super::fixture::*;
use crate::clients::ClientLimits;

const SECOND: Duration = Duration::from_secs(1);

fn create_fixture(receive_budget_bytes: usize) -> Fixture {
    let mut fixture = Fixture::new(ClientLimits { receive_budget_bytes, ..ClientLimits::default() });
    fixture.allows_backlog_files = true;
    fixture
}

/// Ends readers that each have 1 MB of unread messages. No time passes after that.
fn end_idle_readers(fixture: &mut Fixture, reader_count: usize, reason: NoticeReason) -> Vec<Reader> {
    let mut readers = fixture.connect_readers(Transport::Socket, reader_count);
    fixture.deliver_messages(&mut readers, 1000, 1_000_000);
    readers.iter().for_each(|reader| fixture.clients.end_client(reader.key, reason));
    fixture.run_iterations(Duration::ZERO);
    readers
}

fn assert_complete_stream(reader: &mut Reader) {
    let result = reader.receive_messages(u64::MAX);
    assert!(matches!(result, Err(Error::Disconnected(NoticeReason::DaemonStopped))), "{result:?}");
    assert_eq!(reader.received_count, reader.delivered_count, "messages are missing before the notice");
}

/// Returns whether the stream is complete.
fn assert_notice_matches_stream(reader: &mut Reader) -> bool {
    let result = reader.receive_messages(u64::MAX);
    let is_complete = reader.received_count == reader.delivered_count;
    let expected_reason = if is_complete { NoticeReason::DaemonStopped } else { NoticeReason::SlowReader };
    assert!(matches!(result, Err(Error::Disconnected(reason)) if reason == expected_reason), "{result:?}");
    is_complete
}

#[test]
fn backlog_of_any_size_outlasts_the_daemon() {
    for payload_bytes in [300, 1000, 40_000, 1 << 20] {
        // Without a deferred frame, the backlog already ends with the notice.
        for extra_count in [0, 1, 2, 100_000 / payload_bytes] {
            let mut fixture = create_fixture(512 << 20);
            let mut readers = fixture.connect_readers(Transport::Socket, 1);
            while fixture.clients.connections[readers[0].key].get_queued_bytes() == 0 {
                fixture.deliver_message(&mut readers, payload_bytes);
                fixture.run_iterations(Duration::ZERO);
            }
            // A heartbeat is between the messages.
            fixture.run_iterations(SECOND);
            fixture.deliver_messages(&mut readers, payload_bytes, extra_count * payload_bytes);
            fixture.clients.end_client(readers[0].key, NoticeReason::DaemonStopped);
            fixture.run_iterations(Duration::ZERO);
            assert!(fixture.clients.is_drained());
            drop(fixture);
            assert_complete_stream(&mut readers[0]);
        }
    }
}

/// Returns the shared-memory readers of a daemon that has exited during their catch-up of 4 MiB.
fn stop_during_catch_up(receive_budget_bytes: usize, reader_count: usize, payload_bytes: usize) -> Vec<Reader> {
    let mut fixture = create_fixture(receive_budget_bytes);
    fixture.clients.options.limits.receive_limit_bytes = 1 << 20;
    let mut readers = fixture.connect_readers(Transport::SharedMemory, reader_count);
    fixture.clients.report_send_delay(ORIGIN_NAME, 10 * SECOND);
    fixture.deliver_messages(&mut readers, payload_bytes, 4 << 20);
    readers.iter().for_each(|reader| fixture.clients.end_client(reader.key, NoticeReason::DaemonStopped));
    while !fixture.clients.is_drained() {
        fixture.run_iterations(SECOND);
        assert!(fixture.clients.get_receive_memory_bytes() <= receive_budget_bytes);
    }
    readers
}

#[test]
fn backlog_beyond_a_queue_outlasts_the_daemon() {
    for payload_bytes in [1000, 40_000, 1 << 20] {
        let reader = &mut stop_during_catch_up(512 << 20, 1, payload_bytes)[0];
        while reader.received_count < reader.delivered_count {
            let result = reader.connection.join("g");
            assert!(matches!(result, Err(Error::Closing)), "{result:?} at received_count = {}", reader.received_count);
            reader.receive_messages(1).unwrap();
        }
        assert_complete_stream(reader);
    }
}

#[test]
fn backlog_file_continues_the_fragments_in_a_queue() {
    let mut fixture = create_fixture(512 << 20);
    let mut readers = fixture.connect_readers(Transport::SharedMemory, 1);
    // Other queues leave this one only its retained pages.
    let other_bytes = fixture.clients.options.limits.get_max_queue_bytes();
    fixture.clients.receive_charge.kernel_bytes += other_bytes;
    fixture.deliver_messages(&mut readers, 1 << 20, 2 << 20);
    let key = readers[0].key;
    fixture.clients.end_client(key, NoticeReason::DaemonStopped);
    assert!(
        fixture.clients.connections[key].receive_queue.deferred.get_first_frame().is_some_and(|(_, offset)| offset > 0)
    );
    fixture.clients.receive_charge.kernel_bytes -= other_bytes;
    fixture.clients.pass_backlog_file(key, NoticeReason::DaemonStopped).unwrap();
    // The socket is readable before the notice, which must not count as the daemon's crash.
    readers[0].receive_messages(u64::MAX).unwrap();
    assert!(matches!(readers[0].connection.join("g"), Err(Error::Closing)));
    fixture.clients.connections[key].close_output();
    assert_complete_stream(&mut readers[0]);
}

#[test]
fn stalled_clients_leave_space_for_a_backlog_file() {
    for transport in TRANSPORTS {
        let mut fixture = create_fixture(512 << 20);
        // The most that the socket buffers and queues of idle or stalled clients can have.
        fixture.clients.receive_charge.kernel_bytes += fixture.clients.options.limits.get_max_queue_bytes();
        let mut readers = fixture.connect_readers(transport, 1);
        fixture.deliver_messages(&mut readers, 40_000, 3 << 20);
        fixture.clients.end_client(readers[0].key, NoticeReason::DaemonStopped);
        (0..60).for_each(|_| fixture.run_iterations(SECOND));
        assert_complete_stream(&mut readers[0]);
    }
}

/// Bug 1012. Each reader needs its own copy, and the queues and files may take 13/16 of the budget.
#[test]
fn reader_whose_copy_exceeds_the_budget_is_told_of_the_discard() {
    let mut readers = stop_during_catch_up(16 << 20, 4, 40_000);
    let outcomes = Vec::from_iter(readers.iter_mut().map(assert_notice_matches_stream));
    assert!(outcomes.contains(&true) && outcomes.contains(&false), "{outcomes:?}");
}

#[test]
fn stop_waits_up_to_its_limit_for_a_backlog_that_exceeds_the_budget() {
    let receive_budget_bytes = 8 << 20;
    let mut fixture = create_fixture(receive_budget_bytes);
    let mut readers = end_idle_readers(&mut fixture, 8, NoticeReason::DaemonStopped);
    assert!(fixture.clients.receive_charge.kernel_bytes <= receive_budget_bytes / 16 * 13);
    readers.sort_by_key(|reader| fixture.is_connected(reader));
    assert!(!fixture.is_connected(&readers[0]) && fixture.is_connected(&readers[6]));
    (0..59).for_each(|_| fixture.run_iterations(SECOND));
    for reader in &mut readers[..7] {
        while reader.receive_messages(u64::MAX).is_ok() {
            fixture.run_iterations(Duration::ZERO);
        }
        assert_complete_stream(reader);
    }
    fixture.run_iterations(SECOND);
    assert!(fixture.clients.is_drained());
}

/// Stops the daemon, and lets each reader take 50 messages in 200 ms until its notice.
fn read_through_stop(mut fixture: Fixture, mut readers: Vec<Reader>, max_memory_bytes: usize) {
    assert!(readers.iter().all(|reader| fixture.is_connected(reader)));
    readers.iter().for_each(|reader| fixture.clients.end_client(reader.key, NoticeReason::DaemonStopped));
    while !fixture.clients.is_drained() {
        fixture.run_iterations(SECOND / 5);
        let memory_bytes = fixture.clients.get_receive_memory_bytes();
        assert!(memory_bytes <= max_memory_bytes, "memory_bytes = {memory_bytes}");
        readers.iter_mut().for_each(|reader| _ = reader.receive_messages(50));
    }
    readers.iter_mut().for_each(assert_complete_stream);
}

/// The socket readers have over half of the budget, so the other readers' frames are stored once until the stop.
#[test]
fn copies_to_ended_queues_stay_within_the_budget_and_displace_no_backlog() {
    let mut fixture = create_fixture(32 << 20);
    let mut readers = fixture.connect_readers(Transport::Socket, 6);
    readers.chunks_mut(1).for_each(|reader| fixture.deliver_messages(reader, 5000, 3 << 20));
    let mut queue_readers = fixture.connect_readers(Transport::SharedMemory, 10);
    fixture.deliver_messages(&mut queue_readers, 5000, 3 << 20);
    readers.extend(queue_readers);
    read_through_stop(fixture, readers, 32 << 20);
}

/// Backlog files can fill the budget, and a socket's buffer can grow afterwards.
#[test]
fn exceeded_budget_discards_no_backlog_of_a_stop() {
    let mut fixture = create_fixture(32 << 20);
    let mut readers = fixture.connect_readers(Transport::Socket, 2);
    fixture.deliver_messages(&mut readers, 5000, 3 << 20);
    fixture.clients.options.limits.receive_budget_bytes = fixture.clients.get_receive_memory_bytes() - 1;
    read_through_stop(fixture, readers, 5 << 20);
}

#[test]
fn file_that_a_reader_has_closed_makes_space_for_the_next() {
    let mut fixture = create_fixture(8 << 20);
    let mut readers = end_idle_readers(&mut fixture, 8, NoticeReason::DaemonStopped);
    let (mut waiting_readers, mut ended_readers): (Vec<_>, Vec<_>) =
        readers.drain(..).partition(|reader| fixture.is_connected(reader));
    (0..5).for_each(|_| fixture.run_iterations(SECOND));
    assert!(!fixture.clients.is_drained());
    ended_readers.iter_mut().for_each(assert_complete_stream);
    (0..2).for_each(|_| fixture.run_iterations(SECOND));
    assert!(fixture.clients.is_drained());
    waiting_readers.iter_mut().for_each(assert_complete_stream);
}

/// Stops the daemon of a reader that has 6 MB to read, and no space for a file. It takes one message per `interval`.
/// Returns the reader, and the duration of the stop.
fn stop_without_space_for_a_file(transport: Transport, interval: Duration) -> (Reader, Duration) {
    let mut fixture = create_fixture(512 << 20);
    fixture.clients.receive_charge.kernel_bytes += fixture.clients.options.limits.get_max_extended_bytes();
    let mut readers = fixture.connect_readers(transport, 1);
    fixture.deliver_messages(&mut readers, 10_000, 6_000_000);
    let (mut reader, start) = (readers.remove(0), fixture.now);
    fixture.clients.end_client(reader.key, NoticeReason::DaemonStopped);
    while !fixture.clients.is_drained() {
        fixture.run_iterations(interval);
        _ = reader.receive_messages(1);
    }
    (reader, fixture.now - start)
}

/// Bug 1514.
#[test]
fn reader_without_a_file_has_60_s_and_is_then_told_of_the_discard() {
    for transport in TRANSPORTS {
        assert_complete_stream(&mut stop_without_space_for_a_file(transport, SECOND / 12).0);
        for interval in [SECOND / 4, 60 * SECOND] {
            let (mut reader, duration) = stop_without_space_for_a_file(transport, interval);
            assert_eq!((assert_notice_matches_stream(&mut reader), duration), (false, 60 * SECOND), "{transport}");
        }
    }
}

#[test]
fn running_daemon_passes_a_file_and_counts_it_until_the_client_has_read_or_closed_it() {
    for reason in [NoticeReason::NoQuorum, NoticeReason::DaemonRemoved] {
        let mut fixture = create_fixture(512 << 20);
        let mut readers = end_idle_readers(&mut fixture, 2, reason);
        (0..100).for_each(|_| fixture.run_iterations(SECOND));
        // The buffers of the two sockets are below that.
        assert!(fixture.clients.get_receive_memory_bytes() > 1_500_000);
        assert_eq!(fixture.clients.get_counters().remnant_count, 2);
        readers.truncate(1);
        let result = readers[0].receive_messages(u64::MAX);
        assert!(matches!(result, Err(Error::Disconnected(actual)) if actual == reason), "{result:?}");
        assert_eq!(readers[0].received_count, readers[0].delivered_count);
        fixture.run_iterations(SECOND);
        assert_eq!((fixture.clients.get_receive_memory_bytes(), fixture.clients.get_counters().remnant_count), (0, 0));
    }
}
