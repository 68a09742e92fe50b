//! A former member's wait for the next ring. Until that has completed a rotation, its members can lack the decision or
//! the entries up to the cut, and only the former members can supply those.

use crate::Time;
use crate::format::datagram::RingMessage;
use crate::format::timeouts::Timeouts;
use crate::ring::Ring;
use crate::transport::context::Context;

#[derive(Default)]
pub(super) struct Succession {
    query_at: Time,
    query_count: usize,
}

impl Succession {
    /// Asks the members of `ring` in turn. One that lacks the decision asks for it, and one that has a later one sends that.
    pub fn poll_query(&mut self, context: &mut Context, ring: &Ring) {
        if context.check_interval(&mut self.query_at, context.get_duration(Timeouts::HEARTBEAT_INTERVAL)) {
            ring.send_message(context, self.query_count % ring.get_member_count(), RingMessage::RotationQuery);
            self.query_count += 1;
        }
    }
}
