//! The items that every active daemon has acknowledged, but a suspended one has not.

use std::collections::VecDeque;

use super::archive_usage::{Usage, get_archived_bytes};
use crate::base::daemon_set::Slot;
use crate::format::descriptor::{PayloadId, PayloadRef};
use crate::format::item::Item;
use crate::sequencer::Sequencer;

/// Items that one poll examines. A whole archive would hold up the token for tens of milliseconds.
const STEP_ITEM_COUNT: usize = 512;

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
    usage: Usage,
    /// That of `kept_items`, during a compaction.
    kept_usage: Option<Usage>,
    /// The size of `usage` at the end of the last compaction.
    compacted_bytes: usize,
    /// The payloads that have arrived late since that began. Some may belong to archived items.
    fetched_bytes: usize,
    /// The acknowledged positions that the last compaction began with, of the daemons that could need an item.
    compacted_positions: Vec<(Slot, u64)>,
    /// The payloads of the items that were freed, here or before archiving. The caller takes them after each poll.
    pub freed_payloads: Vec<PayloadId>,
}

impl Archive {
    /// `has_payload` is whether this replica stores a payload of `item` outside the log.
    pub fn push_item(&mut self, item: Item, has_payload: bool) {
        self.usage.add_item(get_archived_bytes(&item, has_payload), item.destinations.iterate_slots());
        self.items.push_item(item);
    }

    /// An upper bound of what this replica stores for the items.
    pub fn get_byte_count(&self) -> usize {
        self.usage.byte_count + self.fetched_bytes
    }

    /// What the last compaction has kept. That excludes later copies, which the next one may discard.
    pub fn get_compacted_bytes(&self) -> usize {
        self.compacted_bytes
    }

    pub fn add_fetched_bytes(&mut self, byte_count: usize) {
        self.fetched_bytes = if self.usage.byte_count > 0 { self.fetched_bytes + byte_count } else { 0 };
    }

    #[inline]
    pub(super) fn record_freed_item(&mut self, item: &Item) {
        self.freed_payloads.extend(item.get_payload_ref().map(|payload| payload.id));
    }

    /// Takes the items of `older`, which precede those of this archive. Neither has been compacted yet.
    pub fn prepend_archive(&mut self, mut older: Archive) {
        older.items.chunks.append(&mut self.items.chunks);
        older.usage.byte_count += self.usage.byte_count;
        self.items = older.items;
        self.usage = older.usage;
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
        self.kept_usage.is_some()
    }

    /// Starts to free the items that have since been acknowledged, or whose daemons were removed. Unless `is_forced`,
    /// this does nothing while the same daemons remain at the same positions.
    pub fn begin_compaction(&mut self, sequencer: &Sequencer, is_forced: bool) {
        let last_position = self.items.get_last_position().unwrap_or(0);
        let positions: Vec<_> = ((0..).zip(sequencer.acked_positions.iter().copied()))
            .filter(|&(slot, position)| position < last_position || sequencer.suspended_daemons.contains(slot))
            .collect();
        if is_forced || positions.is_empty() || positions != self.compacted_positions {
            self.usage.byte_count += std::mem::take(&mut self.fetched_bytes);
            self.kept_usage = Some(self.usage.begin_recount());
        }
        self.compacted_positions = positions;
    }

    /// Lists the suspended daemons whose removal frees `excess_bytes`. It requires a compaction to have just ended.
    pub fn list_removal_candidates(&self, sequencer: &Sequencer, excess_bytes: usize) -> Vec<Slot> {
        let mut slots = self.usage.list_largest_consumers(excess_bytes);
        slots.retain(|&slot| sequencer.suspended_daemons.contains(slot));
        slots
    }

    /// `keeps_payload` returns whether this replica goes on storing the payload of a needed item.
    pub fn continue_compaction(&mut self, sequencer: &Sequencer, mut keeps_payload: impl FnMut(&PayloadRef) -> bool) {
        let Some(mut kept_usage) = self.kept_usage.take() else { return };
        for _ in 0..STEP_ITEM_COUNT {
            let Some(item) = self.items.pop_item() else { break };
            if item.is_needed(sequencer) {
                let byte_count = get_archived_bytes(&item, item.get_payload_ref().is_some_and(&mut keeps_payload));
                kept_usage.add_item(byte_count, item.iterate_needing_daemons(sequencer));
                self.kept_items.push_item(item);
            } else {
                self.record_freed_item(&item);
            }
        }
        if !self.items.chunks.is_empty() {
            self.kept_usage = Some(kept_usage);
            return;
        }
        self.items = std::mem::take(&mut self.kept_items);
        self.compacted_bytes = kept_usage.byte_count;
        self.usage = kept_usage;
    }
}

impl Item {
    /// Iterates over the destinations that have not acknowledged it.
    pub fn iterate_needing_daemons<'a>(&'a self, sequencer: &'a Sequencer) -> impl Iterator<Item = Slot> + 'a {
        let get_acked_position = |slot: &Slot| sequencer.acked_positions.get(usize::from(*slot));
        self.destinations
            .iterate_slots()
            .filter(move |slot| get_acked_position(slot).is_some_and(|&acked| acked < self.position))
    }

    #[inline]
    pub fn is_needed(&self, sequencer: &Sequencer) -> bool {
        self.iterate_needing_daemons(sequencer).next().is_some()
    }
}
