//! One batch of an intake: the copies of its payloads on the backups, their pushes, and its descriptors.

use std::net::SocketAddr;
use std::time::Duration;

use smallvec::SmallVec;

use super::add_recipients;
use super::backups::{Backups, Candidate};
use super::links::{LinkMessage, Links, get_max_transfer_time};
use super::splitter::{Message, Submission};
use super::store::PayloadStore;
use crate::Time;
use crate::context::Context;
use crate::daemon_set::Slot;
use crate::descriptor::{Holders, write_descriptors};
use crate::sequencer::Sequencer;

/// What a batch uses of its replica.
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

/// Consecutive submissions that share their holders.
pub(super) struct Batch {
    pub number: u64,
    /// The sequencer's position when it was taken.
    position: u64,
    submissions: Vec<Submission>,
    pub byte_count: usize,
    /// Includes this upstream's own, unless it is ineligible.
    copies: SmallVec<[BackupCopy; 8]>,
    first_ack_delay: Option<Duration>,
}

/// Makes the next [`Batch::send_copies`] use another backup in place of that of `copy`.
fn bypass_copy(context: &mut Context, backups: &mut Backups, copy: &mut BackupCopy) {
    copy.state = CopyState::Late;
    backups.avoid_backup(context, copy.slot);
    context.counters.backup_bypass_count += 1;
}

impl Batch {
    /// Stores the payloads of `submissions`, and sends them to the backups and to the recipients in this upstream's column.
    pub fn send_submissions(
        context: &mut Context,
        peers: &mut Peers,
        backups: &mut Backups,
        number: u64,
        submissions: Vec<Submission>,
    ) -> Self {
        let (sequencer, position) = (peers.sequencer, peers.sequencer.position);
        let byte_count = submissions.iter().map(|submission| submission.records.len()).sum();
        let own_copy = BackupCopy {
            slot: peers.slot,
            address: context.config.address,
            column: backups.get_column(peers.slot),
            state: CopyState::Held,
        };
        let copies = [own_copy].into_iter().filter(|_| sequencer.is_holder_since(peers.slot, position)).collect();
        let mut batch = Self { number, position, submissions, byte_count, copies, first_ack_delay: None };
        for message in batch.submissions.iter_mut().filter_map(|submission| submission.message.as_mut()) {
            if let Some(recipients) = peers.store.insert_own(message.id, position, &message.payload) {
                recipients.insert(peers.slot);
                message.recipients =
                    add_recipients(sequencer, &sequencer.route_message(message.get_route()), recipients);
            }
        }
        let own_column = batch.copies.first().map(|copy| copy.column);
        batch.send_copies(context, peers, backups);
        if let Some(column) = own_column {
            for message in batch.iterate_messages() {
                let recipients = batch.select_recipients(backups, message, column);
                peers.links.push_payload(sequencer, (message.id, position), &message.payload, recipients);
            }
        }
        batch
    }

    fn iterate_messages(&self) -> impl Iterator<Item = &Message> {
        self.submissions.iter().filter_map(|submission| submission.message.as_ref())
    }

    fn count_copies(&self, is_match: impl Fn(CopyState) -> bool) -> usize {
        self.copies.iter().filter(|copy| is_match(copy.state)).count()
    }

    pub fn is_awaiting_backups(&self) -> bool {
        self.copies.iter().any(|copy| copy.state != CopyState::Held)
    }

    /// If this is the first answer that is not late, returns when its copy was sent. A delay since the first copy would
    /// include the waits for bypassed backups, and lengthen the next ones.
    pub fn record_ack(&mut self, now: Time, peer: SocketAddr) -> Option<Time> {
        let copy = self.copies.iter_mut().find(|copy| copy.address == peer)?;
        match std::mem::replace(&mut copy.state, CopyState::Held) {
            CopyState::Sent(sent_at) if self.first_ack_delay.is_none() => {
                self.first_ack_delay = Some(now - sent_at);
                Some(sent_at)
            }
            _ => None,
        }
    }

    /// Bypasses that backup now. The timeout of a large batch is seconds, for each backup in turn.
    pub fn handle_refusal(&mut self, context: &mut Context, backups: &mut Backups, peer: SocketAddr) {
        let is_awaited = |copy: &&mut BackupCopy| copy.address == peer && matches!(copy.state, CopyState::Sent(_));
        if let Some(copy) = self.copies.iter_mut().find(is_awaited) {
            bypass_copy(context, backups, copy);
        }
    }

    /// Sends the payloads to further backups, until `commit_copies` hold them or are not late.
    pub fn send_copies(&mut self, context: &mut Context, peers: &mut Peers, backups: &mut Backups) {
        let (now, sequencer) = (context.now, peers.sequencer);
        self.copies.retain(|copy| sequencer.is_holder_since(copy.slot, self.position));
        // Until one has arrived, further copies of a large batch would only divide a slow link among more.
        let copied_bytes = if self.first_ack_delay.is_none() { self.byte_count * self.copies.len() } else { 0 };
        let transfer_time = get_max_transfer_time(copied_bytes);
        for copy in &mut self.copies {
            if let CopyState::Sent(sent_at) = copy.state
                && context
                    .check_deadline(backups.get_bypass_time(context, sent_at, self.first_ack_delay) + transfer_time)
            {
                bypass_copy(context, backups, copy);
            }
        }
        let previous_count = self.copies.len();
        while self.iterate_messages().next().is_some()
            && !sequencer.replicas.followers.is_empty()
            && self.count_copies(|state| state != CopyState::Late) < context.config.settings.commit_copies
        {
            let is_usable = |slot| {
                let (holders, copy_count) =
                    (self.copies.iter().map(|copy| copy.slot), context.config.settings.commit_copies);
                sequencer.is_holder_since(slot, self.position)
                    && !sequencer.fills_domain(slot, holders, copy_count)
                    && self.copies.iter().all(|copy| copy.slot != slot)
                    && !peers.links.get_link(sequencer, slot).is_window_full()
            };
            let Some(&Candidate { slot, address, .. }) = backups.select_backup(now, is_usable) else { break };
            // A substitute takes over the pushes of the backup that it replaces.
            let is_free =
                |column: &u8| self.copies.iter().all(|copy| copy.state == CopyState::Late || copy.column != *column);
            let column = [backups.get_column(slot)].into_iter().chain(0..u8::MAX).find(is_free).unwrap_or(0);
            self.copies.push(BackupCopy { slot, address, column, state: CopyState::Sent(now) });
        }
        for copy in &self.copies[previous_count..] {
            let link = peers.links.get_link(sequencer, copy.slot);
            for message @ Message { id, payload, .. } in self.iterate_messages() {
                let recipients = self.select_recipients(backups, message, copy.column).collect();
                link.queue_message(&LinkMessage::Payload {
                    id: *id,
                    position: self.position,
                    recipients,
                    bytes: payload,
                });
            }
            link.send_now(&LinkMessage::BackupRequest(self.number));
            context.wake_at(backups.get_bypass_time(context, now, self.first_ack_delay));
        }
    }

    /// Iterates over the recipients of `message` in `column`, other than the holders.
    fn select_recipients<'a>(
        &'a self,
        backups: &'a Backups,
        message: &'a Message,
        column: u8,
    ) -> impl Iterator<Item = Slot> + 'a {
        let recipients = message.recipients.iter().copied().filter(move |&slot| backups.get_column(slot) == column);
        recipients.filter(|&slot| self.copies.iter().all(|copy| copy.slot != slot))
    }

    /// Appends the records to `output` and returns true, unless backups have yet to answer. Without enough backups, the
    /// payloads stay in the log.
    pub fn release_records(&self, context: &Context, sequencer: &Sequencer, output: &mut Vec<u8>) -> bool {
        let copy_count = context.config.settings.commit_copies;
        let held = self.copies.iter().filter(|copy| copy.state == CopyState::Held);
        let holders = Holders { position: self.position, slots: held.map(|copy| copy.slot).take(copy_count).collect() };
        let is_backed_up = holders.slots.len() == copy_count && !sequencer.replicas.followers.is_empty();
        if !is_backed_up
            && self.count_copies(|state| state != CopyState::Late) >= copy_count
            && self.count_copies(|state| matches!(state, CopyState::Sent(_))) > 0
        {
            return false;
        }
        let is_external = |submission: &Submission| is_backed_up && submission.message.is_some();
        for run in self.submissions.chunk_by(|first, second| is_external(first) == is_external(second)) {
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
