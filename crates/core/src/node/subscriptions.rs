//! The node's interface for the capabilities `subscriptions` and `resending`.
//!
//! Each method with `cost_bytes` queues a request, for which [`Output::confirm_request`](crate::Output::confirm_request)
//! follows in order.

use std::time::Duration;

use ordercast_wire::predecessor::Predecessor;
use ordercast_wire::session::JoinRefusal;
use ordercast_wire::subscription::{Prefix, Start, Target};

use crate::node::lifecycle::NodeState;
use crate::{ClientKey, Node, ResumptionError};

/// A stop waits for backlogs for at most the history's reach divided by this. The handovers and the start need the rest.
const BACKLOG_WAIT_DIVISOR: u32 = 4;

impl Node {
    /// Returns how long a stop that begins now may wait for the backlogs of ended connections, if the cursors of
    /// subscribers expire meanwhile.
    pub fn compute_max_backlog_wait(&self) -> Option<Duration> {
        let (counters, duration) = (self.get_counters(), self.config.tuning.history_duration);
        let can_resume = self.lifecycle.clients.subscribers.has_subscribers() && !self.is_stop_requested();
        // The reach of a daemon that has evicted nothing only states how long that has been a replica.
        let reach_ms = counters.history_reach_ms.filter(|_| counters.history_eviction_count > 0);
        (can_resume && !duration.is_zero())
            .then(|| reach_ms.map_or(duration, Duration::from_millis) / BACKLOG_WAIT_DIVISOR)
    }

    /// Makes the cluster count the requests of a new, bound connection. The caller tells the client its connection id only
    /// after [`Output::complete_registration`](crate::Output::complete_registration), so that no crash can lose its outcome.
    pub fn register_client(&mut self, client: ClientKey, uid: u32) {
        self.lifecycle.clients.register_client(client, uid);
    }

    /// Makes the cluster count a registered connection's request that the caller has refused.
    pub fn submit_refusal(&mut self, client: ClientKey, cost_bytes: usize, is_denied_send: bool) {
        self.lifecycle.clients.submit_refusal(client, cost_bytes, is_denied_send);
    }

    /// Causes an OUTCOME frame for a registered connection, once `predecessor` has ended.
    pub fn query_outcome(&mut self, client: ClientKey, predecessor: Predecessor) -> Result<(), ResumptionError> {
        self.lifecycle.clients.query_outcome(client, predecessor)
    }

    /// Returns the client of `predecessor`, if that is an open connection of this daemon.
    pub fn find_client(&self, predecessor: Predecessor) -> Option<ClientKey> {
        self.lifecycle.get_participant().filter(|participant| participant.generation == predecessor.generation)?;
        self.lifecycle.clients.find_connection(predecessor.connection_id)?.client
    }

    /// Queues a SUBSCRIBE, and returns the targets that it omits from that.
    pub fn subscribe_targets<'a>(
        &mut self,
        client: ClientKey,
        start: Start,
        targets: &[Target<'a>],
        cost_bytes: usize,
    ) -> Result<Vec<(Target<'a>, JoinRefusal)>, ResumptionError> {
        let delivery = match &self.lifecycle.phase {
            NodeState::Participating(participant) => Some(&participant.delivery),
            _ => None,
        };
        self.lifecycle.clients.subscribe_targets((&self.config, delivery), client, (start, targets), cost_bytes)
    }

    pub fn unsubscribe_prefix(&mut self, client: ClientKey, prefix: Prefix, cost_bytes: usize) {
        self.lifecycle.clients.unsubscribe_prefix(client, prefix, cost_bytes);
    }
}
