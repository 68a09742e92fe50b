//! Accepted requests that wait outside the send buffer.

use std::io::Write;
use std::thread;

use ordercast::wire::session::{ControlFrame, Credit};
use ordercast::{ConnectOptions, RejectReason, Transport};

use crate::raw_client::*;
use crate::support::*;

const BUDGET_BYTES: u64 = 1 << 20;
const CONFIG: &str = "limits = { send_buffer_bytes = 400000, request_budget_bytes = 1048576 }";

#[test]
fn short_lived_senders_are_refused_and_then_rejected() {
    const PAYLOAD_BYTES: usize = 50_000;
    let (daemon, peer_directory) = TestDaemon::start_without_quorum(CONFIG);
    let mut receiver = daemon.connect(&ConnectOptions::new());
    let (mut accepted_count, mut last_following_bytes) = (0, Vec::new());
    // These senders ignore the refusal.
    let reason = loop {
        match RawClient::connect(&daemon, Transport::Socket) {
            Ok(mut client) => {
                let payload = create_payload(accepted_count, PAYLOAD_BYTES);
                client.stream.write_all(&encode_send(&receiver.get_direct_address(), &payload)).unwrap();
                (accepted_count, last_following_bytes) = (accepted_count + 1, client.following_bytes);
            }
            Err(reason) => break reason,
        }
        assert!(accepted_count < 40, "the daemon holds {accepted_count} messages");
    };
    assert_eq!(reason, RejectReason::ResourceLimit);
    let refusal = ControlFrame::Credit(Credit { is_daemon_full: true, ..Credit::default() });
    assert_eq!(ControlFrame::decode(&last_following_bytes), Ok(Some(refusal)));

    let _peer = TestDaemon::start_in_directory(peer_directory);
    let mut payloads = Vec::from_iter((0..accepted_count).map(|_| receive_message(&mut receiver).payload));
    payloads.sort();
    assert!(payloads.into_iter().eq((0..accepted_count).map(|index| create_payload(index, PAYLOAD_BYTES))));
    wait_until(|| get_counter(&daemon, "clients", "request_memory_bytes") == 0);
    RawClient::connect(&daemon, Transport::Socket).unwrap();
}

#[test]
fn open_connections_wait_for_the_budget_and_lose_nothing() {
    const SENDER_COUNT: u64 = 20;
    let (daemon, peer_directory) = TestDaemon::start_without_quorum(CONFIG);
    let mut receiver = daemon.connect(&ConnectOptions::new().receive_limit_bytes(64 << 20));
    let frame = encode_send(&receiver.get_direct_address(), &create_payload(0, 1 << 20));
    let clients = Vec::from_iter((0..SENDER_COUNT).map(|_| RawClient::connect(&daemon, Transport::Socket).unwrap()));
    thread::scope(|scope| {
        for client in &clients {
            scope.spawn(|| (0..2).for_each(|_| (&client.stream).write_all(&frame).unwrap()));
        }
        wait_until(|| get_counter(&daemon, "clients", "request_memory_bytes") >= BUDGET_BYTES);
        // Each query is an iteration, in which every sender could have had a turn.
        let peak_bytes = (0..200).map(|_| get_counter(&daemon, "clients", "request_memory_bytes")).max().unwrap();
        let _peer = TestDaemon::start_in_directory(peer_directory);
        for _ in 0..2 * SENDER_COUNT {
            assert!(receive_message(&mut receiver).payload == create_payload(0, 1 << 20));
        }
        assert!(peak_bytes <= BUDGET_BYTES + (3 << 20), "the read buffers have {peak_bytes} bytes");
    });
}

#[test]
fn incomplete_frames_block_other_senders_only_until_a_timeout() {
    let daemon = TestDaemon::start(&format!("removal_timeout_ms = 2000\n{CONFIG}"));
    let frame = encode_send("g", &create_payload(0, 1 << 20));
    let mut receiver = daemon.connect_member(&ConnectOptions::new(), "g");
    let mut stalled_clients = Vec::new();
    let mut stall_client = || {
        let mut client = RawClient::connect(&daemon, Transport::Socket).unwrap();
        client.stream.write_all(&frame[..100_000]).unwrap();
        stalled_clients.push(client);
    };
    while get_counter(&daemon, "clients", "request_memory_bytes") < BUDGET_BYTES {
        stall_client();
    }
    stall_client();

    let mut sender = RawClient::connect(&daemon, Transport::Socket).unwrap();
    sender.stream.write_all(&encode_send("g", b"small")).unwrap();
    assert_eq!(receive_message(&mut receiver).payload, b"small");
    sender.stream.write_all(&frame).unwrap();
    assert!(receive_message(&mut receiver).payload == create_payload(0, 1 << 20));
    assert!(get_counter(&daemon, "clients", "protocol_violation_count") > 0);
}
