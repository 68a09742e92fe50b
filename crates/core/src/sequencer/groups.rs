//! The group table: joins, leaves, views and the routing of messages.

use std::collections::BTreeSet;

use bytes::Bytes;
use compact_str::CompactString;
use hashbrown::HashSet;
use ordercast_wire::event::{Member, Members, View, ViewCause};
use ordercast_wire::limits::{MAX_CLIENT_NAME_BYTES, MAX_DAEMON_NAME_BYTES, MAX_GROUP_NAME_BYTES};
use ordercast_wire::reader::{Reader, write_name};
use serde::{Deserialize, Serialize};

use super::Sequencer;
use crate::daemon_set::{DaemonSet, Slot};
use crate::datagram::Malformed;
use crate::item::{Item, JOIN_REFUSED_ITEM, MEMBER_LIST_ITEM, ORDERED_ITEM};
use crate::member_list::{MemberList, locate_members};
use crate::record::decode_disconnects;
use crate::routing::{GroupName, Route, parse_direct_name};

/// The memory of a group with one member besides its names, just after the hash table has grown.
const MEMBERSHIP_OVERHEAD_BYTES: usize = 384;
/// What a membership with the longest names counts against `max_group_table_bytes`.
pub const MAX_MEMBERSHIP_COST_BYTES: u64 =
    get_membership_cost(MAX_GROUP_NAME_BYTES, Member::FIXED_BYTES + MAX_CLIENT_NAME_BYTES + 1 + MAX_DAEMON_NAME_BYTES);
/// The limit of a join record that states none.
pub(crate) const DEFAULT_GROUP_TABLE_BYTES: u64 = 1_000_000 * MAX_MEMBERSHIP_COST_BYTES;

/// Both the table and the member's connection store the group's name.
const fn get_membership_cost(name_bytes: usize, member_bytes: usize) -> u64 {
    (MEMBERSHIP_OVERHEAD_BYTES + 2 * name_bytes + member_bytes) as u64
}

#[derive(Serialize, Deserialize)]
pub(super) struct Group {
    daemons: DaemonSet,
    /// Boxed, because routing does not need it.
    pub membership: Box<Membership>,
}

impl Group {
    /// Reads everything that routing reads.
    pub fn count_daemons(&self) -> u32 {
        self.daemons.count_slots()
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Membership {
    pub members: MemberList,
    /// The daemon of each of `members`.
    pub member_slots: Vec<Slot>,
    /// See [`Export::number`](super::Export::number).
    #[serde(skip)]
    pub export_number: u64,
}

#[derive(Default)]
pub(super) struct Connection {
    pub groups: BTreeSet<CompactString>,
}

impl Sequencer {
    #[inline]
    pub fn route_message(&self, route: Route) -> DaemonSet {
        let mut destinations = DaemonSet::default();
        for name in route.iterate_names() {
            if let Some(group) = self.groups.get(name) {
                destinations.insert_all(&group.daemons);
            } else if let Some(&slot) =
                parse_direct_name(name).and_then(|(_, daemon_name)| self.slots_by_name.get(daemon_name))
            {
                destinations.insert(slot);
            }
        }
        destinations
    }

    /// Whether a client has joined a group. The table always has the group of the daemons.
    pub fn has_client_groups(&self) -> bool {
        self.groups.len() > 1
    }

    pub(super) fn count_members(&self, name: &[u8]) -> usize {
        self.groups.get(name).map_or(0, |group| group.membership.member_slots.len())
    }

    /// Returns the names of the connections' groups.
    pub(super) fn collect_group_names(&self, slot: Slot, connection_ids: &[u64]) -> HashSet<&[u8]> {
        let connections = connection_ids.iter().filter_map(|id| self.get_daemon(slot).connections.get(id));
        connections.flat_map(|connection| &connection.groups).map(|name| name.as_bytes()).collect()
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
        if self.group_table_bytes + get_membership_cost(name.len(), member.len()) <= limit_bytes {
            self.join_group(slot, connection_id, member, name);
        } else if !self.get_daemon(slot).connections.get(&connection_id).is_some_and(|each| each.groups.contains(name))
        {
            let name = Bytes::copy_from_slice(name.as_bytes());
            self.emit_item(JOIN_REFUSED_ITEM, &[connection_id], name, DaemonSet::from_slot(slot));
        }
        Ok(())
    }

    pub(super) fn join_group(&mut self, slot: Slot, connection_id: u64, member: &[u8], name: &str) {
        if !self.get_daemon_mut(slot).connections.entry(connection_id).or_default().groups.insert(name.into()) {
            return;
        }
        self.group_table_bytes += get_membership_cost(name.len(), member.len());
        let mut member = member.to_vec();
        member[Member::SUSPENDED_OFFSET] = self.suspended_daemons.contains(slot).into();
        let group = self.groups.entry(GroupName::from_slice(name.as_bytes())).or_insert_with(|| {
            let membership = Membership { export_number: self.export.number, ..Membership::default() };
            Group { daemons: DaemonSet::default(), membership: Box::new(membership) }
        });
        self.export.preserve_group(name.as_bytes(), group);
        let member_list = (!group.daemons.contains(slot)).then(|| {
            let mut body = Vec::with_capacity(1 + name.len() + group.membership.members.0.len());
            write_name(&mut body, name);
            body.extend_from_slice(&group.membership.members.0);
            body
        });
        group.daemons.insert(slot);
        group.membership.members.apply_change(ViewCause::Join, &member);
        group.membership.member_slots.push(slot);
        let local_count = group.membership.member_slots.iter().filter(|&&member_slot| member_slot == slot).count();
        let destinations = group.daemons.clone();
        if let Some(body) = member_list {
            self.emit_item(MEMBER_LIST_ITEM, &[], body.into(), DaemonSet::from_slot(slot));
        }
        self.emit_view(name, ViewCause::Join, &member, destinations);
        self.raise_density(name, local_count);
    }

    pub(super) fn leave_group(&mut self, slot: Slot, connection_id: u64, name: &str) {
        if self
            .get_daemon_mut(slot)
            .connections
            .get_mut(&connection_id)
            .is_some_and(|connection| connection.groups.remove(name))
        {
            self.change_members(name, &DaemonSet::from_slot(slot), |id| id == connection_id, ViewCause::Leave);
        }
    }

    /// Applies a disconnect record: one view for each group, and then a confirmation for each connection.
    pub(super) fn remove_connections(&mut self, slot: Slot, body: &[u8]) -> Result<(), Malformed> {
        let ((cause, mut ids), origin) = (decode_disconnects(body)?, DaemonSet::from_slot(slot));
        ids.sort_unstable();
        let connections = ids.iter().filter_map(|id| self.get_daemon_mut(slot).connections.remove(id));
        for name in connections.flat_map(|connection| connection.groups).collect::<BTreeSet<_>>() {
            self.change_members(&name, &origin, |id| ids.binary_search(&id).is_ok(), cause);
        }
        ids.iter().for_each(|&id| self.emit_item(ORDERED_ITEM, &[id], Bytes::new(), origin.clone()));
        Ok(())
    }

    /// Emits one view for each group that has members on the daemons in `slots`.
    pub(super) fn change_daemon_members(&mut self, slots: &DaemonSet, cause: ViewCause) {
        let connections = slots.iterate_slots().flat_map(|slot| self.get_daemon(slot).connections.values());
        for name in connections.flat_map(|connection| &connection.groups).cloned().collect::<BTreeSet<_>>() {
            self.change_members(&name, slots, |_| true, cause);
        }
    }

    /// Applies `cause` to the members on the daemons in `slots` whose connection id `is_selected`.
    fn change_members(&mut self, name: &str, slots: &DaemonSet, is_selected: impl Fn(u64) -> bool, cause: ViewCause) {
        let Some(group) = self.groups.get_mut(name.as_bytes()) else { return };
        self.export.preserve_group(name.as_bytes(), group);
        let mut changed = Vec::new();
        let mut has_other_member = false;
        let Membership { members: member_list, member_slots, .. } = &mut *group.membership;
        let mut members = locate_members(&member_list.0);
        member_slots.retain(|&member_slot| {
            let Some((member_id, range)) = members.next().filter(|_| slots.contains(member_slot)) else { return true };
            if !is_selected(member_id) {
                has_other_member = true;
                return true;
            }
            let start = changed.len();
            changed.extend_from_slice(&member_list.0[range]);
            if cause.is_removal() {
                self.group_table_bytes -= get_membership_cost(name.len(), changed.len() - start);
            } else {
                changed[start + Member::SUSPENDED_OFFSET] = (cause == ViewCause::Suspended).into();
            }
            !cause.is_removal()
        });
        drop(members);
        let member_count = member_slots.len();
        if (1..member_slots.capacity() / 4).contains(&member_count) {
            member_slots.shrink_to_fit();
        }
        group.membership.members.apply_change(cause, &changed);
        let destinations = group.daemons.clone();
        if member_count == 0 {
            self.groups.remove(name.as_bytes());
        } else if cause.is_removal() && !has_other_member {
            slots.iterate_slots().for_each(|slot| group.daemons.remove(slot));
        }
        self.emit_view(name, cause, &changed, destinations);
        self.lower_density(name, member_count);
    }

    fn emit_view(&mut self, group: &str, cause: ViewCause, changed: &[u8], destinations: DaemonSet) {
        self.position += 1;
        let mut frame = Vec::with_capacity(32 + group.len() + changed.len());
        let (position, generation) = (self.position, self.generation);
        View { position, generation, cause, group, changed: Members(changed), snapshot: Members::default() }
            .write(&mut frame);
        self.effects.items.push(Item::from_frame(position, frame, destinations));
    }
}
