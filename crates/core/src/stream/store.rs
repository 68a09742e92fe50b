//! The items that some daemon has not acknowledged. Every ring member retains all of them, so any can serve any leaf.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::item::Item;
use crate::sequencer::Sequencer;

#[derive(Default)]
pub(crate) struct ItemStore {
    /// Items that every active daemon has acknowledged, but a suspended one has not. They precede `recent`.
    archived: VecDeque<Item>,
    recent: VecDeque<Item>,
    pub archived_bytes: usize,
    pub recent_bytes: usize,
}

impl ItemStore {
    #[inline]
    pub fn push_item(&mut self, item: Item) {
        self.recent_bytes += item.get_memory_bytes();
        self.recent.push_back(item);
    }

    /// Appends an item that a learner receives. The store has no recent item.
    pub fn push_archived_item(&mut self, item: Item) {
        self.archived_bytes += item.get_memory_bytes();
        self.archived.push_back(item);
    }

    /// Takes the archived items of `older`, which precede every item of this store.
    pub fn prepend_archive(&mut self, mut older: ItemStore) {
        older.archived.append(&mut self.archived);
        (self.archived, self.archived_bytes) = (older.archived, self.archived_bytes + older.archived_bytes);
    }

    /// Each element frees one item.
    pub fn into_garbage(self) -> impl Iterator<Item = ()> {
        self.archived.into_iter().chain(self.recent).map(drop)
    }

    pub fn iterate_after(&self, position: u64) -> impl Iterator<Item = &Item> {
        [&self.archived, &self.recent]
            .into_iter()
            .flat_map(move |items| items.range(items.partition_point(|item| item.position <= position)..))
    }

    /// Frees or archives the items that every active daemon has acknowledged.
    pub fn release_items(&mut self, sequencer: &Sequencer) {
        let has_suspended = !sequencer.suspended_daemons.is_empty();
        while self.recent.front().is_some_and(|item| item.position <= sequencer.acked_floor) {
            let Some(mut item) = self.recent.pop_front() else { break };
            self.recent_bytes -= item.get_memory_bytes();
            if !has_suspended {
                continue;
            }
            item.destinations = item.destinations.iterate_intersection(&sequencer.suspended_daemons).collect();
            if is_needed(&item, sequencer) {
                // A slice would keep its whole log entry allocated.
                item.body = Bytes::copy_from_slice(&item.body);
                self.archived_bytes += item.get_memory_bytes();
                self.archived.push_back(item);
            }
        }
    }

    /// Frees the archived items that have since been acknowledged, or whose daemons were removed.
    pub fn compact_archive(&mut self, sequencer: &Sequencer) {
        self.archived.retain(|item| is_needed(item, sequencer));
        self.archived_bytes = self.archived.iter().map(Item::get_memory_bytes).sum();
        if self.archived.is_empty() {
            self.archived.shrink_to_fit();
        }
    }
}

fn is_needed(item: &Item, sequencer: &Sequencer) -> bool {
    let is_unacknowledged =
        |slot| sequencer.acked_positions.get(usize::from(slot)).is_some_and(|&acked| acked < item.position);
    item.destinations.iterate_slots().any(is_unacknowledged)
}
