//! The frames of a connection's ordered event stream: messages, views and the reason of the final notice.

use serde::{Deserialize, Serialize};

use crate::frame::write_frame;
use crate::limits::DIRECT_ADDRESS_PREFIX;
use crate::reader::{DecodeError, Reader, write_name};
use crate::request::Content;

/// Frame type of a [`Message`].
pub const MESSAGE_FRAME: u8 = 0x10;
/// Frame type of a [`View`].
pub const VIEW_FRAME: u8 = 0x11;

/// A connection, as other clients see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Member<'a> {
    /// Unique across connections, daemons and restarts.
    pub connection_id: u64,
    /// Whether the member's daemon is suspended. Always false for the sender of a message.
    pub is_suspended: bool,
    /// `CLIENT_NAME@DAEMON_NAME`.
    pub name: &'a str,
}

impl<'a> Member<'a> {
    /// Offset of `is_suspended` in the encoding.
    pub const SUSPENDED_OFFSET: usize = 8;
    /// Size of the encoding without the name's bytes. The last of these bytes is the name's length.
    pub const FIXED_BYTES: usize = 10;

    pub fn write(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.connection_id.to_le_bytes());
        output.push(self.is_suspended.into());
        write_name(output, self.name);
    }

    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(Self {
            connection_id: reader.read_u64()?,
            is_suspended: reader.read_u8()? != 0,
            name: reader.read_name("member name")?,
        })
    }

    /// Returns the destination name that addresses only this connection: `@CONNECTION_ID_IN_HEX@DAEMON_NAME`.
    pub fn format_direct_address(&self) -> String {
        let daemon_name = self.name.split_once('@').map_or("", |(_, daemon_name)| daemon_name);
        format!("{DIRECT_ADDRESS_PREFIX}{:016x}@{daemon_name}", self.connection_id)
    }
}

/// Splits a direct address into its connection id, which has 16 lower-case digits, and its daemon name.
#[inline]
pub fn parse_direct_address(address: &str) -> Option<(u64, &str)> {
    let (connection_id, daemon_name) = address.strip_prefix(DIRECT_ADDRESS_PREFIX)?.split_once('@')?;
    let is_canonical =
        connection_id.len() == 16 && connection_id.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
    Some((u64::from_str_radix(connection_id, 16).ok().filter(|_| is_canonical)?, daemon_name))
}

/// Iterates over concatenated [`Member`] encodings, and ends after the first error.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Members<'a>(pub &'a [u8]);

impl<'a> Iterator for Members<'a> {
    type Item = Result<Member<'a>, DecodeError>;

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        if self.0.is_empty() {
            return None;
        }
        let mut reader = Reader(self.0);
        let member = Member::read(&mut reader);
        self.0 = if member.is_ok() { reader.0 } else { &[] };
        Some(member)
    }
}

/// A delivered message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Message<'a> {
    /// Index in the agreed order of the generation. Positions increase but are not consecutive.
    pub position: u64,
    pub sender: Member<'a>,
    pub content: Content<'a>,
}

impl<'a> Message<'a> {
    /// Decodes the body of a [`MESSAGE_FRAME`].
    #[inline]
    pub fn decode(body: &'a [u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader(body);
        Ok(Self {
            position: reader.read_u64()?,
            sender: Member::read(&mut reader)?,
            content: Content::decode(reader.0)?,
        })
    }
}

/// Defines an enumeration that is encoded as one byte.
macro_rules! define_byte_enum {
    ($(#[$meta:meta])* $name:ident { $($(#[$variant_meta:meta])* $variant:ident = $value:literal,)* }) => {
        $(#[$meta])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        pub enum $name { $($(#[$variant_meta])* $variant = $value,)* }

        impl TryFrom<u8> for $name {
            type Error = DecodeError;

            fn try_from(value: u8) -> Result<Self, DecodeError> {
                match value {
                    $($value => Ok(Self::$variant),)*
                    _ => Err(DecodeError::InvalidValue { field: stringify!($name), value: value.into() }),
                }
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.serialize(formatter)
            }
        }
    };
}
pub(crate) use define_byte_enum;

define_byte_enum! {
    /// What happened to the `changed` members of a [`View`].
    ViewCause {
        /// They joined the group.
        Join = 0,
        /// They left the group on request.
        Leave = 1,
        /// They left because their connection ended.
        Disconnect = 2,
        /// They left because they exceeded their receive limit.
        SlowReader = 3,
        /// They left because their daemon stopped gracefully.
        DaemonStopped = 4,
        /// They left because their daemon crashed, restarted or stayed unreachable.
        DaemonFailed = 5,
        /// They remain members, but safe delivery no longer waits for their daemon.
        Suspended = 6,
        /// Their daemon has caught up, and safe delivery waits for it again.
        Resumed = 7,
    }
}

impl ViewCause {
    /// Whether the changed members are no longer in the group.
    pub fn is_removal(self) -> bool {
        !matches!(self, Self::Join | Self::Suspended | Self::Resumed)
    }
}

define_byte_enum! {
    /// Why a daemon ended a connection.
    NoticeReason {
        /// The client exceeded its receive limit.
        SlowReader = 0,
        /// The client sent an invalid frame.
        ProtocolViolation = 1,
        /// The daemon stopped gracefully.
        DaemonStopped = 2,
        /// The cluster removed the daemon, so the client would have missed events.
        DaemonRemoved = 3,
        /// The daemon had no contact with a quorum for `removal_timeout`.
        NoQuorum = 4,
    }
}

/// A change of one group's membership. `(generation, position)` identifies it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct View<'a> {
    pub position: u64,
    /// Identifies the order that `position` belongs to. It is constant for a connection.
    pub generation: u64,
    pub cause: ViewCause,
    pub group: &'a str,
    pub changed: Members<'a>,
    /// In a connection's own join view, every member, itself included. Otherwise empty.
    pub snapshot: Members<'a>,
}

impl<'a> View<'a> {
    /// Appends a complete [`VIEW_FRAME`].
    pub fn write(&self, output: &mut Vec<u8>) {
        write_frame(output, VIEW_FRAME, |output| {
            output.extend_from_slice(&self.position.to_le_bytes());
            output.extend_from_slice(&self.generation.to_le_bytes());
            output.push(self.cause as u8);
            write_name(output, self.group);
            output.extend_from_slice(&(self.changed.0.len() as u32).to_le_bytes());
            output.extend_from_slice(self.changed.0);
            output.extend_from_slice(self.snapshot.0);
        });
    }

    /// Decodes the body of a [`VIEW_FRAME`].
    pub fn decode(body: &'a [u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader(body);
        let (position, generation) = (reader.read_u64()?, reader.read_u64()?);
        let cause = reader.read_u8()?.try_into()?;
        let group = reader.read_name("group name")?;
        let changed_bytes = reader.read_u32()?;
        let changed = Members(reader.read_bytes(changed_bytes as usize)?);
        Ok(Self { position, generation, cause, group, changed, snapshot: Members(reader.0) })
    }
}
