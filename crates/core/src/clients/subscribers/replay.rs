//! One connection's replay, from its SUBSCRIBE until it is current: the passes over the history, and their pace.
//!
//! 1. A query gives the cluster's present position.
//! 2. The SUBSCRIBE is [ordered](super::deferred_join). Its events are held from then on, as frames or kept positions.
//! 3. Passes replay the messages up to that join.
//! 4. The held events follow at the reader's pace, and further passes refill the kept positions.
//!
//! Invariant: while the client takes events, its replay ends only with empty queues. So no event passes another one.

use std::time::Duration;

use ordercast_wire::subscription::{HistoryGap, Start, Target};

use super::deferred_join::{DeferredJoin, ReplayState};
use super::ended_targets::EndedTargets;
use super::event_queue::Entry;
use super::handover::Handover;
use super::pool::Pool;
use crate::clients::submission::ClientTable;
use crate::history::{ReplayPage, Replays};
use crate::transport::context::Context;
use crate::{ClientKey, CopyBacklog, Output, ReceiveSpace, ResumptionFailure, Time};

/// A reader may pause for `history_ms`, and at least this long.
const MIN_PAUSE_TIMEOUT: Duration = Duration::from_secs(10);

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
    /// The client gets no further event.
    Closed,
}

#[derive(Clone, Copy)]
pub(super) struct StreamState {
    /// The daemon has handled its items up to `position` of `generation`.
    pub generation: u64,
    pub position: u64,
    /// See [`Delivery::get_overload_time`](crate::clients::delivery::Delivery::get_overload_time).
    pub overload_time: Option<Time>,
    /// Whether no further request gets a position.
    pub has_ended: bool,
}

pub(crate) struct Replay {
    client: ClientKey,
    start: Start,
    phase: ReplayPhase,
    /// `None` once the SUBSCRIBE is submitted.
    deferred_join: Option<DeferredJoin>,
    pub(super) handover: Handover,
    /// Present up to the join, if the SUBSCRIBE has leaves. That is then not deferred.
    pub(super) ended_targets: Option<Box<EndedTargets>>,
    /// What this replay counts in the pool, and in addition for its targets in the receive budget.
    pub(super) pooled_bytes: usize,
    target_bytes: usize,
    /// The size of the frames that the client has got since the last poll.
    pub(super) released_bytes: usize,
    /// The reader's unread bytes at the last poll, and when it last read or kept nothing waiting.
    last_read: Option<(usize, Time)>,
}

/// Returns how many bytes the reader may get now, which is 0 while it has over half of what a replay may leave unread.
fn compute_page_bytes(space: ReceiveSpace, pool: &Pool) -> usize {
    let max_unread_bytes = pool.compute_max_unread_bytes(space);
    if space.unread_bytes <= max_unread_bytes / 2 { (max_unread_bytes - space.unread_bytes).max(1) } else { 0 }
}

impl Replay {
    pub fn new(
        client: ClientKey,
        start: Start,
        targets: &[Target],
        connection: (u64, bool),
        ended_targets: Option<EndedTargets>,
    ) -> Self {
        let has_prefix = targets.iter().any(|target| matches!(target, Target::Prefix(_)));
        let (connection_id, receives_own_messages) = connection;
        Self {
            client,
            start,
            phase: ReplayPhase::New,
            deferred_join: ended_targets.is_none().then(|| DeferredJoin::new(has_prefix)),
            ended_targets: ended_targets.map(Box::new),
            handover: Handover::new(targets, connection_id, receives_own_messages),
            pooled_bytes: 0,
            target_bytes: 0,
            released_bytes: 0,
            last_read: None,
        }
    }

    /// Returns `None` if the client gets no further event.
    fn get_space(&mut self, output: &mut dyn Output, pool: &mut Pool) -> Option<ReceiveSpace> {
        let space = output.get_receive_space(self.client).filter(|_| self.phase != ReplayPhase::Closed);
        if space.is_none() && self.phase != ReplayPhase::Closed {
            (self.phase, self.handover, self.target_bytes) = (ReplayPhase::Closed, Handover::new(&[], 0, true), 0);
            self.update_charge(output, pool);
        }
        space
    }

    fn update_charge(&mut self, output: &mut dyn Output, pool: &mut Pool) {
        let previous_bytes = std::mem::replace(&mut self.pooled_bytes, self.handover.get_queued_bytes());
        pool.used_bytes = pool.used_bytes + self.pooled_bytes - previous_bytes;
        output.record_held_bytes(self.client, self.pooled_bytes + self.target_bytes);
    }

    /// Ends the stream with `slow_reader`. The replay remains until the caller has disconnected the client.
    fn evict_reader(&mut self, output: &mut dyn Output, exceeded_limit: &str) {
        self.phase = ReplayPhase::Closed;
        output.evict_subscriber(self.client, exceeded_limit);
    }

    pub(super) fn hold_event(&mut self, output: &mut dyn Output, pool: &mut Pool, position: u64, frame: &[u8]) {
        let Some(space) = self.get_space(output, pool) else { return };
        self.handover.hold_event(position, frame, pool.is_over_share(space, self.pooled_bytes));
        self.update_charge(output, pool);
    }

    /// Delivers up to `max_bytes` of the output queue, or else one frame. Only an empty queue of the client takes one
    /// that exceeds its limit.
    fn release_output(&mut self, output: &mut dyn Output, space: ReceiveSpace, max_bytes: usize) {
        let max_first_bytes =
            if space.unread_bytes == 0 { usize::MAX } else { space.limit_bytes.saturating_sub(space.unread_bytes) };
        let mut byte_count = 0;
        while let Some(Entry { frame: Some(frame), .. }) = self.handover.output.peek_entry()
            && byte_count + frame.len() <= if byte_count == 0 { max_first_bytes } else { max_bytes }
        {
            byte_count += frame.len();
            match &mut self.ended_targets {
                Some(targets) => targets.filter_frame(frame, |frame| output.deliver_frame(self.client, frame)),
                None => output.deliver_frame(self.client, frame),
            }
            self.handover.output.pop_entry();
        }
        self.ended_targets.take_if(|targets| targets.is_finished);
        self.released_bytes += byte_count;
    }

    fn find_page_space(&mut self, output: &mut dyn Output, pool: &mut Pool) -> Option<(ReceiveSpace, usize)> {
        let space = self.get_space(output, pool).filter(|_| output.get_copy_backlog() == CopyBacklog::Low)?;
        Some((space, compute_page_bytes(space, pool))).filter(|&(_, page_bytes)| page_bytes > 0)
    }

    /// Gives the reader the events that fit, and returns the size of the next page.
    fn advance_output(&mut self, output: &mut dyn Output, pool: &mut Pool) -> usize {
        let Some((space, page_bytes)) = self.find_page_space(output, pool) else { return 0 };
        self.handover.fill_output(page_bytes);
        if self.handover.output.is_empty() {
            return page_bytes;
        }
        self.release_output(output, space, page_bytes);
        self.update_charge(output, pool);
        let page_bytes = self.find_page_space(output, pool).map_or(0, |(_, page_bytes)| page_bytes);
        page_bytes.saturating_sub(self.handover.output.get_size())
    }

    /// Returns the size of the next page.
    pub(super) fn deliver_page(&mut self, output: &mut dyn Output, pool: &mut Pool, page: &ReplayPage) -> usize {
        if self.phase == ReplayPhase::Closed {
            return 0;
        } else if self.handover.merge_page(page).is_err() {
            self.evict_reader(output, "the history, which lacks an event behind its replay");
            return 0;
        }
        if let Some(join) = &mut self.deferred_join {
            join.record_page(page.frames.iter().map(|frame| frame.len()).sum(), page.through > page.after);
        }
        self.phase = if page.is_last { ReplayPhase::Idle } else { ReplayPhase::Paused };
        let page_bytes = self.advance_output(output, pool);
        self.update_charge(output, pool);
        // A refill pauses before a sequence of held frames, so that it can skip their positions.
        let is_page_due = !self.handover.has_reached_join() || self.handover.find_refill_span().is_some();
        if self.phase != ReplayPhase::Paused || !is_page_due || page_bytes == 0 {
            return 0;
        }
        self.phase = ReplayPhase::Reading;
        page_bytes
    }

    pub(super) fn report_gap(&mut self, output: &mut dyn Output, reason: HistoryGap) {
        if self.phase == ReplayPhase::Closed {
        } else if self.handover.has_reached_join() {
            self.evict_reader(output, "the history, which no longer has the events behind its replay");
        } else {
            self.phase = ReplayPhase::Idle;
            output.report_resumption_failure(self.client, ResumptionFailure::History(reason));
            self.handover.report_gap(reason);
        }
    }

    fn get_position(&self) -> Option<u64> {
        self.handover.position.or(if let Start::After(cursor) = self.start { Some(cursor.position) } else { None })
    }

    /// Checks the cursor, once the daemon knows the cluster's position.
    fn poll_start(&mut self, output: &mut dyn Output, clients: &mut ClientTable, stream: StreamState) {
        let StreamState { generation, position: live_position, has_ended, .. } = stream;
        let join_position = self.handover.join_position;
        match (self.phase, self.start) {
            (ReplayPhase::New, Start::After(cursor)) if cursor.generation != generation => {
                self.report_gap(output, HistoryGap::OtherGeneration)
            }
            (ReplayPhase::New | ReplayPhase::QueryingPosition, _)
                if has_ended && self.get_position() < Some(join_position.unwrap_or(live_position)) =>
            {
                self.phase = ReplayPhase::Idle
            }
            (ReplayPhase::New, _) if join_position.is_some() || clients.query_position(self.client) => {
                self.phase = ReplayPhase::QueryingPosition
            }
            (ReplayPhase::QueryingPosition, _)
                if join_position.is_some() || !clients.has_submitted_query(self.client) =>
            {
                self.phase = ReplayPhase::Idle;
                if self.get_position() >= Some(join_position.unwrap_or(live_position)) {
                    self.report_gap(output, HistoryGap::FuturePosition);
                }
            }
            // No query gets a position any more, so the cursor cannot be checked.
            (ReplayPhase::New | ReplayPhase::QueryingPosition, _) if has_ended => {
                self.evict_reader(output, "the lost stream, which has no event after its cursor")
            }
            _ => {}
        }
    }

    /// Evicts a reader that has kept its replay waiting for too long.
    fn check_pause(&mut self, context: &mut Context, space: ReceiveSpace, pool: &Pool) {
        let is_waiting = compute_page_bytes(space, pool) == 0 || !self.handover.output.is_empty();
        let read_at = match self.last_read {
            Some((unread_bytes, read_at)) if is_waiting && space.unread_bytes >= unread_bytes.max(1) => read_at,
            _ => context.now,
        };
        self.last_read = Some((space.unread_bytes, read_at)).filter(|_| self.released_bytes == 0);
        if self.released_bytes == 0
            && context.now - read_at >= context.config.tuning.history_duration.max(MIN_PAUSE_TIMEOUT)
        {
            self.evict_reader(context.output, "history_ms, for which it has not read its replay");
        }
    }

    /// Starts or resumes the pass that the next event needs.
    fn poll_pass(&mut self, now: Time, history: &mut Replays, stream: StreamState, page_bytes: usize) {
        let handover = &self.handover;
        let (after, through) = match (handover.find_refill_span(), handover.join_position) {
            (Some(span), _) => (Some(span.after), Some(span.through)),
            _ if handover.has_gap || handover.has_reached_join() => return,
            _ if self.ended_targets.as_deref().is_some_and(EndedTargets::is_awaiting_leaves) => return,
            (None, Some(join_position)) => (self.get_position(), Some(join_position)),
            (None, None) => {
                let awaits_join = self.deferred_join.is_none() && handover.position.is_some();
                let needs_last_pass = stream.has_ended && handover.position < Some(stream.position);
                (self.get_position(), (!awaits_join || needs_last_pass).then_some(stream.position))
            }
        };
        match (self.phase, through) {
            (ReplayPhase::Idle, Some(through)) => {
                self.deferred_join.iter_mut().for_each(|join| join.begin_pass(now));
                history.start_replay(self.client, after, through, &handover.list_targets(), page_bytes);
            }
            (ReplayPhase::Paused, _) => history.resume_replay(self.client, after.unwrap_or(0), page_bytes),
            _ => return,
        }
        self.phase = ReplayPhase::Reading;
    }

    /// Returns whether the replay continues.
    pub(super) fn poll_replay(
        &mut self,
        context: &mut Context,
        (clients, history, pool): (&mut ClientTable, &mut Replays, &mut Pool),
        stream: StreamState,
    ) -> bool {
        let Some(space) = self.get_space(context.output, pool) else {
            clients.submit_deferred_join(self.client);
            history.cancel_replay(self.client);
            return context.output.get_receive_space(self.client).is_some();
        };
        let target_bytes = context.config.tuning.scale_size(self.handover.estimate_target_bytes());
        if std::mem::replace(&mut self.target_bytes, target_bytes) != target_bytes {
            self.update_charge(context.output, pool);
        }
        self.poll_start(context.output, clients, stream);
        let (has_gap, is_between_passes) = (self.handover.has_gap, self.phase == ReplayPhase::Idle);
        let state = ReplayState {
            has_gap,
            has_cursor: self.get_position().is_some(),
            is_between_passes,
            limit_bytes: space.limit_bytes,
            overload_time: stream.overload_time,
        };
        self.deferred_join.take_if(|join| join.poll_submission(context, clients, self.client, state));
        let page_bytes = self.advance_output(context.output, pool);
        if self.handover.is_complete() {
            context.output.record_held_bytes(self.client, 0);
            return false;
        } else if page_bytes > 0 {
            self.poll_pass(context.now, history, stream, page_bytes);
        }
        self.check_pause(context, space, pool);
        true
    }
}
