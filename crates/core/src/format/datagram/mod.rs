//! The datagrams between daemons. The first byte is a [`Kind`]. The I/O layer reserves 0xff.
//!
//! Bulk data has fixed headers, which are read in place. Everything else is a [`Control`] message.

mod control;
mod describe;
mod limit;
mod reassembly;
mod suffix;
mod version_7_probe;

use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, TryFromBytes, Unaligned};

use crate::format::restore_detection::Watermark;
pub(crate) use control::{Control, Identity, ProbeOptions, ReattachRequest, RingMessage, SearchState, VoterState};
pub use describe::{DATAGRAM_KINDS, describe_datagram, get_datagram_kind};
pub use limit::DatagramLimit;
pub(crate) use limit::ProbeTag;
pub(crate) use reassembly::{Reassembly, write_control, write_encoded_control};
pub(crate) use suffix::Suffix;
pub(crate) use version_7_probe::{decode_control, encode_version_7_probe};

#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(u8)]
pub(crate) enum Kind {
    Control = 0,
    /// Part of a control message that exceeds one datagram.
    ControlFragment = 1,
    /// Part of a log entry.
    Entry = 2,
    /// Items, from an upstream to its leaf.
    StreamDown = 3,
    /// Records, from a leaf to its upstream.
    StreamUp = 4,
    /// A snapshot and the entries after it, from the ring's leader to a learner.
    TransferDown = 5,
    /// A learner's acknowledgements.
    TransferUp = 6,
    /// Committed entries, from a feeder to its follower.
    FeedDown = 7,
    /// A follower's records and reports.
    FeedUp = 8,
    /// Payloads between two replicas, in either direction.
    Link = 9,
}

#[derive(Clone, Copy, Debug, TryFromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub(crate) struct FragmentHeader {
    pub kind: Kind,
    /// A hash of the whole message, so that fragments of its retransmissions combine.
    pub digest: U64,
    pub index: U16,
    pub count: U16,
}

#[derive(Clone, Copy, Debug, TryFromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub(crate) struct EntryHeader {
    pub kind: Kind,
    pub is_repair: bool,
    pub fragment_index: u8,
    pub sender_index: U16,
    pub generation: U64,
    /// The sender's epoch. The entry is the content of `seq` in that epoch's log.
    pub epoch: U32,
    pub seq: U64,
    pub entry_bytes: U32,
    /// The size of every fragment but the last.
    pub fragment_bytes: U16,
    /// The last token that the sender has received. This acknowledges that token.
    pub hop: U64,
    pub commit_seq: U64,
    /// The sender's direct acknowledgement, or zero.
    pub aru: U64,
}

#[derive(Clone, Copy, Debug, TryFromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub(crate) struct ChannelHeader {
    pub kind: Kind,
    pub body: ChannelBody,
    /// The incarnation of the leaf, learner or follower. On a link, the generation.
    pub incarnation: U64,
    /// The attachment, transfer, feed or link. A higher number replaces a lower one.
    pub number: U64,
    /// Offset of the data in the sender's byte stream.
    pub offset: U64,
    /// Bytes from `offset` that the sender has transmitted, which reveals the loss of a batch's tail.
    pub sent_bytes: U32,
    /// The sender has every byte of the opposite direction before this offset.
    pub received_offset: U64,
    /// How many of those bytes it has yet to process.
    pub unconsumed_bytes: U32,
    /// A wrapping measure of all that the sender has sent, and the last such value that it has received.
    pub mark: U16,
    pub returned_mark: U16,
    /// From an upstream, the round of its quorum lease. From a leaf, the last such value that it has received.
    pub lease_round: U16,
    /// The sender's wrapping clock, and the last such value that it has received plus the time since then, or zero.
    pub timestamp: U16,
    pub returned_timestamp: U16,
    /// The time until the sender's next batch if it paces them, and otherwise zero.
    pub pacing_us: U16,
    /// From a leaf: whether it gets items faster than it can deliver them to its clients.
    /// From an upstream: `Behind` if a stream that is `ForPrefixes` keeps falling behind.
    pub delivery_state: DeliveryState,
    /// From an upstream: whether the generation has no quorum, or cannot renew its lease on one. The item that states a loss
    /// of the quorum can wait behind a missing payload.
    pub is_quorum_lost: bool,
    pub watermark: Watermark,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(u8)]
pub(crate) enum DeliveryState {
    Current = 0,
    /// Large messages or the events of dense groups cause the backlog, so the records of such items must wait.
    BehindWithBulk = 1,
    /// Other items cause it. Only the general backpressure applies.
    Behind = 2,
    /// Prefix subscribers cause most of the items. No backlog then slows the senders.
    ForPrefixes = 3,
}

impl DeliveryState {
    pub fn is_behind(self) -> bool {
        matches!(self, Self::BehindWithBulk | Self::Behind)
    }
}

/// What follows a [`ChannelHeader`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(u8)]
pub(crate) enum ChannelBody {
    /// Stream bytes, or nothing in a plain acknowledgement.
    Data = 0,
    /// Nothing. The receiver answers at once.
    Heartbeat = 1,
    /// [`MissingRange`]s that the receiver must send again.
    MissingRanges = 2,
    /// The same, if reordering has caused one of the last request's gaps.
    ReorderedRanges = 3,
    /// Nothing. It answers a request for data that was acknowledged, which is all data before `offset`.
    Acknowledged = 4,
    /// Like `MissingRanges`, from the receiver of a stream whose datagrams arrive at the rate of a slow link. It can be empty.
    SlowLinkRanges = 5,
}

#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub(crate) struct MissingRange {
    pub start: U64,
    pub end: U64,
}

/// A datagram, record or item that no correct daemon sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Malformed;

impl From<ordercast_wire::DecodeError> for Malformed {
    fn from(_: ordercast_wire::DecodeError) -> Self {
        Malformed
    }
}

impl From<postcard::Error> for Malformed {
    fn from(_: postcard::Error) -> Self {
        Malformed
    }
}

#[derive(Debug)]
pub(crate) enum Datagram<'a> {
    Control(&'a [u8]),
    ControlFragment(&'a FragmentHeader, &'a [u8]),
    Entry(&'a EntryHeader, &'a [u8]),
    Channel(&'a ChannelHeader, &'a [u8]),
}

impl<'a> Datagram<'a> {
    #[inline]
    pub fn decode(bytes: &'a [u8]) -> Result<Self, Malformed> {
        fn split_header<H: TryFromBytes + KnownLayout + Immutable>(bytes: &[u8]) -> Result<(&H, &[u8]), Malformed> {
            H::try_ref_from_prefix(bytes).map_err(|_| Malformed)
        }
        match split_header::<Kind>(bytes)? {
            (Kind::Control, body) => Ok(Self::Control(body)),
            (Kind::ControlFragment, _) => split_header(bytes).map(|(header, body)| Self::ControlFragment(header, body)),
            (Kind::Entry, _) => split_header(bytes).map(|(header, body)| Self::Entry(header, body)),
            _ => split_header(bytes).map(|(header, body)| Self::Channel(header, body)),
        }
    }
}

/// Appends the postcard encoding of `value`.
pub(crate) fn append_encoded(output: &mut Vec<u8>, value: &impl serde::Serialize) {
    postcard::to_io(value, output).expect("writing to a vector cannot fail");
}

/// FNV-1a, which gives the same value in every process and release.
pub(crate) fn compute_digest(bytes: impl IntoIterator<Item = u8>) -> u64 {
    bytes.into_iter().fold(0xcbf2_9ce4_8422_2325, |hash, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3))
}
