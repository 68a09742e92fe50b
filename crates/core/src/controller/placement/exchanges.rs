//! *Exchanges*: a daemon with a better score takes the role of a replica that has not failed.
//!
//! The successor gets the role first, so the cluster never lacks a replica. Each exchange costs a snapshot, so it needs a
//! gain, and raises the gain that the following ones need. Noisy scores therefore move few roles, and a far worse host
//! still loses its role.

use std::net::IpAddr;
use std::time::Duration;

use hashbrown::HashSet;

use super::demotions::Demotions;
use super::ring_spread::preserves_spread;
use super::scores::Scores;
use crate::Time;
use crate::base::daemon_set::Slot;
use crate::base::failure_domains::count_by_domain;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// The least ratio of a replica's score to that of its successor: without clients, and with them. A reformation delays
/// every message, so it needs more.
const MIN_FOLLOWER_GAINS: [f64; 2] = [1.3, 1.5];
const MIN_MEMBER_GAINS: [f64; 2] = [1.5, 1.8];
/// The exchange of all replicas with one role adds 1 to that ratio. This is the time constant with which it fades.
const EXTRA_GAIN_LIFETIME: Duration = Duration::from_secs(300);
/// One step exchanges at most one in this many followers, or a minority of the ring.
const FOLLOWER_DIVISOR: usize = 8;
const STEP_INTERVAL: Duration = Duration::from_secs(1);
/// From a repair of the ring or a change of the leader to the next step. Without clients, that needs only the reports.
const RECOVERY_TIME: Duration = Duration::from_secs(2);
const IDLE_RECOVERY_TIME: Duration = Duration::from_millis(50);

/// The gain that an exchange in one role needs.
struct RequiredGain {
    min_gains: [f64; 2],
    has_clients: bool,
    extra_gain: f64,
    updated_at: Time,
}

impl RequiredGain {
    fn new(min_gains: [f64; 2]) -> Self {
        Self { min_gains, has_clients: false, extra_gain: 0.0, updated_at: Time(0) }
    }

    fn begin_step(&mut self, now: Time, sequencer: &Sequencer) {
        self.has_clients = sequencer.has_client_groups();
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.extra_gain *= (-elapsed.div_duration_f64(EXTRA_GAIN_LIFETIME)).exp();
    }

    fn is_exceeded_by(&self, [replica_score, successor_score]: [u32; 2]) -> bool {
        let min_gain = self.min_gains[usize::from(self.has_clients)] + self.extra_gain;
        f64::from(replica_score) > min_gain * f64::from(successor_score)
    }

    fn is_reached(&self, scores: &Scores, replica: Slot, successor: Slot) -> bool {
        scores.has_report(successor) && self.is_exceeded_by([replica, successor].map(|slot| scores.get_score(slot)))
    }

    /// A reformation with clients needs a gain that lasts.
    fn is_reached_for_ring(&self, scores: &Scores, member: Slot, successor: Slot) -> bool {
        self.is_reached(scores, member, successor)
            && (!self.has_clients || self.is_exceeded_by([member, successor].map(|slot| scores.get_stable_score(slot))))
    }

    fn record_exchange(&mut self, role_count: usize) {
        self.extra_gain += 1.0 / role_count as f64;
    }
}

/// Outlasts the epochs of one leader.
pub(crate) struct Exchanges {
    /// When the next step may begin. It is `None` until this daemon leads.
    due_at: Option<Time>,
    member_gain: RequiredGain,
    follower_gain: RequiredGain,
    /// The followers that are being checked for the ring, each with the member that it replaces.
    pub(super) ring_pairs: Vec<(Slot, Slot)>,
}

impl Default for Exchanges {
    fn default() -> Self {
        let [member_gain, follower_gain] = [MIN_MEMBER_GAINS, MIN_FOLLOWER_GAINS].map(RequiredGain::new);
        Self { due_at: None, member_gain, follower_gain, ring_pairs: Vec::new() }
    }
}

fn get_host(sequencer: &Sequencer, slot: Slot) -> IpAddr {
    sequencer.get_daemon(slot).identity.address.ip()
}

fn get_recovery_time(sequencer: &Sequencer) -> Duration {
    if sequencer.has_client_groups() { RECOVERY_TIME } else { IDLE_RECOVERY_TIME }
}

impl Exchanges {
    /// Postpones the next step, because a recovery needs the links and distorts the scores.
    pub(super) fn record_failure(&mut self, now: Time, sequencer: &Sequencer) {
        self.due_at = self.due_at.max(Some(now + get_recovery_time(sequencer)));
        self.ring_pairs.clear();
    }

    /// Begins a step if one is due. It returns the leaves that become followers, and fills `ring_pairs` otherwise.
    /// `is_available` tells whether a daemon keeps up with its items.
    pub(super) fn poll_step(
        &mut self,
        context: &Context,
        sequencer: &Sequencer,
        (scores, demotions): (&Scores, &Demotions),
        is_available: impl Fn(Slot) -> bool,
    ) -> Vec<Slot> {
        let now = context.now;
        if now < *self.due_at.get_or_insert(now + get_recovery_time(sequencer)) || !sequencer.stops.is_empty() {
            return Vec::new();
        }
        self.due_at = Some(now + STEP_INTERVAL);
        self.member_gain.begin_step(now, sequencer);
        self.follower_gain.begin_step(now, sequencer);
        let is_candidate = |&slot: &Slot| {
            let daemon = sequencer.get_daemon(slot);
            sequencer.can_become_replica(slot)
                && is_available(slot)
                && demotions.can_promote(context, slot, daemon)
                && demotions.get_failed_check_time(now, daemon.identity.incarnation).is_none()
        };
        let mut candidates =
            Vec::from_iter(sequencer.iterate_active_daemons().map(|(slot, _)| slot).filter(is_candidate));
        candidates.sort_by_key(|&slot| (sequencer.get_daemon(slot).failure_count, scores.get_score(slot)));
        self.ring_pairs = self.select_ring_pairs(sequencer, scores, &candidates);
        match self.ring_pairs.is_empty() {
            true => self.select_leaves(sequencer, scores, &candidates),
            false => Vec::new(),
        }
    }

    /// Only followers replace members, so one reformation needs no snapshot.
    fn select_ring_pairs(&mut self, sequencer: &Sequencer, scores: &Scores, candidates: &[Slot]) -> Vec<(Slot, Slot)> {
        let mut members = Vec::from_iter(sequencer.replicas.all.iterate_slots());
        members.retain(|&slot| sequencer.is_ring_member(slot));
        members.sort_by_key(|&slot| std::cmp::Reverse(scores.get_score(slot)));
        let mut pairs = Vec::new();
        for index in 0..members.len() {
            let is_successor = |&slot: &Slot| {
                sequencer.replicas.followers.contains(slot)
                    && sequencer.can_join_ring(slot, false)
                    && self.member_gain.is_reached_for_ring(scores, members[index], slot)
                    && members.iter().all(|&member| get_host(sequencer, member) != get_host(sequencer, slot))
                    && preserves_spread(sequencer, &members, index, slot)
            };
            if 2 * (pairs.len() + 1) < members.len()
                && let Some(successor) = candidates.iter().copied().find(is_successor)
            {
                self.member_gain.record_exchange(members.len());
                pairs.push((successor, std::mem::replace(&mut members[index], successor)));
            }
        }
        pairs
    }

    /// The worst follower of the largest failure domains then becomes surplus, so no exchange makes the spread worse.
    fn select_leaves(&mut self, sequencer: &Sequencer, scores: &Scores, candidates: &[Slot]) -> Vec<Slot> {
        let get_domain = |slot| sequencer.get_follower_domain(slot);
        let replicas = Vec::from_iter(sequencer.replicas.all.iterate_slots());
        let mut counts = count_by_domain(&replicas, get_domain);
        let mut hosts = HashSet::<_>::from_iter(replicas.iter().map(|&slot| get_host(sequencer, slot)));
        let mut followers = Vec::from_iter(sequencer.replicas.followers.iterate_slots());
        let max_count = followers.len().div_ceil(FOLLOWER_DIVISOR);
        let mut leaves = Vec::new();
        for &leaf in candidates {
            let is_useful = followers.iter().any(|&follower| self.follower_gain.is_reached(scores, follower, leaf));
            if !is_useful || leaves.len() == max_count || hosts.contains(&get_host(sequencer, leaf)) {
                continue;
            }
            let leaf_domain = get_domain(leaf);
            let count_replicas = |slot| counts[&get_domain(slot)] + usize::from(get_domain(slot) == leaf_domain);
            let rank_follower = |&index: &usize| (count_replicas(followers[index]), scores.get_score(followers[index]));
            let Some(index) = (0..followers.len()).max_by_key(rank_follower) else { break };
            let is_even = counts.get(&leaf_domain).copied().unwrap_or(0) < count_replicas(followers[index]);
            if is_even && self.follower_gain.is_reached(scores, followers[index], leaf) {
                *counts.entry(get_domain(followers.swap_remove(index))).or_default() -= 1;
                *counts.entry(leaf_domain).or_default() += 1;
                hosts.insert(get_host(sequencer, leaf));
                self.follower_gain.record_exchange(replicas.len());
                leaves.push(leaf);
            }
        }
        leaves
    }
}
