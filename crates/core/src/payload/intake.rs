//! An upstream's path from its daemons' records to the log: it takes them in batches, has each batch's payloads backed
//! up, and then releases its descriptors and other records in their order.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use ordercast_wire::buffer::ByteQueue;
use smallvec::SmallVec;

use super::add_recipients;
use super::backups::{Backups, Candidate};
use super::links::{LinkMessage, Links, get_max_transfer_time};
use super::splitter::{Message, Splitter, Submission};
use super::store::PayloadStore;
use super::window::IntakeWindow;
use crate::Time;
use crate::context::Context;
use crate::daemon_set::Slot;
use crate::delay_estimator::DelayEstimator;
use crate::descriptor::{Holders, write_descriptors};
use crate::failure_detector::Lateness;
use crate::ring::Load;
use crate::sequencer::Sequencer;
use crate::stream::Streams;

const MAX_BATCH_BYTES: usize = 256 << 10;
/// No batch starts while the released records that wait for the log add up to this.
const MAX_RELEASED_BYTES: usize = 256 << 10;
/// How soon records that backpressure has held back are examined again.
const RETRY_INTERVAL: Duration = Duration::from_millis(1);
const MAX_SAMPLED_BATCH_BYTES: usize = 64 << 10;
const MAX_BATCH_INTERVAL: Duration = Duration::from_millis(4);
const MAX_PUSH_INTERVAL: Duration = Duration::from_millis(16);

/// What the intake uses of its replica.
pub(super) struct Peers<'a> {
    pub sequencer: &'a Sequencer,
    pub slot: Slot,
    pub store: &'a mut PayloadStore,
    pub links: &'a mut Links,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum CopyState {
    Sent(Time),
    /// Another backup has been sent the batch instead. This one's answer still counts.
    Late,
    Held,
}

struct BackupCopy {
    slot: Slot,
    address: SocketAddr,

    /// The replicas to which it pushes the batch.
    column: u8,
    state: CopyState,
}

struct Batch {
    number: u64,
    /// The sequencer's position when it was taken.
    position: u64,
    submissions: Vec<Submission>,
    byte_count: usize,
    /// Includes this upstream's own, unless it is about to stop.
    copies: SmallVec<[BackupCopy; 8]>,
    first_ack_delay: Option<Duration>,
}

impl Batch {
    fn iterate_messages(&self) -> impl Iterator<Item = &Message> {
        self.submissions.iter().filter_map(|submission| submission.message.as_ref())
    }

    fn count_copies(&self, is_match: impl Fn(CopyState) -> bool) -> usize {
        self.copies.iter().filter(|copy| is_match(copy.state)).count()
    }
}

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
    /// Complete records for the log.
    pub released: ByteQueue,
    unordered: VecDeque<UnorderedBatch>,
    /// From taking a batch until this replica has applied it.
    ordering_delay: DelayEstimator,
    /// When it last has.
    ordered_at: Time,
    window: IntakeWindow,
    pub lateness: Lateness,
    large_batch_acked_at: Time,
}

impl Intake {
    /// Whether no record is on its way through the intake.
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty() && self.released.get_size() == 0 && self.splitter.is_empty()
    }

    pub(super) fn update_replicas(&mut self, context: &Context, sequencer: &Sequencer, slot: Slot) {
        self.backups.update_replicas(context, sequencer, slot);
    }

    /// A push only has to arrive before its descriptor is committed, so it waits for a part of that time.
    pub(super) fn get_push_interval(&self, context: &Context) -> Duration {
        (self.ordering_delay.get_mean() / 2).min(MAX_PUSH_INTERVAL).min(context.get_suspicion_timeout() / 6)
    }

    /// One batch per round trip. A host that is short of CPU time gains more from larger batches.
    fn get_batch_interval(&self, context: &Context) -> Duration {
        self.backups.ack_delay.get_mean().min(MAX_BATCH_INTERVAL).min(context.get_suspicion_timeout() / 20)
    }

    pub(super) fn handle_backup_ack(&mut self, context: &Context, peer: SocketAddr, number: u64) {
        let Ok(index) = self.batches.binary_search_by_key(&number, |batch| batch.number) else { return };
        let batch = &mut self.batches[index];
        // A delay since the first copy would include the waits for bypassed backups, and lengthen the next ones.
        if let Some(copy) = batch.copies.iter_mut().find(|copy| copy.address == peer)
            && let CopyState::Sent(sent_at) = std::mem::replace(&mut copy.state, CopyState::Held)
            && batch.first_ack_delay.is_none()
        {
            let delay = *batch.first_ack_delay.insert(context.now - sent_at);
            self.backups.ack_delay.record_sample(delay);
            // A large batch, and any behind it, is late on every host.
            if batch.byte_count > MAX_SAMPLED_BATCH_BYTES {
                self.large_batch_acked_at = context.now;
            } else if sent_at > self.large_batch_acked_at {
                self.lateness.record_sample(context, delay - self.backups.ack_delay.get_min());
            }
        }
    }

    /// Bypasses that backup now. The timeout of a large batch is seconds, for each backup in turn.
    pub(super) fn handle_backup_refusal(&mut self, context: &mut Context, peer: SocketAddr, number: u64) {
        let Ok(index) = self.batches.binary_search_by_key(&number, |batch| batch.number) else { return };
        let mut copies = self.batches[index].copies.iter_mut();
        if let Some(copy) = copies.find(|copy| copy.address == peer && matches!(copy.state, CopyState::Sent(_))) {
            copy.state = CopyState::Late;
            self.backups.avoid_backup(context, copy.slot);
            context.counters.backup_bypass_count += 1;
        }
    }

    pub(super) fn poll_records(&mut self, context: &mut Context, peers: &mut Peers, streams: &mut Streams, load: Load) {
        self.remove_ordered_batches(context, peers.sequencer);
        self.splitter.retain_served_origins(peers.sequencer, &streams.served);
        // Without followers, records go from the streams to the log once the intake has drained.
        let is_taking = !peers.sequencer.replicas.followers.is_empty() || !self.splitter.is_empty();
        if is_taking && streams.has_records() && context.check_deadline(self.next_batch_at) {
            let is_ordering = context.now - self.ordered_at < context.get_suspicion_timeout() / 4;
            self.window.update_size(context, load, is_ordering);
            let budget_bytes = self.compute_batch_bytes();
            if budget_bytes > 0 && !load.is_backlog_full {
                self.take_batch(context, peers, streams, budget_bytes, load.is_delivery_behind);
            }
            if streams.has_records() {
                context.wake_at(self.next_batch_at.max(context.now + RETRY_INTERVAL));
            }
        }
        let mut batches = std::mem::take(&mut self.batches);
        batches.iter_mut().for_each(|batch| self.send_copies(context, peers, batch));
        while let Some(batch) = batches.front()
            && self.release_batch(context, peers, batch)
        {
            batches.pop_front();
        }
        self.batches = batches;
    }

    /// Returns the size of the next batch, which is zero while the window is full.
    fn compute_batch_bytes(&mut self) -> usize {
        let window_bytes = self.window.byte_count;
        let unordered_bytes: usize = self.unordered.iter().map(|batch| batch.byte_count).sum();
        // Each byte that waits for its backups is on this host's link several times, so those get a part of the window.
        let batched_bytes: usize = self.batches.iter().map(|batch| batch.byte_count).sum();
        let free_bytes = window_bytes.saturating_sub(unordered_bytes.max(2 * batched_bytes));
        self.window.is_limiting |= free_bytes < window_bytes / 8;
        if self.released.get_size() >= MAX_RELEASED_BYTES {
            0
        } else {
            free_bytes.min(window_bytes / 8).min(MAX_BATCH_BYTES)
        }
    }

    /// A batch also stops counting after a timeout, because the sequencer may have dropped it.
    fn remove_ordered_batches(&mut self, context: &Context, sequencer: &Sequencer) {
        while let Some(&UnorderedBatch { last_record: (incarnation, origin_seq), taken_at, .. }) =
            self.unordered.front()
        {
            let origin = sequencer.find_slot(incarnation).map(|slot| sequencer.get_daemon(slot));
            if origin.is_none_or(|origin| origin.next_origin_seq > origin_seq) {
                // After a stall, the mean would delay the pushes beyond their commit for many batches.
                if self.ordering_delay.get_mean() > 2 * (context.now - taken_at) {
                    self.ordering_delay = DelayEstimator::default();
                }
                self.ordering_delay.record_sample(context.now - taken_at);
                self.ordered_at = context.now;
            } else if context.now - taken_at < 3 * context.get_suspicion_timeout() {
                break;
            }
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
        let (now, sequencer) = (context.now, peers.sequencer);
        let (mut submissions, mut malformed_count) = (Vec::new(), 0);
        streams.take_records(context, sequencer, budget_bytes, is_bulk_paused, |record| {
            match self.splitter.add_record(sequencer, record) {
                Ok(submission) => submissions.extend(submission),
                Err(_) => malformed_count += 1,
            }
        });
        context.counters.malformed_datagram_count += malformed_count;
        if submissions.is_empty() {
            return;
        }
        let (number, position) = (self.batch_count, sequencer.position);
        let byte_count = submissions.iter().map(|submission| submission.records.len()).sum();
        let own_copy = BackupCopy {
            slot: peers.slot,
            address: context.config.address,
            column: self.backups.get_column(peers.slot),
            state: CopyState::Held,
        };
        let copies = [own_copy].into_iter().filter(|_| sequencer.is_holder_since(peers.slot, position)).collect();
        let mut batch = Batch { number, position, submissions, byte_count, copies, first_ack_delay: None };
        self.batch_count += 1;
        for message in batch.submissions.iter_mut().filter_map(|submission| submission.message.as_mut()) {
            if let Some(recipients) = peers.store.insert_own(message.id, position, &message.payload) {
                recipients.insert(peers.slot);
                message.recipients =
                    add_recipients(sequencer, &sequencer.route_message(message.get_route()), recipients);
            }
        }
        let own_column = batch.copies.first().map(|copy| copy.column);
        self.send_copies(context, peers, &mut batch);
        if let Some(column) = own_column {
            for message in batch.iterate_messages() {
                let recipients = self.select_recipients(&batch, message, column);
                peers.links.push_payload(sequencer, (message.id, position), &message.payload, recipients);
            }
        }
        let last_record = batch.submissions[batch.submissions.len() - 1].last_record;
        self.unordered.push_back(UnorderedBatch { last_record, byte_count, taken_at: now });
        if !batch.copies.iter().all(|copy| copy.state == CopyState::Held) && byte_count < MAX_BATCH_BYTES / 2 {
            self.next_batch_at = now + self.get_batch_interval(context);
        }
        self.batches.push_back(batch);
    }

    /// Sends the payloads of `batch` to further backups, until `commit_copies` hold them or are not late.
    fn send_copies(&mut self, context: &mut Context, peers: &mut Peers, batch: &mut Batch) {
        let (now, sequencer) = (context.now, peers.sequencer);
        batch.copies.retain(|copy| sequencer.is_holder_since(copy.slot, batch.position));
        // Until one has arrived, further copies of a large batch would only divide a slow link among more.
        let copied_bytes = if batch.first_ack_delay.is_none() { batch.byte_count * batch.copies.len() } else { 0 };
        let transfer_time = get_max_transfer_time(copied_bytes);
        for copy in &mut batch.copies {
            if let CopyState::Sent(sent_at) = copy.state
                && context.check_deadline(
                    self.backups.get_bypass_time(context, sent_at, batch.first_ack_delay) + transfer_time,
                )
            {
                copy.state = CopyState::Late;
                self.backups.avoid_backup(context, copy.slot);
                context.counters.backup_bypass_count += 1;
            }
        }
        let previous_count = batch.copies.len();
        while batch.iterate_messages().next().is_some()
            && !sequencer.replicas.followers.is_empty()
            && batch.count_copies(|state| state != CopyState::Late) < context.config.settings.commit_copies
        {
            let is_usable = |slot| {
                let (holders, copy_count) =
                    (batch.copies.iter().map(|copy| copy.slot), context.config.settings.commit_copies);
                sequencer.is_holder_since(slot, batch.position)
                    && !self.backups.fills_domain(sequencer, slot, holders, copy_count)
                    && batch.copies.iter().all(|copy| copy.slot != slot)
                    && !peers.links.get_link(sequencer, slot).is_window_full()
            };
            let Some(&Candidate { slot, address, .. }) = self.backups.select_backup(now, is_usable) else { break };
            // A substitute takes over the pushes of the backup that it replaces.
            let is_free =
                |column: &u8| batch.copies.iter().all(|copy| copy.state == CopyState::Late || copy.column != *column);
            let column = [self.backups.get_column(slot)].into_iter().chain(0..u8::MAX).find(is_free).unwrap_or(0);
            batch.copies.push(BackupCopy { slot, address, column, state: CopyState::Sent(now) });
        }
        for copy in &batch.copies[previous_count..] {
            let link = peers.links.get_link(sequencer, copy.slot);
            for message @ Message { id, payload, .. } in batch.iterate_messages() {
                let recipients = self.select_recipients(batch, message, copy.column).collect();
                link.queue_message(&LinkMessage::Payload {
                    id: *id,
                    position: batch.position,
                    recipients,
                    bytes: payload,
                });
            }
            link.send_now(&LinkMessage::BackupRequest(batch.number));
            context.wake_at(self.backups.get_bypass_time(context, now, batch.first_ack_delay));
        }
    }

    /// Iterates over the recipients of `message` in `column`, other than the holders of `batch`.
    fn select_recipients<'a>(
        &'a self,
        batch: &'a Batch,
        message: &'a Message,
        column: u8,
    ) -> impl Iterator<Item = Slot> + 'a {
        let recipients =
            message.recipients.iter().copied().filter(move |&slot| self.backups.get_column(slot) == column);
        recipients.filter(|&slot| batch.copies.iter().all(|copy| copy.slot != slot))
    }

    /// Returns whether the batch's records have been released. Without enough backups, its payloads stay in the log.
    fn release_batch(&mut self, context: &Context, peers: &Peers, batch: &Batch) -> bool {
        let copy_count = context.config.settings.commit_copies;
        let held = batch.copies.iter().filter(|copy| copy.state == CopyState::Held);
        let holders =
            Holders { position: batch.position, slots: held.map(|copy| copy.slot).take(copy_count).collect() };
        let is_backed_up = holders.slots.len() == copy_count && !peers.sequencer.replicas.followers.is_empty();
        if !is_backed_up
            && batch.count_copies(|state| state != CopyState::Late) >= copy_count
            && batch.count_copies(|state| matches!(state, CopyState::Sent(_))) > 0
        {
            return false;
        }
        let is_external = |submission: &Submission| is_backed_up && submission.message.is_some();
        let output = self.released.get_tail();
        for run in batch.submissions.chunk_by(|first, second| is_external(first) == is_external(second)) {
            if is_external(&run[0]) {
                write_descriptors(
                    output,
                    &holders,
                    run.iter().flat_map(|each| &each.message).map(Message::get_descriptor),
                );
            } else {
                run.iter().for_each(|submission| output.extend_from_slice(&submission.records));
            }
        }
        true
    }
}
