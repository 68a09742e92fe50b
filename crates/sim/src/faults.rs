//! Faults that a test or the random schedule injects and later heals.

use std::collections::BTreeSet;
use std::time::Duration;

use ordercast_core::Time;

use crate::fault_export::Stall;
use crate::stalls::{StallPattern, StallSchedule};
use crate::trace::trace;
use crate::{Cluster, Filter, HostIndex, HostSet, Impairment, LinkCapacity, LinkRule};

#[derive(Clone, Debug)]
pub enum Fault {
    /// The processes do not run. Their sockets queue datagrams until they are full.
    Pause(Vec<HostIndex>),
    /// The processes end at once. Healing starts new ones.
    Crash(Vec<HostIndex>),
    /// A crash that also drops the hosts' datagrams in flight.
    PowerLoss(Vec<HostIndex>),
    /// The daemons stop gracefully. Healing starts new ones, once those have exited.
    Stop(Vec<HostIndex>),
    /// No datagram passes between these hosts and the others.
    Partition(Vec<HostIndex>),
    /// Each iteration of these daemons' event loops takes this long.
    SlowCpu(Vec<HostIndex>, Duration),
    /// The hosts that the rules name count as faulty. If a rule names none, all do.
    Links(Vec<LinkRule>),
    /// Mild impairments that must cause no disconnect. No host counts as faulty.
    Noise(Vec<LinkRule>),
    /// These hosts transmit with their own rate and queue. That must cause no disconnect, so no host counts as faulty.
    SlowLink(Vec<HostIndex>, LinkCapacity),
    /// These daemons stop running again and again. That must cause no disconnect, so no host counts as faulty.
    Stalls(Vec<HostIndex>, StallPattern),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FaultId(usize);

pub(crate) struct FaultRecord {
    pub fault: Fault,
    pub hosts: Vec<HostIndex>,
    /// Present if the generation may end because of this fault although few hosts have failed.
    pub stall: Option<Stall>,
    /// The number of ring members at the start.
    pub ring_length: usize,
    /// A generation that has lost at least half of its ring members for good with this fault.
    pub lost_generation: Option<u64>,
    /// Whether a crash ends with the restore of a snapshot instead of a new process.
    pub is_restore: bool,
    /// The `hosts` that could hold payloads outside the log at the start, and could not hand them over.
    pub failed_replicas: Vec<HostIndex>,
    /// Whether this record stands for a corrupted sequencer on the first of `hosts`.
    pub is_divergence: bool,
    pub start: Time,
    pub end: Option<Time>,
}

impl Cluster {
    pub fn inject_fault(&mut self, fault: Fault) -> FaultId {
        let (index, ring) = (self.faults.len(), self.list_ring_members());
        let lost_generation = self.find_lost_generation(&fault);
        let hosts = fault.list_faulty_hosts(self.hosts.len());
        let failed_replicas = self.list_failing_replicas(&fault, &hosts);
        trace!(self.parameters.trace_level, Events, self.now, "FAULT {index}: {fault:?}");
        match &fault {
            Fault::Pause(hosts) => hosts.iter().for_each(|&host| self.hosts[host].pause_count += 1),
            Fault::Crash(hosts) | Fault::PowerLoss(hosts) => {
                for &host in hosts {
                    self.hosts[host].outage_count += 1;
                    self.remove_process(host);
                    if matches!(fault, Fault::PowerLoss(_)) {
                        self.transport.discard_datagrams(host);
                        self.hosts[host].config.tuning.inherited_presence = None;
                    }
                }
            }
            Fault::Stop(hosts) => hosts.iter().for_each(|&host| self.begin_stop(host)),
            Fault::Partition(hosts) => {
                for rule in LinkRule::impair_inbound(hosts, Filter::All, Impairment::Loss(1.0)).add_reverse_direction()
                {
                    self.transport.network.add_rule(index, rule);
                }
            }
            Fault::SlowCpu(hosts, time) => hosts.iter().for_each(|&host| self.hosts[host].iteration_time += *time),
            Fault::SlowLink(hosts, capacity) => {
                hosts.iter().for_each(|&host| self.transport.network.set_capacity(index, host, *capacity));
            }
            Fault::Stalls(hosts, pattern) => {
                for &host in hosts {
                    self.hosts[host].stalls.push(StallSchedule::new(index, pattern.clone(), self.now, self.rng.fork()));
                }
            }
            Fault::Links(rules) | Fault::Noise(rules) => {
                rules.iter().for_each(|rule| self.transport.network.add_rule(index, rule.clone()));
            }
        }
        self.faults.push(FaultRecord {
            fault,
            hosts,
            stall: None,
            ring_length: ring.len(),
            lost_generation,
            is_restore: false,
            failed_replicas,
            is_divergence: false,
            start: self.now,
            end: None,
        });
        self.faults[index].stall = self.find_stall(&ring).or_else(|| self.find_stall_of_previous_ring());
        FaultId(index)
    }

    /// Asks the daemon of `host` to stop the cluster. The result is a [`Fault::Stop`] of every host, without its signals.
    pub fn request_cluster_stop(&mut self, host: HostIndex) -> Result<FaultId, ordercast_core::ClusterStopError> {
        self.hosts[host].process.as_mut().expect("the daemon runs").node.request_cluster_stop()?;
        self.schedule_wakeup(host, self.now);
        self.hosts.iter_mut().for_each(|state| state.outage_count += 1);
        let id = self.inject_fault(Fault::Stop(Vec::new()));
        let record = &mut self.faults[id.0];
        record.hosts = (0..self.hosts.len()).collect();
        record.fault = Fault::Stop(record.hosts.clone());
        Ok(id)
    }

    fn begin_stop(&mut self, host: HostIndex) {
        self.hosts[host].outage_count += 1;
        if let Some(process) = self.hosts[host].process.as_mut().filter(|process| !process.is_stopping) {
            process.is_stopping = true;
            process.node.begin_stop();
            self.schedule_wakeup(host, self.now);
        }
    }

    /// Has no effect on a fault that is already healed.
    pub fn heal_fault(&mut self, FaultId(index): FaultId) {
        if self.faults[index].end.is_some() {
            return;
        }
        self.faults[index].end = Some(self.now);
        trace!(self.parameters.trace_level, Events, self.now, "HEAL {index}: {:?}", self.faults[index].fault);
        match self.faults[index].fault.clone() {
            Fault::Pause(hosts) => {
                for host in hosts {
                    self.hosts[host].pause_count -= 1;
                    if let Some(process) = &mut self.hosts[host].process {
                        process.skips_next_read = self.rng.bool();
                    }
                    self.schedule_wakeup(host, self.now);
                }
            }
            Fault::Crash(hosts) | Fault::PowerLoss(hosts) | Fault::Stop(hosts) => {
                for host in hosts {
                    self.hosts[host].outage_count -= 1;
                    if self.hosts[host].outage_count == 0 {
                        self.start_daemon(host);
                    }
                }
            }
            Fault::SlowCpu(hosts, time) => hosts.iter().for_each(|&host| self.hosts[host].iteration_time -= time),
            Fault::Stalls(hosts, _) => {
                hosts.iter().for_each(|&host| self.hosts[host].stalls.retain(|stalls| stalls.fault_index != index));
            }
            Fault::SlowLink(..) => self.transport.network.remove_capacities(index),
            Fault::Partition(_) | Fault::Links(_) | Fault::Noise(_) => self.transport.network.remove_rules(index),
        }
    }

    /// Ends the hosts' processes, and starts new ones at once.
    pub fn restart_daemons(&mut self, hosts: &[HostIndex]) {
        let crash = self.inject_fault(Fault::Crash(hosts.to_vec()));
        self.heal_fault(crash);
    }

    /// Like [`Self::restart_daemons`], but the new processes have no `inherited_presence`.
    pub fn reboot_hosts(&mut self, hosts: &[HostIndex]) {
        let power_loss = self.inject_fault(Fault::PowerLoss(hosts.to_vec()));
        self.heal_fault(power_loss);
    }

    pub fn heal_all_faults(&mut self) {
        (0..self.faults.len()).for_each(|index| self.heal_fault(FaultId(index)));
    }

    /// Delivers again a sample of the datagrams that any process of `hosts` has ever sent or been sent.
    pub fn replay_datagrams(&mut self, hosts: &[HostIndex]) {
        trace!(self.parameters.trace_level, Events, self.now, "REPLAY {hosts:?}");
        self.transport.replay_datagrams(self.now, hosts);
    }
}

impl Fault {
    fn list_faulty_hosts(&self, host_count: usize) -> Vec<HostIndex> {
        let list_impaired_hosts = |rule: &LinkRule| match (&rule.sources, &rule.destinations) {
            (HostSet::Only(sources), HostSet::Only(destinations)) => [sources.clone(), destinations.clone()].concat(),
            (HostSet::Only(hosts), _) | (_, HostSet::Only(hosts)) => hosts.clone(),
            _ => (0..host_count).collect(),
        };
        match self {
            Self::Pause(hosts)
            | Self::Crash(hosts)
            | Self::PowerLoss(hosts)
            | Self::Stop(hosts)
            | Self::Partition(hosts)
            | Self::SlowCpu(hosts, _) => hosts.clone(),
            Self::Links(rules) => Vec::from_iter(BTreeSet::from_iter(rules.iter().flat_map(list_impaired_hosts))),
            Self::Noise(_) | Self::SlowLink(..) | Self::Stalls(..) => Vec::new(),
        }
    }
}
