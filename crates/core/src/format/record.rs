//! Records: the frames inside log entries, which the sequencer turns into items.
//!
//! An origin's record is `type, incarnation, origin_seq, checksums, body`, and takes effect exactly once.
//! A [`ControlRecord`] has no number: it is idempotent, and a ring member repeats it while its cause persists.

use std::time::Duration;

use ordercast_wire::Reader;
use ordercast_wire::event::ViewCause;
use ordercast_wire::frame::{HEADER_BYTES, write_frame};
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, IntoBytes, TryFromBytes};

use crate::base::daemon_set::{DaemonSet, Slot};
use crate::base::digest::Digest;
use crate::format::checked_frame::{CHECKED_FRAME_OVERHEAD_BYTES, write_checked_frame};
use crate::format::datagram::{Identity, Malformed, append_encoded};
use crate::format::dynamic_settings::TimeoutRaise;
use crate::format::message_checksum::is_message_checksum_valid;
use crate::format::messages::log::AckFloor;
use crate::format::restore_detection::Checksums;
use crate::format::status::{DemotionReason, ReformationReason, RemovalReason, SuspensionReason};

/// A disconnect record ends at this many connections.
pub(crate) const MAX_DISCONNECT_COUNT: usize = 1024;
/// A longer body is split into fragments, so that every record fits one entry.
pub(crate) const MAX_BODY_BYTES: usize = 16 << 10;
const MAX_ACKS_PER_RECORD: usize = 700;
const CHECKSUMS_OFFSET: usize = HEADER_BYTES + 16;
const BODY_OFFSET: usize = CHECKSUMS_OFFSET + size_of::<Checksums>();
pub(crate) const MAX_RECORD_BYTES: usize = BODY_OFFSET + MAX_BODY_BYTES;
/// Offset of the incarnation in an origin's record.
pub(crate) const INCARNATION_OFFSET: usize = HEADER_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, TryFromBytes, IntoBytes)]
#[repr(u8)]
pub(crate) enum RecordType {
    Control,
    /// The first part of the body of the origin's next record that is no fragment.
    FirstFragment,
    /// A further part of that.
    Fragment,
    /// The sender as a `Member`, the `Content`, and their [checksum](crate::format::message_checksum).
    Message,
    /// The `Member`, the group name, and the origin's `max_group_table_bytes` unless that is the default.
    Join,
    /// The `Member`, then the group name.
    Leave,
    /// A `ViewCause`, then the ids of connections whose requests all have a position.
    Disconnect,
    /// Stops every daemon. It has no body.
    StopCluster,
    /// The origin's `HostList`.
    HostList,
    /// An upstream's replacement for messages of several origins. See [`descriptor`](crate::format::descriptor).
    Descriptors,
    /// A `ProposalRecord`.
    SettingsProposal,
    /// Like `Message`, for a safe claim that the connection's later requests may overtake.
    Claim,
    /// How long the origin's following messages can have waited, in milliseconds, as a `u32`.
    SendDelay,
    /// The origin's wall clock in microseconds, as a `u64`.
    ClockReading,
    /// The `Member`, then a [`ConnectionRecord`](crate::format::connection_record::ConnectionRecord).
    Connection,
}

impl RecordType {
    #[inline]
    pub fn decode(value: u8) -> Result<Self, Malformed> {
        Self::try_read_from_bytes(&[value]).map_err(|_| Malformed)
    }

    #[inline]
    pub fn is_fragment(self) -> bool {
        matches!(self, Self::FirstFragment | Self::Fragment)
    }

    /// Whether only a replica writes such a record.
    #[inline]
    pub fn is_from_replica(self) -> bool {
        matches!(self, Self::Control | Self::Descriptors)
    }
}

/// Appends an origin's record, and returns its checksum. The incarnation is filled in when it is submitted.
pub(crate) fn write_origin_record(
    output: &mut Vec<u8>,
    record_type: RecordType,
    origin_seq: u64,
    previous_checksum: u32,
    body: &[&[u8]],
) -> u32 {
    let start = output.len();
    write_frame(output, record_type as u8, |output| {
        output.extend_from_slice(&[0; 8]);
        output.extend_from_slice(&origin_seq.to_le_bytes());
        output.extend_from_slice(&[0; size_of::<Checksums>()]);
        body.iter().for_each(|part| output.extend_from_slice(part));
    });
    let record = &mut output[start..];
    let checksums = Checksums::compute_checksums(previous_checksum, record_type as u8, &record[BODY_OFFSET..]);
    record[CHECKSUMS_OFFSET..BODY_OFFSET].copy_from_slice(checksums.as_bytes());
    checksums.current.get()
}

/// Reads the checksums in the complete frame of an origin's record.
#[inline]
pub(crate) fn read_checksums(frame: &[u8]) -> Result<Checksums, Malformed> {
    Checksums::read_from_bytes(frame.get(CHECKSUMS_OFFSET..BODY_OFFSET).ok_or(Malformed)?).map_err(|_| Malformed)
}

/// Whether the body in `frame` matches its checksum. A restored process can complete a record that another one began.
#[inline]
pub(crate) fn is_checksum_valid(frame: &[u8]) -> bool {
    read_checksums(frame).is_ok_and(|Checksums { previous, current }| {
        Checksums::compute_checksums(previous.get(), frame[HEADER_BYTES - 1], &frame[BODY_OFFSET..]).current == current
    })
}

/// Whether `frame` is neither an origin's record nor descriptors that match their checksum. An upstream admits no such
/// record, so after its intake this shows a corruption.
#[inline]
pub(crate) fn is_record_corrupt(frame: &[u8]) -> bool {
    match frame.get(HEADER_BYTES - 1).and_then(|&value| RecordType::decode(value).ok()) {
        None | Some(RecordType::Control) => true,
        Some(RecordType::Descriptors) => !is_message_checksum_valid(&frame[HEADER_BYTES..]),
        Some(_) => !is_checksum_valid(frame),
    }
}

/// Returns the log entry that holds `records` and their CRC.
pub(crate) fn build_entry(records: &[u8]) -> Vec<u8> {
    let mut entry = Vec::with_capacity(records.len() + CHECKED_FRAME_OVERHEAD_BYTES);
    write_checked_frame(&mut entry, |entry| entry.extend_from_slice(records));
    entry
}

/// Splits what follows the type of an origin's record into `(incarnation, origin_seq, body)`.
#[inline]
pub(crate) fn split_origin_record(record: &[u8]) -> Result<(u64, u64, &[u8]), Malformed> {
    let mut reader = Reader(record);
    Ok((reader.read_u64()?, reader.read_u64()?, reader.0.get(size_of::<Checksums>()..).ok_or(Malformed)?))
}

/// Returns the body of a [`RecordType::Disconnect`] record.
pub(crate) fn encode_disconnects(cause: ViewCause, connection_ids: &[u64]) -> Vec<u8> {
    std::iter::once(cause as u8).chain(connection_ids.iter().flat_map(|id| id.to_le_bytes())).collect()
}

pub(crate) fn decode_disconnects(body: &[u8]) -> Result<(ViewCause, Vec<u64>), Malformed> {
    let mut reader = Reader(body);
    Ok((reader.read_u8()?.try_into()?, std::iter::from_fn(|| reader.read_u64().ok()).collect()))
}

/// Names a daemon under one upstream. A record about an earlier attachment has no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Attachment {
    pub slot: Slot,
    pub number: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum StateChange {
    Suspend(SuspensionReason),
    Resume,
    Remove(RemovalReason),
    /// Makes a follower a leaf. A suspension or a removal does that too.
    Demote(DemotionReason),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RingChange {
    pub epoch: u32,
    pub reason: ReformationReason,
    /// Incarnations, in token order.
    pub members: Vec<u64>,
    /// Former members that answered the reformation. Every other former member is suspended.
    pub retired: Vec<u64>,
}

/// A daemon's life cycle in a graceful stop. It counts for quorum in every phase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum StopPhase {
    #[default]
    Running,
    /// It accepts no request, and gets no new role.
    Draining,
    /// Each request that it has accepted is confirmed.
    Drained,
    /// The barrier has ended its connections. It passes their backlogs, and hands over its payloads.
    Closing,
    /// It leaves the ring, and is then removed.
    Closed,
    /// Only in a report, from [`STOP_DETAILS_VERSION`]: it is closed, and its stop has discarded events of a client.
    ClosedWithLoss,
    /// From that version, between `Draining` and `Drained`: its requests are confirmed, but some clients replay.
    Replaying,
}

pub(crate) const STOP_DETAILS_VERSION: u8 = 9;

/// The order of the variants is that of their encodings.
impl Ord for StopPhase {
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        use StopPhase::*;
        let phases = [Running, Draining, Replaying, Drained, Closing, Closed, ClosedWithLoss];
        let find_index = |phase| phases.iter().position(|each| each == phase);
        find_index(self).cmp(&find_index(other))
    }
}

impl PartialOrd for StopPhase {
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

/// What a stopping daemon repeats to its upstream. It is no origin record, so it passes the daemon's backlog.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StopReport {
    pub incarnation: u64,
    pub phase: StopPhase,
}

/// What the leader writes when a wait of the stopping daemons has ended.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum StopStep {
    /// Makes every daemon acknowledge an item.
    Probe,
    /// Ends the connections of the drained daemons.
    Barrier,
    /// Returns the [`StopPhase::Replaying`] daemons to `Draining`, in which they complete their replays.
    DrainReplays,
}

/// What a replica repeats while it copies the payloads of former holders.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct HandoverReport {
    pub incarnation: u64,
    /// Whether it has copied a payload since its last report.
    pub has_advanced: bool,
    /// The round for which it has all of its copies.
    pub confirmed_round: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct DigestReport {
    #[serde(with = "postcard::fixint::le")]
    pub incarnation: u64,
    pub checkpoint_number: u64,
    pub digest: Digest,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ControlRecord {
    Admit(Identity),
    /// Each daemon has processed all of its items up to the first position. The second is that of its last item.
    Acknowledge(Vec<(Slot, u64, u64)>),
    /// Daemons that change together cause one view in each group, however many they are.
    ChangeState(StateChange, Vec<Attachment>),
    /// Moves a suspended daemon to the replica with this incarnation.
    Reattach(Attachment, u64),
    /// The first entry of each epoch. Every member derives it from the decision.
    RingChange(RingChange),
    /// Makes leaves that have loaded a snapshot replicas.
    AddFollowers(Vec<Attachment>),
    ReportStop(StopReport),
    AdvanceStops(StopStep),
    /// Makes every replica store its digest under this number, and report it.
    Checkpoint(u64),
    ReportDigest(DigestReport),
    /// Removes ended connections from some more of their groups.
    ContinueDepartures,
    ReportHandover(HandoverReport),
    /// Lets the daemons' past failures count less.
    DecayFailureCounts,
    RaiseTimeout(TimeoutRaise),
    /// States that at least `elapsed` has passed since each removal of a candidate up to `removal_number`.
    ExpireLeases {
        removal_number: u64,
        elapsed: Duration,
    },
    /// These daemons have answered a query for the confirmation round at this position.
    ReportRoundReplies(u64, DaemonSet),
    /// Ends the quorum for good. Every daemon delivers up to this position, and then gives its clients a notice.
    EndGeneration,
    /// The leader has found no better spread of the ring over this many hosts.
    SettleSpread {
        host_count: usize,
    },
    /// These followers have no leaves from now on, and get no further feed to relay.
    SetWeakFollowers(DaemonSet),
    /// Ends the wait for further votes on the previous generation's tail.
    ProposeTail,
    AcknowledgeFloor(AckFloor),
    /// A client waits for a confirmation, so the confirmation rounds of the near future are urgent.
    ExpediteRounds,
    /// The daemon holds every unreleased safe payload up to this id. It needs protocol version 9.
    AcknowledgePayloads(Slot, u64),
    /// These followers may have failed. Their leaves and the followers that they feed move, and they keep their role.
    RelieveFollowers(Vec<Attachment>),
}

impl ControlRecord {
    pub fn from_acks(acks: &[(Slot, u64, u64)]) -> impl Iterator<Item = Self> {
        acks.chunks(MAX_ACKS_PER_RECORD).map(|acks| Self::Acknowledge(acks.to_vec()))
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut output = Vec::new();
        write_frame(&mut output, RecordType::Control as u8, |output| append_encoded(output, self));
        output
    }
}
