//! When the leaf detector resumes a suspended daemon.

use std::ops::Range;
use std::time::Duration;

use super::{LeafFailureDetector, ProgressTracker};
use crate::format::record::{ControlRecord, StateChange};
use crate::format::status::SuspensionReason;
use crate::replication::stream::{DaemonStream, Streams, build_sequencer_and_store};
use crate::ring::RingConditions;
use crate::transcript::Environment;

/// Returns after how many milliseconds the resumption of an often suspended daemon is due. It always answers, and its stream
/// has a backlog during `backlog_ms`.
fn measure_resumption_ms(backlog_ms: Range<u64>, lacks_payload: bool) -> Option<u64> {
    let ((mut sequencer, store), mut environment) = (build_sequencer_and_store(), Environment::default());
    let suspension = StateChange::Suspend(SuspensionReason::Silent);
    for change in [StateChange::Resume, suspension].repeat(6) {
        sequencer.apply_control(ControlRecord::ChangeState(change, vec![sequencer.get_attachment(0)]));
    }
    // Without a quorum, no backoff applies.
    sequencer.has_quorum = true;
    let conditions = RingConditions { silence_limit: Duration::from_millis(100), ..Default::default() };
    let mut detector = LeafFailureDetector::new(environment.now, ProgressTracker::default());
    let mut streams = Streams::default();
    streams.insert_stream(DaemonStream::new(environment.now, &sequencer, 0));
    (0..2000).find(|elapsed_ms| {
        let (now, stream) = (environment.now, &mut streams.as_mut_slice()[0]);
        stream.channel.heard_at = Some(now);
        stream.simulate_backlog(now, &store, backlog_ms.contains(elapsed_ms), lacks_payload);
        let requests = detector.assess_daemons(
            &environment.create_context(),
            &sequencer,
            &mut streams,
            &conditions,
            &mut Default::default(),
        );
        environment.now = now + Duration::from_millis(1);
        matches!(requests.due[..], [(StateChange::Resume, _)])
    })
}

#[test]
fn only_a_long_backlog_restarts_the_backoff_of_a_suspended_daemon() {
    for (backlog_ms, lacks_payload, expected_ms) in
        [(0..0, false, 640), (300..390, false, 640), (300..340, true, 640), (300..450, false, 450 + 640)]
    {
        assert_eq!(
            measure_resumption_ms(backlog_ms.clone(), lacks_payload),
            Some(expected_ms),
            "backlog_ms = {backlog_ms:?}, lacks_payload = {lacks_payload}"
        );
    }
}
