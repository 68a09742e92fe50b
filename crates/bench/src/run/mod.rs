//! The coordinator of one host: it starts the daemons and the generators, runs the load and the drain, and stops them.

mod drain;
mod faults;
mod generators;
mod load;
mod meter;
mod observer;
mod totals;

use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{fmt, fs, thread};

use anyhow::{Result, bail};
use fastrand::Rng;
use nix::sys::signal::Signal;
use ordercast_daemon::config::ShaperSection;

use self::generators::Generators;
use self::meter::Meter;
use self::observer::Observer;
use self::totals::UncheckedTotals;
use crate::args::BenchArgs;
use crate::clock::{Clock, MILLISECOND_NS};
use crate::cluster::command::FORMATION_TIMEOUT;
use crate::cluster::{ClusterOptions, LocalCluster};
use crate::fault_record::FaultRecord;
use crate::generator::protocol::{Backlog, Command};
use crate::host_result::{HostConditions, HostResult, RunParameters, remove_results};
use crate::hosts::HostGroup;
use crate::plan::Plan;
use crate::random::{Stream, create_rng};
use crate::workload::{Action, Network, Workload};

const INITIAL_JOIN_TIMEOUT: Duration = Duration::from_secs(120);
/// The initial views are complete once no client has received one for this long.
const QUIET_PERIOD_NS: u64 = 200 * MILLISECOND_NS;
/// Time for the start of the load to reach every generator.
const START_DELAY_NS: u64 = 200 * MILLISECOND_NS;

struct Run<'a> {
    plan: &'a Plan,
    hosts: &'a mut HostGroup,
    is_quiet: bool,
    clock: Clock,
    /// Dropped before `generators`, because the daemons would otherwise order the disconnect of every client.
    cluster: LocalCluster,
    generators: Generators,
    meter: Meter,
    observer: Observer,
    target_rng: Rng,
    faults: Vec<FaultRecord>,
    /// Daemons on this host that exited without a fault.
    crashed_daemons: Vec<usize>,
    failures: Vec<String>,
}

/// Runs this host's part of the workload, and leaves its histories in `directory`.
pub fn run_workload(args: &BenchArgs, plan: &Plan, hosts: &mut HostGroup, directory: &Path) -> Result<HostResult> {
    let workload = &plan.workload;
    let options = ClusterOptions {
        shaper: create_shaper_section(workload),
        // Daemons that share a host also share its link and its failures, so the ring must not concentrate there.
        failure_domain_count: match workload.failure_domain_count {
            0 if hosts.get_host_count() > 1 => hosts.get_host_count(),
            count => count,
        },
        cpus: args.daemon_cpus,
        placement: hosts.place_daemons(workload.daemon_count)?,
        ..args.daemon.create_options(directory.to_owned(), workload.daemon_count)?
    };
    let mut cluster = LocalCluster::start(options)?;
    remove_results(directory)?;
    let formation_ms = cluster.wait_until_formed(FORMATION_TIMEOUT)?.as_secs_f64() * 1000.0;
    let first_estimate = hosts.estimate_clock()?;
    let clock = first_estimate.clock;
    let mut run = Run {
        generators: Generators::start(args, plan, &cluster, clock, hosts.own_index, directory)?,
        plan,
        hosts,
        is_quiet: args.quiet,
        clock,
        cluster,
        meter: Meter::default(),
        observer: Observer::default(),
        target_rng: create_rng(workload.seed, Stream::FaultTargets),
        faults: Vec::new(),
        crashed_daemons: Vec::new(),
        failures: Vec::new(),
    };
    run.print_progress(format_args!("{} daemons formed a cluster in {formation_ms:.0} ms", workload.daemon_count));
    let initial_join_ms = run.connect_clients()?;
    run.print_progress(format_args!(
        "{} clients joined their groups in {initial_join_ms:.0} ms",
        workload.client_count
    ));

    let load_start_ns = run.hosts.combine_values(clock.read_ns(), u64::max)? + START_DELAY_NS;
    let usage = run.run_load(load_start_ns)?;
    let drain_start = Instant::now();
    run.drain_clients()?;
    run.print_progress(format_args!("the drain took {} ms", drain_start.elapsed().as_millis()));
    run.observer.poll_cluster(&run.cluster, clock, &run.faults);
    run.detect_exits()?;
    let outcomes = run.generators.send_query(&Command::Finish)?;
    let own_totals = UncheckedTotals::new(&outcomes, usage.data_path.clone());
    let totals = run.hosts.combine_values(own_totals, UncheckedTotals::merge_with)?;
    if run.hosts.get_host_count() > 1 {
        run.print_progress(format_args!("{totals}"));
    }

    // All hosts end their daemons now. Any that outlived the others would load the network with probes of every host.
    let config = run.cluster.get_config().node.clone();
    drop(run.cluster);
    let clock_error_ns = first_estimate.bound_error_until(&run.hosts.estimate_clock()?);
    Ok(HostResult {
        host_index: run.hosts.own_index,
        run: RunParameters {
            workload: workload.clone(),
            host_count: run.hosts.get_host_count(),
            load_start_ns,
            ring_size: config.settings.ring_size.min(workload.daemon_count),
            commit_copies: config.settings.commit_copies,
            removal_timeout_ns: config.settings.removal_timeout.as_nanos() as u64,
            retention_bytes: config.tuning.retention_bytes,
            daemon_overrides: args.daemon.daemon_overrides.iter().map(ToString::to_string).collect(),
        },
        conditions: HostConditions {
            cpu_model: read_cpu_model().unwrap_or_else(|| "unknown".to_owned()),
            cpu_count: thread::available_parallelism()?.get(),
            daemon_count: usage.daemons.len(),
            transport: args.transport,
            generator_count: outcomes.len(),
            generator_wake_interval_us: run.generators.wake_interval_us,
            generator_nice: run.generators.is_nice_set.then_some(args.generators.generator_nice),
            clock_error_ns,
        },
        formation_ms,
        initial_join_ms,
        faults: run.faults,
        usage,
        events: run.observer.log,
        outcomes,
        failures: run.failures,
    })
}

impl Run<'_> {
    /// Returns the milliseconds until the last client had its last view.
    fn connect_clients(&mut self) -> Result<f64> {
        self.hosts.wait_for_hosts()?;
        let (clock, start_ns) = (self.clock, self.clock.read_ns());
        let mut last_activity_ns = 0;
        // The last step waits for the views that the joins of other hosts cause.
        for (command, quiet_period_ns) in
            [(Some(Command::Connect), 0), (Some(Command::JoinGroups), 0), (None, QUIET_PERIOD_NS)]
        {
            command.map_or(Ok(()), |command| self.generators.send_command(&command))?;
            let is_quiet = |backlog: &Backlog| clock.read_ns() >= backlog.last_activity_ns + quiet_period_ns;
            let backlog = self.generators.wait_for_clients(INITIAL_JOIN_TIMEOUT, is_quiet)?;
            self.detect_exits()?;
            let backlog = self.hosts.combine_values(backlog, Backlog::merge_with)?;
            if let Some(description) = backlog.pending_step {
                bail!("the initial joins did not complete within {INITIAL_JOIN_TIMEOUT:?}: {description}");
            }
            last_activity_ns = backlog.last_activity_ns;
        }
        Ok(last_activity_ns.saturating_sub(start_ns) as f64 / MILLISECOND_NS as f64)
    }

    /// Reports each daemon whose exit no fault explains.
    fn detect_exits(&mut self) -> Result<()> {
        let killed_daemons = self.list_affected_daemons(|action| action == Action::Kill);
        let stopped_daemons = self.list_affected_daemons(|action| action == Action::Stop);
        for (index, status) in self.cluster.poll_exits()? {
            let is_expected = killed_daemons.contains(&index) && status.signal() == Some(Signal::SIGKILL as i32)
                || stopped_daemons.contains(&index) && status.success();
            if !is_expected && !self.crashed_daemons.contains(&index) {
                self.crashed_daemons.push(index);
                self.add_failure(self.cluster.describe_exit(index, status));
            }
        }
        Ok(())
    }

    fn add_failure(&mut self, description: String) {
        eprintln!("failure: {description}");
        self.failures.push(description);
    }

    fn print_progress(&self, line: fmt::Arguments<'_>) {
        if !self.is_quiet {
            eprintln!("{line}");
        }
    }
}

/// Returns `None` if the workload neither impairs the network nor has a network fault.
fn create_shaper_section(workload: &Workload) -> Option<ShaperSection> {
    let has_network_fault =
        workload.expand_faults().iter().any(|fault| matches!(fault.action, Action::Partition | Action::Loss));
    let Network { one_way_delay_us, jitter_us, loss_percent, duplicate_percent } = workload.network;
    let section = ShaperSection { one_way_delay_us, jitter_us, loss_percent, duplicate_percent, seed: workload.seed };
    (has_network_fault || workload.network != Network::default()).then_some(section)
}

fn read_cpu_model() -> Option<String> {
    let text = fs::read_to_string("/proc/cpuinfo").ok()?;
    Some(text.lines().find_map(|line| line.strip_prefix("model name")?.split_once(':'))?.1.trim().to_owned())
}
