//! A model of a daemon's limits for unread events: the rule for slow readers, and `receive_budget_bytes`.

use std::time::Duration;

use ordercast_core::Time;
use ordercast_wire::event::ViewCause;

use crate::clients::Clients;
use crate::{Cluster, ConnectionIndex, HostIndex};

/// How long a reader may leave events unread while it is over its limit.
const ALLOWED_LAG: Duration = Duration::from_secs(1);

impl Clients {
    /// Iterates over the host's connections, each with the size of its unread and held events.
    fn iterate_queues(&self, now: Time, host: HostIndex) -> impl Iterator<Item = (usize, ConnectionIndex)> {
        self.list_open_connections(host).into_iter().map(move |index| {
            let subscriber = &self.connections[index].subscriber;
            (subscriber.count_unread_bytes(now) + subscriber.held_bytes, index)
        })
    }

    pub fn count_receive_bytes(&self, now: Time, host: HostIndex) -> usize {
        self.iterate_queues(now, host).map(|(byte_count, _)| byte_count).sum()
    }
}

impl Cluster {
    pub fn count_unread_bytes(&self, index: ConnectionIndex) -> usize {
        self.clients.connections[index].subscriber.count_unread_bytes(self.now)
    }

    /// Disconnects the slow readers of `host`, and then those with the most events until the rest fits the budget.
    /// `elapsed` is the time since the last call.
    pub(crate) fn enforce_receive_limits(&mut self, host: HostIndex, elapsed: Duration) {
        let (now, budget_bytes) = (self.now, self.parameters.receive_budget_bytes.unwrap_or(usize::MAX));
        let mut queues = Vec::from_iter(self.clients.iterate_queues(now, host));
        queues.sort_unstable();
        let mut kept_bytes = 0;
        for (byte_count, index) in queues {
            let subscriber = &mut self.clients.connections[index].subscriber;
            let is_over_limit = subscriber.count_unread_bytes(now) > subscriber.receive_limit_bytes;
            subscriber.lag = match is_over_limit && !subscriber.is_draining {
                true => subscriber.lag + elapsed.min(subscriber.read_at - now),
                false => Duration::ZERO,
            };
            if subscriber.lag > ALLOWED_LAG || kept_bytes + byte_count > budget_bytes {
                self.call_node(host, |clients, now, node| {
                    clients.disconnect_client(now, index, node, ViewCause::SlowReader)
                });
            } else {
                kept_bytes += byte_count;
            }
        }
    }
}
