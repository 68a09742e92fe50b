//! What the sender of an [`Offer`] needs to select its target. A shard is *related* to a segment if it has some of the same
//! messages, so that one failure would cost two of their copies if one daemon or failure domain had both.

use std::net::SocketAddr;
use std::time::Duration;

use smallvec::SmallVec;

use super::directory::{Directory, Source};
use super::outbox::Outbox;
use super::segment::{Entry, Segment};
use super::store::HistoryStore;
use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::datagram::compute_digest;
use crate::format::messages::history::{HistoryMessage, Inventory, Offer, Shard, Span};
use crate::transport::context::Context;

const ALL_POSITIONS: Span = Span { after: 0, through: u64::MAX };

pub(super) fn has_span(inventory: &Inventory, shard: Shard, span: Span) -> bool {
    inventory.spans.iter().any(|&(each, stored)| each == shard && stored.covers(span))
}

pub(super) fn has_space_for(inventory: &Inventory, segment: &Segment) -> bool {
    inventory.free_bytes >= Some(segment.get_memory_bytes() as u64)
}

/// Whether the daemon of `inventory` has space for copies for which no exit waits: a quarter of this daemon's limit.
pub(super) fn has_spare_space(context: &Context, inventory: &Inventory) -> bool {
    inventory.free_bytes > Some(context.config.tuning.history_bytes as u64 / 4)
}

/// Whether the daemon of `inventory` would not discard a copy of `segment` from `store` at once.
pub(super) fn can_keep(inventory: &Inventory, store: &HistoryStore, segment: &Segment) -> bool {
    let last_position = segment.rows.last().map_or(segment.span.through, |row| row.position);
    // It has a shorter history. A position that both daemons have can instead be from a third one's exit.
    let has_expired =
        inventory.expired_position >= last_position && inventory.expired_position > store.expired_position;
    // A daemon without space discards its oldest segment, which must not be the copy.
    let has_older_segment = inventory.free_bytes.is_some() && inventory.expired_position <= segment.span.after;
    !has_expired && (has_space_for(inventory, segment) || has_older_segment)
}

pub(super) fn find_segment(store: &HistoryStore, shard: Shard, span: Span) -> Option<&Segment> {
    store.iterate_after(shard, span.after).next().filter(|segment| segment.span.after == span.after)
}

/// The result differs between senders, so that they prefer different targets.
pub(super) fn compute_tie_breaker(context: &Context, target: SocketAddr) -> u64 {
    compute_digest(format!("{}{target}", context.config.address).bytes().rev())
}

/// Asks `target` to copy `span`, which `segment` covers.
pub(super) fn send_offer(
    context: &mut Context,
    outbox: &mut Outbox,
    (target, round_trip): (SocketAddr, Duration),
    (shard, span): (Shard, Span),
    segment: &Segment,
    is_urgent: bool,
) {
    let ages = segment.times.map(|time| context.now - time);
    outbox.send_message(context, target, HistoryMessage::Offer(Offer { shard, span, ages, round_trip, is_urgent }));
}

/// The daemons that have one message, ascending.
type Owners = SmallVec<[SocketAddr; 8]>;

/// A span of the shard of the holder in `slot`.
struct StoredSpan {
    owner: SocketAddr,
    slot: Slot,
    span: Span,
}

impl StoredSpan {
    fn has_message(&self, entry: &Entry) -> bool {
        self.span.contains(entry.position) && entry.holders.contains(&self.slot)
    }
}

/// The shards that are related to one segment.
pub(super) struct RelatedShards {
    shard: Shard,
    span: Span,
    /// The other holders of its messages.
    slots: DaemonSet,
}

impl RelatedShards {
    pub fn new(shard: Shard, span: Span, segment: &Segment) -> Self {
        let slots = segment.iterate_holders().filter(|&slot| Shard::Holder(slot) != shard).collect();
        Self { shard, span, slots }
    }

    fn count_in_span(&self, inventory: &Inventory, span: Span) -> u32 {
        let slots = inventory.spans.iter().filter_map(|&(shard, stored)| match shard {
            Shard::Holder(slot) if self.slots.contains(slot) && stored.overlaps(span) => Some(slot),
            _ => None,
        });
        DaemonSet::from_iter(slots).count_slots()
    }

    /// Counts those that the daemon of `inventory` has in the segment's span.
    pub fn count_shards(&self, inventory: &Inventory) -> u32 {
        self.count_in_span(inventory, self.span)
    }

    /// Another holder that has begun to fill the daemon of `inventory` will also offer it the rest.
    pub fn has_other_sender(&self, inventory: &Inventory) -> bool {
        self.count_in_span(inventory, ALL_POSITIONS) > 0
    }

    /// Lists the spans of the segment's shard and of the related ones, at every daemon except `excluded`. Ascending in their owners.
    fn list_copies(&self, directory: &Directory, excluded: Option<SocketAddr>) -> Vec<StoredSpan> {
        let mut copies = Vec::new();
        for (&owner, Source { inventory, .. }) in directory.sources.iter().filter(|&(&each, _)| Some(each) != excluded)
        {
            copies.extend(inventory.spans.iter().filter_map(|&(shard, span)| match shard {
                Shard::Holder(slot)
                    if (shard == self.shard || self.slots.contains(slot)) && span.overlaps(self.span) =>
                {
                    Some(StoredSpan { owner, slot, span })
                }
                _ => None,
            }));
        }
        copies
    }

    /// Iterates over the messages of `segment`, each with the daemons that have it among `copies`.
    fn iterate_owners<'a>(
        &self,
        segment: &'a Segment,
        copies: &'a [StoredSpan],
    ) -> impl Iterator<Item = (Entry<'a>, Owners)> {
        (0..segment.find_row_after(self.span.through)).map(move |index| {
            let entry = segment.get_entry(index);
            let mut owners =
                Owners::from_iter(copies.iter().filter(|copy| copy.has_message(&entry)).map(|copy| copy.owner));
            owners.dedup();
            (entry, owners)
        })
    }

    /// Whether some message of `segment` is on fewer daemons than it has holders, and `address` is the first of those that
    /// does not stop. One daemon suffices for the further copies.
    pub fn needs_copy_from(&self, directory: &Directory, segment: &Segment, address: SocketAddr) -> bool {
        let copies = self.list_copies(directory, None);
        let has_shard = |slot| copies.iter().any(|copy| copy.slot == slot && copy.span.covers(self.span));
        let is_running = |owner: &&SocketAddr| directory.sources[owner].inventory.free_bytes.is_some();
        !self.slots.iterate_slots().all(has_shard)
            && self.iterate_owners(segment, &copies).any(|(entry, owners)| {
                owners.len() < entry.holders.len() && owners.iter().find(is_running) == Some(&address)
            })
    }

    /// Returns the owners of the first message of `segment` that has more shards than owners, without the exiting `sender`.
    /// The messages of a segment can have different holders, so one target need not suit all of them.
    pub fn find_merged_owners(&self, directory: &Directory, segment: &Segment, sender: SocketAddr) -> Option<Owners> {
        let copies = self.list_copies(directory, Some(sender));
        let is_merged = |(entry, owners): &(Entry, Owners)| {
            let has_shard = |&&slot: &&Slot| copies.iter().any(|copy| copy.slot == slot && copy.has_message(entry));
            owners.len() < entry.holders.len() && owners.len() < entry.holders.iter().filter(has_shard).count()
        };
        self.iterate_owners(segment, &copies).find(is_merged).map(|(_, owners)| owners)
    }

    /// Lists the failure domain of each labeled daemon that has a related shard or the segment, except `sender`.
    pub fn list_domains(&self, directory: &Directory, sender: Option<SocketAddr>) -> Vec<u64> {
        let others = directory.sources.iter().filter(|&(&address, _)| Some(address) != sender);
        let labeled = others.filter_map(|(_, each)| Some((each.inventory.details.domain_digest?, &each.inventory)));
        let owners = labeled.filter(|(_, each)| self.count_shards(each) > 0 || has_span(each, self.shard, self.span));
        owners.map(|(digest, _)| digest).collect()
    }
}

/// Ranks the failure domain of `inventory`, given the result of [`RelatedShards::list_domains`]. Among equal ones, it prefers
/// the sender's. The holders were spread over the domains, so those that copy at the same time then keep that spread.
pub(super) fn rank_domain(domains: &[u64], sender_domain: Option<u64>, inventory: &Inventory) -> (usize, bool) {
    let domain = inventory.details.domain_digest;
    (domains.iter().filter(|&&each| Some(each) == domain).count(), domain != sender_domain)
}
