//! A model of the tail: the safe messages that the survivors of a lost ring deliver after their gap-free prefixes.
//!
//! The sequencer emits one sequence of items, of which each daemon has consumed some prefix. A daemon that has voted
//! or crashed is one that takes no further step. So each state is checked with every majority as the voters, and with
//! the other daemons as late ones. That covers a ring that is only cut off, and continues after the decision.
//!
//! [`TailCommitModel`](crate::TailCommitModel) shows that there is only one decision, and [`TailExchangeModel`] adds the
//! exchange between the survivors.

mod exchange;

use stateright::{Model, Property};

pub use exchange::{TailExchangeModel, TailExchangeRule};

const DAEMON_COUNT: usize = 3;
/// The daemon whose client joins the group late. The others are members from the start.
const JOINING_INDEX: usize = 2;

/// A rule that [`TailCutModel::removed_rule`] can remove, to show that it is necessary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TailCutRule {
    /// A daemon that has voted consumes no further item.
    VoteEndsConsumption,
    /// The votes are a majority of the daemons.
    VotesAreMajority,
    /// A release waits until every active daemon has consumed the last change of the active daemons.
    ReleaseAwaitsChange,
    /// A change states the last release.
    ChangeStatesRelease,
    /// A change states the messages that it discards.
    ChangeStatesDiscards,
    /// The first join on a daemon states the last release.
    JoinStatesRelease,
    /// The cut is the lowest of the payloads that the votes state, and not the highest.
    CutIsLowest,
    /// Only the daemons that the most advanced vote knows as active lower the cut.
    CutIgnoresInactiveDaemons,
    /// An active daemon that lacks the last change lowers the cut to the last known release.
    LaggingVoteLowersCut,
    /// The cut is the last known release if the active daemons are no majority.
    CutNeedsActiveMajority,
    /// The cut is never below a known release.
    CutCoversKnownRelease,
    /// A daemon delivers a tail only if its last change is that of the cut.
    TailNeedsSameChange,
    /// No tail has an election claim, which the sequencer discards without an item.
    TailOmitsClaims,
    /// A join is preceded by the unreleased payloads that have skipped its suspended daemon.
    JoinSendsSkippedPayloads,
    /// So is a resumption.
    ResumptionSendsSkippedPayloads,
}

/// The bounds of one exhaustive search.
#[derive(Clone, Copy, Debug)]
pub struct TailCutModel {
    /// At most 7.
    pub message_count: u8,
    /// Suspensions, resumptions and removals.
    pub change_count: usize,
    pub has_late_join: bool,
    /// Whether the first message is a claim.
    pub has_claim: bool,
    pub removed_rule: Option<TailCutRule>,
}

/// One bit for each daemon, or for each message id. Ids start at 1.
type BitSet = u8;

const ALL_DAEMONS: BitSet = (1 << DAEMON_COUNT) - 1;
const CLAIM_ID: u8 = 1;

fn contains_bit(set: BitSet, index: usize) -> bool {
    set & (1 << index) != 0
}

fn is_majority(daemons: BitSet) -> bool {
    2 * daemons.count_ones() as usize > DAEMON_COUNT
}

fn iterate_daemons(daemons: BitSet) -> impl Iterator<Item = usize> {
    (0..DAEMON_COUNT).filter(move |&index| contains_bit(daemons, index))
}

/// The messages up to `id` that the changes up to number `change_number` have not discarded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Cut {
    id: u8,
    change_number: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Item {
    Payload(u8),
    /// Only to the daemons with a member.
    Release(u8),
    Change {
        active_daemons: BitSet,
        release: Cut,
        discarded_ids: BitSet,
    },
    Join {
        released_id: u8,
    },
    /// Every active daemon has the last change. Only [`TailExchangeModel`] emits it.
    Confirmation(Cut),
}

/// What one daemon has learned from its items.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Daemon {
    consumed_count: usize,
    change_number: usize,
    active_daemons: BitSet,
    release: Cut,
    held_id: u8,
    held_ids: BitSet,
    discarded_ids: BitSet,
    is_member: bool,
    delivered_ids: BitSet,
}

impl Daemon {
    fn record_release(&mut self, id: u8) {
        if id > self.release.id {
            self.release = Cut { id, change_number: self.change_number };
        }
    }

    fn get_holdings(&self) -> Cut {
        Cut { id: self.held_id, change_number: self.change_number }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TailCutState {
    /// Each with its destinations.
    items: Vec<(Item, BitSet)>,
    active_daemons: BitSet,
    removed_daemons: BitSet,
    /// The daemons that were ever suspended or removed.
    failed_daemons: BitSet,
    change_number: usize,
    /// The id and the origin of each unreleased message.
    unreleased: Vec<(u8, usize)>,
    last_id: u8,
    /// The payloads that the joining daemon was not sent, because it was suspended and had no member.
    skipped_ids: BitSet,
    release: Cut,
    released_ids: BitSet,
    /// The messages that were released before the late join.
    ids_before_join: Option<BitSet>,
    daemons: [Daemon; DAEMON_COUNT],
    /// Without [`TailCutRule::VoteEndsConsumption`], the state of the first daemon at its vote.
    outdated_vote: Option<Daemon>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TailCutAction {
    Send { origin: usize },
    Release,
    DiscardClaim,
    Suspend(usize),
    Resume(usize),
    Remove(usize),
    Join,
    Consume(usize),
    VoteAndContinue,
}

impl TailCutState {
    fn emit_item(&mut self, item: Item, destinations: BitSet) {
        self.items.push((item, destinations & !self.removed_daemons));
    }

    fn find_next_item(&self, index: usize) -> Option<usize> {
        (self.daemons[index].consumed_count..self.items.len()).find(|&item| contains_bit(self.items[item].1, index))
    }

    fn get_vote(&self, index: usize) -> Daemon {
        self.outdated_vote.filter(|_| index == 0).unwrap_or(self.daemons[index])
    }
}

impl TailCutModel {
    fn has_rule(&self, rule: TailCutRule) -> bool {
        self.removed_rule != Some(rule)
    }

    fn lacks_member(&self, state: &TailCutState) -> bool {
        self.has_late_join && state.ids_before_join.is_none()
    }

    fn send_skipped_payloads(&self, state: &mut TailCutState, rule: TailCutRule) {
        let skipped_ids = std::mem::take(&mut state.skipped_ids);
        for (id, _) in state.unreleased.clone() {
            if self.has_rule(rule) && contains_bit(skipped_ids, id.into()) {
                state.emit_item(Item::Payload(id), 1 << JOINING_INDEX);
            }
        }
    }

    fn can_release(&self, state: &TailCutState) -> bool {
        let Some(&(id, _)) = state.unreleased.first() else { return false };
        let has_acknowledged = |index: usize| {
            let daemon = &state.daemons[index];
            let has_change = daemon.change_number == state.change_number;
            daemon.held_id >= id && (has_change || !self.has_rule(TailCutRule::ReleaseAwaitsChange))
        };
        is_majority(state.active_daemons) && iterate_daemons(state.active_daemons).all(has_acknowledged)
    }

    fn release_message(&self, state: &mut TailCutState) {
        let (id, _) = state.unreleased.remove(0);
        state.release = Cut { id, change_number: state.change_number };
        state.released_ids |= 1 << id;
        state.emit_item(Item::Release(id), ALL_DAEMONS & !(u8::from(self.lacks_member(state)) << JOINING_INDEX));
    }

    fn change_daemon(&self, state: &mut TailCutState, index: usize, is_active: bool) {
        if is_active && index == JOINING_INDEX {
            self.send_skipped_payloads(state, TailCutRule::ResumptionSendsSkippedPayloads);
        }
        state.active_daemons = state.active_daemons & !(1 << index) | u8::from(is_active) << index;
        state.failed_daemons |= 1 << index;
        state.change_number += 1;
        let removed_daemons = state.removed_daemons;
        let discarded = state.unreleased.extract_if(.., |(_, origin)| contains_bit(removed_daemons, *origin));
        let discarded_ids = discarded.map(|(id, _)| 1 << id).sum();
        let item = Item::Change {
            active_daemons: state.active_daemons,
            release: if self.has_rule(TailCutRule::ChangeStatesRelease) { state.release } else { Cut::default() },
            discarded_ids: if self.has_rule(TailCutRule::ChangeStatesDiscards) { discarded_ids } else { 0 },
        };
        state.emit_item(item, ALL_DAEMONS);
    }

    fn consume_item(&self, state: &mut TailCutState, index: usize) {
        let item_index = state.find_next_item(index).expect("the action needs an item");
        let daemon = &mut state.daemons[index];
        daemon.consumed_count = item_index + 1;
        match state.items[item_index].0 {
            Item::Payload(id) => {
                daemon.held_id = daemon.held_id.max(id);
                daemon.held_ids |= 1 << id;
            }
            Item::Release(id) => {
                daemon.record_release(id);
                daemon.delivered_ids |= 1 << id;
            }
            Item::Change { active_daemons, release, discarded_ids } => {
                daemon.change_number += 1;
                daemon.active_daemons = active_daemons;
                daemon.release = daemon.release.max(release);
                daemon.held_id = daemon.held_id.max(release.id);
                daemon.discarded_ids |= discarded_ids;
            }
            Item::Confirmation(release) => daemon.release = release,
            Item::Join { released_id } => {
                daemon.is_member = true;
                if self.has_rule(TailCutRule::JoinStatesRelease) {
                    daemon.record_release(released_id);
                }
            }
        }
    }

    fn compute_cut(&self, state: &TailCutState, voters: BitSet) -> Cut {
        let votes = Vec::from_iter(iterate_daemons(voters).map(|index| (index, state.get_vote(index))));
        let (_, latest) = votes.iter().max_by_key(|(_, vote)| vote.change_number).expect("there is a voter");
        let is_counted = |index: usize| {
            contains_bit(latest.active_daemons, index) || !self.has_rule(TailCutRule::CutIgnoresInactiveDaemons)
        };
        let holdings = votes.iter().filter(|(index, _)| is_counted(*index)).filter_map(|(_, vote)| {
            if vote.change_number == latest.change_number {
                return Some(vote.get_holdings());
            }
            self.has_rule(TailCutRule::LaggingVoteLowersCut).then(Cut::default)
        });
        let held = if self.has_rule(TailCutRule::CutIsLowest) { holdings.min() } else { holdings.max() };
        let can_release = is_majority(latest.active_daemons) || !self.has_rule(TailCutRule::CutNeedsActiveMajority);
        let held = held.filter(|_| can_release).unwrap_or_default();
        let release = votes.iter().map(|(_, vote)| vote.release).max().unwrap_or_default();
        if held.id > release.id || !self.has_rule(TailCutRule::CutCoversKnownRelease) { held } else { release }
    }

    /// The claim is exempt from every guarantee of the tail.
    fn get_ordinary_ids(&self) -> BitSet {
        !(u8::from(self.has_claim) << CLAIM_ID)
    }

    /// Returns the ids that follow the marker. They are empty if the daemon gives only the notice.
    fn compute_tail(&self, cut: Cut, vote: Daemon) -> BitSet {
        let has_same_change =
            vote.change_number == cut.change_number || !self.has_rule(TailCutRule::TailNeedsSameChange);
        let can_deliver = vote.is_member && has_same_change && vote.held_id >= cut.id;
        let ids: BitSet = (vote.release.id + 1..=cut.id).map(|id| 1 << id).sum();
        let allowed_ids = if self.has_rule(TailCutRule::TailOmitsClaims) { self.get_ordinary_ids() } else { !0 };
        if can_deliver { ids & allowed_ids & !vote.discarded_ids } else { 0 }
    }

    fn compute_outcome(&self, state: &TailCutState, voters: BitSet) -> Outcome {
        let cut = self.compute_cut(state, voters);
        let tails = std::array::from_fn(|index| self.compute_tail(cut, state.get_vote(index)));
        let tail_ids = tails.iter().fold(0, |all_ids, ids| all_ids | ids);
        let lacks_message = |&index: &usize| {
            let ineligible_ids = state.ids_before_join.filter(|_| index == JOINING_INDEX).unwrap_or(0);
            let expected_ids = (state.released_ids | tail_ids) & self.get_ordinary_ids() & !ineligible_ids;
            let vote = state.get_vote(index);
            vote.is_member && expected_ids & !(vote.delivered_ids | tails[index]) != 0
        };
        let incomplete_daemons = (0..DAEMON_COUNT).filter(lacks_message).map(|index| 1 << index).sum();
        Outcome { voters, tails, tail_ids, incomplete_daemons }
    }

    fn iterate_outcomes(&self, state: &TailCutState) -> impl Iterator<Item = Outcome> {
        let can_decide = |&voters: &BitSet| is_majority(voters) || !self.has_rule(TailCutRule::VotesAreMajority);
        (1..=ALL_DAEMONS).filter(can_decide).map(|voters| self.compute_outcome(state, voters))
    }
}

/// The result of a decision by `voters`.
struct Outcome {
    voters: BitSet,
    tails: [BitSet; DAEMON_COUNT],
    /// The union of `tails`.
    tail_ids: BitSet,
    /// The daemons whose client lacks a message that is released, or is in any tail.
    incomplete_daemons: BitSet,
}

impl Model for TailCutModel {
    type State = TailCutState;
    type Action = TailCutAction;

    fn init_states(&self) -> Vec<TailCutState> {
        let build_daemon = |index| Daemon {
            consumed_count: 0,
            change_number: 0,
            active_daemons: ALL_DAEMONS,
            release: Cut::default(),
            held_id: 0,
            held_ids: 0,
            discarded_ids: 0,
            is_member: index != JOINING_INDEX || !self.has_late_join,
            delivered_ids: 0,
        };
        vec![TailCutState {
            items: Vec::new(),
            active_daemons: ALL_DAEMONS,
            removed_daemons: 0,
            failed_daemons: 0,
            change_number: 0,
            unreleased: Vec::new(),
            last_id: 0,
            skipped_ids: 0,
            release: Cut::default(),
            released_ids: 0,
            ids_before_join: None,
            daemons: std::array::from_fn(build_daemon),
            outdated_vote: None,
        }]
    }

    fn actions(&self, state: &TailCutState, actions: &mut Vec<TailCutAction>) {
        if state.last_id < self.message_count {
            // Only the removal of an origin distinguishes the daemons, so two origins suffice.
            let origins = iterate_daemons(0b011 & !state.removed_daemons);
            actions.extend(origins.map(|origin| TailCutAction::Send { origin }));
        }
        actions.extend(self.can_release(state).then_some(TailCutAction::Release));
        let has_claim = self.has_claim && state.unreleased.iter().any(|&(id, _)| id == CLAIM_ID);
        actions.extend(has_claim.then_some(TailCutAction::DiscardClaim));
        actions.extend(self.lacks_member(state).then_some(TailCutAction::Join));
        if state.change_number < self.change_count {
            for index in iterate_daemons(ALL_DAEMONS & !state.removed_daemons) {
                let is_active = contains_bit(state.active_daemons, index);
                actions.push(if is_active { TailCutAction::Suspend(index) } else { TailCutAction::Resume(index) });
                actions.push(TailCutAction::Remove(index));
            }
        }
        let consumers = (0..DAEMON_COUNT).filter(|&index| state.find_next_item(index).is_some());
        actions.extend(consumers.map(TailCutAction::Consume));
        if !self.has_rule(TailCutRule::VoteEndsConsumption) && state.outdated_vote.is_none() {
            actions.push(TailCutAction::VoteAndContinue);
        }
    }

    fn next_state(&self, state: &TailCutState, action: TailCutAction) -> Option<TailCutState> {
        let mut state = state.clone();
        match action {
            TailCutAction::Send { origin } => {
                state.last_id += 1;
                state.unreleased.push((state.last_id, origin));
                let is_skipped = self.lacks_member(&state) && !contains_bit(state.active_daemons, JOINING_INDEX);
                state.skipped_ids |= u8::from(is_skipped) << state.last_id;
                state.emit_item(Item::Payload(state.last_id), ALL_DAEMONS & !(u8::from(is_skipped) << JOINING_INDEX));
            }
            TailCutAction::Release => self.release_message(&mut state),
            TailCutAction::DiscardClaim => state.unreleased.retain(|&(id, _)| id != CLAIM_ID),
            TailCutAction::Suspend(index) => self.change_daemon(&mut state, index, false),
            TailCutAction::Resume(index) => self.change_daemon(&mut state, index, true),
            TailCutAction::Remove(index) => {
                state.removed_daemons |= 1 << index;
                self.change_daemon(&mut state, index, false);
            }
            TailCutAction::Join => {
                self.send_skipped_payloads(&mut state, TailCutRule::JoinSendsSkippedPayloads);
                state.ids_before_join = Some(state.released_ids);
                state.emit_item(Item::Join { released_id: state.release.id }, 1 << JOINING_INDEX);
            }
            TailCutAction::Consume(index) => self.consume_item(&mut state, index),
            TailCutAction::VoteAndContinue => state.outdated_vote = Some(state.daemons[0]),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a voter that never failed has every message", |model: &Self, state: &TailCutState| {
                model
                    .iterate_outcomes(state)
                    .all(|each| each.incomplete_daemons & each.voters & !state.failed_daemons == 0)
            }),
            Property::always("a client with a marker has every message", |model: &Self, state: &TailCutState| {
                let mut outcomes = model.iterate_outcomes(state);
                outcomes.all(|each| iterate_daemons(each.incomplete_daemons).all(|index| each.tails[index] == 0))
            }),
            Property::always("a daemon holds each message that it delivers", |model: &Self, state: &TailCutState| {
                let holds_messages = |outcome: &Outcome, index: usize| {
                    let daemon = &state.daemons[index];
                    (daemon.delivered_ids | outcome.tails[index]) & !daemon.held_ids == 0
                };
                model.iterate_outcomes(state).all(|each| (0..DAEMON_COUNT).all(|index| holds_messages(&each, index)))
            }),
            Property::always("no release has skipped a message of a tail", |model: &Self, state: &TailCutState| {
                let skipped_ids = (1..state.release.id).map(|id| 1 << id).sum::<BitSet>() & !state.released_ids;
                model.iterate_outcomes(state).all(|each| each.tail_ids & skipped_ids == 0)
            }),
            Property::always("no tail has a message from before the join", |model: &Self, state: &TailCutState| {
                let old_ids = state.ids_before_join.unwrap_or(0);
                model.iterate_outcomes(state).all(|each| each.tails[JOINING_INDEX] & old_ids == 0)
            }),
            Property::always("a known minority adds no unreleased message", |model: &Self, state: &TailCutState| {
                let knows_minority = |index: usize| {
                    state.get_vote(index).change_number == state.change_number && !is_majority(state.active_daemons)
                };
                let mut outcomes =
                    model.iterate_outcomes(state).filter(|each| iterate_daemons(each.voters).any(knows_minority));
                outcomes.all(|each| each.tail_ids & !state.released_ids == 0)
            }),
            // These two show that the bounds reach the states of interest.
            Property::sometimes("a tail has a released message", |model: &Self, state: &TailCutState| {
                model.iterate_outcomes(state).any(|each| each.tail_ids & state.released_ids != 0)
            }),
            Property::sometimes("a tail has an unreleased message", |model: &Self, state: &TailCutState| {
                model.iterate_outcomes(state).any(|each| each.tail_ids & !state.released_ids != 0)
            }),
        ]
    }
}
