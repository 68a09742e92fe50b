//! Detects the exit of a client's process while a child of `fork` keeps a copy of its socket open.

use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use hashbrown::HashSet;
use nix::sys::socket::{getsockopt, sockopt};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, pidfd_open, test_kill_process};

/// The process that has connected a socket.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct OwnerProcess {
    /// `None` if the process is outside the daemon's PID namespace.
    id: Option<Pid>,
    /// That of its pidfd, which from Linux 6.9 differs between two processes with one `id`.
    inode: Option<u64>,
}

fn is_exit_reported(process_descriptor: &OwnedFd) -> bool {
    poll(&mut [PollFd::new(process_descriptor, PollFlags::IN)], Some(&Timespec::default())) == Ok(1)
}

impl OwnerProcess {
    pub fn from_stream(stream: &UnixStream) -> Option<Self> {
        let id = Pid::from_raw(getsockopt(stream, sockopt::PeerCredentials).ok()?.pid());
        let descriptor = getsockopt(stream, sockopt::PeerPidfd).ok();
        Some(Self { id, inode: descriptor.and_then(|descriptor| Some(rustix::fs::fstat(descriptor).ok()?.st_ino)) })
    }

    /// Skips the system calls, which take several microseconds, if `running_processes` has this process. Otherwise adds it
    /// unless it has exited or has no id.
    pub fn check_exit(self, stream: &UnixStream, running_processes: &mut HashSet<Self>) -> bool {
        match self.id {
            Some(id) => {
                running_processes.insert(self)
                    && (has_peer_exited(stream) || has_process_exited(id))
                    && running_processes.remove(&self)
            }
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

#[cfg(test)]
mod tests {
    use std::os::unix::net::UnixListener;
    use std::os::unix::process::CommandExt;
    use std::process::Command;

    use nix::sys::socket::{AddressFamily, SockFlag, SockType, UnixAddr, connect, socket};

    use super::*;

    /// Bug 317. This process stands for the one that has reused the id, and is a client too.
    #[test]
    #[allow(unsafe_code)]
    fn exit_is_detected_although_another_process_has_the_id() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("daemon.sock");
        let (listener, address) = (UnixListener::bind(&path).unwrap(), UnixAddr::new(&path).unwrap());
        let client = socket(AddressFamily::Unix, SockType::Stream, SockFlag::SOCK_CLOEXEC, None).unwrap();
        let (mut command, descriptor) = (Command::new("true"), std::os::fd::AsRawFd::as_raw_fd(&client));
        // SAFETY: `connect` is async-signal-safe.
        let mut child = unsafe { command.pre_exec(move || Ok(connect(descriptor, &address)?)) }.spawn().unwrap();
        let (stream, own_stream) = (listener.accept().unwrap().0, UnixStream::pair().unwrap().0);
        let [owner, own_process] = [&stream, &own_stream].map(|stream| OwnerProcess::from_stream(stream).unwrap());
        child.wait().unwrap();
        if owner.inode == own_process.inode {
            return println!("skipped: the test needs Linux 6.9");
        }
        let mut running_processes = HashSet::new();
        assert!(!own_process.check_exit(&own_stream, &mut running_processes));
        assert!(OwnerProcess { id: own_process.id, ..owner }.check_exit(&stream, &mut running_processes));
    }
}
