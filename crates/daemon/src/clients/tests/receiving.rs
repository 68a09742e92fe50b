//! The limits on unread events, with the interleavings and clocks that a test cannot produce from outside.

use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use ordercast::{Error, NoticeReason, Transport};
use ordercast_core::CopyBacklog;

use super::fixture::*;
use super::slow_readers::{MIB, SECOND, create_fixture, for_each_variant};
use crate::clients::ClientLimits;
use crate::clients::output::Output;
use crate::clients::socket_buffer::enlarge_buffer;

#[test]
fn backlog_of_stalled_socket_readers_is_stored_once() {
    for payload_bytes in PAYLOAD_SIZES {
        let mut fixture = create_fixture(8 * MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(Transport::Socket, 20);
        fixture.deliver_messages(&mut readers, payload_bytes, 6 * MIB);
        // Each reader also has a buffer in the kernel, and a short backlog.
        let memory_bytes = fixture.clients.get_counters().receive_memory_bytes as usize;
        assert!(memory_bytes < 7 * MIB + 20 * 3 * MIB / 4, "receive_memory_bytes = {memory_bytes}");
        readers.iter_mut().for_each(|reader| _ = fixture.drain_reader(reader));
    }
}

/// The daemon cannot run during a receive here, so each wait for a refill lasts its whole timeout.
#[test]
fn polling_socket_reader_waits_for_a_refill_whenever_the_daemon_has_more() {
    for payload_bytes in PAYLOAD_SIZES {
        let mut fixture = create_fixture(8 * MIB, 512 * MIB);
        let mut readers = [fixture.connect_polling_reader(Transport::Socket)];
        for _ in 0..2 {
            fixture.deliver_messages(&mut readers, payload_bytes, 2 * MIB);
            let [reader] = &mut readers;
            while reader.received_count < reader.delivered_count {
                let start = Instant::now();
                reader.receive_messages(u64::MAX).unwrap();
                let has_waited = start.elapsed() >= Duration::from_millis(20);
                assert!(has_waited || reader.received_count == reader.delivered_count, "{}", reader.received_count);
                fixture.run_iterations(Duration::from_micros(100));
            }
            let output = &fixture.clients.connections[reader.key].output;
            assert!(matches!(output, Output::Socket(output) if output.reported_backlog == Some(false)));
        }
    }
}

#[test]
fn polling_queue_reader_waits_for_a_refill_if_other_queues_have_the_budget() {
    for payload_bytes in [1000, MIB / 4] {
        let mut fixture = create_fixture(8 * MIB, 512 * MIB);
        fixture.clients.receive_charge.kernel_bytes += fixture.clients.options.limits.get_max_extended_bytes();
        let mut readers = [fixture.connect_polling_reader(Transport::SharedMemory)];
        fixture.deliver_messages(&mut readers, payload_bytes, MIB / 2);
        (0..10).for_each(|_| fixture.run_iterations(Duration::from_millis(2)));
        let [reader] = &mut readers;
        while reader.received_count < reader.delivered_count {
            let start = Instant::now();
            reader.receive_messages(u64::MAX).unwrap();
            let has_waited = start.elapsed() >= Duration::from_millis(20);
            assert!(has_waited || reader.received_count == reader.delivered_count, "the poll has ended without a wait");
            fixture.run_iterations(Duration::from_millis(2));
        }
    }
}

/// The kernel takes a short write entirely or not at all.
#[test]
fn polling_socket_reader_waits_for_a_refill_if_its_socket_has_filled_at_the_end_of_a_frame() {
    let mut fixture = create_fixture(8 * MIB, 512 * MIB);
    let mut readers = [fixture.connect_polling_reader(Transport::Socket)];
    for _ in 0..1000 {
        fixture.deliver_message(&mut readers, 1000);
        fixture.run_iterations(Duration::from_micros(100));
    }
    let ([reader], start) = (&mut readers, Instant::now());
    reader.receive_messages(u64::MAX).unwrap();
    assert!(reader.received_count < reader.delivered_count);
    assert!(start.elapsed() >= Duration::from_millis(20), "the poll has ended without a wait");
}

#[test]
fn frames_for_a_stalled_reader_never_hold_back_the_stream() {
    for_each_variant(|transport, payload_bytes| {
        let mut fixture = create_fixture(8 * MIB, 8 * MIB + 6 * MIB);
        let mut readers = fixture.connect_readers(transport, 1);
        fixture.deliver_messages(&mut readers, 40_000, MIB);
        (0..3).for_each(|_| fixture.run_iterations(SECOND));
        while fixture.is_connected(&readers[0]) {
            fixture.deliver_message(&mut readers, payload_bytes);
            assert_eq!(fixture.clients.get_copy_backlog(), CopyBacklog::Low);
            fixture.run_iterations(Duration::ZERO);
        }
        assert!(readers[0].delivered_count as usize * payload_bytes < 9 * MIB);
    });
}

#[test]
fn frames_that_wait_for_the_daemon_hold_back_the_stream_and_evict_nobody() {
    let mut fixture = create_fixture(2 * MIB, 64 * MIB);
    let mut readers = fixture.connect_readers(Transport::Socket, 2);
    let backlogs = [(); 9].map(|()| {
        fixture.deliver_message(&mut readers, MIB);
        fixture.clients.get_copy_backlog()
    });
    assert_eq!([backlogs[0], backlogs[2], backlogs[8]], [CopyBacklog::Low, CopyBacklog::High, CopyBacklog::Full]);
    readers.iter_mut().for_each(|reader| _ = fixture.drain_reader(reader));
    assert_eq!(fixture.clients.get_copy_backlog(), CopyBacklog::Low);
}

#[test]
fn references_to_small_pending_frames_hold_back_the_stream_before_they_fill_the_budget() {
    let mut fixture = create_fixture(8 * MIB, 16 * MIB);
    let mut readers = fixture.connect_readers(Transport::Socket, 150);
    // This exceeds one iteration's copies, so the later frames wait behind it.
    fixture.deliver_message(&mut readers, 40_000);
    while fixture.clients.get_copy_backlog() != CopyBacklog::Full {
        fixture.deliver_message(&mut readers, 8);
        assert_eq!(fixture.clients.get_counters().slow_reader_count, 0);
    }
    readers.iter_mut().for_each(|reader| _ = fixture.drain_reader(reader));
}

#[test]
fn readers_of_separate_groups_stay_within_the_budget() {
    for_each_variant(|transport, payload_bytes| {
        let mut fixture = create_fixture(8 * MIB, 8 * MIB);
        let mut readers = fixture.connect_readers(transport, 8);
        for _ in 0..2 * MIB / 40_000 {
            for reader in readers.chunks_mut(1) {
                fixture.deliver_messages(reader, payload_bytes, 40_000);
                assert!(fixture.clients.get_counters().receive_memory_bytes as usize <= 8 * MIB);
            }
        }
        let connected_count = readers.iter().filter(|reader| fixture.is_connected(reader)).count();
        assert!((1..=4).contains(&connected_count), "connected_count = {connected_count}");
    });
}

#[test]
fn evicted_readers_that_stay_open_cost_others_neither_their_connection_nor_their_rate() {
    for stalled_transport in TRANSPORTS {
        let mut fixture = create_fixture(2 * MIB, 8 * MIB);
        let mut stalled_readers = fixture.connect_readers(stalled_transport, 48);
        fixture.deliver_messages(&mut stalled_readers, 1000, 3 * MIB);
        (0..3).for_each(|_| fixture.run_iterations(SECOND));
        let counters = fixture.clients.get_counters();
        assert_eq!(counters.slow_reader_count, 48);
        assert!(counters.receive_memory_bytes as usize <= 6 * MIB, "{counters:?}");
        // What the kernel holds for them is either counted, or within the fixed amount of each connection.
        let count_bytes = |reader: &mut Reader| {
            assert!(matches!(reader.receive_messages(u64::MAX), Err(Error::Disconnected(NoticeReason::SlowReader))));
            reader.received_count * 1000
        };
        for transport in TRANSPORTS {
            let mut readers = fixture.connect_readers(transport, 1);
            fixture.deliver_message(&mut readers, MIB);
            let duration = fixture.drain_reader(&mut readers[0]);
            assert!(duration < Duration::from_millis(5), "{transport}: 1 MiB took {duration:?} of simulated time");
        }
        let unread_bytes: u64 = stalled_readers.iter_mut().map(count_bytes).sum();
        assert!(unread_bytes <= counters.receive_memory_bytes + 48 * (100 << 10), "{unread_bytes}, {counters:?}");
    }
}

#[test]
fn evicted_readers_that_stay_open_do_not_evict_a_polling_reader() {
    // 5 stalled readers take half of the budget, and 72 all that queues can have.
    for (transport, poll_bytes, stalled_count) in [
        (Transport::Socket, 120_000, 5),
        (Transport::SharedMemory, 600_000, 5),
        (Transport::SharedMemory, 1_600_000, 5),
        (Transport::SharedMemory, 400_000, 72),
    ] {
        let mut fixture = create_fixture(2 * MIB, 16 * MIB);
        let mut stalled_readers = fixture.connect_readers(Transport::SharedMemory, stalled_count);
        fixture.deliver_messages(&mut stalled_readers, 1000, 3 * MIB);
        let mut readers = fixture.connect_readers(transport, 1);
        for _ in 0..40 {
            fixture.deliver_messages(&mut readers, 1000, poll_bytes);
            fixture.run_iterations(SECOND / 4);
            assert!(fixture.is_connected(&readers[0]), "transport = {transport}, poll_bytes = {poll_bytes}");
            readers[0].receive_messages(u64::MAX).unwrap();
            fixture.run_iterations(Duration::from_millis(2));
        }
        assert_eq!(readers[0].received_count, readers[0].delivered_count, "transport = {transport}");
    }
}

/// Each poll ends at the empty socket, as in a library without the capability `backlog`.
#[test]
fn polling_socket_readers_stay_connected_if_the_budget_has_too_few_full_buffers() {
    let mut fixture = create_fixture(MIB, 16 * MIB);
    let mut readers = fixture.connect_readers(Transport::Socket, 38);
    for _ in 0..20 {
        fixture.deliver_messages(&mut readers, 1000, 150_000);
        fixture.run_iterations(SECOND / 2);
        readers.iter_mut().for_each(|reader| _ = reader.receive_messages(u64::MAX));
        fixture.run_iterations(Duration::from_millis(2));
        assert_eq!(fixture.clients.get_counters().slow_reader_count, 0);
        assert!(fixture.clients.receive_charge.kernel_bytes <= 12 * MIB);
    }
}

/// The kernel limits the buffer to `net.core.wmem_max`, so the test checks the daemon's request.
#[test]
fn buffer_exceeds_its_usual_size_only_if_a_client_without_backlog_frames_empties_it() {
    for (reported_backlog, read_count, other_bytes, is_enlarged) in [
        (None, u64::MAX, 0, true),
        (None, u64::MAX, 256 * MIB, true),
        (None, 100, 0, false),
        (Some(false), u64::MAX, 0, false),
    ] {
        let mut fixture = create_fixture(8 * MIB, 512 * MIB);
        // Idle or stalled clients can have half of the budget.
        fixture.clients.receive_charge.kernel_bytes += other_bytes;
        let mut readers = fixture.connect_readers(Transport::Socket, 1);
        let Output::Socket(output) = &mut fixture.clients.connections[readers[0].key].output else { unreachable!() };
        output.reported_backlog = reported_backlog;
        fixture.deliver_messages(&mut readers, 1000, 2 * MIB);
        readers[0].receive_messages(read_count).unwrap();
        fixture.run_iterations(SECOND);
        let requested_bytes = fixture.clients.connections[readers[0].key].requested_socket_bytes;
        let expected_bytes = if is_enlarged { 2 * MIB..3 * MIB } else { 0..MIB / 2 };
        assert!(expected_bytes.contains(&requested_bytes), "{reported_backlog:?}, {read_count}: {requested_bytes}");
        fixture.drain_reader(&mut readers[0]);
    }
}

/// Bug 1111. Each poll ends at the empty socket, as in the Rust library of 1f108d6. On a host that allows a buffer of over
/// 16 MiB, the budget has the effect of `net.core.wmem_max`.
#[test]
#[should_panic(expected = "Disconnected(SlowReader)")]
fn polling_socket_reader_without_backlog_frames_takes_more_than_the_largest_buffer() {
    let buffer_bytes = enlarge_buffer(&UnixStream::pair().unwrap().0, 16 * MIB).unwrap();
    let mut fixture = create_fixture(2 * buffer_bytes, 64 * MIB);
    let mut readers = fixture.connect_readers(Transport::Socket, 1);
    let Output::Socket(output) = &mut fixture.clients.connections[readers[0].key].output else { unreachable!() };
    output.reported_backlog = None;
    for _ in 0..10 {
        fixture.deliver_messages(&mut readers, 40_000, 7 * buffer_bytes / 4);
        readers[0].receive_messages(u64::MAX).unwrap();
        fixture.run_iterations(SECOND);
    }
}

/// Each poll ends at the empty queue, as in the Rust library of 1f108d6. Other queues have `other_bytes` of the budget.
fn poll_queue_without_refills(other_bytes: usize) {
    let mut fixture = create_fixture(2 * MIB, 512 * MIB);
    fixture.clients.receive_charge.kernel_bytes += other_bytes;
    let mut readers = fixture.connect_readers(Transport::SharedMemory, 1);
    for _ in 0..20 {
        fixture.deliver_messages(&mut readers, 1000, MIB);
        readers[0].receive_messages(u64::MAX).unwrap();
        fixture.run_iterations(SECOND);
    }
}

#[test]
fn polling_queue_reader_without_refills_stays_connected_if_the_budget_has_space() {
    poll_queue_without_refills(0);
}

/// The open part of bug 1313.
#[test]
#[should_panic(expected = "Disconnected(SlowReader)")]
fn polling_queue_reader_without_refills_stays_connected_if_other_queues_have_the_budget() {
    poll_queue_without_refills(ClientLimits::default().get_max_extended_bytes());
}

/// Ends a socket reader that has a backlog of 2 MB, and receives one message of 1,000 bytes per `interval`.
/// Returns its received count, and when the daemon could exit.
fn stop_with_backlog(interval: Duration) -> (u64, Duration) {
    let mut fixture = create_fixture(8 * MIB, 512 * MIB);
    let mut readers = fixture.connect_readers(Transport::Socket, 1);
    fixture.deliver_messages(&mut readers, 1000, 2_000_000);
    let (reader, start) = (&mut readers[0], fixture.now);
    fixture.clients.end_client(reader.key, NoticeReason::DaemonStopped);
    while !fixture.clients.is_drained() {
        fixture.run_iterations(Duration::from_millis(1));
        let due_count = (fixture.now - start).div_duration_f64(interval) as u64;
        _ = reader.receive_messages(due_count - reader.received_count);
    }
    let result = reader.receive_messages(u64::MAX);
    let expected_reason =
        if reader.received_count == 2000 { NoticeReason::DaemonStopped } else { NoticeReason::SlowReader };
    assert!(matches!(result, Err(Error::Disconnected(reason)) if reason == expected_reason), "{result:?}");
    (reader.received_count, fixture.now - start)
}

#[test]
fn stop_waits_for_a_reader_while_it_reads_and_has_a_bound() {
    for interval_ms in [4, 30] {
        assert_eq!(stop_with_backlog(Duration::from_millis(interval_ms)).0, 2000, "interval_ms = {interval_ms}");
    }
    let [slow_duration, idle_duration] = [SECOND / 15, 1000 * SECOND].map(|interval| stop_with_backlog(interval).1);
    assert_eq!((slow_duration.as_secs(), idle_duration.as_secs()), (60, 60));
}

#[test]
fn stop_waits_for_the_first_read_of_a_backlog() {
    for (transport, has_earlier_backlog) in TRANSPORTS.into_iter().flat_map(|kind| [(kind, false), (kind, true)]) {
        let mut fixture = create_fixture(MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 1);
        if has_earlier_backlog {
            fixture.deliver_catch_up(&mut readers, 1000, 10 * SECOND);
            fixture.drain_reader(&mut readers[0]);
            (0..11).for_each(|_| fixture.run_iterations(SECOND));
        }
        fixture.deliver_catch_up(&mut readers, 1000, 10 * SECOND);
        fixture.clients.end_client(readers[0].key, NoticeReason::DaemonStopped);
        (0..9).for_each(|_| fixture.run_iterations(SECOND));
        while readers[0].receive_messages(u64::MAX).is_ok() {
            fixture.run_iterations(Duration::from_millis(2));
        }
        assert_eq!(readers[0].received_count, readers[0].delivered_count, "{transport}, {has_earlier_backlog}");
    }
}

#[test]
fn stop_waits_for_a_reader_whose_queue_gets_no_further_pages() {
    let mut fixture = create_fixture(8 * MIB, 24 * MIB);
    let mut readers = fixture.connect_readers(Transport::SharedMemory, 12);
    fixture.deliver_messages(&mut readers, 1000, 4 * MIB);
    readers.iter().for_each(|reader| fixture.clients.end_client(reader.key, NoticeReason::DaemonStopped));
    while !readers.is_empty() {
        readers.retain_mut(|reader| {
            let Err(error) = reader.receive_messages(50) else { return true };
            assert!(matches!(error, Error::Disconnected(NoticeReason::DaemonStopped)), "{error:?}");
            assert_eq!(reader.received_count, reader.delivered_count);
            false
        });
        fixture.run_iterations(SECOND / 2);
    }
}

#[test]
fn stop_does_not_wait_for_a_client_whose_socket_is_full_of_heartbeats() {
    for message_count in [0, 1] {
        let mut fixture = create_fixture(MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(Transport::Socket, 1);
        let key = readers[0].key;
        while fixture.clients.connections[key].get_queued_bytes() == 0 {
            fixture.run_iterations(SECOND);
        }
        fixture.deliver_messages(&mut readers, 8, 8 * message_count);
        fixture.clients.end_client(key, NoticeReason::DaemonStopped);
        fixture.run_iterations(Duration::ZERO);
        assert_eq!(fixture.clients.is_drained(), message_count == 0);
        let error = loop {
            match readers[0].receive_messages(u64::MAX) {
                Ok(()) => fixture.run_iterations(Duration::from_millis(2)),
                Err(error) => break error,
            }
        };
        assert!(matches!(error, Error::Disconnected(NoticeReason::DaemonStopped)), "{error:?}");
        assert_eq!(readers[0].received_count, message_count as u64);
    }
}
