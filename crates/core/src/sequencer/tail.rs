//! Decides the cut of the previous generation's [tail](crate::format::tail), from the votes in the daemons' identities.
//!
//! | State | Ends when |
//! | --- | --- |
//! | `Idle` | A daemon is admitted, and some vote needs a cut |
//! | `Collecting` | The leader has waited for further votes. It is `Idle` again unless a quorum supports a cut |
//! | `Proposed` | A quorum has acknowledged the proposal, and supports it |
//! | `Committed` | Never |
//!
//! Invariant: all generations commit the same cut, because a daemon accepts only one, and states it in later votes.
//! That cut includes every release: the voters acknowledge nothing further, and one of them was active at the release.
//! If that one has restarted, the cut can be outdated, and the active survivors [replace](crate::clients::tail::TailLog) it.
//! `crates/model` checks both. See `journal/bug-109-survivors-differ.md`.

use serde::{Deserialize, Serialize};

use super::Sequencer;
use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::host_list::HostList;
use crate::format::item::ClusterItem;
use crate::format::tail::{SafePrefix, StreamEnd, TAIL_EXCHANGE_VERSION, TailCut, TailVote};

/// A non-voter learns of those at these distances in the cyclic order of the slots, in both directions. Invariant: of two
/// adjacent ones, at least one knows the other. The longer distances keep the paths between all of them short.
const PEER_DISTANCES: [usize; 7] = [1, 2, 4, 16, 64, 256, 1024];

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) enum TailDecision {
    #[default]
    Idle,
    Collecting,
    Proposed {
        cut: TailCut,
        /// That of the proposal's last item.
        position: u64,
    },
    Committed(TailCut),
}

/// Returns the longest prefix that all active daemons among `votes` hold, or the last known release if that is later.
fn compute_prefix(hosts: &HostList, votes: &[(&str, &StreamEnd)], protocol_version: u8) -> Option<SafePrefix> {
    let (_, latest) = votes.iter().max_by_key(|(_, end)| end.held.change_position)?;
    let released = votes.iter().map(|(_, end)| end.released).max()?;
    // A ring that is cut off suspends the majority, which must not lack what only the ring holds.
    let Some(active_hosts) = &latest.active_hosts else { return Some(released) };
    let is_known_as_active = |name: &str| {
        let index = hosts.find_index(name).filter(|_| hosts.digest == active_hosts.hosts_digest);
        index.is_some_and(|index| active_hosts.indexes.contains(index))
    };
    let held_prefixes = votes.iter().filter_map(|(name, end)| {
        if end.held.change_position == latest.held.change_position {
            return (!end.is_suspended).then_some(end.held);
        }
        // An active daemon lacks the last change, so no release has followed that.
        is_known_as_active(name).then(SafePrefix::default)
    });
    let lowest_prefix = held_prefixes.min();
    if protocol_version < TAIL_EXCHANGE_VERSION {
        return Some(lowest_prefix.filter(|held| held.id > released.id).unwrap_or(released));
    }
    // Suspended daemons can lack any release, so their cut is empty, which every active daemon recognizes as outdated.
    Some(lowest_prefix.map_or(SafePrefix::default(), |held| held.max(released)))
}

impl Sequencer {
    /// Whether the leader is to write a [`ControlRecord::ProposeTail`](crate::format::record::ControlRecord).
    #[inline]
    pub fn is_collecting_tail_votes(&self) -> bool {
        matches!(self.tail_decision, TailDecision::Collecting) && self.has_quorum
    }

    /// Follows the admission of the daemon in `slot`.
    pub(super) fn record_tail_vote(&mut self, slot: Slot) {
        self.send_tail_peers(Some(slot));
        match self.tail_decision {
            TailDecision::Idle
                if self.iterate_daemons().any(|(_, daemon)| self.needs_cut(&daemon.identity.tail_vote)) =>
            {
                self.tail_decision = TailDecision::Collecting
            }
            TailDecision::Idle | TailDecision::Collecting => {}
            TailDecision::Proposed { cut, .. } => self.emit_tail_proposal(cut, Some(slot)),
            TailDecision::Committed(cut) => self.emit_cluster_item(ClusterItem::TailCommit(cut), Some(slot)),
        }
    }

    /// Emits to the daemon in `slot` if that is a non-voter, or else to each one.
    pub(super) fn send_tail_peers(&mut self, slot: Option<Slot>) {
        if slot.is_none_or(|slot| !self.get_daemon(slot).is_configured) {
            self.emit_tail_peers(|recipient| slot.is_none_or(|slot| slot == recipient));
        }
    }

    /// Emits to the non-voters that the removal of `removed_slots` makes adjacent. Call it before those slots are freed.
    pub(super) fn connect_tail_peers(&mut self, removed_slots: &DaemonSet) {
        let slots = Vec::from_iter(self.iterate_daemons().filter(|(_, each)| !each.is_configured).map(|each| each.0));
        let removed_indexes = (0..slots.len()).filter(|&index| removed_slots.contains(slots[index]));
        let neighbor_indexes = removed_indexes.flat_map(|index| [index + 1, index + slots.len() - 1]);
        let neighbors: DaemonSet = neighbor_indexes.map(|index| slots[index % slots.len()]).collect();
        self.emit_tail_peers(|recipient| neighbors.contains(recipient));
    }

    fn emit_tail_peers(&mut self, is_recipient: impl Fn(Slot) -> bool) {
        if self.get_settings().protocol_version < TAIL_EXCHANGE_VERSION {
            return;
        }
        let non_voters =
            self.iterate_daemons().filter(|&(slot, daemon)| !daemon.is_configured && self.all_daemons.contains(slot));
        let non_voters = Vec::from_iter(non_voters.map(|(slot, daemon)| (slot, daemon.identity.address)));
        let count = non_voters.len();
        for (index, &(recipient, _)) in non_voters.iter().enumerate() {
            if count > 1 && is_recipient(recipient) {
                let distances = PEER_DISTANCES.into_iter().take_while(|&distance| 2 * distance <= count);
                let indexes = distances.flat_map(|distance| [index + distance, index + count - distance]);
                let addresses = indexes.map(|index| non_voters[index % count].1).collect();
                self.emit_cluster_item(ClusterItem::TailPeers(addresses), Some(recipient));
            }
        }
    }

    fn needs_cut(&self, vote: &TailVote) -> bool {
        match vote {
            TailVote::StreamEnd(end) => end.has_recipients && end.generation != self.generation,
            TailVote::Accepted(_) => true,
            TailVote::Blank | TailVote::Abstention => false,
        }
    }

    pub(super) fn propose_tail(&mut self) {
        if !self.is_collecting_tail_votes() {
            return;
        }
        self.tail_decision = TailDecision::Idle;
        if let Some(cut) = self.choose_cut() {
            self.emit_tail_proposal(cut, None);
        }
    }

    /// Prefers a cut that a daemon has accepted, because another generation can have committed it.
    fn choose_cut(&self) -> Option<TailCut> {
        let mut accepted_cuts = Vec::new();
        let mut generations = Vec::new();
        for (_, daemon) in self.iterate_daemons().filter(|(_, daemon)| self.needs_cut(&daemon.identity.tail_vote)) {
            match &*daemon.identity.tail_vote {
                TailVote::Accepted(cut) if !accepted_cuts.contains(cut) => accepted_cuts.push(*cut),
                TailVote::StreamEnd(end) if !generations.contains(&end.generation) => generations.push(end.generation),
                _ => {}
            }
        }
        let computed_cuts = generations.into_iter().filter_map(|generation| self.compute_cut(generation));
        accepted_cuts.into_iter().chain(computed_cuts).find(|&cut| self.has_supporting_quorum(cut, 0))
    }

    fn compute_cut(&self, generation: u64) -> Option<TailCut> {
        let votes = self.iterate_daemons().filter_map(|(_, daemon)| match &*daemon.identity.tail_vote {
            TailVote::StreamEnd(end) if end.generation == generation => Some((daemon.identity.name.as_str(), end)),
            _ => None,
        });
        let prefix = compute_prefix(&self.hosts, &Vec::from_iter(votes), self.get_settings().protocol_version)?;
        Some(TailCut { generation, prefix })
    }

    /// Counts only the daemons that have acknowledged `position`.
    fn has_supporting_quorum(&self, cut: TailCut, position: u64) -> bool {
        let supporters = self.iterate_daemons().filter(|&(slot, daemon)| {
            daemon.identity.tail_vote.supports_cut(cut) && self.acked_positions[usize::from(slot)] >= position
        });
        self.find_quorum_index(supporters.map(|(slot, _)| slot)).is_some()
    }

    fn emit_tail_proposal(&mut self, cut: TailCut, slot: Option<Slot>) {
        self.emit_cluster_item(ClusterItem::TailProposal(cut), slot);
        self.tail_decision = TailDecision::Proposed { cut, position: self.position };
    }

    #[inline]
    pub(super) fn commit_tail_if_accepted(&mut self) {
        if let TailDecision::Proposed { cut, position } = self.tail_decision
            && self.has_supporting_quorum(cut, position)
        {
            self.tail_decision = TailDecision::Committed(cut);
            self.emit_cluster_item(ClusterItem::TailCommit(cut), None);
        }
    }
}

#[cfg(test)]
mod tests;
