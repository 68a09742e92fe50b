//! Merges the history's pages with the live events that wait behind a replay. See `journal/replay-handover.md`.
//!
//! Up to the join, a page's messages are REPLAYED frames. After it, a page is a *refill*: it provides the messages of
//! the kept positions, and no others.
//!
//! Invariant: the output queue continues the client's stream without a gap. A held entry leaves its queue only from the
//! front, and a kept position only together with its message.

use ordercast_wire::Reader;
use ordercast_wire::event::MESSAGE_FRAME;
use ordercast_wire::frame::HEADER_BYTES;
use ordercast_wire::lease::is_election_group;
use ordercast_wire::limits::DIRECT_ADDRESS_PREFIX;
use ordercast_wire::subscription::{HistoryGap, SUBSCRIPTION_FRAME, SubscriptionEvent, Target};

use super::encode_event;
use super::event_queue::{Entry, EventQueue};
use super::targets::{LiveTargets, estimate_target_bytes};
use crate::format::connection_record::OwnedTarget;
use crate::format::messages::history::Span;
use crate::format::routing::Route;
use crate::history::ReplayPage;

const TYPE_OFFSET: usize = HEADER_BYTES - 1;

/// A refill has passed a kept position without its message.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct MissingMessage;

pub(super) struct Handover {
    /// Those of the SUBSCRIBE, and their estimated size, until the replay has reached the join.
    replay_targets: Vec<OwnedTarget>,
    replay_target_bytes: usize,
    live_targets: LiveTargets,
    /// The connection's id, unless it receives its own messages.
    omitted_sender_id: Option<u64>,
    /// The end of the last page up to the join.
    pub position: Option<u64>,
    pub join_position: Option<u64>,
    /// Whether HISTORY_UNAVAILABLE has ended the REPLAYED frames.
    pub has_gap: bool,
    held: EventQueue,
    last_kept_position: u64,
    pub output: EventQueue,
}

/// Every event starts with its position. In a message, the sender's id follows.
pub(super) fn read_field(frame: &[u8], index: usize) -> u64 {
    Reader(&frame[HEADER_BYTES + index * size_of::<u64>()..]).read_u64().expect("the frame has the field")
}

/// Whether `frame` is a message that a filter of the connection's targets finds in the history.
fn is_refillable(frame: &[u8]) -> bool {
    let is_special = |name: &[u8]| name.first() == Some(&(DIRECT_ADDRESS_PREFIX as u8)) || is_election_group(name);
    frame[TYPE_OFFSET] == MESSAGE_FRAME
        && Route::decode(&frame[HEADER_BYTES + size_of::<u64>()..])
            .is_ok_and(|route| !route.iterate_names().any(is_special))
}

impl Handover {
    pub fn new(targets: &[Target], connection_id: u64, receives_own_messages: bool) -> Self {
        Self {
            replay_targets: targets.iter().map(|&target| target.into()).collect(),
            replay_target_bytes: targets.iter().copied().map(estimate_target_bytes).sum(),
            live_targets: LiveTargets::new(connection_id),
            omitted_sender_id: (!receives_own_messages).then_some(connection_id),
            position: None,
            join_position: None,
            has_gap: false,
            held: EventQueue::default(),
            last_kept_position: 0,
            output: EventQueue::default(),
        }
    }

    /// Whether the held entries are all that remains to be merged.
    pub fn has_reached_join(&self) -> bool {
        self.join_position.is_some() && (self.has_gap || self.position == self.join_position)
    }

    pub fn is_complete(&self) -> bool {
        self.has_reached_join() && self.held.is_empty() && self.output.is_empty()
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.held.get_size() + self.output.get_size()
    }

    /// The history has two more copies of the targets of a pass.
    pub fn estimate_target_bytes(&self) -> usize {
        let [replay_bytes, live_bytes] = [self.replay_target_bytes, self.live_targets.byte_count];
        replay_bytes + live_bytes + 2 * replay_bytes.max(live_bytes)
    }

    /// Lists the targets of the next pass.
    pub fn list_targets(&self) -> Vec<Target<'_>> {
        match self.has_reached_join() {
            true => self.live_targets.list_targets(),
            false => self.replay_targets.iter().map(OwnedTarget::as_target).collect(),
        }
    }

    /// Returns the span of all kept positions, if the first of them is the next event.
    pub fn find_refill_span(&self) -> Option<Span> {
        let entry = self.held.peek_entry().filter(|entry| entry.frame.is_none() && self.has_reached_join())?;
        Some(Span { after: entry.position - 1, through: self.last_kept_position })
    }

    /// Appends a live event. With `is_over_share`, a message after the join is kept as its position.
    pub fn hold_event(&mut self, position: u64, frame: &[u8], is_over_share: bool) {
        if is_over_share && self.join_position.is_some() && is_refillable(frame) {
            self.last_kept_position = position;
            self.held.push_entry(Entry { position, frame: None });
        } else {
            self.live_targets.record_held_frame(frame);
            self.held.push_entry(Entry { position, frame: Some(frame) });
        }
    }

    /// Appends `frame` to the output queue.
    fn push_frame(&mut self, frame: &[u8]) {
        self.output.push_entry(Entry { position: 0, frame: Some(frame) });
    }

    /// Moves held frames to the output queue, up to `max_position`, a kept position, or a size of `max_bytes` there.
    /// Returns whether the last one is a message at `max_position`.
    fn merge_held_frames(&mut self, max_position: u64, max_bytes: usize) -> bool {
        let mut is_message_at_position = false;
        while self.output.get_size() < max_bytes
            && let Some(entry @ Entry { position, frame: Some(frame) }) = self.held.peek_entry()
            && position <= max_position
        {
            // The start of the replay has stated these subscriptions.
            let is_repeated = frame[TYPE_OFFSET] == SUBSCRIPTION_FRAME
                && self.position.is_some()
                && self.join_position.is_none_or(|join_position| position <= join_position);
            if !is_repeated {
                self.output.push_entry(entry);
            }
            self.live_targets.record_merged_frame(frame);
            is_message_at_position = (frame[TYPE_OFFSET], position) == (MESSAGE_FRAME, max_position);
            self.held.pop_entry();
        }
        is_message_at_position
    }

    /// Moves the held frames that wait for no message to the output queue, until that has `max_bytes`.
    pub fn fill_output(&mut self, max_bytes: usize) {
        if self.has_reached_join() {
            (self.replay_targets, self.replay_target_bytes) = (Vec::new(), 0);
            self.merge_held_frames(u64::MAX, max_bytes);
        }
    }

    pub fn report_gap(&mut self, reason: HistoryGap) {
        self.has_gap = true;
        self.push_frame(&encode_event(SubscriptionEvent::HistoryUnavailable(reason)));
    }

    /// After an error, the client must get no further event.
    pub fn merge_page(&mut self, page: &ReplayPage) -> Result<(), MissingMessage> {
        if self.has_reached_join() {
            return self.merge_refill(page);
        }
        if self.position.replace(page.through).is_none() {
            self.push_start(page.after);
        }
        for frame in page.frames {
            // A message that also has the connection's direct address, or a group of an earlier record, is held too.
            if !self.merge_held_frames(read_field(frame, 0), usize::MAX)
                && Some(read_field(frame, 1)) != self.omitted_sender_id
            {
                self.push_frame(frame);
            }
        }
        if self.join_position != Some(page.through) && page.through > page.after {
            self.merge_held_frames(page.through, usize::MAX);
            self.push_frame(&encode_event(SubscriptionEvent::Progress { position: page.through, is_replaying: true }));
        }
        Ok(())
    }

    /// Appends the frames that state the start of the replay.
    fn push_start(&mut self, position: u64) {
        // A direct message can precede the start of the history. No message has the position of the join.
        self.merge_held_frames(position - u64::from(self.join_position == Some(position)), usize::MAX);
        for index in 0..self.replay_targets.len() {
            if let Target::Prefix(prefix) = self.replay_targets[index].as_target() {
                self.push_frame(&encode_event(SubscriptionEvent::Subscription {
                    position,
                    is_subscribed: true,
                    prefix,
                }));
            }
        }
        self.push_frame(&encode_event(SubscriptionEvent::Progress { position, is_replaying: true }));
    }

    /// Merges the held frames up to `max_position`, and returns the kept position that stops this.
    fn merge_to_kept_position(&mut self, max_position: u64) -> Option<u64> {
        self.merge_held_frames(max_position, usize::MAX);
        self.held.peek_entry().map(|entry| entry.position).filter(|&position| position <= max_position)
    }

    fn merge_refill(&mut self, page: &ReplayPage) -> Result<(), MissingMessage> {
        let mut message = Vec::new();
        for frame in page.frames {
            let position = read_field(frame, 0);
            match self.merge_to_kept_position(position) {
                Some(kept_position) if kept_position < position => return Err(MissingMessage),
                Some(_) => {
                    (*frame).clone_into(&mut message);
                    message[TYPE_OFFSET] = MESSAGE_FRAME;
                    self.push_frame(&message);
                    self.held.pop_entry();
                }
                None => {}
            }
        }
        self.merge_to_kept_position(page.through).map_or(Ok(()), |_| Err(MissingMessage))
    }
}

#[cfg(test)]
mod tests;
