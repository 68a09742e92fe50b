//! The lower bound on the size of the next ring. See `journal/ring-redundancy.md`.
//!
//! Only silent members take a ring below this bound. Every other reason to remove a member is subject to it.

use crate::Settings;
use crate::format::ring_config::Peer;

/// The smallest ring that tolerates a failure.
pub(crate) const MIN_FAULT_TOLERANT_COUNT: usize = 3;

/// Returns how many members must follow a ring of `member_count`. `is_committing` is whether that ring still commits
/// entries. If it does not, a member has failed although it answers, and a minority may be removed as if it had crashed.
pub(crate) fn get_min_member_count(settings: &Settings, member_count: usize, is_committing: bool) -> usize {
    let redundant_count = settings.commit_copies.max(MIN_FAULT_TOLERANT_COUNT).min(member_count);
    if is_committing { redundant_count } else { redundant_count.min(member_count / 2 + 1) }
}

/// Inserts `candidates`, each with its index in the current ring, until `members` has `min_count` elements.
pub(crate) fn restore_members(
    members: &mut Vec<Peer>,
    candidates: impl IntoIterator<Item = (usize, Peer)>,
    min_count: usize,
) {
    for (index, peer) in candidates {
        if members.len() < min_count && !members.contains(&peer) {
            members.insert(index.min(members.len()), peer);
        }
    }
}
