//! Compares the events that each connection received with those for which it was eligible (P1.3, P4, P7.3, P7.4, P8.3).

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use hashbrown::HashMap;

use crate::faults::FaultIndex;
use crate::history::History;
use crate::log::{Record, SetHash};
use crate::replay::replay_events;
use crate::timeline::{Event, EventKind};
use crate::violation::Findings;
use crate::{Predicate, Summary};

/// Only this many connections are compared event by event. Each of the others counts as one violation.
const MAX_EXPLAINED_COUNT: usize = 32;

/// A message that was ordered while `recipient` was a member, but after its last event, and that no successor replays.
pub(crate) struct MissedDelivery {
    pub sender: u32,
    pub send_index: u32,
    pub recipient: u32,
}

pub(crate) fn check_gaps(
    history: &History,
    events: &[Event],
    faults: &FaultIndex,
    summary: &mut Summary,
    findings: &mut Findings,
) -> io::Result<Vec<MissedDelivery>> {
    let mut expectations: Vec<(u64, SetHash)> =
        history.connections.iter().map(|connection| (connection.end_position, SetHash::default())).collect();
    let mut missed_deliveries = Vec::new();
    summary.safe_during_fault_count = replay_events(history, events, faults, findings, |event, recipient| {
        let (end_position, positions) = &mut expectations[recipient];
        if event.position < *end_position {
            positions.insert_value(event.position);
        } else if let EventKind::Message { sender, send_index } = event.get_kind()
            && !history.connections[recipient].is_resumed
        {
            missed_deliveries.push(MissedDelivery {
                sender: sender as u32,
                send_index: send_index as u32,
                recipient: recipient as u32,
            });
        }
    });
    let is_different = |&index: &usize| expectations[index].1 != history.connections[index].received_positions;
    let different: Vec<usize> = (0..expectations.len()).filter(is_different).collect();
    let (explained, others) = different.split_at(different.len().min(MAX_EXPLAINED_COUNT));
    if !explained.is_empty() {
        explain_differences(history, events, faults, explained, findings)?;
    }
    for &index in others {
        let (info, received_count) = (&history.infos[index], history.connections[index].received_positions.count);
        findings.add_violation("P4", &[info.connection_id], &[], || {
            format!("the {received_count} events of {info} differ from the {} expected", expectations[index].1.count)
        });
    }
    Ok(missed_deliveries)
}

/// Reports each missing and each unexpected event of `recipients`, which is sorted.
fn explain_differences(
    history: &History,
    events: &[Event],
    faults: &FaultIndex,
    recipients: &[usize],
    findings: &mut Findings,
) -> io::Result<()> {
    let mut expected: HashMap<usize, Vec<Event>> = recipients.iter().map(|&index| (index, Vec::new())).collect();
    replay_events(history, events, faults, &mut Findings::default(), |event, recipient| {
        if let Some(list) = expected.get_mut(&recipient)
            && event.position < history.connections[recipient].end_position
        {
            list.push(*event);
        }
    });
    let received = history.map_logs(|log, range| {
        let mut pairs = Vec::new();
        log.visit_records(|handle, _, record| {
            let position = match record {
                Record::Delivery { position, .. } => position,
                Record::View(view) => view.position,
                _ => return Ok(()),
            };
            if expected.contains_key(&(range.start + handle)) {
                pairs.push((range.start + handle, position));
            }
            Ok(())
        })?;
        Ok(pairs)
    })?;
    let mut received = received.concat();
    received.sort_unstable();
    for &recipient in recipients {
        let generation = history.connections[recipient].generation;
        let expected = &expected[&recipient];
        let is_received = |event: &Event| received.binary_search(&(recipient, event.position)).is_ok();
        let get_sender = |event: &Event| match event.get_kind() {
            EventKind::Message { sender, .. } => Some((sender, event.position)),
            EventKind::View(_) => None,
        };
        let last_positions: HashMap<usize, u64> =
            expected.iter().filter(|event| is_received(event)).filter_map(get_sender).collect();
        for event in expected.iter().filter(|event| !is_received(event)) {
            let predicate = classify_missing(history, event, recipient, &last_positions);
            report_event(history, predicate, event, recipient, "did not receive, although it was eligible,", findings);
        }
        for &(_, position) in received.iter().filter(|pair| pair.0 == recipient) {
            // A delivery that matches no send has no event, and has its own violation.
            if expected.binary_search_by_key(&position, |event| event.position).is_err()
                && let Ok(index) =
                    events.binary_search_by_key(&(generation, position), |event| (event.generation, event.position))
            {
                let predicate = classify_unexpected(history, &events[index], recipient);
                report_event(
                    history,
                    predicate,
                    &events[index],
                    recipient,
                    "received, although it was not eligible,",
                    findings,
                );
            }
        }
    }
    Ok(())
}

/// `last_positions` has the position of the last message that the recipient delivered from each sender.
fn classify_missing(
    history: &History,
    event: &Event,
    recipient: usize,
    last_positions: &HashMap<usize, u64>,
) -> Predicate {
    if !history.infos[recipient].is_survivor() {
        return "P4.4";
    }
    match event.get_kind() {
        EventKind::View(index) if history.views[index].cause.is_removal() => "P8.5",
        EventKind::View(_) => "P8.3",
        EventKind::Message { sender, send_index } => match &history.sends[sender][send_index] {
            _ if sender == recipient => "P4.5",
            _ if last_positions.get(&sender).is_some_and(|&position| position > event.position) => "P4.1",
            send if history.infos[sender].is_survivor() && !send.is_safe => "P4.2",
            send if !send.is_safe => "P4.3",
            send if send.has_survivor_delivery.load(Relaxed) => "P7.3",
            _ => "P7.4",
        },
    }
}

fn classify_unexpected(history: &History, event: &Event, recipient: usize) -> Predicate {
    match event.get_kind() {
        EventKind::View(_) => "P8.4",
        EventKind::Message { sender, send_index } => {
            let first_delivery_ns = history.sends[sender][send_index].first_delivery_ns.load(Relaxed);
            if first_delivery_ns < history.infos[recipient].open_ns { "P9.1" } else { "P1.3" }
        }
    }
}

fn report_event(
    history: &History,
    predicate: Predicate,
    event: &Event,
    recipient: usize,
    problem: &str,
    findings: &mut Findings,
) {
    let info = &history.infos[recipient];
    let message = match event.get_kind() {
        EventKind::Message { sender, send_index } => Some(history.get_message_id(sender, send_index)),
        EventKind::View(_) => None,
    };
    findings.add_violation(predicate, &[info.connection_id], message.as_slice(), || {
        format!("{info} {problem} {}", event.describe_event(history))
    });
}
