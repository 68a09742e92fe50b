//! Shows an origin, without a clock, that no other generation had replaced this one when its requests were ordered.
//!
//! A pause that every clock omits defeats the lease. A *round* is an item for every daemon, and ends when a quorum has
//! acknowledged it. Those daemons were in this generation after each earlier request. See `journal/bug-113-omitted-pause.md`.

use serde::{Deserialize, Serialize};

use super::Sequencer;
use crate::daemon_set::{DaemonSet, Slot};
use crate::item::ClusterItem;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ConfirmationRounds {
    /// The generation's `Settings::commit_copies`.
    pub commit_copies: usize,
    /// See [`QuorumState::needs_confirmation_round`](crate::item::QuorumState::needs_confirmation_round).
    pub(super) is_needed: bool,
    /// The position of the running round's item, and the origins that wait for its end.
    running: Option<(u64, DaemonSet)>,
    /// The origins of the requests that were ordered after that item.
    next_origins: Option<DaemonSet>,
}

impl ConfirmationRounds {
    /// Notes that a client's request at `origin` has got its position.
    #[inline]
    pub(super) fn record_request(&mut self, origin: Slot) {
        if self.is_needed {
            self.next_origins.get_or_insert_default().insert(origin);
        }
    }

    pub fn get_awaited_position(&self) -> Option<u64> {
        self.running.as_ref().map(|&(position, _)| position)
    }
}

impl Sequencer {
    /// Whether the members that commit an entry are always a quorum, so that the commit replaces a round.
    pub(super) fn is_commit_a_quorum(&self) -> bool {
        let is_voter = |&&incarnation: &&u64| self.find_slot(incarnation).is_some_and(|slot| self.is_voter(slot));
        let other_count = self.ring_members.iter().filter(|member| !is_voter(member)).count();
        // A majority of the ring also commits, by a reformation.
        let copy_count = self.confirmation_rounds.commit_copies.min(self.ring_members.len() / 2 + 1);
        self.previous_hosts.is_none() && self.hosts.is_majority(copy_count.saturating_sub(other_count))
    }

    /// A daemon that is suspended for a missing payload cannot get the round's item. It counts without an acknowledgement,
    /// as for a safe message, but only if the quorum depends on such daemons.
    fn has_quorum_acknowledged(&self, position: u64) -> bool {
        // This count includes free slots and non-voters, and needs no lookup of a daemon.
        let max_count = self.acked_positions.iter().filter(|&&acked| acked >= position).count();
        if !self.hosts.is_majority(max_count + self.waiting_daemons.count_slots() as usize) {
            return false;
        }
        let needs_waiting_daemons = !self.waiting_daemons.is_empty()
            && self.find_quorum_index(self.iterate_active_daemons().map(|(slot, _)| slot)).is_none();
        let is_counted = |&slot: &Slot| {
            self.acked_positions[usize::from(slot)] >= position
                || (needs_waiting_daemons && self.waiting_daemons.contains(slot))
        };
        self.find_quorum_index(self.all_daemons.iterate_slots().filter(is_counted)).is_some()
    }

    /// Follows the last record of each entry, so that the requests of an entry share one round.
    pub(super) fn advance_confirmation_rounds(&mut self) {
        let position = self.confirmation_rounds.get_awaited_position();
        if position.is_some_and(|position| self.has_quorum_acknowledged(position))
            && let Some((position, mut origins)) = self.confirmation_rounds.running.take()
        {
            origins.retain_all(&self.all_daemons);
            if !origins.is_empty() {
                self.emit_cluster_item_to(ClusterItem::RoundEnd(position), origins);
            }
        }
        if self.confirmation_rounds.running.is_none()
            && let Some(origins) = self.confirmation_rounds.next_origins.take()
        {
            self.emit_cluster_item(ClusterItem::RoundStart, None);
            self.confirmation_rounds.running = Some((self.position, origins));
        }
    }
}
