//! The workload's clients that resume after a cursor and resend, as a library does, and those that change their prefixes.

use std::collections::VecDeque;
use std::time::Duration;

use fastrand::Rng;
use ordercast_core::Time;
use ordercast_core::status::State;
use ordercast_wire::cursor::Cursor;
use ordercast_wire::predecessor::Outcome;
use ordercast_wire::request::Content;
use ordercast_wire::subscription::{Prefix, Start, SubscriptionRequest, Target};

use crate::payload::read_send_index;
use crate::random::{draw_chance, draw_duration, draw_element, draw_log_uniform};
use crate::subscriber_frames::{KeptRequest, ReadPace};
use crate::{Cluster, ConnectionIndex, HostIndex};

/// The workload's groups are `g0`, `g1` and so on.
const PREFIX_TEXTS: [&str; 6] = ["", "g", "g", "g1", "g10", "other"];

pub(crate) const COMMON_PREFIX: Prefix = Prefix { prefix: "g", shard_index: 0, shard_count: 1 };

/// The regression seeds are below this one, and keep their course without subscribers.
pub const FIRST_SEED_WITH_SUBSCRIBERS: u64 = 4_000_000_000;

/// Every second block of 64 seeds has subscribers, so that each kind of run does.
pub(crate) fn get_subscriber_count(seed: u64) -> usize {
    if seed >= FIRST_SEED_WITH_SUBSCRIBERS && (seed / 64).is_multiple_of(2) { 4 + (seed % 11) as usize } else { 0 }
}

/// A [`Target`] that owns no text.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TargetChoice {
    Group(usize),
    Prefix(Prefix<'static>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Registering,
    AwaitingOutcome,
    Ready,
}

pub(crate) struct Subscriber {
    name: String,
    /// Otherwise each connection starts anew, and changes its targets.
    is_resuming: bool,
    host: HostIndex,
    pub targets: Vec<TargetChoice>,
    /// The index of one of its groups that it has left without an answer so far, and that leave's id.
    pub unanswered_leave: Option<(usize, u64)>,
    /// Without it, each connection draws a rate for its replay.
    pub pace: Option<ReadPace>,
    connection: Option<(ConnectionIndex, Phase)>,
    /// The last connection that got its WELCOME, and the last one that was ready.
    predecessor: Option<ConnectionIndex>,
    last_sender: Option<ConnectionIndex>,
    /// Whether a second connection has got its WELCOME.
    has_resumed: bool,
    cursor: Option<Cursor>,
    /// The requests of earlier connections that are known to be unordered, and not yet submitted again.
    unsent_requests: VecDeque<KeptRequest>,
    reconnect_at: Time,
}

pub(crate) struct Subscribers {
    subscribers: Vec<Subscriber>,
    groups: Vec<String>,
    rng: Rng,
}

fn draw_target(rng: &mut Rng, group_count: usize) -> TargetChoice {
    if rng.bool() {
        return TargetChoice::Group(rng.usize(..group_count));
    }
    let (prefix, shard_count) = (draw_element(rng, &PREFIX_TEXTS), draw_element(rng, &[1, 1, 2, 8]));
    TargetChoice::Prefix(Prefix { prefix, shard_index: rng.u32(..shard_count), shard_count })
}

fn build_subscription<'a>(start: Start, choices: &[TargetChoice], groups: &'a [String]) -> SubscriptionRequest<'a> {
    let build_target = |choice: &TargetChoice| match *choice {
        TargetChoice::Group(index) => Target::Group(&groups[index]),
        TargetChoice::Prefix(prefix) => Target::Prefix(prefix),
    };
    SubscriptionRequest::Subscribe { start, targets: choices.iter().map(build_target).collect() }
}

impl Subscribers {
    pub fn new(subscriber_count: usize, host_count: usize, groups: Vec<String>, mut rng: Rng) -> Self {
        // With over 8 daemons, the set of a prefix changes its representation.
        let common_target = (subscriber_count > 10).then_some(TargetChoice::Prefix(COMMON_PREFIX));
        let create_subscriber = |index| {
            let host = rng.usize(..host_count);
            let targets = (0..rng.usize(..=4)).map(|_| draw_target(&mut rng, groups.len())).chain(common_target);
            Subscriber::new(format!("subscriber{index}"), index % 4 != 3, host, targets.collect(), None)
        };
        Self { subscribers: (0..subscriber_count).map(create_subscriber).collect(), groups, rng }
    }

    /// Advances every client's reconnection, and returns whether all those that have a connection are ready.
    pub fn poll_connections(&mut self, cluster: &mut Cluster) -> bool {
        for subscriber in &mut self.subscribers {
            subscriber.poll_connection(cluster, &mut self.rng, &self.groups);
        }
        self.subscribers.iter().all(Subscriber::is_ready)
    }

    /// Makes a request of a random client, or closes its connection. Returns a connection that must send a message instead.
    pub fn run_operation(&mut self, cluster: &mut Cluster) -> Option<ConnectionIndex> {
        let (rng, client_index) = (&mut self.rng.fork(), self.rng.usize(..self.subscribers.len()));
        let subscriber = &mut self.subscribers[client_index];
        let (index, phase) = subscriber.connection.filter(|&(index, _)| cluster.is_open(index))?;
        if !cluster.is_serving(subscriber.host) {
            return None;
        } else if draw_chance(rng, 0.02) {
            cluster.close_connection(index);
            return None;
        } else if phase != Phase::Ready || !subscriber.unsent_requests.is_empty() {
            return None;
        } else if !draw_chance(rng, 0.1) || !cluster.can_change_membership(index) {
            return Some(index);
        }
        match draw_target(rng, self.groups.len()) {
            _ if subscriber.is_resuming => cluster.repeat_request(index, KeptRequest::DeniedSend),
            TargetChoice::Prefix(prefix) if rng.bool() => {
                cluster.request_subscription(index, &SubscriptionRequest::Unsubscribe(prefix))
            }
            TargetChoice::Group(group_index) if rng.bool() => cluster.leave_group(index, &self.groups[group_index]),
            target => cluster.request_subscription(index, &build_subscription(Start::Now, &[target], &self.groups)),
        }
        None
    }
}

impl Subscriber {
    pub fn new(
        name: String,
        is_resuming: bool,
        host: HostIndex,
        targets: Vec<TargetChoice>,
        pace: Option<ReadPace>,
    ) -> Self {
        Self {
            name,
            is_resuming,
            host,
            targets,
            unanswered_leave: None,
            pace,
            connection: None,
            predecessor: None,
            last_sender: None,
            has_resumed: false,
            cursor: None,
            unsent_requests: VecDeque::new(),
            reconnect_at: Time(0),
        }
    }

    /// It can have ended since the last poll.
    pub fn get_connection(&self) -> Option<ConnectionIndex> {
        self.connection.map(|(index, _)| index)
    }

    /// Whether its connection, if it has one, can take new requests.
    pub fn is_ready(&self) -> bool {
        self.connection.is_none_or(|(_, phase)| phase == Phase::Ready && self.unsent_requests.is_empty())
    }

    pub fn poll_connection(&mut self, cluster: &mut Cluster, rng: &mut Rng, groups: &[String]) {
        if let Some((index, _)) = self.connection.take_if(|(index, _)| !cluster.is_open(*index)) {
            self.cursor = cluster.get_cursor(index).or(self.cursor);
            let max_delay = cluster.parameters.settings.suspicion_timeout * draw_element(rng, &[0, 1, 10]);
            self.reconnect_at = cluster.now + draw_duration(rng, Duration::ZERO, max_delay);
        }
        if self.connection.is_none() && cluster.now >= self.reconnect_at {
            self.open_connection(cluster, rng);
        }
        let Some((index, phase)) = self.connection.filter(|_| cluster.is_serving(self.host)) else { return };
        let state = &cluster.clients.connections[index].subscriber;
        match (phase, state.outcome) {
            (Phase::Registering, _) if state.is_registered || !self.is_resuming => {
                self.begin_session(cluster, rng, index, groups)
            }
            (Phase::AwaitingOutcome, Some(outcome)) => self.handle_outcome(cluster, index, outcome),
            _ => {}
        }
        while self.connection == Some((index, Phase::Ready))
            && cluster.can_change_membership(index)
            && let Some(request) = self.unsent_requests.pop_front()
        {
            cluster.repeat_request(index, request);
        }
    }

    fn open_connection(&mut self, cluster: &mut Cluster, rng: &mut Rng) {
        if draw_chance(rng, if cluster.is_serving(self.host) { 0.2 } else { 0.01 }) {
            self.host = rng.usize(..cluster.hosts.len());
        }
        if cluster.is_serving(self.host)
            && cluster.can_bind_connections(self.host)
            && (self.is_resuming || cluster.get_node(self.host).is_some_and(|node| node.get_state() == State::Active))
            && let Ok(index) =
                cluster.connect_with_options(self.host, &self.name, self.is_resuming || rng.bool(), self.pace.is_some())
        {
            cluster.set_replay_pace(
                index,
                draw_log_uniform(rng, 4 << 10, 8 << 20) as usize,
                draw_log_uniform(rng, 4 << 20, 1 << 30),
            );
            if let Some(pace) = self.pace {
                cluster.clients.connections[index].subscriber.set_read_pace(pace);
            }
            if self.is_resuming {
                cluster.register_connection(index, 0);
            }
            self.connection = Some((index, Phase::Registering));
        }
    }

    fn begin_session(&mut self, cluster: &mut Cluster, rng: &mut Rng, index: ConnectionIndex, groups: &[String]) {
        if !self.is_resuming {
            let start = draw_element(rng, &[Start::Now, Start::Oldest, self.cursor.map_or(Start::Now, Start::After)]);
            self.connection = Some((index, Phase::Ready));
            return cluster.request_subscription(index, &build_subscription(start, &self.targets, groups));
        }
        let clients = &mut cluster.clients;
        if let Some(previous) = self.predecessor.replace(index) {
            clients.connections[index].send_count = clients.connections[previous].send_count;
            self.has_resumed = true;
            let [handle, previous_handle] = [index, previous].map(|each| clients.connections[each].handle);
            clients.recorder.record_predecessor(handle, cluster.now.0, previous_handle);
        }
        let start = self.cursor.map_or(Start::Now, Start::After);
        let leave = self.unanswered_leave.map(|(index, leave_id)| (Target::Group(&groups[index]), leave_id));
        cluster.request_resubscription(index, &build_subscription(start, &self.targets, groups), leave.as_slice());
        match self.last_sender {
            Some(previous) => {
                self.connection = Some((index, Phase::AwaitingOutcome));
                cluster.query_outcome(index, previous);
            }
            None => self.handle_outcome(cluster, index, Outcome::Known { request_count: 0, denied_send_count: 0 }),
        }
    }

    fn handle_outcome(&mut self, cluster: &mut Cluster, index: ConnectionIndex, outcome: Outcome) {
        let (clients, previous) = (&mut cluster.clients, self.last_sender.replace(index));
        match (outcome, previous.map(|previous| &clients.connections[previous])) {
            (Outcome::Known { request_count, denied_send_count }, Some(previous)) => {
                let requests = previous.subscriber.requests.as_deref().expect("the predecessor was registered");
                let (request_count, confirmed_count) =
                    (request_count as usize, requests.len() - previous.unconfirmed.len());
                assert!(
                    (confirmed_count..=requests.len()).contains(&request_count),
                    "c{index} got request_count = {request_count}, expected {confirmed_count} to {}",
                    requests.len()
                );
                let denied_sends =
                    requests[..request_count].iter().filter(|each| matches!(each, KeptRequest::DeniedSend));
                assert_eq!(denied_send_count, denied_sends.count() as u64, "c{index} got a wrong denied_send_count");
                requests[request_count..]
                    .iter()
                    .rev()
                    .for_each(|request| self.unsent_requests.push_front(request.clone()));
            }
            (Outcome::Unknown, previous) => {
                let generation = clients.connections[index].generation;
                assert!(previous.is_some_and(|each| each.generation != generation), "c{index} got an unknown outcome");
                self.unsent_requests.clear();
            }
            (_, None) => {}
        }
        let first_index = self.unsent_requests.iter().find_map(|request| match request {
            KeptRequest::Send(encoded) => Content::decode(encoded).ok().map(|each| read_send_index(each.payload)),
            _ => None,
        });
        let connection = &clients.connections[index];
        if self.has_resumed {
            let first_index = (outcome != Outcome::Unknown).then_some(first_index.unwrap_or(connection.send_count));
            clients.recorder.record_outcome(connection.handle, cluster.now.0, first_index);
        }
        self.connection = Some((index, Phase::Ready));
    }
}
