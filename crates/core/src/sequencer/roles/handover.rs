//! The handover of the payloads of daemons that have ceased to be holders, and still run.
//!
//! Each change of the holders starts a *round*. Every replica copies the payloads for which it is a replacement, and then
//! confirms the round in the log. Once all have, no retained payload depends on the former holders.
//! Without a new holder, only the catch-up of the suspended daemons ends that dependence.

use serde::{Deserialize, Serialize};

use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::descriptor::Holders;
use crate::format::item::ClusterItem;
use crate::format::record::HandoverReport;
use crate::sequencer::Sequencer;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Handover {
    /// The number of holders in the last descriptor. It is 0 while every payload has been in the log.
    copy_count: usize,
    /// The position of the last change of the holders.
    changed_position: u64,
    round: u64,
    /// The former holders that wait for the round.
    former_holders: DaemonSet,
    /// The replicas that have not confirmed it.
    unconfirmed: DaemonSet,
    /// Counts the reports of copying that has advanced, and the acknowledgements that advance a catch-up.
    progress_count: u64,
    /// No later item has a payload that depends on a former holder.
    last_position: u64,
}

impl Sequencer {
    /// Returns `None` unless a payload may depend on the former holder in `slot`. The value changes while the copying
    /// advances.
    pub fn get_handover_progress(&self, slot: Slot) -> Option<u64> {
        let handover = &self.replicas.handover;
        handover.former_holders.contains(slot).then_some(handover.progress_count)
    }

    /// Returns the round that the replica in `slot` has yet to confirm.
    pub fn find_unconfirmed_round(&self, slot: Slot) -> Option<u64> {
        let handover = &self.replicas.handover;
        handover.unconfirmed.contains(slot).then_some(handover.round)
    }

    /// Whether a payload that `holders` were chosen for needs replacements already.
    #[inline]
    pub fn are_holders_outdated(&self, holders: &Holders) -> bool {
        holders.position <= self.replicas.handover.changed_position && !self.list_replacements(holders).is_empty()
    }

    /// Follows a change of the holders, which also changes the replacements.
    pub(in crate::sequencer) fn restart_handover(&mut self, previous_holders: &DaemonSet) {
        self.replicas.handover.changed_position = self.position;
        let former_holders = previous_holders.iterate_slots().filter(|&slot| !self.is_holder_since(slot, u64::MAX));
        self.begin_round(Vec::from_iter(former_holders));
    }

    /// Follows the items of payloads with `holders`. Their descriptors can have waited since before a round.
    pub(in crate::sequencer) fn record_holders(&mut self, holders: &Holders) {
        self.replicas.handover.copy_count = holders.slots.len();
        if self.are_holders_outdated(holders) {
            let is_former = |&slot: &Slot| {
                self.find_daemon_at(slot, holders.position).is_some() && !self.is_holder_since(slot, holders.position)
            };
            self.begin_round(Vec::from_iter(holders.slots.iter().copied().filter(is_former)));
        }
    }

    fn begin_round(&mut self, former_holders: Vec<Slot>) {
        let handover = &mut self.replicas.handover;
        let is_new = |&slot: &Slot| self.all_daemons.contains(slot) && !handover.former_holders.contains(slot);
        let added: DaemonSet = former_holders.into_iter().filter(is_new).collect();
        if handover.copy_count == 0 || (added.is_empty() && handover.former_holders.is_empty()) {
            return;
        }
        added.iterate_slots().for_each(|slot| handover.former_holders.insert(slot));
        (handover.round, handover.unconfirmed) = (handover.round + 1, self.replicas.all.clone());
        handover.last_position = self.position + 1;
        // Every descriptor that was on its way at a change restarts the round, and the readiness depends on all daemons.
        if !added.is_empty() {
            let progress_count = handover.progress_count;
            self.emit_handover_item(Some(progress_count), added);
            self.update_readiness();
        }
    }

    fn record_handover_progress(&mut self) {
        let handover = &mut self.replicas.handover;
        handover.progress_count += 1;
        let (progress_count, former_holders) = (handover.progress_count, handover.former_holders.clone());
        self.emit_handover_item(Some(progress_count), former_holders);
    }

    /// Whether the daemon in `slot` is suspended, keeps running, and may still need a payload of a former holder.
    pub(in crate::sequencer) fn depends_on_handover(&self, slot: Slot) -> bool {
        self.suspended_daemons.contains(slot)
            && !self.stops.is_stopping(slot)
            && self.acked_positions[usize::from(slot)] < self.replicas.handover.last_position
    }

    /// Follows new acknowledgements of daemons for which [`Self::depends_on_handover`] held.
    pub(in crate::sequencer) fn record_catch_up(&mut self) {
        if !self.replicas.handover.former_holders.is_empty() {
            self.record_handover_progress();
        }
    }

    pub(in crate::sequencer) fn record_handover_report(&mut self, report: HandoverReport) {
        let Some(slot) = self.find_slot(report.incarnation) else { return };
        if report.has_advanced {
            self.record_handover_progress();
        }
        if report.confirmed_round == Some(self.replicas.handover.round) {
            self.replicas.handover.unconfirmed.remove(slot);
            self.complete_handover();
        }
    }

    /// Releases the former holders if the round is confirmed, unless further daemons have yet to become holders.
    pub(in crate::sequencer) fn complete_handover(&mut self) {
        let handover = &mut self.replicas.handover;
        handover.former_holders.retain_all(&self.all_daemons);
        handover.unconfirmed.retain_all(&self.replicas.all);
        if handover.former_holders.is_empty() {
            handover.unconfirmed = DaemonSet::default();
        } else if handover.unconfirmed.is_empty() && self.count_missing_holders() == 0 {
            self.release_former_holders();
        }
    }

    fn release_former_holders(&mut self) {
        let former_holders = std::mem::take(&mut self.replicas.handover.former_holders);
        self.emit_handover_item(None, former_holders);
        self.update_readiness();
    }

    fn count_eligible_daemons(&self) -> usize {
        self.iterate_active_daemons().filter(|&(slot, _)| self.is_eligible(slot)).count()
    }

    /// Returns the number of further holders for whose promotion the former holders wait.
    pub fn count_missing_holders(&self) -> usize {
        if self.replicas.handover.former_holders.is_empty() {
            return 0;
        }
        let required_count = self.replicas.handover.copy_count.min(self.count_eligible_daemons()).max(1);
        required_count.saturating_sub(self.replicas.holders.iterate_slots().count())
    }

    fn emit_handover_item(&mut self, progress_count: Option<u64>, mut destinations: DaemonSet) {
        destinations.retain_all(&self.all_daemons);
        if !destinations.is_empty() {
            self.emit_cluster_item_to(ClusterItem::Handover(progress_count), destinations);
        }
    }
}
