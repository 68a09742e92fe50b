//! The limit on one visit's entries. Their copies precede the member's next token on its link, so on a slow link a large
//! visit would stop the ring. See `journal/one-detector.md`.

use std::time::Duration;

use super::pacer::BURST_BYTES;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

const MIN_VISIT_BYTES: usize = 64 << 10;
pub(super) const MAX_VISIT_BYTES: usize = 512 << 10;

#[derive(Clone, Copy)]
pub(super) struct VisitLimit {
    pub max_bytes: usize,
    /// The sizes of the last two visits, the older first.
    visit_bytes: [usize; 2],
}

impl VisitLimit {
    /// A ring of one sends no entries.
    pub fn new(member_count: usize) -> Self {
        Self { max_bytes: if member_count == 1 { MAX_VISIT_BYTES } else { MIN_VISIT_BYTES }, visit_bytes: [0; 2] }
    }

    pub fn record_visit(&mut self, visit_bytes: usize) {
        self.visit_bytes = [self.visit_bytes[1], visit_bytes];
    }

    /// The last visit's token has been acknowledged after `ack_delay`. It has followed the visit before.
    pub fn record_token_delay(&mut self, context: &Context, ack_delay: Duration, min_round_trip: Duration) {
        let queued_token = context.get_duration(Timeouts::QUEUED_TOKEN);
        // The timeouts of a ring with long hops allow a longer queue, and its rotations carry more.
        let (delay, max_delay) = (ack_delay.saturating_sub(min_round_trip), queued_token.max(2 * min_round_trip));
        let scale_bytes = |byte_count: usize| {
            ((byte_count as f64 * max_delay.div_duration_f64(queued_token)) as usize).min(BURST_BYTES)
        };
        let max_bytes = match () {
            _ if self.visit_bytes[0] < self.max_bytes / 2 => self.max_bytes,
            _ if delay > max_delay => self.max_bytes / 2,
            _ if delay < max_delay / 2 => self.max_bytes * 3 / 2,
            _ => self.max_bytes,
        };
        self.max_bytes = max_bytes.clamp(scale_bytes(MIN_VISIT_BYTES), scale_bytes(MAX_VISIT_BYTES));
    }
}
