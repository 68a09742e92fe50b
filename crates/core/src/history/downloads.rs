//! Copies the segments that other daemons offer.

use std::net::SocketAddr;

use super::outbox::Outbox;
use super::reads::{Read, poll_reads};
use super::segment::{Entry, Segment};
use super::store::HistoryStore;
use super::window::Window;
use crate::Time;
use crate::base::time::SignedTime;
use crate::format::datagram::Malformed;
use crate::format::message_checksum::is_message_checksum_valid;
use crate::format::messages::history::{Offer, ReplyPart, RequestId, Selection};
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// Further offers are ignored, and their senders repeat them.
const MAX_DOWNLOAD_COUNT: usize = 16;
/// The rate while some daemon's exit waits for a copy, and otherwise.
const URGENT_BYTES_PER_SECOND: u64 = 128 << 20;
const BACKGROUND_BYTES_PER_SECOND: u64 = 2 << 20;

#[derive(Default)]
pub(super) struct Downloads {
    reads: Vec<Read>,
    /// For each of `reads`, its offer and when that arrived.
    offers: Vec<(Offer, Time)>,
    /// Present while it has been used recently.
    window: Option<Window>,
    /// The senders of recent offers, each with the time of its last one. At most [`MAX_DOWNLOAD_COUNT`].
    sources: Vec<(SocketAddr, Time)>,
}

fn build_segment(read: &Read, offer: &Offer, offered_at: Time) -> Result<Segment, Malformed> {
    let mut segment = Segment::new(offered_at, read.span.after);
    (segment.span, segment.last_message_position) = (read.span, read.end.last_message_position);
    segment.times = offer.ages.map(|age| SignedTime::from_age(offered_at, age));
    Entry::decode_entries(&read.entries, |entry| {
        let is_ascending = segment.rows.last().is_none_or(|row| row.position < entry.position);
        let is_valid = is_ascending && read.span.contains(entry.position) && is_message_checksum_valid(entry.body);
        is_valid.then(|| segment.push_entry(entry)).ok_or(Malformed)
    })?;
    Ok(segment)
}

impl Downloads {
    pub fn list_sources(&self, context: &Context) -> Vec<SocketAddr> {
        let lifetime = context.get_duration(Timeouts::HISTORY_SURVEY_LIFETIME);
        self.sources.iter().filter(|&&(_, time)| context.now - time < lifetime).map(|&(address, _)| address).collect()
    }

    pub fn handle_offer(
        &mut self,
        context: &Context,
        outbox: &mut Outbox,
        store: &HistoryStore,
        source: SocketAddr,
        offer: Offer,
    ) {
        if self.list_sources(context).is_empty() && self.reads.is_empty() {
            self.window = None;
        }
        self.sources.retain(|&(address, _)| address != source);
        self.sources.truncate(MAX_DOWNLOAD_COUNT - 1);
        self.sources.insert(0, (source, context.now));
        if let Some(gap) = store.find_gap(offer.shard, offer.span)
            && self.reads.len() < MAX_DOWNLOAD_COUNT
            && !self.reads.iter().any(|read| read.shard == offer.shard && read.span.overlaps(gap))
        {
            self.reads.push(Read::new(outbox, (source, offer.round_trip), offer.shard, gap));
            self.offers.push((offer, context.now));
        }
    }

    pub fn handle_part(&mut self, context: &mut Context, part: ReplyPart) {
        if let Some((read, window)) =
            self.reads.iter_mut().find(|read| read.is_awaiting(part.id)).zip(self.window.as_mut())
        {
            read.handle_part(context, window, part);
        }
    }

    pub fn handle_refusal(&mut self, id: RequestId) {
        self.reads.iter_mut().for_each(|read| read.has_failed |= read.is_awaiting(id));
    }

    /// Returns the sources of the segments that it has stored.
    #[inline]
    pub fn poll_reads(
        &mut self,
        context: &mut Context,
        store: &mut HistoryStore,
        outbox: &mut Outbox,
    ) -> Vec<SocketAddr> {
        let mut sources = Vec::new();
        if self.reads.is_empty() {
            return sources;
        }
        let window = self.window.get_or_insert_with(|| Window::new(BACKGROUND_BYTES_PER_SECOND));
        let is_urgent = self.offers.iter().any(|(offer, _)| offer.is_urgent);
        window.bytes_per_second = if is_urgent { URGENT_BYTES_PER_SECOND } else { BACKGROUND_BYTES_PER_SECOND };
        poll_reads(context, outbox, window, &Selection::default(), &mut self.reads);
        while let Some(index) = self.reads.iter().position(|read| read.is_complete() || read.has_failed) {
            let (read, (offer, offered_at)) = (self.reads.remove(index), self.offers.remove(index));
            if let Some(segment) = build_segment(&read, &offer, offered_at).ok().filter(|_| !read.has_failed) {
                context.counters.history_copied_bytes += read.entries.len() as u64;
                store.insert_segment(read.shard, segment);
                sources.push(read.source);
            }
        }
        sources
    }
}
