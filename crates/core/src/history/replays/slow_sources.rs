//! The sources that rounds exclude, because a round takes as long as its slowest source.

use std::net::SocketAddr;

use crate::Time;
use crate::format::timeouts::Timeouts;
use crate::history::round::{Messages, RoundError};
use crate::transport::context::Context;

/// Each exclusion discards a round. If more sources are slow, the cause is probably this daemon's link.
const MAX_EXCLUDED_COUNT: usize = 3;
/// An exclusion, or the suspension of exclusions, lasts this many times [`Timeouts::HISTORY_SURVEY_LIFETIME`].
const LIFETIME_FACTOR: u32 = 5;

#[derive(Default)]
pub(super) struct SlowSources {
    pub excluded_addresses: Vec<SocketAddr>,
    /// Whether a round was incomplete without the excluded sources. Rounds then wait for all sources.
    is_suspended: bool,
    /// The first complete round after this time resets the state. No other round does, so replays always advance.
    expires_at: Time,
}

impl SlowSources {
    /// Whether the present round may end with [`RoundError::SlowSource`].
    pub fn can_exclude_source(&self) -> bool {
        !self.is_suspended && self.excluded_addresses.len() < MAX_EXCLUDED_COUNT
    }

    /// Takes the result of a round for pages. Returns whether it is no evidence about the history, so that the round
    /// must only be repeated.
    pub fn record_result(&mut self, context: &Context, result: &Result<Messages, RoundError>) -> bool {
        match *result {
            Err(RoundError::SlowSource(address)) => self.excluded_addresses.push(address),
            Err(RoundError::Incomplete { .. }) if !self.excluded_addresses.is_empty() => {
                self.excluded_addresses.clear();
                self.is_suspended = true;
            }
            Ok(_) if context.now >= self.expires_at => {
                *self = Self::default();
                return false;
            }
            _ => return false,
        }
        self.expires_at = context.now + LIFETIME_FACTOR * context.get_duration(Timeouts::HISTORY_SURVEY_LIFETIME);
        true
    }
}
