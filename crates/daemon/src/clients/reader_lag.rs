//! The rule for slow readers, as a pure function. See `journal/slow-reader-rule.md`.
//!
//! A reader is disconnected when its unread events exceed its limit, and one of them has waited for it for longer than the
//! *allowed lag*. That is [`MIN_ALLOWED_LAG`], plus the highest delay of the deliveries and the daemon's own pauses since
//! the reader last kept up. If no event is delayed by more than D, a reader that is as fast as its groups is never more than
//! D behind their arrival. A slower one falls behind without a bound.
//!
//! Only the wait of one event is measured, the *checkpoint*. Once the reader has taken it, the newest event replaces it.
//! A measured wait is therefore never too long, and the oldest event's wait is at most twice the allowed lag.

use std::time::Duration;

/// It also covers the delays that are too short for a report, and the time that a report can follow its first events.
pub const MIN_ALLOWED_LAG: Duration = Duration::from_secs(1);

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
    pub is_over_limit: bool,
    /// Whether the unread events wait for the reader, and not for the daemon's copies.
    pub awaits_reader: bool,
}

/// What the rule retains of one reader between two checks.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReaderLag {
    /// The `delivered_bytes` and the `paused_time` at which the checkpoint was set.
    checkpoint_bytes: u64,
    checkpoint_paused_time: Duration,
    checkpoint_wait: Duration,
    /// The `running_time` of the last check, if the events then awaited the reader.
    awaited_since: Option<Duration>,
    /// The highest `delay` since the reader last kept up, and the `paused_time` then.
    max_delay: Duration,
    initial_paused_time: Duration,
    /// The `running_time` at which `max_delay` last rose, or the reader last used half of [`MIN_ALLOWED_LAG`].
    extended_at: Duration,
}

#[derive(Debug)]
pub struct SlowReader;

impl ReaderLag {
    pub fn new(clock: DeliveryClock) -> Self {
        Self { checkpoint_paused_time: clock.paused_time, initial_paused_time: clock.paused_time, ..Self::default() }
    }

    /// A pause after the checkpoint delays only later events, so a stalled reader gains nothing from it.
    fn get_allowed_lag(&self) -> Duration {
        MIN_ALLOWED_LAG + self.max_delay + (self.checkpoint_paused_time - self.initial_paused_time)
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
    if taken_bytes >= lag.checkpoint_bytes {
        // A library that has read ahead takes nothing until its application has caught up, so one short wait shows little.
        let has_kept_up = clock.running_time - lag.extended_at > lag.get_allowed_lag();
        if has_kept_up {
            lag.max_delay = clock.delay;
            lag.initial_paused_time = lag.checkpoint_paused_time;
        }
        lag.checkpoint_bytes = backlog.delivered_bytes;
        lag.checkpoint_paused_time = clock.paused_time;
        lag.checkpoint_wait = Duration::ZERO;
    } else if let Some(since) = lag.awaited_since {
        lag.checkpoint_wait += clock.running_time - since;
    }
    if lag.checkpoint_wait > MIN_ALLOWED_LAG / 2 {
        lag.extended_at = clock.running_time;
    }
    lag.awaited_since = backlog.awaits_reader.then_some(clock.running_time);
    if backlog.is_over_limit && lag.checkpoint_wait > lag.get_allowed_lag() { Err(SlowReader) } else { Ok(lag) }
}

#[cfg(test)]
mod tests;
