//! `ordercast clients`.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::time::Duration;

use ordercast_daemon::admin::{ClientStatus, Report, Topic};
use serde::Serialize;

use crate::escape::escape_text;
use crate::hosts::collect_reports;
use crate::output::{VariantName, write_json, write_table};
use crate::socket::{RateReportArgs, ReportArgs, SamplePair, SocketArgs, compute_rate};

pub const COLUMN_TITLES: [&str; 8] =
    ["CLIENT", "PID", "TRANSPORT", "SENDS/S", "REFUSED", "EVENTS/S", "UNREAD BYTES", "OF LIMIT"];

#[derive(Serialize)]
pub struct ClientRow {
    #[serde(flatten)]
    client: ClientStatus,
    sends_per_second: f64,
    events_per_second: f64,
}

impl ClientRow {
    pub fn format_cells(&self) -> [String; COLUMN_TITLES.len()] {
        let client = &self.client;
        [
            escape_text(&client.name).to_string(),
            client.process_id.map_or("-".to_owned(), |process_id| process_id.to_string()),
            VariantName(client.transport).to_string(),
            format!("{:.0}", self.sends_per_second),
            client.refused_count.to_string(),
            format!("{:.0}", self.events_per_second),
            client.queued_bytes.to_string(),
            format!("{}%", 100 * client.queued_bytes / client.receive_limit_bytes.max(1)),
        ]
    }
}

/// Returns one row for each client of `later`, by decreasing unread bytes.
pub fn compute_rows(earlier: &[ClientStatus], later: &[ClientStatus], elapsed: Duration) -> Vec<ClientRow> {
    let earlier_counts: HashMap<_, _> =
        earlier.iter().map(|client| (client.connection_id, (client.sent_count, client.delivered_count))).collect();
    let compute_row = |client: &ClientStatus| {
        let (sent_count, delivered_count) = earlier_counts.get(&client.connection_id).copied().unwrap_or_default();
        ClientRow {
            sends_per_second: compute_rate(sent_count, client.sent_count, elapsed),
            events_per_second: compute_rate(delivered_count, client.delivered_count, elapsed),
            client: client.clone(),
        }
    };
    let mut clients: Vec<_> = later.iter().collect();
    clients.sort_by_key(|&client| (Reverse(client.queued_bytes), &client.name));
    clients.into_iter().map(compute_row).collect()
}

#[derive(Serialize)]
struct ReaderRow {
    daemon: String,
    #[serde(flatten)]
    client: ClientStatus,
}

fn run_cluster_clients(args: &ReportArgs) -> anyhow::Result<()> {
    let mut rows = Vec::new();
    for (daemon, report) in collect_reports(&args.daemon, Topic::SlowReaders, &mut Default::default())? {
        let Report::SlowReaders(clients) = report else { continue };
        rows.extend(clients.into_iter().map(|client| ReaderRow { daemon: daemon.clone(), client }));
    }
    rows.sort_by_key(|row| Reverse(row.client.queued_bytes));
    if args.json {
        return write_json(&rows);
    }
    let format_row = |ReaderRow { daemon, client }| {
        let [name, process_id, .., unread_bytes, percentage] =
            ClientRow { client, sends_per_second: 0.0, events_per_second: 0.0 }.format_cells();
        format!("{}\t{name}\t{process_id}\t{unread_bytes}\t{percentage}", escape_text(&daemon))
    };
    let header = "DAEMON\tCLIENT\tPID\tUNREAD BYTES\tOF LIMIT".to_owned();
    write_table([header].into_iter().chain(rows.into_iter().map(format_row)))
}

pub fn run_clients(args: RateReportArgs) -> anyhow::Result<()> {
    if args.cluster {
        return run_cluster_clients(&args.report);
    }
    let SamplePair { earlier, later, elapsed } = args.query_twice(SocketArgs::query_clients)?;
    let rows = compute_rows(&earlier, &later, elapsed);
    if args.report.json {
        return write_json(&rows);
    }
    write_table([COLUMN_TITLES.join("\t")].into_iter().chain(rows.iter().map(|row| row.format_cells().join("\t"))))
}
