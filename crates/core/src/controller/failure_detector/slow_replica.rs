//! The rule by which a replica with late or lost pings loses its role: its score is far above the median of all replicas.
//!
//! Each replica reports its [`Lateness`] to the leader, which applies the rule and logs the score with its inputs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use crate::Time;
use crate::base::daemon_set::Slot;
use crate::format::messages::probes::{Lateness, LatenessReport};
use crate::format::status::Event;
use crate::format::timeouts::Timeouts;
use crate::ring::RingConditions;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// A score is in percent of the lateness that a role tolerates among replicas that are not late at all.
const TOLERATED_SCORE: u32 = 100;
const TOLERATED_LOSS_PERMILLE: u32 = 30;
/// A replica is slow above this multiple of the median, plus [`TOLERATED_SCORE`]. It recovers below half of that.
const MEDIAN_FACTOR: u32 = 2;
/// A member of a ring with headroom may have this many medians more.
const LENIENT_MEDIAN_FACTOR: u32 = 4;

/// A replica that sends more than this percentage of its role's median may have a longer queue. Its load would move with
/// the role, as for a large message, a busy origin or a leaf that catches up.
const USUAL_RATE_PERCENT: u64 = 150;
/// While most replicas have a queue, the same holds for one that sends this percentage.
const SATURATED_RATE_PERCENT: u64 = 95;
/// In bytes per millisecond. The replies to pings alone differ by about this much.
const NEGLIGIBLE_RATE: u32 = 1000;
/// A full queue can drop every report. A replica counts as lossy once the others have each sent this many more.
const MAX_MISSED_REPORT_COUNT: u64 = 5;
/// A follower whose feed is silent reports only once per [`Timeouts::IDLE_PING_INTERVAL`], in which another sends up to six.
const MAX_MISSED_FOLLOWER_REPORT_COUNT: u64 = 6;

pub(crate) fn compute_median(values: impl Iterator<Item = u32>) -> u32 {
    let mut values = Vec::from_iter(values);
    values.sort_unstable();
    values.get(values.len() / 2).copied().unwrap_or(0)
}

impl Lateness {
    fn compute_loss_score(self) -> u32 {
        TOLERATED_SCORE * u32::from(self.loss_permille) / TOLERATED_LOSS_PERMILLE
    }

    pub(super) fn compute_score(self, tolerated_delay: Duration) -> u32 {
        let delay_score = u128::from(TOLERATED_SCORE) * u128::from(self.delay_us) / tolerated_delay.as_micros().max(1);
        delay_score.min(u16::MAX.into()) as u32 + self.compute_loss_score()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct SlowReplica {
    pub slot: Slot,
    /// Whether loss is the larger part of its score.
    pub is_lossy: bool,
    /// Whether even its best peer is late, and may be the cause.
    pub has_late_peers: bool,
}

#[derive(Default)]
struct Report {
    lateness: LatenessReport,
    /// The detector's `report_count` when it arrived.
    number: u64,
    /// The last period with an unusual load, and with samples from that load.
    load_period: Range<Time>,
    /// The end of the window that includes its last `send_rate` above [`USUAL_RATE_PERCENT`].
    high_rate_until: Time,
    /// A `send_rate` that it has had in that period without a queue, after a whole window of pings.
    steady_rate: Option<u32>,
    /// The part of its score above the threshold, whatever its load explains, and since when there has been one.
    excess_lateness: u32,
    late_since: Option<Time>,
    /// Since when that excess is large or has lasted.
    relief_since: Option<Time>,
    /// Since when the score has been above the threshold.
    excess_since: Option<Time>,
    is_slow: bool,
}

impl Report {
    fn record_unusual_load(&mut self, context: &Context, tolerated_delay: Duration) {
        let (now, window) = (context.now, context.get_duration(Timeouts::PING_WINDOW));
        let LatenessReport { sustained, send_rate, .. } = self.lateness;
        // A rise by a quarter is a new load, and may be a burst.
        let has_risen =
            self.steady_rate.is_some_and(|steady_rate| send_rate.saturating_sub(steady_rate) > steady_rate / 4);
        if has_risen || !self.load_period.contains(&now) {
            (self.load_period.start, self.steady_rate) = (now, None);
        }
        self.load_period.end = now + window;
        let has_queue = Duration::from_micros(sustained.delay_us.into()) > tolerated_delay / 2;
        if now - self.load_period.start >= window && !has_queue {
            self.steady_rate.get_or_insert(send_rate);
        }
    }

    /// A burst explains any queue, and a lasting load a short one beyond `common_delay`, which every replica may have.
    /// Neither explains a loss without a queue.
    fn does_load_explain_delay(&self, context: &Context, tolerated_delay: Duration, common_delay: Duration) -> bool {
        let delay = Duration::from_micros(self.lateness.sustained.delay_us.into());
        let is_burst = context.now - self.load_period.start < context.get_duration(Timeouts::MAX_LOAD_BURST);
        // A load that has caused no queue explains none.
        self.load_period.contains(&context.now)
            && self.steady_rate.is_none()
            && delay > tolerated_delay / 2
            && (is_burst || delay < common_delay + context.get_duration(Timeouts::LOADED_LATENESS))
    }
}

/// Belongs to the leader of one epoch.
#[derive(Default)]
pub(crate) struct SlowReplicaDetector {
    reports: BTreeMap<Slot, Report>,
    report_count: u64,
    /// For each follower without a report in this epoch, the `report_count` since which it has had the role.
    unreported_numbers: BTreeMap<Slot, u64>,
    /// Each replica's `load_period` in the previous epoch, until its first report.
    previous_load_periods: BTreeMap<Slot, Range<Time>>,
}

impl SlowReplicaDetector {
    /// Returns the detector of the epoch after the replacement of a slow member. That starts no new burst, which would
    /// excuse each further slow replica for another [`Timeouts::MAX_LOAD_BURST`].
    pub fn continue_load_periods(self) -> Self {
        let periods = self.reports.into_iter().map(|(slot, report)| (slot, report.load_period));
        Self { previous_load_periods: periods.collect(), ..Self::default() }
    }

    pub fn record_report(&mut self, slot: Slot, lateness: LatenessReport) {
        let load_period = self.previous_load_periods.remove(&slot).unwrap_or_default();
        let report = self.reports.entry(slot).or_insert_with(|| Report { load_period, ..Report::default() });
        self.report_count += 1;
        (report.lateness, report.number) = (lateness, self.report_count);
    }

    /// Returns by how much a replica is later than is usual, as of the last [`Self::list_slow_replicas`].
    pub fn get_excess_lateness(&self, slot: Slot) -> u32 {
        self.reports.get(&slot).map_or(0, |report| report.excess_lateness)
    }

    pub fn needs_relief(&self, slot: Slot) -> bool {
        self.reports.get(&slot).is_some_and(|report| report.relief_since.is_some())
    }

    /// Whether the replica in `slot` has sent much more than the median of its role within the last window of pings.
    pub fn has_high_send_rate(&self, now: Time, slot: Slot) -> bool {
        self.reports.get(&slot).is_some_and(|report| now < report.high_rate_until)
    }

    /// Whether the pings of the replica in `slot` are clearly later than those of `other_slot`, with the worst ones included.
    pub fn has_later_pings(&self, context: &Context, slot: Slot, other_slot: Slot) -> bool {
        let tolerated_delay = context.get_duration(Timeouts::FOLLOWER_LATENESS);
        let [score, other_score] = [slot, other_slot].map(|slot| {
            self.reports.get(&slot).map_or(0, |report| report.lateness.typical.compute_score(tolerated_delay))
        });
        score > other_score + TOLERATED_SCORE / 2
    }

    /// Adds an empty report for each follower whose first one is overdue. It then counts as lossy, as after a later one.
    fn add_unreported_followers(&mut self, sequencer: &Sequencer) {
        let followers = sequencer.replicas.followers.iterate_slots().filter(|slot| !self.reports.contains_key(slot));
        let get_number = |slot| self.unreported_numbers.get(&slot).copied().unwrap_or(self.report_count);
        self.unreported_numbers = followers.map(|slot| (slot, get_number(slot))).collect();
        let max_count = MAX_MISSED_FOLLOWER_REPORT_COUNT * u64::from(sequencer.replicas.all.count_slots());
        let overdue = self.unreported_numbers.iter().filter(|&(_, number)| self.report_count - number > max_count);
        self.reports.extend(overdue.map(|(&slot, &number)| (slot, Report { number, ..Report::default() })));
    }

    /// Returns the slow replicas, the worst first. On a busy ring, even a member that is barely slow limits the rate.
    pub fn list_slow_replicas(
        &mut self,
        context: &mut Context,
        sequencer: &Sequencer,
        conditions: &RingConditions,
    ) -> Vec<SlowReplica> {
        let is_ring_busy = conditions.is_ring_busy;
        let has_headroom = !is_ring_busy && conditions.load.is_some_and(|load| !load.is_overloaded());
        self.reports.retain(|&slot, _| sequencer.replicas.all.contains(slot));
        self.add_unreported_followers(sequencer);
        let replica_count = self.reports.len() as u64;
        for (&slot, report) in &mut self.reports {
            let is_follower = sequencer.replicas.followers.contains(slot);
            let max_count = if is_follower { MAX_MISSED_FOLLOWER_REPORT_COUNT } else { MAX_MISSED_REPORT_COUNT };
            if self.report_count - report.number > max_count * replica_count {
                report.lateness.sustained.loss_permille = 1000;
            }
        }
        // Of two replicas, each is as late as the other.
        if self.reports.len() < (sequencer.replicas.all.count_slots() as usize / 2 + 1).max(3) {
            return Vec::new();
        }
        // The replacement of a member stops the ring briefly, so it needs a clearer cause.
        let roles = [(false, Timeouts::MEMBER_LATENESS), (true, Timeouts::FOLLOWER_LATENESS)];
        let mut slow_replicas = Vec::new();
        for (is_follower, tolerated_delay) in roles.map(|(role, timeout)| (role, context.get_duration(timeout))) {
            let has_role = |slot: &Slot| sequencer.replicas.followers.contains(*slot) == is_follower;
            let median_score = compute_median(
                self.reports.values().map(|report| report.lateness.typical.compute_score(tolerated_delay)),
            );
            // On hosts that all have a queue, a member's successor is rarely better for long, unless the member limits the rate.
            let is_lenient = !is_follower && has_headroom && !sequencer.replicas.followers.is_empty();
            let threshold =
                (MEDIAN_FACTOR + LENIENT_MEDIAN_FACTOR * u32::from(is_lenient)) * median_score + TOLERATED_SCORE;
            let reports = self.reports.iter().filter(|(slot, _)| has_role(slot));
            let median_rate = compute_median(reports.map(|(_, report)| report.lateness.send_rate));
            for (&slot, report) in self.reports.iter_mut().filter(|(slot, _)| has_role(slot)) {
                let LatenessReport { sustained, send_rate, .. } = report.lateness;
                // Full links cap every rate, so the replica with the most load sends no more than the others.
                let is_saturated = median_score > TOLERATED_SCORE
                    && 100 * u64::from(send_rate) >= SATURATED_RATE_PERCENT * u64::from(median_rate);
                let has_high_rate = 100 * u64::from(send_rate.saturating_sub(NEGLIGIBLE_RATE))
                    > USUAL_RATE_PERCENT * u64::from(median_rate);
                if has_high_rate {
                    report.high_rate_until = context.now + context.get_duration(Timeouts::PING_WINDOW);
                }
                if is_saturated || has_high_rate {
                    report.record_unusual_load(context, tolerated_delay);
                }
                let (score, was_slow) = (sustained.compute_score(tolerated_delay), report.is_slow);
                let marginal_duration = context.get_duration(Timeouts::MARGINAL_LATENESS_DURATION);
                let is_marginal = score < 2 * threshold;
                report.excess_lateness = score.saturating_sub(threshold);
                report.late_since = report.late_since.or(Some(context.now)).filter(|_| score > threshold);
                let needs_relief =
                    !is_marginal || report.late_since.is_some_and(|since| context.now - since >= marginal_duration / 2);
                report.relief_since = report.relief_since.or(Some(context.now)).filter(|_| needs_relief);
                let is_lossy = 2 * sustained.compute_loss_score() > score;
                let common_score = if is_saturated { MEDIAN_FACTOR * median_score } else { 0 };
                let common_delay = tolerated_delay * common_score / TOLERATED_SCORE;
                let is_excessive =
                    score > threshold && !report.does_load_explain_delay(context, tolerated_delay, common_delay);
                report.excess_since = report.excess_since.or(Some(context.now)).filter(|_| is_excessive);
                let is_bottleneck = !is_follower && is_ring_busy && score > 3 * median_score;
                let delay = Duration::from_micros(sustained.delay_us.into());
                let min_duration = match () {
                    _ if is_lossy || is_bottleneck => Duration::ZERO,
                    _ if is_marginal => marginal_duration,
                    // It first loses its leaves, and its next window of pings shows whether that has sufficed.
                    _ if is_follower && delay < context.get_duration(Timeouts::LOADED_LATENESS) / 2 => {
                        let times = report.relief_since.zip(report.excess_since);
                        let relief_delay = times.map_or(Duration::ZERO, |(relief, excess)| relief - excess);
                        (relief_delay + context.get_duration(Timeouts::PING_WINDOW) * 3 / 2).min(marginal_duration)
                    }
                    _ => Duration::ZERO,
                };
                let has_lasted = report.excess_since.is_some_and(|since| context.now - since >= min_duration);
                report.is_slow =
                    (has_lasted && (needs_relief || is_lossy || is_bottleneck)) || (was_slow && score > threshold / 2);
                if report.is_slow && !was_slow {
                    let daemon = sequencer.get_daemon(slot).identity.name.clone();
                    let Lateness { delay_us, loss_permille } = sustained;
                    context.output.report_event(Event::SlowReplica {
                        daemon,
                        score,
                        threshold,
                        delay_us,
                        loss_permille,
                    });
                }
                if report.is_slow {
                    slow_replicas.push((score, slot, is_lossy));
                }
            }
        }
        slow_replicas.sort_by_key(|&(score, ..)| std::cmp::Reverse(score));
        let describe_replica = |(_, slot, is_lossy)| {
            let peer = self.reports[&slot].lateness.best_peer.and_then(|peer| sequencer.find_slot(peer));
            SlowReplica { slot, is_lossy, has_late_peers: peer.is_some_and(|peer| self.get_excess_lateness(peer) > 0) }
        };
        slow_replicas.into_iter().map(describe_replica).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transcript::Environment;

    /// Bug 2260. The load began 1.5 s before the reformation.
    #[test]
    fn burst_ends_after_2_s_although_a_slow_member_is_replaced() {
        let (mut environment, mut detector) = (Environment::default(), SlowReplicaDetector::default());
        let sustained = Lateness { delay_us: 40_000, loss_permille: 0 };
        let tolerated_delay = Duration::from_millis(5);
        for step_index in 0..8 {
            if step_index == 3 {
                detector = detector.continue_load_periods();
            }
            detector.record_report(0, LatenessReport { sustained, ..LatenessReport::default() });
            let (context, report) = (environment.create_context(), detector.reports.get_mut(&0).unwrap());
            report.record_unusual_load(&context, tolerated_delay);
            let is_excused = report.does_load_explain_delay(&context, tolerated_delay, Duration::ZERO);
            assert_eq!(is_excused, step_index < 4, "step_index = {step_index}");
            environment.now = environment.now + Duration::from_millis(500);
        }
    }
}
