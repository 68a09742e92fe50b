//! Turns a node's outputs into packets and events, and charges the daemon's thread for them.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use ordercast_core::metrics::{BackpressureReason, PathRecorder, Stage};
use ordercast_core::status::Event;
use ordercast_core::{ClientKey, Output, Time};
use ordercast_wire::event::NoticeReason;

use super::clients::Clients;
use super::cluster::Environment;
use super::cpu::Cpu;
use super::interface::{Interface, Packet};
use super::timeline::StagePeaks;
use crate::HostIndex;
use crate::network::find_host;

/// The kernel's limit for one GSO send.
const MAX_PACKET_BYTES: usize = 64_000;

/// What a daemon's outputs keep between iterations.
#[derive(Default)]
pub(super) struct OutputState {
    pub path: PathRecorder,
    pub stage_peaks: StagePeaks,
    pub events: Vec<(Time, Event)>,
    destinations: Vec<HostIndex>,
    /// The datagrams of the open packet, and the size of its first.
    bytes: Vec<u8>,
    segment_bytes: usize,
    /// The packets since the last flush.
    packets: Vec<Packet>,
    pushed_bytes: u64,
}

/// The [`Output`] for one iteration.
pub(super) struct ModelOutput<'a> {
    pub now: Time,
    pub host: HostIndex,
    pub environment: &'a Environment,
    pub state: &'a mut OutputState,
    pub cpu: &'a mut Cpu,
    pub interface: &'a mut Interface,
    pub clients: &'a mut Clients,
    /// The work since the last flush.
    pub cost_ns: f64,
    pub sent_packet_count: usize,
}

impl ModelOutput<'_> {
    fn close_packet(&mut self) {
        let OutputState { destinations, bytes, segment_bytes, packets, .. } = self.state;
        if bytes.is_empty() {
            return;
        }
        let shared_bytes = Arc::<[u8]>::from(&bytes[..]);
        bytes.clear();
        packets.extend(destinations.iter().map(|&destination| Packet {
            source: self.host,
            destination,
            time: self.now,
            sent_at: self.now,
            bytes: Arc::clone(&shared_bytes),
            segment_bytes: *segment_bytes,
        }));
    }
}

impl Output for ModelOutput<'_> {
    fn begin_datagrams(&mut self, destinations: &[SocketAddr]) {
        self.close_packet();
        self.state.path.begin_datagrams(destinations.len());
        self.state.destinations.clear();
        let find_destination = |&address| find_host(address).expect("the model has only unicast addresses");
        self.state.destinations.extend(destinations.iter().map(find_destination));
    }

    fn push_datagram(&mut self, header: &[u8], body: &[u8]) {
        let datagram_bytes = header.len() + body.len();
        let OutputState { bytes, segment_bytes, .. } = self.state;
        let can_append = datagram_bytes <= *segment_bytes
            && bytes.len().is_multiple_of(*segment_bytes)
            && bytes.len() + datagram_bytes <= MAX_PACKET_BYTES;
        if bytes.is_empty() || !can_append {
            self.close_packet();
            self.state.segment_bytes = datagram_bytes;
        }
        self.state.bytes.extend_from_slice(header);
        self.state.bytes.extend_from_slice(body);
        self.state.pushed_bytes += (datagram_bytes * self.state.destinations.len()) as u64;
        self.state.path.push_datagram(header, body);
        // A datagram is sealed once for all destinations.
        let costs = &self.environment.profile.daemon;
        self.cost_ns += costs.datagram_ns + costs.byte_ns * datagram_bytes as f64;
    }

    fn flush_datagrams(&mut self) {
        self.close_packet();
        self.cpu.run_work(std::mem::take(&mut self.cost_ns));
        self.sent_packet_count += self.state.packets.len();
        for packet in self.state.packets.drain(..) {
            let time = self.cpu.run_work(self.environment.profile.daemon.sent_packet_ns);
            self.interface.send_packet(Packet { time, sent_at: time, ..packet });
        }
    }

    fn get_pushed_bytes(&self) -> u64 {
        self.state.pushed_bytes
    }

    fn deliver_frame(&mut self, client: ClientKey, frame: &[u8]) {
        self.cost_ns += self.environment.profile.daemon.delivery_ns;
        self.clients.receive_frame(self.environment, self.now, client, frame);
    }

    fn record_request_position(&mut self, client: ClientKey, _is_safe: bool) {
        self.clients.record_request_position(client);
    }

    fn is_awaiting_confirmation(&self, _client: ClientKey) -> bool {
        false
    }

    fn confirm_request(&mut self, client: ClientKey, cost_bytes: usize) {
        self.clients.confirm_request(client, cost_bytes);
    }

    fn evict_subscriber(&mut self, client: ClientKey, _exceeded_limit: &str) {
        self.clients.resumptions.evicted_keys.push(client);
    }

    fn end_client(&mut self, client: ClientKey, reason: NoticeReason) {
        self.clients.end_client(self.now, client, ordercast_checker::End::Notice(reason));
    }

    fn report_event(&mut self, event: Event) {
        self.state.events.push((self.now, event));
    }

    fn record_token_visit(&mut self, _received_at: Time, _rotation: Duration) {}

    fn record_stage_delay(&mut self, stage: Stage, delay: Duration) {
        self.state.path.record_stage_delay(stage, delay);
        self.state.stage_peaks.record_delay(stage, delay);
    }

    fn record_backpressure(&mut self, reason: BackpressureReason, duration: Duration) {
        self.state.path.record_backpressure(reason, duration);
    }
}
