//! Detects a stream that keeps falling behind, although its daemon advances. Backpressure prevents that, unless prefix
//! subscribers cause most of the stream. See `journal/prefix-subscriptions.md`.

use super::DaemonStream;
use crate::Time;
use crate::format::datagram::DeliveryState;
use crate::format::messages::load::Load;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// A stall of the daemon, of its upstream or of a payload raises the lag in fewer consecutive samples.
const MIN_GROWTH_COUNT: u32 = 3;
/// A smaller backlog burdens no replica, and fits the stream's window.
const MIN_BACKLOG_BYTES: f64 = (4 << 20) as f64;

/// The last sample.
#[derive(Clone, Copy, Default)]
pub(super) struct LagGrowth {
    next_at: Time,
    sequencer_position: u64,
    acked_position: u64,
    consumed_offset: u64,
    growth_count: u32,
}

impl DaemonStream {
    /// Updates `channel.is_falling_behind`. `sequencer_position` is this replica's, and `load` the cluster's.
    #[inline]
    pub fn assess_lag_growth(&mut self, context: &Context, sequencer_position: u64, load: &Load) {
        if self.channel.delivery_state != DeliveryState::ForPrefixes {
            (self.lag_growth.growth_count, self.channel.is_falling_behind) = (0, false);
        } else if context.now >= self.lag_growth.next_at {
            let (last, acked_position, lag) = (self.lag_growth, self.acked_position, self.get_lag(context));
            let (acked_count, consumed_offset) =
                (acked_position - last.acked_position, self.channel.sender.consumed_offset);
            // A full memory limits the lag by slowing the senders.
            let is_memory_short = load.memory_percent > 0;
            let has_grown = (acked_count < sequencer_position - last.sequencer_position || is_memory_short)
                && acked_count > 0
                && lag > context.get_duration(Timeouts::NORMAL_LAG)
                && !load.are_many_lagging();
            let growth_count = if has_grown { last.growth_count.saturating_add(1) } else { 0 };
            let bytes_per_position = (consumed_offset - last.consumed_offset) as f64 / acked_count.max(1) as f64;
            self.channel.is_falling_behind = growth_count >= MIN_GROWTH_COUNT
                && (is_memory_short || lag > context.get_duration(Timeouts::MAX_PREFIX_LAG))
                && sequencer_position.saturating_sub(acked_position) as f64 * bytes_per_position >= MIN_BACKLOG_BYTES;
            let next_at = context.now + context.get_duration(Timeouts::LAG_SAMPLE_INTERVAL);
            self.lag_growth = LagGrowth { next_at, sequencer_position, acked_position, consumed_offset, growth_count };
        }
    }
}
