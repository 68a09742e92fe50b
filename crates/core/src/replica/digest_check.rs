//! A replica's part in the comparison of digests: when it writes checkpoints and reports, and when it stops.

use std::time::Duration;

use super::Upstream;
use crate::Time;
use crate::format::datagram::Control;
use crate::format::record::ControlRecord;
use crate::format::status::Event;
use crate::format::timeouts::Timeouts;
use crate::sequencer::{Divergence, Sequencer};
use crate::transport::context::Context;

/// In checkpoint intervals: when a replica other than the leader requests a checkpoint, because only its own sequencer
/// may have changed.
const FALLBACK_INTERVAL_COUNT: u32 = 4;
/// Likewise: how long a diverged replica waits for the log to order its report.
const REPORT_INTERVAL_COUNT: u32 = 10;

fn get_checkpoint_interval(context: &Context) -> Duration {
    context.get_duration(Timeouts::DIGEST_INTERVAL)
}

#[derive(Default)]
pub(super) struct DigestCheck {
    /// The last checkpoint that this replica has applied.
    checkpoint_number: u64,
    /// Since when the sequencer has had a change after that checkpoint, or when the next one was last requested.
    changed_at: Option<Time>,
    /// When the report for that checkpoint is due, or its repetition.
    report_at: Time,
    /// The records that wait for this replica's next control records. At most one of each kind.
    checkpoint: Option<ControlRecord>,
    report: Option<ControlRecord>,
    diverged_at: Option<Time>,
}

impl DigestCheck {
    /// Needs no deadline, because the token or the feed causes regular polls.
    pub fn update_records(&mut self, context: &Context, sequencer: &Sequencer, incarnation: u64, is_leader: bool) {
        let (now, interval, number) = (context.now, get_checkpoint_interval(context), sequencer.checkpoints.number);
        if self.checkpoint_number != number {
            *self = Self { checkpoint_number: number, diverged_at: self.diverged_at, ..Self::default() };
        }
        if now >= self.report_at {
            self.report_at = now + 2 * interval;
            self.report = sequencer.checkpoints.build_report(incarnation).map(ControlRecord::ReportDigest);
        }
        if sequencer.has_changed_since_checkpoint()
            && now - *self.changed_at.get_or_insert(now)
                >= interval * if is_leader { 1 } else { FALLBACK_INTERVAL_COUNT }
        {
            (self.changed_at, self.checkpoint) = (Some(now), Some(ControlRecord::Checkpoint(number + 1)));
        }
    }

    pub fn take_records(&mut self) -> impl Iterator<Item = ControlRecord> + use<> {
        self.report.take().into_iter().chain(self.checkpoint.take())
    }
}

impl Upstream {
    /// Returns whether this replica has diverged, and must end its incarnation now. It then tells its leaves to do so too,
    /// unless the cause is a corrupt record. That has changed no item, so another upstream can continue their streams.
    #[inline]
    pub fn poll_divergence(&mut self, context: &mut Context) -> bool {
        if self.replicated.has_corrupt_record {
            context.output.report_event(Event::ChecksumMismatch);
            return true;
        }
        let Some(divergence) = self.replicated.sequencer.find_divergence(self.incarnation) else { return false };
        let diverged_at = *self.digest_check.diverged_at.get_or_insert(context.now);
        let deadline = diverged_at + REPORT_INTERVAL_COUNT * get_checkpoint_interval(context);
        if divergence == Divergence::Unreported && !context.check_deadline(deadline) {
            return false;
        }
        for stream in self.streams.as_slice().iter().filter(|stream| !stream.is_local) {
            context.send_control(
                stream.channel.peer,
                &Control::Removed { incarnation: stream.channel.incarnation, has_ring_rotated: false },
            );
        }
        context.output.report_event(Event::StateDivergence);
        true
    }
}
