//! An upstream's path from its daemons' records to the log: it paces them into batches, and releases each once it is
//! backed up. It keeps the order of each origin's records.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use ordercast_wire::buffer::ByteQueue;
use smallvec::SmallVec;

use super::backups::Backups;
use super::batch::{Batch, Peers};
use super::meter::IntakeMeter;
use super::splitter::{Splitter, Submission};
use super::window::IntakeWindow;
use crate::Time;
use crate::base::daemon_set::Slot;
use crate::base::delay_estimator::DelayEstimator;
use crate::format::messages::load::Load;
use crate::format::timeouts::Timeouts;
use crate::replication::stream::Streams;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

const MAX_BATCH_BYTES: usize = 256 << 10;
/// The origin of a larger message gets a batch of its own, because the pushes of that take long.
const MAX_SHARED_MESSAGE_BYTES: usize = 64 << 10;
/// No batch starts while the released records that wait for the log add up to this.
const MAX_RELEASED_BYTES: usize = 256 << 10;
/// How soon records that backpressure has held back are examined again.
const RETRY_INTERVAL: Duration = Duration::from_millis(1);
/// The argument of [`Context::get_batch_interval`] for pushes. They have many links, and few messages wait for them.
const PUSH_BATCH_COST: usize = 100;

/// A batch that has no position yet.
struct UnorderedBatch {
    /// See [`Submission::last_record`].
    last_record: (u64, u64),
    byte_count: usize,
    taken_at: Time,
}

#[derive(Default)]
pub(crate) struct Intake {
    splitter: Splitter,
    backups: Backups,
    batches: VecDeque<Batch>,
    batch_count: u64,
    next_batch_at: Time,
    batch_interval: Duration,
    /// From when a safe message may start a batch before `next_batch_at`.
    early_batch_at: Time,
    /// Complete records for the log.
    pub released: ByteQueue,
    unordered: VecDeque<UnorderedBatch>,
    /// From taking a batch until this replica has applied it.
    ordering_delay: DelayEstimator,
    window: IntakeWindow,
    meter: IntakeMeter,
}

/// Returns the argument of [`Context::get_batch_interval`] for an intake that serves `origin_count` daemons.
///
/// Each copy takes a batch, a share of the pushes and an answer. An intake with fewer daemons than the mean, such as that of
/// a ring member, delays fewer messages for the same saving.
fn compute_batch_cost(context: &Context, sequencer: &Sequencer, origin_count: usize) -> usize {
    let mean_count = context.config.hosts.len() / sequencer.replicas.all.count_slots().max(1) as usize;
    3 * context.config.settings.commit_copies * mean_count.max(origin_count) / origin_count.max(1)
}

impl Intake {
    /// Whether no record is on its way through the intake.
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty() && self.released.get_size() == 0 && self.splitter.is_empty()
    }

    /// For tests.
    pub fn corrupt_group_names(&mut self) {
        self.batches.iter_mut().for_each(Batch::corrupt_group_names);
    }

    pub(super) fn update_replicas(&mut self, context: &Context, sequencer: &Sequencer, slot: Slot) {
        self.backups.update_replicas(context, sequencer, slot);
    }

    /// Pushes may wait for their batch for most of the time that the log takes, because the items come later anyway.
    pub(super) fn get_push_interval(&self, context: &Context) -> Duration {
        let log_delay = self.ordering_delay.get_mean().saturating_sub(self.backups.ack_delay.get_mean());
        (log_delay * 2 / 3).min(context.get_batch_interval(PUSH_BATCH_COST))
    }

    pub(super) fn handle_backup_ack(&mut self, context: &Context, peer: SocketAddr, number: u64) {
        self.backups.record_answer(context.now, peer);
        let Ok(index) = self.batches.binary_search_by_key(&number, |batch| batch.number) else { return };
        let batch = &mut self.batches[index];
        if let Some(sent_at) = batch.record_ack(context.now, peer) {
            let delay = context.now - sent_at;
            self.backups.ack_delay.record_sample(delay);
        }
    }

    pub(super) fn handle_backup_refusal(&mut self, context: &mut Context, peer: SocketAddr, number: u64) {
        let Ok(index) = self.batches.binary_search_by_key(&number, |batch| batch.number) else { return };
        self.batches[index].handle_refusal(context, &mut self.backups, peer);
    }

    pub(super) fn poll_records(&mut self, context: &mut Context, peers: &mut Peers, streams: &mut Streams, load: Load) {
        self.remove_ordered_batches(context, peers.sequencer);
        self.splitter.retain_served_origins(peers.sequencer, &streams.served);
        // Without followers, records go from the streams to the log once the intake has drained.
        let is_taking = !peers.sequencer.replicas.followers.is_empty() || !self.splitter.is_empty();
        if is_taking && streams.has_records() && self.poll_batch_timer(context, streams) {
            let budget_bytes = self.compute_batch_bytes(context, &load);
            if budget_bytes > 0 {
                self.take_batch(context, peers, streams, budget_bytes, load.is_delivery_behind);
            }
            let has_records = streams.has_records();
            if has_records {
                (self.window.limited_at, self.window.origin_count) = (context.now, streams.as_slice().len());
                context.wake_at(self.next_batch_at.max(context.now + RETRY_INTERVAL));
            }
            self.meter.is_window_limiting = has_records;
        }
        for batch in &mut self.batches {
            batch.send_copies(context, peers, &mut self.backups);
        }
        let mut blocked_origins = SmallVec::<[u64; 16]>::new();
        for batch in self.batches.iter_mut().filter(|batch| !batch.is_released) {
            batch.is_released = !batch.origins.iter().any(|origin| blocked_origins.contains(origin))
                && batch.release_records(context, peers.sequencer, self.released.get_tail());
            if !batch.is_released {
                blocked_origins.extend_from_slice(&batch.origins);
            }
        }
        self.batches.retain(|batch| !batch.is_finished());
        self.meter.observe_batches(context, self.batch_count, &self.batches, self.unordered.len());
    }

    /// Returns whether a batch is due. A safe message still has its round ahead, so it ends the wait, once in an interval.
    fn poll_batch_timer(&mut self, context: &mut Context, streams: &Streams) -> bool {
        if (self.early_batch_at..self.next_batch_at).contains(&context.now) && streams.has_safe_message() {
            self.early_batch_at = context.now + self.batch_interval;
            return true;
        }
        context.check_deadline(self.next_batch_at)
    }

    /// Returns the size of the next batch, which is zero while the window is full.
    fn compute_batch_bytes(&mut self, context: &Context, load: &Load) -> usize {
        let unordered_bytes = self.unordered.iter().map(|batch| self.window.get_occupied_bytes(batch.byte_count)).sum();
        // Each byte that waits for its backups is on this host's link several times, so those get a part of the window.
        let awaiting = self.batches.iter().filter(|batch| batch.is_awaiting_backups());
        let batched_bytes: usize = awaiting.map(|batch| batch.byte_count).sum();
        let batch_bytes =
            self.window.compute_batch_bytes(context, load, usize::max(unordered_bytes, 2 * batched_bytes));
        if self.released.get_size() >= MAX_RELEASED_BYTES { 0 } else { batch_bytes.min(MAX_BATCH_BYTES) }
    }

    /// A batch also stops counting after a timeout, because the sequencer may have dropped it.
    fn remove_ordered_batches(&mut self, context: &Context, sequencer: &Sequencer) {
        while let Some(&UnorderedBatch { last_record: (incarnation, origin_seq), taken_at, byte_count }) =
            self.unordered.front()
        {
            let origin = sequencer.find_slot(incarnation).map(|slot| sequencer.get_daemon(slot));
            if origin.is_none_or(|origin| origin.next_origin_seq > origin_seq) {
                // After a stall, the mean would delay the pushes beyond their commit for many batches.
                if self.ordering_delay.get_mean() > 2 * (context.now - taken_at) {
                    self.ordering_delay = DelayEstimator::default();
                }
                self.ordering_delay.record_sample(context.now - taken_at);
            } else if context.now - taken_at < context.get_duration(Timeouts::UNORDERED_BATCH_LIFETIME) {
                break;
            }
            let backup_queue = self.backups.ack_delay.get_mean() - self.backups.ack_delay.get_min();
            self.window.record_batch(context, taken_at, byte_count, backup_queue);
            self.unordered.pop_front();
        }
    }

    fn take_batch(
        &mut self,
        context: &mut Context,
        peers: &mut Peers,
        streams: &mut Streams,
        budget_bytes: usize,
        is_bulk_paused: bool,
    ) {
        let sequencer = peers.sequencer;
        let (mut submissions, mut malformed_count) = (Vec::new(), 0);
        let delivery_bytes =
            streams.take_records(context, sequencer, budget_bytes, is_bulk_paused, |record| {
                match self.splitter.add_record(sequencer, record) {
                    Ok(submission) => submissions.extend(submission),
                    Err(_) => malformed_count += 1,
                }
            });
        context.counters.malformed_datagram_count += malformed_count;
        let large = submissions.iter().filter(|submission| submission.records.len() > MAX_SHARED_MESSAGE_BYTES);
        let large_origins = Vec::from_iter(large.map(Submission::get_origin));
        let large = Vec::from_iter(submissions.extract_if(.., |each| large_origins.contains(&each.get_origin())));
        let batch_cost = compute_batch_cost(context, sequencer, streams.as_slice().len());
        [submissions, large].into_iter().for_each(|each| self.send_batch(context, peers, each, batch_cost));
        // Joins are small, so their bytes alone would admit seconds of the sequencers' work.
        self.unordered.back_mut().into_iter().for_each(|batch| batch.byte_count += delivery_bytes);
    }

    fn send_batch(
        &mut self,
        context: &mut Context,
        peers: &mut Peers,
        submissions: Vec<Submission>,
        batch_cost: usize,
    ) {
        let Some(&Submission { last_record, .. }) = submissions.last() else { return };
        let now = context.now;
        let batch = Batch::send_submissions(context, peers, &mut self.backups, self.batch_count, submissions);
        let byte_count = batch.byte_count;
        self.batch_count += 1;
        self.unordered.push_back(UnorderedBatch { last_record, byte_count, taken_at: now });
        if batch.is_awaiting_backups() && byte_count < MAX_BATCH_BYTES / 2 {
            self.batch_interval = context.get_batch_interval(batch_cost);
            self.next_batch_at = now + self.batch_interval;
        }
        self.batches.push_back(batch);
    }
}
