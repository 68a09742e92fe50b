//! Decides which messages have expired even at the daemons that do not answer.
//!
//! Invariant: without an answer from every daemon, a replay starts after a message, or reports it as expired at once, only
//! if a daemon has reached it by a limit that no answering daemon exceeds. The number of such daemons proves nothing.
//! See `journal/history-expiry.md`.

use crate::format::messages::history::{Expiry, Limit};

/// Returns the highest position among the `limits` with the highest value.
fn select_position(limits: impl Iterator<Item = Limit>) -> u64 {
    limits.map(|limit| (limit.value, limit.position)).max().map_or(0, |(_, position)| position)
}

/// Returns the last position that the highest limit of time, or that of memory, has reached in `expiries`.
pub(super) fn find_proven_position(expiries: impl Iterator<Item = Expiry> + Clone) -> u64 {
    select_position(expiries.clone().map(|each| each.age_ms)).max(select_position(expiries.map(|each| each.bytes)))
}
