//! How long ago the next item of each suspended daemon was ordered. That daemon allows its readers an equal lag.
//!
//! Every replica tracks all of them, so that the value survives a change of upstream. It is in real time, and between one
//! and two times the actual lag, because it advances only when the daemon passes a mark.

use hashbrown::HashMap;

use crate::Time;
use crate::base::daemon_set::Slot;
use crate::format::restore_detection::Watermark;
use crate::format::timeouts::Timeouts;
use crate::replication::stream::Streams;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

struct Lag {
    /// The daemon has acknowledged every item that was ordered before this time.
    current_at: Time,
    /// A position of the sequencer, and its time.
    mark: (u64, Time),
}

#[derive(Default)]
pub(super) struct LagTracker {
    lags: HashMap<Slot, Lag>,
}

impl LagTracker {
    /// Advances the lags, and passes them to the `streams` of the suspended daemons.
    pub fn update_lags(&mut self, context: &Context, sequencer: &Sequencer, streams: &mut Streams) {
        let now = context.get_real_time();
        // The fault has preceded the suspension.
        let fault_at = Time(now.0.saturating_sub(context.get_duration(Timeouts::MAX_SILENCE_LIMIT).as_nanos() as u64));
        self.lags.retain(|&slot, _| sequencer.suspended_daemons.contains(slot));
        for slot in sequencer.suspended_daemons.iterate_slots() {
            let next_mark = (sequencer.position, now);
            let lag = self.lags.entry(slot).or_insert(Lag { current_at: fault_at, mark: next_mark });
            if sequencer.acked_positions[usize::from(slot)] >= lag.mark.0 {
                *lag = Lag { current_at: lag.mark.1, mark: next_mark };
            }
            if let Some(stream) = streams.find_stream(slot) {
                stream.encoded_lag = Watermark::encode_lag(now - lag.current_at);
            }
        }
    }
}
