//! The metrics of the data path: their totals for `/metrics`, and a summary of the recent past for `status`.

use std::time::Duration;

use ordercast_core::Time;
use ordercast_core::metrics::{PathRecorder, PathSummary, PathTotals, Stage};

use crate::clock::read_clock;

/// The summary covers one to two of these.
pub const SNAPSHOT_INTERVAL: Duration = Duration::from_secs(5);
/// The least time between two samples of [`Stage::ToClient`], each of which reads the clock.
const CLIENT_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct PathMonitor {
    pub recorder: PathRecorder,
    /// Whether this iteration has delivered an event.
    pub has_delivered: bool,
    client_sample_at: Time,
    /// The older one first.
    snapshots: [PathTotals; 2],
}

impl PathMonitor {
    /// Call it after the iteration that polled the node at `polled_at` has woken its clients.
    #[inline]
    pub fn end_iteration(&mut self, polled_at: Time) {
        if std::mem::take(&mut self.has_delivered) && polled_at >= self.client_sample_at {
            self.client_sample_at = polled_at + CLIENT_SAMPLE_INTERVAL;
            self.recorder.record_stage_delay(Stage::ToClient, read_clock() - polled_at);
        }
    }

    pub fn update_snapshots(&mut self, uptime: Duration) {
        if uptime >= Duration::from_nanos(self.snapshots[1].duration_ns) + SNAPSHOT_INTERVAL {
            self.snapshots[0] = std::mem::replace(&mut self.snapshots[1], self.recorder.get_totals(uptime));
        }
    }

    pub fn summarize_recent_past(&self, uptime: Duration) -> PathSummary {
        let mut totals = self.recorder.get_totals(uptime);
        totals.subtract_totals(&self.snapshots[0]);
        totals.build_summary()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn summary_omits_a_sample_after_two_intervals() {
        let mut monitor = PathMonitor::default();
        monitor.recorder.record_stage_delay(Stage::Intake, Duration::from_millis(1));
        let has_sample = [1, 5, 9, 10].map(Duration::from_secs).map(|uptime| {
            monitor.update_snapshots(uptime);
            monitor.summarize_recent_past(uptime).stage_ms.contains_key("intake")
        });
        assert_eq!(has_sample, [true, true, true, false]);
    }
}
