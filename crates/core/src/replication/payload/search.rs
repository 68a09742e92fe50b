//! One pass over every daemon that can have a copy of a payload. See `journal/payload-loss.md`.

use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::descriptor::PayloadRef;
use crate::sequencer::Sequencer;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Candidate {
    /// A present or former replica.
    Replica(Slot),
    Origin(Slot),
}

impl Candidate {
    fn get_slot(self) -> Slot {
        let (Self::Replica(slot) | Self::Origin(slot)) = self;
        slot
    }
}

pub(super) struct Search {
    /// The daemons that it has yet to ask, the likeliest first.
    candidates: Vec<Candidate>,
    /// Whether each daemon so far has answered that it has no copy, and the replicas have not changed meanwhile.
    pub is_conclusive: bool,
}

impl Search {
    pub fn new(sequencer: &Sequencer, payload: &PayloadRef, own_slot: Slot) -> Self {
        let holders = &payload.holders;
        let mut candidates = holders.slots.to_vec();
        // The upstream, which sends the most copies, comes last. Different replicas start with different backups.
        if let [_, backups @ ..] = &mut candidates[..] {
            backups.rotate_left(usize::from(own_slot) % backups.len().max(1));
        }
        candidates.reverse();
        let origin = sequencer.find_slot(payload.id.incarnation);
        candidates.extend(origin.map(|slot| sequencer.get_daemon(slot).upstream_slot));
        let mut candidates = Vec::from_iter(candidates.into_iter().map(Candidate::Replica));
        // It is certain to have a copy, but one link serves all of its fetches.
        candidates.extend(origin.map(Candidate::Origin));
        let other_slots = sequencer.iterate_daemons().map(|(slot, _)| slot);
        candidates.extend(sequencer.list_replacements(holders).into_iter().chain(other_slots).map(Candidate::Replica));
        let mut listed = DaemonSet::from_slot(own_slot);
        candidates.retain(|&candidate| {
            let Candidate::Replica(slot) = candidate else { return true };
            let is_new = !listed.contains(slot);
            listed.insert(slot);
            is_new && sequencer.was_replica_since(slot, holders.position)
        });
        Self { candidates, is_conclusive: true }
    }

    /// Returns the next daemon to ask. Those that have stopped answering their upstreams come last.
    pub fn take_candidate(&mut self, sequencer: &Sequencer, payload: &PayloadRef) -> Option<Candidate> {
        self.candidates.retain(|&candidate| match candidate {
            Candidate::Replica(slot) => sequencer.was_replica_since(slot, payload.holders.position),
            Candidate::Origin(slot) => sequencer.find_slot(payload.id.incarnation) == Some(slot),
        });
        let is_responsive = |candidate: &Candidate| sequencer.is_responsive(candidate.get_slot());
        let index = self.candidates.iter().position(is_responsive).unwrap_or(0);
        (index < self.candidates.len()).then(|| self.candidates.remove(index))
    }
}
