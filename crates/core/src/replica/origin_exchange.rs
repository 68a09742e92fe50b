//! The messages about an origin's copies of its payloads: their release by its upstream, and fetches by any replica.
//!
//! An origin can be a leaf, which has no links. So each request is one datagram, and whoever sent it repeats it.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use crate::base::daemon_set::Slot;
use crate::clients::retained_messages::{Backlog, Backlogs};
use crate::clients::submission::Clients;
use crate::format::datagram::Control;
use crate::format::descriptor::PayloadId;
use crate::format::record::{ControlRecord, StateChange};
use crate::format::status::RemovalReason;
use crate::node::participant::Participant;
use crate::replica::{ReplicatedState, Upstream};
use crate::transport::context::Context;

/// A page ends after this many stored items, or with this many of the origin.
const MAX_SCANNED_ITEM_COUNT: usize = 16 << 10;
const MAX_LISTED_ITEM_COUNT: usize = 1000;

/// A part of a payload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub id: PayloadId,
    pub offset: u32,
    pub byte_count: u32,
}

/// The payloads of one origin that some daemon needs, among the items from `start_position - 1` to `end_position`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct NeededPage {
    pub incarnation: u64,
    pub start_position: u64,
    pub end_position: u64,
    /// Whether the upstream has no later item.
    pub is_last: bool,
    /// The difference of each `origin_seq` from the previous one, which starts as 0.
    seq_steps: Vec<u64>,
    /// The suspended daemon that needs most of these payloads.
    pub largest_backlog: Option<Backlog>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum OriginMessage {
    /// From an origin to its upstream.
    Query {
        incarnation: u64,
        start_position: u64,
    },
    Page(NeededPage),
    /// Likewise: the copies exceed the origin's limit, and this is the largest backlog among them.
    OverLimit(Backlog),
    /// From a replica to an origin.
    Fetch(Chunk),
    Data(Chunk, #[serde(with = "serde_bytes")] Vec<u8>),
    Absent(PayloadId),
}

impl NeededPage {
    fn from_items(replicated: &ReplicatedState, incarnation: u64, start_position: u64) -> Self {
        let (mut seqs, mut end_position, mut is_last) = (Vec::new(), replicated.sequencer.position, true);
        let (sequencer, mut backlogs) = (&replicated.sequencer, Backlogs::default());
        for (index, item) in replicated.store.iterate_after(start_position.saturating_sub(2)).enumerate() {
            if let Some(payload) = item.get_payload_ref()
                && payload.id.incarnation == incarnation
                && item.is_needed(sequencer)
            {
                seqs.push(payload.id.origin_seq);
                let is_behind = |&slot: &Slot| sequencer.acked_positions[usize::from(slot)] < item.position;
                for recipient in item.destinations.iterate_intersection(&sequencer.suspended_daemons).filter(is_behind)
                {
                    backlogs.add_backlog(Backlog {
                        recipient,
                        position: item.position,
                        byte_count: payload.byte_count.into(),
                    });
                }
            }
            if index == MAX_SCANNED_ITEM_COUNT || seqs.len() == MAX_LISTED_ITEM_COUNT {
                (end_position, is_last) = (item.position, false);
                break;
            }
        }
        seqs.sort_unstable();
        let seq_steps = seqs.iter().scan(0, |previous, &seq| Some(seq - std::mem::replace(previous, seq))).collect();
        Self { incarnation, start_position, end_position, is_last, seq_steps, largest_backlog: backlogs.find_largest() }
    }

    /// The result is ascending.
    pub fn list_origin_seqs(&self) -> Vec<u64> {
        let add_step = |seq: &mut u64, &step: &u64| {
            *seq = seq.wrapping_add(step);
            Some(*seq)
        };
        self.seq_steps.iter().scan(0, add_step).collect()
    }
}

/// Requests the removal of the recipient of `backlog`, unless that has caught up.
fn remove_lagging_recipient(upstream: &mut Upstream, Backlog { recipient, position, .. }: Backlog) {
    let sequencer = &upstream.replicated.sequencer;
    if sequencer.suspended_daemons.contains(recipient) && sequencer.acked_positions[usize::from(recipient)] < position {
        let (change, attachment) =
            (StateChange::Remove(RemovalReason::RetentionLimit), sequencer.get_attachment(recipient));
        upstream.leaf_detector.queue_request(ControlRecord::ChangeState(change, vec![attachment]));
    }
}

impl Participant {
    pub fn handle_origin_message(
        &mut self,
        context: &mut Context,
        clients: &mut Clients,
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
        clients: &mut Clients,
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
        clients: &mut Clients,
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
    pub fn poll_origin_requests(&mut self, context: &mut Context, clients: &mut Clients) {
        if let Some(query) = clients.origin.retained.poll_query(context, self.identity.incarnation) {
            let upstream = self.get_upstream_address().unwrap_or(self.identity.address);
            self.send_origin_message(context, clients, upstream, query);
        }
        let Some(upstream) = self.replica.get_upstream_mut() else { return };
        for (origin, chunk) in upstream.exchange.poll_origin_fetches(context) {
            self.send_origin_message(context, clients, origin, OriginMessage::Fetch(chunk));
        }
    }
}
