//! One pass over every daemon that can have a copy of a payload. See `journal/payload-loss.md`.

use crate::daemon_set::{DaemonSet, Slot};
use crate::descriptor::PayloadRef;
use crate::sequencer::Sequencer;

pub(super) struct Search {
    /// The daemons that it has yet to ask, the likeliest first.
    candidates: Vec<Slot>,
    /// Whether each daemon so far has answered that it has no copy, and the replicas have not changed meanwhile.
    /// A silent origin can still have its record.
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
        // A new upstream of the origin recovers the payload from the origin's resubmission.
        let origin = sequencer.find_slot(payload.id.incarnation);
        candidates.extend(origin.map(|slot| sequencer.get_daemon(slot).upstream_slot));
        candidates.extend(sequencer.list_replacements(holders));
        candidates.extend(sequencer.iterate_daemons().map(|(slot, _)| slot));
        let mut listed = DaemonSet::from_slot(own_slot);
        candidates.retain(|&slot| {
            let is_new = !listed.contains(slot);
            listed.insert(slot);
            is_new && sequencer.was_replica_since(slot, holders.position)
        });
        Self { candidates, is_conclusive: origin.is_none_or(|slot| sequencer.is_responsive(slot)) }
    }

    /// Returns the next daemon to ask. Those that have stopped answering their upstreams come last.
    pub fn take_candidate(&mut self, sequencer: &Sequencer, payload: &PayloadRef) -> Option<Slot> {
        self.candidates.retain(|&slot| sequencer.was_replica_since(slot, payload.holders.position));
        let index = self.candidates.iter().position(|&slot| sequencer.is_responsive(slot)).unwrap_or(0);
        (index < self.candidates.len()).then(|| self.candidates.remove(index))
    }
}
