//! Checks each request to remove a daemon for a lost payload against the memory of every process.

use std::collections::BTreeSet;

use ordercast_core::{PayloadId, Time};

use crate::{Cluster, HostIndex, get_host_name, parse_host_name};

#[derive(Default)]
pub(crate) struct PayloadLosses {
    /// An upstream repeats its request, and only the first is checked.
    checked: BTreeSet<(HostIndex, PayloadId)>,
    /// The daemons that needed a payload whose origin and copies were lost, each with the time of that request.
    pub removals: Vec<(HostIndex, Time)>,
    /// Like `removals`, for a wait that timed out while every daemon with a copy had a fault.
    pub timeouts: Vec<(HostIndex, Time)>,
}

impl Cluster {
    /// Follows an iteration of `upstream`.
    pub(crate) fn check_payload_losses(&mut self, upstream: HostIndex) {
        let Some(process) = &self.hosts[upstream].process else { return };
        for (name, payload) in process.node.iterate_abandoned_payloads() {
            if !self.payload_losses.checked.insert((parse_host_name(name), payload.id)) {
                continue;
            }
            // A daemon that the generation has removed discards its copy when it learns that.
            let has_copy = |&host: &HostIndex| {
                self.get_node(host).is_some_and(|node| node.has_payload(payload.id))
                    && process.node.has_admitted(&get_host_name(host))
            };
            match (0..self.hosts.len()).find(has_copy) {
                None => {
                    let origin = (0..self.hosts.len()).find(|&host| {
                        self.get_node(host).is_some_and(|node| node.is_origin(payload.id))
                            && process.node.has_admitted(&get_host_name(host))
                            && !self.faults.iter().any(|record| record.is_restore && record.hosts.contains(&host))
                    });
                    let recipient = parse_host_name(name);
                    let is_corrupt =
                        self.faults.iter().any(|record| record.is_divergence && record.hosts.contains(&recipient));
                    assert!(origin.is_none() || is_corrupt, "the running origin {origin:?} has no copy of {payload:?}");
                    self.payload_losses.removals.push((recipient, self.now));
                }
                Some(holder) => {
                    assert!(!payload.is_lost, "d{upstream} has declared {payload:?} lost, but d{holder} has it");
                    let has_fault =
                        |host| self.faults.iter().any(|record| record.end.is_none() && record.hosts.contains(&host));
                    // After any other timeout, the history check requires a fault that explains the removal.
                    if (0..self.hosts.len()).filter(has_copy).all(has_fault) {
                        self.payload_losses.timeouts.push((parse_host_name(name), self.now));
                    }
                }
            }
        }
    }
}
