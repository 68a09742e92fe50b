//! `ordercast stop`.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;

use anyhow::{Context, anyhow, bail, ensure};
use ordercast::limits::DAEMON_GROUP;
use ordercast::{Connection, Error, Event, JoinRefusal, Member, NoticeReason, ViewCause};
use ordercast_daemon::admin::{Event as ClusterEvent, RemovalReason, State, StatusReport, StopOutcome};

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

#[derive(Default)]
struct StopFailures {
    daemon_names: BTreeSet<String>,
    /// A daemon reports the replays that it abandons by one member that it removes as a slow reader.
    client_names: Vec<String>,
    backlog_loss_names: Vec<String>,
}

pub fn run_stop(StopArgs { daemon, .. }: StopArgs) -> anyhow::Result<()> {
    let report = daemon.query_status()?;
    let state = report.status.state;
    ensure!(state == State::Active, "the daemon's state is {}, expected active", VariantName(state));
    // The notice of this connection states the outcome, and its views name the daemons that fail meanwhile.
    let mut connection = Connection::connect(&daemon.socket)?;
    daemon.allow_daemon_group(connection.get_connection_id())?;
    retry_refusals(&mut connection, |connection| connection.join(DAEMON_GROUP))?;
    let answer = wait_for_join(&mut connection)?;
    let missing_names = answer.map(|snapshot| list_missing_names(&daemon, &report, &snapshot));
    // A daemon of an earlier build refuses this query.
    let has_outcome = daemon.query_stop_outcome().is_ok();
    daemon.request_cluster_stop()?;
    let absent_names = list_absent_names(&report);
    if !absent_names.is_empty() {
        let names = join_names(&absent_names);
        write_diagnostic(format!("ordercast: these hosts are not in the cluster, and get no request: {names}"));
    }
    let mut failures = wait_for_notice(&mut connection).context("the cluster may not have stopped")?;
    if has_outcome {
        let outcome = wait_for_outcome(&daemon).context("the outcome of the stop is unknown")?;
        failures.daemon_names.extend(outcome.failed_names);
        failures.backlog_loss_names = outcome.backlog_loss_names;
        ensure!(outcome.has_generation_ended, "the outcome of the stop is unknown: this daemon has lost the cluster");
    }
    let is_stopping = |state| matches!(state, State::Stopping | State::Stopped);
    while daemon.query_status().is_ok_and(|report| is_stopping(report.status.state)) {
        thread::sleep(POLL_INTERVAL);
    }
    failures.daemon_names.extend(missing_names.map_err(|reason| {
        anyhow!("the cluster has stopped, but failures are unknown because the join of {DAEMON_GROUP} failed: {reason}")
    })?);
    let problems = [
        (
            "these daemons were removed as failed, so they may still run, their clients may lack messages, and their \
             accepted sends may be lost",
            Vec::from_iter(failures.daemon_names),
        ),
        (
            "these clients got slow_reader before their last events, and the logs of their daemons name any others",
            failures.client_names,
        ),
        (
            "clients of these daemons got slow_reader before their last events, and the daemons' logs name them",
            failures.backlog_loss_names,
        ),
    ];
    let problems = problems.iter().filter(|(_, names)| !names.is_empty());
    let messages = Vec::from_iter(problems.map(|(problem, names)| format!("{problem}: {}", join_names(names))));
    ensure!(messages.is_empty(), messages.join("; "));
    Ok(())
}

/// The daemons give their clients the backlogs after the notice, and can fail in that time too.
fn wait_for_outcome(daemon: &SocketArgs) -> anyhow::Result<StopOutcome> {
    loop {
        match daemon.query_stop_outcome()? {
            Some(outcome) => return Ok(outcome),
            None => thread::sleep(POLL_INTERVAL),
        }
    }
}

/// Returns the reason of each daemon's last removal among the recent events.
fn collect_removals(report: &StatusReport) -> BTreeMap<&String, RemovalReason> {
    BTreeMap::from_iter(report.recent_events.iter().filter_map(|recent| match &recent.event {
        ClusterEvent::Removal { daemon, reason } => Some((daemon, *reason)),
        _ => None,
    }))
}

/// Lists the absent hosts, and the non-voters that have recently failed and not returned.
fn list_absent_names(report: &StatusReport) -> Vec<String> {
    let mut removals = collect_removals(report);
    removals.retain(|_, reason| *reason != RemovalReason::GracefulStop);
    report.status.daemons.iter().for_each(|daemon| _ = removals.remove(&daemon.name));
    BTreeSet::from_iter(report.absent_hosts.iter().chain(removals.into_keys())).into_iter().cloned().collect()
}

/// A daemon's member name has an empty client name.
fn iterate_daemon_names(members: &[Member]) -> impl Iterator<Item = &str> {
    members.iter().filter_map(|member| member.name.strip_prefix('@'))
}

/// Lists the daemons of `report` that the later `snapshot` lacks, except those that are known to have stopped gracefully.
fn list_missing_names(daemon: &SocketArgs, report: &StatusReport, snapshot: &[Member]) -> Vec<String> {
    let present_names = BTreeSet::from_iter(iterate_daemon_names(snapshot));
    let later_report = daemon.query_status().ok();
    let removals = later_report.as_deref().map(collect_removals).unwrap_or_default();
    let is_missing = |name: &&String| {
        !present_names.contains(name.as_str()) && removals.get(name) != Some(&RemovalReason::GracefulStop)
    };
    report.status.daemons.iter().map(|daemon| &daemon.name).filter(is_missing).cloned().collect()
}

/// Returns the members in the connection's own join view, or the reason of the refusal.
fn wait_for_join(connection: &mut Connection) -> anyhow::Result<Result<Vec<Member>, JoinRefusal>> {
    loop {
        match connection.receive(None).context("the stop was not requested")? {
            Event::View(view) => return Ok(Ok(view.snapshot)),
            Event::JoinRefused { reason, .. } => return Ok(Err(reason)),
            _ => {}
        }
    }
}

/// Receives until the notice `daemon_stopped`.
fn wait_for_notice(connection: &mut Connection) -> anyhow::Result<StopFailures> {
    let mut failures = StopFailures::default();
    loop {
        match connection.receive(None) {
            Ok(Event::View(view)) if view.cause == ViewCause::DaemonFailed => {
                failures.daemon_names.extend(iterate_daemon_names(&view.changed).map(String::from));
            }
            Ok(Event::View(view)) if view.cause == ViewCause::SlowReader => {
                failures.client_names.extend(view.changed.iter().map(|member| member.name.to_string()));
            }
            Ok(_) => {}
            Err(Error::Disconnected(NoticeReason::DaemonStopped)) => return Ok(failures),
            Err(error) => bail!(error),
        }
    }
}
