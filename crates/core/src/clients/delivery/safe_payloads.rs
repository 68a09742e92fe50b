//! The payloads of safe messages that this daemon holds until their release, and what its vote on the
//! [tail](crate::format::tail) states about them. Releases are in the order of the ids.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use ordercast_wire::buffer::ByteQueue;
use ordercast_wire::frame::write_frame;
use ordercast_wire::lease::GROUP_SUFFIX;

use crate::clients::tail::TailLog;
use crate::format::datagram::Malformed;
use crate::format::message_checksum::is_message_checksum_valid;
use crate::format::messages::safe_offer::SafeOffer;
use crate::format::messages::tail_exchange::LogSummary;
use crate::format::routing::Route;
use crate::format::tail::{ActiveHosts, MembershipChange, SafePrefix, StreamEnd};

/// The capacity that the frame buffer keeps when a small message follows a large one.
const MAX_RETAINED_FRAME_BYTES: usize = 64 << 10;
/// A daemon that stores this much takes payloads only from its stream. No offer frees any.
const MAX_OFFERED_BYTES: usize = 16 << 20;

/// Replaces `frame` with the frame for clients that has `body` after `position`.
pub(super) fn write_event(frame_type: u8, position: u64, body: &[u8], frame: &mut Vec<u8>) {
    frame.clear();
    frame.shrink_to(MAX_RETAINED_FRAME_BYTES.max(4 * body.len()));
    write_frame(frame, frame_type, |frame| {
        frame.extend_from_slice(&position.to_le_bytes());
        frame.extend_from_slice(body);
    });
}

/// The sequencer discards such a claim without an item, and no term may start after the generation's end.
fn is_election_message(body: &[u8]) -> bool {
    Route::decode(body).is_ok_and(|route| {
        route.count_groups() == 1 && route.iterate_names().all(|name| name.ends_with(GROUP_SUFFIX.as_bytes()))
    })
}

/// A message that the removal of its origin has discarded.
struct Discard {
    id: u64,
    change_position: u64,
    body: Option<Vec<u8>>,
}

/// Its offsets are in the sequence of all bodies.
struct StoredPayload {
    id: u64,
    range: Range<u64>,
    /// No body of this or a later id starts before it. A payload that has skipped this daemon arrives out of order.
    min_offset: u64,
}

#[derive(Default)]
pub(super) struct SafePayloads {
    bodies: ByteQueue,
    /// The total size of the bodies that have left `bodies`.
    discarded_bytes: u64,
    /// Ascending in `id`.
    index: VecDeque<StoredPayload>,
    /// Ends with the last payload, and has the last change.
    held: SafePrefix,
    /// Ends with the last release that an item has stated or implied.
    released: SafePrefix,
    /// Those of the changes after that of `released`, which a cut can precede. The origins' send buffers bound them.
    discards: Vec<Discard>,
    /// The item of the admission repeats this change without its discards.
    first_change_position: Option<u64>,
    active_hosts: Option<ActiveHosts>,
    /// As of the last change.
    is_suspended: bool,
}

impl SafePayloads {
    /// Only daemons with a recipient get a release. The others free a payload once `oldest_id` has passed it.
    #[inline]
    pub fn store_payload(&mut self, id: u64, oldest_id: u64, body: &[u8]) {
        let freed_payloads = self.iterate_bodies().take_while(|&(id, _)| id < oldest_id);
        let releases = freed_payloads.filter(|&(id, body)| id > self.released.id && !is_election_message(body));
        self.record_release(releases.last().map_or(0, |(id, _)| id));
        self.discard_before(oldest_id);
        self.insert_payload(id, body);
    }

    /// The stream's copy replaces an offered one, because the checks for a diverged replica cover only streams.
    #[inline]
    fn insert_payload(&mut self, id: u64, body: &[u8]) {
        let start = self.discarded_bytes + self.bodies.get_size() as u64;
        self.bodies.get_tail().extend_from_slice(body);
        let range = start..start + body.len() as u64;
        let index = self.index.partition_point(|payload| payload.id < id);
        match self.index.get_mut(index) {
            Some(offered) if offered.id == id => offered.range = range,
            successor => {
                let min_offset = successor.map_or(start, |successor| successor.min_offset);
                self.index.insert(index, StoredPayload { id, range, min_offset })
            }
        }
        self.held.id = self.held.id.max(id);
    }

    pub fn get_held_id(&self) -> u64 {
        self.held.id
    }

    pub fn has_offer_capacity(&self) -> bool {
        self.bodies.get_size() < MAX_OFFERED_BYTES
    }

    /// Stores those payloads of `offer` that continue `held`, which thus stays a prefix, and returns its id. The result is
    /// `None` unless this daemon is active under the offer's change, because a suspended one can lack earlier payloads.
    pub fn store_offer(&mut self, offer: &SafeOffer) -> Option<u64> {
        if offer.change_position != self.held.change_position || self.is_suspended {
            return None;
        }
        // A survivor needs the confirmation, which precedes these payloads in the stream, to recognize an outdated cut.
        let has_confirmation = offer.confirmed_position <= self.released.change_position;
        if has_confirmation && offer.previous_id <= self.held.id && self.has_offer_capacity() {
            for (id, body) in offer.payloads.iter().take_while(|(_, body)| is_message_checksum_valid(body)) {
                if *id > self.held.id {
                    self.insert_payload(*id, body);
                }
            }
        }
        Some(self.held.id)
    }

    /// Iterates over the ids and bodies, oldest first.
    pub fn iterate_bodies(&self) -> impl Iterator<Item = (u64, &[u8])> {
        let get_offset = |total_bytes| (total_bytes - self.discarded_bytes) as usize;
        let bodies = self.bodies.get_bytes();
        let get_body = move |range: &Range<u64>| &bodies[get_offset(range.start)..get_offset(range.end)];
        self.index.iter().map(move |payload| (payload.id, get_body(&payload.range)))
    }

    /// Returns the body of payload `id`, and frees the earlier payloads.
    pub fn release_payload(&mut self, id: u64) -> Result<&[u8], Malformed> {
        self.discard_before(id);
        self.record_release(id);
        let (_, body) = self.iterate_bodies().next().filter(|&(oldest_id, _)| oldest_id == id).ok_or(Malformed)?;
        Ok(body)
    }

    /// Notes that `id` is the last release. An earlier one than the last change is known from that.
    #[inline]
    pub fn record_release(&mut self, id: u64) {
        if id > self.released.id {
            self.released = SafePrefix { id, change_position: self.held.change_position };
        }
    }

    pub fn apply_change(&mut self, change: MembershipChange, is_suspended: bool) {
        self.is_suspended = is_suspended;
        self.held = SafePrefix { id: self.held.id.max(change.released.id), change_position: change.change_position };
        self.released = change.released;
        self.active_hosts = change.active_hosts;
        self.first_change_position.get_or_insert(change.change_position);
        self.discards.retain(|discard| discard.change_position > change.released.change_position);
        let is_discarded = |id: u64| change.discarded_ids.binary_search(&id).is_ok();
        let bodies = self.iterate_bodies().filter(|&(id, _)| is_discarded(id));
        let mut bodies = BTreeMap::from_iter(bodies.map(|(id, body)| (id, body.to_vec())));
        let build_discard = |&id| Discard { id, change_position: change.change_position, body: bodies.remove(&id) };
        self.discards.extend(change.discarded_ids.iter().map(build_discard));
        self.index.retain(|payload| !is_discarded(payload.id));
    }

    pub fn summarize_log(&self) -> LogSummary {
        let Self { held, released, is_suspended, .. } = *self;
        let change_position = released.change_position.max(self.first_change_position.unwrap_or(0));
        let floor = SafePrefix { change_position, ..released };
        let has_quorum = self.active_hosts.is_some();
        LogSummary { floor, held, released, has_quorum, is_suspended, ..LogSummary::default() }
    }

    /// Copies what follows the last known release.
    pub fn export_log(&self) -> TailLog {
        let discarded_bodies = self.discards.iter().filter_map(|each| Some((each.id, each.body.as_deref()?)));
        let bodies = self.iterate_bodies().chain(discarded_bodies);
        let bodies = bodies.filter(|&(id, body)| id > self.released.id && !is_election_message(body));
        let discards = self.discards.iter().map(|discard| (discard.id, discard.change_position)).collect();
        TailLog::new(self.summarize_log(), bodies.map(|(id, body)| (id, body.to_vec())).collect(), discards)
    }

    pub fn describe_end(&self, generation: u64) -> StreamEnd {
        let Self { held, released, is_suspended, .. } = *self;
        let active_hosts = self.active_hosts.clone();
        StreamEnd { generation, held, released, active_hosts, is_suspended, has_recipients: false }
    }

    #[inline]
    fn discard_before(&mut self, id: u64) {
        while self.index.front().is_some_and(|payload| payload.id < id) {
            self.index.pop_front();
        }
        let total_bytes = self.discarded_bytes + self.bodies.get_size() as u64;
        let end = self.index.front().map_or(total_bytes, |payload| payload.min_offset);
        self.bodies.discard((end - self.discarded_bytes) as usize);
        self.discarded_bytes = end;
    }
}

#[cfg(test)]
mod tests;
