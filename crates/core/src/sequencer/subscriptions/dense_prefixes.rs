//! The prefixes with many subscribers on one daemon. Every daemon knows them, so that it can pace their senders.
//! See `journal/bug-3006-flood-to-prefix-subscribers.md`.

use std::collections::{BTreeMap, BTreeSet};

use crate::base::daemon_set::Slot;
use crate::format::item::ClusterItem;
use crate::format::prefix_table::OwnedPrefix;
use crate::sequencer::{DENSE_MEMBER_COUNT, Sequencer};

/// From this protocol version on, the sequencer emits [`ClusterItem::DensePrefix`].
const DENSE_PREFIX_VERSION: u8 = 9;
/// A count keeps this many of its leading bits, so that few subscriptions cause an item.
const SIGNIFICANT_BIT_COUNT: u32 = 3;

/// Returns 0 unless `count` subscribers on one daemon are dense.
fn round_count(count: u32) -> u32 {
    if (count as usize) < DENSE_MEMBER_COUNT {
        return 0;
    }
    let shift = count.ilog2() + 1 - SIGNIFICANT_BIT_COUNT;
    count >> shift << shift
}

#[derive(Default)]
pub(super) struct DensePrefixes {
    /// For each dense prefix, [`round_count`] of its most subscribers on one daemon.
    local_counts: BTreeMap<OwnedPrefix, u32>,
    /// The prefixes whose count has changed within the present record.
    pub changed_prefixes: BTreeSet<OwnedPrefix>,
}

impl DensePrefixes {
    /// One of `connection_counts` has changed between `higher_count` and the number below it.
    pub fn update_count(&mut self, prefix: &OwnedPrefix, connection_counts: &BTreeMap<Slot, u32>, higher_count: u32) {
        if round_count(higher_count) == round_count(higher_count - 1) {
            return;
        }
        let local_count = round_count(connection_counts.values().copied().max().unwrap_or(0));
        let previous_count = match local_count {
            0 => self.local_counts.remove(prefix),
            _ => self.local_counts.insert(prefix.clone(), local_count),
        };
        if previous_count.unwrap_or(0) != local_count {
            self.changed_prefixes.insert(prefix.clone());
        }
    }
}

impl Sequencer {
    /// Follows each change of the subscriptions.
    pub(super) fn announce_changed_prefixes(&mut self) {
        let prefixes = std::mem::take(&mut self.subscriptions.index.dense_prefixes.changed_prefixes);
        self.emit_dense_prefixes(prefixes, None);
    }

    /// Gives a daemon that has just been admitted its copy, or every daemon after a raise of the version.
    pub(in crate::sequencer) fn send_dense_prefixes(&mut self, slot: Option<Slot>) {
        let prefixes = self.subscriptions.index.dense_prefixes.local_counts.keys().cloned().collect();
        self.emit_dense_prefixes(prefixes, slot);
    }

    fn emit_dense_prefixes(&mut self, prefixes: BTreeSet<OwnedPrefix>, slot: Option<Slot>) {
        if self.get_settings().protocol_version < DENSE_PREFIX_VERSION {
            return;
        }
        for prefix in prefixes {
            let local_count = self.subscriptions.index.dense_prefixes.local_counts.get(&prefix).copied().unwrap_or(0);
            self.emit_cluster_item(ClusterItem::DensePrefix { prefix, local_count }, slot);
        }
    }
}
