//! Answers reads from this daemon's store, in the order of their arrival and within a budget.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;

use super::Environment;
use super::budget::{Budget, RateMeter};
use super::filters::{FilterCache, Lookup};
use super::matcher::Matcher;
use super::moves::Moves;
use super::outbox::Outbox;
use super::segment::{Entry, compute_link};
use super::store::HistoryStore;
use super::window::MAX_PAGE_BYTES;
use crate::Time;
use crate::base::daemon_set::Slot;
use crate::format::datagram::append_encoded;
use crate::format::messages::history::{FilterPart, HistoryMessage, PageEnd, ReadRequest, Shard, SpreadOptions};
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// Further requests are dropped, and their senders repeat them.
const MAX_QUEUED_COUNT: usize = 512;
/// Costs are in sent bytes. A request and a scanned row cost about this much CPU time.
const REQUEST_COST: usize = 2 << 10;
const ROW_COST: usize = 1;
/// A page ends once its scan has cost this much, which takes about 0.3 ms.
const MAX_SCAN_COST: usize = 64 << 10;
/// The least cost per second on a follower, whose link and CPU limit the cluster's throughput, and on any other daemon.
const FOLLOWER_RATE: u64 = 8 << 20;
const DEFAULT_RATE: u64 = 32 << 20;
/// The rate is this many times lower while the replica is behind with the log, and higher for a read without a socket.
const RATE_FACTOR: u64 = 4;

struct QueuedRequest {
    source: SocketAddr,
    arrived_at: Time,
    request: ReadRequest,
    /// Whether it is a [`HistoryMessage::SpreadRead`].
    is_spread: bool,
    /// That of the filter that it names.
    matcher: Option<Arc<Matcher>>,
}

#[derive(Default)]
pub(super) struct Server {
    requests: VecDeque<QueuedRequest>,
    filters: FilterCache,
    budget: Budget,
    /// The work since the last reply that `budget` does not include yet.
    unpaid_cost: usize,
    recording: RateMeter,
    /// Whether the request of a replay has arrived. The history clears it in each poll.
    pub has_replay_request: bool,
}

impl QueuedRequest {
    /// Whether it can be for a copy. At version 8, a replay without a filter looks the same.
    fn is_for_copy(&self) -> bool {
        !self.is_spread && self.request.selection.filter.is_none()
    }

    /// Whether the message with these `holders` at `position` is read from this request's shard, and from no other.
    #[inline]
    fn is_first_holder(&self, holders: &[Slot], position: u64) -> bool {
        let ReadRequest { shard, ref selection, .. } = self.request;
        let is_read = |&slot: &Slot| {
            selection.complete_slots.contains(slot)
                || selection.partial_slots.iter().any(|&(each, span)| each == slot && span.contains(position))
        };
        // A hash, because the positions of one sender's messages can have any period.
        let hash = if self.is_spread { position.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32 } else { 0 };
        let (last, first) = holders.split_at(((hash * holders.len() as u64) >> 32) as usize);
        !first.iter().chain(last).take_while(|&&slot| Shard::Holder(slot) != shard).any(is_read)
    }
}

/// Appends `entry` to `entries` as far as `max_bytes` allows, without its first `skipped_bytes`. Unless it is then
/// complete, returns the `skipped_bytes` of the next page.
fn write_entry(entry: &Entry, entries: &mut Vec<u8>, skipped_bytes: usize, max_bytes: usize) -> Option<usize> {
    let start = entries.len();
    entry.write_header(entries);
    let header_bytes = entries.len() - start;
    entries.drain(start..start + skipped_bytes.min(header_bytes));
    let body_start = skipped_bytes.saturating_sub(header_bytes).min(entry.body.len());
    let body_end = entry.body.len().min(body_start + max_bytes.saturating_sub(entries.len()));
    entries.extend_from_slice(&entry.body[body_start..body_end]);
    (body_end < entry.body.len()).then_some(header_bytes + body_end)
}

/// Returns the end of the page, its entries and the cost of its scan, or `None` if the store lacks one of its positions,
/// or has a corrupt row there.
fn read_page(store: &HistoryStore, queued: &QueuedRequest) -> Option<(PageEnd, Vec<u8>, usize)> {
    let ReadRequest { shard, span, skipped_bytes, max_bytes, ref selection, .. } = queued.request;
    let (inline_matcher, max_bytes) =
        (selection.filter.as_ref().map(Matcher::new), MAX_PAGE_BYTES.min(max_bytes as usize));
    let matcher = queued.matcher.as_deref().or(inline_matcher.as_ref());
    let (mut entries, mut scan_cost, queue_delay) = (Vec::new(), 0, Default::default());
    let mut end =
        PageEnd { position: span.after, skipped_bytes, chain_sum: 0, last_message_position: None, queue_delay };
    for segment in store.iterate_readable(shard, span.after) {
        for index in segment.find_row_after(end.position)..segment.find_row_after(span.through) {
            if scan_cost >= MAX_SCAN_COST || entries.len() >= max_bytes {
                return Some((end, entries, scan_cost));
            }
            let key = Some(&segment.rows[index]).filter(|row| row.is_parity_valid())?.name_key;
            let entry = segment.get_entry(index);
            scan_cost += ROW_COST;
            if queued.is_first_holder(entry.holders, entry.position) {
                let is_selected = match matcher.map(|matcher| (matcher, matcher.match_key(key))) {
                    None => true,
                    Some((_, Some(is_match))) => is_match,
                    Some((matcher, None)) => {
                        let (is_selected, cost) = matcher.match_body(key, entry.body).ok()?;
                        scan_cost += cost;
                        is_selected
                    }
                };
                if is_selected {
                    let next_skipped_bytes = write_entry(&entry, &mut entries, end.skipped_bytes as usize, max_bytes);
                    end.skipped_bytes = next_skipped_bytes.unwrap_or(0) as u32;
                    if next_skipped_bytes.is_some() {
                        return Some((end, entries, scan_cost));
                    }
                }
                let link = compute_link(entry.previous_position.max(selection.chain_start), entry.position);
                end.chain_sum = end.chain_sum.wrapping_add(link);
            }
            end.position = entry.position;
        }
        end.position = segment.span.through.min(span.through);
        if end.position == span.through {
            end.last_message_position = segment.find_last_message(span.through);
            return Some((end, entries, scan_cost));
        }
    }
    None
}

impl Server {
    /// `options` are present for a [`HistoryMessage::SpreadRead`].
    pub fn queue_request(
        &mut self,
        context: &mut Context,
        outbox: &mut Outbox,
        source: SocketAddr,
        request: ReadRequest,
        options: Option<SpreadOptions>,
    ) {
        let (id, max_bytes) = (request.id, MAX_PAGE_BYTES.min(request.max_bytes as usize));
        let filter_id = options.and_then(|options| options.filter_id);
        let matcher = match filter_id.map(|filter_id| self.filters.find_matcher(context, source, filter_id, max_bytes))
        {
            None => None,
            Some(Lookup::Found(matcher)) => Some(matcher),
            Some(Lookup::Missing(indexes)) => {
                return outbox.send_message(context, source, HistoryMessage::MissingFilterParts(id, indexes));
            }
            Some(Lookup::Full) => return outbox.send_message(context, source, HistoryMessage::Queued(id)),
        };
        let queued = QueuedRequest { source, arrived_at: context.now, request, is_spread: options.is_some(), matcher };
        self.has_replay_request |= !queued.is_for_copy();
        let is_same_read = |each: &&mut QueuedRequest| (each.source, each.request.id.read_id) == (source, id.read_id);
        if let Some(previous) = self.requests.iter_mut().find(is_same_read) {
            if id.request_count <= previous.request.id.request_count {
                return;
            }
            *previous = queued;
        } else if self.requests.len() < MAX_QUEUED_COUNT {
            return self.requests.push_back(queued);
        }
        if options.is_some() {
            outbox.send_message(context, source, HistoryMessage::Queued(id));
        }
    }

    pub fn handle_filter_part(&mut self, source: SocketAddr, part: FilterPart) {
        self.unpaid_cost += self.filters.add_part(source, part).unwrap_or(0);
    }

    /// Returns the cost per second at which this daemon serves `queued`.
    fn compute_rate(&self, context: &Context, environment: &Environment, queued: &QueuedRequest) -> u64 {
        let is_follower = environment.sequencer.is_some() && !environment.is_member(context.config.address);
        let min_rate = context.config.tuning.scale_rate(if is_follower { FOLLOWER_RATE } else { DEFAULT_RATE });
        // A reader catches up only if the sources together serve well above the rate of the new messages.
        let is_shared = is_follower && queued.is_spread && context.config.settings.commit_copies > 2;
        let rate = min_rate.max(self.recording.get_rate() * if is_shared { 1 } else { 2 });
        let rate = if environment.is_busy { rate.div_ceil(RATE_FACTOR) } else { rate };
        if queued.source == context.config.address { rate * RATE_FACTOR } else { rate }
    }

    /// Answers at most one request. One for positions that this replica has yet to apply waits for them.
    #[inline]
    pub fn serve_requests(
        &mut self,
        context: &mut Context,
        environment: &Environment,
        store: &HistoryStore,
        moves: &Moves,
        outbox: &mut Outbox,
    ) {
        self.recording.record_total(context.now, store.recorded_bytes);
        self.filters.discard_unused_filters(context);
        if self.requests.is_empty() {
            return;
        }
        // An exiting daemon has no part in the ordering that its reads could delay.
        let has_budget = environment.is_exiting || self.budget.check_availability(context);
        // The recording limits the rate of the moves, and they must keep up with it beside any replays.
        let is_move = |each: &QueuedRequest| each.is_for_copy() && moves.is_move_read(each.source, &each.request);
        let max_wait = context.get_duration(Timeouts::HISTORY_APPLY_WAIT);
        let is_due = |queued @ QueuedRequest { arrived_at, request, .. }: &QueuedRequest| {
            (has_budget || is_move(queued))
                && (!store.is_behind(request.shard, request.span.through)
                    || context.check_deadline(*arrived_at + max_wait))
        };
        let Some(queued) = self.requests.iter().position(is_due).and_then(|index| self.requests.remove(index)) else {
            return;
        };
        let QueuedRequest { source, arrived_at, ref request, .. } = queued;
        let mut cost = context.config.tuning.scale_size(REQUEST_COST) + std::mem::take(&mut self.unpaid_cost);
        cost += request.selection.filter.as_ref().map_or(0, Matcher::estimate_cost);
        match read_page(store, &queued) {
            Some((end, entries, scan_cost)) => {
                let mut reply = Vec::with_capacity(size_of::<PageEnd>() + entries.len());
                append_encoded(&mut reply, &PageEnd { queue_delay: context.now - arrived_at, ..end });
                reply.extend_from_slice(&entries);
                cost += scan_cost + reply.len();
                context.counters.history_sent_bytes += reply.len() as u64;
                outbox.send_reply(context, source, request.id, reply);
            }
            None => outbox.send_message(context, source, HistoryMessage::Unavailable(request.id)),
        }
        if !is_move(&queued) {
            self.budget.spend_bytes(context.now, cost, self.compute_rate(context, environment, &queued));
        }
        if !self.requests.is_empty() {
            context.wake_now();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::messages::history::{Filter, RequestId, Selection, Span};
    use crate::history::matcher::{NameKey, hash_name};
    use crate::history::segment::{Row, Segment};

    /// Stores one message to the group `g`, applies `change_row`, and returns the size of a filtered page's entries.
    fn measure_page(change_row: impl FnOnce(&mut Row)) -> Option<usize> {
        let (mut segment, body) = (Segment::new(Time(0), 0), [&[0; 9][..], b"\x01a\0\x01\x01g"].concat());
        segment.push_entry(Entry { position: 1, previous_position: 0, holders: &[], body: &body });
        segment.truncate_span(1);
        change_row(&mut segment.rows[0]);
        let mut store = HistoryStore::default();
        store.insert_segment(Shard::Log, segment);
        let filter = Some(Filter { name_hashes: vec![hash_name(b"g")], prefixes: Vec::new() });
        let request = ReadRequest {
            id: RequestId { read_id: 1, request_count: 1 },
            shard: Shard::Log,
            span: Span { after: 0, through: 1 },
            skipped_bytes: 0,
            max_bytes: 1000,
            selection: Selection { filter, ..Selection::default() },
        };
        let source = SocketAddr::from(([127, 0, 0, 1], 1));
        let queued = QueuedRequest { source, arrived_at: Time(0), request, is_spread: false, matcher: None };
        read_page(&store, &queued).map(|(_, entries, _)| entries.len())
    }

    /// Bug 2204. The reader repeats a refused read with the other holders.
    #[test]
    fn read_of_a_row_with_a_changed_bit_is_refused() {
        assert!(measure_page(|_| {}) > Some(0));
        for bit in (0..=32).map(|index| 1 << index) {
            let byte_count = measure_page(|row| row.name_key = NameKey::from_bits(row.name_key.to_bits() ^ bit));
            assert_eq!(byte_count, None, "bit = {bit:#x}");
        }
    }
}
