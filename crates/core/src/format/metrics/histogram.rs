//! Distributions of durations that can be sent, merged across daemons, and differenced over time.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A cumulative distribution.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DurationHistogram {
    /// The sample count of each bucket that has samples, by the bucket's upper bound in nanoseconds.
    pub buckets: BTreeMap<u64, u64>,
    pub sum_ns: u64,
}

impl DurationHistogram {
    pub fn add_samples(&mut self, other: &Self) {
        for (&bound_ns, count) in &other.buckets {
            *self.buckets.entry(bound_ns).or_default() += count;
        }
        self.sum_ns += other.sum_ns;
    }

    /// Removes the samples of an earlier snapshot of the same daemon process.
    pub fn subtract_samples(&mut self, earlier: &Self) {
        self.buckets.retain(|bound_ns, count| {
            *count = count.saturating_sub(earlier.buckets.get(bound_ns).copied().unwrap_or(0));
            *count > 0
        });
        self.sum_ns = self.sum_ns.saturating_sub(earlier.sum_ns);
    }

    pub fn get_sample_count(&self) -> u64 {
        self.buckets.values().sum()
    }

    /// `quantile` is from 0 to 1, where 1 gives the maximum. Returns `None` if there is no sample.
    pub fn get_quantile(&self, quantile: f64) -> Option<Duration> {
        let rank = (self.get_sample_count() as f64 * quantile).ceil() as u64;
        let mut cumulative_count = 0;
        self.buckets.iter().find_map(|(&bound_ns, count)| {
            cumulative_count += count;
            (cumulative_count >= rank).then_some(Duration::from_nanos(bound_ns))
        })
    }
}

/// Records samples in constant time. It allocates buckets only up to the largest sample.
pub struct DurationRecorder {
    histogram: hdrhistogram::Histogram<u64>,
    sum_ns: u64,
}

/// Has a relative error under 1%.
impl Default for DurationRecorder {
    fn default() -> Self {
        Self::new(2)
    }
}

impl DurationRecorder {
    pub(super) fn new(significant_digit_count: u8) -> Self {
        let histogram = hdrhistogram::Histogram::new(significant_digit_count).expect("the precision is valid");
        Self { histogram, sum_ns: 0 }
    }

    pub fn record_sample(&mut self, sample: Duration) {
        let sample_ns = sample.as_nanos() as u64;
        if self.histogram.record(sample_ns).is_ok() {
            self.sum_ns += sample_ns;
        }
    }

    pub fn get_histogram(&self) -> DurationHistogram {
        let buckets =
            self.histogram.iter_recorded().map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()));
        DurationHistogram { buckets: buckets.collect(), sum_ns: self.sum_ns }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recorded_samples_are_accurate_to_one_percent() {
        let mut recorder = DurationRecorder::default();
        (1..=1000).for_each(|index| recorder.record_sample(Duration::from_millis(index)));
        let histogram = recorder.get_histogram();
        assert_eq!((histogram.get_sample_count(), histogram.sum_ns), (1000, 500_500_000_000));
        assert!((990..1000).contains(&histogram.get_quantile(0.99).unwrap().as_millis()));
    }

    #[test]
    fn difference_has_only_the_later_samples() {
        let earlier = DurationHistogram { buckets: [(10, 5), (9000, 1)].into(), sum_ns: 9050 };
        let added = DurationHistogram { buckets: [(10, 98), (70, 2)].into(), sum_ns: 1120 };
        let mut total = earlier.clone();
        total.add_samples(&added);
        assert_eq!(total.get_quantile(1.0), Some(Duration::from_nanos(9000)));
        total.subtract_samples(&earlier);
        assert_eq!(total, added);
        assert_eq!(total.get_quantile(0.98), Some(Duration::from_nanos(10)));
        assert_eq!(total.get_quantile(0.99), Some(Duration::from_nanos(70)));
        assert_eq!(DurationHistogram::default().get_quantile(0.5), None);
    }
}
