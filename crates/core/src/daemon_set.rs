//! A set of daemons, as a bitmap over their slots.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A daemon's index in the sequencer's table. It is reused after the daemon's removal.
pub(crate) type Slot = u16;

/// Inline for up to 512 daemons.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct DaemonSet(SmallVec<[u64; 8]>);

impl Clone for DaemonSet {
    #[inline]
    fn clone(&self) -> Self {
        Self(SmallVec::from_slice(&self.0))
    }
}

impl FromIterator<Slot> for DaemonSet {
    fn from_iter<I: IntoIterator<Item = Slot>>(slots: I) -> Self {
        let mut set = Self::default();
        slots.into_iter().for_each(|slot| set.insert(slot));
        set
    }
}

impl DaemonSet {
    pub fn from_slot(slot: Slot) -> Self {
        Self::from_iter([slot])
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&word| word == 0)
    }

    #[inline]
    pub fn count_slots(&self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }

    #[inline]
    pub fn contains(&self, slot: Slot) -> bool {
        self.0.get(usize::from(slot / 64)).is_some_and(|word| word >> (slot % 64) & 1 != 0)
    }

    pub fn insert(&mut self, slot: Slot) {
        self.0.resize(self.0.len().max(usize::from(slot / 64) + 1), 0);
        self.0[usize::from(slot / 64)] |= 1 << (slot % 64);
    }

    pub fn remove(&mut self, slot: Slot) {
        if let Some(word) = self.0.get_mut(usize::from(slot / 64)) {
            *word &= !(1 << (slot % 64));
        }
    }

    #[inline]
    pub fn insert_all(&mut self, other: &DaemonSet) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(word, other)| *word |= other);
    }

    /// Removes the slots that `other` lacks.
    pub fn retain_all(&mut self, other: &DaemonSet) {
        self.0.truncate(other.0.len());
        self.0.iter_mut().zip(&other.0).for_each(|(word, other)| *word &= other);
    }

    #[inline]
    pub fn iterate_intersection<'a>(&'a self, other: &'a DaemonSet) -> impl Iterator<Item = Slot> + 'a {
        self.0.iter().zip(&other.0).zip((0..).step_by(64)).flat_map(|((word, other), base): (_, Slot)| {
            let mut bits = word & other;
            std::iter::from_fn(move || {
                let offset = (bits != 0).then(|| bits.trailing_zeros() as Slot)?;
                bits &= bits - 1;
                Some(base + offset)
            })
        })
    }

    #[inline]
    pub fn iterate_words(&self) -> impl Iterator<Item = u64> + '_ {
        self.0.iter().copied()
    }

    pub fn iterate_slots(&self) -> impl Iterator<Item = Slot> + '_ {
        self.iterate_intersection(self)
    }
}
