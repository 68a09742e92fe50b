//! The items that some daemon has not acknowledged. Every replica retains all of them, so any can serve any leaf.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;

use super::archive::{Archive, iterate_indexes_after};
use crate::base::daemon_set::DaemonSet;
use crate::format::descriptor::PayloadId;
use crate::format::item_index::{ITEM_BYTES, Item, ItemIndex};
use crate::sequencer::Sequencer;

/// The items that one poll releases, which is more than one poll adds. A suspension can release 100 MB, and copying
/// that at once would hold up the token until its timeout.
const MAX_RELEASED_BYTES_PER_POLL: usize = 1 << 20;
/// A part of an export ends after this many stored items, or with the one that reaches this size.
const MAX_PART_ITEM_COUNT: usize = 512;
const PART_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct ItemStore {
    /// Its items precede `recent`.
    pub archive: Archive,
    /// One for each step in which the log was applied. None of them is empty.
    recent: VecDeque<ItemIndex>,
    /// The items of `recent` up to this position are freed or archived. They are all in its first index.
    released_position: u64,
    recent_bytes: usize,
    /// The part of that for payloads outside the log, which this replica may not have.
    recent_payload_bytes: usize,
}

impl ItemStore {
    #[inline]
    pub fn push_items(&mut self, items: ItemIndex) {
        let Some(first) = items.iterate_items(0).next() else { return };
        // `iterate_after` searches by position.
        assert!(self.recent.back().map_or(self.released_position, ItemIndex::get_last_position) < first.position);
        self.recent_bytes += items.get_unshared_bytes();
        self.recent_payload_bytes += items.get_payload_bytes();
        self.recent.push_back(items);
    }

    /// Returns the memory for the items that an active daemon needs, on a replica with `stored_bytes` of ordered payloads.
    /// Among many followers, each has only a small part of those items' payloads.
    pub fn estimate_recent_bytes(&self, stored_bytes: usize) -> usize {
        self.recent_bytes - self.recent_payload_bytes.saturating_sub(stored_bytes)
    }

    pub fn from_archive(archive: Archive) -> Self {
        Self { archive, ..Self::default() }
    }

    /// Has one element for each item. The first of an index frees that.
    pub fn into_garbage(self) -> impl Iterator<Item = ()> {
        self.archive.into_indexes().chain(self.recent).flat_map(|items| std::iter::repeat_n((), items.count_items()))
    }

    pub fn iterate_after(&self, position: u64) -> impl Iterator<Item = Item<'_>> {
        let recent_items = iterate_indexes_after(&self.recent, position.max(self.released_position));
        self.archive.iterate_after(position).chain(recent_items)
    }

    /// Returns the next part of the items after `positions.start` and up to `positions.end`, and advances that range.
    ///
    /// Each has only the destinations that still need it. While a few daemons lag, most items have none and are omitted.
    pub fn export_items(&self, sequencer: &Sequencer, positions: &mut Range<u64>) -> Option<ItemIndex> {
        let (mut exported, mut byte_count, Range { start, end }) = (ItemIndex::default(), 0, positions.clone());
        for item in self.iterate_after(start).take_while(|item| item.position <= end).take(MAX_PART_ITEM_COUNT) {
            positions.start = item.position;
            let destinations = DaemonSet::from_iter(item.iterate_needing_daemons(sequencer));
            if !destinations.is_empty() {
                exported.copy_item(item, destinations, Bytes::clone);
                byte_count += if item.get_payload().is_some() { ITEM_BYTES } else { item.get_memory_bytes() };
            }
            if byte_count >= PART_BYTES {
                break;
            }
        }
        (positions.start > start).then_some(exported)
    }

    /// Frees or archives the items that every active daemon has acknowledged. Returns whether a further step is due.
    pub fn release_items(&mut self, sequencer: &Sequencer, has_payload: impl Fn(PayloadId) -> bool) -> bool {
        let suspended = &sequencer.suspended_daemons;
        let (mut work_bytes, has_suspended) = (0, !suspended.is_empty());
        while let Some(items) = self.recent.front().filter(|_| self.released_position < sequencer.acked_floor) {
            for item in items.iterate_after(self.released_position) {
                if item.position > sequencer.acked_floor || work_bytes >= MAX_RELEASED_BYTES_PER_POLL {
                    return item.position <= sequencer.acked_floor;
                }
                self.released_position = item.position;
                self.recent_bytes -= item.get_unshared_bytes();
                self.recent_payload_bytes -= item.get_payload().map_or(0, |(_, byte_count)| byte_count as usize);
                work_bytes += item.get_memory_bytes();
                if has_suspended && item.destinations.intersects(suspended) && item.is_needed(sequencer) {
                    let mut destinations = item.destinations.clone();
                    destinations.retain_all(suspended);
                    // A slice would keep its whole log entry allocated.
                    let copy_body = |body: &Bytes| Bytes::copy_from_slice(body);
                    let has_payload = item.get_payload_id().is_some_and(&has_payload);
                    self.archive.push_item(item, destinations, copy_body, has_payload);
                } else if item.is_local() {
                    self.archive.record_freed_item(item);
                }
            }
            self.recent.pop_front();
            assert_eq!(self.recent.is_empty(), self.recent_bytes == 0);
        }
        false
    }
}

#[cfg(test)]
mod tests;
