//! A [`stateright`] model of the ring log: the commit rules and reformation. It checks safety only.
//!
//! A message that was sent can arrive at any later time, any number of times, or never. A crashed or paused node is one
//! that takes no further step. The model allows more behavior than the implementation:
//!
//! - Any member can promise any ballot at any time, so timeouts and the pre-vote are not modeled.
//! - `next_ring` is any set of nodes, also those that lag.
//! - Any member can acknowledge its `aru` at any time, and every member receives that.
//! - A node can know any `commit_seq` that its epoch has reached.
//!
//! It assumes that an epoch has one token, which the implementation ensures with a hop counter.
//!
//! [`PayloadModel`] is a second model, of a payload outside the log.
//! [`StopModel`] is the model of a graceful stop.

mod payloads;
mod state;
mod stops;
mod tail_commit;
mod tail_cut;
mod transition;

use stateright::{Model, Property};

pub use payloads::{PayloadModel, PayloadRule};
pub use state::State;
pub use stops::{StopModel, StopRule};
pub use tail_commit::{TailCommitModel, TailCommitRule};
pub use tail_cut::{TailCutModel, TailCutRule, TailExchangeModel, TailExchangeRule};
pub use transition::Action;

/// A rule of the protocol that [`RingLogModel::removed_rule`] can remove, to show that it is necessary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The commit window counts only when it holds `min(commit_copies, ring length)` members.
    WindowIsFull,
    /// The commit window starts empty in each epoch.
    WindowStartsEmpty,
    /// A member that has answered a `Prepare` no longer processes that epoch's token.
    PromiseStopsToken,
    /// A member that has answered a `Prepare` no longer acknowledges that epoch's entries.
    PromiseStopsAcknowledgements,
    /// Direct acknowledgements commit only in a ring of which `commit_copies` members are a majority.
    AcknowledgersAreMajority,
    /// A direct commit needs `min(commit_copies, ring length)` acknowledgements.
    AcknowledgementsAreComplete,
    /// The acknowledgements of one epoch do not count in the next.
    AcknowledgementsStartEmpty,
    /// The promises include one of every `commit_copies` consecutive members.
    PromisesCoverRing,
    /// A coordinator adopts the accepted proposal with the highest ballot.
    CoordinatorAdoptsProposal,
    /// A voter accepts only after it holds every entry up to `cut_seq`.
    VoterHoldsCut,
    /// A member handles no token, `Prepare` or `Accept` until it holds every entry up to the preceding `cut_seq`.
    MemberHoldsPrecedingCut,
    /// An entry is accepted only from a sender in the same epoch.
    SenderHasSameEpoch,
    /// A node that missed a decision truncates its log to its `commit_seq`.
    MissedDecisionTruncates,
}

/// The bounds of one exhaustive search.
#[derive(Clone, Copy, Debug)]
pub struct RingLogModel {
    /// At most 5.
    pub node_count: usize,
    /// The first ring consists of the nodes below this index.
    pub first_ring_length: usize,
    pub min_ring_length: usize,
    pub commit_copies: usize,
    /// At most 3.
    pub reformation_count: usize,
    /// Paxos ballots in each reformation. At most 3.
    pub ballot_count: usize,
    /// Entries that token holders add, in all epochs together. At most 4.
    pub entry_count: u8,
    pub removed_rule: Option<Rule>,
}

impl RingLogModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }
}

impl Model for RingLogModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::new(self)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.list_actions(state, actions);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        Some(self.apply_action(*state, action))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no decision discards a committed entry", |_, state: &State| state.do_cuts_keep_commits()),
            Property::always("each epoch has one decision", |_, state: &State| !state.has_conflicting_decision),
            Property::always("all nodes deliver the same log", |_, state: &State| state.do_committed_entries_agree()),
            Property::always("a majority holds the last cut", |_, state: &State| state.is_last_cut_replicated()),
            // These two show that the bounds reach the states of interest.
            Property::sometimes("the last epoch commits an entry", |model: &Self, state: &State| {
                state.has_commit(model.reformation_count)
            }),
            Property::sometimes("a decision keeps a committed entry", |_, state: &State| {
                state.has_commit(0) && state.epochs[1].ring != 0
            }),
        ]
    }
}
