//! A cluster's identity: the names and addresses in `hosts`.
//!
//! Lists change over time, so equality is too strict. A daemon belongs to a cluster that lists a majority of the
//! daemon's own `hosts`: its list then has no quorum without a host of that cluster.

use serde::{Deserialize, Serialize};

use crate::Host;
use crate::datagram::compute_digest;

/// A longer list is represented by evenly spaced entries, so that a probe fits one datagram.
const MAX_SAMPLE_COUNT: usize = 31;

type ShortDigest = [u8; 4];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct EntryDigest {
    name: ShortDigest,
    address: ShortDigest,
}

/// The entries of a daemon's `hosts` that its probes carry.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct HostSample(Vec<EntryDigest>);

#[derive(Default)]
pub(super) struct Fingerprint {
    /// Every entry of this daemon's `hosts` and `previous_hosts`, sorted.
    entries: Vec<EntryDigest>,
    host_count: usize,
}

fn compute_short_digest(text: &str) -> ShortDigest {
    let digest = compute_digest(text.bytes());
    ((digest ^ (digest >> 32)) as u32).to_le_bytes()
}

fn compute_entry_digest(host: &Host) -> EntryDigest {
    let address = host.address.map(|address| address.to_string()).unwrap_or_default();
    EntryDigest { name: compute_short_digest(&host.name), address: compute_short_digest(&address) }
}

impl HostSample {
    pub fn new(hosts: &[Host]) -> Self {
        let hosts: Vec<_> = hosts.iter().filter(|host| host.address.is_some()).collect();
        let sample_count = hosts.len().min(MAX_SAMPLE_COUNT);
        Self((0..sample_count).map(|index| compute_entry_digest(hosts[index * hosts.len() / sample_count])).collect())
    }
}

impl Fingerprint {
    pub fn new(hosts: &[Host], previous_hosts: &[Host]) -> Self {
        let mut entries: Vec<_> = hosts.iter().chain(previous_hosts).map(compute_entry_digest).collect();
        entries.sort_unstable();
        Self { entries, host_count: hosts.len() }
    }

    /// Whether the daemon that sent `sample` belongs to this daemon's cluster.
    pub fn is_same_cluster(&self, sample: &HostSample) -> bool {
        let common_count = sample.0.iter().filter(|entry| self.entries.binary_search(entry).is_ok()).count();
        // One common entry can be a reused address, unless neither list has another.
        common_count > sample.0.len() / 2 && common_count >= self.host_count.min(2)
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;
    use std::ops::Range;

    use super::*;

    fn build_hosts(indexes: Range<u32>, address_offset: u32) -> Vec<Host> {
        let build_host = |index: u32| Host {
            name: format!("host-{index:04}"),
            address: Some((Ipv4Addr::from_bits(index + address_offset), 4813).into()),
        };
        indexes.map(build_host).collect()
    }

    #[test]
    fn cluster_must_list_a_majority_of_the_applicants_hosts() {
        for (cluster_indexes, applicant_indexes, expected) in [
            (0..1, 0..1, true),
            (0..2, 0..3, true),
            (0..40, 0..3, true),
            (0..400, 150..550, true),
            (0..400, 250..650, false),
            (0..3, 0..40, false),
            (0..3, 2..5, false),
            (0..2, 1..3, false),
            (0..5, 4..5, false),
        ] {
            let fingerprint = Fingerprint::new(&build_hosts(cluster_indexes.clone(), 0), &[]);
            let sample = HostSample::new(&build_hosts(applicant_indexes.clone(), 0));
            assert_eq!(fingerprint.is_same_cluster(&sample), expected, "{cluster_indexes:?} and {applicant_indexes:?}");
        }
    }

    #[test]
    fn equal_names_need_a_majority_of_equal_addresses() {
        let fingerprint = Fingerprint::new(&build_hosts(0..3, 0), &[]);
        for (moved_count, expected) in [(1, true), (2, false)] {
            let hosts = [build_hosts(0..moved_count, 100), build_hosts(moved_count..3, 0)].concat();
            assert_eq!(fingerprint.is_same_cluster(&HostSample::new(&hosts)), expected, "{moved_count} hosts moved");
        }
    }
}
