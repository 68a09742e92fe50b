//! The messages between a daemon that reads the history and the daemons that store it. See `docs/internals/history.md`.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::descriptor::PayloadId;
use crate::format::prefix_table::OwnedPrefix;

/// The first protocol version with [`HistoryMessage::SpreadRead`] and its answers.
pub(crate) const SPREAD_READ_VERSION: u8 = 9;

/// A subset of the messages that one daemon stores together. A copy on another daemon keeps this name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Shard {
    /// Every message whose payload was in the log.
    Log,
    /// Every message whose descriptor lists this slot as a holder.
    Holder(Slot),
}

/// The positions above `after`, up to and including `through`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub after: u64,
    pub through: u64,
}

impl Span {
    pub fn is_empty(self) -> bool {
        self.through <= self.after
    }

    #[inline]
    pub fn contains(self, position: u64) -> bool {
        self.after < position && position <= self.through
    }

    pub fn covers(self, other: Span) -> bool {
        self.after <= other.after && other.through <= self.through
    }

    pub fn overlaps(self, other: Span) -> bool {
        self.after.max(other.after) < self.through.min(other.through)
    }
}

/// What one daemon stores.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Inventory {
    /// A span that the daemon still extends ends at `u64::MAX`.
    pub spans: Vec<(Shard, Span)>,
    /// The highest position that this daemon, or one that has exited, has discarded for its limits of time or memory.
    pub expired_position: u64,
    /// The messages up to this position are about to expire.
    pub expiring_position: u64,
    /// How much more the daemon can store, or `None` if it accepts no [`Offer`].
    pub free_bytes: Option<u64>,
    pub uptime: Duration,
    /// The daemons whose offers it has recently received. They may have left the generation.
    /// It also lists itself while its backfill is pending, so `spans` can be incomplete.
    pub sources: Vec<SocketAddr>,
    /// From a replica, on request: every admitted daemon, and whether that is active.
    pub daemons: Vec<(SocketAddr, bool)>,
    /// Only [`HistoryMessage::DetailedInventory`] transmits them.
    #[serde(skip)]
    pub details: InventoryDetails,
}

/// The part of an [`Inventory`] that protocol version 8 lacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct InventoryDetails {
    /// The digest of the daemon's `failure_domain`, unless that is empty.
    pub domain_digest: Option<u64>,
    /// How far back its store reaches, if it has evicted messages for `history_bytes`.
    pub reach: Option<Duration>,
    pub expiry: Option<Expiry>,
    /// Replaces [`Inventory::free_bytes`] on a `leaf_only` leaf, for a stop that leaves no other daemon running.
    pub last_resort_bytes: Option<u64>,
}

/// One limit of a daemon's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Limit {
    /// Zero if the history is disabled.
    pub value: u64,
    /// The last message that this daemon itself has discarded for this limit, or is about to.
    pub position: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Expiry {
    pub age_ms: Limit,
    pub bytes: Limit,
}

/// Selects messages by their group names. It may also select others.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Filter {
    /// The CRC-32 of each name.
    pub name_hashes: Vec<[u8; 4]>,
    pub prefixes: Vec<OwnedPrefix>,
}

impl Filter {
    /// Sorts the targets, and removes the repeated ones.
    pub fn normalize_targets(&mut self) {
        self.name_hashes.sort_unstable();
        self.name_hashes.dedup();
        self.prefixes.sort_unstable();
        self.prefixes.dedup();
    }
}

/// Identifies the encoding of a large [`Filter`] among those of one reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct FilterId {
    pub digest: u64,
    pub part_count: u16,
}

/// A part of that encoding.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FilterPart {
    pub id: FilterId,
    pub index: u16,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// What a [`HistoryMessage::SpreadRead`] has besides its request.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SpreadOptions {
    /// Replaces [`Selection::filter`].
    pub filter_id: Option<FilterId>,
}

/// What the reads of one range have in common.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Selection {
    /// The start of that range, at which its chain of positions begins.
    pub chain_start: u64,
    /// `None` selects every message.
    pub filter: Option<Filter>,
    /// The holders whose shards are read for the whole range. A message is read from the first of its holders that is.
    pub complete_slots: DaemonSet,
    /// Likewise for parts of the range.
    pub partial_slots: Vec<(Slot, Span)>,
}

/// Identifies one transmission of a [`ReadRequest`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RequestId {
    /// A request replaces a queued one of the same read.
    pub read_id: u64,
    pub request_count: u32,
}

/// Asks for the next page of a read. The receiver only caches its filter between two of them.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ReadRequest {
    pub id: RequestId,
    pub shard: Shard,
    /// The unread positions.
    pub span: Span,
    /// The part of the first selected entry that earlier pages had.
    pub skipped_bytes: u32,
    pub max_bytes: u32,
    pub selection: Selection,
}

/// Follows the entries in a reply.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PageEnd {
    /// The `span.after` and the `skipped_bytes` of the next request.
    pub position: u64,
    pub skipped_bytes: u32,
    /// The sum of the links of the messages that this page has passed, selected or not.
    pub chain_sum: u64,
    /// In the last page, if it is known: the position of the last message of any shard up to `span.through`.
    pub last_message_position: Option<u64>,
    /// How long the request has waited for the sender's budget.
    pub queue_delay: Duration,
}

/// One datagram of a reply. The parts join to a [`PageEnd`] and the entries. All but the last have the same size.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ReplyPart {
    pub id: RequestId,
    pub index: u8,
    pub count: u8,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// Asks the receiver to copy a segment from the sender. An [`Inventory`] answers it, and another follows the copy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub shard: Shard,
    pub span: Span,
    /// The ages of its first and its last message.
    pub ages: [Duration; 2],
    /// The round trip that the sender has measured.
    pub round_trip: Duration,
    /// Whether the sender's exit waits for the copy.
    pub is_urgent: bool,
}

/// What a holder learns about a payload by applying its item.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct MessagePosition {
    pub position: u64,
    /// That of the previous message of any shard.
    pub previous_position: u64,
    pub id: PayloadId,
}

/// Answers a [`HistoryMessage::PositionRequest`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PositionPage {
    /// The requested one, without the positions that precede the sender's index.
    pub span: Span,
    /// The first messages of the shard in that span, each with its holders.
    pub messages: Vec<(MessagePosition, SmallVec<[Slot; 8]>)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum HistoryMessage {
    InventoryRequest {
        lists_daemons: bool,
        /// The [`Inventory::expired_position`] of a sender that exits, and otherwise zero.
        expired_position: u64,
    },
    Inventory(Box<Inventory>),
    Read(Box<ReadRequest>),
    ReplyPart(ReplyPart),
    /// The sender lacks a part of the span that this request names.
    Unavailable(RequestId),
    Offer(Offer),
    /// From the former holder in `slot` to a ring member: asks for the messages in `span` that list it.
    PositionRequest {
        slot: Slot,
        span: Span,
    },
    Positions(PositionPage),
    /// Like `Read`, but the search for a message's first holder starts at an index that depends on its position. All
    /// reads of one range have the same variant.
    SpreadRead(Box<ReadRequest>, SpreadOptions),
    /// The sender has received this `SpreadRead`, but is overloaded.
    Queued(RequestId),
    /// The sender has dropped this `SpreadRead`, because it lacks the parts of its filter with these indexes, and maybe others.
    MissingFilterParts(RequestId, Vec<u16>),
    FilterPart(FilterPart),
    DetailedInventory(Box<Inventory>, InventoryDetails),
}
