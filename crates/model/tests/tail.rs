//! Searches every state of the tail's three models, and shows that the removal of each rule yields a counterexample.

use std::fmt::Debug;
use std::hash::Hash;

use ordercast_model::{
    TailCommitModel, TailCommitRule, TailCutModel, TailCutRule, TailExchangeModel, TailExchangeRule,
};
use stateright::{Checker, HasDiscoveries, Model};

const CHANGES: TailCutModel =
    TailCutModel { message_count: 2, change_count: 2, has_late_join: false, has_claim: false, removed_rule: None };
const LATE_JOIN: TailCutModel = TailCutModel { change_count: 1, has_late_join: true, ..CHANGES };
const RESUMPTION: TailCutModel = TailCutModel { has_late_join: true, ..CHANGES };
const CLAIM: TailCutModel = TailCutModel { change_count: 1, has_claim: true, ..CHANGES };
const GENERATIONS: TailCommitModel = TailCommitModel { generation_count: 2, removed_rule: None };

trait CheckedValue: Clone + Debug + PartialEq + Send + Sync {}
impl<T: Clone + Debug + PartialEq + Send + Sync> CheckedValue for T {}

trait CheckedModel: Model<State: CheckedValue + Hash, Action: CheckedValue> + Copy + Debug + Send + Sync + 'static {}
impl CheckedModel for TailCutModel {}
impl CheckedModel for TailCommitModel {}
impl CheckedModel for TailExchangeModel {}

fn assert_properties_hold(model: impl CheckedModel) {
    let checker = model.checker().spawn_dfs().join();
    println!("{model:?}: {} states", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_property_fails(model: impl CheckedModel) {
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    let mut invariants = model.properties().into_iter().filter(|each| each.expectation.discovery_is_failure());
    let failure = invariants.find_map(|each| Some((each.name, checker.discovery(each.name)?)));
    let (name, path) = failure.unwrap_or_else(|| panic!("every property holds in {model:?}"));
    println!("in {model:?}, \"{name}\" fails after {:?}", path.into_actions());
}

#[test]
fn survivors_deliver_the_same_safe_messages() {
    [CHANGES, RESUMPTION, CLAIM].into_iter().for_each(assert_properties_hold);
}

#[test]
fn each_rule_of_the_cut_is_necessary() {
    let cases = [
        (CHANGES, TailCutRule::VoteEndsConsumption),
        (CHANGES, TailCutRule::VotesAreMajority),
        (CHANGES, TailCutRule::ReleaseAwaitsChange),
        (LATE_JOIN, TailCutRule::ChangeStatesRelease),
        (CHANGES, TailCutRule::ChangeStatesDiscards),
        (LATE_JOIN, TailCutRule::JoinStatesRelease),
        (CHANGES, TailCutRule::CutIsLowest),
        (CHANGES, TailCutRule::CutIgnoresInactiveDaemons),
        (CHANGES, TailCutRule::LaggingVoteLowersCut),
        (CHANGES, TailCutRule::CutNeedsActiveMajority),
        (CHANGES, TailCutRule::CutCoversKnownRelease),
        (CHANGES, TailCutRule::TailNeedsSameChange),
        (CLAIM, TailCutRule::TailOmitsClaims),
        (LATE_JOIN, TailCutRule::JoinSendsSkippedPayloads),
        (RESUMPTION, TailCutRule::ResumptionSendsSkippedPayloads),
    ];
    for (model, rule) in cases {
        assert_property_fails(TailCutModel { removed_rule: Some(rule), ..model });
    }
}

#[test]
fn generations_commit_one_cut() {
    assert_properties_hold(GENERATIONS);
}

#[test]
fn each_rule_of_the_commit_is_necessary() {
    let rules = [
        TailCommitRule::CommitAwaitsMajority,
        TailCommitRule::VoteStatesAcceptedCut,
        TailCommitRule::DaemonAcceptsOneCut,
    ];
    for rule in rules {
        assert_property_fails(TailCommitModel { removed_rule: Some(rule), ..GENERATIONS });
    }
}

#[test]
fn survivors_that_exchange_their_logs_agree() {
    for stream in [CHANGES, LATE_JOIN] {
        let model = TailExchangeModel { stream, removed_rule: None };
        let checker = model.checker().spawn_dfs().join();
        println!("{model:?}: {} states", checker.unique_state_count());
        if let Some(path) = checker.discovery("no loss violates a guarantee") {
            panic!("{:?} after {:?}", model.find_violation(path.last_state()), path.clone().into_actions());
        }
        checker.assert_properties();
    }
}

#[test]
fn each_rule_of_the_exchange_is_necessary() {
    let cases = [
        (CHANGES, TailExchangeRule::SurvivorsShareReleases),
        (CHANGES, TailExchangeRule::SurvivorsSharePayloads),
        (CHANGES, TailExchangeRule::FetchNeedsFloor),
        (CHANGES, TailExchangeRule::CutSelectsDiscards),
        (CHANGES, TailExchangeRule::TailEndsBeforeOwnDiscard),
        (CHANGES, TailExchangeRule::OutdatedCutIsReplaced),
        (CHANGES, TailExchangeRule::CutNeedsActiveVote),
        (CHANGES, TailExchangeRule::CutHasLastChange),
        (CHANGES, TailExchangeRule::MinorityDeliversOnlyReleases),
        (CHANGES, TailExchangeRule::OfferContinuesPrefix),
        (CHANGES, TailExchangeRule::OfferNeedsLastChange),
    ];
    for (stream, rule) in cases {
        assert_property_fails(TailExchangeModel { stream, removed_rule: Some(rule) });
    }
}
