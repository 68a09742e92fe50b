//! Requests the payloads of a stream's backlog before the stream reaches them. See `journal/faults-at-full-load.md`.

use super::{ItemStore, PayloadSource};
use crate::base::daemon_set::Slot;

/// Stored items that one step examines.
const STEP_ITEM_COUNT: usize = 8192;
/// No further step starts while the examined payloads that the stream has not reached add up to this.
const MAX_AHEAD_BYTES: usize = 4 << 20;

/// One pass over the stored items of one daemon.
#[derive(Clone, Copy)]
pub(super) struct Prefetch {
    /// The last item that it has examined.
    position: u64,
    ahead_bytes: usize,
}

impl Prefetch {
    pub fn new(position: u64) -> Self {
        Self { position, ahead_bytes: 0 }
    }

    /// Notes that the stream has taken a payload of `byte_count` bytes.
    pub fn record_progress(&mut self, byte_count: usize) {
        self.ahead_bytes = self.ahead_bytes.saturating_sub(byte_count);
    }

    pub fn is_step_due(&self) -> bool {
        self.ahead_bytes < MAX_AHEAD_BYTES
    }

    /// Requests the next missing payloads for `slot`. Returns `None` at the end of `store`.
    pub fn run_step(mut self, store: &ItemStore, slot: Slot, payloads: &mut impl PayloadSource) -> Option<Self> {
        let mut item_count = 0;
        for item in store.iterate_after(self.position).take(STEP_ITEM_COUNT) {
            (self.position, item_count) = (item.position, item_count + 1);
            if item.destinations.contains(slot)
                && let Some(payload) = item.get_payload_ref()
            {
                self.ahead_bytes += payload.byte_count as usize;
                payloads.request_payload(&payload);
            }
        }
        (item_count == STEP_ITEM_COUNT).then_some(self)
    }
}
