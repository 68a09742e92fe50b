//! What `ordercast wait` and a reload need to know about the whole cluster, and a leaf cannot derive.

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};

use super::access_requirement::AccessRequirement;
use crate::base::daemon_set::Slot;
use crate::format::item::ClusterItem;
use crate::sequencer::{Daemon, Sequencer};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Readiness {
    /// The active listed daemons that never become replicas.
    pub leaf_only_count: usize,
    /// Whether one failure domain has half of the ring, and a daemon of another could take one of its places.
    pub is_ring_uneven: bool,
    /// Whether an active daemon proposes other timeouts than the cluster's. Other protocol versions do not count,
    /// because a rollback is a valid state.
    pub has_other_proposal: bool,
    /// Whether a payload may depend on a daemon that the host list lacks, which need not be a replica any longer.
    pub has_retired_holder: bool,
    pub access_requirement: AccessRequirement,
}

impl Sequencer {
    pub(in crate::sequencer) fn update_readiness(&mut self) {
        let current = self.get_settings();
        let iterate_active = || self.iterate_active_daemons().map(|(_, daemon)| daemon);
        let readiness = Readiness {
            leaf_only_count: iterate_active().filter(|each| each.is_configured && each.identity.is_leaf_only).count(),
            is_ring_uneven: self.is_ring_uneven(),
            has_other_proposal: iterate_active()
                .any(|each| each.identity.proposal.target.get_timeouts() != current.get_timeouts()),
            has_retired_holder: (self.all_daemons.iterate_slots())
                .any(|slot| self.get_handover_progress(slot).is_some() && !self.get_daemon(slot).is_configured),
            access_requirement: self.compute_access_requirement(),
        };
        if std::mem::replace(&mut self.readiness, readiness) != readiness {
            self.emit_cluster_item(ClusterItem::Readiness(readiness), None);
        }
    }

    /// A new daemon assumes the default until it gets this item.
    pub(in crate::sequencer) fn send_readiness(&mut self, slot: Slot) {
        self.update_readiness();
        if self.readiness != Readiness::default() {
            self.emit_cluster_item(ClusterItem::Readiness(self.readiness), Some(slot));
        }
    }

    fn is_ring_uneven(&self) -> bool {
        let mut counts = HashMap::<&str, usize>::new();
        for slot in self.ring_members.iter().filter_map(|&incarnation| self.find_slot(incarnation)) {
            *counts.entry(&self.get_daemon(slot).identity.failure_domain).or_default() += 1;
        }
        let max_count = counts.values().copied().max().unwrap_or(0);
        let can_improve = |(slot, Daemon { identity, .. }): (Slot, &Daemon)| {
            counts.get(&*identity.failure_domain).copied().unwrap_or(0) + 1 < max_count
                && self.is_eligible(slot)
                && !self.ring_members.contains(&identity.incarnation)
        };
        2 * max_count >= self.ring_members.len() && self.iterate_active_daemons().any(can_improve)
    }
}
