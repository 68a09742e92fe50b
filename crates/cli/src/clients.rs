//! `ordercast clients`.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::thread;
use std::time::Duration;

use ordercast_daemon::admin::{ClientBaseline, ClientRates, ClientStatus, Report, Topic};
use serde::Serialize;

use crate::escape::{escape_text, join_names};
use crate::hosts::collect_reports;
use crate::output::{VariantName, write_diagnostic, write_json, write_table};
use crate::socket::{RateReportArgs, SamplePair, SocketArgs, draw_measurement_id};

pub const COLUMN_TITLES: [&str; 8] =
    ["CLIENT", "PID", "TRANSPORT", "SENDS/S", "REFUSED", "EVENTS/S", "UNREAD BYTES", "OF LIMIT"];

#[derive(clap::Args)]
pub struct ClientsArgs {
    #[command(flatten)]
    rates: RateReportArgs,
    /// The order of the rows [default: rate with --cluster, and otherwise unread]
    #[arg(long, value_name = "KEY")]
    sort: Option<SortKey>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum SortKey {
    /// Sends per second, then events per second
    Rate,
    /// Unread bytes
    Unread,
}

impl SortKey {
    fn compare_rows(self, left: &ClientRates, right: &ClientRates) -> Ordering {
        let by_sends = right.sends_per_second.total_cmp(&left.sends_per_second);
        let by_rate = by_sends.then(right.events_per_second.total_cmp(&left.events_per_second));
        let by_unread = right.client.queued_bytes.cmp(&left.client.queued_bytes);
        let order = match self {
            Self::Rate => by_rate.then(by_unread),
            Self::Unread => by_unread,
        };
        order.then_with(|| left.client.name.cmp(&right.client.name))
    }
}

pub fn format_cells(row: &ClientRates) -> [String; COLUMN_TITLES.len()] {
    let client = &row.client;
    [
        escape_text(&client.name).to_string(),
        client.process_id.map_or("-".to_owned(), |process_id| process_id.to_string()),
        VariantName(client.transport).to_string(),
        format!("{:.0}", row.sends_per_second),
        client.refused_count.to_string(),
        format!("{:.0}", row.events_per_second),
        client.queued_bytes.to_string(),
        format!("{}%", 100 * client.queued_bytes / client.receive_limit_bytes.max(1)),
    ]
}

/// Returns one row for each client of `later`.
pub fn compute_rows(
    earlier: &[ClientStatus],
    later: &[ClientStatus],
    elapsed: Duration,
    key: SortKey,
) -> Vec<ClientRates> {
    let baseline = ClientBaseline::new(earlier);
    let mut rows = Vec::from_iter(later.iter().map(|client| baseline.compute_rates(client.clone(), elapsed)));
    rows.sort_by(|left, right| key.compare_rows(left, right));
    rows
}

#[derive(Serialize)]
struct ClusterRow {
    daemon: String,
    #[serde(flatten)]
    rates: ClientRates,
}

fn run_cluster_clients(
    RateReportArgs { report: args, interval, .. }: RateReportArgs,
    key: SortKey,
) -> anyhow::Result<()> {
    let id = draw_measurement_id();
    args.daemon.query_survey(Topic::BeginClientRates(id))?;
    thread::sleep(interval);
    let (mut rows, mut unmeasured_names) = (Vec::new(), Vec::new());
    for (daemon, report) in collect_reports(&args.daemon, Topic::TopClients(id), &mut BTreeSet::new())? {
        match report {
            Report::TopClients(Some(clients)) => {
                rows.extend(clients.into_iter().map(|rates| ClusterRow { daemon: daemon.clone(), rates }));
            }
            _ => unmeasured_names.push(daemon),
        }
    }
    if !unmeasured_names.is_empty() {
        write_diagnostic(format!("ordercast: the report omits {}: not measured", join_names(&unmeasured_names)));
    }
    rows.sort_by(|left, right| key.compare_rows(&left.rates, &right.rates));
    if args.json {
        return write_json(&rows);
    }
    let format_row =
        |row: &ClusterRow| format!("{}\t{}", escape_text(&row.daemon), format_cells(&row.rates).join("\t"));
    write_table([format!("DAEMON\t{}", COLUMN_TITLES.join("\t"))].into_iter().chain(rows.iter().map(format_row)))
}

pub fn run_clients(ClientsArgs { rates: args, sort }: ClientsArgs) -> anyhow::Result<()> {
    if args.cluster {
        return run_cluster_clients(args, sort.unwrap_or(SortKey::Rate));
    }
    let SamplePair { earlier, later, elapsed } = args.query_twice(SocketArgs::query_clients)?;
    let rows = compute_rows(&earlier, &later, elapsed, sort.unwrap_or(SortKey::Unread));
    if args.report.json {
        return write_json(&rows);
    }
    write_table([COLUMN_TITLES.join("\t")].into_iter().chain(rows.iter().map(|row| format_cells(row).join("\t"))))
}
