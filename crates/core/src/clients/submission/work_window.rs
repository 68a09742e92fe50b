//! Limits the work that one connection's safe, wide and large messages cause in each round trip, so that the connection
//! waits and the queues of the replicas stay short. See `journal/floods.md`.
//!
//! Work is counted in bytes that the busiest replica sends.

use std::time::Duration;

use ordercast_wire::request::{Content, Service};

use crate::Time;
use crate::clients::delivery::Delivery;
use crate::format::record::MAX_BODY_BYTES;
use crate::sequencer::WIDE_MEMBER_COUNT;

/// The work of a connection's unordered messages. A replica takes 1 to 4 ms for it.
const WINDOW_WORK: usize = 512 << 10;
/// A connection may exceed its window at one byte of work per this time, so that a long round trip does not starve it.
const PACING_TIME_PER_BYTE: Duration = Duration::from_nanos(32);
/// How far ahead of that rate it may be: one window, or one message of 1 MiB if the next message exceeds the window.
const WINDOW_BURST: Duration = PACING_TIME_PER_BYTE.saturating_mul(WINDOW_WORK as u32);
const OVERSIZE_BURST: Duration = Duration::from_millis(300);
/// No message delays the next one for longer, so that a daemon with such a backlog does not appear stalled.
const MAX_PACING_INTERVAL: Duration = Duration::from_secs(2);
/// What a copy of a message adds to its content: the sender, the headers and their handling.
const COPY_OVERHEAD_BYTES: usize = 128;
/// A delivery to a client takes as long as sending this, plus the message's size divided by the divisor.
const DELIVERY_OVERHEAD_BYTES: usize = 256;
const DELIVERY_SIZE_DIVISOR: usize = 8;
/// The assumed size of a group that is not large.
const SMALL_GROUP_MEMBER_COUNT: usize = 4;
/// A connection's own messages take fewer positions between two of its confirmations.
const MIN_SHARED_POSITION_COUNT: u64 = 8;

/// Returns the work of a message, or 0 if it is agreed, short and has few recipients.
#[inline]
pub(super) fn estimate_work(content: Content, delivery: &Delivery, commit_copies: usize) -> u32 {
    let count_members = |group: &str| delivery.large_groups.get_size(group.as_bytes()).member_count;
    let member_count: usize = content.groups.map(|group| count_members(group).max(SMALL_GROUP_MEMBER_COUNT)).sum();
    let is_safe = content.service == Service::Safe;
    if !is_safe && member_count < WIDE_MEMBER_COUNT && content.encoded.len() <= MAX_BODY_BYTES {
        return 0;
    }
    let ring_size = delivery.ring.as_ref().map_or(1, |ring| ring.members.len().max(1));
    let daemon_count = delivery.groups.count_daemons();
    let copy_bytes = COPY_OVERHEAD_BYTES + content.encoded.len();
    let stream_bytes = copy_bytes * if is_safe { daemon_count } else { member_count.min(daemon_count) };
    let delivery_bytes = member_count * (DELIVERY_OVERHEAD_BYTES + copy_bytes / DELIVERY_SIZE_DIVISOR);
    // An upstream sends a payload to its backups, the extra replica and its column. That burst matters if it fills a window.
    let is_upstream_burst = !is_safe && !delivery.followers.is_empty() && copy_bytes > WINDOW_WORK;
    let copy_count = if is_upstream_burst { (ring_size - 1).max(commit_copies + 1) } else { ring_size - 1 };
    // One replica sends the message to the others, and all of them share the rest.
    let work = copy_bytes * copy_count + (stream_bytes + delivery_bytes) / (ring_size + delivery.followers.len());
    work.try_into().unwrap_or(u32::MAX)
}

#[derive(Default)]
pub(super) struct WorkWindow {
    /// Excludes the *oversize* messages, whose work exceeds the whole window.
    unordered_work: usize,
    /// When the messages so far have used their time at the pacing rate.
    pacing_clock: Time,
    last_position: u64,
    /// Whether the cluster has ordered almost nothing between the last two confirmations. Pacing then protects nobody.
    is_cluster_idle: bool,
}

impl WorkWindow {
    /// Returns `None` if a request with `work` can be submitted now. Otherwise returns when it can be, unless a
    /// confirmation admits it earlier.
    #[inline]
    pub fn find_admission_time(&self, now: Time, work: u32) -> Option<Time> {
        if work == 0 || self.unordered_work + work as usize <= WINDOW_WORK {
            return None;
        }
        let burst = if work as usize > WINDOW_WORK { OVERSIZE_BURST } else { WINDOW_BURST };
        (self.pacing_clock - now).checked_sub(burst).filter(|wait| !wait.is_zero()).map(|wait| now + wait)
    }

    #[inline]
    pub fn add_request(&mut self, now: Time, work: u32) {
        let start = self.pacing_clock.max(now);
        let end = start + (PACING_TIME_PER_BYTE * work).min(MAX_PACING_INTERVAL);
        if work as usize <= WINDOW_WORK {
            self.unordered_work += work as usize;
            // Short round trips allow more than the pacing rate, and that must leave no debt.
            self.pacing_clock = end.min(now + 2 * WINDOW_BURST).max(start);
        } else if !self.is_cluster_idle {
            self.pacing_clock = end;
        }
    }

    /// `position` omits the items of confirmation rounds.
    #[inline]
    pub fn confirm_request(&mut self, work: u32, position: u64) {
        if work as usize <= WINDOW_WORK {
            self.unordered_work -= work as usize;
        }
        let previous_position = std::mem::replace(&mut self.last_position, position);
        self.is_cluster_idle = position.saturating_sub(previous_position) < MIN_SHARED_POSITION_COUNT;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Returns how many messages of `work` one second admits, if all are confirmed after each `round_trip`.
    /// `position_gap` is the distance between their positions.
    fn count_admissions(work: usize, round_trip: Duration, position_gap: u64) -> usize {
        let (mut window, mut position, mut unordered_count, mut total_count) = (WorkWindow::default(), 1000, 0, 0);
        for millisecond in 0..SECOND.as_millis() as u64 {
            let now = Time(0) + Duration::from_millis(millisecond);
            if millisecond.is_multiple_of(round_trip.as_millis() as u64) {
                for _ in 0..std::mem::take(&mut unordered_count) {
                    position += position_gap;
                    window.confirm_request(work as u32, position);
                }
            }
            // The send window holds two messages of 1 MiB.
            while window.find_admission_time(now, work as u32).is_none() && (work <= WINDOW_WORK || unordered_count < 2)
            {
                window.add_request(now, work as u32);
                (unordered_count, total_count) = (unordered_count + 1, total_count + 1);
            }
        }
        total_count
    }

    #[test]
    fn each_short_round_trip_admits_one_window() {
        let count = count_admissions(WINDOW_WORK / 16, Duration::from_millis(2), 100);
        assert!((500 * 16..=501 * 16).contains(&count), "{count} messages were admitted");
    }

    #[test]
    fn long_round_trip_admits_the_pacing_rate() {
        let expected_count = SECOND.div_duration_f64(WINDOW_BURST / 16) as usize;
        let count = count_admissions(WINDOW_WORK / 16, SECOND, 100);
        assert!((expected_count..=expected_count + 17).contains(&count), "{count} messages were admitted");
    }

    #[test]
    fn oversize_messages_are_paced_only_while_the_cluster_orders_other_requests() {
        let [shared_count, idle_count] = [100, 2].map(|gap| count_admissions(8 << 20, Duration::from_millis(10), gap));
        assert_eq!(shared_count, 5);
        assert!(idle_count > 140, "{idle_count} messages were admitted");
    }
}
