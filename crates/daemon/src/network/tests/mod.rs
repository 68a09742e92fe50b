//! Tests over real sockets on loopback.

mod replacement;

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use nix::poll::{PollFd, PollFlags, poll};
use proptest::prelude::*;

use super::*;
use crate::admin::PeerFilter;
use crate::clock::read_clock;
use crate::config::{ConfigSource, ShaperSection};

const TIMEOUT: Duration = Duration::from_secs(30);

fn bind_network(adjust: impl FnOnce(&mut Config)) -> Network {
    let mut config = ConfigSource::default().load_config().unwrap();
    config.keys = vec![ClusterKey([0x5a; 32])];
    adjust(&mut config);
    Network::bind_sockets(&config).unwrap()
}

fn send_batch(network: &mut Network, destinations: &[SocketAddr], datagrams: &[Vec<u8>]) {
    network.sender.begin_datagrams(destinations);
    for datagram in datagrams {
        let (header, body) = datagram.split_at(datagram.len() / 3);
        network.sender.push_datagram(header, body);
    }
    network.sender.flush_datagrams();
}

fn make_datagrams(sizes: impl IntoIterator<Item = usize>) -> Vec<Vec<u8>> {
    sizes.into_iter().enumerate().map(|(index, size)| vec![index as u8; size]).collect()
}

fn receive_until(network: &mut Network, is_done: impl Fn(&[Vec<u8>], NetworkCounters) -> bool) -> Vec<Vec<u8>> {
    let (start, mut datagrams) = (Instant::now(), Vec::new());
    while !is_done(&datagrams, network.get_counters()) {
        assert!(start.elapsed() < TIMEOUT, "{} datagrams, {:?}", datagrams.len(), network.get_counters());
        poll(&mut [PollFd::new(network.sockets.unicast.as_fd(), PollFlags::POLLIN)], 1u8).unwrap();
        network.receive_datagrams(Readable::ALL, |_, _, datagram, _| datagrams.push(datagram.to_vec()));
    }
    datagrams
}

/// Asserts that exactly `expected` arrives. Loopback may reorder when the sending thread changes its CPU.
fn assert_received(network: &mut Network, expected: &[Vec<u8>]) {
    let mut received = receive_until(network, |received, _| received.len() >= expected.len());
    let mut expected = expected.to_vec();
    received.sort();
    expected.sort();
    assert!(received == expected, "the {} received datagrams differ from those sent", received.len());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn batch_of_any_sizes_reaches_every_destination(
        runs in prop::collection::vec((prop_oneof![Just(1443), 0..1443usize], prop_oneof![Just(1), 1..70usize]), 1..3),
        uses_gso: bool,
    ) {
        let mut sender = bind_network(|config| config.file.tuning.segmentation_offload = uses_gso);
        let mut receivers =
            [true, false].map(|uses_gro| bind_network(|config| config.file.tuning.segmentation_offload = uses_gro));
        let datagrams = make_datagrams(runs.iter().flat_map(|&(size, count)| vec![size; count]));
        send_batch(&mut sender, &receivers.each_ref().map(Network::get_address), &datagrams);
        receivers.iter_mut().for_each(|receiver| assert_received(receiver, &datagrams));
        prop_assert_eq!(sender.get_counters().sent_datagram_count, 2 * datagrams.len() as u64);
    }
}

fn send_stream_batch(network: &mut Network, destination: SocketAddr, datagrams: &[Vec<u8>]) {
    network.sender.begin_stream_batch(destination, datagrams.iter().map(Vec::len).sum());
    datagrams.iter().for_each(|datagram| network.sender.push_datagram(&datagram[..1], &datagram[1..]));
}

#[test]
fn fan_out_thread_sends_large_stream_batches_and_those_behind_them_with_the_current_key() {
    let [mut sender, mut receiver] = [(); 2].map(|()| bind_network(|_| ()));
    let (large, small) = (make_datagrams([1440; outbound::MIN_FAN_OUT_BYTES / 1440 + 1]), make_datagrams([100]));
    sender.sender.set_fan_out_enabled(true);
    for round in 1..=20 {
        for network in [&mut sender, &mut receiver] {
            network.set_cluster_keys(vec![ClusterKey([round; 32])]);
        }
        send_stream_batch(&mut sender, receiver.get_address(), &large);
        send_stream_batch(&mut sender, receiver.get_address(), &small);
        send_batch(&mut sender, &[receiver.get_address()], &small);
        assert_received(&mut receiver, &[&large[..], &small, &small].concat());
        assert_eq!(sender.sender.count_fan_out_datagrams(), u64::from(round) * (large.len() as u64 + 1));
    }
    assert_eq!(sender.get_counters().sent_datagram_count, receiver.get_counters().received_datagram_count);
}

#[test]
fn failing_destination_does_not_affect_the_others() {
    let [mut sender, mut first, mut last] = [(); 3].map(|()| bind_network(|_| ()));
    // The kernel refuses port 0 with EINVAL, which is also the error of a route without GSO.
    let destinations = [first.get_address(), "127.0.0.1:0".parse().unwrap(), last.get_address()];
    let (datagrams, used_gso) = (make_datagrams([1000, 1000, 500, 800]), sender.sender.is_using_gso());
    send_batch(&mut sender, &destinations, &datagrams);
    assert_received(&mut first, &datagrams);
    assert_received(&mut last, &datagrams);
    assert_eq!((sender.get_counters().send_failure_count, sender.sender.is_using_gso()), (4, used_gso));
}

#[test]
fn refused_gso_send_is_repeated_without_gso() {
    let [mut sender, mut receiver] = [(); 2].map(|()| bind_network(|_| ()));
    // The kernel refuses GSO on a socket without checksums.
    syscalls::set_integer_option(sender.sockets.unicast.as_fd(), libc::SOL_SOCKET, libc::SO_NO_CHECK, 1).unwrap();
    let datagrams = make_datagrams([1000, 1000, 500]);
    send_batch(&mut sender, &[receiver.get_address()], &datagrams);
    assert_received(&mut receiver, &datagrams);
    assert_eq!((sender.get_counters().send_failure_count, sender.sender.is_using_gso()), (0, false));
}

#[test]
fn oversized_datagram_is_counted_and_the_next_one_is_sent() {
    let [mut sender, mut receiver] = [(); 2].map(|()| bind_network(|_| ()));
    let datagrams = make_datagrams([65_500, 10]);
    send_batch(&mut sender, &[receiver.get_address()], &datagrams);
    assert_received(&mut receiver, &datagrams[1..]);
    assert_eq!(sender.get_counters().send_failure_count, 1);
}

#[test]
fn mtu_above_that_of_the_routes_is_detected() {
    let mut config = ConfigSource::default().load_config().unwrap();
    config.node.hosts[0].address = "127.0.0.2:1".parse().ok();
    check_mtu(&config).unwrap();
    config.file.mtu = Some(70_000);
    assert!(
        check_mtu(&config).unwrap_err().to_string().starts_with("mtu = 70000: the route to 127.0.0.2:1 has an MTU")
    );
}

#[test]
fn foreign_datagrams_are_counted_by_cause() {
    let mut receiver = bind_network(|_| ());
    let mut sender = bind_network(|config| config.keys = vec![ClusterKey([7; 32])]);
    send_batch(&mut sender, &[receiver.get_address()], &make_datagrams([10]));
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for datagram in [&[][..], &[1], &[9; 100]] {
        socket.send_to(datagram, receiver.get_address()).unwrap();
    }
    let received = receive_until(&mut receiver, |_, counters| {
        (counters.authentication_failure_count, counters.version_mismatch_count) == (2, 1)
    });
    assert!(received.is_empty());
}

#[test]
fn overflow_of_the_receive_buffer_is_counted() {
    let mut sender = bind_network(|config| config.file.tuning.segmentation_offload = false);
    let mut receiver = bind_network(|config| config.file.tuning.socket_buffer_bytes = 1 << 17);
    send_batch(&mut sender, &[receiver.get_address()], &make_datagrams([1443; 1000]));
    let received =
        receive_until(&mut receiver, |received, counters| received.len() as u64 + counters.kernel_drop_count == 1000);
    assert!(received.len() < 1000 && received.len() * 1443 >= receiver.get_usable_buffer_bytes(), "{}", received.len());
}

#[test]
fn shaper_delays_and_duplicates_below_the_envelope() {
    let section = ShaperSection { one_way_delay_us: 20_000, duplicate_percent: 100.0, ..ShaperSection::default() };
    let (mut sender, mut receiver) = (bind_network(|_| ()), bind_network(|config| config.file.shaper = Some(section)));
    let (datagrams, start) = (make_datagrams([1000; 5]), read_clock());
    send_batch(&mut sender, &[receiver.get_address()], &datagrams);
    assert_received(&mut receiver, &datagrams);
    assert!(read_clock() - start >= Duration::from_millis(20));
    assert_eq!(receiver.get_counters().replay_count, 5);
}

#[test]
fn shaper_rules_partition_each_direction_and_need_the_shaper() {
    let mut target = bind_network(|config| config.file.shaper = Some(ShaperSection::default()));
    let mut peer = bind_network(|_| ());
    assert!(peer.set_shaper_rules(&[]).is_err());
    let (target_address, peer_address) = (target.get_address(), peer.get_address());
    let make_rule = |direction| ShaperRule { direction, peers: PeerFilter::All, loss_percent: 100.0 };
    let (dropped, delivered) = (make_datagrams([10; 3]), make_datagrams([20; 3]));

    target.set_shaper_rules(&[make_rule(Direction::Outbound)]).unwrap();
    send_batch(&mut target, &[peer_address], &dropped);
    send_batch(&mut peer, &[target_address], &delivered);
    assert_received(&mut target, &delivered);

    target.set_shaper_rules(&[make_rule(Direction::Inbound)]).unwrap();
    send_batch(&mut peer, &[target_address], &dropped);
    send_batch(&mut target, &[peer_address], &delivered);
    assert_received(&mut peer, &delivered);
    assert!(receive_until(&mut target, |_, counters| counters.shaper_drop_count == 6).is_empty());
}
