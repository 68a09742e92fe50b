//! Where the outputs of the protocol go.

use std::net::SocketAddr;
use std::time::Duration;

use ordercast_core::metrics::{BackpressureReason, Stage};
use ordercast_core::status::Event;
use ordercast_core::{ClientKey, CopyBacklog, Output, ReceiveSpace, ResumptionFailure, Time};
use ordercast_wire::event::NoticeReason;

use super::token_file::TokenFile;
use crate::clients::ClientServer;
use crate::clock::read_clock;
use crate::monitoring::History;
use crate::network::Outbound;

pub(super) struct NodeOutput<'a> {
    pub sender: &'a mut Outbound,
    pub clients: &'a mut ClientServer,
    pub history: &'a mut History,
    pub token_file: &'a mut TokenFile,
}

impl Output for NodeOutput<'_> {
    fn begin_datagrams(&mut self, destinations: &[SocketAddr]) {
        self.history.path.recorder.begin_datagrams(destinations.len());
        self.sender.begin_datagrams(destinations);
    }

    fn begin_stream_batch(&mut self, destination: SocketAddr, byte_count: usize) {
        self.history.path.recorder.begin_datagrams(1);
        self.sender.begin_stream_batch(destination, byte_count);
    }

    fn begin_offload_probe(&mut self, destination: SocketAddr) {
        self.sender.begin_offload_probe(destination);
    }

    fn set_offload_allowed(&mut self, is_allowed: bool) {
        self.sender.set_offload_allowed(is_allowed);
    }

    fn push_datagram(&mut self, header: &[u8], body: &[u8]) {
        self.history.path.recorder.push_datagram(header, body);
        // The sender flushes a full buffer at once.
        self.token_file.store_token();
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
        self.history.path.has_delivered = true;
        self.clients.deliver_frame(client, frame);
    }

    fn get_copy_backlog(&self) -> CopyBacklog {
        self.clients.get_copy_backlog()
    }

    fn is_awaiting_confirmation(&self, client: ClientKey) -> bool {
        self.clients.is_awaiting_confirmation(client)
    }

    fn confirm_request(&mut self, client: ClientKey, cost_bytes: usize) {
        self.history.confirmation_count += 1;
        self.clients.confirm_request(client, cost_bytes);
    }

    fn evict_subscriber(&mut self, client: ClientKey, exceeded_limit: &str) {
        self.clients.evict_subscriber(client, exceeded_limit);
    }

    fn get_receive_space(&mut self, client: ClientKey) -> Option<ReceiveSpace> {
        self.clients.get_receive_space(client)
    }

    fn begin_drain(&mut self, client: ClientKey) {
        self.clients.begin_drain(client);
    }

    fn record_held_bytes(&mut self, client: ClientKey, held_bytes: usize) {
        self.clients.record_held_bytes(client, held_bytes);
    }

    fn report_resumption_failure(&mut self, client: ClientKey, failure: ResumptionFailure) {
        self.clients.report_resumption_failure(client, failure);
    }

    fn complete_registration(&mut self, client: ClientKey) {
        self.clients.complete_registration(client);
    }

    fn record_delivery_latency(&mut self, latency: Duration) {
        self.history.delivery_latency.record_sample(latency);
    }

    fn record_stage_delay(&mut self, stage: Stage, delay: Duration) {
        self.history.path.recorder.record_stage_delay(stage, delay);
    }

    fn record_backpressure(&mut self, reason: BackpressureReason, duration: Duration) {
        self.history.path.recorder.record_backpressure(reason, duration);
    }

    fn report_send_delay(&mut self, daemon_name: &str, delay: Duration) {
        self.clients.report_send_delay(daemon_name, delay);
    }

    fn report_stream_lag(&mut self, now: Time, lag: Duration) {
        self.clients.report_stream_lag(now, lag);
    }

    fn has_client_backlog(&self) -> bool {
        !self.clients.is_drained()
    }

    fn count_slow_readers(&self) -> u64 {
        self.clients.count_slow_readers()
    }

    fn accepts_tail(&self, client: ClientKey) -> bool {
        self.clients.accepts_tail(client)
    }

    fn end_client(&mut self, client: ClientKey, reason: NoticeReason) {
        self.clients.end_client(client, reason);
    }

    fn record_fencing_token(&mut self, token: u64) {
        self.token_file.set_token(token);
    }

    fn read_wall_clock_us(&self) -> u64 {
        crate::clock::read_wall_clock_ns() / 1000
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ConfigSource;
    use crate::event_loop::EventLoop;

    #[test]
    fn fencing_tokens_are_stored_before_the_next_datagram() {
        let directory = tempfile::tempdir_in("/dev/shm").unwrap();
        let socket_path = directory.path().join("daemon.sock");
        let source = ConfigSource { socket_path: Some(socket_path.clone()), ..Default::default() };
        let mut event_loop = EventLoop::new(&source.load_config().unwrap(), None).unwrap();
        let EventLoop { network, clients, history, token_file, .. } = &mut event_loop;
        let mut output = NodeOutput { sender: &mut network.sender, clients, history, token_file };
        output.record_fencing_token(7);
        output.begin_datagrams(&[]);
        output.push_datagram(b"header", b"body");
        assert_eq!(TokenFile::open(&socket_path).token, 7);
    }
}
