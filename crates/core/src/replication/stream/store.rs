//! The items that some daemon has not acknowledged. Every replica retains all of them, so any can serve any leaf.

use std::collections::VecDeque;

use super::archive::Archive;
use crate::format::descriptor::PayloadId;
use crate::format::item::Item;
use crate::sequencer::Sequencer;

/// The items that one poll releases, which is more than one poll adds. A suspension can release 100 MB, and copying
/// that at once would hold up the token until its timeout.
const MAX_RELEASED_BYTES_PER_POLL: usize = 1 << 20;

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
        // `iterate_after` searches by position.
        assert!(self.recent.back().is_none_or(|last| last.position < item.position));
        self.recent_bytes += item.get_unshared_bytes();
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
        (self.archive.iterate_chunks(position).chain([&self.recent]))
            .flat_map(move |items| items.range(items.partition_point(|item| item.position <= position)..))
    }

    /// Frees or archives the items that every active daemon has acknowledged. Returns whether a further step is due.
    pub fn release_items(&mut self, sequencer: &Sequencer, has_payload: impl Fn(PayloadId) -> bool) -> bool {
        let (mut work_bytes, mut released_count) = (0, 0);
        let has_suspended = !sequencer.suspended_daemons.is_empty();
        let is_acked = |item: &Item| item.position <= sequencer.acked_floor;
        for item in &mut self.recent {
            if !is_acked(item) || work_bytes >= MAX_RELEASED_BYTES_PER_POLL {
                break;
            }
            released_count += 1;
            self.recent_bytes -= item.get_unshared_bytes();
            work_bytes += item.get_memory_bytes();
            if has_suspended {
                item.destinations.retain_all(&sequencer.suspended_daemons);
            }
            if has_suspended && item.is_needed(sequencer) {
                item.detach_from_entry();
                self.archive
                    .push_item(item.clone(), item.get_payload_ref().is_some_and(|payload| has_payload(payload.id)));
            } else {
                self.archive.record_freed_item(item);
            }
        }
        self.recent.drain(..released_count);
        assert_eq!(self.recent.is_empty(), self.recent_bytes == 0);
        self.recent.front().is_some_and(is_acked)
    }
}

#[cfg(test)]
mod tests;
