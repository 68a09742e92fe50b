//! How long each suspended daemon has made no progress. See `journal/failure-detection.md`.

use std::time::Duration;

use hashbrown::HashMap;

use crate::Time;
use crate::base::daemon_set::Slot;
use crate::format::timeouts::MAX_BACKOFF_FAILURE_COUNT;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// In stall timeouts: how long a daemon that advances, but does not catch up, keeps one upstream.
const SLOW_ATTACHMENT_TIMEOUT_COUNT: u32 = 12;
/// During a transfer, or after repeated lateness, that time quadruples with each move, at most this often.
const MAX_BACKOFF_EXPONENT: u32 = 4;

/// A value of the sequencer, and since when it has been that.
struct Observation {
    value: u64,
    since: Time,
}

impl Observation {
    fn update_value(&mut self, now: Time, value: u64) {
        if value != self.value {
            *self = Self { value, since: now };
        }
    }
}

struct Progress {
    incarnation: u64,
    /// A wait for a payload has its own timeout, and does not count toward that of an earlier or later failure.
    is_waiting: bool,
    /// Whether it has been late repeatedly. A move restarts its backoff, which can exceed the interval between moves.
    is_often_late: bool,
    /// The observed changes of `attachment_number`.
    move_count: u32,
    attachment_number: Observation,
    /// It also grows while the daemon is current, or receives bytes that do not yet advance `position`.
    ack_count: Observation,
    position: Observation,
    /// How long `ack_count` had been unchanged before `ack_count.since`, according to this replica's snapshot.
    inherited_time: Duration,
}

#[derive(Default)]
pub(crate) struct ProgressTracker {
    progress: HashMap<Slot, Progress>,
}

impl ProgressTracker {
    /// Continues the times of [`Self::list_stall_times`], so that a change of upstream does not postpone a removal.
    pub fn from_stall_times(now: Time, sequencer: &Sequencer, stall_times: &[(Slot, Duration)]) -> Self {
        let mut tracker = Self::default();
        tracker.update_progress(now, sequencer);
        for (slot, stall_time) in stall_times {
            tracker.progress.get_mut(slot).into_iter().for_each(|progress| progress.inherited_time = *stall_time);
        }
        tracker
    }

    /// Returns for how long each suspended daemon has acknowledged nothing to a working ring.
    pub fn list_stall_times(&mut self, context: &Context, sequencer: &Sequencer) -> Vec<(Slot, Duration)> {
        self.update_progress(context.now, sequencer);
        let compute_stall_time =
            |progress: &Progress| context.measure_detector_time(progress.ack_count.since) + progress.inherited_time;
        let slots = sequencer.suspended_daemons.iterate_slots();
        slots.map(|slot| (slot, compute_stall_time(&self.progress[&slot]))).collect()
    }

    pub fn clear_progress(&mut self) {
        self.progress.clear();
    }

    pub fn update_progress(&mut self, now: Time, sequencer: &Sequencer) {
        self.progress.retain(|&slot, progress| {
            sequencer.suspended_daemons.contains(slot)
                && sequencer.get_daemon(slot).identity.incarnation == progress.incarnation
                && sequencer.waiting_daemons.contains(slot) == progress.is_waiting
        });
        for slot in sequencer.suspended_daemons.iterate_slots() {
            let (daemon, position) = (sequencer.get_daemon(slot), sequencer.acked_positions[usize::from(slot)]);
            let progress = self.progress.entry(slot).or_insert_with(|| Progress {
                incarnation: daemon.identity.incarnation,
                is_waiting: sequencer.waiting_daemons.contains(slot),
                is_often_late: daemon.was_late && daemon.failure_count > MAX_BACKOFF_FAILURE_COUNT,
                move_count: 0,
                attachment_number: Observation { value: daemon.attachment_number, since: now },
                ack_count: Observation { value: daemon.ack_count, since: now },
                position: Observation { value: position, since: now },
                inherited_time: Duration::ZERO,
            });
            if progress.ack_count.value != daemon.ack_count {
                progress.inherited_time = Duration::ZERO;
            }
            progress.move_count += u32::from(progress.attachment_number.value != daemon.attachment_number);
            progress.attachment_number.update_value(now, daemon.attachment_number);
            progress.ack_count.update_value(now, daemon.ack_count);
            // In an idle cluster, a current daemon can only repeat its position.
            if position == sequencer.position {
                progress.position = Observation { value: position, since: progress.ack_count.since };
            } else {
                progress.position.update_value(now, position);
            }
        }
    }

    /// Returns how often the daemon has moved during its present suspension.
    pub fn get_move_count(&self, slot: Slot) -> u32 {
        self.progress.get(&slot).map_or(0, |progress| progress.move_count)
    }

    /// The time that counts toward `removal_timeout`.
    pub fn get_stall_time(&self, context: &Context, slot: Slot) -> Duration {
        self.progress.get(&slot).map_or(Duration::ZERO, |progress| {
            let Progress { attachment_number, ack_count, position, .. } = progress;
            // Each upstream starts at `position`, so a daemon could otherwise receive the same bytes indefinitely.
            let time_until_move = context.detector_clock.measure_interval(position.since, attachment_number.since);
            let is_repeating = time_until_move > context.config.settings.removal_timeout;
            let since = if is_repeating { position.since } else { ack_count.since };
            context.measure_detector_time(since) + progress.inherited_time
        })
    }

    /// Whether the daemon has stalled with its upstream for `timeout`, or has long failed to catch up there.
    /// `is_transferring` is from its request. Its acknowledgements can then be further apart than `timeout`.
    pub fn needs_other_upstream(
        &self,
        context: &Context,
        slot: Slot,
        timeout: Duration,
        is_transferring: bool,
    ) -> bool {
        let Some(progress) = self.progress.get(&slot) else { return false };
        let [attachment_age, ack_age, position_age] =
            [&progress.attachment_number, &progress.ack_count, &progress.position]
                .map(|each| context.measure_detector_time(each.since));
        // The path from the first upstream may have caused the suspension, so slow progress does not count there.
        let is_first = progress.move_count == 0;
        let is_stalled = attachment_age > timeout
            && if is_first { position_age > timeout } else { ack_age > timeout && !is_transferring };
        // Each move that has not helped makes it likelier that the slow link is the daemon's own.
        let has_backoff = is_transferring || progress.is_often_late;
        let backoff_exponent = if has_backoff { progress.move_count.min(MAX_BACKOFF_EXPONENT) } else { 0 };
        let is_slow = attachment_age > SLOW_ATTACHMENT_TIMEOUT_COUNT * 4u32.pow(backoff_exponent) * timeout;
        // A move just after an advance discards little.
        is_stalled || (is_slow && position_age < timeout)
    }
}
