//! What routing needs of a message: its sender and its group names.
//!
//! The origin has validated the message, so every sequencer and every recipient daemon only locate the fields.

use ordercast_wire::Reader;
use ordercast_wire::event::parse_direct_address;
use ordercast_wire::frame::{peek_frame_size, split_frame};
use ordercast_wire::request::{Content, Service};
use smallvec::SmallVec;

use crate::format::datagram::Malformed;
use crate::format::message_checksum::split_message_checksum;

/// A group's name as a map key. Short names are inline, which saves a cache miss in each lookup.
pub(crate) type GroupName = SmallVec<[u8; 16]>;

/// Splits a client record's body, which starts with a member, into the connection id and the rest.
#[inline]
pub(crate) fn split_member(body: &[u8]) -> Result<(u64, Reader<'_>), Malformed> {
    let mut reader = Reader(body);
    let (connection_id, _is_suspended, _name) = (reader.read_u64()?, reader.read_u8()?, reader.read_name_bytes()?);
    Ok((connection_id, reader))
}

/// Returns the connection id and the content in the `body` of a message record.
pub(crate) fn decode_message_body(body: &[u8]) -> Result<(u64, Content<'_>), Malformed> {
    let (connection_id, reader) = split_member(split_message_checksum(body)?.0)?;
    Ok((connection_id, Content::decode(reader.0)?))
}

#[derive(Clone, Copy)]
pub(crate) struct Route<'a> {
    pub sender_id: u64,
    pub is_safe: bool,
    group_count: u8,
    names: Reader<'a>,
}

impl<'a> Route<'a> {
    /// `body` is the sender as a `Member`, then the `Content`.
    #[inline]
    pub fn decode(body: &'a [u8]) -> Result<Self, Malformed> {
        let (sender_id, reader) = split_member(body)?;
        Self::decode_content(sender_id, reader)
    }

    /// `reader` has the start of the `Content`. The route omits the names that are incomplete.
    #[inline]
    pub fn decode_content(sender_id: u64, mut reader: Reader<'a>) -> Result<Self, Malformed> {
        let [service, group_count] = reader.read_array()?;
        Ok(Self { sender_id, is_safe: service == Service::Safe as u8, group_count, names: reader })
    }

    /// The route of an agreed message. `names` is a result of [`Self::get_encoded_names`].
    #[inline]
    pub fn from_names(sender_id: u64, names: &'a [u8]) -> Self {
        Self { sender_id, is_safe: false, group_count: u8::MAX, names: Reader(names) }
    }

    /// Only for a result of [`Self::decode`].
    #[inline]
    pub fn count_groups(self) -> u8 {
        self.group_count
    }

    #[inline]
    pub fn get_encoded_names(self) -> &'a [u8] {
        &self.names.0[..self.iterate_names().map(|name| 1 + name.len()).sum()]
    }

    #[inline]
    pub fn iterate_names(mut self) -> impl Iterator<Item = &'a [u8]> {
        (0..self.group_count).map_while(move |_| self.names.read_name_bytes().ok())
    }
}

/// Returns the connection id and the daemon name, if `name` is a direct address.
pub(crate) fn parse_direct_name(name: &[u8]) -> Option<(u64, &str)> {
    parse_direct_address(str::from_utf8(name).ok()?)
}

/// Iterates over the complete frames at the start of `bytes`, each with its header.
pub(crate) fn iterate_records(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || bytes.split_off(..peek_frame_size(bytes)?))
}

/// Iterates over the type and the body of each complete frame at the start of `bytes`.
#[inline]
pub(crate) fn iterate_frames(mut bytes: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    std::iter::from_fn(move || split_frame(bytes.split_off(..peek_frame_size(bytes)?)?).ok())
}
