//! Tells every daemon which origins have reported that their sends are delayed.

use super::Sequencer;
use crate::base::daemon_set::Slot;
use crate::format::item::ClusterItem;

impl Sequencer {
    pub(super) fn set_send_delay(&mut self, origin: Slot, is_delayed: bool) {
        self.get_daemon_mut(origin).has_send_delay = is_delayed;
        let daemon = self.get_daemon(origin).identity.name.clone();
        self.emit_cluster_item(ClusterItem::SendDelay { daemon, is_delayed }, None);
    }

    /// Repeats the present delays for the newly admitted daemon in `slot`.
    pub(super) fn repeat_send_delays(&mut self, slot: Slot) {
        let origins = self.iterate_daemons().filter(|(_, origin)| origin.has_send_delay);
        for daemon in Vec::from_iter(origins.map(|(_, origin)| origin.identity.name.clone())) {
            self.emit_cluster_item(ClusterItem::SendDelay { daemon, is_delayed: true }, Some(slot));
        }
    }
}
