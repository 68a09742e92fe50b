//! The node's interface for the capabilities `subscriptions` and `resending`.
//!
//! Each method with `cost_bytes` queues a request, for which [`Output::confirm_request`](crate::Output::confirm_request)
//! follows in order.

use ordercast_wire::predecessor::Predecessor;
use ordercast_wire::session::JoinRefusal;
use ordercast_wire::subscription::{Prefix, Start, Target};

use crate::node::lifecycle::NodeState;
use crate::{ClientKey, Node, ResumptionError};

impl Node {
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
