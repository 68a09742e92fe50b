//! An origin's rule for records that never reach the sequencer, as on a path that drops full datagrams.
//!
//! Such a daemon is suspended, but still acknowledges its stream, so the cluster sees progress and never removes it.

use crate::Time;
use crate::context::Context;
use crate::dynamic_settings::SettingsProposal;
use crate::replica::compute_lease_limit;

#[derive(Default)]
pub(crate) struct RecordStallDetector {
    /// The `origin_seq` of the first record that the sequencer is not known to have accepted.
    next_origin_seq: u64,
    stalled_since: Option<Time>,
}

impl RecordStallDetector {
    /// `next_origin_seq` is from the header of a stream, which does not wait behind its items.
    pub fn record_watermark(&mut self, next_origin_seq: u64) {
        if next_origin_seq > self.next_origin_seq {
            (self.next_origin_seq, self.stalled_since) = (next_origin_seq, None);
        }
    }

    /// Returns whether a working cluster has accepted none of the records before `end_seq` for `removal_timeout`, since
    /// a suspension of this daemon. A ring that waits for new voters accepts none either, so the timeout is at least two
    /// of the longest leases that `proposal` allows.
    pub fn check_timeout(
        &mut self,
        context: &Context,
        end_seq: u64,
        is_suspended: bool,
        is_cluster_working: bool,
        proposal: SettingsProposal,
    ) -> bool {
        self.stalled_since = (self.stalled_since.or(is_suspended.then_some(context.now)))
            .filter(|_| is_cluster_working && self.next_origin_seq < end_seq);
        self.stalled_since.is_some_and(|since| {
            let min_timeout = 2 * compute_lease_limit(context.config, proposal, 0);
            context.now - since > context.config.settings.removal_timeout.max(min_timeout)
        })
    }
}
