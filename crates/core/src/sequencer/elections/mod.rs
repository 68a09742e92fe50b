//! The sequencer's part in the clients' elections, whose rules are in the libraries. See `docs/internals/elections.md`.
//!
//! A claim fails if another sender's lease message precedes its delivery, and the candidate then waits for that lease. So
//! the sequencer delays a candidate by giving it alone such a message.
//!
//! Invariant: a claim is delivered without one only if every earlier term with a longer lease has ended, in any
//! generation, and its token exceeds the clock of this generation.

mod leases;
#[cfg(test)]
mod tests;
mod tokens;

use std::cmp::Reverse;
use std::time::Duration;

use ordercast_wire::event::Member;
use ordercast_wire::lease::{LeaseMessage, MIN_LEASE, REMOVED_CANDIDATE_ID};
use serde::{Deserialize, Serialize};

use self::leases::Leases;
pub use self::tokens::MAX_CLOCK_TOKEN;
use self::tokens::Tokens;
use crate::base::daemon_set::Slot;
use crate::base::member_list::locate_members;
use crate::format::item::ClusterItem;
use crate::format::routing::decode_message_body;
use crate::sequencer::Sequencer;

/// A candidate repeats its claim this many times during the lease of an absent leader.
const CLAIM_COUNT_PER_LEASE: u32 = 8;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Elections {
    pub leases: Leases,
    tokens: Tokens,
    /// The longest lease that a quorum allows. It is zero before the generation's first quorum.
    max_lease: Duration,
}

impl Sequencer {
    /// `body` is that of a claim record, whose payload item must follow.
    pub(super) fn check_claim(&mut self, origin: Slot, body: &[u8]) {
        let Ok((connection_id, content)) = decode_message_body(body) else { return };
        let Some((group, claim)) = LeaseMessage::decode_claim(content) else { return };
        let mut rivals = self.record_member_lease(origin, connection_id, group, claim.lease);
        // A candidate waits for its own lease after its join, which covers every lease that is no longer.
        let absent_lease = self.safe.elections.leases.find_absent_lease(group).filter(|&lease| lease > claim.lease);
        let delay = match absent_lease {
            Some(lease) => Some(MIN_LEASE.max(lease / CLAIM_COUNT_PER_LEASE)),
            None => self.find_token_delay(claim.token),
        };
        if let Some(delay) = delay {
            let mut member = Vec::new();
            Member { connection_id: REMOVED_CANDIDATE_ID, is_suspended: false, name: "@" }.write(&mut member);
            rivals.push((member, delay));
        }
        let content_head = &content.encoded[..content.encoded.len() - content.payload.len()];
        for (member, lease) in rivals {
            let mut body = [&member, content_head, &LeaseMessage { token: 0, lease }.encode()].concat();
            body[Member::SUSPENDED_OFFSET] = 0;
            self.emit_cluster_item(ClusterItem::LongerLease { connection_id, body }, Some(origin));
        }
        self.raise_token(claim.token);
    }

    /// At a member's first claim, returns each encoded member with a longer lease. It may lead without receiving.
    fn record_member_lease(&mut self, origin: Slot, id: u64, group: &str, lease: Duration) -> Vec<(Vec<u8>, Duration)> {
        let is_member = self.connections.get(&(origin, id)).is_some_and(|groups| groups.contains(group));
        let leases = &mut self.safe.elections.leases;
        if !is_member || !leases.add_member(group, (origin, id), lease) {
            return Vec::new();
        }
        let Some(membership) = self.groups.find_group(group.as_bytes()).map(|group| &group.membership) else {
            return Vec::new();
        };
        let members = &membership.members.0;
        (locate_members(members).zip(&membership.member_slots))
            .filter_map(|((id, range), &slot)| Some((range, leases.find_member_lease(group, (slot, id))?)))
            .filter(|&(_, rival_lease)| rival_lease > lease)
            .map(|(range, rival_lease)| (members[range].to_vec(), rival_lease))
            .collect()
    }

    /// Derives the cluster's limit from the `max_lease` of each daemon.
    ///
    /// The first quorum of a later generation shares a host with the quorum that allows a lease, so its longest
    /// `max_lease` covers every earlier term, even if the hosts differ and remember nothing. That host need not be a
    /// voter, because it can be in `previous_hosts` alone.
    pub(in crate::sequencer) fn update_max_lease(&mut self) {
        let get_max_lease = |slot| self.get_daemon(slot).identity.max_lease;
        let mut slots = Vec::from_iter(self.all_daemons.iterate_slots());
        slots.sort_by_key(|&slot| Reverse(get_max_lease(slot)));
        let Some(index) = self.find_quorum_index(slots.iter().copied()) else { return };
        let (max_lease, previous_lease) = (get_max_lease(slots[index]), self.safe.elections.max_lease);
        if previous_lease.is_zero() {
            self.safe.elections.leases.add_absent_lease(None, get_max_lease(slots[0]));
        }
        if max_lease != previous_lease {
            self.safe.elections.max_lease = max_lease;
            self.send_election_state(None);
        }
    }

    /// Takes the token that a daemon has stated for its admission, and sends it the generation's state.
    pub(in crate::sequencer) fn exchange_election_state(&mut self, slot: Slot) {
        self.raise_token(self.get_daemon(slot).identity.highest_token);
        if !self.safe.elections.max_lease.is_zero() {
            self.send_election_state(Some(slot));
        }
    }

    /// Emits to the daemon in `slot`, or else to every daemon.
    fn send_election_state(&mut self, slot: Option<Slot>) {
        let Elections { tokens, max_lease, .. } = &self.safe.elections;
        self.emit_cluster_item(
            ClusterItem::Elections { highest_token: tokens.get_highest(), max_lease: *max_lease },
            slot,
        );
    }
}
