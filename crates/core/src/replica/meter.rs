//! Samples the stages in the log, and the backpressure that a replica obeys or causes.

use std::ops::Range;

use super::ReplicatedState;
use crate::format::messages::load::Load;
use crate::format::metrics::{BackpressureReason, Stage};
use crate::transport::context::Context;
use crate::transport::samplers::{BackpressureSampler, QueueSampler};

#[derive(Default)]
pub(super) struct ReplicaMeter {
    commit: QueueSampler,
    safe_round: QueueSampler,
    backpressure: BackpressureSampler,
    visit_backpressure: BackpressureSampler,
}

impl ReplicaMeter {
    /// Follows a token visit that has written `entry_seqs`.
    pub fn observe_visit(&mut self, context: &mut Context, entry_seqs: Range<u64>, has_records: bool, is_behind: bool) {
        if !entry_seqs.is_empty() {
            self.commit.record_entry(context.now, entry_seqs.end - 1);
        }
        self.visit_backpressure.observe_conditions(context, |_| {
            [(BackpressureReason::RingWindow, has_records), (BackpressureReason::LogBacklog, is_behind)]
        });
    }

    pub fn observe_log(
        &mut self,
        context: &mut Context,
        ReplicatedState { sequencer, applied_seq, .. }: &ReplicatedState,
    ) {
        self.commit.record_exit(context, Stage::Commit, *applied_seq);
        match sequencer.safe.get_awaited_positions() {
            Some(awaited) => {
                self.safe_round.observe_queue(context, Stage::SafeRound, *awaited.end(), awaited.start() - 1)
            }
            None => self.safe_round.record_exit(context, Stage::SafeRound, sequencer.position),
        }
    }

    /// `measure_own_load` returns this replica's own part of `cluster_load`.
    pub fn observe_load(
        &mut self,
        context: &mut Context,
        cluster_load: Load,
        measure_own_load: impl FnOnce(&Context) -> Load,
    ) {
        self.backpressure.observe_conditions(context, |context| {
            let own_load = measure_own_load(context);
            [
                (BackpressureReason::ClusterBacklog, cluster_load.has_backlog()),
                (BackpressureReason::ClusterLag, cluster_load.are_many_lagging()),
                (BackpressureReason::BulkDelivery, cluster_load.is_delivery_behind),
                (BackpressureReason::StreamBacklog, Load { memory_percent: 0, ..own_load }.has_backlog()),
                (BackpressureReason::RetainedItems, own_load.memory_percent > 0),
            ]
        });
    }
}
