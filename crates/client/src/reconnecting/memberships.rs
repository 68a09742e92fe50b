//! The groups of a reconnecting connection, and the pace of its repeated joins. It does no I/O.
//! A prefix counts as a group, and its `Subscribed` and `Unsubscribed` events as the own views.
//!
//! clients/python has the same rules in `_memberships.py`.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use crate::{Event, Target, ViewCause};

/// Each join's view lists the whole group, so the views of unpaced joins can exceed the receive limit.
const MAX_JOIN_WINDOW: usize = 256;
/// Each overflow divides the window by 4. Messages can cause one too, so requests fail only after three in a row.
const MIN_UNPACED_JOIN_WINDOW: usize = 16;

#[derive(Debug, Default)]
pub struct Memberships {
    /// By group, the index of its join among the application's joins, whose order each connection repeats.
    groups: HashMap<Target, u64>,
    join_count: u64,
    /// Those of `groups` with a refusal that can belong to the latest join or to an earlier one.
    refused_groups: HashSet<Target>,
    /// The groups that the current connection has yet to join, the next one last.
    pub pending_joins: Vec<Target>,
    /// By group, the accepted joins whose view or refusal the application has not received.
    unanswered_joins: HashMap<Target, usize>,
    /// By group, how many of those joins can have repeated an accepted one, so that they get no answer.
    repeated_joins: HashMap<Target, usize>,
    /// The groups of a repeated leave, until their first own view. The view of an earlier leave can answer their join.
    left_groups: HashSet<Target>,
    /// The lower limit of `unanswered_joins` after a rejoin that has overflowed.
    reduced_join_window: Option<usize>,
    is_rejoining: bool,
}

impl Memberships {
    pub fn start_rejoin(&mut self) {
        self.pending_joins = self.groups.keys().cloned().collect();
        self.pending_joins.sort_by_cached_key(|group| Reverse(self.groups[group]));
        self.is_rejoining = !self.groups.is_empty();
        self.unanswered_joins.clear();
        self.repeated_joins.clear();
        self.refused_groups.clear();
        self.left_groups.clear();
    }

    /// Whether the application's latest request for `group` is a join that is not known to be refused.
    pub fn is_joined(&self, group: &Target) -> bool {
        self.groups.contains_key(group) && !self.refused_groups.contains(group)
    }

    /// Records a join or leave of the application, which no earlier refusal may undo.
    pub fn record_change(&mut self, group: &Target, is_join: bool) {
        self.refused_groups.remove(group);
        if is_join {
            self.groups.entry(group.clone()).or_insert(self.join_count);
            self.join_count += 1;
        } else {
            self.groups.remove(group);
        }
    }

    /// The daemon has ended the connection as a slow reader.
    pub fn handle_overflow(&mut self) {
        if self.is_rejoining {
            self.reduced_join_window = Some((self.get_join_window() / 4).max(1));
        }
    }

    /// A request need not wait for the application to receive views, unless rejoins keep overflowing.
    pub fn get_due_join(&self, is_before_request: bool) -> Option<&Target> {
        let is_unpaced = is_before_request && self.get_join_window() >= MIN_UNPACED_JOIN_WINDOW;
        self.pending_joins.last().filter(|_| is_unpaced || self.unanswered_joins.len() < self.get_join_window())
    }

    /// Records a join that the current connection has accepted, or has failed to accept because it has ended.
    pub fn record_join(&mut self, group: Target) {
        if self.refused_groups.contains(&group) {
            *self.repeated_joins.entry(group.clone()).or_default() += 1;
        }
        *self.unanswered_joins.entry(group).or_default() += 1;
    }

    /// Like [`Self::record_join`], for a group that the current connection has only for the messages before its leave.
    pub fn record_left_group(&mut self, group: Target) {
        self.left_groups.insert(group.clone());
        self.record_join(group);
    }

    /// Whether `event` is an own join view that a leave and another join follow. Call it after [`Self::handle_event`].
    pub fn is_superseded_view(&self, event: &Event) -> bool {
        let Event::View(view) = event else { return false };
        !view.snapshot.is_empty() && {
            let group = Target::from(view.group.as_str());
            self.unanswered_joins.get(&group) > self.repeated_joins.get(&group)
        }
    }

    /// Returns a group that the connection has left or was refused, and of which it has no unanswered join. The flag is
    /// set if it has ceased to be one of `groups`, because its latest join was refused.
    pub fn handle_event(&mut self, event: &Event, own_id: u64) -> Option<(Target, bool)> {
        let group = match event {
            Event::View(view) if !view.snapshot.is_empty() => {
                self.record_acceptance(&view.group.as_str().into());
                return None;
            }
            Event::Subscribed { prefix, .. } => {
                self.record_acceptance(&prefix.clone().into());
                return None;
            }
            Event::JoinRefused { group, .. } => self.record_refusal(group.as_str().into()),
            Event::SubscriptionRefused { prefix, .. } => self.record_refusal(prefix.clone().into()),
            // A refusal can overtake the views of an earlier join and leave.
            Event::View(view)
                if view.cause == ViewCause::Leave
                    && view.changed.iter().any(|member| member.connection_id == own_id) =>
            {
                self.record_leave(view.group.as_str().into())
            }
            Event::Unsubscribed { prefix, .. } => self.record_leave(prefix.clone().into()),
            _ => return None,
        };
        if self.unanswered_joins.contains_key(&group) {
            return None;
        }
        let is_refused = self.refused_groups.remove(&group) && self.groups.remove(&group).is_some();
        Some((group, is_refused))
    }

    pub fn list_targets(&self) -> impl Iterator<Item = &Target> + Clone {
        self.groups.keys()
    }

    pub fn has_target(&self, group: &Target) -> bool {
        self.groups.contains_key(group)
    }

    pub fn has_targets(&self) -> bool {
        !self.groups.is_empty()
    }

    fn record_acceptance(&mut self, group: &Target) {
        self.left_groups.remove(group);
        self.record_answer(group);
    }

    fn record_leave(&mut self, group: Target) -> Target {
        if self.left_groups.remove(&group) {
            self.record_answer(&group);
        }
        group
    }

    fn record_refusal(&mut self, group: Target) -> Target {
        self.record_answer(&group);
        self.refused_groups.extend(self.groups.contains_key(&group).then(|| group.clone()));
        group
    }

    fn get_join_window(&self) -> usize {
        self.reduced_join_window.unwrap_or(MAX_JOIN_WINDOW)
    }

    fn record_answer(&mut self, group: &Target) {
        match self.unanswered_joins.get_mut(group) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = (self.unanswered_joins.remove(group), self.repeated_joins.remove(group)),
        }
        if self.unanswered_joins.is_empty() && self.pending_joins.is_empty() {
            (self.reduced_join_window, self.is_rejoining) = (None, false);
        }
    }
}
