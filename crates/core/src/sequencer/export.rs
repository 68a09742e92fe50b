//! Copies the group table and the subscriptions to a learner in bounded steps, while the table keeps changing.
//!
//! The export encodes every group, and then again those that have changed since. A learner's snapshot is taken only once
//! none is left, so the log need not be kept during the copy. See `journal/large-group-tables.md`.

use std::collections::BTreeSet;

use bytes::Bytes;

use super::Sequencer;
use super::groups::{ConnectionKey, Group, remove_membership};
use super::subscriptions::export::{EXPORTED_SUBSCRIPTIONS_VERSION, decode_name};
use crate::base::member_list::locate_members;
use crate::format::datagram::{Malformed, append_encoded};
use crate::format::group_table::{GroupCursor, GroupTable};
use crate::format::routing::GroupName;

/// A chunk ends with the group that reaches this size.
const CHUNK_BYTES: usize = 32 << 10;
const MAX_CHUNKS_PER_STEP: usize = 4;
const MAX_STEP_DOUBLING_COUNT: u32 = 8;

#[derive(Default)]
pub(super) struct Export {
    /// `None` after the first pass.
    cursor: Option<GroupCursor>,
    /// The groups that were changed, created or removed after the export last encoded them, or before it has.
    changed_names: BTreeSet<GroupName>,
    /// The number of groups in the present pass over `changed_names`, and how many of them remain.
    pass_count: usize,
    remaining_count: usize,
    /// The passes that have not halved `changed_names`. Each doubles the size of a step.
    failed_pass_count: u32,
}

impl Export {
    fn take_changed_name(&mut self) -> Option<GroupName> {
        if self.remaining_count == 0 {
            let count = self.changed_names.len();
            self.failed_pass_count += u32::from(self.pass_count > 0 && count > self.pass_count / 2);
            (self.pass_count, self.remaining_count) = (count, count);
        }
        self.remaining_count = self.remaining_count.saturating_sub(1);
        self.changed_names.pop_first()
    }
}

impl Sequencer {
    /// Applies [`Config::hash_seed`](crate::Config::hash_seed) to a sequencer that has no groups yet.
    pub fn with_hash_seed(self, hash_seed: Option<u64>) -> Self {
        Self { groups: GroupTable::new(hash_seed), ..self }
    }

    /// Returns the number of groups and subscriptions that it has.
    pub fn begin_export(&mut self) -> usize {
        let mut export = Export { cursor: Some(self.groups.create_cursor()), ..Export::default() };
        let mut count = self.groups.count_groups();
        if self.get_settings().protocol_version >= EXPORTED_SUBSCRIPTIONS_VERSION {
            export.changed_names = self.subscriptions.begin_export();
            count += self.subscriptions.count_subscriptions();
        }
        self.export = Some(export);
        count
    }

    pub fn end_export(&mut self) {
        self.export = None;
        self.subscriptions.end_export();
    }

    pub fn is_exporting(&self) -> bool {
        self.export.is_some()
    }

    /// Whether the groups change about as fast as the learners load them. The export must then not wait for those.
    pub fn is_export_diverging(&self) -> bool {
        self.export.as_ref().is_some_and(|export| export.failed_pass_count > 0)
    }

    /// Call it at each change of a group.
    #[inline]
    pub(super) fn record_group_change(&mut self, name: &str) {
        if let Some(export) = &mut self.export {
            export.changed_names.insert(name.as_bytes().into());
        }
    }

    /// Returns the next chunks, and whether all chunks so far amount to the present table. That never holds once a group
    /// has differed from its checksum.
    pub fn continue_export(&mut self) -> (Vec<Bytes>, bool) {
        let export = self.export.as_mut().expect("an export is in progress");
        export.changed_names.extend(self.subscriptions.take_changed_names());
        let (mut chunks, mut chunk) = (Vec::new(), Vec::new());
        while chunks.len() < MAX_CHUNKS_PER_STEP << export.failed_pass_count.min(MAX_STEP_DOUBLING_COUNT) {
            let unvisited_name = export.cursor.as_mut().and_then(|cursor| self.groups.advance_cursor(cursor));
            match &unvisited_name {
                Some(name) => _ = export.changed_names.remove(name),
                None => export.cursor = None,
            }
            let Some(name) = unvisited_name.or_else(|| export.take_changed_name()) else {
                chunks.extend((!chunk.is_empty()).then(|| chunk.into()));
                return (chunks, !self.has_corrupt_group);
            };
            if let Some(key) = decode_name(&name) {
                append_encoded(&mut chunk, &(name.as_slice(), self.subscriptions.list_prefixes(key)));
            } else {
                let group = self.groups.find_group(&name);
                self.has_corrupt_group |= group.is_some_and(|group| !group.is_checksum_valid(&name));
                append_encoded(&mut chunk, &(name.as_slice(), group));
            }
            if chunk.len() >= CHUNK_BYTES {
                chunks.push(std::mem::take(&mut chunk).into());
            }
        }
        (chunks, export.cursor.is_none() && export.changed_names.is_empty() && !self.has_corrupt_group)
    }

    /// Each element frees one group, one group name of a connection, or a few subscriptions.
    pub fn into_garbage(self) -> impl Iterator<Item = ()> {
        let names = self.connections.into_values().flatten().map(drop);
        self.groups.into_garbage().chain(names).chain(self.subscriptions.into_garbage())
    }

    /// Adds, replaces or removes the groups of a chunk, also in the connections of their members.
    pub fn import_groups(&mut self, mut chunk: &[u8]) -> Result<(), Malformed> {
        while !chunk.is_empty() {
            let (name, rest) = postcard::take_from_bytes(chunk)?;
            if let Some(key) = decode_name(name) {
                let (prefixes, rest) = postcard::take_from_bytes(rest)?;
                self.subscriptions.replace_prefixes(key, prefixes);
                chunk = rest;
                continue;
            }
            let ((name, group), rest): ((&str, Option<Group>), _) = postcard::take_from_bytes(chunk)?;
            if let Some(previous) = self.groups.remove_group(name.as_bytes()) {
                self.group_table_checksum = self.group_table_checksum.wrapping_sub(previous.membership.checksum);
                iterate_keys(&previous).for_each(|key| remove_membership(&mut self.connections, key, name));
            }
            if let Some(group) = group {
                if !group.is_checksum_valid(name.as_bytes()) {
                    return Err(Malformed);
                }
                self.group_table_checksum = self.group_table_checksum.wrapping_add(group.membership.checksum);
                iterate_keys(&group).for_each(|key| _ = self.connections.entry(key).or_default().insert(name.into()));
                self.groups.find_or_insert_group(name.as_bytes(), || group);
            }
            chunk = rest;
        }
        Ok(())
    }

    /// Completes a decoded snapshot with the groups and the subscriptions that `importer` has imported.
    pub fn take_groups(&mut self, importer: &mut Sequencer) -> Result<(), Malformed> {
        if importer.connections.last_key_value().is_some_and(|(&(slot, _), _)| usize::from(slot) >= self.daemons.len())
            || importer.group_table_checksum != self.group_table_checksum
        {
            return Err(Malformed);
        }
        self.subscriptions.take_imported(&mut importer.subscriptions)?;
        (self.groups, self.connections) =
            (std::mem::take(&mut importer.groups), std::mem::take(&mut importer.connections));
        Ok(())
    }
}

fn iterate_keys(group: &Group) -> impl Iterator<Item = ConnectionKey> {
    let ids = locate_members(&group.membership.members.0).map(|(id, _)| id);
    group.membership.member_slots.iter().copied().zip(ids)
}

#[cfg(test)]
mod tests;
