//! Seeded random streams and the distributions that a workload needs.

use fastrand::Rng;

/// The independent uses of a workload's seed. A change to one leaves the values of the others unchanged.
#[derive(Clone, Copy)]
pub enum Stream {
    Membership = 1,
    Sends,
    Churn,
    RandomFaults,
    FaultTargets,
    Payload,
}

pub fn create_rng(seed: u64, stream: Stream) -> Rng {
    Rng::with_seed(Rng::with_seed(seed).u64(..) ^ (stream as u64) << 56).fork()
}

/// Draws from the exponential distribution with mean 1.
pub fn draw_exponential(rng: &mut Rng) -> f64 {
    -(1.0 - rng.f64()).ln()
}

/// Draws an index with a probability proportional to its weight.
pub struct WeightedIndex {
    cumulative_weights: Vec<f64>,
}

impl WeightedIndex {
    /// `weights` is not empty and has a positive sum.
    pub fn new(weights: impl IntoIterator<Item = f64>) -> Self {
        let mut sum = 0.0;
        let accumulate = |weight| {
            sum += weight;
            sum
        };
        Self { cumulative_weights: weights.into_iter().map(accumulate).collect() }
    }

    pub fn draw_index(&self, rng: &mut Rng) -> usize {
        let last_index = self.cumulative_weights.len() - 1;
        let point = rng.f64() * self.cumulative_weights[last_index];
        self.cumulative_weights.partition_point(|&sum| sum <= point).min(last_index)
    }
}
