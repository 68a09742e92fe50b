//! Samples the stages of an intake's batches.

use std::collections::VecDeque;

use super::batch::Batch;
use crate::format::metrics::{BackpressureReason, Stage};
use crate::transport::context::Context;
use crate::transport::samplers::{BackpressureSampler, QueueSampler};

#[derive(Default)]
pub(super) struct IntakeMeter {
    /// Whether records were left when a batch was last due, although the cluster would have allowed more.
    pub is_window_limiting: bool,
    backups: QueueSampler,
    ordering: QueueSampler,
    backpressure: BackpressureSampler,
}

impl IntakeMeter {
    /// Of the `batch_count` batches so far, `batches` are in the intake, and the last `unordered_count` have no position.
    /// A batch counts as passing a stage once all earlier ones have, because those usually hold back its origins.
    pub fn observe_batches(
        &mut self,
        context: &mut Context,
        batch_count: u64,
        batches: &VecDeque<Batch>,
        unordered_count: usize,
    ) {
        let released_count = batches.iter().find(|batch| !batch.is_released).map_or(batch_count, |batch| batch.number);
        self.backups.observe_queue(context, Stage::Backups, batch_count, released_count);
        self.ordering.observe_queue(context, Stage::Ordering, released_count, batch_count - unordered_count as u64);
        self.backpressure
            .observe_conditions(context, |_| [(BackpressureReason::IntakeWindow, self.is_window_limiting)]);
    }
}
