//! Has other daemons copy the segments that would otherwise have too few copies.
//!
//! A message outside the log is in the shards of `commit_copies` holders, so one copy of each shard suffices, and only an
//! exit moves it. The log's shard needs `commit_copies` copies, so a ring member also fills new members in the background.

use std::net::SocketAddr;

use super::Environment;
use super::directory::{Directory, Source};
use super::outbox::Outbox;
use super::segment::Segment;
use super::store::HistoryStore;
use crate::Time;
use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::datagram::compute_digest;
use crate::format::messages::history::{HistoryMessage, Inventory, Offer, Shard, Span};
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// The offers that an exiting daemon has open at once. Any other has one.
const MAX_URGENT_COUNT: usize = 12;
/// The segments that one poll examines.
const MAX_EXAMINED_COUNT: usize = 32;

struct OpenOffer {
    target: SocketAddr,
    shard: Shard,
    span: Span,
    repeat_at: Time,
    heard_at: Time,
}

/// One pass over the store.
struct Pass {
    is_urgent: bool,
    directory: Directory,
    /// The segments to examine, the latest last, because that is the most likely to be read. `None` during the survey.
    segments: Option<Vec<(Shard, Span)>>,
    offers: Vec<OpenOffer>,
    /// When a copy was last completed, or the store was last read. A small window can need seconds for one segment.
    progress_at: Time,
    /// The counter `history_sent_bytes` at that time.
    sent_bytes: u64,
}

#[derive(Default)]
pub(super) struct Offers {
    pass: Option<Box<Pass>>,
    ring_epoch: u32,
    /// When the pass for the present ring begins.
    pass_at: Option<Time>,
    is_exiting: bool,
}

fn has_span(inventory: &Inventory, shard: Shard, span: Span) -> bool {
    inventory.spans.iter().any(|&(each, stored)| each == shard && stored.covers(span))
}

fn has_space_for(inventory: &Inventory, segment: &Segment) -> bool {
    inventory.free_bytes >= Some(segment.get_memory_bytes() as u64)
}

/// A daemon without space discards its oldest segment, which must not be the copy.
fn can_keep(inventory: &Inventory, segment: &Segment) -> bool {
    has_space_for(inventory, segment)
        || (inventory.free_bytes.is_some() && inventory.expired_position <= segment.span.after)
}

/// Whether the daemon of `inventory` has the shard of another of the `holders` in `span`, so that its crash would cost two copies.
fn has_related_shard(inventory: &Inventory, holders: &DaemonSet, span: Span) -> bool {
    let is_related = |shard| matches!(shard, Shard::Holder(slot) if holders.contains(slot));
    inventory.spans.iter().any(|&(shard, stored)| is_related(shard) && stored.overlaps(span))
}

fn find_segment(store: &HistoryStore, shard: Shard, span: Span) -> Option<&Segment> {
    store.iterate_after(shard, span.after).next().filter(|segment| segment.span.after == span.after)
}

impl Pass {
    /// Returns the daemon that is to copy `segment` next, if that needs a further copy.
    fn select_target(
        &self,
        context: &Context,
        environment: &Environment,
        (shard, span): (Shard, Span),
        segment: &Segment,
    ) -> Option<SocketAddr> {
        let own_address = context.config.address;
        let running = self.directory.sources.iter().filter(|(_, source)| source.inventory.free_bytes.is_some());
        let (owners, others): (Vec<_>, Vec<_>) =
            running.partition(|(_, source)| has_span(&source.inventory, shard, span));
        let required_count = if shard == Shard::Log { context.config.settings.commit_copies } else { 1 };
        let first_member = owners.iter().map(|&(&address, _)| address).find(|&address| environment.is_member(address));
        if owners.len() >= required_count || !(self.is_urgent || first_member == Some(own_address)) {
            return None;
        }
        let all_holders = (0..segment.rows.len()).flat_map(|index| segment.get_entry(index).holders);
        let holders = DaemonSet::from_iter(all_holders.copied().filter(|&slot: &Slot| Shard::Holder(slot) != shard));
        let compute_rank = |&(&address, Source { inventory, .. }): &(&SocketAddr, &Source)| {
            // Replicas are asked first for the log's shard, but have no capacity to spare for the bulk of the messages.
            let is_preferred = (shard == Shard::Log) == environment.iterate_replicas().any(|each| each == address);
            // A rolling restart does not return to the daemons that it has passed.
            let age_rank = inventory.uptime.as_secs().checked_ilog(4);
            let tie_breaker = compute_digest(format!("{own_address}{address}").bytes().rev());
            (
                has_related_shard(inventory, &holders, span),
                !has_space_for(inventory, segment),
                !is_preferred,
                age_rank,
                tie_breaker,
            )
        };
        let targets = others.into_iter().filter(|&(&address, _)| self.is_urgent || environment.is_member(address));
        targets
            .filter(|(_, source)| can_keep(&source.inventory, segment))
            .min_by_key(compute_rank)
            .map(|(&address, _)| address)
    }

    /// Closes the offers that are complete or have failed. Their segments are examined again.
    fn close_offers(&mut self, context: &mut Context, store: &HistoryStore, segments: &mut Vec<(Shard, Span)>) {
        let timeout = context.get_duration(Timeouts::HISTORY_OFFER_TIMEOUT);
        self.offers.retain(|&OpenOffer { target, shard, span, heard_at, .. }| {
            let inventory = self.directory.sources.get(&target).map(|source| &source.inventory);
            match (inventory, find_segment(store, shard, span).filter(|segment| segment.span.covers(span))) {
                (_, None) => {}
                (Some(inventory), _) if has_span(inventory, shard, span) => self.progress_at = context.now,
                (Some(inventory), Some(segment))
                    if can_keep(inventory, segment) && !context.check_deadline(heard_at + timeout) =>
                {
                    return true;
                }
                _ => self.directory.remove_source(context.now, target),
            }
            segments.push((shard, span));
            false
        });
    }

    /// Returns whether the pass has ended.
    fn poll_offers(
        &mut self,
        context: &mut Context,
        environment: &Environment,
        store: &HistoryStore,
        outbox: &mut Outbox,
    ) -> bool {
        if self.segments.is_none() && !self.directory.poll_survey(context, environment, outbox) {
            return false;
        }
        let mut segments = self.segments.take().unwrap_or_else(|| {
            let segments = store.iterate_segments().filter(|&(shard, _)| self.is_urgent || shard == Shard::Log);
            let mut segments = Vec::from_iter(segments.map(|(shard, segment)| (shard, segment.span)));
            segments.sort_unstable_by_key(|(_, span)| span.through);
            segments
        });
        self.close_offers(context, store, &mut segments);
        let max_offer_count = if self.is_urgent { MAX_URGENT_COUNT } else { 1 };
        for _ in 0..MAX_EXAMINED_COUNT {
            let Some((shard, span)) = segments.pop_if(|_| self.offers.len() < max_offer_count) else { break };
            // An open segment has grown since the survey, or has ended at its last message.
            if let Some(segment) = find_segment(store, shard, span)
                && let span = (Span { through: span.through.min(segment.span.through), ..span })
                && let Some(target) = self.select_target(context, environment, (shard, span), segment)
            {
                self.offers.push(OpenOffer { target, shard, span, repeat_at: context.now, heard_at: context.now });
            }
            context.wake_now();
        }
        for &mut OpenOffer { target, shard, span, ref mut repeat_at, .. } in &mut self.offers {
            if context.check_interval(repeat_at, context.get_duration(Timeouts::HISTORY_OFFER_INTERVAL))
                && let Some((segment, source)) =
                    find_segment(store, shard, span).zip(self.directory.sources.get(&target))
            {
                let (ages, round_trip) = (segment.times.map(|time| context.now - time), source.round_trip);
                let offer = Offer { shard, span, ages, round_trip, is_urgent: self.is_urgent };
                outbox.send_message(context, target, HistoryMessage::Offer(offer));
            }
        }
        let has_ended = segments.is_empty() && self.offers.is_empty();
        self.segments = Some(segments);
        if self.is_urgent && self.sent_bytes < context.counters.history_sent_bytes {
            (self.sent_bytes, self.progress_at) = (context.counters.history_sent_bytes, context.now);
        }
        let stall_limit = if self.is_urgent {
            2 * context.get_duration(Timeouts::HISTORY_OFFER_TIMEOUT)
        } else {
            context.get_absence_limit()
        };
        has_ended || context.check_deadline(self.progress_at + stall_limit)
    }
}

impl Offers {
    pub fn is_handed_over(&self) -> bool {
        self.is_exiting && self.pass.is_none()
    }

    pub fn handle_inventory(&mut self, context: &Context, source: SocketAddr, inventory: &Inventory) {
        if let Some(pass) = &mut self.pass {
            pass.directory.handle_inventory(context, source, inventory);
            pass.offers
                .iter_mut()
                .filter(|offer| offer.target == source)
                .for_each(|offer| offer.heard_at = context.now);
        }
    }

    fn start_pass(&mut self, context: &Context, environment: &Environment, store: &HistoryStore, is_urgent: bool) {
        let has_messages = store
            .iterate_segments()
            .any(|(shard, segment)| (is_urgent || shard == Shard::Log) && !segment.rows.is_empty());
        let expired_position = if is_urgent { store.expired_position } else { 0 };
        self.pass = (has_messages || expired_position > 0).then(|| {
            let mut directory = Directory::default();
            directory.start_survey(context, environment, is_urgent && has_messages);
            directory.stated_position = expired_position;
            Box::new(Pass {
                is_urgent,
                directory,
                segments: None,
                offers: Vec::new(),
                progress_at: context.now,
                sent_bytes: 0,
            })
        });
    }

    #[inline]
    pub fn poll_offers(
        &mut self,
        context: &mut Context,
        environment: &Environment,
        store: &HistoryStore,
        outbox: &mut Outbox,
    ) {
        if environment.is_exiting && !std::mem::replace(&mut self.is_exiting, true) {
            self.start_pass(context, environment, store, true);
        }
        if std::mem::replace(&mut self.ring_epoch, environment.ring_epoch) != environment.ring_epoch {
            self.pass_at = self.pass_at.or(Some(context.now + context.get_duration(Timeouts::HISTORY_REPAIR_DELAY)));
        }
        if self.pass_at.take_if(|time| context.check_deadline(*time)).is_some()
            && !environment.is_stopping
            && environment.is_member(context.config.address)
        {
            self.start_pass(context, environment, store, false);
        }
        self.pass.take_if(|pass| pass.poll_offers(context, environment, store, outbox));
    }
}
