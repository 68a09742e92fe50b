//! Round-trip estimation with a smoothed mean and deviation, as in RFC 6298, and the timeouts that derive from it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(1);
/// Covers timer and scheduler latency when the deviation is small.
const MIN_MARGIN: Duration = Duration::from_micros(250);
/// The least increase of a [`RequestMargin`] after a spurious request.
const MIN_MARGIN_STEP: Duration = Duration::from_micros(50);
const MIN_REORDER_DELAY: Duration = Duration::from_micros(150);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct DelayEstimator {
    mean_ns: u64,
    deviation_ns: u64,
    /// `u64::MAX` before the first sample.
    min_ns: u64,
}

impl Default for DelayEstimator {
    fn default() -> Self {
        let mean_ns = INITIAL_ROUND_TRIP.as_nanos() as u64;
        Self { mean_ns, deviation_ns: mean_ns, min_ns: u64::MAX }
    }
}

impl DelayEstimator {
    pub fn record_sample(&mut self, sample: Duration) {
        let mut sample_ns = sample.as_nanos() as u64;
        if self.min_ns == u64::MAX {
            self.mean_ns = sample_ns;
        }
        self.min_ns = self.min_ns.min(sample_ns);
        // A pause of the peer says nothing about the path, so one sample has a limited effect.
        sample_ns = sample_ns.min(4 * self.mean_ns + INITIAL_ROUND_TRIP.as_nanos() as u64);
        self.deviation_ns = (3 * self.deviation_ns + self.mean_ns.abs_diff(sample_ns)) / 4;
        self.mean_ns = (7 * self.mean_ns + sample_ns) / 8;
    }

    pub fn has_sample(&self) -> bool {
        self.min_ns != u64::MAX
    }

    pub fn get_mean(&self) -> Duration {
        Duration::from_nanos(self.mean_ns)
    }

    /// The round trip without queueing.
    pub fn get_min(&self) -> Duration {
        Duration::from_nanos(self.min_ns.min(self.mean_ns))
    }

    /// How long a gap must last before it counts as loss instead of reordering.
    pub fn get_reorder_delay(&self) -> Duration {
        MIN_REORDER_DELAY.max(self.get_min() / 2)
    }

    /// The retransmission timeout after `attempt_count` unanswered attempts, at most `max`.
    pub fn get_timeout(&self, attempt_count: u32, max: Duration) -> Duration {
        let timeout_ns = self.mean_ns + (4 * self.deviation_ns).max(MIN_MARGIN.as_nanos() as u64);
        Duration::from_nanos(timeout_ns << (attempt_count / 2).min(10)).min(max)
    }
}

/// Added to the delay before each request for missing data. A busy link delays datagrams without losing them, and a
/// request for those adds to its queue. The margin grows while more than about a quarter of the requests are spurious,
/// and otherwise shrinks. See `journal/several-hosts.md`.
#[derive(Default)]
pub(crate) struct RequestMargin(Duration);

impl RequestMargin {
    pub fn get_delay(&self) -> Duration {
        self.0
    }

    pub fn limit_delay(&mut self, max: Duration) {
        self.0 = self.0.min(max);
    }

    pub fn record_request(&mut self) {
        self.0 -= self.0 / 16;
    }

    pub fn record_spurious_request(&mut self) {
        self.0 = self.0.saturating_add(MIN_MARGIN_STEP.max(self.0 / 4));
    }
}
