//! `ordercast stop`.

use std::thread;

use anyhow::{Context, bail, ensure};
use ordercast::limits::DAEMON_GROUP;
use ordercast::{Connection, Error, Event, NoticeReason, ViewCause};
use ordercast_daemon::admin::State;

use crate::client::retry_refusals;
use crate::escape::join_names;
use crate::output::{VariantName, write_diagnostic};
use crate::socket::SocketArgs;
use crate::wait::POLL_INTERVAL;

#[derive(clap::Args)]
pub struct StopArgs {
    #[command(flatten)]
    daemon: SocketArgs,
    /// Stop every daemon. To stop one, send it SIGTERM
    #[arg(long, required = true)]
    cluster: bool,
}

pub fn run_stop(StopArgs { daemon, .. }: StopArgs) -> anyhow::Result<()> {
    let report = daemon.query_status()?;
    let state = report.status.state;
    ensure!(state == State::Active, "the daemon's state is {}, expected active", VariantName(state));
    // The notice of this connection states the outcome, and its views name the daemons that fail meanwhile.
    let mut connection = Connection::connect(&daemon.socket)?;
    daemon.allow_daemon_group(connection.get_connection_id())?;
    retry_refusals(&mut connection, |connection| connection.join(DAEMON_GROUP))?;
    daemon.request_cluster_stop()?;
    if !report.absent_hosts.is_empty() {
        let names = join_names(&report.absent_hosts);
        write_diagnostic(format!("ordercast: these hosts are not in the cluster, and get no request: {names}"));
    }
    let failed_names = wait_for_notice(&mut connection).context("the cluster may not have stopped")?;
    let is_stopping = |state| matches!(state, State::Stopping | State::Stopped);
    while daemon.query_status().is_ok_and(|report| is_stopping(report.status.state)) {
        thread::sleep(POLL_INTERVAL);
    }
    ensure!(
        failed_names.is_empty(),
        "these daemons were removed as failed, so they may still run, and their accepted sends may be lost: {}",
        join_names(&failed_names)
    );
    Ok(())
}

/// Returns the daemons that were removed as failed before the notice `daemon_stopped`.
fn wait_for_notice(connection: &mut Connection) -> anyhow::Result<Vec<String>> {
    let mut failed_names = Vec::new();
    loop {
        match connection.receive(None) {
            Ok(Event::View(view)) if view.cause == ViewCause::DaemonFailed => {
                // A daemon's member name has an empty client name.
                failed_names
                    .extend(view.changed.iter().filter_map(|member| member.name.strip_prefix('@')).map(String::from));
            }
            Ok(Event::JoinRefused { reason, .. }) => {
                bail!("cannot join {DAEMON_GROUP} to report failed daemons: {reason}")
            }
            Ok(_) => {}
            Err(Error::Disconnected(NoticeReason::DaemonStopped)) => return Ok(failed_names),
            Err(error) => bail!(error),
        }
    }
}
