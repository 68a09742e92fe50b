//! Bounds what one replica stores for suspended daemons. Each replica stores other payloads, so each enforces its own limit.
//!
//! Above `retention_bytes`, a compaction first discards the copies that the payloads' holders also have. If the archive is
//! still above the limit after that, the replica requests the removal of the daemons that need most of it.

use crate::Time;
use crate::controller::failure_detector::ProgressTracker;
use crate::format::descriptor::PayloadRef;
use crate::format::record::{ControlRecord, StateChange};
use crate::format::status::RemovalReason;
use crate::format::timeouts::Timeouts;
use crate::replication::payload::PayloadStore;
use crate::replication::stream::{Archive, ItemStore};
use crate::ring::RingConditions;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// As many as fit one record.
const MAX_DAEMONS_PER_RECORD: usize = 1000;
/// What a replica retains beyond `retention_bytes` for a daemon that has just been suspended, or still acknowledges.
const MAX_EXCESS_BYTES: usize = 8 << 20;
/// The items for active daemons share `retention_bytes` with the archive, but may always have this much.
const MIN_ACTIVE_LIMIT_BYTES: usize = 112 << 20;

#[derive(Default)]
pub(super) struct RetentionLimiter {
    /// The earliest start of the next compaction, which applies near the limit.
    compaction_at: Time,
    /// Whether the archive was over the limit when the last compaction began.
    was_over_limit: bool,
}

/// Returns [`Load::memory_percent`](crate::format::messages::load::Load), which rises from three quarters of the limit to
/// seven eighths. The archive can fill the limit only with `has_catch_up`, because a failed daemon must stop nobody.
pub(super) fn measure_memory_percent(
    context: &Context,
    store: &ItemStore,
    payloads: &PayloadStore,
    has_catch_up: bool,
) -> u8 {
    let (retention_bytes, archived_bytes) = (context.config.tuning.retention_bytes, store.archive.get_byte_count());
    let compute_percent = |used_bytes: usize, limit_bytes: usize| {
        (used_bytes.saturating_sub(limit_bytes / 4 * 3).saturating_mul(100) / (limit_bytes / 8).max(1)).min(100) as u8
    };
    let active_limit_bytes = retention_bytes.saturating_sub(archived_bytes).max(MIN_ACTIVE_LIMIT_BYTES);
    let catch_up_percent = if has_catch_up { compute_percent(archived_bytes, retention_bytes) } else { 0 };
    let recent_bytes = store.estimate_recent_bytes(payloads.estimate_ordered_bytes());
    compute_percent(recent_bytes, active_limit_bytes).max(catch_up_percent)
}

impl RetentionLimiter {
    /// Runs one step of the compaction in progress.
    pub fn poll_compaction(
        &self,
        context: &mut Context,
        sequencer: &Sequencer,
        archive: &mut Archive,
        payloads: &mut PayloadStore,
    ) {
        archive.add_fetched_bytes(payloads.take_fetched_bytes());
        if !archive.is_compacting() {
            return;
        }
        archive.continue_compaction(sequencer, self.was_over_limit, |PayloadRef { id, holders, .. }| {
            if self.was_over_limit
                && holders.slots.iter().all(|&slot| sequencer.is_holder_since(slot, holders.position))
            {
                payloads.remove_spare_copy(*id);
            }
            payloads.contains_payload(*id)
        });
        context.wake_now();
    }

    /// Begins a compaction now and then, and returns the removal that the last one has shown to be necessary.
    pub fn poll_removal(
        &mut self,
        context: &mut Context,
        sequencer: &Sequencer,
        archive: &mut Archive,
        conditions: &RingConditions,
        progress_tracker: &ProgressTracker,
    ) -> Option<ControlRecord> {
        let (retention_bytes, token_timeout) = (context.config.tuning.retention_bytes, conditions.get_token_timeout());
        let is_near_limit = archive.get_byte_count() > retention_bytes / 4 * 3;
        if archive.is_compacting() {
            return None;
        }
        let was_over_limit = std::mem::take(&mut self.was_over_limit);
        let excess_bytes =
            if was_over_limit { archive.get_compacted_bytes().saturating_sub(retention_bytes) } else { 0 };
        let slots = archive.list_removal_candidates(sequencer, excess_bytes);
        // It may be healthy, and only have been suspended by an upstream with a bad link.
        let has_stalled = |&slot| progress_tracker.get_stall_time(context, slot) >= 4 * token_timeout;
        if slots.first().is_some_and(|slot| has_stalled(slot) || excess_bytes >= MAX_EXCESS_BYTES) {
            // The next compaction must see the result of this removal.
            self.compaction_at =
                self.compaction_at.max(context.now + context.get_duration(Timeouts::MIN_SILENCE_LIMIT));
            let attachments = slots.iter().take(MAX_DAEMONS_PER_RECORD).map(|&slot| sequencer.get_attachment(slot));
            return Some(ControlRecord::ChangeState(
                StateChange::Remove(RemovalReason::RetentionLimit),
                attachments.collect(),
            ));
        }
        let due_at = self.compaction_at + token_timeout * if is_near_limit { 0 } else { 4 };
        if archive.get_byte_count() > 0 && context.now >= due_at {
            self.compaction_at = context.now + token_timeout;
            self.was_over_limit = archive.get_byte_count() > retention_bytes;
            archive.begin_compaction(sequencer, self.was_over_limit);
            context.wake_now();
        }
        None
    }
}
