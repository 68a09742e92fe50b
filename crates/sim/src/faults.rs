//! Faults that a test or the random schedule injects and later heals.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use ordercast_checker::FaultKind;
use ordercast_core::Time;
use ordercast_core::status::{Event, Role, State};

use crate::trace::trace;
use crate::{Cluster, Filter, HostIndex, HostSet, Impairment, LinkRule, get_host_name};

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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FaultId(usize);

pub(crate) struct FaultRecord {
    fault: Fault,
    hosts: Vec<HostIndex>,
    /// Present if the generation may end because of this fault although few hosts have failed.
    stall: Option<Stall>,
    start: Time,
    end: Option<Time>,
}

/// More failures at one time than the ring of that time tolerates, which is less while it is incomplete.
struct Stall {
    /// Each failed member whose process still exists, and the indexes of its faults. A restarted daemon is no voter.
    returning_members: Vec<(Option<HostIndex>, Vec<usize>)>,
    /// How many must return until the ring tolerates the remaining failures.
    required_count: usize,
}

impl Cluster {
    pub fn inject_fault(&mut self, fault: Fault) -> FaultId {
        let (index, ring) = (self.faults.len(), self.list_ring_members());
        trace!(self.parameters.trace_level, Events, self.now, "FAULT {index}: {fault:?}");
        match &fault {
            Fault::Pause(hosts) => hosts.iter().for_each(|&host| self.hosts[host].pause_count += 1),
            Fault::Crash(hosts) | Fault::PowerLoss(hosts) => {
                for &host in hosts {
                    self.hosts[host].outage_count += 1;
                    self.remove_process(host);
                    if matches!(fault, Fault::PowerLoss(_)) {
                        self.transport.discard_datagrams(host);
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
            Fault::Links(rules) | Fault::Noise(rules) => {
                rules.iter().for_each(|rule| self.transport.network.add_rule(index, rule.clone()));
            }
        }
        // A promotion that no learner has heard of is lost with the power of a ring's only member.
        let is_ring_lost =
            matches!(fault, Fault::PowerLoss(_)) && self.iterate_nodes().all(|node| node.get_role() == Role::Leaf);
        let hosts = fault.list_faulty_hosts(self.hosts.len());
        self.faults.push(FaultRecord { fault, hosts, stall: None, start: self.now, end: None });
        self.faults[index].stall = if is_ring_lost && !ring.is_empty() {
            Some(Stall { returning_members: Vec::new(), required_count: 1 })
        } else {
            self.find_stall(&ring)
        };
        FaultId(index)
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
            Fault::Partition(_) | Fault::Links(_) | Fault::Noise(_) => self.transport.network.remove_rules(index),
        }
    }

    pub fn heal_all_faults(&mut self) {
        (0..self.faults.len()).for_each(|index| self.heal_fault(FaultId(index)));
    }

    /// Delivers again a sample of the datagrams that any process of `hosts` has ever sent or been sent.
    pub fn replay_datagrams(&mut self, hosts: &[HostIndex]) {
        trace!(self.parameters.trace_level, Events, self.now, "REPLAY {hosts:?}");
        self.transport.replay_datagrams(self.now, hosts);
    }

    /// Evaluates the latest fault against `ring`, which is empty if no daemon was active.
    fn find_stall(&self, ring: &[HostIndex]) -> Option<Stall> {
        if ring.is_empty() {
            return Some(Stall { returning_members: vec![(None, vec![self.faults.len() - 1])], required_count: 1 });
        }
        let (mut returning_members, mut lost_count) = (Vec::new(), 0);
        for &host in ring {
            let records = self.faults.iter().enumerate().filter(|(_, record)| record.hosts.contains(&host));
            // The ring still lists the previous incarnation of a daemon that has restarted.
            let state = self.get_node(host).map(|node| node.get_state());
            let is_ending = records.clone().any(|(_, record)| {
                record.fault.ends_process() && (record.end.is_none() || state == Some(State::Searching))
            });
            let other_faults = records.filter(|(_, record)| record.end.is_none() && !record.fault.ends_process());
            let indexes = Vec::from_iter(other_faults.map(|(index, _)| index));
            // A daemon that is paused or cut off during its graceful stop still votes when it returns.
            if is_ending && (indexes.is_empty() || state != Some(State::Stopping)) {
                lost_count += 1;
            } else if !indexes.is_empty() {
                returning_members.push((Some(host), indexes));
            }
        }
        let tolerated_count = ((ring.len() - 1) / 2).min(self.parameters.settings.commit_copies - 1);
        let excess_count = (lost_count + returning_members.len()).saturating_sub(tolerated_count);
        (excess_count > 0).then_some(Stall { returning_members, required_count: excess_count })
    }

    /// Returns when enough voters had returned, or all that could. `index` is the fault that began the stall.
    fn compute_stall_end(&self, index: usize, stall: &Stall) -> Option<Time> {
        let start = self.faults[index].start;
        let get_fault_end = |&other_index: &usize| match self.faults[other_index] {
            // A member that was slow before has not stopped voting.
            FaultRecord { fault: Fault::SlowCpu(..), .. } if other_index != index => start,
            FaultRecord { end, .. } => end.unwrap_or(Time::NEVER),
        };
        let get_return_time = |indexes: &[usize]| indexes.iter().map(get_fault_end).fold(start, Time::max);
        let return_times = stall.returning_members.iter().map(|(host, indexes)| (*host, get_return_time(indexes)));
        let period = start..=return_times.clone().map(|(_, time)| time).max().unwrap_or(start);
        // A member that the ring has excluded meanwhile returns as a leaf.
        let voters = return_times.filter(|(host, _)| host.is_none_or(|host| !self.was_excluded(host, &period)));
        let mut return_times = Vec::from_iter(voters.map(|(_, time)| time));
        return_times.sort_unstable();
        let end = return_times.into_iter().take(stall.required_count).next_back().unwrap_or(start);
        (end != Time::NEVER).then_some(end)
    }

    fn was_excluded(&self, host: HostIndex, period: &RangeInclusive<Time>) -> bool {
        let name = get_host_name(host);
        let mut events = self.events.iter().filter(|reported| period.contains(&reported.time));
        events.any(|reported| matches!(&reported.event, Event::Reformation { removed, .. } if removed.contains(&name)))
    }

    /// Returns the faults in the checker's terms.
    pub(crate) fn export_faults(&self) -> Vec<ordercast_checker::Fault> {
        let mut faults = Vec::new();
        let mut add_fault = |kind, hosts: &[HostIndex], start: Time, end: Option<Time>| {
            let daemon_names = hosts.iter().copied().map(get_host_name).collect();
            faults.push(ordercast_checker::Fault {
                kind,
                daemon_names,
                start_ns: start.0,
                end_ns: end.map(|end| end.0),
            });
        };
        for (host, state) in self.hosts.iter().enumerate().filter(|(_, state)| state.first_started_at != Some(Time(0)))
        {
            add_fault(FaultKind::Degraded, &[host], Time(0), state.first_started_at);
        }
        for (index, record) in self.faults.iter().enumerate() {
            let kind = match record.fault {
                Fault::Pause(_) => FaultKind::Pause,
                Fault::Crash(_) | Fault::PowerLoss(_) => FaultKind::Kill,
                Fault::Stop(_) => FaultKind::Stop,
                Fault::Partition(_) => FaultKind::Partition,
                Fault::SlowCpu(..) | Fault::Links(_) => FaultKind::Degraded,
                Fault::Noise(_) => continue,
            };
            add_fault(kind, &record.hosts, record.start, record.end);
            if let Some(stall) = &record.stall {
                let end = self.compute_stall_end(index, stall);
                add_fault(FaultKind::Degraded, &Vec::from_iter(0..self.hosts.len()), record.start, end);
            }
        }
        faults
    }
}

impl Fault {
    fn ends_process(&self) -> bool {
        matches!(self, Self::Crash(_) | Self::PowerLoss(_) | Self::Stop(_))
    }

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
            Self::Noise(_) => Vec::new(),
        }
    }
}
