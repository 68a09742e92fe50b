//! The tokio connections, with all tasks on one thread.

use std::io::{Read, Write};
use std::os::unix::net::UnixListener;
use std::time::Duration;

use ordercast::wire::handshake::{Answer, Welcome};
use ordercast::wire::session::{JoinRefusal, write_join_refusal};
use ordercast::{AsyncConnection, AsyncReconnectingConnection, ConnectOptions, Error, Event, NoticeReason, Service};
use tokio::time::timeout;

use crate::support::*;

fn run_future(future: impl Future<Output = ()>) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async { timeout(TIMEOUT, future).await.unwrap() });
}

#[test]
fn sender_and_receiver_share_a_thread_through_refusals_and_cancellations() {
    for_each_transport(|options| {
        run_future(async {
            let daemon = TestDaemon::start("removal_timeout_ms = 3600000\nlimits.send_buffer_bytes = 40000");
            let mut receiver = AsyncConnection::connect(&daemon.socket_path, options.clone()).await.unwrap();
            let mut sender = AsyncConnection::connect(&daemon.socket_path, options).await.unwrap();
            receiver.join("g").await.unwrap();
            assert!(matches!(receiver.receive().await, Ok(Event::View(_))));
            let sender_task = tokio::spawn(async move {
                for index in 0..3000 {
                    sender.send(Service::Agreed, &["g"], &create_payload(index, 1000)).await.unwrap();
                }
                sender.flush().await.unwrap();
            });
            let mut message_count = 0;
            while message_count < 3000 {
                let Ok(event) = timeout(Duration::ZERO, receiver.receive()).await else { continue };
                assert!(
                    matches!(event, Ok(Event::Message(message)) if message.payload == create_payload(message_count, 1000))
                );
                message_count += 1;
            }
            sender_task.await.unwrap();
            std::thread::spawn(|| daemon.handle.stop_daemon());
            let error = loop {
                if let Err(error) = receiver.receive().await {
                    break error;
                }
            };
            assert!(matches!(error, Error::Disconnected(NoticeReason::DaemonStopped)), "{error:?}");
        });
    });
}

#[test]
fn crash_ends_a_pending_receive() {
    for_each_transport(|options| {
        run_future(async {
            let daemon = TestDaemon::start("removal_timeout_ms = 3600000");
            let mut connection = AsyncConnection::connect(&daemon.socket_path, options).await.unwrap();
            let (result, ()) = tokio::join!(connection.receive(), async { drop(daemon) });
            assert!(matches!(result, Err(Error::DaemonLost)));
        });
    });
}

#[test]
fn cancelled_connect_ends_its_handshake() {
    run_future(async {
        let directory = tempfile::tempdir().unwrap();
        let socket_path = directory.path().join("mock.sock");
        let listener = UnixListener::bind(&socket_path).unwrap();
        let mut stream = tokio::select! {
            result = AsyncConnection::connect(&socket_path, ConnectOptions::new().timeout(TIMEOUT)) => panic!("{result:?}"),
            stream = tokio::task::spawn_blocking(move || listener.accept().unwrap().0) => stream.unwrap(),
        };
        stream.set_read_timeout(Some(TIMEOUT / 6)).unwrap();
        stream.read_to_end(&mut Vec::new()).unwrap();
    });
}

#[test]
fn reconnecting_flush_detects_silence_after_a_receive_that_shared_its_edge_with_the_liveness_timer() {
    run_future(async {
        let directory = tempfile::tempdir().unwrap();
        let socket_path = directory.path().join("mock.sock");
        let listener = UnixListener::bind(&socket_path).unwrap();
        let daemon = std::thread::spawn(move || {
            let (mut stream, _) = listener.accept().unwrap();
            let (send_window_bytes, receive_limit_bytes, silence_timeout_ms) = (4096, 4096, 2000);
            let welcome =
                Welcome { connection_id: 1, send_window_bytes, receive_limit_bytes, silence_timeout_ms, name: "c@d" };
            stream.write_all(&Answer::Welcome(welcome).encode()).unwrap();
            stream
        });
        let options = ConnectOptions::new().transport(ordercast::Transport::Socket).timeout(TIMEOUT);
        let mut connection = AsyncReconnectingConnection::new(socket_path, options).unwrap();
        connection.receive().await.unwrap();
        connection.send(Service::Agreed, &["g"], b"").await.unwrap();
        let (mut stream, mut frame) = (daemon.join().unwrap(), Vec::new());
        write_join_refusal(&mut frame, "g", JoinRefusal::MembershipLimit);
        let (result, ()) = tokio::join!(connection.receive(), async {
            tokio::task::yield_now().await;
            let _ = stream.write_all(&frame);
            // The timer expires before the runtime reports the frame.
            std::thread::sleep(Duration::from_millis(500));
        });
        result.unwrap();
        assert!(matches!(connection.flush().await, Err(Error::NotConnected)));
    });
}
