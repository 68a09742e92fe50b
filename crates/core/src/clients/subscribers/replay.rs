//! One connection's replay, from its SUBSCRIBE until its live events. See `journal/replay-and-join.md`.
//!
//! 1. A query gives the cluster's present position.
//! 2. The replay runs at the reader's pace, while the SUBSCRIBE and the later requests wait in the daemon.
//! 3. Once the rest is small, the SUBSCRIBE is ordered, at `join_position`. Its events are held from then on.
//! 4. The replay continues up to that position, and the held events follow.
//!
//! Invariant: the client has every event up to `position`, and none after that. So any end leaves no gap.

use std::time::Duration;

use ordercast_wire::Reader;
use ordercast_wire::buffer::ByteQueue;
use ordercast_wire::event::MESSAGE_FRAME;
use ordercast_wire::frame::{HEADER_BYTES, peek_frame};
use ordercast_wire::subscription::{HistoryGap, SUBSCRIPTION_FRAME, Start, SubscriptionEvent, Target};

use super::encode_event;
use crate::clients::submission::ClientTable;
use crate::format::prefix_table::OwnedPrefix;
use crate::history::{ReplayPage, Replays};
use crate::transport::context::Context;
use crate::{ClientKey, CopyBacklog, Output, ResumptionFailure, Time};

/// The time without a page after which the SUBSCRIBE is ordered anyway, if later requests wait behind it. Their client may
/// be blocked in a send, and so not read.
const BLOCKING_STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The same without such requests. The rule for slow readers then applies to a reader that has stopped.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// After a pass that has taken no longer, the held events wait for much less than a reader's allowed lag, whatever their size.
const SHORT_PASS_DURATION: Duration = Duration::from_millis(250);
/// The most unread bytes that a replay causes, unless a message is larger.
const MAX_UNREAD_BYTES: usize = 2 << 20;
const SHORT_MEMORY_UNREAD_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
enum ReplayPhase {
    New,
    /// The daemon's position can be older than the cursor, until the connection's query has a position.
    QueryingPosition,
    /// The history has no request.
    Idle,
    Reading,
    /// The history waits for space in the reader's queue.
    Paused,
    /// The client has been told of a gap. Only the join remains.
    Failed,
    /// The client takes no further event.
    Closed,
}

pub(crate) struct Replay {
    client: ClientKey,
    start: Start,
    groups: Vec<String>,
    prefixes: Vec<OwnedPrefix>,
    /// The connection's id, unless it receives its own messages.
    omitted_sender_id: Option<u64>,
    phase: ReplayPhase,
    /// That of the last PROGRESS.
    position: Option<u64>,
    /// The start of the last *pass*, which reads up to the daemon's position at that time, its size so far, and that
    /// of the one before. A size is `usize::MAX` if there is no such pass.
    pass_started_at: Option<Time>,
    pass_bytes: usize,
    previous_pass_bytes: usize,
    /// The time of the first poll that has seen `position`, with that value.
    last_advance: Option<(Option<u64>, Time)>,
    is_join_submitted: bool,
    pub(super) join_position: Option<u64>,
    /// Ascending in position. The caller's limits for the client's unread events bound them.
    held_events: ByteQueue,
}

/// Every held or replayed frame starts with its position. In a message, the sender's id follows.
fn read_field(frame: &[u8], index: usize) -> u64 {
    Reader(&frame[HEADER_BYTES + index * size_of::<u64>()..]).read_u64().expect("the frame has the field")
}

impl Replay {
    pub fn new(client: ClientKey, start: Start, targets: &[Target], omitted_sender_id: Option<u64>) -> Self {
        let (mut groups, mut prefixes) = (Vec::new(), Vec::new());
        for &target in targets {
            match target {
                Target::Group(group) => groups.push(group.to_owned()),
                Target::Prefix(prefix) => prefixes.push(OwnedPrefix::from(prefix)),
            }
        }
        Self {
            client,
            start,
            groups,
            prefixes,
            omitted_sender_id,
            phase: ReplayPhase::New,
            position: None,
            pass_started_at: None,
            pass_bytes: usize::MAX,
            previous_pass_bytes: usize::MAX,
            last_advance: None,
            is_join_submitted: false,
            join_position: None,
            held_events: ByteQueue::default(),
        }
    }

    pub(super) fn hold_event(&mut self, output: &mut dyn Output, frame: &[u8]) {
        if self.phase == ReplayPhase::Closed {
            return;
        }
        self.held_events.get_tail().extend_from_slice(frame);
        output.record_held_bytes(self.client, self.held_events.get_size());
        if output.get_receive_space(self.client).is_none() {
            (self.phase, self.held_events) = (ReplayPhase::Closed, ByteQueue::default());
        }
    }

    /// Delivers the held events up to `position`, and returns whether the last of them is a message at `position`.
    fn release_events(&mut self, output: &mut dyn Output, position: u64) -> bool {
        let mut is_message_at_position = false;
        while let Some(frame) =
            peek_frame(self.held_events.get_bytes()).filter(|frame| read_field(frame, 0) <= position)
        {
            let (frame_bytes, frame_type, frame_position) =
                (frame.len(), frame[HEADER_BYTES - 1], read_field(frame, 0));
            output.record_held_bytes(self.client, self.held_events.get_size() - frame_bytes);
            // The start of the replay has stated these subscriptions.
            let is_repeated = frame_type == SUBSCRIPTION_FRAME
                && self.position.is_some()
                && self.join_position.is_none_or(|join_position| frame_position <= join_position);
            if !is_repeated {
                output.deliver_frame(self.client, frame);
            }
            is_message_at_position = (frame_type, frame_position) == (MESSAGE_FRAME, position);
            self.held_events.discard(frame_bytes);
        }
        is_message_at_position
    }

    fn deliver_event(&self, output: &mut dyn Output, event: SubscriptionEvent) {
        output.deliver_frame(self.client, &encode_event(event));
    }

    /// Returns the size of the next page, or 0 while the reader has over half of what a replay may leave unread.
    fn compute_page_bytes(&self, output: &mut dyn Output) -> usize {
        let space = output.get_receive_space(self.client).filter(|_| output.get_copy_backlog() == CopyBacklog::Low);
        let Some(space) = space else { return 0 };
        let max_unread_bytes = if space.is_memory_short { SHORT_MEMORY_UNREAD_BYTES } else { MAX_UNREAD_BYTES };
        let max_unread_bytes = max_unread_bytes.min(space.limit_bytes / 2);
        if space.unread_bytes <= max_unread_bytes / 2 { (max_unread_bytes - space.unread_bytes).max(1) } else { 0 }
    }

    /// Returns the size of the next page.
    pub(super) fn deliver_page(&mut self, output: &mut dyn Output, page: &ReplayPage) -> usize {
        if self.phase == ReplayPhase::Closed {
            return 0;
        }
        let position = page.after;
        if self.position.replace(page.through).is_none() {
            // A direct message can precede the start of the history. No message has the position of the join.
            self.release_events(output, position - u64::from(self.join_position == Some(position)));
            for prefix in self.prefixes.iter().map(OwnedPrefix::as_prefix) {
                self.deliver_event(output, SubscriptionEvent::Subscription { position, is_subscribed: true, prefix });
            }
            self.deliver_event(output, SubscriptionEvent::Progress { position, is_replaying: true });
        }
        for frame in page.frames {
            // A message that also has the connection's direct address, or a group of an earlier record, is held too.
            if !self.release_events(output, read_field(frame, 0))
                && Some(read_field(frame, 1)) != self.omitted_sender_id
            {
                self.pass_bytes += frame.len();
                output.deliver_frame(self.client, frame);
            }
        }
        if self.join_position != Some(page.through) && page.through > position {
            self.release_events(output, page.through);
            self.deliver_event(output, SubscriptionEvent::Progress { position: page.through, is_replaying: true });
        }
        let page_bytes = self.compute_page_bytes(output);
        self.phase = match page_bytes {
            _ if page.is_last => ReplayPhase::Idle,
            0 => ReplayPhase::Paused,
            _ => ReplayPhase::Reading,
        };
        page_bytes
    }

    pub(super) fn report_gap(&mut self, output: &mut dyn Output, reason: HistoryGap) {
        if self.phase != ReplayPhase::Closed {
            self.phase = ReplayPhase::Failed;
            output.report_resumption_failure(self.client, ResumptionFailure::History(reason));
            self.deliver_event(output, SubscriptionEvent::HistoryUnavailable(reason));
        }
    }

    /// Whether the replay has just completed a small pass, or a short one after which the passes no longer shrink. The rest
    /// is what has been ordered during that pass, which is less if the reader is faster than its groups.
    fn is_nearly_current(&self, now: Time, limit_bytes: usize) -> bool {
        let Some(started_at) = self.pass_started_at.filter(|_| self.phase == ReplayPhase::Idle) else { return false };
        self.pass_bytes <= limit_bytes / 2
            || (self.pass_bytes >= self.previous_pass_bytes && now - started_at <= SHORT_PASS_DURATION)
    }

    fn poll_join(&mut self, context: &mut Context, clients: &mut ClientTable, limit_bytes: usize) {
        let has_advanced = self.last_advance.take_if(|(position, _)| *position != self.position).is_some();
        let (_, advanced_at) = *self.last_advance.get_or_insert((self.position, context.now));
        let timeout = match clients.has_requests_behind_join(self.client) {
            false => STALL_TIMEOUT,
            // Those requests must not make the daemon refuse the sends of other clients.
            true if clients.get_fair_share(context.config.tuning.send_buffer_bytes, 0).is_some() => Duration::ZERO,
            true => BLOCKING_STALL_TIMEOUT,
        };
        if self.phase == ReplayPhase::Failed
            || context.now - advanced_at >= timeout
            || self.is_nearly_current(context.now, limit_bytes)
        {
            self.is_join_submitted = true;
            clients.submit_deferred_join(self.client);
        } else if has_advanced && !clients.has_submitted_records(self.client) {
            // Without other clients, no item would advance the end of the next pass.
            clients.query_position(self.client);
        }
    }

    fn get_position(&self) -> Option<u64> {
        self.position.or(if let Start::After(cursor) = self.start { Some(cursor.position) } else { None })
    }

    /// Returns whether the replay continues. The daemon has handled its items up to `live_position` of `generation`.
    pub(super) fn poll_replay(
        &mut self,
        context: &mut Context,
        (clients, history): (&mut ClientTable, &mut Replays),
        (generation, live_position): (u64, u64),
    ) -> bool {
        let Some(space) = context.output.get_receive_space(self.client) else {
            context.output.record_held_bytes(self.client, 0);
            clients.submit_deferred_join(self.client);
            history.cancel_replay(self.client);
            return false;
        };
        match (self.phase, self.start) {
            (ReplayPhase::New, Start::After(cursor)) if cursor.generation != generation => {
                self.report_gap(context.output, HistoryGap::OtherGeneration)
            }
            (ReplayPhase::New, _) if self.join_position.is_some() || clients.query_position(self.client) => {
                self.phase = ReplayPhase::QueryingPosition
            }
            (ReplayPhase::QueryingPosition, _)
                if self.join_position.is_some() || !clients.has_submitted_records(self.client) =>
            {
                self.phase = ReplayPhase::Idle;
                if self.get_position() >= Some(self.join_position.unwrap_or(live_position)) {
                    self.report_gap(context.output, HistoryGap::FuturePosition);
                }
            }
            _ => {}
        }
        if !self.is_join_submitted {
            self.poll_join(context, clients, space.limit_bytes);
        }
        if let Some(join_position) = self.join_position
            && (self.phase == ReplayPhase::Failed || self.position == Some(join_position))
        {
            self.release_events(context.output, u64::MAX);
            return false;
        }
        let page_bytes = self.compute_page_bytes(context.output);
        let end_position =
            self.join_position.or((!self.is_join_submitted || self.position.is_none()).then_some(live_position));
        match (self.phase, end_position) {
            _ if page_bytes == 0 => return true,
            (ReplayPhase::Idle, Some(end_position)) => {
                let prefixes = self.prefixes.iter().map(|prefix| Target::Prefix(prefix.as_prefix()));
                let targets = Vec::from_iter(self.groups.iter().map(|group| Target::Group(group)).chain(prefixes));
                self.pass_started_at = Some(context.now);
                self.previous_pass_bytes = std::mem::take(&mut self.pass_bytes);
                history.start_replay(self.client, self.get_position(), end_position, &targets, page_bytes);
            }
            (ReplayPhase::Paused, _) => history.resume_replay(self.client, page_bytes),
            _ => return true,
        }
        self.phase = ReplayPhase::Reading;
        true
    }
}
