//! The leader's view of how long each daemon takes to acknowledge the log's positions, and of the daemons that are
//! catching up after a change of their upstream, their feed or their role.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::base::daemon_set::Slot;
use crate::format::timeouts::Timeouts;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// With one sample for each visit of the token, older positions count as having the age of the oldest sample.
const MAX_SAMPLE_COUNT: usize = 4096;

#[derive(Clone, Copy, Default)]
struct DaemonState {
    /// The numbers of its attachment and of its feed.
    numbers: (u64, Option<u64>),
    /// The position and the time of their last change, until the daemon has caught up or the timeout has expired.
    catch_up: Option<(u64, Time)>,
}

/// Belongs to the leader of one epoch.
#[derive(Default)]
pub(crate) struct AckTracker {
    /// The sequencer's positions, each with the time at which it was first sampled.
    samples: VecDeque<(u64, Time)>,
    /// By slot.
    daemons: Vec<DaemonState>,
}

impl AckTracker {
    pub fn record_position(&mut self, now: Time, sequencer: &Sequencer) {
        if self.samples.back().is_none_or(|&(position, _)| position < sequencer.position) {
            self.samples.push_back((sequencer.position, now));
        }
        let acked_count = self.samples.partition_point(|&(position, _)| position < sequencer.acked_floor);
        self.samples.drain(..acked_count.max(self.samples.len().saturating_sub(MAX_SAMPLE_COUNT)));
    }

    /// Returns how long ago the leader has applied `position`, or zero if it has not.
    pub fn measure_age(&self, context: &Context, position: u64) -> Duration {
        let sample = self.samples.get(self.samples.partition_point(|&(sampled, _)| sampled < position));
        sample.map_or(Duration::ZERO, |&(_, time)| context.measure_detector_time(time))
    }

    /// Starts and ends the catch-ups. `usual_lag` is the lag of a median follower.
    ///
    /// `was_late` tells whether a replica was late before this call. A daemon cannot catch up behind such an upstream, and
    /// its move is not the cause.
    pub fn update_catch_ups(
        &mut self,
        context: &Context,
        sequencer: &Sequencer,
        usual_lag: Duration,
        was_late: impl Fn(Slot) -> bool,
    ) {
        let max_lag = usual_lag + context.get_duration(Timeouts::NORMAL_LAG);
        let mut daemons = vec![DaemonState::default(); sequencer.acked_positions.len()];
        for (slot, daemon) in sequencer.iterate_active_daemons() {
            let numbers = (daemon.attachment_number, daemon.feed.map(|feed| feed.number));
            let previous = self.daemons.get(usize::from(slot)).copied().unwrap_or_default();
            let has_moved = previous.numbers != numbers && !was_late(daemon.upstream_slot);
            // A former follower is usually the cause of its own lag.
            let is_demoted = previous.numbers.1.is_some() && numbers.1.is_none();
            let catch_up = if has_moved { Some((sequencer.position, context.now)) } else { previous.catch_up };
            let acked_position = sequencer.acked_positions[usize::from(slot)];
            let is_running = |&(position, since): &(u64, Time)| {
                !is_demoted
                    && context.now - since < context.get_duration(Timeouts::MAX_CATCH_UP)
                    && (acked_position < position || self.measure_age(context, acked_position + 1) > max_lag)
            };
            daemons[usize::from(slot)] = DaemonState { numbers, catch_up: catch_up.filter(is_running) };
        }
        self.daemons = daemons;
    }

    pub fn is_catching_up(&self, slot: Slot) -> bool {
        self.daemons.get(usize::from(slot)).is_some_and(|daemon| daemon.catch_up.is_some())
    }

    pub fn count_catch_ups(&self) -> usize {
        self.daemons.iter().filter(|daemon| daemon.catch_up.is_some()).count()
    }
}
