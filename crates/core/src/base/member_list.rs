//! A group's members in join order, in the encoding of a view's snapshot.

use std::num::Wrapping;
use std::ops::Range;

use ordercast_wire::event::{Member, Members, ViewCause};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct MemberList(#[serde(with = "serde_bytes")] pub Vec<u8>);

/// Returns the connection id and the range of the member at `start`.
#[inline]
fn locate_member(members: &[u8], start: usize) -> Option<(u64, Range<usize>)> {
    let fixed: &[u8; Member::FIXED_BYTES] = members.get(start..)?.first_chunk()?;
    let end = start + Member::FIXED_BYTES + usize::from(fixed[Member::FIXED_BYTES - 1]);
    (end <= members.len()).then_some((u64::from_le_bytes(*fixed.first_chunk()?), start..end))
}

/// Iterates over the connection ids and ranges of concatenated members, without validating their names.
#[inline]
pub(crate) fn locate_members(members: &[u8]) -> impl Iterator<Item = (u64, Range<usize>)> + Clone {
    std::iter::successors(locate_member(members, 0), |(_, range)| locate_member(members, range.end))
}

/// A checksum that detects any change of one byte, and costs less than a copy of `members`.
pub(crate) fn sum_bytes(members: &[u8]) -> Wrapping<u8> {
    members.iter().copied().map(Wrapping).sum()
}

impl MemberList {
    pub fn get_members(&self) -> Members<'_> {
        Members(&self.0)
    }

    /// Applies the view of a join or a removal. Unless they join, the `changed` members are in the order of this list.
    /// Returns what that adds to [`sum_bytes`] of the list.
    pub fn apply_change(&mut self, cause: ViewCause, changed: &[u8]) -> Wrapping<u8> {
        if cause == ViewCause::Join {
            self.0.extend_from_slice(changed);
            return sum_bytes(changed);
        }
        let mut removed_sum = Wrapping(0);
        // Members from `kept_start` to `read_offset` stay, and have yet to move to `write_offset`.
        let (mut write_offset, mut kept_start, mut read_offset) = (0, 0, 0);
        for (changed_id, _) in locate_members(changed) {
            while let Some((connection_id, range)) = locate_member(&self.0, read_offset) {
                read_offset = range.end;
                if connection_id != changed_id {
                    continue;
                }
                removed_sum += sum_bytes(&self.0[range.clone()]);
                if write_offset < kept_start {
                    self.0.copy_within(kept_start..range.start, write_offset);
                }
                write_offset += range.start - kept_start;
                kept_start = range.end;
                break;
            }
        }
        self.0.drain(write_offset..kept_start);
        if (1..self.0.capacity() / 4).contains(&self.0.len()) {
            self.0.shrink_to_fit();
        }
        -removed_sum
    }
}
