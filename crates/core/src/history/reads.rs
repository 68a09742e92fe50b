//! Reads spans of shards from other daemons, page by page, within one [`Window`].

use std::net::SocketAddr;
use std::time::Duration;

use super::outbox::Outbox;
use super::window::Window;
use crate::Time;
use crate::format::datagram::Malformed;
use crate::format::messages::history::{
    HistoryMessage, PageEnd, ReadRequest, ReplyPart, RequestId, Selection, Shard, Span, SpreadOptions,
};
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// A read fails after more consecutive timeouts than this. That discards its whole round, so random loss must not cause it.
const MAX_TIMEOUT_COUNT: u32 = 5;
/// After this many, each timeout is twice as long as the last.
const SHORT_TIMEOUT_COUNT: u32 = 2;
/// The limit of the time that an overloaded source adds to a timeout.
const MAX_OVERLOAD_DELAY: Duration = Duration::from_secs(1);
const MIN_REORDERING_WAIT: Duration = Duration::from_millis(4);

struct PendingRequest {
    sent_at: Time,
    /// When the missing parts count as lost, once the last one has arrived.
    loss_at: Time,
    max_bytes: usize,
    /// The parts of the reply. A missing one is empty.
    parts: Vec<Vec<u8>>,
}

/// What a read has received, and how long its path has delayed that.
#[derive(Clone, Copy)]
pub(super) struct PathSample {
    pub source: SocketAddr,
    pub byte_count: usize,
    /// The sum of the timeouts, and of the round trips above the shortest. It excludes the waits in the source's queue.
    pub delay: Duration,
}

pub(super) struct Read {
    pub source: SocketAddr,
    pub shard: Shard,
    pub span: Span,
    /// Present if the requests are [`HistoryMessage::SpreadRead`].
    pub spread_options: Option<SpreadOptions>,
    /// The shortest round trip to `source`.
    round_trip: Duration,
    id: RequestId,
    /// The end of the last page. Its `chain_sum` is that of all pages.
    pub end: PageEnd,
    /// The encoded entries of all pages.
    pub entries: Vec<u8>,
    pending: Option<PendingRequest>,
    /// The last request, from its timeout until the next one. It occupies no window, but can still be in the source's queue.
    overdue: Option<PendingRequest>,
    /// The time of the last timeout.
    timed_out_at: Time,
    /// See [`PathSample::delay`]. It ends at the last page.
    path_delay: Duration,
    /// The duration of the timeouts since the last page, or since the source has acknowledged a queued request.
    timeout_delay: Duration,
    timeout_count: u32,
    /// Extends the timeout while the source answers that the request is queued.
    overload_delay: Duration,
    /// The first part of the filter that the source has last asked for.
    missing_index: Option<u16>,
    pub has_failed: bool,
}

impl Read {
    pub fn new(outbox: &mut Outbox, (source, round_trip): (SocketAddr, Duration), shard: Shard, span: Span) -> Self {
        let (position, queue_delay) = (span.after, Duration::ZERO);
        Self {
            source,
            shard,
            span,
            spread_options: None,
            round_trip,
            id: RequestId { read_id: outbox.allocate_read_id(), request_count: 0 },
            end: PageEnd { position, skipped_bytes: 0, chain_sum: 0, last_message_position: None, queue_delay },
            entries: Vec::new(),
            pending: None,
            overdue: None,
            timed_out_at: Time(0),
            path_delay: Duration::ZERO,
            timeout_delay: Duration::ZERO,
            timeout_count: 0,
            overload_delay: Duration::ZERO,
            missing_index: None,
            has_failed: false,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.end.position == self.span.through
    }

    /// Whether this read waits for the reply to the request `id`.
    pub fn is_awaiting(&self, id: RequestId) -> bool {
        self.id == id && (self.pending.is_some() || self.overdue.is_some())
    }

    pub fn get_path_sample(&self) -> PathSample {
        PathSample { source: self.source, byte_count: self.entries.len(), delay: self.path_delay }
    }

    pub fn has_timed_out(&self) -> bool {
        self.timeout_count > MAX_TIMEOUT_COUNT
    }

    /// The source has the pending request, so the timeouts before it were no failures.
    pub fn extend_timeout(&mut self, context: &Context) {
        let delay = 2 * self.overload_delay + context.get_duration(Timeouts::HISTORY_READ_TIMEOUT);
        (self.timeout_count, self.overload_delay) = (0, delay.min(MAX_OVERLOAD_DELAY));
        self.timeout_delay = Duration::ZERO;
    }

    /// Has the pending request repeated, because the source lacks the parts of its filter from `first_index` on. Without
    /// progress since the last such answer, that counts like a timeout. Returns when the request was sent.
    pub fn repeat_request(&mut self, first_index: Option<u16>) -> Option<Time> {
        let has_advanced = std::mem::replace(&mut self.missing_index, first_index) != first_index;
        self.timeout_count = if has_advanced { 0 } else { self.timeout_count + 1 };
        self.has_failed |= self.has_timed_out();
        self.pending.take().or(self.overdue.take()).map(|request| request.sent_at)
    }

    /// `part` is for the request that this read [awaits](Self::is_awaiting).
    pub fn handle_part(&mut self, context: &mut Context, window: &mut Window, part: ReplyPart) {
        if self.add_part(context, window, part).is_err() {
            context.counters.malformed_datagram_count += 1;
            self.has_failed = true;
        }
    }

    fn add_part(&mut self, context: &mut Context, window: &mut Window, part: ReplyPart) -> Result<(), Malformed> {
        let is_overdue = self.pending.is_none();
        let awaited = if is_overdue { &mut self.overdue } else { &mut self.pending };
        let PendingRequest { sent_at, loss_at, parts, .. } = awaited.as_mut().ok_or(Malformed)?;
        // A reply is one batch, so only reordering delays a part beyond the last. Repeated losses get the full backoff.
        if part.index.checked_add(1) == Some(part.count) && self.timeout_count < SHORT_TIMEOUT_COUNT {
            let wait = (context.now - *sent_at).max(self.round_trip).max(MIN_REORDERING_WAIT) + window.mean_delay;
            *loss_at = (*loss_at).min(context.now + wait);
        }
        parts.resize(part.count.into(), Vec::new());
        *parts.get_mut(usize::from(part.index)).ok_or(Malformed)? = part.bytes;
        let Some(request) = awaited.take_if(|request| !request.parts.iter().any(Vec::is_empty)) else {
            return Ok(());
        };
        let reply = request.parts.concat();
        let (end, entries) = postcard::take_from_bytes::<PageEnd>(&reply)?;
        let has_advanced = (end.position, end.skipped_bytes) > (self.end.position, self.end.skipped_bytes);
        if !has_advanced || end.position > self.span.through {
            return Err(Malformed);
        }
        let round_trip = (context.now - request.sent_at).saturating_sub(end.queue_delay);
        self.round_trip = self.round_trip.min(round_trip);
        let delays = [round_trip - self.round_trip, end.queue_delay];
        // The last timeout of an overdue request is a part of its round trip, or of its wait at the source.
        let last_timeout = (self.timed_out_at - request.sent_at) * u32::from(is_overdue);
        self.path_delay += delays[0] + std::mem::take(&mut self.timeout_delay).saturating_sub(last_timeout);
        window.record_reply(context.now, request.sent_at, request.max_bytes, delays);
        if self.source != context.config.address {
            window.budget.spend_bytes(
                context.now,
                reply.len(),
                context.config.tuning.scale_rate(window.bytes_per_second),
            );
        }
        self.entries.extend_from_slice(entries);
        self.end = PageEnd { chain_sum: self.end.chain_sum.wrapping_add(end.chain_sum), ..end };
        (self.timeout_count, self.overload_delay) = (0, self.overload_delay * 3 / 4);
        Ok(())
    }

    fn poll_timeout(&mut self, context: &mut Context, window: &mut Window) {
        let queue_delay = self.end.queue_delay.max(window.peak_queue_delay.get_delay(context.now));
        let delay = 3 * self.round_trip + 2 * (queue_delay + window.mean_delay) + self.overload_delay;
        let timeout = context.get_duration(Timeouts::HISTORY_READ_TIMEOUT) + delay;
        let timeout = timeout * (1 << self.timeout_count.saturating_sub(SHORT_TIMEOUT_COUNT));
        let is_due =
            |request: &mut PendingRequest| context.check_deadline(request.loss_at.min(request.sent_at + timeout));
        if let Some(request) = self.pending.take_if(is_due) {
            self.timeout_count += 1;
            self.timeout_delay += context.now - request.sent_at;
            self.timed_out_at = context.now;
            self.has_failed |= self.has_timed_out();
            window.record_timeout(context.now, request.sent_at);
            self.overdue = Some(request);
        }
    }

    fn send_request(&mut self, context: &mut Context, outbox: &mut Outbox, selection: &Selection, max_bytes: usize) {
        self.id.request_count += 1;
        self.overdue = None;
        self.pending =
            Some(PendingRequest { sent_at: context.now, loss_at: Time::NEVER, max_bytes, parts: Vec::new() });
        let request = ReadRequest {
            id: self.id,
            shard: self.shard,
            span: Span { after: self.end.position, ..self.span },
            skipped_bytes: self.end.skipped_bytes,
            max_bytes: context.config.tuning.scale_size(max_bytes) as u32,
            selection: selection.clone(),
        };
        let message = match self.spread_options {
            Some(options) => HistoryMessage::SpreadRead(Box::new(request), options),
            None => HistoryMessage::Read(Box::new(request)),
        };
        outbox.send_message(context, self.source, message);
    }
}

/// Sends the requests of `reads` that are due, and that the `window` allows. A read that has timed out goes last,
/// so that it cannot occupy a window that its losses keep small.
pub(super) fn poll_reads(
    context: &mut Context,
    outbox: &mut Outbox,
    window: &mut Window,
    selection: &Selection,
    reads: &mut [Read],
) {
    reads.iter_mut().for_each(|read| read.poll_timeout(context, window));
    let mut pending_bytes: usize = reads.iter().flat_map(|read| &read.pending).map(|request| request.max_bytes).sum();
    let needs_request = |read: &&mut Read| read.pending.is_none() && !read.is_complete() && !read.has_failed;
    while let Some(read) = reads.iter_mut().filter(needs_request).min_by_key(|read| read.timed_out_at) {
        // A path that loses datagrams is more likely to pass a small page.
        let page_bytes = window.get_page_bytes() >> read.timeout_count.min(3);
        if pending_bytes + page_bytes > window.byte_count || !window.budget.check_availability(context) {
            break;
        }
        pending_bytes += page_bytes;
        read.send_request(context, outbox, selection, page_bytes);
        read.poll_timeout(context, window);
    }
}

#[cfg(test)]
mod tests;
