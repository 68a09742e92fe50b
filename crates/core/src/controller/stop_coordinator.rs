//! The timers of graceful stops. Every ring member runs them, so that they outlast a reformation, and the leader writes
//! the records. `sequencer/membership/stops.rs` has the other conditions.
//!
//! The signals that stop several daemons do not arrive at once, so the barrier takes three waits:
//!
//! 1. Until the next signal is overdue, and the stopping daemons are drained.
//! 2. Until the daemons have acknowledged a probe. Each has then been in contact after any signal that it got in time.
//! 3. Until the report of such a signal is overdue.
//!
//! A further stop starts them again.

use crate::Time;
use crate::format::record::{ControlRecord, StopStep};
use crate::format::timeouts::Timeouts;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// The reports that a daemon can send between its acknowledgement of the probe and the barrier.
const REPORT_ATTEMPT_COUNT: u32 = 4;

/// The stops that wait for the next barrier.
#[derive(Clone, Copy)]
struct Signals {
    count: usize,
    first_at: Time,
    last_at: Time,
}

#[derive(Clone, Copy, Default)]
enum BarrierWait {
    #[default]
    Signals,
    /// For a probe beyond this position.
    Acknowledgements(u64),
    /// Until this time.
    Reports(Time),
}

#[derive(Default)]
pub(crate) struct StopCoordinator {
    tick_at: Time,
    signals: Option<Signals>,
    barrier_wait: BarrierWait,
    /// While the ring needs a successor, when one last made progress.
    successor_progress_at: Option<Time>,
}

impl Signals {
    /// Returns when the next signal is overdue.
    fn compute_deadline(self, context: &Context, sequencer: &Sequencer) -> Time {
        if !sequencer.has_running_quorum() {
            return self.last_at + context.get_duration(Timeouts::MAX_MAJORITY_SIGNAL_GAP);
        }
        // A suspended daemon cannot report its signal, so each explains one gap: the present one or an earlier one.
        let gap = context.get_duration(Timeouts::MAX_SIGNAL_GAP);
        let is_suspended = |&slot: &_| sequencer.suspended_daemons.contains(slot);
        let unreported_count = sequencer.iterate_running_slots().filter(is_suspended).count() as u32;
        let unreported_time = (unreported_count * gap).min(context.get_absence_limit());
        let series_deadline = self.first_at + self.count as u32 * gap + unreported_time;
        series_deadline.clamp(self.last_at + gap, self.last_at + gap + unreported_time)
    }
}

impl StopCoordinator {
    /// Returns the record that is due. It repeats that until the sequencer has applied it.
    /// `transfer_progress_at` is when a learner's snapshot last advanced.
    pub fn poll_record(
        &mut self,
        context: &mut Context,
        sequencer: &Sequencer,
        transfer_progress_at: Option<Time>,
    ) -> Option<ControlRecord> {
        if sequencer.stops.is_empty() && !sequencer.needs_successor() {
            *self = Self::default();
            return None;
        }
        if !context.check_interval(&mut self.tick_at, context.get_duration(Timeouts::PLAN_INTERVAL)) {
            return None;
        }
        let barrier_step = self.poll_barrier(context, sequencer);
        let is_end_due = self.check_successor_timeout(context, sequencer, transfer_progress_at)
            || sequencer.is_generation_complete();
        // The command takes the end for the success of every daemon that no record has removed.
        if is_end_due && !sequencer.stops.has_unfinished_cluster_stop() {
            return Some(ControlRecord::EndGeneration);
        }
        barrier_step.map(ControlRecord::AdvanceStops)
    }

    fn update_signals(&mut self, now: Time, count: usize) {
        self.signals = (count > 0).then_some(match self.signals {
            Some(signals) if count > signals.count => Signals { count, last_at: now, ..signals },
            Some(signals) => Signals { count, ..signals },
            None => Signals { count, first_at: now, last_at: now },
        });
    }

    fn poll_barrier(&mut self, context: &Context, sequencer: &Sequencer) -> Option<StopStep> {
        let now = context.now;
        self.update_signals(now, sequencer.stops.count_before_barrier());
        let expects_signals = sequencer.iterate_running_slots().next().is_some();
        let compute_deadline =
            |signals: Signals| if expects_signals { signals.compute_deadline(context, sequencer) } else { now };
        let signal_deadline = self.signals.map_or(Time::NEVER, compute_deadline);
        if now < signal_deadline || !sequencer.are_stopping_daemons_drained() {
            self.barrier_wait = BarrierWait::Signals;
            return sequencer.needs_replay_drain().then_some(StopStep::DrainReplays);
        }
        let is_ready = sequencer.is_barrier_ready();
        match self.barrier_wait {
            BarrierWait::Reports(deadline) if is_ready => (now >= deadline).then_some(StopStep::Barrier),
            BarrierWait::Signals | BarrierWait::Reports(_) => {
                self.barrier_wait = BarrierWait::Acknowledgements(sequencer.position);
                Some(StopStep::Probe)
            }
            BarrierWait::Acknowledgements(position) if sequencer.stops.get_probe_position() <= Some(position) => {
                Some(StopStep::Probe)
            }
            BarrierWait::Acknowledgements(_) if is_ready && expects_signals => {
                let report_deadline = signal_deadline + context.get_duration(Timeouts::STOP_REPORT_MARGIN);
                let retry_deadline = now + REPORT_ATTEMPT_COUNT * context.get_duration(Timeouts::STOP_REPORT_INTERVAL);
                self.barrier_wait = BarrierWait::Reports(report_deadline.max(retry_deadline));
                None
            }
            BarrierWait::Acknowledgements(_) => is_ready.then_some(StopStep::Barrier),
        }
    }

    /// Returns whether the ring has needed a successor for `removal_timeout` without progress.
    fn check_successor_timeout(
        &mut self,
        context: &Context,
        sequencer: &Sequencer,
        transfer_progress_at: Option<Time>,
    ) -> bool {
        // A daemon that counts for quorum during its catch-up can take over after that. It ceases to count if it stalls.
        let is_catching_up = sequencer.waiting_daemons.iterate_slots().any(|slot| sequencer.can_join_ring(slot, true));
        let previous_time = self.successor_progress_at.filter(|_| !is_catching_up).unwrap_or(context.now);
        self.successor_progress_at =
            transfer_progress_at.max(Some(previous_time)).filter(|_| sequencer.needs_successor());
        self.successor_progress_at.is_some_and(|time| context.now - time > context.get_absence_limit())
    }
}
