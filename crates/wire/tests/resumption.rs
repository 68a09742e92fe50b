//! Cursors, and the encodings of the capabilities `grant`, `subscriptions`, `resending` and `left_targets`.

use ordercast_wire::DecodeError;
use ordercast_wire::cursor::Cursor;
use ordercast_wire::handshake::{Answer, Grant, Welcome};
use ordercast_wire::leave::LeaveRequest;
use ordercast_wire::predecessor::{Outcome, Predecessor};
use ordercast_wire::session::JoinRefusal;
use ordercast_wire::subscription::{HistoryGap, Prefix, Start, SubscriptionEvent, SubscriptionRequest, Target};
use proptest::prelude::*;

const PREFIX: Prefix = Prefix { prefix: "t/", shard_index: 1, shard_count: 8 };
const PREFIX_DIGITS: &str = "02 742f 01000000 08000000";

#[track_caller]
fn assert_encoding(write: impl FnOnce(&mut Vec<u8>), expected_digits: &str) {
    let mut frame = Vec::new();
    write(&mut frame);
    assert_eq!(String::from_iter(frame.iter().map(|byte| format!("{byte:02x}"))), expected_digits.replace(' ', ""));
}

#[test]
fn requests_have_the_specified_encodings() {
    let start = Start::After(Cursor { generation: 7, position: 10 });
    let request = SubscriptionRequest::Subscribe { start, targets: vec![Target::Group("g"), Target::Prefix(PREFIX)] };
    let expected_digits = format!("21000000 07 01 0700000000000000 0a00000000000000 00 01 67 01 {PREFIX_DIGITS}");
    assert_encoding(|frame| request.write(frame), &expected_digits);
    for (start, expected_digits) in [(Start::Now, "02000000 07 00"), (Start::Oldest, "02000000 07 02")] {
        assert_encoding(
            |frame| SubscriptionRequest::Subscribe { start, targets: vec![] }.write(frame),
            expected_digits,
        );
    }
    assert_encoding(
        |frame| SubscriptionRequest::Unsubscribe(PREFIX).write(frame),
        &format!("0c000000 08 {PREFIX_DIGITS}"),
    );
    let predecessor = Predecessor { generation: 7, connection_id: 1234 };
    assert_encoding(|frame| predecessor.write(frame), "11000000 09 0700000000000000 d204000000000000");
}

#[test]
fn leaves_have_the_specified_encodings() {
    let request = LeaveRequest::TrackedLeave { leave_id: 5, target: Target::Group("g") };
    assert_encoding(|frame| request.write(frame), "0c000000 0b 0500000000000000 00 01 67");
    let request =
        LeaveRequest::Resubscribe { leave_ids: vec![5], start: Start::Oldest, targets: vec![Target::Group("g")] };
    assert_encoding(|frame| request.write(frame), "11000000 0c 01000000 0500000000000000 02 00 01 67");
}

#[test]
fn each_leave_id_needs_a_target() {
    let mut frame = Vec::new();
    LeaveRequest::Resubscribe { leave_ids: vec![5], start: Start::Now, targets: vec![] }.write(&mut frame);
    assert_eq!(LeaveRequest::decode(&frame), Err(DecodeError::InvalidValue { field: "leave_count", value: 1 }));
}

#[test]
fn events_have_the_specified_encodings() {
    for (event, expected_digits) in [
        (
            SubscriptionEvent::Subscription { position: 10, is_subscribed: true, prefix: PREFIX },
            format!("15000000 16 0a00000000000000 01 {PREFIX_DIGITS}"),
        ),
        (
            SubscriptionEvent::SubscriptionRefused { reason: JoinRefusal::AccessDenied, prefix: PREFIX },
            format!("0d000000 17 02 {PREFIX_DIGITS}"),
        ),
        (SubscriptionEvent::Progress { position: 10, is_replaying: true }, "0a000000 19 0a00000000000000 01".into()),
        (SubscriptionEvent::HistoryUnavailable(HistoryGap::OtherGeneration), "02000000 1a 02".into()),
    ] {
        assert_encoding(|frame| event.write(frame), &expected_digits);
    }
    assert_encoding(|frame| Outcome::Unknown.write(frame), "01000000 1b");
    let outcome = Outcome::Known { request_count: 3, denied_send_count: 1 };
    assert_encoding(|frame| outcome.write(frame), "11000000 1b 0300000000000000 0100000000000000");
}

#[test]
fn shard_index_must_be_below_shard_count() {
    for (shard_index, shard_count) in [(0, 0), (8, 8)] {
        let mut frame = Vec::new();
        SubscriptionRequest::Unsubscribe(Prefix { shard_index, shard_count, ..PREFIX }).write(&mut frame);
        let expected_error = DecodeError::InvalidValue { field: "shard_index", value: shard_index.into() };
        assert_eq!(SubscriptionRequest::decode(&frame), Err(expected_error));
    }
}

#[test]
fn prefix_matches_one_shard_and_no_reserved_name() {
    // The CRC-32 of this name is the algorithm's check value, 0xcbf43926.
    let matches_shard =
        |&shard_index: &u32| Prefix { prefix: "12", shard_index, shard_count: 16 }.matches_group("123456789");
    assert_eq!(Vec::from_iter((0..16).filter(matches_shard)), [6]);
    let everything = Prefix { prefix: "", shard_index: 0, shard_count: 1 };
    assert_eq!(
        ["g", "$daemons", "@00000000000004d2@d1"].map(|group| everything.matches_group(group)),
        [true, false, false]
    );
    assert!(!Prefix { prefix: "t/", ..everything }.matches_group("t"));
}

#[test]
fn grant_is_an_optional_suffix_of_the_welcome() {
    let welcome = Welcome {
        connection_id: 1,
        send_window_bytes: 2,
        receive_limit_bytes: 3,
        silence_timeout_ms: 4,
        name: "c1@d1",
    };
    for grant in [None, Some(Grant { capabilities: 65, generation: 7 })] {
        let frame = welcome.encode(grant);
        assert_eq!(Answer::decode(&frame), Ok(Answer::Welcome(welcome)));
        assert_eq!(welcome.read_grant(&frame), grant);
    }
}

#[test]
fn malformed_cursor_is_refused() {
    for text in
        ["", "42", "b791-42", "000000000000B791-42", "000000000000b791-", "000000000000b791-+42", "+00000000000b791-42"]
    {
        let message = text.parse::<Cursor>().unwrap_err().to_string();
        assert!(message.starts_with(&format!("{text:?} is not a cursor")), "{message}");
    }
}

proptest! {
    #[test]
    fn cursor_survives_a_text_file(generation: u64, position: u64, line_ending in "(\r?\n)?") {
        let cursor = Cursor { generation, position };
        prop_assert_eq!(format!("{cursor}{line_ending}").parse(), Ok(cursor));
    }
}
