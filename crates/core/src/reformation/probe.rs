//! Finds which of several suspected members loses datagrams, before a reformation excludes one of them.
//!
//! A token that fails to cross a link implicates both ends, and a failing repair implicates every holder of the entry.
//! The coordinator repeats its `Prepare` to them and counts the replies. See `journal/simulator.md`.

/// Requests to each probed member.
pub(super) const REQUEST_COUNT: usize = 48;
/// A suspect is lossy if it loses this many replies, beyond twice the loss of any other probed member.
const MIN_EXCESS_COUNT: usize = 4;
/// A loss of this many replies can stop the token. It is the coordinator's if every probed member has it.
const HEAVY_LOST_COUNT: usize = REQUEST_COUNT / 3;
/// Bounds the burst of replies in a large ring.
pub(super) const MAX_SUSPECT_COUNT: usize = 4;
/// Other members that are probed, to measure the coordinator's own loss.
const REFERENCE_COUNT: usize = 2;

pub(super) struct LossProbe {
    own_index: usize,
    suspect_indexes: Vec<usize>,
    /// The index of each probed member, and the number of its replies that are missing.
    lost_counts: Vec<(usize, usize)>,
}

impl LossProbe {
    /// `has_replied` selects the members that can serve as references.
    pub fn new(own_index: usize, mut suspect_indexes: Vec<usize>, has_replied: &[bool]) -> Self {
        suspect_indexes.truncate(MAX_SUSPECT_COUNT);
        let references = (0..has_replied.len())
            .filter(|index| has_replied[*index] && *index != own_index && !suspect_indexes.contains(index));
        let suspects = suspect_indexes.iter().copied().filter(|&index| index != own_index);
        let lost_counts =
            suspects.chain(references.take(REFERENCE_COUNT)).map(|index| (index, REQUEST_COUNT)).collect();
        Self { own_index, suspect_indexes, lost_counts }
    }

    pub fn list_member_indexes(&self) -> Vec<usize> {
        self.lost_counts.iter().map(|&(index, _)| index).collect()
    }

    pub fn record_reply(&mut self, sender_index: usize) {
        if let Some((_, lost_count)) = self.lost_counts.iter_mut().find(|(index, _)| *index == sender_index) {
            *lost_count = lost_count.saturating_sub(1);
        }
    }

    pub fn is_complete(&self) -> bool {
        self.lost_counts.iter().all(|&(_, lost_count)| lost_count == 0)
    }

    pub fn has_heavy_loss(&self) -> bool {
        self.lost_counts.iter().any(|&(_, lost_count)| lost_count >= HEAVY_LOST_COUNT)
    }

    /// Returns the suspect that loses significantly more than the other members, if there is one.
    pub fn find_lossy_index(&self) -> Option<usize> {
        // Each of these members has just sent a promise, so the replies are late and not lost.
        if self.lost_counts.iter().all(|&(_, lost_count)| lost_count == REQUEST_COUNT) {
            return None;
        }
        let &(worst_index, max_lost_count) = self.lost_counts.iter().max_by_key(|(_, lost_count)| lost_count)?;
        // Beside a member that loses nothing, this needs neither a suspicion nor a comparison with a second lossy one.
        if max_lost_count >= REQUEST_COUNT / 2 && self.lost_counts.iter().any(|&(_, lost_count)| lost_count == 0) {
            return Some(worst_index);
        }
        let others = self.lost_counts.iter().filter(|(index, _)| *index != worst_index);
        // A ring of two has no reference, so the loss cannot be attributed.
        let reference_lost_count = others.map(|&(_, lost_count)| lost_count).max()?;
        let lossy_index = if self.lost_counts.iter().all(|&(_, lost_count)| lost_count >= HEAVY_LOST_COUNT) {
            Some(self.own_index)
        } else {
            (max_lost_count >= 2 * reference_lost_count + MIN_EXCESS_COUNT).then_some(worst_index)
        };
        lossy_index.filter(|index| self.suspect_indexes.contains(index))
    }
}
