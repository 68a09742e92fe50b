//! The messages about an origin's copies of its payloads.

use serde::{Deserialize, Serialize};

use crate::base::daemon_set::Slot;
use crate::format::descriptor::PayloadId;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum OriginMessage {
    /// From an origin to its upstream.
    Query {
        incarnation: u64,
        start_position: u64,
    },
    Page(NeededPage),
    /// Likewise: the copies exceed the origin's limit, and this is the largest backlog among them.
    OverLimit(Backlog),
    /// From a replica to an origin.
    Fetch(Chunk),
    Data(Chunk, #[serde(with = "serde_bytes")] Vec<u8>),
    Absent(PayloadId),
    /// From an origin to its upstream: a client waits for a confirmation.
    ExpediteRounds,
}

/// A part of a payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub id: PayloadId,
    pub offset: u32,
    pub byte_count: u32,
}

/// The payloads of one origin that some daemon needs, among the items from `start_position - 1` to `end_position`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct NeededPage {
    pub incarnation: u64,
    pub start_position: u64,
    pub end_position: u64,
    /// Whether no page follows, because an active daemon has yet to acknowledge the next position.
    pub is_last: bool,
    /// The difference of each `origin_seq` from the previous one, which starts as 0.
    pub seq_steps: Vec<u64>,
    /// The suspended daemon that needs most of these payloads.
    pub largest_backlog: Option<Backlog>,
}

impl NeededPage {
    /// The result is ascending.
    pub fn list_origin_seqs(&self) -> Vec<u64> {
        let add_step = |seq: &mut u64, &step: &u64| {
            *seq = seq.wrapping_add(step);
            Some(*seq)
        };
        self.seq_steps.iter().scan(0, add_step).collect()
    }
}

/// The payloads of one origin that a suspended daemon needs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Backlog {
    pub recipient: Slot,
    /// That of the last of their items.
    pub position: u64,
    pub byte_count: u64,
}
