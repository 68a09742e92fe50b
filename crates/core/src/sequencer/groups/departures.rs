//! Removes ended connections from their groups in bounded steps. See `journal/large-group-tables.md`.
//!
//! The record that ends the connections takes the first step, which usually is the only one. The leader writes a record
//! for each further step, so every sequencer emits the same views at the same positions.
//!
//! A client name must not be used again before its last step. See [`DepartureUpdate`].

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use ordercast_wire::event::ViewCause;
use ordercast_wire::limits::DAEMON_GROUP;
use serde::{Deserialize, Serialize};

use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::datagram::Malformed;
use crate::format::item::{ClusterItem, DepartureUpdate, ORDERED_ITEM};
use crate::format::record::{MAX_DISCONNECT_COUNT, decode_disconnects};
use crate::sequencer::Sequencer;
use crate::sequencer::groups::ConnectionKey;

/// A step ends with the group at which its cost reaches this. A group with one member costs 1, and takes about 3 µs.
pub(in crate::sequencer) const FIRST_STEP_COST: usize = 2048;
const LATER_STEP_COST: usize = 512;
/// The time between two later steps.
pub(crate) const DEPARTURE_STEP_INTERVAL: Duration = Duration::from_millis(8);
/// From this version, daemons that are removed in separate records share their steps, and so do disconnect records.
const MERGED_DEPARTURE_VERSION: u8 = 9;
/// Each daemon has one unordered disconnect record. The first steps of all of those add up to this cost.
const TOTAL_FIRST_STEP_COST: usize = 4 * FIRST_STEP_COST;
/// The estimated memberships in a shared departure, whose steps then take about 2 s.
const MAX_SHARED_MEMBERSHIP_COUNT: usize = 128 << 10;
/// Marks the `cause` of a departure that takes the connections of further records.
const SHARED_FLAG: u8 = 0x80;

/// Ended connections that share one view in each group.
#[derive(Serialize, Deserialize)]
struct Departure {
    /// A [`ViewCause`].
    cause: u8,
    keys: BTreeSet<ConnectionKey>,
}

#[derive(Default, Serialize, Deserialize)]
pub(in crate::sequencer) struct Departures {
    /// The incomplete departures, in the order of their next steps. `max_group_table_bytes` bounds their number.
    queue: VecDeque<Departure>,
    /// The names of the removed daemons whose connections a group still lists, by their former slots.
    removed_names: BTreeMap<Slot, String>,
}

impl Sequencer {
    /// Whether a group may still list an ended connection, or a removed daemon.
    #[inline]
    pub fn has_departures(&self) -> bool {
        !self.departures.queue.is_empty()
    }

    /// Applies a disconnect record: one view for each group, and a confirmation for each connection.
    pub(in crate::sequencer) fn remove_connections(&mut self, slot: Slot, body: &[u8]) -> Result<(), Malformed> {
        let (cause, mut ids) = decode_disconnects(body)?;
        ids.sort_unstable();
        ids.iter().for_each(|&id| self.end_connections((slot, id)..=(slot, id)));
        let keys = ids.iter().map(|&id| (slot, id)).collect();
        let mut departure = Departure { cause: cause as u8, keys };
        let mut max_cost = FIRST_STEP_COST;
        if self.can_share_steps(&departure) {
            max_cost = max_cost.min(TOTAL_FIRST_STEP_COST / self.all_daemons.count_slots().max(1) as usize);
            departure.cause |= SHARED_FLAG;
        }
        self.run_departure_step(&mut departure, max_cost, false);
        departure.keys.retain(|key| self.connections.contains_key(key));
        if !departure.keys.is_empty() {
            self.emit_update(slot, DepartureUpdate::Incomplete(departure.keys.iter().map(|&(_, id)| id).collect()));
        }
        self.queue_if_incomplete(departure);
        ids.iter().for_each(|&id| self.emit_item(ORDERED_ITEM, &[id], Bytes::new(), DaemonSet::from_slot(slot)));
        Ok(())
    }

    /// Whether the remainder of a disconnect record may join the shared departure, in which a group has one view for the
    /// connections of all daemons. A large record does not, because the names of the others would wait for it.
    fn can_share_steps(&self, departure: &Departure) -> bool {
        let group_counts = departure.keys.iter().map(|key| self.connections.get(key).map_or(0, BTreeSet::len));
        let membership_count: usize = group_counts.sum();
        let shared = self.departures.queue.iter().find(|queued| queued.cause == departure.cause | SHARED_FLAG);
        let shared_count =
            shared.map_or(0, |shared| shared.keys.len()) * membership_count / departure.keys.len().max(1);
        self.get_settings().protocol_version >= MERGED_DEPARTURE_VERSION
            && membership_count <= FIRST_STEP_COST
            && shared_count <= MAX_SHARED_MEMBERSHIP_COUNT
    }

    /// Removes the daemons in `slots` from their group, and then their connections from all groups.
    ///
    /// Each restart is a removal of its own, and all suspended daemons can restart at once. So they divide the cost of one
    /// first step, and the remainders form one departure.
    pub(in crate::sequencer) fn remove_daemon_members(&mut self, slots: &DaemonSet, cause: ViewCause) {
        slots.iterate_slots().for_each(|slot| self.end_connections((slot, 0)..=(slot, u64::MAX)));
        let mut departure = self.build_departure(slots, cause);
        self.remove_departed_members(&departure, DAEMON_GROUP);
        let can_merge = self.get_settings().protocol_version >= MERGED_DEPARTURE_VERSION;
        let other_count = self.suspended_daemons.count_slots() as usize + self.departures.removed_names.len();
        let share_count = if can_merge { 1 + other_count } else { 1 };
        self.run_departure_step(&mut departure, FIRST_STEP_COST / share_count, false);
        match self.departures.queue.iter_mut().find(|queued| can_merge && queued.cause == departure.cause) {
            Some(queued) => queued.keys.extend(departure.keys),
            None => self.queue_if_incomplete(departure),
        }
        for slot in slots.iterate_slots() {
            if self.has_connections(slot) {
                self.departures.removed_names.insert(slot, self.get_daemon(slot).identity.name.clone());
            }
        }
    }

    /// Removes the connections of the daemons in `slots` from all groups. The daemons stay in theirs.
    pub(in crate::sequencer) fn remove_client_members(&mut self, slots: &DaemonSet, cause: ViewCause) {
        slots.iterate_slots().for_each(|slot| self.end_connections((slot, 0)..=(slot, u64::MAX)));
        let mut departure = self.build_departure(slots, cause);
        departure.keys.retain(|&(slot, id)| id != self.get_daemon(slot).identity.incarnation);
        self.run_departure_step(&mut departure, FIRST_STEP_COST, false);
        self.queue_if_incomplete(departure);
    }

    /// Returns the departure of each member on `slots` that has none yet.
    fn build_departure(&self, slots: &DaemonSet, cause: ViewCause) -> Departure {
        let keys = slots.iterate_slots().flat_map(|slot| self.iterate_connection_ids(slot).map(move |id| (slot, id)));
        let keys = keys.filter(|key| self.departures.queue.iter().all(|earlier| !earlier.keys.contains(key))).collect();
        Departure { cause: cause as u8, keys }
    }

    pub(in crate::sequencer) fn continue_departures(&mut self) {
        let Some(mut departure) = self.departures.queue.pop_front() else { return };
        let mut completed_keys = self.run_departure_step(&mut departure, LATER_STEP_COST, true);
        completed_keys.sort_unstable();
        self.queue_if_incomplete(departure);
        for keys in completed_keys.chunk_by(|(slot, _), (next_slot, _)| slot == next_slot) {
            if self.all_daemons.contains(keys[0].0) {
                self.emit_update(keys[0].0, DepartureUpdate::Complete(keys.iter().map(|&(_, id)| id).collect()));
            }
        }
        for slot in Vec::from_iter(self.departures.removed_names.keys().copied()) {
            if !self.has_connections(slot)
                && let Some(name) = self.departures.removed_names.remove(&slot)
                && !self.has_departing_predecessor(&name)
                && let Some(&successor_slot) = self.slots_by_name.get(&name)
            {
                self.emit_update(successor_slot, DepartureUpdate::Predecessor { is_departing: false });
            }
        }
    }

    /// Whether the departure of the previous daemon in `slot` is incomplete. No admission reuses the slot until then.
    pub(in crate::sequencer) fn is_slot_departing(&self, slot: Slot) -> bool {
        self.departures.removed_names.contains_key(&slot)
    }

    /// Must precede the items from which the new daemon in `slot` learns of a quorum.
    pub(in crate::sequencer) fn report_predecessor(&mut self, slot: Slot) {
        if self.has_departing_predecessor(&self.get_daemon(slot).identity.name) {
            self.emit_update(slot, DepartureUpdate::Predecessor { is_departing: true });
        }
    }

    fn has_departing_predecessor(&self, daemon_name: &str) -> bool {
        self.departures.removed_names.values().any(|name| name == daemon_name)
    }

    fn has_connections(&self, slot: Slot) -> bool {
        self.iterate_connection_ids(slot).next().is_some()
    }

    fn emit_update(&mut self, slot: Slot, update: DepartureUpdate) {
        self.emit_cluster_item(ClusterItem::Departure(update), Some(slot));
    }

    fn queue_if_incomplete(&mut self, departure: Departure) {
        let is_shared = departure.cause & SHARED_FLAG != 0;
        match self.departures.queue.iter_mut().find(|queued| is_shared && queued.cause == departure.cause) {
            Some(shared) => shared.keys.extend(departure.keys),
            None if departure.keys.is_empty() => {}
            None => self.departures.queue.push_back(departure),
        }
    }

    /// Removes every ended connection from the group `name` now. A join needs that, so that its view lists no such
    /// connection. So does a safe message, which does not wait for a removed daemon.
    pub(in crate::sequencer) fn complete_departures(&mut self, name: &str) {
        let departures = std::mem::take(&mut self.departures.queue);
        departures.iter().for_each(|departure| _ = self.remove_departed_members(departure, name));
        self.departures.queue = departures;
    }

    /// Returns the keys that it has removed from `departure`. With `prefers_few_groups`, a connection's name does not wait for
    /// one that has more groups.
    fn run_departure_step(
        &mut self,
        departure: &mut Departure,
        max_cost: usize,
        prefers_few_groups: bool,
    ) -> Vec<ConnectionKey> {
        let (mut cost, mut completed_keys, mut sorted_keys) = (0, Vec::new(), Vec::new());
        if prefers_few_groups && departure.keys.len() <= MAX_DISCONNECT_COUNT {
            sorted_keys.extend(departure.keys.iter().rev());
            sorted_keys.sort_by_cached_key(|key| Reverse(self.connections.get(key).map_or(0, BTreeSet::len)));
        }
        // The slots take turns from a varying first one, so that no daemon waits for the connections of another.
        let is_rotating = self.get_settings().protocol_version >= MERGED_DEPARTURE_VERSION;
        let mut next_slot = (self.position % self.daemons.len().max(1) as u64) as Slot * Slot::from(is_rotating);
        while let Some(&key) =
            sorted_keys.last().or(departure.keys.range((next_slot, 0)..).next()).or(departure.keys.first())
        {
            match self.connections.get(&key).and_then(BTreeSet::first).cloned() {
                None => {
                    sorted_keys.pop();
                    completed_keys.extend(departure.keys.take(&key));
                }
                Some(_) if cost >= max_cost => break,
                Some(name) => {
                    cost += self.remove_departed_members(departure, &name);
                    next_slot = (key.0 + 1) * Slot::from(is_rotating);
                }
            }
        }
        completed_keys
    }

    /// Returns the cost.
    fn remove_departed_members(&mut self, departure: &Departure, name: &str) -> usize {
        let cause = ViewCause::try_from(departure.cause & !SHARED_FLAG).expect("the cause was decoded before");
        self.safe.elections.leases.remove_members(name, cause, |key| departure.keys.contains(&key));
        self.remove_members(name, cause, |key| departure.keys.contains(&key))
    }
}

#[cfg(test)]
mod sharing_tests;
#[cfg(test)]
mod tests;
