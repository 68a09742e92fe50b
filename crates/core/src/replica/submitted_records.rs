//! The client records that an upstream has sent toward the log, until the log has them. See `journal/failover.md`.
//!
//! A new epoch or a new feed can lose records. The upstream then submits its own copies again, so that no payload is
//! sent or backed up twice. An origin repeats its records only for a new upstream, and after a loss of the quorum.

use ordercast_wire::frame::{peek_frame, split_frame};

use crate::base::daemon_set::DaemonSet;
use crate::format::descriptor::DescriptorList;
use crate::format::record::{RecordType, split_origin_record};
use crate::sequencer::Sequencer;

/// The ordered records are removed whenever the size has doubled, and grown by this much.
const MIN_GROWTH_BYTES: usize = 64 << 10;

/// The origins' send buffers bound the unordered records.
#[derive(Default)]
pub(super) struct SubmittedRecords {
    /// Complete frames, in the order of their submission.
    records: Vec<u8>,
    /// The records from here on must be submitted again, before any new one.
    lost_offset: usize,
    /// The size of `records` after the last removal.
    retained_bytes: usize,
    /// The highest recent size of `records`. Each removal lowers it by a sixteenth.
    peak_bytes: usize,
    /// The epoch, and the number of this replica's feed. The path to the log loses no record while both stay the same.
    path: (u32, Option<u64>),
}

impl SubmittedRecords {
    pub fn get_lost_bytes(&self) -> usize {
        self.records.len() - self.lost_offset
    }

    pub fn take_lost_record(&mut self) -> Option<&[u8]> {
        peek_frame(&self.records[self.lost_offset..]).inspect(|record| self.lost_offset += record.len())
    }

    pub fn add_record(&mut self, record: &[u8]) {
        debug_assert_eq!(self.get_lost_bytes(), 0, "a new record must not overtake a lost one");
        self.records.extend_from_slice(record);
        self.lost_offset = self.records.len();
    }

    /// For tests.
    pub fn corrupt_last_record(&mut self) {
        self.records.last_mut().into_iter().for_each(|byte| *byte ^= 1);
    }

    /// Follows the applied log. `served` are the daemons of the upstream with `incarnation`.
    pub fn update_records(&mut self, sequencer: &Sequencer, incarnation: u64, served: &DaemonSet) {
        let feed = sequencer.find_slot(incarnation).and_then(|slot| sequencer.get_daemon(slot).feed);
        let path = (sequencer.ring.epoch, feed.map(|feed| feed.number));
        if std::mem::replace(&mut self.path, path) != path {
            self.remove_ordered_records(sequencer, served);
            self.lost_offset = 0;
        } else if self.get_lost_bytes() == 0 && self.records.len() > 2 * self.retained_bytes + MIN_GROWTH_BYTES {
            self.remove_ordered_records(sequencer, served);
            self.lost_offset = self.records.len();
        }
    }

    fn remove_ordered_records(&mut self, sequencer: &Sequencer, served: &DaemonSet) {
        let (mut offset, mut retained_bytes) = (0, 0);
        while let Some(record) = peek_frame(&self.records[offset..]) {
            let range = offset..offset + record.len();
            offset = range.end;
            if is_unordered(sequencer, served, record) == Some(true) {
                self.records.copy_within(range.clone(), retained_bytes);
                retained_bytes += range.len();
            }
        }
        // `retained_bytes` varies with each token visit, and a reallocation causes page faults.
        self.peak_bytes = self.records.len().max(self.peak_bytes - self.peak_bytes / 16);
        self.records.truncate(retained_bytes);
        self.records.shrink_to(4 * self.peak_bytes.max(MIN_GROWTH_BYTES));
        self.retained_bytes = retained_bytes;
    }
}

/// Whether the sequencer lacks a part of `record` whose origin is one of `served`. Returns `None` if it is malformed.
fn is_unordered(sequencer: &Sequencer, served: &DaemonSet, record: &[u8]) -> Option<bool> {
    let (record_type, body) = split_frame(record).ok()?;
    if record_type != RecordType::Descriptors as u8 {
        let (incarnation, origin_seq, _) = split_origin_record(body).ok()?;
        let slot = sequencer.find_slot(incarnation)?;
        return Some(served.contains(slot) && origin_seq >= sequencer.get_daemon(slot).next_origin_seq);
    }
    let mut list = DescriptorList::with_capacity(16);
    list.decode_record(body).ok()?;
    let (holders, mut descriptors) = list.iterate_records().next()?;
    Some(descriptors.any(|descriptor| {
        served.contains(descriptor.origin)
            && sequencer.find_daemon_at(descriptor.origin, holders.position).is_some_and(|daemon| {
                let last_offset = descriptor.seq_offset.wrapping_add(descriptor.fragment_count.into());
                daemon.identity.first_origin_seq.wrapping_add(last_offset) >= daemon.next_origin_seq
            })
    }))
}
