//! `ordercast status`.

use ordercast_daemon::admin::{
    DynamicSettings, Event, IncompatiblePeer, RecentEvent, Role, State, Status, StatusReport, Topic,
};

use crate::data_path::list_data_path_lines;
use crate::escape::{escape_message, escape_text, join_names};
use crate::hosts::list_outcomes;
use crate::output::{VariantName, format_age, write_json, write_table};
use crate::socket::ReportArgs;

const MAX_LIST_LINE_COUNT: usize = 10;

pub fn run_status(args: ReportArgs) -> anyhow::Result<()> {
    let report = args.daemon.query_status()?;
    if args.json {
        return write_json(&report);
    }
    let mut lines: Vec<_> = list_fields(&report).iter().map(|(label, value)| format!("{label}:\t{value}")).collect();
    // The daemon's own view of the membership then does not show which hosts run.
    if report.status.is_outdated || matches!(report.status.state, State::Searching | State::NoQuorum) {
        let outcomes = list_outcomes(&args.daemon.query_survey(Topic::Summary)?);
        lines.extend(outcomes.iter().map(|(outcome, names)| format!("{outcome}:\t{names}")));
    }
    let [replicas, leaves] = [Role::Replica, Role::Leaf].map(|role| {
        let daemons = report.status.daemons.iter().filter(|daemon| daemon.role == role && !daemon.is_suspended);
        join_names(daemons.map(|daemon| &daemon.name))
    });
    let lists = [("ring", join_names(&report.status.ring)), ("replicas", replicas), ("leaves", leaves)];
    lines
        .extend(lists.iter().filter(|(_, names)| !names.is_empty()).map(|(label, names)| format!("{label}:\t{names}")));
    lines.extend(list_data_path_lines(&report.data_path));
    if !report.recent_events.is_empty() {
        lines.push("\nrecent events:".to_owned());
        lines.extend(report.recent_events.iter().map(|event| format!("  {}", format_event(event, "\t"))));
    }
    write_table(lines)
}

/// Returns the labels and values that describe a daemon and the cluster's health.
pub fn list_fields(report: &StatusReport) -> Vec<(&'static str, String)> {
    let status = &report.status;
    let name = escape_text(&status.name);
    let uptime = format_age(report.uptime_ms);
    let upstream = status.upstream.as_ref().map_or(String::new(), |name| format!(" of {}", escape_text(name)));
    let suffix = match status.active_non_voter_count {
        0 => String::new(),
        count => format!("; active non-voters: {count}"),
    };
    let active_count =
        if status.is_outdated { "unknown".to_owned() } else { format!("{} active", status.count_active_hosts()) };
    let mut fields = vec![
        ("daemon", format!("{name} at {}, pid {}, up {uptime}", report.address, report.process_id)),
        ("version", escape_message(&report.build_info.to_string())),
        ("keys", join_names(&report.key_fingerprints)),
        ("role", format!("{}{upstream}", VariantName(status.role))),
        ("state", VariantName(status.state).to_string()),
        ("clients", report.client_count.to_string()),
        ("daemons", format!("{active_count}, {} configured{suffix}", status.configured_daemon_count)),
    ];
    if !status.failure_domain.is_empty() {
        fields.push(("failure domain", escape_text(&status.failure_domain).to_string()));
    } else if status.configured_daemon_count > 1 {
        fields.push(("failure domain", format!("none, so {}", crate::config::UNLABELED_DESCRIPTION)));
    }
    if !status.retired_replicas.is_empty() {
        fields.push(("retired replicas", join_names(&status.retired_replicas)));
    }
    if let Some(generation) = status.generation {
        let (ring_epoch, position) = (status.ring_epoch, status.position);
        fields.push(("order", format!("generation {generation:016x}, ring epoch {ring_epoch}, position {position}")));
        fields.push(("history", describe_history(report)));
        fields.push(("settings", describe_settings(status.settings)));
        fields.extend(describe_settings_change(status).map(|description| ("pending", description)));
    }
    if status.datagram_limit != Default::default() {
        fields.push(("path limit", status.datagram_limit.to_string()));
    }
    let suspended = join_names(status.daemons.iter().filter(|daemon| daemon.is_suspended).map(|daemon| &daemon.name));
    if !suspended.is_empty() {
        fields.push(("suspended", suspended));
    }
    // A daemon that is not admitted knows nothing about the other hosts.
    if status.generation.is_some() && !report.absent_hosts.is_empty() {
        fields.push(("absent", join_names(&report.absent_hosts)));
    }
    if !report.unresolved_hosts.is_empty() {
        fields.push(("unresolved", join_names(&report.unresolved_hosts)));
    }
    fields.extend(report.faults.iter().map(|fault| ("cannot serve", escape_message(fault))));
    fields.extend(describe_joint_cold_start(report).map(|description| ("cold start", description)));
    fields.extend(describe_host_change(status).map(|description| ("host list", description)));
    fields.extend(abbreviate_list(&status.refusals, ToString::to_string).map(|line| ("admission", line)));
    let describe_peer = |IncompatiblePeer { name, address, cause }: &IncompatiblePeer| {
        format!("{} at {address}: {cause}", escape_text(name.as_deref().unwrap_or("an unlisted sender")))
    };
    fields.extend(abbreviate_list(&report.incompatible_peers, describe_peer).map(|line| ("incompatible", line)));
    if !report.restart_keys.is_empty() {
        fields.push(("needs a restart", join_names(&report.restart_keys)));
    }
    if let Some(error) = &report.reload_error {
        fields.push(("reload failed", escape_message(error).replace('\n', " ")));
    }
    fields
}

fn describe_history(report: &StatusReport) -> String {
    let Some(reach_ms) = report.history_reach_ms else {
        return "on the replicas, whose status shows its reach".to_owned();
    };
    let size_mib = report.history_bytes as f64 / f64::from(1 << 20);
    format!("this daemon's part reaches back {}, in {size_mib:.1} MiB", format_age(reach_ms))
}

/// Returns `None` unless the daemon searches with `previous_hosts`.
pub fn describe_joint_cold_start(report: &StatusReport) -> Option<String> {
    let host_count = report.previous_host_count;
    (report.status.state == State::Searching && host_count > 0)
        .then(|| format!("a new cluster also needs a majority of the {host_count} hosts in previous_hosts"))
}

/// Returns `None` if the cluster and all of its active daemons use this daemon's host list.
pub fn describe_host_change(status: &Status) -> Option<String> {
    let adoption = (!status.is_host_list_current)
        .then(|| "this daemon's hosts differs from the list that the cluster uses".to_owned());
    let mismatch = status.host_list_mismatch.as_ref().map(|mismatch| {
        let omitted_count = mismatch.daemon_count.saturating_sub(mismatch.daemons.len());
        let suffix = if omitted_count > 0 { format!(" and {omitted_count} more") } else { String::new() };
        format!("hosts has other names on {}{suffix}", join_names(&mismatch.daemons))
    });
    adoption.into_iter().chain(mismatch).reduce(|first, second| format!("{first}; {second}"))
}

fn describe_settings(settings: DynamicSettings) -> String {
    format!(
        "protocol_version {}, suspicion_timeout_ms {}, removal_timeout_ms {}",
        settings.protocol_version,
        settings.suspicion_timeout.as_millis(),
        settings.removal_timeout.as_millis()
    )
}

/// Returns `None` if the cluster uses the timeouts and protocol version of every active daemon.
pub fn describe_settings_change(status: &Status) -> Option<String> {
    let owner = match () {
        _ if status.state != State::Active => return None,
        _ if !status.has_current_settings => "this daemon's",
        _ if status.has_other_proposal => "another daemon's",
        _ => return None,
    };
    Some(format!(
        "the cluster has not adopted {owner} timeouts or protocol_version; \
         `ordercast hosts` names the daemons with other values"
    ))
}

fn abbreviate_list<T>(elements: &[T], describe_element: impl Fn(&T) -> String) -> impl Iterator<Item = String> {
    let omitted_count = elements.len().checked_sub(MAX_LIST_LINE_COUNT).filter(|&count| count > 0);
    let last_line = omitted_count.map(|count| format!("{count} more, which --json lists"));
    elements.iter().take(MAX_LIST_LINE_COUNT).map(describe_element).chain(last_line)
}

/// Returns the event's age, `separator`, and a description that names the daemon and the cause.
pub fn format_event(recent: &RecentEvent, separator: &str) -> String {
    format!("{} ago{separator}{}", format_age(recent.age_ms), describe_event(&recent.event))
}

fn describe_event(event: &Event) -> String {
    match event {
        Event::Reformation { ring_epoch, reason, added, removed } => {
            let mut text = format!("reformation to ring epoch {ring_epoch} ({})", VariantName(reason));
            for (label, names) in [("removed", removed), ("added", added)] {
                if !names.is_empty() {
                    text += &format!("; {label} {}", join_names(names));
                }
            }
            text
        }
        Event::Suspension { daemon, reason } => {
            format!("suspension of {} ({})", escape_text(daemon), VariantName(reason))
        }
        Event::Demotion { daemon, reason } => {
            format!("demotion of {} ({})", escape_text(daemon), VariantName(reason))
        }
        Event::SlowReplica { daemon, score, threshold, delay_us, loss_permille } => format!(
            "{} is slow: score {score} above {threshold}, from a delay of {delay_us} us and a loss of {loss_permille} in 1000",
            escape_text(daemon)
        ),
        Event::Resumption { daemon } => format!("resumption of {}", escape_text(daemon)),
        Event::Removal { daemon, reason } => format!("removal of {} ({})", escape_text(daemon), VariantName(reason)),
        Event::Admission { generation } => format!("admitted to generation {generation:016x}"),
        Event::GenerationAbandoned { generation, was_removed } => {
            format!("{} generation {generation:016x}", if *was_removed { "removed from" } else { "abandoned" })
        }
        Event::StateRollback => "this process was restored to an earlier state".into(),
        Event::StateDivergence => "this replica's state differed from the ring's".into(),
        Event::ChecksumMismatch => "a request or an event differed from its checksum".into(),
        Event::UpstreamDivergence => "an upstream omitted or changed an event for this daemon".into(),
        Event::QuorumChange { has_quorum } => format!("quorum {}", if *has_quorum { "reached" } else { "lost" }),
        Event::HostListChange { host_count } => format!("host list changed to {host_count} hosts"),
        Event::SettingsChange(settings) => format!("settings changed to {}", describe_settings(*settings)),
        Event::PathLimit { peer, limit } => format!("the path to {peer} passes {limit}"),
        Event::DatagramLimitChange(limit) => format!("changed to {limit}"),
        Event::ConfigMismatch { peer, field, local_value, peer_value } => {
            let [field, local_value, peer_value] = [field, local_value, peer_value].map(escape_text);
            format!("configuration mismatch: {field} is {local_value} here and {peer_value} at {peer}")
        }
        Event::Refusal(refusal) => refusal.to_string(),
        Event::MulticastFallback => "multicast datagrams do not arrive, so the ring uses unicast".to_owned(),
        Event::ClockSkew { behind, ahead, wait_s } => {
            format!("elections wait for up to {wait_s} s, because the wall clock of {behind} is behind that of {ahead}")
        }
        Event::HistoryAbandonment { message_count, .. } => {
            format!("no daemon has copied {message_count} messages of this daemon's history")
        }
        Event::BacklogLoss { daemon } => format!("the stop of {daemon} has discarded the unread events of a client"),
        Event::SlowRing { lease_ms } => format!("the ring is too slow to renew its quorum lease of {lease_ms} ms"),
    }
}
