//! The group table: joins, leaves, views and the routing of messages.

pub(super) mod departures;
pub(super) mod fan_out;
pub(super) mod large_groups;

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use compact_str::CompactString;
use hashbrown::HashSet;
use ordercast_wire::event::{Member, Members, VIEW_FRAME, View, ViewCause};
use ordercast_wire::frame::HEADER_BYTES;
use ordercast_wire::reader::{Reader, write_name};
use serde::{Deserialize, Serialize};

use super::Sequencer;
use super::groups::departures::FIRST_STEP_COST;
use super::integrity::group_checksum::MembershipHasher;
use crate::base::daemon_set::{DaemonSet, Slot};
use crate::base::member_list::{MemberList, locate_members};
use crate::format::datagram::Malformed;
use crate::format::item::{ClusterItem, JOIN_REFUSED_ITEM, MEMBER_LIST_ITEM, MemberStateChange};
use crate::format::membership_cost::{DEFAULT_GROUP_TABLE_BYTES, get_membership_cost};
use crate::format::routing::{Route, parse_direct_name};

/// Scanning this many members takes as long as removing a group with one member.
const SCANNED_MEMBERS_PER_COST_UNIT: usize = 64;
/// A process counts its connection ids up from a random value, so no other process has an id in a smaller gap.
const MAX_ID_GAP: u64 = 1 << 32;

#[derive(Serialize, Deserialize)]
pub(crate) struct Group {
    pub daemons: DaemonSet,
    /// Boxed, because routing does not need it.
    pub membership: Box<Membership>,
}

// With its name, a group fills exactly one cache line of the table.
const _: () = assert!(size_of::<usize>() != 8 || size_of::<(crate::format::routing::GroupName, Group)>() == 64);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Membership {
    /// See [`GroupIndexes`].
    pub(super) index: u32,
    /// See [`group_checksum`](super::integrity::group_checksum).
    pub(super) checksum: u32,
    /// Their `is_suspended` flags are not maintained here, so a suspension changes no group.
    pub members: MemberList,
    /// The daemon of each of `members`.
    pub member_slots: Vec<Slot>,
}

/// A daemon's slot and a connection id.
pub(crate) type ConnectionKey = (Slot, u64);
/// The groups of each connection that has any.
pub(super) type Connections = BTreeMap<ConnectionKey, BTreeSet<CompactString>>;

pub(super) fn remove_membership(connections: &mut Connections, key: ConnectionKey, name: &str) {
    if connections.get_mut(&key).is_some_and(|groups| groups.remove(name) && groups.is_empty()) {
        connections.remove(&key);
    }
}

/// Gives each group a small number that no other group has at the same time. See [`MemberStateChange`].
#[derive(Default, Serialize, Deserialize)]
pub(super) struct GroupIndexes {
    /// Exceeds every index.
    end_index: u32,
    free_indexes: Vec<u32>,
}

impl GroupIndexes {
    fn allocate_index(&mut self) -> u32 {
        self.free_indexes.pop().unwrap_or_else(|| {
            self.end_index += 1;
            self.end_index - 1
        })
    }
}

impl Sequencer {
    #[inline]
    pub fn route_message(&self, route: Route) -> DaemonSet {
        let find_daemons = |name| match self.groups.find_group(name) {
            Some(group) => Some(Cow::Borrowed(&group.daemons)),
            None => Some(Cow::Owned(DaemonSet::from_slot(*self.slots_by_name.get(parse_direct_name(name)?.1)?))),
        };
        let mut destinations = DaemonSet::from_union(route.iterate_names().filter_map(find_daemons));
        if !self.subscriptions.is_empty() {
            self.subscriptions.add_destinations(route, &mut destinations);
        }
        if self.has_departures() {
            destinations.retain_all(&self.all_daemons);
        }
        destinations
    }

    /// Like [`Self::route_message`] for encoded `names`, the first of which has `hash` in the table.
    #[inline]
    pub(super) fn route_names(&self, hash: u64, names: &[u8]) -> DaemonSet {
        let has_one_name = usize::from(names[0]) + 1 == names.len();
        match self.groups.find_hashed_group(hash, &names[1..]) {
            Some(group) if has_one_name && !self.has_departures() => {
                let mut destinations = group.daemons.clone();
                if !self.subscriptions.is_empty() {
                    self.subscriptions.add_destinations(Route::from_names(0, names), &mut destinations);
                }
                destinations
            }
            _ => self.route_message(Route::from_names(0, names)),
        }
    }

    /// Whether a client has joined a group, or subscribed to a prefix. The table always has the group of the daemons.
    pub fn has_client_groups(&self) -> bool {
        self.groups.count_groups() > 1 || !self.subscriptions.is_empty()
    }

    pub(super) fn count_members(&self, name: &[u8]) -> usize {
        self.groups.find_group(name).map_or(0, |group| group.membership.member_slots.len())
    }

    /// Returns the names of the connections' groups, but no more than their disconnect record can change.
    pub(super) fn collect_group_names(&self, slot: Slot, connection_ids: &[u64]) -> HashSet<&[u8]> {
        let names = connection_ids.iter().filter_map(|&id| self.connections.get(&(slot, id))).flatten();
        names.take(FIRST_STEP_COST).map(|name| name.as_bytes()).collect()
    }

    /// Iterates in ascending order over the connections on `slot` that are in a group.
    pub(super) fn iterate_connection_ids(&self, slot: Slot) -> impl Iterator<Item = u64> {
        self.connections.range((slot, 0)..=(slot, u64::MAX)).map(|(&(_, id), _)| id)
    }

    /// Applies a join record, whose `fields` follow the `member`, or refuses it.
    ///
    /// The limit is the origin's, so every sequencer decides alike, whatever its own configuration is.
    pub(super) fn apply_join(
        &mut self,
        slot: Slot,
        connection_id: u64,
        member: &[u8],
        mut fields: Reader,
    ) -> Result<(), Malformed> {
        let name = fields.read_name("group name")?;
        let limit_bytes = if fields.0.is_empty() { DEFAULT_GROUP_TABLE_BYTES } else { fields.read_u64()? };
        self.join_group_within_limit(slot, connection_id, member, name, limit_bytes);
        Ok(())
    }

    pub(super) fn join_group_within_limit(
        &mut self,
        slot: Slot,
        connection_id: u64,
        member: &[u8],
        name: &str,
        limit_bytes: u64,
    ) {
        if self.group_table_bytes + get_membership_cost(name.len(), member.len()) <= limit_bytes {
            self.join_group(slot, connection_id, member, name);
        } else if !self.connections.get(&(slot, connection_id)).is_some_and(|groups| groups.contains(name)) {
            let name = Bytes::copy_from_slice(name.as_bytes());
            self.emit_item(JOIN_REFUSED_ITEM, &[connection_id], name, DaemonSet::from_slot(slot));
        }
    }

    pub(super) fn join_group(&mut self, slot: Slot, connection_id: u64, member: &[u8], name: &str) {
        if !self.connections.entry((slot, connection_id)).or_default().insert(name.into()) {
            return;
        }
        self.complete_departures(name);
        if self.suspended_daemons.contains(slot) {
            self.send_skipped_payloads(slot, Some(name));
        }
        self.record_group_change(name);
        self.group_table_bytes += get_membership_cost(name.len(), member.len());
        let mut member = member.to_vec();
        member[Member::SUSPENDED_OFFSET] = self.suspended_member_slots.contains(slot).into();
        let group = self.groups.find_or_insert_group(name.as_bytes(), || {
            let membership = Membership { index: self.group_indexes.allocate_index(), ..Membership::default() };
            Group { daemons: DaemonSet::default(), membership: Box::new(membership) }
        });
        let Membership { index, checksum, members, member_slots } = &mut *group.membership;
        let member_list = (!group.daemons.contains(slot)).then(|| {
            let mut body = Vec::with_capacity(1 + name.len() + members.0.len());
            write_name(&mut body, name);
            let offset = body.len() + Member::SUSPENDED_OFFSET;
            body.extend_from_slice(&members.0);
            for ((_, range), &member_slot) in locate_members(&members.0).zip(&*member_slots) {
                body[offset + range.start] = self.suspended_member_slots.contains(member_slot).into();
            }
            (u64::from(*index), body)
        });
        group.daemons.insert(slot);
        members.apply_change(ViewCause::Join, &member);
        member_slots.push(slot);
        let member_checksum = MembershipHasher::new(name.as_bytes(), *index).compute_checksum(slot, &member);
        *checksum = checksum.wrapping_add(member_checksum);
        self.group_table_checksum = self.group_table_checksum.wrapping_add(member_checksum);
        let member_count = member_slots.len();
        let local_count = member_slots.iter().filter(|&&member_slot| member_slot == slot).count();
        let destinations = group.daemons.clone();
        if let Some((index, body)) = member_list {
            self.emit_item(
                MEMBER_LIST_ITEM,
                &[index, self.safe.get_released_id()],
                body.into(),
                DaemonSet::from_slot(slot),
            );
        }
        self.emit_view(name, ViewCause::Join, &member, destinations);
        self.update_group_size(name, member_count, local_count);
    }

    pub(super) fn leave_group(&mut self, slot: Slot, connection_id: u64, name: &str) {
        if self.connections.get(&(slot, connection_id)).is_some_and(|groups| groups.contains(name)) {
            self.remove_members(name, ViewCause::Leave, |key| key == (slot, connection_id));
        }
    }

    /// Suspends or resumes the members on the daemons in `slots`. The time does not depend on the number of their groups.
    pub(super) fn change_member_states(&mut self, slots: &DaemonSet, is_suspended: bool) {
        let mut id_ranges = Vec::new();
        for slot in slots.iterate_slots() {
            let ids = Vec::from_iter(self.iterate_connection_ids(slot));
            id_ranges.extend(ids.chunk_by(|id, next| next - id < MAX_ID_GAP).map(|run| (run[0], run[run.len() - 1])));
            if is_suspended {
                self.suspended_member_slots.insert(slot);
            } else {
                self.suspended_member_slots.remove(slot);
            }
        }
        if id_ranges.is_empty() {
            return;
        }
        id_ranges.sort_unstable();
        let (generation, first_position) = (self.generation, self.position + 1);
        self.position += u64::from(self.group_indexes.end_index);
        let change = MemberStateChange { is_suspended, generation, first_position, id_ranges };
        self.emit_cluster_item(ClusterItem::MemberStateChange(change), None);
    }

    /// Removes the members of the group `name` whose key `is_selected`, in one view. Returns the cost of that, in the
    /// unit of [`FIRST_STEP_COST`].
    pub(super) fn remove_members(
        &mut self,
        name: &str,
        cause: ViewCause,
        is_selected: impl Fn(ConnectionKey) -> bool,
    ) -> usize {
        let Some(group) = self.groups.find_group_mut(name.as_bytes()) else { return 0 };
        let (mut changed, mut changed_slots) = (Vec::new(), DaemonSet::default());
        let Membership { index, checksum, members: member_list, member_slots } = &mut *group.membership;
        let hasher = MembershipHasher::new(name.as_bytes(), *index);
        let previous_count = member_slots.len();
        let mut members = locate_members(&member_list.0);
        member_slots.retain(|&slot| {
            let Some((id, range)) = members.next().filter(|&(id, _)| is_selected((slot, id))) else { return true };
            let start = changed.len();
            self.group_table_bytes -= get_membership_cost(name.len(), range.len());
            changed.extend_from_slice(&member_list.0[range]);
            let member_checksum = hasher.compute_checksum(slot, &changed[start..]);
            *checksum = checksum.wrapping_sub(member_checksum);
            self.group_table_checksum = self.group_table_checksum.wrapping_sub(member_checksum);
            changed[start + Member::SUSPENDED_OFFSET] = self.suspended_member_slots.contains(slot).into();
            changed_slots.insert(slot);
            remove_membership(&mut self.connections, (slot, id), name);
            false
        });
        drop(members);
        let member_count = member_slots.len();
        if (1..member_slots.capacity() / 4).contains(&member_count) {
            member_slots.shrink_to_fit();
        }
        member_list.apply_change(cause, &changed);
        let mut destinations = group.daemons.clone();
        destinations.retain_all(&self.all_daemons);
        if member_count == 0 {
            self.group_indexes.free_indexes.push(*index);
            self.groups.remove_group(name.as_bytes());
        } else {
            let unused_slots = changed_slots.iterate_slots().filter(|slot| !member_slots.contains(slot));
            unused_slots.for_each(|slot| group.daemons.remove(slot));
        }
        if !changed.is_empty() && !destinations.is_empty() {
            self.emit_view(name, cause, &changed, destinations);
        }
        self.record_group_change(name);
        self.update_group_size(name, member_count, 0);
        previous_count - member_count + previous_count / SCANNED_MEMBERS_PER_COST_UNIT
    }

    fn emit_view(&mut self, group: &str, cause: ViewCause, changed: &[u8], destinations: DaemonSet) {
        let mut frame = Vec::with_capacity(32 + group.len() + changed.len());
        let (position, generation) = (self.position + 1, self.generation);
        View { position, generation, cause, group, changed: Members(changed), snapshot: Members::default() }
            .write(&mut frame);
        let body = Bytes::copy_from_slice(&frame[HEADER_BYTES + size_of::<u64>()..]);
        self.emit_item(VIEW_FRAME, &[], body, destinations);
    }
}
