//! Refusals beside busy senders. A daemon without a quorum orders nothing, so its buffer fills deterministically.

use std::io::Write;

use ordercast::wire::session::ClientFrame;
use ordercast::{Error, Refusal, Service, Transport};

use crate::raw_client::*;
use crate::support::*;

/// The long `suspicion_timeout` keeps the lower limit of an overload from applying.
const CONFIG: &str = "suspicion_timeout_ms = 5000\nlimits.send_buffer_bytes = 400000";

/// Returns a daemon whose requests stay unordered. With `CONFIG`, a ring member would keep ordering without its peer for 20 s.
fn start_leaf_without_ring() -> TestDaemon {
    let [peer_config, config] = create_pair_configs(CONFIG);
    let (_peer, daemon) = (TestDaemon::start(&peer_config), TestDaemon::start(&format!("leaf_only = true\n{config}")));
    wait_until(|| daemon.has_state("active"));
    daemon
}

#[test]
fn connection_within_its_share_is_not_refused_beside_busy_senders() {
    for_each_transport(|options| {
        let daemon = start_leaf_without_ring();
        let mut busy_senders = [(); 4].map(|()| daemon.connect(&options));
        let get_accepted_count = || get_counter(&daemon, "clients", "sent_count");
        // The senders take turns, as they would if the buffer were draining.
        wait_until(|| {
            let results = busy_senders.each_mut().map(|sender| sender.send(Service::Agreed, &["g"], &[0; 4000]));
            get_accepted_count();
            results.iter().all(|result| matches!(result, Err(Error::Refused(Refusal::DaemonBufferFull))))
        });
        let initial_count = get_accepted_count();
        let mut quiet_sender = daemon.connect(&options);
        for index in 1..=20 {
            quiet_sender.send(Service::Agreed, &["g"], &[0; 869]).unwrap();
            wait_until(|| get_accepted_count() == initial_count + index);
        }
        assert!(busy_senders.iter_mut().all(|sender| !sender.is_sendable().unwrap()));

        // The reserve is a part of the buffer, not an addition.
        wait_until(|| quiet_sender.send(Service::Agreed, &["g"], &[0; 869]).is_err());
        assert!(get_counter(&daemon, "protocol", "send_buffer_bytes") <= 401_001);
    });
}

#[test]
fn requests_that_a_busy_sender_leaves_at_its_exit_cause_no_refusal() {
    let daemon = start_leaf_without_ring();
    let mut busy_senders = [(); 4].map(|()| RawClient::connect(&daemon, Transport::Socket).unwrap());
    let frames = encode_send("g", &[0; 4000]).repeat(20);
    let mut write_frames = || busy_senders.iter_mut().for_each(|sender| sender.stream.write_all(&frames).unwrap());
    // Each sender has its share before the threshold is reached. Shares that start after that would fill the whole buffer.
    write_frames();
    wait_until(|| get_counter(&daemon, "clients", "sent_count") == 80);
    write_frames();
    drop(busy_senders);
    wait_until(|| get_counter(&daemon, "clients", "request_memory_bytes") > 200_000);
    wait_until(|| get_counter(&daemon, "protocol", "send_buffer_bytes") > 350_000);
    for_each_transport(|options| {
        let initial_count = get_counter(&daemon, "clients", "sent_count");
        let mut quiet_sender = daemon.connect(&options);
        for index in 1..=5 {
            quiet_sender.send(Service::Agreed, &["g"], &[0; 869]).unwrap();
            wait_until(|| get_counter(&daemon, "clients", "sent_count") >= initial_count + index);
        }
    });
}

#[test]
fn implausible_or_decreasing_refused_count_leaves_the_counter_unchanged() {
    let daemon = TestDaemon::start("");
    let mut client = RawClient::connect(&daemon, Transport::Socket).unwrap();
    for (index, (refused_count, expected_count)) in (1..).zip([(5, 5), (u64::MAX, 5), (1 << 50, 5), (2, 5), (7, 7)]) {
        let mut frames = Vec::new();
        ClientFrame::Flush { refused_count }.write(&mut frames);
        client.stream.write_all(&[frames, encode_send("g", b"")].concat()).unwrap();
        wait_until(|| get_counter(&daemon, "clients", "sent_count") == index);
        assert_eq!(get_counter(&daemon, "clients", "refused_count"), expected_count);
    }
}
