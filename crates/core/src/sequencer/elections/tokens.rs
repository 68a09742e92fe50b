//! Fencing tokens. A candidate's daemon gives each claim a token above the highest that it knows.
//!
//! A claim is a safe message, so every active daemon has its token before a term starts, and states it at its next
//! admission. In case the founders have lost it, the tokens of a generation also start at the median wall clock of a
//! quorum, in microseconds. They then rise more slowly than a clock, so the next generation starts above them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::item::ClusterItem;
use crate::sequencer::Sequencer;

/// The year 4253 in microseconds. It leaves enough tokens below 2^63, whatever a clock shows.
pub const MAX_CLOCK_TOKEN: u64 = 1 << 56;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Tokens {
    /// Of all elections.
    highest_token: u64,
    /// The median clock, once every voter has answered. No term of this generation starts before that.
    clock_token: Option<u64>,
    /// Until then, the incarnation that was queried in each slot, and its answer.
    clock_readings: BTreeMap<Slot, (u64, Option<u64>)>,
}

impl Tokens {
    pub fn get_highest(&self) -> u64 {
        self.highest_token
    }
}

impl Sequencer {
    /// Returns whether a claim with `token` may start a term. The first claims of a generation cause the clock query.
    pub(super) fn check_token(&mut self, token: u64) -> bool {
        self.poll_clock();
        self.safe.elections.tokens.clock_token.is_some_and(|clock_token| token > clock_token)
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

    /// Queries the voters that have not been queried, and sets `clock_token` once all have answered.
    ///
    /// It follows an origin's record, which is ordered under a quorum lease. So the voters are a quorum, and each reads its
    /// clock after the last claim of every earlier generation.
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
        let readings: Option<Vec<u64>> = voters.iter().map(|(slot, _)| tokens.clock_readings[slot].1).collect();
        if let Some(mut readings) = readings {
            // The lower median, because tokens that are ahead would fall later, while those that are behind are usually
            // corrected by the remembered ones.
            let index = (readings.len() - 1) / 2;
            let clock_token = *readings.select_nth_unstable(index).1;
            tokens.clock_token = Some(clock_token);
            tokens.clock_readings.clear();
            self.raise_token(clock_token);
        } else if !new_slots.is_empty() {
            self.emit_cluster_item_to(ClusterItem::ClockQuery, new_slots);
        }
    }
}
