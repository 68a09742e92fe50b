//! Readers that are faster than their groups, with a backlog that no count of excused bytes covers.

use ordercast::Transport;

use super::fixture::*;
use super::slow_readers::{MIB, SECOND, create_fixture, report_state_change};

/// Bug 4921. The group has 1 MB/s. After 6 s without its daemon, the sender catches up at 2 MB/s. The reader takes 1.2 MB/s.
#[test]
fn slow_resend_after_a_removal_evicts_no_fast_reader() {
    for transport in TRANSPORTS {
        let mut fixture = create_fixture(MIB / 2, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 1);
        report_state_change(&mut fixture, 2);
        for index in 0..200 {
            fixture.deliver_messages(&mut readers, 20_000, if index < 60 { 200_000 } else { 100_000 });
            fixture.run_iterations(SECOND / 10);
            readers[0].receive_messages(6).unwrap_or_else(|error| panic!("{transport}, index = {index}: {error}"));
        }
        fixture.drain_reader(&mut readers[0]);
    }
}

/// Bug 4922. The group has 1 MB/s, and the reader takes all events 6.5 s after the burst of a delay of 8 s.
#[test]
fn reader_that_takes_batches_has_the_whole_delay_for_its_first_read() {
    for transport in TRANSPORTS {
        let mut fixture = create_fixture(8 * MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 1);
        for delay_s in [8, 0] {
            fixture.clients.report_send_delay(ORIGIN_NAME, delay_s * SECOND);
        }
        fixture.deliver_messages(&mut readers, 20_000, 8_000_000);
        for _ in 0..65 {
            fixture.deliver_messages(&mut readers, 20_000, 100_000);
            fixture.run_iterations(SECOND / 10);
        }
        assert!(fixture.is_connected(&readers[0]), "transport = {transport}");
        fixture.drain_reader(&mut readers[0]);
    }
}

/// After its daemon's pause of 8 s, a sender of 1.5 MB/s catches up at 4 MB/s, and reports `send_delay_s` meanwhile.
/// Returns whether a reader that takes all events every 5 s is connected at its next batch.
fn check_batch_reader_in_catch_up(transport: Transport, send_delay_s: u32) -> bool {
    let mut fixture = create_fixture(8 * MIB, 512 * MIB);
    let mut readers = fixture.connect_readers(transport, 1);
    report_state_change(&mut fixture, 0);
    fixture.run_iterations(8 * SECOND);
    report_state_change(&mut fixture, 1);
    fixture.clients.report_send_delay(ORIGIN_NAME, send_delay_s * SECOND);
    for _ in 0..48 {
        fixture.deliver_messages(&mut readers, 10_000, 400_000);
        fixture.run_iterations(SECOND / 10);
    }
    fixture.is_connected(&readers[0])
}

/// Bug 5002, which is open. A sender that flushes each message has no queued one, and so reports no delay.
#[test]
#[should_panic(expected = "the reader was evicted")]
fn unreported_catch_up_evicts_no_reader_that_takes_batches() {
    assert_eq!(TRANSPORTS.map(|transport| check_batch_reader_in_catch_up(transport, 8)), [true; 2]);
    let results = TRANSPORTS.map(|transport| check_batch_reader_in_catch_up(transport, 0));
    assert_eq!(results, [true; 2], "the reader was evicted");
}

/// Bug 4923. The group has 100 messages per second, and the reader takes 130 of any size. They grow once the delay has ended.
#[test]
fn larger_messages_behind_a_burst_evict_no_fast_reader() {
    for transport in TRANSPORTS {
        let mut fixture = create_fixture(MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 1);
        for delay_s in [5, 0] {
            fixture.clients.report_send_delay(ORIGIN_NAME, delay_s * SECOND);
        }
        fixture.deliver_messages(&mut readers, 2000, 1_000_000);
        for index in 0..200 {
            let message_bytes = if (55..85).contains(&index) { 40_000 } else { 2000 };
            fixture.deliver_messages(&mut readers, message_bytes, 10 * message_bytes);
            fixture.run_iterations(SECOND / 10);
            readers[0].receive_messages(13).unwrap_or_else(|error| panic!("{transport}, index = {index}: {error}"));
        }
        fixture.drain_reader(&mut readers[0]);
    }
}
