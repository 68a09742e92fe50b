//! A hash table of groups in which no operation takes time in proportion to the number of groups.
//!
//! Rehashing a million groups at once would take longer than `suspicion_timeout`, so a large table has many shards.

use std::hash::BuildHasher;
use std::hint::black_box;
use std::ops::Range;

use foldhash::SharedSeed;
use foldhash::fast::SeedableRandomState;
use hashbrown::HashTable;
use smallvec::{SmallVec, smallvec};

use crate::format::routing::GroupName;

/// A table has one shard up to this size, which saves a cache miss in each lookup.
const MAX_UNSHARDED_GROUP_COUNT: usize = 28 << 10;
const SHARD_COUNT: usize = 256;
/// A shard keeps this capacity after its groups have been removed.
const RETAINED_GROUP_COUNT: usize = 256;
const PREFETCH_STEP_COUNT: usize = 128;

pub(crate) struct GroupTable<G> {
    shards: SmallVec<[HashTable<(GroupName, G)>; 1]>,
    hasher: SeedableRandomState,
    group_count: usize,
}

/// The state of a traversal. The table can change between its steps.
#[derive(Debug, Default)]
pub struct GroupCursor {
    names: Vec<GroupName>,
    remaining_shards: Range<usize>,
}

impl<G> Default for GroupTable<G> {
    fn default() -> Self {
        Self::new(None)
    }
}

impl<G> GroupTable<G> {
    /// Without a `hash_seed`, the order of a traversal is random.
    pub fn new(hash_seed: Option<u64>) -> Self {
        let create_hasher = |seed| SeedableRandomState::with_seed(seed, SharedSeed::global_fixed());
        let hasher = hash_seed.map_or_else(SeedableRandomState::random, create_hasher);
        Self { shards: smallvec![HashTable::new()], hasher, group_count: 0 }
    }

    pub fn count_groups(&self) -> usize {
        self.group_count
    }

    #[inline]
    pub fn hash_name(&self, name: &[u8]) -> u64 {
        self.hasher.hash_one(name)
    }

    /// A shard uses only the lowest and the highest bits of the hash.
    #[inline]
    fn get_shard_index(&self, hash: u64) -> usize {
        // The shards' sizes span a factor of 3. With equal sizes, all of them would grow or shrink at the same time.
        let fraction = usize::from((hash >> 32) as u16);
        ((fraction + ((fraction * fraction) >> 16)) * self.shards.len()) >> 17
    }

    /// Returns the hash and the shard index of `name`.
    #[inline]
    fn locate_name(&self, name: &[u8]) -> (u64, usize) {
        let hash = self.hash_name(name);
        (hash, self.get_shard_index(hash))
    }

    #[inline]
    pub fn find_group(&self, name: &[u8]) -> Option<&G> {
        self.find_hashed_group(self.hash_name(name), name)
    }

    /// `hash` is the [`Self::hash_name`] of `name`.
    #[inline]
    pub fn find_hashed_group(&self, hash: u64, name: &[u8]) -> Option<&G> {
        self.shards[self.get_shard_index(hash)].find(hash, |(key, _)| key.as_slice() == name).map(|(_, group)| group)
    }

    #[inline]
    pub fn find_group_mut(&mut self, name: &[u8]) -> Option<&mut G> {
        let (hash, shard_index) = self.locate_name(name);
        self.shards[shard_index].find_mut(hash, |(key, _)| key.as_slice() == name).map(|(_, group)| group)
    }

    /// Returns the group `name`, which `create_group` supplies if the table lacks it.
    pub fn find_or_insert_group(&mut self, name: &[u8], create_group: impl FnOnce() -> G) -> &mut G {
        if self.group_count >= MAX_UNSHARDED_GROUP_COUNT {
            self.create_shards();
        }
        let (hash, shard_index) = self.locate_name(name);
        let hash_entry = |(key, _): &(GroupName, G)| self.hasher.hash_one(key.as_slice());
        let entry = self.shards[shard_index].entry(hash, |(key, _)| key.as_slice() == name, hash_entry);
        let create_entry = || {
            self.group_count += 1;
            (name.into(), create_group())
        };
        &mut entry.or_insert_with(create_entry).into_mut().1
    }

    pub fn remove_group(&mut self, name: &[u8]) -> Option<G> {
        let (hash, shard_index) = self.locate_name(name);
        let shard = &mut self.shards[shard_index];
        let ((_, group), _) = shard.find_entry(hash, |(key, _)| key.as_slice() == name).ok()?.remove();
        self.group_count -= 1;
        if shard.capacity() > 8 * shard.len().max(RETAINED_GROUP_COUNT) {
            shard.shrink_to(2 * shard.len(), |(key, _)| self.hasher.hash_one(key.as_slice()));
        }
        Some(group)
    }

    fn create_shards(&mut self) {
        if self.shards.len() == 1 {
            let entries = std::mem::take(&mut self.shards[0]);
            // With this capacity, each name is hashed once.
            self.shards = (0..SHARD_COUNT).map(|_| HashTable::with_capacity(2 * entries.len() / SHARD_COUNT)).collect();
            for entry in entries {
                let (hash, shard_index) = self.locate_name(&entry.0);
                self.shards[shard_index].insert_unique(hash, entry, |(key, _)| self.hasher.hash_one(key.as_slice()));
            }
        }
    }

    /// Loads the buckets of the names with `hashes`, so that their cache misses overlap. `read_field` reads any inline
    /// field of a group. See `journal/cache-misses.md`.
    #[inline]
    pub fn prefetch_buckets(&self, hashes: &[u64], read_field: impl Fn(&G) -> usize) {
        for hashes in hashes.chunks(PREFETCH_STEP_COUNT) {
            // Without a comparison of the name, finding the bucket reads only the table's control bytes.
            let find_bucket = |&hash: &u64| self.shards[self.get_shard_index(hash)].find(hash, |_| true);
            let buckets: SmallVec<[_; PREFETCH_STEP_COUNT]> = hashes.iter().filter_map(find_bucket).collect();
            // `len` would branch on the loaded value.
            black_box(
                buckets.iter().fold(0, |sum, (name, group)| sum ^ usize::from(name.spilled()) ^ read_field(group)),
            );
        }
    }

    /// Starts a traversal that returns no name twice, and the name of every group that exists throughout.
    pub fn create_cursor(&self) -> GroupCursor {
        GroupCursor { names: self.list_names(0), remaining_shards: 1..self.shards.len() }
    }

    /// The group may have been removed since the traversal began.
    pub fn advance_cursor(&self, cursor: &mut GroupCursor) -> Option<GroupName> {
        while cursor.names.is_empty() {
            cursor.names = self.list_names(cursor.remaining_shards.next()?);
        }
        cursor.names.pop()
    }

    /// A cursor can outlive its table, and then be passed to one with fewer shards.
    fn list_names(&self, shard_index: usize) -> Vec<GroupName> {
        self.shards.get(shard_index).into_iter().flatten().map(|(name, _)| GroupName::from_slice(name)).collect()
    }

    /// Each element frees one group.
    pub fn into_garbage(self) -> impl Iterator<Item = ()> {
        self.shards.into_iter().flatten().map(drop)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn insert_groups(table: &mut GroupTable<u32>, numbers: Range<u32>) {
        numbers.for_each(|number| _ = table.find_or_insert_group(&number.to_be_bytes(), || number));
    }

    #[test]
    fn shards_stay_small_and_shrink_after_removals() {
        let mut table = GroupTable::default();
        insert_groups(&mut table, 0..1_000_000);
        assert_eq!(table.count_groups(), 1_000_000);
        assert!(table.shards.iter().all(|shard| shard.len() < MAX_UNSHARDED_GROUP_COUNT));
        (1..1_000_000u32).for_each(|number| assert_eq!(table.remove_group(&number.to_be_bytes()), Some(number)));
        assert_eq!((table.count_groups(), table.find_group(&[0; 4])), (1, Some(&0)));
        assert!(table.shards.iter().all(|shard| shard.capacity() <= 8 * RETAINED_GROUP_COUNT));
    }

    #[test]
    fn traversal_of_a_growing_table_returns_each_initial_name_once() {
        for initial_count in [100, 40_000] {
            let mut table = GroupTable::default();
            insert_groups(&mut table, 0..initial_count);
            let mut cursor = table.create_cursor();
            let first_name = table.advance_cursor(&mut cursor);
            insert_groups(&mut table, initial_count..100_000);
            let names = first_name.into_iter().chain(std::iter::from_fn(|| table.advance_cursor(&mut cursor)));
            let mut numbers = Vec::from_iter(names.map(|name| *table.find_group(&name).unwrap()));
            numbers.retain(|&number| number < initial_count);
            numbers.sort_unstable();
            assert_eq!(numbers, Vec::from_iter(0..initial_count));
        }
    }
}
