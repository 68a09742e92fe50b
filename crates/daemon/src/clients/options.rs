//! The parameters of the client socket.

use std::path::PathBuf;
use std::time::Duration;

use super::AccessRule;

#[derive(Clone, Debug)]
pub struct ClientOptions {
    pub socket_path: PathBuf,
    /// Permission bits of the socket file.
    pub socket_mode: u32,
    pub daemon_name: String,
    pub removal_timeout: Duration,
    /// The lowest `removal_timeout` so far. A connection keeps the silence timeout that it got in its handshake.
    pub min_removal_timeout: Duration,
    pub limits: ClientLimits,
    /// The initial rules. `None` allows every request.
    pub access_rules: Option<Vec<AccessRule>>,
}

impl super::ClientServer {
    pub fn set_removal_timeout(&mut self, removal_timeout: Duration) {
        let options = &mut self.options;
        (options.removal_timeout, options.min_removal_timeout) =
            (removal_timeout, options.min_removal_timeout.min(removal_timeout));
        self.next_heartbeat_at = self.next_heartbeat_at.min(self.now + options.get_heartbeat_interval());
    }
}

impl ClientOptions {
    pub(super) fn get_heartbeat_interval(&self) -> Duration {
        (self.min_removal_timeout / 10).max(Duration::from_millis(1))
    }

    /// A pause can start just before a heartbeat, and one shorter than `removal_timeout` must end no connection.
    pub(super) fn get_silence_timeout(&self) -> Duration {
        self.removal_timeout + (self.removal_timeout / 10).max(self.get_heartbeat_interval())
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ClientLimits {
    pub max_client_count: usize,
    /// Bytes of unread events above which a client is disconnected, unless it requests another limit.
    pub receive_limit_bytes: usize,
    /// The highest limit that a client can request.
    pub max_receive_limit_bytes: usize,
    /// Memory for all clients' unread events. Above it, the clients with the most are disconnected.
    pub receive_budget_bytes: usize,
    /// Memory for accepted requests that wait outside the send buffer.
    pub request_budget_bytes: usize,
    /// Cost of one connection's unordered requests at which its next request is refused.
    pub send_window_bytes: usize,
}

impl ClientLimits {
    /// Bounds the clients together with handshakes, queries, and ended connections whose client still holds events.
    pub(super) fn get_max_connection_count(&self) -> usize {
        2 * self.max_client_count + 256
    }

    /// The part of the receive budget that shared-memory queues can fill. A disconnect cannot free their pages.
    #[inline]
    pub(super) fn get_max_queue_bytes(&self) -> usize {
        self.receive_budget_bytes / 4 * 3
    }

    /// That part, and a reserve for single frames to the shared-memory clients that take no fragments.
    pub(super) fn get_max_kernel_bytes(&self) -> usize {
        self.receive_budget_bytes / 8 * 7
    }

    /// The memory for all events up to which the queue of an ended connection grows. Its copies free no shared frame that
    /// another client needs.
    pub(super) fn get_max_ended_queue_bytes(&self) -> usize {
        self.receive_budget_bytes / 8 * 7
    }

    /// The queues' part and half of that reserve, which neither the queue nor the socket of a stalled reader can take.
    #[inline]
    pub(super) fn get_max_extended_bytes(&self) -> usize {
        self.get_max_queue_bytes().midpoint(self.get_max_kernel_bytes())
    }
}

impl Default for ClientLimits {
    fn default() -> Self {
        Self {
            max_client_count: 10_000,
            receive_limit_bytes: 8 << 20,
            max_receive_limit_bytes: 64 << 20,
            receive_budget_bytes: 512 << 20,
            request_budget_bytes: 64 << 20,
            send_window_bytes: 2 << 20,
        }
    }
}
