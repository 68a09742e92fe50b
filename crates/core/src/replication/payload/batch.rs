//! One batch of an intake: the copies of its payloads on the backups, their pushes, and its descriptors.
//!
//! The holders of a group tend to fail together. So a batch with a recipient also goes to an *extra replica*, which answers
//! like a backup. Nothing waits for the pushes: they travel while the ring orders the descriptors.
//!
//! A small batch goes to a second extra replica too, so that its release need not wait for the slowest answer. It stays
//! until that answer arrives or is late, and an extra replica then pushes the late backup's column.

use std::net::SocketAddr;
use std::time::Duration;

use smallvec::SmallVec;

use super::add_recipients;
use super::backups::{Backups, Candidate};
use super::links::{LinkMessage, Links, get_max_transfer_time};
use super::splitter::{Message, Submission};
use super::store::PayloadStore;
use crate::Time;
use crate::base::daemon_set::Slot;
use crate::format::descriptor::{Holders, write_descriptors};
use crate::format::message_checksum::is_message_checksum_valid;
use crate::sequencer::{Columns, Sequencer};
use crate::transport::context::Context;

/// A batch is released without a further copy after this many extra replicas were late.
const MAX_EXTRA_REPLICA_COUNT: u8 = 3;
/// A further copy of a larger batch would take longer than the stalls that it avoids.
const MAX_HEDGED_BYTES: usize = 64 << 10;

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

fn is_held(state: CopyState) -> bool {
    state == CopyState::Held
}

/// Whether the copy exists, or still can in time.
fn is_expected(state: CopyState) -> bool {
    state != CopyState::Late
}

type HolderSlots = SmallVec<[Slot; 8]>;

struct BackupCopy {
    slot: Slot,
    address: SocketAddr,
    /// The replicas to which it pushes the batch.
    column: Option<u8>,
    is_extra: bool,
    state: CopyState,
}

/// Consecutive submissions that share their holders.
pub(super) struct Batch {
    pub number: u64,
    /// The sequencer's position when it was taken.
    position: u64,
    submissions: Vec<Submission>,
    /// The incarnations of their origins.
    pub origins: SmallVec<[u64; 8]>,
    pub byte_count: usize,
    /// Includes this upstream's own, unless it is ineligible.
    copies: SmallVec<[BackupCopy; 8]>,
    /// Those of `position`. With later ones, a second pusher would miss recipients of the first.
    columns: Columns,
    first_ack_delay: Option<Duration>,
    /// How many further extra replicas may be tried, with the present one. It is zero if the batch needs none.
    extra_attempt_count: u8,
    pub is_released: bool,
}

impl Batch {
    /// For tests: changes the first group name of each message.
    pub fn corrupt_group_names(&mut self) {
        for message in self.submissions.iter_mut().filter_map(|submission| submission.message.as_mut()) {
            let names_offset =
                message.get_route().get_encoded_names().as_ptr().addr() - message.payload.as_ptr().addr();
            let mut payload = message.payload.to_vec();
            payload[names_offset + 1] ^= 1;
            message.payload = payload.into();
        }
    }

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
            column: Some(backups.columns.get_column(peers.slot)),
            is_extra: false,
            state: CopyState::Held,
        };
        let copies = [own_copy].into_iter().filter(|_| sequencer.is_holder_since(peers.slot, position)).collect();
        let mut origins: SmallVec<_> = submissions.iter().map(Submission::get_origin).collect();
        origins.sort_unstable();
        origins.dedup();
        let mut batch = Self {
            number,
            position,
            submissions,
            origins,
            byte_count,
            copies,
            columns: backups.columns.clone(),
            first_ack_delay: None,
            extra_attempt_count: 0,
            is_released: false,
        };
        for message in batch.submissions.iter_mut().filter_map(|submission| submission.message.as_mut()) {
            if let Some(recipients) = peers.store.insert_own(message.id, position, &message.payload) {
                recipients.insert(peers.slot);
                let destinations = sequencer.route_message(message.get_route());
                message.recipients = add_recipients(sequencer, &destinations, recipients);
                if !destinations.is_empty() {
                    batch.extra_attempt_count = MAX_EXTRA_REPLICA_COUNT;
                }
            }
        }
        let own_column = batch.copies.first().and_then(|copy| copy.column);
        let is_hedged = batch.extra_attempt_count > 0 && byte_count <= MAX_HEDGED_BYTES;
        batch.add_copies(context, peers, backups, batch.count_required_copies(context) + usize::from(is_hedged));
        for message in batch.iterate_messages() {
            let recipients = batch.select_recipients(message, own_column);
            peers.links.push_payload(sequencer, (message.id, position), &message.payload, recipients);
        }
        batch
    }

    fn iterate_messages(&self) -> impl Iterator<Item = &Message> {
        self.submissions.iter().filter_map(|submission| submission.message.as_ref())
    }

    fn count_copies(&self, is_match: impl Fn(CopyState) -> bool) -> usize {
        self.copies.iter().filter(|copy| is_match(copy.state)).count()
    }

    /// Returns up to `copy_count` of the copies that `is_match` accepts, which no single failure domain can destroy.
    fn select_holders(&self, sequencer: &Sequencer, copy_count: usize, is_match: fn(CopyState) -> bool) -> HolderSlots {
        let mut slots = HolderSlots::new();
        for copy in self.copies.iter().filter(|copy| is_match(copy.state)) {
            let is_last = slots.len() + 1 == copy_count && !slots.is_empty();
            if slots.len() < copy_count
                && !(is_last && sequencer.fills_domain(copy.slot, slots.iter().copied(), copy_count))
            {
                slots.push(copy.slot);
            }
        }
        slots
    }

    /// The number of holders, and of the extra replica.
    fn count_required_copies(&self, context: &Context) -> usize {
        context.config.settings.commit_copies + usize::from(self.extra_attempt_count > 0)
    }

    pub fn is_awaiting_backups(&self) -> bool {
        !self.is_released && self.copies.iter().any(|copy| copy.state != CopyState::Held)
    }

    pub fn is_finished(&self) -> bool {
        self.is_released && self.count_copies(is_expected) == self.count_copies(is_held)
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
        let is_awaited = |copy: &BackupCopy| copy.address == peer && matches!(copy.state, CopyState::Sent(_));
        if let Some(index) = self.copies.iter().position(is_awaited) {
            self.bypass_copy(context, backups, index);
        }
    }

    /// Makes the next [`Self::send_copies`] use another replica instead of that of the copy at `index`.
    fn bypass_copy(&mut self, context: &mut Context, backups: &mut Backups, index: usize) {
        let copy = &mut self.copies[index];
        copy.state = CopyState::Late;
        self.extra_attempt_count = self.extra_attempt_count.saturating_sub(copy.is_extra.into());
        backups.avoid_backup(context, copy.slot);
        context.counters.backup_bypass_count += 1;
    }

    /// Replaces the copies that are late.
    pub fn send_copies(&mut self, context: &mut Context, peers: &mut Peers, backups: &mut Backups) {
        let sequencer = peers.sequencer;
        self.copies.retain(|copy| sequencer.is_holder_since(copy.slot, self.position));
        // Until one has arrived, further copies of a large batch would only divide a slow link among more.
        let copied_bytes = if self.first_ack_delay.is_none() { self.byte_count * self.copies.len() } else { 0 };
        let transfer_time = get_max_transfer_time(copied_bytes);
        for index in 0..self.copies.len() {
            if let CopyState::Sent(sent_at) = self.copies[index].state
                && context
                    .check_deadline(backups.get_bypass_time(context, sent_at, self.first_ack_delay) + transfer_time)
            {
                self.bypass_copy(context, backups, index);
            }
        }
        if !self.is_released {
            self.add_copies(context, peers, backups, self.count_required_copies(context));
        }
        while let Some(column) = self.find_free_column()
            && let Some(index) = self.copies.iter().position(|copy| is_held(copy.state) && copy.column.is_none())
        {
            self.copies[index].column = Some(column);
            self.send_copy(peers, &self.copies[index]);
        }
    }

    fn find_free_column(&self) -> Option<u8> {
        self.columns.iterate_columns().find(|&column| self.is_column_free(column))
    }

    fn is_column_free(&self, column: u8) -> bool {
        self.copies.iter().all(|copy| !is_expected(copy.state) || copy.column != Some(column))
    }

    /// Sends the payloads to further replicas, until `target_count` have them or are not late, and include the holders.
    fn add_copies(&mut self, context: &mut Context, peers: &mut Peers, backups: &Backups, target_count: usize) {
        let (now, sequencer, copy_count) = (context.now, peers.sequencer, context.config.settings.commit_copies);
        let previous_count = self.copies.len();
        while self.iterate_messages().next().is_some() && !sequencer.replicas.followers.is_empty() {
            let holders = self.select_holders(sequencer, copy_count, is_expected);
            let needs_holder = holders.len() < copy_count;
            if !needs_holder && self.count_copies(is_expected) >= target_count {
                break;
            }
            let is_usable = |slot| {
                sequencer.is_holder_since(slot, self.position)
                    && !(needs_holder && sequencer.fills_domain(slot, holders.iter().copied(), copy_count))
                    && self.copies.iter().all(|copy| copy.slot != slot)
                    && !peers.links.get_link(sequencer, slot).is_window_full()
            };
            let Some(&Candidate { slot, address, .. }) = backups.select_backup(now, is_usable) else { break };
            // A substitute takes over the pushes of the backup that it replaces.
            let column = Some(self.columns.get_column(slot))
                .filter(|&own| self.is_column_free(own))
                .or_else(|| self.find_free_column());
            self.copies.push(BackupCopy {
                slot,
                address,
                column,
                is_extra: !needs_holder,
                state: CopyState::Sent(now),
            });
        }
        for copy in &self.copies[previous_count..] {
            self.send_copy(peers, copy);
            context.wake_at(backups.get_bypass_time(context, now, self.first_ack_delay));
        }
    }

    fn send_copy(&self, peers: &mut Peers, copy: &BackupCopy) {
        let link = peers.links.get_link(peers.sequencer, copy.slot);
        for message @ Message { id, payload, .. } in self.iterate_messages() {
            let recipients = self.select_recipients(message, copy.column).collect();
            link.queue_message(&LinkMessage::Payload { id: *id, position: self.position, recipients, bytes: payload });
        }
        link.send_now(&LinkMessage::BackupRequest(self.number));
    }

    /// Iterates over the recipients of `message` in `column`, other than those with a copy.
    fn select_recipients<'a>(&'a self, message: &'a Message, column: Option<u8>) -> impl Iterator<Item = Slot> + 'a {
        let recipients =
            message.recipients.iter().copied().filter(move |&slot| Some(self.columns.get_column(slot)) == column);
        recipients.filter(|&slot| self.copies.iter().all(|copy| copy.slot != slot))
    }

    /// Appends the records to `output` and returns true, unless a backup or the extra replica has yet to answer. Without
    /// enough backups, the payloads stay in the log.
    pub fn release_records(&self, context: &Context, sequencer: &Sequencer, output: &mut Vec<u8>) -> bool {
        let copy_count = context.config.settings.commit_copies;
        let holders = Holders { position: self.position, slots: self.select_holders(sequencer, copy_count, is_held) };
        let is_backed_up = holders.slots.len() == copy_count && !sequencer.replicas.followers.is_empty();
        let is_complete = is_backed_up && self.count_copies(is_held) >= self.count_required_copies(context);
        let is_answer_expected = self.count_copies(is_expected) > self.count_copies(is_held)
            && self.select_holders(sequencer, copy_count, is_expected).len() == copy_count;
        if !is_complete && is_answer_expected {
            return false;
        }
        // A descriptor of a corrupt payload could name other groups. The records have their origins' checksums instead.
        let uses_descriptors =
            is_backed_up && self.iterate_messages().all(|message| is_message_checksum_valid(&message.payload));
        debug_assert!(
            !is_backed_up || sequencer.list_replacements(&holders).is_empty(),
            "{holders:?} are insufficient"
        );
        let is_external = |submission: &Submission| uses_descriptors && submission.message.is_some();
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
