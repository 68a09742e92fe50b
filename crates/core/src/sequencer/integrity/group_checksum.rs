//! The checksums that keep a wrong group from being copied to a learner. See `journal/bug-116-diverged-replica.md`.
//!
//! Each join adds the checksum of its membership to that of the group, and each removal subtracts it. A wrong join or
//! removal thus changes the digest, and a group that has changed in any other way differs from its checksum.

use crate::base::daemon_set::{DaemonSet, Slot};
use crate::base::digest::Digest;
use crate::base::member_list::locate_members;
use crate::sequencer::groups::{Group, Membership};

/// Computes the checksums of the memberships in one group.
#[derive(Clone, Copy)]
pub(in crate::sequencer) struct MembershipHasher(Digest);

impl MembershipHasher {
    pub fn new(name: &[u8], index: u32) -> Self {
        Self(Digest((u64::from(crc32fast::hash(name)) << 32) | u64::from(index)))
    }

    /// `member` is as the group stores it.
    pub fn compute_checksum(mut self, slot: Slot, member: &[u8]) -> u32 {
        self.0.add_words([slot.into(), crc32fast::hash(member).into()]);
        self.0.0 as u32
    }
}

impl Group {
    /// Whether the content of this group, which has `name`, matches its checksum.
    pub(in crate::sequencer) fn is_checksum_valid(&self, name: &[u8]) -> bool {
        let Membership { index, checksum, members, member_slots } = &*self.membership;
        let hasher = MembershipHasher::new(name, *index);
        let checksums = (locate_members(&members.0).zip(member_slots))
            .map(|((_, range), &slot)| hasher.compute_checksum(slot, &members.0[range]));
        checksums.fold(0, u32::wrapping_add) == *checksum
            && self.daemons.iterate_slots().eq(DaemonSet::from_iter(member_slots.iter().copied()).iterate_slots())
    }
}
