//! What has happened to connections that exist before their daemon's admission.
//!
//! Such a connection has its direct address, so messages can be ordered for it that no stream carries to it. The sequencer
//! remembers their ids, and the daemon ends those connections at its admission.

use std::collections::BTreeMap;

use ordercast_wire::limits::{DIRECT_ADDRESS_PREFIX, MAX_DAEMON_COUNT};
use serde::{Deserialize, Serialize};

use super::{Daemon, Sequencer};
use crate::daemon_set::{DaemonSet, Slot};
use crate::datagram::compute_digest;
use crate::item::{AdmissionState, ClusterItem};
use crate::routing::{Route, parse_direct_name};

/// Beyond this, only names in `hosts` are added.
const MAX_NAME_COUNT: usize = 4 * MAX_DAEMON_COUNT;
/// Beyond this, the two closest ranges of a name are merged.
const MAX_RANGE_COUNT: usize = 8;
/// The ids of one incarnation count up from a random value, and are closer to it than this.
const MAX_ID_DISTANCE: u64 = 1 << 40;

/// Inclusive. It contains the recipient of a message that was ordered after `position`.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct IdRange {
    first_id: u64,
    last_id: u64,
    position: u64,
}

/// At its limits, this table names too many connections, and never too few.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct EarlyConnections {
    /// The recipients that may have missed a message, by the digest of their daemon's name. The ranges are ascending.
    recipients: BTreeMap<u64, Vec<IdRange>>,
    /// Whether a recipient on an unlisted daemon is missing.
    has_overflowed: bool,
}

impl EarlyConnections {
    fn add_recipient(&mut self, (daemon_name, is_listed): (&str, bool), id: u64, position: u64) {
        let key = compute_digest(daemon_name.bytes());
        if self.recipients.len() >= MAX_NAME_COUNT && !is_listed && !self.recipients.contains_key(&key) {
            self.has_overflowed = true;
            return;
        }
        let ranges = self.recipients.entry(key).or_default();
        let index = ranges.partition_point(|range| range.last_id < id);
        match ranges.get_mut(index).filter(|range| range.first_id <= id) {
            Some(range) => range.position = position,
            None => ranges.insert(index, IdRange { first_id: id, last_id: id, position }),
        }
        if ranges.len() > MAX_RANGE_COUNT
            && let Some(index) =
                (1..ranges.len()).min_by_key(|&index| ranges[index].first_id - ranges[index - 1].last_id)
        {
            let (upper, lower) = (ranges.remove(index), &mut ranges[index - 1]);
            (lower.last_id, lower.position) = (upper.last_id, lower.position.max(upper.position));
        }
    }

    fn list_ranges(&self, daemon_name: &str, is_listed: bool) -> Vec<(u64, u64)> {
        if self.has_overflowed && !is_listed {
            return vec![(0, u64::MAX)];
        }
        let ranges = self.recipients.get(&compute_digest(daemon_name.bytes())).into_iter().flatten();
        ranges.map(|range| (range.first_id, range.last_id)).collect()
    }

    /// Forgets the ranges that a daemon has consumed with its first item, at `admitted_position`.
    fn remove_ranges(&mut self, daemon_name: &str, admitted_position: u64) {
        let key = compute_digest(daemon_name.bytes());
        if let Some(ranges) = self.recipients.get_mut(&key) {
            ranges.retain(|range| range.position >= admitted_position);
            if ranges.is_empty() {
                self.recipients.remove(&key);
            }
        }
    }
}

impl Daemon {
    /// Returns the first id of its connections, if it has submitted a record. They all end with this incarnation then.
    pub(super) fn get_bound_connection_id(&self) -> Option<u64> {
        (self.next_origin_seq != self.identity.first_origin_seq).then_some(self.identity.first_connection_id)
    }
}

impl Sequencer {
    /// Returns the destinations of a message that gets its position now.
    #[inline]
    pub(super) fn address_message(&mut self, route: Route) -> DaemonSet {
        let direct_names = route.iterate_names().filter(|name| name.first() == Some(&(DIRECT_ADDRESS_PREFIX as u8)));
        for (id, daemon_name) in direct_names.filter_map(parse_direct_name) {
            let daemon = self.slots_by_name.get(daemon_name).map(|&slot| self.get_daemon(slot));
            let first_id = daemon.and_then(Daemon::get_bound_connection_id);
            if first_id.is_none_or(|first_id| id.wrapping_sub(first_id) > MAX_ID_DISTANCE) {
                self.early_connections.add_recipient(
                    (daemon_name, self.hosts.contains(daemon_name)),
                    id,
                    self.position,
                );
            }
        }
        self.route_message(route)
    }

    /// Emits the first item of the daemon in `slot`.
    pub(super) fn begin_stream(&mut self, slot: Slot) {
        let identity = &self.get_daemon(slot).identity;
        let missed_id_ranges = self.early_connections.list_ranges(&identity.name, self.hosts.contains(&identity.name));
        let state = AdmissionState { presence_position: identity.presence_position, missed_id_ranges };
        // Only a process that was restored from a memory snapshot has the connections of an earlier incarnation. Their
        // requests may have been ordered, so it must start again without them.
        if self.removals.iter().any(|removal| removal.bound_connection_id == Some(identity.first_connection_id)) {
            self.get_daemon_mut(slot).consumed_position = u64::MAX;
        }
        self.emit_cluster_item(ClusterItem::Admission(state), Some(slot));
    }

    /// Follows the first acknowledgement of the daemon in `slot`.
    pub(super) fn forget_early_connections(&mut self, slot: Slot) {
        let daemon = self.daemons[usize::from(slot)].as_ref().expect("the slot is occupied");
        self.early_connections.remove_ranges(&daemon.identity.name, daemon.admitted_position);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn contains_id(table: &EarlyConnections, daemon_name: &str, id: u64) -> bool {
        table.list_ranges(daemon_name, false).iter().any(|&(first_id, last_id)| (first_id..=last_id).contains(&id))
    }

    #[test]
    fn full_table_still_names_every_recipient() {
        let mut table = EarlyConnections::default();
        let ids = Vec::from_iter((1..=2 * MAX_RANGE_COUNT as u64).map(|index| index << 50));
        ids.iter().for_each(|&id| table.add_recipient(("first", false), id, 0));
        assert_eq!(table.list_ranges("first", false).len(), MAX_RANGE_COUNT);
        assert!(ids.iter().all(|&id| contains_id(&table, "first", id)) && !contains_id(&table, "first", 0));
        (0..MAX_NAME_COUNT).for_each(|index| table.add_recipient((&index.to_string(), false), 7, 0));
        assert_eq!(table.recipients.len(), MAX_NAME_COUNT);
        assert!(contains_id(&table, &(MAX_NAME_COUNT - 1).to_string(), 7));
        table.add_recipient(("host", true), 7, 0);
        assert_eq!(["host", "other host"].map(|name| table.list_ranges(name, true)), [vec![(7, 7)], vec![]]);
    }

    #[test]
    fn id_between_two_recipients_is_not_named() {
        let mut table = EarlyConnections::default();
        [12, 10, 12].into_iter().for_each(|id| table.add_recipient(("daemon", true), id, 0));
        assert_eq!(table.list_ranges("daemon", true), [(10, 10), (12, 12)]);
    }

    /// Bug 682.
    #[test]
    #[should_panic(expected = "the table names an unaddressed connection")]
    fn overflow_does_not_affect_an_unaddressed_non_voter() {
        let mut table = EarlyConnections::default();
        (0..=MAX_NAME_COUNT).for_each(|index| table.add_recipient((&index.to_string(), false), 7, 0));
        assert!(!contains_id(&table, "non-voter", 1 << 50), "the table names an unaddressed connection");
    }

    #[test]
    fn range_stays_for_a_message_after_the_admission() {
        let mut table = EarlyConnections::default();
        table.add_recipient(("daemon", true), 1, 9);
        table.add_recipient(("daemon", true), 1 << 50, 10);
        table.remove_ranges("daemon", 10);
        assert_eq!(table.list_ranges("daemon", true), [(1 << 50, 1 << 50)]);
    }
}
