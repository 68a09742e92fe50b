//! Fencing tokens. A candidate's daemon gives each claim a token above the highest that it knows.
//!
//! A claim is a safe message, so every active daemon has its token before a term starts, and states it at its next
//! admission. In case the founders have lost it, the tokens of a generation also start at a wall clock time, in
//! microseconds. They then rise more slowly than a clock, so the next generation starts above them.
//!
//! At most `f` hosts, a minority, have a wrong clock, but all of them can be voters. So of one round of the voters' readings,
//! only the one with `f` below it is an *upper bound* of a correct clock, and the one with `f` above it a *lower bound*.
//! Claims cause rounds until a lower bound reaches an upper bound. With every host, both are the first round's median.
//!
//! Invariant: `clock_token` is at least a correct clock at the first round, and at most a correct clock when it is set.

use std::collections::BTreeMap;
use std::time::Duration;

use ordercast_wire::lease::MIN_LEASE;
use serde::{Deserialize, Serialize};

use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::item::ClusterItem;
use crate::sequencer::Sequencer;

/// The year 4253 in microseconds. It leaves enough tokens below 2^63, whatever a clock shows.
pub const MAX_CLOCK_TOKEN: u64 = 1 << 56;
/// A longer wait for the clocks is reported. A candidate then repeats its claim at this interval.
const SKEW_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const REPORT_INTERVAL_US: u64 = 60_000_000;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Tokens {
    /// Of all elections.
    highest_token: u64,
    /// `upper_bound_us`, once a lower bound has reached it. No term of this generation starts before that.
    clock_token: Option<u64>,
    /// Until then, the incarnation that was queried in each slot in this round, and its answer.
    clock_readings: BTreeMap<Slot, (u64, Option<u64>)>,
    /// The lowest of all rounds.
    upper_bound_us: Option<u64>,
    /// The lower bound at the last [`ClusterItem::ClockSkew`].
    reported_at_us: Option<u64>,
}

impl Tokens {
    pub fn get_highest(&self) -> u64 {
        self.highest_token
    }
}

impl Sequencer {
    /// Returns the delay until the next claim, unless one with `token` may start a term.
    pub(super) fn find_token_delay(&mut self, token: u64) -> Option<Duration> {
        self.poll_clock();
        let tokens = &self.safe.elections.tokens;
        match tokens.clock_token {
            Some(clock_token) if token > clock_token => None,
            None if tokens.reported_at_us.is_some() => Some(SKEW_RETRY_INTERVAL),
            _ => Some(MIN_LEASE),
        }
    }

    /// Sends `token` to every daemon if it is the highest so far.
    pub(super) fn raise_token(&mut self, token: u64) {
        if token > self.safe.elections.tokens.highest_token {
            self.safe.elections.tokens.highest_token = token;
            self.send_election_state(None);
        }
    }

    pub(in crate::sequencer) fn record_clock_reading(&mut self, slot: Slot, wall_clock_us: u64) {
        if let Some((_, reading)) = self.safe.elections.tokens.clock_readings.get_mut(&slot) {
            *reading = Some(wall_clock_us.min(MAX_CLOCK_TOKEN));
            self.poll_clock();
        }
    }

    /// Queries the voters that have not been queried, and ends the round once all have answered.
    ///
    /// It follows an origin's record, which is ordered under a quorum lease. So each voter reads its clock after the last
    /// claim of every earlier generation.
    fn poll_clock(&mut self) {
        if self.safe.elections.tokens.clock_token.is_some() {
            return;
        }
        let voters = self.iterate_daemons().filter(|&(slot, _)| self.is_voter(slot));
        let voters = Vec::from_iter(voters.map(|(slot, daemon)| (slot, daemon.identity.incarnation)));
        let (tokens, mut new_slots) = (&mut self.safe.elections.tokens, DaemonSet::default());
        for &(slot, incarnation) in &voters {
            if tokens.clock_readings.get(&slot).is_none_or(|entry| entry.0 != incarnation) {
                tokens.clock_readings.insert(slot, (incarnation, None));
                new_slots.insert(slot);
            }
        }
        let readings = voters.iter().map(|&(slot, _)| Some((tokens.clock_readings[&slot].1?, slot))).collect();
        if let Some(readings) = readings {
            tokens.clock_readings.clear();
            self.end_clock_round(readings);
        } else if !new_slots.is_empty() {
            self.emit_cluster_item_to(ClusterItem::ClockQuery, new_slots);
        }
    }

    /// Sets `clock_token` if the voters' `readings` prove that a correct clock has reached an upper bound.
    fn end_clock_round(&mut self, mut readings: Vec<(u64, Slot)>) {
        readings.sort_unstable();
        let max_wrong_count = self.hosts.len().saturating_sub(1) / 2;
        let Some(&(lower_bound_us, behind_slot)) = readings.iter().nth_back(max_wrong_count) else { return };
        let (round_upper_bound_us, ahead_slot) = readings[max_wrong_count];
        let tokens = &mut self.safe.elections.tokens;
        let upper_bound_us = tokens.upper_bound_us.unwrap_or(u64::MAX).min(round_upper_bound_us);
        tokens.upper_bound_us = Some(upper_bound_us);
        let wait = Duration::from_micros(upper_bound_us.saturating_sub(lower_bound_us));
        let is_report_due =
            tokens.reported_at_us.is_none_or(|time| time.abs_diff(lower_bound_us) >= REPORT_INTERVAL_US);
        if wait.is_zero() {
            tokens.clock_token = Some(upper_bound_us);
            self.raise_token(upper_bound_us);
        } else if wait > SKEW_RETRY_INTERVAL && is_report_due {
            tokens.reported_at_us = Some(lower_bound_us);
            let [behind, ahead] = [behind_slot, ahead_slot].map(|slot| self.get_daemon(slot).identity.name.clone());
            self.emit_cluster_item(ClusterItem::ClockSkew { behind, ahead, wait_s: wait.as_secs() }, None);
        }
    }
}
