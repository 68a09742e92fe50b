//! The leader's memory of recent failures, from which the planner's backoffs derive.

use std::net::IpAddr;
use std::time::Duration;

use hashbrown::{HashMap, HashSet};

use crate::Time;
use crate::context::Context;
use crate::daemon_set::Slot;
use crate::record::StateChange;
use crate::ring::ChangeRequests;
use crate::sequencer::{Daemon, Sequencer};
use crate::status::DemotionReason;

/// After this long without a failure, a backoff starts again from the shortest.
const BACKOFF_EXPIRY: Duration = Duration::from_secs(120);
/// For each of the last three times that a host was slow, how long it gets no follower.
const SLOW_HOST_BACKOFF: Duration = Duration::from_secs(30);
/// How long after a daemon's failure other failure domains are preferred, even slow ones.
const DOMAIN_AVOIDANCE_TIME: Duration = Duration::from_secs(15);
/// In suspicion timeouts: how long after a failure a slow member stays, because the recovery needs the links.
const RECOVERY_TIMEOUT_COUNT: u32 = 40;

#[derive(Default)]
struct Backoff {
    last_at: Time,
    /// Since the last gap of [`BACKOFF_EXPIRY`].
    count: u32,
}

impl Backoff {
    fn record_failure(&mut self, now: Time) {
        self.count = if now - self.last_at < BACKOFF_EXPIRY { self.count.saturating_add(1) } else { 1 };
        self.last_at = now;
    }

    /// At most `max_count` failures count.
    fn has_ended(&self, context: &Context, max_count: u32) -> bool {
        let exponent = self.count.min(max_count).saturating_sub(1).min(6);
        context.now >= self.last_at + 5 * context.get_suspicion_timeout() * (1 << exponent)
    }
}

#[derive(Default)]
pub(crate) struct Demotions {
    /// The times that each daemon was suspended, demoted or replaced, or failed as a learner.
    daemons: HashMap<Slot, Backoff>,
    /// The hosts whose follower was demoted as slow.
    slow_hosts: HashMap<IpAddr, Backoff>,
    /// The replacements of slow members, which gain nothing if every candidate is slow too.
    replacements: Backoff,
    /// The last suspension, demotion or failed transfer.
    failed_at: Time,
}

impl Demotions {
    pub fn record_demotion(&mut self, now: Time, slot: Slot) {
        self.daemons.entry(slot).or_default().record_failure(now);
        self.failed_at = now;
    }

    pub fn record_replacement(&mut self, now: Time, slot: Slot) {
        self.daemons.entry(slot).or_default().record_failure(now);
        self.replacements.record_failure(now);
    }

    pub fn record_slow_host(&mut self, now: Time, host: IpAddr) {
        self.slow_hosts.retain(|_, backoff| now - backoff.last_at < BACKOFF_EXPIRY);
        self.slow_hosts.entry(host).or_default().record_failure(now);
    }

    /// A leaf has no score, so only a new trial shows whether its host has recovered. That costs every safe message.
    pub fn is_host_slow(&self, context: &Context, host: IpAddr) -> bool {
        self.slow_hosts
            .get(&host)
            .is_some_and(|backoff| context.now - backoff.last_at < SLOW_HOST_BACKOFF * backoff.count.min(3))
    }

    pub fn get_last_time(&self, slot: Slot) -> Option<Time> {
        self.daemons.get(&slot).map(|backoff| backoff.last_at)
    }

    /// The `failure_count` of `daemon` excludes the failures of earlier daemons in `slot`.
    pub fn can_promote(&self, context: &Context, slot: Slot, daemon: &Daemon) -> bool {
        self.daemons.get(&slot).is_none_or(|backoff| backoff.has_ended(context, daemon.failure_count))
    }

    pub fn can_replace_member(&self, context: &Context) -> bool {
        context.now - self.failed_at >= RECOVERY_TIMEOUT_COUNT * context.get_suspicion_timeout()
            && self.replacements.has_ended(context, u32::MAX)
    }

    /// Degraded followers share the backoff of slow members, because the cause can be a load that moves with the leaves.
    pub fn limit_optional_demotions(&mut self, context: &Context, requests: &mut ChangeRequests) {
        requests.due.retain(|&(change, attachment)| {
            if change != StateChange::Demote(DemotionReason::Degraded) {
                return true;
            }
            let is_allowed = self.can_replace_member(context);
            if is_allowed {
                self.record_replacement(context.now, attachment.slot);
            }
            is_allowed
        });
    }

    /// Daemons in one domain often share the cause of a failure, such as their host's link.
    pub fn list_affected_domains<'a>(&self, now: Time, sequencer: &'a Sequencer) -> HashSet<&'a str> {
        (self.daemons.iter())
            .filter(|(_, backoff)| now - backoff.last_at < DOMAIN_AVOIDANCE_TIME)
            .filter_map(|(&slot, _)| Some(sequencer.find_daemon(slot)?.identity.failure_domain.as_str()))
            .collect()
    }
}
