//! A model of the decision on a tail's cut, by generations that can fail or compete.
//!
//! Each generation would compute another cut, so its index stands for that value. A daemon can move to any other
//! generation at any time, and the one that it has left can still count its earlier acknowledgement.

use stateright::{Model, Property};

const DAEMON_COUNT: usize = 3;

/// A rule that [`TailCommitModel::removed_rule`] can remove, to show that it is necessary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TailCommitRule {
    /// Nobody delivers by a cut before a majority has accepted it.
    CommitAwaitsMajority,
    /// A vote states the cut that its daemon has accepted, and a generation does not count a daemon with another.
    VoteStatesAcceptedCut,
    /// A daemon keeps the first cut that it has accepted.
    DaemonAcceptsOneCut,
}

/// The bounds of one exhaustive search.
#[derive(Clone, Copy, Debug)]
pub struct TailCommitModel {
    pub generation_count: usize,
    pub removed_rule: Option<TailCommitRule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Admission {
    stated_cut: Option<usize>,
    has_acknowledged: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Generation {
    admissions: [Option<Admission>; DAEMON_COUNT],
    proposed_cut: Option<usize>,
    is_committed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TailCommitState {
    generations: Vec<Generation>,
    generation_indexes: [Option<usize>; DAEMON_COUNT],
    accepted_cuts: [Option<usize>; DAEMON_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TailCommitAction {
    Admit { daemon: usize, generation: usize },
    Propose { generation: usize },
    Acknowledge { daemon: usize, generation: usize },
    Commit { generation: usize },
}

impl Generation {
    fn count_acceptors(&self) -> usize {
        let admissions = self.admissions.iter().flatten().filter(|admission| admission.has_acknowledged);
        admissions.filter(|admission| [None, self.proposed_cut].contains(&admission.stated_cut)).count()
    }
}

impl TailCommitState {
    fn list_committed_cuts(&self) -> Vec<usize> {
        self.generations.iter().filter(|each| each.is_committed).filter_map(|each| each.proposed_cut).collect()
    }
}

impl TailCommitModel {
    fn has_rule(&self, rule: TailCommitRule) -> bool {
        self.removed_rule != Some(rule)
    }
}

impl Model for TailCommitModel {
    type State = TailCommitState;
    type Action = TailCommitAction;

    fn init_states(&self) -> Vec<TailCommitState> {
        vec![TailCommitState {
            generations: vec![Generation::default(); self.generation_count],
            generation_indexes: [None; DAEMON_COUNT],
            accepted_cuts: [None; DAEMON_COUNT],
        }]
    }

    fn actions(&self, state: &TailCommitState, actions: &mut Vec<TailCommitAction>) {
        let min_acceptor_count =
            if self.has_rule(TailCommitRule::CommitAwaitsMajority) { DAEMON_COUNT / 2 + 1 } else { 1 };
        for (generation, each) in state.generations.iter().enumerate() {
            for daemon in 0..DAEMON_COUNT {
                if state.generation_indexes[daemon] != Some(generation) {
                    actions.push(TailCommitAction::Admit { daemon, generation });
                } else if each.proposed_cut.is_some() {
                    actions.push(TailCommitAction::Acknowledge { daemon, generation });
                }
            }
            let has_majority = 2 * each.admissions.iter().flatten().count() > DAEMON_COUNT;
            actions.extend(
                (has_majority && each.proposed_cut.is_none()).then_some(TailCommitAction::Propose { generation }),
            );
            let can_commit = each.count_acceptors() >= min_acceptor_count;
            actions.extend(can_commit.then_some(TailCommitAction::Commit { generation }));
        }
    }

    fn next_state(&self, state: &TailCommitState, action: TailCommitAction) -> Option<TailCommitState> {
        let mut state = state.clone();
        match action {
            TailCommitAction::Admit { daemon, generation } => {
                let stated_cut =
                    state.accepted_cuts[daemon].filter(|_| self.has_rule(TailCommitRule::VoteStatesAcceptedCut));
                state.generation_indexes[daemon] = Some(generation);
                state.generations[generation].admissions[daemon] =
                    Some(Admission { stated_cut, has_acknowledged: false });
            }
            TailCommitAction::Propose { generation } => {
                let each = &mut state.generations[generation];
                let stated_cut = each.admissions.iter().flatten().find_map(|admission| admission.stated_cut);
                each.proposed_cut = stated_cut.or(Some(generation));
            }
            TailCommitAction::Acknowledge { daemon, generation } => {
                let each = &mut state.generations[generation];
                let kept_cut =
                    state.accepted_cuts[daemon].filter(|_| self.has_rule(TailCommitRule::DaemonAcceptsOneCut));
                state.accepted_cuts[daemon] = kept_cut.or(each.proposed_cut);
                each.admissions[daemon].as_mut()?.has_acknowledged = true;
            }
            TailCommitAction::Commit { generation } => state.generations[generation].is_committed = true,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("all generations commit the same cut", |_, state: &TailCommitState| {
                state.list_committed_cuts().windows(2).all(|pair| pair[0] == pair[1])
            }),
            // This shows that the bounds reach the states of interest.
            Property::sometimes("a generation commits the cut of another", |_, state: &TailCommitState| {
                state.list_committed_cuts().len() > 1
            }),
        ]
    }
}
