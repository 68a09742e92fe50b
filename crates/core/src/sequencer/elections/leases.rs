//! The leases with which candidates may have a token.
//!
//! A member's lease is kept from its first claim. If it leaves the views without knowing it, or may belong to an earlier
//! generation, the lease is *absent*, until the ring's leader reports that this much time has passed.

use std::collections::BTreeMap;
use std::time::Duration;

use compact_str::CompactString;
use ordercast_wire::event::ViewCause;
use serde::{Deserialize, Serialize};

use crate::format::datagram::compute_digest;
use crate::sequencer::Sequencer;
use crate::sequencer::groups::ConnectionKey;

/// Further absent leases apply to every election.
const MAX_ABSENT_LEASE_COUNT: usize = 4096;

#[derive(Default, Serialize, Deserialize)]
pub(in crate::sequencer) struct Leases {
    /// By group. Every entry belongs to a membership, which bounds their number.
    member_leases: BTreeMap<CompactString, BTreeMap<ConnectionKey, Duration>>,
    /// By the digest of a group, or `None` for every group, and by lease: the number of the latest removal.
    absent_leases: BTreeMap<(Option<u64>, Duration), u64>,
    removal_count: u64,
}

impl Leases {
    /// Returns whether the member had no lease.
    pub fn add_member(&mut self, group: &str, key: ConnectionKey, lease: Duration) -> bool {
        self.member_leases.entry(group.into()).or_default().insert(key, lease).is_none()
    }

    pub fn find_member_lease(&self, group: &str, key: ConnectionKey) -> Option<Duration> {
        self.member_leases.get(group)?.get(&key).copied()
    }

    pub fn remove_members(&mut self, group: &str, cause: ViewCause, is_selected: impl Fn(ConnectionKey) -> bool) {
        let Some(leases) = self.member_leases.get_mut(group) else { return };
        let longest_lease = leases.iter().filter(|entry| is_selected(*entry.0)).map(|entry| *entry.1).max();
        leases.retain(|&key, _| !is_selected(key));
        if leases.is_empty() {
            self.member_leases.remove(group);
        }
        let has_ended_term = matches!(cause, ViewCause::Leave | ViewCause::Disconnect);
        if let Some(lease) = longest_lease.filter(|_| !has_ended_term) {
            self.add_absent_lease(Some(group), lease);
        }
    }

    /// Without a `group`, the lease applies to every election.
    pub fn add_absent_lease(&mut self, group: Option<&str>, lease: Duration) {
        let is_full = self.absent_leases.len() >= MAX_ABSENT_LEASE_COUNT;
        let digest = group.filter(|_| !is_full).map(|group| compute_digest(group.bytes()));
        self.removal_count += 1;
        self.absent_leases.insert((digest, lease), self.removal_count);
    }

    /// Returns the longest absent lease that applies to `group`.
    pub fn find_absent_lease(&self, group: &str) -> Option<Duration> {
        let find_longest = |digest| {
            let mut entries = self.absent_leases.range((digest, Duration::ZERO)..(digest, Duration::MAX));
            entries.next_back().map(|(&(_, lease), _)| lease)
        };
        find_longest(Some(compute_digest(group.bytes()))).max(find_longest(None))
    }

    pub fn expire_leases(&mut self, removal_number: u64, elapsed: Duration) {
        self.absent_leases.retain(|&(_, lease), number| *number > removal_number || lease > elapsed);
    }
}

impl Sequencer {
    /// Iterates over the removal number and the duration of each absent lease.
    pub fn iterate_absent_leases(&self) -> impl Iterator<Item = (u64, Duration)> {
        self.safe.elections.leases.absent_leases.iter().map(|(&(_, lease), &number)| (number, lease))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn remove_candidate(leases: &mut Leases, group: &str, lease_s: u64, cause: ViewCause) {
        leases.add_member(group, (0, 1), Duration::from_secs(lease_s));
        leases.remove_members(group, cause, |_| true);
        assert!(leases.member_leases.is_empty());
    }

    #[test]
    fn expiry_keeps_longer_leases_and_later_removals() {
        let mut leases = Leases::default();
        for (group, lease_s) in [("a", 9), ("a", 1), ("b", 2), ("c", 2), ("b", 2)] {
            remove_candidate(&mut leases, group, lease_s, ViewCause::DaemonFailed);
        }
        remove_candidate(&mut leases, "c", 9, ViewCause::Disconnect);
        leases.expire_leases(4, Duration::from_secs(2));
        let longest_leases = ["a", "b", "c"].map(|group| leases.find_absent_lease(group));
        assert_eq!(longest_leases, [Some(9), Some(2), None].map(|lease_s| lease_s.map(Duration::from_secs)));
    }

    #[test]
    fn full_table_covers_every_absent_lease() {
        let elections = Vec::from_iter((0..3 * MAX_ABSENT_LEASE_COUNT).map(|index| (index.to_string(), 1 + index % 9)));
        let mut leases = Leases::default();
        for (group, lease_s) in &elections {
            remove_candidate(&mut leases, group, *lease_s as u64, ViewCause::SlowReader);
        }
        assert_eq!(leases.absent_leases.len(), MAX_ABSENT_LEASE_COUNT + 9);
        for (group, lease_s) in &elections {
            assert!(leases.find_absent_lease(group) >= Some(Duration::from_secs(*lease_s as u64)), "group = {group}");
        }
        leases.expire_leases(leases.removal_count, Duration::from_secs(9));
        assert!(leases.absent_leases.is_empty());
    }
}
