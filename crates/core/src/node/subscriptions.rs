//! The node's interface for the capabilities `subscriptions` and `resending`.
//!
//! Each method with `cost_bytes` queues a request, for which [`Output::confirm_request`](crate::Output::confirm_request)
//! follows in order.

use std::time::Duration;

use ordercast_wire::predecessor::Predecessor;
use ordercast_wire::session::JoinRefusal;
use ordercast_wire::subscription::{Prefix, Start, Target};

use crate::format::connection_record::TRACKED_LEAVE_VERSION;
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

    /// During such a stop, returns that limit for the reach that the replicas have stated since.
    pub fn compute_surveyed_backlog_wait(&self) -> Option<Duration> {
        Some(self.lifecycle.get_participant()?.history.get_surveyed_reach()? / BACKLOG_WAIT_DIVISOR)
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
        self.resubscribe_targets(client, start, targets, &[], cost_bytes)
    }

    /// Like [`Self::subscribe_targets`], for a RESUBSCRIBE. `leaves` has the id of each target's unanswered leave.
    pub fn resubscribe_targets<'a>(
        &mut self,
        client: ClientKey,
        start: Start,
        targets: &[Target<'a>],
        leaves: &[(Target<'a>, u64)],
        cost_bytes: usize,
    ) -> Result<Vec<(Target<'a>, JoinRefusal)>, ResumptionError> {
        let leaves = if self.is_tracking_leaves() { leaves } else { &[] };
        let participant = match &self.lifecycle.phase {
            NodeState::Participating(participant) => Some(participant),
            _ => None,
        };
        // Otherwise no message from before a leave is due, so it does not matter whether that is ordered.
        let can_replay = match start {
            Start::After(cursor) => participant.is_some_and(|each| each.generation == cursor.generation),
            _ => start == Start::Oldest,
        };
        let leave_ids = leaves.iter().map(|&(target, leave_id)| (target, can_replay.then_some(leave_id))).collect();
        let context = (&self.config, participant.map(|each| &each.delivery));
        self.lifecycle.clients.subscribe_targets(context, client, (start, targets), &leave_ids, cost_bytes)
    }

    /// Queues a TRACKED_LEAVE.
    pub fn leave_target(&mut self, client: ClientKey, target: Target, leave_id: u64, cost_bytes: usize) {
        let leave_id = self.is_tracking_leaves().then_some(leave_id);
        match target {
            Target::Group(group) => self.lifecycle.clients.leave_group(client, group, leave_id, cost_bytes),
            Target::Prefix(prefix) => self.lifecycle.clients.unsubscribe_prefix(client, prefix, leave_id, cost_bytes),
        }
    }

    /// A daemon assumes its own protocol version until it has the first items of its generation.
    fn is_tracking_leaves(&self) -> bool {
        self.config.settings.protocol_version >= TRACKED_LEAVE_VERSION
            && self.lifecycle.get_participant().is_some_and(|participant| participant.delivery.has_seen_quorum)
    }

    pub fn unsubscribe_prefix(&mut self, client: ClientKey, prefix: Prefix, cost_bytes: usize) {
        self.lifecycle.clients.unsubscribe_prefix(client, prefix, None, cost_bytes);
    }
}
