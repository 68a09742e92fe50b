//! The limit on one visit's entries. Their copies precede the member's next token on its link, so on a slow link a large
//! visit would stop the ring. See `journal/one-detector.md`.

use std::time::Duration;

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

    /// The last visit's token has been acknowledged `delay` later than at best. It has followed the visit before.
    pub fn record_token_delay(&mut self, context: &Context, delay: Duration) {
        if self.visit_bytes[0] < self.max_bytes / 2 {
            return;
        }
        if delay > context.get_duration(Timeouts::QUEUED_TOKEN) {
            self.max_bytes = (self.max_bytes / 2).max(MIN_VISIT_BYTES);
        } else if delay < context.get_duration(Timeouts::QUEUED_TOKEN) / 2 {
            self.max_bytes = (self.max_bytes * 3 / 2).min(MAX_VISIT_BYTES);
        }
    }
}
