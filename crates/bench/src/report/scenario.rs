//! Tells the checker what the histories do not show: the faults and the cluster's limits.

use ordercast_checker::{Fault, FaultKind, RetentionOverflow, RingLoss, Scenario};

use crate::cluster::format_daemon_name;
use crate::fault_record::FaultRecord;
use crate::host_result::{HostResult, RunParameters};
use crate::plan::Plan;
use crate::workload::Action;

/// Returns each fault with the times of the hosts that run its targets.
pub fn merge_faults(results: &[HostResult]) -> Vec<FaultRecord> {
    let merge_fault = |(fault_index, first): (usize, &FaultRecord)| {
        let has_target = |result: &&HostResult| {
            let daemon_indices = first.get_daemon_indices();
            daemon_indices.is_empty() || daemon_indices.iter().any(|index| index % results.len() == result.host_index)
        };
        let records = results.iter().filter(has_target).map(|result| result.faults[fault_index].clone());
        records.reduce(|left, right| FaultRecord {
            start_ns: left.start_ns.min(right.start_ns),
            effective_ns: left.effective_ns.max(right.effective_ns),
            end_ns: left.end_ns.min(right.end_ns),
            ..left
        })
    };
    results[0].faults.iter().enumerate().filter_map(merge_fault).collect()
}

pub fn build_scenario(results: &[HostResult], plan: &Plan, faults: &[FaultRecord], reformation_count: u64) -> Scenario {
    let run = &results[0].run;
    let defaults = Scenario::new(run.workload.daemon_count);
    Scenario {
        tolerated_failure_count: count_tolerated_failures(run, faults, defaults.recovery_timeout_ns),
        faults: faults.iter().filter_map(convert_fault).collect(),
        removal_timeout_ns: run.removal_timeout_ns,
        retention_overflows: faults.iter().filter_map(|record| find_retention_overflow(run, plan, record)).collect(),
        ring_losses: faults.iter().filter_map(|record| find_ring_loss(run, faults, record)).collect(),
        liveness_timeout_ns: run.workload.liveness_timeout_s.map(|timeout_s| (timeout_s * 1e9) as u64),
        reformation_count: Some(reformation_count),
        history_duration_ns: u64::MAX,
        clock_error_ns: 2 * results.iter().map(|result| result.conditions.clock_error_ns).max().unwrap_or(0),
        ..defaults
    }
}

/// The checker excuses a new generation if more daemons than this fail together. Failed leaves excuse none, so the
/// ring's limit applies only to a run in which the failed ring members exceed it.
fn count_tolerated_failures(run: &RunParameters, faults: &[FaultRecord], recovery_timeout_ns: u64) -> usize {
    let ring_limit = ((run.ring_size - 1) / 2).min(run.commit_copies - 1);
    let count_failed_ring_members = |time_ns: u64| -> usize {
        let is_in_force = |record: &&FaultRecord| {
            record.start_ns <= time_ns && record.end_ns.is_none_or(|end_ns| time_ns <= end_ns + recovery_timeout_ns)
        };
        faults.iter().filter(is_in_force).map(|record| record.ring_member_count).sum()
    };
    let is_ring_lost = faults.iter().any(|record| count_failed_ring_members(record.start_ns) > ring_limit);
    if is_ring_lost { ring_limit } else { run.workload.daemon_count }
}

/// Returns a crash of a minority of the daemons that no other fault precedes or follows within two `removal_timeout`s.
/// If it ends the generation, the other daemons' clients must agree on the safe messages.
fn find_ring_loss(run: &RunParameters, faults: &[FaultRecord], record: &FaultRecord) -> Option<RingLoss> {
    let margin_ns = 2 * run.removal_timeout_ns;
    let is_near = |other: &&FaultRecord| {
        other.start_ns < record.start_ns + margin_ns
            && other.end_ns.is_none_or(|end_ns| record.start_ns < end_ns + margin_ns)
    };
    let is_minority = 2 * record.targets.len() < run.workload.daemon_count;
    let is_isolated_crash = record.fault.action == Action::Kill && faults.iter().filter(is_near).count() == 1;
    let survivors = (0..run.workload.daemon_count).filter(|index| !record.targets.contains(index));
    (is_minority && is_isolated_crash).then(|| RingLoss {
        time_ns: record.effective_ns,
        survivor_names: survivors.map(format_daemon_name).collect(),
        has_majority: true,
    })
}

fn convert_fault(record: &FaultRecord) -> Option<Fault> {
    let (kind, start_ns) = match record.fault.action {
        Action::Pause => (FaultKind::Pause, record.effective_ns),
        Action::Kill => (FaultKind::Kill, record.effective_ns),
        Action::Stop => (FaultKind::Stop, record.start_ns),
        Action::Partition if !record.fault.one_way => (FaultKind::Partition, record.effective_ns),
        Action::Partition | Action::Loss => (FaultKind::Degraded, record.start_ns),
        Action::KillClients => return None,
    };
    let daemon_names = record.targets.iter().map(|&index| format_daemon_name(index)).collect();
    Some(Fault { kind, daemon_names, start_ns, end_ns: record.end_ns })
}

/// Returns the part of a fault in which the messages for its daemons, at the mean rate, exceed half of the retention limit.
fn find_retention_overflow(run: &RunParameters, plan: &Plan, record: &FaultRecord) -> Option<RetentionOverflow> {
    let workload = &run.workload;
    let Fault { daemon_names, .. } = convert_fault(record).filter(|_| !record.fault.action.ends_connections())?;
    let safe_share: f64 = workload.group_classes.iter().map(|class| class.traffic_share * class.safe_share).sum();
    let delivery_rate = plan.estimate_delivery_rate() * record.targets.len() as f64 / workload.daemon_count as f64;
    let message_rate = (delivery_rate + workload.message_rate * safe_share).min(workload.message_rate);
    let ranges = &workload.payload_bytes;
    let weighted_bytes: f64 = ranges.iter().map(|range| range.weight * (range.min + range.max) as f64 / 2.0).sum();
    let mean_bytes = weighted_bytes / ranges.iter().map(|range| range.weight).sum::<f64>();
    let fill_ns = 1e9 * run.retention_bytes as f64 / 2.0 / (message_rate * mean_bytes);
    let period_ns = record.start_ns.saturating_add(fill_ns as u64)..record.end_ns.unwrap_or(u64::MAX);
    (!period_ns.is_empty()).then_some(RetentionOverflow { daemon_names, period_ns })
}
