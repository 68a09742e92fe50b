//! Direct acknowledgements: the members send their `aru` to each other, and any `commit_copies` of them commit up to the
//! lowest. See `journal/direct-acknowledgements.md`.
//!
//! Entries and progress messages carry the `aru` anyway. Only a few members send a datagram of its own for an entry.

use std::time::Duration;

use smallvec::SmallVec;

use super::RingConditions;
use crate::Settings;

/// In a larger ring, the datagrams for each entry grow with the square of its size.
const MAX_MEMBER_COUNT: usize = 16;
/// Separate datagrams save a number of hops, and cost CPU time in each hop. With shorter hops than this they gain little
/// and are frequent, so acknowledgements are only piggybacked.
pub(super) const MIN_BROADCAST_HOP_TIME: Duration = Duration::from_micros(750);
/// An entry's sender and its successor acknowledge it in their own visits, within two hops.
const VISITING_MEMBER_COUNT: usize = 2;

impl RingConditions {
    /// Whether a datagram to each of `member_count` members is worth the hops that it saves.
    pub fn has_long_hops(&self, member_count: usize) -> bool {
        self.rotation_time >= MIN_BROADCAST_HOP_TIME * member_count as u32
    }
}

/// One member's state for one epoch.
pub(super) struct Acknowledgements {
    own_index: usize,
    copy_count: usize,
    /// For each member, the highest `aru` that it has acknowledged.
    arus: SmallVec<[u64; MAX_MEMBER_COUNT]>,
    /// The highest `aru` that this member has sent to all others.
    broadcast_aru: u64,
    /// The last entry that this member is to acknowledge without waiting for the token.
    requested_seq: u64,
}

impl Acknowledgements {
    /// Returns `None` for a ring in which only consecutive token holders commit.
    ///
    /// The acknowledging members must be a majority. Every quorum of promises then includes one of them, so a reformation
    /// needs no more members than without this rule. Likewise, non-voters that are a minority cannot commit alone.
    pub fn create_for_ring(settings: &Settings, member_count: usize, own_index: usize) -> Option<Self> {
        let copy_count = settings.commit_copies.min(member_count);
        let is_small = member_count <= MAX_MEMBER_COUNT && settings.ring_size != Settings::FLAT_RING;
        (is_small && copy_count > member_count / 2).then(|| Self {
            own_index,
            copy_count,
            arus: SmallVec::from_elem(0, member_count),
            broadcast_aru: 0,
            requested_seq: 0,
        })
    }

    pub fn get_own_aru(&self) -> u64 {
        self.arus[self.own_index]
    }

    /// Returns the last entry that `copy_count` members have acknowledged, if `aru` is new.
    pub fn record_aru(&mut self, member_index: usize, aru: u64) -> Option<u64> {
        *self.arus.get_mut(member_index).filter(|known_aru| **known_aru < aru)? = aru;
        let mut arus = self.arus.clone();
        Some(*arus.select_nth_unstable(self.arus.len() - self.copy_count).1)
    }

    /// Notes the first transmission of entry `seq`. The sender's nearest predecessors acknowledge it at once: they are
    /// furthest from their next visits, whose acknowledgements replace a late or lost one.
    pub fn record_entry(&mut self, sender_index: usize, seq: u64) {
        let member_count = self.arus.len();
        let hops_to_sender = (sender_index + member_count - self.own_index) % member_count;
        if hops_to_sender + VISITING_MEMBER_COUNT <= self.copy_count {
            self.requested_seq = self.requested_seq.max(seq);
        }
    }

    /// Whether this member has acknowledged an entry after `commit_seq`, and has not told all others.
    pub fn has_unsent_aru(&self, commit_seq: u64) -> bool {
        self.get_own_aru() > self.broadcast_aru.max(commit_seq)
    }

    /// Whether such an entry cannot wait for this member's next visit.
    pub fn is_broadcast_due(&self, commit_seq: u64) -> bool {
        self.has_unsent_aru(commit_seq) && self.requested_seq > self.broadcast_aru.max(commit_seq)
    }

    pub fn record_broadcast(&mut self) {
        self.broadcast_aru = self.get_own_aru();
    }
}
