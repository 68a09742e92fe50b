//! The rule for slow readers, without any I/O. See `journal/slow-reader-rule.md`.
//!
//! The bytes of a burst that a delay has caused are [*excused*](ExcusedBytes). A reader is disconnected when its other unread
//! events exceed its limit, and one of them has waited for it for longer than [`MIN_ALLOWED_LAG`].
//!
//! Only the wait of one event is measured, the *checkpoint*. Once the reader has taken it, the newest event replaces it.
//! A measured wait is therefore never too long, and the oldest event's wait is at most twice the measured one.
//!
//! Within that time, the backlog of a stalled reader *overflows* at the same size, and is discarded. A report of a delay can
//! follow its first events, so the disconnect waits until the reader's next read.
//!
//! A reader that takes nothing has its excuse only until its stall timeout.
//!
//! None of that disconnects a reader within its [`AllowedLag`], unless it has taken nothing and its undelayed events alone exceed
//! its limit. They would do so without the delay too.

use std::time::Duration;

use allowed_lag::AllowedLag;
use excused_bytes::ExcusedBytes;
pub use excused_bytes::ViewCredit;

mod allowed_lag;
mod excused_bytes;

/// It also covers the delays that are too short for a report, and the time that a report can follow its first events.
pub const MIN_ALLOWED_LAG: Duration = Duration::from_secs(1);
/// A shorter time without a read is no stall.
const MIN_STALL_TIME: Duration = Duration::from_millis(20);
/// A reader that a burst has put above its limit must begin to read within this time.
const FIRST_READ_TIMEOUT: Duration = Duration::from_secs(5);
/// An origin reports no shorter delay.
const MAX_UNREPORTED_DELAY: Duration = Duration::from_millis(500);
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
    /// What a daemon's change of state adds to the allowed lag besides `delay`.
    pub extra_lag: Duration,
    /// Near the receive budget, short queues cause the backlog of a reader that polls, so none overflows.
    pub has_short_queues: bool,
}

/// One connection's events at one time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backlog {
    /// The size of all events so far.
    pub delivered_bytes: u64,
    /// The part of that which can belong to a burst: the events that have arrived with a delay, and views.
    pub burst_bytes: u64,
    pub unread_bytes: u64,
    pub credit: ViewCredit,
    /// The receive limit, or `unread_bytes` if a single event exceeds it.
    pub limit_bytes: u64,
    /// How many bytes the kernel can take without a read by the client.
    pub socket_buffer_bytes: u64,
    /// The application's position, if its library reports one. It advances while the library has events buffered.
    pub consumed_bytes: u64,
    /// How often the application has found its socket empty while events waited here.
    pub missed_refill_count: u64,
    /// Whether the unread events wait for the reader, and not for the daemon's copies.
    pub awaits_reader: bool,
}

impl Backlog {
    fn get_taken_bytes(&self) -> u64 {
        self.delivered_bytes.saturating_sub(self.unread_bytes)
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
    fn new(clock: DeliveryClock) -> Self {
        Self { paused_time: clock.paused_time, ..Self::default() }
    }

    /// Adds `wait`, or moves to `next_offset` if `taken_bytes` has reached this one.
    fn update_wait(&mut self, taken_bytes: u64, wait: Duration, next_offset: u64, clock: DeliveryClock) {
        if taken_bytes >= self.offset {
            *self = Self { offset: next_offset, ..Self::new(clock) };
        } else {
            self.wait += wait;
        }
    }
}

/// The rate at which a reader has taken events recently.
#[derive(Clone, Copy, Debug, Default)]
struct ReadRate {
    /// The last two samples. A delay lowers one of them.
    bytes_per_second: [f64; 2],
    /// The `running_time` and the taken bytes at the last sample.
    sampled_at: Duration,
    taken_bytes: u64,
}

impl ReadRate {
    fn record_taken_bytes(&mut self, running_time: Duration, taken_bytes: u64) {
        let elapsed = running_time - self.sampled_at;
        if elapsed >= MIN_ALLOWED_LAG {
            let rate = taken_bytes.saturating_sub(self.taken_bytes) as f64 / elapsed.as_secs_f64();
            *self = Self { bytes_per_second: [self.bytes_per_second[1], rate], sampled_at: running_time, taken_bytes };
        }
    }

    fn estimate_bytes(&self, duration: Duration) -> u64 {
        (self.bytes_per_second[0].max(self.bytes_per_second[1]) * duration.as_secs_f64()) as u64
    }
}

/// What the rule retains of one reader between two checks.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReaderLag {
    allowed_lag: AllowedLag,
    excused: ExcusedBytes,
    read_rate: ReadRate,
    /// It shows whether the reader keeps up.
    checkpoint: Checkpoint,
    /// For this one, the excused bytes count as taken.
    excused_checkpoint: Checkpoint,
    /// The input of the last check.
    backlog: Backlog,
    /// The `delivered_bytes` at which the excuse last ended, and whether the reader has read since then.
    initial_offset: u64,
    has_read: bool,
    /// The total of the delayed bytes before `initial_offset`.
    initial_burst_bytes: u64,
    /// Whether the clock has had that value since then.
    has_short_queues: bool,
    /// A later pause delays only later events, so a stalled reader gains nothing from it.
    paused_time_at_read: Duration,
    /// How long events have waited for the reader since it last took one, and the part of that above its limit.
    stall_time: Duration,
    over_limit_stall_time: Duration,
    /// The `running_time` of the last check, and of the last one at which the reader had used half of [`MIN_ALLOWED_LAG`].
    checked_at: Duration,
    lagged_at: Duration,
}

#[derive(Debug)]
pub struct SlowReader;

impl ReaderLag {
    pub fn new(clock: DeliveryClock) -> Self {
        let read_rate = ReadRate { sampled_at: clock.running_time, ..ReadRate::default() };
        Self {
            allowed_lag: AllowedLag::new(clock),
            checkpoint: Checkpoint::new(clock),
            excused: ExcusedBytes::new(clock),
            read_rate,
            checked_at: clock.running_time,
            ..Self::default()
        }
    }

    /// Returns the credit that remains after a check. It ends once the reader has kept up.
    pub fn get_credit(&self) -> ViewCredit {
        self.excused.credit
    }

    /// Whether the reader has taken nothing, and the undelayed events of `backlog` exceed its limit.
    fn has_stalled_above_limit(&self, backlog: &Backlog) -> bool {
        let delayed_bytes = self.excused.count_burst_bytes(backlog).saturating_sub(self.initial_burst_bytes);
        !self.has_read && backlog.unread_bytes > backlog.limit_bytes + backlog.credit.byte_count + delayed_bytes
    }

    /// Whether `backlog` has overflowed in the present stall.
    fn has_overflowed(&self, backlog: &Backlog, excused_bytes: u64) -> bool {
        let is_explained = self.allowed_lag.is_extended(self.checkpoint) && !self.has_stalled_above_limit(backlog);
        if self.stall_time < MIN_STALL_TIME || self.has_short_queues || is_explained {
            return false;
        }
        // What exceeds the usual traffic of the stall can be the burst of an unreported delay.
        let burst_bytes = backlog.unread_bytes.saturating_sub(self.read_rate.estimate_bytes(self.stall_time));
        let unreported_bytes = burst_bytes.min(self.read_rate.estimate_bytes(MAX_UNREPORTED_DELAY));
        backlog.unread_bytes > backlog.limit_bytes.max(MIN_OVERFLOW_BYTES) + excused_bytes.max(unreported_bytes)
    }

    fn has_exceeded_stall_timeout(&self) -> bool {
        let (Backlog { unread_bytes, limit_bytes, .. }, credit) = (self.backlog, self.excused.credit);
        let has_long_timeout = credit.has_view || self.excused.missed_refill_bytes > 0;
        let timeout = self.excused.max_delay + if has_long_timeout { FIRST_READ_TIMEOUT } else { MIN_ALLOWED_LAG };
        if self.has_read {
            // A library that has read a burst ahead takes nothing until its application has caught up.
            return self.over_limit_stall_time > timeout + self.excused.measure_pauses(self.paused_time_at_read)
                && unread_bytes > limit_bytes + credit.byte_count;
        }
        // A small backlog can have a low rate, at which a socket shows a read only after several seconds.
        let max_timeout = if unread_bytes > MIN_OVERFLOW_BYTES { FIRST_READ_TIMEOUT } else { Duration::MAX };
        self.over_limit_stall_time > timeout.min(max_timeout)
    }
}

/// Updates `lag`, and fails if the reader must be disconnected.
#[inline]
pub fn check_reader_lag(lag: &mut ReaderLag, clock: DeliveryClock, backlog: Backlog) -> Result<(), SlowReader> {
    let previous = std::mem::replace(&mut lag.backlog, backlog);
    let elapsed = clock.running_time - std::mem::replace(&mut lag.checked_at, clock.running_time);
    let wait = if previous.awaits_reader { elapsed } else { Duration::ZERO };
    let taken_bytes = backlog.get_taken_bytes();
    let has_taken = taken_bytes > previous.get_taken_bytes();
    let has_consumed = backlog.consumed_bytes > previous.consumed_bytes;

    let previous_burst_bytes = lag.excused.count_burst_bytes(&previous);
    lag.allowed_lag.update_duration(clock, &backlog, lag.checkpoint, wait);
    lag.excused.record_bursts(clock, &previous, &backlog);
    let excused_bytes = lag.excused.get_byte_count(clock, &backlog);
    lag.stall_time += wait;
    lag.over_limit_stall_time += if previous.unread_bytes > previous.limit_bytes { wait } else { Duration::ZERO };
    lag.has_short_queues |= clock.has_short_queues;
    if has_taken && lag.has_overflowed(&previous, excused_bytes) {
        return Err(SlowReader);
    }
    lag.read_rate.record_taken_bytes(clock.running_time, taken_bytes);
    if has_taken || has_consumed {
        (lag.stall_time, lag.over_limit_stall_time) = (Duration::ZERO, Duration::ZERO);
        lag.paused_time_at_read = clock.paused_time;
    }
    lag.has_read |= has_consumed
        || (has_taken && previous.awaits_reader)
        || taken_bytes > lag.initial_offset + backlog.socket_buffer_bytes;

    // A library that has read ahead takes nothing until its application has caught up, so one short wait shows little.
    let read_ahead_time = FIRST_READ_TIMEOUT + lag.excused.max_delay;
    if taken_bytes >= lag.checkpoint.offset && clock.running_time - lag.lagged_at > read_ahead_time {
        lag.excused.forget_pauses(clock, &backlog);
        if clock.running_time - lag.excused.extended_at > read_ahead_time {
            lag.excused.forget_bursts(clock, &backlog);
            (lag.initial_offset, lag.has_read) = (previous.delivered_bytes.max(taken_bytes), false);
            lag.initial_burst_bytes = previous_burst_bytes;
            lag.has_short_queues = clock.has_short_queues;
        }
    }
    lag.checkpoint.update_wait(taken_bytes, wait, backlog.delivered_bytes, clock);
    lag.excused_checkpoint.update_wait(taken_bytes + excused_bytes, wait, backlog.delivered_bytes, clock);
    if lag.checkpoint.wait > MIN_ALLOWED_LAG / 2 {
        lag.lagged_at = clock.running_time;
    }
    let is_slow =
        backlog.unread_bytes > backlog.limit_bytes + excused_bytes && lag.excused_checkpoint.wait > MIN_ALLOWED_LAG;
    let has_no_allowance =
        lag.allowed_lag.is_exceeded(lag.checkpoint, lag.has_read) || lag.has_stalled_above_limit(&backlog);
    if has_no_allowance && (is_slow || lag.has_exceeded_stall_timeout()) { Err(SlowReader) } else { Ok(()) }
}

#[cfg(test)]
mod tests;
