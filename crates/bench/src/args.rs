//! The command line of `ordercast bench`.

use std::num::NonZero;
use std::path::PathBuf;

use crate::cluster::command::DaemonArgs;
use crate::generator::protocol::Transport;
use crate::overrides::Override;
use crate::process::CpuList;

#[derive(Debug, clap::Args)]
pub struct BenchArgs {
    /// The workload file (see workloads/FORMAT.md)
    #[arg(required_unless_present_any = ["merge", "generator"])]
    pub(crate) file: Option<PathBuf>,
    /// Replace the workload's seed
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(i64).range(0..))]
    pub(crate) seed: Option<i64>,
    /// Set a key of the workload, such as message_rate=20000 or network.loss_percent=1 (repeatable)
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub(crate) workload_overrides: Vec<Override>,
    #[command(flatten)]
    pub(crate) daemon: DaemonArgs,
    /// Run the workload on another system, which must be installed. It needs root
    #[cfg(feature = "peers")]
    #[arg(long, value_enum, value_name = "NAME")]
    #[arg(conflicts_with_all = ["merge", "hosts", "ring_size", "replica_count", "transport", "generator_wake_interval_us"])]
    pub(crate) peer: Option<crate::peer::Peer>,
    /// Write the JSON report to this file
    #[arg(long, value_name = "FILE")]
    pub(crate) report: Option<PathBuf>,
    /// Keep the configuration, logs and histories in this directory [default: a temporary one]
    #[arg(long, value_name = "DIR")]
    pub(crate) directory: Option<PathBuf>,
    /// Validate the workload, print it as JSON with the overrides applied, and run nothing
    #[arg(long)]
    pub(crate) dry_run: bool,
    /// Print no progress lines
    #[arg(long)]
    pub(crate) quiet: bool,
    /// How clients exchange frames with their daemon
    #[arg(long, value_enum, default_value = "shm")]
    pub(crate) transport: Transport,
    /// Run the daemons on these CPUs, such as 0-11
    #[arg(long, value_name = "LIST")]
    pub(crate) daemon_cpus: Option<CpuList>,
    #[command(flatten)]
    pub(crate) generators: GeneratorArgs,
    #[command(flatten)]
    pub(crate) hosts: HostArgs,
    /// Check and report an earlier run, from the --directory of each of its hosts
    #[arg(long, value_name = "DIR", num_args = 1.., conflicts_with = "file")]
    pub(crate) merge: Vec<PathBuf>,
    /// Run as a generator process of another `bench`
    #[arg(long, hide = true)]
    pub(crate) generator: bool,
}

#[derive(Debug, clap::Args)]
pub struct GeneratorArgs {
    /// Run the generator processes on these CPUs
    #[arg(long, value_name = "LIST")]
    pub generator_cpus: Option<CpuList>,
    /// Generator processes on this host [default: enough for the descriptors and the delivery rate]
    #[arg(long, value_name = "N")]
    pub generator_count: Option<NonZero<usize>>,
    /// Least time between two wake-ups of a generator. It saves CPU and adds latency
    /// [default: 25 per generator, or 0 with fewer than 4]
    #[arg(long, value_name = "MICROSECONDS")]
    pub generator_wake_interval_us: Option<u16>,
    /// Nice value of the generators' event loops, where permitted
    #[arg(long, value_name = "N", default_value_t = -10, allow_negative_numbers = true)]
    #[arg(value_parser = clap::value_parser!(i32).range(-20..=19))]
    pub generator_nice: i32,
}

#[derive(Debug, clap::Args)]
pub struct HostArgs {
    /// Spread the run over these hosts. Run the same command on each, with its own --host-index
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', requires = "host_index")]
    pub hosts: Vec<String>,
    /// This host's index in --hosts, from 0. Host 0 checks the histories and reports
    #[arg(long, value_name = "N", requires = "hosts")]
    pub host_index: Option<usize>,
    /// With --hosts: host 0 listens on this TCP port, and each host's daemons use the UDP ports after it
    #[arg(long, value_name = "PORT", default_value_t = 4900, value_parser = clap::value_parser!(u16).range(1..))]
    pub base_port: u16,
    /// With --hosts: leave each history in its host's --directory for --merge, instead of sending it to host 0
    #[arg(long, requires_all = ["hosts", "directory"])]
    pub no_collect: bool,
}
