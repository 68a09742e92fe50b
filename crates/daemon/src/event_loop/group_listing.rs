//! The replies to `groups` queries. Each is encoded over many iterations, since it can have a million groups.

use std::collections::VecDeque;

use ordercast_core::{GroupCursor, Node};

use crate::clients::{ClientServer, Query};

/// The JSON that one iteration encodes.
const STEP_BYTES: usize = 120 << 10;

#[derive(Default)]
pub struct GroupListings {
    /// Only the first is in progress.
    queries: VecDeque<Query>,
    cursor: Option<GroupCursor>,
    /// An unterminated `Reply::Groups`, in the parts of each iteration.
    chunks: VecDeque<Vec<u8>>,
}

impl GroupListings {
    pub fn add_query(&mut self, query: Query) {
        self.queries.push_back(query);
    }

    pub fn has_work(&self) -> bool {
        !self.queries.is_empty()
    }

    pub fn continue_reply(&mut self, node: &Node, clients: &mut ClientServer) {
        if !self.has_work() {
            return;
        }
        // This bounds `queries` by the number of connections.
        self.queries.retain(|query| clients.awaits_reply(query));
        let mut chunk = Vec::new();
        let mut has_group = self.cursor.is_some();
        let cursor = self.cursor.get_or_insert_with(|| {
            chunk.extend_from_slice(br#"{"groups":["#);
            node.begin_group_listing()
        });
        while !self.queries.is_empty()
            && let Some(group) = node.describe_next_group(cursor)
        {
            if std::mem::replace(&mut has_group, true) {
                chunk.push(b',');
            }
            serde_json::to_writer(&mut chunk, &group).expect("a group is representable as JSON");
            if chunk.len() >= STEP_BYTES {
                return self.chunks.push_back(chunk);
            }
        }
        self.cursor = None;
        chunk.extend_from_slice(b"]}");
        self.chunks.push_back(chunk);
        let chunks = std::mem::take(&mut self.chunks);
        if let Some(query) = self.queries.pop_front() {
            clients.send_reply(query, chunks);
        }
    }
}
