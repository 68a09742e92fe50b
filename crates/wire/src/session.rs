//! The frames that follow the handshake.

use serde::{Deserialize, Serialize};

use crate::event::{MESSAGE_FRAME, Message, NoticeReason, VIEW_FRAME, View, define_byte_enum};
use crate::frame::{HEADER_BYTES, split_frame, write_frame, write_header};
use crate::limits::{MAX_GROUP_NAME_BYTES, MAX_GROUPS_PER_SEND, MAX_PAYLOAD_BYTES};
use crate::predecessor::{OUTCOME_FRAME, Outcome};
use crate::reader::{DecodeError, Reader};
use crate::request::{Content, Request};
use crate::subscription::SubscriptionEvent;

pub const SEND_FRAME: u8 = 0x03;
pub const JOIN_FRAME: u8 = 0x04;
pub const LEAVE_FRAME: u8 = 0x05;
pub const FLUSH_FRAME: u8 = 0x06;
pub const JOIN_REFUSED_FRAME: u8 = 0x12;
pub const NOTICE_FRAME: u8 = 0x13;
pub const SEND_DENIED_FRAME: u8 = 0x14;
pub const TAIL_MARKER_FRAME: u8 = 0x15;
pub const LEASE_DENIED_FRAME: u8 = 0x1c;
pub const CREDIT_FRAME: u8 = 0x23;
pub const FRAGMENT_FRAME: u8 = 0x24;
pub const BACKLOG_FRAME: u8 = 0x25;

/// The complete frame of an [`EventRef::TailMarker`].
pub const TAIL_MARKER: [u8; HEADER_BYTES] = [1, 0, 0, 0, TAIL_MARKER_FRAME];

/// Largest frame that a client can send, prefix included.
pub const MAX_REQUEST_FRAME_BYTES: usize =
    HEADER_BYTES + 2 + MAX_GROUPS_PER_SEND * (1 + MAX_GROUP_NAME_BYTES) + MAX_PAYLOAD_BYTES;
/// A daemon writes a longer frame to a socket as fragments of this size. The rest of a partly written fragment
/// and the notice then always fit in the reserved part of the socket buffer.
pub const FRAGMENT_BYTES: usize = 32 << 10;

/// Returns what a send, join or leave frame of `frame_bytes` counts against the send window.
#[inline]
pub fn get_frame_cost_bytes(frame_bytes: usize) -> usize {
    Request::Join("").get_cost_bytes() + frame_bytes - HEADER_BYTES
}

/// A frame from a registered client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientFrame<'a> {
    Request(Request<'a>),
    /// Asks for a [`Credit`] once all earlier requests are ordered.
    Flush {
        /// Requests that the client library has refused on this connection. Only for statistics.
        refused_count: u64,
    },
}

impl<'a> ClientFrame<'a> {
    /// Appends a complete frame.
    pub fn write(&self, output: &mut Vec<u8>) {
        let (frame_type, body) = match self {
            Self::Request(Request::Send(content)) => (SEND_FRAME, content.encoded),
            Self::Request(Request::Join(group)) => (JOIN_FRAME, group.as_bytes()),
            Self::Request(Request::Leave(group)) => (LEAVE_FRAME, group.as_bytes()),
            Self::Flush { refused_count } => (FLUSH_FRAME, &refused_count.to_le_bytes()[..]),
        };
        write_frame(output, frame_type, |output| output.extend_from_slice(body));
    }

    /// Decodes a complete frame, and checks the limits.
    #[inline]
    pub fn decode(frame: &'a [u8]) -> Result<Self, DecodeError> {
        let (frame_type, body) = split_frame(frame)?;
        let read_group = || match body.len() {
            1..=MAX_GROUP_NAME_BYTES => Reader(body).read_text("group name"),
            length => Err(DecodeError::InvalidValue { field: "group name length", value: length as u64 }),
        };
        match frame_type {
            SEND_FRAME => Ok(Self::Request(Request::Send(Content::decode(body)?))),
            JOIN_FRAME => Ok(Self::Request(Request::Join(read_group()?))),
            LEAVE_FRAME => Ok(Self::Request(Request::Leave(read_group()?))),
            FLUSH_FRAME => Ok(Self::Flush { refused_count: Reader(body).read_u64()? }),
            _ => Err(DecodeError::UnexpectedFrame(frame_type)),
        }
    }
}

define_byte_enum! {
    /// Why a daemon refused a join.
    JoinRefusal {
        /// The daemon's clients have `max_membership_count` memberships, or the cluster's group table has
        /// `max_group_table_bytes`.
        MembershipLimit = 0,
        /// The group name starts with `@`.
        InvalidGroupName = 1,
        /// The daemon's access rules do not allow the join.
        AccessDenied = 2,
    }
}

/// An item of a connection's event stream that borrows from the receive buffer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EventRef<'a> {
    Message(Message<'a>),
    View(View<'a>),
    /// A join had no effect.
    JoinRefused {
        group: &'a str,
        reason: JoinRefusal,
    },
    /// The gap-free events have ended, because the generation is lost. Only safe messages and the notice follow.
    TailMarker,
    /// Only a connection that has subscribed gets these. They include its replayed messages.
    Subscription(SubscriptionEvent<'a>),
    /// The answer to a [`Predecessor`](crate::predecessor::Predecessor).
    Outcome(Outcome),
}

impl<'a> EventRef<'a> {
    /// Decodes a complete frame.
    #[inline]
    pub fn decode(frame: &'a [u8]) -> Result<Self, DecodeError> {
        let (frame_type, body) = split_frame(frame)?;
        match frame_type {
            MESSAGE_FRAME => Message::decode(body).map(Self::Message),
            VIEW_FRAME => View::decode(body).map(Self::View),
            JOIN_REFUSED_FRAME => {
                let mut reader = Reader(body);
                Ok(Self::JoinRefused { reason: reader.read_u8()?.try_into()?, group: reader.read_text("group name")? })
            }
            TAIL_MARKER_FRAME => Ok(Self::TailMarker),
            OUTCOME_FRAME => Outcome::decode(frame).map(Self::Outcome),
            _ => SubscriptionEvent::decode(frame).map(Self::Subscription),
        }
    }
}

/// Appends the complete frame of an [`EventRef::JoinRefused`].
pub fn write_join_refusal(output: &mut Vec<u8>, group: &str, reason: JoinRefusal) {
    write_frame(output, JOIN_REFUSED_FRAME, |output| {
        output.push(reason as u8);
        output.extend_from_slice(group.as_bytes());
    });
}

/// The daemon's access rules, or the cluster's `max_lease_ms`, do not allow a send. It reaches none of its groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SendDenial<'a> {
    /// The number of send frames before it on the connection.
    pub send_index: u64,
    /// Present if it is a lease message with a longer lease than this.
    pub max_lease_ms: Option<u32>,
    /// The first of its groups that is not allowed.
    pub group: &'a str,
}

impl<'a> SendDenial<'a> {
    /// Appends a complete frame.
    pub fn write(&self, output: &mut Vec<u8>) {
        let frame_type = if self.max_lease_ms.is_some() { LEASE_DENIED_FRAME } else { SEND_DENIED_FRAME };
        write_frame(output, frame_type, |output| {
            output.extend_from_slice(&self.send_index.to_le_bytes());
            output.extend(self.max_lease_ms.into_iter().flat_map(u32::to_le_bytes));
            output.extend_from_slice(self.group.as_bytes());
        });
    }

    /// Decodes a complete frame.
    pub fn decode(frame: &'a [u8]) -> Result<Self, DecodeError> {
        let (frame_type, mut reader) = match split_frame(frame)? {
            (frame_type @ (SEND_DENIED_FRAME | LEASE_DENIED_FRAME), body) => (frame_type, Reader(body)),
            (frame_type, _) => return Err(DecodeError::UnexpectedFrame(frame_type)),
        };
        let send_index = reader.read_u64()?;
        let max_lease_ms = (frame_type == LEASE_DENIED_FRAME).then(|| reader.read_u32()).transpose()?;
        Ok(Self { send_index, max_lease_ms, group: reader.read_text("group name")? })
    }
}

/// The state of a connection's send window. On a socket it is also the heartbeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Credit {
    /// Total cost of the connection's requests that are ordered or refused.
    pub confirmed_bytes: u64,
    /// Whether the client must refuse sends, because the daemon's send buffer has no space for this connection.
    pub is_daemon_full: bool,
    /// The connection's [`SendDenial`]s so far, which this can overtake. The frame omits 0.
    pub denied_send_count: u64,
}

/// A frame that only the socket transport uses. Shared memory has header words for the same information.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ControlFrame<'a> {
    Credit(Credit),
    /// The connection's last frame.
    Notice(NoticeReason),
    /// The next bytes of a frame that is longer than [`FRAGMENT_BYTES`].
    Fragment(&'a [u8]),
    /// Whether the daemon has frames that it writes as soon as the socket has space.
    Backlog(bool),
}

impl<'a> ControlFrame<'a> {
    /// Appends a complete frame.
    pub fn write(&self, output: &mut Vec<u8>) {
        match self {
            Self::Credit(credit) => write_frame(output, CREDIT_FRAME, |output| {
                output.extend_from_slice(&credit.confirmed_bytes.to_le_bytes());
                output.push(credit.is_daemon_full.into());
                if credit.denied_send_count > 0 {
                    output.extend_from_slice(&credit.denied_send_count.to_le_bytes());
                }
            }),
            Self::Notice(reason) => write_frame(output, NOTICE_FRAME, |output| output.push(*reason as u8)),
            Self::Fragment(bytes) => {
                write_header(output, FRAGMENT_FRAME, bytes.len());
                output.extend_from_slice(bytes);
            }
            Self::Backlog(has_backlog) => {
                write_frame(output, BACKLOG_FRAME, |output| output.push((*has_backlog).into()))
            }
        }
    }

    /// Decodes a complete frame. Returns `None` if it has another type.
    #[inline]
    pub fn decode(frame: &'a [u8]) -> Result<Option<Self>, DecodeError> {
        let (frame_type, body) = split_frame(frame)?;
        let mut reader = Reader(body);
        Ok(Some(match frame_type {
            CREDIT_FRAME => Self::Credit(Credit {
                confirmed_bytes: reader.read_u64()?,
                is_daemon_full: reader.read_u8()? != 0,
                denied_send_count: if reader.0.is_empty() { 0 } else { reader.read_u64()? },
            }),
            NOTICE_FRAME => Self::Notice(reader.read_u8()?.try_into()?),
            FRAGMENT_FRAME => Self::Fragment(body),
            BACKLOG_FRAME => Self::Backlog(reader.read_u8()? != 0),
            _ => return Ok(None),
        }))
    }
}
