//! The socket that sends, and its replacement when its buffer is full. See `journal/system-assumptions.md`.
//!
//! The kernel holds the datagrams for a neighbor that does not answer ARP for 3 s, and charges them to their socket.
//! With the default `net.core.wmem_max`, two hosts without power thus block the sends to all others.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::{Arc, Mutex};

use socket2::Socket;

use super::socket::{SocketOptions, create_socket, enable_multicast_sends};

/// The discard service, from which no daemon sends.
const UNUSED_PEER_PORT: u16 = 9;

/// Held during a replacement, because the event loop and the fan-out thread change the same socket's `SO_REUSEPORT`.
static REUSE_PORT_LOCK: Mutex<()> = Mutex::new(());

pub struct SendSocket {
    unicast: Arc<Socket>,
    /// Has the address of `unicast`, and receives nothing.
    replacement: Option<Socket>,
    options: SocketOptions,
    /// `None` without multicast.
    multicast_ttl: Option<u8>,
}

impl SendSocket {
    pub fn new(unicast: Arc<Socket>, options: SocketOptions, multicast_ttl: Option<u8>) -> Self {
        Self { unicast, replacement: None, options, multicast_ttl }
    }

    /// Continues with an empty send buffer. The queued datagrams are still sent, and the kernel's limits for each
    /// neighbor and device bound their memory.
    pub fn replace_socket(&mut self) -> io::Result<()> {
        // Closing first frees a descriptor.
        self.replacement = None;
        let mut address = self.unicast.local_addr()?.as_socket().expect("a UDP socket has an IP address");
        let socket = create_socket(address, self.options)?;
        if let Some(ttl) = self.multicast_ttl {
            enable_multicast_sends(&socket, address.ip(), ttl)?;
        }
        // `unicast` has the option only during this `bind`, since the kernel would otherwise divide its input.
        socket.set_reuse_port(true)?;
        let _guard = REUSE_PORT_LOCK.lock().expect("a panic aborts the daemon");
        self.unicast.set_reuse_port(true)?;
        socket.bind(&address.into()).and(self.unicast.set_reuse_port(false))?;
        // A connected socket receives only from its peer, but sends to any address.
        address.set_port(UNUSED_PEER_PORT);
        socket.connect(&address.into())?;
        self.replacement = Some(socket);
        Ok(())
    }
}

impl AsFd for SendSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.replacement.as_ref().unwrap_or(&self.unicast).as_fd()
    }
}
