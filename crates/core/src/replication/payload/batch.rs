//! One batch of an intake: the copies of its payloads on the backups, their pushes, and its descriptors.
//!
//! The holders of a group tend to fail together. So a payload that a daemon outside them needs has a further copy before
//! its descriptor is submitted: on a recipient's upstream, or else on an *extra replica*.

use std::net::SocketAddr;
use std::time::Duration;

use smallvec::SmallVec;

use super::add_recipients;
use super::backups::{Backups, Candidate};
use super::links::{LinkMessage, Links, Recipients, get_max_transfer_time};
use super::pushes::{PushWait, get_max_push_time};
use super::splitter::{Message, Submission};
use super::store::PayloadStore;
use crate::Time;
use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::descriptor::{Holders, write_descriptors};
use crate::format::message_checksum::is_message_checksum_valid;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// A batch is released without a further copy after this many extra replicas have been late.
const MAX_EXTRA_REPLICA_COUNT: usize = 3;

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
    /// Whether it has pushes, and has not reported their end.
    is_pushing: bool,
}

/// Consecutive submissions that share their holders.
pub(super) struct Batch {
    pub number: u64,
    /// The sequencer's position when it was taken.
    position: u64,
    pub taken_at: Time,
    submissions: Vec<Submission>,
    /// The incarnations of their origins.
    pub origins: SmallVec<[u64; 8]>,
    pub byte_count: usize,
    /// Includes this upstream's own, unless it is ineligible.
    copies: SmallVec<[BackupCopy; 8]>,
    first_ack_delay: Option<Duration>,
    /// When the last backup has answered.
    acked_at: Time,
    /// This upstream's own pushes to its column.
    push_wait: Option<PushWait>,
    /// The recipients that have received their pushes.
    confirmed_slots: DaemonSet,
    extra_slots: Recipients,
    extra_wait: Option<PushWait>,
    confirmed_extra_slots: DaemonSet,
    /// Whether the wait for pushes and extra replicas has ended.
    is_pushed: bool,
}

/// Makes the next [`Batch::send_copies`] use another backup in place of that of `copy`.
fn bypass_copy(context: &mut Context, backups: &mut Backups, copy: &mut BackupCopy) {
    copy.state = CopyState::Late;
    backups.avoid_backup(context, copy.slot);
    context.counters.backup_bypass_count += 1;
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
            column: backups.get_column(peers.slot),
            state: CopyState::Held,
            is_pushing: false,
        };
        let copies = [own_copy].into_iter().filter(|_| sequencer.is_holder_since(peers.slot, position)).collect();
        let mut origins: SmallVec<_> = submissions.iter().map(Submission::get_origin).collect();
        origins.sort_unstable();
        origins.dedup();
        let mut batch = Self {
            number,
            position,
            taken_at: context.now,
            submissions,
            origins,
            byte_count,
            copies,
            first_ack_delay: None,
            acked_at: context.now,
            push_wait: None,
            confirmed_slots: DaemonSet::default(),
            extra_slots: Recipients::new(),
            extra_wait: None,
            confirmed_extra_slots: DaemonSet::default(),
            is_pushed: false,
        };
        for message in batch.submissions.iter_mut().filter_map(|submission| submission.message.as_mut()) {
            if let Some(recipients) = peers.store.insert_own(message.id, position, &message.payload) {
                recipients.insert(peers.slot);
                let destinations = sequencer.route_message(message.get_route());
                message.recipients = add_recipients(sequencer, &destinations, recipients);
                message.has_leaf_recipient =
                    destinations.iterate_slots().any(|slot| !sequencer.replicas.all.contains(slot));
            }
        }
        let own_column = batch.copies.first().map(|copy| copy.column);
        batch.send_copies(context, peers, backups);
        let mut pushed_slots = DaemonSet::default();
        if let Some(column) = own_column {
            for message in batch.iterate_messages() {
                let recipients =
                    batch.select_recipients(backups, message, column).inspect(|&slot| pushed_slots.insert(slot));
                peers.links.push_payload(sequencer, (message.id, position), &message.payload, recipients);
            }
        }
        let holder_slots = DaemonSet::from_iter(batch.copies.iter().map(|copy| copy.slot));
        let lacks_recipient = |message: &Message| {
            message.has_leaf_recipient && message.recipients.iter().all(|&slot| holder_slots.contains(slot))
        };
        batch.push_to_extra_replica(context, peers, backups, lacks_recipient);
        let pushed_slots = Recipients::from_iter(pushed_slots.iterate_slots());
        batch.push_wait = Some(PushWait::new(context.now, sequencer, peers.links, &pushed_slots, byte_count));
        batch
    }

    /// Pushes the messages that `is_selected` accepts to one further replica, and returns whether it has.
    fn push_to_extra_replica(
        &mut self,
        context: &Context,
        peers: &mut Peers,
        backups: &Backups,
        is_selected: impl Fn(&Message) -> bool,
    ) -> bool {
        let sequencer = peers.sequencer;
        if self.extra_slots.len() == MAX_EXTRA_REPLICA_COUNT || !self.iterate_messages().any(&is_selected) {
            return false;
        }
        let is_usable = |slot| {
            !self.extra_slots.contains(&slot)
                && self.copies.iter().all(|copy| copy.slot != slot)
                && self.iterate_messages().all(|message| !is_selected(message) || !message.recipients.contains(&slot))
                && !peers.links.get_link(sequencer, slot).is_silent(context)
        };
        let Some(&Candidate { slot: extra_slot, .. }) = backups.select_backup(context.now, is_usable) else {
            return false;
        };
        self.extra_slots.push(extra_slot);
        let messages = self.submissions.iter_mut().filter_map(|submission| submission.message.as_mut());
        for message in messages.filter(|message| is_selected(message)) {
            peers.links.push_payload(
                sequencer,
                (message.id, self.position),
                &message.payload,
                [extra_slot].into_iter(),
            );
            message.extra_slot = Some(extra_slot);
        }
        self.extra_wait = Some(PushWait::new(context.now, sequencer, peers.links, &[extra_slot], self.byte_count));
        true
    }

    pub fn record_push_ack(&mut self, peer: SocketAddr, confirmed_slots: &[Slot]) {
        if let Some(copy) = self.copies.iter_mut().find(|copy| copy.address == peer && copy.is_pushing) {
            copy.is_pushing = false;
            confirmed_slots.iter().for_each(|&slot| self.confirmed_slots.insert(slot));
        }
    }

    /// Ends the wait for the pushes, or extends it by an extra replica for the payloads that only the holders have.
    pub fn poll_pushes(&mut self, context: &mut Context, peers: &mut Peers, backups: &mut Backups) {
        for (wait, slots) in
            [(&mut self.push_wait, &mut self.confirmed_slots), (&mut self.extra_wait, &mut self.confirmed_extra_slots)]
        {
            let Some(active_wait) = wait else { continue };
            let has_ended = active_wait.poll_links(context, peers.links);
            active_wait.confirmed_slots.drain(..).for_each(|slot| slots.insert(slot));
            wait.take_if(|_| has_ended);
        }
        let copy_count = context.config.settings.commit_copies;
        if self.is_pushed || !self.is_backed_up(context) {
            return;
        }
        let (push_interval, round_trip) = (peers.links.push_interval, backups.ack_delay.get_mean());
        let report_deadline = self.acked_at + 2 * get_max_push_time(push_interval, self.byte_count) + 3 * round_trip;
        let is_waiting = self.push_wait.is_some()
            || self.extra_wait.is_some()
            || (self.copies.iter().any(|copy| copy.state == CopyState::Held && copy.is_pushing)
                && !context.check_deadline(report_deadline));
        // A later push is awaited only for a payload that no other replica has confirmed.
        if is_waiting && !context.check_deadline(self.acked_at + push_interval + round_trip * 3 / 2) {
            return;
        }
        let held_copies = self.copies.iter().filter(|copy| copy.state == CopyState::Held);
        let holder_slots = DaemonSet::from_iter(held_copies.map(|copy| copy.slot));
        let (confirmed_slots, confirmed_extra_slots) =
            (self.confirmed_slots.clone(), self.confirmed_extra_slots.clone());
        let lacks_further_copy = |message: &Message| {
            let mut other_slots = message.recipients.iter().filter(|&&slot| !holder_slots.contains(slot)).peekable();
            holder_slots.count_slots() as usize == copy_count
                && (message.has_leaf_recipient || other_slots.peek().is_some())
                && !other_slots.any(|&slot| confirmed_slots.contains(slot))
                && !message
                    .extra_slot
                    .is_some_and(|slot| confirmed_extra_slots.contains(slot) && !holder_slots.contains(slot))
        };
        if is_waiting && self.iterate_messages().any(lacks_further_copy) {
            return;
        }
        self.is_pushed = !self.push_to_extra_replica(context, peers, backups, lacks_further_copy);
        if !self.is_pushed {
            context.wake_now();
        }
    }

    fn iterate_messages(&self) -> impl Iterator<Item = &Message> {
        self.submissions.iter().filter_map(|submission| submission.message.as_ref())
    }

    fn count_copies(&self, is_match: impl Fn(CopyState) -> bool) -> usize {
        self.copies.iter().filter(|copy| is_match(copy.state)).count()
    }

    pub fn is_backed_up(&self, context: &Context) -> bool {
        self.count_copies(|state| state == CopyState::Held) >= context.config.settings.commit_copies
    }

    pub fn is_awaiting_backups(&self) -> bool {
        self.copies.iter().any(|copy| copy.state != CopyState::Held)
    }

    /// If this is the first answer that is not late, returns when its copy was sent. A delay since the first copy would
    /// include the waits for bypassed backups, and lengthen the next ones.
    pub fn record_ack(&mut self, now: Time, peer: SocketAddr) -> Option<Time> {
        let copy = self.copies.iter_mut().find(|copy| copy.address == peer)?;
        self.acked_at = now;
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
            self.copies.push(BackupCopy { slot, address, column, state: CopyState::Sent(now), is_pushing: false });
        }
        for index in previous_count..self.copies.len() {
            let (copy, mut is_pushing) = (&self.copies[index], false);
            let link = peers.links.get_link(sequencer, copy.slot);
            for message @ Message { id, payload, .. } in self.iterate_messages() {
                let recipients: Recipients = self.select_recipients(backups, message, copy.column).collect();
                is_pushing |= !recipients.is_empty();
                link.queue_message(&LinkMessage::Payload {
                    id: *id,
                    position: self.position,
                    recipients,
                    bytes: payload,
                });
            }
            link.send_now(&LinkMessage::BackupRequest(self.number));
            self.copies[index].is_pushing = is_pushing;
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

    /// Appends the records to `output` and returns true, unless backups or pushes have yet to be answered. Without enough
    /// backups, the payloads stay in the log.
    pub fn release_records(&self, context: &Context, sequencer: &Sequencer, output: &mut Vec<u8>) -> bool {
        let copy_count = context.config.settings.commit_copies;
        let held = self.copies.iter().filter(|copy| copy.state == CopyState::Held);
        let holders = Holders { position: self.position, slots: held.map(|copy| copy.slot).take(copy_count).collect() };
        let is_backed_up = holders.slots.len() == copy_count && !sequencer.replicas.followers.is_empty();
        if is_backed_up && !self.is_pushed && self.iterate_messages().next().is_some() {
            return false;
        }
        if !is_backed_up
            && self.count_copies(|state| state != CopyState::Late) >= copy_count
            && self.count_copies(|state| matches!(state, CopyState::Sent(_))) > 0
        {
            return false;
        }
        // A descriptor of a corrupt payload could name other groups. The records have their origins' checksums instead.
        let uses_descriptors =
            is_backed_up && self.iterate_messages().all(|message| is_message_checksum_valid(&message.payload));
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
