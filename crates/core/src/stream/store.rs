//! The items that some daemon has not acknowledged. Every ring member retains all of them, so any can serve any leaf.

use std::collections::VecDeque;

use bytes::Bytes;

use super::archive::{Archive, is_needed};
use crate::item::Item;
use crate::sequencer::Sequencer;

#[derive(Default)]
pub(crate) struct ItemStore {
    /// Its items precede `recent`.
    pub archive: Archive,
    recent: VecDeque<Item>,
    pub recent_bytes: usize,
}

impl ItemStore {
    #[inline]
    pub fn push_item(&mut self, item: Item) {
        self.recent_bytes += item.get_memory_bytes();
        self.recent.push_back(item);
    }

    pub fn from_archive(archive: Archive) -> Self {
        Self { archive, ..Self::default() }
    }

    /// Each element frees one item.
    pub fn into_garbage(self) -> impl Iterator<Item = ()> {
        self.archive.into_items().chain(self.recent).map(drop)
    }

    pub fn iterate_after(&self, position: u64) -> impl Iterator<Item = &Item> {
        (self.archive.get_parts().into_iter().chain([&self.recent]))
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
                self.archive.push_item(item);
            }
        }
    }
}
