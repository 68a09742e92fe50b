//! Checks that need more than the client histories.

use std::time::Duration;

use ordercast_core::{Config, Node, Time};
use ordercast_wire::limits::MAX_PAYLOAD_BYTES;

/// What may be in flight above a configured limit: windows, and records that were accepted below the limit.
const SLACK_BYTES: u64 = 64 * MAX_PAYLOAD_BYTES as u64;

/// When a generation is known to have ordered requests.
struct OrderingInterval {
    generation: u64,
    /// It had ordered a request by this time.
    first_confirmed_at: Time,
    /// It ordered a request after this time.
    last_submitted_at: Time,
    has_ended: bool,
}

/// Checks that two generations never order requests during the same time (P10.1).
#[derive(Default)]
pub(crate) struct OrderingIntervals(Vec<OrderingInterval>);

impl OrderingIntervals {
    /// Restarted daemons can give a generation its quorum back, after another has had one in between.
    pub fn record_quorum_loss(&mut self, generation: u64) {
        self.0
            .iter_mut()
            .filter(|interval| interval.generation == generation)
            .for_each(|interval| interval.has_ended = true);
    }

    /// A restarted daemon can renew the quorum of `generation` before that has noticed losing it. This starts a new
    /// interval only if every other generation has lost its quorum.
    pub fn record_restart(&mut self, generation: u64) {
        let mut others = self.0.iter().filter(|interval| interval.generation != generation).peekable();
        if others.peek().is_some() && others.all(|interval| interval.has_ended) {
            self.record_quorum_loss(generation);
        }
    }

    pub fn record_request(&mut self, generation: u64, submitted_at: Time, confirmed_at: Time) {
        let index =
            self.0.iter().position(|interval| interval.generation == generation && !interval.has_ended).unwrap_or_else(
                || {
                    self.0.push(OrderingInterval {
                        generation,
                        first_confirmed_at: confirmed_at,
                        last_submitted_at: submitted_at,
                        has_ended: false,
                    });
                    self.0.len() - 1
                },
            );
        self.0[index].last_submitted_at = self.0[index].last_submitted_at.max(submitted_at);
        let interval = &self.0[index];
        for other in self.0.iter().filter(|other| other.generation != generation) {
            assert!(
                interval.last_submitted_at <= other.first_confirmed_at
                    || other.last_submitted_at <= interval.first_confirmed_at,
                "P10.1: generation {generation:x} ordered a request submitted at {submitted_at:?}, \
                 after generation {:x} had ordered one at {:?}",
                other.generation,
                other.first_confirmed_at,
            );
        }
    }
}

/// Checks that a node's queues are within their limits (P5.1, P6.5), and that it has rejected no other node's input.
pub(crate) fn check_counters(node: &Node, config: &Config) {
    let (counters, name, tuning) = (node.get_counters(), &config.name, &config.tuning);
    let (send_bytes, send_limit) = (counters.send_buffer_bytes, tuning.send_buffer_bytes as u64);
    assert!(send_bytes <= send_limit + 2 * MAX_PAYLOAD_BYTES as u64, "{name} has send_buffer_bytes = {send_bytes}");
    let retention_limit = tuning.retention_bytes as u64 + SLACK_BYTES;
    assert!(counters.retained_bytes <= retention_limit, "{name} has retained_bytes = {}", counters.retained_bytes);
    assert!(counters.log_bytes <= retention_limit, "{name} has log_bytes = {}", counters.log_bytes);
    assert_eq!(
        counters.malformed_datagram_count, 0,
        "{name} received a malformed datagram or a contradictory decision"
    );
}

/// Checks that a refusal has its documented cause (P5.1). `unconfirmed` has the cost and the age of each unordered request
/// of the daemon's open connections.
pub(crate) fn check_refusal(node: &Node, config: &Config, unconfirmed: impl Iterator<Item = (usize, Duration)>) {
    let (send_bytes, limit) = (node.get_counters().send_buffer_bytes as usize, config.tuning.send_buffer_bytes);
    if send_bytes > limit {
        return;
    }
    let (open_bytes, max_age) =
        unconfirmed.fold((0, Duration::ZERO), |(sum, max), (cost, age)| (sum + cost, max.max(age)));
    // A client cannot know when the requests of a closed connection were ordered.
    let may_be_congested = max_age > 3 * config.settings.suspicion_timeout || open_bytes < send_bytes;
    assert!(
        may_be_congested && send_bytes > limit / 32,
        "P5.1: {} refused a send with {send_bytes} of {limit} bytes in use, and no request older than {max_age:?}",
        config.name,
    );
}
