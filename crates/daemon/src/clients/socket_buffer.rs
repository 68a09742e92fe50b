//! The size of a socket's send buffer, whose unread bytes the kernel charges to the daemon.
//!
//! The buffer starts small. When it fills, it is enlarged, and all of it counts against the receive budget, so that a write
//! needs no further system call for the account.

use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::socket::{getsockopt, setsockopt, sockopt};

use super::ClientLimits;
use super::connection::Connection;

/// The part of a buffer that does not count against the receive budget.
pub const BASE_BUFFER_BYTES: usize = 32 << 10;
pub const ENLARGED_BUFFER_BYTES: usize = 512 << 10;
/// The kernel lowers this request to `net.core.wmem_max`.
const MAX_BUFFER_BYTES: usize = 1 << 30;

/// What one write to a socket has shown.
pub struct BufferDemand {
    /// The connection's bytes in the daemon before the write.
    pub waiting_bytes: usize,
    pub is_full: bool,
    /// Whether the client has read from a blocked socket.
    pub has_read: bool,
    /// Whether a client without the capability `BACKLOG` has emptied the socket while frames waited, which ends its poll.
    pub has_missed_refill: bool,
}

impl Connection {
    /// Returns the `extra_socket_bytes` that `demand` justifies, while all clients have `kernel_bytes`.
    ///
    /// Memory beyond half of the budget is reserved for clients that read. Each gets only what was waiting for its read,
    /// so that the reserve suffices for many.
    pub fn plan_extra_socket_bytes(&self, limits: &ClientLimits, kernel_bytes: usize, demand: BufferDemand) -> usize {
        let (budget_bytes, usual_bytes) = (limits.receive_budget_bytes, ENLARGED_BUFFER_BYTES - BASE_BUFFER_BYTES);
        let other_bytes = kernel_bytes - self.receive_charge.kernel_bytes;
        // With only `waiting_bytes`, a polling client keeps up, but stays one poll behind.
        let poll_bytes = self.extra_socket_bytes + demand.waiting_bytes;
        let large_bytes = poll_bytes.min(self.receive_queue.get_limit_bytes());
        // An eighth of what is free leaves space for the other clients.
        let share_bytes = (budget_bytes / 8 * 5).saturating_sub(other_bytes) / 8;
        [
            (demand.has_missed_refill, large_bytes, budget_bytes / 4),
            (demand.has_missed_refill, large_bytes.min(share_bytes), budget_bytes / 8 * 5),
            (demand.is_full, usual_bytes, budget_bytes / 2),
            (demand.has_read, poll_bytes.min(usual_bytes), budget_bytes / 8 * 5),
            (demand.has_read, demand.waiting_bytes.min(usual_bytes), limits.get_max_queue_bytes()),
        ]
        .into_iter()
        .filter(|&(is_needed, extra_bytes, max_kernel_bytes)| {
            is_needed && other_bytes + extra_bytes <= max_kernel_bytes
        })
        .fold(0, |max_bytes, (_, extra_bytes, _)| max_bytes.max(extra_bytes))
    }
}

/// The kernel doubles the value of `SO_SNDBUF`.
fn set_buffer_size(stream: &UnixStream, buffer_bytes: usize) -> nix::Result<()> {
    setsockopt(stream, sockopt::SndBuf, &(buffer_bytes / 2))
}

/// Sets the buffer to its base size plus `extra_bytes`.
pub fn resize_buffer(stream: &UnixStream, extra_bytes: usize) -> nix::Result<()> {
    set_buffer_size(stream, BASE_BUFFER_BYTES + extra_bytes)
}

/// Returns the bytes beyond the base size, up to `max_extra_bytes`.
/// It uses at most half of the largest buffer, and leaves the rest for the notice.
pub fn enlarge_buffer(stream: &UnixStream, max_extra_bytes: usize) -> nix::Result<usize> {
    open_notice_space(stream)?;
    let extra_bytes = (getsockopt(stream, sockopt::SndBuf)? / 2).saturating_sub(BASE_BUFFER_BYTES).min(max_extra_bytes);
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

/// Under about 1 KiB counts as empty. `extra_bytes` is the buffer's present enlargement.
pub fn is_buffer_empty(stream: &UnixStream, extra_bytes: usize) -> nix::Result<bool> {
    set_buffer_size(stream, 0)?;
    let is_empty = !has_unread_bytes(stream);
    resize_buffer(stream, extra_bytes).map(|()| is_empty)
}
