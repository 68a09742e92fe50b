//! What `ordercast wait` and a reload need to know about the whole cluster, and a leaf cannot derive.

use crate::base::daemon_set::Slot;
use crate::format::item::ClusterItem;
use crate::format::readiness::Readiness;
use crate::sequencer::{Sequencer, SpreadState};

impl Sequencer {
    pub(in crate::sequencer) fn update_readiness(&mut self) {
        let is_ring_uneven = self.update_spread() != SpreadState::Settled;
        let current = self.get_settings();
        let iterate_active = || self.iterate_active_daemons().map(|(_, daemon)| daemon);
        let readiness = Readiness {
            leaf_only_count: iterate_active().filter(|each| each.is_configured && each.identity.is_leaf_only).count(),
            is_ring_uneven,
            has_other_proposal: iterate_active()
                .any(|each| each.identity.proposal.target.get_timeouts() != current.get_timeouts()),
            has_retired_holder: (self.all_daemons.iterate_slots())
                .any(|slot| self.get_handover_progress(slot).is_some() && self.get_daemon(slot).is_retired()),
            has_retired_follower: self
                .replicas
                .followers
                .iterate_slots()
                .any(|slot| self.get_daemon(slot).is_retired()),
            eligible_non_voters: self.count_eligible_non_voters(),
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
}
