//! The leader's rule for a follower that cannot carry its load: a queue delays all of its acknowledgements.
//!
//! Every safe message waits for those, so this rule acts long before a window of pings or the feeder's lag limit does.
//! A follower is *late* once its queue has exceeded the others' for [`Timeouts::LATE_FOLLOWER_PERIOD`] without shrinking.
//! The queue is sampled only when an acknowledgement arrives. So a follower that is silent, or that recovers from one
//! stall, is not late. See `journal/demotion-budget.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{AckTracker, compute_median};
use crate::Time;
use crate::base::daemon_set::Slot;
use crate::format::timeouts::Timeouts;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// The median of fewer followers can be the late one.
const MIN_FOLLOWER_COUNT: u32 = 3;
/// The queue of a late follower exceeds this multiple of the median by [`Timeouts::LATE_FOLLOWER_MARGIN`].
const MEDIAN_FACTOR: u32 = 2;

#[derive(Default)]
struct ReplicaState {
    feed_number: Option<u64>,
    /// The highest position that one of its daemons has acknowledged. So a slow leaf makes no follower late.
    acked_position: u64,
    /// The age of the next position.
    lag: Duration,
    /// The shortest delay of an acknowledgement on this feed, which is the length of the path.
    min_delay: Option<Duration>,
    /// The delay of the last acknowledgement, and whether that has arrived since the previous update.
    delay: Duration,
    has_advanced: bool,
    /// The start of the present period above the threshold, and the queueing delay at that time.
    period_start: Option<(Time, Duration)>,
    is_late: bool,
}

impl ReplicaState {
    /// Returns the lower and the upper estimate of its queueing delay. They differ with sparse or deferred acknowledgements.
    fn estimate_queue(&self) -> [Duration; 2] {
        let delays = [self.lag.min(self.delay), self.lag.max(self.delay)];
        delays.map(|delay| delay.saturating_sub(self.min_delay.unwrap_or_default()))
    }
}

/// Belongs to the leader of one epoch.
#[derive(Default)]
pub(crate) struct LateFollowerDetector {
    replicas: BTreeMap<Slot, ReplicaState>,
}

impl LateFollowerDetector {
    pub fn record_acks(&mut self, context: &Context, sequencer: &Sequencer, acks: &AckTracker) {
        let mut acked_positions = vec![0; sequencer.acked_positions.len()];
        for (slot, daemon) in sequencer.iterate_active_daemons() {
            let highest = &mut acked_positions[usize::from(daemon.upstream_slot)];
            *highest = sequencer.acked_positions[usize::from(slot)].max(*highest);
        }
        let previous_count = self.replicas.len();
        self.replicas.retain(|&slot, _| sequencer.replicas.all.contains(slot));
        // The replica that has left may have caused the others' queues.
        if self.replicas.len() < previous_count {
            for state in self.replicas.values_mut().filter(|state| state.period_start.is_some()) {
                (state.period_start, state.is_late) = (Some((context.now, state.estimate_queue()[0])), false);
            }
        }
        for slot in sequencer.replicas.all.iterate_slots() {
            let acked_position = acked_positions[usize::from(slot)];
            let feed_number = sequencer.get_daemon(slot).feed.map(|feed| feed.number);
            let create_state = || ReplicaState { feed_number, acked_position, ..ReplicaState::default() };
            let state = self.replicas.entry(slot).or_insert_with(create_state);
            if state.feed_number != feed_number {
                *state = create_state();
            }
            state.has_advanced = acked_position > state.acked_position;
            if state.has_advanced {
                (state.acked_position, state.delay) = (acked_position, acks.measure_age(context, acked_position));
                state.min_delay = Some(state.delay.min(state.min_delay.unwrap_or(Duration::MAX)));
            }
            state.lag = acks.measure_age(context, state.acked_position + 1);
        }
    }

    /// Returns the age of the oldest position that no daemon of the replica in `slot` has acknowledged.
    pub fn get_lag(&self, slot: Slot) -> Duration {
        self.replicas.get(&slot).map_or(Duration::ZERO, |state| state.lag)
    }

    pub fn compute_median_lag(&self, sequencer: &Sequencer) -> Duration {
        self.compute_follower_median(sequencer, |state| state.lag)
    }

    fn compute_follower_median(&self, sequencer: &Sequencer, get_value: fn(&ReplicaState) -> Duration) -> Duration {
        let states = sequencer.replicas.followers.iterate_slots().filter_map(|slot| self.replicas.get(&slot));
        let values_us = states.map(|state| get_value(state).as_micros().try_into().unwrap_or(u32::MAX));
        Duration::from_micros(compute_median(values_us).into())
    }

    /// Whether the last acknowledgement of the replica in `slot` was above the threshold.
    pub fn has_queue(&self, slot: Slot) -> bool {
        self.replicas.get(&slot).is_some_and(|state| state.period_start.is_some())
    }

    /// Returns the queue that the feeder of the follower in `slot` explains: its own, or that of all its other followers.
    fn estimate_feeder_lag(&self, sequencer: &Sequencer, slot: Slot) -> Duration {
        let get_feeder = |slot| sequencer.get_daemon(slot).feed.map(|feed| feed.feeder);
        let get_queue_lag = |slot| self.replicas.get(&slot).map(|state| state.estimate_queue()[1]);
        let followers = sequencer.replicas.followers.iterate_slots();
        let siblings = followers.filter(|&other| other != slot && get_feeder(other) == get_feeder(slot));
        let feeder_slot = get_feeder(slot).and_then(|feeder| sequencer.find_slot(feeder));
        // Both the entries and the acknowledgements pass the uplink of a relay.
        let pass_count = 1 + u32::from(feeder_slot.is_some_and(|feeder| sequencer.replicas.followers.contains(feeder)));
        feeder_slot
            .and_then(get_queue_lag)
            .map(|lag| pass_count * lag)
            .max(siblings.filter_map(get_queue_lag).min())
            .unwrap_or_default()
    }

    /// Returns the follower with the longest queue, if that is late. The others may only wait for its pushes.
    pub fn find_late_follower(&mut self, context: &Context, sequencer: &Sequencer) -> Option<Slot> {
        let followers = &sequencer.replicas.followers;
        if followers.count_slots() < MIN_FOLLOWER_COUNT {
            return None;
        }
        let margin = context.get_duration(Timeouts::LATE_FOLLOWER_MARGIN);
        let period = context.get_duration(Timeouts::LATE_FOLLOWER_PERIOD);
        let threshold =
            margin + MEDIAN_FACTOR * self.compute_follower_median(sequencer, |state| state.estimate_queue()[1]);
        for slot in followers.iterate_slots() {
            let Some(state) = self.replicas.get(&slot).filter(|state| state.has_advanced) else { continue };
            let [delay, _] = state.estimate_queue();
            let has_queue = delay > threshold && delay > margin + self.estimate_feeder_lag(sequencer, slot);
            let state = self.replicas.get_mut(&slot).expect("it has advanced");
            if !has_queue {
                (state.period_start, state.is_late) = (None, false);
                continue;
            }
            let (since, first_delay) = *state.period_start.get_or_insert((context.now, delay));
            if context.measure_detector_time(since) >= period {
                (state.period_start, state.is_late) = (Some((context.now, delay)), delay >= first_delay);
            }
        }
        let states = self.replicas.iter().filter(|(_, state)| state.period_start.is_some());
        let (&slot, state) = states.max_by_key(|(_, state)| state.estimate_queue()[0])?;
        state.is_late.then_some(slot)
    }
}
