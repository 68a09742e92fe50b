//! Sends the history's messages. Those for this daemon itself use no socket.

use std::net::SocketAddr;

use crate::format::datagram::{Control, compute_digest, write_control};
use crate::format::messages::history::{HistoryMessage, ReplyPart, RequestId};
use crate::transport::context::Context;

/// The most that a datagram with a [`ReplyPart`] has besides the part's bytes.
const PART_HEADER_BYTES: usize = 40;

pub(super) struct Outbox {
    generation: u64,
    incarnation: u64,
    /// It starts at a random value, so that no reply for an earlier incarnation matches.
    last_read_id: u64,
    /// Each poll handles all of them, and one poll adds at most one for each read or request, or a page of a filter.
    local_messages: Vec<HistoryMessage>,
}

impl Outbox {
    pub fn new(generation: u64, incarnation: u64) -> Self {
        Self { generation, incarnation, last_read_id: incarnation, local_messages: Vec::new() }
    }

    pub fn allocate_read_id(&mut self) -> u64 {
        self.last_read_id = self.last_read_id.wrapping_add(1);
        self.last_read_id
    }

    /// The digest depends on the incarnation, so a client cannot choose targets that collide with another's.
    pub fn compute_filter_digest(&self, encoded: &[u8]) -> u64 {
        compute_digest(self.incarnation.to_le_bytes().into_iter().chain(encoded.iter().copied()))
    }

    #[inline]
    pub fn take_local_messages(&mut self) -> Vec<HistoryMessage> {
        std::mem::take(&mut self.local_messages)
    }

    pub fn send_message(&mut self, context: &mut Context, destination: SocketAddr, message: HistoryMessage) {
        if destination == context.config.address {
            self.local_messages.push(message);
            context.wake_now();
        } else {
            context.send_control(destination, &Control::History { generation: self.generation, message });
        }
    }

    /// Sends `reply` as one batch.
    pub fn send_reply(&mut self, context: &mut Context, destination: SocketAddr, id: RequestId, reply: Vec<u8>) {
        if destination == context.config.address {
            let part = ReplyPart { id, index: 0, count: 1, bytes: reply };
            return self.send_message(context, destination, HistoryMessage::ReplyPart(part));
        }
        let datagram_bytes = context.get_datagram_bytes();
        let parts = reply.chunks(datagram_bytes - PART_HEADER_BYTES);
        let count = u8::try_from(parts.len()).expect("MAX_PAGE_BYTES fit 255 of the smallest datagrams");
        context.output.begin_datagrams(&[destination]);
        for (index, bytes) in (0..count).zip(parts) {
            let message = HistoryMessage::ReplyPart(ReplyPart { id, index, count, bytes: bytes.to_vec() });
            let control = Control::History { generation: self.generation, message };
            write_control(&control, &context.config.settings, datagram_bytes, context.output);
        }
    }
}
