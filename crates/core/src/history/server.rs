//! Answers reads from this daemon's store, in the order of their arrival and within a budget.

use std::collections::VecDeque;
use std::net::SocketAddr;

use super::Environment;
use super::budget::Budget;
use super::matcher::Matcher;
use super::outbox::Outbox;
use super::segment::{Entry, compute_link};
use super::store::HistoryStore;
use super::window::MAX_PAGE_BYTES;
use crate::Time;
use crate::base::daemon_set::Slot;
use crate::format::datagram::append_encoded;
use crate::format::messages::history::{HistoryMessage, PageEnd, ReadRequest, Selection, Shard};
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// Further requests are dropped, and their senders repeat them.
const MAX_QUEUED_COUNT: usize = 512;
/// Costs are in sent bytes. A request, a scanned row, and a row whose names must be read cost about this much CPU time.
const REQUEST_COST: usize = 2 << 10;
const ROW_COST: usize = 1;
const BODY_COST: usize = 16;
/// A page ends once its scan has cost this much, which takes about 0.3 ms.
const MAX_SCAN_COST: usize = 64 << 10;
/// The cost per second on a follower, whose link and CPU limit the cluster's throughput, and on any other daemon.
const FOLLOWER_RATE: u64 = 8 << 20;
const DEFAULT_RATE: u64 = 32 << 20;
/// The rate is this many times lower while the replica is behind with the log, and higher for a read without a socket.
const RATE_FACTOR: u64 = 4;

#[derive(Default)]
pub(super) struct Server {
    /// Each with its source and its arrival.
    requests: VecDeque<(SocketAddr, Time, ReadRequest)>,
    budget: Budget,
}

/// Whether the message with these `holders` at `position` is read from `shard`, and from no other.
#[inline]
fn is_first_holder(selection: &Selection, shard: Shard, holders: &[Slot], position: u64) -> bool {
    let is_read = |&slot: &Slot| {
        selection.complete_slots.contains(slot)
            || selection.partial_slots.iter().any(|&(each, span)| each == slot && span.contains(position))
    };
    !holders.iter().take_while(|&&slot| Shard::Holder(slot) != shard).any(is_read)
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

/// Returns the end of the page, its entries and the cost of its scan, or `None` if the store lacks its first position.
pub(super) fn read_page(store: &HistoryStore, request: &ReadRequest) -> Option<(PageEnd, Vec<u8>, usize)> {
    let ReadRequest { shard, span, skipped_bytes, ref selection, .. } = *request;
    let (matcher, max_bytes) =
        (selection.filter.as_ref().map(Matcher::new), MAX_PAGE_BYTES.min(request.max_bytes as usize));
    let (mut entries, mut scan_cost, queue_delay) = (Vec::new(), 0, Default::default());
    let mut end =
        PageEnd { position: span.after, skipped_bytes, chain_sum: 0, last_message_position: None, queue_delay };
    for segment in store.iterate_after(shard, span.after) {
        if segment.span.after > end.position {
            return None;
        }
        for index in segment.find_row_after(end.position)..segment.find_row_after(span.through) {
            if scan_cost >= MAX_SCAN_COST || entries.len() >= max_bytes {
                return Some((end, entries, scan_cost));
            }
            let (entry, key) = (segment.get_entry(index), segment.rows[index].name_key);
            scan_cost += ROW_COST;
            if is_first_holder(selection, shard, entry.holders, entry.position) {
                let is_selected = match matcher.as_ref().map(|matcher| (matcher, matcher.match_key(key))) {
                    None => true,
                    Some((_, Some(is_match))) => is_match,
                    Some((matcher, None)) => {
                        scan_cost += BODY_COST;
                        matcher.match_body(key, entry.body).ok()?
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
    pub fn queue_request(&mut self, context: &mut Context, source: SocketAddr, request: ReadRequest) {
        let is_same_read = |(address, _, queued): &&mut (_, _, ReadRequest)| {
            (*address, queued.id.read_id) == (source, request.id.read_id)
        };
        if let Some((_, arrived_at, queued)) = self.requests.iter_mut().find(is_same_read) {
            if request.id.request_count > queued.id.request_count {
                (*arrived_at, *queued) = (context.now, request);
            }
        } else if self.requests.len() < MAX_QUEUED_COUNT {
            self.requests.push_back((source, context.now, request));
        }
    }

    /// Answers at most one request. One for positions that this replica has yet to apply waits for them.
    #[inline]
    pub fn serve_requests(
        &mut self,
        context: &mut Context,
        environment: &Environment,
        store: &HistoryStore,
        outbox: &mut Outbox,
    ) {
        if self.requests.is_empty() || !self.budget.check_availability(context) {
            return;
        }
        let max_wait = context.get_duration(Timeouts::HISTORY_APPLY_WAIT);
        let is_due = |(_, arrived_at, request): &(_, Time, ReadRequest)| {
            !store.is_behind(request.shard, request.span.through) || context.check_deadline(*arrived_at + max_wait)
        };
        let Some((source, arrived_at, request)) =
            self.requests.iter().position(is_due).and_then(|index| self.requests.remove(index))
        else {
            return;
        };
        let mut cost = context.config.tuning.scale_size(REQUEST_COST);
        match read_page(store, &request) {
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
        let is_follower = environment.sequencer.is_some() && !environment.is_member(context.config.address);
        let rate = context.config.tuning.scale_rate(if is_follower { FOLLOWER_RATE } else { DEFAULT_RATE });
        let rate = if environment.is_busy { rate / RATE_FACTOR } else { rate };
        let rate = if source == context.config.address { rate * RATE_FACTOR } else { rate };
        self.budget.spend_bytes(context.now, cost, rate);
        if !self.requests.is_empty() {
            context.wake_now();
        }
    }
}
