//! Lets a daemon verify that its previous upstreams have omitted or changed no item. See `journal/bug-116-diverged-replica.md`.
//!
//! The digests do not cover a replica that diverges and fails before its next report.

use crate::base::daemon_set::Slot;
use crate::format::item::ClusterItem;
use crate::sequencer::Sequencer;

impl Sequencer {
    /// Adds the new items to the digest and to the sums of their destinations. It follows each record.
    pub(in crate::sequencer) fn record_new_items(&mut self) {
        let (mut digest, sums) = (self.digest, &mut self.position_sums[..]);
        for item in self.effects.items.iterate_new_items() {
            // Each item has a hash of its own, so that only one multiplication depends on the previous item.
            digest.add_word(item.compute_hash());
            item.destinations.add_to_sums(sums, item.get_sum_term());
        }
        self.digest = digest;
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
        self.record_new_items();
        // A stream starts with `ClusterItem::Admission`.
        if self.get_daemon(slot).admitted_position <= self.position {
            let sum = self.position_sums[usize::from(slot)];
            self.emit_cluster_item(ClusterItem::PositionSum(sum), Some(slot));
        }
    }
}
