//! Each check of the monitor, with an event that fails it.

use ordercast::ViewCause;
use ordercast_audit::history::{DIRECT_GROUP, View};
use ordercast_audit::monitor::Monitor;
use ordercast_audit::payload::{Envelope, Header, build_payload};
use ordercast_audit::promise::Promise;

const GROUP: u32 = 7;
const OWN: Envelope = Envelope { sender: 1, is_safe: false, groups: &[GROUP] };
const OTHER: Envelope = Envelope { sender: 2, ..OWN };

fn receive_view(
    monitor: &mut Monitor,
    position: u64,
    cause: ViewCause,
    member: u64,
    snapshot: &[u64],
) -> Result<(), Promise> {
    let mut view = View { group: GROUP, cause, changed: vec![member], member_digest: 0 };
    monitor.check_view(1, position, &mut view, snapshot).map_err(|violation| violation.promise)
}

/// Returns the number of events that were compared with the echo.
fn receive_message(
    monitor: &mut Monitor,
    position: u64,
    envelope: Envelope,
    header: &Header,
) -> Result<usize, Promise> {
    let result = monitor.check_message(position, envelope, &build_payload(envelope, header, b"text"));
    result.map(|(_, compared_count)| compared_count).map_err(|violation| violation.promise)
}

fn build_header(send_index: u32) -> Header {
    Header { send_index, ..Header::default() }
}

/// Returns connections 1 and 2, which joined `GROUP` at positions 1 and 2.
fn build_members() -> [Monitor; 2] {
    let [mut first, mut second] = [1, 2].map(Monitor::new);
    first.expect_join(GROUP);
    second.expect_join(GROUP);
    receive_view(&mut first, 1, ViewCause::Join, 1, &[1]).unwrap();
    receive_view(&mut first, 2, ViewCause::Join, 2, &[]).unwrap();
    receive_view(&mut second, 2, ViewCause::Join, 2, &[1, 2]).unwrap();
    [first, second]
}

#[test]
fn members_with_equal_events_pass() {
    let [mut first, mut second] = build_members();
    second.expect_send(0, &[GROUP]);
    for monitor in [&mut first, &mut second] {
        receive_message(monitor, 3, OTHER, &build_header(0)).unwrap();
    }
    assert_eq!(receive_message(&mut first, 4, OTHER, &second.build_header(1, GROUP)), Ok(2));
    assert_eq!(second.check_drained(true), Ok(()));
}

#[test]
fn a_changed_payload_sender_service_or_group_list_fails() {
    let payload = build_payload(OTHER, &build_header(0), b"text");
    let mut changed_payload = payload.clone();
    *changed_payload.last_mut().unwrap() ^= 1;
    for (envelope, payload) in [
        (OTHER, &changed_payload),
        (Envelope { sender: 3, ..OTHER }, &payload),
        (Envelope { is_safe: true, ..OTHER }, &payload),
        (Envelope { groups: &[GROUP, 8], ..OTHER }, &payload),
    ] {
        let [mut first, _] = build_members();
        assert_eq!(first.check_message(3, envelope, payload).unwrap_err().promise, Promise::Integrity);
    }
}

#[test]
fn a_duplicate_or_a_new_generation_fails() {
    let [mut first, mut second] = build_members();
    receive_message(&mut first, 3, OTHER, &build_header(0)).unwrap();
    assert_eq!(receive_message(&mut first, 3, OTHER, &build_header(0)), Err(Promise::OneOrder));
    second.generation = Some(2);
    assert_eq!(receive_view(&mut second, 3, ViewCause::Join, 3, &[]), Err(Promise::OneOrder));
}

#[test]
fn a_reply_before_its_cause_fails() {
    let [mut first, _] = build_members();
    let header = Header { seen_position: 4, ..Header::default() };
    assert_eq!(receive_message(&mut first, 3, OTHER, &header), Err(Promise::Causality));
}

#[test]
fn an_event_outside_the_membership_fails() {
    let [mut first, _] = build_members();
    first.expect_leave(GROUP);
    receive_view(&mut first, 3, ViewCause::Leave, 1, &[]).unwrap();
    assert_eq!(receive_message(&mut first, 4, OTHER, &build_header(0)), Err(Promise::MembersOnly));
    assert_eq!(receive_view(&mut first, 5, ViewCause::Leave, 2, &[]), Err(Promise::MembersOnly));
    let direct = Envelope { groups: &[DIRECT_GROUP], ..OTHER };
    assert_eq!(receive_message(&mut first, 6, direct, &build_header(0)), Err(Promise::MembersOnly));
}

#[test]
fn a_skipped_refused_or_overtaken_own_request_fails() {
    let [mut first, mut second] = build_members();
    first.expect_send(0, &[GROUP]);
    first.expect_send(1, &[GROUP]);
    assert_eq!(receive_message(&mut first, 3, OWN, &build_header(1)), Err(Promise::SenderOrder));
    assert_eq!(receive_message(&mut second, 3, OTHER, &build_header(0)), Err(Promise::SenderOrder));
    second.expect_send(1, &[GROUP]);
    second.expect_leave(GROUP);
    assert_eq!(receive_view(&mut second, 4, ViewCause::Leave, 2, &[]), Err(Promise::SenderOrder));
}

#[test]
fn an_event_that_only_the_sender_or_only_the_recipient_has_fails() {
    for complete_index in 0..2 {
        let mut members = build_members();
        receive_message(&mut members[complete_index], 3, Envelope { sender: 3, ..OTHER }, &build_header(0)).unwrap();
        members.iter_mut().for_each(|monitor| receive_view(monitor, 4, ViewCause::Join, 4, &[]).unwrap());
        let [first, second] = &mut members;
        assert_eq!(receive_message(first, 5, OTHER, &second.build_header(0, GROUP)), Err(Promise::NoGap));
    }
}

#[test]
fn a_wrong_snapshot_fails() {
    let [mut first, _] = build_members();
    let [mut third, mut fourth] = [3, 4].map(Monitor::new);
    third.expect_join(GROUP);
    receive_view(&mut third, 3, ViewCause::Join, 3, &[1, 3]).unwrap();
    receive_view(&mut first, 3, ViewCause::Join, 3, &[]).unwrap();
    assert_eq!(receive_message(&mut third, 4, OWN, &first.build_header(0, GROUP)), Err(Promise::NoGap));
    fourth.expect_join(GROUP);
    assert_eq!(receive_view(&mut fourth, 5, ViewCause::Join, 4, &[1, 2, 3]), Err(Promise::ViewAgreement));
}

#[test]
fn a_missing_marker_fails() {
    let [mut first, second] = build_members();
    first.expect_send(0, &[DIRECT_GROUP]);
    assert_eq!(first.check_drained(true).unwrap_err().promise, Promise::Drain);
    assert_eq!(second.check_drained(false).unwrap_err().promise, Promise::Drain);
}

#[test]
fn only_safe_messages_of_its_groups_follow_a_tail_marker() {
    const SAFE: Envelope = Envelope { is_safe: true, ..OWN };
    let receive_tail_message = |monitor: &mut Monitor, position, envelope| {
        let payload = build_payload(envelope, &build_header(1), b"text");
        monitor.check_tail_message(position, envelope, &payload).map_err(|violation| violation.promise)
    };
    let [mut monitor, _] = build_members();
    monitor.expect_send(0, &[GROUP]);
    monitor.check_tail_marker().unwrap();
    assert_eq!(receive_tail_message(&mut monitor, 10, SAFE), Ok(()));
    assert_eq!(monitor.last_position, 2);
    assert_eq!(receive_tail_message(&mut monitor, 10, SAFE), Err(Promise::OneOrder));
    assert_eq!(receive_tail_message(&mut monitor, 11, OWN), Err(Promise::NoGap));
    assert_eq!(receive_tail_message(&mut monitor, 12, Envelope { groups: &[8], ..SAFE }), Err(Promise::MembersOnly));
    assert_eq!(receive_view(&mut monitor, 13, ViewCause::Leave, 2, &[]), Err(Promise::NoGap));
    assert_eq!(monitor.check_tail_marker().unwrap_err().promise, Promise::NoGap);
}
