//! Coordinates concurrent graceful stops, so that no daemon leaves while another needs it to order or deliver its
//! accepted requests. See `journal/graceful-stop.md`.
//!
//! A stop that ends the quorum is complete only once every admitted daemon has acknowledged its last message. That includes
//! a suspended daemon, which may be stopping too. The failure detector bounds the wait: it removes one that makes no progress.
//! A daemon can join again after that, so one that is admitted during the stop is awaited only while it is active or stopping.
//!
//! Any other stop can be the beginning of a cluster's, whose next signals have reached only daemons that are cut off. The
//! sequencer therefore grants a removal only once every running daemon has answered a query, or is suspended. The stopping
//! daemon waits for one further signal for each suspended one.

use serde::{Deserialize, Serialize};

use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::item::{ClusterItem, StopStage, StopState};
use crate::format::record::StopReport;
use crate::sequencer::Sequencer;

/// The body of a [`RecordType::Stop`](crate::format::record::RecordType::Stop), with counts of the last [`StopState`] of its origin.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct RemovalRequest {
    pub running_count: usize,
    pub unreachable_count: u32,
    /// Whether the origin only asks to end its connections. It asks again once their clients have their events.
    pub has_client_backlog: bool,
}

/// The removals that wait for the acknowledgements of a [`ClusterItem::StopQuery`].
#[derive(Serialize, Deserialize)]
struct PendingRemovals {
    query_position: u64,
    request: RemovalRequest,
    slots: DaemonSet,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Stops {
    stopping: DaemonSet,
    /// The subset of `stopping` that has no unordered request.
    drained: DaemonSet,
    /// The running daemons whose suspension has restarted [`StopStage::Delivering`] since the last report. Each does so
    /// only once, so that repeated suspensions cannot block a stop.
    awaited_suspensions: DaemonSet,
    /// See [`StopState::suspension_count`].
    suspension_count: u64,
    /// The position at which the quorum began to depend on the stopping daemons.
    start_position: Option<u64>,
    /// The last state that was emitted, and the position of its item.
    state: Option<(StopState, u64)>,
    pending_removals: Option<PendingRemovals>,
}

impl StopState {
    /// Whether some daemon still needs the quorum that a removal could end.
    fn blocks_removals(self) -> bool {
        self.ends_quorum && !self.is_complete()
    }

    /// Whether the removals that end the quorum have begun, and a running daemon can take over the ring.
    pub fn is_handing_over_ring(self) -> bool {
        self.stage == StopStage::Departing && self.has_waiting_ring
    }

    pub fn build_request(self, has_client_backlog: bool) -> RemovalRequest {
        RemovalRequest {
            running_count: self.running_count,
            unreachable_count: self.unreachable_count,
            has_client_backlog,
        }
    }

    /// Whether no stop or suspension has extended the wait that preceded `request`.
    pub fn accepts_request(self, request: RemovalRequest) -> bool {
        self.running_count >= request.running_count
            && self.unreachable_count <= request.unreachable_count
            && !self.blocks_removals()
    }
}

impl Stops {
    #[inline]
    pub fn is_stopping(&self, slot: Slot) -> bool {
        self.stopping.contains(slot)
    }

    /// Whether some daemons are stopping, and a majority of the hosts is not.
    pub fn is_minority(&self) -> bool {
        self.state.is_some_and(|(state, _)| state.is_minority)
    }

    /// Whether the quorum depends on the stopping daemons.
    pub fn ends_quorum(&self) -> bool {
        self.state.is_some_and(|(state, _)| state.ends_quorum)
    }

    pub fn is_handing_over_ring(&self) -> bool {
        self.state.is_some_and(|(state, _)| state.is_handing_over_ring())
    }

    /// Whether the daemon in `slot` must leave the ring to the running daemons without asking for its removal. Another
    /// removal can end the quorum, after which its request is never ordered.
    pub fn must_leave_ring(&self, slot: Slot) -> bool {
        self.is_stopping(slot) && self.is_handing_over_ring()
    }

    pub(in crate::sequencer) fn remove_slot(&mut self, slot: Slot) {
        self.stopping.remove(slot);
        self.drained.remove(slot);
        self.awaited_suspensions.remove(slot);
        if let Some(pending) = &mut self.pending_removals {
            pending.slots.remove(slot);
        }
    }
}

impl Sequencer {
    /// Whether `report` would have an effect.
    pub fn is_new_stop_report(&self, report: StopReport) -> bool {
        let reported = if report.is_drained { &self.stops.drained } else { &self.stops.stopping };
        self.find_slot(report.incarnation).is_some_and(|slot| !reported.contains(slot))
    }

    /// Whether every listed daemon that answers is stopping, and needs no quorum any more. A daemon that joined now would lose its
    /// quorum at once.
    pub fn are_all_hosts_stopping(&self) -> bool {
        let is_listed = |&slot: &Slot| self.get_daemon(slot).is_configured && self.is_responsive(slot);
        let mut hosts = self.all_daemons.iterate_slots().filter(is_listed).peekable();
        hosts.peek().is_some() && hosts.all(|slot| self.stops.drained.contains(slot))
    }

    /// Whether the ring can continue only with a daemon that is not yet a member.
    fn are_all_members_stopping(&self) -> bool {
        let is_stopping = |&incarnation| self.find_slot(incarnation).is_none_or(|slot| self.stops.is_stopping(slot));
        !self.stops.stopping.is_empty() && self.ring_members.iter().all(is_stopping)
    }

    /// Whether the daemon in `slot` can take over the ring of a stop that ends the quorum, and must be active for that.
    /// A suspended one is needed only if no active one is eligible.
    pub fn is_needed_as_successor(&self, slot: Slot) -> bool {
        self.stops.is_handing_over_ring()
            && self.can_have_role(slot, true)
            && self.are_all_members_stopping()
            && !(self.suspended_daemons.contains(slot) && self.has_active_successor(false))
    }

    fn has_active_successor(&self, accepts_leaf_only: bool) -> bool {
        self.iterate_active_daemons().any(|(slot, _)| self.can_have_role(slot, accepts_leaf_only))
    }

    /// Suspended daemons count too.
    pub fn has_eligible_daemon(&self) -> bool {
        self.all_daemons.iterate_slots().any(|slot| self.is_eligible(slot))
    }

    pub(in crate::sequencer) fn record_stop_report(&mut self, report: StopReport) {
        let Some(slot) = self.find_slot(report.incarnation).filter(|_| self.is_new_stop_report(report)) else { return };
        self.stops.stopping.insert(slot);
        if self.replicas.all.contains(slot) {
            self.update_holder_order();
        }
        if report.is_drained {
            self.stops.drained.insert(slot);
        }
        if !self.stops.ends_quorum() {
            self.stops.start_position = None;
        }
        if self.was_admitted_before_stop(slot) {
            self.stops.awaited_suspensions = DaemonSet::default();
        }
        // The next item must follow this daemon's requests, even if it states nothing new.
        self.stops.state.take_if(|(state, _)| state.stage != StopStage::Draining);
    }

    /// Ignores a daemon that has yet to learn of a further stop or of a suspension. It asks again after its wait.
    pub(in crate::sequencer) fn request_removal(&mut self, slot: Slot, request: RemovalRequest) {
        match self.stops.state {
            Some((state, _)) if !state.accepts_request(request) => {}
            Some((state, _)) if !state.ends_quorum => {
                if let Some(pending) = &mut self.stops.pending_removals {
                    return pending.slots.insert(slot);
                }
                self.emit_cluster_item_to(ClusterItem::StopQuery, self.list_running_daemons());
                self.stops.pending_removals =
                    Some(PendingRemovals { query_position: self.position, request, slots: DaemonSet::from_slot(slot) });
            }
            _ if request.has_client_backlog && !self.get_daemon(slot).is_stopping => {
                self.emit_cluster_item(ClusterItem::EndClients, Some(slot))
            }
            _ => self.grant_removal(slot),
        }
    }

    fn grant_removal(&mut self, slot: Slot) {
        self.begin_stop(slot);
        self.emit_stop_state(true);
    }

    pub(in crate::sequencer) fn update_stop_state(&mut self) {
        self.emit_stop_state(false);
        if let Some(pending) = self.stops.pending_removals.take_if(|pending| self.acked_floor >= pending.query_position)
        {
            pending.slots.iterate_slots().for_each(|slot| self.grant_removal(slot));
        }
    }

    fn list_running_daemons(&self) -> DaemonSet {
        self.all_daemons.iterate_slots().filter(|&slot| !self.stops.is_stopping(slot)).collect()
    }

    /// Emits the state if it has changed.
    fn emit_stop_state(&mut self, has_granted_removal: bool) {
        if self.stops.stopping.is_empty() {
            self.stops = Stops::default();
            return;
        }
        let running = self.list_running_daemons();
        let iterate_running = || running.iterate_slots();
        let ends_quorum = !self.hosts.is_majority(iterate_running().filter(|&slot| self.is_voter(slot)).count());
        if ends_quorum {
            self.await_suspended_daemons();
        }
        let stage = self.compute_stop_stage(ends_quorum, has_granted_removal);
        let is_minority =
            self.hosts.is_majority(iterate_running().filter(|&slot| self.get_daemon(slot).is_configured).count());
        let is_awaited = |slot| self.can_have_role(slot, true) && self.was_admitted_before_stop(slot);
        let has_suspended_successor = stage == StopStage::Departing
            && (self.suspended_daemons.iterate_slots().any(is_awaited)
                || (self.has_active_successor(true) && !self.has_eligible_daemon()));
        let has_waiting_ring = has_suspended_successor || (ends_quorum && self.has_active_successor(true));
        let suspended_count = running.iterate_intersection(&self.suspended_daemons).count() as u32;
        let state = StopState {
            stage,
            running_count: iterate_running().count(),
            suspension_count: self.stops.suspension_count,
            ends_quorum,
            is_minority,
            has_waiting_ring,
            has_suspended_successor,
            unreachable_count: if ends_quorum { 0 } else { suspended_count },
        };
        self.stops.pending_removals.take_if(|pending| ends_quorum || !state.accepts_request(pending.request));
        if ends_quorum {
            self.share_handover(&self.stops.stopping.clone(), is_minority);
        }
        if self.stops.state.is_none_or(|(previous, _)| previous != state) {
            self.emit_cluster_item_to(ClusterItem::Stop(state), self.stops.stopping.clone());
            self.stops.state = Some((state, self.position));
            if stage == StopStage::Complete && !ends_quorum {
                self.hand_over_leaves();
            }
        }
    }

    fn was_admitted_before_stop(&self, slot: Slot) -> bool {
        self.stops.start_position.is_none_or(|position| self.get_daemon(slot).admitted_position <= position)
    }

    /// Restarts [`StopStage::Delivering`] at the suspension of a running daemon, whose report could not arrive.
    fn await_suspended_daemons(&mut self) {
        self.stops.start_position.get_or_insert(self.position);
        for slot in self.suspended_daemons.iterate_slots() {
            let is_awaited = !self.stops.is_stopping(slot) && self.was_admitted_before_stop(slot);
            let Stops { awaited_suspensions, suspension_count, state, .. } = &mut self.stops;
            if is_awaited && !awaited_suspensions.contains(slot) {
                *suspension_count += 1;
                awaited_suspensions.insert(slot);
                state.take_if(|(state, _)| matches!(state.stage, StopStage::Delivering | StopStage::Complete));
            }
        }
    }

    /// While a quorum remains, a suspended daemon can finish later, and the ring keeps serving every stream.
    fn compute_stop_stage(&self, ends_quorum: bool, has_granted_removal: bool) -> StopStage {
        let Stops { stopping, drained, state, .. } = &self.stops;
        let mut awaited =
            stopping.iterate_slots().filter(|&slot| ends_quorum || !self.suspended_daemons.contains(slot));
        if awaited.any(|slot| !drained.contains(slot)) {
            return StopStage::Draining;
        }
        let is_acked = |position| {
            let is_awaited = |&slot: &Slot| stopping.contains(slot) || self.was_admitted_before_stop(slot);
            let mut slots = self.suspended_daemons.iterate_slots().filter(is_awaited);
            self.acked_floor >= position && slots.all(|slot| self.acked_positions[usize::from(slot)] >= position)
        };
        match *state {
            _ if !ends_quorum => StopStage::Complete,
            Some((StopState { stage: StopStage::Complete, ends_quorum: true, .. }, _)) if has_granted_removal => {
                StopStage::Departing
            }
            Some((state, _)) if state.ends_quorum && state.is_complete() => state.stage,
            Some((StopState { stage: StopStage::Delivering, .. }, position)) if is_acked(position) => {
                StopStage::Complete
            }
            _ => StopStage::Delivering,
        }
    }
}
