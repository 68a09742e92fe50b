//! The replicated state of graceful stops. See `journal/graceful-stop.md`, and the model in `crates/model`.
//!
//! Each daemon passes through the [`StopPhase`]s in order, except at a [`StopStep::DrainReplays`].
//! Its own reports and the leader's [`StopStep`] records advance
//! it. The leader only measures time: the sequencer checks every other condition of a step when it applies the record.
//!
//! Invariant: a stopping daemon counts for quorum until no other one needs it to order a request, to deliver an item or to
//! hand over a role. So if the running daemons are no quorum, one record removes all stopping ones.

use std::collections::BTreeMap;

use ordercast_wire::event::ViewCause;
use serde::{Deserialize, Serialize};

use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::item::ClusterItem;
use crate::format::record::{StateChange, StopPhase, StopReport, StopStep};
use crate::format::status::{Event, RemovalReason};
use crate::sequencer::Sequencer;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Stops {
    /// The daemons that are not [`StopPhase::Running`].
    phases: BTreeMap<Slot, StopPhase>,
    /// The position of the last [`StopStep::Probe`], unless a barrier or a report of a draining daemon has followed it.
    probe_position: Option<u64>,
    /// The position of the last barrier.
    barrier_position: u64,
    is_cluster_stopping: bool,
}

impl Stops {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.phases.is_empty()
    }

    #[inline]
    pub fn is_stopping(&self, slot: Slot) -> bool {
        self.phases.contains_key(&slot)
    }

    /// Whether the log has a [`RecordType::StopCluster`](crate::format::record::RecordType::StopCluster).
    pub fn is_cluster_stopping(&self) -> bool {
        self.is_cluster_stopping
    }

    /// Whether a stop of the cluster has a daemon whose clients may still lack their backlogs.
    pub fn has_unfinished_cluster_stop(&self) -> bool {
        self.is_cluster_stopping && self.phases.values().any(|&phase| phase != StopPhase::Closed)
    }

    pub fn get_probe_position(&self) -> Option<u64> {
        self.probe_position
    }

    /// Counts the stopping daemons that have no barrier yet.
    pub fn count_before_barrier(&self) -> usize {
        self.phases.values().filter(|&&phase| phase < StopPhase::Closing).count()
    }

    fn get_phase(&self, slot: Slot) -> StopPhase {
        self.phases.get(&slot).copied().unwrap_or_default()
    }

    fn iterate_slots(&self, phase: StopPhase) -> impl Iterator<Item = Slot> {
        self.phases.iter().filter_map(move |(&slot, &each)| (each == phase).then_some(slot))
    }

    /// Iterates over the daemons that the next barrier is for.
    fn iterate_drained_slots(&self) -> impl Iterator<Item = Slot> {
        self.iterate_slots(StopPhase::Drained).chain(self.iterate_slots(StopPhase::Replaying))
    }

    pub(in crate::sequencer) fn remove_slot(&mut self, slot: Slot) {
        self.phases.remove(&slot);
    }
}

impl Sequencer {
    /// Iterates over the admitted daemons that are not stopping, also the suspended ones.
    pub fn iterate_running_slots(&self) -> impl Iterator<Item = Slot> {
        self.all_daemons.iterate_slots().filter(|&slot| !self.stops.is_stopping(slot))
    }

    /// Whether the generation has a quorum without its stopping daemons.
    pub fn has_running_quorum(&self) -> bool {
        self.has_quorum && (self.stops.is_empty() || self.find_quorum_index(self.iterate_running_slots()).is_some())
    }

    /// Whether every stopping daemon has its barrier, and the running ones will have to wait for their restarts.
    pub fn is_stop_ending_quorum(&self) -> bool {
        !self.stops.is_empty()
            && self.stops.count_before_barrier() == 0
            && self.iterate_running_slots().next().is_some()
            && !self.has_running_quorum()
    }

    /// Whether the daemon in `slot` is removed once it is no ring member.
    pub fn is_due_for_removal(&self, slot: Slot) -> bool {
        self.get_daemon(slot).pending_removal.is_some() || self.stops.get_phase(slot) == StopPhase::Closed
    }

    /// Whether a closed daemon, or a sole member, waits in a ring that no member can keep, so that only a promotion can
    /// release it.
    pub fn needs_successor(&self) -> bool {
        let mut slots = self.ring_members.iter().filter_map(|&incarnation| self.find_slot(incarnation));
        (slots.clone().count() == 1
            || self.stops.iterate_slots(StopPhase::Closed).any(|slot| self.is_ring_member(slot)))
            && slots.all(|slot| self.is_due_for_removal(slot))
    }

    /// Whether the ring needs a successor, and no active daemon is a better one than that in `slot`.
    pub fn is_only_successor(&self, slot: Slot) -> bool {
        self.needs_successor()
            && self.can_join_ring(slot, true)
            && !self.iterate_active_daemons().any(|(other, _)| other != slot && self.can_join_ring(other, false))
    }

    /// Whether a daemon that joined now would lose its quorum at once.
    pub fn are_all_hosts_stopping(&self) -> bool {
        let is_listed = |&slot: &Slot| self.get_daemon(slot).is_configured && self.is_responsive(slot);
        let mut hosts = self.all_daemons.iterate_slots().filter(is_listed).peekable();
        self.stops.is_cluster_stopping
            || (hosts.peek().is_some() && hosts.all(|slot| self.stops.get_phase(slot) >= StopPhase::Drained))
    }

    /// Whether `report` would have an effect.
    pub fn is_new_stop_report(&self, report: StopReport) -> bool {
        let phase = report.phase.min(StopPhase::Closed);
        self.find_slot(report.incarnation).is_some_and(|slot| phase > self.stops.get_phase(slot))
    }

    /// Whether a stopping daemon has replays, and the history can end before their clients resume.
    pub fn needs_replay_drain(&self) -> bool {
        self.stops.iterate_slots(StopPhase::Replaying).next().is_some() && !self.has_running_quorum()
    }

    /// Whether the daemons that the barrier waits for are drained. While the running daemons are a quorum, a suspended
    /// one can finish later.
    pub fn are_stopping_daemons_drained(&self) -> bool {
        let awaits_suspended = !self.has_running_quorum();
        let is_awaited = |slot| awaits_suspended || !self.suspended_daemons.contains(slot);
        self.stops.iterate_drained_slots().next().is_some()
            && !self.needs_replay_drain()
            && !self.stops.iterate_slots(StopPhase::Draining).any(is_awaited)
    }

    /// Whether those daemons are drained, and the running ones have every item up to the probe.
    ///
    /// If the running daemons are no quorum, the suspended ones count too, because they may be stopping without a report.
    /// The failure detector bounds that wait. A daemon that is admitted later starts beyond the probe.
    pub fn is_barrier_ready(&self) -> bool {
        let acked_position = if self.has_running_quorum() { self.acked_floor } else { self.find_min_acked_position() };
        self.are_stopping_daemons_drained() && self.stops.probe_position.is_some_and(|probe| probe <= acked_position)
    }

    /// Whether no running daemon could keep the ring, and every daemon has its items up to the last barrier.
    pub fn is_generation_complete(&self) -> bool {
        let can_keep_ring = |slot| self.is_ring_member(slot) || self.can_join_ring(slot, true);
        !self.stops.is_empty()
            && self.stops.count_before_barrier() == 0
            && !self.iterate_running_slots().any(can_keep_ring)
            && self.find_min_acked_position() >= self.stops.barrier_position
    }

    pub fn is_ring_member(&self, slot: Slot) -> bool {
        self.ring_members.contains(&self.get_daemon(slot).identity.incarnation)
    }

    fn find_min_acked_position(&self) -> u64 {
        self.acked_positions.iter().copied().fold(self.position, u64::min)
    }

    /// Makes every running daemon [`StopPhase::Draining`].
    pub(in crate::sequencer) fn stop_cluster(&mut self) {
        let slots: DaemonSet = self.iterate_running_slots().collect();
        self.stops.is_cluster_stopping = true;
        self.stops.probe_position = None;
        self.stops.phases.extend(slots.iterate_slots().map(|slot| (slot, StopPhase::Draining)));
        self.emit_cluster_item_to(ClusterItem::StopCluster, slots);
        self.update_holder_order();
    }

    pub(in crate::sequencer) fn record_stop_report(&mut self, report: StopReport) {
        let Some(slot) = self.find_slot(report.incarnation).filter(|_| self.is_new_stop_report(report)) else { return };
        let was_running = self.stops.phases.insert(slot, report.phase.min(StopPhase::Closed)).is_none();
        if report.phase == StopPhase::ClosedWithLoss && self.stops.is_cluster_stopping {
            let daemon = self.get_daemon(slot).identity.name.clone();
            self.emit_cluster_item(ClusterItem::Event(Event::BacklogLoss { daemon }), None);
        }
        if was_running && self.replicas.all.contains(slot) {
            self.update_holder_order();
        }
        if report.phase < StopPhase::Closing {
            // The probe must follow this daemon's requests.
            self.stops.probe_position = None;
        }
        if matches!(report.phase, StopPhase::Replaying | StopPhase::Drained) && self.has_running_quorum() {
            self.hand_over_leaves();
        }
    }

    pub(in crate::sequencer) fn advance_stops(&mut self, step: StopStep) {
        match step {
            StopStep::Probe => {
                self.emit_cluster_item(ClusterItem::RoundStart, None);
                self.stops.probe_position = Some(self.position);
            }
            StopStep::Barrier if self.is_barrier_ready() => self.emit_barrier(),
            StopStep::DrainReplays if self.needs_replay_drain() => {
                let slots: DaemonSet = self.stops.iterate_slots(StopPhase::Replaying).collect();
                self.stops.phases.extend(slots.iterate_slots().map(|slot| (slot, StopPhase::Draining)));
                self.emit_cluster_item_to(ClusterItem::DrainReplays, slots);
            }
            StopStep::Barrier | StopStep::DrainReplays => {}
        }
    }

    /// Removes the closed daemons that have left the ring, unless a further stopping daemon needs them for the quorum.
    pub(in crate::sequencer) fn remove_closed_daemons(&mut self) {
        let slots: DaemonSet =
            self.stops.iterate_slots(StopPhase::Closed).filter(|&slot| !self.is_ring_member(slot)).collect();
        let includes_all = slots.count_slots() as usize == self.stops.phases.len();
        if !slots.is_empty() && (includes_all || self.has_running_quorum()) {
            self.change_state(StateChange::Remove(RemovalReason::GracefulStop), &slots);
        }
    }

    /// The clients leave their groups here, so their streams are complete, and no later failure changes their cause.
    fn emit_barrier(&mut self) {
        let slots: DaemonSet = self.stops.iterate_drained_slots().collect();
        self.stops.phases.extend(slots.iterate_slots().map(|slot| (slot, StopPhase::Closing)));
        self.emit_cluster_item_to(ClusterItem::StopBarrier, slots.clone());
        self.stops.barrier_position = self.position;
        self.stops.probe_position = None;
        self.remove_client_members(&slots, ViewCause::DaemonStopped);
    }
}
