//! Routes the messages about an origin's copies of its payloads, as an origin and as a replica.
//!
//! An origin can be a leaf, which has no links. So each request is one datagram, and whoever sent it repeats it.

use std::net::SocketAddr;

use super::Participant;
use crate::clients::submission::ClientTable;
use crate::format::datagram::Control;
use crate::format::messages::origin::{Chunk, NeededPage, OriginMessage};
use crate::format::record::ControlRecord;
use crate::format::timeouts::Timeouts;
use crate::replica::Upstream;
use crate::replica::origin_exchange::remove_lagging_recipient;
use crate::transport::context::Context;

impl Participant {
    pub fn handle_origin_message(
        &mut self,
        context: &mut Context,
        clients: &mut ClientTable,
        source: SocketAddr,
        message: OriginMessage,
    ) {
        if let Some(answer) = self.answer_origin_message(context, clients, message) {
            self.send_origin_message(context, clients, source, answer);
        }
    }

    fn answer_origin_message(
        &mut self,
        context: &mut Context,
        clients: &mut ClientTable,
        message: OriginMessage,
    ) -> Option<OriginMessage> {
        let own_incarnation = self.identity.incarnation;
        match (message, self.replica.get_upstream_mut()) {
            (OriginMessage::Query { incarnation, start_position }, Some(Upstream { replicated, .. })) => {
                replicated.sequencer.find_slot(incarnation)?;
                return Some(OriginMessage::Page(NeededPage::from_items(replicated, incarnation, start_position)));
            }
            (OriginMessage::Page(page), upstream) if page.incarnation == own_incarnation => {
                let store = upstream.map(|upstream| &upstream.exchange.store);
                return clients.origin.retained.handle_page(context, &page, store);
            }
            (OriginMessage::OverLimit(backlog), Some(upstream)) => remove_lagging_recipient(upstream, backlog),
            (OriginMessage::ExpediteRounds, Some(upstream)) => {
                upstream.control_records.queue_request(ControlRecord::ExpediteRounds);
                context.wake_now();
            }
            (OriginMessage::Fetch(chunk @ Chunk { id, .. }), _) if id.incarnation == own_incarnation => {
                // No download ends without its first chunk.
                if chunk.offset == 0 {
                    clients.origin.retained.verify_payload(id);
                }
                let Some(payload) = clients.origin.find_ordered_payload(id) else {
                    return Some(OriginMessage::Absent(id));
                };
                let bytes = payload.get(chunk.offset as usize..)?.get(..chunk.byte_count as usize)?;
                return Some(OriginMessage::Data(chunk, bytes.to_vec()));
            }
            (OriginMessage::Data(chunk, bytes), Some(upstream)) => {
                upstream.exchange.handle_origin_data(context, chunk, &bytes)
            }
            (OriginMessage::Absent(id), Some(upstream)) => upstream.exchange.handle_origin_denial(context, id),
            _ => {}
        }
        None
    }

    fn send_origin_message(
        &mut self,
        context: &mut Context,
        clients: &mut ClientTable,
        destination: SocketAddr,
        message: OriginMessage,
    ) {
        if destination == self.identity.address {
            self.handle_origin_message(context, clients, destination, message);
        } else {
            context.send_control(destination, &Control::Origin(message));
        }
    }

    /// Sends the requests that are due, as an origin and as a replica.
    pub fn poll_origin_requests(&mut self, context: &mut Context, clients: &mut ClientTable) {
        let upstream = self.get_upstream_address().unwrap_or(self.identity.address);
        if let Some(query) = clients.origin.retained.poll_query(context, self.identity.incarnation) {
            self.send_origin_message(context, clients, upstream, query);
        }
        if std::mem::take(&mut clients.is_round_awaited) && context.now >= self.expedite_at {
            self.expedite_at = context.now + context.get_duration(Timeouts::ROUND_DEMAND_LIFETIME) / 2;
            self.send_origin_message(context, clients, upstream, OriginMessage::ExpediteRounds);
        }
        let Some(upstream) = self.replica.get_upstream_mut() else { return };
        for (origin, chunk) in upstream.exchange.poll_origin_fetches(context) {
            self.send_origin_message(context, clients, origin, OriginMessage::Fetch(chunk));
        }
    }
}
