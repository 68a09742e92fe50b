//! Compares the replicas' digests through the log. See `journal/state-digest.md`.
//!
//! A *checkpoint* record makes every replica store its digest, and each then reports that in a record. Every sequencer
//! compares the reports with its own digest. It acts only on the verdict of a majority of the ring, so a diverged one
//! removes no other daemon. A new replica is a copy of the leader, so that majority must also hold without the copies
//! that no checkpoint has confirmed yet.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

use crate::base::daemon_set::DaemonSet;
use crate::base::digest::Digest;
use crate::format::record::{DigestReport, StateChange};
use crate::format::status::RemovalReason;
use crate::sequencer::Sequencer;

/// A report for an older checkpoint is ignored. A replica that lags so far is demoted.
const MAX_CHECKPOINT_COUNT: usize = 64;

/// The maps have incarnations as keys, and checkpoint numbers as values.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Checkpoints {
    /// The number of the last checkpoint. The first is 1.
    pub number: u64,
    /// The sequencer's `position` and `attachment_count` at that checkpoint.
    counters: (u64, u64),
    /// Those of the recent checkpoints, newest first.
    digests: VecDeque<Digest>,
    /// Each replica's last report that equals this sequencer's digest.
    matches: BTreeMap<u64, u64>,
    /// Each replica's first report that differs from it.
    mismatches: BTreeMap<u64, u64>,
    /// For `(upstream, daemon)`, the last checkpoint before that stream ended.
    ended_streams: BTreeMap<(u64, u64), u64>,
    /// Each new replica's first checkpoint, until a majority has matched this sequencer at that one or a later one.
    unconfirmed_copies: BTreeMap<u64, u64>,
    /// Whether an earlier ring has refuted this sequencer's digest. That holds even if no such member is left.
    #[serde(skip)]
    is_refuted: bool,
}

/// What the ring members' reports imply for a replica that has diverged.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Divergence {
    /// The log lacks its own report, without which the other replicas do not remove its leaves.
    Unreported,
    Reported,
}

impl Checkpoints {
    pub(in crate::sequencer) fn add_replica(&mut self, incarnation: u64) {
        self.unconfirmed_copies.insert(incarnation, self.number + 1);
    }

    pub(in crate::sequencer) fn remove_replica(&mut self, incarnation: u64) {
        self.unconfirmed_copies.remove(&incarnation);
    }

    /// Returns the two sets in each of which a verdict needs a majority: `ring_members`, and those of them that are no
    /// unconfirmed copies, if there are any.
    fn list_voter_sets(&self, ring_members: &[u64]) -> [Vec<u64>; 2] {
        let mut confirmed = ring_members.to_vec();
        confirmed.retain(|member| !self.unconfirmed_copies.contains_key(member));
        [ring_members.to_vec(), if confirmed.is_empty() { ring_members.to_vec() } else { confirmed }]
    }

    /// Returns the last checkpoint at or after which a majority of each voter set has matched this sequencer's digest.
    fn find_confirmed_number(&self, ring_members: &[u64]) -> u64 {
        let find_number = |voters: Vec<u64>| {
            let mut numbers = Vec::from_iter(voters.iter().map(|&voter| self.get_matching_number(voter)));
            numbers.sort_unstable();
            numbers.get(voters.len().saturating_sub(1) / 2).copied().unwrap_or(0)
        };
        self.list_voter_sets(ring_members).into_iter().map(find_number).min().unwrap_or(0)
    }

    /// Returns the first checkpoint at which no majority of a voter set can have this sequencer's digest.
    #[inline]
    fn find_decisive_number(&self, ring_members: &[u64]) -> Option<u64> {
        let mismatches = Some(&self.mismatches).filter(|mismatches| !mismatches.is_empty())?;
        let find_number = |voters: Vec<u64>| {
            let mut numbers = Vec::from_iter(voters.iter().filter_map(|voter| mismatches.get(voter)));
            numbers.sort_unstable();
            numbers.get(voters.len().saturating_sub(1) / 2).map(|&&number| number)
        };
        self.list_voter_sets(ring_members).into_iter().filter_map(find_number).min()
    }

    /// Keeps the verdict of `ring_members`, which are about to be replaced.
    pub(in crate::sequencer) fn retain_verdict(&mut self, ring_members: &[u64]) {
        self.is_refuted |= self.find_decisive_number(ring_members).is_some();
    }

    pub(in crate::sequencer) fn record_stream_end(&mut self, upstream: u64, daemon: u64) {
        self.ended_streams.insert((upstream, daemon), self.number);
    }

    /// Whether a stream from `upstream` to `daemon` has ended since the upstream's last matching report.
    pub(in crate::sequencer) fn has_unverified_stream(&self, upstream: u64, daemon: u64) -> bool {
        self.ended_streams.get(&(upstream, daemon)).is_some_and(|&number| number >= self.get_matching_number(upstream))
    }

    /// Returns the last checkpoint for which the replica has reported this sequencer's digest, or 0.
    pub fn get_matching_number(&self, incarnation: u64) -> u64 {
        self.matches.get(&incarnation).copied().unwrap_or(0)
    }

    /// Returns the report for the last checkpoint, unless the log has it.
    pub fn build_report(&self, incarnation: u64) -> Option<DigestReport> {
        let digest = *self.digests.front().filter(|_| self.get_matching_number(incarnation) < self.number)?;
        Some(DigestReport { incarnation, checkpoint_number: self.number, digest })
    }
}

impl Sequencer {
    /// Whether a daemon can have received an item or a stream that no checkpoint covers.
    pub fn has_changed_since_checkpoint(&self) -> bool {
        self.checkpoints.counters != (self.position, self.attachment_count)
    }

    /// Several replicas can request the same `number`.
    pub(in crate::sequencer) fn add_checkpoint(&mut self, number: u64) {
        if number != self.checkpoints.number + 1 {
            return;
        }
        let (digest, checkpoints) = (self.update_digest(), &mut self.checkpoints);
        (checkpoints.number, checkpoints.counters) = (number, (self.position, self.attachment_count));
        checkpoints.digests.truncate(MAX_CHECKPOINT_COUNT - 1);
        checkpoints.digests.push_front(digest);
        let Checkpoints { matches, mismatches, ended_streams, .. } = checkpoints;
        let is_recent = |other_number: u64| number - other_number <= MAX_CHECKPOINT_COUNT as u64;
        matches.retain(|_, matching_number| is_recent(*matching_number));
        mismatches.retain(|incarnation, first_number| {
            is_recent(*first_number) || self.slots_by_incarnation.contains_key(incarnation)
        });
        ended_streams.retain(|(upstream, _), last_number| {
            is_recent(*last_number)
                && matches.get(upstream).is_none_or(|matching_number| matching_number <= last_number)
        });
    }

    pub(in crate::sequencer) fn compare_digest(
        &mut self,
        DigestReport { incarnation, checkpoint_number, digest }: DigestReport,
    ) {
        let checkpoints = &mut self.checkpoints;
        let age = checkpoints.number.checked_sub(checkpoint_number);
        match age.and_then(|age| checkpoints.digests.get(age as usize)) {
            None => return,
            Some(&own_digest) if own_digest == digest => {
                checkpoints
                    .matches
                    .insert(incarnation, checkpoint_number.max(checkpoints.get_matching_number(incarnation)));
            }
            Some(_) => _ = checkpoints.mismatches.entry(incarnation).or_insert(checkpoint_number),
        }
        if checkpoints.mismatches.is_empty() && checkpoints.unconfirmed_copies.is_empty() {
            return;
        }
        let confirmed_number = checkpoints.find_confirmed_number(&self.ring_members);
        checkpoints.unconfirmed_copies.retain(|_, number| *number > confirmed_number);
        let diverged = checkpoints.mismatches.iter().filter(|&(_, &number)| number <= confirmed_number);
        let diverged = Vec::from_iter(diverged.map(|(&each, _)| each));
        diverged.into_iter().for_each(|incarnation| self.remove_diverged_replica(incarnation));
    }

    /// Also removes every daemon that `replica` has served since its last matching report.
    fn remove_diverged_replica(&mut self, replica: u64) {
        self.checkpoints.mismatches.remove(&replica);
        let served = self.iterate_daemons().filter(|(_, daemon)| {
            daemon.identity.incarnation != replica
                && (daemon.upstream == replica
                    || self.checkpoints.has_unverified_stream(replica, daemon.identity.incarnation))
        });
        let served = DaemonSet::from_iter(served.map(|(slot, _)| slot));
        self.change_state(StateChange::Remove(RemovalReason::UpstreamDiverged), &served);
        self.change_state(StateChange::Remove(RemovalReason::Diverged), &self.find_slot(replica).into_iter().collect());
    }

    /// Returns `Some` if no majority of a voter set can have the digest of this sequencer, which belongs to `incarnation`.
    /// A corrupt group needs no report, because it has changed no item that a digest or a position sum would not cover.
    #[inline]
    pub fn find_divergence(&self, incarnation: u64) -> Option<Divergence> {
        if self.has_corrupt_group {
            return Some(Divergence::Reported);
        }
        let Some(decisive_number) = self.checkpoints.find_decisive_number(&self.ring_members) else {
            return self.checkpoints.is_refuted.then_some(Divergence::Reported);
        };
        let is_reported = self.checkpoints.get_matching_number(incarnation) >= decisive_number;
        Some(if is_reported { Divergence::Reported } else { Divergence::Unreported })
    }
}

#[cfg(test)]
mod tests;
