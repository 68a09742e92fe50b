//! Suspended daemons that answer their upstreams, and only wait for a payload. See `journal/payload-loss.md`.
//!
//! Safe messages do not wait for such a daemon. It still counts for quorum, because it echoes the lease rounds itself.
//! The same applies to a daemon that is suspended as [`SuspensionReason::CatchingUp`].

use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::record::StateChange;
use crate::format::status::{RemovalReason, SuspensionReason};
use crate::sequencer::Sequencer;

impl Sequencer {
    /// Whether the daemon in `slot` is active, or is one of `waiting_daemons`.
    pub fn is_responsive(&self, slot: Slot) -> bool {
        !self.suspended_daemons.contains(slot) || self.waiting_daemons.contains(slot)
    }

    /// Whether `slot` has been a replica at some time since `position`, and can thus have a payload of that time.
    pub fn was_replica_since(&self, slot: Slot, position: u64) -> bool {
        self.replicas.all.contains(slot)
            || self.find_daemon(slot).and_then(|daemon| daemon.replica_end_position).is_some_and(|end| end >= position)
    }

    /// Makes the replica in `slot` a leaf.
    pub(in crate::sequencer) fn end_replication(&mut self, slot: Slot) {
        self.remove_replica(slot, self.get_daemon(slot).identity.incarnation);
        self.get_daemon_mut(slot).replica_end_position = Some(self.position);
    }

    /// Follows a suspension for `reason`, which can also change the reason of an earlier one.
    pub(in crate::sequencer) fn update_waiting_daemons(&mut self, reason: SuspensionReason, slots: &DaemonSet) {
        for slot in slots.iterate_slots() {
            if matches!(reason, SuspensionReason::PayloadUnavailable | SuspensionReason::CatchingUp) {
                // As for a resumption, because the daemon can have been in another generation.
                if !self.is_responsive(slot) {
                    self.record_new_voter(slot, true);
                }
                self.waiting_daemons.insert(slot);
            } else {
                self.waiting_daemons.remove(slot);
            }
        }
    }

    /// Removes those of `slots` that still need a lost payload.
    pub(in crate::sequencer) fn remove_waiting_daemons(&mut self, slots: &DaemonSet) {
        let slots = slots.iterate_intersection(&self.waiting_daemons).collect();
        self.change_state(StateChange::Remove(RemovalReason::PayloadLost), &slots);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Host;
    use crate::format::datagram::Identity;
    use crate::format::host_list::HostList;

    #[test]
    fn daemon_waits_for_other_leases_only_if_it_has_ceased_to_count() {
        use SuspensionReason::{PayloadUnavailable, Silent};
        let identity = Identity::build_for_test(1);
        let mut sequencer = Sequencer::new(1, 0, HostList::new(&[Host { name: identity.name.clone(), address: None }]));
        sequencer.admit_daemon(identity);
        for (reason, expected_count) in
            [(PayloadUnavailable, 0), (Silent, 0), (PayloadUnavailable, 1), (PayloadUnavailable, 0)]
        {
            sequencer.effects.new_voters.clear();
            sequencer.change_state(StateChange::Suspend(reason), &DaemonSet::from_slot(0));
            assert_eq!(sequencer.effects.new_voters.len(), expected_count, "{reason:?}");
        }
    }
}
