//! A client's exit, and a daemon that stops, crashes or falls silent.

use std::io::Write;
use std::os::unix::net::UnixListener;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use ordercast::wire::handshake::{Answer, Opening, Welcome};
use ordercast::{Error, Event, NoticeReason, Service, Transport, ViewCause};
use ordercast_shm::{DaemonChannel, StatusPage};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags};

use crate::support::*;

#[test]
fn accepted_sends_precede_the_view_of_the_senders_exit() {
    for_each_transport(|options| {
        let daemon = TestDaemon::start("");
        let mut receiver = daemon.connect_member(&options, "g");
        let mut sender = daemon.connect_member(&options.receive_own_messages(false), "g");
        (0..5000).for_each(|index| send_payload(&mut sender, "g", index, 200));
        drop(sender);
        (0..5000).for_each(|index| assert_eq!(receive_message(&mut receiver).payload, create_payload(index, 200)));
        assert_eq!(receive_view(&mut receiver).cause, ViewCause::Disconnect);
    });
}

#[test]
fn graceful_stop_delivers_exactly_the_accepted_sends() {
    for_each_transport(|options| {
        let daemon = TestDaemon::start("");
        let mut receiver = daemon.connect_member(&options.clone().receive_limit_bytes(64 << 20), "g");
        let mut sender = daemon.connect(&options);
        let (start_sender, start_receiver) = mpsc::channel();
        let sender_thread = thread::spawn(move || {
            let send = |&index: &u64| {
                if index == 1000 {
                    start_sender.send(()).unwrap();
                }
                sender.send_blocking(Service::Agreed, &["g"], &create_payload(index, 8), Some(TIMEOUT)).is_ok()
            };
            let accepted_count = (0..).take_while(send).count() as u64;
            sender.flush(Some(TIMEOUT)).unwrap();
            (accepted_count, receive_until_error(&mut sender, 8).1)
        });
        let receiver_thread = thread::spawn(move || receive_until_error(&mut receiver, 8));
        start_receiver.recv().unwrap();
        daemon.handle.stop_daemon().unwrap();
        let (accepted_count, sender_error) = sender_thread.join().unwrap();
        let (received_count, receiver_error) = receiver_thread.join().unwrap();
        assert_eq!(received_count, accepted_count);
        for error in [sender_error, receiver_error] {
            assert!(matches!(error, Error::Disconnected(NoticeReason::DaemonStopped)), "{error:?}");
        }
    });
}

#[test]
fn idle_reader_with_a_full_socket_gets_the_notice_of_a_graceful_stop() {
    for_each_transport(|options| {
        let daemon = TestDaemon::start("");
        let (mut reader, mut sender) = (daemon.connect_member(&options, "g"), daemon.connect(&options));
        (0..40).for_each(|index| send_payload(&mut sender, "g", index, 100_000));
        daemon.handle.stop_daemon().unwrap();
        assert!(matches!(reader.join("other"), Err(Error::Closing)), "unread events precede the final error");
        let (received_count, error) = receive_until_error(&mut reader, 100_000);
        assert!(received_count > 0);
        assert!(matches!(error, Error::Disconnected(NoticeReason::DaemonStopped)), "{error:?}");
    });
}

#[test]
fn crash_is_reported_after_the_queued_events_and_differs_from_a_notice() {
    for_each_transport(|options| {
        let daemon = TestDaemon::start("");
        let (mut reader, mut sender) = (daemon.connect_member(&options, "g"), daemon.connect(&options));
        send_payload(&mut sender, "g", 0, 8);
        wait_until(|| daemon.list_clients().iter().any(|client| client["delivered_count"] == 2));
        drop(daemon);
        assert!(matches!(receive_until_error(&mut reader, 8), (1, Error::DaemonLost)));
        // A client that never waits or receives also finds out.
        wait_until(|| matches!(sender.send(Service::Agreed, &["g"], b""), Err(Error::DaemonLost)));
    });
}

#[test]
fn first_send_after_a_crash_fails() {
    for_each_transport(|options| {
        let daemon = TestDaemon::start("");
        let mut sender = daemon.connect(&options);
        drop(daemon);
        let result = sender.send(Service::Agreed, &["g"], b"");
        assert!(matches!(result, Err(Error::DaemonLost | Error::Closing)), "{result:?}");
    });
}

#[test]
fn flush_fails_when_the_daemon_crashes_with_an_unordered_request() {
    for_each_transport(|options| {
        let (daemon, _) = TestDaemon::start_without_quorum("");
        let mut sender = daemon.connect(&options);
        send_payload(&mut sender, "g", 0, 8);
        thread::spawn(|| drop(daemon));
        assert!(matches!(sender.flush(Some(TIMEOUT)), Err(Error::DaemonLost)));
    });
}

#[test]
fn heartbeats_keep_an_idle_connection_open() {
    for_each_transport(|options| {
        let daemon = TestDaemon::start("removal_timeout_ms = 2000");
        let mut connection = daemon.connect(&options);
        assert!(matches!(connection.receive(Some(Duration::from_secs(4))), Err(Error::Timeout)));
        connection.join("g").unwrap();
        assert!(matches!(connection.receive(Some(TIMEOUT)), Ok(Event::View(_))));
    });
}

#[test]
fn daemon_without_heartbeats_is_reported_after_the_silence_timeout() {
    for_each_transport(|options| {
        let directory = tempfile::tempdir().unwrap();
        let socket_path = directory.path().join("mock.sock");
        let listener = UnixListener::bind(&socket_path).unwrap();
        let mock_daemon = thread::spawn(move || {
            let (mut stream, _) = listener.accept().unwrap();
            let frame = read_raw_frame(&stream);
            let Ok(Opening::Hello(hello)) = Opening::decode(&frame) else { panic!("expected a hello frame") };
            let welcome = Answer::Welcome(Welcome {
                connection_id: 1,
                send_window_bytes: 4096,
                receive_limit_bytes: 4096,
                silence_timeout_ms: 200,
                name: "client@mock",
            })
            .encode();
            if hello.transport == Transport::Socket {
                stream.write_all(&welcome).unwrap();
                return stream;
            }
            let (channel, status_page) = (DaemonChannel::new(4096, 4096).unwrap(), StatusPage::new().unwrap());
            let descriptors = channel.list_descriptors(&status_page);
            let mut control_bytes = [std::mem::MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(5))];
            let mut control = SendAncillaryBuffer::new(&mut control_bytes);
            control.push(SendAncillaryMessage::ScmRights(&descriptors));
            rustix::net::sendmsg(&stream, &[std::io::IoSlice::new(&welcome)], &mut control, SendFlags::empty())
                .unwrap();
            stream
        });
        let start = Instant::now();
        let mut connection = options.connect(&socket_path).unwrap();
        let _open_stream = mock_daemon.join().unwrap();
        assert!(matches!(connection.receive(Some(TIMEOUT)), Err(Error::DaemonSilent)));
        assert!(start.elapsed() >= Duration::from_millis(200));
        assert!(matches!(connection.join("g"), Err(Error::DaemonSilent)));
    });
}
