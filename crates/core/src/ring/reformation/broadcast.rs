//! Sends a message with a member list to many daemons, in paced bursts.
//!
//! The total grows with the square of the ring's size: 2.8 MB for 400 members. At once it would overflow a shallow
//! transmit queue, and each retransmission would lose the same fragments.

use std::net::SocketAddr;
use std::time::Duration;

use crate::Time;
use crate::format::datagram::Control;
use crate::format::ring_config::RingConfig;
use crate::transport::context::Context;

const BURST_BYTES: usize = 64 << 10;
/// With [`BURST_BYTES`], half of 1 Gbit/s.
const BURST_INTERVAL: Duration = Duration::from_millis(1);
/// The encoded size of a `Peer` with an IPv4 address.
const PEER_BYTES: usize = 18;

pub(crate) struct Broadcast {
    message: Control,
    /// Those that remain, in order.
    destinations: Vec<SocketAddr>,
    destinations_per_burst: usize,
    burst_at: Time,
}

impl Broadcast {
    /// `message` contains `config`.
    pub fn new(now: Time, config: &RingConfig, message: Control, destinations: Vec<SocketAddr>) -> Self {
        let destinations_per_burst = BURST_BYTES.div_ceil(PEER_BYTES * config.members.len().max(1));
        Self { message, destinations, destinations_per_burst, burst_at: now }
    }

    /// Sends a burst if one is due. Returns whether the broadcast has ended.
    pub fn poll_output(&mut self, context: &mut Context) -> bool {
        if context.check_interval(&mut self.burst_at, BURST_INTERVAL) {
            let count = self.destinations.len().min(self.destinations_per_burst);
            context.broadcast_control(self.destinations.drain(..count).as_slice(), &self.message);
        }
        self.destinations.is_empty()
    }
}
