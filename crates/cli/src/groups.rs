//! `ordercast groups`.

use std::collections::HashMap;

use ordercast_daemon::admin::GroupStatus;
use serde::Serialize;

use crate::cluster_groups::run_cluster_groups;
use crate::escape::{escape_text, join_names};
use crate::output::{write_json, write_table};
use crate::socket::{RateReportArgs, SamplePair, SocketArgs, compute_rate};

/// The table shows this many members of a group that the command line does not name.
const ABBREVIATED_MEMBER_COUNT: usize = 4;

#[derive(clap::Args)]
pub struct GroupsArgs {
    #[command(flatten)]
    rates: RateReportArgs,
    /// List only these groups, with all their members
    #[arg(value_name = "GROUP", conflicts_with = "cluster")]
    groups: Vec<String>,
}

#[derive(Serialize)]
struct GroupRow {
    #[serde(flatten)]
    group: GroupStatus,
    messages_per_second: f64,
}

pub fn run_groups(args: GroupsArgs) -> anyhow::Result<()> {
    if args.rates.cluster {
        return run_cluster_groups(&args.rates.report, args.rates.interval);
    }
    let SamplePair { earlier, later, elapsed } = args.rates.query_twice(SocketArgs::query_groups)?;
    let earlier_counts: HashMap<_, _> = earlier.into_iter().map(|group| (group.name, group.message_count)).collect();
    let mut rows: Vec<_> = (later.into_iter())
        .filter(|group| args.groups.is_empty() || args.groups.contains(&group.name))
        .map(|group| {
            let earlier_count = earlier_counts.get(&group.name).copied().unwrap_or(0);
            GroupRow { messages_per_second: compute_rate(earlier_count, group.message_count, elapsed), group }
        })
        .collect();
    rows.sort_by(|left, right| {
        right.messages_per_second.total_cmp(&left.messages_per_second).then(left.group.name.cmp(&right.group.name))
    });
    if args.rates.report.json {
        return write_json(&rows);
    }
    let name_limit = if args.groups.is_empty() { ABBREVIATED_MEMBER_COUNT } else { usize::MAX };
    let format_row = |GroupRow { group, messages_per_second }: &GroupRow| {
        format!(
            "{}\t{}\t{}\t{}\t{messages_per_second:.0}\t{}{}",
            escape_text(&group.name),
            group.members.len(),
            group.local_member_count,
            group.message_count,
            join_names(group.members.iter().take(name_limit)),
            if group.members.len() > name_limit { ", ..." } else { "" },
        )
    };
    let header = "GROUP\tMEMBERS\tLOCAL\tMESSAGES\tMESSAGES/S\tMEMBER NAMES".to_owned();
    write_table([header].into_iter().chain(rows.iter().map(format_row)))
}
