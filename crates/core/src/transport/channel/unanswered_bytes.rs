//! Counts what one end of a channel may still have in the path's queues: data, retransmissions, probes and
//! acknowledgements. See `journal/bug-994-slow-uplink-with-small-messages-or-stop.md`.
//!
//! Each datagram has a *mark*, the total size of the datagrams up to it, and returns the last mark from the peer.
//! Invariant: a datagram up to a returned mark has left the queues, whether it has arrived or not.

use std::time::Duration;

use crate::Time;

/// The unit of a mark. Rounding up to it also accounts for the headers of the lower layers.
const UNIT_BYTES: u64 = 128;
/// While the congestion window is full, the interval between two datagrams is this fraction of that state's age.
const BACKOFF_DIVISOR: u32 = 8;

#[derive(Clone, Copy, Default)]
pub(super) struct UnansweredBytes {
    sent_mark: u64,
    answered_mark: u64,
    /// When the first and the last datagram were sent that have left the window full.
    full_period: Option<(Time, Time)>,
}

impl UnansweredBytes {
    #[inline]
    pub fn get_count(&self) -> u64 {
        (self.sent_mark - self.answered_mark) * UNIT_BYTES
    }

    /// Returns the mark of the next datagram, however small that is.
    pub fn get_next_mark(&self) -> u64 {
        self.sent_mark + 1
    }

    pub fn is_answered(&self, mark: u64) -> bool {
        mark <= self.answered_mark
    }

    /// Returns the low bits of the datagram's mark. The window is full above `max_bytes`.
    #[inline]
    pub fn record_datagram(&mut self, now: Time, datagram_bytes: usize, max_bytes: u64) -> u16 {
        self.sent_mark += (datagram_bytes as u64).div_ceil(UNIT_BYTES);
        let full_since = self.full_period.map_or(now, |(since, _)| since);
        self.full_period = (self.get_count() > max_bytes).then_some((full_since, now));
        self.sent_mark as u16
    }

    /// `silence` is the time since the peer's previous datagram. If it exceeds the backoff interval, the path may have
    /// recovered from an outage, so one datagram may be sent at once. That at most doubles the rate into a full queue.
    #[inline]
    pub fn record_answer(&mut self, returned_mark: u16, silence: Duration, max_bytes: u64) {
        let age = (self.sent_mark as u16).wrapping_sub(returned_mark);
        self.answered_mark = self.answered_mark.max(self.sent_mark.saturating_sub(age.into()));
        self.full_period = self.full_period.filter(|_| self.get_count() > max_bytes);
        if let Some((since, last)) = &mut self.full_period
            && silence > (*last - *since) / BACKOFF_DIVISOR
        {
            *last = *since;
        }
    }

    /// Returns when a datagram without data may be sent. Only its answer can open a window whose datagrams were all lost.
    #[inline]
    pub fn get_send_time(&self, max_interval: impl FnOnce() -> Duration) -> Time {
        self.full_period.map_or(Time(0), |(since, last)| last + ((last - since) / BACKOFF_DIVISOR).min(max_interval()))
    }
}
