//! Starts and ends faults. Every host selects the same targets, and acts on those that it runs.

use std::time::Duration;

use anyhow::Result;
use nix::sys::signal::Signal;
use ordercast_daemon::admin::{Direction, PeerFilter, Query, ShaperRule, State, Status};
use ordercast_workload::targets::{Candidates, select_targets};

use super::Run;
use crate::fault_record::FaultRecord;
use crate::generator::protocol::Command;
use crate::workload::{Action, Fault, Target};

/// How long a restart waits for the previous process.
const EXIT_TIMEOUT: Duration = Duration::from_secs(15);

/// How long a rolling restart waits for the daemons of its previous step.
const READINESS_TIMEOUT: Duration = Duration::from_secs(60);

impl Run<'_> {
    /// Has the role of `ordercast wait` in a rolling restart.
    fn wait_for_restarted_daemons(&mut self) {
        let Some(record) = self.faults.last().filter(|record| record.end_ns.is_some()) else { return };
        let is_ready =
            |status: &Status| status.state == State::Active && status.is_ring_complete && status.voter_wait_ms == 0;
        if let Err(error) = self.cluster.wait_for_status(self.list_local_targets(record), READINESS_TIMEOUT, is_ready) {
            self.add_failure(format!("a restarted daemon is not ready: {error:#}"));
        }
    }

    /// Returns the targets of the faults in force whose action satisfies `is_selected`.
    pub(super) fn list_affected_daemons(&self, is_selected: impl Fn(Action) -> bool) -> Vec<usize> {
        let records = self.faults.iter().filter(|record| record.end_ns.is_none() && is_selected(record.fault.action));
        records.flat_map(FaultRecord::get_daemon_indices).copied().collect()
    }

    fn list_local_targets(&self, record: &FaultRecord) -> Vec<usize> {
        record.get_daemon_indices().iter().copied().filter(|&index| self.cluster.is_local(index)).collect()
    }

    pub(super) fn start_fault(&mut self, fault: Fault) -> Result<()> {
        if fault.target == Target::Next {
            self.wait_for_restarted_daemons();
        }
        let replicas = self.observer.poll_cluster(&self.cluster, self.clock, &self.faults);
        let merge = |left: (Option<_>, Option<_>), right: (_, _)| (left.0.or(right.0), left.1.or(right.1));
        let (replicas, last_replicas) =
            self.hosts.combine_values((replicas, self.observer.get_last_replicas()), merge)?;
        let replicas = replicas.or(last_replicas).unwrap_or_default();
        let previous =
            self.faults.iter().rev().map(FaultRecord::get_daemon_indices).find(|indices| !indices.is_empty());
        let candidates = Candidates {
            replicas: &replicas,
            excluded: &self.list_affected_daemons(|_| true),
            previous: previous.unwrap_or_default(),
        };
        // The run continues without the fault, so that its report shows why the candidates were too few.
        let targets = select_targets(&self.plan.workload, &fault, &candidates, &mut self.target_rng);
        let targets = targets.unwrap_or_else(|error| {
            self.add_failure(format!("cannot start the fault with at_s = {}: {error}", fault.at_s));
            Vec::new()
        });
        let start_ns = self.clock.read_ns();
        let mut record = FaultRecord {
            fault,
            targets,
            ring_member_count: 0,
            replica_count: 0,
            start_ns,
            effective_ns: start_ns,
            end_ns: None,
        };
        let count_targets =
            |role: &[usize]| record.get_daemon_indices().iter().filter(|index| role.contains(index)).count();
        (record.ring_member_count, record.replica_count) =
            (count_targets(&replicas.ring), count_targets(&replicas.followers));
        let (daemon_indices, fault_index) = (self.list_local_targets(&record), self.faults.len());
        self.faults.push(record);
        match fault.action {
            Action::Pause => self.cluster.pause_daemons(&daemon_indices)?,
            Action::Kill | Action::Stop => {
                daemon_indices.iter().for_each(|&index| self.meter.read_daemon(&self.cluster, index));
                self.faults[fault_index].start_ns = self.clock.read_ns();
                let signal = if fault.action == Action::Kill { Signal::SIGKILL } else { Signal::SIGTERM };
                daemon_indices.iter().try_for_each(|&index| self.cluster.send_signal(index, signal))?;
            }
            Action::Partition | Action::Loss => self.update_shaper_rules(&daemon_indices)?,
            Action::KillClients => {
                self.generators
                    .send_command(&Command::KillClients(self.faults[fault_index].convert_to_client_indices()))?;
            }
        }
        self.faults[fault_index].effective_ns = self.clock.read_ns();
        self.print_progress(format_args!("fault starts: {}", self.faults[fault_index].describe_fault()));
        Ok(())
    }

    pub(super) fn end_fault(&mut self, fault_index: usize) -> Result<()> {
        let record = &self.faults[fault_index];
        let (action, daemon_indices) = (record.fault.action, self.list_local_targets(record));
        if action.ends_process() {
            for &index in &daemon_indices {
                if let Err(error) = self.cluster.wait_for_exit(index, EXIT_TIMEOUT) {
                    self.add_failure(format!("{error:#}"));
                }
            }
            self.detect_exits()?;
            self.crashed_daemons.retain(|index| !daemon_indices.contains(index));
        }
        self.faults[fault_index].end_ns = Some(self.clock.read_ns());
        match action {
            Action::Pause => {
                daemon_indices.iter().try_for_each(|&index| self.cluster.send_signal(index, Signal::SIGCONT))?
            }
            Action::Kill | Action::Stop => {
                daemon_indices.iter().try_for_each(|&index| self.cluster.restart_daemon(index))?
            }
            Action::Partition | Action::Loss => self.update_shaper_rules(&daemon_indices)?,
            Action::KillClients => {
                self.generators
                    .send_command(&Command::RestartClients(self.faults[fault_index].convert_to_client_indices()))?;
            }
        }
        self.print_progress(format_args!("fault ends: {}", self.faults[fault_index].describe_fault()));
        Ok(())
    }

    /// Gives each of the daemons the rules of the network faults that are in force on it.
    fn update_shaper_rules(&mut self, daemon_indices: &[usize]) -> Result<()> {
        let exited_daemons = self.cluster.poll_exits()?;
        for &index in daemon_indices.iter().filter(|index| exited_daemons.iter().all(|(exited, _)| exited != *index)) {
            let records = self
                .faults
                .iter()
                .filter(|record| record.end_ns.is_none() && record.get_daemon_indices().contains(&index));
            let rules = records.filter_map(|record| self.create_shaper_rule(record)).collect();
            self.cluster.query_daemon(index, &Query::SetShaperRules(rules))?;
        }
        Ok(())
    }

    fn create_shaper_rule(&self, record: &FaultRecord) -> Option<ShaperRule> {
        match record.fault.action {
            Action::Partition => Some(ShaperRule {
                direction: if record.fault.one_way { Direction::Outbound } else { Direction::Both },
                peers: PeerFilter::AllExcept(
                    record.targets.iter().map(|&index| self.cluster.get_address(index)).collect(),
                ),
                loss_percent: 100.0,
            }),
            Action::Loss => Some(ShaperRule {
                direction: Direction::Both,
                peers: PeerFilter::All,
                loss_percent: record.fault.loss_percent?,
            }),
            _ => None,
        }
    }
}
