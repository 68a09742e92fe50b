//! An eventfd that is always readable and signals only through edge-triggered epoll.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use nix::sys::eventfd::{EfdFlags, EventFd};

use crate::aio_signal::signal_eventfd;

/// Register it with `EPOLLIN | EPOLLET`, and never read it.
#[derive(Debug)]
pub struct Wakeup(OwnedFd);

impl Wakeup {
    pub fn new() -> io::Result<Self> {
        Ok(Self(EventFd::from_value_and_flags(1, EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?.into()))
    }

    /// Produces one edge. It can block if the peer wants that, so only a client calls it.
    #[inline]
    pub fn signal(&self) {
        // A write of 0 fits any value that `write` can produce, and still runs the wait queue, so it has no error to handle.
        let _ = rustix::io::write(&self.0, &0u64.to_ne_bytes());
    }

    /// Produces one edge for an untrusted peer. It never blocks, unless [`check_aio_support`](crate::check_aio_support) fails.
    #[inline]
    pub fn signal_client(&self) {
        if signal_eventfd(self.0.as_fd()).is_err() {
            self.signal();
        }
    }
}

impl From<OwnedFd> for Wakeup {
    fn from(descriptor: OwnedFd) -> Self {
        Self(descriptor)
    }
}

impl AsFd for Wakeup {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;
    use std::time::Duration;

    use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
    use rustix::fs::{OFlags, fcntl_setfl};

    use super::*;

    #[test]
    fn every_signal_to_a_client_is_an_edge_even_if_a_write_would_block() {
        let wakeup = Wakeup::new().unwrap();
        rustix::io::write(&wakeup, &(u64::MAX - 2).to_ne_bytes()).unwrap();
        signal_eventfd(wakeup.as_fd()).unwrap();
        fcntl_setfl(&wakeup, OFlags::empty()).unwrap();
        let (sender, receiver) = mpsc::channel();
        thread::spawn(move || {
            let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC).unwrap();
            epoll.add(&wakeup, EpollEvent::new(EpollFlags::EPOLLIN | EpollFlags::EPOLLET, 0)).unwrap();
            let count_edges = || epoll.wait(&mut [EpollEvent::empty()], EpollTimeout::ZERO).unwrap();
            count_edges();
            // That is more than the context holds.
            let edge_counts = Vec::from_iter((0..20_000).map(|_| {
                wakeup.signal_client();
                [count_edges(), count_edges()]
            }));
            sender.send(edge_counts).unwrap();
        });
        let edge_counts = receiver.recv_timeout(Duration::from_secs(30)).expect("a signal has blocked");
        assert!(edge_counts.iter().all(|&counts| counts == [1, 0]));
    }
}
