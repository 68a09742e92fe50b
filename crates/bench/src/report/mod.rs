//! Checks the histories of a run and computes its report. `docs/internals/benchmark.md` defines each key.

mod resources;
mod samples;
mod scenario;
mod summary;
mod targeting;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result};
use ordercast_checker::{Log, Summary, check_history};
use ordercast_daemon::admin::Event;
use serde::Serialize;

use self::resources::{REFORMATION_COUNTER, Resources, SUSPENSION_COUNTER, find_max_counter};
use self::samples::{HistogramSet, Kind, Sampler, Samples};
use self::scenario::{build_scenario, merge_faults};
pub use self::summary::{write_latency_heading, write_quantiles};
use self::targeting::Targeting;
use crate::clock::{MILLISECOND_NS, SECOND_NS};
use crate::cluster::format_daemon_name;
use crate::fault_record::FaultRecord;
use crate::generator::protocol::Outcome;
use crate::histogram::{Histogram, Quantiles};
use crate::host_result::{HostConditions, HostResult, RunParameters};
use crate::names::check_names;
use crate::plan::Plan;
use crate::workload::{Action, Workload};

/// A fault's figures cover the samples that were scheduled from this long before its start,
const FAULT_LEAD_NS: u64 = 100 * MILLISECOND_NS;
/// until this long after its end.
const FAULT_TAIL_NS: u64 = 2 * SECOND_NS;

#[derive(Debug, Serialize)]
pub struct Report {
    /// The checker's violations, and `failures`.
    pub violation_count: u64,
    failures: Vec<String>,
    sent_count: u64,
    refused_count: u64,
    omitted_count: u64,
    delivered_count: u64,
    reformation_count: u64,
    suspension_count: u64,
    disconnect_count: u64,
    unexpected_disconnect_count: u64,
    replayed_count: u64,
    resent_count: u64,
    history_unavailable_count: u64,
    formation_ms: f64,
    initial_join_ms: f64,
    check_ms: f64,
    send_lag_ms: Quantiles,
    latency_ms: Latency,
    #[serde(flatten)]
    resources: Resources,
    faults: Vec<FaultReport>,
    events: Vec<EventReport>,
    history: Summary,
    ring_size: usize,
    daemon_overrides: Vec<String>,
    hosts: Vec<HostConditions>,
    workload: Workload,
}

#[derive(Debug, Serialize)]
struct Latency {
    #[serde(flatten)]
    total: QuantileSet,
    #[serde(skip_serializing_if = "Option::is_none")]
    same_host: Option<QuantileSet>,
    by_class: BTreeMap<String, QuantileSet>,
    by_second: Vec<SecondReport>,
}

#[derive(Debug, Serialize)]
struct QuantileSet {
    agreed: Quantiles,
    safe: Quantiles,
    join: Quantiles,
    targeted: Quantiles,
}

#[derive(Debug, Serialize)]
struct SecondReport {
    second: usize,
    sent_count: u64,
    refused_count: u64,
    delivered_count: u64,
    #[serde(flatten)]
    quantiles: QuantileSet,
}

#[derive(Debug, Serialize)]
struct FaultReport {
    description: String,
    action: Action,
    daemons: Vec<String>,
    ring_member_count: usize,
    replica_count: usize,
    at_s: f64,
    end_s: Option<f64>,
    max_agreed_ms: f64,
    max_safe_ms: f64,
    max_join_ms: f64,
    max_targeted_ms: f64,
    infinite_count: u64,
    recovery_ms: Option<f64>,
}

#[derive(Debug, Serialize)]
struct EventReport {
    at_s: f64,
    #[serde(skip)]
    time_ns: u64,
    event: Event,
}

impl QuantileSet {
    fn new(histograms: &HistogramSet) -> Self {
        let [agreed, safe, join, targeted] = histograms.each_ref().map(Histogram::compute_quantiles);
        Self { agreed, safe, join, targeted }
    }
}

/// Reads the results and histories of every host from `directories`.
pub fn build_report(directories: &[PathBuf]) -> Result<Report> {
    let start_time = Instant::now();
    let (results, history_paths) = HostResult::read_directories(directories)?;
    let run = &results[0].run;
    let plan = Plan::new(run.workload.clone())?;
    let outcomes: Vec<_> = results.iter().flat_map(|result| &result.outcomes).collect();
    let faults = merge_faults(&results);

    // A daemon's counters start again when it restarts, and its list of recent events is short, so both are used.
    let events = list_events(&results);
    let count_events = |counter_name, is_selected: fn(&Event) -> bool| {
        let measured_events = events.iter().filter(|report| report.time_ns >= run.get_measure_start_ns());
        find_max_counter(&results, counter_name)
            .max(measured_events.filter(|report| is_selected(&report.event)).count() as u64)
    };
    let reformation_count = count_events(REFORMATION_COUNTER, |event| matches!(event, Event::Reformation { .. }));
    let suspension_count = count_events(SUSPENSION_COUNTER, |event| matches!(event, Event::Suspension { .. }));

    let scenario = build_scenario(&results, &plan, &faults, reformation_count);
    let analysis = check_history(history_paths.into_iter().map(Log::File).collect(), &scenario)
        .context("cannot read a history")?;
    let targeting = Targeting::new(&run.workload, &faults, outcomes.iter().flat_map(|outcome| &outcome.outages));
    let samples = Sampler::new(run, &plan, &targeting).collect_samples(&analysis, outcomes.iter().copied())?;
    let latency_ms = summarize_latency(run, &samples, &outcomes);

    let mut failures: Vec<_> = results.iter().flat_map(|result| result.failures.iter().cloned()).collect();
    failures.extend(check_slow_readers(&plan, &outcomes));
    if let count @ 1.. = analysis.summary.history_unavailable_count {
        failures
            .push(format!("{count} resumptions ended with history_unavailable, so those clients can lack messages"));
    }
    let expected_names = (analysis.get_connections().iter())
        .map(|info| (info.connection_id, format!("{}@{}", info.client_name, info.daemon_name)));
    failures.extend(check_names(&expected_names.collect(), outcomes.iter().map(|outcome| &outcome.received_names)));
    let find_max = |get_value: fn(&HostResult) -> f64| results.iter().map(get_value).fold(0.0, f64::max);
    let describe_fault = |(record, &rejoin_ns)| summarize_fault(run, record, &samples, rejoin_ns);
    Ok(Report {
        violation_count: analysis.summary.violation_count + failures.len() as u64,
        failures,
        sent_count: latency_ms.by_second.iter().map(|second| second.sent_count).sum(),
        refused_count: latency_ms.by_second.iter().map(|second| second.refused_count).sum(),
        omitted_count: samples.omitted_count,
        delivered_count: samples.delivered_count,
        reformation_count,
        suspension_count,
        disconnect_count: analysis.summary.disconnect_count,
        unexpected_disconnect_count: analysis.summary.unexpected_disconnect_count,
        replayed_count: analysis.summary.replayed_count,
        resent_count: analysis.summary.resent_count,
        history_unavailable_count: analysis.summary.history_unavailable_count,
        formation_ms: find_max(|result| result.formation_ms),
        initial_join_ms: find_max(|result| result.initial_join_ms),
        send_lag_ms: Histogram::from_iter(outcomes.iter().map(|outcome| &outcome.send_lag)).compute_quantiles(),
        latency_ms,
        resources: Resources::new(&results),
        faults: faults.iter().zip(&targeting.rejoin_times_ns).map(describe_fault).collect(),
        events,
        history: analysis.summary.clone(),
        ring_size: run.ring_size,
        daemon_overrides: run.daemon_overrides.clone(),
        hosts: results.iter().map(|result| result.conditions.clone()).collect(),
        workload: run.workload.clone(),
        check_ms: start_time.elapsed().as_secs_f64() * 1000.0,
    })
}

/// Returns the events since the start of the load, from the host that missed the fewest.
fn list_events(results: &[HostResult]) -> Vec<EventReport> {
    let run = &results[0].run;
    let log = results.iter().map(|result| &result.events).min_by_key(|log| log.missed_poll_count);
    let events = log.into_iter().flat_map(|log| &log.events).filter(|(time_ns, _)| *time_ns >= run.load_start_ns);
    events
        .map(|(time_ns, event)| EventReport {
            at_s: run.convert_to_at_s(*time_ns),
            time_ns: *time_ns,
            event: event.clone(),
        })
        .collect()
}

fn summarize_latency(run: &RunParameters, samples: &Samples, outcomes: &[&Outcome]) -> Latency {
    let summarize_second = |(second, histograms): (usize, &HistogramSet)| SecondReport {
        second,
        sent_count: outcomes.iter().map(|outcome| outcome.send_counts[second].accepted_count).sum(),
        refused_count: outcomes.iter().map(|outcome| outcome.send_counts[second].refused_count).sum(),
        delivered_count: samples.delivered_counts[second],
        quantiles: QuantileSet::new(histograms),
    };
    let class_names = run.workload.group_classes.iter().map(|class| class.name.clone());
    Latency {
        total: QuantileSet::new(&std::array::from_fn(|kind| samples.by_class.iter().map(|set| &set[kind]).collect())),
        same_host: (run.host_count > 1).then(|| QuantileSet::new(&samples.same_host)),
        by_class: class_names.zip(samples.by_class.iter().map(QuantileSet::new)).collect(),
        by_second: samples.by_second.iter().enumerate().map(summarize_second).collect(),
    }
}

fn summarize_fault(
    run: &RunParameters,
    record: &FaultRecord,
    samples: &Samples,
    rejoin_ns: Option<u64>,
) -> FaultReport {
    let last_ns = record.end_ns.map_or(u64::MAX, |end_ns| end_ns + FAULT_TAIL_NS);
    let extremes = samples.find_extremes(record.start_ns - FAULT_LEAD_NS..last_ns);
    let get_max_ms = |kind: Kind| f64::from(extremes.max_latency_us[kind as usize]) / 1000.0;
    let measure_recovery = |end_ns: u64| {
        let recovered_ns =
            samples.find_extremes(record.start_ns..end_ns).last_targeted_delivery_ns.max(rejoin_ns.unwrap_or(0));
        (recovered_ns != u64::MAX).then(|| (recovered_ns.saturating_sub(end_ns) / 1000) as f64 / 1000.0)
    };
    FaultReport {
        description: record.describe_fault(),
        action: record.fault.action,
        daemons: record.get_daemon_indices().iter().map(|&index| format_daemon_name(index)).collect(),
        ring_member_count: record.ring_member_count,
        replica_count: record.replica_count,
        at_s: run.convert_to_at_s(record.start_ns),
        end_s: record.end_ns.map(|end_ns| run.convert_to_at_s(end_ns)),
        max_agreed_ms: get_max_ms(Kind::Agreed),
        max_safe_ms: get_max_ms(Kind::Safe),
        max_join_ms: get_max_ms(Kind::Join),
        max_targeted_ms: get_max_ms(Kind::Targeted),
        infinite_count: extremes.infinite_count,
        recovery_ms: record.end_ns.and_then(measure_recovery),
    }
}

/// Returns a failure for each slow reader that requested a receive limit and received no notice.
fn check_slow_readers(plan: &Plan, outcomes: &[&Outcome]) -> Vec<String> {
    let check_reader = |(client_index, &table_index): (&u32, &usize)| {
        let limit_bytes = plan.workload.slow_readers[table_index].receive_limit_bytes?;
        let is_notified = outcomes.iter().any(|outcome| outcome.notified_slow_readers.contains(client_index));
        (!is_notified).then(|| {
            format!("slow reader c{client_index} has receive_limit_bytes = {limit_bytes} and received no notice")
        })
    };
    plan.slow_readers.iter().filter_map(check_reader).collect()
}
