//! One window for all retransmissions of a daemon whose link has a long queue. See
//! `journal/bug-415-large-message-on-slow-links.md`.
//!
//! Requests for missing data repeat faster than such a queue drains, so their answers alone can keep it full. A *queue
//! probe* follows the answers through the queue, and its reply shows that they have left it.

use std::net::SocketAddr;
use std::time::Duration;

use crate::Time;
use crate::format::datagram::Control;
use crate::format::messages::probes::QueueProbe;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// Without a window, no probe is sent for fewer unconfirmed bytes.
const MIN_PROBED_BYTES: u64 = 512 << 10;
const MIN_WINDOW_BYTES: u64 = 16 << 10;
/// A window that grows beyond this ends.
const MAX_WINDOW_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy)]
struct Window {
    byte_count: u64,
    expires_at: Time,
}

#[derive(Default)]
pub(crate) struct RetransmissionLimit {
    /// The total size of the requested retransmissions.
    sent_bytes: u64,
    /// The part of those that has left the queue, or needs no probe.
    confirmed_bytes: u64,
    /// [`Output::get_pushed_bytes`](crate::Output::get_pushed_bytes) when `confirmed_bytes` last rose.
    confirmed_pushed_bytes: u64,
    probe_at: Time,
    window: Option<Window>,
}

impl Context<'_> {
    pub fn is_retransmission_limited(&self) -> bool {
        self.retransmission_limit.window.is_some_and(|window| self.now < window.expires_at)
    }

    /// Returns how many bytes may answer a request from `peer`, whose shortest round trip is `min_round_trip`.
    pub fn begin_retransmission(&mut self, peer: SocketAddr, min_round_trip: Duration) -> u64 {
        let (now, probe_interval, limit) = (self.now, self.get_max_retry_interval(), &mut *self.retransmission_limit);
        limit.window.take_if(|window| window.expires_at <= now);
        let (sent_bytes, window, pushed_bytes) = (limit.sent_bytes, limit.window, self.output.get_pushed_bytes());
        // Retransmissions that are under two thirds of the output do not keep a link full by themselves.
        if window.is_none()
            && sent_bytes - limit.confirmed_bytes >= MIN_PROBED_BYTES
            && 3 * (sent_bytes - limit.confirmed_bytes) < 2 * (pushed_bytes - limit.confirmed_pushed_bytes)
        {
            (limit.confirmed_bytes, limit.confirmed_pushed_bytes) = (sent_bytes, pushed_bytes);
        }
        let unconfirmed_bytes = sent_bytes - limit.confirmed_bytes;
        let needs_probe = match window {
            Some(window) => unconfirmed_bytes >= window.byte_count / 2,
            None => unconfirmed_bytes >= MIN_PROBED_BYTES && now >= limit.probe_at,
        };
        if needs_probe {
            limit.probe_at = now + probe_interval;
            let probe = QueueProbe { is_reply: false, sent_bytes, due_at_ns: (now + min_round_trip).0 };
            self.send_control(peer, &Control::QueueProbe(probe));
        }
        window.map_or(u64::MAX, |window| window.byte_count.saturating_sub(unconfirmed_bytes))
    }

    pub fn record_retransmission(&mut self, byte_count: u64) {
        self.retransmission_limit.sent_bytes += byte_count;
    }

    /// Starts the least window if a datagram has been answered after a `delay` that shows a long queue.
    pub fn record_queue_delay(&mut self, delay: Duration) {
        if delay > self.get_duration(Timeouts::LONG_QUEUE_DELAY) {
            let expires_at = self.now + self.get_duration(Timeouts::RETRANSMISSION_WINDOW_LIFETIME);
            self.retransmission_limit.window = Some(Window { byte_count: MIN_WINDOW_BYTES, expires_at });
        }
    }

    pub fn handle_queue_probe(&mut self, source: SocketAddr, probe: QueueProbe) {
        if !probe.is_reply {
            return self.send_control(source, &Control::QueueProbe(QueueProbe { is_reply: true, ..probe }));
        }
        let delay = self.now - Time(probe.due_at_ns);
        let is_short = delay < self.get_duration(Timeouts::SHORT_QUEUE_DELAY);
        let limit = &mut *self.retransmission_limit;
        // A higher value is that of an earlier process.
        if probe.sent_bytes <= limit.confirmed_bytes || probe.sent_bytes > limit.sent_bytes {
            return;
        }
        let confirmed_bytes = probe.sent_bytes - std::mem::replace(&mut limit.confirmed_bytes, probe.sent_bytes);
        limit.confirmed_pushed_bytes = self.output.get_pushed_bytes();
        limit.window = match limit.window {
            Some(window) if is_short => {
                let byte_count = window.byte_count + confirmed_bytes.min(window.byte_count) / 2;
                (byte_count <= MAX_WINDOW_BYTES).then_some(Window { byte_count, ..window })
            }
            window => window,
        };
        self.record_queue_delay(delay);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transcript::{Environment, get_address};

    fn get_budget(environment: &mut Environment) -> u64 {
        environment.create_context().begin_retransmission(get_address(1), Duration::ZERO)
    }

    /// Retransmits `byte_count` bytes, and handles the reply to a probe for them after `delay_ms`.
    fn confirm_bytes(environment: &mut Environment, byte_count: u64, delay_ms: u64) {
        let mut context = environment.create_context();
        context.record_retransmission(byte_count);
        let reply = QueueProbe {
            is_reply: true,
            sent_bytes: context.retransmission_limit.sent_bytes,
            due_at_ns: context.now.0,
        };
        environment.now = environment.now + Duration::from_millis(delay_ms);
        environment.create_context().handle_queue_probe(get_address(1), reply);
    }

    #[test]
    fn only_a_long_queue_starts_a_window_and_prompt_replies_end_it() {
        let environment = &mut Environment::default();
        confirm_bytes(environment, MIN_PROBED_BYTES, 150);
        assert_eq!(get_budget(environment), u64::MAX);
        confirm_bytes(environment, MIN_PROBED_BYTES, 250);
        assert_eq!(get_budget(environment), MIN_WINDOW_BYTES);
        for _ in 0..11 {
            let budget_bytes = get_budget(environment);
            assert!(budget_bytes <= MAX_WINDOW_BYTES);
            confirm_bytes(environment, budget_bytes, 1);
        }
        assert_eq!(get_budget(environment), u64::MAX);
    }

    #[test]
    fn full_window_expires_without_a_reply() {
        let environment = &mut Environment::default();
        confirm_bytes(environment, MIN_PROBED_BYTES, 250);
        environment.create_context().record_retransmission(MIN_WINDOW_BYTES);
        assert_eq!(get_budget(environment), 0);
        environment.now = environment.now + Duration::from_secs(5);
        assert_eq!(get_budget(environment), u64::MAX);
    }
}
