//! The clients of one host. They submit the schedule's operations, and measure each delivery from its scheduled time.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use ordercast_checker::{ConnectionHandle, ConnectionOptions, End, Log, Recorder, SendAttempt};
use ordercast_core::metrics::DurationRecorder;
use ordercast_core::status::State;
use ordercast_core::{ClientKey, ConnectError, Node, Time};
use ordercast_wire::cursor::Cursor;
use ordercast_wire::event::{MESSAGE_FRAME, Message, VIEW_FRAME, View, ViewCause};
use ordercast_wire::frame::split_frame;
use ordercast_wire::request::{Content, Request, Service};
use ordercast_wire::subscription::{Start, Target};
use ordercast_workload::schedule::{Operation, OperationKind, ScheduledSend};

use super::cluster::Environment;
use super::cpu::Cpu;
use super::resumption::Resumptions;
use crate::{HostIndex, get_host_name, parse_host_name};

/// The scheduled time in the payloads of a client that a fault has targeted. It is after every measured interval.
const UNMEASURED_TIME_US: u32 = u32::MAX;

#[derive(Default)]
struct Client {
    name: String,
    /// Its groups according to the schedule, also while it is disconnected.
    group_indexes: BTreeSet<u32>,
    /// `None` once the connection has ended. It connects again only after a restart of its daemon, or its own.
    handle: Option<ConnectionHandle>,
    send_count: u32,
    /// For each request without a position, whether it is a send.
    unordered: VecDeque<bool>,
    /// The cost of its unconfirmed requests.
    unconfirmed_bytes: usize,
    /// The value of [`Clients::wake_up_count`] at its last event.
    last_wake_up: u64,
    /// Whether a fault has killed it. The latencies and the counts of deliveries then omit its messages.
    is_targeted: bool,
    /// Present from the kill of a resuming client until its next connection.
    cursor: Option<Cursor>,
}

/// The events of one iteration of the daemon.
#[derive(Default)]
struct WakeUp {
    time: Time,
    client_count: usize,
    event_count: usize,
    /// How many of [`Clients::unread_samples`] belong to it.
    sample_count: usize,
}

/// Of the operations that are scheduled in the measured interval, except where stated.
#[derive(Default)]
pub(super) struct ClientTotals {
    pub accepted_count: u64,
    pub refused_count: u64,
    /// The deliveries that the accepted sends must cause if no client fails.
    pub expected_delivery_count: u64,
    pub delivery_count: u64,
    /// Of agreed and of safe messages, without those from or to a fault's target.
    pub latencies: [DurationRecorder; 2],
    /// The longest of each since the last row of the timeline.
    pub max_latencies: [Duration; 2],
    /// Since the start of the run.
    pub ordered_send_count: u64,
    pub disconnect_count: u64,
}

#[derive(Default)]
pub(super) struct Clients {
    pub totals: ClientTotals,
    pub last_event_at: Time,
    pub resumptions: Resumptions,
    /// Whether the daemon is stopping, or is a new process without these clients. It then gets no requests.
    pub are_detached: bool,
    host: HostIndex,
    /// By `ClientKey`. The keys of `resumptions` follow.
    clients: Vec<Client>,
    /// The restarted clients that wait for the release of their names.
    restarted_keys: Vec<ClientKey>,
    /// The operations that the daemon has not read, each with its time.
    requests: VecDeque<(Time, Operation)>,
    /// The cost of the requests since the last job of this thread.
    request_cost_ns: f64,
    open_wake_up: WakeUp,
    wake_up_count: u64,
    wake_ups: VecDeque<WakeUp>,
    unread_samples: VecDeque<(Service, Time)>,
    /// Present if the history is checked.
    recorder: Option<Recorder>,
    payload: Vec<u8>,
    encoded_content: Vec<u8>,
}

impl Clients {
    pub fn new(host: HostIndex, is_recorded: bool) -> Self {
        Self { host, recorder: is_recorded.then(Recorder::new), wake_up_count: 1, ..Self::default() }
    }

    pub fn is_recorded(&self) -> bool {
        self.recorder.is_some()
    }

    pub fn add_client(&mut self, now: Time, node: &mut Node, name: String) {
        self.clients.push(Client { name, ..Client::default() });
        self.connect_client(now, node, self.clients.len() - 1).expect("the daemon is active");
    }

    fn connect_client(&mut self, now: Time, node: &mut Node, key: ClientKey) -> Result<(), ConnectError> {
        let connection_id = node.connect_client(key, &self.clients[key].name, true)?;
        let Client { name, group_indexes, is_targeted, .. } = std::mem::take(&mut self.clients[key]);
        let options = ConnectionOptions {
            connection_id,
            client_name: &name,
            daemon_name: &get_host_name(self.host),
            receives_own_messages: true,
            is_slow_reader: false,
            tag: 0,
        };
        let handle =
            self.recorder.as_mut().map_or(ConnectionHandle(0), |recorder| recorder.record_open(now.0, options));
        self.clients[key] = Client { name, group_indexes, is_targeted, handle: Some(handle), ..Client::default() };
        Ok(())
    }

    /// Connects a client again, and queues its joins, or subscribes it after its cursor.
    fn reconnect_client(
        &mut self,
        environment: &Environment,
        now: Time,
        node: &mut Node,
        key: ClientKey,
    ) -> Result<(), ConnectError> {
        let cursor = self.clients[key].cursor;
        self.connect_client(now, node, key)?;
        let group_indexes = self.clients[key].group_indexes.iter().copied();
        if let Some(cursor) = cursor {
            let targets = group_indexes.map(|index| Target::Group(&environment.group_names[index as usize]));
            self.resumptions.subscribe_client(now, node, key, Start::After(cursor), &Vec::from_iter(targets));
            return Ok(());
        }
        let client_index = (key * environment.get_host_count() + self.host) as u32;
        for group_index in group_indexes {
            let operation = Operation { time_us: 0, client_index, group_index, kind: OperationKind::Join };
            self.requests.push_front((now, operation));
        }
        Ok(())
    }

    /// Closes the connection without a flush. With a `cursor`, the client resumes from that after its restart.
    pub fn kill_client(&mut self, now: Time, node: &mut Node, key: ClientKey, cursor: Option<Cursor>) {
        self.restarted_keys.retain(|&other| other != key);
        if self.clients[key].handle.is_some() {
            node.set_time(now);
            node.disconnect_client(key, ViewCause::Disconnect);
            self.end_client(now, key, End::Closed);
            (self.clients[key].is_targeted, self.clients[key].cursor) = (true, cursor);
        }
    }

    pub fn restart_client(&mut self, key: ClientKey) {
        self.restarted_keys.extend(self.clients[key].handle.is_none().then_some(key));
    }

    /// The calls are in the order of `time`.
    pub fn queue_operation(&mut self, time: Time, operation: Operation) {
        self.requests.push_back((time, operation));
    }

    #[inline]
    pub fn get_request_time(&self) -> Time {
        self.requests.front().map_or(Time::NEVER, |&(time, _)| time)
    }

    /// Passes the operations that are due to the daemon, and returns their number.
    pub fn submit_requests(&mut self, environment: &Environment, now: Time, node: &mut Node) -> usize {
        if self.are_detached
            && node.get_state() == State::Active
            && node.can_bind_connections()
            && !node.has_departing_predecessor()
        {
            self.are_detached = false;
            self.restarted_keys = Vec::from_iter(0..self.clients.len());
        }
        if !self.are_detached {
            let mut keys = std::mem::take(&mut self.restarted_keys);
            keys.retain(|&key| self.reconnect_client(environment, now, node, key).is_err());
            self.restarted_keys = keys;
        }
        let mut request_count = 0;
        while self.get_request_time() <= now
            && let Some((scheduled_at, operation)) = self.requests.pop_front()
        {
            let key = operation.client_index as usize / environment.get_host_count();
            match operation.kind {
                OperationKind::Join => _ = self.clients[key].group_indexes.insert(operation.group_index),
                OperationKind::Leave => _ = self.clients[key].group_indexes.remove(&operation.group_index),
                OperationKind::Send(_) => {}
            }
            let Some(handle) = self.clients[key].handle.filter(|_| !self.are_detached) else { continue };
            request_count += 1;
            let group = environment.group_names[operation.group_index as usize].as_str();
            let (request, record_request): (_, fn(&mut _, _, _, &_)) = match operation.kind {
                OperationKind::Join => (Request::Join(group), Recorder::record_join),
                OperationKind::Leave => (Request::Leave(group), Recorder::record_leave),
                OperationKind::Send(send) => {
                    let is_targeted = self.clients[key].is_targeted;
                    self.write_payload(key, if is_targeted { UNMEASURED_TIME_US } else { operation.time_us }, send);
                    let is_accepted = self.submit_send(environment, now, node, key, group, send);
                    if !is_targeted && environment.measured_interval.contains(&scheduled_at) {
                        self.count_send(is_accepted, send);
                    }
                    continue;
                }
            };
            self.recorder.iter_mut().for_each(|recorder| record_request(recorder, handle, now.0, group));
            node.submit_request(key, request).expect("the workload is within the limits on joins");
            self.clients[key].unordered.push_back(false);
            self.clients[key].unconfirmed_bytes += request.get_cost_bytes();
        }
        self.request_cost_ns += environment.profile.client.request_ns * request_count as f64;
        request_count
    }

    /// A payload starts with its `send_index` and its scheduled time, as in the benchmark.
    fn write_payload(&mut self, key: ClientKey, scheduled_us: u32, send: ScheduledSend) {
        self.payload.clear();
        self.payload.extend([self.clients[key].send_count, scheduled_us].map(u32::to_le_bytes).as_flattened());
        self.payload.resize(send.payload_bytes as usize, 0);
    }

    /// Returns whether the daemon has accepted the send.
    fn submit_send(
        &mut self,
        environment: &Environment,
        now: Time,
        node: &mut Node,
        key: ClientKey,
        first_group: &str,
        send: ScheduledSend,
    ) -> bool {
        let second_group = send.second_group_index.map(|index| environment.group_names[index as usize].as_str());
        let groups = &[first_group, second_group.unwrap_or_default()][..1 + usize::from(second_group.is_some())];
        let (client, service) = (&mut self.clients[key], send.service);
        self.encoded_content.clear();
        Content::write(&mut self.encoded_content, service, groups, &self.payload);
        let request = Request::Send(Content::decode(&self.encoded_content).expect("the workload was validated"));
        let next_bytes = client.unconfirmed_bytes + request.get_cost_bytes();
        let is_refused = node.get_fair_share(0).is_some_and(|share_bytes| next_bytes > share_bytes);
        if let Some((recorder, handle)) = self.recorder.as_mut().zip(client.handle) {
            let (send_index, payload) = (client.send_count, &self.payload);
            recorder.record_send(
                handle,
                now.0,
                SendAttempt { send_index, service, groups, payload, is_refused, tag: 0 },
            );
        }
        client.send_count += 1;
        if !is_refused {
            node.submit_request(key, request).expect("only a join can fail");
            client.unordered.push_back(true);
            client.unconfirmed_bytes = next_bytes;
        }
        !is_refused
    }

    fn count_send(&mut self, is_accepted: bool, send: ScheduledSend) {
        if is_accepted {
            self.totals.accepted_count += 1;
            self.totals.expected_delivery_count += u64::from(send.recipient_count);
        } else {
            self.totals.refused_count += 1;
        }
    }

    pub fn record_request_position(&mut self, key: ClientKey) {
        if key >= self.clients.len() {
            return;
        }
        let is_send = self.clients[key].unordered.pop_front().expect("a position has an unordered request");
        self.totals.ordered_send_count += u64::from(is_send);
    }

    pub fn confirm_request(&mut self, key: ClientKey, cost_bytes: usize) {
        self.clients.get_mut(key).into_iter().for_each(|client| client.unconfirmed_bytes -= cost_bytes);
    }

    pub fn receive_frame(&mut self, environment: &Environment, now: Time, key: ClientKey, frame: &[u8]) {
        let Some(client) = self.clients.get_mut(key) else { return self.resumptions.receive_frame(now, key, frame) };
        let handle = client.handle.expect("the node delivers only to open connections");
        self.open_wake_up.event_count += 1;
        self.open_wake_up.client_count += usize::from(client.last_wake_up != self.wake_up_count);
        client.last_wake_up = self.wake_up_count;
        let is_targeted = client.is_targeted;
        match (split_frame(frame).expect("a frame has a type"), &mut self.recorder) {
            ((MESSAGE_FRAME, body), recorder) => {
                let message = Message::decode(body).expect("a valid message");
                let (words, _) = message.content.payload.as_chunks();
                let [send_index, scheduled_us] = [words[0], words[1]].map(u32::from_le_bytes);
                recorder.iter_mut().for_each(|recorder| recorder.record_delivery(handle, now.0, send_index, &message));
                let scheduled_at = environment.load_start + Duration::from_micros(scheduled_us.into());
                if !is_targeted {
                    self.count_delivery(environment, scheduled_at, &message);
                }
            }
            ((VIEW_FRAME, body), Some(recorder)) => {
                recorder.record_view(handle, now.0, &View::decode(body).expect("a valid view"))
            }
            ((VIEW_FRAME, _), None) => {}
            _ if is_targeted => self.resumptions.receive_frame(now, key, frame),
            ((frame_type, _), _) => panic!("frame_type = {frame_type}, but the workload is within the limits on joins"),
        }
    }

    fn count_delivery(&mut self, environment: &Environment, scheduled_at: Time, message: &Message) {
        if !environment.measured_interval.contains(&scheduled_at) {
            return;
        }
        self.totals.delivery_count += 1;
        let is_targeted = !environment.targeted_hosts.is_empty() && {
            let (_, origin_name) = message.sender.name.split_once('@').expect("a sender's name has its daemon's");
            [self.host, parse_host_name(origin_name)].iter().any(|host| environment.targeted_hosts.contains(host))
        };
        if !is_targeted {
            self.unread_samples.push_back((message.content.service, scheduled_at));
            self.open_wake_up.sample_count += 1;
        }
    }

    /// Ends an iteration of the daemon, whose job is running. Returns when it has woken its clients, if any has an event.
    pub fn wake_clients(&mut self, environment: &Environment, cpu: &mut Cpu) -> Option<Time> {
        if self.open_wake_up.event_count == 0 {
            return None;
        }
        let time = cpu.run_work(environment.profile.daemon.client_wake_up_ns * self.open_wake_up.client_count as f64);
        self.wake_ups.push_back(WakeUp { time, ..std::mem::take(&mut self.open_wake_up) });
        self.wake_up_count += 1;
        Some(time)
    }

    /// Returns from when the clients' thread has work.
    #[inline]
    pub fn get_wake_time(&self) -> Time {
        self.wake_ups.front().map_or(Time::NEVER, |wake_up| wake_up.time)
    }

    /// Reads the events of one wake-up.
    pub fn read_events(&mut self, environment: &Environment, cpu: &mut Cpu) {
        let costs = &environment.profile.client;
        let WakeUp { client_count, event_count, sample_count, .. } = self.wake_ups.pop_front().expect("it has work");
        self.last_event_at = cpu.run_work(costs.wake_up_ns * client_count as f64 + costs.event_ns * event_count as f64);
        for (service, scheduled_at) in self.unread_samples.drain(..sample_count) {
            let (index, latency) = (usize::from(service == Service::Safe), self.last_event_at - scheduled_at);
            self.totals.latencies[index].record_sample(latency);
            self.totals.max_latencies[index] = self.totals.max_latencies[index].max(latency);
        }
        cpu.run_work(std::mem::take(&mut self.request_cost_ns));
    }

    pub fn end_client(&mut self, now: Time, key: ClientKey, end: End) {
        let Some(handle) = self.clients.get_mut(key).and_then(|client| client.handle.take()) else { return };
        self.totals.disconnect_count += u64::from(end != End::Drained);
        self.recorder.iter_mut().for_each(|recorder| recorder.record_end(handle, now.0, end));
    }

    pub fn end_all_clients(&mut self, now: Time, end: End) {
        (0..self.clients.len()).for_each(|key| self.end_client(now, key, end));
    }

    /// Whether every request of an open connection is confirmed, and every event read.
    pub fn is_idle(&self) -> bool {
        self.requests.is_empty()
            && self.restarted_keys.is_empty()
            && self.resumptions.is_idle()
            && self.wake_ups.is_empty()
            && self.clients.iter().all(|client| client.handle.is_none() || client.unconfirmed_bytes == 0)
    }

    pub fn take_log(&mut self) -> Option<Log> {
        self.recorder.take().map(|recorder| recorder.finish_log().expect("the log is in memory"))
    }
}
