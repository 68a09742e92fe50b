//! The lease that each member of an election's group has claimed.
//!
//! A new candidate waits only for its own lease, and a leader that does not receive cannot tell it of a longer one. So a
//! candidate gets a lease message in that leader's name before its first claim, which therefore fails.

use std::collections::BTreeMap;
use std::time::Duration;

use compact_str::CompactString;
use ordercast_wire::event::Member;
use ordercast_wire::lease::LeaseMessage;
use ordercast_wire::request::Content;
use serde::{Deserialize, Serialize};

use super::Sequencer;
use super::groups::ConnectionKey;
use crate::daemon_set::Slot;
use crate::item::ClusterItem;
use crate::member_list::locate_members;
use crate::routing::split_member;

/// By group, the lease of each member's first claim. Every entry belongs to a membership, which bounds their number.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ClaimedLeases(BTreeMap<CompactString, BTreeMap<ConnectionKey, Duration>>);

impl ClaimedLeases {
    pub fn remove_members(&mut self, group: &str, is_selected: impl Fn(ConnectionKey) -> bool) {
        if let Some(leases) = self.0.get_mut(group) {
            leases.retain(|&key, _| !is_selected(key));
            if leases.is_empty() {
                self.0.remove(group);
            }
        }
    }
}

impl Sequencer {
    /// `body` is that of a claim record. If it is a member's first, tells that member of each longer lease.
    pub(super) fn record_lease(&mut self, origin: Slot, body: &[u8]) {
        let Ok((connection_id, reader)) = split_member(body) else { return };
        let Ok(content) = Content::decode(reader.0) else { return };
        let Some((name, claim)) = LeaseMessage::decode_claim(content) else { return };
        let key = (origin, connection_id);
        let is_member = self.connections.get(&key).is_some_and(|groups| groups.contains(name));
        let Some(group) = self.groups.find_group(name.as_bytes()).filter(|_| is_member) else { return };
        let leases = self.safe.leases.0.entry(name.into()).or_default();
        if leases.contains_key(&key) {
            return;
        }
        leases.insert(key, claim.lease);
        let (members, member_slots) = (&group.membership.members.0, &group.membership.member_slots);
        let content_head = &content.encoded[..content.encoded.len() - content.payload.len()];
        let bodies = Vec::from_iter(locate_members(members).zip(member_slots).filter_map(|((id, range), &slot)| {
            let lease = *leases.get(&(slot, id)).filter(|&&lease| lease > claim.lease)?;
            let mut body = [&members[range], content_head, &LeaseMessage { token: 0, lease }.encode()].concat();
            body[Member::SUSPENDED_OFFSET] = 0;
            Some(body)
        }));
        for body in bodies {
            self.emit_cluster_item(ClusterItem::LongerLease { connection_id, body }, Some(origin));
        }
    }
}
