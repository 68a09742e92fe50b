//! Has other daemons copy the segments that would otherwise have too few copies.
//!
//! A message outside the log is in the shards of `commit_copies` holders, so one copy of each shard suffices. An exit
//! copies it, and after a holder's failure, another holder's shard gets a second copy. The log's shard needs `commit_copies` copies, so a ring member also fills new members in the background.
//! A running daemon that has a segment is its *owner*. See `journal/history-handover.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use super::Environment;
use super::directory::{Directory, Source};
use super::outbox::Outbox;
use super::segment::Segment;
use super::store::HistoryStore;
use super::targets::{
    RelatedShards, can_keep, compute_tie_breaker, find_segment, has_space_for, has_span, has_spare_space, rank_domain,
    send_offer,
};
use crate::Time;
use crate::format::messages::history::{HistoryMessage, Inventory, Shard, Span};
use crate::format::status::Event;
use crate::format::timeouts::Timeouts;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// The offers that an exiting daemon has open at once. Any other has one.
const MAX_URGENT_COUNT: usize = 12;
/// The segments that one poll examines.
const MAX_EXAMINED_COUNT: usize = 32;
/// An exit copies the segments that have an owner for at most the history's reach divided by this. The daemon's clients
/// cannot reconnect meanwhile, and their cursors expire.
const REACH_DIVISOR: u32 = 4;

struct OpenOffer {
    target: SocketAddr,
    shard: Shard,
    span: Span,
    repeat_at: Time,
    heard_at: Time,
    is_unowned: bool,
}

/// Those with the fewest owners come first, and then the latest, which are the most likely to be read.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct QueuedSegment {
    owner_count: usize,
    through: Reverse<u64>,
    after: u64,
    shard: Shard,
}

impl QueuedSegment {
    fn get_span(&self) -> Span {
        Span { after: self.after, through: self.through.0 }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Cause {
    /// The ring has changed.
    Repair,
    /// A daemon has been removed without a handover.
    Failure,
    /// This daemon's removal will end the quorum, which leaves little time. So it copies the unowned segments before that.
    QuorumEnd,
    Exit,
}

impl Cause {
    fn is_urgent(self) -> bool {
        matches!(self, Self::QuorumEnd | Self::Exit)
    }

    fn includes_shard(self, shard: Shard) -> bool {
        self.is_urgent() || (self == Self::Repair) == (shard == Shard::Log)
    }
}

/// One pass over the store.
struct Pass {
    cause: Cause,
    directory: Directory,
    has_survey_ended: bool,
    /// Each segment of the store is in at most one of these three.
    segments: BTreeSet<QueuedSegment>,
    offers: Vec<OpenOffer>,
    /// Those without an owner for which no target remains.
    refused_segments: Vec<(Shard, Span)>,
    started_at: Time,
    /// How long a message stayed in the store at that time.
    reach: Duration,
    /// When a copy was last completed, or the store was last read. A small window can need seconds for one segment.
    progress_at: Time,
    /// The counter `history_sent_bytes` at that time.
    sent_bytes: u64,
    /// Whether a target has read nothing from this daemon while it had other senders, which share its window.
    avoids_busy_targets: bool,
    /// Whether `leaf_only` leaves count as running. They become replicas only once the stop has ended the quorum.
    uses_last_resort: bool,
}

#[derive(Default)]
pub(super) struct Offers {
    pass: Option<Box<Pass>>,
    /// That of [`Cause::Failure`], which runs beside a repair.
    failure_pass: Option<Box<Pass>>,
    failure_count: u64,
    /// When the next such pass begins.
    failure_pass_at: Option<Time>,
    ring_epoch: u32,
    /// When the pass for the present ring begins.
    pass_at: Option<Time>,
    is_ending_quorum: bool,
    /// That of the pass of [`Cause::QuorumEnd`]. The next pass must find its copies.
    uses_last_resort: bool,
    is_exiting: bool,
}

impl Pass {
    /// Returns `None` if the pass would have nothing to do.
    fn start_survey(
        context: &Context,
        environment: &Environment,
        store: &HistoryStore,
        cause: Cause,
    ) -> Option<Box<Self>> {
        let has_messages =
            store.iterate_segments().any(|(shard, segment)| cause.includes_shard(shard) && !segment.rows.is_empty());
        (has_messages || (cause == Cause::Exit && store.expired_position > 0)).then(|| {
            let mut directory = Directory::default();
            directory.start_survey(context, environment, cause != Cause::Repair && has_messages);
            Box::new(Self {
                cause,
                directory,
                has_survey_ended: false,
                segments: BTreeSet::new(),
                offers: Vec::new(),
                refused_segments: Vec::new(),
                started_at: context.now,
                reach: store.measure_limited_reach(context).unwrap_or(context.config.tuning.history_duration),
                progress_at: context.now,
                sent_bytes: 0,
                avoids_busy_targets: false,
                uses_last_resort: false,
            })
        })
    }

    /// Whether this daemon's stop waits for the pass.
    fn is_urgent(&self) -> bool {
        self.cause.is_urgent()
    }

    /// Iterates over the daemons that have answered, and that do not stop.
    fn iterate_running(&self) -> impl Iterator<Item = (&SocketAddr, &Source)> {
        self.directory.sources.iter().filter(|(_, source)| source.inventory.free_bytes.is_some())
    }

    fn update_free_bytes(&mut self) {
        if self.uses_last_resort {
            for Source { inventory, .. } in self.directory.sources.values_mut() {
                inventory.free_bytes = inventory.free_bytes.or(inventory.details.last_resort_bytes);
            }
        }
    }

    fn queue_segment(&mut self, shard: Shard, Span { after, through }: Span) {
        let is_owner = |(_, source): &(_, &Source)| has_span(&source.inventory, shard, Span { after, through });
        let owner_count =
            if self.cause == Cause::Failure { 1 } else { self.iterate_running().filter(is_owner).count() };
        if owner_count == 0 || self.cause != Cause::QuorumEnd {
            self.segments.insert(QueuedSegment { owner_count, through: Reverse(through), after, shard });
        }
    }

    /// Iterates over the remaining segments that no running daemon has.
    fn iterate_unowned(&self) -> impl Iterator<Item = (Shard, Span)> {
        let queued = self.segments.iter().take_while(|segment| segment.owner_count == 0);
        let offered = self.offers.iter().filter(|offer| offer.is_unowned).map(|offer| (offer.shard, offer.span));
        queued.map(|segment| (segment.shard, segment.get_span())).chain(offered)
    }

    /// Returns the daemon that is to copy `segment` next, if that needs a further copy.
    fn select_target(
        &self,
        context: &Context,
        environment: &Environment,
        store: &HistoryStore,
        (shard, span): (Shard, Span),
        segment: &Segment,
    ) -> Option<SocketAddr> {
        let own_address = context.config.address;
        let (owners, others): (Vec<_>, Vec<_>) =
            self.iterate_running().partition(|(_, source)| has_span(&source.inventory, shard, span));
        let first_member = owners.iter().map(|&(&address, _)| address).find(|&address| environment.is_member(address));
        let is_complete = shard == Shard::Log && owners.len() >= context.config.settings.commit_copies;
        let related = RelatedShards::new(shard, span, segment);
        let needs_copy = match self.cause {
            Cause::Repair => first_member == Some(own_address),
            Cause::Failure => related.needs_copy_from(&self.directory, segment, own_address),
            Cause::QuorumEnd | Cause::Exit => true,
        };
        if is_complete || !needs_copy {
            return None;
        }
        let count_related = |source: &Source| related.count_shards(&source.inventory);
        let domains = related.list_domains(&self.directory, self.is_urgent().then_some(own_address));
        let own_domain = environment.compute_domain_digest();
        // Daemons that stop together can have selected the same target. The inventory that lists a copy also lists every
        // earlier one, so all but the first of them see that here.
        let owner_related_count =
            owners.iter().filter(|_| shard != Shard::Log).map(|(_, each)| count_related(each)).min();
        let merged_owners = (self.is_urgent() && owner_related_count > Some(0))
            .then(|| related.find_merged_owners(&self.directory, segment, own_address))
            .flatten();
        let compute_rank = |&(&address, source): &(&SocketAddr, &Source)| {
            let inventory = &source.inventory;
            // Replicas are asked first for the log's shard, but have no capacity to spare for the bulk of the messages.
            let is_preferred = (shard == Shard::Log) == environment.iterate_replicas().any(|each| each == address);
            // A rolling restart does not return to the daemons that it has passed.
            let age_rank = inventory.uptime.as_secs().checked_ilog(4);
            let lacks_space = !has_space_for(inventory, segment);
            let sender_count = if self.avoids_busy_targets { source.other_sender_count } else { 0 };
            (
                count_related(source),
                lacks_space,
                sender_count,
                rank_domain(&domains, own_domain, inventory),
                related.has_other_sender(inventory),
                !is_preferred,
                age_rank,
                compute_tie_breaker(context, address),
            )
        };
        let is_suitable = |&(&address, source): &(&SocketAddr, &Source)| match self.cause {
            Cause::Repair => environment.is_member(address),
            Cause::Failure => {
                !environment.is_member(address)
                    && has_spare_space(context, &source.inventory)
                    && count_related(source) == 0
            }
            Cause::QuorumEnd | Cause::Exit => match &merged_owners {
                Some(owners) => !owners.contains(&address),
                None => owner_related_count.is_none_or(|count| count_related(source) < count),
            },
        };
        others
            .into_iter()
            .filter(is_suitable)
            .filter(|(_, source)| can_keep(&source.inventory, store, segment))
            .min_by_key(compute_rank)
            .map(|(&address, _)| address)
    }

    /// Closes the offers that are complete or have failed. Their segments are examined again.
    fn close_offers(&mut self, context: &mut Context, store: &HistoryStore) {
        let timeout = context.get_duration(Timeouts::HISTORY_OFFER_TIMEOUT);
        let is_stalled = self.is_urgent() && context.now - self.progress_at > timeout;
        for offer in std::mem::take(&mut self.offers) {
            let OpenOffer { target, shard, span, heard_at, is_unowned, .. } = offer;
            let source = self.directory.sources.get(&target);
            let inventory = source.map(|source| &source.inventory);
            let is_starved = is_stalled && is_unowned && source.is_some_and(|source| source.other_sender_count > 0);
            match (inventory, find_segment(store, shard, span).filter(|segment| segment.span.covers(span))) {
                (_, None) => {}
                (Some(inventory), _) if has_span(inventory, shard, span) => self.progress_at = context.now,
                (Some(inventory), Some(segment)) if !can_keep(inventory, store, segment) => {}
                (Some(_), _) if !context.check_deadline(heard_at + timeout) => {
                    if !is_starved {
                        self.offers.push(offer);
                        continue;
                    }
                    (self.avoids_busy_targets, self.progress_at) = (true, context.now);
                }
                _ => {
                    self.directory.remove_source(context.now, target);
                    // The last copy is worth an attempt with each target.
                    self.progress_at = if is_unowned { context.now } else { self.progress_at };
                }
            }
            self.queue_segment(shard, span);
        }
    }

    fn open_offers(&mut self, context: &mut Context, environment: &Environment, store: &HistoryStore) {
        let max_offer_count = if self.is_urgent() { MAX_URGENT_COUNT } else { 1 };
        for _ in 0..MAX_EXAMINED_COUNT {
            let Some(queued) = (self.offers.len() < max_offer_count).then(|| self.segments.pop_first()).flatten()
            else {
                break;
            };
            let (shard, span, is_unowned) = (queued.shard, queued.get_span(), queued.owner_count == 0);
            context.wake_now();
            let Some(segment) = find_segment(store, shard, span) else { continue };
            // An open segment has grown since the survey, or has ended at its last message.
            let span = Span { through: span.through.min(segment.span.through), ..span };
            if let Some(target) = self.select_target(context, environment, store, (shard, span), segment) {
                let (repeat_at, heard_at) = (context.now, context.now);
                self.offers.push(OpenOffer { target, shard, span, repeat_at, heard_at, is_unowned });
            } else if is_unowned {
                self.refused_segments.push((shard, span));
            }
        }
    }

    /// Passes the `expired_position` of `store` on, so that a cursor before it still gets `expired`.
    fn send_expired_position(&self, context: &mut Context, store: &HistoryStore, outbox: &mut Outbox) {
        let expired_position = store.expired_position;
        if expired_position > 0 && (store.is_enabled() || self.iterate_running().next().is_none()) {
            for &address in self.directory.sources.keys() {
                let request = HistoryMessage::InventoryRequest { lists_daemons: false, expired_position };
                outbox.send_message(context, address, request);
            }
        }
    }

    /// Reports the segments that end with this daemon, one event for each shard.
    fn report_abandonment(&self, context: &mut Context, store: &HistoryStore) {
        let mut totals = BTreeMap::new();
        for (shard, span) in self.iterate_unowned().chain(self.refused_segments.iter().copied()) {
            let is_owned = self.iterate_running().any(|(_, source)| has_span(&source.inventory, shard, span));
            let rows = find_segment(store, shard, span).filter(|_| !is_owned).map_or(&[][..], |segment| &segment.rows);
            for row in rows {
                let (first, last, count) = totals.entry(shard).or_insert((u64::MAX, 0, 0));
                (*first, *last, *count) = (row.position.min(*first), row.position.max(*last), *count + 1);
            }
        }
        for (first_position, last_position, message_count) in totals.into_values() {
            context.output.report_event(Event::HistoryAbandonment { first_position, last_position, message_count });
        }
    }

    /// Returns whether the pass has ended.
    fn poll_offers(
        &mut self,
        context: &mut Context,
        environment: &Environment,
        store: &HistoryStore,
        outbox: &mut Outbox,
    ) -> bool {
        if !self.has_survey_ended {
            if !self.directory.poll_survey(context, environment, outbox) {
                return false;
            }
            self.has_survey_ended = true;
            self.uses_last_resort |= self.cause == Cause::QuorumEnd && self.iterate_running().next().is_none();
            self.update_free_bytes();
            if self.cause == Cause::Exit {
                self.send_expired_position(context, store, outbox);
            }
            let cause = self.cause;
            let segments = store.iterate_segments().filter(|&(shard, _)| cause.includes_shard(shard));
            segments.for_each(|(shard, segment)| self.queue_segment(shard, segment.span));
        }
        self.close_offers(context, store);
        self.open_offers(context, environment, store);
        for &mut OpenOffer { target, shard, span, ref mut repeat_at, .. } in &mut self.offers {
            if context.check_interval(repeat_at, context.get_duration(Timeouts::HISTORY_OFFER_INTERVAL))
                && let Some((segment, source)) =
                    find_segment(store, shard, span).zip(self.directory.sources.get(&target))
            {
                let is_urgent = self.cause.is_urgent();
                send_offer(context, outbox, (target, source.round_trip), (shard, span), segment, is_urgent);
            }
        }
        if self.is_urgent() && self.sent_bytes < context.counters.history_sent_bytes {
            (self.sent_bytes, self.progress_at) = (context.counters.history_sent_bytes, context.now);
        }
        let stall_limit = if self.is_urgent() {
            2 * context.get_duration(Timeouts::HISTORY_OFFER_TIMEOUT)
        } else {
            context.get_absence_limit()
        };
        // Before the removal, all daemons that stop with this one wait for it.
        let max_duration = match self.cause {
            Cause::Exit if self.iterate_unowned().next().is_some() => 2 * context.get_absence_limit(),
            Cause::Exit => context.get_absence_limit().min(self.reach / REACH_DIVISOR),
            _ => context.get_absence_limit(),
        };
        let has_ended = (self.segments.is_empty() && self.offers.is_empty())
            || context.check_deadline(self.progress_at + stall_limit)
            || (self.is_urgent() && context.check_deadline(self.started_at + max_duration));
        if has_ended && self.cause == Cause::Exit {
            self.report_abandonment(context, store);
        }
        has_ended
    }
}

impl Offers {
    /// Whether the last poll has left no pass for which a stop waits.
    pub fn is_handed_over(&self) -> bool {
        !self.pass.as_ref().is_some_and(|pass| pass.is_urgent())
    }

    pub fn handle_inventory(&mut self, context: &Context, source: SocketAddr, inventory: &Inventory) {
        for pass in self.pass.iter_mut().chain(&mut self.failure_pass) {
            pass.directory.handle_inventory(context, source, inventory);
            pass.update_free_bytes();
            pass.offers
                .iter_mut()
                .filter(|offer| offer.target == source)
                .for_each(|offer| offer.heard_at = context.now);
        }
    }

    #[inline]
    pub fn poll_offers(
        &mut self,
        context: &mut Context,
        environment: &Environment,
        store: &HistoryStore,
        outbox: &mut Outbox,
    ) {
        if environment.is_stopping
            && !environment.is_exiting
            && environment.sequencer.is_some_and(Sequencer::is_stop_ending_quorum)
            && !std::mem::replace(&mut self.is_ending_quorum, true)
        {
            self.pass = Pass::start_survey(context, environment, store, Cause::QuorumEnd);
        }
        if environment.is_exiting && !std::mem::replace(&mut self.is_exiting, true) {
            self.pass = Pass::start_survey(context, environment, store, Cause::Exit);
            self.pass.iter_mut().for_each(|pass| pass.uses_last_resort = self.uses_last_resort);
        }
        if std::mem::replace(&mut self.ring_epoch, environment.ring_epoch) != environment.ring_epoch {
            self.pass_at = self.pass_at.or(Some(context.now + context.get_duration(Timeouts::HISTORY_REPAIR_DELAY)));
        }
        if self.pass_at.take_if(|time| context.check_deadline(*time)).is_some()
            && !environment.is_stopping
            && environment.is_member(context.config.address)
        {
            self.pass = Pass::start_survey(context, environment, store, Cause::Repair);
        }
        if let Some(pass) = self.pass.take_if(|pass| pass.poll_offers(context, environment, store, outbox)) {
            self.uses_last_resort = pass.uses_last_resort;
        }
    }

    /// Restores the number of the copies after a failure. That starts again after this daemon `has_served_replay`, because the
    /// failed daemon's clients need its rate then.
    #[inline]
    pub fn poll_failure_pass(
        &mut self,
        context: &mut Context,
        environment: &Environment,
        store: &HistoryStore,
        outbox: &mut Outbox,
        has_served_replay: bool,
    ) {
        let has_failure =
            std::mem::replace(&mut self.failure_count, environment.failure_count) != environment.failure_count;
        let is_due = self.failure_pass.is_some() || self.failure_pass_at.is_some();
        if environment.is_stopping {
            (self.failure_pass, self.failure_pass_at) = (None, None);
        } else if has_failure || (is_due && has_served_replay) {
            // Each pass surveys all daemons, so the failures of a whole domain share one.
            let delay = 2 * context.get_duration(Timeouts::HISTORY_REPAIR_DELAY);
            (self.failure_pass, self.failure_pass_at) = (None, Some(context.now + delay));
        }
        if self.failure_pass_at.take_if(|time| context.check_deadline(*time)).is_some() {
            self.failure_pass = Pass::start_survey(context, environment, store, Cause::Failure);
        }
        self.failure_pass.take_if(|pass| pass.poll_offers(context, environment, store, outbox));
    }
}
