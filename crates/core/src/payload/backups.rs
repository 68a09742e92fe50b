//! An upstream's choice of backups.
//!
//! The holders form fixed groups of `commit_copies`, and an upstream uses the others in its group. With few different
//! sets, a large failure is unlikely to destroy one. A backup that is late is avoided for a while.
//!
//! A holder's index in its group is its *column*. Each holder of a batch pushes it to the replicas of one column, so a
//! replica exchanges pushes with one holder of each group instead of with all.

use std::net::SocketAddr;
use std::time::Duration;

use crate::Time;
use crate::context::Context;
use crate::daemon_set::{DaemonSet, Slot};
use crate::delay_estimator::DelayEstimator;
use crate::failure_domains::count_by_domain;
use crate::sequencer::Sequencer;
use crate::timeouts::Timeouts;

/// The least time for which a backup may lag behind the first one that has answered.
const MIN_BYPASS_DELAY: Duration = Duration::from_millis(5);

pub(super) struct Candidate {
    pub slot: Slot,
    pub address: SocketAddr,
    avoided_until: Time,
}

#[derive(Default)]
pub(super) struct Backups {
    /// In the order of preference.
    candidates: Vec<Candidate>,
    /// By slot.
    columns: Vec<u8>,
    /// From sending a batch until its first acknowledgement.
    pub ack_delay: DelayEstimator,
    /// The replicas in the failure domains whose loss leaves a majority of the daemons.
    minority_replicas: DaemonSet,
}

fn get_domain(sequencer: &Sequencer, slot: Slot) -> &str {
    &sequencer.get_daemon(slot).identity.failure_domain
}

fn list_minority_replicas(sequencer: &Sequencer) -> DaemonSet {
    let slots = Vec::from_iter(sequencer.iterate_daemons().map(|(slot, _)| slot));
    let counts = count_by_domain(&slots, |slot| get_domain(sequencer, slot));
    sequencer
        .replicas
        .all
        .iterate_slots()
        .filter(|&slot| 2 * counts[get_domain(sequencer, slot)] < slots.len())
        .collect()
}

impl Backups {
    pub fn update_replicas(&mut self, context: &Context, sequencer: &Sequencer, own_slot: Slot) {
        self.minority_replicas = list_minority_replicas(sequencer);
        let (order, group_size) = (&sequencer.replicas.holder_order, context.config.settings.commit_copies);
        let index =
            order.iter().position(|&slot| slot == own_slot).unwrap_or(usize::from(own_slot) % order.len().max(1));
        let (before, after) = order.split_at(index / group_size * group_size);
        let slot_count = sequencer.replicas.all.iterate_slots().last().map_or(0, |slot| usize::from(slot) + 1);
        self.columns = (0..slot_count).map(|slot| (slot % group_size) as u8).collect();
        order
            .iter()
            .enumerate()
            .for_each(|(index, &slot)| self.columns[usize::from(slot)] = (index % group_size) as u8);
        let create_candidate = |&slot: &Slot| {
            let previous = self.candidates.iter().find(|candidate| candidate.slot == slot);
            let avoided_until = previous.map_or(Time(0), |candidate| candidate.avoided_until);
            Candidate { slot, address: sequencer.get_daemon(slot).identity.address, avoided_until }
        };
        self.candidates = after.iter().chain(before).filter(|&&slot| slot != own_slot).map(create_candidate).collect();
    }

    pub fn get_column(&self, slot: Slot) -> u8 {
        self.columns.get(usize::from(slot)).copied().unwrap_or(0)
    }

    /// Returns the best candidate that `is_usable` accepts. An avoided one is the last resort.
    pub fn select_backup(&self, now: Time, mut is_usable: impl FnMut(Slot) -> bool) -> Option<&Candidate> {
        let preferred = self.candidates.iter().filter(|candidate| candidate.avoided_until <= now);
        let avoided = self.candidates.iter().filter(|candidate| candidate.avoided_until > now);
        preferred.chain(avoided).find(|candidate| is_usable(candidate.slot))
    }

    /// Whether `slot` and the `holders` in its failure domain would be `copy_count` copies that one failure can destroy.
    pub fn fills_domain(
        &self,
        sequencer: &Sequencer,
        slot: Slot,
        holders: impl Iterator<Item = Slot>,
        copy_count: usize,
    ) -> bool {
        let is_in_domain = |&holder: &Slot| get_domain(sequencer, holder) == get_domain(sequencer, slot);
        self.minority_replicas.contains(slot) && holders.filter(is_in_domain).count() + 1 >= copy_count
    }

    pub fn avoid_backup(&mut self, context: &Context, slot: Slot) {
        if let Some(candidate) = self.candidates.iter_mut().find(|candidate| candidate.slot == slot) {
            candidate.avoided_until = context.now + context.get_duration(Timeouts::BACKUP_AVOIDANCE);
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
