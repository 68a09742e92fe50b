//! Searches every state of the stop model, and shows that the removal of each rule yields a counterexample.

use ordercast_model::{StopModel, StopRule};
use stateright::{Checker, HasDiscoveries, Model};

const SIGNALS: StopModel = StopModel {
    daemon_count: 3,
    max_send_count: 1,
    max_suspension_count: 1,
    max_failure_count: 1,
    stops_cluster: false,
    removed_rule: None,
};
/// With four daemons, the removal of the leaves alone can end the quorum beside a running daemon.
const MAJORITY: StopModel = StopModel { daemon_count: 4, max_suspension_count: 0, max_failure_count: 0, ..SIGNALS };
const CLUSTER: StopModel = StopModel { max_send_count: 2, stops_cluster: true, ..SIGNALS };

const GAP: &str = "daemon_stopped follows a complete stream";
const WRONG_CAUSE: &str = "no view contradicts daemon_stopped";
const INCOMPLETE_STOP: &str = "a stop without a failure completes";
const LOST_RING: &str = "the running daemons keep a ring";
const LOST_SEND: &str = "a stop of the cluster loses no send";

#[test]
fn stop_completes_and_reports_the_right_cause() {
    for model in [SIGNALS, MAJORITY, CLUSTER] {
        let checker = model.checker().spawn_dfs().join();
        println!("{model:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn each_rule_is_necessary() {
    let cases = [
        (SIGNALS, StopRule::DrainAwaitsConfirmations, GAP),
        (CLUSTER, StopRule::BarrierAwaitsSuspended, LOST_SEND),
        (SIGNALS, StopRule::BarrierRemovesClients, GAP),
        (SIGNALS, StopRule::BarrierRemovesClients, WRONG_CAUSE),
        (SIGNALS, StopRule::NoticeAwaitsBarrier, GAP),
        (SIGNALS, StopRule::NoticeAwaitsBarrier, WRONG_CAUSE),
        (SIGNALS, StopRule::RemovalAwaitsClosing, INCOMPLETE_STOP),
        (SIGNALS, StopRule::RemovalAwaitsRing, LOST_RING),
        (MAJORITY, StopRule::MajorityLeavesTogether, INCOMPLETE_STOP),
        (CLUSTER, StopRule::EndAwaitsAcknowledgements, INCOMPLETE_STOP),
    ];
    for (model, rule, property) in cases {
        let model = StopModel { removed_rule: Some(rule), ..model };
        let checker = model.checker().finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
        let path = checker.discovery(property).unwrap_or_else(|| panic!("\"{property}\" holds without {rule:?}"));
        println!("without {rule:?}, \"{property}\" fails after {:?}", path.into_actions());
    }
}
