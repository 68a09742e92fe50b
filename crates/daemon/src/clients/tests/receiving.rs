//! The limits on unread events, with the interleavings and clocks that a test cannot produce from outside.

use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use ordercast::{Error, NoticeReason, Transport};
use ordercast_core::CopyBacklog;
use ordercast_core::status::{Event, RemovalReason, State, SuspensionReason};
use ordercast_wire::event::{Member, Members, View, ViewCause};

use super::fixture::*;
use crate::clients::ClientLimits;
use crate::clients::output::Output;
use crate::clients::socket_buffer::enlarge_buffer;

const MIB: usize = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);

fn create_fixture(receive_limit_bytes: usize, receive_budget_bytes: usize) -> Fixture {
    Fixture::new(ClientLimits { receive_limit_bytes, receive_budget_bytes, ..ClientLimits::default() })
}

fn for_each_variant(test: impl Fn(Transport, usize)) {
    for transport in TRANSPORTS {
        for payload_bytes in PAYLOAD_SIZES {
            println!("transport = {transport}, payload_bytes = {payload_bytes}");
            test(transport, payload_bytes);
        }
    }
}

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

fn report_suspension(fixture: &mut Fixture, daemon: &str) {
    fixture
        .clients
        .handle_cluster_event(&Event::Suspension { daemon: daemon.into(), reason: SuspensionReason::Silent });
}

/// Delivers 4 MiB between the daemon's suspension and its resumption.
fn deliver_catch_up(fixture: &mut Fixture, readers: &mut [Reader], payload_bytes: usize) {
    let daemon = fixture.clients.options.daemon_name.clone();
    report_suspension(fixture, &daemon);
    fixture.deliver_messages(readers, payload_bytes, 4 * MIB);
    fixture.clients.handle_cluster_event(&Event::Resumption { daemon });
    fixture.run_iterations(Duration::ZERO);
}

/// The group has 400 kB/s. The readers take twice that, a tenth and nothing.
#[test]
fn catch_up_after_a_long_suspension_evicts_only_slow_readers() {
    for transport in TRANSPORTS {
        let mut fixture = create_fixture(MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 3);
        let daemon = fixture.clients.options.daemon_name.clone();
        report_suspension(&mut fixture, &daemon);
        for index in 0..400 {
            fixture.deliver_messages(&mut readers, 40_000, if index == 200 { 4 * MIB } else { 80_000 });
            fixture.run_iterations(SECOND / 5);
            readers[0].receive_messages(4).unwrap();
            _ = readers[1].receive_messages(u64::from(index % 5 == 0));
        }
        assert_eq!(Vec::from_iter(readers.iter().map(|reader| fixture.is_connected(reader))), [true, false, false]);
        // A daemon that is removed during its suspension gets no resumption.
        fixture.clients.handle_cluster_event(&Event::Admission { generation: 1 });
        fixture.run_iterations(Duration::ZERO);
        fixture.deliver_messages(&mut readers, 40_000, 4 * MIB);
        assert!(!fixture.is_connected(&readers[0]), "new events are exempt from receive_limit_bytes");
    }
}

/// The group has 500 kB/s, and the reader takes 600 kB/s.
#[test]
fn catch_up_evicts_no_fast_socket_reader_whose_limit_is_below_the_socket_buffer() {
    for (limit_bytes, catch_up_bytes) in [(MIB / 4, 2 * MIB), (MIB / 32, 2 * MIB), (MIB / 32, MIB / 2)] {
        println!("limit_bytes = {limit_bytes}, catch_up_bytes = {catch_up_bytes}");
        let mut fixture = create_fixture(limit_bytes, 512 * MIB);
        let mut readers = fixture.connect_readers(Transport::Socket, 1);
        let daemon = fixture.clients.options.daemon_name.clone();
        report_suspension(&mut fixture, &daemon);
        fixture.deliver_messages(&mut readers, 2000, catch_up_bytes);
        fixture.clients.handle_cluster_event(&Event::Resumption { daemon });
        for _ in 0..1250 {
            fixture.deliver_messages(&mut readers, 2000, 10_000);
            fixture.run_iterations(Duration::ZERO);
            readers[0].receive_messages(6).unwrap();
            fixture.run_iterations(SECOND / 50);
        }
        assert_eq!(readers[0].received_count, readers[0].delivered_count);
        fixture.deliver_messages(&mut readers, 2000, limit_bytes + 3 * MIB / 4);
        assert!(!fixture.is_connected(&readers[0]), "the allowance outlasts the backlog");
    }
}

/// Runs for `duration`, with a datagram of the stream every 100 ms.
fn run_with_lag_reports(fixture: &mut Fixture, duration: Duration, is_low: bool) {
    for _ in 0..duration.as_millis() / 100 {
        fixture.clients.report_stream_lag(fixture.now, is_low);
        fixture.run_iterations(SECOND / 10);
    }
}

/// Returns a new reader of a daemon that has been suspended for 35 s.
fn connect_during_long_suspension(transport: Transport, is_lag_low: bool) -> (Fixture, Vec<Reader>) {
    let mut fixture = create_fixture(MIB, 512 * MIB);
    let daemon = fixture.clients.options.daemon_name.clone();
    report_suspension(&mut fixture, &daemon);
    run_with_lag_reports(&mut fixture, 35 * SECOND, is_lag_low);
    let readers = fixture.connect_readers(transport, 1);
    (fixture, readers)
}

fn stall_reader_during_long_suspension(transport: Transport, is_lag_low: bool) {
    let (mut fixture, mut readers) = connect_during_long_suspension(transport, is_lag_low);
    for _ in 0..55 {
        fixture.deliver_messages(&mut readers, 40_000, 40_000);
        run_with_lag_reports(&mut fixture, SECOND / 5, is_lag_low);
    }
    assert!(!fixture.is_connected(&readers[0]), "{transport}: the stalled reader has twice its limit");
}

#[test]
fn stalled_reader_is_evicted_at_its_limit_during_a_long_suspension() {
    TRANSPORTS.into_iter().for_each(|transport| stall_reader_during_long_suspension(transport, true));
}

/// The open part of bug 1422.
#[test]
#[should_panic(expected = "the stalled reader has twice its limit")]
fn stalled_reader_is_evicted_at_its_limit_during_a_steady_high_lag() {
    stall_reader_during_long_suspension(Transport::SharedMemory, false);
}

#[test]
fn burst_after_a_low_lag_is_a_catch_up_only_after_a_sign_of_a_delay() {
    let delays: [fn(&mut Fixture); 4] = [
        |_| (),
        |fixture| run_with_lag_reports(fixture, SECOND / 10, false),
        |fixture| fixture.run_iterations(SECOND / 5),
        |fixture| {
            let deadline = std::mem::replace(&mut fixture.now, fixture.clients.now + SECOND / 10);
            fixture.clients.update_catch_up(fixture.now, deadline, State::Suspended);
        },
    ];
    for (index, cause_delay) in delays.into_iter().enumerate() {
        for (low_lag_ms, is_catch_up) in [(0, index > 0), (800, index > 0), (1100, false)] {
            for transport in TRANSPORTS {
                let (mut fixture, mut readers) = connect_during_long_suspension(transport, true);
                cause_delay(&mut fixture);
                run_with_lag_reports(&mut fixture, Duration::from_millis(low_lag_ms), true);
                fixture.deliver_messages(&mut readers, 40_000, 4 * MIB);
                assert_eq!(
                    fixture.is_connected(&readers[0]),
                    is_catch_up,
                    "{transport}, delay {index}, {low_lag_ms} ms"
                );
            }
        }
    }
}

/// The group has 400 kB/s, and the reader takes 600 kB/s.
#[test]
fn fast_reader_keeps_its_allowance_when_a_high_lag_ends_without_a_resumption() {
    for transport in TRANSPORTS {
        let (mut fixture, mut readers) = connect_during_long_suspension(transport, false);
        fixture.deliver_messages(&mut readers, 40_000, 4 * MIB);
        for _ in 0..150 {
            fixture.deliver_messages(&mut readers, 40_000, 80_000);
            run_with_lag_reports(&mut fixture, SECOND / 5, true);
            readers[0].receive_messages(3).unwrap();
        }
        assert_eq!(readers[0].received_count, readers[0].delivered_count, "transport = {transport}");
    }
}

#[test]
fn reader_that_connects_after_a_catch_up_is_evicted_at_its_limit() {
    let mut fixture = create_fixture(MIB, 512 * MIB);
    let mut earlier_readers = fixture.connect_readers(Transport::SharedMemory, 1);
    let daemon = fixture.clients.options.daemon_name.clone();
    fixture.deliver_messages(&mut earlier_readers, 1000, 40_000);
    fixture.run_iterations(Duration::ZERO);
    report_suspension(&mut fixture, &daemon);
    fixture.run_iterations(5 * SECOND);
    fixture.deliver_messages(&mut earlier_readers, 1000, 40_000);
    fixture.clients.handle_cluster_event(&Event::Resumption { daemon });
    fixture.run_iterations(SECOND);
    let mut readers = fixture.connect_readers(Transport::SharedMemory, 1);
    fixture.deliver_messages(&mut readers, 1000, 4 * MIB);
    assert!(!fixture.is_connected(&readers[0]), "new events are exempt from receive_limit_bytes");
}

#[test]
fn catch_up_is_stored_once_and_evicts_only_the_readers_that_do_not_shrink_it() {
    for_each_variant(|transport, payload_bytes| {
        let mut fixture = create_fixture(MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 4);
        deliver_catch_up(&mut fixture, &mut readers, payload_bytes);
        assert_eq!(fixture.clients.get_counters().slow_reader_count, 0);
        assert!((fixture.clients.get_counters().receive_memory_bytes as usize) < 8 * MIB);
        // For 12 s, the group has 400 kB/s. The readers take twice that, as much, half of it and nothing.
        let step_count = (40_000 / payload_bytes) as u64;
        for index in 0..120 {
            fixture.deliver_messages(&mut readers, payload_bytes, 40_000);
            fixture.run_iterations(SECOND / 10);
            readers[0].receive_messages(2 * step_count).unwrap();
            _ = readers[2].receive_messages(step_count * (index % 2));
            if index > 0 {
                _ = readers[1].receive_messages(step_count * u64::from(index % 10 != 0));
            }
        }
        assert_eq!(
            readers.iter().map(|reader| fixture.is_connected(reader)).collect::<Vec<_>>(),
            [true, false, false, false]
        );
        fixture.drain_reader(&mut readers[0]);
        // The allowance has ended with the backlog.
        fixture.run_iterations(SECOND);
        fixture.deliver_messages(&mut readers, payload_bytes, 2 * MIB);
        assert!(!fixture.is_connected(&readers[0]));
    });
}

/// The daemon sees only the reads from the socket, so the readers imitate those of a library that reads ahead for a send.
#[test]
fn socket_reader_that_has_read_ahead_may_read_slowly_until_its_group_has_caught_up() {
    for payload_bytes in PAYLOAD_SIZES {
        for (read_ahead_index, read_ahead_steps) in [(0, 45), (25, 45), (25, 5)] {
            let mut fixture = create_fixture(2 * MIB, 512 * MIB);
            let mut readers = fixture.connect_readers(Transport::Socket, 2);
            (0..2).for_each(|_| deliver_catch_up(&mut fixture, &mut readers, payload_bytes));
            // The group has 200 kB/s. Besides their read-ahead, the readers take 80 kB/s and nothing.
            let step_count = (40_000 / payload_bytes) as u64;
            for index in 0..read_ahead_index + 100 {
                fixture.deliver_messages(&mut readers, payload_bytes, 40_000 * (index % 2));
                for _ in 0..read_ahead_steps * usize::from(index == read_ahead_index) {
                    readers.iter_mut().for_each(|reader| reader.receive_messages(step_count).unwrap());
                    fixture.run_iterations(Duration::ZERO);
                }
                fixture.run_iterations(SECOND / 10);
                _ = readers[0].receive_messages(step_count * u64::from(index % 5 == 0));
            }
            assert_eq!(
                Vec::from_iter(readers.iter().map(|reader| fixture.is_connected(reader))),
                [read_ahead_steps == 45, false],
                "payload_bytes = {payload_bytes}, read_ahead_index = {read_ahead_index}"
            );
        }
    }
}

/// Returns a socket reader that has sent a request and taken 8 MB of a catch-up of 12 MiB: twice its limit, as one result of
/// Python's `receive_batch` and a full buffer are.
fn read_two_buffers_ahead(payload_bytes: usize) -> (Fixture, Vec<Reader>) {
    let mut fixture = create_fixture(4 * MIB, 512 * MIB);
    let mut readers = fixture.connect_readers(Transport::Socket, 1);
    readers[0].connection.join("g").unwrap();
    (0..3).for_each(|_| deliver_catch_up(&mut fixture, &mut readers, payload_bytes));
    for _ in 0..200 {
        readers[0].receive_messages((40_000 / payload_bytes) as u64).unwrap();
        fixture.run_iterations(Duration::ZERO);
    }
    (fixture, readers)
}

#[test]
fn fast_socket_reader_may_work_through_a_batch_and_a_full_buffer_without_a_read() {
    for payload_bytes in PAYLOAD_SIZES {
        let (mut fixture, mut readers) = read_two_buffers_ahead(payload_bytes);
        // The group has 800 kB/s, and the application takes 1.2 MB/s.
        for index in 0..160 {
            fixture.deliver_messages(&mut readers, payload_bytes, 80_000);
            fixture.run_iterations(SECOND / 10);
            assert!(fixture.is_connected(&readers[0]), "payload_bytes = {payload_bytes}, index = {index}");
            readers[0].receive_messages(if index < 67 { 0 } else { (120_000 / payload_bytes) as u64 }).unwrap();
        }
        fixture.drain_reader(&mut readers[0]);
    }
}

#[test]
fn allowance_for_a_read_ahead_expires_although_the_client_keeps_sending() {
    let (mut fixture, mut readers) = read_two_buffers_ahead(40_000);
    fixture.drain_reader(&mut readers[0]);
    for _ in 0..32 {
        readers[0].connection.join("g").unwrap();
        fixture.deliver_messages(&mut readers, 40_000, 40_000);
        fixture.run_iterations(SECOND);
        readers[0].receive_messages(1).unwrap();
    }
    fixture.deliver_messages(&mut readers, 40_000, 5 * MIB);
    assert!(!fixture.is_connected(&readers[0]));
}

#[test]
fn socket_reader_that_stalls_after_a_read_ahead_is_evicted_without_further_events() {
    let (mut fixture, mut readers) = read_two_buffers_ahead(40_000);
    fixture.deliver_messages(&mut readers, 40_000, MIB);
    (0..37).for_each(|_| fixture.run_iterations(SECOND));
    assert!(!fixture.is_connected(&readers[0]));
}

/// Bug 971. The fixture orders no request, so a flush that can read its credit times out.
#[test]
#[should_panic(expected = "socket: Err(ReceiveBufferFull)")]
fn flush_after_each_message_of_a_catch_up_can_read_its_credit() {
    for transport in [Transport::SharedMemory, Transport::Socket] {
        let mut fixture = create_fixture(MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 1);
        deliver_catch_up(&mut fixture, &mut readers, 40_000);
        for _ in 0..10 {
            readers[0].receive_messages(1).unwrap();
            readers[0].connection.join("g").unwrap();
            let result = readers[0].connection.flush(Some(Duration::ZERO));
            assert!(matches!(result, Ok(()) | Err(Error::Timeout)), "{transport}: {result:?}");
            fixture.run_iterations(Duration::from_millis(2));
        }
    }
}

#[test]
fn stalled_reader_is_evicted_after_a_catch_up_without_further_events() {
    for_each_variant(|transport, payload_bytes| {
        let mut fixture = create_fixture(MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 1);
        deliver_catch_up(&mut fixture, &mut readers, payload_bytes);
        (0..7).for_each(|_| fixture.run_iterations(SECOND));
        assert!(!fixture.is_connected(&readers[0]));
    });
}

#[test]
fn burst_after_a_stall_is_a_catch_up_only_after_a_fault() {
    let report_pause = |fixture: &mut Fixture| {
        let deadline = fixture.now;
        fixture.now = deadline + SECOND;
        fixture.clients.update_catch_up(fixture.now, deadline, State::Active);
    };
    let faults: [fn(&mut Fixture); 4] = [
        |_| (),
        report_pause,
        |fixture| fixture.state = State::NoQuorum,
        |fixture| report_suspension(fixture, "payload-holder"),
    ];
    for (index, report_fault) in faults.into_iter().enumerate() {
        let mut fixture = create_fixture(MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(Transport::Socket, 1);
        report_fault(&mut fixture);
        fixture.run_iterations(2 * SECOND);
        fixture.state = State::Active;
        fixture.deliver_messages(&mut readers, 1000, 4 * MIB);
        assert_eq!(fixture.is_connected(&readers[0]), index > 0, "fault {index}");
    }
}

#[test]
fn catch_up_after_a_long_stall_is_short_unless_the_origin_reports_a_delay() {
    for (suspicion_timeout, is_reported, is_catch_up) in
        [(SECOND / 10, false, false), (SECOND / 10, true, true), (SECOND, false, true)]
    {
        let mut fixture = create_fixture(MIB, 512 * MIB);
        fixture.clients.set_suspicion_timeout(suspicion_timeout);
        let mut readers = fixture.connect_readers(Transport::SharedMemory, 1);
        fixture.state = State::NoQuorum;
        fixture.run_iterations(8 * SECOND);
        fixture.state = State::Active;
        fixture.clients.report_send_delay(ORIGIN_NAME, is_reported);
        // The burst begins after 1.2 s, and its backlog grows for longer than `SHRINK_TIMEOUT`.
        for index in 0..78 {
            fixture.deliver_messages(&mut readers, 40_000, if index < 12 { 40_000 } else { 400_000 });
            fixture.run_iterations(SECOND / 10);
        }
        assert_eq!(
            fixture.is_connected(&readers[0]),
            is_catch_up,
            "suspicion_timeout = {suspicion_timeout:?}, is_reported = {is_reported}"
        );
    }
}

#[test]
fn burst_is_a_catch_up_only_just_after_the_resumption_of_its_origin() {
    for_each_variant(|transport, payload_bytes| {
        for (daemon, delay_s, is_catch_up) in [(ORIGIN_NAME, 1, true), (ORIGIN_NAME, 6, false), ("other", 1, false)] {
            let mut fixture = create_fixture(MIB, 512 * MIB);
            let mut readers = fixture.connect_readers(transport, 1);
            // The deliveries never stall.
            let mut deliver_steadily = |fixture: &mut Fixture, duration_s| {
                for _ in 0..10 * duration_s {
                    fixture.deliver_message(&mut readers, 8);
                    fixture.run_iterations(SECOND / 10);
                }
            };
            report_suspension(&mut fixture, daemon);
            deliver_steadily(&mut fixture, 4);
            fixture.clients.handle_cluster_event(&Event::Resumption { daemon: daemon.into() });
            deliver_steadily(&mut fixture, delay_s);
            fixture.deliver_messages(&mut readers, payload_bytes, 4 * MIB);
            assert_eq!(fixture.is_connected(&readers[0]), is_catch_up, "daemon = {daemon}, delay_s = {delay_s}");
            if is_catch_up {
                fixture.drain_reader(&mut readers[0]);
            }
        }
    });
}

#[test]
fn views_are_a_catch_up_only_if_the_state_of_a_daemon_causes_them() {
    use ViewCause::*;
    let mut members = Vec::new();
    (0..100).for_each(|connection_id| {
        Member { connection_id, is_suspended: false, name: "client@other" }.write(&mut members)
    });
    let (changed, snapshot) = (Members(&members), Members::default());
    for transport in TRANSPORTS {
        for cause in [Suspended, Resumed, DaemonStopped, DaemonFailed, Join, Leave] {
            let mut fixture = create_fixture(MIB, 512 * MIB);
            let reader = fixture.connect_reader(transport);
            for position in 1..1000 {
                let mut frame = Vec::new();
                View { position, generation: 1, cause, group: "g", changed, snapshot }.write(&mut frame);
                fixture.clients.deliver_frame(reader.key, &frame);
            }
            assert_eq!(fixture.is_connected(&reader), !matches!(cause, Join | Leave), "{transport}, {cause:?}");
            (0..7).for_each(|_| fixture.run_iterations(SECOND));
            assert!(!fixture.is_connected(&reader), "{transport}, {cause:?}: the stalled reader is still connected");
        }
    }
}

#[test]
fn burst_is_a_catch_up_while_its_origin_reports_a_delay() {
    let removal = Event::Removal { daemon: ORIGIN_NAME.into(), reason: RemovalReason::Restart };
    for_each_variant(|transport, payload_bytes| {
        for (reports, event, is_catch_up) in [
            (&[(ORIGIN_NAME, true), ("other", false)][..], None, true),
            (&[("other", true)], None, false),
            (&[(ORIGIN_NAME, true), (ORIGIN_NAME, false)], None, false),
            (&[(ORIGIN_NAME, true)], Some(&removal), false),
            (&[(ORIGIN_NAME, true)], Some(&Event::Admission { generation: 1 }), false),
        ] {
            let mut fixture = create_fixture(MIB, 512 * MIB);
            let mut readers = fixture.connect_readers(transport, 1);
            reports.iter().for_each(|&(daemon, is_delayed)| fixture.clients.report_send_delay(daemon, is_delayed));
            event.into_iter().for_each(|event| fixture.clients.handle_cluster_event(event));
            fixture.run_iterations(60 * SECOND);
            fixture.deliver_messages(&mut readers, payload_bytes, 4 * MIB);
            assert_eq!(fixture.is_connected(&readers[0]), is_catch_up, "reports = {reports:?}, event = {event:?}");
            if is_catch_up {
                fixture.drain_reader(&mut readers[0]);
            }
        }
    });
}

#[test]
fn lasting_delay_of_an_origin_exempts_only_the_readers_that_shrink_their_backlog() {
    for_each_variant(|transport, payload_bytes| {
        let mut fixture = create_fixture(MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 3);
        fixture.clients.report_send_delay(ORIGIN_NAME, true);
        // The group has 400 kB/s, and ten times that in the first 2 s. The readers take 800 kB/s, 200 kB/s and nothing.
        let step_count = (40_000 / payload_bytes) as u64;
        for index in 0..90 {
            fixture.deliver_messages(&mut readers, payload_bytes, if index < 20 { 400_000 } else { 40_000 });
            fixture.run_iterations(SECOND / 10);
            readers[0].receive_messages(2 * step_count).unwrap();
            _ = readers[1].receive_messages(step_count * (index % 2));
        }
        assert_eq!(Vec::from_iter(readers.iter().map(|reader| fixture.is_connected(reader))), [true, false, false]);
        fixture.drain_reader(&mut readers[0]);
    });
}

#[test]
fn lasting_delay_of_an_origin_exempts_no_slow_reader_of_bursts() {
    let mut fixture = create_fixture(MIB, 512 * MIB);
    let mut readers = fixture.connect_readers(Transport::SharedMemory, 1);
    fixture.clients.report_send_delay(ORIGIN_NAME, true);
    for _ in 0..5 {
        fixture.deliver_messages(&mut readers, 10_000, 2 * MIB);
        for _ in 0..20 {
            fixture.run_iterations(SECOND / 5);
            _ = readers[0].receive_messages(1);
        }
    }
    assert!(!fixture.is_connected(&readers[0]), "the slow reader is still connected");
}

/// The group has 2 MB every 4 s. The readers take 600 kB/s, 200 kB/s and nothing.
#[test]
fn repeated_delays_exempt_only_the_readers_that_are_faster_than_their_group() {
    for (transport, is_suspended) in TRANSPORTS.into_iter().flat_map(|kind| [(kind, true), (kind, false)]) {
        let mut fixture = create_fixture(MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 3);
        fixture.clients.report_send_delay(ORIGIN_NAME, !is_suspended);
        for _ in 0..15 {
            if is_suspended {
                report_suspension(&mut fixture, ORIGIN_NAME);
                fixture.clients.handle_cluster_event(&Event::Resumption { daemon: ORIGIN_NAME.into() });
            }
            fixture.deliver_messages(&mut readers, 40_000, 2_000_000);
            for _ in 0..20 {
                fixture.run_iterations(SECOND / 5);
                readers[0].receive_messages(3).unwrap();
                _ = readers[1].receive_messages(1);
            }
        }
        assert_eq!(
            Vec::from_iter(readers.iter().map(|reader| fixture.is_connected(reader))),
            [true, false, false],
            "transport = {transport}, is_suspended = {is_suspended}"
        );
    }
}

/// The group has 200 kB/s. The readers take 300 kB/s and nothing, but the daemon runs for only 2 s of every 7 s.
#[test]
fn repeated_pauses_of_the_daemon_evict_only_the_reader_that_takes_nothing() {
    let mut fixture = create_fixture(MIB / 4, 512 * MIB);
    let mut readers = fixture.connect_readers(Transport::Socket, 2);
    let daemon = fixture.clients.options.daemon_name.clone();
    for _ in 0..30 {
        fixture.run_iterations(5 * SECOND);
        report_suspension(&mut fixture, &daemon);
        fixture.deliver_messages(&mut readers, 20_000, 1_000_000);
        fixture.clients.handle_cluster_event(&Event::Resumption { daemon: daemon.clone() });
        for _ in 0..10 {
            fixture.deliver_messages(&mut readers, 20_000, 40_000);
            fixture.run_iterations(SECOND / 5);
            _ = readers[0].receive_messages(3);
        }
    }
    assert_eq!(Vec::from_iter(readers.iter().map(|reader| fixture.is_connected(reader))), [true, false]);
}

/// The group has 200 kB/s. The reader takes 250 kB/s, but the suspended daemon runs for only 0.2 s of every 0.6 s.
#[test]
fn short_pauses_during_a_long_suspension_evict_no_fast_reader() {
    let mut fixture = create_fixture(MIB / 4, 512 * MIB);
    let mut readers = fixture.connect_readers(Transport::Socket, 1);
    let daemon = fixture.clients.options.daemon_name.clone();
    report_suspension(&mut fixture, &daemon);
    for _ in 0..300 {
        let deadline = fixture.now;
        fixture.now = deadline + 2 * SECOND / 5;
        fixture.clients.update_catch_up(fixture.now, deadline, State::Suspended);
        fixture.deliver_messages(&mut readers, 10_000, 120_000);
        readers[0].receive_messages(5).unwrap();
        fixture.run_iterations(SECOND / 5);
    }
}

/// The group has 200 kB/s, and the daemon runs for 0.2 s between pauses. While it runs, the readers take 250 kB/s, 50 kB/s
/// and nothing.
#[test]
fn short_pauses_of_an_active_daemon_evict_only_slow_readers() {
    for (transport, pause_ms) in TRANSPORTS.into_iter().flat_map(|kind| [(kind, 100), (kind, 400)]) {
        let mut fixture = create_fixture(MIB / 4, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 3);
        for _ in 0..500 {
            let deadline = fixture.now;
            fixture.now = deadline + Duration::from_millis(pause_ms);
            fixture.clients.update_catch_up(fixture.now, deadline, State::Active);
            fixture.deliver_messages(&mut readers, 10_000, 200 * pause_ms as usize);
            for index in 0..4 {
                fixture.deliver_messages(&mut readers, 10_000, 10_000);
                _ = readers[0].receive_messages(1 + u64::from(index == 0));
                fixture.run_iterations(SECOND / 20);
            }
            _ = readers[1].receive_messages(1);
        }
        let states = Vec::from_iter(readers.iter().map(|reader| fixture.is_connected(reader)));
        assert_eq!(states, [true, false, false], "transport = {transport}, pause_ms = {pause_ms}");
    }
}

/// The group has 400 kB/s, and the daemon is suspended once in each `period_s`. Returns which of the readers that take
/// 600 kB/s, 40 kB/s, and 600 kB/s for only 20 s, are connected after 90 s.
fn read_through_suspensions(transport: Transport, period_s: usize) -> Vec<bool> {
    let mut fixture = create_fixture(MIB, 512 * MIB);
    let mut readers = fixture.connect_readers(transport, 3);
    let daemon = fixture.clients.options.daemon_name.clone();
    for index in 0..450 {
        if index % (5 * period_s) == 0 {
            report_suspension(&mut fixture, &daemon);
            fixture.deliver_messages(&mut readers, 40_000, period_s * 400_000);
            fixture.clients.handle_cluster_event(&Event::Resumption { daemon: daemon.clone() });
        }
        fixture.run_iterations(SECOND / 5);
        readers[0].receive_messages(3).unwrap();
        _ = readers[1].receive_messages(u64::from(index % 5 == 0));
        _ = readers[2].receive_messages(if index < 100 { 3 } else { 0 });
    }
    readers.iter().map(|reader| fixture.is_connected(reader)).collect()
}

#[test]
fn recurring_suspensions_of_its_daemon_keep_no_slow_reader() {
    for transport in TRANSPORTS {
        assert_eq!(read_through_suspensions(transport, 4), [true, false, false], "transport = {transport}");
    }
}

/// Bug 1160. No heartbeat interval is free of faults, so the reader's rate is never measured.
#[test]
#[should_panic(expected = "the slow reader is still connected")]
fn suspensions_in_every_second_keep_no_slow_reader() {
    assert!(!read_through_suspensions(Transport::SharedMemory, 1)[1], "the slow reader is still connected");
}

/// The group has 200 kB/s, and the reader takes twice that. The sends of 30 s arrive in three parts, or those of 100 s in one.
#[test]
fn reported_delay_evicts_no_fast_reader_if_it_is_long_or_ends_in_steps() {
    for transport in TRANSPORTS {
        for (burst_indexes, burst_bytes) in [(&[0, 20, 40][..], 2_000_000), (&[0, 4, 8, 12, 16], 4_000_000)] {
            let mut fixture = create_fixture(MIB / 4, 512 * MIB);
            let mut readers = fixture.connect_readers(transport, 1);
            fixture.clients.report_send_delay(ORIGIN_NAME, true);
            for index in 0..200 {
                let total_bytes = if burst_indexes.contains(&index) { burst_bytes } else { 40_000 };
                fixture.deliver_messages(&mut readers, 40_000, total_bytes);
                fixture.run_iterations(SECOND / 5);
                assert!(fixture.is_connected(&readers[0]), "{transport}, burst_bytes = {burst_bytes}, index = {index}");
                readers[0].receive_messages(2).unwrap();
            }
        }
    }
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
            deliver_catch_up(&mut fixture, &mut readers, 1000);
            fixture.drain_reader(&mut readers[0]);
            (0..11).for_each(|_| fixture.run_iterations(SECOND));
        }
        deliver_catch_up(&mut fixture, &mut readers, 1000);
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
