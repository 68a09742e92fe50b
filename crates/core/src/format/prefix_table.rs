//! Prefix subscriptions, indexed for matching. See `journal/prefix-subscriptions.md`.

use std::ops::ControlFlow;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use hashbrown::HashMap;
use ordercast_wire::limits::{DAEMON_GROUP, DIRECT_ADDRESS_PREFIX};
use ordercast_wire::subscription::Prefix;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::format::group_table::GroupTable;

/// This many lookups take as long as one delivery to a client.
pub(crate) const LOOKUPS_PER_DELIVERY: usize = 16;
/// What [`PrefixTable::update_value`] counts.
const UPDATE_LOOKUP_COUNT: usize = 32;

/// A [`Prefix`] that owns its text.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct OwnedPrefix {
    pub prefix: String,
    pub shard_index: u32,
    pub shard_count: u32,
}

impl From<Prefix<'_>> for OwnedPrefix {
    fn from(Prefix { prefix, shard_index, shard_count }: Prefix) -> Self {
        Self { prefix: prefix.to_owned(), shard_index, shard_count }
    }
}

impl OwnedPrefix {
    pub fn as_prefix(&self) -> Prefix<'_> {
        Prefix { prefix: &self.prefix, shard_index: self.shard_index, shard_count: self.shard_count }
    }
}

/// A [`Shards::List`] has at most this many values.
const MAX_LIST_LENGTH: usize = 8;

/// Values by their shard's index.
enum Shards<T> {
    /// A single value is inline, which saves a cache miss.
    List(SmallVec<[(u32, T); 1]>),
    Map(HashMap<u32, T>),
}

impl<T: Default> Shards<T> {
    fn is_empty(&self) -> bool {
        match self {
            Self::List(values) => values.is_empty(),
            Self::Map(values) => values.is_empty(),
        }
    }

    #[inline]
    fn get_value(&self, shard_index: u32) -> Option<&T> {
        match self {
            Self::List(values) => values.iter().find(|(index, _)| *index == shard_index).map(|(_, value)| value),
            Self::Map(values) => values.get(&shard_index),
        }
    }

    fn remove_value(&mut self, shard_index: u32) -> Option<T> {
        match self {
            Self::List(values) => {
                let list_index = values.iter().position(|(index, _)| *index == shard_index)?;
                Some(values.swap_remove(list_index).1)
            }
            Self::Map(values) => {
                // Otherwise each of many shardings could keep the capacity for all subscriptions.
                if values.capacity() > 8 * values.len() {
                    values.shrink_to_fit();
                }
                values.remove(&shard_index)
            }
        }
    }

    /// `shard_index` has no value yet.
    fn insert_value(&mut self, shard_index: u32, value: T) {
        match self {
            Self::List(values) if values.len() < MAX_LIST_LENGTH => values.push((shard_index, value)),
            Self::List(values) => *self = Self::Map(values.drain(..).chain([(shard_index, value)]).collect()),
            Self::Map(values) => _ = values.insert(shard_index, value),
        }
    }
}

/// The shards of one text and one `shard_count`.
struct Sharding<T> {
    shard_count: u32,
    values: Shards<T>,
}

/// Maps prefixes to values. A match takes one lookup for each distinct length, however many prefixes have that length.
pub(crate) struct PrefixTable<T> {
    /// Each list is ascending in `shard_count`.
    shardings_by_text: GroupTable<SmallVec<[Sharding<T>; 1]>>,
    /// Each length of a text, ascending, with the number of texts that have it.
    text_counts: Vec<(usize, usize)>,
    /// See [`Self::take_lookup_count`]. One thread uses a table, and the type only keeps it `Sync`.
    lookup_count: AtomicUsize,
}

impl<T> Default for PrefixTable<T> {
    fn default() -> Self {
        Self { shardings_by_text: GroupTable::default(), text_counts: Vec::new(), lookup_count: AtomicUsize::new(0) }
    }
}

impl<T: Default> PrefixTable<T> {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.text_counts.is_empty()
    }

    /// Each element frees the values of one text.
    pub fn into_garbage(self) -> impl Iterator<Item = ()> {
        self.shardings_by_text.into_garbage()
    }

    /// Returns the work of [`Self::for_each_match`] and [`Self::update_value`] since the last call.
    #[inline]
    pub fn take_lookup_count(&self) -> usize {
        let lookup_count = self.lookup_count.load(Relaxed);
        self.lookup_count.store(0, Relaxed);
        lookup_count
    }

    #[inline]
    pub fn count_lengths(&self) -> usize {
        self.text_counts.len()
    }

    /// Returns an upper bound of the lookups that a match of `name` takes, and itself takes one for each length.
    pub fn estimate_lookup_count(&self, name: &[u8]) -> usize {
        self.iterate_texts(name).map(|text| self.shardings_by_text.find_group(text).map_or(1, SmallVec::len)).sum()
    }

    /// Iterates over the starts of `name` that have the length of a text.
    #[inline]
    fn iterate_texts<'a>(&self, name: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        self.text_counts.iter().map_while(|&(length, _)| name.get(..length))
    }

    /// Counts the values of `shard_count` that the table has for the text of `prefix`, except that of `prefix`.
    pub fn count_other_shardings(&self, prefix: &OwnedPrefix) -> usize {
        let shardings = self.shardings_by_text.find_group(prefix.prefix.as_bytes()).into_iter().flatten();
        shardings.filter(|sharding| sharding.shard_count != prefix.shard_count).count()
    }

    /// Calls `update` with the value of `prefix`, or else a default. The table keeps the value if that returns true.
    pub fn update_value(&mut self, prefix: &OwnedPrefix, update: impl FnOnce(&mut T) -> bool) {
        let (text, shard_count) = (prefix.prefix.as_bytes(), prefix.shard_count);
        self.lookup_count.fetch_add(UPDATE_LOOKUP_COUNT, Relaxed);
        let shardings = self.shardings_by_text.find_or_insert_group(text, SmallVec::new);
        let had_text = !shardings.is_empty();
        let index = shardings.binary_search_by_key(&shard_count, |each| each.shard_count).unwrap_or_else(|index| {
            shardings.insert(index, Sharding { shard_count, values: Shards::List(SmallVec::new()) });
            index
        });
        let values = &mut shardings[index].values;
        let mut value = values.remove_value(prefix.shard_index).unwrap_or_default();
        if update(&mut value) {
            values.insert_value(prefix.shard_index, value);
        } else if values.is_empty() {
            shardings.remove(index);
        }
        let has_text = !shardings.is_empty();
        if !has_text {
            self.shardings_by_text.remove_group(text);
        }
        match self.text_counts.binary_search_by_key(&text.len(), |&(length, _)| length) {
            _ if had_text == has_text => {}
            Err(index) => self.text_counts.insert(index, (text.len(), 1)),
            Ok(index) if has_text => self.text_counts[index].1 += 1,
            Ok(index) if self.text_counts[index].1 > 1 => self.text_counts[index].1 -= 1,
            Ok(index) => _ = self.text_counts.remove(index),
        }
    }

    /// Calls `visit` with the value of each prefix that [matches](Prefix::matches_group) the group `name`.
    #[inline]
    pub fn for_each_match(&self, name: &[u8], mut visit: impl FnMut(&T)) {
        let mut lookup_count = self.lookup_count.load(Relaxed);
        _ = self.try_for_each_lookup(name, |value| {
            lookup_count = lookup_count.wrapping_add(1);
            value.into_iter().for_each(&mut visit);
            ControlFlow::<()>::Continue(())
        });
        self.lookup_count.store(lookup_count, Relaxed);
    }

    /// Like [`Self::for_each_match`], but also calls `visit` for each lookup without a match, so that it can count the work.
    #[inline]
    pub fn try_for_each_lookup<B>(
        &self,
        name: &[u8],
        mut visit: impl FnMut(Option<&T>) -> ControlFlow<B>,
    ) -> ControlFlow<B> {
        if name.first() == Some(&(DIRECT_ADDRESS_PREFIX as u8)) || name == DAEMON_GROUP.as_bytes() {
            return ControlFlow::Continue(());
        }
        let mut checksum = None;
        for text in self.iterate_texts(name) {
            let Some(shardings) = self.shardings_by_text.find_group(text) else {
                visit(None)?;
                continue;
            };
            for sharding in shardings {
                let shard_index = match sharding.shard_count {
                    0 | 1 => 0,
                    shard_count => *checksum.get_or_insert_with(|| crc32fast::hash(name)) % shard_count,
                };
                visit(sharding.values.get_value(shard_index))?;
            }
        }
        ControlFlow::Continue(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn generate_prefix() -> impl Strategy<Value = OwnedPrefix> {
        ("[ab@]{0,2}", 0..3u32, 1..4u32).prop_map(|(prefix, index, shard_count)| OwnedPrefix {
            prefix,
            shard_index: index % shard_count,
            shard_count,
        })
    }

    /// Bugs 3000 and 3011. An insertion into a vector, or a removal from it, moves other values.
    #[test]
    fn update_of_one_shard_moves_no_other_value() {
        let shard_count = 1000;
        let build_prefix = |shard_index| OwnedPrefix { prefix: "a".into(), shard_index, shard_count };
        let (mut table, name) = (PrefixTable::<u64>::default(), b"a1");
        let list_addresses = |table: &PrefixTable<u64>| {
            let mut addresses = Vec::new();
            table.for_each_match(name, |value| addresses.push(std::ptr::from_ref(value)));
            addresses
        };
        (0..shard_count).for_each(|index| table.update_value(&build_prefix(index), |_| true));
        let (addresses, matching_index) = (list_addresses(&table), crc32fast::hash(name) % shard_count);
        assert!(addresses.len() == 1 && matching_index > 0);
        table.update_value(&build_prefix(0), |_| false);
        assert_eq!(list_addresses(&table), addresses);
        for index in 1..shard_count {
            table.update_value(&build_prefix(index), |_| false);
            assert_eq!(list_addresses(&table).len(), usize::from(index < matching_index));
        }
        assert!(table.is_empty());
    }

    proptest! {
        #[test]
        fn matches_agree_with_a_scan(
            changes in prop::collection::vec((generate_prefix(), any::<bool>()), 0..40),
            name in "[ab@]{1,3}|\\$daemons",
        ) {
            let (mut table, mut prefixes) = (PrefixTable::default(), BTreeSet::new());
            for (prefix, is_kept) in changes {
                table.update_value(&prefix, |value| {
                    *value = Some(prefix.clone());
                    is_kept
                });
                if is_kept { prefixes.insert(prefix) } else { prefixes.remove(&prefix) };
            }
            let mut matches = Vec::new();
            table.for_each_match(name.as_bytes(), |value| matches.extend(value.clone()));
            matches.sort();
            table.take_lookup_count();
            table.for_each_match(name.as_bytes(), |_| {});
            prop_assert!((matches.len()..=table.estimate_lookup_count(name.as_bytes())).contains(&table.take_lookup_count()));
            let expected = prefixes.iter().filter(|prefix| prefix.as_prefix().matches_group(&name));
            prop_assert_eq!(matches, Vec::from_iter(expected.cloned()));
            prefixes.iter().for_each(|prefix| table.update_value(prefix, |_| false));
            prop_assert!(table.is_empty() && table.shardings_by_text.count_groups() == 0);
        }
    }
}
