//! What an upstream needs to know of the ring to judge its leaves, whether or not it is a member.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Time;
use crate::format::messages::load::Load;
use crate::format::timeouts::Timeouts;
use crate::transport::channel::Channel;
use crate::transport::context::Context;

const LATE_LINK_FACTOR: u32 = 4;
/// The worst of hundreds of healthy daemons has this many times the mean jitter.
const JITTER_FACTOR: u32 = 12;

/// Returns how much later a healthy leaf or follower can be, if the mean peak delay of the other daemons is `cluster_delay`.
/// Safe messages wait about as long for some other daemon, so its suspension would gain little.
pub(crate) fn compute_jitter_margin(context: &Context, round_trip: Duration, cluster_delay: Duration) -> Duration {
    let usual_delay = round_trip + context.get_duration(Timeouts::USUAL_PEAK_DELAY);
    (JITTER_FACTOR * cluster_delay.saturating_sub(usual_delay)).min(context.get_duration(Timeouts::MAX_JITTER_MARGIN))
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RingConditions {
    /// Of all upstreams, in the latest complete rotation of this epoch.
    pub load: Option<Load>,
    /// See [`Load::get_silence_limit`].
    pub silence_limit: Duration,
    pub rotation_time: Duration,
    /// Whether many of this daemon's latest pings were lost or late. A follower measures that itself.
    #[serde(skip)]
    pub is_link_late: bool,
    /// The shortest round trip of this daemon's pings to its best peer.
    #[serde(skip)]
    pub ping_round_trip: Duration,
    /// The delay of this upstream's own path to the ring: half a rotation, or the peak delay of its feed.
    pub own_path_delay: Duration,
    /// See `Token::is_ring_busy`.
    pub is_ring_busy: bool,
    pub has_learners: bool,
}

impl RingConditions {
    /// The silence after which the leaf or follower on `channel` is suspended. `is_suspect` is whether a failure, which may
    /// have affected that daemon too, opened the channel.
    pub fn compute_silence_limit(
        &self,
        context: &Context,
        channel: &Channel,
        opened_at: Time,
        is_suspect: bool,
    ) -> Duration {
        // A daemon that is late itself is the likelier cause, and will probably lose its role first, unless others answer it.
        let contact_time = context.measure_contact_time(channel.heard_at.unwrap_or(opened_at));
        let is_own_fault = self.is_link_late && contact_time <= self.silence_limit;
        let limit = self.silence_limit * if is_own_fault { LATE_LINK_FACTOR } else { 1 };
        // The first datagrams between two hosts can wait for address resolution, or for a tunnel's handshake and slow start.
        let is_path_new =
            channel.heard_at.is_none() || context.now - opened_at < context.get_duration(Timeouts::NEW_PATH_AGE);
        let min_limit = context.get_duration(Timeouts::NEW_PATH_SILENCE_LIMIT) * u32::from(is_path_new && !is_suspect);
        // A channel has no round trip of its own before its first sample, which requests can prevent for long.
        let min_limit = min_limit.max(2 * self.ping_round_trip * u32::from(!channel.sender.round_trip.has_sample()));
        limit.max(min_limit) + 2 * channel.sender.round_trip.get_min()
    }

    /// Whether something that follows each visit of the token is overdue after `delay`.
    pub fn is_stall(&self, context: &Context, delay: Duration) -> bool {
        delay > self.get_max_visit_interval(context)
    }

    pub fn get_max_visit_interval(&self, context: &Context) -> Duration {
        context.get_duration(Timeouts::MIN_RING_STALL) + 3 * self.rotation_time
    }

    /// The time without activity after which a member starts a reformation.
    pub fn get_reformation_timeout(&self) -> Duration {
        (self.silence_limit + self.rotation_time).max(4 * self.rotation_time).min(self.get_token_timeout())
    }

    /// The time within which a working ring completes anything that needs a few rotations.
    pub fn get_token_timeout(&self) -> Duration {
        self.silence_limit + 3 * self.rotation_time
    }
}
