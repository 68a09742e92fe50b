//! `ordercast groups --cluster`.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::Duration;

use anyhow::ensure;
use ordercast_daemon::admin::{MAX_TRAFFIC_INTERVAL, Report, TRAFFIC_MARGIN, Topic};
use serde::Serialize;

use crate::escape::{escape_text, join_names};
use crate::hosts::collect_reports;
use crate::output::{write_diagnostic, write_json, write_table};
use crate::socket::{ReportArgs, SocketArgs, draw_measurement_id};

/// Of the groups that some daemon has received, and likewise of the others. All their names must fit one query.
pub const MAX_GROUP_COUNT: usize = 20;
const ABBREVIATED_DAEMON_COUNT: usize = 4;

#[derive(Default, Serialize)]
struct GroupRow {
    name: String,
    messages_per_second: f32,
    member_count: usize,
    /// Busiest first.
    sender_daemons: Vec<String>,
    member_daemons: Vec<String>,
}

#[derive(Default)]
struct GroupRates {
    sent: Vec<(f32, String)>,
    /// Every daemon with a member receives every message.
    max_received: Option<f32>,
}

/// Reads every page of the measurement `id`, and names the daemons whose rates are missing on standard error.
fn collect_rates(
    daemon: &SocketArgs,
    id: u64,
    omitted_names: &mut BTreeSet<String>,
) -> anyhow::Result<BTreeMap<String, GroupRates>> {
    let mut groups = BTreeMap::<String, GroupRates>::new();
    let [mut unmeasured_names, mut incomplete_names] = [BTreeSet::new(), BTreeSet::new()];
    let mut page_count = 1;
    for page_index in 0.. {
        let topic = match page_index {
            0 => Topic::TrafficById(id),
            _ if page_index < page_count => Topic::TrafficPage { id, page_index },
            _ => break,
        };
        let reports = collect_reports(daemon, topic, omitted_names)?;
        let has_rates = reports.iter().any(|(_, report)| matches!(report, Report::Traffic(_)));
        ensure!(has_rates, "too many other measurements are running; try again later");
        for (daemon_name, report) in reports {
            let Report::Traffic(traffic) = report else {
                unmeasured_names.insert(daemon_name);
                continue;
            };
            page_count = page_count.max(traffic.page_count);
            for (name, rate) in traffic.sent {
                groups.entry(name).or_default().sent.push((rate, daemon_name.clone()));
            }
            for (name, rate) in traffic.received {
                let max_received = &mut groups.entry(name).or_default().max_received;
                *max_received = Some(max_received.map_or(rate, |max_rate| max_rate.max(rate)));
            }
            incomplete_names.extend(traffic.is_incomplete.then_some(daemon_name));
        }
    }
    for (names, subject, cause) in
        [(unmeasured_names, "the rates", "not measured"), (incomplete_names, "some groups", "too many to count")]
    {
        if !names.is_empty() {
            write_diagnostic(format!("ordercast: the report omits {subject} on {}: {cause}", join_names(&names)));
        }
    }
    Ok(groups)
}

/// Returns the busiest groups that have reached a daemon, and the busiest that have not, or else all of `names`.
fn select_groups(mut groups: BTreeMap<String, GroupRates>, names: &BTreeSet<String>) -> Vec<GroupRow> {
    let mut max_row_count = MAX_GROUP_COUNT;
    if !names.is_empty() {
        groups = names.iter().map(|name| (name.clone(), groups.remove(name).unwrap_or_default())).collect();
        max_row_count = names.len();
    }
    let mut rows: [Vec<GroupRow>; 2] = Default::default();
    for (name, GroupRates { mut sent, max_received }) in groups {
        sent.sort_by(|left, right| right.0.total_cmp(&left.0));
        // The sum lacks the senders on daemons that have not answered.
        let messages_per_second = sent.iter().map(|(rate, _)| rate).sum::<f32>().max(max_received.unwrap_or(0.0));
        let sender_daemons = sent.into_iter().map(|(_, daemon)| daemon).collect();
        let row = GroupRow { name, messages_per_second, sender_daemons, ..GroupRow::default() };
        rows[usize::from(max_received.is_none())].push(row);
    }
    rows.iter_mut().for_each(|rows| sort_rows(rows));
    rows.into_iter().flat_map(|rows| rows.into_iter().take(max_row_count)).collect()
}

fn sort_rows(rows: &mut [GroupRow]) {
    rows.sort_by(|left, right| right.messages_per_second.total_cmp(&left.messages_per_second));
}

fn count_members(
    daemon: &SocketArgs,
    rows: &mut [GroupRow],
    omitted_names: &mut BTreeSet<String>,
) -> anyhow::Result<()> {
    let names = rows.iter().map(|row| row.name.clone()).collect();
    for (daemon, report) in collect_reports(daemon, Topic::MemberCounts(names), omitted_names)? {
        let Report::MemberCounts(counts) = report else { continue };
        for (row, count) in rows.iter_mut().zip(counts).filter(|(_, count)| *count > 0) {
            row.member_count += count;
            row.member_daemons.push(daemon.clone());
        }
    }
    Ok(())
}

fn abbreviate_names(names: &[String]) -> String {
    match names.len().saturating_sub(ABBREVIATED_DAEMON_COUNT) {
        _ if names.is_empty() => "none".to_owned(),
        0 => join_names(names),
        omitted_count => format!("{} and {omitted_count} more", join_names(&names[..ABBREVIATED_DAEMON_COUNT])),
    }
}

pub fn run_cluster_groups(args: &ReportArgs, interval: Duration, names: &BTreeSet<String>) -> anyhow::Result<()> {
    ensure!(
        interval <= MAX_TRAFFIC_INTERVAL,
        "--interval {interval:?}: --cluster allows up to {MAX_TRAFFIC_INTERVAL:?}"
    );
    let id = draw_measurement_id();
    args.daemon.query_survey(Topic::BeginTraffic { interval, id })?;
    thread::sleep(interval + 2 * TRAFFIC_MARGIN);
    let mut omitted_names = BTreeSet::new();
    let mut rows = select_groups(collect_rates(&args.daemon, id, &mut omitted_names)?, names);
    for rows in rows.chunks_mut(2 * MAX_GROUP_COUNT) {
        count_members(&args.daemon, rows, &mut omitted_names)?;
    }
    sort_rows(&mut rows);
    if args.json {
        return write_json(&rows);
    }
    let format_row = |row: &GroupRow| {
        let [senders, members] = [&row.sender_daemons, &row.member_daemons].map(|names| abbreviate_names(names));
        format!(
            "{}\t{:.0}\t{}\t{senders}\t{members}",
            escape_text(&row.name),
            row.messages_per_second,
            row.member_count
        )
    };
    let header = "GROUP\tMESSAGES/S\tMEMBERS\tSENDERS ON\tMEMBERS ON".to_owned();
    write_table([header].into_iter().chain(rows.iter().map(format_row)))
}
