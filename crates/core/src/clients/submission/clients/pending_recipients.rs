//! Finds the messages whose local recipients can depend on a request that this daemon's stream has not confirmed.

use super::{ClientTable, Connection};
use crate::format::record::RecordType;
use crate::format::routing::Route;

impl Connection {
    /// Only the sequencer's item shows which prefixes such a record changes.
    fn can_change_prefixes(&self) -> bool {
        self.submitted.iter().any(|(_, header)| header.record_type == RecordType::Connection)
    }
}

impl ClientTable {
    /// Returns how many of `bodies` precede the first message to a group that a local client is joining or leaving.
    pub fn count_routable_messages<'a>(&self, bodies: impl ExactSizeIterator<Item = &'a [u8]>) -> usize {
        if bodies.len() == 0 || self.connections.values().any(Connection::can_change_prefixes) {
            return 0;
        }
        let changes = Vec::from_iter(self.connections.values().filter_map(|connection| connection.changes.as_deref()));
        let is_unchanged = |name: &[u8]| !changes.iter().any(|each| each.has_change(name));
        bodies.take_while(|body| Route::decode(body).is_ok_and(|route| route.iterate_names().all(is_unchanged))).count()
    }
}
