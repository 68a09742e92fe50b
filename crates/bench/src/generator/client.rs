//! One simulated client: its requests, its events and the groups that it rejoins after a disconnect.

use std::collections::VecDeque;

use anyhow::{Context as _, Result, bail};
use ordercast::{Connection, Error, EventRef, NoticeReason, Service, SubscriptionEvent, ViewCause};
use ordercast_checker::{ConnectionHandle, ConnectionOptions, End, Recorder, SendAttempt};

use super::connector::format_client_name;
use super::protocol::{JoinSample, OmittedSend, Outage, Outcome, Progress, SendTag};
use super::resumption::Resumption;
use crate::clock::Clock;
use crate::payload::{Header, PayloadPool};
use crate::schedule::{Operation, ScheduledSend};

/// What the clients of one generator share.
pub struct Context {
    pub clock: Clock,
    /// `None` until the load starts.
    pub load_start_ns: Option<u64>,
    pub warmup_us: u32,
    /// The plan's groups, then the daemon membership group.
    pub group_names: Vec<String>,
    pub payloads: PayloadPool,
    pub recorder: Recorder,
    pub progress: Progress,
    pub outcome: Outcome,
    pub last_activity_ns: u64,
}

impl Context {
    #[inline]
    fn get_delay_us(&self, scheduled_us: u32, now_ns: u64) -> u64 {
        (now_ns.saturating_sub(self.load_start_ns.unwrap_or(now_ns)) / 1000).saturating_sub(scheduled_us.into())
    }

    #[inline]
    fn count_send(&mut self, scheduled_us: u32, now_ns: u64, is_accepted: bool) {
        self.progress.sent_count += u64::from(is_accepted);
        self.progress.refused_count += u64::from(!is_accepted);
        let Some(measured_us) = scheduled_us.checked_sub(self.warmup_us) else { return };
        self.outcome.send_lag.record_samples(Some(self.get_delay_us(scheduled_us, now_ns)), 1);
        let counts = &mut self.outcome.send_counts[measured_us as usize / 1_000_000];
        counts.accepted_count += u64::from(is_accepted);
        counts.refused_count += u64::from(!is_accepted);
    }

    #[inline]
    fn record_latency(&mut self, scheduled_us: u32, now_ns: u64, service: Service) {
        let latency_us = self.get_delay_us(scheduled_us, now_ns);
        self.progress.latency_sum_us += latency_us;
        self.progress.max_latency_us = self.progress.max_latency_us.max(latency_us);
        if scheduled_us >= self.warmup_us {
            let Outcome { agreed_latency, safe_latency, .. } = &mut self.outcome;
            let histogram = if service == Service::Safe { safe_latency } else { agreed_latency };
            histogram.record_samples(Some(latency_us), 1);
        }
    }

    /// Takes a latency sample if `request` is a join of the churn.
    fn complete_request(&mut self, client_index: u32, request: Request, end_ns: u64, is_joined: bool) {
        if let Request::Join { group_index, scheduled_us: Some(scheduled_us) } = request {
            self.outcome.joins.push(JoinSample { client_index, group_index, scheduled_us, end_ns, is_joined });
        }
    }
}

#[derive(Clone, Copy)]
pub enum Request {
    Join {
        group_index: u32,
        scheduled_us: Option<u32>,
    },
    Leave {
        group_index: u32,
    },
    /// A join of a group that only this connection uses, and only in this round of the drain.
    Marker {
        round: u32,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reading {
    Normal,
    /// A slow reader during the load. Its descriptors are ignored.
    Throttled,
    /// The connection has received its marker, and its history ends there unless the drain has another round.
    AtMarker,
}

pub enum ReadResult {
    Empty,
    BudgetExhausted,
    Ended(End),
}

/// The state that no delivery touches, boxed so that the state of all clients takes fewer cache lines.
#[derive(Default)]
pub struct Control {
    /// The groups that the schedule has this client in.
    group_indices: Vec<u32>,
    /// Requests that the connection has not accepted yet, in order.
    unsent_requests: VecDeque<Request>,
    /// Accepted joins without a view yet, with the group's name.
    pending_joins: VecDeque<(String, Request)>,
    outage_index: Option<usize>,
    /// Number of `kill_clients` faults in force.
    pub kill_count: u32,
    pub is_connecting: bool,
    pub connect_error: Option<String>,
}

#[repr(align(64))]
pub struct Client {
    pub connection: Option<Connection>,
    handle: ConnectionHandle,
    send_count: u32,
    pub client_index: u32,
    pub reading: Reading,
    pub is_slow_reader: bool,
    pub control: Box<Control>,
    resumption: Option<Box<Resumption>>,
}

impl Client {
    pub fn new(client_index: u32, is_slow_reader: bool, resumption: Option<Resumption>) -> Self {
        let (handle, reading) = (ConnectionHandle(0), Reading::Normal);
        let (control, resumption) = (Box::default(), resumption.map(Box::new));
        Self { connection: None, handle, send_count: 0, client_index, reading, is_slow_reader, control, resumption }
    }

    /// Adopts a new connection, and resumes or queues a join of each group.
    pub fn open_connection(&mut self, connection: Connection, daemon_name: &str, context: &mut Context) -> Result<()> {
        context.last_activity_ns = context.clock.read_ns();
        let options = ConnectionOptions {
            connection_id: connection.get_connection_id(),
            client_name: &format_client_name(self.client_index),
            daemon_name,
            receives_own_messages: true,
            is_slow_reader: self.is_slow_reader,
            tag: self.client_index.into(),
        };
        self.handle = context.recorder.record_open(context.last_activity_ns, options);
        let connection = self.connection.insert(connection);
        let Control { group_indices, unsent_requests, pending_joins, .. } = &mut *self.control;
        let create_join = |&group_index: &u32| Request::Join { group_index, scheduled_us: None };
        if let Some(resumption) = &mut self.resumption {
            let leaving_indices = &mut resumption.leaving_indices;
            leaving_indices.retain(|index| !group_indices.contains(index));
            leaving_indices.sort_unstable();
            leaving_indices.dedup();
            unsent_requests.extend(leaving_indices.iter().map(|&group_index| Request::Leave { group_index }));
            let indices = group_indices.iter().chain(&*leaving_indices);
            pending_joins
                .extend(indices.map(|index| (context.group_names[*index as usize].clone(), create_join(index))));
            pending_joins.extend(resumption.marker_groups.iter().map(|group| (group.clone(), create_join(&0))));
            let groups = Vec::from_iter(pending_joins.iter().map(|(group, _)| group.clone()));
            classify_result(resumption.open_connection(connection, self.handle, &groups, self.send_count, context))?;
        } else {
            self.send_count = 0;
            unsent_requests.extend(group_indices.iter().map(create_join));
        }
        self.end_outage_if_rejoined(context);
        Ok(())
    }

    /// Records the end, and returns the connection.
    pub fn end_connection(&mut self, end: End, context: &mut Context) -> Option<Connection> {
        let connection = self.connection.take()?;
        self.resumption.iter_mut().for_each(|resumption| resumption.handle_end(&connection));
        let (now_ns, client_index, control) = (context.clock.read_ns(), self.client_index, &mut *self.control);
        context.last_activity_ns = now_ns;
        context.recorder.record_end(self.handle, now_ns, end);
        let pending_joins = control.pending_joins.drain(..).map(|(_, request)| request);
        for request in pending_joins.chain(control.unsent_requests.drain(..)) {
            context.complete_request(client_index, request, now_ns, false);
        }
        if end == End::Notice(NoticeReason::SlowReader) && context.load_start_ns.is_some() {
            context.outcome.notified_slow_readers.push(client_index);
        }
        if control.outage_index.is_none() && !matches!(end, End::Drained | End::DrainTimeout) {
            control.outage_index = Some(context.outcome.outages.len());
            context.outcome.outages.push(Outage { client_index, start_ns: now_ns, end_ns: u64::MAX });
        }
        Some(connection)
    }

    fn end_outage_if_rejoined(&mut self, context: &mut Context) {
        let has_rejoined = !self.has_unanswered_requests();
        if let Some(index) = self.control.outage_index.take_if(|_| has_rejoined) {
            context.outcome.outages[index].end_ns = context.clock.read_ns();
        }
    }

    pub fn has_unanswered_requests(&self) -> bool {
        self.has_unsent_requests() || !self.control.pending_joins.is_empty()
    }

    pub fn has_unsent_requests(&self) -> bool {
        !self.control.unsent_requests.is_empty() || (self.is_resending() && self.connection.is_some())
    }

    #[inline]
    fn is_resending(&self) -> bool {
        self.resumption.as_ref().is_some_and(|resumption| resumption.is_resending())
    }

    /// Sends once: a refused message is not retried.
    #[inline]
    pub fn send_message(&mut self, operation: &Operation, send: ScheduledSend, context: &mut Context) -> Result<()> {
        let (scheduled_us, service) = (operation.time_us, send.service);
        let tag = SendTag { scheduled_us, group_index: operation.group_index };
        let now_ns = context.clock.read_ns();
        let omitted = OmittedSend {
            client_index: self.client_index,
            time_ns: now_ns,
            tag,
            service,
            recipient_count: send.recipient_count,
        };
        let (false, Some(connection)) = (self.is_resending(), &mut self.connection) else {
            context.outcome.omitted_sends.push(omitted);
            return Ok(());
        };
        let names = [tag.group_index, send.second_group_index.unwrap_or(tag.group_index)];
        let names = names.map(|index| context.group_names[index as usize].as_str());
        let groups = &names[..1 + usize::from(send.second_group_index.is_some())];
        let send_index = self.send_count;
        let payload = context.payloads.build_payload(Header { send_index, scheduled_us }, send.payload_bytes as usize);
        let result = match &mut self.resumption {
            Some(resumption) => resumption.send_message(connection, send_index, service, groups, payload),
            None => connection.send(service, groups, payload),
        };
        let Some(is_accepted) = classify_result(result)? else {
            context.outcome.omitted_sends.push(omitted);
            return Ok(());
        };
        self.send_count += 1;
        let attempt = SendAttempt { send_index, service, groups, payload, is_refused: !is_accepted, tag: tag.encode() };
        context.recorder.record_send(self.handle, now_ns, attempt);
        context.count_send(scheduled_us, now_ns, is_accepted);
        Ok(())
    }

    /// Queues `request` for [`Self::submit_requests`]. Without a connection, it changes only what is rejoined.
    pub fn queue_request(&mut self, request: Request, context: &mut Context) {
        match request {
            Request::Join { group_index, .. } => self.control.group_indices.push(group_index),
            Request::Leave { group_index } => {
                self.control.group_indices.retain(|&index| index != group_index);
                self.resumption.iter_mut().for_each(|resumption| resumption.leaving_indices.push(group_index));
            }
            Request::Marker { .. } => {}
        }
        match self.connection {
            Some(_) => self.control.unsent_requests.push_back(request),
            None => context.complete_request(self.client_index, request, context.clock.read_ns(), false),
        }
    }

    /// Submits the queued requests, up to the first that the connection does not accept.
    pub fn submit_requests(&mut self, context: &mut Context) -> Result<()> {
        let Some(connection) = &mut self.connection else { return Ok(()) };
        if let Some(resumption) = &mut self.resumption {
            classify_result(resumption.resend_messages(connection, self.handle, context))?;
        }
        while let Some(&request) = self.control.unsent_requests.front() {
            let group = match request {
                Request::Join { group_index, .. } | Request::Leave { group_index } => {
                    context.group_names[group_index as usize].clone()
                }
                Request::Marker { round } => format!("marker-{round}-{}", self.client_index),
            };
            let now_ns = context.clock.read_ns();
            let is_leave = matches!(request, Request::Leave { .. });
            let result = if is_leave { connection.leave(&group) } else { connection.join(&group) };
            if classify_result(result)? != Some(true) {
                return Ok(());
            }
            self.control.unsent_requests.pop_front();
            if is_leave {
                context.recorder.record_leave(self.handle, now_ns, &group);
            } else {
                context.recorder.record_join(self.handle, now_ns, &group);
                if let (Request::Marker { .. }, Some(resumption)) = (request, &mut self.resumption) {
                    resumption.marker_groups.push(group.clone());
                }
                self.control.pending_joins.push_back((group, request));
            }
        }
        self.end_outage_if_rejoined(context);
        Ok(())
    }

    /// Reads and records up to `budget` events.
    #[inline]
    pub fn read_events(&mut self, budget: usize, context: &mut Context) -> Result<ReadResult> {
        for _ in 0..budget {
            let Some(connection) = &mut self.connection else { return Ok(ReadResult::Empty) };
            let connection_id = connection.get_connection_id();
            let event = match connection.try_receive_ref() {
                Ok(Some(event)) => event,
                Ok(None) => return Ok(ReadResult::Empty),
                Err(error) => return Ok(ReadResult::Ended(convert_to_end(error)?)),
            };
            let now_ns = context.clock.read_ns();
            let (group, is_joined) = match event {
                EventRef::Message(message) => {
                    let header = Header::read(message.content.payload);
                    context.recorder.record_delivery(self.handle, now_ns, header.send_index, &message);
                    context.outcome.received_names.record_member(&message.sender);
                    context.progress.delivered_count += 1;
                    if !self.is_slow_reader {
                        context.record_latency(header.scheduled_us, now_ns, message.content.service);
                    }
                    context.last_activity_ns = now_ns;
                    continue;
                }
                EventRef::View(view) => {
                    context.recorder.record_view(self.handle, now_ns, &view);
                    context.outcome.received_names.record_view(&view);
                    if view.cause == ViewCause::Leave
                        && let Some(resumption) = &mut self.resumption
                        && view.changed.flatten().any(|member| member.connection_id == connection_id)
                    {
                        let is_match = |&index: &u32| context.group_names[index as usize] == view.group;
                        let index = resumption.leaving_indices.iter().position(is_match);
                        index.into_iter().for_each(|index| _ = resumption.leaving_indices.swap_remove(index));
                    }
                    if view.snapshot.0.is_empty() {
                        context.last_activity_ns = now_ns;
                        continue;
                    }
                    (view.group, true)
                }
                EventRef::Subscription(SubscriptionEvent::Replayed(message)) => {
                    let send_index = Header::read(message.content.payload).send_index;
                    context.recorder.record_replayed_delivery(self.handle, now_ns, send_index, &message);
                    context.outcome.received_names.record_member(&message.sender);
                    context.progress.delivered_count += 1;
                    context.last_activity_ns = now_ns;
                    continue;
                }
                EventRef::Subscription(event) => {
                    context.recorder.record_subscription_event(self.handle, now_ns, &event);
                    continue;
                }
                EventRef::Outcome(outcome) => {
                    let resumption = self.resumption.as_mut().context("an outcome has no request")?;
                    resumption.handle_outcome(outcome, self.handle, self.send_count, context);
                    continue;
                }
                EventRef::TailMarker => {
                    context.recorder.record_tail_marker(self.handle, now_ns);
                    continue;
                }
                EventRef::JoinRefused { group, .. } => {
                    context.recorder.record_join_refusal(self.handle, now_ns, group);
                    (group, false)
                }
            };
            let pending_joins = &mut self.control.pending_joins;
            let index = pending_joins.iter().position(|(name, _)| name == group);
            // The checker reports a join view that was not requested.
            let Some((_, request)) = index.and_then(|index| pending_joins.remove(index)) else { continue };
            if let Request::Marker { .. } = request {
                self.reading = Reading::AtMarker;
                return Ok(ReadResult::Empty);
            }
            context.last_activity_ns = now_ns;
            context.complete_request(self.client_index, request, now_ns, is_joined);
            self.end_outage_if_rejoined(context);
        }
        Ok(ReadResult::BudgetExhausted)
    }
}

/// Returns whether a request was accepted, or `None` if the connection is ending, which a later read reports.
#[inline]
fn classify_result(result: Result<(), Error>) -> Result<Option<bool>> {
    match result {
        Ok(()) => Ok(Some(true)),
        Err(Error::Refused(_)) => Ok(Some(false)),
        Err(Error::Closing) => Ok(None),
        Err(error) => convert_to_end(error).map(|_| None),
    }
}

#[cold]
fn convert_to_end(error: Error) -> Result<End> {
    Ok(match error {
        Error::Disconnected(reason) => End::Notice(reason),
        Error::DaemonLost => End::ConnectionLost,
        Error::DaemonSilent => End::DaemonSilent,
        Error::Protocol(_) => End::InvalidFrame,
        error => bail!("unexpected error of the client library: {error}"),
    })
}
