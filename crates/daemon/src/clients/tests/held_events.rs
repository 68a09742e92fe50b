//! The events that the node holds behind a replay are not unread.

use std::time::Duration;

use super::fixture::{Fixture, TRANSPORTS};
use crate::clients::ClientLimits;

const MIB: usize = 1 << 20;

/// Bugs 2709, 4260 and 4481. The reader takes nothing for 5 s.
#[test]
fn held_events_do_not_make_a_reader_exceed_its_limit() {
    for transport in TRANSPORTS {
        let mut fixture = Fixture::new(ClientLimits { receive_limit_bytes: MIB, ..ClientLimits::default() });
        let mut readers = fixture.connect_readers(transport, 1);
        fixture.deliver_messages(&mut readers, 10_000, 3 * MIB / 4);
        for step in 1..=50 {
            fixture.clients.record_held_bytes(readers[0].key, step * MIB);
            fixture.run_iterations(Duration::from_millis(100));
        }
        assert!(fixture.is_connected(&readers[0]), "transport = {transport}");
    }
}
