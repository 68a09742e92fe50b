//! Tells `stop --cluster` what has happened after the notice of its connection.

use std::time::Duration;

use ordercast_core::status::State;

use super::EventLoop;
use crate::admin::StopOutcome;
use crate::clock::read_clock;

/// How long the exit waits for a command that has been killed or paused.
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(5);

impl EventLoop {
    /// Answers [`Query::StopOutcome`](crate::admin::Query::StopOutcome).
    pub(super) fn take_stop_outcome(&mut self) -> Option<StopOutcome> {
        self.history.failed_names.get_or_insert_default();
        let failed_names = self.history.failed_names.take_if(|_| self.node.get_state() == State::Stopped)?;
        let has_generation_ended = self.node.has_stop_ended_generation();
        let backlog_loss_names = Vec::from_iter(std::mem::take(&mut self.history.backlog_loss_names));
        Some(StopOutcome { has_generation_ended, failed_names: Vec::from_iter(failed_names), backlog_loss_names })
    }

    /// Returns whether the exit still waits for that query. The maintenance wakes the loop.
    pub(super) fn poll_outcome_wait(&mut self) -> bool {
        let now = read_clock();
        self.history.failed_names.is_some() && now < *self.outcome_deadline.get_or_insert(now + OUTCOME_TIMEOUT)
    }
}
