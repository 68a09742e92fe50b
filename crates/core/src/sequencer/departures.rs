//! Removes ended connections from their groups in bounded steps. See `journal/large-group-tables.md`.
//!
//! The record that ends the connections takes the first step, which usually is the only one. The leader writes a record
//! for each further step, so every sequencer emits the same views at the same positions.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use ordercast_wire::event::ViewCause;
use ordercast_wire::limits::DAEMON_GROUP;
use serde::{Deserialize, Serialize};

use super::Sequencer;
use super::groups::ConnectionKey;
use crate::daemon_set::{DaemonSet, Slot};
use crate::datagram::Malformed;
use crate::item::ORDERED_ITEM;
use crate::record::decode_disconnects;

/// A step ends with the group at which its cost reaches this. A group with one member costs 1, and takes about 3 µs.
pub(super) const FIRST_STEP_COST: usize = 2048;
const LATER_STEP_COST: usize = 512;
/// The time between two later steps.
pub(crate) const DEPARTURE_STEP_INTERVAL: Duration = Duration::from_millis(8);

/// Connections that ended in one record, and therefore share one view in each group.
#[derive(Serialize, Deserialize)]
struct Departure {
    /// A [`ViewCause`].
    cause: u8,
    keys: BTreeSet<ConnectionKey>,
}

/// The incomplete departures, in the order of their next steps. `max_group_table_bytes` bounds their number.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Departures(VecDeque<Departure>);

impl Sequencer {
    /// Whether a group may still list an ended connection, or a removed daemon.
    #[inline]
    pub fn has_departures(&self) -> bool {
        !self.departures.0.is_empty()
    }

    /// Applies a disconnect record: one view for each group, and a confirmation for each connection.
    pub(super) fn remove_connections(&mut self, slot: Slot, body: &[u8]) -> Result<(), Malformed> {
        let (cause, mut ids) = decode_disconnects(body)?;
        ids.sort_unstable();
        let keys = ids.iter().map(|&id| (slot, id)).collect();
        self.run_departure_step(Departure { cause: cause as u8, keys }, FIRST_STEP_COST);
        ids.iter().for_each(|&id| self.emit_item(ORDERED_ITEM, &[id], Bytes::new(), DaemonSet::from_slot(slot)));
        Ok(())
    }

    /// Removes the daemons in `slots` from their group, and then their connections from all groups.
    pub(super) fn remove_daemon_members(&mut self, slots: &DaemonSet, cause: ViewCause) {
        let keys = slots.iterate_slots().flat_map(|slot| self.iterate_connection_ids(slot).map(move |id| (slot, id)));
        let keys = keys.filter(|key| self.departures.0.iter().all(|earlier| !earlier.keys.contains(key))).collect();
        let departure = Departure { cause: cause as u8, keys };
        self.remove_departed_members(&departure, DAEMON_GROUP);
        self.run_departure_step(departure, FIRST_STEP_COST);
    }

    pub(super) fn continue_departures(&mut self) {
        if let Some(departure) = self.departures.0.pop_front() {
            self.run_departure_step(departure, LATER_STEP_COST);
        }
    }

    /// Removes every ended connection from the group `name` now. A join needs that, because the joiner can have the name
    /// of such a connection. So does a safe message, which does not wait for a removed daemon.
    pub(super) fn complete_departures(&mut self, name: &str) {
        let departures = std::mem::take(&mut self.departures.0);
        departures.iter().for_each(|departure| _ = self.remove_departed_members(departure, name));
        self.departures.0 = departures;
    }

    fn run_departure_step(&mut self, mut departure: Departure, max_cost: usize) {
        let mut cost = 0;
        while let Some(key) = departure.keys.first() {
            match self.connections.get(key).and_then(BTreeSet::first).cloned() {
                None => _ = departure.keys.pop_first(),
                Some(_) if cost >= max_cost => return self.departures.0.push_back(departure),
                Some(name) => cost += self.remove_departed_members(&departure, &name),
            }
        }
    }

    /// Returns the cost.
    fn remove_departed_members(&mut self, departure: &Departure, name: &str) -> usize {
        let cause = ViewCause::try_from(departure.cause).expect("the cause was decoded before");
        self.remove_members(name, cause, |key| departure.keys.contains(&key))
    }
}

#[cfg(test)]
mod tests;
