//! Injects a workload's faults.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use ordercast_checker::FaultKind;
use ordercast_core::Time;
use ordercast_core::status::Role;
use ordercast_wire::cursor::Cursor;
use ordercast_workload::random::{Stream, create_rng};
use ordercast_workload::targets::{Candidates, Replicas, select_targets};
use ordercast_workload::workload::{Action, Fault, Workload};

use super::cluster::{LossRule, ModelCluster};
use crate::{HostIndex, get_host_name, parse_host_name};

const MAX_NAMED_HOST_COUNT: usize = 10;

struct FaultRecord {
    fault: Fault,
    hosts: Vec<HostIndex>,
    started_at: Time,
    ended_at: Option<Time>,
}

pub(super) struct Faults<'a> {
    workload: &'a Workload,
    /// By start time.
    pending: VecDeque<Fault>,
    records: Vec<FaultRecord>,
    /// The time of each restart, and the indexes of its clients.
    killed_clients: Vec<(Time, Vec<usize>)>,
    rng: Rng,
    /// One for each start and end of a fault. The caller takes them.
    pub descriptions: Vec<String>,
}

/// Names each of a few `hosts` with its role.
fn describe_hosts(cluster: &ModelCluster, hosts: &[HostIndex]) -> String {
    let describe_host = |&index: &HostIndex| {
        let host = &cluster.hosts[index];
        let is_feeder = host.output_state.path.get_totals(Duration::ZERO).batch_counts["feed_down"] > 0;
        let role = match host.get_role() {
            Some(Role::RingMember) => "member",
            Some(Role::Replica) if is_feeder => "relay",
            Some(Role::Replica) => "follower",
            Some(Role::Leaf) | None => "leaf",
        };
        format!("{} ({role})", get_host_name(index))
    };
    match hosts.len() {
        ..=MAX_NAMED_HOST_COUNT => Vec::from_iter(hosts.iter().map(describe_host)).join(", "),
        host_count => format!("{host_count} hosts"),
    }
}

impl<'a> Faults<'a> {
    pub fn new(workload: &'a Workload) -> Self {
        let pending = VecDeque::from(workload.expand_faults());
        let rng = create_rng(workload.seed, Stream::FaultTargets);
        Self { workload, pending, records: Vec::new(), killed_clients: Vec::new(), rng, descriptions: Vec::new() }
    }

    /// Ends and starts the faults that are due.
    pub fn update_faults(&mut self, cluster: &mut ModelCluster) -> Result<()> {
        let now = cluster.now;
        self.end_faults(cluster, |record| {
            record.fault.duration_s.is_some_and(|duration_s| (now - record.started_at).as_secs_f64() >= duration_s)
        });
        self.restart_clients(cluster, now);
        let interval_start = cluster.environment.measured_interval.start;
        while self.pending.front().is_some_and(|fault| interval_start + Duration::from_secs_f64(fault.at_s) <= now)
            && let Some(fault) = self.pending.pop_front()
        {
            self.start_fault(cluster, fault)
                .with_context(|| format!("cannot start the fault at_s = {}", fault.at_s))?;
        }
        Ok(())
    }

    fn start_fault(&mut self, cluster: &mut ModelCluster, fault: Fault) -> Result<()> {
        let [ring, followers] = [Role::RingMember, Role::Replica].map(|role| cluster.list_hosts_with_role(role));
        let observer = cluster.hosts[cluster.environment.select_observer()].daemon.as_ref();
        let leader_name = observer.and_then(|daemon| daemon.node.get_status().ring.into_iter().next());
        let leader = leader_name.as_deref().map(parse_host_name);
        let active_records = self.records.iter().filter(|record| record.ended_at.is_none());
        let candidates = Candidates {
            replicas: &Replicas { leader, ring, followers },
            excluded: &Vec::from_iter(active_records.flat_map(|record| record.hosts.clone())),
            previous: self.records.last().map_or(&[], |record| &record.hosts),
        };
        let hosts = select_targets(self.workload, &fault, &candidates, &mut self.rng)?;
        if fault.action == Action::KillClients {
            return self.kill_clients(cluster, fault, hosts);
        }
        cluster.environment.targeted_hosts.extend(&hosts);
        self.descriptions.push(format!("{:?} of {}", fault.action, describe_hosts(cluster, &hosts)));
        match fault.action {
            Action::Pause => hosts.iter().for_each(|&host| cluster.hosts[host].paused_until = Time::NEVER),
            Action::Kill => hosts.iter().for_each(|&host| cluster.hosts[host].kill_daemon(cluster.now)),
            Action::Stop => hosts.iter().for_each(|&host| cluster.hosts[host].begin_stop()),
            _ => cluster.environment.loss_rules.push(LossRule {
                fault_index: self.records.len(),
                hosts: hosts.clone(),
                probability: fault.loss_percent.unwrap_or(100.0) / 100.0,
                is_one_way: fault.one_way,
            }),
        }
        self.records.push(FaultRecord { fault, hosts, started_at: cluster.now, ended_at: None });
        Ok(())
    }

    fn kill_clients(&mut self, cluster: &mut ModelCluster, fault: Fault, client_indexes: Vec<usize>) -> Result<()> {
        let (now, host_count) = (cluster.now, cluster.hosts.len());
        for (host_index, host) in cluster.hosts.iter_mut().enumerate() {
            let Some(daemon) = &mut host.daemon else { continue };
            let status = daemon.node.get_status();
            let cursor = status.generation.map(|generation| Cursor { generation, position: status.position });
            for &client_index in client_indexes.iter().filter(|&index| index % host_count == host_index) {
                let cursor = cursor.filter(|_| self.workload.is_resuming_client(client_index as u32));
                ensure!(cursor.is_none() || !host.clients.is_recorded(), "the model cannot check a resuming client");
                host.clients.kill_client(now, &mut daemon.node, client_index / host_count, cursor);
            }
        }
        self.descriptions.push(format!("{:?} of {} clients", fault.action, client_indexes.len()));
        self.killed_clients.extend(fault.duration_s.map(|each| (now + Duration::from_secs_f64(each), client_indexes)));
        Ok(())
    }

    /// Restarts the killed clients that are due by `deadline`.
    fn restart_clients(&mut self, cluster: &mut ModelCluster, deadline: Time) {
        let host_count = cluster.hosts.len();
        for (_, client_indexes) in self.killed_clients.extract_if(.., |(restart_at, _)| *restart_at <= deadline) {
            self.descriptions.push(format!("end of {:?}", Action::KillClients));
            for index in client_indexes {
                cluster.hosts[index % host_count].clients.restart_client(index / host_count);
            }
        }
    }

    pub fn end_all_faults(&mut self, cluster: &mut ModelCluster) {
        self.end_faults(cluster, |_| true);
        self.restart_clients(cluster, Time::NEVER);
    }

    fn end_faults(&mut self, cluster: &mut ModelCluster, is_due: impl Fn(&FaultRecord) -> bool) {
        let now = cluster.now;
        for (index, record) in self.records.iter_mut().enumerate() {
            if record.ended_at.is_some() || !is_due(record) {
                continue;
            }
            record.ended_at = Some(now);
            self.descriptions.push(format!("end of {:?}", record.fault.action));
            match record.fault.action {
                Action::Pause => record.hosts.iter().for_each(|&host| cluster.hosts[host].paused_until = now),
                Action::Kill | Action::Stop => record.hosts.iter().for_each(|&host| {
                    // A stop that has not ended is cut short, as by a service manager.
                    if cluster.hosts[host].daemon.is_some() {
                        cluster.hosts[host].kill_daemon(now);
                    }
                    cluster.hosts[host].start_daemon(now);
                }),
                _ => cluster.environment.loss_rules.retain(|rule| rule.fault_index != index),
            }
        }
    }

    /// Returns the faults so far, for the checker.
    pub fn export_faults(&self) -> Vec<ordercast_checker::Fault> {
        let export_fault = |record: &FaultRecord| ordercast_checker::Fault {
            kind: match record.fault.action {
                Action::Pause => FaultKind::Pause,
                Action::Kill => FaultKind::Kill,
                Action::Stop => FaultKind::Stop,
                _ => FaultKind::Degraded,
            },
            daemon_names: record.hosts.iter().copied().map(get_host_name).collect(),
            start_ns: record.started_at.0,
            end_ns: record.ended_at.map(|time| time.0),
        };
        self.records.iter().map(export_fault).collect()
    }
}
