//! How many of a reader's unread bytes are due to delays, and not to the reader.
//!
//! If no event is delayed by more than D, a reader that is as fast as its groups is behind by at most their events of D. At
//! least as many arrive within D of the delay's end. So the excuse is the largest *burst*: the delayed bytes in a sliding window of
//! that length. It is a maximum and not a sum, so recurring or lasting delays keep no slower reader.
//!
//! Three costs add to it, because the reader gets no idle time in return: pauses of its daemon, state views, and a missed refill.

use std::time::Duration;

use super::{Backlog, DeliveryClock, MIN_ALLOWED_LAG};

/// A shorter delay excuses no events that precede its report. A busy host pauses its daemon for that long.
pub const MIN_EXPLAINING_DELAY: Duration = Duration::from_millis(100);

/// The window advances in steps of this fraction of its length, and exceeds that length by up to one step.
const WINDOW_STEP_COUNT: usize = 4;

/// The backlog that *state views* can cause: those of a daemon's suspension, resumption or removal.
///
/// They are additional events, so no delay bounds the time that they take. But a reader that is as fast as its groups needs
/// no longer for a view than its groups need for as many bytes, or for one event. So each view counts with one later event.
#[derive(Clone, Copy, Debug, Default)]
pub struct ViewCredit {
    pub(super) view_count: u64,
    paired_event_count: u64,
    pub(super) byte_count: u64,
    /// Whether there was a view with any cause.
    pub has_view: bool,
}

impl ViewCredit {
    #[inline]
    pub fn record_event(&mut self, event_bytes: u64, is_state_view: bool) {
        if is_state_view {
            self.view_count += 1;
            self.byte_count += event_bytes;
        } else if self.paired_event_count < self.view_count {
            self.paired_event_count += 1;
            self.byte_count += event_bytes;
        }
    }
}

/// The values at the time from which the daemon's pauses count.
#[derive(Clone, Copy, Debug, Default)]
struct PauseBaseline {
    clock: DeliveryClock,
    taken_bytes: u64,
    burst_bytes: u64,
}

/// A connection's totals at the start of one step of the window.
#[derive(Clone, Copy, Debug, Default)]
struct WindowStep {
    delivered_bytes: u64,
    burst_bytes: u64,
}

/// The excuse since the reader last kept up.
#[derive(Clone, Copy, Debug, Default)]
pub struct ExcusedBytes {
    pub credit: ViewCredit,
    pub max_delay: Duration,
    /// The `running_time` at which a delay began or the excuse grew.
    pub extended_at: Duration,
    /// The most that waited here when the application found its socket empty, up to the limit. It waits for one more poll.
    pub missed_refill_bytes: u64,
    max_burst_bytes: u64,
    /// The total of the recent bytes that were unread when a delay became known. Its report can follow its first events.
    late_reported_bytes: u64,
    /// The oldest comes first.
    window_steps: [WindowStep; WINDOW_STEP_COUNT + 1],
    step_started_at: Duration,
    /// Whether the last check had a delay of [`MIN_EXPLAINING_DELAY`].
    is_delayed: bool,
    pause_baseline: PauseBaseline,
}

impl ExcusedBytes {
    pub fn new(clock: DeliveryClock) -> Self {
        let pause_baseline = PauseBaseline { clock, ..PauseBaseline::default() };
        Self { step_started_at: clock.running_time, pause_baseline, ..Self::default() }
    }

    pub fn count_burst_bytes(&self, backlog: &Backlog) -> u64 {
        backlog.burst_bytes + self.late_reported_bytes
    }

    fn count_window_bytes(&self, backlog: &Backlog) -> u64 {
        let start = self.window_steps[0];
        (self.count_burst_bytes(backlog) - start.burst_bytes).min(backlog.delivered_bytes - start.delivered_bytes)
    }

    /// Returns for how long the daemon was paused until `paused_time`, while the reader has not kept up.
    pub fn measure_pauses(&self, paused_time: Duration) -> Duration {
        paused_time.saturating_sub(self.pause_baseline.clock.paused_time)
    }

    /// Adds the events between two checks, which have had `previous` and `backlog`.
    pub fn record_bursts(&mut self, clock: DeliveryClock, previous: &Backlog, backlog: &Backlog) {
        let previous_totals =
            WindowStep { delivered_bytes: previous.delivered_bytes, burst_bytes: self.count_burst_bytes(previous) };
        let was_delayed = std::mem::replace(&mut self.is_delayed, clock.delay >= MIN_EXPLAINING_DELAY);
        let is_new_delay = self.is_delayed && !was_delayed;
        if is_new_delay {
            let recent_bytes = previous.delivered_bytes - self.window_steps[0].delivered_bytes;
            let unexcused_bytes = previous.unread_bytes.saturating_sub(self.get_byte_count(clock, previous));
            self.late_reported_bytes += unexcused_bytes.min(recent_bytes - self.count_window_bytes(previous));
        }
        let refill_bytes = previous.unread_bytes.min(previous.limit_bytes);
        if backlog.missed_refill_count > previous.missed_refill_count
            && refill_bytes > self.missed_refill_bytes
            && previous.unread_bytes <= previous.limit_bytes + self.get_byte_count(clock, previous)
        {
            (self.missed_refill_bytes, self.extended_at) = (refill_bytes, clock.running_time);
        }
        let burst_bytes = self.count_window_bytes(backlog);
        if is_new_delay
            || clock.delay > self.max_delay
            || burst_bytes > self.max_burst_bytes
            || backlog.credit.view_count > self.credit.view_count
        {
            self.extended_at = clock.running_time;
        }
        self.credit = backlog.credit;
        self.max_delay = self.max_delay.max(clock.delay);
        self.max_burst_bytes = self.max_burst_bytes.max(burst_bytes);
        let step_time = self.max_delay.max(MIN_ALLOWED_LAG) / WINDOW_STEP_COUNT as u32;
        let step_count = (clock.running_time - self.step_started_at).div_duration_f64(step_time) as usize;
        // The new bytes can have arrived just now, so they belong to the newest step.
        for _ in 0..step_count.min(self.window_steps.len()) {
            self.window_steps.rotate_left(1);
            self.window_steps[WINDOW_STEP_COUNT] = previous_totals;
            self.step_started_at = clock.running_time;
        }
    }

    /// The pauses count with what the reader would have taken meanwhile at its own rate, so a slower one still falls behind.
    pub fn get_byte_count(&self, clock: DeliveryClock, backlog: &Backlog) -> u64 {
        let baseline = self.pause_baseline;
        let paused_time = self.measure_pauses(clock.paused_time);
        let running_time = (clock.running_time - baseline.clock.running_time).max(MIN_ALLOWED_LAG);
        // The bytes of views understate the reader's rate.
        let taken_bytes = backlog.get_taken_bytes().saturating_sub(baseline.taken_bytes) + self.credit.byte_count;
        let pause_bytes = (taken_bytes as f64 * paused_time.div_duration_f64(running_time)) as u64;
        let other_burst_bytes =
            (self.count_burst_bytes(backlog) - baseline.burst_bytes).saturating_sub(self.max_burst_bytes);
        self.credit.byte_count + self.missed_refill_bytes + self.max_burst_bytes + pause_bytes.min(other_burst_bytes)
    }

    pub fn forget_pauses(&mut self, clock: DeliveryClock, backlog: &Backlog) {
        let (taken_bytes, burst_bytes) = (backlog.get_taken_bytes(), self.window_steps[0].burst_bytes);
        self.pause_baseline = PauseBaseline { clock, taken_bytes, burst_bytes };
    }

    /// Keeps only the burst of the present window.
    pub fn forget_bursts(&mut self, clock: DeliveryClock, backlog: &Backlog) {
        (self.credit, self.missed_refill_bytes) = (ViewCredit::default(), 0);
        self.max_delay = clock.delay;
        self.max_burst_bytes = self.count_window_bytes(backlog);
    }
}
