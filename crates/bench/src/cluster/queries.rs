//! Admin queries to a cluster's daemons, and waits for their status.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use ordercast_daemon::admin::{Metrics, Query, Reply, State, Status, StatusReport, query_daemon};

use super::{LocalCluster, format_daemon_name};
use crate::interrupt::wait_until;
use crate::parallel::run_in_parallel;

const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_PARALLEL_QUERY_COUNT: usize = 64;

impl LocalCluster {
    /// Waits until every daemon is active, sees all others as active and knows of every replica.
    /// Returns the time since the first process was started.
    pub fn wait_until_formed(&mut self, timeout: Duration) -> Result<Duration> {
        let daemon_count = self.options.daemon_count;
        let is_formed = |status: &Status| {
            has_stable_membership(status, daemon_count)
                && status.is_ring_complete
                && status.replica_count >= status.target_replica_count
        };
        let result = self.wait_for_status(self.get_local_indices(), timeout, is_formed);
        result.context("the cluster did not form")?;
        Ok(self.start_time.elapsed())
    }

    /// Waits until each of the daemons has reported an expected status. Fails at once if one of them has exited.
    pub fn wait_for_status(
        &mut self,
        mut indices: Vec<usize>,
        timeout: Duration,
        is_expected: impl Fn(&Status) -> bool + Sync,
    ) -> Result<()> {
        let mut reason = String::new();
        let is_done = wait_until(timeout, || {
            if let Some((index, status)) = self.poll_exits()?.into_iter().find(|(index, _)| indices.contains(index)) {
                bail!("{}", self.describe_exit(index, status));
            }
            // One query at a time until it succeeds, so that the queries do not delay what they wait for.
            let mut batch_size = 1;
            while !indices.is_empty() {
                let batch = indices.split_off(indices.len().saturating_sub(batch_size));
                if let Err(error) = self.check_statuses(&batch, &is_expected) {
                    reason = format!("{error:#}");
                    indices.extend(batch);
                    return Ok(false);
                }
                batch_size = MAX_PARALLEL_QUERY_COUNT;
            }
            Ok(true)
        })?;
        ensure!(is_done, "after {timeout:?}, {reason}");
        Ok(())
    }

    /// Queries the daemons in parallel, because a member of a large ring takes up to 20 ms to answer.
    fn check_statuses(&self, indices: &[usize], is_expected: &(impl Fn(&Status) -> bool + Sync)) -> Result<()> {
        run_in_parallel(indices.iter(), indices.len(), |&index| {
            let status = self.query_status(index)?.status;
            ensure!(is_expected(&status), describe_status(&status));
            Ok(())
        })
    }

    /// Fails if the daemon does not answer, or answers with an error.
    pub fn query_daemon(&self, index: usize, query: &Query) -> Result<Reply> {
        let result = query_daemon(&self.get_socket_path(index), query, QUERY_TIMEOUT);
        result.with_context(|| format!("cannot query {}", format_daemon_name(index)))
    }

    pub fn query_status(&self, index: usize) -> Result<StatusReport> {
        match self.query_daemon(index, &Query::Status)? {
            Reply::Status(report) => Ok(*report),
            reply => bail!("expected a status, received {reply:?}"),
        }
    }

    pub fn query_metrics(&self, index: usize) -> Result<Metrics> {
        query_metrics(&self.get_socket_path(index))
            .with_context(|| format!("cannot query {}", format_daemon_name(index)))
    }
}

pub fn query_metrics(socket_path: &Path) -> Result<Metrics> {
    match query_daemon(socket_path, &Query::Metrics, QUERY_TIMEOUT)? {
        Reply::Metrics(metrics) => Ok(*metrics),
        reply => bail!("expected metrics, received {reply:?}"),
    }
}

/// Whether the daemon is active, and its cluster has exactly `daemon_count` daemons, all active.
pub fn has_stable_membership(status: &Status, daemon_count: usize) -> bool {
    status.state == State::Active && status.active_daemon_count == daemon_count && status.daemons.len() == daemon_count
}

fn describe_status(status: &Status) -> String {
    let Status { name, state, active_daemon_count, daemons, ring, .. } = status;
    let (daemon_count, ring_length) = (daemons.len(), ring.len());
    format!(
        "{name} is {state:?}, with {active_daemon_count} of {daemon_count} daemons active and a ring of {ring_length}"
    )
}
