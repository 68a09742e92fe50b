//! The client records that a feeder has received from one follower, in the order of their submission.
//!
//! A follower numbers the bytes of its records. Its feed carries all of them, through a relay if it has one. It then also
//! sends them straight to the relay's member, in a *shortcut*: a datagram that nothing acknowledges or repeats.
//! The member queues the copy that arrives first.
//!
//! Invariant: the queue gets each record that the feed carries, once, and after the follower's earlier ones of that epoch.
//! So a lost, late or misdirected shortcut costs only time.

use std::collections::BTreeMap;

use ordercast_wire::buffer::ByteQueue;
use ordercast_wire::frame::{peek_frame, split_frame};

use super::RECORD_WINDOW_BYTES;
use crate::format::datagram::Malformed;
use crate::format::messages::log::RecordRun;
use crate::format::record::MAX_RECORD_BYTES;

/// Shortcuts are outside the feed's window. They are dropped while the queue has this many bytes.
const MAX_SHORTCUT_QUEUE_BYTES: usize = 64 << 10;
/// The limit of [`Submitter::early_runs`].
const MAX_EARLY_RUN_COUNT: usize = 16;

/// The follower itself, or one for which it relays.
#[derive(Default)]
struct Submitter {
    /// The end of its last queued record.
    next_offset: u64,
    /// The shortcuts after a lost one, by offset. Each arrives before the feed's copy of its predecessor.
    early_runs: BTreeMap<u64, Vec<u8>>,
}

impl Submitter {
    /// Appends those of `records` that are new. They start at `offset`, and no earlier record is still to come.
    fn append_records(&mut self, mut offset: u64, mut records: &[u8], queue: &mut ByteQueue) {
        while let Some(record) = peek_frame(records).filter(|_| offset < self.next_offset) {
            (offset, records) = (offset + record.len() as u64, &records[record.len()..]);
        }
        queue.get_tail().extend_from_slice(records);
        self.next_offset = self.next_offset.max(offset.saturating_add(records.len() as u64));
    }

    fn append_early_runs(&mut self, queue: &mut ByteQueue) {
        while let Some(entry) = self.early_runs.first_entry().filter(|entry| *entry.key() <= self.next_offset) {
            let (offset, records) = entry.remove_entry();
            self.append_records(offset, &records, queue);
        }
    }
}

#[derive(Default)]
pub(super) struct RecordQueue {
    /// Complete records, within [`RECORD_WINDOW_BYTES`], one more message and the shortcuts.
    records: ByteQueue,
    /// The epoch for which they were submitted.
    epoch: u32,
    /// The total size of the records that the feed has carried.
    received_bytes: u64,
    /// By the number of the submitter's feed.
    submitters: BTreeMap<u64, Submitter>,
}

impl RecordQueue {
    /// Adds records that the feed has carried.
    pub fn add_run(&mut self, run: &RecordRun) -> Result<(), Malformed> {
        if self.records.get_size() as u64 > 2 * RECORD_WINDOW_BYTES {
            return Err(Malformed);
        }
        check_records(&run.records)?;
        if self.epoch != run.epoch {
            self.begin_epoch(run.epoch);
        }
        self.received_bytes += run.records.len() as u64;
        let submitter = self.submitters.entry(run.feed_number).or_default();
        submitter.append_records(run.offset, &run.records, &mut self.records);
        submitter.append_early_runs(&mut self.records);
        Ok(())
    }

    pub fn has_submitter(&self, feed_number: u64) -> bool {
        self.submitters.contains_key(&feed_number)
    }

    /// Ignores `run` unless the feed has carried records of the same submitter in the same epoch.
    pub fn add_shortcut(&mut self, run: RecordRun) -> Result<(), Malformed> {
        let is_accepted = run.epoch == self.epoch && self.records.get_size() < MAX_SHORTCUT_QUEUE_BYTES;
        if let Some(submitter) = self.submitters.get_mut(&run.feed_number).filter(|_| is_accepted)
            && submitter.early_runs.len() < MAX_EARLY_RUN_COUNT
        {
            check_records(&run.records)?;
            submitter.early_runs.insert(run.offset, run.records);
            submitter.append_early_runs(&mut self.records);
        }
        Ok(())
    }

    /// Forgets the submitters whose feeds have ended, which bounds their number.
    pub fn retain_submitters(&mut self, is_current_feed: impl Fn(u64) -> bool) {
        self.submitters.retain(|&feed_number, _| is_current_feed(feed_number));
    }

    /// Discards the records of an earlier epoch, because their upstreams submit them again.
    pub fn discard_records_before(&mut self, epoch: u32) {
        if self.epoch < epoch {
            self.begin_epoch(self.epoch);
        }
    }

    fn begin_epoch(&mut self, epoch: u32) {
        *self = Self { epoch, received_bytes: self.received_bytes, ..Self::default() };
    }

    /// Records of a later epoch wait, because a relay would submit them under `epoch`, and its feeder discard them.
    pub fn get_record_bytes(&self, epoch: u32) -> usize {
        if self.epoch == epoch { self.records.get_size() } else { 0 }
    }

    /// The bytes that no longer count against the follower's window. On a relay, this is the offset of the next record.
    pub fn get_taken_bytes(&self) -> u64 {
        self.received_bytes.saturating_sub(self.records.get_size() as u64)
    }

    pub fn take_record(&mut self) -> Option<&[u8]> {
        let record_bytes = peek_frame(self.records.get_bytes())?.len();
        Some(self.records.consume(record_bytes))
    }
}

/// Verifies that `records` are complete frames that each fit an entry.
fn check_records(mut records: &[u8]) -> Result<(), Malformed> {
    while !records.is_empty() {
        let record = peek_frame(records).filter(|record| record.len() <= MAX_RECORD_BYTES).ok_or(Malformed)?;
        split_frame(record)?;
        records = &records[record.len()..];
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each record is one frame of 5 bytes, whose type is its index.
    fn build_run(epoch: u32, indexes: std::ops::Range<u8>) -> RecordRun {
        let (offset, mut records) = (5 * u64::from(indexes.start), Vec::new());
        indexes.for_each(|index| ordercast_wire::frame::write_frame(&mut records, index, |_| {}));
        RecordRun { feed_number: 7, epoch, offset, records }
    }

    fn take_indexes(queue: &mut RecordQueue) -> Vec<u8> {
        std::iter::from_fn(|| queue.take_record()?.last().copied()).collect()
    }

    #[test]
    fn each_record_is_queued_once_and_in_order_whichever_copy_is_first() {
        let queue = &mut RecordQueue::default();
        queue.add_run(&build_run(1, 0..1)).unwrap();
        [1..2, 1..2, 4..6, 3..4].into_iter().for_each(|indexes| queue.add_shortcut(build_run(1, indexes)).unwrap());
        assert_eq!(take_indexes(queue), [0, 1]);
        queue.add_run(&build_run(1, 1..3)).unwrap();
        assert_eq!(take_indexes(queue), [2, 3, 4, 5]);
        queue.add_shortcut(build_run(2, 6..7)).unwrap();
        queue.add_run(&build_run(1, 3..8)).unwrap();
        assert_eq!((take_indexes(queue), queue.get_taken_bytes()), (vec![6, 7], 40));
    }
}
