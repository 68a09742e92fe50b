//! The messages by which the survivors of a lost ring complete each other's [`TailLog`](crate::clients::tail::TailLog).

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::format::tail::SafePrefix;

/// What a daemon knows of a generation's safe messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogSummary {
    /// The log has the payloads after this id, and the discards after this change.
    pub floor: SafePrefix,
    /// Ends with the last payload, and has the last change.
    pub held: SafePrefix,
    /// Every active daemon has acknowledged this prefix and its change.
    pub released: SafePrefix,
    /// The latest known cut. It also proves that the generation has ended.
    pub cut: Option<SafePrefix>,
    /// The end of the stream of a daemon whose clients have got their notices without a cut.
    pub timed_out_stream: Option<SafePrefix>,
    /// Whether the last change has left a quorum.
    pub has_quorum: bool,
    /// Whether the daemon knows of its suspension. Its log can then lack the payloads of other daemons' groups.
    pub is_suspended: bool,
}

/// Bytes of the payload `id`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PayloadPart {
    pub id: u64,
    pub offset: usize,
    pub is_last: bool,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// What follows `base` in a log.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LogPage {
    pub base: SafePrefix,
    /// The id of each message that a later change has discarded, with the position of that change.
    pub discards: Vec<(u64, u64)>,
    pub parts: Vec<PayloadPart>,
    pub is_last: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LogRequest {
    pub generation: u64,
    pub summary: LogSummary,
    /// The id of the payload that the sender has in part, and the size of that part.
    pub partial_payload: (u64, usize),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LogReply {
    pub generation: u64,
    /// `None` from a daemon without a log of `generation`.
    pub summary: Option<LogSummary>,
    pub page: Option<LogPage>,
    /// Other daemons that have asked about `generation`. No configuration has the addresses of non-voters.
    pub referrals: Vec<SocketAddr>,
}
