//! Finds out which daemons store which spans. Nothing maintains that, so a *survey* asks them when it is needed.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use super::Environment;
use super::expiry::find_proven_position;
use super::outbox::Outbox;
use crate::Time;
use crate::format::messages::history::{HistoryMessage, Inventory};
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// A survey sends each request at most this many times.
const ATTEMPT_COUNT: u32 = 3;
/// The replicas that each attempt asks for the list of the daemons.
const LISTING_REPLICA_COUNT: usize = 2;

/// A daemon that has answered.
pub(super) struct Source {
    pub inventory: Inventory,
    /// An upper bound of the path's round trip.
    pub round_trip: Duration,
    /// Whether it can have messages that its inventory does not list yet.
    has_pending_backfill: bool,
    /// The other daemons whose offers it has recently received.
    pub other_sender_count: usize,
}

/// A daemon that has not.
struct Candidate {
    /// Whether the survey waits for it.
    is_active: bool,
    /// The time of the first request.
    asked_at: Option<Time>,
}

#[derive(Default)]
pub(super) struct Directory {
    pub sources: BTreeMap<SocketAddr, Source>,
    candidates: BTreeMap<SocketAddr, Candidate>,
    /// That of the last survey.
    pub started_at: Option<Time>,
    /// Whether that survey includes the leaves, which can have the history of an earlier term, or a copy.
    pub includes_leaves: bool,
    has_daemon_list: bool,
    /// See [`Self::confirm_sources`].
    is_confirming: bool,
    attempt_count: u32,
    attempt_at: Time,
}

impl Directory {
    /// Forgets all answers. A survey without the leaves still asks those that had a span in the last one.
    pub fn start_survey(&mut self, context: &Context, environment: &Environment, includes_leaves: bool) {
        let known = self.sources.iter().filter(|(_, source)| !source.inventory.spans.is_empty());
        let addresses = known.map(|(&address, _)| address).chain(environment.iterate_replicas());
        let addresses = addresses.chain([context.config.address]);
        let candidates = addresses.map(|address| (address, Candidate { is_active: true, asked_at: None })).collect();
        *self = Self { candidates, started_at: Some(context.now), includes_leaves, ..Self::default() };
    }

    pub fn handle_inventory(&mut self, context: &Context, address: SocketAddr, inventory: &Inventory) {
        let round_trip =
            self.candidates.remove(&address).map(|each| context.now - each.asked_at.unwrap_or(context.now));
        let Some(round_trip) = round_trip.or(self.sources.get(&address).map(|source| source.round_trip)) else {
            return;
        };
        let stored =
            Inventory { daemons: Vec::new(), spans: inventory.spans.clone(), sources: Vec::new(), ..*inventory };
        let has_pending_backfill = inventory.sources.contains(&address);
        let is_other = |sender: &&SocketAddr| ![address, context.config.address].contains(sender);
        let other_sender_count = inventory.sources.iter().filter(is_other).count();
        self.sources
            .insert(address, Source { inventory: stored, round_trip, has_pending_backfill, other_sender_count });
        let daemons = if self.includes_leaves && !self.has_daemon_list { &inventory.daemons[..] } else { &[] };
        // The attempts start again, because the listed daemons have had none.
        if !daemons.is_empty() {
            (self.has_daemon_list, self.attempt_count) = (true, self.attempt_count.min(1));
        }
        for (address, is_active) in daemons.iter().copied().chain(inventory.sources.iter().map(|&each| (each, true))) {
            if !self.sources.contains_key(&address) {
                self.candidates.entry(address).or_insert(Candidate { is_active, asked_at: None });
            }
        }
    }

    /// Treats a source that has failed like one that has not answered, until the next survey.
    pub fn remove_source(&mut self, now: Time, address: SocketAddr) {
        self.sources.remove(&address);
        self.candidates.insert(address, Candidate { is_active: false, asked_at: Some(now) });
    }

    /// Continues the survey by asking its sources again, but none that has failed. Those that have crashed or exited since
    /// their answers would otherwise time out in turn, each in its own round.
    pub fn confirm_sources(&mut self) {
        let addresses = std::mem::take(&mut self.sources).into_keys();
        self.candidates.extend(addresses.map(|address| (address, Candidate { is_active: true, asked_at: None })));
        (self.is_confirming, self.attempt_count, self.attempt_at) = (true, 0, Time(0));
    }

    /// Forgets the spans that the source at `address` was about to discard, and returns whether that explains the refusal
    /// of a read after `position`.
    pub fn remove_expiring_spans(&mut self, address: SocketAddr, position: u64) -> bool {
        let Some(Source { inventory, .. }) = self.sources.get_mut(&address) else { return false };
        let expiring_position = inventory.expiring_position;
        inventory.spans.iter_mut().for_each(|(_, span)| span.after = span.after.max(expiring_position));
        position < expiring_position
    }

    /// Whether every daemon that can store a span has answered with all of its spans.
    pub fn is_complete(&self) -> bool {
        self.has_daemon_list
            && self.candidates.is_empty()
            && !self.sources.values().any(|source| source.has_pending_backfill)
    }

    /// Sends the requests that are due, and returns whether the survey has ended. Later answers still count.
    pub fn poll_survey(&mut self, context: &mut Context, environment: &Environment, outbox: &mut Outbox) -> bool {
        let needs_list = self.includes_leaves && !self.has_daemon_list;
        let is_waiting = needs_list || self.candidates.values().any(|candidate| candidate.is_active);
        let is_due = is_waiting && context.check_deadline(self.attempt_at);
        let is_attempt = is_due && self.attempt_count < ATTEMPT_COUNT;
        if is_attempt {
            self.attempt_count += 1;
            self.attempt_at = context.now + context.get_duration(Timeouts::HISTORY_SURVEY_INTERVAL);
            context.wake_at(self.attempt_at);
        }
        for (&address, candidate) in &mut self.candidates {
            if candidate.asked_at.is_none() || (is_attempt && (candidate.is_active || !self.is_confirming)) {
                candidate.asked_at.get_or_insert(context.now);
                outbox.send_message(
                    context,
                    address,
                    HistoryMessage::InventoryRequest { lists_daemons: false, expired_position: 0 },
                );
            }
        }
        if is_attempt && needs_list {
            let replicas = environment.iterate_replicas();
            let replicas =
                replicas.filter(|&address| address != context.config.address || environment.has_daemon_list());
            for address in context.random.choose_multiple(replicas, LISTING_REPLICA_COUNT) {
                outbox.send_message(
                    context,
                    address,
                    HistoryMessage::InventoryRequest { lists_daemons: true, expired_position: 0 },
                );
            }
        }
        !is_waiting || (is_due && !is_attempt)
    }

    /// Returns a position before which the messages have expired or soon will, or else the generation's first.
    pub fn find_limit_position(&self, context: &Context) -> u64 {
        self.find_expiring_position().max(self.find_discarded_position()).max(context.config.initial_counter)
    }

    pub fn find_expiring_position(&self) -> u64 {
        self.sources.values().map(|source| source.inventory.expiring_position).max().unwrap_or(0)
    }

    /// Like [`Self::find_expired_position`], but from the sources that accept copies, if any does. A daemon with a
    /// disabled history states its latest position, which is no evidence that the other copies have expired.
    pub fn find_discarded_position(&self) -> u64 {
        let positions = self.iterate_inventories().filter(|each| each.free_bytes.is_some());
        positions.map(|each| each.expired_position).max().unwrap_or_else(|| self.find_expired_position())
    }

    fn iterate_inventories(&self) -> impl Iterator<Item = &Inventory> + Clone {
        self.sources.values().map(|source| &source.inventory)
    }

    /// Like [`Self::find_limit_position`], but it [also holds](super::expiry) for the daemons that have not answered. If
    /// no source states its limits, as at protocol version 8, all count as equal.
    pub fn find_proven_limit_position(&self, context: &Context) -> u64 {
        let expiries = self.iterate_inventories().filter_map(|each| each.details.expiry);
        match expiries.clone().next() {
            Some(_) => find_proven_position(expiries).max(context.config.initial_counter),
            None => self.find_limit_position(context),
        }
    }

    /// Likewise for [`Self::find_discarded_position`].
    pub fn find_proven_discarded_position(&self, context: &Context) -> u64 {
        self.find_discarded_position().min(self.find_proven_limit_position(context))
    }

    pub fn find_expired_position(&self) -> u64 {
        self.sources.values().map(|source| source.inventory.expired_position).max().unwrap_or(0)
    }
}
