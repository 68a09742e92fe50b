//! Items: the frames of a daemon's stream. Each starts with its position.
//!
//! Messages and views have the encoding that clients receive, so a daemon forwards them without decoding their payload.

use std::net::SocketAddr;

use bytes::Bytes;
use ordercast_wire::frame::{HEADER_BYTES, LENGTH_BYTES};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::host_list::HostList;
use crate::routing::GroupName;
use crate::sequencer::{DaemonSet, StopState};
use crate::status::{Event, ReformationReason};

/// A group's name and its members. It precedes the first join on a daemon.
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct QuorumState {
    pub has_quorum: bool,
    pub host_count: usize,
    pub hosts_digest: u64,
    /// Whether the quorum also needs a majority of the founder's `previous_hosts`.
    pub is_joint: bool,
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
pub(crate) enum ClusterItem {
    Quorum(QuorumState),
    /// The list that the generation uses for quorum, after each change, and after the admission of a daemon with another.
    Hosts(HostList),
    Ring(RingState),
    /// A suspension, resumption or removal.
    Event(Event),
    /// A change of [`DenseGroups`](crate::sequencer::DenseGroups).
    DenseGroup {
        name: GroupName,
        local_count: usize,
    },
    /// Only to the daemons that have reported their stop.
    Stop(StopState),
}

/// An item as ring members retain it. The frame is `head` followed by `body`, which usually is part of a log entry.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Item {
    pub position: u64,
    pub destinations: DaemonSet,
    head: SmallVec<[u8; 32]>,
    pub body: Bytes,
}

impl Item {
    /// `fields` follow the position in the frame.
    #[inline]
    pub fn new(item_type: u8, position: u64, fields: &[u64], body: Bytes, destinations: DaemonSet) -> Self {
        let length = HEADER_BYTES - LENGTH_BYTES + 8 * (1 + fields.len()) + body.len();
        let mut head = SmallVec::new();
        head.extend_from_slice(&(length as u32).to_le_bytes());
        head.push(item_type);
        head.extend_from_slice(&position.to_le_bytes());
        fields.iter().for_each(|field| head.extend_from_slice(&field.to_le_bytes()));
        Self { position, destinations, head, body }
    }

    /// Wraps a complete frame.
    pub fn from_frame(position: u64, frame: Vec<u8>, destinations: DaemonSet) -> Self {
        Self { position, destinations, head: SmallVec::new(), body: frame.into() }
    }

    #[inline]
    pub fn write(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.head);
        output.extend_from_slice(&self.body);
    }

    #[inline]
    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.body.len()
    }
}
