//! The workload runner and the local cluster launcher.
//!
//! A run has three stages. [`run`] drives the daemons and the [`generator`] processes of one host, which leave
//! histories and a [`host_result`] in a directory. [`hosts`] brings the files of other hosts there. [`report`] checks
//! the histories and computes the figures.

mod args;
mod channel;
mod clock;
mod cluster;
mod fault_record;
mod generator;
mod histogram;
mod host_result;
mod hosts;
mod interrupt;
mod names;
mod parallel;
mod payload;
#[cfg(feature = "peers")]
mod peer;
mod process;
mod readiness;
mod report;
mod run;

use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
pub use args::BenchArgs;
pub use cluster::command::{ClusterArgs, run_cluster};
pub use cluster::{ClusterOptions, LocalCluster};
pub use ordercast_daemon::config::RingSize;
pub use ordercast_workload::overrides::Override;
use ordercast_workload::{overrides, plan, random, schedule, workload};
use serde::Serialize;

use crate::cluster::format_daemon_name;
use crate::host_result::remove_results;
use crate::hosts::HostGroup;
use crate::interrupt::{install_signal_handlers, is_interrupted, run_interruptibly};
use crate::plan::Plan;
use crate::process::raise_descriptor_limit;
use crate::workload::Workload;

/// Runs `ordercast bench`. The exit code is 0 only if the run had no violation.
pub fn run_bench(args: BenchArgs) -> Result<ExitCode> {
    if args.generator {
        return generator::run_generator().context("a generator failed").map(|()| ExitCode::SUCCESS);
    }
    install_signal_handlers()?;
    let Some(workload_path) = &args.file else { return report_run(&args, args.merge.clone()) };
    let seed_override = args.seed.map(|seed| Override::new("seed", seed));
    let overrides: Vec<_> = args.workload_overrides.iter().cloned().chain(seed_override).collect();
    let plan = Plan::new(Workload::load(workload_path, &overrides)?)?;
    if args.dry_run {
        writeln!(io::stdout(), "{}", serde_json::to_string_pretty(&plan.workload)?)?;
        return Ok(ExitCode::SUCCESS);
    }
    if let Some(path) = args.report.as_ref().filter(|_| args.hosts.host_index.unwrap_or(0) == 0) {
        // A bad path fails now instead of after the run, and no earlier report remains if the run fails.
        File::create(path).with_context(|| format!("cannot create the report {path:?}"))?;
    }
    if let Some(directory) = &args.directory {
        return run_in_directory(&args, &plan, directory.clone());
    }
    let temporary_directory = tempfile::Builder::new().prefix("ordercast-bench-").tempdir()?;
    let directory = temporary_directory.path().to_owned();
    let result = run_in_directory(&args, &plan, directory.clone());
    let has_logs = directory.join(format!("{}.log", format_daemon_name(args.hosts.host_index.unwrap_or(0)))).exists();
    // A failure may not repeat, so its logs are kept. The histories are too large for that.
    if !matches!(result, Ok(ExitCode::SUCCESS)) && has_logs && !is_interrupted() && remove_results(&directory).is_ok() {
        eprintln!("the daemons' logs are in {:?}", temporary_directory.keep());
    }
    result
}

fn run_in_directory(args: &BenchArgs, plan: &Plan, directory: PathBuf) -> Result<ExitCode> {
    raise_descriptor_limit()?;
    #[cfg(feature = "peers")]
    if let Some(peer) = args.peer {
        let report = peer::run_peer(peer, args, plan, &directory)?;
        return write_report(args, &report, report.violation_count);
    }
    let mut hosts = HostGroup::connect(&args.hosts, &format!("{:?} {:?}", plan.workload, args.daemon))?;
    let result = run::run_workload(args, plan, &mut hosts, &directory)?;
    result.write_file(&directory)?;
    let exit_code = if result.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE };
    if args.hosts.no_collect {
        return Ok(exit_code);
    }
    let (is_first_host, is_quiet, directories) = (hosts.own_index == 0, args.quiet, vec![directory.clone()]);
    run_interruptibly(move || hosts.collect_files(&result, &directory, is_quiet))?;
    if is_first_host { report_run(args, directories) } else { Ok(exit_code) }
}

fn report_run(args: &BenchArgs, directories: Vec<PathBuf>) -> Result<ExitCode> {
    let report = run_interruptibly(move || report::build_report(&directories))?;
    write_report(args, &report, report.violation_count)
}

fn write_report(args: &BenchArgs, report: &(impl Serialize + Display), violation_count: u64) -> Result<ExitCode> {
    if let Some(path) = &args.report {
        fs::write(path, serde_json::to_string_pretty(report)? + "\n")
            .with_context(|| format!("cannot write the report {path:?}"))?;
    }
    write!(io::stdout(), "{report}")?;
    Ok(if violation_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
