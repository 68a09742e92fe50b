//! The limits of a connection whose replay must be complete before its notice, whatever its client reads meanwhile.

use ordercast_core::{ClientKey, ReceiveSpace};

use super::ClientServer;

impl ClientServer {
    /// Implements `Output::begin_drain`.
    pub fn begin_drain(&mut self, key: ClientKey) {
        self.connections[key].is_draining = true;
    }

    /// Omits the unread events of a drain from `space`, while the receive budget has space for a backlog file beside them.
    pub fn extend_receive_space(&self, key: ClientKey, space: ReceiveSpace) -> ReceiveSpace {
        let max_memory_bytes = self.options.limits.receive_budget_bytes / 16 * 7;
        match self.connections[key].is_draining && self.get_receive_memory_bytes() < max_memory_bytes {
            true => ReceiveSpace { unread_bytes: 0, ..space },
            false => space,
        }
    }
}
