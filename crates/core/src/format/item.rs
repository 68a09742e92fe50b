//! Items: the frames of a daemon's stream. Each starts with its position, and ends with a checksum.
//!
//! Messages and views have the encoding that clients receive, apart from that and a message's
//! [own checksum](crate::format::message_checksum).

use std::net::SocketAddr;

use ordercast_wire::Reader;
use ordercast_wire::event::MESSAGE_FRAME;
use ordercast_wire::frame::split_frame;
use serde::{Deserialize, Serialize};

use crate::base::daemon_set::DaemonSet;
use crate::base::digest::Digest;
use crate::format::datagram::Malformed;
use crate::format::dynamic_settings::SettingsState;
use crate::format::host_list::HostList;
use crate::format::prefix_table::OwnedPrefix;
use crate::format::readiness::Readiness;
use crate::format::routing::GroupName;
use crate::format::status::{Event, ReformationReason};
use crate::format::tail::{MembershipChange, TailCut};

/// A group's index, the id of the last safe release, the group's name and its members. It precedes the first join on a daemon.
pub(crate) const MEMBER_LIST_ITEM: u8 = 0x80;
/// A connection id. The connection's oldest unordered request now has a position.
pub(crate) const ORDERED_ITEM: u8 = 0x81;
/// The id of a safe message, the id of the oldest unreleased one, and the body of the message frame after its position.
pub(crate) const SAFE_PAYLOAD_ITEM: u8 = 0x82;
/// The id of a safe message, which takes this item's position.
pub(crate) const SAFE_RELEASE_ITEM: u8 = 0x83;
/// A [`ClusterItem`].
pub(crate) const CLUSTER_ITEM: u8 = 0x84;
/// A connection id and a group name. The join exceeded `max_group_table_bytes`. Its [`ORDERED_ITEM`] follows.
pub(crate) const JOIN_REFUSED_ITEM: u8 = 0x85;
/// Like [`SAFE_RELEASE_ITEM`], for a claim whose request is already confirmed.
pub(crate) const CLAIM_RELEASE_ITEM: u8 = 0x86;
/// A connection id, and a [`ConnectionItem`](crate::format::connection_record::ConnectionItem).
pub(crate) const CONNECTION_ITEM: u8 = 0x87;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct QuorumState {
    pub has_quorum: bool,
    /// Whether the generation can never have a quorum again, because another may have ordered meanwhile.
    pub has_ended: bool,
    pub host_count: usize,
    pub hosts_digest: u64,
    /// Whether the quorum also needs a majority of the founder's `previous_hosts`.
    pub is_joint: bool,
    /// Whether a minority of the hosts can commit. A request is then confirmed only by a [`ClusterItem::RoundEnd`].
    pub needs_confirmation_round: bool,
    /// The active daemons by host list. Empty if they all have the cluster's list.
    pub host_list_users: Vec<HostListUsers>,
}

/// The active daemons that have one host list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HostListUsers {
    pub hosts_digest: u64,
    pub daemon_count: usize,
    /// The names of the first few.
    pub names: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RingState {
    pub epoch: u32,
    pub reason: ReformationReason,
    /// Names and addresses, in token order.
    pub members: Vec<(String, SocketAddr)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct AdmissionState {
    /// See [`Identity::presence_position`](crate::format::datagram::Identity::presence_position).
    pub presence_position: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ClusterItem {
    /// The first item of each stream.
    Admission(AdmissionState),
    Quorum(QuorumState),
    /// The list that the generation uses for quorum, after each change, and after the admission of a daemon with another.
    Hosts(HostList),
    Ring(RingState),
    /// The names and addresses of the replicas outside the ring.
    Followers(Vec<(String, SocketAddr)>),
    /// A suspension, resumption, removal or demotion.
    Event(Event),
    /// A change of [`LargeGroups`](crate::sequencer::LargeGroups).
    LargeGroup {
        name: GroupName,
        size: GroupSize,
    },
    /// The daemon must begin its stop.
    StopCluster,
    /// The end of the streams of a drained daemon's connections.
    StopBarrier,
    /// After each change, and after the admission of a daemon that proposes other values.
    Settings(SettingsState),
    /// Confirms the daemon's [`RecordType::SettingsProposal`](crate::format::record::RecordType::SettingsProposal).
    ProposalOrdered,
    MemberStateChange(MemberStateChange),
    /// After each change, and after an admission.
    Readiness(Readiness),
    /// To a former holder, at each change of its [`Sequencer::get_handover_progress`](crate::sequencer::Sequencer).
    Handover(Option<u64>),
    /// Every active daemon has its items up to this position. Only to the origins of the safe messages among those.
    Acknowledged(u64),
    /// After each change, and after an admission.
    Elections {
        highest_token: u64,
        max_lease: std::time::Duration,
    },
    /// Asks for a [`RecordType::ClockReading`](crate::format::record::RecordType::ClockReading).
    ClockQuery,
    /// Causes [`Event::ClockSkew`](crate::status::Event::ClockSkew).
    ClockSkew {
        behind: String,
        ahead: String,
        wait_s: u64,
    },
    /// At the daemon's resumption, and after the loss of a replica that has served it: the wrapping sum of
    /// [`compute_sum_term`] over the daemon's earlier items.
    PositionSum(u64),
    /// Only causes an acknowledgement. See `sequencer/membership/confirmation_rounds.rs`.
    RoundStart,
    /// A quorum has acknowledged the `RoundStart` at this position. Only to the origins of the requests before that.
    RoundEnd(u64),
    Departure(DepartureUpdate),
    /// A rival's lease message for one candidate alone. `body` is that of its message frame, after the position.
    LongerLease {
        connection_id: u64,
        body: Vec<u8>,
    },
    /// After each [`RecordType::SendDelay`](crate::format::record::RecordType::SendDelay), and after an admission during a delay.
    SendDelay {
        daemon: String,
        delay_ms: u32,
    },
    /// A quorum of hosts, by their indexes in the host list. Each has consumed an item that follows the first quorum and
    /// the admissions of all of them.
    WitnessedHosts(DaemonSet),
    /// After an admission that has replaced the daemon's label with that of its previous incarnation.
    InheritedFailureDomain(String),
    MembershipChange(MembershipChange),
    /// See `sequencer/tail.rs` for both.
    TailProposal(TailCut),
    TailCommit(TailCut),
    /// To a non-voter, from protocol version 9: some others, which it can ask for their tails if no host runs.
    TailPeers(Vec<SocketAddr>),
    /// See [`StopStep::DrainReplays`](crate::format::record::StopStep::DrainReplays).
    DrainReplays,
    /// From protocol version 9: at least `local_count` clients of one daemon have `prefix`. It is 0 unless they are dense.
    DensePrefix {
        prefix: OwnedPrefix,
        local_count: u32,
    },
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct GroupSize {
    pub member_count: usize,
    /// An upper bound of the members on one daemon, or 0 unless the group is dense.
    pub local_count: usize,
}

/// Stands for one `suspended` or `resumed` view in each group with an affected member. Each daemon derives those of its
/// own groups, and their positions precede this item's.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct MemberStateChange {
    pub is_suspended: bool,
    pub generation: u64,
    /// The position of a group's view is this plus the group's index.
    pub first_position: u64,
    /// Sorted, disjoint and inclusive. They contain the connection ids of the affected members, and of no others.
    pub id_ranges: Vec<(u64, u64)>,
}

/// `fields` and `body` are what follows the position in the frame, split anywhere. The body of a message does not count,
/// because the sequencer only copies it, and it has a checksum of its own.
#[inline]
pub(crate) fn compute_item_checksum(item_type: u8, position: u64, fields: &[u64], body: &[u8]) -> u32 {
    let (mut digest, mut reader) = (Digest::default(), Reader(body));
    if item_type != MESSAGE_FRAME {
        // Most items have only fields, for which a CRC would take longer than the rest of their creation.
        digest.add_word(!u64::from(item_type));
        digest.add_words(fields.iter().copied());
        digest.add_words((fields.len()..2).map_while(|_| reader.read_u64().ok()));
        if item_type != SAFE_PAYLOAD_ITEM && !reader.0.is_empty() {
            digest.add_word(crc32fast::hash(reader.0).into());
        }
    }
    let checksum = position ^ digest.0;
    (checksum >> 32) as u32 ^ checksum as u32
}

/// What an item adds to the [`ClusterItem::PositionSum`] of each of its destinations.
#[inline]
pub(crate) fn compute_sum_term(position: u64, checksum: u32) -> u64 {
    position.wrapping_add(u64::from(checksum) << 32)
}

/// The parts of an item's frame.
pub(crate) struct ItemFrame<'a> {
    pub item_type: u8,
    pub position: u64,
    /// The bytes between the position and the checksum.
    pub body: &'a [u8],
    /// See [`compute_sum_term`].
    pub checksum: u64,
}

impl<'a> ItemFrame<'a> {
    /// Fails if `frame` differs from its checksum.
    #[inline]
    pub fn decode(frame: &'a [u8]) -> Result<Self, Malformed> {
        let (frame, expected_checksum) = frame.split_last_chunk().ok_or(Malformed)?;
        let (item_type, body) = split_frame(frame)?;
        let mut reader = Reader(body);
        let position = reader.read_u64()?;
        let checksum = compute_item_checksum(item_type, position, &[], reader.0);
        if checksum.to_le_bytes() != *expected_checksum {
            return Err(Malformed);
        }
        Ok(Self { item_type, position, body: reader.0, checksum: compute_sum_term(position, checksum) })
    }
}

/// Tells a daemon which client names it must withhold. A departure with only one step causes none.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DepartureUpdate {
    /// These connections are still in groups. It precedes the confirmations of their disconnects.
    Incomplete(Vec<u64>),
    /// These have left their last group.
    Complete(Vec<u64>),
    /// Whether connections of an earlier incarnation are still in groups. The daemon does not know their names.
    Predecessor { is_departing: bool },
}

#[cfg(test)]
mod tests {
    use ordercast_wire::event::VIEW_FRAME;
    use ordercast_wire::frame::HEADER_BYTES;

    use super::*;
    use crate::format::item_index::ItemIndex;

    /// The messages have no body here, because that has its own checksum.
    #[test]
    fn each_changed_bit_after_the_length_of_a_frame_is_detected() {
        let cases: [(u8, &[u64], &[u8]); 4] = [
            (MESSAGE_FRAME, &[], b""),
            (SAFE_PAYLOAD_ITEM, &[7, 6], b""),
            (ORDERED_ITEM, &[9], b""),
            (VIEW_FRAME, &[], b"view"),
        ];
        for (item_type, fields, body) in cases {
            let (mut frame, mut items) = (Vec::new(), ItemIndex::default());
            items.push_frame(7, DaemonSet::default(), item_type, fields, body.into());
            items.iterate_items(0).for_each(|item| item.write(&mut frame, &[]));
            assert!(ItemFrame::decode(&frame).is_ok());
            for bit_index in 8 * (HEADER_BYTES - 1)..8 * frame.len() {
                let mut frame = frame.clone();
                frame[bit_index / 8] ^= 1 << (bit_index % 8);
                assert!(ItemFrame::decode(&frame).is_err(), "item_type = {item_type}, bit_index = {bit_index}");
            }
        }
    }
}
