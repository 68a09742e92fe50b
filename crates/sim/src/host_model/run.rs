//! The phases of a run, which are those of the benchmark: formation, initial joins, warm-up, measured interval, drain.

use std::iter::Peekable;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ordercast_checker::{End, Scenario, check_history};
use ordercast_core::status::{Role, State};
use ordercast_core::{Node, Time};
use ordercast_wire::cursor::Cursor;
use ordercast_wire::subscription::{Prefix, Start, Target};
use ordercast_workload::plan::Plan;
use ordercast_workload::schedule::{Operation, OperationKind, Schedule};
use ordercast_workload::workload::Workload;

use super::cluster::ModelCluster;
use super::faults::Faults;
use super::host::HostUsage;
use super::profile::HostProfile;
use super::replay::{Recording, Replay, ReplayReport};
use super::report::LoadReport;
use super::timeline::TimelineRecorder;
use crate::{HostIndex, Parameters};

/// For the formation, and for the initial joins.
const PHASE_TIMEOUT: Duration = Duration::from_secs(60);
/// The time without an event that ends the initial joins, and the drain. Any stream's lag is shorter or suspends it.
const JOIN_SILENCE: Duration = Duration::from_millis(40);
const DRAIN_SILENCE: Duration = Duration::from_millis(300);
/// Faults start and end at multiples of this.
const SLICE_DURATION: Duration = Duration::from_millis(10);
/// A host's clients resume in this many steps. The libraries' retries spread them over half a second.
const RESUMPTION_STEP_COUNT: usize = 10;
const RESUMPTION_STEP_DURATION: Duration = Duration::from_millis(50);
const FORMATION_PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

pub struct LoadOptions {
    /// Each daemon has a host. The model ignores `[network]` and the slow readers.
    pub workload: Workload,
    pub profile: HostProfile,
    pub ring_size: Option<usize>,
    pub replica_count: Option<usize>,
    /// The latencies omit the deliveries that are later than this after the load.
    pub drain_timeout: Duration,
    /// Whether the clients' histories are recorded and checked.
    pub is_checked: bool,
    /// At the end of the warm-up, a second connection of each client on this many hosts resumes from its start.
    pub resuming_host_count: usize,
}

struct Run<'a> {
    cluster: ModelCluster,
    schedule: Peekable<Schedule<'a>>,
    faults: Faults<'a>,
    recorder: TimelineRecorder,
    report_progress: &'a (dyn Fn(Time, &str) + Sync),
}

/// Runs the workload on the threads of the current Rayon pool. `report_progress` gets the virtual time and a line of text.
///
/// # Errors
/// If the workload is not supported, a phase before the load times out, or a checked run has a violation.
pub fn run_load(options: &LoadOptions, report_progress: &(dyn Fn(Time, &str) + Sync)) -> Result<LoadReport> {
    let plan = Plan::new(options.workload.clone())?;
    Run::new(options, &plan, report_progress)?.run_phases(options, &plan)
}

/// Like [`run_load`], and also returns the input for [`replay_load`].
///
/// # Errors
/// As in [`run_load`].
pub fn record_load(
    options: &LoadOptions,
    report_progress: &(dyn Fn(Time, &str) + Sync),
) -> Result<(LoadReport, Recording)> {
    let plan = Plan::new(options.workload.clone())?;
    let mut run = Run::new(options, &plan, report_progress)?;
    run.cluster.recording = Some(Recording::new(options.workload.daemon_count));
    Ok((run.run_phases(options, &plan)?, run.cluster.recording.expect("a run keeps its recording")))
}

/// Runs only the host with `role` in `recording`, whose run has had the same `options`. No fault affects that host.
///
/// # Errors
/// If `recording` has no such host.
pub fn replay_load(
    options: &LoadOptions,
    recording: &Recording,
    role: Role,
    report_progress: &(dyn Fn(Time, &str) + Sync),
) -> Result<ReplayReport> {
    let (workload, plan) = (&options.workload, Plan::new(options.workload.clone())?);
    let replay =
        Replay::new(recording, role).with_context(|| format!("the recording has no host with role {role:?}"))?;
    let [formed_at, joined_at] = recording.phase_ends[..] else { bail!("the recording lacks the ends of its phases") };
    let (host_index, mut run) = (replay.get_host_index(), Run::new(options, &plan, report_progress)?);
    run.cluster.replay = Some(replay);
    run.cluster.run_in_slices(Time(formed_at));
    run.queue_joins(&plan, host_index..host_index + 1);
    run.cluster.run_in_slices(Time(joined_at));
    let (usages, _) = run.measure_load(&plan, 0)?;
    let replay = run.cluster.replay.expect("a run keeps its replay");
    Ok(replay.build_report(&usages[host_index], workload.message_rate * workload.duration_s))
}

fn build_parameters(options: &LoadOptions) -> Parameters {
    let workload = &options.workload;
    let mut parameters = Parameters::new(workload.daemon_count);
    parameters.seed = workload.seed;
    parameters.failure_domain_count = match (workload.failure_domain_count, options.profile.network.zone_count) {
        // As in the benchmark on separate hosts.
        (0, 1) => workload.daemon_count,
        (0, zone_count) => zone_count,
        (domain_count, _) => domain_count,
    };
    parameters.settings.ring_size = options.ring_size.unwrap_or(parameters.settings.ring_size);
    parameters.tuning.replica_count = options.replica_count;
    parameters
}

impl<'a> Run<'a> {
    fn new(options: &LoadOptions, plan: &'a Plan, report_progress: &'a (dyn Fn(Time, &str) + Sync)) -> Result<Self> {
        let (parameters, profile) = (build_parameters(options), options.profile.clone());
        Ok(Self {
            faults: Faults::new(&plan.workload),
            cluster: ModelCluster::new(&parameters, profile, plan.format_group_names(), options.is_checked),
            schedule: Schedule::new(plan).peekable(),
            recorder: TimelineRecorder::default(),
            report_progress,
        })
    }

    fn run_phases(&mut self, options: &LoadOptions, plan: &Plan) -> Result<LoadReport> {
        while !self.cluster.wait_until(FORMATION_PROGRESS_INTERVAL, ModelCluster::is_formed) {
            let active_count = self.cluster.iterate_nodes().filter(|node| node.get_state() == State::Active).count();
            let replica_count = self.cluster.iterate_nodes().filter(|node| node.get_role() != Role::Leaf).count();
            (self.report_progress)(
                self.cluster.now,
                &format!("{active_count} active daemons, {replica_count} replicas"),
            );
            ensure!(self.cluster.now - Time(0) < PHASE_TIMEOUT, "the cluster has not formed in {PHASE_TIMEOUT:?}");
        }
        self.cluster.recording.iter_mut().for_each(|recording| recording.select_hosts(&self.cluster.hosts));
        self.end_phase("the cluster has formed");
        self.queue_joins(plan, 0..self.cluster.hosts.len());
        let has_joined = self.cluster.wait_until(PHASE_TIMEOUT, |cluster| cluster.is_idle(JOIN_SILENCE));
        ensure!(has_joined, "the initial joins have not ended in {PHASE_TIMEOUT:?}");
        self.end_phase("the clients have joined their groups");

        let (usages, ordered_count) = self.measure_load(plan, options.resuming_host_count)?;
        self.cluster.recording.iter_mut().for_each(|recording| recording.record_usages(&usages));

        self.faults.end_all_faults(&mut self.cluster);
        let is_drained = self.cluster.wait_until(options.drain_timeout, |cluster| cluster.is_idle(DRAIN_SILENCE));
        let drain_result = if is_drained { "the drain has ended" } else { "the drain has timed out" };
        (self.report_progress)(self.cluster.now, drain_result);
        let report =
            LoadReport::new(&self.cluster, &usages, ordered_count, std::mem::take(&mut self.recorder.timeline));
        if options.is_checked {
            self.check_histories(if is_drained { End::Drained } else { End::DrainTimeout })?;
            (self.report_progress)(self.cluster.now, "the history has no violation");
        }
        Ok(report)
    }

    fn end_phase(&mut self, description: &str) {
        self.cluster.recording.iter_mut().for_each(|recording| recording.phase_ends.push(self.cluster.now.0));
        (self.report_progress)(self.cluster.now, description);
    }

    /// Runs the warm-up and the measured interval. Returns the hosts' usages and the ordered sends in the latter.
    fn measure_load(&mut self, plan: &Plan, resuming_host_count: usize) -> Result<(Vec<HostUsage>, u64)> {
        let (workload, statuses) = (&plan.workload, self.cluster.iterate_nodes().take(1).map(Node::get_status));
        let cursor = statuses
            .filter_map(|status| Some(Cursor { generation: status.generation?, position: status.position }))
            .next();
        let duration = Duration::from_secs_f64(workload.duration_s);
        let interval_start = self.cluster.now + Duration::from_secs_f64(workload.warmup_s);
        self.cluster.environment.load_start = self.cluster.now;
        self.cluster.environment.measured_interval = interval_start..interval_start + duration;
        self.cluster.begin_pauses();
        self.recorder = TimelineRecorder::new(self.cluster.now);
        self.apply_load(interval_start, "warm-up")?;
        self.cluster.hosts.iter_mut().for_each(|host| host.begin_interval());
        let mut host_indexes = Vec::from_iter(0..self.cluster.hosts.len());
        host_indexes.sort_by_key(|&index| self.cluster.hosts[index].get_role() != Some(Role::Leaf));
        self.add_prefix_readers(workload, &host_indexes);
        host_indexes.truncate(resuming_host_count);
        let (interval_end, mut ordered_count) = (interval_start + duration, 0);
        for step_index in (0..RESUMPTION_STEP_COUNT).filter(|_| resuming_host_count > 0) {
            let cursor = cursor.context("the first daemon has no generation")?;
            self.resume_clients(plan, &host_indexes, step_index, cursor);
            ordered_count +=
                self.apply_load(interval_end.min(self.cluster.now + RESUMPTION_STEP_DURATION), "resuming")?;
        }
        ordered_count += self.apply_load(interval_end, "measured")?;
        Ok((self.cluster.hosts.iter_mut().map(|host| host.end_interval(duration)).collect(), ordered_count))
    }

    /// Connects the clients of the hosts in `host_indexes`, and queues the initial joins.
    fn queue_joins(&mut self, plan: &Plan, host_indexes: Range<HostIndex>) {
        let (workload, now) = (&plan.workload, self.cluster.now);
        for (index, host) in host_indexes.clone().zip(&mut self.cluster.hosts[host_indexes]) {
            let node = &mut host.daemon.as_mut().expect("no fault has started").node;
            node.set_time(now);
            for client_index in workload.list_client_indices(index) {
                host.clients.add_client(now, node, format!("c{client_index}"));
            }
        }
        for (group_index, group) in (0..).zip(&plan.groups) {
            for &client_index in &group.members {
                let operation = Operation { time_us: 0, client_index, group_index, kind: OperationKind::Join };
                self.cluster.hosts[workload.get_daemon_index(client_index)].clients.queue_operation(now, operation);
            }
        }
    }

    /// Subscribes a further connection to each of the workload's shards, on the hosts of `host_indexes` in turn.
    fn add_prefix_readers(&mut self, workload: &Workload, host_indexes: &[HostIndex]) {
        let shard_count = workload.prefix_shard_count;
        for (shard_index, &index) in (0..shard_count).zip(host_indexes.iter().cycle()) {
            let host = &mut self.cluster.hosts[index];
            let node = &mut host.daemon.as_mut().expect("no fault has started").node;
            let key = 2 * workload.list_client_indices(index).count() + shard_index as usize / host_indexes.len();
            let target = Target::Prefix(Prefix { prefix: "", shard_index, shard_count });
            host.clients.resumptions.resume_client(self.cluster.now, node, key, Start::Now, &[target]);
        }
    }

    /// Subscribes a further connection to the initial groups of each client of the step, on the hosts of `host_indexes`.
    fn resume_clients(&mut self, plan: &Plan, host_indexes: &[HostIndex], step_index: usize, cursor: Cursor) {
        let (workload, ModelCluster { hosts, environment, .. }) = (&plan.workload, &mut self.cluster);
        let mut all_targets = vec![Vec::new(); workload.client_count];
        for (name, group) in environment.group_names.iter().zip(&plan.groups) {
            group.members.iter().for_each(|&client_index| all_targets[client_index as usize].push(Target::Group(name)));
        }
        for &index in host_indexes {
            let (host, client_indexes) = (&mut hosts[index], Vec::from_iter(workload.list_client_indices(index)));
            let node = &mut host.daemon.as_mut().expect("no fault has started").node;
            let clients = (client_indexes.len()..).zip(&client_indexes);
            for (key, &client_index) in clients.skip(step_index).step_by(RESUMPTION_STEP_COUNT) {
                host.clients.resumptions.resume_client(
                    environment.measured_interval.start,
                    node,
                    key,
                    Start::After(cursor),
                    &all_targets[client_index],
                );
            }
        }
    }

    /// Runs the schedule and the faults until `deadline`. Returns the number of sends that were ordered meanwhile.
    fn apply_load(&mut self, deadline: Time, phase: &str) -> Result<u64> {
        let initial_count = self.count_ordered_sends();
        while self.cluster.now < deadline {
            let (start, start_count) = (self.cluster.now, self.count_ordered_sends());
            let end = deadline.min(start + PROGRESS_INTERVAL);
            while self.cluster.now < end {
                if self.cluster.replay.is_none() {
                    self.faults.update_faults(&mut self.cluster)?;
                    self.recorder.fault_events.append(&mut self.faults.descriptions);
                }
                self.run_slice(end.min(self.cluster.now + SLICE_DURATION));
                self.recorder.update_rows(&mut self.cluster);
            }
            let rate = (self.count_ordered_sends() - start_count) as f64 / (end - start).as_secs_f64();
            (self.report_progress)(end, &format!("{phase}: {rate:.0} sends/s ordered"));
        }
        Ok(self.count_ordered_sends() - initial_count)
    }

    fn run_slice(&mut self, end: Time) {
        let ModelCluster { hosts, environment, .. } = &mut self.cluster;
        let get_time = |operation: &Operation| environment.load_start + Duration::from_micros(operation.time_us.into());
        while let Some(operation) = self.schedule.next_if(|operation| get_time(operation) < end) {
            let host = operation.client_index as usize % hosts.len();
            hosts[host].clients.queue_operation(get_time(&operation), operation);
        }
        for host in hosts {
            host.daemon.iter_mut().for_each(|each| host.clients.resumptions.disconnect_evicted_clients(&mut each.node));
        }
        self.cluster.run_until(end);
    }

    fn count_ordered_sends(&self) -> u64 {
        self.cluster.hosts.iter().map(|host| host.clients.totals.ordered_send_count).sum()
    }

    fn check_histories(&mut self, end: End) -> Result<()> {
        let ModelCluster { now, hosts, .. } = &mut self.cluster;
        hosts.iter_mut().for_each(|host| host.clients.end_all_clients(*now, end));
        let logs = hosts.iter_mut().filter_map(|host| host.clients.take_log()).collect();
        let scenario = Scenario { faults: self.faults.export_faults(), ..Scenario::new(hosts.len()) };
        let summary = check_history(logs, &scenario).context("cannot read a history")?.summary;
        let violations = Vec::from_iter(summary.violations.iter().map(ToString::to_string));
        ensure!(violations.is_empty(), "{} violations:\n{}", summary.violation_count, violations.join("\n"));
        Ok(())
    }
}
