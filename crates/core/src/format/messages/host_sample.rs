//! The digests of a daemon's `hosts` that a probe carries.

use serde::{Deserialize, Serialize};

use crate::Host;
use crate::format::datagram::compute_digest;

/// A longer list is represented by evenly spaced entries, so that a probe fits one datagram. The receiver asks for
/// all entries unless it has the same names, a majority of the sample matches, and no entry of it differs.
pub(crate) const MAX_SAMPLE_COUNT: usize = 31;

type ShortDigest = [u8; 4];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct EntryDigest {
    pub name: ShortDigest,
    pub address: ShortDigest,
}

/// The entries of a daemon's `hosts` that its probes carry.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HostSample(pub Vec<EntryDigest>);

impl HostSample {
    pub fn new(hosts: &[Host]) -> Self {
        Self::select_entries(hosts, MAX_SAMPLE_COUNT)
    }

    /// The share of the resolved hosts is at most that in `hosts`.
    pub fn select_entries(hosts: &[Host], max_count: usize) -> Self {
        let (resolved_hosts, unresolved_hosts): (Vec<_>, Vec<_>) =
            hosts.iter().partition(|host| host.address.is_some());
        let sample_count = hosts.len().min(max_count);
        let resolved_count = resolved_hosts.len() * sample_count / hosts.len().max(1);
        let selected_hosts =
            (0..resolved_count).map(|index| resolved_hosts[index * resolved_hosts.len() / resolved_count]);
        Self(selected_hosts.chain(unresolved_hosts).take(sample_count).map(compute_entry_digest).collect())
    }
}

pub(crate) fn compute_short_digest(text: &str) -> ShortDigest {
    let digest = compute_digest(text.bytes());
    ((digest ^ (digest >> 32)) as u32).to_le_bytes()
}

pub(crate) fn compute_entry_digest(host: &Host) -> EntryDigest {
    let address = host.address.map(|address| address.to_string()).unwrap_or_default();
    EntryDigest { name: compute_short_digest(&host.name), address: compute_short_digest(&address) }
}
