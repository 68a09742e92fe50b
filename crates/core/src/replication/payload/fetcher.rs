//! Fetches the payloads that an item needs and no push has brought, and finds out which of them are lost.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use hashbrown::HashMap;

use super::downloads::Downloads;
use super::links::{Link, LinkMessage, Links, get_max_transfer_time};
use super::search::{Candidate, Search};
use crate::Time;
use crate::base::daemon_set::Slot;
use crate::format::descriptor::{PayloadId, PayloadRef};
use crate::format::messages::origin::Chunk;
use crate::format::timeouts::Timeouts;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// Further fetches wait while the requested payloads add up to this, or are this many.
const MAX_REQUESTED_BYTES: usize = 2 << 20;
const MAX_REQUESTED_COUNT: usize = 1024;
/// The delay between two searches for one payload doubles this many times.
const MAX_BACKOFF_EXPONENT: u32 = 3;

/// Who has been asked for a payload.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Peer {
    Replica(SocketAddr),
    Origin,
}

struct PendingFetch {
    payload: PayloadRef,
    is_duty: bool,
    /// The position of its item, while it waits for a push.
    push_position: Option<u64>,
    search: Option<Search>,
    failed_search_count: u32,
    /// Whether the last search has shown that no daemon of the generation has a copy.
    is_lost: bool,
    /// The daemon that has been asked and has not answered, and when it was asked.
    request: Option<(Peer, Time)>,
}

#[derive(Default)]
pub(super) struct Fetcher {
    /// Each has an item, so the item store bounds this table. Each is in one of the three lists below.
    awaited: HashMap<PayloadId, PendingFetch>,
    /// With the times at which they become `ready`.
    delayed: BinaryHeap<Reverse<(Time, PayloadId)>>,
    ready: VecDeque<PayloadId>,
    requested: Vec<PayloadId>,
    requested_bytes: usize,
    check_at: Time,
    pub downloads: Downloads,
    /// The fetches that have ended, of the payloads for which this replica is to be a holder.
    pub copied_count: u64,
}

fn get_fetch_delay(context: &Context) -> Duration {
    context.get_duration(Timeouts::FETCH_DELAY)
}

impl Fetcher {
    pub fn is_lost(&self, id: PayloadId) -> bool {
        self.awaited.get(&id).is_some_and(|awaited| awaited.is_lost)
    }

    /// Whether this replica lacks a payload of which it is to be a holder, and of which a copy may exist.
    pub fn has_duty_fetches(&self) -> bool {
        self.awaited.values().any(|awaited| awaited.is_duty && !awaited.is_lost)
    }

    /// Returns whether `payload` was not yet awaited.
    fn insert_payload(&mut self, payload: &PayloadRef, is_duty: bool, push_position: Option<u64>) -> bool {
        let previous_count = self.awaited.len();
        let create_awaited = || PendingFetch {
            payload: payload.clone(),
            is_duty,
            push_position,
            search: None,
            failed_search_count: 0,
            is_lost: false,
            request: None,
        };
        self.awaited.entry(payload.id).or_insert_with(create_awaited).is_duty |= is_duty;
        self.awaited.len() > previous_count
    }

    /// Returns whether `payload` was not yet awaited.
    pub fn request_payload(&mut self, payload: &PayloadRef, is_duty: bool) -> bool {
        let is_new = self.insert_payload(payload, is_duty, None);
        if is_new {
            self.ready.push_back(payload.id);
        }
        is_new
    }

    /// Fetches `payload` unless its upstream's push arrives in time.
    pub fn await_push(&mut self, context: &Context, sequencer: &Sequencer, payload: &PayloadRef) {
        if !payload.holders.slots.first().is_some_and(|&slot| sequencer.replicas.all.contains(slot)) {
            self.request_payload(payload, false);
        } else if self.insert_payload(payload, false, Some(sequencer.position)) {
            self.delayed.push(Reverse((context.now + get_fetch_delay(context), payload.id)));
        }
    }

    /// Ends the wait for `id`. If there was one, returns whether this replica is to be a holder.
    #[inline]
    pub fn finish_fetch(&mut self, id: PayloadId) -> Option<bool> {
        let awaited = self.awaited.remove(&id)?;
        if awaited.request.is_some() {
            self.downloads.cancel_download(id);
            self.requested_bytes -= awaited.payload.byte_count as usize;
        }
        self.copied_count += u64::from(awaited.is_duty);
        Some(awaited.is_duty)
    }

    /// Ends the fetches that only a stream needed, and that wait for their turn. A stream repeats its requests.
    pub fn cancel_stream_fetches(&mut self) {
        let is_cancelled = |awaited: &PendingFetch| !awaited.is_duty && awaited.request.is_none();
        self.ready.retain(|id| !(self.awaited.get(id).is_some_and(is_cancelled) && self.awaited.remove(id).is_some()));
    }

    /// A copy can have moved from a daemon that has just been removed to one that a search has already asked.
    pub fn handle_replica_change(&mut self) {
        let searches = self.awaited.values_mut().filter_map(|awaited| awaited.search.as_mut());
        searches.for_each(|search| search.is_conclusive = false);
    }

    /// Ends the request for `id` that `peer` has not fulfilled. `is_absent` is whether it has stated that it has no copy.
    pub fn handle_refusal(&mut self, context: &mut Context, peer: Peer, id: PayloadId, is_absent: bool) {
        if let Some(PendingFetch { payload, search: Some(search), request, .. }) = self.awaited.get_mut(&id)
            && request.take_if(|(asked, _)| *asked == peer).is_some()
        {
            self.downloads.cancel_download(id);
            search.is_conclusive &= is_absent;
            self.requested_bytes -= payload.byte_count as usize;
            self.ready.push_front(id);
            context.wake_now();
        }
    }

    pub fn poll_fetches(&mut self, context: &mut Context, sequencer: &Sequencer, own_slot: Slot, links: &mut Links) {
        while let Some(&Reverse((due_at, id))) = self.delayed.peek() {
            if self.awaited.contains_key(&id) && !context.check_deadline(due_at) {
                break;
            }
            self.delayed.pop();
            let Some(PendingFetch { payload, push_position, .. }) = self.awaited.get_mut(&id) else { continue };
            let holders = payload.holders.slots.iter().filter_map(|&slot| sequencer.find_daemon(slot));
            let mut holder_links = holders.filter_map(|holder| links.find_link(holder.identity.address));
            push_position.take_if(|position| !holder_links.any(|link| link.has_queued_pushes(context, *position)));
            match push_position {
                Some(_) => self.delayed.push(Reverse((context.now + get_fetch_delay(context) / 2, id))),
                None => self.ready.push_back(id),
            }
        }
        self.requested.retain(|id| self.awaited.get(id).is_some_and(|awaited| awaited.request.is_some()));
        if !self.requested.is_empty() && context.check_interval(&mut self.check_at, get_fetch_delay(context) / 4) {
            self.end_unanswered_requests(context, links);
        }
        while self.requested_bytes < MAX_REQUESTED_BYTES
            && self.requested.len() < MAX_REQUESTED_COUNT
            && let Some(id) = self.ready.pop_front()
        {
            self.send_request(context, sequencer, own_slot, links, id);
        }
        if self.awaited.is_empty() {
            self.awaited.shrink_to(MAX_REQUESTED_COUNT);
        }
    }

    /// Ends the fetches from silent origins, and returns the requests to send to the others.
    pub fn poll_downloads(&mut self, context: &mut Context) -> Vec<(SocketAddr, Chunk)> {
        for id in self.downloads.take_failed_ids(context) {
            self.handle_refusal(context, Peer::Origin, id, false);
        }
        self.downloads.take_requests(context)
    }

    /// A link is reliable, so a request is answered unless its peer has failed, or the link was replaced. The answers
    /// come in order, and asking another holder while they do would only add to the load of slow links.
    fn end_unanswered_requests(&mut self, context: &mut Context, links: &Links) {
        let now = context.now;
        let timeout = 8 * get_fetch_delay(context) + get_max_transfer_time(self.requested_bytes);
        for id in std::mem::take(&mut self.requested) {
            let Some((peer, asked_at)) = self.awaited[&id].request else { continue };
            let Peer::Replica(address) = peer else {
                self.requested.push(id);
                continue;
            };
            let is_unanswered = |link: &Link| {
                link.measure_silence(now, asked_at) > timeout / 8 || now - asked_at.max(link.answered_at) > timeout
            };
            if links.find_link(address).is_none_or(is_unanswered) {
                self.handle_refusal(context, peer, id, false);
            } else {
                self.requested.push(id);
            }
        }
    }

    /// Asks the next candidate for `id`, or ends its search.
    fn send_request(
        &mut self,
        context: &mut Context,
        sequencer: &Sequencer,
        own_slot: Slot,
        links: &mut Links,
        id: PayloadId,
    ) {
        let Some(awaited) = self.awaited.get_mut(&id).filter(|awaited| awaited.request.is_none()) else { return };
        let search = awaited.search.get_or_insert_with(|| Search::new(sequencer, &awaited.payload, own_slot));
        while let Some(candidate) = search.take_candidate(sequencer, &awaited.payload) {
            let peer = match candidate {
                Candidate::Origin(slot) => {
                    let address = sequencer.get_daemon(slot).identity.address;
                    self.downloads.begin_download(context, address, &awaited.payload);
                    Peer::Origin
                }
                Candidate::Replica(slot) => {
                    let link = links.get_link(sequencer, slot);
                    // The link repeats its earlier data. Further requests would only make a paused peer send many
                    // copies later.
                    if link.measure_unanswered_time(context.now) > get_fetch_delay(context) {
                        search.is_conclusive = false;
                        continue;
                    }
                    link.send_now(&LinkMessage::Fetch(id));
                    Peer::Replica(link.get_peer())
                }
            };
            awaited.request = Some((peer, context.now));
            self.requested.push(id);
            self.requested_bytes += awaited.payload.byte_count as usize;
            context.counters.payload_fetch_count += 1;
            return context.wake_at(context.now + get_fetch_delay(context));
        }
        awaited.is_lost = awaited.search.take().is_some_and(|search| search.is_conclusive);
        let due_at =
            context.now + get_fetch_delay(context) * (1 << awaited.failed_search_count.min(MAX_BACKOFF_EXPONENT));
        awaited.failed_search_count += 1;
        self.delayed.push(Reverse((due_at, id)));
        context.wake_at(due_at);
    }
}
