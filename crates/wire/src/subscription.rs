//! The frames of the capability [`SUBSCRIPTIONS`](crate::handshake::capability::SUBSCRIPTIONS): resumption after a
//! cursor, and subscriptions to a prefix. `docs/internals/client-protocol.md` has their rules.

use serde::{Deserialize, Serialize};

use crate::cursor::Cursor;
use crate::event::{Message, define_byte_enum};
use crate::frame::{split_frame, write_frame};
use crate::lease::is_election_group;
use crate::limits::{DAEMON_GROUP, DIRECT_ADDRESS_PREFIX};
use crate::reader::{DecodeError, Reader, write_name};
use crate::session::JoinRefusal;

pub const SUBSCRIBE_FRAME: u8 = 0x07;
pub const UNSUBSCRIBE_FRAME: u8 = 0x08;
pub const SUBSCRIPTION_FRAME: u8 = 0x16;
pub const SUBSCRIPTION_REFUSED_FRAME: u8 = 0x17;
pub const REPLAYED_FRAME: u8 = 0x18;
pub const PROGRESS_FRAME: u8 = 0x19;
pub const HISTORY_UNAVAILABLE_FRAME: u8 = 0x1a;

/// The groups whose names start with `prefix`, or one shard of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Prefix<'a> {
    /// 0 to 255 bytes.
    pub prefix: &'a str,
    /// Below `shard_count`.
    pub shard_index: u32,
    pub shard_count: u32,
}

impl<'a> Prefix<'a> {
    /// A group's shard is the CRC-32 of its name, modulo `shard_count`. No prefix matches a reserved name.
    pub fn matches_group(&self, group: &str) -> bool {
        let is_reserved = group == DAEMON_GROUP || group.starts_with(DIRECT_ADDRESS_PREFIX);
        if is_reserved || is_election_group(group.as_bytes()) || !group.starts_with(self.prefix) {
            return false;
        }
        crc32fast::hash(group.as_bytes()) % self.shard_count == self.shard_index
    }

    fn write(&self, output: &mut Vec<u8>) {
        write_name(output, self.prefix);
        output.extend_from_slice(&self.shard_index.to_le_bytes());
        output.extend_from_slice(&self.shard_count.to_le_bytes());
    }

    fn read(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let prefix = reader.read_name("prefix")?;
        let shard_index = reader.read_u32()?;
        let shard_count = reader.read_u32()?;
        if shard_index >= shard_count {
            return Err(DecodeError::InvalidValue { field: "shard_index", value: shard_index.into() });
        }
        Ok(Self { prefix, shard_index, shard_count })
    }
}

/// What a subscription receives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Target<'a> {
    /// The connection joins the group, and gets its messages and views.
    Group(&'a str),
    /// The connection gets the messages of those groups, and is no member.
    Prefix(Prefix<'a>),
}

impl<'a> Target<'a> {
    pub(crate) fn write(&self, output: &mut Vec<u8>) {
        match self {
            Self::Group(group) => {
                output.push(0);
                write_name(output, group);
            }
            Self::Prefix(prefix) => {
                output.push(1);
                prefix.write(output);
            }
        }
    }

    /// Reads targets up to the end of `reader`.
    pub(crate) fn read_list(mut reader: Reader<'a>) -> Result<Vec<Self>, DecodeError> {
        std::iter::from_fn(|| (!reader.0.is_empty()).then(|| Self::read(&mut reader))).collect()
    }

    pub(crate) fn read(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        match reader.read_u8()? {
            0 => match reader.read_name("group name")? {
                "" => Err(DecodeError::InvalidValue { field: "group name length", value: 0 }),
                group => Ok(Self::Group(group)),
            },
            1 => Prefix::read(reader).map(Self::Prefix),
            value => Err(DecodeError::InvalidValue { field: "target kind", value: value.into() }),
        }
    }
}

/// Where a subscription's messages begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// At the request's own position.
    Now,
    /// At the first position after the cursor.
    After(Cursor),
    /// At the oldest position from which the history is complete.
    Oldest,
}

impl Start {
    pub(crate) fn write(&self, output: &mut Vec<u8>) {
        match self {
            Self::Now => output.push(0),
            Self::After(cursor) => {
                output.push(1);
                output.extend_from_slice(&cursor.generation.to_le_bytes());
                output.extend_from_slice(&cursor.position.to_le_bytes());
            }
            Self::Oldest => output.push(2),
        }
    }

    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        match reader.read_u8()? {
            0 => Ok(Self::Now),
            1 => Ok(Self::After(Cursor { generation: reader.read_u64()?, position: reader.read_u64()? })),
            2 => Ok(Self::Oldest),
            value => Err(DecodeError::InvalidValue { field: "start", value: value.into() }),
        }
    }
}

/// A request of a client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SubscriptionRequest<'a> {
    /// Adds all `targets` at one position. A `start` in the past is valid only before any other join or subscription.
    Subscribe {
        start: Start,
        targets: Vec<Target<'a>>,
    },
    Unsubscribe(Prefix<'a>),
}

impl<'a> SubscriptionRequest<'a> {
    /// Appends a complete frame. The caller has checked the limits.
    pub fn write(&self, output: &mut Vec<u8>) {
        match self {
            Self::Subscribe { start, targets } => write_frame(output, SUBSCRIBE_FRAME, |output| {
                start.write(output);
                targets.iter().for_each(|target| target.write(output));
            }),
            Self::Unsubscribe(prefix) => write_frame(output, UNSUBSCRIBE_FRAME, |output| prefix.write(output)),
        }
    }

    /// Decodes a complete frame.
    pub fn decode(frame: &'a [u8]) -> Result<Self, DecodeError> {
        let (frame_type, body) = split_frame(frame)?;
        let mut reader = Reader(body);
        match frame_type {
            SUBSCRIBE_FRAME => {
                Ok(Self::Subscribe { start: Start::read(&mut reader)?, targets: Target::read_list(reader)? })
            }
            UNSUBSCRIBE_FRAME => Prefix::read(&mut reader).map(Self::Unsubscribe),
            _ => Err(DecodeError::UnexpectedFrame(frame_type)),
        }
    }
}

define_byte_enum! {
    /// Why a daemon cannot replay every message after a cursor.
    HistoryGap {
        /// The messages are older than the history's limits of time or memory.
        Expired = 0,
        /// Every replica that held some of them has failed.
        Lost = 1,
        /// The cursor is from another cluster, or from before a restart of this one.
        OtherGeneration = 2,
        /// The generation has not reached the cursor's position.
        FuturePosition = 3,
    }
}

/// An event in a connection's stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SubscriptionEvent<'a> {
    /// The connection gets the messages of `prefix` after `position`, or without `is_subscribed`, no longer does.
    Subscription {
        position: u64,
        is_subscribed: bool,
        prefix: Prefix<'a>,
    },
    SubscriptionRefused {
        reason: JoinRefusal,
        prefix: Prefix<'a>,
    },
    /// A message from the history. Its body is that of a live one.
    Replayed(Message<'a>),
    /// The stream has had every event up to `position`, so that is a valid cursor although it may be no event's.
    Progress {
        position: u64,
        is_replaying: bool,
    },
    /// The replay has ended before it was complete. The connection continues as if its start were [`Start::Now`].
    HistoryUnavailable(HistoryGap),
}

impl<'a> SubscriptionEvent<'a> {
    /// Appends a complete frame.
    pub fn write(&self, output: &mut Vec<u8>) {
        match *self {
            Self::Subscription { position, is_subscribed, prefix } => {
                write_frame(output, SUBSCRIPTION_FRAME, |output| {
                    output.extend_from_slice(&position.to_le_bytes());
                    output.push(is_subscribed.into());
                    prefix.write(output);
                })
            }
            Self::SubscriptionRefused { reason, prefix } => write_frame(output, SUBSCRIPTION_REFUSED_FRAME, |output| {
                output.push(reason as u8);
                prefix.write(output);
            }),
            Self::Replayed(message) => write_frame(output, REPLAYED_FRAME, |output| {
                output.extend_from_slice(&message.position.to_le_bytes());
                message.sender.write(output);
                output.extend_from_slice(message.content.encoded);
            }),
            Self::Progress { position, is_replaying } => write_frame(output, PROGRESS_FRAME, |output| {
                output.extend_from_slice(&position.to_le_bytes());
                output.push(is_replaying.into());
            }),
            Self::HistoryUnavailable(reason) => {
                write_frame(output, HISTORY_UNAVAILABLE_FRAME, |output| output.push(reason as u8))
            }
        }
    }

    /// Decodes a complete frame.
    pub fn decode(frame: &'a [u8]) -> Result<Self, DecodeError> {
        let (frame_type, body) = split_frame(frame)?;
        let mut reader = Reader(body);
        Ok(match frame_type {
            SUBSCRIPTION_FRAME => Self::Subscription {
                position: reader.read_u64()?,
                is_subscribed: reader.read_u8()? != 0,
                prefix: Prefix::read(&mut reader)?,
            },
            SUBSCRIPTION_REFUSED_FRAME => {
                Self::SubscriptionRefused { reason: reader.read_u8()?.try_into()?, prefix: Prefix::read(&mut reader)? }
            }
            REPLAYED_FRAME => Self::Replayed(Message::decode(body)?),
            PROGRESS_FRAME => Self::Progress { position: reader.read_u64()?, is_replaying: reader.read_u8()? != 0 },
            HISTORY_UNAVAILABLE_FRAME => Self::HistoryUnavailable(reader.read_u8()?.try_into()?),
            _ => return Err(DecodeError::UnexpectedFrame(frame_type)),
        })
    }
}
