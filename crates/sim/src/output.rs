//! Connects a node's outputs to the simulated network and clients.

use std::net::SocketAddr;
use std::time::Duration;

use ordercast_core::status::Event;
use ordercast_core::{ClientKey, CopyBacklog, Output, ReceiveSpace, Time};
use ordercast_wire::event::NoticeReason;

use crate::clients::Clients;
use crate::network::{HostIndex, MULTICAST_ADDRESS, find_host};
use crate::trace::trace;
use crate::transport::{Datagram, Transport};
use crate::{ReportedEvent, TraceLevel, Trigger, parse_host_name};

/// The [`Output`] for one iteration of one daemon's event loop.
pub(crate) struct HostOutput<'a> {
    pub now: Time,
    pub host: HostIndex,
    pub address: SocketAddr,
    pub max_datagram_bytes: usize,
    pub trace_level: TraceLevel,
    pub transport: &'a mut Transport,
    pub clients: &'a mut Clients,
    pub events: &'a mut Vec<ReportedEvent>,
    /// `None` is the multicast address.
    pub destinations: Vec<Option<HostIndex>>,
    pub copy_backlog: CopyBacklog,
    pub has_client_backlog: bool,
    /// Datagrams and frames so far.
    pub output_count: u32,
}

impl Output for HostOutput<'_> {
    fn begin_datagrams(&mut self, destinations: &[SocketAddr]) {
        let host_count = self.transport.get_host_count();
        self.destinations.clear();
        self.destinations.extend(destinations.iter().map(|&address| {
            let host = find_host(address).filter(|&host| host < host_count);
            assert!(host.is_some() || address == MULTICAST_ADDRESS, "d{} sent to unknown address {address}", self.host);
            host
        }));
    }

    fn push_datagram(&mut self, header: &[u8], body: &[u8]) {
        let datagram = Datagram::new(self.host, self.address, [header, body].concat());
        let (kind, byte_count, limit) = (datagram.kind, datagram.bytes.len(), self.max_datagram_bytes);
        assert!(byte_count <= limit, "a {kind} datagram has {byte_count} bytes, above max_datagram_bytes = {limit}");
        for &destination in &self.destinations {
            self.transport.send_datagram(self.now, &datagram, destination);
            self.output_count += 1;
        }
    }

    fn flush_datagrams(&mut self) {}

    fn get_pushed_bytes(&self) -> u64 {
        let usage = self.transport.network.usages[self.host];
        usage.sent_bytes + usage.dropped_bytes
    }

    fn deliver_frame(&mut self, client: ClientKey, frame: &[u8]) {
        self.output_count += 1;
        self.clients.receive_frame(self.now, self.host, client, frame);
    }

    fn get_receive_space(&mut self, client: ClientKey) -> Option<ReceiveSpace> {
        let space = self.clients.get_receive_space(self.now, self.host, client)?;
        let subscriber = self.clients.get_subscriber_mut(self.host, client);
        subscriber.is_drain_paced = subscriber.is_draining && space.unread_bytes > 0;
        Some(space)
    }

    fn begin_drain(&mut self, client: ClientKey) {
        self.clients.get_subscriber_mut(self.host, client).is_draining = true;
    }

    fn evict_subscriber(&mut self, client: ClientKey, exceeded_limit: &str) {
        self.clients.evict_subscriber(self.now, self.host, client, exceeded_limit);
    }

    fn record_held_bytes(&mut self, client: ClientKey, held_bytes: usize) {
        let subscriber = self.clients.get_subscriber_mut(self.host, client);
        subscriber.held_bytes = held_bytes;
        subscriber.max_held_bytes = subscriber.max_held_bytes.max(held_bytes);
    }

    fn complete_registration(&mut self, client: ClientKey) {
        self.clients.get_subscriber_mut(self.host, client).is_registered = true;
    }

    fn has_client_backlog(&self) -> bool {
        self.has_client_backlog
    }

    fn get_copy_backlog(&self) -> CopyBacklog {
        self.copy_backlog
    }

    fn record_request_position(&mut self, client: ClientKey, is_safe: bool) {
        self.clients.record_request_position(self.now, self.host, client, is_safe);
    }

    fn is_awaiting_confirmation(&self, client: ClientKey) -> bool {
        self.clients.is_flushing(self.host, client)
    }

    fn confirm_request(&mut self, client: ClientKey, cost_bytes: usize) {
        self.clients.confirm_request(self.now, self.host, client, cost_bytes);
    }

    fn report_send_delay(&mut self, daemon_name: &str, delay: Duration) {
        trace!(self.trace_level, Events, self.now, "d{} {daemon_name} reports a delay of {delay:?}", self.host);
        self.clients.send_delay_reports.insert([self.host, parse_host_name(daemon_name)], delay);
    }

    fn report_stream_lag(&mut self, _: Time, lag: Duration) {
        self.clients.stream_lag_reports.insert(self.host, lag);
    }

    fn accepts_tail(&self, client: ClientKey) -> bool {
        self.clients.accepts_tail(self.host, client)
    }

    fn end_client(&mut self, client: ClientKey, reason: NoticeReason) {
        self.clients.receive_notice(self.now, self.host, client, reason);
    }

    fn report_event(&mut self, event: Event) {
        trace!(self.trace_level, Events, self.now, "d{} {event:?}", self.host);
        self.clients.observe_event(self.host, &event);
        if matches!(self.transport.trigger, Some(Trigger::Event(is_match)) if is_match(&event)) {
            self.transport.triggering_hosts.get_or_insert([self.host; 2]);
        }
        self.events.push(ReportedEvent { time: self.now, host: self.host, event });
    }

    fn record_token_visit(&mut self, _received_at: Time, _rotation: Duration) {}
}
