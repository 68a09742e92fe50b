//! Paces an upstream's admission of records for dense groups. See `journal/large-fan-out.md`.
//!
//! A member admits one burst at each token visit. Intakes do not wait for the token, so they share the members'
//! bursts. Either way, little is ordered before a daemon reports that it is behind.

use std::time::Duration;

use crate::Time;
use crate::format::timeouts::Timeouts;
use crate::ring::RingConditions;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// About the least that a delivery costs a daemon. No upstream admits faster.
const MIN_DELIVERY_TIME: Duration = Duration::from_nanos(150);
/// How far admission may be ahead of its rate.
const MAX_BURST: Duration = Duration::from_millis(1);
/// The intakes have one burst for each member in this many rotations, because the feeds about double the time until a
/// report takes effect.
const SHARED_BURST_ROTATION_COUNT: u32 = 2;

#[derive(Default)]
pub(crate) struct DensePacer {
    /// The earliest time at which a daemon can have delivered the admitted records.
    clock: Time,
    /// The first admission since [`Self::is_active`] was false.
    active_since: Time,
    /// What this upstream adds to [`MIN_DELIVERY_TIME`], because it shares the rate with others.
    added_delivery_time: Duration,
}

impl DensePacer {
    pub fn is_active(&self, context: &Context) -> bool {
        self.clock > Time(0) && context.now - self.clock < context.get_duration(Timeouts::DENSE_ACTIVITY_LIFETIME)
    }

    pub fn update_share(&mut self, context: &Context, sequencer: &Sequencer, conditions: &RingConditions) {
        if sequencer.replicas.followers.is_empty() {
            self.added_delivery_time = Duration::ZERO;
            return;
        }
        // Until the ring's summary can count the upstreams that began together with this one, all of them may have.
        let is_counted = self.is_active(context) && conditions.is_stall(context, context.now - self.active_since);
        let upstream_count = (conditions.load.filter(|_| is_counted))
            .map_or(sequencer.replicas.all.count_slots(), |load| load.dense_upstream_count.into());
        let burst_count = sequencer.ring.members.len().max(1) as u32;
        let slowdown = ((SHARED_BURST_ROTATION_COUNT * conditions.rotation_time).max(MAX_BURST) * upstream_count)
            .div_duration_f64(MAX_BURST * burst_count);
        self.added_delivery_time = MIN_DELIVERY_TIME.mul_f64(slowdown.max(1.0) - 1.0);
    }

    pub(super) fn can_admit(&self, context: &Context) -> bool {
        self.clock <= context.now + MAX_BURST
    }

    pub(super) fn record_admission(&mut self, context: &Context, delivery_count: usize) {
        if !self.is_active(context) {
            self.active_since = context.now;
        }
        self.clock =
            self.clock.max(context.now) + (MIN_DELIVERY_TIME + self.added_delivery_time) * delivery_count as u32;
    }
}
