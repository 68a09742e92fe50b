//! Measures how long the daemon's deliveries are delayed, so that the [rule for slow readers](super::reader_lag) can excuse them.
//!
//! Delayed events arrive at the speed of the link, which no reader has to match. The delay is the sum of three parts: the
//! lag of this daemon's stream, the longest delay that an origin reports, and the unreported delay of a daemon's change of
//! state. Each part falls by one second per second once its cause has ended, so it is stored as the time at which it is 0.

use std::time::Duration;

use hashbrown::HashMap;
use ordercast_core::Time;
use ordercast_core::status::{Event, State};

use super::ClientServer;
use super::reader_lag::{DeliveryClock, MIN_ALLOWED_LAG};

/// The clients of a restarted daemon send their buffered messages within this time of its removal. Nobody reports that delay.
const MAX_RESEND_TIME: Duration = Duration::from_secs(5);
/// While the deliveries have this delay, the daemon prefers shared frames.
const MIN_SHARING_DELAY: Duration = Duration::from_millis(250);
/// A daemon's change of state causes a view in each group of its clients at once. It extends the allowed lag by this time.
const STATE_VIEW_DELAY: Duration = Duration::from_secs(5);
/// An iteration that starts later than this after its deadline shows a pause of the process.
pub const MAX_ITERATION_DELAY: Duration = Duration::from_millis(10);

pub struct DeliveryDelay {
    clock: DeliveryClock,
    updated_at: Time,
    /// The stream has delivered the events that were ordered before this time.
    current_at: Time,
    /// The highest age of `current_at` since [`ClientServer::take_max_lag`].
    max_lag: Duration,
    /// By daemon name, the delays that have not ended.
    origin_delays: HashMap<String, Duration>,
    max_origin_delay: Duration,
    stream_delay_end: Time,
    origin_delay_end: Time,
    state_change_delay_end: Time,
    view_delay_end: Time,
    sharing_end: Time,
}

impl DeliveryDelay {
    pub fn new(now: Time) -> Self {
        Self {
            clock: DeliveryClock::default(),
            updated_at: now,
            current_at: now,
            max_lag: Duration::ZERO,
            origin_delays: HashMap::new(),
            max_origin_delay: Duration::ZERO,
            stream_delay_end: now,
            origin_delay_end: now,
            state_change_delay_end: now,
            view_delay_end: now,
            sharing_end: now,
        }
    }

    #[inline]
    pub fn get_clock(&self) -> DeliveryClock {
        self.clock
    }

    /// Whether many readers can have the same backlog of a recent burst.
    #[inline]
    pub fn has_recent_burst(&self) -> bool {
        self.updated_at < self.sharing_end.max(self.view_delay_end)
    }

    fn update_delay(&mut self) {
        let now = self.updated_at;
        self.max_lag = self.max_lag.max(now - self.current_at);
        self.stream_delay_end = self.stream_delay_end.max(now + (now - self.current_at));
        self.origin_delay_end = self.origin_delay_end.max(now + self.max_origin_delay);
        let state_change_delay = (self.state_change_delay_end - now).min(MIN_ALLOWED_LAG);
        self.clock.delay = (self.stream_delay_end - now) + (self.origin_delay_end - now) + state_change_delay;
        self.clock.extra_lag = (self.view_delay_end - now).saturating_sub(state_change_delay);
        self.sharing_end = self.sharing_end.max(now + self.clock.delay.saturating_sub(MIN_SHARING_DELAY));
    }

    fn update_max_origin_delay(&mut self) {
        self.max_origin_delay = self.origin_delays.values().copied().max().unwrap_or_default();
        self.update_delay();
    }
}

impl ClientServer {
    /// Starts each iteration, and returns for how long the process was paused. `deadline` is when the iteration was due.
    pub fn update_delivery_delay(&mut self, now: Time, deadline: Time, state: State) -> Duration {
        self.delivery_delay.clock.has_short_queues = self.is_near_receive_budget();
        let delay = &mut self.delivery_delay;
        let previous_time = std::mem::replace(&mut delay.updated_at, now);
        let pause = (now - deadline.max(previous_time)).saturating_sub(MAX_ITERATION_DELAY);
        delay.clock.paused_time += pause;
        delay.clock.running_time += (now - previous_time) - pause;
        let paused_at = Time(now.0 - pause.as_nanos() as u64);
        delay.current_at = match state {
            // No connection gets an event that precedes it.
            _ if self.sessions.is_empty() => now,
            State::Active => paused_at,
            _ => delay.current_at.min(paused_at),
        };
        delay.update_delay();
        pause
    }

    pub fn take_max_lag(&mut self) -> Duration {
        std::mem::take(&mut self.delivery_delay.max_lag)
    }

    /// Implements `Output::report_stream_lag`.
    pub fn report_stream_lag(&mut self, now: Time, lag: Duration) {
        self.delivery_delay.current_at = Time(now.0.saturating_sub(lag.as_nanos() as u64));
    }

    /// Implements `Output::report_send_delay`.
    pub fn report_send_delay(&mut self, daemon_name: &str, send_delay: Duration) {
        let delay = &mut self.delivery_delay;
        if send_delay.is_zero() {
            delay.origin_delays.remove(daemon_name);
        } else {
            delay.origin_delays.insert(daemon_name.into(), send_delay);
        }
        delay.update_max_origin_delay();
    }

    /// Takes the cluster's events at their positions in the stream.
    pub fn handle_cluster_event(&mut self, event: &Event) {
        let delay = &mut self.delivery_delay;
        if matches!(event, Event::Suspension { .. } | Event::Resumption { .. } | Event::Removal { .. }) {
            let duration = if matches!(event, Event::Removal { .. }) { MAX_RESEND_TIME } else { MIN_ALLOWED_LAG };
            delay.state_change_delay_end = delay.state_change_delay_end.max(delay.updated_at + duration);
            delay.view_delay_end = delay.updated_at + STATE_VIEW_DELAY;
        }
        match event {
            // A daemon is resumed only once its stream is current, so the burst has ended.
            Event::Resumption { daemon } if *daemon == self.options.daemon_name => {
                (delay.current_at, delay.stream_delay_end) = (delay.updated_at, delay.updated_at)
            }
            Event::Removal { daemon, .. } => _ = delay.origin_delays.remove(daemon),
            Event::Admission { .. } => delay.origin_delays.clear(),
            _ => {}
        }
        delay.update_max_origin_delay();
    }
}
