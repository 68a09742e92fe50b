//! The receive window of a socket client. The fixture orders no request, so a flush that reads every frame times out.

use std::time::Duration;

use ordercast::{Error, EventRef, Service, Transport};
use ordercast_wire::event::NoticeReason;
use ordercast_wire::predecessor::Outcome;

use super::fixture::*;
use super::slow_readers::{MIB, SECOND, create_fixture};

const STEP: Duration = Duration::from_millis(1);

/// Returns a reader with a limit of 1 MiB, which waits in a flush while `total_bytes` of messages arrive.
fn create_flushing_reader(payload_bytes: usize, total_bytes: usize) -> (Fixture, Reader) {
    let mut fixture = create_fixture(MIB, 512 * MIB);
    let mut reader = fixture.connect_reader(Transport::Socket);
    reader.connection.join("g").unwrap();
    for _ in 0..total_bytes / 200_000 {
        fixture.deliver_messages(std::slice::from_mut(&mut reader), payload_bytes, 200_000);
        let result = reader.connection.flush(Some(Duration::ZERO));
        assert!(matches!(result, Err(Error::Timeout)), "{result:?}");
        fixture.run_iterations(STEP);
    }
    (fixture, reader)
}

fn get_deferred_bytes(fixture: &Fixture, reader: &Reader) -> usize {
    fixture.clients.connections[reader.key].receive_queue.deferred.get_byte_count()
}

#[test]
fn events_beyond_the_window_wait_until_the_application_receives() {
    for payload_bytes in PAYLOAD_SIZES {
        let (mut fixture, mut reader) = create_flushing_reader(payload_bytes, 3_400_000);
        assert!(get_deferred_bytes(&fixture, &reader) > 0);
        // Without a window, the library, the socket and the daemon hold less together.
        (0..5).for_each(|_| fixture.run_iterations(SECOND));
        fixture.drain_reader(&mut reader);
    }
}

/// Returns whether the flush after 200,000 further bytes has failed with `ReceiveBufferFull`.
fn deliver_and_flush(fixture: &mut Fixture, reader: &mut Reader) -> bool {
    fixture.deliver_messages(std::slice::from_mut(reader), 40_000, 200_000);
    let is_buffer_full = matches!(reader.connection.flush(Some(Duration::ZERO)), Err(Error::ReceiveBufferFull));
    fixture.run_iterations(STEP);
    is_buffer_full
}

/// Bug 4483. The messages are those of other clients.
#[test]
fn reader_that_receives_only_at_a_full_buffer_is_not_evicted() {
    let (mut fixture, mut reader) = create_flushing_reader(40_000, 0);
    for _ in 0..2 {
        assert!((0..50).any(|_| deliver_and_flush(&mut fixture, &mut reader)), "no flush has failed");
        (0..5).for_each(|_| fixture.run_iterations(SECOND));
        fixture.drain_reader(&mut reader);
    }
}

/// Bug 4484.
#[test]
fn window_of_a_replay_excludes_the_receive_limit() {
    let (mut fixture, mut reader) = create_flushing_reader(40_000, 0);
    fixture.clients.record_held_bytes(reader.key, 1);
    assert!(!(0..12).any(|_| deliver_and_flush(&mut fixture, &mut reader)));
    assert!(get_deferred_bytes(&fixture, &reader) > MIB / 2);
    fixture.drain_reader(&mut reader);
}

#[test]
fn reader_that_only_flushes_is_evicted() {
    let (mut fixture, mut reader) = create_flushing_reader(40_000, 0);
    (0..10 * MIB / 200_000).for_each(|_| _ = deliver_and_flush(&mut fixture, &mut reader));
    (0..5).for_each(|_| fixture.run_iterations(SECOND));
    assert!(!fixture.is_connected(&reader));
}

#[test]
fn window_frame_passes_a_frame_that_waits_for_a_confirmation() {
    let (mut fixture, mut reader) = create_flushing_reader(40_000, 3_400_000);
    while reader.connection.send(Service::Agreed, &["g"], &[0; 10_000]).is_ok() {
        fixture.run_iterations(STEP);
    }
    fixture.run_iterations(STEP);
    assert!(fixture.clients.connections[reader.key].is_throttled);
    fixture.drain_reader(&mut reader);
}

#[test]
fn outcome_passes_the_deferred_events_but_no_fragment() {
    for awaits_window in [true, false] {
        let (mut fixture, mut reader) = create_flushing_reader(100_000, if awaits_window { 3_400_000 } else { 0 });
        if !awaits_window {
            fixture.deliver_messages(std::slice::from_mut(&mut reader), MIB, 2 * MIB);
        }
        let deferred = &fixture.clients.connections[reader.key].receive_queue.deferred;
        assert_eq!(deferred.has_partial_frame(), !awaits_window);
        let mut frame = Vec::new();
        Outcome::Unknown.write(&mut frame);
        fixture.clients.deliver_frame(reader.key, &frame);
        let mut message_count = 0;
        let has_outcome = (0..1000).any(|_| {
            fixture.run_iterations(STEP);
            let event = reader.connection.try_receive_ref().unwrap();
            message_count += u64::from(matches!(event, Some(EventRef::Message(_))));
            event == Some(EventRef::Outcome(Outcome::Unknown))
        });
        assert!(has_outcome && message_count < reader.delivered_count, "message_count = {message_count}");
    }
}

#[test]
fn stop_delivers_the_events_beyond_the_window_without_a_backlog_file() {
    let (mut fixture, mut reader) = create_flushing_reader(40_000, 6 * MIB);
    fixture.clients.end_client(reader.key, NoticeReason::DaemonStopped);
    let error = (0..1000).find_map(|_| {
        fixture.run_iterations(STEP);
        reader.receive_messages(u64::MAX).err()
    });
    assert!(matches!(error, Some(Error::Disconnected(NoticeReason::DaemonStopped))), "{error:?}");
    assert_eq!(reader.received_count, reader.delivered_count);
}
