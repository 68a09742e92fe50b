//! A connection's unordered joins and leaves.

use std::collections::VecDeque;

use hashbrown::HashMap;

use crate::format::routing::GroupName;

/// The send window bounds their number.
#[derive(Default)]
pub(super) struct PendingChanges {
    /// The group of each change, oldest first.
    groups: VecDeque<GroupName>,
    /// For each of those groups, its number of changes and whether the last is a join.
    outcomes: HashMap<GroupName, (u32, bool)>,
}

impl PendingChanges {
    pub fn reserve_changes(&mut self, change_count: usize) {
        self.groups.reserve(change_count);
        self.outcomes.reserve(change_count);
    }

    pub fn count_changes(&self) -> u32 {
        self.groups.len() as u32
    }

    /// Returns whether the last change of `group` is a join, or `None` if it has no change.
    pub fn find_outcome(&self, group: &str) -> Option<bool> {
        self.outcomes.get(group.as_bytes()).map(|&(_, is_join)| is_join)
    }

    pub fn has_change(&self, group: &[u8]) -> bool {
        self.outcomes.contains_key(group)
    }

    /// Returns the previous result of [`Self::find_outcome`].
    pub fn add_change(&mut self, group: &str, is_join: bool) -> Option<bool> {
        self.groups.push_back(group.as_bytes().into());
        let outcome = self.outcomes.entry(group.as_bytes().into()).or_default();
        let (change_count, was_join) = std::mem::replace(outcome, (outcome.0 + 1, is_join));
        (change_count > 0).then_some(was_join)
    }

    pub fn remove_oldest_change(&mut self) {
        let group = self.groups.pop_front().expect("a change is pending");
        let (change_count, _) = self.outcomes.get_mut(&group).expect("each pending change has an outcome");
        *change_count -= 1;
        if *change_count == 0 {
            self.outcomes.remove(&group);
        }
    }
}
