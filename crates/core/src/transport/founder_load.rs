//! The limits on a founder's link. It serves every daemon until it has promoted others, and with hundreds of them its
//! heartbeats, retransmissions and answers would fill the queue that has delayed their acknowledgements.
//!
//! They apply only if many daemons will stay leaves. A large ring needs many rotations to form, and cannot afford them.

use std::time::Duration;

use crate::Time;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// The most daemons that a loaded founder has admitted, and that have acknowledged nothing.
pub(crate) const MAX_UNCONFIRMED_COUNT: usize = 32;
const STREAMS_PER_TIMER_FACTOR: usize = 56;
const LEAVES_PER_INTERVAL_FACTOR: usize = 96;
const MAX_INTERVAL_FACTOR: usize = 4;

fn compute_interval_factor(context: &Context, daemon_count: usize) -> u32 {
    let leaf_count = daemon_count.saturating_sub(context.config.settings.ring_size);
    (leaf_count / LEAVES_PER_INTERVAL_FACTOR).min(MAX_INTERVAL_FACTOR) as u32
}

/// Whether the limits apply to a replica in `epoch`. `count_daemons` includes the applicants and the non-voters.
#[inline]
pub(crate) fn is_loaded_founder(context: &Context, epoch: u32, count_daemons: impl FnOnce() -> usize) -> bool {
    epoch == 1 && compute_interval_factor(context, context.config.hosts.len().max(count_daemons())) > 0
}

/// Returns by how much a loaded founder lengthens the timers of its streams.
pub(crate) fn compute_timer_factor(stream_count: usize) -> u32 {
    (stream_count / STREAMS_PER_TIMER_FACTOR).max(1) as u32
}

/// Lengthens the `interval` of a request that all daemons may send to one founder.
pub(crate) fn scale_request_interval(context: &Context, interval: Duration) -> Duration {
    interval * compute_interval_factor(context, context.config.hosts.len()).max(1)
}

/// The same for a request that has been repeated since `started_at`. A non-voter cannot tell from `hosts` how many others
/// send it too, so it backs off.
pub(crate) fn back_off_request_interval(context: &Context, interval: Duration, started_at: Time) -> Duration {
    let config = context.config;
    let is_voter = config.hosts.binary_search_by(|host| host.name.cmp(&config.name)).is_ok();
    let step = context.get_duration(Timeouts::NON_VOTER_BACKOFF_STEP);
    let step_count = (context.now - started_at).div_duration_f32(step) as u32;
    let factor = if is_voter { 1 } else { 1 + step_count.min(MAX_INTERVAL_FACTOR as u32 - 1) };
    scale_request_interval(context, interval).max(interval * factor)
}
