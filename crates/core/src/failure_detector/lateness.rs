//! Decides whether a follower's host is too slow for that role. See `journal/slow-hosts.md`.
//!
//! A follower's *lateness* is how much longer than at best the first backup takes to answer one of its batches. The
//! first of several answers does not depend on a slow peer, but on this host's own link, CPU time and scheduling.
//! Every safe message waits for the slowest follower, and a leaf needs a fraction of a follower's packets.

use std::time::Duration;

use crate::Time;
use crate::context::Context;
use crate::ring::Queueing;

/// The score averages the samples of about this many suspicion timeouts.
const AVERAGING_TIMEOUT_COUNT: u32 = 5;
/// A follower is slow at this multiple of the others' mean, plus [`get_margin`].
const SLOW_FACTOR: u32 = 2;
/// One sample counts for at most this many margins, so that a single pause makes no host slow.
const MAX_SAMPLE_MARGIN_COUNT: u32 = 25;

fn get_margin(context: &Context) -> Duration {
    context.get_suspicion_timeout() / 50
}

#[derive(Default)]
pub(crate) struct Lateness {
    score: Duration,
    sampled_at: Time,
}

impl Lateness {
    pub fn record_sample(&mut self, context: &Context, lateness: Duration) {
        let period = AVERAGING_TIMEOUT_COUNT * context.get_suspicion_timeout();
        // At a low rate too, the score needs many samples.
        let weight = (context.now - std::mem::replace(&mut self.sampled_at, context.now))
            .min(period / 32)
            .div_duration_f32(period);
        let lateness = lateness.min(MAX_SAMPLE_MARGIN_COUNT * get_margin(context));
        self.score = self.score.mul_f32(1.0 - weight) + lateness.mul_f32(weight);
    }

    /// This replica's term in the cluster's mean. It is empty without recent samples.
    pub fn build_report(&self, context: &Context) -> Queueing {
        let is_recent = context.now - self.sampled_at < context.get_suspicion_timeout();
        if is_recent { Queueing::new(self.score) } else { Queueing::default() }
    }

    /// Returns the score and the mean of the other replicas in `total`, if the score is far above that.
    pub fn find_excess(&self, context: &Context, total: Queueing) -> Option<(Duration, Duration)> {
        let own = self.build_report(context);
        // A total that is below this replica's own term lacks that term, so it is outdated.
        let mean = total.compute_mean_without(own).filter(|mean| !mean.is_zero())?;
        (own.get_total() > SLOW_FACTOR * mean + get_margin(context)).then_some((self.score, mean))
    }
}
