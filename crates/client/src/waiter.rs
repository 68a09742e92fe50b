//! Waits that do not borrow the connection, for bindings whose threads share it behind a lock.

use std::os::fd::OwnedFd;
use std::time::Duration;

use crate::Result;
use crate::poller::{Poller, Readiness};

/// A private copy of a connection's edges. It consumes no edge of the connection's descriptor, and no receive
/// consumes one of its edges. A new waiter has a pending edge.
#[derive(Debug)]
pub struct Waiter {
    pub(crate) connection_id: u64,
    pub(crate) poller: Poller,
    /// The edges that the connection has not handled.
    pub(crate) readiness: Readiness,
    /// Keeps the last wake-up of a dropped connection pending.
    pub(crate) _wakeup: OwnedFd,
}

impl Waiter {
    /// It can return early. Pass the waiter to `Connection::handle_edges` afterwards.
    pub fn wait_for_edges(&mut self, timeout: Option<Duration>) -> Result<()> {
        self.readiness = self.poller.wait_for_edges(timeout)?;
        Ok(())
    }
}

/// The requests that one flush awaits, which excludes those that other threads make during it.
#[derive(Clone, Copy, Debug)]
pub struct FlushTarget {
    pub(crate) connection_id: u64,
    pub(crate) sent_bytes: u64,
}
