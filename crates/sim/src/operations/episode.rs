//! Runs one episode's probes and fault while its procedure waits.

use std::time::Duration;

use ordercast_core::Time;
use ordercast_wire::request::Service;

use super::Operator;
use super::checks::{EpisodeRecord, Expectation, Probe};
use super::disturbance::{Disturbance, Severity, draw_disturbance};
use crate::random::{draw_chance, draw_duration, draw_log_uniform};
use crate::trace::trace;
use crate::{Cluster, Fault, FaultId, HostIndex};

/// In suspicion timeouts: the longest time between a formed cluster and the next episode.
const MAX_IDLE_TIMEOUT_COUNT: u32 = 20;
/// In removal timeouts: the longest wait of a procedure. A fault starts within 1 and lasts for up to 3.
const WAIT_TIMEOUT_COUNT: u32 = 8;

enum FaultState {
    Pending { disturbance: Disturbance, start: Time },
    Injected { fault: FaultId, end: Time },
    Absent,
}

pub struct Episode<'a> {
    pub operator: &'a mut Operator,
    pub severity: Severity,
    /// Set if the fault is the crash of only this host.
    pub crashing_host: Option<HostIndex>,
    /// By host.
    pub probes: Vec<Probe>,
    group: String,
    fault_state: FaultState,
    next_send_time: Time,
}

impl Operator {
    pub(super) fn begin_episode(&mut self, max_severity: Severity, stopping_hosts: &[HostIndex]) -> Episode<'_> {
        let max_idle_time = self.get_settings().suspicion_timeout * MAX_IDLE_TIMEOUT_COUNT * self.rng.u32(..=1);
        self.simulation.run_for(draw_duration(&mut self.rng, Duration::ZERO, max_idle_time));
        let group = format!("episode{}", self.records.len());
        let probes = self.connect_probes(&group);
        let cluster = &self.simulation.cluster;
        let severity = match draw_chance(&mut self.rng, self.fault_probability) {
            true if self.rng.bool() => max_severity,
            true => Severity::Transient,
            false => Severity::NoFault,
        };
        let (mut fault_state, mut crashing_host) = (FaultState::Absent, None);
        trace!(cluster.parameters.trace_level, Events, cluster.now, "EPISODE {group}: {severity:?}");
        if severity != Severity::NoFault {
            let disturbance = draw_disturbance(&mut self.rng, cluster, severity, stopping_hosts);
            if let Fault::Crash(hosts) | Fault::PowerLoss(hosts) = &disturbance.fault {
                crashing_host = hosts.first().copied().filter(|_| hosts.len() == 1);
            }
            fault_state = FaultState::Pending { start: cluster.now + disturbance.delay, disturbance };
        }
        Episode { next_send_time: cluster.now, operator: self, severity, crashing_host, probes, group, fault_state }
    }

    /// Returns a member of `group` on each host.
    fn connect_probes(&mut self, group: &str) -> Vec<Probe> {
        let hosts = self.list_all_hosts();
        let simulation = &mut self.simulation;
        // Daemons take some time to notice that the previous fault has ended their generation.
        for attempt in 0..2 {
            simulation.wait_until_formed();
            let connect_probe = |host| {
                let cluster = &mut simulation.cluster;
                let connection = cluster.connect_client(host, &format!("{group}-{attempt}"));
                let connection = connection.expect("an active daemon accepts clients");
                cluster.join_group(connection, group);
                Probe::new(connection)
            };
            let probes = Vec::from_iter(hosts.iter().copied().map(connect_probe));
            simulation.wait_until("the probes have joined", simulation.get_recovery_timeout(), |cluster| {
                are_flushed(cluster, &probes)
            });
            if probes.iter().all(|probe| simulation.cluster.is_open(probe.connection)) {
                return probes;
            }
        }
        panic!("P10.4: clients were disconnected twice after the cluster had formed");
    }
}

fn are_flushed(cluster: &Cluster, probes: &[Probe]) -> bool {
    probes.iter().all(|probe| !cluster.is_open(probe.connection) || cluster.is_flushed(probe.connection))
}

impl Episode<'_> {
    pub fn get_time(&self) -> Time {
        self.operator.simulation.cluster.now
    }

    pub fn get_cluster(&mut self) -> &mut Cluster {
        &mut self.operator.simulation.cluster
    }

    /// Does nothing unless the probe of `host` can send.
    pub fn send_messages(&mut self, host: HostIndex, count: u64) {
        let (Operator { rng, simulation, .. }, probe) = (&mut *self.operator, &mut self.probes[host]);
        if !simulation.cluster.is_serving(host) || !simulation.cluster.is_open(probe.connection) {
            return;
        }
        for _ in 0..count {
            let service = if rng.u8(..4) == 0 { Service::Safe } else { Service::Agreed };
            let byte_count = draw_log_uniform(rng, 16, 16_000) as usize;
            let is_accepted = simulation.cluster.send_message(probe.connection, service, &[&self.group], byte_count);
            probe.accepted_count += usize::from(is_accepted);
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let deadline = self.get_time() + duration;
        while self.get_time() < deadline {
            self.run_step(deadline.min(self.next_send_time));
            if self.get_time() >= self.next_send_time {
                let host = self.operator.rng.usize(..self.probes.len());
                self.send_messages(host, 1);
                self.next_send_time = self.next_send_time + self.operator.get_settings().suspicion_timeout / 2;
            }
        }
    }

    pub fn run_for_up_to(&mut self, max_duration: Duration) {
        let duration = draw_duration(&mut self.operator.rng, Duration::ZERO, max_duration);
        self.run_for(duration);
    }

    /// Runs until `deadline`, or until the fault starts or ends.
    fn run_step(&mut self, deadline: Time) {
        let simulation = &mut self.operator.simulation;
        let now = simulation.cluster.now;
        match &self.fault_state {
            FaultState::Pending { disturbance, start } => {
                let duration = deadline.min(*start) - now;
                let mut is_triggered = false;
                match disturbance.trigger {
                    Some(trigger) => is_triggered = simulation.run_until_trigger(trigger, duration).is_some(),
                    None => simulation.run_for(duration),
                }
                if is_triggered || *start <= deadline {
                    let fault = simulation.cluster.inject_fault(disturbance.fault.clone());
                    let end = simulation.cluster.now + disturbance.duration;
                    self.fault_state = FaultState::Injected { fault, end };
                }
            }
            &FaultState::Injected { fault, end } if end <= deadline => {
                simulation.run_for(end - now);
                simulation.cluster.heal_fault(fault);
                self.fault_state = FaultState::Absent;
            }
            _ => simulation.run_for(deadline - now),
        }
    }

    /// Returns the time that it has waited.
    pub fn wait_until(&mut self, goal: &str, condition: impl Fn(&Cluster) -> bool) -> Duration {
        let (start, settings) = (self.get_time(), self.operator.get_settings().clone());
        while !condition(self.get_cluster()) {
            if self.get_time() - start > WAIT_TIMEOUT_COUNT * settings.removal_timeout {
                // This panics with the status of the daemons.
                self.operator.simulation.wait_until(goal, Duration::ZERO, &condition);
            }
            self.run_for(settings.suspicion_timeout / 10);
        }
        self.get_time() - start
    }

    /// Waits until the cluster has recovered, and closes the probes once they have every message.
    pub fn finish_episode(mut self, expectation: Expectation) {
        if let FaultState::Injected { end, .. } = self.fault_state {
            let duration = end - self.get_time();
            self.run_for(duration);
        }
        let Self { operator: Operator { simulation, records, .. }, crashing_host, probes, group, .. } = self;
        simulation.wait_until_formed();
        for probe in &probes {
            if simulation.cluster.is_open(probe.connection) {
                simulation.cluster.leave_group(probe.connection, &group);
            }
        }
        simulation.wait_until("the probes have left", simulation.get_recovery_timeout(), |cluster| {
            are_flushed(cluster, &probes)
        });
        for probe in &probes {
            if simulation.cluster.is_open(probe.connection) {
                simulation.cluster.close_connection(probe.connection);
            }
        }
        records.push(EpisodeRecord { probes, crashing_host, expectation });
    }
}
