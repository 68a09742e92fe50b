//! An upstream's answers to an origin: which copies of its payloads are still needed, and which recipient to remove.

use crate::base::daemon_set::Slot;
use crate::clients::retained_messages::Backlogs;
use crate::format::messages::origin::{Backlog, NeededPage};
use crate::format::record::{ControlRecord, StateChange};
use crate::format::status::RemovalReason;
use crate::replica::{ReplicatedState, Upstream};

/// A page ends after this many stored items, or with this many of the origin.
const MAX_SCANNED_ITEM_COUNT: usize = 16 << 10;
const MAX_LISTED_ITEM_COUNT: usize = 1000;

impl NeededPage {
    /// No page passes the position that every active daemon has acknowledged. Most later items are needed, and in an
    /// overload they are so many that their scan for each origin would add to it.
    pub fn from_items(replicated: &ReplicatedState, incarnation: u64, start_position: u64) -> Self {
        let (sequencer, mut backlogs) = (&replicated.sequencer, Backlogs::default());
        let last_position = sequencer.acked_floor.min(sequencer.position);
        let (mut seqs, mut end_position, mut is_last) = (Vec::new(), last_position, true);
        let items = replicated.store.iterate_after(start_position.saturating_sub(2));
        for (index, item) in items.take_while(|item| item.position <= last_position).enumerate() {
            if let Some((id, byte_count)) = item.get_payload()
                && id.incarnation == incarnation
                && item.is_needed(sequencer)
            {
                seqs.push(id.origin_seq);
                let is_behind = |&slot: &Slot| sequencer.acked_positions[usize::from(slot)] < item.position;
                for recipient in item.destinations.iterate_intersection(&sequencer.suspended_daemons).filter(is_behind)
                {
                    backlogs.add_backlog(Backlog { recipient, position: item.position, byte_count: byte_count.into() });
                }
            }
            if index == MAX_SCANNED_ITEM_COUNT || seqs.len() == MAX_LISTED_ITEM_COUNT {
                (end_position, is_last) = (item.position, false);
                break;
            }
        }
        seqs.sort_unstable();
        let seq_steps = seqs.iter().scan(0, |previous, &seq| Some(seq - std::mem::replace(previous, seq))).collect();
        Self { incarnation, start_position, end_position, is_last, seq_steps, largest_backlog: backlogs.find_largest() }
    }
}

/// Requests the removal of the recipient of `backlog`, unless that has caught up.
pub(crate) fn remove_lagging_recipient(upstream: &mut Upstream, Backlog { recipient, position, .. }: Backlog) {
    let sequencer = &upstream.replicated.sequencer;
    if sequencer.suspended_daemons.contains(recipient) && sequencer.acked_positions[usize::from(recipient)] < position {
        let (change, attachment) =
            (StateChange::Remove(RemovalReason::RetentionLimit), sequencer.get_attachment(recipient));
        upstream.control_records.queue_request(ControlRecord::ChangeState(change, vec![attachment]));
    }
}
