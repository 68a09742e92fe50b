//! `ordercast latency`: which stage and which host make messages slow now.

use std::collections::BTreeMap;

use ordercast_daemon::admin::metrics::StageSummary;
use ordercast_daemon::admin::{Activity, DurationHistogram, Report, SurveyEntry, Topic};
use serde::Serialize;

use crate::escape::{escape_text, join_names};
use crate::output::{write_json, write_table};
use crate::socket::ReportArgs;

const TABLE_HOST_COUNT: usize = 10;

#[derive(Serialize)]
struct HostRow {
    name: String,
    sends_per_second: f64,
    latency_p99_ms: f64,
    max_stall_ms: f64,
    /// The part of the time, from 0 to 1.
    stall_share: f64,
    max_lag_ms: f64,
    backpressure_share: BTreeMap<String, f64>,
}

#[derive(Serialize)]
struct StageRow {
    name: String,
    /// The median of the p99s of the hosts that have a sample.
    median_p99_ms: f64,
    max_p99_ms: f64,
    /// The host with `max_p99_ms`.
    host: String,
}

/// The cluster in the last 5 to 10 s.
#[derive(Serialize)]
pub struct LatencyReport {
    sends_per_second: f64,
    latency_p50_ms: f64,
    latency_p99_ms: f64,
    slowest_stage: Option<String>,
    slowest_host: Option<String>,
    /// The daemons that have not answered, which can be paused right now.
    unreachable_hosts: Vec<String>,
    /// In the order of a message's path.
    stages: Vec<StageRow>,
    /// By decreasing delay.
    hosts: Vec<HostRow>,
}

/// Returns 0 without a sample.
fn get_quantile_ms(histogram: &DurationHistogram, quantile: f64) -> f64 {
    histogram.get_quantile(quantile).unwrap_or_default().as_secs_f64() * 1e3
}

impl HostRow {
    fn new(name: String, activity: Activity) -> Self {
        let duration_ms = activity.duration_ms.max(1) as f64;
        Self {
            name,
            sends_per_second: activity.sent_count as f64 * 1e3 / duration_ms,
            latency_p99_ms: get_quantile_ms(&activity.delivery_latency, 0.99),
            max_stall_ms: get_quantile_ms(&activity.loop_stalls, 1.0),
            stall_share: activity.loop_stalls.sum_ns as f64 / 1e6 / duration_ms,
            max_lag_ms: get_quantile_ms(&activity.stream_lag, 1.0),
            backpressure_share: activity.data_path.backpressure_share,
        }
    }

    /// The delay that arises on this host or its link. Its messages' latency can have its cause on any host.
    fn get_own_delay_ms(&self) -> f64 {
        self.max_stall_ms.max(self.max_lag_ms)
    }

    fn format_cells(&self) -> String {
        let Self { sends_per_second, latency_p99_ms, max_stall_ms, max_lag_ms, .. } = self;
        let reasons = self.backpressure_share.iter();
        let reasons = reasons.map(|(reason, share)| format!("{} {:.1}%", escape_text(reason), 100.0 * share));
        format!(
            "{}\t{sends_per_second:.0}\t{latency_p99_ms:.1}\t{max_stall_ms:.0}\t{:.1}%\t{max_lag_ms:.0}\t{}",
            escape_text(&self.name),
            100.0 * self.stall_share,
            Vec::from_iter(reasons).join(", "),
        )
    }
}

fn list_stages(activities: &[(String, Activity)]) -> Vec<StageRow> {
    let stages = activities.iter().flat_map(|(_, activity)| activity.data_path.stage_ms.clone()).collect();
    let build_row = |(stage, _): (&str, _)| {
        let find_p99 = |activity: &Activity| Some(activity.data_path.stage_ms.get(stage)?.p99);
        let mut p99s =
            Vec::from_iter(activities.iter().filter_map(|(host, activity)| Some((find_p99(activity)?, host))));
        p99s.sort_by(|left, right| right.0.total_cmp(&left.0));
        let (max_p99_ms, host) = p99s[0];
        StageRow { name: stage.to_owned(), median_p99_ms: p99s[p99s.len() / 2].0, max_p99_ms, host: host.clone() }
    };
    StageSummary::iterate_in_order(&stages).map(build_row).collect()
}

/// A stalled host lengthens the stages of the hosts that wait for it, so a stall of about that length explains `stage`.
fn select_slowest_host(stage: Option<&StageRow>, hosts: &[HostRow]) -> Option<String> {
    let min_delay_ms = stage.map_or(1.0, |stage| (stage.max_p99_ms / 2.0).max(1.0));
    let delayed_hosts = hosts.iter().filter(|host| host.get_own_delay_ms() >= min_delay_ms);
    let delayed_host = delayed_hosts.rev().max_by(|left, right| left.stall_share.total_cmp(&right.stall_share));
    delayed_host.map(|host| &host.name).or(stage.map(|stage| &stage.host)).cloned()
}

impl LatencyReport {
    pub fn new(entries: Vec<SurveyEntry>) -> Self {
        let (mut activities, mut unreachable_hosts) = (Vec::new(), Vec::new());
        let mut latency = DurationHistogram::default();
        for SurveyEntry { name, result, .. } in entries {
            match result {
                Ok(Report::Activity(activity)) => {
                    latency.add_samples(&activity.delivery_latency);
                    activities.push((name, *activity));
                }
                _ => unreachable_hosts.push(name),
            }
        }
        let stages = list_stages(&activities);
        let mut hosts = Vec::from_iter(activities.into_iter().map(|(name, activity)| HostRow::new(name, activity)));
        hosts.sort_by(|left, right| {
            let by_own_delay = right.get_own_delay_ms().round().total_cmp(&left.get_own_delay_ms().round());
            by_own_delay.then(right.latency_p99_ms.total_cmp(&left.latency_p99_ms))
        });
        let slowest_stage = stages.iter().max_by(|left, right| left.max_p99_ms.total_cmp(&right.max_p99_ms));
        Self {
            sends_per_second: hosts.iter().map(|host| host.sends_per_second).sum(),
            latency_p50_ms: get_quantile_ms(&latency, 0.5),
            latency_p99_ms: get_quantile_ms(&latency, 0.99),
            slowest_stage: slowest_stage.map(|stage| stage.name.clone()),
            slowest_host: select_slowest_host(slowest_stage, &hosts),
            unreachable_hosts,
            stages,
            hosts,
        }
    }

    pub fn format_totals(&self) -> String {
        let Self { sends_per_second, latency_p50_ms, latency_p99_ms, .. } = self;
        let totals = format!("{sends_per_second:.0} sends/s, p50 {latency_p50_ms:.1} ms, p99 {latency_p99_ms:.1} ms");
        match self.unreachable_hosts.len() {
            0 => totals,
            host_count => format!("{totals}, without {host_count} unreachable"),
        }
    }

    fn list_lines(&self) -> Vec<String> {
        let mut lines = vec![format!("last 5 to 10 s\t{}", self.format_totals())];
        if !self.unreachable_hosts.is_empty() {
            lines.push(format!("unreachable\t{}", join_names(&self.unreachable_hosts)));
        }
        lines.extend(self.slowest_stage.iter().map(|stage| format!("slowest stage\t{stage}")));
        lines.extend(self.slowest_host.iter().map(|host| format!("slowest host\t{}", escape_text(host))));
        lines.push("\nSTAGE\tMEDIAN P99 MS\tMAX P99 MS\tMAX ON".to_owned());
        lines.extend(self.stages.iter().map(|StageRow { name, median_p99_ms, max_p99_ms, host }| {
            format!("{name}\t{median_p99_ms:.2}\t{max_p99_ms:.2}\t{}", escape_text(host))
        }));
        lines.push("\nDAEMON\tSENDS/S\tP99 MS\tMAX STALL MS\tSTALLED\tMAX LAG MS\tBACKPRESSURE".to_owned());
        lines.extend(self.hosts.iter().take(TABLE_HOST_COUNT).map(HostRow::format_cells));
        lines
    }
}

pub fn run_latency(args: ReportArgs) -> anyhow::Result<()> {
    let report = LatencyReport::new(args.daemon.query_survey(Topic::Activity { has_data_path: true })?);
    if args.json { write_json(&report) } else { write_table(report.list_lines()) }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_entry(name: &str, stage: &str, p99: f64, stall_ms: u64) -> SurveyEntry {
        let mut activity = Activity { duration_ms: 5000, sent_count: 500, ..Activity::default() };
        activity
            .data_path
            .stage_ms
            .insert(stage.to_owned(), StageSummary { p50: 1.0, p99, mean: 1.0, sample_count: 9 });
        let stall_ns = stall_ms * 1_000_000;
        activity.loop_stalls = DurationHistogram { buckets: [(stall_ns, 1)].into(), sum_ns: stall_ns };
        SurveyEntry { name: name.to_owned(), address: None, result: Ok(Report::Activity(Box::new(activity))) }
    }

    #[test]
    fn stalled_host_is_the_slowest_only_if_its_stall_explains_the_stage() {
        for (stall_ms, expected_host) in [(60, "stalled"), (15, "waiting")] {
            let entries =
                vec![build_entry("waiting", "commit", 70.0, 0), build_entry("stalled", "intake", 2.0, stall_ms)];
            let report = LatencyReport::new(entries);
            assert_eq!(report.slowest_stage.as_deref(), Some("commit"));
            assert_eq!(report.slowest_host.as_deref(), Some(expected_host));
            assert_eq!(report.sends_per_second, 200.0);
        }
    }
}
