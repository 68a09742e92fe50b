//! The graceful stop of a daemon. See `journal/graceful-stop.md`.
//!
//! The daemon reports its stop to the sequencer, and keeps ordering and delivering until every stopping daemon has
//! drained its requests. Only then does it ask for its removal.
//!
//! Silence or a lost quorum never shows that the other daemons have left, because a late stream has the same symptoms.
//! An exit before [`Context::get_absence_limit`] therefore needs a statement of the sequencer.

use std::time::Duration;

use ordercast_wire::event::{NoticeReason, ViewCause};

use crate::Time;
use crate::clients::submission::Clients;
use crate::format::datagram::Control;
use crate::format::item::{StopStage, StopState};
use crate::format::record::StopReport;
use crate::format::timeouts::Timeouts;
use crate::node::lifecycle::{Lifecycle, Phase, Presence};
use crate::node::participant::Participant;
use crate::replica::compute_lease_limit;
use crate::sequencer::RemovalRequest;
use crate::transport::context::Context;

/// The random hosts that get each report while the upstream is silent, in case every known replica has been replaced.
const REPORT_HOST_COUNT: usize = 2;

pub(crate) struct Stop {
    /// See [`Node::set_queued_requests`](crate::Node::set_queued_requests).
    pub has_queued_requests: bool,
    /// `Clients::discarded_request_count` when the stop began.
    initial_discarded_count: usize,
    last_report: Option<StopReport>,
    report_at: Time,
    /// The last result of [`Participant::get_progress_count`], and since when it has been that.
    progress: Option<(u64, Time)>,
    /// The lowest `StopState::running_count`, and when it was reached or a majority's wait for a suspended daemon ended.
    last_stop: Option<(usize, Time)>,
    /// `StopState::suspension_count` at the end of that wait.
    suspension_count: u64,
    /// The last `StopState::running_count`, and the time of the first state plus [`Timeouts::MAX_SIGNAL_GAP`] for each
    /// later stop.
    signal_series: Option<(usize, Time)>,
    /// The last result of [`Participant::get_handover_progress`], and since when it has been that.
    handover: Option<(u64, Time)>,
    /// The last request for the removal, and when to repeat it.
    removal_request: Option<(RemovalRequest, Time)>,
    /// Whether any such request was submitted. Otherwise the cluster can have removed this daemon only as failed.
    has_requested_removal: bool,
    /// Since when the daemon waits only for its removal.
    requested_at: Option<Time>,
    /// Since when the stream states [`StopStage::Departing`], or the end of the generation.
    departing_since: Option<Time>,
    /// Since when this daemon is drained and has no peer.
    alone_since: Option<Time>,
    /// Whether the clients have had their notices before the removal.
    has_ended_clients: bool,
}

fn get_short_timeout(context: &Context) -> Duration {
    context.get_duration(Timeouts::MAX_STOP_WAIT).min(context.get_absence_limit())
}

/// How long to wait for a ring that has a quorum to order a request. It orders none during the wait for a new voter.
fn get_ordering_timeout(context: &Context, participant: &Participant) -> Duration {
    let lease_limit = compute_lease_limit(context.config, participant.delivery.settings.sent_proposal, 0);
    context.get_absence_limit().max(2 * lease_limit)
}

impl Stop {
    pub fn new(clients: &Clients) -> Self {
        Self {
            has_queued_requests: false,
            initial_discarded_count: clients.discarded_request_count,
            last_report: None,
            report_at: Time(0),
            progress: None,
            last_stop: None,
            suspension_count: 0,
            signal_series: None,
            handover: None,
            removal_request: None,
            has_requested_removal: false,
            requested_at: None,
            departing_since: None,
            alone_since: None,
            has_ended_clients: false,
        }
    }

    pub fn count_discarded_requests(&self, clients: &Clients) -> usize {
        clients.discarded_request_count - self.initial_discarded_count
    }

    /// Whether every accepted request is confirmed.
    fn is_drained(&self, clients: &Clients) -> bool {
        !self.has_queued_requests && clients.count_unconfirmed_requests() == 0
    }

    fn send_report(&mut self, context: &mut Context, participant: &mut Participant, is_drained: bool) {
        let report = StopReport { incarnation: participant.identity.incarnation, is_drained };
        let is_queried = std::mem::take(&mut participant.delivery.has_stop_query);
        if self.last_report.replace(report) != Some(report) || is_queried {
            self.report_at = context.now;
        }
        if !context.check_interval(&mut self.report_at, context.get_duration(Timeouts::STOP_REPORT_INTERVAL)) {
            return;
        }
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

    /// Returns whether `progress_count` has been unchanged for `timeout`.
    fn check_stall(&mut self, context: &mut Context, progress_count: u64, timeout: Duration) -> bool {
        self.progress.take_if(|(previous_count, _)| *previous_count != progress_count);
        let (_, progress_at) = *self.progress.get_or_insert((progress_count, context.now));
        context.check_deadline(progress_at + timeout)
    }

    /// The sequencer ignores a request that precedes the report of a further stop in this daemon's stream. A restart can
    /// undo that change of `running_count` before the next poll, so the request is repeated in any case.
    fn poll_removal_request(&mut self, context: &mut Context, clients: &mut Clients, request: Option<RemovalRequest>) {
        let Some(request) = request else { return };
        let (last_request, request_at) = self.removal_request.get_or_insert((request, context.now));
        if context.check_interval(request_at, context.get_duration(Timeouts::REMOVAL_REQUEST_INTERVAL)) {
            (*last_request, self.has_requested_removal) = (request, true);
            clients.submit_stop(request);
            context.wake_now();
        }
    }

    /// Ends every connection as the removal would, so that the backlogs drain while this daemon still counts for quorum.
    fn end_clients(&mut self, context: &mut Context, clients: &mut Clients, participant: &mut Participant) {
        for (client, connection_id) in Vec::from_iter(clients.iterate_clients()) {
            clients.disconnect_client(client, ViewCause::DaemonStopped);
            participant.delivery.groups.close_connection(connection_id);
            context.output.end_client(client, NoticeReason::DaemonStopped);
        }
        (self.has_ended_clients, self.removal_request, self.requested_at) = (true, None, None);
        context.wake_now();
    }

    /// Returns whether other replicas have confirmed their copies of this daemon's payloads, or have copied none for
    /// `removal_timeout`.
    fn check_payload_handover(&mut self, context: &mut Context, participant: &Participant) -> bool {
        let Some(progress) = participant.get_handover_progress() else { return true };
        self.handover.take_if(|(previous_progress, _)| *previous_progress != progress);
        let (_, progress_at) = *self.handover.get_or_insert((progress, context.now));
        context.check_deadline(progress_at + context.get_absence_limit())
    }

    /// The signals that stop a cluster do not arrive at once, so a daemon leaves only once no further one has begun to
    /// stop for some time. That time is longer if the remaining daemons could not order their requests alone.
    fn check_departure(&mut self, context: &mut Context, state: StopState) -> bool {
        self.last_stop.take_if(|(running_count, _)| *running_count > state.running_count);
        // A daemon that has just returned needs the same time to report its stop, or to resume and take over the ring.
        if state.is_complete() && !state.is_minority && state.suspension_count != self.suspension_count {
            (self.last_stop, self.suspension_count) = (None, state.suspension_count);
        }
        let (_, last_stop_at) = *self.last_stop.get_or_insert((state.running_count, context.now));
        let max_gap = context.get_duration(Timeouts::MAX_SIGNAL_GAP);
        let (last_count, series_end) = self.signal_series.get_or_insert((state.running_count, context.now));
        let stop_count = std::mem::replace(last_count, state.running_count).saturating_sub(state.running_count);
        *series_end = *series_end + stop_count as u32 * max_gap;
        let delay = match (state.ends_quorum, state.is_minority) {
            (false, _) => {
                // Each unreachable daemon can have had one signal, which explains this gap or an earlier one.
                let unreported_time = (state.unreachable_count * max_gap).saturating_sub(last_stop_at - *series_end);
                context.get_duration(Timeouts::MIN_STOP_WAIT) + unreported_time.min(context.get_absence_limit())
            }
            // The quorum depends on suspended daemons, which return or are removed within this time.
            (true, true) => context.get_absence_limit(),
            (true, false) => get_short_timeout(context) + context.get_duration(Timeouts::STOP_REPORT_MARGIN),
        };
        state.is_complete() && (state.running_count == 0 || context.check_deadline(last_stop_at + delay))
    }
}

impl Lifecycle {
    pub fn poll_stop(&mut self, context: &mut Context) {
        if matches!(self.phase, Phase::Stopped) || !self.advance_stop(context) {
            return;
        }
        let has_requested_removal = self.stop.as_ref().is_some_and(|stop| stop.has_requested_removal);
        let reason = match self.get_participant() {
            Some(participant) if participant.is_removed && !has_requested_removal => NoticeReason::DaemonRemoved,
            Some(participant) if participant.delivery.has_failed => NoticeReason::DaemonRemoved,
            _ if self.stop.as_ref().is_some_and(|stop| stop.is_drained(&self.clients)) => NoticeReason::DaemonStopped,
            Some(participant) if participant.is_removed => NoticeReason::DaemonRemoved,
            _ => NoticeReason::NoQuorum,
        };
        self.clients.end_clients(context.output, reason);
        let state = self.get_participant().and_then(|participant| participant.delivery.stop_state);
        // The running daemons wait for a quorum until the same time.
        let founding_delay = match state {
            Some(state) if state.has_waiting_ring => self.available_at + context.get_absence_limit() - context.now,
            _ => Duration::ZERO,
        };
        self.previous_presence = self.get_presence().map(|presence| Presence { founding_delay, ..presence });
        self.phase = Phase::Stopped;
    }

    /// Returns whether the stop has ended.
    fn advance_stop(&mut self, context: &mut Context) -> bool {
        let Some(stop) = &mut self.stop else { return false };
        let is_drained = stop.is_drained(&self.clients);
        // A daemon that is not stopping would discard its requests at the same time.
        let has_lost_quorum = self.absence_timer.check_timeout(context, self.available_at);
        let participant = match &mut self.phase {
            Phase::Participating(participant) if participant.delivery.has_seen_quorum => participant,
            _ => return is_drained || has_lost_quorum,
        };
        let has_peers = participant.delivery.groups.iterate_daemons().nth(1).is_some();
        let state = participant.delivery.stop_state;
        // The exit of a member is a failure for its ring, which matters only if the generation continues.
        let replacement_progress_at =
            participant.replica.get_replacement_progress_time().filter(|_| state.is_none_or(|state| state.is_minority));
        if has_lost_quorum {
            return true;
        }
        stop.alone_since = (is_drained && !has_peers).then(|| stop.alone_since.unwrap_or(context.now));
        if let Some(alone_since) = stop.alone_since {
            // Former members wait for the reply to their `RotationQuery`, and cannot tell this exit from a pause.
            let has_former_members =
                participant.replica.get_member().is_some_and(|member| !member.ring.config.retired.is_empty());
            return !has_former_members
                || context.check_deadline(alone_since + context.get_duration(Timeouts::LAST_ITEM_WAIT));
        }
        // A majority that restarts restores the quorum, so the running daemons need their ring meanwhile.
        let running_count = state.map_or(0, |state| state.running_count);
        let handover_progress_at = participant.replica.get_replacement_progress_time().filter(|_| running_count > 0);
        if participant.is_removed {
            // A successor that is paused or cut off can lack the decision.
            let timeout = match state {
                Some(state) if state.has_waiting_ring => context.get_absence_limit(),
                _ => get_short_timeout(context),
            };
            let deadline = handover_progress_at.map(|time| time + timeout);
            return !participant.replica.is_awaiting_successor()
                || (replacement_progress_at.is_none() && deadline.is_none_or(|time| context.check_deadline(time)));
        }
        if std::mem::take(&mut participant.delivery.must_end_clients) && !stop.has_ended_clients {
            stop.end_clients(context, &mut self.clients, participant);
        }
        let can_depart = state.is_some_and(|state| stop.check_departure(context, state));
        // The process exits only after its wait for slow readers, which can outlast the running daemons' wait for a quorum.
        let awaits_readers = can_depart
            && state.is_some_and(|state| state.ends_quorum && running_count > 0)
            && context.output.has_client_backlog();
        let request = state.map(|state| state.build_request(awaits_readers));
        let is_outdated = |request| state.is_some_and(|state| !state.accepts_request(request));
        if stop.removal_request.take_if(|(request, _)| is_outdated(*request)).is_some() {
            stop.requested_at = None;
        }
        // Once a majority stops, no daemon replaces a member, so it orders for as long as the others need a ring.
        if participant.replica.get_member().is_some() && state.is_some_and(|state| !state.is_minority) && !can_depart {
            stop.requested_at = None;
        }
        let is_last = state.is_some_and(|state| state.running_count == 0);
        let (progress_count, ordering_timeout) =
            (participant.get_progress_count(), get_ordering_timeout(context, participant));
        let has_ended = participant.delivery.ended_at.is_some();
        // A member's short waits count from the return of the daemon that can take over.
        let awaits_successor =
            handover_progress_at.is_some() && state.is_some_and(|state| state.has_suspended_successor);
        let is_departing = has_ended
            || (!awaits_successor && !awaits_readers && state.is_some_and(|state| state.stage == StopStage::Departing));
        stop.departing_since = is_departing.then(|| stop.departing_since.unwrap_or(context.now));
        if let Some(requested_at) = stop.requested_at {
            stop.poll_removal_request(context, &mut self.clients, request);
            if let Some(progress_at) = replacement_progress_at {
                return context.check_deadline(requested_at.max(progress_at) + ordering_timeout);
            }
            // The other daemons report a failure unless the request is ordered.
            if state.is_some_and(|state| !state.ends_quorum) {
                return context.check_deadline(requested_at + ordering_timeout);
            }
            // If every daemon stops, no ring remains that could remove its last members. They only send the last items.
            if is_last {
                return context.check_deadline(requested_at + context.get_duration(Timeouts::LAST_ITEM_WAIT));
            }
            let progress_at = requested_at.max(handover_progress_at.unwrap_or_default());
            // A late stream can still have the report of a further stop.
            let Some(departing_since) = stop.departing_since else {
                return context.check_deadline(progress_at + ordering_timeout);
            };
            let can_be_removed = participant.has_quorum() || state.is_some_and(StopState::is_handing_over_ring);
            return (handover_progress_at.is_none() && !can_be_removed)
                || context.check_deadline(progress_at.max(departing_since) + get_short_timeout(context));
        }
        stop.send_report(context, participant, is_drained);
        let can_request = is_drained && can_depart && !(awaits_readers && stop.has_ended_clients);
        if can_request && (is_last || stop.check_payload_handover(context, participant)) {
            stop.poll_removal_request(context, &mut self.clients, request);
            stop.requested_at = Some(context.now);
            context.wake_now();
            return false;
        }
        // The daemons that are still draining detect their own stalls.
        let has_stalled =
            (!is_drained || state.is_none()) && stop.check_stall(context, progress_count, ordering_timeout);
        let is_idle = is_departing && is_drained && replacement_progress_at.is_none();
        has_stalled || (is_idle && context.check_deadline(self.available_at + get_short_timeout(context)))
    }
}
