//! The rules for the requests and the end of a connection that has asked for a replay.

use ordercast_core::Time;
use ordercast_core::status::State;
use ordercast_wire::event::NoticeReason;

use super::{Finding, HistoryRules, ViolationKind};
use crate::{Cluster, ConnectionIndex};

/// In suspicion timeouts: how much later a request of the same daemon may have been submitted, and yet be ordered first.
const MAX_OVERTAKING_TIMEOUT_COUNT: u32 = 5;

impl HistoryRules {
    /// A request of the connection has got its position.
    pub(super) fn check_request_delay(
        &mut self,
        cluster: &Cluster,
        index: ConnectionIndex,
        submitted_at: Time,
    ) -> Finding {
        let connection = &cluster.clients.connections[index];
        let latest_time = &mut self.ordered_submission_times[connection.host];
        *latest_time = submitted_at.max(*latest_time);
        let (delay, (_, requested_at)) = (*latest_time - submitted_at, connection.subscriber.replay_request?);
        if submitted_at == requested_at {
            self.joined_connections.insert(index);
        }
        // The SUBSCRIBE itself may wait for its replay.
        let is_delayed = submitted_at > requested_at
            && connection.subscriber.live_at.is_none_or(|live_at| submitted_at < live_at)
            && delay > MAX_OVERTAKING_TIMEOUT_COUNT * cluster.parameters.settings.suspicion_timeout
            && !cluster.has_fault_since(submitted_at, |_| true);
        let text = || format!("made a request during its replay, and one from {delay:.2?} later was ordered first");
        is_delayed.then(|| (ViolationKind::DelayedRequest, text()))
    }

    pub(super) fn check_left_group(&self, cluster: &Cluster, index: ConnectionIndex, position: u64) -> Finding {
        let leave = cluster.clients.connections[index].subscriber.pending_leave.as_ref()?;
        let leave_position = self.leave_positions.get(leave).filter(|&&leave_position| leave_position < position)?;
        let text = format!("replays position {position} of {}, which it has left at {leave_position}", leave.1);
        Some((ViolationKind::UndoneLeave, text))
    }

    pub(super) fn check_notice(
        &mut self,
        cluster: &Cluster,
        (index, generation): (ConnectionIndex, u64),
        reason: NoticeReason,
    ) -> Finding {
        let connection = &cluster.clients.connections[index];
        let (subscriber, (_, requested_at)) = (&connection.subscriber, connection.subscriber.replay_request?);
        let (position, is_replaying) = (subscriber.get_replay_position(), subscriber.is_replaying());
        if is_replaying && reason != NoticeReason::SlowReader {
            let text = format!("got {reason:?} during its replay, after position {position:?}");
            return Some((ViolationKind::ConcealedAbandonment, text));
        }
        let position = position.filter(|_| subscriber.is_fast_reader && reason == NoticeReason::SlowReader)?;
        let stores = self.ledger.inspect_stores(cluster, generation);
        let is_ending = |state| matches!(state, State::Stopping | State::Stopped);
        let is_cluster_stop = cluster.iterate_nodes().all(|node| is_ending(node.get_state()));
        let is_replay_possible = !stores.is_old(position + 1) && !stores.is_evicted(position + 1);
        let has_gap = stores.list_missing_after(position).iter().any(|&missing| stores.has_loss_cause(missing));
        // A drain also includes the events behind the replay.
        if (is_replaying || subscriber.is_draining)
            && is_replay_possible
            && (is_cluster_stop && !has_gap || stores.has_survived_ring_loss(position))
        {
            let cause = if is_cluster_stop { "stop of the cluster" } else { "loss of the ring" };
            let text = format!("lost the rest of its replay in a {cause}, after position {position}");
            let is_unordered = !is_cluster_stop
                && !self.joined_connections.contains(&index)
                && stores.has_reached_stream_end(connection.host, position);
            let kind = match () {
                _ if is_unordered => ViolationKind::UnorderedSubscription,
                // Beyond its memory, a drain needs a client that reads.
                _ if subscriber.is_drain_paced && subscriber.was_blocked => ViolationKind::DrainAtMemoryLimit,
                _ => ViolationKind::AbandonedReplay,
            };
            return Some((kind, text));
        }
        // A fault ends the stream, or delays events, which then arrive faster than the reader's groups produce them.
        let has_cause = has_gap || cluster.has_fault_since(requested_at, |_| true);
        let text = format!("got SlowReader, with up to {} bytes held behind its replay", subscriber.max_held_bytes);
        (!has_cause).then_some((ViolationKind::EvictedFastReader, text))
    }
}
