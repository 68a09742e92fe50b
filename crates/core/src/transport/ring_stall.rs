//! What a stall of the ring does to the timers of one leaf or follower.

use std::time::Duration;

use crate::Time;
use crate::transport::channel::Channel;

/// Returns the new start of a timer that has run since `started_at`, after a stall of `stall_time` that ends `now`.
///
/// This daemon may have been the one that was cut off, so the timer restarts. If the wait that it measures, which began at
/// `waiting_since`, has outlasted the last restart, it only omits the stall. Recurring stalls would otherwise hide a failure
/// indefinitely.
pub(crate) fn compute_timer_start(now: Time, stall_time: Duration, waiting_since: Time, started_at: Time) -> Time {
    if waiting_since < started_at { now.min(started_at + stall_time) } else { now }
}

/// Returns since when the peer of `channel` has sent nothing, or has left data unanswered.
pub(crate) fn get_silence_start(now: Time, channel: &Channel, opened_at: Time) -> Time {
    channel.heard_at.unwrap_or_default().min(channel.sender.get_unanswered_since().unwrap_or(now)).max(opened_at)
}
