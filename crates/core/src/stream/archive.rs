//! The items that every active daemon has acknowledged, but a suspended one has not.

use std::collections::VecDeque;

use crate::item::Item;
use crate::sequencer::{Sequencer, Slot};

/// Items that one poll examines. A whole archive would hold up the token for tens of milliseconds.
const STEP_ITEM_COUNT: usize = 512;

#[derive(Default)]
pub(crate) struct Archive {
    /// The items that the compaction in progress has kept. They precede `items`.
    kept_items: VecDeque<Item>,
    items: VecDeque<Item>,
    is_compacting: bool,
    /// The acknowledged positions that the last compaction began with, of the daemons that could need an item.
    compacted_positions: Vec<(Slot, u64)>,
    pub byte_count: usize,
}

impl Archive {
    pub fn push_item(&mut self, item: Item) {
        self.byte_count += item.get_memory_bytes();
        self.items.push_back(item);
    }

    /// Takes the items of `older`, which precede those of this archive. Neither has been compacted yet.
    pub fn prepend_archive(&mut self, mut older: Archive) {
        older.items.append(&mut self.items);
        (self.items, self.byte_count) = (older.items, self.byte_count + older.byte_count);
    }

    pub(super) fn get_parts(&self) -> [&VecDeque<Item>; 2] {
        [&self.kept_items, &self.items]
    }

    pub(super) fn into_items(self) -> impl Iterator<Item = Item> {
        self.kept_items.into_iter().chain(self.items)
    }

    pub fn is_compacting(&self) -> bool {
        self.is_compacting
    }

    /// Starts to free the items that have since been acknowledged, or whose daemons were removed. Unless `is_forced`,
    /// this does nothing while the same daemons remain at the same positions.
    pub fn begin_compaction(&mut self, sequencer: &Sequencer, is_forced: bool) {
        let last_position = self.items.back().map_or(0, |item| item.position);
        let positions: Vec<_> = ((0..).zip(sequencer.acked_positions.iter().copied()))
            .filter(|&(slot, position)| position < last_position || sequencer.suspended_daemons.contains(slot))
            .collect();
        self.is_compacting |= is_forced || positions.is_empty() || positions != self.compacted_positions;
        self.compacted_positions = positions;
    }

    pub fn continue_compaction(&mut self, sequencer: &Sequencer) {
        for item in self.items.drain(..self.items.len().min(STEP_ITEM_COUNT)) {
            if is_needed(&item, sequencer) {
                self.kept_items.push_back(item);
            } else {
                self.byte_count -= item.get_memory_bytes();
            }
        }
        if self.items.is_empty() {
            (self.items, self.is_compacting) = (std::mem::take(&mut self.kept_items), false);
        }
    }
}

pub(super) fn is_needed(item: &Item, sequencer: &Sequencer) -> bool {
    let is_unacknowledged =
        |slot| sequencer.acked_positions.get(usize::from(slot)).is_some_and(|&acked| acked < item.position);
    item.destinations.iterate_slots().any(is_unacknowledged)
}
