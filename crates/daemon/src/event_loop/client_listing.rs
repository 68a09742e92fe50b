//! The replies to `clients` queries. One takes about 2 µs for each client, so an iteration encodes at most one.

use std::collections::VecDeque;
use std::time::Duration;

use ordercast_core::Time;

use super::EventLoop;
use crate::admin::Reply;
use crate::clients::Query;
use crate::clock::read_clock;

/// The next reply waits this long for each client in the last one, which leaves most of the time to other work.
const INTERVAL_PER_CLIENT: Duration = Duration::from_micros(5);

#[derive(Default)]
pub(super) struct ClientListings {
    pub queries: VecDeque<Query>,
    due_at: Time,
}

impl EventLoop {
    pub(super) fn answer_client_query(&mut self) {
        if self.client_listings.queries.is_empty() {
            return;
        }
        // This bounds `queries` by the number of connections.
        self.client_listings.queries.retain(|query| self.clients.awaits_reply(query));
        if read_clock() >= self.client_listings.due_at
            && let Some(query) = self.client_listings.queries.pop_front()
        {
            let statuses = self.clients.list_clients();
            let interval = INTERVAL_PER_CLIENT * statuses.len() as u32;
            self.send_reply(query, &Reply::Clients(statuses));
            self.client_listings.due_at = read_clock() + interval;
        }
        if !self.client_listings.queries.is_empty() {
            self.node_deadline = self.node_deadline.min(self.client_listings.due_at);
        }
    }
}
