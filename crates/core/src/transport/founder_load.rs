//! The limits on a founder's link. It serves every daemon until it has promoted others, and with hundreds of them its
//! heartbeats, retransmissions and answers would fill the queue that has delayed their acknowledgements.
//!
//! They apply only if many hosts will stay leaves. A large ring needs many rotations to form, and cannot afford them.

use std::time::Duration;

use crate::transport::context::Context;

/// The most daemons that a loaded founder has admitted, and that have acknowledged nothing.
pub(crate) const MAX_UNCONFIRMED_COUNT: usize = 32;
const STREAMS_PER_TIMER_FACTOR: usize = 56;
const LEAVES_PER_INTERVAL_FACTOR: usize = 96;
const MAX_INTERVAL_FACTOR: usize = 4;

fn compute_interval_factor(context: &Context) -> u32 {
    let leaf_count = context.config.hosts.len().saturating_sub(context.config.settings.ring_size);
    (leaf_count / LEAVES_PER_INTERVAL_FACTOR).min(MAX_INTERVAL_FACTOR) as u32
}

/// Whether the limits apply to a replica in `epoch`.
#[inline]
pub(crate) fn is_loaded_founder(context: &Context, epoch: u32) -> bool {
    epoch == 1 && compute_interval_factor(context) > 0
}

/// Returns by how much a loaded founder lengthens the timers of its streams.
pub(crate) fn compute_timer_factor(stream_count: usize) -> u32 {
    (stream_count / STREAMS_PER_TIMER_FACTOR).max(1) as u32
}

/// Lengthens the `interval` of a request that all daemons may send to one founder.
pub(crate) fn scale_request_interval(context: &Context, interval: Duration) -> Duration {
    interval * compute_interval_factor(context).max(1)
}
