//! The frame codecs against the protocol document, valid values and arbitrary bytes.

#[path = "support/decoders.rs"]
mod decoders;

use ordercast_wire::DecodeError;
use ordercast_wire::buffer::{ByteQueue, ReadOutcome};
use ordercast_wire::frame::write_frame;
use ordercast_wire::handshake::{Hello, Opening, Transport};
use ordercast_wire::limits::{MAX_GROUP_NAME_BYTES, MAX_GROUPS_PER_SEND, MAX_PAYLOAD_BYTES};
use ordercast_wire::request::{Content, Request, Service};
use ordercast_wire::session::{ClientFrame, MAX_REQUEST_FRAME_BYTES, SEND_FRAME};
use proptest::collection::vec;
use proptest::prelude::*;

fn encode_send(groups: &[impl AsRef<str>], payload: &[u8]) -> Vec<u8> {
    let mut frame = Vec::new();
    write_frame(&mut frame, SEND_FRAME, |output| Content::write(output, Service::Agreed, groups, payload));
    frame
}

#[test]
fn encoders_produce_the_documented_example() {
    let mut frames = Vec::new();
    let hello = Hello { transport: Transport::Socket, receives_own_messages: true, receive_limit_bytes: 0, name: "c1" };
    Opening::Hello(hello).write(&mut frames);
    ClientFrame::Request(Request::Join("g")).write(&mut frames);
    frames.extend(encode_send(&["g"], b"hi"));
    let document = include_str!("../../../docs/internals/client-protocol.md");
    let example: String = document.split("```").nth(1).unwrap().split_whitespace().skip(1).collect();
    assert_eq!(frames.iter().map(|byte| format!("{byte:02x}")).collect::<String>(), example);
}

#[test]
fn largest_send_has_the_maximum_frame_size() {
    let groups = vec!["g".repeat(MAX_GROUP_NAME_BYTES); MAX_GROUPS_PER_SEND];
    let frame = encode_send(&groups, &vec![0; MAX_PAYLOAD_BYTES]);
    assert_eq!(frame.len(), MAX_REQUEST_FRAME_BYTES);
    assert!(ClientFrame::decode(&frame).is_ok());
    assert_eq!(
        ClientFrame::decode(&encode_send(&["g"], &vec![0; MAX_PAYLOAD_BYTES + 1])),
        Err(DecodeError::InvalidValue { field: "payload length", value: MAX_PAYLOAD_BYTES as u64 + 1 })
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    /// Mostly small bytes, which are valid as lengths, enumerations and UTF-8.
    #[test]
    fn decoders_accept_or_reject_any_body(
        frame_type in prop_oneof![0x01..=0x0cu8, 0x10..=0x1bu8, 0x20..=0x25u8],
        has_version: bool,
        body in vec(prop_oneof![6 => Just(0u8), 6 => 1..4u8, 1 => any::<u8>()], 0..60),
    ) {
        let mut frame = Vec::new();
        write_frame(&mut frame, frame_type, |output| {
            output.extend(has_version.then_some([1, 0, 0, 0]).into_iter().flatten().chain(body));
        });
        (0..=frame.len()).for_each(|byte_count| decoders::check_decoders(&frame[..byte_count]));
    }

    #[test]
    fn send_survives_encoding(groups in vec("\\PC{1,20}", 1..5), payload in vec(any::<u8>(), 0..100)) {
        let frame = encode_send(&groups, &payload);
        let Ok(ClientFrame::Request(Request::Send(content))) = ClientFrame::decode(&frame) else { panic!("not a send") };
        prop_assert_eq!(content.groups.collect::<Vec<_>>(), groups);
        prop_assert_eq!(content.payload, payload);
    }

    #[test]
    fn byte_queue_is_first_in_first_out(steps in vec((vec(any::<u8>(), 0..40), 0..50usize, any::<bool>()), 0..20)) {
        let (mut queue, mut expected_bytes) = (ByteQueue::default(), Vec::new());
        for (bytes, consumed_count, shrinks) in steps {
            let expected_outcome = if bytes.len() >= 30 { ReadOutcome::LimitReached } else { ReadOutcome::Ended };
            prop_assert_eq!(queue.read_from(&bytes[..], 30), expected_outcome);
            expected_bytes.extend(bytes.iter().take(30));
            let consumed_bytes: Vec<u8> = expected_bytes.drain(..consumed_count.min(expected_bytes.len())).collect();
            prop_assert_eq!(queue.consume(consumed_bytes.len()), consumed_bytes);
            if shrinks {
                queue.shrink();
            }
            prop_assert_eq!(queue.get_bytes(), &expected_bytes);
        }
    }

    #[test]
    fn byte_queue_keeps_random_writes_across_discards_and_moves(
        steps in vec((0..60usize, vec(any::<u8>(), 0..40), 0..50usize, any::<bool>()), 0..30),
    ) {
        let [mut source, mut destination] = [(); 2].map(|()| ByteQueue::default());
        let (mut expected_source, mut expected_destination) = (Vec::new(), Vec::new());
        for (offset, bytes, discarded_count, moves) in steps {
            source.write_at(offset, &bytes);
            expected_source.resize(expected_source.len().max(offset + bytes.len()), 0);
            expected_source[offset..][..bytes.len()].copy_from_slice(&bytes);
            if moves {
                destination.append_queue(&mut source);
                expected_destination.append(&mut expected_source);
            }
            for (queue, expected) in [(&mut source, &mut expected_source), (&mut destination, &mut expected_destination)] {
                queue.discard(expected.drain(..discarded_count.min(expected.len())).len());
                prop_assert_eq!(queue.get_bytes(), &*expected);
            }
        }
    }
}

/// Appends `byte_count` bytes of `value`, and discards as many.
fn pass_bytes(queue: &mut ByteQueue, value: u8, byte_count: usize) {
    queue.get_tail().extend(std::iter::repeat_n(value, byte_count));
    queue.discard(byte_count);
}

#[test]
fn byte_queue_releases_the_capacity_of_a_past_burst_and_keeps_its_contents() {
    for backlog_count in [0, 3] {
        let mut queue = ByteQueue::from(vec![0; 100 * backlog_count]);
        pass_bytes(&mut queue, 0, 1 << 20);
        let mut expected_bytes = vec![0; 100 * backlog_count];
        for value in (0..=u8::MAX).cycle().take(2000) {
            pass_bytes(&mut queue, value, 100);
            expected_bytes.extend([value; 100]);
            expected_bytes.drain(..100);
            assert_eq!(queue.get_bytes(), expected_bytes);
        }
        assert!(queue.get_capacity() <= 64 << 10, "the capacity is {} bytes", queue.get_capacity());
    }
}

#[test]
fn byte_queue_keeps_the_capacity_of_a_recurring_burst() {
    let mut queue = ByteQueue::default();
    for index in 0..5000 {
        pass_bytes(&mut queue, 0, if index % 500 == 0 { 1 << 20 } else { 100 });
        assert!(queue.get_capacity() >= 1 << 20, "the capacity is {} bytes after call {index}", queue.get_capacity());
    }
}
