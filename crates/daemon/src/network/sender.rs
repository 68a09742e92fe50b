//! Sealing datagrams, grouping them for GSO, and sending them.

use std::net::SocketAddr;
use std::ops::Range;
use std::os::fd::AsFd;

use nix::errno::Errno;

use super::send_socket::SendSocket;
use super::shaper::LossRules;
use super::syscalls::{Message, SendTable};
use crate::admin::NetworkCounters;
use crate::envelope::Sealer;

/// The kernel's limits for one GSO send.
const MAX_SEGMENT_COUNT: usize = 64;
const MAX_RUN_BYTES: usize = 65_507;
/// The buffer is sent early at this size, which keeps it within the L2 cache.
const FLUSH_THRESHOLD_BYTES: usize = 128 << 10;

/// Consecutive datagrams in the buffer that one GSO send can carry.
struct GsoBatch {
    range: Range<usize>,
    segment_bytes: usize,
}

impl GsoBatch {
    fn can_append(&self, datagram_bytes: usize) -> bool {
        let size = self.range.len();
        datagram_bytes <= self.segment_bytes
            && size.is_multiple_of(self.segment_bytes)
            && size < MAX_SEGMENT_COUNT * self.segment_bytes
            && size + datagram_bytes <= MAX_RUN_BYTES
    }
}

pub struct Sender {
    pub sealer: Sealer,
    /// The shaper's outbound rules.
    pub loss_rules: Option<LossRules>,
    pub counters: NetworkCounters,
    /// See [`ordercast_core::Output::set_offload_allowed`].
    pub is_offload_allowed: bool,
    /// Whether the open batch ignores that.
    is_offload_probe: bool,
    socket: SendSocket,
    uses_gso: bool,
    /// Sealed datagrams. Each is stored once, whatever its number of destinations.
    buffer: Vec<u8>,
    /// The destinations and the datagrams of the open batch.
    destinations: Vec<SocketAddr>,
    runs: Vec<GsoBatch>,
    /// The closed batches.
    messages: Vec<Message>,
    table: SendTable,
}

impl Sender {
    pub fn new(socket: SendSocket, sealer: Sealer, uses_gso: bool) -> Self {
        Self {
            sealer,
            loss_rules: None,
            counters: NetworkCounters::default(),
            is_offload_allowed: true,
            is_offload_probe: false,
            socket,
            uses_gso,
            buffer: Vec::new(),
            destinations: Vec::new(),
            runs: Vec::new(),
            messages: Vec::new(),
            table: SendTable::new(),
        }
    }

    pub fn begin_datagrams(&mut self, destinations: &[SocketAddr]) {
        self.close_batch();
        self.destinations.clear();
        self.destinations.extend_from_slice(destinations);
        self.is_offload_probe = false;
    }

    /// Lets the open batch use GSO, if the socket can.
    pub fn mark_offload_probe(&mut self) {
        self.is_offload_probe = true;
    }

    pub fn push_datagram(&mut self, header: &[u8], body: &[u8]) {
        let recipient = match self.destinations[..] {
            [] => return,
            [destination] if !destination.ip().is_multicast() => Some(destination),
            _ => None,
        };
        if self.runs.is_empty() {
            self.sealer.begin_batch(header.len() + body.len());
        }
        let start = self.buffer.len();
        self.sealer.seal_datagram(recipient, [header, body], &mut self.buffer);
        let end = self.buffer.len();
        let uses_gso = self.uses_gso && (self.is_offload_allowed || self.is_offload_probe);
        match self.runs.last_mut() {
            Some(run) if uses_gso && run.can_append(end - start) => run.range.end = end,
            _ => self.runs.push(GsoBatch { range: start..end, segment_bytes: end - start }),
        }
        if end >= FLUSH_THRESHOLD_BYTES {
            self.flush_datagrams();
        }
    }

    /// Orders the messages by destination, so that each destination wakes up once.
    fn close_batch(&mut self) {
        for &peer in &self.destinations {
            let messages = self.runs.iter().map(|run| Message {
                peer,
                range: run.range.clone(),
                segment_bytes: run.segment_bytes,
            });
            match self.loss_rules.as_mut().filter(|rules| rules.get_loss_probability(peer) > 0.0) {
                None => self.messages.extend(messages),
                Some(rules) => {
                    let loss_probability = rules.get_loss_probability(peer);
                    for segment in messages.flat_map(|message| message.split_segments()) {
                        if rules.draw_event(loss_probability) {
                            self.counters.shaper_drop_count += 1;
                        } else {
                            self.messages.push(segment);
                        }
                    }
                }
            }
        }
        self.runs.clear();
    }

    /// Sends everything without blocking. A datagram that the kernel refuses is lost, and the protocol repairs that.
    pub fn flush_datagrams(&mut self) {
        if self.buffer.is_empty() {
            return;
        }
        self.close_batch();
        let mut index = 0;
        while index < self.messages.len() {
            // After a partial send, the next call starts with the failed message, and sends it or returns its error.
            match self.table.send_messages(self.socket.as_fd(), &self.buffer, &self.messages[index..]) {
                Ok(sent_count) => {
                    self.messages[index..index + sent_count]
                        .iter()
                        .for_each(|sent| count_sent(&mut self.counters, sent));
                    index += sent_count;
                }
                Err(error) => {
                    self.handle_send_error(&self.messages[index].clone(), error);
                    index += 1;
                }
            }
        }
        self.messages.clear();
        self.buffer.clear();
    }

    fn send_message(&mut self, message: &Message) -> nix::Result<()> {
        self.table.send_messages(self.socket.as_fd(), &self.buffer, std::slice::from_ref(message))?;
        count_sent(&mut self.counters, message);
        Ok(())
    }

    #[cold]
    fn handle_send_error(&mut self, message: &Message, mut error: Errno) {
        if error == Errno::EAGAIN && self.socket.replace_socket().is_ok() {
            match self.send_message(message) {
                Ok(()) => return,
                Err(next_error) => error = next_error,
            }
        }
        // These errors mean either that the route cannot segment, or that a segment exceeds its MTU.
        if message.get_segment_count() > 1 && matches!(error, Errno::EIO | Errno::EINVAL | Errno::EMSGSIZE) {
            for segment in message.split_segments() {
                if let Err(error) = self.send_message(&segment) {
                    self.handle_send_error(&segment, error);
                } else if self.uses_gso && segment.range.len() == message.segment_bytes {
                    tracing::info!(peer = %message.peer, %error, "a route has no UDP GSO, so datagrams are sent separately");
                    self.uses_gso = false;
                }
            }
            return;
        }
        self.counters.send_failure_count += message.get_segment_count() as u64;
        let peer = message.peer;
        match error {
            Errno::EAGAIN | Errno::ENOBUFS => tracing::warn!(%peer, %error, "the kernel's send queue is full"),
            _ => tracing::warn!(%peer, %error, "cannot send a datagram"),
        }
    }

    #[cfg(test)]
    pub fn is_using_gso(&self) -> bool {
        self.uses_gso
    }
}

fn count_sent(counters: &mut NetworkCounters, message: &Message) {
    counters.sent_datagram_count += message.get_segment_count() as u64;
    counters.sent_bytes += message.range.len() as u64;
}
