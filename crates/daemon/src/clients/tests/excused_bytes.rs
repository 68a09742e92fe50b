//! The bytes by which a reader can exceed its limit, with real connections.

use ordercast::Transport;
use ordercast_wire::event::ViewCause;

use super::fixture::*;
use super::slow_readers::{MIB, SECOND, create_fixture, deliver_views, report_state_change};

/// Delivers 10 MB/s until the reader is disconnected, and returns the payload bytes that this took.
fn measure_bytes_until_disconnect(fixture: &mut Fixture, readers: &mut [Reader]) -> usize {
    let mut total_bytes = 0;
    while fixture.is_connected(&readers[0]) && total_bytes < 100 * MIB {
        fixture.deliver_messages(readers, 10_000, 200_000);
        fixture.run_iterations(SECOND / 50);
        total_bytes += 200_000;
    }
    total_bytes
}

/// Bug 2903. No event of the reader's group has arrived with the delay. The bound is the limit, the socket and 1 s.
#[test]
fn delay_without_a_burst_adds_nothing_to_the_backlog_of_a_stalled_reader() {
    let causes: [fn(&mut Fixture); 4] = [
        |_| (),
        |fixture| (0..2).for_each(|index| report_state_change(fixture, index)),
        |fixture| fixture.pause_daemon(SECOND),
        |fixture| {
            fixture.report_lag(8 * SECOND);
            fixture.resume_daemon();
        },
    ];
    for transport in TRANSPORTS {
        let byte_counts = causes.map(|cause_delay| {
            let mut fixture = create_fixture(8 * MIB, 512 * MIB);
            let mut readers = fixture.connect_readers(transport, 1);
            cause_delay(&mut fixture);
            fixture.run_iterations(SECOND);
            measure_bytes_until_disconnect(&mut fixture, &mut readers)
        });
        assert!(byte_counts.iter().all(|&bytes| bytes < 19 * MIB), "{transport}, byte_counts = {byte_counts:?}");
    }
}

/// The open part of bug 2903. The bound is the limit, the burst, the second after the resumption, and twice the least allowed lag.
#[test]
#[should_panic(expected = "the backlog exceeds the limit and the burst")]
fn burst_adds_only_its_size_to_the_backlog_of_a_reader_that_stalls_after_a_read() {
    for transport in TRANSPORTS {
        let mut fixture = create_fixture(8 * MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 1);
        fixture.deliver_catch_up(&mut readers, 40_000, 8 * SECOND);
        fixture.drain_reader(&mut readers[0]);
        let total_bytes = measure_bytes_until_disconnect(&mut fixture, &mut readers);
        assert!(total_bytes >= 12 * MIB, "{transport}, total_bytes = {total_bytes}");
        assert!(
            total_bytes < 37 * MIB,
            "the backlog exceeds the limit and the burst: {transport}, total_bytes = {total_bytes}"
        );
    }
}

/// A sender that was blocked for 8 s catches up at 1.5 times its 400 kB/s, long after the report of its delay has ended.
#[test]
fn slow_catch_up_of_an_origin_evicts_no_reader_with_the_rate_of_its_group() {
    for transport in TRANSPORTS {
        let mut fixture = create_fixture(MIB / 4, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 1);
        for delay_s in [8, 0] {
            fixture.clients.report_send_delay(ORIGIN_NAME, delay_s * SECOND);
        }
        for index in 0..600 {
            fixture.deliver_messages(&mut readers, 20_000, if index < 160 { 60_000 } else { 40_000 });
            fixture.run_iterations(SECOND / 10);
            readers[0].receive_messages(2).unwrap_or_else(|error| panic!("{transport}, index = {index}: {error}"));
        }
    }
}

/// The clients of a restarted daemon resend 8 MB, 3 s after its removal. The reader takes 2 MB/s.
#[test]
fn resent_messages_after_a_removal_evict_no_reader() {
    for transport in TRANSPORTS {
        let mut fixture = create_fixture(MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 1);
        report_state_change(&mut fixture, 2);
        (0..3).for_each(|_| fixture.run_iterations(SECOND));
        fixture.deliver_messages(&mut readers, 40_000, 8_000_000);
        for _ in 0..50 {
            fixture.run_iterations(SECOND / 10);
            readers[0].receive_messages(5).unwrap();
        }
        assert_eq!(readers[0].received_count, readers[0].delivered_count, "transport = {transport}");
    }
}

/// Bug 1101. The views of another client's exit have 8 MB, and the reader polls every 0.1 s.
#[test]
fn views_of_one_exit_do_not_overflow() {
    for transport in TRANSPORTS {
        let mut fixture = create_fixture(MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 1);
        deliver_views(&mut fixture, &readers[0], ViewCause::Disconnect, 4000, 100);
        let mut view_count = 0;
        for _ in 0..100 {
            fixture.run_iterations(SECOND / 10);
            view_count += std::iter::from_fn(|| readers[0].connection.try_receive().unwrap()).count();
        }
        assert_eq!(view_count, 4000, "transport = {transport}");
    }
}

/// The groups have 1 MB of views per second, and the reader takes half of them.
#[test]
fn steady_joins_keep_no_slower_reader() {
    for transport in TRANSPORTS {
        let mut fixture = create_fixture(MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 1);
        let is_connected = (0..100).all(|_| {
            deliver_views(&mut fixture, &readers[0], ViewCause::Join, 50, 100);
            fixture.run_iterations(SECOND / 10);
            (0..25).for_each(|_| _ = readers[0].connection.try_receive());
            fixture.is_connected(&readers[0])
        });
        assert!(!is_connected, "transport = {transport}");
    }
}

/// Bug 1423. The events of each iteration have 6 MB, and the first one ends at the empty socket.
#[test]
fn event_loop_that_misses_its_first_refill_stays_connected() {
    for iteration_time in [SECOND / 2, SECOND, 4 * SECOND] {
        let mut fixture = create_fixture(8 * MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(Transport::Socket, 1);
        for _ in 0..2 {
            for _ in 0..50 {
                fixture.deliver_messages(&mut readers, 10_000, 120_000);
                fixture.run_iterations(iteration_time / 50);
            }
            readers[0].receive_messages(u64::MAX).unwrap();
        }
        fixture.drain_reader(&mut readers[0]);
    }
}

/// The reader takes one socket buffer in every 0.2 s, and its group has 10 MB/s.
#[test]
fn missed_refills_add_at_most_the_limit_to_a_backlog() {
    let mut fixture = create_fixture(8 * MIB, 512 * MIB);
    let mut readers = fixture.connect_readers(Transport::Socket, 1);
    while readers[0].receive_messages(u64::MAX).is_ok() {
        let unread_bytes = 10_000 * (readers[0].delivered_count - readers[0].received_count) as usize;
        assert!(unread_bytes < 17 * MIB, "unread_bytes = {unread_bytes}");
        fixture.deliver_messages(&mut readers, 10_000, 2_000_000);
        fixture.run_iterations(SECOND / 5);
        if !fixture.is_connected(&readers[0]) {
            return;
        }
    }
}

/// Returns a reader with a limit of 2 MiB that has kept up with 10 MB/s for `step_count` steps of 50 ms.
fn read_steadily(transport: Transport, step_count: usize) -> (Fixture, Vec<Reader>) {
    let mut fixture = create_fixture(2 * MIB, 512 * MIB);
    let mut readers = fixture.connect_readers(transport, 1);
    for _ in 0..step_count {
        fixture.deliver_messages(&mut readers, 25_000, 500_000);
        let drain_time = fixture.drain_reader(&mut readers[0]);
        fixture.run_iterations(SECOND / 20 - drain_time);
    }
    (fixture, readers)
}

/// Lets the reader take up to 400 kB every 20 ms, and returns whether it is then still connected.
fn take_backlog(fixture: &mut Fixture, reader: &mut Reader) -> bool {
    (0..50).all(|_| {
        let result = reader.receive_messages(16);
        fixture.run_iterations(SECOND / 50);
        result.is_ok()
    })
}

/// Bug 2201. The origin does not report a delay of 0.45 s, and the reader takes nothing for 50 ms.
#[test]
fn burst_after_an_unreported_delay_evicts_no_fast_reader() {
    for (transport, step_count) in TRANSPORTS.into_iter().flat_map(|kind| [45, 52, 59].map(|count| (kind, count))) {
        let (mut fixture, mut readers) = read_steadily(transport, step_count);
        (0..9).for_each(|_| fixture.run_iterations(SECOND / 20));
        fixture.deliver_messages(&mut readers, 25_000, 4_500_000);
        fixture.run_iterations(SECOND / 20);
        assert!(take_backlog(&mut fixture, &mut readers[0]), "{transport}, step_count = {step_count}");
        assert_eq!(readers[0].received_count, readers[0].delivered_count);
    }
}

/// The reader stalls for 0.6 s of its usual traffic, or during a burst of twice the size that an unreported delay can have.
#[test]
fn earlier_rate_of_a_reader_excuses_no_stall_and_no_larger_burst() {
    for transport in TRANSPORTS {
        for (step_count, step_bytes) in [(12, 500_000), (1, 10_000_000)] {
            let (mut fixture, mut readers) = read_steadily(transport, 45);
            for _ in 0..step_count {
                fixture.deliver_messages(&mut readers, 25_000, step_bytes);
                fixture.run_iterations(SECOND / 20);
            }
            assert!(!take_backlog(&mut fixture, &mut readers[0]), "{transport}, step_bytes = {step_bytes}");
        }
    }
}

/// Bug 4890. No client of the removed daemon resends anything. The bound is the limit, the socket and 1 s.
#[test]
#[should_panic(expected = "undelayed events are excused")]
fn removal_without_a_resend_adds_nothing_to_the_backlog_of_a_stalled_reader() {
    let mut fixture = create_fixture(8 * MIB, 512 * MIB);
    let mut readers = fixture.connect_readers(Transport::SharedMemory, 1);
    report_state_change(&mut fixture, 2);
    fixture.run_iterations(SECOND);
    let total_bytes = measure_bytes_until_disconnect(&mut fixture, &mut readers);
    assert!(total_bytes < 19 * MIB, "undelayed events are excused: total_bytes = {total_bytes}");
}
