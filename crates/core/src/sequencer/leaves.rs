//! Remembers where the leaves of resuming clients took effect, for their next connections. See `journal/ordered-leaves.md`.

use std::collections::VecDeque;

use hashbrown::HashMap;
use serde::{Deserialize, Serialize};

use super::Sequencer;
use super::groups::ConnectionKey;
use crate::base::digest::Digest;
use crate::format::connection_record::{ConnectionItem, OwnedTarget, TRACKED_LEAVE_VERSION};

/// The sequencer has no clock, so a count bounds the leaves that it remembers.
const MAX_LEAVE_COUNT: usize = 1 << 17;

/// It is empty before [`TRACKED_LEAVE_VERSION`].
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Leaves {
    /// The id and the position of each leave, oldest first.
    entries: VecDeque<(u64, u64)>,
    #[serde(skip)]
    positions_by_id: HashMap<u64, u64>,
    /// Covers every entry so far.
    digest: Digest,
}

impl Leaves {
    pub(super) fn rebuild_index(&mut self) {
        self.positions_by_id = self.entries.iter().copied().collect();
    }

    pub(super) fn add_to_digest(&self, digest: &mut Digest) {
        digest.add_words((!self.entries.is_empty()).then_some(self.digest.0));
    }

    /// A later connection repeats the leave without an effect, so the first position stays.
    fn add_leave(&mut self, leave_id: u64, position: u64) {
        if self.positions_by_id.contains_key(&leave_id) {
            return;
        }
        if self.entries.len() == MAX_LEAVE_COUNT
            && let Some((oldest_id, _)) = self.entries.pop_front()
        {
            self.positions_by_id.remove(&oldest_id);
        }
        self.positions_by_id.insert(leave_id, position);
        self.entries.push_back((leave_id, position));
        self.digest.add_words([leave_id, position]);
    }
}

impl Sequencer {
    /// Precedes the item of the leave `leave_id`.
    pub(super) fn record_leave(&mut self, leave_id: u64) {
        if self.get_settings().protocol_version >= TRACKED_LEAVE_VERSION {
            self.leaves.add_leave(leave_id, self.position + 1);
        }
    }

    /// Tells the connection `key` where each target with an ordered leave, or without an id, ends. Returns the others.
    pub(super) fn end_left_targets(
        &mut self,
        key: ConnectionKey,
        leaves: Vec<(OwnedTarget, Option<u64>)>,
    ) -> Vec<OwnedTarget> {
        let (mut end_positions, mut other_targets) = (Vec::new(), Vec::new());
        for (target, leave_id) in leaves {
            match leave_id.map_or(Some(self.position + 1), |id| self.leaves.positions_by_id.get(&id).copied()) {
                Some(position) => end_positions.push((target, position)),
                None => other_targets.push(target),
            }
        }
        self.emit_connection_item(key, &ConnectionItem::EndedTargets { generation: self.generation, end_positions });
        other_targets
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Settings;
    use crate::format::host_list::HostList;
    use crate::format::version::SUPPORTED_VERSIONS;
    use crate::sequencer::GenerationSettings;

    #[test]
    fn snapshot_keeps_the_first_position_of_the_latest_leaves() {
        let (mut sequencer, end_id) = (Sequencer::new(1, 0, HostList::new(&[])), MAX_LEAVE_COUNT as u64 + 2);
        sequencer.settings = GenerationSettings::new(Settings::default().get_dynamic_settings());
        for leave_id in (0..end_id).chain([2]) {
            sequencer.record_leave(leave_id);
            sequencer.position += 1;
        }
        let copy = Sequencer::decode_snapshot(&sequencer.encode_snapshot(), SUPPORTED_VERSIONS).unwrap();
        for Leaves { entries, positions_by_id, .. } in [sequencer.leaves, copy.leaves] {
            assert_eq!([entries.len(), positions_by_id.len()], [MAX_LEAVE_COUNT; 2]);
            let positions = [1, 2, end_id - 1].map(|leave_id| positions_by_id.get(&leave_id).copied());
            assert_eq!(positions, [None, Some(3), Some(end_id)]);
        }
    }
}
