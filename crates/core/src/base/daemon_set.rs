//! A set of daemons. Each group and each item has one, so it is small and cheap to clone. See `journal/descriptor-cost.md`.

use std::borrow::Cow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// A daemon's index in the sequencer's table. It is reused after the daemon's removal.
pub(crate) type Slot = u16;

/// The most that fits the size of a bitmap's pointer and the discriminant.
const MAX_LISTED_SLOT_COUNT: usize = 11;
/// Fills the end of a list. It exceeds every daemon's slot.
const UNUSED_SLOT: Slot = Slot::MAX;

/// A bitmap under construction.
type Words = SmallVec<[u64; 16]>;

#[inline]
fn set_bit(words: &mut Words, slot: Slot) {
    let index = usize::from(slot / 64);
    if index >= words.len() {
        words.resize(index + 1, 0);
    }
    words[index] |= 1 << (slot % 64);
}

#[inline]
fn iterate_list(slots: &[Slot]) -> impl Iterator<Item = Slot> + '_ {
    slots.iter().copied().take_while(|&slot| slot != UNUSED_SLOT)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Slots {
    /// Ascending.
    List([Slot; MAX_LISTED_SLOT_COUNT]),
    /// Copied on write.
    Bitmap(Arc<[u64]>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DaemonSet(Slots);

impl Default for DaemonSet {
    #[inline]
    fn default() -> Self {
        Self(Slots::List([UNUSED_SLOT; MAX_LISTED_SLOT_COUNT]))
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
    #[inline]
    pub fn from_slot(slot: Slot) -> Self {
        let mut slots = [UNUSED_SLOT; MAX_LISTED_SLOT_COUNT];
        slots[0] = slot;
        Self(Slots::List(slots))
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        match &self.0 {
            Slots::List(slots) => slots[0] == UNUSED_SLOT,
            Slots::Bitmap(words) => words.iter().all(|&word| word == 0),
        }
    }

    #[inline]
    pub fn count_slots(&self) -> u32 {
        match &self.0 {
            Slots::List(slots) => slots.iter().map(|&slot| u32::from(slot != UNUSED_SLOT)).sum(),
            Slots::Bitmap(words) => words.iter().map(|word| word.count_ones()).sum(),
        }
    }

    /// Reads only the set's own bytes, and not its bitmap.
    #[inline]
    pub fn is_bitmap(&self) -> bool {
        matches!(self.0, Slots::Bitmap(_))
    }

    #[inline]
    pub fn contains(&self, slot: Slot) -> bool {
        match &self.0 {
            // Without an early exit, this compiles to vector comparisons.
            Slots::List(slots) => {
                slots.iter().fold(false, |is_found, &each| is_found | (each == slot)) && slot != UNUSED_SLOT
            }
            Slots::Bitmap(words) => words.get(usize::from(slot / 64)).is_some_and(|word| word >> (slot % 64) & 1 != 0),
        }
    }

    #[inline]
    pub fn intersects(&self, other: &DaemonSet) -> bool {
        match (&self.0, &other.0) {
            // The loop over `other` is predictable if the same set is compared with many.
            (_, Slots::List(slots)) => iterate_list(slots).fold(false, |is_found, slot| is_found | self.contains(slot)),
            (Slots::List(slots), _) => iterate_list(slots).any(|slot| other.contains(slot)),
            (Slots::Bitmap(words), Slots::Bitmap(masks)) => {
                words.iter().zip(&**masks).any(|(word, mask)| word & mask != 0)
            }
        }
    }

    #[inline]
    pub fn insert(&mut self, slot: Slot) {
        if !self.contains(slot) {
            self.insert_new_slot(slot);
        }
    }

    fn insert_new_slot(&mut self, slot: Slot) {
        match &mut self.0 {
            Slots::List(slots @ [.., UNUSED_SLOT]) => {
                let mut carried_slot = slot;
                slots
                    .iter_mut()
                    .for_each(|each| (*each, carried_slot) = (carried_slot.min(*each), carried_slot.max(*each)));
            }
            Slots::Bitmap(words) if usize::from(slot / 64) < words.len() => {
                Arc::make_mut(words)[usize::from(slot / 64)] |= 1 << (slot % 64)
            }
            _ => *self = Self::from_union([Cow::Borrowed(&*self), Cow::Owned(Self::from_slot(slot))].into_iter()),
        }
    }

    pub fn remove(&mut self, slot: Slot) {
        if !self.contains(slot) {
            return;
        }
        match &mut self.0 {
            Slots::List(_) => *self = self.iterate_slots().filter(|&each| each != slot).collect(),
            Slots::Bitmap(words) => Arc::make_mut(words)[usize::from(slot / 64)] &= !(1 << (slot % 64)),
        }
    }

    #[inline]
    pub fn from_union<'a>(mut sets: impl Iterator<Item = Cow<'a, Self>>) -> Self {
        let Some(first) = sets.next() else { return Self::default() };
        let Some(second) = sets.next() else { return first.into_owned() };
        let mut words = Words::new();
        [first, second].into_iter().chain(sets).for_each(|set| set.set_bits(&mut words));
        Self(Slots::Bitmap(words[..].into()))
    }

    /// Removes the slots that `other` lacks.
    pub fn retain_all(&mut self, other: &DaemonSet) {
        if let (Slots::Bitmap(words), Slots::Bitmap(masks)) = (&self.0, &other.0)
            && words.len() <= masks.len()
            && words.iter().zip(&**masks).all(|(word, mask)| word & !mask == 0)
        {
            return;
        }
        *self = self.iterate_intersection(other).collect();
    }

    /// Adds this set to the bitmap `words`.
    #[inline]
    fn set_bits(&self, words: &mut Words) {
        match &self.0 {
            Slots::List(slots) => iterate_list(slots).for_each(|slot| set_bit(words, slot)),
            Slots::Bitmap(own_words) => {
                words.resize(words.len().max(own_words.len()), 0);
                words.iter_mut().zip(&**own_words).for_each(|(word, own_word)| *word |= own_word);
            }
        }
    }

    /// Iterates in ascending order.
    #[inline]
    pub fn iterate_intersection<'a>(&'a self, other: &'a DaemonSet) -> impl Iterator<Item = Slot> + 'a {
        let (mut listed_slots, filter, words, masks): (&[Slot], _, &[u64], &[u64]) = match (&self.0, &other.0) {
            (Slots::List(slots), _) => (slots, other, &[], &[]),
            (_, Slots::List(slots)) => (slots, self, &[], &[]),
            (Slots::Bitmap(words), Slots::Bitmap(masks)) => (&[], self, words, masks),
        };
        let (mut bits, mut word_count) = (0, 0);
        std::iter::from_fn(move || {
            while let Some(&slot) = listed_slots.split_off_first().filter(|&&slot| slot != UNUSED_SLOT) {
                if std::ptr::eq(self, other) || filter.contains(slot) {
                    return Some(slot);
                }
            }
            while bits == 0 {
                bits = words.get(word_count)? & masks.get(word_count)?;
                word_count += 1;
            }
            let slot = 64 * (word_count - 1) + bits.trailing_zeros() as usize;
            bits &= bits - 1;
            Some(slot as Slot)
        })
    }

    #[inline]
    pub fn iterate_slots(&self) -> impl Iterator<Item = Slot> + '_ {
        self.iterate_intersection(self)
    }

    /// Like [`Self::iterate_slots`], in a third of the time.
    #[inline]
    pub fn visit_slots(&self, mut visit: impl FnMut(Slot)) {
        match &self.0 {
            Slots::List(slots) => iterate_list(slots).for_each(visit),
            Slots::Bitmap(words) => {
                for (first_slot, mut bits) in (0..).step_by(64).zip(words.iter().copied()) {
                    while bits != 0 {
                        visit((first_slot + bits.trailing_zeros()) as Slot);
                        bits &= bits - 1;
                    }
                }
            }
        }
    }

    /// Iterates over the representation, for a digest. It is equal for sets that have had the same changes.
    #[inline]
    pub fn iterate_words(&self) -> impl Iterator<Item = u64> + '_ {
        let pack_slots = |slots: &[Slot]| slots.iter().rfold(0, |word, &slot| word << 16 | u64::from(slot));
        let (packed_words, words): (_, &[u64]) = match &self.0 {
            Slots::List(slots) => ([pack_slots(&slots[..4]), pack_slots(&slots[4..8]), pack_slots(&slots[8..])], &[]),
            Slots::Bitmap(words) => ([0; 3], words),
        };
        packed_words.into_iter().chain(words.iter().copied())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn lists_and_bitmaps_behave_like_an_ordered_set() {
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let end_slot = [16, 200, 2000][rng.usize(..3)];
            let [(mut set, mut expected), (other, other_expected)] = [(); 2].map(|()| {
                let (mut set, mut expected) = (DaemonSet::default(), BTreeSet::new());
                for _ in 0..rng.usize(..30) {
                    let (slot, original, original_count) = (rng.u16(..end_slot), set.clone(), expected.len());
                    if rng.usize(..4) == 0 {
                        _ = (set.remove(slot), expected.remove(&slot));
                    } else {
                        _ = (set.insert(slot), expected.insert(slot));
                    }
                    assert_eq!(original.count_slots() as usize, original_count);
                }
                (set, expected)
            });
            assert!(set.iterate_intersection(&other).eq(expected.intersection(&other_expected).copied()));
            assert_eq!(set.intersects(&other), !expected.is_disjoint(&other_expected));
            let mut visited_slots = Vec::new();
            set.visit_slots(|slot| visited_slots.push(slot));
            assert!(visited_slots.iter().eq(&expected));
            let mut retained = set.clone();
            retained.retain_all(&other);
            assert!(retained.iterate_slots().eq(set.iterate_intersection(&other)));
            assert_eq!(set.is_empty(), expected.is_empty());
            set = DaemonSet::from_union([&set, &other].into_iter().map(Cow::Borrowed));
            expected.extend(&other_expected);
            assert!(set.iterate_slots().eq(expected.iter().copied()));
            assert!((0..end_slot).chain([Slot::MAX]).all(|slot| set.contains(slot) == expected.contains(&slot)));
            assert!(other.iterate_slots().eq(other_expected));
        }
    }
}
