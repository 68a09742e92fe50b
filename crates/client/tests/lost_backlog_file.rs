//! A client that cannot receive its backlog file. The descriptor limit applies to the whole process, so this test has its own.

#[path = "support/daemon.rs"]
mod daemon;

use std::time::Duration;

use ordercast::{ConnectOptions, Connection, Error, Event, NoticeReason, Service, Transport};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const TIMEOUT: Option<Duration> = Some(Duration::from_secs(60));
const BUDGET_BYTES: usize = 16 << 20;
const PAYLOAD_BYTES: usize = 64 << 10;
/// 12.5 MiB. The queue may have 12 MiB of the budget, and the backlog file gets the rest.
const MESSAGE_COUNT: usize = 200;

/// Returns a shared-memory reader whose daemon has stopped with `MESSAGE_COUNT` unread messages.
fn stop_daemon_with_backlog() -> Connection {
    let daemon = daemon::TestDaemon::start(&format!(
        "[limits]\nreceive_budget_bytes = {BUDGET_BYTES}\nmax_receive_limit_bytes = {BUDGET_BYTES}"
    ));
    let options = ConnectOptions::new().timeout(TIMEOUT.unwrap());
    let mut sender = options.connect(&daemon.socket_path).unwrap();
    let options = options.transport(Transport::SharedMemory).receive_limit_bytes(BUDGET_BYTES);
    let mut reader = options.connect(&daemon.socket_path).unwrap();
    reader.join("g").unwrap();
    reader.flush(TIMEOUT).unwrap();
    for _ in 0..MESSAGE_COUNT {
        sender.send(Service::Agreed, &["g"], &[0; PAYLOAD_BYTES]).unwrap();
        sender.flush(TIMEOUT).unwrap();
    }
    daemon.handle.stop_daemon().unwrap();
    reader
}

/// Returns the number of messages before the notice, and its reason.
fn receive_until_notice(reader: &mut Connection) -> (usize, NoticeReason) {
    let mut message_count = 0;
    loop {
        match reader.receive(TIMEOUT) {
            Ok(event) => message_count += usize::from(matches!(event, Event::Message(_))),
            Err(Error::Disconnected(reason)) => return (message_count, reason),
            Err(error) => panic!("expected a notice after {message_count} messages: {error}"),
        }
    }
}

#[test]
fn shared_memory_reader_that_loses_its_backlog_file_reports_slow_reader() {
    assert_eq!(receive_until_notice(&mut stop_daemon_with_backlog()), (MESSAGE_COUNT, NoticeReason::DaemonStopped));

    let mut reader = stop_daemon_with_backlog();
    // With a limit of 0, neither the spare descriptor nor a private descriptor table has an entry for the file.
    let original_limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..original_limit }).unwrap();
    let (message_count, reason) = receive_until_notice(&mut reader);
    setrlimit(Resource::Nofile, original_limit).unwrap();
    assert!((1..MESSAGE_COUNT).contains(&message_count), "message_count = {message_count}");
    assert_eq!(reason, NoticeReason::SlowReader);
    assert_eq!(receive_until_notice(&mut reader), (0, NoticeReason::SlowReader));
}
