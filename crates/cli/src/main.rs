//! The `ordercast` command. Each subcommand has a module, or forwards to the crate that implements it.

mod allocator;
mod client;
mod clients;
mod cluster_groups;
mod config;
mod data_path;
mod escape;
mod groups;
mod hosts;
mod init_process;
mod latency;
mod lines;
mod listen;
mod output;
mod reload;
mod send;
mod socket;
mod status;
mod stop;
mod top;
mod wait;

use std::process::ExitCode;
use std::sync::LazyLock;

use clap::{CommandFactory, Parser};

static VERSION: LazyLock<String> = LazyLock::new(|| ordercast_daemon::admin::get_build_info().to_string());

/// Ordered, reliable group messaging for hundreds of machines
#[derive(Parser)]
#[command(name = "ordercast", version = &**VERSION)]
enum Command {
    /// Run one daemon in the foreground
    Daemon(config::DaemonArgs),
    /// Run several daemons on loopback until interrupted
    Cluster(ordercast_bench::ClusterArgs),
    /// Send each line of standard input as one message
    Send(send::SendArgs),
    /// Join groups and print each event
    Listen(listen::ListenArgs),
    /// Print a daemon's role and state, the cluster's membership and recent events
    Status(socket::ReportArgs),
    /// Ask every daemon for its state, build, keys and host list, and name those that do not answer
    Hosts(socket::ReportArgs),
    /// Ask every daemon which stage and which host make messages slow now
    Latency(socket::ReportArgs),
    /// List the groups that have a member on a daemon, busiest first
    Groups(groups::GroupsArgs),
    /// List a daemon's clients, or the busiest of the cluster
    Clients(clients::ClientsArgs),
    /// Show a live view of the ring
    Top(top::TopArgs),
    /// Wait until a daemon is active, its ring is complete and the cluster uses its host list, timeouts and protocol version
    Wait(wait::WaitArgs),
    /// Make a daemon reload its configuration, and fail if it refuses
    Reload(reload::ReloadArgs),
    /// Stop every daemon, after every accepted send is delivered
    Stop(stop::StopArgs),
    /// Start a cluster, run a workload on it and check every delivery
    Bench(Box<ordercast_bench::BenchArgs>),
    /// Generate a cluster key
    Keygen(config::KeygenArgs),
    /// Validate a configuration file and its key file
    CheckConfig(config::CheckConfigArgs),
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    // Those two have their own handlers, which first stop their child processes.
    if !matches!(command, Command::Cluster(_) | Command::Bench(_)) {
        init_process::restore_default_signal_actions()?;
    }
    match command {
        Command::Cluster(args) => return ordercast_bench::run_cluster(args),
        Command::Bench(args) => return ordercast_bench::run_bench(*args),
        Command::Daemon(args) => config::run_daemon(args)?,
        Command::Send(args) => send::run_send(args)?,
        Command::Listen(args) => listen::run_listen(args)?,
        Command::Status(args) => status::run_status(args)?,
        Command::Hosts(args) => hosts::run_hosts(args)?,
        Command::Latency(args) => latency::run_latency(args)?,
        Command::Groups(args) => groups::run_groups(args)?,
        Command::Clients(args) => clients::run_clients(args)?,
        Command::Top(args) => top::run_top(args)?,
        Command::Wait(args) => wait::run_wait(args)?,
        Command::Reload(args) => reload::run_reload(args)?,
        Command::Stop(args) => stop::run_stop(args)?,
        Command::Keygen(args) => config::run_keygen(args)?,
        Command::CheckConfig(args) => config::run_check_config(args)?,
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Command::command(), "ordercast", &mut script);
            output::write_output(script)?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn main() -> ExitCode {
    match run_command(Command::parse()) {
        Ok(exit_code) => exit_code,
        Err(error) if error.is::<output::OutputClosed>() => ExitCode::SUCCESS,
        Err(error) => {
            output::write_diagnostic(format!("ordercast: {}", escape::escape_message(&format!("{error:#}"))));
            ExitCode::FAILURE
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn argument_definitions_are_consistent() {
        Command::command().debug_assert();
    }
}
