//! The least congestion window of a stream: what its path has recently carried in one `STALL_WINDOW_PERIOD`.
//!
//! The items have a given rate, so a window that only grows once it is full covers little more than a round trip. A leaf
//! whose host stalls would then need several round trips for the backlog, each of which can meet a further stall.
//! See `journal/stall-window.md`.
//!
//! Invariant: only a path without a queue and without a recent overflow renews this window, so a full link loses it.

use std::time::Duration;

use crate::Time;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

#[derive(Default)]
pub(super) struct StallWindow {
    /// The start of the present measurement, and the acknowledged offset then.
    start: (Time, u64),
    window_bytes: u64,
    /// The end of the backoff after a loss of many datagrams, or a report of a slow link.
    disabled_until: Time,
}

fn get_lifetime(context: &Context) -> Duration {
    context.get_duration(Timeouts::STALL_WINDOW_LIFETIME)
}

impl StallWindow {
    #[inline]
    pub fn get_bytes(&self) -> u64 {
        self.window_bytes
    }

    /// `is_prompt` is whether the acknowledgement up to `acked_offset` has found neither a queue nor a full congestion window.
    #[inline]
    pub fn record_ack(&mut self, context: &Context, acked_offset: u64, is_prompt: bool) {
        let (now, period) = (context.now, context.get_duration(Timeouts::STALL_WINDOW_PERIOD));
        let (started_at, start_offset) = self.start;
        if is_prompt && now - started_at >= period && now >= self.disabled_until {
            self.start = (now, acked_offset);
            self.window_bytes =
                ((acked_offset - start_offset) as f64 * period.div_duration_f64(now - started_at)) as u64;
        } else if now - started_at >= get_lifetime(context) {
            self.window_bytes = 0;
        }
    }

    pub fn record_congestion(&mut self, context: &Context) {
        (self.window_bytes, self.disabled_until) = (0, context.now + get_lifetime(context));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transcript::Environment;

    const BYTES_PER_MILLISECOND: u64 = 1000;

    /// Acknowledges data each millisecond for `duration_ms`, and returns the window.
    fn record_acks(window: &mut StallWindow, environment: &mut Environment, duration_ms: u64, is_prompt: bool) -> u64 {
        for _ in 0..duration_ms {
            environment.now = environment.now + Duration::from_millis(1);
            let acked_offset = BYTES_PER_MILLISECOND * (environment.now - Time(0)).as_millis() as u64;
            window.record_ack(&environment.create_context(), acked_offset, is_prompt);
        }
        window.get_bytes()
    }

    #[test]
    fn window_outlasts_stalls_but_neither_a_lasting_queue_nor_congestion() {
        let (window, environment) = (&mut StallWindow::default(), &mut Environment::default());
        let expected_bytes = 200 * BYTES_PER_MILLISECOND;
        assert_eq!(record_acks(window, environment, 1000, true), expected_bytes);
        assert_eq!(record_acks(window, environment, 700, false), expected_bytes);
        assert_eq!(record_acks(window, environment, 300, false), 0);
        assert_eq!(record_acks(window, environment, 500, true), expected_bytes);
        window.record_congestion(&environment.create_context());
        assert_eq!(record_acks(window, environment, 900, true), 0);
        assert_eq!(record_acks(window, environment, 500, true), expected_bytes);
    }
}
