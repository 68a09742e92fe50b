use super::*;
use crate::base::daemon_set::DaemonSet;
use crate::controller::failure_detector::{LeafFailureDetector, ProgressTracker};
use crate::format::datagram::Identity;
use crate::format::descriptor::{Holders, PayloadId, PayloadRef};
use crate::format::host_list::HostList;
use crate::format::item::Item;
use crate::format::record::{ControlRecord, StateChange};
use crate::format::status::SuspensionReason;
use crate::replication::stream::Streams;
use crate::ring::RingConditions;
use crate::transcript::Environment;

struct FreedPayloads;

impl PayloadSource for FreedPayloads {
    fn get_payload(&self, _: PayloadId) -> Option<&[u8]> {
        None
    }

    fn request_payload(&mut self, _: &PayloadRef) -> bool {
        false
    }

    fn is_lost(&self, _: PayloadId) -> bool {
        false
    }
}

/// Returns a sequencer with one daemon, and a store whose only item for that daemon needs a payload.
fn build_sequencer_and_store() -> (Sequencer, ItemStore) {
    let mut sequencer = Sequencer::new(1, 0, HostList::new(&[]));
    sequencer.apply_control(ControlRecord::Admit(Identity::build_for_test(1)));
    let (position, mut store) = (sequencer.position, ItemStore::default());
    let id = PayloadId { incarnation: 1, origin_seq: 0, checksum: 0 };
    let payload = PayloadRef { id, byte_count: 100, holders: Holders { position, slots: Default::default() } };
    store.push_item(Item::from_payload(position, payload, DaemonSet::from_slot(0)));
    (sequencer, store)
}

#[test]
fn stream_stops_waiting_for_a_payload_that_the_previous_upstream_has_acknowledged() {
    let (mut sequencer, store) = build_sequencer_and_store();
    let (position, later_time) = (sequencer.position, Time(1000));
    let mut stream = DaemonStream::new(Time(0), &sequencer, 0);
    stream.catch_up(Time(0), &store, &mut FreedPayloads);
    assert_eq!(stream.get_payload_wait(later_time), later_time - Time(0));
    sequencer.apply_control(ControlRecord::Acknowledge(vec![(0, position, position)]));
    stream.skip_acked_items(&sequencer);
    stream.catch_up(later_time, &store, &mut FreedPayloads);
    assert_eq!(stream.get_payload_wait(later_time), Duration::ZERO);
    assert!(stream.backlog.is_none());
}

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
        stream.backlog = backlog_ms.contains(elapsed_ms).then(|| stream.backlog.unwrap_or(Backlog::new(now, 0)));
        if lacks_payload {
            stream.catch_up(now, &store, &mut FreedPayloads);
            assert_eq!(stream.get_awaited_payload().is_some(), backlog_ms.contains(elapsed_ms));
        }
        let requests = detector.assess_daemons(&environment.create_context(), &sequencer, &mut streams, &conditions);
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
