//! Access rules, as a client that follows the protocol page sees them.

use std::io::Write;
use std::os::unix::net::UnixStream;

use ordercast::wire::handshake::{Hello, capability};
use ordercast::wire::request::{Content, Request};
use ordercast::wire::session::{ClientFrame, ControlFrame, Credit, SendDenial};
use ordercast::{ConnectOptions, EventRef, JoinRefusal, NoticeReason, Service, Transport};
use rustix::process::{getegid, geteuid};

use crate::raw_client::*;
use crate::support::*;

/// This process may join `open/` and `read/`, and send to `open/` and `write/`.
fn format_rules() -> String {
    let (uid, gid) = (geteuid().as_raw(), getegid().as_raw());
    format!(
        "access = [
            {{ uids = [{uid}], join = ['open/', 'read/'] }},
            {{ gids = [{gid}], send = ['open/', 'write/'] }},
            {{ uids = [{}], join = [''], send = [''] }},
        ]",
        uid + 1
    )
}

fn open_session(daemon: &TestDaemon, capabilities: u32) -> UnixStream {
    let mut frame = Vec::new();
    let hello = Hello { transport: Transport::Socket, receives_own_messages: true, receive_limit_bytes: 0, name: "c" };
    hello.write_with_capabilities(capabilities, &mut frame);
    let stream = daemon.open_raw_socket(&frame);
    read_raw_frame(&stream);
    stream
}

/// Returns the cost of the request.
fn write_request(mut stream: &UnixStream, request: Request) -> u64 {
    let mut frame = Vec::new();
    ClientFrame::Request(request).write(&mut frame);
    stream.write_all(&frame).unwrap();
    request.get_cost_bytes() as u64
}

fn write_send(stream: &UnixStream, groups: &[&str], payload: &[u8]) -> u64 {
    let mut encoded = Vec::new();
    Content::write(&mut encoded, Service::Agreed, groups, payload);
    write_request(stream, Request::Send(Content::decode(&encoded).unwrap()))
}

fn decode_credit(frame: &[u8]) -> Option<Credit> {
    if let Ok(Some(ControlFrame::Credit(credit))) = ControlFrame::decode(frame) { Some(credit) } else { None }
}

fn read_event(stream: &UnixStream) -> Vec<u8> {
    std::iter::repeat_with(|| read_raw_frame(stream)).find(|frame| decode_credit(frame).is_none()).unwrap()
}

#[test]
fn denied_requests_are_reported_and_counted_and_the_others_take_effect() {
    let daemon = TestDaemon::start(&format_rules());
    let mut receiver = daemon.connect_member(&ConnectOptions::new(), "open/1");
    receiver.join("read/1").unwrap();
    receive_view(&mut receiver);
    let stream = open_session(&daemon, capability::DENIALS);
    let sent_bytes = write_send(&stream, &["open/1"], b"first")
        + write_request(&stream, Request::Join("write/1"))
        + write_send(&stream, &["open/1", "read/1"], b"denied")
        + write_request(&stream, Request::Leave("secret"))
        + write_send(&stream, &[&receiver.get_direct_address()], b"denied")
        + write_send(&stream, &["write/1", "open/1"], b"last");
    let expected_event = EventRef::JoinRefused { group: "write/1", reason: JoinRefusal::AccessDenied };
    assert_eq!(EventRef::decode(&read_event(&stream)), Ok(expected_event));
    assert_eq!(
        SendDenial::decode(&read_event(&stream)),
        Ok(SendDenial { send_index: 1, max_lease_ms: None, group: "read/1" })
    );
    assert_eq!(SendDenial::decode(&read_event(&stream)).unwrap().send_index, 2);
    let mut credits = std::iter::repeat_with(|| decode_credit(&read_raw_frame(&stream)).unwrap());
    assert_eq!(credits.find(|credit| credit.confirmed_bytes == sent_bytes).unwrap().denied_send_count, 2);
    assert_eq!([(); 2].map(|()| receive_message(&mut receiver).payload), [&b"first"[..], b"last"]);
    assert_eq!(["denied_join_count", "denied_send_count"].map(|name| get_counter(&daemon, "clients", name)), [1, 2]);
}

#[test]
fn client_without_the_capability_gets_only_frames_that_it_knows() {
    let daemon = TestDaemon::start(&format_rules());
    let mut receiver = daemon.connect_member(&ConnectOptions::new(), "open/1");
    let mut stream = open_session(&daemon, 0);
    write_request(&stream, Request::Join("secret"));
    let expected_event = EventRef::JoinRefused { group: "secret", reason: JoinRefusal::InvalidGroupName };
    assert_eq!(EventRef::decode(&read_event(&stream)), Ok(expected_event));

    let frames = [encode_send("open/1", b"before"), encode_send("secret", b""), encode_send("open/1", b"after")];
    stream.write_all(&frames.concat()).unwrap();
    let notice = ControlFrame::Notice(NoticeReason::ProtocolViolation);
    assert_eq!(ControlFrame::decode(&read_event(&stream)), Ok(Some(notice)));
    assert_eq!(receive_message(&mut receiver).payload, b"before");
    receiver.send(Service::Agreed, &["open/1"], b"marker").unwrap();
    assert_eq!(receive_message(&mut receiver).payload, b"marker");
}

#[test]
fn reload_applies_to_open_connections() {
    let daemon = TestDaemon::start("");
    let config_path = daemon.socket_path.with_file_name("daemon.toml");
    let common_config = std::fs::read_to_string(&config_path).unwrap();
    let stream = open_session(&daemon, capability::DENIALS);
    write_request(&stream, Request::Join("g"));
    read_event(&stream);
    let steps =
        [("", true), ("access = []", false), ("[[access]]\nsend = ['g']", true), (&format_rules(), false), ("", true)];
    for (rules, is_allowed) in steps {
        std::fs::write(&config_path, format!("{common_config}\n{rules}")).unwrap();
        daemon.handle.reload_config().unwrap();
        write_send(&stream, &["g"], b"");
        let frame = read_event(&stream);
        assert_eq!(matches!(EventRef::decode(&frame), Ok(EventRef::Message(_))), is_allowed, "with {rules:?}");
        assert_eq!(SendDenial::decode(&frame).is_ok(), !is_allowed, "with {rules:?}");
    }
}
