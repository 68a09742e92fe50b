//! Measures a channel's round trip with each batch, without the time for which the peer has held its answer.
//!
//! Each datagram has a *timestamp*, and returns the peer's last one, advanced by the time since its arrival.

use std::time::Duration;

use crate::Time;
use crate::format::datagram::ChannelHeader;
use crate::transport::context::Context;

/// Timestamps wrap after about a second.
const UNIT_NS: u64 = 16_384;
/// The shortest round trip follows longer samples by this fraction, because routes change and clocks drift.
const MIN_DECAY_DIVISOR: u32 = 1024;
/// The pacer gets one sample in this time, so that a faulty path does not outweigh the others by its many repairs.
const REPORT_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(super) struct EchoTimer {
    /// The peer's last timestamp, and this daemon's at its arrival.
    received: Option<(u16, u16)>,
    min_round_trip: Option<Duration>,
    pub last_round_trip: Duration,
    report_at: Time,
}

fn get_timestamp(Time(time_ns): Time) -> u16 {
    (time_ns / UNIT_NS) as u16
}

impl EchoTimer {
    /// Returns [`ChannelHeader::timestamp`] and [`ChannelHeader::returned_timestamp`].
    #[inline]
    pub fn build_timestamps(&self, context: &Context) -> (u16, u16) {
        let timestamp = get_timestamp(context.get_real_time());
        let advance =
            |(peer_timestamp, arrival): (u16, u16)| peer_timestamp.wrapping_add(timestamp.wrapping_sub(arrival));
        (timestamp, self.received.map_or(0, advance))
    }

    /// Takes a sample from a batch's first datagram.
    #[inline]
    pub fn handle_header(&mut self, context: &mut Context, header: &ChannelHeader) {
        if self.received.is_some_and(|(peer_timestamp, _)| peer_timestamp == header.timestamp.get()) {
            return;
        }
        let timestamp = get_timestamp(context.get_real_time());
        self.received = Some((header.timestamp.get(), timestamp));
        if header.returned_timestamp == 0 {
            return;
        }
        // Rounding can make a round trip of a few microseconds negative.
        let unit_count = timestamp.wrapping_sub(header.returned_timestamp.get()).cast_signed().max(0);
        let round_trip = Duration::from_nanos(unit_count as u64 * UNIT_NS);
        self.last_round_trip = round_trip;
        let min_round_trip = self.min_round_trip.map_or(round_trip, |min| min.min(round_trip));
        let queueing_delay = round_trip - min_round_trip;
        self.min_round_trip = Some(min_round_trip + queueing_delay / MIN_DECAY_DIVISOR);
        if context.now >= self.report_at {
            self.report_at = context.now + REPORT_INTERVAL;
            context.batch_pacer.record_queueing_delay(queueing_delay);
        }
    }
}
