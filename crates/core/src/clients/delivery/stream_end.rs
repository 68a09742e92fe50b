//! Turns the end of a daemon's stream into its vote on the [tail](crate::format::tail), and the messages for that.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use smallvec::SmallVec;

use super::{Delivery, ItemError, write_verified_message};
use crate::ClientKey;
use crate::clients::drain::LostStreamDrain;
use crate::clients::submission::ClientTable;
use crate::clients::tail::{HeldMessage, TailLog};
use crate::format::routing::Route;
use crate::format::tail::{TAIL_EXCHANGE_VERSION, TailVote};
use crate::transport::context::Context;

/// A message of the tail has this plus its id as its position, because no survivor need know that of its release.
const TAIL_POSITION_OFFSET: u64 = 1 << 52;

impl Delivery {
    /// Ends the stream of `generation` for good. With `is_lost`, the clients that can have a tail wait for its cut,
    /// and those that replay wait for their drains. Otherwise the generation continues without this daemon.
    pub fn end_stream(&mut self, context: &mut Context, clients: &mut ClientTable, generation: u64, is_lost: bool) {
        let end = self.safe_payloads.describe_end(generation);
        if !self.is_intact() {
            return clients.tail.replace_vote(TailVote::Abstention);
        } else if !is_lost {
            return clients.tail.replace_vote(TailVote::StreamEnd(end));
        }
        let exchange = clients.tail.take_exchange(context, generation, self);
        match self.list_tail_recipients(context, clients, &exchange.log) {
            Ok(recipients) => {
                let delivery = Self { groups: std::mem::take(&mut self.groups), ..Self::default() };
                let drain = LostStreamDrain::new(context, clients, generation, self.position);
                let waiting_clients =
                    recipients.into_iter().map(|each| (each, clients.subscribers.is_subscriber(each)));
                clients.tail.begin_vote(context, end, exchange, (waiting_clients.collect(), delivery), drain)
            }
            Err(_) => clients.tail.replace_vote(TailVote::Abstention),
        }
    }

    /// Whether a client would wait for the cut or for its drain, if the stream of `generation` ended now.
    pub fn has_tail_recipients(&mut self, context: &Context, clients: &mut ClientTable, generation: u64) -> bool {
        let exchange = clients.tail.take_exchange(context, generation, self);
        let recipients = self.list_tail_recipients(context, clients, &exchange.log);
        clients.tail.restore_exchange(exchange);
        let has_replays = clients.subscribers.iterate_replaying_clients().next().is_some();
        self.is_intact() && recipients.is_ok_and(|recipients| has_replays || !recipients.is_empty())
    }

    /// Whether the daemon has handled every item that it has acknowledged.
    fn is_intact(&self) -> bool {
        !self.has_failed && self.position == self.get_consumed_position()
    }

    fn list_tail_recipients(
        &mut self,
        context: &Context,
        clients: &mut ClientTable,
        log: &TailLog,
    ) -> Result<BTreeSet<ClientKey>, ItemError> {
        let is_eligible = |&client: &ClientKey| context.output.accepts_tail(client);
        let eligible_clients = clients.iterate_clients().map(|(client, _)| client).filter(is_eligible).collect();
        let messages = self.route_tail_messages(clients, log.iterate_candidates(), &eligible_clients)?;
        Ok(messages.into_iter().flat_map(|message| message.recipients).collect())
    }

    /// Returns those of `messages` that are for any of `eligible_clients`.
    pub fn route_tail_messages<'a>(
        &mut self,
        clients: &mut ClientTable,
        messages: impl Iterator<Item = (u64, &'a [u8])>,
        eligible_clients: &BTreeSet<ClientKey>,
    ) -> Result<Vec<HeldMessage>, ItemError> {
        let mut held_messages = Vec::new();
        for (id, body) in messages {
            let mut recipients = SmallVec::new();
            self.groups.select_recipients(clients, Route::decode(body)?, &mut recipients);
            recipients.retain(|client| eligible_clients.contains(client));
            if !recipients.is_empty() {
                let mut frame = Vec::new();
                write_verified_message(TAIL_POSITION_OFFSET + id, body, &mut frame)?;
                held_messages.push(HeldMessage { frame, recipients: recipients.into_vec() });
            }
        }
        Ok(held_messages)
    }

    pub fn export_tail_log(&self) -> TailLog {
        self.safe_payloads.export_log()
    }

    /// Whether the stream has had no payload, change or release since the export of `log`.
    pub fn is_exported_in(&self, log: &TailLog) -> bool {
        self.safe_payloads.summarize_log() == log.exported_summary
    }

    /// Returns the other daemons with a known address, in an order that starts elsewhere on each daemon. It is `None` if
    /// those can lack the exchange.
    pub fn list_tail_peers(&self, context: &Context) -> Option<Vec<SocketAddr>> {
        if self.settings.state.current.protocol_version < TAIL_EXCHANGE_VERSION {
            return None;
        }
        let replicas = self.ring.iter().flat_map(|ring| &ring.members).chain(&self.followers);
        let hosts = context.config.hosts.iter().filter_map(|host| host.address);
        let addresses = BTreeSet::from_iter(
            replicas.map(|&(_, address)| address).chain(hosts).chain(self.tail_peers.iter().copied()),
        );
        let mut peers = Vec::from_iter(addresses.into_iter().filter(|&address| address != context.config.address));
        let first_index = peers.partition_point(|&address| address < context.config.address);
        peers.rotate_left(first_index);
        Some(peers)
    }
}
