//! A model of one payload outside the log: which replicas hold it, and when they free it.
//!
//! The log is one agreed sequence, of which each replica has applied some prefix. A copy or a descriptor that was sent
//! can arrive at any later time, or never. The model assumes that fewer replicas crash before the others have
//! finished their repairs than a submission has copies, and that the timeout of a handover exceeds that time too.

use stateright::{Model, Property};

/// A rule that [`PayloadModel::removed_rule`] can remove, to show that it is necessary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PayloadRule {
    /// A descriptor is submitted only after each of its holders has acknowledged the payload.
    DescriptorAwaitsBackups,
    /// The extra replica must have acknowledged it too.
    DescriptorAwaitsExtraReplica,
    /// A full replica does not acknowledge a payload that it refuses.
    RefusalIsNotAcknowledged,
    /// A replica keeps a payload whose origin's admission it has not applied yet.
    UnknownOriginKeepsPayload,
    /// It keeps a payload whose descriptor waits behind a safe message.
    WaitingDescriptorKeepsPayload,
    /// No timer frees an unordered payload.
    OnlyLogFreesPayload,
    /// It frees an unordered payload that the applied log can never order.
    SweepFreesPayload,
    /// Other replicas copy the payload for the holders that the log has removed.
    HolderIsReplaced,
    /// A stopping holder stays until its ordered payload has new holders.
    StopAwaitsHandover,
    /// It also stays while the log can still order its payload.
    StopAwaitsDescriptor,
}

/// The bounds of one exhaustive search.
#[derive(Clone, Copy, Debug)]
pub struct PayloadModel {
    /// At most 8.
    pub replica_count: usize,
    pub commit_copies: usize,
    /// The replicas outside the holders that get each submission. No replica replaces them, so with one of them
    /// `max_crash_count` is at most `commit_copies`.
    pub extra_replica_count: usize,
    /// How often the origin submits the message, each time with holders that start one replica later.
    pub submission_count: usize,
    pub max_crash_count: usize,
    pub max_stop_count: usize,
    pub removed_rule: Option<PayloadRule>,
}

/// One bit for each replica.
type ReplicaSet = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Record {
    AdmitOrigin,
    RemoveOrigin,
    /// A descriptor waits behind a safe message, until [`Record::Release`].
    Descriptor(ReplicaSet),
    Release,
    /// The recipient has the item.
    Acknowledge,
    /// The replica has crashed, or is about to stop.
    EndHolder(usize),
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    OriginUnknown,
    Unordered,
    Waiting,
    Ordered,
    /// No item refers to the payload, and none can.
    Finished,
}

/// The sequencer's state after a prefix of the log.
#[derive(Clone, Copy, Default)]
struct View {
    stage: Stage,
    holders: ReplicaSet,
    ended_holders: ReplicaSet,
}

impl View {
    fn apply_record(self, record: &Record) -> Self {
        match (self.stage, *record) {
            (Stage::OriginUnknown, Record::AdmitOrigin) => Self { stage: Stage::Unordered, ..self },
            (Stage::Unordered, Record::Descriptor(holders)) => Self { stage: Stage::Waiting, holders, ..self },
            (Stage::Waiting, Record::Release) => Self { stage: Stage::Ordered, ..self },
            (Stage::Unordered | Stage::Waiting, Record::RemoveOrigin) | (Stage::Ordered, Record::Acknowledge) => {
                Self { stage: Stage::Finished, ..self }
            }
            (_, Record::EndHolder(index)) => Self { ended_holders: self.ended_holders | 1 << index, ..self },
            _ => self,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct PayloadState {
    log: Vec<Record>,
    /// By replica.
    applied_counts: Vec<u8>,
    /// By submission.
    acknowledgements: Vec<ReplicaSet>,
    stored: ReplicaSet,
    crashed: ReplicaSet,
    exited: ReplicaSet,
    /// The crashes since the last time that no repair was outstanding.
    recent_crash_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PayloadAction {
    Append(Record),
    Apply(usize),
    /// A replica gets the copy of a submission, and acknowledges it.
    Receive {
        index: usize,
        submission_index: usize,
        is_stored: bool,
    },
    Fetch(usize),
    Free(usize),
    Crash(usize),
    Exit(usize),
    FinishRepairs,
}

fn contains_replica(set: ReplicaSet, index: usize) -> bool {
    set & 1 << index != 0
}

impl PayloadState {
    fn get_view(&self, record_count: usize) -> View {
        self.log[..record_count].iter().fold(View::default(), View::apply_record)
    }

    fn get_stage(&self) -> Stage {
        self.get_view(self.log.len()).stage
    }

    fn is_running(&self, index: usize) -> bool {
        !contains_replica(self.crashed | self.exited, index)
    }
}

impl PayloadModel {
    fn has_rule(&self, rule: PayloadRule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn get_holders(&self, submission_index: usize) -> ReplicaSet {
        ((1 << self.commit_copies) - 1) << submission_index
    }

    /// Returns the holders and the extra replicas.
    fn get_copies(&self, submission_index: usize) -> ReplicaSet {
        ((1 << (self.commit_copies + self.extra_replica_count)) - 1) << submission_index
    }

    fn keeps_payload(&self, stage: Stage) -> bool {
        match stage {
            Stage::OriginUnknown => self.has_rule(PayloadRule::UnknownOriginKeepsPayload),
            Stage::Waiting => self.has_rule(PayloadRule::WaitingDescriptorKeepsPayload),
            Stage::Unordered | Stage::Ordered => true,
            Stage::Finished => false,
        }
    }

    fn is_replacement(&self, view: View, index: usize) -> bool {
        let is_candidate = |&other: &usize| !contains_replica(view.holders | view.ended_holders, other);
        let missing_count = (view.holders & view.ended_holders).count_ones() as usize;
        self.has_rule(PayloadRule::HolderIsReplaced)
            && view.stage == Stage::Ordered
            && (0..self.replica_count).filter(is_candidate).take(missing_count).any(|other| other == index)
    }

    /// Lists the steps that the cluster takes by itself in a bounded time.
    fn list_repairs(&self, state: &PayloadState) -> Vec<PayloadAction> {
        let (mut actions, last_view) = (Vec::new(), state.get_view(state.log.len()));
        for index in 0..self.replica_count {
            if !state.is_running(index) {
                let is_listed = !contains_replica(last_view.ended_holders, index);
                actions.extend(is_listed.then_some(PayloadAction::Append(Record::EndHolder(index))));
                continue;
            }
            let applied_count = usize::from(state.applied_counts[index]);
            let (view, is_stored) = (state.get_view(applied_count), contains_replica(state.stored, index));
            actions.extend((applied_count < state.log.len()).then_some(PayloadAction::Apply(index)));
            if !is_stored && state.stored != 0 && self.is_replacement(view, index) {
                actions.push(PayloadAction::Fetch(index));
            }
            let has_item = state.log[..applied_count].contains(&Record::Release);
            if is_stored
                && !self.keeps_payload(view.stage)
                && (has_item || self.has_rule(PayloadRule::SweepFreesPayload))
            {
                actions.push(PayloadAction::Free(index));
            }
        }
        actions
    }

    fn list_records(&self, state: &PayloadState) -> Vec<Record> {
        let is_submitted = |&submission_index: &usize| {
            let acknowledgements = state.acknowledgements[submission_index];
            acknowledgements == self.get_copies(submission_index)
                || (acknowledgements == self.get_holders(submission_index)
                    && !self.has_rule(PayloadRule::DescriptorAwaitsExtraReplica))
                || (acknowledgements != 0 && !self.has_rule(PayloadRule::DescriptorAwaitsBackups))
        };
        // A record without an effect would only lengthen the log.
        match state.get_stage() {
            Stage::Unordered => {
                let holder_sets = (0..self.submission_count).filter(is_submitted).map(|index| self.get_holders(index));
                holder_sets.map(Record::Descriptor).chain([Record::RemoveOrigin]).collect()
            }
            Stage::Waiting => vec![Record::Release, Record::RemoveOrigin],
            Stage::Ordered => vec![Record::Acknowledge],
            Stage::OriginUnknown | Stage::Finished => Vec::new(),
        }
    }

    fn list_replica_actions(&self, state: &PayloadState, index: usize, is_repaired: bool) -> Vec<PayloadAction> {
        let (view, mut actions) = (state.get_view(state.applied_counts[index].into()), Vec::new());
        let (is_stored, ended_holders) =
            (contains_replica(state.stored, index), state.get_view(state.log.len()).ended_holders);
        for submission_index in 0..self.submission_count {
            if contains_replica(self.get_copies(submission_index) & !state.acknowledgements[submission_index], index) {
                actions.push(PayloadAction::Receive {
                    index,
                    submission_index,
                    is_stored: self.keeps_payload(view.stage),
                });
                if !self.has_rule(PayloadRule::RefusalIsNotAcknowledged) {
                    actions.push(PayloadAction::Receive { index, submission_index, is_stored: false });
                }
            }
        }
        if is_stored && view.stage == Stage::Unordered && !self.has_rule(PayloadRule::OnlyLogFreesPayload) {
            actions.push(PayloadAction::Free(index));
        }
        if state.recent_crash_count + 1 < self.commit_copies + self.extra_replica_count
            && (state.crashed.count_ones() as usize) < self.max_crash_count
        {
            actions.push(PayloadAction::Crash(index));
        }
        let stop_count = (ended_holders & !state.crashed).count_ones() as usize;
        if !contains_replica(ended_holders | state.crashed, index) && stop_count < self.max_stop_count {
            actions.push(PayloadAction::Append(Record::EndHolder(index)));
        }
        let can_exit = match view.stage {
            _ if !is_stored => true,
            Stage::Ordered => is_repaired || !self.has_rule(PayloadRule::StopAwaitsHandover),
            _ => !self.has_rule(PayloadRule::StopAwaitsDescriptor),
        };
        if contains_replica(view.ended_holders, index) && can_exit {
            actions.push(PayloadAction::Exit(index));
        }
        actions
    }
}

impl Model for PayloadModel {
    type State = PayloadState;
    type Action = PayloadAction;

    fn init_states(&self) -> Vec<PayloadState> {
        vec![PayloadState {
            log: vec![Record::AdmitOrigin],
            applied_counts: vec![0; self.replica_count],
            acknowledgements: vec![0; self.submission_count],
            stored: 0,
            crashed: 0,
            exited: 0,
            recent_crash_count: 0,
        }]
    }

    fn actions(&self, state: &PayloadState, actions: &mut Vec<PayloadAction>) {
        let repairs = self.list_repairs(state);
        // Only a payload with an item gets new holders.
        let is_repaired = repairs.is_empty() && state.get_stage() == Stage::Ordered;
        actions.extend(repairs);
        actions.extend((is_repaired && state.recent_crash_count > 0).then_some(PayloadAction::FinishRepairs));
        actions.extend(self.list_records(state).into_iter().map(PayloadAction::Append));
        for index in (0..self.replica_count).filter(|&index| state.is_running(index)) {
            actions.extend(self.list_replica_actions(state, index, is_repaired));
        }
    }

    fn next_state(&self, state: &PayloadState, action: PayloadAction) -> Option<PayloadState> {
        let mut state = state.clone();
        match action {
            PayloadAction::Append(record) => state.log.push(record),
            PayloadAction::Apply(index) => state.applied_counts[index] += 1,
            PayloadAction::Receive { index, submission_index, is_stored } => {
                state.acknowledgements[submission_index] |= 1 << index;
                state.stored |= u8::from(is_stored) << index;
            }
            PayloadAction::Fetch(index) => state.stored |= 1 << index,
            PayloadAction::Free(index) => state.stored &= !(1 << index),
            PayloadAction::Crash(index) | PayloadAction::Exit(index) => {
                let is_crash = action == PayloadAction::Crash(index);
                *if is_crash { &mut state.crashed } else { &mut state.exited } |= 1 << index;
                state.recent_crash_count += usize::from(is_crash);
                state.stored &= !(1 << index);
                state.applied_counts[index] = 0;
            }
            PayloadAction::FinishRepairs => state.recent_crash_count = 0,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a replica has each payload that the log needs", |_, state: &PayloadState| {
                state.stored != 0 || !matches!(state.get_stage(), Stage::Waiting | Stage::Ordered)
            }),
            Property::always("no replica keeps a finished payload", |model: &Self, state: &PayloadState| {
                state.stored == 0 || state.get_stage() != Stage::Finished || !model.list_repairs(state).is_empty()
            }),
            // This shows that the bounds reach the states of interest.
            Property::sometimes("an item outlives a holder", |_, state: &PayloadState| {
                let view = state.get_view(state.log.len());
                view.stage == Stage::Ordered && view.holders & (state.crashed | state.exited) != 0
            }),
        ]
    }
}
