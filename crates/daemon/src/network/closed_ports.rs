//! Distinguishes a daemon that has exited from one that is paused. A paused process keeps its socket, so only the host of
//! the former answers with an ICMP "port unreachable".

use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Duration;

/// Bounds the file descriptors that are open at once.
const MAX_SOCKET_COUNT: usize = 512;

/// Sends an empty datagram from `source_ip` to each of `addresses`, and returns those that refuse it. A daemon ignores such
/// a datagram. Blocks for `timeout` per [`MAX_SOCKET_COUNT`] addresses.
pub fn find_closed_ports(source_ip: IpAddr, addresses: &[SocketAddr], timeout: Duration) -> Vec<SocketAddr> {
    let send_probe = |&address: &SocketAddr| {
        let socket = UdpSocket::bind((source_ip, 0)).ok()?;
        socket.connect(address).and_then(|()| socket.send(&[])).ok()?;
        Some((address, socket))
    };
    let mut closed_addresses = Vec::new();
    for addresses in addresses.chunks(MAX_SOCKET_COUNT) {
        let probes = Vec::from_iter(addresses.iter().filter_map(send_probe));
        std::thread::sleep(timeout);
        for (address, socket) in probes {
            if matches!(socket.take_error(), Ok(Some(error)) if error.kind() == ErrorKind::ConnectionRefused) {
                closed_addresses.push(address);
            }
        }
    }
    closed_addresses
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn socket_that_is_never_read_is_not_closed() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let open_address = socket.local_addr().unwrap();
        let closed_address = SocketAddr::from(([127, 254, 254, 254], open_address.port()));
        let addresses = [open_address, closed_address];
        assert_eq!(find_closed_ports(open_address.ip(), &addresses, Duration::from_millis(200)), [closed_address]);
    }
}
