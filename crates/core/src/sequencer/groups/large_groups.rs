//! The groups with many members. Every daemon knows their sizes, so that it can slow their senders.
//! See `journal/large-fan-out.md` and `journal/floods.md`.

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};

use crate::base::daemon_set::Slot;
use crate::format::item::{ClusterItem, GroupSize};
use crate::format::routing::GroupName;
use crate::sequencer::Sequencer;

/// From this many members on one daemon, a group's events take longer to deliver than to order.
pub(crate) const DENSE_MEMBER_COUNT: usize = 32;
/// From this many members on all daemons, a group is large even if it is not dense.
pub(crate) const WIDE_MEMBER_COUNT: usize = 64;

/// The sizes of the dense and the wide groups. A daemon's values are within a factor of 2 of the sequencer's.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LargeGroups {
    sizes: HashMap<GroupName, GroupSize>,
    dense_group_count: usize,
}

impl LargeGroups {
    /// Usually false, so that the sequencer needs no lookup for a message.
    #[inline]
    pub fn has_dense_groups(&self) -> bool {
        self.dense_group_count > 0
    }

    /// Returns zeros unless the group is large.
    #[inline]
    pub fn get_size(&self, name: &[u8]) -> GroupSize {
        self.sizes.get(name).copied().unwrap_or_default()
    }

    /// Returns the previous result of [`Self::get_size`].
    pub fn set_size(&mut self, name: &[u8], size: GroupSize) -> GroupSize {
        let previous =
            if size.member_count == 0 { self.sizes.remove(name) } else { self.sizes.insert(name.into(), size) };
        let previous = previous.unwrap_or_default();
        self.dense_group_count += usize::from(size.local_count > 0);
        self.dense_group_count -= usize::from(previous.local_count > 0);
        previous
    }
}

impl Sequencer {
    /// `local_count` is the group's number of members on the daemon of a join, or 0 after a removal.
    pub(in crate::sequencer) fn update_group_size(&mut self, name: &str, member_count: usize, local_count: usize) {
        let local_count = local_count.max(self.large_groups.get_size(name.as_bytes()).local_count).min(member_count);
        let size = match () {
            _ if local_count >= DENSE_MEMBER_COUNT => GroupSize { member_count, local_count },
            _ if member_count >= WIDE_MEMBER_COUNT => GroupSize { member_count, local_count: 0 },
            _ => GroupSize::default(),
        };
        let previous_size = self.large_groups.set_size(name.as_bytes(), size);
        let get_magnitudes = |size: GroupSize| [size.member_count, size.local_count].map(usize::checked_ilog2);
        if get_magnitudes(previous_size) != get_magnitudes(size) {
            self.emit_cluster_item(ClusterItem::LargeGroup { name: name.as_bytes().into(), size }, None);
        }
    }

    /// Gives a daemon that has just been admitted its copy.
    pub(in crate::sequencer) fn send_large_groups(&mut self, slot: Slot) {
        let mut groups = Vec::from_iter(self.large_groups.sizes.clone());
        groups.sort_unstable_by(|(first, _), (second, _)| first.cmp(second));
        for (name, size) in groups {
            self.emit_cluster_item(ClusterItem::LargeGroup { name, size }, Some(slot));
        }
    }
}
