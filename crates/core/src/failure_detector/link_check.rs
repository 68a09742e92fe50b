//! A member's check of whether it is slow, or random delays on its link make its leaves lag. See `journal/lossy-members.md`.
//!
//! Each window of a stream then waits for its latest datagram, and the requests for it discard the round-trip samples.
//! Neither the ring's loss meter nor the queueing delay behind the leaf shares shows that.

use std::time::Duration;

use crate::Time;
use crate::context::Context;
use crate::placement::LeafShare;
use crate::replica::Upstream;
use crate::ring::Circulation;
use crate::sequencer::Sequencer;
use crate::stream::{DaemonStream, Streams};

/// In suspicion timeouts: the `degraded_time` from which a member reports its link. It precedes a suspension for lag.
const REPORT_TIMEOUT_COUNT: u32 = 3;
/// Likewise how long a leaf's report of reordering counts.
const REORDERING_TIMEOUT_COUNT: u32 = 10;
/// Likewise the `slow_time` from which a member asks for its replacement.
const SLOW_TIMEOUT_COUNT: u32 = 15;

#[derive(Default)]
pub(crate) struct LinkCheck {
    /// The time for which both the streams and the token have been delayed, less the time for which they have not.
    degraded_time: Duration,
    /// Likewise for the feeds and the token.
    slow_time: Duration,
    visited_at: Time,
}

impl LinkCheck {
    /// Runs at a token visit. Returns whether this member should leave the ring.
    pub fn check_degradation(
        &mut self,
        context: &Context,
        upstream: &Upstream,
        circulation: &Circulation,
        leaf_share: &LeafShare,
    ) -> bool {
        let (sequencer, streams, suspicion_timeout) =
            (&upstream.replicated.sequencer, &upstream.streams, context.get_suspicion_timeout());
        let elapsed = (context.now - std::mem::replace(&mut self.visited_at, context.now)).min(suspicion_timeout / 2);
        let report_time = REPORT_TIMEOUT_COUNT * suspicion_timeout;
        // The successor can cause the first, and the leaves the second. This member is the likeliest cause of both.
        let is_degraded = circulation.is_own_hop_slow(context) && are_streams_degraded(context, sequencer, streams);
        // Fewer leaves relieve a full link without a reformation.
        self.degraded_time = if is_degraded && !leaf_share.is_bottleneck() {
            (self.degraded_time + elapsed).min(2 * report_time)
        } else {
            self.degraded_time.saturating_sub(elapsed)
        };
        // A queue that drops datagrams gives no round-trip samples, and a small delay degrades no feed.
        let is_slow = !sequencer.are_members_upstreams()
            && circulation.is_own_hop_slow(context)
            && (leaf_share.has_excess_queue(context, circulation)
                || upstream.feeds.is_feeder_degraded(context, sequencer, &circulation.get_conditions(context)));
        let max_slow_time = 2 * SLOW_TIMEOUT_COUNT * suspicion_timeout;
        self.slow_time = if is_slow {
            (self.slow_time + elapsed).min(max_slow_time)
        } else {
            self.slow_time.saturating_sub(elapsed)
        };
        self.degraded_time >= report_time
    }

    /// Whether this member should be replaced. It has no leaves that it could give up instead.
    pub fn is_member_slow(&self, context: &Context) -> bool {
        self.slow_time >= SLOW_TIMEOUT_COUNT * context.get_suspicion_timeout()
    }
}

/// Whether most of the active leaves, and at least two, report reordering, and a quarter have a degraded stream.
/// The others may receive too little for that.
fn are_streams_degraded(context: &Context, sequencer: &Sequencer, streams: &Streams) -> bool {
    let leaves = (streams.as_slice().iter())
        .filter(|stream| !stream.is_local && !sequencer.suspended_daemons.contains(stream.attachment.slot));
    let degraded_count = leaves.clone().filter(|stream| is_stream_degraded(context, stream)).count();
    let reordered_count = (leaves.clone().filter_map(|stream| stream.channel.sender.reordering_reported_at))
        .filter(|&reported_at| context.now - reported_at < REORDERING_TIMEOUT_COUNT * context.get_suspicion_timeout())
        .count();
    let leaf_count = leaves.count();
    reordered_count > (leaf_count / 2).max(1) && 4 * degraded_count >= leaf_count
}

/// Whether the leaf reports reordering, and acknowledges later than the path's length and queues explain.
fn is_stream_degraded(context: &Context, stream: &DaemonStream) -> bool {
    let (now, sender) = (context.now, &stream.channel.sender);
    let delay = stream.get_lag(now).max(stream.get_peak_delay(now));
    delay > context.get_suspicion_timeout() / 2 + 2 * sender.round_trip.get_mean()
        && sender.reordering_reported_at.is_some_and(|reported_at| now - reported_at < delay)
}
