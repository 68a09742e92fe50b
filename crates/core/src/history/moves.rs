//! Moves the oldest segments of a store that would overflow to followers with space. An origin always uses the same holders,
//! and a replay needs every shard, so the fullest store would otherwise limit the history of all groups.
//!
//! Invariant: a segment leaves the store only at an inventory that lists its copy, from a running daemon with more free
//! bytes. So two daemons cannot move one segment to each other. See `journal/history-moves.md`.

use std::net::SocketAddr;
use std::time::Duration;

use super::Environment;
use super::directory::{Directory, Source};
use super::outbox::Outbox;
use super::segment::Segment;
use super::store::HistoryStore;
use super::targets::{
    RelatedShards, can_keep, compute_tie_breaker, find_segment, has_span, has_spare_space, rank_domain, send_offer,
};
use crate::Time;
use crate::format::messages::history::{Inventory, ReadRequest, Shard, Span};
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// The segments that are being copied at once.
const MAX_COPY_COUNT: usize = 8;
/// The segments for which one scan searches a target.
const MAX_EXAMINED_COUNT: usize = 16;
/// A survey takes at most this many times [`Timeouts::HISTORY_SURVEY_INTERVAL`].
const RELEASE_INTERVAL_COUNT: u32 = 6;
/// In sixteenths of `history_bytes`: the moves keep this much free.
const MIN_FREE_SHARE: usize = 3;
/// With less, a copied segment leaves the store without a delay.
const URGENT_FREE_SHARE: usize = 2;

struct Move {
    target: SocketAddr,
    round_trip: Duration,
    shard: Shard,
    span: Span,
    memory_bytes: usize,
    repeat_at: Time,
    /// It fails unless the target has answered by then.
    timeout_at: Time,
    /// Present once the target has listed the copy. A survey can have asked the target just before that, so this daemon
    /// lists the segment until this time.
    release_at: Option<Time>,
}

#[derive(Default)]
pub(super) struct Moves {
    directory: Directory,
    /// Each is for another segment of the store.
    moves: Vec<Move>,
    /// The next search for segments to move.
    scan_at: Time,
}

fn compute_share(context: &Context, sixteenths: usize) -> usize {
    context.config.tuning.history_bytes / 16 * sixteenths
}

/// Whether `store` exceeds its limit in a quarter of `history_duration`, if it grows as in the last quarter.
fn predict_overflow(context: &Context, store: &HistoryStore) -> bool {
    let interval = context.config.tuning.history_duration / 4;
    let (mut recent_bytes, mut expiring_bytes) = (0, 0);
    for (_, segment) in store.iterate_segments() {
        let age = context.now - segment.times[1];
        recent_bytes += if age < interval { segment.get_memory_bytes() } else { 0 };
        expiring_bytes += if age >= 3 * interval { segment.get_memory_bytes() } else { 0 };
    }
    recent_bytes > store.get_free_bytes() + expiring_bytes
}

impl Move {
    /// Takes an inventory of the target, and returns whether the move continues.
    fn handle_inventory(&mut self, context: &mut Context, store: &mut HistoryStore, inventory: &Inventory) -> bool {
        let (shard, span, free_bytes) = (self.shard, self.span, store.get_free_bytes());
        let Some(segment) = find_segment(store, shard, span) else { return false };
        // Of two holders that have selected the same target, the later one sees the other's copy here.
        let is_related = || RelatedShards::new(shard, span, segment).count_shards(inventory) > 0;
        if inventory.free_bytes <= Some(free_bytes as u64)
            || !can_keep(inventory, store, segment)
            || (self.release_at.is_none() && is_related())
        {
            return false;
        }
        if has_span(inventory, shard, span) {
            let delay = RELEASE_INTERVAL_COUNT * context.get_duration(Timeouts::HISTORY_SURVEY_INTERVAL);
            self.repeat_at = *self.release_at.get_or_insert(context.now + delay);
            if context.now >= self.repeat_at || free_bytes < compute_share(context, URGENT_FREE_SHARE) {
                store.release_segment(context, shard, span);
                return false;
            }
        }
        self.timeout_at = self.repeat_at.max(context.now) + context.get_duration(Timeouts::HISTORY_OFFER_TIMEOUT);
        true
    }
}

impl Moves {
    /// Whether `request` from `source` copies a segment that this daemon moves.
    pub fn is_move_read(&self, source: SocketAddr, request: &ReadRequest) -> bool {
        let is_read =
            |each: &Move| (each.target, each.shard) == (source, request.shard) && each.span.covers(request.span);
        self.moves.iter().any(is_read)
    }

    pub fn handle_inventory(
        &mut self,
        context: &mut Context,
        store: &mut HistoryStore,
        source: SocketAddr,
        inventory: &Inventory,
    ) {
        self.directory.handle_inventory(context, source, inventory);
        let copy_count = self.count_copies();
        self.moves.retain_mut(|each| each.target != source || each.handle_inventory(context, store, inventory));
        if self.count_copies() < copy_count {
            self.scan_at = context.now;
        }
    }

    fn count_copies(&self) -> usize {
        self.moves.iter().filter(|each| each.release_at.is_none()).count()
    }

    fn select_target(
        &self,
        context: &Context,
        environment: &Environment,
        store: &HistoryStore,
        (shard, segment): (Shard, &Segment),
    ) -> Option<(SocketAddr, &Source)> {
        let (own_address, related) = (context.config.address, RelatedShards::new(shard, segment.span, segment));
        let domains = related.list_domains(&self.directory, Some(own_address));
        let own_domain = environment.compute_domain_digest();
        let followers = environment.followers.iter().map(|&(_, address)| address).filter(|&each| each != own_address);
        let targets = followers.filter_map(|address| Some((address, self.directory.sources.get(&address)?)));
        let is_suitable = |(_, Source { inventory, .. }): &(_, &Source)| {
            has_spare_space(context, inventory)
                && can_keep(inventory, store, segment)
                && related.count_shards(inventory) == 0
        };
        targets.filter(is_suitable).min_by_key(|&(address, Source { inventory, other_sender_count, .. })| {
            // An inventory lists a limited number of spans, so a shard keeps its target.
            let continues_span = |&(each, span): &(Shard, Span)| each == shard && span.through >= segment.span.after;
            let is_previous_target = inventory.spans.iter().any(continues_span)
                || self.moves.iter().any(|each| (each.target, each.shard) == (address, shard));
            (
                rank_domain(&domains, own_domain, inventory),
                related.has_other_sender(inventory),
                !is_previous_target,
                *other_sender_count,
                compute_tie_breaker(context, address),
            )
        })
    }

    /// Starts to move the oldest segments, until the rest leaves [`MIN_FREE_SHARE`] free.
    fn start_moves(
        &mut self,
        context: &mut Context,
        environment: &Environment,
        store: &HistoryStore,
        outbox: &mut Outbox,
    ) {
        let future_free_bytes = store.get_free_bytes() + self.moves.iter().map(|each| each.memory_bytes).sum::<usize>();
        let mut excess_bytes = compute_share(context, MIN_FREE_SHARE).saturating_sub(future_free_bytes);
        if excess_bytes == 0 || self.count_copies() >= MAX_COPY_COUNT || !context.check_deadline(self.scan_at) {
            return;
        }
        let lifetime = context.get_duration(Timeouts::HISTORY_SURVEY_LIFETIME);
        let retry_at = context.now + context.get_duration(Timeouts::HISTORY_OFFER_INTERVAL);
        if self.directory.started_at.is_none_or(|started_at| context.now - started_at >= lifetime) {
            if !predict_overflow(context, store) {
                self.scan_at = retry_at;
                return;
            }
            self.directory.start_survey(context, environment, false);
        }
        if !self.directory.poll_survey(context, environment, outbox) {
            return;
        }
        let mut segments = store.list_oldest_segments(self.moves.len() + MAX_EXAMINED_COUNT);
        segments.retain(|&(shard, segment)| {
            !self.moves.iter().any(|each| (each.shard, each.span) == (shard, segment.span))
        });
        for (shard, segment) in segments {
            if excess_bytes == 0 || self.count_copies() >= MAX_COPY_COUNT {
                return;
            }
            if let Some((target, source)) = self.select_target(context, environment, store, (shard, segment)) {
                let (round_trip, span, memory_bytes) = (source.round_trip, segment.span, segment.get_memory_bytes());
                let (repeat_at, release_at) = (context.now, None);
                let timeout_at = context.now + context.get_duration(Timeouts::HISTORY_OFFER_TIMEOUT);
                self.moves.push(Move {
                    target,
                    round_trip,
                    shard,
                    span,
                    memory_bytes,
                    repeat_at,
                    timeout_at,
                    release_at,
                });
                excess_bytes = excess_bytes.saturating_sub(memory_bytes);
            }
        }
        self.scan_at = retry_at;
    }

    #[inline]
    pub fn poll_moves(
        &mut self,
        context: &mut Context,
        environment: &Environment,
        store: &HistoryStore,
        outbox: &mut Outbox,
    ) {
        if environment.is_stopping || environment.sequencer.is_none() || environment.followers.is_empty() {
            return self.moves.clear();
        }
        if store.is_enabled() {
            self.start_moves(context, environment, store, outbox);
        }
        self.moves.retain_mut(
            |&mut Move { target, round_trip, shard, span, ref mut repeat_at, timeout_at, .. }| {
                let Some(segment) = find_segment(store, shard, span).filter(|each| each.span == span) else {
                    return false;
                };
                if context.check_deadline(timeout_at) {
                    self.directory.remove_source(context.now, target);
                    return false;
                }
                if context.check_interval(repeat_at, context.get_duration(Timeouts::HISTORY_OFFER_INTERVAL)) {
                    send_offer(context, outbox, (target, round_trip), (shard, span), segment, true);
                }
                true
            },
        );
    }
}
