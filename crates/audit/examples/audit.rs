//! Runs a scenario and checks its histories. See `README.md`.

use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use clap::{Parser, ValueEnum};
use ordercast_audit::agent::Agent;
use ordercast_audit::check::{ExternalFault, Run, find_violations};
use ordercast_audit::history::read_histories;
use ordercast_audit::link::{build_namespace_command, is_in_own_namespace};
use ordercast_audit::report::Report;
use ordercast_audit::scenario::Scenario;

#[derive(Clone, Copy, ValueEnum)]
enum Mode {
    /// Runs every host's agent on this machine, then checks.
    Run,
    /// Checks the histories in the directory and its subdirectories.
    Check,
}

/// Checks Ordercast's promises under faults and load. Exits with 0 only if none was violated.
#[derive(Parser)]
struct Arguments {
    mode: Mode,
    scenario: PathBuf,
    /// The directory of the histories and logs.
    directory: PathBuf,
    /// Replaces a top-level key of the scenario, as in `--set seed=7`.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// The `ordercast` executable.
    #[arg(long, default_value = "target/release/ordercast")]
    executable: PathBuf,
    /// The cluster key. Required unless all hosts are loopback addresses.
    #[arg(long)]
    key_file: Option<PathBuf>,
    /// Runs only this host's agent, and does not check.
    #[arg(long, requires = "start_time")]
    host_index: Option<usize>,
    /// The run's start in Unix seconds, equal on all hosts.
    #[arg(long, requires = "host_index")]
    start_time: Option<u64>,
    /// A JSON array of the faults that something other than the agents applied.
    #[arg(long)]
    external_faults: Option<PathBuf>,
}

/// Each agent is a process, because the descriptor limit is per process.
fn run_all_agents(arguments: &Arguments, host_count: usize) -> Result<()> {
    let is_unused = !arguments.directory.exists() || read_histories(&arguments.directory)?.is_empty();
    ensure!(is_unused, "{:?} already has histories", arguments.directory);
    let start_time = SystemTime::now().duration_since(UNIX_EPOCH)?.as_secs() + 1;
    let mut agents = Vec::new();
    for host_index in 0..host_count {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args_os().skip(1));
        agents
            .push(command.args([format!("--host-index={host_index}"), format!("--start-time={start_time}")]).spawn()?);
    }
    // An agent that fails leaves an unfinished history, which the check reports.
    agents.iter_mut().try_for_each(|agent| agent.wait().map(drop)).context("cannot wait for an agent")
}

fn main() -> Result<ExitCode> {
    let arguments = Arguments::parse();
    let scenario = Scenario::read_file(&arguments.scenario, &arguments.overrides)?;
    match (arguments.mode, arguments.host_index.zip(arguments.start_time)) {
        (Mode::Run, Some((host_index, start_time))) => {
            let Arguments { executable, key_file, directory, .. } = arguments;
            let start = UNIX_EPOCH + Duration::from_secs(start_time);
            Agent { scenario, host_index, start, executable, key_file, directory }.run_scenario()?;
            return Ok(ExitCode::SUCCESS);
        }
        (Mode::Run, None)
            if scenario.faults.iter().any(|class| class.action.needs_namespace()) && !is_in_own_namespace() =>
        {
            let error =
                build_namespace_command().arg(std::env::current_exe()?).args(std::env::args_os().skip(1)).exec();
            return Err(error).context("cannot run unshare");
        }
        (Mode::Run, None) => run_all_agents(&arguments, scenario.hosts.len())?,
        (Mode::Check, _) => {}
    }
    let external_faults: Vec<ExternalFault> = match &arguments.external_faults {
        Some(path) => serde_json::from_slice(&std::fs::read(path).with_context(|| format!("cannot read {path:?}"))?)?,
        None => Vec::new(),
    };
    let run = Run::merge_histories(scenario, read_histories(&arguments.directory)?, &external_faults);
    let violations = find_violations(&run);
    let lines = violations.iter().map(|violation| format!("{:?}: {}\n", violation.promise, violation.evidence));
    let path = arguments.directory.join("violations.txt");
    std::fs::write(&path, lines.collect::<String>()).with_context(|| format!("cannot write {path:?}"))?;
    write!(std::io::stdout(), "{}", Report { run: &run, violations: &violations })?;
    Ok(if violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
