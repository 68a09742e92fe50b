//! Requests for missing fragments of entries, and the answers to them.
//!
//! A member asks a holder directly, which repairs a loss in one round trip instead of two rotations of the token.

use std::net::SocketAddr;
use std::time::Duration;

use super::{Ring, get_fragment_bytes};
use crate::Time;
use crate::base::delay_estimator::{DelayEstimator, RequestMargin};
use crate::format::datagram::RingMessage;
use crate::format::messages::log::{FragmentSet, MissingFragments};
use crate::format::ring_config::Peer;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;
use crate::transport::path_monitor::SUSPECT_TRANSMISSION_COUNT;

/// Entries after `aru` that are examined for gaps.
const MAX_SCANNED_ENTRY_COUNT: usize = 512;
/// Entries that are requested at one time. This bounds the burst of answers.
const MAX_REQUESTED_ENTRY_COUNT: usize = 32;
/// A learner starts with a long gap, so it requests about this much from each holder at one time.
const LEARNER_REQUEST_BYTES_PER_HOLDER: usize = 192 << 10;
/// Times the ring's size, the least interval between a member's repeated requests. The requests of all members together
/// then have a bounded rate, however large the ring is.
const RETRY_SPACING_PER_MEMBER: Duration = Duration::from_micros(20);
/// After this many requests without a fragment, the entry's holders count as unable to send it.
const FAILING_REQUEST_COUNT: u32 = 10;

#[derive(Default)]
pub(crate) struct Repair {
    /// The time from learning of an entry until its sender's first transmission arrives. With accelerated passing the
    /// token overtakes entries, and an earlier request would ask for what is still unsent.
    pub(super) arrival_delay: DelayEstimator,
    pub(super) request_margin: RequestMargin,
    /// The member to ask first for an entry whose sender is unknown, instead of the predecessor.
    pub preferred_index: Option<usize>,
    /// The size of the largest entry that has arrived.
    pub(super) peak_entry_bytes: usize,
    /// No request is repeated before this.
    retry_at: Time,
    /// Until then, first transmissions are arriving through a long queue, which also holds the entries after them.
    queueing_until: Time,
}

impl Repair {
    /// Notes that a first transmission has arrived `delay` after its entry became known.
    pub(super) fn record_arrival(&mut self, context: &Context, delay: Duration) {
        self.arrival_delay.record_sample(delay);
        if delay > context.get_duration(Timeouts::LONG_QUEUE_DELAY) {
            self.queueing_until = context.now + context.get_max_retry_interval();
        }
    }
}

/// Spreads a learner's requests over the members, because one full link cannot repair what all of them drop. The leader
/// also sends the snapshot, so it gets only each third attempt. That finds an entry which the others had freed before the
/// token listed the learner. See `journal/member-replacement.md`.
fn select_holder_for_learner(members: &[Peer], seq: u64, request_count: u32) -> &Peer {
    let (leader, others) = members.split_first().expect("a ring has a member");
    if others.is_empty() || request_count % 3 == 2 {
        return leader;
    }
    &others[(seq.wrapping_add(request_count.into()) % others.len() as u64) as usize]
}

/// Returns one of `holders`, which has `own_address` only if there is no other.
fn select_random_holder(holders: &[Peer], own_address: SocketAddr, random_number: usize) -> &Peer {
    let mut others = holders.iter().filter(|holder| holder.address != own_address);
    let other_count = others.clone().count();
    others.nth(random_number % other_count.max(1)).unwrap_or(&holders[0])
}

impl Ring {
    pub fn is_repair_failing(&mut self) -> bool {
        // Until a proposal names a holder, most requests in a large ring go to members that lack the entry too.
        let search_count = if self.repair.preferred_index.is_some() { 0 } else { self.get_member_count() as u32 };
        self.has_requested_repair(FAILING_REQUEST_COUNT.max(search_count))
    }

    /// Whether the entry after `aru` has been requested at least `request_count` times without an answer.
    fn has_requested_repair(&mut self, request_count: u32) -> bool {
        self.log.iterate_incomplete(1).any(|(_, entry)| entry.request_count >= request_count)
    }

    /// Requests the fragments that are overdue.
    pub fn poll_repair(&mut self, context: &mut Context, rotation_time: Duration) {
        self.log.expect_entries(context.now, self.commit_seq);
        if !self.is_caught_up()
            && self.log.can_hold(self.config.get_first_seq())
            && self.log.get_entry(self.config.get_first_seq()).is_none()
        {
            self.log.insert_entry(context.now, self.config.get_first_seq(), self.config.build_first_entry().into());
        }
        let max_interval = context.get_max_retry_interval();
        self.repair.request_margin.limit_delay(rotation_time.min(max_interval));
        let margin = self.repair.request_margin.get_delay();
        let (members, own_index) = (&self.config.members, self.index);
        let predecessor_index = self.get_predecessor_index();
        let was_learner = || own_index.is_some_and(|index| self.promoted_indexes.contains(&index));
        let (earliest_retry_at, mut random_number) = (self.repair.retry_at, None);
        let mut learner_bytes = 0;
        let mut requests: Vec<(SocketAddr, Vec<MissingFragments>)> = Vec::new();
        for (seq, entry) in self.log.iterate_incomplete(MAX_SCANNED_ENTRY_COUNT).take(MAX_REQUESTED_ENTRY_COUNT) {
            if seq > self.last_entry.0 && !context.check_deadline(self.repair.queueing_until) {
                break;
            }
            if self.is_learner {
                if learner_bytes >= LEARNER_REQUEST_BYTES_PER_HOLDER * (members.len() - 1).max(1) {
                    break;
                }
                let missing_bytes = entry.missing.count_ones() as usize * context.get_datagram_bytes();
                learner_bytes += missing_bytes.min(self.repair.peak_entry_bytes);
            }
            let is_before_cut = seq <= self.config.cut_seq;
            let get_delay = |request_count, has_fragment| match request_count {
                0 if has_fragment => self.round_trip.get_reorder_delay() + margin,
                0 if is_before_cut => Duration::ZERO,
                0 => self.repair.arrival_delay.get_timeout(0, max_interval) + margin,
                // The answers to a learner can queue behind snapshots, so its timeout grows further than a member's.
                _ if self.is_learner => {
                    (self.round_trip.get_timeout(request_count, 2 * max_interval) + 2 * margin).min(2 * max_interval)
                }
                _ => (self.round_trip.get_timeout(request_count - 1, max_interval) + margin).min(max_interval),
            };
            let has_fragment = entry.sender_index.is_some();
            let (due_at, is_retry) =
                (entry.updated_at + get_delay(entry.request_count, has_fragment), entry.request_count > 0);
            if !context.check_deadline(if is_retry { due_at.max(earliest_retry_at) } else { due_at }) {
                continue;
            }
            if is_retry {
                self.repair.retry_at =
                    context.now + (RETRY_SPACING_PER_MEMBER * members.len() as u32).min(max_interval);
            }
            // Attempts alternate between the likeliest holder and a random one, so one broken link cannot block repair.
            let holders = if is_before_cut && entry.request_count % 4 != 3 && !self.previous_members.is_empty() {
                &self.previous_members
            } else {
                members
            };
            // An index from the previous epoch can now be this member's own.
            let sender_index = entry.sender_index.map(usize::from).filter(|&index| Some(index) != own_index);
            let holder = if self.is_learner {
                select_holder_for_learner(members, seq, entry.request_count)
            } else if entry.request_count % 2 == 1 {
                // One draw lets the entries share a datagram.
                let random_number = *random_number.get_or_insert_with(|| context.random.usize(..));
                select_random_holder(holders, context.config.address, random_number)
            } else if is_before_cut && was_learner() {
                // The previous epoch's leader still has them.
                &holders[0]
            } else if let Some(sender) = sender_index.and_then(|index| members.get(index)) {
                sender
            } else if is_before_cut {
                &holders[self
                    .previous_members
                    .iter()
                    .position(|peer| members.contains(peer) && peer.address != context.config.address)
                    .unwrap_or(0)]
            } else {
                &members[self.repair.preferred_index.or(predecessor_index).unwrap_or(0)]
            };
            entry.request_count += 1;
            entry.updated_at = context.now;
            context.wake_at(context.now + get_delay(entry.request_count, has_fragment));
            let request = MissingFragments {
                seq,
                fragments: entry.missing,
                fragment_bytes: entry.fragment_bytes,
                is_path_suspect: entry.request_count > SUSPECT_TRANSMISSION_COUNT,
            };
            match requests.iter_mut().find(|(address, _)| *address == holder.address) {
                Some((_, entries)) => entries.push(request),
                None => requests.push((holder.address, vec![request])),
            }
        }
        for (address, entries) in requests {
            if address != context.config.address {
                for request in &entries {
                    self.log.replace_is_requested(request.seq, true);
                    self.repair.request_margin.record_request();
                }
                context.send_control(address, &self.wrap_message(RingMessage::RepairRequest(entries)));
            }
        }
    }

    pub fn handle_repair_request(&self, context: &mut Context, source: SocketAddr, entries: &[MissingFragments]) {
        if entries.iter().any(|request| request.is_path_suspect) {
            context.suspect_path(source);
        }
        let budget_bytes = context.begin_retransmission(source, self.round_trip.get_min());
        let (datagram_bytes, mut datagram_count) = (context.get_datagram_bytes() as u64, 0);
        context.output.begin_datagrams(&[source]);
        for request in entries.iter().take(MAX_REQUESTED_ENTRY_COUNT) {
            if datagram_count * datagram_bytes < budget_bytes {
                let fragment_bytes = request.fragment_bytes.clamp(1, get_fragment_bytes(context));
                let fragments =
                    if fragment_bytes == request.fragment_bytes { request.fragments } else { FragmentSet::MAX };
                datagram_count += self.push_entry(context, request.seq, fragments, fragment_bytes, true);
            }
        }
        context.counters.entry_retransmission_count += datagram_count;
        context.record_retransmission(datagram_count * datagram_bytes);
    }
}

#[cfg(test)]
mod tests;
