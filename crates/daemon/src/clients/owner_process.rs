//! Detects the exit of a client's process while a child of `fork` keeps a copy of its socket open.

use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use hashbrown::HashSet;
use nix::sys::socket::{getsockopt, sockopt};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, pidfd_open, test_kill_process};

/// The id of the process that has connected a socket, or `None` if that process is outside the daemon's PID namespace.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct OwnerProcess(Option<Pid>);

fn is_exit_reported(process_descriptor: &OwnedFd) -> bool {
    poll(&mut [PollFd::new(process_descriptor, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
}

impl OwnerProcess {
    pub fn from_stream(stream: &UnixStream) -> Option<Self> {
        Some(Self(Pid::from_raw(getsockopt(stream, sockopt::PeerCredentials).ok()?.pid())))
    }

    /// Skips the system calls, which take several microseconds, if `running_processes` has this process. Otherwise adds it
    /// unless it has exited or has no id.
    pub fn check_exit(self, stream: &UnixStream, running_processes: &mut HashSet<Self>) -> bool {
        match self.0 {
            Some(id) => running_processes.insert(self) && has_process_exited(id) && running_processes.remove(&self),
            None => has_peer_exited(stream),
        }
    }
}

/// Never true for a running process. It keeps no descriptor, so it is false while another process reuses the id.
pub fn has_process_exited(id: Pid) -> bool {
    match pidfd_open(id, PidfdFlags::empty()) {
        Ok(descriptor) => is_exit_reported(&descriptor),
        // Also before Linux 5.3, and at the descriptor limit. This check sends no signal, and misses a zombie.
        Err(_) => test_kill_process(id) == Err(Errno::SRCH),
    }
}

/// Never true for a running process, and always false before Linux 6.5.
pub fn has_peer_exited(stream: &UnixStream) -> bool {
    match getsockopt(stream, sockopt::PeerPidfd) {
        Ok(descriptor) => is_exit_reported(&descriptor),
        // Some kernels have no descriptor for a reaped process. They return this error, or `EINVAL`, which a sandbox
        // can also return for an option that it does not know.
        Err(nix::Error::ESRCH) => true,
        Err(nix::Error::EINVAL) => {
            UnixStream::pair().is_ok_and(|(own_stream, _)| getsockopt(&own_stream, sockopt::PeerPidfd).is_ok())
        }
        Err(_) => false,
    }
}
