//! The events that the application frees.

use std::ptr;

use ordercast::{Event, ReconnectingEvent};

use self::ordercast_event_type::*;
use crate::client::Client;
use crate::enumerations::{ordercast_history_gap, ordercast_join_refusal, ordercast_service, ordercast_view_cause};
use crate::error::ordercast_error;
use crate::members::{convert_members, ordercast_member, ordercast_member_list};
use crate::subscriptions::{ordercast_cursor, ordercast_prefix};
use crate::text::{StringStore, ordercast_string};

/// Each type names the fields of ordercast_event that it sets. The types from ORDERCAST_EVENT_CONNECTED on occur only on a
/// reconnecting connection.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum ordercast_event_type {
    /// A delivered message: cursor, member (the sender), service, groups, payload and is_replayed.
    ORDERCAST_EVENT_MESSAGE,
    /// A change of one group's membership: cursor, name (the group), view_cause, changed and snapshot.
    ORDERCAST_EVENT_VIEW,
    /// A join had no effect: name (the group) and join_refusal.
    ORDERCAST_EVENT_JOIN_REFUSED,
    /// The gap-free events have ended, because the generation is lost. Only safe messages and the notice follow.
    ORDERCAST_EVENT_TAIL_MARKER,
    /// The connection gets the messages of `prefix` after `subscription_position`.
    ORDERCAST_EVENT_SUBSCRIBED,
    /// It gets no message of `prefix` after `subscription_position`.
    ORDERCAST_EVENT_UNSUBSCRIBED,
    /// A subscription had no effect: prefix and join_refusal.
    ORDERCAST_EVENT_SUBSCRIPTION_REFUSED,
    /// A connection that has subscribed has had every event up to a point: cursor and is_replaying.
    ORDERCAST_EVENT_PROGRESS,
    /// The replay has ended, and messages can be missing from here: history_gap. The live events follow.
    ORDERCAST_EVENT_HISTORY_UNAVAILABLE,
    /// A new connection is open: member. Each group starts again with the connection's own join view.
    ORDERCAST_EVENT_CONNECTED,
    /// The connection has ended: error and the unknown sends. The application misses each group's events from here until
    /// its next own join view. With ordercast_set_resume, it misses only views and direct messages, and no send is unknown.
    ORDERCAST_EVENT_CONNECTION_LOST,
    /// A resuming connection does not resend the unknown sends, because the cluster does not know which it has ordered.
    ORDERCAST_EVENT_OUTCOME_UNKNOWN,
    /// An attempt to connect has failed, for another reason than the previous one: error. The attempts continue.
    ORDERCAST_EVENT_CONNECT_FAILED,
    /// This connection leads an election: name and token, which exceeds the fencing token of every earlier term.
    ORDERCAST_EVENT_ELECTED,
    /// A term has ended: name and token. The connection remains a candidate, unless it has left the election.
    ORDERCAST_EVENT_DEPOSED,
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
    pub prefix: ordercast_prefix,
    /// It is no valid cursor, because it can precede the report of a gap.
    pub subscription_position: u64,
    pub history_gap: ordercast_history_gap,
    /// Whether the message comes from the history.
    pub is_replayed: bool,
    /// Whether the replay continues.
    pub is_replaying: bool,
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
    prefix: ordercast_prefix::NONE,
    subscription_position: 0,
    history_gap: ordercast_history_gap::ORDERCAST_HISTORY_EXPIRED,
    is_replayed: false,
    is_replaying: false,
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

/// `client` has just returned `event`.
pub fn export_event(event: ReconnectingEvent, client: &Client) -> *mut ordercast_event {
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
        ReconnectingEvent::Received(event) => convert_event(event, client, output, storage),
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
        ReconnectingEvent::OutcomeUnknown { unknown_sends } => {
            output.first_unknown_send_id = unknown_sends.start;
            output.unknown_send_count = unknown_sends.end - unknown_sends.start;
            ORDERCAST_EVENT_OUTCOME_UNKNOWN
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
    client: &Client,
    output: &mut ordercast_event,
    storage: &mut Storage,
) -> ordercast_event_type {
    let strings = &mut storage.strings;
    match event {
        Event::Message(message) => {
            storage.groups = message.groups.into_iter().map(|group| strings.store_string(group)).collect();
            storage.payload = message.payload;
            output.cursor = client.get_cursor(message.position).into();
            output.is_replayed = message.is_replayed;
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
        Event::Subscribed { position, prefix } => {
            (output.subscription_position, output.prefix) = (position, ordercast_prefix::new(prefix, strings));
            ORDERCAST_EVENT_SUBSCRIBED
        }
        Event::Unsubscribed { position, prefix } => {
            (output.subscription_position, output.prefix) = (position, ordercast_prefix::new(prefix, strings));
            ORDERCAST_EVENT_UNSUBSCRIBED
        }
        Event::SubscriptionRefused { prefix, reason } => {
            (output.join_refusal, output.prefix) = (reason.into(), ordercast_prefix::new(prefix, strings));
            ORDERCAST_EVENT_SUBSCRIPTION_REFUSED
        }
        Event::Progress { position, is_replaying } => {
            (output.cursor, output.is_replaying) = (client.get_cursor(position).into(), is_replaying);
            ORDERCAST_EVENT_PROGRESS
        }
        Event::HistoryUnavailable { reason } => {
            output.history_gap = reason.into();
            ORDERCAST_EVENT_HISTORY_UNAVAILABLE
        }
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
