//! Events that some recipient lacks, and accepted messages that every recipient lacks.

use std::collections::HashMap;

use ordercast::NoticeReason;

use super::Run;
use super::failures::may_lack_quorum;
use super::run::{Connection, Event, REMOVAL_TIMEOUT_MS};
use crate::history::Ending;
use crate::promise::{Violation, build_violation};
use crate::scenario::Action;

/// Each member has every event of its group that anyone received, from its join to its leave or last event.
pub fn check_recipients(run: &Run, violations: &mut Vec<Violation>) {
    let mut group_positions: HashMap<_, Vec<u64>> = HashMap::new();
    for (&(generation, position), (event, _)) in &run.events {
        let groups = match event {
            Event::Message(id) => run.sends.get(id).map_or(&[][..], |send| &send.groups),
            Event::View(view) => std::slice::from_ref(&view.group),
        };
        groups.iter().for_each(|&group| group_positions.entry((generation, group)).or_default().push(position));
    }
    for (key @ (generation, group), mut positions) in group_positions {
        positions.sort_unstable();
        for membership in run.memberships.get(&key).into_iter().flatten() {
            let (connection, last_position) =
                (&run.connections[&membership.connection], run.get_last_position(membership));
            let later_positions =
                &positions[positions.partition_point(|&position| position < membership.join_position)..];
            let mut expected = later_positions.iter().take_while(|&&position| position <= last_position);
            if let Some(&position) = expected.find(|position| connection.positions.binary_search(position).is_err()) {
                let (event, daemon) = (&run.events[&(generation, position)], connection.daemon);
                let received_position = connection.positions.last();
                violations.push(build_violation!(
                    NoGap,
                    "{membership:?} of group {group} on daemon {daemon} lacks position {position}, and its last is \
                     {received_position:?}: {event:?}"
                ));
            }
        }
    }
}

/// Whether every accepted send of `connection` must have a position, and not only a prefix of them.
fn is_suffix_promised(run: &Run, connection: &Connection) -> bool {
    let (start_ms, end_ms) =
        (connection.end_ms.saturating_sub(REMOVAL_TIMEOUT_MS), connection.end_ms + REMOVAL_TIMEOUT_MS);
    let mut faults = run.list_daemon_faults(connection.daemon, start_ms, end_ms);
    match connection.ending {
        Some(Ending::Survived | Ending::Notice(NoticeReason::DaemonStopped)) => true,
        _ if connection.is_flushed => true,
        Some(Ending::Closed) => {
            let mut times_ms = (connection.end_ms..=end_ms + REMOVAL_TIMEOUT_MS).step_by(1000);
            faults.all(|fault| fault.action != Action::Kill)
                && !times_ms.any(|time_ms| may_lack_quorum(run, connection.daemon, time_ms))
        }
        _ => false,
    }
}

/// A send that nobody received is lost if it must have a position, and a member was present wherever that can be.
pub fn check_undelivered_sends(run: &Run, violations: &mut Vec<Violation>) {
    let mut removal_positions = HashMap::new();
    for ((_, position), view) in run.list_removals() {
        removal_positions.extend(view.changed.iter().map(|&connection| (connection, position)));
    }
    for (&sender, connection) in &run.connections {
        let generation = connection.generation.or_else(|| Some(run.list_send_slots(sender).next()?.0));
        let Some(generation) = generation else { continue };
        let mut later_position = None;
        for (id, send) in run.list_sends(sender).rev().filter(|(_, send)| send.is_accepted) {
            if let Some(delivered) = run.deliveries.get(id) {
                later_position = Some(delivered.slot.1);
                continue;
            }
            let final_position = || removal_positions.get(&sender).copied().unwrap_or(u64::MAX);
            let Some(upper_bound) = later_position.or_else(|| is_suffix_promised(run, connection).then(final_position))
            else {
                continue;
            };
            let mut memberships =
                send.groups.iter().flat_map(|&group| run.memberships.get(&(generation, group))).flatten();
            let witness = memberships.find(|membership| {
                membership.join_ms + run.scenario.clock_error_ms < send.time_ms
                    && run.get_last_position(membership) >= upper_bound
            });
            if let Some(witness) = witness {
                let Connection { daemon, ending, .. } = connection;
                violations.push(build_violation!(
                    NoLoss,
                    "{id:?} on daemon {daemon} ({ending:?}), {send:?}, never reached {witness:?}"
                ));
            }
        }
    }
}
