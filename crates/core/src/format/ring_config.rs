//! The membership of one ring epoch.

use std::net::SocketAddr;

use ordercast_wire::limits::MAX_DAEMON_COUNT;
use serde::{Deserialize, Serialize};

use crate::format::datagram::Identity;
use crate::format::record::{ControlRecord, RingChange, build_entry};
use crate::format::status::ReformationReason;

/// The number of members of a ring with a witness, and thus the witness's index among the voters.
pub(crate) const WITNESS_INDEX: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Peer {
    pub incarnation: u64,
    pub address: SocketAddr,
}

impl From<&Identity> for Peer {
    fn from(identity: &Identity) -> Self {
        Self { incarnation: identity.incarnation, address: identity.address }
    }
}

/// The value that a reformation decides.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RingConfig {
    pub generation: u64,
    pub epoch: u32,
    /// The last entry of the previous epoch.
    pub cut_seq: u64,
    /// In token order. The first is the leader, which holds an idle token and plans reformations.
    pub members: Vec<Peer>,
    /// See [`RingChange::retired`].
    pub retired: Vec<u64>,
    pub reason: ReformationReason,
    /// The incarnation that last reported that it could not reach its successor.
    pub link_reporter: Option<u64>,
    /// A daemon outside a ring of two that votes in its reformation.
    pub witness: Option<Peer>,
}

impl RingConfig {
    pub fn is_valid(&self) -> bool {
        (1..=MAX_DAEMON_COUNT).contains(&self.members.len())
            && self.cut_seq < u64::MAX / 2
            && self.epoch < u32::MAX
            && (self.witness.is_none() || self.members.len() == WITNESS_INDEX)
    }

    /// The `seq` of the entry that announces this epoch. The decision commits it.
    pub fn get_first_seq(&self) -> u64 {
        self.cut_seq + 1
    }

    pub fn build_first_entry(&self) -> Vec<u8> {
        let members = self.members.iter().map(|member| member.incarnation).collect();
        let change = RingChange { epoch: self.epoch, reason: self.reason, members, retired: self.retired.clone() };
        build_entry(&ControlRecord::RingChange(change).encode())
    }

    pub fn count_voters(&self) -> usize {
        self.members.len() + usize::from(self.witness.is_some())
    }

    pub fn find_member(&self, incarnation: u64) -> Option<usize> {
        self.members.iter().position(|member| member.incarnation == incarnation)
    }
}
