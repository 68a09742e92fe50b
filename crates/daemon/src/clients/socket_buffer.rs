//! The size of a socket's send buffer, whose unread bytes the kernel charges to the daemon.
//!
//! The buffer starts small. When it fills, it is enlarged if the receive budget has space for all of it, so that a write
//! needs no further system call for the account.

use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::socket::{getsockopt, setsockopt, sockopt};

/// The part of a buffer that does not count against the receive budget.
const BASE_BUFFER_BYTES: usize = 32 << 10;
pub const ENLARGED_BUFFER_BYTES: usize = 512 << 10;
/// The kernel lowers this request to `net.core.wmem_max`.
const MAX_BUFFER_BYTES: usize = 1 << 30;

/// The kernel doubles the value of `SO_SNDBUF`.
fn set_buffer_size(stream: &UnixStream, buffer_bytes: usize) -> nix::Result<()> {
    setsockopt(stream, sockopt::SndBuf, &(buffer_bytes / 2))
}

/// Sets the buffer to its base size plus `extra_bytes`.
pub fn resize_buffer(stream: &UnixStream, extra_bytes: usize) -> nix::Result<()> {
    set_buffer_size(stream, BASE_BUFFER_BYTES + extra_bytes)
}

/// Returns the bytes beyond the base size. It uses at most half of the largest buffer, and leaves the rest for the notice.
pub fn enlarge_buffer(stream: &UnixStream) -> nix::Result<usize> {
    open_notice_space(stream)?;
    let buffer_bytes = ENLARGED_BUFFER_BYTES.min(getsockopt(stream, sockopt::SndBuf)? / 2);
    let extra_bytes = buffer_bytes.saturating_sub(BASE_BUFFER_BYTES);
    resize_buffer(stream, extra_bytes).map(|()| extra_bytes)
}

pub fn open_notice_space(stream: &UnixStream) -> nix::Result<()> {
    set_buffer_size(stream, MAX_BUFFER_BYTES)
}

/// A socket is writable only while its peer has under a quarter of the buffer to read.
pub fn has_unread_bytes(stream: &UnixStream) -> bool {
    let mut entries = [PollFd::new(stream.as_fd(), PollFlags::POLLOUT)];
    poll(&mut entries, PollTimeout::ZERO).is_ok()
        && entries[0].revents().is_some_and(|events| !events.contains(PollFlags::POLLOUT))
}
