//! Direct addresses, repeated joins and invalid requests, as `docs/internals/client-protocol.md` specifies them.

use std::fs::File;
use std::io::{IoSliceMut, Write};
use std::mem::MaybeUninit;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::os::unix::net::UnixStream;

use ordercast::wire::frame::{write_frame, write_header};
use ordercast::wire::request::{Content, Request};
use ordercast::wire::session::{ClientFrame, ControlFrame, SEND_FRAME};
use ordercast::{ConnectOptions, EventRef, JoinRefusal, Service, Transport, ViewCause};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags};

use crate::raw_client::*;
use crate::support::*;

/// Writes all `requests` at once, so that the daemon submits them before it has ordered the first.
fn write_requests(mut stream: &UnixStream, requests: &[Request]) {
    let mut frames = Vec::new();
    requests.iter().for_each(|&request| ClientFrame::Request(request).write(&mut frames));
    stream.write_all(&frames).unwrap();
}

/// Returns the refused groups up to the next view of `last_group`.
fn read_refusals(stream: &UnixStream, last_group: &str, last_cause: ViewCause) -> Vec<(String, JoinRefusal)> {
    let mut refusals = Vec::new();
    loop {
        let frame = read_raw_frame(stream);
        match EventRef::decode(&frame) {
            Ok(EventRef::JoinRefused { group, reason }) => refusals.push((group.to_owned(), reason)),
            Ok(EventRef::View(view)) if (view.group, view.cause) == (last_group, last_cause) => return refusals,
            Ok(_) => {}
            Err(_) => assert!(matches!(ControlFrame::decode(&frame), Ok(Some(ControlFrame::Credit(_))))),
        }
    }
}

#[test]
fn only_the_exact_direct_address_reaches_a_connection() {
    let daemon = TestDaemon::start("");
    let _member = daemon.connect_member(&ConnectOptions::new(), "g");
    // An id without a letter has no upper-case form.
    let mut receiver = std::iter::repeat_with(|| daemon.connect(&ConnectOptions::new()))
        .find(|connection| connection.get_connection_id() % 16 >= 10)
        .unwrap();
    let address = receiver.get_direct_address();
    let (id, daemon_name) = address[1..].split_once('@').unwrap();
    let names = [
        format!("@{id}@other"),
        format!("@{}@{daemon_name}", id.to_uppercase()),
        format!("@+{id}@{daemon_name}"),
        format!("@0{id}@{daemon_name}"),
        address.clone(),
    ];
    let mut sender = RawClient::connect(&daemon, Transport::Socket).unwrap();
    for name in &names {
        let mut frame = Vec::new();
        write_frame(&mut frame, SEND_FRAME, |body| {
            Content::write(body, Service::Agreed, &["g", name], name.as_bytes())
        });
        sender.stream.write_all(&frame).unwrap();
    }
    assert_eq!(String::from_utf8_lossy(&receive_message(&mut receiver).payload), address);
}

#[test]
fn repeated_join_at_the_membership_limit_has_no_effect() {
    let daemon = TestDaemon::start("limits.max_membership_count = 2");
    let stream = RawClient::connect(&daemon, Transport::Socket).unwrap().stream;
    let expected_refusals = [("c".to_owned(), JoinRefusal::MembershipLimit)];
    write_requests(&stream, &["a", "b", "a", "c"].map(Request::Join));
    assert_eq!(read_refusals(&stream, "b", ViewCause::Join), expected_refusals);
    write_requests(&stream, &[Request::Join("a"), Request::Join("b"), Request::Join("c"), Request::Leave("b")]);
    assert_eq!(read_refusals(&stream, "b", ViewCause::Leave), expected_refusals);
}

#[test]
fn repeated_join_after_a_reload_that_denies_it_has_no_effect() {
    let daemon = TestDaemon::start("");
    let stream = RawClient::connect(&daemon, Transport::Socket).unwrap().stream;
    write_requests(&stream, &["a", "b"].map(Request::Join));
    read_refusals(&stream, "b", ViewCause::Join);
    let config_path = daemon.socket_path.with_file_name("daemon.toml");
    std::fs::write(&config_path, std::fs::read_to_string(&config_path).unwrap() + "\naccess = []").unwrap();
    daemon.handle.reload_config().unwrap();
    write_requests(&stream, &[Request::Join("a"), Request::Leave("b"), Request::Join("b"), Request::Leave("a")]);
    assert_eq!(read_refusals(&stream, "a", ViewCause::Leave), [("b".to_owned(), JoinRefusal::InvalidGroupName)]);
}

/// An election takes the cause `disconnect` to mean that the leader has ended its term itself.
#[test]
fn view_of_a_protocol_violation_differs_from_that_of_a_close() {
    let daemon = TestDaemon::start("");
    let mut observer = daemon.connect_member(&ConnectOptions::new(), "g");
    let mut stream = RawClient::connect(&daemon, Transport::Socket).unwrap().stream;
    write_requests(&stream, &[Request::Join("g")]);
    assert_eq!(receive_view(&mut observer).cause, ViewCause::Join);
    stream.write_all(&[0xff; 5]).unwrap();
    assert_eq!(receive_view(&mut observer).cause, ViewCause::SlowReader);
}

/// Publishes a send of 1 MB, and writes only its first page. Returns the socket and the request queue.
fn publish_unwritten_frame(daemon: &TestDaemon) -> (UnixStream, File) {
    let stream = daemon.open_raw_socket(&encode_hello(Transport::SharedMemory, ""));
    let mut control_bytes = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(5))];
    let mut control = RecvAncillaryBuffer::new(&mut control_bytes);
    rustix::net::recvmsg(&stream, &mut [IoSliceMut::new(&mut [0; 512])], &mut control, RecvFlags::empty()).unwrap();
    let Some(RecvAncillaryMessage::ScmRights(rights)) = control.drain().next() else { panic!("no descriptors") };
    let [_, request_file, _, _, mut wakeup] = Vec::from_iter(rights.map(File::from)).try_into().unwrap();
    let mut frame_start = Vec::new();
    write_header(&mut frame_start, SEND_FRAME, 1_000_000);
    Content::write(&mut frame_start, Service::Agreed, &["g"], b"");
    request_file.write_all_at(&frame_start, 64).unwrap();
    request_file.write_all_at(&1_000_005u64.to_ne_bytes(), 0).unwrap();
    wakeup.write_all(&[0; 8]).unwrap();
    (stream, request_file)
}

#[test]
fn unwritten_request_pages_stay_within_the_request_budget() {
    const BUDGET_BYTES: u64 = 2 << 20;
    let daemon = TestDaemon::start(&format!("limits.request_budget_bytes = {BUDGET_BYTES}"));
    let mut receiver = daemon.connect_member(&ConnectOptions::new(), "g");
    let clients = Vec::from_iter((0..8).map(|_| (publish_unwritten_frame(&daemon), receive_message(&mut receiver))));
    // Pages that a client has written with zeros are its own.
    receiver.send_blocking(Service::Agreed, &["g"], &vec![0; 1 << 20], Some(TIMEOUT)).unwrap();
    assert_eq!(receive_message(&mut receiver).payload.len(), 1 << 20);
    let allocated_bytes: u64 = clients.iter().map(|((_, file), _)| 512 * file.metadata().unwrap().blocks()).sum();
    assert!(allocated_bytes <= BUDGET_BYTES + 8 * (64 << 10), "the request queues have {allocated_bytes} bytes");
    assert_eq!(get_counter(&daemon, "clients", "protocol_violation_count"), 6);
}
