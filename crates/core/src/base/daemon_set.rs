//! A set of daemons. Each group and each item has one, so it is small and cheap to clone. See `journal/descriptor-cost.md`.

use std::borrow::Cow;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::base::digest::Digest;

/// A daemon's index in the sequencer's table. It is reused after the daemon's removal.
pub(crate) type Slot = u16;

/// They fill one vector register.
const MAX_LISTED_SLOT_COUNT: usize = 8;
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
fn iterate_bits(words: impl Iterator<Item = u64>) -> impl Iterator<Item = Slot> {
    words.enumerate().flat_map(|(index, mut bits)| {
        std::iter::from_fn(move || {
            let slot = (bits != 0).then(|| 64 * index + bits.trailing_zeros() as usize)?;
            bits &= bits - 1;
            Some(slot as Slot)
        })
    })
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "EncodedSet", into = "EncodedSet")]
pub(crate) struct DaemonSet {
    /// Ascending. It is empty if there is a bitmap.
    list: [Slot; MAX_LISTED_SLOT_COUNT],
    /// Copied on write.
    bitmap: Option<Arc<[u64]>>,
}

/// Omits the unused slots, and keeps the representation.
#[derive(Serialize, Deserialize)]
pub(crate) enum EncodedSet {
    List(SmallVec<[Slot; MAX_LISTED_SLOT_COUNT]>),
    Bitmap(SmallVec<[[u8; 8]; 16]>),
}

impl From<DaemonSet> for EncodedSet {
    fn from(set: DaemonSet) -> Self {
        match &set.bitmap {
            None => Self::List(set.iterate_list().collect()),
            Some(words) => Self::Bitmap(words.iter().map(|word| word.to_le_bytes()).collect()),
        }
    }
}

impl From<EncodedSet> for DaemonSet {
    fn from(set: EncodedSet) -> Self {
        match set {
            EncodedSet::List(slots) => slots.into_iter().collect(),
            EncodedSet::Bitmap(words) => {
                Self { bitmap: Some(words.into_iter().map(u64::from_le_bytes).collect()), ..Self::default() }
            }
        }
    }
}

impl Default for DaemonSet {
    #[inline]
    fn default() -> Self {
        Self { list: [UNUSED_SLOT; MAX_LISTED_SLOT_COUNT], bitmap: None }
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
        let mut set = Self::default();
        set.list[0] = slot;
        set
    }

    #[inline]
    fn iterate_list(&self) -> impl Iterator<Item = Slot> + '_ {
        self.list.iter().copied().take_while(|&slot| slot != UNUSED_SLOT)
    }

    /// Returns the bitmap, or nothing for a list.
    #[inline]
    pub fn get_words(&self) -> &[u64] {
        self.bitmap.as_deref().unwrap_or_default()
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.list[0] == UNUSED_SLOT && self.get_words().iter().all(|&word| word == 0)
    }

    #[inline]
    pub fn count_slots(&self) -> u32 {
        self.iterate_list().count() as u32 + self.get_words().iter().map(|word| word.count_ones()).sum::<u32>()
    }

    /// Reads only the set's own bytes, and not its bitmap.
    #[inline]
    pub fn is_bitmap(&self) -> bool {
        self.bitmap.is_some()
    }

    #[inline]
    pub fn contains(&self, slot: Slot) -> bool {
        match &self.bitmap {
            // Without an early exit, this compiles to one vector comparison.
            None => self.list.iter().fold(false, |is_found, &each| is_found | (each == slot)) && slot != UNUSED_SLOT,
            Some(words) => words.get(usize::from(slot / 64)).is_some_and(|word| word >> (slot % 64) & 1 != 0),
        }
    }

    #[inline]
    pub fn intersects(&self, other: &DaemonSet) -> bool {
        match (&self.bitmap, &other.bitmap) {
            // The loop over `other` is predictable if the same set is compared with many.
            (_, None) => other.iterate_list().fold(false, |is_found, slot| is_found | self.contains(slot)),
            (None, _) => self.iterate_list().any(|slot| other.contains(slot)),
            (Some(words), Some(masks)) => words.iter().zip(&**masks).any(|(word, mask)| word & mask != 0),
        }
    }

    #[inline]
    pub fn insert(&mut self, slot: Slot) {
        if !self.contains(slot) {
            self.insert_new_slot(slot);
        }
    }

    fn insert_new_slot(&mut self, slot: Slot) {
        match self {
            Self { list: list @ [.., UNUSED_SLOT], bitmap: None } => {
                let mut carried_slot = slot;
                for each in list {
                    (*each, carried_slot) = (carried_slot.min(*each), carried_slot.max(*each));
                }
            }
            Self { bitmap: Some(words), .. } if usize::from(slot / 64) < words.len() => {
                Arc::make_mut(words)[usize::from(slot / 64)] |= 1 << (slot % 64)
            }
            _ => *self = Self::from_union([Cow::Borrowed(&*self), Cow::Owned(Self::from_slot(slot))].into_iter()),
        }
    }

    /// A set that has shrunk to half of a list becomes one again.
    pub fn remove(&mut self, slot: Slot) {
        if !self.contains(slot) {
            return;
        }
        let is_small = self.count_slots() as usize <= MAX_LISTED_SLOT_COUNT / 2 + 1;
        match &mut self.bitmap {
            Some(words) if !is_small => Arc::make_mut(words)[usize::from(slot / 64)] &= !(1 << (slot % 64)),
            _ => *self = self.iterate_slots().filter(|&each| each != slot).collect(),
        }
    }

    #[inline]
    pub fn from_union<'a>(mut sets: impl Iterator<Item = Cow<'a, Self>>) -> Self {
        let Some(first) = sets.next() else { return Self::default() };
        let Some(second) = sets.next() else { return first.into_owned() };
        let mut words = Words::new();
        for set in [first, second].into_iter().chain(sets) {
            words.resize(words.len().max(set.get_words().len()), 0);
            words.iter_mut().zip(set.get_words()).for_each(|(word, set_word)| *word |= set_word);
            set.iterate_list().for_each(|slot| set_bit(&mut words, slot));
        }
        Self { bitmap: Some(words[..].into()), ..Self::default() }
    }

    /// Removes the slots that `other` lacks.
    pub fn retain_all(&mut self, other: &DaemonSet) {
        if let (Some(words), Some(masks)) = (&self.bitmap, &other.bitmap)
            && words.len() <= masks.len()
            && words.iter().zip(&**masks).all(|(word, mask)| word & !mask == 0)
        {
            return;
        }
        *self = self.iterate_intersection(other).collect();
    }

    /// Iterates in ascending order.
    #[inline]
    pub fn iterate_intersection<'a>(&'a self, other: &'a DaemonSet) -> impl Iterator<Item = Slot> + 'a {
        let (listed, filter) = if self.is_bitmap() { (other, self) } else { (self, other) };
        let listed_slots = listed.iterate_list().filter(|&slot| filter.contains(slot));
        let words = self.get_words().iter().zip(other.get_words()).map(|(word, mask)| word & mask);
        listed_slots.chain(iterate_bits(words))
    }

    #[inline]
    pub fn iterate_slots(&self) -> impl Iterator<Item = Slot> + '_ {
        self.iterate_list().chain(iterate_bits(self.get_words().iter().copied()))
    }

    /// Adds `term` to the element of `sums` at each slot.
    #[inline]
    pub fn add_to_sums(&self, sums: &mut [u64], term: u64) {
        let add_term = |sum: &mut u64| *sum = sum.wrapping_add(term);
        self.iterate_list().for_each(|slot| add_term(&mut sums[usize::from(slot)]));
        for (&(mut bits), sums) in self.get_words().iter().zip(sums.chunks_mut(64)) {
            // Many items are for every daemon.
            if bits == u64::MAX {
                sums.iter_mut().for_each(add_term);
                continue;
            }
            while bits != 0 {
                add_term(&mut sums[bits.trailing_zeros() as usize]);
                bits &= bits - 1;
            }
        }
    }

    /// Adds the representation, which is equal for sets that have had the same changes.
    #[inline]
    pub fn add_to_digest(&self, digest: &mut Digest) {
        let list_words: [u64; 2] = zerocopy::transmute!(self.list.map(Slot::to_le_bytes));
        digest.add_words(list_words.map(u64::from_le));
        digest.add_words(self.get_words().iter().copied());
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn sums_of_a_nearly_full_bitmap_are_exact() {
        let (set, mut sums) = (DaemonSet::from_iter((0..150).filter(|&slot| slot != 70)), vec![1; 150]);
        set.add_to_sums(&mut sums, 2);
        assert!((0..150).map(|slot| if slot == 70 { 1 } else { 3 }).eq(sums));
    }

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
            let mut sums = vec![0; end_slot.into()];
            set.add_to_sums(&mut sums, 1);
            assert!((0..end_slot).map(|slot| u64::from(expected.contains(&slot))).eq(sums));
            let decoded: DaemonSet = postcard::from_bytes(&postcard::to_stdvec(&set).unwrap()).unwrap();
            assert_eq!((decoded.list, &decoded.bitmap), (set.list, &set.bitmap));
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
