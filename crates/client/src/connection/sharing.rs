//! The operations of [`crate::waiter`]. They are not part of the stable interface.

use std::os::fd::AsFd;

use crate::poller::{Poller, Readiness};
use crate::waiter::{FlushTarget, Waiter};
use crate::{Connection, Result};

#[doc(hidden)]
impl Connection {
    /// Returns `idle_waiter` if it belongs to this connection, and otherwise a new waiter.
    pub fn prepare_waiter(&self, idle_waiter: Option<Waiter>) -> Result<Waiter> {
        self.require_owner()?;
        let connection_id = self.get_connection_id();
        if let Some(waiter) = idle_waiter.filter(|waiter| waiter.connection_id == connection_id) {
            return Ok(waiter);
        }
        Ok(Waiter {
            connection_id,
            poller: Poller::new(self.channel.get_raw_descriptors(), self.channel.get_check_interval())?,
            readiness: Readiness::default(),
            _wakeup: self.channel.get_wakeup().as_fd().try_clone_to_owned()?,
        })
    }

    pub fn handle_edges(&mut self, waiter: &Waiter) {
        if waiter.connection_id == self.get_connection_id() {
            self.handle_readiness(waiter.readiness);
        }
    }

    /// Gives an edge to the descriptor and to every waiter.
    pub fn signal_waiters(&self) {
        if self.require_owner().is_ok() {
            self.channel.get_wakeup().signal();
        }
    }

    /// Like [`Connection::is_flushed`], for the requests before the call that has set `target`.
    pub fn poll_flush(&mut self, target: &mut Option<FlushTarget>) -> Result<bool> {
        self.require_owner()?;
        let current = FlushTarget { connection_id: self.get_connection_id(), sent_bytes: self.sent_bytes };
        self.poll_confirmation(target.get_or_insert(current).sent_bytes)
    }
}
