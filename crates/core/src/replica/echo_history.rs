//! Since when each daemon has echoed the lease rounds without a long gap. See `journal/bug-418-repeated-partitions.md`.
//!
//! Another generation counts only echoes that a daemon gives nearly one lease after its admission there. A shorter gap
//! therefore contains no such echo, even if it has ended with the restore of a memory snapshot.

use std::time::Duration;

use crate::Time;
use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// The shortest absence in which another generation can have counted a daemon.
pub(super) fn get_max_echo_gap(context: &Context) -> Duration {
    context.get_duration(Timeouts::BASE_LEASE) - context.get_duration(Timeouts::MAX_FIRST_ECHO_AGE)
}

#[derive(Clone, Copy)]
struct EchoPeriod {
    /// The real time by which the last long gap had ended.
    started_at: Time,
    /// The daemon has echoed at this time of [`Context::get_lease_time`], or later.
    echoed_at: Time,
}

impl EchoPeriod {
    fn has_ended(&self, context: &Context) -> bool {
        context.get_lease_time() - self.echoed_at >= get_max_echo_gap(context)
    }
}

/// One member's observations, by slot. They outlast epochs.
#[derive(Default)]
pub(super) struct EchoHistory(Vec<Option<EchoPeriod>>);

impl EchoHistory {
    /// Notes that `slots` have echoed a round that began at `round_started_at` or later.
    pub fn record_round(&mut self, context: &Context, slots: &DaemonSet, round_started_at: Time) {
        for index in slots.iterate_slots().map(usize::from) {
            self.0.resize(self.0.len().max(index + 1), None);
            let period = self.0[index].filter(|period| !period.has_ended(context));
            let started_at = period.map_or(context.get_real_time(), |period| period.started_at);
            self.0[index] = Some(EchoPeriod { started_at, echoed_at: round_started_at });
        }
    }

    /// Whether no long gap of `slot` has ended in the last `duration`, and none can be ending now.
    pub fn is_continuous(&self, context: &Context, slot: Slot, duration: Duration) -> bool {
        let period = self.0.get(usize::from(slot)).copied().flatten();
        period
            .is_some_and(|period| !period.has_ended(context) && period.started_at + duration <= context.get_real_time())
    }
}
