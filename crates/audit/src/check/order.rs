//! Each delivered message against its send, and against its sender's other sends.
//!
//! The monitors show that positions increase on every connection, and the merge shows that a position has one event and
//! a message one position. Together they make the union of all connections' orders acyclic.

use std::collections::HashMap;

use super::Run;
use crate::promise::{Violation, build_violation};

pub fn check_senders(run: &Run, violations: &mut Vec<Violation>) {
    for id in run.deliveries.keys() {
        let is_sender_complete =
            run.connections.get(&id.sender).map_or(!run.has_truncated_history, |sender| sender.ending.is_some());
        match run.sends.get(id) {
            Some(send) if !send.is_accepted => {
                violations.push(build_violation!(RefusedIsUndelivered, "{id:?}: {send:?}"))
            }
            None if is_sender_complete => violations.push(build_violation!(Integrity, "{id:?} was never sent")),
            _ => {}
        }
    }
    for &sender in run.connections.keys() {
        let slots: Vec<_> = run.list_send_slots(sender).collect();
        if let Some(pair) = slots.windows(2).find(|pair| pair[0].0 != pair[1].0 || pair[0].1 >= pair[1].1) {
            violations.push(build_violation!(SenderOrder, "consecutive sends of connection {sender} are at {pair:?}"));
        }
    }
}

pub fn check_reconnections(run: &Run, violations: &mut Vec<Violation>) {
    let mut last_slots = HashMap::new();
    for (&id, connection) in run.sort_connections() {
        let (Some(first), Some(last)) = (run.list_send_slots(id).next(), run.list_send_slots(id).next_back()) else {
            continue;
        };
        if let Some(old) = last_slots.insert(connection.client, last).filter(|old| old.0 == first.0 && old.1 > first.1)
        {
            violations
                .push(build_violation!(ReconnectOrder, "connection {id} sent {first:?}, its predecessor {old:?}"));
        }
    }
}
