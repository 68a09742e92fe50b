//! Detects the exit of a client's process while a child of `fork` keeps a copy of its socket open.

use std::os::unix::net::UnixStream;

use hashbrown::HashSet;
use nix::sys::socket::{getsockopt, sockopt};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, pidfd_open, test_kill_process};

/// The process that has connected a socket.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct OwnerProcess(Pid);

impl OwnerProcess {
    /// Returns `None` if that process is outside the daemon's PID namespace.
    pub fn from_stream(stream: &UnixStream) -> Option<Self> {
        Pid::from_raw(getsockopt(stream, sockopt::PeerCredentials).ok()?.pid()).map(Self)
    }

    /// Skips the system calls, which take several microseconds, if `running_processes` has this process. Otherwise adds it
    /// unless it has exited.
    pub fn check_exit(self, running_processes: &mut HashSet<Self>) -> bool {
        running_processes.insert(self) && self.has_exited() && running_processes.remove(&self)
    }

    /// Never true for a running process. It keeps no descriptor, so it is false while another process reuses the id.
    fn has_exited(self) -> bool {
        match pidfd_open(self.0, PidfdFlags::empty()) {
            Ok(descriptor) => poll(&mut [PollFd::new(&descriptor, PollFlags::IN)], Some(&Timespec::default())) == Ok(1),
            // Also before Linux 5.3, and at the descriptor limit. This check sends no signal, and misses a zombie.
            Err(_) => test_kill_process(self.0) == Err(Errno::SRCH),
        }
    }
}
