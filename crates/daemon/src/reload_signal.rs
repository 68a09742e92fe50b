//! Receiving SIGHUP, such that `status` reports a reload from the moment that `kill` returns until its end.

use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, Ordering};

use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};

pub struct ReloadSignal {
    descriptor: SignalFd,
    /// Set before the signal is consumed.
    is_handler_running: AtomicBool,
}

impl ReloadSignal {
    /// Every thread must block SIGHUP.
    pub fn new() -> nix::Result<Self> {
        let flags = SfdFlags::SFD_CLOEXEC | SfdFlags::SFD_NONBLOCK;
        let descriptor = SignalFd::with_flags(&SigSet::from(Signal::SIGHUP), flags)?;
        Ok(Self { descriptor, is_handler_running: AtomicBool::new(false) })
    }

    /// Waits for the next signal, and calls `handler`.
    pub fn handle_next_signal(&self, handler: impl FnOnce()) -> nix::Result<()> {
        self.poll_signal(PollTimeout::NONE)?;
        self.is_handler_running.store(true, Ordering::SeqCst);
        let result = self.descriptor.read_signal().map(|_| handler());
        self.is_handler_running.store(false, Ordering::SeqCst);
        result
    }

    /// Whether the handler has yet to return for some signal that was sent before this call.
    pub fn is_reloading(&self) -> bool {
        self.poll_signal(PollTimeout::ZERO) == Ok(true) || self.is_handler_running.load(Ordering::SeqCst)
    }

    /// Returns whether a signal is pending, without consuming it.
    fn poll_signal(&self, timeout: PollTimeout) -> nix::Result<bool> {
        loop {
            match poll(&mut [PollFd::new(self.descriptor.as_fd(), PollFlags::POLLIN)], timeout) {
                Err(Errno::EINTR) => {}
                result => return result.map(|ready_count| ready_count > 0),
            }
        }
    }
}
