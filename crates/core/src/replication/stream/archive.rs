//! The items that every active daemon has acknowledged, but a suspended one has not.

use std::collections::{BTreeMap, VecDeque};

use crate::base::daemon_set::Slot;
use crate::format::descriptor::PayloadId;
use crate::format::item::Item;
use crate::sequencer::Sequencer;

/// Items that one poll examines. A whole archive would hold up the token for tens of milliseconds.
const STEP_ITEM_COUNT: usize = 512;

/// The allocator's header for an item's body, and its reference count.
pub(super) const BODY_OVERHEAD_BYTES: usize = 48;
/// A holder's entry for one payload, while its hash table doubles and the old table still exists.
const PAYLOAD_ENTRY_BYTES: usize = 256;

/// What `item` counts against `retention_bytes`.
fn get_archived_bytes(item: &Item) -> usize {
    let entry_bytes = if item.get_payload_ref().is_some() { PAYLOAD_ENTRY_BYTES } else { 0 };
    let word_count = if item.destinations.is_bitmap() { 4 + item.destinations.iterate_words().count() } else { 0 };
    item.get_memory_bytes() + BODY_OVERHEAD_BYTES + entry_bytes + word_count * size_of::<u64>()
}

/// The items in one allocation of an [`ItemQueue`].
const CHUNK_ITEM_COUNT: usize = 256;

/// A queue that grows without moving its items. Doubling one allocation for a whole archive would hold up the token too.
#[derive(Default)]
struct ItemQueue {
    /// None of them is empty.
    chunks: VecDeque<VecDeque<Item>>,
}

impl ItemQueue {
    fn push_item(&mut self, item: Item) {
        match self.chunks.back_mut() {
            Some(chunk) if chunk.len() < CHUNK_ITEM_COUNT => chunk.push_back(item),
            _ => {
                let mut chunk = VecDeque::with_capacity(CHUNK_ITEM_COUNT);
                chunk.push_back(item);
                self.chunks.push_back(chunk);
            }
        }
    }

    fn pop_item(&mut self) -> Option<Item> {
        let chunk = self.chunks.front_mut()?;
        let item = chunk.pop_front();
        if chunk.is_empty() {
            self.chunks.pop_front();
        }
        item
    }

    fn get_last_position(&self) -> Option<u64> {
        Some(self.chunks.back()?.back()?.position)
    }

    /// Starts with the first chunk that has an item after `position`.
    fn iterate_chunks(&self, position: u64) -> impl Iterator<Item = &VecDeque<Item>> {
        let is_earlier = |chunk: &VecDeque<Item>| chunk.back().is_some_and(|item| item.position <= position);
        self.chunks.range(self.chunks.partition_point(is_earlier)..)
    }
}

#[derive(Default)]
pub(crate) struct Archive {
    /// The items that the compaction in progress has kept. They precede `items`.
    kept_items: ItemQueue,
    items: ItemQueue,
    is_compacting: bool,
    /// The acknowledged positions that the last compaction began with, of the daemons that could need an item.
    compacted_positions: Vec<(Slot, u64)>,
    /// Present if the last compaction was forced. For each daemon that needs a kept item, by its acknowledged position:
    /// the size of the items that no later daemon needs.
    needed_bytes: Option<BTreeMap<(u64, Slot), usize>>,
    pub byte_count: usize,
    /// The payloads of the items that were freed, here or before archiving. The caller takes them after each poll.
    pub freed_payloads: Vec<PayloadId>,
}

impl Archive {
    pub fn push_item(&mut self, item: Item) {
        self.byte_count += get_archived_bytes(&item);
        self.items.push_item(item);
    }

    #[inline]
    pub(super) fn record_freed_item(&mut self, item: &Item) {
        self.freed_payloads.extend(item.get_payload_ref().map(|payload| payload.id));
    }

    /// Takes the items of `older`, which precede those of this archive. Neither has been compacted yet.
    pub fn prepend_archive(&mut self, mut older: Archive) {
        older.items.chunks.append(&mut self.items.chunks);
        (self.items, self.byte_count) = (older.items, self.byte_count + older.byte_count);
    }

    /// Iterates over the chunks that have an item after `position`, in order.
    pub(super) fn iterate_chunks(&self, position: u64) -> impl Iterator<Item = &VecDeque<Item>> {
        self.kept_items.iterate_chunks(position).chain(self.items.iterate_chunks(position))
    }

    pub(super) fn into_items(self) -> impl Iterator<Item = Item> {
        self.kept_items.chunks.into_iter().chain(self.items.chunks).flatten()
    }

    /// For tests.
    pub fn corrupt_messages(&mut self) {
        self.kept_items.chunks.iter_mut().chain(&mut self.items.chunks).flatten().for_each(Item::corrupt_message);
    }

    /// For tests.
    pub fn corrupt_destinations(&mut self) {
        let mut items = self.kept_items.chunks.iter_mut().chain(&mut self.items.chunks).flatten();
        items.rfind(|item| item.is_message()).into_iter().for_each(|item| item.destinations = Default::default());
    }

    pub fn is_compacting(&self) -> bool {
        self.is_compacting
    }

    /// Starts to free the items that have since been acknowledged, or whose daemons were removed. Unless `is_forced`,
    /// this does nothing while the same daemons remain at the same positions.
    pub fn begin_compaction(&mut self, sequencer: &Sequencer, is_forced: bool) {
        let last_position = self.items.get_last_position().unwrap_or(0);
        let positions: Vec<_> = ((0..).zip(sequencer.acked_positions.iter().copied()))
            .filter(|&(slot, position)| position < last_position || sequencer.suspended_daemons.contains(slot))
            .collect();
        self.is_compacting |= is_forced || positions.is_empty() || positions != self.compacted_positions;
        self.compacted_positions = positions;
        self.needed_bytes = is_forced.then(BTreeMap::new);
    }

    /// Lists the suspended daemons that lag most, until their removal frees `excess_bytes`. Daemons that fail together
    /// can share all their items. It requires a forced compaction to have ended.
    pub fn list_removal_candidates(&self, sequencer: &Sequencer, excess_bytes: usize) -> Vec<Slot> {
        let (mut slots, mut freed_bytes) = (Vec::new(), 0);
        for (&(_, slot), byte_count) in self.needed_bytes.iter().flatten() {
            if freed_bytes >= excess_bytes {
                break;
            }
            freed_bytes += byte_count;
            if sequencer.suspended_daemons.contains(slot) && !slots.contains(&slot) {
                slots.push(slot);
            }
        }
        slots
    }

    pub fn continue_compaction(&mut self, sequencer: &Sequencer) {
        for _ in 0..STEP_ITEM_COUNT {
            let Some(item) = self.items.pop_item() else { break };
            if item.is_needed(sequencer) {
                if let Some(needed_bytes) = &mut self.needed_bytes {
                    let keys = item.iterate_needing_daemons(sequencer);
                    let last_key = keys.inspect(|&key| _ = needed_bytes.entry(key).or_default()).max();
                    last_key
                        .into_iter()
                        .for_each(|key| *needed_bytes.entry(key).or_default() += get_archived_bytes(&item));
                }
                self.kept_items.push_item(item);
            } else {
                self.byte_count -= get_archived_bytes(&item);
                self.record_freed_item(&item);
            }
        }
        if self.items.chunks.is_empty() {
            (self.items, self.is_compacting) = (std::mem::take(&mut self.kept_items), false);
        }
    }
}

impl Item {
    /// Iterates over the destinations that have not acknowledged it, each after its acknowledged position.
    fn iterate_needing_daemons<'a>(&'a self, sequencer: &'a Sequencer) -> impl Iterator<Item = (u64, Slot)> + 'a {
        let add_position = |slot| Some((*sequencer.acked_positions.get(usize::from(slot))?, slot));
        self.destinations.iterate_slots().filter_map(add_position).filter(|&(position, _)| position < self.position)
    }

    #[inline]
    pub fn is_needed(&self, sequencer: &Sequencer) -> bool {
        self.iterate_needing_daemons(sequencer).next().is_some()
    }
}
