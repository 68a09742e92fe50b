//! The replacement of the sending socket, in a network namespace whose neighbors never answer.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::process::Command;
use std::thread;

use nix::sched::{CloneFlags, unshare};

use super::*;

const IPV4_ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::new(10, 0, 0, 1));
const IPV6_ADDRESS: IpAddr = IpAddr::V6(Ipv6Addr::new(0xfd00, 0, 0, 0, 0, 0, 0, 1));

/// Moves the calling thread to a new namespace, in which the interface `first` has `ip`. Returns false if it cannot.
/// The route for multicast leads elsewhere, so only a socket that selects the interface reaches the group.
fn enter_namespace(ip: IpAddr) -> bool {
    let (address, group_route) =
        if ip.is_ipv4() { ("/24", "224.0.0.0/4") } else { ("/64 nodad", "ff00::/12 table local") };
    let script = format!(
        "ip link set lo up && ip link add first up type veth peer name second && ip link set second up \
         && ip link add third up type veth peer name fourth && ip link set fourth up \
         && ip address add {ip}{address} dev first && ip route add multicast {group_route} dev third"
    );
    let is_entered = unshare(CloneFlags::CLONE_NEWNET).is_ok()
        && Command::new("sh").args(["-c", &script]).status().unwrap().success();
    if !is_entered {
        eprintln!("skipped a test that needs root and iproute2");
    }
    is_entered
}

fn get_absent_address(own_ip: IpAddr, offset: u8) -> SocketAddr {
    match own_ip {
        IpAddr::V4(ip) => (Ipv4Addr::from_bits(ip.to_bits() + u32::from(offset)), 4813).into(),
        IpAddr::V6(ip) => (Ipv6Addr::from_bits(ip.to_bits() + u128::from(offset)), 4813).into(),
    }
}

/// Each absent neighbor takes a quarter of the send buffer, so the sender replaces its socket about ten times.
fn check_sends_beside_absent_neighbors(ip: IpAddr, group: &str) {
    if !enter_namespace(ip) {
        return;
    }
    let group = group.parse().unwrap();
    let [mut sender, mut receiver] = [(); 2].map(|()| {
        bind_network(|config| {
            config.node.address = (ip, 0).into();
            config.file.multicast_address = Some(group);
            config.file.tuning.socket_buffer_bytes = 1 << 17;
        })
    });
    receiver.set_multicast_membership(true);
    let datagrams = make_datagrams([1408; 40]);
    for offset in 1..50 {
        send_batch(&mut sender, &[get_absent_address(ip, offset), receiver.get_address()], &datagrams);
        assert_received(&mut receiver, &datagrams);
        send_batch(&mut sender, &[group], &datagrams);
        assert_eq!(sender.get_counters().send_failure_count, 0);
        assert_received(&mut receiver, &datagrams);
        send_batch(&mut receiver, &[sender.get_address()], &datagrams);
        assert_received(&mut sender, &datagrams);
    }
    assert_eq!(UdpSocket::bind(sender.get_address()).unwrap_err().kind(), std::io::ErrorKind::AddrInUse);
}

#[test]
fn absent_ipv4_neighbors_block_neither_unicast_nor_multicast() {
    check_sends_beside_absent_neighbors(IPV4_ADDRESS, "239.48.13.1:4814");
}

#[test]
fn absent_ipv6_neighbors_block_neither_unicast_nor_multicast() {
    check_sends_beside_absent_neighbors(IPV6_ADDRESS, "[ff05::4813]:4814");
}

#[test]
fn absent_ipv6_neighbors_do_not_block_a_link_local_group() {
    check_sends_beside_absent_neighbors(IPV6_ADDRESS, "[ff02::4813]:4814");
}

/// The event loop and the fan-out thread share the first socket, so both find its buffer full.
#[test]
fn two_threads_replace_their_sockets_at_the_same_time() {
    let network = bind_network(|_| ());
    thread::scope(|scope| {
        for _ in 0..2 {
            let mut socket = SendSocket::new(Arc::clone(&network.sockets.unicast), network.options, None);
            scope.spawn(move || (0..5000).for_each(|_| socket.replace_socket().unwrap()));
        }
    });
}
