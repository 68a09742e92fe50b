//! The daemons that count for quorum, in a form that does not depend on their order or addresses.

use serde::{Deserialize, Serialize};

use crate::Host;
use crate::base::daemon_set::Slot;
use crate::format::datagram::{Suffix, compute_digest};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HostList {
    /// Sorted.
    name_digests: Vec<u64>,
    pub digest: u64,
}

impl HostList {
    pub fn new(hosts: &[Host]) -> Self {
        let mut name_digests: Vec<_> = hosts.iter().map(|host| compute_digest(host.name.bytes())).collect();
        name_digests.sort_unstable();
        let digest = compute_digest(name_digests.iter().flat_map(|digest| digest.to_le_bytes()));
        Self { name_digests, digest }
    }

    pub fn len(&self) -> usize {
        self.name_digests.len()
    }

    pub fn contains(&self, name: &str) -> bool {
        self.find_index(name).is_some()
    }

    /// Returns an index that is equal in all lists with this `digest`.
    pub fn find_index(&self, name: &str) -> Option<Slot> {
        self.name_digests.binary_search(&compute_digest(name.bytes())).ok().map(|index| index as Slot)
    }

    pub fn is_majority(&self, host_count: usize) -> bool {
        host_count > self.len() / 2
    }
}

/// The body of a `RecordType::HostList`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct HostListRecord {
    pub hosts: HostList,
    /// Whether the cluster must not adopt the list yet. See `needs_added_hosts`.
    pub is_deferred: Suffix<bool>,
    /// Whether the origin has waited for `MAX_ADOPTION_DELAY`. That overrides the deferrals of later daemons.
    pub is_overdue: Suffix<bool>,
}
