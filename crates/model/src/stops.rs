//! A model of the graceful stop: its phases, the barrier, the removal and the end of a generation.
//!
//! The ring is one member, and each daemon has one client in one group. A record takes effect at once, and an item arrives
//! at any later time while the member runs. Timers are not modeled, so a barrier can precede any signal.

use stateright::{Model, Property};

/// A rule that [`StopModel::removed_rule`] can remove, to show that it is necessary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StopRule {
    /// A daemon reports that it is drained only after the confirmation of its sends.
    DrainAwaitsConfirmations,
    /// If the running daemons are no quorum, the barrier also waits for a stopping daemon that is suspended.
    BarrierAwaitsSuspended,
    /// The barrier removes the daemon's clients from their groups.
    BarrierRemovesClients,
    /// A daemon that exits without its barrier does not give `daemon_stopped`.
    NoticeAwaitsBarrier,
    /// The sequencer removes a daemon only after its report that it is closed.
    RemovalAwaitsClosing,
    /// It removes no ring member.
    RemovalAwaitsRing,
    /// If the running daemons are no quorum, it removes all stopping daemons in one record.
    MajorityLeavesTogether,
    /// A generation without running daemons ends only once all have acknowledged their barriers.
    EndAwaitsAcknowledgements,
}

/// The bounds of one exhaustive search.
#[derive(Clone, Copy, Debug)]
pub struct StopModel {
    pub daemon_count: usize,
    /// At most 8.
    pub max_send_count: u8,
    pub max_suspension_count: u8,
    /// Removals as failed, and exits at the daemon's own timeout.
    pub max_failure_count: u8,
    /// Whether a `StopCluster` record stops the daemons, instead of their signals.
    pub stops_cluster: bool,
    pub removed_rule: Option<StopRule>,
}

/// One bit for each send.
type MessageSet = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Phase {
    #[default]
    Running,
    Draining,
    Drained,
    Closing,
    Closed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Item {
    Message(MessageSet),
    StopCluster,
    Barrier,
}

/// Why a client has ended, in its notice or in the others' view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Cause {
    Stopped,
    Failed,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Daemon {
    local_phase: Phase,
    replicated_phase: Phase,
    is_suspended: bool,
    is_removed: bool,
    has_exited: bool,
    /// The items that the daemon has not consumed, oldest first.
    stream: Vec<Item>,
    accepted: MessageSet,
    /// The messages that were ordered while the client was a member.
    expected: MessageSet,
    delivered: MessageSet,
    notice: Option<Cause>,
    view_cause: Option<Cause>,
    /// Whether a removal has ended the quorum before the sequencer knew of this daemon's stop.
    is_left_without_quorum: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct StopState {
    daemons: Vec<Daemon>,
    member_index: usize,
    ordered: MessageSet,
    has_ended: bool,
    send_count: u8,
    suspension_count: u8,
    failure_count: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StopAction {
    Send(usize),
    Signal(usize),
    StopCluster,
    Suspend(usize),
    RemoveAsFailed(usize),
    TimeOut(usize),
    Resume(usize),
    Order(usize),
    Consume(usize),
    /// The daemon enters `Drained` or `Closed`.
    Advance(usize),
    Report(usize),
    EmitBarrier,
    Promote(usize),
    RemoveStopped,
    EndGeneration,
    Exit(usize),
}

impl StopState {
    fn iterate_admitted(&self) -> impl Iterator<Item = &Daemon> {
        self.daemons.iter().filter(|daemon| !daemon.is_removed)
    }

    fn iterate_stopping(&self) -> impl Iterator<Item = &Daemon> {
        self.iterate_admitted().filter(|daemon| daemon.replicated_phase != Phase::Running)
    }

    fn has_majority(&self, is_counted: impl Fn(&Daemon) -> bool) -> bool {
        2 * self.iterate_admitted().filter(|daemon| !daemon.is_suspended && is_counted(daemon)).count()
            > self.daemons.len()
    }

    fn has_quorum(&self) -> bool {
        self.has_majority(|_| true)
    }

    fn has_running_quorum(&self) -> bool {
        self.has_majority(|daemon| daemon.replicated_phase == Phase::Running)
    }

    fn is_ring_working(&self) -> bool {
        !self.has_ended && !self.daemons[self.member_index].has_exited
    }

    fn remove_daemon(&mut self, index: usize, cause: Cause) {
        let daemon = &mut self.daemons[index];
        daemon.is_removed = true;
        daemon.stream.clear();
        daemon.view_cause.get_or_insert(cause);
    }
}

impl StopModel {
    fn has_rule(&self, rule: StopRule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn is_barrier_due(&self, state: &StopState) -> bool {
        let awaits_suspended = !state.has_running_quorum() && self.has_rule(StopRule::BarrierAwaitsSuspended);
        let is_awaited =
            |daemon: &Daemon| daemon.replicated_phase == Phase::Draining && (awaits_suspended || !daemon.is_suspended);
        state.iterate_stopping().any(|daemon| daemon.replicated_phase == Phase::Drained)
            && !state.iterate_stopping().any(is_awaited)
    }

    fn list_removable_indexes(&self, state: &StopState) -> Vec<usize> {
        let min_phase = if self.has_rule(StopRule::RemovalAwaitsClosing) { Phase::Closed } else { Phase::Closing };
        let is_removable = |&index: &usize| {
            let has_role = index == state.member_index && self.has_rule(StopRule::RemovalAwaitsRing);
            !state.daemons[index].is_removed && state.daemons[index].replicated_phase >= min_phase && !has_role
        };
        let indexes = Vec::from_iter((0..self.daemon_count).filter(is_removable));
        let needs_all = !state.has_running_quorum() && self.has_rule(StopRule::MajorityLeavesTogether);
        if needs_all && indexes.len() < state.iterate_stopping().count() { Vec::new() } else { indexes }
    }

    fn is_end_due(&self, state: &StopState) -> bool {
        let awaits_acknowledgements = self.has_rule(StopRule::EndAwaitsAcknowledgements);
        state.iterate_admitted().all(|daemon| {
            daemon.replicated_phase >= Phase::Closing && (daemon.stream.is_empty() || !awaits_acknowledgements)
        })
    }

    /// Lists the steps that the protocol takes by itself.
    fn list_protocol_actions(&self, state: &StopState) -> Vec<StopAction> {
        let mut actions = Vec::new();
        let is_working = state.is_ring_working();
        let can_order = is_working && state.has_quorum();
        let needs_successor = state.daemons[state.member_index].replicated_phase == Phase::Closed;
        for (index, daemon) in state.daemons.iter().enumerate().filter(|(_, daemon)| !daemon.has_exited) {
            let is_served = is_working && !daemon.is_removed;
            let is_confirmed = daemon.accepted & !daemon.delivered == 0;
            let can_advance = match daemon.local_phase {
                Phase::Draining => is_confirmed || !self.has_rule(StopRule::DrainAwaitsConfirmations),
                phase => phase == Phase::Closing,
            };
            let is_candidate = is_served && !daemon.is_suspended && daemon.replicated_phase == Phase::Running;
            let has_left = daemon.is_removed || state.has_ended;
            let choices = [
                (is_served && daemon.is_suspended, StopAction::Resume(index)),
                (is_served && can_order && daemon.accepted & !state.ordered != 0, StopAction::Order(index)),
                (is_served && !daemon.stream.is_empty(), StopAction::Consume(index)),
                (can_advance, StopAction::Advance(index)),
                (is_served && daemon.local_phase > daemon.replicated_phase, StopAction::Report(index)),
                (is_candidate && can_order && needs_successor, StopAction::Promote(index)),
                (has_left, StopAction::Exit(index)),
            ];
            actions.extend(choices.into_iter().filter_map(|(is_enabled, action)| is_enabled.then_some(action)));
        }
        if is_working {
            actions.extend(self.is_barrier_due(state).then_some(StopAction::EmitBarrier));
            actions.extend((!self.list_removable_indexes(state).is_empty()).then_some(StopAction::RemoveStopped));
            actions.extend(self.is_end_due(state).then_some(StopAction::EndGeneration));
        }
        actions
    }

    /// Lists the sends, the signals and the faults.
    fn list_external_actions(&self, state: &StopState) -> Vec<StopAction> {
        let mut actions = Vec::new();
        let can_fail = state.failure_count < self.max_failure_count;
        for (index, daemon) in state.daemons.iter().enumerate().filter(|(_, daemon)| !daemon.has_exited) {
            let is_running = daemon.local_phase == Phase::Running;
            let is_served_leaf = state.is_ring_working() && !daemon.is_removed && index != state.member_index;
            let choices = [
                (is_running && state.send_count < self.max_send_count, StopAction::Send(index)),
                (is_running && !self.stops_cluster, StopAction::Signal(index)),
                (is_served_leaf && state.suspension_count < self.max_suspension_count, StopAction::Suspend(index)),
                (is_served_leaf && can_fail, StopAction::RemoveAsFailed(index)),
                (!is_running && can_fail, StopAction::TimeOut(index)),
            ];
            actions.extend(choices.into_iter().filter_map(|(is_enabled, action)| is_enabled.then_some(action)));
        }
        let can_stop_cluster = self.stops_cluster && state.has_quorum() && state.iterate_stopping().count() == 0;
        actions.extend(can_stop_cluster.then_some(StopAction::StopCluster));
        actions
    }

    fn exit_daemon(&self, daemon: &mut Daemon) {
        let assumes_stop = daemon.local_phase >= Phase::Drained && !self.has_rule(StopRule::NoticeAwaitsBarrier);
        daemon.notice.get_or_insert(if assumes_stop { Cause::Stopped } else { Cause::Failed });
        daemon.has_exited = true;
    }

    fn emit_barrier(&self, state: &mut StopState) {
        let is_drained = |daemon: &&mut Daemon| !daemon.is_removed && daemon.replicated_phase == Phase::Drained;
        for daemon in state.daemons.iter_mut().filter(is_drained) {
            daemon.replicated_phase = Phase::Closing;
            daemon.stream.push(Item::Barrier);
            if self.has_rule(StopRule::BarrierRemovesClients) {
                daemon.view_cause = Some(Cause::Stopped);
            }
        }
    }

    fn remove_stopped_daemons(&self, state: &mut StopState) {
        self.list_removable_indexes(state).into_iter().for_each(|index| state.remove_daemon(index, Cause::Stopped));
        if 2 * state.iterate_admitted().count() <= self.daemon_count {
            for daemon in state.daemons.iter_mut().filter(|daemon| daemon.replicated_phase == Phase::Running) {
                daemon.is_left_without_quorum = true;
            }
        }
    }
}

fn order_messages(state: &mut StopState, index: usize) {
    let messages = state.daemons[index].accepted & !state.ordered;
    state.ordered |= messages;
    for daemon in state.daemons.iter_mut().filter(|daemon| daemon.view_cause.is_none()) {
        daemon.expected |= messages;
        daemon.stream.push(Item::Message(messages));
    }
}

fn consume_item(daemon: &mut Daemon) {
    match daemon.stream.remove(0) {
        Item::Message(messages) if daemon.notice.is_none() => daemon.delivered |= messages,
        Item::Message(_) => {}
        Item::StopCluster => daemon.local_phase = Phase::Draining,
        Item::Barrier => {
            daemon.local_phase = Phase::Closing;
            daemon.notice = Some(Cause::Stopped);
        }
    }
}

impl Model for StopModel {
    type State = StopState;
    type Action = StopAction;

    fn init_states(&self) -> Vec<StopState> {
        vec![StopState { daemons: vec![Daemon::default(); self.daemon_count], ..StopState::default() }]
    }

    fn actions(&self, state: &StopState, actions: &mut Vec<StopAction>) {
        actions.extend(self.list_protocol_actions(state));
        actions.extend(self.list_external_actions(state));
    }

    fn next_state(&self, state: &StopState, action: StopAction) -> Option<StopState> {
        let mut state = state.clone();
        match action {
            StopAction::Send(index) => {
                state.daemons[index].accepted |= 1 << state.send_count;
                state.send_count += 1;
            }
            StopAction::Signal(index) => state.daemons[index].local_phase = Phase::Draining,
            StopAction::StopCluster => state.daemons.iter_mut().for_each(|daemon| {
                daemon.replicated_phase = Phase::Draining;
                daemon.stream.push(Item::StopCluster);
            }),
            StopAction::Suspend(index) => {
                state.daemons[index].is_suspended = true;
                state.suspension_count += 1;
            }
            StopAction::RemoveAsFailed(index) => {
                state.remove_daemon(index, Cause::Failed);
                state.failure_count += 1;
            }
            StopAction::TimeOut(index) => {
                self.exit_daemon(&mut state.daemons[index]);
                state.failure_count += 1;
            }
            StopAction::Resume(index) => state.daemons[index].is_suspended = false,
            StopAction::Order(index) => order_messages(&mut state, index),
            StopAction::Consume(index) => consume_item(&mut state.daemons[index]),
            StopAction::Advance(index) => {
                let phase = &mut state.daemons[index].local_phase;
                *phase = if *phase == Phase::Draining { Phase::Drained } else { Phase::Closed };
            }
            StopAction::Report(index) => state.daemons[index].replicated_phase = state.daemons[index].local_phase,
            StopAction::EmitBarrier => self.emit_barrier(&mut state),
            StopAction::Promote(index) => state.member_index = index,
            StopAction::RemoveStopped => self.remove_stopped_daemons(&mut state),
            StopAction::EndGeneration => state.has_ended = true,
            StopAction::Exit(index) => self.exit_daemon(&mut state.daemons[index]),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("daemon_stopped follows a complete stream", |_, state: &StopState| {
                state
                    .daemons
                    .iter()
                    .filter(|daemon| daemon.notice == Some(Cause::Stopped))
                    .all(|daemon| daemon.delivered == daemon.expected && daemon.accepted & !state.ordered == 0)
            }),
            Property::always("no view contradicts daemon_stopped", |_, state: &StopState| {
                let mut causes = state.daemons.iter().map(|daemon| (daemon.notice, daemon.view_cause));
                causes.all(|causes| causes != (Some(Cause::Stopped), Some(Cause::Failed)))
            }),
            Property::always("a stop without a failure completes", |model: &Self, state: &StopState| {
                let is_complete = |daemon: &Daemon| daemon.has_exited && daemon.notice == Some(Cause::Stopped);
                let is_excused =
                    |daemon: &Daemon| daemon.local_phase == Phase::Running || daemon.is_left_without_quorum;
                state.failure_count > 0
                    || state.daemons.iter().all(|daemon| is_excused(daemon) || is_complete(daemon))
                    || !model.list_protocol_actions(state).is_empty()
            }),
            Property::always("the running daemons keep a ring", |_, state: &StopState| {
                state.failure_count > 0
                    || state.is_ring_working()
                    || state.daemons.iter().all(|daemon| daemon.local_phase != Phase::Running)
            }),
            Property::always("a stop of the cluster loses no send", |model: &Self, state: &StopState| {
                let accepted = state.daemons.iter().fold(0, |accepted, daemon| accepted | daemon.accepted);
                !model.stops_cluster
                    || state.failure_count > 0
                    || state.daemons.iter().all(|daemon| daemon.notice.is_none() || daemon.delivered == accepted)
            }),
            // This shows that the bounds reach the states of interest.
            Property::sometimes("every daemon stops after a send", |_, state: &StopState| {
                let is_complete = |daemon: &Daemon| daemon.has_exited && daemon.notice == Some(Cause::Stopped);
                state.ordered != 0 && state.daemons.iter().all(is_complete)
            }),
        ]
    }
}
