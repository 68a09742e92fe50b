//! A cluster under a workload, and the check of its history.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fastrand::Rng;
use ordercast_checker::{Analysis, RingLoss, Scenario, check_history};
use ordercast_core::Time;

use crate::trace::trace;
use crate::workload::Workload;
use crate::{
    Cluster, ConnectionIndex, Fault, HistoryViolation, HostIndex, Parameters, ReportedEvent, Trigger,
    WorkloadParameters,
};

/// The time that a cluster has to recover after the last fault, beyond three times its `removal_timeout` (P10.4).
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);

/// In suspicion timeouts: the time for a promotion once its backoff has ended.
const PROMOTION_TIMEOUT_COUNT: u32 = 5;

/// A run that has passed every check, apart from its `known_violations`.
pub struct Report {
    pub analysis: Analysis,
    /// The first violation of each kind that an open bug causes.
    pub known_violations: Vec<HistoryViolation>,
    pub events: Vec<ReportedEvent>,
    /// The daemons that were removed because they needed a payload of which no copy remained.
    pub lost_payload_hosts: BTreeSet<HostIndex>,
    /// Datagrams sent, by kind.
    pub datagram_counts: BTreeMap<&'static str, u64>,
    /// Equal for two runs with the same seed.
    pub digest: u64,
    pub end_time: Time,
    /// Iterations of all daemons' event loops.
    pub iteration_count: u64,
}

pub struct Simulation {
    pub cluster: Cluster,
    workload: Option<Workload>,
    workload_start_time: Time,
    pub(crate) ring_losses: Vec<RingLoss>,
    /// The survivors that may get a payload after its delivery on another daemon.
    pub(crate) late_survivors: Vec<HostIndex>,
}

impl Simulation {
    /// Returns a simulation in which no daemon runs yet.
    pub fn new(parameters: Parameters) -> Self {
        trace!(parameters.trace_level, Events, Time(0), "{parameters:?}");
        let rng = Rng::with_seed(parameters.seed).fork();
        Self {
            cluster: Cluster::new(parameters, rng),
            workload: None,
            workload_start_time: Time(0),
            ring_losses: Vec::new(),
            late_survivors: Vec::new(),
        }
    }

    /// Starts every daemon at once, and runs until the cluster has formed.
    pub fn form_cluster(parameters: Parameters) -> Self {
        let mut simulation = Self::new(parameters);
        simulation.start_cluster(simulation.cluster.hosts.len());
        simulation
    }

    /// Starts the daemons of the first `host_count` hosts at once, and runs until they have formed a cluster.
    pub fn start_cluster(&mut self, host_count: usize) {
        (0..host_count).for_each(|host| self.cluster.start_daemon(host));
        self.wait_until_spread();
    }

    /// Runs until the cluster has formed, and its ring is spread over the failure domains.
    pub fn wait_until_spread(&mut self) {
        self.wait_until_formed();
        self.wait_until("the ring is spread", self.get_recovery_timeout(), |cluster| {
            cluster.is_formed() && cluster.iterate_nodes().all(|node| !node.get_status().is_ring_uneven)
        });
    }

    pub fn start_workload(&mut self, parameters: WorkloadParameters) {
        trace!(self.cluster.parameters.trace_level, Events, self.cluster.now, "{parameters:?}");
        self.workload_start_time = self.cluster.now;
        self.workload = Some(Workload::new(parameters, &mut self.cluster));
    }

    /// Returns the parameters of the running workload. Its client and group counts must not change.
    pub fn get_workload_mut(&mut self) -> &mut WorkloadParameters {
        &mut self.workload.as_mut().expect("a workload is running").parameters
    }

    /// Closes every connection, and reconnects each client of the workload as soon as its name is free.
    pub fn reconnect_all_clients(&mut self) {
        self.list_open_connections().into_iter().for_each(|connection| self.cluster.close_connection(connection));
        while self.list_open_connections().len() < self.get_workload_mut().client_count {
            self.run_for(Duration::from_millis(1));
            self.workload.as_mut().expect("a workload is running").connect_clients(&mut self.cluster);
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.advance_time(self.cluster.now + duration);
    }

    /// Runs until `trigger` fires, for at most `timeout`. Returns the source and destination of the datagram that fired
    /// it, which is still in flight, or twice the host that reported the event.
    pub fn run_until_trigger(&mut self, trigger: Trigger, timeout: Duration) -> Option<[HostIndex; 2]> {
        self.cluster.transport.trigger = Some(trigger);
        self.run_for(timeout);
        self.cluster.transport.trigger = None;
        self.cluster.transport.triggering_hosts.take()
    }

    fn advance_time(&mut self, deadline: Time) {
        while let Some(workload) = self.workload.as_mut().filter(|workload| workload.next_operation_time <= deadline) {
            self.cluster.advance_time(workload.next_operation_time);
            if self.cluster.transport.triggering_hosts.is_some() {
                return;
            }
            workload.run_operation(&mut self.cluster);
            self.cluster.raise_version_if_due(self.cluster.now - self.workload_start_time);
        }
        self.cluster.advance_time(deadline);
    }

    /// Runs until `condition` holds, and returns the time that took, which can be up to 1 ms and 6% too high.
    ///
    /// # Panics
    /// After `timeout`, with the status of the daemons.
    pub fn wait_until(&mut self, goal: &str, timeout: Duration, condition: impl Fn(&Cluster) -> bool) -> Duration {
        let start = self.cluster.now;
        while !condition(&self.cluster) {
            let elapsed = self.cluster.now - start;
            assert!(
                elapsed < timeout,
                "timed out waiting until {goal}, after {timeout:?}\n{}",
                self.describe_daemons()
            );
            self.run_for(Duration::from_millis(1) + elapsed / 16);
        }
        self.cluster.now - start
    }

    /// Every daemon must be active within the recovery timeout. Only a promotion's backoff may keep the ring incomplete
    /// for longer.
    pub fn wait_until_formed(&mut self) -> Duration {
        let (start, timeout) = (self.cluster.now, self.get_recovery_timeout());
        let is_formed = |cluster: &Cluster| cluster.is_one_generation(cluster.now < start + timeout);
        self.wait_until("the cluster has formed", timeout, is_formed);
        if !self.cluster.is_formed() {
            let promotion_time = PROMOTION_TIMEOUT_COUNT * self.cluster.parameters.settings.suspicion_timeout;
            let timeout = self.cluster.compute_refill_time() + promotion_time - self.cluster.now;
            self.wait_until("the ring is complete", timeout, Cluster::is_formed);
        }
        self.cluster.now - start
    }

    pub(crate) fn get_recovery_timeout(&self) -> Duration {
        RECOVERY_TIMEOUT + 3 * self.cluster.parameters.settings.removal_timeout
    }

    pub(crate) fn describe_daemons(&self) -> String {
        let describe_daemon = |host: HostIndex| {
            let mut status = self.cluster.get_status(host);
            let daemon_count = status.daemons.len();
            status.daemons.retain(|daemon| daemon.is_suspended);
            status.ring.truncate(20);
            let counters = self.cluster.get_node(host).map(|node| node.get_counters());
            format!("{status:?} of {daemon_count} daemons\n    {counters:?}\n")
        };
        self.cluster.list_running_hosts().into_iter().take(20).map(describe_daemon).collect()
    }

    pub(crate) fn list_open_connections(&self) -> Vec<ConnectionIndex> {
        (0..self.cluster.clients.connections.len()).filter(|&index| self.cluster.is_open(index)).collect()
    }

    /// Heals every fault, requires progress on every daemon, and checks the history.
    pub fn finish_run(mut self) -> Report {
        self.cluster.heal_all_faults();
        self.finish_without_healing()
    }

    /// Like [`Simulation::finish_run`], but the remaining faults persist and crashed daemons stay down.
    pub fn finish_without_healing(mut self) -> Report {
        trace!(self.cluster.parameters.trace_level, Events, self.cluster.now, "DRAIN");
        if let Some(mut subscribers) = self.workload.take().and_then(|workload| workload.subscribers) {
            let deadline = self.cluster.now + self.get_recovery_timeout();
            while !subscribers.poll_connections(&mut self.cluster) {
                assert!(self.cluster.now < deadline, "P10.4: a subscriber has no outcome\n{}", self.describe_daemons());
                self.run_for(Duration::from_millis(5));
            }
        }
        self.drain_connections();
        self.cluster.check_divergences();
        for loss in &self.ring_losses {
            let survivors = loss.survivor_names.iter().map(|name| crate::parse_host_name(name));
            let survivors = Vec::from_iter(survivors.filter(|host| !self.late_survivors.contains(host)));
            self.cluster.clients.safe_payloads.check_tails(&survivors);
        }
        let scenario = self.build_scenario();
        let lost_payload_hosts = self.cluster.list_payload_removals().into_iter().map(|(host, _)| host).collect();
        let Cluster { clients, events, transport, now, iteration_count, history_rules, .. } = self.cluster;
        let log = clients.recorder.finish_log().expect("the log is in memory");
        let analysis = check_history(vec![log], &scenario).expect("the history is well-formed");
        let history_violations = history_rules.into_iter().flat_map(|rules| rules.violations);
        let (known_violations, new_violations): (Vec<_>, Vec<_>) =
            history_violations.partition(|violation| violation.kind.is_known());
        let mut violations = Vec::from_iter(analysis.summary.violations.iter().map(ToString::to_string));
        violations.extend(new_violations.iter().map(ToString::to_string));
        if !violations.is_empty() {
            violations.extend(known_violations.iter().map(ToString::to_string));
            panic!("{}", violations.join("\n"));
        }
        let datagram_counts = transport.count_datagrams();
        Report {
            analysis,
            known_violations,
            events,
            lost_payload_hosts,
            datagram_counts,
            digest: transport.digest,
            end_time: now,
            iteration_count,
        }
    }

    fn build_scenario(&self) -> Scenario {
        let parameters = &self.cluster.parameters;
        // No workload fills the default limit within `removal_timeout`.
        let has_low_retention = parameters.tuning.retention_bytes < ordercast_core::Tuning::default().retention_bytes;
        // Only a history run, which has a receive budget, fills the stores. The history has only `commit_copies` copies.
        let failures = self.cluster.faults.iter().filter(|record| !matches!(record.fault, Fault::Stop(_)));
        let is_history_kept = parameters.receive_budget_bytes.is_none()
            && failures.map(|record| record.hosts.len()).sum::<usize>() < parameters.settings.commit_copies;
        Scenario {
            // Any minority of leaves is tolerated. Too many failed ring members are exported as a fault of all hosts.
            tolerated_failure_count: (parameters.configured_host_count - 1) / 2,
            faults: self.cluster.export_faults(),
            removal_timeout_ns: parameters.settings.removal_timeout.as_nanos() as u64,
            recovery_timeout_ns: 5 * parameters.settings.suspicion_timeout.as_nanos() as u64,
            retention_overflows: if has_low_retention { self.cluster.export_retention_overflows() } else { Vec::new() },
            ring_losses: self.ring_losses.clone(),
            history_duration_ns: if is_history_kept { parameters.tuning.history_duration.as_nanos() as u64 } else { 0 },
            ..Scenario::new(parameters.host_count)
        }
    }
}
