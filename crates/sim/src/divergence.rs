//! Makes one replica's sequencer differ from the others, and checks that no other ever does.

use ordercast_core::status::{Event, RemovalReason};
use ordercast_core::{Corruption, Node};

use crate::{Cluster, DatagramCorruption, Fault, HostIndex, parse_host_name};

impl Cluster {
    /// Corrupts the replica on `host`. The clients of `host` and of `leaves` may get notices from now on.
    pub fn corrupt_sequencer(&mut self, host: HostIndex, leaves: &[HostIndex], corruption: &Corruption) {
        self.corrupt_node(host, leaves, |node| node.corrupt_sequencer(corruption));
    }

    /// Like [`Self::corrupt_sequencer`], for any state that `corrupt_state` changes.
    pub fn corrupt_node(&mut self, host: HostIndex, leaves: &[HostIndex], corrupt_state: impl FnOnce(&mut Node)) {
        corrupt_state(&mut self.hosts[host].process.as_mut().expect("the host has a process").node);
        self.record_divergence([&[host], leaves].concat());
    }

    /// Changes the payloads that `hosts` retain. Only the clients of `recipient` may get notices from now on.
    pub fn corrupt_payloads(&mut self, hosts: &[HostIndex], recipient: Option<HostIndex>) {
        for &host in hosts {
            self.hosts[host].process.as_mut().expect("the host has a process").node.corrupt_payloads();
        }
        recipient.into_iter().for_each(|host| self.record_divergence(vec![host]));
    }

    /// Only the clients of the `destination` may get notices from now on.
    pub fn corrupt_datagram(&mut self, corruption: DatagramCorruption) {
        self.record_divergence(vec![corruption.destination]);
        self.transport.corruption = Some(corruption);
    }

    fn record_divergence(&mut self, hosts: Vec<HostIndex>) {
        self.inject_fault(Fault::Noise(Vec::new()));
        let record = self.faults.last_mut().expect("inject_fault has added a record");
        (record.hosts, record.is_divergence) = (hosts, true);
    }

    /// Panics if a replica was found to differ although it was not corrupted.
    pub(crate) fn check_divergences(&self) {
        for reported in &self.events {
            let host = match &reported.event {
                Event::UpstreamDivergence => {
                    let is_misled =
                        self.faults.iter().any(|each| each.is_divergence && each.hosts.contains(&reported.host));
                    assert!(is_misled, "no corrupted replica has served this daemon: {reported:?}");
                    continue;
                }
                Event::StateDivergence | Event::ChecksumMismatch => reported.host,
                Event::Removal { daemon, reason: RemovalReason::Diverged } => parse_host_name(daemon),
                _ => continue,
            };
            let is_corrupted = self.faults.iter().any(|record| record.is_divergence && record.hosts[0] == host);
            assert!(is_corrupted, "the sequencer of d{host} has diverged: {reported:?}");
        }
    }
}
