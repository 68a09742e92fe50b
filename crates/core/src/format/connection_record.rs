//! The records and items of subscriptions, and of the outcome of an ended connection's requests.

use serde::{Deserialize, Serialize};

use crate::format::prefix_table::OwnedPrefix;

/// A SUBSCRIBE with more targets takes several records, so that none delays the log for more than about 3 ms.
pub(crate) const MAX_TARGETS_PER_RECORD: usize = 1024;
/// Bounds the time of a disconnect, and the memory of a replay.
pub(crate) const MAX_PREFIXES_PER_CONNECTION: usize = 4096;

/// What follows the `Member` in a [`RecordType::Connection`](crate::format::record::RecordType::Connection) record.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ConnectionRecord {
    /// Makes the sequencer count the connection's requests. Only a connection with the same `uid` can query them.
    Register {
        uid: u32,
    },
    /// Asks for a [`ConnectionItem::Outcome`].
    QueryOutcome {
        generation: u64,
        connection_id: u64,
    },
    /// Stands for a registered connection's request that the origin has refused.
    Refusal {
        is_denied_send: bool,
    },
    /// `limit_bytes` is the origin's `max_group_table_bytes`.
    Subscribe {
        groups: Vec<String>,
        prefixes: Vec<OwnedPrefix>,
        limit_bytes: u64,
        is_last_record: bool,
    },
    Unsubscribe(OwnedPrefix),
    /// Has no effect. Its confirmation tells the origin the present position.
    QueryPosition,
}

impl ConnectionRecord {
    /// Whether it completes one of the client's requests.
    pub fn is_request(&self) -> bool {
        matches!(self, Self::Refusal { .. } | Self::Subscribe { is_last_record: true, .. } | Self::Unsubscribe(_))
    }
}

/// What follows the connection id in a [`CONNECTION_ITEM`](crate::format::item::CONNECTION_ITEM).
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ConnectionItem {
    /// Precedes the join views of its record. `released_id` is the id of the last safe release.
    Subscribed {
        prefixes: Vec<OwnedPrefix>,
        refused_prefixes: Vec<OwnedPrefix>,
        released_id: u64,
        is_last_record: bool,
    },
    Unsubscribed(OwnedPrefix),
    /// `None` if the sequencer does not know the connection.
    Outcome(Option<RequestCounts>),
}

/// See [`Outcome::Known`](ordercast_wire::predecessor::Outcome::Known).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RequestCounts {
    pub request_count: u64,
    pub denied_send_count: u64,
}
