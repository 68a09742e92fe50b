//! Adds the survivors' exchange of releases, discards and payloads to the states of [`TailCutModel`].
//!
//! Each state is checked with every set of survivors, and with every subset of those as the voters:
//!
//! - Without a voter, the survivors are no majority, and no cut is committed.
//! - Restarted daemons complete the quorum of any other subset, so a suspended daemon can be the only voter (bug 2503).
//! - The other survivors are late. They take part in the exchange only after the voters have delivered their tails.
//! - The voters are either all listed in `hosts`, or all non-voters, which no change lists as active (bug 2500).
//!
//! A daemon can also get a payload ahead of its stream, by an *offer*.

use stateright::{Model, Property};

use super::{
    ALL_DAEMONS, BitSet, Cut, DAEMON_COUNT, Item, JOINING_INDEX, TailCutAction, TailCutModel, TailCutState,
    contains_bit, is_majority, iterate_daemons,
};

/// A rule that [`TailExchangeModel::removed_rule`] can remove, to show that it is necessary.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TailExchangeRule {
    /// A survivor adopts the last release that another knows, and delivers up to that if it has no cut.
    SurvivorsShareReleases,
    /// A survivor fetches the changes and the payloads that it lacks.
    SurvivorsSharePayloads,
    /// It fetches them only if it has everything that the other daemon has freed.
    FetchNeedsFloor,
    /// A tail omits only the messages that the changes up to that of its cut have discarded.
    CutSelectsDiscards,
    /// No daemon delivers a message after the view of its origin's removal.
    TailEndsBeforeOwnDiscard,
    /// A cut before a known release or confirmation is replaced with all that the active survivors hold.
    OutdatedCutIsReplaced,
    /// The cut is empty if no active daemon has voted.
    CutNeedsActiveVote,
    /// A cut without an unreleased message has the voters' last change, and not that of the last release.
    CutHasLastChange,
    /// Without a cut, a tail has no unreleased message.
    MinorityDeliversOnlyReleases,
    /// A daemon stores an offered payload only if it holds the earlier unreleased ones.
    OfferContinuesPrefix,
    /// It also must have consumed the last change.
    OfferNeedsLastChange,
}

/// The bounds of one exhaustive search.
#[derive(Clone, Copy, Debug)]
pub struct TailExchangeModel {
    pub stream: TailCutModel,
    pub removed_rule: Option<TailExchangeRule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TailExchangeAction {
    Stream(TailCutAction),
    ConfirmChange,
    Offer { index: usize, id: u8 },
}

/// What one survivor knows, from its own stream and from the others.
#[derive(Clone, Copy, PartialEq)]
struct Log {
    /// The daemon has no payload up to `floor.id`.
    floor: Cut,
    held: Cut,
    release: Cut,
    payload_ids: BitSet,
    /// For each id, the number of the change that has discarded it, or zero.
    discard_numbers: [usize; 8],
    has_quorum: bool,
    is_suspended: bool,
}

fn includes_cut(longer: Cut, shorter: Cut) -> bool {
    longer.id >= shorter.id && longer.change_number >= shorter.change_number
}

/// Returns the ids after `first_id`, up to `last_id`.
fn list_ids(first_id: u8, last_id: u8) -> BitSet {
    (first_id + 1..=last_id).map(|id| 1 << id).sum()
}

impl Log {
    fn new(state: &TailCutState, index: usize) -> Self {
        let daemon = &state.daemons[index];
        let (mut release, mut last_release, mut change_number) = (daemon.release, Cut::default(), 0);
        let mut discard_numbers = [0; 8];
        for &(item, destinations) in &state.items[..daemon.consumed_count] {
            match item {
                Item::Release(id) => last_release = Cut { id, change_number },
                // A payload states the oldest unreleased id.
                Item::Payload(_)
                    if contains_bit(destinations, index) && contains_bit(daemon.held_ids, last_release.id.into()) =>
                {
                    release = release.max(last_release)
                }
                Item::Change { discarded_ids, .. } => {
                    change_number += 1;
                    (0..8)
                        .filter(|&id| contains_bit(discarded_ids, id))
                        .for_each(|id| discard_numbers[id] = change_number);
                }
                _ => {}
            }
        }
        Self {
            floor: release,
            held: daemon.get_holdings(),
            release,
            payload_ids: daemon.held_ids & list_ids(release.id, daemon.held_id),
            discard_numbers: discard_numbers.map(|number| if number > release.change_number { number } else { 0 }),
            has_quorum: is_majority(daemon.active_daemons),
            is_suspended: !contains_bit(daemon.active_daemons, index),
        }
        .remove_earlier_discards(discard_numbers)
    }

    /// The payloads that the changes up to the floor's have discarded are freed.
    fn remove_earlier_discards(mut self, discard_numbers: [usize; 8]) -> Self {
        for id in (0..8).filter(|&id| discard_numbers[id] != self.discard_numbers[id]) {
            self.payload_ids &= !(1 << id);
        }
        self
    }
}

/// One loss of the ring.
#[derive(Clone, Copy)]
struct Loss {
    survivors: BitSet,
    voters: BitSet,
    are_voters_listed: bool,
}

struct Outcome {
    loss: Loss,
    /// By daemon, the ids that its client has received, with those after the marker.
    received_ids: [BitSet; DAEMON_COUNT],
    tails: [BitSet; DAEMON_COUNT],
    /// Those whose tails end before a message of the cut, because they have had the view of its origin's removal.
    shortened_daemons: BitSet,
    /// The survivors with a member that were never suspended or removed.
    active_members: BitSet,
    /// Whether an active daemon has voted, or an active survivor knows that all had the change of the last release.
    has_informed_cut: bool,
}

impl TailExchangeModel {
    fn has_rule(&self, rule: TailExchangeRule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// Returns the payload that the daemon at `index` can store from an offer.
    fn find_offered_id(&self, state: &TailCutState, index: usize) -> Option<u8> {
        let daemon = &state.daemons[index];
        let has_last_change = daemon.change_number == state.change_number
            && Log::new(state, index).release.change_number >= state.release.change_number;
        let is_accepted = contains_bit(state.active_daemons & daemon.active_daemons, index)
            && (has_last_change || !self.has_rule(TailExchangeRule::OfferNeedsLastChange));
        let mut ids = state.unreleased.iter().map(|&(id, _)| id).filter(|&id| is_accepted && id > daemon.held_id);
        if self.has_rule(TailExchangeRule::OfferContinuesPrefix) { ids.next() } else { ids.next_back() }
    }

    fn merge_log(&self, log: &mut Log, other: Log) {
        if self.has_rule(TailExchangeRule::SurvivorsShareReleases) {
            log.release = log.release.max(other.release);
        }
        let can_supply = self.has_rule(TailExchangeRule::SurvivorsSharePayloads)
            && !other.is_suspended
            && (includes_cut(log.held, other.floor) || !self.has_rule(TailExchangeRule::FetchNeedsFloor))
            && other.held.change_number >= log.held.change_number;
        if can_supply {
            log.payload_ids |= other.payload_ids & list_ids(log.held.id, other.held.id);
            log.discard_numbers = std::array::from_fn(|id| log.discard_numbers[id].max(other.discard_numbers[id]));
            log.held = Cut { id: log.held.id.max(other.held.id), change_number: other.held.change_number };
            log.floor.change_number = log.floor.change_number.max(other.floor.change_number);
            log.has_quorum = other.has_quorum;
        }
    }

    fn exchange_logs(&self, logs: &mut [Log; DAEMON_COUNT], daemons: BitSet) {
        loop {
            let previous_logs = *logs;
            for index in iterate_daemons(daemons) {
                iterate_daemons(daemons).for_each(|other| self.merge_log(&mut logs[index], previous_logs[other]));
            }
            if *logs == previous_logs {
                return;
            }
        }
    }

    /// A vote states only what the daemon knows from its own stream.
    fn compute_cut(&self, state: &TailCutState, votes: &[Log; DAEMON_COUNT], loss: Loss) -> Option<Cut> {
        let latest_index = iterate_daemons(loss.voters).max_by_key(|&index| votes[index].held.change_number)?;
        let (latest, release) =
            (votes[latest_index], iterate_daemons(loss.voters).map(|index| votes[index].release).max()?);
        let holdings = iterate_daemons(loss.voters).filter_map(|index| {
            if votes[index].held.change_number == latest.held.change_number {
                return (!votes[index].is_suspended).then_some(votes[index].held);
            }
            (loss.are_voters_listed && contains_bit(state.daemons[latest_index].active_daemons, index))
                .then(Cut::default)
        });
        Some(match holdings.min() {
            _ if !latest.has_quorum => release,
            None if self.has_rule(TailExchangeRule::CutNeedsActiveVote) => Cut::default(),
            Some(held) if self.has_rule(TailExchangeRule::CutHasLastChange) => held.max(release),
            held => held.filter(|held| held.id > release.id).unwrap_or(release),
        })
    }

    /// `vote` is the log before the exchange.
    fn find_replacement(&self, vote: Log, log: Log, cut: Cut) -> Option<Cut> {
        let was_active = !vote.is_suspended && includes_cut(vote.held, log.release);
        let is_replaced = was_active && log.has_quorum && !includes_cut(cut, log.release);
        (is_replaced && self.has_rule(TailExchangeRule::OutdatedCutIsReplaced)).then_some(log.held)
    }

    /// Returns the end of the tail.
    fn select_end(&self, log: Log, cut: Option<Cut>) -> Cut {
        match cut {
            Some(cut) if includes_cut(cut, log.release) => {
                let is_held = includes_cut(log.held, cut) && cut.change_number >= log.floor.change_number;
                if is_held { cut } else { log.release }
            }
            None if !self.has_rule(TailExchangeRule::MinorityDeliversOnlyReleases) => log.held,
            _ => log.release,
        }
    }

    fn compute_tail(&self, log: Log, end: Cut) -> BitSet {
        let change_number =
            if self.has_rule(TailExchangeRule::CutSelectsDiscards) { end.change_number } else { usize::MAX };
        let discarded_ids: BitSet =
            (0..8).filter(|&id| (1..=change_number).contains(&log.discard_numbers[id])).map(|id| 1 << id).sum();
        if includes_cut(log.held, end) { log.payload_ids & list_ids(log.floor.id, end.id) & !discarded_ids } else { 0 }
    }

    fn compute_outcome(&self, state: &TailCutState, votes: &[Log; DAEMON_COUNT], loss: Loss) -> Outcome {
        let (mut logs, mut tails, mut cut) = (*votes, [0; DAEMON_COUNT], self.compute_cut(state, votes, loss));
        let mut shortened_daemons = 0;
        for (daemons, finished_daemons) in [(loss.voters, 0), (loss.survivors, loss.voters)] {
            self.exchange_logs(&mut logs, daemons);
            let pending_daemons = daemons & !finished_daemons;
            // A replacement spreads as the committed cut does.
            cut = cut.map(|cut| {
                let find_replacement = |index: usize| self.find_replacement(votes[index], logs[index], cut);
                iterate_daemons(pending_daemons).find_map(find_replacement).unwrap_or(cut)
            });
            for index in iterate_daemons(pending_daemons).filter(|&index| state.daemons[index].is_member) {
                let (mut end, discarded_ids) = (self.select_end(logs[index], cut), state.daemons[index].discarded_ids);
                let contested_ids = self.compute_tail(logs[index], end) & discarded_ids;
                if contested_ids != 0 && self.has_rule(TailExchangeRule::TailEndsBeforeOwnDiscard) {
                    end.id = contested_ids.trailing_zeros() as u8 - 1;
                    shortened_daemons |= 1 << index;
                }
                tails[index] = self.compute_tail(logs[index], end);
            }
        }
        let active_survivors = loss.survivors & !state.failed_daemons;
        let last_release = state.items.iter().rposition(|(item, _)| matches!(item, Item::Release(_))).unwrap_or(0);
        let change_number =
            state.items[..last_release].iter().filter(|(item, _)| matches!(item, Item::Change { .. })).count();
        let is_informed = |index: usize| {
            contains_bit(loss.voters, index)
                || (loss.voters != 0 && votes[index].release.change_number >= change_number)
        };
        Outcome {
            loss,
            received_ids: std::array::from_fn(|index| state.daemons[index].delivered_ids | tails[index]),
            tails,
            shortened_daemons,
            active_members: iterate_daemons(active_survivors)
                .filter(|&index| state.daemons[index].is_member)
                .map(|index| 1 << index)
                .sum(),
            has_informed_cut: iterate_daemons(active_survivors).any(is_informed),
        }
    }

    fn iterate_outcomes(&self, state: &TailCutState) -> impl Iterator<Item = Outcome> {
        let votes = std::array::from_fn(|index| Log::new(state, index));
        let sets = (1..=ALL_DAEMONS).flat_map(|survivors| (0..=survivors).map(move |voters| (survivors, voters)));
        let losses = sets.filter(|(survivors, voters)| voters & !survivors == 0).flat_map(|(survivors, voters)| {
            let list_options: &[bool] = if voters.count_ones() > 1 { &[true, false] } else { &[true] };
            list_options.iter().map(move |&are_voters_listed| Loss { survivors, voters, are_voters_listed })
        });
        losses.map(move |loss| self.compute_outcome(state, &votes, loss))
    }

    /// Returns the first guarantee that a loss of the ring in `state` violates.
    pub fn find_violation(&self, state: &TailCutState) -> Option<&'static str> {
        self.iterate_outcomes(state).find_map(|outcome| outcome.find_violation(state))
    }
}

impl Outcome {
    fn find_violation(&self, state: &TailCutState) -> Option<&'static str> {
        let collect_ids = |ids: &[BitSet], daemons| iterate_daemons(daemons).fold(0, |all, index| all | ids[index]);
        let get_missing_ids = |index: usize, ids: BitSet| {
            let earlier_ids = state.ids_before_join.filter(|_| index == JOINING_INDEX).unwrap_or(0);
            ids & !earlier_ids & !self.received_ids[index]
        };
        let is_lacking = |daemons, ids| iterate_daemons(daemons).any(|index| get_missing_ids(index, ids) != 0);
        let has_gap = |index: usize| {
            let last_id = self.tails[index].checked_ilog2().unwrap_or(0) as u8;
            get_missing_ids(index, state.released_ids & list_ids(0, last_id)) != 0
        };
        let tail_ids = collect_ids(&self.tails, ALL_DAEMONS);
        let late_daemons = self.loss.survivors & !self.loss.voters;
        let agreeing_members = self.active_members & !(self.shortened_daemons & late_daemons);
        let follows_removal = |index: usize| self.tails[index] & state.daemons[index].discarded_ids != 0;
        let violations = [
            (
                is_lacking(agreeing_members, collect_ids(&self.received_ids, self.active_members)),
                "active survivors differ",
            ),
            ((0..DAEMON_COUNT).any(follows_removal), "a message follows the removal of its origin"),
            (
                self.has_informed_cut && is_lacking(self.active_members, state.released_ids),
                "an active survivor lacks a released message",
            ),
            (self.loss.voters == 0 && tail_ids & !state.released_ids != 0, "a minority delivers an unreleased message"),
            ((0..DAEMON_COUNT).any(has_gap), "a tail skips a released message"),
            (self.tails[JOINING_INDEX] & state.ids_before_join.unwrap_or(0) != 0, "a tail precedes a join"),
            (
                collect_ids(&self.tails, self.active_members) & list_ids(0, state.release.id) & !state.released_ids
                    != 0
                    && self.has_informed_cut,
                "a release has skipped a message of a tail",
            ),
        ];
        violations.into_iter().find_map(|(is_violated, description)| is_violated.then_some(description))
    }
}

impl Model for TailExchangeModel {
    type State = TailCutState;
    type Action = TailExchangeAction;

    fn init_states(&self) -> Vec<TailCutState> {
        self.stream.init_states()
    }

    /// The sequencer confirms a change that leaves a daemon inactive, at the latest before the next release.
    fn actions(&self, state: &TailCutState, actions: &mut Vec<TailExchangeAction>) {
        let has_change = |index: usize| state.daemons[index].change_number == state.change_number;
        let can_confirm = state.release.change_number < state.change_number
            && state.active_daemons != ALL_DAEMONS
            && is_majority(state.active_daemons)
            && iterate_daemons(state.active_daemons).all(has_change);
        actions.extend(can_confirm.then_some(TailExchangeAction::ConfirmChange));
        let find_offer = |index| Some(TailExchangeAction::Offer { index, id: self.find_offered_id(state, index)? });
        actions.extend((0..DAEMON_COUNT).filter_map(find_offer));
        let mut stream_actions = Vec::new();
        self.stream.actions(state, &mut stream_actions);
        stream_actions.retain(|&action| !can_confirm || action != TailCutAction::Release);
        actions.extend(stream_actions.into_iter().map(TailExchangeAction::Stream));
    }

    fn next_state(&self, state: &TailCutState, action: TailExchangeAction) -> Option<TailCutState> {
        if let TailExchangeAction::Stream(action) = action {
            return self.stream.next_state(state, action);
        }
        let mut state = state.clone();
        if let TailExchangeAction::Offer { index, id } = action {
            state.daemons[index].held_id = id;
            state.daemons[index].held_ids |= 1 << id;
        } else {
            state.release.change_number = state.change_number;
            state.emit_item(Item::Confirmation(state.release), ALL_DAEMONS);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // One property, because each computes every outcome.
            Property::always("no loss violates a guarantee", |model: &Self, state| {
                model.find_violation(state).is_none()
            }),
            // These two show that the bounds reach the states of interest.
            Property::sometimes("a minority delivers a tail", |model: &Self, state| {
                model.iterate_outcomes(state).any(|each| each.loss.voters == 0 && each.tails != [0; DAEMON_COUNT])
            }),
            Property::sometimes("a tail has a fetched payload", |model: &Self, state: &TailCutState| {
                let has_fetched = |tails: [BitSet; DAEMON_COUNT]| {
                    iterate_daemons(ALL_DAEMONS).any(|index| tails[index] & !state.daemons[index].held_ids != 0)
                };
                model.iterate_outcomes(state).any(|each| has_fetched(each.tails))
            }),
        ]
    }
}
