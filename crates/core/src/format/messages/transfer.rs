//! The parts of the snapshot that the leader sends to a learner.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::base::daemon_set::Slot;
use crate::base::delay_estimator::DelayEstimator;
use crate::format::item_index::ItemIndex;
use crate::format::ring_config::RingConfig;
use crate::format::status::ReformationReason;

/// Bytes that either end handles in one poll.
pub(crate) const MAX_STEP_BYTES: usize = 256 << 10;

/// The first version with [`TransferMessage::Config`].
const CONFIG_MESSAGE_VERSION: u8 = 9;

/// In the order of the channel.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum TransferMessage {
    /// A chunk of the sequencer's export.
    Groups(Bytes),
    Start {
        config: RingConfig,
        applied_seq: u64,
        round_trip: DelayEstimator,
    },
    /// Part of the encoded sequencer.
    StateChunk(Bytes),
    /// The learner now applies entries.
    StateEnd {
        entry_offset: usize,
        new_voter_times: Vec<(Slot, Duration, bool)>,
        /// See `ProgressTracker::list_stall_times`.
        stall_times: Vec<(Slot, Duration)>,
    },
    Items(ItemIndex),
    ItemsEnd,
    /// Anywhere after `StateEnd`: a committed `seq`. The learner consumes this part once it has applied that entry.
    Checkpoint(u64),
    /// A later ring than that of `Start`. It precedes each checkpoint of its epoch, because the learner can still hold an
    /// entry that the reformation has discarded.
    Config(RingConfig),
}

/// Whether the transfers from `leader` can outlast the reformation that has decided `config`. After a token timeout they
/// would compete with the backlog of the stall.
pub(crate) fn can_continue_transfers(protocol_version: u8, leader: SocketAddr, config: &RingConfig) -> bool {
    protocol_version >= CONFIG_MESSAGE_VERSION
        && config.members[0].address == leader
        && config.reason != ReformationReason::TokenTimeout
}

/// Transfers are numbered by the leader's epoch, then by a counter.
pub(crate) fn get_first_transfer_number(epoch: u32) -> u64 {
    u64::from(epoch) << 32
}
