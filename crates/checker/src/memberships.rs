//! When each connection saw itself as a member. This decides eligibility for messages that have no position.

use hashbrown::HashMap;

use crate::history::{History, NEVER, SendEntry};

/// One connection's membership of one group, or the lifetime of its direct address.
pub(crate) struct Interval {
    pub connection: usize,
    pub start_position: u64,
    pub start_ns: u64,
    /// `NEVER` for a survivor that did not leave.
    pub end_position: u64,
    pub end_ns: u64,
    /// Whether a leave ended it, and not the end of the connection.
    pub has_leave: bool,
}

/// The intervals of each destination.
pub(crate) struct Memberships(Vec<Vec<Interval>>);

impl Memberships {
    pub fn new(history: &History) -> Self {
        let mut intervals: Vec<Vec<Interval>> = (0..history.destination_count).map(|_| Vec::new()).collect();
        let mut open_indices = HashMap::new();
        for (index, (connection, info)) in history.connections.iter().zip(&history.infos).enumerate() {
            let (end_position, end_ns) =
                if info.is_survivor() { (NEVER, NEVER) } else { (connection.end_position, info.end_ns) };
            let create_interval = |start_position, start_ns| Interval {
                connection: index,
                start_position,
                start_ns,
                end_position,
                end_ns,
                has_leave: false,
            };
            intervals[index].push(create_interval(connection.first_position, connection.first_event_ns));
            open_indices.clear();
            for view in &connection.own_views {
                let Some(group) = history.find_destination(view.group_key) else { continue };
                if view.is_join {
                    open_indices.insert(group, intervals[group].len());
                    intervals[group].push(create_interval(view.position, view.time_ns));
                } else if let Some(interval_index) = open_indices.remove(&group) {
                    let interval = &mut intervals[group][interval_index];
                    (interval.end_position, interval.end_ns, interval.has_leave) = (view.position, view.time_ns, true);
                }
            }
        }
        Self(intervals)
    }

    /// Lists the intervals of the destinations of `send`, without those of a sender that ignores its own messages.
    pub fn list_intervals<'a>(
        &'a self,
        history: &'a History,
        sender: usize,
        send: &'a SendEntry,
    ) -> impl Iterator<Item = &'a Interval> {
        let receives_own_messages = history.infos[sender].receives_own_messages;
        let intervals = history.list_destinations(sender, send).flat_map(|destination| &self.0[destination]);
        intervals.filter(move |interval| receives_own_messages || interval.connection != sender)
    }
}
