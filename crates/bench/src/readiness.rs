//! Waiting on an epoll instance with a timeout of less than a millisecond.

use std::os::fd::OwnedFd;
use std::time::Duration;

use anyhow::Result;
use rustix::buffer::spare_capacity;
use rustix::event::{PollFd, PollFlags, Timespec, epoll, poll};
use rustix::io::{Errno, retry_on_intr};

/// Replaces `events` with as many ready events as its capacity holds. A signal can end the wait early.
///
/// `epoll_pwait2` would save two calls when nothing is ready. However, rustix's `linux_5_11` feature would apply to
/// every crate in the binary, and `ordercast send` and `listen` would then fail on earlier kernels.
pub fn wait_for_events(epoll: &OwnedFd, events: &mut Vec<epoll::Event>, timeout: Duration) -> Result<()> {
    events.clear();
    let mut read_events = || retry_on_intr(|| epoll::wait(epoll, spare_capacity(events), Some(&Timespec::default())));
    if read_events()? == 0 && !timeout.is_zero() {
        match poll(&mut [PollFd::new(epoll, PollFlags::IN)], Some(&timeout.try_into()?)) {
            Ok(0) | Err(Errno::INTR) => {}
            result => _ = result.and_then(|_| read_events())?,
        }
    }
    Ok(())
}
