//! The frames of the capabilities `subscriptions` and `resending`, on the client side of a connection.

use std::collections::BTreeMap;
use std::time::Duration;

use ordercast_core::{ClientKey, Node, ReceiveSpace, Time};
use ordercast_wire::cursor::Cursor;
use ordercast_wire::frame::split_frame;
use ordercast_wire::predecessor::{Outcome, Predecessor};
use ordercast_wire::request::{Content, Request};
use ordercast_wire::session::get_frame_cost_bytes;
use ordercast_wire::subscription::{HistoryGap, REPLAYED_FRAME, Start, SubscriptionEvent, SubscriptionRequest, Target};

use crate::clients::Clients;
use crate::history_rules::Observation;
use crate::payload::read_send_index;
use crate::trace::trace;
use crate::{Cluster, ConnectionIndex, HostIndex};

/// A request that a successor may have to repeat.
#[derive(Clone)]
pub(crate) enum KeptRequest {
    /// The encoded content.
    Send(Vec<u8>),
    /// A send that the access rules deny.
    DeniedSend,
    /// Also a join or a leave. The successor derives these from its targets.
    Subscription,
}

/// How a client of a history run reads all of its events.
#[derive(Clone, Copy)]
pub(crate) struct ReadPace {
    pub receive_limit_bytes: usize,
    pub bytes_per_second: u64,
    /// Whether that is at least three times the rate of its groups.
    pub is_fast: bool,
}

pub(crate) struct SubscriberState {
    /// That of the last event or PROGRESS before any tail marker.
    pub position: Option<u64>,
    /// That of the first PROGRESS.
    start_position: Option<u64>,
    replayed_count: usize,
    /// The start and the time of a SUBSCRIBE that asks for a replay.
    pub replay_request: Option<(Start, Time)>,
    /// Whether a target of that SUBSCRIBE is a prefix.
    pub replays_prefix: bool,
    /// The time of the first PROGRESS outside a replay.
    pub live_at: Option<Time>,
    gap: Option<HistoryGap>,
    pub is_registered: bool,
    pub outcome: Option<Outcome>,
    /// Every request so far, if the connection has the capability `resending`.
    pub requests: Option<Vec<KeptRequest>>,
    pub receive_limit_bytes: usize,
    /// The rate at which the client reads replayed messages. It reads other events at once, unless it `has_read_pace`.
    pub replay_bytes_per_second: u64,
    has_read_pace: bool,
    pub is_fast_reader: bool,
    /// Whether its send window has kept it from reading.
    pub was_blocked: bool,
    /// See `Output::begin_drain`.
    pub is_draining: bool,
    /// Whether the drain was at its limit of memory in its last check.
    pub is_drain_paced: bool,
    /// Whether its queue stays full.
    is_stalled: bool,
    /// When it has read the events so far.
    pub read_at: Time,
    /// How long it has left events unread while over `receive_limit_bytes`.
    pub lag: Duration,
    /// The last and the highest value of `Output::record_held_bytes`.
    pub held_bytes: usize,
    pub max_held_bytes: usize,
    /// The received messages that a responder has yet to answer.
    pub unanswered_count: usize,
    /// By group, whether its last own view is a join.
    pub memberships: BTreeMap<String, bool>,
    /// The groups for which its SUBSCRIBE has the leave of an earlier connection.
    earlier_leave_groups: Vec<String>,
    /// The id of the connection that has asked to leave a group, and that group, until the client has the view.
    pub pending_leave: Option<(u64, String)>,
}

impl Default for SubscriberState {
    fn default() -> Self {
        Self {
            position: None,
            start_position: None,
            replayed_count: 0,
            replay_request: None,
            replays_prefix: false,
            live_at: None,
            gap: None,
            is_registered: false,
            outcome: None,
            requests: None,
            receive_limit_bytes: 8 << 20,
            replay_bytes_per_second: 1 << 30,
            read_at: Time(0),
            has_read_pace: false,
            is_fast_reader: false,
            was_blocked: false,
            is_draining: false,
            is_drain_paced: false,
            is_stalled: false,
            lag: Duration::ZERO,
            held_bytes: 0,
            max_held_bytes: 0,
            unanswered_count: 0,
            memberships: BTreeMap::new(),
            earlier_leave_groups: Vec::new(),
            pending_leave: None,
        }
    }
}

impl SubscriberState {
    /// The checker accepts a leave view without a join view in any replay, because its log has no leave ids.
    pub fn record_own_view(&mut self, group: &str, is_join: bool) {
        let has_earlier_view = self.memberships.insert(group.to_owned(), is_join).is_some();
        assert!(
            is_join || has_earlier_view || self.earlier_leave_groups.iter().any(|other| other == group),
            "a connection got its leave view of {group} without a join view or an earlier connection's leave"
        );
    }

    /// Whether a connection with the capability `resending` has made no request, so that no client can know its id.
    pub fn is_new(&self) -> bool {
        self.requests.as_ref().is_some_and(Vec::is_empty)
    }

    /// Lets the client read the rest of its replay at once.
    pub fn remove_limits(&mut self) {
        let Self { receive_limit_bytes, replay_bytes_per_second, read_at, .. } = Self::default();
        (self.receive_limit_bytes, self.replay_bytes_per_second, self.read_at) =
            (receive_limit_bytes, replay_bytes_per_second, read_at);
    }

    pub fn set_read_pace(&mut self, pace: ReadPace) {
        (self.receive_limit_bytes, self.replay_bytes_per_second) = (pace.receive_limit_bytes, pace.bytes_per_second);
        (self.has_read_pace, self.is_fast_reader) = (true, pace.is_fast);
    }

    /// Adds the time that the client needs to read `frame`.
    pub fn queue_frame(&mut self, now: Time, frame: &[u8]) {
        if self.has_read_pace || matches!(split_frame(frame), Ok((REPLAYED_FRAME, _))) {
            let read_time = frame.len() as f64 / self.replay_bytes_per_second as f64;
            self.read_at = self.read_at.max(now) + Duration::from_secs_f64(read_time);
        }
    }

    pub fn count_unread_bytes(&self, now: Time) -> usize {
        ((self.read_at - now).as_secs_f64() * self.replay_bytes_per_second as f64) as usize
    }

    /// Whether it has asked for a replay, and has had neither its end nor a gap.
    pub fn is_replaying(&self) -> bool {
        self.replay_request.is_some() && self.live_at.is_none() && self.gap.is_none()
    }

    /// Returns the position up to which the client has every message.
    pub fn get_replay_position(&self) -> Option<u64> {
        match self.replay_request {
            Some((Start::After(cursor), _)) if self.start_position.is_none() => Some(cursor.position),
            _ => self.start_position.and(self.position),
        }
    }

    pub fn keep_request(&mut self, build_request: impl FnOnce() -> KeptRequest) {
        if let Some(requests) = &mut self.requests {
            requests.push(build_request());
        }
    }
}

impl Cluster {
    /// Gives a new connection the capability `resending`. It makes no request until [`Self::is_registered`].
    pub fn register_connection(&mut self, index: ConnectionIndex, uid: u32) {
        self.call_node(self.get_connection_host(index), |clients, _, node| {
            clients.connections[index].subscriber.requests = Some(Vec::new());
            node.register_client(clients.connections[index].key, uid);
        });
    }

    pub fn is_registered(&self, index: ConnectionIndex) -> bool {
        self.clients.connections[index].subscriber.is_registered
    }

    pub fn query_outcome(&mut self, index: ConnectionIndex, previous_index: ConnectionIndex) {
        let previous = &self.clients.connections[previous_index];
        let predecessor = Predecessor { generation: previous.generation, connection_id: previous.connection_id };
        self.call_node(self.get_connection_host(index), |clients, _, node| {
            node.query_outcome(clients.connections[index].key, predecessor).expect("no query is pending")
        });
    }

    pub fn get_outcome(&self, index: ConnectionIndex) -> Option<Outcome> {
        self.clients.connections[index].subscriber.outcome
    }

    pub fn request_subscription(&mut self, index: ConnectionIndex, request: &SubscriptionRequest) {
        self.request_resubscription(index, request, &[]);
    }

    pub(crate) fn repeat_request(&mut self, index: ConnectionIndex, request: KeptRequest) {
        let host = self.get_connection_host(index);
        self.call_node(host, |clients, now, node| clients.repeat_request(now, index, node, request));
    }

    pub fn set_replay_pace(&mut self, index: ConnectionIndex, receive_limit_bytes: usize, bytes_per_second: u64) {
        let subscriber = &mut self.clients.connections[index].subscriber;
        (subscriber.receive_limit_bytes, subscriber.replay_bytes_per_second) = (receive_limit_bytes, bytes_per_second);
    }

    /// Like [`Self::set_replay_pace`] for all events. The client reads the unread ones at the new rate too.
    pub fn set_read_rate(&mut self, index: ConnectionIndex, receive_limit_bytes: usize, bytes_per_second: u64) {
        let subscriber = &mut self.clients.connections[index].subscriber;
        let read_time = subscriber.count_unread_bytes(self.now) as f64 / bytes_per_second as f64;
        subscriber.read_at = self.now + Duration::from_secs_f64(read_time);
        subscriber.set_read_pace(ReadPace { receive_limit_bytes, bytes_per_second, is_fast: false });
    }

    pub fn stall_reader(&mut self, index: ConnectionIndex) {
        self.clients.connections[index].subscriber.is_stalled = true;
    }

    pub fn get_held_bytes(&self, index: ConnectionIndex) -> usize {
        self.clients.connections[index].subscriber.held_bytes
    }

    /// Returns that of the connection's last event or PROGRESS.
    pub fn get_cursor(&self, index: ConnectionIndex) -> Option<Cursor> {
        let connection = &self.clients.connections[index];
        Some(Cursor { generation: connection.generation, position: connection.subscriber.position? })
    }

    /// Returns the most bytes of live events that have waited behind the connection's replay.
    pub fn get_max_held_bytes(&self, index: ConnectionIndex) -> usize {
        self.clients.connections[index].subscriber.max_held_bytes
    }

    /// Returns the position of the connection's first PROGRESS, and the number of its replayed messages.
    pub fn get_replay_extent(&self, index: ConnectionIndex) -> (Option<u64>, usize) {
        let subscriber = &self.clients.connections[index].subscriber;
        (subscriber.start_position, subscriber.replayed_count)
    }

    /// Changes every message in the history of the daemon on `host`.
    pub fn corrupt_history(&mut self, host: HostIndex) {
        self.hosts[host].process.as_mut().expect("the daemon runs").node.corrupt_history();
    }

    /// Returns `None` until the connection has had a PROGRESS outside a replay, and then the reason of any gap.
    pub fn get_replay_end(&self, index: ConnectionIndex) -> Option<Result<(), HistoryGap>> {
        let subscriber = &self.clients.connections[index].subscriber;
        subscriber.live_at.map(|_| subscriber.gap.map_or(Ok(()), Err))
    }
}

impl Clients {
    pub fn request_subscription(
        &mut self,
        now: Time,
        index: ConnectionIndex,
        node: &mut Node,
        request: &SubscriptionRequest,
        leaves: &[(Target, u64)],
    ) {
        let (connection, mut frame) = (&mut self.connections[index], Vec::new());
        trace!(self.trace_level, Clients, now, "d{} c{index} requests {request:?}", connection.host);
        request.write(&mut frame);
        let cost_bytes = get_frame_cost_bytes(frame.len());
        self.recorder.record_subscription_request(connection.handle, now.0, connection.generation, request);
        connection.unconfirmed.push_back((cost_bytes, now));
        connection.subscriber.keep_request(|| KeptRequest::Subscription);
        match request {
            SubscriptionRequest::Unsubscribe(prefix) => node.unsubscribe_prefix(connection.key, *prefix, cost_bytes),
            SubscriptionRequest::Subscribe { start, targets } => {
                if *start != Start::Now {
                    connection.subscriber.replay_request = Some((*start, now));
                    connection.subscriber.replays_prefix = targets.iter().any(|each| matches!(each, Target::Prefix(_)));
                }
                for (target, _) in leaves {
                    if let Target::Group(group) = target {
                        connection.subscriber.earlier_leave_groups.push(group.to_string());
                    }
                }
                let refusals = node.resubscribe_targets(connection.key, *start, targets, leaves, cost_bytes);
                for (target, _) in refusals.expect("the start is valid") {
                    let Target::Group(group) = target else { panic!("c{index} has too many prefixes") };
                    self.recorder.record_join_refusal(connection.handle, now.0, group);
                }
            }
        }
    }

    /// Submits a predecessor's request, or a new denied send.
    fn repeat_request(&mut self, now: Time, index: ConnectionIndex, node: &mut Node, request: KeptRequest) {
        let connection = &mut self.connections[index];
        let cost_bytes = match &request {
            KeptRequest::Send(encoded) => {
                let content = Content::decode(encoded).expect("the content is within the limits");
                let send_index = read_send_index(content.payload);
                trace!(self.trace_level, Clients, now, "d{} c{index} sends #{send_index} again", connection.host);
                self.safe_payloads.record_resend(now, connection.host, content.payload);
                self.recorder.record_resend(connection.handle, now.0, send_index);
                node.submit_request(connection.key, Request::Send(content)).expect("only a join can fail");
                Request::Send(content).get_cost_bytes()
            }
            KeptRequest::DeniedSend => {
                let cost_bytes = Request::Join("denied").get_cost_bytes();
                node.submit_refusal(connection.key, cost_bytes, true);
                cost_bytes
            }
            KeptRequest::Subscription => return,
        };
        connection.unconfirmed.push_back((cost_bytes, now));
        connection.subscriber.keep_request(|| request);
    }

    pub fn get_subscriber_mut(&mut self, host: HostIndex, key: ClientKey) -> &mut SubscriberState {
        let index = self.get_index(host, key);
        &mut self.connections[index].subscriber
    }

    pub fn get_receive_space(&self, now: Time, host: HostIndex, key: ClientKey) -> Option<ReceiveSpace> {
        let index = self.get_index(host, key);
        let subscriber = &self.connections[index].subscriber;
        let (total_bytes, budget_bytes) =
            self.receive_budget_bytes.map_or((0, usize::MAX), |bytes| (self.count_receive_bytes(now, host), bytes));
        let limit_bytes = subscriber.receive_limit_bytes;
        let unread_bytes = if subscriber.is_stalled { limit_bytes } else { subscriber.count_unread_bytes(now) };
        let space = ReceiveSpace { limit_bytes, unread_bytes, total_bytes, budget_bytes };
        let space = if subscriber.is_draining { space.extend_for_drain() } else { space };
        let [total_bytes, budget_bytes] = [total_bytes, budget_bytes].map(|bytes| bytes / self.replay_pool_divisor);
        Some(ReceiveSpace { total_bytes, budget_bytes, ..space }).filter(|_| !self.overflowed.contains(&index))
    }

    /// A client flushes after each request, except for the SUBSCRIBE of a replay.
    pub fn is_flushing(&self, host: HostIndex, key: ClientKey) -> bool {
        let connection = &self.connections[self.get_index(host, key)];
        let is_last_request = |(_, time)| connection.unconfirmed.back().is_some_and(|&(_, other)| other == time);
        !(connection.ordered.is_empty() && connection.subscriber.replay_request.is_some_and(is_last_request))
    }

    pub fn evict_subscriber(&mut self, now: Time, host: HostIndex, key: ClientKey, exceeded_limit: &str) {
        let index = self.get_index(host, key);
        trace!(self.trace_level, Events, now, "d{host} c{index} exceeds {exceeded_limit}");
        self.connections[index].is_at_limit = true;
        if !self.overflowed.contains(&index) {
            self.overflowed.push(index);
        }
    }

    pub fn receive_subscription_event(&mut self, now: Time, index: ConnectionIndex, frame: &[u8]) {
        let event = SubscriptionEvent::decode(frame).expect("a valid frame of a known type");
        let connection = &mut self.connections[index];
        let (host, subscriber) = (connection.host, &mut connection.subscriber);
        if let SubscriptionEvent::Replayed(message) = &event {
            let (position, send_index) = (message.position, read_send_index(message.content.payload));
            trace!(
                self.trace_level,
                Clients, now, "d{host} c{index} at {position} replays {}#{send_index}", message.sender.name
            );
            subscriber.position = Some(position);
            subscriber.replayed_count += 1;
            subscriber.unanswered_count += 1;
            self.recorder.record_replayed_delivery(connection.handle, now.0, send_index, message);
            if subscriber.pending_leave.as_ref().is_some_and(|(_, group)| message.content.groups.eq([group])) {
                self.add_observation(index, || Observation::ReplayOfLeftGroup { position });
            }
            return;
        }
        trace!(self.trace_level, Clients, now, "d{host} c{index} gets {event:?}");
        let mut observation = None;
        match event {
            SubscriptionEvent::Subscription { position, .. } => subscriber.position = Some(position),
            SubscriptionEvent::Progress { position, is_replaying } => {
                let is_first = is_replaying && subscriber.start_position.is_none();
                if is_first && matches!(subscriber.replay_request, Some((Start::Oldest, _))) {
                    observation = Some(Observation::OldestPosition { position });
                }
                subscriber.start_position.get_or_insert(position);
                subscriber.position = Some(position);
                subscriber.live_at = subscriber.live_at.or((!is_replaying).then_some(now));
            }
            SubscriptionEvent::HistoryUnavailable(reason) => {
                subscriber.gap = Some(reason);
                observation = Some(Observation::Gap { reason, position: subscriber.get_replay_position() });
            }
            _ => {}
        }
        self.recorder.record_subscription_event(connection.handle, now.0, &event);
        if let Some(observation) = observation {
            self.add_observation(index, || observation);
        }
    }
}
