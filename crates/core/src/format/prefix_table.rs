//! Prefix subscriptions, indexed for matching. See `journal/prefix-subscriptions.md`.

use hashbrown::HashMap;
use ordercast_wire::limits::{DAEMON_GROUP, DIRECT_ADDRESS_PREFIX};
use ordercast_wire::subscription::Prefix;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::format::routing::GroupName;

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

/// The shards of one text and one `shard_count`.
struct Sharding<T> {
    shard_count: u32,
    /// Ascending in the shard's index. A single value is inline, which saves a cache miss.
    values: SmallVec<[(u32, T); 1]>,
}

impl<T> Sharding<T> {
    /// Like a binary search, which is unnecessary if every shard has a value.
    #[inline]
    fn find_shard(&self, shard_index: u32) -> Result<usize, usize> {
        match self.values.get(shard_index as usize) {
            Some(&(index, _)) if index == shard_index => Ok(shard_index as usize),
            _ => self.values.binary_search_by_key(&shard_index, |&(index, _)| index),
        }
    }
}

/// Maps prefixes to values. A match takes one lookup for each distinct length, however many prefixes have that length.
pub(crate) struct PrefixTable<T> {
    shardings_by_text: HashMap<GroupName, SmallVec<[Sharding<T>; 1]>>,
    /// Each length of a text, ascending, with the number of texts that have it.
    text_counts: Vec<(usize, usize)>,
}

impl<T> Default for PrefixTable<T> {
    fn default() -> Self {
        Self { shardings_by_text: HashMap::new(), text_counts: Vec::new() }
    }
}

impl<T: Default> PrefixTable<T> {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.text_counts.is_empty()
    }

    /// Counts the values of `shard_count` that the table has for the text of `prefix`, except that of `prefix`.
    pub fn count_other_shardings(&self, prefix: &OwnedPrefix) -> usize {
        let shardings = self.shardings_by_text.get(prefix.prefix.as_bytes()).into_iter().flatten();
        shardings.filter(|sharding| sharding.shard_count != prefix.shard_count).count()
    }

    /// Calls `update` with the value of `prefix`, or else a default. The table keeps the value if that returns true.
    pub fn update_value(&mut self, prefix: &OwnedPrefix, update: impl FnOnce(&mut T) -> bool) {
        let (text, shard_count) = (prefix.prefix.as_bytes(), prefix.shard_count);
        let shardings = self.shardings_by_text.entry(text.into()).or_default();
        let had_text = !shardings.is_empty();
        let index = shardings.iter().position(|sharding| sharding.shard_count == shard_count).unwrap_or_else(|| {
            shardings.push(Sharding { shard_count, values: SmallVec::new() });
            shardings.len() - 1
        });
        let sharding = &mut shardings[index];
        let index = sharding.find_shard(prefix.shard_index).unwrap_or_else(|index| {
            sharding.values.insert(index, (prefix.shard_index, T::default()));
            index
        });
        if !update(&mut sharding.values[index].1) {
            sharding.values.remove(index);
        }
        shardings.retain(|sharding| !sharding.values.is_empty());
        let has_text = !shardings.is_empty();
        if !has_text {
            self.shardings_by_text.remove(text);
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
        if name.first() == Some(&(DIRECT_ADDRESS_PREFIX as u8)) || name == DAEMON_GROUP.as_bytes() {
            return;
        }
        let mut checksum = None;
        let texts = self.text_counts.iter().map_while(|&(length, _)| name.get(..length));
        for sharding in texts.filter_map(|text| self.shardings_by_text.get(text)).flatten() {
            let shard_index = match sharding.shard_count {
                0 | 1 => 0,
                shard_count => *checksum.get_or_insert_with(|| crc32fast::hash(name)) % shard_count,
            };
            sharding.find_shard(shard_index).into_iter().for_each(|index| visit(&sharding.values[index].1));
        }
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
            let expected = prefixes.iter().filter(|prefix| prefix.as_prefix().matches_group(&name));
            prop_assert_eq!(matches, Vec::from_iter(expected.cloned()));
            prefixes.iter().for_each(|prefix| table.update_value(prefix, |_| false));
            prop_assert!(table.is_empty() && table.shardings_by_text.is_empty());
        }
    }
}
