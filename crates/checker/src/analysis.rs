//! The entry point: runs the checks in the order in which they depend on each other.

use std::io;

use serde::Serialize;

use crate::faults::FaultIndex;
use crate::history::{ConnectionInfo, History};
use crate::memberships::Memberships;
use crate::violation::Findings;
use crate::{
    Log, Scenario, Violation, components, cycles, daemons, deliveries, ends, gaps, generations, load, resumptions,
    stops, submissions, tails, timeline,
};

/// Totals over the whole history.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Summary {
    /// Can exceed the length of `violations`.
    pub violation_count: u64,
    /// The first few violations of each predicate.
    pub violations: Vec<Violation>,
    pub connection_count: u64,
    pub survivor_count: u64,
    /// Connections that the client did not end.
    pub disconnect_count: u64,
    /// Disconnects that the scenario does not explain. Each is also a violation.
    pub unexpected_disconnect_count: u64,
    /// Includes refused sends.
    pub send_count: u64,
    pub refused_count: u64,
    pub delivery_count: u64,
    /// Counted once for each connection that received the view.
    pub view_count: u64,
    /// The part of `delivery_count` that follows a tail marker.
    pub tail_delivery_count: u64,
    /// The part of `delivery_count` that came from the history.
    pub replayed_count: u64,
    /// Failed replays, except those of slow readers.
    pub history_unavailable_count: u64,
    /// Messages that a connection has sent again for its predecessor.
    pub resent_count: u64,
    pub generation_count: u64,
    /// Safe messages sent and delivered while a daemon was unreachable, and checked against `$daemons` (P7.1).
    pub safe_during_fault_count: u64,
}

/// A checked history.
pub struct Analysis {
    pub summary: Summary,
    pub(crate) history: History,
    pub(crate) memberships: Memberships,
    pub(crate) missed_deliveries: Vec<gaps::MissedDelivery>,
}

impl Analysis {
    /// Returns the connections of all logs, by log and then by handle.
    pub fn get_connections(&self) -> &[ConnectionInfo] {
        &self.history.infos
    }
}

/// Checks a history, with one task per log. P7.1, P7.5 and P10.3 need a connection that has joined `$daemons`.
///
/// Memory grows with the number of sends and distinct views, but not with the number of deliveries.
/// An error means that a log could not be read or was recorded incorrectly.
pub fn check_history(logs: Vec<Log>, scenario: &Scenario) -> io::Result<Analysis> {
    let faults = FaultIndex::new(scenario);
    let (mut findings, mut summary) = (Findings::default(), Summary::default());
    let mut history = load::load_history(logs, &mut summary, &mut findings)?;
    let links = deliveries::check_deliveries(&mut history, &faults, &mut findings)?;
    summary.generation_count = generations::assign_generations(&mut history, links, &faults, &mut findings);
    let events = timeline::sort_events(&mut history, &mut findings);
    let memberships = Memberships::new(&history);

    ends::check_ends(&history, &faults, &mut summary, &mut findings);
    components::check_single_component(&history, &faults, &mut findings);
    daemons::check_pauses(&history, &faults, &mut findings);
    let mut missed_deliveries = Vec::new();
    if history.has_invalid_positions {
        cycles::explain_invalid_positions(&history, &summary, &mut findings)?;
    } else {
        submissions::check_submissions(&history, &memberships, &faults, &mut findings);
        resumptions::check_resumptions(&history, &faults, &mut summary, &mut findings);
        stops::check_cluster_stops(&history, &memberships, &faults, &mut findings);
        summary.tail_delivery_count = tails::check_tails(&history, &faults, &mut findings);
        missed_deliveries = gaps::check_gaps(&history, &events, &faults, &mut summary, &mut findings)?;
    }
    (summary.violation_count, summary.violations) = (findings.count, findings.violations);
    Ok(Analysis { summary, history, memberships, missed_deliveries })
}
