//! What the daemon reports about its clients.

use std::collections::BTreeMap;

use nix::sys::socket::{getsockopt, sockopt};
use ordercast_wire::handshake::Transport;
use serde::{Deserialize, Serialize};

use super::ClientServer;
use super::input::Input;

/// One registered client. Counts are totals since it connected.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientStatus {
    pub name: String,
    pub connection_id: u64,
    /// `None` if the process is in another PID namespace.
    pub process_id: Option<i32>,
    pub transport: Transport,
    /// Unread events, without those in the kernel's socket buffer.
    pub queued_bytes: u64,
    pub receive_limit_bytes: u64,
    /// Cost of the requests that the node has and that have no position yet.
    pub unordered_bytes: u64,
    pub sent_count: u64,
    /// As the client library reports it.
    pub refused_count: u64,
    /// Messages and views.
    pub delivered_count: u64,
    pub delivered_bytes: u64,
}

/// Totals since the daemon started, except the first five, which are current.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientCounters {
    pub client_count: u64,
    pub queued_bytes: u64,
    /// What counts against `receive_budget_bytes`.
    pub receive_memory_bytes: u64,
    /// What counts against `request_budget_bytes`: the most of read buffers, closed connections' requests and unwritten pages.
    pub request_memory_bytes: u64,
    /// Ended connections whose client still holds events.
    pub remnant_count: u64,
    pub sent_count: u64,
    pub refused_count: u64,
    /// Requests that the access rules did not allow.
    pub denied_join_count: u64,
    pub denied_send_count: u64,
    pub delivered_count: u64,
    pub delivered_bytes: u64,
    /// Signals to shared-memory clients.
    pub wakeup_count: u64,
    pub slow_reader_count: u64,
    pub protocol_violation_count: u64,
    pub rejected_connection_count: u64,
    pub accept_error_count: u64,
    /// Connections that ended because of the daemon's state, by their notice's reason.
    #[serde(default)]
    pub disconnect_counts: BTreeMap<String, u64>,
    /// HISTORY_UNAVAILABLE frames by their reason, and empty OUTCOME frames as `unknown_outcome`.
    #[serde(default)]
    pub resumption_failure_counts: BTreeMap<String, u64>,
}

impl ClientServer {
    /// Returns the registered clients, in no particular order.
    pub fn list_clients(&mut self) -> Vec<ClientStatus> {
        let describe_client = |&key| {
            let connection = &mut self.connections[key];
            let credentials = getsockopt(&connection.stream, sockopt::PeerCredentials);
            ClientStatus {
                name: connection.name.clone(),
                connection_id: connection.connection_id,
                process_id: credentials.ok().map(|credentials| credentials.pid()).filter(|&pid| pid > 0),
                transport: match connection.input {
                    Input::Socket(_) => Transport::Socket,
                    Input::Queue(_) => Transport::SharedMemory,
                },
                queued_bytes: connection.get_queued_bytes() as u64,
                receive_limit_bytes: connection.receive_queue.get_limit_bytes() as u64,
                unordered_bytes: connection.credit.get_unconfirmed_bytes(),
                sent_count: connection.sent_count,
                refused_count: connection.update_refused_count(self.now),
                delivered_count: connection.receive_queue.get_delivered_count(),
                delivered_bytes: connection.receive_queue.get_delivered_bytes(),
            }
        };
        self.sessions.values().map(describe_client).collect()
    }

    pub fn get_counters(&mut self) -> ClientCounters {
        let request_charge = self.request_budget.total;
        let mut counters = ClientCounters {
            client_count: self.sessions.len() as u64,
            receive_memory_bytes: self.get_receive_memory_bytes() as u64,
            request_memory_bytes: request_charge
                .buffer_bytes
                .max(request_charge.closed_bytes)
                .max(request_charge.unwritten_bytes) as u64,
            remnant_count: self.closed_buffers.get_count() as u64,
            ..self.counters.clone()
        };
        for &key in self.sessions.values() {
            let connection = &mut self.connections[key];
            counters.queued_bytes += connection.get_queued_bytes() as u64;
            counters.refused_count = counters.refused_count.saturating_add(connection.update_refused_count(self.now));
        }
        counters
    }
}
