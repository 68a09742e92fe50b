//! The hosts that have been in a generation together with one incarnation. See `journal/bug-1211-replaced-daemon-misses-quorum.md`.

use serde::{Deserialize, Serialize};

use crate::base::daemon_set::DaemonSet;
use crate::format::host_list::HostList;

/// The union of the [`ClusterItem::WitnessedHosts`](crate::format::item::ClusterItem::WitnessedHosts) that include the incarnation,
/// under one host list.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WitnessedHosts {
    hosts_digest: u64,
    /// See [`HostList::find_index`].
    indexes: DaemonSet,
}

impl WitnessedHosts {
    pub fn add_hosts(&mut self, hosts: &HostList, own_name: &str, indexes: &DaemonSet) {
        if self.hosts_digest != hosts.digest {
            *self = Self { hosts_digest: hosts.digest, ..Self::default() };
        }
        if hosts.find_index(own_name).is_some_and(|index| indexes.contains(index)) {
            indexes.iterate_slots().for_each(|index| self.indexes.insert(index));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.indexes.is_empty()
    }

    /// Returns false if the set refers to another list than `hosts`.
    pub fn contains_host(&self, hosts: &HostList, name: &str) -> bool {
        self.hosts_digest == hosts.digest && hosts.find_index(name).is_some_and(|index| self.indexes.contains(index))
    }
}
