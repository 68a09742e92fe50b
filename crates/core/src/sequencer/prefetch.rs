//! Loads the state that an entry's records will read. The cache misses of independent loads overlap, whereas applying one
//! record after another would wait for each. See `journal/cache-misses.md`.

use std::hint::black_box;

use smallvec::SmallVec;

use super::Sequencer;
use crate::format::descriptor::{Descriptor, DescriptorList};
use crate::format::record::{RecordType, split_origin_record};
use crate::format::routing::{Route, iterate_frames};

const CACHE_LINE_BYTES: usize = 64;

impl Sequencer {
    /// Loads the groups that the messages in `entry` address, other than those of descriptors.
    pub fn prefetch_state(&self, entry: &[u8]) {
        // Each record's length locates the next, so parsing a cold entry would also be a chain of misses.
        black_box(entry.iter().step_by(CACHE_LINE_BYTES).fold(0, |sum, byte| sum ^ byte));
        let mut hashes = SmallVec::<[u64; 512]>::new();
        for (_, record) in iterate_frames(entry).filter(|&(record_type, _)| record_type == RecordType::Message as u8) {
            if let Ok(route) = split_origin_record(record).and_then(|(_, _, body)| Route::decode(body)) {
                route.iterate_names().for_each(|name| hashes.push(self.groups.hash_name(name)));
            }
        }
        self.prefetch_groups(&hashes);
    }

    pub(super) fn prefetch_request_counts(&self, list: &DescriptorList) {
        if self.outcomes.has_registrations() {
            let find_sender_id = |descriptor: Descriptor| {
                let first_id = self.find_daemon(descriptor.origin)?.identity.first_connection_id;
                Some(first_id.wrapping_add(descriptor.connection_offset))
            };
            let sender_ids = SmallVec::<[u64; 128]>::from_iter(list.iterate_descriptors().filter_map(find_sender_id));
            black_box(sender_ids.iter().fold(0, |sum, &id| sum ^ self.outcomes.get_request_count(id)));
        }
    }

    pub(super) fn prefetch_groups(&self, hashes: &[u64]) {
        self.groups.prefetch_buckets(hashes, |group| group.daemons.is_bitmap().into());
    }
}
