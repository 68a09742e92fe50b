//! Checks that a resuming connection continues its predecessors with no gap or overlap, that each failure to do so has
//! a cause, and that requests for prefixes take effect in submission order.

use hashbrown::HashSet;
use ordercast_wire::subscription::HistoryGap;

use crate::Summary;
use crate::faults::FaultIndex;
use crate::history::{Connection, History, NEVER, SendEntry};
use crate::subscriptions::{Problem, SpanTarget, Subscriber};
use crate::violation::Findings;

pub(crate) fn check_resumptions(
    history: &History,
    faults: &FaultIndex,
    summary: &mut Summary,
    findings: &mut Findings,
) {
    for (index, (info, connection)) in history.infos.iter().zip(&history.connections).enumerate() {
        let subscriber = connection.subscriber.as_deref();
        summary.history_unavailable_count += u64::from(connection.has_gap() && !info.is_slow_reader);
        let problems = [
            find_continuation_problem(history, index),
            find_outcome_problem(history, faults, index),
            subscriber.and_then(|subscriber| find_gap_problem(history, faults, index, subscriber)),
            subscriber.and_then(|subscriber| find_prefix_problem(history, index, subscriber)),
        ];
        for (predicate, problem) in problems.into_iter().flatten() {
            findings.add_violation(predicate, &[info.connection_id], &[], || {
                let (cursor, gap) = subscriber.map_or((None, None), |each| (each.cursor, each.gap));
                format!("{info} {problem} (cursor {cursor:?}, history_unavailable {gap:?})")
            });
        }
    }
}

/// Returns the groups and prefixes that the connection read at its last event.
fn collect_targets(connection: &Connection) -> HashSet<SpanTarget> {
    let spans = connection.list_spans().filter(|span| span.end_position == NEVER);
    let mut targets: HashSet<_> = spans.map(|span| span.target.clone()).collect();
    for view in &connection.own_views {
        let target = SpanTarget::Group(view.group_key);
        _ = if view.is_join { targets.insert(target) } else { targets.remove(&target) };
    }
    targets
}

fn find_continuation_problem(history: &History, index: usize) -> Option<Problem> {
    let connection = &history.connections[index];
    let previous = &history.connections[history.find_last_reader(index)?];
    let targets = collect_targets(previous);
    let subscriber = connection.subscriber.as_deref();
    let Some((subscriber, cursor)) = subscriber.and_then(|subscriber| Some((subscriber, subscriber.cursor?))) else {
        let has_gap = !targets.is_empty() && connection.end_position > 0;
        return has_gap.then_some(("P4.4", "has received events without resuming after its predecessor"));
    };
    if previous.reported_generation.is_some_and(|generation| generation != cursor.generation)
        || cursor.position >= previous.end_position
    {
        Some(("P4.4", "resumes after a position that its predecessor had not reached"))
    } else if cursor.position < previous.last_message_position {
        Some(("P1.2", "resumes before a message that its predecessor had delivered"))
    } else if !targets.is_subset(&subscriber.replay_targets.iter().cloned().collect()) {
        Some(("P4.4", "does not resume every group and prefix of its predecessor"))
    } else {
        None
    }
}

/// Whether the history can have discarded, by `time_ns`, what the connection `previous` has missed.
fn may_have_expired(history: &History, faults: &FaultIndex, previous: usize, time_ns: u64) -> bool {
    let start_ns = history.infos[previous].open_ns.max(history.connections[previous].last_position_ns);
    history.infos[previous].is_slow_reader || time_ns.saturating_sub(start_ns) >= faults.scenario.history_duration_ns
}

fn find_gap_problem(history: &History, faults: &FaultIndex, index: usize, subscriber: &Subscriber) -> Option<Problem> {
    let generation = history.connections[index].reported_generation?;
    let is_foreign = subscriber.cursor.is_some_and(|cursor| cursor.generation != generation);
    if is_foreign {
        return subscriber.has_replay_started.then_some(("P9.3", "got a replay after a cursor of another generation"));
    }
    let ((reason, time_ns), previous) = (subscriber.gap?, history.find_last_reader(index));
    let is_explained = match (reason, previous) {
        (HistoryGap::OtherGeneration, _) | (HistoryGap::FuturePosition, Some(_)) => false,
        (HistoryGap::Expired | HistoryGap::Lost, Some(previous)) => {
            may_have_expired(history, faults, previous, time_ns)
                || reason == HistoryGap::Lost
                    && faults.has_overrun(history.connections[previous].last_position_ns..time_ns)
        }
        (_, None) => true,
    };
    (!is_explained).then_some(("P4.1", "got history_unavailable, which neither a fault nor a limit explains"))
}

fn find_outcome_problem(history: &History, faults: &FaultIndex, index: usize) -> Option<Problem> {
    let connection = &history.connections[index];
    let time_ns = connection.unknown_outcome_ns?;
    let previous = history.list_predecessors(index).find(|&other| !history.sends[other].is_empty())?;
    let is_explained = history.connections[previous].generation != connection.generation
        || time_ns.saturating_sub(history.infos[previous].end_ns) >= faults.scenario.history_duration_ns
        || history.infos[previous].is_slow_reader;
    (!is_explained).then_some(("P5.3", "got an unknown outcome for a recent connection of its own generation"))
}

fn find_prefix_problem(history: &History, index: usize, subscriber: &Subscriber) -> Option<Problem> {
    if history.infos[index].is_survivor() && !(subscriber.unanswered_requests.is_empty() && subscriber.is_live()) {
        return Some(("P8.4", "has a subscription without an answer, or a replay without an end"));
    }
    let is_reordered = |&(earlier_send_count, position): &(usize, u64)| {
        let sends = &history.sends[index];
        let (earlier, later) = sends.split_at(earlier_send_count.min(sends.len()));
        earlier.iter().rev().find_map(SendEntry::get_position).is_some_and(|other| other > position)
            || later.iter().find_map(SendEntry::get_position).is_some_and(|other| other <= position)
    };
    let has_reordering = subscriber.ordered_requests.iter().any(is_reordered);
    has_reordering.then_some(("P3.2", "has a request for a prefix and a message that are not ordered as submitted"))
}
