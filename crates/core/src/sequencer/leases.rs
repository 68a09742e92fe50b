//! The lease that each member of an election's group has claimed.
//!
//! A new candidate waits only for its own lease, and a leader that does not receive cannot tell it of a longer one. So a
//! candidate gets a lease message in that leader's name before its first claim, which therefore fails.
//! A leader can also leave the views without knowing it. Its lease is then kept until that much time has passed.

use std::collections::BTreeMap;
use std::time::Duration;

use compact_str::CompactString;
use ordercast_wire::event::{Member, ViewCause};
use ordercast_wire::lease::{LeaseMessage, REMOVED_CANDIDATE_ID};
use ordercast_wire::request::Service;
use serde::{Deserialize, Serialize};

use super::Sequencer;
use super::groups::ConnectionKey;
use crate::daemon_set::Slot;
use crate::item::ClusterItem;
use crate::member_list::locate_members;
use crate::routing::decode_message_body;

const MAX_REMOVED_LEASE_COUNT: usize = 4096;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct ClaimedLeases {
    /// By group, the lease of each member's first claim. Every entry belongs to a membership, which bounds their number.
    member_leases: BTreeMap<CompactString, BTreeMap<ConnectionKey, Duration>>,
    /// By group and lease, the number of the latest removal of a member that may still have a token.
    removed_leases: BTreeMap<(CompactString, Duration), u64>,
    removal_count: u64,
}

impl ClaimedLeases {
    pub fn remove_members(&mut self, group: &str, cause: ViewCause, is_selected: impl Fn(ConnectionKey) -> bool) {
        let Some(leases) = self.member_leases.get_mut(group) else { return };
        let has_ended_term = matches!(cause, ViewCause::Leave | ViewCause::Disconnect);
        for (_, &lease) in leases.iter().filter(|&(&key, _)| !has_ended_term && is_selected(key)) {
            let key = (group.into(), lease);
            if self.removed_leases.len() < MAX_REMOVED_LEASE_COUNT || self.removed_leases.contains_key(&key) {
                self.removal_count += 1;
                self.removed_leases.insert(key, self.removal_count);
            }
        }
        leases.retain(|&key, _| !is_selected(key));
        if leases.is_empty() {
            self.member_leases.remove(group);
        }
    }

    pub fn expire_leases(&mut self, removal_number: u64, elapsed: Duration) {
        self.removed_leases.retain(|&(_, lease), number| *number > removal_number || lease > elapsed);
    }

    fn find_longest_removed_lease(&self, group: &str) -> Option<Duration> {
        let mut entries = self.removed_leases.range((group.into(), Duration::ZERO)..(group.into(), Duration::MAX));
        entries.next_back().map(|(&(_, lease), _)| lease)
    }
}

impl Sequencer {
    /// Iterates over the number and the lease of each removal that has not expired.
    pub fn iterate_removed_leases(&self) -> impl Iterator<Item = (u64, Duration)> {
        self.safe.leases.removed_leases.iter().map(|(&(_, lease), &number)| (number, lease))
    }

    /// `body` is that of a claim record. If it is a member's first, and safe, tells that member of each longer lease.
    pub(super) fn record_lease(&mut self, origin: Slot, body: &[u8]) {
        let Ok((connection_id, content)) = decode_message_body(body) else { return };
        let Some((name, claim)) = LeaseMessage::decode_content(content) else { return };
        let key = (origin, connection_id);
        let is_member = self.connections.get(&key).is_some_and(|groups| groups.contains(name));
        let Some(group) = self.groups.find_group(name.as_bytes()).filter(|_| is_member) else { return };
        let removed_lease = self.safe.leases.find_longest_removed_lease(name);
        let leases = self.safe.leases.member_leases.entry(name.into()).or_default();
        if leases.contains_key(&key) {
            return;
        }
        leases.insert(key, claim.lease);
        // Only a client without the capability `CLAIMS` causes an agreed claim record.
        if content.service == Service::Agreed {
            return;
        }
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
        let longest_leases = ["a", "b", "c"].map(|group| leases.find_longest_removed_lease(group));
        assert_eq!(longest_leases, [Some(9), Some(2), None].map(|lease_s| lease_s.map(Duration::from_secs)));
    }

    #[test]
    fn removed_leases_have_a_bound() {
        let mut leases = ClaimedLeases::default();
        for index in 0..=MAX_REMOVED_LEASE_COUNT {
            remove_candidate(&mut leases, &index.to_string(), 1, ViewCause::SlowReader);
        }
        assert_eq!(leases.removed_leases.len(), MAX_REMOVED_LEASE_COUNT);
    }
}
