//! The lease that each member of an election's group has claimed.
//!
//! A new candidate waits only for its own lease, and a leader that does not receive cannot tell it of a longer one. So a
//! candidate gets a lease message in that leader's name before its first claim, which therefore fails.
//! A leader can also leave the views without knowing it. Its lease is then kept until that much time has passed.
//! The daemons pass the longest leases to the next generation, together with the fencing tokens.

use std::collections::BTreeMap;
use std::time::Duration;

use compact_str::CompactString;
use ordercast_wire::event::{Member, ViewCause};
use ordercast_wire::lease::{LeaseMessage, MAX_LEASE, REMOVED_CANDIDATE_ID};
use ordercast_wire::request::Service;
use serde::{Deserialize, Serialize};

use super::claims::{GroupDigest, compute_group_digest};
use crate::base::daemon_set::Slot;
use crate::base::member_list::locate_members;
use crate::format::item::ClusterItem;
use crate::format::routing::decode_message_body;
use crate::sequencer::Sequencer;
use crate::sequencer::groups::ConnectionKey;

const MAX_REMOVED_LEASE_COUNT: usize = 4096;
/// A request for admission carries this many leases of up to 11 bytes each, and should fit one datagram.
const MAX_ENTRY_COUNT: usize = 64;
/// The key of a lease that applies to every election, because a full table has omitted its own.
const WILDCARD_DIGEST: GroupDigest = [0; 4];

/// The longest lease of each election, in descending order, for up to [`MAX_ENTRY_COUNT`] elections. In a full table, the
/// last one is an upper bound for all other elections.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(in crate::sequencer) struct LongestLeases(Vec<(Duration, GroupDigest)>);

impl LongestLeases {
    pub fn is_within_limits(&self) -> bool {
        self.0.len() <= MAX_ENTRY_COUNT && self.0.iter().all(|entry| entry.0 <= MAX_LEASE)
    }

    fn find_lease(&self, digest: GroupDigest) -> Option<Duration> {
        self.0.iter().find(|entry| entry.1 == digest).map(|entry| entry.0)
    }

    fn add_lease(&mut self, digest: GroupDigest, lease: Duration) {
        if Some(&(lease, digest)) > self.0.get(MAX_ENTRY_COUNT - 1) && Some(lease) > self.find_lease(digest) {
            self.0.retain(|entry| entry.1 != digest);
            self.0.insert(self.0.partition_point(|&entry| entry > (lease, digest)), (lease, digest));
            self.0.truncate(MAX_ENTRY_COUNT);
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(in crate::sequencer) struct ClaimedLeases {
    /// By group, the lease of each member's first claim. Every entry belongs to a membership, which bounds their number.
    member_leases: BTreeMap<CompactString, BTreeMap<ConnectionKey, Duration>>,
    /// By group and lease, the number of the latest removal of a member that may still have a token.
    removed_leases: BTreeMap<(GroupDigest, Duration), u64>,
    removal_count: u64,
    /// Covers both maps.
    pub longest_leases: LongestLeases,
}

impl ClaimedLeases {
    pub fn remove_members(&mut self, group: &str, cause: ViewCause, is_selected: impl Fn(ConnectionKey) -> bool) {
        let Some(mut leases) = self.member_leases.remove(group) else { return };
        let (digest, has_ended_term) =
            (compute_group_digest(group), matches!(cause, ViewCause::Leave | ViewCause::Disconnect));
        for (_, &lease) in leases.iter().filter(|&(&key, _)| !has_ended_term && is_selected(key)) {
            self.add_removed_lease(digest, lease);
        }
        leases.retain(|&key, _| !is_selected(key));
        let longest_lease = leases.values().copied().max().max(self.find_longest_removed_lease(digest));
        if !leases.is_empty() {
            self.member_leases.insert(group.into(), leases);
        }
        if self.longest_leases.find_lease(digest) > longest_lease {
            self.rebuild_longest_leases();
        }
    }

    pub fn expire_leases(&mut self, removal_number: u64, elapsed: Duration) {
        let mut is_rebuild_due = false;
        self.removed_leases.retain(|&(digest, lease), number| {
            let is_kept = *number > removal_number || lease > elapsed;
            is_rebuild_due |= !is_kept && self.longest_leases.find_lease(digest) == Some(lease);
            is_kept
        });
        if is_rebuild_due {
            self.rebuild_longest_leases();
        }
    }

    /// Treats the candidates of an earlier generation as removed members.
    pub fn inherit_leases(&mut self, leases: &LongestLeases) {
        for &(lease, digest) in &leases.0 {
            self.add_removed_lease(digest, lease);
        }
        if let Some(&(lease, _)) = leases.0.get(MAX_ENTRY_COUNT - 1) {
            self.add_removed_lease(WILDCARD_DIGEST, lease);
        }
    }

    fn add_removed_lease(&mut self, digest: GroupDigest, lease: Duration) {
        self.removal_count += 1;
        self.removed_leases.insert((digest, lease), self.removal_count);
        self.longest_leases.add_lease(digest, lease);
        if self.removed_leases.len() > MAX_REMOVED_LEASE_COUNT {
            self.merge_removed_leases();
        }
    }

    /// Replaces the removed leases up to the median with one wildcard entry.
    fn merge_removed_leases(&mut self) {
        let mut leases = Vec::from_iter(self.removed_leases.keys().map(|&(_, lease)| lease));
        let median_lease = *leases.select_nth_unstable(MAX_REMOVED_LEASE_COUNT / 2).1;
        self.removed_leases.retain(|&(_, lease), _| lease > median_lease);
        self.removed_leases.insert((WILDCARD_DIGEST, median_lease), self.removal_count);
        self.rebuild_longest_leases();
    }

    fn rebuild_longest_leases(&mut self) {
        self.longest_leases.0.clear();
        let member_leases = (self.member_leases.iter())
            .filter_map(|(group, leases)| Some((compute_group_digest(group), *leases.values().max()?)));
        for (digest, lease) in member_leases.chain(self.removed_leases.keys().copied()) {
            self.longest_leases.add_lease(digest, lease);
        }
    }

    fn find_longest_removed_lease(&self, digest: GroupDigest) -> Option<Duration> {
        let mut entries = self.removed_leases.range((digest, Duration::ZERO)..(digest, Duration::MAX));
        entries.next_back().map(|(&(_, lease), _)| lease)
    }
}

impl Sequencer {
    /// Iterates over the number and the lease of each removal that has not expired.
    pub fn iterate_removed_leases(&self) -> impl Iterator<Item = (u64, Duration)> {
        self.safe.leases.removed_leases.iter().map(|(&(_, lease), &number)| (number, lease))
    }

    /// `body` is that of a claim record. If it is a member's first, and safe, tells that member of each longer lease.
    pub(in crate::sequencer) fn record_lease(&mut self, origin: Slot, body: &[u8]) {
        let Ok((connection_id, content)) = decode_message_body(body) else { return };
        let Some((name, claim)) = LeaseMessage::decode_content(content) else { return };
        let key = (origin, connection_id);
        if !self.connections.get(&key).is_some_and(|groups| groups.contains(name)) {
            return;
        }
        let find_lease = |digest| self.safe.leases.find_longest_removed_lease(digest);
        let removed_lease = find_lease(compute_group_digest(name)).max(find_lease(WILDCARD_DIGEST));
        let leases = self.safe.leases.member_leases.entry(name.into()).or_default();
        if leases.contains_key(&key) {
            return;
        }
        leases.insert(key, claim.lease);
        self.safe.leases.longest_leases.add_lease(compute_group_digest(name), claim.lease);
        // Every active daemon acknowledges this item before the claim is delivered.
        self.publish_leases();
        // Only a client without the capability `CLAIMS` causes an agreed claim record.
        if content.service == Service::Agreed {
            return;
        }
        let Some(group) = self.groups.find_group(name.as_bytes()) else { return };
        let leases = &self.safe.leases.member_leases[name];
        let (members, member_slots) = (&group.membership.members.0, &group.membership.member_slots);
        let mut removed_member = Vec::new();
        Member { connection_id: REMOVED_CANDIDATE_ID, is_suspended: false, name: "@" }.write(&mut removed_member);
        let rivals = (locate_members(members).zip(member_slots))
            .filter_map(|((id, range), &slot)| Some((&members[range], *leases.get(&(slot, id))?)))
            .chain(removed_lease.map(|lease| (&removed_member[..], lease)));
        let content_head = &content.encoded[..content.encoded.len() - content.payload.len()];
        let bodies = Vec::from_iter(rivals.filter(|&(_, lease)| lease > claim.lease).map(|(member, lease)| {
            let mut body = [member, content_head, &LeaseMessage { token: 0, lease }.encode()].concat();
            body[Member::SUSPENDED_OFFSET] = 0;
            body
        }));
        for body in bodies {
            self.emit_cluster_item(ClusterItem::LongerLease { connection_id, body }, Some(origin));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn remove_candidate(leases: &mut ClaimedLeases, group: &str, lease_s: u64, cause: ViewCause) {
        leases.member_leases.entry(group.into()).or_default().insert((0, 1), Duration::from_secs(lease_s));
        leases.remove_members(group, cause, |_| true);
        assert!(leases.member_leases.is_empty());
    }

    #[test]
    fn expiry_keeps_longer_leases_and_later_removals() {
        let mut leases = ClaimedLeases::default();
        for (group, lease_s) in [("a", 9), ("a", 1), ("b", 2), ("c", 2), ("b", 2)] {
            remove_candidate(&mut leases, group, lease_s, ViewCause::DaemonFailed);
        }
        remove_candidate(&mut leases, "c", 9, ViewCause::Disconnect);
        leases.expire_leases(4, Duration::from_secs(2));
        let longest_leases =
            ["a", "b", "c"].map(|group| leases.find_longest_removed_lease(compute_group_digest(group)));
        assert_eq!(longest_leases, [Some(9), Some(2), None].map(|lease_s| lease_s.map(Duration::from_secs)));
    }

    #[test]
    fn longest_leases_follow_claims_removals_and_expiries() {
        let (mut leases, mut random) = (ClaimedLeases::default(), fastrand::Rng::with_seed(1));
        let groups = Vec::from_iter((0..2 * MAX_ENTRY_COUNT).map(|index| index.to_string()));
        for connection_id in 0..2000 {
            let (group, lease) = (&groups[random.usize(..groups.len())], Duration::from_secs(random.u64(1..5)));
            match random.u64(..5) {
                0 => leases.expire_leases(random.u64(..=leases.removal_count), lease),
                1 => leases.remove_members(group, ViewCause::Leave, |key| key.1 % 2 == connection_id % 2),
                2 => leases.remove_members(group, ViewCause::DaemonFailed, |key| key.1 % 2 == connection_id % 2),
                _ => {
                    leases.member_leases.entry(group.into()).or_default().insert((0, connection_id), lease);
                    leases.longest_leases.add_lease(compute_group_digest(group), lease);
                }
            }
            let mut expected_entries = Vec::from_iter(groups.iter().filter_map(|group| {
                let member_lease = leases.member_leases.get(&**group).and_then(|leases| leases.values().copied().max());
                let digest = compute_group_digest(group);
                Some((member_lease.max(leases.find_longest_removed_lease(digest))?, digest))
            }));
            expected_entries.sort_by(|left, right| right.cmp(left));
            expected_entries.truncate(MAX_ENTRY_COUNT);
            assert_eq!(leases.longest_leases.0, expected_entries);
        }
    }

    #[test]
    fn full_tables_cover_every_removed_lease_for_two_more_generations() {
        for election_count in [MAX_ENTRY_COUNT - 1, 3 * MAX_ENTRY_COUNT, 3 * MAX_REMOVED_LEASE_COUNT] {
            let elections = Vec::from_iter((0..election_count as u64).map(|index| (index.to_string(), 1 + index % 9)));
            let mut leases = ClaimedLeases::default();
            for (group, lease_s) in &elections {
                remove_candidate(&mut leases, group, *lease_s, ViewCause::SlowReader);
                assert!(leases.removed_leases.len() <= MAX_REMOVED_LEASE_COUNT);
            }
            for capacity in [MAX_REMOVED_LEASE_COUNT, MAX_ENTRY_COUNT, MAX_ENTRY_COUNT] {
                let wildcard_lease = leases.find_longest_removed_lease(WILDCARD_DIGEST);
                assert_eq!(wildcard_lease.is_some(), election_count >= capacity);
                for (group, lease_s) in &elections {
                    let lease = leases.find_longest_removed_lease(compute_group_digest(group)).max(wildcard_lease);
                    assert!(lease >= Some(Duration::from_secs(*lease_s)), "group = {group}, lease = {lease:?}");
                }
                let stated_leases = std::mem::take(&mut leases).longest_leases;
                leases.inherit_leases(&stated_leases);
            }
            leases.expire_leases(leases.removal_count, Duration::from_secs(9));
            assert!(leases.removed_leases.is_empty() && leases.longest_leases.0.is_empty());
        }
    }
}
