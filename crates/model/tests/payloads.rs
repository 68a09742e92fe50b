//! Searches every state of the payload model, and shows that the removal of each rule yields a counterexample.

use ordercast_model::{PayloadModel, PayloadRule};
use stateright::{Checker, HasDiscoveries, Model};

const CRASHES: PayloadModel = PayloadModel {
    replica_count: 3,
    commit_copies: 2,
    extra_replica_count: 0,
    submission_count: 2,
    max_crash_count: 2,
    max_stop_count: 0,
    removed_rule: None,
};
const STOPS: PayloadModel = PayloadModel { max_crash_count: 0, max_stop_count: 2, ..CRASHES };
const CRASH_AND_STOP: PayloadModel = PayloadModel { max_crash_count: 1, max_stop_count: 1, ..CRASHES };
const THREE_COPIES: PayloadModel = PayloadModel { replica_count: 4, commit_copies: 3, submission_count: 1, ..CRASHES };
/// Every holder can crash at once.
const EXTRA_REPLICA: PayloadModel = PayloadModel { replica_count: 4, extra_replica_count: 1, ..CRASHES };

const LOSS: &str = "a replica has each payload that the log needs";
const LEAK: &str = "no replica keeps a finished payload";

#[test]
fn payload_is_neither_lost_nor_leaked() {
    for model in [CRASHES, STOPS, CRASH_AND_STOP, THREE_COPIES, EXTRA_REPLICA] {
        let checker = model.checker().spawn_dfs().join();
        println!("{model:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn each_rule_is_necessary() {
    let cases = [
        (CRASHES, PayloadRule::DescriptorAwaitsBackups, LOSS),
        (EXTRA_REPLICA, PayloadRule::DescriptorAwaitsExtraReplica, LOSS),
        (CRASHES, PayloadRule::RefusalIsNotAcknowledged, LOSS),
        (CRASHES, PayloadRule::UnknownOriginKeepsPayload, LOSS),
        (CRASHES, PayloadRule::WaitingDescriptorKeepsPayload, LOSS),
        (CRASHES, PayloadRule::OnlyLogFreesPayload, LOSS),
        (CRASHES, PayloadRule::SweepFreesPayload, LEAK),
        (CRASHES, PayloadRule::HolderIsReplaced, LOSS),
        (STOPS, PayloadRule::StopAwaitsHandover, LOSS),
        (STOPS, PayloadRule::StopAwaitsDescriptor, LOSS),
    ];
    for (model, rule, property) in cases {
        let model = PayloadModel { removed_rule: Some(rule), ..model };
        let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        let path = checker.discovery(property).unwrap_or_else(|| panic!("\"{property}\" holds without {rule:?}"));
        println!("without {rule:?}, \"{property}\" fails after {:?}", path.into_actions());
    }
}
