//! `ordercast hosts`, and what the other cluster-wide reports share with it.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use ordercast_daemon::admin::{DaemonSummary, Report, SurveyEntry, SurveyError, Topic};
use serde::Serialize;

use crate::escape::{escape_message, escape_text, join_names};
use crate::output::{VariantName, write_diagnostic, write_json, write_table};
use crate::socket::{ReportArgs, SocketArgs};

#[derive(Serialize)]
struct HostRow {
    name: String,
    address: Option<SocketAddr>,
    /// Why the fields of `summary` are absent.
    error: Option<String>,
    #[serde(flatten)]
    summary: Option<DaemonSummary>,
    /// The leader's score for it.
    score: Option<u32>,
    /// What the queried daemon knows about it, and what differs from that daemon.
    notes: Vec<&'static str>,
}

impl HostRow {
    fn new(SurveyEntry { name, address, result }: SurveyEntry) -> Self {
        let error = result.as_ref().err().map(SurveyError::to_string);
        let summary = if let Ok(Report::Summary(summary)) = result { Some(*summary) } else { None };
        Self { name, address, error, summary, score: None, notes: Vec::new() }
    }

    fn get_delay_ms(&self) -> Option<u64> {
        Some(self.summary.as_ref()?.delay_ms)
    }

    fn format_cells(&self) -> String {
        let address = self.address.map_or("-".to_owned(), |address| address.to_string());
        let cells = match &self.summary {
            None => format!("{}\t-\t-\t-\t-\t-\t-\t-", escape_message(self.error.as_deref().unwrap_or_default())),
            Some(summary) => format!(
                "{}\t{}\t{}\t{}\t{}\t{}\t{}\t{}",
                VariantName(summary.state),
                VariantName(summary.role),
                escape_text(&summary.build_info.version),
                escape_text(&summary.build_info.build),
                summary.build_info.protocol_versions,
                escape_text(&summary.key_fingerprints.join(",")),
                escape_text(&summary.hosts_digest),
                summary.client_count,
            ),
        };
        let problems = self.summary.iter().flat_map(|summary| &summary.problems);
        let problems = problems.map(|problem| escape_message(problem).replace('\n', " "));
        let notes: Vec<_> = self.notes.iter().map(|&note| note.to_owned()).chain(problems).collect();
        let score = self.score.map_or("-".to_owned(), |score| score.to_string());
        let delay = self.get_delay_ms().map_or("-".to_owned(), |delay_ms| format!("{delay_ms}ms"));
        format!("{}\t{address}\t{cells}\t{score}\t{delay}\t{}", escape_text(&self.name), notes.join("; "))
    }
}

fn list_differences(own: &DaemonSummary, other: &DaemonSummary) -> impl Iterator<Item = &'static str> + use<> {
    let (own_settings, other_settings) = (own.proposed_settings, other.proposed_settings);
    let digests = own.addresses_digest.as_ref().zip(other.addresses_digest.as_ref());
    let differences = [
        (own.generation.zip(other.generation).is_some_and(|(own, other)| own != other), "other generation"),
        (own.build_info != other.build_info, "other build"),
        (own.key_fingerprints != other.key_fingerprints, "other key file"),
        (own.hosts_digest != other.hosts_digest, "other host list"),
        (own.hosts_digest == other.hosts_digest && digests.is_some_and(|(own, other)| own != other), "other addresses"),
        (own_settings.get_timeouts() != other_settings.get_timeouts(), "other timeouts"),
        (own_settings.protocol_version != other_settings.protocol_version, "other protocol_version"),
    ];
    differences.into_iter().filter_map(|(differs, note)| differs.then_some(note))
}

pub fn run_hosts(args: ReportArgs) -> anyhow::Result<()> {
    let status = args.daemon.query_status()?.status;
    let mut rows: Vec<_> = args.daemon.query_survey(Topic::Summary)?.into_iter().map(HostRow::new).collect();
    let own_summary = rows.iter().find(|row| row.name == status.name).and_then(|row| row.summary.clone());
    let suspensions: BTreeMap<_, _> = status.daemons.iter().map(|daemon| (&daemon.name, daemon.is_suspended)).collect();
    let summaries = rows.iter_mut().filter_map(|row| row.summary.as_mut());
    let scores = BTreeMap::from_iter(summaries.flat_map(|summary| std::mem::take(&mut summary.host_scores)));
    for row in &mut rows {
        row.score = scores.get(&row.name).copied();
        row.notes.extend(match suspensions.get(&row.name) {
            None if status.generation.is_some() && !status.is_outdated => Some("absent"),
            Some(true) => Some("suspended"),
            _ => None,
        });
        if let (Some(own), Some(other)) = (&own_summary, &row.summary) {
            row.notes.extend(list_differences(own, other));
        }
    }
    if args.json {
        return write_json(&rows);
    }
    // A daemon that has not answered can be paused right now.
    rows.sort_by_key(|row| std::cmp::Reverse(row.get_delay_ms().unwrap_or(u64::MAX)));
    let header =
        "DAEMON\tADDRESS\tSTATE\tROLE\tVERSION\tBUILD\tPROTOCOL\tKEYS\tHOSTS\tCLIENTS\tSCORE\tDELAY\tNOTES".to_owned();
    write_table([header].into_iter().chain(rows.iter().map(HostRow::format_cells)))
}

/// Returns the names of the daemons for each outcome: `answering`, or a [`SurveyError`].
pub fn list_outcomes(entries: &[SurveyEntry]) -> Vec<(String, String)> {
    let mut names_by_outcome = BTreeMap::<_, Vec<_>>::new();
    for SurveyEntry { name, result, .. } in entries {
        let outcome = result.as_ref().err().map_or("answering".to_owned(), SurveyError::to_string);
        names_by_outcome.entry(outcome).or_default().push(name);
    }
    names_by_outcome.into_iter().map(|(outcome, names)| (outcome, join_names(names))).collect()
}

/// Returns each answering daemon's name and report, and names the others on standard error.
/// `omitted_names` has the daemons that an earlier call has named.
pub fn collect_reports(
    daemon: &SocketArgs,
    topic: Topic,
    omitted_names: &mut BTreeSet<String>,
) -> anyhow::Result<Vec<(String, Report)>> {
    let (answers, mut failures): (Vec<_>, _) =
        daemon.query_survey(topic)?.into_iter().partition(|entry| entry.result.is_ok());
    failures.retain(|entry| omitted_names.insert(entry.name.clone()));
    for (outcome, names) in list_outcomes(&failures) {
        write_diagnostic(format!("ordercast: the report omits {names}: {outcome}"));
    }
    Ok(answers.into_iter().filter_map(|entry| Some((entry.name, entry.result.ok()?))).collect())
}
