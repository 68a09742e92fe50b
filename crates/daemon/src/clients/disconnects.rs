//! Counts and logs the connections that end because of their daemon's state.

use std::collections::BTreeMap;

use ordercast_core::ClientKey;
use ordercast_wire::event::NoticeReason;

use super::ClientServer;

/// The logger truncates a value at 2,000 characters, and a name has at most 255 bytes.
const MAX_LINE_NAME_BYTES: usize = 1700;

/// The names of the clients that the log does not have yet, by reason and by whether they had unconfirmed requests.
/// The daemon's maintenance empties it twice a second.
pub type UnloggedNames = BTreeMap<(String, bool), Vec<String>>;

impl ClientServer {
    pub(super) fn record_disconnect(&mut self, key: ClientKey, reason: NoticeReason) {
        let connection = &self.connections[key];
        *self.counters.disconnect_counts.entry(reason.to_string()).or_default() += 1;
        let has_unconfirmed_requests = connection.credit.get_unconfirmed_bytes() > 0;
        let lines = self.unlogged_names.entry((reason.to_string(), has_unconfirmed_requests)).or_default();
        match lines.last_mut().filter(|line| line.len() < MAX_LINE_NAME_BYTES) {
            Some(line) => line.extend([",", &connection.name]),
            None => lines.push(connection.name.clone()),
        }
    }

    /// One line has many clients, because the rate limit of a log statement would omit most lines of single ones.
    pub fn log_disconnects(&mut self) {
        for ((reason, has_unconfirmed_requests), lines) in std::mem::take(&mut self.unlogged_names) {
            for clients in lines {
                if has_unconfirmed_requests {
                    tracing::warn!(%reason, clients, "disconnected clients with unconfirmed requests");
                } else if reason == NoticeReason::DaemonStopped.to_string() {
                    tracing::info!(%reason, clients, "disconnected clients");
                } else {
                    tracing::warn!(%reason, clients, "disconnected clients");
                }
            }
        }
    }

    /// Implements `Output::count_slow_readers`. It includes the replays that the node has abandoned.
    pub fn count_slow_readers(&self) -> u64 {
        let abandoned_count = self.counters.disconnect_counts.get(&NoticeReason::SlowReader.to_string());
        self.counters.slow_reader_count + abandoned_count.unwrap_or(&0)
    }

    pub fn get_sent_count(&self) -> u64 {
        self.counters.sent_count
    }
}
