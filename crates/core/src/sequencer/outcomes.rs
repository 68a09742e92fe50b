//! Counts the ordered requests of each registered connection, for its successor. See `journal/request-outcomes.md`.
//!
//! Invariant: a count is reported only after the record that ends its connection, so it is final.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};

use super::Sequencer;
use super::groups::ConnectionKey;
use crate::base::digest::Digest;
use crate::format::connection_record::{ConnectionItem, RequestCounts};

/// The sequencer has no clock, so a count bounds the ended connections that it remembers.
const MAX_ENDED_COUNT: usize = 1 << 17;

#[derive(Serialize, Deserialize)]
struct Registration {
    uid: u32,
    denied_send_count: u64,
    /// The open connection for whose outcome this one waits.
    awaited_id: Option<u64>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Outcomes {
    /// By the id of each open connection. It is separate from `registrations`, because each message updates it.
    request_counts: HashMap<u64, u64>,
    registrations: BTreeMap<ConnectionKey, Registration>,
    /// Each `awaited_id`, with the connection that waits.
    queries: BTreeSet<(u64, ConnectionKey)>,
    /// The id, the `uid` and the counts of each ended connection, oldest first.
    ended: VecDeque<(u64, u32, RequestCounts)>,
    /// The number of connections that have left `ended`.
    forgotten_count: u64,
    /// By connection id, `forgotten_count` plus its index in `ended`.
    #[serde(skip)]
    ended_indexes: HashMap<u64, u64>,
    /// Covers every outcome so far.
    ended_digest: Digest,
}

impl Outcomes {
    #[inline]
    pub fn has_registrations(&self) -> bool {
        !self.request_counts.is_empty()
    }

    #[inline]
    pub fn get_request_count(&self, connection_id: u64) -> u64 {
        self.request_counts.get(&connection_id).copied().unwrap_or(0)
    }

    /// Has no effect unless the connection is registered.
    #[inline]
    pub fn count_request(&mut self, connection_id: u64) {
        if self.has_registrations()
            && let Some(request_count) = self.request_counts.get_mut(&connection_id)
        {
            *request_count += 1;
        }
    }

    pub fn register_connection(&mut self, key @ (_, connection_id): ConnectionKey, uid: u32) {
        self.request_counts.insert(connection_id, 0);
        self.registrations.insert(key, Registration { uid, denied_send_count: 0, awaited_id: None });
    }

    pub fn count_denied_send(&mut self, key: ConnectionKey) {
        self.registrations.entry(key).and_modify(|registration| registration.denied_send_count += 1);
    }

    pub fn rebuild_index(&mut self) {
        self.ended_indexes =
            self.ended.iter().map(|&(connection_id, ..)| connection_id).zip(self.forgotten_count..).collect();
    }

    pub fn add_to_digest(&self, digest: &mut Digest) {
        digest.add_words([self.registrations.len() as u64, self.queries.len() as u64, self.ended_digest.0]);
        let terms = self.request_counts.iter().map(|(&id, &request_count)| (id | 1).wrapping_mul(request_count + 1));
        digest.add_word(terms.fold(0, u64::wrapping_add));
    }

    fn find_counts(&self, connection_id: u64, uid: u32) -> Option<RequestCounts> {
        let (_, ended_uid, counts) =
            self.ended[(self.ended_indexes.get(&connection_id)? - self.forgotten_count) as usize];
        (ended_uid == uid).then_some(counts)
    }

    fn add_ended_connection(&mut self, connection_id: u64, uid: u32, counts: RequestCounts) {
        if self.ended.len() == MAX_ENDED_COUNT
            && let Some((oldest_id, ..)) = self.ended.pop_front()
        {
            self.ended_indexes.remove(&oldest_id);
            self.forgotten_count += 1;
        }
        self.ended_indexes.insert(connection_id, self.forgotten_count + self.ended.len() as u64);
        self.ended.push_back((connection_id, uid, counts));
        self.ended_digest.add_words([connection_id, uid.into(), counts.request_count, counts.denied_send_count]);
    }
}

impl Sequencer {
    /// Tells the connection `key` the outcome of `predecessor_id` now, or else when that has ended.
    pub(super) fn query_outcome(&mut self, key: ConnectionKey, generation: u64, predecessor_id: u64) {
        let outcomes = &mut self.outcomes;
        let Some(uid) = outcomes.registrations.get(&key).map(|each| each.uid).filter(|_| generation == self.generation)
        else {
            return self.emit_outcome(key, None);
        };
        let is_open = outcomes.request_counts.contains_key(&predecessor_id)
            && (self.all_daemons.iterate_slots())
                .any(|slot| outcomes.registrations.get(&(slot, predecessor_id)).is_some_and(|each| each.uid == uid));
        if is_open {
            outcomes.registrations.entry(key).and_modify(|each| each.awaited_id = Some(predecessor_id));
            outcomes.queries.insert((predecessor_id, key));
        } else {
            self.emit_outcome(key, self.outcomes.find_counts(predecessor_id, uid));
        }
    }

    /// Makes the counts of the connections in `keys` final, and answers the queries for them.
    pub(super) fn record_outcomes(&mut self, keys: RangeInclusive<ConnectionKey>) {
        for key @ (_, connection_id) in Vec::from_iter(self.outcomes.registrations.range(keys).map(|(&key, _)| key)) {
            let outcomes = &mut self.outcomes;
            let Some(Registration { uid, denied_send_count, awaited_id }) = outcomes.registrations.remove(&key) else {
                continue;
            };
            awaited_id.into_iter().for_each(|awaited_id| _ = outcomes.queries.remove(&(awaited_id, key)));
            let request_count = outcomes.request_counts.remove(&connection_id).unwrap_or(0);
            let counts = RequestCounts { request_count, denied_send_count };
            outcomes.add_ended_connection(connection_id, uid, counts);
            while let Some(&query @ (awaited_id, successor)) =
                self.outcomes.queries.range((connection_id, (0, 0))..).next()
                && awaited_id == connection_id
            {
                self.outcomes.queries.remove(&query);
                self.outcomes.registrations.entry(successor).and_modify(|each| each.awaited_id = None);
                // The same record can remove the successor's daemon.
                if self.all_daemons.contains(successor.0) {
                    self.emit_outcome(successor, Some(counts));
                }
            }
        }
    }

    /// An outcome confirms requests, which can be safe messages. The origin therefore withholds it like their confirmation.
    fn emit_outcome(&mut self, key @ (slot, _): ConnectionKey, counts: Option<RequestCounts>) {
        self.emit_connection_item(key, &ConnectionItem::Outcome(counts));
        self.confirmation_rounds.record_request(slot);
        self.safe.await_acknowledgements(self.position, slot);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oldest_outcomes_are_forgotten_and_a_snapshot_keeps_the_others() {
        let (mut outcomes, end_id) = (Outcomes::default(), MAX_ENDED_COUNT as u64 + 2);
        let build_counts = |id| RequestCounts { request_count: id, denied_send_count: 1 };
        (0..end_id).for_each(|id| outcomes.add_ended_connection(id, 7, build_counts(id)));
        let mut encoded = Vec::new();
        crate::format::datagram::append_encoded(&mut encoded, &outcomes);
        let mut copy: Outcomes = postcard::from_bytes(&encoded).unwrap();
        copy.rebuild_index();
        for outcomes in [outcomes, copy] {
            assert_eq!([outcomes.ended.len(), outcomes.ended_indexes.len()], [MAX_ENDED_COUNT; 2]);
            let counts = [(1, 7), (2, 7), (2, 8), (end_id - 1, 7)].map(|(id, uid)| outcomes.find_counts(id, uid));
            assert_eq!(counts, [None, Some(build_counts(2)), None, Some(build_counts(end_id - 1))]);
        }
    }
}
