//! Replays the events in position order: checks the views (P8.2, P8.4, P8.5), and computes each event's recipients.

use ordercast_wire::event::ViewCause;
use ordercast_wire::limits::DAEMON_GROUP;

use crate::Predicate;
use crate::daemons::DaemonTable;
use crate::faults::FaultIndex;
use crate::history::{History, ViewEntry};
use crate::log::{SetHash, hash_name};
use crate::readers::Readers;
use crate::timeline::{Event, EventKind};
use crate::violation::Findings;

#[derive(Clone, Copy)]
pub(crate) struct GroupMember {
    pub connection: u32,
    pub is_suspended: bool,
    pub join_position: u64,
}

/// While no member of a group receives events, nobody sees its views. The next join snapshot can then have *unlisted*
/// members, of which the checker knows only a hash. They must be ended connections that later views remove.
#[derive(Clone, Default)]
pub(crate) struct Group {
    pub key: u64,
    pub members: Vec<GroupMember>,
    all_ids: SetHash,
    unlisted_ids: SetHash,
    /// The number of join requests of connections that did not survive.
    max_unlisted_count: u64,
}

impl Group {
    /// Whether a member must receive the group's events at `position`, and therefore all since it joined.
    pub fn has_observer(&self, history: &History, position: u64) -> bool {
        let mut indices = self.members.iter().map(|member| member.connection as usize);
        indices.any(|index| history.connections[index].end_position > position || history.infos[index].is_survivor())
    }
}

struct Replay<'a> {
    history: &'a History,
    findings: &'a mut Findings,
    /// Indexed by destination.
    groups: Vec<Group>,
    readers: Readers<'a>,
    daemons: DaemonTable,
    daemon_group: Option<usize>,
}

/// Calls `visit` with each event and each connection that is a member or another reader at its position.
/// Returns the number of safe messages checked against P7.1.
pub(crate) fn replay_events(
    history: &History,
    events: &[Event],
    faults: &FaultIndex,
    findings: &mut Findings,
    mut visit: impl FnMut(&Event, usize),
) -> u64 {
    let mut replay = Replay::new(history, findings);
    let connection_count = history.infos.len();
    let ignores_own: Vec<bool> = history.infos.iter().map(|info| !info.receives_own_messages).collect();
    // For each connection, the last message with several destinations or other readers that it was visited for.
    let mut visited_indices = vec![usize::MAX; connection_count];
    let mut safe_during_fault_count = 0;
    for (event_index, event) in events.iter().enumerate() {
        match event.get_kind() {
            EventKind::View(index) => replay.apply_view(&history.views[index], |member| visit(event, member)),
            EventKind::Message { sender, send_index } => {
                if replay.daemons.has_unchecked_suspensions() && replay.is_daemon_table_current(event.position) {
                    replay.daemons.check_suspension_views(history, &replay.groups, event.position, replay.findings);
                }
                let excluded = if ignores_own[sender] { sender } else { usize::MAX };
                replay.readers.advance_position(event.generation, event.position);
                if let Some(destination) = event.get_single_agreed_destination()
                    && replay.readers.list_readers(destination).is_empty()
                {
                    replay.visit_recipients(destination, event, excluded, |member| visit(event, member));
                } else {
                    let send = &history.sends[sender][send_index];
                    for destination in history.list_destinations(sender, send) {
                        replay.visit_recipients(destination, event, excluded, |member| {
                            if std::mem::replace(&mut visited_indices[member], event_index) != event_index {
                                visit(event, member);
                            }
                        });
                    }
                    if send.is_safe && replay.is_daemon_table_current(event.position) {
                        let is_checked =
                            replay.daemons.check_safe_message(history, faults, sender, send_index, replay.findings);
                        safe_during_fault_count += u64::from(is_checked);
                    }
                }
            }
        }
        let is_last = events.get(event_index + 1).is_none_or(|next| next.generation != event.generation);
        if is_last && history.is_generation_identified(event.generation) {
            replay.finish_generation();
        }
    }
    safe_during_fault_count
}

impl<'a> Replay<'a> {
    fn new(history: &'a History, findings: &'a mut Findings) -> Self {
        let mut groups = vec![Group::default(); history.destination_count];
        for (_, connection) in history.infos.iter().zip(&history.connections).filter(|(info, _)| !info.is_survivor()) {
            let joins = connection.requests.iter().filter(|request| request.is_join);
            for group in joins.filter_map(|request| history.find_destination(request.group_key)) {
                groups[group].max_unlisted_count += 1;
            }
        }
        let daemon_group = history.find_destination(hash_name(DAEMON_GROUP));
        Self {
            history,
            findings,
            groups,
            readers: Readers::new(history),
            daemons: DaemonTable::default(),
            daemon_group,
        }
    }

    fn is_daemon_table_current(&self, position: u64) -> bool {
        self.daemon_group.is_some_and(|group| self.groups[group].has_observer(self.history, position))
    }

    #[inline]
    fn visit_recipients(&self, destination: usize, event: &Event, excluded: usize, mut visit: impl FnMut(usize)) {
        if let Some(target) = self.history.connections.get(destination) {
            if target.generation == event.generation
                && target.first_position <= event.position
                && destination != excluded
            {
                visit(destination);
            }
        } else {
            let members = self.groups[destination].members.iter().map(|member| member.connection as usize);
            let readers = self.readers.list_readers(destination).iter().map(|&reader| reader as usize);
            members.chain(readers).filter(|&member| member != excluded).for_each(visit);
        }
    }

    fn apply_view(&mut self, view: &ViewEntry, visit: impl FnMut(usize)) {
        let group_index = self.history.find_destination(view.group_key).expect("every view's group has an index");
        if view.cause == ViewCause::Join {
            self.apply_join(group_index, view);
        }
        self.groups[group_index].members.iter().map(|member| member.connection as usize).for_each(visit);
        if view.cause != ViewCause::Join {
            view.changed_ids.iter().for_each(|&member_id| self.change_member(group_index, view, member_id));
        }
        if let Err(problem) = self.daemons.apply_view(view) {
            self.report_view("P8.2", view, problem);
        }
    }

    fn apply_join(&mut self, group_index: usize, view: &ViewEntry) {
        let history = self.history;
        let group = &mut self.groups[group_index];
        let is_observed = group.has_observer(history, view.position);
        if !is_observed {
            *group = Group { key: view.group_key, max_unlisted_count: group.max_unlisted_count, ..Group::default() };
            let other_daemons = view.snapshot_daemons.iter().filter(|[id, ..]| !view.changed_ids.contains(id));
            other_daemons.clone().for_each(|&[id, ..]| group.all_ids.insert_value(id));
            if self.daemon_group == Some(group_index) {
                self.daemons = DaemonTable::from_snapshot(other_daemons);
            }
        }
        let mut problem = None;
        for &member_id in &view.changed_ids {
            match history.find_connection(member_id).map(|index| index as u32) {
                Some(connection) if group.members.iter().any(|member| member.connection == connection) => {
                    problem = Some(("P8.4", "adds a connection that is already a member"));
                    continue;
                }
                Some(connection) => {
                    group.members.push(GroupMember { connection, is_suspended: false, join_position: view.position })
                }
                None if view.changed_daemons.iter().any(|&[id, ..]| id == member_id) => {}
                None => problem = Some(("P8.2", "adds an unknown connection")),
            }
            group.all_ids.insert_value(member_id);
        }
        if let Some(snapshot) = view.snapshot.filter(|&snapshot| snapshot != group.all_ids) {
            let count = snapshot.count.wrapping_sub(group.all_ids.count);
            if !is_observed && (1..=group.max_unlisted_count).contains(&count) {
                group.unlisted_ids = SetHash { count, sum: snapshot.sum.wrapping_sub(group.all_ids.sum) };
                group.all_ids = snapshot;
            } else {
                problem = Some(("P8.2", "has a snapshot that differs from the result of the earlier views"));
            }
        }
        if let Some((predicate, problem)) = problem {
            self.report_view(predicate, view, problem);
        }
    }

    /// Applies a removal, suspension or resumption.
    fn change_member(&mut self, group_index: usize, view: &ViewEntry, member_id: u64) {
        let group = &mut self.groups[group_index];
        let connection = self.history.find_connection(member_id);
        let index = group.members.iter().position(|member| Some(member.connection as usize) == connection);
        let is_daemon = view.changed_daemons.iter().any(|&[id, ..]| id == member_id);
        let has_ended = connection.is_some_and(|connection| !self.history.infos[connection].is_survivor());
        let is_unlisted = index.is_none() && has_ended && group.unlisted_ids.count > 0;
        if index.is_none() && !is_daemon && !is_unlisted {
            let predicate = if view.cause.is_removal() { "P8.5" } else { "P8.2" };
            return self.report_view(predicate, view, "changes a connection that is not a member");
        }
        if !view.cause.is_removal() {
            index.into_iter().for_each(|index| group.members[index].is_suspended = view.cause == ViewCause::Suspended);
            return;
        }
        group.all_ids.remove_value(member_id);
        if let Some(index) = index {
            group.members.swap_remove(index);
        } else if is_unlisted {
            group.unlisted_ids.remove_value(member_id);
            if group.unlisted_ids.count == 0 && group.unlisted_ids.sum != 0 {
                self.report_view("P8.2", view, "removes a connection that the join snapshot did not list");
            }
        }
    }

    /// Checks that the groups of survivors contain only survivors, and empties all groups.
    fn finish_generation(&mut self) {
        let history = self.history;
        for group in self.groups.iter_mut().filter(|group| !group.members.is_empty()) {
            let infos = group.members.iter().map(|member| &history.infos[member.connection as usize]);
            if let Some(survivor) = infos.clone().find(|info| info.is_survivor()) {
                let describe_group = || format!("after the drain, {} of {survivor}", history.describe_group(group.key));
                // A connection that timed out in the drain is still open, and has its own violation.
                for ended in infos.filter(|info| !info.is_survivor() && info.end != crate::End::DrainTimeout) {
                    self.findings.add_violation("P8.5", &[survivor.connection_id, ended.connection_id], &[], || {
                        format!("{} still contains {ended}, which ended with {:?}", describe_group(), ended.end)
                    });
                }
                if group.unlisted_ids.count > 0 {
                    self.findings.add_violation("P8.5", &[survivor.connection_id], &[], || {
                        format!("{} still contains {} ended connections", describe_group(), group.unlisted_ids.count)
                    });
                }
            }
            group.members.clear();
        }
        self.daemons = DaemonTable::default();
    }

    fn report_view(&mut self, predicate: Predicate, view: &ViewEntry, problem: &str) {
        let history = self.history;
        self.findings.add_violation(predicate, &[view.receiver_id], &[], || {
            format!("{} {problem}", history.describe_view(view))
        });
    }
}
