//! Creating and configuring the UDP sockets.

use std::io;
use std::net::{IpAddr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;

use socket2::{Domain, Socket, Type};

use super::syscalls::{get_integer_option, set_integer_option};

#[derive(Clone, Copy)]
pub struct SocketOptions {
    pub buffer_bytes: usize,
    pub uses_offload: bool,
}

pub fn create_socket(address: SocketAddr, options: SocketOptions) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None)?;
    let set_option = |level, name, value| set_integer_option(socket.as_fd(), level, name, value);
    // The daemon works without each of these options, which a sandbox can reject.
    let report_failure = |option: &str, result: io::Result<()>| {
        if let Err(error) = result {
            tracing::info!(option, %error, "cannot set an optional socket option");
        }
    };
    // The forced options exceed net.core.rmem_max and wmem_max, and need CAP_NET_ADMIN.
    let set_size = |name| set_option(libc::SOL_SOCKET, name, options.buffer_bytes as _);
    report_failure("SO_RCVBUF", set_size(libc::SO_RCVBUFFORCE).or_else(|_| set_size(libc::SO_RCVBUF)));
    report_failure("SO_SNDBUF", set_size(libc::SO_SNDBUFFORCE).or_else(|_| set_size(libc::SO_SNDBUF)));
    // The kernel caches a lower path MTU for 10 minutes, however soon the path is repaired. This mode ignores that
    // cache, and lets an IPv4 router fragment. See `journal/network-changes.md`.
    let result = match address {
        SocketAddr::V4(_) => set_option(libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, libc::IP_PMTUDISC_OMIT),
        SocketAddr::V6(_) => set_option(libc::IPPROTO_IPV6, libc::IPV6_MTU_DISCOVER, libc::IPV6_PMTUDISC_OMIT),
    };
    report_failure("IP_MTU_DISCOVER", result);
    if options.uses_offload {
        report_failure("UDP_GRO", set_option(libc::SOL_UDP, libc::UDP_GRO, 1));
    }
    report_failure("SO_TIMESTAMPNS", set_option(libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, 1));
    Ok(socket)
}

/// Returns the socket that receives unicast, and sends until its buffer is full.
pub fn bind_unicast_socket(address: SocketAddr, options: SocketOptions) -> io::Result<Socket> {
    let socket = create_socket(address, options)?;
    socket.bind(&address.into())?;
    Ok(socket)
}

/// A kernel before 4.18 ignores the `UDP_SEGMENT` control message and would send one large datagram.
pub fn is_gso_supported(socket: &Socket) -> bool {
    set_integer_option(socket.as_fd(), libc::SOL_UDP, libc::UDP_SEGMENT, 0).is_ok()
}

/// Returns how many packets the kernel has dropped at this socket. Unlike `SO_RXQ_OVFL`, it costs nothing per read.
pub fn get_drop_count(socket: &Socket) -> u64 {
    const VALUE_COUNT: usize = libc::SK_MEMINFO_DROPS as usize + 1;
    get_integer_option::<VALUE_COUNT>(socket.as_fd(), libc::SOL_SOCKET, libc::SO_MEMINFO)
        .map_or(0, |[.., drop_count]| drop_count.into())
}

/// Returns the MTU of the kernel's route to `peer`. It sends nothing.
pub fn find_route_mtu(own_ip: IpAddr, peer: SocketAddr) -> io::Result<usize> {
    let socket = UdpSocket::bind((own_ip, 0))?;
    socket.connect(peer)?;
    let (level, name) =
        if peer.is_ipv4() { (libc::IPPROTO_IP, libc::IP_MTU) } else { (libc::IPPROTO_IPV6, libc::IPV6_MTU) };
    get_integer_option(socket.as_fd(), level, name).map(|[mtu]| mtu as usize)
}

/// Sends multicast through the interface that has `own_ip`, and also to the other daemons of this machine.
pub fn enable_multicast_sends(socket: &Socket, own_ip: IpAddr, ttl: u8) -> io::Result<()> {
    match own_ip {
        IpAddr::V4(ip) => {
            socket.set_multicast_if_v4(&ip)?;
            socket.set_multicast_ttl_v4(ttl.into())?;
            socket.set_multicast_loop_v4(true)
        }
        IpAddr::V6(ip) => {
            socket.set_multicast_if_v6(find_interface_index(ip)?)?;
            socket.set_multicast_hops_v6(ttl.into())?;
            socket.set_multicast_loop_v6(true)
        }
    }
}

/// Returns a socket that receives `group` on the interface that has `own_ip`. Other processes may do the same.
pub fn bind_multicast_socket(group: SocketAddr, own_ip: IpAddr, options: SocketOptions) -> io::Result<Socket> {
    let socket = create_socket(group, options)?;
    socket.set_reuse_address(true)?;
    match (group, own_ip) {
        (SocketAddr::V4(group), IpAddr::V4(ip)) => {
            socket.bind(&group.into())?;
            socket.join_multicast_v4(group.ip(), &ip)?;
        }
        (SocketAddr::V6(mut group), IpAddr::V6(ip)) => {
            let interface_index = find_interface_index(ip)?;
            // A link-local group needs the scope id. Others ignore it.
            group.set_scope_id(interface_index);
            socket.bind(&group.into())?;
            socket.join_multicast_v6(group.ip(), interface_index)?;
        }
        _ => unreachable!("the configuration has one IP version"),
    }
    Ok(socket)
}

fn find_interface_index(ip: Ipv6Addr) -> io::Result<u32> {
    let interface = nix::ifaddrs::getifaddrs()?
        .find(|interface| interface.address.and_then(|address| Some(address.as_sockaddr_in6()?.ip())) == Some(ip))
        .ok_or_else(|| io::Error::other(format!("no interface has the address {ip}")))?;
    Ok(nix::net::if_::if_nametoindex(interface.interface_name.as_str())?)
}
