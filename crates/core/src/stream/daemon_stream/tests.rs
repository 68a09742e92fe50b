use super::*;
use crate::daemon_set::DaemonSet;
use crate::datagram::Identity;
use crate::descriptor::{Holders, PayloadId, PayloadRef};
use crate::host_list::HostList;
use crate::item::Item;
use crate::record::ControlRecord;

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

#[test]
fn stream_stops_waiting_for_a_payload_that_the_previous_upstream_has_acknowledged() {
    let mut sequencer = Sequencer::new(1, 0, HostList::new(&[]));
    sequencer.apply_control(ControlRecord::Admit(Identity::build_for_test(1)));
    let (position, later_time, mut store) = (sequencer.position, Time(1000), ItemStore::default());
    let id = PayloadId { incarnation: 1, origin_seq: 0, checksum: 0 };
    let payload = PayloadRef { id, byte_count: 100, holders: Holders { position, slots: Default::default() } };
    store.push_item(Item::from_payload(position, payload, DaemonSet::from_slot(0)));
    let mut stream = DaemonStream::new(Time(0), &sequencer, 0);
    stream.catch_up(Time(0), &store, &mut FreedPayloads);
    assert_eq!(stream.get_payload_wait(later_time), later_time - Time(0));
    sequencer.apply_control(ControlRecord::Acknowledge(vec![(0, position, position)]));
    stream.skip_acked_items(&sequencer);
    stream.catch_up(later_time, &store, &mut FreedPayloads);
    assert_eq!(stream.get_payload_wait(later_time), Duration::ZERO);
    assert!(stream.backlog.is_none());
}
