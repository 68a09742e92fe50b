//! A founder's test of whether datagrams of the full size reach its voters and return. Otherwise it could promote nobody.

use std::net::SocketAddr;

use crate::format::datagram::Control;
use crate::transport::context::Context;

const SAMPLE_COUNT: usize = 5;

pub(super) struct PathCheck {
    /// The voters in the sample that have not replied.
    silent_addresses: Vec<SocketAddr>,
    sample_count: usize,
    pub round_count: u32,
}

impl PathCheck {
    pub fn new(context: &mut Context, voters: Vec<SocketAddr>) -> Self {
        let silent_addresses = context.random.choose_multiple(voters, SAMPLE_COUNT);
        Self { sample_count: silent_addresses.len(), silent_addresses, round_count: 0 }
    }

    pub fn has_passed(&self) -> bool {
        2 * self.silent_addresses.len() <= self.sample_count
    }

    /// Returns whether this reply completes the check.
    pub fn record_reply(&mut self, source: SocketAddr) -> bool {
        let had_passed = self.has_passed();
        self.silent_addresses.retain(|&address| address != source);
        self.has_passed() && !had_passed
    }

    pub fn send_probes(&mut self, context: &mut Context) {
        self.round_count += 1;
        let build_probe = |padding| Control::PathProbe { is_reply: false, padding };
        let probe = Control::build_padded(context.config.settings.max_datagram_bytes, build_probe);
        context.broadcast_control(&self.silent_addresses, &probe);
    }
}
