//! The groups with many members on one daemon. See `journal/large-fan-out.md`.

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};

use super::Sequencer;
use crate::daemon_set::Slot;
use crate::item::ClusterItem;
use crate::routing::GroupName;

/// From this many members on one daemon, a group's events take longer to deliver than to order.
const DENSE_MEMBER_COUNT: usize = 32;

/// For each dense group, an upper bound of its members on one daemon. Usually empty, so a message needs no lookup.
/// Every daemon has a copy, whose values are within a factor of 2 of the sequencer's.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct DenseGroups(HashMap<GroupName, usize>);

impl DenseGroups {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns 0 unless the group is dense.
    pub fn get_local_count(&self, name: &[u8]) -> usize {
        self.0.get(name).copied().unwrap_or(0)
    }

    /// Returns the previous result of [`DenseGroups::get_local_count`].
    pub fn set_local_count(&mut self, name: &[u8], local_count: usize) -> usize {
        if local_count == 0 { self.0.remove(name) } else { self.0.insert(name.into(), local_count) }.unwrap_or(0)
    }
}

impl Sequencer {
    /// `local_count` is the group's number of members on the daemon of a join.
    pub(super) fn raise_density(&mut self, name: &str, local_count: usize) {
        self.set_density(name, local_count.max(self.dense_groups.get_local_count(name.as_bytes())));
    }

    /// `member_count` is the group's number of members on all daemons, after a removal.
    pub(super) fn lower_density(&mut self, name: &str, member_count: usize) {
        self.set_density(name, member_count.min(self.dense_groups.get_local_count(name.as_bytes())));
    }

    fn set_density(&mut self, name: &str, local_count: usize) {
        let local_count = if local_count < DENSE_MEMBER_COUNT { 0 } else { local_count };
        let previous_count = self.dense_groups.set_local_count(name.as_bytes(), local_count);
        if previous_count.checked_ilog2() != local_count.checked_ilog2() {
            self.emit_cluster_item(ClusterItem::DenseGroup { name: name.as_bytes().into(), local_count }, None);
        }
    }

    /// Gives a daemon that has just been admitted its copy.
    pub(super) fn send_dense_groups(&mut self, slot: Slot) {
        let mut groups = Vec::from_iter(self.dense_groups.0.clone());
        groups.sort_unstable();
        for (name, local_count) in groups {
            self.emit_cluster_item(ClusterItem::DenseGroup { name, local_count }, Some(slot));
        }
    }
}
