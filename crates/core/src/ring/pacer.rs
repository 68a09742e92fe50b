//! Spreads a large visit's entries over time. See `journal/flow-control.md`.
//!
//! Unicast multiplies a visit by the ring's size, and that burst can overflow the sender's own transmit queue. A member
//! needs an entry only once the token reaches it, or the entry is committed.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use super::Ring;
use crate::Time;
use crate::transport::context::Context;

/// The copies that are sent together amount to at most this. Smaller bursts are still under way when the token returns,
/// and delay it.
pub(super) const BURST_BYTES: usize = 1536 << 10;

/// The entries of this member's last visit, and the members that have not been sent them.
#[derive(Default)]
pub(super) struct Pacer {
    entry_seqs: Range<u64>,
    /// Into the other members, in token order.
    destination_indexes: Range<usize>,
    burst_destination_count: usize,
    interval: Duration,
    send_at: Time,
}

impl Pacer {
    /// The last burst is sent less than `duration` after the first.
    pub fn new(
        entry_seqs: Range<u64>,
        visit_bytes: usize,
        destination_indexes: Range<usize>,
        duration: Duration,
    ) -> Self {
        let burst_destination_count = (BURST_BYTES / visit_bytes.max(1)).max(1);
        let burst_count = destination_indexes.len().div_ceil(burst_destination_count).max(1);
        let interval = duration / burst_count as u32;
        Self { entry_seqs, destination_indexes, burst_destination_count, interval, send_at: Time(0) }
    }

    pub fn is_finished(&self) -> bool {
        self.destination_indexes.is_empty()
    }

    pub fn poll_output(&mut self, context: &mut Context, ring: &Ring, others: &[SocketAddr]) {
        if !self.is_finished() && context.check_interval(&mut self.send_at, self.interval) {
            self.send_entries(context, ring, others, self.burst_destination_count);
        }
    }

    pub fn flush_entries(&mut self, context: &mut Context, ring: &Ring, others: &[SocketAddr]) {
        self.send_entries(context, ring, others, others.len());
    }

    fn send_entries(&mut self, context: &mut Context, ring: &Ring, others: &[SocketAddr], destination_count: usize) {
        let Range { start, end } = self.destination_indexes;
        self.destination_indexes.start = end.min(start + destination_count);
        ring.send_entries(context, &others[start..self.destination_indexes.start], self.entry_seqs.clone());
    }
}
