//! The memory that the archive's items take on this replica, and the daemons that it is taken for.

use std::cmp::Reverse;

use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::item_index::Item;

/// The allocator's header for an item's body, and its reference count.
pub(super) const BODY_OVERHEAD_BYTES: usize = 48;
/// A holder's entry for one payload, while its hash table doubles and the old table still exists.
pub(crate) const PAYLOAD_ENTRY_BYTES: usize = 256;
/// An origin's entry for one of its messages, in a queue that has just doubled.
const ORIGIN_ENTRY_BYTES: usize = 128;

/// What `item` with `destinations` counts against `retention_bytes`. A payload counts only if this replica `has_payload`.
/// A message of `own_incarnation` also has an entry among the origin's copies.
pub(super) fn get_archived_bytes(
    item: Item,
    destinations: &DaemonSet,
    has_payload: bool,
    own_incarnation: Option<u64>,
) -> usize {
    let word_count = if destinations.is_bitmap() { 4 + destinations.get_words().len() } else { 0 };
    let is_own = item.get_payload_id().is_some_and(|id| Some(id.incarnation) == own_incarnation);
    let origin_bytes = if is_own { ORIGIN_ENTRY_BYTES } else { 0 };
    let byte_count = item.get_memory_bytes() + BODY_OVERHEAD_BYTES + word_count * size_of::<u64>() + origin_bytes;
    match item.get_payload() {
        None => byte_count,
        Some(_) if has_payload => byte_count + PAYLOAD_ENTRY_BYTES,
        Some((_, payload_bytes)) => byte_count - payload_bytes as usize,
    }
}

#[derive(Clone, Default)]
struct BytesBySlot(Vec<usize>);

impl BytesBySlot {
    fn get_bytes(&self, slot: Slot) -> usize {
        self.0.get(usize::from(slot)).copied().unwrap_or(0)
    }

    fn add_bytes(&mut self, slot: Slot, byte_count: usize) {
        let index = usize::from(slot);
        self.0.resize(self.0.len().max(index + 1), 0);
        self.0[index] += byte_count;
    }
}

#[derive(Default)]
pub(super) struct Usage {
    pub byte_count: usize,
    /// An item counts for each daemon that needs it.
    needed_bytes: BytesBySlot,
    /// The `needed_bytes` of the previous count. Daemons are removed in its descending order.
    removal_order: BytesBySlot,
    /// An item counts for the last daemon in that order that needs it.
    freed_bytes: BytesBySlot,
}

impl Usage {
    /// Returns an empty usage, for a new count of the same items.
    pub fn begin_recount(&self) -> Self {
        Self { removal_order: self.needed_bytes.clone(), ..Self::default() }
    }

    fn get_removal_key(&self, slot: Slot) -> (Reverse<usize>, Slot) {
        (Reverse(self.removal_order.get_bytes(slot)), slot)
    }

    /// Adds an item of `byte_count` that the daemons in `slots` need.
    pub fn add_item(&mut self, byte_count: usize, slots: impl Iterator<Item = Slot>) {
        self.byte_count += byte_count;
        let mut last_key = None;
        for slot in slots {
            self.needed_bytes.add_bytes(slot, byte_count);
            last_key = last_key.max(Some(self.get_removal_key(slot)));
        }
        last_key.into_iter().for_each(|(_, slot)| self.freed_bytes.add_bytes(slot, byte_count));
    }

    /// Lists the daemons that need most, until their removal frees `excess_bytes`. Daemons that fail together can share
    /// all their items.
    pub fn list_largest_consumers(&self, excess_bytes: usize) -> Vec<Slot> {
        let all_slots = 0..self.needed_bytes.0.len() as Slot;
        let mut slots = Vec::from_iter(all_slots.filter(|&slot| self.needed_bytes.get_bytes(slot) > 0));
        slots.sort_unstable_by_key(|&slot| self.get_removal_key(slot));
        let mut freed_bytes = 0;
        slots.retain(|&slot| {
            let is_required = freed_bytes < excess_bytes;
            freed_bytes += self.freed_bytes.get_bytes(slot);
            is_required
        });
        slots
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn daemons_are_listed_by_their_own_need_until_their_items_cover_the_excess() {
        let add_items = |mut usage: Usage| {
            let items: [(usize, &[Slot]); 4] = [(1, &[0]), (300, &[2, 3]), (200, &[1]), (5, &[0, 1, 2, 3])];
            items.into_iter().for_each(|(byte_count, slots)| usage.add_item(byte_count, slots.iter().copied()));
            usage
        };
        let usage = add_items(add_items(Usage::default()).begin_recount());
        assert_eq!(usage.byte_count, 506);
        for (excess_bytes, expected) in
            [(0, &[][..]), (1, &[2, 3]), (300, &[2, 3]), (500, &[2, 3, 1]), (501, &[2, 3, 1, 0])]
        {
            assert_eq!(usage.list_largest_consumers(excess_bytes), expected, "excess_bytes = {excess_bytes}");
        }
    }
}
