//! Copies the group table to a learner in bounded steps, while the table keeps changing.
//!
//! A group is encoded when the export reaches it or just before its first change, whichever comes first. The learner
//! thus gets the table as it was when the export began. See `journal/interface-timings.md`.

use bytes::Bytes;

use super::Sequencer;
use super::groups::Group;
use crate::datagram::{Malformed, append_encoded};
use crate::group_table::GroupCursor;
use crate::member_list::locate_members;

/// A chunk ends with the group that reaches this size.
const CHUNK_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Export {
    /// Counts this member's exports. A group with this number is encoded, or is newer than the export.
    pub number: u64,
    /// `None` unless an export is in progress.
    cursor: Option<GroupCursor>,
    chunks: Vec<Bytes>,
    open_chunk: Vec<u8>,
}

impl Export {
    /// Encodes `group` unless that is done. Call it before each change of a group.
    #[inline]
    pub fn preserve_group(&mut self, name: &[u8], group: &mut Group) {
        if self.cursor.is_none() || group.membership.export_number == self.number {
            return;
        }
        group.membership.export_number = self.number;
        append_encoded(&mut self.open_chunk, &(name, group));
        if self.open_chunk.len() >= CHUNK_BYTES {
            self.chunks.push(std::mem::take(&mut self.open_chunk).into());
        }
    }
}

impl Sequencer {
    /// Returns the number of groups. Together with them, the encoding of `self` at this time is the whole state.
    pub fn begin_export(&mut self) -> usize {
        let cursor = Some(self.groups.create_cursor());
        self.export = Export { number: self.export.number + 1, cursor, ..Export::default() };
        self.groups.count_groups()
    }

    pub fn end_export(&mut self) {
        self.export = Export { number: self.export.number, ..Export::default() };
    }

    pub fn is_exporting(&self) -> bool {
        self.export.cursor.is_some()
    }

    /// Returns the next chunks. After the last, [`Sequencer::is_exporting`] is false.
    pub fn continue_export(&mut self) -> Vec<Bytes> {
        let export = &mut self.export;
        while export.chunks.is_empty() {
            let Some(name) = export.cursor.as_mut().and_then(|cursor| self.groups.advance_cursor(cursor)) else {
                let last_chunk = std::mem::take(&mut export.open_chunk).into();
                self.end_export();
                return vec![last_chunk];
            };
            if let Some(group) = self.groups.find_group_mut(&name) {
                export.preserve_group(&name, group);
            }
        }
        std::mem::take(&mut export.chunks)
    }

    /// Each element frees one group, or one group name of a connection.
    pub fn into_garbage(self) -> impl Iterator<Item = ()> {
        self.groups.into_garbage().chain(self.connections.into_values().flatten().map(drop))
    }

    /// Avoids the stall of each rehash during an import.
    pub fn reserve_groups(&mut self, group_count: usize) -> Result<(), Malformed> {
        self.groups.reserve_groups(group_count).map_err(|_| Malformed)
    }

    /// Adds the groups of a chunk, and lists them in the connections of their members.
    pub fn import_groups(&mut self, mut chunk: &[u8]) -> Result<(), Malformed> {
        while !chunk.is_empty() {
            let ((name, group), rest): ((&str, Group), _) = postcard::take_from_bytes(chunk)?;
            let members = locate_members(&group.membership.members.0).zip(&group.membership.member_slots);
            for ((connection_id, _), &slot) in members {
                if usize::from(slot) >= self.daemons.len() {
                    return Err(Malformed);
                }
                self.connections.entry((slot, connection_id)).or_default().insert(name.into());
            }
            self.groups.find_or_insert_group(name.as_bytes(), || group);
            chunk = rest;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
