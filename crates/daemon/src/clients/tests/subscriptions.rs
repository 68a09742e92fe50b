//! The rule for slow readers, with the join views of one SUBSCRIBE and with the events behind a replay.

use std::time::Duration;

use ordercast_wire::event::{Member, Members, View, ViewCause};
use ordercast_wire::subscription::{Start, SubscriptionRequest, Target};

use super::fixture::{Fixture, TRANSPORTS};
use crate::clients::ClientLimits;

const MIB: usize = 1 << 20;

fn create_fixture() -> Fixture {
    Fixture::new(ClientLimits { receive_limit_bytes: MIB, ..ClientLimits::default() })
}

/// The views have 4 MB, and the reader takes 20 of the 200 per second.
#[test]
fn join_views_of_one_subscription_evict_only_a_stalled_reader() {
    let (groups, mut members) = (Vec::from_iter((0..200).map(|index| format!("g{index}"))), Vec::new());
    (0..1000).for_each(|connection_id| {
        Member { connection_id, is_suspended: false, name: "client@d10" }.write(&mut members)
    });
    let (mut request, targets) = (Vec::new(), groups.iter().map(|group| Target::Group(group)).collect());
    SubscriptionRequest::Subscribe { start: Start::Now, targets }.write(&mut request);
    for transport in TRANSPORTS {
        let mut fixture = create_fixture();
        let mut readers = fixture.connect_readers(transport, 2);
        for reader in &readers {
            fixture.clients.submit_resumption_frame(reader.key, &mut fixture.node, &request, None).unwrap();
            for (position, group) in (1..).zip(&groups) {
                let (mut frame, changed, snapshot) = (Vec::new(), Members::default(), Members(&members));
                View { position, generation: 1, cause: ViewCause::Join, group, changed, snapshot }.write(&mut frame);
                fixture.clients.deliver_frame(reader.key, &frame);
            }
        }
        for _ in &groups {
            fixture.run_iterations(Duration::from_millis(50));
            readers[0].receive_messages(1).unwrap();
        }
        assert_eq!([0, 1].map(|index| fixture.is_connected(&readers[index])), [true, false], "transport = {transport}");
    }
}

#[test]
fn held_events_count_against_the_budget_and_evict_no_reader_that_waits_for_its_replay() {
    for transport in TRANSPORTS {
        let mut fixture = create_fixture();
        let reader = fixture.connect_reader(transport);
        fixture.clients.record_held_bytes(reader.key, 2 * MIB);
        (0..50).for_each(|_| fixture.run_iterations(Duration::from_millis(100)));
        assert!(fixture.is_connected(&reader) && fixture.clients.get_receive_memory_bytes() >= 2 * MIB);
        fixture.clients.record_held_bytes(reader.key, ClientLimits::default().receive_budget_bytes + 1);
        assert!(!fixture.is_connected(&reader) && fixture.clients.get_receive_memory_bytes() < MIB);
        assert!(fixture.clients.get_receive_space(reader.key).is_none());
    }
}
