//! An upstream's choice of backups.
//!
//! The holders form fixed groups of `commit_copies`, and an upstream uses the others in its group. With few different
//! sets, a large failure is unlikely to destroy one. A backup that is late is avoided for a while.
//!
//! Consecutive holders are in consecutive *columns*. Each holder of a batch pushes it to the replicas of its own column, so
//! a replica exchanges pushes with one holder of each group instead of with all. The extra replicas and the substitutes
//! come first from the upstream's column, to which it sends batches anyway.
//!
//! If the failure domains need one more column than a group has holders, the first extra replica is from the column that
//! the group lacks, and pushes it.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use crate::Time;
use crate::base::daemon_set::Slot;
use crate::base::delay_estimator::DelayEstimator;
use crate::format::timeouts::Timeouts;
use crate::sequencer::{Columns, Sequencer};
use crate::transport::context::Context;

/// The least time for which a backup may lag behind the first one that has answered.
const MIN_BYPASS_DELAY: Duration = Duration::from_millis(5);
/// How long a backup is avoided after its late answer, as a multiple of the time since its bypass.
const AVOIDANCE_PER_LATENESS: u32 = 3;

pub(super) struct Candidate {
    pub slot: Slot,
    pub address: SocketAddr,
    /// From its last bypass.
    avoidance: Range<Time>,
    /// Whether it is a ring member that takes no payloads while the followers suffice.
    is_spare: bool,
}

#[derive(Default)]
pub(super) struct Backups {
    /// In the order of preference.
    candidates: Vec<Candidate>,
    pub columns: Columns,
    /// From sending a batch until its first acknowledgement.
    pub ack_delay: DelayEstimator,
}

impl Backups {
    pub fn update_replicas(&mut self, context: &Context, sequencer: &Sequencer, own_slot: Slot) {
        let (order, group_size) = (&sequencer.replicas.holders.order, context.config.settings.commit_copies);
        let index =
            order.iter().position(|&slot| slot == own_slot).unwrap_or(usize::from(own_slot) % order.len().max(1));
        let (before, after) = order.split_at(index / group_size * group_size);
        self.columns = sequencer.compute_columns(group_size);
        let mut spares = sequencer.replicas.holders.spares.clone();
        let spare_index = index / group_size % spares.len().max(1);
        spares.rotate_left(spare_index);
        let create_candidate = |&slot: &Slot| {
            let previous = self.candidates.iter().find(|candidate| candidate.slot == slot);
            let avoidance = previous.map_or(Time(0)..Time(0), |candidate| candidate.avoidance.clone());
            let is_spare = spares.contains(&slot);
            Candidate { slot, address: sequencer.get_daemon(slot).identity.address, avoidance, is_spare }
        };
        let mut slots = [after, before].concat();
        let (group, other_groups) = slots.split_at_mut(group_size.min(order.len()));
        let get_column = |slot| self.columns.get_column(slot);
        let is_uncovered = |&slot: &Slot| group.iter().all(|&holder| get_column(holder) != get_column(slot));
        // Each upstream of a group takes another one, which spreads that work over the column.
        let extra_slot = other_groups.iter().copied().filter(is_uncovered).take(index % group_size + 1).last();
        other_groups.sort_by_key(|&slot| (Some(slot) != extra_slot, get_column(slot) != get_column(own_slot)));
        self.candidates = slots.iter().chain(&spares).filter(|&&slot| slot != own_slot).map(create_candidate).collect();
    }

    /// Returns the best candidate that `is_usable` accepts. Avoided ones come after the others, and spares last.
    pub fn select_backup(&self, now: Time, mut is_usable: impl FnMut(Slot) -> bool) -> Option<&Candidate> {
        let iterate_rank = |rank| {
            self.candidates.iter().filter(move |candidate| (candidate.is_spare, candidate.avoidance.end > now) == rank)
        };
        let ranks = [(false, false), (false, true), (true, false), (true, true)];
        ranks.into_iter().flat_map(iterate_rank).find(|candidate| is_usable(candidate.slot))
    }

    pub fn avoid_backup(&mut self, context: &Context, slot: Slot) {
        if let Some(candidate) = self.candidates.iter_mut().find(|candidate| candidate.slot == slot) {
            let start = if candidate.avoidance.end > context.now { candidate.avoidance.start } else { context.now };
            candidate.avoidance = start..context.now + context.get_duration(Timeouts::BACKUP_AVOIDANCE);
        }
    }

    /// A backup that has answered is avoided only in proportion to its lateness. Its substitute needs further links, and
    /// one short stall predicts no other.
    pub fn record_answer(&mut self, now: Time, peer: SocketAddr) {
        if let Some(Candidate { avoidance, .. }) = self.candidates.iter_mut().find(|each| each.address == peer) {
            avoidance.end = avoidance.end.min(now + AVOIDANCE_PER_LATENESS * (now - avoidance.start));
        }
    }

    /// When a backup that was sent a batch at `sent_at` is late. `first_ack_delay` is that of the batch's first answer.
    ///
    /// Without any answer, this upstream's own link is the likelier cause, and further copies would add to its queue.
    pub fn get_bypass_time(&self, context: &Context, sent_at: Time, first_ack_delay: Option<Duration>) -> Time {
        match first_ack_delay {
            Some(delay) => sent_at + 3 * delay.max(self.ack_delay.get_mean()) + MIN_BYPASS_DELAY,
            None => sent_at + context.get_duration(Timeouts::FIRST_BACKUP_WAIT) + 2 * self.ack_delay.get_mean(),
        }
    }
}
