//! Tells every daemon which origins have reported that their sends are delayed.

use super::Sequencer;
use crate::base::daemon_set::Slot;
use crate::format::item::ClusterItem;

impl Sequencer {
    pub(super) fn set_send_delay(&mut self, origin: Slot, delay_ms: u32) {
        self.get_daemon_mut(origin).send_delay_ms = delay_ms;
        let daemon = self.get_daemon(origin).identity.name.clone();
        self.emit_cluster_item(ClusterItem::SendDelay { daemon, delay_ms }, None);
    }

    /// Repeats the present delays for the newly admitted daemon in `slot`.
    pub(super) fn repeat_send_delays(&mut self, slot: Slot) {
        let origins = self.iterate_daemons().filter(|(_, origin)| origin.send_delay_ms > 0);
        for (daemon, delay_ms) in
            Vec::from_iter(origins.map(|(_, origin)| (origin.identity.name.clone(), origin.send_delay_ms)))
        {
            self.emit_cluster_item(ClusterItem::SendDelay { daemon, delay_ms }, Some(slot));
        }
    }
}
