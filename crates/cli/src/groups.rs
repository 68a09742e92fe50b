//! `ordercast groups`.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::bail;
use ordercast::limits::MAX_GROUP_NAME_BYTES;
use ordercast_daemon::admin::{GroupStatus, Report, Topic};
use serde::Serialize;

use crate::cluster_groups::{MAX_GROUP_COUNT, run_cluster_groups};
use crate::escape::{escape_text, join_names};
use crate::hosts::collect_reports;
use crate::output::{write_json, write_table};
use crate::socket::{RateReportArgs, SamplePair, SocketArgs, compute_rate};

/// The table shows this many members of a group that the command line does not name.
const ABBREVIATED_MEMBER_COUNT: usize = 4;

#[derive(clap::Args)]
pub struct GroupsArgs {
    #[command(flatten)]
    rates: RateReportArgs,
    /// List only these groups, wherever their members are
    #[arg(value_name = "GROUP")]
    groups: Vec<String>,
}

#[derive(Serialize)]
struct GroupRow {
    #[serde(flatten)]
    group: GroupStatus,
    messages_per_second: f64,
}

/// Returns those of `names` that have a member on any daemon, or without `names` the groups with a local member.
fn query_groups(
    daemon: &SocketArgs,
    names: &BTreeSet<String>,
    omitted_names: &mut BTreeSet<String>,
) -> anyhow::Result<Vec<GroupStatus>> {
    let mut groups = daemon.query_groups()?;
    groups.retain(|group| names.is_empty() || names.contains(&group.name));
    let remote_names =
        Vec::from_iter(names.iter().filter(|&name| groups.iter().all(|group| group.name != *name)).cloned());
    let mut remote_groups = BTreeMap::new();
    for names in remote_names.chunks(2 * MAX_GROUP_COUNT) {
        for (_, report) in collect_reports(daemon, Topic::Groups(names.to_vec()), omitted_names)? {
            let Report::Groups(parts) = report else { continue };
            for GroupStatus { name, members, message_count, .. } in parts {
                let empty_group =
                    GroupStatus { name: name.clone(), members: Vec::new(), local_member_count: 0, message_count };
                let group = remote_groups.entry(name).or_insert(empty_group);
                group.members.extend(members);
                group.message_count = group.message_count.max(message_count);
            }
        }
    }
    groups.extend(remote_groups.into_values());
    Ok(groups)
}

pub fn run_groups(args: GroupsArgs) -> anyhow::Result<()> {
    let (names, mut omitted_names) = (BTreeSet::from_iter(args.groups), BTreeSet::new());
    if let Some(name) = names.iter().find(|name| name.len() > MAX_GROUP_NAME_BYTES) {
        bail!("a group name has {} bytes, expected at most {MAX_GROUP_NAME_BYTES}", name.len());
    }
    if args.rates.cluster {
        return run_cluster_groups(&args.rates.report, args.rates.interval, &names);
    }
    let SamplePair { earlier, later, elapsed } =
        args.rates.query_twice(|daemon| query_groups(daemon, &names, &mut omitted_names))?;
    let earlier_counts: HashMap<_, _> = earlier.into_iter().map(|group| (group.name, group.message_count)).collect();
    let mut rows: Vec<_> = (later.into_iter())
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
    let name_limit = if names.is_empty() { ABBREVIATED_MEMBER_COUNT } else { usize::MAX };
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
