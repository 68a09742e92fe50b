//! Derives the views of a suspension or a resumption from one item. See `journal/large-group-tables.md`.

use std::collections::BTreeSet;

use ordercast_wire::event::{Member, Members, View, ViewCause};

use crate::base::member_list::{MemberList, locate_members};
use crate::format::item::MemberStateChange;

/// The views of one [`MemberStateChange`] that this daemon has yet to deliver.
pub(super) struct StateViews {
    change: MemberStateChange,
    /// Descending, so that the last has the lowest position.
    group_indexes: Vec<u32>,
}

impl StateViews {
    /// `memberships` has the connection id and the group index of each member of this daemon's groups.
    pub fn new(change: MemberStateChange, memberships: &BTreeSet<(u64, u32)>) -> Self {
        let affected =
            change.id_ranges.iter().flat_map(|&(first, last)| memberships.range((first, 0)..=(last, u32::MAX)));
        let mut group_indexes = Vec::from_iter(affected.map(|&(_, group_index)| group_index));
        group_indexes.sort();
        group_indexes.dedup();
        group_indexes.reverse();
        Self { change, group_indexes }
    }

    /// Returns the index of the group with the next view.
    pub fn pop_group_index(&mut self) -> Option<u32> {
        self.group_indexes.pop()
    }

    /// Applies the change to the `members` of a group, and replaces `frame` with its view.
    pub fn apply_view(&self, group_index: u32, group: &str, members: &mut MemberList, frame: &mut Vec<u8>) {
        let MemberStateChange { is_suspended, generation, first_position, ref id_ranges } = self.change;
        let is_affected = |id: u64| {
            id_ranges.get(id_ranges.partition_point(|&(_, last)| last < id)).is_some_and(|&(first, _)| first <= id)
        };
        let mut changed = Vec::new();
        for range in
            Vec::from_iter(locate_members(&members.0).filter(|&(id, _)| is_affected(id)).map(|(_, range)| range))
        {
            members.0[range.start + Member::SUSPENDED_OFFSET] = is_suspended.into();
            changed.extend_from_slice(&members.0[range]);
        }
        let position = first_position + u64::from(group_index);
        let cause = if is_suspended { ViewCause::Suspended } else { ViewCause::Resumed };
        frame.clear();
        View { position, generation, cause, group, changed: Members(&changed), snapshot: Members::default() }
            .write(frame);
    }
}
