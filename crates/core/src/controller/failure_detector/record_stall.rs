//! An origin's rule for records that never reach the sequencer, as on a path that drops full datagrams.
//!
//! Such a daemon is suspended, but still acknowledges its stream, so the cluster sees progress and never removes it.
//! An upstream passes a large message on only once it has all of it, so a slow upload counts as progress too.

use crate::Time;
use crate::format::dynamic_settings::SettingsProposal;
use crate::format::lease_duration::compute_lease_limit;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;
use crate::transport::upload_progress::UploadProgress;

#[derive(Default)]
pub(crate) struct RecordStallDetector {
    /// The `origin_seq` of the first record that the sequencer is not known to have accepted.
    next_origin_seq: u64,
    stalled_since: Option<Time>,
    /// The last progress with the present upstream, and when it was made.
    upload: Option<(UploadProgress, Time)>,
    /// The most with any upstream, and when it was made.
    max_upload: Option<(UploadProgress, Time)>,
    /// Whether the present upload began over `removal_timeout` after that. Each upstream starts at the first byte, so less
    /// than `max_upload` could otherwise count indefinitely.
    is_repeating: bool,
}

impl RecordStallDetector {
    /// `next_origin_seq` is from the header of a stream, which does not wait behind its items.
    pub fn record_watermark(&mut self, next_origin_seq: u64) {
        if next_origin_seq > self.next_origin_seq {
            (self.next_origin_seq, self.stalled_since) = (next_origin_seq, None);
        }
    }

    pub fn record_upload(&mut self, context: &Context, progress: Option<UploadProgress>) {
        let previous_progress = self.upload.map(|(progress, _)| progress);
        if progress == previous_progress {
            return;
        }
        self.upload = progress.map(|progress| (progress, context.now));
        if progress > self.max_upload.map(|(progress, _)| progress) {
            self.max_upload = self.upload;
            self.is_repeating = false;
        } else if progress < previous_progress {
            self.is_repeating =
                self.max_upload.is_some_and(|(_, time)| context.now - time > context.get_absence_limit());
            return;
        }
        if !self.is_repeating {
            self.stalled_since = None;
        }
    }

    /// Whether the upstream is receiving a request, which another upstream would need again from its start.
    pub fn is_upload_advancing(&self, context: &Context) -> bool {
        self.upload.is_some_and(|(_, time)| context.now - time < context.get_duration(Timeouts::MAX_SILENCE_LIMIT))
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
