//! How long an event may wait for a reader because of delays.
//!
//! If no event is delayed by more than D, a reader that is as fast as its groups is never more than D behind their arrival.
//! That holds for any event sizes and any speed of the catch-up, whereas no count of bytes bounds its backlog.

use std::time::Duration;

use super::excused_bytes::MIN_EXPLAINING_DELAY;
use super::{Backlog, Checkpoint, DeliveryClock, MIN_ALLOWED_LAG};

/// [`MIN_ALLOWED_LAG`], plus the highest delay and the daemon's pauses since the reader last kept up.
#[derive(Clone, Copy, Debug, Default)]
pub struct AllowedLag {
    /// It is set the bytes of the view credit before the newest event.
    credited_checkpoint: Checkpoint,
    max_delay: Duration,
    /// The `paused_time` when the reader last kept up.
    initial_paused_time: Duration,
    /// The `running_time` at which `max_delay` rose, a state view arrived, or the reader used half of [`MIN_ALLOWED_LAG`].
    extended_at: Duration,
    view_count: u64,
}

impl AllowedLag {
    pub fn new(clock: DeliveryClock) -> Self {
        Self { credited_checkpoint: Checkpoint::new(clock), initial_paused_time: clock.paused_time, ..Self::default() }
    }

    /// A pause after `checkpoint` delays only later events, so a stalled reader gains nothing from it.
    fn get_duration(&self, checkpoint: Checkpoint) -> Duration {
        MIN_ALLOWED_LAG + self.max_delay + checkpoint.paused_time.saturating_sub(self.initial_paused_time)
    }

    /// `checkpoint` is the reader's at the previous check, and `wait` has passed for its events since then.
    pub fn update_duration(&mut self, clock: DeliveryClock, backlog: &Backlog, checkpoint: Checkpoint, wait: Duration) {
        let (taken_bytes, delay) = (backlog.get_taken_bytes(), clock.delay + clock.extra_lag);
        let has_new_view = backlog.credit.view_count > self.view_count;
        self.view_count = backlog.credit.view_count;
        if delay > self.max_delay || has_new_view || checkpoint.wait > MIN_ALLOWED_LAG / 2 {
            self.extended_at = clock.running_time;
        }
        self.max_delay = self.max_delay.max(delay);
        // A library that has read ahead takes nothing until its application has caught up, so one short wait shows little.
        if taken_bytes >= checkpoint.offset && clock.running_time - self.extended_at > self.get_duration(checkpoint) {
            (self.max_delay, self.initial_paused_time) = (delay, checkpoint.paused_time);
        }
        let credited_offset = backlog.delivered_bytes - backlog.credit.byte_count;
        self.credited_checkpoint.update_wait(taken_bytes, wait, credited_offset, clock);
    }

    /// Whether a delay or a state view can explain a backlog of any size.
    pub fn is_extended(&self, checkpoint: Checkpoint) -> bool {
        self.get_duration(checkpoint) >= MIN_ALLOWED_LAG + MIN_EXPLAINING_DELAY || self.view_count > 0
    }

    /// Only a reader that `has_read` gets the credit for state views.
    pub fn is_exceeded(&self, checkpoint: Checkpoint, has_read: bool) -> bool {
        let checkpoint = if has_read && self.view_count > 0 { self.credited_checkpoint } else { checkpoint };
        checkpoint.wait > self.get_duration(checkpoint)
    }
}
