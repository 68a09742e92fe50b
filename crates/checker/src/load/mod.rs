//! The first pass over the logs: indexes connections, sends and views, and validates each receive order.

mod resumption;

use std::io;

use hashbrown::HashMap;
use hashbrown::hash_map::Entry;
use ordercast_wire::event::{Member, ViewCause};
use ordercast_wire::subscription::{SubscriptionEvent, SubscriptionRequest};

use crate::history::{
    Connection, ConnectionInfo, GroupRequest, History, NEVER, OwnView, SendEntry, ViewEntry, map_in_parallel,
};
use crate::log::{Log, Record, ViewRecord, hash_name};
use crate::violation::Findings;
use crate::{ConnectionOptions, End, MessageId, Summary, readers};

const MAX_LOADER_COUNT: usize = 32;

type Views = HashMap<(u64, u64), ViewEntry>;

/// The index of one log.
#[derive(Default)]
struct Loader {
    history: History,
    views: Views,
    delivery_count: u64,
    view_count: u64,
    refused_count: u64,
    replayed_count: u64,
    resent_count: u64,
    findings: Findings,
}

pub(crate) fn load_history(logs: Vec<Log>, summary: &mut Summary, findings: &mut Findings) -> io::Result<History> {
    let load_log = |log: &Log| {
        let mut loader = Loader::default();
        log.visit_records(|handle, time_ns, record| loader.handle_record(handle, time_ns, record)).map(|()| loader)
    };
    // Many logs have the same views, so the indices of hundreds of logs together would take gigabytes.
    let loaders = logs.chunks(MAX_LOADER_COUNT).flat_map(|logs| map_in_parallel(logs, load_log));
    let mut connection_ranges = Vec::new();
    let (mut history, mut views) = (History::default(), Views::new());
    for loader in loaders {
        let loader = loader?;
        let start = history.infos.len();
        history.infos.extend(loader.history.infos);
        history.connections.extend(loader.history.connections.into_iter().map(|connection| Connection {
            predecessor: connection.predecessor.map(|handle| start + handle),
            ..connection
        }));
        history.first_send_indices.extend(loader.history.first_send_indices);
        history.sends.extend(loader.history.sends);
        history.group_names.extend(loader.history.group_names);
        history.has_invalid_positions |= loader.history.has_invalid_positions;
        connection_ranges.push(start..history.infos.len());
        for view in loader.views.values() {
            merge_view(&mut views, view.borrow_record(), view.first_receive_ns, view.receiver_id, findings);
        }
        summary.delivery_count += loader.delivery_count;
        summary.view_count += loader.view_count;
        summary.refused_count += loader.refused_count;
        summary.replayed_count += loader.replayed_count;
        summary.resent_count += loader.resent_count;
        findings.merge_findings(loader.findings);
    }
    history.logs = logs.into_iter().zip(connection_ranges).collect();
    summary.send_count = history.sends.iter().map(|sends| sends.len() as u64).sum();
    history.views = views.into_values().collect();
    history.views.sort_unstable_by_key(|view| (view.generation_id, view.position));
    build_indices(&mut history, findings);
    resumption::check_early_deliveries(&history, findings);
    Ok(history)
}

fn build_indices(history: &mut History, findings: &mut Findings) {
    for (index, (info, connection)) in history.infos.iter().zip(&history.connections).enumerate() {
        history.destination_indices.insert(connection.direct_address_key, index as u32);
        if let Some(other) = history.connection_indices.insert(info.connection_id, index as u32) {
            let other = &history.infos[other as usize];
            findings.add_violation("P9.3", &[info.connection_id], &[], || format!("{other} and {info} have one id"));
        }
    }
    history.destination_count = history.infos.len();
    for (view_index, view) in history.views.iter().enumerate() {
        if history.generation_ids.last() != Some(&view.generation_id) {
            history.generation_ids.push(view.generation_id);
        }
        history.destination_indices.entry(view.group_key).or_insert_with(|| {
            history.destination_count += 1;
            history.destination_count as u32 - 1
        });
        for &member in view.changed_ids.iter().filter_map(|id| history.connection_indices.get(id)) {
            history.connections[member as usize].changing_views.push(view_index);
        }
    }
    history.generation_ids.extend(history.connections.iter().filter_map(|connection| connection.reported_generation));
    history.generation_ids.sort_unstable();
    history.generation_ids.dedup();
    for index in (0..history.connections.len()).rev() {
        let connection = &history.connections[index];
        let has_replay = connection.subscriber.as_ref().is_some_and(|subscriber| subscriber.has_replay_started);
        let is_resumed =
            (has_replay && !connection.has_gap()) || (connection.end_position == 0 && connection.is_resumed);
        if let Some(predecessor) = connection.predecessor {
            history.connections[predecessor].is_resumed = is_resumed;
        }
    }
    readers::resolve_spans(history);
}

impl ViewEntry {
    fn borrow_record(&self) -> ViewRecord<'_> {
        ViewRecord {
            position: self.position,
            generation: self.generation_id,
            group_key: self.group_key,
            cause: self.cause,
            changed_ids: &self.changed_ids,
            snapshot: self.snapshot,
            changed_daemons: &self.changed_daemons,
            snapshot_daemons: &self.snapshot_daemons,
        }
    }
}

/// Adds a view, or checks that it equals the view with the same id.
fn merge_view(views: &mut Views, record: ViewRecord<'_>, time_ns: u64, receiver_id: u64, findings: &mut Findings) {
    let view = match views.entry((record.generation, record.position)) {
        Entry::Occupied(entry) => entry.into_mut(),
        Entry::Vacant(entry) => entry.insert(ViewEntry {
            generation_id: record.generation,
            position: record.position,
            group_key: record.group_key,
            cause: record.cause,
            changed_ids: record.changed_ids.into(),
            snapshot: None,
            changed_daemons: record.changed_daemons.to_vec(),
            snapshot_daemons: Vec::new(),
            first_receive_ns: time_ns,
            receiver_id,
        }),
    };
    view.first_receive_ns = view.first_receive_ns.min(time_ns);
    if view.snapshot.is_none() && record.snapshot.is_some() {
        (view.snapshot, view.snapshot_daemons) = (record.snapshot, record.snapshot_daemons.to_vec());
    }
    let is_equal = (view.group_key, view.cause) == (record.group_key, record.cause)
        && view.changed_ids.iter().eq(record.changed_ids)
        && (record.snapshot.is_none() || record.snapshot == view.snapshot);
    if !is_equal {
        let (receiver_ids, position) = ([view.receiver_id, receiver_id], record.position);
        findings.add_violation("P8.2", &receiver_ids, &[], || {
            format!("connections {receiver_ids:016x?} received different views at position {position}")
        });
    }
}

impl Loader {
    #[inline]
    fn handle_record(&mut self, handle: usize, time_ns: u64, record: Record<'_>) -> io::Result<()> {
        let create_error = |text: String| Err(io::Error::new(io::ErrorKind::InvalidData, text));
        if let Record::Open(options) = record {
            self.add_connection(time_ns, options);
            return Ok(());
        }
        let history = &mut self.history;
        let Some(connection) = history.connections.get_mut(handle) else {
            return create_error(format!("connection handle {handle} was not opened in this log"));
        };
        match record {
            Record::Open(_) => {}
            Record::Delivery { sender_id, send_index, position, is_replayed, .. } => {
                connection.last_message_position = position;
                if is_replayed && !connection.subscriber.as_ref().is_some_and(|subscriber| subscriber.is_replaying()) {
                    self.report_frame(handle, ("P9.1", "a replayed message outside a replay, at position"), &position);
                } else if !is_replayed && !connection.is_live() && connection.own_views.is_empty() {
                    connection.early_deliveries.push((MessageId { connection_id: sender_id, send_index }, position));
                }
                self.delivery_count += 1;
                self.replayed_count += u64::from(is_replayed);
                self.add_event(handle, time_ns, position, is_replayed);
            }
            Record::View(view) => self.add_view(handle, time_ns, view),
            Record::TailMarker if connection.tail.is_some() => self.report_event_after_marker(handle, "another marker"),
            Record::TailMarker => connection.tail = Some(Vec::new()),
            Record::TailDelivery(delivery) => {
                self.delivery_count += 1;
                connection.tail.get_or_insert_default().push(delivery);
            }
            Record::Send { send_index, content_hash, tag, is_safe, is_refused, group_keys } => {
                let sends = &mut history.sends[handle];
                let expected_index = history.first_send_indices[handle] + sends.len() as u32;
                if send_index != expected_index {
                    let info = &history.infos[handle];
                    return create_error(format!("{info} recorded send_index {send_index}, expected {expected_index}"));
                }
                if !is_refused {
                    connection.submitted_count = sends.len() + 1;
                }
                let destination = if let [key] = group_keys {
                    *key
                } else {
                    connection.destination_keys.extend(group_keys);
                    (connection.destination_keys.len() - group_keys.len()) as u64
                };
                self.refused_count += u64::from(is_refused);
                sends.push(SendEntry {
                    tag,
                    send_ns: time_ns,
                    min_position: connection.end_position,
                    position: NEVER.into(),
                    first_delivery_ns: NEVER.into(),
                    destination,
                    destination_count: group_keys.len() as u32,
                    content_hash,
                    is_safe,
                    is_refused,
                    has_survivor_delivery: false.into(),
                });
            }
            Record::Request { group, is_join } => self.add_group_request(handle, group, is_join),
            Record::GroupName(group) => _ = history.group_names.insert(hash_name(group), group.to_owned()),
            Record::SubscriptionRequest { generation, frame } => {
                self.add_subscription_request(
                    handle,
                    generation,
                    SubscriptionRequest::decode(frame).map_err(io::Error::other)?,
                );
            }
            Record::SubscriptionEvent { frame } => {
                self.add_subscription_event(
                    handle,
                    time_ns,
                    SubscriptionEvent::decode(frame).map_err(io::Error::other)?,
                );
            }
            Record::Predecessor { handle: predecessor } if predecessor < handle => {
                self.add_predecessor(handle, predecessor)
            }
            Record::Predecessor { .. } => {
                return create_error(format!("{} precedes its predecessor", history.infos[handle]));
            }
            Record::Outcome { first_resent_index: Some(send_index) } => self.add_known_outcome(handle, send_index),
            Record::Outcome { first_resent_index: None } => connection.unknown_outcome_ns = Some(time_ns),
            Record::Resend { send_index } => {
                let index = send_index.wrapping_sub(history.first_send_indices[handle]) as usize;
                if index >= history.sends[handle].len() {
                    return create_error(format!("no outcome lets {} resend {send_index}", history.infos[handle]));
                }
                connection.submitted_count = index + 1;
                self.resent_count += 1;
            }
            Record::JoinRefusal { group } => {
                let (requests, group_key) = (&mut connection.requests, hash_name(group));
                if let Some(subscriber) = &mut connection.subscriber {
                    subscriber.handle_join_refusal(group_key, connection.end_position, time_ns);
                }
                match requests.iter().rposition(|request| request.is_join && request.group_key == group_key) {
                    Some(index) => drop(requests.remove(index)),
                    None => return create_error(format!("{} recorded no join of {group:?}", history.infos[handle])),
                }
            }
            Record::End(end) => {
                let info = &mut history.infos[handle];
                if info.end_ns == NEVER {
                    (info.end_ns, info.end) = (time_ns, end);
                }
            }
        }
        Ok(())
    }

    fn add_group_request(&mut self, handle: usize, group: &str, is_join: bool) {
        let (connection, group_key) = (&mut self.history.connections[handle], hash_name(group));
        self.history.group_names.entry(group_key).or_insert_with(|| group.to_owned());
        let (earlier_send_count, min_position) = (connection.submitted_count, connection.end_position);
        connection.requests.push(GroupRequest { earlier_send_count, min_position, group_key, is_join });
    }

    fn add_connection(&mut self, open_ns: u64, options: ConnectionOptions<'_>) {
        let ConnectionOptions { connection_id, client_name, daemon_name, receives_own_messages, is_slow_reader, tag } =
            options;
        let member = Member { connection_id, is_suspended: false, name: &format!("@{daemon_name}") };
        self.history.connections.push(Connection {
            daemon_key: hash_name(daemon_name),
            direct_address_key: hash_name(&member.format_direct_address()),
            first_position: NEVER,
            first_event_ns: NEVER,
            ..Connection::default()
        });
        self.history.sends.push(Vec::new());
        self.history.first_send_indices.push(0);
        self.history.infos.push(ConnectionInfo {
            connection_id,
            client_name: client_name.to_owned(),
            daemon_name: daemon_name.to_owned(),
            receives_own_messages,
            is_slow_reader,
            tag,
            open_ns,
            end_ns: NEVER,
            end: End::DrainTimeout,
        });
    }

    #[inline]
    fn add_event(&mut self, handle: usize, time_ns: u64, position: u64, is_replayed: bool) {
        let (connection, info) = (&mut self.history.connections[handle], &self.history.infos[handle]);
        if position < connection.end_position {
            self.history.has_invalid_positions = true;
            let previous = connection.end_position - 1;
            let predicate = if position == previous { "P1.2" } else { "P2.2" };
            self.findings.add_violation(predicate, &[info.connection_id], &[], || {
                format!("{info} received position {position} after position {previous}")
            });
        }
        if info.end_ns != NEVER {
            self.findings.add_violation("P6.1", &[info.connection_id], &[], || {
                format!("{info} received position {position} after its end ({:?})", info.end)
            });
        }
        if connection.first_position == NEVER && !is_replayed {
            (connection.first_position, connection.first_event_ns) = (position, time_ns);
        }
        (connection.end_position, connection.last_position_ns) = (position.saturating_add(1), time_ns);
        connection.received_positions.insert_value(position);
    }

    fn report_event_after_marker(&mut self, handle: usize, event: &str) {
        let info = &self.history.infos[handle];
        self.findings.add_violation("P4.4", &[info.connection_id], &[], || {
            format!("{info} received {event} after its tail marker")
        });
    }

    fn add_view(&mut self, handle: usize, time_ns: u64, view: ViewRecord<'_>) {
        self.view_count += 1;
        if self.history.connections[handle].tail.is_some() {
            self.report_event_after_marker(handle, "a view");
        }
        if view.cause == ViewCause::Leave && self.add_earlier_leave(handle, time_ns, &view) {
            return;
        }
        self.add_event(handle, time_ns, view.position, false);
        let (connection, info) = (&mut self.history.connections[handle], &self.history.infos[handle]);
        let (position, group_key, is_join) = (view.position, view.group_key, view.cause == ViewCause::Join);
        if *connection.reported_generation.get_or_insert(view.generation) != view.generation {
            self.history.has_invalid_positions = true;
            self.findings.add_violation("P10.1", &[info.connection_id], &[], || {
                format!("{info} received a view of a second generation at position {position}")
            });
        }
        if (is_join || view.cause.is_removal()) && view.changed_ids.contains(&info.connection_id) {
            connection.own_views.push(OwnView { position, time_ns, group_key, is_join });
            if is_join && let Some(subscriber) = &mut connection.subscriber {
                subscriber.handle_join_view(group_key, position, time_ns);
            }
            if is_join && view.snapshot.is_none() {
                self.findings.add_violation("P8.2", &[info.connection_id], &[], || {
                    format!("the join view of {info} at position {position} has no snapshot")
                });
            }
        }
        merge_view(&mut self.views, view, time_ns, info.connection_id, &mut self.findings);
    }
}
