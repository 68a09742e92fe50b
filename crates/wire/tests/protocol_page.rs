//! The byte examples of `docs/internals/client-protocol.md`, which also pin the encoding of version 1.

use ordercast_wire::event::{Member, ViewCause};
use ordercast_wire::frame::peek_frame;
use ordercast_wire::handshake::{Answer, Opening, Welcome, capability};
use ordercast_wire::session::{ControlFrame, Credit, EventRef};

/// Returns the frames of the page's example with this index. Each line has one, in hexadecimal.
fn read_example<const N: usize>(index: usize) -> [Vec<u8>; N] {
    let page = include_str!("../../../docs/internals/client-protocol.md");
    let (example, _) = page.split("```text\n").nth(index + 1).unwrap().split_once("```").unwrap();
    let decode_line = |line: &str| {
        let digits = line.replace(' ', "");
        let decode_byte = |offset| u8::from_str_radix(&digits[offset..offset + 2], 16).unwrap();
        let frame = Vec::from_iter((0..digits.len()).step_by(2).map(decode_byte));
        assert_eq!(peek_frame(&frame), Some(&frame[..]), "the length of {line:?} is wrong");
        frame
    };
    Vec::from_iter(example.lines().map(decode_line)).try_into().unwrap()
}

#[test]
fn capabilities_are_an_optional_suffix_of_the_hello() {
    let [frame, _, _] = read_example(0);
    let Ok(Opening::Hello(hello)) = Opening::decode(&frame) else { panic!("expected a hello") };
    let mut long_frame = Vec::new();
    hello.write_with_capabilities(capability::DENIALS, &mut long_frame);
    assert_eq!(long_frame[4..], [&frame[4..], &[1, 0, 0, 0]].concat());
    assert_eq!([frame.as_slice(), &long_frame].map(|frame| hello.read_capabilities(frame)), [0, capability::DENIALS]);
}

#[test]
fn daemon_frames_have_the_described_values() {
    let [welcome, view, message, credit] = read_example(1);
    let member = Member { connection_id: 1234, is_suspended: false, name: "c1@d1" };
    let expected_welcome = Welcome {
        connection_id: member.connection_id,
        send_window_bytes: 2 << 20,
        receive_limit_bytes: 8 << 20,
        silence_timeout_ms: 11_000,
        name: member.name,
    };
    assert_eq!(Answer::Welcome(expected_welcome).encode(), welcome);
    let Ok(EventRef::View(view)) = EventRef::decode(&view) else { panic!("expected a view") };
    assert_eq!((view.position, view.generation, view.cause, view.group), (8, 7, ViewCause::Join, "g"));
    assert!(view.changed.eq([Ok(member)]) && view.snapshot.eq([Ok(member)]));
    let Ok(EventRef::Message(message)) = EventRef::decode(&message) else { panic!("expected a message") };
    assert_eq!((message.position, message.sender, message.content.payload), (10, member, &b"hi"[..]));
    let mut expected_credit = Vec::new();
    ControlFrame::Credit(Credit { confirmed_bytes: 263, ..Credit::default() }).write(&mut expected_credit);
    assert_eq!(expected_credit, credit);
}
