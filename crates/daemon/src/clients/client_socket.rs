//! A client's socket, which no passed descriptor can make block. See `journal/bug-206-client-blocks-daemon.md`.
//!
//! Reading bytes that have descriptors attached, or closing their socket, closes those descriptors in the calling thread.
//! The last close of a descriptor can take arbitrarily long, as with `SO_LINGER`. The event loop therefore leaves such
//! bytes in the socket, and another thread closes it.

use std::cell::LazyCell;
use std::io::{self, IoSliceMut, Read};
use std::net::Shutdown;
use std::ops::Deref;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::sync::mpsc::{self, Sender};
use std::thread;

use nix::sys::socket::{MsgFlags, recvmsg, setsockopt, sockopt};
use rustix::io::ioctl_fionread;

/// The unread bytes that the event loop discards itself at a close.
const MAX_DISCARDED_BYTES: u64 = 256 << 10;

thread_local! {
    /// The event loop has its own descriptor table, so it must start this thread. The descriptor limit bounds the queue.
    static CLOSE_QUEUE: LazyCell<Sender<UnixStream>> = LazyCell::new(|| {
        let (sender, receiver) = mpsc::channel();
        if let Err(error) = thread::Builder::new().name("close".into()).spawn(|| receiver.into_iter().for_each(drop)) {
            tracing::error!(%error, "cannot start the thread that closes sockets with unread bytes");
        }
        sender
    });
}

pub struct ClientSocket {
    /// `None` only during the drop.
    stream: Option<UnixStream>,
    /// Whether a read has found descriptors among the unread bytes. It is the last read that returns any.
    pub has_descriptors: bool,
}

impl ClientSocket {
    pub fn new(stream: UnixStream) -> io::Result<Self> {
        let socket = Self { stream: Some(stream), has_descriptors: false };
        socket.set_nonblocking(true)?;
        // A read would otherwise discard an out-of-band byte, with its descriptors.
        setsockopt(&socket, sockopt::OobInline, &true)?;
        Ok(socket)
    }
}

impl Read for ClientSocket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.has_descriptors {
            return Ok(0);
        }
        let (buffers, flags) = (&mut [IoSliceMut::new(buffer)], MsgFlags::MSG_PEEK | MsgFlags::MSG_DONTWAIT);
        let message = recvmsg::<()>(self.as_raw_fd(), buffers, None, flags)?;
        let byte_count = message.bytes;
        self.has_descriptors = message.flags.contains(MsgFlags::MSG_CTRUNC);
        if self.has_descriptors || byte_count == 0 { Ok(byte_count) } else { (&**self).read(&mut buffer[..byte_count]) }
    }
}

impl Drop for ClientSocket {
    fn drop(&mut self) {
        // After this no descriptor can arrive. It cannot fail on a connected Unix socket.
        let _ = self.shutdown(Shutdown::Read);
        let has_unread_bytes = |socket: &Self| ioctl_fionread(socket) != Ok(0);
        if has_unread_bytes(self) {
            let _ = io::copy(&mut self.take(MAX_DISCARDED_BYTES), &mut io::sink());
            if has_unread_bytes(self) {
                let _ = self.shutdown(Shutdown::Write);
                let stream = self.stream.take().expect("the socket is dropped once");
                // Without the thread, a leak is better than a blocked event loop.
                CLOSE_QUEUE.with(|queue| queue.send(stream)).unwrap_or_else(std::mem::forget);
            }
        }
    }
}

impl Deref for ClientSocket {
    type Target = UnixStream;

    #[inline]
    fn deref(&self) -> &UnixStream {
        self.stream.as_ref().expect("the socket is not dropped")
    }
}

impl AsFd for ClientSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        (**self).as_fd()
    }
}
