//! Decides whether a client administers this daemon. See `journal/bug-3202-client-pod-stops-cluster.md`.
//!
//! The uid does not suffice: an application's container often runs as root or with the daemon's uid.

use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, bail, ensure};
use nix::sys::socket::{getsockopt, sockopt};
use nix::unistd::geteuid;
use rustix::process::{Pid, PidfdFlags, getpid, pidfd_open, test_kill_process};

use super::owner_process::{has_peer_exited, has_process_exited};

const OTHER_NAMESPACE: &str =
    "the client is in another PID namespace than the daemon; run the command where the daemon runs";
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(10);

pub struct Administrator {
    pub uid: u32,
    process_id: Pid,
}

impl Administrator {
    /// The exit of process 1 kills every process of its container, so that `stop --cluster` could not report its outcome.
    pub fn wait_for_exit_as_init(&self) {
        let deadline = Instant::now() + EXIT_TIMEOUT;
        while getpid().is_init() && !has_process_exited(self.process_id) && Instant::now() < deadline {
            thread::sleep(EXIT_POLL_INTERVAL);
        }
    }
}

/// Fails unless the peer of `stream` has the uid of root or of the daemon, and is in the daemon's PID namespace.
pub fn require_administrator(stream: &UnixStream) -> anyhow::Result<Administrator> {
    let credentials = getsockopt(stream, sockopt::PeerCredentials)?;
    let (uid, own_uid) = (credentials.uid(), geteuid().as_raw());
    ensure!(uid == own_uid || uid == 0, "uid {uid} is neither root nor the daemon's uid {own_uid}");
    // Only a process in the daemon's PID namespace, or in a nested one, has an id here.
    let process_id = Pid::from_raw(credentials.pid()).context(OTHER_NAMESPACE)?;
    // A user namespace reports every unmapped user as the overflow uid, 65534 by default, which can be the daemon's.
    // The permission to signal compares the kernel's own ids. This sends no signal.
    if uid != 0 {
        test_kill_process(process_id)
            .with_context(|| format!("cannot confirm that the client with uid {uid} runs as the daemon's user"))?;
    }
    let is_nested = is_in_nested_namespace(process_id).context("cannot determine the client's PID namespace")?;
    ensure!(!is_nested, OTHER_NAMESPACE);
    ensure!(!has_peer_exited(stream), "the client has exited, so its process id can belong to another process");
    Ok(Administrator { uid, process_id })
}

/// Returns a process's id in each PID namespace, from that of `/proc` to its own, or `None` if the kernel lists none.
fn read_namespace_ids(path: &str) -> anyhow::Result<Option<Vec<String>>> {
    // The name of a process need not be UTF-8.
    let bytes = fs::read(path).with_context(|| format!("cannot read {path}"))?;
    let text = String::from_utf8_lossy(&bytes);
    let ids = text.lines().find_map(|line| line.strip_prefix("NSpid:"));
    Ok(ids.map(|ids| ids.split_whitespace().map(str::to_owned).collect()))
}

/// `/proc/PID/ns` would need the permission to trace the process, which the daemon lacks for root.
fn is_in_nested_namespace(process_id: Pid) -> anyhow::Result<bool> {
    // A kernel without PID namespaces lists no ids.
    let Some(own_ids) = read_namespace_ids("/proc/self/status")? else { return Ok(false) };
    // From Linux 5.5, a pidfd has the ids, also under the unit's `ProtectProc`, which takes effect from 5.8.
    let descriptor_ids = pidfd_open(process_id, PidfdFlags::empty()).ok().and_then(|descriptor| {
        read_namespace_ids(&format!("/proc/thread-self/fdinfo/{}", descriptor.as_raw_fd())).ok().flatten()
    });
    let ids = match descriptor_ids {
        Some(ids) => ids,
        None if own_ids.len() > 1 => bail!("/proc belongs to another PID namespace than the daemon"),
        None => read_namespace_ids(&format!("/proc/{process_id}/status"))?.context("its status has no NSpid")?,
    };
    // The id of a process that has been reaped is -1.
    ensure!(ids.get(own_ids.len() - 1) == Some(&process_id.to_string()), "process {process_id} has exited");
    Ok(ids.len() > own_ids.len())
}
