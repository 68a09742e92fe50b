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
