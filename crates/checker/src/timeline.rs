//! Sorts all messages and views by generation and position, and bounds the events that each connection must have.

use std::sync::atomic::Ordering::Relaxed;

use hashbrown::HashMap;
use ordercast_wire::event::ViewCause;
use rayon::prelude::*;

use crate::history::{History, ViewEntry, map_in_parallel};
use crate::violation::Findings;

const MIN_PARALLEL_SORT_COUNT: usize = 100_000;
const NONE: u32 = u32::MAX;

/// A message or a view.
#[derive(Clone, Copy)]
pub(crate) struct Event {
    pub position: u64,
    pub generation: u32,
    sender: u32,
    /// A send index, or an index in `History::views`.
    index: u32,
    /// The destination of an agreed message with only one. It saves the replay a cache miss.
    destination: u32,
}

pub(crate) enum EventKind {
    Message { sender: usize, send_index: usize },
    View(usize),
}

impl Event {
    #[inline]
    pub fn get_kind(&self) -> EventKind {
        match self.sender {
            NONE => EventKind::View(self.index as usize),
            sender => EventKind::Message { sender: sender as usize, send_index: self.index as usize },
        }
    }

    /// Returns the destination if this is an agreed message with exactly one.
    #[inline]
    pub fn get_single_agreed_destination(&self) -> Option<usize> {
        (self.destination != NONE).then_some(self.destination as usize)
    }

    pub fn describe_event(&self, history: &History) -> String {
        match self.get_kind() {
            EventKind::Message { sender, send_index } => history.describe_message(sender, send_index),
            EventKind::View(index) => history.describe_view(&history.views[index]),
        }
    }
}

/// Returns the sorted events, and completes each connection's `first_position`, `first_event_ns` and `end_position`.
pub(crate) fn sort_events(history: &mut History, findings: &mut Findings) -> Vec<Event> {
    let mut events = map_in_parallel(&history.logs, |(_, range)| list_messages(history, range.clone())).concat();
    events.extend(history.views.iter().enumerate().map(|(index, view)| Event {
        position: view.position,
        generation: history.get_generation(view),
        sender: NONE,
        index: index as u32,
        destination: NONE,
    }));
    let get_key = |event: &Event| u128::from(event.generation) << 64 | u128::from(event.position);
    if events.len() >= MIN_PARALLEL_SORT_COUNT {
        events.par_sort_unstable_by_key(get_key);
    } else {
        events.sort_unstable_by_key(get_key);
    }
    for pair in events.windows(2).filter(|pair| get_key(&pair[0]) == get_key(&pair[1])) {
        history.has_invalid_positions = true;
        findings.add_violation("P9.3", &[], &[], || {
            format!("{} and {} have one position", pair[0].describe_event(history), pair[1].describe_event(history))
        });
    }
    set_connection_bounds(history, &events);
    events
}

fn list_messages(history: &History, senders: std::ops::Range<usize>) -> Vec<Event> {
    let mut events = Vec::with_capacity(history.sends[senders.clone()].iter().map(Vec::len).sum());
    for sender in senders {
        let generation = history.connections[sender].generation;
        for (index, send) in history.sends[sender].iter().enumerate() {
            let Some(position) = send.get_position() else { continue };
            let is_simple = send.destination_count == 1 && !send.is_safe;
            let destination = history.destination_indices.get(&send.destination).filter(|_| is_simple);
            let destination = destination.copied().unwrap_or(NONE);
            events.push(Event { position, generation, sender: sender as u32, index: index as u32, destination });
        }
    }
    events
}

/// Whether a view can occur after the drain, when only some survivors still record.
fn may_follow_drain(history: &History, view: &ViewEntry) -> bool {
    let is_survivor = |&id| history.find_connection(id).is_some_and(|index| history.infos[index].is_survivor());
    match view.cause {
        ViewCause::Suspended | ViewCause::Resumed => true,
        // A join to an empty group can be one connection's final marker.
        ViewCause::Join if view.snapshot.is_some_and(|snapshot| snapshot.count == 1) => true,
        ViewCause::Disconnect => view.changed_ids.iter().all(is_survivor),
        _ => view.changed_daemons.len() == view.changed_ids.len(),
    }
}

fn set_connection_bounds(history: &mut History, events: &[Event]) {
    let mut drain_positions = HashMap::new();
    for generation_events in events.chunk_by(|first, second| first.generation == second.generation) {
        let last_event = generation_events.iter().rfind(|event| match event.get_kind() {
            EventKind::Message { .. } => true,
            EventKind::View(index) => !may_follow_drain(history, &history.views[index]),
        });
        drain_positions.extend(last_event.map(|event| (event.generation, event.position.saturating_add(1))));
    }
    for ((connection, info), sends) in history.connections.iter_mut().zip(&history.infos).zip(&history.sends) {
        if let Some((position, send)) = sends.iter().find_map(|send| Some((send.get_position()?, send))) {
            connection.first_position = connection.first_position.min(position);
            connection.first_event_ns = connection.first_event_ns.min(send.first_delivery_ns.load(Relaxed));
        }
        if info.is_survivor() {
            let drain_position = drain_positions.get(&connection.generation).copied().unwrap_or(0);
            connection.end_position = connection.end_position.max(drain_position);
        }
    }
}
