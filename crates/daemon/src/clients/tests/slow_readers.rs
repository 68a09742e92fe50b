//! The rule for slow readers with real connections, and the delays that excuse their bursts.

use std::time::Duration;

use ordercast::{Error, Transport};
use ordercast_core::status::{Event, RemovalReason, State, SuspensionReason};
use ordercast_wire::event::{Member, Members, NoticeReason, View, ViewCause};

use super::fixture::*;
use crate::clients::ClientLimits;

pub const MIB: usize = 1 << 20;
pub const SECOND: Duration = Duration::from_secs(1);

pub fn create_fixture(receive_limit_bytes: usize, receive_budget_bytes: usize) -> Fixture {
    Fixture::new(ClientLimits { receive_limit_bytes, receive_budget_bytes, ..ClientLimits::default() })
}

pub fn for_each_variant(test: impl Fn(Transport, usize)) {
    for transport in TRANSPORTS {
        for payload_bytes in PAYLOAD_SIZES {
            println!("transport = {transport}, payload_bytes = {payload_bytes}");
            test(transport, payload_bytes);
        }
    }
}

fn list_states(fixture: &Fixture, readers: &[Reader]) -> Vec<bool> {
    readers.iter().map(|reader| fixture.is_connected(reader)).collect()
}

/// Delivers 5 MiB, and returns for how many whole seconds the first reader then stays connected without a read.
/// `run_step` precedes each step of 100 ms.
fn measure_allowed_lag_with(fixture: &mut Fixture, readers: &mut [Reader], run_step: impl Fn(&mut Fixture)) -> u64 {
    let start = fixture.now;
    fixture.deliver_messages(readers, 40_000, 5 * MIB);
    while fixture.is_connected(&readers[0]) {
        assert!(fixture.now - start < 100 * SECOND, "the stalled reader is still connected");
        run_step(fixture);
        fixture.run_iterations(SECOND / 10);
        fixture.deliver_message(readers, 8);
    }
    (fixture.now - start).as_secs()
}

fn measure_allowed_lag(fixture: &mut Fixture, readers: &mut [Reader]) -> u64 {
    measure_allowed_lag_with(fixture, readers, |_| ())
}

fn get_delay_s(fixture: &Fixture) -> u64 {
    fixture.clients.delivery_delay.get_clock().delay.as_secs()
}

pub fn report_state_change(fixture: &mut Fixture, index: usize) {
    let daemon = "other".to_owned();
    fixture.clients.handle_cluster_event(&match index {
        0 => Event::Suspension { daemon, reason: SuspensionReason::Silent },
        1 => Event::Resumption { daemon },
        _ => Event::Removal { daemon, reason: RemovalReason::Restart },
    });
}

fn end_origin_delay(fixture: &mut Fixture, end_delay: fn(&mut Fixture)) {
    fixture.clients.report_send_delay(ORIGIN_NAME, 7 * SECOND);
    fixture.run_iterations(SECOND);
    end_delay(fixture);
}

#[test]
fn allowed_lag_is_one_second_plus_the_delay_until_that_has_expired() {
    type Cause = fn(&mut Fixture);
    let causes: [(&str, Cause, u64); 12] = [
        ("an idle time", |fixture| fixture.run_iterations(20 * SECOND), 0),
        ("a suspension", |fixture| report_state_change(fixture, 0), 5),
        ("a resumption", |fixture| report_state_change(fixture, 1), 5),
        ("a removal", |fixture| report_state_change(fixture, 2), 5),
        // It counts as a delay, and as a pause since the last heartbeat.
        ("a pause", |fixture| fixture.pause_daemon(2 * SECOND + SECOND / 50), 4),
        (
            "a loss of the quorum",
            |fixture| {
                fixture.state = State::NoQuorum;
                fixture.run_iterations(8 * SECOND);
                fixture.state = State::Active;
            },
            8,
        ),
        (
            "a lag that has ended with the resumption",
            |fixture| {
                fixture.report_lag(3 * SECOND);
                fixture.resume_daemon();
            },
            5,
        ),
        (
            "a suspension without a further datagram",
            |fixture| {
                fixture.report_lag(3 * SECOND);
                fixture.run_iterations(6 * SECOND);
                fixture.state = State::Active;
            },
            9,
        ),
        (
            "the end of an origin's delay",
            |fixture| {
                end_origin_delay(fixture, |fixture| fixture.clients.report_send_delay(ORIGIN_NAME, Duration::ZERO))
            },
            7,
        ),
        (
            "the removal of a delayed origin",
            |fixture| {
                let removal = Event::Removal { daemon: ORIGIN_NAME.into(), reason: RemovalReason::Restart };
                end_origin_delay(fixture, |_| ());
                fixture.clients.handle_cluster_event(&removal);
            },
            7 + 5,
        ),
        (
            "an admission after an origin's delay",
            |fixture| {
                end_origin_delay(fixture, |fixture| {
                    fixture.clients.handle_cluster_event(&Event::Admission { generation: 1 })
                })
            },
            7,
        ),
        (
            "the delays of two origins",
            |fixture| {
                [("a", 4), ("b", 3), ("a", 0), ("b", 0)]
                    .into_iter()
                    .for_each(|(name, delay_s)| fixture.clients.report_send_delay(name, delay_s * SECOND))
            },
            4,
        ),
    ];
    for (name, cause_delay, delay_s) in causes {
        for (transport, has_expired) in TRANSPORTS.into_iter().flat_map(|kind| [(kind, false), (kind, true)]) {
            let mut fixture = create_fixture(MIB, 512 * MIB);
            let mut readers = fixture.connect_readers(transport, 1);
            cause_delay(&mut fixture);
            (0..if has_expired { 2 * delay_s + 4 } else { 0 }).for_each(|_| fixture.run_iterations(SECOND));
            let expected_s = if has_expired { 1 } else { 1 + delay_s };
            let lag_s = measure_allowed_lag(&mut fixture, &mut readers);
            assert_eq!(lag_s, expected_s, "{name}, {transport}, has_expired = {has_expired}");
        }
    }
}

#[test]
fn delay_of_an_origin_lasts_until_its_end_is_reported() {
    for transport in TRANSPORTS {
        let mut fixture = create_fixture(MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 1);
        fixture.clients.report_send_delay(ORIGIN_NAME, 7 * SECOND);
        fixture.clients.report_send_delay("other", Duration::ZERO);
        (0..60).for_each(|_| fixture.run_iterations(SECOND));
        assert_eq!(get_delay_s(&fixture), 7);
        assert_eq!(measure_allowed_lag(&mut fixture, &mut readers), 8, "transport = {transport}");
    }
}

#[test]
fn report_that_follows_the_first_delayed_events_covers_them() {
    for transport in TRANSPORTS {
        let mut fixture = create_fixture(MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 1);
        fixture.deliver_messages(&mut readers, 40_000, 4 * MIB);
        fixture.run_iterations(SECOND * 9 / 10);
        fixture.clients.report_send_delay(ORIGIN_NAME, 7 * SECOND);
        assert_eq!(measure_allowed_lag(&mut fixture, &mut readers), 7, "transport = {transport}");
    }
}

/// Bug 2201. The limit is 256 KiB. The reader stalls behind a burst, and then takes everything at once.
#[test]
fn stalled_reader_gets_a_backlog_that_overflows_only_after_a_delay() {
    for transport in TRANSPORTS {
        for (burst_bytes, stall_ms, delay_ms, is_disconnect_expected) in
            [(3 * MIB, 200, 0, true), (MIB, 200, 0, false), (3 * MIB, 0, 0, false), (3 * MIB, 200, 1000, false)]
        {
            println!("{transport}, burst_bytes = {burst_bytes}, stall_ms = {stall_ms}, delay_ms = {delay_ms}");
            let mut fixture = create_fixture(MIB / 4, 512 * MIB);
            let mut readers = fixture.connect_readers(transport, 1);
            fixture.deliver_messages(&mut readers, 40_000, burst_bytes);
            fixture.run_iterations(Duration::from_millis(stall_ms));
            fixture.clients.report_send_delay(ORIGIN_NAME, Duration::from_millis(delay_ms));
            let result = (0..50).try_for_each(|_| {
                let result = readers[0].receive_messages(u64::MAX);
                fixture.run_iterations(Duration::from_millis(2));
                result
            });
            if is_disconnect_expected {
                assert!(matches!(result, Err(Error::Disconnected(NoticeReason::SlowReader))), "{result:?}");
                assert!(readers[0].received_count as usize * 40_000 <= MIB);
            } else {
                assert_eq!(readers[0].received_count, readers[0].delivered_count, "{result:?}");
            }
        }
    }
}

/// Delivers `view_count` views that each list `member_count` members.
pub fn deliver_views(fixture: &mut Fixture, reader: &Reader, cause: ViewCause, view_count: u64, member_count: u64) {
    let mut members = Vec::new();
    (0..member_count).for_each(|connection_id| {
        Member { connection_id, is_suspended: false, name: "client@other" }.write(&mut members)
    });
    let (changed, snapshot) = (Members(&members), Members::default());
    for position in 1..=view_count {
        let mut frame = Vec::new();
        View { position, generation: 1, cause, group: "g", changed, snapshot }.write(&mut frame);
        fixture.clients.deliver_frame(reader.key, &frame);
    }
}

/// Bugs 1101 and 2181. One reader takes nothing, and the other needs 40 s for the views.
#[test]
fn burst_of_views_with_any_cause_evicts_only_the_reader_that_takes_nothing() {
    use ViewCause::*;
    for transport in TRANSPORTS {
        for cause in [Suspended, Resumed, DaemonStopped, DaemonFailed, Join, Leave, Disconnect] {
            let is_state_view = !matches!(cause, Join | Leave | Disconnect);
            let mut fixture = create_fixture(MIB, 512 * MIB);
            let mut readers = fixture.connect_readers(transport, 2);
            if is_state_view {
                report_state_change(&mut fixture, 0);
            }
            readers.iter().for_each(|reader| deliver_views(&mut fixture, reader, cause, 4000, 100));
            let mut view_count = 0;
            for index in 1..=410 {
                fixture.run_iterations(SECOND / 10);
                view_count += (0..10).filter(|_| matches!(readers[1].connection.try_receive(), Ok(Some(_)))).count();
                let expected_states = match index {
                    50 => [true; 2],
                    70 => [false, true],
                    _ => continue,
                };
                assert_eq!(list_states(&fixture, &readers), expected_states, "{transport}, {cause:?}, index = {index}");
            }
            assert_eq!(view_count, 4000, "{transport}, {cause:?}");
        }
    }
}

/// The reader takes 10 views of 2 kB per second, so it needs over 20 s to empty its socket.
#[test]
fn state_views_evict_no_reader_that_takes_a_part_of_its_socket_buffer() {
    let mut fixture = create_fixture(MIB, 512 * MIB);
    let mut readers = fixture.connect_readers(Transport::Socket, 1);
    report_state_change(&mut fixture, 0);
    deliver_views(&mut fixture, &readers[0], ViewCause::Suspended, 1000, 100);
    for index in 0..1000 {
        fixture.run_iterations(SECOND / 10);
        assert!(matches!(readers[0].connection.try_receive(), Ok(Some(_))), "index = {index}");
    }
}

/// Bug 2151. The group has 200 kB/s, and the daemon runs for 2 s of every 7 s. Version 0.2.0 needed two such periods.
#[test]
#[should_panic(expected = "the stalled reader is still connected")]
fn stalled_reader_is_evicted_within_three_long_pauses_of_its_daemon() {
    let mut fixture = create_fixture(MIB / 4, 512 * MIB);
    let mut readers = fixture.connect_readers(Transport::SharedMemory, 1);
    for _ in 0..3 {
        fixture.pause_daemon(5 * SECOND);
        fixture.report_lag(5 * SECOND);
        fixture.deliver_messages(&mut readers, 20_000, 1_400_000);
        fixture.resume_daemon();
        (0..10).for_each(|_| fixture.run_iterations(SECOND / 5));
    }
    assert!(!fixture.is_connected(&readers[0]), "the stalled reader is still connected");
}

/// Bug 2181. The group has 50 messages of 40 kB per second. The reader takes 100 events per second, and a view has 2 kB.
#[test]
fn messages_that_wait_behind_state_views_evict_no_fast_reader() {
    for transport in TRANSPORTS {
        let mut fixture = create_fixture(MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 1);
        report_state_change(&mut fixture, 0);
        deliver_views(&mut fixture, &readers[0], ViewCause::Suspended, 1500, 100);
        for index in 0..500 {
            fixture.deliver_messages(&mut readers, 40_000, 200_000);
            for _ in 0..10 {
                fixture.run_iterations(SECOND / 100);
                readers[0].receive_messages(1).unwrap_or_else(|error| panic!("{transport}, index = {index}: {error}"));
            }
        }
        assert_eq!(readers[0].received_count, readers[0].delivered_count, "transport = {transport}");
        assert_eq!(measure_allowed_lag(&mut fixture, &mut readers), 1, "the credit outlasts the backlog");
    }
}

/// Bug 1422.
#[test]
fn stalled_reader_is_evicted_after_the_steady_lag_of_a_long_suspension() {
    for (transport, lag_ms) in TRANSPORTS.into_iter().flat_map(|kind| [(kind, 300), (kind, 3000)]) {
        let report_lag = |fixture: &mut Fixture| fixture.report_lag(Duration::from_millis(lag_ms));
        let mut fixture = create_fixture(MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 1);
        for _ in 0..350 {
            report_lag(&mut fixture);
            fixture.run_iterations(SECOND / 10);
        }
        let lag_s = measure_allowed_lag_with(&mut fixture, &mut readers, report_lag);
        assert_eq!(lag_s, 1 + lag_ms / 1000, "transport = {transport}, lag_ms = {lag_ms}");
    }
}

/// The group has 400 kB/s. The readers take twice that, a tenth and nothing.
#[test]
fn catch_up_after_a_long_suspension_evicts_only_slow_readers() {
    for transport in TRANSPORTS {
        let mut fixture = create_fixture(MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 3);
        for index in 0..400 {
            fixture.report_lag(if index <= 200 { index * SECOND / 20 } else { Duration::ZERO });
            fixture.deliver_messages(&mut readers, 40_000, if index == 200 { 4 * MIB } else { 80_000 });
            fixture.run_iterations(SECOND / 5);
            readers[0].receive_messages(4).unwrap();
            _ = readers[1].receive_messages(u64::from(index % 5 == 0));
        }
        assert_eq!(list_states(&fixture, &readers), [true, false, false]);
        // A daemon that is removed during its suspension gets no resumption.
        fixture.state = State::Active;
        assert_eq!(measure_allowed_lag(&mut fixture, &mut readers), 1);
    }
}

/// The group has 500 kB/s, and the reader takes 600 kB/s.
#[test]
fn catch_up_evicts_no_fast_socket_reader_whose_limit_is_below_the_socket_buffer() {
    for (limit_bytes, catch_up_bytes) in [(MIB / 4, 2 * MIB), (MIB / 32, 2 * MIB), (MIB / 32, MIB / 2)] {
        println!("limit_bytes = {limit_bytes}, catch_up_bytes = {catch_up_bytes}");
        let mut fixture = create_fixture(limit_bytes, 512 * MIB);
        let mut readers = fixture.connect_readers(Transport::Socket, 1);
        fixture.report_lag(SECOND * catch_up_bytes as u32 / 500_000);
        fixture.deliver_messages(&mut readers, 2000, catch_up_bytes);
        fixture.resume_daemon();
        for index in 0..2000 {
            fixture.deliver_messages(&mut readers, 2000, 10_000);
            fixture.run_iterations(Duration::ZERO);
            readers[0].receive_messages(6).unwrap();
            fixture.run_iterations(SECOND / 50);
            assert!(index < 1249 || readers[0].received_count == readers[0].delivered_count);
        }
        assert_eq!(measure_allowed_lag(&mut fixture, &mut readers), 1, "the delay outlasts the backlog");
    }
}

/// The group has 400 kB/s, and the reader takes 600 kB/s.
#[test]
fn fast_reader_keeps_its_allowed_lag_when_a_high_lag_ends_without_a_resumption() {
    for transport in TRANSPORTS {
        let mut fixture = create_fixture(MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 1);
        for _ in 0..35 {
            fixture.report_lag(10 * SECOND);
            fixture.run_iterations(SECOND);
        }
        fixture.deliver_messages(&mut readers, 40_000, 4 * MIB);
        for _ in 0..150 {
            fixture.deliver_messages(&mut readers, 40_000, 80_000);
            fixture.report_lag(Duration::ZERO);
            fixture.run_iterations(SECOND / 5);
            readers[0].receive_messages(3).unwrap();
        }
        assert_eq!(readers[0].received_count, readers[0].delivered_count, "transport = {transport}");
    }
}

#[test]
fn reader_that_connects_after_a_delay_gets_only_what_remains_of_it() {
    let mut fixture = create_fixture(MIB, 512 * MIB);
    let _earlier_readers = fixture.connect_readers(Transport::SharedMemory, 1);
    fixture.pause_daemon(5 * SECOND);
    fixture.run_iterations(5 * SECOND / 2);
    let mut readers = fixture.connect_readers(Transport::SharedMemory, 1);
    assert_eq!(measure_allowed_lag(&mut fixture, &mut readers), 3);
}

#[test]
fn catch_up_is_stored_once_and_evicts_only_the_readers_that_are_slower_than_their_group() {
    for_each_variant(|transport, payload_bytes| {
        let mut fixture = create_fixture(MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 4);
        fixture.deliver_catch_up(&mut readers, payload_bytes, 10 * SECOND);
        assert_eq!(fixture.clients.get_counters().slow_reader_count, 0);
        assert!((fixture.clients.get_counters().receive_memory_bytes as usize) < 8 * MIB);
        // The group has 400 kB/s. The readers take twice that, nine tenths, half of it and nothing.
        let step_count = (40_000 / payload_bytes) as u64;
        for index in 0..1000 {
            fixture.deliver_messages(&mut readers, payload_bytes, 40_000);
            fixture.run_iterations(SECOND / 10);
            readers[0].receive_messages(2 * step_count).unwrap();
            _ = readers[1].receive_messages(step_count * u64::from(index % 10 != 0));
            _ = readers[2].receive_messages(step_count * (index % 2));
            assert!(index < 350 || list_states(&fixture, &readers[2..]) == [false, false]);
        }
        assert_eq!(list_states(&fixture, &readers), [true, false, false, false]);
        fixture.drain_reader(&mut readers[0]);
        assert_eq!(measure_allowed_lag(&mut fixture, &mut readers), 1);
    });
}

/// The daemon sees only the reads from the socket, so the readers imitate those of a library that reads ahead for a send.
#[test]
fn socket_reader_that_has_read_ahead_may_read_slowly_until_its_group_has_caught_up() {
    for payload_bytes in PAYLOAD_SIZES {
        for read_ahead_index in [0, 25] {
            let mut fixture = create_fixture(2 * MIB, 512 * MIB);
            let mut readers = fixture.connect_readers(Transport::Socket, 2);
            (0..2).for_each(|_| fixture.deliver_catch_up(&mut readers, payload_bytes, 42 * SECOND));
            // The group has 200 kB/s. Besides their read-ahead, the readers take 80 kB/s and nothing.
            let step_count = (40_000 / payload_bytes) as u64;
            for index in 0..700 {
                fixture.deliver_messages(&mut readers, payload_bytes, 40_000 * (index % 2));
                for _ in 0..45 * usize::from(index == read_ahead_index) {
                    readers.iter_mut().for_each(|reader| reader.receive_messages(step_count).unwrap());
                    fixture.run_iterations(Duration::ZERO);
                }
                fixture.run_iterations(SECOND / 10);
                _ = readers[0].receive_messages(step_count * u64::from(index % 5 == 0));
                assert!(index > read_ahead_index + 100 || fixture.is_connected(&readers[0]));
            }
            assert_eq!(list_states(&fixture, &readers), [false, false], "payload_bytes = {payload_bytes}");
        }
    }
}

/// Returns a socket reader that has sent a request and taken 8 MB of a catch-up of 12 MiB: twice its limit, as one result of
/// Python's `receive_batch` and a full buffer are. Its group has 800 kB/s.
fn read_two_buffers_ahead(payload_bytes: usize) -> (Fixture, Vec<Reader>) {
    let mut fixture = create_fixture(4 * MIB, 512 * MIB);
    let mut readers = fixture.connect_readers(Transport::Socket, 1);
    readers[0].connection.join("g").unwrap();
    (0..3).for_each(|_| fixture.deliver_catch_up(&mut readers, payload_bytes, 16 * SECOND));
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
fn delay_expires_after_a_read_ahead_although_the_client_keeps_sending() {
    let (mut fixture, mut readers) = read_two_buffers_ahead(40_000);
    fixture.drain_reader(&mut readers[0]);
    for _ in 0..32 {
        readers[0].connection.join("g").unwrap();
        fixture.deliver_messages(&mut readers, 40_000, 40_000);
        fixture.run_iterations(SECOND);
        readers[0].receive_messages(1).unwrap();
    }
    assert_eq!(measure_allowed_lag(&mut fixture, &mut readers), 1);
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
fn flush_after_each_message_of_a_catch_up_can_read_its_credit() {
    for transport in [Transport::SharedMemory, Transport::Socket] {
        let mut fixture = create_fixture(MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 1);
        fixture.deliver_catch_up(&mut readers, 40_000, 10 * SECOND);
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
        fixture.deliver_catch_up(&mut readers, payload_bytes, SECOND / 2);
        (0..7).for_each(|_| fixture.run_iterations(SECOND));
        assert!(!fixture.is_connected(&readers[0]));
    });
}

#[test]
fn lasting_delay_of_an_origin_keeps_only_the_readers_that_are_faster_than_their_group() {
    for_each_variant(|transport, payload_bytes| {
        let mut fixture = create_fixture(MIB, 512 * MIB);
        let mut readers = fixture.connect_readers(transport, 3);
        fixture.clients.report_send_delay(ORIGIN_NAME, 18 * SECOND);
        // The group has 400 kB/s, and ten times that in the first 2 s. The readers take 800 kB/s, 200 kB/s and nothing.
        let step_count = (40_000 / payload_bytes) as u64;
        for index in 0..600 {
            fixture.deliver_messages(&mut readers, payload_bytes, if index < 20 { 400_000 } else { 40_000 });
            fixture.run_iterations(SECOND / 10);
            readers[0].receive_messages(2 * step_count).unwrap();
            _ = readers[1].receive_messages(step_count * (index % 2));
        }
        assert_eq!(list_states(&fixture, &readers), [true, false, false]);
        fixture.drain_reader(&mut readers[0]);
    });
}

#[test]
fn lasting_delay_of_an_origin_exempts_no_slow_reader_of_bursts() {
    let mut fixture = create_fixture(MIB, 512 * MIB);
    let mut readers = fixture.connect_readers(Transport::SharedMemory, 1);
    fixture.clients.report_send_delay(ORIGIN_NAME, 8 * SECOND);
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
        fixture.clients.report_send_delay(ORIGIN_NAME, if is_suspended { Duration::ZERO } else { 4 * SECOND });
        for _ in 0..15 {
            if is_suspended {
                (0..2).for_each(|index| report_state_change(&mut fixture, index));
            }
            fixture.deliver_messages(&mut readers, 40_000, 2_000_000);
            for _ in 0..20 {
                fixture.run_iterations(SECOND / 5);
                readers[0].receive_messages(3).unwrap();
                _ = readers[1].receive_messages(1);
            }
        }
        assert_eq!(
            list_states(&fixture, &readers),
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
    for _ in 0..30 {
        fixture.pause_daemon(5 * SECOND);
        fixture.report_lag(5 * SECOND);
        fixture.deliver_messages(&mut readers, 20_000, 1_000_000);
        fixture.resume_daemon();
        for _ in 0..10 {
            fixture.deliver_messages(&mut readers, 20_000, 40_000);
            fixture.run_iterations(SECOND / 5);
            _ = readers[0].receive_messages(3);
        }
    }
    assert_eq!(list_states(&fixture, &readers), [true, false]);
}

/// The group has 200 kB/s. The reader takes 250 kB/s, but the suspended daemon runs for only 0.2 s of every 0.6 s.
#[test]
fn short_pauses_during_a_long_suspension_evict_no_fast_reader() {
    let mut fixture = create_fixture(MIB / 4, 512 * MIB);
    let mut readers = fixture.connect_readers(Transport::Socket, 1);
    for _ in 0..300 {
        fixture.pause_daemon(2 * SECOND / 5);
        fixture.report_lag(2 * SECOND / 5);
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
            fixture.pause_daemon(Duration::from_millis(pause_ms));
            fixture.deliver_messages(&mut readers, 10_000, 200 * pause_ms as usize);
            for index in 0..4 {
                fixture.deliver_messages(&mut readers, 10_000, 10_000);
                _ = readers[0].receive_messages(1 + u64::from(index == 0));
                fixture.run_iterations(SECOND / 20);
            }
            _ = readers[1].receive_messages(1);
        }
        let states = list_states(&fixture, &readers);
        assert_eq!(states, [true, false, false], "transport = {transport}, pause_ms = {pause_ms}");
    }
}

/// The group has 400 kB/s, and the daemon is suspended once in each `period_s`. Returns which of the readers that take
/// 600 kB/s, 40 kB/s, and 600 kB/s for only 20 s, are connected after 90 s.
fn read_through_suspensions(transport: Transport, period_s: usize) -> Vec<bool> {
    let mut fixture = create_fixture(MIB, 512 * MIB);
    let mut readers = fixture.connect_readers(transport, 3);
    for index in 0..450 {
        if index % (5 * period_s) == 0 {
            fixture.report_lag(period_s as u32 * SECOND);
            fixture.deliver_messages(&mut readers, 40_000, period_s * 400_000);
            fixture.resume_daemon();
        }
        fixture.run_iterations(SECOND / 5);
        readers[0].receive_messages(3).unwrap();
        _ = readers[1].receive_messages(u64::from(index % 5 == 0));
        _ = readers[2].receive_messages(if index < 100 { 3 } else { 0 });
    }
    list_states(&fixture, &readers)
}

#[test]
fn recurring_suspensions_of_its_daemon_keep_no_slow_reader() {
    for transport in TRANSPORTS {
        assert_eq!(read_through_suspensions(transport, 4), [true, false, false], "transport = {transport}");
    }
}

/// Bug 1160.
#[test]
fn suspensions_in_every_second_keep_no_slow_reader() {
    for transport in TRANSPORTS {
        assert_eq!(read_through_suspensions(transport, 1), [true, false, false], "transport = {transport}");
    }
}

/// The group has 200 kB/s, and the reader takes twice that. The sends of 30 s arrive in three parts, or those of 100 s in one.
#[test]
fn reported_delay_evicts_no_fast_reader_if_it_is_long_or_ends_in_steps() {
    for transport in TRANSPORTS {
        for (burst_indexes, burst_bytes) in [(&[0, 20, 40][..], 2_000_000), (&[0, 4, 8, 12, 16], 4_000_000)] {
            let mut fixture = create_fixture(MIB / 4, 512 * MIB);
            let mut readers = fixture.connect_readers(transport, 1);
            let delay = SECOND * (burst_indexes.len() * burst_bytes / 200_000) as u32;
            fixture.clients.report_send_delay(ORIGIN_NAME, delay);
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
