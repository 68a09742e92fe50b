//! The longest silence from which one daemon has recently returned. A host that stalls often gets a longer limit.

use std::time::Duration;

use crate::Time;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

#[derive(Default)]
pub(crate) struct SilenceHistory {
    /// When the daemon was last heard, and for how long it had been silent since, at the last sample.
    last_sample: (Option<Time>, Duration),
    /// The highest recent value, and when it ended.
    peak: (Duration, Time),
}

impl SilenceHistory {
    pub fn record_sample(&mut self, context: &Context, heard_at: Option<Time>, silence: Duration) {
        let (previous_heard_at, previous_silence) = std::mem::replace(&mut self.last_sample, (heard_at, silence));
        // A longer silence was a failure, which says nothing about the next one.
        let is_stall = previous_silence < context.get_duration(Timeouts::MAX_STALL);
        if heard_at != previous_heard_at
            && silence < previous_silence
            && is_stall
            && previous_silence > self.get_peak(context)
        {
            self.peak = (previous_silence, context.now);
        }
    }

    /// It decays linearly.
    fn get_peak(&self, context: &Context) -> Duration {
        let ((silence, ended_at), lifetime) = (self.peak, context.get_duration(Timeouts::STALL_LIFETIME));
        silence.mul_f64(lifetime.saturating_sub(context.now - ended_at).div_duration_f64(lifetime))
    }

    /// Returns the least silence limit for this daemon.
    pub fn get_min_limit(&self, context: &Context) -> Duration {
        (self.get_peak(context) * 5 / 2).min(context.get_duration(Timeouts::MAX_STALL))
    }
}
