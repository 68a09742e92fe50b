//! `ordercast cluster`.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use ordercast_daemon::config::RingSize;

use super::{ClusterOptions, LocalCluster, format_daemon_name};
use crate::interrupt::{install_signal_handlers, is_interrupted};
use crate::overrides::Override;

pub const FORMATION_TIMEOUT: Duration = Duration::from_secs(120);
const STOP_TIMEOUT: Duration = Duration::from_secs(3);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The daemon settings that `cluster` and `bench` share.
#[derive(Clone, Debug, clap::Args)]
pub struct DaemonArgs {
    /// Number of daemons that circulate the token, or `all`
    #[arg(long, value_name = "N|all")]
    pub ring_size: Option<RingSize>,
    /// Number of replicas, with the ring members [default: one for each host, from 20 hosts]
    #[arg(long, value_name = "N")]
    pub replica_count: Option<usize>,
    /// Set a key of every daemon's configuration file, such as tuning.accelerated=false (repeatable)
    #[arg(long = "daemon-set", value_name = "KEY=VALUE")]
    pub daemon_overrides: Vec<Override>,
}

impl DaemonArgs {
    /// Returns options that run the current executable.
    pub fn create_options(&self, directory: PathBuf, daemon_count: usize) -> Result<ClusterOptions> {
        let defaults = ClusterOptions::new(std::env::current_exe()?, directory, daemon_count);
        Ok(ClusterOptions {
            ring_size: self.ring_size,
            replica_count: self.replica_count,
            daemon_overrides: self.daemon_overrides.clone(),
            ..defaults
        })
    }
}

#[derive(Debug, clap::Args)]
pub struct ClusterArgs {
    /// Number of daemons
    #[arg(long, value_name = "N")]
    daemons: usize,
    /// Directory for daemon-I.toml, .sock, .pid and .log
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    #[command(flatten)]
    daemon: DaemonArgs,
}

/// Runs daemons on loopback until the process is interrupted.
pub fn run_cluster(args: ClusterArgs) -> Result<ExitCode> {
    install_signal_handlers()?;
    let mut cluster = LocalCluster::start(args.daemon.create_options(args.directory, args.daemons)?)?;
    cluster.wait_until_formed(FORMATION_TIMEOUT)?;
    // Nothing is ordered until a majority of the admitted daemons counts for quorum.
    cluster
        .wait_for_status(Vec::from_iter(0..args.daemons), FORMATION_TIMEOUT, |status| status.voter_wait_ms == 0)
        .context("a daemon does not count for quorum")?;
    let formation_ms = cluster.start_time.elapsed().as_millis();
    let socket_path = cluster.get_socket_path(0);
    writeln!(
        io::stdout(),
        "ready: {} daemons after {formation_ms} ms; the first socket is {socket_path:?}",
        args.daemons
    )?;
    let mut reported_indices = BTreeSet::new();
    while !is_interrupted() {
        for (index, status) in cluster.poll_exits()? {
            if reported_indices.insert(index) {
                eprintln!("{} exited ({status}); see {:?}", format_daemon_name(index), cluster.get_log_path(index));
            }
        }
        std::thread::sleep(EXIT_POLL_INTERVAL);
    }
    cluster.stop_daemons(STOP_TIMEOUT)?;
    Ok(ExitCode::SUCCESS)
}
