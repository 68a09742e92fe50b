//! What a stall of the ring does to the timers of one leaf or follower.

use std::time::Duration;

use crate::Time;
use crate::channel::Channel;

/// Returns the new `timers_started_at` for the peer of `channel`, after a stall of `stall_time` that ends `now`.
///
/// This daemon may have been the one that was cut off, so the timers restart. If the peer has not answered since the
/// last restart, they only omit the stall. Recurring stalls would otherwise hide its failure indefinitely.
pub(crate) fn compute_timer_start(
    now: Time,
    stall_time: Duration,
    channel: &Channel,
    opened_at: Time,
    timers_started_at: Time,
) -> Time {
    let silent_since = channel.heard_at.unwrap_or_default().min(channel.sender.get_unanswered_since().unwrap_or(now));
    if silent_since.max(opened_at) < timers_started_at { now.min(timers_started_at + stall_time) } else { now }
}
