//! The rule for slow readers, as a pure function. See `journal/slow-reader-rule.md`.
//!
//! A reader is disconnected when its unread events exceed its limit, and one of them has waited for it for longer than the
//! *allowed lag*. That is [`MIN_ALLOWED_LAG`], plus the highest delay of the deliveries and the daemon's own pauses since
//! the reader last kept up. If no event is delayed by more than D, a reader that is as fast as its groups is never more than
//! D behind their arrival. A slower one falls behind without a bound.
//!
//! Only the wait of one event is measured, the *checkpoint*. Once the reader has taken it, the newest event replaces it.
//! A measured wait is therefore never too long, and the oldest event's wait is at most twice the allowed lag.
//!
//! A reader that reads may in addition be behind by its [`ViewCredit`].
//!
//! Without a known delay, the limit also bounds the bytes: the backlog of a stalled reader *overflows* at its limit,
//! and is discarded. A report of a delay can follow its first events, so the disconnect waits until the reader's next read.

use std::time::Duration;

/// It also covers the delays that are too short for a report, and the time that a report can follow its first events.
pub const MIN_ALLOWED_LAG: Duration = Duration::from_secs(1);
/// A shorter time without a read is no stall.
const MIN_STALL_TIME: Duration = Duration::from_millis(20);
/// A shorter delay explains no overflow. A busy host pauses its daemon for that long.
pub const MIN_EXPLAINING_DELAY: Duration = Duration::from_millis(100);
/// A smaller backlog does not overflow, because a delay that is too short for a report can exceed a small limit.
const MIN_OVERFLOW_BYTES: u64 = 1 << 20;

/// The daemon's times, which all readers share.
#[derive(Clone, Copy, Debug, Default)]
pub struct DeliveryClock {
    /// The total time for which the daemon has run.
    pub running_time: Duration,
    /// The total time for which it was paused. A socket gets no refill meanwhile.
    pub paused_time: Duration,
    /// How long the events that arrive now can have been delayed.
    pub delay: Duration,
}

/// One connection's events at one time.
#[derive(Clone, Copy, Debug)]
pub struct Backlog {
    /// The size of all events so far.
    pub delivered_bytes: u64,
    pub unread_bytes: u64,
    pub credit: ViewCredit,
    pub is_over_limit: bool,
    /// Whether the unread events wait for the reader, and not for the daemon's copies.
    pub awaits_reader: bool,
}

/// The backlog that *state views* can cause: those of a daemon's suspension, resumption or removal.
///
/// They are additional events, so no delay bounds the time that they take. But a reader that is as fast as its groups needs
/// no longer for a view than its groups need for as many bytes, or for one event. So each view counts with one later event.
#[derive(Clone, Copy, Debug, Default)]
pub struct ViewCredit {
    view_count: u64,
    paired_event_count: u64,
    byte_count: u64,
    /// The size of the events after the last view.
    later_bytes: u64,
}

impl ViewCredit {
    #[inline]
    pub fn record_event(&mut self, event_bytes: u64, is_state_view: bool) {
        self.later_bytes = if is_state_view { 0 } else { self.later_bytes + event_bytes };
        if is_state_view {
            self.view_count += 1;
            self.byte_count += event_bytes;
        } else if self.paired_event_count < self.view_count {
            self.paired_event_count += 1;
            self.byte_count += event_bytes;
        }
    }
}

/// A byte offset in a connection's events, and how long it has waited for the reader.
#[derive(Clone, Copy, Debug, Default)]
struct Checkpoint {
    offset: u64,
    /// The `paused_time` at which it was set.
    paused_time: Duration,
    wait: Duration,
}

impl Checkpoint {
    /// Adds `wait`, or moves to `next_offset` if `taken_bytes` has reached this one.
    fn update_wait(&mut self, taken_bytes: u64, wait: Duration, next_offset: u64, clock: DeliveryClock) {
        if taken_bytes >= self.offset {
            *self = Self { offset: next_offset, paused_time: clock.paused_time, wait: Duration::ZERO };
        } else {
            self.wait += wait;
        }
    }
}

/// What the rule retains of one reader between two checks.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReaderLag {
    checkpoint: Checkpoint,
    /// It is set the bytes of `credit` before the newest event.
    credited_checkpoint: Checkpoint,
    /// The values at the last check.
    credit: ViewCredit,
    taken_bytes: u64,
    has_overflowed: bool,
    /// Whether the reader has taken an awaiting event or all views since the credit began. A stalled reader gets no credit.
    has_read: bool,
    /// How long events have waited for the reader since it last took one.
    stall_time: Duration,
    /// The `running_time` of the last check, if the events then awaited the reader.
    awaited_since: Option<Duration>,
    /// The highest `delay` since the reader last kept up, and the `paused_time` then.
    max_delay: Duration,
    initial_paused_time: Duration,
    /// The `running_time` at which `max_delay` rose, a state view arrived, or the reader used half of [`MIN_ALLOWED_LAG`].
    extended_at: Duration,
}

#[derive(Debug)]
pub struct SlowReader;

impl ReaderLag {
    pub fn new(clock: DeliveryClock) -> Self {
        let checkpoint = Checkpoint { paused_time: clock.paused_time, ..Checkpoint::default() };
        Self { checkpoint, credited_checkpoint: checkpoint, initial_paused_time: clock.paused_time, ..Self::default() }
    }

    /// Returns the credit that remains after a check. It ends once the reader has kept up.
    pub fn get_credit(&self) -> ViewCredit {
        self.credit
    }

    /// A pause after `checkpoint` delays only later events, so a stalled reader gains nothing from it.
    fn get_allowed_lag(&self, checkpoint: Checkpoint) -> Duration {
        MIN_ALLOWED_LAG + self.max_delay + checkpoint.paused_time.saturating_sub(self.initial_paused_time)
    }

    fn has_unexplained_overflow(&self) -> bool {
        self.has_overflowed
            && self.stall_time >= MIN_STALL_TIME
            && self.get_allowed_lag(self.checkpoint) < MIN_ALLOWED_LAG + MIN_EXPLAINING_DELAY
            && self.credit.view_count == 0
    }
}

/// Returns the state for the next check, or that the reader must be disconnected.
#[inline]
pub fn check_reader_lag(mut lag: ReaderLag, clock: DeliveryClock, backlog: Backlog) -> Result<ReaderLag, SlowReader> {
    if clock.delay > lag.max_delay {
        lag.max_delay = clock.delay;
        lag.extended_at = clock.running_time;
    }
    let taken_bytes = backlog.delivered_bytes.saturating_sub(backlog.unread_bytes);
    let has_progress = taken_bytes > lag.taken_bytes;
    let wait = lag.awaited_since.map_or(Duration::ZERO, |since| clock.running_time - since);
    lag.stall_time += wait;
    if has_progress && lag.has_unexplained_overflow() {
        return Err(SlowReader);
    }
    lag.stall_time = if has_progress { Duration::ZERO } else { lag.stall_time };
    lag.has_overflowed = backlog.is_over_limit && backlog.unread_bytes > MIN_OVERFLOW_BYTES;
    lag.has_read |= lag.awaited_since.is_some() && has_progress;
    if backlog.credit.view_count > lag.credit.view_count {
        lag.has_read &= lag.credit.view_count > 0;
        lag.extended_at = clock.running_time;
    }
    // A library that reads ahead can take every view before one has awaited it.
    lag.has_read |= backlog.unread_bytes <= backlog.credit.later_bytes;
    lag.credit = backlog.credit;
    lag.taken_bytes = taken_bytes;
    // A library that has read ahead takes nothing until its application has caught up, so one short wait shows little.
    let has_kept_up = taken_bytes >= lag.checkpoint.offset
        && clock.running_time - lag.extended_at > lag.get_allowed_lag(lag.checkpoint);
    if has_kept_up {
        lag.max_delay = clock.delay;
        lag.initial_paused_time = lag.checkpoint.paused_time;
        lag.credit = ViewCredit::default();
    }
    lag.checkpoint.update_wait(taken_bytes, wait, backlog.delivered_bytes, clock);
    lag.credited_checkpoint.update_wait(taken_bytes, wait, backlog.delivered_bytes - lag.credit.byte_count, clock);
    if lag.checkpoint.wait > MIN_ALLOWED_LAG / 2 {
        lag.extended_at = clock.running_time;
    }
    lag.awaited_since = backlog.awaits_reader.then_some(clock.running_time);
    let has_credit = lag.credit.view_count > 0 && lag.has_read;
    let checkpoint = if has_credit { lag.credited_checkpoint } else { lag.checkpoint };
    if backlog.is_over_limit && checkpoint.wait > lag.get_allowed_lag(checkpoint) { Err(SlowReader) } else { Ok(lag) }
}

#[cfg(test)]
mod tests;
