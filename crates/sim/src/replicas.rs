//! Queries about the replicas outside the ring, and about the payloads that replicas store.

use std::collections::BTreeMap;
use std::collections::BTreeSet;

use ordercast_core::Time;
use ordercast_core::status::Role;

use crate::faults::FaultRecord;
use crate::{Cluster, Fault, HostIndex, Simulation};

/// In suspicion timeouts: how long after the end of its fault a replica's payloads may still lack a new holder.
const REPLACEMENT_TIMEOUT_COUNT: u32 = 5;
/// In removal timeouts: how long after that a recipient can be away, and then wait for the payload.
const REMOVAL_TIMEOUT_COUNT: u32 = 3;

impl Cluster {
    /// Returns the running daemons that have `role` in their own view.
    pub fn list_hosts_with_role(&self, role: Role) -> Vec<HostIndex> {
        (0..self.hosts.len()).filter(|&host| self.get_node(host).is_some_and(|node| node.get_role() == role)).collect()
    }

    /// Returns the host that has last sent each follower its feed.
    pub fn list_feeders(&self) -> BTreeMap<HostIndex, HostIndex> {
        let followers = self.list_hosts_with_role(Role::Replica).into_iter();
        followers.filter_map(|follower| Some((follower, *self.transport.feeders.get(&follower)?))).collect()
    }

    /// Returns the replicas that store at least one payload outside the log.
    pub fn list_payload_hosts(&self) -> Vec<HostIndex> {
        let has_payload = |host| self.get_node(host).is_some_and(|node| node.get_counters().stored_payload_count > 0);
        (0..self.hosts.len()).filter(|&host| has_payload(host)).collect()
    }

    pub(crate) fn list_failing_replicas(&self, fault: &Fault, hosts: &[HostIndex]) -> Vec<HostIndex> {
        let is_replica = |&host: &HostIndex| self.get_node(host).is_some_and(|node| node.get_role() != Role::Leaf);
        if matches!(fault, Fault::Stop(_)) || self.list_hosts_with_role(Role::Replica).is_empty() {
            return Vec::new();
        }
        hosts.iter().copied().filter(is_replica).collect()
    }

    /// Whether `commit_copies` replicas have failed at once when `record` starts, so that a payload can be lost.
    fn can_lose_payloads(&self, record: &FaultRecord) -> bool {
        let settings = &self.parameters.settings;
        let is_concurrent = |other: &&FaultRecord| {
            other.start <= record.start
                && other
                    .end
                    .is_none_or(|end| record.start < end + REPLACEMENT_TIMEOUT_COUNT * settings.suspicion_timeout)
        };
        let replicas = self.faults.iter().filter(is_concurrent).flat_map(|other| &other.failed_replicas);
        !record.failed_replicas.is_empty() && BTreeSet::from_iter(replicas).len() >= settings.commit_copies
    }

    /// Returns the daemons that were removed for a payload that enough concurrent faults have destroyed, each with its time.
    pub(crate) fn list_payload_removals(&self) -> Vec<(HostIndex, Time)> {
        let max_delay = REMOVAL_TIMEOUT_COUNT * self.parameters.settings.removal_timeout;
        let losses = Vec::from_iter(self.faults.iter().filter(|record| self.can_lose_payloads(record)));
        let is_explained = |&(_, removed_at): &(HostIndex, Time)| {
            losses
                .iter()
                .any(|record| record.start <= removed_at && record.end.is_none_or(|end| removed_at < end + max_delay))
        };
        self.payload_losses.removals.iter().copied().filter(is_explained).collect()
    }
}

impl Simulation {
    /// Runs until the cluster has formed, and every daemon knows of `replica_count` replicas.
    pub fn wait_until_replicated(&mut self, replica_count: usize) {
        self.wait_until("the cluster has replica_count replicas", self.get_recovery_timeout(), |cluster| {
            let leaf_count = cluster.list_hosts_with_role(Role::Leaf).len();
            cluster.list_running_hosts().len() == leaf_count + replica_count
                && cluster.iterate_nodes().all(|node| node.get_status().replica_count == replica_count)
                && cluster.is_formed()
        });
    }
}
