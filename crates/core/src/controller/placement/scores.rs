//! The leader's score for every daemon. It is [`MEDIAN_SCORE`] on a median host, and lower is better.
//!
//! | Part | Value |
//! | --- | --- |
//! | Slowness | The time for a fixed computation, with the waits for the hypervisor and for a core |
//! | Stalls | The delay that the event loop's recurring stalls cause |
//! | Lateness | The delay and loss of a replica's pings. A leaf keeps the value of its last term, which fades |
//!
//! A role raises the waits for a core, the stalls and the lateness, so only their excess over what is usual in the
//! daemon's role counts. See `journal/host-scores.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use hashbrown::HashMap;

use super::cpu_meter::MAX_STALL;
use crate::base::daemon_set::{DaemonSet, Slot};
use crate::controller::failure_detector::{SlowReplicaDetector, compute_median};
use crate::sequencer::Sequencer;
use crate::transport::context::Context;
use crate::{CpuMetrics, Time};

const MEDIAN_SCORE: f64 = 100.0;
const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// Steal time comes in stalls, so it raises the highest latencies more than a slower core does.
/// Under load it also moves from host to host within seconds. So these are the weights without clients, and with them.
const STEAL_WEIGHTS: [f64; 2] = [2.0, 1.0];
/// A role raises the steal time too. So a leaf's counts as higher by the median of the replicas, up to this.
const MAX_ROLE_STEAL_PERMILLE: u32 = 100;
/// A replica's own work causes this [`CpuMetrics::stall_us`]. As much again adds [`MEDIAN_SCORE`].
const TOLERATED_STALL_US: u32 = 1500;
/// Up to this multiple of the role's median is usual.
const USUAL_FACTOR: u32 = 2;
/// The time constants of the lateness. Only a role shows it, so a leaf's fades slowly.
const REPLICA_LATENESS_TIME: Duration = Duration::from_secs(5);
const LEAF_LATENESS_TIME: Duration = Duration::from_secs(120);
/// With this limit, a burst of under 1 s costs no role.
const MAX_LATENESS: u32 = 150;
/// A follower is *weak* while its pings are late, or its score is this percentage of the followers' median.
const WEAK_SCORE_PERCENT: u64 = 200;
/// It stays weak for this long, because a lower load is no proof that it could carry a higher one.
const WEAKNESS_LIFETIME: Duration = Duration::from_secs(120);
/// At most one in this many followers is weak. The others would become weak too.
const WEAK_FOLLOWER_DIVISOR: usize = 8;

#[derive(Default)]
struct Entry {
    incarnation: u64,
    metrics: Option<CpuMetrics>,
    lateness: f64,
    /// When it was last found weak.
    weak_at: Option<Time>,
    score: Option<u32>,
    /// The score without the waits for the hypervisor and for a core, and without the delays that steal time can cause.
    stable_score: Option<u32>,
}

/// Outlasts the epochs of one leader.
#[derive(Default)]
pub(crate) struct Scores {
    entries: BTreeMap<Slot, Entry>,
    updated_at: Time,
    /// Whether a daemon has had its first report since then.
    has_new_daemon: bool,
}

impl Scores {
    fn get_entry(&mut self, slot: Slot, incarnation: u64) -> &mut Entry {
        let entry = self.entries.entry(slot).or_default();
        if entry.incarnation != incarnation {
            *entry = Entry { incarnation, ..Entry::default() };
        }
        entry
    }

    pub fn record_metrics(&mut self, slot: Slot, incarnation: u64, metrics: CpuMetrics) {
        self.has_new_daemon |= self.get_entry(slot, incarnation).metrics.replace(metrics).is_none();
    }

    /// A daemon without a report has the median score.
    pub fn get_score(&self, slot: Slot) -> u32 {
        self.entries.get(&slot).and_then(|entry| entry.score).unwrap_or(MEDIAN_SCORE as u32)
    }

    /// Under load, the waits that this score omits move to other hosts within seconds.
    pub fn get_stable_score(&self, slot: Slot) -> u32 {
        self.entries.get(&slot).and_then(|entry| entry.stable_score).unwrap_or(MEDIAN_SCORE as u32)
    }

    pub fn has_report(&self, slot: Slot) -> bool {
        self.entries.get(&slot).is_some_and(|entry| entry.metrics.is_some() && entry.score.is_some())
    }

    /// Returns whether an update was due.
    pub(super) fn update_scores(
        &mut self,
        context: &Context,
        sequencer: &Sequencer,
        slow_replicas: &SlowReplicaDetector,
    ) -> bool {
        let elapsed = context.now - self.updated_at;
        if elapsed < UPDATE_INTERVAL && !std::mem::take(&mut self.has_new_daemon) {
            return false;
        }
        self.updated_at = context.now;
        self.entries.retain(|&slot, entry| sequencer.find_slot(entry.incarnation) == Some(slot));
        for slot in sequencer.replicas.all.iterate_slots() {
            self.get_entry(slot, sequencer.get_daemon(slot).identity.incarnation);
        }
        for (&slot, entry) in &mut self.entries {
            let is_replica = sequencer.replicas.all.contains(slot);
            let time_constant = if is_replica { REPLICA_LATENESS_TIME } else { LEAF_LATENESS_TIME };
            let lateness = if is_replica { slow_replicas.get_excess_lateness(slot).min(MAX_LATENESS) } else { 0 };
            let weight = elapsed.min(2 * UPDATE_INTERVAL).div_duration_f64(time_constant);
            entry.lateness += weight * (f64::from(lateness) - entry.lateness);
        }
        self.compute_scores(sequencer);
        let followers = &sequencer.replicas.followers;
        let median_score = compute_median(followers.iterate_slots().map(|slot| self.get_score(slot)));
        for (&slot, entry) in &mut self.entries {
            let has_high_score =
                100 * u64::from(entry.score.unwrap_or(0)) > WEAK_SCORE_PERCENT * u64::from(median_score);
            if followers.contains(slot) && (has_high_score || slow_replicas.needs_relief(slot)) {
                entry.weak_at = Some(context.now);
            } else if sequencer.replicas.weak_followers.contains(slot) {
                // An earlier leader has found it weak.
                entry.weak_at.get_or_insert(context.now);
            }
        }
        true
    }

    /// Daemons on one host share the metrics of the first, so noise prefers none of them.
    fn compute_scores(&mut self, sequencer: &Sequencer) {
        let get_host = |slot| sequencer.get_daemon(slot).identity.address.ip();
        let reports = self.entries.iter().rev().filter_map(|(&slot, entry)| {
            Some((get_host(slot), (sequencer.replicas.all.contains(slot), entry.metrics?)))
        });
        let reports = HashMap::<_, _>::from_iter(reports);
        let compute_usual_values = |get_value: fn(CpuMetrics) -> u32| {
            [false, true].map(|has_role| {
                let peers = reports.values().filter(|(is_replica, _)| *is_replica == has_role);
                compute_median(peers.map(|&(_, metrics)| get_value(metrics))).saturating_mul(USUAL_FACTOR)
            })
        };
        let usual_run_queues = compute_usual_values(|metrics| metrics.run_queue_permille);
        let usual_stalls = compute_usual_values(|metrics| metrics.stall_us).map(|usual| usual.max(TOLERATED_STALL_US));
        let replicas = reports.values().filter(|(is_replica, _)| *is_replica);
        let median_steal = compute_median(replicas.map(|(_, metrics)| metrics.steal_permille));
        let role_steal = median_steal.min(MAX_ROLE_STEAL_PERMILLE);
        let steal_weight = STEAL_WEIGHTS[usize::from(sequencer.has_client_groups())];
        let compute_slowness = |&(is_replica, metrics): &(bool, CpuMetrics)| {
            let run_queue = metrics.run_queue_permille.saturating_sub(usual_run_queues[usize::from(is_replica)]);
            let steal = metrics.steal_permille.saturating_add(role_steal * u32::from(!is_replica));
            let wait_permille = steal_weight * f64::from(steal) + f64::from(run_queue);
            ((f64::from(metrics.reference_ns) * (1.0 + wait_permille / 1000.0)) as u32).max(1)
        };
        let median_slowness = f64::from(compute_median(reports.values().map(compute_slowness)));
        let median_time = f64::from(compute_median(reports.values().map(|(_, metrics)| metrics.reference_ns)).max(1));
        for (&slot, entry) in &mut self.entries {
            let lateness_ratio = entry.lateness / MEDIAN_SCORE;
            let ratios = reports.get(&get_host(slot)).map_or([1.0 + lateness_ratio; 2], |report| {
                let &(is_replica, metrics) = report;
                let stall_us = metrics.stall_us.saturating_sub(usual_stalls[usize::from(is_replica)]);
                let delay_ratio = f64::from(stall_us) / f64::from(TOLERATED_STALL_US) + lateness_ratio;
                // Stalls of the longest kind delay an input by half of their length, for their share of the time.
                let steal_share = f64::from(metrics.steal_permille.saturating_sub(median_steal)) / 1000.0;
                let steal_ratio = steal_share * MAX_STALL.as_micros() as f64 / 2.0 / f64::from(TOLERATED_STALL_US);
                [
                    f64::from(compute_slowness(report)) / median_slowness + delay_ratio,
                    f64::from(metrics.reference_ns) / median_time + (delay_ratio - steal_ratio).max(0.0),
                ]
            });
            [entry.score, entry.stable_score] = ratios.map(|ratio| Some((MEDIAN_SCORE * ratio) as u32));
        }
    }

    /// Returns the followers that are to have no leaf. If too many are weak, the present ones come first.
    pub(super) fn select_weak_followers(&self, now: Time, sequencer: &Sequencer) -> DaemonSet {
        let followers = &sequencer.replicas.followers;
        let is_weak = |slot: &Slot| {
            let lifetime = WEAKNESS_LIFETIME * u32::from(sequencer.replicas.weak_followers.contains(*slot));
            self.entries.get(slot).and_then(|entry| entry.weak_at).is_some_and(|weak_at| now <= weak_at + lifetime)
        };
        let mut slots = Vec::from_iter(followers.iterate_slots().filter(is_weak));
        slots.sort_by_key(|&slot| (sequencer.replicas.weak_followers.contains(slot), self.get_score(slot)));
        slots.into_iter().rev().take(followers.count_slots() as usize / WEAK_FOLLOWER_DIVISOR).collect()
    }
}
