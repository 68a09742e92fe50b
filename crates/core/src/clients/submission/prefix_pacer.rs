//! Paces one connection's messages to the prefixes with many subscribers on one daemon.
//!
//! No upstream slows such messages, because one host's prefixes could then limit all senders together. A daemon that many
//! senders overload disconnects its subscribers instead. See `journal/bug-3006-flood-to-prefix-subscribers.md`.

use std::time::Duration;

use ordercast_wire::lease::is_election_group;
use ordercast_wire::request::Content;

use crate::Time;
use crate::format::prefix_table::PrefixTable;

/// A delivery counts this, and 1 ns for each byte. One connection can thus use about half of a daemon's time.
const DELIVERY_OVERHEAD_NS: usize = 256;
/// How far ahead of its rate a connection may be.
const MAX_BURST: Duration = Duration::from_millis(200);
/// No message delays the next one for longer, so that a daemon with such a backlog does not appear stalled.
const MAX_PACING_INTERVAL_US: usize = 2_000_000;

/// Returns the microseconds for which a message counts, or 0 unless it matches one of `dense_prefixes`.
///
/// The same clients can have several matching prefixes, so only the densest counts.
#[inline]
pub(super) fn estimate_prefix_time_us(content: Content, dense_prefixes: &PrefixTable<u32>) -> u32 {
    if dense_prefixes.is_empty() {
        return 0;
    }
    let mut max_count = 0;
    for name in content.groups.map(str::as_bytes).filter(|name| !is_election_group(name)) {
        dense_prefixes.for_each_match(name, |&local_count| max_count = max_count.max(local_count));
    }
    let time_ns = (max_count as usize).saturating_mul(DELIVERY_OVERHEAD_NS + content.encoded.len());
    time_ns.div_ceil(1000).min(MAX_PACING_INTERVAL_US) as u32
}

#[derive(Default)]
pub(super) struct PrefixPacer {
    /// When the messages so far have used their time.
    clock: Time,
}

impl PrefixPacer {
    /// Returns when a request that counts `time_us` can be submitted, or `None` if that is now.
    #[inline]
    pub fn find_admission_time(&self, now: Time, time_us: u32) -> Option<Time> {
        (time_us > 0 && self.clock > now + MAX_BURST).then(|| now + (self.clock - now - MAX_BURST))
    }

    #[inline]
    pub fn add_request(&mut self, now: Time, time_us: u32) {
        self.clock = self.clock.max(now) + Duration::from_micros(time_us.into());
    }
}
