//! Hedges the safe round: a second follower, the *supplier*, exchanges safe payloads and their acknowledgements with each of
//! the few daemons that are late with those. That bypasses a late upstream or relay, a missing push, and the catch-up after
//! a move. See `journal/safe-offers.md`.
//!
//! The stream still carries every payload and acknowledgement, so a lost offer or receipt costs only time.
//!
//! Invariant: a daemon gets a second copy of a payload only if its stream lags by more than an offer's round trip. A queue
//! on its own link or socket delays both alike, and further bytes would lengthen it.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use super::upstream::Upstream;
use crate::Time;
use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::datagram::Control;
use crate::format::messages::safe_offer::{SAFE_OFFER_VERSION, SafeOffer, SafeReceipt};
use crate::format::ring_config::RingConfig;
use crate::format::timeouts::Timeouts;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// At most one of this many daemons is late. A more common lag is an overload, which offers would only increase.
const DAEMONS_PER_LATE_DAEMON: usize = 8;
/// The payloads of one offer. The loss of any of its datagrams loses all of them.
const MAX_OFFER_BYTES: usize = 48 << 10;
/// Bounds the copies of one poll.
const MAX_OWN_OFFER_BYTES: usize = 1 << 20;
/// A late follower's receipt goes to this many evenly spaced members, of which one soon has the token.
const RECEIPT_MEMBER_COUNT: usize = 3;
/// Limits [`ApplyTimes`] to a few seconds of traffic.
const MAX_APPLY_TIME_COUNT: usize = 4096;

/// `(id, time)`: the payloads up to `id` were applied at that time. It starts at the first that an active daemon has not
/// acknowledged in its stream.
#[derive(Default)]
struct ApplyTimes(VecDeque<(u64, Time)>);

impl ApplyTimes {
    fn update_times(&mut self, now: Time, sequencer: &Sequencer) {
        self.0.drain(..self.0.partition_point(|&(id, _)| id <= sequencer.acked_floor));
        if let Some(id) = sequencer.safe.get_last_id().filter(|&id| id > sequencer.acked_floor)
            && self.0.back().is_none_or(|&(last_id, _)| last_id < id)
        {
            self.0.drain(..self.0.len().saturating_sub(MAX_APPLY_TIME_COUNT - 1));
            self.0.push_back((id, now));
        }
    }

    /// Returns when the first payload after `position` was applied.
    fn find_time(&self, position: u64) -> Option<Time> {
        self.0.get(self.0.partition_point(|&(id, _)| id <= position)).map(|&(_, time)| time)
    }
}

/// A supplier's state for one late daemon.
#[derive(Default)]
struct Exchange {
    /// When the last offer was sent, and when the next one is due.
    sent_at: Time,
    due_at: Time,
    round_trip: Duration,
    /// The highest one in any receipt.
    held_id: u64,
    /// Whether the next offer is to have the payloads after `held_id`.
    needs_payloads: bool,
}

#[derive(Default)]
pub(super) struct SafeOffers {
    apply_times: ApplyTimes,
    /// By the incarnation of each late daemon for which this follower is the supplier.
    exchanges: BTreeMap<u64, Exchange>,
    /// The earliest time for the next [`Self::select_daemons`].
    select_at: Time,
    /// Whether that has found this follower itself late.
    is_late: bool,
    /// The last unreleased message at its last offer to itself, and the earliest time for the next one.
    own_offer: (u64, Time),
}

/// Returns the first of `candidates` from an index that depends on `slot`, that is neither late nor on that daemon's path.
fn select_supplier(sequencer: &Sequencer, candidates: &[Slot], late_slots: &DaemonSet, slot: Slot) -> Option<Slot> {
    let (earlier, later) = candidates.split_at(usize::from(slot).checked_rem(candidates.len())?);
    let upstream = sequencer.get_daemon(slot).upstream_slot;
    let feeder = sequencer.find_daemon(upstream).and_then(|daemon| sequencer.find_slot(daemon.feed?.feeder));
    let is_usable = |&each: &Slot| !late_slots.contains(each) && each != upstream && Some(each) != feeder;
    later.iter().chain(earlier).copied().find(is_usable)
}

impl SafeOffers {
    /// Returns the daemons whose first missing payload is older than that of most others, by `SAFE_OFFER_DELAY`.
    fn list_late_slots(&self, context: &mut Context, sequencer: &Sequencer) -> DaemonSet {
        let acks = sequencer.acked_positions.iter().copied().zip(0..);
        let is_active = |&(position, slot): &_| position != u64::MAX && !sequencer.suspended_daemons.contains(slot);
        let mut acks = Vec::from_iter(acks.filter(is_active));
        let max_late_count = acks.len().div_ceil(DAEMONS_PER_LATE_DAEMON);
        if max_late_count >= acks.len() {
            return DaemonSet::default();
        }
        let (lowest_acks, &mut (normal_position, _), _) = acks.select_nth_unstable(max_late_count);
        let normal_time = self.apply_times.find_time(normal_position).unwrap_or(Time::NEVER);
        let delay = context.get_duration(Timeouts::SAFE_OFFER_DELAY);
        let mut is_late = |time: Time| time + delay <= normal_time && context.check_deadline(time + delay);
        let acks = lowest_acks.iter().filter(|ack| self.apply_times.find_time(ack.0).is_some_and(&mut is_late));
        acks.map(|&(_, slot)| slot).collect()
    }

    /// Starts and ends exchanges. The suppliers are the followers that a member feeds, which have the log first.
    fn select_daemons(&mut self, context: &mut Context, sequencer: &Sequencer, own_slot: Slot, config: &RingConfig) {
        let late_slots = self.list_late_slots(context, sequencer);
        let mut previous = std::mem::take(&mut self.exchanges);
        self.is_late = late_slots.contains(own_slot);
        if late_slots.is_empty() || !is_fed_by_member(sequencer, config, own_slot) {
            return;
        }
        let followers = sequencer.replicas.followers.iterate_slots();
        let candidates = Vec::from_iter(followers.filter(|&slot| is_fed_by_member(sequencer, config, slot)));
        for slot in late_slots.iterate_slots() {
            if select_supplier(sequencer, &candidates, &late_slots, slot) == Some(own_slot) {
                let incarnation = sequencer.get_daemon(slot).identity.incarnation;
                self.exchanges.insert(incarnation, previous.remove(&incarnation).unwrap_or_default());
            }
        }
    }

    /// Follows the application of new entries.
    pub fn poll_output(&mut self, context: &mut Context, upstream: &Upstream, config: &RingConfig) {
        let (now, sequencer) = (context.now, &upstream.replicated.sequencer);
        self.apply_times.update_times(now, sequencer);
        let Some((own_slot, last_id)) = find_offer_state(upstream) else { return };
        if context.check_deadline(self.select_at) {
            self.select_at = now + context.get_duration(Timeouts::SAFE_OFFER_INTERVAL) / 2;
            self.select_daemons(context, sequencer, own_slot, config);
        }
        for (&incarnation, exchange) in &mut self.exchanges {
            // The record for a receipt can be lost, so only the log ends the offers.
            if let Some(slot) = sequencer.find_slot(incarnation)
                && sequencer.get_held_position(slot) < last_id
                && context.check_deadline(exchange.due_at)
            {
                let max_bytes = if std::mem::take(&mut exchange.needs_payloads) { MAX_OFFER_BYTES } else { 0 };
                let offer = sequencer.build_safe_offer(now.0, slot, exchange.held_id, max_bytes);
                context.send_control(sequencer.get_daemon(slot).identity.address, &Control::SafeOffer(offer));
                let timeout = 2 * exchange.round_trip.max(context.get_duration(Timeouts::SAFE_OFFER_DELAY));
                (exchange.sent_at, exchange.due_at) = (now, now + timeout);
                context.wake_at(exchange.due_at);
            }
        }
    }

    /// A late follower is also its own supplier, because its stream waits for pushes, and its acknowledgement for the next
    /// poll and for those of its leaves. Returns an offer of the payloads after `held_id`, and the members for the receipt.
    #[inline]
    pub fn poll_own_offer(
        &mut self,
        context: &mut Context,
        upstream: &Upstream,
        RingConfig { members, .. }: &RingConfig,
        held_id: u64,
    ) -> Option<(SafeOffer, Vec<SocketAddr>)> {
        let (slot, last_id) = self.is_late.then(|| find_offer_state(upstream))??;
        let (previous_id, due_at) = self.own_offer;
        if last_id <= previous_id || !context.check_deadline(due_at) {
            return None;
        }
        self.own_offer = (last_id, context.now + context.get_duration(Timeouts::SAFE_OFFER_INTERVAL));
        let offer = upstream.replicated.sequencer.build_safe_offer(0, slot, held_id, MAX_OWN_OFFER_BYTES);
        let members = members.iter().step_by(members.len().div_ceil(RECEIPT_MEMBER_COUNT));
        Some((offer, members.map(|member| member.address).collect()))
    }

    pub fn handle_receipt(&mut self, context: &Context, receipt: SafeReceipt) {
        let Some(exchange) = self.exchanges.get_mut(&receipt.incarnation) else { return };
        let sent_at = Time(receipt.timestamp);
        (exchange.round_trip, exchange.held_id) = (context.now - sent_at, exchange.held_id.max(receipt.held_id));
        if sent_at == exchange.sent_at {
            let stream_lag = sent_at - self.apply_times.find_time(receipt.consumed_position).unwrap_or(sent_at);
            let min_lag = exchange.round_trip + context.get_duration(Timeouts::SAFE_OFFER_DELAY);
            exchange.needs_payloads = receipt.accepts_payloads && stream_lag > min_lag;
            exchange.due_at = sent_at + context.get_duration(Timeouts::SAFE_OFFER_INTERVAL);
        }
    }
}

/// Returns the replica's slot and the id of the last unreleased message, if an offer can lead to a release.
fn find_offer_state(upstream: &Upstream) -> Option<(Slot, u64)> {
    let sequencer = &upstream.replicated.sequencer;
    let last_id = sequencer.safe.get_last_id()?;
    let is_enabled = sequencer.get_settings().protocol_version >= SAFE_OFFER_VERSION;
    (is_enabled && sequencer.has_quorum && !upstream.has_diverged()).then_some(())?;
    Some((sequencer.find_slot(upstream.incarnation)?, last_id))
}

fn is_fed_by_member(sequencer: &Sequencer, config: &RingConfig, slot: Slot) -> bool {
    let feed = sequencer.get_daemon(slot).feed;
    feed.is_some_and(|feed| config.members.iter().any(|member| member.incarnation == feed.feeder))
}
