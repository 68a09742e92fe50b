//! The records and items of subscriptions, and of the outcome of an ended connection's requests.

use ordercast_wire::subscription::Target;
use serde::{Deserialize, Serialize};

use crate::format::prefix_table::OwnedPrefix;

/// A SUBSCRIBE with more targets takes several records, so that none delays the log for more than about 3 ms.
pub(crate) const MAX_TARGETS_PER_RECORD: usize = 1024;
/// Bounds the time of a disconnect, and the memory of a replay.
pub(crate) const MAX_PREFIXES_PER_CONNECTION: usize = 4096;
/// From this protocol version on, a leave's record can have an id, and [`ConnectionRecord::Resubscribe`] asks for it.
pub(crate) const TRACKED_LEAVE_VERSION: u8 = 9;

/// A [`Target`] that owns its text.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum OwnedTarget {
    Group(String),
    Prefix(OwnedPrefix),
}

impl From<Target<'_>> for OwnedTarget {
    fn from(target: Target) -> Self {
        match target {
            Target::Group(group) => Self::Group(group.to_owned()),
            Target::Prefix(prefix) => Self::Prefix(prefix.into()),
        }
    }
}

impl OwnedTarget {
    pub fn as_target(&self) -> Target<'_> {
        match self {
            Self::Group(group) => Target::Group(group),
            Self::Prefix(prefix) => Target::Prefix(prefix.as_prefix()),
        }
    }

    pub fn add_to_lists(self, groups: &mut Vec<String>, prefixes: &mut Vec<OwnedPrefix>) {
        match self {
            Self::Group(group) => groups.push(group),
            Self::Prefix(prefix) => prefixes.push(prefix),
        }
    }
}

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
    /// An `Unsubscribe` whose position the sequencer remembers. The record of a group's leave ends with such an id instead.
    TrackedUnsubscribe {
        prefix: OwnedPrefix,
        leave_id: u64,
    },
    /// A `Subscribe` that also has each target of `leaves`, unless the leave with that id is ordered. A target has no id if
    /// none of its messages is due.
    Resubscribe {
        groups: Vec<String>,
        prefixes: Vec<OwnedPrefix>,
        leaves: Vec<(OwnedTarget, Option<u64>)>,
        limit_bytes: u64,
        is_last_record: bool,
    },
}

impl ConnectionRecord {
    /// Whether it completes one of the client's requests.
    pub fn is_request(&self) -> bool {
        match *self {
            Self::Refusal { .. } | Self::Unsubscribe(_) | Self::TrackedUnsubscribe { .. } => true,
            Self::Subscribe { is_last_record, .. } | Self::Resubscribe { is_last_record, .. } => is_last_record,
            Self::Register { .. } | Self::QueryOutcome { .. } | Self::QueryPosition => false,
        }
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
    /// The targets that a `Resubscribe` omits, each with the position at which it ends. It precedes that one's `Subscribed`.
    EndedTargets {
        generation: u64,
        end_positions: Vec<(OwnedTarget, u64)>,
    },
}

/// See [`Outcome::Known`](ordercast_wire::predecessor::Outcome::Known).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RequestCounts {
    pub request_count: u64,
    pub denied_send_count: u64,
}
