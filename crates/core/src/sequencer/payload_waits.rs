//! Suspended daemons that answer their upstreams, and only wait for a payload. See `journal/payload-loss.md`.
//!
//! Safe messages do not wait for such a daemon. It still counts for quorum, because it echoes the lease rounds itself.

use super::Sequencer;
use crate::daemon_set::{DaemonSet, Slot};
use crate::record::StateChange;
use crate::status::{RemovalReason, SuspensionReason};

impl Sequencer {
    /// Whether the daemon in `slot` is active, or suspended only because a payload is missing.
    pub fn is_responsive(&self, slot: Slot) -> bool {
        !self.suspended_daemons.contains(slot) || self.waiting_daemons.contains(slot)
    }

    /// Whether `slot` has been a replica at some time since `position`, and can thus have a payload of that time.
    pub fn was_replica_since(&self, slot: Slot, position: u64) -> bool {
        self.replicas.all.contains(slot)
            || self.find_daemon(slot).and_then(|daemon| daemon.replica_end_position).is_some_and(|end| end >= position)
    }

    /// Makes the replica in `slot` a leaf.
    pub(super) fn end_replication(&mut self, slot: Slot) {
        self.remove_replica(slot, self.get_daemon(slot).identity.incarnation);
        self.get_daemon_mut(slot).replica_end_position = Some(self.position);
    }

    /// Follows a suspension for `reason`, which can also change the reason of an earlier one.
    pub(super) fn update_waiting_daemons(&mut self, reason: SuspensionReason, slots: &DaemonSet) {
        for slot in slots.iterate_slots() {
            if reason == SuspensionReason::PayloadUnavailable {
                self.waiting_daemons.insert(slot);
            } else {
                self.waiting_daemons.remove(slot);
            }
        }
    }

    /// Removes those of `slots` that still need a lost payload.
    pub(super) fn remove_waiting_daemons(&mut self, slots: &DaemonSet) {
        let slots = slots.iterate_intersection(&self.waiting_daemons).collect();
        self.change_state(StateChange::Remove(RemovalReason::PayloadLost), &slots);
    }
}
