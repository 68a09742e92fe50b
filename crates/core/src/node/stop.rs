//! A daemon's side of its graceful stop. `sequencer/membership/stops.rs` has the cluster's side.
//!
//! The daemon reports its [`StopPhase`], and keeps voting and serving until it is removed or its generation ends. Its only
//! timeout is that of a running daemon: `removal_timeout` without contact to a quorum.
//!
//! Invariant: a connection that a generation has served gets `daemon_stopped` only from the barrier in its stream, and
//! never during a replay.

use std::time::Duration;

use ordercast_wire::event::NoticeReason;

use crate::clients::submission::ClientTable;
use crate::clients::subscribers::FinalReplays;
use crate::format::config::GenerationRecord;
use crate::format::datagram::Control;
use crate::format::record::{STOP_DETAILS_VERSION, StopPhase, StopReport};
use crate::format::status::Event;
use crate::format::timeouts::Timeouts;
use crate::node::lifecycle::{Lifecycle, NodeState};
use crate::node::participant::Participant;
use crate::transport::context::Context;
use crate::{Node, Time};

/// The random hosts that get each report while the upstream is silent, in case every known replica has been replaced.
const REPORT_HOST_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the daemon is stopping, or has no contact to a quorum")]
pub struct ClusterStopError;

pub(crate) struct Stop {
    phase: StopPhase,
    /// See [`Node::set_queued_requests`](crate::Node::set_queued_requests).
    pub has_queued_requests: bool,
    /// `ClientTable::discarded_request_count` when the stop began.
    initial_discarded_count: usize,
    /// [`Output::count_slow_readers`](crate::Output::count_slow_readers) before the first poll of the stopping daemon.
    initial_slow_reader_count: Option<u64>,
    final_replays: FinalReplays,
    has_replays_at_barrier: bool,
    has_generation_ended: bool,
    is_cluster_stop: bool,
    report_at: Time,
    /// The last result of [`Participant::get_handover_progress`], and since when it has been that.
    handover: Option<(u64, Time)>,
}

/// Whether a report can have the phases `Replaying` and `ClosedWithLoss`.
fn has_details(context: &Context) -> bool {
    context.config.settings.protocol_version >= STOP_DETAILS_VERSION
}

impl Stop {
    pub fn new(clients: &ClientTable) -> Self {
        Self {
            phase: StopPhase::Draining,
            has_queued_requests: false,
            initial_discarded_count: clients.discarded_request_count,
            initial_slow_reader_count: None,
            final_replays: FinalReplays::default(),
            has_replays_at_barrier: false,
            has_generation_ended: false,
            is_cluster_stop: false,
            report_at: Time(0),
            handover: None,
        }
    }

    pub fn count_discarded_requests(&self, clients: &ClientTable) -> usize {
        clients.discarded_request_count - self.initial_discarded_count
    }

    /// Whether every accepted request is confirmed.
    fn is_drained(&self, clients: &ClientTable) -> bool {
        !self.has_queued_requests && clients.count_unconfirmed_requests() == 0
    }

    /// Precedes each poll of the daemon, also while the stop waits for the clients of a lost generation.
    pub fn record_initial_count(&mut self, context: &Context) {
        self.initial_slow_reader_count.get_or_insert_with(|| context.output.count_slow_readers());
    }

    fn has_evicted_reader(&self, context: &Context) -> bool {
        self.initial_slow_reader_count < Some(context.output.count_slow_readers())
    }

    fn advance_phase(&mut self, context: &mut Context, clients: &mut ClientTable, participant: &mut Participant) {
        let phase = self.phase;
        let (delivery, has_replays) =
            (&mut participant.delivery, clients.subscribers.iterate_replaying_clients().next().is_some());
        let history = &participant.history.replays;
        // While the generation continues, a client resumes its replay. A drain would fill its buffer at its next `flush`.
        let needs_drain = delivery.is_drain_requested || delivery.stop_phase == StopPhase::Draining;
        self.is_cluster_stop |= delivery.stop_phase == StopPhase::Draining;
        if delivery.stop_phase != StopPhase::Closing {
            self.has_replays_at_barrier = has_replays;
        }
        let needs_eviction_report = !has_details(context) && self.has_evicted_reader(context);
        self.phase = match phase {
            StopPhase::Draining if !self.is_drained(clients) => return,
            StopPhase::Draining if !needs_drain && has_replays && has_details(context) => StopPhase::Replaying,
            StopPhase::Draining
                if !needs_drain
                    || self.final_replays.poll_end(context, (clients, history), delivery, needs_eviction_report) =>
            {
                StopPhase::Drained
            }
            StopPhase::Replaying | StopPhase::Drained if delivery.stop_phase == StopPhase::Closing => {
                StopPhase::Closing
            }
            StopPhase::Replaying if needs_drain => StopPhase::Draining,
            StopPhase::Closing if self.check_closure(context, participant) => self.select_last_phase(context),
            _ => return,
        };
        self.report_at = context.now;
        context.wake_now();
    }

    /// Returns whether the clients have their backlogs, and other replicas have copied this daemon's payloads or have
    /// copied none for `removal_timeout`. A stop that ends the quorum also hands over the history first.
    fn check_closure(&mut self, context: &mut Context, participant: &Participant) -> bool {
        // In a stop of the cluster no daemon takes a leaf's payloads, and it serves them until all others have closed.
        let needs_handover = !self.is_cluster_stop || participant.replica.get_upstream().is_some();
        let progress = participant.get_handover_progress().filter(|_| needs_handover);
        self.handover.take_if(|(previous_progress, _)| Some(*previous_progress) != progress);
        self.handover = self.handover.or(progress.map(|progress| (progress, context.now)));
        self.handover.is_none_or(|(_, since)| context.now - since >= context.get_absence_limit())
            && !context.output.has_client_backlog()
            && participant.has_handed_over_history()
    }

    /// Before [`STOP_DETAILS_VERSION`], only this daemon learns of the events that its stop discards after its drains.
    fn select_last_phase(&self, context: &mut Context) -> StopPhase {
        let has_loss = self.has_replays_at_barrier || self.has_evicted_reader(context);
        if has_loss && has_details(context) {
            return StopPhase::ClosedWithLoss;
        } else if has_loss {
            context.output.report_event(Event::BacklogLoss { daemon: context.config.name.clone() });
        }
        StopPhase::Closed
    }

    fn send_report(&mut self, context: &mut Context, participant: &mut Participant) {
        if !context.check_interval(&mut self.report_at, context.get_duration(Timeouts::STOP_REPORT_INTERVAL)) {
            return;
        }
        let report = StopReport { incarnation: participant.identity.incarnation, phase: self.phase };
        if let Some(upstream) = participant.get_upstream_address() {
            context.send_control(upstream, &Control::Stopping(report));
        } else if let Some(upstream) = participant.replica.get_upstream_mut() {
            upstream.handle_stop_report(report);
            context.wake_now();
        }
        // The upstream may have lost its role. Without the report, the other daemons would not wait for this one.
        if context.now - participant.heard_at > context.get_duration(Timeouts::UPSTREAM_SILENCE) {
            let members = participant.delivery.ring.iter().flat_map(|ring| &ring.members);
            let replicas = members.chain(&participant.delivery.followers).map(|&(_, address)| address);
            let hosts = context.config.hosts.iter().filter_map(|host| host.address);
            let mut contacts = context.random.choose_multiple(replicas, 1);
            contacts.extend(context.random.choose_multiple(hosts, REPORT_HOST_COUNT));
            context.broadcast_control(&contacts, &Control::Stopping(report));
        }
    }
}

impl Node {
    /// Whether this daemon's stop has reached the item that ends its generation. In a stop of the cluster, that follows
    /// the removal of every daemon that has not given its clients their backlogs.
    pub fn has_stop_ended_generation(&self) -> bool {
        self.lifecycle.stop.as_ref().is_some_and(|stop| stop.has_generation_ended)
    }
}

impl Lifecycle {
    pub fn request_cluster_stop(&mut self) -> Result<(), ClusterStopError> {
        let is_bound = self.get_participant().is_some_and(|participant| participant.delivery.has_seen_quorum);
        if !is_bound || !self.is_available || self.stop.is_some() {
            return Err(ClusterStopError);
        }
        self.clients.submit_cluster_stop();
        Ok(())
    }

    pub fn poll_stop(&mut self, context: &mut Context) {
        let Some(reason) = self.advance_stop(context) else { return };
        self.clients.end_clients(context.output, reason);
        // The running daemons keep the generation for the same time, also if this stop has ended their quorum.
        let founding_delay = match self.get_participant().map(|participant| &participant.delivery) {
            Some(delivery) if delivery.has_seen_quorum && delivery.ended_at.is_none() => {
                self.available_at + context.get_absence_limit() - context.now
            }
            _ => Duration::ZERO,
        };
        self.previous_generation_record =
            self.get_presence().map(|record| GenerationRecord { founding_delay, ..record });
        self.phase = NodeState::Stopped;
    }

    /// Returns the notice of the connections that no barrier has ended, once the stop is over.
    fn advance_stop(&mut self, context: &mut Context) -> Option<NoticeReason> {
        let stop = self.stop.as_mut().filter(|_| !matches!(self.phase, NodeState::Stopped))?;
        let has_timed_out = self.absence_timer.check_timeout(context, self.available_at);
        let participant = match &mut self.phase {
            NodeState::Participating(participant) if participant.delivery.has_seen_quorum => participant,
            // No connection has a stream yet.
            _ if stop.is_drained(&self.clients) => return Some(NoticeReason::DaemonStopped),
            _ => return has_timed_out.then_some(NoticeReason::NoQuorum),
        };
        stop.has_generation_ended = participant.delivery.ended_at.is_some();
        if participant.is_removed && !participant.replica.is_awaiting_successor() {
            // The handover has its own time limit, for which no client's notice waits.
            let is_notice_due = has_timed_out && stop.phase < StopPhase::Closing;
            return (is_notice_due || participant.has_handed_over_history()).then_some(NoticeReason::DaemonRemoved);
        } else if participant.is_removed && has_timed_out {
            return Some(NoticeReason::DaemonRemoved);
        }
        if has_timed_out || participant.check_generation_end(context) {
            return Some(NoticeReason::NoQuorum);
        }
        stop.advance_phase(context, &mut self.clients, participant);
        stop.send_report(context, participant);
        None
    }
}
