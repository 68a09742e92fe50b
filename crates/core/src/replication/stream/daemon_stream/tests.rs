use std::collections::BTreeSet;

use super::*;
use crate::base::daemon_set::DaemonSet;
use crate::format::datagram::Identity;
use crate::format::descriptor::{Holders, PayloadId, PayloadRef};
use crate::format::host_list::HostList;
use crate::format::item_index::ItemIndex;
use crate::format::record::ControlRecord;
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
pub(crate) fn build_sequencer_and_store() -> (Sequencer, ItemStore) {
    let mut sequencer = Sequencer::new(1, 0, HostList::new(&[]));
    sequencer.apply_control(ControlRecord::Admit(Identity::build_for_test(1)));
    let (position, mut store) = (sequencer.position, ItemStore::default());
    let id = PayloadId { incarnation: 1, origin_seq: 0, checksum: 0 };
    let mut items = ItemIndex::default();
    items.push_payload(position, DaemonSet::from_slot(0), (id, 100), &Holders { position, ..Holders::default() });
    store.push_items(items);
    (sequencer, store)
}

impl DaemonStream {
    /// Begins, continues or ends a backlog. With `lacks_payload`, it waits for the payload of the item in `store`.
    pub fn simulate_backlog(&mut self, now: Time, store: &ItemStore, has_backlog: bool, lacks_payload: bool) {
        self.backlog = has_backlog.then(|| self.backlog.unwrap_or(Backlog::new(now, 0)));
        if lacks_payload {
            self.catch_up(now, store, &mut FreedPayloads);
            assert_eq!(self.get_awaited_payload().is_some(), has_backlog);
        }
    }
}

/// Has no payload, and records the requests.
#[derive(Default)]
struct RequestedPayloads(BTreeSet<PayloadId>);

impl PayloadSource for RequestedPayloads {
    fn get_payload(&self, _: PayloadId) -> Option<&[u8]> {
        None
    }

    fn request_payload(&mut self, payload: &PayloadRef) -> bool {
        self.0.insert(payload.id)
    }

    fn is_lost(&self, _: PayloadId) -> bool {
        false
    }
}

/// Returns how many payloads a new stream requests before any arrives. Every hundredth of 50,000 items is for its daemon.
fn count_prefetched_payloads(payload_bytes: u32, is_answering: bool, is_suspended: bool) -> usize {
    let (sequencer, _) = build_sequencer_and_store();
    let (mut items, mut store, mut payloads) = <(ItemIndex, ItemStore, RequestedPayloads)>::default();
    for index in 0..50_000 {
        let id = PayloadId { incarnation: 1, origin_seq: index, checksum: 0 };
        let destinations = DaemonSet::from_slot(Slot::from(index % 100 != 0));
        items.push_payload(sequencer.position + index, destinations, (id, payload_bytes), &Holders::default());
    }
    store.push_items(items);
    let mut stream = DaemonStream { is_local: false, ..DaemonStream::new(Time(0), &sequencer, 0) };
    stream.channel.heard_at = is_answering.then_some(Time(0));
    stream.channel.watermark.is_suspended = is_suspended.into();
    (0..20).for_each(|_| _ = stream.catch_up(Time(0), &store, &mut payloads));
    payloads.0.len()
}

#[test]
fn stream_of_an_active_daemon_requests_its_backlog_in_one_round_trip() {
    assert_eq!(count_prefetched_payloads(1000, true, false), 500);
}

#[test]
fn prefetch_ends_early_for_large_payloads_and_for_a_suspended_or_silent_daemon() {
    assert_eq!(count_prefetched_payloads(1 << 20, true, false), 82);
    assert_eq!(count_prefetched_payloads(1000, true, true), 82);
    assert_eq!(count_prefetched_payloads(1000, false, false), 1);
    assert_eq!(count_prefetched_payloads(1000, false, true), 0);
}

#[test]
fn stream_stops_waiting_for_a_payload_that_the_previous_upstream_has_acknowledged() {
    let (mut sequencer, store) = build_sequencer_and_store();
    let (position, later_time) = (sequencer.position, Time(1000));
    let mut environment = Environment::default();
    environment.now = later_time;
    let mut stream = DaemonStream::new(Time(0), &sequencer, 0);
    stream.catch_up(Time(0), &store, &mut FreedPayloads);
    assert_eq!(stream.get_payload_wait(&environment.create_context()), later_time - Time(0));
    sequencer.apply_control(ControlRecord::Acknowledge(vec![(0, position, position)]));
    stream.skip_acked_items(&sequencer);
    stream.catch_up(later_time, &store, &mut FreedPayloads);
    assert_eq!(stream.get_payload_wait(&environment.create_context()), Duration::ZERO);
    assert!(stream.backlog.is_none());
}
