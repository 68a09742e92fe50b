//! The one budget for the demotions of followers that still work. Each moves load to the other followers, and can make
//! those late in turn.
//!
//! Invariant: a demotion is granted only if all of these hold.
//!
//! 1. Every earlier grant has been applied, and no eligible candidate with a longer lag waits.
//! 2. The daemons that it moves, and those that are still catching up, are at most `max_catch_up_count`. A single
//!    demotion may exceed that once none is catching up, or once it has waited for [`Timeouts::MAX_CATCH_UP`].
//!    Without a spare replica, only such a single one is granted.
//! 3. If its reason is `Slow`, it has a spare replica. The replicas beyond `min_replica_count` are spare. If failures have
//!    left fewer, each promotion since then adds a spare one.
//!
//! A follower that is silent, retired, or unable to apply the log leaves without a grant. The daemons that this moves
//! use the budget like any others. See `journal/demotion-budget.md`.

#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::time::Duration;

use crate::Time;
use crate::format::record::Attachment;
use crate::format::status::DemotionReason;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

#[derive(Clone, Copy)]
pub(super) struct Candidate {
    pub attachment: Attachment,
    pub reason: DemotionReason,
    /// The age of the oldest position that none of its daemons has acknowledged.
    pub lag: Duration,
    /// The follower, its leaves, and the followers that it feeds.
    pub moved_count: usize,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Capacity {
    pub replica_count: usize,
    pub min_replica_count: usize,
    /// The daemons that have moved for any reason, and have yet to catch up.
    pub catch_up_count: usize,
    pub max_catch_up_count: usize,
}

#[derive(Default)]
pub(super) struct DemotionBudget {
    /// The grants that the leader has yet to apply.
    grants: Vec<Candidate>,
    /// `min_replica_count`, or the lowest `replica_count` since that was last reached.
    reserved_count: Option<usize>,
    /// Since when an eligible candidate has waited, without any grant.
    waiting_since: Option<Time>,
}

impl DemotionBudget {
    /// A reformation can lose a record, and changes the causes of the lags.
    pub fn begin_epoch(&mut self) {
        *self = Self { reserved_count: self.reserved_count, ..Self::default() };
    }

    /// Returns the granted demotions. It repeats each until `is_follower` is false for its attachment.
    pub fn poll_grants(
        &mut self,
        context: &Context,
        capacity: Capacity,
        mut candidates: Vec<Candidate>,
        is_follower: impl Fn(Attachment) -> bool,
    ) -> &[Candidate] {
        let Capacity { replica_count, min_replica_count, mut catch_up_count, max_catch_up_count } = capacity;
        let reserved_count = match self.reserved_count {
            Some(count) if replica_count < min_replica_count => count.min(replica_count),
            _ => min_replica_count.min(replica_count),
        };
        self.reserved_count = Some(reserved_count);
        self.grants.retain(|grant| is_follower(grant.attachment));
        if !self.grants.is_empty() {
            return &self.grants;
        }
        let spare_count = replica_count - reserved_count;
        candidates
            .retain(|each| is_follower(each.attachment) && (spare_count > 0 || each.reason != DemotionReason::Slow));
        candidates.sort_by_key(|candidate| Reverse(candidate.lag));
        let waiting_since = self.waiting_since.take().unwrap_or(context.now);
        let is_overdue = context.now - waiting_since >= context.get_duration(Timeouts::MAX_CATCH_UP);
        for candidate in candidates {
            if self.grants.iter().any(|grant| grant.attachment == candidate.attachment) {
                continue;
            }
            let is_single = self.grants.is_empty() && (catch_up_count == 0 || is_overdue);
            catch_up_count += candidate.moved_count;
            if !is_single && (self.grants.len() >= spare_count || catch_up_count > max_catch_up_count) {
                self.waiting_since = self.grants.is_empty().then_some(waiting_since);
                break;
            }
            self.grants.push(candidate);
        }
        &self.grants
    }
}
