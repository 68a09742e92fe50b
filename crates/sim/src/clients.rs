//! The client side of every connection. It records the history for the checker.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use fastrand::Rng;
use ordercast_checker::{ConnectionHandle, ConnectionOptions, End, Recorder, SendAttempt};
use ordercast_core::status::Event;
use ordercast_core::{ClientKey, ConnectError, Node, Time};
use ordercast_wire::event::{MESSAGE_FRAME, Member, Members, Message, NoticeReason, VIEW_FRAME, View, ViewCause};
use ordercast_wire::frame::{peek_frame_size, split_frame};
use ordercast_wire::limits::DAEMON_GROUP;
use ordercast_wire::predecessor::{OUTCOME_FRAME, Outcome};
use ordercast_wire::request::{Content, Request, Service};
use ordercast_wire::session::{JOIN_REFUSED_FRAME, TAIL_MARKER_FRAME};

use crate::history_rules::Observation;
use crate::ordering_intervals::OrderingIntervals;
use crate::payload::{SafePayloads, build_payload, read_send_index};
use crate::subscriber_frames::{KeptRequest, SubscriberState};
use crate::trace::trace;
use crate::{HostIndex, Parameters, TraceLevel, get_host_name, parse_host_name};

/// Identifies a connection within a run. A reconnect gets a new one.
pub type ConnectionIndex = usize;

pub(crate) struct Connection {
    pub host: HostIndex,
    pub is_open: bool,
    pub direct_address: String,
    /// The cost and submission time of each request without a confirmation.
    pub unconfirmed: VecDeque<(usize, Time)>,
    /// For each of those that has a position, whether it is a safe message.
    pub ordered: VecDeque<bool>,
    /// Set to exceed the receive limit at the next frame.
    pub is_at_limit: bool,
    pub is_slow_reader: bool,
    /// Whether the client has the capability for a tail.
    pub accepts_tail: bool,
    /// The connection id of the sender of the last message that this connection received.
    pub last_sender_id: Option<u64>,
    pub connection_id: u64,
    /// The one that its daemon was in when it was opened.
    pub generation: u64,
    pub subscriber: SubscriberState,
    pub handle: ConnectionHandle,
    pub key: ClientKey,
    /// Set from a snapshot of the host until its restore, which discards what the connection has received meanwhile.
    pub is_unrecorded: bool,
    pub send_count: u32,
    has_tail_marker: bool,
    /// The active daemons according to this connection's views of `$daemons`. Empty while it is not a member.
    active_hosts: Vec<HostIndex>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct SendCounts {
    pub accepted: u64,
    pub refused: u64,
}

pub(crate) struct Clients {
    pub send_counts: SendCounts,
    pub connections: Vec<Connection>,
    pub recorder: Recorder,
    pub safe_payloads: SafePayloads,
    /// Connections that have exceeded their receive limit, and that their node does not yet know of.
    pub overflowed: Vec<ConnectionIndex>,
    /// By recipient and origin, the last value of `Output::report_send_delay`.
    pub send_delay_reports: BTreeMap<[HostIndex; 2], Duration>,
    /// By host, the last value of `Output::report_stream_lag`.
    pub stream_lag_reports: BTreeMap<HostIndex, Duration>,
    /// What the history rules have yet to check. `None` in a run without them.
    pub observations: Option<Vec<(ConnectionIndex, Observation)>>,
    pub receive_budget_bytes: Option<usize>,
    pub replay_pool_divisor: usize,
    /// By host and `ClientKey`. Keys are reused as soon as the node's interface permits.
    keys: Vec<Vec<Option<ConnectionIndex>>>,
    /// By host, the generation that it was last admitted to.
    pub generations: Vec<u64>,
    /// By the positions of requests, which the lease protects. `None` with [`Parameters::allows_lease_violation`].
    ordering_intervals: Option<OrderingIntervals>,
    confirmation_intervals: OrderingIntervals,
    rng: Rng,
    pub trace_level: TraceLevel,
}

impl Clients {
    pub fn new(parameters: &Parameters, rng: Rng) -> Self {
        Self {
            send_counts: SendCounts::default(),
            connections: Vec::new(),
            recorder: Recorder::new(),
            safe_payloads: SafePayloads::default(),
            overflowed: Vec::new(),
            send_delay_reports: BTreeMap::new(),
            stream_lag_reports: BTreeMap::new(),
            observations: parameters.has_history_rules().then(Vec::new),
            receive_budget_bytes: parameters.receive_budget_bytes,
            replay_pool_divisor: parameters.replay_pool_divisor,
            keys: vec![Vec::new(); parameters.host_count],
            generations: vec![0; parameters.host_count],
            ordering_intervals: (!parameters.allows_lease_violation).then(OrderingIntervals::default),
            confirmation_intervals: OrderingIntervals::default(),
            rng,
            trace_level: parameters.trace_level,
        }
    }

    pub fn open_connection(
        &mut self,
        now: Time,
        host: HostIndex,
        node: &mut Node,
        client_name: &str,
        receives_own_messages: bool,
        is_slow_reader: bool,
    ) -> Result<ConnectionIndex, ConnectError> {
        let keys = &mut self.keys[host];
        let key = keys.iter().position(Option::is_none).unwrap_or(keys.len());
        let connection_id = node.connect_client(key, client_name, receives_own_messages)?;
        let (index, daemon_name) = (self.connections.len(), &get_host_name(host));
        keys.resize(keys.len().max(key + 1), None);
        keys[key] = Some(index);
        trace!(self.trace_level, Clients, now, "d{host} c{index} connects as {client_name}, id {connection_id:016x}");
        let options = ConnectionOptions {
            connection_id,
            client_name,
            daemon_name,
            receives_own_messages,
            is_slow_reader,
            tag: 0,
        };
        let member = Member { connection_id, is_suspended: false, name: &format!("{client_name}@{daemon_name}") };
        self.connections.push(Connection {
            host,
            is_open: true,
            direct_address: member.format_direct_address(),
            unconfirmed: VecDeque::new(),
            ordered: VecDeque::new(),
            is_at_limit: false,
            accepts_tail: true,
            is_slow_reader,
            last_sender_id: None,
            connection_id,
            generation: self.generations[host],
            subscriber: SubscriberState::default(),
            handle: self.recorder.record_open(now.0, options),
            key,
            is_unrecorded: false,
            send_count: 0,
            has_tail_marker: false,
            active_hosts: Vec::new(),
        });
        Ok(index)
    }

    /// Returns whether the send was accepted.
    pub fn send_message(
        &mut self,
        now: Time,
        index: ConnectionIndex,
        node: &mut Node,
        service: Service,
        groups: &[&str],
        byte_count: usize,
    ) -> bool {
        let connection = &mut self.connections[index];
        let (host, send_index, is_refused) = (connection.host, connection.send_count, node.is_send_buffer_full());
        connection.send_count += 1;
        *if is_refused { &mut self.send_counts.refused } else { &mut self.send_counts.accepted } += 1;
        // The bytes of a refused payload go nowhere, so a short one saves time.
        let byte_count = if is_refused { 0 } else { byte_count };
        let mut payload = build_payload(&mut self.rng, send_index, byte_count, service == Service::Safe);
        if service == Service::Safe && !is_refused {
            self.safe_payloads.register_payload(now, host, self.keys.len(), &mut payload);
        }
        let outcome = if is_refused { "is refused" } else { "sends" };
        trace!(
            self.trace_level,
            Clients, now, "d{host} c{index} {outcome} #{send_index} {service:?} {groups:?} {byte_count} B"
        );
        let attempt = SendAttempt { send_index, service, groups, payload: &payload, is_refused, tag: 0 };
        self.recorder.record_send(connection.handle, now.0, attempt);
        if !is_refused {
            let mut encoded = Vec::new();
            Content::write(&mut encoded, service, groups, &payload);
            let request = Request::Send(Content::decode(&encoded).expect("the content is within the limits"));
            node.submit_request(connection.key, request).expect("only a join can fail");
            connection.unconfirmed.push_back((request.get_cost_bytes(), now));
            connection.subscriber.keep_request(|| KeptRequest::Send(encoded));
        }
        !is_refused
    }

    pub fn change_membership(
        &mut self,
        now: Time,
        index: ConnectionIndex,
        node: &mut Node,
        group: &str,
        is_join: bool,
    ) {
        let connection = &mut self.connections[index];
        let request = if is_join { Request::Join(group) } else { Request::Leave(group) };
        trace!(self.trace_level, Clients, now, "d{} c{index} requests {request:?}", connection.host);
        let record_request = if is_join { Recorder::record_join } else { Recorder::record_leave };
        record_request(&mut self.recorder, connection.handle, now.0, group);
        match node.submit_request(connection.key, request) {
            Ok(()) => {
                connection.unconfirmed.push_back((request.get_cost_bytes(), now));
                connection.subscriber.keep_request(|| KeptRequest::Subscription);
            }
            Err(_) => self.recorder.record_join_refusal(connection.handle, now.0, group),
        }
    }

    /// Ends a connection that the node still knows.
    pub fn disconnect_client(&mut self, now: Time, index: ConnectionIndex, node: &mut Node, cause: ViewCause) {
        node.disconnect_client(self.connections[index].key, cause);
        let end = if cause == ViewCause::SlowReader { End::Notice(NoticeReason::SlowReader) } else { End::Closed };
        self.end_connection(now, index, end);
    }

    pub fn end_connection(&mut self, now: Time, index: ConnectionIndex, end: End) {
        let connection = &mut self.connections[index];
        if end != End::Drained {
            trace!(self.trace_level, Events, now, "d{} c{index} ends: {end:?}", connection.host);
        }
        connection.is_open = false;
        self.keys[connection.host][connection.key] = None;
        self.overflowed.retain(|&other| other != index);
        self.recorder.record_end(connection.handle, now.0, end);
        if let End::Notice(reason) = end {
            self.add_observation(index, || Observation::Notice(reason));
        }
    }

    pub fn add_observation(&mut self, index: ConnectionIndex, build_observation: impl FnOnce() -> Observation) {
        if let Some(observations) = &mut self.observations {
            observations.push((index, build_observation()));
        }
    }

    pub fn list_open_connections(&self, host: HostIndex) -> Vec<ConnectionIndex> {
        self.keys[host].iter().flatten().copied().collect()
    }

    pub fn observe_event(&mut self, host: HostIndex, event: &Event) {
        if let Event::Admission { generation } = *event {
            self.generations[host] = generation;
        }
    }

    pub fn get_index(&self, host: HostIndex, key: ClientKey) -> ConnectionIndex {
        self.keys[host]
            .get(key)
            .copied()
            .flatten()
            .unwrap_or_else(|| panic!("d{host} used the closed client key {key}"))
    }

    pub fn receive_notice(&mut self, now: Time, host: HostIndex, key: ClientKey, reason: NoticeReason) {
        let index = self.get_index(host, key);
        let reason = if self.overflowed.contains(&index) { NoticeReason::SlowReader } else { reason };
        // A daemon repeats the handshake of a connection that it could not register, so no client sees this notice.
        let end = if self.connections[index].subscriber.is_new() { End::Closed } else { End::Notice(reason) };
        self.end_connection(now, index, end);
    }

    pub fn record_request_position(&mut self, now: Time, host: HostIndex, key: ClientKey, is_safe: bool) {
        let index = self.get_index(host, key);
        let Connection { unconfirmed, ordered, .. } = &mut self.connections[index];
        let &(_, submitted_at) = unconfirmed.get(ordered.len()).expect("a position has an unordered request");
        ordered.push_back(is_safe);
        if let Some(intervals) = &mut self.ordering_intervals {
            intervals.record_request(self.generations[host], submitted_at, now);
        }
        self.add_observation(index, || Observation::RequestPosition { submitted_at });
    }

    pub fn confirm_request(&mut self, now: Time, host: HostIndex, key: ClientKey, cost_bytes: usize) {
        let index = self.get_index(host, key);
        let request = self.connections[index].unconfirmed.pop_front();
        let (expected_bytes, submitted_at) = request.expect("a confirmation has an unconfirmed request");
        assert_eq!(cost_bytes, expected_bytes, "d{host} confirmed the requests of c{index} out of order");
        self.connections[index].ordered.pop_front().expect("a confirmed request has a position");
        self.confirmation_intervals.record_request(self.generations[host], submitted_at, now);
    }

    pub fn receive_frame(&mut self, now: Time, host: HostIndex, key: ClientKey, frame: &[u8]) {
        let index = self.get_index(host, key);
        if self.connections[index].is_unrecorded {
            return;
        }
        if self.connections[index].is_at_limit {
            if !self.overflowed.contains(&index) {
                self.overflowed.push(index);
            }
            return;
        }
        assert_eq!(peek_frame_size(frame), Some(frame.len()), "d{host} delivered a frame with a wrong length prefix");
        self.connections[index].subscriber.queue_frame(now, frame);
        match split_frame(frame).expect("a frame has a type") {
            (MESSAGE_FRAME, body) => self.receive_message(now, index, &Message::decode(body).expect("a valid message")),
            (VIEW_FRAME, body) => self.receive_view(now, index, &View::decode(body).expect("a valid view")),
            (JOIN_REFUSED_FRAME, [_reason, group @ ..]) => {
                let group = std::str::from_utf8(group).expect("a valid group name");
                self.recorder.record_join_refusal(self.connections[index].handle, now.0, group)
            }
            (TAIL_MARKER_FRAME, []) => self.receive_tail_marker(now, index),
            (OUTCOME_FRAME, _) => {
                let outcome = Outcome::decode(frame).expect("a valid outcome");
                trace!(self.trace_level, Clients, now, "d{host} c{index} gets {outcome:?}");
                self.connections[index].subscriber.outcome = Some(outcome);
            }
            _ => self.receive_subscription_event(now, index, frame),
        }
    }

    pub fn accepts_tail(&self, host: HostIndex, key: ClientKey) -> bool {
        self.connections[self.get_index(host, key)].accepts_tail
    }

    fn receive_tail_marker(&mut self, now: Time, index: ConnectionIndex) {
        let connection = &mut self.connections[index];
        trace!(self.trace_level, Events, now, "d{} c{index} gets the tail marker", connection.host);
        assert!(connection.accepts_tail, "c{index} got a tail marker without the capability");
        connection.has_tail_marker = true;
        self.recorder.record_tail_marker(connection.handle, now.0);
    }

    fn receive_message(&mut self, now: Time, index: ConnectionIndex, message: &Message) {
        let connection = &mut self.connections[index];
        let (Content { service, payload, .. }, sender) = (message.content, message.sender);
        let (host, position, send_index) = (connection.host, message.position, read_send_index(payload));
        trace!(self.trace_level, Clients, now, "d{host} c{index} at {position} delivers {}#{send_index}", sender.name);
        if service == Service::Safe && connection.has_tail_marker {
            self.safe_payloads.record_tail_delivery(now, payload);
        } else if service == Service::Safe {
            self.safe_payloads.check_delivery(now, payload, &connection.active_hosts);
        }
        connection.last_sender_id = Some(sender.connection_id);
        if !connection.has_tail_marker {
            connection.subscriber.position = Some(position);
        }
        connection.subscriber.unanswered_count += 1;
        self.recorder.record_delivery(connection.handle, now.0, send_index, message);
        if !connection.has_tail_marker {
            self.add_observation(index, || Observation::Message { position });
        }
    }

    fn receive_view(&mut self, now: Time, index: ConnectionIndex, view: &View) {
        let connection = &mut self.connections[index];
        let (host, View { position, cause, group, changed, snapshot, .. }) = (connection.host, *view);
        let list_names = || Vec::from_iter(changed.flatten().map(|member| member.name));
        trace!(
            self.trace_level,
            Clients,
            now,
            "d{host} c{index} at {position} view {group} {cause} {:?}",
            list_names()
        );
        connection.subscriber.position = Some(position);
        self.recorder.record_view(connection.handle, now.0, view);
        if matches!(cause, ViewCause::Join | ViewCause::Leave) {
            for Member { connection_id, .. } in changed.flatten() {
                if connection_id == connection.connection_id {
                    connection.subscriber.record_own_view(group, cause == ViewCause::Join);
                }
                let Some(observations) = &mut self.observations else { continue };
                if cause == ViewCause::Leave {
                    observations.push((index, Observation::Leave { connection_id, group: group.to_owned(), position }));
                } else if connection_id == connection.connection_id {
                    observations.push((index, Observation::Join { connection_id, group: group.to_owned() }));
                }
            }
        }
        if group != DAEMON_GROUP {
            return;
        }
        let active_hosts = &mut connection.active_hosts;
        if cause.is_removal() && changed.flatten().any(|member| member.connection_id == connection.connection_id) {
            active_hosts.clear();
        } else if cause.is_removal() || cause == ViewCause::Suspended {
            list_daemons(changed).for_each(|(host, _)| active_hosts.retain(|&other| other != host));
        } else {
            let daemons = list_daemons(changed).chain(list_daemons(snapshot));
            let active = daemons.filter(|&(_, is_suspended)| !is_suspended || cause == ViewCause::Resumed);
            active_hosts.extend(active.map(|(host, _)| host));
        }
    }
}

/// Returns the host and the suspension flag of each member that is a daemon.
fn list_daemons(members: Members<'_>) -> impl Iterator<Item = (HostIndex, bool)> {
    members.flatten().filter_map(|member| Some((parse_host_name(member.name.strip_prefix('@')?), member.is_suspended)))
}
