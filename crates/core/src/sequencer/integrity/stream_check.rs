//! Lets a daemon verify that its previous upstreams have omitted or changed no item. See `journal/bug-116-diverged-replica.md`.
//!
//! The digests do not cover a replica that diverges and fails before its next report.

use crate::base::daemon_set::Slot;
use crate::format::item::ClusterItem;
use crate::sequencer::Sequencer;

impl Sequencer {
    /// Adds the last item, which has `checksum`, to the digest and to the sums of its destinations.
    #[inline]
    pub(in crate::sequencer) fn record_last_item(&mut self, checksum: u64) {
        let items = &self.effects.items;
        for item in items.iterate_items(items.count_items() - 1) {
            self.digest.add_item(item);
            item.destinations.visit_slots(|slot| {
                let sum = &mut self.position_sums[usize::from(slot)];
                *sum = sum.wrapping_add(checksum);
            });
        }
    }

    /// Takes `slot` out of the replicas, so that no further digest report is expected of it. The daemons that it still
    /// serves get their sums when they move.
    pub(in crate::sequencer) fn remove_replica(&mut self, slot: Slot, incarnation: u64) {
        if !self.replicas.all.contains(slot) {
            return;
        }
        self.replicas.all.remove(slot);
        self.checkpoints.remove_replica(incarnation);
        let moved = self.iterate_daemons().filter(|(_, daemon)| {
            daemon.upstream != incarnation
                && self.checkpoints.has_unverified_stream(incarnation, daemon.identity.incarnation)
        });
        Vec::from_iter(moved.map(|(slot, _)| slot)).into_iter().for_each(|slot| self.emit_position_sum(slot));
    }

    pub(in crate::sequencer) fn emit_position_sum(&mut self, slot: Slot) {
        // A stream starts with `ClusterItem::Admission`.
        if self.get_daemon(slot).admitted_position <= self.position {
            let sum = self.position_sums[usize::from(slot)];
            self.emit_cluster_item(ClusterItem::PositionSum(sum), Some(slot));
        }
    }
}
