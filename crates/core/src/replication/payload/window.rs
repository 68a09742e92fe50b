//! How many bytes of records an upstream may have between its intake and their positions. See `journal/replicas.md`.
//!
//! The ring cannot do this flow control: a descriptor is small, and its payload has long been sent. Stopping and
//! starting every intake would also release their backlogs in one burst, so an overload shrinks the window instead.

use crate::Time;
use crate::format::messages::token::Load;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// The window without a reason for another size. It is what an upstream's usual load needs during a failure.
const BASE_WINDOW_BYTES: usize = 256 << 10;
const MIN_WINDOW_BYTES: usize = 16 << 10;
const MAX_WINDOW_BYTES: usize = 8 << 20;

pub(super) struct IntakeWindow {
    pub byte_count: usize,
    /// Whether the window has held back records since the last update.
    pub is_limiting: bool,
    update_at: Time,
}

impl Default for IntakeWindow {
    fn default() -> Self {
        Self { byte_count: BASE_WINDOW_BYTES, is_limiting: false, update_at: Time(0) }
    }
}

impl IntakeWindow {
    /// `is_ordering` is whether a batch has recently got its position. During a stall, a larger window would gain nothing.
    pub fn update_size(&mut self, context: &Context, load: Load, is_ordering: bool) {
        if context.now < self.update_at {
            return;
        }
        // The cluster's load takes about this long to show a change.
        self.update_at = context.now + context.get_duration(Timeouts::LOAD_FEEDBACK_DELAY);
        let byte_count = match std::mem::take(&mut self.is_limiting) {
            _ if load.is_overloaded() => self.byte_count - self.byte_count / 4,
            true if is_ordering => self.byte_count + self.byte_count / 4,
            true => self.byte_count,
            false => (3 * self.byte_count + BASE_WINDOW_BYTES) / 4,
        };
        self.byte_count = byte_count.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }
}

#[cfg(test)]
mod tests;
