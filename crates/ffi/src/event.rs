//! The events that the application frees.

use std::ffi::c_char;
use std::ptr;

use ordercast::{Connection, Cursor, Event, ReconnectingEvent};

use self::ordercast_event_type::*;
use crate::enumerations::{ordercast_join_refusal, ordercast_service, ordercast_view_cause};
use crate::error::{ordercast_error, ordercast_status, run_call};
use crate::members::{convert_members, ordercast_member, ordercast_member_list};
use crate::text::{StringStore, ordercast_string, write_text};

/// Each type names the fields of ordercast_event that it sets. The types from ORDERCAST_EVENT_CONNECTED on occur only on a
/// reconnecting connection.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum ordercast_event_type {
    /// A delivered message: cursor, member (the sender), service, groups and payload.
    ORDERCAST_EVENT_MESSAGE,
    /// A change of one group's membership: cursor, name (the group), view_cause, changed and snapshot.
    ORDERCAST_EVENT_VIEW,
    /// A join had no effect: name (the group) and join_refusal.
    ORDERCAST_EVENT_JOIN_REFUSED,
    /// The gap-free events have ended, because the generation is lost. Only safe messages and the notice follow.
    ORDERCAST_EVENT_TAIL_MARKER,
    /// A new connection is open: member. Each group starts again with the connection's own join view.
    ORDERCAST_EVENT_CONNECTED,
    /// The connection has ended: error and the unknown sends. The application misses each group's events from here until
    /// its next own join view.
    ORDERCAST_EVENT_CONNECTION_LOST,
    /// An attempt to connect has failed, for another reason than the previous one: error. The attempts continue.
    ORDERCAST_EVENT_CONNECT_FAILED,
    /// This connection leads an election: name and token, which exceeds the fencing token of every earlier term.
    ORDERCAST_EVENT_ELECTED,
    /// A term has ended: name and token. The connection remains a candidate, unless it has left the election.
    ORDERCAST_EVENT_DEPOSED,
}

/// Identifies an event, even after a restart of the cluster.
#[repr(C)]
pub struct ordercast_cursor {
    /// Identifies the order that `position` belongs to. It is constant for a connection.
    pub generation: u64,
    /// An index in the agreed order. Positions increase but are not consecutive.
    pub position: u64,
}

/// An item of a connection's stream. The fields that its type does not set are 0 or empty. It and everything that it points
/// to are valid until ordercast_free_event, even after ordercast_close. Later versions can append fields.
#[repr(C)]
pub struct ordercast_event {
    pub event_type: ordercast_event_type,
    pub service: ordercast_service,
    pub view_cause: ordercast_view_cause,
    pub join_refusal: ordercast_join_refusal,
    pub cursor: ordercast_cursor,
    pub member: ordercast_member,
    /// All destinations that the sender named.
    pub groups: *const ordercast_string,
    pub group_count: usize,
    /// No NUL follows it.
    pub payload: *const u8,
    pub payload_bytes: usize,
    /// Of a group or an election.
    pub name: ordercast_string,
    /// The members that `view_cause` applies to.
    pub changed: ordercast_member_list,
    /// In the connection's own join view, every member, oldest first. Otherwise empty.
    pub snapshot: ordercast_member_list,
    pub error: ordercast_error,
    /// The ids of the sends of which only a prefix may be delivered start here. Every earlier send is ordered or denied.
    pub first_unknown_send_id: u64,
    pub unknown_send_count: u64,
    pub token: u64,
}

const EMPTY_EVENT: ordercast_event = ordercast_event {
    event_type: ORDERCAST_EVENT_MESSAGE,
    service: ordercast_service::ORDERCAST_AGREED,
    view_cause: ordercast_view_cause::ORDERCAST_CAUSE_JOIN,
    join_refusal: ordercast_join_refusal::ORDERCAST_JOIN_MEMBERSHIP_LIMIT,
    cursor: ordercast_cursor { generation: 0, position: 0 },
    member: ordercast_member::NONE,
    groups: ptr::null(),
    group_count: 0,
    payload: ptr::null(),
    payload_bytes: 0,
    name: ordercast_string::EMPTY,
    changed: ordercast_member_list::EMPTY,
    snapshot: ordercast_member_list::EMPTY,
    error: ordercast_error::NONE,
    first_unknown_send_id: 0,
    unknown_send_count: 0,
    token: 0,
};

/// C has a pointer to the first field, which refers to the heap memory of the second.
#[repr(C)]
struct OwnedEvent {
    event: ordercast_event,
    storage: Storage,
}

#[derive(Default)]
struct Storage {
    strings: StringStore,
    groups: Vec<ordercast_string>,
    payload: Vec<u8>,
    changed: Vec<ordercast_member>,
    snapshot: Vec<ordercast_member>,
}

/// `connection` is the one that has just returned `event`, if that has a position.
pub fn export_event(event: ReconnectingEvent, connection: Option<&Connection>) -> *mut ordercast_event {
    let mut owned = Box::new(OwnedEvent { event: EMPTY_EVENT, storage: Storage::default() });
    let OwnedEvent { event: output, storage } = &mut *owned;
    let mut set_term = |election, token| {
        output.name = storage.strings.store_string(election);
        output.token = token;
    };
    output.event_type = match event {
        ReconnectingEvent::Elected { election, token } => {
            set_term(election, token);
            ORDERCAST_EVENT_ELECTED
        }
        ReconnectingEvent::Deposed { election, token } => {
            set_term(election, token);
            ORDERCAST_EVENT_DEPOSED
        }
        ReconnectingEvent::Received(event) => {
            convert_event(event, connection.expect("it has returned the event"), output, storage)
        }
        ReconnectingEvent::Connected { member } => {
            output.member = ordercast_member::new(member, &mut storage.strings);
            ORDERCAST_EVENT_CONNECTED
        }
        ReconnectingEvent::ConnectionLost { cause, unknown_sends } => {
            output.error = ordercast_error::new(cause, &mut storage.strings);
            output.first_unknown_send_id = unknown_sends.start;
            output.unknown_send_count = unknown_sends.end - unknown_sends.start;
            ORDERCAST_EVENT_CONNECTION_LOST
        }
        ReconnectingEvent::ConnectFailed { cause } => {
            output.error = ordercast_error::new(cause, &mut storage.strings);
            ORDERCAST_EVENT_CONNECT_FAILED
        }
        event => unreachable!("{event:?} has no ordercast_event_type"),
    };
    Box::into_raw(owned).cast()
}

fn convert_event(
    event: Event,
    connection: &Connection,
    output: &mut ordercast_event,
    storage: &mut Storage,
) -> ordercast_event_type {
    let strings = &mut storage.strings;
    match event {
        Event::Message(message) => {
            let Cursor { generation, position } = connection.get_cursor(message.position);
            storage.groups = message.groups.into_iter().map(|group| strings.store_string(group)).collect();
            storage.payload = message.payload;
            output.cursor = ordercast_cursor { generation, position };
            output.member = ordercast_member::new(message.sender, strings);
            output.service = message.service.into();
            output.groups = storage.groups.as_ptr();
            output.group_count = storage.groups.len();
            output.payload = storage.payload.as_ptr();
            output.payload_bytes = storage.payload.len();
            ORDERCAST_EVENT_MESSAGE
        }
        Event::View(view) => {
            storage.changed = convert_members(view.changed, strings);
            storage.snapshot = convert_members(view.snapshot, strings);
            output.cursor = ordercast_cursor { generation: view.generation, position: view.position };
            output.name = strings.store_string(view.group);
            output.view_cause = view.cause.into();
            output.changed = ordercast_member_list::new(&storage.changed);
            output.snapshot = ordercast_member_list::new(&storage.snapshot);
            ORDERCAST_EVENT_VIEW
        }
        Event::JoinRefused { group, reason } => {
            output.name = strings.store_string(group);
            output.join_refusal = reason.into();
            ORDERCAST_EVENT_JOIN_REFUSED
        }
        Event::TailMarker => ORDERCAST_EVENT_TAIL_MARKER,
        event => unreachable!("{event:?} needs a subscription, which this interface cannot request"),
    }
}

/// Frees a result of ordercast_receive, which may be NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ordercast_free_event(event: *mut ordercast_event) {
    if !event.is_null() {
        // SAFETY: `export_event` has returned the pointer.
        drop(unsafe { Box::from_raw(event.cast::<OwnedEvent>()) });
    }
}

/// Writes the text form of `cursor`, as in 000000000000b791-42, to `buffer`, which must have ORDERCAST_TEXT_BYTES.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ordercast_format_cursor(cursor: ordercast_cursor, buffer: *mut c_char) -> ordercast_status {
    let ordercast_cursor { generation, position } = cursor;
    // SAFETY: The header requires a buffer of that size.
    run_call(|| unsafe { write_text(&Cursor { generation, position }.to_string(), buffer) })
}
