//! The connections that read each destination without being a member, at successive positions.

use ordercast_wire::subscription::Prefix;
use smallvec::SmallVec;

use crate::history::History;
use crate::subscriptions::SpanTarget;

/// Sets the destinations of every span. A group that nobody has joined gets its destination index here.
pub(crate) fn resolve_spans(history: &mut History) {
    let History { connections, group_names, destination_indices, destination_count, .. } = history;
    let mut add_destination = |key: u64| {
        *destination_indices.entry(key).or_insert_with(|| {
            *destination_count += 1;
            *destination_count as u32 - 1
        })
    };
    for span in connections.iter_mut().flat_map(|each| &mut each.subscriber).flat_map(|each| &mut each.spans) {
        span.destinations = match span.target {
            SpanTarget::Group(key) => vec![add_destination(key)],
            SpanTarget::Prefix { ref prefix, shard_index, shard_count } => {
                let prefix = Prefix { prefix, shard_index, shard_count };
                let groups = group_names.iter().filter(|(_, group)| prefix.matches_group(group));
                groups.map(|(&key, _)| add_destination(key)).collect()
            }
        };
    }
}

/// The start or the end of a span.
struct Change<'a> {
    generation: u32,
    position: u64,
    is_start: bool,
    connection: u32,
    destinations: &'a [u32],
}

pub(crate) struct Readers<'a> {
    /// The next one last.
    changes: Vec<Change<'a>>,
    /// A connection appears once for each of its spans.
    by_destination: Vec<SmallVec<[u32; 2]>>,
}

impl<'a> Readers<'a> {
    pub fn new(history: &'a History) -> Self {
        let mut changes = Vec::new();
        for (index, connection) in (0..).zip(&history.connections) {
            for span in connection.list_spans() {
                let end_position = span.end_position.min(connection.end_position);
                if span.start_position < end_position {
                    let (generation, destinations) = (connection.generation, &span.destinations[..]);
                    changes.extend([(span.start_position, true), (end_position, false)].map(|(position, is_start)| {
                        Change { generation, position, is_start, connection: index, destinations }
                    }));
                }
            }
        }
        changes.sort_unstable_by_key(|change| std::cmp::Reverse((change.generation, change.position)));
        let by_destination = vec![SmallVec::new(); if changes.is_empty() { 0 } else { history.destination_count }];
        Self { changes, by_destination }
    }

    #[inline]
    pub fn advance_position(&mut self, generation: u32, position: u64) {
        while let Some(change) =
            self.changes.pop_if(|change| (change.generation, change.position) <= (generation, position))
        {
            for &destination in change.destinations {
                let readers = &mut self.by_destination[destination as usize];
                if change.is_start {
                    readers.push(change.connection);
                } else {
                    let index = readers.iter().position(|&reader| reader == change.connection);
                    readers.swap_remove(index.expect("a span starts before it ends"));
                }
            }
        }
    }

    #[inline]
    pub fn list_readers(&self, destination: usize) -> &[u32] {
        self.by_destination.get(destination).map_or(&[], |readers| readers)
    }
}
