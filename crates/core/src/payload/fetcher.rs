//! Asks the holders for the payloads that an item needs and no push has brought.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use hashbrown::HashMap;

use super::links::{LinkMessage, Links, get_max_transfer_time};
use crate::Time;
use crate::context::Context;
use crate::daemon_set::Slot;
use crate::descriptor::{Holders, PayloadId, PayloadRef};
use crate::sequencer::Sequencer;

/// Further fetches wait while the requested payloads add up to this, or are this many.
const MAX_REQUESTED_BYTES: usize = 2 << 20;
const MAX_REQUESTED_COUNT: usize = 1024;
/// After the holders, each series of attempts asks this many other replicas, which may have had a push.
const OTHER_REPLICA_COUNT: usize = 4;

struct Awaited {
    payload: PayloadRef,
    is_duty: bool,
    /// The index of the next candidate, and the number of series that have found none with the payload.
    attempt: (usize, usize),
    /// The replica that has been asked and has not answered, and when it was asked.
    request: Option<(SocketAddr, Time)>,
}

#[derive(Default)]
pub(super) struct Fetcher {
    /// Each has an item, so the item store bounds this table. Each is in one of the three lists below.
    awaited: HashMap<PayloadId, Awaited>,
    /// In the order of the times at which they become `ready`.
    delayed: VecDeque<(Time, PayloadId)>,
    ready: VecDeque<PayloadId>,
    requested: Vec<PayloadId>,
    requested_bytes: usize,
    check_at: Time,
}

/// How long a push may take, and how long a replica that has been asked may be silent. With a shorter delay, fetches
/// would duplicate the pushes of every busy link. See `journal/replicas.md`.
fn get_fetch_delay(context: &Context) -> Duration {
    context.get_suspicion_timeout() / 4
}

/// Lists the replicas to ask in the series with index `series_index`, the likeliest first.
fn list_candidates(sequencer: &Sequencer, holders: &Holders, own_slot: Slot, series_index: usize) -> Vec<Slot> {
    let mut candidates = Vec::from_iter(holders.slots.iter().copied());
    // The upstream, which sends the most copies, comes last. Different replicas start with different backups.
    if let [_, backups @ ..] = &mut candidates[..] {
        backups.rotate_left(usize::from(own_slot) % backups.len().max(1));
    }
    candidates.reverse();
    candidates.retain(|&slot| sequencer.find_daemon_at(slot, holders.position).is_some());
    candidates.extend(sequencer.iterate_replacements(holders));
    let replica_count = sequencer.replicas.all.count_slots() as usize;
    let others = sequencer.replicas.all.iterate_slots().chain(sequencer.replicas.all.iterate_slots());
    candidates.extend(others.skip(series_index * OTHER_REPLICA_COUNT % replica_count.max(1)).take(OTHER_REPLICA_COUNT));
    candidates.retain(|&slot| slot != own_slot);
    candidates.sort_by_key(|&slot| sequencer.suspended_daemons.contains(slot));
    candidates
}

impl Fetcher {
    fn is_awaited(&self, id: PayloadId) -> bool {
        self.awaited.contains_key(&id)
    }

    /// Returns whether `payload` was not yet awaited.
    fn insert_payload(&mut self, payload: &PayloadRef, is_duty: bool) -> bool {
        let previous_count = self.awaited.len();
        let create_awaited = || Awaited { payload: payload.clone(), is_duty, attempt: (0, 0), request: None };
        self.awaited.entry(payload.id).or_insert_with(create_awaited).is_duty |= is_duty;
        self.awaited.len() > previous_count
    }

    /// Returns whether `payload` was not yet awaited.
    pub fn request_payload(&mut self, payload: &PayloadRef, is_duty: bool) -> bool {
        let is_new = self.insert_payload(payload, is_duty);
        if is_new {
            self.ready.push_back(payload.id);
        }
        is_new
    }

    /// Fetches `payload` unless its upstream's push arrives in time.
    pub fn await_push(&mut self, context: &Context, sequencer: &Sequencer, payload: &PayloadRef) {
        if !payload.holders.slots.first().is_some_and(|&slot| sequencer.replicas.all.contains(slot)) {
            self.request_payload(payload, false);
        } else if self.insert_payload(payload, false) {
            self.delayed.push_back((context.now + get_fetch_delay(context), payload.id));
        }
    }

    /// Ends the wait for `id`. If there was one, returns whether this replica is to be a holder.
    #[inline]
    pub fn finish_fetch(&mut self, id: PayloadId) -> Option<bool> {
        let awaited = self.awaited.remove(&id)?;
        if awaited.request.is_some() {
            self.requested_bytes -= awaited.payload.byte_count as usize;
        }
        Some(awaited.is_duty)
    }

    /// Ends the request for `id` that `peer` has refused or left unanswered.
    pub fn handle_refusal(&mut self, context: &mut Context, peer: SocketAddr, id: PayloadId) {
        if let Some(awaited) = self.awaited.get_mut(&id)
            && awaited.request.take_if(|(asked, _)| *asked == peer).is_some()
        {
            self.requested_bytes -= awaited.payload.byte_count as usize;
            self.ready.push_front(id);
            context.wake_now();
        }
    }

    pub fn poll_fetches(&mut self, context: &mut Context, sequencer: &Sequencer, own_slot: Slot, links: &mut Links) {
        while let Some(&(due_at, id)) = self.delayed.front() {
            if self.is_awaited(id) && !context.check_deadline(due_at) {
                break;
            }
            self.delayed.pop_front();
            self.ready.push_back(id);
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

    /// A link is reliable, so a request is answered unless its peer has failed, or the link was replaced.
    fn end_unanswered_requests(&mut self, context: &mut Context, links: &Links) {
        let (now, timeout) = (context.now, 8 * get_fetch_delay(context) + get_max_transfer_time(self.requested_bytes));
        for id in std::mem::take(&mut self.requested) {
            let Some((peer, asked_at)) = self.awaited[&id].request else { continue };
            let silence = links.find_link(peer).map_or(Duration::MAX, |link| link.get_silence(now));
            if silence.min(now - asked_at) > get_fetch_delay(context) || now - asked_at > timeout {
                self.handle_refusal(context, peer, id);
            } else {
                self.requested.push(id);
            }
        }
    }

    fn send_request(
        &mut self,
        context: &mut Context,
        sequencer: &Sequencer,
        own_slot: Slot,
        links: &mut Links,
        id: PayloadId,
    ) {
        let Some(awaited) = self.awaited.get_mut(&id) else { return };
        let (index, series_index) = awaited.attempt;
        let Some(&slot) = list_candidates(sequencer, &awaited.payload.holders, own_slot, series_index).get(index)
        else {
            awaited.attempt = (0, series_index + 1);
            self.delayed.push_back((context.now + get_fetch_delay(context), id));
            return context.wake_at(context.now + get_fetch_delay(context));
        };
        let link = links.get_link(sequencer, slot);
        link.send_now(&LinkMessage::Fetch(id));
        (awaited.attempt.0, awaited.request) = (index + 1, Some((link.get_peer(), context.now)));
        self.requested.push(id);
        self.requested_bytes += awaited.payload.byte_count as usize;
        context.counters.payload_fetch_count += 1;
        context.wake_at(context.now + get_fetch_delay(context));
    }
}
