//! Searches every state within small bounds, and shows that the removal of each rule yields a counterexample.

use ordercast_model::{RingLogModel, Rule};
use stateright::{Checker, Expectation, HasDiscoveries, Model};

const THREE_NODES: RingLogModel = RingLogModel {
    node_count: 3,
    first_ring_length: 3,
    min_ring_length: 1,
    commit_copies: 2,
    reformation_count: 1,
    ballot_count: 1,
    entry_count: 2,
    removed_rule: None,
};
const TWO_BALLOTS: RingLogModel = RingLogModel { ballot_count: 2, entry_count: 1, min_ring_length: 2, ..THREE_NODES };
const TWO_REFORMATIONS: RingLogModel = RingLogModel { reformation_count: 2, entry_count: 1, ..THREE_NODES };
const PROMOTION: RingLogModel = RingLogModel { first_ring_length: 1, ..TWO_REFORMATIONS };
/// Only in a ring of at least 5 can a majority omit 2 consecutive members.
const FIVE_NODES: RingLogModel =
    RingLogModel { node_count: 5, first_ring_length: 5, min_ring_length: 5, entry_count: 1, ..THREE_NODES };
/// Two discarded entries and one of the next epoch can share a `seq` above the ring-change entry.
const THREE_ENTRIES: RingLogModel = RingLogModel { entry_count: 3, ..THREE_NODES };
const TWO_EPOCHS_WITH_ENTRIES: RingLogModel = RingLogModel { entry_count: 3, min_ring_length: 3, ..TWO_REFORMATIONS };

fn check_all_states(model: RingLogModel) {
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(4);
    let checker = model.checker().threads(thread_count).spawn_dfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_counterexample(model: RingLogModel, rule: Rule) {
    let model = RingLogModel { removed_rule: Some(rule), ..model };
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let mut invariants = model.properties().into_iter().filter(|property| property.expectation == Expectation::Always);
    let (name, path) = invariants
        .find_map(|invariant| Some((invariant.name, checker.discovery(invariant.name)?)))
        .unwrap_or_else(|| panic!("{model:?} has no counterexample"));
    println!("without {rule:?}, \"{name}\" fails after {:?}", path.into_actions());
}

#[test]
fn one_reformation_is_safe() {
    for commit_copies in 1..=3 {
        check_all_states(RingLogModel { commit_copies, ..THREE_NODES });
    }
}

#[test]
fn competing_coordinators_are_safe() {
    check_all_states(TWO_BALLOTS);
}

#[test]
fn two_reformations_are_safe() {
    check_all_states(TWO_REFORMATIONS);
}

#[test]
fn promotion_is_safe() {
    check_all_states(PROMOTION);
}

#[test]
fn ring_of_five_is_safe() {
    check_all_states(FIVE_NODES);
}

#[test]
#[ignore = "takes minutes and several GiB of memory"]
fn larger_bounds_are_safe() {
    check_all_states(RingLogModel { entry_count: 4, ..THREE_NODES });
    check_all_states(RingLogModel { entry_count: 2, ..TWO_BALLOTS });
    check_all_states(RingLogModel { ballot_count: 3, ..TWO_BALLOTS });
    check_all_states(RingLogModel { entry_count: 2, ..TWO_REFORMATIONS });
    check_all_states(TWO_EPOCHS_WITH_ENTRIES);
    check_all_states(RingLogModel { node_count: 4, first_ring_length: 4, ..THREE_NODES });
    check_all_states(RingLogModel { commit_copies: 3, ..FIVE_NODES });
}

#[test]
fn partial_window_loses_a_committed_entry() {
    assert_counterexample(THREE_NODES, Rule::WindowIsFull);
}

#[test]
fn inherited_window_loses_a_committed_entry() {
    assert_counterexample(TWO_EPOCHS_WITH_ENTRIES, Rule::WindowStartsEmpty);
}

#[test]
fn token_after_promise_loses_a_committed_entry() {
    assert_counterexample(THREE_NODES, Rule::PromiseStopsToken);
}

#[test]
fn acknowledgement_after_promise_loses_a_committed_entry() {
    assert_counterexample(THREE_NODES, Rule::PromiseStopsAcknowledgements);
}

#[test]
fn direct_commit_by_a_minority_loses_a_committed_entry() {
    assert_counterexample(FIVE_NODES, Rule::AcknowledgersAreMajority);
}

#[test]
fn missing_acknowledgement_loses_a_committed_entry() {
    assert_counterexample(THREE_NODES, Rule::AcknowledgementsAreComplete);
}

#[test]
fn inherited_acknowledgement_loses_a_committed_entry() {
    assert_counterexample(TWO_EPOCHS_WITH_ENTRIES, Rule::AcknowledgementsStartEmpty);
}

#[test]
fn majority_without_coverage_loses_a_committed_entry() {
    assert_counterexample(FIVE_NODES, Rule::PromisesCoverRing);
}

#[test]
fn ignoring_accepted_proposals_decides_twice() {
    assert_counterexample(TWO_BALLOTS, Rule::CoordinatorAdoptsProposal);
}

#[test]
fn accepting_without_the_entries_leaves_too_few_copies() {
    assert_counterexample(THREE_NODES, Rule::VoterHoldsCut);
}

#[test]
fn voting_before_catching_up_loses_a_committed_entry() {
    assert_counterexample(PROMOTION, Rule::MemberHoldsPrecedingCut);
}

#[test]
fn entry_from_an_earlier_epoch_forks_the_log() {
    assert_counterexample(THREE_ENTRIES, Rule::SenderHasSameEpoch);
}

#[test]
fn keeping_entries_after_a_missed_decision_forks_the_log() {
    assert_counterexample(TWO_REFORMATIONS, Rule::MissedDecisionTruncates);
}
