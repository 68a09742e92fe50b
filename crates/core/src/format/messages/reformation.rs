//! The messages by which the members and the witness of a ring agree on the next one.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::format::ring_config::RingConfig;

/// An attempt number, and the index of the coordinator.
pub(crate) type Ballot = (u32, u16);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Promise {
    pub aru: u64,
    pub known_hop: u64,
    pub accepted: Option<(Ballot, RingConfig)>,
    pub is_successor_silent: bool,
    /// The member's recent pings that are lost or very late.
    pub late_permille: u16,
    /// Whether the entry after `aru` has been requested many times without an answer.
    pub is_repair_failing: bool,
    /// Whether the member knows of an entry after `aru`.
    pub has_gap: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ReformationMessage {
    /// Asks, without binding anybody, whether the token has stopped for the receiver too.
    PreVote(Ballot),
    PreVoteGranted(Ballot),
    Prepare(Ballot),
    Promised(Ballot, Promise),
    /// `holder_index` is a member that has every entry up to the proposal's cut.
    Accept {
        ballot: Ballot,
        proposal: RingConfig,
        holder_index: u16,
    },
    Accepted(Ballot),
    /// The receiver has promised this higher ballot.
    Rejected(Ballot),
    /// The sender is running, and its token is overdue. It states the members' longest stall, for promoted ones.
    Heartbeat(Duration),
    /// Asks the witness to remember this hop of the token.
    StoreHop(u64),
    HopStored(u64),
    /// The witness lacks a hop that it has confirmed, so it may have forgotten a vote too.
    HopMissing,
}

/// A member's request to the witness with `incarnation`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct WitnessRequest {
    pub incarnation: u64,
    pub epoch: u32,
    pub member_index: u16,
    /// The highest hop of this epoch that the witness has confirmed to that member.
    pub confirmed_hop: u64,
    pub message: ReformationMessage,
}
