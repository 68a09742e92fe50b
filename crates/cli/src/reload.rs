//! `ordercast reload`.

use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use nix::sys::signal::{Signal, kill};
use nix::sys::socket::{getsockopt, sockopt};
use nix::unistd::Pid;
use ordercast_daemon::ConfigSource;

use crate::socket::SocketArgs;
use crate::wait::retry_until_timeout;

#[derive(clap::Args)]
pub struct ReloadArgs {
    #[command(flatten)]
    daemon: SocketArgs,
    /// Use the client socket that this configuration file selects
    #[arg(long, value_name = "FILE", conflicts_with = "socket")]
    config: Option<PathBuf>,
    /// The time after which the command fails
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

pub fn run_reload(args: ReloadArgs) -> anyhow::Result<()> {
    let daemon = match &args.config {
        Some(path) => SocketArgs { socket: ConfigSource::read_socket_path(path)? },
        None => args.daemon,
    };
    // The reply shows that the socket is a daemon's, but its `process_id` can belong to another PID namespace.
    daemon.query_status()?;
    let process_id = getsockopt(&UnixStream::connect(&daemon.socket)?, sockopt::PeerCredentials)?.pid();
    ensure!(process_id > 0, "the daemon at {:?} runs in another PID namespace", daemon.socket);
    kill(Pid::from_raw(process_id), Signal::SIGHUP)
        .with_context(|| format!("cannot send SIGHUP to the daemon's process {process_id}"))?;
    let reload_error = retry_until_timeout(args.timeout, || {
        let report = daemon.query_status()?;
        ensure!(!report.is_reloading, "the daemon is reloading its configuration");
        Ok(report.reload_error)
    })?;
    if let Some(error) = reload_error {
        bail!("the daemon refused the reload, and keeps its previous configuration: {error}");
    }
    Ok(())
}
