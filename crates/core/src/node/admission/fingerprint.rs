//! A cluster's identity: the names and addresses in `hosts`.
//!
//! Lists change over time, so equality is too strict. A daemon belongs to a cluster that lists a majority of the
//! daemon's own `hosts`: its list then has no quorum without a host of that cluster. An unresolved entry proves nothing, so
//! the result is unknown while it depends on one.

use std::collections::BTreeMap;

use ordercast_wire::limits::MAX_DAEMON_COUNT;

use crate::format::host_list::HostList;
use crate::format::messages::admission::JoinRequest;
use crate::format::messages::host_sample::{
    EntryDigest, HostSample, MAX_SAMPLE_COUNT, compute_entry_digest, compute_short_digest,
};
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;
use crate::{Host, Time};

#[derive(Default)]
pub(super) struct Fingerprint {
    /// Every entry of this daemon's `hosts` and `previous_hosts`, sorted.
    entries: Vec<EntryDigest>,
    host_count: usize,
    hosts_digest: u64,
    /// The results for complete lists, by the joining daemon's `process_id` and `hosts_digest`, each with its expiry.
    results: BTreeMap<(u64, u64), (Membership, Time)>,
}

/// Whether a joining daemon belongs to this daemon's cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Membership {
    SameCluster,
    OtherCluster,
    /// It depends on names that one of the two daemons has not resolved.
    Unknown,
}

impl Fingerprint {
    pub fn new(hosts: &[Host], previous_hosts: &[Host]) -> Self {
        let mut entries: Vec<_> = hosts.iter().chain(previous_hosts).map(compute_entry_digest).collect();
        entries.sort_unstable();
        Self { entries, host_count: hosts.len(), hosts_digest: HostList::new(hosts).digest, results: BTreeMap::new() }
    }

    fn compare_entry(&self, entry: EntryDigest) -> Membership {
        let is_listed = |entry| self.entries.binary_search(&entry).is_ok();
        let no_address = compute_short_digest("");
        if entry.address == no_address {
            let has_name = self.entries.binary_search_by_key(&entry.name, |own_entry| own_entry.name).is_ok();
            if has_name { Membership::Unknown } else { Membership::OtherCluster }
        } else if is_listed(entry) {
            Membership::SameCluster
        } else if is_listed(EntryDigest { address: no_address, ..entry }) {
            Membership::Unknown
        } else {
            Membership::OtherCluster
        }
    }

    fn count_entries(&self, sample: &HostSample, membership: Membership) -> usize {
        sample.0.iter().filter(|&&entry| self.compare_entry(entry) == membership).count()
    }

    pub fn compare_entries(&self, sample: &HostSample) -> Membership {
        // One common entry can be a reused address, unless neither list has another.
        let required_count = (sample.0.len() / 2 + 1).max(self.host_count.min(2));
        let common_count = self.count_entries(sample, Membership::SameCluster);
        if common_count >= required_count {
            Membership::SameCluster
        } else if common_count + self.count_entries(sample, Membership::Unknown) >= required_count {
            Membership::Unknown
        } else {
            Membership::OtherCluster
        }
    }

    /// Returns `None` if the result needs every entry of the joining daemon's list, which `has_all_hosts` states it to have.
    pub fn find_membership(
        &mut self,
        context: &Context,
        join_request: &JoinRequest,
        has_all_hosts: bool,
    ) -> Option<Membership> {
        let (sample, key) = (&join_request.hosts, (join_request.process_id, join_request.hosts_digest));
        let has_same_names = join_request.hosts_digest == self.hosts_digest;
        let membership = self.compare_entries(sample);
        let is_sample_equal = has_same_names
            && membership == Membership::SameCluster
            && self.count_entries(sample, Membership::OtherCluster) == 0;
        if has_all_hosts {
            if self.results.len() >= MAX_DAEMON_COUNT {
                self.results.clear();
            }
            self.results.insert(key, (membership, context.now + context.get_duration(Timeouts::FIRST_QUORUM_WAIT)));
        }
        let is_decisive = has_all_hosts
            || sample.0.len() < MAX_SAMPLE_COUNT
            || is_sample_equal
            // Such a build is refused in any case, and may not know the request.
            || !join_request.proposal.supported_versions.contains(context.config.settings.protocol_version);
        let stored_result = self.results.get(&key).filter(|&&(_, expires_at)| expires_at > context.now);
        is_decisive.then_some(membership).or(stored_result.map(|&(membership, _)| membership))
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
    fn cluster_must_list_a_majority_of_the_joining_daemons_hosts() {
        for (cluster_indexes, requester_indexes, expected) in [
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
            let sample = HostSample::new(&build_hosts(requester_indexes.clone(), 0));
            let is_same_cluster = fingerprint.compare_entries(&sample) == Membership::SameCluster;
            assert_eq!(is_same_cluster, expected, "{cluster_indexes:?} and {requester_indexes:?}");
        }
    }

    #[test]
    fn unresolved_names_that_the_cluster_lacks_count_against_the_joining_daemon() {
        let fingerprint = Fingerprint::new(&build_hosts(0..5, 0), &[]);
        for (indexes, expected) in [(2..7, Membership::Unknown), (3..8, Membership::OtherCluster)] {
            let mut hosts = build_hosts(indexes, 0);
            hosts[2..].iter_mut().for_each(|host| host.address = None);
            assert_eq!(fingerprint.compare_entries(&HostSample::new(&hosts)), expected);
        }
    }

    #[test]
    fn majority_of_all_entries_must_be_resolved() {
        for (host_count, resolved_count, expected) in [
            (5, 2, Membership::Unknown),
            (5, 3, Membership::SameCluster),
            (400, 200, Membership::Unknown),
            (400, 210, Membership::SameCluster),
        ] {
            let mut hosts = build_hosts(0..host_count, 0);
            let fingerprint = Fingerprint::new(&hosts, &[]);
            hosts[resolved_count..].iter_mut().for_each(|host| host.address = None);
            let membership = fingerprint.compare_entries(&HostSample::new(&hosts));
            assert_eq!(membership, expected, "{resolved_count} of {host_count} hosts are resolved");
        }
    }

    #[test]
    fn equal_names_need_a_majority_of_equal_addresses() {
        let fingerprint = Fingerprint::new(&build_hosts(0..3, 0), &[]);
        for (moved_count, expected) in [(1, Membership::SameCluster), (2, Membership::OtherCluster)] {
            let hosts = [build_hosts(0..moved_count, 100), build_hosts(moved_count..3, 0)].concat();
            assert_eq!(fingerprint.compare_entries(&HostSample::new(&hosts)), expected, "{moved_count} hosts moved");
        }
    }
}
