//! Connects the history to the rest of an incarnation.

use std::net::SocketAddr;

use super::Participant;
use crate::format::messages::history::HistoryMessage;
use crate::history::{Environment, History, HistoryStore};
use crate::transport::context::Context;

impl Participant {
    /// A daemon that has diverged or is behind its own past can have messages at wrong positions.
    fn has_valid_history(&self) -> bool {
        let has_diverged = self.replica.get_upstream().is_some_and(|upstream| upstream.has_diverged());
        !has_diverged && !self.delivery.has_failed && !self.is_rolled_back()
    }

    #[inline]
    fn run_history(
        &mut self,
        is_stopping: bool,
        is_available: bool,
        action: impl FnOnce(&mut History, &Environment, &mut HistoryStore),
    ) {
        if !self.has_valid_history() {
            return;
        }
        let is_busy = self.replica.get_upstream().is_some_and(|upstream| upstream.has_unapplied_entries());
        let is_exiting = is_stopping && self.is_removed && !self.replica.is_awaiting_successor();
        let ((store, sequencer, payloads, successors), ring) =
            (self.replica.get_history_store_mut(), self.delivery.ring.as_ref());
        let label = self.delivery.inherited_failure_domain.as_ref().unwrap_or(&self.identity.failure_domain);
        let environment = Environment {
            members: ring.map_or(&[], |ring| &ring.members),
            followers: &self.delivery.followers,
            successors,
            ring_epoch: ring.map_or(0, |ring| ring.epoch),
            failure_domain: label,
            failure_count: self.delivery.failure_count,
            sequencer,
            payloads,
            is_busy,
            is_available,
            is_stopping,
            is_exiting,
            ..Environment::default()
        };
        action(&mut self.history, &environment, store);
    }

    pub fn handle_history_message(
        &mut self,
        context: &mut Context,
        declines_offers: bool,
        source: SocketAddr,
        message: HistoryMessage,
    ) {
        self.run_history(declines_offers, true, |history, environment, store| {
            history.handle_message(context, environment, store, source, message)
        });
    }

    pub fn poll_history(&mut self, context: &mut Context, is_stopping: bool, is_available: bool) {
        self.run_history(is_stopping, is_available, |history, environment, store| {
            history.poll_output(context, environment, store)
        });
    }

    /// Ends this incarnation, and returns its part of the history if the next one may serve that. The removal of a
    /// replica can precede its own detection of a divergence.
    pub fn take_history_store(&mut self, context: &Context) -> Option<HistoryStore> {
        let may_have_diverged = self.is_removed && self.replica.get_upstream().is_some();
        (self.has_valid_history() && !may_have_diverged).then(|| self.replica.take_history_store(context))
    }

    /// Whether a daemon that its stop has removed may exit.
    pub fn has_handed_over_history(&self) -> bool {
        !self.has_valid_history() || self.history.is_handed_over()
    }
}
