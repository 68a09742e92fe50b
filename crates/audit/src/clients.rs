//! One recording connection, on the public client library.

use ordercast::wire::event::Members;
use ordercast::{Connection, Error, EventRef, Service, ViewCause};

use crate::history::{DAEMONS_GROUP, DIRECT_GROUP, Ending, MessageId, Record, Recorder, Totals, View};
use crate::monitor::Monitor;
use crate::payload::{Envelope, build_payload};
use crate::promise::{Violation, build_violation};
use crate::scenario::parse_daemon_name;

/// What the connections of one agent share.
pub struct Observer<'a> {
    pub recorder: &'a Recorder,
    /// Whether each group is recorded, by its index.
    pub recorded_groups: Vec<bool>,
    pub totals: Totals,
}

impl Observer<'_> {
    fn is_recorded(&self, groups: &[u32]) -> bool {
        groups.iter().any(|&group| group == DAEMONS_GROUP || self.recorded_groups.get(group as usize) == Some(&true))
    }
}

pub struct Session {
    pub connection: Connection,
    pub monitor: Monitor,
    pub is_marker_sent: bool,
    send_count: u32,
    /// Only the first violation is recorded, because the monitor's state is not valid after it.
    has_violation: bool,
}

fn parse_group_name(name: &str) -> Result<u32, Violation> {
    match name {
        "$daemons" => Ok(DAEMONS_GROUP),
        _ if name.starts_with('@') => Ok(DIRECT_GROUP),
        _ => (name.strip_prefix("group/").and_then(|index| index.parse().ok()))
            .ok_or_else(|| build_violation!(Integrity, "unknown group {name:?}")),
    }
}

fn collect_ids(members: Members) -> Result<Vec<u64>, Violation> {
    let ids = members.map(|member| member.map(|member| member.connection_id));
    ids.collect::<Result<_, _>>().map_err(|error| build_violation!(Integrity, "invalid member list: {error}"))
}

impl Session {
    pub fn new(connection: Connection) -> Self {
        let monitor = Monitor::new(connection.get_connection_id());
        Self { connection, monitor, is_marker_sent: false, send_count: 0, has_violation: false }
    }

    fn format_group_name(&self, group: u32) -> String {
        match group {
            DAEMONS_GROUP => "$daemons".into(),
            DIRECT_GROUP => self.connection.get_direct_address(),
            _ => format!("group/{group}"),
        }
    }

    /// Returns whether the send was accepted.
    pub fn send_message(&mut self, observer: &mut Observer, groups: &[u32], is_safe: bool, filler: &[u8]) -> bool {
        let id = MessageId { sender: self.monitor.connection, index: self.send_count };
        self.send_count += 1;
        let header = self.monitor.build_header(id.index, groups[0]);
        let payload = build_payload(Envelope { sender: id.sender, is_safe, groups }, &header, filler);
        let names: Vec<_> = groups.iter().map(|&group| self.format_group_name(group)).collect();
        let time_ms = observer.is_recorded(groups).then(|| observer.recorder.get_time_ms());
        let result = self.connection.send(if is_safe { Service::Safe } else { Service::Agreed }, &names, &payload);
        let is_accepted = result.is_ok();
        if is_accepted {
            self.monitor.expect_send(id.index, groups);
        }
        observer.totals.accepted_count += u64::from(is_accepted);
        observer.totals.refused_count += u64::from(matches!(result, Err(Error::Refused(_))));
        if let Some(time_ms) = time_ms {
            let record = Record::Send { id, groups: groups.to_vec(), is_safe, is_accepted };
            observer.recorder.append_timed_record(time_ms, record);
        }
        is_accepted
    }

    /// Requests a join, unless one is already accepted.
    pub fn join_group(&mut self, group: u32) {
        if !self.monitor.requested_groups.contains(&group)
            && self.connection.join(&self.format_group_name(group)).is_ok()
        {
            self.monitor.expect_join(group);
        }
    }

    pub fn leave_group(&mut self, group: u32) {
        if self.connection.leave(&self.format_group_name(group)).is_ok() {
            self.monitor.expect_leave(group);
        }
    }

    /// Checks and records every available event. Returns how the connection has ended, if it has.
    pub fn receive_events(&mut self, observer: &mut Observer) -> Option<Ending> {
        loop {
            match self.connection.try_receive_ref() {
                Ok(None) => return None,
                Ok(Some(event)) => {
                    let result = observe_event(&mut self.monitor, observer, event);
                    self.record_result(observer, result);
                }
                Err(Error::Disconnected(reason)) => return Some(Ending::Notice(reason)),
                Err(Error::DaemonLost) => return Some(Ending::DaemonLost),
                Err(Error::DaemonSilent) => return Some(Ending::DaemonSilent),
                Err(error) => {
                    self.record_result(observer, Err(build_violation!(DisconnectCause, "{error}")));
                    return Some(Ending::LibraryError);
                }
            }
        }
    }

    pub fn record_end(&mut self, observer: &Observer, ending: Ending) {
        if ending == Ending::Survived {
            self.record_result(observer, self.monitor.check_drained(self.is_marker_sent));
        }
        let is_flushed = matches!(self.connection.is_flushed(), Ok(true));
        let Monitor { connection, last_position, .. } = self.monitor;
        observer.recorder.append_record(Record::End { connection, ending, last_position, is_flushed });
    }

    fn record_result(&mut self, observer: &Observer, result: Result<(), Violation>) {
        if let Err(Violation { promise, evidence }) = result
            && !std::mem::replace(&mut self.has_violation, true)
        {
            let evidence =
                format!("connection {} ({}): {evidence}", self.monitor.connection, self.connection.get_name());
            observer.recorder.append_record(Record::Violation(Violation { promise, evidence }));
        }
    }
}

fn observe_event(monitor: &mut Monitor, observer: &mut Observer, event: EventRef) -> Result<(), Violation> {
    let connection = monitor.connection;
    match event {
        EventRef::Message(message) => {
            let (mut buffer, mut group_count) = ([0; 3], 0);
            for (slot, name) in buffer.iter_mut().zip(message.content.groups) {
                (*slot, group_count) = (parse_group_name(name)?, group_count + 1);
            }
            let (sender, position, groups) = (message.sender.connection_id, message.position, &buffer[..group_count]);
            let envelope = Envelope { sender, is_safe: message.content.service == Service::Safe, groups };
            if monitor.has_tail_marker() {
                return monitor.check_tail_message(position, envelope, message.content.payload);
            }
            let (index, compared_count) = monitor.check_message(position, envelope, message.content.payload)?;
            observer.totals.delivery_count += 1;
            observer.totals.compared_count += compared_count as u64;
            if observer.is_recorded(groups) {
                observer.recorder.append_record(Record::Deliver {
                    connection,
                    position,
                    id: MessageId { sender, index },
                });
            }
        }
        EventRef::View(event) => {
            let (generation, position, cause) = (event.generation, event.position, event.cause);
            if monitor.generation.is_none() {
                observer.recorder.append_record(Record::Generation { connection, generation });
            }
            let group = parse_group_name(event.group)?;
            let mut view = View { group, cause, changed: collect_ids(event.changed)?, member_digest: 0 };
            monitor.check_view(generation, position, &mut view, &collect_ids(event.snapshot)?)?;
            observer.totals.view_count += 1;
            if observer.is_recorded(&[group]) {
                observer.recorder.append_record(Record::View { connection, position, view });
            }
            if group == DAEMONS_GROUP {
                let is_activation = matches!(cause, ViewCause::Join | ViewCause::Resumed);
                for member in event.changed.chain(event.snapshot).flatten() {
                    let is_active = is_activation && !member.is_suspended;
                    if let Some(daemon) = parse_daemon_name(member.name) {
                        let record = Record::DaemonState { generation, position, daemon, is_active, cause };
                        observer.recorder.append_record(record);
                    }
                }
            }
        }
        EventRef::TailMarker => monitor.check_tail_marker()?,
        EventRef::Subscription(_) | EventRef::Outcome(_) => {
            return Err(build_violation!(Liveness, "a client without a subscription received {event:?}"));
        }
        EventRef::JoinRefused { group, reason } => {
            return Err(build_violation!(Liveness, "the join of {group:?} was refused: {reason}"));
        }
    }
    Ok(())
}
