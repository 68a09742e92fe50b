//! Checks of a node's counters against its configured limits.

use std::time::Duration;

use ordercast_core::{Config, Node};
use ordercast_wire::limits::MAX_PAYLOAD_BYTES;

/// The documented 8 MiB beyond `retention_bytes`, and as much for the items of active daemons and for those that are
/// ordered until a removal. The second part grows with the rate, and suffices for the simulator's workloads.
const RETENTION_SLACK_BYTES: u64 = 16 << 20;
/// A log of 48 MiB stops the admission of client records, and the rotations in flight can still add their windows.
const MAX_LOG_BYTES: u64 = (48 + 8) << 20;

/// Checks that a node's queues are within their limits (P5.1, P6.5), and that it has rejected no other node's input.
pub(crate) fn check_counters(node: &Node, config: &Config, allows_malformed_input: bool) {
    let (counters, name, tuning) = (node.get_counters(), &config.name, &config.tuning);
    let (send_bytes, send_limit) = (counters.send_buffer_bytes, tuning.send_buffer_bytes as u64);
    assert!(send_bytes <= send_limit + 2 * MAX_PAYLOAD_BYTES as u64, "{name} has send_buffer_bytes = {send_bytes}");
    let retention_limit = tuning.retention_bytes as u64 + RETENTION_SLACK_BYTES;
    assert!(counters.retained_bytes <= retention_limit, "{name} has retained_bytes = {}", counters.retained_bytes);
    let message_bytes = node.get_retained_message_bytes() as u64;
    assert!(message_bytes <= retention_limit, "{name} retains {message_bytes} bytes of its own messages");
    assert!(counters.log_bytes <= MAX_LOG_BYTES, "{name} has log_bytes = {}", counters.log_bytes);
    assert!(
        counters.malformed_datagram_count == 0 || allows_malformed_input,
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
    let may_be_congested = max_age > 50 * node.get_settings().suspicion_timeout || open_bytes < send_bytes;
    assert!(
        may_be_congested && send_bytes > limit / 32,
        "P5.1: {} refused a send with {send_bytes} of {limit} bytes in use, and no request older than {max_age:?}",
        config.name,
    );
}
