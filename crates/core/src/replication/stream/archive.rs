//! The items that every active daemon has acknowledged, but a suspended one has not.

use std::collections::VecDeque;

use bytes::Bytes;

use super::archive_usage::{Usage, get_archived_bytes};
use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::descriptor::{PayloadId, PayloadRef};
use crate::format::item_index::{Item, ItemIndex};
use crate::sequencer::Sequencer;

/// Items that one poll examines. A whole archive would hold up the token for tens of milliseconds.
const STEP_ITEM_COUNT: usize = 512;
/// That number above the retention limit. The archive keeps growing until the compaction has selected a daemon to remove.
const URGENT_STEP_ITEM_COUNT: usize = 4096;

/// The items in one index of an [`ItemQueue`].
const INDEX_ITEM_COUNT: usize = 256;

/// A queue that grows without moving its items. Doubling one allocation for a whole archive would hold up the token too.
#[derive(Default)]
struct ItemQueue {
    /// None of them is empty.
    indexes: VecDeque<ItemIndex>,
}

impl ItemQueue {
    fn push_item(&mut self, item: Item, destinations: DaemonSet, copy_body: impl Fn(&Bytes) -> Bytes) {
        if self.indexes.back().is_none_or(|items| items.count_items() == INDEX_ITEM_COUNT) {
            self.indexes.back_mut().into_iter().for_each(ItemIndex::shrink_to_fit);
            self.indexes.push_back(ItemIndex::with_capacity(INDEX_ITEM_COUNT));
        }
        self.indexes.back_mut().expect("the queue has an index").copy_item(item, destinations, copy_body);
    }
}

/// Iterates over the items after `position` in `indexes`, which ascend and are not empty.
pub(super) fn iterate_indexes_after(indexes: &VecDeque<ItemIndex>, position: u64) -> impl Iterator<Item = Item<'_>> {
    let start = indexes.partition_point(|items| items.get_last_position() <= position);
    indexes.range(start..).flat_map(move |items| items.iterate_after(position))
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
    /// That of this daemon, once it is a replica.
    pub own_incarnation: Option<u64>,
}

impl Archive {
    /// `destinations` are the suspended ones of `item`. `has_payload` is whether this replica stores its payload.
    pub(super) fn push_item(
        &mut self,
        item: Item,
        destinations: DaemonSet,
        copy_body: impl Fn(&Bytes) -> Bytes,
        has_payload: bool,
    ) {
        let byte_count = get_archived_bytes(item, &destinations, has_payload, self.own_incarnation);
        self.usage.add_item(byte_count, destinations.iterate_slots());
        self.items.push_item(item, destinations, copy_body);
    }

    /// Appends the items of a snapshot, without their payloads.
    pub fn import_items(&mut self, items: &ItemIndex) {
        items.iterate_items(0).for_each(|item| self.push_item(item, item.destinations.clone(), Bytes::clone, false));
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
    pub(super) fn record_freed_item(&mut self, item: Item) {
        self.freed_payloads.extend(item.get_payload_id());
    }

    /// Takes the items of `older`, which precede those of this archive. Neither has been compacted yet.
    pub fn prepend_archive(&mut self, mut older: Archive) {
        older.items.indexes.append(&mut self.items.indexes);
        older.usage.byte_count += self.usage.byte_count;
        self.items = older.items;
        self.usage = older.usage;
    }

    pub(super) fn iterate_after(&self, position: u64) -> impl Iterator<Item = Item<'_>> {
        let kept_items = iterate_indexes_after(&self.kept_items.indexes, position);
        kept_items.chain(iterate_indexes_after(&self.items.indexes, position))
    }

    pub(super) fn into_indexes(self) -> impl Iterator<Item = ItemIndex> {
        self.kept_items.indexes.into_iter().chain(self.items.indexes)
    }

    /// For tests.
    pub fn corrupt_messages(&mut self) {
        self.kept_items.indexes.iter_mut().chain(&mut self.items.indexes).for_each(ItemIndex::corrupt_messages);
    }

    /// For tests.
    pub fn corrupt_destinations(&mut self) {
        self.kept_items.indexes.iter_mut().chain(&mut self.items.indexes).rev().any(ItemIndex::corrupt_destinations);
    }

    pub fn is_compacting(&self) -> bool {
        self.kept_usage.is_some()
    }

    /// Starts to free the items that have since been acknowledged, or whose daemons were removed. Unless `is_forced`,
    /// this does nothing while the same daemons remain at the same positions.
    pub fn begin_compaction(&mut self, sequencer: &Sequencer, is_forced: bool) {
        let last_position = self.items.indexes.back().map_or(0, ItemIndex::get_last_position);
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
    pub fn continue_compaction(
        &mut self,
        sequencer: &Sequencer,
        is_urgent: bool,
        mut keeps_payload: impl FnMut(&PayloadRef) -> bool,
    ) {
        let Some(mut kept_usage) = self.kept_usage.take() else { return };
        let item_count = if is_urgent { URGENT_STEP_ITEM_COUNT } else { STEP_ITEM_COUNT };
        for _ in 0..item_count / INDEX_ITEM_COUNT {
            let Some(items) = self.items.indexes.pop_front() else { break };
            for item in items.iterate_items(0) {
                if item.is_needed(sequencer) {
                    let has_payload = item.get_payload_ref().is_some_and(|payload| keeps_payload(&payload));
                    let byte_count = get_archived_bytes(item, item.destinations, has_payload, self.own_incarnation);
                    kept_usage.add_item(byte_count, item.iterate_needing_daemons(sequencer));
                    self.kept_items.push_item(item, item.destinations.clone(), Bytes::clone);
                } else {
                    self.record_freed_item(item);
                }
            }
        }
        if !self.items.indexes.is_empty() {
            self.kept_usage = Some(kept_usage);
            return;
        }
        self.items = std::mem::take(&mut self.kept_items);
        self.compacted_bytes = kept_usage.byte_count;
        self.usage = kept_usage;
    }
}

impl<'a> Item<'a> {
    /// Iterates over the destinations that have not acknowledged it.
    pub fn iterate_needing_daemons(self, sequencer: &'a Sequencer) -> impl Iterator<Item = Slot> + 'a {
        let get_acked_position = move |slot: &Slot| sequencer.acked_positions.get(usize::from(*slot));
        self.destinations
            .iterate_slots()
            .filter(move |slot| get_acked_position(slot).is_some_and(|&acked| acked < self.position))
    }

    #[inline]
    pub fn is_needed(self, sequencer: &Sequencer) -> bool {
        self.iterate_needing_daemons(sequencer).next().is_some()
    }
}
