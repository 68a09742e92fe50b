//! When each connection saw itself as a member. This decides eligibility for messages that have no position.

use hashbrown::HashMap;

use crate::history::{History, NEVER, SendEntry};
use crate::subscriptions::SpanTarget;

/// One connection's membership of one group, its span for that group, or the lifetime of its direct address.
/// A successor that replays the group takes the interval over.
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

/// Stands for the target of every interval that is not a prefix's.
const MEMBERSHIP: &SpanTarget = &SpanTarget::Group(0);

/// The intervals of each destination.
pub(crate) struct Memberships(Vec<Vec<Interval>>);

impl Memberships {
    pub fn new(history: &History) -> Self {
        let mut intervals: Vec<Vec<Interval>> = (0..history.destination_count).map(|_| Vec::new()).collect();
        // By connection, the indices of the intervals that lasted until its end, by target and destination.
        let mut resumable_indices: HashMap<usize, HashMap<(&SpanTarget, usize), usize>> = HashMap::new();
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
            let mut inherited_indices =
                history.find_last_reader(index).and_then(|other| resumable_indices.remove(&other)).unwrap_or_default();
            let mut open_indices = HashMap::new();
            for span in connection.list_spans() {
                let target = if let SpanTarget::Group(_) = span.target { MEMBERSHIP } else { &span.target };
                for destination in span.destinations.iter().map(|&destination| destination as usize) {
                    let intervals = &mut intervals[destination];
                    let inherited_index = inherited_indices.remove(&(target, destination)).filter(|_| span.is_replay);
                    let interval_index = inherited_index.unwrap_or_else(|| {
                        intervals.push(create_interval(span.start_position, span.start_ns));
                        intervals.len() - 1
                    });
                    let interval = &mut intervals[interval_index];
                    *interval = create_interval(interval.start_position, interval.start_ns);
                    if span.end_position == NEVER || span.is_joined {
                        open_indices.insert((target, destination), interval_index);
                    } else {
                        (interval.end_position, interval.end_ns, interval.has_leave) =
                            (span.end_position, span.end_ns, true);
                    }
                }
            }
            for view in &connection.own_views {
                let Some(group) = history.find_destination(view.group_key) else { continue };
                if view.is_join {
                    open_indices.entry((MEMBERSHIP, group)).or_insert_with(|| {
                        intervals[group].push(create_interval(view.position, view.time_ns));
                        intervals[group].len() - 1
                    });
                } else if let Some(interval_index) = open_indices.remove(&(MEMBERSHIP, group)) {
                    let interval = &mut intervals[group][interval_index];
                    (interval.end_position, interval.end_ns, interval.has_leave) = (view.position, view.time_ns, true);
                }
            }
            if connection.is_resumed {
                resumable_indices.insert(index, open_indices);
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
