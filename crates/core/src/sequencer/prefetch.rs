//! Loads the state that an entry's records will read. The cache misses of independent loads overlap, whereas applying one
//! record after another would wait for each. See `journal/cache-misses.md`.

use std::hint::black_box;

use smallvec::SmallVec;

use super::{Daemon, Sequencer};
use crate::base::daemon_set::Slot;
use crate::format::descriptor::visit_descriptors;
use crate::format::record::{RecordType, split_origin_record};
use crate::format::routing::{Route, iterate_frames};

const CACHE_LINE_BYTES: usize = 64;

impl Daemon {
    /// Reads the fields that decide whether a descriptor is accepted.
    #[inline]
    fn read_origin_fields(&self) -> u64 {
        let identity = &self.identity;
        (identity.incarnation ^ identity.first_origin_seq ^ identity.first_connection_id ^ self.admitted_position)
            ^ (self.next_origin_seq ^ u64::from(self.origin_checksum) ^ u64::from(self.partial_start.is_some()))
    }
}

impl Sequencer {
    /// Loads the groups that the messages in `entry` address, and the origins of its descriptors.
    pub fn prefetch_state(&self, entry: &[u8]) {
        // Each record's length locates the next, so parsing a cold entry would also be a chain of misses.
        black_box(entry.iter().step_by(CACHE_LINE_BYTES).fold(0, |sum, byte| sum ^ byte));
        let (mut hashes, mut origins) = (SmallVec::<[u64; 512]>::new(), SmallVec::<[Slot; 512]>::new());
        let mut add_route =
            |route: Route| route.iterate_names().for_each(|name| hashes.push(self.groups.hash_name(name)));
        for (record_type, record) in iterate_frames(entry) {
            if record_type == RecordType::Descriptors as u8 {
                _ = visit_descriptors(record, |_, descriptor| {
                    origins.push(descriptor.origin);
                    add_route(Route::from_names(0, descriptor.names));
                });
            } else if record_type == RecordType::Message as u8 {
                _ = split_origin_record(record).and_then(|(_, _, body)| Route::decode(body)).map(&mut add_route);
            }
        }
        let daemons = origins.iter().filter_map(|&slot| self.find_daemon(slot));
        black_box(daemons.fold(0, |sum, daemon| sum ^ daemon.read_origin_fields()));
        self.groups.prefetch_buckets(&hashes, |group| group.daemons.is_bitmap().into());
    }
}
