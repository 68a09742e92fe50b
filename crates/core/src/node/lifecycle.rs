//! A daemon's phases: searching for a generation, participating in one, and stopping. It also routes datagrams.
//!
//! | State | Entered when |
//! | --- | --- |
//! | `Searching` | The process starts, or leaves its generation |
//! | `Participating` | A generation admits the daemon, or it founds one |
//! | `Stopped` | Its graceful stop is over. This state is final |
//!
//! Invariant: a daemon takes part in one generation at a time, and an incarnation acknowledges the items of only one.

use std::net::SocketAddr;
use std::time::Duration;

use ordercast_wire::event::NoticeReason;

use crate::Time;
use crate::clients::submission::ClientTable;
use crate::controller::placement::CpuMeter;
use crate::format::config::GenerationRecord;
use crate::format::datagram::{Control, Datagram, Kind, Malformed, Reassembly, VoterState, decode_control};
use crate::format::host_list::HostList;
use crate::format::status::Event;
use crate::format::timeouts::Timeouts;
use crate::node::absence_timer::AbsenceTimer;
use crate::node::admission::Admission;
use crate::node::discovery::Discovery;
use crate::node::former_history::FormerHistory;
use crate::node::host_change::HostChange;
use crate::node::participant::Participant;
use crate::node::stop::Stop;
use crate::transport::context::Context;

/// How long a new connection can wait for [`Node::can_bind_connections`](crate::Node::can_bind_connections), however short
/// `removal_timeout` is. The libraries' default timeout of 10 s must not expire first.
pub const MAX_BIND_WAIT: Duration = Duration::from_secs(9);

pub(crate) enum NodeState {
    Searching(Box<Discovery>),
    Participating(Box<Participant>),
    Stopped,
}

pub(crate) struct Lifecycle {
    pub phase: NodeState,
    pub hosts: HostList,
    pub admission: Admission,
    pub clients: ClientTable,
    pub cpu_meter: CpuMeter,
    pub stop: Option<Stop>,
    /// Whether the daemon is in contact with a working ring that has a quorum.
    pub is_available: bool,
    /// When it last was, or when its clients last got a notice.
    pub available_at: Time,
    pub absence_timer: AbsenceTimer,
    /// When the daemon started, or its clients last got a notice.
    notice_at: Time,
    started_at: Time,
    pub host_change: HostChange,
    /// The record of the last incarnation that has consumed an item, in this process or an earlier one.
    pub previous_generation_record: Option<GenerationRecord>,
    /// A generation that this daemon has left for its successor, and until when the remaining daemons can make offers.
    replaced_generation: Option<(u64, Time)>,
    former_history: Option<Box<FormerHistory>>,
}

impl Lifecycle {
    pub fn new(now: Time, hosts: HostList, admission: Admission, clients: ClientTable) -> Self {
        let phase = NodeState::Searching(Box::new(Discovery::new(now, hosts.len())));
        let host_change = HostChange::new(&hosts);
        Self {
            phase,
            hosts,
            admission,
            clients,
            cpu_meter: CpuMeter::default(),
            stop: None,
            is_available: false,
            available_at: now,
            absence_timer: AbsenceTimer::default(),
            notice_at: now,
            started_at: now,
            host_change,
            previous_generation_record: None,
            replaced_generation: None,
            former_history: None,
        }
    }

    pub fn get_participant(&self) -> Option<&Participant> {
        match &self.phase {
            NodeState::Participating(participant) => Some(participant),
            _ => None,
        }
    }

    /// See [`Node::get_presence`](crate::Node::get_presence).
    #[inline]
    pub fn get_presence(&self) -> Option<GenerationRecord> {
        let Some(participant) = self.get_participant() else { return self.previous_generation_record };
        let generation = participant.generation;
        let record = participant.delivery.presence_position.map(|position| GenerationRecord::new(generation, position));
        (record.or(self.previous_generation_record))
            .filter(|record| record.generation == generation && !participant.is_rolled_back())
    }

    #[inline]
    pub fn handle_datagram(
        &mut self,
        context: &mut Context,
        reassembly: &mut Reassembly,
        source: SocketAddr,
        bytes: &[u8],
    ) -> Result<(), Malformed> {
        match (Datagram::decode(bytes)?, &mut self.phase) {
            (Datagram::Control(body), _) => self.handle_encoded_control(context, source, body)?,
            (Datagram::ControlFragment(header, fragment), _) => {
                if let Some(body) = reassembly.add_fragment(header, fragment)? {
                    self.handle_encoded_control(context, source, &body)?;
                }
            }
            (Datagram::Entry(header, data), NodeState::Participating(participant)) => {
                participant.replica.handle_entry(context, source, header, data)?
            }
            (Datagram::Channel(header, body), NodeState::Participating(participant)) => {
                match (header.kind, participant.replica.get_upstream_mut()) {
                    (Kind::StreamDown, _) => {
                        participant.handle_stream_datagram(context, &mut self.clients, source, header, body)?
                    }
                    (Kind::StreamUp, Some(upstream)) => upstream.handle_stream_datagram(context, header, body)?,
                    (Kind::StreamUp, None) => {}
                    (Kind::FeedDown, _) if header.incarnation != participant.identity.incarnation => {
                        participant.announce_generation(context, source)
                    }
                    _ => participant.replica.handle_channel_datagram(context, source, header, body)?,
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn handle_encoded_control(
        &mut self,
        context: &mut Context,
        source: SocketAddr,
        body: &[u8],
    ) -> Result<(), Malformed> {
        if let Some(message) = decode_control(body, context.config.tuning.supported_versions)? {
            self.handle_control(context, source, message);
        }
        Ok(())
    }

    fn handle_control(&mut self, context: &mut Context, source: SocketAddr, message: Control) {
        let Some(message) = self.handle_handshake(context, source, message) else { return };
        let join_request = &self.admission.join_request;
        match (message, &mut self.phase) {
            (
                Control::Searching { name, hosts_digest, state, silent_hosts, max_founding_version },
                NodeState::Searching(discovery),
            ) => {
                discovery.limit_founding_version(context, &name, max_founding_version.0);
                discovery.handle_searching(context, &self.hosts, source, &name, (hosts_digest, state.0), silent_hosts.0)
            }
            (Control::PathProbe { is_reply: false, padding }, NodeState::Searching(_)) => {
                context.send_control(source, &Control::PathProbe { is_reply: true, padding })
            }
            (Control::PathProbe { .. }, NodeState::Searching(discovery)) => {
                discovery.handle_path_reply(context, source)
            }
            (Control::Candidacy { index, hosts_digest }, NodeState::Searching(discovery)) => {
                discovery.handle_candidacy(context, &self.hosts, index, hosts_digest)
            }
            (Control::Redirect(member), NodeState::Searching(discovery)) => {
                discovery.handle_redirect(context, join_request, member)
            }
            // An admission there would end the presence in the successor.
            (Control::Offer { generation, .. }, NodeState::Searching(_))
                if self.replaced_generation.is_some_and(|(id, end)| id == generation && context.now < end) => {}
            (Control::Offer { generation, position }, NodeState::Searching(_)) if !context.has_inherited_lease() => {
                let mut participant =
                    Participant::new(context, join_request, &self.clients, source, generation, position);
                if let Some(record) = self.previous_generation_record.filter(|record| record.generation == generation) {
                    participant.identity.presence_position = record.position;
                }
                self.phase = NodeState::Participating(Box::new(participant));
            }
            (Control::LogRequest(request), _) => self.clients.tail.handle_request(context, source, request),
            (Control::LogReply(reply), _) => self.clients.tail.handle_reply(context, source, *reply),
            (Control::QueueProbe(probe), _) => context.handle_queue_probe(source, probe),
            (Control::LimitProbe { tag, .. }, _) => context.send_control(source, &Control::LimitReply(tag)),
            (Control::LimitReply(tag), _) => context.handle_limit_reply(source, tag),
            (Control::Origin(message), NodeState::Participating(participant)) => {
                participant.handle_origin_message(context, &mut self.clients, source, message)
            }
            (Control::History { generation, message }, _)
                if self.former_history.as_ref().is_some_and(|former| former.is_serving(generation)) =>
            {
                self.former_history.as_mut().expect("it serves the generation").handle_message(context, source, message)
            }
            (Control::History { generation, message }, NodeState::Participating(participant))
                if generation == participant.generation =>
            {
                // The quorum returns only after the exits of the daemons that offer their history.
                let awaits_restarts = context.now - self.available_at > context.get_absence_limit() / 4;
                participant.handle_history_message(context, self.stop.is_some() || awaits_restarts, source, message)
            }
            (Control::SafeOffer(offer), NodeState::Participating(participant)) => {
                participant.answer_safe_offer(context, &self.clients, offer, &[source])
            }
            (message, NodeState::Participating(participant)) => participant.handle_control(context, source, message),
            _ => {}
        }
    }

    pub fn poll_output(&mut self, context: &mut Context) {
        self.stop.iter_mut().for_each(|stop| stop.record_initial_count(context));
        context.poll_paths(self.get_cluster_datagram_limit());
        self.admission.poll_output(context, &mut self.phase);
        let is_superseded = matches!(self.phase, NodeState::Searching(_)) && self.admission.poll_successor(context);
        let join_request = &self.admission.join_request;
        let awaits_silent_hosts =
            self.previous_generation_record.is_some_and(|record| context.now < self.started_at + record.founding_delay);
        if let NodeState::Searching(discovery) = &mut self.phase
            && !is_superseded
            && let own_state = VoterState::new(
                context,
                self.previous_generation_record.is_some(),
                join_request.last_generation.is_some(),
                context.now - self.started_at,
            )
            && discovery.poll_founding(context, &self.hosts, join_request, awaits_silent_hosts, own_state)
        {
            let protocol_version = discovery.select_founding_version(context);
            self.phase = NodeState::Participating(Box::new(Participant::found_generation(
                context,
                &self.hosts,
                join_request,
                &self.clients,
                protocol_version,
            )));
        }
        self.is_available = false;
        self.poll_former_history(context);
        if let NodeState::Participating(participant) = &mut self.phase {
            if let Err(error) = participant.poll_output(context, &mut self.clients) {
                error.report_cause(context);
                participant.is_removed = true;
            }
            participant.poll_cpu_report(context, &mut self.cpu_meter);
            if participant.has_quorum() {
                self.available_at = self.available_at.max(participant.heard_at).max(participant.confirmed_at);
                self.is_available =
                    context.now - participant.heard_at < context.get_duration(Timeouts::UNAVAILABILITY_SILENCE);
            }
            participant.poll_history(context, self.stop.is_some(), self.is_available);
            let has_failed = !participant.delivery.has_seen_quorum
                && context.check_deadline(participant.get_quorum_deadline(context));
            // A stopping daemon can submit its requests to another generation only if this one has seen none.
            let can_search = self.stop.is_none() || !participant.delivery.has_seen_quorum;
            let has_ended = participant.check_generation_end(context);
            if (participant.is_removed || has_failed) && can_search {
                self.abandon_generation(context, NoticeReason::DaemonRemoved);
            } else if has_ended && can_search {
                self.abandon_generation(context, NoticeReason::NoQuorum);
            }
        }
        self.poll_tail(context);
        self.clients.count_discarded_requests();
        if self.stop.is_some() {
            self.begin_tail_of_stop(context);
            if !self.clients.tail.has_waiting_clients() {
                self.poll_stop(context);
            }
            return;
        }
        if let NodeState::Participating(participant) = &mut self.phase
            && participant.poll_replacement(context, self.available_at)
            && self.clients.tail.check_current_exchange(context)
        {
            self.abandon_generation(context, NoticeReason::NoQuorum);
        }
        if self.absence_timer.check_timeout(context, self.available_at) {
            self.available_at = context.now;
            if self.get_participant().is_some_and(|participant| participant.delivery.has_seen_quorum) {
                self.abandon_generation(context, NoticeReason::NoQuorum);
            } else if context.now - self.notice_at >= MAX_BIND_WAIT {
                self.clients.end_unsubmitted_clients(context.output);
                self.notice_at = context.now;
            }
            context.wake_now();
        }
        if let NodeState::Participating(participant) = &self.phase {
            self.host_change.propose_hosts(context, &self.hosts, participant, &mut self.clients);
        }
        self.propose_settings(context);
    }

    #[inline]
    fn poll_former_history(&mut self, context: &mut Context) {
        let tail = &mut self.clients.tail;
        if let Some(former) = self.former_history.take() {
            self.former_history = former.poll_output(context, &mut self.phase, tail);
        }
        tail.poll_drain(context, self.former_history.as_mut().and_then(|former| former.find_replays(tail)));
    }

    /// A stopping daemon whose clients replay or can have a tail leaves a lost generation as a running one does. Its stop continues
    /// after their notices.
    fn begin_tail_of_stop(&mut self, context: &mut Context) {
        if let NodeState::Participating(participant) = &mut self.phase
            && participant.delivery.has_seen_quorum
            && !participant.is_removed
            && !self.clients.tail.has_waiting_clients()
            && self.absence_timer.check_timeout(context, self.available_at)
            && participant.delivery.has_tail_recipients(context, &mut self.clients, participant.generation)
        {
            self.abandon_generation(context, NoticeReason::NoQuorum);
        }
    }

    /// No cut is decided for a generation that has continued.
    #[inline]
    fn poll_tail(&mut self, context: &mut Context) {
        let tail = &mut self.clients.tail;
        let mut participant = None;
        if let NodeState::Participating(current) = &self.phase {
            let is_replaced = current.replacement_survey.is_replaced(context.config.hosts.len());
            tail.poll_current_stream(context, current.generation, &current.delivery, self.available_at, is_replaced);
            participant = Some(current);
        }
        let Some(generation) = tail.get_ended_generation() else { return };
        let has_continued = participant.is_some_and(|each| each.generation == generation && each.has_quorum());
        if has_continued || matches!(self.phase, NodeState::Stopped) {
            tail.discard_ended_stream(context.output);
        }
        tail.poll_ended_stream(context, participant.is_some_and(|each| each.generation != generation));
    }

    /// Clients stay connected if the generation has seen none of their requests.
    pub fn abandon_generation(&mut self, context: &mut Context, reason: NoticeReason) {
        let searching = NodeState::Searching(Box::new(Discovery::new(context.now, self.hosts.len())));
        let NodeState::Participating(mut participant) = std::mem::replace(&mut self.phase, searching) else { return };
        if participant.is_admitted() {
            let (generation, was_removed) = (participant.generation, participant.is_removed);
            context.output.report_event(Event::GenerationAbandoned { generation, was_removed });
        }
        if let Some(successor) = participant.replacement_survey.successor.filter(|_| !participant.is_rolled_back()) {
            // The successor's proof extends beyond this daemon's admission here, so it covers every earlier position too.
            self.previous_generation_record = Some(GenerationRecord::new(successor, 0));
            self.replaced_generation = Some((participant.generation, context.now + context.get_absence_limit()));
        } else if reason == NoticeReason::NoQuorum || participant.is_rolled_back() {
            // Daemons that return after their timeout must not keep a generation without a quorum alive.
            self.previous_generation_record = None;
        } else if let Some(position) = participant.delivery.presence_position {
            self.previous_generation_record = Some(GenerationRecord::new(participant.generation, position));
        }
        let is_lost = reason == NoticeReason::NoQuorum;
        if participant.delivery.has_seen_quorum {
            self.former_history = None;
            participant.delivery.has_failed |= participant.is_rolled_back();
            participant.delivery.end_stream(context, &mut self.clients, participant.generation, is_lost);
            self.clients.end_clients(context.output, reason);
            // The sequencer tells the connections of two incarnations apart by their ids.
            self.clients.restart_ids(context.random.u64(..));
            (self.available_at, self.notice_at) = (context.now, context.now);
        }
        self.former_history =
            self.former_history.take().or_else(|| FormerHistory::take_from(context, *participant, is_lost));
        self.is_available = false;
        context.wake_now();
    }
}
