//! The leader's backoffs: how long a daemon that has lost its role gets no other.

use std::net::IpAddr;
use std::time::Duration;

use hashbrown::{HashMap, HashSet};

use crate::Time;
use crate::base::daemon_set::Slot;
use crate::format::timeouts::Timeouts;
use crate::sequencer::{Daemon, Sequencer};
use crate::transport::context::Context;

/// After this long without a failure, a backoff starts again from the shortest.
const BACKOFF_EXPIRY: Duration = Duration::from_secs(120);
const MAX_DOUBLING_COUNT: u32 = 6;
/// A leaf has no score, so only a new term as a follower shows whether a slow host has recovered. That delays every
/// safe message, so such a backoff starts this many doublings higher.
const SLOW_DOUBLING_COUNT: u32 = 5;
/// How long after a daemon's failure other failure domains are preferred.
const DOMAIN_AVOIDANCE_TIME: Duration = Duration::from_secs(15);
/// If this many daemons of one domain have failed to reach a member, the others probably cannot either.
const MIN_DISCONNECTED_COUNT: usize = 2;

#[derive(Default)]
struct Backoff {
    last_at: Time,
    /// Since the last gap of [`BACKOFF_EXPIRY`].
    count: u32,
    is_slow: bool,
}

impl Backoff {
    fn record_failure(&mut self, now: Time, is_slow: bool) {
        let count = if now - self.last_at < BACKOFF_EXPIRY { self.count.saturating_add(1) } else { 1 };
        *self = Self { last_at: now, count, is_slow };
    }

    /// At most `max_count` failures count.
    fn has_ended(&self, context: &Context, max_count: u32) -> bool {
        let count = self.count.min(max_count);
        let slow_count = if self.is_slow && count > 0 { SLOW_DOUBLING_COUNT } else { 0 };
        let doubling_count = count.saturating_sub(1).saturating_add(slow_count).min(MAX_DOUBLING_COUNT);
        context.now >= self.last_at + context.get_duration(Timeouts::MIN_PROMOTION_BACKOFF) * (1 << doubling_count)
    }
}

#[derive(Default)]
pub(crate) struct Demotions {
    /// The times that each daemon was suspended or demoted, or failed as a learner.
    daemons: HashMap<Slot, Backoff>,
    /// The series of slow members in which each had just replaced the last. The cause then moves with the role.
    replacements: Option<Backoff>,
    /// By incarnation, the time of each recently failed check before a promotion, and whether the daemon answered.
    failed_checks: HashMap<u64, (Time, bool)>,
    /// When the failure counts were last due to decay.
    decayed_at: Option<Time>,
}

impl Demotions {
    pub fn record_demotion(&mut self, now: Time, slot: Slot, is_slow: bool) {
        self.daemons.entry(slot).or_default().record_failure(now, is_slow);
    }

    /// Failures that have affected most of `daemon_count` daemons show no unreliable one. Their backoffs would only
    /// leave a small ring, which the next partition can stop.
    pub fn reset_common_backoffs(&mut self, now: Time, daemon_count: usize) {
        let failed_count = self.daemons.values().filter(|backoff| now - backoff.last_at < BACKOFF_EXPIRY).count();
        if 4 * failed_count > 3 * daemon_count {
            self.daemons.values_mut().filter(|backoff| !backoff.is_slow).for_each(|backoff| backoff.count = 1);
        }
    }

    /// `is_new_member` is whether the last reformation had promoted that member.
    pub fn record_replacement(&mut self, now: Time, is_new_member: bool) {
        let mut backoff = self.replacements.take().filter(|_| is_new_member).unwrap_or_default();
        backoff.record_failure(now, false);
        self.replacements = Some(backoff);
    }

    pub fn can_replace_member(&self, context: &Context, is_new_member: bool) -> bool {
        !is_new_member || self.replacements.as_ref().is_none_or(|backoff| backoff.has_ended(context, u32::MAX))
    }

    /// Returns whether the daemons' `failure_count` is due to be halved.
    pub fn check_decay(&mut self, now: Time, sequencer: &Sequencer) -> bool {
        let decayed_at = self.decayed_at.get_or_insert(now);
        if now - *decayed_at < BACKOFF_EXPIRY {
            return false;
        }
        *decayed_at = now;
        sequencer.iterate_active_daemons().any(|(_, daemon)| daemon.failure_count > 0)
    }

    pub fn has_recent_failure(&self, now: Time) -> bool {
        self.daemons.values().any(|backoff| now - backoff.last_at < BACKOFF_EXPIRY)
    }

    pub fn get_last_time(&self, slot: Slot) -> Option<Time> {
        self.daemons.get(&slot).map(|backoff| backoff.last_at)
    }

    /// The `failure_count` of `daemon` excludes the failures of earlier daemons in `slot`.
    pub fn can_promote(&self, context: &Context, slot: Slot, daemon: &Daemon) -> bool {
        self.daemons.get(&slot).is_none_or(|backoff| backoff.has_ended(context, daemon.failure_count))
    }

    /// Like [`Self::can_promote`], with the shortest backoff. It applies while the ring is below its minimum.
    pub fn can_promote_early(&self, context: &Context, slot: Slot) -> bool {
        let min_backoff = context.get_duration(Timeouts::MIN_PROMOTION_BACKOFF);
        self.get_last_time(slot).is_none_or(|last_at| context.now >= last_at + min_backoff)
    }

    /// `is_answering` is whether the daemon answered the leader, and only failed to reach another member.
    pub fn record_failed_check(&mut self, now: Time, incarnation: u64, is_answering: bool) {
        self.failed_checks.retain(|_, (failed_at, _)| now - *failed_at < DOMAIN_AVOIDANCE_TIME);
        self.failed_checks.insert(incarnation, (now, is_answering));
    }

    /// Returns when the check of `incarnation` last failed, if that is recent.
    pub fn get_failed_check_time(&self, now: Time, incarnation: u64) -> Option<Time> {
        let failed_at = self.failed_checks.get(&incarnation).map(|&(failed_at, _)| failed_at);
        failed_at.filter(|&failed_at| now - failed_at < DOMAIN_AVOIDANCE_TIME)
    }

    /// Lists the domains in which several daemons have recently failed to reach a member.
    pub fn list_disconnected_domains<'a>(&self, now: Time, sequencer: &'a Sequencer) -> HashSet<&'a str> {
        let mut counts = HashMap::<_, usize>::new();
        for (&incarnation, &(failed_at, is_answering)) in &self.failed_checks {
            if let Some(slot) = sequencer.find_slot(incarnation)
                && is_answering
                && now - failed_at < DOMAIN_AVOIDANCE_TIME
            {
                *counts.entry(sequencer.get_daemon(slot).identity.failure_domain.as_str()).or_default() += 1;
            }
        }
        counts.into_iter().filter(|&(_, count)| count >= MIN_DISCONNECTED_COUNT).map(|(domain, _)| domain).collect()
    }

    /// The other daemons on the host of a slow one are slow too.
    pub fn list_slow_hosts(&self, context: &Context, sequencer: &Sequencer) -> HashSet<IpAddr> {
        (self.daemons.iter().filter(|(_, backoff)| backoff.is_slow))
            .filter_map(|(&slot, _)| {
                sequencer.find_daemon(slot).filter(|daemon| !self.can_promote(context, slot, daemon))
            })
            .map(|daemon| daemon.identity.address.ip())
            .collect()
    }

    /// Daemons in one domain often share the cause of a failure, such as their host's link.
    pub fn list_affected_domains<'a>(&self, now: Time, sequencer: &'a Sequencer) -> HashSet<&'a str> {
        (self.daemons.iter())
            .filter(|(_, backoff)| now - backoff.last_at < DOMAIN_AVOIDANCE_TIME)
            .filter_map(|(&slot, _)| Some(sequencer.find_daemon(slot)?.identity.failure_domain.as_str()))
            .collect()
    }
}
