//! Totals that can be sent, added across daemons and subtracted over time, and the rates that follow from them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use strum::VariantArray;

use super::{DurationHistogram, Stage};

/// The keys are names, so that a tool accepts those of a later build.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PathTotals {
    /// The time that the totals cover, summed over their daemons.
    pub duration_ns: u64,
    /// By [`Stage`].
    pub stages: BTreeMap<String, DurationHistogram>,
    /// By [`BatchKind`](super::BatchKind).
    pub batch_counts: BTreeMap<String, u64>,
    /// By [`BackpressureReason`](super::BackpressureReason).
    pub backpressure_ns: BTreeMap<String, u64>,
}

/// The mean of one daemon. Each map omits the names without a sample.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PathSummary {
    pub stage_ms: BTreeMap<String, StageSummary>,
    /// Batches sent per second.
    pub batch_rate: BTreeMap<String, f64>,
    /// The part of the time, from 0 to 1.
    pub backpressure_share: BTreeMap<String, f64>,
}

/// In milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageSummary {
    pub p50: f64,
    pub p99: f64,
    pub mean: f64,
    pub sample_count: u64,
}

impl PathTotals {
    pub fn add_totals(&mut self, other: &Self) {
        self.duration_ns += other.duration_ns;
        combine_maps(&mut self.stages, &other.stages, DurationHistogram::add_samples);
        combine_maps(&mut self.batch_counts, &other.batch_counts, |total, count| *total += count);
        combine_maps(&mut self.backpressure_ns, &other.backpressure_ns, |total, time_ns| *total += time_ns);
    }

    /// `earlier` is a snapshot of the same process.
    pub fn subtract_totals(&mut self, earlier: &Self) {
        let subtract_value = |total: &mut u64, value: &u64| *total = total.saturating_sub(*value);
        subtract_value(&mut self.duration_ns, &earlier.duration_ns);
        combine_maps(&mut self.stages, &earlier.stages, DurationHistogram::subtract_samples);
        combine_maps(&mut self.batch_counts, &earlier.batch_counts, subtract_value);
        combine_maps(&mut self.backpressure_ns, &earlier.backpressure_ns, subtract_value);
    }

    /// Returns the batches of all kinds per second and daemon.
    pub fn compute_batch_rate(&self) -> f64 {
        self.batch_counts.values().sum::<u64>() as f64 * 1e9 / self.duration_ns.max(1) as f64
    }

    pub fn build_summary(&self) -> PathSummary {
        let divide_by_duration = |totals: &BTreeMap<String, u64>, unit_ns: f64| {
            let totals = totals.iter().filter(|(_, total)| **total > 0);
            totals
                .map(|(name, &total)| (name.clone(), total as f64 * unit_ns / self.duration_ns.max(1) as f64))
                .collect()
        };
        let stages = self.stages.iter();
        PathSummary {
            stage_ms: stages.filter_map(|(name, samples)| Some((name.clone(), StageSummary::new(samples)?))).collect(),
            batch_rate: divide_by_duration(&self.batch_counts, 1e9),
            backpressure_share: divide_by_duration(&self.backpressure_ns, 1.0),
        }
    }
}

fn combine_maps<T: Default>(totals: &mut BTreeMap<String, T>, other: &BTreeMap<String, T>, combine: fn(&mut T, &T)) {
    for (name, value) in other {
        combine(totals.entry(name.clone()).or_default(), value);
    }
}

impl StageSummary {
    fn new(samples: &DurationHistogram) -> Option<Self> {
        let compute_ms = |quantile| Some(samples.get_quantile(quantile)?.as_nanos() as f64 / 1e6);
        let sample_count = samples.get_sample_count();
        let mean = samples.sum_ns as f64 / 1e6 / sample_count as f64;
        Some(Self { p50: compute_ms(0.5)?, p99: compute_ms(0.99)?, mean, sample_count })
    }

    /// Iterates over `stage_ms` in the order of a message's path.
    pub fn iterate_in_order(stage_ms: &BTreeMap<String, Self>) -> impl Iterator<Item = (&str, &Self)> {
        Stage::VARIANTS.iter().filter_map(|stage| Some((stage.as_ref(), stage_ms.get(stage.as_ref())?)))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::super::{BackpressureReason, PathRecorder};
    use super::*;

    #[test]
    fn summary_of_an_interval_is_the_mean_of_its_daemons() {
        let mut recorder = PathRecorder::default();
        recorder.record_stage_delay(Stage::Intake, Duration::from_secs(9));
        recorder.record_backpressure(BackpressureReason::Uplink, Duration::from_secs(7));
        let earlier = recorder.get_totals(Duration::from_secs(10));
        recorder.record_stage_delay(Stage::Intake, Duration::from_millis(4));
        recorder.record_backpressure(BackpressureReason::Uplink, Duration::from_secs(1));
        let mut totals = recorder.get_totals(Duration::from_secs(12));
        totals.subtract_totals(&earlier);
        totals.add_totals(&PathRecorder::default().get_totals(Duration::from_secs(2)));
        let summary = totals.build_summary();
        assert_eq!(summary.backpressure_share, [("uplink".to_owned(), 0.25)].into());
        assert_eq!(Vec::from_iter(summary.stage_ms.keys()), ["intake"]);
        let StageSummary { p99, mean, sample_count, .. } = summary.stage_ms["intake"];
        assert_eq!((mean, sample_count), (4.0, 1));
        assert!((4.0..4.3).contains(&p99), "p99 = {p99}");
    }
}
