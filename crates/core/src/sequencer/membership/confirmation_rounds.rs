//! Shows an origin, without a clock, that no other generation had replaced this one when its requests were ordered.
//!
//! A pause that every clock omits defeats the lease. A *round* is an item for every daemon, and ends when a quorum has
//! acknowledged it. Those daemons were in this generation after each earlier request. See `journal/bug-113-omitted-pause.md`.
//!
//! A daemon that is suspended for a missing payload cannot get the item. If the quorum depends on it, it answers a
//! `RoundQuery` from its upstream instead.

use serde::{Deserialize, Serialize};

use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::item::ClusterItem;
use crate::sequencer::Sequencer;

#[derive(Serialize, Deserialize)]
struct RunningRound {
    /// The position of its item.
    position: u64,
    /// The origins that wait for its end.
    origins: DaemonSet,
    /// The daemons that have answered a `RoundQuery`.
    replies: DaemonSet,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ConfirmationRounds {
    /// The generation's `Settings::commit_copies`.
    pub commit_copies: usize,
    /// See [`QuorumState::needs_confirmation_round`](crate::format::item::QuorumState::needs_confirmation_round).
    pub(in crate::sequencer) is_needed: bool,
    /// Counts the records [`ExpediteRounds`](crate::format::record::ControlRecord::ExpediteRounds).
    pub demand_count: u64,
    running: Option<RunningRound>,
    /// The origins of the requests that were ordered after the running round's item.
    next_origins: Option<DaemonSet>,
}

impl ConfirmationRounds {
    /// Notes that a client's request at `origin` has got its position.
    #[inline]
    pub(in crate::sequencer) fn record_request(&mut self, origin: Slot) {
        if self.is_needed {
            self.next_origins.get_or_insert_default().insert(origin);
        }
    }

    pub fn get_awaited_position(&self) -> Option<u64> {
        self.running.as_ref().map(|round| round.position)
    }

    /// A later daemon in one of `slots` was admitted after `position`, so it counts without this reply too.
    pub(in crate::sequencer) fn record_replies(&mut self, position: u64, slots: &DaemonSet) {
        if let Some(round) = self.running.as_mut().filter(|round| round.position == position) {
            slots.iterate_slots().for_each(|slot| round.replies.insert(slot));
        }
    }
}

impl Sequencer {
    /// Whether the members that commit an entry are always a quorum, so that the commit replaces a round.
    pub(in crate::sequencer) fn is_commit_a_quorum(&self) -> bool {
        let is_voter = |&&incarnation: &&u64| self.find_slot(incarnation).is_some_and(|slot| self.is_voter(slot));
        let other_count = self.ring_members.iter().filter(|member| !is_voter(member)).count();
        // A majority of the ring also commits, by a reformation.
        let copy_count = self.confirmation_rounds.commit_copies.min(self.ring_members.len() / 2 + 1);
        self.previous_hosts.is_none() && self.hosts.is_majority(copy_count.saturating_sub(other_count))
    }

    fn needs_waiting_daemons(&self) -> bool {
        !self.waiting_daemons.is_empty()
            && self.has_quorum
            && self.find_quorum_index(self.iterate_active_daemons().map(|(slot, _)| slot)).is_none()
    }

    /// Whether neither the commit of a safe message nor the active daemons' acknowledgements show a quorum.
    pub(in crate::sequencer) fn needs_round_before_release(&self) -> bool {
        self.confirmation_rounds.is_needed && self.needs_waiting_daemons()
    }

    /// Returns the position of the running round, and those of `served` that must get a `RoundQuery` for it.
    pub fn find_missing_replies(&self, served: &DaemonSet) -> Option<(u64, DaemonSet)> {
        let round = self.confirmation_rounds.running.as_ref()?;
        let waiting = self.waiting_daemons.iterate_intersection(served);
        let slots: DaemonSet = waiting.filter(|&slot| !round.replies.contains(slot)).collect();
        (!slots.is_empty() && self.needs_waiting_daemons()).then_some((round.position, slots))
    }

    fn has_quorum_acknowledged(&self, round: &RunningRound) -> bool {
        // This count includes free slots and non-voters, and needs no lookup of a daemon.
        let max_count = self.acked_positions.iter().filter(|&&acked| acked >= round.position).count();
        if !self.hosts.is_majority(max_count + round.replies.count_slots() as usize) {
            return false;
        }
        let is_counted =
            |&slot: &Slot| self.acked_positions[usize::from(slot)] >= round.position || round.replies.contains(slot);
        self.find_quorum_index(self.all_daemons.iterate_slots().filter(is_counted)).is_some()
    }

    /// Follows the last record of each entry, so that the requests of an entry share one round.
    pub(in crate::sequencer) fn advance_confirmation_rounds(&mut self) {
        if self.confirmation_rounds.running.as_ref().is_some_and(|round| self.has_quorum_acknowledged(round))
            && let Some(RunningRound { position, mut origins, .. }) = self.confirmation_rounds.running.take()
        {
            origins.retain_all(&self.all_daemons);
            if !origins.is_empty() {
                self.emit_cluster_item_to(ClusterItem::RoundEnd(position), origins);
            }
            if self.has_release_awaiting_round() {
                self.release_safe_messages_through(position.min(self.acked_floor));
            }
        }
        if self.confirmation_rounds.running.is_none()
            && (self.confirmation_rounds.next_origins.is_some() || self.has_release_awaiting_round())
        {
            let origins = self.confirmation_rounds.next_origins.take().unwrap_or_default();
            self.emit_cluster_item(ClusterItem::RoundStart, None);
            let round = RunningRound { position: self.position, origins, replies: DaemonSet::default() };
            self.confirmation_rounds.running = Some(round);
        }
    }
}
