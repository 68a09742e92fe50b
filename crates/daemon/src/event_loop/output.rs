//! Where the outputs of the protocol go.

use std::net::SocketAddr;
use std::time::Duration;

use ordercast_core::status::Event;
use ordercast_core::{ClientKey, CopyBacklog, Output, Time};
use ordercast_wire::event::NoticeReason;

use crate::clients::Clients;
use crate::clock::read_clock;
use crate::monitoring::History;
use crate::network::Outbound;

pub struct NodeOutput<'a> {
    pub sender: &'a mut Outbound,
    pub clients: &'a mut Clients,
    pub history: &'a mut History,
}

impl Output for NodeOutput<'_> {
    fn begin_datagrams(&mut self, destinations: &[SocketAddr]) {
        self.sender.begin_datagrams(destinations);
    }

    fn begin_stream_batch(&mut self, destination: SocketAddr, byte_count: usize) {
        self.sender.begin_stream_batch(destination, byte_count);
    }

    fn push_datagram(&mut self, header: &[u8], body: &[u8]) {
        self.sender.push_datagram(header, body);
    }

    fn flush_datagrams(&mut self) {
        self.sender.flush_datagrams();
    }

    fn get_pushed_bytes(&self) -> u64 {
        self.sender.pushed_bytes
    }

    fn prefetch_clients(&mut self, clients: &[ClientKey]) {
        self.clients.prefetch_clients(clients);
    }

    fn deliver_frame(&mut self, client: ClientKey, frame: &[u8]) {
        self.clients.deliver_frame(client, frame);
    }

    fn get_copy_backlog(&self) -> CopyBacklog {
        self.clients.get_copy_backlog()
    }

    fn confirm_request(&mut self, client: ClientKey, cost_bytes: usize) {
        self.history.confirmation_count += 1;
        self.clients.confirm_request(client, cost_bytes);
    }

    fn record_delivery_latency(&mut self, latency: Duration) {
        self.history.delivery_latency.record_sample(latency);
    }

    fn report_send_delay(&mut self, daemon_name: &str, is_delayed: bool) {
        self.clients.report_send_delay(daemon_name, is_delayed);
    }

    fn report_stream_lag(&mut self, now: Time, is_low: bool) {
        self.clients.report_stream_lag(now, is_low);
    }

    fn has_client_backlog(&self) -> bool {
        self.clients.has_event_backlog()
    }

    fn end_client(&mut self, client: ClientKey, reason: NoticeReason) {
        self.clients.end_client(client, reason);
    }

    fn report_event(&mut self, event: Event) {
        self.clients.handle_cluster_event(&event);
        self.history.record_event(read_clock(), event);
    }

    fn record_token_visit(&mut self, received_at: Time, rotation: Duration) {
        self.history.token_hold.record_sample(read_clock() - received_at);
        self.history.token_rotation.record_sample(rotation);
    }
}
