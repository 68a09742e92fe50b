//! The memory that clients keep after the end of their connections.

use std::io::{Read, Write};
use std::os::unix::fs::MetadataExt;

use ordercast::{ConnectOptions, Connection, Error, NoticeReason, RejectReason, Transport};

use crate::raw_client::*;
use crate::support::*;

const BUDGET_BYTES: u64 = 16 << 20;
const CONFIG: &str = "limits = { receive_budget_bytes = 16777216, receive_limit_bytes = 2097152 }";
const PAYLOAD_BYTES: usize = 10_000;

/// Sends to `address` until the daemon has disconnected one more slow reader.
fn overflow_reader(daemon: &TestDaemon, sender: &mut Connection, address: &str) {
    let initial_count = get_counter(daemon, "clients", "slow_reader_count");
    (0..300).for_each(|index| send_payload(sender, address, index, PAYLOAD_BYTES));
    wait_until(|| get_counter(daemon, "clients", "slow_reader_count") > initial_count);
}

#[test]
fn queues_of_evicted_readers_stay_within_the_receive_budget() {
    let daemon = TestDaemon::start(CONFIG);
    let options = ConnectOptions::new();
    let (mut sender, mut healthy_reader) = (daemon.connect(&options), daemon.connect_member(&options, "g"));
    let evict_reader = |_| {
        let client = RawClient::connect(&daemon, Transport::SharedMemory).unwrap();
        overflow_reader(&daemon, &mut sender, &client.direct_address);
        // Closing the socket does not free the queue.
        client.event_file.unwrap()
    };
    let event_files = Vec::from_iter((0..20).map(evict_reader));
    let allocated_bytes: u64 = event_files.iter().map(|file| 512 * file.metadata().unwrap().blocks()).sum();
    assert!(allocated_bytes <= BUDGET_BYTES, "the queues have {allocated_bytes} bytes");
    assert!(get_counter(&daemon, "clients", "receive_memory_bytes") > BUDGET_BYTES / 2);

    // The queues cannot grow now, but a client within its limit loses nothing.
    let sizes = [1 << 20, 8, 60_000, 60_000, 300_000, 8];
    (0..).zip(sizes).for_each(|(index, size)| send_payload(&mut sender, "g", index, size));
    sender.flush(Some(TIMEOUT)).unwrap();
    for (index, size) in (0..).zip(sizes) {
        assert!(receive_message(&mut healthy_reader).payload == create_payload(index, size), "message {index}");
    }
    let mut slow_reader = daemon.connect(&options);
    overflow_reader(&daemon, &mut sender, &slow_reader.get_direct_address());
    let (received_count, error) = receive_until_error(&mut slow_reader, PAYLOAD_BYTES);
    assert!(received_count > 0 && matches!(error, Error::Disconnected(NoticeReason::SlowReader)), "{error:?}");

    drop((event_files, slow_reader));
    wait_until(|| get_counter(&daemon, "clients", "receive_memory_bytes") == 0);
}

#[test]
fn evicted_socket_reader_counts_until_it_has_read_its_events() {
    let daemon = TestDaemon::start(CONFIG);
    let mut client = RawClient::connect(&daemon, Transport::Socket).unwrap();
    let mut sender = daemon.connect(&ConnectOptions::new());
    overflow_reader(&daemon, &mut sender, &client.direct_address);
    wait_until(|| daemon.list_clients().len() == 1);
    // The reply to a query is a remnant too, until it is read.
    let get_remnant_count = || {
        std::thread::sleep(std::time::Duration::from_millis(20));
        get_counter(&daemon, "clients", "remnant_count")
    };
    wait_until(|| get_remnant_count() == 1);
    assert!(client.stream.read_to_end(&mut Vec::new()).unwrap() > PAYLOAD_BYTES);
    wait_until(|| get_remnant_count() == 0);
}

#[test]
fn ended_connections_that_stay_open_have_a_limit() {
    let daemon = TestDaemon::start("limits.max_client_count = 1");
    let mut event_files = Vec::new();
    let reason = loop {
        match RawClient::connect(&daemon, Transport::SharedMemory) {
            Ok(mut client) => {
                // A shared-memory client must not write to its socket.
                client.stream.write_all(&[0]).unwrap();
                assert_eq!(client.stream.read(&mut [0]).unwrap(), 0);
                event_files.push(client.event_file);
            }
            Err(reason) => break reason,
        }
        assert!(event_files.len() <= 258, "the daemon has accepted {} connections", event_files.len());
    };
    assert_eq!((reason, event_files.len()), (RejectReason::ResourceLimit, 258));
    drop(event_files);
    wait_until(|| RawClient::connect(&daemon, Transport::SharedMemory).is_ok());
}
