//! The messages by which a daemon without a working upstream reads its last items from a replica.

use serde::{Deserialize, Serialize};

/// A byte in the concatenated frames of a daemon's items after `position`. Every replica has the same frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ItemCursor {
    pub incarnation: u64,
    pub position: u64,
    pub offset: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ItemRequest {
    pub cursor: ItemCursor,
    /// The epoch that has committed the item at the cursor's `position`.
    pub item_epoch: u32,
    /// The epoch of the daemon's log, if it is a ring member.
    pub member_epoch: Option<u32>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ItemChunk {
    pub cursor: ItemCursor,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}
