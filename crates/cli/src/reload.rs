//! `ordercast reload`.

use std::fs;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use nix::sys::signal::{Signal, kill};
use nix::sys::socket::{getsockopt, sockopt};
use nix::unistd::Pid;
use ordercast_daemon::ConfigSource;

use crate::escape::join_names;
use crate::output::write_output;
use crate::socket::SocketArgs;
use crate::wait::retry_until_timeout;

/// The protocol version of the first build whose status has `config_path`.
const CONFIG_PATH_MIN_VERSION: u8 = 7;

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
        Some(path) => find_daemon(path)?,
        None => args.daemon,
    };
    // The reply shows that the socket is a daemon's, but its `process_id` can belong to another PID namespace.
    daemon.query_status()?;
    let process_id = getsockopt(&UnixStream::connect(&daemon.socket)?, sockopt::PeerCredentials)?.pid();
    ensure!(process_id > 0, "the daemon at {:?} runs in another PID namespace", daemon.socket);
    kill(Pid::from_raw(process_id), Signal::SIGHUP)
        .with_context(|| format!("cannot send SIGHUP to the daemon's process {process_id}"))?;
    let report = retry_until_timeout(args.timeout, || {
        let report = daemon.query_status()?;
        ensure!(!report.is_reloading, "the daemon is reloading its configuration");
        Ok(report)
    })?;
    if let Some(error) = report.reload_error {
        bail!("the daemon refused the reload, and keeps its previous configuration: {error}");
    }
    if !report.restart_keys.is_empty() {
        write_output(format!("these keys take effect at a restart: {}\n", join_names(&report.restart_keys)))?;
    }
    Ok(())
}

/// The file can be damaged, or have another `socket_path` for the next restart. The daemon that reads it must get the
/// reload even then, because it reports the outcome to `wait`, `status` and `hosts`.
fn find_daemon(config_path: &Path) -> anyhow::Result<SocketArgs> {
    let default_socket = ordercast::get_default_socket_path();
    let absolute_path = ConfigSource::from_path(config_path).format_absolute_path();
    let is_same_file = |path: &String| {
        let real_paths = fs::canonicalize(path).ok().zip(fs::canonicalize(config_path).ok());
        Some(path) == absolute_path.as_ref() || real_paths.is_some_and(|(first, second)| first == second)
    };
    let find_selected_daemon = || {
        let daemon = SocketArgs { socket: ConfigSource::read_socket_path(config_path)? };
        let report = daemon.query_status()?;
        // A file that has lost its `socket_path` selects the default socket.
        if daemon.socket != default_socket || report.build_info.protocol_versions.max < CONFIG_PATH_MIN_VERSION {
            return Ok(daemon);
        }
        match report.config_path {
            Some(path) if is_same_file(&path) => Ok(daemon),
            Some(path) => bail!("the daemon at {default_socket:?} reads {path:?}, and not {config_path:?}"),
            None => bail!("the daemon at {default_socket:?} reads no file, so it cannot apply {config_path:?}"),
        }
    };
    find_selected_daemon().or_else(|error| {
        let sockets = ConfigSource::recover_socket_path(config_path).into_iter();
        (sockets.chain([default_socket.clone()]).map(|socket| SocketArgs { socket }))
            .find(|daemon| {
                daemon.query_status().is_ok_and(|report| report.config_path.as_ref().is_some_and(is_same_file))
            })
            .ok_or_else(|| error.context("no daemon was reloaded; if one runs, pass its socket as --socket"))
    })
}
